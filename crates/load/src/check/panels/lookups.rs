//! The look-ups of labels that fill a dashboard's variables and a query editor's lists.
//!
//! A list must have whatever has an acknowledged record in the window, and nothing that was never sent.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Focus, Panel};
use crate::check::answer::{Expected, Format};
use crate::check::logs::line_count;
use crate::check::metrics::{api, jobs};
use crate::check::{Question, Scope, seconds};
use crate::data::{Pod, SECOND_NS, SERIES_PER_POD, Scrape, Service};

/// A look-up's window, as parameters and as the part in which every record has been acknowledged.
fn window(focus: &Focus) -> (Vec<(&'static str, String)>, Range<i64>) {
    let Range { start, end } = focus.window_ns();
    let known_ns = start..focus.acknowledged_ns();
    (vec![("start", seconds(start)), ("end", seconds(end))], focus.scope.sent(known_ns))
}

fn is_scraped(scope: &Scope, service: &Service, known_ns: &Range<i64>) -> bool {
    service.slots.iter().any(|&slot| !scope.world.scrapes(slot, known_ns).is_empty())
}

/// Each service gives some names, which are due if it has a record.
fn of_services<I: IntoIterator<Item = String>>(
    scope: &Scope,
    has_record: impl Fn(&Service) -> bool,
    names: impl Fn(usize, &Service) -> I,
) -> Expected {
    let mut required = BTreeSet::new();
    let mut optional = BTreeSet::new();
    for (number, service) in scope.world.services.iter().enumerate() {
        if has_record(service) { &mut required } else { &mut optional }
            .extend(names(number, service));
    }
    Expected { optional, ..required.into_iter().collect() }
}

pub fn all_jobs(focus: Focus) -> Panel {
    let (parameters, known_ns) = window(&focus);
    let scope = focus.scope;
    let question =
        api(&scope, "label/job/values", parameters, Format::Strings, Expected::default());
    Panel::new(question, scope.world.services.len() as u64, move |_| {
        let has_record = |service: &Service| is_scraped(&scope, service, &known_ns);
        of_services(&scope, has_record, |_, service| [service.job.clone()])
    })
}

pub fn metric_names(focus: Focus) -> Panel {
    let (parameters, known_ns) = window(&focus);
    let scope = focus.scope;
    let call = "label/__name__/values";
    let question = api(&scope, call, parameters, Format::Strings, Expected::default());
    Panel::new(question, (scope.world.services.len() * SERIES_PER_POD) as u64, move |_| {
        let world = &scope.world;
        let has_record = |service: &Service| is_scraped(&scope, service, &known_ns);
        let mut expected = of_services(&scope, has_record, |service, _| {
            (0..SERIES_PER_POD).map(move |index| world.series(service, index).name.to_owned())
        });
        // OTLP's resources make it.
        expected.optional.insert("target_info".to_owned());
        expected
    })
}

pub fn instances(focus: Focus) -> Panel {
    let (mut parameters, known_ns) = window(&focus);
    let Focus { scope, service, now_ns, .. } = focus;
    parameters.push(("match[]", format!("up{{{}}}", jobs(&scope, &(service..service + 1)))));
    let call = "label/instance/values";
    let question = api(&scope, call, parameters, Format::Strings, Expected::default());
    let records = 2 * SERIES_PER_POD * scope.world.services[service].slots.len();
    Panel::new(question, records as u64, move |_| {
        let world = &scope.world;
        let mut scrape = Scrape::default();
        let mut pod = Pod::default();
        let mut required = BTreeSet::new();
        let mut optional = BTreeSet::new();
        for &slot in &world.services[service].slots {
            let numbers = world.scrapes(slot, &known_ns);
            for number in numbers.clone().take(1).chain(numbers.rev().take(1)) {
                world.scrape(slot, number, &mut scrape);
                required.insert(scrape.pod.instance.clone());
            }
            // The window was rounded down to a second, and a scrape can be late.
            let mut time_ns = known_ns.start - 2 * SECOND_NS;
            while time_ns <= now_ns {
                world.pod(slot, time_ns, &mut pod);
                optional.insert(pod.instance.clone());
                time_ns = pod.life_ns.end;
            }
        }
        Expected { optional, ..required.into_iter().collect() }
    })
}

pub fn logging_services(focus: Focus) -> Panel {
    let (parameters, known_ns) = window(&focus);
    let scope = focus.scope;
    let path = "/loki/api/v1/label/service_name/values";
    let question = Question::new(path, parameters, Format::Strings, Expected::default());
    Panel::new(question, scope.world.slot_count() as u64, move |_| {
        let has_record =
            |service: &Service| !known_ns.is_empty() && line_count(&scope, service, &known_ns) > 0;
        of_services(&scope, has_record, |_, service| [service.name.clone()])
    })
}
