//! Follows a live tail, and records its lines look by look.

use std::time::Duration;

use anyhow::Result;
use futures::{SinkExt, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_util::sync::CancellationToken;

use crate::client::{BRIEF, Client, PATIENCE, TENANT_HEADER};
use crate::history::{Event, Failure, Record, Scope, Selection, Signal};
use crate::query::lines;

/// Long enough for a cutover or a takeover.
const LIFE_MS: i64 = 30_000;
/// With a node's clock 90 s off, these are still within the five minutes that a tail covers.
const BEFORE_MS: i64 = 100_000;
const AFTER_MS: i64 = 180_000;
/// A frame this full may be followed by more of the same look.
const FULL_FRAME: usize = 1000;

/// Ends once the tail has shown that it still works after `LIFE_MS`, or when the socket closes.
pub async fn follow(client: &Client, node: usize, service: u32, stop: &CancellationToken) {
    let (start_us, start_ms) = (client.history.now_us(), client.history.now_ms());
    let selection = Selection {
        signal: Signal::Logs,
        scope: Scope::Service(service),
        after_ms: start_ms - BEFORE_MS,
        until_ms: start_ms + AFTER_MS,
        id: None,
    };
    let mut looks = Vec::new();
    let listening = listen(client, node, service, selection, &mut looks);
    if let Some(Err(error)) = stop.run_until_cancelled(listening).await {
        let reply = Err(Failure::Garbled(format!("{error:#}")));
        client.history.note(Some(node), Event::Read { selection, query: "tail".into(), reply });
    }
    looks.iter_mut().for_each(|look| look.retain(|line| line.time_ms <= selection.until_ms));
    client.history.record(start_us, Some(node), Event::Tail { selection, looks });
}

async fn listen(
    client: &Client,
    node: usize,
    service: u32,
    selection: Selection,
    looks: &mut Vec<Vec<Record>>,
) -> Result<()> {
    let url = reqwest::Url::parse_with_params(
        &format!("{}/loki/api/v1/tail", client.urls[node].replacen("http", "ws", 1)),
        [
            ("query", format!(r#"{{service_name="{service}"}}"#)),
            ("start", format!("{}000001", selection.after_ms)),
            ("limit", "100000".into()),
        ],
    )?;
    let mut request = url.as_str().into_client_request()?;
    request.headers_mut().insert(TENANT_HEADER, client.tenant.parse()?);
    let mut socket = match timeout(BRIEF, tokio_tungstenite::connect_async(request)).await {
        Ok(Ok((socket, _))) => socket,
        Ok(Err(Error::Http(reply))) if reply.status() != 503 => anyhow::bail!("{reply:?}"),
        _ => return Ok(()),
    };
    let life_end = Instant::now() + Duration::from_millis(LIFE_MS as u64);
    let (mut look, mut late_looks) = (Vec::new(), 0);
    while late_looks < 3 {
        match timeout_at(life_end + 2 * PATIENCE, socket.next()).await {
            Ok(Some(Ok(Message::Text(text)))) => {
                let frame = lines(&serde_json::from_str::<serde_json::Value>(&text)?["streams"])?;
                look.extend(&frame);
                if frame.len() < FULL_FRAME {
                    looks.push(std::mem::take(&mut look));
                    late_looks += u32::from(Instant::now() > life_end);
                }
            }
            Ok(Some(Ok(_))) => {}
            Ok(_) => break,
            // A tail whose looks fail closes after a minute. Only a node that is gone may stay silent.
            Err(_) => {
                let _ = socket.send(Message::Ping(Default::default())).await;
                if let Ok(Some(Ok(Message::Pong(_)))) = timeout(BRIEF, socket.next()).await {
                    client.history.note(Some(node), Event::Stuck("a tail fell silent".into()));
                }
                break;
            }
        }
    }
    Ok(())
}
