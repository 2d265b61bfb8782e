//! Routes Larkspur's series, streams and spans under each layout of keys, and prints how many
//! databases of one epoch a query visits, and how far the busiest range is above the mean.

use std::collections::BTreeSet;

use treering_load::data::{Random, SECOND_NS, SERIES_PER_POD, Spec, World};
use xxhash_rust::xxh3::xxh3_64;

/// What a record weighs when boundaries are drawn: about its bytes on the way to its writer.
const SAMPLE_BYTES: f64 = 16.0;
const LINE_BYTES: f64 = 250.0;
const SPAN_BYTES: f64 = 400.0;
/// What 12 gateways hold between them.
const SAMPLED_KEYS: usize = 12 * 8192;
/// In a storm, one name adds this share of the whole cluster's load, after the cut.
const STORM_SHARE: f64 = 0.2;
const SPREAD_MASK: u64 = u32::MAX as u64;

#[derive(Clone, Copy, Debug)]
enum Layout {
    /// A hash of all labels. Its summaries are taken to be perfect.
    Plain,
    /// This many bits of the labels' hash, then the name's, then 32 more of the labels'.
    Salted(u32),
}

/// A series or a stream.
#[derive(Clone, Copy)]
struct Source {
    name: u64,
    labels: u64,
    bytes_per_second: f64,
}

impl Layout {
    fn key(self, name: u64, labels: u64) -> u64 {
        let Self::Salted(bits) = self else { return labels };
        let spread_bits = !(u64::MAX >> bits) | SPREAD_MASK;
        labels & spread_bits | name & !spread_bits
    }

    /// The ranges that a query reads: by its name's intervals, or else those that hold a match.
    fn visited(self, firsts: &[u64], matches: &[Source]) -> usize {
        let ranges: BTreeSet<_> = match self {
            Self::Plain => matches.iter().map(|source| range_of(firsts, source.labels)).collect(),
            Self::Salted(bits) => (0..1u64 << bits)
                .map(|salt| self.key(matches[0].name, salt.unbounded_shl(64 - bits)))
                .flat_map(|first| range_of(firsts, first)..=range_of(firsts, first | SPREAD_MASK))
                .collect(),
        };
        ranges.len()
    }
}

fn range_of(firsts: &[u64], key: u64) -> usize {
    firsts.partition_point(|&first| first <= key) - 1
}

fn hash(numbers: [usize; 2]) -> u64 {
    xxh3_64(numbers.map(usize::to_le_bytes).as_flattened())
}

fn streams(world: &World, service: usize) -> Vec<Source> {
    let (sender, minute_ns) = (&world.services[service], 0..60 * SECOND_NS);
    let stream = |&slot: &usize| Source {
        name: xxh3_64(sender.name.as_bytes()),
        labels: hash([slot, SERIES_PER_POD]),
        bytes_per_second: world.lines(slot).within(&minute_ns).count() as f64 / 60.0 * LINE_BYTES,
    };
    sender.slots.iter().map(stream).collect()
}

fn series(world: &World, service: usize) -> Vec<Source> {
    let bytes_per_second = SAMPLE_BYTES * SECOND_NS as f64 / world.spec.scrape_interval_ns as f64;
    let of_index = |index| {
        let name = xxh3_64(world.series(service, index).name.as_bytes());
        let one =
            move |&slot: &usize| Source { name, labels: hash([slot, index]), bytes_per_second };
        world.services[service].slots.iter().map(one)
    };
    (0..SERIES_PER_POD).flat_map(of_index).collect()
}

struct Traffic {
    sources: Vec<Source>,
    /// The running total of the sources' bytes.
    totals: Vec<f64>,
    /// Spans are spread evenly under every layout.
    span_bytes: f64,
}

impl Traffic {
    fn total(&self) -> f64 {
        self.totals[self.totals.len() - 1] + self.span_bytes
    }

    /// Quantiles of a sample, as the coordinator draws them.
    fn boundaries(&self, layout: Layout, ranges: usize) -> Vec<u64> {
        let mut random = Random::new(1);
        let mut draw = || {
            let at = random.bits() as f64 / u64::MAX as f64 * self.total();
            let source = self.sources.get(self.totals.partition_point(|&total| total < at));
            source.map_or_else(|| random.bits(), |source| layout.key(source.name, source.labels))
        };
        let mut keys: Vec<_> = (0..SAMPLED_KEYS).map(|_| draw()).collect();
        keys.sort_unstable();
        keys[0] = 0;
        (0..ranges).map(|range| keys[range * keys.len() / ranges]).collect()
    }

    fn loads(&self, layout: Layout, firsts: &[u64]) -> Vec<f64> {
        let ends = firsts[1..].iter().chain(&[u64::MAX]);
        let share = |(first, end): (&u64, &u64)| (end - first) as f64 / u64::MAX as f64;
        let mut loads: Vec<_> =
            firsts.iter().zip(ends).map(|r| share(r) * self.span_bytes).collect();
        add(&mut loads, layout, firsts, &self.sources, 1.0);
        loads
    }
}

fn add(loads: &mut [f64], layout: Layout, firsts: &[u64], sources: &[Source], factor: f64) {
    for source in sources {
        let range = range_of(firsts, layout.key(source.name, source.labels));
        loads[range] += source.bytes_per_second * factor;
    }
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    1.0 / values.len() as f64 * values.sum::<f64>()
}

fn busiest(loads: &[f64]) -> f64 {
    loads.iter().copied().fold(0.0, f64::max) / mean(loads.iter().copied())
}

fn main() {
    let world = World::new(Spec::larkspur(1.0, 0));
    let services = 0..world.services.len();
    let sources: Vec<_> =
        services.clone().flat_map(|s| [series(&world, s), streams(&world, s)].concat()).collect();
    let totals = sources.iter().scan(0.0, |total, source| {
        *total += source.bytes_per_second;
        Some(*total)
    });
    let (totals, span_bytes) = (totals.collect(), world.spec.spans_per_second * SPAN_BYTES);
    let traffic = Traffic { sources, totals, span_bytes };

    // Services are asked about, and storm, as often as they have pods.
    let service_of = |slot| services.clone().find(|&s| world.services[s].slots.contains(&slot));
    let asked: Vec<_> = (0..world.slot_count()).step_by(450).filter_map(service_of).collect();
    let asked: Vec<_> = asked.into_iter().map(|service| streams(&world, service)).collect();
    let named = |name: &str| -> Vec<_> {
        let name = xxh3_64(name.as_bytes());
        traffic.sources.iter().copied().filter(|source| source.name == name).collect()
    };
    let (gauge, buckets) = (named("go_goroutines"), named("http_request_duration_seconds_bucket"));

    println!("ranges layout     | visited: service gauge buckets | busiest: equal cut storm");
    for ranges in [12, 48, 480] {
        for layout in [Layout::Plain].into_iter().chain([0, 1, 2, 3, 4].map(Layout::Salted)) {
            let firsts = traffic.boundaries(layout, ranges);
            let equal: Vec<_> = (0..ranges as u64).map(|n| u64::MAX / ranges as u64 * n).collect();
            let loads = traffic.loads(layout, &firsts);
            let storm = |streams: &Vec<Source>| {
                let total: f64 = streams.iter().map(|stream| stream.bytes_per_second).sum();
                let mut loads = loads.clone();
                add(
                    &mut loads,
                    layout,
                    &firsts,
                    streams,
                    STORM_SHARE * traffic.total() / total.max(1.0),
                );
                busiest(&loads)
            };
            println!(
                "{ranges:6} {:10} | {:16.1} {:5} {:7} | {:14.2} {:.2} {:.2}",
                format!("{layout:?}"),
                mean(asked.iter().map(|streams| layout.visited(&firsts, streams) as f64)),
                layout.visited(&firsts, &gauge),
                layout.visited(&firsts, &buckets),
                busiest(&traffic.loads(layout, &equal)),
                busiest(&loads),
                mean(asked.iter().map(storm)),
            );
        }
    }
}
