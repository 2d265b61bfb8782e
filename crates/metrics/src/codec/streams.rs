//! Numbered lists of integers, each entropy-coded on its own and decoded only if it is read.

use std::cell::OnceCell;

use pco::{ChunkConfig, DeltaSpec, ModeSpec, standalone};
use treering_core::Result;

use super::{
    cursor::{Cursor, Put},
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
        let config = ChunkConfig::default()
            .with_compression_level(PCO_LEVEL)
            .with_mode_spec(ModeSpec::Classic)
            .with_delta_spec(DeltaSpec::NoOp);
        out.put_varint(self.0.iter().filter(|numbers| !numbers.is_empty()).count() as u64);
        let mut coded = Vec::new();
        for (stream, numbers) in self.0.iter().enumerate().filter(|(_, list)| !list.is_empty()) {
            coded.clear();
            if numbers.len() < MIN_PCO_NUMBERS {
                numbers.iter().for_each(|&number| coded.put_signed(number));
            } else {
                standalone::simple_compress_into(numbers, &config, &mut coded)
                    .expect("the settings suit any integers");
            }
            out.put_varint(stream as u64);
            out.put_varint(numbers.len() as u64);
            out.put_bytes(&coded);
        }
    }
}

#[derive(Clone, Default)]
struct Stream<'a> {
    count: usize,
    coded: &'a [u8],
    numbers: OnceCell<Vec<i64>>,
}

pub struct StreamReader<'a>(Vec<Stream<'a>>);

impl<'a> StreamReader<'a> {
    pub fn new(cursor: &mut Cursor<'a>, streams: usize) -> Result<Self> {
        let mut all = vec![Stream::default(); streams];
        for _ in 0..cursor.count()? {
            let (stream, count) = (cursor.varint()? as usize, cursor.varint()? as usize);
            let stream = all.get_mut(stream).filter(|_| count <= MAX_NUMBERS);
            let stream = stream.ok_or_else(|| damaged("a bad stream header"))?;
            (stream.count, stream.coded) = (count, cursor.bytes()?);
        }
        Ok(Self(all))
    }

    pub fn all(&self, stream: usize) -> Result<&[i64]> {
        let Stream { count, coded, numbers } = &self.0[stream];
        if let Some(numbers) = numbers.get() {
            return Ok(numbers);
        }
        let mut decoded = vec![0; *count];
        if *count < MIN_PCO_NUMBERS {
            let mut cursor = Cursor(coded);
            for number in &mut decoded {
                *number = cursor.signed()?;
            }
        } else if !standalone::simple_decompress_into(coded, &mut decoded)
            .is_ok_and(|progress| progress.n_processed == *count)
        {
            return Err(damaged("a bad pco stream"));
        }
        Ok(numbers.get_or_init(|| decoded))
    }

    #[inline]
    pub fn slice(&self, stream: usize, start: usize, count: usize) -> Result<&[i64]> {
        self.all(stream)?.get(start..start + count).ok_or_else(|| damaged("a short stream"))
    }
}
