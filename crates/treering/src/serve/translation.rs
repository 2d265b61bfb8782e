//! Makes a gateway's flags for the labels of samples those of the whole cluster.
//!
//! A sample is known by its labels, so every gateway must give it the same. They therefore go by the
//! policy, and a flag only asks for a change of that.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    extract::Request,
    middleware::{Next, from_fn},
};
use clap::ArgAction;
use treering_core::relabel::Translation;
use treering_metrics::REPLICA_LABEL;
use treering_node::{MayHaveSamples, Node};

use super::starting::unavailable;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "translation")]
pub struct Flags {
    /// Whether OTLP metric names gain their unit and _total, as in Prometheus. Mimir adds none. A
    /// gateway sets this for the whole cluster [default: the cluster's, at first true].
    #[arg(long, env = "TREERING_OTLP_SUFFIXES", action = ArgAction::Set, help_heading = "Storage")]
    otlp_suffixes: Option<bool>,
    /// The OTLP resource attributes, such as k8s.pod.name, that become labels of every series, or
    /// * for all. A gateway sets this for the whole cluster [default: the cluster's, at first none].
    #[arg(long, env = "TREERING_OTLP_PROMOTE", value_delimiter = ',', help_heading = "Storage")]
    otlp_promote: Option<Vec<String>>,
    /// The labels that tell the members of a Prometheus HA pair apart. __replica__ always does. A
    /// gateway sets this for the whole cluster [default: the cluster's, at first prometheus_replica].
    #[arg(long, env = "TREERING_REPLICA_LABELS", value_delimiter = ',', help_heading = "Storage")]
    pub replica_labels: Option<Vec<String>>,
}

impl Flags {
    /// The cluster's translation, but for the flags that are given.
    pub fn over(&self, stored: &Translation) -> Translation {
        let in_order = |names: &[String], left_out: &str| {
            let names = names.iter().filter(|name| !name.is_empty() && *name != left_out);
            Vec::from_iter(BTreeSet::from_iter(names.cloned()))
        };
        let promoted = self.otlp_promote.as_ref().unwrap_or(&stored.otlp_promote);
        let of_replicas = self.replica_labels.as_ref().unwrap_or(&stored.replica_labels);
        Translation {
            otlp_suffixes: self.otlp_suffixes.unwrap_or(stored.otlp_suffixes),
            otlp_promote: in_order(promoted, ""),
            replica_labels: in_order(of_replicas, REPLICA_LABEL),
        }
    }
}

/// A gateway's flags on their way into the policy.
pub struct Proposal {
    flags: Flags,
    is_in_force: Arc<AtomicBool>,
}

impl Proposal {
    pub fn new(flags: &Flags, stored: &Translation) -> Self {
        Self { flags: flags.clone(), is_in_force: Arc::new((flags.over(stored) == *stored).into()) }
    }

    /// Has these routes answer 503 until the flags are in force. The others must serve, since the change needs them.
    pub fn hold(&self, routes: Router) -> Router {
        if self.is_in_force.load(Relaxed) {
            return routes;
        }
        let is_in_force = self.is_in_force.clone();
        routes.route_layer(from_fn(move |request: Request, next: Next| {
            let may_pass = is_in_force.load(Relaxed);
            async move {
                match may_pass {
                    true => next.run(request).await,
                    false => unavailable("the node is not ready: it is storing its flags\n"),
                }
            }
        }))
    }

    pub async fn make(self, node: Node, may_have_samples: MayHaveSamples) {
        loop {
            let flags = self.flags.clone();
            let change = move |stored: &Translation| flags.over(stored);
            let Err(error) = node.change_translation(&may_have_samples, change).await else {
                return self.is_in_force.store(true, Relaxed);
            };
            tracing::warn!(%error, "cannot yet store the flags for the labels of samples");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
