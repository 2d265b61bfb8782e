//! When two spans are the same one, sent twice.
//!
//! Spans are stored with their attributes in the order sent, which a sender's hash maps may change
//! between two tries. So spans with equal ids and times are compared with each set of attributes,
//! and each map, in sorted order. Such ties are rare, and no other span pays for this.

use itertools::Itertools;
use sha2::{Digest, Sha256};
use treering_columns::cursor::put_bytes;

use crate::{
    MAX_NESTING, Place,
    record::Record,
    rows::{Catalog, Span},
    value::{Type, raw_elements},
};

/// Stand for a record in comparisons, so that each is sorted once however many spans tie.
#[derive(Clone, Copy)]
pub(crate) struct Digests {
    content: [u8; 32],
    as_sent: [u8; 32],
}

impl Digests {
    fn of(record: Record) -> Self {
        let mut content = Sha256::new();
        let mut bytes = Vec::new();
        for (place, key, kind, value) in sorted(record) {
            bytes.clear();
            bytes.extend([place as u8, kind as u8]);
            put_bytes(&mut bytes, key);
            put_bytes(&mut bytes, &value);
            content.update(&bytes);
        }
        let as_sent = Sha256::new().chain_update(record.layout).chain_update(record.values);
        Self { content: content.finalize().into(), as_sent: as_sent.finalize().into() }
    }
}

/// Sorts items by their spans' trace, start and content, and keeps one of each span's copies.
/// Neither the order nor the choice depends on catalog ids.
pub(crate) fn sort_and_drop_repeats<'a, T: Copy>(
    catalog: &Catalog,
    items: &mut Vec<T>,
    span: impl Fn(&T) -> Span<'a>,
) {
    items.sort_unstable_by_key(|item| span(item).header);
    let is_tied = |a: &T, b: &T| span(a).header == span(b).header;
    if items.windows(2).any(|pair| is_tied(&pair[0], &pair[1])) {
        let mut kept = Vec::with_capacity(items.len());
        for tied in items.chunk_by(is_tied) {
            match tied.iter().map(&span).all_equal() {
                true => kept.push(tied[0]),
                false => kept.extend(distinct(catalog, tied, &span)),
            }
        }
        *items = kept;
    }
}

#[cold]
fn distinct<'a, T: Copy>(catalog: &Catalog, tied: &[T], span: impl Fn(&T) -> Span<'a>) -> Vec<T> {
    let mut known = catalog.digests.lock();
    let each = tied.iter().map(|item| {
        let Span { shared, values, .. } = span(item);
        let span_digests = Digests::of(Record { layout: catalog.layout(shared.layout), values });
        let mut origin = |id| *known.entry(id).or_insert_with(|| Digests::of(catalog.origin(id)));
        let all = [span_digests, origin(shared.resource), origin(shared.scope)];
        (all.map(|digests| digests.content), all.map(|digests| digests.as_sent), *item)
    });
    let sorted = each.sorted_unstable_by(|a, b| (&a.0, &a.1).cmp(&(&b.0, &b.1)));
    sorted.dedup_by(|a, b| a.0 == b.0).map(|(.., item)| item).collect()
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
