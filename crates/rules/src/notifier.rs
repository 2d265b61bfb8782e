//! Sends alerts to Alertmanagers, each of which has a queue of its own.

use std::{collections::BTreeMap, sync::Once, time::Duration};

use metrics::{counter, gauge};
use parking_lot::Mutex;
use reqwest::{Client, StatusCode, Url};
use serde_json::{Value, json};
use tokio::{sync::Notify, time::sleep};
use treering_core::{Labels, Tenant};

use crate::{
    Config,
    alert::{Alert, RESEND_MS},
    catalog::Stored,
    labels_json, rfc3339,
};

const BATCH: usize = 256;
const MAX_QUEUED: usize = 200_000;
const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A firing alert lapses in Alertmanager after this many missed resends or evaluations.
const LAPSES_AFTER: i64 = 4;

/// Only the newest word on an alert waits.
type Queue = BTreeMap<Tenant, BTreeMap<Labels, Value>>;

pub struct Notifier {
    http: Client,
    external_url: String,
    receivers: Vec<Receiver>,
    unheard: Once,
}

struct Receiver {
    url: Url,
    queue: Mutex<Queue>,
    filled: Notify,
}

impl Notifier {
    pub fn new(config: &Config) -> Self {
        let receiver = |base: &Url| {
            let mut url = base.clone();
            let path = base.path().trim_end_matches('/').trim_end_matches("/api/v2/alerts");
            url.set_path(&format!("{path}/api/v2/alerts"));
            Receiver { url, queue: Mutex::default(), filled: Notify::new() }
        };
        let (http, external_url) = (config.http.clone(), config.external_url.clone());
        let receivers = config.alertmanagers.iter().map(receiver).collect();
        Self { http, external_url, receivers, unheard: Once::new() }
    }

    pub fn send<'a>(
        &self,
        Stored { key, group, .. }: &Stored,
        expr: &str,
        alerts: impl Iterator<Item = (&'a Labels, &'a Alert)>,
        now_ms: i64,
    ) {
        let mut alerts = alerts.peekable();
        if alerts.peek().is_none() {
            return;
        }
        let view = form_urlencoded::Serializer::new(String::new())
            .append_pair("language", &format!("{:?}", key.language).to_lowercase())
            .extend_pairs([("query", expr), ("range", "3600"), ("tenant", key.tenant.as_str())])
            .finish();
        let lapses_at = now_ms + LAPSES_AFTER * group.interval_ms().max(RESEND_MS);
        for (labels, alert) in alerts {
            // Alertmanager knows an alert by its labels, so one tenant could resolve another's.
            let is_plain = key.tenant == Tenant::default() || labels.get("tenant").is_some();
            let labels =
                if is_plain { labels.clone() } else { labels.with("tenant", key.tenant.as_str()) };
            let message = json!({
                "labels": labels_json(&labels),
                "annotations": labels_json(&alert.annotations),
                "startsAt": alert.fired_at.map(rfc3339),
                "endsAt": rfc3339(alert.resolved_at.unwrap_or(lapses_at)),
                "generatorURL": format!("{}/#{view}", self.external_url),
            });
            for receiver in &self.receivers {
                receiver.enqueue(&key.tenant, labels.clone(), message.clone());
            }
            if self.receivers.is_empty() {
                counter!("treering_alerts_dropped_total").increment(1);
                self.unheard.call_once(|| {
                    tracing::warn!("an alert is firing, and this node has no --alertmanager")
                });
            }
        }
    }

    pub async fn run(&self) {
        futures::future::join_all(self.receivers.iter().map(|one| one.drain(&self.http))).await;
    }
}

impl Receiver {
    fn enqueue(&self, tenant: &Tenant, labels: Labels, message: Value) {
        let mut queue = self.queue.lock();
        let own = queue.entry(tenant.clone()).or_default();
        if own.len() < MAX_QUEUED || own.contains_key(&labels) {
            own.insert(labels, message);
        } else {
            counter!("treering_alerts_dropped_total").increment(1);
        }
        self.filled.notify_one();
    }

    /// Takes a batch of each tenant in turn.
    async fn drain(&self, http: &Client) {
        let host = self.url.origin().ascii_serialization();
        let (waiting, mut was_failing) =
            (gauge!("treering_alerts_queued", "alertmanager" => host.clone()), false);
        loop {
            let tenants: Vec<_> = self.queue.lock().keys().cloned().collect();
            waiting.set(self.queue.lock().values().map(BTreeMap::len).sum::<usize>() as f64);
            if tenants.is_empty() {
                self.filled.notified().await;
                continue;
            }
            let mut is_failing = false;
            for tenant in tenants {
                if let Err(error) = self.post(http, &tenant).await {
                    counter!("treering_alert_send_failures_total").increment(1);
                    if !std::mem::replace(&mut is_failing, true) && !was_failing {
                        tracing::warn!(alertmanager = host, %tenant, error, "cannot send alerts");
                    }
                }
            }
            was_failing = is_failing;
            if is_failing {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn post(&self, http: &Client, tenant: &Tenant) -> Result<(), String> {
        let batch: Vec<_> = {
            let mut queue = self.queue.lock();
            let mut own = queue.remove(tenant).unwrap_or_default();
            let batch = std::iter::from_fn(|| own.pop_first()).take(BATCH).collect();
            queue.extend((!own.is_empty()).then(|| (tenant.clone(), own)));
            batch
        };
        let messages: Vec<_> = batch.iter().map(|entry| &entry.1).collect();
        let request = http.post(self.url.clone()).header("x-scope-orgid", tenant.as_str());
        let cause = match request.timeout(TIMEOUT).json(&messages).send().await {
            Ok(reply) if reply.status().is_success() => {
                counter!("treering_alerts_sent_total").increment(batch.len() as u64);
                return Ok(());
            }
            // It has kept those that are valid, and would refuse the others again.
            Ok(reply)
                if matches!(
                    reply.status(),
                    StatusCode::BAD_REQUEST | StatusCode::UNPROCESSABLE_ENTITY
                ) =>
            {
                return Err(reply.text().await.unwrap_or_default());
            }
            Ok(reply) => format!("it answered {}", reply.status()),
            Err(error) => error.without_url().to_string(),
        };
        let mut queue = self.queue.lock();
        let own = queue.entry(tenant.clone()).or_default();
        for (labels, message) in batch {
            own.entry(labels).or_insert(message);
        }
        Err(cause)
    }
}
