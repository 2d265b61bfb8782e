//! A section's spans, counted by service, kind, status, minute and power of two of their duration.
//! A second set of counts is by name too, and by ten minutes.
//!
//! The spans with the least ids are listed and not counted, since a query shows those as exemplars.

use std::ops::{Range, RangeInclusive};

use foldhash::{HashMap, HashSet};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};
use treering_columns::{Encoder, cursor::damaged};
use treering_core::{Query, Result, Timestamp, Workspace, wire};

use crate::{
    Column, Field, Place, Spans, TraceId, Values,
    column::NO_VALUE,
    minutes::{Minutes, last_of},
    rows::{Header, STATUS_ERROR, Span},
    source::duration_nanos,
    value::{Type, put_number_bytes, raw_elements, read_number, take_sized},
    values::{Interner, put_integers, take_integers},
};

/// Longer durations have no power of two among the signed numbers.
const MAX_COUNTED_NANOS: u64 = 1 << 62;
const MAX_NAME_BYTES: usize = 16 << 20;
const MAX_CELLS: usize = 3 << 20;

/// The minutes in a cell of the counts by name.
pub const NAMED_MINUTES: i64 = 10;

/// What a manifest lists a tenant's counts under.
pub(crate) fn counts_key(tenant_seed: u64, by_name: bool) -> u64 {
    if by_name { !tenant_seed } else { tenant_seed }
}

/// The longest duration of a class. Each power of two has two, parted at a bound of Tempo's span metrics.
#[inline]
fn class_end(class: u32) -> u64 {
    let power = 1 << (class / 2) >> 1;
    if class.is_multiple_of(2) { (power >> 21) * 2_000_000 } else { power }
}

/// Every span with a lower id is listed.
pub const LEAST_COUNTED_ID: u64 = 1 << 52;

/// A span is counted from this id on. Failed ones are rare, so a greater share of them is listed.
fn least_counted_id(status: i64) -> u64 {
    if status == STATUS_ERROR { 1 << 58 } else { LEAST_COUNTED_ID }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Series {
    /// Both are positions among the names, or [`NO_VALUE`].
    service: u32,
    name: u32,
    kind: i64,
    status: i64,
    is_root: bool,
}

/// A span that is listed, and not counted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub series: u32,
    pub trace_id: TraceId,
    pub span_id: u64,
    pub start: Timestamp,
    pub nanos: u64,
}

/// A series, a class of duration and a minute, in one number.
#[inline]
fn cell(series: u32, nanos: u64, minute: i64) -> u64 {
    let class = if nanos == 0 { 0 } else { 1 + nanos.next_power_of_two().ilog2() };
    let class = 2 * class + u32::from(nanos > class_end(2 * class));
    u64::from(series << 7 | class) << 32 | u64::from(minute as u32)
}

#[derive(Default)]
pub(crate) struct CountsWriter {
    pub by_name: bool,
    names: Interner,
    series: HashMap<Series, u32>,
    /// By [`cell`]. It is emptied at each new service.
    open: HashMap<u64, u32>,
    service: u32,
    cells: Vec<(u64, u32)>,
    listed: Vec<Listed>,
    workspace: Workspace,
}

impl CountsWriter {
    pub fn new(by_name: bool, workspace: Workspace) -> Self {
        Self { by_name, workspace, ..Self::default() }
    }

    pub fn both(workspace: Workspace) -> Vec<Self> {
        [false, true].map(|by_name| Self::new(by_name, workspace)).into()
    }

    /// Names the service of the next spans, given its resource's values for that.
    pub fn service(&mut self, values: &[u8]) {
        let first = raw_elements(values).next();
        let service = first.map_or(NO_VALUE, |(kind, bytes)| self.names.intern(kind, bytes));
        if std::mem::replace(&mut self.service, service) != service {
            self.cells.extend(std::mem::take(&mut self.open));
        }
    }

    fn is_full(&self) -> bool {
        self.cells.len() + self.open.len() + 4 * (self.listed.len() + self.series.len())
            >= self.workspace.scaled(MAX_CELLS)
            || self.names.values.memory_bytes() >= self.workspace.scaled(MAX_NAME_BYTES)
    }

    #[inline]
    pub fn add(&mut self, Span { header, mut values, .. }: Span) {
        if self.is_full() {
            return;
        }
        let [name, kind, status] = [(); 3].map(|()| take_sized(&mut values).unwrap_or_default());
        let [kind, status] = [kind, status].map(|number| read_number(number) as i64);
        let name = if self.by_name { self.names.intern(Type::Str, name) } else { NO_VALUE };
        let series =
            Series { service: self.service, name, kind, status, is_root: header.parent_id == 0 };
        let series = self.number(series);
        let nanos = duration_nanos(header.start.0, header.end);
        if header.span_id < least_counted_id(status) || nanos > MAX_COUNTED_NANOS {
            let Header { trace_id, span_id, start, .. } = header;
            return self.listed.push(Listed { series, trace_id, span_id, start, nanos });
        }
        let cell = match (self.by_name, header.start.minute()) {
            (true, minute) => cell(series, nanos, last_of(NAMED_MINUTES, minute)),
            (false, minute) => {
                cell(series, if nanos == 0 { 0 } else { nanos.next_power_of_two() }, minute)
            }
        };
        *self.open.entry(cell).or_default() += 1;
    }

    #[inline]
    fn number(&mut self, series: Series) -> u32 {
        let next = self.series.len() as u32;
        *self.series.entry(series).or_insert(next)
    }

    /// Adds a segment's counts of some minutes, each to the last minute of its hour.
    pub fn add_by_hour(&mut self, stored: [&[u8]; 2], wanted: &Minutes) -> Result<()> {
        if self.is_full() {
            return Ok(());
        }
        let (names, series, counts) = decode_parts(stored, wanted)?;
        let numbers = series.into_iter().map(|mut series| {
            for name in [&mut series.service, &mut series.name]
                .into_iter()
                .filter(|name| **name != NO_VALUE)
            {
                *name = self.names.intern(names.kind(*name), names.bytes(*name));
            }
            self.number(series)
        });
        let numbers = numbers.collect_vec();
        for (series, nanos, cells) in counts.runs() {
            let hour =
                |count: &(u32, u32)| last_of(60, counts.minutes.start() + i64::from(count.0));
            for cells in cells.chunk_by(|a, b| hour(a) == hour(b)) {
                *self.open.entry(cell(numbers[series], nanos, hour(&cells[0]))).or_default() +=
                    cells.iter().map(|count| count.1).sum::<u32>();
            }
        }
        let renumbered =
            |listed: &Listed| Listed { series: numbers[listed.series as usize], ..*listed };
        self.listed.extend(counts.listed.iter().map(renumbered));
        // Only the least id of a cell can be shown.
        let mut seen = HashSet::default();
        self.listed.sort_by_key(|listed| (listed.span_id, listed.trace_id, listed.start));
        self.listed.retain(|listed| {
            let cell = || cell(listed.series, listed.nanos, last_of(60, listed.start.minute()));
            let stays = listed.nanos > MAX_COUNTED_NANOS || seen.insert(cell());
            if !stays {
                *self.open.entry(cell()).or_default() += 1;
            }
            stays
        });
        Ok(())
    }

    /// The series and listed spans, then the counts without durations, and with. `None` if there are too many.
    pub fn encode(mut self, encoder: &mut Encoder) -> Option<[Vec<u8>; 3]> {
        if self.is_full() {
            return None;
        }
        let mut head = wire::encode(&self.listed).to_vec();
        self.names.values.encode(encoder, &mut head);
        let series =
            self.series.into_iter().sorted_unstable_by_key(|numbered| numbered.1).collect_vec();
        let fields: [fn(&Series) -> i64; 5] = [
            |series| series.service as i32 as i64,
            |series| series.name as i32 as i64,
            |series| series.kind,
            |series| series.status,
            |series| series.is_root.into(),
        ];
        for field in fields {
            put_integers(
                encoder,
                &series.iter().map(|numbered| field(&numbered.0)).collect_vec(),
                &mut head,
            );
        }
        self.cells.extend(self.open);
        let by_duration = encode_cells(&mut self.cells, encoder);
        self.cells.iter_mut().for_each(|cell| cell.0 &= !(127 << 32));
        Some([head, encode_cells(&mut self.cells, encoder), by_duration])
    }
}

/// Each cell as its step in series and class, its minute or its step from the cell before, and its count.
fn encode_cells(cells: &mut [(u64, u32)], encoder: &mut Encoder) -> Vec<u8> {
    cells.sort_unstable_by_key(|cell| cell.0);
    let [mut groups, mut lengths, mut firsts, mut steps, mut counts] =
        [const { Vec::<i64>::new() }; 5];
    let mut out = Vec::new();
    for cells in cells.chunk_by(|a, b| a.0 >> 32 == b.0 >> 32) {
        let start = steps.len();
        let mut minute = i64::from(cells[0].0 as i32);
        groups.push((cells[0].0 >> 32) as i64);
        firsts.push(minute);
        for cells in cells.chunk_by(|a, b| a.0 == b.0) {
            let cell_minute = i64::from(cells[0].0 as i32);
            steps.push(cell_minute - std::mem::replace(&mut minute, cell_minute));
            counts.push(cells.iter().map(|cell| i64::from(cell.1)).sum());
        }
        lengths.push((steps.len() - start) as i64);
    }
    for column in [groups, lengths, firsts, steps, counts] {
        put_integers(encoder, &column, &mut out);
    }
    out
}

impl Field {
    /// Whether spans are counted by it.
    pub fn is_counted(&self) -> bool {
        self.is_service()
            || [Place::Name, Place::Kind, Place::StatusCode].map(Self::from).contains(self)
    }
}

/// What the rows of some [`Spans`] stand for, where each row is a series. Such a row has no times, and a
/// span id that none of its counted spans is below, but for those behind a listed one of their cell.
#[derive(Debug)]
pub struct SpanCounts {
    minutes: RangeInclusive<i64>,
    last: Timestamp,
    pub listed: Vec<Listed>,
    /// A series and class of duration, and its place in `cells`.
    runs: Vec<(u32, Range<u32>)>,
    cells: Vec<(u32, u32)>,
}

impl SpanCounts {
    /// For each minute, a time in the same step as the spans that are counted there.
    pub fn times(&self) -> impl Iterator<Item = Timestamp> {
        self.minutes.clone().map(|minute| Timestamp::from_minutes(minute).min(self.last))
    }

    /// Each series and longest duration of a class, with its counts after their places in [`Self::times`].
    pub fn runs(&self) -> impl Iterator<Item = (usize, u64, &[(u32, u32)])> {
        self.runs.iter().map(|(group, run)| {
            let cells = &self.cells[run.start as usize..run.end as usize];
            ((group >> 7) as usize, class_end(group & 127), cells)
        })
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of_val(&*self.listed) + size_of_val(&*self.runs) + size_of_val(&*self.cells)
    }
}

fn decode_parts(
    [head, mut stored]: [&[u8]; 2],
    wanted: &Minutes,
) -> Result<(Values, Vec<Series>, SpanCounts)> {
    let (mut listed, mut head) = wire::take::<Vec<Listed>>(head)?;
    listed.retain(|listed| wanted.contains(listed.start.minute()));
    let names = Values::decode(&mut head)?;
    let mut column = || take_integers(&mut head);
    let series = izip!(column()?, column()?, column()?, column()?, column()?);
    let series = series.map(|(service, name, kind, status, root)| Series {
        service: service as u32,
        name: name as u32,
        kind,
        status,
        is_root: root != 0,
    });
    let series = series.collect_vec();

    let mut column = || take_integers(&mut stored);
    let [groups, lengths, firsts, gaps, counts] =
        [column()?, column()?, column()?, column()?, column()?];
    let mut runs = Vec::with_capacity(groups.len());
    let mut cells = Vec::with_capacity(gaps.len());
    let minutes = wanted.hull();
    let mut rest = gaps.into_iter().zip(counts);
    let is_wanted = minutes.clone().map(|minute| wanted.contains(minute)).collect_vec();
    for (group, length, first) in izip!(groups, lengths, firsts) {
        let start = cells.len() as u32;
        let mut place = first.wrapping_sub(*minutes.start());
        for (gap, count) in rest.by_ref().take(length as usize) {
            place = place.wrapping_add(gap);
            if is_wanted.get(place as usize) == Some(&true) {
                cells.push((place as u32, count as u32));
            }
        }
        runs.extend(
            Some((group as u32, start..cells.len() as u32)).filter(|run| !run.1.is_empty()),
        );
    }
    let mut used =
        runs.iter().map(|run| run.0 >> 7).chain(listed.iter().map(|listed| listed.series));
    if used.any(|number| number as usize >= series.len())
        || series
            .iter()
            .flat_map(|series| [series.service, series.name])
            .any(|code| code != NO_VALUE && code as usize >= names.len())
    {
        return Err(damaged("the counts of spans"));
    }
    Ok((names, series, SpanCounts { minutes, last: Timestamp::MAX, listed, runs, cells }))
}

/// A row for each series, with the counts of the wanted minutes.
pub(crate) fn decode(
    query: &Query,
    stored: [&[u8]; 2],
    fields: &[Field],
    (wanted, last): (&Minutes, Timestamp),
) -> Result<Spans> {
    let (names, series, counts) = decode_parts(stored, wanted)?;
    let mut spans = Spans::default();
    spans.traces.extend((!series.is_empty()).then(|| (TraceId::default(), 0..series.len())));
    spans.span_ids = series.iter().map(|series| least_counted_id(series.status)).collect();
    spans.parent_ids = series.iter().map(|series| u64::from(!series.is_root)).collect();
    spans.starts = vec![last; series.len()];
    spans.durations_nanos = vec![0; series.len()];
    spans.counts = Some(SpanCounts { last, ..counts }.into());
    for field in fields {
        let (codes, values) = match field.place {
            Place::Kind => numbers(series.iter().map(|series| series.kind)),
            Place::StatusCode => numbers(series.iter().map(|series| series.status)),
            Place::Name => (series.iter().map(|series| series.name).collect(), names.clone()),
            _ => (series.iter().map(|series| series.service).collect(), names.clone()),
        };
        spans.columns.push(Column { codes, values, ..Column::default() });
    }
    spans.charged(query)
}

fn numbers(all: impl Iterator<Item = i64>) -> (Vec<u32>, Values) {
    let mut known = Interner::default();
    let mut bytes = Vec::new();
    let codes = all.map(|number| {
        bytes.clear();
        put_number_bytes(&mut bytes, number as u64);
        known.intern(Type::Int, &bytes)
    });
    (codes.collect(), known.values)
}
