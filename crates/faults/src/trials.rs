//! Faults with a recovery target, one at a time, under a steady load.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::prelude::*;
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::history::Event;
use crate::history::Trial::{self, *};
use crate::nemesis::{Fault, Nemesis};

pub const RECOVERY: &[Trial] = &[
    FailingStore,
    WriterCrash,
    CoordinatorCrash,
    WriterCrash,
    CoordinatorCrash,
    RollingRestart,
    Outage,
];
pub const LEASES: &[Trial] = &[WriterPause, CoordinatorPause, Leave, CannotPut, CannotPut];

const WATCH: Duration = Duration::from_secs(15);
const MINUTE: Duration = Duration::from_secs(60);
/// Long enough for a node that has returned to be given a range.
const REST: Duration = Duration::from_secs(20);

pub async fn play(mut nemesis: Nemesis, trials: &[Trial]) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let (client, history) = (&cluster.client, &cluster.client.history);
    for &trial in trials {
        sleep(REST + Duration::from_millis(nemesis.random.random_range(0..1000))).await;
        let start_us = history.now_us();
        let mut victim = None;
        match trial {
            WriterCrash | CoordinatorCrash | WriterPause | CoordinatorPause | CannotPut => {
                let (status, coordinator) = (client.status(), cluster.coordinator());
                let is_aimed = matches!(trial, CoordinatorCrash | CoordinatorPause);
                let owners = status.owners_at(start_us).filter_map(|owner| cluster.node_at(owner));
                let fitting = owners
                    .filter(|node| trial == CannotPut || (Some(*node) == coordinator) == is_aimed);
                let node = fitting
                    .choose(&mut nemesis.random)
                    .with_context(|| format!("no writer fits {trial:?}"))?;
                client.set_drained(node, true);
                victim = Some(node);
                match trial {
                    CannotPut => nemesis.apply(Fault::CannotPut, node, REST).await?,
                    WriterPause | CoordinatorPause => {
                        nemesis.apply(Fault::Pause, node, WATCH).await?
                    }
                    _ => {
                        cluster.kill(node);
                        sleep(WATCH).await;
                    }
                }
            }
            RollingRestart => {
                for node in cluster.nodes() {
                    stop_gently(&cluster, node).await;
                    return_to_service(&cluster, node).await?;
                }
                sleep(WATCH).await;
            }
            Leave => {
                let leavers =
                    cluster.nodes().choose_multiple(&mut nemesis.random, cluster.nodes().len() / 2);
                join_all(leavers.iter().map(|node| stop_gently(&cluster, *node))).await;
                sleep(WATCH).await;
                history.record(start_us, None, Event::Trial(Leave));
                let start_us = history.now_us();
                let returns = leavers.iter().map(|node| return_to_service(&cluster, *node));
                tokio::join!(futures::future::try_join_all(returns), sleep(REST)).0?;
                for node in leavers {
                    history.record(start_us, Some(node), Event::Trial(Join));
                }
                continue;
            }
            FailingStore => {
                let faults = ["slow_down", "internal_error", "drop_connection", "lose_reply"];
                let rules = faults.map(|fault| json!({"fault": fault, "probability": 0.026}));
                cluster.trouble_store(&rules, MINUTE, nemesis.random.random()).await?;
            }
            Outage => cluster.trouble_store(&[json!({"fault": "black_hole"})], MINUTE, 0).await?,
            Join | Upgrade | CutLink | Uncallable => unreachable!("these are recorded elsewhere"),
        }
        history.record(start_us, victim, Event::Trial(trial));
        if let Some(node) = victim {
            return_to_service(&cluster, node).await?;
        }
    }
    sleep(REST).await;
    Ok(())
}

/// A rolling upgrade as the manual describes it. Each mixture of versions meets a cutover and a crash of each version.
pub async fn rolling_upgrade(nemesis: &mut Nemesis) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let (client, seconds) = (&cluster.client, Duration::from_secs);
    let mut order: Vec<_> = cluster.nodes().collect();
    order.shuffle(&mut nemesis.random);
    sleep(REST).await;
    for (index, &node) in order.iter().enumerate() {
        let (start_us, was_in_service) = (client.history.now_us(), client.is_in_service(node));
        stop_gently(&cluster, node).await;
        cluster.upgrade(node);
        client.history.note(Some(node), Event::Upgrade);
        return_to_service(&cluster, node).await?;
        client.set_drained(node, !was_in_service);
        client.scale(node, nemesis.random.random_range(4..=7)).await;
        sleep(seconds(25)).await;
        client.history.record(start_us, Some(node), Event::Trial(Upgrade));
        // The trial's last requests must end before the crashes begin.
        sleep(seconds(5)).await;
        for victim in [node, order[(index + 1) % order.len()]] {
            cluster.kill(victim);
            client.history.note(Some(victim), Event::Fault("SIGKILL".into()));
            sleep(seconds(6)).await;
            cluster.start_node(victim, 0, true)?;
            client.wait_until_ready(victim).await;
        }
        sleep(seconds(8)).await;
    }
    Ok(())
}

async fn stop_gently(cluster: &Cluster, node: usize) {
    cluster.client.set_drained(node, true);
    // A load balancer stops choosing a node a moment before it is told to stop.
    sleep(Duration::from_millis(200)).await;
    cluster.terminate(node).await;
}

async fn return_to_service(cluster: &Cluster, node: usize) -> Result<()> {
    cluster.start_node(node, 0, false)?;
    anyhow::ensure!(
        cluster.client.wait_until_ready(node).await,
        "node {node} did not become ready"
    );
    cluster.client.set_drained(node, false);
    Ok(())
}
