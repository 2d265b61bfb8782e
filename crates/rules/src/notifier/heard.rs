//! Asks Alertmanagers which alerts they last heard from this cluster.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde::Deserialize;
use treering_core::Labels;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Notifier, OWNER_LABEL, Receiver, Source, TENANT_LABEL, TIMEOUT, UNCONFIRMED_ANNOTATION,
};
use crate::{
    Config,
    alerts::{Alert, Alerts, NAME_LABEL},
};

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
    /// Ends an alert's link. It tells this tenant's alerts from those of other tenants and senders.
    pub(super) fn mark(&self, config: &Config, labels: &Labels) -> String {
        let seed = self.task_id ^ config.cluster_id;
        format!("{:016x}", xxh3_64_with_seed(labels.packed().as_bytes(), seed))
    }

    /// Reads a listed alert, or gives `None` if another source sent it.
    fn recognise(
        &self,
        config: &Config,
        Listed { labels, annotations, starts_at, link }: Listed,
    ) -> Option<(Labels, Alert)> {
        let [labels, annotations] = [labels, annotations].map(Labels::from_pairs);
        let annotations = annotations.with(UNCONFIRMED_ANNOTATION, "");
        let unowned = [labels.with(TENANT_LABEL, ""), labels.with(OWNER_LABEL, ""), labels];
        let labels =
            unowned.into_iter().find(|labels| link.ends_with(&self.mark(config, labels)))?;
        let active_at = starts_at.parse::<jiff::Timestamp>().ok()?.as_millisecond();
        Some((
            labels,
            Alert {
                annotations,
                active_at,
                found_at: active_at,
                fired_at: Some(active_at),
                ..Alert::default()
            },
        ))
    }
}

impl Notifier {
    /// The firing alerts of this name, or `None` if there are Alertmanagers and none answers.
    pub async fn heard(&self, config: &Config, source: &Source, name: &str) -> Option<Alerts> {
        // Alertmanagers' versions differ on escapes, so the pattern needs none.
        let pattern = name.replace(|letter: char| !letter.is_ascii_alphanumeric(), ".");
        let filter = format!("{NAME_LABEL}=~\"{pattern}\"");
        let lists =
            join_all(self.receivers.iter().map(|one| one.list(config, source, &filter))).await;
        let is_answered = lists.is_empty() || lists.iter().any(Option::is_some);
        is_answered.then(|| lists.into_iter().flatten().flatten().collect())
    }
}

impl Receiver {
    async fn list(&self, config: &Config, source: &Source, filter: &str) -> Option<Alerts> {
        let _turn = self.listing_turn.acquire().await;
        let mut url = self.url.clone();
        url.query_pairs_mut().append_pair("filter", filter);
        let request = config.http.get(url).header("x-scope-orgid", source.tenant.as_str());
        let mut reply = request.timeout(TIMEOUT).send().await.ok()?.error_for_status().ok()?;
        let mut body = Vec::new();
        while let Some(chunk) = reply.chunk().await.ok()? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_REPLY_BYTES {
                return None;
            }
        }
        let listed: Vec<Listed> = serde_json::from_slice(&body).ok()?;
        Some(listed.into_iter().filter_map(|alert| source.recognise(config, alert)).collect())
    }
}
