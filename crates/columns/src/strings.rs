//! String columns: a dictionary of the distinct values, stored as text or as they are.

use treering_core::Result;

use crate::{
    Effort, Encoder,
    compress::{USUAL_LEVEL, decode_bytes},
    cursor::{damaged, put_varint, take_byte, take_count},
    decode_integers,
    references::{Interner, decode_references},
    template::{self, Templates},
};

const WITH_LENGTHS: u8 = 0;
/// A terminator usually extends a match, and so costs less than a length.
const TERMINATED: u8 = 1;
const TEMPLATES: u8 = 2;

/// Fewer values than this cannot repay the headers of typed sub-columns.
const MIN_TEMPLATE_ROWS: usize = 16;
/// Up to this size, both forms are tried.
const TRY_BOTH_BYTES: usize = 16 << 10;

impl Encoder {
    /// Any byte strings, text or binary.
    pub fn strings(&mut self, values: &[&[u8]], out: &mut Vec<u8>) {
        let mut interner = Interner::default();
        let references: Vec<_> = values.iter().map(|&value| interner.refer(value)).collect();
        let distinct = interner.values();
        put_varint(out, distinct.len() as u64);
        self.references(&references, out);

        let has_variables = |value: &&[u8]| {
            value.iter().any(u8::is_ascii_digit) && std::str::from_utf8(value).is_ok()
        };
        let sample = distinct.iter().step_by(distinct.len() / MIN_TEMPLATE_ROWS + 1);
        if self.effort == Effort::Fast
            || distinct.len() < MIN_TEMPLATE_ROWS
            || 2 * sample.clone().copied().filter(has_variables).count() < sample.len()
        {
            return self.plain_strings(USUAL_LEVEL, distinct, out);
        }
        let start = out.len();
        out.push(TEMPLATES);
        template::Split::new(distinct, &[], |_, _| ()).encode(self, out);
        if distinct.iter().map(|value| value.len()).sum::<usize>() <= TRY_BOTH_BYTES {
            let mut plain = Vec::new();
            self.plain_strings(USUAL_LEVEL, distinct, &mut plain);
            if plain.len() <= out.len() - start {
                out.splice(start.., plain);
            }
        }
    }

    pub(crate) fn plain_strings(&mut self, zstd_level: i32, values: &[&[u8]], out: &mut Vec<u8>) {
        let lengths: Vec<_> = values.iter().map(|value| value.len() as i64).collect();
        let terminated = self.effort == Effort::Tight
            && lengths.iter().any(|&length| length != lengths[0])
            && values.iter().all(|value| memchr::memchr(0, value).is_none());
        if terminated {
            out.push(TERMINATED);
            self.bytes_at(zstd_level, &values.join(&0), out);
        } else {
            out.push(WITH_LENGTHS);
            self.integers(&lengths, out);
            self.bytes_at(zstd_level, &values.concat(), out);
        }
    }
}

pub(crate) fn decode_plain(input: &mut &[u8], count: usize) -> Result<Strings> {
    match take_byte(input)? {
        WITH_LENGTHS => {
            let lengths = decode_integers(input, count)?;
            Strings::from_lengths(decode_bytes(input)?, &lengths)
        }
        TERMINATED => {
            let joined = decode_bytes(input)?;
            let mut strings = Strings::with_capacity(count.min(joined.len()), joined.len());
            let mut start = 0;
            for end in memchr::memchr_iter(0, &joined).chain([joined.len()]) {
                strings.push(&joined[start..end]);
                start = end + 1;
            }
            if strings.len() == count { Ok(strings) } else { Err(damaged("terminated strings")) }
        }
        _ => Err(damaged("a string column")),
    }
}

/// A string column as its distinct values, so that a test can run once for each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dictionary {
    pub values: Strings,
    /// Each row's position in `values`.
    pub ids: Vec<u32>,
}

/// Takes what [`Encoder::strings`] wrote for `count` rows from the front of `input`.
pub fn decode_dictionary(input: &mut &[u8], count: usize) -> Result<Dictionary> {
    let distinct = take_count(input, count)?;
    let ids = decode_references(input, count, distinct)?;
    let values = match input.strip_prefix(&[TEMPLATES]) {
        Some(rest) => {
            *input = rest;
            let (templates, variables) = Templates::decode(input, distinct)?;
            templates.render(&variables, &[], 0..distinct)?
        }
        None => decode_plain(input, distinct)?,
    };
    Ok(Dictionary { values, ids })
}

/// Like [`decode_dictionary`], with every row written out.
pub fn decode_strings(input: &mut &[u8], count: usize) -> Result<Strings> {
    let Dictionary { values, ids } = decode_dictionary(input, count)?;
    if values.len() == count {
        return Ok(values);
    }
    let bytes = ids.iter().map(|&id| values.get(id as usize).len()).sum();
    if bytes > crate::MAX_BYTES {
        return Err(damaged("an oversized string column"));
    }
    let mut strings = Strings::with_capacity(count, bytes);
    ids.iter().for_each(|&id| strings.push(values.get(id as usize)));
    Ok(strings)
}

/// A decoded string column. It holds less than 4 GiB.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Strings {
    pub(crate) bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl<'a> FromIterator<&'a [u8]> for Strings {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(rows: I) -> Self {
        let mut strings = Self::default();
        rows.into_iter().for_each(|row| strings.push(row));
        strings
    }
}

impl Strings {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ends: Vec::with_capacity(rows) }
    }

    fn from_lengths(bytes: Vec<u8>, lengths: &[i64]) -> Result<Self> {
        let mut end = 0u32;
        let ends = lengths.iter().map(|&length| {
            end = end.checked_add(u32::try_from(length).ok()?)?;
            Some(end)
        });
        match ends.collect() {
            Some(ends) if end as usize == bytes.len() => Ok(Self { bytes, ends }),
            _ => Err(damaged("string lengths")),
        }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        &self.bytes[self.span(row)]
    }

    #[inline]
    pub fn span(&self, row: usize) -> std::ops::Range<usize> {
        let start = row.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        start as usize..self.ends[row] as usize
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.len()).map(|row| self.get(row))
    }

    #[inline]
    pub fn push(&mut self, value: &[u8]) {
        self.bytes.extend_from_slice(value);
        self.end_row();
    }

    /// Makes a row of the bytes added since the last one.
    #[inline]
    pub(crate) fn end_row(&mut self) {
        self.ends.push(self.bytes.len() as u32);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }

    /// The length of all rows together.
    pub fn total_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + 4 * self.ends.capacity()
    }

    /// The rows back to back.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Where each row ends in [`Self::as_bytes`].
    pub fn ends(&self) -> &[u32] {
        &self.ends
    }

    /// Undoes [`Self::into_parts`].
    pub fn from_parts(bytes: Vec<u8>, ends: Vec<u32>) -> Result<Self> {
        let fits = ends.is_sorted() && ends.last().map_or(0, |&end| end as usize) == bytes.len();
        if fits { Ok(Self { bytes, ends }) } else { Err(damaged("string lengths")) }
    }

    /// The rows back to back, and where each ends.
    pub fn into_parts(self) -> (Vec<u8>, Vec<u32>) {
        (self.bytes, self.ends)
    }
}
