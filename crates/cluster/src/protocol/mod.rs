//! What nodes agree on and say to each other: the map, leases, and messages.

pub(crate) mod bootstrap;
mod format1;
pub(crate) mod heartbeat;
pub(crate) mod lease;
pub(crate) mod map;
pub(crate) mod message;
pub(crate) mod report;
pub(crate) mod settings;
pub(crate) mod spare;
pub(crate) mod store_clock;
pub(crate) mod timers;
pub(crate) mod view;
