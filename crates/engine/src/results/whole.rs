//! A task that has no steps, or whose reply cannot be cut at them, as a task of one step.

use std::ops::Range;

use bytes::Bytes;
use serde::Serialize;

use super::{Piece, Stepped};
use crate::{Shard, Worker};
use treering_core::{Result, Signal, TimeRange};

#[derive(Clone, Serialize)]
pub struct Whole {
    pub signal: Signal,
    /// Covers every record that the reply depends on.
    pub time: TimeRange,
    pub task: Bytes,
    #[serde(skip)]
    pub compute: Worker,
}

impl Stepped for Whole {
    fn signal(&self) -> Signal {
        self.signal
    }

    fn steps(&self) -> Range<i64> {
        0..1
    }

    fn step_nanos(&self) -> i64 {
        1
    }

    fn at(&self, _: Range<i64>) -> Self {
        self.clone()
    }

    fn time(&self) -> TimeRange {
        self.time
    }

    async fn compute(self, shard: &Shard) -> Result<Bytes> {
        (self.compute)(shard.clone(), self.task).await
    }

    fn splice(&self, _: &[Piece]) -> Result<Option<Bytes>> {
        Ok(None)
    }
}
