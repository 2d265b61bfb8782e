//! Memory that counts against a query for as long as it is held.

use treering_core::{Query, Result};

pub struct Charge {
    query: Query,
    bytes: usize,
}

impl Charge {
    pub fn new(query: &Query) -> Self {
        Self { query: query.clone(), bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.query.charge(bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.query.release(self.bytes);
    }
}
