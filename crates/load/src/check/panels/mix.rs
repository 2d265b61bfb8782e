//! Who asks what, and how often.

use std::sync::Arc;

use super::{Focus, Panel, logs, lookups, metrics, traces};
use crate::data::{Company, Random, Signal, World};
use crate::send::Protocol;
use crate::target::Product;

/// The name under which the figures of whole dashboards are kept.
pub const WHOLE_DASHBOARD: &str = "dashboard of 20 panels";
const DASHBOARD_PANELS: usize = 20;

#[derive(Clone, Copy)]
pub struct Kind {
    name: &'static str,
    pub signal: Signal,
    /// Beside the others of its list.
    share: usize,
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
use Needs::{EveryService, Language, Nothing, PodLabels};
use Signal::{Logs, Metrics, Traces};

const fn kind(
    name: &'static str,
    signal: Signal,
    share: usize,
    needs: Needs,
    make: fn(Focus) -> Panel,
) -> Kind {
    Kind { name, signal, share, needs, make }
}

const RULES: [Kind; 2] = [
    kind("error-rate rule", Metrics, 15, EveryService, metrics::error_rule),
    kind("latency rule", Metrics, 12, EveryService, metrics::latency_rule),
];

/// With the rules, they make a hundred.
const PANELS: [Kind; 17] = [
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
];

/// What people add in an incident, to learn how far it has spread.
const OVERVIEWS: [Kind; 2] = [
    kind("errors of all services", Metrics, 1, Nothing, metrics::all_errors),
    kind("services with errors", Metrics, 1, Nothing, metrics::services_with_errors),
];

/// What a sender's owner asks, to see that its records arrived.
const READ_BACKS: [Kind; 2] = [
    kind("read-back of samples", Metrics, 1, PodLabels, metrics::pod_samples),
    kind("read-back of lines", Logs, 1, PodLabels, logs::of_pod),
];

const LOOK_UPS: [Kind; 4] = [
    kind("look-up of instances", Metrics, 5, Nothing, lookups::instances),
    kind("look-up of jobs", Metrics, 2, Nothing, lookups::all_jobs),
    kind("look-up of metric names", Metrics, 1, Nothing, lookups::metric_names),
    kind("look-up of logging services", Logs, 2, Language, lookups::logging_services),
];

/// A service's dashboard has these, and as many of [`metrics::usage`] as fill it.
const DASHBOARD: [Kind; 6] = [
    kind("", Metrics, 1, Nothing, metrics::requests_by_code),
    kind("", Metrics, 3, Nothing, metrics::latency_quantile),
    kind("", Logs, 1, Language, logs::volume),
    kind("", Logs, 1, Language, logs::parsed_errors),
    kind("", Logs, 1, Nothing, logs::newest),
    kind("", Traces, 1, Language, traces::failed),
];
const USAGE: Kind = kind("", Metrics, DASHBOARD_PANELS, Nothing, metrics::usage);

/// How many of each arrive in a second, outside an incident.
#[derive(Clone, Copy)]
pub struct Rates {
    /// Single rules and panels, in Larkspur's mix.
    pub queries: f64,
    /// Further rules. An incident adds none.
    pub rules: f64,
    /// Further reads of one pod. An incident adds none.
    pub read_backs: f64,
    pub look_ups: f64,
    pub dashboards: f64,
    /// By how much an incident multiplies the others.
    pub surge: f64,
}

/// Draws what is asked next.
pub struct Mix {
    rates: Rates,
    /// Each kind is in its list as often as its share says.
    queries: Vec<Kind>,
    incident_queries: Vec<Kind>,
    rules: Vec<Kind>,
    read_backs: Vec<Kind>,
    look_ups: Vec<Kind>,
    dashboard: Vec<Kind>,
}

/// One query or one dashboard.
pub struct Visit<'a> {
    pub name: &'static str,
    pub panels: &'a [Kind],
    pub world: &'a Arc<World>,
    pub service: usize,
}

impl Mix {
    /// Of the kinds that suit the product, and each signal that is sent with its protocol.
    pub fn new(product: Product, sent: &[(Signal, Protocol)], rates: Rates) -> Self {
        let suits = |kind: &&Kind| {
            let Some(&(_, protocol)) = sent.iter().find(|(signal, _)| *signal == kind.signal)
            else {
                return false;
            };
            let has_language = product != Product::Victoria || kind.signal == Metrics;
            let is_otlp = matches!(protocol, Protocol::OtlpHttp | Protocol::OtlpGrpc);
            match kind.needs {
                Nothing | EveryService => true,
                Language => has_language,
                PodLabels => has_language && !is_otlp,
            }
        };
        let list = |lists: &[&[Kind]]| -> Vec<Kind> {
            let kinds = lists.iter().copied().flatten().filter(suits);
            kinds.flat_map(|&kind| std::iter::repeat_n(kind, kind.share)).collect()
        };
        let mut dashboard = list(&[&DASHBOARD, &[USAGE]]);
        dashboard.truncate(if dashboard.len() < DASHBOARD_PANELS { 0 } else { DASHBOARD_PANELS });
        Self {
            rates,
            queries: list(&[&RULES, &PANELS]),
            incident_queries: list(&[&RULES, &PANELS, &OVERVIEWS]),
            rules: list(&[&RULES]),
            read_backs: list(&[&READ_BACKS]),
            look_ups: list(&[&LOOK_UPS]),
            dashboard,
        }
    }

    /// Each list with its visits a second. The dashboard is last.
    fn lists(&self, is_incident: bool) -> [(&[Kind], f64); 5] {
        let Rates { queries, rules, read_backs, look_ups, dashboards, surge } = self.rates;
        let (single, surge) =
            if is_incident { (&self.incident_queries, surge) } else { (&self.queries, 1.0) };
        let all = [
            (single, queries * surge),
            (&self.rules, rules),
            (&self.read_backs, read_backs),
            (&self.look_ups, look_ups * surge),
            (&self.dashboard, dashboards * surge),
        ];
        all.map(|(list, rate)| (&list[..], if list.is_empty() { 0.0 } else { rate }))
    }

    pub fn per_second(&self, is_incident: bool) -> f64 {
        self.lists(is_incident).iter().map(|(_, rate)| rate).sum()
    }

    /// [`Self::per_second`] must not be zero.
    pub fn draw<'a>(&'a self, company: &'a Company, now_ns: i64, random: &mut Random) -> Visit<'a> {
        let is_incident = company.largest().is_incident(now_ns);
        let lists = self.lists(is_incident);
        let mut place = random.unit() * self.per_second(is_incident);
        let asked = lists.into_iter().filter(|(_, rate)| *rate > 0.0).take_while(|(_, rate)| {
            let is_reached = place >= 0.0;
            place -= rate;
            is_reached
        });
        let (list, _) = asked.last().expect("something is asked");
        let (name, panels) = if std::ptr::eq(list, &*self.dashboard) {
            (WHOLE_DASHBOARD, list)
        } else {
            let kind = &list[random.below(list.len() as u64) as usize];
            (kind.name, std::slice::from_ref(kind))
        };
        let services = company.service_count() as u64;
        let follows_incident = is_incident && !std::ptr::eq(list, &*self.rules);
        let (world, service) = if follows_incident && random.chance(1.0 / 3.0) {
            (company.largest(), random.pick(&company.largest().failing))
        } else if panels[0].needs == EveryService {
            company.service(random.below(services) as usize)
        } else {
            // Popularity falls as 1/rank, whatever a service's size.
            let rank = random.skewed(services);
            company.service(Random::new(company.spec.seed).at(rank).below(services) as usize)
        };
        Visit { name, panels, world, service }
    }
}
