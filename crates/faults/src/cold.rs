//! The cold audit: the bucket alone must have every acknowledged record, at any moment.
//!
//! Running nodes can answer from memory that they have inherited, and a later flush can hide that. So the
//! bucket is copied after each fault, and once the run is over, new nodes are started on each copy.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::client::PATIENCE;
use crate::cluster::{BucketCopy, Cluster};
use crate::history::{Event, Failure, Record, STREAMS, Scope, Signal};
use crate::nemesis::Nemesis;
use crate::query::{Form, Query};
use crate::series::FIRST_PADDING_STREAM;
use crate::workload::Workload;

/// With split roles, it takes two to write and to answer.
const COLD_NODES: usize = 2;
const READS_AT_ONCE: usize = 6;

/// No node may be running, since those on a copy would call it.
pub async fn audit_copies(cluster: &Cluster, workload: &Workload) -> Result<()> {
    for copy in cluster.take_copies() {
        cluster.serve_copy(&copy).await?;
        cluster.fsck().await?;
        (0..COLD_NODES).try_for_each(|node| cluster.start_node(node, 0, false))?;
        let (times, step_ms) = workload.all_time();
        let listings = Signal::ALL.into_iter().flat_map(|signal| {
            let scopes = (0..STREAMS).map(Scope::Stream);
            scopes.map(move |scope| Query::covering(signal, scope, Form::Listing, times, step_ms))
        });
        let deadline = Instant::now() + PATIENCE;
        let reads = stream::iter(listings).map(|query| list(cluster, &copy, query, deadline));
        // The history has the failure, and the rest would only repeat it.
        let _ = reads.buffer_unordered(READS_AT_ONCE).try_collect::<()>().await;
        (0..COLD_NODES).for_each(|node| cluster.kill(node));
    }
    Ok(())
}

/// Asks until the answer is one that no dashboard would ask again after.
async fn list(
    cluster: &Cluster,
    copy: &BucketCopy,
    query: Query,
    deadline: Instant,
) -> Result<(), Failure> {
    let client = &cluster.client;
    let node = COLD_NODES - 1;
    loop {
        let (text, answers) = client.ask(node, query).await;
        let may_pass = |failure: &Failure| {
            matches!(failure, Failure::Unreachable | Failure::NoReply(_) | Failure::Status(503, _))
        };
        if answers.as_ref().is_err_and(may_pass) && Instant::now() < deadline {
            sleep(Duration::from_millis(200)).await;
            continue;
        }
        let record = |selection, reply| {
            let event = Event::ColdRead { selection, query: text.clone(), reply };
            client.history.record(copy.copied_us, None, event);
        };
        let answers =
            answers.inspect_err(|failure| record(query.selection, Err(failure.clone())))?;
        answers.into_iter().for_each(|(selection, answer)| record(selection, Ok(answer)));
        return Ok(());
    }
}

/// Faults after which an heir may know more than the bucket does, or less.
pub async fn play_heirs(mut nemesis: Nemesis, end: Instant) -> Result<()> {
    let cluster = nemesis.cluster.clone();
    for round in (0..).take_while(|_| Instant::now() < end) {
        sleep(Duration::from_secs(8)).await;
        let pair = cluster.nodes().choose_multiple(&mut nemesis.random, 2);
        let start_us = cluster.client.history.now_us();
        let text = if round % 3 < 2 {
            kill_with_slots_in_flight(&cluster, pair[0], pair[1], round).await?;
            "an owner is killed with slots in flight across a freeze, and its heirs cannot flush"
        } else {
            kill_beside_a_laggard(&cluster, pair[0], pair[1]).await?;
            "an owner is killed while another node's reads of the store hang"
        };
        cluster.client.history.record(start_us, Some(pair[0]), Event::Fault(text.into()));
        cluster.nodes().try_for_each(|node| nemesis.start(node))?;
    }
    Ok(())
}

fn rule(fault: Value, operation: &str, node: usize, key_part: &str) -> Value {
    let key_id = Cluster::key_id(node);
    json!({"fault": fault, "operations": [operation], "key_id": key_id, "key_contains": key_part})
}

/// The owner's slots turn slow and then hang. So it freezes with new series in slots that are never
/// stored, and its standby hears of that freeze with the earlier slots.
async fn kill_with_slots_in_flight(
    cluster: &Cluster,
    owner: usize,
    gateway: usize,
    round: u32,
) -> Result<()> {
    let client = &cluster.client;
    let slow = [rule(json!({"latency": "2s"}), "put", owner, "/log/")];
    cluster.trouble_store(&slow, Duration::from_millis(700), 0).await?;
    let no_flush = cluster.nodes().map(|node| rule(json!("black_hole"), "put", node, "/segments/"));
    let hung = Vec::from_iter(no_flush.chain([rule(json!("black_hole"), "put", owner, "/log/")]));
    let send_new_series = async |batch: u32| {
        sleep(Duration::from_millis(100) * batch).await;
        let first = FIRST_PADDING_STREAM + (round * 20 + batch) * STREAMS;
        let time_ms = client.history.now_ms();
        let records = (first..first + STREAMS).map(|stream| Record { stream, time_ms, id: 1 });
        let records = Vec::from_iter(records);
        client.write_unrecorded(gateway, "faults-heirs", Signal::Metrics, &records).await;
    };
    let sending = futures::future::join_all((0..20).map(send_new_series));
    let killing = async {
        sleep(Duration::from_millis(2200)).await;
        cluster.kill(owner);
        sleep(Duration::from_secs(3)).await;
        cluster.copy_bucket()
    };
    let trouble = cluster.trouble_store(&hung, Duration::from_secs(6), 0);
    let (troubled, killed, _) = tokio::join!(trouble, killing, sending);
    troubled.and(killed)
}

/// What the laggard has asked for is flushed and deleted, and its reads work again as it is promoted.
async fn kill_beside_a_laggard(cluster: &Cluster, owner: usize, laggard: usize) -> Result<()> {
    let hung = ["/log/", "/db/"].map(|part| rule(json!("black_hole"), "get", laggard, part));
    let killing = async {
        sleep(Duration::from_millis(14_500)).await;
        cluster.kill(owner);
    };
    tokio::join!(cluster.trouble_store(&hung, Duration::from_secs(15), 0), killing).0?;
    sleep(Duration::from_secs(5)).await;
    cluster.copy_bucket()
}
