//! Finds the samples that a restored backup has without their claims.
//!
//! A claim lies in another database than its delta, and a backup has each database as far as it was
//! flushed. A delta that took such a sample's millisecond would displace its resend, which would then
//! count twice. So none ever claims it, and one that the sample may stand for is refused.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use treering_core::{
    Batch, KeyRange, KeyScheme, Labels, METRIC_NAME, MatchOp, Matcher, Query, QueryLimits, Result,
    TimeRange, Timestamp, internal,
};
use treering_engine::{Databases, Shard};
use treering_metrics::{Needs, REPLICA_LIST_LABEL, SampleBatch, select};

use super::{Claim, Deltas, REACHES_MS, claim_labels, millis_at};

const READS_AT_ONCE: usize = 16;

/// By packed labels and millisecond. A native histogram has no value here.
type Samples = HashMap<String, BTreeMap<i64, Option<f64>>>;

/// The milliseconds that a request's deltas would try, and that have a sample but no claim.
#[derive(Default)]
pub(crate) struct Unclaimed {
    /// By the number of a point and its claim's series.
    found: HashMap<(usize, u128), Vec<Found>>,
}

struct Found {
    millis: i64,
    /// Whether that sample may be this very delta.
    is_alike: bool,
}

impl Unclaimed {
    /// Reads nothing unless a delta could move to a time before `restored_below`.
    pub async fn find(
        databases: &Arc<dyn Databases>,
        key_scheme: KeyScheme,
        restored_below: Timestamp,
        deltas: &Deltas,
        records: &dyn Batch,
    ) -> Result<Self> {
        let is_doubtful = |claim: &&Claim| {
            claim.moves_point && path(claim).any(|at| Timestamp::from_millis(at) < restored_below)
        };
        let mut unclaimed = Self::default();
        if restored_below == Timestamp::MIN {
            return Ok(unclaimed);
        }
        let doubtful = Vec::from_iter(deltas.claims.iter().filter(is_doubtful));
        if doubtful.is_empty() {
            return Ok(unclaimed);
        }
        let times = doubtful.iter().flat_map(|claim| path(claim)).map(Timestamp::from_millis);
        let time = TimeRange::around(times);
        let rows = doubtful.iter().flat_map(|claim| claim.rows.0..claim.rows.1);
        let samples = read(databases, key_scheme, records, rows, time).await?;
        if samples.is_empty() {
            return Ok(unclaimed);
        }
        // A claim is stored before its sample, so in this order no new sample seems to lack one.
        let mut hidden =
            SampleBatch::keyed(&records.tenant().internal(internal::DELTAS), key_scheme);
        doubtful.iter().for_each(|claim| claim.add_to(&mut hidden, claim.millis));
        let claims = read(databases, key_scheme, &hidden, 0..hidden.len() as u32, time).await?;

        for claim in doubtful {
            let claimed = claims.get(claim_labels((claim.name, claim.series)).packed());
            let rows = claim.rows.0..claim.rows.1;
            for series in rows.filter_map(|row| samples.get(&*records.labels(row))) {
                let lacks_claim = |at: &i64| claimed.is_none_or(|all| !all.contains_key(at));
                for millis in path(claim).filter(lacks_claim) {
                    let Some(stored) = series.get(&millis) else { continue };
                    let is_alike = stored.zip(claim.amount).is_none_or(|(stored, sent)| {
                        stored == sent || stored.is_nan() && sent.is_nan()
                    });
                    let found = unclaimed.found.entry((claim.point, claim.series)).or_default();
                    found.push(Found { millis, is_alike });
                }
            }
        }
        Ok(unclaimed)
    }

    fn of(&self, claim: &Claim) -> &[Found] {
        self.found.get(&(claim.point, claim.series)).map_or(&[], Vec::as_slice)
    }

    pub(super) fn may_include(&self, claim: &Claim) -> bool {
        self.of(claim).iter().any(|found| found.is_alike)
    }

    pub(super) fn takes(&self, claim: &Claim, millis: i64) -> bool {
        self.of(claim).iter().any(|found| found.millis == millis)
    }
}

/// Every millisecond that a claim may try.
fn path(claim: &Claim) -> impl Iterator<Item = i64> {
    let attempts = if claim.is_marker { 1 } else { REACHES_MS.len() };
    (0..attempts).map(|attempt| millis_at(claim, attempt))
}

/// What is stored in the series of some of a batch's rows.
async fn read(
    databases: &Arc<dyn Databases>,
    key_scheme: KeyScheme,
    batch: &dyn Batch,
    rows: impl Iterator<Item = u32>,
    time: TimeRange,
) -> Result<Samples> {
    let mut keys_by_name = BTreeMap::<String, Vec<KeyRange>>::new();
    for row in rows {
        let labels = Labels::from_packed(&batch.labels(row));
        let name = labels.get(METRIC_NAME).unwrap_or_default();
        let (key, _) = batch.places()[row as usize];
        keys_by_name.entry(name.into()).or_default().push(KeyRange { first: key, last: key });
    }
    let query = Query::new(batch.tenant().clone(), QueryLimits::default()).keyed(key_scheme);
    let reads = keys_by_name.into_iter().map(|(name, keys)| {
        let keys = keys.into_iter().collect();
        read_metric(Shard { query: query.clone(), keys, databases: databases.clone() }, name, time)
    });
    let reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(READS_AT_ONCE);
    reads.try_concat().await
}

async fn read_metric(shard: Shard, name: String, time: TimeRange) -> Result<Samples> {
    let matchers = [
        Matcher::new(METRIC_NAME, MatchOp::Equal, name)?,
        // Naming this label keeps the replicas of an HA pair apart. No series has this value.
        Matcher::new(REPLICA_LIST_LABEL, MatchOp::NotEqual, ",")?,
    ];
    let mut parts = select(&shard, &matchers, time, Needs::default()).await?;
    let mut all = Samples::default();
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            let samples = all.entry(series.labels.packed().into()).or_default();
            samples
                .extend(series.times.iter().copied().zip(series.values.iter().copied().map(Some)));
            samples.extend(series.histogram_times.iter().map(|&millis| (millis, None)));
        }
    }
    Ok(all)
}
