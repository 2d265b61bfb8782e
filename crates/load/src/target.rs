//! The system under test: which product it is, and which of its addresses to use next.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use reqwest::header::{HeaderMap, HeaderName};
use reqwest::{Client, RequestBuilder, Url};
use tokio::sync::Notify;
use tokio::task::JoinSet;

pub const TENANT_HEADER: HeaderName = HeaderName::from_static("x-scope-orgid");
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
    members: Vec<Member>,
    turn: AtomicUsize,
    turns_by_zone: [AtomicUsize; 4],
}

pub struct Member {
    pub url: String,
    /// False until it has passed a check.
    healthy: AtomicBool,
    /// Ends the requests that wait for it.
    fell_silent: Notify,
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

/// Without a tenant, a request goes to the one that the client's own headers choose.
pub fn for_tenant(request: RequestBuilder, tenant: Option<&str>) -> RequestBuilder {
    tenant.into_iter().fold(request, |request, tenant| request.header(TENANT_HEADER, tenant))
}

impl Member {
    /// Gives up on a request once this address stops answering its checks, if another can take over.
    pub async fn unless_silent<T>(&self, request: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            reply = request => Some(reply),
            () = self.fell_silent.notified() => None,
        }
    }
}

impl Pool {
    pub fn new(urls: &[String], headers: &HeaderMap, grpc: bool) -> anyhow::Result<Arc<Self>> {
        anyhow::ensure!(!urls.is_empty(), "no address was given: use --url or --cluster");
        let builder = client().default_headers(headers.clone());
        let client = if grpc { builder.http2_prior_knowledge() } else { builder }.build()?;
        let member = |url: &String| Member {
            url: url.clone(),
            healthy: AtomicBool::new(false),
            fell_silent: Notify::new(),
        };
        let members = urls.iter().map(member).collect();
        Ok(Arc::new(Self {
            client,
            members,
            turn: AtomicUsize::new(0),
            turns_by_zone: Default::default(),
        }))
    }

    /// The next healthy address, or just the next if none is.
    pub fn next(&self) -> &Member {
        let take_turn = || &self.members[self.turn.fetch_add(1, Relaxed) % self.members.len()];
        let is_healthy = |member: &&Member| member.healthy.load(Relaxed);
        // Other threads take turns too, so this one's may all miss.
        let in_turn = self.members.iter().map(|_| take_turn()).find(is_healthy);
        in_turn.or_else(|| self.members.iter().find(is_healthy)).unwrap_or_else(take_turn)
    }

    /// The next healthy address of one of so many `zones`, to which the addresses are dealt in turn, or else any.
    pub fn next_in(&self, zone: usize, zones: usize) -> &Member {
        let all = self.members.iter().skip(zone).step_by(zones);
        let healthy = all.filter(|member| member.healthy.load(Relaxed));
        let count = healthy.clone().count().max(1);
        let turn = self.turns_by_zone[zone].fetch_add(1, Relaxed);
        healthy.clone().nth(turn % count).unwrap_or_else(|| self.next())
    }

    pub fn urls(&self) -> impl Iterator<Item = &str> {
        self.members.iter().map(|member| member.url.as_str())
    }

    /// Stops using an address that refused a connection, until it passes a check. Says whether another is left.
    pub fn fail_over(&self, from: &Member) -> bool {
        from.healthy.store(false, Relaxed);
        self.healthy_count() > 0
    }

    pub fn healthy_count(&self) -> usize {
        self.members.iter().filter(|member| member.healthy.load(Relaxed)).count()
    }

    /// An address that answers "not ready" gets no new requests, but may finish those that it has.
    pub async fn check(&self, member: &Member) -> reqwest::Result<()> {
        let request = self.client.get(format!("{}/ready", member.url)).timeout(HEALTH_TIMEOUT);
        let status = async {
            let reply = request.send().await?;
            let status = reply.status();
            // An unread body would cost the connection.
            reply.bytes().await.map(|_| status)
        };
        let status = status.await;
        member.healthy.store(status.as_ref().is_ok_and(|code| !code.is_server_error()), Relaxed);
        if status.as_ref().is_err_and(reqwest::Error::is_timeout) && self.healthy_count() > 0 {
            member.fell_silent.notify_waiters();
        }
        status.map(drop)
    }

    pub async fn check_all(&self) {
        futures::future::join_all(self.members.iter().map(|member| self.check(member))).await;
    }

    /// Checks each address for as long as `tasks` lives, so that nodes may join and leave during a run.
    pub fn watch_health(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        for member in 0..self.members.len() {
            let pool = self.clone();
            tasks.spawn(async move {
                loop {
                    // The outcome is in the member's health.
                    let _ = pool.check(&pool.members[member]).await;
                    tokio::time::sleep(HEALTH_INTERVAL).await;
                }
            });
        }
    }
}
