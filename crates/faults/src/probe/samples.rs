//! Probes of metrics: stale markers, an HA pair that fails over, and what OTLP's points become.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use rand::prelude::*;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use super::{Ask, Plan, ROUNDS, Setting, text};
use crate::history::Probe;
use crate::otlp::attribute;
use crate::query::{items, seconds_to_ms};
use crate::remote_write;

const STALE: f64 = f64::from_bits(0x7ff0_0000_0000_0002);
const LOOKBACK_MS: i64 = 300_000;
/// How long the first replica of a pair is waited for.
const MAX_HOLE_MS: i64 = 60_000;
const NO_RECORDED_VALUE: u32 = 1;

#[derive(Clone, Copy)]
struct Scrape {
    /// Empty, unless the series is an HA pair.
    replica: &'static str,
    round: i64,
    /// `None` is a stale marker.
    value: Option<f64>,
}

pub struct Samples {
    setting: Setting,
    /// How long after the first replica the second scrapes.
    lag_ms: i64,
    is_v2: bool,
    writes: Vec<Vec<Scrape>>,
}

fn fact(series: &str, time_ms: i64, value: &str) -> String {
    format!("{series} at {time_ms} is {value}")
}

impl Samples {
    pub fn new(setting: Setting, random: &mut StdRng) -> Self {
        let probe = setting.probe;
        let replica = if probe == Probe::Failover { "a" } else { "" };
        let mut scrapes: Vec<_> = (0..ROUNDS)
            .map(|round| {
                let value = match random.random_range(0..8) {
                    0 | 1 if round > 0 => None,
                    2 if probe != Probe::Otlp => Some(f64::NAN),
                    _ => Some((round + 1) as f64),
                };
                Scrape { replica, round, value }
            })
            .collect();
        // Rounds come in any order, and two never come.
        scrapes.shuffle(random);
        let mut writes: Vec<_> = scrapes[2..].chunks(2).map(<[_]>::to_vec).collect();
        if probe == Probe::Failover {
            let scrape = |round| Scrape { replica: "b", round, value: Some((round + 101) as f64) };
            writes.insert(random.random_range(0..=writes.len()), (0..ROUNDS).map(scrape).collect());
        }
        let lag_ms = random.random_range(0..3) * setting.interval_ms / 5;
        Self { setting, lag_ms, is_v2: random.random(), writes }
    }

    fn time_ms(&self, scrape: &Scrape) -> i64 {
        let lag_ms = if scrape.replica == "b" { self.lag_ms } else { 0 };
        self.setting.time_ms(scrape.round) + lag_ms
    }

    /// A described gauge, a delta, a counter and a histogram, whose series lie in different databases.
    fn otlp(&self, scrape: &Scrape) -> [Value; 4] {
        let name = &self.setting.name;
        let value = scrape.value.unwrap_or(0.0);
        let mut point = json!({
            "timeUnixNano": format!("{}000000", self.time_ms(scrape)),
            "attributes": [attribute("probe", name)],
            "flags": if scrape.value.is_none() { NO_RECORDED_VALUE } else { 0 },
        });
        let mut histogram = point.clone();
        point["asDouble"] = json!(value);
        histogram["count"] = json!(value.to_string());
        histogram["sum"] = json!(value);
        histogram["explicitBounds"] = json!([1]);
        histogram["bucketCounts"] = json!([value.to_string(), "0"]);
        let sum = |temporality| json!({"aggregationTemporality": temporality, "isMonotonic": true, "dataPoints": [point]});
        [
            json!({"name": name, "description": name, "gauge": {"dataPoints": [point]}}),
            json!({"name": format!("{name}.delta"), "sum": sum(1)}),
            json!({"name": format!("{name}.cumulative"), "sum": sum(2)}),
            json!({"name": name, "histogram": {"aggregationTemporality": 2, "dataPoints": [histogram]}}),
        ]
    }

    /// What the first so many writes hold of one replica.
    fn stored(&self, done: usize, replica: &str) -> BTreeMap<i64, Option<f64>> {
        let scrapes =
            self.writes[..done].iter().flatten().filter(|scrape| scrape.replica == replica);
        scrapes.map(|scrape| (self.time_ms(scrape), scrape.value)).collect()
    }

    /// The samples of the first replica, or of a series that has none, and those of the second.
    fn replicas(&self, done: usize) -> [BTreeMap<i64, Option<f64>>; 2] {
        let first = if self.setting.probe == Probe::Failover { "a" } else { "" };
        [first, "b"].map(|replica| self.stored(done, replica))
    }

    /// What an instant selector reads. The second replica misses no round and has no stale marker.
    fn latest(&self, done: usize, time_ms: i64) -> Option<f64> {
        let replicas = self.replicas(done);
        let window = time_ms - LOOKBACK_MS + 1..=time_ms;
        let [first, second] = replicas.each_ref().map(|replica| replica.range(window.clone()));
        match (first.last(), second.last()) {
            (Some((&first_ms, &Some(value))), Some((&second_ms, &newer))) => {
                let is_overdue = time_ms - first_ms > MAX_HOLE_MS;
                if is_overdue && second_ms > first_ms { newer } else { Some(value) }
            }
            (_, Some((_, &value))) | (Some((_, &value)), None) => value,
            (None, None) => None,
        }
    }
}

impl Plan for Samples {
    fn writes(&self) -> usize {
        self.writes.len()
    }

    fn request(&self, http: &Client, url: &str, write: usize) -> RequestBuilder {
        let scrapes = self.writes[write].iter();
        if self.setting.probe == Probe::Otlp {
            let metrics: Vec<_> = scrapes.flat_map(|scrape| self.otlp(scrape)).collect();
            let resource = json!({"attributes": [attribute("service.instance.id", "probe")]});
            let document = json!({"resourceMetrics": [{"resource": resource, "scopeMetrics": [{"metrics": metrics}]}]});
            return http.post(format!("{url}/v1/metrics")).json(&document);
        }
        let samples = scrapes.map(|scrape| {
            let labels = [
                ("__name__", &*self.setting.name),
                ("__replica__", scrape.replica),
                ("probe", &self.setting.name),
            ];
            let labels = labels.iter().filter(|label| !label.1.is_empty());
            let labels = labels.map(|&(name, value)| (name.into(), value.into())).collect();
            (labels, scrape.value.unwrap_or(STALE), self.time_ms(scrape))
        });
        remote_write::request(http, url, remote_write::floats(samples, self.is_v2), self.is_v2)
    }

    fn asks(&self, done: usize) -> Vec<Ask> {
        let name = &self.setting.name;
        let [first, second] = self.replicas(done);
        // A range selector reads the fullest replica.
        let shown = if second.is_empty() { first } else { second };
        let suffixes: &[_] = match self.setting.probe {
            Probe::Otlp => {
                &["", "_delta", "_cumulative_total", "_sum", "_count", "_bucket1", "_bucket+Inf"]
            }
            _ => &[""],
        };
        let of_each_series = |(time_ms, value): (i64, f64)| {
            let series = suffixes.iter().map(move |suffix| format!("{name}{suffix}"));
            series.map(move |series| fact(&series, time_ms, &value.to_string()))
        };
        let first = self.setting.start_ms / 1000;
        let step = self.setting.interval_ms / 1000;
        let last = first + 2 * ROUNDS * step;
        let selector = format!(r#"{{probe="{name}"}}"#);
        let listed = shown.iter().filter_map(|(time_ms, value)| Some((*time_ms, (*value)?)));
        // The steps begin after the first rounds, so that they must look back, perhaps into another epoch.
        let steps = (first + 3 * step..=last).step_by(step as usize);
        let steps = steps.filter_map(|time| Some((time * 1000, self.latest(done, time * 1000)?)));
        let stepped = |query: &str| {
            let times = format!("start={}&end={last}&step={step}", first + 3 * step);
            format!("/api/v1/query_range?query={query}&{times}")
        };
        let counted = |(time_ms, _)| fact("", time_ms, &suffixes.len().to_string());
        let mut asks = vec![
            self.setting.ask(
                format!("/api/v1/query?query={selector}[{}s]&time={last}", last - first + 1),
                listed.flat_map(of_each_series),
            ),
            self.setting.ask(stepped(&selector), steps.clone().flat_map(of_each_series)),
            self.setting.ask(stepped(&format!("count({selector})")), steps.map(counted)),
        ];
        if self.setting.probe == Probe::Otlp {
            let owed = [format!("gauge {name}"), "histogram ".into()];
            asks.push(self.setting.ask(format!("/api/v1/metadata?metric={name}"), owed));
        }
        asks
    }
}

/// Each point or description in a reply of Prometheus's API.
pub fn facts(reply: &Value) -> Result<Vec<String>> {
    let data = reply["data"].as_object().context("a reply with no data")?;
    let Some(result) = data.get("result") else {
        let descriptions = data.values().flat_map(items);
        return Ok(descriptions.map(|it| text(&it["type"]) + " " + &text(&it["help"])).collect());
    };
    let mut facts = Vec::new();
    for series in items(result) {
        let name = ["__name__", "le", "__replica__"].map(|label| text(&series["metric"][label]));
        for point in items(&series["values"]) {
            facts.push(fact(&name.concat(), seconds_to_ms(&point[0])?, &text(&point[1])));
        }
    }
    Ok(facts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_marker_ends_a_series_until_another_replica_fills_the_gap() {
        let scrape = |replica, round, value| Scrape { replica, round, value };
        let writes = vec![
            vec![scrape("a", 2, Some(f64::NAN)), scrape("a", 4, None)],
            vec![scrape("b", 2, Some(7.0)), scrape("b", 4, Some(8.0))],
        ];
        let probe = Probe::Failover;
        let name = "probe1".into();
        let setting = Setting { probe, number: 1, name, start_ms: 0, interval_ms: 1000 };
        let plan = Samples { setting, lag_ms: 200, is_v2: false, writes };
        let owed = |done, ask: usize| plan.asks(done)[ask].owed.clone();
        assert_eq!(owed(1, 0), ["probe1 at 2000 is NaN"]);
        assert_eq!(owed(1, 1), ["probe1 at 3000 is NaN"]);
        assert_eq!(owed(1, 2), [" at 3000 is 1"]);
        assert_eq!(owed(2, 0), ["probe1 at 2200 is 7", "probe1 at 4200 is 8"]);
        assert_eq!(owed(2, 1)[1..3], ["probe1 at 4000 is 7", "probe1 at 5000 is 8"]);
    }
}
