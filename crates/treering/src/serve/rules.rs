//! Runs rules on this node: their flags, and what they need of the cluster.

use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use object_store::ObjectStore;
use sha2::{Digest, Sha256};
use treering_core::{
    Batch, Error, KeyScheme, Query, Refusals, Sink, Survey, Tenant, Timestamp, policy::Policy,
};
use treering_engine::{Backend, Databases, Scope};
use treering_node::Node;
use treering_query::Frontend;
use treering_rules::{Config, Host, Job, Ruler};
use url::Url;

use super::{access::Access, args::Shares};
use crate::client::parse_url;

#[derive(clap::Args)]
#[command(next_help_heading = "Rules")]
pub struct RuleArgs {
    /// The Alertmanagers, each of which gets every alert. A URL may hold a user and password.
    #[arg(long, env = "TREERING_ALERTMANAGER", hide_env_values = true, value_delimiter = ',', value_parser = parse_url)]
    alertmanager: Vec<Url>,
    /// Where people reach the page, for links in alerts [default: this node's address].
    #[arg(long, env = "TREERING_EXTERNAL_URL", value_parser = parse_url)]
    external_url: Option<Url>,
}

struct Querier {
    node: Node,
    frontend: Frontend,
    access: Access,
}

/// Rules learn from their own writes whether senders can write, so those fail with no gateway too.
struct BesideSenders(Node);

#[async_trait]
impl Sink for BesideSenders {
    fn key_scheme(&self) -> KeyScheme {
        self.0.key_scheme()
    }

    async fn write(&self, batch: Arc<dyn Batch>) -> treering_core::Result<Refusals> {
        if !self.0.map().members.values().any(|member| member.roles.gateway) {
            return Err(Error::Unavailable("no gateway is up, so senders cannot write".into()));
        }
        self.0.write(batch).await
    }

    fn identity_switch(&self) -> Timestamp {
        self.0.identity_switch()
    }
}

impl RuleArgs {
    pub fn ruler(
        &self,
        address: &str,
        node: &Node,
        (frontend, access): (&Frontend, &Access),
        backend: Arc<dyn Backend>,
        store: Arc<dyn ObjectStore>,
        shares: &Shares,
    ) -> Result<Arc<Ruler>> {
        let external_url = self.external_url.as_ref().map_or(address, Url::as_str);
        let digest = Sha256::new().chain_update("alerts").chain_update(node.secret()).finalize();
        Ok(Ruler::new(Config {
            host: Arc::new(Querier {
                node: node.clone(),
                frontend: frontend.clone(),
                access: access.clone(),
            }),
            backend,
            sink: Arc::new(BesideSenders(node.clone())),
            store,
            address: address.into(),
            cluster_id: u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")),
            external_url: external_url.trim_end_matches('/').into(),
            alertmanagers: self.alertmanager.clone(),
            http: crate::client::http_builder(None)?.build()?,
            alert_bytes: shares.alerts as usize,
            setbacks: node.setbacks(),
            had_earlier_release: node.map().start_of(treering_map::version::LATEST)
                > Timestamp::MIN,
        }))
    }
}

#[async_trait]
impl Host for Querier {
    fn time(&self) -> Timestamp {
        self.node.time()
    }

    fn fence(&self) -> u64 {
        self.node.map().queriers_changed
    }

    async fn evaluators(&self) -> treering_core::Result<Vec<String>> {
        let map = self.node.fresh_map().await?;
        let queriers = || map.queriers().map(|(_, member)| member);
        // One that is cordoned or drained is better than none.
        let has_well = queriers().any(|member| !member.leaving);
        let able = queriers().filter(|member| !has_well || !member.leaving);
        Ok(able.map(|member| member.address.clone()).collect())
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> treering_core::Result<Survey> {
        Ok(self.node.changes(query, scope).await?.expect("a node's databases track their changes"))
    }

    async fn policy(&self) -> treering_core::Result<Arc<Policy>> {
        self.node.policy().await
    }

    fn may_read(
        &self,
        author: Option<&str>,
        tenant: &Tenant,
        sources: &Tenant,
    ) -> Result<(), String> {
        self.access.may_have_rules_read(author, tenant, sources)
    }

    async fn run(&self, tenant: Tenant, job: Job) -> treering_core::Result<()> {
        let query = self.frontend.query(tenant, true);
        scopeguard::defer!(self.frontend.registry.note_rules(&query));
        query.until_deadline(query.run(job(query.clone()))).await?
    }
}
