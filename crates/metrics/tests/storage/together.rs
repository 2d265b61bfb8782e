//! Several tenants' samples in one record.

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::Batch;

use super::*;

#[tokio::test]
async fn tenants_that_share_records_get_what_each_would_alone() {
    for seed in 0..10 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut request = |round: i64, tenant: u32| {
            // All tenants have the same series. Some rows are late, and repeat or contradict earlier ones.
            let row = |_| {
                let series = labels(&format!("m,pod={}", random.random_range(0..5 + round)));
                let time_ms = 1000
                    * if random.random_bool(0.1) { random.random_range(0..=round) } else { round };
                let value = random.random_range(0..2).into();
                (series, time_ms, if tenant == 0 { histogram(value, &[1.0]) } else { float(value) })
            };
            let rows = Vec::from_iter((0..6).map(row));
            Arc::new(batch(&Tenant::from_stored(&format!("t{tenant}")), &rows)) as Arc<dyn Batch>
        };
        let round = |round| Vec::from_iter((0..6).map(|tenant| request(round, tenant)));
        let rounds = Vec::from_iter((0..30).map(round));
        let engine = || Arc::new(MetricsEngine::default()) as _;
        assert!(Local::compare_together_with_apart(engine, &rounds).await.unwrap() > 0);
    }
}
