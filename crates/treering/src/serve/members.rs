//! Asks every member the same over HTTP, with the caller's own credentials and tenant.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::Result;
use axum::http::{HeaderMap, HeaderName, Method, header};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::Instant;
use treering_node::Node;

use super::TENANT_HEADER;

const ASK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Members {
    node: Node,
    client: reqwest::Client,
    watching_since: Instant,
    gateway_left_at: Arc<Mutex<Option<Instant>>>,
}

/// What one node has seen of the map. A gateway's counts end with it, so the members' counts add up to
/// the cluster's only for as long as none has left.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Watched {
    watched_for: Duration,
    since_gateway_left: Option<Duration>,
}

impl Watched {
    /// For how long no gateway is known to have left. The oldest member has seen the most.
    pub fn whole_for(all: &[Self]) -> Duration {
        let longest_watch = all.iter().map(|node| node.watched_for).max().unwrap_or_default();
        all.iter().filter_map(|node| node.since_gateway_left).fold(longest_watch, Duration::min)
    }
}

impl Members {
    pub fn new(node: Node, client: reqwest::ClientBuilder) -> Result<Self> {
        let client = client.timeout(ASK_TIMEOUT).build()?;
        let gateway_left_at = Arc::default();
        let members = Self { node, client, watching_since: Instant::now(), gateway_left_at };
        tokio::spawn(members.clone().keep_watching());
        Ok(members)
    }

    async fn keep_watching(self) {
        let context = self.node.context();
        let mut known = self.node.map();
        loop {
            let next = context.view.until(|map| map.generation > known.generation).await;
            let mut gateways = known.members.iter().filter(|(_, member)| member.roles.gateway);
            if gateways.any(|(id, _)| !next.members.contains_key(id)) {
                *self.gateway_left_at.lock() = Some(Instant::now());
            }
            known = next;
        }
    }

    pub fn watched(&self) -> Watched {
        Watched {
            watched_for: self.watching_since.elapsed(),
            since_gateway_left: self.gateway_left_at.lock().map(|at| at.elapsed()),
        }
    }

    /// Gives the replies, and the addresses of the members that gave none.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        mut headers: HeaderMap,
    ) -> (Vec<T>, Vec<String>) {
        let names = [header::AUTHORIZATION, HeaderName::from_static(TENANT_HEADER)];
        let passed = HeaderMap::from_iter(
            names.into_iter().filter_map(|name| Some((name.clone(), headers.remove(name)?))),
        );
        let ask = async |address: &String| {
            let request = self.client.request(method.clone(), format!("{address}{path}"));
            request.headers(passed.clone()).send().await?.error_for_status()?.json::<T>().await
        };
        let addresses = BTreeSet::from_iter(
            self.node.map().members.values().map(|member| member.address.clone()),
        );
        let replies = join_all(addresses.iter().map(ask)).await;
        let silent = addresses.iter().zip(&replies).filter(|(_, reply)| reply.is_err());
        let unanswered = silent.map(|(address, _)| address.clone()).collect();
        (replies.into_iter().flatten().collect(), unanswered)
    }
}
