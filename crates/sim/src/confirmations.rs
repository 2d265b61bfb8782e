//! What it costs to keep maps fresh, and to have the bucket confirm them.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_map::layout;

use super::{
    cluster::{Cluster, seconds},
    simulate,
};

impl Cluster {
    /// Confirms 200 maps a second on these machines. Returns the GETs a second, and the waits in order.
    async fn confirm_on(&self, machines: &[usize]) -> (u64, Vec<Duration>) {
        let world = &self.world;
        let hosts = self.world.hosts();
        let gets = || world.store.reads.lock()[&layout::map()];
        let confirm = async |number: usize| {
            sleep(Duration::from_millis(5) * number as u32).await;
            let host = &hosts[machines[number % machines.len()]];
            let began = world.elapsed();
            let cx = host.node().unwrap().context();
            host.run(async move { cx.confirmed_map().await }).await.unwrap().unwrap();
            world.elapsed() - began
        };
        let before = gets();
        let mut waits = join_all((0..2000).map(confirm)).await;
        waits.sort_unstable();
        ((gets() - before) / 10, waits)
    }
}

#[test]
fn twelve_nodes_share_their_confirmations_and_lose_little_when_the_sharer_stops() {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::start(seed, 12, Config::new("")).await;
            let (gets, waits) = cluster.confirm_on(&Vec::from_iter(0..12)).await;
            println!("{gets} GETs a second, p50 {:?}, p99 {:?}", waits[1000], waits[1980]);
            assert!(gets < 42 && waits[1980] < Duration::from_millis(230));

            let map = cluster.world.store.map().unwrap();
            let (others, sharers): (Vec<_>, Vec<_>) =
                (0..12).partition(|&at| cluster.node(at).context().sharer(&map).is_some());
            cluster.world.hosts()[sharers[0]].pause();
            let (_, waits) = cluster.confirm_on(&others).await;
            println!("the longest wait for a paused sharer is {:?}", waits[1999]);
            assert!(waits[1999] < Duration::from_millis(550));
        });
    }
}

#[test]
fn an_idle_node_reads_no_more_in_a_large_cluster_than_in_a_small_one() {
    let bytes_each = |nodes: u64| {
        simulate(async {
            let cluster = Cluster::start(0, nodes as usize, Config::new("")).await;
            let read = || cluster.world.store.traffic.lock().downloaded_bytes;
            sleep(seconds(60)).await;
            let before = read();
            sleep(seconds(30)).await;
            (read() - before) / nodes / 30
        })
    };
    let few = bytes_each(12);
    let many = bytes_each(120);
    println!("an idle node reads {few} bytes a second among 12, and {many} among 120");
    assert!(many <= few * 3 / 2);
}
