//! The map, leases and fenced single-writer databases: everything between a decoded request and
//! the bucket, for any signal. `docs/protocol.md` describes the protocol.
//!
//! Invariants:
//! - Routing reads no clock ([`Map`]).
//! - Durability rests on conditional writes alone (`database`).
//! - A read or a final refusal rests on a map that the bucket confirmed after it began (`context`).
//!
//! Time, randomness, network and storage come in through [`Env`], and no code here depends on
//! hash order or on an unbiased `select!`, so that the simulation replays from a seed.

mod accept_loss;
mod config;
mod context;
mod coordinator;
mod database;
mod env;
mod fsck;
mod gateway;
mod layout;
mod membership;
mod node;
mod owners;
mod protocol;
mod rate;
mod reader;
mod safeguard;
#[cfg(test)]
mod sim;
mod store;
mod wal;
mod watched;
mod writer;

pub use config::Config;
pub use env::{Clock, Engines, Env, Lane, Spawner, SystemClock, Transport};
pub use fsck::{FsckReport, fsck};
pub use node::{Basis, Node, Reading};
pub use protocol::bootstrap::init;
pub use protocol::map::{
    Cordon, Dormant, Epoch, Holding, Lease, Map, Member, MemberId, Placement, Roles, Scaling, Token,
};
pub use protocol::report::{
    Counters, DatabaseState, DatabaseStatus, EpochStatus, MemberStatus, Status, Usage,
};
pub use protocol::settings::{
    DEFAULT_RANGES_PER_WRITER, MAX_RANGES, Settings, SettingsChange, ranges_for,
};
pub use store::{Bucket, Direction, Object, Progress, Swap};
