//! Counts every request to the store, retries included, since each is on the bill.

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use axum::http::{Method, Response};
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use metrics::{counter, gauge};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService,
    },
};
use parking_lot::Mutex;
use scopeguard::defer;
use tokio::{
    runtime::{Handle, Id},
    time::{Instant, timeout},
};

/// A request whose reply has not begun by then, beyond its upload, has failed even if one comes:
/// a write that waits for two of them gets a 503.
const REPLY_TIME: Duration = Duration::from_secs(2);
const UPLOAD_BYTES_PER_MS: u64 = 1000;
/// A smaller body comes in a few packets, and says little of the link.
const LEAST_TIMED_BYTES: usize = 64 << 10;

/// With the speed of the fastest body, since that was last taken out.
#[derive(Clone, Debug, Default)]
pub struct MeteredConnector(Arc<Mutex<Option<f64>>>);

impl MeteredConnector {
    pub fn take_best_speed(&self) -> Option<f64> {
        self.0.lock().take()
    }

    fn note_body(&self, bytes: usize, taken: Duration) {
        if bytes >= LEAST_TIMED_BYTES {
            let mut best = self.0.lock();
            *best = Some(best.unwrap_or_default().max(bytes as f64 / taken.as_secs_f64()));
        }
    }
}

impl HttpConnector for MeteredConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let connector = self.clone();
        let options = options.clone();
        let metered = Metered { connector, options, clients: Mutex::default() };
        metered.client()?;
        Ok(HttpClient::new(metered))
    }
}

#[derive(Debug)]
struct Metered {
    connector: MeteredConnector,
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
        let mut meter = Meter { operation, has_failed: false };
        let response = meter.expect_within(due, client.execute(request)).await;
        if !response.as_ref().is_ok_and(|response| is_answer(operation, response)) {
            meter.fail();
        }
        Ok(response?.map(|body| meter.watch(body, self.connector.clone())))
    }
}

/// Counts one request as failed, at most once.
struct Meter {
    operation: &'static str,
    has_failed: bool,
}

impl Meter {
    fn fail(&mut self) {
        if !std::mem::replace(&mut self.has_failed, true) {
            counter!("treering_store_failures_total", "operation" => self.operation).increment(1);
        }
    }

    async fn expect_within<T>(&mut self, due: Duration, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        if let Ok(outcome) = timeout(due, &mut step).await {
            return outcome;
        }
        // Counted now, since it may never return, and its caller may drop it at any time.
        self.fail();
        let overdue = gauge!("treering_store_overdue_requests", "operation" => self.operation);
        overdue.increment(1);
        defer! { overdue.decrement(1) }
        step.await
    }

    /// A body may stall or break too.
    fn watch(self, body: HttpResponseBody, connector: MeteredConnector) -> HttpResponseBody {
        let began = Instant::now();
        let first = (self, body, connector, 0);
        let frames =
            stream::unfold(first, move |(mut meter, mut body, connector, mut bytes)| async move {
                let Some(frame) = meter.expect_within(REPLY_TIME, body.frame()).await else {
                    connector.note_body(bytes, began.elapsed());
                    return None;
                };
                match &frame {
                    Ok(frame) => bytes += frame.data_ref().map_or(0, bytes::Bytes::len),
                    Err(_) => meter.fail(),
                }
                Some((frame, (meter, body, connector, bytes)))
            });
        HttpResponseBody::new(StreamBody::new(frames.fuse()))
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
    use axum::{Router, body::Body};
    use metrics_exporter_prometheus::PrometheusBuilder;
    use tokio::{net::TcpListener, time::sleep};
    use treering_bucket::Bucket as Retried;

    use super::*;
    use crate::bucket::{Bucket, Traffic};

    #[tokio::test]
    async fn a_reply_that_stalls_after_its_head_is_a_failure() {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _recording = metrics::set_default_local_recorder(&recorder);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let stall = async || {
            let start = stream::iter([Ok::<_, std::io::Error>("a")]);
            let modified = ("last-modified", "Sat, 09 Jan 2027 09:00:00 GMT");
            let headers = [("content-length", "2"), ("etag", "tag"), modified];
            (headers, Body::from_stream(start.chain(stream::pending())))
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(stall)).into_future());
        let variables =
            [("ENDPOINT", &*endpoint), ("ACCESS_KEY_ID", "test"), ("SECRET_ACCESS_KEY", "test")];
        let variables = variables.map(|(name, value)| (format!("AWS_{name}"), value.into()));
        let bucket = "s3://b/p".parse::<Bucket>().unwrap().with_variables(variables);
        let store = Retried::data(bucket.connect(Traffic::Data).unwrap());
        let is_counted = |name| {
            let text = recorder.handle().render();
            let start = format!("treering_store_{name}");
            text.lines().any(|line| line.starts_with(&start) && !line.ends_with(" 0"))
        };
        let counted = async {
            while !(is_counted("failures_total") && is_counted("overdue_requests")) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        let path = "a".into();
        tokio::select! {
            _ = store.get(&path) => panic!("the body never ends"),
            outcome = timeout(REPLY_TIME * 4, counted) => outcome.expect("it is counted"),
        }
    }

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
