//! The queries that this node is running, the costliest and the failed ones of the last hour, and each tenant's totals.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use axum::{extract::ConnectInfo, http::request::Parts};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::Instant};
use treering_core::{Query, Tenant};

use crate::{
    frontend::CLIENT_LEFT,
    texts::{TextCosts, TextLoad},
};

/// Of the costliest, and as many of those that failed last.
const KEPT: usize = 50;
const KEPT_FOR: Duration = Duration::from_secs(3600);
const MAX_TEXT_BYTES: usize = 2000;
/// Further tenants are not counted. Anyone who may read as any tenant can make up names.
const MAX_TENANTS: usize = 10_000;
/// In an overload thousands fail each second.
const LOGGED_PER_SECOND: u32 = 10;
const RULES_TEXT: &str = "(all rules: /api/v1/rules has the time of each)";
const SENDER_HEADERS: [&str; 5] =
    ["x-forwarded-for", "user-agent", "x-grafana-user", "x-dashboard-uid", "x-panel-id"];

/// One query, as an operator sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listed {
    pub id: String,
    pub tenant: Tenant,
    pub path: String,
    pub text: String,
    pub sender: String,
    /// `None` while it runs.
    pub status: Option<u16>,
    pub seconds: f64,
    /// Since it ended.
    #[serde(default)]
    pub seconds_ago: f64,
    /// On all nodes, but another's task counts only once it has ended.
    pub cpu_seconds: f64,
    pub bytes_fetched: u64,
    pub records_scanned: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub queries: u64,
    pub cpu_seconds: f64,
    pub bytes_fetched: u64,
}

#[derive(Clone)]
pub struct Registry {
    /// Makes ids differ between nodes.
    prefix: Arc<str>,
    slow_after: Duration,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    count: u64,
    running: BTreeMap<String, Arc<Running>>,
    /// Each with its end.
    costly: Vec<(Instant, Listed)>,
    failed: Vec<(Instant, Listed)>,
    totals: BTreeMap<Tenant, Totals>,
    texts: TextCosts,
    /// The start of a second, and how many were logged in it.
    logged: Option<(Instant, u32)>,
}

pub(crate) struct Running {
    listed: Listed,
    query: Query,
    started: Instant,
    pub cancelled: Notify,
}

impl Running {
    fn now(&self) -> Listed {
        let stats = self.query.stats();
        Listed {
            seconds: self.started.elapsed().as_secs_f64(),
            cpu_seconds: cpu_seconds(&self.query),
            bytes_fetched: stats.bytes_fetched,
            records_scanned: stats.records_scanned,
            ..self.listed.clone()
        }
    }
}

pub(crate) fn cpu_seconds(query: &Query) -> f64 {
    (query.rank().used + query.stats().used_elsewhere).as_secs_f64()
}

pub(crate) fn count_cpu(outcome: &'static str, seconds: f64) {
    // A histogram's sum is the counter, since the recorder's counters are whole numbers.
    metrics::histogram!("treering_query_cpu_seconds", "outcome" => outcome).record(seconds);
}

fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into()
}

impl Registry {
    pub fn new(prefix: &str, slow_after: Duration) -> Self {
        Self { prefix: prefix.into(), slow_after, state: Arc::default() }
    }

    pub(crate) fn begin(&self, query: &Query, request: &Parts, text: &str) -> Arc<Running> {
        let peer = request
            .extensions
            .get()
            .map(|address: &ConnectInfo<SocketAddr>| address.ip().to_canonical().to_string());
        let header = |name| Some(format!("{name}={}", request.headers.get(name)?.to_str().ok()?));
        let sender =
            Vec::from_iter(peer.into_iter().chain(SENDER_HEADERS.into_iter().filter_map(header)))
                .join(" ");
        let [path, text, sender] = [request.uri.path(), text, &sender].map(shortened);
        let mut state = self.state.lock();
        state.count += 1;
        let id = format!("{}-{}", self.prefix, state.count);
        let listed = Listed {
            id: id.clone(),
            tenant: query.tenant().clone(),
            path,
            text,
            sender,
            ..Listed::default()
        };
        let running = Arc::new(Running {
            listed,
            query: query.clone(),
            started: Instant::now(),
            cancelled: Notify::new(),
        });
        state.running.insert(id, running.clone());
        running
    }

    pub(crate) fn end(&self, running: &Running, status: u16) {
        let ended = Listed { status: Some(status), ..running.now() };
        let now = Instant::now();
        let outcome = match status {
            ..400 => "answered",
            CLIENT_LEFT => "abandoned",
            _ => "failed",
        };
        count_cpu(outcome, ended.cpu_seconds);
        let has_failed = status == 422 || status >= 500;
        let mut state = self.state.lock();
        state.running.remove(&ended.id);
        if state.totals.len() < MAX_TENANTS || state.totals.contains_key(&ended.tenant) {
            let totals = state.totals.entry(ended.tenant.clone()).or_default();
            totals.queries += 1;
            totals.cpu_seconds += ended.cpu_seconds;
            totals.bytes_fetched += ended.bytes_fetched;
        }
        let text = if ended.text.is_empty() { &ended.path } else { &ended.text };
        state.texts.add(&ended.tenant, text, ended.cpu_seconds);
        let kept = if has_failed { &mut state.failed } else { &mut state.costly };
        kept.retain(|kept| now < kept.0 + KEPT_FOR);
        let place =
            kept.partition_point(|kept| !has_failed && kept.1.cpu_seconds > ended.cpu_seconds);
        if place < KEPT {
            kept.insert(place, (now, ended.clone()));
            kept.truncate(KEPT);
        }
        if (has_failed || running.started.elapsed() >= self.slow_after) && state.may_log(now) {
            drop(state);
            let Listed { tenant, path, text, sender, seconds, cpu_seconds, bytes_fetched, .. } =
                ended;
            let message = if has_failed { "a query failed" } else { "a query was slow" };
            tracing::warn!(%tenant, status, seconds, cpu_seconds, bytes_fetched, path, text, sender, "{message}");
        }
    }

    /// Counts an evaluation of rules that has ended. A tenant's rules share one entry among the loads.
    pub fn note_rules(&self, query: &Query) {
        let seconds = cpu_seconds(query);
        count_cpu("rule", seconds);
        self.state.lock().texts.add(query.tenant(), RULES_TEXT, seconds);
    }

    /// What each text has cost in the last one to two minutes, heaviest first.
    pub fn loads(&self) -> Vec<TextLoad> {
        self.state.lock().texts.loads()
    }

    pub fn list(&self) -> Vec<Listed> {
        let state = self.state.lock();
        let ended =
            state.costly.iter().chain(&state.failed).filter(|kept| kept.0.elapsed() < KEPT_FOR);
        let ended = ended
            .map(|kept| Listed { seconds_ago: kept.0.elapsed().as_secs_f64(), ..kept.1.clone() });
        state.running.values().map(|running| running.now()).chain(ended).collect()
    }

    /// Returns whether it was running here.
    pub fn cancel(&self, id: &str) -> bool {
        self.state
            .lock()
            .running
            .get(id)
            .inspect(|running| running.cancelled.notify_one())
            .is_some()
    }

    pub fn totals(&self) -> BTreeMap<Tenant, Totals> {
        self.state.lock().totals.clone()
    }
}

impl State {
    fn may_log(&mut self, now: Instant) -> bool {
        self.logged.take_if(|window| now >= window.0 + Duration::from_secs(1));
        let (_, count) = self.logged.get_or_insert((now, 0));
        *count += 1;
        *count <= LOGGED_PER_SECOND
    }
}
