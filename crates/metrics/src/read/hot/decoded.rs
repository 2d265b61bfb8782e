//! A selector's series of floats, which readers share while they take further samples.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use treering_core::Query;

use super::{
    page::{Offset, PAGE_SERIES, Page, Unfit},
    reader::HotPart,
};
use crate::samples::Millis;

/// Each update trims one of this many shares of the pages, so none holds its queries up for long.
const UPDATES_TO_TRIM_ALL: usize = 64;

/// What queries read while a view is updated. Its lists only grow.
pub struct Shared {
    /// The time that the pages' offsets count from.
    base_ms: i64,
    pub pages: boxcar::Vec<RwLock<Page>>,
    /// Each distinct text of labels, by its number.
    pub texts: boxcar::Vec<Arc<str>>,
}

impl Shared {
    /// A time as an offset, or the nearest that there is.
    #[inline(always)]
    pub fn offset(&self, time_ms: i64) -> Offset {
        time_ms.saturating_sub(self.base_ms).clamp(Offset::MIN.into(), Offset::MAX.into()) as Offset
    }

    #[inline(always)]
    pub fn time_ms(&self, offset: Offset) -> i64 {
        self.base_ms + i64::from(offset)
    }
}

pub struct Decoded {
    /// Earlier samples may have been dropped.
    pub from_ms: i64,
    /// No later than that, or than the window of any query that has parts.
    kept_from_ms: i64,
    windows: Mutex<Vec<Weak<Millis>>>,
    shared: Arc<Shared>,
    /// Each series' number, by its hash.
    numbers: HashMap<[u64; 2], u32>,
    text_numbers: HashMap<Arc<str>, u32>,
    /// For each page, how many series had no sample when it was last trimmed.
    ended: Vec<usize>,
    /// The pages that have yet to be trimmed in this round.
    untrimmed: Range<usize>,
    /// Of the pages and the texts.
    shared_bytes: usize,
    gained: Vec<(Offset, f64)>,
}

impl Decoded {
    /// Series without samples, which will have none before `from_ms`.
    pub fn new(from_ms: i64) -> Self {
        let shared =
            Shared { base_ms: from_ms, pages: boxcar::Vec::new(), texts: boxcar::Vec::new() };
        Self {
            from_ms,
            kept_from_ms: from_ms,
            windows: Mutex::default(),
            shared: Arc::new(shared),
            numbers: HashMap::default(),
            text_numbers: HashMap::default(),
            ended: Vec::new(),
            untrimmed: 0..0,
            shared_bytes: 0,
            gained: Vec::new(),
        }
    }

    /// Lets samples before this time go, once the queries under way have read them.
    pub fn expire_before(&mut self, time_ms: i64) {
        self.from_ms = self.from_ms.max(time_ms);
        let windows = self.windows.get_mut();
        windows.retain(|window| window.strong_count() > 0);
        let starts = windows.iter().filter_map(Weak::upgrade).map(|window| window.first);
        self.kept_from_ms = starts.fold(self.from_ms, i64::min);

        let kept_from = self.shared.offset(self.kept_from_ms);
        if self.untrimmed.is_empty() {
            self.untrimmed = 0..self.ended.len();
        }
        for _ in 0..self.ended.len().div_ceil(UPDATES_TO_TRIM_ALL) {
            let Some(page) = self.untrimmed.next() else { break };
            self.ended[page] = self.change_page(page, |page| page.trim(kept_from));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let entries = self.numbers.capacity() + self.text_numbers.capacity();
        self.shared_bytes + entries * size_of::<([u64; 2], u64)>()
    }

    pub fn series_count(&self) -> usize {
        self.numbers.len()
    }

    /// About how many series have no sample left.
    pub fn ended_count(&self) -> usize {
        self.ended.iter().sum()
    }

    #[inline]
    fn change_page<T>(&mut self, number: usize, change: impl FnOnce(&mut Page) -> T) -> T {
        let mut page = self.shared.pages[number].write();
        self.shared_bytes -= page.memory_bytes();
        let outcome = change(&mut page);
        self.shared_bytes += page.memory_bytes();
        outcome
    }

    /// The number of a series, which is added if it is new.
    pub fn series(&mut self, hash: [u64; 2], labels: &str) -> u32 {
        let next = self.numbers.len() as u32;
        let number = *self.numbers.entry(hash).or_insert(next);
        if number == next {
            let labels_number = self.text_numbers.get(labels).copied().unwrap_or_else(|| {
                let text = Arc::<str>::from(labels);
                self.shared_bytes += labels.len() + 2 * size_of_val(&text);
                let labels_number = self.shared.texts.push(text.clone()) as u32;
                self.text_numbers.insert(text, labels_number);
                labels_number
            });
            let page = number as usize / PAGE_SERIES;
            if page == self.ended.len() {
                self.shared.pages.push(RwLock::default());
                self.ended.push(0);
            }
            self.change_page(page, |page| page.add_series(labels_number));
        }
        number
    }

    /// Takes samples in any order, and repeats too.
    #[inline]
    pub fn add_samples(&mut self, series: u32, times: &[i64], values: &[f64]) -> Result<(), Unfit> {
        let mut gained = std::mem::take(&mut self.gained);
        gained.clear();
        for (&time_ms, &value) in times.iter().zip(values) {
            let offset = self.shared.offset(time_ms);
            if offset == Offset::MAX {
                return Err(Unfit);
            } else if time_ms >= self.kept_from_ms {
                gained.push((offset, value));
            }
        }
        let kept_from = self.shared.offset(self.kept_from_ms);
        let series = series as usize;
        let outcome = self.change_page(series / PAGE_SERIES, |page| {
            page.add_samples(series % PAGE_SERIES, &gained, kept_from)
        });
        self.gained = gained;
        outcome
    }

    /// The part has at least all that this has now.
    pub fn part(&self, query: &Query, window: Millis) -> HotPart {
        let window = Arc::new(window);
        self.windows.lock().push(Arc::downgrade(&window));
        HotPart {
            shared: self.shared.clone(),
            series_count: self.numbers.len(),
            label_count: self.text_numbers.len(),
            window,
            query: query.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_waits_loses_no_sample_and_then_lets_them_go() {
        let mut decoded = Decoded::new(-30);
        let series = decoded.series([0; 2], "");
        let add = |decoded: &mut Decoded, times: Range<i64>| {
            for time_ms in times {
                decoded.expire_before(time_ms - 30);
                assert!(decoded.add_samples(series, &[time_ms], &[time_ms as f64]).is_ok());
            }
        };
        add(&mut decoded, 0..20);
        let part = decoded.part(&Query::guest(), Millis { first: 2, last: 19 });
        add(&mut decoded, 20..100);
        assert!(decoded.add_samples(series, &[5], &[-1.0]).is_err());
        let mut reader = part.read();
        assert!(reader.turn_page(None) && reader.advance());
        assert_eq!(reader.series().values, Vec::from_iter((2..20).map(f64::from)));
        drop(reader);
        drop(part);
        add(&mut decoded, 100..101);
        assert_eq!(decoded.shared.pages[0].read().column(0).len(), 31);
    }
}
