//! How many series a tenant may have on one writer.
//!
//! No flush frees a series, so without a limit one tenant's could take the memory that all writes
//! need. A series counts for its latest spell of samples, and whenever that begins or grows, it is
//! weighed against those that count at the time that it adds. So it matters neither when idle ones
//! are forgotten, nor in which order history comes, and none counts at a time when it was not active.
//! The count is kept for each epoch, or a cutover would count every series twice.
//!
//! A standby holds its owner's series too, and cannot refuse any. So owners leave room for that copy:
//! `journal/room-for-standbys.md`.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, MutexGuard,
        atomic::{AtomicUsize, Ordering},
    },
};

use foldhash::HashMap;
use itertools::Itertools;
use treering_core::{
    DatabaseId, Overrides, Timestamp,
    budget::Lock,
    quota::{Grant, Quota, Report, Use, ceiling},
};

use super::{ending::ACTIVE_MS, forgotten::Forgotten, grants::Grants};
use crate::{id::Id, life::Tick};

/// What a series costs a writer: about 70 bytes for good, and the rest in unflushed samples.
const BYTES_PER_SERIES: u64 = 256;
/// A tenant may have this many times its limit in superseded series, if the memory affords them.
const SUPERSEDED_PER_PLACE: usize = 16;
const LEAST_RUNAWAY: usize = 1000;
/// A metric's keys lie in so many stretches, and so usually on as many writers.
const WRITERS_PER_METRIC: usize = 4;

/// With so many series on a writer, a metric or service has about a tenth of the cluster's `limit`.
fn runaway_from(limit: usize) -> usize {
    runaway_among(limit / WRITERS_PER_METRIC)
}

/// How many series make a metric or service a runaway, if its tenant has `series` on a writer and can have no more.
fn runaway_among(series: usize) -> usize {
    (series / 10).max(LEAST_RUNAWAY)
}

/// Stands for a metric, and for a service if the series names one.
pub type Names = [Option<u32>; 2];

/// Shared by all of a writer's tables.
#[derive(Debug)]
pub struct SeriesLimit {
    /// Replaces the limit that follows from the memory.
    per_tenant: Option<usize>,
    overrides: Overrides,
    /// What a lone tenant could have in the writer's memory, if it followed nothing.
    capacity: usize,
    /// How many writers hold each series.
    copies: AtomicUsize,
    counts: Lock<HashMap<Pool, Counts>>,
    /// The cluster's time at the last report. This and the next two are taken after `counts`.
    present: Lock<Option<Tick>>,
    /// The tables that are in `counts`.
    counted: Lock<Vec<DatabaseId>>,
    grants: Lock<Grants>,
    /// By a tenant's seed. Held from reading its grant until the series that spend it are counted.
    spending: [Lock<()>; 32],
}

/// The series that count together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pool {
    epoch: u32,
    standing: Standing,
}

/// Seeds are counted apart until their first sample, since one that never comes must not take the place
/// of one that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    Sampled,
    /// The series had a sample in the epoch before. With these, a tenant may have twice its limit.
    Expected,
    /// The series is probably gone, and only takes memory.
    Silent,
    /// A relative has its place, so it only takes memory too.
    Superseded,
}

const STANDINGS: [Standing; 4] =
    [Standing::Sampled, Standing::Expected, Standing::Silent, Standing::Superseded];
/// The standings of the series that have places of their own.
const PLACED: [Standing; 3] = [Standing::Sampled, Standing::Expected, Standing::Silent];

/// From the first sample of a series' latest spell to its newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    pub first: Tick,
    pub newest: Tick,
}

/// A series counts for this many ticks after that of its newest sample, all within the hour.
pub const IDLE_TICKS: i32 = (ACTIVE_MS / (Tick(0).last_ms() + 1)) as i32 - 1;

impl Life {
    /// Whether a series that had a sample at `earlier` still counts until one at `later`.
    pub fn continues(earlier: Tick, later: Tick) -> bool {
        later.0 - earlier.0 <= IDLE_TICKS + 1
    }
}

/// The ticks at which a series would count, and so far does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    first: Tick,
    last: Tick,
    /// The series counts until just before, so it can only meet others that begin in this time.
    pub goes_on: bool,
    /// How many halves of the room beside a runaway the series may use.
    spare_halves: usize,
}

impl Claim {
    /// Of a sample at `tick`, later than the series' `newest` if it has one.
    pub fn new(newest: Option<Tick>, tick: Tick) -> Self {
        let newest = newest.filter(|&newest| Life::continues(newest, tick));
        let first = newest.map_or(tick, |newest| Tick(newest.0 + IDLE_TICKS + 1));
        Self { first, last: Tick(tick.0 + IDLE_TICKS), goes_on: newest.is_some(), spare_halves: 0 }
    }
}

/// How many more series may make a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// Under the tenant's own limit, and beside the other tenants.
    pub for_tenant: usize,
    pub shared: usize,
    /// How many it has.
    pub series: usize,
    pub bound: Bound,
    /// The tenant's limit for the whole cluster, if it has reached that.
    pub reached: Option<usize>,
    /// One of its metrics or services may have run away.
    has_large_name: bool,
}

/// What limits a tenant's own room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    Writer,
    /// This writer's share of the cluster's limit, which can still grow.
    Share,
    Cluster(usize),
    Runaway(usize),
    /// The memory for superseded series.
    Forms,
}

impl Room {
    pub const UNBOUNDED: usize = usize::MAX;

    pub fn left(self) -> usize {
        self.for_tenant.min(self.shared)
    }
}

/// Some series by the ends of their lives, or a change in that.
#[derive(Debug, Default)]
struct Census {
    series: i64,
    by_first: BTreeMap<Tick, i64>,
    by_newest: BTreeMap<Tick, i64>,
    /// By each of their [`Names`].
    by_name: HashMap<u32, i64>,
    /// The few names that have at least [`LEAST_RUNAWAY`], and whether each has run into the limit.
    large_names: HashMap<u32, bool>,
}

fn adjust(counts: &mut BTreeMap<Tick, i64>, tick: Tick, change: i64) {
    let count = counts.entry(tick).or_default();
    *count += change;
    if *count == 0 {
        counts.remove(&tick);
    }
}

impl Census {
    fn add(&mut self, other: &Self, sign: i64) {
        self.series += sign * other.series;
        other.by_first.iter().for_each(|(&at, n)| adjust(&mut self.by_first, at, sign * n));
        other.by_newest.iter().for_each(|(&at, n)| adjust(&mut self.by_newest, at, sign * n));
    }

    fn add_name(&mut self, name: u32, change: i64) {
        let count = self.by_name.entry(name).or_default();
        *count += change;
        let [was_large, is_large] = [*count - change, *count].map(|n| n >= LEAST_RUNAWAY as i64);
        if is_large && !was_large {
            self.large_names.insert(name, false);
        } else if was_large && !is_large {
            self.large_names.remove(&name);
        }
        if *count == 0 {
            self.by_name.remove(&name);
        }
    }

    fn add_with_names(&mut self, other: &Self, sign: i64) {
        self.add(other, sign);
        other.by_name.iter().for_each(|(&name, n)| self.add_name(name, sign * n));
    }

    fn is_empty(&self) -> bool {
        self.by_first.is_empty() && self.by_newest.is_empty() && self.by_name.is_empty()
    }

    /// Whether a claim can raise the count above what it was just before.
    fn is_raised_by(&self, claim: Option<Claim>) -> bool {
        let has_start =
            |claim: Claim| self.by_first.range(claim.first..=claim.last).next().is_some();
        claim.filter(|claim| claim.goes_on).is_none_or(has_start)
    }

    /// The most that count at once in a claim's time, or else all that are held.
    fn peak(&self, claim: Option<Claim>) -> usize {
        let Some(Claim { first, last, .. }) = claim else { return self.series as usize };
        let later = self.by_first.range(Tick(first.0 + 1)..);
        let mut active = self.series - later.map(|start| start.1).sum::<i64>();
        let starts = self.by_first.range(Tick(first.0 + 1)..).take_while(|start| *start.0 <= last);
        let mut ends = self.by_newest.iter().peekable();
        let mut most = 0;
        for (now, began) in [(&first, &0)].into_iter().chain(starts) {
            while let Some((_, ended)) = ends.next_if(|end| end.0.0 + IDLE_TICKS < now.0) {
                active -= ended;
            }
            active += began;
            most = most.max(active);
        }
        most as usize
    }

    /// How many series count at the newest sample of all.
    fn present(&self) -> usize {
        self.peak(self.newest().map(|newest| Claim::new(None, newest)))
    }

    fn newest(&self) -> Option<Tick> {
        self.by_newest.keys().next_back().copied()
    }
}

#[derive(Debug, Default)]
struct Counts {
    total: Census,
    by_tenant: HashMap<Arc<str>, Census>,
}

impl SeriesLimit {
    /// For tables that may take `memory_bytes` in all. `per_tenant` replaces the limit that
    /// follows from that.
    pub fn new(memory_bytes: u64, per_tenant: Option<usize>) -> Self {
        Self {
            per_tenant,
            overrides: Overrides::default(),
            capacity: (memory_bytes / BYTES_PER_SERIES) as usize,
            copies: 1.into(),
            counts: Lock::default(),
            present: Lock::default(),
            counted: Lock::default(),
            grants: Lock::default(),
            spending: Default::default(),
        }
    }

    /// Divides the memory among so many copies of each series. Series that are active go on if they no longer fit.
    pub fn set_copies(&self, copies: usize) {
        self.copies.store(copies.max(1), Ordering::Relaxed);
    }

    /// What a lone tenant may have on this writer.
    fn affordable(&self) -> usize {
        self.affordable_as(self.copies.load(Ordering::Relaxed))
    }

    fn affordable_as(&self, copies: usize) -> usize {
        (self.capacity / copies).max(self.per_tenant.unwrap_or(0))
    }

    fn per_tenant(&self) -> usize {
        self.per_tenant.unwrap_or_else(|| self.affordable())
    }

    #[must_use]
    pub fn with_overrides(self, overrides: Overrides) -> Self {
        Self { overrides, ..self }
    }

    /// For each epoch and tenant, the series that are active at the tenant's newest sample there.
    pub fn counts(&self) -> Vec<(u32, Arc<str>, usize)> {
        let counts = self.counts.lock();
        let pools = counts.iter().filter(|(pool, _)| pool.standing == Standing::Sampled);
        let tenants =
            pools.flat_map(|(pool, all)| all.by_tenant.iter().map(|tenant| (pool.epoch, tenant)));
        tenants.map(|(epoch, (name, census))| (epoch, name.clone(), census.present())).collect()
    }

    /// Keeps the writer's other tables from spending the same grant.
    pub(super) fn turn_to_spend(&self, tenant: &str) -> Option<MutexGuard<'_, ()>> {
        let seed = seed_of(tenant);
        let turn = &self.spending[seed as usize % self.spending.len()];
        self.overrides.of(seed).global_series.map(|_| turn.lock())
    }

    /// What this writer uses of the tenants' limits for the whole cluster.
    pub fn uses(&self, now: Timestamp) -> Report {
        // A write may still be spending a grant that has been replaced.
        self.spending.iter().for_each(|turn| drop(turn.lock()));
        let counts = self.counts.lock();
        *self.present.lock() = Some(Tick::of(now.millis()));
        let epochs = counts.keys().map(|pool| pool.epoch).unique();
        let mut uses = BTreeMap::new();
        for (quota, mut usage, censuses) in epochs.flat_map(|epoch| self.uses_in(&counts, epoch)) {
            let names = censuses.iter().flat_map(|census| &census.by_name);
            let sizes = names.map(|(name, &series)| (name, series)).into_grouping_map().sum();
            let largest = sizes.into_values().max().map_or(0, |size| size as usize).min(usage.used);
            usage.runaway = if largest < runaway_from(usage.limit) { 0 } else { largest };
            uses.insert(quota, usage);
        }
        self.grants.lock().report(&mut uses);
        uses.retain(|quota, usage| {
            self.overrides.of(quota.1).global_series.map(|limit| usage.limit = limit).is_some()
        });
        Report { databases: self.counted.lock().clone(), uses }
    }

    /// Seeded series count, or others would take their places at a cutover.
    fn uses_in<'a>(
        &self,
        counts: &'a HashMap<Pool, Counts>,
        epoch: u32,
    ) -> Vec<(Quota, Use, Vec<&'a Census>)> {
        let pools = PLACED.map(|standing| counts.get(&Pool { epoch, standing }));
        let now = self.present_claim();
        let mut uses = Vec::new();
        let all = pools.into_iter().flatten().flat_map(|pool| &pool.by_tenant);
        for (tenant, censuses) in all.into_group_map() {
            let seed = seed_of(tenant);
            let Some(limit) = self.overrides.of(seed).global_series else { continue };
            let used = censuses.iter().map(|census| census.peak(now)).sum();
            uses.push(((epoch, seed), Use { limit, used, ..Use::default() }, censuses));
        }
        uses
    }

    /// Takes the answer to the last [`Self::uses`].
    pub fn set_grants(&self, grants: BTreeMap<Quota, Grant>) {
        self.grants.lock().set(grants);
    }

    /// All writers count at the same time, or their sum would be one that the tenant never had.
    fn present_claim(&self) -> Option<Claim> {
        self.present.lock().map(|tick| Claim::new(None, tick))
    }

    /// The room on this writer, narrowed by the tenant's limit for the whole cluster.
    fn room(&self, epoch: u32, tenant: &str, claim: Option<Claim>) -> Room {
        let counts = self.counts.lock();
        let quota = (epoch, seed_of(tenant));
        let mut room = self.room_on_writer(&counts, epoch, tenant, claim);
        let Some((claim, limit)) = claim.zip(self.overrides.of(quota.1).global_series) else {
            return room;
        };
        let now = self.present_claim();
        if now.is_some_and(|now| claim.last < now.first) {
            // Of a past time, this writer knows only its own series.
            if !claim.goes_on && limit.saturating_sub(room.series) < room.for_tenant {
                room.for_tenant = limit.saturating_sub(room.series);
                room.bound = Bound::Cluster(limit);
            }
            return room;
        } else if claim.goes_on && now.is_none_or(|now| now.first < claim.first) {
            return room;
        }
        let of = |&standing| counts.get(&Pool { epoch, standing })?.by_tenant.get(tenant);
        let used = PLACED.iter().filter_map(of).map(|census| census.peak(now)).sum();
        let allowed = self.grants.lock().allowance(quota, limit, used);
        room.reached = (allowed.is_at_limit && !claim.goes_on).then_some(limit);
        let (left, bound) = match allowed.is_at_ceiling {
            _ if claim.goes_on => (allowed.left_to_catch_up, Bound::Cluster(limit)),
            true => (0, Bound::Cluster(limit)),
            false => (allowed.left, Bound::Share),
        };
        if left < room.for_tenant {
            room.for_tenant = left;
            room.bound = bound;
        }
        room
    }

    /// Adds a whole table with 1, or takes it out with -1, in one step.
    fn move_table(&self, database: DatabaseId, tenants: &[Tenant], sign: i64) {
        let mut counts = self.counts.lock();
        let epoch = database.epoch;
        let used = |counts: &HashMap<Pool, Counts>, sign: isize| {
            Vec::from_iter(
                self.uses_in(counts, epoch)
                    .iter()
                    .map(|quota_use| (quota_use.0, sign * quota_use.1.used as isize)),
            )
        };
        let before = used(&counts, -1);
        for Tenant { name, told, .. } in tenants {
            for (standing, told) in STANDINGS.into_iter().zip(told) {
                add(&mut counts, Pool { epoch, standing }, name, told, sign);
            }
        }
        let mut counted = self.counted.lock();
        let mut grants = self.grants.lock();
        match counted.iter().position(|&other| sign < 0 && other == database) {
            Some(at) => _ = counted.swap_remove(at),
            None => counted.push(database),
        }
        for (quota, series) in before.into_iter().chain(used(&counts, 1)) {
            grants.note_move(quota, series);
        }
    }

    /// A large metric or service that has stopped growing is no runaway. Returns whether this is news.
    fn note_runaway(&self, epoch: u32, tenant: &str, name: u32) -> bool {
        let mut counts = self.counts.lock();
        let pool = counts.get_mut(&Pool { epoch, standing: Standing::Sampled });
        let known =
            pool.and_then(|pool| pool.by_tenant.get_mut(tenant)?.large_names.get_mut(&name));
        known.is_some_and(|is_runaway| !std::mem::replace(is_runaway, true))
    }

    fn series_of(&self, epoch: u32, tenant: &str, name: u32) -> usize {
        let counts = self.counts.lock();
        let of = |&standing| {
            counts.get(&Pool { epoch, standing })?.by_tenant.get(tenant)?.by_name.get(&name)
        };
        PLACED.iter().filter_map(of).sum::<i64>() as usize
    }

    /// The series of a tenant's largest metric, or 0 if none is large.
    fn largest_metric(&self, epoch: u32, tenant: &str) -> usize {
        let names = {
            let counts = self.counts.lock();
            let of = |&standing| counts.get(&Pool { epoch, standing })?.by_tenant.get(tenant);
            let names = PLACED.iter().filter_map(of).flat_map(|census| census.large_names.keys());
            Vec::from_iter(names.copied().filter(|&name| Id::names_metric(name)))
        };
        names.into_iter().map(|name| self.series_of(epoch, tenant, name)).max().unwrap_or(0)
    }

    /// New series keep all tenants together under 1.5 times what is affordable, and each under twice
    /// what is left of that. So the largest are refused first, and there is always room for a small one.
    fn room_on_writer(
        &self,
        counts: &HashMap<Pool, Counts>,
        epoch: u32,
        tenant: &str,
        claim: Option<Claim>,
    ) -> Room {
        let none = Counts::default();
        let no_series = Census::default();
        let pool = |standing| counts.get(&Pool { epoch, standing }).unwrap_or(&none);
        let Counts { total, by_tenant } = pool(Standing::Sampled);
        let for_tenant = Room::UNBOUNDED;
        let shared = Room::UNBOUNDED;
        let mut room = Room {
            for_tenant,
            shared,
            series: 0,
            bound: Bound::Writer,
            reached: None,
            has_large_name: false,
        };
        let census = by_tenant.get(tenant).unwrap_or(&no_series);
        if !census.is_raised_by(claim) {
            return room;
        }
        room.series = census.peak(claim);
        let stated = self.overrides.of(seed_of(tenant)).series;
        let limit = stated.unwrap_or(self.per_tenant()).min(self.affordable());
        room.for_tenant = limit.saturating_sub(room.series);
        if claim.is_some_and(|claim| claim.goes_on) {
            // It is in memory already, and must not end for what another tenant began meanwhile.
            return room;
        }
        let expected =
            pool(Standing::Expected).by_tenant.get(tenant).map_or(0, |census| census.peak(claim));
        room.has_large_name = !census.large_names.is_empty();
        let runaways = census.large_names.iter().filter(|name| *name.1);
        let largest = runaways.map(|name| census.by_name[name.0] as usize).max().unwrap_or(0);
        let halves = claim.map_or(0, |claim| claim.spare_halves);
        let spare = (ceiling(limit, largest.min(room.series)) - limit) * halves / 2;
        room.for_tenant = limit
            .saturating_add(spare)
            .saturating_sub(room.series + expected.saturating_sub(limit));
        let affordable = self.affordable().saturating_add(spare);
        let beside = |all: usize| affordable.saturating_sub((2 * all + room.series).div_ceil(3));
        let mut shared = beside(total.peak(claim));
        if shared == 0 && room.for_tenant > 0 {
            // What a tenant has gained by a takeover, or by going on, is not taken from the others.
            let others = by_tenant.iter().filter(|other| &**other.0 != tenant);
            shared = beside(self.due(others.map(|other| other.1.peak(claim))) + room.series);
        }
        Room { shared, ..room }
    }

    /// Superseded series share memory of their own as the others do, so a small tenant always has room.
    fn room_to_supersede(&self, epoch: u32, tenant: &str, claim: Claim) -> usize {
        let counts = self.counts.lock();
        let pool = counts.get(&Pool { epoch, standing: Standing::Superseded });
        let [all, of_tenant] =
            [pool.map(|all| &all.total), pool.and_then(|all| all.by_tenant.get(tenant))]
                .map(|census| census.map_or(0, |census| census.peak(Some(claim))));
        let limits = self.overrides.of(seed_of(tenant));
        let limit = limits.series.unwrap_or(self.per_tenant());
        let limit = limits.global_series.map_or(limit, |global| global.min(limit));
        let shared = self.affordable().saturating_sub((2 * all + of_tenant).div_ceil(3));
        shared.min(limit.saturating_mul(SUPERSEDED_PER_PLACE).saturating_sub(of_tenant))
    }

    /// How many of some tenants' series would have had room as new ones, the largest tenant's first.
    fn due(&self, tenants: impl Iterator<Item = usize>) -> usize {
        let largest_first = tenants.sorted_unstable().rev();
        largest_first.fold(0, |all, series| {
            all + series.min(self.affordable().saturating_sub((2 * all).div_ceil(3)))
        })
    }
}

fn add(
    counts: &mut HashMap<Pool, Counts>,
    pool: Pool,
    tenant: &Arc<str>,
    change: &Census,
    sign: i64,
) {
    let Counts { total, by_tenant } = counts.entry(pool).or_default();
    let of_tenant = by_tenant.entry(tenant.clone()).or_default();
    total.add(change, sign);
    of_tenant.add_with_names(change, sign);
    if total.series == 0 {
        counts.remove(&pool);
    } else if of_tenant.series == 0 {
        by_tenant.remove(tenant);
    }
}

fn seed_of(tenant: &str) -> u64 {
    treering_core::Tenant::from_stored(tenant).seed()
}

/// One tenant's counts in a table, each by [`Standing`].
struct Tenant {
    name: Arc<str>,
    told: [Census; 4],
    untold: [Census; 4],
    forgotten: Forgotten,
}

/// One table's tenants, and its share of their counts.
pub struct Tenants {
    limit: Arc<SeriesLimit>,
    /// Known from the first write on. Nothing is counted until then.
    pub database: Option<DatabaseId>,
    numbers: HashMap<Arc<str>, u32>,
    all: Vec<Tenant>,
    /// The tenant that was last looked up. A part's series are all of one.
    last: u32,
    /// What [`Self::count`] has yet to add to a tenant's `untold`.
    run: Option<Run>,
    /// Some count has changed since the last part. Few parts change any, and so need not look their tenant up.
    has_changed: bool,
}

/// Series that count alike, as a target's do.
struct Run {
    kind: Kind,
    change: i64,
    /// The last series' [`Names`], each with the change since a series had another.
    names: [(Option<u32>, i64); 2],
}

#[derive(Clone, Copy, PartialEq)]
struct Kind {
    tenant: u32,
    standing: Standing,
    life: Life,
}

impl Tenants {
    pub fn new(limit: Arc<SeriesLimit>) -> Self {
        Self {
            limit,
            database: None,
            numbers: HashMap::default(),
            all: Vec::new(),
            last: 0,
            run: None,
            has_changed: false,
        }
    }

    fn epoch(&self) -> u32 {
        self.database.map_or(0, |database| database.epoch)
    }

    /// Tells the limit of the series with which the table came to this writer.
    pub fn arrive(&mut self) {
        self.end_run();
        self.all.iter_mut().for_each(|tenant| tenant.told = std::mem::take(&mut tenant.untold));
        self.database.inspect(|&id| self.limit.move_table(id, &self.all, 1));
    }

    /// Takes the table's series out of the limit's count. Nothing is counted until it arrives again.
    pub fn leave(&mut self) {
        self.database.take().inspect(|&id| self.limit.move_table(id, &self.all, -1));
        self.run = None;
        for tenant in &mut self.all {
            (tenant.told, tenant.untold, tenant.forgotten) = Default::default();
        }
    }

    #[inline]
    fn known(&mut self, name: &str) -> Option<u32> {
        if self.all.get(self.last as usize).is_none_or(|last| *last.name != *name) {
            self.last = *self.numbers.get(name)?;
        }
        Some(self.last)
    }

    pub fn number(&mut self, name: &str) -> u32 {
        self.known(name).unwrap_or_else(|| {
            let name = Arc::<str>::from(name);
            let number = self.all.len() as u32;
            self.numbers.insert(name.clone(), number);
            self.all.push(Tenant {
                name,
                told: Default::default(),
                untold: Default::default(),
                forgotten: Default::default(),
            });
            number
        })
    }

    /// Adds 1 or -1 for a series. The limit learns of it when it is told.
    pub fn count(
        &mut self,
        tenant: u32,
        standing: Standing,
        (life, names): (Life, Names),
        change: i64,
    ) {
        if self.database.is_none() {
            return;
        }
        self.has_changed = true;
        let kind = Kind { tenant, standing, life };
        if self.run.as_ref().is_some_and(|run| run.kind != kind) {
            self.end_run();
        }
        let run = self.run.get_or_insert(Run { kind, change: 0, names: [(None, 0); 2] });
        run.change += change;
        for (name, last) in names.into_iter().zip(&mut run.names) {
            if name != last.0
                && let (Some(ended), its_change) = std::mem::replace(last, (name, 0))
            {
                self.all[tenant as usize].untold[standing as usize].add_name(ended, its_change);
            }
            last.1 += change;
        }
    }

    fn end_run(&mut self) {
        let Some(Run { kind, change, names }) = self.run.take() else { return };
        let census = &mut self.all[kind.tenant as usize].untold[kind.standing as usize];
        census.series += change;
        adjust(&mut census.by_first, kind.life.first, change);
        adjust(&mut census.by_newest, kind.life.newest, change);
        for (name, change) in names {
            name.into_iter().for_each(|name| census.add_name(name, change));
        }
    }

    /// Moves the newest tick of a series that has had samples.
    pub fn prolong(&mut self, tenant: u32, from: Tick, to: Tick) {
        self.has_changed = true;
        let census = &mut self.all[tenant as usize].untold[Standing::Sampled as usize];
        adjust(&mut census.by_newest, from, -1);
        adjust(&mut census.by_newest, to, 1);
    }

    /// With no claim, idle series count too.
    pub fn room(&mut self, tenant: &str, claim: Option<Claim>) -> Room {
        self.tell(tenant);
        let room = self.limit.room(self.epoch(), tenant, claim);
        let known = claim.zip(self.numbers.get(tenant));
        let forgotten = known
            .map_or(0, |(claim, &number)| self.all[number as usize].forgotten.room(claim.first));
        Room { shared: room.shared.max(forgotten), ..room }
    }

    /// Seeds are bounded by memory alone: by a little more than all tenants together could have had.
    /// Seeded series are established, so they come before standbys.
    pub fn room_for_seeds(&self) -> usize {
        let counts = self.limit.counts.lock();
        let epoch = self.epoch();
        let pools = STANDINGS.iter().filter_map(|&standing| counts.get(&Pool { epoch, standing }));
        let held: usize = pools.map(|pool| pool.total.series as usize).sum();
        self.limit.affordable_as(1).saturating_mul(2).saturating_sub(held)
    }

    pub fn forget(&mut self, tenant: u32, newest: Tick) {
        self.all[tenant as usize].forgotten.add(newest);
    }

    fn recall(&mut self, tenant: &str, first: Tick) {
        if let Some(number) = self.known(tenant) {
            self.all[number as usize].forgotten.recall(first);
        }
    }

    pub fn tell(&mut self, tenant: &str) {
        self.known(tenant).into_iter().for_each(|number| self.tell_of(number));
    }

    fn tell_of(&mut self, tenant: u32) {
        self.end_run();
        let Tenant { name, told, untold, .. } = &mut self.all[tenant as usize];
        for (standing, (told, untold)) in STANDINGS.into_iter().zip(told.iter_mut().zip(untold)) {
            if let Some(DatabaseId { epoch, .. }) = self.database.filter(|_| !untold.is_empty()) {
                add(&mut self.limit.counts.lock(), Pool { epoch, standing }, name, untold, 1);
                told.add_with_names(&std::mem::take(untold), 1);
            }
        }
    }

    pub fn tell_all(&mut self) {
        (0..self.all.len() as u32).for_each(|tenant| self.tell_of(tenant));
    }
}

impl Drop for Tenants {
    fn drop(&mut self) {
        self.leave();
    }
}

/// One part's claims. Asking the limit takes a lock and a walk over its ticks, so an answer is used
/// until the part may have spent it.
#[derive(Default)]
pub struct Claims {
    /// Each with what had been granted by then.
    rooms: HashMap<Claim, (Room, Granted)>,
    granted: Granted,
    /// How many must wait for a larger share.
    waiting: usize,
    /// How many more series may be superseded before the limit is asked again.
    supersedable: usize,
    /// What [`SeriesLimit::largest_metric`] said, once it was asked.
    largest_metric: Option<usize>,
}

#[derive(Clone, Copy, Default)]
struct Granted {
    all: usize,
    starts: usize,
}

impl Claims {
    /// Grants a claim, which the caller must then count, or says what stands in its way.
    pub fn make(
        &mut self,
        tenants: &mut Tenants,
        tenant: &str,
        claim: Claim,
        names: Names,
    ) -> Result<(), Room> {
        let mut room = self.room(tenants, tenant, claim);
        let is_crowded_out = room.left() == 0 && room.has_large_name && room.bound == Bound::Writer;
        if room.reached.is_some() || is_crowded_out {
            tenants.tell(tenant);
            let size = |name| tenants.limit.series_of(tenants.epoch(), tenant, name);
            let [metric, service] = names.map(|name| name.map_or(0, size));
            // A service must be large even without a metric that has run away.
            let largest = *self
                .largest_metric
                .get_or_insert_with(|| tenants.limit.largest_metric(tenants.epoch(), tenant));
            let has_run_away = |least| {
                let flood = if largest >= least { largest } else { 0 };
                metric.max(service.saturating_sub(flood)) >= least
            };
            if let Some(limit) = room.reached.filter(|&limit| has_run_away(runaway_from(limit))) {
                return Err(Room { for_tenant: 0, bound: Bound::Runaway(limit), ..room });
            }
            let large = runaway_among(room.series);
            if is_crowded_out && metric < large {
                // A large service may be the tenant's only one, or may have more metrics that run away.
                let spare_halves = if service < large { 2 } else { 1 };
                room = self.room(tenants, tenant, Claim { spare_halves, ..claim });
            }
            let is_refused = is_crowded_out && room.left() == 0;
            let blamed = names
                .into_iter()
                .zip([metric, service])
                .find(|candidate| is_refused && candidate.1 >= large);
            if let Some((Some(name), _)) = blamed
                && tenants.limit.note_runaway(tenants.epoch(), tenant, name)
            {
                self.rooms.clear();
            }
        }
        if room.left() == 0 {
            self.waiting += usize::from(room.for_tenant == 0 && room.bound == Bound::Share);
            return Err(room);
        }
        if !claim.goes_on {
            tenants.recall(tenant, claim.first);
        }
        self.note(!claim.goes_on);
        Ok(())
    }

    fn room(&mut self, tenants: &mut Tenants, tenant: &str, claim: Claim) -> Room {
        let now = self.granted;
        let holds = |(room, then): &&(Room, Granted)| match room.left() {
            0 => true,
            Room::UNBOUNDED => now.starts == then.starts,
            left => now.all - then.all < left,
        };
        self.rooms.get(&claim).filter(holds).map(|known| known.0).unwrap_or_else(|| {
            let room = tenants.room(tenant, Some(claim));
            self.rooms.insert(claim, (room, now));
            room
        })
    }

    /// Grants the memory for another form of a series that has a place.
    pub fn supersede(
        &mut self,
        tenants: &mut Tenants,
        tenant: &str,
        claim: Claim,
    ) -> Result<(), Room> {
        if self.supersedable == 0 {
            tenants.tell(tenant);
            self.supersedable = tenants.limit.room_to_supersede(tenants.epoch(), tenant, claim);
        }
        if self.supersedable == 0 {
            return Err(Room {
                for_tenant: 0,
                bound: Bound::Forms,
                ..self.room(tenants, tenant, claim)
            });
        }
        self.supersedable -= 1;
        Ok(())
    }

    /// Tells the limit what the part has added, and what it could not yet.
    pub fn finish(&self, tenants: &mut Tenants, tenant: &str) {
        if std::mem::take(&mut tenants.has_changed) {
            tenants.tell(tenant);
        }
        if self.waiting > 0 {
            let quota = (tenants.epoch(), seed_of(tenant));
            tenants.limit.grants.lock().note_waiting(quota, self.waiting);
        }
    }

    /// Notes a series that counts at more ticks than it did.
    pub fn note(&mut self, is_start: bool) {
        self.granted.all += 1;
        self.granted.starts += usize::from(is_start);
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
            table.database = Some(DatabaseId { epoch, range: 0 });
            table.arrive();
            let number = table.number(name);
            let room = table.room(name, None).left();
            (0..room).for_each(|_| {
                table.count(
                    number,
                    Standing::Sampled,
                    (Life { first: Tick(0), newest: Tick(0) }, [None; 2]),
                    1,
                )
            });
            let full = table.room(name, None);
            assert_eq!((full.left(), full.series), (0, room));
            (table, room)
        };
        let floods = ["a", "b", "c", "d"].map(|name| flood(name, 0));
        assert_eq!(floods.each_ref().map(|flooded| flooded.1), [81_000, 27_000, 9000, 3000]);
        assert_eq!(flood("a", 1).1, 81_000);
        drop(floods);
        assert!(limit.counts.lock().is_empty());
    }
}
