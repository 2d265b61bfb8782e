//! Deleting lines, series, traces and whole tenants, by the APIs of Loki, Prometheus and Mimir.

mod ahead;
mod params;
mod quota;

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Extension, Json, Router,
    extract::State,
    http::{HeaderValue, StatusCode},
    middleware::map_response_with_state,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde_json::{Value, json};
use treering_core::{
    Error, Key, KeyRange, Matcher, Query, Result, Signal, Subject, Tenant, TimeRange, Timestamp,
    nanos, parse_selectors, policy::Deletion,
};
use treering_engine::Backend;
use treering_eval::{
    Grid,
    http::{Change, Params},
    times::{LOKI_TIME, TEMPO_TIME},
};
use treering_map::{Map, timers::HORIZON_STEP};
use treering_metrics::ACTIVE_MS;
use treering_node::{Draft, Node};
use treering_promql::{Data, Timing};
use treering_query::Frontend;
use treering_rules::{Readers, Ruler};

use self::params::StrictParams;
use super::admin::Failure;

const MAX_TRACES: usize = 10_000;
/// How many trace ids fit in a query's text.
const IDS_PER_SEARCH: usize = 2000;
/// Names the recording rules whose past a deletion freezes. Clients expect a 204, which has no body.
const FROZEN_RULES_HEADER: &str = "x-treering-frozen-rules";
/// Proxies refuse a reply whose headers pass 4 KiB.
const MAX_FROZEN_RULES_BYTES: usize = 2000;

#[derive(Clone)]
struct Api {
    node: Node,
    backend: Arc<dyn Backend>,
    queries: Frontend,
    ruler: Arc<Ruler>,
}

/// A deletion that has been checked, and is yet to be stored.
#[derive(Clone)]
struct Checked(Tenant, Deletion);

type Reply = Result<Response, Failure>;

/// Each request must carry its [`Tenant`] as an extension.
pub fn routes(
    node: Node,
    backend: Arc<dyn Backend>,
    queries: Frontend,
    ruler: Arc<Ruler>,
) -> Router {
    let api = Api { node, backend, queries: queries.clone(), ruler };
    let cancel =
        async || (StatusCode::BAD_REQUEST, "a deletion begins at once, and cannot be cancelled\n");
    let list = |signal| {
        async move |State(api): State<Api>, Extension(query)| {
            api.list(&query, signal).await.map(Json).map_err(Failure)
        }
    };
    let as_queries = Router::new()
        .route("/loki/api/v1/delete", post(lines).put(lines).get(list(Some("logs"))).delete(cancel))
        .route("/api/v1/admin/tsdb/delete_series", post(series).put(series))
        .route("/prometheus/api/v1/admin/tsdb/delete_series", post(series).put(series))
        .route("/api/delete_traces", post(traces))
        .route("/compactor/delete_tenant_status", get(tenant_status))
        .route("/api/v1/deletions", get(list(None)))
        .with_state(api.clone());
    (queries.govern(as_queries))
        .route("/compactor/delete_tenant", post(tenant).with_state(api.clone()))
        .route_layer(map_response_with_state(api, store_if_checked))
}

/// Storing takes seconds and no query's resources, so it follows the query and its time-out.
async fn store_if_checked(State(api): State<Api>, mut response: Response) -> Reply {
    if let Some(Checked(tenant, mut deletion)) = response.extensions_mut().remove() {
        let mut frozen = BTreeSet::new();
        if matches!(deletion.signal, Some(Signal::Metrics | Signal::Logs)) {
            let Readers { ids, names } = api.ruler.readers_of(&tenant, &deletion).await;
            deletion.readers = ids;
            frozen = names;
        }
        let id = deletion.id.clone();
        response.extensions_mut().insert(Change(format!("deletion {id}")));
        api.store(tenant.clone(), deletion).await?;
        if !frozen.is_empty() {
            tracing::info!(%tenant, id, rules = ?frozen, "a deletion freezes these rules' past");
            response.headers_mut().insert(FROZEN_RULES_HEADER, list_of_rules(&frozen));
        }
    }
    Ok(response)
}

/// As many names as fit in a header, quoted, and then how many more there are.
fn list_of_rules(names: &BTreeSet<String>) -> HeaderValue {
    let mut bytes = 0;
    let quoted = names.iter().map(|name| format!("\"{}\"", name.escape_default()));
    let mut shown = Vec::from_iter(quoted.take_while(|name| {
        bytes += name.len() + ", ".len();
        bytes <= MAX_FROZEN_RULES_BYTES
    }));
    if shown.len() < names.len() {
        shown.push(format!("{} more", names.len() - shown.len()));
    }
    shown.join(", ").try_into().expect("the escapes leave only visible ASCII")
}

async fn lines(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: StrictParams,
) -> Reply {
    let is_dry = params.check(&["query", "start", "end", "max_interval"])?;
    let text = params.0.get("query").ok_or_else(|| Error::Invalid("query not set".into()))?;
    let subject = narrow(treering_logql::subject(text, query.limits())?)?;
    let time = params.time(LOKI_TIME, api.node.latest_time().await?)?;
    if !is_dry {
        return api.delete(query.tenant(), Some(Signal::Logs), text, vec![subject], time);
    }
    let count = format!("sum(count_over_time({text}\n[{}ns]))", time.end.0 - time.start.0.max(0));
    let found =
        treering_logql::steps(&*api.backend, &query, &count, Grid::instant(time.end.0 - 1)).await?;
    let lines: f64 = found.iter().flatten().map(|point| point.1).sum();
    Ok(Json(json!({"lines": lines as u64})).into_response())
}

async fn series(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: StrictParams,
) -> Reply {
    let is_dry = params.check(&["match[]", "start", "end"])?;
    let texts = Vec::from_iter(params.0.all("match[]"));
    let time = params.time(treering_promql::TIME, api.node.latest_time().await?)?;
    if texts.is_empty() {
        return Err(Error::Invalid("no match[] parameter provided".into()).into());
    }
    let parse = |text: &str| treering_promql::selector(text, query.limits());
    let selectors = parse_selectors(texts.iter().copied(), parse)?.into_iter();
    let subjects = selectors.map(|matchers| narrow(Subject { matchers, ..Subject::default() }));
    let subjects = subjects.collect::<Result<_>>()?;
    if !is_dry {
        return api.delete(
            query.tenant(),
            Some(Signal::Metrics),
            &texts.join(" or "),
            subjects,
            time,
        );
    }
    let (window, last_ms) = window_of(time);
    let mut counts = Vec::new();
    for text in texts {
        // A query shows one replica of a pair, and a deletion takes all.
        let selector = treering_promql::with_replicas_apart(parse(text)?)?;
        let count = format!("sum(count_over_time({selector}{window}))");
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
    params: StrictParams,
) -> Reply {
    let is_dry = params.check(if params.0.get("id").is_some() {
        &["id"]
    } else {
        &["q", "start", "end"]
    })?;
    let named = async |params, time| {
        let backend = api.backend.clone();
        let limit = MAX_TRACES + 1;
        treering_traceql::named_traces(backend, query.clone(), &params, time, limit).await
    };
    let time = params.time(TEMPO_TIME, api.node.latest_time().await?)?;
    let mut ids = named(params.0.clone(), time).await?;
    if ids.len() > MAX_TRACES {
        return Err(Error::Limit(format!(
            "a deletion takes at most {MAX_TRACES} traces: narrow it"
        ))
        .into());
    }
    let by_id = |ids: &[[u8; 16]]| {
        let each = ids.iter().map(|id| format!("trace:id = \"{}\"", hex::encode(id)));
        format!("{{ {} }}", Vec::from_iter(each).join(" || "))
    };
    let text = params.0.get("q").map_or_else(|| by_id(&ids), Into::into);
    if is_dry {
        if params.0.get("id").is_some() {
            ids.sort_unstable();
            ids.dedup();
            for some in std::mem::take(&mut ids).chunks(IDS_PER_SEARCH) {
                ids.extend(named(Params(vec![("q".into(), by_id(some))]), TimeRange::ALL).await?);
            }
        }
        return Ok(Json(json!({"traces": ids.len()})).into_response());
    } else if ids.is_empty() {
        return Ok((StatusCode::NOT_FOUND, "no trace matches\n").into_response());
    }
    let keys = ids.iter().map(|id| Key::trace(query.tenant().seed(), id));
    let subject =
        Subject { traces: keys.map(|key| KeyRange::new(key, key)).collect(), ..Subject::default() };
    api.delete(query.tenant(), Some(Signal::Traces), &text, vec![subject], TimeRange::ALL)
}

async fn tenant(
    State(api): State<Api>,
    Extension(tenant): Extension<Tenant>,
    params: StrictParams,
) -> Reply {
    if params.check(&[])? {
        return Err(
            Error::Invalid("a whole tenant has no dry run: try each signal's".into()).into()
        );
    }
    let query = api.queries.query(tenant, false);
    let present = api.node.latest_time().await?;
    let map = api.node.map();
    let reach =
        present.plus_nanos(nanos(map.max_future.saturating_add(HORIZON_STEP))).max(map.horizon);
    let search =
        ahead::end_of_records(api.backend.clone(), query.clone(), TimeRange::new(present, reach));
    let end = match query.until_deadline(query.run(search)).await.flatten().flatten() {
        Err(error) if error.is_transient() || matches!(error, Error::Timeout(_)) => {
            return Err(Error::Unavailable(format!("nothing is deleted yet: {error}")).into());
        }
        // A tenant whose queries fail for good must still be deleted whole.
        found => found.unwrap_or(reach),
    };
    let time = TimeRange::inclusive(Timestamp::MIN, end);
    api.delete(query.tenant(), None, "", vec![Subject::default()], time)
}

async fn tenant_status(State(api): State<Api>, Extension(query): Extension<Query>) -> Reply {
    let is_done = api
        .list(&query, Some("all"))
        .await?
        .last()
        .is_some_and(|request| request["status"] == "processed");
    Ok(Json(json!({"tenant_id": query.tenant(), "blocks_deleted": is_done})).into_response())
}

/// The PromQL window that has the samples of `time`, and the millisecond at which it ends.
fn window_of(time: TimeRange) -> (String, i64) {
    let [before_ms, last_ms] =
        [time.start, time.end].map(|edge| edge.plus_nanos(-1).millis().max(0));
    (format!("[{}ms]", (last_ms - before_ms).max(1)), last_ms)
}

/// Refuses a selector that takes everything, as one does whose variable was not set.
fn narrow(subject: Subject) -> Result<Subject> {
    if subject.matchers.iter().all(|matcher| matcher.matches("")) {
        return Err(Error::Invalid(
            "a selector that deletes needs a matcher that an empty label does not pass".into(),
        ));
    }
    Ok(subject)
}

impl Api {
    fn delete(
        &self,
        tenant: &Tenant,
        signal: Option<Signal>,
        text: &str,
        subjects: Vec<Subject>,
        time: TimeRange,
    ) -> Reply {
        let id = format!("{:016x}", rand::random::<u64>());
        let requested = self.node.time();
        let matchers = subjects.iter().flat_map(Subject::all_matchers);
        let compiled_bytes = matchers.map(Matcher::compiled_bytes).sum();
        let subjects = subjects.into_iter().map(Arc::new).collect();
        let deletion = Deletion {
            id,
            version: 0,
            requested,
            signal,
            query: text.into(),
            subjects,
            compiled_bytes,
            time,
            readers: None,
        };
        Ok((StatusCode::NO_CONTENT, Extension(Checked(tenant.clone(), deletion))).into_response())
    }

    async fn store(&self, tenant: Tenant, deletion: Deletion) -> Result<()> {
        let owner = tenant.clone();
        let id = deletion.id.clone();
        let add = move |Draft { policy, map, erases, reach, .. }: Draft<'_>| {
            let version = policy.version;
            let terms = policy.terms_mut(&owner);
            if terms.deletions.iter().all(|stored| stored.id != deletion.id) {
                let time = deletion.time.intersect(reach);
                let has_series = deletion.signal.is_none_or(|signal| signal == Signal::Metrics);
                *erases = if has_series { with_seeded_epochs(time, map) } else { time };
                terms.deletions.push(Deletion { version, time, ..deletion.clone() });
                terms.erased_by = version;
            }
            // A whole tenant can always be deleted.
            deletion.signal.map_or(Ok(()), |_| quota::check(policy, &owner))
        };
        self.node.change_policy(add).await?;
        // Not its query, which may name a secret.
        tracing::info!(%tenant, id, "records are deleted");
        Ok(())
    }

    async fn list(&self, query: &Query, signal: Option<&str>) -> Result<Vec<Value>> {
        let (policy, map) = self.node.current_policy().await?;
        let seconds = |time: Timestamp| time.millis().max(0) as f64 / 1e3;
        let describe = |deletion: &Deletion| {
            json!({
                "request_id": deletion.id,
                "signal": deletion.signal.map_or("all", Signal::as_str),
                "query": deletion.query,
                "start_time": seconds(deletion.time.start),
                "end_time": seconds(deletion.time.end),
                "created_at": seconds(deletion.requested),
                "status": if map.policy.is_done(deletion.version) { "processed" } else { "received" },
            })
        };
        let all = policy.terms(query.tenant()).deletions.iter().map(describe);
        Ok(all
            .filter(|described| signal.is_none_or(|signal| described["signal"] == signal))
            .collect())
    }
}

/// Widens a time to the later epochs that were given the labels of its series: those that began while
/// they were active, and the next, since a database with no later sample takes them for active still.
fn with_seeded_epochs(time: TimeRange, map: &Map) -> TimeRange {
    let active_until = time.end.plus_nanos(Timestamp::from_millis(ACTIVE_MS).0);
    let mut starts = map.epochs.iter().map(|epoch| epoch.start);
    let next_start = starts.find(|&start| start >= active_until).unwrap_or(active_until);
    if time.is_empty() { time } else { TimeRange::new(time.start, next_start.plus_nanos(1)) }
}
