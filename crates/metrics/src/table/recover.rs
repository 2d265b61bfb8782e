//! Rebuilds a table's state from its files and its log.

use treering_core::{FileMeta, Files, Labels, Result};

use super::{
    State,
    record::{self, Entry},
    registry::{RECOVERED, Registry},
};
use crate::{
    codec::{Value, damaged},
    histogram::Flat,
    identity::{Hasher, family_of, signature, unpack_stored},
    samples::{Gather, Millis, Wanted},
    segment::{Scan, Segment},
};

/// How much of the newest data is read to learn each series' newest time. One sender whose clock
/// is ahead would otherwise make every other series' samples doubtful until they caught up.
const RECENT_WEIGHT: u64 = 24 << 20;
/// No block holds more series, so a damaged count reserves little.
const MAX_BLOCK_SERIES: u32 = 32 << 10;

/// Remembers the last tenant, since series come in long runs of one.
struct Restorer {
    tenant: String,
    number: usize,
    hasher: Hasher,
}

impl Restorer {
    /// Registers a series under the id that it had.
    fn restore(
        this: &mut Option<Self>,
        registry: &mut Registry,
        id: u64,
        stored: &str,
    ) -> Result<()> {
        let (tenant, labels) = unpack_stored(stored);
        this.take_if(|last| last.tenant != tenant);
        let Self { number, hasher, .. } = this.get_or_insert_with(|| Self {
            tenant: tenant.to_owned(),
            number: registry.tenant_number(tenant),
            hasher: Hasher::new(tenant),
        });
        if registry.add(*number, family_of(id), signature(stored)) != id {
            return Err(damaged("a series out of sequence"));
        }
        registry.map.reserve(1);
        registry.map.insert(hasher.identify(labels).hash, id, RECOVERED);
        Ok(())
    }
}

pub async fn registry(files: &Files, list: &[FileMeta]) -> Result<Registry> {
    let (labels, floats, histograms) = futures::try_join!(
        Segment::open_all::<Labels>(files, list),
        Segment::open_all::<f64>(files, list),
        Segment::open_all::<Flat>(files, list),
    )?;
    let mut registry = Registry::default();
    let series =
        labels.iter().flat_map(|s| &s.index.0).map(|block| block.series.min(MAX_BLOCK_SERIES));
    registry.map.reserve(series.map(|count| count as usize).sum());

    // Segments come oldest first, so each family's ordinals come in order.
    let (mut scan, mut restorer) = (Scan::default(), None);
    scan.add(&labels, Wanted::ALL, Millis::ALL);
    scan.run(&mut Gather::<Labels>::new(Millis::ALL), |gather| {
        for run in gather.runs() {
            Restorer::restore(&mut restorer, &mut registry, run.id, run.values[0].packed())?;
        }
        gather.clear();
        Ok(())
    })
    .await?;

    registry.unread_ms = unread_ms(floats.iter().chain(&histograms));
    note_recent::<f64>(&floats, &mut registry).await?;
    note_recent::<Flat>(&histograms, &mut registry).await?;
    Ok(registry)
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
            note(registry, run.id, run.times[run.times.len() - 1])?;
        }
        gather.clear();
        Ok(())
    })
    .await
}

fn note(registry: &mut Registry, id: u64, time_ms: i64) -> Result<()> {
    registry.recover_time(id, time_ms).then_some(()).ok_or_else(|| damaged("an unknown series"))
}

impl State {
    /// Adds a record that an earlier owner logged.
    pub fn replay(&mut self, record: &[u8]) -> Result<()> {
        let mut restorer = None;
        record::read(record, |id, entry| {
            match entry {
                Entry::Series(stored) => {
                    Restorer::restore(&mut restorer, &mut self.registry, id, stored.packed())?;
                    self.labels.push(id, self.staged.next(), 0, stored);
                }
                Entry::Sample(time_ms, sample) => {
                    note(&mut self.registry, id, time_ms)?;
                    self.push(id, time_ms, sample);
                }
            }
            Ok(())
        })?;
        self.staged = self.staged.next();
        Ok(())
    }
}
