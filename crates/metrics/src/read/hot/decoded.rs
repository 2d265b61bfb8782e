//! Series of floats as plain lists, which readers share and which take further samples.

use std::{
    mem,
    ops::Range,
    sync::{Arc, Weak},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use treering_core::{LabelsRef, Query};

use crate::{read::Series, samples::Millis, table::prefetch::prefetch};

/// A page is copied if it changes while a query reads it.
const PAGE_SERIES: usize = 1024;
/// A list grows, and drops its oldest, by this many samples at a time.
const SPARE_SAMPLES: usize = 8;
const SERIES_AHEAD: usize = 8;

/// A query takes a page's latest form only when it comes to read it. If it held them all from its
/// start, each update would copy every page, since a hot selector nearly always has a reader.
type Page = Mutex<Arc<Vec<Floats>>>;

/// The selector's series cannot be kept: they are too many, or are more than lists of floats.
pub struct Unfit;

pub struct Decoded {
    /// Earlier samples may have been dropped.
    pub from_ms: i64,
    /// No later than that, or than the window of any query that has parts.
    kept_from_ms: i64,
    windows: Mutex<Vec<Weak<Millis>>>,
    pages: Vec<Arc<Page>>,
    numbers: HashMap<[u64; 2], u32>,
    /// Each distinct text of labels, with its number.
    texts: HashMap<Arc<str>, u32>,
    /// The last change of a series' times. Its neighbours were often scraped with it, and share the result.
    last_change: Change,
    list_bytes: usize,
}

#[derive(Clone)]
struct Floats {
    labels: Arc<str>,
    labels_number: u32,
    times: Arc<[i64]>,
    /// Of the series that share their times, only the first counts them.
    times_bytes: u32,
    values: Vec<f64>,
    /// Every later value is at least the one before it.
    last_fall_ms: i64,
}

#[derive(Default)]
struct Change {
    old: Arc<[i64]>,
    dropped: usize,
    new: Arc<[i64]>,
}

impl Default for Decoded {
    fn default() -> Self {
        let from_ms = i64::MIN;
        let kept_from_ms = i64::MIN;
        Self {
            from_ms,
            kept_from_ms,
            windows: Default::default(),
            pages: Default::default(),
            numbers: Default::default(),
            texts: Default::default(),
            last_change: Default::default(),
            list_bytes: Default::default(),
        }
    }
}

impl Decoded {
    /// Lets samples before this time go, once the queries under way have read them.
    pub fn expire_before(&mut self, time_ms: i64) {
        self.from_ms = self.from_ms.max(time_ms);
        let windows = self.windows.get_mut();
        windows.retain(|window| window.strong_count() > 0);
        let starts = windows.iter().filter_map(Weak::upgrade).map(|window| window.first);
        self.kept_from_ms = starts.fold(self.from_ms, i64::min);
    }

    pub fn memory_bytes(&self) -> usize {
        self.list_bytes
            + self.numbers.len() * size_of::<Floats>()
            + (self.numbers.capacity() + self.texts.capacity()) * size_of::<([u64; 2], u64)>()
    }

    /// The number of a series, which is added if it is new.
    pub fn series(&mut self, hash: [u64; 2], labels: &str) -> u32 {
        let next = self.numbers.len();
        *self.numbers.entry(hash).or_insert_with(|| {
            if !self.texts.contains_key(labels) {
                self.list_bytes += labels.len();
                self.texts.insert(labels.into(), self.texts.len() as u32);
            }
            let (labels, &labels_number) = self.texts.get_key_value(labels).expect("it was added");
            self.pages.resize_with(next / PAGE_SERIES + 1, Arc::default);
            Arc::make_mut(&mut self.pages[next / PAGE_SERIES].lock()).push(Floats {
                labels: labels.clone(),
                labels_number,
                times: Arc::default(),
                times_bytes: 0,
                values: Vec::new(),
                last_fall_ms: i64::MIN,
            });
            next as u32
        })
    }

    /// Takes samples in any order, and repeats too. Two values at one time are left to the plain read.
    #[inline]
    pub fn add_samples(&mut self, series: u32, times: &[i64], values: &[f64]) -> Result<(), Unfit> {
        let Some(first_ms) = times.first() else { return Ok(()) };
        let mut page = self.pages[series as usize / PAGE_SERIES].lock();
        let decoded = &mut Arc::make_mut(&mut page)[series as usize % PAGE_SERIES];
        let sink = (self.kept_from_ms, &mut self.last_change, &mut self.list_bytes);
        if decoded.times.last() < Some(first_ms) && times.is_sorted_by(|a, b| a < b) {
            decoded.append(times, values, sink);
            return Ok(());
        }
        let all_times = decoded.times.iter().chain(times).copied();
        let mut all = Vec::from_iter(all_times.zip(decoded.values.iter().chain(values).copied()));
        all.sort_by_key(|sample| sample.0);
        all.dedup_by_key(|sample| (sample.0, sample.1.to_bits()));
        let (times, values): (Vec<_>, Vec<_>) = all.into_iter().unzip();
        if !times.is_sorted_by(|a, b| a < b) {
            return Err(Unfit);
        }
        decoded.times = Arc::default();
        decoded.values.clear();
        decoded.append(&times, &values, sink);
        Ok(())
    }

    /// Makes a part with at least all the samples that are decoded now.
    pub fn part(&self, query: &Query, window: Millis) -> HotPart {
        let window = Arc::new(window);
        self.windows.lock().push(Arc::downgrade(&window));
        let pages = self.pages.clone();
        let label_count = self.texts.len();
        HotPart { pages, label_count, window, query: query.clone() }
    }
}

impl Floats {
    #[inline]
    fn append(
        &mut self,
        times: &[i64],
        values: &[f64],
        (from_ms, change, bytes): (i64, &mut Change, &mut usize),
    ) {
        let is_same = Arc::ptr_eq(&change.old, &self.times)
            && change.new[change.old.len() - change.dropped..].iter().eq(times);
        if !is_same {
            let expired = self.times.iter().take_while(|&&time| time < from_ms).count();
            let dropped = expired - expired % SPARE_SAMPLES;
            let new = Arc::from_iter(self.times[dropped..].iter().chain(times).copied());
            *change = Change { old: self.times.clone(), dropped, new };
        }
        self.times = change.new.clone();
        let own_bytes = if is_same { 0 } else { size_of_val(&*self.times) };
        *bytes =
            *bytes + own_bytes - mem::replace(&mut self.times_bytes, own_bytes as u32) as usize;

        let mut before = self.values.last().copied().unwrap_or(f64::NEG_INFINITY);
        for (&time_ms, &value) in times.iter().zip(values) {
            let rises = mem::replace(&mut before, value) <= value;
            self.last_fall_ms = if rises { self.last_fall_ms } else { time_ms };
        }
        self.values.drain(..change.dropped);
        let capacity = self.values.capacity();
        if capacity < change.new.len() {
            self.values.reserve_exact(values.len() + SPARE_SAMPLES);
            *bytes += (self.values.capacity() - capacity) * size_of::<f64>();
        }
        self.values.extend_from_slice(values);
    }
}

/// All of the series, within a query's time.
pub struct HotPart {
    pages: Vec<Arc<Page>>,
    /// Above every [`Series::labels_number`].
    pub(in crate::read) label_count: usize,
    window: Arc<Millis>,
    query: Query,
}

pub struct HotReader<'a> {
    part: &'a HotPart,
    later_pages: &'a [Arc<Page>],
    page: Arc<Vec<Floats>>,
    /// The present series is the one before this in the page, and these of its samples are in the window.
    next: usize,
    kept: Range<usize>,
    /// How many of its samples are not before the window. The next has about as many.
    recent: usize,
    scanned: usize,
}

impl HotPart {
    pub fn read(&self) -> HotReader<'_> {
        HotReader {
            part: self,
            later_pages: &self.pages,
            page: Default::default(),
            next: Default::default(),
            kept: Default::default(),
            recent: Default::default(),
            scanned: Default::default(),
        }
    }
}

impl HotReader<'_> {
    /// Returns whether there is another.
    pub(in crate::read) fn turn_page(&mut self) -> bool {
        let scanned = mem::take(&mut self.scanned) as u64;
        self.part.query.record(|stats| stats.records_scanned += scanned);
        let Some(page) = self.later_pages.split_off_first() else { return false };
        self.page = page.lock().clone();
        self.next = 0;
        true
    }

    /// Goes to the page's next series that has a sample in the window, or else lets go of the page.
    #[inline]
    pub(in crate::read) fn advance(&mut self) -> bool {
        while let Some(decoded) = self.page.get(self.next) {
            self.next += 1;
            let Millis { first, last } = *self.part.window;
            let times = &*decoded.times;
            let end = times.len() - times.iter().rev().take_while(|&&time| time > last).count();
            let mut start = times.len().saturating_sub(self.recent);
            start -= times[..start].iter().rev().take_while(|&&time| time >= first).count();
            start += times[start..].iter().take_while(|&&time| time < first).count();
            // A series that began within the window says nothing of the others.
            self.recent = (times.len() - start).max(if start == 0 { self.recent } else { 0 });
            if start >= end {
                continue;
            }
            // A rate of one step looks only at the first and the last.
            if let Some(Floats { times, values, .. }) = self.page.get(self.next + SERIES_AHEAD) {
                let start = times.len().saturating_sub(self.recent);
                times.get(start).into_iter().chain(times.last()).for_each(prefetch);
                values.get(start).into_iter().chain(values.last()).for_each(prefetch);
            }
            self.kept = start..end;
            self.scanned += end - start;
            return true;
        }
        self.page = Arc::default();
        false
    }

    #[inline]
    pub(in crate::read) fn series(&self) -> Series<'_> {
        let decoded = &self.page[self.next - 1];
        let kept = self.kept.clone();
        Series {
            labels: LabelsRef::from_packed(&decoded.labels),
            labels_number: decoded.labels_number,
            never_falls: kept.len() > 1 && decoded.last_fall_ms <= decoded.times[kept.start],
            times: &decoded.times[kept.clone()],
            values: &decoded.values[kept],
            skipped: &[],
            histogram_times: &[],
            histograms: &[],
            others: &[],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_waits_has_no_page_copied_and_loses_no_sample() {
        let mut decoded = Decoded::default();
        let series = decoded.series([0; 2], "");
        let add = |decoded: &mut Decoded, times: Range<i64>| {
            for time_ms in times {
                decoded.expire_before(time_ms - 30);
                assert!(decoded.add_samples(series, &[time_ms], &[time_ms as f64]).is_ok());
            }
            Arc::as_ptr(&decoded.pages[0].lock())
        };
        let page = add(&mut decoded, 0..20);
        let part = decoded.part(&Query::guest(), Millis { first: 2, last: 19 });
        assert_eq!(add(&mut decoded, 20..100), page);
        assert!(decoded.add_samples(series, &[5], &[-1.0]).is_err());
        let mut reader = part.read();
        assert!(reader.turn_page() && reader.advance());
        assert_eq!(reader.series().values, Vec::from_iter((2..20).map(f64::from)));
        drop(reader);
        drop(part);
        add(&mut decoded, 100..101);
        assert!(decoded.pages[0].lock()[0].times.len() <= 30 + SPARE_SAMPLES);
    }
}
