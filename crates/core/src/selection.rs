//! What a read asks of a database.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{KeySet, Signal, Tenant, TimeRange};

/// The records that a reader wants of a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub signal: Signal,
    pub tenant: Tenant,
    pub keys: KeySet,
    pub time: TimeRange,
    /// The reader's own message to `Table::unflushed`.
    pub filter: Bytes,
}
