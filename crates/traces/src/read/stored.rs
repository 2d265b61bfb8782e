//! Loads the blocks of a segment that a reader wants, and keeps their columns in the cache.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use treering_core::{Charge, Extent, FileMeta, Files, Query, Result, Snapshot, Weigh};

use super::Hits;
use crate::{
    Column, Field, Filter, Place, Test, Values,
    rows::Rows,
    segment::{
        block::{Block, BlockSource, Translation},
        dictionary::Dictionary,
        directory::{BlockEntry, Directory, Section},
    },
    source::{Frame, Source},
};

struct StoredBlock {
    source: BlockSource,
    file: Arc<(Files, FileMeta)>,
    extent: Extent,
    _charge: Charge,
}

impl Source for StoredBlock {
    fn frame(&self) -> &Frame {
        self.source.frame()
    }

    fn column(&self, field: &Field) -> Result<Arc<Column>> {
        let Some(id) = self.source.dictionary.column_of(field) else { return Ok(Arc::default()) };
        let (files, file) = &*self.file;
        if let Some(column) = files.derived(file, self.extent, id as u32) {
            return Ok(column);
        }
        let column = self.source.column(id).map_err(|error| files.blame(file, error))?;
        Ok(files.keep_derived(file, self.extent, id as u32, column))
    }

    fn fields(&self, rows: &[u32], visit: &mut dyn FnMut(Place, &[u8])) {
        self.source.fields(rows, visit);
    }

    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        let ((files, file), mut known) = (&*self.file, Translation::new(&self.source.dictionary));
        self.source.expand(rows, &mut known, out).map_err(|error| files.blame(file, error))
    }
}

/// The query's tenant's blocks in `file` that `wants` picks and `filter` does not rule out, with
/// no rows chosen yet.
pub(super) async fn load_blocks(
    query: &Query,
    snapshot: &Snapshot,
    file: &FileMeta,
    filter: &Filter,
    wants: &(dyn Fn(&BlockEntry) -> bool + Sync),
) -> Result<Vec<Hits>> {
    let directory = Directory::read(&snapshot.files, file).await?;
    let own = directory.sections.iter().filter(|section| section.tenant == *query.tenant());
    let each = own.map(|section| async move {
        let blocks: Vec<_> = section.blocks.iter().filter(|entry| wants(entry)).collect();
        let (count, mut hits) = (blocks.len(), Vec::new());
        if count > 0 && filter.is_possible(&|field, _| section.fields.contains(field)) {
            hits = load_section(query, &snapshot.files, file, section, filter, blocks).await?;
        }
        query.record(|stats| stats.blocks_pruned += (count - hits.len()) as u64);
        Result::<_>::Ok(hits)
    });
    Ok(try_join_all(each).await?.into_iter().flatten().collect())
}

async fn load_section(
    query: &Query,
    files: &Files,
    file: &FileMeta,
    section: &Section,
    filter: &Filter,
    entries: Vec<&BlockEntry>,
) -> Result<Vec<Hits>> {
    let extents = |entries: &[&BlockEntry]| Vec::from_iter(entries.iter().map(|e| e.extent));
    let mut loading = std::pin::pin!(section.dictionary(files, file));
    let dictionary = match futures::poll!(&mut loading) {
        std::task::Poll::Ready(cached) => cached?,
        // Fetch the blocks into the cache meanwhile, which saves a round trip.
        std::task::Poll::Pending => {
            let all = extents(&entries);
            futures::try_join!(loading, files.blocks(file, &all))?.0
        }
    };
    let entries = prune(files, file, &dictionary, filter, entries).await?;
    let seed = section.tenant.seed();
    let decode =
        |at: usize, bytes: Bytes| Block::decode(&bytes, &dictionary, seed, entries[at].first_span);
    let blocks = files.decoded_many(file, &extents(&entries), decode).await?;
    let file = Arc::new((files.clone(), file.clone()));
    let each = blocks.into_iter().zip(&entries).map(|(block, entry)| {
        let mut charge = Charge::new(query);
        charge.add(block.weight_bytes())?;
        let source = BlockSource { block, dictionary: dictionary.clone() };
        Ok(Hits::new(StoredBlock {
            source,
            file: file.clone(),
            extent: entry.extent,
            _charge: charge,
        }))
    });
    each.collect()
}

/// Drops the blocks in which no value can pass, without decoding their trees. A value is either
/// listed in the dictionary or among a block's literals.
async fn prune<'a>(
    files: &Files,
    file: &FileMeta,
    dictionary: &Dictionary,
    filter: &Filter,
    entries: Vec<&'a BlockEntry>,
) -> Result<Vec<&'a BlockEntry>> {
    let (mut tests, mut passed, mut open) = (Vec::new(), Vec::new(), Vec::new());
    filter.tests(&mut tests);
    for (field, test) in tests {
        match dictionary.column_of(field) {
            Some(id) if test.passes_any(&dictionary.columns[id].values) => passed.push(test),
            Some(id) if !field.place.in_origin() => open.push((id, test)),
            _ => {}
        }
    }
    let is_possible_with = |more: &mut dyn Iterator<Item = &Test>| {
        let address = |test: &Test| std::ptr::from_ref(test);
        let passing: foldhash::HashSet<_> =
            more.map(address).chain(passed.iter().copied().map(address)).collect();
        filter.is_possible(&|_, test| passing.contains(&address(test)))
    };
    if is_possible_with(&mut std::iter::empty()) {
        return Ok(entries);
    }
    if !is_possible_with(&mut open.iter().map(|&(_, test)| test)) {
        return Ok(Vec::new());
    }

    let cached = |extent, id: usize| files.derived::<Values>(file, extent, id as u32);
    let extents = entries.iter().map(|entry| entry.extent);
    let missing: Vec<_> =
        extents.filter(|&at| open.iter().any(|&(id, _)| cached(at, id).is_none())).collect();
    let fetched = files.blocks(file, &missing).await?;
    let mut kept = Vec::new();
    for entry in entries {
        let mut found = Vec::new();
        for &(id, test) in &open {
            let literals = match cached(entry.extent, id) {
                Some(literals) => literals,
                None => {
                    let block = match missing.iter().position(|&at| at == entry.extent) {
                        Some(at) => fetched[at].clone(),
                        None => files.block(file, entry.extent).await?,
                    };
                    let literals = Block::literals(&block, id).map_err(|e| files.blame(file, e))?;
                    files.keep_derived(file, entry.extent, id as u32, literals)
                }
            };
            found.extend(test.passes_any(&literals).then_some(test));
        }
        kept.extend(is_possible_with(&mut found.into_iter()).then_some(entry));
    }
    Ok(kept)
}
