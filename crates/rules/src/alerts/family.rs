//! The alerting rules of one tenant that share a name, whichever groups they are in. Only those can
//! give the same alert.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use treering_core::Tenant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::alert::reads_alerts;
use crate::{
    catalog::Stored,
    group::{DEFAULT_INTERVAL_MS, Definition, Group, millis},
    lines::{OUTAGE_TOLERANCE_MS, Stream, to_json},
    team::Holder,
};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub tenant: Tenant,
    pub alert: String,
}

impl Name {
    /// Chooses the name's evaluator, and names its checkpoints. It is part of the storage format.
    pub fn id(&self) -> u64 {
        xxh3_64_with_seed(self.alert.as_bytes(), self.tenant.seed())
    }
}

/// A rule in its present group.
#[derive(Clone)]
pub struct Member {
    /// Names the rule's state. Its group's name and place have no part in it.
    pub id: u64,
    pub stored: Arc<Stored>,
    pub place: usize,
    /// Whether a later rule of its group reads the series of alerts, and so waits for its checkpoints.
    pub is_awaited: bool,
}

impl Member {
    pub fn definition(&self) -> &Definition {
        &self.stored.group.rules[self.place]
    }
}

impl PartialEq for Member {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.place) == (other.id, other.place) && Arc::ptr_eq(&self.stored, &other.stored)
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Family {
    pub members: Vec<Member>,
    /// When a group last lost each rule, within the last hour.
    pub losses: BTreeMap<u64, i64>,
    /// The groups that lost them.
    former_groups: Vec<Arc<Stored>>,
    /// The same groups as they were then, by those rules' ids.
    pub former_holders: BTreeMap<u64, Holder>,
}

impl Family {
    /// The families of those names in these groups that are `wanted`. The groups are in order.
    pub fn of_groups(
        groups: &[Arc<Stored>],
        now: i64,
        mut wanted: impl FnMut(&Name) -> bool,
    ) -> HashMap<Name, Self> {
        let mut families = HashMap::<_, Self>::default();
        let mut copies = HashMap::default();
        for stored in groups {
            let mut name_of = |rule: &Definition| {
                let name = Name { tenant: stored.key.tenant.clone(), alert: rule.alert.clone() };
                (!name.alert.is_empty() && wanted(&name)).then_some(name)
            };
            let last_reader = stored.group.rules.iter().rposition(|rule| reads_alerts(&rule.expr));
            for (place, rule) in stored.group.rules.iter().enumerate() {
                let Some(name) = name_of(rule) else { continue };
                let first = first_id(&stored.group, rule);
                let copy = copies.entry((name.id(), first)).and_modify(|n| *n += 1).or_insert(0);
                let id = first.wrapping_add(*copy);
                let is_awaited = Some(place) < last_reader;
                let member = Member { id, stored: stored.clone(), place, is_awaited };
                families.entry(name).or_default().members.push(member);
            }
            for former in
                stored.former.iter().filter(|former| now < former.until_ms + OUTAGE_TOLERANCE_MS)
            {
                for rule in &former.group.rules {
                    let Some(name) = name_of(rule) else { continue };
                    let family = families.entry(name).or_default();
                    let id = first_id(&former.group, rule);
                    family.former_holders.insert(id, Holder::of_former(stored, former));
                    let until_ms = family.losses.entry(id).or_default();
                    *until_ms = former.until_ms.max(*until_ms);
                    family.former_groups.push(stored.clone());
                }
            }
        }
        families
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.losses.is_empty()
    }

    /// The groups that have or had its rules. One may come more than once.
    pub fn groups(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.members.iter().map(|member| &member.stored).chain(&self.former_groups)
    }

    pub fn longest_interval_ms(&self) -> i64 {
        self.groups().map(|stored| stored.group.interval_ms()).max().unwrap_or(DEFAULT_INTERVAL_MS)
    }

    pub fn stream(&self, name: &Name) -> Stream {
        let shortest = self.members.iter().map(|member| member.stored.group.interval_ms()).min();
        Stream {
            tenant: name.tenant.clone(),
            kind: "alerts",
            name: format!("{:016x}-alerts", name.id()),
            interval_ms: shortest.unwrap_or(DEFAULT_INTERVAL_MS),
        }
    }
}

/// Copies of a rule count on from this id. It is part of the storage format.
fn first_id(group: &Group, rule: &Definition) -> u64 {
    let parts = (group.fingerprint(rule), millis(&rule.hold), group.query_offset_ms());
    xxh3_64(to_json(&parts).as_bytes())
}
