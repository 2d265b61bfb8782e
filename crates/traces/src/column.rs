//! One field of some spans, with each value as a code. Searches test a value once, not once a span.

mod build;

use serde::{Deserialize, Serialize};
use treering_files::Weigh;

use crate::{Test, Value, Values};

/// The code of a row without a value, in a column that has one code a row.
pub(crate) const NO_VALUE: u32 = u32::MAX;

/// Each span would repeat all that its resource or scope has under one key. Queries read the first.
pub(crate) const MAX_ORIGIN_VALUES: usize = 16;

/// One field of each row: no value, one, or (for events and links) several.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Column {
    /// Where each row's codes end. Empty if each row has one code, or no row has any.
    pub(crate) ends: Vec<u32>,
    pub(crate) codes: Vec<u32>,
    pub(crate) items: Vec<u32>,
    /// Some row has each of them.
    pub(crate) values: Values,
}

impl Column {
    /// The row's first value.
    #[inline]
    pub fn get(&self, row: usize) -> Option<Value<'_>> {
        self.all(row).next()
    }

    #[inline]
    pub fn all(&self, row: usize) -> impl Iterator<Item = Value<'_>> {
        self.codes(row).iter().map(|&code| self.values.get(code))
    }

    /// The row's values as positions in [`Self::values`].
    #[inline(always)]
    pub fn codes(&self, row: usize) -> &[u32] {
        if !self.ends.is_empty() {
            return &self.codes[self.stretch(row)];
        }
        self.codes.get(row).filter(|&&code| code != NO_VALUE).map_or(&[], std::slice::from_ref)
    }

    /// The codes that count: of a key that stands twice in the span, or in one event or link, the first.
    #[inline]
    pub fn first_codes(&self, row: usize) -> impl Iterator<Item = u32> {
        let items = self.items(row);
        let is_first = move |at: usize| at == 0 || items.get(at) != items.get(at - 1);
        self.codes(row)
            .iter()
            .enumerate()
            .filter_map(move |(at, &code)| is_first(at).then_some(code))
    }

    /// For each of the row's codes, which of its events or links it belongs to. Empty for a field
    /// that is not part of either.
    pub fn items(&self, row: usize) -> &[u32] {
        if self.items.is_empty() { &[] } else { &self.items[self.stretch(row)] }
    }

    pub fn values(&self) -> &Values {
        &self.values
    }

    #[inline(always)]
    fn stretch(&self, row: usize) -> std::ops::Range<usize> {
        let start = row.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        start as usize..self.ends[row] as usize
    }

    /// The column of some rows, with only their values.
    pub(crate) fn select(&self, rows: &[u32]) -> Self {
        let mut selected = Self::default();
        let mut known = vec![NO_VALUE; self.values.len()];
        for &row in rows.iter().filter(|_| !self.codes.is_empty()) {
            let codes = self.codes(row as usize);
            for &code in codes {
                if known[code as usize] == NO_VALUE {
                    known[code as usize] =
                        selected.values.push(self.values.kind(code), self.values.bytes(code));
                }
                selected.codes.push(known[code as usize]);
            }
            if self.ends.is_empty() {
                selected.codes.extend(codes.is_empty().then_some(NO_VALUE));
            } else {
                selected.items.extend_from_slice(self.items(row as usize));
                selected.ends.push(selected.codes.len() as u32);
            }
        }
        selected
    }

    /// Changes a column with `ends` to one code a row, where that loses nothing.
    pub(crate) fn simplified(mut self) -> Self {
        if self.codes.is_empty() {
            return Self::default();
        }
        let is_single = self.ends[0] <= 1 && self.ends.windows(2).all(|end| end[1] - end[0] <= 1);
        if is_single && self.items.is_empty() {
            let mut start = 0;
            for end in &mut self.ends {
                let code = if *end > start { self.codes[start as usize] } else { NO_VALUE };
                start = std::mem::replace(end, code);
            }
            self.codes = std::mem::take(&mut self.ends);
        }
        self.codes.shrink_to_fit();
        self
    }

    /// Keeps the rows with a first value that passes. `absence_passes` decides for those without any.
    pub(crate) fn narrow(&self, test: &Test, absence_passes: bool, rows: &mut Vec<u32>) {
        let passes = |code: u32| test.passes_code(&self.values, code);
        if rows.len() < self.values.len() / 2 {
            return rows.retain(|&row| match self.codes(row as usize) {
                [] => absence_passes,
                _ => self.first_codes(row as usize).any(passes),
            });
        }
        let mut verdicts: Vec<_> = (0..self.values.len() as u32).map(passes).collect();
        verdicts.push(absence_passes);
        if !verdicts.contains(&!absence_passes) {
            rows.truncate(if absence_passes { rows.len() } else { 0 });
        } else if self.ends.is_empty() {
            let last = verdicts.len() - 1;
            keep(rows, |row| verdicts[last.min(self.codes[row] as usize)]);
        } else {
            keep(rows, |row| match self.codes(row) {
                [] => absence_passes,
                _ => self.first_codes(row).any(|code| verdicts[code as usize]),
            });
        }
    }
}

impl Weigh for Column {
    fn weight_bytes(&self) -> usize {
        4 * (self.ends.len() + self.codes.len() + self.items.len()) + self.values.memory_bytes()
    }
}

/// `Vec::retain` without a branch on the verdict, which a processor cannot predict.
#[inline(always)]
pub(crate) fn keep(rows: &mut Vec<u32>, passes: impl Fn(usize) -> bool) {
    let all = &mut rows[..];
    let mut kept = 0;
    for at in 0..all.len() {
        let row = all[at];
        all[kept] = row;
        kept += usize::from(passes(row as usize));
    }
    rows.truncate(kept);
}
