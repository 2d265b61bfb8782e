//! `treering bench`: send, audit, and time the queries. It fails if any record was dropped or any answer was not right.

mod args;
mod bill;
mod dashboards;
mod ingest;
mod meeting;
mod meter;
mod queries;
mod record;
mod report;
mod shape;
mod summary;
mod timeline;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use parking_lot::Mutex;
use reqwest::header::HeaderMap;
use serde_json::json;
use tokio::task::JoinSet;

use crate::clock::Clock;
use crate::data::{Company, SECOND_NS, Signal};
use crate::send::Protocol;
use crate::target::{self, Pool};
pub use args::Args;
use args::Step;
use record::Record;
use report::Report;

struct Bench {
    args: Args,
    company: Arc<Company>,
    end_ns: i64,
    clock: Clock,
    client: reqwest::Client,
    /// By their addresses, and whether they speak gRPC. Signals share them, and so their health checks.
    pools: BTreeMap<(Vec<String>, bool), Arc<Pool>>,
    record: Mutex<Record>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    // A virtual machine may take back whatever is freed, and need 4 s a GB to supply it again.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let mut report = Report::default();
    let record = if args.report.is_empty() {
        let bench = Bench::new(args.clone().complete()?)?;
        bench.take_steps(&mut report).await?;
        bench.record.into_inner()
    } else {
        let record = Record::read(&args.report)?;
        record.report_sending(&args.phase, &mut report);
        record.run.signals.iter().for_each(|&signal| record.report_audit(signal, &mut report));
        if !record.is_sent() {
            report.faults.push("not every part's file shows that it sent everything".to_owned());
        }
        let is_audited =
            |signal| record.audits.get(signal).is_some_and(|(parts, _)| parts.are_all());
        if !record.audits.is_empty() && !record.run.signals.iter().all(is_audited) {
            report.faults.push("part of the audit is missing".to_owned());
        }
        record.report_verdict(&mut report);
        record
    };
    let write = |path: &std::path::Path, text: String| {
        std::fs::write(path, text).with_context(|| format!("writing {}", path.display()))
    };
    if let Some(path) = &args.timeline {
        write(path, timeline::csv(&record))?;
    }
    if let Some(path) = &args.json {
        report.groups.insert("faults".to_owned(), json!(report.faults));
        write(path, serde_json::to_string_pretty(&report.groups)?)?;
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
        let mut pools = BTreeMap::new();
        for &signal in &args.signals {
            for (urls, grpc) in [(args.urls(signal).to_vec(), false), write_pool_key(&args, signal)]
            {
                let pool = Pool::new(&urls, &headers, grpc)?;
                pools.insert((urls, grpc), pool);
            }
        }
        let company = Arc::new(args.company()?);
        let record = Record::create(args.run(&company), args.record.as_deref())?;
        let end_ns = record.run.data_ns.end;
        let clock = Clock::start();
        Ok(Self { args, company, end_ns, clock, client, pools, record: Mutex::new(record) })
    }

    async fn take_steps(&self, report: &mut Report) -> anyhow::Result<()> {
        let args = &self.args;
        let spec = &self.company.spec;
        let mut health_checks = JoinSet::new();
        self.pools.values().for_each(|pool| pool.watch_health(&mut health_checks));
        for pool in args.signals.iter().map(|&signal| self.pool(signal)) {
            let probes = pool.urls().map(|url| {
                pool.client
                    .get(format!("{url}/ready"))
                    .timeout(Duration::from_secs(10))
                    .send()
                    .boxed()
            });
            futures::future::select_ok(probes).await.context("none of the addresses answers")?;
        }
        let start = jiff::Timestamp::from_second(spec.start_ns / SECOND_NS)?.to_string();
        let tenants = self.company.tenants.len();
        let services = self.company.service_count();
        let series = self.record.lock().run.series;
        report.add(
            "data",
            json!({"start": start, "tenants": tenants, "services": services, "series": series}),
        );
        let sends = args.steps.contains(&Step::Send);
        if sends {
            let outcome = self.ingest().await;
            self.record.lock().report_sending(&args.phase, report);
            outcome?;
        }
        if args.steps.contains(&Step::Audit) {
            self.audit(report).await?;
        }
        if sends && args.part.of == 1 && !args.flat_out {
            self.record.lock().report_verdict(report);
        }
        if args.steps.contains(&Step::Queries) {
            self.suite(report).await?;
        }
        Ok(())
    }

    /// Where a signal's queries go.
    fn pool(&self, signal: Signal) -> &Arc<Pool> {
        &self.pools[&(self.args.urls(signal).to_vec(), false)]
    }

    fn write_pool(&self, signal: Signal) -> &Arc<Pool> {
        &self.pools[&write_pool_key(&self.args, signal)]
    }
}

fn write_pool_key(args: &Args, signal: Signal) -> (Vec<String>, bool) {
    (args.write_urls(signal).to_vec(), args.protocols[signal as usize] == Protocol::OtlpGrpc)
}
