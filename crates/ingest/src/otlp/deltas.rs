//! Gives each delta point a millisecond of its own.
//!
//! A sample is known by its series and millisecond, so two equal deltas in one would pass for a
//! retry. Each delta therefore first claims its millisecond: it writes a fingerprint of itself as a
//! sample of a hidden series. A retry finds its own fingerprint there. Another point gets a
//! conflict, and tries an earlier millisecond that its fingerprint chooses. Claims never change, so
//! a point ends in the same place however often and with whatever neighbours it is sent.
//!
//! Replicas with one resource and aligned intervals send equal deltas that are no retries. But a retry
//! never contradicts its original, so an export that loses any claim is another replica's, and all
//! its deltas go by the whole export. It loses that claim again whenever it is resent.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use treering_core::{Batch, Labels, METRIC_NAME, Reason, Refusals, Result, Tenant, annex};
use treering_metrics::SampleBatch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::samples::Refused;

/// How far back each attempt may move a point. Each costs a round trip to the bucket.
const REACHES_MS: [u64; 8] = [0, 16, 128, 1024, 1024, 1024, 1024, 1024];

/// Its labels and its value are part of the storage format.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    /// The hash of the point's metric name, which spreads claims over databases as names do.
    pub name: u64,
    pub series: u128,
    pub millis: i64,
    pub fingerprint: u32,
    /// The number of its resource in the request, if another replica may send the same delta.
    pub export: Option<u32>,
}

/// The deltas that did not get their own millisecond, by their number in the request.
#[derive(Default)]
pub(crate) struct Moves(HashMap<usize, Result<i64, Refused>>);

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, delta: usize) -> Option<&Result<i64, Refused>> {
        self.0.get(&delta)
    }
}

impl Claim {
    fn millis_at(&self, attempt: usize) -> i64 {
        let draw = xxh3_64_with_seed(&self.fingerprint.to_le_bytes(), attempt as u64);
        let back = draw.checked_rem(REACHES_MS[attempt]).map_or(0, |back| back + 1);
        self.millis - back as i64
    }

    fn labels(&self) -> Labels {
        let (name, series) = (format!("{:x}", self.name), format!("{:x}", self.series));
        Labels::from_sorted([(METRIC_NAME, name), ("series", series)])
    }
}

/// Stores the claims, and returns the points that have to move.
pub(crate) async fn settle<F: Future<Output = Result<Refusals>>>(
    tenant: &Tenant,
    claims: &mut [Claim],
    write: impl Fn(Arc<dyn Batch>) -> F,
) -> Result<Moves> {
    let (mut moves, mut pending) = (Moves::default(), Vec::from_iter(0..claims.len()));
    for attempt in 0..REACHES_MS.len() {
        if pending.is_empty() {
            break;
        }
        let mut batch = SampleBatch::new(&tenant.annex(annex::DELTAS));
        for claim in pending.iter().map(|&delta| &claims[delta]) {
            batch.series(claim.labels().iter());
            batch.float(claim.millis_at(attempt), claim.fingerprint.into());
        }
        let refusals = write(Arc::new(batch)).await?;
        if attempt > 0 {
            moves.0.extend(pending.iter().map(|&at| (at, Ok(claims[at].millis_at(attempt)))));
        }
        let mut lost = Vec::new();
        for (row, reason) in refusals.by_row() {
            let delta = pending[row as usize];
            // Only a conflict lasts. After any other refusal, a resend may get this millisecond.
            let cause = if reason == Reason::Conflict {
                lost.push(delta);
                "a series has more delta points than milliseconds to keep them in: add them up in \
                 the sender"
            } else {
                refusals.iter().find(|own| own.reason == reason).map_or("", |own| &own.example)
            };
            moves.0.insert(delta, Err((reason, cause.into())));
        }
        if attempt == 0 {
            let others = part_replicas(claims, &lost);
            lost.extend(others.into_iter().filter(|&delta| moves.of(delta).is_none()));
        }
        lost.sort_unstable();
        pending = lost;
    }
    Ok(moves)
}

/// Gives new fingerprints to the deltas that may only look like others, and returns those.
fn part_replicas(claims: &mut [Claim], lost: &[usize]) -> Vec<usize> {
    let rivals = lost.iter().filter_map(|&delta| claims[delta].export);
    let mut hashes = HashMap::from_iter(rivals.map(|export| (export, 0u64)));
    let mut places = HashSet::default();
    for claim in &*claims {
        let Some(export) = claim.export else { continue };
        let Some(hash) = hashes.get_mut(&export) else { continue };
        // A sum, because senders order points freely.
        let own = xxh3_64_with_seed(&claim.series.to_le_bytes(), claim.fingerprint.into());
        *hash = hash.wrapping_add(own);
        // A collector has joined several exports, and may join them otherwise in a resend.
        if !places.insert((export, claim.series, claim.millis)) {
            hashes.remove(&export);
        }
    }
    let (mut copies, mut changed) = (HashMap::<_, u32>::default(), Vec::new());
    for (delta, claim) in claims.iter_mut().enumerate() {
        let Some(export) = claim.export else { continue };
        let mix = |&hash| xxh3_64_with_seed(&claim.fingerprint.to_le_bytes(), hash) as u32;
        let mixed = hashes.get(&export).map(mix);
        let fingerprint = mixed.unwrap_or(claim.fingerprint);
        let copies = copies.entry((claim.series, claim.millis, fingerprint)).or_default();
        changed.extend((mixed.is_some() || *copies > 0).then_some(delta));
        claim.fingerprint = fingerprint.wrapping_add(std::mem::replace(copies, *copies + 1));
    }
    changed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_conflict_moves_a_delta() {
        let claim = |series| Claim { name: 0, series, millis: 5000, fingerprint: 1, export: None };
        let write = async |batch: Arc<dyn Batch>| {
            let mut refusals = Refusals::default();
            if batch.places()[0].1.millis() == 5000 {
                refusals.add_row(Reason::TooNew, 0, String::new);
                refusals.add_row(Reason::Conflict, 1, String::new);
                refusals.add_row(Reason::SeriesLimit, 2, String::new);
            }
            Ok(refusals)
        };
        let moves = settle(&Tenant::default(), &mut [0, 1, 2, 3].map(claim), write).await.unwrap();
        let outcome = |delta| moves.of(delta).map(|own| own.clone().map_err(|refused| refused.0));
        let moved = Ok(claim(1).millis_at(1));
        let expected =
            [Some(Err(Reason::TooNew)), Some(moved), Some(Err(Reason::SeriesLimit)), None];
        assert_eq!([0, 1, 2, 3].map(outcome), expected);
    }

    /// As when retention has dropped the file of their claims, and not that of their values.
    #[tokio::test]
    #[should_panic(expected = "a resend has a third place")]
    async fn known_issue_deltas_keep_their_places_when_their_claims_are_gone() {
        let mut places = std::collections::BTreeSet::new();
        for order in [[1, 2], [2, 1]] {
            let mut claims = order.map(|own| Claim {
                name: 0,
                series: 0,
                millis: 5000,
                fingerprint: own,
                export: None,
            });
            // With no claim stored, the first to come gets the millisecond.
            let write = async |batch: Arc<dyn Batch>| {
                let mut refusals = Refusals::default();
                if batch.places().len() == 2 {
                    refusals.add_row(Reason::Conflict, 1, String::new);
                }
                Ok(refusals)
            };
            let moves = settle(&Tenant::default(), &mut claims, write).await.unwrap();
            places.extend([0, 1].map(|at| moves.of(at).map_or(5000, |own| own.clone().unwrap())));
        }
        assert_eq!(places.len(), 2, "a resend has a third place");
    }
}
