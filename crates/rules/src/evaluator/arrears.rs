//! Records the times that a rule skipped or was refused, once its group has time to spare.
//!
//! A rule owes a time only if it has run unchanged since then, and records it only after the rules
//! that it reads. Where one of those never will, it keeps the hole too.
//!
//! The present goes first, since alerts need it. A stretch is evaluated from the time before it to
//! the time after it, so that its series end where they should. Samples that are there already stay.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use foldhash::{HashMap, HashSet};
use treering_core::{Error, Labels, Result};

use super::{Evaluator, Patience, pass::Pass, producers::records, unstored::KNOWN_WITHIN_MS};
use crate::{
    catalog::Stored,
    checkpoint::{Checkpoint, Ledger, OUTAGE_TOLERANCE_MS, RuleState},
    outage::Trust,
    rule::{Found, Rule, output},
};

/// A group that is never on time must not owe for ever.
const MAX_OWED_TIMES: i64 = 120;
const RETRY_AFTER_MS: i64 = 10_000;

/// By [`output`], in the time of samples: from when on its rules leave no hole for good, and up to when
/// they have left none.
type Inputs = BTreeMap<Labels, Range<i64>>;

#[derive(Default)]
pub struct Arrears {
    /// The time that this node last made up for each rule, and its series then.
    last: HashMap<u64, (i64, RuleState)>,
    /// The rules that may go on, each up to the time for which other groups have its inputs.
    ready_until: HashMap<u64, i64>,
    /// When to see again which may.
    retry_at: i64,
}

impl Evaluator {
    /// Notes that every rule lacks the times between these two.
    pub fn owe(&mut self, before: i64, after: i64) {
        let ledgers = self.state.rules.values_mut().filter_map(|own| own.ledger.as_mut());
        ledgers.for_each(|ledger| ledger.owe(before, after));
    }

    /// A changed rule's begins only once it has recorded, since that ends its former series.
    pub(super) fn keep_ledgers(&self, pass: &Pass, next: &mut Checkpoint) {
        let (group, time, last) = (&self.stored.group, pass.time, self.state.time_ms);
        for ((id, rule), definition) in self.rules.iter().zip(&group.rules) {
            let Some(rule) = rule.as_ref().ok().filter(|own| own.alerting.is_none()) else {
                continue;
            };
            let (state, owes) = (next.rules.entry(*id).or_default(), pass.is_owed_by(*id, rule));
            if state.ledger.is_none() && (last.is_none() || !owes || state.series.is_empty()) {
                // Release 0.3.0 kept no ledgers.
                let is_upgraded =
                    self.state.changed_ms.is_none() && self.state.rules.contains_key(id);
                let since_ms = match last {
                    None => time.min(self.stored.changed_ms),
                    Some(last) if is_upgraded && self.stored.changed_ms <= last => last,
                    Some(_) => time,
                };
                let recipe = group.recipe(definition);
                state.ledger = Some(Ledger { recipe, since_ms, owed_ms: None });
            }
            if let Some(ledger) = state.ledger.as_mut().filter(|_| owes) {
                ledger.owe(last.unwrap_or(time), time + group.interval_ms());
            }
        }
    }

    /// Whether a rule that works has times to make up.
    pub(super) fn needs_spare_time(&self) -> bool {
        let owes = |own: &RuleState| own.ledger.as_ref().is_some_and(|own| own.owed_ms.is_some());
        self.state.rules.values().any(|own| own.error.is_none() && owes(own))
    }

    /// Rules that are not as they were owe nothing.
    pub(super) fn close_ledgers(&mut self) {
        let group = &self.stored.group;
        let recipes = group.rules.iter().map(|rule| group.recipe(rule));
        let recipes = HashMap::from_iter(self.rules.iter().map(|rule| rule.0).zip(recipes));
        for (id, state) in &mut self.state.rules {
            state.ledger.take_if(|ledger| recipes.get(id) != Some(&ledger.recipe));
        }
        self.arrears = Arrears::default();
    }

    /// Evaluates rules at the oldest time that any of them can make up. Returns false if none can.
    pub async fn make_up(&mut self) -> Result<bool> {
        let owed = self.next_owed_times();
        let is_ready = |(id, time): &(&u64, &i64)| {
            self.arrears.ready_until.get(id) >= Some(time) && Some(**time) <= self.state.time_ms
        };
        match owed.iter().filter(is_ready).map(|own| *own.1).min() {
            Some(time) if self.trust(time) == Trust::Full => self.record_past(time, &owed).await?,
            None if !owed.is_empty() && self.arrears.retry_at <= self.ruler.now_millis() => {
                self.follow_inputs(&owed).await?;
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Of each rule that still owes any.
    fn next_owed_times(&mut self) -> HashMap<u64, i64> {
        let (group, mut next) = (&self.stored.group, HashMap::default());
        let interval = group.interval_ms();
        let oldest = (self.ruler.now_millis() - OUTAGE_TOLERANCE_MS - MAX_OWED_TIMES * interval)
            .max(self.stored.revived_ms);
        for (&id, state) in &mut self.state.rules {
            let Some(ledger) = &mut state.ledger else { continue };
            let Some(owed) = &ledger.owed_ms else { continue };
            let is_begun = self.arrears.last.get(&id).is_some_and(|last| last.0 == owed.start);
            let first = (owed.start + i64::from(is_begun)).max(oldest).max(ledger.since_ms);
            let time = group.time_at(self.id, first + interval - 1);
            if time < owed.end {
                next.insert(id, time);
            } else {
                ledger.owed_ms = None;
                self.arrears.last.remove(&id);
                self.arrears.ready_until.remove(&id);
            }
        }
        next
    }

    /// Gives up the times whose inputs may have holes for good, and readies the rules that owe others.
    async fn follow_inputs(&mut self, owed: &HashMap<u64, i64>) -> Result<()> {
        let offset = self.stored.group.query_offset_ms();
        let owing = self.compiled().filter(|(id, _)| owed.contains_key(id));
        let owing = Vec::from_iter(owing.map(|(id, rule)| (id, rule.clone())));
        let mut inputs = self.inputs_of(&owing).await?;
        let (mut ready_until, mut has_given_up) = (HashMap::default(), false);
        for (id, rule) in owing {
            let may_select = rule.may_select();
            let read = inputs.iter().filter(|own| may_select(own.0));
            let whole = read.fold(i64::MIN..i64::MAX, |whole, own| overlap(&whole, own.1));
            ready_until.insert(id, whole.end.saturating_add(offset));
            if self.sample_time(owed[&id]) < whole.start
                && let Some(ledger) = self.ledger(id)
            {
                (ledger.since_ms, has_given_up) = (whole.start + offset, true);
                narrow(&mut inputs, rule.output(), whole.start..i64::MAX);
            }
        }
        // A rule may read one that comes after it.
        if !has_given_up {
            self.arrears.ready_until = ready_until;
            self.arrears.retry_at = self.ruler.now_millis() + RETRY_AFTER_MS;
        }
        Ok(())
    }

    async fn inputs_of(&self, rules: &[(u64, Arc<Rule>)]) -> Result<Inputs> {
        let (own, mut inputs) = (&self.stored, Inputs::new());
        let mut groups = self
            .ruler
            .catalog
            .with_deleted(|other| other.key.tenant == own.key.tenant && other.key != own.key);
        for former in groups.iter().chain([own]).flat_map(|stored| &stored.former) {
            let end = former.until_ms + KNOWN_WITHIN_MS - former.group.query_offset_ms();
            for rule in former.group.rules.iter().filter(|rule| !rule.record.is_empty()) {
                let output = output(&rule.record, [&former.group.labels, &rule.labels]);
                narrow(&mut inputs, output, end..i64::MAX);
            }
        }
        groups.retain(|other| rules.iter().any(|own| own.1.expr_may_read(records(other))));
        let groups = Arc::<[_]>::from(groups);
        let mut states = self.checkpoints(&groups, self.ruler.now_millis()).await?.into_iter();
        for other in groups.iter() {
            let state = states.next().flatten().unwrap_or_default();
            let (interval, offset) = (other.group.interval_ms(), other.group.query_offset_ms());
            for (output, ledger) in ledgers(other, &state.rules) {
                let whole = ledger.zip(state.time_ms).map_or(i64::MIN..i64::MIN, |(own, last)| {
                    let done = own.owed_ms.as_ref().map_or(last, |owed| owed.start);
                    own.since_ms - offset..done.max(own.since_ms) + interval - offset
                });
                narrow(&mut inputs, output, whole);
            }
        }
        // A pass keeps the order of this group's own.
        for (output, ledger) in ledgers(own, &self.state.rules) {
            let since = ledger.map(|own| self.sample_time(own.since_ms));
            narrow(&mut inputs, output, since.map_or(i64::MIN..i64::MIN, |since| since..i64::MAX));
        }
        Ok(inputs)
    }

    fn ledger(&mut self, id: u64) -> Option<&mut Ledger> {
        self.state.rules.get_mut(&id)?.ledger.as_mut()
    }

    async fn record_past(&mut self, time: i64, owed: &HashMap<u64, i64>) -> Result<()> {
        let (mut pass, mut recorded, mut stuck) =
            (self.pass(time, false), Vec::new(), HashSet::default());
        let is_ready = |id| self.arrears.ready_until.get(&id) >= owed.get(&id);
        let behind = self.compiled().filter(|(id, _)| owed.get(id).is_some_and(|own| *own < time));
        pass.output.lacking.extend(behind.map(|(_, rule)| rule.output()));
        for (place, (id, rule)) in self.rules.iter().enumerate() {
            let Some(rule) = rule.as_ref().ok().filter(|_| owed.get(id) == Some(&time)) else {
                continue;
            };
            if !is_ready(*id)
                || !self.has_inputs(&mut pass, rule, place).await?
                || rule.expr_may_read(pass.output.damaged.iter().map(String::as_str))
            {
                pass.output.lacking.insert(rule.output());
                stuck.insert(*id);
                continue;
            }
            let is_failing = self.state.rules[id].error.is_some();
            let patience = if is_failing { Patience::Spent } else { Patience::Brief };
            let mut state = self.arrears.last.get(id).map(|own| own.1.clone()).unwrap_or_default();
            match self.ask(rule, time, patience).await? {
                Ok(Found::All(all)) => self.record(&mut pass, *id, rule, all, &mut state).await?,
                // Failures take time, and the present may be due.
                Err(error) if may_pass(&error) => {
                    stuck.insert(*id);
                    break;
                }
                Ok(Found::TooMany(_)) | Err(_) => {}
            }
            recorded.push((*id, rule.clone(), state));
        }
        self.store(&mut pass.output, self.rules.len()).await?;
        for (id, rule, state) in recorded {
            if pass.is_owed_by(id, &rule) {
                stuck.insert(id);
            } else if let Some(owed) = self.ledger(id).and_then(|own| own.owed_ms.as_mut()) {
                owed.start = time;
                self.arrears.last.insert(id, (time, state));
            }
        }
        if !stuck.is_empty() {
            self.arrears.ready_until.retain(|id, _| !stuck.contains(id));
            self.arrears.retry_at = self.ruler.now_millis() + RETRY_AFTER_MS;
        }
        Ok(())
    }
}

/// Whether a time that failed so is worth evaluating again.
pub(super) fn may_pass(error: &Error) -> bool {
    error.is_transient() || matches!(error, Error::Corrupt(_))
}

fn overlap(a: &Range<i64>, b: &Range<i64>) -> Range<i64> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn narrow(inputs: &mut Inputs, output: Labels, times: Range<i64>) {
    let whole = inputs.entry(output).or_insert(i64::MIN..i64::MAX);
    *whole = overlap(whole, &times);
}

/// Each recording rule's [`output`], and its ledger if it has run as it is now.
pub(super) fn ledgers<'a>(
    Stored { group, .. }: &'a Stored,
    states: &'a BTreeMap<u64, RuleState>,
) -> impl Iterator<Item = (Labels, Option<&'a Ledger>)> {
    let rules = group.rule_ids().into_iter().zip(&group.rules);
    rules.filter(|(_, rule)| !rule.record.is_empty()).map(|(id, rule)| {
        let ledger = states.get(&id).and_then(|own| own.ledger.as_ref());
        (
            output(&rule.record, [&group.labels, &rule.labels]),
            ledger.filter(|own| own.recipe == group.recipe(rule)),
        )
    })
}
