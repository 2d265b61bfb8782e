//! Reads a table's active series back, for the next epoch.
//!
//! They go in their order of arrival. Senders repeat that order, so it keeps a part's series together
//! in the new table's memory, and their names out of its log.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use treering_core::{
    Batch, FileMeta, Files, Key, Result, Seeds, Signal, Tenant, Timestamp, budget::give_way,
};

use super::{
    SampleTable, State,
    ending::ACTIVE_MS,
    postings::Postings,
    series::{Cold, Hot},
};
use crate::{
    identity::{Hasher, Variant, unpack_stored},
    part::{PartWriter, Seed},
    segment::notes,
    stored::{self, Living},
};

/// A table takes about two milliseconds for so many.
const BATCH_SERIES: usize = 2048;
/// The lock is let go after so many slots.
const SLOTS_AT_ONCE: u32 = 64 << 10;
const NOWHERE: u32 = u32::MAX;

struct Active {
    ordinal: u32,
    family: u32,
    tenant: u32,
    seed: Seed,
    /// The source that has its labels, and their place there.
    labels: (u32, u32),
}

enum Source {
    Unflushed(Arc<Postings>),
    Flushed(Box<Living>),
}

impl State {
    fn active(&self, slot: u32) -> Option<Active> {
        let (hot, &Cold { family, tenant, .. }) = (self.series.hot(slot), self.series.cold(slot));
        let seed =
            Seed { newest: self.series.life(slot).newest, is_expected: hot.has(Hot::SAMPLED) };
        let is_active = self.ending.now_ms.saturating_sub(hot.newest_ms()) < ACTIVE_MS;
        (is_active && tenant != Cold::NO_TENANT).then_some(Active {
            ordinal: hot.ordinal,
            family,
            tenant,
            seed,
            labels: (NOWHERE, 0),
        })
    }
}

impl SampleTable {
    pub(super) fn read_seeds(&self, since: u32) -> (Seeds, u32) {
        let (until, generations, list) = {
            let (state, generations) = (self.state.lock(), self.generations.load_full());
            let is_needed = |file: &&FileMeta| {
                !state.losses.has(file) && notes(file).highest_ordinal.unwrap_or(0) >= since
            };
            let list = Vec::from_iter(generations.list.iter().filter(is_needed).cloned());
            (state.next_ordinal, generations, list)
        };
        let mut series = self.active_since(since);
        series.retain(|own| own.ordinal < until);
        if series.is_empty() {
            return (stream::empty().boxed(), until);
        }
        let (files, unflushed) =
            (self.files.passing(), generations.iter().map(|own| own.postings.clone()).collect());
        let batches = async move {
            let sources = locate(&mut series, unflushed, &files, &list).await?;
            series.retain(|own| own.labels.0 != NOWHERE);
            series.sort_by_key(|own| own.tenant);
            let mut done = 0;
            Result::<_>::Ok(stream::iter(std::iter::from_fn(move || {
                let rest = &series[done..series.len().min(done + BATCH_SERIES)];
                let some = rest.chunk_by(|a, b| a.tenant == b.tenant).next()?;
                done += some.len();
                Some(Ok(Box::new(SeedBatch::of(some, &sources)) as Box<dyn Batch>))
            })))
        };
        (stream::once(batches).try_flatten().boxed(), until)
    }

    /// Walks back from the newest slot. A sweep meanwhile moves series down, so none is missed.
    fn active_since(&self, ordinal: u32) -> Vec<Active> {
        let (mut found, mut end) = (Vec::new(), u32::MAX);
        loop {
            let state = self.state.lock();
            end = end.min(state.series.count() as u32);
            let start = end.saturating_sub(SLOTS_AT_ONCE);
            let is_new = |&slot: &u32| state.series.hot(slot).ordinal >= ordinal;
            found.extend((start..end).rev().filter(is_new).filter_map(|slot| state.active(slot)));
            if start == 0 || !is_new(&start) {
                return found;
            }
            end = start;
            parking_lot::MutexGuard::unlock_fair(state);
        }
    }
}

/// Sorts series by ordinal, and finds their labels.
async fn locate(
    series: &mut Vec<Active>,
    unflushed: Vec<Arc<Postings>>,
    files: &Files,
    list: &[FileMeta],
) -> Result<Vec<Source>> {
    let key = |own: &Active| (own.ordinal, own.family);
    series.sort_by_key(key);
    series.dedup_by_key(|own| key(own));
    let mut note = |id: crate::Id, labels| {
        if let Ok(at) = series.binary_search_by_key(&(id.ordinal, id.family), key) {
            series[at].labels = labels;
        }
    };
    let mut sources = Vec::new();
    for postings in unflushed {
        for (count, (id, place)) in (1..).zip(Vec::from_iter(postings.all())) {
            note(id, (sources.len() as u32, place));
            if count % BATCH_SERIES == 0 {
                give_way().await;
            }
        }
        sources.push(Source::Unflushed(postings));
    }
    let (_, _, mut blocks) = stored::living(files, list).await?;
    while let Some(block) = blocks.try_next().await? {
        (0..).zip(block.rows()).for_each(|(at, row)| note(row.0, (sources.len() as u32, at)));
        sources.push(Source::Flushed(block.into()));
        give_way().await;
    }
    Ok(sources)
}

/// Some of one tenant's series.
struct SeedBatch {
    tenant: Tenant,
    places: Vec<(Key, Timestamp)>,
    labels: String,
    /// Each with where its labels lie.
    series: Vec<(Seed, Variant, std::ops::Range<usize>)>,
}

impl SeedBatch {
    fn of(active: &[Active], sources: &[Source]) -> Self {
        let read =
            |&Active { labels: (source, place), .. }: &Active, out: &mut String| match &sources
                [source as usize]
            {
                Source::Flushed(block) => block.stored(place as usize, out),
                Source::Unflushed(postings) => {
                    postings.stored(postings.row(place), out);
                    postings.row(place).variant()
                }
            };
        let (mut stored, mut labels, mut places, mut series) =
            <(String, String, Vec<_>, Vec<_>)>::default();
        read(&active[0], &mut stored);
        let tenant = Tenant::from_stored(unpack_stored(&stored).0);
        let mut hasher = Hasher::new(tenant.as_str());
        for own in active {
            let (variant, start) = (read(own, &mut stored), labels.len());
            labels.push_str(unpack_stored(&stored).1);
            places.push((hasher.identify(&labels[start..]).key, Timestamp::MIN));
            series.push((own.seed, variant, start..labels.len()));
        }
        Self { tenant, places, labels, series }
    }
}

impl Batch for SeedBatch {
    fn signal(&self) -> Signal {
        Signal::Metrics
    }

    fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        &self.places
    }

    fn encode(&self, rows: &[u32], _: &[u32]) -> Bytes {
        let mut part = PartWriter::new(0, rows.len() * (self.labels.len() / self.series.len() + 8));
        for (seed, variant, labels) in rows.iter().map(|&row| self.series[row as usize].clone()) {
            part.labelled_series(&self.labels[labels], variant);
            part.seed(seed);
        }
        part.finish(&self.tenant)
    }
}
