//! Freezing a follower's table as its owner's was, so that it need not load its series after each flush.
//!
//! A flush stores two things that the log before the freeze does not say: the marks of series that have
//! ended, and the labels of series whose records were still on their way. The owner's notes have both.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use treering_core::{Error, Result};

use super::{
    SampleTable, State,
    definitions::{Backlog, Indexing},
    record::{self, Record, put_id, take_id},
};
use crate::{
    codec::cursor::{Cursor, Put},
    life::{Mark, Tick},
};

/// The records that define series, and are not yet durable.
#[derive(Default)]
pub struct Unapplied {
    now: VecDeque<(Bytes, Arc<Indexing>)>,
    at_freeze: Vec<Bytes>,
}

impl Unapplied {
    pub fn add(&mut self, record: Bytes, indexing: Arc<Indexing>) {
        self.now.push_back((record, indexing));
    }

    /// Comes before the oldest record's samples are shown, which no query would find without labels.
    pub fn remove(&mut self, record: &[u8]) {
        if record::has_series(record) {
            self.now.pop_front().inspect(|(_, indexing)| indexing.finish());
        }
    }

    pub fn freeze(&mut self) {
        self.at_freeze = self.now.iter().map(|(record, _)| record.clone()).collect();
    }
}

impl SampleTable {
    /// While `_locked` is held after this, every series that the table has added is in the index.
    pub(super) fn finish_indexing(&self, _locked: &State) {
        self.backlog.finish();
        self.unapplied.lock().now.iter().for_each(|(_, indexing)| indexing.finish());
    }

    /// Gives none if the flush mends a loss, which a table learns of only by opening anew.
    pub(super) fn take_notes(&self) -> Option<Bytes> {
        let records = std::mem::take(&mut self.unapplied.lock().at_freeze);
        let marks = {
            let state = self.state.lock();
            (state.losses.is_empty() && !state.has_gap).then(|| state.ending.frozen.clone())?
        };
        let mut out = Vec::new();
        out.put_varint(records.len() as u64);
        records.iter().for_each(|record| out.put_bytes(record));
        for &(id, time_ms, mark) in &*marks {
            put_id(&mut out, id);
            out.put_signed(time_ms);
            out.push((mark == Mark::Ended).into());
        }
        Some(out.into())
    }
}

impl State {
    pub(super) fn freeze_as(&mut self, notes: &[u8], backlog: &Backlog) -> Result<()> {
        if !self.losses.is_empty() {
            return Err(Error::Stale("this node has missed a file that the owner has not".into()));
        }
        let mut cursor = Cursor(notes);
        let mut marks = Vec::new();
        for _ in 0..cursor.count()? {
            let definitions = record::read(cursor.bytes()?)?.definitions;
            self.replay(Record { definitions, rows: Vec::new() }, backlog)?;
        }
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
        Ok(())
    }
}
