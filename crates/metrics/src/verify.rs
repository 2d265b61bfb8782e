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
};

const BLOCKS_AT_ONCE: usize = 256;

/// Returns the number of samples. Those below the `floor` may have outlasted their labels.
pub async fn verify(
    files: &Files,
    list: &[FileMeta],
    bounds: Bounds,
    floor: Timestamp,
) -> Result<u64> {
    let marks = Marks::read(files, list).await?;
    // A series' labels can be in two flushes, and in a restored gap's.
    let mut lives = HashMap::<Id, (u128, Millis)>::new();
    verify_kind(files, list, |&Run::<Labels> { id, times, values }| {
        let (tenant, labels) = unpack_stored(values[0].packed());
        let identity = Hasher::new(tenant).identify(labels, bounds.key_scheme);
        let last = times.get(1).or(marks.ended_ms.get(&id)).map_or(i64::MAX, |&ms| ms);
        let known = lives.get(&id).map_or(Millis::EMPTY, |entry| entry.1);
        let life = known.include(marks.first_ms(id, times[0])).include(last);
        bounds.keys.contains(identity.key)
            && family_of(identity.key.0) == id.family
            && [0, group_of(labels)].contains(&id.group)
            && lives.insert(id, (identity.hash, life)).is_none_or(|(hash, _)| hash == identity.hash)
    })
    .await?;
    // Retention may take an ended series' labels before its last file of samples.
    let extremes = marks.extremes();
    let has_losses = list.iter().any(|file| file.size == 0 || is_cut_off(file));
    let life_of = |id: Id| match (lives.get(&id), extremes) {
        _ if has_losses => Millis::ALL,
        (Some(&(_, life)), _) => life,
        (None, Some([(highest, _), (_, last)])) if id.ordinal <= highest.ordinal => {
            Millis { first: i64::MIN, last }
        }
        _ => Millis::EMPTY,
    };
    let placed = |id, times: &[i64]| {
        let life = life_of(id);
        times.iter().all(|&ms| {
            let time = Timestamp::from_millis(ms);
            (life.contains(ms) || time < floor) && bounds.time.contains(time)
        })
    };
    let floats = verify_kind(files, list, |run: &Run<'_, f64>| placed(run.id, run.times)).await?;
    let histograms = verify_kind(files, list, |run: &Run<'_, Flat>| {
        placed(run.id, run.times) && run.values.iter().all(|v| Histogram::from_flat(v).is_some())
    });
    Ok(floats + histograms.await?)
}

/// Checks each record against its block's index entry and `is_valid`, and counts them.
async fn verify_kind<V: Value>(
    files: &Files,
    list: &[FileMeta],
    mut is_valid: impl FnMut(&Run<'_, V>) -> bool,
) -> Result<u64> {
    let mut records = 0;
    for segment in Segment::open_all::<V>(files, list, &KeySet::all()).await? {
        let blocks: Vec<_> = segment.blocks().copied().collect();
        for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
            let mut fetched = Fetched::plan(&segment, blocks.to_vec(), Millis::ALL);
            fetched.fetch().await?;
            for (position, block) in blocks.iter().enumerate() {
                let checked = verify_block(block, fetched.open::<V>(position)?, &mut is_valid);
                records += checked.map_err(|error| segment.blame(error))?;
                treering_core::budget::give_way().await;
            }
        }
    }
    Ok(records)
}

fn verify_block<V: Value>(
    block: &Block,
    mut opened: V::Opened,
    is_valid: &mut impl FnMut(&Run<'_, V>) -> bool,
) -> Result<u64> {
    let time = V::rounded(block.time);
    let mut pieces = Pieces::default();
    let mut records = 0;
    let mut weight = 0;
    let mut is_sound = true;
    let mut last_id = None;
    for row in 0..opened.rows() {
        pieces.clear();
        opened.append(row, &mut pieces)?;
        let run = Run { id: opened.id(row)?, times: &pieces.times, values: &pieces.values };
        is_sound &= (block.first_id..=block.last_id).contains(&run.id)
            && last_id.replace(run.id) < Some(run.id)
            && !run.times.is_empty()
            && run.times.iter().all(|&ms| time.contains(ms))
            && is_valid(&run);
        records += run.times.len() as u64;
        weight += V::weight(run.values);
    }
    if !is_sound || weight != block.weight as usize {
        return Err(damaged("a record that does not belong there"));
    }
    Ok(records)
}
