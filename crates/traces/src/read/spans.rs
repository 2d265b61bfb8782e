//! Search results as columns. This is where repeats between files, and the head, are dropped.

use std::ops::Range;

use treering_core::{Key, Query, Result, Timestamp};

use super::{Charge, stored::Hits};
use crate::{
    Field, TraceId, Value, Values,
    rows::Rows,
    source::{codes_of, duration_nanos},
    values::Interner,
};

/// A result's row, and what it takes to sort one.
const ROW_BYTES: usize = 64;
const UNKNOWN: u32 = u32::MAX;

/// Spans without repeats, as columns, grouped by trace. Within one they are ordered by start,
/// span id and content. They count against their query's memory while they live.
#[derive(Debug, Default)]
pub struct Spans {
    /// Each trace and its rows.
    pub traces: Vec<(TraceId, Range<usize>)>,
    /// Big-endian, so `{:016x}` prints one.
    pub span_ids: Vec<u64>,
    /// 0 where there is no parent.
    pub parent_ids: Vec<u64>,
    pub starts: Vec<Timestamp>,
    /// End minus start, or 0 if that is negative.
    pub durations_nanos: Vec<u64>,
    /// One for each field that was asked for.
    pub columns: Vec<Column>,
    charge: Charge,
}

/// One field of each row: no value, one, or (for events and links) several.
#[derive(Debug, Default)]
pub struct Column {
    ends: Vec<u32>,
    codes: Vec<u32>,
    items: Vec<u32>,
    values: Values,
}

impl Column {
    /// The row's first value.
    #[inline]
    pub fn get(&self, row: usize) -> Option<Value<'_>> {
        self.all(row).next()
    }

    #[inline]
    pub fn all(&self, row: usize) -> impl Iterator<Item = Value<'_>> {
        self.codes(row).iter().map(|&code| self.values.get(code))
    }

    /// The row's values as positions in [`Self::values`], where each value stands once.
    #[inline]
    pub fn codes(&self, row: usize) -> &[u32] {
        codes_of(&self.ends, &self.codes, row)
    }

    /// For each of the row's codes, which of its events or links it belongs to. Empty for a field
    /// that is not part of either.
    pub fn items(&self, row: usize) -> &[u32] {
        if self.items.is_empty() { &[] } else { codes_of(&self.ends, &self.items, row) }
    }

    pub fn values(&self) -> &Values {
        &self.values
    }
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
    pub(super) fn collect(query: &Query, all: &[Hits], fields: &[Field]) -> Result<Self> {
        let mut charge = Charge::new(query);
        charge.add(ROW_BYTES * all.iter().map(|hits| hits.rows.len()).sum::<usize>())?;
        let (mut traces, mut picks, has_ties) = order(all);
        if has_ties {
            picks = settle_ties(query, all, &mut traces, picks)?;
        }
        let frames: Vec<_> = all.iter().map(|hits| hits.source.frame()).collect();
        let each = || picks.iter().map(|pick| (frames[pick.source as usize], pick.row as usize));
        let mut spans = Self {
            traces,
            span_ids: picks.iter().map(|pick| pick.span_id).collect(),
            parent_ids: each().map(|(frame, row)| frame.id(frame.parents[row])).collect(),
            starts: picks.iter().map(|pick| Timestamp(pick.start)).collect(),
            durations_nanos: each()
                .map(|(f, row)| duration_nanos(f.starts[row], f.ends[row]))
                .collect(),
            columns: Vec::new(),
            charge,
        };
        for field in fields {
            let column = project(all, &picks, field, &mut spans.charge)?;
            let integers = column.ends.len() + column.codes.len() + column.items.len();
            spans.charge.add(4 * integers)?;
            spans.columns.push(column);
        }
        Ok(spans)
    }
}

/// Groups the rows by trace, orders them by start and span id, and tells whether any two tie.
fn order(all: &[Hits]) -> (Traces, Vec<Pick>, bool) {
    // Each trace's stretch of each source's rows.
    let mut pieces: Vec<(Key, &TraceId, u32, &[u32])> = Vec::new();
    for (source, hits) in (0..).zip(all) {
        let (mut traces, mut rest) = (hits.source.frame().traces.iter(), &hits.rows[..]);
        while let Some(trace) = rest.first().and_then(|&row| traces.find(|t| row < t.rows.end)) {
            let rows;
            (rows, rest) =
                rest.split_at(rest.iter().take_while(|&&row| row < trace.rows.end).count());
            pieces.push((trace.key, &trace.id, source, rows));
        }
    }
    pieces.sort_by_key(|&(key, id, ..)| (key, id));
    let mut picks = Vec::with_capacity(all.iter().map(|hits| hits.rows.len()).sum());
    let (mut traces, mut has_ties) = (Vec::new(), false);
    for pieces in pieces.chunk_by(|a, b| a.1 == b.1) {
        let first = picks.len();
        for &(_, _, source, rows) in pieces {
            let frame = all[source as usize].source.frame();
            picks.extend(rows.iter().map(|&row| Pick {
                start: frame.starts[row as usize],
                span_id: frame.id(row),
                source,
                row,
            }));
        }
        picks[first..].sort_unstable_by_key(|pick| (pick.start, pick.span_id));
        has_ties |= picks[first..].windows(2).any(|pair| pair[0].ties_with(&pair[1]));
        traces.push((*pieces[0].1, first..picks.len()));
    }
    (traces, picks, has_ties)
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
    let (mut full, mut charge) = (Rows::default(), Charge::new(query));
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
            run.sort_by(|a, b| full.compare(content(a), content(b)));
            run.dedup_by(|a, b| full.compare(content(a), content(b)).is_eq());
            kept.extend(run);
        }
        *rows = first..kept.len();
    }
    Ok(kept)
}

fn project(all: &[Hits], picks: &[Pick], field: &Field, charge: &mut Charge) -> Result<Column> {
    let (mut values, has_items) = (Interner::default(), field.place.item_opener().is_some());
    // One source at a time, so that only the chosen rows' values are ever held.
    let (mut by_source, mut known) = (Vec::new(), Vec::new());
    for hits in all {
        let (cells, held) = (hits.cells(field)?, values.values.memory_bytes());
        known.clear();
        known.resize(cells.code_count(), UNKNOWN);
        let mut codes = vec![UNKNOWN; cells.codes.len()];
        for &row in hits.rows.iter().filter(|_| !cells.codes.is_empty()) {
            let first = row.checked_sub(1).map_or(0, |previous| cells.ends[previous as usize]);
            for (code, &own) in codes[first as usize..].iter_mut().zip(cells.of(row as usize)) {
                if known[own as usize] == UNKNOWN {
                    let (kind, bytes) = cells.value(own);
                    known[own as usize] = values.intern(kind, bytes);
                }
                *code = known[own as usize];
            }
        }
        charge.add(values.values.memory_bytes() - held)?;
        by_source.push(Column {
            ends: cells.ends,
            codes,
            items: cells.items,
            values: Values::default(),
        });
    }
    let mut column = Column { values: values.values, ..Column::default() };
    if column.values.is_empty() {
        return Ok(column);
    }
    column.ends.reserve(picks.len());
    for pick in picks {
        let (from, row) = (&by_source[pick.source as usize], pick.row as usize);
        match from.codes(row) {
            &[only] => column.codes.push(only),
            codes => column.codes.extend_from_slice(codes),
        }
        if has_items {
            column.items.extend_from_slice(from.items(row));
        }
        column.ends.push(column.codes.len() as u32);
    }
    Ok(column)
}
