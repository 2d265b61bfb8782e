//! Asks every member the same over HTTP, with the caller's own credentials and tenant.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::Result;
use axum::http::{HeaderMap, HeaderName, Method, header};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use treering_node::Node;

use super::TENANT_HEADER;

const ASK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Members {
    node: Node,
    client: reqwest::Client,
}

impl Members {
    pub fn new(node: Node, authority: Option<&Path>) -> Result<Self> {
        let client =
            crate::client::http_builder(authority)?.no_proxy().timeout(ASK_TIMEOUT).build()?;
        Ok(Self { node, client })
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
        let addresses =
            BTreeSet::from_iter(self.node.map().members.values().map(|own| own.address.clone()));
        let replies = join_all(addresses.iter().map(ask)).await;
        let silent = addresses.iter().zip(&replies).filter(|(_, reply)| reply.is_err());
        let unanswered = silent.map(|(address, _)| address.clone()).collect();
        (replies.into_iter().flatten().collect(), unanswered)
    }
}
