//! Finds the lines that were sent to both stores, and that each gave other labels or metadata.
//!
//! Such a line is the target's alone, and has the time and text of one that the target lacks. Two pods may
//! log the same text in the same second, so the labels that both lines have must agree, unless the time is
//! too fine to be shared by chance.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
};

use anyhow::Result;
use serde_json::json;
use treering_core::SERVICE_NAME;

use super::{Labels, list_streams};
use crate::Source;

/// The target's lines that match none of a page's.
pub struct Surplus {
    hasher: RandomState,
    /// By the hash of each time and text that the page has.
    lines: HashMap<u64, Vec<Held>>,
    /// Whether the source has each stream at a time, and so gives its lines in another page.
    is_in_source: HashMap<(Labels, i64), bool>,
}

struct Held {
    stream: Labels,
    metadata: Labels,
    /// Whether the page has its stream, and so all of the source's lines of that stream and time.
    is_in_page: bool,
}

const HOUR_NANOS: i64 = crate::HOUR_MS * 1_000_000;

impl Surplus {
    pub fn near<'a>(page: impl Iterator<Item = (i64, &'a str)>) -> Self {
        let hasher = RandomState::new();
        let lines = page.map(|line| (hasher.hash_one(line), Vec::new())).collect();
        Self { hasher, lines, is_in_source: HashMap::new() }
    }

    pub fn add(
        &mut self,
        stream: &Labels,
        is_in_page: bool,
        (nanos, text, metadata): (i64, String, Labels),
    ) {
        if let Some(alike) = self.lines.get_mut(&self.hasher.hash_one((nanos, text.as_str()))) {
            alike.push(Held { stream: stream.clone(), metadata, is_in_page });
        }
    }

    /// Takes one that seems to be a line of the source's `stream`, and returns its own stream.
    pub async fn take_copy(
        &mut self,
        source: &Source,
        stream: &Labels,
        (nanos, text, metadata): (i64, &str, &Labels),
    ) -> Result<Option<Labels>> {
        let Some(alike) = self.lines.get_mut(&self.hasher.hash_one((nanos, text))) else {
            return Ok(None);
        };
        for (at, held) in alike.iter().enumerate() {
            let agrees = |(name, value): (&String, &String)| {
                held.stream.get(name).or(held.metadata.get(name)).is_none_or(|other| other == value)
            };
            let has_nanoseconds = nanos % 1000 != 0;
            // In one stream, a line that differs in a value is the next one of a burst.
            if !(stream.iter().chain(metadata).all(agrees) || has_nanoseconds && !held.is_in_page) {
                continue;
            }
            let place = (held.stream.clone(), nanos - nanos.rem_euclid(HOUR_NANOS));
            if !held.is_in_page && !self.is_in_source.contains_key(&place) {
                self.is_in_source
                    .insert(place.clone(), has_stream(source, &place.0, place.1).await?);
            }
            if held.is_in_page || !self.is_in_source[&place] {
                return Ok(Some(alike.swap_remove(at).stream));
            }
        }
        Ok(None)
    }
}

/// Whether the source has one of the target's streams in an hour, with or without the service that a gateway adds.
async fn has_stream(source: &Source, stream: &Labels, start: i64) -> Result<bool> {
    let mut as_sent = stream.clone();
    if as_sent.len() > 1 {
        as_sent.remove(SERVICE_NAME);
    }
    let matchers =
        Vec::from_iter(as_sent.iter().map(|(name, value)| format!("{name}={}", json!(value))));
    let selector = format!("{{{}}}", matchers.join(", "));
    let listed = list_streams(source, &selector, start..start + HOUR_NANOS).await?;
    Ok(listed.data.unwrap_or_default().iter().any(|other| other == stream || *other == as_sent))
}
