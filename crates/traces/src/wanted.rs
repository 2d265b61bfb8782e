//! What a reader asks of a head, and the head's reply.

use serde::{Deserialize, Serialize};
use treering_columns::cursor::take_bytes;
use treering_core::{Result, Snapshot, Timestamp};

use crate::{
    Field, Filter, Place, Spans, Values,
    part::Part,
    rows::Rows,
    source::{Source, distinct},
    value::Type,
    values::Interner,
};

#[derive(Serialize, Deserialize)]
pub(crate) enum Wanted {
    /// Every span, whole. The reply is parts, each behind its length.
    Rows,
    /// The reply is [`HeadMatches`]. If `newest_only`, it may leave out the older of them.
    Matches { filter: Filter, fields: Vec<Field>, newest_only: bool },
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
    /// No span behind the listing starts earlier. Only earlier versions read this.
    pub oldest: Timestamp,
    pub values: Values,
}

/// The spans that pass a filter, with only the fields that were asked for.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeadMatches {
    /// Spans that start earlier may be missing.
    pub complete_from: Timestamp,
    pub spans: Spans,
}

/// The reply to [`Wanted::Rows`], in key order, without what retention hides.
pub(crate) fn unflushed_rows(snapshot: &Snapshot) -> Result<Rows> {
    let (mut input, mut all) = (&snapshot.unflushed[..], Rows::default());
    while !input.is_empty() {
        let part = snapshot.unflushed.slice_ref(take_bytes(&mut input)?);
        Part::open(&part)?.read_into(&mut all, |_, time| snapshot.bounds.time.contains(time))?;
    }
    all.rows.sort_unstable_by_key(|row| row.key);
    Ok(all)
}
