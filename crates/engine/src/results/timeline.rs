//! A question's results by stretches of record time, for answers that are put together from those of any stretches.
//!
//! Unlike a [`Stepped`](super::Stepped) reply, a stretch serves every window that overlaps it. Tasks claim the
//! stretches that they compute, so that others wait for a long one instead of computing it too.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::watch;
use treering_core::{Query, Survey, TimeRange, TimeSet, Timestamp, wire};
use treering_files::Weigh;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Results, Stamp, count_hit,
    stretches::{Stretch, Stretches, Timed, whole_grains},
};
use crate::Shard;

/// More values than this are joined, which copies them. Until then each may hold times that are void.
const MAX_VALUES: usize = 6;
/// A task waits for no claim that is over this many times longer than what it wants of it. That claim's task
/// may be heavy where this one is cheap, and get no core for seconds.
const MAX_AWAITED_TO_WANTED: i64 = 4;

/// What the result cache holds of one question.
struct Shared<T> {
    state: Mutex<State<T>>,
    /// Rings when a claim ends or shrinks.
    bell: watch::Sender<()>,
}

struct State<T> {
    stretches: Stretches<T>,
    /// The longest time that has been asked for. Little more is kept.
    longest_nanos: i64,
    /// How far back the last search had to go.
    reached: Timestamp,
    /// The times that tasks are computing, each with the stamp that its result will have.
    claims: Vec<(TimeRange, Arc<Stamp>)>,
}

impl<T: Timed> Weigh for Shared<T> {
    fn weight_bytes(&self) -> usize {
        let State { stretches, .. } = &*self.state.lock();
        let values: usize = stretches.values().iter().map(|value| value.weight_bytes()).sum();
        let stamps = stretches.stamps().into_iter();
        let stamps: usize = stamps.map(|stamp| size_of::<Stamp>() + stamp.heap_bytes()).sum();
        4 * size_of::<Self>() + size_of_val(&*stretches.0) + stamps + values
    }
}

/// One task's view of a question's results. All that it shows is true as of the task's survey.
pub struct Timeline<'a, T> {
    results: Arc<Results>,
    key: u128,
    shared: Arc<Shared<T>>,
    query: &'a Query,
    survey: &'a Survey,
    wanted: TimeRange,
    known: Stretches<T>,
}

/// Times that one task computes. Dropping it leaves them to the others.
pub struct Claim<T> {
    pub times: Vec<TimeRange>,
    /// Its address tells this claim from the others.
    stamp: Arc<Stamp>,
    shared: Arc<Shared<T>>,
}

impl<T> Drop for Claim<T> {
    fn drop(&mut self) {
        self.shared.state.lock().claims.retain(|(_, stamp)| !Arc::ptr_eq(stamp, &self.stamp));
        self.shared.bell.send_replace(());
    }
}

impl<'a, T: Timed> Timeline<'a, T> {
    /// `question` is all that the results depend on, besides the tenant and the shard's keys.
    pub fn open(
        results: Arc<Results>,
        shard: &'a Shard,
        question: &impl Serialize,
        survey: &'a Survey,
        wanted: TimeRange,
    ) -> Self {
        let query = &shard.query;
        let key = shard.question_key(question);
        let shared = results.kept_or(key, || Shared {
            state: Mutex::new(State {
                stretches: Stretches(Vec::new()),
                longest_nanos: 0,
                reached: Timestamp::MIN,
                claims: Vec::new(),
            }),
            bell: watch::Sender::new(()),
        });
        let known = shared.state.lock().stretches.true_within(wanted, survey);
        if !known.0.is_empty() {
            count_hit();
        }
        Self { results, key, shared, query, survey, wanted, known }
    }

    /// What it knows of the wanted time, rising.
    pub fn stretches(&self) -> &[Stretch<T>] {
        &self.known.0
    }

    /// The rest of the wanted time.
    pub fn gaps(&self) -> TimeSet {
        TimeSet::from_iter(self.known.times()).gaps(self.wanted).collect()
    }

    /// Claims the gaps that no other task is computing in a way that serves this one, as at most `count` times.
    /// If there are none it waits for news instead, and the gaps must be looked at again.
    pub async fn claim(&mut self, count: usize) -> Option<Claim<T>> {
        self.claim_among(|free| free.hulls(count)).await
    }

    /// Claims only the last of the times that [`Self::claim`] would, and only if no later gap is left.
    /// That goes no further back than the last search had to, since a later one seldom must.
    pub async fn claim_newest(&mut self, count: usize) -> Option<Claim<T>> {
        let end = self.gaps().ranges().last()?.end;
        let reached = Some(self.shared.state.lock().reached).filter(|&reached| reached < end);
        let near = TimeRange::new(reached.unwrap_or(Timestamp::MIN), end);
        let pick = |free: TimeSet| {
            let newest = TimeSet::from_iter(free.within(near)).hulls(count).pop();
            Vec::from_iter(newest.filter(|time| time.end == end))
        };
        self.claim_among(pick).await
    }

    async fn claim_among(
        &mut self,
        pick: impl FnOnce(TimeSet) -> Vec<TimeRange>,
    ) -> Option<Claim<T>> {
        let mut bell = self.shared.bell.subscribe();
        {
            let gaps = self.gaps();
            let mut state = self.shared.state.lock();
            let had = self.known.0.len();
            self.known.fill_from(&state.stretches.true_within(self.wanted, self.survey));
            if self.known.0.len() > had {
                return None;
            }
            let mut awaited = Vec::new();
            for (time, stamp) in &state.claims {
                let useful = time.intersect(self.wanted);
                if !useful.is_empty() && length(useful) >= length(*time) / MAX_AWAITED_TO_WANTED {
                    awaited.extend(
                        whole_grains::<T>(stamp.void_within(useful, self.survey)).gaps(useful),
                    );
                }
            }
            let awaited = TimeSet::from_iter(awaited);
            let times = pick(gaps.ranges().iter().flat_map(|&gap| awaited.gaps(gap)).collect());
            if !times.is_empty() {
                let stamp = Arc::new(Stamp::of(self.survey));
                state.claims.extend(times.iter().map(|&time| (time, stamp.clone())));
                return Some(Claim { times, stamp, shared: self.shared.clone() });
            }
        }
        // `shared` holds the sender, so this cannot fail.
        _ = bell.changed().await;
        None
    }

    /// Adds what was computed of a time since the survey, here and for other tasks.
    pub fn add(&mut self, time: TimeRange, value: Arc<T>) {
        let mut stamp = Stamp::of(self.survey);
        stamp.note(&self.query.stats());
        assert!(stamp.time().covers(time), "the survey was of other times than {time:?}");
        let stamp = Arc::new(stamp);
        let fresh = Stretches(vec![Stretch { time, value, stamp: stamp.clone() }]);
        self.known.fill_from(&fresh);
        {
            let mut state = self.shared.state.lock();
            let length = length(self.wanted);
            state.longest_nanos = state.longest_nanos.max(length);
            // Windows of any length that end near the present lose nothing to each other.
            let margin = (state.longest_nanos - length).saturating_add(state.longest_nanos / 8);
            let kept = T::grains(self.wanted.widened(margin));
            let mut stretches = fresh;
            stretches.fill_from(&state.stretches.renewed(kept, self.survey, &stamp));
            if stretches.values().len() > MAX_VALUES {
                stretches.join_values();
            }
            state.stretches = stretches;
        }
        self.results.keep(self.key, self.shared.clone());
        self.shared.bell.send_replace(());
    }

    /// Says that a search needed nothing before `reached`, which is then forgotten.
    pub fn stop_at(&self, reached: Timestamp) {
        let mut state = self.shared.state.lock();
        state.reached = reached;
        state.stretches =
            state.stretches.cut(TimeRange::new(reached, Timestamp::MAX), &TimeSet::default());
    }
}

fn length(time: TimeRange) -> i64 {
    time.end.0.saturating_sub(time.start.0)
}

impl Shard {
    /// Names a question about this shard's records in the result cache.
    pub fn question_key(&self, question: &impl Serialize) -> u128 {
        xxh3_128(&wire::encode(&(self.query.view(), &self.keys, question)))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use treering_core::{Changes, DatabaseId, KeySet, Result, Selection};

    use super::*;
    use crate::{Databases, Snapshot};

    struct Nothing;

    impl Weigh for Nothing {
        fn weight_bytes(&self) -> usize {
            0
        }
    }

    impl Timed for Nothing {
        fn join(_: &[Stretch<Self>]) -> Self {
            Self
        }
    }

    #[async_trait::async_trait]
    impl Databases for Nothing {
        async fn snapshots(&self, _: &Query, _: Selection) -> Result<Vec<Snapshot>> {
            Ok(Vec::new())
        }
    }

    fn time(start: i64, end: i64) -> TimeRange {
        TimeRange::new(Timestamp(start), Timestamp(end))
    }

    /// As taken after these writes.
    fn survey(writes: &[TimeRange]) -> Survey {
        let mut changes = Changes::default();
        writes.iter().for_each(|&time| changes.mark(1, time));
        changes.publish();
        let databases = vec![(DatabaseId { epoch: 0, range: 0 }, changes)];
        Survey {
            time: TimeRange::ALL,
            floor: Timestamp::MIN,
            first_epoch: 0,
            databases,
            territories: Vec::new(),
            cutoffs: Default::default(),
        }
    }

    #[tokio::test]
    async fn a_task_waits_only_for_what_will_be_true_for_it_and_resumes_a_cancelled_one() {
        let results = Arc::new(Results::new(1 << 20));
        let shard =
            Shard { query: Query::default(), keys: KeySet::all(), databases: Arc::new(Nothing) };
        let surveys = [survey(&[time(0, 100)]), survey(&[time(0, 100), time(90, 110)])];
        let [mut first, mut second] = surveys
            .each_ref()
            .map(|survey| Timeline::open(results.clone(), &shard, &(), survey, time(0, 110)));
        let long = first.claim(3).await.unwrap();
        assert_eq!(long.times, [time(0, 110)]);

        assert_eq!(second.claim(3).await.unwrap().times, [time(90, 110)]);
        second.add(time(90, 110), Arc::new(Nothing));
        assert!(second.claim(3).now_or_never().is_none());

        let mut short =
            Timeline::<Nothing>::open(results.clone(), &shard, &(), &surveys[0], time(70, 80));
        assert_eq!(short.claim(3).now_or_never().flatten().unwrap().times, [time(70, 80)]);

        // The first shows its newer half, under its older stamp, and is cancelled.
        first.add(time(50, 110), Arc::new(Nothing));
        drop(long);
        assert!(second.claim(3).await.is_none());
        assert_eq!(second.claim(3).await.unwrap().times, [time(0, 50)]);
        let third =
            Timeline::<Nothing>::open(results.clone(), &shard, &(), &surveys[1], time(0, 110));
        assert_eq!(third.gaps().ranges(), [time(0, 50), time(90, 110)]);
    }
}
