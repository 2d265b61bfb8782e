//! The `treering` command: a node, a local cluster, and the tools that talk to them.

mod allocator;
mod backup;
mod bucket;
mod client;
mod dev;
mod history;
mod serve;
mod signals;

use std::{io::IsTerminal, process::ExitCode};

use clap::{Parser, Subcommand, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

const FIRST_STEPS: &str = "First steps:
  treering dev --demo                    a local cluster with data, at http://127.0.0.1:9400
  treering query '{ status = error }'    ask it something, in PromQL, LogQL or TraceQL
  treering serve --store s3://B/PREFIX   a node on a real bucket";

/// A metrics, logs and traces store whose only durable home is object storage.
#[derive(Parser)]
#[command(version, after_help = FIRST_STEPS)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// How to write log messages. RUST_LOG chooses which.
    #[arg(long, global = true, env = "TREERING_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Subcommand)]
enum Command {
    /// Run one node.
    Serve(Box<serve::Args>),
    /// Run a local object store and a cluster on it, until Ctrl-C.
    Dev(dev::Args),
    /// Lay out past epochs in an empty bucket, before a backfill.
    Init(history::Args),
    /// Run a PromQL, LogQL or TraceQL query, or fetch a trace by its id.
    Query(client::query::Args),
    /// Run a query, and show the databases, files, blocks and requests that it took.
    Explain(client::explain::Args),
    /// Show the epochs, their databases' owners, and the load.
    Status(client::status::Args),
    /// Open a new epoch with a number of ranges, or go back to following the writers.
    Scale(client::scale::Args),
    /// Show what each tenant sends, and which senders are refused and why.
    Tenants(client::tenants::Args),
    /// Show or replace tenants' limits and retention.
    Limits(client::limits::Args),
    /// List the running, costly and failed queries of all nodes, or cancel one.
    Queries(client::queries::Args),
    /// Load, list or delete alerting and recording rules.
    Rules(client::rules::Args),
    /// Copy the history of a Prometheus, Mimir, Loki, Tempo or another Treering.
    Import(treering_transfer::import::Args),
    /// List the times that imports have closed to each tenant's senders.
    Imports(client::imports::Args),
    /// Write a tenant's samples, lines or spans as Parquet files.
    Export(treering_transfer::export::Args),
    /// Show or change the cluster's retention, max-future and ranges for each writer.
    Settings(client::settings::Args),
    /// Check every object in the bucket against the promises.
    Fsck(client::fsck::Args),
    /// Copy a cluster's flushed records, rules and limits to another prefix, or back.
    #[command(visible_alias = "restore")]
    Backup(Box<backup::Args>),
    /// Go on without an object that is lost, so that the queries that need it answer again.
    AcceptLoss(client::accept_loss::Args),
    /// Run only the local S3-compatible store, which can inject faults.
    Store(treering_devstore::Args),
    /// Load Treering or another store, check its answers, and print the figures and the bill.
    Bench(Box<treering_load::Args>),
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    start_logging(cli.log_format);
    raise_open_file_limit();
    let outcome = match cli.command {
        Command::Serve(args) => serve::run(*args),
        Command::Dev(args) => block_on(dev::run(args)),
        Command::Init(args) => block_on(history::run(args)),
        Command::Query(args) => block_on(client::query::run(args)),
        Command::Explain(args) => block_on(client::explain::run(args)),
        Command::Status(args) => block_on(client::status::run(args)),
        Command::Scale(args) => block_on(client::scale::run(args)),
        Command::Tenants(args) => block_on(client::tenants::run(args)),
        Command::Limits(args) => block_on(client::limits::run(args)),
        Command::Queries(args) => block_on(client::queries::run(args)),
        Command::Rules(args) => block_on(client::rules::run(args)),
        Command::Import(args) => block_on(treering_transfer::import::run(args)),
        Command::Imports(args) => block_on(client::imports::run(args)),
        Command::Export(args) => block_on(treering_transfer::export::run(args)),
        Command::Settings(args) => block_on(client::settings::run(args)),
        Command::Fsck(args) => block_on(client::fsck::run(args)),
        Command::Backup(args) => block_on(backup::run(*args)),
        Command::AcceptLoss(args) => block_on(client::accept_loss::run(args)),
        Command::Store(args) => block_on(treering_devstore::run(args)),
        Command::Bench(args) => block_on(treering_load::run(*args)),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}

/// Each request in flight has a socket, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

fn start_logging(format: LogFormat) {
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,treering=info,s3s=off".into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}

/// Resolves on SIGTERM or Ctrl-C. Listens from the call, not from the first poll.
fn stop_requested() -> std::io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
