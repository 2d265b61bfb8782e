//! The benchmark's command line, and the data that it describes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use reqwest::header::{AUTHORIZATION, HeaderName, HeaderValue};

use super::bill::{DOLLARS_PER_BUCKET_GB, DOLLARS_PER_DISK_GB};
use super::record::Run;
use super::shape::Shape;
use super::summary::Phase;
use crate::check::panels::Rates;
use crate::data::{
    Company, MILLISECOND_NS, SECOND_NS, SERIES_PER_POD, Signal, Spec, Surge, now_ns,
};
use crate::send::{Pace, Part, Protocol};
use crate::target::{Product, TENANT_HEADER, parse_url};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Step {
    /// Send the data, with dashboard queries, and measure its cost
    Send,
    /// Count every record, and read some back
    Audit,
    /// Time the query suite
    Queries,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Caches {
    /// What earlier queries left
    AsFound,
    /// Nothing
    Cold,
    /// The query's own blocks, on disk alone
    Disk,
    /// The query's own blocks, in memory
    Warm,
    /// The query's own results
    Results,
}

/// Sends generated load, checks the answers, and prints the figures and the bill
#[derive(Clone, Debug, clap::Args)]
#[command(args_override_self = true)]
pub struct Args {
    /// The steps to take [default: send,audit,queries; with --part, send]
    #[arg(long, value_delimiter = ',')]
    pub steps: Vec<Step>,

    /// The cluster.json of `treering dev`, which gives the addresses, the processes and the store
    #[arg(long, help_heading = "Target")]
    pub cluster: Option<PathBuf>,
    /// Addresses to spread requests over. Those that are down are skipped until they come up
    #[arg(long, value_delimiter = ',', value_parser = parse_url, help_heading = "Target")]
    pub url: Vec<String>,
    #[arg(long, default_value = "treering", help_heading = "Target")]
    pub product: Product,
    /// Addresses for metrics, if not --url
    #[arg(long, value_delimiter = ',', value_parser = parse_url, help_heading = "Target")]
    pub metrics_url: Vec<String>,
    /// Addresses for logs, if not --url
    #[arg(long, value_delimiter = ',', value_parser = parse_url, help_heading = "Target")]
    pub logs_url: Vec<String>,
    /// Addresses for traces, if not --url
    #[arg(long, value_delimiter = ',', value_parser = parse_url, help_heading = "Target")]
    pub traces_url: Vec<String>,
    /// Addresses for OTLP writes, where they have a port of their own, as in Tempo
    #[arg(long, value_delimiter = ',', value_parser = parse_url, help_heading = "Target")]
    pub otlp_url: Vec<String>,
    /// A header for every request, such as 'X-Scope-OrgID: team-a'. Without that or credentials, Treering's tenant is `bench`
    #[arg(long, value_parser = parse_header, help_heading = "Target")]
    pub header: Vec<(HeaderName, HeaderValue)>,

    /// Sets the series and their interval, and the defaults of the flags that name it
    #[arg(long, default_value = "larkspur", help_heading = "Data")]
    pub shape: Shape,
    /// Tenants, whose sizes fall as 1/rank [default: 1; with --shape wide, 1000 times --scale, and at least 10]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000), help_heading = "Data")]
    pub tenants: Option<u32>,
    /// The share of the shape's series, and of 3M samples, 250k lines and 400k spans a second
    #[arg(long, default_value_t = 0.01, help_heading = "Data")]
    pub scale: f64,
    /// The time that the data covers
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration, help_heading = "Data")]
    pub duration: Duration,
    /// When the data starts, in RFC 3339. Give it to every --part, and to check an earlier run again
    #[arg(long, help_heading = "Data")]
    pub start: Option<jiff::Timestamp>,
    #[arg(long, default_value_t = 1, help_heading = "Data")]
    pub seed: u64,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "metrics,logs,traces",
        help_heading = "Data"
    )]
    pub signals: Vec<Signal>,
    /// Triple the load and the series, starting this long after the start
    #[arg(long, value_name = "AFTER", value_parser = humantime::parse_duration, help_heading = "Data")]
    pub incident: Option<Duration>,
    /// The time that the incident takes to reach its peak
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration, help_heading = "Data")]
    pub ramp: Duration,
    /// Add the incident's pods in this many bursts, as an autoscaler does [default: one by one]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..), help_heading = "Data")]
    pub bursts: Option<u16>,
    /// End the incident this long after the start. The load falls back to the usual over 20 s
    #[arg(long, value_name = "AFTER", requires = "incident", value_parser = humantime::parse_duration, help_heading = "Data")]
    pub calm_at: Option<Duration>,
    /// A pod's typical life [default: 4h; with --backfill, a quarter of the duration]
    #[arg(long, value_parser = humantime::parse_duration, help_heading = "Data")]
    pub pod_lifetime: Option<Duration>,
    /// With --shape wide, deploy the largest service this long after the start
    #[arg(long, value_name = "AFTER", value_parser = humantime::parse_duration, help_heading = "Data")]
    pub deploy_at: Option<Duration>,
    /// Thin the data to these totals, such as 1e9,1e8,1e8, and send it flat out. --scale still sets the number of pods
    #[arg(
        long,
        value_name = "SAMPLES,LINES,SPANS",
        value_delimiter = ',',
        conflicts_with = "incident",
        help_heading = "Data"
    )]
    pub backfill: Vec<f64>,

    /// Send data that ends now, as fast as it is taken, instead of on schedule
    #[arg(long, help_heading = "Sending")]
    pub flat_out: bool,
    /// Requests in flight for each signal, when flat out
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..=100_000), help_heading = "Sending")]
    pub in_flight: u32,
    /// This generator's share of the load
    #[arg(long, value_name = "I/N", default_value = "1/1", help_heading = "Sending")]
    pub part: Part,
    /// Where the parts learn each other's progress, which dashboards and the audit wait for. Part 1 listens here
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_meeting_place, help_heading = "Sending")]
    pub meet: Option<String>,
    /// The protocols for metrics, logs and traces
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "rw1,loki,otlp-http",
        help_heading = "Sending"
    )]
    pub protocols: Vec<Protocol>,
    /// Samples, lines and spans in a request
    #[arg(long, value_delimiter = ',', default_value = "2000,1000,1000", value_parser = clap::value_parser!(u32).range(1..=1_000_000), help_heading = "Sending")]
    pub request_size: Vec<u32>,
    /// The share of pods that send small requests of their own [default: 0; with --shape wide, 0.1]
    #[arg(long, value_name = "SHARE", help_heading = "Sending")]
    pub small_senders: Option<f64>,
    /// Deal the addresses and the agents in turn to zones a, b and so on. Each agent writes to its own zone, and names
    /// that in remote write and Loki's push
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=4), help_heading = "Sending")]
    pub zones: u8,
    /// The share of requests that are sent again, as if their acknowledgment had been lost
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, help_heading = "Sending")]
    pub resend: f64,
    /// Drop a request that has been failing for this long
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration, help_heading = "Sending")]
    pub give_up: Duration,

    /// This generator's queries a second, while sending on schedule [default: its share of 200 times --scale, and at least 5]. With 0, the next three default to 0
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=10_000), help_heading = "Queries")]
    pub dashboards: Option<u32>,
    /// This generator's further rules a second [default: 0; with --shape wide, its share of 500 times --scale]
    #[arg(long, value_name = "RATE", help_heading = "Queries")]
    pub rules: Option<f64>,
    /// This generator's further reads a second of one pod's newest samples or lines
    #[arg(long, value_name = "RATE", help_heading = "Queries")]
    pub read_backs: Option<f64>,
    /// This generator's look-ups of labels a second [default: 0; with --shape wide, its share of 20 times --scale, and at least 1]
    #[arg(long, value_name = "RATE", help_heading = "Queries")]
    pub look_ups: Option<f64>,
    /// This generator's dashboards of 20 panels a second [default: 0; with --shape wide, its share of 10 times --scale, and at least 0.5]
    #[arg(long, value_name = "RATE", help_heading = "Queries")]
    pub whole_dashboards: Option<f64>,
    /// How many times as many queries arrive during --incident, but for --rules
    #[arg(long, default_value_t = 5.0, help_heading = "Queries")]
    pub query_surge: f64,
    /// How long an acknowledged record may take to show in dashboards [default: 0s; 45s for peers]
    #[arg(long, value_parser = humantime::parse_duration, help_heading = "Queries")]
    pub dashboard_lag: Option<Duration>,
    /// The audit's queries in flight, over all parts [default: 2 for each address that is up, and at least 4]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10_000), help_heading = "Queries")]
    pub audit_in_flight: Option<u32>,
    /// How many different queries of each kind the suite times
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Queries")]
    pub repeats: u32,
    /// Only the suite's queries whose names contain this
    #[arg(long, default_value = "", hide_default_value = true, help_heading = "Queries")]
    pub only: String,
    /// What Treering's caches hold when each query of the suite is timed
    #[arg(long, default_value = "as-found", help_heading = "Queries")]
    pub caches: Caches,

    /// Local processes whose CPU and memory count. Without any, each address's /metrics is read
    #[arg(long, value_delimiter = ',', help_heading = "Measuring")]
    pub pid: Vec<u32>,
    /// Addresses of `treering store` processes, whose /_stats are summed
    #[arg(long, value_delimiter = ',', value_parser = parse_url, help_heading = "Measuring")]
    pub store_url: Vec<String>,
    /// Directories whose size is the stored bytes
    #[arg(long, value_delimiter = ',', help_heading = "Measuring")]
    pub data_dir: Vec<PathBuf>,
    /// The size of each writer's machine, such as 3,8, for the bill as provisioned
    #[arg(long, value_name = "CORES,GIB", value_parser = parse_machine, help_heading = "Measuring")]
    pub machine: Option<(f64, f64)>,
    /// Time after the last write for flushes and compaction, whose CPU counts
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, help_heading = "Measuring")]
    pub settle: Duration,
    /// Write one line of CSV for each second of sending
    #[arg(long, value_name = "FILE", help_heading = "Measuring")]
    pub timeline: Option<PathBuf>,
    /// Write the figures as JSON too
    #[arg(long, value_name = "FILE", help_heading = "Measuring")]
    pub json: Option<PathBuf>,
    /// Keep every second's measurements, for --report
    #[arg(long, value_name = "FILE", help_heading = "Measuring")]
    pub record: Option<PathBuf>,
    /// Send nothing, and print the figures of a run from the --record files of all its parts
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["record", "steps"], help_heading = "Measuring")]
    pub report: Vec<PathBuf>,
    /// Give the figures of these times after the start too, such as ramp=90s..210s
    #[arg(long, value_name = "NAME=FROM..TO", value_delimiter = ',', help_heading = "Measuring")]
    pub phase: Vec<Phase>,
}

fn parse_header(text: &str) -> anyhow::Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once(':').context("expected 'Name: value'")?;
    Ok((name.trim().parse()?, value.trim().parse()?))
}

fn parse_machine(text: &str) -> anyhow::Result<(f64, f64)> {
    let (cores, gib) = text.split_once(',').context("expected CORES,GIB, such as 3,8")?;
    Ok((cores.parse()?, gib.parse()?))
}

fn parse_meeting_place(text: &str) -> anyhow::Result<String> {
    let has_port = text.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(has_port && !text.contains('/'), "expected HOST:PORT");
    parse_url(&format!("http://{text}")).map(|_| text.to_owned())
}

#[derive(serde::Deserialize)]
struct Process {
    url: String,
    pid: u32,
}

#[derive(serde::Deserialize)]
struct Cluster {
    store: Process,
    nodes: Vec<Process>,
}

const TENANT: &str = "bench";
const FALL_NS: i64 = 20 * SECOND_NS;
const LONGEST: Duration = Duration::from_secs(3650 * 86_400);

impl Args {
    /// Checks the flags, and fills in those that follow from others.
    pub(super) fn complete(mut self) -> anyhow::Result<Self> {
        ensure!(self.scale > 0.0 && self.scale <= 30.0, "--scale must be above 0 and at most 30");
        ensure!((1.0..=100.0).contains(&self.query_surge), "--query-surge must be from 1 to 100");
        ensure!(self.duration.as_secs() >= 1, "--duration must be at least 1s");
        ensure!((0.0..=1.0).contains(&self.small_senders()), "--small-senders must be from 0 to 1");
        ensure!((0.0..=1.0).contains(&self.resend), "--resend must be from 0 to 1");
        let mut rates = [self.rules, self.read_backs, self.look_ups, self.whole_dashboards]
            .into_iter()
            .flatten();
        ensure!(
            rates.all(|rate| rate == 0.0 || (0.01..=10_000.0).contains(&rate)),
            "--rules, --read-backs, --look-ups and --whole-dashboards must be 0, or from 0.01 to 10,000"
        );
        ensure!(
            self.deploy_at.is_none() || self.shape == Shape::Wide,
            "--deploy-at needs --shape wide, since Larkspur's pods are replaced one at a time"
        );
        ensure!(
            self.tenants() == 1 || self.product != Product::Victoria,
            "Victoria does not choose tenants by a header: give --tenants 1"
        );
        let times = [
            Some(self.duration),
            Some(self.ramp),
            self.incident,
            self.calm_at,
            self.pod_lifetime,
            self.deploy_at,
            self.dashboard_lag,
        ];
        ensure!(
            times.into_iter().flatten().all(|time| time <= LONGEST),
            "no time may be longer than ten years"
        );
        ensure!(
            self.calm_at.zip(self.incident).is_none_or(|(calm, surge)| calm >= surge + self.ramp),
            "--calm-at must not be before the peak, which is at --incident plus --ramp"
        );
        ensure!(
            self.start
                .is_none_or(|start| (1_000_000_000..4_000_000_000).contains(&start.as_second())),
            "--start must be between 2002 and 2096"
        );
        ensure!(
            self.protocols.len() == 3,
            "--protocols takes three values, for metrics, logs and traces"
        );
        ensure!(
            self.request_size.len() == 3,
            "--request-size takes three values, for samples, lines and spans"
        );
        let totals_fit = self.backfill.len() == 3
            && self.backfill.iter().all(|total| (1.0..1e15).contains(total));
        ensure!(
            self.backfill.is_empty() || totals_fit,
            "--backfill takes three positive totals, of samples, lines and spans"
        );
        ensure!(
            self.part == Part::WHOLE || self.start.is_some(),
            "--part needs --start, so that all parts send the same data"
        );
        if self.steps.is_empty() {
            self.steps = if self.part == Part::WHOLE {
                vec![Step::Send, Step::Audit, Step::Queries]
            } else {
                vec![Step::Send]
            };
        }
        ensure!(
            self.steps.contains(&Step::Send) || self.start.is_some(),
            "without the send step, give the --start that it printed"
        );
        ensure!(
            self.knows_all_parts() || !self.steps.contains(&Step::Send) || self.steps.len() == 1,
            "a part needs --meet to go on after sending, because it must wait for the others"
        );
        ensure!(
            self.product == Product::Treering
                || matches!(self.caches, Caches::AsFound | Caches::Warm),
            "a peer's caches can only be as-found or warm"
        );
        // The audit counts all that a tenant holds, and the demo and agents use the default one.
        let chooses_tenant = |name: &HeaderName| name == TENANT_HEADER || name == AUTHORIZATION;
        if self.product == Product::Treering && !self.header.iter().any(|h| chooses_tenant(&h.0)) {
            self.header.push((TENANT_HEADER, HeaderValue::from_static(TENANT)));
        }
        self.flat_out |= !self.backfill.is_empty();
        self.signals =
            Signal::ALL.into_iter().filter(|signal| self.signals.contains(signal)).collect();
        if let Some(path) = &self.cluster {
            let text =
                std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
            let cluster: Cluster = serde_json::from_slice(&text)
                .with_context(|| format!("parsing {}", path.display()))?;
            self.store_url.push(parse_url(&cluster.store.url)?);
            for node in cluster.nodes {
                self.url.push(parse_url(&node.url)?);
                self.pid.push(node.pid);
            }
        }
        Ok(self)
    }

    pub(super) fn duration_ns(&self) -> i64 {
        self.duration.as_secs() as i64 * SECOND_NS
    }

    fn tenants(&self) -> usize {
        self.tenants.map_or(self.shape.tenants(self.scale), |count| count as usize)
    }

    pub(super) fn small_senders(&self) -> f64 {
        self.small_senders.unwrap_or(self.shape.small_senders())
    }

    pub(super) fn company(&self) -> anyhow::Result<Company> {
        let named = self.header.iter().rfind(|(name, _)| name == TENANT_HEADER);
        let prefix = named.map(|(_, value)| value.to_str()).transpose()?.unwrap_or(TENANT);
        Ok(match self.tenants() {
            1 => Company::single(self.spec()),
            count => Company::with_tenants(self.spec(), count, prefix),
        })
    }

    fn spec(&self) -> Spec {
        let default_start_ns =
            if self.flat_out { now_ns() - self.duration_ns() } else { now_ns() + 2 * SECOND_NS };
        let start_ns =
            self.start.map_or(default_start_ns / SECOND_NS, jiff::Timestamp::as_second) * SECOND_NS;
        let deploy_ns = self.deploy_at.map(|after| start_ns + after.as_nanos() as i64);
        let mut spec = Spec {
            seed: self.seed,
            deploy_ns,
            zones: self.zones.into(),
            ..self.shape.spec(self.scale, start_ns)
        };
        if let [samples, lines, spans] = self.backfill[..] {
            let duration_s = self.duration.as_secs() as f64;
            let interval_ms = (spec.pods * SERIES_PER_POD) as f64 * duration_s * 1000.0 / samples;
            spec.scrape_interval_ns =
                (interval_ms.clamp(100.0, duration_s * 1000.0) as i64) * MILLISECOND_NS;
            spec.lines_per_second = lines / duration_s;
            spec.spans_per_second = spans / duration_s;
            spec.pod_lifetime_ns = self.duration_ns() / 4;
        }
        spec.pod_lifetime_ns =
            self.pod_lifetime.map_or(spec.pod_lifetime_ns, |life| life.as_nanos() as i64);
        spec.surge = self.incident.map(|after| {
            let surge_ns = start_ns + after.as_nanos() as i64;
            let calm_ns = self.calm_at.map(|after| start_ns + after.as_nanos() as i64);
            let fall_ns = calm_ns.map(|calm_ns| calm_ns..calm_ns + FALL_NS);
            let ramp_ns = surge_ns..surge_ns + self.ramp.as_nanos() as i64;
            Surge { ramp_ns, factor: 3, bursts: self.bursts.map(usize::from), fall_ns }
        });
        spec
    }

    pub(super) fn knows_all_parts(&self) -> bool {
        self.part == Part::WHOLE || self.meet.is_some()
    }

    pub(super) fn run(&self, Company { spec, tenants, .. }: &Company) -> Run {
        let on_disk = self.product == Product::Victoria;
        Run {
            data_ns: spec.start_ns..spec.start_ns + self.duration_ns(),
            signals: self.signals.clone(),
            scale: self.scale,
            series: spec.pods * SERIES_PER_POD,
            surge: spec.surge.clone().map(|surge| (surge.ramp_ns, surge.factor)),
            fall_ns: spec.surge.clone().and_then(|surge| surge.fall_ns),
            on_schedule: !self.flat_out,
            thinned: !self.backfill.is_empty(),
            dollars_per_gb: if on_disk { DOLLARS_PER_DISK_GB } else { DOLLARS_PER_BUCKET_GB },
            machine: self.machine,
            data: format!("{spec:?} of {:?} in {} tenants", self.signals, tenants.len()),
            sharing: format!(
                "{:?}",
                (
                    self.part.of,
                    &self.protocols,
                    &self.request_size,
                    self.small_senders(),
                    self.pace()
                )
            ),
        }
    }

    pub(super) fn pace(&self) -> Pace {
        if self.flat_out { Pace::FlatOut(self.in_flight as usize) } else { Pace::OnSchedule }
    }

    pub(super) fn urls(&self, signal: Signal) -> &[String] {
        let signal_urls = [&self.metrics_url, &self.logs_url, &self.traces_url][signal as usize];
        if signal_urls.is_empty() { &self.url } else { signal_urls }
    }

    pub(super) fn write_urls(&self, signal: Signal) -> &[String] {
        let otlp =
            matches!(self.protocols[signal as usize], Protocol::OtlpHttp | Protocol::OtlpGrpc);
        if otlp && !self.otlp_url.is_empty() { &self.otlp_url } else { self.urls(signal) }
    }

    pub(super) fn query_rates(&self) -> Rates {
        let share = if self.dashboards == Some(0) { 0.0 } else { 1.0 / self.part.of as f64 };
        let [queries, rules, look_ups, dashboards] =
            self.shape.readers(self.scale).map(|rate| rate * share);
        Rates {
            queries: self.dashboards.map_or(queries, f64::from),
            rules: self.rules.unwrap_or(rules),
            read_backs: self.read_backs.unwrap_or(0.0),
            look_ups: self.look_ups.unwrap_or(look_ups),
            dashboards: self.whole_dashboards.unwrap_or(dashboards),
            surge: self.query_surge,
        }
    }

    /// Treering promises that an acknowledged record is visible. The peers do not.
    pub(super) fn dashboard_lag_ns(&self) -> i64 {
        let usual_s = if self.product == Product::Treering { 0 } else { 45 };
        self.dashboard_lag.unwrap_or(Duration::from_secs(usual_s)).as_nanos() as i64
    }
}
