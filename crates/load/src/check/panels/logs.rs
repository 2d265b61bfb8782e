//! Panels and searches in LogQL.

use std::ops::Range;

use itertools::Itertools;

use super::{Focus, Panel, STEP_NS};
use crate::check::answer::{Answer, Expected, Format, point};
use crate::check::logs::{PAGE_LINES, SEARCH_PHRASE, entry, line_count, page, selector};
use crate::check::{Question, Scope, left_open};
use crate::data::{Line, LineFormat, MILLISECOND_NS, Pod};

fn service_selector(focus: &Focus) -> String {
    selector(&focus.scope, &(focus.service..focus.service + 1))
}

/// Calls `take` with each line of some slots in a window.
fn each_line(scope: &Scope, slots: &[usize], window_ns: Range<i64>, mut take: impl FnMut(&Line)) {
    let window_ns = scope.sent(window_ns);
    let mut line = Line::default();
    for &slot in slots {
        for number in scope.world.lines(slot).within(&window_ns) {
            scope.world.line(slot, number, &mut line);
            take(&line);
        }
    }
}

/// A page must hold every acknowledged line that is newer than its last, and only lines that were sent.
/// Each slot comes with the time in which its lines match.
fn expect_page(
    scope: &Scope,
    slots: impl IntoIterator<Item = (usize, Range<i64>)>,
    phrase: &str,
    answer: &Answer,
) -> Expected {
    let times_ns = answer.names().filter_map(|name| name.split(' ').next()?.parse::<i64>().ok());
    let oldest_ns = times_ns.min().filter(|_| answer.len() == PAGE_LINES);
    let mut required = Vec::new();
    let mut optional = Vec::new();
    for (slot, window_ns) in slots {
        let from_ns = oldest_ns.unwrap_or(i64::MIN).max(window_ns.start);
        each_line(scope, &[slot], from_ns..window_ns.end, |line| {
            if line.text.contains(phrase) {
                let is_due = line.time_ns <= scope.window_ns.end && Some(line.time_ns) != oldest_ns;
                if is_due { &mut required } else { &mut optional }.push(entry(line));
            }
        });
    }
    Expected { optional: optional.into_iter().collect(), ..required.into_iter().collect() }
}

fn newest_with(focus: Focus, phrase: Option<&'static str>, one_in: u64) -> Panel {
    let window_ns = focus.window_ns();
    let selector = service_selector(&focus);
    let Focus { scope, service, .. } = focus;
    let question = page(&scope, selector, phrase, &window_ns, Expected::default());
    let records = PAGE_LINES as u64 * one_in + scope.world.services[service].slots.len() as u64;
    Panel::new(question, records * LINE_COST, move |answer| {
        let slots = scope.world.services[service].slots.iter();
        let slots = slots.map(|&slot| (slot, window_ns.clone()));
        expect_page(&scope, slots, phrase.unwrap_or_default(), answer)
    })
}

/// Making a line takes as long as so many samples.
const LINE_COST: u64 = 20;

pub fn newest(focus: Focus) -> Panel {
    newest_with(focus, None, 1)
}

pub fn filtered(focus: Focus) -> Panel {
    newest_with(focus, Some(SEARCH_PHRASE), 200)
}

/// Names no service.
pub fn of_pod(mut focus: Focus) -> Panel {
    let slot = focus.some_slot();
    let window_ns = focus.window_ns();
    let mut pod = Pod::default();
    let scope = focus.scope;
    scope.world.pod(slot, scope.window_ns.end, &mut pod);
    let selector = format!("{{pod=\"{}\"}}", pod.name);
    let question = page(&scope, selector, None, &window_ns, Expected::default());
    let records = (PAGE_LINES + scope.world.service_of(slot).slots.len()) as u64 * LINE_COST;
    Panel::new(question, records, move |answer| {
        expect_page(&scope, scope.world.namesakes(&pod, &window_ns, |pod| &pod.name), "", answer)
    })
}

/// Looks for an id that one line has, and names no service.
pub fn id_in_namespace(mut focus: Focus) -> Panel {
    let window_ns = focus.window_ns();
    let mut line = Line::default();
    let mut draw = || {
        let slot = focus.some_slot();
        let Scope { world, random, window_ns: known_ns, .. } = &mut focus.scope;
        let numbers = world.lines(slot).within(&(window_ns.start..known_ns.end));
        let number = numbers.start + random.below(numbers.end.checked_sub(numbers.start)?);
        world.line(slot, number, &mut line);
        let word = line.unique_word.clone().filter(|_| numbers.contains(&number))?;
        Some((line.text[word].to_owned(), Some(entry(&line))))
    };
    let (id, found) = (0..20).find_map(|_| draw()).unwrap_or(("0123456789abcdef".to_owned(), None));
    let namespace = &focus.scope.world.services[focus.service].namespace;
    let selector = format!("{{namespace=\"{namespace}\"}}");
    page(&focus.scope, selector, Some(&id), &window_ns, found.into_iter().collect()).into()
}

/// Counts the lines of each step that `group` has a name for.
fn counts(
    mut focus: Focus,
    query: String,
    labels: &'static [&'static str],
    group: fn(&Line) -> Option<&'static str>,
) -> Panel {
    let steps = focus.steps();
    let times_ns = focus.steps_to_check(&steps);
    let Focus { scope, service, .. } = focus;
    let parameters = [("query", query)].into_iter().chain(steps.parameters()).collect();
    let path = "/loki/api/v1/query_range";
    let format = Format::Points(labels);
    let question = Question::new(path, parameters, format, Expected::default());
    let last_step_ns = scope.window_ns.end - STEP_NS..scope.window_ns.end;
    let records = line_count(&scope, &scope.world.services[service], &last_step_ns) * LINE_COST;
    Panel::at_times(question, times_ns, records, move |time_ns| {
        let slots = &scope.world.services[service].slots;
        let mut groups = Vec::new();
        let window_ns = left_open(&(time_ns - STEP_NS..time_ns));
        each_line(&scope, slots, window_ns, |line| groups.extend(group(line)));
        let counted = groups.into_iter().counts().into_iter();
        counted
            .map(|(name, count)| (point([name], time_ns / MILLISECOND_NS), count as f64))
            .collect()
    })
}

/// Grafana's histogram above the lines. Products differ on a line's level, so the levels are checked as a sum.
pub fn volume(focus: Focus) -> Panel {
    let query =
        format!("sum by (detected_level) (count_over_time({}[15s]))", service_selector(&focus));
    counts(focus, query, &["none"], |_| Some(""))
}

pub fn parsed_errors(focus: Focus) -> Panel {
    let stages = match focus.scope.world.line_format(focus.service) {
        LineFormat::Json => r#"| json | level="error""#,
        LineFormat::Logfmt => r#"| logfmt | level="error""#,
        LineFormat::Java => r#"| pattern `<_> <_> <severity> <_>` | severity="ERROR""#,
        LineFormat::Klog => r#"| regexp `^(?P<severity>[A-Z])` | severity="E""#,
        LineFormat::Access => r#"| pattern `<_>HTTP/1.1" <status> <_>` | status>=500"#,
    };
    let query = format!("sum(count_over_time({} {stages} [15s]))", service_selector(&focus));
    counts(focus, query, &["none"], |line| (line.level == "error").then_some(""))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::check::panels::View;
    use crate::data::{Random, SECOND_NS, Spec, Surge, World};
    use crate::send::Protocol;
    use crate::target::Product;

    /// The short incident on nodes of two cores, in whose surge two pods get the names of others.
    #[test]
    fn the_lines_of_a_pod_include_those_of_another_with_its_name() {
        let second = |number: i64| (1_800_000_000 + number) * SECOND_NS;
        let surge =
            Some(Surge { ramp_ns: second(30)..second(70), factor: 3, bursts: None, fall_ns: None });
        let world = Arc::new(World::new(Spec { surge, ..Spec::larkspur(0.125, second(0)) }));
        let now_ns = second(69);
        let mut pod = Pod::default();
        let named = (0..world.slot_count()).into_group_map_by(|&slot| {
            world.pod(slot, now_ns, &mut pod);
            (pod.service, format!("{{pod=\"{}\"}}", pod.name))
        });
        let shared = named.into_iter().filter(|(_, slots)| slots.len() > 1).collect_vec();
        assert_eq!(shared.len(), 2);

        for ((service, selector), slots) in shared {
            let scope = |seed| Scope {
                world: world.clone(),
                product: Product::Treering,
                protocol: Protocol::Loki,
                window_ns: second(0)..now_ns,
                data_end_ns: second(182),
                random: Random::new(seed),
            };
            let view = View { minutes: 5, is_aligned: true, variant: 0 };
            let mut panels =
                (0..).map(|seed| of_pod(Focus { scope: scope(seed), service, now_ns, view }));
            let mut is_right = |lines: &[String]| {
                let panel =
                    panels.find(|panel| panel.question.parameters[0].1 == selector).unwrap();
                let mut answer = lines.iter().sorted().rev().take(PAGE_LINES).cloned().collect();
                (panel.check.unwrap().expect)(&mut answer).check(&answer).is_ok()
            };
            for (slots, is_whole) in
                [(&slots[..], true), (&slots[..1], false), (&slots[1..], false)]
            {
                let mut lines = Vec::new();
                each_line(&scope(0), slots, second(0)..now_ns, |line| lines.push(entry(line)));
                assert_eq!(is_right(&lines), is_whole, "{selector} from {slots:?}");
            }
        }
    }
}
