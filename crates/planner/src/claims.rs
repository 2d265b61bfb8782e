//! Leases that end before the map has learnt whether they were used.
//!
//! The map accepts a manifest from before their claims, so it lists them for the next owners.

use treering_map::{Holding, Lease, Map, MemberId};

use super::Roster;

/// For each database. Holders that keep dying before they report must not bloat the map.
const MOST_ENDED: usize = 16;

/// Adds the unreported leases that `map` ends, and drops those that a later report has overtaken.
pub(super) fn list_ended_leases(map: &mut Map, base: &Map, roster: &Roster) {
    let mut ended = std::mem::take(&mut map.ended);
    for database in base.awake() {
        for lease in database.holding.leases().filter(|lease| !map.grants(database.id, lease.token))
        {
            if !map.is_unreported(database.id, lease.token) {
                continue;
            }
            let leases = ended.entry(database.id).or_default();
            leases.retain(|earlier| earlier.member != lease.member);
            leases.push(lease);
        }
    }
    ended.retain(|&id, leases| {
        leases.retain(|lease| map.holding(id).is_some() && map.is_unreported(id, lease.token));
        // A standby that its owner has fenced out never served, so no promotion need look for its log.
        if let Some(owner) = map.holding(id).and_then(Holding::lease) {
            let fenced = roster.report(id, owner).and_then(|report| report.fenced);
            leases.retain(|&Lease { member, token }| {
                token < owner.token || Some(token) > fenced || member == MemberId::UNLISTED
            });
        }
        shorten(leases);
        !leases.is_empty()
    });
    map.ended = ended;
    let mut open = std::mem::take(&mut map.open_at_upgrade);
    open.retain(|&id, open| map.holding(id).is_some() && map.is_unreported(id, open.upgrade));
    map.open_at_upgrade = open;
}

/// Puts one mark in place of a list that is too long, for which the next owner looks into every log.
fn shorten(leases: &mut Vec<Lease>) {
    if leases.len() > MOST_ENDED {
        let token = leases.iter().map(|lease| lease.token).max().expect("there are some");
        *leases = vec![Lease { member: MemberId::UNLISTED, token }];
    }
}
