//! A store that answers every request, but only after seconds, slows writes and refuses few.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{Signal, Sink, Tenant};
use treering_map::timers::WRITE_DEADLINE;

use super::{
    cluster::{Cluster, seconds},
    simulate,
    toy::ToyBatch,
};

const NODES: usize = 24;
const GATEWAYS: u32 = 3;
const GAP: Duration = Duration::from_millis(100);

/// Makes writes that touch every owner, each once and with no time limit of its own. Gives how long each
/// took, and whether it was stored. One that finds no credit counts as refused.
async fn write_for(cluster: &Cluster, length: Duration) -> Vec<(Duration, bool)> {
    let write = async |number: u32| {
        sleep(GAP * number).await;
        let Cluster { world, clients } = cluster;
        let node = cluster.node((number % GATEWAYS) as usize);
        let records = clients.records(200, 1024, world.now());
        clients.expect(Signal::Logs, &records);
        let began = world.elapsed();
        let is_stored = node.check_room(&Tenant::default(), Signal::Logs).is_ok()
            && node.write(ToyBatch::new(Signal::Logs, records)).await.is_ok();
        (world.elapsed() - began, is_stored)
    };
    join_all((0..length.div_duration_f64(GAP) as u32).map(write)).await
}

fn set_extra_millis(cluster: &Cluster, millis: std::ops::Range<u64>, reads_too: bool) {
    let slow = (0..NODES).map(|machine| (machine, (millis.clone(), reads_too)));
    cluster.world.store.faults.lock().slow = slow.collect();
}

#[test]
fn writes_wait_for_a_store_that_takes_1_to_5_s() {
    for (seed, reads_too) in [(0, true), (1, false)] {
        simulate(async {
            let cluster = Cluster::start(seed, NODES, Config::new("")).await;
            write_for(&cluster, seconds(10)).await;
            set_extra_millis(&cluster, 900..4800, reads_too);
            let at_first = write_for(&cluster, seconds(10)).await;
            let mut writes = write_for(&cluster, seconds(60)).await;
            writes.sort_unstable();
            let refused = |writes: &[(Duration, bool)]| {
                writes.iter().filter(|(_, is_stored)| !is_stored).count()
            };
            println!(
                "refused: {} of the first {}, then {} of {}, with a median of {:?}",
                refused(&at_first),
                at_first.len(),
                refused(&writes),
                writes.len(),
                writes[writes.len() / 2].0,
            );
            assert!(refused(&writes) * 100 <= writes.len(), "seed {seed}");

            // Once it is quick again, an outage is answered within the usual deadline.
            set_extra_millis(&cluster, 0..1, false);
            write_for(&cluster, seconds(20)).await;
            cluster.world.store.faults.lock().is_down = true;
            let in_outage = write_for(&cluster, seconds(2)).await;
            assert!(in_outage.iter().all(|&(took, _)| took <= WRITE_DEADLINE + GAP));
            assert_eq!(cluster.world.violations(), Vec::<String>::new());
        });
    }
}
