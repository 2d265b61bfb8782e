//! The watermark: the time up to which senders have had their chance to deliver.
//!
//! Senders keep their records through an outage, and resend them after a back-off. Until then a
//! live series looks like one that has ended. So the watermark stands at the start of an outage
//! until writes have worked for long enough. Otherwise it is the present.
//!
//! Each node finds outages as gaps between its probes, which are small writes. A probe holds what its
//! node knew before it, so a node that starts or wakes learns from the others whether the gap was
//! only its own.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use treering_core::{Result, Tenant};

use crate::{
    Ruler,
    lines::{OUTAGE_TOLERANCE_MS, Stream, to_json},
};

/// All nodes probe at the same moments and in one stream, so that their probes share a PUT.
const PROBE_EVERY_MS: i64 = 2000;
/// A shorter gap may be a takeover, which senders' requests wait through.
const SHORTEST_OUTAGE_MS: i64 = 5000;
/// The OpenTelemetry Collector tries again within 45 s, and Prometheus within 5 s.
const LONGEST_WAIT_MS: i64 = 60_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Watermark {
    /// When a probe last worked.
    worked_ms: i64,
    /// The outages that senders may not have got over, oldest first.
    outages: Vec<Outage>,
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
            let wait_ms = (2 * (now - failing_since)).min(LONGEST_WAIT_MS);
            if self.outages.last().is_none_or(|last| last.wait_ms < wait_ms) {
                self.outages.push(Outage { since_ms: self.worked_ms, wait_ms });
            }
        }
        self.worked_ms = self.worked_ms.max(now);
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
            *ruler.watermark.lock() = Watermark { worked_ms: ruler.now_millis(), outages: vec![] };
        }
        return Ok(());
    };
    let mut known = ruler.watermark.lock().clone();
    stream().write(ruler, ruler.config.host.time(), &to_json(&known)).await?;
    let now = ruler.now_millis();
    if !known.writes_work(now) {
        let read = move |ruler: Arc<Ruler>, query| async move {
            let backend = &*ruler.config.backend;
            let stream = stream();
            stream.latest::<Watermark>(backend, &query, now - OUTAGE_TOLERANCE_MS).await
        };
        // If they cannot be read, the gap counts as everyone's.
        let others = ruler.query(&Tenant::default(), read).await.unwrap_or_default();
        known.worked_ms = known.worked_ms.max(first_rule_ms.min(now));
        known =
            others.into_iter().fold(known, |a, b| if b.worked_ms > a.worked_ms { b } else { a });
    }
    known.note_success(now);
    *ruler.watermark.lock() = known;
    Ok(())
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
