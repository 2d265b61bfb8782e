//! Short lists of small integers as bits, with no table, so that each series can be read by itself.
//!
//! A number of *order* `k` is stored as the length of what lies above its `k` low bits, in unary, and then
//! as its bits but the leading 1. A list has one order, which suits its typical number.

use treering_core::Result;

use super::{cursor::zigzag, damaged};

const WORD: u32 = u64::BITS;
/// This many bits can be read at once from any position.
const MAX_READ: u32 = WORD - 8;
const ORDER_OF_ORDERS: u32 = 1;

#[inline]
fn length_of(number: u64) -> u32 {
    WORD - number.leading_zeros()
}

#[inline]
fn low_bits(number: u64, count: u32) -> u64 {
    number & !u64::MAX.unbounded_shl(count)
}

#[inline]
fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    word: u64,
    filled: u32,
}

impl BitWriter {
    /// Appends the low `count` bits of a number.
    #[inline]
    pub fn put(&mut self, bits: u64, count: u32) {
        let bits = low_bits(bits, count);
        self.word |= bits << self.filled;
        self.filled += count;
        if self.filled >= WORD {
            self.bytes.extend_from_slice(&self.word.to_le_bytes());
            self.filled -= WORD;
            self.word = bits.unbounded_shr(count - self.filled);
        }
    }

    #[inline]
    pub fn put_number(&mut self, number: u64, order: u32) {
        let length = length_of(number >> order);
        self.put(0, length);
        self.put(1, 1);
        self.put(number, length.saturating_sub(1) + order);
    }

    #[inline]
    pub fn put_signed(&mut self, number: i64, order: u32) {
        self.put_number(zigzag(number), order);
    }

    /// The reader must know its length. A list of zeros takes two bits.
    pub fn put_list(&mut self, list: &[i64]) {
        let lengths: usize = list.iter().map(|&number| length_of(zigzag(number)) as usize).sum();
        if lengths == 0 {
            return self.put_number(0, ORDER_OF_ORDERS);
        }
        let order = ((lengths + list.len() / 2) / list.len()).saturating_sub(1) as u32;
        self.put_number(u64::from(order) + 1, ORDER_OF_ORDERS);
        list.iter().for_each(|&number| self.put_signed(number, order));
    }

    /// Pads to a whole byte, and returns all that has been written.
    pub fn pad(&mut self) -> &[u8] {
        self.bytes.extend(&self.word.to_le_bytes()[..self.filled.div_ceil(8) as usize]);
        self.word = 0;
        self.filled = 0;
        &self.bytes
    }
}

/// Reads zeros past its end, which [`Self::check`] then reports.
#[derive(Clone, Copy)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    pub position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8], position: usize) -> Self {
        Self { bytes, position }
    }

    /// At least [`MAX_READ`] of the next bits.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 8];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        u64::from_le_bytes(word) >> (self.position % 8)
    }

    pub fn take(&mut self, count: u32) -> u64 {
        let low_count = count.min(WORD / 2);
        let low = low_bits(self.peek(), low_count);
        self.position += low_count as usize;
        let high = low_bits(self.peek(), count - low_count);
        self.position += (count - low_count) as usize;
        high << low_count | low
    }

    #[inline(always)]
    pub fn take_number(&mut self, order: u32) -> u64 {
        let word = self.peek();
        let length = word.trailing_zeros();
        if 2 * length + order >= MAX_READ {
            return self.take_long_number(order);
        }
        let count = length.saturating_sub(1) + order;
        self.position += (length + 1 + count) as usize;
        u64::from(length > 0) << count | low_bits(word >> (length + 1), count)
    }

    #[cold]
    fn take_long_number(&mut self, order: u32) -> u64 {
        let mut length = 0;
        while self.take(1) == 0 && length + order < WORD {
            length += 1;
        }
        let count = length.saturating_sub(1) + order;
        u64::from(length > 0) << count | self.take(count)
    }

    #[inline(always)]
    pub fn take_signed(&mut self, order: u32) -> i64 {
        unzigzag(self.take_number(order))
    }

    /// Replaces `out` by a list of `count` numbers.
    #[inline]
    pub fn take_list(&mut self, count: usize, out: &mut Vec<i64>) {
        out.clear();
        out.resize(count, 0);
        let Some(order) = self.take_number(ORDER_OF_ORDERS).checked_sub(1) else { return };
        let order = order as u32 % WORD;
        let mut at = 0;
        while at < count {
            // The numbers that lie in one word are taken without reading it again.
            let mut word = self.peek();
            let mut used = 0;
            while at < count {
                if order == 0 && word & 0xff == 0xff && used + 8 <= MAX_READ && at + 8 <= count {
                    // Eight zeros, of which most lists of this order are made.
                    word >>= 8;
                    used += 8;
                    at += 8;
                    continue;
                }
                let length = word.trailing_zeros();
                let stored = length.saturating_sub(1) + order;
                if used + length + 1 + stored > MAX_READ {
                    break;
                }
                let leading = u64::from(length > 0) << stored;
                out[at] = unzigzag(leading | word >> (length + 1) & ((1 << stored) - 1));
                word >>= length + 1 + stored;
                used += length + 1 + stored;
                at += 1;
            }
            self.position += used as usize;
            if used == 0 {
                out[at] = self.take_signed(order);
                at += 1;
            }
        }
    }

    pub fn check(&self) -> Result<()> {
        let is_within = self.position <= 8 * self.bytes.len();
        is_within.then_some(()).ok_or_else(|| damaged("a short list of bits"))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn lists_of_any_magnitudes_are_read_back() {
        let mut random = StdRng::seed_from_u64(1);
        let mut writer = BitWriter::default();
        let mut lists = vec![vec![i64::MIN, 0, 0, 0], vec![i64::MIN; 3], vec![0; 5], vec![]];
        lists.push((0..500).map(|at| i64::from(at % 83 == 0) << (at / 20)).collect());
        for _ in 0..2000 {
            let least_shift = random.random_range(0..64);
            let count = random.random_range(0..9);
            let number = |_| random.random::<i64>() >> random.random_range(least_shift..64);
            lists.push((0..count).map(number).collect());
        }
        lists.iter().for_each(|list| writer.put_list(list));
        let mut reader = BitReader::new(writer.pad(), 0);
        let mut read = Vec::new();
        for list in &lists {
            reader.take_list(list.len(), &mut read);
            assert_eq!(read, *list);
        }
        reader.check().unwrap();
        reader.take(9);
        assert!(reader.check().is_err());
    }
}
