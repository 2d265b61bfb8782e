//! An alert's end at a past time is judged again before it is sent, since the alert may have come
//! back, even in records that have yet to be resent.

use std::sync::Arc;

use treering_core::{Labels, Result};
use treering_eval::Grid;

use super::{Evaluator, Patience};
use crate::{
    alert::{Alert, Alerts},
    outage::{SETTLE_MS, Trust},
    rule::{Found, Rule},
};

const ASKED_STEPS: i64 = 12;
/// More inputs than this that lack records hold back all of a rule's alerts.
const MAX_LAGGING: usize = 100;

impl Evaluator {
    /// Resolves the sent alerts that a rule no longer had at a past time.
    pub(super) async fn resolve_late(
        &self,
        (id, rule): (u64, &Arc<Rule>),
        alerts: &Alerts,
        time: i64,
    ) -> Result<()> {
        let mut ended = self.announcer.unfound_from(id, time);
        ended.retain(|labels, _| alerts.get(labels).and_then(Alert::state).is_none());
        let offset_ms = self.stored.group.query_offset_ms();
        self.keep_ended(&mut ended, (rule, offset_ms), time, time - SETTLE_MS).await?;
        self.announcer.resolve_ended(id, &ended, time);
        Ok(())
    }

    /// Keeps the alerts that a rule, with its `query_offset`, is known not to find from `time` to now.
    /// An input with no record since `live_since` counts as stopped.
    pub(super) async fn keep_ended(
        &self,
        alerts: &mut Alerts,
        (rule, offset_ms): (&Arc<Rule>, i64),
        time: i64,
        live_since: i64,
    ) -> Result<()> {
        if alerts.is_empty() {
            return Ok(());
        }
        // First, so that the records which this finds are there for the rule.
        match self.lagging_inputs(rule, live_since - offset_ms).await? {
            Some(inputs) => {
                alerts.retain(|labels, _| !inputs.iter().any(|own| rule.may_derive(labels, own)));
            }
            None => alerts.clear(),
        }
        if alerts.is_empty() {
            return Ok(());
        }
        let (step, rule) = (((self.ruler.now_millis() - time) / ASKED_STEPS).max(1), rule.clone());
        let times = Grid { start: time - offset_ms, step, len: ASKED_STEPS as usize + 1 };
        let found = self.retrying(Patience::Brief, move |ruler, query| {
            let rule = rule.clone();
            async move { rule.evaluate_steps(&ruler.config, &query, times).await }
        });
        let Ok(found) = found.await? else {
            alerts.clear();
            return Ok(());
        };
        for found in found {
            match found {
                Found::All(holding) => {
                    holding.iter().for_each(|own| _ = alerts.remove(&own.labels))
                }
                Found::TooMany(_) => alerts.clear(),
            }
        }
        Ok(())
    }

    /// While senders may still resend: a rule's series or streams that have a record from `since` on,
    /// and none after the last outage. `None` if any may lack records.
    async fn lagging_inputs(&self, rule: &Arc<Rule>, since: i64) -> Result<Option<Vec<Labels>>> {
        let now = self.ruler.now_millis();
        if self.trust_after(now, 0) != Trust::None {
            return Ok(Some(Vec::new()));
        }
        let Some((end, _)) = self.last_outage().filter(|_| !self.writes_are_failing()) else {
            return Ok(None);
        };
        let (rule, until) = (rule.clone(), now + 1);
        let lagging = self.retrying(Patience::Brief, move |ruler, query| {
            let rule = rule.clone();
            async move {
                let back = rule.live_inputs(&ruler.config, &query, end.min(now)..until).await?;
                let all = rule.live_inputs(&ruler.config, &query, since.min(now)..until).await?;
                Ok(Vec::from_iter(all.difference(&back).take(MAX_LAGGING + 1).cloned()))
            }
        });
        // Until quick senders have had their time, one may also bring back an input that had stopped.
        let most = if self.trust_after(now, i64::MAX) == Trust::None { 0 } else { MAX_LAGGING };
        Ok(lagging.await?.ok().filter(|inputs| inputs.len() <= most))
    }
}
