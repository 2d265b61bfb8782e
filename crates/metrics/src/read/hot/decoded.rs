//! Series of floats as plain lists, which readers share and which take further samples.

use std::{mem, ops::Range, sync::Arc};

use foldhash::HashMap;
use treering_core::{LabelsRef, Query};

use crate::{read::Series, samples::Millis, table::prefetch::prefetch};

/// A page is copied if it changes while a query reads it.
const PAGE_SERIES: usize = 1024;
/// A list grows, and drops its oldest, by this many samples at a time.
const SPARE_SAMPLES: usize = 8;
const SERIES_AHEAD: usize = 12;

/// The selector's series cannot be kept: they are too many, or are more than lists of floats.
pub struct Unfit;

pub struct Decoded {
    /// Earlier samples may have been dropped.
    pub from_ms: i64,
    pages: Vec<Arc<Vec<Floats>>>,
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
        let (pages, numbers, texts, last_change, list_bytes) = Default::default();
        Self { from_ms: i64::MIN, pages, numbers, texts, last_change, list_bytes }
    }
}

impl Decoded {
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
            Arc::make_mut(&mut self.pages[next / PAGE_SERIES]).push(Floats {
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
        let page = Arc::make_mut(&mut self.pages[series as usize / PAGE_SERIES]);
        let own = &mut page[series as usize % PAGE_SERIES];
        let sink = (self.from_ms, &mut self.last_change, &mut self.list_bytes);
        if own.times.last() < Some(first_ms) && times.is_sorted_by(|a, b| a < b) {
            own.append(times, values, sink);
            return Ok(());
        }
        let all_times = own.times.iter().chain(times).copied();
        let mut all = Vec::from_iter(all_times.zip(own.values.iter().chain(values).copied()));
        all.sort_by_key(|sample| sample.0);
        all.dedup_by_key(|sample| (sample.0, sample.1.to_bits()));
        let (times, values): (Vec<_>, Vec<_>) = all.into_iter().unzip();
        own.times = Arc::default();
        own.values.clear();
        own.append(&times, &values, sink);
        if times.is_sorted_by(|a, b| a < b) { Ok(()) } else { Err(Unfit) }
    }

    pub fn parts(&self, query: &Query, window: Millis) -> Vec<HotPart> {
        let part = |page| HotPart { page: Arc::clone(page), window, query: query.clone() };
        self.pages.iter().map(part).collect()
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

/// Some of the series, within a query's time.
pub struct HotPart {
    page: Arc<Vec<Floats>>,
    window: Millis,
    query: Query,
}

pub struct HotReader<'a> {
    part: &'a HotPart,
    rest: &'a [Floats],
    /// The last series' times, and those of them in the window.
    last: (&'a [i64], Range<usize>),
    scanned: usize,
}

impl HotPart {
    pub fn read(&self) -> HotReader<'_> {
        HotReader { part: self, rest: &self.page, last: (&[], 0..0), scanned: 0 }
    }
}

impl<'a> Iterator for HotReader<'a> {
    type Item = Series<'a>;

    #[inline]
    fn next(&mut self) -> Option<Series<'a>> {
        while let Some(own) = self.rest.split_off_first() {
            if !std::ptr::eq(self.last.0, &*own.times) {
                self.last = (&own.times, self.part.window.among(&own.times));
            }
            let kept = self.last.1.clone();
            if kept.is_empty() {
                continue;
            }
            // A rate of one step looks only at the first and the last.
            if let Some(Floats { values, .. }) = self.rest.get(SERIES_AHEAD) {
                values.get(kept.start).into_iter().chain(values.last()).for_each(prefetch);
            }
            self.scanned += kept.len();
            return Some(Series {
                labels: LabelsRef::from_packed(&own.labels),
                labels_number: own.labels_number,
                never_falls: kept.len() > 1 && own.last_fall_ms <= own.times[kept.start],
                times: &own.times[kept.clone()],
                values: &own.values[kept],
                skipped: &[],
                histogram_times: &[],
                histograms: &[],
                others: &[],
            });
        }
        let scanned = mem::take(&mut self.scanned) as u64;
        self.part.query.record(|stats| stats.records_scanned += scanned);
        None
    }
}
