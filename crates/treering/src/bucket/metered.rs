//! Counts every request to the store, retries included, since each is on the bill.

use std::{collections::HashMap, pin::pin, time::Duration};

use async_trait::async_trait;
use axum::http::{Method, Response};
use metrics::{counter, gauge};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};
use parking_lot::Mutex;
use scopeguard::defer;
use tokio::{
    runtime::{Handle, Id},
    time::timeout,
};

/// A request whose reply has not begun by then, beyond its upload, has failed even if one comes:
/// a write that waits for two of them gets a 503.
const REPLY_TIME: Duration = Duration::from_secs(2);
const UPLOAD_BYTES_PER_MS: u64 = 1000;

#[derive(Debug)]
pub struct MeteredConnector;

impl HttpConnector for MeteredConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let metered = Metered { options: options.clone(), clients: Mutex::default() };
        metered.client()?;
        Ok(HttpClient::new(metered))
    }
}

#[derive(Debug)]
struct Metered {
    options: ClientOptions,
    clients: Mutex<HashMap<Id, HttpClient>>,
}

impl Metered {
    /// Each runtime drives connections of its own, so that files' bytes take no time from writes,
    /// and a log's PUT never waits for a thread that is busy with them.
    fn client(&self) -> object_store::Result<HttpClient> {
        let runtime = Handle::current();
        if let Some(client) = self.clients.lock().get(&runtime.id()) {
            return Ok(client.clone());
        }
        let client = super::connection::connect(&self.options, runtime.clone())?;
        Ok(self.clients.lock().entry(runtime.id()).or_insert(client).clone())
    }
}

#[async_trait]
impl HttpService for Metered {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let lists = request.uri().query().is_some_and(|query| query.contains("prefix="));
        let operation = match *request.method() {
            Method::GET if lists => "list",
            Method::GET => "get",
            Method::HEAD => "head",
            Method::PUT => "put",
            _ => "delete",
        };
        counter!("treering_store_requests_total", "operation" => operation).increment(1);
        let client =
            self.client().map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?;
        let upload_millis = request.body().content_length() as u64 / UPLOAD_BYTES_PER_MS;
        let due = REPLY_TIME + Duration::from_millis(upload_millis);
        let failures = || counter!("treering_store_failures_total", "operation" => operation);
        let mut reply = pin!(client.execute(request));
        let Ok(response) = timeout(due, &mut reply).await else {
            // Counted now, since it may never return, and its caller may drop it at any time.
            failures().increment(1);
            let overdue = gauge!("treering_store_overdue_requests", "operation" => operation);
            overdue.increment(1);
            defer! { overdue.decrement(1) }
            return reply.await;
        };
        if !response.as_ref().is_ok_and(|response| is_answer(operation, response)) {
            failures().increment(1);
        }
        response
    }
}

/// An absent object and a lost conditional write are answers. GCS and R2 throttle with 429, and
/// expired credentials get 400, 401 or 403.
fn is_answer<B>(operation: &str, response: &Response<B>) -> bool {
    match response.status().as_u16() {
        200..300 | 304 | 412 => true,
        // What a PUT or a listing does not find is the bucket.
        404 => !matches!(operation, "put" | "list"),
        // Azure's way to lose a creation. S3's 409 decides nothing, and asks for a retry.
        409 => response.headers().get("x-ms-error-code").is_some_and(|c| c == "BlobAlreadyExists"),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reply_that_settles_its_request_is_an_answer() {
        let reply = |status: u16| Response::builder().status(status);
        let answers = |operation, status| is_answer(operation, &reply(status).body(()).unwrap());
        let refusals = [301, 400, 401, 403, 404, 409, 429, 500, 503];
        assert!(!refusals.into_iter().any(|status| answers("put", status)));
        assert!([200, 204, 206, 304, 404, 412].into_iter().all(|status| answers("get", status)));
        for operation in ["get", "put", "list", "delete"] {
            let answers = |status| answers(operation, status);
            assert!(![301, 400, 401, 403, 429, 500, 503].into_iter().any(answers), "{operation}");
            assert!([200, 204, 206, 412].into_iter().all(answers), "{operation}");
        }
        let taken = reply(409).header("x-ms-error-code", "BlobAlreadyExists");
        assert!(is_answer("put", &taken.body(()).unwrap()));
    }
}
