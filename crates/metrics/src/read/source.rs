//! One database as a query sees it: the segments that can hold its keys and times.

use std::sync::Arc;

use futures::future::try_join_all;
use treering_core::{
    Charge, FileMeta, KeySet, Labels, Matcher, Query, Result, Shard, Signal, Snapshot, TimeRange,
    wire,
};

use crate::{
    codec::{Value, cursor::Cursor},
    engine::KINDS,
    histogram::Flat,
    identity::{Named, SignatureFilter, ids_of},
    life::Mark,
    samples::Millis,
    segment::{Segment, sieve::Sieve},
    table::{Detail, Filter},
};

pub struct Source {
    pub window: Millis,
    /// Each oldest first, with unflushed data last.
    pub labels: Vec<Segment>,
    pub floats: Vec<Segment>,
    pub histograms: Vec<Segment>,
    _unflushed: Charge,
}

impl Source {
    /// Opens the databases that have samples in the range, oldest epoch first.
    pub async fn open_all(
        shard: &Shard,
        matchers: &[Matcher],
        time: TimeRange,
        detail: Detail,
    ) -> Result<Vec<Self>> {
        if shard.keys.is_empty() || time.is_empty() {
            return Ok(Vec::new());
        }
        let signatures = SignatureFilter::new(shard.query.tenant(), matchers);
        let filter = wire::encode(&Filter { signatures, detail, named: Named::new(matchers) });
        let snapshots = shard.snapshots(Signal::Metrics, time, filter).await?;
        let sieve = Sieve::new(ids_of(&shard.keys), matchers).map(Arc::new);
        let open = |snapshot| Self::open(snapshot, &shard.query, &shard.keys, time, sieve.clone());
        let opens = snapshots.into_iter().map(open);
        Ok(try_join_all(opens).await?.into_iter().flatten().collect())
    }

    async fn open(
        snapshot: Snapshot,
        query: &Query,
        keys: &KeySet,
        time: TimeRange,
        sieve: Option<Arc<Sieve>>,
    ) -> Result<Option<Self>> {
        let Snapshot { bounds, files, list, unflushed, .. } = snapshot;
        files.check_kinds(&list, KINDS)?;
        let mut charge = Charge::new(query);
        charge.add(unflushed.len())?;
        let time = time.intersect(bounds.time);
        let needed = |file: &&FileMeta| {
            file.kind != Mark::KIND && keys.overlaps(file.keys) && time.overlaps(file.time)
        };
        let wanted: Vec<_> = list.iter().filter(needed).collect();
        query.record(|stats| {
            stats.files_read += wanted.len() as u64;
            stats.files_pruned += (list.len() - wanted.len()) as u64;
        });
        if unflushed.is_empty() && wanted.iter().all(|file| file.records == 0) {
            return Ok(None);
        }
        let (mut labels, mut floats, mut histograms) = futures::try_join!(
            Segment::open_sifted::<Labels>(&files, wanted.iter().copied(), sieve),
            Segment::open_all::<f64>(&files, wanted.iter().copied()),
            Segment::open_all::<Flat>(&files, wanted.iter().copied()),
        )?;
        if !unflushed.is_empty() {
            let mut cursor = Cursor(&unflushed);
            for segments in [&mut labels, &mut floats, &mut histograms] {
                segments.push(Segment::from_message(&unflushed, &mut cursor)?);
            }
        }
        Ok(Some(Self {
            window: Millis::within(time),
            labels,
            floats,
            histograms,
            _unflushed: charge,
        }))
    }
}
