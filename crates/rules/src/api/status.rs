//! `/api/v1/rules` and `/api/v1/alerts`, from the checkpoints of all evaluators.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Extension, Router, extract::State, response::Response, routing::get};
use foldhash::{HashMap, HashSet};
use serde::Serialize;
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};
use treering_core::{Charge, Error, Labels, Query};
use treering_eval::{
    Pacer,
    http::{Params, json_reply},
    options::BOOLEAN,
};

use super::Failure;
use crate::{
    Ruler,
    alerts::{self, Alert, Family, Name, RuleState},
    catalog::Stored,
    group::{Definition, Language, millis},
    health::Expected,
    labels_json,
    lines::Stream,
    recorder, rfc3339,
};

/// Go's zero time, which clients take for never.
const NEVER: &str = "0001-01-01T00:00:00Z";

#[derive(Clone)]
struct Api(Arc<Ruler>, Language);

impl Ruler {
    /// The routes that list the rules of PromQL, or of LogQL, unless a request names its `language`.
    /// Each request must carry a [`Query`] as an extension.
    pub fn status_routes(self: &Arc<Self>, is_logql: bool) -> Router {
        let language = if is_logql { Language::Logql } else { Language::Promql };
        let routes = Router::new().route("/api/v1/rules", get(rules));
        let routes = routes.route("/api/v1/status/rule-outputs", get(outputs));
        routes.route("/api/v1/alerts", get(alerts)).with_state(Api(self.clone(), language))
    }
}

impl Api {
    /// The tenant's groups in the languages that are asked for.
    async fn groups(&self, query: &Query, params: &Params) -> Result<Vec<Arc<Stored>>, Failure> {
        let mut groups = self.groups_with_deleted(query, params).await?;
        groups.retain(|stored| !stored.is_deleted);
        Ok(groups)
    }

    async fn groups_with_deleted(
        &self,
        query: &Query,
        params: &Params,
    ) -> Result<Vec<Arc<Stored>>, Failure> {
        let languages =
            [("promql", Some(Language::Promql)), ("logql", Some(Language::Logql)), ("all", None)];
        let language =
            params.read("language", "language, which is promql, logql or all", |text| {
                Some(languages.into_iter().find(|entry| entry.0 == text)?.1)
            })?;
        let language = language.unwrap_or(Some(self.1));
        self.0.catalog.check().await?;
        Ok(self.0.catalog.with_deleted(|Stored { key, group, .. }| {
            key.tenant == *query.tenant()
                && language.is_none_or(|wanted| wanted == key.language)
                && group.is_shown_to(query.confinement(), &key.tenant)
        }))
    }
}

/// Rules' states have no labels to be confined by. A caller is shown only those of its own groups.
fn for_states(query: &Query) -> Query {
    query.confined(treering_core::Confinement::default())
}

/// The states of some groups' alerting rules, from the checkpoints of their names.
struct Alerting {
    /// Each rule's stream and id, by its group's id and its place.
    rules: HashMap<(u64, usize), (Arc<Stream>, u64)>,
    checkpoints: BTreeMap<String, alerts::Checkpoint>,
    /// For each stream whose overflow is in memory: how many rules have yet to be shown, and its charge.
    overflows: HashMap<String, (usize, Option<Charge>)>,
}

impl Alerting {
    async fn read(ruler: &Ruler, query: &Query, groups: &[Arc<Stored>]) -> Result<Self, Error> {
        let names = HashSet::from_iter(
            groups.iter().flat_map(|stored| &stored.group.rules).map(|rule| &rule.alert),
        );
        let all = ruler.catalog.groups(|stored| stored.key.tenant == *query.tenant());
        let now = ruler.now_millis();
        let is_wanted = |name: &Name| names.contains(&name.alert);
        let mut rules = HashMap::default();
        let mut overflows = HashMap::default();
        for (name, family) in Family::of_groups(&all, now, is_wanted) {
            let stream = Arc::new(family.stream(&name));
            overflows.insert(stream.name.clone(), (family.members.len(), None));
            for member in family.members {
                rules.insert((member.stored.key.id(), member.place), (stream.clone(), member.id));
            }
        }
        let streams = Vec::from_iter(rules.values().map(|entry| &*entry.0));
        let checkpoints = Stream::last_known(streams, ruler, query).await?;
        Ok(Self { rules, checkpoints, overflows })
    }

    /// A rule's state and its evaluator. Overflows are held only until all their rules are taken.
    async fn take(
        &mut self,
        ruler: &Ruler,
        query: &Query,
        rule: (u64, usize),
        has_alerts: bool,
    ) -> Result<Option<(RuleState, String)>, Error> {
        let Some((stream, id)) = self.rules.get(&rule) else { return Ok(None) };
        let Some(checkpoint) = self.checkpoints.get_mut(&stream.name) else { return Ok(None) };
        let (left, charge) = self.overflows.entry(stream.name.clone()).or_default();
        let is_needed =
            has_alerts && checkpoint.rules.get(id).is_some_and(|state| state.worst.is_some());
        if let Some(overflow) = checkpoint.overflow.filter(|_| is_needed) {
            // As text, and then parsed.
            charge.insert(Charge::new(query)).add(2 * overflow.bytes)?;
            checkpoint.read_overflow(&*ruler.config.backend, query, stream).await?;
            checkpoint.resolved.clear();
        }
        *left -= 1;
        charge.take_if(|_| *left == 0);
        Ok(checkpoint.rules.remove(id).map(|state| (state, checkpoint.evaluator.clone())))
    }
}

/// Says from which time on the tenant's rules have given which samples, so that an import leaves those out.
/// Rules that were moved, renamed or deleted count for as long as the catalog has them.
async fn outputs(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Result<Response, Failure> {
    let mut list = List::new("outputs");
    for stored in api.groups_with_deleted(&query, &params).await? {
        let former = stored.former.iter().map(|former| (&former.group, &former.spans));
        for (group, spans) in former.chain([(&stored.group, &stored.spans)]) {
            if !group.is_shown_to(query.confinement(), &stored.key.tenant) {
                continue;
            }
            let created_ms = stored.created_ms - group.query_offset_ms();
            for rule in &group.rules {
                let first_ms = match rule.alert.is_empty() {
                    true => spans.recorder(stored.key.id(), group, rule).first_ms.max(created_ms),
                    false => created_ms,
                };
                let output =
                    json!({"record": rule.record, "alert": rule.alert, "first_ms": first_ms});
                list.push(&query, &output).await?;
            }
        }
    }
    Ok(list.finish(""))
}

async fn alerts(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Result<Response, Failure> {
    let groups = api.groups(&query, &params).await?;
    let query = for_states(&query);
    let mut alerting = Alerting::read(&api.0, &query, &groups).await?;
    let mut list = List::new("alerts");
    for stored in &groups {
        let id = stored.key.id();
        for place in 0..stored.group.rules.len() {
            let Some((state, _)) = alerting.take(&api.0, &query, (id, place), true).await? else {
                continue;
            };
            for alert in sorted(&state) {
                list.push(&query, &alert_json(alert)).await?;
            }
        }
    }
    Ok(list.finish(""))
}

async fn rules(
    State(api): State<Api>,
    Extension(query): Extension<Query>,
    params: Params,
) -> Result<Response, Failure> {
    let kind = params.read("type", "type, which is alert or record", |kind| {
        ["alert", "record"].into_iter().find(|known| known.eq_ignore_ascii_case(kind))
    })?;
    let parse = |text: &str| treering_promql::selector(text, query.limits());
    let selectors = treering_core::parse_selectors(params.all("match[]"), parse)?;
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
    let ruler = &api.0;
    let mut groups = api.groups(&query, &params).await?;
    let query = for_states(&query);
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

    let mut list = List::new("groups");
    let has_alerts = params.read_as("exclude_alerts", BOOLEAN)? != Some(true);
    let now_ms = ruler.now_millis();
    let are_writes_failing = ruler.watermark.lock().failing_since_ms(now_ms).is_some();
    let mut alerting = Alerting::read(ruler, &query, &groups).await?;
    let streams = groups.iter().filter(|stored| recorder::has_work(stored));
    let streams = Vec::from_iter(streams.map(|stored| recorder::stream(stored)));
    let mut recorded: BTreeMap<_, recorder::Checkpoint> =
        Stream::last_known(streams.iter().collect(), ruler, &query).await?;
    for stored in &groups {
        let Stored { key, group, .. } = &**stored;
        let group_id = stored.key.id();
        let recorded = recorded.remove(&recorder::stream(stored).name);
        // A deleted group of this name may have been another team's.
        let recorded =
            recorded.filter(|found| found.changed_ms >= stored.revived_ms).unwrap_or_default();
        // As a tree, and then as text.
        let mut shown = Charge::new(&query);
        shown.add(3 * group.bytes())?;
        let mut rules = Vec::new();
        let mut last = recorded.time_ms;
        let mut seconds = recorded.seconds;
        let mut evaluator = recorded.evaluator.clone();
        let expected = Expected {
            interval_ms: group.interval_ms(),
            changed_ms: stored.changed_ms.max(stored.created_ms),
            now_ms,
            are_writes_failing,
        };
        let all = group.rules.iter().zip(group.rule_ids()).enumerate();
        for (place, (rule, id)) in all.filter(|entry| is_wanted(entry.1.0)) {
            let state = if rule.record.is_empty() {
                alerting.take(ruler, &query, (group_id, place), has_alerts).await?
            } else {
                recorded.rules.get(&id).map(|state| {
                    let seconds = state.seconds;
                    let error = state.error.clone();
                    let evaluated_ms = recorded.time_ms;
                    let state = RuleState { seconds, error, evaluated_ms, ..RuleState::default() };
                    (state, recorded.evaluator.clone())
                })
            };
            let (mut state, node) = state.unwrap_or_default();
            let fault = group.visible().err().map(|error| error.to_string());
            state.error = fault.or(state.error.take()).or_else(|| expected.lag(&state));
            last = last.max(state.evaluated_ms.max(state.failed_ms));
            seconds += if rule.record.is_empty() { f64::from(state.seconds) } else { 0.0 };
            rules.push(rule_json(rule, &state, &node, has_alerts));
            shown.add(
                rules
                    .last()
                    .and_then(|shown_rule| shown_rule.alerts.as_ref())
                    .into_iter()
                    .flatten()
                    .map(|alert| alert.get().len())
                    .sum(),
            )?;
            if evaluator.is_empty() {
                evaluator = node;
            }
        }
        let fields = json!({
            "name": key.name,
            "file": key.namespace,
            "language": key.language,
            "interval": group.interval_ms() as f64 / 1000.0,
            "limit": group.limit.unwrap_or(0),
            "evaluator": evaluator,
            "evaluationTime": seconds,
            "lastEvaluation": last.map_or(NEVER.into(), rfc3339),
        });
        list.push(&query, &ShownGroup { fields, rules }).await?;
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

fn rule_json(rule: &Definition, state: &RuleState, evaluator: &str, has_alerts: bool) -> ShownRule {
    let last = state.evaluated_ms.max(state.failed_ms);
    let mut shown = json!({
        "type": if rule.record.is_empty() { "alerting" } else { "recording" },
        "name": rule.name(),
        "query": rule.expr,
        "labels": rule.labels,
        "health": if state.error.is_some() { "err" } else { last.map_or("unknown", |_| "ok") },
        "evaluator": evaluator,
        "evaluationTime": state.seconds,
        "lastEvaluation": last.map_or(NEVER.into(), rfc3339),
    });
    if let Some(error) = &state.error {
        shown["lastError"] = json!(error);
    }
    if rule.record.is_empty() {
        shown["state"] = json!(state.worst().unwrap_or("inactive"));
        shown["duration"] = json!(millis(&rule.hold) as f64 / 1000.0);
        shown["keepFiringFor"] = json!(millis(&rule.keep_firing_for) as f64 / 1000.0);
        shown["annotations"] = json!(rule.annotations);
    }
    let alerts = sorted(state).into_iter().filter(|_| has_alerts);
    let text = |alert| to_raw_value(&alert_json(alert)).ok();
    ShownRule {
        fields: shown,
        alerts: rule.record.is_empty().then(|| alerts.filter_map(text).collect()),
    }
}

fn sorted(state: &RuleState) -> BTreeMap<&Labels, &Alert> {
    state.alerts().collect()
}

fn alert_json((labels, alert): (&Labels, &Alert)) -> Value {
    let mut shown = json!({
        "labels": labels_json(labels),
        "annotations": labels_json(&alert.annotations),
        "state": alert.state(),
        "activeAt": rfc3339(alert.active_at),
        "value": alert.value,
    });
    if let Some(since) = alert.keep_firing_since {
        shown["keepFiringSince"] = json!(rfc3339(since));
    }
    shown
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
