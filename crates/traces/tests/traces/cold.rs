//! How many round trips a reader with an empty cache waits for.

use std::{sync::Arc, time::Duration};

use object_store::throttle::{ThrottleConfig, ThrottledStore};
use opentelemetry_proto::tonic::trace::v1::Span;
use tokio::time::Instant;
use treering_core::{TimeRange, Timestamp};
use treering_traces::{Field, Filter, Place};

use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(200);

#[tokio::test(start_paused = true)]
async fn a_look_up_of_values_reads_its_databases_together() {
    let local = store().await;
    local.scale(Timestamp::MIN, 32).await.unwrap();
    let of_user =
        |n| Span { attributes: vec![text("user", &format!("u{n}"))], ..span(n, 1, START) };
    write(&local, &Vec::from_iter((0..256).map(|n| Single::new("cart", of_user(n))))).await;
    local.flush().await.unwrap();
    let config = ThrottleConfig { wait_get_per_call: ROUND_TRIP, ..Default::default() };
    let cold = local.through(Arc::new(ThrottledStore::new(local.store().clone(), config)));
    let began = Instant::now();
    let user = Field::new(Place::SpanAttribute, "user");
    let values = reader(&cold).tag_values(TimeRange::ALL, &user, &Filter::All, 1000).await;
    assert_eq!(values.unwrap().len(), 256);
    assert!(began.elapsed() <= 5 * ROUND_TRIP, "{:?}", began.elapsed());
}
