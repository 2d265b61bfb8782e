//! One rule, compiled, and what it gives at one time.

use std::{
    cell::LazyCell,
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use foldhash::{HashMap, HashSet};
use treering_core::{
    Charge, Error, Labels, METRIC_NAME, Matcher, Query, QueryLimits, Result, Selectors, Tenant,
    Timestamp, budget::give_way,
};
use treering_engine::Backend;
use treering_eval::{Grid, Pacer};
use treering_promql::{Data, MayHave, Points, Timing, Value};
use treering_template::alert::{AlertTemplate, Expansion, Subject};

use crate::{
    Config,
    alerts::NAME_LABEL,
    group::{Definition, Group, Language, millis},
    span_metrics::SpanMetrics,
    team::GroupSelectors,
    text::Texts,
    yields::Yield,
};

/// Whatever its group's limit. Each alert is in every checkpoint.
const MAX_ALERTS: usize = 50_000;
/// Different ones, by one template for one alert.
const MAX_TEMPLATE_QUERIES: usize = 100;
const MAX_TEMPLATE_BYTES: usize = 1 << 20;
/// The most that a byte of a template takes once parsed.
const PARSED_BYTES_PER_BYTE: usize = 64;

pub struct Rule {
    pub name: String,
    pub expr: Arc<str>,
    pub language: Language,
    /// Present if it is an alerting rule.
    pub alerting: Option<Alerting>,
    metrics_read: Option<Vec<String>>,
    labels_given: OnceLock<MayHave>,
    compiled_bytes: OnceLock<usize>,
    span_metrics: SpanMetrics,
    sources: Option<Tenant>,
    pub group_selectors: GroupSelectors,
    /// What those let it read and give, uncompiled.
    visible: Selectors,
    /// See [`Group::outline`].
    pub outline: Selectors,
    /// A template's `query` may read anything.
    pub may_query: bool,
    /// The group's labels, and then the rule's.
    labels: [Texts; 2],
    annotations: Texts,
    limit: usize,
}

#[derive(Clone, Copy)]
pub struct Alerting {
    pub hold_ms: i64,
    pub keep_firing_ms: i64,
}

pub enum Found {
    All(Vec<Outcome>),
    /// Says how far the rule is past its limit.
    TooMany(String),
}

/// A sample to record, or an alert whose condition holds.
pub struct Outcome {
    pub labels: Labels,
    pub value: Value,
    pub annotations: Labels,
}

impl Rule {
    pub fn new(language: Language, group: &Group, rule: &Definition) -> Result<Self, String> {
        let hold_ms = millis(&rule.hold);
        let keep_firing_ms = millis(&rule.keep_firing_for);
        let is_alerting = rule.record.is_empty();
        if is_alerting == rule.alert.is_empty() {
            return Err("it needs either `record` or `alert`".into());
        } else if !is_alerting && (hold_ms + keep_firing_ms > 0 || !rule.annotations.is_empty()) {
            return Err("a recording rule has no `for`, `keep_firing_for` or `annotations`".into());
        } else if rule.record.contains(['{', '}']) {
            return Err("`record` is a metric's name, and its labels go in `labels`".into());
        }
        let limits = &QueryLimits::default();
        let metrics_read = match language {
            Language::Promql => treering_promql::metrics_read(&rule.expr, limits),
            Language::Logql => {
                treering_logql::check_metric_query(&rule.expr, limits).map(|()| Some(Vec::new()))
            }
        };
        let metrics_read = metrics_read.map_err(|error| format!("in {language:?}, {error}"))?;
        let labels = [group.labels.clone(), rule.labels.clone()];
        let mut may_query = false;
        for (name, text) in merged(&labels).into_iter().chain(rule.annotations.iter()) {
            if name.is_empty() || name == METRIC_NAME {
                return Err(format!("{name:?} cannot be a label's name"));
            } else if !is_alerting || !is_template(text) {
                continue;
            } else if text.len() > MAX_TEMPLATE_BYTES {
                return Err(format!("{name}: a template may have {MAX_TEMPLATE_BYTES} bytes"));
            }
            AlertTemplate::new(text).map_err(|cause| format!("{name}: {cause}"))?;
            may_query |= text.contains("query");
        }
        let limit = group.limit();
        let selectors = || treering_promql::selectors(&rule.expr, limits).unwrap_or_default();
        let span_metrics = match language {
            Language::Promql => SpanMetrics::named_in(&rule.expr, selectors),
            Language::Logql => SpanMetrics::default(),
        };
        Ok(Self {
            name: rule.name().into(),
            expr: rule.expr.clone(),
            language,
            alerting: is_alerting.then_some(Alerting { hold_ms, keep_firing_ms }),
            metrics_read,
            labels_given: OnceLock::new(),
            compiled_bytes: OnceLock::new(),
            span_metrics,
            sources: group.sources().map_err(|error| format!("source_tenants: {error}"))?,
            visible: group.visible().map_err(|error| error.to_string())?,
            group_selectors: group.selectors.clone(),
            outline: group.outline(),
            may_query,
            labels,
            annotations: rule.annotations.clone(),
            limit: if is_alerting { limit.min(MAX_ALERTS) } else { limit },
        })
    }

    /// The metrics that its expression reads, or `None` if that may be any.
    pub fn metrics_read(&self) -> Option<&[String]> {
        self.metrics_read.as_deref()
    }

    pub fn names_span_metrics(&self) -> bool {
        !self.span_metrics.is_empty()
    }

    /// The tenants that it reads, given its group's.
    pub fn tenants(&self, group_tenant: &Tenant) -> Vec<Tenant> {
        self.sources.as_ref().unwrap_or(group_tenant).members().collect()
    }

    /// Fails once the credentials that stored its group may no longer read its sources.
    pub fn check_right(
        &self,
        config: &Config,
        author: Option<&str>,
        tenant: &Tenant,
    ) -> Result<()> {
        let check = |sources| config.host.may_read(author, tenant, sources);
        let verdict = self.sources.iter().try_for_each(check);
        verdict.map_err(|cause| Error::Invalid(format!("source_tenants: {cause}")))
    }

    /// Rules out most other rules quickly. Only [`Self::reads`] tells of the rest.
    pub fn may_read(&self, metric: &str) -> bool {
        self.may_query || self.may_name(metric)
    }

    fn may_name(&self, metric: &str) -> bool {
        self.metrics_read().is_none_or(|names| names.iter().any(|name| name == metric))
    }

    /// The series of a recording rule.
    pub fn yields(&self) -> Yield {
        Yield::of_metric(&self.name, &[&self.labels[0], &self.labels[1]], self.outline.clone())
    }

    /// The matchers of each selector in its expression.
    fn selectors(&self) -> Vec<Vec<Matcher>> {
        let find = match self.language {
            Language::Promql => treering_promql::selectors,
            Language::Logql => treering_logql::selectors,
        };
        find(&self.expr, &QueryLimits::default()).expect("it has been parsed before")
    }

    /// What the patterns of its expression take during an evaluation.
    fn compiled_bytes(&self) -> usize {
        *self.compiled_bytes.get_or_init(|| match self.language {
            Language::Promql => {
                self.selectors().iter().flatten().map(Matcher::compiled_bytes).sum()
            }
            Language::Logql => treering_logql::compiled_bytes(&self.expr, &QueryLimits::default())
                .expect("it has been parsed before"),
        })
    }

    /// What its expression may read, within its group's selectors.
    pub fn selection(&self) -> Selection {
        Selection {
            selectors: self.selectors(),
            visible: self.visible.clone(),
            outline: self.outline.clone(),
        }
    }

    /// Tells whether its expression may read what another rule gives.
    pub fn reads(&self) -> impl Fn(&Yield) -> bool {
        let reads = self.reads_having();
        move |given| reads(given, &|_| true)
    }

    /// The same, given which labels those series may have beside their fixed ones.
    pub fn reads_having(&self) -> impl Fn(&Yield, &dyn Fn(&str) -> bool) -> bool {
        let selectors = LazyCell::new(|| self.selectors());
        move |given, may_have| {
            let finds = |matcher: &Matcher| {
                given.labels.get(matcher.name()).is_some()
                    || matcher.matches("")
                    || may_have(matcher.name())
            };
            self.may_name(given.labels.get(METRIC_NAME).unwrap_or_default())
                && given.may_show_in(&self.outline)
                && selectors
                    .iter()
                    .any(|selector| given.may_pass(selector) && selector.iter().all(finds))
        }
    }

    /// Whether the result of its expression may have a label.
    pub fn may_have(&self, name: &str) -> bool {
        let find = || treering_promql::labels_given(&self.expr, &QueryLimits::default());
        // The store adds some hidden labels.
        self.language == Language::Logql
            || name.starts_with("__")
            || self.labels_given.get_or_init(find)(name)
    }

    /// See [`treering_promql::subquery_steps_ms`].
    pub fn subquery_steps_ms(&self) -> i64 {
        match self.language {
            Language::Promql => {
                treering_promql::subquery_steps_ms(&self.expr, &QueryLimits::default())
            }
            Language::Logql => 0,
        }
    }

    /// Whether one query for several times may differ from one for each, as with `@ end()`.
    pub fn needs_instants(&self) -> bool {
        let text = String::from_iter(self.expr.to_lowercase().split_whitespace());
        ["start()", "end()", "step()", "range()"].iter().any(|call| text.contains(call))
    }

    /// Whether its labels allow it to go on with an alert of a removed namesake.
    pub fn may_give(&self, alert: &Labels) -> bool {
        may_give([&self.labels[0], &self.labels[1]], alert)
    }

    /// At several times, in milliseconds, for the price of one query.
    pub async fn evaluate_steps(
        &self,
        config: &Config,
        backend: &dyn Backend,
        query: &Query,
        times: Grid,
    ) -> Result<Vec<Found>> {
        // This comes first, so that a rule whose patterns do not fit is not compiled at each try.
        let mut patterns = Charge::new(query);
        patterns.add(self.compiled_bytes())?;
        let visible = self.visible.compiled();
        let sources = self.sources.as_ref().unwrap_or(query.tenant());
        let query = &confined_to(&query.reading(sources.clone(), false), &visible)?;
        // The expression runs first, so that a recording rule watches its input even if the check fails.
        let steps = self.ask_steps(backend, query, &self.expr, times).await?;
        self.span_metrics.check(config, query).await?;
        let mut all = Vec::new();
        for (step, series) in (0..).zip(steps) {
            all.push(
                self.outcomes(config, query, &visible, series, times.start + step * times.step)
                    .await?,
            );
        }
        Ok(all)
    }

    async fn outcomes(
        &self,
        config: &Config,
        query: &Query,
        visible: &Selectors,
        mut series: Vec<(Labels, Value)>,
        millis: i64,
    ) -> Result<Found> {
        // What is recorded from both replicas needs the list, to be a pair in its turn.
        if self.alerting.is_some() {
            treering_promql::hide_replica_lists(&mut series, |(labels, _)| labels);
        }
        let (kind, name_label) = match self.alerting {
            Some(_) => ("alerts", NAME_LABEL),
            None => ("series", METRIC_NAME),
        };
        if series.len() > self.limit {
            let limit = self.limit;
            let count = series.len();
            return Ok(Found::TooMany(format!("exceeded limit of {limit} with {count} {kind}")));
        }
        let mut expander = Expander {
            rule: self,
            config,
            query,
            millis,
            queried: HashMap::default(),
            parsed: HashMap::default(),
        };
        let mut outcomes = Vec::new();
        let mut seen = HashSet::default();
        let mut pacer = Pacer::default();
        let texts = [merged(&self.labels), self.annotations.iter().collect()];
        for (labels, value) in series {
            let added = expander.expand((&texts[0], true), &labels, &value).await?;
            let annotations = expander.expand((&texts[1], false), &labels, &value).await?;
            let series_labels = labels.iter().filter(|(name, _)| *name != METRIC_NAME);
            let added = added.iter().map(|(name, value)| (*name, value.as_str()));
            let labels =
                Labels::from_pairs(series_labels.chain(added).chain([(name_label, &*self.name)]));
            if !seen.insert(labels.clone()) {
                let cause = format!("the rule's labels make two {kind} into {labels}");
                return Err(Error::Execution(cause));
            }
            if !crate::team::may_give(visible, &labels, self.alerting.is_some()) {
                return Err(Error::Execution(format!(
                    "{labels} lies outside the group's selectors: keep or set their labels"
                )));
            }
            let annotations = Labels::from_pairs(annotations);
            let bytes = labels.packed().len() + annotations.packed().len();
            query.charge(bytes)?;
            pacer.series(bytes).await;
            outcomes.push(Outcome { labels, value, annotations });
        }
        Ok(Found::All(outcomes))
    }

    async fn ask(
        &self,
        config: &Config,
        query: &Query,
        text: &str,
        millis: i64,
    ) -> Result<Vec<(Labels, Value)>> {
        let mut steps =
            self.ask_steps(&*config.backend, query, text, Grid::instant(millis)).await?;
        let mut series = steps.pop().unwrap_or_default();
        treering_promql::hide_replica_lists(&mut series, |(labels, _)| labels);
        Ok(series)
    }

    async fn ask_steps(
        &self,
        backend: &dyn Backend,
        query: &Query,
        text: &str,
        Grid { start, step, len }: Grid,
    ) -> Result<Vec<Vec<(Labels, Value)>>> {
        if self.language == Language::Logql {
            let [start, step] = [start, step].map(|millis| Timestamp::from_millis(millis).0);
            let all =
                treering_logql::steps(backend, query, text, Grid { start, step, len }).await?;
            let convert = |(labels, value): (_, f64)| (labels, value.into());
            return Ok(all
                .into_iter()
                .map(|step| step.into_iter().map(convert).collect())
                .collect());
        }
        let timing = match len as i64 {
            1 => Timing::instant(start),
            len => Timing::range(start, start + (len - 1) * step, step),
        };
        match treering_promql::evaluate(backend, query, text, timing).await?.data {
            Data::Vector(series) => Ok(vec![series]),
            Data::Scalar(value) => Ok(vec![vec![(Labels::default(), value.into())]]),
            Data::Matrix(all) if len > 1 => {
                let mut steps = vec![Vec::new(); len];
                for Points { labels, points } in all {
                    for (millis, value) in points {
                        steps[((millis - start) / step) as usize].push((labels.clone(), value));
                    }
                }
                Ok(steps)
            }
            _ => Err(Error::Invalid("the result is neither a vector nor a scalar".into())),
        }
    }
}

/// What a rule may read: the records that pass a selector of its expression, and those of its group.
pub struct Selection {
    pub selectors: Vec<Vec<Matcher>>,
    visible: Selectors,
    outline: Selectors,
}

impl Selection {
    /// Whether it may have records of some kind, given a test of whether those may pass a selector.
    pub fn may_have(&self, may_pass: impl Fn(&[Matcher]) -> bool) -> bool {
        self.selectors.iter().any(|selector| may_pass(selector)) && self.outline.have_any(&may_pass)
    }

    /// The query by which [`Self::selectors`] find just these records.
    pub fn confine(&self, query: &Query) -> Result<Query> {
        confined_to(query, &self.visible.compiled())
    }
}

/// The query is charged for the compiled patterns.
fn confined_to(query: &Query, visible: &Selectors) -> Result<Query> {
    query.charge(visible.compiled_bytes())?;
    Ok(query.confined(query.tenant().members().map(|tenant| (tenant, visible.clone())).collect()))
}

fn merged(labels: &[Texts; 2]) -> BTreeMap<&str, &Arc<str>> {
    labels.iter().flat_map(Texts::iter).collect()
}

/// Whether an alert has those of a rule's labels that are no templates. The group's come first.
pub fn may_give(labels: [&Texts; 2], alert: &Labels) -> bool {
    BTreeMap::from_iter(labels.into_iter().flat_map(Texts::iter)).into_iter().all(|(name, text)| {
        name == NAME_LABEL || is_template(text) || alert.get(name).unwrap_or("") == &**text
    })
}

fn is_template(text: &str) -> bool {
    text.contains("{{")
}

/// Of a histogram, its count.
pub fn number(value: &Value) -> f64 {
    match value {
        Value::Float(value) => *value,
        Value::Histogram(histogram) => histogram.count,
    }
}

struct Expander<'a> {
    rule: &'a Rule,
    config: &'a Config,
    query: &'a Query,
    millis: i64,
    /// The results of the queries that any alert has made.
    queried: HashMap<String, Vec<(Labels, f64)>>,
    parsed: HashMap<Arc<str>, Arc<AlertTemplate>>,
}

impl Expander<'_> {
    async fn expand<'t>(
        &mut self,
        (texts, are_labels): (&BTreeMap<&'t str, &Arc<str>>, bool),
        labels: &Labels,
        value: &Value,
    ) -> Result<Vec<(&'t str, String)>> {
        let mut expanded = Vec::new();
        let mut charge = Charge::new(self.query);
        for (&name, text) in texts {
            let text = match self.rule.alerting.is_some() && is_template(text) {
                false => text.to_string(),
                true => (self.run(text, are_labels, labels, number(value)).await?)
                    .unwrap_or_else(|cause| format!("<error expanding template: {cause}>")),
            };
            charge.add(text.len())?;
            expanded.push((name, text));
        }
        Ok(expanded)
    }

    /// A parsed template takes many times its length, so only an evaluation that needs it parses it.
    fn parse(&mut self, source: &Arc<str>) -> Result<Arc<AlertTemplate>> {
        if let Some(template) = self.parsed.get(source) {
            return Ok(template.clone());
        }
        self.query.charge(PARSED_BYTES_PER_BYTE * source.len())?;
        let template = Arc::new(AlertTemplate::new(source).map_err(Error::Invalid)?);
        self.parsed.insert(source.clone(), template.clone());
        Ok(template)
    }

    /// A template cannot wait, so it starts again after each query that it turns out to need.
    async fn run(
        &mut self,
        source: &Arc<str>,
        is_label: bool,
        labels: &Labels,
        value: f64,
    ) -> Result<Result<String, String>> {
        let time = Timestamp::from_millis(self.millis);
        let external_url = &self.config.external_url;
        let template = self.parse(source)?;
        let mut queried = Vec::new();
        loop {
            give_way().await;
            let subject = Subject { labels, value, time, external_url, queried: &queried };
            let text = match template.expand(&subject) {
                Expansion::Text(text) => return Ok(Ok(text)),
                Expansion::Failed(cause) => return Ok(Err(cause)),
                Expansion::Needs(_) if queried.len() == MAX_TEMPLATE_QUERIES => {
                    return Ok(Err(format!("a template may make {MAX_TEMPLATE_QUERIES} queries")));
                }
                Expansion::Needs(text) => text,
            };
            if !self.queried.contains_key(&text) {
                let task = self.query.for_task();
                let found = match self.rule.ask(self.config, &task, &text, self.millis).await {
                    Err(fault @ (Error::Invalid(_) | Error::Execution(_))) => {
                        return Ok(Err(fault.to_string()));
                    }
                    // As a label's text, any other error would make another alert of one that holds.
                    Err(error) if is_label || error.is_transient() => return Err(error),
                    Err(error) => return Ok(Err(error.to_string())),
                    Ok(found) => found,
                };
                self.query.charge(found.iter().map(|series| series.0.packed().len()).sum())?;
                let series = found.into_iter().map(|(labels, value)| (labels, number(&value)));
                self.queried.insert(text.clone(), series.collect());
            }
            let series = self.queried[&text].clone();
            queried.push((text, series));
        }
    }
}

/// A JSON string is a PromQL string too.
pub fn selector_text(matchers: &[Matcher]) -> String {
    let text = |matcher: &Matcher| {
        let [name, value] = [matcher.name(), matcher.value()].map(serde_json::Value::from);
        format!("{name}{}{value}", matcher.op().symbol())
    };
    format!("{{{}}}", Vec::from_iter(matchers.iter().map(text)).join(","))
}
