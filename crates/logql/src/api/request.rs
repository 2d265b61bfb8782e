//! A request's parameters, with Loki's defaults.

use std::{sync::Arc, time::Instant};

use axum::{
    Extension, RequestExt,
    extract::{self, FromRequest, Path},
    response::{IntoResponse, Response},
};
use treering_core::{Error, Matcher, Query, Result, TimeRange};
use treering_engine::Backend;
use treering_eval::times::{LOKI_TIME, PROMETHEUS_DURATION, SECONDS_OR_PROMETHEUS_DURATION};
use treering_eval::{Grid, http::Params, options::Unsupported};
use treering_logs::Order;

use crate::{
    convert::SECOND,
    syntax::{self, LogQuery},
    worker::Source,
};

/// Twenty times Loki's default. The query's memory limit applies as well.
pub const MAX_ENTRIES: usize = 100_000;
const DEFAULT_SINCE_NANOS: i64 = 3600 * SECOND;
const DEFAULT_STEPS: i64 = 250;
const SHARDS: Unsupported =
    Unsupported { name: "shards", neutral: &[], instead: "a query reads all of its streams" };

pub struct Request {
    pub backend: Arc<dyn Backend>,
    pub query: Query,
    pub params: Params,
    /// The label or field that the path names.
    pub name: String,
    /// Whether entries list their metadata and parsed labels apart from their stream's.
    pub categorizes: bool,
    pub is_from_logcli: bool,
    pub started: Instant,
}

impl FromRequest<Arc<dyn Backend>> for Request {
    type Rejection = Response;

    async fn from_request(
        mut request: extract::Request,
        backend: &Arc<dyn Backend>,
    ) -> Result<Self, Response> {
        let flags = request.headers().get_all("x-loki-response-encoding-flags");
        let categorizes =
            flags.iter().flat_map(|v| v.to_str()).any(|v| v.contains("categorize-labels"));
        let agent = request.headers().get("user-agent");
        let is_from_logcli =
            agent.is_some_and(|agent| agent.as_bytes().starts_with(b"loki-logcli/"));
        let parts = request.extract_parts::<(Extension<Query>, Option<Path<String>>)>();
        let (Extension(query), name) = parts.await?;
        let params: Params = request.extract().await.map_err(IntoResponse::into_response)?;
        params.refuse(&[SHARDS]).map_err(super::failure)?;
        let name = name.map(|Path(name)| name).unwrap_or_default();
        Ok(Self {
            backend: backend.clone(),
            query,
            params,
            name,
            categorizes,
            is_from_logcli,
            started: Instant::now(),
        })
    }
}

impl Request {
    pub fn source(&self) -> Source<'_> {
        Source { backend: &*self.backend, query: &self.query }
    }

    pub fn text(&self) -> &str {
        self.params.get("query").unwrap_or_default()
    }

    /// The `query` of a look-up, which covers every stream if it is missing.
    fn selector_text(&self) -> &str {
        self.params.get("query").unwrap_or("{}")
    }

    pub fn selector(&self) -> Result<LogQuery> {
        syntax::parse_selector(self.selector_text(), self.query.limits())
    }

    pub fn matchers(&self) -> Result<Vec<Matcher>> {
        syntax::parse_matchers(self.selector_text(), self.query.limits())
    }

    pub fn time(&self) -> Result<TimeRange> {
        let since =
            self.params.read_as("since", PROMETHEUS_DURATION)?.unwrap_or(DEFAULT_SINCE_NANOS);
        let end = self.params.read_as("end", LOKI_TIME)?.unwrap_or_else(|| self.backend.now());
        let start = self
            .params
            .read_as("start", LOKI_TIME)?
            .unwrap_or(end.min(self.backend.now()).plus_nanos(-since));
        if start.0 < 0 {
            return Err(Error::Invalid("end and since give a start before 1970: set start".into()));
        } else if end < start {
            return Err(Error::Invalid("end timestamp must not be before start time".into()));
        }
        Ok(TimeRange::new(start, end))
    }

    pub fn grid(&self) -> Result<Grid> {
        let TimeRange { start, end } = self.time()?;
        let default_step = (end.0.saturating_sub(start.0) / DEFAULT_STEPS / SECOND).max(1) * SECOND;
        let step = self.params.read_as("step", SECONDS_OR_PROMETHEUS_DURATION)?;
        Grid::new(start.0, end.0, step.unwrap_or(default_step))
    }

    /// The time range, once a step that comes with it has been checked, as Loki does though it is unused.
    pub fn time_with_step(&self) -> Result<TimeRange> {
        self.params.get("step").map(|_| self.grid()).transpose().and_then(|_| self.time())
    }

    /// A number of lines to return.
    pub fn entry_limit(&self, name: &str) -> Result<usize> {
        match self.params.number::<i64>(name)?.unwrap_or(100) {
            ..=0 => Err(Error::Invalid(format!("{name} must be a positive value"))),
            limit if limit as usize <= MAX_ENTRIES => Ok(limit as usize),
            limit => Err(Error::Invalid(format!(
                "max entries limit per query exceeded, limit > max_entries_limit_per_query \
                 ({limit} > {MAX_ENTRIES})"
            ))),
        }
    }

    pub fn order(&self) -> Result<Order> {
        let parse = |text: &str| match &*text.to_lowercase() {
            "forward" => Some(Order::OldestFirst),
            "backward" => Some(Order::NewestFirst),
            _ => None,
        };
        let order = self.params.read("direction", "direction", parse);
        Ok(order?.unwrap_or(Order::NewestFirst))
    }
}
