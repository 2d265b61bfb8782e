//! A ribbon filter (Dillinger and Walzer, 2021). Each member is one equation over 64 neighbouring
//! slots, and the filter is a solution of them all. A member that is given twice costs nothing more.

use treering_core::Result;

use crate::cursor::{damaged, put_bytes, take_byte, take_bytes};

const WIDTH: usize = u64::BITS as usize;
/// With fewer spare slots, equations take longer to place, and more find no place.
const MEMBERS_PER_SPARE_SLOT: usize = 24;

pub(super) struct Ribbon<'a> {
    bits: usize,
    /// For each 64 slots, one word for each bit of their values.
    words: &'a [[u8; 8]],
    /// The low halves of the members whose equations contradict the others.
    unplaced: &'a [[u8; 4]],
}

/// A member's first slot, the slots from there that it adds up, and their sum.
#[inline(always)]
fn equation(hash: u64, slots: usize) -> (usize, u64, u8) {
    let mix = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let place = mix(hash);
    let first = (u128::from(place) * (slots - WIDTH + 1) as u128) >> WIDTH;
    (first as usize, mix(place) | 1, (mix(mix(place)) >> 56) as u8)
}

impl<'a> Ribbon<'a> {
    /// Appends a filter that claims one stranger in 2^`bits`. `distinct` is about how many hashes differ.
    pub fn encode(hashes: &[u64], distinct: usize, bits: usize, out: &mut Vec<u8>) {
        let slots = (distinct + distinct / MEMBERS_PER_SPARE_SLOT + 1).next_multiple_of(WIDTH);
        let mut rows = vec![0u64; slots];
        let mut sums = vec![0u8; slots];
        let mut unplaced = Vec::new();
        for &hash in hashes {
            let (mut slot, mut row, mut sum) = equation(hash, slots);
            while row != 0 && rows[slot] != 0 {
                row ^= rows[slot];
                sum ^= sums[slot];
                let zeros = row.trailing_zeros();
                slot += zeros as usize;
                row = row.wrapping_shr(zeros);
            }
            if row != 0 {
                rows[slot] = row;
                sums[slot] = sum;
            } else if sum != 0 {
                unplaced.push((hash as u32).to_le_bytes());
            }
        }
        let mut words = vec![[0; 8]; slots / WIDTH * bits];
        let mut ahead = [0u64; 8];
        for slot in (0..slots).rev() {
            for (bit, word) in ahead.iter_mut().enumerate() {
                let others = u64::from((*word << 1 & rows[slot]).count_ones());
                *word = *word << 1 | (others ^ u64::from(sums[slot] >> bit)) & 1;
            }
            if slot.is_multiple_of(WIDTH) {
                let solved = ahead.map(u64::to_le_bytes);
                words[slot / WIDTH * bits..][..bits].copy_from_slice(&solved[..bits]);
            }
        }
        unplaced.sort_unstable();
        unplaced.dedup();
        out.push(bits as u8);
        put_bytes(out, words.as_flattened());
        put_bytes(out, unplaced.as_flattened());
    }

    pub fn decode(input: &mut &'a [u8]) -> Result<Self> {
        let bits = usize::from(take_byte(input)?);
        let words = take_bytes(input)?.as_chunks().0;
        let unplaced = take_bytes(input)?.as_chunks().0;
        let is_sound = (1..=8).contains(&bits) && words.len() >= bits;
        is_sound.then_some(Self { bits, words, unplaced }).ok_or_else(|| damaged("a filter"))
    }

    pub fn contains(&self, hash: u64) -> bool {
        let (slot, row, sum) = equation(hash, self.words.len() / self.bits * WIDTH);
        let word =
            |at: usize| self.words.get(at).map_or(0, |&bytes| u64::from_le_bytes(bytes).into());
        let adds_up = |bit: usize| {
            let at = slot / WIDTH * self.bits + bit;
            let both: u128 = word(at + self.bits) << WIDTH | word(at);
            ((both >> (slot % WIDTH)) as u64 & row).count_ones() % 2 == u32::from(sum >> bit & 1)
        };
        (0..self.bits).all(adds_up) || self.unplaced.contains(&(hash as u32).to_le_bytes())
    }
}
