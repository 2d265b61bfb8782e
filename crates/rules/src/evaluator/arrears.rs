//! Records the times that a group skipped or was refused, once it has time to spare.
//!
//! The present goes first, since alerts need it. A stretch is evaluated from the time before it to
//! the time after it, so that its series end where they should. Samples that are there already stay.

use std::collections::BTreeMap;

use treering_core::{Error, Result};

use super::{Evaluator, Patience};
use crate::{
    checkpoint::{OUTAGE_TOLERANCE_MS, RuleState},
    outage::Trust,
    rule::Found,
};

/// A group that is never on time must not owe for ever.
const MAX_OWED_TIMES: i64 = 120;
const RETRY_AFTER_MS: i64 = 10_000;

type States = BTreeMap<u64, RuleState>;

#[derive(Default)]
pub struct Arrears {
    /// The time that this node last made up, and its rules' series.
    last: Option<(i64, States)>,
    retry_at: i64,
    /// Whether that waits for damage to be cured. The sound rules then go ahead.
    is_damaged: bool,
    /// How far they have got.
    ahead: Option<(i64, States)>,
}

#[derive(PartialEq)]
enum Attempt {
    Stored,
    MetDamage,
    Refused,
}

impl Evaluator {
    /// Notes that the times between these two are lacking.
    pub fn owe(&mut self, before: i64, after: i64) {
        if self.compiled().any(|(_, rule)| rule.alerting.is_none()) {
            let old = self.state.owed_ms.take().unwrap_or(before..after);
            self.state.owed_ms = Some(old.start.min(before)..old.end.max(after + 1));
        }
    }

    /// Evaluates the recording rules at the oldest time that is owed. Returns false if none can be.
    pub async fn make_up(&mut self) -> Result<bool> {
        let Some(owed) = self.state.owed_ms.clone() else { return Ok(false) };
        let (interval, now) = (self.stored.group.interval_ms(), self.ruler.now_millis());
        let (first, states) = match &self.arrears.last {
            Some((time, states)) if *time == owed.start => (time + interval, states.clone()),
            _ => (owed.start, BTreeMap::new()),
        };
        let oldest =
            (now - OUTAGE_TOLERANCE_MS - MAX_OWED_TIMES * interval).max(self.stored.revived_ms);
        let time = self.time_at(first.max(oldest) + interval - 1);
        if time >= owed.end || self.stored.is_deleted {
            (self.state.owed_ms, self.arrears) = Default::default();
            return Ok(false);
        }
        let is_ahead = now < self.arrears.retry_at;
        let (time, mut states) = match &self.arrears.ahead {
            Some((done, states)) if is_ahead && *done >= time => (done + interval, states.clone()),
            _ => (time, states),
        };
        if Some(time) > self.state.time_ms
            || is_ahead && (!self.arrears.is_damaged || time >= owed.end)
            || self.trust(time) != Trust::Full
        {
            return Ok(false);
        }
        match self.record_past(time, &mut states).await? {
            Attempt::Stored | Attempt::MetDamage if is_ahead => {
                self.arrears.ahead = Some((time, states));
            }
            Attempt::Stored => {
                (self.state.owed_ms, self.arrears.last) =
                    (Some(time..owed.end), Some((time, states)));
            }
            attempt => {
                self.arrears.is_damaged = attempt == Attempt::MetDamage;
                self.arrears.retry_at = self.ruler.now_millis() + RETRY_AFTER_MS;
            }
        }
        Ok(true)
    }

    pub(super) fn added_ms(&self, id: u64) -> Option<i64> {
        match self.state.rules.get(&id) {
            Some(state) => state.added_ms,
            None => self.state.time_ms.map(|_| self.stored.changed_ms),
        }
    }

    async fn record_past(&self, time: i64, states: &mut States) -> Result<Attempt> {
        let mut pass = self.pass(time, false);
        for (place, (id, rule)) in self.rules.iter().enumerate() {
            let Some(rule) = rule.as_ref().ok().filter(|own| own.alerting.is_none()) else {
                continue;
            };
            if Some(time) < self.added_ms(*id) || self.stored.recorded_otherwise(&rule.name, time) {
                continue;
            }
            self.store_inputs(&mut pass, rule, place).await?;
            match self.ask(rule, time, Patience::Brief).await? {
                Ok(Found::All(all)) => {
                    self.record(&mut pass, *id, rule, all, states.entry(*id).or_default()).await?;
                }
                Err(error) if error.is_transient() => return Ok(Attempt::Refused),
                Err(Error::Corrupt(_)) => pass.output.met_damage = true,
                Ok(Found::TooMany(_)) | Err(_) => {}
            }
        }
        self.store(&mut pass.output, self.rules.len()).await?;
        Ok(if pass.output.met_damage { Attempt::MetDamage } else { Attempt::Stored })
    }
}
