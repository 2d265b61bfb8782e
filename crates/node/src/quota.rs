//! The coordinator's node deals out the tenants' quotas. It keeps nothing that writers do not repeat each second.
//!
//! It deals more only from a sum that has every database, and lets a writer refuse only by a sum that has none twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use itertools::Itertools;
use serde::de::DeserializeOwned;
use treering_core::{
    Error, Overrides, Result, Signal,
    quota::{Grant, Others, Quota, Report, Use, ceiling},
};
use treering_map::{Holding, Map, MemberId, message::Request, timers::CALL_TIMEOUT, version};

use super::Node;

/// A writer's report counts for this long.
const SILENCE: Duration = Duration::from_secs(3);
/// A database that no writer can open must not stop all new series for good.
const UNCOUNTED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Quotas {
    /// When each came. What it says is held includes what was then granted.
    reports: BTreeMap<MemberId, (Duration, Report)>,
    /// By epoch, since when some database has not been counted.
    uncounted_since: BTreeMap<u32, Duration>,
}

impl Quotas {
    pub fn deal(
        &mut self,
        (map, now): (&Map, Duration),
        writer: MemberId,
        report: &Report,
    ) -> BTreeMap<Quota, Grant> {
        let holdings = |epoch: u32| {
            map.epochs.iter().rfind(|own| own.id == epoch).map_or(&[][..], |own| &own.holdings)
        };
        self.deal_among(holdings, now, writer, report.clone())
    }

    fn deal_among<'a>(
        &mut self,
        holdings: impl Fn(u32) -> &'a [Holding],
        now: Duration,
        writer: MemberId,
        mut report: Report,
    ) -> BTreeMap<Quota, Grant> {
        self.reports.retain(|&id, (at, _)| id != writer && now <= *at + SILENCE);
        let other_reports = || self.reports.values().map(|own| &own.1);
        // Every writer gets a share of each limit that is in use, so that a standby has one when it takes over.
        let all = other_reports().flat_map(|own| &own.uses).chain(&report.uses);
        let in_use = all.filter(|own| own.1.used > 0 || own.1.wants_more);
        let mut limits = BTreeMap::new();
        limits.extend(in_use.map(|(&quota, own)| (quota, own.limit)));
        let epochs = BTreeSet::from_iter(limits.keys().map(|quota| quota.0));
        self.uncounted_since.retain(|epoch, _| epochs.contains(epoch));

        let mut grants = BTreeMap::new();
        for epoch in epochs {
            let holdings = holdings(epoch);
            let ranges = |report: &Report| {
                Vec::from_iter(
                    report
                        .databases
                        .iter()
                        .filter(|id| id.epoch == epoch)
                        .map(|id| id.range as usize),
                )
            };
            let own_ranges = ranges(&report);
            let counted = other_reports().flat_map(ranges).chain(own_ranges.clone()).counts();
            let is_counted = |(range, own): (usize, &Holding)| {
                own.dormant().is_some() || counted.contains_key(&range)
            };
            let is_whole = if holdings.iter().enumerate().all(is_counted) {
                self.uncounted_since.remove(&epoch);
                true
            } else {
                now >= *self.uncounted_since.entry(epoch).or_insert(now) + UNCOUNTED_FOR
            };
            let is_exact = is_whole && counted.values().all(|&times| times == 1);
            // Of the reports that share a database, only one can bear witness against a tenant.
            let mut seen = BTreeSet::new();
            let mut is_apart = |ranges: Vec<usize>| {
                let is_apart =
                    ranges.iter().all_unique() && !ranges.iter().any(|own| seen.contains(own));
                seen.extend(ranges.into_iter().filter(|_| is_apart));
                is_apart
            };
            let may_refuse = is_apart(own_ranges);
            let others = Vec::from_iter(other_reports().map(|own| (own, is_apart(ranges(own)))));
            let round = Round { others, is_whole, is_exact };
            for (&quota, &limit) in limits.range((epoch, 0)..=(epoch, u64::MAX)) {
                let may_refuse = may_refuse && report.uses.contains_key(&quota);
                let own = report.uses.entry(quota).or_insert(Use { limit, ..Use::default() });
                grants.insert(quota, round.grant(quota, own, may_refuse));
            }
        }
        self.reports.insert(writer, (now, report));
        grants
    }
}

/// What the reports say of one epoch.
struct Round<'a> {
    /// The other writers', each with whether it may be added to this writer's.
    others: Vec<(&'a Report, bool)>,
    /// Each database is in them at least once, or exactly once.
    is_whole: bool,
    is_exact: bool,
}

impl Round<'_> {
    fn grant(&self, quota: Quota, own: &mut Use, may_refuse: bool) -> Grant {
        let (mut sure, mut used, mut their_shares, mut waiting) =
            (Others::default(), own.used, 0, own.waiting.unwrap_or(0));
        for &(report, is_apart) in &self.others {
            let Some(other) = report.uses.get(&quota) else { continue };
            used += other.used;
            their_shares += other.held.max(other.used);
            waiting += other.waiting.unwrap_or(0);
            if is_apart {
                sure.used += other.used;
                sure.runaway += other.runaway;
            }
        }
        // A runaway must not get at the room past the limit, so that is dealt last.
        let is_full = may_refuse && own.used + sure.used >= own.limit;
        let most = ceiling(own.limit, if is_full { own.runaway + sure.runaway } else { 0 });
        let free = most.saturating_sub(used);
        let asked = own.waiting.unwrap_or(if own.wants_more { free } else { 0 });
        // Writers keep a quarter of the rest between them, and so seldom wait.
        let wanted = own.used + asked + free.saturating_sub(waiting) / 4 / (self.others.len() + 1);
        let dealt = if self.is_whole { wanted.min(most.saturating_sub(their_shares)) } else { 0 };
        let kept = if self.is_exact { 0 } else { own.held.min(most.saturating_sub(sure.used)) };
        let share = dealt.max(kept).max(own.used);
        own.held = own.held.max(share);
        Grant { share, others: may_refuse.then_some(sure) }
    }
}

impl Node {
    /// `uses` gives all that this writer's tables have counted.
    pub async fn ask_for_quotas(
        &self,
        uses: impl FnOnce() -> Report,
    ) -> Result<BTreeMap<Quota, Grant>> {
        let open = self.0.writer.open_databases();
        for (target, database) in &open {
            database.table(Signal::Metrics).count_series(target.database);
        }
        let mut report = uses();
        // A damaged table counts nothing, and takes no series either.
        for id in open.into_iter().map(|own| own.0.database) {
            report.databases.extend((!report.databases.contains(&id)).then_some(id));
        }
        self.ask_coordinator(Request::Quotas(self.0.cx.id, report)).await
    }

    /// Exchanges what this gateway has taken of the tenants' rates for what all have.
    pub async fn settle_rates(&self, overrides: &Overrides) {
        let request = Request::Rates(self.0.cx.id, overrides.throttle().report());
        // A node of 0.5.0 neither reports nor answers, and takes an equal share.
        let balances = match self.map().version() >= version::FINER_IDENTITY {
            true => self.ask_coordinator(request).await.unwrap_or_default(),
            false => BTreeMap::new(),
        };
        overrides.throttle().settle(balances, tokio::time::Instant::now());
    }

    async fn ask_coordinator<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let map = self.map();
        let address = map.coordinator.and_then(|lease| map.address(lease.member));
        let address = address.ok_or_else(|| Error::Unavailable("no node coordinates".into()))?;
        self.0.cx.call(address, &request, CALL_TIMEOUT).await
    }
}

#[cfg(test)]
mod tests {
    use treering_core::DatabaseId;

    use super::*;

    #[test]
    fn nothing_is_dealt_while_a_database_is_uncounted_and_none_counts_twice_for_a_refusal() {
        let mut quotas = Quotas::default();
        let mut report = |second, writer, ranges: &[u32], used| {
            let own = Use { limit: 100, used, held: used, wants_more: true, ..Use::default() };
            let databases = ranges.iter().map(|&range| DatabaseId { epoch: 0, range }).collect();
            let report = Report { databases, uses: [((0, 0), own)].into() };
            let now = Duration::from_secs(second);
            let grant = quotas.deal_among(|_| &[Holding::Vacant; 2], now, MemberId(writer), report)
                [&(0, 0)];
            (grant.share, grant.others.map(|own| own.used))
        };
        assert_eq!(report(0, 1, &[0], 50), (50, Some(0)));
        assert_eq!(report(0, 2, &[1], 40), (50, Some(50)));
        // The first dies, and its standby has its series.
        assert_eq!(report(1, 3, &[0], 50), (50, Some(40)));
        assert_eq!(report(2, 2, &[1], 40), (40, Some(50)));
        assert_eq!(report(3, 3, &[0, 0], 100), (100, None));
        assert_eq!(report(4, 3, &[0], 50), (60, Some(40)));
        // It hands them to a writer that cannot open them.
        assert_eq!(report(5, 3, &[], 0), (0, Some(40)));
        (6..35).for_each(|second| assert_eq!(report(second, 2, &[1], 40), (40, Some(0))));
        assert_eq!(report(35, 2, &[1], 40), (100, Some(0)));
    }
}
