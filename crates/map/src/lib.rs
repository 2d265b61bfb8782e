//! What nodes agree on and say to each other: the map, its settings, the messages between nodes,
//! and where objects lie in the bucket. `docs/internals/protocol.md` describes the protocol.
//!
//! This crate does no I/O, and routing reads no clock ([`Map`]).

pub mod archive;
mod encoding;
mod format1;
mod format2;
pub mod health;
pub mod heartbeat;
mod holding;
pub mod layout;
mod line;
mod map;
pub mod message;
pub mod policy;
mod report;
pub mod safeguard;
mod settings;
pub mod timers;
pub mod version;

pub use encoding::StoredMap;
pub use health::Cordon;
pub use holding::{Dormant, Holding, Lease};
pub use map::{Epoch, Map, Member, MemberId, Placement, Roles, Scaling, Secret, Token};
pub use report::{
    ArchivedStatus, Counters, DatabaseState, DatabaseStatus, EpochStatus, MemberStatus, Status,
    Usage,
};
pub use settings::{
    ALL_OWN_UP_TO, DEFAULT_RANGES_PER_WRITER, MAX_RANGES, Settings, SettingsChange, check_ranges,
    ranges_for, show_duration,
};
