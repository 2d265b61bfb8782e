//! Deleting lines, series, traces and whole tenants, by the APIs of Loki, Prometheus and Mimir.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde_json::{Value, json};
use treering_core::{
    Backend, Error, Key, KeyRange, Query, Result, Signal, Subject, TimeRange, Timestamp,
    policy::Deletion, wire,
};
use treering_eval::{Grid, http::Params, text::parse_time};
use treering_node::{Draft, Node};
use treering_promql::{Data, Timing};

use super::admin::Failure;

const MAX_TRACES: usize = 10_000;
/// Every node holds them all, and tries a tenant's on each of its late records.
const MAX_STANDING: usize = 1000;
const MAX_STANDING_BYTES: usize = 1 << 20;

#[derive(Clone)]
struct Api {
    node: Node,
    backend: Arc<dyn Backend>,
}

type Reply = Result<Response, Failure>;

/// Each request must carry its [`Query`] as an extension.
pub fn routes(node: Node, backend: Arc<dyn Backend>) -> Router {
    let cancel =
        async || (StatusCode::BAD_REQUEST, "a deletion begins at once, and cannot be cancelled\n");
    let list = |signal| {
        async move |State(api): State<Api>, Extension(query)| {
            api.list(&query, signal).await.map(Json).map_err(Failure)
        }
    };
    Router::new()
        .route("/loki/api/v1/delete", post(lines).put(lines).get(list(Some("logs"))).delete(cancel))
        .route("/api/v1/admin/tsdb/delete_series", post(series).put(series))
        .route("/prometheus/api/v1/admin/tsdb/delete_series", post(series).put(series))
        .route("/api/delete_traces", post(traces))
        .route("/compactor/delete_tenant", post(tenant))
        .route("/compactor/delete_tenant_status", get(tenant_status))
        .route("/api/v1/deletions", get(list(None)))
        .with_state(Api { node, backend })
}

async fn lines(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Reply {
    let is_dry = check_params(&params, &["query", "start", "end", "max_interval"])?;
    let text = params.get("query").ok_or_else(|| Error::Invalid("query not set".into()))?;
    let (subject, time) =
        (treering_logql::subject(text, query.limits())?, api.time(&params).await?);
    check_selector(&subject)?;
    if !is_dry {
        return api.delete(&query, Some(Signal::Logs), text, vec![subject], time).await;
    }
    let count = format!("sum(count_over_time({text}\n[{}ns]))", time.end.0 - time.start.0.max(0));
    let found =
        treering_logql::steps(&*api.backend, &query, &count, Grid::instant(time.end.0 - 1)).await?;
    let lines: f64 = found.iter().flatten().map(|own| own.1).sum();
    Ok(Json(json!({"lines": lines as u64})).into_response())
}

async fn series(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Reply {
    let is_dry = check_params(&params, &["match[]", "start", "end"])?;
    let (texts, time) = (Vec::from_iter(params.all("match[]")), api.time(&params).await?);
    if texts.is_empty() {
        return Err(Error::Invalid("no match[] parameter provided".into()).into());
    }
    let subject = |text: &&str| {
        let subject = Subject {
            matchers: treering_promql::selector(text, query.limits())?,
            ..Subject::default()
        };
        check_selector(&subject).map(|()| subject)
    };
    let subjects = texts.iter().map(subject).collect::<Result<_>>()?;
    if !is_dry {
        return api
            .delete(&query, Some(Signal::Metrics), &texts.join(" or "), subjects, time)
            .await;
    }
    let [before_ms, last_ms] = [time.start, time.end].map(|own| own.plus_nanos(-1).millis().max(0));
    let mut counts = Vec::new();
    for text in texts {
        let count = format!("sum(count_over_time({text}\n[{}ms]))", (last_ms - before_ms).max(1));
        let answer =
            treering_promql::evaluate(&*api.backend, &query, &count, Timing::instant(last_ms))
                .await?;
        let samples = match &answer.data {
            Data::Vector(all) if let [(_, treering_promql::Value::Float(sum))] = all[..] => {
                sum as u64
            }
            _ => 0,
        };
        counts.push(json!({"match": text, "samples": samples}));
    }
    Ok(Json(counts).into_response())
}

async fn traces(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Reply {
    let is_dry = check_params(
        &params,
        if params.get("id").is_some() { &["id"] } else { &["q", "start", "end"] },
    )?;
    let named = async |params| {
        treering_traceql::named_traces(api.backend.clone(), query.clone(), &params, MAX_TRACES + 1)
            .await
    };
    let mut ids = named(params.clone()).await?;
    if ids.len() > MAX_TRACES {
        return Err(Error::Limit(format!(
            "a deletion takes at most {MAX_TRACES} traces: narrow it"
        ))
        .into());
    }
    let by_id =
        || Vec::from_iter(ids.iter().map(|id| format!("trace:id = \"{}\"", hex::encode(id))));
    let text =
        params.get("q").map_or_else(|| format!("{{ {} }}", by_id().join(" || ")), Into::into);
    if is_dry {
        if params.get("id").is_some() {
            ids = named(Params(vec![("q".into(), text)])).await?;
        }
        return Ok(Json(json!({"traces": ids.len()})).into_response());
    } else if ids.is_empty() {
        return Ok((StatusCode::NOT_FOUND, "no trace matches\n").into_response());
    }
    let keys = ids.iter().map(|id| Key::trace(query.tenant().seed(), id));
    let subject =
        Subject { traces: keys.map(|key| KeyRange::new(key, key)).collect(), ..Subject::default() };
    api.delete(&query, Some(Signal::Traces), &text, vec![subject], TimeRange::ALL).await
}

async fn tenant(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Reply {
    if check_params(&params, &[])? {
        return Err(
            Error::Invalid("a whole tenant has no dry run: try each signal's".into()).into()
        );
    }
    api.delete(&query, None, "", vec![Subject::default()], api.time(&params).await?).await
}

async fn tenant_status(State(api): State<Api>, Extension(query): Extension<Query>) -> Reply {
    let is_done =
        api.list(&query, Some("all")).await?.last().is_some_and(|own| own["status"] == "processed");
    Ok(Json(json!({"tenant_id": query.tenant(), "blocks_deleted": is_done})).into_response())
}

/// Returns whether it is a dry run. A misspelt parameter must not widen a deletion.
fn check_params(params: &Params, known: &[&str]) -> Result<bool> {
    if let Some((name, _)) =
        params.0.iter().find(|own| own.0 != "dry_run" && !known.contains(&&*own.0))
    {
        return Err(Error::Invalid(format!("this deletion has no parameter {name:?}")));
    }
    Ok(params.all("dry_run").any(|value| value != "false"))
}

fn check_selector(subject: &Subject) -> Result<()> {
    if subject.matchers.iter().all(|own| own.matches("")) {
        return Err(Error::Invalid(
            "a deletion needs a matcher that an empty label does not pass".into(),
        ));
    }
    Ok(())
}

impl Api {
    /// From `start` to `end`, both included, and up to the present.
    async fn time(&self, params: &Params) -> Result<TimeRange> {
        let [start, end] = ["start", "end"].map(|name| params.read(name, "time", parse_time));
        let end = end?.unwrap_or(Timestamp::MAX).min(self.node.latest_time().await?);
        let time = TimeRange::inclusive(start?.unwrap_or(Timestamp::MIN), end);
        if time.is_empty() || end.0 <= 0 {
            return Err(Error::Invalid("start must be before end, and in the past".into()));
        }
        Ok(time)
    }

    async fn delete(
        &self,
        query: &Query,
        signal: Option<Signal>,
        text: &str,
        subjects: Vec<Subject>,
        time: TimeRange,
    ) -> Reply {
        let (id, requested) = (format!("{:016x}", rand::random::<u64>()), self.node.time());
        let subjects = subjects.into_iter().map(Arc::new).collect();
        let deletion =
            Deletion { id, version: 0, requested, signal, query: text.into(), subjects, time };
        let add = |Draft { policy, erases, reach, .. }: Draft<'_>| {
            let (version, terms) = (policy.version, policy.terms_mut(query.tenant()));
            if terms.deletions.iter().all(|own| own.id != deletion.id) {
                *erases = time.intersect(reach);
                terms.deletions.push(Deletion { version, time: *erases, ..deletion.clone() });
                terms.erased_by = version;
            }
            let is_full = terms.deletions.len() > MAX_STANDING
                || wire::encode(&terms.deletions).len() > MAX_STANDING_BYTES;
            if is_full && signal.is_some() {
                return Err(Error::Limit(format!(
                    "a tenant may have {MAX_STANDING} deletions, of {} MiB in all, until their records expire",
                    MAX_STANDING_BYTES >> 20
                )));
            }
            Ok(())
        };
        self.node.change_policy(add).await?;
        // Not its query, which may name a secret.
        tracing::info!(tenant = %query.tenant(), id = deletion.id, "records are deleted");
        Ok(StatusCode::NO_CONTENT.into_response())
    }

    async fn list(&self, query: &Query, signal: Option<&str>) -> Result<Vec<Value>> {
        let (policy, map) = self.node.current_policy().await?;
        let seconds = |time: Timestamp| time.millis().max(0) as f64 / 1e3;
        let describe = |own: &Deletion| {
            json!({
                "request_id": own.id,
                "signal": own.signal.map_or("all", Signal::as_str),
                "query": own.query,
                "start_time": seconds(own.time.start),
                "end_time": seconds(own.time.end),
                "created_at": seconds(own.requested),
                "status": if map.policy.is_done(own.version) { "processed" } else { "received" },
            })
        };
        let all = policy.terms(query.tenant()).deletions.iter().map(describe);
        Ok(all.filter(|own| signal.is_none_or(|signal| own["signal"] == signal)).collect())
    }
}
