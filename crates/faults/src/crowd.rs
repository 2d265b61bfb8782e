//! A tenant with many series, all scraped at once. Half of them last, and half are replaced at each cutover, so every
//! database gets samples for at most the crowd's size, however many series were announced to it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use serde_json::Value;

use crate::client::{Client, PATIENCE, TENANT_HEADER, until};
use crate::history::{Census, Event, Failure, PARTS, Question};
use crate::query::{items, parsed, seconds_to_ms, whole};
use crate::remote_write;
use crate::send::{exchange, refusals};

/// The series that last are cohort 0. The others' cohort is their epoch's id plus one.
const LASTING: u64 = 0;
const SCRAPE_SECONDS: i64 = 2;
pub const SCRAPES_PER_SECOND: f64 = 1.0 / SCRAPE_SECONDS as f64;
const HEAVY_STEPS: i64 = 60;

/// The cohort of a series while this one is current. A series' number is its value, and decides its part.
pub fn cohort_of(number: u32, size: u32, current: u64) -> u64 {
    if number <= size / 2 { LASTING } else { current }
}

/// Most series have one name, which makes it a hot one.
fn name(number: u32) -> String {
    format!("crowd{}", (number % 11).min(2))
}

fn tenant(client: &Client) -> String {
    format!("{}-crowd", client.tenant)
}

/// Sends one scrape until it is answered. Its epoch is known only below the horizon, so past that it is skipped.
pub async fn scrape(client: &Client, size: u32, mut random: StdRng) {
    let time_ms = client.history.now_ms();
    let status = client.status();
    let time = time_ms * 1_000_000;
    let epoch = status.epochs.iter().rfind(|epoch| epoch.start <= Some(time));
    let Some(cohort) = epoch.filter(|_| time < status.horizon).map(|epoch| epoch.id + 1) else {
        return;
    };
    let series = (1..=size).map(|number| {
        let labels = [
            ("__name__", name(number)),
            ("cohort", cohort_of(number, size, cohort).to_string()),
            ("number", number.to_string()),
            ("part", (number % PARTS).to_string()),
        ];
        (labels.map(|(name, value)| (name.into(), value)).into(), number.into(), time_ms)
    });
    let body = remote_write::floats(series, false);
    for _ in 0..6 {
        let node = client.pick_node(&mut random);
        let start_us = client.history.now_us();
        let request = remote_write::request(&client.http, &client.urls[node], body.clone(), false);
        let request = request.header(TENANT_HEADER, tenant(client));
        let reply = exchange(request.timeout(Duration::from_secs(10))).await.and_then(refusals);
        let is_final = reply.is_ok();
        client.history.record(start_us, Some(node), Event::Scrape { time_ms, cohort, size, reply });
        if is_final {
            return;
        }
        tokio::time::sleep(Duration::from_millis(random.random_range(500..2000))).await;
    }
}

/// Asks about the last seconds, or about those on one or both sides of a recent or coming cutover.
pub async fn browse(client: &Client, size: u32, mut random: StdRng) {
    let status = client.status();
    let cutover = status.epochs.iter().rev().take(3).choose(&mut random).and_then(|it| it.start);
    let around = match cutover.filter(|_| random.random()) {
        Some(start) => start / 1_000_000_000,
        None => client.history.now_ms() / 1000 - 4,
    };
    let (before, after) =
        *[(0, 1), (0, 6), (6, 0), (6, 6), (30, 30)].choose(&mut random).unwrap_or(&(1, 1));
    let cohort =
        status.epochs.iter().rev().take(3).choose(&mut random).map_or(LASTING, |it| it.id + 1);
    let one = Question::OneSum(random.random_range(1..=size));
    let questions = [
        Question::Sums,
        Question::Series,
        Question::Cohorts,
        Question::CohortSums(cohort),
        one,
        one,
    ];
    let question = questions[random.random_range(0..questions.len())];
    ask(client, client.pick_node(&mut random), question, around - before, around + after).await;
}

/// A query that holds every series at many steps, to press on the queriers' memory.
pub async fn press(client: &Client, random: &mut StdRng) {
    let now = client.history.now_ms() / 1000;
    let node = client.pick_node(random);
    if !ask(client, node, Question::HeavySums, now - HEAVY_STEPS * SCRAPE_SECONDS, now).await {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Has the node sum and count each minute of the run.
pub async fn audit(client: &Client, node: usize, started_ms: i64) {
    for first in (started_ms / 1000 - 1..=client.history.now_ms() / 1000).step_by(60) {
        for question in [Question::Sums, Question::Series, Question::Cohorts] {
            if !until(PATIENCE, || ask(client, node, question, first, first + 60)).await {
                let problem = format!("the crowd's audit got no answer to {question:?}");
                return client.history.note(Some(node), Event::Stuck(problem));
            }
        }
    }
}

/// Asks about the seconds after `first`, up to `last`. Whether the node answered.
async fn ask(client: &Client, node: usize, question: Question, first: i64, last: i64) -> bool {
    let step = if question == Question::HeavySums { SCRAPE_SECONDS } else { last - first };
    let matchers = match question {
        Question::CohortSums(cohort) => format!(r#"__name__=~"crowd.",cohort="{cohort}""#),
        Question::OneSum(number) => format!(r#"__name__="{}",number="{number}""#, name(number)),
        _ => r#"__name__=~"crowd.""#.into(),
    };
    let range = |function| format!("{function}_over_time({{{matchers}}}[{step}s])");
    let stepped = |text: String| {
        let times = [("start", first + step), ("end", last), ("step", step)];
        let times = times.map(|(name, value)| (name, value.to_string()));
        ("query_range", [&[("query", text)], &times[..]].concat())
    };
    let (path, parameters) = match question {
        Question::Sums | Question::CohortSums(_) | Question::OneSum(_) => {
            stepped(format!("sum by (cohort, part) ({})", range("sum")))
        }
        Question::HeavySums => stepped(format!(
            "sum by (cohort, part) ({} + on (cohort, number) group_left 0 * {})",
            range("sum"),
            range("count")
        )),
        // A series that was read as two, one for each epoch, would count twice.
        Question::Series => stepped(format!("count by (cohort, part) ({})", range("count"))),
        Question::Cohorts => {
            let times = vec![("start", format!("{first}.001")), ("end", last.to_string())];
            ("label/cohort/values", times)
        }
    };
    let request = client.get(node, &format!("/api/v1/{path}")).query(&parameters);
    let start_us = client.history.now_us();
    let reply = match exchange(request.header(TENANT_HEADER, tenant(client))).await {
        Ok((200, body)) => censuses(&body, question, first, last, step)
            .map_err(|error| Failure::Garbled(format!("{error:#}"))),
        Ok((status, body)) => Err(Failure::Status(status, body)),
        Err(failure) => Err(failure),
    };
    let is_answered = reply.is_ok();
    client.history.record(start_us, Some(node), Event::Censuses { question, reply });
    is_answered
}

fn censuses(
    body: &str,
    question: Question,
    first: i64,
    last: i64,
    step: i64,
) -> Result<Vec<Census>> {
    let reply: Value = serde_json::from_str(body)?;
    let empty = |after: i64| {
        let until_ms = (after + step) * 1000;
        (until_ms, Census { after_ms: after * 1000, until_ms, totals: Vec::new() })
    };
    let mut steps: BTreeMap<_, _> = (first..last).step_by(step as usize).map(empty).collect();
    let mut add = |time_ms, total| {
        steps.get_mut(&time_ms).context("a point off the steps").map(|step| step.totals.push(total))
    };
    if question == Question::Cohorts {
        items(&reply["data"]).try_for_each(|cohort| add(last * 1000, (parsed(cohort)?, 0, 1)))?;
    }
    for series in items(&reply["data"]["result"]) {
        let cohort = parsed(&series["metric"]["cohort"])?;
        let part = parsed(&series["metric"]["part"])?;
        for point in items(&series["values"]) {
            add(seconds_to_ms(&point[0])?, (cohort, part, whole(&point[1])?))?;
        }
    }
    Ok(steps.into_values().collect())
}
