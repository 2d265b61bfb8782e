//! `/federate`: each matching series' newest sample, in the text that Prometheus scrapes.

use std::collections::{BTreeMap, BTreeSet};

use axum::{http::header, response::IntoResponse};
use treering_core::{Labels, METRIC_NAME};
use treering_eval::{Pacer, text::push_float};
use treering_metrics::is_stale;

use super::{Call, remote_read::select, reply::Failure};
use crate::scan::RawKind;
use crate::{Timing, scan::RawSeries};

pub(super) async fn federate(call: Call) -> Result<impl IntoResponse, Failure> {
    let Timing { start: now_ms, lookback, .. } = Timing::instant(call.backend.now().millis());
    let mut all = Vec::new();
    let mut pacer = Pacer::default();
    for matchers in call.lookup()?.selectors.into_iter().filter(|selector| !selector.is_empty()) {
        let millis = now_ms - lookback + 1..=now_ms;
        all.extend(
            select(&*call.backend, &call.query, matchers, millis, lookback, RawKind::Unknown)
                .await?,
        );
    }
    let mut metrics = BTreeSet::new();
    let mut labels = BTreeSet::new();
    for series in &all {
        pacer.series(1).await;
        metrics.extend(series.labels.get(METRIC_NAME));
        labels.extend(series.labels.iter().map(|label| label.0));
    }
    let spellings = Spellings { metrics: spell(metrics, ":"), labels: spell(labels, "") };
    let mut lines = Vec::new();
    for series in &all {
        pacer.series(1).await;
        if let Some(line) = Line::of(series, &spellings) {
            call.query.charge(size_of::<Line>() + 2 * (line.name.len() + line.labels.len()))?;
            lines.push(line);
        }
    }
    lines.sort_unstable_by(|a, b| a.series().cmp(&b.series()));
    lines.dedup_by(|a, b| a.series() == b.series());
    let mut text = String::new();
    for family in lines.chunk_by(|a, b| a.name == b.name) {
        text.extend(["# TYPE ", family[0].name, " untyped\n"]);
        for Line { name, labels, millis, value } in family {
            text.extend([name, "{", labels, "} "]);
            push_float(&mut text, *value);
            text.extend([" ", &millis.to_string(), "\n"]);
        }
    }
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

struct Line<'a> {
    name: &'a str,
    labels: String,
    millis: i64,
    value: f64,
}

impl<'a> Line<'a> {
    /// A series' newest sample, unless it is stale or a native histogram, which the format lacks.
    fn of(series: &RawSeries, spellings: &'a Spellings) -> Option<Self> {
        let RawSeries { labels, floats, histograms } = series;
        let &(millis, value) = floats.last()?;
        if is_stale(value) || histograms.last().is_some_and(|histogram| histogram.0 > millis) {
            return None;
        }
        let name = spellings.metrics.get(labels.get(METRIC_NAME)?)?;
        Some(Self { name, labels: spellings.pairs(labels), millis, value })
    }

    fn series(&self) -> (&str, &str) {
        (self.name, &self.labels)
    }
}

/// How one reply spells each name.
struct Spellings<'a> {
    metrics: BTreeMap<&'a str, String>,
    labels: BTreeMap<&'a str, String>,
}

impl Spellings<'_> {
    fn pairs(&self, labels: &Labels) -> String {
        // Or the scraper would make this node the series' instance.
        let instance = labels.get("instance").is_none().then(|| r#"instance="""#.to_owned());
        let pairs = labels.iter().filter(|label| label.0 != METRIC_NAME).map(|(name, value)| {
            let value = value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            format!(r#"{}="{value}""#, self.labels[name])
        });
        Vec::from_iter(pairs.chain(instance)).join(",")
    }
}

/// By Prometheus's `underscores` escaping. Where that would lose letters or make two names one, by
/// its `values` escaping.
fn spell<'a>(names: BTreeSet<&'a str>, marks: &str) -> BTreeMap<&'a str, String> {
    let escape = |name: &str, other: fn(char) -> String| {
        String::from_iter(name.char_indices().map(|(at, character)| {
            let is_allowed = character.is_ascii_alphabetic()
                || marks.contains(character)
                || at > 0 && character.is_ascii_digit();
            if is_allowed { character.into() } else { other(character) }
        }))
    };
    let code = |character| {
        if character == '_' { "__".into() } else { format!("_{:x}_", character as u32) }
    };
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for name in names {
        alike.entry(escape(name, |_| "_".into())).or_default().push(name);
    }
    let mut spellings = BTreeMap::new();
    for (plain, names) in alike {
        for &name in &names {
            let is_clear = name == plain || names.len() == 1 && name.is_ascii();
            let spelling =
                if is_clear { plain.clone() } else { format!("U__{}", escape(name, code)) };
            spellings.insert(name, spelling);
        }
    }
    spellings
}
