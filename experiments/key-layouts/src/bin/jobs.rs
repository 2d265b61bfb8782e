//! Compares keys that have the job in them, on ranges of equal width: how uneven the load is, and how
//! many nodes a query or a request meets. Each figure is the mean over several choices of hashes.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use treering_load::data::{Company, Random, SECOND_NS, SERIES_PER_POD, Spec, Surge};

const SEEDS: u64 = 6;
const RANGES: usize = 48;
const BUCKETS: &str = "http_request_duration_seconds_bucket";
const REQUESTS: &str = "http_requests_total";
const GAUGE: &str = "process_resident_memory_bytes";
/// A task's fixed cost, in series read.
const TASK_SERIES: f64 = 500.0;

#[derive(Clone, Copy, Debug)]
enum Layout {
    /// Salt, so many bits of job class for buckets, for counters and for the rest, then the name.
    Classes([u32; 3]),
    /// Salt, job, name.
    JobFirst,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Jobs {
    ByService,
    One,
    /// The class is then drawn from the target.
    None,
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Layout {
    fn class_bits(self, name: &str) -> u32 {
        let Self::Classes([buckets, counters, rest]) = self else { return 8 };
        match name.rsplit('_').next() {
            Some("bucket") => buckets,
            Some("total" | "count" | "sum") => counters,
            _ => rest,
        }
    }

    fn range(self, (name_hash, bits): (u64, u32), job: u64, salt: u64) -> usize {
        let place = match self {
            Self::Classes(_) => name_hash ^ job & !(u64::MAX >> bits),
            Self::JobFirst => job,
        };
        ((u128::from(salt << 62 | place >> 2) * RANGES as u128) >> 64) as usize
    }
}

fn peak(loads: &[f64]) -> f64 {
    loads.iter().copied().fold(0.0, f64::max) * loads.len() as f64 / loads.iter().sum::<f64>()
}

/// Deals the ranges to 12 writers, heaviest first.
fn dealt(loads: &[f64]) -> f64 {
    let mut sorted = loads.to_vec();
    sorted.sort_by(|a, b| b.total_cmp(a));
    let mut nodes = [0.0f64; 12];
    for load in sorted {
        *nodes.iter_mut().min_by(|a, b| a.total_cmp(b)).unwrap() += load;
    }
    peak(&nodes)
}

fn measure(company: &Company, layout: Layout, jobs: Jobs, seed: u64) -> [f64; 9] {
    let job_of = |tenant: usize, service: usize, slot: usize| match jobs {
        Jobs::ByService => hash((seed, tenant, service)),
        Jobs::One => hash((seed, tenant)),
        Jobs::None => hash((seed, slot % 64)),
    };
    let named = |tenant: usize, name: &str| (hash((seed, tenant, name)), layout.class_bits(name));
    let salt_of = |slot: usize| hash((seed, slot)) & 3;
    let mut samples = [0.0; RANGES];
    let mut lines = [0.0; RANGES];
    let mut pod_parts = Vec::new();
    for (tenant, world) in company.tenants.iter().enumerate() {
        for (number, service) in world.services.iter().enumerate() {
            let mut names = BTreeMap::<_, f64>::new();
            for index in 0..SERIES_PER_POD {
                *names.entry(world.series(number, index).name).or_default() += 1.0;
            }
            let names = Vec::from_iter(names.iter().map(|(name, n)| (named(tenant, name), *n)));
            let stream = (hash((seed, tenant, &service.name)), 0);
            for &slot in &service.slots {
                let job = job_of(tenant, number, slot);
                let salt = salt_of(slot);
                for &(name, series) in &names {
                    samples[layout.range(name, job, salt)] += series;
                }
                if slot % 100 == 0 {
                    let ranges = names.iter().map(|&(name, _)| layout.range(name, job, salt));
                    pod_parts.push(BTreeSet::from_iter(ranges).len() as f64);
                }
                let minute = 1000 * SECOND_NS..1060 * SECOND_NS;
                lines[Layout::Classes([0; 3]).range(stream, 0, salt)] +=
                    world.lines(slot).within(&minute).count() as f64;
            }
        }
    }

    // The incident's PromQL that names a metric: its share, and whether it names a job.
    let mix = [
        (29, REQUESTS, 24.0, true),
        (24, BUCKETS, 72.0, true),
        (6, GAUGE, 1.0, true),
        (3, "container_cpu_usage_seconds_total", 1.0, false),
        (4, REQUESTS, 24.0, false),
    ];
    let mix = Vec::from_iter(mix.iter().flat_map(|kind| std::iter::repeat_n(kind, kind.0)));
    let mut random = Random::new(seed);
    let mut queries = [0.0; RANGES];
    let mut tasks = 0;
    let all_of = |name| {
        let places = (0..1024u64).map(|place| layout.range(name, place << 56, place >> 8));
        BTreeSet::from_iter(places)
    };
    for _ in 0..3000 {
        let &(_, name, series, names_job) = random.pick(&mix);
        let (world, service) = if random.chance(1.0 / 3.0) {
            (company.largest(), random.pick(&company.largest().failing))
        } else {
            company.service(random.below(company.service_count() as u64) as usize)
        };
        let tenant = company.tenants.iter().position(|t| std::ptr::eq(&**t, &**world)).unwrap();
        let name = named(tenant, name);
        let of_job = (0..4).map(|salt| layout.range(name, job_of(tenant, service, 0), salt));
        let is_pruned = names_job && jobs != Jobs::None;
        let ranges = if is_pruned { BTreeSet::from_iter(of_job) } else { all_of(name) };
        // Kept sums make a large query cost about the root of its series.
        let read = (world.services[service].slots.len() as f64 * series).sqrt() * 20.0;
        for &range in &ranges {
            queries[range] += TASK_SERIES + read / ranges.len() as f64;
        }
        tasks += ranges.len();
    }
    // Samples, lines and spans each take about a third of the writes' CPU, and spans are even.
    let share = |loads: &[f64], range: usize| loads[range] / loads.iter().sum::<f64>();
    let all = (0..RANGES).map(|at| share(&samples, at) + share(&lines, at) + 1.0 / RANGES as f64);
    let all = Vec::from_iter(all);
    [
        peak(&samples),
        dealt(&samples),
        peak(&lines),
        peak(&all),
        peak(&queries),
        queries.iter().copied().fold(0.0, f64::max) / 3000.0,
        tasks as f64 / 3000.0,
        all_of(named(0, "up")).len() as f64,
        pod_parts.iter().sum::<f64>() / pod_parts.len() as f64,
    ]
}

fn main() {
    let surge = Some(Surge { ramp_ns: 0..SECOND_NS, factor: 3, bursts: None, fall_ns: None });
    let plain = Company::single(Spec { surge: surge.clone(), ..Spec::larkspur(1.0, 0) });
    let wide = Company::with_tenants(Spec { surge, ..Spec::wide(0.2, 0) }, 1000, "t");
    let workloads = [
        ("Larkspur's peak", &plain, Jobs::ByService),
        ("1,000 tenants", &wide, Jobs::ByService),
        ("one huge job", &plain, Jobs::One),
        ("no job label", &plain, Jobs::None),
    ];
    let classes = [[0, 0, 0], [2, 2, 2], [4, 4, 4], [4, 2, 0], [4, 3, 0], [4, 4, 0], [6, 4, 0]];
    println!("busiest over mean: samples (48, 12), lines, all writes, queries;");
    println!("busiest node's query cost; tasks a query; tasks of `up == 0`; parts of one pod");
    for (title, company, jobs) in workloads {
        println!("{title}");
        for layout in classes.map(Layout::Classes).into_iter().chain([Layout::JobFirst]) {
            let runs = Vec::from_iter((0..SEEDS).map(|seed| measure(company, layout, jobs, seed)));
            let mean = |at: usize| runs.iter().map(|run| run[at]).sum::<f64>() / SEEDS as f64;
            let figures = String::from_iter((0..9).map(|at| format!("{:8.2}", mean(at))));
            println!("  {:20}{figures}", format!("{layout:?}"));
        }
    }
}
