//! Writing one log.
//!
//! Records queue until the next tick, and then go out as one slot while earlier slots may still
//! be in flight. Slots are handed to their databases strictly in order.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use object_store::PutPayload;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use treering_context::{Context, Lane, watched::Watched};
use treering_core::{Result, Signal, TimeRange, Timestamp, nanos};
use treering_map::{
    Map, layout,
    message::Target,
    safeguard::{self, Safeguard},
};

use super::{
    Landing, Landings, LogId, Record, Source, Stream,
    queue::{FULL_SLOT_BYTES, Queue, Queued},
    slot::{Directory, Footer, INDEX_EVERY, Section},
};

/// How far the log may run ahead of its stored prefix. A new owner takes any longer gap for a lost
/// slot, so raising this changes the format.
pub const MAX_SLOTS_IN_FLIGHT: usize = 8;
/// Between slots that do not wait for a tick.
const HURRIED_INTERVAL: Duration = Duration::from_millis(40);
/// A write whose slot leaves so many tenths of a tick after `--log-interval` is still acknowledged in time.
const SLACK_TENTHS: u32 = 3;
/// A slot for a missed tick waits so many tenths of a tick for others that have missed it.
const CATCH_UP_TENTHS: u32 = 2;
/// A write that is later than a slot can mend shows an overload, for this long.
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);
/// No slot joins those in flight if the link needs longer for them.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);
const TRIM_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Log {
    pub(super) cx: Arc<Context>,
    pub(super) id: LogId,
    pub queue: Watched<Queue>,
    /// The newest map with which a look began that found the log open.
    pub(super) open_as_of: Mutex<Option<Arc<Map>>>,
}

struct Flight {
    landings: BTreeMap<Target, Landing>,
    footer: bytes::Bytes,
    needed_from: u64,
    stored: BoxFuture<'static, Result<()>>,
}

/// What the next slot's footer repeats of earlier ones.
struct Past {
    /// From the last slot that was an index on.
    directories: Vec<Arc<Directory>>,
}

impl Log {
    pub fn start(cx: &Arc<Context>, id: LogId, first: Target) -> (Arc<Self>, (Stream, Landings)) {
        let log = Arc::new(Self {
            cx: cx.clone(),
            id,
            queue: Default::default(),
            open_as_of: Default::default(),
        });
        let stream = log.queue.update(|queue| log.stream(queue, first));
        let writing = log.clone();
        cx.spawn(Lane::Log, async move {
            writing.mark_open().await;
            let (flights, landings) = mpsc::channel(MAX_SLOTS_IN_FLIGHT - 1);
            tokio::select! {
                biased;
                Err(error) = writing.land_slots(landings) => {
                    // What is left in the bucket is for `keep_collecting_logs`.
                    writing.queue.update(|queue| queue.fail(&error));
                }
                () = writing.send_slots(flights) => {}
                () = writing.keep_trimming() => {}
                () = writing.keep_noting_end() => {}
            }
        });
        (log, stream)
    }

    /// Gives `None` if no other database is open here.
    pub fn attach(self: &Arc<Self>, target: Target) -> Option<(Stream, Landings)> {
        self.queue.update(|queue| queue.has_open_database().then(|| self.stream(queue, target)))
    }

    fn stream(self: &Arc<Self>, queue: &mut Queue, target: Target) -> (Stream, Landings) {
        let (sender, landings) = mpsc::unbounded_channel();
        queue.attach(target, sender);
        let source = Source::Shared { log: self.id, from: queue.stored_below };
        (Stream { source, log: self.clone(), target }, landings)
    }

    /// A store that throttles is sent fewer, larger slots. Gateways need not know.
    pub(super) fn interval(&self) -> Duration {
        self.cx.tick() * self.cx.data.slowdown()
    }

    /// Ticks follow the time of day, so that writers with good clocks tick together and a request
    /// that spans many logs waits for one tick, not the latest of many. Only speed rests on this.
    async fn tick(&self) {
        let wait = self.time_to_tick(self.interval());
        let gathers_for = |queue: &Queue| {
            let is_full = (queue.bytes >= FULL_SLOT_BYTES).then_some(Duration::ZERO);
            let has_missed = queue.is_catching_up.then(|| self.cx.tick() * CATCH_UP_TENTHS / 10);
            let is_hurried = (self.cx.now() < queue.hurry_until).then_some(HURRIED_INTERVAL);
            [is_full, has_missed, is_hurried].into_iter().flatten().min()
        };
        let early = async {
            let time = self.queue.find(gathers_for).await;
            if !time.is_zero() {
                sleep(time).await;
            }
        };
        let _ = timeout(wait, early).await;
    }

    /// Has a slot leave between two ticks, for a record that has `waited` so long that the next would be
    /// too late. That is worth a PUT only in the first half of the tick, and not in an overload, which it
    /// would add to: `journal/missed-ticks.md`.
    pub(super) fn catch_up(&self, waited: Duration) {
        let tick = self.cx.tick();
        let longest_wait = self.cx.config.log_interval + tick * SLACK_TENTHS / 10;
        let to_next = self.time_to_tick(tick);
        let is_late_anyway = waited > 2 * longest_wait;
        if !is_late_anyway && (to_next < tick / 2 || waited + to_next <= longest_wait) {
            return;
        }
        let is_throttled = self.cx.data.slowdown() > 1;
        let now = self.cx.now();
        self.queue.update_quietly_unless(|queue| {
            if is_late_anyway {
                queue.overloaded_until = now + OVERLOAD_LASTS;
            }
            let is_due = !is_throttled && queue.bytes > 0 && queue.overloaded_until <= now;
            is_due && !std::mem::replace(&mut queue.is_catching_up, true)
        });
    }

    fn time_to_tick(&self, interval: Duration) -> Duration {
        let interval = nanos(interval).max(1);
        Duration::from_nanos((interval - self.cx.env.clock.wall().0.rem_euclid(interval)) as u64)
    }

    /// Nothing can be acknowledged before the oldest slot, so in a store that fails or on a link that
    /// is full, others would only compete with it.
    fn has_room(&self, queue: &Queue) -> bool {
        let bytes = queue.in_flight.iter().map(|slot| slot.1).sum();
        let data = &self.cx.data;
        let is_full = bytes >= FULL_SLOT_BYTES && data.upload_outlasts(bytes, LONGEST_QUEUE);
        queue.in_flight.is_empty() || !(is_full || data.slowdown() > 1)
    }

    async fn send_slots(self: &Arc<Self>, flights: mpsc::Sender<Flight>) {
        let mut past = Past { directories: Vec::new() };
        let mut newest = Timestamp::MIN;
        loop {
            self.queue.until(Queue::has_work).await;
            let early = self.look_early();
            self.tick().await;
            self.queue.until(|queue| self.has_room(queue)).await;
            let Ok(place) = flights.reserve().await else { return };
            let ((slot, landings), stored_below, needed_from) = self.queue.update(|queue| {
                (queue.take_slot(self.cx.now()), queue.stored_below, queue.needed_from)
            });
            let (sections, mut directory) = encode_sections(&landings);
            let early = early.filter(|_| sections.is_empty());
            let ends = directory.sections.iter().map(|section| section.time.end);
            newest = ends.fold(newest, Timestamp::max);
            let log = self.id;
            let directories = vec![Arc::new(directory.clone())];
            let seals = self.queue.read(Queue::seals);
            let mut footer =
                Footer { log, slot, stored_below, needed_from, newest, directories, seals };
            let (header, its_section) = footer.encode_as_header();
            directory.sections.insert(0, its_section);
            footer.directories = past.add(slot, directory);
            let footer = footer.encode();
            let chunks = [header].into_iter().chain(sections).chain([footer.clone()]);
            let body = PutPayload::from_iter(chunks);
            let store = self.clone().store(slot, body, landings.keys().copied().collect(), early);
            let stored = self.cx.run(Lane::Log, store).boxed();
            place.send(Flight { landings, footer, needed_from, stored });
        }
    }

    async fn land_slots(&self, mut flights: mpsc::Receiver<Flight>) -> Result<()> {
        while let Some(Flight { landings, footer, needed_from, stored }) = flights.recv().await {
            if safeguard::holds(Safeguard::StoredPrefix) {
                stored.await?;
            } else {
                self.cx.spawn(Lane::Log, stored.map(drop));
            }
            self.queue.update(|queue| queue.land(landings, footer, needed_from, self.cx.now()));
        }
        Ok(())
    }

    /// Deletes the slots that a stored one says are not needed. A new owner of an idle database learns
    /// only from that slot that they were not lost. Returns once no manifest lists the log.
    async fn keep_trimming(&self) {
        let folder = self.id.folder();
        let mut due_below = 0;
        let mut due = Vec::new();
        loop {
            sleep(TRIM_EVERY).await;
            let (trim_below, is_finished) = self.queue.update(|queue| {
                if queue.is_finished() {
                    queue.has_news = false;
                    return (queue.stored_below, queue.in_flight.is_empty());
                }
                queue.has_news |= queue.may_trim();
                (queue.trim_below, false)
            });
            due.extend((due_below..trim_below).map(|slot| layout::slot(&folder, slot)));
            due_below = due_below.max(trim_below);
            let notes = [self.id.end(), self.id.mark()].into_iter();
            let notes = Vec::from_iter(notes.filter(|note| is_finished && !due.contains(note)));
            due = self.cx.delete_some([notes, due].concat()).await;
            if due.is_empty() {
                self.queue.update_quietly_unless(|queue| {
                    std::mem::replace(&mut queue.deleted_below, due_below) < due_below
                });
                if is_finished {
                    return;
                }
            }
        }
    }
}

impl Past {
    /// Returns the directories of the footer of `slot`.
    fn add(&mut self, slot: u64, directory: Directory) -> Vec<Arc<Directory>> {
        self.directories.push(Arc::new(directory));
        let last = self.directories.len() - 1;
        if !slot.is_multiple_of(INDEX_EVERY) {
            return self.directories[last - 1..].to_vec();
        }
        let newest = self.directories[last..].to_vec();
        std::mem::replace(&mut self.directories, newest)
    }
}

fn encode_sections(landings: &BTreeMap<Target, Landing>) -> (Vec<bytes::Bytes>, Directory) {
    let mut chunks = Vec::new();
    let mut directory = Directory::default();
    for (&target, landing) in landings {
        for (signal, queued) in Signal::ALL.into_iter().zip(&landing.records) {
            if queued.is_empty() {
                continue;
            }
            let records = Vec::from_iter(queued.iter().map(Queued::record));
            let time = records.iter().fold(TimeRange::EMPTY, |all, record| all.hull(record.time));
            let length = Record::encode_all(&records, &mut chunks);
            directory.sections.push(Section { target, signal, length, time });
        }
        directory.released.extend(landing.is_last.then_some(target));
    }
    (chunks, directory)
}
