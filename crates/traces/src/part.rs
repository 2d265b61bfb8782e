//! Some rows of one tenant as bytes: a gateway's part, a log record, or a head's reply.

use bytes::Bytes;
use treering_columns::cursor::{
    damaged, put_bytes, put_varint, take, take_bytes, take_count, take_version,
};
use treering_core::{Key, Result, Tenant, TimeRange, Timestamp, varint};

use crate::{
    rows::{Catalog, HEADER_BYTES, Header, Row, Rows, Shared},
    value::take_sized,
    values::Values,
};

const VERSION: u8 = 1;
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
    pub fn of<'r>(catalog: &'a Catalog, rows: impl Iterator<Item = &'r Row>) -> Self {
        let mut layouts = Used::of(&catalog.layouts.values);
        let mut origins = Used::of(&catalog.origins.values);
        let mut row_bytes = 0;
        for row in rows {
            origins.number(row.shared.resource);
            origins.number(row.shared.scope);
            layouts.number(row.shared.layout);
            row_bytes += 8 + row.length as usize;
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
    pub fn put_row(&mut self, row: &Row, bytes: &[u8], out: &mut Vec<u8>) {
        put_varint(out, self.origins.number(row.shared.resource));
        put_varint(out, self.origins.number(row.shared.scope));
        put_varint(out, self.layouts.number(row.shared.layout));
        put_bytes(out, bytes);
    }
}

pub(crate) fn encode<'a>(
    tenant: &Tenant,
    from: &Rows,
    rows: impl ExactSizeIterator<Item = &'a Row> + Clone,
) -> Bytes {
    let mut numbering = Numbering::of(&from.catalog, rows.clone());
    let front_bytes = 16 + tenant.as_str().len() + PLACE_BYTES * rows.len();
    let mut out = Vec::with_capacity(front_bytes + numbering.bytes());
    out.push(VERSION);
    put_bytes(&mut out, tenant.as_str().as_bytes());
    put_varint(&mut out, rows.len() as u64);
    for row in rows.clone() {
        out.extend_from_slice(&row.key.0.to_le_bytes());
        out.extend_from_slice(&Header::read(from.bytes(row)).start.0.to_le_bytes());
    }
    numbering.put_lists(&mut out);
    rows.for_each(|row| numbering.put_row(row, from.bytes(row), &mut out));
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

/// A part whose front has been read. Keys and times come first, so checking them is cheap.
pub(crate) struct Part<'a> {
    whole: &'a Bytes,
    pub tenant: &'a str,
    places: &'a [u8],
    rest: &'a [u8],
}

impl<'a> Part<'a> {
    pub fn open(whole: &'a Bytes) -> Result<Self> {
        let mut rest = &whole[..];
        take_version(&mut rest, VERSION)?;
        if u32::try_from(whole.len()).is_err() {
            return Err(damaged("a part of 4 GiB or more"));
        }
        let tenant = str::from_utf8(take_bytes(&mut rest)?).map_err(|_| damaged("a tenant"))?;
        let count = take_count(&mut rest, whole.len())?;
        let places = take(&mut rest, count * PLACE_BYTES)?;
        Ok(Self { whole, tenant, places, rest })
    }

    pub fn places(&self) -> impl Iterator<Item = (Key, Timestamp)> + use<'a> {
        self.places.as_chunks::<PLACE_BYTES>().0.iter().map(|&place| {
            let place = u128::from_le_bytes(place);
            (Key(place as u64), Timestamp((place >> 64) as i64))
        })
    }

    pub fn len(&self) -> usize {
        self.places.len() / PLACE_BYTES
    }

    /// Covers the starts.
    pub fn time(&self) -> TimeRange {
        TimeRange::around(self.places().map(|(_, start)| start))
    }

    /// Checks that [`Self::read_into`] cannot fail.
    pub fn check(&self) -> Result<()> {
        let mut rest = self.rest;
        let lists = Lists::take(&mut rest)?;
        for (_, time) in self.places() {
            if Header::read(lists.take_span(&mut rest)?.1).start != time {
                return Err(damaged("a span's start"));
            }
        }
        Ok(())
    }

    /// Adds the rows that pass `keep`, without copying them.
    pub fn read_into(
        &self,
        out: &mut Rows,
        mut keep: impl FnMut(Key, Timestamp) -> bool,
    ) -> Result<()> {
        let mut rest = self.rest;
        let mut lists = Lists::take(&mut rest)?;
        for (key, time) in self.places() {
            let (numbers, span) = lists.take_span(&mut rest)?;
            if keep(key, time) {
                let shared = lists.shared(numbers, &mut out.catalog);
                let end = self.whole.len() - rest.len();
                out.push(key, shared, &self.whole[..end], end - span.len());
            }
        }
        out.buffers.push(self.whole.clone());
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
