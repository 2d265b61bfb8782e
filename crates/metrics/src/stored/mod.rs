//! What a writer needs of its files: writing a flush, and reading back series and samples.

mod flush;
mod last;
mod living;
mod newest;
mod points;

use std::ops::RangeInclusive;

use futures::future::{join_all, try_join_all};
use treering_core::{Error, FileMeta, Key, KeySet, Matcher, Query, Result, re2::MatchPacer};
use treering_files::{Files, Weigh};

pub use flush::Flush;
pub use last::{LastSample, last_samples};
pub use living::{Living, living};
pub use newest::newest;
pub use points::{FetchBudget, Reach, visit_points};

use crate::{
    codec::{Format, Value, dictionary::Dictionary},
    histogram::Flat,
    id::Id,
    identity::{ShortHash, ids_of, whole_families},
    life::lives_for,
    read::takes_hashes,
    samples::Millis,
    segment::{Segment, terms::Wanted},
    source::Source,
};

/// The blocks of labels that are held decoded at once.
const WAVE_BLOCKS: usize = 128;

pub fn holds_samples(file: &FileMeta) -> bool {
    f64::holds(file) || Flat::holds(file)
}

/// Whether a file may have samples under [`Id::orphaned`] ids.
pub fn holds_orphans(file: &FileMeta) -> bool {
    holds_samples(file) && file.keys.first == Key(0)
}

/// Whether an error says that a file is missing or damaged.
pub fn is_loss(error: &Error) -> bool {
    matches!(error, Error::Stale(_) | Error::Corrupt(_))
}

/// `None` in place of an error that [`is_loss`].
pub fn unless_lost<T>(outcome: Result<T>) -> Result<Option<T>> {
    outcome.map(Some).or_else(|error| if is_loss(&error) { Ok(None) } else { Err(error) })
}

/// A file that a look-up found missing or damaged.
#[derive(Clone)]
pub struct Loss {
    pub file: FileMeta,
    pub error: Error,
}

impl Loss {
    /// Passes any other error on.
    pub fn of(file: &FileMeta, error: Error) -> Result<Self> {
        if is_loss(&error) { Ok(Self { file: file.clone(), error }) } else { Err(error) }
    }

    pub fn may_hold(&self, (id, time_ms): (Id, i64)) -> bool {
        self.file.keys.contains(Key(id.prefix()))
            && Millis::within(self.file.time).contains(time_ms)
    }
}

fn in_window(list: &[FileMeta], window: Millis) -> Vec<&FileMeta> {
    list.iter().filter(|file| window.range().overlaps(file.time)).collect()
}

/// The series in files that a selector matches, in rising order. Some may have other keys of the same families.
pub async fn matching(
    files: &Files,
    list: &[FileMeta],
    query: &Query,
    keys: &KeySet,
    matchers: &[Matcher],
    window: Millis,
) -> Result<Vec<Id>> {
    let prefixes = ids_of(keys);
    let wanted = Wanted::new(query.tenant(), matchers);
    let segments =
        Segment::open_labels(files, in_window(list, window), (&prefixes, window), &wanted).await?;
    let mut matches = Vec::new();
    for (segment, blocks) in &segments {
        let prefixes = &prefixes;
        matches.push(async move {
            let extents = Vec::from_iter(blocks.iter().map(|block| block.extent));
            let mut ids = Vec::new();
            let mut pacer = MatchPacer::default();
            for extents in extents.chunks(WAVE_BLOCKS) {
                for block in segment.decoded(extents, Dictionary::decode).await? {
                    let mut rows = block
                        .matching(query.tenant(), (matchers, &mut pacer), prefixes, window)
                        .await;
                    if prefixes != keys && !rows.is_empty() && takes_hashes(&block, rows.len()) {
                        let key = |row: usize| block.ids[row].key(block.hashes()[row]);
                        rows.retain(|&row| keys.contains(key(row as usize)));
                    }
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

/// An id under which a variant of some series is stored.
#[derive(Clone, Copy)]
pub struct StoredId {
    pub id: Id,
    /// See [`ShortHash::check`].
    pub check: u64,
    pub source: Source,
    /// As its labels have it. Marks may say more.
    pub life: Millis,
}

/// For each family and series hash, in rising order of family, the ids under which any variant of that
/// series may have samples in a window. Also returns the files that could not be read.
pub async fn ids_by_hash(
    files: &Files,
    list: &[FileMeta],
    series: &[(u32, ShortHash)],
    window: Millis,
) -> Result<(Vec<Vec<StoredId>>, Vec<Loss>)> {
    let window = lives_for(list, window);
    let prefixes = series.iter().map(|&(family, _)| Id { family, ..Id::MIN }.prefix());
    let prefixes: KeySet = prefixes.map(|prefix| whole_families(prefix, prefix)).collect();
    let search = async |file: &FileMeta| {
        let all = Wanted::default();
        let mut found = Vec::new();
        for (segment, blocks) in
            Segment::open_labels(files, [file], (&prefixes, window), &all).await?
        {
            for extents in
                Vec::from_iter(blocks.iter().map(|block| block.extent)).chunks(WAVE_BLOCKS)
            {
                for index in segment.decoded(extents, HashIndex::decode).await? {
                    let start = series.partition_point(|sought| sought.0 < *index.families.start());
                    let end = series.partition_point(|sought| sought.0 <= *index.families.end());
                    for (at, &(_, hash)) in (start..).zip(&series[start..end]) {
                        found.extend(index.ids(hash).map(|id| (at, id)));
                    }
                    treering_core::budget::give_way().await;
                }
            }
        }
        Ok(found)
    };
    let list = in_window(list, window);
    let outcomes = join_all(list.iter().map(|file| search(file)).collect::<Vec<_>>()).await;
    let mut ids = vec![Vec::new(); series.len()];
    let mut losses = Vec::new();
    for (file, outcome) in list.into_iter().zip(outcomes) {
        match outcome {
            Ok(found) => found.into_iter().for_each(|(at, id)| ids[at].push(id)),
            Err(error) => losses.push(Loss::of(file, error)?),
        }
    }
    Ok((ids, losses))
}

/// The ids of a block of labels, by series hash.
struct HashIndex {
    families: RangeInclusive<u32>,
    /// By [`ShortHash::shared`].
    sorted: Vec<(u64, StoredId)>,
}

impl Weigh for HashIndex {
    fn weight_bytes(&self) -> usize {
        size_of_val(&self.sorted[..])
    }
}

impl HashIndex {
    fn decode(block: &[u8], format: Format) -> Result<Self> {
        let dictionary = Dictionary::decode(block, format)?;
        let ids = &dictionary.ids;
        let entry = |(row, &id)| {
            let hash = dictionary.short_hash(row);
            let source = dictionary.variant(row).source;
            (hash.shared(), StoredId { id, check: hash.check, source, life: dictionary.life(row) })
        };
        let mut sorted = Vec::from_iter(ids.iter().enumerate().map(entry));
        sorted.sort_unstable_by_key(|(shared, stored)| (*shared, stored.check, stored.id));
        let family = |id: Option<&Id>| id.map_or(0, |id| id.family);
        Ok(Self { families: family(ids.first())..=family(ids.last()), sorted })
    }

    fn ids(&self, hash: ShortHash) -> impl Iterator<Item = StoredId> {
        let first = self.sorted.partition_point(|(shared, _)| *shared < hash.shared());
        let same =
            self.sorted[first..].iter().take_while(move |(shared, _)| *shared == hash.shared());
        same.map(|(_, stored)| *stored)
    }
}
