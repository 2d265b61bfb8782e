//! Repeats and late samples that have to be looked up in files.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use treering_core::{Error, Sink, Tenant};

use crate::{batch, float, labels, local, read_all, write};

#[tokio::test]
async fn a_flood_of_retries_after_a_flush_is_checked_a_few_at_a_time() {
    let local = local().await;
    let row = |pod: usize, time_ms| (labels(&format!("up,pod={pod}")), time_ms, float(1.0));
    let rows = Vec::from_iter((0..200).flat_map(|pod| [row(pod, 1000), row(pod, 2000)]));
    write(&local, &rows).await;
    local.flush().await.unwrap();
    let before = read_all(&local).await;
    let store = Arc::new(ThrottledStore::new(local.store().clone(), ThrottleConfig::default()));
    let owner = local.through(store.clone());
    owner.reopen().await.unwrap();
    let retry = |pod| owner.write(Arc::new(batch(&Tenant::default(), &[row(pod, 1000)])));

    store.config_mut(|config| config.wait_get_per_call = Duration::from_secs(3));
    let outcomes = join_all((0..200).map(retry)).await;
    let refused = outcomes.iter().filter(|own| matches!(own, Err(Error::Overloaded(_)))).count();
    assert_eq!((outcomes.iter().flatten().count(), refused), (32, 168));

    store.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    assert!(join_all((0..200).map(retry)).await.iter().all(Result::is_ok));
    assert_eq!(read_all(&local).await, before);
}
