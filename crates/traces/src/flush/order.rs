//! The order of a flush's spans, and where its blocks end.

use itertools::Itertools;
use treering_core::{Timestamp, budget};

use super::{LATE_NANOS, LentSpans};
use crate::{
    rows::{Catalog, HEADER_BYTES, Shared, Span},
    service::Services,
};

const LATE_SHARE: usize = 20;
const TIME_SAMPLES: usize = 1000;
const ROWS_PER_YIELD: usize = 16 << 10;
/// A block ends with the first service past the least size, or else at the greatest.
const LEAST_BLOCK_SPANS: usize = 512;
const MAX_BLOCK_SPANS: usize = 1024;
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Each block repeats its origins, so it goes on until its rows outweigh the largest, or to here.
const MAX_STRETCHED_BYTES: usize = 32 << 20;

pub(super) struct Order {
    /// Of the spans: by lateness, by service, and then as they arrived, which keeps a trace's spans together.
    pub positions: Vec<u32>,
    pub first_late: usize,
}

impl Order {
    /// Services are far fewer than spans, so the spans are counted and dealt, and never compared.
    pub async fn of(all: &LentSpans<'_>, services: &Services) -> Self {
        let hashes = (0..all.catalog.origins.values.len() as u32).map(|origin| services.of(origin));
        let distinct = hashes.clone().sorted_unstable().dedup().collect_vec();
        let ranks =
            hashes.map(|hash| distinct.partition_point(|&other| other < hash)).collect_vec();
        let cutoff = late_cutoff(&all.spans);
        let mut piles = Vec::with_capacity(all.spans.len());
        let mut places = vec![0; 2 * distinct.len()];
        for spans in all.spans.chunks(ROWS_PER_YIELD) {
            for span in spans {
                let is_late = span.header.start < cutoff;
                let pile =
                    usize::from(is_late) * distinct.len() + ranks[span.shared.resource as usize];
                places[pile] += 1;
                piles.push(pile as u32);
            }
            budget::give_way().await;
        }
        let mut end = 0;
        for place in &mut places {
            end += std::mem::replace(place, end);
        }
        let first_late = places.get(distinct.len()).copied().unwrap_or(0);
        let mut positions = vec![0; piles.len()];
        for (position, pile) in (0..).zip(piles) {
            positions[places[pile as usize]] = position;
            places[pile as usize] += 1;
        }
        budget::give_way().await;
        Self { positions, first_late }
    }
}

fn late_cutoff(spans: &[Span]) -> Timestamp {
    let some = spans.iter().step_by(1 + spans.len() / TIME_SAMPLES);
    let mut sample: Vec<_> = some.map(|span| span.header.start).collect();
    sample.sort_unstable();
    sample
        .get(sample.len() / LATE_SHARE)
        .map_or(Timestamp::MIN, |time| time.plus_nanos(-LATE_NANOS))
}

/// Weighs one block after another, as it is before it is compressed.
pub(super) struct BlockSize {
    block: u32,
    /// For each layout and each origin, the last block that had it.
    layouts: Vec<u32>,
    origins: Vec<u32>,
}

impl BlockSize {
    pub fn new(catalog: &Catalog) -> Self {
        let layouts = vec![0; catalog.layouts.values.len()];
        Self { block: 0, layouts, origins: vec![0; catalog.origins.values.len()] }
    }

    /// How many of the spans at `positions` the next block takes.
    pub fn of_next_block(
        &mut self,
        all: &LentSpans,
        services: &Services,
        positions: &[u32],
    ) -> usize {
        let LentSpans { catalog, spans } = all;
        self.block += 1;
        let is_new = |last_block: &mut u32| std::mem::replace(last_block, self.block) != self.block;
        let service = |at: usize| services.of(spans[positions[at] as usize].shared.resource);
        let mut row_bytes = 0;
        let mut shared_bytes = 0;
        let mut largest_origin = 0;
        for (at, &position) in positions.iter().enumerate() {
            let bytes = row_bytes + shared_bytes;
            let has_ended = at >= LEAST_BLOCK_SPANS && service(at) != service(at - 1);
            let is_full = has_ended || at >= MAX_BLOCK_SPANS || bytes >= MAX_BLOCK_BYTES;
            if is_full && (row_bytes >= largest_origin || bytes >= MAX_STRETCHED_BYTES) {
                return at;
            }
            let span = &spans[position as usize];
            let Shared { resource, scope, layout } = span.shared;
            row_bytes += HEADER_BYTES + span.values.len();
            if is_new(&mut self.layouts[layout as usize]) {
                shared_bytes += catalog.layout(layout).len();
            }
            for origin in [resource, scope] {
                if is_new(&mut self.origins[origin as usize]) {
                    shared_bytes += catalog.origin_bytes(origin);
                    largest_origin = largest_origin.max(catalog.origin_bytes(origin));
                }
            }
        }
        positions.len()
    }
}
