//! Generated queries: every layout of storage, and a real Prometheus, must give the same answers,
//! and no text may make the parser or the engine panic.

use std::time::SystemTime;

use prost::encoding::{bytes, double, int64, string};
use rand::prelude::*;
use regex::Regex;
use serde_json::Value as Json;
use treering_core::{Labels, Query, QueryLimits, Result};
use treering_engine::local::Local;
use treering_metrics::{Histogram, STALE_NAN, Span};
use treering_promql::{Timing, Value, evaluate};

use crate::{
    conformance::{Rows, rows, same},
    store::{Data, LAYOUTS, Layout, Sample, store, write},
};

const SPAN_MILLIS: i64 = 50 * 60_000;

/// Counters, gauges and histograms, with jitter, gaps, resets, NaNs and series that end.
fn data(random: &mut StdRng, start: i64, native: bool) -> Data {
    let mut all = Vec::new();
    let names = ["hits_total", "load", "wait_bucket", "native"];
    for (name, index) in
        names[..3 + usize::from(native)].iter().flat_map(|&n| (0..12).map(move |i| (n, i)))
    {
        let extra_label = if name == "wait_bucket" {
            ("le", ["0.1", "1", "+Inf"][index % 3])
        } else {
            ("pod", ["x", "y", "z"][index % 3])
        };
        let labels = [
            ("__name__", name),
            ("job", ["a", "b"][index / 6]),
            ("zone", ["e", "w"][index / 3 % 2]),
            extra_label,
        ];
        let mut time = start + random.random_range(1..SPAN_MILLIS / 8);
        let mut count = 0.0;
        let mut samples = Vec::new();
        while time < start + SPAN_MILLIS {
            count = if random.random_ratio(1, 40) { 0.0 } else { count }
                + random.random::<f64>() * (1 + index % 3) as f64;
            let gap = random.random_ratio(1, 50);
            samples.push((
                time,
                match name {
                    _ if gap && random.random() => Sample::Float(STALE_NAN),
                    "load" if random.random_ratio(1, 300) => Sample::Float(f64::NAN),
                    "load" => Sample::Float(random.random_range(-50.0..100.0)),
                    "native" => Sample::Histogram(Box::new(Histogram {
                        schema: index as i32 % 3,
                        count: 3.0 * count,
                        sum: 7.0 * count,
                        positive_spans: vec![Span { offset: index as i32 - 4, length: 2 }],
                        positive_buckets: vec![count, 2.0 * count],
                        ..Histogram::default()
                    })),
                    _ => Sample::Float(count),
                },
            ));
            time += if gap { 400_000 } else { 15_000 } + random.random_range(-90..90);
        }
        all.push((Labels::from_pairs(labels), samples));
    }
    all
}

/// Each rule's choices, with `|` between them. A capital after `$` stands for another rule, and
/// the first choice of each ends soonest.
const GRAMMAR: [(char, &str); 12] = [
    ('Q', "$V|$V|$V|$V|$V|$S|stddev $G ($V)|stdvar $G ($V)"),
    (
        'V',
        "$M$T|$F($R)|$F($R)|$A $G ($V)|$A $G ($V)|$K $G (2, $M)|quantile $G (0.3, $V)|($V $O $S)|($S $O $V)\
        |($V $O $V)|($V $O on (job) group_left $A by (job) ($V))|($V $L $V)|($V $L ignoring (pod) $V)|-$V\
        |abs($V)|clamp($V, -1, 9)|timestamp($M$T)|absent($V)|label_replace($V, 'zone', 'all', 'pod', 'x')\
        |histogram_quantile(0.9, sum by (le, job) (rate($N[7m])))|histogram_count($V)|histogram_fraction(0, 1, $M)\
        |quantile_over_time(0.8, $R)|count_values('value', floor($M))",
    ),
    ('R', "$M[2m]$T|$M[45s]$T|$M[11m]$T|($V)[6m:50s]$T|($V)[4m:]$T"),
    ('M', "$N|$N{job='a'}|$N{pod=~'[xy]', zone!='e'}"),
    ('N', "hits_total|load|wait_bucket|native"),
    ('T', "|||| offset 3m| offset -70s| @ end()| @ start() offset 1m"),
    (
        'F',
        "rate|rate|increase|delta|irate|idelta|changes|resets|sum_over_time|avg_over_time|min_over_time\
        |max_over_time|count_over_time|last_over_time|present_over_time|absent_over_time",
    ),
    ('A', "sum|avg|min|max|count|group"),
    ('K', "topk|bottomk"),
    ('G', "|by (job)|by (zone, pod)|without (pod, le)"),
    ('O', "+|-|*|/|>|<=|> bool"),
    ('L', "and|or|unless"),
];

fn expand(random: &mut StdRng, rule: char, depth: usize) -> String {
    let scalars = "2.5|0.37|time() / 1e9|scalar(count($V))";
    let choices = GRAMMAR.iter().find(|known| known.0 == rule).map_or(scalars, |known| known.1);
    let choices: Vec<_> = choices.split('|').collect();
    let choice = if depth > 4 && "VRS".contains(rule) {
        choices[0]
    } else {
        choices.choose(random).unwrap()
    };
    let mut pieces = choice.split('$');
    let mut text = pieces.next().unwrap().to_owned();
    for piece in pieces {
        text += &(expand(random, piece.chars().next().unwrap(), depth + 1) + &piece[1..]);
    }
    text
}

fn timing(random: &mut StdRng, start: i64) -> Timing {
    let from = start + random.random_range(0..SPAN_MILLIS);
    if random.random() {
        Timing::instant(from)
    } else {
        Timing::range(from, from + 1_200_000, 47_000)
    }
}

async fn answer(local: &Local, text: &str, timing: Timing) -> Result<Rows> {
    let mut rows = rows(evaluate(local, &Query::default(), text, timing).await?.data, timing.start);
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(rows)
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_do_not_depend_on_epochs_flushes_or_compaction() {
    let mut random = StdRng::seed_from_u64(7);
    let start = 1_700_000_000_000;
    let data = data(&mut random, start, true);
    let stores = futures::future::join_all(LAYOUTS.map(|layout| store(&data, layout))).await;
    let mut with_results = 0;
    for _ in 0..1500 {
        let text = expand(&mut random, 'Q', 0);
        let timing = timing(&mut random, start);
        let wanted = answer(&stores[0], &text, timing).await;
        with_results += usize::from(wanted.as_ref().is_ok_and(|rows| !rows.is_empty()));
        for (local, layout) in stores.iter().zip(LAYOUTS).skip(1) {
            match (&wanted, answer(local, &text, timing).await) {
                (Ok(wanted), Ok(got)) if same(wanted, &got, 1e-12, true) => {}
                (Err(wanted), Err(got)) if !wanted.to_string().contains("parse error") => drop(got),
                (_, got) => panic!("{text} at {timing:?}, {layout:?}:\n{wanted:?}\n{got:?}"),
            }
        }
    }
    assert!(with_results > 750, "only {with_results} queries had results");
}

/// Dashboards move on while samples arrive, a few of them late. One job is scraped by an HA pair.
#[tokio::test(flavor = "multi_thread")]
async fn kept_results_change_no_answer() {
    const STEP: i64 = 47_000;
    const ROUNDS: i64 = 12;
    let mut random = StdRng::seed_from_u64(13);
    let start = 1_700_000_000_000;
    let mut data = data(&mut random, start, true);
    for (labels, samples) in &mut data {
        samples.retain(|_| random.random_ratio(9, 10));
        if labels.get("job") == Some("a") {
            *labels = Labels::from_pairs(labels.iter().chain([("__replica__", "1")]));
        }
    }
    let twins = data.iter().filter(|(labels, _)| labels.get("job") == Some("a")).map(
        |(labels, samples)| {
            let labels = labels
                .iter()
                .map(|(name, value)| (name, if name == "__replica__" { "0" } else { value }));
            let samples =
                samples.iter().step_by(2).map(|(time, sample)| (time + 4000, sample.clone()));
            (Labels::from_pairs(labels), samples.collect())
        },
    );
    data.extend(Vec::from_iter(twins));
    let mut rounds = vec![Data::new(); ROUNDS as usize];
    for (labels, samples) in data {
        for sample in samples {
            let due = ((sample.0 - start) / STEP - 50).max(0);
            let late =
                if random.random_ratio(1, 2000) { random.random_range(0..ROUNDS) } else { 0 };
            rounds[due.max(late).min(ROUNDS - 1) as usize].push((labels.clone(), vec![sample]));
        }
    }
    let local = store(&rounds[0], Layout::Scattered).await;
    let reusing = local.reusing_results();
    let texts = Vec::from_iter((0..250).map(|_| expand(&mut random, 'Q', 1)));
    let mut scanned = [0, 0];
    for round in 1..ROUNDS {
        write(&local, &rounds[round as usize], 0, 1).await;
        match round % 4 {
            1 => local.flush().await.unwrap(),
            2 => local.reopen().await.unwrap(),
            _ => local.compact(treering_engine::Phase::Live).await.unwrap(),
        }
        for text in &texts {
            let end = start + (51 + round) * STEP;
            let timing =
                Timing::range(end - [10, 40].choose(&mut random).unwrap() * STEP, end, STEP);
            let mut answers = Vec::new();
            for (local, scanned) in [&local, &reusing].into_iter().zip(&mut scanned) {
                let query = Query::default();
                answers.push(evaluate(local, &query, text, timing).await.map(|answer| {
                    let mut rows = rows(answer.data, timing.start);
                    rows.sort_by(|a, b| a.0.cmp(&b.0));
                    rows
                }));
                *scanned += query.stats().records_scanned;
            }
            match &answers[..] {
                // No reply shows a reset hint, and the first of a query depends on where it starts.
                [Ok(wanted), Ok(got)] if same(wanted, got, 1e-12, false) => {}
                [Err(_), Err(_)] => {}
                _ => panic!("{text} at {timing:?}:\n{answers:?}"),
            }
        }
    }
    assert!(scanned[1] < scanned[0], "{scanned:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_queries_are_answered_or_refused_with_a_position() {
    const SCRAPS: &str = "( ) [ ] { } : , @ - ^ </ \" ` \\ é \n # 0 1e308 NaN -Inf 290y 1ms 9e14 by on bool offset \
        smoothed anchored step() fill(0) group_right info( sort( limitk( histogram_quantiles( [1ms:1y] '\\xff'";
    let mut random = StdRng::seed_from_u64(11);
    let local = store(&data(&mut random, 0, true), Layout::Head).await;
    let scraps = SCRAPS.split(' ').collect::<Vec<_>>();
    let mut answered = 0;
    for _ in 0..20_000 {
        let text = expand(&mut random, 'Q', 2);
        let mut words: Vec<_> =
            text.split_inclusive(|c: char| !c.is_alphanumeric() && c != '_').collect();
        for _ in 0..random.random_range(1..3) {
            let at = random.random_range(0..=words.len());
            let end = words.len().min(at + random.random_range(0..2));
            words.splice(at..end, [" ", scraps.choose(&mut random).unwrap(), " "]);
        }
        match answer(&local, &words.concat(), timing(&mut random, 0)).await {
            Err(treering_core::Error::Invalid(cause)) => {
                assert!(
                    cause.contains(": parse error: ") || cause.contains("for range query"),
                    "{cause}"
                );
            }
            _ => answered += 1,
        }
    }
    assert!(answered > 500, "only {answered} queries reached the engine");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn many_groups_are_exact_and_held_only_once() {
    let series = (0..40_000).map(|n| {
        let labels =
            [("__name__", "load".into()), ("group", (n % 500).to_string()), ("n", n.to_string())];
        (
            Labels::from_pairs(labels),
            (0..10).map(|step| (step * 20_000, Sample::Float(f64::from(n % 500)))).collect(),
        )
    });
    let local = store(&series.collect(), Layout::Flushed).await;
    // The groups take 24 MB, and a copy for each of four threads would not fit.
    let query = Query::new(
        Default::default(),
        QueryLimits { memory_bytes: 96 << 20, ..Default::default() },
    );
    let answer =
        evaluate(&local, &query, "sum by (group) (load)", Timing::range(0, 199_900, 100)).await;
    let rows = rows(answer.unwrap().data, 0);
    assert_eq!(rows.len(), 500);
    for (labels, points) in rows {
        let sum = labels.get("group").unwrap().parse::<f64>().unwrap() * 80.0;
        assert!(
            points.len() == 2000
                && points.iter().all(|point| matches!(point.1, Value::Float(got) if got == sum))
        );
    }
}

/// Needs an empty Prometheus 3 with `--web.enable-remote-write-receiver` at `PROMETHEUS_URL`.
/// A server that takes writes at another path, as Mimir does, also needs `PROMETHEUS_WRITE_URL`.
#[tokio::test(flavor = "multi_thread")]
async fn answers_equal_those_of_a_real_prometheus() {
    let Some(url) = treering_core::testing::peer_url("PROMETHEUS_URL") else { return };
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 - SPAN_MILLIS;
    let mut random = StdRng::seed_from_u64(13);
    let client = reqwest::Client::new();
    let data = data(&mut random, start, false);
    let write_url = std::env::var("PROMETHEUS_WRITE_URL").unwrap_or(format!("{url}/api/v1/write"));
    let write = client.post(write_url).header("content-type", "application/x-protobuf");
    write
        .header("content-encoding", "snappy")
        .body(remote_write(&data))
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    let local = store(&data, Layout::Scattered).await;
    let mut faults = Vec::new();
    let ignored_offset = Regex::new(r"timestamp\([^(]* @ start\(\) offset").unwrap();
    let mut explained = [0, 0];
    for _ in 0..5000 {
        let text = expand(&mut random, 'Q', 0);
        let timing = timing(&mut random, start);
        let times = [
            ("time", timing.start),
            ("start", timing.start),
            ("end", timing.end),
            ("step", timing.step.unwrap_or(0)),
        ];
        let path = if timing.step.is_some() { "query_range" } else { "query" };
        let request = client.get(format!("{url}/api/v1/{path}")).query(&[("query", &text)]);
        let request = request.query(&times.map(|(name, millis)| (name, millis as f64 / 1e3)));
        let reply: Json = request.send().await.unwrap().json().await.unwrap();
        match (json_rows(&reply["data"]), answer(&local, &text, timing).await) {
            (Some(wanted), Ok(got)) if same(&wanted, &got, 1e-9, false) => {}
            (None, Err(_)) => {}
            // Prometheus ignores the offset in `timestamp(x @ t offset d)`.
            _ if ignored_offset.is_match(&text) => explained[0] += 1,
            // It also loses digits in the variance of close values.
            (Some(wanted), Ok(got))
                if text.starts_with("std")
                    && same(&plus_one(&wanted), &plus_one(&got), 1e-6, false) =>
            {
                explained[1] += 1;
            }
            (wanted, got) => faults.push(format!(
                "{text} at {timing:?}\n    {} {wanted:?}\n    {got:?}",
                reply["error"]
            )),
        }
    }
    println!("of 5000 queries, {explained:?} differ in the two known ways");
    assert!(faults.is_empty(), "{} differ:\n{}", faults.len(), faults.join("\n"));
}

/// Makes a relative tolerance an absolute one near zero.
fn plus_one(rows: &Rows) -> Rows {
    let mut rows = rows.clone();
    for (_, value) in rows.iter_mut().flat_map(|row| &mut row.1) {
        if let Value::Float(value) = value {
            *value += 1.0;
        }
    }
    rows
}

fn remote_write(data: &Data) -> Vec<u8> {
    let mut request = Vec::new();
    for (labels, samples) in data {
        let mut series = Vec::new();
        for (name, value) in labels.iter() {
            let mut label = Vec::new();
            string::encode(1, &name.into(), &mut label);
            string::encode(2, &value.into(), &mut label);
            bytes::encode(1, &label, &mut series);
        }
        for (time, sample) in samples {
            let (Sample::Float(value), mut sample) = (sample, Vec::new()) else {
                panic!("only floats are sent")
            };
            double::encode(1, value, &mut sample);
            int64::encode(2, time, &mut sample);
            bytes::encode(2, &sample, &mut series);
        }
        bytes::encode(1, &series, &mut request);
    }
    snap::raw::Encoder::new().compress_vec(&request).unwrap()
}

fn json_rows(data: &Json) -> Option<Rows> {
    let point = |pair: &Json| {
        let value: f64 = pair[1].as_str().unwrap().parse().unwrap();
        ((pair[0].as_f64().unwrap() * 1e3).round() as i64, value.into())
    };
    if data["resultType"] == "scalar" {
        return Some(vec![(Labels::default(), vec![point(&data["result"])])]);
    }
    let row = |series: &Json| {
        let labels = series["metric"]
            .as_object()
            .unwrap()
            .iter()
            .map(|(name, value)| (name, value.as_str().unwrap()));
        let points = series["values"].as_array().into_iter().flatten().chain(series.get("value"));
        (Labels::from_pairs(labels), points.map(point).collect())
    };
    let mut rows: Rows = data["result"].as_array()?.iter().map(row).collect();
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    Some(rows)
}
