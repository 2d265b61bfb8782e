//! What a reader asks of a head, and the head's reply.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_columns::cursor::{put_bytes, put_varint, take_bytes, take_varint};
use treering_core::{Result, Snapshot, TimeRange, Timestamp};

use crate::{
    Field, Filter, Place, Values,
    part::Part,
    rows::Rows,
    source::{Source, distinct},
    value::Type,
    values::Interner,
};

#[derive(Serialize, Deserialize)]
pub(crate) enum Wanted {
    /// The reply is [`HeadSpans`], with at least those that pass. If `newest_only`, it may leave
    /// out the older of them.
    Spans { filter: Filter, newest_only: bool },
    /// The reply is [`HeadListing`], with what the spans that pass have, up to about `limit`.
    Listing { subject: Subject, filter: Filter, limit: usize },
}

/// What a listing is of.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Subject {
    Attributes,
    Values(Field),
}

impl Subject {
    /// The bytes that stand for an attribute in a listing.
    pub fn attribute(place: Place, key: &[u8]) -> Vec<u8> {
        [&[place as u8], key].concat()
    }

    /// Adds what `rows` have.
    pub fn list(&self, source: &dyn Source, rows: &[u32], out: &mut Interner) -> Result<()> {
        match self {
            _ if rows.is_empty() => {}
            Self::Attributes => source.fields(rows, &mut |place, key| {
                if place.is_attribute() {
                    out.intern(Type::Bytes, &Self::attribute(place, key));
                }
            }),
            Self::Values(field) => {
                let column = source.column(field)?;
                let values = column.values();
                if rows.len() == source.frame().len() {
                    out.extend(values);
                    return Ok(());
                }
                let codes = rows.iter().flat_map(|&row| column.codes(row as usize)).copied();
                for code in distinct(values.len(), codes) {
                    out.intern(values.kind(code), values.bytes(code));
                }
            }
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeadListing {
    /// No span behind the listing starts earlier.
    pub oldest: Timestamp,
    pub values: Values,
}

/// Unflushed spans, as parts.
pub(crate) struct HeadSpans {
    /// Spans that start earlier may be missing.
    pub complete_from: Timestamp,
    pub parts: Vec<Bytes>,
}

impl HeadSpans {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(self.parts.iter().map(|part| part.len() + 16).sum());
        if !self.parts.is_empty() {
            put_varint(&mut out, self.complete_from.0 as u64);
        }
        self.parts.iter().for_each(|part| put_bytes(&mut out, part));
        out.into()
    }

    pub fn of(snapshot: &Snapshot) -> Result<Self> {
        let (mut input, mut parts) = (&snapshot.unflushed[..], Vec::new());
        let complete_from = if input.is_empty() {
            Timestamp::MIN
        } else {
            Timestamp(take_varint(&mut input)? as i64)
        };
        while !input.is_empty() {
            parts.push(snapshot.unflushed.slice_ref(take_bytes(&mut input)?));
        }
        Ok(Self { complete_from, parts })
    }

    /// Covers the starts.
    pub fn time(&self) -> Result<TimeRange> {
        self.parts.iter().try_fold(TimeRange::EMPTY, |all, part| {
            Ok(Part::open(part)?
                .places()
                .fold(all, |all, (_, at)| all.hull(TimeRange::inclusive(at, at))))
        })
    }

    /// A snapshot's unflushed spans that retention has not hidden, in key order.
    pub fn rows(snapshot: &Snapshot) -> Result<Rows> {
        let mut all = Rows::default();
        for part in Self::of(snapshot)?.parts {
            Part::open(&part)?
                .read_into(&mut all, |_, time| snapshot.bounds.time.contains(time))?;
        }
        all.rows.sort_unstable_by_key(|row| row.key);
        Ok(all)
    }
}
