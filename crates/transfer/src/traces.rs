//! Reads spans through Tempo's API, which lists traces and then gives one at a time.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, Span, TracesData};
use prost::Message;
use reqwest::Method;
use serde::Deserialize;

use super::{
    Batch, Source, Window,
    source::{UNREAD_TARGET, ask, ask_json, in_batches},
};

const PAGE_TRACES: usize = 5000;
/// So many of an id's last digits cut a second into 65,536 searches.
const MOST_DIGITS: usize = 4;
const TRACES_AT_ONCE: usize = 32;

#[derive(Deserialize)]
struct Found {
    #[serde(default)]
    traces: Vec<Hit>,
}

#[derive(Deserialize)]
struct Hit {
    #[serde(rename = "traceID")]
    id: String,
}

pub async fn read(
    source: &Source,
    window: Window,
    take: impl AsyncFn(Batch) -> Result<()>,
) -> Result<()> {
    let held = match source.target() {
        Some(target) => ids(target, window).await.context(UNREAD_TARGET)?,
        None => BTreeSet::new(),
    };
    let fetch = async |id| {
        let read = spans(source, id, window).await;
        let mut trace = read.with_context(|| format!("cannot read trace {id:032x}"))?;
        if let Some(target) = source.target().filter(|_| held.contains(&id)) {
            leave_out_held(&mut trace, &spans(target, id, window).await.context(UNREAD_TARGET)?);
        }
        Ok(trace)
    };
    let traces = stream::iter(ids(source, window).await?).map(fetch).buffered(TRACES_AT_ONCE);
    let take = async |resource_spans| take(Batch::Spans(TracesData { resource_spans })).await;
    in_batches(traces, ResourceSpans::encoded_len, take).await
}

/// A search has no next page, so one that is full is cut in two. Within one second it gets a higher
/// limit, and once the source refuses that, it is cut by the last digits of the ids.
async fn ids(source: &Source, window: Window) -> Result<BTreeSet<u128>> {
    let mut pending =
        vec![(window.first_ms / 1000, window.last_ms / 1000 + 1, PAGE_TRACES, String::new())];
    let (mut ids, mut glimpsed, mut is_cut_by_id) = (BTreeSet::new(), BTreeSet::new(), false);
    while let Some((start, end, limit, ending)) = pending.pop() {
        let query = match ending.as_str() {
            "" => "{}".into(),
            digits => format!(r#"{{ trace:id =~ ".*{digits}$" }}"#),
        };
        let request = source.request(Method::GET, "/api/search")?.query(&[("q", query)]);
        let numbers = [("start", start), ("end", end), ("limit", limit as i64), ("spss", 1)];
        let Found { traces } = match ask_json(request.query(&numbers), "Tempo").await {
            Err(error)
                if limit > PAGE_TRACES
                    && ending.len() < MOST_DIGITS
                    && !error.is::<reqwest::Error>() =>
            {
                let longer = (0..16).map(|digit| format!("{digit:x}{ending}"));
                pending.extend(longer.map(|own| (start, end, PAGE_TRACES, own)));
                is_cut_by_id = true;
                continue;
            }
            found => found?,
        };
        let middle = start.midpoint(end);
        let is_full = traces.len() >= limit;
        for Hit { id } in traces {
            let id =
                u128::from_str_radix(&id, 16).with_context(|| format!("{id:?} is no trace id"))?;
            if is_full { &mut glimpsed } else { &mut ids }.insert(id);
        }
        if is_full && middle > start {
            pending.extend([(start, middle, limit, ending.clone()), (middle, end, limit, ending)]);
        } else if is_full {
            pending.push((start, end, 2 * limit, ending));
        }
    }
    ensure!(
        !is_cut_by_id || glimpsed.is_subset(&ids),
        "a second has more traces than the source lists at once, and it does not find them all by trace:id"
    );
    Ok(ids)
}

/// Those of a trace's spans that start in the window.
async fn spans(source: &Source, id: u128, window: Window) -> Result<Vec<ResourceSpans>> {
    let request = source.request(Method::GET, &format!("/api/traces/{id:032x}"))?;
    let reply = ask(request.header("accept", "application/protobuf")).await?;
    let mut resources = TracesData::decode(reply)?.resource_spans;
    retain(&mut resources, |span| window.nanos().contains(&(span.start_time_unix_nano as i64)));
    Ok(resources)
}

/// A source may cut or drop attributes, so spans are compared by id and times. If the target has
/// only some of those that share them, all are sent, and it drops the very same.
fn leave_out_held(trace: &mut Vec<ResourceSpans>, held: &[ResourceSpans]) {
    let key = |own: &Span| (own.span_id.clone(), own.start_time_unix_nano, own.end_time_unix_nano);
    let mut lacking = HashMap::<_, i64>::new();
    for (resources, each) in [(&trace[..], 1), (held, -1)] {
        for span in resources.iter().flat_map(|own| &own.scope_spans).flat_map(|own| &own.spans) {
            *lacking.entry(key(span)).or_default() += each;
        }
    }
    retain(trace, |span| lacking[&key(span)] > 0);
}

fn retain(resources: &mut Vec<ResourceSpans>, keep: impl Fn(&Span) -> bool) {
    resources.retain_mut(|resource| {
        resource.scope_spans.retain_mut(|scope| {
            scope.spans.retain(&keep);
            !scope.spans.is_empty()
        });
        !resource.scope_spans.is_empty()
    });
}
