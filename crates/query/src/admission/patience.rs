//! How long a node lets its queries wait for room. This is where they are refused for want of cores.
//!
//! A query that is late delays no newer one, so refusing it gains nothing but its memory. It waits for as long as
//! its client may, unless that memory is needed. `journal/one-index-of-waiters.md` has the figures.

use std::{collections::HashMap, future::pending, time::Duration};

use parking_lot::Mutex;
use scopeguard::defer;
use tokio::time::{sleep, timeout};
use treering_core::budget::{LATE, Rank};

/// What a query holds before it has read anything, with its connection.
pub const QUERY_BYTES: usize = 64 << 10;
/// No query waits longer, so that its 503 comes before Grafana's timeout of 30 s.
pub const LONGEST_WAIT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Patience(Mutex<Backlog>);

/// The waits that are late.
#[derive(Default)]
struct Backlog {
    all: usize,
    by_tenant: HashMap<u64, usize>,
    by_shape: HashMap<(u64, u32), usize>,
}

impl Backlog {
    /// Gives the backlog's size, in which those of the same tenant and shape count again.
    fn count(&mut self, rank: Rank, change: isize) -> usize {
        self.all = self.all.strict_add_signed(change);
        let of_tenant = count_in(&mut self.by_tenant, rank.tenant, change);
        let of_shape = count_in(&mut self.by_shape, (rank.tenant, rank.topic.shape), change);
        self.all + of_tenant + of_shape
    }
}

fn count_in<K: Copy + Eq + std::hash::Hash>(
    counts: &mut HashMap<K, usize>,
    key: K,
    change: isize,
) -> usize {
    let count = counts.remove(&key).unwrap_or(0).strict_add_signed(change);
    counts.extend((count > 0).then_some((key, count)));
    count
}

impl Patience {
    /// Gives `None` if the query is refused before it has `room`. A backlog leaves more of the queries' memory than
    /// it takes, and a flood's leaves some for the backlogs of others. A rule is part of none.
    pub async fn wait<T>(
        &self,
        rank: Rank,
        spare_bytes: impl Fn() -> u64,
        room: impl Future<Output = T>,
    ) -> Option<T> {
        let refused = async {
            sleep(LATE).await;
            let backlog = self.0.lock().count(rank, 1);
            defer!(self.0.lock().count(rank, -1););
            if (backlog * QUERY_BYTES) as u64 <= spare_bytes() {
                pending().await
            }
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
    use futures::future::join_all;
    use tokio::time::Instant;
    use treering_core::budget::Topic;

    use super::*;

    /// How many of each group of like queries wait to the end. The groups come in turn, and get no room.
    async fn kept<const N: usize>(spare_queries: usize, groups: [(Rank, usize); N]) -> Vec<usize> {
        let patience = &Patience::default();
        let wait = async |rank| {
            let began = Instant::now();
            patience.wait(rank, || (spare_queries * QUERY_BYTES) as u64, pending::<()>()).await;
            assert!([LATE, LONGEST_WAIT].contains(&began.elapsed()));
            usize::from(began.elapsed() == LONGEST_WAIT)
        };
        let kept = join_all((0..).zip(groups).map(async |(number, (rank, count))| {
            sleep(number * LATE).await;
            join_all((0..count).map(|_| wait(rank))).await.into_iter().sum()
        }));
        let kept = kept.await;
        let left = patience.0.lock();
        assert_eq!([left.all, left.by_tenant.len(), left.by_shape.len()], [0; 3]);
        kept
    }

    #[tokio::test(start_paused = true)]
    async fn however_long_an_overload_lasts_a_query_that_gets_room_in_time_is_not_refused() {
        let patience = Patience::default();
        for _ in 0..200 {
            let wait = |_| patience.wait(Rank::default(), || 1 << 30, sleep(LATE + LATE / 10));
            assert_eq!(join_all((0..100).map(wait)).await, [Some(()); 100]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_bounded_by_memory_and_a_floods_leaves_places_for_others_and_for_rules() {
        let flood = Rank::default();
        let other_shape = Rank { topic: Topic { shape: 7, text: 0 }, ..flood };
        let other_tenant = Rank { tenant: 7, ..flood };
        let rule = Rank { is_rule: true, ..flood };
        let groups = [flood, other_shape, other_tenant, rule].map(|rank| (rank, 200));
        assert_eq!(kept(300, groups).await, [100, 33, 55, 200]);
        assert_eq!(kept(0, groups).await, [0, 0, 0, 200]);
    }
}
