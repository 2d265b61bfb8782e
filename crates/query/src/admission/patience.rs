//! How long a node lets queries wait for room. This is where they are refused for want of cores.
//!
//! A query that waits delays no newer one, and a surge or a failover ends once other nodes have taken some ranges.
//! So a refusal helps only if the overload has outlasted that, or if the waiting queries' memory is needed.
//! Then each backlog is refused as it forms, and none is left when the load falls. A backlog is counted and not timed,
//! since even below capacity a few queries wait long. `journal/working-off-a-surge.md` has the figures.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use scopeguard::defer;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};
use treering_core::budget::{LATE, Rank};

/// About what new nodes take to start and to own ranges. An overload that lasts longer *stands*.
pub const SURGE: Duration = Duration::from_secs(30);
/// No query waits longer, so that its 503 comes before Grafana's timeout of 30 s.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// An overload goes on while a query becomes late at least this often. So a backlog that is being worked off is none.
const LONGEST_LULL: Duration = Duration::from_secs(1);
/// A refusal also needs this many to have become late within this time. The bursts of a load near the capacity have fewer.
const RECENT_QUERIES: usize = 6;
const RECENTLY: Duration = Duration::from_millis(1500);
/// This many late queries are a backlog. Fewer may only have been unlucky.
const BACKLOG: usize = 3;

/// A node has one for its queries, and one for those in its lines. Queriers see an overload of many workers,
/// each of which sees only a part. A worker sees one whose queries are too few for any querier to notice.
#[derive(Default)]
pub struct Patience(Mutex<LateQueries>);

struct LateQuery {
    tenant_and_shape: (u64, u32),
    /// Dropping it refuses the query.
    _refusal: oneshot::Sender<()>,
}

#[derive(Default)]
struct LateQueries {
    /// By their numbers, which rise.
    waiting: BTreeMap<u64, LateQuery>,
    last_number: u64,
    /// When the last [`RECENT_QUERIES`] became late, oldest first.
    late_times: VecDeque<Instant>,
    /// Grows during an overload, up to [`SURGE`], and otherwise shrinks twice as fast.
    overloaded_for: Duration,
}

impl LateQueries {
    /// Gives the query's number.
    fn add(&mut self, query: LateQuery, is_short_of_memory: bool) -> u64 {
        self.last_number += 1;
        self.waiting.insert(self.last_number, query);
        self.note_lateness();
        if is_short_of_memory || self.does_overload_stand() {
            self.refuse_backlog();
        }
        self.last_number
    }

    fn note_lateness(&mut self) {
        let now = Instant::now();
        let passed = self.late_times.back().map_or(Duration::ZERO, |&at| now - at);
        let overloaded = passed.min(LONGEST_LULL);
        let calm = passed - overloaded;
        self.overloaded_for = SURGE.min(self.overloaded_for + overloaded).saturating_sub(2 * calm);
        if self.late_times.len() == RECENT_QUERIES {
            self.late_times.pop_front();
        }
        self.late_times.push_back(now);
    }

    fn does_overload_stand(&self) -> bool {
        self.overloaded_for == SURGE && self.late_times.iter().all(|at| at.elapsed() < RECENTLY)
    }

    /// Refuses the shapes that have the most late queries, until the rest are no backlog.
    fn refuse_backlog(&mut self) {
        let mut shapes = BTreeMap::<_, Vec<u64>>::new();
        for (&number, query) in &self.waiting {
            shapes.entry(query.tenant_and_shape).or_default().push(number);
        }
        let mut shapes = Vec::from_iter(shapes.into_values());
        shapes.sort_by_key(|numbers| Reverse(numbers.len()));
        for numbers in shapes {
            if self.waiting.len() >= BACKLOG {
                numbers.iter().for_each(|number| drop(self.waiting.remove(number)));
            }
        }
    }
}

impl Patience {
    /// Gives `None` if the query is refused before it has `room`. A rule is part of no backlog.
    pub async fn wait<T>(
        &self,
        rank: Rank,
        is_short_of_memory: impl Fn() -> bool,
        room: impl Future<Output = T>,
    ) -> Option<T> {
        let refused = async {
            sleep(LATE).await;
            let (refusal, refused) = oneshot::channel();
            let is_short = is_short_of_memory();
            let query =
                LateQuery { tenant_and_shape: (rank.tenant, rank.topic.shape), _refusal: refusal };
            let number = self.0.lock().add(query, is_short);
            defer!(self.0.lock().waiting.remove(&number););
            _ = refused.await;
        };
        tokio::select! {
            biased;
            room = timeout(LONGEST_WAIT, room) => room.ok(),
            () = refused, if !rank.is_rule => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::future::{join, join_all};
    use treering_core::budget::Topic;

    use super::*;

    /// How long each of some queries waits. They come together, and get no room.
    async fn waits(patience: &Patience, ranks: &[Rank], is_short_of_memory: bool) -> Vec<Duration> {
        let began = Instant::now();
        let wait = async |&rank: &Rank| {
            patience.wait(rank, || is_short_of_memory, pending::<()>()).await;
            began.elapsed()
        };
        join_all(ranks.iter().map(wait)).await
    }

    /// Has one backlog after another form for so long. Each gets room, unless it is refused.
    async fn overload(patience: &Patience, lasting: Duration) {
        let began = Instant::now();
        while began.elapsed() < lasting {
            let wait = |rank| patience.wait(rank, || false, sleep(LATE + LATE / 10));
            join_all(backlog().into_iter().map(wait)).await;
        }
    }

    fn backlog() -> Vec<Rank> {
        vec![Rank::default(); BACKLOG]
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_refused_only_while_an_overload_stands() {
        let patience = Patience::default();
        overload(&patience, SURGE - 2 * LATE).await;
        assert_eq!(waits(&patience, &backlog(), false).await, [LONGEST_WAIT; BACKLOG]);
        overload(&patience, SURGE + 4 * LATE).await;
        assert_eq!(waits(&patience, &backlog(), false).await, [LATE; BACKLOG]);
        sleep(4 * LATE).await;
        assert_eq!(waits(&patience, &backlog(), false).await, [LONGEST_WAIT; BACKLOG]);
    }

    #[tokio::test(start_paused = true)]
    async fn rules_and_a_few_unlucky_queries_wait_even_then() {
        let rule = Rank { is_rule: true, ..Rank::default() };
        let other_shape = Rank { topic: Topic { shape: 7, text: 0 }, ..Rank::default() };
        let patience = Patience::default();
        overload(&patience, SURGE + 4 * LATE).await;
        let spared = [vec![rule; 100], vec![other_shape]].concat();
        let flood = vec![Rank::default(); BACKLOG - 1];
        let waited = join(waits(&patience, &spared, false), waits(&patience, &flood, false)).await;
        assert_eq!(waited, (vec![LONGEST_WAIT; 101], vec![LATE; BACKLOG - 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn while_memory_is_short_no_backlog_forms_however_unlike_its_queries_are() {
        let ranks = Vec::from_iter((0..100).map(|tenant| Rank { tenant, ..Rank::default() }));
        let waited = waits(&Patience::default(), &ranks, true).await;
        assert_eq!(waited.iter().filter(|&&waited| waited > LATE).count(), BACKLOG - 1);
    }
}
