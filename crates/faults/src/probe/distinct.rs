//! Probes of records that look alike and must all count: an access log with whole seconds, and OTLP from two pods.

use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use super::{Ask, Plan, ROUNDS, Setting, text};
use crate::history::Probe;
use crate::otlp::attribute;
use crate::query::items;

const WRITES: i64 = 4;

pub struct Lookalikes(pub Setting);

impl Lookalikes {
    /// Each batch ends in the middle of a second, which the next continues with the same lines after
    /// a slow request's older one. A quiet stream has the same line in every batch.
    fn access_log(&self, write: i64) -> Value {
        let rounds = (2 * write..=2 * write + 2).flat_map(|round| [round; 2]);
        let line = |round| json!([format!("{}000000", self.0.time_ms(round)), "GET / 200"]);
        let lines: Vec<_> = [0].into_iter().chain(rounds).map(line).collect();
        let finer = json!([format!("{}000001", self.0.time_ms(write)), "dated by the agent"]);
        let stream = |file, lines: &[Value]| json!({"stream": {"service_name": self.0.name, "file": file}, "values": lines});
        json!({"streams": [stream("busy", &lines), stream("quiet", &[line(0)]), stream("fine", &[finer])]})
    }

    /// Two pods each add 1, and every write falls in the same millisecond.
    fn deltas(&self, write: i64) -> Value {
        let nanos =
            |micros: i64| (self.0.time_ms(ROUNDS / 2) * 1_000_000 + micros * 1000).to_string();
        let point = json!({"startTimeUnixNano": nanos(write), "timeUnixNano": nanos(write + 1), "asDouble": 1});
        let sum = json!({"aggregationTemporality": 1, "isMonotonic": true, "dataPoints": [point]});
        let pod = |pod| {
            let attributes = [attribute("service.name", "shop"), attribute("k8s.pod.name", pod)];
            let metrics = json!([{"metrics": [{"name": self.0.name, "sum": sum}]}]);
            json!({"resource": {"attributes": attributes}, "scopeMetrics": metrics})
        };
        json!({"resourceMetrics": [pod("a"), pod("b")]})
    }
}

impl Plan for Lookalikes {
    fn writes(&self) -> usize {
        WRITES as usize
    }

    fn request(&self, http: &Client, url: &str, write: usize) -> RequestBuilder {
        let (path, document) = match self.0.probe {
            Probe::AccessLog => ("/loki/api/v1/push", self.access_log(write as i64)),
            _ => ("/v1/metrics", self.deltas(write as i64)),
        };
        http.post(format!("{url}{path}")).json(&document)
    }

    fn asks(&self, done: usize) -> Vec<Ask> {
        let name = &self.0.name;
        let [first, last] = [-1, ROUNDS].map(|n| self.0.time_ms(n) / 1000);
        let rest = format!("[{}s]))&time={last}", last - first);
        vec![match self.0.probe {
            Probe::AccessLog => {
                let query = format!(r#"sum(count_over_time({{service_name="{name}"}}{rest}"#);
                self.0.ask(format!("/loki/api/v1/query?query={query}"), [9 * done])
            }
            _ => {
                let query = format!("sum by (instance) (sum_over_time({name}{rest}");
                self.0.ask(format!("/api/v1/query?query={query}"), [done, done])
            }
        }]
    }
}

pub fn facts(reply: &Value) -> Vec<String> {
    items(&reply["data"]["result"]).map(|series| text(&series["value"][1])).collect()
}
