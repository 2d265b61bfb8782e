//! Gives each delta point a millisecond of its own.
//!
//! A sample is known by its series and millisecond, so two equal deltas in one would pass for a
//! retry. Each delta therefore first claims its millisecond: it writes a fingerprint of itself as a
//! sample of a hidden series. A retry finds its own fingerprint there. Another point gets a
//! conflict, and tries an earlier millisecond that its fingerprint chooses. Claims never change, so
//! a point ends in the same place however often and with whatever neighbours it is sent. A database
//! refuses claims at times from which it has deleted samples.
//!
//! A claim is for the series that is stored. Relabelling may merge some of a point's series with
//! other points', so it may need several claims. Each moves only its own series, so that the others
//! stay where they were stored under earlier rules.
//!
//! Under relabelling a stale marker claims its millisecond too, so that others' deltas move for it.
//!
//! 0.5.0 claimed by the labels that were sent, and may have stored any point that is dated before
//! cluster version 4. Only that claim moves such a point, which is refused if it loses another.
//!
//! Replicas that have one resource, and export at the same times, send equal deltas that are
//! no retries. Nothing can tell those from a resend, so such deltas are refused.

pub mod claims;
mod unclaimed;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::HashMap;
use treering_core::{
    Batch, KeyScheme, Labels, METRIC_NAME, Reason, Refusals, Result, Tenant, Timestamp, internal,
    proto::Fields,
};
use treering_metrics::SampleBatch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

pub(crate) use self::unclaimed::Unclaimed;
use super::{
    point::{Instrument, Shape, number, text_of},
    source::{Rules, Source},
};
use crate::{
    decoded::{Context, excerpt},
    samples::Refused,
};

/// A delta takes this much in the tables of claims and copies.
pub(super) const DELTA_BYTES: usize = 192;
const MILLISECOND: u64 = 1_000_000;
/// How far back each attempt may move a point. Each costs a round trip to the bucket.
const REACHES_MS: [u64; 8] = [0, 16, 128, 1024, 1024, 1024, 1024, 1024];
/// So many first attempts take no account of relabelling, so that a resend across a change of rules that
/// merges nothing finds its place. The others part the equal points of series that were merged.
const ATTEMPTS_AS_SENT: usize = 3;
/// The value of every stale marker's claim.
const MARKER: u32 = 0;

/// A claim's labels and its value are part of the storage format.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    /// The number of its point in the request.
    point: usize,
    /// Where that point's rows start and end among the request's samples.
    rows: (u32, u32),
    /// The hash of the point's metric name, which spreads claims over databases as names do.
    name: u64,
    series: u128,
    millis: i64,
    fingerprint: u32,
    /// See [`claims::DeltaId::extension`].
    extension: u32,
    /// A hash of how the series differs from the one that was sent. It is zero if they are equal.
    relabelling: u32,
    /// The point's value, if it is a number.
    amount: Option<f64>,
    /// Whether it tries another millisecond if it loses. If not, it goes with the claim before it.
    moves_point: bool,
    /// A stale marker tries only its own millisecond.
    is_marker: bool,
}

/// The deltas that did not get their own millisecond, by their point's number in the request.
#[derive(Default)]
pub(crate) struct Moves {
    /// Also by their claim's series.
    millis: HashMap<(usize, u128), i64>,
    refused: HashMap<usize, Refused>,
}

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.millis.is_empty() && self.refused.is_empty()
    }

    fn check(&self, point: usize) -> Result<(), Refused> {
        self.refused.get(&point).cloned().map_or(Ok(()), Err)
    }

    fn millis_of(&self, claim: &Claim) -> i64 {
        *self.millis.get(&(claim.point, claim.series)).unwrap_or(&claim.millis)
    }
}

/// What the deltas of one request come to.
#[derive(Default)]
pub(crate) struct Deltas {
    /// Claims are settled before any record is stored.
    pub claims: Vec<Claim>,
    /// How many points of each service were refused for want of a sender.
    unnamed: BTreeMap<String, u64>,
    /// The number of the current `Metric` message.
    metric: u32,
    /// The number of the current point. All points count, so that every decoding agrees on it.
    point: usize,
    /// The current point's claim as its series were sent, if it is a delta.
    sent: Option<Claim>,
    /// How often each delta has come, by its series, its fingerprint and where equal ones all count.
    copies: HashMap<(u128, u64, u32), u32>,
}

/// A delta point, and what it translates to.
pub(super) struct Delta<'a> {
    pub point: &'a Fields<'a>,
    pub instrument: &'a Instrument,
    pub rules: Rules,
    pub labels: &'a str,
    /// The hash of its metric, scope and attributes as they were sent.
    pub stream: u64,
    pub millis: i64,
}

/// Says why a service's aligned deltas are refused, and what to do.
pub(crate) fn no_sender_cause(service: &str) -> String {
    format!(
        "set the resource attribute service.instance.id to a value of each replica's own, or \
         single_senders for the tenant in --tenant-limits: the service {service:?} sends deltas at \
         aligned times and names no sender, so equal ones from two replicas would count once"
    )
}

/// Tells whether an interval comes from a schedule or a coarse clock, which replicas can share.
fn is_aligned(start: u64, end: u64) -> bool {
    // Some senders keep intervals apart by a nanosecond.
    let is_whole = |nanos: u64| nanos.wrapping_add(1) % MILLISECOND <= 2;
    let length = end.saturating_sub(start);
    match start {
        0 => end.is_multiple_of(MILLISECOND),
        _ => {
            is_whole(start) && is_whole(end)
                || length >= MILLISECOND && start.is_multiple_of(length)
        }
    }
}

impl Deltas {
    /// Frees the rest, which a request has no use for while it waits for its writers.
    pub fn into_unnamed(self) -> BTreeMap<String, u64> {
        self.unnamed
    }

    /// The rows of each claim's point among the request's samples.
    pub(super) fn rows(&self) -> impl Iterator<Item = std::ops::Range<u32>> {
        self.claims.iter().map(|claim| claim.rows.0..claim.rows.1)
    }

    pub(super) fn start_metric(&mut self) {
        self.metric += 1;
    }

    pub(super) fn start_point(&mut self) {
        self.point += 1;
        self.sent = None;
    }

    #[inline]
    pub(super) fn end_point(&mut self, rows: (u32, u32)) {
        let of_point = self.claims.iter_mut().rev().take_while(|claim| claim.point == self.point);
        of_point.for_each(|claim| claim.rows = rows);
    }

    /// Refuses a delta that has no sender, or that got no millisecond after an earlier decoding.
    pub(super) fn admit(
        &mut self,
        context: &Context<'_>,
        source: &Source,
        delta: &Delta<'_>,
    ) -> Result<Result<(), Refused>> {
        let [start, end] = [delta.point.number(2)?, delta.point.number(3)?];
        let has_sender = source.names_sender || context.has_single_senders;
        if is_aligned(start, end) && !has_sender && !delta.is_dropped(context)? {
            let service = excerpt(&source.job);
            *self.unnamed.entry(service.to_owned()).or_default() += 1;
            return Ok(Err((Reason::NoSender, no_sender_cause(service))));
        }
        let name = delta.instrument.name_hash;
        let millis = delta.millis;
        let series = series_hash(name, delta.labels);
        let is_finer = i128::from(end) >= context.finer_identity_from.0.into();
        let exemplars = if is_finer { delta.exemplars_hash() } else { 0 };
        let mut hash = delta.fingerprint(start, end)? ^ exemplars;
        let mut extension = 0;
        if i128::from(end) >= context.version_5_from.0.into() {
            extension = claims::extension_of(hash, series);
        } else {
            hash &= u64::from(u32::MAX);
        }
        // Equal points of one metric are streams whose attributes a collector has dropped. Elsewhere
        // in a request they are a resend, unless they are events that a coarse clock has dated.
        let is_event = (start == 0 || start == end) && end.is_multiple_of(MILLISECOND);
        let among = if is_event { 0 } else { self.metric };
        let copies = self.copies.entry((series, hash, among)).or_default();
        let fingerprint = (hash as u32).wrapping_add(std::mem::replace(copies, *copies + 1));
        let point = self.point;
        let rows = (0, 0);
        let moves_point = is_finer;
        let amount = match delta.instrument.shape {
            Shape::Number => number(delta.point.clone(), 4, 6)?,
            _ => None,
        };
        self.sent = Some(Claim {
            point,
            rows,
            name,
            series,
            millis,
            fingerprint,
            extension,
            amount,
            relabelling: 0,
            moves_point,
            is_marker: false,
        });
        Ok(context.moves.check(point))
    }

    /// Refuses a stale marker whose millisecond a delta had after an earlier decoding.
    pub(super) fn admit_marker(
        &mut self,
        context: &Context<'_>,
        marker: &Delta<'_>,
    ) -> Result<(), Refused> {
        let name = marker.instrument.name_hash;
        let millis = marker.millis;
        let may_merge = context.has_rules && millis > context.finer_identity_from.millis();
        self.sent = may_merge.then(|| Claim {
            point: self.point,
            rows: (0, 0),
            name,
            series: series_hash(name, marker.labels),
            millis,
            fingerprint: MARKER,
            extension: 0,
            amount: None,
            relabelling: 0,
            moves_point: true,
            is_marker: true,
        });
        context.moves.check(self.point)
    }

    /// Makes the claim for the current point's series with this suffix, if the point is a delta.
    /// Returns its millisecond: another if an earlier decoding's claim was lost.
    #[inline]
    pub(super) fn claim(
        &mut self,
        moves: &Moves,
        shape: Shape,
        suffix: &str,
        relabelled: Option<&Labels>,
    ) -> Option<i64> {
        let sent = self.sent?;
        if !sent.moves_point && self.claims.last().is_none_or(|last| last.point != sent.point) {
            self.claims.push(Claim { moves_point: true, ..sent });
        }
        let mut claim = sent;
        if let Some(stored) = relabelled {
            let (name, series) = hashes_of(shape, suffix, stored);
            let relabelling = if sent.is_marker { 0 } else { (series ^ sent.series) as u32 };
            claim = Claim { name, series, relabelling, ..claim };
        }
        let is_same = |last: &Claim| (last.point, last.series) == (claim.point, claim.series);
        let is_made = !sent.moves_point && claim.series == sent.series;
        if !is_made && !self.claims.last().is_some_and(is_same) {
            self.claims.push(claim);
        }
        Some(moves.millis_of(&claim))
    }
}

/// The name and series of the claims for a stored series that has this suffix.
fn hashes_of(shape: Shape, suffix: &str, stored: &Labels) -> (u64, u128) {
    let (suffixes, extra) = shape.series();
    let name = stored.get(METRIC_NAME).unwrap_or_default();
    let first = name.strip_suffix(suffix).map(|family| [family, suffixes[0]].concat());
    let name = xxh3_64(first.as_deref().unwrap_or(name).as_bytes());
    let shared = stored.retain(|label| label != METRIC_NAME && label != extra);
    (name, series_hash(name, shared.packed()))
}

fn claim_labels((name, series): (u64, u128)) -> Labels {
    Labels::from_sorted([(METRIC_NAME, format!("{name:x}")), ("series", format!("{series:x}"))])
}

fn series_hash(name: u64, labels: &str) -> u128 {
    xxh3_128(labels.as_bytes()) ^ u128::from(name)
}

impl Delta<'_> {
    /// Tells whether relabelling drops all of its series.
    fn is_dropped(&self, context: &Context<'_>) -> Result<bool> {
        let Instrument { name, shape, .. } = self.instrument;
        if !context.has_rules || *shape == Shape::Summary {
            return Ok(false);
        }
        let named =
            |suffix| Labels::from_packed(self.labels).with(METRIC_NAME, &format!("{name}{suffix}"));
        let mut bounds = Vec::new();
        if *shape == Shape::Histogram {
            bounds = self.point.fixed64s(7)?;
            bounds.push(f64::INFINITY.to_bits());
        }
        context.check_expansion(bounds.len() * (self.labels.len() + name.len()))?;
        let bucket = |bound| named("_bucket").with("le", &text_of(f64::from_bits(bound)));
        let totals = shape.series().0.iter().map(|suffix| named(suffix));
        let mut series = totals.chain(bounds.into_iter().map(bucket));
        let time = Timestamp::from_millis(self.millis);
        Ok(series.all(|labels| context.relabel.apply(labels, time).is_none()))
    }

    /// Hashes when and in which spans its exemplars were measured, in any order. Two processes do
    /// not share those, even if they share a resource.
    fn exemplars_hash(&self) -> u64 {
        let hash = |exemplar: Fields<'_>| {
            let of_span = xxh3_64_with_seed(exemplar.bytes(4).ok()?, exemplar.number(2).ok()?);
            Some(xxh3_64_with_seed(exemplar.bytes(5).ok()?, of_span))
        };
        let all = self.point.repeated(self.instrument.shape.fields().2).map_while(Result::ok);
        all.map(Fields).filter_map(hash).fold(0, u64::wrapping_add)
    }

    /// Hashes the whole point but its exemplars, however it is encoded. This never changes.
    fn fingerprint(&self, start: u64, end: u64) -> Result<u64> {
        let point = self.point;
        let shape = self.instrument.shape;
        // These are its value, or its count and sum, which are all that format 2 went by.
        let as_integer = if shape == Shape::Number { 6 } else { 0 };
        let value = number(point.clone(), 4, as_integer)?.unwrap_or_default().to_bits();
        let totals = [start, end, value, point.number(5)?].map(u64::to_le_bytes);
        let mut hash = xxh3_64(totals.as_flattened());
        if self.rules == Rules::Format2 {
            return Ok(hash);
        }
        let mut words = Vec::new();
        let scalars: &[u32] = match shape {
            Shape::Number | Shape::Summary => &[],
            Shape::Histogram => {
                words = point.fixed64s(6)?;
                words.extend(point.fixed64s(7)?);
                &[11, 12]
            }
            Shape::Exponential => {
                for side in [point.bytes(8)?, point.bytes(9)?].map(Fields) {
                    words.extend(side.varints(2)?);
                    words.extend([side.number(1)?, words.len() as u64]);
                }
                &[6, 7, 12, 13, 14]
            }
        };
        for &field in scalars {
            words.push(point.number(field)?);
        }
        for word in words.into_iter().chain([self.stream]) {
            hash = xxh3_64([hash, word].map(u64::to_le_bytes).as_flattened());
        }
        Ok(hash)
    }
}

impl Claim {
    fn value(&self) -> u32 {
        self.fingerprint ^ self.relabelling
    }

    fn add_to(&self, batch: &mut SampleBatch, millis: i64) {
        batch.series(claim_labels((self.name, self.series)).iter());
        batch.float(millis, (u64::from(self.extension) << 32 | u64::from(self.value())) as f64);
    }
}

/// The millisecond that a claim tries, with those that go with it.
fn millis_at(claim: &Claim, attempt: usize) -> i64 {
    let seed = if attempt < ATTEMPTS_AS_SENT { claim.fingerprint } else { claim.value() };
    claim.millis.saturating_sub(distance_ms(seed, attempt))
}

fn distance_ms(seed: u32, attempt: usize) -> i64 {
    let draw = xxh3_64_with_seed(&seed.to_le_bytes(), attempt as u64);
    draw.checked_rem(REACHES_MS[attempt]).map_or(0, |back| back as i64 + 1)
}

fn example(refusals: &Refusals, reason: Reason) -> &str {
    refusals.iter().find(|refusal| refusal.reason == reason).map_or("", |refusal| &refusal.example)
}

/// Stores the claims, and returns the points that have to move. One whose rows are all `erased` is
/// refused first, since its claims would take room under the series limit.
pub(crate) async fn settle<F: Future<Output = Result<Refusals>>>(
    tenant: &Tenant,
    key_scheme: KeyScheme,
    Deltas { claims, .. }: &Deltas,
    erased: &Refusals,
    unclaimed: &Unclaimed,
    write: impl Fn(Arc<dyn Batch>) -> F,
) -> Result<Moves> {
    let tenant = tenant.internal(internal::DELTAS);
    let mut moves = Moves::default();
    let mut pending = Vec::from_iter(claims.chunk_by(|_, next| !next.moves_point));
    let reasons = HashMap::from_iter(erased.by_row());
    pending.retain(|delta| {
        let Claim { point, rows: (start, end), .. } = delta[0];
        let reason = (start..end).try_fold(None, |_, row| reasons.get(&row).map(Some)).flatten();
        moves.refused.extend(reason.map(|&why| (point, (why, example(erased, why).into()))));
        reason.is_none()
    });
    for delta in pending.extract_if(.., |delta| unclaimed.may_include(&delta[0])) {
        let cause = "the restored backup has a sample that may be this delta, but not the claim \
                     that would tell, so it is not counted again";
        moves.refused.insert(delta[0].point, (Reason::TooOld, cause.into()));
    }
    for attempt in 0.. {
        if pending.is_empty() {
            break;
        }
        let mut batch = SampleBatch::keyed(&tenant, key_scheme);
        let mut rows = Vec::new();
        let mut lost = BTreeSet::new();
        for (number, &delta) in pending.iter().enumerate() {
            let millis = millis_at(&delta[0], attempt);
            if unclaimed.takes(&delta[0], millis) {
                lost.insert(number);
                continue;
            }
            for claim in delta {
                claim.add_to(&mut batch, millis);
                rows.push((number, claim));
                moves.millis.extend((attempt > 0).then_some(((claim.point, claim.series), millis)));
            }
        }
        let refusals =
            if batch.is_empty() { Refusals::default() } else { write(Arc::new(batch)).await? };
        let refused = || refusals.by_row().map(|(row, reason)| (rows[row as usize], reason));
        // Only a conflict lasts. After any other refusal, a resend may get this millisecond.
        let conflicts =
            refused().filter(|((_, claim), why)| claim.moves_point && *why == Reason::Conflict);
        lost.extend(conflicts.map(|((number, _), _)| number));
        // A marker needs its claim only to be in no delta's way.
        let failed =
            refused().filter(|((number, claim), _)| !lost.contains(number) && !claim.is_marker);
        for ((_, claim), reason) in failed {
            let cause = if reason == Reason::Conflict {
                "relabelling merges deltas of one millisecond, of which only one counts if they are \
                 dated before the start of cluster version 4"
            } else {
                example(&refusals, reason)
            };
            moves.refused.insert(claim.point, (reason, cause.into()));
        }
        pending = lost.into_iter().map(|number| pending[number]).collect();
        let was_last = attempt + 1 == REACHES_MS.len();
        for given_up in pending.extract_if(.., |delta| was_last || delta[0].is_marker) {
            let cause = if given_up[0].is_marker {
                "a point with no recorded value has the series and millisecond of a delta"
            } else {
                "a series has more delta points than milliseconds to keep them in: add them up in the sender"
            };
            moves.refused.insert(given_up[0].point, (Reason::Conflict, cause.into()));
        }
    }
    Ok(moves)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_conflict_moves_a_delta() {
        let claim = |point| Claim {
            point,
            rows: (0, 0),
            name: 0,
            series: point as u128,
            millis: 5000,
            fingerprint: 1,
            extension: 0,
            amount: None,
            relabelling: 0,
            moves_point: true,
            is_marker: false,
        };
        let write = async |batch: Arc<dyn Batch>| {
            let mut refusals = Refusals::default();
            if batch.places()[0].1.millis() == 5000 {
                refusals.add_row(Reason::TooNew, 0, String::new);
                refusals.add_row(Reason::Conflict, 1, String::new);
                refusals.add_row(Reason::SeriesLimit, 2, String::new);
            }
            Ok(refusals)
        };
        let deltas = Deltas { claims: [0, 1, 2, 3].map(claim).into(), ..Deltas::default() };
        let moves = settle(
            &Tenant::default(),
            KeyScheme::default(),
            &deltas,
            &Refusals::default(),
            &Unclaimed::default(),
            write,
        )
        .await
        .unwrap();
        let outcome = |point| match moves.refused.get(&point) {
            Some((reason, _)) => Err(*reason),
            None => Ok(moves.millis_of(&claim(point))),
        };
        let moved = Ok(millis_at(&claim(1), 1));
        let expected = [Err(Reason::TooNew), moved, Err(Reason::SeriesLimit), Ok(5000)];
        assert_eq!([0, 1, 2, 3].map(outcome), expected);
    }
}
