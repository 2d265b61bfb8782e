//! Sends alerts to Alertmanagers, each of which has a queue of its own.

mod heard;
mod queue;

use std::{
    collections::BTreeMap,
    sync::{Arc, Once},
    time::Duration,
};

use metrics::{counter, gauge};
use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{
    sync::{Notify, Semaphore},
    time::{sleep, timeout},
};
use treering_core::{Labels, Tenant};

use self::queue::Queue;
use crate::{Config, Ruler, alerts::Name, group::Language, labels_json, rfc3339, schedule::is_own};

pub const RESEND_MS: i64 = 60_000;
const BATCH: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A firing alert lapses in Alertmanager after this many missed resends or evaluations.
const LAPSES_AFTER: i64 = 4;
/// After this many attempts to learn whose the rules are, it is taken for an outage, in which
/// nobody else will send their alerts.
const MAP_ATTEMPTS: u32 = 5;
const TENANT_LABEL: &str = "tenant";
/// Keeps an alert apart if its rule has given it a `tenant` of its own.
const OWNER_LABEL: &str = "treering_tenant";
const UNCONFIRMED_ANNOTATION: &str = "treering_unconfirmed_since";

/// The rule that an alert is of.
#[derive(Clone)]
pub struct Source {
    tenant: Tenant,
    language: Language,
    /// The id of the task that has its rule.
    task_id: u64,
    expr: Arc<str>,
    pub interval_ms: i64,
}

impl Source {
    pub fn new(name: &Name, language: Language, expr: Arc<str>, interval_ms: i64) -> Self {
        Self { tenant: name.tenant.clone(), language, task_id: name.id(), expr, interval_ms }
    }

    pub fn lapse_ms(&self) -> i64 {
        LAPSES_AFTER * self.interval_ms.max(RESEND_MS)
    }
}

/// What Alertmanager is told of an alert. Times are in milliseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub annotations: Labels,
    pub fired_at: i64,
    pub resolved_at: Option<i64>,
}

impl Notice {
    /// A copy with an annotation that says when an evaluation last confirmed the alert.
    pub fn unconfirmed_since(&self, millis: i64) -> Self {
        let annotations = self.annotations.with(UNCONFIRMED_ANNOTATION, &rfc3339(millis));
        Self { annotations, ..*self }
    }
}

#[derive(Clone)]
struct Message {
    source: Arc<Source>,
    notice: Notice,
    lapses_at: i64,
}

pub struct Notifier {
    receivers: Vec<Receiver>,
    unheard: Once,
}

struct Receiver {
    url: Url,
    queues: Mutex<BTreeMap<Tenant, Queue>>,
    /// What one tenant's resolved alerts may take.
    room_bytes: usize,
    filled: Notify,
    /// A list of alerts may be long, so it is asked for one at a time.
    listing_turn: Semaphore,
}

impl Notifier {
    pub fn new(config: &Config) -> Self {
        let receiver = |base: &Url| {
            let mut url = base.clone();
            let path = base.path().trim_end_matches('/').trim_end_matches("/api/v2/alerts");
            url.set_path(&format!("{path}/api/v2/alerts"));
            let room_bytes = config.alert_bytes / 2;
            Receiver {
                url,
                queues: Default::default(),
                room_bytes,
                filled: Default::default(),
                listing_turn: Semaphore::new(1),
            }
        };
        Self {
            receivers: config.alertmanagers.iter().map(receiver).collect(),
            unheard: Once::new(),
        }
    }

    pub fn send(&self, source: &Arc<Source>, labels: &Labels, notice: &Notice, now_ms: i64) {
        let lapses_at = now_ms + source.lapse_ms();
        let message = Message { source: source.clone(), notice: notice.clone(), lapses_at };
        for receiver in &self.receivers {
            let mut queues = receiver.queues.lock();
            let queue = queues.entry(source.tenant.clone()).or_default();
            receiver.enqueue(queue, labels.clone(), message.clone());
        }
        if self.receivers.is_empty() {
            counter!("treering_alerts_dropped_total").increment(1);
            self.unheard.call_once(|| {
                tracing::warn!("an alert is firing, and this node has no --alertmanager")
            });
        }
    }

    pub async fn run(&self, ruler: &Ruler) {
        futures::future::join_all(self.receivers.iter().map(|one| one.drain(ruler))).await;
    }
}

impl Receiver {
    fn enqueue(&self, queue: &mut Queue, labels: Labels, message: Message) {
        if !queue.push(labels, message, self.room_bytes) {
            counter!("treering_alerts_dropped_total").increment(1);
        }
        self.filled.notify_one();
    }

    /// Takes a batch of each tenant in turn.
    async fn drain(&self, ruler: &Ruler) {
        let host = self.url.origin().ascii_serialization();
        let waiting = gauge!("treering_alerts_queued", "alertmanager" => host.clone());
        let mut was_failing = false;
        let mut map_failures = 0;
        loop {
            let tenants: Vec<_> = {
                let mut queues = self.queues.lock();
                queues.retain(|_, queue| queue.len() > 0);
                waiting.set(queues.values().map(Queue::len).sum::<usize>() as f64);
                queues.keys().cloned().collect()
            };
            if tenants.is_empty() {
                self.filled.notified().await;
                continue;
            }
            let mut is_failing = false;
            let mut is_held = true;
            for tenant in tenants {
                let evaluators = evaluators(ruler, &mut map_failures).await;
                let batch = self.take(ruler, &tenant, evaluators.as_deref());
                is_held &= batch.is_empty() && evaluators.is_none();
                if let Err(error) = self.post(&ruler.config, &tenant, batch).await {
                    counter!("treering_alert_send_failures_total").increment(1);
                    if !std::mem::replace(&mut is_failing, true) && !was_failing {
                        tracing::warn!(alertmanager = host, %tenant, error, "cannot send alerts");
                    }
                }
            }
            was_failing = is_failing;
            if is_failing || is_held {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// A rule's new evaluator sends all its alerts again, and may know better. While it is not
    /// known whether there is one, the words that would end an alert wait.
    fn take(
        &self,
        ruler: &Ruler,
        tenant: &Tenant,
        evaluators: Option<&[String]>,
    ) -> Vec<(Labels, Message)> {
        let mut queues = self.queues.lock();
        let mut batch = Vec::new();
        let now = ruler.now_millis();
        let queue = queues.entry(tenant.clone()).or_default();
        for _ in 0..queue.len() {
            let Some((labels, message)) = queue.pop() else { break };
            let would_end = message.notice.resolved_at.is_some() || message.lapses_at <= now;
            match evaluators {
                Some(all) if !is_own(ruler, all, message.source.task_id) => {}
                None if would_end => _ = queue.push(labels, message, self.room_bytes),
                _ => batch.push((labels, message)),
            }
            if batch.len() == BATCH {
                break;
            }
        }
        batch
    }

    async fn post(
        &self,
        config: &Config,
        tenant: &Tenant,
        batch: Vec<(Labels, Message)>,
    ) -> Result<(), String> {
        if batch.is_empty() {
            return Ok(());
        }
        let body: Vec<_> =
            batch.iter().map(|(labels, notice)| notice.json(labels, config)).collect();
        let request = config.http.post(self.url.clone()).header("x-scope-orgid", tenant.as_str());
        let cause = match request.timeout(TIMEOUT).json(&body).send().await {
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
        // At the back, so that a batch which always fails keeps back no other.
        let mut queues = self.queues.lock();
        let queue = queues.entry(tenant.clone()).or_default();
        for (labels, message) in batch {
            if !queue.has(&labels) {
                self.enqueue(queue, labels, message);
            }
        }
        Err(cause)
    }
}

/// Waits for a fresh list, or gives `None` while there is an outage.
async fn evaluators(ruler: &Ruler, failures: &mut u32) -> Option<Vec<String>> {
    loop {
        let limit = if *failures < MAP_ATTEMPTS { RETRY_AFTER } else { RETRY_AFTER / 10 };
        if let Ok(Ok(evaluators)) = timeout(limit, ruler.config.host.evaluators()).await {
            *failures = 0;
            return Some(evaluators);
        } else if *failures == MAP_ATTEMPTS {
            return None;
        }
        *failures += 1;
        sleep(RETRY_AFTER).await;
    }
}

impl Message {
    fn json(&self, labels: &Labels, config: &Config) -> Value {
        let Self { source, notice, lapses_at } = self;
        let view = form_urlencoded::Serializer::new(String::new())
            .append_pair("language", &format!("{:?}", source.language).to_lowercase())
            .extend_pairs([("query", &*source.expr), ("range", "3600")])
            .append_pair("tenant", source.tenant.as_str())
            .append_pair("mark", &source.mark(config, labels))
            .finish();
        json!({
            "labels": labels_json(&with_owner(labels, &source.tenant)),
            "annotations": labels_json(&notice.annotations),
            "startsAt": rfc3339(notice.fired_at),
            "endsAt": rfc3339(notice.resolved_at.unwrap_or(*lapses_at)),
            "generatorURL": format!("{}/#{view}", config.external_url),
        })
    }
}

/// Alertmanager knows an alert by its labels, so no two tenants may be able to give the same.
fn with_owner(labels: &Labels, tenant: &Tenant) -> Labels {
    let name = tenant.as_str();
    let mut sent = match labels.get(TENANT_LABEL) {
        None if *tenant != Tenant::default() => labels.with(TENANT_LABEL, name),
        Some(stated) if stated != name => labels.with(OWNER_LABEL, name),
        _ => labels.clone(),
    };
    if let Some(stated) = labels.get(OWNER_LABEL) {
        sent = sent.with(OWNER_LABEL, name).with(&format!("exported_{OWNER_LABEL}"), stated);
    }
    sent
}
