//! The queries that rules and people ask while data is being sent. Their windows end at the present.
//!
//! Recomputing a large service's answer takes longer than the store does, so a panel brings the means to check its answer,
//! and whoever asks decides when there is time.

mod logs;
mod metrics;
mod traces;

use std::ops::Range;

use super::answer::{Answer, Expected};
use super::{Question, Scope};
use crate::data::{Random, SECOND_NS, Signal, World};
use crate::send::Protocol;
use crate::target::Product;

const MINUTE_NS: i64 = 60 * SECOND_NS;
const WINDOW_MINUTES: [i64; 6] = [5, 5, 15, 15, 30, 60];
const STEP_NS: i64 = 15 * SECOND_NS;

/// What one query is about.
pub struct Focus {
    /// Its window ends where every record has been acknowledged.
    pub scope: Scope,
    pub service: usize,
    pub now_ns: i64,
}

pub struct Panel {
    pub question: Question,
    /// None if the whole answer depends on records that may or may not have arrived.
    pub check: Option<Check>,
}

pub struct Check {
    /// About how many records it recomputes.
    pub records: u64,
    /// It takes out of the answer what cannot be known.
    pub expect: Box<dyn FnOnce(&mut Answer) -> Expected + Send>,
}

pub struct Kind {
    pub name: &'static str,
    pub signal: Signal,
    /// Of a hundred queries.
    share: u64,
    needs: Needs,
    pub make: fn(Focus) -> Panel,
}

#[derive(Clone, Copy, PartialEq)]
enum Needs {
    Nothing,
    /// A rule is evaluated for each service alike.
    EveryService,
    /// LogQL or TraceQL, which the Victoria servers lack.
    Language,
    /// Labels that only remote write and Loki's push give these names.
    PodLabels,
}

#[rustfmt::skip]
const KINDS: [Kind; 19] = {
    use {Needs::*, Signal::*};
    const fn kind(name: &'static str, signal: Signal, share: u64, needs: Needs, make: fn(Focus) -> Panel) -> Kind {
        Kind { name, signal, share, needs, make }
    }
    [
        kind("error-rate rule", Metrics, 15, EveryService, metrics::error_rule),
        kind("latency rule", Metrics, 12, EveryService, metrics::latency_rule),
        kind("requests by code", Metrics, 14, Nothing, metrics::requests_by_code),
        kind("latency quantile", Metrics, 12, Nothing, metrics::latency_quantile),
        kind("memory of a service", Metrics, 6, Nothing, metrics::memory),
        kind("samples of a pod", Metrics, 3, PodLabels, metrics::pod_samples),
        kind("CPU of a namespace", Metrics, 3, PodLabels, metrics::namespace_cpu),
        kind("requests of a cluster", Metrics, 2, PodLabels, metrics::cluster_requests),
        kind("newest lines", Logs, 7, Nothing, logs::newest),
        kind("filtered lines", Logs, 4, Nothing, logs::filtered),
        kind("log volume", Logs, 4, Language, logs::volume),
        kind("parsed errors", Logs, 3, Language, logs::parsed_errors),
        kind("lines of a pod", Logs, 1, PodLabels, logs::of_pod),
        kind("id in a namespace", Logs, 1, PodLabels, logs::id_in_namespace),
        kind("trace by id", Traces, 7, Nothing, traces::by_id),
        kind("failed traces", Traces, 3, Language, traces::failed),
        kind("slow traces", Traces, 1, Language, traces::slow),
        kind("trace by attribute", Traces, 1, Language, traces::by_attribute),
        kind("spans of a service", Traces, 1, Language, traces::span_counts),
    ]
};

/// Draws the kind of each query, and its service.
pub struct Mix(Vec<&'static Kind>);

impl Mix {
    /// Of the kinds that suit the product, and each signal that is sent with its protocol.
    pub fn new(product: Product, sent: &[(Signal, Protocol)]) -> Self {
        let suits = |kind: &&Kind| {
            let Some(&(_, protocol)) = sent.iter().find(|(signal, _)| *signal == kind.signal)
            else {
                return false;
            };
            let has_language = product != Product::Victoria || kind.signal == Signal::Metrics;
            let is_otlp = matches!(protocol, Protocol::OtlpHttp | Protocol::OtlpGrpc);
            match kind.needs {
                Needs::Nothing | Needs::EveryService => true,
                Needs::Language => has_language,
                Needs::PodLabels => has_language && !is_otlp,
            }
        };
        let kinds = KINDS.iter().filter(suits);
        Self(kinds.flat_map(|kind| std::iter::repeat_n(kind, kind.share as usize)).collect())
    }

    pub fn draw(&self, world: &World, now_ns: i64, random: &mut Random) -> (&'static Kind, usize) {
        let (kind, services) = (random.pick(&self.0), world.services.len() as u64);
        let service = if world.is_incident(now_ns) && random.chance(1.0 / 3.0) {
            random.pick(&world.failing) as u64
        } else if kind.needs == Needs::EveryService {
            random.below(services)
        } else {
            // Popularity falls as 1/rank, whatever a service's size.
            Random::new(world.spec.seed).at(random.skewed(services)).below(services)
        };
        (kind, service as usize)
    }
}

/// The times of a range query.
struct Steps {
    start_ns: i64,
    end_ns: i64,
}

impl Steps {
    fn parameters(&self) -> [(&'static str, String); 3] {
        [("start", self.start_ns), ("end", self.end_ns), ("step", STEP_NS)]
            .map(|(name, time_ns)| (name, super::seconds(time_ns)))
    }
}

impl Focus {
    fn acknowledged_ns(&self) -> i64 {
        self.scope.window_ns.end
    }

    /// Five minutes to an hour, up to the present.
    fn window_ns(&mut self) -> Range<i64> {
        self.now_ns - self.scope.random.pick(&WINDOW_MINUTES) * MINUTE_NS..self.now_ns
    }

    /// Grafana rounds both ends down to the step. Scripts, a quarter of the clients, do not.
    fn steps(&mut self) -> Steps {
        let unit_ns = if self.scope.random.chance(0.25) { SECOND_NS } else { STEP_NS };
        let Range { start, end } = self.window_ns();
        Steps { start_ns: start / unit_ns * unit_ns, end_ns: end / unit_ns * unit_ns }
    }

    /// The newest step whose records are all acknowledged, and one more before it.
    fn steps_to_check(&mut self, steps: &Steps) -> Vec<i64> {
        let first_ns = steps.start_ns.max(self.scope.window_ns.start);
        let known =
            (0..=(steps.end_ns - first_ns) / STEP_NS).map(|back| steps.end_ns - back * STEP_NS);
        let known: Vec<_> = known.filter(|&time_ns| time_ns <= self.acknowledged_ns()).collect();
        let Some((&newest, older)) = known.split_first() else { return Vec::new() };
        let other = (!older.is_empty()).then(|| self.scope.random.pick(older));
        other.into_iter().chain([newest]).collect()
    }

    /// A slot of the service that has been running, and a time at which it was.
    fn some_slot(&mut self) -> usize {
        let (world, time_ns) = (&self.scope.world, self.scope.window_ns.end);
        let slots = &world.services[self.service].slots;
        let running = slots.partition_point(|&slot| world.is_running(slot, time_ns));
        self.scope.random.pick(&slots[..running.max(1)])
    }
}

impl Panel {
    fn new(
        question: Question,
        records: u64,
        expect: impl FnOnce(&mut Answer) -> Expected + Send + 'static,
    ) -> Self {
        Self { question, check: Some(Check { records, expect: Box::new(expect) }) }
    }

    /// Checks only the points at some times, if there are any.
    fn at_times(
        question: Question,
        times_ns: Vec<i64>,
        records_each: u64,
        expect: impl Fn(i64) -> Expected + Send + 'static,
    ) -> Self {
        if times_ns.is_empty() {
            return Self { question, check: None };
        }
        Self::new(question, records_each * times_ns.len() as u64, move |answer| {
            answer.keep_points_at(&times_ns);
            times_ns.into_iter().map(expect).fold(Expected::default(), Expected::and)
        })
    }
}

/// A question whose answer is already known.
impl From<Question> for Panel {
    fn from(mut question: Question) -> Self {
        let expected = std::mem::take(&mut question.expected);
        Self::new(question, 0, |_| expected)
    }
}
