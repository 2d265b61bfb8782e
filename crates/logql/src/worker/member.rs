//! Storage's reads, with the label of the tenant where a query spans several.

use treering_core::{Labels, Matcher, Query, Result, TimeRange, Timestamp};
use treering_engine::Shard;
use treering_logs::{Order, Scan, Select, StreamVolume, Totals};

/// The shard is empty if the selector rules out its tenant.
fn stored(shard: &Shard, matchers: &[Matcher]) -> (Shard, Vec<Matcher>) {
    match shard.query.stored_matchers(matchers) {
        Some(matchers) => (shard.clone(), matchers),
        None => (shard.within(&Default::default()), Vec::new()),
    }
}

pub struct Scans(treering_logs::Scans, Query);

impl Scans {
    pub async fn new(shard: &Shard, select: Select, order: Order) -> Result<Self> {
        let (shard, matchers) = stored(shard, &select.matchers);
        let scans = treering_logs::Scans::new(&shard, Select { matchers, ..select }, order).await?;
        Ok(Self(scans, shard.query))
    }

    pub async fn summing(
        shard: &Shard,
        select: Select,
        fits: impl Fn(i64) -> bool,
        mut take: impl FnMut(&Labels, &[Totals<'_>]) -> Result<bool>,
    ) -> Result<Self> {
        let query = &shard.query;
        let (shard, matchers) = stored(shard, &select.matchers);
        let scans = treering_logs::Scans::summing(
            &shard,
            Select { matchers, ..select },
            fits,
            |stored_labels, totals| {
                if query.is_member() {
                    take(&query.member_labels(stored_labels), totals)
                } else {
                    take(stored_labels, totals)
                }
            },
        );
        Ok(Self(scans.await?, query.clone()))
    }

    pub fn unread_until(&self) -> Timestamp {
        self.0.unread_until()
    }

    pub fn share_planned(&self) -> f64 {
        self.0.share_planned()
    }

    pub async fn next(&mut self, time: TimeRange) -> Result<Option<Scan>> {
        let mut next = self.0.next(time).await?;
        if let Some(scan) = next.as_mut().filter(|_| self.1.is_member()) {
            scan.streams = scan
                .streams
                .iter()
                .map(|stored_labels| self.1.member_labels(stored_labels))
                .collect();
        }
        Ok(next)
    }
}

pub async fn each_stream(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
    mut visit: impl FnMut(&Labels) -> Result<()>,
) -> Result<()> {
    let query = &shard.query;
    let (shard, matchers) = stored(shard, matchers);
    let visit = |stored_labels: &Labels| {
        if query.is_member() {
            visit(&query.member_labels(stored_labels))
        } else {
            visit(stored_labels)
        }
    };
    treering_logs::each_stream(&shard, &matchers, time, visit).await
}

pub async fn volumes(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<StreamVolume>> {
    let (shard, matchers) = stored(shard, matchers);
    let mut all = treering_logs::volumes(&shard, &matchers, time).await?;
    if shard.query.is_member() {
        all.iter_mut().for_each(|volume| volume.labels = shard.query.member_labels(&volume.labels));
    }
    Ok(all)
}
