//! The revisions of several rules, on their way to the store in one write.

use std::{ops::Range, sync::Arc};

use foldhash::HashSet;
use metrics::counter;
use treering_core::{Labels, Reason, Sink, Tenant};
use treering_eval::Grid;
use treering_metrics::{ENDED_NAN, RECORDED_BY, SampleBatch, WITHDRAWN_NAN};
use treering_promql::Value;

use super::{reconcile::Sample, track::Track};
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
    fence: u64,
    batch: SampleBatch,
    shares: Vec<Share>,
    /// Those with samples that no query can see yet.
    pub metrics: HashSet<String>,
}

impl Writes {
    /// The `fence` must be from before any of its rules was evaluated.
    pub fn new(tenant: &Tenant, fence: u64) -> Self {
        let ((shares, metrics), mut batch) = (Default::default(), SampleBatch::new(tenant));
        batch.fence = Some(fence);
        Self { tenant: tenant.clone(), fence, batch, shares, metrics }
    }

    pub fn is_full(&self) -> bool {
        self.batch.len() >= FULL_ROWS
    }

    pub fn add(
        &mut self,
        (position, track): (usize, &mut Track),
        (times, is_right): (Grid, bool),
        series: impl IntoIterator<Item = (Labels, Vec<(i64, Sample)>)>,
    ) {
        let (recorder, first_row) = (track.version.recorder, self.batch.len() as u32);
        let (label, mut revised) = (recorder.to_string(), 0);
        for (labels, samples) in series {
            if !fits(&labels) {
                track.state.error = Some(too_large());
                continue;
            }
            self.batch.series(labels.with(RECORDED_BY, &label).iter());
            for (millis, sample) in samples {
                revised += u64::from(recorder.time_at(millis) < millis);
                match sample {
                    Sample::Value(Value::Float(value)) => self.batch.float(millis, value),
                    Sample::Value(Value::Histogram(own)) => {
                        self.batch.histogram(millis, &own.to_stored())
                    }
                    Sample::Ended => self.batch.float(millis, ENDED_NAN),
                    Sample::Withdrawn => self.batch.float(millis, WITHDRAWN_NAN),
                }
            }
        }
        counter!("treering_rule_samples_revised_total").increment(revised);
        let rows = first_row..self.batch.len() as u32;
        if !rows.is_empty() {
            self.metrics.insert(track.version.metric.clone());
        }
        self.shares.push(Share { track: position, times, rows, is_right });
    }

    /// Stores what was added, and tells each track what became of its times.
    pub async fn store(&mut self, sink: &dyn Sink, tracks: &mut [Track]) {
        let Self { batch, shares, .. } =
            std::mem::replace(self, Self::new(&self.tenant, self.fence));
        let written = if batch.is_empty() {
            Ok(Default::default())
        } else {
            sink.write(Arc::new(batch)).await
        };
        for Share { track, times, rows, is_right } in shares {
            let track = &mut tracks[track];
            let refusals = match &written {
                Ok(refusals) => refusals.within(rows),
                Err(_) if rows.is_empty() => Default::default(),
                Err(_) => {
                    counter!("treering_rule_group_waits_total").increment(1);
                    track.finish(times, false, false);
                    continue;
                }
            };
            let has = |reason| refusals.iter().any(|own| own.reason == reason);
            // A conflict is another evaluator's revision, which may have read less.
            let is_right = is_right && !has(Reason::Damaged) && !has(Reason::Conflict);
            track.finish(times, !has(Reason::Damaged), is_right);
            if let Some(first) = refusals.iter().find(|own| own.reason != Reason::Conflict) {
                track.state.error = Some(refusal(first.reason, &first.example));
            }
        }
    }
}
