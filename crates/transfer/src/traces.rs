//! Reads spans through Tempo's API, which lists traces and then gives one at a time.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashMap},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, Span, TracesData};
use prost::Message;
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use super::{
    Batch, Source, Window,
    source::{UNREAD_TARGET, ask_json, body, in_batches, reach},
};

const PAGE_TRACES: usize = 5000;
const ID_DIGITS: usize = 32;
const TRACES_AT_ONCE: usize = 32;
const NOT_CUT_BY_ID: &str =
    "a second has more traces than the source lists at once, and it does not find them by trace:id";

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
    let target = source.target().map(|target| &target.reader);
    let held = match target {
        Some(target) => ids(target, window).await.context(UNREAD_TARGET)?,
        None => BTreeSet::new(),
    };
    let [of_source, of_target] = [Missing::default(), Missing::default()];
    let fetch = async |id| {
        let read = spans(source, id, window, &of_source).await;
        let mut trace = read.with_context(|| format!("cannot read trace {id:032x}"))?;
        if let Some(target) = target.filter(|_| held.contains(&id)) {
            let held = spans(target, id, window, &of_target).await.context(UNREAD_TARGET)?;
            leave_out_held(&mut trace, &held);
        }
        Ok(trace)
    };
    let traces = stream::iter(ids(source, window).await?).map(fetch).buffered(TRACES_AT_ONCE);
    let take = async |resource_spans| take(Batch::Spans(TracesData { resource_spans })).await;
    in_batches(traces, ResourceSpans::encoded_len, take).await?;
    if let Some(target) = target {
        of_target.confirm(target, window).await.context(UNREAD_TARGET)?;
    }
    of_source.confirm(source, window).await
}

/// The traces that a store listed, and then did not find.
#[derive(Default)]
struct Missing(RefCell<BTreeSet<u128>>);

impl Missing {
    /// Fails if a missing trace is still listed, and so has neither expired nor been deleted.
    async fn confirm(self, source: &Source, window: Window) -> Result<()> {
        let missing = self.0.into_inner();
        if !missing.is_empty()
            && let Some(id) = ids(source, window).await?.intersection(&missing).next()
        {
            bail!("the source lists trace {id:032x}, but does not find it by its id");
        }
        Ok(())
    }
}

/// A search has no next page, so one that is full is cut in two. Within one second it gets a higher
/// limit, and once the source refuses that, it is cut by the last digits of the ids.
async fn ids(source: &Source, window: Window) -> Result<BTreeSet<u128>> {
    let mut pending =
        vec![(window.first_ms / 1000, window.last_ms / 1000 + 1, PAGE_TRACES, String::new())];
    let mut ids = BTreeSet::new();
    let mut glimpsed = BTreeSet::new();
    let mut is_cut_by_id = false;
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
                    && ending.len() < ID_DIGITS
                    && !error.is::<reqwest::Error>() =>
            {
                let longer = (0..16).map(|digit| format!("{digit:x}{ending}"));
                pending
                    .extend(longer.map(|longer_ending| (start, end, PAGE_TRACES, longer_ending)));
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
            ensure!(format!("{id:032x}").ends_with(&ending), NOT_CUT_BY_ID);
            if is_full { &mut glimpsed } else { &mut ids }.insert(id);
        }
        if is_full && middle > start {
            pending.extend([(start, middle, limit, ending.clone()), (middle, end, limit, ending)]);
        } else if is_full {
            pending.push((start, end, 2 * limit, ending));
        }
    }
    ensure!(!is_cut_by_id || glimpsed.is_subset(&ids), NOT_CUT_BY_ID);
    Ok(ids)
}

/// A trace's spans that start in the window.
async fn spans(
    source: &Source,
    id: u128,
    window: Window,
    missing: &Missing,
) -> Result<Vec<ResourceSpans>> {
    let request = source.request(Method::GET, &format!("/api/traces/{id:032x}"))?;
    let reply = reach(request.header("accept", "application/protobuf")).await?;
    if reply.status() == StatusCode::NOT_FOUND {
        missing.0.borrow_mut().insert(id);
        return Ok(Vec::new());
    }
    let mut resources = TracesData::decode(body(reply).await?)?.resource_spans;
    retain(&mut resources, |span| window.nanos().contains(&(span.start_time_unix_nano as i64)));
    Ok(resources)
}

/// A source may cut or drop attributes, so spans are compared by id and times. If the target has
/// only some of those that share them, all are sent, and it drops the very same.
fn leave_out_held(trace: &mut Vec<ResourceSpans>, held: &[ResourceSpans]) {
    let key =
        |span: &Span| (span.span_id.clone(), span.start_time_unix_nano, span.end_time_unix_nano);
    let mut lacking = HashMap::<_, i64>::new();
    for (resources, each) in [(&trace[..], 1), (held, -1)] {
        for span in resources
            .iter()
            .flat_map(|resource| &resource.scope_spans)
            .flat_map(|scope| &scope.spans)
        {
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

#[cfg(test)]
mod tests {
    use std::{
        cell::Cell,
        sync::{
            Arc,
            atomic::{AtomicBool, Ordering::Relaxed},
        },
    };

    use axum::{Router, routing::get};
    use clap::Parser;
    use opentelemetry_proto::tonic::trace::v1::ScopeSpans;

    use super::*;

    #[derive(Parser)]
    struct Words {
        #[command(flatten)]
        scope: crate::Scope,
    }

    /// Counts the traces of a source that lists two at first, and gives only one.
    async fn copied(goes_on_listing: bool) -> Result<usize> {
        let lists_both = Arc::new(AtomicBool::new(true));
        let search = move || {
            std::future::ready(match lists_both.swap(goes_on_listing, Relaxed) {
                true => r#"{"traces": [{"traceID": "1"}, {"traceID": "2"}]}"#,
                false => r#"{"traces": [{"traceID": "2"}]}"#,
            })
        };
        let trace = async || {
            let scope_spans =
                vec![ScopeSpans { spans: vec![Span::default()], ..Default::default() }];
            let resource_spans = vec![ResourceSpans { scope_spans, ..Default::default() }];
            TracesData { resource_spans }.encode_to_vec()
        };
        let routes = Router::new()
            .route("/api/search", get(search))
            .route(&format!("/api/traces/{:032x}", 2), get(trace));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let root = reqwest::Client::new().get(format!("http://{}", listener.local_addr()?));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let Words { scope } =
            Words::try_parse_from(["", "--signal", "traces", "--start", "1970-01-01T00:00:00Z"])?;
        let count = Cell::new(0);
        let take = async |batch| {
            if let Batch::Spans(traces) = batch {
                count.set(count.get() + traces.resource_spans.len());
            }
            Ok(())
        };
        read(&Source::new(root, &scope), Window { first_ms: 0, last_ms: 999 }, take).await?;
        Ok(count.get())
    }

    #[tokio::test]
    async fn a_trace_that_goes_after_its_listing_stops_no_copy() {
        assert_eq!(copied(false).await.unwrap(), 1);
    }

    #[tokio::test]
    async fn but_one_that_is_still_listed_is_named() {
        let error = copied(true).await.unwrap_err().to_string();
        assert!(error.contains(&format!("trace {:032x}", 1)), "{error}");
    }
}
