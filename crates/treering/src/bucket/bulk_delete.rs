//! `object_store` panics if the reply to an S3 bulk deletion blames a key that was not sent, so
//! such a reply is made an error before it gets there.

use std::collections::HashSet;

use axum::http::Method;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};
use serde::Deserialize;

/// A request or its reply.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Deletion {
    object: Vec<Entry>,
    error: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
}

#[derive(Debug, thiserror::Error)]
#[error("the store says that it cannot delete {0:?}, which it was not asked to")]
struct StrangeKey(String);

/// The keys of a bulk deletion, or `None` for any other request.
pub fn keys(request: &HttpRequest) -> Option<HashSet<String>> {
    if request.method() != Method::POST || request.uri().query() != Some("delete") {
        return None;
    }
    let sent: Deletion = quick_xml::de::from_reader(&request.body().as_bytes()?[..]).ok()?;
    Some(sent.object.into_iter().map(|entry| entry.key).collect())
}

pub fn check(keys: &HashSet<String>, reply: &[u8]) -> Result<(), HttpError> {
    let answer: Deletion = quick_xml::de::from_reader(reply)
        .map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
    match answer.error.into_iter().find(|entry| !keys.contains(&entry.key)) {
        Some(entry) => Err(HttpError::new(HttpErrorKind::Decode, StrangeKey(entry.key))),
        None => Ok(()),
    }
}
