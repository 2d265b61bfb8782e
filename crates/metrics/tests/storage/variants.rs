//! Series that are sent with several descriptions of their resource.

use std::sync::Arc;

use treering_core::{Sink, Tenant};
use treering_engine::Phase;
use treering_metrics::{SampleBatch, Variant};

use crate::{labels, local, millis, read, shard};

#[tokio::test]
async fn a_variant_whose_first_row_is_refused_shows_an_earlier_sample() {
    for takeover in 0..3 {
        let local = local().await;
        let labels = labels("up");
        local.promote().await.unwrap();
        for (variant, time_ms, refused) in [(1, 900_000, 0), (2, 900_000, 1), (2, 100_000, 0)] {
            let mut batch = SampleBatch::new(&Tenant::default());
            batch.variant(labels.iter(), Variant::of(variant << 40));
            batch.float(time_ms, variant as f64);
            assert_eq!(local.write(Arc::new(batch)).await.unwrap().count(), refused);
        }
        match takeover {
            0 => {}
            1 => local.promote().await.unwrap(),
            _ => local.reopen().await.unwrap(),
        }
        for _ in 0..2 {
            let found = read(&shard(&local, &Tenant::default()), &[], millis(0, 100_000)).await;
            assert_eq!(found.unwrap().len(), 1, "takeover {takeover}");
            local.flush().await.unwrap();
            local.compact(Phase::Closed).await.unwrap();
        }
        assert_eq!(local.verify().await.unwrap(), 2);
    }
}
