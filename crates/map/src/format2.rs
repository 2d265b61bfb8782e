//! The map as format 2 stored it. Its fields have no names, so these types must never change.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::Deserialize;
use treering_core::{DatabaseId, Key, Result, Timestamp, wire};

use crate::{
    Cordon, Lease, MemberId, Scaling, Secret, Token, layout::Magic, settings::DEFAULT_RETENTION,
};

pub(crate) const MAGIC: &Magic = b"TRMAP\0\x02\x00";

/// Gateway, writer, querier, compactor and coordinator.
#[derive(Deserialize)]
pub(crate) struct Roles([bool; 5]);

#[derive(Deserialize)]
pub(crate) struct Member {
    pub address: String,
    pub roles: Roles,
    pub leaving: bool,
    pub cordon: Option<Cordon>,
}

#[derive(Deserialize)]
pub(crate) enum Holding {
    Dormant { manifest_version: u64, expires: Option<Timestamp> },
    Vacant,
    Owned { lease: Lease, successor: Option<Lease> },
}

#[derive(Deserialize)]
pub(crate) struct Epoch {
    pub id: u32,
    pub start: Timestamp,
    pub announced: Timestamp,
    pub firsts: Vec<Key>,
    pub holdings: Vec<Holding>,
    pub woken_from: Vec<u64>,
}

/// The flags that last won a vote, and the number of voters.
#[derive(Deserialize)]
struct Votes {
    retention: Option<Duration>,
    _max_future: Option<Duration>,
    _ranges_per_writer: Option<u32>,
    _electorate: u32,
}

#[derive(Deserialize)]
struct Map {
    generation: u64,
    changed: u64,
    nonce: u64,
    secret: Secret,
    time: Timestamp,
    horizon: Timestamp,
    floor: Timestamp,
    expired_at: Timestamp,
    young_until: Timestamp,
    retention: Duration,
    max_future: Duration,
    ranges_per_writer: u32,
    votes: Votes,
    scaling: Scaling,
    wanted_writers: u32,
    coordinator: Option<Lease>,
    deputy: Option<Lease>,
    members: BTreeMap<MemberId, Member>,
    unheard: BTreeSet<MemberId>,
    _exclusive: BTreeSet<(DatabaseId, Token)>,
    epochs: Vec<Epoch>,
}

pub(crate) fn decode(body: &[u8]) -> Result<crate::Map> {
    let (old, mut rest) = wire::take::<Map>(body)?;
    let ended = take_if_any(&mut rest)?.unwrap_or_default();
    // 0.3.0 did not note commands, but only one could leave less than the flags had asked for.
    let is_below_flags = old.retention < old.votes.retention.unwrap_or(DEFAULT_RETENTION);
    let is_retention_commanded =
        take_if_any::<Option<bool>>(&mut rest)?.flatten().unwrap_or(is_below_flags);
    Ok(crate::Map {
        generation: old.generation,
        changed: old.changed,
        time: old.time,
        horizon: old.horizon,
        floor: old.floor,
        expired_at: old.expired_at,
        young_until: old.young_until,
        retention: old.retention,
        max_future: old.max_future,
        ranges_per_writer: old.ranges_per_writer,
        is_retention_commanded,
        scaling: old.scaling,
        wanted_writers: old.wanted_writers,
        coordinator: old.coordinator,
        deputy: old.deputy,
        members: old.members.into_iter().map(|(id, member)| (id, member.into())).collect(),
        unheard: old.unheard,
        epochs: old.epochs.into_iter().map(Into::into).collect(),
        ended,
        ..crate::Map::unversioned(old.nonce, old.secret)
    })
}

/// Reads the next of the fields that 0.4.0 put after the body, each only if it or a later one was set.
fn take_if_any<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Result<Option<T>> {
    if rest.is_empty() {
        return Ok(None);
    }
    let value;
    (value, *rest) = wire::take(rest)?;
    Ok(Some(value))
}

impl From<Member> for crate::Member {
    fn from(Member { address, roles, leaving, cordon }: Member) -> Self {
        let Roles([gateway, writer, querier, compactor, coordinator]) = roles;
        let roles = crate::Roles { gateway, writer, querier, compactor, coordinator };
        Self { leaving, cordon, version: crate::version::UNVERSIONED, ..Self::new(address, roles) }
    }
}

impl From<Epoch> for crate::archive::SharedEpoch {
    fn from(Epoch { id, start, announced, firsts, holdings, woken_from }: Epoch) -> Self {
        let holding = |old| match old {
            Holding::Dormant { manifest_version, expires } => {
                crate::Holding::Dormant(crate::Dormant::tidy(manifest_version, expires))
            }
            Holding::Vacant => crate::Holding::Vacant,
            Holding::Owned { lease, successor } => crate::Holding::Owned {
                lease,
                standby: successor,
                is_moving: successor.is_some(),
                dismissed: None,
            },
        };
        let holdings = holdings.into_iter().map(holding).collect();
        crate::Epoch { announced, holdings, woken_from, ..crate::Epoch::new(id, start, firsts) }
            .into()
    }
}
