//! The series that a database has seen: all that a writer keeps of them once their labels are
//! flushed.

use foldhash::HashMap;

use super::series_map::SeriesMap;
use crate::identity::{family_of, series_id};

const ACTIVE_MS: i64 = 3_600_000;
/// In place of a newest time: the series was recovered, and has not been written to since.
pub const RECOVERED: i64 = i64::MAX;

#[derive(Default)]
struct Family {
    /// By ordinal.
    signatures: Vec<u128>,
    /// The newest time that recovery saw, by ordinal. May be shorter than `signatures`.
    recovered_ms: Vec<i64>,
    tenant: usize,
}

#[derive(Default)]
struct TenantUse {
    active: usize,
    /// Counting reads the whole map, so it is done at most once a flush.
    recounted: bool,
}

pub struct Registry {
    pub map: SeriesMap,
    /// Recovery read no sample at or before this time.
    pub unread_ms: i64,
    families: HashMap<u32, Family>,
    tenant_numbers: HashMap<String, usize>,
    tenants: Vec<TenantUse>,
}

impl Default for Registry {
    fn default() -> Self {
        let (map, families, tenant_numbers, tenants) = Default::default();
        Self { map, unread_ms: i64::MIN, families, tenant_numbers, tenants }
    }
}

impl Registry {
    pub fn tenant_number(&mut self, tenant: &str) -> usize {
        self.tenant_numbers.get(tenant).copied().unwrap_or_else(|| {
            self.tenant_numbers.insert(tenant.to_owned(), self.tenants.len());
            self.tenants.push(TenantUse::default());
            self.tenants.len() - 1
        })
    }

    /// Gives a new series the next id of its family.
    pub fn add(&mut self, tenant: usize, family: u32, signature: u128) -> u64 {
        let members = self.families.entry(family).or_insert(Family { tenant, ..Family::default() });
        members.signatures.push(signature);
        self.tenants[tenant].active += 1;
        series_id(family, members.signatures.len() as u32 - 1)
    }

    pub fn signatures(&self, family: u32) -> &[u128] {
        self.families.get(&family).map_or(&[], |family| &family.signatures)
    }

    /// Notes a sample met in recovery. Returns false if its series is unknown.
    pub fn recover_time(&mut self, id: u64, time_ms: i64) -> bool {
        let Some(family) = self.families.get_mut(&family_of(id)) else { return false };
        family.recovered_ms.resize(family.signatures.len(), i64::MIN);
        let newest = family.recovered_ms.get_mut(id as u32 as usize);
        newest.map(|newest| *newest = time_ms.max(*newest)).is_some()
    }

    /// The series at a position in the map has no sample after the time returned.
    #[inline]
    pub fn newest_ms(&mut self, position: usize) -> i64 {
        let entry = *self.map.at(position);
        if entry.newest_ms == RECOVERED {
            self.map.at(position).newest_ms = self.recovered_ms(entry.id);
        }
        self.map.at(position).newest_ms
    }

    fn recovered_ms(&self, id: u64) -> i64 {
        let seen = self.families[&family_of(id)].recovered_ms.get(id as u32 as usize);
        seen.map_or(self.unread_ms, |&seen| seen.max(self.unread_ms))
    }

    /// Whether a tenant may add a series whose first sample has this time.
    pub fn has_room(&mut self, tenant: usize, limit: usize, time_ms: i64) -> bool {
        if self.tenants[tenant].active >= limit && !self.tenants[tenant].recounted {
            let active = self.map.entries().filter(|entry| {
                let newest_ms = match entry.newest_ms {
                    RECOVERED => self.recovered_ms(entry.id),
                    known => known,
                };
                // A series that is being added has no time yet.
                (newest_ms > time_ms.saturating_sub(ACTIVE_MS) || entry.newest_ms == i64::MIN)
                    && self.families[&family_of(entry.id)].tenant == tenant
            });
            self.tenants[tenant] = TenantUse { active: active.count(), recounted: true };
        }
        self.tenants[tenant].active < limit
    }

    pub fn allow_recounts(&mut self) {
        self.tenants.iter_mut().for_each(|tenant| tenant.recounted = false);
    }

    pub fn memory_bytes(&self) -> usize {
        // A signature, the slack of its list, and a recovered time.
        const SERIES_BYTES: usize = 32;
        let families = self.families.capacity() * size_of::<Family>();
        self.map.memory_bytes() + self.map.count() * SERIES_BYTES + families
    }
}
