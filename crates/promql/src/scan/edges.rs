//! The few samples from which a task can tell the exact growth of a counter that is derived for it.

use itertools::Itertools;
use treering_core::Result;

use super::{Extent, Read, Task};
use crate::syntax::Edges;

/// For each edge of a task's windows, a sample's time and the time up to which it counts. A look-up has none.
pub fn edges_of(task: &[u8]) -> Result<Option<Vec<(i64, i64)>>> {
    let Extent { ends, width, edges, .. } = match Task::decode(task)? {
        Task::Columns(scan, _) => match scan.source.read {
            Read::Windows(windows) => windows.extent,
            Read::Latest(extent)
            | Read::Counter(extent)
            | Read::LatestTime(extent)
            | Read::InfoTime(extent) => extent,
        },
        Task::Samples(_, extent) | Task::Raw(_, extent, _) => extent,
        Task::Series(_) | Task::Labels(..) | Task::Cardinality(_) | Task::Parquet(_) => {
            return Ok(None);
        }
    };
    // A plain window is open at its start.
    let inside_ms = i64::from(edges == Edges::Plain);
    let samples = ends.times().flat_map(|end| [(end - width + inside_ms, end - width), (end, end)]);
    Ok(Some(samples.sorted_unstable().dedup_by(|a, b| a.0 == b.0).collect()))
}
