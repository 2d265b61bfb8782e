//! A query as typed on the command line, and the request that it becomes.

use std::{fmt, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use humantime::parse_duration;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use treering_client::parse_time;
use treering_core::{QueryLimits, Tenant, Timestamp};
use treering_eval::http::now;

use super::{Target, success};

const DEFAULT_RANGE: Duration = Duration::from_secs(3600);
const DEFAULT_STEPS: i64 = 60;
const SECOND_NANOS: i64 = 1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Language {
    Promql,
    Logql,
    Traceql,
    /// The id of one trace.
    Trace,
}

impl fmt::Display for Language {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Promql => "PromQL",
            Self::Logql => "LogQL",
            Self::Traceql => "TraceQL",
            Self::Trace => "trace id",
        })
    }
}

#[derive(clap::Args)]
pub struct Question {
    /// PromQL, LogQL, TraceQL or a trace id.
    #[arg(allow_negative_numbers = true)]
    query: String,
    /// The query's language [default: told from its text; a selector with no metric name is LogQL].
    #[arg(long, short)]
    language: Option<Language>,
    /// Cover this long before the end, such as 15m [default: one instant for numbers, 1h for lines
    /// and searches, and all time for a trace id].
    #[arg(long, value_parser = parse_duration, conflicts_with = "start")]
    since: Option<Duration>,
    /// The range's start, in RFC 3339 or Unix seconds.
    #[arg(long, value_parser = parse_time)]
    start: Option<Timestamp>,
    /// The range's end, or the instant [default: now].
    #[arg(long, visible_alias = "time", value_parser = parse_time)]
    end: Option<Timestamp>,
    /// The time between a range's points [default: a sixtieth of it].
    #[arg(long, value_parser = parse_duration)]
    step: Option<Duration>,
    /// The most lines or traces to return, newest first.
    #[arg(long, default_value_t = 100)]
    limit: usize,
    /// Whose data to read [default: the token's only tenant, or else anonymous].
    #[arg(long, env = "TREERING_TENANT", value_parser = Tenant::new)]
    tenant: Option<Tenant>,
    #[command(flatten)]
    target: Target,
}

impl Question {
    pub fn language(&self) -> Language {
        self.language.unwrap_or_else(|| guess(self.query.trim()))
    }

    /// A query that does not parse may only have been taken for the wrong language.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let response = self.target.reach(request).await?;
        let guessed = self.language.is_none() && response.status() == StatusCode::BAD_REQUEST;
        let outcome = success(response).await;
        if guessed {
            return outcome
                .context(format!("read as {}, which --language changes", self.language()));
        }
        outcome
    }

    pub fn request(&self) -> Result<RequestBuilder> {
        let query = self.query.trim();
        let language = self.language();
        let end = self.end.unwrap_or_else(now);
        let before =
            |range: Duration| end.plus_nanos(-range.as_nanos().try_into().unwrap_or(i64::MAX));
        let chosen_start = self.start.or(self.since.map(before));
        let start = chosen_start.unwrap_or(before(DEFAULT_RANGE));
        ensure!(start < end, "the start must lie before the end");
        let ranged = chosen_start.is_some() || self.step.is_some();
        let path = match language {
            Language::Promql if ranged => "/api/v1/query_range".into(),
            Language::Promql => "/api/v1/query".into(),
            Language::Logql if ranged || query.starts_with('{') => {
                "/loki/api/v1/query_range".into()
            }
            Language::Logql => "/loki/api/v1/query".into(),
            Language::Traceql if !is_trace_metrics(query) => "/api/search".into(),
            Language::Traceql if ranged => "/api/metrics/query_range".into(),
            Language::Traceql => "/api/metrics/query".into(),
            Language::Trace => {
                ensure!(is_hex(query), "a trace id is up to 32 hexadecimal digits");
                format!("/api/v2/traces/{query}")
            }
        };

        let step_secs = (end.0.saturating_sub(start.0) / DEFAULT_STEPS / SECOND_NANOS).max(1);
        let step = self.step.map_or(step_secs as f64, |step| step.as_secs_f64());
        let (start, end) = if path == "/api/search" || language == Language::Trace {
            let whole_seconds = |nanos: i64| (nanos.max(0) / SECOND_NANOS).to_string();
            (whole_seconds(start.0), whole_seconds(end.0.saturating_add(SECOND_NANOS - 1)))
        } else {
            (rfc3339(start)?, rfc3339(end)?)
        };
        let mut parameters = vec![("time", end.clone()), ("step", step.to_string())];
        if language != Language::Trace || chosen_start.is_some() {
            parameters.extend([("start", start), ("end", end)]);
        }
        if language != Language::Promql {
            parameters.push(("limit", self.limit.to_string()));
        }
        parameters.push((if language == Language::Traceql { "q" } else { "query" }, query.into()));
        let request = self.target.request(Method::GET, &path)?.query(&parameters);
        Ok(request
            .header(crate::serve::TENANT_HEADER, self.tenant.as_ref().map_or("", Tenant::as_str))
            .header("x-loki-response-encoding-flags", "categorize-labels"))
    }
}

fn rfc3339(time: Timestamp) -> Result<String> {
    Ok(jiff::Timestamp::from_nanosecond(time.0.into())?.to_string())
}

fn is_hex(text: &str) -> bool {
    (1..=32).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn is_trace_metrics(query: &str) -> bool {
    treering_traceql::syntax::parse(query, &QueryLimits::default())
        .is_ok_and(|root| root.metrics.is_some())
}

fn guess(query: &str) -> Language {
    let Some((before, selector)) = query.split_once('{') else {
        return if query.len() >= 16 && is_hex(query) { Language::Trace } else { Language::Promql };
    };
    let named = before.trim_end().ends_with(|c: char| c.is_alphanumeric() || c == '_')
        || selector.trim_start().starts_with('"')
        || selector.split('}').next().is_some_and(|matchers| matchers.contains("__name__"));
    if named {
        Language::Promql
    } else if treering_traceql::syntax::parse(query, &QueryLimits::default()).is_ok() {
        Language::Traceql
    } else {
        Language::Logql
    }
}

#[cfg(test)]
mod tests {
    use super::{Language::*, *};

    #[test]
    fn the_language_is_told_from_the_text() {
        for (query, language) in [
            ("up", Promql),
            ("1", Promql),
            (r#"sum(rate(http_requests_total{code="500"}[5m]))"#, Promql),
            (r#"count({job="a", __name__=~"go_.*"})"#, Promql),
            (r#"{"my.metric", job="a"}"#, Promql),
            (r#"{app="a"} |= "__name__""#, Logql),
            (r#"sum by (app) (rate({app="a"} | json [1m]))"#, Logql),
            ("{}", Traceql),
            ("({ .a = 1 } >> { status = error }) | rate()", Traceql),
            ("4bf92f3577b34da6a3ce929d0e0e4736", Trace),
        ] {
            assert_eq!(guess(query), language, "{query}");
        }
    }
}
