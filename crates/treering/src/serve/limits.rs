//! The file of tenants' limits, which lies in the bucket. Its names are those of Mimir, Loki and Tempo.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Query, State},
    http::{StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use serde::Deserialize;
use serde_norway::Mapping;
use treering_core::{
    Error, Result, Signal, Subject, Tenant, TimeRange, Timestamp,
    policy::{Expiry, Terms},
};
use treering_map::show_duration;
use treering_node::{Draft, Node};

use super::admin::Failure;

/// Each is tried on every old series or stream of its tenant.
const MAX_SELECTORS: usize = 32;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct File {
    /// For all tenants.
    #[serde(alias = "limits_config")]
    limits: Mapping,
    overrides: BTreeMap<String, Mapping>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Limits {
    compactor_blocks_retention_period: Period,
    retention_series: Vec<Selection>,
    retention_period: Period,
    retention_stream: Vec<Selection>,
    block_retention: Period,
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
    fn read(defaults: &Mapping, own: Mapping) -> Result<Terms> {
        let merged = Mapping::from_iter(defaults.clone().into_iter().chain(own));
        let own: Self = serde_norway::from_value(merged.into()).map_err(invalid)?;
        let expiries = [
            expiries(Signal::Metrics, own.compactor_blocks_retention_period, own.retention_series)?,
            expiries(Signal::Logs, own.retention_period, own.retention_stream)?,
            expiries(Signal::Traces, own.block_retention, Vec::new())?,
        ];
        Ok(Terms { expiries: expiries.concat(), ..Terms::default() })
    }
}

/// As in Loki, the highest priority wins, and then the shortest period.
fn expiries(signal: Signal, others: Period, mut selections: Vec<Selection>) -> Result<Vec<Expiry>> {
    if selections.len() > MAX_SELECTORS {
        return Err(Error::Invalid(format!("a retention may have {MAX_SELECTORS} selectors")));
    }
    let length = |period: Period| period.0.unwrap_or(Duration::MAX);
    selections.sort_by_key(|own| (Reverse(own.priority), length(own.period)));
    let parse = if signal == Signal::Logs {
        treering_logql::parse_matchers
    } else {
        treering_promql::selector
    };
    let parsed =
        selections.iter().map(|own| Ok((parse(&own.selector, &Default::default())?, own.period)));
    let all = parsed.chain([Ok((Vec::new(), others))]).collect::<Result<Vec<_>>>()?;
    let expiry = |at: usize| {
        let (matchers, period) = (all[at].0.clone(), all[at].1.0?);
        let unless = all[..at].iter().filter(|own| length(own.1) > period).map(|own| own.0.clone());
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
        let File { limits, overrides } = serde_norway::from_str(&text).map_err(invalid)?;
        let read = |place: &str, own| {
            Limits::read(&limits, own).map_err(|error| invalid(format!("{place}: {error}")))
        };
        let defaults = read("limits", Mapping::new())?;
        let tenants =
            overrides.into_iter().map(|(name, own)| Ok((Tenant::new(&name)?, read(&name, own)?)));
        Ok(Self { defaults, tenants: tenants.collect::<Result<_>>()?, text })
    }

    fn apply(
        &self,
        Draft { policy, map, until, erases, .. }: Draft<'_>,
        may_delete: bool,
    ) -> Result<()> {
        self.tenants.keys().for_each(|tenant| _ = policy.terms_mut(tenant));
        policy.text.clone_from(&self.text);
        let named = policy.tenants.iter_mut().map(|(tenant, terms)| (Some(tenant), terms));
        for (tenant, terms) in [(None, &mut policy.defaults)].into_iter().chain(named) {
            let next = tenant.and_then(|own| self.tenants.get(own)).unwrap_or(&self.defaults);
            let whose = tenant.map_or("all tenants".into(), |own| format!("tenant {own}"));
            for Expiry { signal, period, .. } in terms.shortened_by(&next.expiries) {
                if *period < map.retention && !may_delete {
                    let (signal, period) = (signal.as_str(), show_duration(*period));
                    return Err(invalid(format!(
                        "that would delete {signal} of {whose} that are older than {period}, for good: add --delete-older to do it"
                    )));
                }
            }
            if let Some(long) = next.expiries.iter().find(|own| own.period > map.retention) {
                let [period, most] = [long.period, map.retention].map(show_duration);
                return Err(invalid(format!(
                    "{period} for {whose} is past the cluster's retention of {most}: raise that with `treering settings`"
                )));
            }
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
}

pub fn routes(node: Node) -> Router {
    Router::new().route("/admin/limits", get(show).put(store)).with_state(node)
}

async fn show(State(node): State<Node>) -> Result<impl IntoResponse, Failure> {
    Ok(([(header::CONTENT_TYPE, "application/yaml")], node.current_policy().await?.0.text.clone()))
}

async fn store(
    State(node): State<Node>,
    Query(consent): Query<Consent>,
    text: String,
) -> Result<StatusCode, Failure> {
    let parsed = tokio::task::spawn_blocking(|| Parsed::new(text)).await.map_err(Error::from)??;
    node.change_policy(|draft| parsed.apply(draft, consent.delete_older)).await?;
    Ok(StatusCode::NO_CONTENT)
}
