//! Some rows of one tenant as bytes: a gateway's part, a log record, or a head's reply.

use bytes::Bytes;
use treering_columns::cursor::{
    damaged, put_bytes, put_varint, take, take_bytes, take_count, take_version,
};
use treering_core::{Key, Result, Tenant, TimeRange, Timestamp, varint};

use crate::{
    Column, Field,
    flush::LentSpans,
    rows::{Catalog, HEADER_BYTES, Header, Row, Rows, Shared, Span},
    value::take_sized,
    values::Values,
};

const VERSION: u8 = 2;
/// This version lists each row's key and start before the rows, which have both again.
const VERSION_WITH_PLACES: u8 = 1;
const PLACE_BYTES: usize = 16;
const UNSEEN: u32 = u32::MAX;

/// Numbers the entries of a list that a part uses, in the order of first use.
struct Used<'a> {
    list: &'a Values,
    numbers: Vec<u32>,
    ids: Vec<u32>,
    bytes: usize,
}

impl<'a> Used<'a> {
    fn of(list: &'a Values) -> Self {
        Self { list, numbers: vec![UNSEEN; list.len()], ids: Vec::new(), bytes: 0 }
    }

    #[inline]
    fn number(&mut self, id: u32) -> u64 {
        if self.numbers[id as usize] == UNSEEN {
            self.numbers[id as usize] = self.ids.len() as u32;
            self.ids.push(id);
            self.bytes += self.list.bytes(id).len() + 4;
        }
        self.numbers[id as usize].into()
    }
}

/// Numbers the layouts and origins that some rows use.
pub(crate) struct Numbering<'a> {
    catalog: &'a Catalog,
    layouts: Used<'a>,
    origins: Used<'a>,
    row_bytes: usize,
}

impl<'a> Numbering<'a> {
    /// Each row comes with its length.
    pub fn of(catalog: &'a Catalog, rows: impl Iterator<Item = (Shared, usize)>) -> Self {
        let mut layouts = Used::of(&catalog.layouts.values);
        let mut origins = Used::of(&catalog.origins.values);
        let mut row_bytes = 0;
        for (shared, length) in rows {
            origins.number(shared.resource);
            origins.number(shared.scope);
            layouts.number(shared.layout);
            row_bytes += 8 + length;
        }
        for &origin in &origins.ids {
            layouts.number(catalog.origin_values(origin).0);
        }
        Self { catalog, layouts, origins, row_bytes }
    }

    /// About what the lists and the rows take.
    pub fn bytes(&self) -> usize {
        16 + self.layouts.bytes + self.origins.bytes + self.row_bytes
    }

    pub fn put_lists(&mut self, out: &mut Vec<u8>) {
        put_varint(out, self.layouts.ids.len() as u64);
        self.layouts.ids.iter().for_each(|&id| put_bytes(out, self.catalog.layout(id)));
        put_varint(out, self.origins.ids.len() as u64);
        for &id in &self.origins.ids {
            let (layout, values) = self.catalog.origin_values(id);
            put_varint(out, self.layouts.number(layout));
            put_bytes(out, values);
        }
    }

    #[inline(always)]
    pub fn put_row(&mut self, shared: Shared, bytes: &[u8], out: &mut Vec<u8>) {
        put_varint(out, self.origins.number(shared.resource));
        put_varint(out, self.origins.number(shared.scope));
        put_varint(out, self.layouts.number(shared.layout));
        put_bytes(out, bytes);
    }
}

pub(crate) fn encode<'a>(
    tenant: &Tenant,
    from: &Rows,
    rows: impl ExactSizeIterator<Item = &'a Row> + Clone,
) -> Bytes {
    let sized = rows.clone().map(|row| (row.shared, row.length as usize));
    let mut numbering = Numbering::of(&from.catalog, sized);
    let time = TimeRange::around(rows.clone().map(|row| Header::read(from.bytes(row)).start));
    let mut out = Vec::with_capacity(32 + tenant.as_str().len() + numbering.bytes());
    out.push(VERSION);
    put_bytes(&mut out, tenant.as_str().as_bytes());
    put_varint(&mut out, rows.len() as u64);
    out.extend([time.start, time.end].map(|end| end.0.to_le_bytes()).as_flattened());
    numbering.put_lists(&mut out);
    rows.for_each(|row| numbering.put_row(row.shared, from.bytes(row), &mut out));
    out.into()
}

/// One part with the rows of several, and each layout and origin once, if all are one tenant's.
pub(crate) fn join<'a>(parts: impl Iterator<Item = &'a Bytes>) -> Option<Bytes> {
    let mut all = Rows::default();
    let mut tenant = None;
    for part in parts {
        let part = Part::open(part).ok()?;
        if *tenant.get_or_insert(part.tenant) != part.tenant {
            return None;
        }
        part.read_into(&mut all, |_, _| true).ok()?;
    }
    Some(encode(&Tenant::from_stored(tenant?), &all, all.rows.iter()))
}

/// A part whose front has been read.
pub(crate) struct Part<'a> {
    whole: &'a Bytes,
    pub tenant: &'a str,
    pub spans: usize,
    /// Covers the starts.
    pub time: TimeRange,
    rest: &'a [u8],
}

impl<'a> Part<'a> {
    pub fn open(whole: &'a Bytes) -> Result<Self> {
        let mut rest = &whole[..];
        let has_places = rest.first() == Some(&VERSION_WITH_PLACES);
        take_version(&mut rest, if has_places { VERSION_WITH_PLACES } else { VERSION })?;
        if u32::try_from(whole.len()).is_err() {
            return Err(damaged("a part of 4 GiB or more"));
        }
        let tenant = str::from_utf8(take_bytes(&mut rest)?).map_err(|_| damaged("a tenant"))?;
        let spans = take_count(&mut rest, whole.len())?;
        let time_of = |bytes: &[u8; 8]| Timestamp(i64::from_le_bytes(*bytes));
        let time = if has_places {
            let words = take(&mut rest, spans * PLACE_BYTES)?.as_chunks().0;
            TimeRange::around(words.iter().skip(1).step_by(2).map(time_of))
        } else {
            let ends = take(&mut rest, 16)?.as_chunks().0;
            TimeRange { start: time_of(&ends[0]), end: time_of(&ends[1]) }
        };
        Ok(Self { whole, tenant, spans, time, rest })
    }

    /// Shows `visit` each row's key and start. If this succeeds, [`Self::read_into`] cannot fail.
    pub fn each_place(&self, mut visit: impl FnMut(Key, Timestamp) -> Result<()>) -> Result<()> {
        let seed = self.tenant_seed();
        let mut rest = self.rest;
        let lists = Lists::take(&mut rest)?;
        for _ in 0..self.spans {
            let Header { trace_id, start, .. } = Header::read(lists.take_span(&mut rest)?.1);
            visit(Key::trace(seed, &trace_id), start)?;
        }
        Ok(())
    }

    fn tenant_seed(&self) -> u64 {
        Tenant::from_stored(self.tenant).seed()
    }

    /// Adds the rows that pass `keep`, without copying them.
    pub fn read_into(
        &self,
        out: &mut Rows,
        mut keep: impl FnMut(Key, Timestamp) -> bool,
    ) -> Result<()> {
        let seed = self.tenant_seed();
        let mut rest = self.rest;
        let mut lists = Lists::take(&mut rest)?;
        for _ in 0..self.spans {
            let (numbers, span) = lists.take_span(&mut rest)?;
            let Header { trace_id, start, .. } = Header::read(span);
            let key = Key::trace(seed, &trace_id);
            if keep(key, start) {
                let shared = lists.shared(numbers, &mut out.catalog);
                let end = self.whole.len() - rest.len();
                out.push(key, shared, &self.whole[..end], end - span.len());
            }
        }
        out.buffers.push(self.whole.clone());
        Ok(())
    }

    pub fn lend(&self, out: &mut LentSpans<'a>) -> Result<()> {
        let mut rest = self.rest;
        let mut lists = Lists::take(&mut rest)?;
        for _ in 0..self.spans {
            let (numbers, span) = lists.take_span(&mut rest)?;
            let shared = lists.shared(numbers, &mut out.catalog);
            let values = &span[HEADER_BYTES..];
            out.spans.push(Span { header: Header::read(span), shared, values });
        }
        Ok(())
    }
}

/// A part's layouts and origins, each with its id in the reader's catalog once it has one.
pub(crate) struct Lists<'a> {
    layouts: Vec<(&'a [u8], u32)>,
    /// Each begins with its layout's number.
    origins: Vec<(usize, &'a [u8], u32)>,
}

#[inline(always)]
fn take_number(input: &mut &[u8], bound: usize) -> Result<usize> {
    match varint::take(input) {
        Some(number) if number < bound as u64 => Ok(number as usize),
        _ => Err(damaged("a span's layout, resource or scope")),
    }
}

#[inline(always)]
fn take_piece<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    take_sized(input).ok_or_else(|| damaged("the length of a span, layout or origin"))
}

impl<'a> Lists<'a> {
    /// Each origin comes with its layout's number.
    pub fn of(layouts: &'a Values, origins: impl Iterator<Item = (u32, &'a [u8])>) -> Self {
        Self {
            layouts: (0..layouts.len() as u32).map(|id| (layouts.bytes(id), UNSEEN)).collect(),
            origins: origins.map(|(layout, values)| (layout as usize, values, UNSEEN)).collect(),
        }
    }

    pub fn of_catalog(catalog: &'a Catalog) -> Self {
        let origins = (0..catalog.origins.values.len() as u32).map(|id| catalog.origin_values(id));
        Self::of(&catalog.layouts.values, origins)
    }

    pub fn layouts(&self) -> impl Iterator<Item = &'a [u8]> {
        self.layouts.iter().map(|(layout, _)| *layout)
    }

    pub fn origin_count(&self) -> usize {
        self.origins.len()
    }

    /// An origin's layout and values.
    #[inline]
    pub fn origin_values(&self, number: u32) -> (u32, &'a [u8]) {
        let (layout, values, _) = self.origins[number as usize];
        (layout as u32, values)
    }

    /// One field of so many rows, which have no headers.
    pub fn column(&self, field: &Field, rows: &'a [u8], count: usize) -> Result<Column> {
        Ok(Column::of(field, self, self.spans(rows, count)?.into_iter()))
    }

    /// The numbers and values of so many rows, which have no headers.
    pub fn spans(&self, mut rows: &'a [u8], count: usize) -> Result<Vec<(Shared, &'a [u8])>> {
        let mut spans = Vec::with_capacity(count);
        for _ in 0..count {
            let ([resource, scope, layout], values) = self.take_row(&mut rows)?;
            let shared =
                Shared { resource: resource as u32, scope: scope as u32, layout: layout as u32 };
            spans.push((shared, values));
        }
        Ok(spans)
    }

    pub fn take(input: &mut &'a [u8]) -> Result<Self> {
        let count = take_count(input, input.len())?;
        let mut layouts = Vec::with_capacity(count);
        for _ in 0..count {
            layouts.push((take_piece(input)?, UNSEEN));
        }
        let count = take_count(input, input.len())?;
        let mut origins = Vec::with_capacity(count);
        for _ in 0..count {
            origins.push((take_number(input, layouts.len())?, take_piece(input)?, UNSEEN));
        }
        Ok(Self { layouts, origins })
    }

    #[inline(always)]
    pub fn take_row(&self, input: &mut &'a [u8]) -> Result<([usize; 3], &'a [u8])> {
        let resource = take_number(input, self.origins.len())?;
        let scope = take_number(input, self.origins.len())?;
        let layout = take_number(input, self.layouts.len())?;
        Ok(([resource, scope, layout], take_piece(input)?))
    }

    /// A row that begins with a header.
    #[inline(always)]
    fn take_span(&self, input: &mut &'a [u8]) -> Result<([usize; 3], &'a [u8])> {
        match self.take_row(input)? {
            (numbers, span) if span.len() >= HEADER_BYTES => Ok((numbers, span)),
            _ => Err(damaged("a span's header")),
        }
    }

    /// The ids in `catalog` for a row's numbers.
    #[inline(always)]
    pub fn shared(
        &mut self,
        [resource, scope, layout]: [usize; 3],
        catalog: &mut Catalog,
    ) -> Shared {
        let resource = self.origin(resource, catalog);
        let scope = self.origin(scope, catalog);
        Shared { resource, scope, layout: self.layout(layout, catalog) }
    }

    #[inline]
    fn layout(&mut self, number: usize, catalog: &mut Catalog) -> u32 {
        let (bytes, id) = &mut self.layouts[number];
        if *id == UNSEEN {
            *id = catalog.add_layout(bytes);
        }
        *id
    }

    #[inline]
    fn origin(&mut self, number: usize, catalog: &mut Catalog) -> u32 {
        if let (layout, values, UNSEEN) = self.origins[number] {
            let layout = self.layout(layout, catalog);
            self.origins[number].2 = catalog.add_origin_values(layout, values);
        }
        self.origins[number].2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two spans with no values, of one layout and one origin, both empty.
    fn rows(starts: [i64; 2]) -> Vec<u8> {
        let mut rows = vec![1, 0, 1, 0, 0];
        for (id, start) in (1..).zip(starts) {
            rows.extend([0, 0, 0, HEADER_BYTES as u8]);
            let start = Timestamp(start);
            Header { trace_id: [id; 16], start, span_id: 1, ..Header::default() }.put(&mut rows);
        }
        rows
    }

    #[test]
    fn a_record_that_lists_its_places_reads_like_one_that_does_not() {
        let tenant = Tenant::from_stored("t");
        let starts = [9, 4];
        let keys = [1, 2].map(|id| Key::trace(tenant.seed(), &[id; 16]));
        let mut old = vec![VERSION_WITH_PLACES, 1, b't', 2];
        for (key, start) in keys.iter().zip(starts) {
            old.extend([key.0.to_le_bytes(), i64::to_le_bytes(start)].as_flattened());
        }
        let old = Bytes::from([old, rows(starts)].concat());
        let new = join([&old].into_iter()).unwrap();
        assert!(new[0] == VERSION && new.ends_with(&rows(starts)));
        for record in [old, new] {
            let part = Part::open(&record).unwrap();
            let mut all = Rows::default();
            part.read_into(&mut all, |_, _| true).unwrap();
            assert_eq!(part.time, TimeRange::inclusive(Timestamp(4), Timestamp(9)));
            assert_eq!(Vec::from_iter(all.rows.iter().map(|row| row.key)), keys);
        }
    }
}
