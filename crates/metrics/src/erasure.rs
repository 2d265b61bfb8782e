//! Rewrites files of samples without the erased ones. [`crate::emptied`] then takes the labels of
//! the series that have none left.

use std::collections::BTreeMap;

use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{FileMeta, KeySet, Labels, LabelsRef, Result, Tenant, TimeRange, Timestamp};
use treering_engine::{ErasedOf, tiers};
use treering_files::{FileWriter, Files};

use crate::{
    codec::{Effort, Value},
    engine::LIVE_INLINE_INDEX_BYTES,
    id::Id,
    identity::unpack_stored,
    life::is_cut_off,
    read::find_stored,
    samples::{Millis, Run},
    segment::{Merge, Segment, write::SegmentWriter},
};

/// Erased times, each with the prefixes and ordinals of the series that have lost them, rising.
#[derive(Clone, Serialize, Deserialize)]
pub struct ErasedSeries(Vec<(TimeRange, Vec<(u64, u32)>)>);

impl ErasedSeries {
    /// Finds the series of a database that have lost any of `time`.
    pub async fn find(
        files: &Files,
        list: &[FileMeta],
        time: TimeRange,
        erased: &ErasedOf<'_>,
    ) -> Result<Self> {
        let mut by_tenant = HashMap::default();
        let mut found = BTreeMap::<_, Vec<_>>::new();
        let sound = list.iter().filter(|file| Labels::holds(file) && file.size > 0).cloned();
        let (cut_off, others): (Vec<_>, Vec<_>) = sound.partition(is_cut_off);
        // Readers join orphans to the series whose labels were once lost.
        for (labels, has_orphans) in [(others, false), (cut_off, true)] {
            let mut merge = Merge::<Labels>::open(files, &labels).await?;
            while let Some(Run { id, values, .. }) = merge.next().await? {
                let (tenant, labels) = unpack_stored(values[0].packed());
                if !by_tenant.contains_key(tenant) {
                    by_tenant.insert(tenant.to_owned(), erased(&Tenant::from_stored(tenant)));
                }
                let holes =
                    crate::recorded::holes(&by_tenant[tenant], &LabelsRef::from_packed(labels));
                for hole in holes.into_iter().filter(|hole| hole.overlaps(time)) {
                    let ids = [id].into_iter().chain(has_orphans.then(|| id.orphaned()));
                    let ids = ids.map(|id| (id.prefix(), id.ordinal));
                    found.entry((hole.start, hole.end)).or_default().extend(ids);
                }
            }
        }
        for ids in found.values_mut() {
            ids.sort_unstable();
            ids.dedup();
        }
        Ok(Self(
            found
                .into_iter()
                .map(|((start, end), ids)| (TimeRange::new(start, end), ids))
                .collect(),
        ))
    }

    /// All that these series have, which must be rising.
    pub fn whole(ids: &[Id]) -> Self {
        Self(vec![(TimeRange::ALL, ids.iter().map(|id| (id.prefix(), id.ordinal)).collect())])
    }

    /// Rising.
    pub fn ids(&self) -> Vec<Id> {
        let by_time = self.within(TimeRange::ALL).into_iter().map(|(_, ids)| ids);
        by_time.kmerge().dedup().collect()
    }

    fn within(&self, time: TimeRange) -> Vec<(TimeRange, Vec<Id>)> {
        let id = |&(prefix, ordinal): &(u64, u32)| Id::with_prefix(prefix, ordinal);
        let overlapping = self.0.iter().filter(|hole| hole.0.overlaps(time));
        overlapping.map(|(time, ids)| (*time, ids.iter().map(id).collect())).collect()
    }

    pub async fn have_samples_in<V: Value>(&self, files: &Files, file: &FileMeta) -> Result<bool> {
        for (time, ids) in self.within(file.time) {
            let segments = Segment::open_all::<V>(files, [file], &KeySet::all()).await?;
            let mut present = vec![false; ids.len()];
            find_stored::<V>(&segments, &ids, Millis::within(time), &mut present).await?;
            if present.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The file stays a part of its run.
    pub async fn rewrite<V: Value>(
        &self,
        inputs: &[FileMeta],
        files: &Files,
        out: &FileWriter,
    ) -> Result<Vec<FileMeta>> {
        let template = FileMeta { level: inputs[0].level, ..tiers::successor(inputs) };
        let mut writer =
            SegmentWriter::new(out, &template, Effort::Packed, LIVE_INLINE_INDEX_BYTES);
        let mut merge = Merge::<V>::open(files, inputs).await?;
        let erased = self.within(inputs[0].time);
        while let Some((Run { id, times, values }, is_piece)) = merge.next_piece().await? {
            let holes =
                Vec::from_iter(erased.iter().filter(|hole| hole.1.binary_search(&id).is_ok()));
            let is_kept = |&(ms, _): &(i64, V)| {
                !holes.iter().any(|hole| hole.0.contains(Timestamp::from_millis(ms)))
            };
            let (times, values): (Vec<_>, Vec<_>) =
                times.iter().copied().zip(values.iter().cloned()).filter(is_kept).unzip();
            match is_piece {
                _ if times.is_empty() => {}
                true => writer.push_piece(id, &times, &values),
                false => writer.push(id, &times, &values),
            }
            writer.pause().await?;
        }
        writer.finish().await
    }
}
