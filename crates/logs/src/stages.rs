//! Cuts a read into stages, each of which holds the indexes of a few files, and a stage into units.

use std::{cmp::Reverse, collections::VecDeque, sync::Arc};

use futures::TryStreamExt;
use hashbrown::HashMap;
use treering_core::{Charge, Labels, Result, TimeRange, Timestamp, budget::give_way};
use treering_engine::Shard;
use treering_files::Weigh;

use crate::{
    Order, Scan, Select, Totals, Unit,
    overlap::{StreamNumbers, find_rivals},
    piece::Piece,
    scan::Context,
    summing::Summed,
    survey::{Candidate, Found, Loading, Place, Survey},
    totals::{CELL_MINUTES, MINUTE_NANOS},
};

const UNIT_BLOCKS: usize = 16;
/// A stage's indexes are shared with the cache, so only one that holds more is charged for them.
const FREE_INDEX_BYTES: usize = 16 << 20;
/// A stage takes no further file once its indexes have this size, or this share of the query's memory.
const STAGE_BYTES: u64 = 32 << 20;
const STAGES_IN_MEMORY: u64 = 32;
const LEAST_CELLS: i64 = 24;

/// Plans a whole read at once, which holds every index of its time. [`Scans`] holds a few.
pub async fn scan(shard: &Shard, select: Select, order: Order) -> Result<Scan> {
    Scans::new(shard, select, order).await?.plan(usize::MAX).await
}

/// A read in stages of bounded memory, whose files follow one another in the read's order. Every
/// entry is in exactly one.
pub struct Scans {
    survey: Arc<Survey>,
    /// The first stage takes its heads. Any of its candidates may hold an entry's first copy.
    found: Found,
    summed: HashMap<Place, Arc<Summed>>,
    unread: VecDeque<Candidate>,
    /// About how many lines all stages have together.
    lines: Option<f64>,
    /// The pieces of those of `unread` that may have any.
    loading: Option<Loading<Vec<Piece>>>,
}

impl Scans {
    pub async fn new(shard: &Shard, select: Select, order: Order) -> Result<Self> {
        let survey = Survey::new(shard, select, order).await?;
        let found = survey.find().await?;
        let unread = found.candidates.clone().into();
        Ok(Self { survey, found, summed: HashMap::new(), unread, lines: None, loading: None })
    }

    /// Like [`Self::new`], but first offers `take` streams' lines as totals, unless the prefilter tests
    /// their text. It must test their labels itself. The lines that it accepts are in no stage.
    /// `fits` says whether it can use totals of so many nanoseconds.
    pub async fn summing(
        shard: &Shard,
        select: Select,
        fits: impl Fn(i64) -> bool,
        mut take: impl FnMut(&Labels, &[Totals<'_>]) -> Result<bool>,
    ) -> Result<Self> {
        let minutes = select.time.end.minute() - select.time.start.minute();
        let edges = [select.time.start, select.time.end];
        let mut scans = Self::new(shard, select, Order::OldestFirst).await?;
        // What the ends cut off is scanned, which is little only beside a long time.
        let fits = |&length: &i64| {
            let cuts_none = edges.iter().all(|edge| edge.0.rem_euclid(length * MINUTE_NANOS) == 1);
            fits(length * MINUTE_NANOS)
                && (length == 1 || cuts_none || length == 10 && minutes >= LEAST_CELLS * length)
        };
        if let Some(table) = CELL_MINUTES.iter().rposition(fits)
            && scans.survey.search.test.tests_only_labels()
        {
            scans.summed =
                scans.survey.sum(scans.unread.make_contiguous(), table, &mut take).await?;
            scans.unread.retain(|candidate| !candidate.partitions.is_empty());
        }
        Ok(scans)
    }

    /// The next stage, unless nothing is left that may have an entry in `time`.
    pub async fn next(&mut self, time: TimeRange) -> Result<Option<Scan>> {
        if self.found.heads.is_empty()
            && !self.unread.iter().any(|candidate| candidate.time.overlaps(time))
        {
            return Ok(None);
        }
        let share = self.survey.query.limits().memory_bytes / STAGES_IN_MEMORY;
        self.plan(share.min(STAGE_BYTES) as usize).await.map(Some)
    }

    /// The later stages have no entry from this time on.
    pub fn unread_until(&self) -> Timestamp {
        self.unread.iter().map(|candidate| candidate.time.end).max().unwrap_or(Timestamp::MIN)
    }

    /// About what share of the lines the stages so far have had.
    pub fn share_planned(&self) -> f64 {
        self.lines.map_or(0.0, |all| 1.0 - self.unread_lines() / all.max(1.0))
    }

    fn unread_lines(&self) -> f64 {
        let each = self.unread.iter().filter_map(|candidate| {
            let share =
                candidate.partitions.len() as f64 / candidate.summary.partitions.len() as f64;
            Some(self.survey.file(candidate.place)?.records as f64 * share)
        });
        each.sum()
    }

    async fn plan(&mut self, most_bytes: usize) -> Result<Scan> {
        self.lines = self.lines.or_else(|| Some(self.unread_lines()));
        let survey = &self.survey;
        let order = self.survey.search.order;
        let loading = self.loading.get_or_insert_with(|| {
            sort_in(order, self.unread.make_contiguous(), |candidate| candidate.time);
            survey.load(self.unread.clone().into(), |pieces, _| std::future::ready(Ok(pieces)))
        });
        let mut stage = Stage { charge: Charge::new(&survey.query), ..Stage::default() };
        for (place, pieces) in self.found.heads.drain(..) {
            stage.add(place, pieces, true)?;
        }
        let mut read = HashMap::new();
        while !self.unread.is_empty() && (read.is_empty() || stage.bytes < most_bytes) {
            let loaded = loading.try_next().await?;
            while let Some(Candidate { place, partitions, .. }) = self.unread.pop_front() {
                read.insert(place, partitions);
                if loaded.as_ref().is_some_and(|loaded| loaded.0 == place) {
                    break;
                }
            }
            if let Some((place, mut pieces)) = loaded {
                pieces.iter_mut().for_each(|piece| piece.summed = self.summed.get(&place).cloned());
                stage.add(place, pieces, true)?;
            }
        }
        let others = stage.neighbours(survey, &self.found.candidates, &read).await;
        let mut others = survey.load(others, |pieces, _| std::future::ready(Ok(pieces)));
        while let Some((place, pieces)) = others.try_next().await? {
            stage.add(place, pieces, false)?;
        }
        Ok(stage.into_scan(survey, std::mem::take(&mut self.found.charge)).await)
    }
}

#[derive(Default)]
struct Stage {
    /// Each with whether it is read, or is there only for the copies that it may hold.
    sources: Vec<(Place, Vec<Piece>, bool)>,
    bytes: usize,
    charge: Charge,
}

impl Stage {
    fn add(&mut self, place: Place, pieces: Vec<Piece>, is_read: bool) -> Result<()> {
        for of_source in pieces.chunk_by(Piece::shares_source) {
            let picks =
                of_source.iter().map(|piece| size_of::<Piece>() + size_of_val(&*piece.picks));
            self.bytes += of_source[0].source.index.weight_bytes() + picks.sum::<usize>();
        }
        self.sources.extend((!pieces.is_empty()).then_some((place, pieces, is_read)));
        self.charge.raise_to(self.bytes.saturating_sub(FREE_INDEX_BYTES))
    }

    /// The parts of `all`, beyond those that are `read`, that may hold earlier copies of its entries.
    async fn neighbours(
        &self,
        survey: &Survey,
        all: &[Candidate],
        read: &HashMap<Place, Vec<usize>>,
    ) -> Vec<Candidate> {
        let mut neighbours = Vec::new();
        let mut spans = None;
        for other in
            all.iter().filter(|candidate| read.get(&candidate.place) != Some(&candidate.partitions))
        {
            let later = spans.get_or_insert_with(|| self.spans(survey)).iter().filter(|span| {
                span.0.database == other.place.database
                    && span.0 > other.place
                    && span.1.overlaps(other.time)
                    && !survey.are_siblings(span.0, other.place)
            });
            let later = Vec::from_iter(later.flat_map(|span| &span.2));
            if later.is_empty() {
                continue;
            }
            let mut neighbour = other.clone();
            let mut time = TimeRange::EMPTY;
            neighbour.partitions.retain(|at| {
                read.get(&other.place).is_none_or(|partitions| !partitions.contains(at))
            });
            neighbour.keep_partitions(|services| {
                let shared = later.iter().filter(|service| {
                    services.contains(service.0) && service.1.overlaps(other.time)
                });
                shared.map(|service| time = time.hull(service.1.intersect(other.time))).count() > 0
            });
            neighbour.time = time;
            neighbours.extend((!time.is_empty()).then_some(neighbour));
            give_way().await;
        }
        neighbours
    }

    /// For each source, the times of the entries that are read of it: of all, and by service.
    fn spans(&self, survey: &Survey) -> Vec<(Place, TimeRange, HashMap<u32, TimeRange>)> {
        let each = self.sources.iter().map(|(place, pieces, _)| {
            let time = survey.time_in(place.database);
            let mut services = HashMap::new();
            for piece in pieces {
                for run in piece.runs().filter(|run| !piece.is_summed(run, time)) {
                    let service = piece.source.index.stream_of(run).id.service();
                    let span = services.entry(service).or_insert(TimeRange::EMPTY);
                    *span = span.hull(run.time());
                }
            }
            (*place, services.values().copied().fold(TimeRange::EMPTY, TimeRange::hull), services)
        });
        each.collect()
    }

    async fn into_scan(mut self, survey: &Survey, unflushed: Charge) -> Scan {
        self.sources.sort_by_key(|source| source.0);
        let search = survey.search.clone();
        let order = survey.search.order;
        let query = survey.query.clone();
        let _charges = vec![self.charge, unflushed];
        let context = Arc::new(Context { query, search, _charges });
        let mut numbers = StreamNumbers::default();
        let mut units = Vec::new();
        for database in self.sources.chunk_by_mut(|a, b| a.0.database == b.0.database) {
            let time = survey.time_in(database[0].0.database);
            let mut pieces = Vec::new();
            let mut are_read = Vec::new();
            for (_, of_source, is_read) in database {
                pieces.append(of_source);
                are_read.resize(pieces.len(), *is_read);
            }
            numbers.assign(&mut pieces).await;
            find_rivals(&mut pieces, numbers.labels.len()).await;
            let mut are_read = are_read.into_iter();
            pieces.retain_mut(|piece| {
                piece.drop_summed(time);
                are_read.next() == Some(true) && !piece.picks.is_empty()
            });
            while let Some(last) = pieces.last() {
                let others = pieces.iter().rposition(|piece| !piece.shares_source(last));
                let mut of_source = pieces.split_off(others.map_or(0, |other| other + 1));
                sort_in(order, &mut of_source, Piece::time);
                let mut of_source = of_source.into_iter();
                while of_source.len() > 0 {
                    let some = of_source.by_ref().take(UNIT_BLOCKS).collect();
                    units.push(Unit::new(context.clone(), some, time));
                }
            }
        }
        sort_in(order, &mut units, Unit::time);
        Scan { streams: numbers.labels.into(), units }
    }
}

fn sort_in<T>(order: Order, items: &mut [T], time: impl Fn(&T) -> TimeRange) {
    match order {
        Order::OldestFirst => items.sort_by_cached_key(|item| time(item).start),
        Order::NewestFirst => items.sort_by_cached_key(|item| Reverse(time(item).end)),
    }
}
