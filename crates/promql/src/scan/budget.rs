//! The limits that hold within one series, where a task can be neither paused nor cancelled.

use std::time::Instant;

use treering_core::{Error, Query, Result};

#[derive(Clone)]
pub struct Budget {
    query: Query,
    deadline: Instant,
}

impl Budget {
    pub fn new(query: &Query) -> Self {
        Self { query: query.clone(), deadline: Instant::now() + query.limits().timeout }
    }

    /// Fails if time is up, or if the query could not hold `bytes` more.
    pub fn check(&self, bytes: usize) -> Result<()> {
        self.query.charge(bytes)?;
        self.query.release(bytes);
        if Instant::now() < self.deadline {
            return Ok(());
        }
        Err(Error::Limit("the query ran past its time limit".into()))
    }
}
