//! The labels that a database's series have, and those that a selector names, as hashes.

use treering_core::{FileMeta, KeySet, Labels, Result, Selection, wire};
use treering_files::Files;

use crate::{
    codec::dictionary::Dictionary,
    identity::label_hash,
    segment::{Segment, terms::Wanted},
    table::Request,
};

/// About 8 MB of labels.
const BLOCKS_AT_ONCE: usize = 32;

/// `None` if some labels are lost.
pub(crate) async fn stored(files: &Files, list: &[FileMeta]) -> Result<Option<Vec<u64>>> {
    if list.iter().any(|file| file.size == 0) {
        return Ok(None);
    }
    let mut terms = foldhash::HashSet::default();
    for segment in Segment::open_all::<Labels>(files, list, &KeySet::all()).await? {
        let extents = Vec::from_iter(segment.blocks().map(|block| block.extent));
        for extents in extents.chunks(BLOCKS_AT_ONCE) {
            for block in segment.decoded(extents, Dictionary::decode).await? {
                let labels = (0..block.pair_count() as u32).map(|pair| block.label(pair));
                terms.extend(labels.map(|(name, value)| label_hash(name, value)));
            }
        }
    }
    Ok(Some(terms.into_iter().collect()))
}

pub(crate) fn wanted(selection: &Selection) -> Vec<Vec<u64>> {
    let request = wire::decode::<Request>(&selection.filter);
    request.map_or(Vec::new(), |request| Wanted::new(&selection.tenant, &request.matchers).0)
}
