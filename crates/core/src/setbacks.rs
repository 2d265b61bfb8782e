//! The spells in which the cluster has turned away a tenant's writes, whose senders are then late.
//!
//! A sender that gets a 503 keeps its records, and all that it makes meanwhile. So nothing from the
//! start of a spell on is complete until that spell is over. Gateways note them, and tell the queriers.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Signal, Tenant, throttle::Flow};

/// The OpenTelemetry Collector tries again after about so long at first.
const FIRST_BACK_OFF_MS: i64 = 5000;
/// It tries again within 45 s, and Prometheus within 5 s.
const LONGEST_WAIT_MS: i64 = 60_000;

/// For how long writes must work before senders have resent, once they have failed for so long.
pub fn wait_after_ms(failed_ms: i64) -> i64 {
    (2 * failed_ms).min(LONGEST_WAIT_MS)
}

/// Refusals that follow each other so soon that they may be one sender's attempts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spell {
    pub first_ms: i64,
    pub last_ms: i64,
}

impl Spell {
    /// When its senders have had their chance.
    pub fn end_ms(self) -> i64 {
        self.last_ms + wait_after_ms(self.last_ms - self.first_ms + FIRST_BACK_OFF_MS)
    }

    fn hull(self, other: Self) -> Self {
        Self {
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
        }
    }

    /// Both as one, or else the later one.
    fn join(self, other: Self) -> Self {
        let [earlier, later] =
            if self.first_ms <= other.first_ms { [self, other] } else { [other, self] };
        if later.first_ms < earlier.end_ms() { earlier.hull(later) } else { later }
    }
}

pub fn flow(tenant: &Tenant, signal: Signal) -> Flow {
    (tenant.seed(), signal)
}

/// Stands for the senders whose credentials could not be checked. They may have any tenant and signal.
pub const UNIDENTIFIED: Flow = (u64::MAX, Signal::Metrics);

#[derive(Clone, Copy)]
struct Noted {
    spell: Spell,
    /// Whether this node has turned a write away in it.
    is_witnessed: bool,
}

/// What one node knows of each flow's last spell. Clones share it.
#[derive(Clone, Default)]
pub struct Setbacks(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    by_flow: BTreeMap<Flow, Noted>,
    /// A spell of which it is not known whose it is.
    inherited: Option<Spell>,
}

impl Setbacks {
    /// This node has turned away a write, which had waited through the `spell`.
    pub fn note_refusal(&self, flow: Flow, spell: Spell) {
        self.add(flow, Noted { spell, is_witnessed: true });
    }

    /// Another node has [`Self::witnessed`] these.
    pub fn hear(&self, spells: Vec<(Flow, Spell)>) {
        for (flow, spell) in spells {
            self.add(flow, Noted { spell, is_witnessed: false });
        }
    }

    /// Takes [`Self::of_all_flows`] from before this node started. It holds for every flow, and goes
    /// on for those that are refused again before it is over.
    pub fn inherit(&self, spell: Spell) {
        let Known { by_flow, inherited } = &mut *self.0.lock();
        *inherited = Some(inherited.map_or(spell, |earlier| earlier.join(spell)));
        by_flow.values_mut().for_each(|noted| noted.spell = noted.spell.join(spell));
    }

    fn add(&self, flow: Flow, new: Noted) {
        let Known { by_flow, inherited } = &mut *self.0.lock();
        let noted = by_flow.entry(flow).or_insert(new);
        noted.spell = inherited.iter().copied().fold(noted.spell.join(new.spell), Spell::join);
        noted.is_witnessed |= new.is_witnessed;
    }

    /// Forgets the spells that are over, and gives those of the rest in which this node had a part.
    pub fn witnessed(&self, now_ms: i64) -> Vec<(Flow, Spell)> {
        let all = &mut self.0.lock().by_flow;
        all.retain(|_, noted| now_ms < noted.spell.end_ms());
        let witnessed = all.iter().filter(|(_, noted)| noted.is_witnessed);
        witnessed.map(|(&flow, noted)| (flow, noted.spell)).collect()
    }

    /// The time from which senders of some flows may still owe records.
    pub fn owed_from_ms(&self, flows: &[Flow], now_ms: i64) -> Option<i64> {
        let Known { by_flow, inherited } = &*self.0.lock();
        let spell_of = |flow| by_flow.get(flow).map(|noted| noted.spell).or(*inherited);
        let of_anyone = by_flow.get(&UNIDENTIFIED).filter(|_| !flows.is_empty());
        let spells = flows.iter().filter_map(spell_of).chain(of_anyone.map(|noted| noted.spell));
        spells.filter(|spell| now_ms < spell.end_ms()).map(|spell| spell.first_ms).min()
    }

    /// A spell that covers all that are not over.
    pub fn of_all_flows(&self, now_ms: i64) -> Option<Spell> {
        let Known { by_flow, inherited } = &*self.0.lock();
        let spells = by_flow.values().map(|noted| noted.spell).chain(*inherited);
        spells.filter(|spell| now_ms < spell.end_ms()).reduce(Spell::hull)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOGS: Flow = (1, Signal::Logs);

    fn at(second: i64) -> Spell {
        Spell { first_ms: 1000 * second, last_ms: 1000 * second }
    }

    #[test]
    fn a_sender_that_backs_off_through_several_gateways_makes_one_spell() {
        let gateways = [Setbacks::default(), Setbacks::default()];
        let querier = Setbacks::default();
        for (attempt, second) in [100, 107, 118, 135, 160, 198, 243].into_iter().enumerate() {
            gateways[attempt % 2].note_refusal(LOGS, at(second));
            querier.hear(gateways[attempt % 2].witnessed(1000 * second));
        }
        assert_eq!(querier.owed_from_ms(&[LOGS], 302_000), Some(100_000));
        assert_eq!(querier.owed_from_ms(&[LOGS], 303_000), None);
        assert_eq!(querier.owed_from_ms(&[(1, Signal::Metrics), (2, Signal::Logs)], 250_000), None);
        assert_eq!(querier.witnessed(250_000), []);
    }

    #[test]
    fn a_sender_that_cannot_be_identified_may_owe_any_flow() {
        let [gateway, querier] = [Setbacks::default(), Setbacks::default()];
        gateway.note_refusal(UNIDENTIFIED, at(100));
        querier.hear(gateway.witnessed(100_000));
        assert_eq!(querier.owed_from_ms(&[LOGS], 105_000), Some(100_000));
        assert_eq!(querier.owed_from_ms(&[LOGS], 110_000), None);
    }

    #[test]
    fn refusals_that_lie_apart_hold_only_their_own_times() {
        let setbacks = Setbacks::default();
        for second in [100, 115, 100] {
            setbacks.note_refusal(LOGS, at(second));
        }
        assert_eq!(setbacks.witnessed(124_000), [(LOGS, at(115))]);
        assert_eq!(setbacks.witnessed(125_000), []);
    }
}
