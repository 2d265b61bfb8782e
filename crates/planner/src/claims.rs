//! Leases that end before the map has learnt whether they were used.
//!
//! The map accepts a manifest from before their claims, so it lists them for the next owners.

use treering_map::Map;

/// For each database. Holders that keep dying before they report must not bloat the map.
const MOST_ENDED: usize = 16;

/// Adds the unreported leases that `map` ends, and drops those that a later report has overtaken.
pub(super) fn list_ended_leases(map: &mut Map, base: &Map) {
    let mut ended = std::mem::take(&mut map.ended);
    for database in base.databases() {
        for lease in database.holding.leases().filter(|own| !map.grants(database.id, own.token)) {
            let leases = ended.entry(database.id).or_default();
            leases.retain(|earlier| earlier.member != lease.member);
            leases.push(lease);
        }
    }
    ended.retain(|&id, leases| {
        leases.retain(|lease| map.holding(id).is_some() && map.is_unreported(id, lease.token));
        // The first may be what keeps the others from opening it, and the last may have done so.
        while leases.len() > MOST_ENDED {
            leases.remove(MOST_ENDED / 2);
        }
        !leases.is_empty()
    });
    map.ended = ended;
}
