//! The file of tenants' limits, which lies in the bucket. Its names are those of Mimir, Loki and Tempo.

mod file;
mod quota;

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    Extension, Json, Router,
    extract::{Query, State},
    handler::Handler,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use serde::{Deserialize, Deserializer};
use serde_norway::Mapping;
use treering_client::show_time;
use treering_core::{
    Erased, Error, MatchOp, Matcher, Overrides, Result, Signal, Subject, Tenant, TenantLimits,
    TimeRange, Timestamp,
    policy::{Expiry, Terms},
    relabel::{Relabel, Relabelling},
    span_metrics,
};
use treering_map::show_duration;
use treering_metrics::MetricsEngine;
use treering_node::{Draft, MayHaveSamples, Node};

use self::{
    file::{File, Names},
    quota::Quota,
};
use super::{
    access::{Caller, Denial, Right},
    admin::Failure,
};

/// In the reply to a file that changes labels, the record time from which it does.
pub const RELABELLED_FROM: &str = "x-treering-relabelled-from";
/// Each is tried on every old series or stream of its tenant.
const MAX_SELECTORS: usize = 32;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Limits {
    compactor_blocks_retention_period: Period,
    retention_series: Vec<Selection>,
    retention_period: Period,
    retention_stream: Vec<Selection>,
    block_retention: Period,
    // Each of these numbers is 0 for no limit.
    max_global_series_per_user: usize,
    max_series_per_user: usize,
    max_streams_per_user: usize,
    ingestion_rate: u64,
    metrics_ingestion_rate_mb: f64,
    ingestion_rate_mb: f64,
    ingestion_rate_limit_bytes: u64,
    query_timeout: Period,
    max_estimated_memory_consumption_per_query: u64,
    /// As in the file of `--tenant-limits`.
    single_senders: bool,
    reject_unidentified_lines: bool,
    metric_relabel_configs: Vec<Relabel>,
    drop_labels: Vec<String>,
    drop_lines: Vec<String>,
    blocked_queries: Vec<Blocked>,
    span_metrics: Option<span_metrics::Settings>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Blocked {
    pattern: String,
    #[serde(default)]
    regex: bool,
    #[serde(default)]
    reason: String,
}

impl Blocked {
    fn compile(self) -> Result<(Matcher, String)> {
        let matcher = match self.pattern.trim() {
            "" => return Err(invalid("a blocked query needs a pattern")),
            pattern if self.regex => {
                Matcher::new("", MatchOp::Regex, pattern)?;
                Matcher::new("", MatchOp::Regex, format!(".*(?:{pattern}).*"))?
            }
            text => Matcher::equal("", text),
        };
        Ok((matcher, self.reason))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Selection {
    selector: String,
    #[serde(default)]
    priority: i64,
    period: Period,
}

/// `None`, which is written as 0, is the cluster's retention.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "serde_json::Value")]
struct Period(Option<Duration>);

impl TryFrom<serde_json::Value> for Period {
    type Error = String;

    fn try_from(value: serde_json::Value) -> Result<Self, String> {
        match value.as_str().and_then(treering_eval::text::parse_duration) {
            Some(nanos @ 0..) => Ok(Self((nanos > 0).then(|| Duration::from_nanos(nanos as u64)))),
            _ if value == 0 => Ok(Self(None)),
            _ => Err(format!("{value} is not a duration such as 12h or 30d")),
        }
    }
}

impl Limits {
    /// What a tenant does not set is as in `defaults`.
    fn read(defaults: &Mapping, settings: Mapping) -> Result<Terms> {
        let merged = Mapping::from_iter(defaults.clone().into_iter().chain(settings));
        let parsed: Self = serde_norway::from_value(merged.into()).map_err(invalid)?;
        let limits = parsed.numbers()?;
        let expiries = [
            expiries(
                Signal::Metrics,
                parsed.compactor_blocks_retention_period,
                parsed.retention_series,
            )?,
            expiries(Signal::Logs, parsed.retention_period, parsed.retention_stream)?,
            expiries(Signal::Traces, parsed.block_retention, Vec::new())?,
        ];
        let dropping = parsed.drop_labels.iter().map(|name| Relabel::dropping_label(name));
        let relabel = parsed
            .metric_relabel_configs
            .into_iter()
            .map(Ok)
            .chain(dropping)
            .collect::<Result<Vec<_>>>()?;
        Relabel::check_all(&relabel)?;
        let mut dropped_lines = Erased::default();
        for text in &parsed.drop_lines {
            let subject = treering_logql::subject(text, &Default::default())?;
            let is_open = |matcher: &Matcher| {
                matches!(matcher.op(), MatchOp::Equal | MatchOp::Regex) && matcher.matches("")
            };
            if subject.all_matchers().all(is_open) {
                return Err(invalid(format!(
                    "the rule {text} of drop_lines may take every line: it needs a matcher or \
                     filter that is negated, or that an empty text does not pass"
                )));
            }
            dropped_lines.add(&subject.into(), TimeRange::ALL);
        }
        let blocked_queries =
            parsed.blocked_queries.into_iter().map(Blocked::compile).collect::<Result<_>>()?;
        parsed.span_metrics.iter().try_for_each(span_metrics::Settings::check)?;
        Ok(Terms {
            span_metrics: parsed.span_metrics,
            expiries: expiries.concat(),
            limits,
            relabel: Relabelling::for_all_times(relabel),
            dropped_lines,
            blocked_queries,
            ..Terms::default()
        })
    }

    fn numbers(&self) -> Result<TenantLimits> {
        fn set<T: Default + PartialEq>(number: T) -> Option<T> {
            (number != T::default()).then_some(number)
        }
        let bytes = |mib: f64| match mib >= 0.0 {
            true => Ok((mib * f64::from(1 << 20)).ceil() as u64),
            false => Err(invalid(format!("{mib} is no rate"))),
        };
        let rates = [
            bytes(self.metrics_ingestion_rate_mb)?,
            bytes(self.ingestion_rate_mb)?,
            self.ingestion_rate_limit_bytes,
        ];
        Ok(TenantLimits {
            records_per_sec: None,
            series: set(self.max_series_per_user),
            streams: set(self.max_streams_per_user),
            query_timeout: self.query_timeout.0,
            query_memory_bytes: set(self.max_estimated_memory_consumption_per_query),
            single_senders: self.single_senders,
            reject_unidentified_lines: self.reject_unidentified_lines,
            global_series: set(self.max_global_series_per_user),
            global_samples_per_sec: set(self.ingestion_rate),
            global_bytes_per_sec: rates.map(set),
        })
    }
}

/// As in Loki, the highest priority wins, and then the shortest period.
fn expiries(signal: Signal, others: Period, mut selections: Vec<Selection>) -> Result<Vec<Expiry>> {
    if selections.len() > MAX_SELECTORS {
        return Err(Error::Invalid(format!("a retention may have {MAX_SELECTORS} selectors")));
    }
    let length = |period: Period| period.0.unwrap_or(Duration::MAX);
    selections.sort_by_key(|selection| (Reverse(selection.priority), length(selection.period)));
    let parse = if signal == Signal::Logs {
        treering_logql::parse_matchers
    } else {
        treering_promql::selector
    };
    let parsed = selections
        .iter()
        .map(|selection| Ok((parse(&selection.selector, &Default::default())?, selection.period)));
    let all = parsed.chain([Ok((Vec::new(), others))]).collect::<Result<Vec<_>>>()?;
    let expiry = |at: usize| {
        let matchers = all[at].0.clone();
        let period = all[at].1.0?;
        let unless = all[..at]
            .iter()
            .filter(|earlier| length(earlier.1) > period)
            .map(|earlier| earlier.0.clone());
        let subject =
            Arc::new(Subject { matchers, unless: unless.collect(), ..Subject::default() });
        Some(Expiry { signal, subject, period, until: Timestamp::MAX })
    };
    Ok((0..all.len()).filter_map(expiry).collect())
}

fn invalid(error: impl ToString) -> Error {
    Error::Invalid(error.to_string())
}

/// A file that has been checked.
struct Parsed {
    text: String,
    defaults: Terms,
    tenants: BTreeMap<Tenant, Terms>,
}

impl Parsed {
    fn new(text: String) -> Result<Self> {
        treering_rules::check_yaml(&text).map_err(invalid)?;
        let File { limits, overrides } = serde_norway::from_str(&text).map_err(invalid)?;
        let mut quota = Quota::default();
        let mut read = |place: &str, settings| {
            let terms = Limits::read(&limits.0, settings);
            let terms = terms.map_err(|error| invalid(format!("{place}: {error}")))?;
            quota.add(&terms).map(|()| terms)
        };
        let defaults = read("limits", Mapping::new())?;
        let mut tenants = BTreeMap::new();
        for (name, settings) in overrides {
            tenants.insert(Tenant::new(&name)?, read(&name, settings.0)?);
        }
        Ok(Self { text, defaults, tenants })
    }

    /// Refuses a file that would discard more records of a tenant for which the caller may not delete.
    fn check_rights(
        &self,
        Draft { policy, map, .. }: &Draft<'_>,
        consent: &Consent,
        caller: &Caller,
    ) -> Result<(), Denial> {
        let named = self.tenants.keys().chain(policy.tenants.keys());
        let named = named.chain(&consent.relabel_older).map(Some);
        for tenant in [None].into_iter().chain(named) {
            let terms = tenant.map_or(&policy.defaults, |tenant| policy.terms(tenant));
            let next = tenant.and_then(|tenant| self.tenants.get(tenant)).unwrap_or(&self.defaults);
            let is_new = |rule| !terms.dropped_lines.erasures.contains(rule);
            let discards_more = terms.shortened_by(&next.expiries).any(|expiry| expiry.period < map.retention)
                || next.dropped_lines.erasures.iter().any(is_new)
                // Each rule sees what those before it gave, so even removing one can drop more.
                || !next.relabel.is_empty() && next.relabel.current() != terms.relabel.current()
                || tenant.is_some_and(|tenant| consent.relabel_older.as_ref() == Some(tenant));
            if discards_more {
                caller.needs(Right::Delete, tenant).map_err(|(status, lack)| {
                    (status, format!("that would discard records, and {lack}\n"))
                })?;
            }
        }
        Ok(())
    }

    fn apply(&self, draft: Draft<'_>, consent: &Consent, now: Timestamp) -> Result<()> {
        let provisional = draft.provisional();
        let Draft { policy, map, until, erases, .. } = draft;
        // A deletion or an import gives a tenant terms too, with no look for its oldest sample.
        let Names { overrides: named_before } =
            serde_norway::from_str(&policy.text).map_err(invalid)?;
        for tenant in self.tenants.keys().chain(&consent.relabel_older) {
            if !named_before.contains_key(tenant.as_str()) {
                policy.terms_mut(tenant).relabel.reconsider(provisional);
            }
        }
        policy.text.clone_from(&self.text);
        let named = policy.tenants.iter_mut().map(|(tenant, terms)| (Some(tenant), terms));
        for (tenant, terms) in [(None, &mut policy.defaults)].into_iter().chain(named) {
            let next = tenant.and_then(|tenant| self.tenants.get(tenant)).unwrap_or(&self.defaults);
            let whose = tenant.map_or("all tenants".into(), |tenant| format!("tenant {tenant}"));
            for Expiry { signal, period, .. } in terms.shortened_by(&next.expiries) {
                if *period < map.retention && !consent.delete_older {
                    let signal = signal.as_str();
                    let period = show_duration(*period);
                    return Err(invalid(format!(
                        "that would delete {signal} of {whose} that are older than {period}, for good: add --delete-older to do it"
                    )));
                }
            }
            if let Some(long) = next.expiries.iter().find(|expiry| expiry.period > map.retention) {
                let [period, most] = [long.period, map.retention].map(show_duration);
                return Err(invalid(format!(
                    "{period} for {whose} is past the cluster's retention of {most}: raise that with `treering settings`"
                )));
            }
            terms.limits = next.limits;
            if tenant.is_some() && tenant == consent.relabel_older.as_ref() {
                terms.relabel.replace_for_all_times(next.relabel.current());
            } else {
                terms.relabel.replace(next.relabel.current(), map.horizon, provisional);
            }
            terms.dropped_lines.clone_from(&next.dropped_lines);
            terms.blocked_queries.clone_from(&next.blocked_queries);
            terms.set_span_metrics(next.span_metrics.clone(), now);
            terms.set_expiries(&next.expiries, until, policy.version);
            for expiry in terms.expiries.iter().filter(|_| terms.erased_by == policy.version) {
                *erases = erases.hull(TimeRange::new(Timestamp::MIN, expiry.cutoff(until)));
            }
        }
        Ok(())
    }
}

#[derive(Deserialize)]
struct Consent {
    #[serde(default)]
    delete_older: bool,
    /// The file's relabelling is to hold for this tenant's samples of all times. Without it, history
    /// that is sent later keeps the labels of its time. It is off because a sample that is stored
    /// already then counts twice if it is resent. Give it before a backfill, while the tenant's
    /// senders are not retrying (`journal/relabelling-by-time.md`).
    #[serde(default, deserialize_with = "checked_tenant")]
    relabel_older: Option<Tenant>,
}

fn checked_tenant<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Tenant>, D::Error> {
    Tenant::new(&String::deserialize(from)?).map(Some).map_err(serde::de::Error::custom)
}

pub fn routes(node: Node, may_have_samples: MayHaveSamples) -> Router {
    Router::new()
        .route("/admin/limits", get(show).put(store.layer(Extension(may_have_samples))))
        .with_state(node)
}

/// Each request must carry its [`Tenant`] as an extension.
pub fn tenant_routes(node: Node) -> Router {
    Router::new().route("/api/v1/user_limits", get(show_own)).with_state((node, Arc::default()))
}

/// The stored file's text as it was last parsed, and the result. Parsing takes 15 times its size.
type LastParsed = Arc<tokio::sync::Mutex<(String, File)>>;

async fn show_own(
    State((node, last)): State<(Node, LastParsed)>,
    Extension(tenant): Extension<Tenant>,
) -> Result<Json<Mapping>, Failure> {
    let policy = node.policy().await?;
    let mut last = last.lock_owned().await;
    let look_up = move || {
        if last.0 != policy.text {
            *last = (policy.text.clone(), serde_norway::from_str(&policy.text).map_err(invalid)?);
        }
        let File { limits, overrides } = &last.1;
        let all = [limits].into_iter().chain(overrides.get(tenant.as_str()));
        Ok(Json(all.flat_map(|block| block.0.clone()).collect()))
    };
    tokio::task::spawn_blocking(look_up).await.map_err(Error::from)?
}

async fn show(State(node): State<Node>) -> Result<impl IntoResponse, Failure> {
    Ok(([(header::CONTENT_TYPE, "application/yaml")], node.current_policy().await?.0.text.clone()))
}

async fn store(
    State(node): State<Node>,
    Extension(caller): Extension<Caller>,
    Extension(may_have_samples): Extension<MayHaveSamples>,
    Query(consent): Query<Consent>,
    text: String,
) -> Result<Response, Failure> {
    let parsed = tokio::task::spawn_blocking(|| Parsed::new(text)).await.map_err(Error::from)??;
    let before = node.map().policy.id.version;
    let denied = Arc::new(OnceLock::new());
    let first_denial = denied.clone();
    let clock = node.clone();
    // The rights are checked against the very limits that the file replaces.
    let change = node.change_limits(may_have_samples, move |draft| {
        match parsed.check_rights(&draft, &consent, &caller) {
            Ok(()) => parsed.apply(draft, &consent, clock.time()),
            Err(denial) => Err(invalid(&first_denial.get_or_init(|| denial).1)),
        }
    });
    match (change.await, denied.get()) {
        (Err(_), Some(denial)) => return Ok(denial.clone().into_response()),
        (outcome, _) => outcome?,
    }
    let policy = node.policy().await?;
    let changed = policy.all_terms().filter(|terms| terms.rules_changed_by > before);
    let start = changed.map(|terms| terms.relabel.start()).max().filter(|&at| at > Timestamp::MIN);
    let headers = start.map(|start| [(RELABELLED_FROM, show_time(start))]);
    let change = treering_eval::http::Change(format!("limits of version {}", policy.version));
    Ok((StatusCode::NO_CONTENT, headers, Extension(change), ()).into_response())
}

/// Keeps this node's limits, and its shares of those for the whole cluster, up to date.
pub async fn keep_following(node: Node, overrides: Overrides, samples: MetricsEngine) {
    loop {
        let map = node.map();
        overrides.throttle().gateways =
            map.members.values().filter(|member| member.roles.gateway).count();
        samples.limit().set_copies(map.copies_in_memory());
        if let Ok(policy) = node.policy().await {
            let has_quotas = policy.all_terms().any(|terms| terms.limits.global_series.is_some());
            let has_rates = policy.all_terms().any(|terms| {
                Signal::ALL.into_iter().any(|of| terms.limits.global_rates(of).is_some())
            });
            if !Arc::ptr_eq(&policy, &overrides.policy()) {
                overrides.set_policy(policy);
            }
            if has_quotas
                && let Ok(grants) = node.ask_for_quotas(|| samples.limit().uses(map.time)).await
            {
                samples.limit().set_grants(grants);
            }
            if has_rates {
                node.settle_rates(&overrides).await;
            }
        }
        tokio::time::sleep(treering_core::quota::DEAL_EVERY).await;
    }
}
