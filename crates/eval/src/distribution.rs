//! The values of one pane or group, for exact quantiles in bounded memory.
//!
//! Each distinct value has a count. When there are too many, neighbours are merged, and then a
//! quantile is known only to lie in a bracket. They are read again, and values outside that
//! bracket are only counted, which leaves room for those inside.

use serde::{Deserialize, Serialize};

use crate::{
    ABSENT,
    math::{interpolate, quantile_out_of_range},
};

/// A distribution is never made coarser than this, so each reading narrows a bracket 32-fold.
const FEWEST_ENTRIES: usize = 64;
/// Enough to narrow a quantile to one value from any start, with a few to spare for late records.
pub const MAX_READINGS: usize = 20;
const SIGN: u64 = 1 << 63;

/// A number that orders as the value does, with NaN first.
#[inline]
fn key_of(value: f64) -> u64 {
    match value.to_bits() {
        _ if value.is_nan() => 0,
        bits if bits & SIGN == 0 => bits | SIGN,
        bits => !bits,
    }
}

fn value_of(key: u64) -> f64 {
    f64::from_bits(if key & SIGN == 0 { !key } else { key & !SIGN })
}

/// The keys from one to another, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bracket(u64, u64);

impl Bracket {
    pub const ALL: Self = Self(0, u64::MAX);
    pub const EMPTY: Self = Self(u64::MAX, 0);

    pub fn hull(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Distribution {
    focus: Bracket,
    /// How many values lie below the focus, and above.
    outside: [u64; 2],
    /// Each key has lost this many low bits.
    dropped_bits: u32,
    /// Keys and their counts. The first `tidy` are in order and distinct.
    entries: Vec<(u64, u64)>,
    tidy: usize,
}

impl Distribution {
    pub fn new(focus: Bracket) -> Self {
        Self { focus, outside: [0; 2], dropped_bits: 0, entries: Vec::new(), tidy: 0 }
    }

    #[inline]
    pub fn add(&mut self, value: f64) {
        match key_of(value) {
            key if key < self.focus.0 => self.outside[0] += 1,
            key if key > self.focus.1 => self.outside[1] += 1,
            key => {
                self.entries.push((key >> self.dropped_bits, 1));
                self.tidy_if_due();
            }
        }
    }

    /// Both have the same focus.
    pub fn merge(&mut self, other: Self) {
        self.drop_bits(other.dropped_bits.saturating_sub(self.dropped_bits));
        let more_bits = self.dropped_bits - other.dropped_bits;
        self.entries.extend(other.entries.iter().map(|&(key, count)| (key >> more_bits, count)));
        self.outside = [0, 1].map(|side| self.outside[side] + other.outside[side]);
        self.tidy_if_due();
    }

    /// Halves its entries, unless they are few.
    pub fn coarsen(&mut self) {
        self.make_tidy();
        let wanted = (self.entries.len() / 2).max(FEWEST_ENTRIES);
        // Neighbours stay apart for as long as their highest differing bit does.
        let mut apart_until = [0; u64::BITS as usize];
        for pair in self.entries.windows(2) {
            apart_until[(pair[0].0 ^ pair[1].0).ilog2() as usize] += 1;
        }
        let mut left = self.entries.len();
        let merges = apart_until.iter().take_while(|&&merged| {
            let is_needed = left > wanted;
            left -= merged;
            is_needed
        });
        self.drop_bits(merges.count() as u32);
        self.entries.shrink_to_fit();
    }

    /// Keeps it within `bytes`. It stays exact while its distinct values take half of that.
    #[inline]
    pub fn fit(&mut self, bytes: usize) {
        if self.heap_bytes() > bytes {
            self.make_tidy();
            while self.entries.len() > FEWEST_ENTRIES.max(bytes / 2 / size_of::<(u64, u64)>()) {
                self.coarsen();
            }
            self.entries.shrink_to_fit();
        }
    }

    /// The part of its focus around a quantile, with values to either side that take an eighth of `bytes`.
    pub fn around(&self, quantile: f64, bytes: usize) -> Bracket {
        let margin = (bytes / 8 / size_of::<(u64, u64)>()) as u64;
        let [mut least, mut greatest] =
            [false, true].map(|is_upper| Vec::from_iter(self.bounds(is_upper)));
        let Some(last) = least.iter().map(|bound| bound.1).sum::<u64>().checked_sub(1) else {
            return Bracket::EMPTY;
        };
        let rank = (quantile.clamp(0.0, 1.0) * last as f64) as u64;
        let low = select(&mut least, rank.saturating_sub(margin)).max(self.focus.0);
        let high = select(&mut greatest, last.min(rank + margin)).min(self.focus.1);
        if low <= high { Bracket(low, high) } else { Bracket::EMPTY }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<(u64, u64)>()
    }

    fn drop_bits(&mut self, bits: u32) {
        if bits > 0 {
            self.dropped_bits += bits;
            self.entries.iter_mut().for_each(|(key, _)| *key >>= bits);
            self.make_tidy();
        }
    }

    #[inline]
    fn tidy_if_due(&mut self) {
        if self.entries.len() > 2 * self.tidy + 1024 {
            self.make_tidy();
        }
    }

    fn make_tidy(&mut self) {
        self.entries[self.tidy..].sort_unstable_by_key(|(key, _)| *key);
        self.entries.sort_by_key(|(key, _)| *key);
        self.entries.dedup_by(|(key, count), (kept_key, kept)| {
            *kept += if key == kept_key { *count } else { 0 };
            key == kept_key
        });
        self.tidy = self.entries.len();
    }

    fn is_exact(&self) -> bool {
        self.dropped_bits == 0 && self.outside == [0; 2]
    }

    /// Each entry's least possible key, or its greatest, and its count.
    fn bounds(&self, is_greatest: bool) -> impl Iterator<Item = (u64, u64)> {
        let Bracket(low, high) = self.focus;
        let bits = self.dropped_bits;
        let (outside, lost) = match is_greatest {
            false => ([0, high.saturating_add(1)], 0),
            true => ([low.saturating_sub(1), u64::MAX], (1 << bits) - 1),
        };
        let inside = self.entries.iter().map(move |&(key, count)| (key << bits | lost, count));
        inside.chain(outside.into_iter().zip(self.outside).filter(|(_, count)| *count > 0))
    }
}

/// The quantile of all values in some panes, or else a bracket of the values that decide it.
pub fn quantile(
    quantile: f64,
    panes: &[&Distribution],
    scratch: &mut Vec<(u64, u64)>,
) -> Result<f64, Bracket> {
    let neighbours = |is_greatest, scratch: &mut Vec<_>| {
        scratch.clear();
        panes.iter().for_each(|pane| scratch.extend(pane.bounds(is_greatest)));
        let last = scratch.iter().map(|(_, count)| count).sum::<u64>().checked_sub(1)?;
        let rank = quantile.clamp(0.0, 1.0) * last as f64;
        let keys = [rank as u64, last.min(rank as u64 + 1)].map(|rank| select(scratch, rank));
        Some((keys, rank - rank.floor()))
    };
    let Some((least, weight)) = neighbours(false, scratch) else { return Ok(ABSENT) };
    if let Some(value) = quantile_out_of_range(quantile) {
        return Ok(value);
    }
    if !panes.iter().all(|pane| pane.is_exact())
        && let Some((greatest, _)) = neighbours(true, scratch)
        && greatest != least
    {
        return Err(Bracket(least[0], greatest[1]));
    }
    Ok(interpolate(value_of(least[0]), value_of(least[1]), weight))
}

/// The key at a rank, where each entry takes as many ranks as its count. Reorders them.
fn select(mut entries: &mut [(u64, u64)], mut rank: u64) -> u64 {
    loop {
        let middle = entries.len() / 2;
        let (below, &mut (key, count), above) =
            entries.select_nth_unstable_by_key(middle, |(key, _)| *key);
        match rank.checked_sub(below.iter().map(|(_, count)| count).sum()) {
            None => entries = below,
            Some(rest) if rest < count => return key,
            Some(rest) => (entries, rank) = (above, rest - count),
        }
    }
}
