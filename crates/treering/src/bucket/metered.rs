//! Counts every request to the store, retries included, since each is on the bill.

use std::collections::HashMap;

use async_trait::async_trait;
use axum::http::{Method, StatusCode};
use metrics::counter;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};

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
        let response = client.execute(request).await;
        if response.as_ref().map_or(true, |response| is_failure(response.status())) {
            counter!("treering_store_failures_total", "operation" => operation).increment(1);
        }
        response
    }
}

/// GCS and R2 throttle with 429, and expired credentials get 400, 401 or 403. An absent object and
/// a lost conditional write are answers.
fn is_failure(status: StatusCode) -> bool {
    !status.is_success() && !matches!(status.as_u16(), 304 | 404 | 409 | 412)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttling_and_refused_credentials_count_as_failures() {
        let fails = |status| is_failure(StatusCode::from_u16(status).unwrap());
        assert!([301, 400, 401, 403, 429, 500, 503].into_iter().all(fails));
        assert!(![200, 204, 206, 404, 409, 412].into_iter().any(fails));
    }
}
