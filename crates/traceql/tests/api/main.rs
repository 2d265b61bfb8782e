//! The HTTP APIs, over the real span storage.

mod failures;
mod generate;
mod generated;
mod grafana;
mod jaeger;
mod language;
mod large;
mod peer;
mod scans;
mod server;
mod shortcuts;
mod summaries;
mod threads;
mod times;
