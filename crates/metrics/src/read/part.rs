//! Decodes some series of a load, one at a time, each straight into the place where it is read.

use std::{mem, ops::Range, sync::Arc};

use foldhash::HashMap;
use futures::{TryStreamExt, future::BoxFuture};
use treering_core::{Charge, Key, KeyRange, LabelsRef, Result};

use super::{
    join::Hit,
    load::{Load, Selected},
    replicas::{self, Point},
    revisions::{self, Revised},
};
use crate::{
    CounterResetHint, Histogram,
    codec::{Value, damaged, summary::Skipped},
    histogram::{Flat, without_reset_hint},
    identity::series_id,
    is_stale,
    samples::Pieces,
    segment::{Fetched, Reader},
    table,
};

/// About a millisecond of reading and evaluating samples.
const TURN_WEIGHT: usize = 128 << 10;
const SERIES_WEIGHT: usize = 32;
const WARM_AT_ONCE: usize = 64;
/// A time and a value, in lists that double as they grow.
const BYTES_PER_WEIGHT: usize = 24;
/// Merging replicas holds each sample as a point, in up to three lists.
const POINT_WEIGHT: usize = 3 * size_of::<Point>() / BYTES_PER_WEIGHT;

/// Some series, fetched but not decoded.
pub struct Part {
    load: Arc<Load>,
    hits: Range<usize>,
}

/// Times are rising milliseconds, and none is in both lists. Stale markers are included.
#[derive(Clone, Debug)]
pub struct Series<'a> {
    pub labels: LabelsRef<'a>,
    /// Series of one part that have the same number have the same `labels`.
    pub labels_number: u32,
    pub times: &'a [i64],
    pub values: &'a [f64],
    /// The floats that summaries stand for, in rising time. Empty unless those were allowed.
    pub skipped: &'a [Skipped],
    pub histogram_times: &'a [i64],
    pub histograms: &'a [Histogram],
}

/// Gives whole series, in no order. Each has a sample in the range.
pub struct SeriesReader<'a> {
    selected: &'a Selected,
    load: Arc<Load>,
    hits: &'a [Hit],
    /// How many at the end of `hits` have not been warmed.
    unwarmed: usize,
    /// The series that summaries did not do for, which are read again in full.
    deferred: Vec<&'a [Hit]>,
    is_second_round: bool,
    /// The first hits of the pairs that the margin did not do for, and those that have been read again
    /// with a wide one, each with its first hit.
    slow: Vec<Hit>,
    reread: Vec<(Hit, Buffers)>,
    charge_reread: Charge,
    /// For each source.
    readers: Vec<Readers<'a>>,
    series: Buffers,
    revised: Revised,
    histograms: Vec<Histogram>,
    turn_weight: usize,
    scanned: usize,
    /// For the open blocks.
    charge: Charge,
    longest: Longest,
}

/// Charges for the longest series so far, while it is decoded.
struct Longest {
    /// Of the series that is being read, with all its replicas.
    weight: usize,
    charged_weight: usize,
    charge: Charge,
}

impl Longest {
    #[inline]
    fn grow(&mut self, weight: usize) -> Result<()> {
        self.weight += weight;
        if self.weight > self.charged_weight {
            self.charged_weight = self.weight + self.weight / 4;
            self.charge.raise_to(self.charged_weight * BYTES_PER_WEIGHT)?;
        }
        Ok(())
    }
}

struct Readers<'a> {
    floats: Vec<Reader<f64>>,
    histograms: Vec<Reader<Flat>>,
    unflushed: Option<table::Reader<'a>>,
    has_unflushed_histograms: bool,
}

#[derive(Default)]
struct Buffers {
    floats: Pieces<f64>,
    histograms: Pieces<Flat>,
}

impl Part {
    pub(super) fn new(load: Arc<Load>, hits: Range<usize>) -> Self {
        Self { load, hits }
    }

    /// Whether it is so little work that a task of its own would cost more than it could save.
    pub fn is_small(&self) -> bool {
        self.load.is_small()
    }

    pub fn read(&self) -> SeriesReader<'_> {
        let selected = &*self.load.selected;
        SeriesReader {
            selected,
            load: self.load.clone(),
            hits: &selected.joined.hits[self.hits.clone()],
            unwarmed: usize::MAX,
            deferred: Vec::new(),
            is_second_round: false,
            slow: Vec::new(),
            reread: Vec::new(),
            charge_reread: Charge::new(&selected.plan.query),
            readers: Readers::of(selected, &self.load),
            series: Buffers::default(),
            revised: Revised::default(),
            histograms: Vec::new(),
            turn_weight: 0,
            scanned: 0,
            longest: Longest {
                weight: 0,
                charged_weight: 0,
                charge: Charge::new(&selected.plan.query),
            },
            charge: Charge::new(&selected.plan.query),
        }
    }
}

impl<'a> Readers<'a> {
    fn of(selected: &'a Selected, load: &Load) -> Vec<Self> {
        let sources = selected.plan.sources.iter().zip(&load.sources);
        let readers = sources.map(|(source, blocks)| Self {
            floats: blocks.floats.iter().map(|_| Reader::default()).collect(),
            histograms: blocks.histograms.iter().map(|_| Reader::default()).collect(),
            unflushed: (!source.unflushed.is_empty()).then(|| source.unflushed.reader()),
            has_unflushed_histograms: source.unflushed.has_histograms(),
        });
        readers.collect()
    }

    fn opened_bytes(&self) -> usize {
        let floats = self.floats.iter().map(|reader| reader.opened_bytes);
        floats.chain(self.histograms.iter().map(|reader| reader.opened_bytes)).sum()
    }
}

impl<'a> SeriesReader<'a> {
    /// It yields now and then, so that its caller need not.
    pub async fn next(&mut self) -> Result<Option<Series<'_>>> {
        loop {
            if self.turn_weight >= TURN_WEIGHT {
                self.turn_weight = 0;
                self.charge_memory()?;
                tokio::task::yield_now().await;
            }
            let Some(first) = self.hits.first() else {
                if self.deferred.is_empty() {
                    if !self.slow.is_empty() {
                        self.reread_slow().await?;
                    }
                    if let Some((hit, series)) = self.reread.pop() {
                        self.series = series;
                        return self.show(hit.labels).map(Some);
                    }
                    let scanned = mem::take(&mut self.scanned) as u64;
                    self.selected.plan.query.record(|stats| stats.records_scanned += scanned);
                    return Ok(None);
                }
                Box::pin(self.take_deferred()).await?;
                continue;
            };
            if self.hits.len() <= self.unwarmed {
                self.warm();
            }
            let count = self.hits.iter().take_while(|hit| hit.series == first.series).count();
            let hits;
            (hits, self.hits) = self.hits.split_at(count);
            if self.read(hits).await? {
                return self.show(first.labels).map(Some);
            }
        }
    }

    /// Lets the cache misses of the next series' unflushed samples overlap.
    fn warm(&mut self) {
        let next = &self.hits[..self.hits.len().min(WARM_AT_ONCE)];
        self.unwarmed = self.hits.len() - next.len();
        for (source, readers) in (0..).zip(&self.readers) {
            let ids = next.iter().filter(|hit| hit.source == source).map(|hit| hit.id);
            readers.unflushed.iter().for_each(|reader| reader.warm(ids.clone()));
        }
    }

    async fn take_deferred(&mut self) -> Result<()> {
        if !mem::replace(&mut self.is_second_round, true) {
            let windows = self.selected.plan.needs.windows;
            let windows = windows.map(|own| super::Windows { fidelity: None, ..own });
            self.load =
                Load::plan(&self.load.selected, &self.deferred.concat(), windows).fetch().await?;
            self.readers = Readers::of(self.selected, &self.load);
            self.deferred.reverse();
        }
        self.hits = self.deferred.pop().unwrap_or_default();
        Ok(())
    }

    fn reread_slow(&mut self) -> BoxFuture<'_, Result<()>> {
        let (Selected { plan, joined, .. }, slow) = (self.selected, mem::take(&mut self.slow));
        let hash = |hit: &Hit| joined.hashes[hit.series as usize];
        let keys = slow.iter().map(|hit| Key(series_id(hit.id.family, hash(hit) as u32)));
        let keys = keys.map(|key| KeyRange::new(key, key)).collect();
        let slow = slow.iter().map(|hit| (hash(hit), *hit)).collect::<HashMap<_, _>>();
        Box::pin(async move {
            let mut parts = super::parts(plan.with_wide_margin(&keys).await?);
            while let Some(part) = parts.try_next().await? {
                let mut reader = part.read();
                let hashes = &reader.selected.joined.hashes;
                let own = |hit: &Hit| slow.get(hashes.get(hit.series as usize)?).copied();
                for hits in reader.hits.chunk_by(|a, b| a.series == b.series) {
                    if let Some(hit) = own(&hits[0])
                        && reader.read(hits).await?
                    {
                        self.keep(hit, mem::take(&mut reader.series))?;
                    }
                    treering_core::budget::give_way().await;
                }
                if !reader.slow.is_empty() {
                    reader.reread_slow().await?;
                }
                for (hit, series) in mem::take(&mut reader.reread) {
                    self.keep(own(&hit).expect("only these were read"), series)?;
                }
            }
            Ok(())
        })
    }

    fn keep(&mut self, hit: Hit, mut series: Buffers) -> Result<()> {
        let Buffers { floats, histograms } = &mut series;
        // The margin may have had far more samples than the range.
        floats.times.shrink_to_fit();
        floats.values.shrink_to_fit();
        histograms.values.shrink_to_fit();
        let weight = SERIES_WEIGHT + floats.times.len() + Flat::weight(&histograms.values);
        self.reread.push((hit, series));
        self.charge_reread.add(weight * BYTES_PER_WEIGHT)
    }

    /// Reads one series' hits, and says whether there is anything to show.
    #[inline]
    async fn read(&mut self, hits: &'a [Hit]) -> Result<bool> {
        let plan = &self.selected.plan;
        self.longest.weight = 0;
        let is_alone = hits[0].replica == hits[hits.len() - 1].replica;
        if is_alone {
            self.read_replica(hits)?;
        } else if !Box::pin(self.merge_replicas(hits)).await? {
            self.slow.push(hits[0]);
            return Ok(false);
        }
        let Buffers { floats, histograms } = &mut self.series;
        if !floats.skipped.is_empty() {
            // A sample from elsewhere may lie among those that a summary skips.
            let needed = plan.needs.windows.and_then(|windows| windows.fidelity);
            let falls_short = floats.skipped.iter().any(|own| Some(own.fidelity) < needed);
            if falls_short || floats.overlap || !histograms.times.is_empty() {
                self.deferred.push(hits);
                return Ok(false);
            }
        }
        floats.sort();
        histograms.sort();
        if plan.sight.margin_ms > 0 {
            let times = itertools::merge(&floats.times, &histograms.times).copied();
            if is_alone && hits[0].replica > 0 && plan.sight.doubts(times, plan.shown) {
                self.slow.push(hits[0]);
                return Ok(false);
            }
            floats.keep(plan.shown);
            histograms.keep(plan.shown);
        }
        Ok(!(floats.times.is_empty() && histograms.times.is_empty()))
    }

    #[inline]
    fn read_replica(&mut self, hits: &[Hit]) -> Result<()> {
        if hits[hits.len() - 1].recorder == 0 { self.read_stored(hits) } else { self.revise(hits) }
    }

    /// Reads a series to which a rule has written.
    #[inline(never)]
    fn revise(&mut self, hits: &[Hit]) -> Result<()> {
        let recorders = &self.selected.joined.recorders;
        let recorder = |hit: &Hit| recorders.get((hit.recorder as usize).wrapping_sub(1)).copied();
        let mut writers = Vec::from_iter(hits.chunk_by(|a, b| a.recorder == b.recorder));
        writers.sort_unstable_by_key(|own| recorder(&own[0]));
        for own in writers {
            self.read_stored(own)?;
            let Buffers { floats, histograms } = &mut self.series;
            let samples = floats.times.len() + histograms.times.len();
            self.longest.grow(samples * revisions::SAMPLE_WEIGHT)?;
            self.revised.add(recorder(&own[0]), floats, histograms);
        }
        self.revised.finish(&mut self.series.floats, &mut self.series.histograms);
        Ok(())
    }

    #[inline]
    fn read_stored(&mut self, hits: &[Hit]) -> Result<()> {
        #[inline(always)]
        fn stored<V: Value>(
            readers: &mut [Reader<V>],
            all: &[Fetched],
            hit: &Hit,
            out: &mut Pieces<V>,
            longest: &mut Longest,
        ) -> Result<()> {
            readers.iter_mut().zip(all).try_for_each(|(own, blocks)| {
                own.append(blocks, hit.id, out, |added| longest.grow(added))
            })
        }
        self.series.floats.clear();
        self.series.histograms.clear();
        for hit in hits {
            let (number, Buffers { floats, histograms }) = (hit.source as usize, &mut self.series);
            let (readers, blocks) = (&mut self.readers[number], &self.load.sources[number]);
            stored(&mut readers.floats, &blocks.floats, hit, floats, &mut self.longest)?;
            stored(
                &mut readers.histograms,
                &blocks.histograms,
                hit,
                histograms,
                &mut self.longest,
            )?;
            if let Some(unflushed) = &mut readers.unflushed {
                let source = &self.selected.plan.sources[number];
                let known = floats.times.len();
                floats.add_any(|times, out| unflushed.floats(hit.id, source.window, times, out));
                self.longest.grow(floats.times.len() - known)?;
                if readers.has_unflushed_histograms {
                    let grew = |added| self.longest.grow(added);
                    histograms.add_any(|times, out| {
                        unflushed.histograms(hit.id, source.window, (times, out), grew)
                    })?;
                }
            }
        }
        let samples = self.series.floats.times.len() + self.series.histograms.times.len();
        self.scanned += samples;
        self.turn_weight += SERIES_WEIGHT + samples + Flat::weight(&self.series.histograms.values);
        Ok(())
    }

    fn charge_memory(&mut self) -> Result<()> {
        let opened: usize = self.readers.iter().map(Readers::opened_bytes).sum();
        self.charge.raise_to(opened)
    }

    /// Makes one series of several replicas, unless that takes a wider margin.
    async fn merge_replicas(&mut self, hits: &[Hit]) -> Result<bool> {
        let (mut all, mut replicas) = (Buffers::default(), Vec::new());
        for replica in hits.chunk_by(|a, b| a.replica == b.replica) {
            self.read_replica(replica)?;
            let Buffers { floats, histograms } = &mut self.series;
            floats.sort();
            histograms.sort();
            let count = floats.times.len() + histograms.times.len();
            self.longest.grow(count * POINT_WEIGHT)?;
            let mut points = Vec::with_capacity(count);
            for (index, (&time_ms, &value)) in
                (all.floats.values.len()..).zip(floats.times.iter().zip(&floats.values))
            {
                points.push(Point {
                    time_ms,
                    value,
                    is_stale: is_stale(value),
                    is_histogram: false,
                    is_gauge: !value.is_finite(),
                    index,
                });
            }
            for (index, (&time_ms, flat)) in
                (all.histograms.values.len()..).zip(histograms.times.iter().zip(&histograms.values))
            {
                let histogram = unflatten(flat)?;
                let (value, is_stale) = (histogram.count, histogram.is_stale());
                let is_gauge =
                    histogram.counter_reset_hint == CounterResetHint::Gauge || !value.is_finite();
                points.push(Point {
                    time_ms,
                    value,
                    is_stale,
                    is_histogram: true,
                    is_gauge,
                    index,
                });
            }
            points.sort_by_key(|point| point.time_ms);
            // Only a replica's rank matters if it has no sample here.
            if !points.is_empty() || replicas.is_empty() {
                replicas.push(points);
            }
            all.floats.values.append(&mut floats.values);
            all.histograms.values.append(&mut histograms.values);
            // So that no replica's first sample follows another's last.
            all.histograms.values.push(Flat::default());
            if self.turn_weight >= TURN_WEIGHT {
                self.turn_weight = 0;
                tokio::task::yield_now().await;
            }
        }
        let Buffers { floats, histograms } = &mut self.series;
        floats.clear();
        histograms.clear();
        let plan = &self.selected.plan;
        let is_counter = self.selected.joined.counters.contains(&hits[0].series);
        let merged = replicas::merge(&replicas, plan.sight, is_counter).await?;
        if merged.doubtful_ms.iter().any(|&time_ms| plan.shown.contains(time_ms)) {
            return Ok(false);
        }
        let mut last: Option<usize> = None;
        for Point { time_ms, is_histogram, index, .. } in merged.points {
            if is_histogram {
                // A hint speaks of the sample before it in its own replica.
                let follows = last.replace(index).is_none_or(|last| last + 1 == index);
                let flat = &all.histograms.values[index];
                histograms.times.push(time_ms);
                histograms.values.push(if follows {
                    flat.clone()
                } else {
                    without_reset_hint(flat)
                });
            } else {
                floats.times.push(time_ms);
                floats.values.push(all.floats.values[index]);
            }
        }
        Ok(true)
    }

    #[inline]
    fn show(&mut self, labels_number: u32) -> Result<Series<'_>> {
        let Buffers { floats, histograms } = &self.series;
        self.histograms.clear();
        for flat in &histograms.values {
            self.histograms.push(unflatten(flat)?);
        }
        Ok(Series {
            labels: self.selected.joined.labels(labels_number),
            labels_number,
            times: &floats.times,
            values: &floats.values,
            skipped: &floats.skipped,
            histogram_times: &histograms.times,
            histograms: &self.histograms,
        })
    }
}

fn unflatten(flat: &[f64]) -> Result<Histogram> {
    Histogram::from_flat(flat).ok_or_else(|| damaged("a bad histogram"))
}
