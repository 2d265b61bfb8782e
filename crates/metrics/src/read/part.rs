//! Decodes some series of a load, one at a time, each straight into the place where it is read.

use std::{mem, ops::Range, sync::Arc};

use itertools::Itertools;
use treering_core::{Charge, Error, LabelsRef, Result};

use super::{
    join::Hit,
    load::{Load, Selected},
    revisions::{self, Revised},
    windows::Doubts,
};
use crate::{
    Histogram,
    codec::{Value, damaged, summary::Skipped},
    histogram::Flat,
    samples::{Millis, Pieces},
    segment::{Fetched, Reader},
    table,
};

/// About a millisecond of reading and evaluating samples.
const TURN_WEIGHT: usize = 128 << 10;
const SERIES_WEIGHT: usize = 32;
const WARM_AT_ONCE: usize = 64;
/// A time and a value, in lists that double as they grow.
const BYTES_PER_WEIGHT: usize = 24;
/// Each step of a query looks at every replica.
const MAX_REPLICAS: usize = 1000;

/// Some series, fetched but not decoded.
pub struct StoredPart {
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
    /// There are several, and none is less than the one before. So none is a stale marker, which is a NaN.
    pub never_falls: bool,
    /// The floats that summaries stand for, in rising time. Empty unless those were allowed.
    pub skipped: &'a [Skipped],
    pub histogram_times: &'a [i64],
    pub histograms: &'a [Histogram],
    /// The samples above are those of the first replica by name that has any. These are the others'.
    pub others: &'a [Replica],
    /// Whether it stands for an HA pair, even if only one replica has samples here.
    pub is_pair: bool,
}

/// What files and copies from other nodes have of a series, which may be nothing.
pub struct InFiles<'a> {
    pub hits: &'a [Hit],
    pub hash: [u64; 2],
    pub labels: LabelsRef<'a>,
    pub times: &'a [i64],
    pub values: &'a [f64],
    pub has_histograms: bool,
}

/// The samples of one member of an HA pair.
#[derive(Debug)]
pub struct Replica {
    times: Vec<i64>,
    values: Vec<f64>,
    skipped: Vec<Skipped>,
    histogram_times: Vec<i64>,
    histograms: Vec<Histogram>,
}

impl Series<'_> {
    /// Each replica as a series of its own, in the order of their names.
    pub fn replicas(&self) -> impl Iterator<Item = Self> {
        let first = Self { others: &[], ..self.clone() };
        let others = self.others.iter().map(
            |Replica { times, values, skipped, histogram_times, histograms }| Self {
                skipped,
                times,
                values,
                never_falls: never_falls(values),
                histogram_times,
                histograms,
                others: &[],
                ..self.clone()
            },
        );
        [first].into_iter().chain(others)
    }
}

pub struct StoredReader<'a> {
    selected: &'a Selected,
    load: Arc<Load>,
    hits: &'a [Hit],
    /// How many at the end of `hits` have not been warmed.
    unwarmed: usize,
    /// The hits of the series that was read last.
    last: &'a [Hit],
    /// Whether summaries did not do for that series.
    is_doubted: bool,
    /// The series that are read again in the next round, which decodes the times in `doubts`.
    deferred: Vec<&'a [Hit]>,
    doubts: Doubts,
    /// The series that are left of this round, last first.
    retried: Vec<&'a [Hit]>,
    /// For each source.
    readers: Vec<Readers<'a>>,
    series: Buffers,
    revised: Revised,
    histograms: Vec<Histogram>,
    others: Vec<Replica>,
    /// The emptied lists of earlier replicas, which need not grow again.
    spare: Vec<Pieces<f64>>,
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

impl StoredPart {
    pub(super) fn new(load: Arc<Load>, hits: Range<usize>) -> Self {
        Self { load, hits }
    }

    pub fn is_small(&self) -> bool {
        self.load.is_small()
    }

    /// For [`StoredReader::next_in_files`], unless replicas, rules or erasures decide what a series shows.
    pub fn read_files(&self) -> Option<StoredReader<'_>> {
        let mut reader = self.read();
        reader
            .readers
            .iter_mut()
            .flat_map(|reader| &mut reader.unflushed)
            .for_each(table::Reader::keep_to_copies);
        let Selected { plan, joined, .. } = reader.selected;
        let is_plain = reader.hits.iter().all(|hit| hit.replica == 0);
        (is_plain && !plan.has_revisions && joined.holes.is_empty()).then_some(reader)
    }

    pub fn read(&self) -> StoredReader<'_> {
        let selected = &*self.load.selected;
        StoredReader {
            selected,
            load: self.load.clone(),
            hits: &selected.joined.hits[self.hits.clone()],
            unwarmed: usize::MAX,
            deferred: Vec::new(),
            last: &[],
            is_doubted: false,
            doubts: Doubts::default(),
            retried: Vec::new(),
            readers: Readers::of(selected, &self.load),
            series: Buffers::default(),
            revised: Revised::default(),
            histograms: Vec::new(),
            others: Vec::new(),
            spare: Vec::new(),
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

impl<'a> StoredReader<'a> {
    #[inline]
    pub async fn next(&mut self) -> Result<Option<Series<'_>>> {
        loop {
            if self.turn_weight >= TURN_WEIGHT {
                self.turn_weight = 0;
                self.charge_memory()?;
                tokio::task::yield_now().await;
            }
            let Some(first) = self.hits.first() else {
                if self.deferred.is_empty() && self.retried.is_empty() {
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
            self.longest.weight = 0;
            let lists = |Replica { times, values, skipped, .. }| Pieces {
                times,
                values,
                skipped,
                overlap: false,
            };
            self.spare.extend(self.others.drain(..).map(lists));
            let is_alone = first.replica == hits[count - 1].replica;
            let has_samples =
                if is_alone { self.read(hits)? } else { Box::pin(self.read_pair(hits)).await? };
            self.last = hits;
            if mem::take(&mut self.is_doubted) {
                self.deferred.push(hits);
            } else if has_samples {
                return self.show(first.labels).map(Some);
            }
        }
    }

    /// See [`super::SeriesReader::read_again`].
    pub fn read_again(&mut self, times: Vec<Millis>) {
        self.doubts.add(times);
        self.deferred.push(self.last);
    }

    pub fn next_in_files(&mut self) -> Result<Option<InFiles<'_>>> {
        let Some(hits) = self.hits.chunk_by(|a, b| a.series == b.series).next() else {
            return Ok(None);
        };
        self.hits = &self.hits[hits.len()..];
        self.longest.weight = 0;
        self.read_stored(hits)?;
        let Buffers { floats, histograms } = &mut self.series;
        let joined = &self.selected.joined;
        floats.sort();
        Ok(Some(InFiles {
            hits,
            hash: joined.hashes[hits[0].series as usize].0,
            labels: joined.labels(hits[0].labels),
            times: &floats.times,
            values: &floats.values,
            has_histograms: !histograms.times.is_empty(),
        }))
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
        if self.retried.is_empty() {
            let load = Load::plan(&self.load.selected, &self.deferred.concat(), &self.doubts);
            self.load = load.fetch().await?;
            self.readers = Readers::of(self.selected, &self.load);
            self.retried.extend(self.deferred.drain(..).rev());
        }
        self.hits = self.retried.pop().unwrap_or_default();
        Ok(())
    }

    /// Reads each replica of a series, and says whether there is anything to show.
    async fn read_pair(&mut self, hits: &'a [Hit]) -> Result<bool> {
        let mut first = None;
        for replica in hits.chunk_by(|a, b| a.replica == b.replica) {
            if self.read(replica)? {
                if first.is_none() {
                    first = Some(mem::take(&mut self.series));
                    self.series.floats = self.spare.pop().unwrap_or_default();
                    continue;
                }
                let Buffers { floats, histograms } = &mut self.series;
                let Pieces { times, values, skipped, .. } =
                    mem::replace(floats, self.spare.pop().unwrap_or_default());
                self.others.push(Replica {
                    times,
                    values,
                    skipped,
                    histogram_times: mem::take(&mut histograms.times),
                    histograms: histograms
                        .values
                        .iter()
                        .map(|flat| unflatten(flat))
                        .try_collect()?,
                });
            }
            if self.others.len() >= MAX_REPLICAS {
                return Err(Error::Limit(format!(
                    "a series has over {MAX_REPLICAS} replicas in this time: match on its replica label to see them apart"
                )));
            } else if self.turn_weight >= TURN_WEIGHT {
                self.turn_weight = 0;
                tokio::task::yield_now().await;
            }
        }
        Ok(first.map(|first| self.series = first).is_some())
    }

    /// Reads one replica's hits, and says whether there is anything to show.
    #[inline]
    fn read(&mut self, hits: &'a [Hit]) -> Result<bool> {
        let plan = &self.selected.plan;
        self.read_replica(hits)?;
        let Buffers { floats, histograms } = &mut self.series;
        if !floats.skipped.is_empty() {
            let accepts = |skipped| plan.needs.windows.is_some_and(|all| all.accept(skipped));
            let short = floats.skipped.iter().filter(|&skipped| !accepts(skipped));
            let mut doubts = Vec::from_iter(
                short.map(|skipped| Millis { first: skipped.first_ms, last: skipped.time_ms }),
            );
            // A sample from elsewhere may lie among those that a summary skips.
            let has_holes = self.selected.joined.holes_of(hits).next().is_some();
            if has_holes || floats.overlap || !histograms.times.is_empty() {
                doubts = vec![Millis::ALL];
            }
            if !doubts.is_empty() {
                self.doubts.add(doubts);
                self.is_doubted = true;
                return Ok(false);
            }
        }
        floats.sort();
        histograms.sort();
        if plan.has_revisions {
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
        writers.sort_unstable_by_key(|of_writer| recorder(&of_writer[0]));
        for of_writer in writers {
            self.read_stored(of_writer)?;
            let Buffers { floats, histograms } = &mut self.series;
            if let Some(only) = recorder(&of_writer[0]).filter(|_| of_writer.len() == hits.len())
                && histograms.times.is_empty()
            {
                revisions::keep_newest(only, floats);
                return Ok(());
            }
            let samples = floats.times.len() + histograms.times.len();
            self.longest.grow(samples * revisions::SAMPLE_WEIGHT)?;
            self.revised.add(recorder(&of_writer[0]), floats, histograms);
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
            readers.iter_mut().zip(all).try_for_each(|(reader, blocks)| {
                reader.append(blocks, hit.id, out, |added| longest.grow(added))
            })
        }
        self.series.floats.clear();
        self.series.histograms.clear();
        for hit in hits {
            let number = hit.source as usize;
            let Buffers { floats, histograms } = &mut self.series;
            let readers = &mut self.readers[number];
            let blocks = &self.load.sources[number];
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
        if self.series.floats.skipped.is_empty() {
            for &hole in self.selected.joined.holes_of(hits) {
                self.series.floats.remove(hole);
                self.series.histograms.remove(hole);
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
            never_falls: never_falls(&floats.values),
            skipped: &floats.skipped,
            histogram_times: &histograms.times,
            histograms: &self.histograms,
            others: &self.others,
            is_pair: self.last.last().is_some_and(|hit| hit.replica > 0),
        })
    }
}

#[inline]
pub(super) fn never_falls(values: &[f64]) -> bool {
    values.array_windows().fold(values.len() > 1, |all, [before, now]| all & (before <= now))
}

fn unflatten(flat: &[f64]) -> Result<Histogram> {
    Histogram::from_flat(flat).ok_or_else(|| damaged("a bad histogram"))
}
