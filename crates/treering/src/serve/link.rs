//! Tells the budget about this node's link: its queue, from round trips to two other nodes, and
//! its speed, from the store's replies.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt, future::select_ok};
use tokio::time::{Instant, sleep, timeout};
use treering_core::budget::Budget;
use treering_node::Node;
use treering_rpc::Client;

use crate::bucket::Bucket;

const PING_EVERY: Duration = Duration::from_millis(50);
/// While no file is on its way, pings only learn what a clear link takes.
const IDLE_PING_EVERY: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// A queue stands if it delays so many pings in a row. Fewer may have waited for a core.
const PINGS: usize = 4;
/// The quicker answer counts, so that one peer's trouble is not taken for this node's.
const PEERS: usize = 2;
const LOOK_AT_STORE_EVERY: Duration = Duration::from_secs(1);

pub async fn keep_timing_store(store: Bucket, budget: Budget) {
    loop {
        sleep(LOOK_AT_STORE_EVERY).await;
        store.take_best_speed().inspect(|&speed| budget.observe_store(speed));
    }
}

pub async fn keep_measuring(node: Node, peers: Arc<Client>, budget: Budget) {
    let mut quickest = HashMap::<String, Duration>::new();
    let mut delays = [Duration::ZERO; PINGS];
    let mut pinged_at = Instant::now();
    loop {
        sleep(PING_EVERY).await;
        if !budget.is_transferring() && pinged_at.elapsed() < IDLE_PING_EVERY {
            delays.fill(Duration::ZERO);
            budget.observe_link(Duration::ZERO);
            continue;
        }
        let map = node.map();
        let neighbours = map.members.range(node.id()..).chain(map.members.range(..node.id()));
        let others = neighbours.map(|(&id, _)| id).filter(|&id| id != node.id());
        let addresses: Vec<_> =
            others.filter_map(|id| node.direct_address(id)).take(PEERS).collect();
        quickest.retain(|address, _| addresses.contains(address));

        let pings =
            addresses.iter().map(|to| peers.ping(to).map_ok(move |took| (to, took)).boxed());
        let mut delay = Duration::ZERO;
        if !addresses.is_empty()
            && let Ok(Ok(((address, took), _))) = timeout(PING_TIMEOUT, select_ok(pings)).await
        {
            let least = quickest.entry(address.clone()).or_insert(took);
            *least = took.min(*least);
            delay = took - *least;
        }
        delays.rotate_right(1);
        delays[0] = delay;
        pinged_at = Instant::now();
        budget.observe_link(delays.into_iter().min().unwrap_or_default());
    }
}
