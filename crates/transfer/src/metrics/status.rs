//! What a Treering says of how it stores a tenant's samples.

use anyhow::{Context, Result, ensure};
use reqwest::{Method, Response, StatusCode};
use serde::Deserialize;
use treering_core::relabel::Relabelling;

use super::NOT_PROMETHEUS;
use crate::{
    Source,
    source::{body, reach},
};

#[derive(Deserialize)]
pub struct Status {
    /// The first millisecond of cluster version 4. Earlier deltas have other ids, or no claims.
    pub comparable_from_ms: i64,
    /// Earlier deltas may have come from a backup, without their claims.
    pub restored_below_ms: Option<i64>,
    #[serde(default)]
    pub relabelling: Relabelling,
}

impl Status {
    pub async fn of(node: &Source) -> Result<Self> {
        Self::in_reply(Self::ask(node).await?).await
    }

    /// `None` if the credentials may not read all of the tenant.
    pub async fn if_allowed(node: &Source) -> Result<Option<Self>> {
        let reply = Self::ask(node).await?;
        if reply.status() == StatusCode::FORBIDDEN {
            return Ok(None);
        }
        Self::in_reply(reply).await.map(Some)
    }

    async fn ask(node: &Source) -> Result<Response> {
        reach(node.request(Method::GET, "/api/v1/status/claims")?).await
    }

    async fn in_reply(reply: Response) -> Result<Self> {
        ensure!(
            reply.status() != StatusCode::NOT_FOUND,
            "a Treering of 0.5.0 or earlier does not say which samples are OTLP deltas: upgrade it first"
        );
        serde_json::from_slice(&body(reply).await?).context(NOT_PROMETHEUS)
    }
}
