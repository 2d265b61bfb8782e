//! Questions for Tempo's API, and the same for VictoriaTraces' Jaeger API.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use itertools::Itertools;
use rayon::prelude::*;

use super::answer::{Expected, Format, tempo_trace};
use super::{Question, Scope, seconds};
use crate::data::{MILLISECOND_NS, SECOND_NS, Span};
use crate::send::Part;
use crate::target::Product;
use crate::wire::encode_spans;

/// No span starts or ends this long after its trace's root starts.
pub(super) const LONGEST_TRACE_NS: i64 = 30 * SECOND_NS;
/// A search covers about this many spans, so that its answer can be recomputed in a moment.
const SEARCHED_SPANS: f64 = 10e6;
pub(super) const SLOW_MS: i64 = 500;
const SEARCH_LIMIT: usize = 100;
const MOST_COUNTING_QUERIES: i64 = 16;

/// Folds every trace whose root starts in a window, into one value for each lane.
fn fold_traces<T: Send>(
    scope: &Scope,
    window_ns: Range<i64>,
    start: impl Fn() -> T + Sync,
    add: impl Fn(&mut T, &[Span]) + Sync,
) -> Vec<T> {
    let of_lane = |lane| {
        let mut value = start();
        let mut spans = Vec::new();
        for number in scope.world.traces(lane).within(&scope.sent(window_ns.clone())) {
            spans.clear();
            scope.world.trace(lane, number, &mut spans);
            add(&mut value, &spans);
        }
        value
    };
    (0..scope.world.lane_count()).into_par_iter().map(of_lane).collect()
}

/// The wanted spans of each service that has any, in the traces whose roots start in a window.
pub(super) fn spans_by_service<F: Fn(&Span) -> bool + Sync>(
    scope: &Scope,
    window_ns: Range<i64>,
    is_wanted: F,
) -> impl Iterator<Item = (String, f64)> {
    let world = &scope.world;
    let lanes = fold_traces(scope, window_ns, hashbrown::HashMap::new, |counts, spans| {
        let wanted = spans.iter().filter(|span| is_wanted(span));
        wanted.for_each(|span| *counts.entry(span.slot).or_insert(0.0) += 1.0);
    });
    let counts =
        lanes.into_iter().flatten().map(|(slot, count)| (&world.service_of(slot).name, count));
    counts.into_grouping_map().sum().into_iter().map(|(name, count)| (name.clone(), count))
}

fn by_id(scope: &Scope, trace_id: u128, spans: &[Span]) -> Question {
    if scope.product == Product::Victoria {
        let mut name = String::new();
        let outlines = spans.iter().map(|span| {
            scope.world.span_name(span, &mut name);
            format!("{:016x} {name} {}", span.span_id, span.start_ns / 1000)
        });
        return Question::new(
            format!("/select/jaeger/api/traces/{trace_id:032x}"),
            Vec::new(),
            Format::JaegerTrace,
            outlines.collect(),
        );
    }
    let sent = encode_spans(&scope.world, spans, usize::MAX)
        .pop()
        .map(|request| request.body)
        .unwrap_or_default();
    let expected = tempo_trace(&sent).expect("the generator writes valid OTLP").into();
    Question::new(format!("/api/traces/{trace_id:032x}"), Vec::new(), Format::TempoTrace, expected)
}

pub fn present(scope: &mut Scope) -> Question {
    let mut draw = || {
        let lane = scope.random.below(scope.world.lane_count() as u64) as usize;
        Some((lane, scope.world.traces(lane).within(&scope.window_ns)))
            .filter(|(_, numbers)| !numbers.is_empty())
    };
    // A surge's lanes have no traces at first.
    let Some((lane, numbers)) = (0..100).find_map(|_| draw()) else { return absent(scope) };
    let number = numbers.start + scope.random.below(numbers.end - numbers.start);
    let mut spans = Vec::new();
    scope.world.trace(lane, number, &mut spans);
    by_id(scope, spans[0].trace_id, &spans)
}

pub fn absent(scope: &mut Scope) -> Question {
    let trace_id = u128::from(scope.random.bits()) << 64 | u128::from(scope.random.bits());
    by_id(scope, trace_id, &[])
}

fn searched_window(scope: &Scope) -> Range<i64> {
    scope.last((SEARCHED_SPANS / scope.world.spec.spans_per_second * 1e9) as i64)
}

/// Finds the slow spans of one service. Products differ on a trace that is partly in the window, so it may be found or not.
pub fn search(scope: &mut Scope) -> Question {
    let service = scope.ordinary_service();
    let window_ns = searched_window(scope);
    let world = &scope.world;
    let around_ns = window_ns.start - LONGEST_TRACE_NS..window_ns.end + LONGEST_TRACE_NS;
    let service = &world.services[service];
    let found = fold_traces(scope, around_ns, Vec::new, |found, spans| {
        let slow = |span: &&Span| span.end_ns - span.start_ns >= SLOW_MS * MILLISECOND_NS;
        if spans.iter().filter(slow).any(|span| world.service_of(span.slot).name == service.name) {
            let inside = window_ns.start <= spans[0].start_ns && spans[0].end_ns < window_ns.end;
            found.push((format!("{:032x}", spans[0].trace_id), inside));
        }
    });
    let required = found.iter().flatten().filter(|(_, inside)| *inside).map(|(id, _)| id.clone());
    let mut expected: Expected = required.collect();
    expected.optional = found.into_iter().flatten().map(|(id, _)| id).collect();
    expected.limit = Some(SEARCH_LIMIT);
    let limit = ("limit", SEARCH_LIMIT.to_string());
    if scope.product == Product::Victoria {
        let start = ("start", (window_ns.start / 1000).to_string());
        let end = ("end", (window_ns.end / 1000).to_string());
        let parameters = vec![
            ("service", service.name.clone()),
            ("minDuration", format!("{SLOW_MS}ms")),
            start,
            end,
            limit,
        ];
        return Question::new(
            "/select/jaeger/api/traces",
            parameters,
            Format::JaegerSearch,
            expected,
        );
    }
    let query =
        format!("{{ resource.service.name = \"{}\" && duration >= {SLOW_MS}ms }}", service.name);
    let parameters = vec![
        ("q", query),
        ("start", seconds(window_ns.start)),
        ("end", seconds(window_ns.end)),
        limit,
    ];
    Question::new("/api/search", parameters, Format::TempoSearch, expected)
}

pub fn tag_values(scope: &mut Scope) -> Question {
    let window_ns = searched_window(scope);
    let surely_inside_ns = window_ns.start
        ..window_ns.end - LONGEST_TRACE_NS.min((window_ns.end - window_ns.start) / 2);
    let mut expected: Expected =
        spans_by_service(scope, surely_inside_ns, |_| true).map(|(name, _)| name).collect();
    expected.optional = scope.world.services.iter().map(|service| service.name.clone()).collect();
    if scope.product == Product::Victoria {
        return Question::new("/select/jaeger/api/services", Vec::new(), Format::Strings, expected);
    }
    let parameters = vec![
        ("start", seconds(window_ns.start)),
        ("end", seconds(window_ns.end)),
        ("limit", "100000".to_owned()),
    ];
    Question::new(
        "/api/v2/search/tag/resource.service.name/values",
        parameters,
        Format::TempoTagValues,
        expected,
    )
}

/// Products differ on the edges of a time range, so a peer gets one query with room on both sides. Treering's ranges take
/// in the spans that start at either end or between, so its count is cut into slices.
pub fn count_all(scope: &Scope, part: Part) -> Vec<Question> {
    let Range { start, end } = scope.window_ns;
    let step_ns =
        LONGEST_TRACE_NS.max((end - start) / MOST_COUNTING_QUERIES / SECOND_NS * SECOND_NS);
    let cuts = (start..end)
        .step_by(step_ns as usize)
        .skip(1)
        .filter(|_| scope.product == Product::Treering);
    let edges = [start - SECOND_NS].into_iter().chain(cuts).chain([end + LONGEST_TRACE_NS]);
    part.share(edges.tuple_windows()).map(|(from, to)| count(scope, from..to)).collect()
}

fn count(scope: &Scope, window_ns: Range<i64>) -> Question {
    // A span on the edge is in two slices, and counts towards the total in the later one.
    let on_edge = AtomicU64::new(0);
    let is_inside = |span: &Span| {
        if span.start_ns == window_ns.end {
            on_edge.fetch_add(1, Relaxed);
        }
        (window_ns.start..=window_ns.end).contains(&span.start_ns)
    };
    let roots_ns = window_ns.start - LONGEST_TRACE_NS..window_ns.end + 1;
    let expected = spans_by_service(scope, roots_ns, is_inside).collect();
    let question = if scope.product == Product::Victoria {
        const FIELD: &str = "resource_attr:service.name";
        Question::logsql(
            "span_id:*",
            &window_ns,
            &format!("| stats by (\"{FIELD}\") count() n"),
            Format::RowCounts(FIELD),
            expected,
        )
    } else {
        let query = "{} | count_over_time() by (resource.service.name)".to_owned();
        let parameters = vec![
            ("q", query),
            ("start", seconds(window_ns.start)),
            ("end", seconds(window_ns.end)),
        ];
        Question::new("/api/metrics/query", parameters, Format::TempoCounts, expected)
    };
    let question = question.counting();
    Question { counts: question.counts - on_edge.into_inner(), ..question }
}
