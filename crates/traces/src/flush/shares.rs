//! Cuts a flush with very many spans or distinct keys into several files. A key takes ten bytes in
//! the log, and hundreds in whatever writes or merges a file's directory and indexes.

use foldhash::HashSet;
use treering_core::budget;

use crate::{record::slots, rows::Rows, token::Tokens};

/// A file has about this many, besides those of its first span, which the next file may need again.
const MAX_FIELDS: usize = 100_000;

/// Whether the tenants' spans have too many for one file.
pub(super) async fn is_crowded(tenants: impl Iterator<Item = &Rows>) -> bool {
    let mut count = 0;
    for all in tenants {
        let mut fields = Fields::default();
        for layout in 0..all.catalog.layouts.values.len() as u32 {
            fields.add(all, layout);
            if count + fields.seen.len() > MAX_FIELDS {
                return true;
            }
        }
        count += fields.seen.len();
        budget::give_way().await;
    }
    false
}

/// The rows from `first` on that one file takes.
pub(super) fn share(all: &Rows, first: usize, most_spans: usize) -> Rows {
    let mut fields = Fields::default();
    let mut rows = Vec::new();
    let mut most = None;
    for (position, row) in (0..).zip(&all.rows).skip(first).take(most_spans) {
        let [resource, scope] =
            [row.shared.resource, row.shared.scope].map(|id| all.catalog.origin_values(id).0);
        [resource, scope, row.shared.layout].into_iter().for_each(|layout| fields.add(all, layout));
        if fields.seen.len() > *most.get_or_insert(fields.seen.len() + MAX_FIELDS) {
            break;
        }
        rows.push(position);
    }
    let mut share = Rows::default();
    all.copy(&rows, &mut share);
    share
}

#[derive(Default)]
struct Fields {
    layouts: HashSet<u32>,
    seen: HashSet<Tokens>,
}

impl Fields {
    fn add(&mut self, all: &Rows, layout: u32) {
        if self.layouts.insert(layout) {
            for slot in slots(all.catalog.layout(layout)) {
                self.seen.insert(Tokens::of(slot.place, slot.key));
            }
        }
    }
}
