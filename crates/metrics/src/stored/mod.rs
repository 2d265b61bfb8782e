//! What a writer needs of its files: writing a flush, and reading back series and samples.

mod flush;
mod living;
mod newest;

use futures::future::try_join_all;
use treering_core::{FileMeta, Files, KeySet, Labels, Matcher, Query, Result};

pub use flush::Flush;
pub use living::living;
pub use newest::newest;

use crate::{
    codec::Value,
    histogram::Flat,
    id::Id,
    identity::{series_id, whole_families},
    samples::{Gather, Millis, Samples, Wanted},
    segment::{Scan, Segment},
};

pub fn holds_samples(file: &FileMeta) -> bool {
    [f64::KIND, Flat::KIND].contains(&file.kind)
}

/// What [`samples`] read.
pub struct Found<V>(Samples<V>);

impl<V: Clone> Found<V> {
    pub fn find(&self, id: Id, time_ms: i64) -> Option<&V> {
        self.0.find(id.to_format1(), time_ms)
    }
}

/// The samples that some series, with rising ids, have in a window.
pub async fn samples<V: Value>(
    files: &Files,
    list: &[FileMeta],
    ids: &[Id],
    window: Millis,
) -> Result<Found<V>> {
    let ids: Vec<_> = ids.iter().map(|id| (id.to_format1(), id.to_format1())).collect();
    let segments = Segment::open_all::<V>(files, list).await?;
    let (mut scan, mut gather) = (Scan::default(), Gather::new(window));
    scan.add(&segments, Wanted::Listed(&ids), window);
    scan.run(&mut gather, |_| Ok(())).await?;
    Ok(Found(gather.finish()))
}

/// For each family and series hash, in rising order of family, the ids under which that series may
/// have samples in a window.
pub async fn ids_by_hash(
    files: &Files,
    list: &[FileMeta],
    series: &[(u32, u128)],
    window: Millis,
) -> Result<Vec<Vec<Id>>> {
    let family = |&(family, _): &(u32, u128)| series_id(family, 0);
    let ids: KeySet = series.iter().map(|own| whole_families(family(own), family(own))).collect();
    let needed = |file: &&FileMeta| ids.overlaps(file.keys) && window.range().overlaps(file.time);
    let segments = Segment::open_all::<Labels>(files, list.iter().filter(needed)).await?;
    let loads = segments.iter().map(|segment| {
        let extents: Vec<_> = segment.blocks_among(&ids, window).map(|b| b.extent).collect();
        async move { segment.hash_indexes(&extents).await }
    });
    let mut found = vec![Vec::new(); series.len()];
    for index in try_join_all(loads).await?.into_iter().flatten() {
        let start = series.partition_point(|own| own.0 < *index.families.start());
        let end = series.partition_point(|own| own.0 <= *index.families.end());
        for (&(_, hash), found) in series.iter().zip(&mut found).take(end).skip(start) {
            found.extend(index.ids(hash).map(Id::from_format1));
        }
    }
    Ok(found)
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
    let (ids, mut found) = (crate::identity::ids_of(keys), Vec::new());
    let needed = |file: &&FileMeta| ids.overlaps(file.keys) && window.range().overlaps(file.time);
    let sieve = crate::segment::sieve::Sieve::new(ids.clone(), matchers).map(std::sync::Arc::new);
    for segment in Segment::open_sifted::<Labels>(files, list.iter().filter(needed), sieve).await? {
        let extents: Vec<_> = segment.blocks_among(&ids, window).map(|b| b.extent).collect();
        for extents in extents.chunks(64) {
            for page in segment.dictionaries(extents).await? {
                let rows = page.matching(query.tenant(), matchers, &ids, window);
                found.extend(rows.into_iter().map(|row| Id::from_format1(page.ids[row as usize])));
            }
        }
    }
    found.sort_unstable();
    Ok(found)
}
