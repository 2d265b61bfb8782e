//! The selectors that confine a team. They come from credentials, headers and rule groups.

use std::{
    collections::{BTreeMap, HashSet},
    fmt,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{Error, LabelsRef, METRIC_NAME, MatchOp, Matcher, Result, re2::Tally};

/// Each is tried on every series or stream that a query meets.
const MAX_SELECTORS: usize = 256;
const MAX_MATCHERS: usize = 2048;
/// Before repeats are dropped and values merged. It is enough for thousands of namespaces.
const MAX_TEXT_BYTES: usize = 256 << 10;
/// A usual pattern takes about 10 KiB.
const MAX_COMPILED_BYTES: usize = 8 << 20;

/// Selectors, of which a record must match one.
type List = Arc<[Vec<Matcher>]>;

/// The series, streams and spans that match a selector of each of some lists. The default has none.
///
/// There is one list, unless this is everything or an intersection. Clones share their memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selectors(Vec<List>);

impl Default for Selectors {
    fn default() -> Self {
        Self(vec![List::default()])
    }
}

impl Selectors {
    pub fn everything() -> Self {
        Self(Vec::new())
    }

    /// What matches any of these, which may be [uncompiled](Matcher::uncompiled). They are counted as
    /// they come, and compiled only once all are within the limits.
    pub fn new(selectors: impl IntoIterator<Item = Result<Vec<Matcher>>>) -> Result<Self> {
        let mut given = Vec::new();
        let mut text_bytes = 0;
        for selector in selectors {
            let selector = selector?;
            selector.iter().try_for_each(|matcher| check_label(matcher.name()))?;
            text_bytes += "{}".len() + selector.iter().map(Matcher::text_bytes).sum::<usize>();
            check_limit(text_bytes, MAX_TEXT_BYTES, "bytes of selectors")?;
            given.push(selector);
        }
        if given.iter().any(Vec::is_empty) {
            return Ok(Self::everything());
        }
        let mut list = merged(&given)?;
        check_limit(list.len(), MAX_SELECTORS, "selectors")?;
        check_limit(list.iter().flatten().count(), MAX_MATCHERS, "matchers in its selectors")?;
        let mut tally = Tally::default();
        let counted = list.iter().flatten().try_for_each(|matcher| matcher.count_in(&mut tally));
        counted.map_err(Error::Invalid)?;
        let mut compiled_bytes = 0;
        for matcher in list.iter_mut().flatten() {
            *matcher = matcher.clone().compile()?;
            compiled_bytes += matcher.compiled_bytes();
            check_limit(compiled_bytes, MAX_COMPILED_BYTES, "bytes of compiled patterns")?;
        }
        Ok(Self(vec![list.into()]))
    }

    /// The lists, in each of which a record must match a selector.
    pub fn lists(&self) -> impl Iterator<Item = &[Vec<Matcher>]> {
        self.0.iter().map(|list| &**list)
    }

    fn matchers(&self) -> impl Iterator<Item = &Matcher> {
        self.lists().flatten().flatten()
    }

    pub(crate) fn map(&self, change: impl Fn(&Matcher) -> Matcher) -> Self {
        let selector = |selector: &Vec<Matcher>| selector.iter().map(&change).collect();
        Self(self.lists().map(|list| list.iter().map(selector).collect()).collect())
    }

    /// The same selectors, which take no more memory than their text, and are slow to try.
    #[must_use]
    pub fn uncompiled(&self) -> Self {
        self.map(|matcher| Matcher::uncompiled(matcher.name(), matcher.op(), matcher.value()))
    }

    /// Selectors that have all that these have, and perhaps more. Trying them compiles nothing.
    #[must_use]
    pub fn outline(&self) -> Self {
        let selector =
            |selector: &Vec<Matcher>| selector.iter().filter_map(Matcher::outline).collect();
        Self(self.lists().map(|list| list.iter().map(selector).collect()).collect())
    }

    /// The same selectors, ready to be tried on many records.
    #[must_use]
    pub fn compiled(&self) -> Self {
        let is_ready = !self.matchers().any(Matcher::is_deferred);
        if is_ready { self.clone() } else { self.map(Matcher::compiled) }
    }

    pub fn compiled_bytes(&self) -> usize {
        self.matchers().map(Matcher::compiled_bytes).sum()
    }

    pub fn is_everything(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, labels: &LabelsRef<'_>) -> bool {
        self.have_any(|selector| selector.iter().all(|matcher| matcher.matches_labels(labels)))
    }

    /// Whether each list has a selector that passes a test.
    pub fn have_any(&self, passes: impl Fn(&[Matcher]) -> bool) -> bool {
        self.lists().all(|list| list.iter().any(|selector| passes(selector)))
    }

    pub fn tests(&self, label: &str) -> bool {
        self.matchers().any(|matcher| matcher.name() == label)
    }

    /// What both have.
    #[must_use]
    pub fn intersect(&self, other: &Self) -> Self {
        if self.lies_within(other) {
            self.clone()
        } else if other.lies_within(self) {
            other.clone()
        } else {
            Self([&self.0[..], &other.0].concat())
        }
    }

    /// An intersection as one list, as a rule group stores it. That has each pair of their selectors.
    pub fn as_one_list(&self) -> Result<Self> {
        let count = self.lists().map(<[_]>::len).fold(1, usize::saturating_mul);
        check_limit(count, MAX_SELECTORS, "selectors")?;
        let joined = |mut number: usize| {
            let mut selector = Vec::new();
            for list in self.lists() {
                selector.extend_from_slice(&list[number % list.len()]);
                number /= list.len();
            }
            Ok(selector)
        };
        Self::new((0..count).map(joined))
    }

    /// Whether `wider` has all that these have. It may fail to see that of two different patterns, or
    /// of an uncompiled one in `wider`, since it compiles nothing.
    pub fn lies_within(&self, wider: &Self) -> bool {
        wider.lists().all(|wide| {
            let is_within = |selector: &Vec<Matcher>| is_enclosed(selector, wide);
            self.lists().any(|list| list == wide || list.iter().all(is_within))
        })
    }

    /// Whether they have all that one selector has. It need not be compiled.
    pub fn enclose(&self, selector: &[Matcher]) -> bool {
        self.lists().all(|list| is_enclosed(selector, list))
    }

    /// The labels that all of their records have, with the same value.
    pub fn fixed_labels(&self) -> impl Iterator<Item = (&str, &str)> {
        let fixed = self.lists().flat_map(|list| {
            list.iter().take(1).flatten().filter(|matcher| {
                matcher.op() == MatchOp::Equal
                    && !matcher.value().is_empty()
                    && list.iter().all(|selector| selector.contains(matcher))
            })
        });
        fixed.map(|matcher| (matcher.name(), matcher.value()))
    }
}

fn check_limit(count: usize, limit: usize, what: &str) -> Result<()> {
    if count > limit {
        return Err(Error::Invalid(format!("a reader may have {limit} {what}")));
    }
    Ok(())
}

/// The store's hidden labels change how series are read, and tenants are named apart.
fn check_label(name: &str) -> Result<()> {
    if name.starts_with("__") && name != METRIC_NAME {
        return Err(Error::Invalid(format!("the label {name} cannot confine a reader")));
    }
    Ok(())
}

/// Drops repeats. Selectors that each name values of the same one label become one, which indexes can use.
fn merged(selectors: &[Vec<Matcher>]) -> Result<Vec<Vec<Matcher>>> {
    let mut values_by_label = BTreeMap::<_, Vec<_>>::new();
    let mut seen = HashSet::new();
    let mut kept = Vec::new();
    for selector in selectors {
        if let [only] = &selector[..]
            && let Some(values) = only.allowed_values()
        {
            values_by_label.entry(only.name()).or_default().extend(values);
        } else if seen
            .insert(Vec::from_iter(selector.iter().map(|m| (m.name(), m.op(), m.value()))))
        {
            kept.push(selector.clone());
        }
    }
    for (label, values) in values_by_label {
        kept.push(vec![one_of(label, values)?]);
    }
    Ok(kept)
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

fn is_enclosed(selector: &[Matcher], list: &[Vec<Matcher>]) -> bool {
    let is_implied = |wide: &Matcher| match wide.is_deferred() {
        true => selector.contains(wide),
        false => selector.iter().any(|narrow| narrow.implies(wide)),
    };
    list.iter().any(|matchers| matchers.iter().all(is_implied))
}

impl fmt::Display for Selectors {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let selector = |selector: &Vec<Matcher>| {
            format!("{{{}}}", Vec::from_iter(selector.iter().map(Matcher::to_string)).join(", "))
        };
        let list = |list: &[Vec<Matcher>]| Vec::from_iter(list.iter().map(selector)).join(" or ");
        match &Vec::from_iter(self.lists().map(list))[..] {
            [] => f.write_str("{}"),
            [only] => f.write_str(only),
            several => write!(f, "({})", several.join(") and (")),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;
    use crate::{Confinement, Erased, Labels, Query, QueryLimits, Tenant, TimeRange};

    const VALUES: [&str; 7] = ["", "a", "b-1", "a|b", "a.*", "(b|c)-.+", "[^a]?"];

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
            let plain = [(); 2].map(|()| random_selectors(&mut random));
            let [first, second] =
                plain.clone().map(|plain| Selectors::new(plain.into_iter().map(Ok)).unwrap());
            let both = first.intersect(&second);
            let forms =
                [both.as_one_list().unwrap(), both.uncompiled(), both.uncompiled().compiled()];
            let confinement = Confinement::from_iter([(tenant.clone(), both.clone())]);
            let (erased, is_purged) = confinement.hide(&tenant, (Erased::default(), true));
            let mut moved = Vec::new();
            let query = Query::new(tenant.clone(), QueryLimits::default()).confined(confinement);
            let query = query.confined_by(&mut moved);
            let rest = query.confinement().visible(&tenant);
            assert!(!is_purged && both.lies_within(&first) && both.lies_within(&second));
            assert!(first.lies_within(&first) && both.lies_within(&Selectors::everything()));
            assert_eq!(first.intersect(&first), first);
            let outline = both.outline();
            assert!(outline.compiled().compiled_bytes() == 0, "{outline}");
            let is_within = first.lies_within(&second);
            shown_within += usize::from(is_within && !plain[0].is_empty());
            for (x, y) in VALUES.into_iter().flat_map(|x| VALUES.map(|y| (x, y))) {
                let labels = Labels::from_pairs([("x", x), ("y", y)]);
                let passes =
                    |all: &Vec<Matcher>| all.iter().all(|m| m.matches_labels(&labels.iter()));
                let [in_first, in_second] = plain.each_ref().map(|any| any.iter().any(passes));
                let in_both = in_first && in_second;
                assert_eq!(first.has(&labels.iter()), in_first, "{first} {labels}");
                for form in forms.iter().chain([&both]) {
                    assert_eq!(form.has(&labels.iter()), in_both, "{form} {labels}");
                }
                assert_eq!(erased.holes(&labels.iter()).cover(TimeRange::ALL), !in_both);
                let in_rest = rest.as_ref().is_none_or(|rest| rest.has(&labels.iter()));
                assert_eq!(passes(&moved) && in_rest, in_both);
                assert!(!in_both || outline.has(&labels.iter()), "{outline} {labels}");
                assert!(!is_within || !in_first || in_second, "{first} within {second}");
                let is_kept = |(name, value)| labels.get(name) == Some(value);
                assert!(!in_both || both.fixed_labels().all(is_kept));
            }
        }
        assert!(shown_within > 50, "{shown_within}");
    }

    fn numbered(count: usize, label: &str, op: MatchOp, value: &str) -> Result<Selectors> {
        let matcher = |number| Matcher::uncompiled(label, op, format!("{value}{number}"));
        Selectors::new((0..count).map(|number| Ok(vec![Matcher::equal("t", "a"), matcher(number)])))
    }

    #[test]
    fn selectors_are_counted_before_they_are_compiled() {
        let cause =
            |count, pattern| numbered(count, "x", MatchOp::Regex, pattern).unwrap_err().to_string();
        // Compiling any of these would name its fault instead.
        assert!(cause(usize::MAX, "(").contains("bytes of selectors"));
        assert!(cause(257, "(").contains("256 selectors"));
        assert!(cause(256, "(").contains("missing closing"));
        assert!(cause(64, r"\pL{20}").contains("compiled patterns"));
        let usual = numbered(256, "x", MatchOp::Regex, "(cart|web)-.*-prod-[0-9]+").unwrap();
        assert!(usual.compiled_bytes() > 0 && usual.uncompiled().compiled_bytes() == 0);
    }

    #[test]
    fn an_intersection_of_two_full_lists_has_no_more_selectors_than_they() {
        let [first, second] =
            ["x", "y"].map(|label| numbered(256, label, MatchOp::Equal, "").unwrap());
        let both = first.intersect(&second);
        assert_eq!(both.lists().flatten().count(), 512);
        assert!(both.as_one_list().unwrap_err().to_string().contains("256 selectors"));
    }
}
