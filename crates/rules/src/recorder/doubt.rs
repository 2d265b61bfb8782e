//! Tells the alerts that read a group how far its samples can be trusted.
//!
//! After an outage, samples are recorded before senders have resent. An alert must not end on those.

use std::{collections::BTreeSet, ops::Range};

use foldhash::HashSet;

use super::{Recording, track::Track};

/// After an outage, a group waits this long for those that it reads, which may be waiting for it.
const INPUTS_TIMEOUT_MS: i64 = 60_000;

/// The times that an outage has left in doubt, which alerts must not end on.
#[derive(Clone, Copy)]
pub struct Doubt {
    /// The group's time after which they begin.
    settled_ms: i64,
    /// When senders had had their chance and all times were recorded, if that is so.
    complete_ms: Option<i64>,
    /// Whether the round under way ends it.
    is_ending: bool,
    /// Whether senders may have been held up. Otherwise some rules have only missed times.
    has_outage: bool,
}

impl Doubt {
    pub fn after(settled_ms: i64, has_outage: bool) -> Self {
        Self { settled_ms, complete_ms: None, is_ending: false, has_outage }
    }
}

impl Recording {
    /// Ends a doubt by one round after senders, and then the groups that this one reads, have
    /// caught up. Returns the times of samples that the next round must revise.
    pub(super) async fn settle(&mut self) -> Option<Range<i64>> {
        self.note_progress();
        let (mut doubt, now_ms) = (self.doubt?, self.ruler.now_millis());
        let complete_ms = doubt.complete_ms?;
        // After a failure, the next pass shows whether it is worth trying again.
        let is_failing = !self.is_slow()
            && self.tracks.iter().any(|own| own.is_failing && own.version.is_current());
        if doubt.is_ending && !is_failing {
            self.doubt = None;
            return None;
        }
        doubt.is_ending = !is_failing
            && (now_ms > complete_ms + INPUTS_TIMEOUT_MS
                || self.are_inputs_settled(complete_ms).await)
            && self.look().await.is_ok();
        self.doubt = Some(doubt);
        doubt.is_ending.then(|| self.sample_ms(doubt.settled_ms)..i64::MAX)
    }

    /// Such a group may never catch up, so alerts do not wait for its past.
    fn is_slow(&self) -> bool {
        self.checkpoint.seconds * 1e3 > self.stored.group.interval_ms() as f64
    }

    /// The recorders that have missed times, and those that read them, unless all are in doubt.
    pub(super) fn blocked(&self) -> BTreeSet<u64> {
        let (mut blocked, mut metrics) = (BTreeSet::new(), HashSet::default());
        let mut has_grown = self.doubt.is_some_and(|own| !own.has_outage)
            && self.tracks.iter().any(|own| own.is_failing);
        while std::mem::take(&mut has_grown) {
            for track @ Track { version, .. } in &self.tracks {
                if track.missing_ms().is_some() || version.reads_any(&metrics) {
                    has_grown |= blocked.insert(version.recorder.id);
                    metrics.insert(version.metric.clone());
                }
            }
        }
        blocked
    }

    /// Works out the checkpoint's times.
    pub(super) fn note_progress(&mut self) {
        let Some(time_ms) = self.checkpoint.time_ms else { return };
        let offset_ms = self.stored.group.query_offset_ms();
        let missing = self.tracks.iter().filter(|own| !self.is_slow() && own.version.is_current());
        let recorded_ms = missing
            .filter_map(Track::missing_ms)
            .map(|own| own + offset_ms - 1)
            .fold(time_ms, i64::min);
        let complete_ms = recorded_ms.min(self.ruler.watermark());
        if complete_ms < time_ms {
            let settled_ms = self.doubt.map_or(complete_ms, |own| own.settled_ms.min(complete_ms));
            let has_outage =
                self.ruler.watermark() < time_ms || self.doubt.is_some_and(|own| own.has_outage);
            self.doubt = Some(Doubt::after(settled_ms, has_outage));
        } else if let Some(doubt) = &mut self.doubt {
            doubt.complete_ms.get_or_insert(self.ruler.now_millis());
        }
        let settled_ms = Some(self.doubt.map_or(time_ms, |own| own.settled_ms));
        let before = (self.checkpoint.recorded_ms.replace(recorded_ms), self.checkpoint.settled_ms);
        self.checkpoint.settled_ms = settled_ms;
        let is_caught_up = recorded_ms == time_ms && before != (Some(time_ms), settled_ms);
        self.is_checkpoint_stored &= !is_caught_up;
    }
}
