//! Some rows of one tenant as bytes: a gateway's part, a log record, or a head's reply.

use bytes::Bytes;
use treering_columns::cursor::{
    damaged, put_bytes, put_varint, take, take_byte, take_bytes, take_count,
};
use treering_core::{Key, Result, Tenant, Timestamp};

use crate::{
    rows::{HEADER_BYTES, Header, Row, Rows, Shared},
    value::Type,
    values::{Interner, Values},
};

const VERSION: u8 = 1;
const PLACE_BYTES: usize = 16;
const UNSEEN: u32 = u32::MAX;

/// Numbers the entries of a list that a part uses, in the order of first use.
struct Used<'a> {
    list: &'a Values,
    numbers: Vec<u32>,
    entries: Vec<&'a [u8]>,
    bytes: usize,
}

impl<'a> Used<'a> {
    fn of(list: &'a Values) -> Self {
        Self { list, numbers: vec![UNSEEN; list.len()], entries: Vec::new(), bytes: 0 }
    }

    #[inline]
    fn number(&mut self, id: u32) -> u64 {
        if self.numbers[id as usize] == UNSEEN {
            self.numbers[id as usize] = self.entries.len() as u32;
            self.entries.push(self.list.bytes(id));
            self.bytes += self.list.bytes(id).len() + 4;
        }
        self.numbers[id as usize].into()
    }

    fn put(&self, out: &mut Vec<u8>) {
        put_varint(out, self.entries.len() as u64);
        self.entries.iter().for_each(|entry| put_bytes(out, entry));
    }
}

pub(crate) fn encode<'a>(
    tenant: &Tenant,
    from: &Rows,
    rows: impl ExactSizeIterator<Item = &'a Row> + Clone,
) -> Bytes {
    let mut layouts = Used::of(&from.catalog.layouts.values);
    let mut origins = Used::of(&from.catalog.origins.values);
    let mut size = 32 + tenant.as_str().len();
    for row in rows.clone() {
        origins.number(row.shared.resource);
        origins.number(row.shared.scope);
        layouts.number(row.shared.layout);
        size += PLACE_BYTES + 8 + row.length as usize;
    }

    let mut out = Vec::with_capacity(size + layouts.bytes + origins.bytes);
    out.push(VERSION);
    put_bytes(&mut out, tenant.as_str().as_bytes());
    put_varint(&mut out, rows.len() as u64);
    for row in rows.clone() {
        out.extend_from_slice(&row.key.0.to_le_bytes());
        out.extend_from_slice(&Header::read(from.bytes(row)).start.0.to_le_bytes());
    }
    layouts.put(&mut out);
    origins.put(&mut out);
    for row in rows {
        put_varint(&mut out, origins.number(row.shared.resource));
        put_varint(&mut out, origins.number(row.shared.scope));
        put_varint(&mut out, layouts.number(row.shared.layout));
        put_bytes(&mut out, from.bytes(row));
    }
    out.into()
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
        if take_byte(&mut rest)? != VERSION || u32::try_from(whole.len()).is_err() {
            return Err(damaged("spans in an unknown format"));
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

    /// Checks that [`Self::read_into`] cannot fail.
    pub fn check(&self) -> Result<()> {
        let mut rest = self.rest;
        let (layouts, origins) = (Entries::take(&mut rest)?, Entries::take(&mut rest)?);
        for (_, time) in self.places() {
            if Header::read(take_row(&mut rest, &layouts, &origins)?.1).start != time {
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
        let (mut layouts, mut origins) = (Entries::take(&mut rest)?, Entries::take(&mut rest)?);
        for (key, time) in self.places() {
            let ([resource, scope, layout], span) = take_row(&mut rest, &layouts, &origins)?;
            if keep(key, time) {
                let shared = Shared {
                    resource: origins.id(resource, &mut out.catalog.origins),
                    scope: origins.id(scope, &mut out.catalog.origins),
                    layout: layouts.id(layout, &mut out.catalog.layouts),
                };
                let end = self.whole.len() - rest.len();
                out.push(key, shared, &self.whole[..end], end - span.len());
            }
        }
        out.buffers.push(self.whole.clone());
        Ok(())
    }
}

#[inline(always)]
fn take_row<'a>(
    input: &mut &'a [u8],
    layouts: &Entries,
    origins: &Entries,
) -> Result<([usize; 3], &'a [u8])> {
    let mut number = |of: &Entries| match take_count(input, usize::MAX)? {
        number if number < of.0.len() => Ok(number),
        _ => Err(damaged("a span's layout, resource or scope")),
    };
    let numbers = [number(origins)?, number(origins)?, number(layouts)?];
    match take_bytes(input)? {
        span if span.len() >= HEADER_BYTES => Ok((numbers, span)),
        _ => Err(damaged("a span's header")),
    }
}

/// A part's layouts or origins, and the ids of those that are in the reader's catalog.
struct Entries<'a>(Vec<(&'a [u8], u32)>);

impl<'a> Entries<'a> {
    fn take(input: &mut &'a [u8]) -> Result<Self> {
        let count = take_count(input, input.len())?;
        let mut entries = Vec::with_capacity(count);
        for _ in 0..count {
            entries.push((take_bytes(input)?, UNSEEN));
        }
        Ok(Self(entries))
    }

    #[inline]
    fn id(&mut self, number: usize, interner: &mut Interner) -> u32 {
        let (bytes, id) = &mut self.0[number];
        if *id == UNSEEN {
            *id = interner.intern(Type::Bytes, bytes);
        }
        *id
    }
}
