//! Tells the alerts that read a group how far its samples can be trusted.
//!
//! After an outage, samples are recorded before senders have resent. An alert must not end on those.
//! The doubt ends rule by rule, so that one which keeps failing holds back only its own readers.

use std::{collections::BTreeSet, ops::Range};

use foldhash::HashSet;

use super::{Checkpoint, Recording, track::Track};

/// After an outage, a group waits this long for those that it reads, which may be waiting for it.
const INPUTS_TIMEOUT_MS: i64 = 60_000;

/// The ids of some versions' recorders.
type Recorders = BTreeSet<u64>;

/// The times that an outage or missed evaluations have left in doubt, which alerts must not end on.
pub struct Doubt {
    /// The group's time after which they begin.
    settled_ms: i64,
    /// The rules that it does not concern, or no longer.
    cleared: Recorders,
    clearing: Option<Clearing>,
}

/// Rules that have recorded all their times, and that one round will clear.
struct Clearing {
    recorders: Recorders,
    /// Since when they have all their times, and senders have had their chance.
    complete_ms: i64,
    /// Whether the round under way is that one.
    is_ending: bool,
}

impl Doubt {
    /// The one that a former evaluator has left, if any.
    pub fn left_in(checkpoint: &Checkpoint) -> Option<Self> {
        let settled_ms = checkpoint.settled_ms.filter(|&ms| Some(ms) < checkpoint.time_ms)?;
        let known = checkpoint.next_ms.keys().copied();
        let cleared = known.filter(|&id| checkpoint.is_cleared(id)).collect();
        Some(Self { settled_ms, cleared, clearing: None })
    }

    /// Begins or goes on clearing the rules that are `ready`.
    fn clear_next(&mut self, ready: &Recorders, now_ms: i64) {
        let recorders = ready - &self.cleared;
        self.clearing = match self.clearing.take() {
            _ if ready.is_empty() => None,
            Some(clearing) if recorders.is_subset(&clearing.recorders) => {
                Some(Clearing { recorders, ..clearing })
            }
            _ => Some(Clearing { recorders, complete_ms: now_ms, is_ending: false }),
        };
    }
}

impl Recording {
    /// Clears rules by one round after senders, and then the groups that this one reads, have
    /// caught up. Returns the times of samples that the next round must revise.
    pub(super) async fn settle(&mut self) -> Option<Range<i64>> {
        self.note_progress();
        let all = self.recorders();
        let doubt = self.doubt.as_mut()?;
        if let Some(done) = doubt.clearing.take_if(|clearing| clearing.is_ending) {
            doubt.cleared.extend(done.recorders);
        }
        if all.is_subset(&doubt.cleared) {
            self.doubt = None;
            return None;
        }
        let clearing = doubt.clearing.as_ref().filter(|clearing| !clearing.recorders.is_empty())?;
        let complete_ms = clearing.complete_ms;
        let settled_ms = doubt.settled_ms;
        let has_waited = self.ruler.now_millis() > complete_ms + INPUTS_TIMEOUT_MS;
        if !(has_waited || self.are_inputs_settled(complete_ms).await) || self.look().await.is_err()
        {
            return None;
        }
        self.doubt.as_mut()?.clearing.as_mut()?.is_ending = true;
        Some(self.sample_ms(settled_ms)..i64::MAX)
    }

    /// Such a group may never catch up, so alerts do not wait for its past.
    fn is_slow(&self) -> bool {
        self.checkpoint.seconds * 1e3 > self.stored.group.interval_ms() as f64
    }

    fn recorders(&self) -> Recorders {
        self.tracks.iter().map(|track| track.version.recorder.id).collect()
    }

    /// The rules whose failures and missed times alerts wait for.
    fn awaited(&self) -> impl Iterator<Item = &Track> {
        self.tracks.iter().filter(|track| !self.is_slow() && track.version.is_current())
    }

    /// The recording rules that fail or have missed times, and all that read those.
    fn held_up(&self) -> Recorders {
        let mut held = Recorders::new();
        let mut metrics = HashSet::default();
        let is_stuck = |track: &&Track| track.is_failing || track.missing_ms().is_some();
        let mut added = Vec::from_iter(self.awaited().filter(is_stuck));
        while !added.is_empty() {
            for Track { version, .. } in added {
                held.insert(version.recorder.id);
                metrics.insert(version.metric.clone());
            }
            let is_added = |Track { version, .. }: &&Track| {
                !held.contains(&version.recorder.id) && version.reads_any(&metrics)
            };
            added = self.tracks.iter().filter(is_added).collect();
        }
        held
    }

    /// The rules that are in doubt, if a failure keeps them so and others are not.
    pub(super) fn blocked(&self) -> Recorders {
        match &self.doubt {
            Some(Doubt { cleared, .. })
                if !cleared.is_empty() && self.awaited().any(|track| track.is_failing) =>
            {
                &self.recorders() - cleared
            }
            _ => Recorders::new(),
        }
    }

    /// Works out the checkpoint's times.
    pub(super) fn note_progress(&mut self) {
        let Some(time_ms) = self.checkpoint.time_ms else { return };
        let offset_ms = self.stored.group.query_offset_ms();
        let missing = self.awaited().filter_map(Track::missing_ms);
        let recorded_ms = missing.map(|millis| millis + offset_ms - 1).fold(time_ms, i64::min);
        let owed_ms = self.owed_to_inputs_ms().unwrap_or(i64::MAX);
        let watermark = self.ruler.watermark(&self.flows).min(owed_ms);
        let complete_ms = recorded_ms.min(watermark);
        if complete_ms < time_ms || self.doubt.is_some() {
            self.note_doubt(complete_ms, watermark < time_ms);
        }
        let settled_ms = Some(self.doubt.as_ref().map_or(time_ms, |doubt| doubt.settled_ms));
        let before = (self.checkpoint.recorded_ms.replace(recorded_ms), self.checkpoint.settled_ms);
        self.checkpoint.settled_ms = settled_ms;
        let is_caught_up = recorded_ms == time_ms && before != (Some(time_ms), settled_ms);
        self.is_checkpoint_stored &= !is_caught_up;
    }

    /// Some rules lack times after `complete_ms`, or all do if senders `may_resend`.
    fn note_doubt(&mut self, complete_ms: i64, may_resend: bool) {
        let all = self.recorders();
        let held = if may_resend { all.clone() } else { self.held_up() };
        let mut ready = &all - &held;
        // Rules that are only catching up will soon be ready too, and one round then clears all.
        if !held.is_empty() && !self.awaited().any(|track| track.is_failing) {
            ready.clear();
        }
        let doubt = self.doubt.get_or_insert(Doubt {
            settled_ms: complete_ms,
            cleared: all,
            clearing: None,
        });
        doubt.settled_ms = doubt.settled_ms.min(complete_ms);
        doubt.cleared = &doubt.cleared - &held;
        doubt.clear_next(&ready, self.ruler.now_millis());
    }
}
