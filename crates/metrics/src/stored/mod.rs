//! What a writer needs of its files: writing a flush, and reading back series and samples.

mod flush;
mod living;
mod newest;

use std::ops::RangeInclusive;

use futures::future::try_join_all;
use treering_core::{FileMeta, Files, KeySet, Matcher, Query, Result, Weigh};

pub use flush::Flush;
pub use living::living;
pub use newest::newest;

use crate::{
    codec::{Format, Value, dictionary::Dictionary},
    histogram::Flat,
    id::Id,
    identity::{ShortHash, ids_of, whole_families},
    samples::{Millis, Pieces, Samples},
    segment::{Fetched, Reader, Segment, terms::Wanted},
};

/// The blocks of labels that are held decoded at once.
const WAVE_BLOCKS: usize = 128;

pub fn holds_samples(file: &FileMeta) -> bool {
    f64::holds(file) || Flat::holds(file)
}

fn in_window(list: &[FileMeta], window: Millis) -> Vec<&FileMeta> {
    list.iter().filter(|file| window.range().overlaps(file.time)).collect()
}

/// The samples that some series, with rising ids, have in a window.
pub async fn samples<V: Value>(
    files: &Files,
    list: &[FileMeta],
    ids: &[Id],
    window: Millis,
) -> Result<Samples<V>> {
    let prefixes = ids.iter().map(|&id| id.up_to(id)).collect();
    let mut all = Vec::new();
    for segment in Segment::open_all::<V>(files, in_window(list, window), &prefixes).await? {
        let mut blocks = Vec::new();
        segment.visit_blocks(ids, |block, _| {
            blocks.extend(block.time.overlaps(window).then_some(*block))
        });
        all.push((Fetched::plan(&segment, blocks, window), Reader::<V>::default()));
    }
    try_join_all(all.iter_mut().map(|(fetched, _)| fetched.fetch()).collect::<Vec<_>>()).await?;
    let (mut samples, mut pieces) = (Samples::default(), Pieces::default());
    for &id in ids {
        pieces.clear();
        for (fetched, reader) in &mut all {
            reader.append(fetched, id, &mut pieces)?;
            reader.close_passed();
        }
        pieces.sort();
        samples.push(id, &pieces.times, &pieces.values);
        treering_core::budget::give_way().await;
    }
    Ok(samples)
}

/// The series in files that a selector matches, in rising order.
pub async fn matching(
    files: &Files,
    list: &[FileMeta],
    query: &Query,
    keys: &KeySet,
    matchers: &[Matcher],
    window: Millis,
) -> Result<Vec<Id>> {
    let (prefixes, wanted) = (ids_of(keys), Wanted::new(query.tenant(), matchers));
    let segments =
        Segment::open_labels(files, in_window(list, window), (&prefixes, window), &wanted).await?;
    let mut matches = Vec::new();
    for (segment, blocks) in &segments {
        let prefixes = &prefixes;
        matches.push(async move {
            let (extents, mut ids) =
                (Vec::from_iter(blocks.iter().map(|own| own.extent)), Vec::new());
            for extents in extents.chunks(WAVE_BLOCKS) {
                for block in segment.decoded(extents, Dictionary::decode).await? {
                    let rows = block.matching(query.tenant(), matchers, prefixes, window);
                    ids.extend(rows.into_iter().map(|row| block.ids[row as usize]));
                }
                treering_core::budget::give_way().await;
            }
            Result::<_>::Ok(ids)
        });
    }
    let mut found = try_join_all(matches).await?.concat();
    found.sort();
    Ok(found)
}

/// For each family and series hash, in rising order of family, the ids under which that series may
/// have samples in a window. Only a hash's [`ShortHash`] is compared.
pub async fn ids_by_hash(
    files: &Files,
    list: &[FileMeta],
    series: &[(u32, u128)],
    window: Millis,
) -> Result<Vec<Vec<Id>>> {
    let prefixes = series.iter().map(|&(family, _)| Id { family, ..Id::MIN }.prefix());
    let prefixes: KeySet = prefixes.map(|prefix| whole_families(prefix, prefix)).collect();
    let all = Wanted::default();
    let segments =
        Segment::open_labels(files, in_window(list, window), (&prefixes, window), &all).await?;
    let mut loads = Vec::new();
    for (segment, blocks) in &segments {
        let extents: Vec<_> = blocks.iter().map(|block| block.extent).collect();
        loads.push(async move { segment.decoded(&extents, HashIndex::decode).await });
    }
    let mut found = vec![Vec::new(); series.len()];
    for index in try_join_all(loads).await?.into_iter().flatten() {
        let start = series.partition_point(|own| own.0 < *index.families.start());
        let end = series.partition_point(|own| own.0 <= *index.families.end());
        for (&(_, hash), found) in series.iter().zip(&mut found).take(end).skip(start) {
            found.extend(index.ids(ShortHash::of(hash)));
        }
        treering_core::budget::give_way().await;
    }
    Ok(found)
}

/// The ids of a block of labels, by series hash.
struct HashIndex {
    families: RangeInclusive<u32>,
    sorted: Vec<(ShortHash, Id)>,
}

impl Weigh for HashIndex {
    fn weight_bytes(&self) -> usize {
        size_of_val(&self.sorted[..])
    }
}

impl HashIndex {
    fn decode(block: &[u8], format: Format) -> Result<Self> {
        let dictionary = Dictionary::decode(block, format)?;
        let (ids, hashes) = (&dictionary.ids, dictionary.hashes().iter());
        let mut sorted: Vec<_> = hashes.map(|&hash| ShortHash::of(hash)).zip(ids.clone()).collect();
        sorted.sort_unstable();
        let family = |id: Option<&Id>| id.map_or(0, |id| id.family);
        Ok(Self { families: family(ids.first())..=family(ids.last()), sorted })
    }

    fn ids(&self, hash: ShortHash) -> impl Iterator<Item = Id> {
        let from = &self.sorted[self.sorted.partition_point(|entry| entry.0 < hash)..];
        from.iter().take_while(move |entry| entry.0 == hash).map(|entry| entry.1)
    }
}
