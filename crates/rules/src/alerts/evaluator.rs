//! Evaluates one alerting rule: first its newest time, and then the earlier ones that can be settled.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use metrics::{counter, histogram};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};
use treering_core::{Error, Labels, Result, throttle::Flow};
use treering_eval::Grid;

use super::{
    alert::reads_alerts,
    family::Member,
    inputs::{INPUT_TIMEOUT_MS, Inputs, Progress, unseen},
    nap,
    reading::{Question, Reading},
    shared::Shared,
    state::RuleState,
};
use crate::{
    Ruler,
    catalog::Stored,
    lines::OUTAGE_TOLERANCE_MS,
    output::Output,
    recorder::StandIn,
    rule::{Alerting, Found, Outcome, Rule},
    unseen::Unseen,
    watermark::{DistantFlows, flows_behind, flows_read},
    yields::Yield,
};

const TIMES_PER_QUERY: i64 = 60;
const NEWS_MS: i64 = 60_000;
const QUERIES_PER_GROUP: usize = 4;
/// After so many failures for a passing reason, a rule shows the error, and past times are skipped.
const MAX_ATTEMPTS: u32 = 4;
const SHORTEST_WAIT_MS: i64 = 250;
const LONGEST_WAIT_MS: i64 = 10_000;

/// A group's rules are all due at once. On each node they take turns, so that they make no burst.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<u64, Weak<Semaphore>>>);

impl Turns {
    fn of_group(&self, id: u64) -> Arc<Semaphore> {
        let mut groups = self.0.lock();
        if groups.len() == groups.capacity() {
            groups.retain(|_, turns| turns.strong_count() > 0);
        }
        groups.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(QUERIES_PER_GROUP));
            groups.insert(id, Arc::downgrade(&turns));
            turns
        })
    }
}

pub struct Evaluator {
    shared: Arc<Shared>,
    ruler: Arc<Ruler>,
    member: Member,
    group_id: u64,
    rule: Arc<Rule>,
    alerting: Alerting,
    unseen: Arc<[Unseen]>,
    /// The senders that it reads.
    flows: Vec<Flow>,
    flows_behind: DistantFlows,
    turns: Arc<Semaphore>,
    /// The revision of the catalog, and by that the earlier and all inputs, once they have been needed.
    inputs: (u64, [Option<Arc<Inputs>>; 2]),
    /// Present only while writes fail.
    stand_in: Option<StandIn>,
    /// Whether an alert is about to change, so that all inputs must be complete.
    is_changing: bool,
    /// Since when its inputs have held it back, with no outage.
    held_since_ms: Option<i64>,
    /// How many attempts in a row have failed for a passing reason.
    failures: u32,
    /// How many evaluations in a row took longer than the interval.
    overruns: u32,
}

impl Evaluator {
    pub async fn run(shared: Arc<Shared>, member: Member) {
        let Stored { key, group, .. } = &*member.stored;
        let ruler = shared.ruler.clone();
        // A rule that another version took may not compile in this one.
        let rule = match Rule::new(key.language, group, member.definition()) {
            Ok(rule) => Arc::new(rule),
            Err(cause) => {
                let state =
                    RuleState { error: Some(cause), is_silent: true, ..shared.state(member.id) };
                shared.commit(member.id, state, ruler.now_millis());
                return shared.save(member.id, false);
            }
        };
        let mut this = Self {
            group_id: key.id(),
            turns: ruler.turns.of_group(key.id()),
            alerting: rule.alerting.expect("a family has only alerting rules"),
            unseen: unseen(&member, &rule),
            flows: flows_read(&rule, &key.tenant),
            inputs: Default::default(),
            flows_behind: DistantFlows::default(),
            stand_in: None,
            is_changing: false,
            held_since_ms: None,
            failures: 0,
            overruns: 0,
            shared,
            ruler,
            member,
            rule,
        };
        // The evaluator that it replaces may have been stopped within a step.
        this.shared.save(this.member.id, false);
        loop {
            let wake_ms = match this.idle_until() {
                Some(millis) => millis,
                None => {
                    // A step's future is large, and most of the time there is none.
                    let outcome = Box::pin(this.step()).await;
                    this.shared.save(this.member.id, this.member.is_awaited);
                    match outcome {
                        Ok(None) => continue,
                        Ok(Some(millis)) => millis,
                        Err(_) => {
                            Box::pin(this.back_off()).await;
                            continue;
                        }
                    }
                }
            };
            nap(&this.ruler, wake_ms).await;
        }
    }

    fn interval_ms(&self) -> i64 {
        self.member.stored.group.interval_ms()
    }

    fn time_at(&self, millis: i64) -> i64 {
        self.member.stored.group.time_at(self.group_id, millis)
    }

    /// The first time that is not settled, and the first that is not evaluated.
    fn next_times(&self, state: &RuleState, now: i64) -> [i64; 2] {
        let oldest = now - OUTAGE_TOLERANCE_MS - self.interval_ms();
        let settled = state.settled_ms.max(state.skipped_ms).unwrap_or(oldest).max(oldest);
        let evaluated = settled.max(state.evaluated_ms.max(state.failed_ms).unwrap_or(settled));
        // A rule that has come to other times does not take one of those for the present, if it is long past.
        let evaluated = evaluated.max(self.member.stored.changed_ms.min(now - NEWS_MS) - 1);
        [settled, evaluated].map(|done| self.time_at(done) + self.interval_ms())
    }

    /// `None` if there may be something to do now.
    fn idle_until(&self) -> Option<i64> {
        let state = self.shared.state(self.member.id);
        let now = self.ruler.now_millis();
        let [unsettled, due] = self.next_times(&state, now);
        if due <= now {
            None
        } else if Some(unsettled) > state.evaluated_ms || state.error.is_some() {
            Some(due)
        } else {
            let may_settle =
                unsettled <= self.ruler.watermark(&self.flows) && self.ruler.writes_work();
            (!may_settle).then_some(due.min(now + 1000))
        }
    }

    /// Returns when to go on, if it has to wait for its inputs.
    async fn step(&mut self) -> Result<Option<i64>> {
        let id = self.member.id;
        let now = self.ruler.now_millis();
        let [unsettled, due] = self.next_times(&self.shared.state(id), now);
        // Other groups are many, and are as a rule on time. They are asked only when it matters.
        let asks_all = self.is_changing || unsettled < due.max(self.time_at(now));
        let inputs = self.inputs(asks_all);
        if let Some(first) = inputs.begin_after(&self.ruler, &self.member, &self.rule, unsettled) {
            self.skip(unsettled, first - 1);
            return Ok(None);
        }
        // It is read first, so that the queries see all that it stands for.
        let watermark = self.ruler.watermark(&self.flows);
        let progress = self.progress(asks_all, unsettled).await;
        let time = self.time_at(now.min(progress.recorded_ms));
        let final_ms = watermark.min(progress.settled_ms);
        let mut newest = None;
        if time >= due {
            let Some(outcomes) = self.preview(unsettled, time, asks_all, time <= final_ms).await?
            else {
                return Ok(None);
            };
            newest = Some((time, outcomes));
        }
        let state = self.shared.state(id);
        let last = self.time_at(final_ms.min(state.evaluated_ms.unwrap_or(0)));
        if unsettled <= last && state.error.is_none() && self.ruler.writes_work() {
            self.settle(unsettled, last, newest.filter(|found| found.0 == last)).await?;
        } else if newest.is_none() {
            self.shared.note_waiting(id);
            let awaited = if due <= now { due } else { unsettled };
            let wait_ms = ((now - awaited) / 2).max(self.interval_ms() / 40);
            let most_ms = LONGEST_WAIT_MS.min(self.interval_ms());
            return Ok(Some(now + wait_ms.min(most_ms).max(SHORTEST_WAIT_MS)));
        }
        self.failures = 0;
        Ok(None)
    }

    fn inputs(&mut self, are_all: bool) -> Arc<Inputs> {
        let revision = self.ruler.catalog.revision();
        if self.inputs.0 != revision {
            self.inputs = (revision, Default::default());
        }
        let find = if are_all { Inputs::all } else { Inputs::earlier };
        let known = &mut self.inputs.1[usize::from(are_all)];
        known.get_or_insert_with(|| Arc::new(find(&self.ruler, &self.member, &self.rule))).clone()
    }

    async fn progress(&mut self, asks_all: bool, unsettled: i64) -> Progress {
        let inputs = self.inputs(asks_all);
        let now = self.ruler.now_millis();
        let revision = self.ruler.catalog.revision();
        let stand_in = self.stand_in.take().filter(|stand_in| stand_in.revision == revision);
        let mut is_out = self.ruler.watermark(&[]) < now;
        if inputs.len() == 0 || is_out && inputs.are_for_templates() {
            return Progress::COMPLETE;
        }
        let mut progress = Progress::UNKNOWN;
        let outage_ms = self.ruler.watermark.lock().failing_since_ms(now);
        if let Some(outage_ms) = outage_ms {
            progress.recorded_ms =
                self.work_out_inputs(stand_in, outage_ms, now).await.unwrap_or(0);
        } else if self.ruler.writes_work() {
            let _turn = self.turns.acquire().await;
            let read = move |ruler, query| inputs.progress(ruler, query);
            match self.ruler.query(&self.shared.name.tenant, read).await {
                Ok(found) => {
                    let find =
                        || flows_behind(&self.ruler, self.rule.tenants(&self.shared.name.tenant));
                    if let Some(owed_ms) = self.flows_behind.owed_from_ms(&self.ruler, find) {
                        self.held_since_ms = None;
                        return found.while_senders_owe(owed_ms, now);
                    }
                    progress = found;
                }
                Err(_) => is_out |= self.ruler.config.host.evaluators().await.is_err(),
            }
        }
        if is_out || asks_all && unsettled <= progress.settled_ms {
            self.held_since_ms = None;
        } else if asks_all && now - *self.held_since_ms.get_or_insert(now) > INPUT_TIMEOUT_MS {
            return Progress::COMPLETE;
        }
        progress
    }

    /// Nothing is recorded while writes fail, so the rule evaluates the recording rules that it reads.
    /// Returns the last time for which it has their samples.
    async fn work_out_inputs(
        &mut self,
        stand_in: Option<StandIn>,
        outage_ms: i64,
        now: i64,
    ) -> Option<i64> {
        let tenant = &self.shared.name.tenant;
        let mut stand_in = match stand_in {
            Some(stand_in) => stand_in,
            None => StandIn::begin(&self.ruler, tenant, &self.rule, outage_ms).await.ok()?,
        };
        if let Err(error) = stand_in.advance_to(self.time_at(now)).await {
            tracing::debug!(%error, %tenant, rule = self.rule.name, "an alert lacks its input");
        }
        self.stand_in.insert(stand_in).reached_ms()
    }

    /// Evaluates the newest time, and sends the alerts that fire. It gives `None` if nothing is to be
    /// settled on the strength of that.
    async fn preview(
        &mut self,
        unsettled: i64,
        time: i64,
        has_all_inputs: bool,
        is_final: bool,
    ) -> Result<Option<Vec<Outcome>>> {
        let id = self.member.id;
        let turns = self.turns.clone();
        let turn = turns.acquire().await;
        let started = Instant::now();
        let reading = self.ask(time, 1).await;
        let took = started.elapsed();
        drop(turn);
        let reading = match reading {
            Ok(reading) => reading,
            Err(error) => return self.fail(error, time).await.map(|()| None),
        };
        let outcomes = match &reading.found[0] {
            Found::All(outcomes) => outcomes,
            Found::TooMany(cause) => return self.clear(cause.clone(), time).await.map(|()| None),
        };
        self.shared.adopt(id, &self.rule, outcomes);
        let before = self.shared.state(id);
        if !has_all_inputs
            && before.is_changed_by(self.alerting, outcomes, time)
            && self.inputs(true).len() > self.inputs(false).len()
        {
            self.is_changing = true;
            return Ok(None);
        }
        if self.awaits_newer_input(outcomes, unsettled, time).await {
            return Ok(None);
        }
        let is_news = |found: (&[_], _)| before.is_news_to_previews(self.alerting, found, is_final);
        let Some(Found::All(outcomes)) = self.confirm(time, reading, is_news).await?.pop() else {
            unreachable!("a confirmation passes no limit that its reading has kept")
        };
        let firing = before.about_to_fire(self.alerting, &outcomes, time);
        let returns = self.returns(firing, unsettled, time).await?;
        let before = self.shared.state(id);
        let mut state = RuleState { seconds: took.as_secs_f32(), ..before.clone() };
        state.preview(self.alerting, &outcomes, time, &returns);
        if let Err(error) = self.shared.check_room(&before, &state) {
            return self.fail(error, time).await.map(|()| None);
        }
        counter!("treering_rule_evaluations_total").increment(1);
        histogram!("treering_rule_group_duration_seconds").record(took);
        self.shared.commit(id, state, time);
        // After a first overrun, which may have been an outage, this time is no longer the present.
        let is_slow = took.as_millis() as i64 > self.interval_ms();
        self.overruns = if is_slow { self.overruns.saturating_add(1) } else { 0 };
        Ok((self.overruns != 1).then_some(outcomes))
    }

    /// Keeps alerts from changing because an edit has withdrawn the recorded samples that they last read.
    /// Such a time is skipped.
    async fn awaits_newer_input(
        &mut self,
        outcomes: &[Outcome],
        unsettled: i64,
        time: i64,
    ) -> bool {
        let Some(last) = self.shared.last_reading(self.member.id) else { return false };
        if last.agrees_with(outcomes) || !self.inputs(true).has_recorded_series() {
            return false;
        }
        let turn = self.turns.acquire().await;
        let again = self.ask(last.time_ms, 1).await.map(|reading| reading.found);
        drop(turn);
        if !matches!(again.as_deref(), Ok([Found::All(found)]) if !last.agrees_with(found)) {
            return false;
        }
        // Samples are withdrawn only once an edit is stored, so a look after the queries finds it.
        let now = self.ruler.now_millis();
        _ = self.ruler.catalog.check_since(now, now).await;
        if self.inputs.0 != self.ruler.catalog.revision() {
            self.is_changing = true;
            return true;
        }
        let is_rewound = self.inputs(true).may_be_rewound(
            &self.ruler,
            &self.member,
            &self.rule,
            last.time_ms,
            time,
        );
        if is_rewound {
            self.skip(unsettled, time);
        }
        is_rewound
    }

    /// Looks for a lapse in the `for` of some alerts, at the times that are not settled. For each that
    /// had one, it gives the time from which its condition has held again.
    async fn returns(
        &self,
        alerts: Vec<&Labels>,
        unsettled: i64,
        time: i64,
    ) -> Result<HashMap<Labels, i64>> {
        let interval = self.interval_ms();
        let mut returns = HashMap::default();
        let mut next = unsettled.max(self.time_at(time - self.alerting.hold_ms));
        while next < time && !alerts.is_empty() && self.overruns <= 1 {
            let count = ((time - next) / interval).min(self.times_per_query());
            let lapses = |(outcomes, _): (&[Outcome], _)| !lapsed(&alerts, outcomes).is_empty();
            let all = match self.ask_and_confirm(next, count, lapses).await {
                Ok(all) => all,
                Err(error) if self.is_worth_retrying(&error).await => return Err(error),
                // As in Prometheus, a time that fails leaves `for` counting.
                Err(_) => break,
            };
            for found in all {
                next += interval;
                let Found::All(outcomes) = found else { continue };
                returns.extend(
                    lapsed(&alerts, &outcomes).into_iter().map(|labels| (labels.clone(), next)),
                );
            }
        }
        Ok(returns)
    }

    /// Settles times from `first` on, as many up to `last` as one query takes.
    async fn settle(
        &mut self,
        first: i64,
        last: i64,
        newest: Option<(i64, Vec<Outcome>)>,
    ) -> Result<()> {
        let id = self.member.id;
        let interval = self.interval_ms();
        // A rule that is too slow for its interval skips times, as in Prometheus.
        let start = if self.overruns > 1 { last } else { first };
        let most = self.times_per_query();
        let count = ((last - start) / interval + 1 - i64::from(newest.is_some())).min(most);
        let mut times = Vec::new();
        if count > 0 {
            let state = self.shared.state(id);
            let is_news = |found: (&[_], _)| state.is_news_to_settled(self.alerting, found);
            match self.ask_and_confirm(start, count, is_news).await {
                Ok(found) => times.extend((0..).map(|step| start + step * interval).zip(found)),
                Err(error) if self.is_worth_retrying(&error).await => return Err(error),
                // Times that fail must not keep alerts from ending.
                Err(_) => {
                    self.skip(first, (last - interval).max(first));
                    return Ok(());
                }
            }
        }
        let newest = newest.filter(|_| start + count * interval == last);
        times.extend(newest.map(|(time, outcomes)| (time, Found::All(outcomes))));

        for (_, found) in &times[..count as usize] {
            if let Found::All(outcomes) = found {
                self.shared.adopt(id, &self.rule, outcomes);
            }
        }
        let before = self.shared.state(id);
        let mut state = before.clone();
        let mut output = Output::new(&self.shared.name.tenant, &*self.ruler.config.sink);
        for (time, found) in times {
            let old = state.clone();
            match found {
                Found::All(outcomes) => state.settle(self.alerting, &outcomes, time),
                Found::TooMany(_) => state.settled_ms = Some(time),
            }
            self.add_samples(&mut output, &old, &state, time);
        }
        state.finish_settling(&before);
        let time = state.settled_ms.unwrap_or(last);
        if self.shared.check_room(&before, &state).is_err() {
            self.skip(first, time);
            return Ok(());
        }
        if let Some(refusal) = output.store(&*self.ruler.config.sink).await? {
            state.error = Some(refusal).filter(|_| state.settled_ms >= state.evaluated_ms);
        }
        counter!("treering_rule_group_times_missed_total")
            .increment(((start - first) / interval) as u64);
        self.is_changing = false;
        self.shared.commit(id, state, time);
        Ok(())
    }

    fn skip(&self, first: i64, last: i64) {
        let state = self.shared.state(self.member.id);
        let count = (last - first) / self.interval_ms() + 1;
        counter!("treering_rule_group_times_missed_total").increment(count as u64);
        self.shared.commit(self.member.id, RuleState { skipped_ms: Some(last), ..state }, last);
    }

    fn add_samples(&self, output: &mut Output, old: &RuleState, new: &RuleState, time: i64) {
        let millis = time - self.member.stored.group.query_offset_ms();
        for (labels, alert) in new.settled.iter() {
            alert
                .samples(labels)
                .iter()
                .for_each(|(series, value)| output.add(series, millis, *value));
        }
        for (labels, alert) in old.settled.iter() {
            let now = new.settled.get(labels);
            if now.is_none_or(|now| now.state() != alert.state()) {
                let given = Vec::from_iter(now.into_iter().flat_map(|now| now.samples(labels)));
                for (series, _) in alert.samples(labels) {
                    if given.iter().all(|sample| sample.0 != series)
                        && !self.shared.is_given(Some(self.member.id), labels, &series)
                    {
                        output.end(&series, millis);
                    }
                }
            }
        }
    }

    /// A rule that reads its own alerts must find each time's samples at the next.
    fn times_per_query(&self) -> i64 {
        let reads_itself = || {
            reads_alerts(&self.rule.expr)
                && Yield::of_alerts(&self.rule.name, &self.rule.outline)
                    .iter()
                    .any(self.rule.reads())
        };
        let is_alone = !self.unseen.is_empty() || self.rule.needs_instants() || reads_itself();
        if is_alone { 1 } else { TIMES_PER_QUERY }
    }

    fn question(&self, first: i64, count: i64) -> Question<'_> {
        let Self { ruler, member, rule, unseen, .. } = self;
        let times = Grid { start: first, step: self.interval_ms(), len: count as usize };
        Question { ruler, member, rule, unseen, times }
    }

    async fn ask(&self, first: i64, count: i64) -> Result<Reading> {
        let stored = || self.ruler.config.backend.clone();
        let backend = self.stand_in.as_ref().map_or_else(stored, StandIn::backend);
        self.question(first, count).ask(backend).await
    }

    async fn ask_and_confirm(
        &self,
        first: i64,
        count: i64,
        is_news: impl Fn((&[Outcome], i64)) -> bool,
    ) -> Result<Vec<Found>> {
        let turn = self.turns.acquire().await;
        let reading = self.ask(first, count).await?;
        drop(turn);
        self.confirm(first, reading, is_news).await
    }

    /// What a reading of the times from `first` on comes to. If it `is_news` at any of them, it must
    /// not rest on half a revision. An alert that cannot be checked is better than none, though.
    async fn confirm(
        &self,
        first: i64,
        reading: Reading,
        is_news: impl Fn((&[Outcome], i64)) -> bool,
    ) -> Result<Vec<Found>> {
        let question = self.question(first, reading.found.len() as i64);
        let has_news = |(found, time): (&Found, i64)| matches!(found, Found::All(outcomes) if is_news((outcomes, time)));
        if !reading.found.iter().zip(question.times.times()).any(has_news) {
            return Ok(reading.found);
        }
        let _turn = self.turns.acquire().await;
        match question.ask_again(&reading).await {
            Ok(Some(fresh)) => Ok(reading.corrected(fresh, &self.shared.state(self.member.id))),
            Ok(None) => Ok(reading.found),
            Err(error) if self.is_worth_retrying(&error).await => Err(error),
            Err(error) => {
                let tenant = &self.shared.name.tenant;
                tracing::debug!(%tenant, rule = self.rule.name, %error, "an alert changes unchecked");
                counter!("treering_rule_recheck_failures_total").increment(1);
                Ok(reading.found)
            }
        }
    }

    /// A failure of the whole cluster is no rule's error.
    async fn is_worth_retrying(&self, error: &Error) -> bool {
        error.is_transient() && self.failures + 1 < MAX_ATTEMPTS
            || (error.is_transient() || matches!(error, Error::Timeout(_)))
                && self.ruler.config.host.evaluators().await.is_err()
    }

    /// Shows an error, and leaves the alerts as they are. It fails if the time is to be tried again.
    async fn fail(&mut self, error: Error, time: i64) -> Result<()> {
        if self.is_worth_retrying(&error).await {
            return Err(error);
        }
        let mut state = self.shared.state(self.member.id);
        self.report(&state, &error.to_string());
        // As in Prometheus, a rule that is at fault sends nothing.
        state.is_silent = matches!(error, Error::Execution(_) | Error::Invalid(_));
        state.error = Some(error.to_string());
        state.failed_ms = Some(time).filter(|_| !error.is_transient());
        self.shared.commit(self.member.id, state, time);
        if error.is_transient() { Err(error) } else { Ok(()) }
    }

    /// As in Prometheus, a rule that is past its limit has no alerts, and sends nothing.
    async fn clear(&mut self, cause: String, time: i64) -> Result<()> {
        let before = self.shared.state(self.member.id);
        let mut output = Output::new(&self.shared.name.tenant, &*self.ruler.config.sink);
        self.report(&before, &cause);
        let done = Some(time);
        let state = RuleState {
            error: Some(cause),
            is_silent: true,
            evaluated_ms: done,
            settled_ms: done,
            ..RuleState::default()
        };
        self.add_samples(&mut output, &before, &state, time);
        output.store(&*self.ruler.config.sink).await?;
        self.shared.commit(self.member.id, state, time);
        Ok(())
    }

    fn report(&self, before: &RuleState, error: &str) {
        counter!("treering_rule_evaluations_total").increment(1);
        counter!("treering_rule_failures_total").increment(1);
        if before.error.is_none() {
            let tenant = &self.shared.name.tenant;
            let group = &self.member.stored.key.name;
            tracing::warn!(%tenant, group, error, "a rule has begun to fail");
        }
    }

    async fn back_off(&mut self) {
        counter!("treering_rule_group_waits_total").increment(1);
        if self.ruler.config.host.evaluators().await.is_err() {
            self.failures = 0;
            return sleep(Duration::from_millis(rand::random_range(500..1500))).await;
        }
        // The rule's next time does not wait for a past one that fails.
        let now = self.ruler.now_millis();
        let left_ms = self.time_at(now) + self.interval_ms() - now;
        let wait_ms = (SHORTEST_WAIT_MS << (2 * self.failures.min(4))) as f64;
        self.failures = self.failures.saturating_add(1);
        let wait_ms = (wait_ms * rand::random_range(0.5..1.5)) as i64;
        sleep(Duration::from_millis(wait_ms.min(left_ms).max(SHORTEST_WAIT_MS) as u64)).await;
    }
}

/// Those of some alerts whose condition does not hold.
fn lapsed<'a>(alerts: &[&'a Labels], outcomes: &[Outcome]) -> Vec<&'a Labels> {
    let held = HashSet::from_iter(outcomes.iter().map(|outcome| &outcome.labels));
    alerts.iter().copied().filter(|labels| !held.contains(labels)).collect()
}
