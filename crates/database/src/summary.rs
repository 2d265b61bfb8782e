//! An archived epoch's summary: its totals, and a filter that lets wide queries pass it by.
//!
//! The filter is a set of terms, such as hashes of labels. It is a hash table whose pages are of one
//! size, so a look-up is one small read.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use treering_context::{Context, Lane};
use treering_core::{
    DatabaseId, Error, Extent, FileBuilder, FileMeta, Query, Result, Selection, Signal, wire,
};
use treering_files::Files;
use treering_map::{Epoch, Holding, Usage, archive::Summary, layout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::manifest::Stored;

pub const DATABASES_AT_ONCE: usize = 32;
const MEAN_PAGE_TERMS: usize = 512;
/// With more of one signal's, the filter has none of them. They take 64 MB while it is built.
const MOST_TERMS: usize = 8 << 20;
/// The term of a signal that has files, and of one whose other terms are not known.
const PRESENT: u64 = 0;
const UNKNOWN: u64 = 1;

/// `None` if they are not known.
type Terms = Option<Vec<u64>>;

fn hash(signal: Signal, term: u64) -> u64 {
    xxh3_64_with_seed(&term.to_le_bytes(), signal as u64)
}

fn page_of(hash: u64, pages: u32) -> u32 {
    (((hash >> 32) * u64::from(pages)) >> 32) as u32
}

fn filters(cx: &Context) -> Files {
    Files::new(cx.segments.clone(), cx.env.cache.clone(), layout::summaries())
}

/// Reads those of a dormant epoch's databases that have been `opened`, and stores a filter under
/// `stem`. Fails if any is awake or damaged.
pub async fn summarize(
    cx: &Arc<Context>,
    epoch: &Epoch,
    opened: Vec<DatabaseId>,
    stem: String,
) -> Result<Summary> {
    let start = |id: DatabaseId| {
        cx.run(Lane::Compaction, read(cx.clone(), id, epoch.holdings[id.range as usize]))
    };
    let mut reads = stream::iter(opened).map(start).buffer_unordered(DATABASES_AT_ONCE);
    let mut usage = Usage::default();
    let mut terms = Signal::ALL.map(|_| Some(Vec::new()));
    while let Some((own_usage, own_terms)) = reads.try_next().await? {
        usage.add(&own_usage);
        for (all, of_database) in terms.iter_mut().zip(own_terms) {
            *all = all.take().zip(of_database).and_then(union);
        }
    }
    let (file, meta) = build_filter(&usage, terms);
    let filter = filters(cx).writer(stem).put(file, meta).await?;
    let expires = epoch.holdings.iter().filter_map(|holding| holding.dormant()?.expires).min();
    Ok(Summary { usage, expires, filter })
}

fn union((mut all, more): (Vec<u64>, Vec<u64>)) -> Terms {
    all.extend(more);
    // The stable sort merges runs that are sorted already.
    all.sort();
    all.dedup();
    (all.len() <= MOST_TERMS).then_some(all)
}

async fn read(cx: Arc<Context>, id: DatabaseId, holding: Holding) -> Result<(Usage, [Terms; 3])> {
    let awake = || Error::Stale(format!("database {id} is not at rest"));
    let dormant = holding.dormant().ok_or_else(awake)?;
    let manifest = Stored::at_least(&cx.data, id, dormant.manifest_version).await?;
    manifest.gaps().next().map_or(Ok(()), |gap| Err(gap.error()))?;
    if !manifest.is_at_rest(dormant) {
        return Err(awake());
    }
    let files = cx.files(id).passing();
    let mut terms = Signal::ALL.map(|_| Some(Vec::new()));
    for signal in Signal::ALL {
        let list = manifest.table(signal).files.list();
        if !list.is_empty() {
            terms[signal as usize] = cx.engine(signal).terms(&files, list).await?;
        }
    }
    Ok((manifest.usage(), terms))
}

/// Every page has the terms that each look-up asks for.
fn build_filter(usage: &Usage, terms: [Terms; 3]) -> (FileBuilder, FileMeta) {
    let count = terms.iter().flatten().map(Vec::len).sum::<usize>() / MEAN_PAGE_TERMS + 1;
    let mut pages = vec![Vec::new(); count];
    for (signal, terms) in Signal::ALL.into_iter().zip(terms) {
        let present = (usage.files[signal as usize] > 0).then_some(PRESENT);
        for common in present.into_iter().chain(terms.is_none().then_some(UNKNOWN)) {
            pages.iter_mut().for_each(|page| page.extend(entry(hash(signal, common))));
        }
        for hash in terms.into_iter().flatten().map(|term| hash(signal, term)) {
            pages[page_of(hash, count as u32) as usize].extend(entry(hash));
        }
    }
    let size = pages.iter().map(Vec::len).max().unwrap_or(0);
    let mut file = FileBuilder::default();
    let extents = Vec::from_iter(pages.into_iter().map(|mut page| {
        page.resize(size, 0);
        file.push(&page)
    }));
    let summary = wire::encode(&(count as u32, extents[0]));
    (file, FileMeta { level: 1, summary, ..FileMeta::default() })
}

fn entry(hash: u64) -> [u8; 4] {
    (hash as u32).to_le_bytes()
}

/// Whether an epoch may have a record of the selection, whose engine has named the `wanted` terms.
pub async fn may_match(
    cx: &Context,
    query: &Query,
    Summary { filter, .. }: &Summary,
    (Selection { signal, .. }, wanted): (&Selection, &[Vec<u64>]),
) -> Result<bool> {
    let (count, first): (u32, Extent) = wire::decode(&filter.summary)?;
    let files = filters(cx).for_query(query);
    let has = |page: &[u8], term| page.as_chunks().0.contains(&entry(hash(*signal, term)));
    let extent = |&term: &u64| Extent {
        offset: first.offset + first.length * page_of(hash(*signal, term), count),
        ..first
    };
    // In turn, since the first list rules most epochs out.
    let any = [vec![PRESENT]];
    for list in if wanted.is_empty() { &any } else { wanted } {
        let pages = files.blocks(filter, &Vec::from_iter(list.iter().map(extent))).await?;
        let mut found = pages.iter().zip(list);
        if !found.any(|(page, &term)| has(page, term) || has(page, UNKNOWN)) {
            return Ok(false);
        }
    }
    Ok(true)
}
