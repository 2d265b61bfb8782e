//! Finds the state of a rule that has changed its place, in its group or to another.

use std::sync::Arc;

use foldhash::HashMap;
use treering_core::{Error, Result};

use super::{Evaluator, Patience, heirs::MAX_MOVE_MS, unstored::stray_id};
use crate::{
    alert::Alerts,
    checkpoint::{Checkpoint, RuleState},
    outage::SETTLE_MS,
    swap_entries,
};

impl Evaluator {
    /// Rules of one name and labels get their ids by their order. If that has changed, each takes
    /// the state that its own expression gave.
    pub(super) fn follow_twins(&mut self) {
        let group = &self.stored.group;
        let definitions = group.rules.iter().map(|rule| group.fingerprint(rule));
        let wanted = Vec::from_iter(self.rules.iter().map(|rule| rule.0).zip(definitions));
        let by_id = HashMap::from_iter(wanted.iter().copied());
        let held = self.state.rules.iter().filter(|(id, own)| **id != stray_id(own.name()));
        let held = held.filter_map(|(&id, own)| Some((own.definition?, id)));
        let mut misplaced = HashMap::from_iter(held.filter(|(own, id)| by_id.get(id) != Some(own)));
        for (id, definition) in wanted {
            let displaced = self.state.rules.get(&id).and_then(|own| own.definition);
            if displaced != Some(definition)
                && let Some(from) = misplaced.remove(&definition)
            {
                swap_entries(&mut self.state.rules, [from, id]);
                self.announcer.swap([from, id]);
                if let Some((_, previewed)) = &mut self.preview {
                    swap_entries(previewed, [from, id]);
                }
                misplaced.extend(displaced.map(|own| (own, from)));
            }
        }
        for (id, state) in &mut self.state.rules {
            state.definition = by_id.get(id).copied().or(state.definition);
        }
    }

    /// The alerts that a rule had in the groups that lost it about when this group gained it.
    /// Those of another `definition` may be a namesake's, which still gives them.
    pub(super) async fn former_alerts(&self, id: u64, definition: Option<u64>) -> Result<Alerts> {
        let own = &self.stored;
        let donors = Arc::new(self.ruler.catalog.with_deleted(|other| {
            other.key.tenant == own.key.tenant
                && other.changed_ms != other.created_ms
                && (other.changed_ms - own.changed_ms).abs() <= MAX_MOVE_MS
                && !other.group.rule_ids().contains(&id)
        }));
        let Some(changed) = donors.iter().map(|donor| donor.changed_ms).min() else {
            return Ok(Alerts::new());
        };
        let answer = self.retrying(Patience::Brief, move |ruler, query| {
            let donors = donors.clone();
            async move {
                let (backend, groups) =
                    (&*ruler.config.backend, Vec::from_iter(donors.iter().map(Arc::as_ref)));
                let found = Checkpoint::current(backend, &query, &groups, changed).await?;
                let (mut alerts, mut is_old) = (Alerts::new(), false);
                for (donor, state) in groups.iter().zip(found) {
                    let Some(mut state) = state else { continue };
                    let same = |rule: &RuleState| rule.definition == definition && !rule.is_silent;
                    if let Some((&id, _)) = state.rules.iter().find(|rule| same(rule.1)) {
                        state.read_overflow(backend, &query, donor).await?;
                        alerts.extend(Alerts::clone(&state.rules[&id].alerts));
                        is_old |= state.time_ms < Some(ruler.started_ms);
                    }
                }
                Ok((alerts, is_old))
            }
        });
        let (alerts, is_old) = answer.await?.unwrap_or_default();
        // A group that began after a restart knows of no outage, and would end them at once.
        if is_old && self.ruler.now_millis() < self.ruler.started_ms + SETTLE_MS {
            return Err(Error::Unavailable(
                "senders may still be catching up after a start".into(),
            ));
        }
        Ok(alerts)
    }
}
