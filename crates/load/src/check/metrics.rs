//! PromQL questions. They select by `job` and `instance`, which remote write and OTLP give alike.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;

use super::answer::{Expected, Format, point};
use super::{Question, Scope, left_open, seconds};
use crate::data::{BUCKET_BOUNDS, MILLISECOND_NS, Pod, SECOND_NS, SERIES_PER_POD, Scrape, Series};
use crate::send::Part;
use crate::target::Product;

pub(super) const BUCKETS: &str = "http_request_duration_seconds_bucket";
pub(super) const REQUESTS: &str = "http_requests_total";
const QUANTILE: f64 = 0.9;
const LAST_DIGITS: f64 = 1e-13;
/// A counting query reads at most about this many samples, well within every product's default limit.
const SAMPLES_PER_COUNT: usize = 20_000_000;
/// One of the audit's counts covers at most this many series, unless one service has more even in one bucket of a histogram.
const SERIES_PER_COUNT: usize = 280_000;
/// Treering streams a count, so only its time limit bounds the samples.
const SAMPLES_PER_WHOLE_COUNT: usize = 1_000_000_000;

/// A function of one series over a window: it gets the series' samples, as milliseconds and values, and those of them in it.
pub(super) type OverTime = fn(&[(i64, f64)], Range<usize>, Range<i64>) -> Option<f64>;

/// The steps of a range query, each of which looks back over `range_ns`.
pub(super) struct Grid {
    times_ns: Vec<i64>,
    step_ns: i64,
    range_ns: i64,
}

impl Grid {
    /// Ends at the window's end. Every range holds at least five scrapes.
    fn new(scope: &Scope, window_ns: Range<i64>, steps: i64) -> Self {
        let whole_seconds = |length_ns: i64| (length_ns + SECOND_NS - 1) / SECOND_NS * SECOND_NS;
        let interval_ns = scope.world.spec.scrape_interval_ns;
        let step_ns = whole_seconds(interval_ns.max((window_ns.end - window_ns.start) / steps));
        let steps = (0..=(window_ns.end - window_ns.start) / step_ns).rev();
        let times_ns = steps.map(|step| window_ns.end - step * step_ns).collect();
        Self { times_ns, step_ns, range_ns: step_ns.max(whole_seconds(5 * interval_ns)) }
    }

    pub(super) fn instant(time_ns: i64, range_ns: i64) -> Self {
        Self { times_ns: vec![time_ns], step_ns: SECOND_NS, range_ns }
    }

    /// The newest 120 scrapes, less a few seconds so that no two queries are the same.
    fn recent(scope: &mut Scope) -> Self {
        let window_ns = scope.last(120 * scope.world.spec.scrape_interval_ns);
        let earlier_ns =
            scope.random.below(((window_ns.end - window_ns.start) / SECOND_NS / 10) as u64) as i64
                * SECOND_NS;
        Self::new(scope, window_ns.start..window_ns.end - earlier_ns, 60)
    }

    fn question(
        &self,
        scope: &Scope,
        query: String,
        labels: &'static [&'static str],
        expected: Expected,
    ) -> Question {
        let start = seconds(self.times_ns[0]);
        let end = seconds(self.times_ns[self.times_ns.len() - 1]);
        let parameters =
            vec![("query", query), ("start", start), ("end", end), ("step", seconds(self.step_ns))];
        api(scope, "query_range", parameters, Format::Points(labels), expected)
    }

    pub(super) fn points(
        &self,
        label: &str,
        values: impl IntoIterator<Item = Option<f64>>,
    ) -> Vec<(String, f64)> {
        let steps = self.times_ns.iter().zip(values);
        steps
            .filter_map(|(time_ns, value)| Some((point([label], time_ns / MILLISECOND_NS), value?)))
            .collect()
    }
}

pub(super) fn api(
    scope: &Scope,
    call: &str,
    mut parameters: Vec<(&'static str, String)>,
    format: Format,
    expected: Expected,
) -> Question {
    if scope.product == Product::Victoria {
        // Otherwise it moves the steps to suit its result cache.
        parameters.push(("nocache", "1".to_owned()));
    }
    let prefix = if scope.product == Product::Grafana { "/prometheus" } else { "" };
    Question::new(format!("{prefix}/api/v1/{call}"), parameters, format, expected)
}

pub(super) fn jobs(scope: &Scope, services: &Range<usize>) -> String {
    let operator = if services.len() == 1 { "=" } else { "=~" };
    format!(
        "job{operator}\"{}\"",
        scope.world.services[services.clone()].iter().map(|service| &service.job).join("|")
    )
}

fn slots_of(scope: &Scope, services: &Range<usize>) -> Vec<usize> {
    scope.world.services[services.clone()]
        .iter()
        .flat_map(|service| &service.slots)
        .copied()
        .collect()
}

fn indexes_of(scope: &Scope, name: &str) -> Vec<usize> {
    (0..SERIES_PER_POD).filter(|&index| scope.world.series(0, index).name == name).collect()
}

/// A slot's scrapes in a window, pod by pod.
fn pods(scope: &Scope, slot: usize, window_ns: Range<i64>) -> Vec<Vec<Scrape>> {
    let scrapes = scope.world.scrapes(slot, &scope.sent(window_ns)).map(|number| {
        let mut scrape = Scrape::default();
        scope.world.scrape(slot, number, &mut scrape);
        scrape
    });
    scrapes
        .chunk_by(|scrape| scrape.pod.life_ns.start)
        .into_iter()
        .map(|(_, scrapes)| scrapes.collect())
        .collect()
}

/// `sum by (label) (function(name[range]))` of some slots, at each step.
pub(super) fn sum_by(
    scope: &Scope,
    slots: &[usize],
    name: &str,
    grid: &Grid,
    function: OverTime,
    label: for<'a> fn(Series<'a>) -> &'a str,
) -> BTreeMap<String, Vec<Option<f64>>> {
    let indexes = indexes_of(scope, name);
    let window_ns =
        grid.times_ns[0] - 2 * grid.range_ns..grid.times_ns[grid.times_ns.len() - 1] + 1;
    let add =
        |sums: &mut BTreeMap<String, Vec<Option<f64>>>, label: &str, values: Vec<Option<f64>>| {
            let sums = sums.entry(label.to_owned()).or_insert_with(|| vec![None; values.len()]);
            sums.iter_mut()
                .zip(values)
                .for_each(|(sum, value)| *sum = sum.iter().copied().chain(value).sum1());
        };
    let of_slots = slots.par_iter().fold(BTreeMap::new, |mut sums, &slot| {
        for (scrapes, &index) in
            pods(scope, slot, window_ns.clone()).iter().cartesian_product(&indexes)
        {
            let samples =
                scrapes.iter().map(|scrape| (scrape.time_ms, scrape.values[index])).collect_vec();
            let values = grid.times_ns.iter().map(|time_ns| {
                let window_ms =
                    (time_ns - grid.range_ns) / MILLISECOND_NS..time_ns / MILLISECOND_NS;
                let up_to = |edge_ms| samples.partition_point(|&(time_ms, _)| time_ms <= edge_ms);
                function(&samples, up_to(window_ms.start)..up_to(window_ms.end), window_ms)
            });
            add(
                &mut sums,
                label(scope.world.series(scrapes[0].pod.service, index)),
                values.collect(),
            );
        }
        sums
    });
    of_slots.reduce(BTreeMap::new, |mut sums, more| {
        more.into_iter().for_each(|(label, values)| add(&mut sums, &label, values));
        sums
    })
}

/// Prometheus extends the increase towards the window's edges, but not past the series' ends or below zero.
fn prometheus_rate(
    samples: &[(i64, f64)],
    inside: Range<usize>,
    window_ms: Range<i64>,
) -> Option<f64> {
    let [(first_ms, first), .., (last_ms, last)] = samples[inside.clone()] else { return None };
    let sampled_ms = (last_ms - first_ms) as f64;
    let interval_ms = sampled_ms / (inside.len() - 1) as f64;
    let extension = |gap_ms: i64| {
        // In seconds, as Prometheus compares them, since a tie can round the other way in milliseconds.
        let limit_s = sampled_ms / 1000.0 / (inside.len() - 1) as f64 * 1.1;
        if gap_ms as f64 / 1000.0 >= limit_s { interval_ms / 2.0 } else { gap_ms as f64 }
    };
    let to_zero_ms = if last > first { sampled_ms * first / (last - first) } else { f64::INFINITY };
    let covered_ms = sampled_ms
        + extension(first_ms - window_ms.start).min(to_zero_ms)
        + extension(window_ms.end - last_ms);
    Some(
        (last - first) * covered_ms / sampled_ms / (window_ms.end - window_ms.start) as f64
            * 1000.0,
    )
}

/// VictoriaMetrics takes the slope from the last sample before the window, and does not extrapolate.
fn victoria_rate(
    samples: &[(i64, f64)],
    inside: Range<usize>,
    _window_ms: Range<i64>,
) -> Option<f64> {
    let [(first_ms, first), .., (last_ms, last)] =
        samples[inside.start.saturating_sub(1)..inside.end]
    else {
        return None;
    };
    Some((last - first) / (last_ms - first_ms) as f64 * 1000.0)
}

pub(super) fn rate(scope: &Scope) -> OverTime {
    if scope.product == Product::Victoria { victoria_rate } else { prometheus_rate }
}

/// The services, from a random one towards the busiest, that have about this many series of a metric.
fn services_with(scope: &mut Scope, name: &str, series: usize) -> Range<usize> {
    let services = &scope.world.services;
    let pods = series.div_ceil(indexes_of(scope, name).len());
    let candidates = (0..services.len()).map(|first| {
        let mut end = first;
        let mut total = 0;
        while end < services.len().min(first + 100) && total < pods {
            total += services[end].slots.len();
            end += 1;
        }
        (total.abs_diff(pods), first..end)
    });
    let closest = candidates.k_smallest_by_key(3, |(miss, _)| *miss).collect_vec();
    closest[scope.random.below(closest.len() as u64) as usize].1.clone()
}

fn rates(scope: &Scope, services: Range<usize>, name: &str, grid: &Grid) -> Question {
    let query = format!(
        "sum by (code) (rate({name}{{{}}}[{}s]))",
        jobs(scope, &services),
        seconds(grid.range_ns)
    );
    let sums =
        sum_by(scope, &slots_of(scope, &services), name, grid, rate(scope), |series| series.code);
    grid.question(
        scope,
        query,
        &["code"],
        sums.into_iter().flat_map(|(code, sums)| grid.points(&code, sums)).collect(),
    )
}

pub fn sum_of_rates(scope: &mut Scope, series: usize) -> Question {
    let services = services_with(scope, BUCKETS, series);
    let grid = Grid::recent(scope);
    rates(scope, services, BUCKETS, &grid)
}

pub(super) fn quantile_of(scope: &Scope, slots: &[usize], quantile: f64, grid: &Grid) -> Expected {
    let sums = sum_by(scope, slots, BUCKETS, grid, rate(scope), |series| series.le);
    let at_step = |step: usize, rounding: f64| {
        let buckets = BUCKET_BOUNDS
            .iter()
            .map(|bound| Some((bound.parse::<f64>().ok()?, sums.get(*bound)?[step]?)));
        let mut buckets: Vec<_> =
            [Some((0.0, 0.0))].into_iter().chain(buckets).collect::<Option<_>>()?;
        // Extrapolation can leave a bucket below the one before it.
        (1..buckets.len())
            .for_each(|index| buckets[index].1 = buckets[index].1.max(buckets[index - 1].1));
        let rank = quantile * buckets[buckets.len() - 1].1;
        let (&(low, below), &(high, up_to)) =
            buckets.iter().tuple_windows().find(|(_, (_, up_to))| *up_to >= rank * rounding)?;
        Some(if high.is_finite() {
            low + (high - low) * (rank - below) / (up_to - below)
        } else {
            low
        })
    };
    // Where the rank equals a bucket's count and the next bucket is empty, the order of a sum decides
    // on which side of that bucket the answer falls.
    let points =
        |rounding| grid.points("", (0..grid.times_ns.len()).map(|step| at_step(step, rounding)));
    let equally_right = points(1.0 + LAST_DIGITS).into_iter().collect();
    Expected { equally_right, ..points(1.0 - LAST_DIGITS).into_iter().collect() }
}

pub fn wide_quantile(scope: &mut Scope) -> Question {
    let services = services_with(scope, BUCKETS, 10_000);
    let grid = Grid::recent(scope);
    let jobs = jobs(scope, &services);
    let range = seconds(grid.range_ns);
    let query = format!(
        "histogram_quantile({QUANTILE}, sum by (le) (rate({BUCKETS}{{{jobs}}}[{range}s])))"
    );
    let expected = quantile_of(scope, &slots_of(scope, &services), QUANTILE, &grid);
    grid.question(scope, query, &["le"], expected)
}

/// Covers the whole window, and depends on every sample in it.
pub fn one_metric(scope: &mut Scope) -> Question {
    const NAME: &str = "go_goroutines";
    let service = scope.ordinary_service();
    let grid = Grid::new(scope, scope.window_ns.clone(), 200);
    let services = service..service + 1;
    let query = format!(
        "sum(sum_over_time({NAME}{{{}}}[{}s]))",
        jobs(scope, &services),
        seconds(grid.range_ns)
    );
    let sum: OverTime = |samples, inside, _| samples[inside].iter().map(|(_, value)| *value).sum1();
    let sums = sum_by(scope, &slots_of(scope, &services), NAME, &grid, sum, |_| "");
    grid.question(
        scope,
        query,
        &["job"],
        sums.into_values().flat_map(|sums| grid.points("", sums)).collect(),
    )
}

fn whole_window(scope: &Scope, selector: String) -> Vec<(&'static str, String)> {
    vec![
        ("match[]", selector),
        ("start", seconds(scope.window_ns.start)),
        ("end", seconds(scope.window_ns.end)),
    ]
}

pub fn label_values(scope: &mut Scope) -> Question {
    let scraped = |slot: &usize| !scope.world.scrapes(*slot, &scope.window_ns).is_empty();
    let services = scope.world.services.iter().filter(|service| service.slots.iter().any(scraped));
    let expected = services.map(|service| service.job.clone()).collect();
    api(scope, "label/job/values", whole_window(scope, "up".to_owned()), Format::Strings, expected)
}

pub fn series(scope: &mut Scope) -> Question {
    let service = scope.ordinary_service();
    let pods = scope.world.services[service]
        .slots
        .iter()
        .flat_map(|&slot| pods(scope, slot, scope.window_ns.clone()));
    let expected = pods.map(|scrapes| scrapes[0].pod.instance.clone()).collect();
    let selector = format!("up{{{}}}", jobs(scope, &(service..service + 1)));
    api(scope, "series", whole_window(scope, selector), Format::LabelSets("instance"), expected)
}

/// Every raw sample of one pod, over up to 50 scrapes.
pub fn one_pod(scope: &mut Scope) -> Question {
    let slices = scope.slices(50 * scope.world.spec.scrape_interval_ns).collect_vec();
    let mut draw = || {
        let slot = scope.random.below(scope.world.slot_count() as u64) as usize;
        let window_ns = &slices[scope.random.below(slices.len() as u64) as usize];
        Some((pods(scope, slot, left_open(window_ns)).pop()?.pop()?.pod, window_ns))
    };
    // A surge's pods have no samples at first, and a tiny run may have none at all.
    let (pod, window_ns) = (0..1000).find_map(|_| draw()).unwrap_or((Pod::default(), &slices[0]));
    let samples = samples_of_pod(scope, &pod, window_ns, |pod| &pod.instance);
    // VictoriaMetrics keeps about 12 digits of a value.
    let expected = Expected { exact: scope.product != Product::Victoria, ..samples };
    let jobs = jobs(scope, &(pod.service..pod.service + 1));
    let range = seconds(window_ns.end - window_ns.start);
    let query =
        format!("{{{jobs},instance=\"{}\",__name__!=\"target_info\"}}[{range}s]", pod.instance);
    api(
        scope,
        "query",
        vec![("query", query), ("time", seconds(window_ns.end))],
        Format::SERIES,
        expected,
    )
}

/// The raw samples in a window of the pods that have the same `label` as this one.
pub(super) fn samples_of_pod(
    scope: &Scope,
    pod: &Pod,
    window_ns: &Range<i64>,
    label: fn(&Pod) -> &String,
) -> Expected {
    let due_ns = window_ns.start - scope.world.spec.scrape_interval_ns..window_ns.end + 1;
    let slots =
        scope.world.namesakes(pod, &due_ns, label).into_iter().map(|namesake| namesake.0).dedup();
    let scrapes = slots.flat_map(|slot| pods(scope, slot, left_open(window_ns)));
    let scrapes = scrapes.flatten().filter(|scrape| label(&scrape.pod) == label(pod));
    let samples = scrapes.cartesian_product(0..SERIES_PER_POD).map(|(scrape, index)| {
        let Series { name, code, le, method, operation, route, .. } =
            scope.world.series(pod.service, index);
        (point([name, code, le, method, operation, route], scrape.time_ms), scrape.values[index])
    });
    samples.collect()
}

/// The series that one counting query covers.
struct Counted {
    services: Range<usize>,
    /// Which of each pod's series.
    indexes: Vec<usize>,
    /// Set where a service has too many series to count all buckets at once.
    le: Option<&'static str>,
    slice_ns: Range<i64>,
}

/// Counts each metric apart, because `count_over_time` drops the name and would find the rest ambiguous.
pub fn count_all(scope: &Scope, part: Part) -> Vec<Question> {
    let world = &scope.world;
    let metrics = (0..SERIES_PER_POD).into_group_map_by(|&index| world.series(0, index).name);
    // The largest come first, so that none of them runs alone at the end.
    let metrics =
        metrics.into_values().sorted_by_key(|indexes| (Reverse(indexes.len()), indexes[0]));
    if scope.product != Product::Treering {
        let counts = metrics.flat_map(|indexes| in_pieces(scope, &indexes));
        return count_each(scope, part.share(counts).collect());
    }
    // Treering stores a name's series together, so each piece of a metric would read all of its blocks again.
    let wholes = metrics.flat_map(|indexes| {
        let scrapes = (SAMPLES_PER_WHOLE_COUNT / (world.slot_count() * indexes.len())) as i64;
        let slices = scope.slices(scrapes.saturating_mul(world.spec.scrape_interval_ns));
        slices.map(move |slice_ns| (indexes.clone(), slice_ns))
    });
    let ask = |(indexes, slice_ns): (Vec<usize>, Range<i64>)| {
        let whole = Counted { services: 0..world.services.len(), indexes, le: None, slice_ns };
        let pieces = Some(smaller(scope, &whole)).filter(|pieces| pieces.len() > 1);
        Question { pieces: count_each(scope, pieces.unwrap_or_default()), ..count(scope, whole) }
    };
    part.share(wholes).collect_vec().into_par_iter().map(ask).collect()
}

/// Pieces for a node with little memory. Each reads the name's blocks again, so a histogram is cut only by bucket.
fn smaller(scope: &Scope, Counted { services, indexes, slice_ns, .. }: &Counted) -> Vec<Counted> {
    let bucket = |&index: &usize| {
        BUCKET_BOUNDS.into_iter().find(|bound| *bound == scope.world.series(0, index).le)
    };
    if bucket(&indexes[0]).is_none() {
        let window_ns = slice_ns.start + SECOND_NS..slice_ns.end;
        return in_pieces(&Scope { window_ns, ..scope.clone() }, indexes);
    }
    let buckets = indexes.iter().copied().into_group_map_by(bucket).into_iter();
    let piece = |(le, indexes)| Counted {
        services: services.clone(),
        indexes,
        le,
        slice_ns: slice_ns.clone(),
    };
    buckets.map(piece).collect()
}

/// Cuts one metric by services, bucket and time, to fit every product's default limits.
fn in_pieces(scope: &Scope, indexes: &[usize]) -> Vec<Counted> {
    let world = &scope.world;
    let mut counts = Vec::new();
    let everyone = 0..world.services.len();
    let has_one_name =
        everyone.clone().map(|service| world.series(service, indexes[0]).name).all_equal();
    let groups = match has_one_name && world.slot_count() * indexes.len() <= SERIES_PER_COUNT {
        true => vec![everyone],
        false => scope.service_groups(SERIES_PER_COUNT / indexes.len()),
    };
    for services in groups {
        let pods: usize =
            world.services[services.clone()].iter().map(|service| service.slots.len()).sum();
        let by_bucket = pods * indexes.len() > SERIES_PER_COUNT;
        let bucket = |&index: &usize| {
            BUCKET_BOUNDS.into_iter().find(|bound| by_bucket && *bound == world.series(0, index).le)
        };
        for (le, indexes) in indexes.iter().copied().into_group_map_by(bucket).into_iter().sorted()
        {
            let scrapes = (SAMPLES_PER_COUNT / (pods * indexes.len())) as i64;
            let slices = scope.slices(scrapes.saturating_mul(world.spec.scrape_interval_ns));
            counts.extend(slices.map(|slice_ns| Counted {
                services: services.clone(),
                indexes: indexes.clone(),
                le,
                slice_ns,
            }));
        }
    }
    counts
}

fn count_each(scope: &Scope, counts: Vec<Counted>) -> Vec<Question> {
    counts.into_par_iter().map(|counted| count(scope, counted)).collect()
}

fn count(scope: &Scope, Counted { services, indexes, le, slice_ns }: Counted) -> Question {
    let world = &scope.world;
    let covered_ns = scope.sent(left_open(&slice_ns));
    let counts = world.services[services.clone()].iter().map(|service| {
        let scrapes =
            service.slots.iter().flat_map(|&slot| world.scrapes(slot, &covered_ns).try_len());
        let samples = scrapes.sum::<usize>() * indexes.len();
        (point([&*service.job], slice_ns.end / MILLISECOND_NS), samples as f64)
    });
    let expected = counts.filter(|(_, count)| *count > 0.0).collect();
    let names = services
        .clone()
        .map(|service| world.series(service, indexes[0]).name)
        .unique()
        .collect_vec();
    let matchers = [
        Some(format!(
            "__name__{}\"{}\"",
            if names.len() == 1 { "=" } else { "=~" },
            names.join("|")
        )),
        (services.len() < world.services.len()).then(|| jobs(scope, &services)),
        le.map(|bound| format!("le=\"{bound}\"")),
    ];
    let matchers = matchers.iter().flatten().join(",");
    let range = seconds(slice_ns.end - slice_ns.start);
    let query = format!("sum by (job) (count_over_time({{{matchers}}}[{range}s]))");
    let parameters = vec![("query", query), ("time", seconds(slice_ns.end))];
    api(scope, "query", parameters, Format::Points(&["job"]), expected).counting()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::{Random, Spec, World};
    use crate::send::Protocol;

    /// The gap before the first sample is 1.1 intervals exactly. The value is Prometheus's own.
    #[test]
    fn a_gap_at_the_limit_of_extrapolation_rounds_as_in_prometheus() {
        let samples = [(2589, 1000.0), (8559, 1010.0), (14_559, 1020.0), (20_559, 1030.0)];
        let rate = prometheus_rate(&samples, 0..4, -4000..26_000).unwrap();
        assert!((rate - 1.469_449_081_803_005).abs() < 1e-12, "{rate}");
    }

    #[test]
    fn whole_counts_their_pieces_and_a_peers_counts_each_cover_every_sample() {
        let window_ns = 1_800_000_000 * SECOND_NS..1_800_020_000 * SECOND_NS;
        let world = std::sync::Arc::new(World::new(Spec::larkspur(0.05, window_ns.start)));
        let scrapes = (0..world.slot_count()).map(|slot| world.scrapes(slot, &window_ns).end);
        let samples = scrapes.sum::<u64>() * SERIES_PER_POD as u64;
        let of = |product| {
            let scope = Scope {
                world: world.clone(),
                product,
                protocol: Protocol::RemoteWrite1,
                window_ns: window_ns.clone(),
                data_end_ns: window_ns.end,
                random: Random::new(1),
            };
            (1..=2).flat_map(|number| count_all(&scope, Part { number, of: 2 })).collect_vec()
        };
        let total = |questions: &[Question]| questions.iter().map(|one| one.counts).sum::<u64>();
        let wholes = of(Product::Treering);
        let peers = of(Product::Grafana);
        assert_eq!((total(&wholes), total(&peers)), (samples, samples));
        // There are 71 metrics, and the request buckets need two slices.
        assert_eq!(wholes.len(), 72);
        assert_eq!(wholes[0].pieces.len(), BUCKET_BOUNDS.len());
        for whole in wholes.iter().filter(|whole| !whole.pieces.is_empty()) {
            assert_eq!(total(&whole.pieces), whole.counts);
        }
    }
}
