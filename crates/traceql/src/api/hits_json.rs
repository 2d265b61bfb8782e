//! Writes the reply of a search one span at a time, at its query's expense.

use std::fmt::{Display, Write};

use serde_json::{Value as Json, json};
use treering_core::{Query, Result};

use super::otlp_json::{labels, message};
use crate::{
    task::{Hit, ShownSet, ShownSpan},
    value::Value,
};

const NO_ROOT: &str = "<root span not yet received>";

pub struct HitsJson<'a> {
    query: &'a Query,
    out: String,
}

impl<'a> HitsJson<'a> {
    pub fn new(query: &'a Query) -> Self {
        Self { query, out: r#"{"traces":["#.into() }
    }

    pub async fn push_hits(&mut self, hits: &[Hit]) -> Result<()> {
        for (index, hit) in hits.iter().enumerate() {
            self.push(if index > 0 { "," } else { "" })?;
            self.open(summary(hit))?;
            if let Some(first) = hit.sets.first() {
                self.push_set(r#","spanSet":"#, first).await?;
                for (index, set) in hit.sets.iter().enumerate() {
                    self.push_set(if index > 0 { "," } else { r#","spanSets":["# }, set).await?;
                }
                self.push("]")?;
            }
            self.push("}")?;
        }
        Ok(())
    }

    pub fn finish(mut self, usage: impl Display) -> String {
        _ = write!(self.out, r#"],"metrics":{usage}}}"#);
        self.out
    }

    async fn push_set(&mut self, before: &str, set: &ShownSet) -> Result<()> {
        self.push(before)?;
        self.open(message([
            ("matched", set.matched.into()),
            ("attributes", labels(&set.attributes)),
        ]))?;
        let opening = if self.out.ends_with('{') { r#""spans":["# } else { r#","spans":["# };
        for (index, hit) in set.spans.iter().enumerate() {
            self.push(if index > 0 { "," } else { opening })?;
            self.push(span(hit))?;
            tokio::task::coop::consume_budget().await;
        }
        self.push(if set.spans.is_empty() { "}" } else { "]}" })
    }

    /// Writes an object but for its closing brace.
    fn open(&mut self, object: Json) -> Result<()> {
        self.push(object)?;
        self.out.pop();
        Ok(())
    }

    fn push(&mut self, text: impl Display) -> Result<()> {
        let before = self.out.len();
        _ = write!(self.out, "{text}");
        self.query.charge(self.out.len() - before)
    }
}

fn summary(hit: &Hit) -> Json {
    let (service, name) = hit.root.as_ref().map_or((NO_ROOT, ""), |(a, b)| (a, b));
    let services = hit.services.iter().map(|(service, &(spans, errors))| {
        (service, message([("spanCount", spans.into()), ("errorCount", errors.into())]))
    });
    message([
        ("traceID", Value::TraceId(hit.id).to_string().into()),
        ("rootServiceName", service.into()),
        ("rootTraceName", name.into()),
        ("startTimeUnixNano", hit.start.0.to_string().into()),
        ("durationMs", (hit.duration_nanos / 1_000_000).min(u32::MAX.into()).into()),
        ("serviceStats", services.collect()),
    ])
}

fn span(span: &ShownSpan) -> Json {
    message([
        ("spanID", Value::SpanId(span.id).to_string().into()),
        ("name", span.name.as_str().into()),
        ("startTimeUnixNano", span.start.0.to_string().into()),
        ("durationNanos", json!(span.duration_nanos.to_string())),
        ("attributes", labels(&span.attributes)),
    ])
}
