//! Asks Kubernetes for the zone of the machine that this pod runs on.
//!
//! A pod cannot be given its machine's labels as variables before Kubernetes 1.35.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use reqwest::StatusCode;
use serde_json::Value;
use tokio::time::{Instant, sleep};

const ZONE_LABEL: &str = "topology.kubernetes.io/zone";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A new role binding, or a new pod's network, takes a moment. A liveness probe waits for twice this.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct KubernetesArgs {
    /// In a pod, takes --zone from the topology.kubernetes.io/zone of this Kubernetes node.
    #[arg(long, env = "TREERING_ZONE_OF_NODE", group = "any_zone", value_name = "NODE")]
    zone_of_node: Option<String>,
    /// For tests: where the service account's token and ca.crt are.
    #[arg(
        long,
        env = "TREERING_SERVICE_ACCOUNT_DIR",
        default_value = "/var/run/secrets/kubernetes.io/serviceaccount",
        hide = true
    )]
    service_account_dir: PathBuf,
}

impl KubernetesArgs {
    /// `None` if no machine is named, or it is in no zone. A zone that cannot be learnt is an error,
    /// since a standby would otherwise be placed in its owner's zone unnoticed.
    pub async fn zone(&self) -> Result<Option<String>> {
        let Some(machine) = &self.zone_of_node else { return Ok(None) };
        let described = self.describe(machine).await.with_context(|| {
            format!("cannot learn the zone of the Kubernetes node {machine} (--zone-of-node)")
        })?;
        let zone = described["metadata"]["labels"][ZONE_LABEL].as_str();
        let zone = zone.filter(|zone| !zone.is_empty());
        match zone {
            Some(zone) => tracing::info!(machine, zone, "took the machine's zone"),
            None => {
                tracing::warn!(machine, "the machine has no {ZONE_LABEL}, so this node has no zone")
            }
        }
        Ok(zone.map(Into::into))
    }

    async fn describe(&self, machine: &str) -> Result<Value> {
        let variable = |name| std::env::var(name).with_context(|| format!("{name} is not set"));
        let host = variable("KUBERNETES_SERVICE_HOST")?;
        let host = if host.contains(':') { format!("[{host}]") } else { host };
        let port = variable("KUBERNETES_SERVICE_PORT")?;
        let url = format!("https://{host}:{port}/api/v1/nodes/{machine}");
        let authority = self.service_account_dir.join("ca.crt");
        let client = crate::client::http_builder(Some(&authority))?;
        let client = client.no_proxy().timeout(REQUEST_TIMEOUT).build()?;
        let token = std::fs::read_to_string(self.service_account_dir.join("token"))
            .context("cannot read the service account's token")?;
        let ask = async || {
            let reply = client.get(&url).bearer_auth(token.trim()).send().await?;
            if reply.status() == StatusCode::FORBIDDEN {
                bail!("the pod's service account needs the right to get nodes");
            }
            Ok(reply.error_for_status()?.json().await?)
        };
        let deadline = Instant::now() + PATIENCE;
        loop {
            match ask().await {
                Err(error) if Instant::now() < deadline => {
                    tracing::warn!("asking Kubernetes for the zone again: {error:#}");
                }
                outcome => return outcome,
            }
            sleep(Duration::from_secs(2)).await;
        }
    }
}
