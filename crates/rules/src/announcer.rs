//! What Alertmanagers have been told of one group's alerts, and when they must hear it again.
//!
//! It runs beside the group's evaluations, so that neither a slow rule nor a failing write lets an
//! alert lapse.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use treering_core::Labels;

use crate::{
    Ruler,
    alert::{Alert, Alerts},
    checkpoint::OUTAGE_TOLERANCE_MS,
    notifier::{Notice, RESEND_MS, Source},
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A renewal by a removed rule may undo its heir's word, so it comes only in time to stop a lapse.
const REMOVED_RESEND_MS: i64 = 2 * RESEND_MS;

pub struct Announcer {
    ruler: Arc<Ruler>,
    rules: Mutex<BTreeMap<u64, Announced>>,
}

struct Announced {
    source: Arc<Source>,
    /// Each with when it was last sent.
    alerts: BTreeMap<Labels, (Notice, Option<i64>)>,
    /// For those that evaluations no longer find: the last time at which one did.
    last_found: BTreeMap<Labels, i64>,
    /// Of the last evaluation.
    time: i64,
    next_resend: i64,
    resend_ms: i64,
    /// Past this, nothing is known of the rule's condition, and its alerts lapse.
    renewed_until: i64,
}

/// How much an evaluation says of the alerts that it did not find.
#[derive(Clone, Copy, PartialEq)]
pub enum Absent {
    Unknown,
    Resolved,
}

/// `None` if it has not fired.
fn notice(alert: &Alert) -> Option<Notice> {
    let (fired_at, resolved_at) = (alert.fired_at?, alert.resolved_at);
    Some(Notice { annotations: alert.annotations.clone(), fired_at, resolved_at })
}

impl Announced {
    fn new(source: Arc<Source>, time: i64) -> Self {
        Self {
            renewed_until: time + source.interval_ms + OUTAGE_TOLERANCE_MS,
            source,
            alerts: BTreeMap::new(),
            last_found: BTreeMap::new(),
            time,
            next_resend: time,
            resend_ms: RESEND_MS,
        }
    }

    fn firing(&self) -> Alerts {
        let firing = |(labels, (notice, _)): (&Labels, &(Notice, _))| {
            let Notice { ref annotations, fired_at, resolved_at } = *notice;
            let (annotations, active_at, fired_at) =
                (annotations.clone(), fired_at, Some(fired_at));
            let alert = Alert { annotations, active_at, fired_at, ..Alert::default() };
            resolved_at.is_none().then(|| (labels.clone(), alert))
        };
        self.alerts.iter().filter_map(firing).collect()
    }
}

impl Announcer {
    pub fn new(ruler: Arc<Ruler>) -> Self {
        Self { ruler, rules: Mutex::default() }
    }

    /// Takes a rule's alerts as of `time`, and sends what has changed.
    pub fn update(&self, id: u64, source: Source, alerts: &Alerts, time: i64, absent: Absent) {
        let mut rules = self.rules.lock();
        let (mut before, found, found_at) = (rules.remove(&id))
            .map_or_else(Default::default, |rule| (rule.alerts, rule.last_found, rule.time));
        let (mut after, mut last_found) = (BTreeMap::new(), BTreeMap::new());
        for (labels, alert) in alerts {
            let Some(mut notice @ Notice { resolved_at, .. }) = notice(alert) else { continue };
            if resolved_at.is_none() || absent == Absent::Resolved {
                let old = before.remove(labels).filter(|old| old.0.resolved_at == resolved_at);
                // It may have been absent meanwhile only for lack of records.
                if let Some((old, _)) = old.as_ref().filter(|_| absent == Absent::Unknown) {
                    notice.fired_at = notice.fired_at.min(old.fired_at);
                }
                after.insert(labels.clone(), (notice, old.and_then(|old| old.1)));
            }
        }
        let (source, now) = (Arc::new(source), self.ruler.now_millis());
        for (labels, (notice, sent_at)) in before {
            if absent == Absent::Unknown {
                last_found.insert(labels.clone(), *found.get(&labels).unwrap_or(&found_at));
                after.insert(labels, (notice, sent_at));
            } else if notice.resolved_at.is_none() {
                let resolved_at = Some(time.max(notice.fired_at));
                self.ruler.notifier.send(&source, &labels, &Notice { resolved_at, ..notice }, now);
            }
        }
        if !after.is_empty() {
            let rule = Announced { alerts: after, last_found, ..Announced::new(source, time) };
            self.send_due(rules.entry(id).or_insert(rule), now);
        }
    }

    /// Sends the alerts that fired at a past time, and that no later evaluation has sent.
    pub fn add_missed(&self, id: u64, source: Source, alerts: &Alerts, time: i64) {
        let mut rules = self.rules.lock();
        for (labels, alert) in alerts.iter().filter(|own| own.1.is_firing()) {
            let rule =
                rules.entry(id).or_insert_with(|| Announced::new(Arc::new(source.clone()), time));
            if rule
                .alerts
                .get(labels)
                .is_none_or(|(own, _)| own.resolved_at.is_some_and(|at| at < time))
            {
                rule.alerts.extend(notice(alert).map(|notice| (labels.clone(), (notice, None))));
                rule.last_found.insert(labels.clone(), time);
            }
        }
        if let Some(rule) = rules.get_mut(&id) {
            self.send_due(rule, self.ruler.now_millis());
        }
    }

    pub fn firing(&self, is_wanted: impl Fn(u64) -> bool) -> Vec<(u64, Alerts)> {
        let rules = self.rules.lock();
        rules
            .iter()
            .filter(|rule| is_wanted(*rule.0))
            .map(|(&id, rule)| (id, rule.firing()))
            .collect()
    }

    /// A rule's firing alerts that no evaluation of this time or a later one has found.
    pub fn unfound_from(&self, id: u64, time: i64) -> Alerts {
        let rules = self.rules.lock();
        let Some(rule) = rules.get(&id) else { return Alerts::new() };
        let mut alerts = rule.firing();
        alerts.retain(|labels, _| rule.last_found.get(labels).is_some_and(|&found| found < time));
        alerts
    }

    /// Resolves alerts that had ended by a past time.
    pub fn resolve_ended(&self, id: u64, ended: &Alerts, time: i64) {
        let mut rules = self.rules.lock();
        let Some(rule) = rules.get_mut(&id) else { return };
        for labels in ended.keys() {
            if let Some((notice, sent_at)) = rule.alerts.get_mut(labels) {
                (notice.resolved_at, *sent_at) = (Some(time.max(notice.fired_at)), None);
            }
        }
        self.send_due(rule, self.ruler.now_millis());
    }

    /// Says no more of those alerts of a removed rule that another has taken over.
    pub fn cede(&self, id: u64, is_taken: impl Fn(&Labels) -> bool) {
        if let Some(rule) = self.rules.lock().get_mut(&id) {
            rule.alerts.retain(|labels, _| !is_taken(labels));
        }
    }

    pub fn swap(&self, ids: [u64; 2]) {
        crate::swap_entries(&mut self.rules.lock(), ids);
    }

    /// Stops renewing a rule's alerts, with no word on them.
    pub fn forget(&self, id: u64) {
        self.rules.lock().remove(&id);
    }

    /// Notes that rules are removed. Returns the firing alerts of those that had not been noted.
    pub fn release(&self, is_removed: impl Fn(u64) -> bool) -> Vec<(u64, Alerts)> {
        let mut released = Vec::new();
        for (&id, rule) in self.rules.lock().iter_mut() {
            if is_removed(id) && rule.resend_ms != REMOVED_RESEND_MS {
                rule.resend_ms = REMOVED_RESEND_MS;
                // Its heir may fire them again.
                rule.alerts.retain(|_, (notice, _)| notice.resolved_at.is_none());
                released.push((id, rule.firing()));
            }
        }
        released
    }

    /// Resolves alerts of a removed rule, whichever evaluator has sent them, unless another of
    /// the group's rules fires them.
    pub fn resolve(&self, id: u64, source: Source, alerts: &Alerts) {
        let own = self.rules.lock().get(&id).map(|rule| rule.source.clone());
        let (source, now) = (own.unwrap_or_else(|| Arc::new(source)), self.ruler.now_millis());
        self.cede(id, |labels| alerts.contains_key(labels));
        let rules = self.rules.lock();
        for (labels, alert) in alerts {
            let fires = |rule: &Announced| {
                rule.alerts.get(labels).is_some_and(|own| own.0.resolved_at.is_none())
            };
            if let Some(notice) = notice(alert).filter(|_| !rules.values().any(fires)) {
                let notice = Notice { resolved_at: Some(now.max(notice.fired_at)), ..notice };
                self.ruler.notifier.send(&source, labels, &notice, now);
            }
        }
    }

    pub async fn keep_renewing(&self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let now = self.ruler.now_millis();
            let is_due =
                |rule: &&mut Announced| (rule.next_resend..rule.renewed_until).contains(&now);
            self.rules.lock().values_mut().filter(is_due).for_each(|rule| self.send_due(rule, now));
        }
    }

    fn send_due(&self, rule: &mut Announced, now: i64) {
        rule.next_resend = i64::MAX;
        for (labels, (notice, sent_at)) in &mut rule.alerts {
            let recent = sent_at.filter(|at| now - at < rule.resend_ms);
            if recent.is_none() {
                self.ruler.notifier.send(&rule.source, labels, notice, now);
            }
            let sent_at = *sent_at.insert(recent.unwrap_or(now));
            rule.next_resend = rule.next_resend.min(sent_at + rule.resend_ms);
        }
    }
}
