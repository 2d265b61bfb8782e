//! How long the catalog keeps the rules that groups have lost, and how many.
//!
//! A former recording rule is kept for as long as late records revise its times, and nothing makes
//! room sooner: an edit is refused instead. A former alert only has to be ended, which can do without it.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use treering_core::{Error, Result};

use super::{Catalog, Former, Groups, Stored};
use crate::{
    group::{Definition, Group, GroupKey, MAX_TENANT_BYTES, MAX_TENANT_RULES},
    lines::OUTAGE_TOLERANCE_MS,
    recorder::WATCHED_FOR_MS,
};

/// The hour on top covers clocks, and the successors that end a rule's series.
const RECORDS_KEPT_MS: i64 = WATCHED_FOR_MS + OUTAGE_TOLERANCE_MS;
/// Of one tenant's former alerts in one object.
const MAX_ALERT_BYTES: usize = 256 << 10;
/// Of one group in that time. Finding which rule has replaced which takes their square.
const MAX_EDITS: usize = 500;

impl Former {
    fn has_kept_records(&self, now: i64) -> bool {
        now <= self.until_ms + RECORDS_KEPT_MS && self.group.rules.iter().any(is_record)
    }
}

fn is_record(rule: &Definition) -> bool {
    !rule.record.is_empty()
}

impl Stored {
    pub fn is_forgotten(&self, now: i64) -> bool {
        self.is_deleted
            && now > self.changed_ms + OUTAGE_TOLERANCE_MS
            && !self.former.iter().any(|former| former.has_kept_records(now))
    }

    /// The catalog has every recording rule that was lost after this time. Earlier releases kept
    /// them for an hour.
    pub fn remembered_ms(&self, now: i64) -> i64 {
        self.remembers_from_ms.unwrap_or(now - OUTAGE_TOLERANCE_MS).max(now - RECORDS_KEPT_MS)
    }
}

/// Forgets old recording rules, and keeps each tenant's newest former alerts for an hour.
pub fn trim_former(groups: &mut Groups, now: i64) {
    let mut owners = Vec::from_iter(groups.values_mut().filter(|stored| !stored.former.is_empty()));
    owners.sort_by_key(|stored| Reverse(stored.changed_ms));
    let mut used = BTreeMap::<_, usize>::new();
    for stored in owners {
        let used = used.entry(stored.key.tenant.clone()).or_default();
        let mut has_room = true;
        for place in (0..stored.former.len()).rev() {
            let former = &stored.former[place];
            let mut alerts = former.group.without_rules();
            alerts.labels = former.group.labels.clone();
            alerts.rules =
                former.group.rules.iter().filter(|rule| !is_record(rule)).cloned().collect();
            let bytes = match alerts.rules.len() {
                0 => 0,
                count => alerts.bytes() + count * size_of::<Definition>(),
            };
            has_room &=
                now <= former.until_ms + OUTAGE_TOLERANCE_MS && *used + bytes <= MAX_ALERT_BYTES;
            if has_room {
                *used += bytes;
            } else if !former.has_kept_records(now) {
                Arc::make_mut(stored).former.remove(place);
            } else if bytes > 0 {
                Arc::make_mut(stored).former[place].group.rules.retain(is_record);
            }
        }
    }
}

impl Catalog {
    /// Refuses to begin recording rules while there is no room for more former ones. Rules can always
    /// be removed, and alerts changed.
    pub fn check_room(&self, namespace: &GroupKey, groups: &[Group], now: i64) -> Result<()> {
        let kept = |stored: &Stored| {
            Vec::from_iter(stored.former.iter().filter(|former| former.has_kept_records(now)).map(
                |Former { group, spans, .. }| {
                    let names = spans.alerts.iter().map(|name| size_of::<String>() + name.len());
                    Size { rules: group.rules.len(), bytes: group.bytes() + names.sum::<usize>() }
                },
            ))
        };
        let known = self.with_deleted(|stored| stored.key.tenant == namespace.tenant);
        let all = Vec::from_iter(known.iter().flat_map(|stored| kept(stored)));
        let is_full = all.iter().map(|size| size.rules).sum::<usize>() >= MAX_TENANT_RULES
            || all.iter().map(|size| size.bytes).sum::<usize>() >= MAX_TENANT_BYTES;
        for group in groups {
            let old = self.get(&namespace.beside(&group.name));
            let limit = if is_full {
                let mib = MAX_TENANT_BYTES >> 20;
                format!(
                    "a tenant may replace {MAX_TENANT_RULES} recording rules, of {mib} MiB in all"
                )
            } else if old.as_ref().is_some_and(|old| kept(old).len() >= MAX_EDITS) {
                format!("the recording rules of a group may be replaced {MAX_EDITS} times")
            } else {
                continue;
            };
            let staying = old.map(|old| old.group.recipes_kept_by(group)).unwrap_or_default();
            if group.recipes().any(|recipe| !staying.contains(&recipe)) {
                return Err(Error::Limit(format!(
                    "group {:?} has a new or changed recording rule, but in {} hours {limit}, since \
                     late records still revise the former ones",
                    group.name,
                    RECORDS_KEPT_MS / 3_600_000
                )));
            }
        }
        Ok(())
    }
}

struct Size {
    rules: usize,
    bytes: usize,
}
