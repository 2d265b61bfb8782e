//! Rebuilds a table's state from its files and its log.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use treering_core::{FileMeta, Files, Labels, Result};

use super::{
    State,
    record::{self, Entry},
    registry::{RECOVERED, Registry},
    series_map::UNKNOWN_BITS,
};
use crate::{
    codec::{Value, damaged, dictionary::Dictionary},
    histogram::Flat,
    identity::{label_bits, signature, stored_hash, unpack_stored},
    life::{Mark, Marks, holds_living},
    samples::{Gather, Millis, Wanted},
    segment::{Scan, Segment},
};

/// How much of the newest data is read to learn each series' newest time. One sender whose clock
/// is ahead would otherwise make every other series' samples doubtful until they caught up.
const RECENT_WEIGHT: u64 = 24 << 20;
/// No block holds more series, so a damaged count reserves little.
const MAX_BLOCK_SERIES: u32 = 32 << 10;
const BLOCKS_AT_ONCE: usize = 32;
const PARALLEL_LOADS: usize = 8;

/// Returns the series that have not ended, and the time of the newest sample.
pub async fn registry(files: &Files, list: &[FileMeta]) -> Result<(Registry, i64)> {
    let (labels, marks, floats, histograms) = futures::try_join!(
        Segment::open_all::<Labels>(files, list.iter().filter(|file| holds_living(file))),
        Marks::read(files, list),
        Segment::open_all::<f64>(files, list),
        Segment::open_all::<Flat>(files, list),
    )?;
    let mut registry = Registry::default();
    marks.ended_ms.iter().for_each(|(&id, &newest_ms)| registry.note_end(id, newest_ms));
    let blocks = labels.iter().flat_map(|segment| &segment.index.0);
    let series: usize = blocks.map(|block| block.series.min(MAX_BLOCK_SERIES) as usize).sum();
    registry.map.reserve(series.saturating_sub(marks.ended_ms.len()));

    // Segments come oldest first, so each family's ordinals come in order.
    let mut loads = Vec::new();
    for segment in &labels {
        for blocks in segment.index.0.chunks(BLOCKS_AT_ONCE) {
            let extents: Vec<_> = blocks.iter().map(|block| block.extent).collect();
            loads.push(async move { Ok((segment, segment.fetch(&extents).await?)) }.boxed());
        }
    }
    let mut loads = stream::iter(loads).buffered(PARALLEL_LOADS);
    while let Some((segment, blocks)) = Result::<_>::from(loads.try_next().await)? {
        for block in blocks {
            let restored =
                Dictionary::decode(&block).and_then(|d| restore(&mut registry, &d, &marks));
            restored.map_err(|error| segment.blame(error))?;
            tokio::task::consume_budget().await;
        }
    }

    let blocks = floats.iter().chain(&histograms).flat_map(|segment| &segment.index.0);
    let now_ms = blocks.map(|block| block.time.last).max().unwrap_or(i64::MIN);
    registry.unread_ms = unread_ms(floats.iter().chain(&histograms));
    note_recent::<f64>(&floats, &mut registry).await?;
    note_recent::<Flat>(&histograms, &mut registry).await?;
    Ok((registry, now_ms))
}

/// Registers a block's series under the ids that they had.
fn restore(registry: &mut Registry, dictionary: &Dictionary, marks: &Marks) -> Result<()> {
    let pairs = (0..dictionary.pair_count() as u32).map(|pair| dictionary.label(pair));
    let bits: Vec<_> = pairs.map(|(name, value)| label_bits(name, value)).collect();
    let (hashes, mut tenant) = (dictionary.hashes(), None);
    registry.map.reserve(hashes.len());
    registry.map.warm(hashes.iter().copied());
    for (row, &id) in dictionary.ids.iter().enumerate() {
        if marks.ended_ms.contains_key(&id) {
            continue;
        }
        let pairs = dictionary.row(row);
        tenant.take_if(|(pair, _)| *pair != pairs[0]);
        let (_, number) = *tenant.get_or_insert_with(|| {
            (pairs[0], registry.tenant_number(dictionary.label(pairs[0]).1))
        });
        let signature = pairs.iter().fold(0, |all, &pair| all | bits[pair as usize]);
        if !registry.add(number, id, signature, marks.first_ms(id, dictionary.life(row).first))
            || registry.map.find(hashes[row]).is_some()
        {
            return Err(damaged("a series out of sequence"));
        }
        registry.map.insert_untouched(hashes[row], id, RECOVERED);
    }
    Ok(())
}

/// The earliest time after which all samples can be read within the budget.
fn unread_ms<'a>(segments: impl Iterator<Item = &'a Segment>) -> i64 {
    let mut blocks: Vec<_> = segments.flat_map(|segment| &segment.index.0).collect();
    blocks.sort_unstable_by_key(|block| std::cmp::Reverse(block.time.last));
    let mut weight = 0;
    let first_unread = blocks.iter().find(|block| {
        weight += u64::from(block.weight);
        weight > RECENT_WEIGHT
    });
    first_unread.map_or(i64::MIN, |block| block.time.last)
}

async fn note_recent<V: Value>(segments: &[Segment], registry: &mut Registry) -> Result<()> {
    let window = Millis { first: registry.unread_ms.saturating_add(1), last: i64::MAX };
    let mut scan = Scan::default();
    scan.add(segments, Wanted::ALL, window);
    scan.run(&mut Gather::<V>::new(window), |gather| {
        for run in gather.runs() {
            registry.recover_time(run.id, run.times[run.times.len() - 1]);
        }
        gather.clear();
        Ok(())
    })
    .await
}

impl State {
    /// Adds a record that an earlier owner logged.
    pub fn replay(&mut self, record: &[u8]) -> Result<()> {
        let (number, mut ended) = (self.staged.next(), Vec::new());
        record::read(record, |id, entry| {
            match entry {
                Entry::Series(first_ms, stored) => {
                    let (registry, packed) = (&mut self.registry, stored.packed());
                    let tenant = registry.tenant_number(unpack_stored(packed).0);
                    if !registry.add(tenant, id, signature(packed), first_ms) {
                        return Err(damaged("a series out of sequence"));
                    }
                    let hash = stored_hash(packed);
                    if let Some(position) = registry.map.find(hash) {
                        // That owner ended the series, but did not live to flush the mark.
                        ended.push((registry.map.at(position).id, registry.newest_ms(position)));
                        let entry = registry.map.at(position);
                        (entry.id, entry.newest_ms) = (id, RECOVERED);
                        entry.newest_bits = UNKNOWN_BITS;
                    } else {
                        registry.map.reserve(1);
                        registry.map.insert_untouched(hash, id, RECOVERED);
                    }
                    self.labels.push(id, number, first_ms, stored);
                }
                Entry::Sample(time_ms, sample) => {
                    if !self.registry.recover_time(id, time_ms) {
                        return Err(damaged("an unknown series"));
                    }
                    self.ending.now_ms = self.ending.now_ms.max(time_ms);
                    self.note_late(id, time_ms);
                    self.push(id, time_ms, sample);
                }
            }
            Ok(())
        })?;
        self.registry.forget(&mut ended);
        ended.into_iter().for_each(|(id, ms)| self.ending.mark(number, id, ms, Mark::Ended));
        self.staged = number;
        self.ending.hold_sweep_for(number);
        Ok(())
    }
}
