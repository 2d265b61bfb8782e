//! Rebuilds a table's state from its files and its log.

use futures::{FutureExt, TryStreamExt};
use treering_core::{Error, FileMeta, Files, Result};

use super::{
    State,
    record::{NewSeries, Record},
    registry::{RECOVERED, Registry},
    series_map::{SeriesMap, UNKNOWN_BITS},
};
use crate::{
    codec::damaged,
    identity::{label_hashes, unpack_stored},
    life::Mark,
    samples::Millis,
    stored,
};

/// Returns the series that have not ended, and the time of the newest sample.
pub async fn registry(files: &Files, list: &[FileMeta]) -> Result<(Registry, i64)> {
    let (mut registry, newest) =
        futures::try_join!(living_series(files, list), stored::newest(files, list).map(Ok))?;
    let samples = list.iter().filter(|file| stored::holds_samples(file));
    let now_ms = samples.map(|file| Millis::within(file.time).last).max().unwrap_or(i64::MIN);
    registry.unread_ms = match newest {
        Ok((unread_ms, times)) => {
            for (id, time_ms) in times {
                registry.recover_time(id.to_format1(), time_ms);
            }
            unread_ms
        }
        Err(error @ Error::Unavailable(_)) => return Err(error),
        // Only speed rests on these files. Whatever needs a damaged one will name it.
        Err(_) => now_ms,
    };
    Ok((registry, now_ms))
}

async fn living_series(files: &Files, list: &[FileMeta]) -> Result<Registry> {
    let (marks, series, mut blocks) = stored::living(files, list).await?;
    let mut registry = Registry::default();
    marks.ended_ms.iter().for_each(|(id, &ms)| registry.note_end(id.to_format1(), ms));
    registry.map = SeriesMap::with_room(series);
    while let Some(block) = blocks.try_next().await? {
        let block: stored::Living = block;
        registry.map.reserve(block.rows().len());
        registry.map.warm(block.rows().map(|row| row.2));
        for (id, stored, hash, first_ms) in block.rows() {
            let (id, tenant) = (id.to_format1(), registry.tenant_number(unpack_stored(stored).0));
            if !registry.add(tenant, id, label_hashes(stored), first_ms)
                || registry.map.find(hash).is_some()
            {
                return Err(block.blame(damaged("a series out of sequence")));
            }
            registry.map.insert_untouched(hash, id, RECOVERED);
        }
        tokio::task::consume_budget().await;
    }
    Ok(registry)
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
