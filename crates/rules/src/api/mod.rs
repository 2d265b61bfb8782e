//! The ruler APIs of Mimir and Loki, and Prometheus's lists of rules and alerts.

mod config;
mod status;

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde_json::json;
use treering_core::Error;

struct Failure(StatusCode, String);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match &error {
            Error::Invalid(cause) if cause == crate::catalog::OF_ANOTHER_TEAM => {
                StatusCode::FORBIDDEN
            }
            error => treering_eval::http::status(error),
        };
        Self(status, error.to_string())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let kind = match self.0 {
            StatusCode::NOT_FOUND => "not_found",
            StatusCode::SERVICE_UNAVAILABLE => "unavailable",
            status if status.is_client_error() => "bad_data",
            _ => "internal",
        };
        let body = json!({"status": "error", "errorType": kind, "error": self.1});
        (self.0, Json(body)).into_response()
    }
}
