//! The revisions of several rules, on their way to the store in one write.

use std::{ops::Range, sync::Arc};

use foldhash::HashSet;
use metrics::counter;
use treering_core::{Fence, KeyScheme, Labels, Reason, Sink, Tenant};
use treering_eval::Grid;
use treering_metrics::{RECORDED_BY, SampleBatch};

use super::{
    reconcile::{Sample, last_of},
    track::Track,
};
use crate::output::{fits, refusal, too_large};

/// A write is made once it has so many samples.
const FULL_ROWS: usize = 50_000;

/// What one rule gave for some times.
struct Share {
    track: usize,
    times: Grid,
    rows: Range<u32>,
    /// Whether the rows are all that those times need.
    is_right: bool,
}

pub struct Writes {
    tenant: Tenant,
    key_scheme: KeyScheme,
    fence: u64,
    batch: SampleBatch,
    shares: Vec<Share>,
    /// The metrics with samples that no query can see yet.
    pub metrics: HashSet<String>,
    /// Whether each share has read those before it, and so fails with them.
    pub is_chained: bool,
}

impl Writes {
    /// The `fence` must be from before any of its rules was evaluated.
    pub fn new(tenant: &Tenant, key_scheme: KeyScheme, fence: u64) -> Self {
        let mut batch = SampleBatch::keyed(tenant, key_scheme);
        batch.fence = Some(Fence { queriers: Some(fence), ..Fence::default() });
        Self {
            tenant: tenant.clone(),
            key_scheme,
            fence,
            batch,
            shares: Default::default(),
            metrics: Default::default(),
            is_chained: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.batch.len() >= FULL_ROWS
    }

    /// Whether it records a time for the first time that is not after `millis`.
    pub fn records_up_to(&self, millis: i64, tracks: &[Track]) -> bool {
        let is_new =
            |share: &Share| tracks[share.track].next_ms <= last_of(share.times).min(millis);
        self.shares.iter().any(is_new)
    }

    pub fn add(
        &mut self,
        (position, track): (usize, &mut Track),
        (times, is_right): (Grid, bool),
        series: impl IntoIterator<Item = (Labels, Vec<(i64, Sample)>)>,
    ) {
        let recorder = track.version.recorder;
        let first_row = self.batch.len() as u32;
        let label = recorder.to_string();
        let mut revised = 0;
        for (labels, samples) in series {
            if !fits(&labels) {
                track.state.error = Some(too_large());
                continue;
            }
            self.batch.series(labels.with(RECORDED_BY, &label).iter());
            for (millis, sample) in samples {
                revised += u64::from(recorder.time_at(millis) < millis);
                sample.add_to(&mut self.batch, millis);
            }
        }
        counter!("treering_rule_samples_revised_total").increment(revised);
        let rows = first_row..self.batch.len() as u32;
        if !rows.is_empty() {
            self.metrics.insert(track.version.metric.clone());
        }
        self.shares.push(Share { track: position, times, rows, is_right });
    }

    /// Drops what was added, as if its write had failed.
    pub fn abandon(&mut self, tracks: &mut [Track]) {
        let Self { shares, .. } =
            std::mem::replace(self, Self::new(&self.tenant, self.key_scheme, self.fence));
        shares.iter().for_each(|share| tracks[share.track].finish(share.times, false, false));
    }

    /// Stores what was added, and tells each track what became of its times.
    pub async fn store(&mut self, sink: &dyn Sink, tracks: &mut [Track]) {
        let Self { batch, shares, is_chained, .. } =
            std::mem::replace(self, Self::new(&self.tenant, self.key_scheme, self.fence));
        let written = if batch.is_empty() {
            Ok(Default::default())
        } else {
            sink.write(Arc::new(batch)).await
        };
        let mut is_broken = false;
        for Share { track, times, rows, is_right } in shares {
            let track = &mut tracks[track];
            let refusals = match &written {
                _ if is_broken => {
                    track.finish(times, false, false);
                    continue;
                }
                Ok(refusals) => refusals.within(rows),
                Err(_) if rows.is_empty() => Default::default(),
                Err(_) => {
                    counter!("treering_rule_group_waits_total").increment(1);
                    track.finish(times, false, false);
                    is_broken = is_chained;
                    continue;
                }
            };
            let has = |reason| refusals.iter().any(|refused| refused.reason == reason);
            // A conflict is another evaluator's revision, which may have read less.
            let is_right = is_right && !has(Reason::Damaged) && !has(Reason::Conflict);
            track.finish(times, !has(Reason::Damaged), is_right);
            is_broken = is_chained && has(Reason::Damaged);
            if let Some(first) = refusals.iter().find(|refused| refused.reason != Reason::Conflict)
            {
                track.state.error = Some(refusal(first.reason, &first.example));
            }
            match refusals.iter().find(|refused| leaves_hole(refused.reason)) {
                Some(first) => track.note_refused(times, refusal(first.reason, &first.example)),
                None if is_right => track.note_stored(times),
                None => {}
            }
        }
    }
}

/// Whether a sample that was refused so is missed, and nothing else would have it written again.
fn leaves_hole(reason: Reason) -> bool {
    let is_unwanted = matches!(reason, Reason::TooOld | Reason::Deleted | Reason::Imported);
    !is_unwanted && !matches!(reason, Reason::Conflict | Reason::Damaged)
}
