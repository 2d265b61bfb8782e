//! Decodes the variables, and puts chosen rows back together.

use std::ops::Range;

use hashbrown::HashMap;
use memchr::memmem::Finder;
use treering_core::Result;

use super::{
    Measures, Templates,
    digits::Digits,
    ids::Ids,
    reach::FieldNames,
    variable::{Kind, MAX_CLOCK_SCALE, put_short},
};
use crate::{
    Needle, Strings, Verdict,
    cursor::{damaged, take_bytes, take_count},
    decode_integers,
    references::References,
};

const FEW_ROWS_ONE_IN: usize = 6;

/// One column's values, and how many of them the rows so far have used.
enum Values {
    /// There is no variable, or the numbers are not wanted.
    None,
    Numbers {
        kind: Kind,
        time_digits: Option<usize>,
        numbers: Vec<i64>,
        used: usize,
    },
    Pooled {
        references: References,
        fresh: Fresh,
        used: usize,
    },
}

/// The pooled values that first appear in one column.
enum Fresh {
    /// The block's words from `first` on.
    Words {
        first: usize,
        count: usize,
    },
    Ids(Ids),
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

    fn cursor(
        &self,
        variables: &[u8],
        with_numbers: impl Fn(usize) -> bool,
        with_pool: bool,
    ) -> Result<Cursor<'_>> {
        let mut columns = vec![Values::None];
        let mut words_used = 0;
        for column in self.columns(variables) {
            let (kind, count, mut input) = column?;
            let input = &mut input;
            let is_read = if kind.is_pooled() { with_pool } else { with_numbers(columns.len()) };
            if kind == Kind::Cut || !is_read {
                columns.push(Values::None);
                continue;
            } else if !kind.is_pooled() {
                let time_digits = take_count(input, MAX_CLOCK_SCALE + 1)?.checked_sub(1);
                let numbers = decode_integers(input, count)?;
                columns.push(Values::Numbers { kind, time_digits, numbers, used: 0 });
                continue;
            }
            let fresh = match kind.hex_digits() {
                Some(_) => {
                    let fresh_count = take_count(input, count)?;
                    Fresh::Ids(Ids::decode(input, kind, fresh_count)?)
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
        let spans = vec![UNLISTED; self.of_rows().1];
        Ok(Cursor {
            templates: self,
            columns,
            pool: Vec::new(),
            spans,
            active: Vec::new(),
            shown: Vec::new(),
        })
    }

    /// Rules out the rows in which no variable contains `run`. `None` if that is all. `words` are the
    /// block's, in the case that `run` expects.
    pub(super) fn rows_holding(
        &self,
        variables: &[u8],
        (run, any_case): (&Finder<'_>, bool),
        words: &[u8],
        times: &[i64],
    ) -> Result<Option<Vec<Verdict>>> {
        let digits = Digits::new(run);
        let is_in_words = run.find(words).is_some();
        let may_hold =
            |column: usize| digits.as_ref().is_some_and(|digits| digits.fit(self.kinds[column]));
        let mut cursor = self.cursor(variables, may_hold, true)?;
        // For each column, which of its numbers or new values have it. Empty if none has.
        let mut holders = Vec::with_capacity(cursor.columns.len());
        for (number, column) in cursor.columns.iter_mut().enumerate() {
            let places: Vec<_> = match (column, &digits) {
                (Values::Pooled { fresh: Fresh::Ids(ids), .. }, _) => ids.containing(run, any_case),
                (&mut Values::Pooled { fresh: Fresh::Words { first, count }, .. }, _)
                    if is_in_words =>
                {
                    let word = |index| &words[self.words.span(first + index)];
                    (0..count).filter(|&index| run.find(word(index)).is_some()).collect()
                }
                (Values::Numbers { kind, time_digits, numbers, .. }, Some(digits)) => {
                    if let Some(dropped) = *time_digits {
                        for (value, row) in numbers.iter_mut().zip(self.rows_of(number as u32)) {
                            let time = times.get(row).copied().unwrap_or(0);
                            *value = value.wrapping_add(kind.predict(time, dropped));
                        }
                    }
                    digits.places_in(*kind, numbers)
                }
                _ => Vec::new(),
            };
            holders.push(places);
        }
        if holders.iter().all(Vec::is_empty) {
            return Ok(None);
        }
        let mut verdicts = vec![Verdict::No; self.rows.len()];
        for (number, column) in cursor.columns.iter_mut().enumerate() {
            if let Values::Numbers { .. } = column {
                *column = Values::None;
                let mut rows = None;
                let mut next = 0;
                for place in std::mem::take(&mut holders[number]) {
                    let row =
                        rows.get_or_insert_with(|| self.rows_of(number as u32)).nth(place - next);
                    verdicts[row.ok_or_else(|| damaged("a row's variables"))?] = Verdict::Yes;
                    next = place + 1;
                }
            }
        }
        let is_in_pool = holders.iter().any(|pool_holders| !pool_holders.is_empty());
        for (row, verdict) in verdicts.iter_mut().enumerate().filter(|_| is_in_pool) {
            let visit = |(column, index): Origin| {
                if holders[column as usize].binary_search(&(index as usize)).is_ok() {
                    *verdict = Verdict::Yes;
                }
            };
            cursor.skip(row, visit).ok_or_else(|| damaged("a row's variables"))?;
        }
        Ok(Some(verdicts))
    }

    /// The row of each of a column's values.
    fn rows_of(&self, column: u32) -> impl Iterator<Item = usize> {
        let uses = (0..self.of_rows().1).map(|template| {
            let pieces = self.pieces_of(template).iter();
            pieces.filter(|&&piece| self.piece_columns[piece as usize] == column).count()
        });
        let uses: Vec<_> = uses.collect();
        let rows = self.rows.iter().enumerate();
        rows.flat_map(move |(row, &template)| std::iter::repeat_n(row, uses[template as usize]))
    }

    /// See [`crate::Text::classes`].
    pub fn classes(
        &self,
        variables: &[u8],
        (names, measured): (&FieldNames, Option<&FieldNames>),
        rows: &[u32],
        times: &[i64],
    ) -> Result<Option<(Vec<u32>, Strings, Measures)>> {
        let mut is_used = vec![false; self.of_rows().1];
        rows.iter().for_each(|&row| is_used[self.rows[row as usize] as usize] = true);
        let used = || (0..is_used.len()).filter(|&template| is_used[template]);
        if names.parsers.reads_keys && 2 * used().count() > rows.len() {
            return Ok(None);
        }
        let mut relevance = self.relevance(names, &is_used);
        let mut measured_at = vec![usize::MAX; is_used.len()];
        for (template, more) in
            measured.iter().flat_map(|names| self.relevance(names, &is_used)).enumerate()
        {
            let at = more.mask.trailing_zeros() as usize;
            if more.mask.is_power_of_two()
                && !relevance[template].matters(at)
                && self.has_number_at(template, at)
            {
                measured_at[template] = at;
            }
            relevance[template].mask |= more.mask;
        }
        let mut is_read = vec![false; self.kinds.len()];
        for template in used() {
            for (at, &piece) in self.pieces_of(template).iter().enumerate() {
                is_read[self.piece_columns[piece as usize] as usize] |=
                    relevance[template].matters(at);
            }
        }
        // With no variable to read, a row's template gives its class.
        let reads_any = is_read.contains(&true);
        let reads_pool = is_read.iter().zip(&self.kinds).any(|(&is, kind)| is && kind.is_pooled());
        let open = || self.cursor(variables, |at| is_read[at], reads_pool);
        let mut cursor = reads_any.then(open).transpose()?;
        let mut firsts = Vec::new();

        // A class is a template, narrowed by one value after another.
        let mut narrowed = HashMap::new();
        let mut numbers = vec![u32::MAX; is_used.len()];
        let mut classes = Vec::with_capacity(rows.len());
        let mut next = 0;
        let mut digits = vec![0; measured.map_or(0, |_| rows.len())];
        for row in rows.iter().map(|&row| row as usize) {
            let template = self.rows[row] as usize;
            let mut class = relevance[template].alike as usize;
            if let Some(cursor) = &mut cursor {
                let relevance = &relevance[template];
                let time = times.get(row).copied().unwrap_or(0);
                let measured_at = measured_at[template];
                let narrow = |at, value| {
                    if at == measured_at {
                        return digits[classes.len()] = value;
                    }
                    class = *narrowed.entry((class, value)).or_insert_with(|| {
                        numbers.push(u32::MAX);
                        numbers.len() - 1
                    });
                };
                (next..row)
                    .try_for_each(|skipped| cursor.skip(skipped, |_| ()))
                    .and_then(|()| cursor.values(row, time, |at| relevance.matters(at), narrow))
                    .ok_or_else(|| damaged("a row's variables"))?;
                next = row + 1;
            }
            if numbers[class] == u32::MAX {
                numbers[class] = firsts.len() as u32;
                firsts.push(row);
            }
            classes.push(numbers[class]);
            if numbers.len() > is_used.len() + rows.len() / 2 {
                return Ok(None);
            }
        }
        let mut places = vec![None; firsts.len()];
        let note = |class: usize, at, place, kind| {
            if at == measured_at[self.rows[firsts[class]] as usize] {
                places[class] = Some((place, kind));
            }
        };
        let texts = open()?.write_rows(times, firsts.iter().copied(), note)?;
        Ok(Some((classes, texts, Measures { places, digits })))
    }

    /// Whether a template's variable is a number, and no label beside its line comes before it.
    fn has_number_at(&self, template: usize, at: usize) -> bool {
        let pieces = &self.pieces_of(template)[..=at];
        matches!(self.kinds[self.piece_columns[pieces[at] as usize] as usize], Kind::Number { .. })
            && pieces.iter().all(|&piece| !self.piece_texts.get(piece as usize).contains(&0xff))
    }

    /// See [`crate::Text::search_near`].
    pub fn search_near(
        &self,
        (variables, times): (&[u8], &[i64]),
        (needle, bytes): (&Needle, [usize; 2]),
        test: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Vec<Verdict>>> {
        let Some(near) = self.near(needle, bytes) else { return Ok(None) };
        let mut is_read = vec![false; self.kinds.len()];
        for (template, excerpt) in near.iter().enumerate() {
            for &piece in &self.pieces_of(template)[excerpt.start / 2..excerpt.end / 2] {
                is_read[self.piece_columns[piece as usize] as usize] = true;
            }
        }
        let reads_pool = is_read.iter().zip(&self.kinds).any(|(&is, kind)| is && kind.is_pooled());
        let mut cursor = self.cursor(variables, |at| is_read[at], reads_pool)?;
        let mut text = Vec::new();
        let verdicts = self.rows.iter().enumerate().map(|(row, &template)| {
            let shown = &near[template as usize];
            if shown.is_empty() {
                return cursor.skip(row, |_| ()).map(|()| Verdict::No);
            }
            text.clear();
            cursor.write_part(row, times.get(row).copied().unwrap_or(0), shown, &mut text)?;
            Some(Verdict::Maybe.min(test(&text).into()))
        });
        verdicts.collect::<Option<_>>().map(Some).ok_or_else(|| damaged("a row's variables"))
    }

    /// The text of `rows`, which rise. `times` is what the encoder was given.
    pub fn render(
        &self,
        variables: &[u8],
        times: &[i64],
        rows: impl ExactSizeIterator<Item = usize> + Clone,
    ) -> Result<Strings> {
        if rows.len() == 0 {
            return Ok(Strings::default());
        }
        // Of a few rows, only their own numbers are decoded, and only their own ids spelt.
        let are_few = FEW_ROWS_ONE_IN * rows.len() < self.rows.len();
        let mut is_read = vec![!are_few; self.kinds.len()];
        for template in rows.clone().filter(|_| are_few).map(|row| self.rows[row] as usize) {
            for &piece in self.pieces_of(template) {
                is_read[self.piece_columns[piece as usize] as usize] = true;
            }
        }
        let mut cursor = self.cursor(variables, |column| is_read[column], true)?;
        for column in cursor.columns.iter_mut().filter(|_| !are_few) {
            if let Values::Pooled { fresh: Fresh::Ids(ids), .. } = column {
                ids.spell_all();
            }
        }
        cursor.write_rows(times, rows, |_, _, _, _| ())
    }
}

/// A position between two rows, in every column.
struct Cursor<'a> {
    templates: &'a Templates,
    columns: Vec<Values>,
    /// Where each pooled value so far first appeared.
    pool: Vec<Origin>,
    /// For each template that has been passed over, its place in `active`.
    spans: Vec<(u32, u32)>,
    /// Templates' columns and their positions, without those that have no values.
    active: Vec<(u32, u32)>,
    /// A buffer for [`Self::write_part`].
    shown: Vec<u64>,
}

const UNLISTED: (u32, u32) = (u32::MAX, 0);

/// A column, and a place in its [`Fresh`].
type Origin = (u32, u32);

#[inline]
fn next_pooled(
    references: &mut References,
    column: u32,
    used: &mut usize,
    pool: &mut Vec<Origin>,
) -> Option<Origin> {
    let id = references.next(pool.len() as u32)? as usize;
    if id == pool.len() {
        pool.push((column, *used as u32));
        *used += 1;
    }
    Some(pool[id])
}

impl Cursor<'_> {
    /// The text of `rows`, which rise. A column that is not read gives any value of its kind.
    /// `note` is shown each number's text, its position among the pieces, and its place there.
    fn write_rows(
        mut self,
        times: &[i64],
        rows: impl ExactSizeIterator<Item = usize>,
        mut note: impl FnMut(usize, usize, Range<usize>, Kind),
    ) -> Result<Strings> {
        let Templates { text_bytes, rows: all, .. } = self.templates;
        let expected_bytes = (text_bytes / all.len().max(1) + 1) * rows.len() + 64;
        let mut out = Strings::with_capacity(rows.len(), expected_bytes);
        let mut next = 0;
        let reads_any = self.columns.iter().any(|column| !matches!(column, Values::None));
        for (text, row) in rows.enumerate() {
            let time = times.get(row).copied().unwrap_or(0);
            (if reads_any { next..row } else { 0..0 })
                .try_for_each(|skipped| self.skip(skipped, |_| ()))
                .and_then(|()| {
                    self.write(row, time, &mut out.bytes, |at, place, kind| {
                        note(text, at, place, kind)
                    })
                })
                .ok_or_else(|| damaged("a row's variables"))?;
            out.end_row();
            next = row + 1;
        }
        Ok(out)
    }

    /// The place in `active` of a row's template.
    #[inline]
    fn active_of(&mut self, row: usize) -> Range<usize> {
        let templates = self.templates;
        let template = self.templates.rows[row] as usize;
        if self.spans[template] == UNLISTED {
            let pieces = templates.pieces_of(template).iter();
            let columns = pieces.map(|&piece| templates.piece_columns[piece as usize]).zip(0..);
            let start = self.active.len() as u32;
            self.active.extend(
                columns.filter(|column| !matches!(self.columns[column.0 as usize], Values::None)),
            );
            self.spans[template] = (start, self.active.len() as u32);
        }
        self.spans[template].0 as usize..self.spans[template].1 as usize
    }

    /// Passes over a row, and shows `visit` its pooled values.
    #[inline]
    fn skip(&mut self, row: usize, mut visit: impl FnMut(Origin)) -> Option<()> {
        let span = self.active_of(row);
        for &(column, _) in &self.active[span] {
            match &mut self.columns[column as usize] {
                Values::None => {}
                Values::Numbers { used, .. } => *used += 1,
                Values::Pooled { references, used, .. } => {
                    visit(next_pooled(references, column, used, &mut self.pool)?);
                }
            }
        }
        Some(())
    }

    /// Passes over a row, and gives a number for the value at each place that `matters`.
    #[inline]
    fn values(
        &mut self,
        row: usize,
        time: i64,
        matters: impl Fn(usize) -> bool,
        mut give: impl FnMut(usize, u64),
    ) -> Option<()> {
        let span = self.active_of(row);
        for &(column, at) in &self.active[span] {
            let at = at as usize;
            match &mut self.columns[column as usize] {
                Values::None => {}
                Values::Numbers { kind, time_digits, numbers, used } => {
                    if matters(at) {
                        let base = time_digits.map_or(0, |dropped| kind.predict(time, dropped));
                        give(at, numbers.get(*used)?.wrapping_add(base) as u64);
                    }
                    *used += 1;
                }
                Values::Pooled { references, used, .. } => {
                    let (home, index) = next_pooled(references, column, used, &mut self.pool)?;
                    if matters(at) {
                        give(at, u64::from(home) << 32 | u64::from(index));
                    }
                }
            }
        }
        Some(())
    }

    #[inline]
    fn write(
        &mut self,
        row: usize,
        time: i64,
        out: &mut Vec<u8>,
        mut note: impl FnMut(usize, Range<usize>, Kind),
    ) -> Option<()> {
        let templates = self.templates;
        let row_start = out.len();
        for (at, &piece) in templates.pieces_of(templates.rows[row] as usize).iter().enumerate() {
            if out.len() > templates.text_bytes {
                return None;
            }
            let texts = &templates.piece_texts;
            let span = templates.piece_texts.span(piece as usize);
            match texts.bytes[span.start..].first_chunk::<64>() {
                Some(chunk) if span.len() <= chunk.len() => put_short(chunk, span.len(), out),
                _ => out.extend_from_slice(&texts.bytes[span]),
            }
            let column = templates.piece_columns[piece as usize];
            match &mut self.columns[column as usize] {
                Values::None => templates.kinds[column as usize].write_any(out),
                Values::Numbers { kind, time_digits, numbers, used } => {
                    let base = time_digits.map_or(0, |dropped| kind.predict(time, dropped));
                    let start = out.len() - row_start;
                    kind.write(numbers.get(*used)?.wrapping_add(base) as u64, out);
                    note(at, start..out.len() - row_start, *kind);
                    *used += 1;
                }
                Values::Pooled { references, used, .. } => {
                    let origin = next_pooled(references, column, used, &mut self.pool)?;
                    self.write_pooled(origin, out)?;
                }
            }
        }
        Some(())
    }

    /// Passes over a row, and writes some of its [elements](Templates::near).
    #[inline]
    fn write_part(
        &mut self,
        row: usize,
        time: i64,
        shown: &Range<usize>,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let templates = self.templates;
        let mut values = std::mem::take(&mut self.shown);
        values.clear();
        self.values(row, time, |at| shown.contains(&(2 * at + 1)), |_, value| values.push(value))?;
        let pieces = templates.pieces_of(templates.rows[row] as usize);
        let mut rest = values.iter().copied();
        for element in shown.clone() {
            let piece = pieces[element / 2] as usize;
            match templates.kinds[templates.piece_columns[piece] as usize] {
                _ if element.is_multiple_of(2) => {
                    out.extend_from_slice(templates.piece_texts.get(piece))
                }
                Kind::Cut | Kind::End => {}
                kind if kind.is_pooled() => self.write_pooled(
                    rest.next().map(|place| ((place >> 32) as u32, place as u32))?,
                    out,
                )?,
                kind => kind.write(rest.next()?, out),
            }
        }
        self.shown = values;
        Some(())
    }

    #[inline]
    fn write_pooled(&self, (column, index): Origin, out: &mut Vec<u8>) -> Option<()> {
        let index = index as usize;
        match &self.columns[column as usize] {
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
