//! Finds which of a metric's samples the target lacks.
//!
//! A delta is known by the id in its claim, since each cluster may have given it other labels and
//! another millisecond. Each of the target's deltas stands for one of the source's at most. If the
//! target has a further one that may be the same as one that it lacks, the latter is in doubt.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::RangeInclusive,
};

use treering_core::{Labels, Timestamp, imports::DELTA_REACH_MS as REACH_MS};
use treering_ingest::claims::DeltaId;

use super::{Cause, LeftOut};
use crate::metrics::{
    relabelling::Relabellings,
    stored::{ClaimsOfSeries, Samples, Stored, Value},
};

/// The source's and the target's samples this far outside a window bear on those inside it.
pub const MARGIN_MS: i64 = 3 * REACH_MS;

pub struct Terms<'a> {
    pub relabelling: Relabellings<'a>,
    /// From this millisecond on, both clusters give a delta the same id.
    pub comparable_from: i64,
    /// See [`crate::metrics::status::Status`]. It is the target's.
    pub restored_below_ms: Option<i64>,
    /// See [`crate::import::Args`].
    pub copies_lookalikes: bool,
    /// The ids of deltas that this import has brought from the source's other metrics.
    pub renamed: &'a HashSet<DeltaId>,
}

/// One of the source's series, for as long as neither cluster changes its rules.
pub struct Sent<'a> {
    pub labels: &'a Labels,
    /// The series' labels in the target.
    pub home: Labels,
    pub claims: ClaimsOfSeries<'a>,
    samples: &'a Samples,
    millis: RangeInclusive<i64>,
}

/// One of the source's samples.
#[derive(Clone, Copy)]
pub struct Sample<'a> {
    pub series: &'a Sent<'a>,
    pub millis: i64,
    pub value: &'a Value,
    /// There are none unless it is known to be a delta, or a sum of deltas.
    pub ids: &'a [DeltaId],
}

/// One of the target's samples.
struct Held<'a> {
    series: &'a Labels,
    millis: i64,
    value: &'a Value,
    ids: &'a [DeltaId],
    /// How many of its deltas the source has not been seen to have. It is one for a sample with no claim.
    unmatched: usize,
}

struct HeldSeries<'a> {
    claims: ClaimsOfSeries<'a>,
    /// Positions in [`Comparison::held`], by millisecond.
    samples: BTreeMap<i64, usize>,
}

struct Comparison<'a> {
    terms: &'a Terms<'a>,
    held: Vec<Held<'a>>,
    series: HashMap<&'a Labels, HeldSeries<'a>>,
    /// The positions in `held` of the deltas that are still unmatched, with their ids, by
    /// [`DeltaId::short`].
    by_id: HashMap<u32, Vec<(DeltaId, usize)>>,
}

/// The source's series that the target's rules keep, with the labels that they give them.
pub fn relabel<'a>(source: &'a Stored, relabelling: Relabellings<'_>) -> Vec<Sent<'a>> {
    let mut all = Vec::new();
    for (labels, samples) in &source.series {
        let mut first_ms = i64::MIN;
        while let Some((&millis, _)) = samples.range(first_ms..).next() {
            let time = Timestamp::from_millis(millis);
            let last_ms = relabelling.last_ms_like(millis);
            all.extend(relabelling.home(labels, time).map(|home| {
                let claims = ClaimsOfSeries::new(&source.claims, labels);
                Sent { labels, home, claims, samples, millis: millis..=last_ms }
            }));
            first_ms = last_ms + 1;
        }
    }
    all
}

/// The samples of a window that the target lacks for certain.
pub fn lacking<'a>(
    source: &'a [Sent<'a>],
    target: &'a Stored,
    terms: &'a Terms<'a>,
    window: RangeInclusive<i64>,
    left_out: &mut LeftOut,
) -> Vec<Sample<'a>> {
    let mut comparison = Comparison::new(target, terms);
    let mut unmatched = Vec::new();
    for series in source {
        for (&millis, value) in series.samples.range(series.millis.clone()) {
            let ids = if value.is_stale() { &[] } else { series.claims.ids(millis) };
            let sample = Sample { series, millis, value, ids };
            let found = ids.iter().filter(|&&id| comparison.match_by_id(sample, id)).count();
            if found == 0 {
                unmatched.push(sample);
            } else if found < ids.len() && window.contains(&millis) {
                left_out.add(&series.home, Cause::PartOfSum, ids.len() - found);
            }
        }
    }
    unmatched.retain(|&sample| !comparison.match_by_place(sample));
    comparison.forget_matched();
    unmatched.retain(|sample| window.contains(&sample.millis));
    unmatched.retain(|&sample| {
        let doubt = if comparison.has_under_other_labels(sample) {
            Cause::OtherLabels
        } else if !terms.copies_lookalikes && comparison.has_lookalike(sample) {
            Cause::Lookalike
        } else {
            return true;
        };
        left_out.add(&sample.series.home, doubt, sample.ids.len().max(1));
        false
    });
    unmatched
}

impl<'a> Comparison<'a> {
    fn new(target: &'a Stored, terms: &'a Terms<'a>) -> Self {
        let mut all =
            Self { terms, held: Vec::new(), series: HashMap::new(), by_id: HashMap::new() };
        for (series, values) in &target.series {
            let claims = ClaimsOfSeries::new(&target.claims, series);
            let mut samples = BTreeMap::new();
            for (&millis, value) in values {
                let ids = if value.is_stale() { &[] } else { claims.ids(millis) };
                for &id in ids {
                    all.by_id.entry(id.short).or_default().push((id, all.held.len()));
                }
                samples.insert(millis, all.held.len());
                all.held.push(Held { series, millis, value, ids, unmatched: ids.len().max(1) });
            }
            all.series.insert(series, HeldSeries { claims, samples });
        }
        all
    }

    /// Takes the target's copy of one of a sample's deltas, if it has one.
    fn match_by_id(&mut self, sample: Sample<'_>, id: DeltaId) -> bool {
        let Some(positions) = self.by_id.get_mut(&id.short) else { return false };
        let Sent { labels, home, .. } = sample.series;
        // Each cluster may have dropped labels of its own choice.
        let agree = |a: &Labels, b: &Labels| {
            a.iter().all(|(name, value)| b.get(name).is_none_or(|other| other == value))
        };
        // The buckets of a histogram share their ids, and among all series 32 bits would match by chance.
        let is_akin = |other: &Labels| {
            let time = Timestamp::from_millis(sample.millis);
            agree(other, labels)
                || agree(other, home)
                || self.terms.relabelling.target.apply(other.clone(), time).as_ref() == Some(home)
        };
        let find = |is_its_series: &dyn Fn(&Labels) -> bool| {
            positions.iter().position(|&(other, at)| {
                let held = &self.held[at];
                id.matches(other) && held.may_be_copy_of(sample) && is_its_series(held.series)
            })
        };
        let found = find(&|series| series == home).or_else(|| find(&is_akin));
        let Some(found) = found else { return false };
        let (_, at) = positions.swap_remove(found);
        self.held[at].unmatched -= 1;
        true
    }

    /// Where ids cannot tell, a sample is known as any other is, unless senders may share its series.
    fn match_by_place(&mut self, sample: Sample<'_>) -> bool {
        let Sent { labels, home, .. } = sample.series;
        let at = self.series.get(labels).and_then(|series| series.samples.get(&sample.millis));
        let Some(held) = at.map(|&at| &mut self.held[at]) else { return false };
        let ids_tell = sample.millis >= self.terms.comparable_from
            && !sample.ids.is_empty()
            && !held.ids.is_empty();
        let Terms { relabelling, restored_below_ms, .. } = *self.terms;
        let is_unshared = !relabelling.target.changes_labels() || home != *labels;
        // In a copy of the source, it is the source's own sample, whose claim had not been flushed.
        let is_restored = held.ids.is_empty()
            && Some(sample.millis) < restored_below_ms
            && relabelling.agree_at(Timestamp::from_millis(sample.millis));
        let is_copy = held.unmatched == 1
            && held.ids.len() <= 1
            && held.value == sample.value
            && (is_unshared || is_restored)
            && !ids_tell;
        held.unmatched -= usize::from(is_copy);
        is_copy
    }

    fn forget_matched(&mut self) {
        for held in self.held.iter_mut().filter(|held| !held.ids.is_empty()) {
            if held.ids.iter().all(|id| self.terms.renamed.contains(id)) {
                held.unmatched = 0;
            }
        }
        self.by_id.retain(|_, positions| {
            positions.retain(|&(_, at)| self.held[at].unmatched > 0);
            !positions.is_empty()
        });
    }

    /// Whether an unmatched delta has its id, as if a rule of the source had rewritten its labels.
    fn has_under_other_labels(&self, sample: Sample<'_>) -> bool {
        let alike = sample.ids.iter().flat_map(|id| {
            let candidates = self.by_id.get(&id.short).into_iter().flatten();
            candidates.filter(|(other, _)| id.matches(*other))
        });
        alike.map(|&(_, at)| &self.held[at]).any(|held| {
            held.may_be_copy_of(sample) && held.series.get("le") == sample.series.labels.get("le")
        })
    }

    /// Whether an unmatched sample of the target may be this one, or include it.
    fn has_lookalike(&self, sample: Sample<'_>) -> bool {
        let Sent { labels, home, .. } = sample.series;
        let near = sample.millis - REACH_MS..=sample.millis + REACH_MS;
        let in_series = |labels: &Labels| {
            let Some(series) = self.series.get(labels) else { return false };
            let near = series.samples.range(near.clone()).map(|(_, &at)| &self.held[at]);
            let mut unmatched = near.filter(|held| held.unmatched > 0 && !held.value.is_stale());
            unmatched.any(|held| match (sample.ids, held.ids) {
                ([], []) => false,
                // Its claim may be lost, so nothing tells how it moved, or whether it is a sum.
                (_, []) => {
                    held.may_be_copy_of(sample) || self.terms.relabelling.target.changes_labels()
                }
                _ => {
                    held.may_be_copy_of(sample) && series.may_have_moved_apart(sample, held.millis)
                }
            })
        };
        !sample.value.is_stale() && (in_series(home) || in_series(labels))
    }
}

impl Held<'_> {
    /// By its time and value alone. Each cluster and an import may have moved it.
    fn may_be_copy_of(&self, sample: Sample<'_>) -> bool {
        let is_of_sum = self.ids.len() > 1 || sample.ids.len() > 1;
        (self.millis - sample.millis).abs() <= 2 * REACH_MS
            && (is_of_sum || self.value == sample.value)
    }
}

impl HeldSeries<'_> {
    /// Whether a sample of the source and one of these may have been sent with the same millisecond.
    /// A delta moves only back, and only from a millisecond that is taken.
    fn may_have_moved_apart(&self, sample: Sample<'_>, held_ms: i64) -> bool {
        let Sent { samples, claims, .. } = sample.series;
        let is_taken_in_both = |millis: i64| {
            (samples.contains_key(&millis) || !claims.ids(millis).is_empty())
                && (self.samples.contains_key(&millis) || !self.claims.ids(millis).is_empty())
        };
        (sample.millis.max(held_ms)..=sample.millis.min(held_ms) + REACH_MS).any(is_taken_in_both)
    }
}
