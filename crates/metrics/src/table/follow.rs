//! Freezing a follower's table as its owner's was, so that it need not load its series after each flush.
//!
//! A flush stores one thing that the log before the freeze does not say: which series have ended, or
//! begun earlier. The owner's notes have those marks. They define no series, so a follower knows none
//! that a table would not know which was opened from the bucket.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use treering_core::{Error, Result};

use super::{
    SampleTable, State,
    record::{put_id, take_id},
    unapplied::Cut,
};
use crate::{
    codec::cursor::{Cursor, Put},
    life::{Mark, Tick},
};

impl SampleTable {
    /// Gives none if the flush mends a loss, which a table learns of only by opening anew.
    pub(super) fn take_notes(&self) -> Option<Bytes> {
        let marks = {
            let state = self.state.lock();
            (state.losses.is_empty() && !state.has_gap).then(|| state.ending.frozen.clone())?
        };
        let mut out = Vec::new();
        for &(id, time_ms, mark) in &*marks {
            put_id(&mut out, id);
            out.put_signed(time_ms);
            out.push((mark == Mark::Ended).into());
        }
        Some(out.into())
    }
}

impl State {
    /// The next owner knows of no end that is in no freeze, and may log samples under that series' id.
    pub(super) fn turn_follower(&mut self) -> bool {
        self.tenants.leave();
        self.pasts = Default::default();
        self.eldest = Default::default();
        self.unmet.forget();
        let has_untold_end = self.ending.marks.iter().any(|&(.., mark)| mark == Mark::Ended);
        let has_met_loss = self.has_gap || !self.losses.is_empty();
        !has_untold_end && !has_met_loss
    }

    pub(super) fn freeze_as(&mut self, notes: &[u8]) -> Result<()> {
        if !self.losses.is_empty() {
            return Err(Error::Stale("this node has missed a file that the owner has not".into()));
        }
        let mut cursor = Cursor(notes);
        let mut marks = Vec::new();
        let mut ended = HashSet::default();
        let mut began = HashMap::default();
        while !cursor.0.is_empty() {
            let id = take_id(&mut cursor)?;
            let time_ms = cursor.signed()?;
            if cursor.byte()? == 0 {
                began.insert(id, time_ms);
                marks.push((id, time_ms, Mark::Began));
            } else {
                ended.insert(id);
                self.ending.forgotten_ms = self.ending.forgotten_ms.max(time_ms);
                marks.push((id, time_ms, Mark::Ended));
            }
        }
        self.series.freeze();
        if !marks.is_empty() {
            let moved = self.series.retain(|series, slot| {
                if let Some(&time_ms) = began.get(&series.id(slot)) {
                    let first = &mut series.cold_mut(slot).first;
                    *first = Tick::of(time_ms).min(*first);
                }
                !ended.contains(&series.id(slot))
            });
            self.names.take_if(|_| moved.is_some());
        }
        // Its own replay has made most of them too. Any other is left for its own first flush.
        self.ending.marks.retain(|(id, time_ms, mark)| {
            let is_stored =
                *mark == Mark::Began && began.get(id).is_some_and(|began_ms| began_ms <= time_ms);
            !is_stored && !ended.contains(id)
        });
        self.ending.frozen = marks.into();
        self.cut = Cut::below(self.next_ordinal).into();
        Ok(())
    }
}
