//! Compares answers with those of a real Loki, at the address in `LOKI_URL`.
//!
//! It must run with `auth_enabled`, and without splitting, sharding or caching of queries, or
//! discovery of levels and service names: these align steps, estimate, or add labels.

use futures::{StreamExt, stream};
use itertools::Itertools;
use rand::Rng;
use regex::Regex;
use serde_json::{Map, Value, json};
use treering_core::Labels;

use crate::{
    generate::Generator,
    pipelines::{TEMPLATES, template_query, templated_line},
    support::{Layout, Line, SECOND, Store, items, same},
};

/// The differences that the manual lists, by the query and its report.
const KNOWN: &[(&str, &str)] = &[
    (r#"ours   None\s+theirs Some\("found duplicate series"#, "the other side is empty"),
    (
        r#"(json|logfmt|pattern|regexp|label_format).*\| logfmt level, code="status""#,
        "the key was parsed before",
    ),
    (r#"(json|logfmt).*\| (drop level|keep).*\| (json|logfmt)"#, "a dropped label is parsed again"),
];

struct Peer {
    url: String,
    tenant: String,
    client: reqwest::Client,
}

impl Peer {
    async fn push(&self, lines: &[Line]) {
        let object = |labels: &Labels| {
            labels.iter().map(|(n, v)| (n.into(), v.into())).collect::<Map<_, _>>()
        };
        let streams = lines.iter().sorted_by_key(|line| line.time).map(|line| {
            let entry = json!([line.time.to_string(), line.text, object(&line.metadata)]);
            json!({"stream": object(&line.stream), "values": [entry]})
        });
        let push = self.client.post(format!("{}/loki/api/v1/push", self.url));
        let push = push
            .header("X-Scope-OrgID", &self.tenant)
            .json(&json!({"streams": streams.collect_vec()}));
        let reply = push.send().await.unwrap();
        assert_eq!(reply.status(), 204, "{}", reply.text().await.unwrap());
    }

    async fn range(&self, query: &str, params: &[(&str, &str)]) -> Result<Value, String> {
        let get = self.client.get(format!("{}/loki/api/v1/query_range", self.url));
        let get =
            get.header("X-Scope-OrgID", &self.tenant).query(&[("query", query)]).query(params);
        let text = get.send().await.unwrap().text().await.unwrap();
        serde_json::from_str::<Value>(&text)
            .map(|mut reply| reply["data"]["result"].take())
            .map_err(|_| text)
    }
}

/// A result in an order that both give, less the wording of failures.
fn canonical(result: &Value) -> Value {
    let rows = items(result).iter().flat_map(|series| {
        let mut labels =
            series.get("stream").unwrap_or(&series["metric"]).as_object().unwrap().clone();
        labels.remove("__error_details__");
        items(&series["values"]).iter().map(move |point| json!([labels, point[0], point[1]]))
    });
    rows.sorted_by_cached_key(Value::to_string).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_equal_lokis() {
    let Some(url) = treering_core::testing::peer_url("LOKI_URL") else { return };
    let present = treering_eval::http::now().0;
    let start = present - present % (300 * SECOND) - 3600 * SECOND;
    let peer = Peer { url, tenant: format!("t{present}"), client: reqwest::Client::new() };
    let mut generator = Generator::new(7);
    let mut lines = generator.lines(start, 1500, true);
    // Loki orders the lines of one instant by their arrival.
    lines = lines.into_iter().unique_by(|line| line.time).chain([templated_line(start)]).collect();
    peer.push(&lines).await;
    let store = Store::new(Layout::Spread, &lines).await;

    let mut queries = TEMPLATES.iter().map(|(template, _)| template_query(template)).collect_vec();
    queries.extend((0..1000).map(|_| {
        if generator.0.random_bool(0.4) { generator.logs() } else { generator.metric(1) }
    }));
    let first = start.to_string();
    let last = (start + 3600 * SECOND).to_string();
    let params = [("start", &*first), ("end", &*last), ("step", "300"), ("limit", "200")];
    let mut differences = 0;
    let mut replies = stream::iter(&queries).map(|query| peer.range(query, &params)).buffered(16);
    for query in &queries {
        let ours = store.range(query, &params).await.map(|result| canonical(&result));
        let theirs = replies.next().await.unwrap().map(|result| canonical(&result));
        let difference = match (&ours, &theirs) {
            (Err(_), Err(_)) => continue,
            (Ok(ours), Ok(theirs)) => {
                let Some(pair) = items(ours).iter().zip_longest(items(theirs)).find(|pair| {
                    !pair.clone().both().is_some_and(|(ours, theirs)| same(ours, theirs))
                }) else {
                    continue;
                };
                let [ours, theirs] =
                    [pair.clone().left(), pair.right()].map(|row| row.unwrap_or(&Value::Null));
                format!("ours   {ours}\n  theirs {theirs}")
            }
            _ => format!("ours   {:?}\n  theirs {:?}", ours.err(), theirs.err()),
        };
        let known = KNOWN.iter().find(|(pattern, _)| {
            Regex::new(pattern).unwrap().is_match(&format!("{query} {difference}"))
        });
        println!("{query}\n  {difference}\n  {}", known.map_or("UNEXPLAINED", |(_, cause)| cause));
        differences += usize::from(known.is_none());
    }
    assert_eq!(differences, 0, "of {} queries", queries.len());
}
