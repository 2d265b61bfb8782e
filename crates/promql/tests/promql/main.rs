//! PromQL through the real engine, storage and HTTP routes.

mod api;
mod choosing;
mod conformance;
mod generated;
mod kept;
mod mixins;
mod pairs;
mod scraped_together;
mod script;
mod shared_scans;
mod standing;
mod store;
mod summaries;

use treering_core::testing::corpus;
