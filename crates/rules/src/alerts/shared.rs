//! The state of all rules of one name, which their evaluators share. It does no I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use treering_core::{Error, Labels, Result, Selectors, Timestamp};

use super::{
    alert::{Alert, Alerts},
    announcer::{Announcer, Resolved, Trust},
    checkpoint::Checkpoint,
    family::{Family, Member, Name},
    state::RuleState,
};
use crate::{
    Ruler,
    group::{Language, millis},
    health::is_overdue,
    lines::{OUTAGE_TOLERANCE_MS, Stream},
    notifier::Source,
    rule::{Alerting, Outcome, Rule, may_give},
    team::Holder,
    yields::may_pass,
};

/// Tools move a group by deleting it and then storing it.
const MOVE_GRACE_MS: i64 = 10_000;
/// Namesakes that keep being removed hold back a rule's end for this long.
const LONGEST_MOVE_MS: i64 = 300_000;
/// A rule's alerts may always take this much, so that one storm silences no other rule.
const SMALL_ALERTS_BYTES: usize = 64 << 10;
/// Alerts that only Alertmanagers knew of are kept as those of a removed rule with this id.
const STRAYS: u64 = 0;

/// What a rule found at the newest time that it evaluated.
pub struct Reading {
    pub time_ms: i64,
    /// The alerts whose condition held.
    held: HashSet<Labels>,
}

impl Reading {
    pub fn agrees_with(&self, outcomes: &[Outcome]) -> bool {
        outcomes.len() == self.held.len()
            && outcomes.iter().all(|outcome| self.held.contains(&outcome.labels))
    }
}

pub struct Shared {
    pub ruler: Arc<Ruler>,
    pub name: Name,
    /// Wakes the task that stores checkpoints.
    pub changed: Notify,
    family: watch::Receiver<Family>,
    inner: Mutex<Inner>,
}

#[derive(Default)]
struct Inner {
    family: Family,
    stream: Option<Stream>,
    rules: BTreeMap<u64, RuleState>,
    /// The ids among those whose rules are removed.
    removed: BTreeSet<u64>,
    /// The rules that this node has seen in a group.
    sources: HashMap<u64, Arc<Source>>,
    /// Whose each present or lately removed rule is. That of a removed one may not be known.
    holders: HashMap<u64, Holder>,
    announcer: Announcer,
    /// When the announcer took ends from a checkpoint, until every rule has been evaluated since.
    restored_ms: Option<i64>,
    /// Rules that share an alert, or hand it on, cannot tell which of them gave its last samples. So
    /// once a name has had several, its series are also ended in one place.
    has_had_several: bool,
    ended: BTreeMap<Labels, Labels>,
    /// The rules that have committed since they saved, and whether an alert or their health changed.
    unsaved: HashMap<u64, bool>,
    /// Changes are counted. These are the last, the last that must be stored at once, and the last
    /// that is stored.
    version: u64,
    urgent_version: u64,
    stored_version: u64,
    stored_ms: i64,
}

impl Inner {
    /// A rule whose holder is not known may be any team's.
    fn relates(&self, heir: u64, from: u64, test: impl Fn(&Holder, &Holder) -> bool) -> bool {
        self.holders.get(&heir).is_none_or(|heir| {
            heir.visible.is_everything()
                || self.holders.get(&from).is_some_and(|from| test(heir, from))
        })
    }

    fn may_inherit(&self, heir: u64, from: u64) -> bool {
        self.relates(heir, from, Holder::may_inherit)
    }

    /// Whether a rule may learn since when another's alert has held. A team reads that in `ALERTS`, of
    /// any alert that its `selectors` have.
    fn may_continue(
        &self,
        heir: u64,
        from: u64,
        alert: &Labels,
        selectors: fn(&Holder) -> &Selectors,
    ) -> bool {
        from == STRAYS
            || self.may_inherit(heir, from)
            || self.holders.get(&heir).is_some_and(|heir| selectors(heir).has(&alert.iter()))
    }

    /// The removed rules that a rule may have replaced.
    fn replaced_by(&self, id: u64) -> impl Iterator<Item = &RuleState> {
        let removed = self.removed.iter().filter(move |&&other| self.may_inherit(id, other));
        removed.map(|other| &self.rules[other])
    }

    /// Whether another rule than this one may have given an alert's last samples.
    fn may_share(&self, id: u64, alert: &Labels) -> bool {
        let may_give = |holder: &Holder| may_be_within(&holder.outline, alert);
        self.removed.contains(&id)
            || self.holders.get(&id).is_none_or(|holder| holder.visible.is_everything())
            || self.holders.iter().any(|(&other, holder)| other != id && may_give(holder))
    }
}

/// A checkpoint on its way to the store.
pub struct Unstored {
    pub stream: Stream,
    pub checkpoint: Checkpoint,
    /// The ends that it has no room for.
    dropped: Resolved,
    version: u64,
}

impl Shared {
    pub fn new(
        ruler: Arc<Ruler>,
        name: Name,
        checkpoint: Checkpoint,
        family: watch::Receiver<Family>,
    ) -> Self {
        let current = family.borrow().clone();
        let this = Self { ruler, name, changed: Notify::new(), family, inner: Mutex::default() };
        let mut inner = this.inner.lock();
        let now = this.ruler.now_millis();
        inner.restored_ms = (!checkpoint.resolved.is_empty()).then_some(now);
        inner.announcer.restore(checkpoint.resolved, &this.bare_source(0));
        inner.sources.extend(current.members.iter().map(|member| (member.id, this.source(member))));
        for (id, state) in checkpoint.rules {
            this.put(&mut inner, id, Some(state), now);
        }
        drop(inner);
        this.set_family(&current);
        this
    }

    fn source(&self, member: &Member) -> Arc<Source> {
        let key = &member.stored.key;
        let interval_ms = member.stored.group.interval_ms();
        let expr = member.definition().expr.clone();
        Arc::new(Source::new(&self.name, key.language, expr, interval_ms))
    }

    /// A source for alerts whose rule is not known.
    fn bare_source(&self, interval_ms: i64) -> Arc<Source> {
        Arc::new(Source::new(&self.name, Language::Promql, Arc::default(), interval_ms))
    }

    pub fn set_family(&self, family: &Family) {
        let inner = &mut *self.inner.lock();
        let now = self.ruler.now_millis();
        let before = std::mem::replace(&mut inner.removed, inner.rules.keys().copied().collect());
        let stream = family.stream(&self.name);
        let mut is_news =
            inner.stream.as_ref().is_some_and(|known| known.interval_ms != stream.interval_ms);
        family.members.iter().for_each(|member| _ = inner.removed.remove(&member.id));
        inner.holders.retain(|id, _| inner.removed.contains(id));
        inner.holders.extend(family.former_holders.clone());
        let present = family.members.iter().map(|member| (member.id, Holder::of(&member.stored)));
        inner.holders.extend(present);
        for member in &family.members {
            let done = |state: &RuleState| state.settled_ms.max(state.skipped_ms);
            let replaced_ms = inner.replaced_by(member.id).filter_map(done).max();
            inner.sources.insert(member.id, self.source(member));
            let state = inner.rules.entry(member.id).or_default();
            let interval_ms = member.stored.group.interval_ms();
            if state.settled_ms.max(state.skipped_ms).is_none() {
                // A new rule goes on from the last time of those that it may replace.
                let stored_ms = member.stored.created_ms.max(member.stored.changed_ms);
                let start_ms = replaced_ms.unwrap_or(stored_ms - 1);
                state.skipped_ms = Some(start_ms);
                state.added_ms = Some(stored_ms);
            } else if state.removed_ms.is_some() {
                state.added_ms = Some(member.stored.changed_ms)
                    .max(state.evaluated_ms.map(|evaluated_ms| evaluated_ms + 1));
            }
            // A longer interval had left out no time before the change.
            if interval_ms < state.interval_ms
                && let Some(last) = &mut state.settled_ms
            {
                *last = (member.stored.changed_ms.min(*last + state.interval_ms) - 1).max(*last);
            }
            state.interval_ms = interval_ms;
            state.removed_ms = None;
        }
        for (id, state) in inner.rules.iter_mut().filter(|entry| inner.removed.contains(entry.0)) {
            state.removed_ms = family.losses.get(id).copied().max(state.removed_ms).or(Some(now));
        }
        inner.has_had_several |= inner.rules.len() > 1 || !inner.removed.is_empty();
        is_news |= before != inner.removed;
        inner.family = family.clone();
        inner.stream = Some(stream);
        if is_news {
            self.note_change(inner, true);
        }
        self.changed.notify_one();
    }

    pub fn state(&self, id: u64) -> RuleState {
        self.inner.lock().rules.get(&id).cloned().unwrap_or_default()
    }

    /// Until a rule has been evaluated, the removed rules that it may replace count as well.
    pub fn last_reading(&self, id: u64) -> Option<Reading> {
        let inner = self.inner.lock();
        let state = inner.rules.get(&id)?;
        let replaced = inner.replaced_by(id).filter(|_| state.evaluated_ms.is_none());
        let states = Vec::from_iter(replaced.chain([state]));
        let time_ms = states.iter().filter_map(|state| state.evaluated_ms).max()?;
        let held = states.iter().flat_map(|state| {
            let last_ms = state.evaluated_ms.unwrap_or(time_ms);
            state.alerts().filter(move |(_, alert)| alert.found_at >= last_ms)
        });
        Some(Reading { time_ms, held: held.map(|(labels, _)| labels.clone()).collect() })
    }

    /// Gives a rule the removed rules' alerts that it has found. A new rule also goes on from its
    /// namesakes' alerts, since it may be about to replace them.
    pub fn adopt(&self, id: u64, rule: &Rule, outcomes: &[Outcome]) {
        let inner = &mut *self.inner.lock();
        let now = self.ruler.now_millis();
        let Some(mut state) = inner.rules.get(&id).cloned() else { return };
        let is_new = state.added_ms.is_some();
        let Some(alerting) = rule.alerting else { return };
        let keeps = is_new && alerting.keep_firing_ms > 0;
        let others = match is_new && !outcomes.is_empty() {
            true => Vec::from_iter(inner.rules.keys().copied().filter(|&other_id| other_id != id)),
            false => Vec::from_iter(inner.removed.iter().copied()),
        };
        let mut donors = Vec::new();
        for other_id in others {
            let other = &inner.rules[&other_id];
            let is_removed = inner.removed.contains(&other_id);
            if !is_removed && outcomes.iter().all(|outcome| state.get(&outcome.labels).is_some()) {
                continue;
            }
            let found = outcomes.iter().map(|outcome| &outcome.labels).filter(|labels| {
                other.get(labels).is_some()
                    && inner.may_continue(id, other_id, labels, |heir| &heir.visible)
            });
            let is_kept =
                |entry: &(&Labels, &Alert)| entry.1.fired_at.is_some() && rule.may_give(entry.0);
            let sees_all = inner.relates(id, other_id, Holder::sees_all_of);
            let kept = (keeps && is_removed && sees_all).then(|| other.alerts().filter(is_kept));
            let taken =
                Vec::from_iter(found.chain(kept.into_iter().flatten().map(|entry| entry.0)));
            if !taken.is_empty() {
                let shown = if sees_all { other } else { &restated(other, alerting, outcomes) };
                taken.iter().for_each(|labels| state.adopt(labels, shown));
                let mut left = other.clone();
                taken.iter().filter(|_| is_removed).for_each(|labels| left.remove(labels));
                donors.push((other_id, left));
            }
        }
        if !donors.is_empty() {
            // Listings lack these alerts until then.
            inner.unsaved.insert(id, true);
            self.put(inner, id, Some(state), now);
            donors.into_iter().for_each(|(id, left)| self.put(inner, id, Some(left), now));
        }
    }

    /// Fails if the node has no room for what a rule's alerts would grow by.
    pub fn check_room(&self, before: &RuleState, after: &RuleState) -> Result<()> {
        let bytes = after.bytes();
        let limit = self.ruler.config.alert_bytes;
        let growth = bytes.saturating_sub(before.bytes());
        let used = self.ruler.alert_bytes.load(Relaxed);
        if growth == 0 || bytes <= SMALL_ALERTS_BYTES || used + growth <= limit {
            return Ok(());
        }
        let limit = limit >> 20;
        Err(Error::Limit(format!(
            "this node's alerts would pass {limit} MiB, an eighth of --memory"
        )))
    }

    /// Replaces a rule's state, and sends the alerts that are new.
    pub fn commit(&self, id: u64, mut state: RuleState, time: i64) {
        let inner = &mut *self.inner.lock();
        let Some(old) = inner.rules.get(&id) else { return };
        state.interval_ms = old.interval_ms;
        state.removed_ms = old.removed_ms;
        state.added_ms = old.added_ms.filter(|&added| state.settled_ms < Some(added));
        let is_urgent = !old.looks_like(&state);
        *inner.unsaved.entry(id).or_default() |= is_urgent;
        self.put(inner, id, Some(state), time);
        self.send(inner);
    }

    /// Keeps the checkpoint of a rule that waits current, so that its alerts and its lag stay on show.
    pub fn note_waiting(&self, id: u64) {
        let inner = &mut *self.inner.lock();
        let interval_ms = inner.stream.as_ref().map_or(0, |stream| stream.interval_ms);
        if self.ruler.now_millis() - inner.stored_ms >= 2 * interval_ms {
            inner.unsaved.entry(id).or_default();
        }
    }

    /// Asks for one checkpoint of all that a rule has committed. If `is_awaited`, other rules wait for it.
    pub fn save(&self, id: u64, is_awaited: bool) {
        let inner = &mut *self.inner.lock();
        if let Some(is_urgent) = inner.unsaved.remove(&id) {
            self.note_change(inner, is_urgent || is_awaited);
        }
    }

    fn note_change(&self, inner: &mut Inner, is_urgent: bool) {
        inner.version += 1;
        if is_urgent {
            inner.urgent_version = inner.version;
        }
        self.changed.notify_one();
    }

    /// Replaces or removes a rule's state. An alert that no rule fires any more ends at `time`.
    fn put(&self, inner: &mut Inner, id: u64, state: Option<RuleState>, time: i64) {
        let old = match state {
            Some(state) => inner.rules.insert(id, state),
            None => inner.rules.remove(&id),
        };
        let old = old.unwrap_or_default();
        if inner.has_had_several {
            let new = |labels| inner.rules.get(&id)?.settled.get(labels);
            let changed = old
                .settled
                .iter()
                .filter(|entry| new(entry.0).map(Alert::state) != Some(entry.1.state()));
            let shared = Vec::from_iter(changed.filter(|entry| inner.may_share(id, entry.0)));
            for (labels, alert) in shared {
                inner.ended.extend(alert.samples(labels).map(|sample| (sample.0, labels.clone())));
            }
        }
        let Inner { rules, sources, announcer, .. } = inner;
        let source = |id: &u64| {
            sources.get(id).cloned().unwrap_or_else(|| self.bare_source(rules[id].interval_ms))
        };
        let new = rules.get(&id);
        self.ruler.alert_bytes.fetch_add(new.map_or(0, RuleState::bytes), Relaxed);
        self.ruler.alert_bytes.fetch_sub(old.bytes(), Relaxed);
        if let Some(new) = new {
            let firing = new.alerts().filter(|entry| entry.1.is_announced());
            let source = source(&id);
            firing.for_each(|(labels, alert)| announcer.fire(labels, alert, id, &source));
        }
        for (labels, _) in old.alerts().filter(|entry| entry.1.is_announced()) {
            let fired = |state| RuleState::get(state, labels).filter(|alert| alert.is_announced());
            if new.and_then(fired).is_some() {
                continue;
            }
            match rules.iter().find_map(|(id, other)| Some((id, fired(other)?))) {
                Some((id, alert)) => announcer.fire(labels, alert, *id, &source(id)),
                None if new.is_some_and(|new| new.is_silent) => announcer.forget(labels),
                None => announcer.resolve(labels, time),
            }
        }
    }

    /// Returns when more will be due.
    pub fn send_due(&self) -> i64 {
        let inner = &mut *self.inner.lock();
        self.send(inner);
        inner.announcer.next_ms
    }

    fn send(&self, Inner { rules, announcer, restored_ms, .. }: &mut Inner) {
        let now = self.ruler.now_millis();
        let are_evaluated = |since_ms: &mut i64| {
            let last_ms = |state: &RuleState| state.evaluated_ms.max(state.failed_ms);
            rules.values().all(|state| state.is_silent || last_ms(state) >= Some(*since_ms))
        };
        if restored_ms.take_if(are_evaluated).is_some() {
            announcer.resend_restored();
        }
        let trust = |id, labels: &Labels| {
            let Some(state) = rules.get(&id) else { return Trust::Withheld };
            let oldest_ms = now - state.interval_ms - OUTAGE_TOLERANCE_MS;
            if state.is_silent || state.evaluated_ms <= Some(oldest_ms) {
                return Trust::Withheld;
            }
            match state.confirmed_ms(labels) {
                Some(last_ms) if is_overdue(last_ms, state.interval_ms, now) => {
                    Trust::UnconfirmedSince(last_ms)
                }
                _ => Trust::Confirmed,
            }
        };
        announcer.send_due(&self.ruler.notifier, now, trust);
    }

    /// Whether a rule but this one gives a series of an alert.
    pub fn is_given(&self, but: Option<u64>, labels: &Labels, series: &Labels) -> bool {
        let inner = self.inner.lock();
        let others = inner.rules.iter().filter(|entry| Some(*entry.0) != but);
        let mut alerts = others.filter_map(|entry| entry.1.settled.get(labels));
        alerts.any(|alert| alert.samples(labels).iter().any(|sample| sample.0 == *series))
    }

    /// Takes the series that rules have stopped giving, each with its alert.
    pub fn take_ended(&self) -> BTreeMap<Labels, Labels> {
        std::mem::take(&mut self.inner.lock().ended)
    }

    /// A time after all samples that an alert's series have so far.
    pub fn after_samples_ms(&self, alert: &Labels) -> i64 {
        let inner = self.inner.lock();
        let givers = inner
            .family
            .groups()
            .map(|stored| &stored.group)
            .filter(|group| may_be_within(&group.outline(), alert));
        self.ruler.now_millis() - givers.map(|group| group.query_offset_ms()).min().unwrap_or(0)
    }

    pub fn return_ended(&self, mut ended: BTreeMap<Labels, Labels>) {
        self.inner.lock().ended.append(&mut ended);
    }

    pub fn has_removed_rules(&self) -> bool {
        !self.inner.lock().removed.is_empty()
    }

    /// The removed rules whose alerts no other will take over, each with the end of its grace. Unless the
    /// catalog `is_whole`, a rule that is merely not in it does not count as removed.
    pub fn expired(&self, is_whole: bool) -> Vec<(u64, i64)> {
        let inner = self.inner.lock();
        let now = self.ruler.now_millis();
        if inner.removed.is_empty() || *self.family.borrow() != inner.family {
            return Vec::new();
        }
        let is_new = |state: &RuleState| state.added_ms.is_some() && !state.is_silent;
        let new = Vec::from_iter(
            inner.family.members.iter().filter(|member| is_new(&inner.rules[&member.id])),
        );
        // A replacement may be on the move itself, before this node has even seen it.
        let is_gone = |id| inner.rules.get(id).is_none_or(|state| state.removed_ms.is_some());
        let mut losses = Vec::from_iter(inner.family.losses.iter().filter(|loss| is_gone(loss.0)));
        losses.sort_by_key(|loss| loss.1);
        let expiry = |&id: &u64| {
            let state = &inner.rules[&id];
            let removed_ms = state.removed_ms?;
            let last_loss = losses.iter().rfind(|loss| inner.may_inherit(*loss.0, id));
            let due_ms =
                last_loss.map_or(0, |loss| *loss.1).clamp(removed_ms, removed_ms + LONGEST_MOVE_MS)
                    + MOVE_GRACE_MS;
            let is_awaited = new.iter().any(|member| {
                let labels = [&member.stored.group.labels, &member.definition().labels];
                state.alerts().any(|(alert, _)| {
                    may_give(labels, alert)
                        && inner.may_continue(member.id, id, alert, |heir| &heir.outline)
                })
            });
            let is_known = inner.sources.contains_key(&id) || inner.family.losses.contains_key(&id);
            let is_due = due_ms <= self.ruler.watermark(&[]).min(now) && (is_whole || is_known);
            (is_due && (!is_awaited || due_ms + OUTAGE_TOLERANCE_MS < now)).then_some((id, due_ms))
        };
        inner.removed.iter().filter_map(expiry).collect()
    }

    pub fn drop_rules(&self, ids: &[u64]) {
        let inner = &mut *self.inner.lock();
        let now = self.ruler.now_millis();
        for id in ids {
            if inner.removed.remove(id) {
                self.put(inner, *id, None, now);
                inner.sources.remove(id);
                self.note_change(inner, true);
            }
        }
    }

    /// The source for alerts that only Alertmanager knows, unless no evaluation can have been left out of the checkpoint.
    pub fn source_of_strays(&self) -> Option<Arc<Source>> {
        let inner = self.inner.lock();
        let now = self.ruler.now_millis();
        let has_missed = |Member { id, stored, .. }: &Member| {
            let last = inner.rules[id].evaluated_ms.unwrap_or(stored.created_ms);
            last < stored.group.time_at(stored.key.id(), now)
        };
        let may_have =
            inner.family.members.iter().any(has_missed) || !inner.family.losses.is_empty();
        may_have.then(|| self.bare_source(inner.family.longest_interval_ms()))
    }

    /// Takes the firing alerts that Alertmanagers have heard of. Those that no rule finds will be resolved.
    pub fn add_strays(&self, mut heard: Alerts) {
        let inner = &mut *self.inner.lock();
        heard.retain(|labels, alert| !inner.announcer.knows(labels, alert.active_at));
        let Some(last_ms) = heard.values().map(|alert| alert.active_at).max() else { return };
        // A rule that finds one goes on firing it.
        let hold_ms =
            inner.family.members.iter().map(|member| millis(&member.definition().hold)).max();
        heard.values_mut().for_each(|alert| alert.active_at -= hold_ms.unwrap_or(0));
        let before = inner.rules.get(&STRAYS).cloned().unwrap_or_default();
        let mut state =
            RuleState { removed_ms: before.removed_ms.max(Some(last_ms)), ..before.clone() };
        Arc::make_mut(&mut state.previewed).append(&mut heard);
        if self.check_room(&before, &state).is_ok() {
            self.put(inner, STRAYS, Some(state), last_ms);
            inner.removed.insert(STRAYS);
            for state in inner.rules.values_mut().filter(|state| state.removed_ms.is_none()) {
                state.added_ms =
                    state.added_ms.max(Some(last_ms).filter(|_| state.settled_ms < Some(last_ms)));
            }
            self.note_change(inner, true);
        }
    }

    /// How often it stores a checkpoint at least.
    pub fn interval(&self) -> Duration {
        Duration::from_millis(
            self.inner.lock().stream.as_ref().map_or(0, |stream| stream.interval_ms) as u64,
        )
    }

    /// The checkpoint to store, if one is due. Many rules of one name share one, unless an alert changes.
    pub fn unstored(&self, date: Timestamp) -> Option<Unstored> {
        let inner = self.inner.lock();
        let stream = inner.stream.clone()?;
        let is_old = date.millis() - inner.stored_ms >= stream.interval_ms / 2;
        let awaited = if is_old { inner.version } else { inner.urgent_version };
        (inner.stored_version < awaited).then(|| {
            let [resolved, dropped] = inner.announcer.resolved(date.millis());
            let evaluator = self.ruler.config.address.clone();
            let rules = inner.rules.clone();
            let checkpoint = Checkpoint { evaluator, rules, resolved, overflow: None };
            Unstored { stream, checkpoint, dropped, version: inner.version }
        })
    }

    pub fn note_stored(
        &self,
        Unstored { checkpoint, dropped, version, .. }: Unstored,
        date: Timestamp,
    ) {
        let mut inner = self.inner.lock();
        let now = self.ruler.now_millis();
        inner.stored_version = version;
        inner.stored_ms = date.millis();
        inner.announcer.release([checkpoint.resolved, dropped], &self.ruler.notifier, now);
    }

    pub fn is_finished(&self) -> bool {
        let inner = self.inner.lock();
        inner.family.is_empty() && inner.rules.is_empty() && inner.stored_version == inner.version
    }
}

/// An alert may lack any label that its rule's selectors test.
fn may_be_within(outline: &Selectors, alert: &Labels) -> bool {
    outline.have_any(|selector| may_pass(selector, alert))
}

/// Another rule's alerts, with the values and annotations of these outcomes. Its own may tell of
/// records that the heir may not read.
fn restated(other: &RuleState, rule: Alerting, outcomes: &[Outcome]) -> RuleState {
    let restate = |alerts: &Alerts| {
        let found = outcomes.iter().filter_map(|outcome| {
            let old = alerts.get(&outcome.labels)?.clone();
            let Alert { annotations, value, .. } = Alert::found(None, rule, outcome, old.found_at);
            Some((outcome.labels.clone(), Alert { annotations, value, ..old }))
        });
        Arc::new(found.collect())
    };
    RuleState {
        settled: restate(&other.settled),
        previewed: restate(&other.previewed),
        ..other.clone()
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let bytes = self.inner.get_mut().rules.values().map(RuleState::bytes).sum();
        self.ruler.alert_bytes.fetch_sub(bytes, Relaxed);
    }
}
