//! Counts every request to the store, retries included, since each is on the bill.

use async_trait::async_trait;
use axum::http::{Method, StatusCode};
use metrics::counter;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
        SpawnedReqwestConnector,
    },
};
use tokio::runtime::Handle;

#[derive(Debug)]
pub struct MeteredConnector(SpawnedReqwestConnector);

impl MeteredConnector {
    /// Connections are pooled. If a busy query thread drove one, a log PUT could wait behind it.
    pub fn here() -> Self {
        Self(SpawnedReqwestConnector::new(Handle::current()))
    }
}

impl HttpConnector for MeteredConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Metered(self.0.connect(options)?)))
    }
}

#[derive(Debug)]
struct Metered(HttpClient);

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
        let response = self.0.execute(request).await;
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
