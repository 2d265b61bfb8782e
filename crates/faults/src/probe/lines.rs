//! A probe of lines in several streams. A query with a limit may stop early, and so must know which databases can
//! still hold a line that comes first.

use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use super::{Ask, Plan, ROUNDS, Setting, text};
use crate::query::items;

const LIMIT: usize = 3;

pub struct Lines {
    pub setting: Setting,
    pub writes: Vec<Vec<i64>>,
}

impl Plan for Lines {
    fn writes(&self) -> usize {
        self.writes.len()
    }

    fn request(&self, http: &Client, url: &str, write: usize) -> RequestBuilder {
        let stream = |round: &i64| {
            let labels = json!({"service_name": self.setting.name, "pod": (round % 5).to_string()});
            let time = format!("{}000000", self.setting.time_ms(*round));
            let metadata = json!({"parity": (round % 2).to_string()});
            json!({"stream": labels, "values": [[time, round.to_string(), metadata]]})
        };
        let streams: Vec<_> = self.writes[write].iter().map(stream).collect();
        http.post(format!("{url}/loki/api/v1/push")).json(&json!({"streams": streams}))
    }

    fn asks(&self, done: usize) -> Vec<Ask> {
        let setting = &self.setting;
        let mut stored = self.writes[..done].concat();
        stored.sort_unstable();
        let path = |path: &str, rest: &str| {
            let [start, end] = [0, ROUNDS].map(|round| setting.time_ms(round) / 1000);
            let selector = format!(r#"{{service_name="{}"}}"#, setting.name);
            format!("/loki/api/v1/{path}?start={start}&end={end}&query={selector}{rest}")
        };
        let listing = |rest: &str| path("query_range", &format!("{rest}&limit={LIMIT}"));
        let odd = stored.iter().rev().filter(|round| *round % 2 == 1);
        // Each line is one byte.
        let totals = [format!("{0} lines of {0} bytes", stored.len())];
        vec![
            setting.ask(listing("&direction=forward"), stored.iter().take(LIMIT)),
            setting.ask(listing("&direction=backward"), stored.iter().rev().take(LIMIT)),
            setting.ask(listing(r#"|parity="1""#), odd.take(LIMIT)),
            setting.ask(path("index/stats", ""), totals),
        ]
    }
}

pub fn facts(reply: &Value) -> Vec<String> {
    let entries = items(&reply["data"]["result"]).flat_map(|stream| items(&stream["values"]));
    let totals =
        reply.get("entries").map(|count| format!("{count} lines of {} bytes", reply["bytes"]));
    entries.map(|entry| text(&entry[1])).chain(totals).collect()
}
