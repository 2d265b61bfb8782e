//! Finds every span of some keys, in any epoch, through the trace index.

use std::sync::Arc;

use futures::future::try_join_all;
use treering_core::{Key, KeyRange, KeySet, Query, Result, Snapshot, TimeRange, Timestamp};

use super::{
    Reader, snapshots,
    stored::{Hits, load_blocks},
    unflushed,
};
use crate::{
    Filter, TraceId,
    index::{keys_within, look_up},
    segment::directory::BlockEntry,
    source::{RowSource, Trace},
    summary::{SEGMENT, Summary},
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
        let snapshots = snapshots(&shard, time, &Filter::All.into()).await?;
        let each = snapshots.iter().map(|snapshot| async {
            let keys = keys_within(&keys, snapshot.bounds.keys);
            let time = time.intersect(snapshot.bounds.time);
            let mut all = sources(self.query(), snapshot, keys, time).await?;
            all.retain_mut(|hits| {
                let (frame, mut keys) = (hits.source.frame(), keys);
                for trace in &frame.traces {
                    if keys.first().is_some_and(|&key| key < trace.key) {
                        keys = &keys[keys.partition_point(|&key| key < trace.key)..];
                    }
                    if keys.first() == Some(&trace.key) && wants(trace) {
                        let start = |row: u32| Timestamp(frame.starts[row as usize]);
                        hits.rows
                            .extend(trace.rows.clone().filter(|&row| time.contains(start(row))));
                    }
                }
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

    let mut rows = unflushed(snapshot)?;
    rows.rows.sort_by_key(|row| row.key);
    let range = 0..rows.rows.len();
    all.push(Hits::unflushed(RowSource::new(Arc::new(rows), range)));
    Ok(all)
}
