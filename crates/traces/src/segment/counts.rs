//! A section's spans, counted by service, kind, status, minute and power of two of their duration.
//!
//! The spans with the least ids are listed and not counted, since a query shows those as exemplars.

use foldhash::HashMap;
use itertools::Itertools;
use treering_columns::{Encoder, cursor::damaged};
use treering_core::{Query, Result, Timestamp, wire};

use crate::{
    Column, Field, Place, Spans, Steps, TraceId, Values,
    column::NO_VALUE,
    rows::{STATUS_ERROR, Span},
    source::duration_nanos,
    value::{Type, put_number_bytes, raw_elements, read_number, take_sized},
    values::{Interner, Stream, put_integers, take_integers},
};

/// Longer durations have no power of two among the signed numbers.
const MAX_COUNTED_NANOS: u64 = 1 << 62;
const MAX_CELLS: usize = 1 << 20;

/// A span is counted from this id on. Failed ones are rare, so a greater share of them is listed.
fn least_counted_id(status: i64) -> u64 {
    if status == STATUS_ERROR { 1 << 58 } else { 1 << 52 }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Series {
    /// A position among the names, or [`NO_VALUE`].
    service: u32,
    kind: i64,
    status: i64,
    is_root: bool,
}

/// A series, a trace, a span id, a start and a duration.
type Listed = (u32, TraceId, u64, Timestamp, u64);

#[derive(Default)]
pub(crate) struct CountsWriter {
    names: Interner,
    series: HashMap<Series, u32>,
    /// By series, class of duration and minute, in one number. It is emptied at each new service.
    open: HashMap<u64, u32>,
    service: u32,
    cells: Vec<(u64, u32)>,
    listed: Vec<Listed>,
}

impl CountsWriter {
    /// Names the service of the next spans, given its resource's values for that.
    pub fn service(&mut self, values: &[u8]) {
        let first = raw_elements(values).next();
        let service = first.map_or(NO_VALUE, |(kind, bytes)| self.names.intern(kind, bytes));
        if std::mem::replace(&mut self.service, service) != service {
            self.cells.extend(std::mem::take(&mut self.open));
        }
    }

    fn is_full(&self) -> bool {
        self.cells.len() + self.open.len() + 4 * self.listed.len() >= MAX_CELLS
    }

    #[inline]
    pub fn add(&mut self, Span { header, mut values, .. }: Span) {
        if self.is_full() {
            return;
        }
        let [_name, kind, status] = [(); 3].map(|()| take_sized(&mut values).unwrap_or_default());
        let [kind, status] = [kind, status].map(|own| read_number(own) as i64);
        let series = Series { service: self.service, kind, status, is_root: header.parent_id == 0 };
        let next = self.series.len() as u32;
        let series = *self.series.entry(series).or_insert(next);
        let nanos = duration_nanos(header.start.0, header.end);
        if header.span_id < least_counted_id(status) || nanos > MAX_COUNTED_NANOS {
            return self.listed.push((
                series,
                header.trace_id,
                header.span_id,
                header.start,
                nanos,
            ));
        }
        let class = if nanos == 0 { 0 } else { 1 + nanos.next_power_of_two().ilog2() };
        let minute = header.start.minute() as u32;
        *self.open.entry(u64::from(series << 6 | class) << 32 | u64::from(minute)).or_default() +=
            1;
    }

    /// The series and listed spans, then the counts without durations, and with. `None` if there are too many.
    pub fn encode(mut self, encoder: &mut Encoder) -> Option<[Vec<u8>; 3]> {
        if self.is_full() {
            return None;
        }
        let mut head = wire::encode(&self.listed).to_vec();
        self.names.values.encode(encoder, &mut head);
        let series = self.series.into_iter().sorted_unstable_by_key(|own| own.1).collect_vec();
        let fields: [fn(&Series) -> i64; 4] = [
            |own| own.service as i32 as i64,
            |own| own.kind,
            |own| own.status,
            |own| own.is_root.into(),
        ];
        for field in fields {
            put_integers(encoder, &series.iter().map(|own| field(&own.0)).collect_vec(), &mut head);
        }
        self.cells.extend(self.open);
        let by_duration = encode_cells(&mut self.cells, encoder);
        self.cells.iter_mut().for_each(|cell| cell.0 &= !(63 << 32));
        Some([head, encode_cells(&mut self.cells, encoder), by_duration])
    }
}

/// Each cell as its step in series and class, its minute or its step from the cell before, and its count.
fn encode_cells(cells: &mut [(u64, u32)], encoder: &mut Encoder) -> Vec<u8> {
    cells.sort_unstable_by_key(|cell| cell.0);
    let ([mut groups, mut lengths, mut firsts, mut steps, mut counts], mut out) =
        ([const { Vec::<i64>::new() }; 5], Vec::new());
    for cells in cells.chunk_by(|a, b| a.0 >> 32 == b.0 >> 32) {
        let (start, mut minute) = (steps.len(), i64::from(cells[0].0 as i32));
        groups.push((cells[0].0 >> 32) as i64);
        firsts.push(minute);
        for cells in cells.chunk_by(|a, b| a.0 == b.0) {
            let own = i64::from(cells[0].0 as i32);
            steps.push(own - std::mem::replace(&mut minute, own));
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
        self.is_service() || [Place::Kind, Place::StatusCode].map(Self::from).contains(self)
    }
}

/// The spans of the wanted minutes, with a row for each series, class and step, and for each listed span.
/// The former has a trace id of zeros, and a span id that none of its spans is below.
pub(crate) fn decode(
    query: &Query,
    [head, mut cells]: [&[u8]; 2],
    (fields, steps): (&[Field], Steps),
    is_wanted: impl Fn(i64) -> bool,
) -> Result<Spans> {
    let (listed, mut head) = wire::take::<Vec<Listed>>(head)?;
    let (names, mut spans, mut series) = (Values::decode(&mut head)?, Spans::default(), Vec::new());
    let mut column = || take_integers(&mut head);
    let [services, kinds, statuses, roots] = [column()?, column()?, column()?, column()?];
    let mut column = || Stream::take(&mut cells);
    let [mut groups, mut lengths, mut firsts, mut gaps, mut counts] =
        [column()?, column()?, column()?, column()?, column()?];
    while groups.len() > 0 {
        let (group, mut minute, mut step_end) = (groups.next()?, firsts.next()?, None);
        for _ in 0..lengths.next()? {
            let (gap, count) = (gaps.next()?, counts.next()? as u64);
            (minute, step_end) = (minute.wrapping_add(gap), step_end.filter(|_| gap >= 0));
            match spans.weights.last_mut() {
                _ if !is_wanted(minute) => {}
                Some(weight) if Some(minute) <= step_end => *weight += count,
                _ => {
                    step_end = Some(steps.last_minute(minute));
                    series.push((group >> 6) as usize);
                    spans.starts.push(Timestamp::from_minutes(minute));
                    spans.durations_nanos.push(1 << (group & 63) >> 1);
                    spans.weights.push(count);
                }
            }
        }
    }
    let least_id = |&own: &usize| least_counted_id(statuses.get(own).copied().unwrap_or(0));
    spans.span_ids.extend(series.iter().map(least_id));
    spans.traces.extend((!series.is_empty()).then(|| (TraceId::default(), 0..series.len())));
    for (own, trace, id, start, nanos) in listed.into_iter().filter(|own| is_wanted(own.3.minute()))
    {
        spans.traces.push((trace, series.len()..series.len() + 1));
        series.push(own as usize);
        spans.span_ids.push(id);
        spans.starts.push(start);
        spans.durations_nanos.push(nanos);
        spans.weights.push(1);
    }

    let count = [&services, &kinds, &statuses, &roots].map(Vec::len).into_iter().min();
    if series.iter().max().copied() >= count
        || services.iter().any(|&own| !(-1..names.len() as i64).contains(&own))
    {
        return Err(damaged("the counts of spans"));
    }
    spans.parent_ids = series.iter().map(|&own| u64::from(roots[own] == 0)).collect();
    for field in fields {
        let (codes, values) = match field.place {
            Place::Kind => numbers(&kinds),
            Place::StatusCode => numbers(&statuses),
            _ => (services.iter().map(|&own| own as u32).collect(), names.clone()),
        };
        let codes = series.iter().map(|&own| codes[own]).collect();
        spans.columns.push(Column { codes, values, ..Column::default() });
    }
    spans.charged(query)
}

fn numbers(all: &[i64]) -> (Vec<u32>, Values) {
    let (mut known, mut bytes) = (Interner::default(), Vec::new());
    let codes = all.iter().map(|&number| {
        bytes.clear();
        put_number_bytes(&mut bytes, number as u64);
        known.intern(Type::Int, &bytes)
    });
    (codes.collect(), known.values)
}
