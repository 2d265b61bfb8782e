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
    Error, Overrides, Result,
    quota::{Grant, Others, Quota, Report, Use, ceiling},
};
use treering_map::{Holding, Map, MemberId, message::Request, timers::CALL_TIMEOUT};

use super::Node;

/// A writer's report counts for this long.
const SILENCE: Duration = Duration::from_secs(3);
/// A database that no writer can open must not stop all new series for good.
const UNCOUNTED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Quotas {
    /// When each came. What it says is held includes what was then granted.
    reports: BTreeMap<MemberId, (Duration, Report)>,
    /// The reports' sums, so that an answer takes no longer for more writers.
    totals: BTreeMap<Quota, Total>,
    /// By epoch, since when some database has not been counted.
    uncounted_since: BTreeMap<u32, Duration>,
}

/// The sum of some writers' uses of one quota.
#[derive(Clone, Copy, Default)]
struct Total {
    /// As the latest of them has it.
    limit: usize,
    reports: usize,
    /// How many of them have series, or want some.
    users: usize,
    used: usize,
    runaway: usize,
    shares: usize,
    waiting: usize,
}

/// Adds a report with `usize::wrapping_add`, or takes it out with `usize::wrapping_sub`.
fn tally(totals: &mut BTreeMap<Quota, Total>, report: &Report, apply: fn(usize, usize) -> usize) {
    for (&quota, usage) in &report.uses {
        let sum = totals.entry(quota).or_default();
        *sum = Total {
            limit: usage.limit,
            reports: apply(sum.reports, 1),
            users: apply(sum.users, is_in_use(usage).into()),
            used: apply(sum.used, usage.used),
            runaway: apply(sum.runaway, usage.runaway),
            shares: apply(sum.shares, usage.held.max(usage.used)),
            waiting: apply(sum.waiting, usage.waiting),
        };
        if sum.reports == 0 {
            totals.remove(&quota);
        }
    }
}

fn is_in_use(usage: &Use) -> bool {
    usage.used > 0 || usage.waiting > 0
}

impl Quotas {
    pub fn deal(
        &mut self,
        (map, now): (&Map, Duration),
        writer: MemberId,
        report: &Report,
    ) -> BTreeMap<Quota, Grant> {
        let holdings = |epoch: u32| {
            map.epochs
                .iter()
                .rfind(|candidate| candidate.id == epoch)
                .map_or(&[][..], |candidate| &candidate.holdings)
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
        let is_over = |&id: &MemberId, heard: &mut (Duration, Report)| {
            id == writer || now > heard.0 + SILENCE
        };
        for (_, (_, over)) in self.reports.extract_if(.., is_over) {
            tally(&mut self.totals, &over, usize::wrapping_sub);
        }
        let other_reports = || self.reports.values().map(|heard| &heard.1);
        // Every writer gets a share of each limit that is in use, so that a standby has one when it takes over.
        let theirs =
            self.totals.iter().filter(|total| total.1.users > 0).map(|(&of, sum)| (of, sum.limit));
        let reported = report
            .uses
            .iter()
            .filter(|entry| is_in_use(entry.1))
            .map(|(&of, usage)| (of, usage.limit));
        let limits = BTreeMap::from_iter(theirs.chain(reported));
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
            let is_counted = |(range, holding): (usize, &Holding)| {
                holding.dormant().is_some() || counted.contains_key(&range)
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
                    ranges.iter().all_unique() && !ranges.iter().any(|range| seen.contains(range));
                seen.extend(ranges.into_iter().filter(|_| is_apart));
                is_apart
            };
            let may_refuse = is_apart(own_ranges);
            let sharing = Vec::from_iter(other_reports().filter(|other| !is_apart(ranges(other))));
            let round = Round {
                totals: &self.totals,
                writers: self.reports.len() + 1,
                sharing,
                is_whole,
                is_exact,
            };
            for (&quota, &limit) in limits.range((epoch, 0)..=(epoch, u64::MAX)) {
                let may_refuse = may_refuse && report.uses.contains_key(&quota);
                let usage = report.uses.entry(quota).or_insert(Use { limit, ..Use::default() });
                grants.insert(quota, round.grant(quota, usage, may_refuse));
            }
        }
        tally(&mut self.totals, &report, usize::wrapping_add);
        self.reports.insert(writer, (now, report));
        grants
    }
}

/// What the reports say of one epoch.
struct Round<'a> {
    /// The sums of the other writers' reports.
    totals: &'a BTreeMap<Quota, Total>,
    writers: usize,
    /// The other writers' reports that have a database which another has counted.
    sharing: Vec<&'a Report>,
    /// Each database is in the reports at least once, or exactly once.
    is_whole: bool,
    is_exact: bool,
}

impl Round<'_> {
    fn grant(&self, quota: Quota, usage: &mut Use, may_refuse: bool) -> Grant {
        let theirs = self.totals.get(&quota).copied().unwrap_or_default();
        let used = usage.used + theirs.used;
        let waiting = usage.waiting + theirs.waiting;
        let mut sure = Others { used: theirs.used, runaway: theirs.runaway };
        for other in self.sharing.iter().filter_map(|report| report.uses.get(&quota)) {
            sure.used -= other.used;
            sure.runaway -= other.runaway;
        }
        // A runaway must not get at the room past the limit, so that is dealt last.
        let is_full = may_refuse && usage.used + sure.used >= usage.limit;
        let most = ceiling(usage.limit, if is_full { usage.runaway + sure.runaway } else { 0 });
        let free = most.saturating_sub(used);
        // Writers keep a quarter of the rest between them, and so seldom wait.
        let wanted = usage.used + usage.waiting + free.saturating_sub(waiting) / 4 / self.writers;
        let dealt = if self.is_whole { wanted.min(most.saturating_sub(theirs.shares)) } else { 0 };
        let kept = if self.is_exact { 0 } else { usage.held.min(most.saturating_sub(sure.used)) };
        let share = dealt.max(kept).max(usage.used);
        usage.held = usage.held.max(share);
        Grant { share, others: may_refuse.then_some(sure) }
    }
}

impl Node {
    /// Counts the series of the databases that this writer has taken over and not yet written to.
    pub fn count_series(&self) {
        self.0.writer.open_databases().iter().for_each(|(_, database)| database.count_series());
    }

    /// `uses` gives all that this writer's tables have counted.
    pub async fn ask_for_quotas(
        &self,
        uses: impl FnOnce() -> Report,
    ) -> Result<BTreeMap<Quota, Grant>> {
        let open = self.0.writer.open_databases();
        open.iter().for_each(|(_, database)| database.count_series());
        let mut report = uses();
        // A damaged table counts nothing, and takes no series either.
        for id in open.into_iter().map(|opened| opened.0.database) {
            report.databases.extend((!report.databases.contains(&id)).then_some(id));
        }
        self.ask_coordinator(Request::Quotas(self.0.cx.id, report)).await
    }

    /// Exchanges what this gateway has taken of the tenants' rates for what all have.
    pub async fn settle_rates(&self, overrides: &Overrides) {
        let request = Request::Rates(self.0.cx.id, overrides.throttle().report());
        let balances = self.ask_coordinator(request).await.unwrap_or_default();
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
            let usage = Use { limit: 100, used, held: used, waiting: 100, ..Use::default() };
            let databases = ranges.iter().map(|&range| DatabaseId { epoch: 0, range }).collect();
            let report = Report { databases, uses: [((0, 0), usage)].into() };
            let now = Duration::from_secs(second);
            let grant = quotas.deal_among(|_| &[Holding::Vacant; 2], now, MemberId(writer), report)
                [&(0, 0)];
            (grant.share, grant.others.map(|others| others.used))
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

    #[test]
    fn an_answer_for_many_tenants_takes_no_longer_among_many_writers() {
        let [few, many] = [2, 100].map(|writers: u64| {
            let mut quotas = Quotas::default();
            let usage = Use { limit: 1000, used: 1, ..Use::default() };
            let answer = |turn| {
                let uses = (0..1000).map(|seed| ((0, seed), usage)).collect();
                let report = Report { databases: Vec::new(), uses };
                let started = cpu_time::ThreadTime::now();
                quotas.deal_among(|_| &[], Duration::ZERO, MemberId(turn % writers), report);
                started.elapsed()
            };
            Vec::from_iter((0..writers + 20).map(answer)).into_iter().rev().take(20).min().unwrap()
        });
        assert!(many < 4 * few, "{many:?} and {few:?}");
    }

    #[test]
    #[should_panic = "every grant is repeated in every round"]
    fn known_issue_a_round_without_news_costs_nothing_for_each_tenant() {
        let mut quotas = Quotas::default();
        let usage = Use { limit: 1000, used: 1, ..Use::default() };
        let uses = (0..1000).map(|seed| ((0, seed), usage)).collect();
        quotas.deal_among(
            |_| &[],
            Duration::ZERO,
            MemberId(1),
            Report { databases: Vec::new(), uses },
        );
        let mut idle =
            || quotas.deal_among(|_| &[], Duration::ZERO, MemberId(2), Report::default());
        idle();
        assert!(idle().len() < 1000, "every grant is repeated in every round");
    }
}
