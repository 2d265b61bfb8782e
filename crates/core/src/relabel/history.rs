//! Which rules relabel a sample: those of its own time.
//!
//! A sample is known by its stored labels, so a resend must get the labels of its first attempt.
//! Rules that change labels therefore start at a record time from which no sample is stored. They
//! are first given the horizon, which no map has admitted. While the samples that they would change
//! wait, the start is then brought forward to just after the newest stored one. They also take
//! over the times before the oldest stored one, so that a backfill gets them.
//!
//! The cluster's [`Translation`] shapes labels too, and so is dated with them. Rules that drop series
//! change no identity, and hold at once for all times.

use serde::{Deserialize, Serialize};

use super::{Relabel, SOURCE_HOLD, Translation};
use crate::{Labels, TimeRange, Timestamp, nanos};

/// A tenant's rules of all times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Relabelling {
    current: Vec<Relabel>,
    #[serde(skip_serializing_if = "Translation::is_default")]
    translation: Translation,
    /// In order of time.
    former: Vec<Former>,
    provisional: Option<Provisional>,
    /// Rules under which no sample was stored, so that later ones took over their times. Lines were
    /// stored until each one's end, and some may be exemplars.
    without_samples: Vec<Former>,
}

/// Times after those of all stored records, of any tenant.
#[derive(Clone, Copy)]
pub struct Ends {
    pub samples: Timestamp,
    /// Exemplars are stored as lines, and a database's account of its changes does not tell them apart.
    pub lines: Timestamp,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Stored {
    /// Up to cluster version 4.
    ForAllTimes(Vec<Relabel>),
    ByTime {
        current: Vec<Relabel>,
        #[serde(default)]
        translation: Translation,
        former: Vec<Former>,
        provisional: Option<Provisional>,
        #[serde(default)]
        without_samples: Vec<Former>,
    },
}

impl From<Stored> for Relabelling {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::ForAllTimes(current) => Self::for_all_times(current),
            Stored::ByTime { current, translation, former, provisional, without_samples } => {
                Self { current, translation, former, provisional, without_samples }
            }
        }
    }
}

/// Rules that change labels, and that later ones have replaced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Former {
    /// The rules hold for the samples before this time that no earlier rules hold for.
    until: Timestamp,
    rules: Vec<Relabel>,
    #[serde(default, skip_serializing_if = "Translation::is_default")]
    translation: Translation,
}

/// Says that the current rules may yet start earlier.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provisional {
    /// The version of the policy that brought them.
    pub version: u64,
    /// No map of a later time brings their start forward, so a change that is abandoned ends by itself.
    pub lapses: Timestamp,
}

fn apply_all(rules: &[Relabel], labels: Labels) -> Option<Labels> {
    rules.iter().try_fold(labels, |labels, rule| rule.apply(labels))
}

fn changing_labels(rules: &[Relabel]) -> Vec<Relabel> {
    rules.iter().filter(|rule| rule.changes_labels()).cloned().collect()
}

impl Relabelling {
    pub fn for_all_times(current: Vec<Relabel>) -> Self {
        Self { current, ..Self::default() }
    }

    /// Whether there are no rules, at any time.
    pub fn is_empty(&self) -> bool {
        self.current.is_empty() && !self.changes_labels()
    }

    /// Whether the rules of any time change labels.
    pub fn changes_labels(&self) -> bool {
        self.former.iter().any(|former| !former.rules.is_empty())
            || self.current.iter().any(Relabel::changes_labels)
    }

    pub fn translation(&self) -> &Translation {
        &self.translation
    }

    /// The translations of all times.
    pub fn translations(&self) -> impl Iterator<Item = &Translation> + Clone {
        self.former.iter().map(|former| &former.translation).chain([&self.translation])
    }

    pub fn translation_at(&self, time: Timestamp) -> &Translation {
        self.former.get(self.ended_by(time)).map_or(&self.translation, |former| &former.translation)
    }

    /// For each change after which a query of these times would still show a series under its
    /// former labels: all times for which that is so, and rules that give any sample those labels.
    pub fn lately_replaced(&self, times: TimeRange) -> impl Iterator<Item = (TimeRange, Self)> {
        self.former.iter().filter_map(move |former| {
            let shown = TimeRange::new(former.until, former.until.plus_nanos(nanos(SOURCE_HOLD)));
            let for_good = || Self {
                former: vec![Former { until: Timestamp::MAX, ..former.clone() }],
                ..Self::for_all_times(self.current.clone())
            };
            shown.overlaps(times).then(|| (shown, for_good()))
        })
    }

    /// Whether the rules of any time may change this label.
    pub fn may_change(&self, label: &str) -> bool {
        let former = self.former.iter().flat_map(|former| &former.rules);
        former.chain(&self.current).any(|rule| rule.may_change(label))
    }

    pub fn current(&self) -> &[Relabel] {
        &self.current
    }

    /// The record time from which the current rules change labels.
    pub fn start(&self) -> Timestamp {
        self.former.last().map_or(Timestamp::MIN, |former| former.until)
    }

    pub fn provisional(&self) -> Option<Provisional> {
        self.provisional
    }

    /// The times that have the same rules as this one.
    pub fn period_of(&self, time: Timestamp) -> TimeRange {
        let (ended, others) = self.former.split_at(self.ended_by(time));
        let start = ended.last().map_or(Timestamp::MIN, |former| former.until);
        let end = others.first().map_or(Timestamp::MAX, |former| former.until);
        TimeRange::new(start, end)
    }

    /// The labels to store for a sample of this time, or `None` if it is dropped.
    pub fn apply(&self, sent: Labels, time: Timestamp) -> Option<Labels> {
        match self.former.get(self.ended_by(time)) {
            None => apply_all(&self.current, sent),
            Some(former) => {
                apply_all(&self.current, sent.clone())?;
                apply_all(&former.rules, sent)
            }
        }
    }

    /// As [`Self::apply`], for a sample that another cluster has `stored` by its `earlier` rules. Those that
    /// both have do not apply again, since they may test a label that they have dropped.
    pub fn apply_after(&self, earlier: &Self, stored: Labels, time: Timestamp) -> Option<Labels> {
        let applied = earlier.changing_labels_at(time);
        let filters = earlier.current.iter().filter(|rule| !rule.changes_labels());
        let applied = Vec::from_iter(applied.iter().chain(filters.filter(|_| !applied.is_empty())));
        let apply_others = |rules: &[Relabel], labels| {
            let mut others = rules.iter().filter(|rule| !applied.contains(rule));
            others.try_fold(labels, |labels, rule| rule.apply(labels))
        };
        let by_current = apply_others(&self.current, stored.clone())?;
        match self.former.get(self.ended_by(time)) {
            None => Some(by_current),
            Some(former) => apply_others(&former.rules, stored),
        }
    }

    /// The rules that change the labels of a sample of this time.
    pub fn changing_labels_at(&self, time: Timestamp) -> Vec<Relabel> {
        changing_labels(
            self.former.get(self.ended_by(time)).map_or(&self.current, |former| &former.rules),
        )
    }

    /// Whether a sample must wait, because its labels depend on a start that may yet move.
    /// `map_time` is that of a map which names these rules or earlier ones.
    pub fn is_undecided(&self, sent: &Labels, time: Timestamp, map_time: Timestamp) -> bool {
        self.may_be_taken_over(time, map_time)
            && self.apply(sent.clone(), time) != apply_all(&self.current, sent.clone())
    }

    /// Whether the current rules and translation may yet come to hold at this time.
    pub fn may_be_taken_over(&self, time: Timestamp, map_time: Timestamp) -> bool {
        self.provisional.is_some_and(|provisional| map_time <= provisional.lapses)
            && time < self.start()
    }

    /// Whether an exemplar that would now get the labels `stored` may already be stored under others.
    pub fn may_double_exemplar(&self, sent: &str, stored: &Labels, time: Timestamp) -> bool {
        let mut earlier = self.without_samples.iter().filter(|former| time < former.until);
        earlier.any(|former| {
            apply_all(&former.rules, Labels::from_packed(sent)).as_ref() != Some(stored)
        })
    }

    fn ended_by(&self, time: Timestamp) -> usize {
        self.former.partition_point(|former| former.until <= time)
    }

    /// Replaces the rules. No map may have admitted a record from `horizon` on before one names them.
    pub fn replace(&mut self, next: &[Relabel], horizon: Timestamp, provisional: Provisional) {
        if changing_labels(&self.current) != changing_labels(next) {
            self.end_current(horizon, provisional);
        }
        self.current = next.to_vec();
    }

    /// As [`Self::replace`].
    pub fn replace_translation(
        &mut self,
        next: &Translation,
        horizon: Timestamp,
        provisional: Provisional,
    ) {
        if self.translation != *next {
            self.end_current(horizon, provisional);
            self.translation.clone_from(next);
        }
    }

    fn end_current(&mut self, horizon: Timestamp, provisional: Provisional) {
        if self.start() < horizon {
            self.former.push(self.current_until(horizon));
        }
        self.provisional = Some(provisional);
    }

    fn current_until(&self, until: Timestamp) -> Former {
        let translation = self.translation.clone();
        Former { until, rules: changing_labels(&self.current), translation }
    }

    /// Has these rules, and the current translation, hold for all times.
    pub fn replace_for_all_times(&mut self, next: &[Relabel]) {
        let translation = std::mem::take(&mut self.translation);
        *self = Self { translation, ..Self::for_all_times(next.to_vec()) };
    }

    /// Notes the translation that gateways have always had, which earlier releases did not store.
    pub fn learn_translation(&mut self, translation: &Translation) {
        let former = self.former.iter_mut().map(|former| &mut former.translation);
        former.chain([&mut self.translation]).for_each(|known| known.clone_from(translation));
    }

    /// Has the current rules take over what times they can, for a tenant that had the rules of all
    /// others until now. Its own oldest sample may be later than theirs.
    pub fn reconsider(&mut self, provisional: Provisional) {
        if !self.former.is_empty() {
            self.provisional = Some(provisional);
        }
    }

    /// Makes final the start of rules that came by the policy of version `drained`, or before it. No
    /// record from `ends` on, and no sample or exemplar of the tenant in the `unused` times, may have
    /// been stored, or be on its way, by a policy before that.
    /// No map later than `until` may take up this change.
    pub fn settle(&mut self, drained: u64, ends: Ends, unused: &[TimeRange], until: Timestamp) {
        let settled = self.provisional.take_if(|provisional| provisional.version <= drained);
        if settled.is_some_and(|provisional| until <= provisional.lapses)
            && let Some(mut last) = self.former.pop()
        {
            let end = ends.samples.max(ends.lines);
            last.until = last.until.min(end);
            // Where there are no samples, lines must not keep rules from a backfill.
            if end > self.start() && ends.samples == Timestamp::MIN {
                self.without_samples.push(last);
            } else if end > self.start() {
                self.former.push(last);
            }
            unused.iter().filter(|time| !time.is_empty()).for_each(|&time| self.take_over(time));
        }
    }

    /// Gives the current rules these times too.
    fn take_over(&mut self, time: TimeRange) {
        let first = self.ended_by(time.start);
        let Some(cut) = self.former.get(first) else { return };
        let has_head = self.period_of(time.start).start < time.start;
        let head = has_head.then(|| Former { until: time.start, ..cut.clone() });
        let taken = (time.end < self.start()).then(|| self.current_until(time.end));
        let replaced = first..self.ended_by(time.end);
        self.former.splice(replaced, head.into_iter().chain(taken));
    }

    /// Drops the rules that concern only samples before `floor`.
    pub fn forget_before(&mut self, floor: Timestamp) {
        self.former.retain(|former| former.until > floor);
        self.without_samples.retain(|former| former.until > floor);
        self.provisional.take_if(|_| self.former.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{policy::Terms, relabel::Action, wire};

    const PROVISIONAL: Provisional = Provisional { version: 1, lapses: Timestamp::from_secs(99) };

    fn dropping(label: &str) -> Relabel {
        Relabel::dropping_label(label).unwrap()
    }

    fn replace(relabelling: &mut Relabelling, rules: &[Relabel], horizon_secs: i64) {
        relabelling.replace(rules, Timestamp::from_secs(horizon_secs), PROVISIONAL);
    }

    fn sent() -> Labels {
        Labels::from_sorted([("pod", "a"), ("user", "b")])
    }

    fn names_at(relabelling: &Relabelling, seconds: i64) -> Option<String> {
        let stored = relabelling.apply(sent(), Timestamp::from_secs(seconds))?;
        Some(Vec::from_iter(stored.iter().map(|(name, _)| name)).join(" "))
    }

    #[test]
    fn labels_go_by_the_rules_of_the_samples_time_and_drops_by_the_current_ones() {
        let drop_all = Relabel { action: Action::Drop, ..Relabel::default() };
        let mut relabelling = Relabelling::default();
        replace(&mut relabelling, &[dropping("user")], 10);
        replace(&mut relabelling, &[dropping("pod"), dropping("user")], 20);
        replace(&mut relabelling, &[drop_all, dropping("pod")], 20);
        assert_eq!([9, 10, 19, 20].map(|at| names_at(&relabelling, at)), [None, None, None, None]);

        replace(&mut relabelling, &[dropping("pod")], 30);
        let stored = [9, 10, 19, 20].map(|at| names_at(&relabelling, at).unwrap());
        assert_eq!(stored, ["pod user", "pod", "pod", "user"]);
        assert_eq!(wire::decode_tagged(&wire::encode_tagged(&relabelling)), Ok(relabelling));
    }

    #[test]
    fn a_start_moves_only_while_the_samples_that_it_changes_wait() {
        for (map_secs, is_in_time) in [(99, true), (100, false)] {
            let map_time = Timestamp::from_secs(map_secs);
            let mut relabelling = Relabelling::default();
            replace(&mut relabelling, &[dropping("user")], 200);
            let waits = |labels: &Labels, seconds| {
                relabelling.is_undecided(labels, Timestamp::from_secs(seconds), map_time)
            };
            assert_eq!(waits(&sent(), 199), is_in_time);
            assert!(!waits(&sent(), 200) && !waits(&Labels::from_sorted([("pod", "a")]), 199));

            let ends = Ends { samples: Timestamp::from_secs(50), lines: Timestamp::MIN };
            relabelling.settle(PROVISIONAL.version, ends, &[], map_time);
            let start_secs = if is_in_time { 50 } else { 200 };
            assert_eq!(relabelling.start(), Timestamp::from_secs(start_secs));
        }
    }

    #[test]
    fn former_rules_hold_only_between_the_oldest_and_the_newest_sample() {
        let mut relabelling = Relabelling::default();
        let mut change = |label, oldest: Timestamp, end_secs| {
            replace(&mut relabelling, &[dropping(label)], 200);
            assert!(relabelling.is_undecided(&sent(), Timestamp::MIN, Timestamp::MIN));
            let ends = Ends { samples: Timestamp::from_secs(end_secs), lines: Timestamp::MIN };
            relabelling.settle(
                PROVISIONAL.version,
                ends,
                &[TimeRange::new(Timestamp::MIN, oldest)],
                Timestamp::MIN,
            );
            [9, 10, 39, 40, 49, 50, 60].map(|at| names_at(&relabelling, at).unwrap())
        };
        let both = "pod user";
        let stored = change("user", Timestamp::from_secs(40), 50);
        assert_eq!(stored, ["pod", "pod", "pod", both, both, "pod", "pod"]);
        let stored = change("pod", Timestamp::from_secs(10), 60);
        assert_eq!(stored, ["user", "pod", "pod", both, both, "pod", "user"]);
        assert_eq!(change("user", Timestamp::MAX, 70), ["pod"; 7]);
    }

    #[test]
    fn rules_take_over_no_time_but_the_unused_ones() {
        for (start, end) in
            (0..40).step_by(5).flat_map(|start| (start..45).step_by(5).map(move |end| (start, end)))
        {
            let mut relabelling = Relabelling::default();
            replace(&mut relabelling, &[dropping("user")], 10);
            replace(&mut relabelling, &[dropping("pod"), dropping("user")], 20);
            replace(&mut relabelling, &[dropping("pod")], 30);
            let before = relabelling.clone();
            let unused = TimeRange::new(Timestamp::from_secs(start), Timestamp::from_secs(end));
            let ends = Ends { samples: Timestamp::MAX, lines: Timestamp::MAX };
            relabelling.settle(PROVISIONAL.version, ends, &[unused], Timestamp::MIN);
            for at in -1..50 {
                let as_before = names_at(&before, if (start..end).contains(&at) { 99 } else { at });
                assert_eq!(names_at(&relabelling, at), as_before, "{at} with {start}..{end}");
            }
        }
    }

    #[test]
    fn only_an_exemplar_before_the_last_line_whose_labels_have_changed_may_double() {
        let mut relabelling = Relabelling::default();
        replace(&mut relabelling, &[dropping("user")], 200);
        let ends = Ends { samples: Timestamp::MIN, lines: Timestamp::from_secs(50) };
        relabelling.settle(PROVISIONAL.version, ends, &[], Timestamp::MIN);
        assert_eq!(names_at(&relabelling, 1).unwrap(), "pod");

        let relabelling: Relabelling =
            wire::decode_tagged(&wire::encode_tagged(&relabelling)).unwrap();
        let stored = Labels::from_sorted([("pod", "a")]);
        let may_double = |sent: &Labels, seconds| {
            relabelling.may_double_exemplar(sent.packed(), &stored, Timestamp::from_secs(seconds))
        };
        assert!(may_double(&sent(), 49));
        assert!(!may_double(&sent(), 50) && !may_double(&stored, 49));
    }

    #[test]
    fn rules_that_were_stored_as_a_plain_list_hold_for_all_times() {
        let stored = BTreeMap::from([("relabel", vec![dropping("user")])]);
        let terms: Terms = wire::decode_tagged(&wire::encode_tagged(&stored)).unwrap();
        assert_eq!(names_at(&terms.relabel, 1).unwrap(), "pod");
    }
}
