//! A probe of one trace, in which each round's span is the child of the round before. Its structure must be seen whole,
//! whichever epochs and files its spans lie in.

use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use super::{Ask, Plan, ROUNDS, Setting, text};
use crate::otlp::attribute;
use crate::query::items;

pub struct Chain {
    pub setting: Setting,
    pub writes: Vec<Vec<i64>>,
}

impl Chain {
    fn trace_id(&self) -> String {
        format!("fb{:030x}", self.setting.number)
    }
}

impl Plan for Chain {
    fn writes(&self) -> usize {
        self.writes.len()
    }

    fn request(&self, http: &Client, url: &str, write: usize) -> RequestBuilder {
        let id = |round| if round < 0 { String::new() } else { format!("{:016x}", round + 1) };
        let span = |&round: &i64| {
            json!({
                "traceId": self.trace_id(),
                "spanId": id(round),
                "parentSpanId": id(round - 1),
                "name": round.to_string(),
                "startTimeUnixNano": format!("{}000000", self.setting.time_ms(round)),
                "endTimeUnixNano": format!("{}000500", self.setting.time_ms(round)),
                "attributes": [attribute("probe", &self.setting.name)],
            })
        };
        let spans: Vec<_> = self.writes[write].iter().map(span).collect();
        let document = json!({"resourceSpans": [{"scopeSpans": [{"spans": spans}]}]});
        http.post(format!("{url}/v1/traces")).json(&document)
    }

    fn asks(&self, done: usize) -> Vec<Ask> {
        let setting = &self.setting;
        let stored = self.writes[..done].concat();
        let ours = format!(r#"{{span.probe="{}"}}"#, setting.name);
        // The range has only the later rounds. Operators see the others too, and so does the reply.
        let search = |query: String, found: Vec<i64>| {
            let [start, end] = [ROUNDS / 2, ROUNDS].map(|round| setting.time_ms(round) / 1000);
            let is_in_range = found.iter().any(|round| *round >= ROUNDS / 2);
            let path = format!("/api/search?start={start}&end={end}&spss=0&q={query}|select(name)");
            setting.ask(path, found.into_iter().filter(|_| is_in_range))
        };
        let children = stored.iter().copied().filter(|round| stored.contains(&(round - 1)));
        let below_root = (0..ROUNDS).take_while(|round| stored.contains(round)).skip(1);
        let over_three = stored.iter().copied().filter(|_| stored.len() > 3);
        vec![
            setting.ask(format!("/api/v2/traces/{}", self.trace_id()), &stored),
            search(format!("{ours}>{ours}"), children.collect()),
            search(format!(r#"{{name="0"}}>>{ours}"#), below_root.collect()),
            search(format!("{ours}|count()>3"), over_three.collect()),
        ]
    }
}

/// The names of the spans in a trace or a search.
pub fn facts(reply: &Value) -> Vec<String> {
    let scopes = items(&reply["trace"]["resourceSpans"]).flat_map(|it| items(&it["scopeSpans"]));
    let sets = items(&reply["traces"]).flat_map(|trace| items(&trace["spanSets"]));
    scopes.chain(sets).flat_map(|it| items(&it["spans"])).map(|span| text(&span["name"])).collect()
}
