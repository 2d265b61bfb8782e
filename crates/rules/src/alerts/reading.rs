//! Asks what an alerting rule gives, and makes sure of an answer that would change an alert.

use std::{sync::Arc, time::Duration};

use foldhash::HashSet;
use metrics::counter;
use tokio::time::timeout;
use treering_core::{Error, Query, Result};
use treering_engine::Backend;
use treering_eval::Grid;

use super::{family::Member, state::RuleState};
use crate::{
    Ruler,
    catalog::Stored,
    lines::LATENESS_MS,
    recorder::{Noting, recheck},
    rule::{Found, Outcome, Rule},
    settings::DatedTimes,
    unseen::{Hiding, Unseen},
};

/// All that a query of one rule goes by.
pub struct Question<'a> {
    pub ruler: &'a Arc<Ruler>,
    pub member: &'a Member,
    pub rule: &'a Arc<Rule>,
    pub unseen: &'a Arc<[Unseen]>,
    /// When the times are due.
    pub times: Grid,
}

pub struct Reading {
    /// At each time.
    pub found: Vec<Found>,
    /// The first millisecond of any sample that was read.
    first_sample_ms: Option<i64>,
}

impl Question<'_> {
    pub async fn ask(&self, backend: Arc<dyn Backend>) -> Result<Reading> {
        let Stored { key, author, group, .. } = &*self.member.stored;
        self.rule.check_right(&self.ruler.config, author.as_deref(), &key.tenant)?;
        let offset_ms = group.query_offset_ms();
        let times = Grid { start: self.times.start - offset_ms, ..self.times };
        let rule = self.rule.clone();
        let hiding = Hiding { backend, unseen: self.unseen.clone(), from_ms: times.start };
        let evaluate = move |ruler: Arc<Ruler>, query: Query| async move {
            let config = &ruler.config;
            let backend = Noting::new(Arc::new(hiding));
            let dated = DatedTimes::new(config, (&rule, query.tenant()), times, offset_ms).await?;
            let found = dated.evaluate(&rule, config, &backend, &query).await?;
            Ok(Reading { found, first_sample_ms: backend.first_sample_ms(&query, times) })
        };
        self.ruler.query(&key.tenant, evaluate).await
    }

    /// Asks again with the recorded samples that the rules give now, since the `stored` ones may be in
    /// the middle of a revision. It gives `None` if they are not, and fails before the rule is behind.
    pub async fn ask_again(&self, stored: &Reading) -> Result<Option<Reading>> {
        let Some(from_ms) = stored.first_sample_ms else { return Ok(None) };
        let reader = (&**self.rule, &self.member.stored.key.tenant);
        let ask = async {
            match recheck(self.ruler, reader, from_ms, self.times.end()).await? {
                Some(worked_out) => {
                    counter!("treering_rule_rechecks_total").increment(1);
                    self.ask(worked_out.backend()).await.map(Some)
                }
                None => Ok(None),
            }
        };
        let too_slow = |_| Error::Timeout("its recording rules take too long".into());
        timeout(Duration::from_millis(LATENESS_MS as u64), ask).await.map_err(too_slow)?
    }
}

impl Reading {
    /// Goes by a `fresh` reading, but begins an alert, or ends one that fires, only if both do.
    /// A request that arrives between the queries of two rules can mislead either of them.
    pub fn corrected(self, fresh: Self, state: &RuleState) -> Vec<Found> {
        let correct = |pair| match pair {
            (Found::All(stored), Found::All(fresh)) => Found::All(agreed(stored, fresh, state)),
            (stored, _) => stored,
        };
        self.found.into_iter().zip(fresh.found).map(correct).collect()
    }
}

fn agreed(mut stored: Vec<Outcome>, mut fresh: Vec<Outcome>, state: &RuleState) -> Vec<Outcome> {
    let in_stored = HashSet::from_iter(stored.iter().map(|outcome| &outcome.labels));
    fresh
        .retain(|Outcome { labels, .. }| in_stored.contains(labels) || state.get(labels).is_some());
    let in_fresh = HashSet::from_iter(fresh.iter().map(|outcome| &outcome.labels));
    stored.retain(|Outcome { labels, .. }| {
        !in_fresh.contains(labels)
            && state.get(labels).is_some_and(|alert| alert.fired_at.is_some())
    });
    fresh.append(&mut stored);
    fresh
}
