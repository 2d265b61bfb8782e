//! The system under test: which product it is, and which of its addresses to use next.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use reqwest::header::HeaderMap;
use reqwest::{Client, Url};
use tokio::task::JoinSet;

const HEALTH_INTERVAL: Duration = Duration::from_millis(500);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Product {
    Treering,
    /// Mimir, Loki and Tempo
    Grafana,
    /// VictoriaMetrics, VictoriaLogs and VictoriaTraces
    Victoria,
}

/// Addresses that are used in turn, behind the health checks of a load balancer.
pub struct Pool {
    pub client: Client,
    members: Vec<(String, AtomicBool)>,
    turn: AtomicUsize,
}

pub fn parse_url(text: &str) -> anyhow::Result<String> {
    let url = Url::parse(text).ok().filter(|url| url.scheme() == "http");
    url.with_context(|| format!("{text:?} is not an address such as http://127.0.0.1:8080"))?;
    Ok(text.trim_end_matches('/').to_owned())
}

/// A client for the addresses that the user gave, and no others.
pub fn client() -> reqwest::ClientBuilder {
    Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none())
}

impl Pool {
    pub fn new(urls: &[String], headers: &HeaderMap, grpc: bool) -> anyhow::Result<Arc<Self>> {
        anyhow::ensure!(!urls.is_empty(), "no address was given: use --url or --cluster");
        let builder = client().default_headers(headers.clone());
        let client = if grpc { builder.http2_prior_knowledge() } else { builder }.build()?;
        let members = urls.iter().map(|url| (url.clone(), AtomicBool::new(true))).collect();
        Ok(Arc::new(Self { client, members, turn: AtomicUsize::new(0) }))
    }

    /// The next healthy address, or just the next if none is.
    pub fn next(&self) -> &str {
        let take_turn = || &self.members[self.turn.fetch_add(1, Relaxed) % self.members.len()];
        let healthy =
            self.members.iter().map(|_| take_turn()).find(|(_, healthy)| healthy.load(Relaxed));
        &healthy.unwrap_or_else(take_turn).0
    }

    pub fn urls(&self) -> impl Iterator<Item = &str> {
        self.members.iter().map(|(url, _)| url.as_str())
    }

    /// Stops using an address that refused a connection, until it passes a check. Says whether another is left.
    pub fn fail_over(&self, from: &str) -> bool {
        self.members
            .iter()
            .filter(|(url, _)| url == from)
            .for_each(|(_, healthy)| healthy.store(false, Relaxed));
        self.healthy_count() > 0
    }

    pub fn healthy_count(&self) -> usize {
        self.members.iter().filter(|(_, healthy)| healthy.load(Relaxed)).count()
    }

    /// Checks each address for as long as `tasks` lives, so that nodes may join and leave during a run.
    pub fn watch_health(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        for member in 0..self.members.len() {
            let pool = self.clone();
            tasks.spawn(async move {
                let (url, healthy) = &pool.members[member];
                loop {
                    let reply = pool
                        .client
                        .get(format!("{url}/ready"))
                        .timeout(HEALTH_TIMEOUT)
                        .send()
                        .await;
                    healthy
                        .store(reply.is_ok_and(|reply| !reply.status().is_server_error()), Relaxed);
                    tokio::time::sleep(HEALTH_INTERVAL).await;
                }
            });
        }
    }
}
