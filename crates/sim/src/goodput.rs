//! What a cluster stores when it is offered more than its cores can take.

use std::{cell::Cell, ops::Range, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};
use treering_context::Config;
use treering_core::Signal;

use super::{
    cluster::{Cluster, seconds},
    cpu::{SAMPLES_PER_RECORD, Work},
    overload::is_admitted,
    simulate,
    world::Host,
};

const NODES: usize = 8;
const CORES_PER_NODE: f64 = 0.05;
const RECORDS_PER_REQUEST: u64 = 40;
/// The most that those cores can take.
const CAPACITY_PER_SECOND: f64 = 44.0;
/// Senders keep no more requests open than this, in all.
const MOST_IN_FLIGHT: usize = 2000;
const MEASURED: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(60);

/// Stands in for the gateway's admission: a flow's requests wait in a `line`, for credit and then for a
/// core, where decoding competes with the writers' work.
async fn decode(host: &Arc<Host>, line: &Mutex<()>) -> bool {
    let wait = async {
        let front = line.lock().await;
        is_admitted(host, Signal::Metrics).await.then_some(front)
    };
    let Ok(Some(_front)) = timeout(seconds(4), wait).await else { return false };
    host.run(async { Work::Decode(RECORDS_PER_REQUEST as usize).charge() }).await.is_some()
}

/// Offers so many times the capacity, and returns the share of the capacity that is acknowledged.
fn goodput(offered: f64) -> f64 {
    SAMPLES_PER_RECORD.set(200);
    simulate(async {
        let cluster = Cluster::start(0, NODES, Config::new("")).await;
        let Cluster { world, clients } = &cluster;
        let acknowledged = Cell::new(0);
        world.hosts().iter().for_each(|host| host.cpu.limit(CORES_PER_NODE));
        let began = world.elapsed();
        let gap = seconds(1).div_f64(offered * CAPACITY_PER_SECOND);
        let lines = [(); NODES].map(Mutex::new);
        let send = async |number: u32| {
            sleep((began + gap * number).saturating_sub(world.elapsed())).await;
            let records = clients.records(RECORDS_PER_REQUEST, 1024, world.now());
            clients.expect(Signal::Metrics, &records);
            loop {
                let host = world.any_host();
                if decode(&host, &lines[host.machine]).await
                    && clients.try_send(&host, Signal::Metrics, &records).await.is_ok()
                {
                    break;
                }
                sleep(world.millis(30..130)).await;
            }
            let is_measured = MEASURED.contains(&(world.elapsed() - began));
            acknowledged.set(acknowledged.get() + u32::from(is_measured));
        };
        let load = stream::iter(0..).for_each_concurrent(MOST_IN_FLIGHT, send);
        let _ = timeout(MEASURED.end, load).await;
        let used: Duration = world.hosts().iter().map(|host| host.cpu.used()).sum();
        let busy = used.div_duration_f64(MEASURED.end) / (CORES_PER_NODE * NODES as f64);
        let per_second =
            f64::from(acknowledged.get()) / (MEASURED.end - MEASURED.start).as_secs_f64();
        let share = per_second / CAPACITY_PER_SECOND;
        println!("offered {offered}: goodput {share:.2}, with the cores {busy:.2} busy");
        world.hosts().iter().for_each(|host| host.cpu.limit(1.0));
        sleep(seconds(30)).await;
        cluster.audit(0).await;
        share
    })
}

#[test]
fn excess_load_that_waits_undecoded_costs_no_goodput() {
    for offered in [1.25, 5.0] {
        assert!(goodput(offered) > 0.9);
    }
}
