//! Questions for the system under test, each with the answer that the generator recomputes.

mod answer;
mod logs;
mod metrics;
pub mod panels;
mod traces;

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rayon::prelude::*;
use reqwest::StatusCode;

use crate::data::{Company, Random, SECOND_NS, Service, Signal, World};
use crate::send::{Part, Protocol};
use crate::target::{Pool, Product, for_tenant};
use answer::{Answer, Expected, Format};

const STATS_HEADER: &str = "x-treering-stats";
const QUERY_TIMEOUT: Duration = Duration::from_secs(300);
const SMALL_COUNT: u64 = 100_000;
const SPOT_CHECKS: usize = 50;
/// A store that has lost everything must not flood the terminal.
pub const MOST_WRONG_ANSWERS_SHOWN: usize = 20;

/// The data that questions may be about, and whom they are for.
#[derive(Clone)]
pub struct Scope {
    pub world: Arc<World>,
    pub product: Product,
    pub protocol: Protocol,
    /// In whole seconds. Every record up to its end has been acknowledged.
    pub window_ns: Range<i64>,
    /// No record, and no trace, starts at or after this.
    pub data_end_ns: i64,
    pub random: Random,
}

pub type Ask = fn(&mut Scope) -> Question;
type CountAll = fn(&Scope, Part) -> Vec<Question>;

/// The queries whose speed is measured once the data is in.
pub const SUITE: [(&str, Signal, Ask); 15] = [
    ("one metric of one service", Signal::Metrics, metrics::one_metric),
    ("sum(rate) of 1k series", Signal::Metrics, |scope| metrics::sum_of_rates(scope, 1_000)),
    ("sum(rate) of 100k series", Signal::Metrics, |scope| metrics::sum_of_rates(scope, 100_000)),
    ("histogram_quantile of 10k series", Signal::Metrics, metrics::wide_quantile),
    ("metric label values", Signal::Metrics, metrics::label_values),
    ("series of one service", Signal::Metrics, metrics::series),
    ("rare token in one service", Signal::Logs, |scope| logs::rare_token(scope, false)),
    ("rare token in all streams", Signal::Logs, |scope| logs::rare_token(scope, true)),
    ("log search", Signal::Logs, logs::search),
    ("count of lines by service", Signal::Logs, logs::count_by_service),
    ("log label values", Signal::Logs, logs::label_values),
    ("trace by id, present", Signal::Traces, traces::present),
    ("trace by id, absent", Signal::Traces, traces::absent),
    ("trace search", Signal::Traces, traces::search),
    ("trace tag values", Signal::Traces, traces::tag_values),
];

/// A part's share of the questions that together count every record of a signal, and then some that read records back whole.
pub fn audit(company: &Company, mut scope: Scope, signal: Signal, part: Part) -> Vec<Question> {
    let (count_all, spot_check): (CountAll, Ask) = match signal {
        Signal::Metrics => (metrics::count_all, metrics::one_pod),
        Signal::Logs => (logs::count_all, logs::some_lines),
        Signal::Traces => (traces::count_all, traces::present),
    };
    let counts = company.tenants.par_iter().enumerate().flat_map_iter(|(index, world)| {
        let counts =
            count_all(&Scope { world: world.clone(), ..scope.clone() }, part.turned(index));
        counts.into_iter().map(|question| question.about(world))
    });
    let mut questions: Vec<_> = counts.collect();
    for _ in 0..SPOT_CHECKS {
        let service = scope.random.below(company.service_count() as u64) as usize;
        scope.world = company.service(service).0.clone();
        questions.push(spot_check(&mut scope).about(&scope.world));
    }
    questions
}

impl Scope {
    /// Any service but the few giants.
    fn ordinary_service(&mut self) -> usize {
        let count = self.world.services.len();
        count / 20 + self.random.below((count - count / 20) as u64) as usize
    }

    /// The window's last part, in whole seconds.
    fn last(&self, length_ns: i64) -> Range<i64> {
        let length_ns = (length_ns / SECOND_NS).max(1) * SECOND_NS;
        self.window_ns.start.max(self.window_ns.end.saturating_sub(length_ns))..self.window_ns.end
    }

    /// The part of a window that can hold records.
    fn sent(&self, window_ns: Range<i64>) -> Range<i64> {
        window_ns.start.min(self.data_end_ns)..window_ns.end.min(self.data_end_ns)
    }

    /// Pieces of the window that are no longer than `longest_ns`, for range selectors, which are open on the left.
    fn slices(&self, longest_ns: i64) -> impl Iterator<Item = Range<i64>> + use<> {
        let step_ns = (longest_ns / SECOND_NS).clamp(1, 86_400) * SECOND_NS;
        let end_ns = self.window_ns.end;
        (self.window_ns.start - SECOND_NS..end_ns)
            .step_by(step_ns as usize)
            .map(move |start| start..end_ns.min(start + step_ns))
    }

    /// Runs of services that one counting query can name, with at most so many pods unless one service has more.
    fn service_groups(&self, most_pods: usize) -> Vec<Range<usize>> {
        let mut groups = Vec::new();
        let mut first = 0;
        let mut pods = 0;
        for (index, Service { slots, .. }) in self.world.services.iter().enumerate() {
            if index > first && (pods + slots.len() > most_pods || index - first >= 100) {
                groups.push(first..index);
                first = index;
                pods = 0;
            }
            pods += slots.len();
        }
        groups.push(first..self.world.services.len());
        groups
    }
}

/// The nanoseconds that a range selector over `window_ns` covers.
fn left_open(window_ns: &Range<i64>) -> Range<i64> {
    window_ns.start + 1..window_ns.end + 1
}

fn seconds(time_ns: i64) -> String {
    (time_ns / SECOND_NS).to_string()
}

fn rfc3339(time_ns: i64) -> String {
    jiff::Timestamp::from_nanosecond(time_ns.into()).unwrap_or_default().to_string()
}

pub struct Question {
    tenant: Option<String>,
    path: String,
    parameters: Vec<(&'static str, String)>,
    format: Format,
    expected: Expected,
    /// How many records it counts, if it is part of an audit.
    pub counts: u64,
    /// Smaller questions that together count the same, for a node that refuses this one.
    pub pieces: Vec<Question>,
    /// Off by default, so that a repeated query is run again.
    pub allows_result_cache: bool,
    pub timeout: Duration,
}

pub struct Reply {
    /// The last address that was tried.
    url: String,
    asked_at: jiff::Timestamp,
    pub moved_on: bool,
    /// What the store says that the query used, on all its nodes.
    pub cpu_seconds: f64,
    pub body: anyhow::Result<bytes::Bytes>,
}

/// The worse is the greater.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// The query moved on if an address took the query, and then died or fell silent.
    Right { moved_on: bool },
    /// The query got an error, which the promises allow during a fault.
    Failed(String),
    /// The first line says what differs. The others have the node, the whole query and both answers.
    Wrong(String),
}

impl Question {
    fn new(
        path: impl Into<String>,
        parameters: Vec<(&'static str, String)>,
        format: Format,
        expected: Expected,
    ) -> Self {
        Self {
            tenant: None,
            path: path.into(),
            parameters,
            format,
            expected,
            counts: 0,
            pieces: Vec::new(),
            allows_result_cache: false,
            timeout: QUERY_TIMEOUT,
        }
    }

    /// A query in VictoriaLogs' language, which VictoriaTraces speaks too.
    fn logsql(
        filter: &str,
        window_ns: &Range<i64>,
        pipes: &str,
        format: Format,
        expected: Expected,
    ) -> Self {
        let query = format!(
            "_time:[{}, {}) {filter} {pipes}",
            rfc3339(window_ns.start),
            rfc3339(window_ns.end)
        );
        Self::new("/select/logsql/query", vec![("query", query)], format, expected)
    }

    /// Addresses it to the tenant whose data it asks about.
    #[must_use]
    pub fn about(self, world: &World) -> Self {
        let pieces = self.pieces.into_iter().map(|piece| piece.about(world)).collect();
        Self { tenant: world.spec.tenant.clone(), pieces, ..self }
    }

    /// Whether it counts so few records of one of many tenants that it mostly waits.
    pub fn is_small(&self) -> bool {
        self.tenant.is_some() && self.counts < SMALL_COUNT
    }

    fn counting(self) -> Self {
        Self { counts: self.expected.total() as u64, ..self }
    }

    /// The time runs until the last byte of the reply, and leaves out the checking.
    pub async fn ask(&self, pool: &Pool) -> (Duration, Verdict) {
        let began = Instant::now();
        let reply = self.fetch(pool).await;
        (began.elapsed(), self.judge(reply, |_| &self.expected))
    }

    pub async fn fetch(&self, pool: &Pool) -> Reply {
        let asked_at = jiff::Timestamp::now();
        let mut moved_on = false;
        let mut cpu_seconds = 0.0;
        let (url, body) = self.fetch_anywhere(pool, &mut moved_on, &mut cpu_seconds).await;
        Reply { url: url.to_owned(), asked_at, moved_on, cpu_seconds, body }
    }

    pub fn describe(&self, error: &anyhow::Error) -> String {
        format!("{error:#}; asked {:.700}", self.spelt())
    }

    fn spelt(&self) -> String {
        let tenant = self.tenant.as_ref().map(|name| format!(" of {name}")).unwrap_or_default();
        format!("{}{tenant} {:?}", self.path, self.parameters)
    }

    /// A wrong answer is printed at once.
    pub fn judge<E: Borrow<Expected>>(
        &self,
        reply: Reply,
        expect: impl FnOnce(&mut Answer) -> E,
    ) -> Verdict {
        static WRONG_ANSWERS: AtomicUsize = AtomicUsize::new(0);
        let Reply { url, asked_at, moved_on, body, .. } = reply;
        let body = match body {
            Ok(body) => body,
            Err(error) => return Verdict::Failed(self.describe(&error)),
        };
        let (error, details) = match self.format.parse(&body) {
            Err(error) => (error, format!("  the reply: {:.2000}", String::from_utf8_lossy(&body))),
            Ok(mut answer) => {
                let expected = expect(&mut answer);
                match expected.borrow().check(&answer) {
                    Ok(()) => return Verdict::Right { moved_on },
                    Err(error) => (error, expected.borrow().beside(&answer)),
                }
            }
        };
        let problem = format!("{error:#}, at {asked_at}\n  asked {url}{}\n{details}", self.spelt());
        if WRONG_ANSWERS.fetch_add(1, Relaxed) < MOST_WRONG_ANSWERS_SHOWN {
            eprintln!("WRONG ANSWER: {problem}");
        }
        Verdict::Wrong(problem)
    }

    /// Moves on from an address that is dead or paused, as a load balancer does. Returns the last one that it tried.
    async fn fetch_anywhere<'a>(
        &self,
        pool: &'a Pool,
        moved_on: &mut bool,
        cpu_seconds: &mut f64,
    ) -> (&'a str, anyhow::Result<bytes::Bytes>) {
        let mut tries_left = pool.urls().count();
        loop {
            let member = pool.next();
            tries_left -= 1;
            let (error, is_gone) = match member.unless_silent(self.get(pool, &member.url)).await {
                Some(Ok((status, used_seconds, body))) => {
                    *cpu_seconds = used_seconds;
                    return (&member.url, self.accept(status, body));
                }
                None => {
                    *moved_on = true;
                    (anyhow::anyhow!("{} stopped answering", member.url), true)
                }
                Some(Err(error)) => {
                    *moved_on |= !error.is_connect();
                    let is_gone = error.is_connect() || pool.check(member).await.is_err();
                    (error.without_url().into(), is_gone)
                }
            };
            if !(is_gone && pool.fail_over(member) && tries_left > 0) {
                return (&member.url, Err(error));
            }
        }
    }

    async fn get(
        &self,
        pool: &Pool,
        url: &str,
    ) -> reqwest::Result<(StatusCode, f64, bytes::Bytes)> {
        let request = pool.client.get(format!("{url}{}", self.path)).query(&self.parameters);
        let request = for_tenant(request, self.tenant.as_deref());
        let mut request = request.header("accept", self.format.media_type());
        if !self.allows_result_cache {
            request = request.header("cache-control", "no-store");
        }
        let reply = request.header(STATS_HEADER, "1").timeout(self.timeout).send().await?;
        let cpu_seconds = reply.headers().get(STATS_HEADER).and_then(|stats| {
            serde_json::from_slice::<serde_json::Value>(stats.as_bytes()).ok()?["cpu_seconds"]
                .as_f64()
        });
        Ok((reply.status(), cpu_seconds.unwrap_or_default(), reply.bytes().await?))
    }

    fn accept(&self, status: StatusCode, body: bytes::Bytes) -> anyhow::Result<bytes::Bytes> {
        if status == StatusCode::NOT_FOUND && self.format.is_trace() {
            return Ok(bytes::Bytes::new());
        }
        anyhow::ensure!(status.is_success(), "{status}: {:.300}", String::from_utf8_lossy(&body));
        Ok(body)
    }
}
