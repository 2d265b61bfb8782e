//! A decoded write request on its way to the databases, and what the client is told of it.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Key, Result, Signal, Tenant, Timestamp};

/// One tenant's records of one signal, as numbered rows that a gateway can split by database.
pub trait Batch: Send + Sync + 'static {
    fn signal(&self) -> Signal;

    fn tenant(&self) -> &Tenant;

    /// Each row's key and time, which alone decide its database.
    fn places(&self) -> &[(Key, Timestamp)];

    /// Encodes some rows, given in rising order, as a part for [`crate::Table::write`].
    ///
    /// The part may leave out what its database probably has, such as a series' labels, except
    /// at the rising positions in `rows` that `complete` names (see [`crate::Outcome`]).
    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes;

    /// Encodes a part that names these rows' series and holds no record, if the signal has a use
    /// for one (see [`crate::Outcome::introduce`]).
    fn introduce(&self, _rows: &[u32]) -> Option<Bytes> {
        None
    }
}

/// Where decoded requests go.
#[async_trait]
pub trait Sink: Send + Sync + 'static {
    /// Returns once every row is durable or refused for good. After an error, any may be stored.
    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals>;

    /// Fails while such records are being turned away, so that a request need not be decoded.
    fn check_room(&self, _tenant: &Tenant, _signal: Signal) -> Result<()> {
        Ok(())
    }
}

/// Why a record is refused for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reason {
    Malformed,
    NoTimestamp,
    TooOld,
    TooNew,
    TooLarge,
    Conflict,
    SeriesLimit,
    Unsupported,
}

impl Reason {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::NoTimestamp => "no_timestamp",
            Self::TooOld => "too_old",
            Self::TooNew => "too_new",
            Self::TooLarge => "too_large",
            Self::Conflict => "conflict",
            Self::SeriesLimit => "series_limit",
            Self::Unsupported => "unsupported",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: Reason,
    pub count: u64,
    /// What was wrong with the first such record.
    pub example: String,
}

/// The refused records of one request, by reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals(Vec<Refusal>);

impl Refusals {
    pub fn add(&mut self, reason: Reason, count: u64, example: impl FnOnce() -> String) {
        match self.0.iter_mut().find(|refusal| refusal.reason == reason) {
            Some(refusal) => refusal.count += count,
            None => self.0.push(Refusal { reason, count, example: example() }),
        }
    }

    pub fn merge(&mut self, other: Self) {
        for refusal in other.0 {
            self.add(refusal.reason, refusal.count, || refusal.example);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|refusal| refusal.count).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Refusal> {
        self.0.iter()
    }
}

impl fmt::Display for Refusals {
    /// Counts come first, because senders log only the start of a reply.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} refused, the rest stored", self.count())?;
        for Refusal { reason, count, example } in &self.0 {
            write!(f, "; {count} {}: {example}", reason.as_str())?;
        }
        Ok(())
    }
}
