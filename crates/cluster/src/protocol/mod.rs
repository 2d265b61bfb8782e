//! What nodes agree on and say to each other: the map, the right to answer from it, and messages.

pub(crate) mod bootstrap;
mod freshness;
pub(crate) mod links;
pub(crate) mod map;
pub(crate) mod message;
pub(crate) mod report;
pub(crate) mod store_clock;
pub(crate) mod timers;
pub(crate) mod view;
