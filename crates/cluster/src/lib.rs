//! The map, leases and fenced single-writer databases: everything between a decoded request and
//! the bucket, for any signal. `docs/protocol.md` describes the protocol.
//!
//! Invariants:
//! - Routing reads no clock ([`Map`]).
//! - Durability rests on conditional writes alone (`database`).
//! - Reads are answered only on a fresh map, and a new owner waits out every older one (`writer`).
//!
//! Time, randomness, network and storage come in through [`Env`], and no code here depends on
//! hash order or on an unbiased `select!`, so that the simulation replays from a seed.

mod bootstrap;
mod config;
mod context;
mod coordinator;
mod damage;
mod database;
mod env;
mod fsck;
mod gateway;
mod layout;
mod links;
mod map;
mod membership;
mod message;
mod node;
mod owners;
mod packed;
mod reachability;
mod reader;
mod report;
mod safeguard;
#[cfg(test)]
mod sim;
mod status;
mod store;
mod store_clock;
mod timers;
mod view;
mod watched;
mod writer;

pub use bootstrap::init;
pub use config::{Config, Roles};
pub use env::{Clock, Engines, Env, Lane, Runtimes, Spawner, SystemClock, Transport};
pub use fsck::{FsckReport, fsck};
pub use map::{
    Dormant, Epoch, Holding, Lease, MAX_RANGES, Map, Member, MemberId, Placement, Scaling, Token,
};
pub use node::Node;
pub use report::{
    Counters, DatabaseState, DatabaseStatus, EpochStatus, MemberStatus, Status, Usage,
};
