//! `treering import`: sends a source's history to a node, as an agent would.

use std::{cell::Cell, pin::pin, rc::Rc};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use reqwest::RequestBuilder;
use treering_client::{Target, parse_url, print};
use url::Url;

use super::{
    Batch, Scope, Signal, Source, Window, destination::Destination, show_millis, source::Reader,
};

#[derive(clap::Args)]
pub struct Args {
    /// A Prometheus, Mimir's /prometheus, a Loki, a Tempo or another Treering. It may hold a user and password.
    #[arg(value_parser = parse_url)]
    source: Url,
    /// A bearer token for the source.
    #[arg(long, env = "TREERING_SOURCE_TOKEN", hide_env_values = true)]
    source_token: Option<String>,
    /// Also copy the OTLP deltas that only look like some which --url has and the source lacks.
    // It is off because a delta whose nanoseconds or exemplars were changed on the way to one cluster
    // would count twice. Turn it on if both got the same bytes. See `journal/fenced-imports.md`.
    #[arg(long)]
    distinct_deltas: bool,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { source, source_token, distinct_deltas, scope, target } = args;
    let windows = scope.windows()?;
    let signal = scope.signal;
    let last = windows.clone().next_back().expect("the start is not after the end");
    let times = Window { first_ms: scope.start.millis(), ..last };
    let target = Rc::new(Destination::new(target, &scope, times)?);
    let root = treering_client::http_builder(None)?.build()?.get(source);
    let mut source =
        Source::new(source_token.iter().fold(root, RequestBuilder::bearer_auth), &scope);
    match (target.is_readable().await?, signal) {
        (true, _) => source.leave_out(target.clone()),
        (false, Signal::Metrics) => {}
        (false, Signal::Logs) => bail!(
            "--url answers no query, so lines that it has would count twice: name a querier, and \
             give credentials with the rights to read, write and delete"
        ),
        (false, Signal::Traces) => bail!(
            "--url answers no query, so spans that the source has changed would count twice: name a \
             querier, and give credentials with the rights to read and write"
        ),
    }
    let mut reader = Reader::new(&source, signal).await?;
    if let Reader::Metrics(prometheus) = &mut reader {
        prometheus.prepare_import(&target, distinct_deltas).await?;
    }
    let copy = async |window| {
        let count = Cell::new(0);
        let refused = Cell::new(0);
        let take = async |batch: Batch| {
            count.update(|so_far| so_far + batch.count());
            if let Some(refusal) = target.send(batch).await? {
                eprintln!("{}", refusal.trim());
                refused.update(|so_far| so_far + 1);
            }
            Ok(())
        };
        let failed = reader.read(window, take).await;
        (window, failed, count.get(), refused.get())
    };

    let total = windows.clone().count();
    let mut done = 0;
    let mut copies = pin!(stream::iter(windows).map(copy).buffered(scope.windows_at_once()));
    let mut failed_reads = 0;
    let mut refused_requests = 0;
    let mut again = String::new();
    while let Some((window, failed, count, refused)) = copies.next().await {
        let from = show_millis(window.first_ms);
        if failed_reads + refused_requests == 0 {
            again.clone_from(&from);
        }
        failed_reads +=
            failed.with_context(|| format!("stopped: to go on, give --start {again}"))?;
        refused_requests += refused;
        done += 1;
        print(format!("{from}: {count} {} ({done} of {total})", signal.unit()))?;
    }
    let omissions = reader.omissions();
    omissions.iter().for_each(|omission| eprintln!("{omission}"));
    ensure!(
        failed_reads == 0,
        "{failed_reads} parts could not be copied, as shown above; the rest is"
    );
    let records = if signal == Signal::Metrics { "samples" } else { signal.unit() };
    ensure!(
        refused_requests == 0,
        "{refused_requests} requests had {records} refused, as shown above; the rest are stored"
    );
    let other = if omissions.is_empty() { "" } else { "other " };
    print(format!("All {other}{records} are stored."))
}
