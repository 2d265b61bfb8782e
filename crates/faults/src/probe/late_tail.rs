//! Lines over five minutes late, sent while a tail opens and after. Each has a second to itself, so the tail has no
//! reason to name one as dropped.

use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_tungstenite::tungstenite::Message;

use super::{MARGIN_MS, Prober, Setting, text};
use crate::client::PATIENCE;
use crate::history::Probe;
use crate::query::items;
use crate::tail;

const LINES: i64 = 6;
const FOLLOWED_SECONDS: i64 = 1200;
/// Time for the tail to go over its older seconds again, and repeat a line if it is going to.
const LINGERING: Duration = Duration::from_secs(8);

pub async fn play(prober: &Prober, setting: Setting, mut random: StdRng) {
    let client = &prober.client;
    let start_us = client.history.now_us();
    let node = client.pick_node(&mut random);
    let service = &setting.name;
    let first = start_us / 1_000_000 - FOLLOWED_SECONDS;
    // With a node's clock 90 s behind, the newest is still 5 minutes late.
    let times = (1..=LINES).map(|line| format!("{}000000000", first + line * 130));
    let owed = times.collect::<Vec<_>>();
    let mut heard = Vec::new();
    let sending = owed.iter().map(|time| {
        let mut random = StdRng::from_rng(&mut random);
        let stream = json!({"stream": {"service_name": service}, "values": [[time, time]]});
        async move {
            let longest_ms = if random.random() { 1000 } else { 10_000 };
            sleep(Duration::from_millis(random.random_range(0..longest_ms))).await;
            let push = |url: &str| {
                client
                    .http
                    .post(format!("{url}/loki/api/v1/push"))
                    .json(&json!({"streams": [stream]}))
            };
            prober.store(Probe::LateTail, Some(time_ms(time)), push, &mut random).await
        }
    });
    let sending = futures::future::join_all(sending);
    // A line that is about to expire may be refused, or never shown.
    let is_kept = |line: &String| {
        time_ms(line) > client.history.now_ms() - prober.settings.retention_ms + MARGIN_MS
    };
    let listening = async {
        sleep(Duration::from_millis(700)).await;
        let socket = tail::open(client, node, &prober.tenant(), service, first * 1000).await?;
        let Some(mut socket) = socket else { return Ok(false) };
        // Writes give up after three times this, and a tail whose looks fail closes within one.
        let mut deadline = Instant::now() + 4 * PATIENCE;
        loop {
            match timeout_at(deadline, socket.next()).await {
                Ok(Some(Ok(Message::Text(frame)))) => heard.extend(lines(&frame)?),
                Ok(Some(Ok(_))) => {}
                Ok(_) => return Ok(false),
                Err(_) => return anyhow::Ok(tail::is_alive(&mut socket).await),
            }
            if owed.iter().all(|line| heard.contains(line) || !is_kept(line)) {
                deadline = deadline.min(Instant::now() + LINGERING);
            }
        }
    };
    let (stored, stayed_open) = tokio::join!(sending, listening);
    let mut ask = setting.ask(format!("a tail of {service}"), owed);
    ask.since_ms = None;
    ask.owed.retain(|line| heard.contains(line) || is_kept(line));
    // A tail that was cut short owes nothing more, but must not have repeated itself.
    if !matches!(stayed_open, Ok(true)) || stored.contains(&false) {
        ask.owed.retain(|line| heard.contains(line));
    }
    let reply = stayed_open.map(|_| heard).map_err(tail::failure);
    prober.record(start_us, node, &ask, reply);
}

/// A line's text is its time in nanoseconds.
fn time_ms(line: &str) -> i64 {
    line.parse().unwrap_or(0) / 1_000_000
}

fn lines(frame: &str) -> Result<Vec<String>> {
    let frame: Value = serde_json::from_str(frame)?;
    let entries = items(&frame["streams"]).flat_map(|stream| items(&stream["values"]));
    let sent = entries.map(|entry| text(&entry[1]));
    Ok(sent.chain(items(&frame["dropped_entries"]).map(|it| format!("dropped {it}"))).collect())
}
