//! Bloom filters of the labels in consecutive members of a large family.
//!
//! A signature alone lets through one series in a hundred, and one in six where a label's bits are
//! among those that the whole family has. A pod's series arrive together, so few stretches have
//! any one service, and a reader neither reads the others' signatures nor is misled by them.

use std::ops::Range;

const WORDS: usize = 64;
/// A stretch ends once a quarter of its bits are set, when one absent label in 45 passes.
const MAX_ONES: u32 = WORDS as u32 * u64::BITS / 4;

#[derive(Default)]
pub struct Stretches {
    /// Where each begins. It ends where the next does.
    first_ordinals: Vec<u32>,
    filters: Vec<[u64; WORDS]>,
    ones_in_last: u32,
}

/// A label's word and bits, from the part of its hash that a signature does not use.
#[inline]
fn place(hash: u64) -> (usize, u64) {
    let bit = |shift: u32| 1 << (hash >> shift & 63);
    ((hash >> 32) as usize % WORDS, bit(40) | bit(46) | bit(52))
}

impl Stretches {
    /// Adds a member whose ordinal is above all others.
    #[inline]
    pub fn add(&mut self, ordinal: u32, label_hashes: impl Iterator<Item = u64>) {
        if self.filters.is_empty() || self.ones_in_last >= MAX_ONES {
            self.first_ordinals.push(ordinal);
            self.filters.push([0; WORDS]);
            self.ones_in_last = 0;
        }
        let filter = self.filters.last_mut().expect("one was pushed");
        for (word, bits) in label_hashes.map(place) {
            if bits & !filter[word] != 0 {
                self.ones_in_last += (bits & !filter[word]).count_ones();
                filter[word] |= bits;
            }
        }
    }

    /// Drops the ended stretches that have none of these ordinals, which rise.
    pub fn retain(&mut self, ordinals: &[u32]) {
        let below = |ordinal| ordinals.partition_point(|&own| own < ordinal);
        let mut kept = 0;
        for index in 0..self.filters.len() {
            let first = self.first_ordinals[index];
            if self.first_ordinals.get(index + 1).is_none_or(|&end| below(first) < below(end)) {
                (self.first_ordinals[kept], self.filters[kept]) = (first, self.filters[index]);
                kept += 1;
            }
        }
        self.first_ordinals.truncate(kept);
        self.filters.truncate(kept);
    }

    /// The stretches below an ordinal, newest first, each with a test for a label's hash.
    pub fn below(&self, mut end: u32) -> impl Iterator<Item = (Range<u32>, impl Fn(u64) -> bool)> {
        let count = self.first_ordinals.partition_point(|&first| first < end);
        let stretches = self.first_ordinals[..count].iter().zip(&self.filters).rev();
        stretches.map(move |(&first, filter)| {
            let may_hold = move |hash| {
                let (word, bits) = place(hash);
                bits & !filter[word] == 0
            };
            (first..std::mem::replace(&mut end, first), may_hold)
        })
    }
}
