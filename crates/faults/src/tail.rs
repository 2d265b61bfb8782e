//! Follows a live tail, and records its lines look by look.

use std::time::Duration;

use anyhow::Result;
use futures::{SinkExt, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_util::sync::CancellationToken;

use crate::client::{BRIEF, Client, PATIENCE, TENANT_HEADER};
use crate::history::{Event, Failure, Record, Scope, Selection, Signal};
use crate::query::lines;

pub type Socket = tokio_tungstenite::WebSocketStream<reqwest::Upgraded>;

/// Long enough for a cutover or a takeover.
const LIFE_MS: i64 = 30_000;
/// With a node's clock 90 s off, these are still within the five minutes that a tail covers.
const BEFORE_MS: i64 = 100_000;
const AFTER_MS: i64 = 180_000;
/// A frame this full may be followed by more of the same look.
const FULL_FRAME: usize = 1000;

/// The status and body of a reply that opens no tail.
#[derive(Debug, thiserror::Error)]
#[error("{0} {1}")]
struct Refused(u16, String);

pub fn failure(error: anyhow::Error) -> Failure {
    match error.downcast() {
        Ok(Refused(status, body)) => Failure::Status(status, body),
        Err(error) => Failure::Garbled(format!("{error:#}")),
    }
}

/// Ends once the tail has shown that it still works after `LIFE_MS`, or when the socket closes.
pub async fn follow(client: &Client, node: usize, service: u32, stop: &CancellationToken) {
    let start_us = client.history.now_us();
    let start_ms = client.history.now_ms();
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
        let reply = Err(failure(error));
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
    let service = service.to_string();
    let socket = open(client, node, &client.tenant, &service, selection.after_ms);
    let Some(mut socket) = socket.await? else { return Ok(()) };
    let life_end = Instant::now() + Duration::from_millis(LIFE_MS as u64);
    let mut look = Vec::new();
    let mut late_looks = 0;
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
                if is_alive(&mut socket).await {
                    let start_us = client.history.now_us() - life_end.elapsed().as_micros() as i64;
                    client.history.record(start_us, Some(node), Event::SilentTail(selection));
                }
                break;
            }
        }
    }
    Ok(())
}

pub async fn is_alive(socket: &mut Socket) -> bool {
    let _ = socket.send(Message::Ping(Default::default())).await;
    matches!(timeout(BRIEF, socket.next()).await, Ok(Some(Ok(Message::Pong(_)))))
}

/// A tail of the service's lines after a time, unless the node is unavailable.
pub async fn open(
    client: &Client,
    node: usize,
    tenant: &str,
    service: &str,
    after_ms: i64,
) -> Result<Option<Socket>> {
    let request = (client.get(node, "/loki/api/v1/tail"))
        .query(&[
            ("query", format!(r#"{{service_name="{service}"}}"#)),
            ("start", format!("{after_ms}000001")),
            ("limit", "100000".into()),
        ])
        .header(TENANT_HEADER, tenant)
        .header("connection", "upgrade")
        .header("upgrade", "websocket")
        .header("sec-websocket-version", "13")
        .header("sec-websocket-key", generate_key());
    let reply = match timeout(BRIEF, request.send()).await {
        Ok(Ok(reply)) if reply.status() != 503 => reply,
        _ => return Ok(None),
    };
    if reply.status() != 101 {
        return Err(Refused(reply.status().as_u16(), reply.text().await.unwrap_or_default()).into());
    }
    let Ok(connection) = reply.upgrade().await else { return Ok(None) };
    Ok(Some(Socket::from_raw_socket(connection, Role::Client, None).await))
}
