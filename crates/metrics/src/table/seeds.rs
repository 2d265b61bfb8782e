//! Reads a table's active series back, for the next epoch.
//!
//! They go in their order of arrival. Senders repeat that order, so it keeps a part's series together
//! in the new table's memory, and their names out of its log. Labels that do not fit the workspace are
//! read in windows, each of which keeps that order.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use treering_core::{
    Batch, FileMeta, Key, Result, Signal, Tenant, Timestamp, Workspace, budget::give_way,
};
use treering_engine::Seeds;
use treering_files::Files;

use super::{
    SampleTable, State,
    ending::ACTIVE_MS,
    postings::Postings,
    series::{Cold, Hot},
};
use crate::{
    identity::{Hasher, Variant, unpack_stored},
    part::{LABELLED_SERIES_BYTES, PartWriter, Seed},
    segment::notes,
    stored::{self, Living},
};

/// A table takes about two milliseconds for so many.
const BATCH_SERIES: usize = 2048;
/// A batch of long labels ends sooner, at this size in an ample workspace.
const BATCH_BYTES: usize = 4 << 20;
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

impl Active {
    fn arrival(&self) -> (u32, u32) {
        (self.ordinal, self.family)
    }
}

enum Source {
    Unflushed(Arc<Postings>),
    Flushed(Box<Living>),
}

impl State {
    fn active(&self, slot: u32) -> Option<Active> {
        let hot = self.series.hot(slot);
        let &Cold { family, tenant, .. } = self.series.cold(slot);
        let seed =
            Seed { newest: self.series.life(slot).newest, is_expected: hot.has(Hot::SAMPLED) };
        let is_active = self.ending.now_ms.saturating_sub(hot.newest_ms()) < ACTIVE_MS;
        // Its successor's seed might not follow, and it would then take the series back unasked.
        let is_succeeded = hot.has(Hot::HAS_VARIANTS) && self.was_succeeded(slot);
        (is_active && !is_succeeded && tenant != Cold::NO_TENANT).then_some(Active {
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
            let state = self.state.lock();
            self.finish_indexing(&state);
            let generations = self.generations.load_full();
            let is_needed = |file: &&FileMeta| {
                !state.losses.has(file) && notes(file).highest_ordinal.unwrap_or(0) >= since
            };
            let list = Vec::from_iter(generations.list.iter().filter(is_needed).cloned());
            (state.next_ordinal, generations, list)
        };
        let mut series = self.active_since(since);
        series.retain(|active| active.ordinal < until);
        if series.is_empty() {
            return (stream::empty().boxed(), until);
        }
        let files = self.files.passing();
        let unflushed = generations.iter().map(|generation| generation.postings.clone()).collect();
        let batches = async move {
            let locator = Locator::open(series, unflushed, &files, &list).await?;
            Result::<_>::Ok(stream::try_unfold(locator, Locator::next_batch))
        };
        (stream::once(batches).try_flatten().boxed(), until)
    }

    /// Walks back from the newest slot. A sweep meanwhile moves series down, so none is missed.
    fn active_since(&self, ordinal: u32) -> Vec<Active> {
        let mut found = Vec::new();
        let mut end = u32::MAX;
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

/// Finds the labels of series, and holds a window of them at a time.
struct Locator {
    /// In their order of arrival.
    series: Vec<Active>,
    unflushed: Vec<Arc<Postings>>,
    blocks: BoxStream<'static, Result<Living>>,
    workspace: Workspace,
    window: Vec<Source>,
    /// The window's series that are yet to be sent, by their positions in `series`.
    ready: VecDeque<u32>,
}

impl Locator {
    async fn open(
        mut series: Vec<Active>,
        unflushed: Vec<Arc<Postings>>,
        files: &Files,
        list: &[FileMeta],
    ) -> Result<Self> {
        series.sort_by_key(Active::arrival);
        series.dedup_by_key(|active| active.arrival());
        let blocks = stored::living(files, list).await?.2.fuse().boxed();
        Ok(Self {
            series,
            unflushed,
            blocks,
            workspace: files.workspace(),
            window: Default::default(),
            ready: Default::default(),
        })
    }

    async fn next_batch(mut self) -> Result<Option<(Box<dyn Batch>, Self)>> {
        while self.ready.is_empty() {
            self.read_window().await?;
            if self.window.is_empty() {
                return Ok(None);
            }
        }
        let some = self.ready.iter().take(BATCH_SERIES).map(|&at| &self.series[at as usize]);
        let tenant = self.series[self.ready[0] as usize].tenant;
        let some = Vec::from_iter(some.take_while(|active| active.tenant == tenant));
        let batch = SeedBatch::of(&some, &self.window, self.workspace.scaled(BATCH_BYTES));
        self.ready.drain(..batch.series.len());
        Ok(Some((Box::new(batch), self)))
    }

    /// Replaces the window with the next, which is empty once all labels have been read.
    async fn read_window(&mut self) -> Result<()> {
        self.window.clear();
        for postings in std::mem::take(&mut self.unflushed) {
            for (count, (id, place)) in (1..).zip(Vec::from_iter(postings.all())) {
                self.note(id, place);
                if count % BATCH_SERIES == 0 {
                    give_way().await;
                }
            }
            self.window.push(Source::Unflushed(postings));
        }
        let mut held_bytes = 0;
        while held_bytes <= self.workspace.bytes / 2
            && let Some(block) = self.blocks.try_next().await?
        {
            (0..).zip(block.rows()).for_each(|(at, row)| self.note(row.0, at));
            held_bytes += block.memory_bytes() as u64;
            self.window.push(Source::Flushed(block.into()));
            give_way().await;
        }
        let ready = self.ready.make_contiguous();
        ready.sort_unstable();
        ready.sort_by_key(|&at| self.series[at as usize].tenant);
        Ok(())
    }

    /// Notes that the window's next source has a series' labels. Only the first such source counts.
    fn note(&mut self, id: crate::Id, place: u32) {
        if let Ok(at) = self.series.binary_search_by_key(&(id.ordinal, id.family), Active::arrival)
            && self.series[at].labels.0 == NOWHERE
        {
            self.series[at].labels = (self.window.len() as u32, place);
            self.ready.push_back(at as u32);
        }
    }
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
    /// Takes series until their labels reach `most_bytes`, and at least one.
    fn of(active: &[&Active], sources: &[Source], most_bytes: usize) -> Self {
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
        read(active[0], &mut stored);
        let tenant = Tenant::from_stored(unpack_stored(&stored).0);
        let mut hasher = Hasher::new(tenant.as_str());
        for known in active {
            let variant = read(known, &mut stored);
            let start = labels.len();
            labels.push_str(unpack_stored(&stored).1);
            places.push((hasher.key_in(known.family, &labels[start..]), Timestamp::MIN));
            series.push((known.seed, variant, start..labels.len()));
            if labels.len() >= most_bytes {
                break;
            }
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
        let mut part = PartWriter::new(0, rows.len() * LABELLED_SERIES_BYTES);
        for (seed, variant, labels) in rows.iter().map(|&row| self.series[row as usize].clone()) {
            part.labelled_series(&[&self.labels[labels]], variant);
            part.seed(seed);
        }
        part.finish(&self.tenant)
    }
}
