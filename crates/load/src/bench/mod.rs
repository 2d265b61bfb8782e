//! `treering bench`: send, audit, and time the queries. It fails if any record was dropped or any answer was not right.

mod args;
mod bill;
mod ingest;
mod meter;
mod queries;
mod report;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use itertools::Itertools;
use reqwest::header::HeaderMap;
use serde_json::json;
use tokio::task::JoinSet;

use crate::data::{SECOND_NS, SERIES_PER_POD, Signal, World};
use crate::target::{self, Pool};
pub use args::Args;
use args::Step;
use report::Report;

struct Bench {
    args: Args,
    world: Arc<World>,
    end_ns: i64,
    headers: HeaderMap,
    client: reqwest::Client,
    /// Where each signal's queries go.
    pools: Vec<(Signal, Arc<Pool>)>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (bench, mut report, mut health_checks) =
        (Bench::new(args.complete()?)?, Report::default(), JoinSet::new());
    let (args, spec) = (&bench.args, &bench.world.spec);
    for (_, pool) in &bench.pools {
        let probes = pool.urls().map(|url| {
            pool.client.get(format!("{url}/ready")).timeout(Duration::from_secs(10)).send().boxed()
        });
        futures::future::select_ok(probes).await.context("none of the addresses answers")?;
        pool.watch_health(&mut health_checks);
    }
    let start = jiff::Timestamp::from_second(spec.start_ns / SECOND_NS)?.to_string();
    report.add("data", json!({"start": start, "services": bench.world.services.len(), "series": spec.pods * SERIES_PER_POD}));
    if args.steps.contains(&Step::Send) {
        bench.ingest(&mut report).await?;
    }
    if args.steps.contains(&Step::Audit) {
        bench.audit(&mut report).await?;
    }
    if args.steps.contains(&Step::Queries) {
        bench.suite(&mut report).await?;
    }
    if let Some(path) = &args.json {
        report.groups.insert("faults".to_owned(), json!(report.faults));
        std::fs::write(path, serde_json::to_string_pretty(&report.groups)?)
            .with_context(|| format!("writing {}", path.display()))?;
    }
    anyhow::ensure!(
        report.faults.is_empty(),
        "this run does not count:\n- {}",
        report.faults.join("\n- ")
    );
    Ok(())
}

impl Bench {
    fn new(args: Args) -> anyhow::Result<Self> {
        let headers: HeaderMap = args.header.iter().cloned().collect();
        let client = target::client().default_headers(headers.clone()).build()?;
        let pool =
            |&signal: &Signal| anyhow::Ok((signal, Pool::new(args.urls(signal), &headers, false)?));
        let pools = args.signals.iter().map(pool).try_collect()?;
        let world = Arc::new(World::new(args.spec()));
        Ok(Self {
            end_ns: world.spec.start_ns + args.duration_ns(),
            args,
            world,
            headers,
            client,
            pools,
        })
    }

    fn pool(&self, signal: Signal) -> &Arc<Pool> {
        &self
            .pools
            .iter()
            .find(|(own, _)| *own == signal)
            .expect("only the chosen signals are asked about")
            .1
    }
}
