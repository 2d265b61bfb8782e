//! Charges a request for the parts that its batches are split into, of which only a sink knows the
//! number.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{Batch, DecodingTimes, Error, Fence, Key, Result, Signal, Tenant, Timestamp};

use crate::admission::Permit;

/// For the parts' headers.
const FREE_BYTES: usize = 16 << 10;

/// A decoded request's share of the budget.
pub(crate) struct PartsMemory(Mutex<Account>);

struct Account {
    permit: Permit,
    /// What more parts may take before the permit must grow.
    spare_bytes: usize,
    /// Of all parts, uncompressed, as the writers hold them.
    plain_bytes: usize,
    refusal: Option<Error>,
}

struct Charged {
    batch: Arc<dyn Batch>,
    memory: Arc<PartsMemory>,
    times: DecodingTimes,
    relabelled_by: Option<u64>,
}

impl PartsMemory {
    pub fn new(permit: Permit, spare_bytes: usize) -> Arc<Self> {
        let spare_bytes = spare_bytes + FREE_BYTES;
        Arc::new(Self(Mutex::new(Account { permit, spare_bytes, plain_bytes: 0, refusal: None })))
    }

    pub fn charging(
        self: &Arc<Self>,
        batch: Arc<dyn Batch>,
        relabelled_by: Option<u64>,
    ) -> Arc<dyn Batch> {
        let times = self.0.lock().permit.times();
        Arc::new(Charged { batch, memory: self.clone(), times, relabelled_by })
    }

    /// The reply to a request whose write has failed.
    pub fn refusal(&self, error: Error) -> Error {
        let Account { permit, plain_bytes, refusal, .. } = &mut *self.0.lock();
        refusal.clone().unwrap_or_else(|| match error {
            Error::Overloaded(_) => permit.settle_overload(error, *plain_bytes),
            _ => error,
        })
    }
}

impl Batch for Charged {
    fn signal(&self) -> Signal {
        self.batch.signal()
    }

    fn tenant(&self) -> &Tenant {
        self.batch.tenant()
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        self.batch.places()
    }

    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes {
        let part = self.batch.encode(rows, complete);
        // A part that is completed replaces one that was counted.
        if complete.is_empty() {
            self.memory.0.lock().plain_bytes += part.len();
        }
        part
    }

    fn relabelled_by(&self) -> Option<u64> {
        self.relabelled_by
    }

    fn labels(&self, row: u32) -> Cow<'_, str> {
        self.batch.labels(row)
    }

    fn field(&self, row: u32, name: &str) -> Option<&str> {
        self.batch.field(row, name)
    }

    fn is_delta(&self, row: u32) -> bool {
        self.batch.is_delta(row)
    }

    fn fence(&self) -> Option<Fence> {
        let import = self.memory.0.lock().permit.import;
        import.map(|_| Fence { import, ..Fence::default() })
    }

    fn decoding_times(&self) -> DecodingTimes {
        self.times
    }

    fn hold(&self, bytes: usize) -> Result<()> {
        let Account { permit, spare_bytes, refusal, .. } = &mut *self.memory.0.lock();
        if bytes > *spare_bytes {
            let grown = permit.grow_for_parts(bytes - *spare_bytes);
            grown.inspect_err(|error| *refusal = Some(error.clone()))?;
        }
        *spare_bytes = spare_bytes.saturating_sub(bytes);
        Ok(())
    }
}
