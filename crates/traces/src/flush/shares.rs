//! Cuts a flush with very many spans or distinct keys into several files. A key takes ten bytes in
//! the log, and hundreds in whatever writes or merges a file's directory and indexes.

use foldhash::HashSet;
use treering_core::budget;

use super::LentSpans;
use crate::{
    record::slots,
    rows::{Catalog, Span},
    token::Tokens,
};

/// A file has about this many, besides those of its first span, which the next file may need again.
const MAX_FIELDS: usize = 100_000;

/// Whether the tenants' spans have too many for one file.
pub(super) async fn is_crowded(catalogs: impl Iterator<Item = &Catalog>) -> bool {
    let mut count = 0;
    for catalog in catalogs {
        let mut fields = Fields::default();
        for layout in 0..catalog.layouts.values.len() as u32 {
            fields.add(catalog, layout);
            if count + fields.seen.len() > MAX_FIELDS {
                return true;
            }
        }
        count += fields.seen.len();
        budget::give_way().await;
    }
    false
}

/// The spans from `first` on that one file takes.
pub(super) fn share<'a>(all: &LentSpans<'a>, first: usize, most_spans: usize) -> LentSpans<'a> {
    let catalog = &all.catalog;
    let mut fields = Fields::default();
    let mut share = LentSpans::default();
    let mut most = None;
    let mut last = None;
    for span in all.spans[first..].iter().take(most_spans) {
        let [resource, scope] =
            [span.shared.resource, span.shared.scope].map(|id| catalog.origin_values(id).0);
        for layout in [resource, scope, span.shared.layout] {
            fields.add(catalog, layout);
        }
        if fields.seen.len() > *most.get_or_insert(fields.seen.len() + MAX_FIELDS) {
            break;
        }
        let shared = match last {
            Some((original, shared)) if original == span.shared => shared,
            _ => share.catalog.import(catalog, span.shared),
        };
        share.spans.push(Span { shared, ..*span });
        last = Some((span.shared, shared));
    }
    share
}

#[derive(Default)]
struct Fields {
    layouts: HashSet<u32>,
    seen: HashSet<Tokens>,
}

impl Fields {
    fn add(&mut self, catalog: &Catalog, layout: u32) {
        if self.layouts.insert(layout) {
            for slot in slots(catalog.layout(layout)) {
                self.seen.insert(Tokens::of(slot.place, slot.key));
            }
        }
    }
}
