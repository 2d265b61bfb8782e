//! Faults with a recovery target, one at a time, under a steady load.

use std::{sync::atomic::Ordering, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::prelude::*;
use rustix::process::Signal;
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
pub const LEASES: &[Trial] =
    &[WriterPause, CoordinatorPause, WriterCutOff, Leave, CannotPut, CannotPut];

const WATCH: Duration = Duration::from_secs(15);
const MINUTE: Duration = Duration::from_secs(60);
/// Long enough for a node that has returned to be given a range.
const REST: Duration = Duration::from_secs(20);

pub async fn play(mut nemesis: Nemesis, trials: &[Trial]) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let client = &cluster.client;
    let history = &cluster.client.history;
    for &trial in trials {
        sleep(REST + Duration::from_millis(nemesis.random.random_range(0..1000))).await;
        let start_us = history.now_us();
        let mut victim = None;
        match trial {
            WriterCrash | CoordinatorCrash | WriterPause | CoordinatorPause | WriterCutOff
            | CannotPut => {
                let status = client.status();
                let coordinator = cluster.coordinator();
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
                    WriterCutOff => nemesis.apply(Fault::CutFromNodes, node, WATCH).await?,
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

/// Nodes are replaced one at a time. The first new one takes the whole cluster, while one old node
/// is paused and the others stay in service, and it crashes before the next is replaced.
pub async fn rolling_upgrade(nemesis: &mut Nemesis) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    let client = &cluster.client;
    let seconds = Duration::from_secs;
    let mut order: Vec<_> = cluster.nodes().collect();
    order.shuffle(&mut nemesis.random);
    let first = order[0];
    let paused = order[order.len() - 1];
    client.history.note(None, Event::OldFormat(cluster.format().await?));
    sleep(REST).await;
    client.scale(first, nemesis.random.random_range(4..=7)).await;
    sleep(seconds(nemesis.random.random_range(0..30))).await;

    stop_gently(&cluster, first).await;
    cluster.signal(paused, Signal::STOP);
    client.history.note(Some(paused), Event::Fault("SIGSTOP".into()));
    let start_us = client.history.now_us();
    cluster.upgrade(first);
    client.history.note(None, Event::Upgrade);
    return_to_service(&cluster, first).await?;
    client.is_old.store(false, Ordering::Relaxed);
    // As a load balancer does with nodes that fail `/ready`.
    order[1..].iter().for_each(|&node| client.set_drained(node, true));
    sleep(WATCH).await;
    client.history.record(start_us, None, Event::Trial(Upgrade));

    order[1..].iter().for_each(|&node| client.set_drained(node, false));
    cluster.signal(paused, Signal::CONT);
    sleep(seconds(10)).await;
    cluster.kill(first);
    client.history.note(Some(first), Event::Fault("SIGKILL".into()));
    sleep(seconds(6)).await;
    return_to_service(&cluster, first).await?;
    for &node in &order[1..] {
        stop_gently(&cluster, node).await;
        cluster.upgrade(node);
        return_to_service(&cluster, node).await?;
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
