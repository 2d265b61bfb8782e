//! Brings every API's reply to one shape, named numbers, and compares it with the expected ones.
//!
//! A listed record is named by its content and numbered by its copies, so a lost record and a doubled one both show.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail};
use itertools::Itertools;
use opentelemetry_proto::tonic::common::v1::{KeyValue, any_value};
use opentelemetry_proto::tonic::trace::v1::TracesData;
use prost::Message;
use serde_json::Value;

/// Sums may be taken in any order.
const ROUNDING: f64 = 1e-9;
/// More than any dashboard has.
const MOST_ROWS_SHOWN: usize = 500;
/// The labels that tell one pod's series apart, in every write protocol.
const SERIES_LABELS: [&str; 6] = ["__name__", "code", "le", "method", "operation", "route"];

#[derive(Default, Debug)]
pub struct Answer(BTreeMap<String, f64>);

impl Answer {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub fn keep_points_at(&mut self, times_ns: &[i64]) {
        let endings = times_ns.iter().map(|time_ns| point([""], time_ns / 1_000_000)).collect_vec();
        self.0.retain(|name, _| endings.iter().any(|ending| name.ends_with(ending)));
    }
}

impl FromIterator<(String, f64)> for Answer {
    fn from_iter<I: IntoIterator<Item = (String, f64)>>(numbers: I) -> Self {
        let mut answer = Self::default();
        for (name, number) in numbers.into_iter().filter(|(_, number)| !number.is_nan()) {
            *answer.0.entry(name).or_default() += number;
        }
        answer
    }
}

impl FromIterator<String> for Answer {
    fn from_iter<I: IntoIterator<Item = String>>(names: I) -> Self {
        names.into_iter().map(|name| (name, 1.0)).collect()
    }
}

#[derive(Default)]
pub struct Expected {
    pub required: Answer,
    /// Numbers that may stand in for required ones, where rounding picks one of two.
    pub equally_right: BTreeMap<String, f64>,
    /// Names that may be there once or not at all, where an API leaves the edge of a time range open.
    pub optional: BTreeSet<String>,
    /// An answer with this many names may lack the rest.
    pub limit: Option<usize>,
    /// Numbers must have the very same value, with no allowance for rounding.
    pub exact: bool,
}

impl<T> FromIterator<T> for Expected
where
    Answer: FromIterator<T>,
{
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self { required: items.into_iter().collect(), ..Self::default() }
    }
}

impl Expected {
    /// The numbers of both.
    pub fn and(mut self, other: Self) -> Self {
        self.required.0.extend(other.required.0);
        self.equally_right.extend(other.equally_right);
        self
    }

    pub fn total(&self) -> f64 {
        self.required.0.values().sum()
    }

    /// A table of what was expected and what came, with the rows that differ first.
    pub fn beside(&self, answer: &Answer) -> String {
        let names: BTreeSet<_> = self.required.0.keys().chain(answer.0.keys()).collect();
        let rows = names.iter().map(|&name| {
            let wanted = self.required.0.get(name);
            let got = answer.0.get(name);
            let agrees = got.is_some_and(|&got| self.allows(name, got));
            let [wanted, got] =
                [wanted, got].map(|number| number.map_or("none".into(), f64::to_string));
            (
                agrees,
                format!(
                    "  {} expected {wanted}, actual {got}: {name:.400}",
                    if agrees { ' ' } else { '!' }
                ),
            )
        });
        let rows = rows.sorted_by_key(|(agrees, _)| *agrees).map(|(_, row)| row);
        let more = names
            .len()
            .checked_sub(MOST_ROWS_SHOWN + 1)
            .map(|more| format!("    and {} more", more + 1));
        rows.take(MOST_ROWS_SHOWN).chain(more).join("\n")
    }

    fn wanted(&self, name: &str) -> Option<f64> {
        self.required.0.get(name).copied().or(self.optional.contains(name).then_some(1.0))
    }

    fn allows(&self, name: &str, got: f64) -> bool {
        self.wanted(name).is_some_and(|wanted| {
            let allowance =
                if self.exact { 0.0 } else { (ROUNDING * wanted.abs()).clamp(ROUNDING, 0.5) };
            let is_close = |number: &f64| (got - number).abs() <= allowance;
            is_close(&wanted) || self.equally_right.get(name).is_some_and(is_close)
        })
    }

    pub fn check(&self, answer: &Answer) -> anyhow::Result<()> {
        let sizes =
            || format!("{} results where {} were expected", answer.0.len(), self.required.0.len());
        for (name, &got) in &answer.0 {
            let wanted = self.wanted(name).with_context(|| {
                format!("{name:.400} = {got} should not be there ({})", sizes())
            })?;
            if !self.allows(name, got) {
                bail!("{name:.400} is {got}, not {wanted}");
            }
        }
        if self.limit != Some(answer.0.len())
            && let Some(name) = self.required.0.keys().find(|name| !answer.0.contains_key(*name))
        {
            bail!("{name:.400} is missing ({})", sizes());
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub enum Format {
    /// Prometheus's or Loki's vector or matrix, named by these labels and the time.
    Points(&'static [&'static str]),
    /// Loki's log lines.
    Streams,
    /// A list of strings under `data`.
    Strings,
    /// A list of label sets under `data`, named by this label.
    LabelSets(&'static str),
    /// LogsQL's log lines.
    Rows,
    /// LogsQL's `count() n`, named by this field.
    RowCounts(&'static str),
    /// LogsQL's `field_values`.
    FieldValues,
    TempoTrace,
    TempoSearch,
    TempoTagValues,
    TempoCounts,
    /// The counts of a range query that are not zero, named by the time.
    TempoSamples,
    JaegerTrace,
    JaegerSearch,
}

/// How a point is named.
pub fn point<'a>(labels: impl IntoIterator<Item = &'a str>, time_ms: i64) -> String {
    format!("{} at {time_ms}", labels.into_iter().join(" "))
}

fn items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn number(value: &Value) -> anyhow::Result<f64> {
    value
        .as_f64()
        .or_else(|| text(value).parse().ok())
        .with_context(|| format!("{value} is not a number"))
}

impl Format {
    /// The raw samples of one pod.
    pub const SERIES: Self = Self::Points(&SERIES_LABELS);

    pub fn is_trace(self) -> bool {
        matches!(self, Self::TempoTrace | Self::JaegerTrace)
    }

    pub fn media_type(self) -> &'static str {
        if matches!(self, Self::TempoTrace) { "application/protobuf" } else { "application/json" }
    }

    pub fn parse(self, body: &[u8]) -> anyhow::Result<Answer> {
        if matches!(self, Self::TempoTrace) {
            return tempo_trace(body);
        }
        let rows: Vec<Value> = serde_json::Deserializer::from_slice(body)
            .into_iter()
            .try_collect()
            .context("the reply is not JSON")?;
        let reply = rows.first().unwrap_or(&Value::Null);
        let data = &reply["data"];
        let results = items(&reply["data"]["result"]);
        let names = |list: &Value, field: &str| {
            items(list).map(|item| text(&item[field]).to_owned()).collect()
        };
        let trace_ids = |list: &Value| {
            items(list).map(|trace| format!("{:0>32}", text(&trace["traceID"]))).collect()
        };
        Ok(match self {
            Self::Points(labels) => results
                .flat_map(|series| {
                    items(&series["values"])
                        .chain(series.get("value"))
                        .map(move |pair| (series, pair))
                })
                .map(|(series, pair)| {
                    let labels = labels.iter().map(|label| text(&series["metric"][label]));
                    anyhow::Ok((
                        point(labels, (number(&pair[0])? * 1000.0).round() as i64),
                        number(&pair[1])?,
                    ))
                })
                .try_collect()?,
            Self::Streams => {
                let entries = results.flat_map(|stream| items(&stream["values"]));
                entries.map(|entry| format!("{} {}", text(&entry[0]), text(&entry[1]))).collect()
            }
            Self::Strings => items(data).map(|item| text(item).to_owned()).collect(),
            Self::LabelSets(label) => names(data, label),
            Self::Rows => rows
                .iter()
                .map(|row| {
                    anyhow::Ok(format!(
                        "{} {}",
                        text(&row["_time"]).parse::<jiff::Timestamp>()?.as_nanosecond(),
                        text(&row["_msg"])
                    ))
                })
                .try_collect()?,
            Self::RowCounts(field) => rows
                .iter()
                .map(|row| anyhow::Ok((text(&row[field]).to_owned(), number(&row["n"])?)))
                .try_collect()?,
            Self::FieldValues => names(&reply["values"], "value"),
            Self::TempoSearch => trace_ids(&reply["traces"]),
            Self::JaegerSearch => trace_ids(data),
            Self::TempoTagValues => names(&reply["tagValues"], "value"),
            Self::TempoCounts => items(&reply["series"])
                .filter_map(|series| {
                    Some((
                        series["labels"][0]["value"]["stringValue"].as_str()?.to_owned(),
                        series["value"].as_f64()?,
                    ))
                })
                .collect(),
            Self::TempoSamples => items(&reply["series"])
                .flat_map(|series| items(&series["samples"]))
                .filter(|sample| sample["value"].as_f64().is_some_and(|count| count != 0.0))
                .map(|sample| {
                    let time_ms = number(&sample["timestampMs"])? as i64;
                    anyhow::Ok((point([""], time_ms), number(&sample["value"])?))
                })
                .try_collect()?,
            Self::JaegerTrace => items(data)
                .flat_map(|trace| items(&trace["spans"]))
                .map(|span| {
                    format!(
                        "{} {} {}",
                        text(&span["spanID"]),
                        text(&span["operationName"]),
                        span["startTime"]
                    )
                })
                .collect(),
            Self::TempoTrace => unreachable!("it is not JSON"),
        })
    }
}

/// Names each span by all its content. Attributes are sorted, because their order has no meaning.
pub fn tempo_trace(body: &[u8]) -> anyhow::Result<Answer> {
    let sorted = |attributes: &[KeyValue]| {
        let value = |pair: &KeyValue| match pair.value.clone().and_then(|any| any.value) {
            Some(any_value::Value::StringValue(text)) => text,
            other => format!("{other:?}"),
        };
        attributes.iter().map(|pair| format!("{}={}", pair.key, value(pair))).sorted().join(",")
    };
    let mut spans = Vec::new();
    for group in TracesData::decode(body).context("the reply is not a trace")?.resource_spans {
        let resource = sorted(&group.resource.unwrap_or_default().attributes);
        for scoped in group.scope_spans {
            let scope = scoped.scope.unwrap_or_default().name;
            spans.extend(scoped.spans.into_iter().map(|span| {
                let ids = [&span.trace_id, &span.span_id, &span.parent_span_id]
                    .map(hex::encode)
                    .join(" ");
                let events = span
                    .events
                    .iter()
                    .map(|event| (&event.name, event.time_unix_nano, sorted(&event.attributes)));
                let events = events.collect_vec();
                let status = span.status.as_ref().map_or(0, |status| status.code);
                let outline = (
                    &span.name,
                    span.kind,
                    span.start_time_unix_nano,
                    span.end_time_unix_nano,
                    status,
                );
                format!(
                    "{ids} {outline:?} {} {events:?} {scope} {resource}",
                    sorted(&span.attributes)
                )
            }));
        }
    }
    Ok(spans.into_iter().collect())
}

impl From<Answer> for Expected {
    fn from(required: Answer) -> Self {
        Self { required, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(expected: &Expected, lines: &[&str]) -> anyhow::Result<()> {
        expected.check(&lines.iter().map(|line| line.to_string()).collect())
    }

    #[test]
    fn a_lost_a_doubled_and_a_foreign_record_are_each_wrong() {
        let expected: Expected = ["a", "b"].map(String::from).into_iter().collect();
        check(&expected, &["b", "a"]).unwrap();
        for (lines, cause) in [
            (&["a"][..], "b is missing"),
            (&["a", "b", "b"], "b is 2"),
            (&["a", "b", "c"], "should not"),
        ] {
            assert!(check(&expected, lines).unwrap_err().to_string().contains(cause));
        }
    }

    #[test]
    fn a_wrong_answer_is_shown_beside_the_expected_one_with_the_differences_first() {
        let expected: Expected = ["a", "b"].map(String::from).into_iter().collect();
        assert_eq!(
            expected.beside(&["a", "c"].map(String::from).into_iter().collect()),
            "  ! expected 1, actual none: b\n  ! expected none, actual 1: c\n    expected 1, actual 1: a"
        );
    }

    #[test]
    fn only_a_full_page_may_lack_results() {
        let expected =
            Expected { limit: Some(2), ..["a", "b", "c"].map(String::from).into_iter().collect() };
        check(&expected, &["a", "c"]).unwrap();
        check(&expected, &["a"]).unwrap_err();
    }

    #[test]
    fn a_count_of_billions_that_is_off_by_one_is_wrong() {
        let expected: Expected = [(point(["a"], 1500), 5e9)].into_iter().collect();
        let reply = |count| {
            format!(
                r#"{{"data":{{"result":[{{"metric":{{"job":"a"}},"value":[1.5,"{count}"]}}]}}}}"#
            )
        };
        let check = |count: u64| {
            expected.check(&Format::Points(&["job"]).parse(reply(count).as_bytes()).unwrap())
        };
        check(5_000_000_000).unwrap();
        check(5_000_000_001).unwrap_err();
    }
}
