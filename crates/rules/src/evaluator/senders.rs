//! Whether the senders of what a group reads may still owe records after an outage.

use std::{collections::BTreeSet, ops::Range};

use foldhash::HashSet;
use treering_core::{METRIC_NAME, Result};
use treering_promql::{Data, Timing};

use super::{Evaluator, Patience, recorded::equal};
use crate::{
    catalog::Stored,
    checkpoint,
    outage::{Outages, SETTLE_MS, SHORTEST_MS, Trust, probe_after},
};

/// A group whose checkpoint is this much behind its interval has waited for more than a takeover.
const LOST_TIME_MS: i64 = 15_000;
const LOOK_EVERY_MS: i64 = 1500;
const MINUTE_MS: i64 = 60_000;
/// The samples of a longer outage are too many to count, so its senders get their whole time.
const MAX_COUNTED_MS: i64 = 300_000;
/// A removed rule probes about every 6 s. A longer gap than this may hide an outage.
const STEADY_PROBES_MS: i64 = 2 * SHORTEST_MS;
const MAX_RETRACED_MS: i64 = 15 * MINUTE_MS;

#[derive(Default)]
pub struct Senders {
    /// The end of the last outage that they were seen to have caught up with.
    resent_until: i64,
    look_at: i64,
    probe_at: i64,
    /// The end of an outage, and the first metric that lacked samples of it.
    lagging: (i64, String),
}

impl Evaluator {
    /// Since the last evaluation, all nodes may have been down, or writes have failed. If anything
    /// points to that, it counts as an outage until the next write works.
    pub(super) async fn suspect_outage(&mut self, now: i64) -> Result<()> {
        let Stored { created_ms, revived_ms, ref group, .. } = *self.stored;
        // A group that is back before its deletion has ended anything still has much to lose.
        // After a restart, that includes the alerts which it sent and never stored.
        let has_unstored = now < self.ruler.started_ms + SETTLE_MS
            && self.stored.former.iter().any(|own| self.state.changed_ms < Some(own.until_ms));
        let began = if self.state.rules.is_empty() && !has_unstored { revived_ms } else { 0 };
        let last = self.state.time_ms.unwrap_or(created_ms).max(began);
        let failed =
            self.ruler.failed_writes.lock().clone().filter(|own| now < own.end + SETTLE_MS);
        let is_behind = last + group.interval_ms() + LOST_TIME_MS < now;
        let is_suspected = failed.is_some() || is_behind;
        if !is_suspected && last >= self.ruler.started_ms {
            self.outages.get_mut().note(last..last, true);
            return Ok(());
        }
        let probes = self.probes(last, now).await?;
        *self.outages.get_mut() = match failed {
            Some(failed) => retrace(failed.start.min(last)..failed.end, &probes, now),
            None if is_behind => retrace(last..last, &probes, now),
            None => {
                let next = self.time_at(last) + self.stored.group.interval_ms();
                let ((since, is_missed), mut own) =
                    (follow_probes(last, &probes, next, now), Outages::default());
                own.note(since..since, !is_missed);
                own
            }
        };
        Ok(())
    }

    async fn probes(&self, last: i64, now: i64) -> Result<Vec<i64>> {
        let stored = self.stored.clone();
        let probes = self.retrying(Patience::Brief, move |ruler, query| {
            let (stored, millis) = (stored.clone(), last..now.max(last));
            async move { checkpoint::probes(&*ruler.config.backend, &query, &stored, millis).await }
        });
        Ok(probes.await?.unwrap_or_default())
    }

    /// The last time from which writes have worked for a minute in all, by the probes.
    pub(super) async fn resent_by_now(&self) -> Result<Option<i64>> {
        let now = self.ruler.now_millis();
        let probes = self.probes(now - MAX_RETRACED_MS, now).await?;
        Ok(last_minute_of_work(&probes))
    }

    /// Shows a later evaluator that writes worked while this one waited. It does not show that
    /// senders got through, so only a failure counts here.
    pub async fn probe_while_waiting(&mut self) -> Result<()> {
        let now = self.ruler.now_millis();
        if now < self.senders.probe_at {
            return Ok(());
        }
        self.senders.probe_at = now + SHORTEST_MS;
        match self.write_probe().await {
            Ok(()) if self.ruler.now_millis() < self.senders.probe_at => Ok(()),
            outcome => self.note_write(now, outcome),
        }
    }

    pub fn trust(&self, time: i64) -> Trust {
        if !self.writes_are_failing() && !self.reads_records() {
            return Trust::Full;
        }
        self.trust_after(time, self.senders.resent_until)
    }

    pub(super) fn trust_after(&self, time: i64, resent_until: i64) -> Trust {
        let now = self.ruler.now_millis();
        let own = self.outages.lock().trust(time, now, resent_until);
        own.min(self.ruler.outages.lock().trust(time, now, resent_until))
    }

    /// When to [`Self::probe`] before the next time, if an outage could spoil that time.
    pub fn probe_at(&self, time: i64) -> Option<i64> {
        let has_alerts = |id| self.state.rules.get(&id).is_some_and(|own| own.worst().is_some());
        let is_exposed =
            self.compiled().any(|(id, rule)| rule.alerting.is_none() || has_alerts(id));
        self.outages.lock().probe_at(time).filter(|_| is_exposed && self.reads_records())
    }

    pub(super) fn reads_records(&self) -> bool {
        self.inputs().is_none_or(|names| !names.is_empty())
    }

    /// The metrics that the group reads and does not give itself. `None` if that may be anything.
    fn inputs(&self) -> Option<BTreeSet<&str>> {
        let (mut given, mut inputs) = (HashSet::default(), BTreeSet::new());
        for (_, rule) in self.compiled() {
            let read = rule.metrics_read()?.iter().map(String::as_str);
            inputs.extend(read.filter(|name| !given.contains(name)));
            given.extend(rule.alerting.is_none().then_some(&*rule.name));
        }
        Some(inputs)
    }

    /// Ends a time's wait for slow senders, if all that the group reads has caught up.
    pub async fn look_for_senders(&mut self, time: i64) -> Result<()> {
        if self.ruler.now_millis() < self.senders.look_at
            || self.trust_after(time, i64::MAX) == Trust::None
        {
            return Ok(());
        }
        let outages = [&self.outages, &self.ruler.outages]
            .map(|own| Vec::from_iter(own.lock().affecting(time).cloned()));
        let hull = |a: Range<i64>, b: Range<i64>| a.start.min(b.start)..a.end.max(b.end);
        let (Some(outage), Some(inputs)) =
            (outages.concat().into_iter().reduce(hull), self.inputs())
        else {
            return Ok(());
        };
        let (end, name) = &self.senders.lagging;
        let first = if *end == outage.end { &**name } else { "" };
        for name in Vec::from_iter(inputs.range(first..).map(|&name| name.to_owned())) {
            if !self.has_caught_up(&name, &outage).await? {
                self.senders.lagging = (outage.end, name);
                self.senders.look_at = self.ruler.now_millis() + LOOK_EVERY_MS;
                return Ok(());
            }
        }
        self.senders.resent_until = outage.end;
        Ok(())
    }

    /// Whether each series that has not ended has a sample since the outage. Some senders resend out
    /// of order, so it must also have as many from the outage as from the time before.
    async fn has_caught_up(&self, metric: &str, outage: &Range<i64>) -> Result<bool> {
        if outage.end - outage.start > MAX_COUNTED_MS {
            return Ok(false);
        }
        let (all, now) = (format!("{{{}}}", equal(METRIC_NAME, metric)), self.ruler.now_millis());
        // Usual intervals divide a minute, so two such windows have the same count.
        let window_ms = (outage.end - outage.start + MINUTE_MS - 1) / MINUTE_MS * MINUTE_MS;
        let [start, end] =
            [outage.end - window_ms, outage.end].map(|millis| millis as f64 / 1000.0);
        let window = format!("{all}[{window_ms}ms]");
        let text = format!(
            "count(timestamp({all}) < {end} or ({all} and (count_over_time({window} @ {end}) \
             or 0 * timestamp({all})) < count_over_time({window} @ {start})))"
        );
        let mut timing = Timing::instant(now);
        timing.lookback += now - outage.start;
        Ok(matches!(self.read(text, timing).await?, Some(Data::Vector(late)) if late.is_empty()))
    }
}

/// Up to when former evaluators probed on time after `last`, and whether a probe has been missed.
fn follow_probes(last: i64, probes: &[i64], next: i64, now: i64) -> (i64, bool) {
    let mut worked_at = last;
    for &at in probes {
        if at >= probe_after(worked_at, next).unwrap_or(next) + SHORTEST_MS {
            return (worked_at, true);
        }
        worked_at = at;
    }
    (worked_at, probe_after(worked_at, next).is_none_or(|due| due < now))
}

/// An outage that took at least `known` lasted until probes came steadily. So a move, which leaves
/// only a short gap in them, does not begin the wait anew.
fn retrace(known: Range<i64>, probes: &[i64], now: i64) -> Outages {
    let (mut outages, mut worked_at) = (Outages::default(), known.start);
    for &at in probes.iter().filter(|&&at| at > known.end).chain([&now]) {
        if at - worked_at >= LOST_TIME_MS || worked_at == known.start {
            outages = Outages::default();
            outages.note(known.start..known.start, false);
        } else if at - worked_at >= SHORTEST_MS * 3 / 2 || at == now {
            outages.note(worked_at..worked_at, false);
        }
        if at < now {
            outages.note(at..at, true);
        }
        worked_at = at;
    }
    outages
}

/// A moment between two failures is no time of work.
fn last_minute_of_work(probes: &[i64]) -> Option<i64> {
    let mut worked_ms = 0;
    for run in probes.chunk_by(|a, b| b - a <= STEADY_PROBES_MS).rev() {
        let (start, end) = (run[0], run[run.len() - 1]);
        let time = end - (SETTLE_MS - worked_ms);
        if end - start < SHORTEST_MS {
            continue;
        } else if start <= time {
            return Some(time);
        }
        worked_ms += end - start;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_that_get_through_a_flapping_store_show_no_time_of_work() {
        let probes = |gap_ms: i64| Vec::from_iter((0..=20).map(|n| n * gap_ms));
        assert_eq!(last_minute_of_work(&probes(6000)), Some(60_000));
        assert_eq!(last_minute_of_work(&probes(13_000)), None);
        let pairs = Vec::from_iter((0..100).flat_map(|n| [n * 13_000, n * 13_000 + 1000]));
        assert_eq!(last_minute_of_work(&pairs), None);
    }
}
