//! Chooses a millisecond in the target for each delta that it lacks.
//!
//! No sender will look for these deltas, so any free millisecond will do, and those that relabelling
//! puts in one series and millisecond are added up.

use std::collections::{BTreeMap, HashSet};

use treering_core::{Labels, imports::DELTA_REACH_MS};
use treering_ingest::claims::{DeltaId, claims_for};

use super::{Cause, LeftOut, compare::Sample};
use crate::metrics::stored::{Claims, Samples, Value};

/// The deltas in one sum, which keeps a claim within 32 KiB. Further ones make another sum.
const MOST_IN_SUM: usize = 2048;

/// One or more deltas that become one sample.
pub struct Sum<'a> {
    home: &'a Labels,
    /// The hidden series in which the claims for `home` may lie.
    hidden: Vec<Labels>,
    /// Which of those gets its claim. The series of a histogram share one, as in the source.
    claimed_in: usize,
    millis: i64,
    value: Value,
    ids: Vec<DeltaId>,
}

#[derive(Default)]
pub struct Placing {
    /// The samples whose claims the target has.
    pub ready: BTreeMap<Labels, Samples>,
    /// The claims that must be stored before the others can be.
    pub new_claims: Claims,
    /// All that is not ready.
    pub left_out: LeftOut,
}

/// Each sample has a claim.
pub fn add_up<'a>(deltas: impl Iterator<Item = Sample<'a>>) -> Vec<Sum<'a>> {
    let mut places = BTreeMap::<_, Vec<Sum<'_>>>::new();
    for Sample { series, millis, value, ids } in deltas {
        let sums = places.entry((&series.home, millis)).or_default();
        let mut with_room = sums.iter_mut().filter(|sum| sum.ids.len() + ids.len() <= MOST_IN_SUM);
        if let Some((total, sum)) = with_room.find_map(|sum| Some((sum.value.plus(value)?, sum))) {
            sum.value = total;
            sum.ids.extend(ids);
            continue;
        }
        let hidden = claims_for(&series.home);
        let claimed_in = series.claims.position(millis).unwrap_or_default().min(hidden.len() - 1);
        let home = &series.home;
        sums.push(Sum { home, hidden, claimed_in, millis, value: value.clone(), ids: ids.into() });
    }
    let mut sums = Vec::from_iter(places.into_values().flatten());
    sums.iter_mut().for_each(|sum| sum.ids.sort_unstable());
    sums
}

/// A sum takes up a claim of its deltas that has no sample, as a killed import or a refused sender leaves.
pub fn place(sums: &[Sum<'_>], held: &BTreeMap<Labels, Samples>, claims: &Claims) -> Placing {
    let mut placing = Placing::default();
    let mut taken = HashSet::new();
    let mut pending = Vec::from_iter(sums);
    // No sum moves to the millisecond of another, and one moves ahead only if it has no room behind.
    for step_ms in [0, -1, 1] {
        let steps = if step_ms == 0 { 0..=0 } else { 1..=DELTA_REACH_MS };
        pending.retain(|sum| {
            let held = held.get(sum.home);
            let is_free = |&millis: &i64| {
                let claim = sum.claim_at(claims, millis);
                held.is_none_or(|samples| !samples.contains_key(&millis))
                    && !taken.contains(&(sum.home, millis))
                    && claim
                        .or(sum.claim_at(&placing.new_claims, millis))
                        .is_none_or(|ids| *ids == sum.ids)
            };
            let mut nearest_first = steps.clone().map(|count| sum.millis + count * step_ms);
            let Some(millis) = nearest_first.find(is_free) else { return true };
            taken.insert((sum.home, millis));
            if sum.claim_at(claims, millis).is_some() {
                placing
                    .ready
                    .entry(sum.home.clone())
                    .or_default()
                    .insert(millis, sum.value.clone());
            } else {
                let series = placing.new_claims.entry(sum.hidden[sum.claimed_in].clone());
                series.or_default().insert(millis, sum.ids.clone());
                placing.left_out.add(sum.home, Cause::ClaimRefused, sum.ids.len());
            }
            false
        });
    }
    pending.iter().for_each(|sum| placing.left_out.add(sum.home, Cause::NoRoom, sum.ids.len()));
    placing
}

impl Sum<'_> {
    fn claim_at<'a>(&self, claims: &'a Claims, millis: i64) -> Option<&'a Vec<DeltaId>> {
        self.hidden.iter().find_map(|labels| claims.get(labels)?.get(&millis))
    }
}
