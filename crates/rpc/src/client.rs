//! The calling side: one pipe for each peer and channel, opened when it is first needed.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::ensure;
use axum::http::{StatusCode, header};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use treering_core::{Error, Query, Result, budget::Lock};

use crate::{
    Channel, PROTOCOL, Runtimes, VERSION, VERSION_HEADER,
    pipe::Pipe,
    proof::{self, Proof},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The kernel ends a connection whose packets go unacknowledged for this long, since after a partition
/// TCP may pause for many seconds. A peer that is only busy acknowledges them, until its buffer is full.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_FOR: Duration = Duration::from_millis(1500);
/// An idle connection is probed this often.
const KEEPALIVE: Duration = Duration::from_secs(3);

pub struct Client {
    http: reqwest::Client,
    pub(crate) runtimes: Runtimes,
    pub(crate) proof: OnceLock<Proof>,
    /// By channel and address.
    pipes: [Lock<HashMap<String, Arc<Pipe>>>; 4],
    in_other_zones: RwLock<HashSet<String>>,
}

impl Client {
    pub fn new(http: reqwest::ClientBuilder, runtimes: Runtimes) -> reqwest::Result<Self> {
        let http = (http.no_proxy().http1_only().pool_max_idle_per_host(0))
            .connect_timeout(CONNECT_TIMEOUT)
            .tcp_keepalive(KEEPALIVE)
            .tcp_keepalive_interval(KEEPALIVE)
            .tcp_keepalive_retries(2);
        #[cfg(target_os = "linux")]
        let http = http.tcp_user_timeout(UNACKNOWLEDGED_FOR);
        Ok(Self {
            http: http.build()?,
            runtimes,
            proof: OnceLock::new(),
            pipes: Default::default(),
            in_other_zones: RwLock::default(),
        })
    }

    /// Until this is called, the node makes no calls and takes none.
    pub fn join(&self, secret: &[u8; 32], bucket: &str) {
        self.proof.get_or_init(|| Proof::new(secret, bucket));
    }

    /// Sends the chunks as one request, on behalf of `query`, which a large reply counts against.
    /// The node's metrics count the call under `kind`.
    pub async fn call(
        &self,
        address: &str,
        channel: Channel,
        kind: impl Into<metrics::SharedString>,
        mut request: Vec<Bytes>,
        query: &Query,
    ) -> Result<Bytes> {
        metrics::counter!("treering_peer_calls_total", "kind" => kind.into()).increment(1);
        if channel.is_for_queries() {
            request.insert(0, crate::put_rank(query.rank()));
        }
        let pipe = self.pipe(address, channel)?;
        if !self.in_other_zones.read().contains(address) {
            return pipe.call(request, query).await;
        }
        let crossed = metrics::counter!("treering_cross_zone_bytes_total");
        crossed.increment(request.iter().map(|chunk| chunk.len() as u64).sum());
        pipe.call(request, query).await.inspect(|reply| crossed.increment(reply.len() as u64))
    }

    pub fn set_in_other_zones(&self, addresses: impl Iterator<Item = String>) {
        *self.in_other_zones.write() = addresses.collect();
    }

    /// The time that a peer takes to answer an empty request.
    pub async fn ping(&self, address: &str) -> Result<Duration> {
        let started = Instant::now();
        self.call(address, Channel::Control, "RoundTrip", Vec::new(), &Query::default()).await?;
        Ok(started.elapsed())
    }

    fn pipe(&self, address: &str, channel: Channel) -> Result<Arc<Pipe>> {
        let mut pipes = self.pipes[channel as usize].lock();
        if let Some(pipe) = pipes.get(address).filter(|pipe| pipe.is_current()) {
            return Ok(pipe.clone());
        }
        pipes.retain(|_, pipe| !pipe.is_closed());
        let starting = || Error::Unavailable("this node is starting".into());
        let request = (self.http.get(format!("{address}{}", channel.path())))
            .header(proof::HEADER, &self.proof.get().ok_or_else(starting)?.0)
            .header(VERSION_HEADER, VERSION)
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, PROTOCOL);
        let runtime = self.runtimes.of(channel);
        let pipe = Arc::new(Pipe::open(runtime, address.to_owned(), channel, async {
            let response = request.send().await.map_err(reqwest::Error::without_url)?;
            let status = response.status();
            ensure!(
                status == StatusCode::SWITCHING_PROTOCOLS,
                "it answered {status}: nodes must be of one cluster, with no proxy between them \
                 that refuses an HTTP upgrade"
            );
            Ok(response.upgrade().await?)
        }));
        pipes.insert(address.to_owned(), pipe.clone());
        Ok(pipe)
    }
}
