//! Reads a hot selector's series a page at a time: a counter by the ends of its windows, and the others whole.

use std::{ops::Range, sync::Arc};

use treering_core::{LabelsRef, Query};

use super::{
    decoded::Shared,
    page::{Column, Offset, PAGE_SERIES, Page},
};
use crate::{
    read::{Series, part::never_falls},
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

/// Those series of a page whose floats within the query's time are numbers that never fall. Some may have none.
pub struct Rising<'a> {
    part: &'a HotPart,
    page: &'a Page,
    series: &'a [Range<usize>],
}

/// What takes the rising series of each page in place of their reader, if anything does.
pub type TakeRising<'a, 'b> = Option<&'a mut (dyn FnMut(&Rising<'_>) + Send + 'b)>;

/// The first and the last sample that each of some [`Rising`] series has in one window. The
/// lists are apart so that arithmetic on them is vectorised.
///
/// Neighbours that were scraped together have their samples at the same times, and share a *frame*.
pub struct Ends {
    /// How much of the lists by series is filled, and of those by frame.
    pub series_count: usize,
    pub frame_count: usize,
    /// By frame: one less than the number of samples. With 0 there may be none, and the times and values say nothing.
    pub gaps: [i32; PAGE_SERIES],
    /// By frame: from the window's start to the first sample.
    pub before_ms: [i32; PAGE_SERIES],
    /// By frame: from the last sample to the window's end.
    pub after_ms: [i32; PAGE_SERIES],
    /// By frame: where its series end, and the next one's begin.
    pub series_ends: [u8; PAGE_SERIES],
    /// By series, as are the rest.
    pub first: [f64; PAGE_SERIES],
    pub change: [f64; PAGE_SERIES],
    /// Series of one part that have the same number have the same labels.
    pub labels_numbers: [u32; PAGE_SERIES],
    hint: Hint,
}

impl Default for Ends {
    fn default() -> Self {
        Self {
            series_count: 0,
            frame_count: 0,
            gaps: [0; _],
            before_ms: [0; _],
            after_ms: [0; _],
            series_ends: [0; _],
            first: [0.0; _],
            change: [0.0; _],
            labels_numbers: [0; _],
            hint: Hint::default(),
        }
    }
}

/// Where the last series had a window, counted back from its newest sample. The next has it about there too.
#[derive(Clone, Copy, Default)]
struct Hint {
    after_start: usize,
    after_end: usize,
}

impl Hint {
    /// The samples of a column in `(start, end]`.
    #[inline(always)]
    fn find(&mut self, column: Column<'_>, start: Offset, end: Offset) -> Range<usize> {
        let len = column.len();
        let start = column.count_until(start, len.saturating_sub(self.after_start));
        let end = column.count_until(end, len.saturating_sub(self.after_end));
        // A series that began within the window says nothing of the others.
        self.after_start = (len - start).max(if start == 0 { self.after_start } else { 0 });
        self.after_end = len - end;
        start..end
    }
}

impl Rising<'_> {
    /// Finds the ends of the window `(start_ms, end_ms]`, which lies within the query's time.
    pub fn find_ends(&self, start_ms: i64, end_ms: i64, ends: &mut Ends) {
        let HotPart { shared, window, .. } = self.part;
        let start = shared.offset(start_ms);
        let end = shared.offset(end_ms);
        let retained_after = start.max(shared.offset(window.first - 1));
        let mut hint = ends.hint;
        let mut frame = 0;
        let mut filled = 0;
        for mut series in self.series.iter().cloned() {
            self.page
                .labels_numbers(series.start, &mut ends.labels_numbers[filled..][..series.len()]);
            while !series.is_empty() {
                let column = self.page.column(series.start);
                let samples = hint.find(column, retained_after, end);
                if frame == 0 {
                    column.prefetch_edges(&samples);
                }
                ends.gaps[frame] = samples.len().saturating_sub(1) as i32;
                let edges = column.edges(samples);
                let [first_time, last_time] = edges.inner_times();
                ends.before_ms[frame] = first_time.wrapping_sub(start);
                ends.after_ms[frame] = end.wrapping_sub(last_time);
                let alike = filled..filled + column.count_alike(&edges, series.end);
                column.inner_values(
                    &edges,
                    &mut ends.first[alike.clone()],
                    &mut ends.change[alike.clone()],
                );
                ends.series_ends[frame] = alike.end as u8;
                series.start += alike.len();
                filled = alike.end;
                frame += 1;
            }
        }
        ends.hint = hint;
        ends.frame_count = frame;
        ends.series_count = filled;
    }
}

pub struct HotReader<'a> {
    part: &'a HotPart,
    pages_read: usize,
    hint: Hint,
    /// The positions of the rising series in the last page.
    rising: Vec<Range<usize>>,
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
    pub(in crate::read) fn labels(&self, labels_number: u32) -> LabelsRef<'_> {
        LabelsRef::from_packed(&self.shared.texts[labels_number as usize])
    }

    pub fn read(&self) -> HotReader<'_> {
        HotReader {
            part: self,
            pages_read: 0,
            hint: Hint::default(),
            rising: Vec::new(),
            copies: Vec::new(),
            given: 0,
            times: Vec::new(),
            values: Vec::new(),
        }
    }
}

impl HotReader<'_> {
    /// Reads the next page, if there is one. It gives the rising series to `take_rising` and copies the
    /// others, so that the page is locked only during this call.
    pub(in crate::read) fn turn_page(&mut self, take_rising: TakeRising<'_, '_>) -> bool {
        let part @ HotPart { shared, window, .. } = self.part;
        let left = part.series_count.saturating_sub(self.pages_read * PAGE_SERIES);
        if left == 0 {
            return false;
        }
        let page = shared.pages[self.pages_read].read();
        page.prefetch_rings();
        self.pages_read += 1;
        self.copies.clear();
        self.given = 0;
        self.times.clear();
        self.values.clear();
        self.rising.clear();
        let first = shared.offset(window.first);
        let last = shared.offset(window.last);
        let mut unread = 0..left.min(PAGE_SERIES);
        while !unread.is_empty() {
            let rising =
                take_rising.as_ref().map_or(0, |_| page.count_rising(unread.clone(), first));
            self.rising.extend((rising > 0).then_some(unread.start..unread.start + rising));
            let Some(series) = unread.nth(rising) else { break };
            let column = page.column(series);
            let samples = self.hint.find(column, first.saturating_sub(1), last);
            if !samples.is_empty() {
                let start = self.times.len();
                self.times.extend(samples.clone().map(|at| shared.time_ms(column.time(at))));
                self.values.extend(samples.map(|at| column.value(at)));
                let labels_number = column.labels_number();
                self.copies.push(Copied { labels_number, samples: start..self.times.len() });
            }
        }
        if let Some(take) = take_rising {
            take(&Rising { part, page: &page, series: &self.rising });
        }
        let scanned = 2 * self.rising.iter().map(Range::len).sum::<usize>() + self.times.len();
        part.query.record(|stats| stats.records_scanned += scanned as u64);
        true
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
            labels: self.part.labels(*labels_number),
            labels_number: *labels_number,
            never_falls: never_falls(values),
            times: &self.times[samples.clone()],
            values,
            skipped: &[],
            histogram_times: &[],
            histograms: &[],
            others: &[],
            is_pair: false,
        }
    }
}
