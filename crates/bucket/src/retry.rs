//! Making attempts at one request until its outcome is known.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep_until};
use treering_core::{Error, Result};

use super::{
    Bucket, CONTROL_REQUESTS, Class, DATA_WRITES, SLOT_WRITES,
    errors::is_too_soon,
    progress::{Cut, Direction, Link, Race},
    rewrites,
};

/// Listings take several pages, and a whole object's size is not known beforehand.
const HEDGE_LONG_AFTER: Duration = Duration::from_secs(1);
const MAX_ATTEMPTS_IN_FLIGHT: usize = 3;
/// A write that senders wait for gets more, each after this many times the last one's wait.
const FURTHER_ATTEMPT_FACTOR: u32 = 4;
/// Lone failures are retried at once. A run of them means throttling or an outage.
const IMMEDIATE_RETRIES: u32 = 2;
const FIRST_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Of an upload whose progress a proxy hides, with the attempts that are lost on finding that out.
const SLOWEST_BYTES_PER_SECOND: u64 = 50_000;
const WARN_AFTER_FAILURES: u32 = 8;

#[derive(Clone, Copy)]
pub(super) enum Transfer {
    /// Of so many bytes.
    Read(u64),
    Write(u64),
    /// A read of unknown length.
    Long,
    /// A write of a file, for which nobody is waiting.
    Upload(u64),
}

/// What a node's requests have in common.
#[derive(Debug)]
pub struct Effort {
    pub hedges: AtomicU64,
    pub retries: AtomicU64,
    pub stored_files: AtomicU64,
    pub(super) slots: Arc<Class>,
    /// The reads that go with them.
    pub(super) looks: Arc<Class>,
    pub(super) uploads: Arc<Class>,
    link: Arc<Link>,
    pub(super) conditional_writes: UnderWay,
    pub(super) listings: UnderWay,
    /// The state of a generator for jitter, which a simulation must be able to replay.
    jitter: AtomicU64,
}

impl Effort {
    pub(super) fn new() -> Self {
        let slots = Class::of_writes(SLOT_WRITES);
        let uploads = Class::of_writes(DATA_WRITES);
        let (hedges, retries, link, conditional_writes, listings, jitter) = Default::default();
        let looks = Class::of_reads(CONTROL_REQUESTS);
        Self {
            hedges,
            retries,
            stored_files: AtomicU64::new(0),
            slots,
            looks,
            uploads,
            link,
            conditional_writes,
            listings,
            jitter,
        }
    }
}

/// When each request of one kind began.
#[derive(Debug, Default)]
pub(super) struct UnderWay(Mutex<VecDeque<Weak<Instant>>>);

impl UnderWay {
    /// Counts a request as under way until the result is dropped.
    pub fn begin(&self) -> Arc<Instant> {
        let mut all = self.0.lock();
        let began = Arc::new(Instant::now());
        all.retain(|other| other.strong_count() > 0);
        all.push_back(Arc::downgrade(&began));
        began
    }

    fn oldest(&self) -> Option<Duration> {
        self.0.lock().iter().find_map(Weak::upgrade).map(|began| began.elapsed())
    }
}

impl Bucket {
    /// Seeds the jitter of retries, so that nodes do not back off in step.
    pub fn seeded(self, seed: u64) -> Self {
        self.effort.jitter.store(seed, Ordering::Relaxed);
        self
    }

    /// How many times longer a log's tick should be, because slots are being refused.
    pub fn slowdown(&self) -> u32 {
        self.effort.slots.window.slowdown()
    }

    pub fn is_failing(&self) -> bool {
        let others = [&self.writes, &self.effort.uploads];
        self.slowdown() > 1 || others.iter().any(|class| class.window.is_refusing())
    }

    /// The time within which nearly all small reads are answered.
    pub fn usual_read_time(&self) -> Duration {
        self.reads.hedger.hedge_after(0)
    }

    /// Whether the link to the store would need over `time` for an upload of so many bytes.
    pub fn upload_outlasts(&self, bytes: usize, time: Duration) -> bool {
        let pace = self.effort.link.pace(Direction::Up);
        pace.is_some_and(|pace| bytes as f64 > pace * time.as_secs_f64())
    }

    /// The age of the oldest conditional write that is under way, and at least a second
    /// while writes are being refused, however few are then sent.
    pub fn latency(&self) -> Duration {
        let oldest = self.effort.conditional_writes.oldest();
        oldest.max(self.is_failing().then_some(Duration::from_secs(1))).unwrap_or_default()
    }

    /// The age of the oldest listing that is under way.
    pub fn list_latency(&self) -> Duration {
        self.effort.listings.oldest().unwrap_or_default()
    }

    fn backoff(&self, failures: u32, class: &Class, is_write: bool) -> Duration {
        let doubled = |times: u32| (FIRST_BACKOFF * (1 << times.min(8))).min(MAX_BACKOFF);
        // What a store that throttles does take is for the slots.
        let yields = is_write && !std::ptr::eq(class, &*self.effort.slots) && self.slowdown() > 1;
        let usual = match failures.checked_sub(IMMEDIATE_RETRIES + 1) {
            _ if yields => MAX_BACKOFF * self.slowdown(),
            _ if class.window.is_throttled() => doubled(failures + IMMEDIATE_RETRIES),
            Some(doublings) => doubled(doublings),
            None => return Duration::ZERO,
        };
        let seed = self.effort.jitter.fetch_add(1, Ordering::Relaxed);
        usual.mul_f64(StdRng::seed_from_u64(seed).random_range(0.5..1.5))
    }

    /// Makes attempts, several at once if they are silent, until one gives anything but
    /// [`Error::Unavailable`] or [`Error::Overloaded`]. One that moves is neither copied nor cut
    /// off, however slow it is. The wait for a connection is not silence.
    ///
    /// One attempt at a time may be silent for twice as long as the last such, so that it gets to
    /// finish behind a proxy that hides its progress, while the others keep probing for a recovery.
    pub(super) async fn persist<T, F>(
        &self,
        transfer: Transfer,
        attempt: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (class, upload) = match transfer {
            Transfer::Read(_) | Transfer::Long => (&*self.reads, None),
            Transfer::Write(bytes) | Transfer::Upload(bytes) => (&*self.writes, Some(bytes)),
        };
        let Class { window, hedger } = class;
        let asked_at = Instant::now();
        let mut place = Some(window.enter().await);
        let hedge_after = match transfer {
            Transfer::Read(bytes) | Transfer::Write(bytes) => hedger.hedge_after(bytes),
            Transfer::Long => HEDGE_LONG_AFTER,
            Transfer::Upload(bytes) => hedger.hedge_after(bytes * 3) * 7,
        };
        let is_awaited_write = matches!(transfer, Transfer::Write(_));
        let _under_way = is_awaited_write.then(|| self.effort.conditional_writes.begin());
        let started = Instant::now();
        let race = Race::new(self.effort.link.clone());
        let mut running = FuturesUnordered::new();
        let mut failures = 0;
        let mut turn_to_hedge = None;
        let mut troubled_since = started;
        let usual_limit = self.attempt_timeout.max(hedge_after * 4);
        let mut idle_long_limit = Some(usual_limit);
        let mut number = 0;
        loop {
            number += 1;
            let long_limit = idle_long_limit.take();
            let limited = race.run(number, long_limit.unwrap_or(usual_limit), attempt());
            let held = place.take();
            running.push(limited.map(move |finished| {
                drop(held);
                (finished, long_limit)
            }));
            let mut next_at = Instant::now() + hedge_after;
            loop {
                let further = (running.len() + 1).saturating_sub(MAX_ATTEMPTS_IN_FLIGHT) as u32;
                let has_room = further == 0 || is_awaited_write;
                let due_at =
                    next_at + hedge_after * (FURTHER_ATTEMPT_FACTOR.saturating_pow(further) - 1);
                let is_copy = !running.is_empty();
                let due = async {
                    sleep_until(due_at).await;
                    loop {
                        while let Some(until) = race.is_well_until(hedge_after) {
                            turn_to_hedge = None;
                            // It may be found to straggle meanwhile.
                            sleep_until(until.min(Instant::now() + hedge_after)).await;
                        }
                        if is_copy && turn_to_hedge.is_none() {
                            turn_to_hedge = hedger.turns.acquire().await.ok();
                        }
                        if let Some(bytes) = upload {
                            self.retries.spend(bytes, window).await;
                        }
                        if race.is_well_until(hedge_after).is_none() {
                            break;
                        }
                    }
                    if is_copy { None } else { Some(window.enter().await) }
                };
                let ((finished, moved_at), long_limit) = tokio::select! {
                    biased;
                    Some(finished) = running.next() => finished,
                    entered = due, if has_room => break place = entered,
                };
                let is_silent = matches!(finished, Err(Cut::Silent));
                let growth = if is_silent { 2 } else { 1 };
                idle_long_limit = idle_long_limit.or(long_limit.map(|limit| limit * growth));
                // One unreadable object must not slow the reads of all others.
                let is_refusal =
                    upload.is_some() || matches!(finished, Ok(Err(Error::Overloaded(_))));
                let cause = match finished {
                    // The store is busy with another attempt at this object, and is not throttling.
                    Ok(Err(Error::Overloaded(cause)))
                        if upload.is_some() && !running.is_empty() && is_too_soon(&cause) =>
                    {
                        next_at = Instant::now() + rewrites::GAP;
                        continue;
                    }
                    Ok(Err(Error::Unavailable(cause) | Error::Overloaded(cause))) => cause,
                    Ok(outcome) => {
                        window.note_success();
                        upload.inspect(|&bytes| self.retries.note_success(bytes));
                        if let (Transfer::Read(bytes) | Transfer::Write(bytes), 0) =
                            (transfer, failures)
                        {
                            hedger.observe(bytes, started.elapsed());
                        }
                        return outcome;
                    }
                    Err(Cut::Outrun) => continue,
                    Err(Cut::Silent) => "the object store did not answer".into(),
                };
                if is_refusal {
                    window.note_refusal();
                }
                failures += 1;
                if failures == 1 {
                    troubled_since =
                        moved_at.unwrap_or(if window.is_throttled() { asked_at } else { started });
                }
                if failures == WARN_AFTER_FAILURES {
                    tracing::warn!(%cause, "a store request keeps failing");
                }
                // A file that is computed again would be as slow, and get the first limits again.
                let unseen_for = match transfer {
                    Transfer::Upload(bytes) if is_silent => bytes / SLOWEST_BYTES_PER_SECOND,
                    _ => 0,
                };
                if troubled_since.elapsed()
                    >= self.timeout.saturating_add(Duration::from_secs(unseen_for))
                    && !race.has_moved_within(self.timeout.min(self.attempt_timeout))
                {
                    return Err(Error::Unavailable(cause));
                }
                next_at = Instant::now() + self.backoff(failures, class, upload.is_some());
            }
            let counter = if failures == 0 { &self.effort.hedges } else { &self.effort.retries };
            counter.fetch_add(1, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use object_store::memory::InMemory;
    use tokio::time::sleep;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// Makes 2,000 reads, one after another. Returns the 99th percentile of the last half, and the
    /// requests that were sent for that half.
    async fn read(latency_millis: fn(u64) -> u64) -> (Duration, u64) {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let sent = AtomicU64::new(0);
        let attempt = || async {
            let draw = xxh3_64(&sent.fetch_add(1, Ordering::Relaxed).to_le_bytes());
            sleep(Duration::from_millis(latency_millis(draw))).await;
            Ok(())
        };
        let mut times = Vec::new();
        let mut before = 0;
        for number in 0..2000 {
            before = if number == 1000 { sent.load(Ordering::Relaxed) } else { before };
            let started = Instant::now();
            bucket.persist(Transfer::Read(0), attempt).await.unwrap();
            times.push(started.elapsed());
        }
        times[1000..].sort();
        (times[1989], sent.load(Ordering::Relaxed) - before)
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_store_with_a_long_tail_is_hedged_early() {
        let (p99, requests) = read(|draw| if draw % 50 == 0 { 2000 } else { 15 + draw % 23 }).await;
        assert!(p99 < Duration::from_millis(150) && requests < 1050);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slot_whose_first_three_attempts_vanish_does_not_wait_for_their_timeout() {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let sent = AtomicU64::new(0);
        let attempt = || async {
            if sent.fetch_add(1, Ordering::Relaxed) < 3 {
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        let started = Instant::now();
        bucket.for_slots().persist(Transfer::Write(1000), attempt).await.unwrap();
        assert!(started.elapsed() < Duration::from_secs(2), "{:?}", started.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_all_is_not_sent_everything_twice() {
        assert!(read(|draw| 20 + draw % 180).await.1 < 1010);
        assert!(read(|draw| 400 + draw % 400).await.1 < 1010);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_throttles_reads_is_sent_fewer_than_were_wanted() {
        const WANTED: u64 = 3000;
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let sent = AtomicU64::new(0);
        let began = Instant::now();
        let taken = AtomicU64::new(0);
        // It takes 100 a second, of 300.
        let attempt = || async {
            sent.fetch_add(1, Ordering::Relaxed);
            sleep(Duration::from_millis(100)).await;
            if taken.load(Ordering::Relaxed) >= began.elapsed().as_millis() as u64 / 10 {
                return Err(Error::Overloaded("SlowDown".into()));
            }
            Ok(taken.fetch_add(1, Ordering::Relaxed))
        };
        let read = async |number| {
            sleep(Duration::from_secs(10) * number as u32 / WANTED as u32).await;
            bucket.persist(Transfer::Read(0), attempt).await
        };
        _ = tokio::time::timeout(Duration::from_secs(10), join_all((0..WANTED).map(read))).await;
        let [sent, taken] = [sent, taken].map(AtomicU64::into_inner);
        assert!(sent < WANTED && taken > 950, "{sent} were sent, and {taken} taken");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slot_waits_for_no_other_request() {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let hang = |transfer| bucket.persist(transfer, std::future::pending::<Result<()>>);
        let others = (0..1000).flat_map(|_| [Transfer::Read(0), Transfer::Write(0)]).map(hang);
        let mut others = std::pin::pin!(join_all(others));
        _ = tokio::time::timeout(Duration::from_secs(1), &mut others).await;
        let write = |to: Bucket| to.persist(Transfer::Write(0), || async { Ok(()) }).now_or_never();
        assert_eq!([write(bucket.clone()), write(bucket.for_slots())], [None, Some(Ok(()))]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_turns_slow_for_all_gets_few_hedges() {
        let bucket = Bucket::data(Arc::new(InMemory::new()));
        let attempts = AtomicU64::new(0);
        let attempt = || async {
            attempts.fetch_add(1, Ordering::Relaxed);
            sleep(Duration::from_secs(2)).await;
            Ok(())
        };
        let outcomes = join_all((0..400).map(|_| bucket.persist(Transfer::Read(0), attempt))).await;
        assert!(outcomes.iter().all(Result::is_ok));
        assert!((401..450).contains(&attempts.load(Ordering::Relaxed)), "{attempts:?}");
    }
}
