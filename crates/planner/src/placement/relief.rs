//! Which writers leave clients' requests to the others.
//!
//! Any node can decode a request, but only an owner can store it. Shedding the first costs no loading,
//! spreads over all nodes and is undone at once, so it comes before any move. `journal/settled-placement.md`
//! has the reasons.

use std::{collections::BTreeMap, time::Duration};

use treering_map::{Map, MemberId, health::WELL_PER_ABSENT};

use super::{
    CALM, Streak,
    allocator::GAIN,
    machines::{Machines, is_bottleneck},
};
use crate::Roster;

/// About the share of its cores that relief frees. A member is relieved only if it has less than that to spare.
const FREED: f64 = 0.2;
/// A relieved member takes requests again at once if it would be about as well off as most, or else once it has had
/// more to spare than they for this long.
const RETURN_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Relief(BTreeMap<MemberId, Streak>);

impl Relief {
    /// Starts with the members that an earlier coordinator relieved.
    pub fn on(map: &Map) -> Self {
        let relieved = map.members.iter().filter(|(_, member)| member.is_relieved);
        Self(relieved.map(|(&id, _)| (id, Streak::default())).collect())
    }

    pub fn update(&mut self, map: &mut Map, roster: &Roster, machines: &Machines, now: Duration) {
        let usual = machines.usual_spare;
        let gateways = map.members.iter().filter(|(_, member)| member.roles.gateway);
        let well = gateways.clone().filter(|(_, member)| !member.leaving);
        let writers = well.clone().filter(|(_, member)| member.roles.writer);
        let mut needy = Vec::new();
        for (&id, _) in writers {
            let Some(machine) = machines.by_member.get(&id) else { continue };
            let mut streak = self.0.get(&id).copied();
            // Clients' requests would be late there, whatever its cores.
            let spare = if roster.health.is_late(id, now) { 0.0 } else { machine.spare.recent };
            let unaided_spare = spare - if streak.is_some() { FREED } else { 0.0 };
            let is_easy = spare > CALM.min(usual.recent * (1.0 + GAIN));
            streak.take_if(|streak| {
                unaided_spare >= usual.recent - FREED / 2.0
                    || streak.has_lasted(is_easy, RETURN_AFTER, now)
            });
            let is_short = unaided_spare < FREED && is_bottleneck(unaided_spare, usual.recent);
            if streak.is_some() || is_short && !self.0.contains_key(&id) {
                needy.push((id, streak, unaided_spare));
            }
        }
        needy.sort_by(|(.., a), (.., b)| a.total_cmp(b));
        let cordoned = gateways.filter(|(_, member)| member.cordon.is_some()).count();
        let places = (well.count() + cordoned) / (WELL_PER_ABSENT + 1);
        needy.truncate(places.saturating_sub(cordoned));

        let chosen = needy.into_iter().map(|(id, streak, _)| (id, streak.unwrap_or_default()));
        let before = std::mem::replace(&mut self.0, chosen.collect());
        for (id, member) in &mut map.members {
            member.is_relieved = self.0.contains_key(id);
            let address = &member.address;
            if member.is_relieved && !before.contains_key(id) {
                let spare = machines.by_member[id].spare.recent;
                let usual = usual.recent;
                tracing::info!(address, spare, usual, "a writer is relieved of clients' requests");
            } else if !member.is_relieved && before.contains_key(id) {
                tracing::info!(address, "a writer's relief has ended");
            }
        }
    }
}
