//! One database as a query sees it: the segments that can hold its keys and times.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use treering_core::{
    Charge, FileMeta, KeySet, Labels, Matcher, Query, Result, Shard, Signal, Snapshot, TimeRange,
};

use crate::{
    codec::{Value, cursor::Cursor},
    engine::KINDS,
    histogram::Flat,
    identity::ids_of,
    life::Mark,
    samples::{Millis, Samples},
    segment::{Segment, sieve::Sieve, write::MessageWriter},
    table::{Detail, Unflushed},
};

pub struct Source {
    pub window: Millis,
    /// Each oldest first, with unflushed data last.
    pub labels: Vec<Segment>,
    pub floats: Vec<Segment>,
    pub histograms: Vec<Segment>,
    pub unflushed: Unflushed,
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
        let filter = Unflushed::request(matchers, detail);
        let snapshots = shard.snapshots(Signal::Metrics, time, filter).await?;
        let sieve = Sieve::new(ids_of(&shard.keys), matchers).map(Arc::new);
        let open = |snapshot| {
            Self::open(snapshot, &shard.query, (&shard.keys, matchers), time, sieve.clone())
        };
        let opens = snapshots.into_iter().map(open);
        Ok(try_join_all(opens).await?.into_iter().flatten().collect())
    }

    async fn open(
        snapshot: Snapshot,
        query: &Query,
        (keys, matchers): (&KeySet, &[Matcher]),
        time: TimeRange,
        sieve: Option<Arc<Sieve>>,
    ) -> Result<Option<Self>> {
        let unflushed = Unflushed::open(&snapshot, query.tenant(), matchers, keys)?;
        let Snapshot { bounds, files, list, .. } = snapshot;
        files.check_kinds(&list, KINDS)?;
        let mut charge = Charge::new(query);
        charge.add(unflushed.memory_bytes())?;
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
        let (mut labels, floats, histograms) = futures::try_join!(
            Segment::open_sifted::<Labels>(&files, wanted.iter().copied(), sieve),
            Segment::open_all::<f64>(&files, wanted.iter().copied()),
            Segment::open_all::<Flat>(&files, wanted.iter().copied()),
        )?;
        let (mut new, mut writer, mut message) =
            (Samples::default(), MessageWriter::default(), Vec::new());
        unflushed.new_series(|id, stored| {
            new.times.push(0);
            new.values.push(Labels::from_packed(stored));
            new.close(id.to_format1());
        });
        writer.push(&new);
        writer.finish(&mut message);
        let message = Bytes::from(message);
        labels.push(Segment::from_message(&message, &mut Cursor(&message))?);
        Ok(Some(Self {
            window: Millis::within(time),
            labels,
            floats,
            histograms,
            unflushed,
            _unflushed: charge,
        }))
    }
}
