//! The map as format 1 stored it.

use std::{collections::BTreeMap, time::Duration};

use serde::Deserialize;
use treering_core::{Key, Result, Timestamp, wire};

use crate::{
    Lease, MemberId, Scaling, Secret,
    format2::{self, Holding, Roles},
    layout::Magic,
};

pub(crate) const MAGIC: &Magic = b"TRMAP\0\x01\x00";
/// How far ahead format 1 took records by default. That delayed every new writer's work, which is why it was
/// so short.
const DEFAULT_MAX_FUTURE: Duration = Duration::from_secs(120);

#[derive(Deserialize)]
struct Member {
    address: String,
    roles: Roles,
    leaving: bool,
}

#[derive(Deserialize)]
struct Epoch {
    id: u32,
    start: Timestamp,
    firsts: Vec<Key>,
    holdings: Vec<Holding>,
    woken_from: Vec<u64>,
}

#[derive(Deserialize)]
struct Map {
    generation: u64,
    nonce: u64,
    secret: Secret,
    time: Timestamp,
    horizon: Timestamp,
    floor: Timestamp,
    retention: Duration,
    max_future: Duration,
    scaling: Scaling,
    wanted_writers: u32,
    coordinator: Option<Lease>,
    members: BTreeMap<MemberId, Member>,
    epochs: Vec<Epoch>,
}

pub(crate) fn decode(body: &[u8]) -> Result<crate::Map> {
    let old: Map = wire::decode(body)?;
    let member = |(id, Member { address, roles, leaving })| {
        (id, format2::Member { address, roles, leaving, cordon: None }.into())
    };
    let epoch = |Epoch { id, start, firsts, holdings, woken_from }| {
        format2::Epoch { id, start, announced: start, firsts, holdings, woken_from }.into()
    };
    let new = crate::Map::unversioned(old.nonce, old.secret);
    let is_default = old.max_future == DEFAULT_MAX_FUTURE;
    Ok(crate::Map {
        generation: old.generation,
        time: old.time,
        horizon: old.horizon,
        floor: old.floor,
        retention: old.retention,
        max_future: if is_default { new.max_future } else { old.max_future },
        scaling: old.scaling,
        wanted_writers: old.wanted_writers,
        coordinator: old.coordinator,
        members: old.members.into_iter().map(member).collect(),
        epochs: old.epochs.into_iter().map(epoch).collect(),
        ..new
    })
}
