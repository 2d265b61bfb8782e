//! Loads the blocks of a segment that a reader wants.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use treering_core::{Error, FileMeta, Files, Query, Result, Snapshot, Weigh};

use super::Charge;
use crate::{
    Field, Filter,
    rows::Rows,
    segment::{
        block::{Block, BlockSource},
        directory::{BlockEntry, Directory, Section},
    },
    source::{Cells, Source, narrow},
};

/// Some rows of a source.
pub(super) struct Hits {
    pub source: Box<dyn Source>,
    /// They rise.
    pub rows: Vec<u32>,
    /// Where the source is stored, to name in an error.
    file: Option<Arc<(Files, FileMeta)>>,
    _charge: Charge,
}

impl Hits {
    pub fn unflushed(source: impl Source + 'static) -> Self {
        Self { source: Box::new(source), rows: Vec::new(), file: None, _charge: Charge::default() }
    }

    pub fn narrow(&mut self, filter: &Filter) -> Result<()> {
        narrow(&*self.source, filter, &mut self.rows).map_err(|error| self.blame(error))
    }

    pub fn cells(&self, field: &Field) -> Result<Cells<'_>> {
        self.source.cells(field).map_err(|error| self.blame(error))
    }

    pub fn expand(&self, rows: &[u32], out: &mut Rows, charge: &mut Charge) -> Result<()> {
        let held = out.catalog.memory_bytes();
        self.source.expand(rows, out).map_err(|error| self.blame(error))?;
        charge.add(out.catalog.memory_bytes() - held + out.buffers.last().map_or(0, Bytes::len))
    }

    fn blame(&self, error: Error) -> Error {
        match self.file.as_deref() {
            Some((files, file)) => files.blame(file, error),
            None => error,
        }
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
        let mut blocks: Vec<_> = section.blocks.iter().filter(|entry| wants(entry)).collect();
        if !filter.is_possible(&|field, _| section.fields.contains(field)) {
            query.record(|stats| stats.blocks_pruned += blocks.len() as u64);
            blocks.clear();
        }
        load_section(query, &snapshot.files, file, section, &blocks).await
    });
    Ok(try_join_all(each).await?.into_iter().flatten().collect())
}

async fn load_section(
    query: &Query,
    files: &Files,
    file: &FileMeta,
    section: &Section,
    entries: &[&BlockEntry],
) -> Result<Vec<Hits>> {
    if entries.is_empty() {
        return Ok(Vec::new());
    }
    let extents: Vec<_> = entries.iter().map(|entry| entry.extent).collect();
    let mut loading = std::pin::pin!(section.dictionary(files, file));
    let dictionary = match futures::poll!(&mut loading) {
        std::task::Poll::Ready(cached) => cached?,
        // Fetch the blocks into the cache meanwhile, which saves a round trip.
        std::task::Poll::Pending => futures::try_join!(loading, files.blocks(file, &extents))?.0,
    };
    let seed = section.tenant.seed();
    let decode =
        |at: usize, bytes: Bytes| Block::decode(&bytes, &dictionary, seed, entries[at].first_span);
    let blocks = files.decoded_many(file, &extents, decode).await?;
    let file = Some(Arc::new((files.clone(), file.clone())));
    let each = blocks.into_iter().map(|block| {
        let mut charge = Charge::new(query);
        charge.add(block.weight_bytes())?;
        let source = Box::new(BlockSource { block, dictionary: dictionary.clone() });
        Ok(Hits { source, rows: Vec::new(), file: file.clone(), _charge: charge })
    });
    each.collect()
}
