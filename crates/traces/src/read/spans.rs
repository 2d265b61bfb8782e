//! Search results as columns. This is where repeats between files, and the head, are dropped.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use treering_core::{Charge, Key, Query, Result, Timestamp, budget};
use treering_files::Weigh;

use super::{Hits, hits::Keys};
use crate::{
    Column, Field, TraceId,
    column::NO_VALUE,
    identity::sort_and_drop_repeats,
    rows::Rows,
    source::{Frame, Trace, duration_nanos},
    values::Interner,
};

/// A result's row, and what it takes to sort one.
const ROW_BYTES: usize = 64;

/// Spans without repeats, as columns, grouped by trace. Within one they are ordered by start,
/// span id and content. They count against their query's memory while they live.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Spans {
    /// Each trace and its rows. Unless whole traces were asked for, one may stand more than once.
    pub traces: Vec<(TraceId, Range<usize>)>,
    /// Big-endian, so `{:016x}` prints one.
    pub span_ids: Vec<u64>,
    /// 0 where there is no parent.
    pub parent_ids: Vec<u64>,
    pub starts: Vec<Timestamp>,
    /// End minus start, or 0 if that is negative.
    pub durations_nanos: Vec<u64>,
    /// One for each field that was asked for. Each value stands once in it.
    pub columns: Vec<Column>,
    #[serde(skip)]
    pub counts: Option<std::sync::Arc<crate::SpanCounts>>,
    #[serde(skip)]
    charge: Charge,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Pick {
    start: i64,
    span_id: u64,
    source: u32,
    row: u32,
}

impl Pick {
    fn ties_with(&self, other: &Self) -> bool {
        (self.start, self.span_id) == (other.start, other.span_id)
    }
}

type Traces = Vec<(TraceId, Range<usize>)>;

impl Spans {
    pub(crate) fn charged(mut self, query: &Query) -> Result<Self> {
        self.charge = Charge::new(query);
        let counts = self.counts.as_ref().map_or(0, |counts| counts.memory_bytes());
        self.charge.add(ROW_BYTES * self.starts.len() + counts).map(|()| self)
    }

    /// The spans of sources that are whole.
    pub(crate) async fn collect(query: &Query, all: &[Hits], fields: &[Field]) -> Result<Self> {
        if may_have_ties(all) {
            return Self::arrange(query, all, Order::of(query, all, Grouping::ByTrace)?, fields)
                .await;
        }
        Self::concatenate(query, all, fields).await
    }

    /// The traces' pieces as they lie in their sources. No two spans may tie.
    pub(super) async fn concatenate(query: &Query, all: &[Hits], fields: &[Field]) -> Result<Self> {
        Ok(Self::concatenate_noting_rows(query, all, fields).await?.0)
    }

    /// Also gives each source's rows in their order here. Spans that tie are all kept.
    pub(super) async fn concatenate_noting_rows(
        query: &Query,
        all: &[Hits],
        fields: &[Field],
    ) -> Result<(Self, Vec<Vec<u32>>)> {
        let count = all.iter().map(|hits| hits.rows.len()).sum();
        let mut charge = Charge::new(query);
        charge.add(ROW_BYTES * count)?;
        let mut spans = Self {
            span_ids: Vec::with_capacity(count),
            parent_ids: Vec::with_capacity(count),
            starts: Vec::with_capacity(count),
            durations_nanos: Vec::with_capacity(count),
            charge,
            ..Self::default()
        };
        // For each source, its first span's position, and its rows in their order here.
        let mut placed = Vec::with_capacity(all.len());
        for Hits { source, rows } in all {
            let frame = source.frame();
            let first = spans.starts.len();
            let mut ordered = Vec::with_capacity(rows.len());
            for (trace, piece) in trace_pieces(frame, rows) {
                let start = ordered.len();
                ordered.extend_from_slice(piece);
                ordered[start..]
                    .sort_unstable_by_key(|&row| (frame.starts[row as usize], frame.id(row)));
                spans.traces.push((trace.id, first + start..first + ordered.len()));
            }
            let rows = ordered;
            let each = || rows.iter().map(|&row| row as usize);
            spans.span_ids.extend(rows.iter().map(|&row| frame.id(row)));
            spans.parent_ids.extend(each().map(|row| frame.parent_id(row)));
            spans.starts.extend(each().map(|row| Timestamp(frame.starts[row])));
            spans
                .durations_nanos
                .extend(each().map(|row| duration_nanos(frame.starts[row], frame.ends[row])));
            placed.push((first as u32, rows));
        }
        for field in fields {
            let moves = |source: usize| {
                let (first, rows) = &placed[source];
                rows.iter().copied().zip(*first..)
            };
            spans.columns.push(project(all, moves, count, field, &mut spans.charge)?);
            budget::give_way().await;
        }
        Ok((spans, placed.into_iter().map(|(_, rows)| rows).collect()))
    }

    pub(super) async fn arrange(
        query: &Query,
        all: &[Hits],
        order: Order,
        fields: &[Field],
    ) -> Result<Self> {
        let Order { mut traces, mut picks, has_ties, charge, .. } = order;
        if has_ties {
            picks = settle_ties(query, all, &mut traces, picks)?;
        }
        let frames: Vec<_> = all.iter().map(|hits| hits.source.frame()).collect();
        let each = || picks.iter().map(|pick| (frames[pick.source as usize], pick.row as usize));
        let mut spans = Self {
            traces,
            span_ids: picks.iter().map(|pick| pick.span_id).collect(),
            parent_ids: each().map(|(frame, row)| frame.parent_id(row)).collect(),
            starts: picks.iter().map(|pick| Timestamp(pick.start)).collect(),
            durations_nanos: each()
                .map(|(f, row)| duration_nanos(f.starts[row], f.ends[row]))
                .collect(),
            columns: Vec::new(),
            counts: None,
            charge,
        };
        if fields.is_empty() {
            return Ok(spans);
        }
        let mut moves: Vec<_> =
            all.iter().map(|hits| Vec::with_capacity(hits.rows.len())).collect();
        for (position, pick) in (0..).zip(&picks) {
            moves[pick.source as usize].push((pick.row, position));
        }
        for field in fields {
            let moves = |source: usize| moves[source].iter().copied();
            spans.columns.push(project(all, moves, picks.len(), field, &mut spans.charge)?);
            budget::give_way().await;
        }
        Ok(spans)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Grouping {
    ByTrace,
    /// By trace. Each is in one source, which has no repeats and has its tied spans in order.
    Settled,
}

/// Cuts `rest`, whose rows rise, into those of each of the frame's traces.
fn trace_pieces<'a>(
    frame: &'a Frame,
    mut rest: &'a [u32],
) -> impl Iterator<Item = (&'a Trace, &'a [u32])> {
    let mut traces = &frame.traces[..];
    std::iter::from_fn(move || {
        let &row = rest.first()?;
        traces = &traces[usize::from(traces[0].rows.end <= row)..];
        if traces[0].rows.end <= row {
            traces = &traces[traces.partition_point(|trace| trace.rows.end <= row)..];
        }
        let length = rest.iter().take_while(|&&row| row < traces[0].rows.end).count();
        Some((&traces[0], rest.split_off(..length)?))
    })
}

/// Whether two rows may have the same start and span id.
///
/// A bit for each row's hash finds the few rows that are worth comparing. Unlike a set of all, it fits a core's cache.
pub(super) fn may_have_ties(all: &[Hits]) -> bool {
    const BITS_PER_ROW: usize = 16;
    let count: usize = all.iter().map(|hits| hits.rows.len()).sum();
    let bits = (BITS_PER_ROW * count).next_power_of_two().max(u64::BITS as usize);
    let mut hashes = Vec::with_capacity(count);
    for Hits { source, rows } in all {
        let frame = source.frame();
        let of_row = |&row: &u32| frame.id(row).rotate_left(32) ^ frame.starts[row as usize] as u64;
        hashes.extend(rows.iter().map(|row| of_row(row).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    }
    let place = |hash: u64| {
        let bit = (hash >> (u64::BITS - bits.ilog2())) as usize;
        (bit / 64, 1u64 << (bit % 64))
    };
    // Each word's bits that were met, and those that were met again.
    let mut met = vec![[0u64; 2]; bits / 64];
    for &hash in &hashes {
        let (word, bit) = place(hash);
        let [once, again] = &mut met[word];
        *again |= *once & bit;
        *once |= bit;
    }
    let mut compared =
        foldhash::HashSet::with_capacity_and_hasher(count / BITS_PER_ROW, Default::default());
    hashes.into_iter().any(|hash| {
        let (word, bit) = place(hash);
        met[word][1] & bit != 0 && !compared.insert(hash)
    })
}

/// Rows grouped by trace, and ordered by start and span id.
pub(super) struct Order {
    traces: Traces,
    picks: Vec<Pick>,
    has_ties: bool,
    /// The traces with a tie that only a source that is not whole could settle.
    pub unsettled: Keys,
    charge: Charge,
}

impl Order {
    pub fn of(query: &Query, all: &[Hits], grouping: Grouping) -> Result<Self> {
        let mut charge = Charge::new(query);
        charge.add(ROW_BYTES * all.iter().map(|hits| hits.rows.len()).sum::<usize>())?;
        // Each trace's stretch of each source's rows.
        let mut pieces: Vec<(Key, &TraceId, u32, &[u32])> = Vec::new();
        for (source, hits) in (0..).zip(all) {
            let of_source = trace_pieces(hits.source.frame(), &hits.rows);
            pieces.extend(of_source.map(|(trace, rows)| (trace.key, &trace.id, source, rows)));
        }
        pieces.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.cmp(b.1)));
        let mut picks = Vec::with_capacity(all.iter().map(|hits| hits.rows.len()).sum());
        let mut traces = Vec::new();
        let mut has_ties = false;
        let mut unsettled = Keys::default();
        let frames: Vec<_> = all.iter().map(|hits| hits.source.frame()).collect();
        for pieces in pieces.chunk_by(|a, b| a.1 == b.1) {
            let first = picks.len();
            for &(_, _, source, rows) in pieces {
                let frame = frames[source as usize];
                picks.extend(rows.iter().map(|&row| Pick {
                    start: frame.starts[row as usize],
                    span_id: frame.id(row),
                    source,
                    row,
                }));
            }
            picks[first..].sort_unstable();
            let pairs = picks[first..].windows(2).filter(|_| grouping != Grouping::Settled);
            for pair in pairs.filter(|pair| pair[0].ties_with(&pair[1])) {
                has_ties = true;
                if pair.iter().any(|pick| !all[pick.source as usize].source.is_whole()) {
                    unsettled.insert(pieces[0].0);
                }
            }
            traces.push((*pieces[0].1, first..picks.len()));
        }
        Ok(Self { traces, picks, has_ties, unsettled, charge })
    }
}

/// Orders tied rows by their whole content, and keeps one of those that are equal.
fn settle_ties(
    query: &Query,
    all: &[Hits],
    traces: &mut Traces,
    picks: Vec<Pick>,
) -> Result<Vec<Pick>> {
    let runs = traces.iter().flat_map(|(_, rows)| picks[rows.clone()].chunk_by(Pick::ties_with));
    let tied = runs.filter(|run| run.len() > 1).flatten();
    let mut tied: Vec<_> = tied.map(|pick| (pick.source, pick.row)).collect();
    tied.sort_unstable();
    let mut full = Rows::default();
    let mut charge = Charge::new(query);
    for of_source in tied.chunk_by(|a, b| a.0 == b.0) {
        let rows: Vec<_> = of_source.iter().map(|&(_, row)| row).collect();
        all[of_source[0].0 as usize].expand(&rows, &mut full, &mut charge)?;
    }
    let content =
        |pick: &Pick| &full.rows[tied.partition_point(|&at| at < (pick.source, pick.row))];

    let mut kept = Vec::with_capacity(picks.len());
    for (_, rows) in traces {
        let first = kept.len();
        for run in picks[rows.clone()].chunk_by(Pick::ties_with) {
            if let [only] = run {
                kept.push(*only);
                continue;
            }
            let mut run = run.to_vec();
            sort_and_drop_repeats(&full.catalog, &mut run, |pick| full.span(content(pick)));
            kept.extend(run);
        }
        *rows = first..kept.len();
    }
    Ok(kept)
}

/// `moves` gives, for each source, its chosen rows and their positions among the `count` results.
fn project<Moves: Iterator<Item = (u32, u32)>>(
    all: &[Hits],
    moves: impl Fn(usize) -> Moves,
    count: usize,
    field: &Field,
    charge: &mut Charge,
) -> Result<Column> {
    let mut values = Interner::default();
    let mut known = Vec::new();
    let mut column = Column::default();
    // From sources in which a row can have several values: each one's position, code and item.
    let mut several = Vec::new();
    // One source at a time, so that only the chosen rows' values are ever held.
    for (source, hits) in
        all.iter().enumerate().filter(|&(source, _)| moves(source).next().is_some())
    {
        let from = hits.source.column(field)?;
        let held = values.values.memory_bytes();
        known.clear();
        known.resize(from.values.len(), NO_VALUE);
        let mut translate = |code: u32| match known.get_mut(code as usize) {
            Some(known @ &mut NO_VALUE) => {
                *known = values.intern(from.values.kind(code), from.values.bytes(code));
                *known
            }
            Some(known) => *known,
            None => NO_VALUE,
        };
        if !from.ends.is_empty() {
            for (row, position) in moves(source) {
                let mut items = from.items(row as usize).iter().copied();
                let codes = from.codes(row as usize).iter();
                several.extend(codes.map(|&code| (position, translate(code), items.next())));
            }
        } else if !from.codes.is_empty() {
            column.codes.resize(count, NO_VALUE);
            for (row, position) in moves(source) {
                column.codes[position as usize] = translate(from.codes[row as usize]);
            }
        }
        charge.add(values.values.memory_bytes() - held)?;
    }
    if values.values.is_empty() {
        return Ok(Column::default());
    }
    if !several.is_empty() {
        let singles = (0..).zip(std::mem::take(&mut column.codes));
        several.extend(
            singles.filter(|&(_, code)| code != NO_VALUE).map(|(at, code)| (at, code, None)),
        );
        several.sort_by_key(|&(position, ..)| position);
        for (position, code, item) in several {
            column.ends.resize(position as usize, column.codes.len() as u32);
            column.codes.push(code);
            column.items.extend(item);
        }
        column.ends.resize(count, column.codes.len() as u32);
    }
    charge.add(column.weight_bytes())?;
    Ok(Column { values: values.values, ..column })
}
