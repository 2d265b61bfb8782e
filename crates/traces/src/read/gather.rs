//! Finds every span of some keys, in any epoch, through the trace index.

use std::sync::Arc;

use futures::future::try_join_all;
use treering_core::{Key, KeyRange, KeySet, Query, Result, Snapshot, TimeRange};

use super::{Hits, Reader, snapshots, stored::load_blocks};
use crate::{
    Filter, TraceId,
    index::{keys_within, look_up},
    segment::directory::BlockEntry,
    source::{RowSource, Trace},
    summary::{SEGMENT, Summary},
    wanted::{Wanted, unflushed_rows},
};

impl Reader {
    pub(super) async fn gather_ids(&self, ids: &[TraceId]) -> Result<Vec<Hits>> {
        let wanted: foldhash::HashSet<_> = ids.iter().collect();
        let keys = ids.iter().map(|id| self.key(id)).collect();
        self.gather(keys, TimeRange::ALL, &|trace| wanted.contains(&trace.id)).await
    }

    /// The spans in `time` of the traces that have one of `keys` and pass `wants`.
    pub(super) async fn gather(
        &self,
        mut keys: Vec<Key>,
        time: TimeRange,
        wants: &(dyn Fn(&Trace) -> bool + Sync),
    ) -> Result<Vec<Hits>> {
        keys.retain(|&key| self.shard.keys.contains(key));
        keys.sort_unstable();
        keys.dedup();
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let points: KeySet = keys.iter().map(|&key| KeyRange::new(key, key)).collect();
        let shard = treering_core::Shard { keys: points, ..self.shard.clone() };
        let snapshots = snapshots(&shard, time, &Wanted::Rows).await?;
        let each = snapshots.iter().map(|snapshot| async {
            let keys = keys_within(&keys, snapshot.bounds.keys);
            let time = time.intersect(snapshot.bounds.time);
            let mut all = sources(self.query(), snapshot, keys, time).await?;
            all.retain_mut(|hits| {
                let frame = hits.source.frame();
                let (Some(first), Some(last)) = (frame.traces.first(), frame.traces.last()) else {
                    return false;
                };
                let (mut keys, traces) =
                    (keys_within(keys, KeyRange::new(first.key, last.key)), &frame.traces);
                let skipped =
                    traces.partition_point(|trace| keys.first().is_none_or(|&key| trace.key < key));
                for trace in &traces[skipped..] {
                    keys = &keys[keys.iter().take_while(|&&key| key < trace.key).count()..];
                    match keys.first() {
                        Some(&key) if key == trace.key && wants(trace) => {
                            hits.rows.extend(trace.rows.clone())
                        }
                        Some(_) => {}
                        None => break,
                    }
                }
                frame.narrow_to(time, &mut hits.rows);
                !hits.rows.is_empty()
            });
            Result::<_>::Ok(all)
        });
        Ok(try_join_all(each).await?.into_iter().flatten().collect())
    }
}

/// The blocks and unflushed rows of one database that may hold `keys`.
async fn sources(
    query: &Query,
    snapshot: &Snapshot,
    keys: &[Key],
    time: TimeRange,
) -> Result<Vec<Hits>> {
    let list: Vec<_> = snapshot.list.iter().filter(|file| file.time.overlaps(time)).collect();
    let mut found = look_up(&snapshot.files, &list, keys).await?;
    found.sort_unstable();
    let (mut wanted, mut pruned) = (Vec::new(), 0);
    for file in list.into_iter().filter(|file| file.kind == SEGMENT) {
        let from = &found[found.partition_point(|&(sequence, _)| sequence < file.sequence)..];
        let last_sequence = Summary::of(&snapshot.files, file)?.last_sequence;
        let within = from.iter().take_while(|&&(sequence, _)| sequence <= last_sequence);
        let mut keys: Vec<_> = within.map(|&(_, key)| key).collect();
        keys.sort();
        if keys.is_empty() { pruned += 1 } else { wanted.push((file, keys)) }
    }
    query.record(|stats| {
        stats.files_pruned += pruned;
        stats.files_read += wanted.len() as u64;
    });
    let each = wanted.iter().map(|(file, keys)| async move {
        let wants = |b: &BlockEntry| b.time.overlaps(time) && !keys_within(keys, b.keys).is_empty();
        load_blocks(query, snapshot, file, &Filter::All, &wants).await
    });
    let mut all: Vec<_> = try_join_all(each).await?.into_iter().flatten().collect();

    let rows = unflushed_rows(snapshot)?;
    let range = 0..rows.rows.len();
    all.push(Hits::new(RowSource::new(Arc::new(rows), range)));
    Ok(all)
}
