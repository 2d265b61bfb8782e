//! When two spans are the same one, sent twice.
//!
//! Spans are stored with their attributes in the order sent, which a sender's hash maps may change
//! between two tries. So spans with equal ids and times are compared with each set of attributes,
//! and each map, in sorted order. Such ties are rare, and no other span pays for this.

use std::cmp::Ordering;

use itertools::Itertools;
use treering_columns::cursor::put_bytes;

use crate::{
    MAX_NESTING, Place,
    record::Record,
    rows::{Catalog, Shared, Span},
    value::{Type, raw_elements},
};

/// Sorts items by their spans' trace, start and content, and keeps one of each span's copies.
/// Neither the order nor the choice depends on catalog ids.
pub(crate) fn sort_and_drop_repeats<'a, T>(
    catalog: &Catalog,
    items: &mut Vec<T>,
    span: impl Fn(&T) -> Span<'a>,
) {
    items.sort_unstable_by(|a, b| {
        let (a, b) = (span(a), span(b));
        let as_sent = || records(catalog, &a).cmp(&records(catalog, &b));
        a.header.cmp(&b.header).then_with(|| compare_content(catalog, &a, &b).then_with(as_sent))
    });
    items.dedup_by(|a, b| {
        let (a, b) = (span(a), span(b));
        a.header == b.header && compare_content(catalog, &a, &b).is_eq()
    });
}

fn records<'a>(catalog: &'a Catalog, span: &Span<'a>) -> [Record<'a>; 3] {
    let Shared { resource, scope, layout } = span.shared;
    let own = Record { layout: catalog.layout(layout), values: span.values };
    [own, catalog.origin(resource), catalog.origin(scope)]
}

#[cold]
fn compare_content(catalog: &Catalog, a: &Span, b: &Span) -> Ordering {
    if a == b {
        return Ordering::Equal;
    }
    records(catalog, a).into_iter().map(sorted).cmp(records(catalog, b).into_iter().map(sorted))
}

/// A record's cells. Events and links are lists, and keep their order.
fn sorted(record: Record<'_>) -> Vec<(Place, &[u8], Type, Vec<u8>)> {
    let cells = record.cells().map(|(slot, bytes)| {
        (slot.place, slot.key, slot.kind, sorted_value(slot.kind, bytes, MAX_NESTING))
    });
    let mut cells: Vec<_> = cells.collect();
    for set in cells.chunk_by_mut(|a, b| a.0 == b.0) {
        set.sort_unstable();
    }
    cells
}

fn sorted_value(kind: Type, bytes: &[u8], depth: usize) -> Vec<u8> {
    let (Type::Array | Type::Map, Some(depth)) = (kind, depth.checked_sub(1)) else {
        return bytes.into();
    };
    let elements = raw_elements(bytes).map(|(kind, bytes)| {
        let mut element = vec![kind as u8];
        put_bytes(&mut element, &sorted_value(kind, bytes, depth));
        element
    });
    match kind {
        Type::Map => elements.tuples().sorted().flat_map(|(key, value)| [key, value]).concat(),
        _ => elements.concat(),
    }
}
