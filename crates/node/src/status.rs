//! Puts a [`Status`] together from the map, the members' reports and dormant manifests.

use std::collections::BTreeMap;

use futures::{StreamExt, future::join_all, stream};
use tokio::time::timeout;
use treering_context::Context;
use treering_core::Timestamp;
use treering_map::{
    ArchivedStatus, DatabaseState, DatabaseStatus, EpochStatus, Holding, Map, MemberId,
    MemberStatus, Placement, Status, Usage,
    message::{NodeReport, Request, Target},
    timers::CALL_TIMEOUT,
};

use crate::reader::Reader;

const PARALLEL_MANIFESTS: usize = 256;

type Reports = BTreeMap<MemberId, NodeReport>;

pub(crate) async fn gather(cx: &Context, reader: &Reader, map: &Map) -> Status {
    let ask = |address| cx.call::<NodeReport>(address, &Request::Report, CALL_TIMEOUT);
    let replies = join_all(map.members.values().map(|member| ask(&member.address))).await;
    let reports: Reports = replies.into_iter().flatten().map(|r| (r.member, r)).collect();

    let placements: Vec<_> =
        map.listed_epochs().flat_map(|index| map.databases_of(index)).collect();
    let databases = stream::iter(placements).map(|found| describe(reader, map, &reports, found));
    let mut databases =
        databases.buffered(PARALLEL_MANIFESTS).collect::<Vec<_>>().await.into_iter();
    let epochs = map.epochs.iter().enumerate().map(|(index, epoch)| EpochStatus {
        id: epoch.id,
        start: Some(epoch.start).filter(|&start| start > Timestamp::MIN),
        end: map.epochs.get(index + 1).map(|next| next.start),
        databases: match epoch.is_archived() {
            true => Vec::new(),
            false => databases.by_ref().take(epoch.firsts.len()).collect(),
        },
        archived: (epoch.summary.as_ref()).map(|summary| ArchivedStatus {
            ranges: epoch.firsts.len(),
            usage: summary.usage.clone(),
        }),
    });
    let members = map.members.iter().map(|(id, member)| MemberStatus {
        id: id.to_string(),
        address: member.address.clone(),
        roles: member.roles,
        leaving: member.leaving,
        cordon: member.cordon,
        is_relieved: member.is_relieved,
        zone: member.zone.clone(),
        version: member.version,
        ignored_flags: reports.get(id).map_or(Vec::new(), |report| report.flags.differences(map)),
        counters: reports.get(id).map(|report| report.counters.clone()),
    });
    Status {
        version: map.version(),
        generation: map.generation,
        time: map.time,
        horizon: map.horizon,
        floor: map.floor,
        retention_seconds: map.retention.as_secs(),
        max_future_seconds: map.max_future.as_secs(),
        key_scheme: map.key_scheme,
        ranges_per_writer: map.ranges_per_writer,
        scaling: map.scaling,
        wanted_writers: map.wanted_writers,
        coordinator: map.coordinator.and_then(|lease| map.address(lease.member)).map(Into::into),
        members: members.collect(),
        epochs: epochs.collect(),
    }
}

/// Whether a standby has neither loaded its database nor, after a promotion, begun to serve it.
pub(crate) fn is_cold(standby: Target, warm: &[Target], served: &[(Target, Usage)]) -> bool {
    !warm.contains(&standby) && served.iter().all(|(target, _)| *target != standby)
}

async fn describe(
    reader: &Reader,
    map: &Map,
    reports: &Reports,
    Placement { id, bounds, holding }: Placement,
) -> DatabaseStatus {
    let (state, usage) = match holding {
        Holding::Vacant => (DatabaseState::Vacant, None),
        Holding::Dormant(dormant) => {
            let manifest =
                timeout(CALL_TIMEOUT, reader.manifest(id, dormant.manifest_version, None));
            let manifest = manifest.await.ok().and_then(Result::ok);
            (DatabaseState::Dormant, manifest.map(|manifest| manifest.usage()))
        }
        Holding::Owned { lease, is_moving, .. } => {
            let usage = holding.leases().find_map(|lease| {
                let target = Target { database: id, token: lease.token };
                let databases = &reports.get(&lease.member)?.databases;
                databases
                    .iter()
                    .find(|(reported, _)| *reported == target)
                    .map(|(_, usage)| usage.clone())
            });
            let state = match usage {
                _ if is_moving => DatabaseState::HandingOver,
                Some(_) => DatabaseState::Serving,
                None if reports.contains_key(&lease.member) => DatabaseState::Opening,
                None => DatabaseState::Unreachable,
            };
            (state, usage)
        }
    };
    let is_standby_cold = holding.standby().is_some_and(|lease| {
        let target = Target { database: id, token: lease.token };
        let report = reports.get(&lease.member);
        report.is_none_or(|report| is_cold(target, &report.warm_standbys, &report.databases))
    });
    DatabaseStatus {
        id: id.to_string(),
        first_key: bounds.keys.first,
        last_key: bounds.keys.last,
        state,
        owner: holding.owner().and_then(|owner| map.address(owner)).map(Into::into),
        standby: holding.standby().and_then(|standby| map.address(standby.member)).map(Into::into),
        is_standby_cold,
        keeper: holding
            .dormant()
            .and_then(|dormant| map.address(dormant.keeper?.member))
            .map(Into::into),
        token: holding.leases().next().map(|lease| lease.token.0),
        usage,
    }
}
