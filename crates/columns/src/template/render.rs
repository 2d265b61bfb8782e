//! Decodes the variables, and puts chosen rows back together.

use memchr::memmem::Finder;
use treering_core::Result;

use super::{
    Templates,
    variable::{Kind, MAX_CLOCK_SCALE, UUID_DASHES},
};
use crate::{
    Strings,
    cursor::{damaged, take_byte, take_bytes, take_count},
    decode_bytes, decode_integers,
    references::References,
};

/// One column's values, and how many of them the rows so far have used.
enum Values {
    End,
    Numbers { kind: Kind, time_digits: Option<usize>, numbers: Vec<i64>, used: usize },
    Pooled { references: References, fresh: Fresh, used: usize },
}

/// The pooled values that first appear in one column.
enum Fresh {
    /// Those of the block's words from this one on.
    Words {
        first: usize,
        count: usize,
    },
    Ids(Ids),
}

/// Hex ids in binary, one byte position after another.
struct Ids {
    kind: Kind,
    count: usize,
    planes: Vec<u8>,
}

impl Ids {
    fn decode(input: &mut &[u8], kind: Kind, count: usize, digits: usize) -> Result<Self> {
        let width = digits.div_ceil(2);
        let parts = if take_byte(input)? == 0 { count.min(1) } else { width };
        let mut planes = Vec::new();
        for _ in 0..parts {
            planes.extend(decode_bytes(input)?);
            if planes.len() > count * width {
                break;
            }
        }
        if planes.len() == count * width {
            Ok(Self { kind, count, planes })
        } else {
            Err(damaged("ids"))
        }
    }

    #[inline]
    fn write(&self, index: usize, out: &mut Vec<u8>) {
        let Some((digits, upper)) = self.kind.hex_digits() else { return };
        let alphabet = if upper { b"0123456789ABCDEF" } else { b"0123456789abcdef" };
        let start = out.len();
        out.resize(start + digits.next_multiple_of(2), 0);
        let bytes = self.planes[index..].iter().step_by(self.count);
        for (pair, &byte) in out[start..].as_chunks_mut().0.iter_mut().zip(bytes) {
            *pair = [alphabet[usize::from(byte >> 4)], alphabet[usize::from(byte & 15)]];
        }
        out.truncate(start + digits);
        if matches!(self.kind, Kind::Uuid { .. }) {
            UUID_DASHES.iter().for_each(|&at| out.insert(start + at, b'-'));
        }
    }
}

impl Templates {
    /// Each column's kind, value count and encoded values.
    fn columns<'a>(
        &self,
        mut variables: &'a [u8],
    ) -> impl Iterator<Item = Result<(Kind, usize, &'a [u8])>> {
        let columns = self.kinds.iter().zip(&self.value_counts).skip(1);
        columns.map(move |(&kind, &count)| Ok((kind, count, take_bytes(&mut variables)?)))
    }

    fn decode_values(&self, variables: &[u8], has_times: bool) -> Result<Vec<Values>> {
        let (mut columns, mut words_used) = (vec![Values::End], 0);
        for column in self.columns(variables) {
            let (kind, count, mut input) = column?;
            let input = &mut input;
            if !kind.is_pooled() {
                let most = if has_times { MAX_CLOCK_SCALE + 1 } else { 0 };
                let time_digits = take_count(input, most)?.checked_sub(1);
                let numbers = decode_integers(input, count)?;
                columns.push(Values::Numbers { kind, time_digits, numbers, used: 0 });
                continue;
            }
            let fresh = match kind.hex_digits() {
                Some((digits, _)) => {
                    let fresh_count = take_count(input, count)?;
                    Fresh::Ids(Ids::decode(input, kind, fresh_count, digits)?)
                }
                None => {
                    let count = take_count(input, self.words.len() - words_used)?;
                    words_used += count;
                    Fresh::Words { first: words_used - count, count }
                }
            };
            columns.push(Values::Pooled {
                references: References::decode(input, count)?,
                fresh,
                used: 0,
            });
        }
        Ok(columns)
    }

    /// Whether any hex id of the block may contain a run of letters and digits.
    pub(super) fn ids_may_hold(&self, variables: &[u8], run: &Finder<'_>) -> Result<bool> {
        if !run.needle().iter().all(u8::is_ascii_hexdigit) {
            return Ok(false);
        }
        let mut text = Vec::new();
        for column in self.columns(variables) {
            let (kind, count, mut input) = column?;
            let Some((digits, _)) = kind.hex_digits().filter(|id| id.0 >= run.needle().len())
            else {
                continue;
            };
            let count = take_count(&mut input, count)?;
            let ids = Ids::decode(&mut input, kind, count, digits)?;
            text.clear();
            (0..count).for_each(|index| ids.write(index, &mut text));
            if run.find(&text).is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The text of `rows`, which rise. `times` is what the encoder was given.
    pub fn render(
        &self,
        variables: &[u8],
        times: &[i64],
        rows: impl ExactSizeIterator<Item = usize>,
    ) -> Result<Strings> {
        if rows.len() == 0 {
            return Ok(Strings::default());
        }
        let mut cursor = Cursor {
            templates: self,
            columns: self.decode_values(variables, times.len() == self.rows.len())?,
            pool: Vec::new(),
        };
        let expected_bytes = (self.text_bytes / self.rows.len() + 1) * rows.len();
        let (mut out, mut next) = (Strings::with_capacity(rows.len(), expected_bytes), 0);
        for row in rows {
            let time = times.get(row).copied().unwrap_or(0);
            (next..row)
                .try_for_each(|skipped| cursor.advance::<false>(skipped, 0, &mut out.bytes))
                .and_then(|()| cursor.advance::<true>(row, time, &mut out.bytes))
                .ok_or_else(|| damaged("a row's variables"))?;
            out.end_row();
            next = row + 1;
        }
        Ok(out)
    }
}

/// A position between two rows, in every column.
struct Cursor<'a> {
    templates: &'a Templates,
    columns: Vec<Values>,
    /// Where each pooled value so far first appeared: its column, and its place in `Fresh`.
    pool: Vec<(u32, u32)>,
}

impl Cursor<'_> {
    #[inline]
    fn advance<const WRITE: bool>(
        &mut self,
        row: usize,
        time: i64,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let templates = self.templates;
        for &piece in templates.pieces_of(templates.rows[row] as usize) {
            let column = templates.piece_columns[piece as usize];
            if WRITE {
                if out.len() > templates.text_bytes {
                    return None;
                }
                out.extend_from_slice(templates.piece_texts.get(piece as usize));
            }
            match &mut self.columns[column as usize] {
                Values::End => {}
                Values::Numbers { kind, time_digits, numbers, used } => {
                    if WRITE {
                        let base = time_digits.map_or(0, |dropped| kind.predict(time, dropped));
                        kind.write(numbers.get(*used)?.wrapping_add(base) as u64, out);
                    }
                    *used += 1;
                }
                Values::Pooled { references, used, .. } => {
                    let id = references.next(self.pool.len() as u32)? as usize;
                    if id == self.pool.len() {
                        self.pool.push((column, *used as u32));
                        *used += 1;
                    }
                    if WRITE {
                        self.write_pooled(id, out)?;
                    }
                }
            }
        }
        Some(())
    }

    #[inline]
    fn write_pooled(&self, id: usize, out: &mut Vec<u8>) -> Option<()> {
        let (column, index) = (self.pool[id].0 as usize, self.pool[id].1 as usize);
        match &self.columns[column] {
            Values::Pooled { fresh: Fresh::Ids(ids), .. } if index < ids.count => {
                ids.write(index, out)
            }
            Values::Pooled { fresh: Fresh::Words { first, count }, .. } if index < *count => {
                out.extend_from_slice(self.templates.words.get(first + index));
            }
            _ => return None,
        }
        Some(())
    }
}
