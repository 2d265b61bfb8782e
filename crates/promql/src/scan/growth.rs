//! Lets a task be answered for counters that are derived for it, and whose growth in any window is known.
//!
//! Samples at the windows' edges would be extrapolated, by an amount that depends on the query's other
//! steps. So the task is changed to read one finished value at the end of each window.

use bytes::Bytes;
use treering_core::{METRIC_NAME, Result};
use treering_eval::Grid;

use super::{Extent, Read, Task};
use crate::{functions::Function, syntax::Edges};

/// A task that takes the `rate` or `increase` of its series.
pub struct Growth {
    pub ends: Grid,
    pub width_ms: i64,
    /// What a window's increase is divided by.
    pub divisor: f64,
    /// Gives the task's reply, from series that have each window's value as a sample at its end.
    pub task: Bytes,
}

impl Growth {
    pub fn of(task: &[u8]) -> Result<Option<Self>> {
        let mut task = Task::decode(task)?;
        let Task::Columns(scan, _) = &mut task else { return Ok(None) };
        let Read::Windows(windows) = &mut scan.source.read else { return Ok(None) };
        let Extent { ends, width: width_ms, .. } = windows.extent;
        let divisor = match windows.function.map(|function| function.name) {
            Some("rate") => width_ms as f64 / 1e3,
            Some("increase") => 1.0,
            _ => return Ok(None),
        };
        // Like a rate, it drops the metric's name.
        windows.function = Function::named("sum_over_time");
        windows.extent = Extent { width: 1, edges: Edges::Plain, ..windows.extent };
        windows.is_counter = false;
        Ok(Some(Self { ends, width_ms, divisor, task: task.encode() }))
    }
}

/// Whether a task only lists the names of metrics.
pub fn lists_metrics(task: &[u8]) -> Result<bool> {
    Ok(matches!(Task::decode(task)?, Task::Labels(Some(label), _) if label == METRIC_NAME))
}

/// Whether a task asks only which series there are, and for no sample.
pub fn is_look_up(task: &[u8]) -> Result<bool> {
    Ok(!matches!(Task::decode(task)?, Task::Columns(..) | Task::Samples(..) | Task::Raw(..)))
}

/// Whether a task copies samples as they are stored, as remote read does.
pub fn copies_samples(task: &[u8]) -> Result<bool> {
    Ok(matches!(Task::decode(task)?, Task::Raw(..)))
}
