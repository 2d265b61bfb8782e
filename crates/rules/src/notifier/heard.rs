//! Asks Alertmanagers which alerts they last heard from a group.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use serde::Deserialize;
use tokio::time::timeout;
use treering_core::Labels;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Notifier, OWNER_LABEL, Receiver, Source, TENANT_LABEL};
use crate::{
    Config,
    alert::{Alert, Alerts, NAME_LABEL},
};

/// The group's evaluations wait meanwhile.
const PATIENCE: Duration = Duration::from_secs(3);
const MAX_REPLY_BYTES: usize = 8 << 20;

#[derive(Deserialize)]
struct Listed {
    labels: BTreeMap<String, String>,
    #[serde(default)]
    annotations: BTreeMap<String, String>,
    #[serde(rename = "startsAt")]
    starts_at: String,
    #[serde(rename = "generatorURL", default)]
    link: String,
}

impl Source {
    /// Ends an alert's link. It tells the group's alerts from those of other groups and senders.
    pub(super) fn mark(&self, labels: &Labels) -> String {
        let seed = self.group_id ^ self.created_ms as u64;
        format!("{:016x}", xxh3_64_with_seed(labels.packed().as_bytes(), seed))
    }

    /// `None` if it is not the group's.
    fn own(
        &self,
        Listed { labels, annotations, starts_at, link }: Listed,
    ) -> Option<(Labels, Alert)> {
        let [labels, annotations] = [labels, annotations].map(Labels::from_pairs);
        let unowned = [labels.with(TENANT_LABEL, ""), labels.with(OWNER_LABEL, ""), labels];
        let labels = unowned.into_iter().find(|labels| link.ends_with(&self.mark(labels)))?;
        let active_at = starts_at.parse::<jiff::Timestamp>().ok()?.as_millisecond();
        Some((
            labels,
            Alert { annotations, active_at, fired_at: Some(active_at), ..Alert::default() },
        ))
    }
}

impl Notifier {
    /// The group's firing alerts of these names, at the Alertmanagers that answer.
    pub async fn heard(&self, config: &Config, source: &Source, names: &BTreeSet<&str>) -> Alerts {
        if names.is_empty() {
            return Alerts::new();
        }
        // Alertmanagers' versions differ on escapes, so the pattern needs none.
        let pattern = |name: &&str| name.replace(|own: char| !own.is_ascii_alphanumeric(), ".");
        let names = Vec::from_iter(names.iter().map(pattern)).join("|");
        let filter = format!("{NAME_LABEL}=~\"{names}\"");
        let lists =
            self.receivers.iter().map(|one| timeout(PATIENCE, one.list(config, source, &filter)));
        let lists = join_all(lists).await.into_iter().filter_map(|list| list.ok()?);
        lists.flatten().collect()
    }
}

impl Receiver {
    async fn list(&self, config: &Config, source: &Source, filter: &str) -> Option<Alerts> {
        let (_turn, mut url) = (self.listing_turn.acquire().await, self.url.clone());
        url.query_pairs_mut().append_pair("filter", filter);
        let request = config.http.get(url).header("x-scope-orgid", source.tenant.as_str());
        let mut reply = request.send().await.ok()?.error_for_status().ok()?;
        let mut body = Vec::new();
        while let Some(chunk) = reply.chunk().await.ok()? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_REPLY_BYTES {
                return None;
            }
        }
        let listed: Vec<Listed> = serde_json::from_slice(&body).ok()?;
        Some(listed.into_iter().filter_map(|alert| source.own(alert)).collect())
    }
}
