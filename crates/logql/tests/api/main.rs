//! The Loki API, tested from outside: through its router, the real engine and real storage.

mod corpus;
mod failures;
mod generate;
mod generated;
mod grafana;
mod grammar;
mod indexes;
mod kept;
mod limits;
mod logcli;
mod numbers;
mod peer;
mod pipelines;
mod rereads;
mod summaries;
mod support;
mod tail;
