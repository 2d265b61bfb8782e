//! Log lines. Each service has one format and its own few dozen statements, filled with ids and numbers.

use std::ops::Range;

use jiff::civil::DateTime;

use super::words::{
    BAD_STATUSES, Capital, EXCEPTIONS, FAILURES, GOOD_STATUSES, NOUNS, OUTCOMES, USER_AGENTS, Uuid,
    VERBS, address,
};
use super::{Cadence, Pod, Random, Service, World, put};

const STATEMENTS_PER_SERVICE: u64 = 40;
/// Consecutive lines of a pod that share a trace and a user.
const LINES_PER_REQUEST: u64 = 2;

#[derive(Clone, Copy)]
pub enum LineFormat {
    Logfmt,
    Json,
    Access,
    Java,
    Klog,
}
use LineFormat::{Access, Java, Json, Klog, Logfmt};
const FORMATS: [LineFormat; 10] =
    [Json, Logfmt, Access, Java, Json, Logfmt, Klog, Json, Logfmt, Java];

/// One log line. It is reused as a buffer.
#[derive(Clone, Debug, Default)]
pub struct Line {
    pub time_ns: i64,
    pub text: String,
    /// `debug`, `info`, `warn` or `error`.
    pub level: &'static str,
    /// The trace that the text names.
    pub trace_id: Option<u128>,
    /// Where the text has a word that no other line has.
    pub unique_word: Option<Range<usize>>,
}

/// What one line says, whatever its format.
struct Event<'a> {
    service: &'a Service,
    /// The same for every line of this statement.
    statement: Random,
    /// The same for every line of this request.
    request: Random,
    random: Random,
    time: DateTime,
    verb: &'static str,
    noun: &'static str,
    outcome: &'static str,
    source_line: u64,
}

impl World {
    /// When a slot's lines are written.
    pub fn lines(&self, slot: usize) -> &Cadence {
        &self.slots[slot].lines
    }

    pub fn line_format(&self, service: usize) -> LineFormat {
        FORMATS[service % FORMATS.len()]
    }

    /// A pod's stream labels, sorted by name.
    pub fn stream_labels<'a>(&'a self, pod: &'a Pod) -> [(&'static str, &'a str); 6] {
        let service = &self.services[pod.service];
        [
            ("cluster", &pod.cluster),
            ("container", "app"),
            ("namespace", &service.namespace),
            ("node", &pod.node),
            ("pod", &pod.name),
            ("service_name", &service.name),
        ]
    }

    pub fn line(&self, slot: usize, number: u64, line: &mut Line) {
        let service = self.service_of(slot);
        let cadence = self.lines(slot);
        let mut random = cadence.random.at(number).at(1);
        let mut request = cadence.random.at(number / LINES_PER_REQUEST).at(2);
        let mut statement = service.random.at(3).at(random.skewed(STATEMENTS_PER_SERVICE));
        line.time_ns = cadence.time_ns(number);
        line.text.clear();
        line.unique_word = None;
        line.level = match random.below(1000) {
            0..20 => "error",
            500.. if self.is_failing(slot, line.time_ns) => "error",
            20..70 => "warn",
            _ if statement.at(1).chance(0.15) => "debug",
            _ => "info",
        };
        let format = self.line_format(self.slots[slot].service);
        line.trace_id =
            (matches!(format, Json | Logfmt | Java) && request.chance(0.5)).then(|| {
                let first_ns = cadence.time_ns(number - number % LINES_PER_REQUEST);
                let lane = match service.lanes.as_slice() {
                    [] => request.below(self.usual_lane_count() as u64) as usize,
                    lanes => request.pick(lanes),
                };
                let started = self.traces(lane).count_before(first_ns);
                self.trace_id(lane, started.saturating_sub(1 + request.below(32)))
            });
        // The program reads its clock a little before the container runtime stamps the line.
        let written_ns = line.time_ns - 20_000 - random.below(400_000) as i64;
        let written = jiff::Timestamp::from_nanosecond(written_ns.into()).unwrap_or_default();
        let event = Event {
            service,
            time: jiff::tz::Offset::UTC.to_datetime(written),
            verb: statement.pick(VERBS),
            noun: if statement.chance(0.5) { service.noun } else { statement.pick(NOUNS) },
            outcome: if matches!(line.level, "error" | "warn") {
                "failed"
            } else {
                statement.at(2).pick(OUTCOMES)
            },
            source_line: 20 + statement.below(600),
            statement,
            request,
            random,
        };
        match format {
            Logfmt => event.logfmt(line),
            Json => event.json(line),
            Access => event.access(line),
            Java => event.java(line),
            Klog => event.klog(line),
        }
    }
}

/// How a format writes a field: the text before its name, before its value, and around a string.
struct Punctuation(&'static str, &'static str, &'static str);

impl Event<'_> {
    fn logfmt(mut self, line: &mut Line) {
        let Self { time, verb, noun, outcome, source_line, .. } = self;
        put!(
            &mut line.text,
            "ts={time:.6}Z level={} caller={noun}/{verb}.go:{source_line}",
            line.level
        );
        put!(&mut line.text, " msg=\"{verb} {noun} {outcome}\"");
        self.fields(&Punctuation(" ", "=", ""), line);
    }

    fn json(mut self, line: &mut Line) {
        let Self { time, verb, noun, outcome, .. } = self;
        put!(
            &mut line.text,
            r#"{{"time":"{time:.3}Z","level":"{}","logger":"{}.{noun}""#,
            line.level,
            self.service.name
        );
        put!(&mut line.text, r#","message":"{} {noun} {outcome}""#, Capital(verb));
        self.fields(&Punctuation(",\"", "\":", "\""), line);
        line.text.push('}');
    }

    fn klog(mut self, line: &mut Line) {
        let Self { time, verb, noun, outcome, source_line, .. } = self;
        let severity = char::from(line.level.as_bytes()[0].to_ascii_uppercase());
        put!(
            &mut line.text,
            "{severity}{:02}{:02} {:.6}       1 ",
            time.month(),
            time.day(),
            time.time()
        );
        put!(
            &mut line.text,
            "{noun}_controller.go:{source_line}] \"{} {noun} {outcome}\"",
            Capital(verb)
        );
        self.fields(&Punctuation(" ", "=", "\""), line);
    }

    fn fields(&mut self, &Punctuation(open, is, quote): &Punctuation, line: &mut Line) {
        let text = &mut line.text;
        let random = &mut self.random;
        let present = self.statement.bits();
        let noun = self.noun;
        let has = |field: u32| present >> field & 1 == 1;
        if let Some(trace_id) = line.trace_id {
            put!(text, "{open}trace_id{is}{quote}{trace_id:032x}{quote}{open}span_id{is}{quote}");
            put!(text, "{:016x}{quote}", self.request.at(1).bits());
        }
        if has(0) {
            let (method, route) = &self.service.routes[self.request.at(2).skewed(6) as usize];
            let status =
                random.pick(if line.level == "error" { BAD_STATUSES } else { GOOD_STATUSES });
            put!(
                text,
                "{open}method{is}{quote}{method}{quote}{open}route{is}{quote}{route}{quote}{open}status{is}{status}"
            );
        }
        if has(1) || has(2) {
            let micros = (self.statement.spread(1.0) * random.spread(0.8) * 12e3) as u64;
            put!(text, "{open}duration_ms{is}{}.{:03}", micros / 1000, micros % 1000);
        }
        if has(3) {
            put!(text, "{open}user_id{is}{}", user_id(self.request.at(3)));
        }
        if has(4) && has(5) {
            put!(
                text,
                "{open}{noun}_id{is}{quote}{}{quote}",
                Uuid(self.request.at(4).bits(), self.request.at(5).bits())
            );
        } else if has(4) || has(5) && has(9) {
            put!(text, "{open}event_id{is}{quote}");
            put_unique_word(text, random, &mut line.unique_word);
            text.push_str(quote);
        }
        if has(6) && has(7) {
            put!(
                text,
                "{open}items{is}{}{open}attempt{is}{}",
                random.skewed(200),
                1 + random.below(20) / 19
            );
        }
        if has(8) && has(9) {
            put!(
                text,
                "{open}peer{is}{quote}{}:5432{quote}",
                address(10 << 24 | self.statement.at(random.below(6)).below(1 << 24))
            );
        }
        if self.outcome == "failed" {
            put!(text, "{open}error{is}\"{}\"", random.pick_skewed(FAILURES));
        }
    }

    fn access(mut self, line: &mut Line) {
        let text = &mut line.text;
        let random = &mut self.random;
        let mut client = Random::new(user_id(self.request.at(3)));
        let (method, route) = &self.service.routes[random.skewed(6) as usize];
        put!(
            text,
            "{} - - [{} +0000] \"{method} ",
            address(client.bits()),
            self.time.strftime("%d/%b/%Y:%H:%M:%S")
        );
        put_path(text, route, random);
        let status = random.pick(if line.level == "error" { BAD_STATUSES } else { GOOD_STATUSES });
        let bytes = (random.spread(1.2) * 1800.0) as u64;
        let millis = (random.spread(0.9) * 25.0) as u64;
        put!(text, " HTTP/1.1\" {status} {bytes} \"https://www.larkspur.example/{}\" ", self.noun);
        put!(
            text,
            "\"{}\" {}.{:03} ",
            client.pick_skewed(USER_AGENTS),
            millis / 1000,
            millis % 1000
        );
        put_unique_word(text, random, &mut line.unique_word);
        put!(text, "{:016x}", random.bits());
        if let Some(word) = &mut line.unique_word {
            word.end = text.len();
        }
    }

    fn java(mut self, line: &mut Line) {
        let Self { time, verb, noun, outcome, .. } = self;
        let text = &mut line.text;
        let random = &mut self.random;
        let package = self.service.noun;
        put!(text, "{} {:.3} ", time.date(), time.time());
        text.extend(line.level.chars().map(|letter| letter.to_ascii_uppercase()));
        put!(text, " 1 --- [http-nio-8080-exec-{}] ", 1 + self.request.at(1).below(32));
        if let Some(trace_id) = line.trace_id {
            put!(text, "[trace_id={trace_id:032x}] ");
        }
        put!(text, "c.l.{package}.{}Service : Request to {verb} {noun} ", Capital(noun));
        put_unique_word(text, random, &mut line.unique_word);
        put!(
            text,
            " for user {} {outcome} in {} ms",
            user_id(self.request.at(3)),
            (random.spread(1.0) * 20.0) as u64
        );
        if line.level == "error" {
            put!(text, "\n{}: ", random.pick_skewed(EXCEPTIONS));
            put_stack_trace(text, package, self.statement, random);
        }
    }
}

/// A few users make most requests.
pub(super) fn user_id(mut random: Random) -> u64 {
    10_000_000 + Random::new(random.skewed(20_000_000)).below(90_000_000)
}

fn put_unique_word(text: &mut String, random: &mut Random, place: &mut Option<Range<usize>>) {
    put!(text, "{:016x}", random.bits());
    *place = Some(text.len() - 16..text.len());
}

/// Fills in a route's id.
pub(super) fn put_path(text: &mut String, route: &str, random: &mut Random) {
    match route.split_once("{id}") {
        Some((before, after)) => {
            put!(text, "{before}{}{after}", 100_000 + random.skewed(5_000_000))
        }
        None => text.push_str(route),
    }
}

/// A failure's message and frames. The frames depend only on the `site` that failed.
pub(super) fn put_stack_trace(
    text: &mut String,
    package: &str,
    mut site: Random,
    random: &mut Random,
) {
    text.push_str(random.pick_skewed(FAILURES));
    for _ in 0..6 + site.below(14) {
        let class = Capital(site.pick(NOUNS));
        let method = site.pick(VERBS);
        put!(
            text,
            "\n\tat com.larkspur.{package}.{class}Handler.{method}({class}Handler.java:{})",
            20 + site.below(400)
        );
    }
}
