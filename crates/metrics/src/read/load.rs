//! Fetches the blocks of many series at once, and holds them for the parts that read them. So
//! requests are few and large, and what a query has fetched it never fetches again, however small
//! the cache.

use std::{ops::Range, sync::Arc};

use futures::future::try_join_all;
use treering_core::{Charge, Result};

use super::{
    join::{Hit, Joined},
    part::StoredPart,
    plan::Plan,
    source::Segments,
    windows::{Doubts, Windows},
};
use crate::{
    id::Id,
    samples::Millis,
    segment::{Fetched, Segment, index::Block},
};

/// A load takes one of this many shares of the query's memory, unless one series needs more.
const SHARES: u64 = 16;
/// The samples of a part: a millisecond or two of work.
const MIN_PART_WEIGHT: f64 = (256 << 10) as f64;
/// A series costs about as much as this many of its samples.
const SERIES_WEIGHT: f64 = 64.0;
/// Neighbouring parts both open the blocks where they meet. So a part takes this many times those.
const BLOCKS_PER_PART: f64 = 4.0;

/// What the loads of one pass share.
pub struct Selected {
    pub plan: Arc<Plan>,
    /// For each source.
    segments: Vec<Segments>,
    pub joined: Joined,
}

/// The blocks of one source, oldest first.
#[derive(Default)]
pub struct Blocks {
    pub floats: Vec<Fetched>,
    pub histograms: Vec<Fetched>,
}

pub struct Load {
    pub selected: Arc<Selected>,
    hits: Range<usize>,
    pub sources: Vec<Blocks>,
    /// About how many samples will be decoded.
    weight: f64,
    /// About how many samples the largest block of each file has, summed over the files.
    opened_weight: f64,
    charge: Charge,
}

impl Load {
    /// Cuts the series of a pass into loads.
    pub fn plan_all(plan: Arc<Plan>, segments: Vec<Segments>, joined: Joined) -> Vec<Self> {
        let most_bytes = plan.share_bytes(SHARES);
        let mut pending = Vec::from([0..joined.hits.len(); 1]);
        let mut loads = Vec::new();
        let selected = Arc::new(Selected { plan, segments, joined });
        while let Some(hits) = pending.pop() {
            let load =
                Self::plan(&selected, &selected.joined.hits[hits.clone()], &Doubts::default());
            let pieces =
                selected.cut(hits.clone(), load.stored_bytes().div_ceil(most_bytes.max(1)));
            if pieces.len() > 1 {
                pending.extend(pieces.into_iter().rev());
            } else if !hits.is_empty() {
                loads.push(Self { hits, ..load });
            }
        }
        loads
    }

    /// Lists the blocks that some hits need, or their summaries where those may serve.
    pub fn plan(selected: &Arc<Selected>, hits: &[Hit], doubts: &Doubts) -> Self {
        let plan = &selected.plan;
        let mut ids = vec![Vec::new(); selected.segments.len()];
        hits.iter().for_each(|hit| ids[hit.source as usize].push(hit.id));
        let mut this = Self {
            selected: selected.clone(),
            hits: 0..0,
            sources: Vec::new(),
            weight: hits.len() as f64 * SERIES_WEIGHT,
            opened_weight: 0.0,
            charge: Charge::new(&plan.query),
        };
        for ((source, segments), mut ids) in plan.sources.iter().zip(&selected.segments).zip(ids) {
            ids.sort();
            let mut choose = |all: &[Segment], windows| {
                all.iter()
                    .filter_map(|segment| {
                        this.choose(segment, &ids, source.window, (windows, doubts))
                    })
                    .collect()
            };
            let floats = choose(&segments.floats, plan.needs.windows);
            let histograms = choose(&segments.histograms, None);
            this.sources.push(Blocks { floats, histograms });
        }
        this
    }

    fn choose(
        &mut self,
        segment: &Segment,
        ids: &[Id],
        window: Millis,
        (windows, doubts): (Option<Windows>, &Doubts),
    ) -> Option<Fetched> {
        let mut blocks = Vec::new();
        let mut largest = 0;
        segment.visit_blocks(ids, |&block, block_ids| {
            let Block { time, summary, hourly, period, series, .. } = block;
            if !time.overlaps(window) || windows.is_some_and(|windows| !windows.touch(time)) {
                return;
            }
            let may_be_thinned = window.covers(time) && !doubts.touch(time);
            let block = match windows.filter(|windows| windows.fidelity.is_some() && may_be_thinned)
            {
                Some(windows) if summary.length > 0 && !windows.cut(time) => {
                    Block { extent: summary, weight: 16 * series, ..block }
                }
                Some(windows) if hourly.length > 0 && windows.have_edges_of(period) => {
                    Block { extent: hourly, weight: block.weight / 8, ..block }
                }
                _ => block,
            };
            let share = block_ids.len().min(series as usize) as f64 / f64::from(series.max(1));
            self.weight += share * f64::from(block.weight);
            largest = largest.max(block.weight);
            blocks.push(block);
        });
        self.opened_weight += f64::from(largest);
        (!blocks.is_empty()).then(|| Fetched::plan(segment, blocks, window))
    }

    pub fn is_small(&self) -> bool {
        self.weight + self.opened_weight < MIN_PART_WEIGHT
    }

    fn stored_bytes(&self) -> usize {
        let all =
            self.sources.iter().flat_map(|source| source.floats.iter().chain(&source.histograms));
        all.map(Fetched::stored_bytes).sum()
    }

    pub async fn fetch(mut self) -> Result<Arc<Self>> {
        self.charge.add(self.stored_bytes())?;
        let all = self
            .sources
            .iter_mut()
            .flat_map(|source| source.floats.iter_mut().chain(&mut source.histograms));
        try_join_all(all.map(Fetched::fetch).collect::<Vec<_>>()).await?;
        Ok(Arc::new(self))
    }

    pub async fn into_parts(self) -> Result<Vec<StoredPart>> {
        let load = self.fetch().await?;
        // Format 1 orders its series otherwise than other databases, so each part opens most blocks.
        let sources = &load.selected.plan.sources;
        let is_mixed = sources.len() > 1 && sources.iter().any(|source| source.has_ungrouped);
        let each = MIN_PART_WEIGHT.max(BLOCKS_PER_PART * load.opened_weight);
        let count = if is_mixed { 1 } else { (load.weight / each).round() as usize };
        let pieces = load.selected.cut(load.hits.clone(), count).into_iter();
        Ok(pieces.map(|hits| StoredPart::new(load.clone(), hits)).collect())
    }
}

impl Selected {
    /// Cuts some hits into about so many even pieces of whole series.
    fn cut(&self, hits: Range<usize>, count: usize) -> Vec<Range<usize>> {
        let mut pieces = Vec::new();
        let mut start = hits.start;
        let count = count.clamp(1, hits.len().max(1));
        for piece in 1..=count {
            let end = self.joined.series_start(hits.start + hits.len() * piece / count);
            if end > start {
                pieces.push(std::mem::replace(&mut start, end)..end);
            }
        }
        pieces
    }
}
