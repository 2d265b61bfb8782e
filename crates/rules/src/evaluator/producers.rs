//! After an outage, a group stays behind the groups that record what it reads.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use foldhash::HashSet;
use treering_core::{Labels, Matcher, Result};
use treering_promql::{Data, Timing};

use super::{Evaluator, arrears::ledgers, pass::LACKS_INPUTS};
use crate::{
    alert::ALERT_METRICS,
    catalog::{Former, Stored},
    outage::SETTLE_MS,
    rule::{Rule, output, selector_text},
};

/// They wait for senders too, and then have their times to make up.
const PATIENCE_MS: i64 = 2 * SETTLE_MS;
const LOOK_EVERY_MS: i64 = 1000;

#[derive(Default)]
pub struct Producers {
    /// The group's times up to this have all their recorded inputs.
    complete_until: i64,
    /// The end of the last outage that they have got over.
    caught_up_with: i64,
    /// The outputs that they had yet to record when last seen, and at which times of samples.
    owed: Vec<(Labels, Range<i64>)>,
    /// The rules that have left their groups since the outage began, and may have left holes.
    departed: Vec<Departed>,
    look_at: i64,
}

struct Departed {
    output: Labels,
    /// Of the samples that it may never have recorded, and up to an heir's first.
    millis: Range<i64>,
    interval_ms: i64,
}

impl Evaluator {
    pub(super) fn awaits_producers(&self) -> bool {
        self.awaited_outage().is_some()
    }

    fn awaited_outage(&self) -> Option<Range<i64>> {
        let since = (self.ruler.now_millis() - PATIENCE_MS).max(self.producers.caught_up_with);
        let last = [&self.outages, &self.ruler.outages].map(|own| own.lock().last());
        let recent = last.into_iter().flatten().filter(|outage| outage.end > since);
        recent.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
    }

    /// The groups that record what this one reads, but for those that read from it, even through
    /// others. Groups in such a ring would wait for each other.
    fn producers(&self) -> Vec<Arc<Stored>> {
        let (own, catalog) = (&self.stored, &self.ruler.catalog);
        let mut others =
            catalog.groups(|other| other.key.tenant == own.key.tenant && other.key != own.key);
        let is_producer =
            |other: &Arc<Stored>| records(other).any(|name| own.named_inputs().contains(name));
        let mut readers = vec![own.clone()];
        while !readers.is_empty() && others.iter().any(is_producer) {
            let derived = HashSet::from_iter(readers.iter().flat_map(|reader| records(reader)));
            let is_reader = |other: &mut Arc<Stored>| {
                other.named_inputs().iter().any(|name| derived.contains(&**name))
            };
            readers = others.extract_if(.., is_reader).collect();
        }
        others.retain(is_producer);
        others
    }

    /// The outputs whose groups have passed `time`, or lost their rules, without recording it.
    pub(super) async fn owed_by_producers(&self, time: i64) -> Result<Vec<Labels>> {
        let millis = self.sample_time(time);
        let owed = self.producers.owed.iter().filter(|own| own.1.contains(&millis));
        let mut owed = Vec::from_iter(owed.map(|own| own.0.clone()));
        for gone in self.producers.departed.iter().filter(|own| own.millis.contains(&millis)) {
            let matchers = gone.output.iter().map(|(name, value)| Matcher::equal(name, value));
            let (all, window_ms) = (selector_text(&Vec::from_iter(matchers)), 2 * gone.interval_ms);
            let text = format!("count({all}) unless count(last_over_time({all}[{window_ms}ms]))");
            let old = self.read(text, Timing::instant(millis)).await?;
            if matches!(old, Some(Data::Vector(old)) if !old.is_empty()) {
                owed.push(gone.output.clone());
            }
        }
        Ok(owed)
    }

    /// Those that this group's recording rules may read.
    fn departed_since(&self, since_ms: i64) -> Vec<Departed> {
        let own = &self.stored;
        let groups = self.ruler.catalog.with_deleted(|other| other.key.tenant == own.key.tenant);
        let readers = self.compiled().filter(|(_, rule)| rule.alerting.is_none());
        let readers = Vec::from_iter(readers.map(|(_, rule)| rule.may_select()));
        let formers = groups.iter().flat_map(|stored| &stored.former);
        let mut departed = Vec::new();
        for Former { until_ms, group } in formers.filter(|own| own.until_ms > since_ms) {
            let (interval_ms, offset_ms) = (group.interval_ms(), group.query_offset_ms());
            for rule in group.rules.iter().filter(|rule| own.named_inputs().contains(&rule.record))
            {
                let output = output(&rule.record, [&group.labels, &rule.labels]);
                if readers.iter().any(|may_select| may_select(&output)) {
                    let millis = since_ms - offset_ms..until_ms + interval_ms - offset_ms;
                    departed.push(Departed { output, millis, interval_ms });
                }
            }
        }
        departed
    }

    /// Whether a group that records what this one reads has yet to reach `time`.
    pub async fn lacks_inputs(&mut self, time: i64) -> Result<bool> {
        let (Some(outage), now) = (self.awaited_outage(), self.ruler.now_millis()) else {
            return Ok(false);
        };
        if time > self.producers.complete_until && now >= self.producers.look_at {
            let groups = Arc::<[_]>::from(self.producers());
            let states = self.checkpoints(&groups, time.min(outage.start)).await?;
            self.producers.departed = self.departed_since(outage.start);
            self.producers.owed.clear();
            for (other, state) in groups.iter().zip(&states) {
                let offset = other.group.query_offset_ms();
                let mut rules =
                    state.iter().flat_map(|own| own.rules.clone()).collect::<BTreeMap<_, _>>();
                // One that fails may never record them.
                rules.retain(|_, own| own.error.as_deref().is_none_or(|own| own == LACKS_INPUTS));
                for (output, ledger) in ledgers(other, &rules) {
                    let owed = ledger.and_then(|own| own.owed_ms.as_ref());
                    let owed = owed.map(|own| (output, own.start - offset..own.end - offset));
                    self.producers.owed.extend(owed);
                }
            }
            let next_times = groups.iter().zip(states).map(|(other, state)| {
                let last = state.and_then(|state| state.time_ms).unwrap_or(other.created_ms);
                other.group.time_at(other.key.id(), last) + other.group.interval_ms()
            });
            let until = next_times.min().unwrap_or(i64::MAX);
            (self.producers.complete_until, self.producers.look_at) = (until, now + LOOK_EVERY_MS);
            if until > now {
                self.producers.caught_up_with = outage.end;
                self.producers.complete_until = now;
            }
        }
        Ok(time > self.producers.complete_until)
    }
}

pub(super) fn records(stored: &Stored) -> impl Iterator<Item = &str> {
    stored.group.rules.iter().map(|rule| &*rule.record).filter(|name| !name.is_empty())
}

/// Whether a rule may read what these groups record, or the series of alerts.
pub(super) fn reads_output(rule: &Rule, groups: &[Arc<Stored>]) -> bool {
    let of_alerts = ALERT_METRICS.into_iter().filter(|name| rule.expr.contains(name));
    rule.expr_may_read(groups.iter().flat_map(|stored| records(stored)).chain(of_alerts))
}
