//! Live tail, over a real socket.

use std::net::SocketAddr;

use futures::{Stream, StreamExt};
use serde_json::{Value, json};
use tokio_tungstenite::{connect_async, tungstenite};
use treering_core::Timestamp;
use treering_eval::http::now;

use crate::support::{Layout, Line, SECOND, Store, encoded, items};

async fn next_frame(
    socket: &mut (impl Stream<Item = tungstenite::Result<tungstenite::Message>> + Unpin),
) -> Value {
    let frame = tokio::time::timeout(std::time::Duration::from_secs(30), socket.next()).await;
    serde_json::from_str(frame.unwrap().unwrap().unwrap().to_text().unwrap()).unwrap()
}

/// The lines that arrive up to and with the frame that holds `last`, sorted.
async fn until(
    socket: &mut (impl Stream<Item = tungstenite::Result<tungstenite::Message>> + Unpin),
    last: &str,
) -> Vec<String> {
    let mut lines = Vec::new();
    while !lines.iter().any(|line| line == last) {
        let frame = next_frame(socket).await;
        let entries = items(&frame["streams"]).iter().flat_map(|stream| items(&stream["values"]));
        lines.extend(entries.map(|entry| entry[1].as_str().unwrap().to_owned()));
    }
    lines.sort();
    lines
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_is_sent_once_however_late_or_often_it_arrives() {
    let present = now().0;
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, present - age * SECOND, text, "");
    let history = [line(2000, "too old"), line(1000, "old"), line(20, "recent"), line(20, "skip")];
    let store = Store::new(Layout::Head, &history).await;
    let ports: Vec<_> =
        (26900..27000).map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect();
    let listener = tokio::net::TcpListener::bind(&*ports).await.unwrap();
    let params = encoded(&[("query", "{app=`a`} != `skip`"), ("limit", "2")]);
    let address = format!("ws://{}/loki/api/v1/tail?{params}", listener.local_addr().unwrap());
    let server = tokio::spawn(axum::serve(listener, store.router()).into_future());
    let (mut socket, _) = connect_async(address).await.unwrap();
    assert_eq!(until(&mut socket, "recent").await, ["old", "recent"]);

    let late = [line(20, "twin"), line(20, "twin"), line(200, "late"), line(0, "fresh")];
    store.write(&late).await;
    let mut sent = until(&mut socket, "fresh").await;
    store.local.flush().await.unwrap();
    store.write(&late).await;
    store.local.scale(Timestamp(present + SECOND), 3).await.unwrap();
    store.write(&[line(20, "same second")]).await;
    store.write(&[line(-90, "ahead")]).await;
    sent.extend(until(&mut socket, "ahead").await);
    store.write(&[line(1, "last")]).await;
    sent.extend(until(&mut socket, "last").await);
    sent.sort();
    assert_eq!(sent, ["ahead", "fresh", "last", "late", "same second", "twin", "twin"]);

    store.write(&[line(3000, "very late")]).await;
    assert_eq!(until(&mut socket, "very late").await, ["very late"]);
    store.write(&[line(3000, "later still")]).await;
    assert_eq!(until(&mut socket, "later still").await, ["later still"]);

    // The tail has never read this second's first line, so it can only say that there is another.
    store.write(&[line(2000, "beside an unread line")]).await;
    let timestamp = ((present / SECOND - 2000) * SECOND).to_string();
    let dropped = json!([{ "timestamp": timestamp, "labels": { "app": "a" } }]);
    assert_eq!(next_frame(&mut socket).await, json!({ "streams": [], "dropped_entries": dropped }));
    server.abort();
}
