//! A receiver, and a way to run the benchmark against it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use serde_json::Value;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: treering_load::Args,
}

/// How often each body arrived.
pub type Arrivals = Arc<Mutex<HashMap<Bytes, usize>>>;

/// The reply to a body that has arrived so many times.
pub type Answer = fn(usize) -> Response;

/// Answers each write after a delay, by how often it has seen the body. Every query finds nothing.
pub async fn receiver(delay: Duration, answer: Answer) -> (String, Arrivals) {
    let arrivals = Arrivals::default();
    let seen = arrivals.clone();
    let write = async move |body: Bytes| {
        let count = *seen.lock().entry(body).and_modify(|count| *count += 1).or_insert(1);
        tokio::time::sleep(delay).await;
        answer(count)
    };
    let router = axum::Router::new().route("/{*path}", post(write).merge(get(async || "{}")));
    (serve(router).await, arrivals)
}

/// Returns its address.
pub async fn serve(router: axum::Router) -> String {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    // A generator that starts late opens thousands of connections at once.
    let listener = socket.listen(4096).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, router.layer(axum::extract::DefaultBodyLimit::disable()))
            .into_future(),
    );
    url
}

pub fn accept(_: usize) -> Response {
    StatusCode::OK.into_response()
}

/// Returns the figures, and the error if the run failed.
pub async fn bench(flags: &str) -> (Value, String) {
    let json = tempfile::NamedTempFile::new().unwrap();
    let words = format!(
        "bench --scale 0.0005 --duration 12s --settle 0s --json {} {flags}",
        json.path().display()
    );
    let error = treering_load::run(Command::parse_from(words.split_whitespace()).args).await.err();
    (
        serde_json::from_reader(json).unwrap_or_default(),
        error.map(|error| format!("{error:#}")).unwrap_or_default(),
    )
}
