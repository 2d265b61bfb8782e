//! Stands for an Alertmanager, where the last word on a set of labels decides its state.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use axum::{Json, Router, extract::DefaultBodyLimit, http::StatusCode, routing::post};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::{net::TcpListener, time::sleep};
use treering_rules::Host;

#[derive(Default)]
pub struct State {
    pub is_down: bool,
    pub refuses_lists: bool,
    pub delay: Duration,
    /// When each alert ends, by its labels as JSON.
    ends: BTreeMap<String, i64>,
    last_words: BTreeMap<String, Value>,
    /// The alerts that have been heard as resolved, or had lapsed when they were heard again.
    pub ended: Vec<String>,
    /// How often it has heard the same end again.
    pub repeated_ends: usize,
    pub fired: BTreeSet<String>,
    /// Every `startsAt` that it has heard.
    pub starts: BTreeSet<String>,
}

pub struct Alertmanager {
    pub url: reqwest::Url,
    pub state: Arc<Mutex<State>>,
    host: Arc<dyn Host>,
}

impl Alertmanager {
    pub async fn start(host: Arc<dyn Host>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let this = Self { url, state: Arc::default(), host: host.clone() };
        let state = this.state.clone();
        let clock = host.clone();
        let list = async move || {
            let state = state.lock();
            let now = clock.time().millis();
            let firing = state.last_words.iter().filter(|word| state.ends[word.0] > now);
            let list = Json(Vec::from_iter(firing.map(|word| word.1.clone())));
            if state.refuses_lists { Err(StatusCode::SERVICE_UNAVAILABLE) } else { Ok(list) }
        };
        let state = this.state.clone();
        let hear = async move |Json(alerts): Json<Vec<Value>>| {
            let delay = state.lock().delay;
            sleep(delay).await;
            let mut state = state.lock();
            let now = host.time().millis();
            if state.is_down {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            for alert in alerts {
                let end: jiff::Timestamp = alert["endsAt"].as_str().unwrap().parse().unwrap();
                let labels = alert["labels"].to_string();
                let end = end.as_millisecond();
                state.fired.extend((end > now).then(|| labels.clone()));
                state.starts.insert(alert["startsAt"].to_string());
                let before = state.ends.insert(labels.clone(), end);
                state.last_words.insert(labels.clone(), alert);
                if before == Some(end) && end <= now {
                    state.repeated_ends += 1;
                } else if before.unwrap_or(end).min(end) <= now {
                    state.ended.push(labels);
                }
            }
            StatusCode::OK
        };
        let routes = Router::new()
            .route("/api/v2/alerts", post(hear).get(list))
            .layer(DefaultBodyLimit::disable());
        tokio::spawn(axum::serve(listener, routes).into_future());
        // Simulated time jumps to the next timer while a request is on its way.
        tokio::spawn(async {
            loop {
                sleep(Duration::from_millis(20)).await;
            }
        });
        this
    }

    /// Has another sender fire an alert with these labels, and all else of one that was heard.
    pub fn copy_alert(&self, labels: &Value) {
        let mut state = self.state.lock();
        let mut alert = state.last_words.values().next().unwrap().clone();
        alert["labels"] = labels.clone();
        state.last_words.insert(labels.to_string(), alert);
        state.ends.insert(labels.to_string(), i64::MAX);
    }

    pub fn firing(&self) -> Vec<String> {
        self.firing_after(0)
    }

    /// What would still fire so much later, if nothing more were sent.
    pub fn firing_after(&self, millis: i64) -> Vec<String> {
        let state = self.state.lock();
        let now = self.host.time().millis() + millis;
        state.ends.iter().filter(|alert| *alert.1 > now).map(|alert| alert.0.clone()).collect()
    }

    pub fn is_firing(&self, name: &str) -> bool {
        self.firing().iter().any(|labels| labels.contains(&format!(r#""alertname":"{name}""#)))
    }

    /// An annotation in the last word on the alert of this name.
    pub fn annotation(&self, alert: &str, name: &str) -> Option<String> {
        let state = self.state.lock();
        let word = state.last_words.values().find(|word| word["labels"]["alertname"] == alert)?;
        word["annotations"][name].as_str().map(Into::into)
    }

    /// The name and the last `startsAt` of each alert that it has heard of.
    pub fn starts(&self) -> Vec<(String, String)> {
        let start =
            |word: &Value| (word["labels"]["alertname"].to_string(), word["startsAt"].to_string());
        self.state.lock().last_words.values().map(start).collect()
    }

    pub fn ended(&self) -> Vec<String> {
        self.state.lock().ended.clone()
    }
}
