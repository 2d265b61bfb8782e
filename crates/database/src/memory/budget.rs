//! A writer's memory budget, shared so that no signal's or tenant's storm can starve the others.
//!
//! A writer has two equal shares: one for unflushed records, and one for series. The tables that it holds as a
//! standby come out of the second, so its own flush earlier rather than take the memory that a failover needs.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use treering_core::{Error, Headroom, Rate, Result, Signal, budget::Lock};
use treering_map::message::Share;

/// A part on its way to the log is held as it came, as a record, and in the HTTP client.
const PART_COPIES: u64 = 2;
/// A part of a backlog counts so many times, since more wait at the gateways. A storm that is being held
/// back would otherwise look no busier than its neighbours.
const BACKLOG_FACTOR: u64 = 8;
/// Tenants that have gone quiet are forgotten this often.
const FORGET_EVERY: Duration = Duration::from_secs(60);
/// Tables flush early once they hold so many eighths of the limit.
const FLUSH_AT_EIGHTHS: u64 = 5;
/// Followers leave this part of the limit in the headroom.
pub(crate) const KEPT_PART: u64 = 8;

pub struct Budget {
    limit_bytes: u64,
    headroom: Headroom,
    /// By signal: what the tables hold, and the parts that are not yet durable.
    held_bytes: Lock<[u64; 3]>,
    /// How much of that is series. No flush frees them, so they have a share of their own, as large as the limit.
    series_bytes: AtomicU64,
    standbys: Lock<StandbyBytes>,
    /// See [`Self::inherit`].
    inherited_bytes: Lock<u64>,
    tenants: [Lock<Tenants>; 3],
}

/// The memory of the tables that a node holds as their standby.
#[derive(Clone, Copy, Default)]
pub(crate) struct StandbyBytes {
    pub total: u64,
    /// The part that is series.
    pub series: u64,
}

/// Who has lately filled one signal's tables.
#[derive(Default)]
struct Tenants {
    by_seed: BTreeMap<u64, Rate>,
    /// All rates decay alike, so only an addition can change which is the highest.
    highest: Rate,
    forgot_at: Duration,
}

/// A part's share of the budget, returned on drop.
pub struct Admitted {
    budget: Arc<Budget>,
    signal: Signal,
    bytes: u64,
    /// From 0 for the signal's busiest tenant to 1 for an idle one.
    pub leeway: f64,
}

impl Tenants {
    fn leeway(&self, shares: &[Share], now: Duration) -> f64 {
        let rates = shares.iter().filter_map(|share| self.by_seed.get(&share.tenant));
        let busiest = rates.map(|rate| rate.decayed(now)).fold(0.0, f64::max);
        1.0 - (busiest / self.highest.decayed(now).max(f64::MIN_POSITIVE)).min(1.0)
    }

    fn add(&mut self, seed: u64, bytes: u64, now: Duration) {
        if now > self.forgot_at + FORGET_EVERY {
            self.by_seed.retain(|_, rate| rate.per_second(now) > 0);
            self.forgot_at = now;
        }
        let rate = self.by_seed.entry(seed).or_default();
        rate.add(bytes, now);
        if rate.decayed(now) > self.highest.decayed(now) {
            self.highest = *rate;
        }
    }
}

impl Budget {
    pub fn new(limit_bytes: u64, headroom: Headroom) -> Self {
        Self {
            limit_bytes,
            headroom,
            held_bytes: Lock::default(),
            series_bytes: 0.into(),
            standbys: Lock::default(),
            inherited_bytes: Lock::default(),
            tenants: Default::default(),
        }
    }

    /// Every signal may always hold an eighth of the limit. Past that, logs and traces are
    /// refused at three quarters full, which leaves the rest for the metrics that alerts need, and
    /// their internal tenants.
    /// A tenant may go up to an eighth further, the less it sends beside the busiest.
    /// The tenants of one part have the room of the busiest among them.
    pub fn admit(
        self: &Arc<Self>,
        signal: Signal,
        shares: &[Share],
        now: Duration,
    ) -> Result<Admitted> {
        let mut tenants = self.tenants[signal as usize].lock();
        let leeway = tenants.leeway(shares, now);
        let is_internal = shares.iter().all(|share| share.is_internal);
        let mut held = self.held_bytes.lock();
        let counted = self.counted(*held);
        let total = counted.iter().sum::<u64>();
        let limit = self.limit_bytes + self.settle_inherited(0, total);
        let eighth = limit.min(total.saturating_add(self.headroom.bytes())) / 8;
        let ceiling =
            if signal == Signal::Metrics || is_internal { 8 * eighth } else { 6 * eighth };
        let extra = (eighth as f64 * leeway) as u64;
        // Nor may a busier tenant's samples use that up, in the room that only samples have.
        let reserve = (8 * eighth - ceiling).min(counted[Signal::Metrics as usize]);
        let ceiling = ceiling + extra + (reserve as f64 * leeway) as u64;
        let is_past_share = counted[signal as usize] >= eighth + extra && total >= ceiling;
        // The shares rise with what is held, so they alone would never stop a quiet tenant.
        if is_past_share || self.headroom.bytes() == 0 {
            return Err(Error::Overloaded(format!(
                "overloaded: a writer has used its {} MiB for unflushed data, {} MiB of it on {} \
                 (--memory): add writers or memory if this lasts",
                total >> 20,
                counted[signal as usize] >> 20,
                signal.as_str()
            )));
        }
        let bytes = PART_COPIES * shares.iter().map(|share| share.plain_bytes).sum::<u64>();
        held[signal as usize] += bytes;
        drop(held);
        for share in shares {
            let factor = if share.is_backlog { BACKLOG_FACTOR } else { 1 };
            tenants.add(share.tenant, share.plain_bytes * PART_COPIES * factor, now);
        }
        Ok(Admitted { budget: self.clone(), signal, bytes, leeway })
    }

    /// Says that tables which now count as this writer's own were a standby's. They took no new memory, so
    /// writes go on while they are flushed: the limit for refusals rises by up to as much, until then.
    pub(crate) fn inherit(&self, bytes: u64) {
        self.settle_inherited(bytes, self.counted_bytes());
    }

    /// What the limit is raised by. That is never more than would make early flushes needless, so it
    /// falls with what is held, and does not rise with it again.
    fn settle_inherited(&self, added_bytes: u64, held_bytes: u64) -> u64 {
        let mut inherited = self.inherited_bytes.lock();
        let useful = (held_bytes / FLUSH_AT_EIGHTHS * 8).saturating_sub(self.limit_bytes);
        *inherited = useful.min(*inherited + added_bytes);
        *inherited
    }

    /// The limit, or less if the process has no room to reach it.
    fn present_limit(&self, held_bytes: u64) -> u64 {
        self.limit_bytes.min(held_bytes.saturating_add(self.headroom.bytes()))
    }

    pub fn replace(&self, signal: Signal, old_bytes: u64, new_bytes: u64) {
        let held = &mut self.held_bytes.lock()[signal as usize];
        *held = *held - old_bytes + new_bytes;
    }

    pub fn held_bytes(&self) -> [u64; 3] {
        *self.held_bytes.lock()
    }

    pub fn replace_series(&self, old_bytes: u64, new_bytes: u64) {
        self.series_bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Ordering::Relaxed);
    }

    pub(crate) fn replace_standby(&self, old: StandbyBytes, new: StandbyBytes) {
        let mut standbys = self.standbys.lock();
        standbys.total = standbys.total - old.total + new.total;
        standbys.series = standbys.series - old.series + new.series;
    }

    /// What counts against the limit.
    pub fn counted_bytes(&self) -> u64 {
        self.counted(self.held_bytes()).iter().sum()
    }

    fn counted(&self, mut held: [u64; 3]) -> [u64; 3] {
        let series_share = self.limit_bytes.saturating_sub(self.standbys.lock().total);
        let series = self.series_bytes.load(Ordering::Relaxed);
        let metrics = &mut held[Signal::Metrics as usize];
        *metrics = metrics.saturating_sub(series.min(series_share));
        held
    }

    /// How much tables should flush early, before anything has to be refused.
    pub fn excess_bytes(&self) -> u64 {
        let total = self.counted_bytes();
        total.saturating_sub(self.present_limit(total) / 8 * FLUSH_AT_EIGHTHS)
    }

    /// Whether it is halfway from the first early flush to the first refusal.
    pub fn is_nearly_full(&self) -> bool {
        let total = self.counted_bytes();
        total >= self.present_limit(total) / 16 * 11
    }

    /// Replicas and preheating get only what owned and followed tables leave of the two shares.
    pub fn has_room_to_spare(&self, followed_bytes: u64) -> bool {
        let owned_bytes = self.held_bytes().iter().sum::<u64>();
        owned_bytes + followed_bytes <= 2 * self.limit_bytes && self.spare_headroom() > 0
    }

    /// Standbys do not give way to records, which a flush frees. They give way to series that have passed
    /// their share, once those force early flushes. The default limit on series stops short of that.
    pub fn has_room_to_stand_by(&self) -> bool {
        let standbys = *self.standbys.lock();
        let series_bytes = self.series_bytes.load(Ordering::Relaxed) + standbys.series;
        let crowds_out_records = series_bytes > self.limit_bytes && self.excess_bytes() > 0;
        !crowds_out_records && standbys.total <= 2 * self.limit_bytes && self.spare_headroom() > 0
    }

    /// Followers get none of the process's last memory, for want of which writes would be refused.
    fn spare_headroom(&self) -> u64 {
        self.headroom.bytes().saturating_sub(self.limit_bytes / KEPT_PART)
    }

    /// How full the writer is, by whichever runs out first: the share for records, that for series, or the
    /// process's memory. At 1, it refuses writes or sheds standbys.
    ///
    /// The share of the limit that is in use. Series count for all their `copies`, so that the sum over
    /// writers does not fall when a standby is shed.
    pub fn fullness(&self, copies: usize) -> f64 {
        let limit = self.limit_bytes.max(1) as f64;
        let records = self.counted_bytes() as f64 / limit;
        let series = self.series_bytes.load(Ordering::Relaxed) as f64 * copies as f64 / limit;
        let owned_bytes = self.held_bytes().iter().sum::<u64>();
        let tables = (owned_bytes + self.standbys.lock().total).max(1) as f64;
        let resident = tables / (tables + self.spare_headroom() as f64);
        records.max(series).max(resident)
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.budget.replace(self.signal, self.bytes, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(tenant: u64, plain_bytes: u64) -> Share {
        Share { tenant, plain_bytes, ..Share::default() }
    }

    fn fill(budget: &Arc<Budget>, signal: Signal, tenant: u64) -> Vec<Admitted> {
        std::iter::from_fn(|| budget.admit(signal, &[share(tenant, 50)], Duration::ZERO).ok())
            .collect()
    }

    #[test]
    fn series_cause_no_early_flush_until_they_pass_their_own_share() {
        for (series, is_tight, parts) in [(8000, false, 80), (14_000, true, 20)] {
            let budget = Arc::new(Budget::new(8000, Headroom::default()));
            budget.replace(Signal::Metrics, 0, series);
            budget.replace_series(0, series);
            assert_eq!(budget.excess_bytes() > 0, is_tight);
            assert_eq!(fill(&budget, Signal::Metrics, 0).len(), parts);
        }
    }

    /// A budget of 8,000 bytes a share, whose writer owns `owned` and stands by for as much.
    fn with_equal_standby(owned: StandbyBytes) -> Budget {
        let budget = Budget::new(8000, Headroom::default());
        budget.replace(Signal::Metrics, 0, owned.total);
        budget.replace_series(0, owned.series);
        budget.replace_standby(StandbyBytes::default(), owned);
        budget
    }

    #[test]
    fn records_are_flushed_to_keep_a_standby_whose_series_fit() {
        let budget = with_equal_standby(StandbyBytes { total: 8500, series: 3500 });
        assert_eq!(budget.excess_bytes(), 3500);
        assert!(budget.has_room_to_stand_by());
        assert!(!budget.has_room_to_spare(8500));
    }

    #[test]
    fn a_standby_gives_way_to_series_past_their_share_once_they_force_flushes() {
        let with_total = |total| with_equal_standby(StandbyBytes { total, series: 5000 });
        assert!(with_total(6000).has_room_to_stand_by());
        assert!(!with_total(7000).has_room_to_stand_by());
    }

    #[test]
    fn fullness_counts_shed_standbys_and_resident_memory() {
        let bytes = StandbyBytes { total: 3000, series: 3000 };
        let budget = with_equal_standby(bytes);
        assert_eq!(budget.fullness(2), 0.75);
        budget.replace_standby(bytes, StandbyBytes::default());
        assert_eq!(budget.fullness(2), 0.75);
        budget.headroom.set(1000);
        assert_eq!(budget.fullness(2), 1.0);
    }

    #[test]
    fn inherited_tables_hold_up_no_write_and_leave_no_room_behind_once_flushed() {
        let budget = Arc::new(Budget::new(8000, Headroom::default()));
        budget.replace(Signal::Logs, 0, 9000);
        budget.inherit(4000);
        assert_eq!(budget.excess_bytes(), 4000);
        budget.replace(Signal::Logs, 9000, 8000);
        assert_eq!(fill(&budget, Signal::Logs, 0).len(), 10);
        budget.replace(Signal::Logs, 8000, 5000);
        assert_eq!(fill(&budget, Signal::Logs, 0).len(), 10);
    }

    #[test]
    fn a_log_storm_leaves_room_for_metrics_and_traces() {
        let budget = Arc::new(Budget::new(8000, Headroom::default()));
        let held = [Signal::Logs, Signal::Metrics, Signal::Traces].map(|s| fill(&budget, s, 0));
        assert_eq!(budget.held_bytes(), [2000, 6000, 1000]);
        drop(held);
        assert_eq!(budget.held_bytes(), [0; 3]);
    }

    #[test]
    fn storms_leave_room_for_a_quiet_tenant_of_the_same_signal() {
        let budget = Arc::new(Budget::new(80_000, Headroom::default()));
        let held = [1, 2, 3].map(|tenant| fill(&budget, Signal::Logs, tenant));
        assert_eq!(held.each_ref().map(Vec::len), [600, 86, 12]);
    }

    #[test]
    fn and_for_one_whose_signal_stops_sooner() {
        let budget = Arc::new(Budget::new(80_000, Headroom::default()));
        let _storms = [Signal::Logs, Signal::Metrics].map(|signal| fill(&budget, signal, 1));
        assert!(fill(&budget, Signal::Logs, 2).len() > 60);
    }

    #[test]
    fn so_does_one_that_is_held_to_its_neighbours_rate() {
        let budget = Arc::new(Budget::new(80_000, Headroom::default()));
        let now = Duration::ZERO;
        let admit = |tenant| {
            budget
                .admit(Signal::Logs, &[Share { is_backlog: tenant == 1, ..share(tenant, 50) }], now)
                .ok()
        };
        let pair = || Some((admit(1)?, admit(2)?));
        let _held = Vec::from_iter(std::iter::from_fn(pair));
        assert!(fill(&budget, Signal::Logs, 2).len() > 80);
    }

    #[test]
    fn a_process_with_no_memory_left_refuses_quiet_tenants_too() {
        let budget = Arc::new(Budget::new(80_000, Headroom::default()));
        let _busiest = budget.admit(Signal::Metrics, &[share(1, 5000)], Duration::ZERO).unwrap();
        budget.headroom.set(0);
        assert_eq!(Signal::ALL.map(|signal| fill(&budget, signal, 2).len()), [0; 3]);
    }

    #[test]
    fn a_process_that_is_short_of_memory_flushes_and_refuses_sooner() {
        let budget = Arc::new(Budget::new(8000, Headroom::default()));
        budget.replace(Signal::Logs, 0, 4000);
        assert_eq!(budget.excess_bytes(), 0);
        budget.headroom.set(1000);
        assert_eq!(budget.excess_bytes(), 875);
        assert_eq!(fill(&budget, Signal::Logs, 0).len(), 1);
        assert!(!fill(&budget, Signal::Metrics, 0).is_empty());
    }
}
