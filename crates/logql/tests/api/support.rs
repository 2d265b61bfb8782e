//! A store of lines behind the router, in each of the layouts that must give the same answers.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use axum::{Extension, Router, body::Body, http::Request};
use regex::Regex;
use serde_json::Value;
use tower::ServiceExt;
use treering_core::{Labels, Query, QueryLimits, Sink, Tenant, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_logs::{LogBatchBuilder, LogEngine};

pub const SECOND: i64 = 1_000_000_000;
/// The time from which tests count: a whole hour in 2023.
pub const START: i64 = 1_699_999_200 * SECOND;

#[derive(Clone, Debug)]
pub struct Line {
    pub stream: Labels,
    pub time: i64,
    pub text: String,
    pub metadata: Labels,
}

impl Line {
    pub fn new(stream: &str, time: i64, text: &str, metadata: &str) -> Self {
        Self { stream: labels(stream), time, text: text.into(), metadata: labels(metadata) }
    }
}

/// Reads `name="value"` pairs, among any punctuation. Empty values are kept.
pub fn labels(text: &str) -> Labels {
    static PAIR: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"(?:"([^"]+)"|(\w+))\s*=\s*("(?:[^"\\]|\\.)*")"#).unwrap());
    let pairs = PAIR.captures_iter(text).map(|found| {
        let name = found.get(1).or(found.get(2)).unwrap().as_str();
        (name, serde_json::from_str::<String>(&found[3]).unwrap())
    });
    Labels::from_sorted(pairs.collect::<BTreeMap<_, _>>())
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    Head,
    Flushed,
    Compacted,
    /// Four epochs of several ranges, with files, heads and every request sent twice.
    Spread,
}

impl Layout {
    pub const ALL: [Self; 4] = [Self::Head, Self::Flushed, Self::Compacted, Self::Spread];
}

#[derive(Clone)]
pub struct Store {
    pub local: Local,
    pub tenant: Tenant,
    pub limits: QueryLimits,
    /// In place of a new one for each request.
    pub query: Option<Query>,
}

impl Store {
    pub async fn new(layout: Layout, lines: &[Line]) -> Self {
        let local = Local::new(Arc::new(LogEngine::default()))
            .await
            .unwrap()
            .with_worker(treering_logql::work);
        let store =
            Self { local, tenant: Tenant::default(), limits: QueryLimits::default(), query: None };
        let mut times: Vec<_> = lines.iter().map(|line| line.time).collect();
        times.sort_unstable();
        times.dedup();
        if layout == Layout::Spread && times.len() >= 4 {
            for (quarter, ranges) in [(1, 3), (2, 7), (3, 2)] {
                store
                    .local
                    .scale(Timestamp(times[times.len() * quarter / 4]), ranges)
                    .await
                    .unwrap();
            }
        }
        // Equal lines must share a request to stay apart, so requests are cut by time.
        for part in 0..3 {
            let belongs = |line: &&Line| times.binary_search(&line.time).unwrap() % 3 == part;
            store.write(lines.iter().filter(belongs)).await;
            if layout != Layout::Head && (layout, part) != (Layout::Spread, 2) {
                store.local.flush().await.unwrap();
            }
            if layout == Layout::Spread {
                store.write(lines.iter().filter(belongs)).await;
            }
        }
        if layout == Layout::Compacted {
            store.compact().await;
        }
        store
    }

    pub async fn compact(&self) {
        self.local.compact(Phase::Closed).await.unwrap();
    }

    pub async fn write(&self, lines: impl IntoIterator<Item = &Line>) {
        let mut batch = LogBatchBuilder::new(&self.tenant);
        for line in lines {
            batch.stream(line.stream.iter());
            batch.push(Timestamp(line.time), &line.text, line.metadata.iter());
        }
        assert!(self.local.write(Arc::new(batch.finish())).await.unwrap().is_empty());
    }

    pub fn router(&self) -> Router {
        let query =
            self.query.clone().unwrap_or_else(|| Query::new(self.tenant.clone(), self.limits));
        treering_logql::router(Arc::new(self.local.clone())).layer(Extension(query))
    }

    pub async fn send(&self, request: Request<Body>) -> (u16, String) {
        let reply = self.router().oneshot(request).await.unwrap();
        let status = reply.status().as_u16();
        let body = axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap();
        (status, String::from_utf8(body.into()).unwrap())
    }

    /// A form post, which unlike an address can be as long as any query.
    pub async fn call(&self, path: &str, params: &[(&str, &str)]) -> Result<Value, (u16, String)> {
        let request = Request::post(format!("/loki/api/v1/{path}"))
            .header("content-type", "application/x-www-form-urlencoded");
        match self.send(request.body(encoded(params).into()).unwrap()).await {
            (200, body) => Ok(serde_json::from_str(&body).unwrap()),
            failure => Err(failure),
        }
    }

    /// The `result` of a range query over the hour from [`START`], unless `extra` says otherwise.
    pub async fn range(&self, query: &str, extra: &[(&str, &str)]) -> Result<Value, (u16, String)> {
        let start = START.to_string();
        let end = (START + 3600 * SECOND).to_string();
        let params = [extra, &[("query", query), ("start", &start), ("end", &end)]].concat();
        self.call("query_range", &params).await.map(|mut reply| reply["data"]["result"].take())
    }
}

pub fn encoded(params: &[(&str, &str)]) -> String {
    form_urlencoded::Serializer::new(String::new()).extend_pairs(params).finish()
}

pub fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap_or_else(|| panic!("{list} is no list"))
}

/// Equality, except that numbers in strings may differ by rounding.
pub fn same(a: &Value, b: &Value) -> bool {
    match (a, b) {
        (Value::Array(a), Value::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| same(a, b))
        }
        (Value::Object(a), Value::Object(b)) => {
            a.len() == b.len() && a.iter().all(|(key, a)| b.get(key).is_some_and(|b| same(a, b)))
        }
        // Whole numbers, and so timestamps, must be equal.
        (Value::String(a), Value::String(b)) if a.contains('.') || b.contains('.') => {
            a == b || a.parse().ok().zip(b.parse().ok()).is_some_and(|(a, b)| close(a, b))
        }
        _ => a == b,
    }
}

pub fn close(a: f64, b: f64) -> bool {
    a == b || (a.is_nan() && b.is_nan()) || (a - b).abs() <= 1e-9 * a.abs().min(b.abs()).max(1e-3)
}
