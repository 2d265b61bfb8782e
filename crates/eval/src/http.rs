//! The HTTP plumbing that the query APIs share.

use std::{str::FromStr, time::SystemTime};

use axum::{
    body::Bytes,
    extract::{FromRequest, Request, rejection::BytesRejection},
    http::{StatusCode, header::CONTENT_TYPE, request::Parts},
    response::{IntoResponse, Response},
};
use treering_core::{Error, Result, Stats, Timestamp};

use crate::times::Grammar;

/// A request's parameters: those of a form body, then those of the query string.
#[derive(Clone, Debug, Default)]
pub struct Params(pub Vec<(String, String)>);

impl<S: Send + Sync> FromRequest<S> for Params {
    type Rejection = BytesRejection;

    async fn from_request(request: Request, state: &S) -> Result<Self, BytesRejection> {
        let (head, body) = request.into_parts();
        Ok(Self::of(&head, &Bytes::from_request(Request::new(body), state).await?))
    }
}

impl Params {
    pub fn of(head: &Parts, body: &[u8]) -> Self {
        let form = if is_form(head) { body } else { &[] };
        let query = head.uri.query().unwrap_or_default().as_bytes();
        let pairs = form_urlencoded::parse(form).chain(form_urlencoded::parse(query));
        Self(pairs.map(|(name, value)| (name.into_owned(), value.into_owned())).collect())
    }

    /// Every value of a repeated parameter.
    pub fn all<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a str> {
        self.0.iter().filter(move |pair| pair.0 == name).map(|pair| &*pair.1)
    }

    /// The first value. An empty one counts as missing, as it does in Go.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.all(name).next().filter(|value| !value.is_empty())
    }

    /// Reads a parameter. `kind` names it in the error.
    pub fn read<T>(
        &self,
        name: &str,
        kind: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>> {
        let Some(text) = self.get(name) else { return Ok(None) };
        parse(text).map(Some).ok_or_else(|| {
            Error::Invalid(format!(
                "invalid parameter {name:?}: cannot parse {text:?} to a valid {kind}"
            ))
        })
    }

    pub fn number<T: FromStr>(&self, name: &str) -> Result<Option<T>> {
        self.read(name, "number", |text| text.parse().ok())
    }

    pub fn read_as<T>(&self, name: &str, grammar: Grammar<T>) -> Result<Option<T>> {
        self.read(name, &format!("value: expected {}", grammar.expected), grammar.parse)
    }
}

/// Among a reply's extensions, tells the audit log what the request has changed. It holds no secret.
#[derive(Clone)]
pub struct Change(pub String);

/// Whether a request's body is one that [`Params`] reads.
pub fn is_form(head: &Parts) -> bool {
    let content_type = head.headers.get(CONTENT_TYPE).map(|value| value.as_bytes());
    content_type
        .is_some_and(|media_type| media_type.starts_with(b"application/x-www-form-urlencoded"))
}

/// What a reply must say if the query has read times that are known to lack records.
pub fn warning_of_holes(stats: &Stats) -> Option<String> {
    let below = jiff::Timestamp::from_nanosecond(stats.holes_below?.0.into()).ok()?;
    Some(format!(
        "records from before {below:.0} may be missing: they had expired when the retention was raised"
    ))
}

/// This machine's clock. A query that names no time takes its backend's instead.
pub fn now() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64)
}

/// A 200 reply whose body is already JSON.
pub fn json_reply(body: String) -> Response {
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

/// The status of a failed query.
pub fn status(error: &Error) -> StatusCode {
    match error {
        Error::Invalid(_) | Error::TooLarge(_) => StatusCode::BAD_REQUEST,
        Error::Execution(_) | Error::Limit(_) => StatusCode::UNPROCESSABLE_ENTITY,
        Error::Unavailable(_) | Error::Stale(_) | Error::Overloaded(_) | Error::Timeout(_) => {
            StatusCode::SERVICE_UNAVAILABLE
        }
        Error::Corrupt(_) | Error::Newer(_) => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
