//! Splits matched series into parts of bounded size, and reads each into a batch.

use std::{ops::Range, sync::Arc};

use treering_core::{Charge, LabelsRef, Result, Weigh};

use super::{
    Room,
    join::{Hit, Joined},
    plan::{Page, Plan, waves},
    replicas::{self, Point},
    source::Source,
};
use crate::{
    Histogram,
    codec::{Value, damaged},
    histogram::Flat,
    id::Id,
    is_stale,
    samples::{Gather, Millis, Samples, Wanted},
    segment::{Scan, Segment},
};

/// Small enough to stay near the processor's cache and to give every core a part.
const MIN_PART_WEIGHT: f64 = (64 << 10) as f64;
/// A part opens at least one block of every segment. It takes this many times their weight, so
/// that most of what it opens is its own.
const BLOCKS_PER_PART: f64 = 3.0;
/// This many of the largest parts fit in a query's memory, so the 16 that a task reads at once take
/// a quarter of it.
const PARTS_IN_MEMORY: u64 = 64;
/// A time and a value.
const BYTES_PER_WEIGHT: usize = 16;
/// What a part spends on a hit beside its labels and samples.
const BYTES_PER_HIT: usize = 160;
/// Up to this much is fetched once for all the parts of a slice, which would else repeat requests.
const PREFETCH_BYTES: u64 = 32 << 20;

/// Some series, not yet fetched or decoded.
pub struct Part {
    plan: Arc<Plan>,
    joined: Arc<Joined>,
    hits: Range<usize>,
    _room: Arc<Room>,
}

/// Cuts the series of a pass into parts, which hold `room` until the last is read.
pub(super) async fn parts(plan: Arc<Plan>, joined: Joined, room: Arc<Room>) -> Result<Vec<Part>> {
    let ids = plan.ids_by_source(sources_and_ids(&joined.hits), |index| index as u64);
    let (weights, opened) = estimate_weights(&plan, &ids);
    let most_bytes = plan.share_bytes(PARTS_IN_MEMORY);
    // Epochs and replicas number their series differently, so the parts of a slice in which those
    // are common open many of the same blocks. Larger parts do that less often.
    let is_mixed = Joined::series(&joined.hits).count() < joined.hits.len() * 7 / 8;
    let wished = if is_mixed { f64::MAX } else { MIN_PART_WEIGHT.max(BLOCKS_PER_PART * opened) };
    // The largest part sets the latency, so they are made equal.
    let total: f64 = weights.iter().sum();
    let budget = total / (total / wished).round().max(1.0);

    let joined = Arc::new(joined);
    let (mut parts, mut start, mut end, mut weight, mut bytes) = (Vec::new(), 0, 0, 0.0, 0);
    for series in Joined::series(&joined.hits) {
        let place = &joined.blocks[series[0].block as usize].0;
        bytes += place.decoded_bytes() / place.block.series.max(1) as usize;
        let own: f64 = weights[end..end + series.len()].iter().sum();
        // Samples are held twice while they are gathered.
        bytes += series.len() * BYTES_PER_HIT + 2 * BYTES_PER_WEIGHT * own as usize;
        weight += own;
        end += series.len();
        if weight >= budget || bytes >= most_bytes || end == joined.hits.len() {
            if weight > 0.0 {
                let (plan, joined, _room) = (plan.clone(), joined.clone(), room.clone());
                parts.push(Part { plan, joined, hits: start..end, _room });
            }
            (start, weight, bytes) = (end, 0.0, 0);
        }
    }
    if parts.len() > 1 {
        let floats = scan(&plan, &ids, |source| &source.floats).prefetch(PREFETCH_BYTES);
        let histograms = scan(&plan, &ids, |source| &source.histograms).prefetch(PREFETCH_BYTES);
        futures::try_join!(floats, histograms)?;
    }
    Ok(parts)
}

fn scan<'a>(
    plan: &'a Plan,
    ids: &'a [Vec<(u64, u64)>],
    segments: fn(&Source) -> &Vec<Segment>,
) -> Scan<'a> {
    let mut scan = Scan::default();
    for (source, ids) in plan.sources.iter().zip(ids) {
        scan.add(segments(source), Wanted::Listed(ids), source.window);
    }
    scan
}

fn sources_and_ids(hits: &[Hit]) -> impl Iterator<Item = (u32, u64)> {
    hits.iter().map(|hit| (hit.source, hit.id))
}

/// Guesses each hit's weight from the blocks that may hold it, which is 0 only if there are none.
/// Also sums the weight of the largest such block of each segment.
fn estimate_weights(plan: &Plan, ids: &[Vec<(u64, u64)>]) -> (Vec<f64>, f64) {
    let (mut weights, mut opened) = (vec![0.0; ids.iter().map(Vec::len).sum()], 0.0);
    let length = |first: i64, last: i64| last as f64 - first as f64 + 1.0;
    for (Source { window, floats, histograms, unflushed, .. }, ids) in plan.sources.iter().zip(ids)
    {
        if !unflushed.is_empty() {
            ids.iter().for_each(|&(_, index)| weights[index as usize] += 10.0);
        }
        for segment in floats.iter().chain(histograms) {
            let mut largest = 0;
            for (block, wanted) in segment.blocks(Wanted::Listed(ids), *window) {
                let (Wanted::Listed(wanted), time) = (wanted, block.time) else { continue };
                let share = length(time.first.max(window.first), time.last.min(window.last))
                    / length(time.first, time.last);
                let each = 1.0 + share * f64::from(block.weight) / f64::from(block.series.max(1));
                wanted.iter().for_each(|&(_, index)| weights[index as usize] += each);
                largest = largest.max(block.weight);
            }
            opened += f64::from(largest);
        }
    }
    (weights, opened)
}

impl Part {
    pub async fn read(self) -> Result<SeriesBatch> {
        let (plan, hits) = (&*self.plan, &self.joined.hits[self.hits.clone()]);
        // A slot is one replica of one series.
        let replica = |hit: &Hit| (hit.series, hit.replica);
        let mut slots = Vec::with_capacity(hits.len());
        for (slot, members) in (0u64..).zip(hits.chunk_by(|a, b| replica(a) == replica(b))) {
            slots.extend(members.iter().map(|_| slot));
        }
        let ids = plan.ids_by_source(sources_and_ids(hits), |index| slots[index]);

        let mut charge = Charge::new(&plan.query);
        charge.add(hits.len() * BYTES_PER_HIT)?;
        let (mut floats, mut flat) = (Gather::new(Millis::ALL), Gather::new(Millis::ALL));
        unflushed(plan, &ids, &mut floats, &mut flat);
        let floats = gather(scan(plan, &ids, |s| &s.floats), floats, plan, &mut charge).await?;
        let flat = gather(scan(plan, &ids, |s| &s.histograms), flat, plan, &mut charge).await?;
        let scanned = floats.times.len() + flat.times.len();
        plan.query.record(|stats| stats.records_scanned += scanned as u64);

        let mut spans = vec![Spans::default(); slots.last().map_or(0, |last| *last as usize + 1)];
        (floats.ids.iter().enumerate())
            .for_each(|(i, &s)| spans[s as usize].floats = floats.span(i));
        (flat.ids.iter().enumerate())
            .for_each(|(i, &s)| spans[s as usize].histograms = flat.span(i));
        let histograms = flat.values.iter().map(|flat| Histogram::from_flat(flat));
        let mut batch = SeriesBatch {
            labels: String::new(),
            series: Vec::with_capacity(spans.len()),
            times: floats.times,
            values: floats.values,
            histograms: histograms
                .collect::<Option<_>>()
                .ok_or_else(|| damaged("a bad histogram"))?,
            histogram_times: flat.times,
            charge,
        };
        let (mut slots, mut unlabelled) = (slots.as_slice(), Vec::with_capacity(spans.len()));
        for series in Joined::series(hits) {
            let replicas = slots[0] as usize..=slots[series.len() - 1] as usize;
            slots = &slots[series.len()..];
            if batch.push(&spans[replicas], plan.shown)? {
                // Parts follow the order of first hits, so theirs lie in the fewest blocks.
                let first = series.iter().min_by_key(|hit| hit.block).unwrap_or(&series[0]);
                let position = unlabelled.len() as u32;
                unlabelled.push(Unlabelled { block: first.block, row: first.row, position });
            }
        }
        self.label(&mut batch, unlabelled).await?;
        Ok(batch)
    }

    /// Copies the series' labels, from pages that were kept or are decoded again.
    async fn label(&self, batch: &mut SeriesBatch, mut all: Vec<Unlabelled>) -> Result<()> {
        all.sort_by_key(|series| series.block);
        let (mut places, mut waiting) = (Vec::new(), Vec::new());
        for series in all.chunk_by(|a, b| a.block == b.block) {
            match &self.joined.blocks[series[0].block as usize] {
                (_, Some(page)) => batch.label(page, series)?,
                (place, None) => {
                    places.push(*place);
                    waiting.push(series);
                }
            }
        }
        let mut waiting = waiting.into_iter();
        for wave in waves(&places, self.plan.share_bytes(PARTS_IN_MEMORY)) {
            let (pages, mut charge) = (self.plan.pages(wave).await?, Charge::new(&self.plan.query));
            charge.add(pages.iter().map(|page| page.dictionary.weight_bytes()).sum())?;
            pages.iter().zip(&mut waiting).try_for_each(|(page, own)| batch.label(page, own))?;
        }
        Ok(())
    }
}

/// Where the labels of the series at some position in a batch lie.
struct Unlabelled {
    block: u32,
    row: u32,
    position: u32,
}

/// Gathers the unflushed samples of each source's ids.
pub(super) fn unflushed(
    plan: &Plan,
    ids: &[Vec<(u64, u64)>],
    floats: &mut Gather<f64>,
    flat: &mut Gather<Flat>,
) {
    for (Source { unflushed, window, .. }, ids) in plan.sources.iter().zip(ids) {
        let mut reader = unflushed.reader();
        for (at, &(id, slot)) in ids.iter().enumerate() {
            if at % 64 == 0 {
                reader.warm(ids[at..].iter().take(64).map(|own| Id::from_format1(own.0)));
            }
            reader.floats(Id::from_format1(id), *window, &mut floats.times, &mut floats.values);
            floats.close(slot);
            if unflushed.has_histograms() {
                reader.histograms(Id::from_format1(id), *window, &mut flat.times, &mut flat.values);
                flat.close(slot);
            }
        }
    }
}

async fn gather<V: Value>(
    scan: Scan<'_>,
    mut gather: Gather<V>,
    plan: &Plan,
    charge: &mut Charge,
) -> Result<Samples<V>> {
    let mut charged = gather.values.len();
    charge.add(V::weight(&gather.values) * BYTES_PER_WEIGHT)?;
    scan.run(&mut gather, |gather| {
        let added = &gather.values[std::mem::replace(&mut charged, gather.values.len())..];
        charge.add(V::weight(added) * BYTES_PER_WEIGHT)
    })
    .await?;
    // Joining the pieces makes a second copy for a moment.
    let mut copy = Charge::new(&plan.query);
    copy.add(V::weight(&gather.values) * BYTES_PER_WEIGHT)?;
    Ok(gather.finish())
}

#[derive(Clone, Default)]
struct Spans {
    floats: Range<usize>,
    histograms: Range<usize>,
}

impl Spans {
    fn is_empty(&self) -> bool {
        self.floats.is_empty() && self.histograms.is_empty()
    }
}

/// Whole series, in no order. Each has a sample in the range.
pub struct SeriesBatch {
    labels: String,
    series: Vec<(Range<usize>, Spans)>,
    times: Vec<i64>,
    values: Vec<f64>,
    histogram_times: Vec<i64>,
    histograms: Vec<Histogram>,
    charge: Charge,
}

/// Times are rising milliseconds, and none is in both lists. Stale markers are included.
#[derive(Clone, Debug)]
pub struct Series<'a> {
    pub labels: LabelsRef<'a>,
    pub times: &'a [i64],
    pub values: &'a [f64],
    pub histogram_times: &'a [i64],
    pub histograms: &'a [Histogram],
}

impl SeriesBatch {
    pub fn len(&self) -> usize {
        self.series.len()
    }

    pub fn is_empty(&self) -> bool {
        self.series.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Series<'_>> {
        self.series.iter().map(|(labels, spans)| Series {
            labels: LabelsRef::from_packed(&self.labels[labels.clone()]),
            times: &self.times[spans.floats.clone()],
            values: &self.values[spans.floats.clone()],
            histogram_times: &self.histogram_times[spans.histograms.clone()],
            histograms: &self.histograms[spans.histograms.clone()],
        })
    }

    /// Adds a series, as yet without labels, if it has a sample to show.
    fn push(&mut self, replicas: &[Spans], shown: Millis) -> Result<bool> {
        let mut filled = replicas.iter().filter(|spans| !spans.is_empty());
        let Spans { floats, histograms } = match (filled.next(), filled.next()) {
            (None, _) => return Ok(false),
            (Some(only), None) => only.clone(),
            _ => self.merge(replicas)?,
        };
        let clip = |times: &[i64], span: Range<usize>| {
            let kept = shown.among(&times[span.clone()]);
            span.start + kept.start..span.start + kept.end
        };
        let spans = Spans {
            floats: clip(&self.times, floats),
            histograms: clip(&self.histogram_times, histograms),
        };
        let is_shown = !spans.is_empty();
        self.series.extend(is_shown.then_some((0..0, spans)));
        Ok(is_shown)
    }

    fn label(&mut self, page: &Page, series: &[Unlabelled]) -> Result<()> {
        let capacity = self.labels.capacity();
        for &Unlabelled { row, position, .. } in series {
            let start = self.labels.len();
            page.append_labels(row, &mut self.labels);
            self.series[position as usize].0 = start..self.labels.len();
        }
        self.charge.add(self.labels.capacity() - capacity)
    }

    /// Appends the one series that several replicas make.
    fn merge(&mut self, replicas: &[Spans]) -> Result<Spans> {
        let points = |spans: &Spans| {
            let floats = spans.floats.clone().map(|index| {
                let (time_ms, value) = (self.times[index], self.values[index]);
                Point { time_ms, value, is_stale: is_stale(value), is_histogram: false, index }
            });
            let histograms = spans.histograms.clone().map(|index| {
                let (time_ms, histogram) = (self.histogram_times[index], &self.histograms[index]);
                let (value, is_stale) = (histogram.count, histogram.is_stale());
                Point { time_ms, value, is_stale, is_histogram: true, index }
            });
            let mut points: Vec<_> = floats.chain(histograms).collect();
            points.sort_by_key(|point| point.time_ms);
            points
        };
        let replicas: Vec<_> = replicas.iter().map(points).collect();
        let starts = (self.times.len(), self.histograms.len());
        for Point { time_ms, is_histogram, index, .. } in replicas::merge(&replicas) {
            if is_histogram {
                self.histogram_times.push(time_ms);
                self.histograms.extend_from_within(index..=index);
            } else {
                self.times.push(time_ms);
                self.values.push(self.values[index]);
            }
        }
        let buckets = |h: &Histogram| h.positive_buckets.len() + h.negative_buckets.len();
        let added = self.histograms[starts.1..].iter();
        let bytes: usize = added.map(|h| size_of::<Histogram>() + 8 * buckets(h)).sum();
        self.charge.add(bytes + (self.times.len() - starts.0) * BYTES_PER_WEIGHT)?;
        Ok(Spans {
            floats: starts.0..self.times.len(),
            histograms: starts.1..self.histograms.len(),
        })
    }
}
