//! Who owns which database: promotions, dismissals, releases and wake-ups.

use std::time::Duration;

use treering_core::{DatabaseId, Timestamp, nanos};
use treering_map::{
    Cordon, Dormant, Holding, Lease, Map, MemberId, Placement, Token, message::Progress,
};

use super::{roster::Roster, wakes::Room};

/// A dormant database is woken for retention when this share of the retention has passed since
/// its first file expired, so that it is not woken for every file.
const EXPIRY_SLACK_SHARE: u32 = 30;

/// Brings every holding up to date. `map` already has its new generation and members.
pub(super) fn update(map: &mut Map, roster: &mut Roster, now: Duration) {
    let mut sleepers = std::mem::take(&mut roster.sleepers);
    sleepers.update(map, roster, now);
    roster.sleepers = sleepers;
    roster.sleepers.light = Room::new(map, roster).light;
    settle_all(map, roster);
}

/// Gives the databases that no staying writer has taken to those that offer to flush them as they leave.
pub(super) fn accept_offers(map: &mut Map, roster: &Roster) {
    let token = Token(map.generation);
    for (&member, peer) in &roster.peers {
        // A cordon would end the lease with the next map.
        if map.members.get(&member).is_none_or(|member| member.cordon.is_some()) {
            continue;
        }
        for &id in &peer.last.offers {
            if map.holding(id) == Some(Holding::Vacant) {
                map.set_holding(id, Holding::owned(Lease { member, token }));
            }
        }
    }
}

/// The databases that can hold records from before `floor`. One that was never opened holds none.
pub(super) fn straddling(map: &Map, floor: Timestamp) -> impl Iterator<Item = DatabaseId> {
    let older = map.databases().take_while(move |database| database.bounds.time.start < floor);
    let opened = older.filter(|database| database.holding.has_been_opened());
    opened.map(|database| database.id)
}

/// Has every database that reaches below `floor` opened anew, when the floor has jumped to or from it.
///
/// After a rise, an opening deletes what lies below. After a fall, it fences out a deletion that is
/// still on its way, and clears what tables remember of deleted records, whose resends they would
/// take for repeats. So under one token the floor never falls.
pub(super) fn renew_tokens(map: &mut Map, floor: Timestamp) {
    let token = Token(map.generation);
    let older = map.epochs.iter_mut().take_while(|epoch| epoch.start < floor);
    for holding in older.filter(|epoch| !epoch.is_archived()).flat_map(|epoch| &mut epoch.holdings)
    {
        if let Holding::Owned { lease, .. } = *holding {
            *holding = Holding::owned(Lease { token, ..lease });
        }
    }
}

/// Keeps only the replicas that are members, of databases that other members hold.
pub(super) fn prune_replicas(map: &mut Map) {
    let mut replicas = std::mem::take(&mut map.replicas);
    replicas.retain(|&id, members| {
        let Some(holding @ Holding::Owned { .. }) = map.holding(id) else { return false };
        let holds = |member| holding.leases().any(|lease| lease.member == member);
        members.retain(|&member| map.members.contains_key(&member) && !holds(member));
        !members.is_empty()
    });
    map.replicas = replicas;
}

/// Whether a database may be given a standby: its owner has opened it, and does not want to close it.
pub fn may_follow(map: &Map, roster: &Roster, database: &Placement) -> bool {
    database.holding.lease().is_some_and(|lease| {
        progress(map, roster, database.id, lease) == Progress::Serving
            && roster.report(database.id, lease).is_some_and(|report| !report.is_idle)
    })
}

fn settle_all(map: &mut Map, roster: &Roster) {
    let expired_below = map.floor.plus_nanos(-nanos(map.retention / EXPIRY_SLACK_SHARE));
    let mut wanted = Vec::new();
    for index in 0..map.epochs.len() {
        if stays_archived(map, roster, index, expired_below) {
            continue;
        }
        let time = map.epoch_time(index);
        let is_live =
            time.end > map.time && roster.unbacked_from.is_none_or(|from| time.start < from);
        let epoch = &mut map.epochs[index];
        if time.start > map.time && matches!(epoch.holdings[0], Holding::Dormant(_)) {
            // A database that has no owner yet can take no seeds.
            epoch.announced = epoch.announced.max(map.time);
        }
        for range in 0..map.epochs[index].holdings.len() {
            let database = map.placement(index, range);
            let reports =
                database.holding.leases().filter_map(|lease| roster.report(database.id, lease));
            let found = roster.found_backups.get(&database.id).copied();
            let noted = &mut map.epochs[index].woken_from[range];
            let backups = reports.map(|report| report.backup).chain(found);
            let later = backups.filter(|backup| backup.follows(*noted));
            *noted = later.map(|backup| backup.version).max().unwrap_or(*noted);
            let has_erased = map.policy.is_due(&database);
            // Records go first, since retention can wait.
            let is_wanted = |dormant: Dormant| match roster.requests.wake.is_empty() {
                true => {
                    has_erased || dormant.expires.is_some_and(|expires| expires <= expired_below)
                }
                false => roster.requests.wake.contains(&database.id),
            };
            settle(map, roster, database);
            let Holding::Dormant(dormant) = map.epochs[index].holdings[range] else { continue };
            let asked_since = roster.sleepers.asked_since(database.id);
            if is_live
                || roster.requests.cut.contains(&database.id)
                || is_wanted(dormant) && time.end > map.time
            {
                wake(map, index, range, dormant);
            } else if time.end <= map.time && (is_wanted(dormant) || asked_since.is_some()) {
                wanted.push((asked_since.unwrap_or(Duration::MAX), index, range, dormant));
            }
        }
    }
    // The longest waiting has the first claim to any room.
    wanted.sort_by_key(|&(since, ..)| since);
    let mut room = Room::new(map, roster);
    for (_, index, range, dormant) in wanted {
        if room.take(map, index, map.placement(index, range).id) {
            wake(map, index, range, dormant);
        }
    }
}

/// Whether an epoch is archived, and nothing could wake any of its databases now.
fn stays_archived(map: &Map, roster: &Roster, index: usize, expired_below: Timestamp) -> bool {
    let epoch = &map.epochs[index];
    let Some(summary) = &epoch.summary else { return false };
    // Its databases have the same times, and are equally far with erasures.
    let opened = || map.databases_of(index).find(|database| database.holding.has_been_opened());
    summary.expires.is_none_or(|expires| expires > expired_below)
        && !roster.sleepers.is_asked_for(epoch.id)
        && roster.requests.cut.is_empty()
        && (map.policy.id.version == 0
            || !opened().is_some_and(|database| map.policy.is_due(&database)))
}

fn wake(map: &mut Map, index: usize, range: usize, dormant: Dormant) {
    let epoch = &mut map.epochs[index];
    epoch.holdings[range] = Holding::Vacant;
    epoch.woken_from[range] = dormant.manifest_version;
}

/// Whether standbys have loaded all that `owner` serves. A promotion of one seals the log of all.
pub(super) fn can_be_replaced(map: &Map, roster: &Roster, owner: MemberId) -> bool {
    map.awake().filter(|database| database.holding.owner() == Some(owner)).all(|database| {
        let report = |lease: Option<Lease>| roster.report(database.id, lease?);
        let is_served = report(database.holding.lease())
            .is_some_and(|report| report.progress == Progress::Serving && !report.is_idle);
        let standby = report(database.holding.standby()).map(|report| report.progress);
        !is_served || !matches!(standby, None | Some(Progress::Opening | Progress::Failed))
    })
}

pub(super) fn progress(map: &Map, roster: &Roster, id: DatabaseId, lease: Lease) -> Progress {
    let is_relieved = || {
        let standby = map.holding(id).and_then(Holding::standby);
        let report = standby.and_then(|standby| roster.report(id, standby));
        standby == Some(lease)
            || report.is_some_and(|report| report.progress != Progress::Opening)
                && can_be_replaced(map, roster, lease.member)
    };
    let is_out = |cordon| cordon != Cordon::Slow || is_relieved();
    if map.members.get(&lease.member).is_none_or(|member| member.cordon.is_some_and(is_out)) {
        return Progress::Failed;
    }
    match roster.report(id, lease) {
        Some(report) if report.is_loading && roster.health.is_barred(lease.member) => {
            Progress::Failed
        }
        report => report.map_or(Progress::Opening, |report| report.progress),
    }
}

/// Changes a holding by what its members report.
fn settle(map: &mut Map, roster: &Roster, Placement { id, holding, .. }: Placement) {
    use Progress::{Failed, Following, HandedOver, Opening, Promoting, Released, Serving};
    let Some(lease) = holding.lease() else { return };
    let report = roster.report(id, lease);
    let standby = holding.standby().map(|standby| progress(map, roster, id, standby));
    match (progress(map, roster, id, lease), standby) {
        // A dismissed standby may have served, unless the owner has shown that it did not.
        (Released(dormant), None)
            if report.and_then(|report| report.fenced) == holding.dismissed() =>
        {
            map.set_holding(id, Holding::Dormant(dormant));
        }
        (Released(_) | Failed | HandedOver, None | Some(Failed)) => {
            map.set_holding(id, Holding::Vacant);
        }
        (_, Some(Failed)) => map.dismiss(id),
        (Opening | Following | Promoting | Serving, None | Some(Opening | Following)) => {
            if report.is_some_and(|report| report.is_idle) && !holding.is_moving() {
                map.dismiss(id);
            }
        }
        (owner, Some(standby)) => {
            map.promote(id);
            // After a swap the last owner follows with the table that it has, if this map names it.
            let may_be_swap = !holding.is_moving() && owner != Failed && standby != Promoting;
            if may_be_swap && roster.stays(map, lease.member) {
                map.appoint(id, lease.member);
            }
        }
    }
}
