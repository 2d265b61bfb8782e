//! Streams of bits, least significant first.

#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    word: u64,
    used: u32,
}

impl BitWriter {
    pub fn with_capacity(bits: usize) -> Self {
        Self { bytes: Vec::with_capacity(bits / 8 + 64), word: 0, used: 0 }
    }

    /// Appends the low `count` bits, which are under 64.
    pub fn put(&mut self, value: u64, count: u32) {
        self.put_all([(value, count)].into_iter(), count as usize);
    }

    /// Like [`Self::put`] for each value and count. The counts add up to `total`.
    /// It stores a whole word each time, which spares a branch that cannot be predicted.
    #[inline]
    pub fn put_all(&mut self, values: impl Iterator<Item = (u64, u32)>, total: usize) {
        let mut end = self.bytes.len();
        self.bytes.resize(end + total / 8 + 2 * size_of::<u64>(), 0);
        let Self { mut bytes, mut word, mut used } = std::mem::take(self);
        let room = &mut bytes[..];
        let mut put_short = |value: u64, count: u32| {
            word |= (value & ((1 << count) - 1)) << used;
            used += count;
            room[end..end + 8].copy_from_slice(&word.to_le_bytes());
            end += used as usize / 8;
            word >>= used & !7;
            used &= 7;
        };
        for (value, count) in values {
            if count > 56 {
                put_short(value, 32);
                put_short(value >> 32, count - 32);
            } else {
                put_short(value, count);
            }
        }
        bytes.truncate(end);
        *self = Self { bytes, word, used };
    }

    /// Elias's gamma code of one more than a number that is under 2^24.
    pub fn put_small(&mut self, value: u64) {
        let count = (value + 1).ilog2();
        self.put((2 * value + 3) << count, 2 * count + 1);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.put(0, 7);
        self.bytes
    }
}

/// Reads zeros past the end.
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// The next 57 bits, or more.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.position % 8)
    }

    /// Takes under 64 bits.
    #[inline(always)]
    pub fn take(&mut self, count: u32) -> u64 {
        match count {
            ..=56 => self.take_short(count),
            _ => self.take_short(32) | self.take_short(count - 32) << 32,
        }
    }

    #[inline(always)]
    fn take_short(&mut self, count: u32) -> u64 {
        let value = self.peek() & ((1 << count) - 1);
        self.position += count as usize;
        value
    }

    pub fn take_small(&mut self) -> Option<u64> {
        let count = Some(self.peek().trailing_zeros()).filter(|&count| count <= 24)?;
        Some((1 << count | self.take(2 * count + 1) >> (count + 1)) - 1)
    }
}
