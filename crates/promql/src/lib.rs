//! PromQL and the Prometheus query API.
//!
//! The querier parses a query (`syntax`) and walks it (`engine`). It gathers whatever can be done
//! to one series at a time into a scan, which ends in a partial aggregate if it can. Shards run
//! scans beside the data (`scan`), and the querier merges their replies and does the rest.

mod api;
mod engine;
mod functions;
mod histogram;
mod inspect;
mod notes;
mod operator;
mod replica_list;
mod scan;
mod syntax;
mod timing;
mod values;

pub use api::{DerivedExemplars, ReplicaNames, TIME, metric_names, router, series_of};
pub use engine::{Answer, Data, Points, evaluate};
pub use histogram::Histogram;
pub use inspect::{
    MayHave, labels_given, may_select, metrics_read, selector, selectors, subquery_steps_ms,
    uncompiled_selector,
};
pub use replica_list::{hide as hide_replica_lists, with_replicas_apart};
pub use scan::{
    Dependence, Growth, asked_by, copies_samples, is_look_up, lists_metrics, scan_task,
    with_matchers, work,
};
pub use timing::Timing;
pub use values::Value;
