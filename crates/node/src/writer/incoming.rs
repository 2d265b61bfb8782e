//! A part at its writer, and how it is taken apart by tenant and by request.

use std::{mem::replace, ops::Range, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;
use treering_core::{Result, Timestamp};
use treering_engine::{Outcome, mixed};
use treering_map::message::{PartHead, Piece, Share};
use treering_wal::Packed;

use super::inbox::Pending;

/// A part, with the pieces that have no outcome yet.
pub(super) struct Incoming {
    pub head: PartHead,
    pub packed: Packed,
    pub shares: Vec<Share>,
    pub pieces: Vec<Piece>,
    /// Of those pieces, in their message.
    pub numbers: Vec<u32>,
    pub deadline: Instant,
    pub arrived_at: Duration,
    /// How much longer than usual its message took to arrive.
    pub overdue_by: Duration,
    pub pending: Pending,
    /// When its table last had a look at it.
    pub taken_at: Duration,
}

/// Each piece's rows, among those of its share.
pub(super) fn rows_of(pieces: &[Piece]) -> impl Iterator<Item = Range<u32>> {
    pieces.iter().scan(0, |end, piece| Some(replace(end, *end + piece.rows)..*end))
}

/// What each piece has of its share's outcome.
pub(super) fn divide(pieces: &[Piece], whole: &Outcome) -> impl Iterator<Item = Outcome> {
    rows_of(pieces).map(|rows| if pieces.len() > 1 { whole.within(rows) } else { whole.clone() })
}

impl Incoming {
    /// Whether it has the rows of several tenants.
    pub fn is_mixed(&self) -> bool {
        self.shares.len() > 1
    }

    /// No sender waits for seeds.
    pub fn is_of_seeds(&self) -> bool {
        self.head.newest == Timestamp::MIN
    }

    /// Whether it waits for other writes, all of which a wave of new series would otherwise make late.
    pub fn gives_way(&self) -> bool {
        self.is_of_seeds() || self.head.is_mostly_new
    }

    /// Each share, with the positions of its pieces.
    pub fn shares(&self) -> impl Iterator<Item = (Share, Range<usize>)> {
        let with_pieces = |end: &mut usize, &share: &Share| {
            Some((share, replace(end, *end + share.pieces as usize)..*end))
        };
        self.shares.iter().scan(0, with_pieces)
    }

    /// One of its shares as a part.
    pub fn alone(&self, share: Share, pieces: Range<usize>, bytes: Bytes) -> Self {
        Self {
            head: PartHead { shares: 1, length: bytes.len() as u64, ..self.head },
            packed: Packed::plain(bytes),
            shares: vec![share],
            pieces: self.pieces[pieces.clone()].to_vec(),
            numbers: self.numbers[pieces].to_vec(),
            deadline: self.deadline,
            arrived_at: self.arrived_at,
            overdue_by: self.overdue_by,
            pending: self.pending.clone(),
            taken_at: self.taken_at,
        }
    }

    /// Takes out the shares that are chosen by the positions of their pieces, and makes each a part.
    pub fn take_out(&mut self, is_chosen: impl Fn(&Range<usize>) -> bool) -> Result<Vec<Self>> {
        let all = self.shares().zip(mixed::split(&self.packed.open()?)?);
        let (chosen, kept): (Vec<_>, Vec<_>) = all.partition(|((_, pieces), _)| is_chosen(pieces));
        // A copy, since a table would keep the whole alive until its flush.
        let alone = |((share, pieces), bytes): (_, Bytes)| {
            self.alone(share, pieces, Bytes::copy_from_slice(&bytes))
        };
        let taken_out = chosen.into_iter().map(alone).collect();
        let (shares, bytes): (Vec<_>, Vec<_>) = kept.into_iter().unzip();
        self.keep(shares.iter().flat_map(|(_, pieces)| pieces.clone()));
        self.shares = shares.into_iter().map(|(share, _)| share).collect();
        self.packed = Packed::plain(mixed::join(&bytes));
        Ok(taken_out)
    }

    /// Takes the pieces at these rising positions out of its only share, and returns their numbers.
    pub fn remove(&mut self, positions: &[usize]) -> Vec<u32> {
        let gone = positions.iter().map(|&at| self.numbers[at]).collect();
        self.keep((0..self.pieces.len()).filter(|at| positions.binary_search(at).is_err()));
        self.shares[0].pieces = self.pieces.len() as u32;
        gone
    }

    fn keep(&mut self, positions: impl Iterator<Item = usize>) {
        (self.numbers, self.pieces) =
            positions.map(|at| (self.numbers[at], self.pieces[at])).unzip();
    }
}
