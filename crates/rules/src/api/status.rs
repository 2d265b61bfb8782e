//! `/api/v1/rules` and `/api/v1/alerts`, from the checkpoints of all evaluators.

use std::sync::Arc;

use axum::{Extension, Router, extract::State, response::Response, routing::get};
use serde::Serialize;
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};
use treering_core::{Charge, Error, Labels, Query};
use treering_eval::{
    Pacer,
    http::{Params, json_reply},
};

use super::Failure;
use crate::{
    Ruler,
    alert::Alert,
    catalog::Stored,
    checkpoint::{Checkpoint, RuleState},
    group::{Definition, millis},
    labels_json, rfc3339,
};

/// Go's zero time, which clients take for never.
const NEVER: &str = "0001-01-01T00:00:00Z";

impl Ruler {
    /// Each request must carry a [`Query`] as an extension.
    pub fn status_routes(self: &Arc<Self>) -> Router {
        let routes = Router::new().route("/api/v1/rules", get(rules));
        routes.route("/api/v1/alerts", get(alerts)).with_state(self.clone())
    }

    async fn checkpoints(
        &self,
        query: &Query,
        groups: &[Arc<Stored>],
    ) -> Result<Vec<Checkpoint>, Error> {
        let groups: Vec<_> = groups.iter().map(|stored| &**stored).collect();
        let found = Checkpoint::current(&*self.config.backend, query, &groups, self.now_millis());
        Ok(found.await?.into_iter().map(Option::unwrap_or_default).collect())
    }

    async fn read_alerts(
        &self,
        query: &Query,
        stored: &Stored,
        checkpoint: &mut Checkpoint,
    ) -> Result<Charge, Error> {
        let mut charge = Charge::new(query);
        if checkpoint.rules.values().any(|rule| rule.worst().is_some()) {
            // As text, and then parsed.
            charge.add(2 * checkpoint.overflow_bytes())?;
            checkpoint.read_overflow(&*self.config.backend, query, stored).await?;
        }
        Ok(charge)
    }
}

async fn alerts(
    State(ruler): State<Arc<Ruler>>,
    Extension(query): Extension<Query>,
) -> Result<Response, Failure> {
    ruler.catalog.check().await?;
    let groups = ruler.catalog.groups(|stored| stored.key.tenant == *query.tenant());
    let mut list = List::new("alerts");
    for (stored, mut checkpoint) in groups.iter().zip(ruler.checkpoints(&query, &groups).await?) {
        let _charge = ruler.read_alerts(&query, stored, &mut checkpoint).await?;
        let rules = stored.group.rule_ids().into_iter().filter_map(|id| checkpoint.rules.get(&id));
        for alert in rules.flat_map(|rule| rule.alerts.iter()).filter_map(alert_json) {
            list.push(&query, &alert).await?;
        }
    }
    Ok(list.finish(""))
}

async fn rules(
    State(ruler): State<Arc<Ruler>>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Result<Response, Failure> {
    let kind = params.read("type", "type, which is alert or record", |kind| {
        ["alert", "record"].into_iter().find(|known| known.eq_ignore_ascii_case(kind))
    })?;
    let selectors =
        params.all("match[]").map(|text| treering_promql::selector(text, query.limits()));
    let selectors = selectors.collect::<Result<Vec<_>, _>>()?;
    let passes = |filter: &str, name: &str| {
        let listed = format!("{filter}[]");
        let mut wanted = params.all(&listed).chain(params.all(filter)).peekable();
        wanted.peek().is_none() || wanted.any(|wanted| wanted == name)
    };
    let is_wanted = |rule: &Definition| {
        let label = |name: &str| rule.labels.get(name).unwrap_or_default();
        let matches =
            |all: &Vec<treering_core::Matcher>| all.iter().all(|m| m.matches(label(m.name())));
        kind.is_none_or(|kind| (kind == "alert") == rule.record.is_empty())
            && passes("rule_name", rule.name())
            && (selectors.is_empty() || selectors.iter().any(matches))
    };
    ruler.catalog.check().await?;
    let mut groups = ruler.catalog.groups(|stored| stored.key.tenant == *query.tenant());
    groups.retain(|stored| {
        let Stored { key, group, .. } = &**stored;
        passes("file", &key.namespace)
            && passes("rule_group", &key.name)
            && group.rules.iter().any(is_wanted)
    });

    let token = |stored: &Stored| format!("{:x}", stored.key.id());
    if let Some(next) = params.get("group_next_token") {
        let lost =
            || Error::Invalid("group_next_token names no group: the rules have changed".into());
        groups.drain(..groups.iter().position(|stored| token(stored) == next).ok_or_else(lost)?);
    }
    let limit = params.number("group_limit")?.filter(|&limit| limit > 0).unwrap_or(usize::MAX);
    let more = groups.get(limit).map(|next| format!(r#","groupNextToken":"{}""#, token(next)));
    groups.truncate(limit);

    let (mut list, has_alerts) =
        (List::new("groups"), params.get("exclude_alerts") != Some("true"));
    for (stored, mut checkpoint) in groups.iter().zip(ruler.checkpoints(&query, &groups).await?) {
        let _charge = match has_alerts {
            true => Some(ruler.read_alerts(&query, stored, &mut checkpoint).await?),
            false => None,
        };
        let Stored { key, group, .. } = &**stored;
        // As a tree, and then as text.
        let mut shown = Charge::new(&query);
        shown.add(3 * group.bytes())?;
        let last = checkpoint.time_ms.map_or(NEVER.into(), rfc3339);
        let rules = group.rules.iter().zip(group.rule_ids()).filter(|(rule, _)| is_wanted(rule));
        let rules =
            rules.map(|(rule, id)| rule_json(rule, checkpoint.rules.get(&id), &last, has_alerts));
        let fields = json!({
            "name": key.name,
            "file": key.namespace,
            "language": key.language,
            "interval": group.interval_ms() as f64 / 1000.0,
            "limit": group.limit.unwrap_or(0),
            "evaluator": checkpoint.evaluator,
            "evaluationTime": checkpoint.seconds,
            "lastEvaluation": last,
        });
        list.push(&query, &ShownGroup { fields, rules: rules.collect() }).await?;
    }
    Ok(list.finish(&more.unwrap_or_default()))
}

#[derive(Serialize)]
struct ShownGroup {
    #[serde(flatten)]
    fields: Value,
    rules: Vec<ShownRule>,
}

#[derive(Serialize)]
struct ShownRule {
    #[serde(flatten)]
    fields: Value,
    /// As text, which takes a tenth of the memory of a tree.
    #[serde(skip_serializing_if = "Option::is_none")]
    alerts: Option<Vec<Box<RawValue>>>,
}

fn rule_json(
    rule: &Definition,
    state: Option<&RuleState>,
    last: &str,
    has_alerts: bool,
) -> ShownRule {
    let mut shown = json!({
        "type": if rule.record.is_empty() { "alerting" } else { "recording" },
        "name": rule.name(),
        "query": rule.expr,
        "labels": rule.labels,
        "health": state.map_or("unknown", |state| if state.error.is_some() { "err" } else { "ok" }),
        "evaluationTime": state.map_or(0.0, |state| state.seconds),
        "lastEvaluation": state.map_or(NEVER, |_| last),
    });
    if let Some(error) = state.and_then(|state| state.error.as_ref()) {
        shown["lastError"] = json!(error);
    }
    if rule.record.is_empty() {
        shown["state"] = json!(state.and_then(RuleState::worst).unwrap_or("inactive"));
        shown["duration"] = json!(millis(&rule.hold) as f64 / 1000.0);
        shown["keepFiringFor"] = json!(millis(&rule.keep_firing_for) as f64 / 1000.0);
        shown["annotations"] = json!(rule.annotations);
    }
    let alerts = state.filter(|_| has_alerts).into_iter().flat_map(|state| state.alerts.iter());
    let text = |alert| to_raw_value(&alert_json(alert)?).ok();
    ShownRule {
        fields: shown,
        alerts: rule.record.is_empty().then(|| alerts.filter_map(text).collect()),
    }
}

fn alert_json((labels, alert): (&Labels, &Alert)) -> Option<Value> {
    let mut shown = json!({
        "labels": labels_json(labels),
        "annotations": labels_json(&alert.annotations),
        "state": alert.state()?,
        "activeAt": rfc3339(alert.active_at),
        "value": alert.value,
    });
    if let Some(since) = alert.keep_firing_since {
        shown["keepFiringSince"] = json!(rfc3339(since));
    }
    Some(shown)
}

/// A reply that is one list, written as it grows.
struct List(String, Pacer);

impl List {
    fn new(name: &str) -> Self {
        Self(format!(r#"{{"status":"success","data":{{"{name}":["#), Pacer::default())
    }

    async fn push(&mut self, query: &Query, item: &(impl Serialize + Sync)) -> Result<(), Error> {
        let item = serde_json::to_string(item).expect("every key is a string");
        query.charge(item.len())?;
        self.0.extend([if self.0.ends_with('[') { "" } else { "," }, &item]);
        self.1.series(item.len()).await;
        Ok(())
    }

    fn finish(self, more_fields: &str) -> Response {
        json_reply(format!("{}]{more_fields}}}}}", self.0))
    }
}
