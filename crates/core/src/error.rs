//! One error type, whose kinds say what the caller does next.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request or query is malformed. Sending it again cannot help.
    #[error("{0}")]
    Invalid(String),
    /// A well-formed query cannot be evaluated on this data.
    #[error("{0}")]
    Execution(String),
    /// A stated limit was passed. The message names it.
    #[error("{0}")]
    Limit(String),
    /// A transient failure. A write may or may not have been stored, and the client retries.
    #[error("{0}")]
    Unavailable(String),
    /// The map or file list in hand is out of date: start over from a new map.
    #[error("{0}")]
    Stale(String),
    /// Stored bytes are damaged. The message names the object.
    #[error("{0}")]
    Corrupt(String),
    /// Stored bytes are sound, but in a format that came after this version.
    #[error("{0} was written by a newer version of Treering: upgrade this node")]
    Newer(String),
    /// Refused for load. The client retries later: trying at once or elsewhere would add to it.
    #[error("{0}")]
    Overloaded(String),
    /// A query's deadline has passed.
    #[error("{0}")]
    Timeout(String),
    /// One record is past a limit. It is refused, and the rest of its request is read.
    #[error("{0}")]
    TooLarge(String),
}

impl Error {
    /// Whether another attempt may succeed.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Stale(_) | Self::Overloaded(_))
    }

    /// Names the object that unreadable bytes came from.
    #[must_use]
    pub fn in_object(self, object: impl std::fmt::Display) -> Self {
        match self {
            Self::Corrupt(cause) => Self::Corrupt(format!("object {object} is damaged: {cause}")),
            Self::Newer(part) => Self::Newer(format!("object {object} ({part})")),
            other => other,
        }
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { path, .. } => {
                Self::Stale(format!("object {path} is missing"))
            }
            other => Self::Unavailable(format!("object store: {other}")),
        }
    }
}

impl From<treering_budget::Refusal> for Error {
    fn from(refusal: treering_budget::Refusal) -> Self {
        Self::Overloaded(refusal.to_string())
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Unavailable(format!("a task stopped early: {error}"))
    }
}
