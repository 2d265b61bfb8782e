//! What a log has taken and not yet stored, and which of its slots each database still needs.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use tokio::sync::{mpsc::UnboundedSender, oneshot};
use treering_core::{Error, Result, Signal, TimeRange};
use treering_map::{Token, message::Target, timers::MOST_STRETCH};

use super::{MAX_SLOTS_IN_FLIGHT, Packed, Record, recent::Recent};

/// A slot this large leaves before its tick, because a PUT's time grows with its size. It also
/// takes no more, so that the backlog of an outage does not become one huge object.
pub(super) const FULL_SLOT_BYTES: usize = 8 << 20;

/// The usual deadlines leave time for a store whose PUTs take this long.
const TOLERATED_PUT: Duration = Duration::from_millis(750);

/// More than can land at once, behind one that was slow.
const REMEMBERED_FLIGHTS: usize = 2 * MAX_SLOTS_IN_FLIGHT;

/// A record on its way to the bucket.
pub struct Queued {
    pub plain: Bytes,
    /// Filled by whoever first needs it, so that no table compresses while it holds a lock.
    pub(super) packed: Arc<OnceLock<Packed>>,
    pub time: TimeRange,
    /// Told once the record is applied.
    pub waiter: oneshot::Sender<()>,
}

impl Queued {
    pub fn record(&self) -> Record {
        let packed = self.packed.get_or_init(|| Packed::compressed(&self.plain)).clone();
        Record { packed, time: self.time }
    }
}

/// One database's share of a slot. It is handed over once that slot and all before it are stored.
#[derive(Default)]
pub struct Landing {
    pub slot: u64,
    /// By signal.
    pub records: [Vec<Queued>; 3],
    /// The senders of repeats of this slot or an earlier one, who are told once it is applied.
    pub repeats: Vec<oneshot::Sender<()>>,
    /// The slot has the database's release.
    pub is_last: bool,
}

enum Entry {
    /// With about what it will take in its slot, and its digests if repeats are left out.
    Record(Signal, Queued, usize, Vec<u128>),
    /// A repeat takes no bytes, but needs a slot, which only a writer that is not sealed out can store.
    Repeat(oneshot::Sender<()>),
    Release,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Open,
    /// The database takes records until the next slot leaves.
    Closing,
    /// A slot has left while passes were out. The database takes only their records.
    AwaitingPasses,
    /// The database's release is on its way.
    Closed,
    Released,
}

/// Keeps a database's release out of the log. It is held only while computing, and never across a wait.
#[must_use]
pub struct Pass {
    _counted: Arc<()>,
}

/// A database under one token, for as long as any manifest may list this log for it.
struct Attached {
    stage: Stage,
    /// Each [`Pass`] has a clone.
    passes: Arc<()>,
    landings: UnboundedSender<Result<Landing>>,
    /// By signal, the slots from the first that may be unflushed to the last that has a section.
    unflushed: [std::ops::Range<u64>; 3],
    release_slot: Option<u64>,
    /// By signal.
    recent: [Recent; 3],
    /// The places of its earlier owners' seals, for the footers.
    seals: Vec<(Token, u64)>,
}

impl Attached {
    fn first_needed(&self) -> Option<u64> {
        let unflushed = self.unflushed.iter().filter(|slots| !slots.is_empty());
        unflushed.map(|slots| slots.start).chain(self.release_slot).min()
    }
}

#[derive(Default)]
pub(super) struct Queue {
    entries: VecDeque<(Target, Entry)>,
    /// The log's mark has been stored, or a sealer's was there first.
    pub is_marked: bool,
    /// Of `entries`.
    pub bytes: usize,
    databases: BTreeMap<Target, Attached>,
    /// When each slot that is not yet stored left, and its size, oldest first.
    pub in_flight: VecDeque<(Duration, usize)>,
    /// When each of the last stored slots left, and when it was handed to its databases. Oldest first.
    flights: VecDeque<Range<Duration>>,
    /// How long the last few notes of the log's end took to store. They are so small that a full link
    /// hardly delays them, so they tell a slow store from too many bytes.
    pub note_times: [Duration; 3],
    pub stored_below: u64,
    /// As the last slot to leave said, and as the last to be stored did.
    pub needed_from: u64,
    pub trim_below: u64,
    pub deleted_below: u64,
    /// Slots below this may have erased records, so every database that needs one should flush.
    pub unwanted_below: u64,
    /// No slot from this on has a record.
    records_below: u64,
    /// Of the last slot to be stored.
    pub last_footer: Bytes,
    /// Until then, slots do not wait for a tick.
    pub hurry_until: Duration,
    /// A record that has missed its tick waits, so the next slot does not wait for another.
    pub is_catching_up: bool,
    /// No slot does so before this.
    pub overloaded_until: Duration,
    /// The next tick sends a slot even if it is empty.
    pub has_news: bool,
}

impl Queue {
    pub fn attach(&mut self, target: Target, landings: UnboundedSender<Result<Landing>>) {
        let unflushed = [(); 3].map(|()| self.stored_below..0);
        let attached = Attached {
            stage: Stage::Open,
            passes: Arc::default(),
            landings,
            unflushed,
            release_slot: None,
            recent: Default::default(),
            seals: Default::default(),
        };
        self.databases.insert(target, attached);
    }

    /// How many times longer than usual writes should be waited for.
    pub fn stretch(&self) -> f32 {
        let slowest = self.note_times.into_iter().max().unwrap_or_default();
        slowest.div_duration_f32(TOLERATED_PUT).clamp(1.0, MOST_STRETCH)
    }

    /// Of the first stored slot that left after `moment`, or else of the last.
    pub fn flight_from(&self, moment: Duration) -> Range<Duration> {
        let first = self.flights.iter().find(|flight| flight.start > moment);
        first.or(self.flights.back()).cloned().unwrap_or_default()
    }

    pub fn longest_flight_since(&self, moment: Duration) -> Duration {
        let recent = self.flights.iter().filter(|flight| flight.end > moment);
        recent.map(|flight| flight.end - flight.start).max().unwrap_or_default()
    }

    pub fn has_open_database(&self) -> bool {
        self.databases.values().any(|database| database.stage == Stage::Open)
    }

    pub fn is_finished(&self) -> bool {
        self.databases.is_empty()
    }

    pub fn takes_records(&self, target: Target) -> bool {
        self.databases.get(&target).is_some_and(|database| database.stage < Stage::Closed)
    }

    pub fn pass(&self, target: Target) -> Option<Pass> {
        let database = self.databases.get(&target)?;
        (database.stage <= Stage::Closing).then(|| Pass { _counted: database.passes.clone() })
    }

    /// Whether a database would still apply and acknowledge a slot.
    pub fn acknowledges(&self, target: Target) -> bool {
        self.databases.get(&target).is_some_and(|database| !database.landings.is_closed())
    }

    pub fn awaits_release(&self, target: Target) -> bool {
        self.databases.get(&target).is_some_and(|database| database.stage < Stage::Released)
    }

    pub fn released(&self) -> Vec<Target> {
        self.databases.keys().copied().filter(|&target| !self.awaits_release(target)).collect()
    }

    pub fn forget(&mut self, target: Target) {
        self.databases.remove(&target);
    }

    pub fn has_work(&self) -> bool {
        !self.entries.is_empty() || self.has_news
    }

    /// Drops the record, which fails its waiter, if the database has been closed.
    /// One whose `digests` are all recent is not stored again.
    pub fn push(
        &mut self,
        (target, signal): (Target, Signal),
        record: Queued,
        bytes: usize,
        digests: Vec<u128>,
        now: Duration,
    ) {
        let open =
            self.databases.get_mut(&target).filter(|database| database.stage < Stage::Closed);
        let Some(database) = open else { return };
        let recent = &mut database.recent[signal as usize];
        let repeats = digests.iter().filter(|&&digest| recent.note(digest, now)).count();
        if repeats == digests.len().max(1) {
            return self.entries.push_back((target, Entry::Repeat(record.waiter)));
        }
        self.entries.push_back((target, Entry::Record(signal, record, bytes, digests)));
        self.bytes += bytes;
    }

    pub fn push_barrier(&mut self, target: Target, waiter: oneshot::Sender<()>) {
        if self.takes_records(target) {
            self.entries.push_back((target, Entry::Repeat(waiter)));
        }
    }

    pub fn recent(&mut self, (target, signal): (Target, Signal)) -> Option<&mut Recent> {
        Some(&mut self.databases.get_mut(&target)?.recent[signal as usize])
    }

    pub fn forget_records(&mut self, target: Target) {
        self.databases.entry(target).and_modify(|database| database.recent = Default::default());
    }

    pub fn forget_records_below(&mut self, (target, signal): (Target, Signal), slot: u64) {
        self.databases
            .entry(target)
            .and_modify(|database| database.recent[signal as usize].forget_below(slot));
    }

    pub fn close(&mut self, target: Target) {
        if let Some(database) = self.databases.get_mut(&target).filter(|d| d.stage == Stage::Open) {
            database.stage = Stage::Closing;
            self.has_news = true;
        }
    }

    /// A database's manifests no longer need these slots, by signal.
    pub fn note_flushed(&mut self, target: Target, below: [u64; 3]) {
        let unflushed = self.databases.get_mut(&target).into_iter().flat_map(|d| &mut d.unflushed);
        unflushed.zip(below).for_each(|(slots, below)| slots.start = slots.start.max(below));
    }

    pub fn set_seals(&mut self, target: Target, seals: Vec<(Token, u64)>) {
        self.databases.entry(target).and_modify(|database| database.seals = seals);
    }

    pub fn seals(&self) -> Vec<(Target, u64)> {
        let mut seals = Vec::new();
        for (&target, database) in &self.databases {
            let earlier = |&(token, place)| (Target { token, ..target }, place);
            seals.extend(database.seals.iter().map(earlier));
        }
        seals
    }

    pub fn first_needed(&self) -> u64 {
        let needed = self.databases.values().flat_map(Attached::first_needed);
        needed.fold(self.stored_below, u64::min).max(self.needed_from)
    }

    /// Whether an empty slot would let more be deleted than the last empty one.
    pub fn may_trim(&self) -> bool {
        self.first_needed() > self.needed_from + u64::from(self.needed_from >= self.records_below)
    }

    pub fn needs_unwanted(&self, target: Target) -> bool {
        let first = self.databases.get(&target).and_then(Attached::first_needed);
        first.is_some_and(|slot| slot < self.unwanted_below)
    }

    /// The slot after the last that has a record of the database.
    pub fn end_of(&self, target: Target) -> u64 {
        let all = self.databases.get(&target).into_iter().flat_map(|database| &database.unflushed);
        all.map(|slots| slots.end).max().unwrap_or(0)
    }

    /// Takes the next slot's number and contents from the front.
    pub fn take_slot(&mut self, now: Duration) -> (u64, BTreeMap<Target, Landing>) {
        let slot = self.stored_below + self.in_flight.len() as u64;
        let mut awaits_passes = false;
        for (&target, database) in &mut self.databases {
            if !matches!(database.stage, Stage::Closing | Stage::AwaitingPasses) {
                continue;
            }
            if Arc::strong_count(&database.passes) > 1 {
                database.stage = Stage::AwaitingPasses;
                awaits_passes = true;
            } else {
                database.stage = Stage::Closed;
                self.entries.push_back((target, Entry::Release));
            }
        }
        let mut landings = BTreeMap::new();
        let mut taken = 0;
        while taken < FULL_SLOT_BYTES
            && let Some((target, entry)) = self.entries.pop_front()
        {
            let landing = landings.entry(target).or_insert(Landing { slot, ..Landing::default() });
            let database = self.databases.get_mut(&target).expect("it is kept until its release");
            match entry {
                Entry::Record(signal, record, bytes, digests) => {
                    for digest in digests {
                        database.recent[signal as usize].place(digest, slot);
                    }
                    landing.records[signal as usize].push(record);
                    database.unflushed[signal as usize].end = slot + 1;
                    self.records_below = slot + 1;
                    taken += bytes;
                }
                Entry::Repeat(waiter) => landing.repeats.push(waiter),
                Entry::Release => (landing.is_last, database.release_slot) = (true, Some(slot)),
            }
        }
        self.bytes -= taken;
        self.has_news = awaits_passes;
        self.is_catching_up = awaits_passes;
        self.in_flight.push_back((now, taken));
        self.needed_from = self.first_needed();
        (slot, landings)
    }

    /// The oldest slot in flight is stored, and its `footer` said `needed_from`.
    pub fn land(
        &mut self,
        landings: BTreeMap<Target, Landing>,
        footer: Bytes,
        needed_from: u64,
        now: Duration,
    ) {
        self.last_footer = footer;
        if self.flights.len() == REMEMBERED_FLIGHTS {
            self.flights.pop_front();
        }
        let left_at = self.in_flight.pop_front().map_or(now, |(left_at, _)| left_at);
        self.flights.push_back(left_at..now);
        self.stored_below += 1;
        self.trim_below = needed_from;
        for (target, landing) in landings {
            let Some(database) = self.databases.get_mut(&target) else { continue };
            if landing.is_last {
                database.stage = Stage::Released;
            }
            // A database that has given up takes none, and so fails their waiters.
            let _ = database.landings.send(Ok(landing));
        }
    }

    /// Fails every database, and every record that waits.
    pub fn fail(&mut self, error: &Error) {
        let databases = self.databases.values().filter(|database| database.stage < Stage::Released);
        databases.for_each(|database| _ = database.landings.send(Err(error.clone())));
        *self = Self { is_marked: self.is_marked, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_follows_the_record_of_a_pass_that_is_out_at_the_tick() {
        let (target, now) = (Target::NOBODY, Duration::ZERO);
        let mut queue = Queue::default();
        queue.attach(target, tokio::sync::mpsc::unbounded_channel().0);
        queue.close(target);
        let pass = queue.pass(target).expect("it takes records until the tick");
        assert!(queue.take_slot(now).1.is_empty());
        assert!(queue.pass(target).is_none() && queue.has_work());

        let (plain, packed) = Default::default();
        let record = Queued { plain, packed, time: TimeRange::EMPTY, waiter: oneshot::channel().0 };
        queue.push((target, Signal::Metrics), record, 1, Vec::new(), now);
        drop(pass);
        let landing = &queue.take_slot(now).1[&target];
        assert!(landing.is_last && landing.records[Signal::Metrics as usize].len() == 1);
    }
}
