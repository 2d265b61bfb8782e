//! Turns the parcels that leave together into one message, with one part for each database and signal.
//!
//! Each part costs its writer an admission, a turn and a record, and a small one compresses slowly and
//! badly. So one tenant's parcels are joined into a share, and the small shares of all into a part.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;
use treering_context::Context;
use treering_core::{Batch, DecodingTimes, Error, Fence, Result, Signal, Timestamp, nanos};
use treering_engine::{Outcome, mixed};
use treering_map::message::{PartHead, Piece, Share, Staged, Target, Waybill, load_of};
use treering_wal::Packed;

use super::{
    Part,
    ack_times::{Journey, RoundTrip},
    tally::Tally,
};

/// A larger part gains little from company. A share with this much load takes its own tenant's turns.
pub(super) const LOOSE_BYTES: usize = 16 << 10;
const LATE_AFTER: Duration = Duration::from_secs(30);
/// A flow whose requests wait this long to be decoded offers more than is taken.
const BACKLOG_AFTER: Duration = Duration::from_millis(500);

/// What all parcels of a request have in common.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub signal: Signal,
    /// The tenant's seed.
    pub tenant: u64,
    pub fence: Option<Fence>,
    pub deadline: Instant,
    arrived_at: Instant,
    is_internal: bool,
    is_backlog: bool,
}

impl Sender {
    pub fn of(batch: &dyn Batch, deadline: Instant) -> Self {
        let DecodingTimes { queue, decode } = batch.decoding_times();
        let now = Instant::now();
        Self {
            signal: batch.signal(),
            tenant: batch.tenant().seed(),
            fence: batch.fence(),
            deadline,
            arrived_at: now.checked_sub(queue + decode).unwrap_or(now),
            is_internal: batch.tenant().is_internal(),
            is_backlog: queue > BACKLOG_AFTER,
        }
    }
}

/// One request's rows for one database, on their way to its owner.
pub(super) struct Parcel {
    pub target: Target,
    pub packed: Packed,
    pub piece: Piece,
    newest: Timestamp,
    /// Rises with each doubling of the newest row's age. A record voids the cached results of all times
    /// that it spans, so late parcels stay apart.
    lateness: u32,
    is_mostly_new: bool,
    pub waiter: Waiter,
}

/// A request's tally, and a part's number in it.
#[derive(Clone)]
pub(super) struct Waiter {
    pub tally: Arc<Tally>,
    pub part: usize,
    pub posted_at: Duration,
}

impl Waiter {
    pub fn settle(&self, outcome: Result<Outcome>, trip: Option<RoundTrip>) {
        let journey = trip.map(|trip| Journey::of(self.posted_at, trip));
        self.tally.settle(self.part, outcome, journey.unwrap_or_default());
    }
}

impl Parcel {
    pub fn new(target: Target, part: &Part, now: Timestamp, waiter: Waiter) -> Self {
        let age = now.0.saturating_sub(part.newest.0).max(0);
        Self {
            target,
            packed: part.encoded.clone(),
            piece: Piece { rows: part.rows.len() as u32, digest: part.digest },
            newest: part.newest,
            lateness: (age / nanos(LATE_AFTER) + 1).ilog2(),
            is_mostly_new: part.complete.len() * 2 > part.rows.len(),
            waiter,
        }
    }

    pub fn sender(&self) -> &Sender {
        &self.waiter.tally.sender
    }

    /// Whether it may be joined with others: it is neither packed yet nor a part of seeds.
    pub fn is_loose(&self) -> bool {
        !self.packed.is_compressed && self.newest > Timestamp::MIN
    }

    /// What the parcels of one part have in common.
    fn kind(&self) -> impl Ord {
        let Sender { signal, fence, .. } = self.sender();
        (self.target, *signal, self.is_loose(), self.lateness, self.is_mostly_new, fence)
    }
}

/// Leaves a small part plain, to be joined with others.
pub(super) fn pack(signal: Signal, plain: Bytes, rows: usize) -> Packed {
    if plain.len() < LOOSE_BYTES {
        Packed::plain(plain)
    } else {
        Packed::of_rows(signal, plain, rows)
    }
}

#[derive(Default)]
pub(super) struct Bundle {
    pub waybill: Waybill,
    pub parts: Vec<Bytes>,
    /// In place of `parts`, once they are in the bucket.
    pub staged: Option<Staged>,
    /// By piece.
    waiters: Vec<Option<Waiter>>,
}

/// The shares of a part that is being made: the bytes of each, and the parcels that they were joined from.
#[derive(Default)]
struct Shares<'a> {
    bytes: Vec<Bytes>,
    parcels: Vec<&'a [&'a Parcel]>,
}

impl Bundle {
    pub fn new(cx: &Context, parcels: &[Parcel]) -> Self {
        let mut sorted = Vec::from_iter(parcels);
        // Each request has added a run that is in order already.
        sorted.sort_by_key(|&parcel| (parcel.kind(), parcel.sender().tenant));
        let now = Instant::now();
        let mut bundle = Self::default();
        bundle.waiters.reserve(parcels.len());
        bundle.waybill.pieces.reserve(parcels.len());
        let mut small = Shares::default();
        for alike in sorted.chunk_by(|a, b| a.kind() == b.kind()) {
            if !alike[0].is_loose() {
                for one in alike.chunks(1) {
                    bundle.push(one[0].packed.clone(), &[(one[0].packed.plain_length(), one)], now);
                }
                continue;
            }
            let signal = alike[0].sender().signal;
            let mut add = |bytes: Bytes, parcels| {
                if load_of(signal, bytes.len()) >= LOOSE_BYTES as u64 {
                    return bundle.push_loose(&[bytes], &[parcels], now);
                }
                small.bytes.push(bytes);
                small.parcels.push(parcels);
            };
            for of_tenant in alike.chunk_by(|a, b| a.sender().tenant == b.sender().tenant) {
                let mut parts = of_tenant.iter().map(|parcel| &parcel.packed.bytes);
                match (of_tenant.len() > 1).then(|| cx.engine(signal).join(&mut parts)).flatten() {
                    Some(joined) => add(joined, of_tenant),
                    None => {
                        of_tenant.chunks(1).for_each(|one| add(one[0].packed.bytes.clone(), one))
                    }
                }
            }
            if !small.bytes.is_empty() {
                bundle.push_loose(&small.bytes, &small.parcels, now);
                small.bytes.clear();
                small.parcels.clear();
            }
        }
        bundle
    }

    fn push_loose(&mut self, bytes: &[Bytes], parcels: &[&[&Parcel]], now: Instant) {
        let rows = parcels.iter().copied().flatten().map(|parcel| parcel.piece.rows as usize);
        let shares = Vec::from_iter(bytes.iter().map(Bytes::len).zip(parcels.iter().copied()));
        let signal = parcels[0][0].sender().signal;
        self.push(Packed::of_rows(signal, mixed::join(bytes), rows.sum()), &shares, now);
    }

    /// Adds a part, given each share's plain length and parcels.
    fn push(&mut self, packed: Packed, shares: &[(usize, &[&Parcel])], now: Instant) {
        let mut newest = Timestamp::MIN;
        let mut deadline = now;
        let mut waited = Duration::ZERO;
        for &(plain_bytes, parcels) in shares {
            let Sender { tenant, is_internal, is_backlog, .. } = *parcels[0].sender();
            let pieces = parcels.len() as u32;
            let plain_bytes = plain_bytes as u64;
            self.waybill.shares.push(Share {
                tenant,
                pieces,
                plain_bytes,
                is_internal,
                is_backlog,
            });
            for parcel in parcels {
                newest = newest.max(parcel.newest);
                deadline = deadline.max(parcel.sender().deadline);
                waited = waited.max(now - parcel.sender().arrived_at);
                self.waybill.pieces.push(parcel.piece);
                self.waiters.push(Some(parcel.waiter.clone()));
            }
        }
        let (_, first_parcels) = shares[0];
        let first = first_parcels[0];
        self.waybill.heads.push(PartHead {
            target: first.target,
            signal: first.sender().signal,
            newest,
            millis_left: (deadline - now).as_millis() as u32,
            millis_waited: waited.as_millis() as u32,
            shares: shares.len() as u32,
            length: packed.bytes.len() as u64,
            is_compressed: packed.is_compressed,
            is_mostly_new: first.is_mostly_new,
            fence: first.sender().fence,
        });
        self.parts.push(packed.bytes);
    }

    pub fn settle(&mut self, piece: u32, outcome: Result<Outcome>, trip: RoundTrip) {
        if let Some(waiter) = self.waiters.get_mut(piece as usize).and_then(Option::take) {
            waiter.settle(outcome, Some(trip));
        }
    }

    pub fn fail_rest(self, error: impl Fn() -> Error) {
        self.waiters.into_iter().flatten().for_each(|waiter| waiter.settle(Err(error()), None));
    }
}
