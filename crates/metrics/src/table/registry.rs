//! The series that are being written to: all that a writer keeps of them once their labels are
//! flushed. A series that goes idle is forgotten, and gets a new id if it comes back.

use foldhash::HashMap;

use super::{
    series_map::{Entry, SeriesMap},
    stretches::Stretches,
};
use crate::{
    identity::{family_of, series_id, signature_bits},
    life::Tick,
};

/// A series is idle once the database has a sample this much later than the series' newest.
const ACTIVE_MS: i64 = 3_600_000;
/// In place of a newest time: the series was recovered, and has not been written to since.
pub const RECOVERED: i64 = i64::MAX;

/// A smaller family has no stretches, since its signatures are soon read.
const LARGE_FAMILY: usize = 1024;

/// One family's series, as columns in order of ordinal.
#[derive(Default)]
pub struct Family {
    pub ordinals: Vec<u32>,
    pub signatures: Vec<u128>,
    /// They begin where the family became large.
    pub stretches: Option<Box<Stretches>>,
    /// No sample is earlier.
    firsts: Vec<Tick>,
    /// The newest time that recovery saw. May be shorter than the other columns.
    recovered_ms: Vec<i64>,
    next_ordinal: u32,
    tenant: usize,
}

impl Family {
    #[inline]
    fn find(&self, id: u64) -> Option<usize> {
        // Series end roughly in the order they began, so the newest have no gaps between them.
        let from_end = self.ordinals.last()?.checked_sub(id as u32)? as usize;
        match self.ordinals.len().checked_sub(from_end + 1) {
            Some(guess) if self.ordinals[guess] == id as u32 => Some(guess),
            _ => self.ordinals.binary_search(&(id as u32)).ok(),
        }
    }

    /// A time after which a recovered member has no sample, and whether recovery met one. If not,
    /// the series may only have been introduced.
    fn recovered(&self, id: u64, unread_ms: i64) -> (i64, bool) {
        let Some(index) = self.find(id) else { return (unread_ms, false) };
        let seen_ms = self.recovered_ms.get(index).copied().unwrap_or(i64::MIN);
        // A series that was introduced must not end before it began.
        (seen_ms.max(unread_ms).max(self.firsts[index].first_ms()), seen_ms > i64::MIN)
    }

    /// Gives a member's entry what recovery learnt, if it is still [`RECOVERED`]. This waits for
    /// the entry's first use, since a pass over the map would lengthen every takeover.
    fn resolve(&self, entry: &mut Entry, unread_ms: i64) {
        if entry.newest_ms == RECOVERED {
            let (newest_ms, was_seen) = self.recovered(entry.id, unread_ms);
            entry.newest_ms = newest_ms;
            entry.set_awaited(!was_seen);
        }
    }

    /// Removes some members, given in order.
    fn remove(&mut self, ids: &[(u64, i64)]) {
        let mut gone = ids.iter().map(|&(id, _)| id as u32).peekable();
        let kept: Vec<_> = self.ordinals.iter().map(|n| gone.next_if_eq(n).is_none()).collect();
        fn retain<T>(column: &mut Vec<T>, kept: &[bool]) {
            let mut kept = kept.iter();
            column.retain(|_| kept.next() == Some(&true));
            column.shrink_to(column.len() * 5 / 4);
        }
        retain(&mut self.ordinals, &kept);
        retain(&mut self.signatures, &kept);
        retain(&mut self.firsts, &kept);
        retain(&mut self.recovered_ms, &kept);
        self.stretches.iter_mut().for_each(|stretches| stretches.retain(&self.ordinals));
    }
}

#[derive(Default)]
struct TenantUse {
    active: usize,
    introduced: usize,
    /// Counting reads the whole map, so it is done at most once a flush.
    recounted: bool,
}

pub struct Registry {
    pub map: SeriesMap,
    /// Recovery read no sample at or before this time.
    pub unread_ms: i64,
    /// No series that has ended has a later sample.
    pub forgotten_ms: i64,
    /// Above the ordinal of every series that has ended.
    free_ordinal: u32,
    families: HashMap<u32, Family>,
    tenant_numbers: HashMap<String, usize>,
    tenants: Vec<TenantUse>,
}

impl Default for Registry {
    fn default() -> Self {
        let (map, families, tenant_numbers, tenants) = Default::default();
        let (unread_ms, forgotten_ms) = (i64::MIN, i64::MIN);
        Self { map, unread_ms, forgotten_ms, free_ordinal: 0, families, tenant_numbers, tenants }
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

    /// The id for a family's next series, unless it has used them all.
    pub fn next_id(&self, family: u32) -> Option<u64> {
        let own = self.families.get(&family).map(|members| members.next_ordinal);
        let ordinal = own.unwrap_or(self.free_ordinal);
        (ordinal < u32::MAX).then(|| series_id(family, ordinal))
    }

    /// Adds a series to its family. Returns false if its id is not above the others'.
    pub fn add(
        &mut self,
        tenant: usize,
        id: u64,
        label_hashes: impl Iterator<Item = u64>,
        first_ms: i64,
    ) -> bool {
        let fresh = || Family { tenant, next_ordinal: self.free_ordinal, ..Family::default() };
        let members = self.families.entry(family_of(id)).or_insert_with(fresh);
        if members.ordinals.last().is_some_and(|&last| last >= id as u32) {
            return false;
        }
        members.ordinals.push(id as u32);
        let mut signature = 0;
        let label_hashes = label_hashes.inspect(|&hash| signature |= signature_bits(hash));
        if members.ordinals.len() > LARGE_FAMILY || members.stretches.is_some() {
            members.stretches.get_or_insert_default().add(id as u32, label_hashes);
        } else {
            label_hashes.for_each(drop);
        }
        members.signatures.push(signature);
        members.firsts.push(Tick::of(first_ms));
        members.next_ordinal = members.next_ordinal.max((id as u32).saturating_add(1));
        self.tenants[tenant].active += 1;
        true
    }

    pub fn family(&self, family: u32) -> Option<&Family> {
        self.families.get(&family)
    }

    /// Notes a sample met in recovery, and returns the newest time that its series had before.
    /// Returns `None` if the series is unknown or has ended.
    #[inline]
    pub fn recover_time(&mut self, id: u64, time_ms: i64) -> Option<i64> {
        let family = self.families.get_mut(&family_of(id))?;
        let index = family.find(id)?;
        if index >= family.recovered_ms.len() {
            family.recovered_ms.resize(family.ordinals.len(), i64::MIN);
        }
        let newest_ms = &mut family.recovered_ms[index];
        Some(std::mem::replace(newest_ms, time_ms.max(*newest_ms)))
    }

    /// If a sample is before its series' first time, moves that back and returns it. It moves
    /// twice as far as it must, so that a backfill that runs backwards does this seldom.
    pub fn extend_back(&mut self, id: u64, time_ms: i64) -> Option<i64> {
        let family = self.families.get_mut(&family_of(id))?;
        let index = family.find(id)?;
        let (first, tick) = (&mut family.firsts[index], Tick::of(time_ms));
        (tick < *first).then(|| {
            let distance = first.0.saturating_sub(tick.0).max(Tick::of(ACTIVE_MS).0);
            *first = Tick(tick.0.saturating_sub(distance));
            first.first_ms()
        })
    }

    /// The series at a position in the map has no sample after the time returned. Replay must be
    /// over.
    #[inline]
    pub fn newest_ms(&mut self, position: usize) -> i64 {
        let entry = self.map.at(position);
        if entry.newest_ms == RECOVERED {
            let family = &self.families[&family_of(entry.id)];
            family.resolve(entry, self.unread_ms);
            let active = &mut self.tenants[family.tenant].active;
            *active = active.saturating_sub(entry.is_awaited().into());
        }
        entry.newest_ms
    }

    /// The same for any entry and at any time, since it changes nothing.
    pub fn newest_of(&self, entry: &Entry) -> i64 {
        match entry.newest_ms {
            RECOVERED => self.families[&family_of(entry.id)].recovered(entry.id, self.unread_ms).0,
            newest_ms => newest_ms,
        }
    }

    /// Forgets the series that are idle at `now_ms` and were not touched since the last sweep.
    /// Returns their ids in order, each with its newest time.
    pub fn sweep(&mut self, now_ms: i64) -> Vec<(u64, i64)> {
        let (mut map, mut ended) = (std::mem::take(&mut self.map), Vec::new());
        map.sweep(|entry| {
            let newest_ms = self.newest_of(entry);
            let is_idle = newest_ms <= now_ms.saturating_sub(ACTIVE_MS);
            ended.extend(is_idle.then_some((entry.id, newest_ms)));
            is_idle
        });
        self.map = map;
        self.forget(&mut ended);
        ended
    }

    /// Takes series that the map no longer has out of their families.
    pub fn forget(&mut self, ended: &mut [(u64, i64)]) {
        if ended.is_empty() {
            return;
        }
        ended.sort_unstable();
        ended.iter().for_each(|&(id, newest_ms)| self.note_end(id, newest_ms));
        for ids in ended.chunk_by(|a, b| family_of(a.0) == family_of(b.0)) {
            self.families.entry(family_of(ids[0].0)).and_modify(|family| family.remove(ids));
        }
        self.families.retain(|_, family| !family.ordinals.is_empty());
        self.families.shrink_to(2 * self.families.len());
        let mut counts = vec![0; self.tenants.len()];
        self.families.values().for_each(|family| counts[family.tenant] += family.ordinals.len());
        for (tenant, count) in self.tenants.iter_mut().zip(counts) {
            tenant.active = tenant.active.min(count);
        }
    }

    pub fn note_end(&mut self, id: u64, newest_ms: i64) {
        self.forgotten_ms = self.forgotten_ms.max(newest_ms);
        self.free_ordinal = self.free_ordinal.max((id as u32).saturating_add(1));
    }

    /// Whether a tenant may add a series whose first sample has this time.
    pub fn has_room(&mut self, tenant: usize, limit: usize, time_ms: i64) -> bool {
        if self.tenants[tenant].active >= limit && !self.tenants[tenant].recounted {
            let mut active = 0;
            for entry in self.map.entries_mut() {
                let family = &self.families[&family_of(entry.id)];
                if family.tenant != tenant {
                    continue;
                }
                family.resolve(entry, self.unread_ms);
                // A series that is being added has no time yet.
                let is_recent = entry.newest_ms > time_ms.saturating_sub(ACTIVE_MS)
                    || entry.newest_ms == i64::MIN;
                active += usize::from(is_recent && !entry.is_awaited());
            }
            (self.tenants[tenant].active, self.tenants[tenant].recounted) = (active, true);
        }
        self.tenants[tenant].active < limit
    }

    /// Whether a tenant may be told of another series. These have a count of their own, since
    /// one that never comes must not take the place of one that does.
    pub fn may_introduce(&self, tenant: usize, limit: usize) -> bool {
        self.tenants[tenant].introduced < limit
    }

    /// Takes a series that was just added out of the active ones, until [`Self::note_arrival`].
    pub fn note_introduced(&mut self, tenant: usize, position: usize, newest_ms: i64) {
        let entry = self.map.at(position);
        entry.newest_ms = newest_ms;
        entry.set_awaited(true);
        self.tenants[tenant].active -= 1;
        self.tenants[tenant].introduced += 1;
    }

    pub fn note_arrival(&mut self, position: usize) {
        let entry = self.map.at(position);
        entry.set_awaited(false);
        self.tenants[self.families[&family_of(entry.id)].tenant].active += 1;
    }

    pub fn allow_recounts(&mut self) {
        self.tenants.iter_mut().for_each(|tenant| tenant.recounted = false);
    }

    pub fn memory_bytes(&self) -> usize {
        // Its row in a family, the slack of the columns, and its share of a stretch.
        const SERIES_BYTES: usize = 34;
        let families = self.families.capacity() * size_of::<Family>();
        self.map.memory_bytes() + self.map.count() * SERIES_BYTES + families
    }
}
