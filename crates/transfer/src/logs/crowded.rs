//! Reads the lines of one stream and time, where they are more than the source gives in a reply.
//!
//! Loki's API cannot page among them. So a filter cuts them in two by their text or metadata, and
//! those that are identical are counted.

use std::{collections::BTreeSet, fmt};

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

use super::{Categories, Labels, Line, Reply, Stream, read_by_time};
use crate::{Source, source::ask_json};

/// The label that says, within a query, on which side of a cut a line lies.
const SIDE: &str = "treering_side_of_cut";

/// One time has more lines than the source gives in a reply.
#[derive(Debug)]
pub struct Crowded {
    pub nanos: i64,
    /// The most of them that it has given.
    pub page: Vec<Line>,
}

impl fmt::Display for Crowded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} lines or more have the time {}, which is past the source's limit, such as Loki's \
             max_entries_limit_per_query",
            self.page.len(),
            self.nanos
        )
    }
}

/// `selector` matches only `stream`.
pub async fn read(
    source: &Source,
    stream: &Labels,
    selector: String,
    nanos: i64,
) -> Result<Stream> {
    let mut pending = vec![selector];
    let mut values = Vec::new();
    while let Some(query) = pending.pop() {
        let join = async |page: Vec<Stream>| {
            values.extend(page.into_iter().flat_map(|stream| stream.values));
            Ok(())
        };
        let Err(error) = read_by_time(source, &query, nanos..nanos + 1, join).await else {
            continue;
        };
        let Some(Crowded { page, .. }) = error.downcast_ref() else { return Err(error) };
        let Some(first) = page.first() else { return Err(error) };
        if let Some(is_before) = halving_condition(page) {
            pending.extend(sides(&query, &is_before));
            continue;
        }
        let [alike, others] = sides(&query, &likeness_condition(first));
        pending.push(others);
        let counted = count(source, stream, &alike, first).await;
        let counted = counted.with_context(|| format!("{error}, and they cannot be counted"))?;
        ensure!(counted.len() >= page.len(), "{error}, and it counts fewer than it has shown");
        values.extend(counted);
    }
    Ok(Stream { stream: stream.clone(), values })
}

/// The queries for the lines that meet a template's condition, and for the others.
fn sides(query: &str, condition: &str) -> [String; 2] {
    let template = json!(format!("{{{{ {condition} }}}}"));
    ["=", "!="].map(|op| {
        format!(r#"{query} | label_format {SIDE}={template} | {SIDE}{op}"true" | drop {SIDE}"#)
    })
}

/// One that about half of the page's texts meet, or else half of the values of some metadata.
fn halving_condition(page: &[Line]) -> Option<String> {
    let by_text = middle(page.iter().map(|line| line.text.as_str()));
    by_text.map(|text| format!("lt __line__ {}", json!(text))).or_else(|| {
        let names = BTreeSet::from_iter(page.iter().flat_map(|line| line.labels.metadata.keys()));
        names.into_iter().find_map(|name| {
            let values = page.iter().map(|line| line.labels.metadata.get(name));
            let value = middle(values.map(|value| value.map_or("", String::as_str)))?;
            Some(format!("lt .{name} {}", json!(value)))
        })
    })
}

/// A short text that sorts after about half of these, unless they are all the same.
fn middle<'a>(texts: impl Iterator<Item = &'a str>) -> Option<String> {
    let texts = Vec::from_iter(BTreeSet::from_iter(texts));
    let (before, after) = texts.split_at(texts.len() / 2);
    let shared = before.last()?.chars().zip(after[0].chars()).take_while(|(a, b)| a == b).count();
    Some(after[0].chars().take(shared + 1).collect())
}

/// A condition that is met by lines with this one's time and text, and at least its metadata.
fn likeness_condition(line: &Line) -> String {
    let metadata = line.labels.metadata.iter();
    let metadata = metadata.map(|(name, value)| format!(" (eq .{name} {})", json!(value)));
    format!(
        r#"and (eq (unixEpochNanos __timestamp__) "{}") (eq __line__ {}){}"#,
        line.nanos,
        json!(line.text),
        String::from_iter(metadata)
    )
}

/// The lines of a query that takes only those with the time and text of `like`.
async fn count(source: &Source, stream: &Labels, query: &str, like: &Line) -> Result<Vec<Line>> {
    #[derive(Deserialize)]
    struct Counts {
        result: Vec<Count>,
    }
    #[derive(Deserialize)]
    struct Count {
        metric: Labels,
        value: (f64, String),
    }
    let next_second = like.nanos.div_euclid(1_000_000_000) + 1;
    let query = format!("count_over_time({query} [2s])");
    let request = source.request(Method::GET, "/loki/api/v1/query")?;
    let request = request.query(&[("query", query), ("time", next_second.to_string())]);
    let Reply { data, warnings } = ask_json(request, "Loki").await?;
    ensure!(warnings.is_empty(), "the source may have left out lines: {}", warnings.join("; "));
    let Counts { result } = data.context("the source does not answer as Loki does")?;
    let mut lines = Vec::new();
    for Count { metric: mut metadata, value: (_, count) } in result {
        metadata.retain(|name, _| !stream.contains_key(name));
        let line = Line { labels: Categories { metadata }, ..like.clone() };
        lines.extend(std::iter::repeat_n(line, count.parse::<f64>()? as usize));
    }
    Ok(lines)
}
