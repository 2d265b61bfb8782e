//! Lookups, searches and metrics in TraceQL.

use std::ops::Range;

use super::{Focus, MINUTE_NS, Panel, STEP_NS, Steps};
use crate::check::answer::{Answer, Expected, Format, point};
use crate::check::traces::{LONGEST_TRACE_NS, SLOW_MS, present, spans_by_service};
use crate::check::{Question, Scope, seconds};
use crate::data::{MILLISECOND_NS, SECOND_NS, Span, Value, World};

/// Grafana's.
const SEARCH_LIMIT: usize = 20;
/// Making a span takes as long as so many samples.
const SPAN_COST: u64 = 3;

pub fn by_id(mut focus: Focus) -> Panel {
    focus.scope.window_ns = focus.scope.last(15 * MINUTE_NS);
    present(&mut focus.scope).into()
}

fn search(query: String, window_ns: &Range<i64>, expected: Expected) -> Question {
    let start = seconds(window_ns.start);
    let end = seconds(window_ns.end);
    let parameters =
        vec![("q", query), ("start", start), ("end", end), ("limit", SEARCH_LIMIT.to_string())];
    Question::new("/api/search", parameters, Format::TempoSearch, expected)
}

/// Every trace found must match. Unless the page is full, so must each acknowledged one that starts in the service.
fn expect_found(
    scope: &Scope,
    service: usize,
    window_ns: Range<i64>,
    is_wanted: fn(&Span) -> bool,
    answer: &Answer,
) -> Expected {
    let world = &scope.world;
    let mut spans = Vec::new();
    let mut matches = |lane: usize, number: u64, inside_ns: &Range<i64>| {
        spans.clear();
        world.trace(lane, number, &mut spans);
        let is_own =
            |span: &&Span| std::ptr::eq(world.service_of(span.slot), &world.services[service]);
        spans
            .iter()
            .filter(is_own)
            .any(|span| is_wanted(span) && inside_ns.contains(&span.start_ns))
    };
    let around_ns = window_ns.start - LONGEST_TRACE_NS..window_ns.end + LONGEST_TRACE_NS;
    let true_matches = answer.names().filter(|id| {
        let place = u128::from_str_radix(id, 16).ok().and_then(|id| world.place_of_trace(id));
        place.is_some_and(|(lane, number)| matches(lane, number, &around_ns))
    });
    let optional = true_matches.map(str::to_owned).collect();
    let known_ns = window_ns.start + SECOND_NS..scope.window_ns.end;
    let lanes = world.services[service].lanes.iter().filter(|_| answer.len() < SEARCH_LIMIT);
    let started = lanes
        .flat_map(|&lane| world.traces(lane).within(&known_ns).map(move |number| (lane, number)));
    let required = started.filter(|&(lane, number)| matches(lane, number, &known_ns));
    let required = required.map(|(lane, number)| format!("{:032x}", world.trace_id(lane, number)));
    Expected { optional, ..required.take(SEARCH_LIMIT).collect() }
}

fn of_service(focus: Focus, condition: &str, is_wanted: fn(&Span) -> bool) -> Panel {
    let window_ns = focus.window_ns();
    let Focus { scope, service, .. } = focus;
    let name = &scope.world.services[service].name;
    let query = format!("{{ resource.service.name = \"{name}\" && {condition} }}");
    let question = search(query, &window_ns, Expected::default());
    Panel::new(question, 100_000, move |answer| {
        expect_found(&scope, service, window_ns, is_wanted, answer)
    })
}

pub fn failed(focus: Focus) -> Panel {
    of_service(focus, "status = error", |span| span.failed)
}

pub fn slow(focus: Focus) -> Panel {
    of_service(focus, &format!("duration >= {SLOW_MS}ms"), |span| {
        span.end_ns - span.start_ns >= SLOW_MS * MILLISECOND_NS
    })
}

fn request_id(world: &World, root: &Span) -> String {
    let mut id = String::new();
    world.span_attributes(root, &mut String::new(), |key, value| {
        if let ("http.request.header.x-request-id", Value::Text(text)) = (key, value) {
            id.push_str(text);
        }
    });
    id
}

/// Looks for an id that one span has, and names no service.
pub fn by_attribute(mut focus: Focus) -> Panel {
    let window_ns = focus.window_ns();
    let Scope { world, random, window_ns: known_ns, .. } = &mut focus.scope;
    let lane = random.below(world.usual_lane_count() as u64) as usize;
    let numbers =
        world.traces(lane).within(&(window_ns.start + SECOND_NS..known_ns.end - SECOND_NS));
    let mut spans = Vec::new();
    if !numbers.is_empty() {
        world.trace(lane, numbers.start + random.below(numbers.end - numbers.start), &mut spans);
    }
    let id = spans.first().map_or_else(|| "none".to_owned(), |root| request_id(world, root));
    let query = format!("{{ span.\"http.request.header.x-request-id\" = \"{id}\" }}");
    let found = spans.first().map(|root| format!("{:032x}", root.trace_id));
    search(query, &window_ns, found.into_iter().collect()).into()
}

pub fn span_counts(mut focus: Focus) -> Panel {
    // Tempo moves both ends to whole steps.
    let Steps { start_ns, end_ns } = focus.steps();
    let steps =
        Steps { start_ns: start_ns / STEP_NS * STEP_NS, end_ns: end_ns / STEP_NS * STEP_NS };
    let times_ns = Vec::from_iter(focus.steps_to_check(&steps).pop());
    let Focus { scope, service, .. } = focus;
    let name = scope.world.services[service].name.clone();
    let query = format!("{{ resource.service.name = \"{name}\" }} | count_over_time()");
    let parameters = [("q", query)].into_iter().chain(steps.parameters()).collect();
    let path = "/api/metrics/query_range";
    let format = Format::TempoSamples;
    let question = Question::new(path, parameters, format, Expected::default());
    let spans = scope.world.spec.spans_per_second * (STEP_NS + LONGEST_TRACE_NS) as f64 / 1e9;
    Panel::at_times(question, times_ns, spans as u64 * SPAN_COST, move |time_ns| {
        let roots_ns = time_ns - STEP_NS - LONGEST_TRACE_NS..time_ns + 1;
        let first_ns = time_ns - STEP_NS + 1;
        let counts = spans_by_service(&scope, roots_ns, |span| {
            (first_ns..=time_ns).contains(&span.start_ns)
        });
        let of_service = counts.filter(|(service, _)| *service == name);
        of_service.map(|(_, count)| (point([""], time_ns / MILLISECOND_NS), count)).collect()
    })
}
