//! A block of a flushed file. A compaction will soon encode its spans well, so this is made to be
//! quick to write and to read: a front of ids, times, services and statuses, and compressed rows.

use std::sync::Arc;

use treering_columns::{
    Encoder,
    cursor::{damaged, put_bytes, put_signed, put_varint, take, take_bytes, take_count},
    decode_bytes,
};
use treering_core::{Error, Key, Result, varint};
use treering_files::Weigh;

use crate::{
    Column, Field, Place,
    column::NO_VALUE,
    part::{Lists, Numbering},
    rows::{Catalog, HEADER_BYTES, Rows, Span},
    service::Services,
    source::{Frame, NO_PARENT, Source, Trace},
    value::{Type, put_number_bytes},
    values::Interner,
};

/// What stands for a parent, other than its position among the rows nearby, plus two.
const ROOT: u64 = 0;
const SPELLED_OUT: u64 = 1;
/// A parent is looked for this far to either side.
const NEAR_ROWS: usize = 12;
const USUAL_ROW_BYTES: usize = 512;

/// Writes a block's front and values. The spans come service by service.
pub(crate) fn encode(
    catalog: &Catalog,
    services: &Services,
    spans: &[Span],
    encoder: &mut Encoder,
) -> [Vec<u8>; 2] {
    let mut front = Vec::with_capacity(32 * spans.len());
    put_varint(&mut front, spans.len() as u64);
    spans.iter().for_each(|span| front.extend_from_slice(&span.header.span_id.to_be_bytes()));
    let name = |span: &Span| services.name_of(span.shared.resource);
    for run in spans.chunk_by(|a, b| name(a) == name(b)) {
        put_varint(&mut front, run.len() as u64);
        put_bytes(&mut front, services.text_of(run[0].shared.resource));
    }
    let mut previous = 0i64;
    for trace in spans.chunk_by(|a, b| a.header.trace_id == b.header.trace_id) {
        put_varint(&mut front, trace.len() as u64);
        front.extend_from_slice(&trace[0].header.trace_id);
        for (at, span) in trace.iter().enumerate() {
            let header = &span.header;
            let mut near = at.saturating_sub(NEAR_ROWS)..trace.len().min(at + NEAR_ROWS);
            let first = near.start;
            match near.find(|&other| trace[other].header.span_id == header.parent_id) {
                _ if header.parent_id == 0 => put_varint(&mut front, ROOT),
                Some(other) => put_varint(&mut front, SPELLED_OUT + 1 + (other - first) as u64),
                None => {
                    put_varint(&mut front, SPELLED_OUT);
                    front.extend_from_slice(&header.parent_id.to_be_bytes());
                }
            }
            put_signed(&mut front, header.start.0.wrapping_sub(previous));
            put_signed(&mut front, header.end.wrapping_sub(header.start.0));
            put_signed(&mut front, span.status());
            previous = header.start.0;
        }
    }
    [front, encode_values(catalog, spans, encoder)]
}

/// The rows without their ids and times, compressed.
fn encode_values(catalog: &Catalog, spans: &[Span], encoder: &mut Encoder) -> Vec<u8> {
    let sized = spans.iter().map(|span| (span.shared, span.values.len()));
    let mut numbering = Numbering::of(catalog, sized);
    let mut plain = Vec::with_capacity(numbering.bytes());
    numbering.put_lists(&mut plain);
    spans.iter().for_each(|span| numbering.put_row(span.shared, span.values, &mut plain));
    let mut values = Vec::new();
    encoder.bytes(&plain, &mut values);
    values
}

#[inline(always)]
fn take_number(input: &mut &[u8]) -> Result<u64> {
    varint::take(input).ok_or_else(|| damaged("a block's front"))
}

/// A block's front, as a source of the two fields that it has.
pub(crate) struct Front {
    pub frame: Frame,
    /// Wrong for a span of an odd service.
    services: Arc<Column>,
    statuses: Arc<Column>,
}

impl Front {
    pub fn decode(mut input: &[u8], tenant_seed: u64) -> Result<Self> {
        let input = &mut input;
        let most = usize::MAX / 8;
        let count = take_count(input, most)?;
        let mut ids = take(input, 8 * count)?.to_vec();
        let mut frame = Frame::default();
        let run = |input: &mut &[u8], done: usize| match take_count(input, count - done)? {
            0 => Err(damaged("a run of spans")),
            length => Ok(done..done + length),
        };
        let mut services = Column::default();
        while services.codes.len() < count {
            let end = run(input, services.codes.len())?.end;
            services.codes.resize(end, services.values.push(Type::Str, take_bytes(input)?));
        }
        let mut codes = Vec::with_capacity(count);
        let mut known = Interner::default();
        let mut start = 0i64;
        let mut usual = [NO_VALUE; 3];
        let mut intern = |status: i64| {
            let mut bytes = Vec::new();
            put_number_bytes(&mut bytes, status as u64);
            known.intern(Type::Int, &bytes)
        };
        frame.reserve(count);
        while frame.len() < count {
            let rows = run(input, frame.len())?;
            let id = take(input, 16)?.try_into().expect("sixteen bytes");
            for row in rows.clone() {
                frame.parents.push(match take_number(input)? {
                    ROOT => NO_PARENT,
                    SPELLED_OUT => (ids.len() as u32 / 8, ids.extend_from_slice(take(input, 8)?)).0,
                    near if near > 2 * NEAR_ROWS as u64 + 2 => return Err(damaged("a parent")),
                    near => {
                        (row.saturating_sub(NEAR_ROWS).max(rows.start) as u64 + near - 2) as u32
                    }
                });
                start = start.wrapping_add(varint::unzigzag(take_number(input)?));
                frame.starts.push(start);
                frame.ends.push(start.wrapping_add(varint::unzigzag(take_number(input)?)));
                let status = varint::unzigzag(take_number(input)?);
                codes.push(match usual.get_mut(status as usize) {
                    Some(code @ &mut NO_VALUE) => (*code = intern(status), *code).1,
                    Some(code) => *code,
                    None => intern(status),
                });
            }
            let key = Key::trace(tenant_seed, &id);
            let rows = rows.start as u32..rows.end as u32;
            frame.traces.push(Trace { id, key, rows });
        }
        frame.ids = ids.into();
        frame.find_time();
        let statuses = Column { codes, values: known.values, ..Column::default() };
        Ok(Self { frame, services: services.into(), statuses: statuses.into() })
    }
}

/// Adds the spans at `rows` of a frame, which rise, given the block's values.
pub(crate) fn expand(frame: &Frame, mut values: &[u8], rows: &[u32], out: &mut Rows) -> Result<()> {
    let plain = decode_bytes(&mut values)?;
    let mut input = &plain[..];
    let mut lists = Lists::take(&mut input)?;
    let mut unread = 0;
    let mut buffer = Vec::with_capacity(
        rows.len() * HEADER_BYTES + input.len().min(rows.len() * USUAL_ROW_BYTES),
    );
    for (trace, row) in frame.with_traces(rows) {
        for _ in std::mem::replace(&mut unread, row + 1)..row {
            lists.take_row(&mut input)?;
        }
        let (numbers, values) = lists.take_row(&mut input)?;
        let offset = buffer.len();
        frame.header(trace, row).put(&mut buffer);
        buffer.extend_from_slice(values);
        let shared = lists.shared(numbers, &mut out.catalog);
        out.push(trace.key, shared, &buffer, offset);
    }
    out.buffers.push(buffer.into());
    Ok(())
}

/// One field of all a block's spans, given its values after [`decode_bytes`].
pub(crate) fn column(field: &Field, mut plain: &[u8], count: usize) -> Result<Column> {
    Lists::take(&mut plain)?.column(field, plain, count)
}

impl Weigh for Front {
    fn weight_bytes(&self) -> usize {
        self.frame.memory_bytes() + self.services.weight_bytes() + self.statuses.weight_bytes()
    }
}

impl Source for Front {
    fn frame(&self) -> &Frame {
        &self.frame
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        match field.place {
            _ if field.is_service() => Ok(self.services.clone()),
            Place::StatusCode => Ok(self.statuses.clone()),
            _ => Err(Error::Corrupt("a search read more of a block than it had fetched".into())),
        }
    }
}
