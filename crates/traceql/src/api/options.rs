//! Refuses the hints and parameters with which Tempo would give another answer than Treering does.

use treering_core::{Error, QueryLimits, Result};
use treering_eval::options::{FALSE, Unsupported};

use crate::{
    syntax::{self, Root},
    value::Literal,
};

/// `exemplars` is honoured. The others only tune how Tempo runs a query, or allow it an estimate or
/// any choice of traces, so the exact answer with the newest traces meets them.
const MET_HINTS: [&str; 12] = [
    "exemplars",
    "most_recent",
    "sample",
    "span_sample",
    "trace_sample",
    "concurrent_blocks",
    "debug",
    "info",
    "job_size",
    "skip_ast_transformations",
    "spanonly_fetch",
    "time_overlap_cutoff",
];

const MODE: Unsupported =
    Unsupported { name: "mode", neutral: &["all"], instead: "all spans are read" };

/// `span_pruning` is not among them. It only allows Tempo to abridge repeated spans, so the whole
/// trace meets it, and Grafana sends it by default.
pub const OF_TRACE_BY_ID: &[Unsupported] =
    &[MODE, Unsupported { name: "q", neutral: &[], instead: "a trace comes whole" }];

pub const OF_METRICS: &[Unsupported] = &[
    MODE,
    Unsupported { name: "extrapolate", neutral: FALSE, instead: "each span counts once" },
    Unsupported { name: "instant", neutral: FALSE, instead: "/api/metrics/query gives one value" },
];

/// Parses a query, and refuses any hint that is not known to be met, unless it is turned off.
pub fn parse_query(text: &str, limits: &QueryLimits) -> Result<Root> {
    let root = syntax::parse(text, limits)?;
    for (name, value) in &root.hints {
        if !MET_HINTS.contains(&name.as_str()) && *value != Literal::Bool(false) {
            return Err(Error::Invalid(format!("the hint {name} is not supported")));
        }
    }
    Ok(root)
}
