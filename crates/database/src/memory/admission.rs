//! Shares a node's free memory among the databases that it opens from the bucket.
//!
//! A table cannot flush before its replay has ended, so replays that all ran at once could fill any memory.
//! Each reserves what it is about to load, and keeps that until its first flush. When the reservations
//! pass the headroom, only the oldest goes on. Those that wait are given back to the coordinator if another
//! writer has far fewer databases, or if even the oldest finds no room.
//!
//! A follower loads only into memory that neither these nor the node's writes need, since its owner still serves.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use treering_context::{Config, Context};
use treering_core::{Error, Result};
use treering_map::{Map, MemberId};

use crate::{follow::showing::Showing, memory::budget::KEPT_PART};

/// What a replay holds for its listings and its requests.
const REPLAY_BYTES: u64 = 1 << 20;
const MOST_REPLAYS: usize = 256;
/// Nothing announces a change of the headroom.
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Tables flush and followers are shed within this. The oldest replay waits for twice as long, since the others
/// may have its memory.
const STARVE_FOR: Duration = Duration::from_secs(5);

pub struct Admission {
    cx: Arc<Context>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// By age, as is `wanted`.
    entries: BTreeMap<u64, Entry>,
    /// What each that waits has asked for.
    wanted: BTreeMap<u64, u64>,
    last_number: u64,
    reserved_bytes: u64,
    /// How many entries are at each stage.
    counts: [usize; 4],
    /// Since when the oldest has found no room.
    starved_since: Option<Duration>,
    /// How many databases that are being handed to this node wait for room.
    waiting_handoffs: usize,
}

struct Entry {
    stage: Stage,
    /// While it is queued, these are not yet reserved.
    bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Queued,
    Replaying,
    /// The opening cannot read a file, so no other waits for it.
    Stuck,
    Flushing,
}

/// One opening's place and memory, returned on drop.
pub(crate) struct Reservation {
    admission: Arc<Admission>,
    number: u64,
}

impl Admission {
    pub(crate) fn new(cx: Arc<Context>) -> Arc<Self> {
        Arc::new(Self { cx, queue: Mutex::default() })
    }

    /// Queues a replay whose tables hold `file_bytes` once they have loaded their files.
    pub(crate) fn join(self: &Arc<Self>, file_bytes: u64) -> Arc<Reservation> {
        let queue = &mut *self.queue.lock();
        queue.last_number += 1;
        queue.counts[Stage::Queued as usize] += 1;
        queue.entries.insert(
            queue.last_number,
            Entry { stage: Stage::Queued, bytes: REPLAY_BYTES + file_bytes },
        );
        Arc::new(Reservation { admission: self.clone(), number: queue.last_number })
    }

    /// Whether an opening waits for memory that only other work can free.
    pub fn is_starved(&self) -> bool {
        let queue = self.queue.lock();
        queue.starved_since.is_some() || queue.waiting_handoffs > 0
    }

    /// Waits until a follower's `file_bytes` fit beside the openings. That of a handoff has other
    /// followers shed for it, and fails if that makes no room.
    pub(crate) async fn until_room_to_follow(
        &self,
        file_bytes: u64,
        is_handoff: impl Fn() -> bool,
    ) -> Result<()> {
        let mut handoff = None;
        while !self.has_room_to_follow(file_bytes) {
            handoff.take_if(|_| !is_handoff());
            if is_handoff() {
                let since = handoff.get_or_insert_with(|| {
                    self.queue.lock().waiting_handoffs += 1;
                    scopeguard::guard(self.cx.now(), |_| self.queue.lock().waiting_handoffs -= 1)
                });
                if self.cx.now() >= **since + STARVE_FOR * 2 {
                    return Err(no_room());
                }
            }
            tokio::time::sleep(LOOK_EVERY * 8).await;
        }
        Ok(())
    }

    pub(crate) fn has_room_to_follow(&self, file_bytes: u64) -> bool {
        let config = &self.cx.config;
        // An estimate must not keep a follower from a node that is all but empty.
        let wanted = (self.queue.lock().reserved_bytes + file_bytes).min(config.memory_bytes);
        can_spare(config, wanted)
    }
}

/// Whether as much would be left as keeps followers from being shed.
fn can_spare(config: &Config, bytes: u64) -> bool {
    config.headroom.bytes() >= bytes + config.memory_bytes / KEPT_PART
}

fn no_room() -> Error {
    let cause = "overloaded: a writer has no memory left to open a database (--memory): add writers or memory if this lasts";
    Error::Overloaded(cause.into())
}

impl Queue {
    fn set_stage(&mut self, number: u64, stage: Stage) -> &mut Entry {
        let entry = self.entries.get_mut(&number).expect("it lasts as long as its reservation");
        self.counts[std::mem::replace(&mut entry.stage, stage) as usize] -= 1;
        self.counts[stage as usize] += 1;
        entry
    }

    fn is_oldest(&self, number: u64) -> bool {
        self.entries.range(..number).all(|(_, older)| older.stage == Stage::Stuck)
    }

    fn try_grow(&mut self, number: u64, more_bytes: u64, config: &Config, now: Duration) -> bool {
        let &Entry { stage, bytes } = &self.entries[&number];
        let headroom = config.headroom.bytes();
        let wanted = more_bytes + if stage == Stage::Queued { bytes } else { 0 };
        let most_replays = config.workspace.scaled(MOST_REPLAYS);
        let ahead = self.wanted.range(..number).take(most_replays).map(|(_, bytes)| bytes);
        let total = || self.reserved_bytes + ahead.clone().sum::<u64>() + wanted;
        let fits = match stage {
            // Those that have begun need room to grow.
            Stage::Queued => {
                self.counts[Stage::Replaying as usize] + ahead.clone().count() < most_replays
                    && total() <= headroom / 2
            }
            _ => total() <= headroom,
        };
        let mut may_grow = fits;
        if self.is_oldest(number) {
            let is_alone = self.counts[Stage::Flushing as usize] == 0;
            // An estimate must not keep a database shut on a node that is all but empty.
            may_grow |= is_alone && headroom > wanted.min(config.memory_bytes);
            self.starved_since = self.starved_since.or(Some(now)).filter(|_| is_alone && !may_grow);
        }
        if may_grow {
            let next = if stage == Stage::Queued { Stage::Replaying } else { stage };
            self.set_stage(number, next).bytes += more_bytes;
            self.reserved_bytes += wanted;
            self.wanted.remove(&number);
        } else {
            self.wanted.insert(number, wanted);
        }
        may_grow
    }
}

impl Reservation {
    /// Waits until the replay may begin, if it has not, and may hold this much more.
    pub async fn grow(&self, bytes: u64) -> Result<()> {
        let Admission { cx, queue } = &*self.admission;
        let number = self.number;
        let asked_at = cx.now();
        let mut compare_at = asked_at + STARVE_FOR;
        loop {
            {
                let mut queue = queue.lock();
                let now = cx.now();
                if queue.try_grow(number, bytes, &cx.config, now) {
                    return Ok(());
                }
                let is_oldest = queue.is_oldest(number);
                let mut has_better_place = false;
                if !is_oldest && now >= compare_at {
                    compare_at = now + STARVE_FOR / 2;
                    has_better_place = has_idler_writer(&cx.view.map(), cx.id);
                }
                let limit = if is_oldest { STARVE_FOR * 2 } else { STARVE_FOR };
                if has_better_place
                    || queue.starved_since.is_some_and(|since| now >= since.max(asked_at) + limit)
                {
                    return Err(no_room());
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Moves an opening that has begun to a later stage.
    pub fn set_stage(&self, stage: Stage) {
        self.admission.queue.lock().set_stage(self.number, stage);
    }
}

/// Whether a writer that could take more has under half as many databases as `own`.
fn has_idler_writer(map: &Map, writer: MemberId) -> bool {
    let mut counts = BTreeMap::<_, usize>::new();
    map.awake()
        .filter_map(|database| database.holding.owner())
        .for_each(|owner| *counts.entry(owner).or_default() += 1);
    let count = |id| counts.get(&id).copied().unwrap_or(0);
    map.members.iter().any(|(&id, member)| {
        member.roles.writer
            && !member.leaving
            && !member.is_reserve
            && 2 * count(id) < count(writer)
    })
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let queue = &mut *self.admission.queue.lock();
        if queue.is_oldest(self.number) {
            queue.starved_since = None;
        }
        queue.wanted.remove(&self.number);
        if let Some(Entry { stage, bytes }) = queue.entries.remove(&self.number) {
            queue.counts[stage as usize] -= 1;
            queue.reserved_bytes -= if stage == Stage::Queued { 0 } else { bytes };
        }
    }
}

/// What a replay asks before it takes more memory.
#[derive(Clone)]
pub(crate) enum Allowance {
    /// The opening has nothing to load.
    Free,
    Reserved(Arc<Reservation>),
    /// Once its tables are loaded it asks no more, since it can then be shed.
    Follower {
        cx: Arc<Context>,
        showing: Arc<Showing>,
        refused: CancellationToken,
    },
}

impl Allowance {
    pub async fn take(&self, bytes: u64) -> Result<()> {
        match self {
            Self::Reserved(reservation) => reservation.grow(bytes).await,
            Self::Follower { cx, showing, refused }
                if !can_spare(&cx.config, bytes) && showing.is_loading() =>
            {
                refused.cancel();
                Err(no_room())
            }
            Self::Free | Self::Follower { .. } => Ok(()),
        }
    }

    pub fn reservation(&self) -> Option<&Arc<Reservation>> {
        if let Self::Reserved(reservation) = self { Some(reservation) } else { None }
    }

    pub fn has_run_out(&self) -> bool {
        matches!(self, Self::Follower { refused, .. } if refused.is_cancelled())
    }
}
