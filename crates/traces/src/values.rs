//! Lists of values in one buffer: interned in memory, and split by type in a file.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use serde::{Deserialize, Serialize};
use treering_columns::{
    Encoder, MAX_ROWS,
    cursor::{damaged, put_varint, take_count},
    decode_integers, decode_strings,
};
use treering_core::Result;

use crate::{
    Value,
    value::{Type, put_number_bytes, read_number},
};

/// A double that is stored as its decimal digits has this stored type, plus its scale.
const FIRST_DECIMAL: i64 = 16;
const UNITS: [f64; 10] = [1.0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];

/// The digits that give these very bits of a double, with `scale` of them after the point.
fn decimal_digits(bits: u64, scale: usize) -> Option<i64> {
    let digits = (f64::from_bits(bits) * UNITS[scale]).round() as i64;
    ((digits as f64 / UNITS[scale]).to_bits() == bits).then_some(digits)
}

/// A list of values. Two are the same value only if they have the same type and bits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Values {
    kinds: Vec<Type>,
    ends: Vec<u32>,
    bytes: Vec<u8>,
}

impl Values {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    #[inline]
    pub fn get(&self, code: u32) -> Value<'_> {
        Value::read(self.kind(code), self.bytes(code))
    }

    pub fn iter(&self) -> impl Iterator<Item = Value<'_>> {
        (0..self.len() as u32).map(|code| self.get(code))
    }

    #[inline(always)]
    pub(crate) fn kind(&self, code: u32) -> Type {
        self.kinds[code as usize]
    }

    #[inline(always)]
    pub(crate) fn bytes(&self, code: u32) -> &[u8] {
        let start = code.checked_sub(1).map_or(0, |previous| self.ends[previous as usize]);
        &self.bytes[start as usize..self.ends[code as usize] as usize]
    }

    #[inline(always)]
    pub(crate) fn holds(&self, code: u32, kind: Type, bytes: &[u8]) -> bool {
        self.bytes(code) == bytes && self.kind(code) == kind
    }

    #[inline]
    pub(crate) fn push(&mut self, kind: Type, bytes: &[u8]) -> u32 {
        self.bytes.extend_from_slice(bytes);
        self.end_value(kind)
    }

    #[inline]
    fn end_value(&mut self, kind: Type) -> u32 {
        self.kinds.push(kind);
        self.ends.push(u32::try_from(self.bytes.len()).expect("limits keep a list below 4 GiB"));
        self.ends.len() as u32 - 1
    }

    pub(crate) fn clear(&mut self) {
        self.kinds.clear();
        self.ends.clear();
        self.bytes.clear();
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + 5 * self.ends.len()
    }

    pub(crate) fn encode(&self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        let mut kinds = Vec::new();
        let mut numbers = Vec::new();
        let mut strings = Vec::new();
        let scale = self.decimal_scale();
        for code in 0..self.len() as u32 {
            let kind = self.kind(code);
            let bytes = self.bytes(code);
            if kind == Type::Double
                && let Some(scale) = scale
                && let Some(digits) = decimal_digits(read_number(bytes), scale)
            {
                kinds.push(FIRST_DECIMAL + scale as i64);
                numbers.push(digits);
                continue;
            }
            kinds.push(kind as i64);
            match kind.is_number() {
                true => numbers.push(read_number(bytes) as i64),
                false => strings.push(bytes),
            }
        }
        put_integers(encoder, &kinds, out);
        if !numbers.is_empty() {
            encoder.integers(&numbers, out);
        }
        if !strings.is_empty() {
            encoder.strings(&strings, out);
        }
    }

    /// How many digits after the point spell the first few doubles.
    fn decimal_scale(&self) -> Option<usize> {
        let doubles = (0..self.len() as u32).filter(|&code| self.kind(code) == Type::Double);
        let sample = Vec::from_iter(doubles.take(16).map(|code| read_number(self.bytes(code))));
        (0..UNITS.len())
            .find(|&scale| sample.iter().all(|&bits| decimal_digits(bits, scale).is_some()))
    }

    pub(crate) fn decode(input: &mut &[u8]) -> Result<Self> {
        let stored = take_integers(input)?;
        let unit_of = |kind: i64| UNITS.get(kind.wrapping_sub(FIRST_DECIMAL) as usize);
        let kinds = stored.iter().map(|&kind| match unit_of(kind) {
            Some(_) => Some(Type::Double),
            None => Type::from_stored(kind as u8),
        });
        let kinds: Vec<_> = kinds.collect::<Option<_>>().ok_or_else(|| damaged("a type"))?;
        let count = kinds.iter().filter(|kind| kind.is_number()).count();
        let numbers = if count > 0 { decode_integers(input, count)? } else { Vec::new() };
        let count = kinds.len() - count;
        let strings = if count > 0 { decode_strings(input, count)? } else { Default::default() };
        if numbers.is_empty() {
            let (bytes, ends) = strings.into_parts();
            return Ok(Self { kinds, ends, bytes });
        }
        let mut values = Self::default();
        let mut numbers = numbers.into_iter();
        let mut strings = strings.iter();
        for (kind, stored) in kinds.into_iter().zip(stored) {
            if kind.is_number() {
                let number = numbers.next().unwrap_or(0);
                let decimal = unit_of(stored).map(|unit| (number as f64 / unit).to_bits());
                put_number_bytes(&mut values.bytes, decimal.unwrap_or(number as u64));
            } else {
                values.bytes.extend_from_slice(strings.next().unwrap_or_default());
            }
            values.end_value(kind);
        }
        Ok(values)
    }
}

/// Appends a column of integers behind its length.
pub(crate) fn put_integers(encoder: &mut Encoder, values: &[i64], out: &mut Vec<u8>) {
    put_varint(out, values.len() as u64);
    if !values.is_empty() {
        encoder.integers(values, out);
    }
}

pub(crate) fn take_integers(input: &mut &[u8]) -> Result<Vec<i64>> {
    match take_count(input, MAX_ROWS)? {
        0 => Ok(Vec::new()),
        count => decode_integers(input, count),
    }
}

/// A decoded column of integers that is read from front to back.
#[derive(Default)]
pub(crate) struct Stream(std::vec::IntoIter<i64>);

impl Stream {
    pub fn take(input: &mut &[u8]) -> Result<Self> {
        Ok(Self(take_integers(input)?.into_iter()))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<i64> {
        self.0.next().ok_or_else(|| damaged("a column that is cut short"))
    }

    /// Passes over `count` integers, and tells how many of them are `wanted`.
    pub fn skip_counting(&mut self, count: usize, wanted: i64) -> Result<usize> {
        let skipped = self.0.as_slice().get(..count).ok_or_else(|| damaged("a short column"))?;
        let found = skipped.iter().filter(|&&number| number == wanted).count();
        count.checked_sub(1).and_then(|last| self.0.nth(last));
        Ok(found)
    }

    /// The next integer, as a position in something of `length`.
    #[inline(always)]
    pub fn below(&mut self, length: usize) -> Result<u32> {
        position(self.next()?, length)
    }
}

#[inline(always)]
pub(crate) fn position(number: i64, length: usize) -> Result<u32> {
    if (number as u64) < length as u64 { Ok(number as u32) } else { Err(damaged("a position")) }
}

/// A list in which each value stands once.
#[derive(Default)]
pub(crate) struct Interner {
    pub values: Values,
    /// Each code beside half of its hash, so that neither probing nor growing reads the values.
    codes: HashTable<(u32, u32)>,
    hasher: RandomState,
}

#[inline(always)]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Interner {
    pub fn extend(&mut self, values: &Values) {
        for code in 0..values.len() as u32 {
            self.intern(values.kind(code), values.bytes(code));
        }
    }

    pub fn contains_all(&self, values: &Values) -> bool {
        (0..values.len() as u32).all(|code| self.contains(values.kind(code), values.bytes(code)))
    }

    pub fn contains(&self, kind: Type, bytes: &[u8]) -> bool {
        let hash = widen(self.hasher.hash_one(bytes) as u32);
        self.codes.find(hash, |&(code, _)| self.values.holds(code, kind, bytes)).is_some()
    }

    #[inline]
    pub fn intern(&mut self, kind: Type, bytes: &[u8]) -> u32 {
        let hash = self.hasher.hash_one(bytes) as u32;
        let same = |&(code, stored_hash): &(u32, u32)| {
            stored_hash == hash && self.values.holds(code, kind, bytes)
        };
        match self.codes.entry(widen(hash), same, |&(_, stored_hash)| widen(stored_hash)) {
            Entry::Occupied(entry) => entry.get().0,
            Entry::Vacant(entry) => entry.insert((self.values.push(kind, bytes), hash)).get().0,
        }
    }
}

impl treering_files::Weigh for Values {
    fn weight_bytes(&self) -> usize {
        self.memory_bytes()
    }
}

#[cfg(test)]
mod tests {
    use treering_columns::Effort;

    use super::*;

    #[test]
    fn prices_take_their_digits_and_every_double_keeps_its_bits() {
        let prices = (0..1000).map(|n| f64::from(n * 7919 % 10_000) / 100.0);
        let odd = [-0.0, f64::NAN, f64::INFINITY, 1e300, 0.001, 5e-324, 9.3e16];
        let mut values = Values::default();
        let mut stored = Vec::new();
        for number in prices.chain(odd) {
            put_number_bytes(&mut values.bytes, number.to_bits());
            values.end_value(Type::Double);
        }
        values.push(Type::Int, &[7]);
        values.encode(&mut Encoder::new(Effort::Tight), &mut stored);
        assert!(stored.len() < 2000, "{}", stored.len());
        let Values { kinds, ends, bytes } = Values::decode(&mut &stored[..]).unwrap();
        assert_eq!((kinds, ends, bytes), (values.kinds, values.ends, values.bytes));
    }

    /// Format 2 has dictionaries with such columns.
    #[test]
    fn a_column_of_seventy_million_entries_is_read() {
        let mut stored = Vec::new();
        put_varint(&mut stored, 70_000_000);
        Encoder::new(Effort::Tight).integers(&[0], &mut stored);
        assert_eq!(take_integers(&mut &stored[..]).unwrap().len(), 70_000_000);
    }
}
