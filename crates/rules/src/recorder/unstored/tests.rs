use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::QueryLimits;
use treering_metrics::{REPLICA_LABEL, STALE_NAN};
use treering_promql::{Histogram, Timing};

use super::*;
use crate::unseen::{Hiding, Unseen};

const START_MS: i64 = 1_800_000_000_000;
const TIMES: i64 = 40;
const RECORDERS: [(&str, Recorder); 3] = [
    ("a", Recorder { id: 1, interval_ms: 5000, first_ms: START_MS }),
    ("a", Recorder { id: 2, interval_ms: 5000, first_ms: START_MS + 2000 }),
    ("b", Recorder { id: 3, interval_ms: 5000, first_ms: START_MS }),
];
const QUERIES: [&str; 9] = [
    "a",
    "a{pod='1'} offset 7s",
    "timestamp(a)",
    "rate(a[30s])",
    "sum by (pod) (count_over_time(a[12s]))",
    "max_over_time(b[20s:3s])",
    "count by (__name__) ({pod=~'.+'})",
    "quantile(0.5, {__name__=~'a|sent'})",
    "a{__recorded_by__!=''}",
];

fn random_sample(random: &mut StdRng) -> Sample {
    let value = f64::from(random.random_range(0..100));
    match random.random_range(0..10) {
        0 => Sample::Ended,
        1 => Sample::Withdrawn,
        2 => {
            let stored = treering_metrics::Histogram { sum: value, ..Default::default() };
            Sample::Value(Value::Histogram(Histogram::from_stored(&stored, None).unwrap().into()))
        }
        _ => Sample::Value(value.into()),
    }
}

/// Senders' series, some of which share a recorded metric's labels, and an HA pair among them.
fn sent_samples(random: &mut StdRng) -> SampleBatch {
    let mut batch = SampleBatch::new(&Tenant::default());
    for (metric, pod, replica) in
        [("sent", "0", ""), ("a", "0", ""), ("a", "3", "x"), ("a", "3", "y")]
    {
        let labels =
            Labels::from_pairs([(METRIC_NAME, metric), ("pod", pod), (REPLICA_LABEL, replica)]);
        batch.series(labels.iter());
        for second in (0..5 * TIMES).filter(|_| random.random_ratio(1, 6)) {
            let value = if second % 11 == 0 { STALE_NAN } else { (second % 70) as f64 };
            batch.float(START_MS + 1000 * second, value);
        }
    }
    batch
}

async fn store_with(batches: impl IntoIterator<Item = Arc<SampleBatch>>) -> Arc<dyn Backend> {
    let store = Local::new(Arc::new(MetricsEngine::default())).await.unwrap();
    for batch in batches {
        assert!(store.write(batch).await.unwrap().is_empty());
    }
    Arc::new(store.with_worker(treering_promql::work))
}

#[tokio::test]
async fn unstored_samples_give_the_answers_that_they_would_once_stored() {
    for seed in 0..30 {
        let mut random = StdRng::seed_from_u64(seed);
        let tenant = Tenant::default();
        let unstored = Unstored::default();
        let [mut early, mut late] = [(); 2].map(|()| SampleBatch::new(&tenant));
        for ((metric, recorder), pod) in itertools::iproduct!(RECORDERS, ["0", "1", "2"]) {
            let labels = Labels::from_pairs([(METRIC_NAME, metric), ("pod", pod)]);
            let mut revisions = Vec::new();
            for batch in [&mut early, &mut late] {
                batch.series(labels.with(RECORDED_BY, &recorder.to_string()).iter());
            }
            for time_ms in (0..TIMES).map(|step| recorder.first_ms + step * recorder.interval_ms) {
                let stored_count = random.random_range(0..3);
                for revision in 0..stored_count + random.random_range(0..2) {
                    let sample = random_sample(&mut random);
                    let is_stored = revision < stored_count;
                    sample
                        .add_to(if is_stored { &mut early } else { &mut late }, time_ms + revision);
                    revisions.extend((!is_stored).then_some((time_ms + revision, sample)));
                }
            }
            unstored.add(&tenant, metric, recorder, &Series::from_iter([(labels, revisions)]));
        }
        let [sent, early, late] = [sent_samples(&mut random), early, late].map(Arc::new);
        let overlaid = unstored.over(store_with([sent.clone(), early.clone()]).await);
        let whole = store_with([sent, early, late]).await;

        for (text, _) in itertools::iproduct!(QUERIES, 0..8) {
            let start_ms = START_MS + 1000 * random.random_range(0..5 * TIMES);
            let timing =
                Timing::range(start_ms, start_ms + 1000 * random.random_range(0..20), 1000);
            let output = Labels::from_pairs([(METRIC_NAME, "a")]);
            let unseen = Unseen { output, label: (RECORDED_BY, RECORDERS[0].1.to_string()) };
            let unseen = Arc::<[_]>::from_iter(random.random::<bool>().then_some(unseen));
            let ask = async |backend: &Arc<dyn Backend>| {
                let query = Query::new(tenant.clone(), QueryLimits::default());
                let hiding =
                    Hiding { backend: backend.clone(), unseen: unseen.clone(), from_ms: start_ms };
                let answer = treering_promql::evaluate(&hiding, &query, text, timing).await;
                format!("{:?}", answer.unwrap().data)
            };
            assert_eq!(
                ask(&overlaid).await,
                ask(&whole).await,
                "seed {seed}: {text} at {start_ms}"
            );
        }
    }
}
