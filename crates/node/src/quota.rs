//! The coordinator's node deals out the tenants' quotas. It keeps nothing that writers do not repeat each second.
//!
//! It deals more, and lets writers refuse, only while each database is counted by exactly one of them.

use std::{collections::BTreeMap, time::Duration};

use itertools::Itertools;
use treering_core::{
    Error, Result, Signal,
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
    /// By epoch, since when some database has been counted twice or not at all.
    inexact_since: BTreeMap<u32, Duration>,
}

impl Quotas {
    pub fn deal(
        &mut self,
        (map, now): (&Map, Duration),
        writer: MemberId,
        report: &Report,
    ) -> BTreeMap<Quota, Grant> {
        let awake = |epoch: u32| {
            let holdings = map.epochs.iter().rfind(|own| own.id == epoch).map(|own| &own.holdings);
            let all = (0..).zip(holdings.into_iter().flatten());
            all.filter(|own| !matches!(own.1, Holding::Dormant(_))).map(|own| own.0).collect()
        };
        self.deal_among(awake, now, writer, report.clone())
    }

    fn deal_among(
        &mut self,
        awake_ranges: impl Fn(u32) -> Vec<u32>,
        now: Duration,
        writer: MemberId,
        mut report: Report,
    ) -> BTreeMap<Quota, Grant> {
        self.reports.retain(|_, (at, _)| now <= *at + SILENCE);
        let all = || self.reports.values().flat_map(|own| own.1.uses.keys());
        self.inexact_since.retain(|epoch, _| all().any(|quota| quota.0 == *epoch));
        self.reports.remove(&writer);
        let other_reports = || self.reports.values().map(|own| &own.1);
        let is_known = |&epoch: &u32| {
            let counted = other_reports().flat_map(|own| &own.databases).chain(&report.databases);
            let times = counted.filter(|id| id.epoch == epoch).counts_by(|id| id.range);
            if awake_ranges(epoch).iter().all(|range| times.get(range) == Some(&1)) {
                self.inexact_since.remove(&epoch);
                return true;
            }
            now >= *self.inexact_since.entry(epoch).or_insert(now) + UNCOUNTED_FOR
        };
        let known = Vec::from_iter(report.uses.keys().map(|own| own.0).dedup().filter(is_known));
        let grant = |(quota, own): (&Quota, &mut Use)| {
            let (mut others, mut their_shares, mut writers) = (Others::default(), 0, 1);
            for other in other_reports().filter_map(|report| report.uses.get(quota)) {
                others.used += other.used;
                others.runaway += other.runaway;
                (their_shares, writers) = (their_shares + other.held, writers + 1);
            }
            // A runaway must not get at the room past the limit, so that is dealt last.
            let (used, is_known) = (own.used + others.used, known.contains(&quota.0));
            let runaway =
                if is_known && used >= own.limit { own.runaway + others.runaway } else { 0 };
            let most = ceiling(own.limit, runaway);
            let wanted = match most.saturating_sub(used) {
                _ if !is_known => own.held,
                free if own.wants_more => own.used + free,
                // Those that grow slowly keep a quarter of the rest between them, and so seldom wait.
                free => own.used + free / 4 / writers,
            };
            let share = wanted.min(most.saturating_sub(their_shares)).max(own.used);
            own.held = own.held.max(share);
            (*quota, Grant { share, others: is_known.then_some(others) })
        };
        let grants = report.uses.iter_mut().map(grant).collect();
        self.reports.insert(writer, (now, report));
        grants
    }
}

impl Node {
    /// `uses` gives all that this writer's tables have counted.
    pub async fn ask_for_quotas(
        &self,
        uses: impl FnOnce() -> BTreeMap<Quota, Use>,
    ) -> Result<BTreeMap<Quota, Grant>> {
        let (cx, map) = (&self.0.cx, self.map());
        let address = map.coordinator.and_then(|lease| map.address(lease.member));
        let address = address.ok_or_else(|| Error::Unavailable("no node coordinates".into()))?;
        // Held, so that none takes its series out of the count meanwhile.
        let open = self.0.writer.open_databases();
        for (target, database) in &open {
            database.table(Signal::Metrics).count_series(target.database.epoch);
        }
        let uses = uses();
        let databases = open.into_iter().map(|own| own.0.database).collect();
        let request = Request::Quotas(cx.id, Report { databases, uses });
        cx.call(address, &request, CALL_TIMEOUT).await
    }
}

#[cfg(test)]
mod tests {
    use treering_core::DatabaseId;

    use super::*;

    #[test]
    fn nothing_is_dealt_or_refused_while_a_database_is_counted_twice_or_not_at_all() {
        let mut quotas = Quotas::default();
        let mut report = |second, writer, ranges: &[u32], used| {
            let own = Use { limit: 100, used, held: used, wants_more: true, runaway: 0 };
            let databases = ranges.iter().map(|&range| DatabaseId { epoch: 0, range }).collect();
            let report = Report { databases, uses: [((0, 0), own)].into() };
            let now = Duration::from_secs(second);
            let grant = quotas.deal_among(|_| vec![0, 1], now, MemberId(writer), report)[&(0, 0)];
            (grant.share, grant.others.map(|own| own.used))
        };
        assert_eq!(report(0, 1, &[0], 50), (50, None));
        assert_eq!(report(0, 2, &[1], 40), (50, Some(50)));
        // The first dies, and its standby has its series.
        assert_eq!(report(1, 3, &[0], 50), (50, None));
        assert_eq!(report(2, 2, &[1], 40), (40, None));
        assert_eq!(report(4, 3, &[0], 50), (60, Some(40)));
        // It hands them to a writer that cannot open them.
        assert_eq!(report(5, 3, &[], 0), (0, None));
        (6..35).for_each(|second| assert_eq!(report(second, 2, &[1], 40), (40, None)));
        assert_eq!(report(35, 2, &[1], 40), (100, Some(0)));
    }
}
