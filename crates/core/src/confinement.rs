//! Which of its tenants' records a reader may see.
//!
//! To a confined reader, the other records are as if deleted: every snapshot hides them by the same
//! [`Erasure`]s. So no query language and no endpoint has to know of it. See journal/access-by-team.md.

use std::{borrow::Cow, collections::BTreeMap, fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Erased, Erasure, Error, LabelsRef, METRIC_NAME, MatchOp, Matcher, Result, Subject, Tenant,
    TimeRange,
    internal::{EXEMPLARS, Exemplar},
    re2::Tally,
};

/// Each is tried on every series or stream that a query meets.
const MAX_SELECTORS: usize = 256;

/// The series, streams and spans that match any of some selectors. With none, that is nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selectors(Vec<Vec<Matcher>>);

impl Selectors {
    pub fn everything() -> Self {
        Self(vec![Vec::new()])
    }

    /// Selectors that each name values of the same one label become one, which indexes can use.
    pub fn new(selectors: Vec<Vec<Matcher>>) -> Result<Self> {
        let mut values_by_label = BTreeMap::<_, Vec<_>>::new();
        let mut kept = Vec::new();
        for selector in &selectors {
            selector.iter().try_for_each(|matcher| Self::check_label(matcher.name()))?;
            match &selector[..] {
                [] => return Ok(Self::everything()),
                [only] if let Some(values) = allowed_values(only) => {
                    values_by_label.entry(only.name()).or_default().extend(values);
                }
                _ if kept.contains(selector) => {}
                _ => kept.push(selector.clone()),
            }
        }
        for (label, values) in values_by_label {
            kept.push(vec![one_of(label, values)?]);
        }
        if kept.len() > MAX_SELECTORS {
            return Err(Error::Invalid(format!("a reader may have {MAX_SELECTORS} selectors")));
        }
        let mut tally = Tally::default();
        let counted = kept.iter().flatten().try_for_each(|matcher| matcher.count_in(&mut tally));
        counted.map(|()| Self(kept)).map_err(Error::Invalid)
    }

    /// The store's hidden labels change how series are read, and tenants are named apart.
    fn check_label(name: &str) -> Result<()> {
        if name.starts_with("__") && name != METRIC_NAME {
            return Err(Error::Invalid(format!("the label {name} cannot confine a reader")));
        }
        Ok(())
    }

    pub fn each(&self) -> &[Vec<Matcher>] {
        &self.0
    }

    pub fn is_everything(&self) -> bool {
        self.0.iter().any(Vec::is_empty)
    }

    pub fn has(&self, labels: &LabelsRef<'_>) -> bool {
        self.0.iter().any(|selector| selector.iter().all(|matcher| matcher.matches_labels(labels)))
    }

    /// What both have.
    pub fn intersect(&self, other: &Self) -> Result<Self> {
        if self.lies_within(other) {
            return Ok(self.clone());
        } else if other.lies_within(self) {
            return Ok(other.clone());
        }
        let with_each = |selector: &Vec<Matcher>| {
            Vec::from_iter(other.0.iter().map(|more| [&selector[..], more].concat()))
        };
        Self::new(self.0.iter().flat_map(with_each).collect())
    }

    /// Whether `wider` has all that these have. It may fail to see that of two different patterns.
    pub fn lies_within(&self, wider: &Self) -> bool {
        let implies = |narrow: &Matcher, wide: &Matcher| {
            let all_pass = |values: Vec<&str>| values.iter().all(|value| wide.matches(value));
            narrow == wide
                || narrow.name() == wide.name() && allowed_values(narrow).is_some_and(all_pass)
        };
        self.0.iter().all(|selector| {
            let is_implied = |wide| selector.iter().any(|narrow| implies(narrow, wide));
            wider.0.iter().any(|matchers| matchers.iter().all(is_implied))
        })
    }

    /// The labels that all of their records have, with the same value.
    pub fn fixed_labels(&self) -> impl Iterator<Item = (&str, &str)> {
        let is_fixed = |matcher: &&Matcher| {
            matcher.op() == MatchOp::Equal
                && !matcher.value().is_empty()
                && self.0.iter().all(|selector| selector.contains(matcher))
        };
        let fixed = self.0.iter().take(1).flatten().filter(is_fixed);
        fixed.map(|matcher| (matcher.name(), matcher.value()))
    }
}

/// The only values that pass, if they can be listed.
fn allowed_values(matcher: &Matcher) -> Option<Vec<&str>> {
    matcher.literals().filter(|_| matches!(matcher.op(), MatchOp::Equal | MatchOp::Regex))
}

fn one_of(label: &str, mut values: Vec<&str>) -> Result<Matcher> {
    values.sort_unstable();
    values.dedup();
    if let [only] = values[..] {
        return Ok(Matcher::equal(label, only));
    }
    let escaped = Vec::from_iter(values.into_iter().map(regex_syntax::escape));
    Matcher::new(label, MatchOp::Regex, escaped.join("|"))
}

impl fmt::Display for Selectors {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = |selector: &Vec<Matcher>| {
            format!("{{{}}}", Vec::from_iter(selector.iter().map(Matcher::to_string)).join(", "))
        };
        f.write_str(&Vec::from_iter(self.0.iter().map(text)).join(" or "))
    }
}

/// What a reader may see of each tenant. By default that is all. Otherwise it is nothing of a tenant
/// that is not listed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Confinement(Option<Arc<BTreeMap<String, Selectors>>>);

impl FromIterator<(Tenant, Selectors)> for Confinement {
    fn from_iter<I: IntoIterator<Item = (Tenant, Selectors)>>(each: I) -> Self {
        let by_name = each.into_iter().map(|(tenant, visible)| (tenant.owner().into(), visible));
        let by_name = BTreeMap::from_iter(by_name);
        let is_free = !by_name.is_empty() && by_name.values().all(Selectors::is_everything);
        Self((!is_free).then(|| by_name.into()))
    }
}

impl Confinement {
    pub fn is_none(&self) -> bool {
        self.0.is_none()
    }

    /// As much of it as a reader of one tenant needs.
    #[must_use]
    pub fn only(&self, tenant: &Tenant) -> Self {
        let Some(all) = &self.0 else { return Self::default() };
        let visible = all.get(tenant.owner()).cloned().unwrap_or_default();
        Self::from_iter([(tenant.clone(), visible)])
    }

    /// What may be seen of a tenant, on its labels as they are stored. `None` if that is all.
    pub fn visible(&self, tenant: &Tenant) -> Option<Cow<'_, Selectors>> {
        let Some(visible) = self.0.as_ref()?.get(tenant.owner()) else {
            return Some(Cow::default());
        };
        match tenant.as_str().split_once('/') {
            _ if visible.is_everything() => None,
            None => Some(Cow::Borrowed(visible)),
            Some((_, EXEMPLARS)) => {
                let on_streams = visible.0.iter().map(|selector| {
                    Exemplar::matchers(selector).expect("they have been compiled before")
                });
                Some(Cow::Owned(Selectors(on_streams.collect())))
            }
            // No selector is meant for the labels of other internal tenants.
            Some(_) => Some(Cow::default()),
        }
    }

    /// Adds what the reader may not see to what a snapshot hides, and to whether its files are rid of that.
    pub fn hide(&self, tenant: &Tenant, (mut erased, is_purged): (Erased, bool)) -> (Erased, bool) {
        let Some(visible) = self.visible(tenant) else { return (erased, is_purged) };
        let subject = Subject { unless: visible.into_owned().0, ..Subject::default() };
        erased.erasures.push(Erasure { subject: subject.into(), time: TimeRange::ALL });
        (erased, false)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;
    use crate::Labels;

    const VALUES: [&str; 5] = ["", "a", "b-1", "a|b", "a.*"];

    fn random_selectors(random: &mut StdRng) -> Vec<Vec<Matcher>> {
        let ops = [MatchOp::Equal, MatchOp::NotEqual, MatchOp::Regex, MatchOp::NotRegex];
        let matcher = |random: &mut StdRng| {
            let name = *["x", "y"].choose(random).unwrap();
            let op = *ops.choose(random).unwrap();
            Matcher::new(name, op, *VALUES.choose(random).unwrap()).unwrap()
        };
        let selector = |random: &mut StdRng| {
            Vec::from_iter((0..random.random_range(1..3)).map(|_| matcher(random)))
        };
        (0..random.random_range(0..4)).map(|_| selector(random)).collect()
    }

    #[test]
    fn merging_intersecting_and_hiding_keep_what_the_plain_selectors_mean() {
        let mut random = StdRng::seed_from_u64(1);
        let tenant = Tenant::default();
        let mut shown_within = 0;
        for _ in 0..2000 {
            let plain = [(); 2].map(|()| Selectors(random_selectors(&mut random)));
            let [first, second] = plain.clone().map(|plain| Selectors::new(plain.0).unwrap());
            let both = first.intersect(&second).unwrap();
            let confinement = Confinement::from_iter([(tenant.clone(), first.clone())]);
            let (erased, is_purged) = confinement.hide(&tenant, (Erased::default(), true));
            assert!(
                !is_purged
                    && first.lies_within(&first)
                    && both.lies_within(&Selectors::everything())
            );
            assert_eq!(first.intersect(&first).unwrap(), first);
            let is_within = first.lies_within(&second);
            shown_within += usize::from(is_within && !first.0.is_empty());
            for (x, y) in VALUES.into_iter().flat_map(|x| VALUES.map(|y| (x, y))) {
                let labels = Labels::from_pairs([("x", x), ("y", y)]);
                let [in_first, in_second] = plain.each_ref().map(|any| any.has(&labels.iter()));
                assert_eq!(first.has(&labels.iter()), in_first, "{first} {labels}");
                assert_eq!(both.has(&labels.iter()), in_first && in_second, "{both} {labels}");
                assert_eq!(erased.holes(&labels.iter()).cover(TimeRange::ALL), !in_first);
                assert!(!is_within || !in_first || in_second, "{first} within {second}");
                let is_kept = |(name, value)| labels.get(name) == Some(value);
                assert!(!in_first || first.fixed_labels().all(is_kept));
            }
        }
        assert!(shown_within > 50, "{shown_within}");
    }

    #[test]
    fn a_confined_reader_sees_nothing_of_an_unlisted_or_internal_tenant() {
        let [shop, bank] = ["shop", "bank"].map(Tenant::from_stored);
        let team = Selectors::new(vec![vec![Matcher::equal("team", "cart")]]).unwrap();
        let confinement = Confinement::from_iter([(shop.clone(), team)]);
        for tenant in [bank.clone(), bank.internal(EXEMPLARS), shop.internal("rules")] {
            for confinement in [confinement.clone(), confinement.only(&tenant)] {
                assert_eq!(confinement.visible(&tenant), Some(Cow::default()), "{tenant}");
            }
        }
    }
}
