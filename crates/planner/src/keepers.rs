//! Who tidies each dormant database that still has files to compact or delete.

use treering_core::{DatabaseId, Timestamp};
use treering_map::{Dormant, Holding, Lease, Map, MemberId, Token, message::Progress};

use crate::Roster;

/// Takes in the keepers' reports, and finds a keeper for each untidy database that lacks one.
pub(super) fn update(map: &mut Map, roster: &Roster) {
    for (id, dormant) in Vec::from_iter(map.untidy()) {
        let keeper = dormant.keeper.filter(|lease| stays(map, lease.member));
        let report = keeper.and_then(|lease| roster.report(id, lease));
        let next = match report.map(|report| report.progress) {
            Some(Progress::Released(later)) => {
                Dormant { keeper: keeper.filter(|_| later.is_untidy), ..later }
            }
            // It asks to be woken, since only an owner can mend what is amiss.
            Some(Progress::Failed) => {
                Dormant { expires: Some(Timestamp::MIN), is_untidy: false, keeper: None, ..dormant }
            }
            _ => Dormant { keeper: keeper.or_else(|| appoint(map, id)), ..dormant },
        };
        map.set_holding(id, Holding::Dormant(next));
    }
}

fn stays(map: &Map, member: MemberId) -> bool {
    map.members.get(&member).is_some_and(|member| !member.leaving)
}

/// The owner of the database's line has its files in its cache, and runs the queries that read the new ones.
fn appoint(map: &Map, id: DatabaseId) -> Option<Lease> {
    let member = map.holding(map.line_of(id))?.owner().filter(|&owner| stays(map, owner))?;
    Some(Lease { member, token: Token(map.generation) })
}
