//! The watermark: the time up to which senders have had their chance to deliver.
//!
//! Senders keep their records through an outage, and resend them after a back-off. Until then a
//! live series looks like one that has ended. So the watermark stands at the start of an outage
//! until writes have worked for long enough. Otherwise it is the present.
//!
//! Each node finds outages as gaps between its probes, which are small writes. A probe holds what its
//! node knew before it, so a node that starts or wakes learns from the others whether the gap was
//! only its own.
//!
//! Gateways also turn away writes while probes get through, as for a tenant's limit or one database.
//! Those [setbacks](treering_core::setbacks) hold the watermark only for the rules that read that flow.

use std::{sync::Arc, time::Duration};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use treering_core::{
    Result, Signal, Tenant,
    setbacks::{Spell, flow, wait_after_ms},
    throttle::Flow,
};

use crate::{
    Ruler,
    catalog::Stored,
    group::Language,
    lines::{OUTAGE_TOLERANCE_MS, Stream, to_json},
    rule::Rule,
};

/// All nodes probe at the same moments and in one stream, so that their probes share a PUT.
const PROBE_EVERY_MS: i64 = 2000;
/// A shorter gap may be a takeover, which senders' requests wait through.
const SHORTEST_OUTAGE_MS: i64 = 5000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Watermark {
    /// When a probe last worked.
    worked_ms: i64,
    /// The outages that senders may not have got over, oldest first.
    outages: Vec<Outage>,
    /// Covers all that the node knew of at that probe. No gateway may be left to tell a starting node whose they were.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    setbacks: Option<Spell>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Outage {
    since_ms: i64,
    /// For how much longer writes must work.
    wait_ms: i64,
}

impl Watermark {
    pub fn millis(&self) -> i64 {
        self.outages.first().map_or(self.worked_ms + SHORTEST_OUTAGE_MS, |first| first.since_ms)
    }

    pub fn writes_work(&self, now: i64) -> bool {
        now < self.worked_ms + SHORTEST_OUTAGE_MS
    }

    /// When writes last worked, if they fail now. A node that has just started does not know.
    pub fn failing_since_ms(&self, now: i64) -> Option<i64> {
        (self.worked_ms > 0 && !self.writes_work(now)).then_some(self.worked_ms)
    }

    fn note_success(&mut self, now: i64) {
        if self.writes_work(now) {
            let worked_for = (now - self.worked_ms).max(0);
            self.outages.iter_mut().for_each(|outage| outage.wait_ms -= worked_for);
            self.outages.retain(|outage| outage.wait_ms > 0);
        } else {
            // A sender's back-off grows with all the time for which it has been failing.
            let failing_since = self.millis().min(self.worked_ms);
            let wait_ms = wait_after_ms(now - failing_since);
            if self.outages.last().is_none_or(|last| last.wait_ms < wait_ms) {
                self.outages.push(Outage { since_ms: self.worked_ms, wait_ms });
            }
        }
        self.worked_ms = self.worked_ms.max(now);
    }
}

/// The senders that a rule of a tenant's group reads directly.
pub fn flows_read(rule: &Rule, group_tenant: &Tenant) -> Vec<Flow> {
    let signals: &[_] = match rule.language {
        Language::Logql => &[Signal::Logs],
        Language::Promql if rule.names_span_metrics() => &[Signal::Metrics, Signal::Traces],
        Language::Promql => &[Signal::Metrics],
    };
    flows(&rule.tenants(group_tenant), signals)
}

/// The senders of some tenants, and of all those from which their groups record.
pub fn flows_behind(ruler: &Ruler, mut tenants: Vec<Tenant>) -> Vec<Flow> {
    let mut across = groups_across_tenants(ruler);
    while let Some(at) = across.iter().position(|(stored, _)| tenants.contains(&stored.key.tenant))
    {
        let (_, sources) = across.swap_remove(at);
        tenants = tenants.into_iter().chain(sources.members()).unique().collect();
    }
    flows(&tenants, &Signal::ALL)
}

/// The groups that have `source_tenants`, each with those.
fn groups_across_tenants(ruler: &Ruler) -> Vec<(Arc<Stored>, Tenant)> {
    let sources = |stored: &Stored| stored.group.sources().ok().flatten();
    let groups = ruler.catalog.groups(|stored| sources(stored).is_some());
    groups.into_iter().filter_map(|stored| sources(&stored).map(|found| (stored, found))).collect()
}

/// Flows that take a pass over all groups to find, with the catalog's revision in which they were.
#[derive(Default)]
pub struct DistantFlows(Option<(u64, Vec<Flow>)>);

impl DistantFlows {
    /// [`Ruler::owed_from_ms`] of them. As a rule no sender owes anything, and they are not sought.
    pub fn owed_from_ms(&mut self, ruler: &Ruler, find: impl FnOnce() -> Vec<Flow>) -> Option<i64> {
        ruler.config.setbacks.of_all_flows(ruler.now_millis())?;
        let revision = ruler.catalog.revision();
        let known = self.0.take().filter(|(found_in, _)| *found_in == revision);
        let (_, flows) = self.0.insert(known.unwrap_or_else(|| (revision, find())));
        ruler.owed_from_ms(flows)
    }
}

fn flows(tenants: &[Tenant], signals: &[Signal]) -> Vec<Flow> {
    let of_tenant = |tenant| signals.iter().map(move |&signal| flow(tenant, signal));
    tenants.iter().flat_map(of_tenant).collect()
}

impl Ruler {
    /// The time up to which the senders of some flows have had their chance. Unless they have been
    /// kept from writing, it is not before the present.
    pub(crate) fn watermark(&self, flows: &[Flow]) -> i64 {
        let of_cluster = self.watermark.lock().millis();
        self.owed_from_ms(flows).map_or(of_cluster, |owed_ms| owed_ms.min(of_cluster))
    }

    /// The time from which senders that were turned away may owe records. A tenant that never ceases
    /// to pass its limit has its alerts end as late as any times can be settled.
    pub(crate) fn owed_from_ms(&self, flows: &[Flow]) -> Option<i64> {
        let now = self.now_millis();
        Some(self.config.setbacks.owed_from_ms(flows, now)?.max(now - OUTAGE_TOLERANCE_MS))
    }
}

fn stream() -> Stream {
    let tenant = Tenant::default();
    let name = "watermark".into();
    Stream { tenant, kind: "probes", name, interval_ms: PROBE_EVERY_MS }
}

pub async fn keep_probing(ruler: &Arc<Ruler>) {
    loop {
        if let Err(error) = probe(ruler).await {
            tracing::debug!(%error, "rules cannot write");
        }
        let wait_ms = PROBE_EVERY_MS - ruler.now_millis().rem_euclid(PROBE_EVERY_MS);
        sleep(Duration::from_millis(wait_ms as u64)).await;
    }
}

async fn probe(ruler: &Arc<Ruler>) -> Result<()> {
    // No outage before the first rule matters, so a cluster without rules makes no probe.
    let Some(first_rule_ms) = ruler.catalog.oldest_ms(ruler.now_millis()) else {
        if ruler.catalog.is_read() {
            *ruler.watermark.lock() =
                Watermark { worked_ms: ruler.now_millis(), ..Watermark::default() };
        }
        return Ok(());
    };
    let mut known = ruler.watermark.lock().clone();
    let now = ruler.now_millis();
    let setbacks = &ruler.config.setbacks;
    known.setbacks =
        setbacks.of_all_flows(now).or(known.setbacks.filter(|_| !known.writes_work(now)));
    let written = stream().write(ruler, ruler.config.host.time(), &to_json(&known)).await;
    let now = ruler.now_millis();
    if let Err(error) = written {
        if known.worked_ms == 0 {
            // It has started in an outage. If that is only its own, writes still fail for it.
            let mut known =
                newest(known, learn_from_probes(ruler, now).await?, first_rule_ms.min(now));
            known.worked_ms = known.worked_ms.min(now - SHORTEST_OUTAGE_MS);
            *ruler.watermark.lock() = known;
        }
        return Err(error);
    }
    if !known.writes_work(now) {
        // If they cannot be read, the gap counts as everyone's.
        let others = learn_from_probes(ruler, now).await.unwrap_or_default();
        let spells = Vec::from_iter(others.iter().chain([&known]).filter_map(|it| it.setbacks));
        known = newest(known, others, first_rule_ms.min(now));
        // An outage gives no sender its chance, so a spell that it has interrupted goes on.
        if !known.writes_work(now) {
            let interrupted = spells.into_iter().filter(|spell| known.worked_ms < spell.end_ms());
            interrupted.for_each(|spell| setbacks.inherit(Spell { last_ms: now, ..spell }));
        }
    }
    known.setbacks = setbacks.of_all_flows(now);
    known.note_success(now);
    *ruler.watermark.lock() = known;
    Ok(())
}

/// The watermarks in the last probes of all nodes. It inherits their setbacks.
async fn learn_from_probes(ruler: &Arc<Ruler>, now: i64) -> Result<Vec<Watermark>> {
    let read = move |ruler: Arc<Ruler>, query| async move {
        stream().latest(&*ruler.config.backend, &query, now - OUTAGE_TOLERANCE_MS).await
    };
    let probes: Vec<Watermark> = ruler.query(&Tenant::default(), read).await?;
    for spell in probes.iter().filter_map(|probe| probe.setbacks) {
        ruler.config.setbacks.inherit(spell);
    }
    Ok(probes)
}

fn newest(mut known: Watermark, others: Vec<Watermark>, first_rule_ms: i64) -> Watermark {
    known.worked_ms = known.worked_ms.max(first_rule_ms);
    others.into_iter().fold(known, |a, b| if b.worked_ms > a.worked_ms { b } else { a })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The watermark in seconds, once a probe has worked in every second of these spans.
    fn after(spans: &[(i64, i64)]) -> i64 {
        let mut watermark = Watermark::default();
        let seconds = spans.iter().flat_map(|&(start, end)| start..=end);
        seconds.for_each(|second| watermark.note_success(1000 * second));
        watermark.millis() / 1000
    }

    #[test]
    fn it_stands_at_an_outage_for_twice_its_length_and_at_most_a_minute() {
        assert_eq!(after(&[(0, 10), (14, 15)]), 20);
        assert_eq!([39, 40].map(|end| after(&[(0, 10), (20, end)])), [10, 45]);
        assert_eq!([559, 560].map(|end| after(&[(0, 10), (500, end)])), [10, 565]);
    }

    #[test]
    fn it_moves_on_through_a_row_of_outages() {
        let row = [(0, 10), (40, 70), (100, 130), (160, 190)];
        assert_eq!([2, 3, 4].map(|count| after(&row[..count])), [10, 70, 130]);
    }

    #[test]
    fn moments_in_which_writes_work_end_no_outage_and_take_no_room() {
        let mut watermark = Watermark::default();
        (1..1000).for_each(|n| watermark.note_success(13_000 * n));
        assert_eq!((watermark.millis(), watermark.outages.len()), (0, 3));
    }
}
