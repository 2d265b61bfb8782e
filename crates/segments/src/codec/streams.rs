//! Numbered lists of integers, each entropy-coded on its own and decoded only if it is read.
//!
//! A list is coded and held in the narrowest type that fits, which keeps an opened block small
//! enough to cache.

use std::sync::OnceLock;

use bytes::Bytes;
use pco::{ChunkConfig, DeltaSpec, ModeSpec, data_types::Number, standalone};
use treering_core::Result;

use super::{
    cursor::{Cursor, Put, width_of},
    damaged,
};

/// Shorter lists are varints: pco's header and set-up would cost more than it saves.
const MIN_PCO_NUMBERS: usize = 24;
const PCO_LEVEL: usize = 6;
/// Far more than a block can hold, so that damaged counts allocate little.
pub const MAX_NUMBERS: usize = 1 << 20;

pub struct StreamWriter(pub Vec<Vec<i64>>);

impl StreamWriter {
    pub fn new(streams: usize) -> Self {
        Self(vec![Vec::new(); streams])
    }

    #[inline]
    pub fn push(&mut self, stream: usize, number: i64) {
        self.0[stream].push(number);
    }

    pub fn finish(&self, out: &mut Vec<u8>) {
        out.put_varint(self.0.iter().filter(|numbers| !numbers.is_empty()).count() as u64);
        let mut coded = Vec::new();
        for (stream, numbers) in self.0.iter().enumerate().filter(|(_, list)| !list.is_empty()) {
            coded.clear();
            let width = width_of(numbers.iter().copied());
            match width {
                _ if numbers.len() < MIN_PCO_NUMBERS => {
                    numbers.iter().for_each(|&number| coded.put_signed(number));
                }
                0 | 1 => compress(numbers, |number| number as i8, &mut coded),
                2 => compress(numbers, |number| number as i16, &mut coded),
                4 => compress(numbers, |number| number as i32, &mut coded),
                _ => compress(numbers, |number| number, &mut coded),
            }
            out.push((stream as u8) << 2 | width.max(1).ilog2() as u8);
            out.put_varint(numbers.len() as u64);
            out.put_bytes(&coded);
        }
    }
}

fn compress<N: Number>(numbers: &[i64], narrow: impl Fn(i64) -> N, out: &mut Vec<u8>) {
    let config = ChunkConfig::default()
        .with_compression_level(PCO_LEVEL)
        .with_mode_spec(ModeSpec::Classic)
        .with_delta_spec(DeltaSpec::NoOp)
        .with_enable_8_bit(true);
    let numbers: Vec<_> = numbers.iter().map(|&number| narrow(number)).collect();
    standalone::simple_compress_into(&numbers, &config, out)
        .expect("the settings suit any integers");
}

enum Numbers {
    I8(Vec<i8>),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
}

#[derive(Default)]
struct Stream {
    count: usize,
    width: usize,
    coded: Bytes,
    numbers: OnceLock<Numbers>,
}

impl Stream {
    fn decode(&self) -> Result<Numbers> {
        Ok(match self.width {
            _ if self.count < MIN_PCO_NUMBERS => {
                let mut cursor = Cursor(&self.coded);
                Numbers::I64((0..self.count).map(|_| cursor.signed()).collect::<Result<_>>()?)
            }
            1 => Numbers::I8(self.decompress()?),
            2 => Numbers::I16(self.decompress()?),
            4 => Numbers::I32(self.decompress()?),
            _ => Numbers::I64(self.decompress()?),
        })
    }

    fn decompress<N: Number>(&self) -> Result<Vec<N>> {
        let mut numbers = vec![N::default(); self.count];
        match standalone::simple_decompress_into(&self.coded, &mut numbers) {
            Ok(progress) if progress.n_processed == self.count => Ok(numbers),
            _ => Err(damaged("a bad pco stream")),
        }
    }
}

pub struct StreamReader(Vec<Stream>);

impl StreamReader {
    /// Takes a set of streams from the front of `cursor`, which lies in `block`.
    pub fn new(block: &Bytes, cursor: &mut Cursor<'_>, streams: usize) -> Result<Self> {
        let mut all: Vec<_> = (0..streams).map(|_| Stream::default()).collect();
        for _ in 0..cursor.count()? {
            let head = cursor.byte()?;
            let count = cursor.varint()? as usize;
            let stream = all.get_mut(usize::from(head >> 2)).filter(|_| count <= MAX_NUMBERS);
            let stream = stream.ok_or_else(|| damaged("a bad stream header"))?;
            stream.count = count;
            stream.width = 1 << (head & 3);
            stream.coded = block.slice_ref(cursor.bytes()?);
        }
        Ok(Self(all))
    }

    /// The memory held once every stream is decoded.
    pub fn weight_bytes(&self) -> usize {
        self.0.iter().map(|stream| size_of::<Stream>() + stream.count * stream.width).sum()
    }

    pub fn count(&self, stream: usize) -> usize {
        self.0[stream].count
    }

    pub fn all(&self, stream: usize) -> Result<Vec<i64>> {
        self.exactly(stream, self.0[stream].count)
    }

    pub fn exactly(&self, stream: usize, count: usize) -> Result<Vec<i64>> {
        let mut numbers = Vec::new();
        self.append(stream, 0, count, &mut numbers).map(|()| numbers)
    }

    #[inline]
    pub fn append(
        &self,
        stream: usize,
        start: usize,
        count: usize,
        out: &mut Vec<i64>,
    ) -> Result<()> {
        let stream = &self.0[stream];
        if start + count > stream.count {
            return Err(damaged("a short stream"));
        }
        let numbers = match stream.numbers.get() {
            Some(numbers) => numbers,
            None => stream.decode().map(|decoded| stream.numbers.get_or_init(|| decoded))?,
        };
        match numbers {
            Numbers::I8(all) => out.extend(all[start..][..count].iter().map(|&n| i64::from(n))),
            Numbers::I16(all) => out.extend(all[start..][..count].iter().map(|&n| i64::from(n))),
            Numbers::I32(all) => out.extend(all[start..][..count].iter().map(|&n| i64::from(n))),
            Numbers::I64(all) => out.extend_from_slice(&all[start..][..count]),
        }
        Ok(())
    }
}
