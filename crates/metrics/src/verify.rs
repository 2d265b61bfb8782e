//! Checks a database's files against each other, against their indexes and against its bounds.

use foldhash::{HashMap, HashMapExt};
use treering_core::{FileMeta, KeySet, Labels, Result, Timestamp};
use treering_engine::Bounds;
use treering_files::Files;

use crate::{
    Histogram,
    codec::{Opened, Value, damaged},
    histogram::Flat,
    id::{Id, group_of},
    identity::{Hasher, family_of, unpack_stored},
    life::{Marks, is_cut_off},
    samples::{Millis, Pieces, Run},
    segment::{Fetched, Segment, index::Block},
    stranded,
};

const BLOCKS_AT_ONCE: usize = 256;

/// The times at which a database's labels and marks let each series have samples.
pub struct Lives {
    /// With each series' hash.
    by_id: HashMap<Id, (u128, Millis)>,
    extremes: Option<[(Id, i64); 2]>,
    has_losses: bool,
    /// Samples below this may have outlasted their labels.
    floor: Timestamp,
}

/// Of one series in one block, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Sound,
    /// Its series' labels are there, but lead no query to some of its samples: see [`crate::stranded`].
    Stranded,
    Misplaced,
}

impl Verdict {
    fn and(self, is_placed: bool) -> Self {
        if is_placed { self } else { Self::Misplaced }
    }
}

impl Lives {
    /// Checks the labels as it reads them.
    pub async fn read(
        files: &Files,
        list: &[FileMeta],
        bounds: Bounds,
        floor: Timestamp,
    ) -> Result<Self> {
        let marks = Marks::read(files, list).await?;
        // A series' labels can be in two flushes, and in a restored gap's.
        let mut by_id = HashMap::<Id, (u128, Millis)>::new();
        verify_kind(files, list, |&Run::<Labels> { id, times, values }| {
            let (tenant, labels) = unpack_stored(values[0].packed());
            let identity = Hasher::new(tenant).identify(labels, bounds.key_scheme);
            let last = times.get(1).or(marks.ended_ms.get(&id)).map_or(i64::MAX, |&ms| ms);
            let known = by_id.get(&id).map_or(Millis::EMPTY, |entry| entry.1);
            let life = known.include(marks.first_ms(id, times[0])).include(last);
            let earlier = by_id.insert(id, (identity.hash, life));
            Verdict::Sound.and(
                bounds.keys.contains(identity.key)
                    && family_of(identity.key.0) == id.family
                    && [0, group_of(labels)].contains(&id.group)
                    && earlier.is_none_or(|(hash, _)| hash == identity.hash),
            )
        })
        .await?;
        let has_losses = list.iter().any(|file| file.size == 0 || is_cut_off(file));
        Ok(Self { by_id, extremes: marks.extremes(), has_losses, floor })
    }

    pub fn judge(&self, id: Id, times: &[i64]) -> Verdict {
        let (life, otherwise) = match (self.by_id.get(&id), self.extremes) {
            _ if self.has_losses => return Verdict::Sound,
            (Some(&(_, life)), _) => (life, Verdict::Stranded),
            // Retention may take an ended series' labels before its last file of samples.
            (None, Some([(highest, _), (_, last)])) if id.ordinal <= highest.ordinal => {
                (Millis { first: i64::MIN, last }, Verdict::Misplaced)
            }
            _ => (Millis::EMPTY, Verdict::Misplaced),
        };
        let is_covered = |&ms: &i64| life.contains(ms) || Timestamp::from_millis(ms) < self.floor;
        if times.iter().all(is_covered) { Verdict::Sound } else { otherwise }
    }
}

/// Returns the number of samples.
pub async fn verify(
    files: &Files,
    list: &[FileMeta],
    bounds: Bounds,
    floor: Timestamp,
) -> Result<u64> {
    let lives = Lives::read(files, list, bounds, floor).await?;
    let judge = |id, times: &[i64]| {
        let is_within = |&ms: &i64| bounds.time.contains(Timestamp::from_millis(ms));
        lives.judge(id, times).and(times.iter().all(is_within))
    };
    let floats = verify_kind(files, list, |run: &Run<'_, f64>| judge(run.id, run.times)).await?;
    let histograms = verify_kind(files, list, |run: &Run<'_, Flat>| {
        judge(run.id, run.times).and(run.values.iter().all(|v| Histogram::from_flat(v).is_some()))
    });
    Ok(floats + histograms.await?)
}

/// Checks each record against its block's index entry and by `judge`, and counts them.
async fn verify_kind<V: Value>(
    files: &Files,
    list: &[FileMeta],
    mut judge: impl FnMut(&Run<'_, V>) -> Verdict,
) -> Result<u64> {
    let mut records = 0;
    for segment in Segment::open_all::<V>(files, list, &KeySet::all()).await? {
        let blocks: Vec<_> = segment.blocks().copied().collect();
        for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
            let mut fetched = Fetched::plan(&segment, blocks.to_vec(), Millis::ALL);
            fetched.fetch().await?;
            for (position, block) in blocks.iter().enumerate() {
                let checked = verify_block(block, fetched.open::<V>(position)?, &mut judge);
                match checked.map_err(|error| segment.blame(error))? {
                    (Verdict::Sound, count) => records += count,
                    (Verdict::Stranded, _) => {
                        return Err(stranded::advise(&files.path(segment.meta())));
                    }
                    (Verdict::Misplaced, _) => {
                        return Err(segment.blame(damaged("a record that does not belong there")));
                    }
                }
                treering_core::budget::give_way().await;
            }
        }
    }
    Ok(records)
}

fn verify_block<V: Value>(
    block: &Block,
    mut opened: V::Opened,
    judge: &mut impl FnMut(&Run<'_, V>) -> Verdict,
) -> Result<(Verdict, u64)> {
    let time = V::rounded(block.time);
    let mut pieces = Pieces::default();
    let mut records = 0;
    let mut weight = 0;
    let mut is_sound = true;
    let mut worst = Verdict::Sound;
    let mut last_id = None;
    for row in 0..opened.rows() {
        pieces.clear();
        opened.append(row, &mut pieces)?;
        let run = Run { id: opened.id(row)?, times: &pieces.times, values: &pieces.values };
        is_sound &= (block.first_id..=block.last_id).contains(&run.id)
            && last_id.replace(run.id) < Some(run.id)
            && !run.times.is_empty()
            && run.times.iter().all(|&ms| time.contains(ms));
        if is_sound {
            worst = worst.max(judge(&run));
        }
        records += run.times.len() as u64;
        weight += V::weight(run.values);
    }
    Ok((worst.and(is_sound && weight == block.weight as usize), records))
}
