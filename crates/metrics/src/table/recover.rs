//! Rebuilds a table's state from its files and its log.
//!
//! A database takes no write until this is done, so only what needs the registry runs in sequence.
//! Fetching, decoding and hashing are spread over the caller's runtime.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::{sync::mpsc, task::spawn_blocking};
use treering_core::{Error, FileMeta, Files, Labels, Result};

use super::{
    State,
    record::{NewSeries, Record},
    registry::{RECOVERED, Registry},
    series_map::{SeriesMap, UNKNOWN_BITS},
};
use crate::{
    codec::{Value, damaged, dictionary::Dictionary},
    histogram::Flat,
    identity::{label_hash, unpack_stored},
    life::{Mark, Marks, holds_living},
    samples::{Gather, Millis, Wanted},
    segment::{Segment, index::Block},
};

/// How much of the newest data is read to learn each series' newest time. One sender whose clock
/// is ahead would otherwise make every other series' samples doubtful until they caught up.
const LEAST_RECENT_WEIGHT: u64 = 1 << 20;
const MOST_RECENT_WEIGHT: u64 = 24 << 20;
const MOST_RECENT_FILES: usize = 16;
/// How far senders that keep up are taken to differ in time.
const SENDERS_SPREAD_MS: i64 = 10_000;
/// No block holds more series, so a damaged count reserves little.
const MAX_BLOCK_SERIES: u32 = 32 << 10;
const BLOCKS_AT_ONCE: usize = 64;
const PARALLEL_LOADS: usize = 32;
const PARALLEL_DECODES: usize = 16;

/// Returns the series that have not ended, and the time of the newest sample.
pub async fn registry(files: &Files, list: &[FileMeta]) -> Result<(Registry, i64)> {
    let (mut registry, recent) =
        futures::try_join!(living_series(files, list), Recent::fetch(files, list).map(Ok))?;
    let samples = list.iter().filter(holds_samples);
    let now_ms = samples.map(|file| Millis::within(file.time).last).max().unwrap_or(i64::MIN);
    registry.unread_ms = match async { recent?.note(&mut registry).await }.await {
        Ok(unread_ms) => unread_ms,
        Err(error @ Error::Unavailable(_)) => return Err(error),
        // Only speed rests on these files. Whatever needs a damaged one will name it.
        Err(_) => now_ms,
    };
    Ok((registry, now_ms))
}

fn holds_samples(file: &&FileMeta) -> bool {
    [f64::KIND, Flat::KIND].contains(&file.kind)
}

/// Starts `work` at once, on any thread of the caller's runtime.
fn spawn<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    tokio::spawn(work).map(|joined| joined?)
}

async fn living_series(files: &Files, list: &[FileMeta]) -> Result<Registry> {
    let (labels, marks) = futures::try_join!(
        Segment::open_all::<Labels>(files, list.iter().filter(|file| holds_living(file))),
        Marks::read(files, list),
    )?;
    let blocks = labels.iter().flat_map(|segment| &segment.index.0);
    let series: usize = blocks.map(|block| block.series.min(MAX_BLOCK_SERIES) as usize).sum();

    // Segments come oldest first, so each family's ordinals come in order.
    let mut loads = Vec::new();
    for segment in labels.into_iter().map(Arc::new) {
        for blocks in segment.index.0.chunks(BLOCKS_AT_ONCE) {
            let extents: Vec<_> = blocks.iter().map(|block| block.extent).collect();
            let segment = segment.clone();
            let load = async move {
                let blocks = segment.fetch(&extents).await?.into_iter();
                Result::<_>::Ok(stream::iter(blocks.map(move |block| Ok((segment.clone(), block)))))
            };
            loads.push(load.boxed());
        }
    }
    let decode = |(segment, block): (Arc<Segment>, Bytes)| {
        spawn(async move {
            let decoded = Decoded::new(&block).map_err(|error| segment.blame(error))?;
            Ok((segment, decoded))
        })
    };
    let loaded = stream::iter(loads).map(spawn).buffered(PARALLEL_LOADS).try_flatten();
    let mut blocks = loaded.map_ok(decode).try_buffered(PARALLEL_DECODES).boxed();

    let mut registry = Registry::default();
    marks.ended_ms.iter().for_each(|(&id, &newest_ms)| registry.note_end(id, newest_ms));
    // The map takes as long as the families, and needs nothing of them.
    let (to_map, mut registered) = mpsc::channel::<(Arc<Segment>, Decoded)>(PARALLEL_DECODES);
    let marks = Arc::new(marks);
    let map = spawn({
        let marks = marks.clone();
        async move {
            let living = series.saturating_sub(marks.ended_ms.len());
            let mut map = spawn_blocking(move || SeriesMap::with_room(living)).await?;
            while let Some((segment, block)) = registered.recv().await {
                block.add_to_map(&mut map, &marks).map_err(|error| segment.blame(error))?;
                tokio::task::consume_budget().await;
            }
            Ok(map)
        }
    });
    while let Some((segment, block)) = blocks.try_next().await? {
        block.add_to_families(&mut registry, &marks).map_err(|error| segment.blame(error))?;
        if to_map.send((segment, block)).await.is_err() {
            break;
        }
        tokio::task::consume_budget().await;
    }
    drop(to_map);
    registry.map = map.await?;
    Ok(registry)
}

/// A block of labels, with its rows' hashes worked out, and each pair's.
struct Decoded(Dictionary, Vec<u64>);

impl Decoded {
    fn new(block: &[u8]) -> Result<Self> {
        let dictionary = Dictionary::decode(block)?;
        let pairs = (0..dictionary.pair_count() as u32).map(|pair| dictionary.label(pair));
        let label_hashes = pairs.map(|(name, value)| label_hash(name, value)).collect();
        dictionary.hashes();
        Ok(Self(dictionary, label_hashes))
    }

    /// The rows and ids of the series that have not ended.
    fn living(&self, marks: &Marks) -> impl Iterator<Item = (usize, u64)> {
        self.0.ids.iter().copied().enumerate().filter(|(_, id)| !marks.ended_ms.contains_key(id))
    }

    /// Registers the series under the ids that they had.
    fn add_to_families(&self, registry: &mut Registry, marks: &Marks) -> Result<()> {
        let (Self(dictionary, label_hashes), mut tenant) = (self, None);
        for (row, id) in self.living(marks) {
            let own = dictionary.row(row)[0];
            tenant.take_if(|(pair, _)| *pair != own);
            let (_, number) = *tenant
                .get_or_insert_with(|| (own, registry.tenant_number(dictionary.label(own).1)));
            let first_ms = marks.first_ms(id, dictionary.life(row).first);
            let labels = dictionary.row(row).iter().map(|&pair| label_hashes[pair as usize]);
            if !registry.add(number, id, labels, first_ms) {
                return Err(damaged("a series out of sequence"));
            }
        }
        Ok(())
    }

    fn add_to_map(&self, map: &mut SeriesMap, marks: &Marks) -> Result<()> {
        let hashes = self.0.hashes();
        map.reserve(hashes.len());
        map.warm(hashes.iter().copied());
        for (row, id) in self.living(marks) {
            if map.find(hashes[row]).is_some() {
                return Err(damaged("a series out of sequence"));
            }
            map.insert_untouched(hashes[row], id, RECOVERED);
        }
        Ok(())
    }
}

type Fetched = Vec<(Segment, Vec<Bytes>)>;

/// Every block of samples that reaches past `unread_ms`.
struct Recent {
    unread_ms: i64,
    floats: Fetched,
    histograms: Fetched,
}

impl Recent {
    async fn fetch(files: &Files, list: &[FileMeta]) -> Result<Self> {
        let mut newest: Vec<_> = list.iter().filter(holds_samples).collect();
        newest.sort_by_key(|file| Reverse(file.time.end));
        let unopened = newest.get(MOST_RECENT_FILES).map(|file| Millis::within(file.time).last);
        newest.truncate(MOST_RECENT_FILES);
        let (floats, histograms) = futures::try_join!(
            Segment::open_all::<f64>(files, newest.iter().copied()),
            Segment::open_all::<Flat>(files, newest.iter().copied()),
        )?;

        let mut blocks: Vec<_> =
            floats.iter().chain(&histograms).flat_map(|s| &s.index.0).collect();
        blocks.sort_unstable_by_key(|block| Reverse(block.time.last));
        let passed_ms = floats.last().map_or(i64::MIN, passed_ms);
        let unread_ms = unread_ms(&blocks, passed_ms).max(unopened).unwrap_or(i64::MIN);

        let fetch = |segment: Segment| async move {
            let blocks = segment.blocks(Wanted::ALL, after(unread_ms));
            let extents: Vec<_> = blocks.map(|(block, _)| block.extent).collect();
            let blocks = segment.fetch(&extents).await?;
            Result::<_>::Ok((segment, blocks))
        };
        let (floats, histograms) = futures::try_join!(
            try_join_all(floats.into_iter().map(fetch)),
            try_join_all(histograms.into_iter().map(fetch)),
        )?;
        Ok(Self { unread_ms, floats, histograms })
    }

    /// Tells the registry each series' newest time, and returns `unread_ms`.
    async fn note(self, registry: &mut Registry) -> Result<i64> {
        note_recent::<f64>(self.floats, after(self.unread_ms), registry).await?;
        note_recent::<Flat>(self.histograms, after(self.unread_ms), registry).await?;
        Ok(self.unread_ms)
    }
}

fn after(time_ms: i64) -> Millis {
    Millis { first: time_ms.saturating_add(1), last: i64::MAX }
}

/// A time that the slower senders had left behind by the end of a flush: soon after the start of
/// its typical block.
fn passed_ms(flush: &Segment) -> i64 {
    let mut times: Vec<_> = flush.index.0.iter().map(|block| block.time).collect();
    times.sort_unstable_by_key(|time| time.first);
    times.get(times.len() / 2).map_or(i64::MIN, |time| {
        time.first.saturating_add(SENDERS_SPREAD_MS.min(time.last.saturating_sub(time.first) / 3))
    })
}

/// The end of the first block, of some that come newest first, that is not worth reading.
fn unread_ms(blocks: &[&Block], passed_ms: i64) -> Option<i64> {
    let mut weight = 0;
    let first_unread = blocks.iter().find(|block| {
        weight += u64::from(block.weight);
        weight > if block.time.last > passed_ms { MOST_RECENT_WEIGHT } else { LEAST_RECENT_WEIGHT }
    });
    first_unread.map(|block| block.time.last)
}

async fn note_recent<V: Value>(
    fetched: Fetched,
    window: Millis,
    registry: &mut Registry,
) -> Result<()> {
    let mut gather = Gather::<V>::new(window);
    for (segment, blocks) in fetched {
        for block in blocks {
            V::decode(&block, Wanted::ALL, &mut gather).map_err(|error| segment.blame(error))?;
            for run in gather.runs() {
                registry.recover_time(run.id, run.times[run.times.len() - 1]);
            }
            gather.clear();
            tokio::task::consume_budget().await;
        }
    }
    Ok(())
}

impl State {
    /// Adds a record that an earlier owner logged.
    pub fn replay(&mut self, record: Record) -> Result<()> {
        let Record { series, label_hashes, floats, histograms } = record;
        let number = self.staged.next();
        self.replay_series(series, &label_hashes)?;
        // In loops of their own, the cache misses of these steps overlap.
        self.replay_times(&floats)?;
        self.replay_times(&histograms)?;
        floats.into_iter().for_each(|(id, ms, value)| self.floats.push(id, number, ms, value));
        histograms
            .into_iter()
            .for_each(|(id, ms, flat)| self.histograms.push(id, number, ms, flat));
        self.staged = number;
        self.ending.hold_sweep_for(number);
        Ok(())
    }

    fn replay_series(&mut self, series: Vec<NewSeries>, label_hashes: &[u64]) -> Result<()> {
        let (registry, number, mut ended) = (&mut self.registry, self.staged.next(), Vec::new());
        registry.map.reserve(series.len());
        registry.map.warm(series.iter().map(|series| series.hash));
        for NewSeries { id, first_ms, stored, hash, labels } in series {
            let tenant = registry.tenant_number(unpack_stored(stored.packed()).0);
            if !registry.add(tenant, id, label_hashes[labels].iter().copied(), first_ms) {
                return Err(damaged("a series out of sequence"));
            }
            if let Some(position) = registry.map.find(hash) {
                // That owner ended the series, but did not live to flush the mark.
                let old = *registry.map.at(position);
                ended.push((old.id, registry.newest_of(&old)));
                let entry = registry.map.at(position);
                (entry.id, entry.newest_ms, entry.newest_bits) = (id, RECOVERED, UNKNOWN_BITS);
            } else {
                registry.map.insert_untouched(hash, id, RECOVERED);
            }
            self.labels.push(id, number, first_ms, stored);
        }
        registry.forget(&mut ended);
        ended.into_iter().for_each(|(id, ms)| self.ending.mark(number, id, ms, Mark::Ended));
        Ok(())
    }

    fn replay_times<V>(&mut self, samples: &[(u64, i64, V)]) -> Result<()> {
        for &(id, time_ms, _) in samples {
            let before_ms = self.registry.recover_time(id, time_ms);
            let before_ms = before_ms.ok_or_else(|| damaged("an unknown series"))?;
            self.ending.now_ms = self.ending.now_ms.max(time_ms);
            // One that follows a sample of its series cannot be its first.
            if before_ms == i64::MIN || time_ms < before_ms {
                self.note_late(id, time_ms);
            }
        }
        Ok(())
    }
}
