//! LogQL questions, and the same in VictoriaLogs' LogsQL.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;

use super::answer::{Expected, Format, point};
use super::{Question, Scope, left_open, rfc3339};
use crate::data::{Line, MILLISECOND_NS, SECOND_NS, Service};
use crate::send::{Part, Protocol};
use crate::target::Product;

pub(super) const PAGE_LINES: usize = 100;
pub(super) const SEARCH_PHRASE: &str = "circuit breaker is open";
/// A search covers about this many lines, so that its answer can be recomputed in a moment.
const SEARCHED_LINES: u64 = 2_000_000;
const STREAMS_PER_COUNT: usize = 5000;

fn service_label(scope: &Scope) -> &'static str {
    if scope.product == Product::Victoria && scope.protocol != Protocol::Loki {
        "service.name"
    } else {
        "service_name"
    }
}

pub(super) fn selector(scope: &Scope, services: &Range<usize>) -> String {
    let label = service_label(scope);
    let all = &scope.world.services;
    match services.len() {
        1 => format!("{{{label}=\"{}\"}}", all[services.start].name),
        count if count == all.len() => format!("{{{label}=~\".+\"}}"),
        _ => format!(
            "{{{label}=~\"{}\"}}",
            all[services.clone()].iter().map(|service| &service.name).join("|")
        ),
    }
}

pub(super) fn line_count(scope: &Scope, service: &Service, window_ns: &Range<i64>) -> u64 {
    let numbers = service
        .slots
        .iter()
        .map(|&slot| scope.world.lines(slot).within(&scope.sent(window_ns.clone())));
    numbers.map(|numbers| numbers.end - numbers.start).sum()
}

pub(super) fn entry(line: &Line) -> String {
    format!("{} {}", line.time_ns, line.text)
}

/// Asks for the newest page of the lines that contain a phrase.
pub(super) fn page(
    scope: &Scope,
    selector: String,
    phrase: Option<&str>,
    window_ns: &Range<i64>,
    expected: Expected,
) -> Question {
    if scope.product == Product::Victoria {
        let filter = phrase.map_or(selector.clone(), |phrase| format!("{selector} \"{phrase}\""));
        let pipes = format!("| fields _time, _msg | sort by (_time desc) limit {PAGE_LINES}");
        return Question::logsql(&filter, window_ns, &pipes, Format::Rows, expected);
    }
    let parameters = vec![
        ("query", phrase.map_or(selector.clone(), |phrase| format!("{selector} |= \"{phrase}\""))),
        ("start", window_ns.start.to_string()),
        ("end", window_ns.end.to_string()),
        ("limit", PAGE_LINES.to_string()),
        ("direction", "backward".to_owned()),
    ];
    Question::new("/loki/api/v1/query_range", parameters, Format::Streams, expected)
}

fn newest_page(
    scope: &Scope,
    service: usize,
    phrase: Option<&str>,
    window_ns: &Range<i64>,
) -> Question {
    let world = &scope.world;
    let of_slot = |&slot: &usize| {
        let mut line = Line::default();
        let numbers = world.lines(slot).within(window_ns).rev().filter(move |&number| {
            phrase.is_none_or(|phrase| {
                world.line(slot, number, &mut line);
                line.text.contains(phrase)
            })
        });
        numbers
            .take(PAGE_LINES)
            .map(move |number| (world.lines(slot).time_ns(number), slot, number))
    };
    let lines: Vec<_> = world.services[service].slots.par_iter().flat_map_iter(of_slot).collect();
    let mut line = Line::default();
    let written = |(_, slot, number)| {
        world.line(slot, number, &mut line);
        entry(&line)
    };
    let expected = lines.into_iter().k_largest(PAGE_LINES).map(written).collect();
    page(scope, selector(scope, &(service..service + 1)), phrase, window_ns, expected)
}

/// A page from anywhere in any service's history.
pub fn some_lines(scope: &mut Scope) -> Question {
    let service = scope.random.below(scope.world.services.len() as u64) as usize;
    let Range { start, end } = scope.window_ns;
    let end = start + 1 + scope.random.below((end - start) as u64) as i64;
    newest_page(scope, service, None, &(start.max(end - 86_400 * SECOND_NS)..end))
}

/// Looks for one error message in one of the busiest services.
pub fn search(scope: &mut Scope) -> Question {
    let service = scope.random.below(scope.world.services.len().min(5) as u64) as usize;
    let share = SEARCHED_LINES as f64
        / line_count(scope, &scope.world.services[service], &scope.window_ns) as f64;
    let window_ns =
        scope.last(((scope.window_ns.end - scope.window_ns.start) as f64 * share) as i64);
    newest_page(scope, service, Some(SEARCH_PHRASE), &window_ns)
}

/// Looks over the whole window for an id that one line has.
pub fn rare_token(scope: &mut Scope, in_all_streams: bool) -> Question {
    let world = scope.world.clone();
    let mut line = Line::default();
    let mut draw = || {
        let service = scope.ordinary_service();
        let slot = scope.random.pick(&world.services[service].slots);
        let numbers = Some(world.lines(slot).within(&scope.window_ns))
            .filter(|numbers| !numbers.is_empty())?;
        world.line(
            slot,
            numbers.start + scope.random.below(numbers.end - numbers.start),
            &mut line,
        );
        Some((service, line.text[line.unique_word.clone()?].to_owned(), Some(entry(&line))))
    };
    // A tiny run may have no such line. Then the right answer is that nothing is found.
    let (service, token, found) =
        (0..1000).find_map(|_| draw()).unwrap_or((0, "0123456789abcdef".to_owned(), None));
    let services = if in_all_streams { 0..world.services.len() } else { service..service + 1 };
    page(
        scope,
        selector(scope, &services),
        Some(&token),
        &scope.window_ns,
        found.into_iter().collect(),
    )
}

fn count(scope: &Scope, services: &Range<usize>, window_ns: &Range<i64>) -> Question {
    let selector = selector(scope, services);
    let label = service_label(scope);
    let covered_ns = left_open(window_ns);
    let counts = scope.world.services[services.clone()]
        .iter()
        .map(|service| (&service.name, line_count(scope, service, &covered_ns) as f64));
    let counts = counts.filter(|(_, count)| *count > 0.0);
    if scope.product == Product::Victoria {
        let expected = counts.map(|(name, count)| (name.clone(), count)).collect();
        return Question::logsql(
            &selector,
            &covered_ns,
            &format!("| stats by ({label}) count() n"),
            Format::RowCounts(label),
            expected,
        );
    }
    let range_s = (window_ns.end - window_ns.start).max(SECOND_NS) / SECOND_NS;
    let query = format!("sum by ({label}) (count_over_time({selector}[{range_s}s]))");
    let expected = counts
        .map(|(name, count)| (point([name.as_str()], window_ns.end / MILLISECOND_NS), count))
        .collect();
    let parameters = vec![("query", query), ("time", window_ns.end.to_string())];
    Question::new("/loki/api/v1/query", parameters, Format::Points(&["service_name"]), expected)
}

/// Leaves out a few seconds at the start, so that queries differ.
pub fn count_by_service(scope: &mut Scope) -> Question {
    let Range { start, end } = scope.window_ns;
    let skipped_s = scope.random.below(((end - start) / SECOND_NS / 10) as u64) as i64;
    count(scope, &(0..scope.world.services.len()), &(start + skipped_s * SECOND_NS..end))
}

pub fn count_all(scope: &Scope, part: Part) -> Vec<Question> {
    let pieces = scope.slices(i64::MAX).cartesian_product(scope.service_groups(STREAMS_PER_COUNT));
    let pieces = part.share(pieces);
    pieces.map(|(slice_ns, services)| count(scope, &services, &slice_ns).counting()).collect()
}

pub fn label_values(scope: &mut Scope) -> Question {
    let services = scope
        .world
        .services
        .iter()
        .filter(|service| line_count(scope, service, &scope.window_ns) > 0);
    let expected = services.map(|service| service.name.clone()).collect();
    let label = service_label(scope);
    let mut parameters =
        vec![("start", rfc3339(scope.window_ns.start)), ("end", rfc3339(scope.window_ns.end))];
    if scope.product == Product::Victoria {
        parameters.extend([("query", "*".to_owned()), ("field", label.to_owned())]);
        return Question::new(
            "/select/logsql/stream_field_values",
            parameters,
            Format::FieldValues,
            expected,
        );
    }
    Question::new(
        format!("/loki/api/v1/label/{label}/values"),
        parameters,
        Format::Strings,
        expected,
    )
}
