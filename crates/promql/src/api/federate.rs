//! `/federate`: each matching series' newest sample, in the text that Prometheus scrapes.

use axum::{http::header, response::IntoResponse};
use treering_core::METRIC_NAME;
use treering_eval::{Pacer, http::now, text::push_float};
use treering_metrics::is_stale;

use super::{Call, remote_read::select, reply::Failure};
use crate::{Timing, scan::RawSeries};

pub(super) async fn federate(call: Call) -> Result<impl IntoResponse, Failure> {
    let Timing { start: now_ms, lookback, .. } = Timing::instant(now().millis());
    let (mut lines, mut pacer) = (Vec::new(), Pacer::default());
    for matchers in call.lookup()?.selectors.into_iter().filter(|own| !own.is_empty()) {
        let millis = now_ms - lookback + 1..=now_ms;
        for series in select(&*call.backend, &call.query, matchers, millis).await? {
            pacer.series(1).await;
            if let Some(line) = Line::of(&series) {
                call.query.charge(size_of::<Line>() + 2 * (line.name.len() + line.labels.len()))?;
                lines.push(line);
            }
        }
    }
    lines.sort_unstable_by(|a, b| a.series().cmp(&b.series()));
    lines.dedup_by(|a, b| a.series() == b.series());
    let mut text = String::new();
    for family in lines.chunk_by(|a, b| a.name == b.name) {
        text.extend(["# TYPE ", &family[0].name, " untyped\n"]);
        for Line { name, labels, millis, value } in family {
            text.extend([name, "{", labels, "} "]);
            push_float(&mut text, *value);
            text.extend([" ", &millis.to_string(), "\n"]);
        }
    }
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

struct Line {
    name: String,
    labels: String,
    millis: i64,
    value: f64,
}

impl Line {
    /// This format has no native histograms.
    fn of(RawSeries { labels, floats, histograms }: &RawSeries) -> Option<Self> {
        let &(millis, value) = floats.last()?;
        if is_stale(value) || histograms.last().is_some_and(|own| own.0 > millis) {
            return None;
        }
        // Or the scraper would make this node the series' instance.
        let instance = labels.get("instance").is_none().then_some(("instance", ""));
        let pairs = labels.iter().filter(|own| own.0 != METRIC_NAME).chain(instance).map(
            |(name, value)| {
                let value = value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
                format!(r#"{}="{value}""#, classic(name).replace(':', "_"))
            },
        );
        let name = classic(labels.get(METRIC_NAME)?);
        Some(Self { name, labels: Vec::from_iter(pairs).join(","), millis, value })
    }

    fn series(&self) -> (&str, &str) {
        (&self.name, &self.labels)
    }
}

/// Prometheus's `underscores` escaping.
fn classic(name: &str) -> String {
    let is_allowed =
        |at, own: char| own.is_ascii_alphabetic() || own == ':' || at > 0 && own.is_ascii_digit();
    name.char_indices().map(|(at, own)| if is_allowed(at, own) { own } else { '_' }).collect()
}
