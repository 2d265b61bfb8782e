//! Two clusters under random rules, with senders that go on during imports, and imports that are
//! killed or overlap. Every total is exact, or the import has named what it left out.
//!
//! A seed fixes the records and the order of events, but not their timing.

use std::{
    collections::BTreeMap,
    process::Stdio,
    thread::{scope, sleep},
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use reqwest::blocking::RequestBuilder;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, HTTP},
    importing::{export_deltas, import_command, past_second, try_import},
    senders::{deliver, loki_push},
};

const REQUESTS: usize = 36;
const GROUPS: u32 = 3;
const RULES: [&str; 3] = ["{}", "{drop_labels: [pod]}", "{drop_labels: [zone]}"];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Sum,
    Histogram,
    Exponential,
    Lines,
}

/// When a request is sent to one cluster.
#[derive(Clone, Copy, PartialEq)]
enum When {
    Before,
    During,
    After,
    Never,
}

struct Request {
    number: usize,
    kind: Kind,
    /// A label that no rule changes, by which the totals are compared.
    group: u32,
    /// The pod, time and value of each delta, or of each line.
    records: Vec<(u32, i64, u64)>,
    to_source: When,
    to_target: When,
}

struct Trial {
    tenant: String,
    source: String,
    target: String,
    start: i64,
    requests: Vec<Request>,
}

impl Request {
    fn draw(random: &mut StdRng, number: usize, start: i64, may_miss_source: bool) -> Self {
        use When::{After, Before, During, Never};
        let kinds = [Kind::Sum, Kind::Histogram, Kind::Exponential, Kind::Lines];
        let kind = kinds[random.random_range(0..4)];
        let spread_ms = [1, 8, 3000][random.random_range(0..3)];
        let is_coarse = random.random_bool(0.5);
        let record = |place: i64| {
            let millis = start + random.random_range(0..spread_ms);
            // Only their nanoseconds tell equal deltas apart. Lines have twins, and a key.
            let nanos = match kind {
                Kind::Lines if is_coarse => millis / 1000 * 1_000_000_000,
                Kind::Lines => millis * 1_000_000 + 7,
                _ => millis * 1_000_000 + 10 + number as i64 * 100 + place,
            };
            (random.random_range(0..6), nanos, random.random_range(1..4))
        };
        let records = (0..1 + number as i64 % 12).map(record).collect();
        // Lines that are alike and split between the clusters would pass for the same ones.
        let is_split = may_miss_source && kind != Kind::Lines && random.random_bool(0.1);
        Self {
            number,
            kind,
            group: random.random_range(0..GROUPS),
            records,
            to_source: [Before, Before, During, After, Never]
                [if is_split { 4 } else { random.random_range(0..4) }],
            to_target: [Before, During, After, Never]
                [if is_split { 0 } else { random.random_range(0..4) }],
        }
    }

    fn build(&self, url: &str) -> RequestBuilder {
        let line = |&(pod, nanos, value): &(u32, i64, u64)| {
            let stream = json!({"group": self.group.to_string(), "pod": (pod % 2).to_string()});
            json!({"stream": stream, "values": [[nanos.to_string(), format!("line {value}")]]})
        };
        let point = |&(pod, nanos, value): &(u32, i64, u64)| {
            let labels = [("group", self.group), ("pod", pod), ("zone", pod % 2)];
            let attributes =
                labels.map(|(key, value)| json!({"key": key, "value": {"intValue": value}}));
            let mut point = json!({"timeUnixNano": nanos, "attributes": attributes});
            let fields = match self.kind {
                Kind::Histogram => json!({
                    "count": value, "sum": value, "explicitBounds": [1 + pod % 2],
                    "bucketCounts": [1, value - 1],
                }),
                Kind::Exponential => json!({
                    "count": value, "scale": pod % 2, "positive": {"offset": pod, "bucketCounts": [value]},
                }),
                _ => json!({"asInt": value}),
            };
            point.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
            point
        };
        let points = Vec::from_iter(self.records.iter().map(point));
        match self.kind {
            Kind::Sum => export_deltas(url, ["d", "sum"], &points),
            Kind::Histogram => export_deltas(url, ["h", "histogram"], &points),
            Kind::Exponential => export_deltas(url, ["e", "exponentialHistogram"], &points),
            Kind::Lines => loki_push(url, self.records.iter().map(line).collect())
                .header("idempotency-key", self.number),
        }
    }

    fn total(&self) -> u64 {
        self.records.iter().map(|record| if self.kind == Kind::Lines { 1 } else { record.2 }).sum()
    }
}

impl Trial {
    /// Each cluster gets its requests in an order of its own, and the target some of them twice.
    fn send(&self, when: When, random: &mut StdRng) {
        let to_source = self.requests.iter().filter(|it| it.to_source == when);
        let is_resent = |it: &Request| it.to_target == When::Before && it.number.is_multiple_of(3);
        let to_target = self.requests.iter().filter(|it| it.to_target == when || is_resent(it));
        let all =
            to_source.map(|it| (it, &self.source)).chain(to_target.map(|it| (it, &self.target)));
        let mut all = Vec::from_iter(all);
        all.shuffle(random);
        scope(|scope| {
            for (request, url) in all {
                let pause = Duration::from_millis(
                    random.random_range(0..if when == When::During { 9000 } else { 300 }),
                );
                scope.spawn(move || {
                    sleep(pause);
                    let (status, reply) =
                        deliver(request.build(url).header("X-Scope-OrgID", &self.tenant));
                    let may_be_fenced = when != When::Before && *url == self.target;
                    let is_taken = status < 300 && !reply.contains("rejected");
                    assert!(is_taken || may_be_fenced && reply.contains(" imported: "), "{reply}");
                });
            }
        });
    }

    fn kill_imports(&self, signal: &str, random: &mut StdRng) {
        for _ in 0..3 {
            let end = self.start + random.random_range(0..5000);
            let mut command =
                import_command(&self.source, &self.target, signal, [self.start - 2000, end]);
            command.args(["--tenant", &self.tenant]).stdout(Stdio::null()).stderr(Stdio::null());
            let mut import = command.spawn().unwrap();
            sleep(Duration::from_millis(random.random_range(500..7000)));
            import.kill().unwrap();
            import.wait().unwrap();
        }
    }

    fn import(&self, signal: &str, flags: &[&str]) -> Result<(), String> {
        let flags = [&["--tenant", &self.tenant], flags].concat();
        try_import(
            &self.source,
            &self.target,
            signal,
            [self.start - 2000, self.start + 5000],
            &flags,
        )
    }

    /// Each total that differs from what was sent, with the name of its metric, and the difference.
    fn errors(&self) -> Vec<(&'static str, String, i64)> {
        let mut errors = Vec::new();
        for (kind, name, query) in [
            (Kind::Sum, "d", "sum_over_time(d[1m])"),
            (Kind::Histogram, "h_count", "sum_over_time(h_count[1m])"),
            (Kind::Histogram, "h_sum", "sum_over_time(h_sum[1m])"),
            (Kind::Histogram, "h_bucket", r#"sum_over_time(h_bucket{le="+Inf"}[1m])"#),
            (Kind::Exponential, "e", "histogram_count(sum_over_time(e[1m]))"),
            (Kind::Lines, "lines", r#"count_over_time({group=~".+"}[1m])"#),
        ] {
            let mut excess = BTreeMap::<String, i64>::new();
            for request in self.requests.iter().filter(|request| request.kind == kind) {
                *excess.entry(request.group.to_string()).or_default() -= request.total() as i64;
            }
            let api = if kind == Kind::Lines { "/loki" } else { "" };
            let time = (self.start / 1000 + 10).to_string();
            let request = HTTP.get(format!("{}{api}/api/v1/query", self.target));
            let request =
                request.query(&[("query", format!("sum by (group) ({query})")), ("time", time)]);
            let (_, reply) = deliver(request.header("X-Scope-OrgID", &self.tenant));
            let reply: Value = serde_json::from_str(&reply).unwrap();
            for series in reply["data"]["result"].as_array().unwrap() {
                let group = series["metric"]["group"].as_str().unwrap().to_owned();
                *excess.entry(group).or_default() +=
                    series["value"][1].as_str().unwrap().parse::<i64>().unwrap();
            }
            errors.extend(
                excess.into_iter().filter(|it| it.1 != 0).map(|(group, by)| (name, group, by)),
            );
        }
        errors
    }

    fn run(&self, random: &mut StdRng) {
        let tenant = &self.tenant;
        self.send(When::Before, random);
        scope(|scope| {
            for signal in
                ["logs", "metrics", "logs", "metrics"].into_iter().take(random.random_range(2..5))
            {
                let mut random = StdRng::seed_from_u64(random.random());
                scope.spawn(move || self.kill_imports(signal, &mut random));
            }
            self.send(When::During, random);
        });
        self.send(When::After, random);
        assert_eq!(self.import("logs", &[]), Ok(()), "{tenant}");
        let said = self.import("metrics", &[]).err().unwrap_or_default();
        let has_split_senders = self.requests.iter().any(|it| it.to_source == When::Never);
        assert!(said.is_empty() || has_split_senders, "{tenant}: {said}");
        for (name, group, excess) in self.errors() {
            let series = format!(r#"{{__name__="{name}", group="{group}""#);
            let is_named =
                said.lines().any(|line| line.starts_with("left out") && line.contains(&series));
            assert!(excess < 0 && is_named, "{tenant}: {series} is off by {excess}: {said}");
        }
        assert_eq!(self.import("metrics", &["--distinct-deltas"]), Ok(()), "{tenant}");
        self.send(When::During, random);
        assert_eq!(self.errors(), [], "{tenant}");
    }
}

#[test]
fn every_total_is_exact_or_named_with_late_senders_relabelling_and_killed_imports() {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first: u64 = number("TREERING_FIRST_SEED", 0);
    let seeds = first..first + number("TREERING_SEEDS", 9);
    let source = Cluster::start(1, &[]);
    let target = Cluster::start(2, &[]);
    for (cluster, divisor) in [(&source, 1), (&target, 3)] {
        let rules = seeds
            .clone()
            .map(|seed| format!("seed{seed}: {}", RULES[(seed / divisor % 3) as usize]));
        let limits = format!("overrides: {{{}}}", Vec::from_iter(rules).join(", "));
        assert_eq!(
            deliver(HTTP.put(format!("{}/admin/limits", cluster.url(0))).body(limits)).0,
            204
        );
    }
    let start = past_second();
    scope(|scope| {
        for seed in seeds {
            let mut random = StdRng::seed_from_u64(seed);
            let draw = |number| Request::draw(&mut random, number, start, seed % 2 == 1);
            let trial = Trial {
                requests: (0..REQUESTS).map(draw).collect(),
                tenant: format!("seed{seed}"),
                source: source.url(0).into(),
                target: target.url(seed as usize % 2).into(),
                start,
            };
            scope.spawn(move || trial.run(&mut random));
        }
    });
}
