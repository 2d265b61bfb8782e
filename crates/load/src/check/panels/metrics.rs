//! Rules and panels in PromQL.

use itertools::Itertools;

use super::{Focus, MINUTE_NS, Panel};
use crate::check::answer::{Expected, Format};
use crate::check::metrics::{
    BUCKETS, Grid, OverTime, REQUESTS, api, jobs, quantile_of, rate, samples_of_pod, sum_by,
};
use crate::check::{Scope, seconds};
use crate::data::{Pod, SECOND_NS, SERIES_PER_POD};
use crate::target::Product;

const RULE_RANGE_NS: i64 = 5 * MINUTE_NS;
const MEMORY: &str = "container_memory_working_set_bytes";
/// What the rest of a service's dashboard shows.
const USAGE: [&str; 16] = [
    MEMORY,
    "container_cpu_usage_seconds_total",
    "container_cpu_cfs_throttled_periods_total",
    "container_network_receive_bytes_total",
    "container_network_transmit_bytes_total",
    "process_cpu_seconds_total",
    "process_resident_memory_bytes",
    "process_open_fds",
    "go_goroutines",
    "go_memstats_heap_inuse_bytes",
    "go_memstats_alloc_bytes_total",
    "http_requests_in_flight",
    "db_pool_connections_in_use",
    "db_pool_wait_seconds_total",
    "kube_pod_container_status_restarts_total",
    "up",
];

/// How far each step of a panel looks back: a minute, or four scrapes, as Grafana's `$__rate_interval` does.
fn range_ns(scope: &Scope) -> i64 {
    MINUTE_NS.max(4 * scope.world.spec.scrape_interval_ns / SECOND_NS * SECOND_NS)
}

fn range(focus: &Focus) -> String {
    format!("[{}s]", seconds(range_ns(&focus.scope)))
}

fn slots(focus: &Focus) -> Vec<usize> {
    focus.scope.world.services[focus.service].slots.clone()
}

fn job(focus: &Focus) -> String {
    jobs(&focus.scope, &(focus.service..focus.service + 1))
}

/// The scrapes that [`sum_by`] makes for one step.
fn scrapes(scope: &Scope, pods: usize, range_ns: i64) -> u64 {
    let sent_ns = (2 * range_ns).min(scope.window_ns.end - scope.window_ns.start);
    pods as u64 * (1 + sent_ns / scope.world.spec.scrape_interval_ns) as u64
}

/// Half of the rules are evaluated at the present. The others are delayed as far as the data is, and can be checked.
fn rule(
    mut focus: Focus,
    query: String,
    (slots, labels): (Vec<usize>, &'static [&'static str]),
    expect: impl Fn(&Scope, &[usize], &Grid) -> Expected + Send + 'static,
) -> Panel {
    let delayed = focus.scope.random.chance(0.5).then(|| focus.acknowledged_ns());
    let time = delayed.map_or_else(|| format!("{:.3}", focus.now_ns as f64 / 1e9), seconds);
    let scope = focus.scope;
    let parameters = vec![("query", query), ("time", time)];
    let question = api(&scope, "query", parameters, Format::Points(labels), Expected::default());
    let records = scrapes(&scope, slots.len(), RULE_RANGE_NS) * SERIES_PER_POD as u64;
    Panel::at_times(question, Vec::from_iter(delayed), records, move |time_ns| {
        expect(&scope, &slots, &Grid::instant(time_ns, RULE_RANGE_NS))
    })
}

pub fn error_rule(focus: Focus) -> Panel {
    let job = job(&focus);
    let query = format!(
        "sum(rate({REQUESTS}{{{job},code=~\"5..\"}}[5m])) / sum(rate({REQUESTS}{{{job}}}[5m]))"
    );
    let slots = slots(&focus);
    rule(focus, query, (slots, &["le"]), |scope, slots, grid| {
        let sums = sum_by(scope, slots, REQUESTS, grid, rate(scope), |series| series.code);
        let all: f64 = sums.values().filter_map(|sums| sums[0]).sum();
        let ratio = sums.get("500").and_then(|errors| Some(errors[0]? / all));
        grid.points("", [ratio]).into_iter().collect()
    })
}

pub fn latency_rule(focus: Focus) -> Panel {
    let query =
        format!("histogram_quantile(0.99, sum by (le) (rate({BUCKETS}{{{}}}[5m])))", job(&focus));
    let slots = slots(&focus);
    rule(focus, query, (slots, &["le"]), |scope, slots, grid| quantile_of(scope, slots, 0.99, grid))
}

fn panel(
    mut focus: Focus,
    query: String,
    labels: &'static [&'static str],
    pods: usize,
    expect: impl Fn(&Scope, &Grid) -> Expected + Send + 'static,
) -> Panel {
    let steps = focus.steps();
    let times_ns = focus.steps_to_check(&steps);
    let scope = focus.scope;
    let parameters = [("query", query)].into_iter().chain(steps.parameters()).collect();
    let question =
        api(&scope, "query_range", parameters, Format::Points(labels), Expected::default());
    let records = scrapes(&scope, pods, range_ns(&scope)) * SERIES_PER_POD as u64;
    Panel::at_times(question, times_ns, records, move |time_ns| {
        expect(&scope, &Grid::instant(time_ns, range_ns(&scope)))
    })
}

fn rates_by_code(scope: &Scope, slots: &[usize], grid: &Grid) -> Expected {
    let sums = sum_by(scope, slots, REQUESTS, grid, rate(scope), |series| series.code);
    sums.into_iter().flat_map(|(code, sums)| grid.points(&code, sums)).collect()
}

pub fn requests_by_code(focus: Focus) -> Panel {
    let query = format!("sum by (code) (rate({REQUESTS}{{{}}}{}))", job(&focus), range(&focus));
    let slots = slots(&focus);
    panel(focus, query, &["code"], slots.len(), move |scope, grid| {
        rates_by_code(scope, &slots, grid)
    })
}

pub fn latency_quantile(focus: Focus) -> Panel {
    let quantile = focus.view.pick(&[0.5, 0.9, 0.99]);
    let job = job(&focus);
    let slots = slots(&focus);
    let query = format!(
        "histogram_quantile({quantile}, sum by (le) (rate({BUCKETS}{{{job}}}{})))",
        range(&focus)
    );
    panel(focus, query, &["le"], slots.len(), move |scope, grid| {
        quantile_of(scope, &slots, quantile, grid)
    })
}

/// The rate of a counter, or the peak of a gauge, over a service's pods.
fn total(focus: Focus, name: &'static str) -> Panel {
    let most: OverTime =
        |samples, inside, _| samples[inside].iter().map(|(_, value)| *value).reduce(f64::max);
    let (text, function) = if name.ends_with("_total") {
        ("rate", rate(&focus.scope))
    } else {
        ("max_over_time", most)
    };
    let query = format!("sum({text}({name}{{{}}}{}))", job(&focus), range(&focus));
    let slots = slots(&focus);
    panel(focus, query, &["job"], slots.len(), move |scope, grid| {
        let sums = sum_by(scope, &slots, name, grid, function, |_| "");
        sums.into_values().flat_map(|sums| grid.points("", sums)).collect()
    })
}

pub fn memory(focus: Focus) -> Panel {
    total(focus, MEMORY)
}

pub fn usage(focus: Focus) -> Panel {
    let name = focus.view.pick(&USAGE);
    total(focus, name)
}

/// The rate of failed requests in some slots.
fn errors(scope: &Scope, slots: &[usize], grid: &Grid) -> Vec<Option<f64>> {
    let mut sums = sum_by(scope, slots, REQUESTS, grid, rate(scope), |series| series.code);
    sums.remove("500").unwrap_or_default()
}

pub fn all_errors(focus: Focus) -> Panel {
    let query = format!("sum(rate({REQUESTS}{{code=~\"5..\"}}{}))", range(&focus));
    let pods = focus.scope.world.slot_count();
    panel(focus, query, &["job"], pods, move |scope, grid| {
        grid.points("", errors(scope, &Vec::from_iter(0..pods), grid)).into_iter().collect()
    })
}

/// A table of the present, which is checked as a rule is.
pub fn services_with_errors(focus: Focus) -> Panel {
    let query = format!("sum by (job) (rate({REQUESTS}{{code=~\"5..\"}}[5m])) > 0");
    let slots = Vec::from_iter(0..focus.scope.world.slot_count());
    rule(focus, query, (slots, &["job"]), |scope, _, grid| {
        let services = scope.world.services.iter();
        let all = services
            .flat_map(|service| grid.points(&service.job, errors(scope, &service.slots, grid)));
        all.filter(|(_, rate)| *rate > 0.0).collect()
    })
}

pub fn namespace_cpu(focus: Focus) -> Panel {
    const NAME: &str = "process_cpu_seconds_total";
    let world = focus.scope.world.clone();
    let namespace = world.services[focus.service].namespace.clone();
    let query =
        format!("sum by (job) (rate({NAME}{{namespace=\"{namespace}\"}}{}))", range(&focus));
    let members = world.services.iter().positions(|service| service.namespace == namespace);
    let members = members.collect_vec();
    let pods = members.iter().map(|&service| world.services[service].slots.len()).sum();
    panel(focus, query, &["job"], pods, move |scope, grid| {
        let of_service = |&service: &usize| {
            let service = &world.services[service];
            let sums = sum_by(scope, &service.slots, NAME, grid, rate(scope), |_| "");
            sums.into_values().flat_map(|sums| grid.points(&service.job, sums)).collect_vec()
        };
        members.iter().flat_map(of_service).collect()
    })
}

pub fn cluster_requests(mut focus: Focus) -> Panel {
    let slot = focus.some_slot();
    let world = focus.scope.world.clone();
    let mut pod = Pod::default();
    world.pod(slot, focus.now_ns, &mut pod);
    let query =
        format!("sum by (code) (rate({REQUESTS}{{cluster=\"{}\"}}{}))", pod.cluster, range(&focus));
    let pods = world.slot_count() / world.cluster_count() as usize;
    panel(focus, query, &["code"], pods, move |scope, grid| {
        let is_there = |&other: &usize| world.cluster_of(other) == world.cluster_of(slot);
        rates_by_code(scope, &(0..world.slot_count()).filter(is_there).collect_vec(), grid)
    })
}

/// Names no metric and no service.
pub fn pod_samples(mut focus: Focus) -> Panel {
    let slot = focus.some_slot();
    let mut pod = Pod::default();
    let end_ns = focus.acknowledged_ns();
    let scope = focus.scope;
    scope.world.pod(slot, end_ns, &mut pod);
    let parameters =
        vec![("query", format!("{{pod=\"{}\"}}[30s]", pod.name)), ("time", seconds(end_ns))];
    let question = api(&scope, "query", parameters, Format::SERIES, Expected::default());
    Panel::new(question, 2000, move |_| {
        let window_ns = end_ns - 30 * SECOND_NS..end_ns;
        // VictoriaMetrics keeps about 12 digits of a value.
        let exact = scope.product != Product::Victoria;
        Expected { exact, ..samples_of_pod(&scope, &pod, &window_ns, |pod| &pod.name) }
    })
}
