//! Leases that end before the map has learnt whether they were used.
//!
//! The map accepts a manifest from before their claims, so it lists them for the next owners.
//! During an upgrade it also lists the last owner, whose log alone shows up a manifest from a backup of 0.5.0.

use treering_map::{Holding, Lease, Map, Token, version::FINER_IDENTITY};

use super::Roster;

/// For each database. Holders that keep dying before they report must not bloat the map.
const MOST_ENDED: usize = 16;

/// Adds the unreported leases that `map` ends, and drops those that a later report has overtaken.
pub(super) fn list_ended_leases(map: &mut Map, base: &Map, roster: &Roster) {
    let mut ended = std::mem::take(&mut map.ended);
    for database in base.awake() {
        for lease in database.holding.leases().filter(|own| !map.grants(database.id, own.token)) {
            if map.version() >= FINER_IDENTITY && !map.is_unreported(database.id, lease.token) {
                continue;
            }
            let leases = ended.entry(database.id).or_default();
            leases.retain(|earlier| earlier.member != lease.member);
            leases.push(lease);
        }
    }
    ended.retain(|&id, leases| {
        let Some(holding) = map.holding(id) else { return false };
        let last = Some(Token::of_version(map.least_version(id)));
        let last = last.filter(|_| !matches!(holding, Holding::Dormant(_)));
        leases.retain(|lease| map.is_unreported(id, lease.token) || Some(lease.token) == last);
        // A standby that its owner has fenced out never served, so no promotion need look for its log.
        if let Some(owner) = map.holding(id).and_then(Holding::lease) {
            let fenced = roster.report(id, owner).and_then(|report| report.fenced);
            leases.retain(|&Lease { token, .. }| token < owner.token || Some(token) > fenced);
        }
        // The first may be what keeps the others from opening it, and the last may have done so.
        while leases.len() > MOST_ENDED {
            leases.remove(MOST_ENDED / 2);
        }
        !leases.is_empty()
    });
    map.ended = ended;
}
