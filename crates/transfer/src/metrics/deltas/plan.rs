//! Decides which of a metric's samples to send.
//!
//! A delta that the target has is left out, since it may lie under other labels. Deltas that 0.5.0
//! stored may lack claims, or have others. One of those that could be a copy is left out and named.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::RangeInclusive,
};

use bytes::Bytes;
use treering_core::{Labels, relabel::Relabel};
use treering_ingest::{claims_for, delta_id, likely_origins};

use super::{
    REACH_MS,
    stored::{Stored, Value},
    wire,
};

#[derive(Clone)]
pub struct Terms {
    /// The target's.
    pub rules: Vec<Relabel>,
    /// From this millisecond on, both clusters give a delta the same claim.
    pub comparable_from: i64,
}

impl Terms {
    pub fn relabelled(&self, labels: &Labels) -> Option<Labels> {
        self.rules.iter().try_fold(labels.clone(), |own, rule| rule.apply(own))
    }
}

#[derive(Default)]
pub struct Plan {
    pub series: Vec<Bytes>,
    /// How many samples are left out that may not be copies.
    pub in_doubt: usize,
    /// Relabelling puts a sample without a claim where another goes.
    pub may_merge: bool,
    /// Where relabelling puts the samples without claims.
    pub unclaimed: Vec<Labels>,
    /// A delta has to move, perhaps elsewhere than its sender would.
    pub moves_by_guess: bool,
}

/// One of the source's series.
struct Own<'a> {
    labels: &'a Labels,
    samples: &'a BTreeMap<i64, Value>,
    /// The labels that its claims may have.
    claims: Vec<Labels>,
    /// The same two under the target's rules.
    home: Labels,
    home_claims: Vec<Labels>,
}

struct Comparison<'a> {
    source: &'a Stored,
    target: &'a Stored,
    terms: &'a Terms,
    /// The [`likely_origins`] of each of the source's series of claims.
    origins: HashMap<&'a Labels, HashMap<i64, i64>>,
    /// The target's claims, by their delta and millisecond.
    by_id: BTreeMap<(u32, i64), Vec<&'a Labels>>,
    /// The target's series, by the labels of their claims.
    claimants: HashMap<Labels, Vec<&'a Labels>>,
    /// The target's samples that have been found in the source.
    matched: HashSet<(&'a Labels, i64)>,
}

impl Plan {
    pub fn new(
        source: &Stored,
        target: &Stored,
        terms: &Terms,
        millis: RangeInclusive<i64>,
    ) -> Self {
        let all = Vec::from_iter(source.series.iter().filter_map(|(labels, samples)| {
            let home = terms.relabelled(labels)?;
            let (claims, home_claims) = (claims_for(labels, labels), claims_for(labels, &home));
            Some(Own { labels, samples, claims, home, home_claims })
        }));
        let mut comparison = Comparison::new(source, target, terms);
        let lacking = Vec::from_iter(all.iter().map(|own| comparison.lacking(own)));
        let (mut plan, mut places) = (Self::default(), HashMap::new());
        let mut homes = HashMap::<_, Vec<_>>::new();
        all.iter().for_each(|own| homes.entry(&own.home).or_default().push(own));
        for (own, lacking) in all.iter().zip(lacking) {
            let mut by_reading = BTreeMap::<_, Vec<_>>::new();
            for (at, value) in lacking.into_iter().filter(|own| millis.contains(&own.0)) {
                if value.is_stale() {
                    // A merged series goes on, and a marker, which has no claim, would be in a delta's way.
                    let others = homes[&own.home].iter().filter(|other| other.labels != own.labels);
                    let mut claims = others
                        .flat_map(|other| &other.claims)
                        .filter_map(|labels| source.claims.get(labels));
                    if claims.all(|all| all.range(at - REACH_MS..=at + REACH_MS).next().is_none()) {
                        by_reading.entry(None).or_default().push((at, value));
                    }
                    continue;
                } else if comparison.is_in_doubt(own, at) {
                    plan.in_doubt += 1;
                    continue;
                }
                let reading = source.claim(&own.claims, at).map(|own| own.0);
                by_reading.entry(reading).or_default().push((at, value));
                let rival = match terms.rules.is_empty() {
                    true => None,
                    false => places.insert((&own.home, at), reading),
                };
                plan.may_merge |= rival.is_some_and(|other| other.and(reading).is_none());
                plan.moves_by_guess |= comparison.moves_by_guess(own, at, rival.is_some());
            }
            for (reading, samples) in by_reading {
                if let Some(reading) = reading {
                    let claims = (reading, &source.claims[&own.claims[reading]]);
                    let origins = &comparison.origins[&own.claims[reading]];
                    plan.series.extend(wire::deltas(own.labels, &samples, claims, origins));
                } else {
                    plan.series.extend(wire::plain(own.labels, &samples));
                    if !terms.rules.is_empty() && samples.iter().any(|own| !own.1.is_stale()) {
                        plan.unclaimed.push(own.home.clone());
                    }
                }
            }
        }
        plan
    }
}

impl<'a> Comparison<'a> {
    fn new(source: &'a Stored, target: &'a Stored, terms: &'a Terms) -> Self {
        let (mut by_id, mut claimants) =
            (BTreeMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for (labels, claims) in &target.claims {
            for (&at, &value) in claims {
                by_id.entry((delta_id(labels, value), at)).or_default().push(labels);
            }
        }
        for labels in target.series.keys() {
            for claims in claims_for(labels, labels) {
                claimants.entry(claims).or_default().push(labels);
            }
        }
        let origins = source.claims.iter().map(|own| (own.0, likely_origins(own.1))).collect();
        Self { source, target, terms, origins, by_id, claimants, matched: HashSet::new() }
    }

    /// A series' samples, less those that the target has for certain.
    fn lacking(&mut self, own: &'a Own<'a>) -> Vec<(i64, &'a Value)> {
        let mut lacking = Vec::new();
        for (&at, value) in own.samples {
            match self.copy_by_claim(own, at).or_else(|| self.copy_by_place(own, at)) {
                Some(copy) => _ = self.matched.insert(copy),
                None => lacking.push((at, value)),
            }
        }
        lacking
    }

    fn copy_by_claim(&self, own: &'a Own<'a>, at: i64) -> Option<(&'a Labels, i64)> {
        let (reading, value) = self.source.claim(&own.claims, at)?;
        let id = delta_id(&own.claims[reading], value);
        let near = self.by_id.range((id, at - REACH_MS)..=(id, at + REACH_MS));
        let mut claims = near.flat_map(|(key, all)| all.iter().map(|&labels| (labels, key.1)));
        // Among all of a metric's series, 32 bits would match by chance.
        let is_akin = |other: &&Labels| {
            let within = |a: &Labels, b: &Labels| a.iter().all(|own| b.get(own.0) == Some(own.1));
            within(other, own.labels)
                || within(own.labels, other)
                || self.terms.relabelled(other).as_ref() == Some(&own.home)
        };
        claims.find_map(|(claims, place)| {
            let holds = |series: &&Labels| self.held(series, place) == own.samples.get(&at);
            let series = match own.places().into_iter().find(|own| own.1.contains(claims)) {
                Some((series, _)) => Some(series).filter(holds),
                None => self.claimants.get(claims)?.iter().copied().filter(holds).find(is_akin),
            };
            Some((series?, place))
        })
    }

    /// Where claims cannot tell, a sample is known as any other is, unless senders may share its series.
    fn copy_by_place(&self, own: &'a Own<'a>, at: i64) -> Option<(&'a Labels, i64)> {
        let is_unshared = self.terms.rules.is_empty() || own.home != *own.labels;
        let is_equal = self.held(own.labels, at) == own.samples.get(&at);
        (is_unshared && is_equal && !self.claims_tell(own, at, &own.claims, at))
            .then_some((own.labels, at))
    }

    fn held(&self, series: &Labels, at: i64) -> Option<&'a Value> {
        self.target.series.get(series)?.get(&at)
    }

    /// Whether a sample of the source and one of the target would have one claim if they were one delta.
    fn claims_tell(&self, own: &Own<'_>, at: i64, claims: &[Labels], place: i64) -> bool {
        at.min(place) >= self.terms.comparable_from
            && self.source.claim(&own.claims, at).is_some()
            && self.target.claim(claims, place).is_some()
    }

    /// Whether an equal sample of the target may be this one, or may be taken for it.
    fn is_in_doubt(&self, own: &Own<'_>, at: i64) -> bool {
        let is_delta = self.source.claim(&own.claims, at).is_some();
        own.places().into_iter().any(|(series, claims)| {
            let Some(held) = self.target.series.get(series) else { return false };
            let near = held.range(at - REACH_MS..=at + REACH_MS);
            near.filter(|other| *other.1 == own.samples[&at]).any(|(&place, _)| {
                if self.claims_tell(own, at, claims, place) {
                    return false;
                }
                let is_claimed = self.target.claim(claims, place).is_some();
                if place == at {
                    return is_claimed && !(is_delta && self.matched.contains(&(series, place)))
                        || is_delta && !is_claimed;
                }
                // A delta moves only from a millisecond that is taken, in both clusters.
                let mut later = held.range(at.max(place)..=at.min(place) + REACH_MS);
                let may_be_moved = (is_delta || is_claimed)
                    && !self.matched.contains(&(series, place))
                    && later.any(|other| own.samples.contains_key(other.0));
                // No claim would keep this delta from moving onto that sample.
                may_be_moved || is_delta && !is_claimed && own.home != *own.labels
            })
        })
    }

    fn moves_by_guess(&self, own: &Own<'_>, at: i64, has_rival: bool) -> bool {
        let Some((reading, value)) = self.source.claim(&own.claims, at) else { return false };
        let id = delta_id(&own.claims[reading], value);
        let taken = self.target.claim(&own.home_claims, at);
        let moves = has_rival
            || taken.is_some_and(|other| delta_id(&own.home_claims[other.0], other.1) != id);
        moves && self.origins[&own.claims[reading]].contains_key(&at)
    }
}

impl Own<'_> {
    /// Its series in the target, with and without the rules, each with the labels of its claims.
    fn places(&self) -> [(&Labels, &[Labels]); 2] {
        [(&self.home, &self.home_claims), (self.labels, &self.claims)]
    }
}
