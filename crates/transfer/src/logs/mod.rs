//! Reads lines through Loki's API, a page at a time.

mod crowded;
mod held;
mod relabelled;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use crowded::Crowded;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde_json::json;
use treering_core::SERVICE_NAME;
use treering_ingest::as_sent;

use super::{BATCH_BYTES, Batch, Source, Window, source::ask_json};

/// The most that Loki gives by default.
const PAGE_LINES: usize = 5000;
/// What a line takes in a request, beside its text and metadata.
const LINE_BYTES: usize = 32;
/// A request may grow to this size to keep the lines of one time together.
const MOST_BATCH_BYTES: usize = 4 * BATCH_BYTES;

type Labels = BTreeMap<String, String>;

#[derive(Deserialize)]
struct Reply<T> {
    data: Option<T>,
    #[serde(default)]
    warnings: Vec<String>,
}

#[derive(Deserialize)]
struct Page {
    result: Vec<Stream>,
}

#[derive(Deserialize)]
pub struct Stream {
    pub stream: Labels,
    pub values: Vec<Line>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Line {
    #[serde(deserialize_with = "quoted")]
    pub nanos: i64,
    pub text: String,
    #[serde(default)]
    pub labels: Categories,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Categories {
    #[serde(default, rename = "structuredMetadata")]
    pub metadata: Labels,
}

fn quoted<'de, D: serde::Deserializer<'de>>(from: D) -> Result<i64, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

pub async fn read(
    source: &Source,
    window: Window,
    take: impl AsyncFn(Batch) -> Result<()>,
) -> Result<u64> {
    let mut merged = 0;
    let names = get(source, "/loki/api/v1/labels", window.nanos())?;
    let names: Reply<_> = ask_json(names, "Loki").await?;
    for selector in selectors(names.data.unwrap_or_default()) {
        if let Some(target) = source.target() {
            target.fence().await?;
        }
        let take_page = async |streams: Vec<Stream>| {
            if let Some(target) = source.target() {
                merged += held::take_lacking(streams, [source, &target.reader], &take).await?;
                return Ok(());
            }
            for batch in batches(streams, false) {
                take(batch).await?;
            }
            Ok(())
        };
        read_pages(source, &selector, window.nanos(), take_page).await?;
    }
    Ok(merged)
}

fn get(source: &Source, path: &str, time: Range<i64>) -> Result<RequestBuilder> {
    // Fewer digits would be read as seconds.
    let times = [("start", time.start), ("end", time.end)]
        .map(|bound| (bound.0, format!("{:011}", bound.1)));
    let request = source.request(Method::GET, path)?.query(&times);
    Ok(request.header("x-loki-response-encoding-flags", "categorize-labels"))
}

async fn list_streams(
    source: &Source,
    selector: &str,
    time: Range<i64>,
) -> Result<Reply<Vec<Labels>>> {
    ask_json(get(source, "/loki/api/v1/series", time)?.query(&[("match[]", selector)]), "Loki")
        .await
}

/// Each page has all the lines of its streams and times.
async fn read_pages(
    source: &Source,
    selector: &str,
    mut time: Range<i64>,
    mut take: impl AsyncFnMut(Vec<Stream>) -> Result<()>,
) -> Result<()> {
    while !time.is_empty()
        && let Err(error) = read_by_time(source, selector, time.clone(), &mut take).await
    {
        let Some(&Crowded { nanos, .. }) = error.downcast_ref() else { return Err(error) };
        time.start = nanos + 1;
        let listing = list_streams(source, selector, nanos..time.start).await?;
        let streams = BTreeSet::from_iter(listing.data.unwrap_or_default());
        if streams.is_empty() || !listing.warnings.is_empty() {
            return Err(error);
        }
        let names = BTreeSet::from_iter(streams.iter().flat_map(Labels::keys));
        for stream in &streams {
            let value = |name| json!(stream.get(name).map_or("", String::as_str));
            let matchers =
                Vec::from_iter(names.iter().map(|&name| format!("{name}={}", value(name))));
            let selector = format!("{{{}, {}", matchers.join(", "), &selector[1..]);
            take(vec![crowded::read(source, stream, selector, nanos).await?]).await?;
        }
    }
    Ok(())
}

async fn read_by_time(
    source: &Source,
    selector: &str,
    time: Range<i64>,
    mut take: impl AsyncFnMut(Vec<Stream>) -> Result<()>,
) -> Result<()> {
    let mut start = time.start;
    let mut page = PAGE_LINES;
    let mut limit = PAGE_LINES;
    let mut of_one_time = Vec::new();
    loop {
        let request =
            get(source, "/loki/api/v1/query_range", start..time.end)?.query(&[("limit", limit)]);
        let request = request.query(&[("query", selector), ("direction", "forward")]);
        let Reply { data, warnings } = match ask_json(request, "Loki").await {
            // Long lines may pass the source's limit on a reply's memory.
            Err(error) if limit == page && page > 1 && !error.is::<reqwest::Error>() => {
                page = page.div_ceil(8);
                limit = page;
                continue;
            }
            reply if limit == page => reply.with_context(|| format!("cannot read {selector}"))?,
            reply => {
                reply.context(Crowded { nanos: start, page: std::mem::take(&mut of_one_time) })?
            }
        };
        ensure!(warnings.is_empty(), "the source may have left out lines: {}", warnings.join("; "));
        let Page { result: mut streams } =
            data.context("the source does not answer as Loki does")?;
        let times = || streams.iter().flat_map(|stream| &stream.values).map(|line| line.nanos);
        // A full page may end among the lines of one time, so the next begins with all of those.
        let next = times().max().filter(|_| times().count() >= limit);
        if next == Some(start) {
            of_one_time = streams.iter_mut().flat_map(|stream| stream.values.drain(..)).collect();
        }
        for stream in &mut streams {
            stream.values.retain(|line| Some(line.nanos) != next && time.contains(&line.nanos));
        }
        take(streams).await?;
        let Some(next) = next else { return Ok(()) };
        ensure!(next >= start, "the source gives lines from before the time that was asked for");
        limit = if next == start { 2 * limit } else { page };
        start = next;
    }
}

/// No one selector matches all streams. Each stream matches one of these: that of the first name it has.
fn selectors(mut names: Vec<String>) -> Vec<String> {
    names.sort_by_key(|name| (name != SERVICE_NAME, name.clone()));
    let selector = |at: usize| {
        let absent = String::from_iter(names[..at].iter().map(|name| format!(r#", {name}="""#)));
        format!(r#"{{{}=~".+"{absent}}}"#, names[at])
    };
    (0..names.len()).map(selector).collect()
}

/// Identical lines all count only within one request, or as twins. So a stream's lines of one time stay
/// together unless they are too many, and a batch that goes on with them is marked as twins.
fn batches(mut streams: Vec<Stream>, are_all_twins: bool) -> Vec<Batch> {
    let size =
        |labels: &Labels| labels.iter().map(|label| label.0.len() + label.1.len()).sum::<usize>();
    streams.sort_by(|a, b| a.stream.cmp(&b.stream));
    let mut all = Vec::new();
    let mut batch = Vec::new();
    let mut bytes = 0;
    let mut are_twins = are_all_twins;
    for Stream { stream, values } in streams {
        let mut lines = values.into_iter().peekable();
        while lines.peek().is_some() {
            let mut values = Vec::<Line>::new();
            while let Some(line) = lines.next_if(|next| {
                let goes_on = values.last().is_some_and(|last| last.nanos == next.nanos);
                bytes < if goes_on { MOST_BATCH_BYTES } else { BATCH_BYTES }
            }) {
                bytes += LINE_BYTES + line.text.len() + size(&line.labels.metadata);
                values.push(line);
            }
            bytes += size(&stream);
            let goes_on = values.last().zip(lines.peek()).is_some_and(|(a, b)| a.nanos == b.nanos);
            batch.push(Stream { stream: stream.clone(), values });
            if bytes >= BATCH_BYTES {
                all.push(Batch::Lines { streams: std::mem::take(&mut batch), are_twins });
                are_twins = are_all_twins || goes_on;
                bytes = 0;
            }
        }
    }
    all.extend((!batch.is_empty()).then_some(Batch::Lines { streams: batch, are_twins }));
    all
}

pub fn push_body(streams: &[Stream]) -> String {
    let stream = |Stream { stream, values }: &Stream| {
        let line = |Line { nanos, text, labels }: &Line| {
            json!([nanos.to_string(), text, as_sent::metadata(stream, text, &labels.metadata)])
        };
        json!({"stream": as_sent::stream(stream), "values": Vec::from_iter(values.iter().map(line))})
    };
    json!({"streams": Vec::from_iter(streams.iter().map(stream))}).to_string()
}
