//! Turns the parcels that leave together into the parts of one message.
//!
//! A small part compresses slowly and badly, and repeats its neighbours' labels and layouts. So
//! the small parts of one flow are joined first, where their signal can do that.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;
use treering_context::Context;
use treering_core::{Batch, Error, Result, Timestamp, nanos};
use treering_engine::Outcome;
use treering_map::message::{PartHead, Piece, Staged, Target};
use treering_wal::Packed;

use super::{Part, ack_times::RoundTrip, tally::Tally};

/// A larger part gains little from company.
const LOOSE_BYTES: usize = 16 << 10;
const LATE_AFTER: Duration = Duration::from_secs(30);
/// A flow whose requests wait this long to be decoded offers more than is taken.
const BACKLOG_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Parcel {
    pub head: PartHead,
    pub part: Bytes,
    pub piece: Piece,
    /// It is not yet packed, and may be joined with others.
    pub is_loose: bool,
    pub deadline: Instant,
    pub waiter: Option<Waiter>,
}

impl Parcel {
    pub fn new(
        target: Target,
        batch: &dyn Batch,
        Part { rows, newest, encoded, digest, .. }: &Part,
        deadline: Instant,
        waiter: Option<Waiter>,
    ) -> Self {
        let head = PartHead {
            target,
            signal: batch.signal(),
            tenant: batch.tenant().seed(),
            newest: *newest,
            millis_left: 0,
            pieces: 1,
            length: encoded.bytes.len() as u64,
            is_compressed: encoded.is_compressed,
            is_internal: batch.tenant().is_internal(),
            is_backlog: batch.decoding_times().queue > BACKLOG_AFTER,
            fence: batch.fence(),
        };
        let piece = Piece { rows: rows.len() as u32, digest: *digest };
        let is_loose = !encoded.is_compressed && *newest > Timestamp::MIN;
        Self { head, part: encoded.bytes.clone(), piece, is_loose, deadline, waiter }
    }
}

/// Leaves a small part plain, to be joined with others.
pub(super) fn pack(plain: Bytes, rows: usize) -> Packed {
    if plain.len() < LOOSE_BYTES { Packed::plain(plain) } else { Packed::of_rows(plain, rows) }
}

/// A tally, and a part's number in it.
pub(super) type Waiter = (Arc<Tally>, usize);

#[derive(Default)]
pub(super) struct Bundle {
    pub heads: Vec<PartHead>,
    pub parts: Vec<Bytes>,
    pub pieces: Vec<Piece>,
    /// In place of `parts`, once they are in the bucket.
    pub staged: Option<Staged>,
    /// By piece.
    waiters: Vec<Option<Waiter>>,
}

impl Bundle {
    pub fn new(cx: &Context, mut parcels: Vec<Parcel>) -> Self {
        let now = cx.view.map().time;
        let flow = |Parcel { head, is_loose, .. }: &Parcel| {
            // A record voids the cached results of all times that it spans, so late parts stay apart.
            let age = (now.0.saturating_sub(head.newest.0).max(0) / nanos(LATE_AFTER) + 1).ilog2();
            (head.signal, head.target, head.tenant, head.fence, *is_loose, age)
        };
        parcels.sort_by_key(flow);
        let mut bundle = Self::default();
        for alike in parcels.chunk_by_mut(|a, b| flow(a) == flow(b)) {
            let may_join = alike.len() > 1 && alike[0].is_loose;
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
        let packed = match sources[0].is_loose {
            true => {
                Packed::of_rows(part, sources.iter().map(|source| source.piece.rows as usize).sum())
            }
            false => Packed { bytes: part, is_compressed },
        };
        let length = packed.bytes.len() as u64;
        let is_compressed = packed.is_compressed;
        let deadline =
            sources.iter().fold(sources[0].deadline, |last, source| last.max(source.deadline));
        let millis_left = (deadline - Instant::now()).as_millis() as u32;
        let pieces = sources.len() as u32;
        self.heads.push(PartHead { newest, pieces, millis_left, length, is_compressed, ..head });
        self.parts.push(packed.bytes);
        self.pieces.extend(sources.iter().map(|parcel| parcel.piece));
        self.waiters.extend(sources.iter_mut().map(|parcel| parcel.waiter.take()));
    }

    pub fn settle(&mut self, piece: u32, outcome: Result<Outcome>, trip: RoundTrip) {
        if let Some((tally, part)) = self.waiters.get_mut(piece as usize).and_then(Option::take) {
            tally.settle(part, outcome, Some(trip));
        }
    }

    pub fn fail_rest(self, error: impl Fn() -> Error) {
        let waiters = self.waiters.into_iter().flatten();
        waiters.for_each(|(tally, part)| tally.settle(part, Err(error()), None));
    }
}
