//! Seeded lines and queries, awkward ones among them.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::support::{Line, SECOND, START};

pub struct Generator(pub StdRng);

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn pick<'t>(&mut self, choices: &[&'t str]) -> &'t str {
        choices.choose(&mut self.0).unwrap()
    }

    /// Lines of the hour from `start`. With `faults`, some are malformed, escaped or tied in time.
    pub fn lines(&mut self, start: i64, count: usize, faults: bool) -> Vec<Line> {
        (0..count).map(|index| self.line(start, index, faults)).collect()
    }

    fn line(&mut self, start: i64, index: usize, faults: bool) -> Line {
        let format = self.pick(&["json", "logfmt", "text"]);
        let service = self.pick(&["api", "web", "db"]);
        let pod = self.pick(&["a", "b"]);
        let level = self.pick(&["info", "info", "warn", "error"]);
        let status = self.pick(&["200", "200", "404", "500"]);
        let took = self.0.random_range(1..2000);
        let message = self.pick(&["served", "connection refused", "Timeout", "café open"]);
        let size = self.0.random_range(1..5000);
        let host = self.0.random_range(1..20);
        let mut text = match format {
            "json" => format!(
                r#"{{"level":"{level}","status":{status},"duration":"{took}ms","msg":"{message}","req":{{"ip":"10.0.0.{host}","tags":["x","y"]}},"size":{size},"pod":"p{host}"}}"#
            ),
            "logfmt" => format!(
                r#"level={level} status={status} duration={took}ms msg="{message}" req.ip=10.0.0.{host} size={size} empty="#
            ),
            _ => format!("10.0.0.{host} GET /{service}/{size} {status} {message}"),
        };
        let mut time = start + self.0.random_range(0..3600) * SECOND + index as i64;
        match self.0.random_range(0..if faults { 25 } else { 1 }) {
            1 => text.truncate(text.floor_char_boundary(self.0.random_range(0..text.len()))),
            2 => {
                text =
                    text.replace(r#""error""#, r#""\u0065rror""#).replace("served", r"serv\u0065d")
            }
            3 => text = text.replace(status, "none"),
            4..8 => time -= (time - start) % (60 * SECOND),
            _ => {}
        }
        let stream =
            format!(r#"service_name="{service}" pod="{pod}" format="{format}" namespace="prod""#);
        let extra = self.pick(&["", "", r#"trace_id="t1""#, r#"trace_id="t2" pod="m""#]);
        Line::new(&stream, time, &text, &format!(r#"detected_level="{level}" {extra}"#))
    }

    pub fn selector(&mut self) -> &'static str {
        self.pick(&[
            r#"{namespace="prod"}"#,
            r#"{service_name="api"}"#,
            r#"{service_name=~"api|web", pod!="b"}"#,
            r#"{format="json"}"#,
            r#"{format=~"log.+", service_name!~"d."}"#,
        ])
    }

    pub fn stages(&mut self) -> String {
        let count = self.0.random_range(0..4);
        (0..count).map(|_| format!(" {}", self.pick(STAGES))).collect()
    }

    pub fn logs(&mut self) -> String {
        format!("{}{}", self.selector(), self.stages())
    }

    pub fn metric(&mut self, depth: usize) -> String {
        let grouping = self.pick(&[
            "",
            " by (service_name)",
            " by (level, detected_level)",
            " by (pod, status)",
            " by (pod_extracted)",
            " by (format, trace_id)",
        ]);
        match self.0.random_range(0..if depth == 0 { 2 } else { 5 }) {
            0 => {
                let op = self.pick(&["count_over_time", "rate", "bytes_over_time", "bytes_rate"]);
                let logs = self.logs();
                let range = self.range();
                let guard =
                    self.pick(&["", r#" | __error__="""#, " | drop __error__, __error_details__"]);
                let fold = self.pick(&["sum", "sum", "sum", "count"]);
                format!("{fold}{grouping} ({op}({logs}{guard} {range}))")
            }
            1 => {
                let op = self.pick(&[
                    "avg_over_time(",
                    "min_over_time(",
                    "max_over_time(",
                    "stddev_over_time(",
                    "quantile_over_time(0.9, ",
                    "first_over_time(",
                    "last_over_time(",
                ]);
                let logs = self.logs();
                let range = self.range();
                let parser = self.pick(&["json", "logfmt"]);
                let value = self.pick(&["size", "status", "duration(duration)", "bytes(size)"]);
                let grouping = if grouping.is_empty() { " by ()" } else { grouping };
                format!(
                    r#"{op}{logs} | {parser} | unwrap {value} | __error__="" {range}){grouping}"#
                )
            }
            2 => format!(
                "{}{grouping} ({})",
                self.pick(&["sum", "avg", "min", "max"]),
                self.metric(depth - 1)
            ),
            3 => {
                let op = self.pick(&["+", "/", "or", "and", "unless", "* on (service_name)"]);
                format!("({}) {op} ({})", self.metric(depth - 1), self.metric(depth - 1))
            }
            _ => format!(
                "({}) {}",
                self.metric(depth - 1),
                self.pick(&["* 2", "> 3.0001", "< bool 50.0001"])
            ),
        }
    }

    fn range(&mut self) -> &'static str {
        self.pick(&["[1m]", "[5m]", "[7m30s]", "[1h]", "[5m] offset 90s"])
    }
}

pub fn well_formed_lines() -> Vec<Line> {
    Generator::new(1).lines(START, 600, false)
}

const STAGES: &[&str] = &[
    r#"|= "error""#,
    r#"|= "refused" or "500""#,
    r#"!= "served" or "info""#,
    r#"|= """#,
    r#"|~ "(?i)timeout""#,
    r#"|~ `(warn|error).*\d{4}ms`"#,
    r#"!~ "café|404""#,
    r#"|> "<_> GET <_> 200 <_>""#,
    r#"|= ip("10.0.0.0/29")"#,
    "| json",
    "| json",
    "| logfmt",
    "| logfmt --strict --keep-empty",
    r#"| logfmt level, code="status""#,
    r#"| json level, tag="req.tags[1]", req"#,
    r#"| pattern "<ip> GET <path> <status> <msg>""#,
    r#"| regexp `(?P<status>[245]0[04]) (?P<msg>\w+)`"#,
    r#"| json | level="error""#,
    r#"| logfmt | msg="served""#,
    r#"| level="error""#,
    r#"| detected_level="warn""#,
    r#"| pod="m" or trace_id="t1""#,
    r#"| pod_extracted="m""#,
    r#"| pod="a", detected_level=~"warn|error""#,
    "| status >= 404",
    "| duration > 1s or size < 1KB",
    r#"| req_ip = ip("10.0.0.1-10.0.0.9")"#,
    r#"| __error__="""#,
    "| drop pod, trace_id",
    r#"| drop level="info""#,
    "| keep service_name, level, size, status",
    r#"| line_format "{{.level | upper}} {{.status}} {{__line__ | trunc 9}}""#,
    r#"| label_format level=detected_level"#,
    r#"| label_format status="{{if eq .pod `a`}}200{{else}}{{len .pod}}{{end}}""#,
    "| decolorize",
];
