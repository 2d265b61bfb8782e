//! How many series a tenant may have on one writer.
//!
//! No flush frees a series, so without a limit one tenant's could take the memory that all writes
//! need. The count is kept for each epoch, or a cutover would count every series twice.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use treering_core::Overrides;

/// What a series costs a writer: about 70 bytes for good, and the rest in unflushed samples.
const BYTES_PER_SERIES: u64 = 256;

/// Shared by all of a writer's tables.
#[derive(Debug)]
pub struct SeriesLimit {
    per_tenant: usize,
    overrides: Overrides,
    /// What a lone tenant could have in the writer's memory.
    affordable: usize,
    /// By the epoch's start.
    epochs: Mutex<HashMap<i64, Counts>>,
}

#[derive(Debug, Default)]
struct Counts {
    total: usize,
    by_tenant: HashMap<Arc<str>, usize>,
}

impl SeriesLimit {
    /// For tables that may take `memory_bytes` in all. `per_tenant` replaces the limit that
    /// follows from that.
    pub fn new(memory_bytes: u64, per_tenant: Option<usize>) -> Self {
        let affordable = (memory_bytes / BYTES_PER_SERIES) as usize;
        let per_tenant = per_tenant.unwrap_or(affordable);
        let (overrides, epochs) = Default::default();
        Self { per_tenant, overrides, affordable: affordable.max(per_tenant), epochs }
    }

    #[must_use]
    pub fn with_overrides(self, overrides: Overrides) -> Self {
        Self { overrides, ..self }
    }

    /// Each tenant's series in the epoch where it has the most.
    pub fn counts(&self) -> HashMap<Arc<str>, usize> {
        let mut most = HashMap::default();
        for (tenant, &series) in self.epochs.lock().values().flat_map(|counts| &counts.by_tenant) {
            most.entry(tenant.clone())
                .and_modify(|most| *most = series.max(*most))
                .or_insert(series);
        }
        most
    }

    /// All tenants together stay under 1.5 times what is affordable, and each under twice what is
    /// left of that. So the largest are refused first, and there is always room for a small one.
    fn room(&self, epoch: i64, tenant: &str) -> (usize, usize) {
        let seed = treering_core::Tenant::from_stored(tenant).seed();
        let limit = self.overrides.of(seed).series.unwrap_or(self.per_tenant);
        let epochs = self.epochs.lock();
        let counts = epochs.get(&epoch);
        let own = counts.and_then(|counts| counts.by_tenant.get(tenant)).map_or(0, |own| *own);
        let taken = 2 * counts.map_or(0, |counts| counts.total) + own;
        let shared = self.affordable.saturating_sub(taken.div_ceil(3));
        (shared.min(limit.saturating_sub(own)), own)
    }

    fn replace(&self, epoch: i64, tenant: &Arc<str>, old: usize, new: usize) {
        let mut epochs = self.epochs.lock();
        let Counts { total, by_tenant } = epochs.entry(epoch).or_default();
        let own = by_tenant.entry(tenant.clone()).or_default();
        (*total, *own) = (*total + new - old, *own + new - old);
        if *total == 0 {
            epochs.remove(&epoch);
        } else if *own == 0 {
            by_tenant.remove(tenant);
        }
    }
}

struct Tenant {
    name: Arc<str>,
    series: usize,
    /// What the limit was last told.
    told: usize,
}

/// One table's tenants, and its share of their counts.
pub struct Tenants {
    limit: Arc<SeriesLimit>,
    /// Known from the first write on.
    epoch: Option<i64>,
    numbers: HashMap<Arc<str>, u32>,
    all: Vec<Tenant>,
}

impl Tenants {
    pub fn new(limit: Arc<SeriesLimit>) -> Self {
        Self { limit, epoch: None, numbers: HashMap::default(), all: Vec::new() }
    }

    /// Counts a series, and returns its tenant's number. The limit learns of it when it is told.
    pub fn add_series(&mut self, name: &str) -> u32 {
        let number = self.numbers.get(name).copied().unwrap_or_else(|| {
            let (name, number) = (Arc::<str>::from(name), self.all.len() as u32);
            self.numbers.insert(name.clone(), number);
            self.all.push(Tenant { name, series: 0, told: 0 });
            number
        });
        self.all[number as usize].series += 1;
        number
    }

    /// Has another count take over a series, and returns its tenant's number there.
    pub fn move_series(&mut self, tenant: u32, to: &mut Self) -> u32 {
        self.remove_series(tenant);
        to.add_series(&self.all[tenant as usize].name)
    }

    pub fn has_epoch(&self) -> bool {
        self.epoch.is_some()
    }

    pub fn remove_series(&mut self, tenant: u32) {
        self.all[tenant as usize].series -= 1;
    }

    #[inline]
    pub fn enter_epoch(&mut self, start_ms: i64) {
        if self.epoch.is_none() {
            self.epoch = Some(start_ms);
            self.tell_all();
        }
    }

    /// How many more series a tenant may have, and how many it has on this writer.
    pub fn room(&self, tenant: &str) -> (usize, usize) {
        self.limit.room(self.epoch.unwrap_or_default(), tenant)
    }

    pub fn tell(&mut self, tenant: &str) {
        self.numbers.get(tenant).copied().into_iter().for_each(|number| self.tell_of(number));
    }

    fn tell_of(&mut self, tenant: u32) {
        let Tenant { name, series, told } = &mut self.all[tenant as usize];
        if let Some(epoch) = self.epoch.filter(|_| series != told) {
            self.limit.replace(epoch, name, std::mem::replace(told, *series), *series);
        }
    }

    pub fn tell_all(&mut self) {
        (0..self.all.len() as u32).for_each(|tenant| self.tell_of(tenant));
    }
}

impl Drop for Tenants {
    fn drop(&mut self) {
        self.all.iter_mut().for_each(|tenant| tenant.series = 0);
        self.tell_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_floods_leaves_room_for_a_small_tenant_and_a_closed_table_frees_its_share() {
        let limit = Arc::new(SeriesLimit::new(81_000 * BYTES_PER_SERIES, None));
        let flood = |name: &str, epoch| {
            let mut table = Tenants::new(limit.clone());
            table.enter_epoch(epoch);
            let room = table.room(name).0;
            (0..room).for_each(|_| _ = table.add_series(name));
            table.tell(name);
            assert_eq!(table.room(name), (0, room));
            (table, room)
        };
        let floods = ["a", "b", "c", "d"].map(|name| flood(name, 0));
        assert_eq!(floods.each_ref().map(|own| own.1), [81_000, 27_000, 9000, 3000]);
        assert_eq!(flood("a", 1).1, 81_000);
        drop(floods);
        assert!(limit.epochs.lock().is_empty());
    }
}
