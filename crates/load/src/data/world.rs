//! The company's services and pods, and how busy each one is.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;

use super::words::{METHODS, NOUNS, REGIONS, ROLES, address};
use super::{Cadence, Random, SECOND_NS, SERIES_PER_POD, Signal, put};

pub(super) const ROUTES_PER_SERVICE: usize = 6;
pub const ZONE_LABEL: &str = "treering_zone";
const ZONES: [&str; 4] = ["a", "b", "c", "d"];
const PODS_PER_SERVICE: usize = 15;
const PODS_PER_NODE: usize = 30;
const PODS_PER_CLUSTER: usize = 2250;
const FAILING_SERVICES: usize = 3;
const FAILING_SERVICE_SERIES: usize = 100_000;
/// How much more than its usual pods a failing service's added ones log.
const STORM_FACTOR: f64 = 8.0;
const TRACES_PER_LANE_PER_SECOND: f64 = 40.0;

/// Everything that the data depends on.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The tenant's name, if the company has several tenants.
    pub tenant: Option<String>,
    pub seed: u64,
    /// No record is earlier than this.
    pub start_ns: i64,
    /// Each pod has [`SERIES_PER_POD`] series and one log stream.
    pub pods: usize,
    pub scrape_interval_ns: i64,
    /// How far into the interval the first pod is scraped.
    pub phase_ns: i64,
    pub lines_per_second: f64,
    pub spans_per_second: f64,
    /// The typical time until a pod is replaced by one with a new name.
    pub pod_lifetime_ns: i64,
    /// If set, all pods of a service are replaced within this time. Otherwise each keeps its own pace.
    pub rollout_ns: Option<i64>,
    /// When one of the largest service's rollouts starts.
    pub deploy_ns: Option<i64>,
    pub surge: Option<Surge>,
    /// How many services an incident is about.
    pub failing_services: usize,
    /// Pods and lanes are dealt to so many zones. If there are several, series and streams name theirs.
    pub zones: usize,
}

/// New pods and lanes join until there are `factor` times as many.
#[derive(Clone, Debug)]
pub struct Surge {
    pub ramp_ns: Range<i64>,
    pub factor: usize,
    /// They join in this many equal bursts, or else at an even pace.
    pub bursts: Option<usize>,
    /// When they leave again, at an even pace and the newest first.
    pub fall_ns: Option<Range<i64>>,
}

impl Spec {
    /// At a `scale` of 1: 18M series, and 3M samples, 250k lines and 400k spans a second.
    pub fn larkspur(scale: f64, start_ns: i64) -> Self {
        Self {
            tenant: None,
            seed: 1,
            start_ns,
            pods: ((18e6 * scale / SERIES_PER_POD as f64).round() as usize).max(1),
            scrape_interval_ns: 6 * SECOND_NS,
            phase_ns: 0,
            lines_per_second: Signal::Logs.larkspur_rate() * scale,
            spans_per_second: Signal::Traces.larkspur_rate() * scale,
            pod_lifetime_ns: 4 * 3600 * SECOND_NS,
            rollout_ns: None,
            deploy_ns: None,
            surge: None,
            failing_services: FAILING_SERVICES,
            zones: 1,
        }
    }

    /// Larkspur's rates from five times the series, scraped every 30 s, with whole services deployed at once.
    pub fn wide(scale: f64, start_ns: i64) -> Self {
        Self {
            pods: Self::larkspur(5.0 * scale, start_ns).pods,
            scrape_interval_ns: 30 * SECOND_NS,
            rollout_ns: Some(30 * SECOND_NS),
            ..Self::larkspur(scale, start_ns)
        }
    }

    /// When each of the `usual` pods or lanes runs, and then each that the surge adds.
    fn lives_ns(&self, usual: usize) -> impl Iterator<Item = Range<i64>> {
        let surge =
            self.surge.iter().flat_map(move |Surge { ramp_ns, factor, bursts, fall_ns }| {
                let added = usual * factor.saturating_sub(1);
                let along = move |times_ns: &Range<i64>, index: usize| {
                    times_ns.start + (times_ns.end - times_ns.start) / added as i64 * index as i64
                };
                (0..added).map(move |index| {
                    let end_ns = fall_ns.as_ref().map(|fall_ns| along(fall_ns, added - index));
                    let burst_size = bursts.map_or(1, |bursts| added.div_ceil(bursts));
                    along(ramp_ns, index - index % burst_size)..end_ns.unwrap_or(i64::MAX)
                })
            });
        std::iter::repeat_n(self.start_ns..i64::MAX, usual).chain(surge)
    }
}

pub struct Service {
    pub name: String,
    pub namespace: String,
    /// The `job` label, as OTLP's translation would make it.
    pub job: String,
    /// The slots that run it, in the order in which they start. The last to start is the first to end.
    pub slots: Vec<usize>,
    pub(super) noun: &'static str,
    /// Method and path template.
    pub(super) routes: [(&'static str, String); ROUTES_PER_SERVICE],
    pub(super) own_metrics: Vec<String>,
    /// The usual lanes whose traces start in it.
    pub lanes: Vec<usize>,
    pub(super) random: Random,
    lifetime_ns: i64,
}

impl Service {
    fn new(index: usize, spec: &Spec, mut random: Random) -> Self {
        let noun = NOUNS[index % NOUNS.len()];
        let round = index / NOUNS.len();
        let role = ROLES[(round + index % NOUNS.len()) % ROLES.len()];
        let name = match round / ROLES.len() {
            0 => format!("{noun}-{role}"),
            variant => format!("{noun}-{}-{role}", NOUNS[(index + variant) % NOUNS.len()]),
        };
        let name = if round / ROLES.len() < NOUNS.len() { name } else { format!("{name}-{index}") };
        let namespace = format!("team-{noun}");
        let version = 1 + random.below(3);
        let first_noun = random.below(NOUNS.len() as u64) as usize;
        let routes = std::array::from_fn(|route| {
            let other = NOUNS[(first_noun + route) % NOUNS.len()];
            let path = match route % 3 {
                0 => format!("/api/v{version}/{other}s/{{id}}"),
                1 => format!("/api/v{version}/{noun}s/{{id}}/{other}s"),
                _ => format!("/api/v{version}/{noun}/{other}s"),
            };
            (random.pick(METHODS), path)
        });
        Self {
            job: format!("{namespace}/{name}"),
            own_metrics: super::metrics::own_metric_names(noun, role),
            lifetime_ns: ((spec.pod_lifetime_ns as f64 * random.spread(0.7)) as i64)
                .max(spec.scrape_interval_ns),
            slots: Vec::new(),
            lanes: Vec::new(),
            name,
            namespace,
            noun,
            routes,
            random,
        }
    }
}

pub(super) struct Slot {
    pub service: usize,
    pub lines: Cadence,
    pub life_ns: Range<i64>,
}

pub(super) struct Lane {
    pub service: usize,
    pub traces: Cadence,
}

/// The pod that fills a slot for a while. It is reused as a buffer.
#[derive(Clone, Debug, Default)]
pub struct Pod {
    pub service: usize,
    pub name: String,
    pub instance: String,
    pub node: String,
    pub cluster: String,
    pub region: &'static str,
    /// Empty if there is only one.
    pub zone: &'static str,
    pub life_ns: Range<i64>,
    pub(crate) seed: u64,
}

pub struct World {
    pub spec: Spec,
    /// The busiest come first.
    pub services: Vec<Service>,
    /// The few large services that an incident is about.
    pub failing: Vec<usize>,
    pub(super) slots: Vec<Slot>,
    pub(super) lanes: Vec<Lane>,
    usual_lanes: usize,
    /// The service with the most pods.
    largest: usize,
    pub(super) random: Random,
}

impl World {
    pub fn new(spec: Spec) -> Self {
        let random = Random::new(spec.seed);
        let service_count = (spec.pods / PODS_PER_SERVICE).max(8).min(spec.pods);
        let services = (0..service_count)
            .map(|index| Service::new(index, &spec, random.at(1).at(index as u64)));
        let services = services.collect();
        let usual_lanes = ((spec.spans_per_second / 10.0 / TRACES_PER_LANE_PER_SECOND) as usize)
            .max(service_count / 8)
            .max(4);
        let mut world = Self {
            spec,
            services,
            failing: Vec::new(),
            slots: Vec::new(),
            lanes: Vec::new(),
            usual_lanes,
            largest: 0,
            random,
        };
        world.add_slots();
        world.add_lanes();
        world
    }

    fn add_slots(&mut self) {
        let usual = self.spec.pods;
        let service_count = self.services.len();
        // Every service gets one pod, and the rest go mostly to a few. A surge repeats the pattern.
        let service_of = |slot: usize| match slot % usual {
            slot if slot < service_count => slot,
            slot => self.random.at(2).at(slot as u64).skewed(service_count as u64) as usize,
        };
        let chattiness = |slot: usize| {
            self.random.at(3).at(service_of(slot) as u64).spread(1.0)
                * self.random.at(4).at((slot % usual) as u64).spread(0.3)
        };
        let pods = (0..usual).map(service_of).counts();
        let large =
            pods.values().filter(|&pods| pods * SERIES_PER_POD > FAILING_SERVICE_SERIES).count();
        let largest = (0..service_count).sorted_by_key(|service| Reverse(pods[service]));
        self.largest = largest.as_slice()[0];
        let drawn = largest
            .take(large.max(FAILING_SERVICES))
            .sorted_by_key(|&service| self.random.at(13).at(service as u64).bits());
        self.failing = drawn.take(self.spec.failing_services).collect();
        let storms = |slot: usize| slot >= usual && self.failing.contains(&service_of(slot));
        let loudness =
            |slot: usize| chattiness(slot) * if storms(slot) { STORM_FACTOR } else { 1.0 };
        // Each block of added pods logs as much in all as the usual ones.
        let totals = [0, usual].map(|first| (first..first + usual).map(loudness).sum::<f64>());
        let slots = self.spec.lives_ns(usual).enumerate().map(|(slot, life_ns)| {
            let rate =
                self.spec.lines_per_second * loudness(slot) / totals[usize::from(slot >= usual)];
            let lines = Cadence::new(
                life_ns.clone(),
                rate,
                self.random.at(5).at(life_ns.start as u64).at(slot as u64),
            );
            Slot { service: service_of(slot), lines, life_ns }
        });
        self.slots = slots.collect();
        for (index, slot) in self.slots.iter().enumerate() {
            self.services[slot.service].slots.push(index);
        }
    }

    fn add_lanes(&mut self) {
        for (lane, life_ns) in self.spec.lives_ns(self.usual_lanes).enumerate() {
            let service = self
                .random
                .at(6)
                .at((lane % self.usual_lanes) as u64)
                .skewed(self.services.len() as u64) as usize;
            self.lanes.push(Lane {
                service,
                traces: Cadence::new(
                    life_ns.clone(),
                    1.0,
                    self.random.at(7).at(life_ns.start as u64).at(lane as u64),
                ),
            });
            if lane < self.usual_lanes {
                self.services[service].lanes.push(lane);
            }
        }
        // Call trees differ in size, so the rate of traces that gives the wanted spans comes from a sample.
        let sample = self.usual_lanes * (4000 / self.usual_lanes).max(4);
        let mut spans = Vec::new();
        for index in 0..sample {
            self.trace(index % self.usual_lanes, (index / self.usual_lanes) as u64, &mut spans);
        }
        let rate = self.spec.spans_per_second * sample as f64
            / spans.len() as f64
            / self.usual_lanes as f64;
        for Lane { traces, .. } in &mut self.lanes {
            *traces = Cadence::new(traces.start_ns..traces.end_ns, rate, traces.random);
        }
    }

    /// Includes the slots that a surge adds.
    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    /// Includes the lanes that a surge adds.
    pub fn lane_count(&self) -> usize {
        self.lanes.len()
    }

    /// The lanes that run from the start.
    pub fn usual_lane_count(&self) -> usize {
        self.usual_lanes
    }

    /// From the start of the surge until it calms.
    pub fn is_incident(&self, time_ns: i64) -> bool {
        self.spec.surge.as_ref().is_some_and(|Surge { ramp_ns, fall_ns, .. }| {
            ramp_ns.start <= time_ns
                && fall_ns.as_ref().is_none_or(|fall_ns| time_ns < fall_ns.start)
        })
    }

    pub(super) fn is_failing(&self, slot: usize, time_ns: i64) -> bool {
        self.is_incident(time_ns) && self.failing.contains(&self.slots[slot].service)
    }

    pub fn is_running(&self, slot: usize, time_ns: i64) -> bool {
        self.slots[slot].life_ns.contains(&time_ns)
    }

    pub fn cluster_count(&self) -> u64 {
        (self.spec.pods / PODS_PER_CLUSTER).clamp(3, 40) as u64
    }

    pub fn cluster_of(&self, slot: usize) -> u64 {
        self.random.at(10).at(slot as u64).below(self.cluster_count())
    }

    pub fn service_of(&self, slot: usize) -> &Service {
        &self.services[self.slots[slot].service]
    }

    /// The life of the pod that fills a slot at some time. First pods were started before the data begins.
    pub fn pod_life_ns(&self, slot: usize, time_ns: i64) -> Range<i64> {
        let service = self.service_of(slot);
        let spec = &self.spec;
        let lifetime_ns = service.lifetime_ns;
        let mut random = self.random.at(8).at(slot as u64);
        let head_start_ns = match spec.rollout_ns {
            None => random.below(lifetime_ns as u64) as i64,
            Some(rollout_ns) => {
                let drawn_ns = service.random.at(15).below(lifetime_ns as u64) as i64;
                let chosen = spec.deploy_ns.filter(|_| self.slots[slot].service == self.largest);
                let deploy_ns = chosen.unwrap_or(spec.start_ns + drawn_ns);
                spec.start_ns - deploy_ns - random.below(rollout_ns as u64) as i64
            }
        };
        let born_ns =
            time_ns - (time_ns - self.spec.start_ns + head_start_ns).rem_euclid(lifetime_ns);
        born_ns..born_ns + lifetime_ns
    }

    /// The slots whose pods have this one's `label`, each with the part of a window in which they do.
    /// Among thousands of pods, two of one service may have the same name or address.
    pub fn namesakes(
        &self,
        pod: &Pod,
        window_ns: &Range<i64>,
        label: fn(&Pod) -> &String,
    ) -> Vec<(usize, Range<i64>)> {
        let mut found = Vec::new();
        let mut other = Pod::default();
        for &slot in &self.services[pod.service].slots {
            let mut time_ns = window_ns.start;
            while time_ns < window_ns.end {
                self.pod(slot, time_ns, &mut other);
                if label(&other) == label(pod) {
                    found.push((slot, time_ns..other.life_ns.end.min(window_ns.end)));
                }
                time_ns = other.life_ns.end;
            }
        }
        found
    }

    /// Describes the pod that fills a slot at some time.
    pub fn pod(&self, slot: usize, time_ns: i64, pod: &mut Pod) {
        const NAME_LETTERS: &[u8] = b"bcdfghjklmnpqrstvwxz2456789";
        let service = self.service_of(slot);
        pod.service = self.slots[slot].service;
        pod.life_ns = self.pod_life_ns(slot, time_ns);
        let age_ns = pod.life_ns.start - self.spec.start_ns;
        let mut random = self.random.at(9).at(slot as u64).at(age_ns as u64);
        pod.seed = random.bits();
        let mut release = service.random.at(1).at(age_ns.div_euclid(service.lifetime_ns) as u64);
        for text in [&mut pod.name, &mut pod.instance, &mut pod.node, &mut pod.cluster] {
            text.clear();
        }
        pod.name.extend([&service.name, "-"]);
        pod.name.extend((0..10).map(|_| char::from(release.pick(NAME_LETTERS))));
        pod.name.push('-');
        pod.name.extend((0..5).map(|_| char::from(random.pick(NAME_LETTERS))));
        put!(&mut pod.instance, "{}:8080", address(10 << 24 | random.below(1 << 24)));

        let zones = self.spec.zones;
        pod.zone = if zones > 1 { ZONES[slot % self.spec.pods % zones] } else { "" };
        let clusters = self.cluster_count();
        let cluster = self.cluster_of(slot);
        pod.region = REGIONS[cluster as usize % REGIONS.len()];
        put!(&mut pod.cluster, "prod-{}-{cluster:02}", pod.region);
        let node = random.below((self.spec.pods / PODS_PER_NODE) as u64 / clusters + 1);
        let [low, middle, ..] = self.random.at(11).at(cluster).at(node).bits().to_le_bytes();
        put!(&mut pod.node, "ip-10-{cluster}-{middle}-{low}.{}.compute.internal", pod.region);
    }
}
