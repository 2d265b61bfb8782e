//! Reads a hot selector's series a page at a time: a counter by the ends of its windows, and the others whole.

use std::{ops::Range, sync::Arc};

use treering_core::{LabelsRef, Query, Result};

use super::{
    decoded::Shared,
    page::{Column, PAGE_SERIES},
};
use crate::{
    read::{Series, Windows, part::never_falls},
    samples::Millis,
};

/// All of the series, within a query's time.
pub struct HotPart {
    pub(super) shared: Arc<Shared>,
    pub(super) series_count: usize,
    /// Above every [`Series::labels_number`].
    pub(in crate::read) label_count: usize,
    pub(super) window: Arc<Millis>,
    pub(super) query: Query,
}

/// A series whose floats within the query's time are numbers that never fall. It may have none.
pub struct Rising<'a> {
    part: &'a HotPart,
    column: Column<'a>,
}

/// The first and the last of the two or more samples in a window.
#[derive(Clone, Copy, Debug)]
pub struct Ends {
    pub first_ms: i64,
    pub last_ms: i64,
    pub first: f64,
    pub last: f64,
    pub count: usize,
}

/// Where the last series had a window, counted back from its newest sample. The next has it about there too.
#[derive(Default)]
pub struct Hint {
    after_start: usize,
    after_end: usize,
}

impl Hint {
    /// The samples of a column in `(start_ms, end_ms]`.
    #[inline(always)]
    fn find(
        &mut self,
        shared: &Shared,
        column: Column<'_>,
        start_ms: i64,
        end_ms: i64,
    ) -> Range<usize> {
        let len = column.len();
        let start =
            column.count_until(shared.offset(start_ms), len.saturating_sub(self.after_start));
        let end = column.count_until(shared.offset(end_ms), len.saturating_sub(self.after_end));
        // A series that began within the window says nothing of the others.
        self.after_start = (len - start).max(if start == 0 { self.after_start } else { 0 });
        self.after_end = len - end;
        start..end
    }
}

impl<'a> Rising<'a> {
    /// Series of one part that have the same number have the same labels.
    #[inline(always)]
    pub fn labels_number(&self) -> u32 {
        self.column.labels_number()
    }

    pub fn labels(&self) -> LabelsRef<'a> {
        LabelsRef::from_packed(&self.part.shared.texts[self.labels_number() as usize])
    }

    /// Visits each window that has two samples or more, with its number. They must lie within the query's time.
    #[inline(always)]
    pub fn visit_ends(
        &self,
        windows: &Windows,
        hint: &mut Hint,
        mut visit: impl FnMut(usize, Ends),
    ) {
        let Self { part: HotPart { shared, window, .. }, column } = self;
        let start_of = |end_ms: i64| (end_ms - windows.width_ms).max(window.first - 1);
        let mut end_ms = windows.first_end_ms;
        let mut samples = hint.find(shared, *column, start_of(end_ms), end_ms);
        for number in 0..windows.count {
            if number > 0 {
                end_ms += windows.step_ms;
                samples = column.count_until(shared.offset(start_of(end_ms)), samples.start)
                    ..column.count_until(shared.offset(end_ms), samples.end);
            }
            if samples.start + 1 < samples.end {
                let ends = Ends {
                    first_ms: shared.time_ms(column.time(samples.start)),
                    last_ms: shared.time_ms(column.time(samples.end - 1)),
                    first: column.value(samples.start),
                    last: column.value(samples.end - 1),
                    count: samples.end - samples.start,
                };
                visit(number, ends);
            }
        }
    }
}

pub struct HotReader<'a> {
    part: &'a HotPart,
    pages_read: usize,
    hint: Hint,
    /// The series that were copied from the last page, of which so many have been given.
    copies: Vec<Copied>,
    given: usize,
    times: Vec<i64>,
    values: Vec<f64>,
}

struct Copied {
    labels_number: u32,
    /// Positions in the reader's times and values.
    samples: Range<usize>,
}

impl HotPart {
    pub fn read(&self) -> HotReader<'_> {
        HotReader {
            part: self,
            pages_read: 0,
            hint: Hint::default(),
            copies: Vec::new(),
            given: 0,
            times: Vec::new(),
            values: Vec::new(),
        }
    }
}

impl HotReader<'_> {
    /// Reads the next page, if there is one. It offers each rising series to `take`, and copies the others
    /// and those that were not taken, so that the page is locked only during this call.
    #[inline]
    pub(in crate::read) fn turn_page(
        &mut self,
        mut take: impl FnMut(&Rising<'_>) -> Result<bool>,
    ) -> Result<bool> {
        let part @ HotPart { shared, window, .. } = self.part;
        let left = part.series_count.saturating_sub(self.pages_read * PAGE_SERIES);
        if left == 0 {
            return Ok(false);
        }
        let page = shared.pages[self.pages_read].read();
        self.pages_read += 1;
        self.copies.clear();
        self.given = 0;
        self.times.clear();
        self.values.clear();
        let mut taken = 0;
        let first = shared.offset(window.first);
        for column in (0..left.min(PAGE_SERIES)).map(|series| page.column(series)) {
            if column.rises_from(first) && take(&Rising { part, column })? {
                taken += 1;
                continue;
            }
            let samples = self.hint.find(shared, column, window.first - 1, window.last);
            if !samples.is_empty() {
                let start = self.times.len();
                self.times.extend(samples.clone().map(|at| shared.time_ms(column.time(at))));
                self.values.extend(samples.map(|at| column.value(at)));
                let labels_number = column.labels_number();
                self.copies.push(Copied { labels_number, samples: start..self.times.len() });
            }
        }
        part.query.record(|stats| stats.records_scanned += 2 * taken + self.times.len() as u64);
        Ok(true)
    }

    /// Goes to the next series that was copied from the page, if there is one.
    #[inline]
    pub(in crate::read) fn advance(&mut self) -> bool {
        self.given += 1;
        self.given <= self.copies.len()
    }

    #[inline]
    pub(in crate::read) fn series(&self) -> Series<'_> {
        let Copied { labels_number, samples } = &self.copies[self.given - 1];
        let values = &self.values[samples.clone()];
        Series {
            labels: LabelsRef::from_packed(&self.part.shared.texts[*labels_number as usize]),
            labels_number: *labels_number,
            never_falls: never_falls(values),
            times: &self.times[samples.clone()],
            values,
            skipped: &[],
            histogram_times: &[],
            histograms: &[],
            others: &[],
        }
    }
}
