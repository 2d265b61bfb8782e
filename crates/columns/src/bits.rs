//! Streams of bits, least significant first.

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
    #[inline(always)]
    pub fn put(&mut self, mut value: u64, mut count: u32) {
        if count > 56 {
            self.put_short(value, 32);
            value >>= 32;
            count -= 32;
        }
        self.put_short(value, count);
    }

    /// Stores a whole word each time, which spares a branch that cannot be predicted.
    #[inline(always)]
    fn put_short(&mut self, value: u64, count: u32) {
        self.word |= (value & ((1 << count) - 1)) << self.used;
        self.used += count;
        let end = self.bytes.len() + self.used as usize / 8;
        self.bytes.extend_from_slice(&self.word.to_le_bytes());
        self.bytes.truncate(end);
        self.word >>= self.used & !7;
        self.used &= 7;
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
