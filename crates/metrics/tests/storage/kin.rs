//! Stored series that a query shows as one have one place under the limit.

use std::{ops::Range, sync::Arc};

use treering_core::{Batch, Sink, Tenant};
use treering_engine::local::Local;
use treering_metrics::{MetricsEngine, RECORDED_BY, SampleBatch, SeriesLimit, Variant};

use crate::{
    churn::HOUR_MS,
    labels,
    seeds::{START_MS, cut_over, epochs, send},
};

#[derive(Clone, Copy, Debug)]
enum Form {
    Variant(u64),
    /// The first is without the label, as 0.5.0 recorded it.
    Recorder(u64),
}

const FORMS: [fn(u64) -> Form; 2] = [Form::Variant, Form::Recorder];
const PLAIN: Form = Form::Recorder(0);

fn batch(form: Form, pods: Range<u32>, time_ms: i64) -> SampleBatch {
    let mut batch = SampleBatch::new(&Tenant::default());
    for series in pods.map(|pod| labels(&format!("up,pod={pod}"))) {
        match form {
            Form::Variant(n) => batch.variant(series.iter(), Variant::of(n << 40)),
            Form::Recorder(0) => batch.series(series.iter()),
            Form::Recorder(n) => {
                batch.series(series.with(RECORDED_BY, &format!("{n}/1000/0")).iter())
            }
        }
        batch.float(time_ms, 1.0);
    }
    batch
}

async fn limited() -> Local {
    Local::new(Arc::new(MetricsEngine::new(SeriesLimit::new(1 << 30, Some(100))))).await.unwrap()
}

async fn refused(local: &Local, form: Form, pods: Range<u32>, time_ms: i64) -> u64 {
    local.write(Arc::new(batch(form, pods, time_ms))).await.unwrap().count()
}

#[tokio::test]
async fn a_series_counts_once_and_goes_on_at_the_limit_through_its_forms_and_takeovers() {
    for form in FORMS {
        let local = limited().await;
        for (step, n) in (0..).zip([0, 1, 2, 1, 3, 3, 4, 1, 5, 5, 5, 5, 2]) {
            let form = form(n);
            let time_ms = step * HOUR_MS / 3;
            assert_eq!(refused(&local, form, 0..60, time_ms).await, 0, "{form:?} at {step}");
            assert_eq!(refused(&local, PLAIN, 100..150, time_ms).await, 10, "{form:?} at {step}");
            match step % 4 {
                1 => local.promote().await.unwrap(),
                2 => local.flush().await.unwrap(),
                3 => local.reopen().await.unwrap(),
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn no_form_of_an_idle_series_has_a_place() {
    for form in FORMS {
        let local = limited().await;
        for n in 0..2 {
            assert_eq!(refused(&local, form(n), 0..10, n as i64 * 1000).await, 0);
        }
        assert_eq!(refused(&local, PLAIN, 100..200, 2 * HOUR_MS).await, 0);
        for n in 0..3 {
            assert_eq!(refused(&local, form(n), 0..10, 2 * HOUR_MS).await, 10);
        }
    }
}

#[tokio::test]
async fn a_sender_whose_every_request_has_a_new_form_takes_bounded_memory() {
    for form in FORMS {
        let local = limited().await;
        let mut stored = 0;
        for n in 0..30 {
            stored += 90 - refused(&local, form(n), 0..90, n as i64 * 1000).await;
        }
        assert_eq!(stored, 90 + 16 * 100);
        for n in 0..2 {
            assert_eq!(refused(&local, form(n), 100..110, 60_000 + n as i64 * 1000).await, 0);
        }
    }
}

#[tokio::test]
async fn a_series_has_one_place_after_a_cutover() {
    for form in FORMS {
        let [old, new, _] = epochs().await;
        let refused = async |database, form, pods: Range<u32>, second: i64| {
            let rows = Vec::from_iter(0..pods.len() as u32);
            let part = batch(form, pods, START_MS + 1000 * second).encode(&rows, &rows);
            send(database, part).await.0.refusals.count()
        };
        for n in 0..4 {
            assert_eq!(refused(&old, form(n), 0..60, n as i64).await, 0);
        }
        cut_over(&old, &new).await;
        assert_eq!(refused(&new, PLAIN, 100..120, 10).await, 0);
        for n in 2..6 {
            assert_eq!(refused(&new, form(n), 0..60, 10 + n as i64).await, 0);
            assert_eq!(refused(&new, PLAIN, 100..150, 10 + n as i64).await, 10);
        }
    }
}
