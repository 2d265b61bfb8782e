//! Turns the parcels that leave together into the parts of one message.
//!
//! A small part compresses slowly and badly, and repeats its neighbours' labels and layouts. So
//! the small parts of one flow are joined first, where their signal can do that.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use treering_context::Context;
use treering_core::{Batch, Outcome, Result, Timestamp};
use treering_log::Packed;
use treering_map::message::{PartHead, Target};

use super::{ack_times::RoundTrip, tally::Tally};

/// A larger part gains little from company.
pub(super) const LOOSE_BYTES: usize = 16 << 10;

pub(super) struct Parcel {
    pub head: PartHead,
    pub part: Bytes,
    /// Its number of rows, if it is not yet packed and may be joined with others.
    pub loose_rows: Option<usize>,
    pub waiter: Option<Waiter>,
}

/// A tally, and a part's number in it.
pub(super) type Waiter = (Arc<Tally>, usize);

#[derive(Default)]
pub(super) struct Bundle {
    pub heads: Vec<PartHead>,
    pub parts: Vec<Bytes>,
    /// By part, each with its rows if the part was joined.
    waiters: Vec<Vec<(Waiter, Option<Range<u32>>)>>,
}

impl Bundle {
    pub fn new(cx: &Context, mut parcels: Vec<Parcel>, joins: bool) -> Self {
        let flow = |Parcel { head, loose_rows, .. }: &Parcel| {
            (head.signal, head.target, head.tenant, head.fence, loose_rows.is_some())
        };
        parcels.sort_by_key(flow);
        let mut bundle = Self::default();
        for alike in parcels.chunk_by_mut(|a, b| flow(a) == flow(b)) {
            let may_join = joins && alike.len() > 1 && alike[0].loose_rows.is_some();
            let mut parts = alike.iter().map(|parcel| &parcel.part);
            match may_join.then(|| cx.engine(alike[0].head.signal).join(&mut parts)).flatten() {
                Some(joined) => bundle.push(joined, alike),
                None => {
                    alike.chunks_mut(1).for_each(|one| bundle.push(one[0].part.clone(), one));
                }
            }
        }
        bundle
    }

    fn push(&mut self, part: Bytes, sources: &mut [Parcel]) {
        let head @ PartHead { newest, is_compressed, .. } = sources[0].head;
        let newest = sources.iter().fold(newest, |newest, parcel| newest.max(parcel.head.newest));
        let packed = match sources.iter().map(|parcel| parcel.loose_rows).sum() {
            Some(rows) => Packed::of_rows(part, rows),
            None => Packed { bytes: part, is_compressed },
        };
        let (length, is_compressed) = (packed.bytes.len() as u64, packed.is_compressed);
        self.heads.push(PartHead { newest, length, is_compressed, ..head });
        self.parts.push(packed.bytes);
        let (is_joined, mut end) = (sources.len() > 1, 0);
        let waiters = sources.iter_mut().filter_map(|parcel| {
            let start = end;
            end += parcel.loose_rows.unwrap_or(0) as u32;
            Some((parcel.waiter.take()?, is_joined.then_some(start..end)))
        });
        self.waiters.push(waiters.collect());
    }

    pub fn is_awaited(&self, position: u32) -> bool {
        self.waiters.get(position as usize).is_some_and(|waiters| !waiters.is_empty())
    }

    /// Only a sender's first outcome counts. Where some senders of a joined part must send more,
    /// the others wait for the outcome of their rows alone: see [`Outcome::rest`].
    pub fn settle(&mut self, position: u32, outcome: &Result<Outcome>, trip: Option<RoundTrip>) {
        let Some(waiting) = self.waiters.get_mut(position as usize) else { return };
        let mut gone_rows = 0;
        for ((tally, part), rows) in std::mem::take(waiting) {
            let (Ok(all), Some(rows)) = (outcome, rows) else {
                tally.settle(part, outcome.clone(), trip);
                continue;
            };
            let own = all.within(rows.clone());
            if own.incomplete.is_empty() && !all.incomplete.is_empty() {
                waiting.push(((tally, part), Some(rows.start - gone_rows..rows.end - gone_rows)));
            } else {
                gone_rows += rows.end - rows.start;
                tally.settle(part, Ok(own), trip);
            }
        }
    }

    pub fn settle_rest(&mut self, outcome: &Result<Outcome>) {
        (0..self.waiters.len() as u32).for_each(|position| self.settle(position, outcome, None));
    }
}

pub(super) fn head_of(
    target: Target,
    batch: &dyn Batch,
    newest: Timestamp,
    part: &Packed,
) -> PartHead {
    let (length, is_compressed) = (part.bytes.len() as u64, part.is_compressed);
    let (signal, tenant, is_internal) =
        (batch.signal(), batch.tenant().seed(), batch.tenant().is_internal());
    PartHead {
        target,
        signal,
        tenant,
        newest,
        length,
        is_compressed,
        is_internal,
        fence: batch.fence(),
    }
}
