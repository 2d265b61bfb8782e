//! The JSON envelope of every reply, and of every error.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde::Serialize;
use serde_json::json;
use treering_core::{Error, Query, Result};
use treering_eval::{
    http::{json_reply, status},
    json::{push_list, push_string},
};

/// The most warnings, and the most infos, that a reply lists.
const MAX_NOTES: usize = 10;
/// Room for what surrounds a result, lest its last bytes double the buffer.
const ENVELOPE_BYTES: usize = 128;

pub struct Reply {
    /// The JSON so far. A handler appends the value of `data`.
    pub body: String,
    pub warnings: Vec<String>,
    pub infos: Vec<String>,
}

impl Reply {
    pub fn new() -> Self {
        let body = r#"{"status":"success","data":"#.into();
        Self { body, warnings: Vec::new(), infos: Vec::new() }
    }

    pub fn of(data: &impl Serialize) -> Self {
        let mut reply = Self::new();
        reply.body += &serde_json::to_string(data).expect("every map has string keys");
        reply
    }

    /// Makes room for about this much more, at the query's expense.
    pub fn reserve(&mut self, query: &Query, bytes: usize) -> Result<()> {
        query.charge(bytes)?;
        self.body.reserve(bytes + ENVELOPE_BYTES);
        Ok(())
    }

    /// Cuts a list to the `limit` that the client asked for, and says so.
    pub fn truncate<T>(&mut self, items: &mut Vec<T>, limit: usize) {
        if items.len() > limit {
            items.truncate(limit);
            self.warnings.insert(0, "results truncated due to limit".into());
        }
    }
}

impl IntoResponse for Reply {
    fn into_response(mut self) -> Response {
        for (kind, mut notes) in [("warning", self.warnings), ("info", self.infos)] {
            if notes.len() > MAX_NOTES {
                let omitted = notes.drain(MAX_NOTES..).count();
                notes.push(format!("{omitted} more {kind} annotations omitted"));
            }
            if !notes.is_empty() {
                let opening = format!(",\"{kind}s\":[");
                push_list(&mut self.body, [&opening, "]"], &notes, |out, note| {
                    push_string(out, note)
                });
            }
        }
        json_reply(self.body + "}")
    }
}

pub enum Failure {
    Error(Error),
    /// The client's own `timeout` passed.
    TimedOut,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (status, kind, message) = match self {
            Self::TimedOut => {
                (StatusCode::SERVICE_UNAVAILABLE, "timeout", "query timed out".into())
            }
            Self::Error(error) => {
                let kind = match error {
                    Error::Invalid(_) | Error::TooLarge(_) => "bad_data",
                    Error::Execution(_) | Error::Limit(_) => "execution",
                    Error::Unavailable(_) | Error::Stale(_) | Error::Overloaded(_) => "unavailable",
                    Error::Timeout(_) => "timeout",
                    Error::Corrupt(_) | Error::Newer(_) => "internal",
                };
                (status(&error), kind, error.to_string())
            }
        };
        (status, Json(json!({ "status": "error", "errorType": kind, "error": message })))
            .into_response()
    }
}
