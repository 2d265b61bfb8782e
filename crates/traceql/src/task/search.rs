//! A search, in two rounds. The first finds the ids of the newest matching traces, reading only
//! what the query tests. The second reads just the overall winners whole, to describe them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{KeySet, Result, Signal, TimeRange, Timestamp, wire};
use treering_engine::{
    Shard,
    results::{Match, Page},
};
use treering_files::Weigh;
use treering_traces::{Reader, TraceId};

use super::{Querier, Task, compute};
use crate::{
    engine::{Evaluations, Fold, Frame, Program, Row, Source, SpanSet, scan, trace_keys},
    syntax::{Field, Intrinsic, Stage},
    value::{Datum, STATUS_ERROR, Value},
};

/// A trace, after the start of its newest matching span. That order does not depend on how the
/// spans are stored, so neither does the answer.
type Ranked = (Timestamp, TraceId);

/// How many matching spans are read at first for each trace that is wanted.
const SPANS_PER_TRACE: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Find {
    pub(super) pipeline: Vec<Stage>,
    time: TimeRange,
    limit: usize,
    /// Whether each shard looks only for its likely share of the winners.
    is_shared: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Found {
    /// The traces found, in rising order.
    ranked: Vec<Ranked>,
    /// The shard's keys, if it stopped at its share.
    cut_short: KeySet,
}

#[derive(Serialize, Deserialize)]
pub struct Describe {
    pipeline: Vec<Stage>,
    ids: Vec<TraceId>,
    spans_per_set: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Hit {
    pub id: TraceId,
    /// The root span's service and name.
    pub root: Option<(String, String)>,
    pub start: Timestamp,
    pub duration_nanos: u64,
    pub sets: Vec<ShownSet>,
    /// Each service's spans and errors.
    pub services: BTreeMap<String, (u64, u64)>,
}

#[derive(Serialize, Deserialize)]
pub struct ShownSet {
    pub spans: Vec<ShownSpan>,
    pub matched: usize,
    pub attributes: Vec<(Arc<str>, Datum)>,
}

#[derive(Serialize, Deserialize)]
pub struct ShownSpan {
    pub id: u64,
    /// Empty unless the query reads it.
    pub name: String,
    pub start: Timestamp,
    pub duration_nanos: u64,
    pub attributes: Vec<(Arc<str>, Datum)>,
}

impl Querier {
    /// Up to `limit` traces for which the pipeline returns a span that starts within `time`.
    pub async fn find(
        &self,
        pipeline: &[Stage],
        time: TimeRange,
        limit: usize,
    ) -> Result<Vec<TraceId>> {
        let keys = trace_keys(self.query.tenant(), pipeline);
        let task = |time, is_shared| {
            Task::Find(Find { pipeline: pipeline.to_vec(), time, limit, is_shared })
        };
        let is_shared = keys == KeySet::all();
        let replies: Vec<Found> = self.scatter(keys, time, task(time, is_shared)).await?;
        let mut newest = Newest::new(limit);
        replies.iter().try_for_each(|reply| newest.add(reply.ranked.clone()))?;

        // A shard whose whole share is among the winners may have more of them.
        let may_win = |reply: &&Found| reply.ranked.first() > newest.threshold();
        let cut_short = replies.iter().filter(may_win).flat_map(|reply| reply.cut_short.ranges());
        let keys = cut_short.copied().collect();
        let time = time.intersect(newest.wanted());
        for reply in self.scatter::<Found>(keys, time, task(time, false)).await? {
            newest.add(reply.ranked)?;
        }
        Ok(newest.ranked.into_iter().rev().map(|(_, id)| id).collect())
    }

    /// The pipeline's results for these traces, the latest to start first.
    pub async fn describe(
        &self,
        pipeline: Vec<Stage>,
        ids: Vec<TraceId>,
        spans_per_set: usize,
    ) -> Result<Vec<Hit>> {
        let keys = self.keys_of(&ids);
        let task = Task::Describe(Describe { pipeline, ids, spans_per_set });
        let replies: Vec<Vec<Hit>> = self.scatter(keys, TimeRange::ALL, task).await?;
        let hits = replies.into_iter().flatten().into_grouping_map_by(|hit| hit.id);
        let hits = hits.reduce(|hit, _, other| hit.joined(other)).into_values();
        Ok(hits.sorted_by_key(|hit| Reverse((hit.start, hit.id))).collect())
    }
}

impl Hit {
    /// With another tenant's part of the same trace.
    fn joined(mut self, other: Self) -> Self {
        let start = self.start.min(other.start);
        let since_start =
            |trace: &Self| trace.start.0.abs_diff(start.0).saturating_add(trace.duration_nanos);
        let duration_nanos = since_start(&self).max(since_start(&other));
        self.sets.extend(other.sets);
        for (service, (spans, errors)) in other.services {
            let counts = self.services.entry(service).or_default();
            *counts = (counts.0 + spans, counts.1 + errors);
        }
        Self { root: self.root.or(other.root), start, duration_nanos, ..self }
    }
}

/// The best `limit` traces so far. A trace may be offered more than once.
struct Newest {
    limit: usize,
    ranked: BTreeSet<Ranked>,
    ranks: HashMap<TraceId, Timestamp>,
    /// Every offer that is no older than the worst of them.
    offers: BTreeSet<Ranked>,
}

impl Newest {
    fn new(limit: usize) -> Self {
        Self { limit, ranked: BTreeSet::new(), ranks: HashMap::default(), offers: BTreeSet::new() }
    }

    fn threshold(&self) -> Option<&Ranked> {
        self.ranked.first().filter(|_| self.ranked.len() >= self.limit)
    }

    fn into_page(self) -> Page<Matched> {
        let complete_from = self.wanted().start;
        Page { matches: self.offers.into_iter().map(Matched).collect(), complete_from }
    }

    fn offer(&mut self, (time, id): Ranked) {
        if !self.wanted().contains(time) {
            return;
        }
        self.offers.insert((time, id));
        let rank = self.ranks.entry(id).or_insert(time);
        self.ranked.remove(&(*rank, id));
        *rank = time.max(*rank);
        self.ranked.insert((*rank, id));
        if self.ranked.len() > self.limit
            && let Some((_, worst)) = self.ranked.pop_first()
        {
            self.ranks.remove(&worst);
        }
        while self.offers.first().is_some_and(|&(oldest, _)| oldest < self.wanted().start) {
            self.offers.pop_first();
        }
    }
}

impl Fold<Vec<Ranked>> for Newest {
    fn newest_spans(&self) -> Option<usize> {
        Some(SPANS_PER_TRACE * self.limit)
    }

    fn add(&mut self, part: Vec<Ranked>) -> Result<()> {
        part.into_iter().for_each(|ranked| self.offer(ranked));
        Ok(())
    }

    fn wanted(&self) -> TimeRange {
        TimeRange::new(self.threshold().map_or(Timestamp::MIN, |&(worst, _)| worst), Timestamp::MAX)
    }
}

impl Find {
    /// Keys are hashes, so a shard's count of winners follows Poisson's law, and rarely reaches this.
    fn share(&self, keys: &KeySet) -> usize {
        let width: f64 =
            keys.ranges().iter().map(|range| (range.last.0 - range.first.0) as f64).sum();
        let mean = self.limit as f64 * width / u64::MAX as f64;
        self.limit.min((mean + 2.0 * mean.sqrt()).ceil() as usize + 1)
    }

    fn limit_in(&self, shard: &Shard) -> usize {
        if self.is_shared { self.share(&shard.keys) } else { self.limit }
    }

    /// Like [`Self::run`], but keeps what it finds. Whether a span matches must depend on no other span.
    pub async fn run_keeping(&self, shard: &Shard) -> Result<Found> {
        let limit = self.limit_in(shard);
        let search = |time| async move {
            let task = self.within(time);
            match shard.databases.helpers() {
                Some(_) => task.page_with_help(shard).await,
                None => task.page(shard).await,
            }
        };
        let reply = |found: Vec<&Matched>| self.found(found.into_iter(), shard);
        shard.newest((Signal::Traces, self.time), (&self.pipeline, limit), search, reply).await
    }

    /// Like [`Self::run`], but other nodes may search stretches of its time.
    pub async fn run_with_help(self, shard: &Shard) -> Result<Found> {
        Ok(self.found(self.page_with_help(shard).await?.matches.iter(), shard))
    }

    pub async fn run(self, shard: &Shard) -> Result<Found> {
        Ok(self.found(self.page(shard).await?.matches.iter(), shard))
    }

    fn within(&self, time: TimeRange) -> Self {
        Self { time, pipeline: self.pipeline.clone(), ..*self }
    }

    /// The reply, from some matches that rise.
    fn found<'a>(
        &self,
        matches: impl DoubleEndedIterator<Item = &'a Matched>,
        shard: &Shard,
    ) -> Found {
        let mut newest = Newest::new(self.limit_in(shard));
        matches.rev().for_each(|span| newest.offer(span.0));
        let is_cut_short = newest.limit < self.limit && newest.threshold().is_some();
        let cut_short = if is_cut_short { shard.keys.clone() } else { KeySet::default() };
        Found { ranked: newest.ranked.into_iter().collect(), cut_short }
    }

    async fn page_with_help(&self, shard: &Shard) -> Result<Page<Matched>> {
        let mut newest = Newest::new(self.limit_in(shard));
        let mut complete_from = Timestamp::MIN;
        let within = |time| wire::encode(&Task::FindPage(self.within(time)));
        let take = |reply: Bytes| {
            let piece: Page<Matched> = wire::decode(&reply)?;
            complete_from = complete_from.max(piece.complete_from);
            piece.matches.into_iter().for_each(|span| newest.offer(span.0));
            Ok(newest.threshold().is_some())
        };
        shard.search((self.time, true), compute, within, take).await?;
        let page = newest.into_page();
        Ok(Page { complete_from: page.complete_from.max(complete_from), ..page })
    }

    pub async fn page(&self, shard: &Shard) -> Result<Page<Matched>> {
        let limit = self.limit_in(shard);
        let program = Program::matching(&self.pipeline)?;
        // A kept result may be cut at any time, so it needs a trace's older matches too.
        let spans_per_piece = if program.projection.whole_traces { 1 } else { usize::MAX };
        let digest = move |frame: &Frame, rows: Vec<Row>| {
            let pieces = rows.chunk_by(|&a, &b| frame.trace_of(a) == frame.trace_of(b));
            // A trace may stand in a batch many times, and must take only one of the places.
            let mut newest = Newest::new(limit);
            for &row in pieces.rev().flat_map(|piece| piece.iter().rev().take(spans_per_piece)) {
                let id = frame.spans.traces[frame.trace_of(row)].0;
                newest.offer((frame.spans.starts[row as usize], id));
            }
            Ok(newest.offers.into_iter().collect())
        };
        let mut newest = Newest::new(limit);
        scan(shard, program, self.time, digest, &mut newest).await?;
        Ok(newest.into_page())
    }
}

/// A matching span's start and trace.
#[derive(Clone, Serialize, Deserialize)]
pub struct Matched(Ranked);

impl Weigh for Matched {
    fn weight_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

impl Match for Matched {
    fn time(&self) -> Timestamp {
        self.0.0
    }

    fn subject(&self) -> Option<u128> {
        Some(u128::from_be_bytes(self.0.1))
    }
}

impl Describe {
    pub async fn run(self, shard: &Shard) -> Result<Vec<Hit>> {
        let mut program = Program::with_sets(&self.pipeline)?;
        let mut read = BTreeSet::new();
        self.pipeline.iter().for_each(|stage| stage.fields(&mut |field| _ = read.insert(field)));
        let projection = &mut program.projection;
        let shown = read.iter().filter(|field| is_shown_as_attribute(field));
        let describer = Describer {
            attributes: shown.map(|field| (field.key().into(), projection.bind(field))).collect(),
            name: read
                .contains(&Field::from(Intrinsic::Name))
                .then(|| projection.bind(&Intrinsic::Name.into())),
            spans_per_set: self.spans_per_set,
            root_name: projection.names_of_roots(),
            status: projection.bind(&Intrinsic::Status.into()),
            service: projection.bind(&Field::service_name()),
        };
        let reader = Reader::new(shard.clone());
        let fields = projection.fields().to_vec();
        let read = async move { Ok((reader.trace_columns(&self.ids, &fields).await?, ())) };
        let mut running = Evaluations::new(&shard.query, program);
        running.spawn(read, move |program, frame, ()| {
            let hit = |(trace, sets)| describer.hit(frame, trace, sets);
            program.sets(frame).map(hit).collect()
        });
        Ok(running.next().await?.map(|(_, hits)| hits).unwrap_or_default())
    }
}

/// The others have places of their own in a reply.
fn is_shown_as_attribute(field: &Field) -> bool {
    use Intrinsic::*;
    !matches!(
        field,
        Field::Intrinsic(
            Name | Duration | SpanId | TraceId | TraceDuration | RootName | RootService
        )
    )
}

struct Describer {
    attributes: Vec<(Arc<str>, Source)>,
    /// Only if the query reads it.
    name: Option<Source>,
    spans_per_set: usize,
    root_name: Source,
    status: Source,
    service: Source,
}

impl Describer {
    fn hit(&self, frame: &Frame, trace: usize, sets: Vec<SpanSet>) -> Result<Hit> {
        let mut services = BTreeMap::<&str, (u64, u64)>::new();
        for row in frame.rows(trace) {
            let failed =
                matches!(frame.value(self.status, frame.at(row)), Value::Status(STATUS_ERROR));
            let counts = services.entry(text(frame, self.service, row)).or_default();
            *counts = (counts.0 + 1, counts.1 + u64::from(failed));
        }
        let shown = |set: SpanSet| {
            let rows = set.rows.iter().take(self.spans_per_set);
            let spans = rows.map(|&row| self.span(frame, row)).collect::<Result<_>>()?;
            frame.hold(size_of::<ShownSet>() + set.attribute_bytes())?;
            Ok(ShownSet { spans, matched: set.rows.len(), attributes: set.attributes })
        };
        let facts = frame.facts(trace);
        let of_root = |row| [self.service, self.root_name].map(|source| text(frame, source, row));
        let root = facts.root.map(of_root);
        let names = services.keys().chain(root.iter().flatten());
        frame.hold(names.map(|name| size_of::<(String, [u64; 2])>() + name.len()).sum())?;
        Ok(Hit {
            id: frame.spans.traces[trace].0,
            root: root.map(|[service, name]| (service.into(), name.into())),
            start: frame.spans.starts[frame.rows(trace).start as usize],
            duration_nanos: facts.duration_nanos,
            sets: sets.into_iter().map(shown).collect::<Result<_>>()?,
            services: services.into_iter().map(|(name, counts)| (name.into(), counts)).collect(),
        })
    }

    fn span(&self, frame: &Frame, row: Row) -> Result<ShownSpan> {
        let mut attributes = Vec::new();
        for (key, source) in &self.attributes {
            let value = Datum::from(frame.value(*source, frame.at(row)));
            if value != Datum::Nil {
                frame.hold(key.len() + value.held_bytes())?;
                attributes.push((key.clone(), value));
            }
        }
        let name = self.name.map_or("", |name| text(frame, name, row));
        frame.hold(size_of::<ShownSpan>() + name.len())?;
        Ok(ShownSpan {
            id: frame.spans.span_ids[row as usize],
            name: name.into(),
            start: frame.spans.starts[row as usize],
            duration_nanos: frame.spans.durations_nanos[row as usize],
            attributes,
        })
    }
}

fn text<'a>(frame: &Frame<'a>, source: Source, row: Row) -> &'a str {
    if let Value::Text(text) = frame.value(source, frame.at(row)) { text } else { "" }
}
