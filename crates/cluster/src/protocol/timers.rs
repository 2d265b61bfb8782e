//! The protocol's timers, side by side because recovery times are sums of them.
//!
//! Only `FRESH_FOR` and `GRANT_WAIT` bear on what is answered. The rest bear on how soon.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// L: reads are answered on a map that the bucket confirmed to a request sent this recently.
pub const FRESH_FOR: Duration = millis(2500);
/// L and a margin, which allows two clocks' rates to differ by 5%.
pub const GRANT_WAIT: Duration = millis(2650);
/// Writes are protected by seal and horizon, so they may use an older map.
pub const WRITABLE_FOR: Duration = millis(60_000);

/// The horizon moves in steps of this, and epochs start on them.
pub const HORIZON_STEP: Duration = millis(15_000);

pub const POLL_EVERY: Duration = millis(1000);
/// The least time between polls, however many callers ask for one.
pub const POLL_GAP: Duration = millis(100);
/// GCS and R2 allow one write a second to an object.
pub const MAP_WRITE_EVERY: Duration = millis(1000);
/// The third poll that finds the map unchanged starts an election.
pub const ELECT_AFTER: Duration = millis(2700);
/// A longer gap in a loop that runs each second means a pause or an outage: its timers restart.
pub const STALL: Duration = millis(2300);

pub const HEARTBEAT_EVERY: Duration = millis(500);
pub const HEARTBEAT_TIMEOUT: Duration = millis(700);
/// A member that has not reached the coordinator for this long says so through the bucket.
pub const PLEAD_AFTER: Duration = millis(1000);
/// After two missed heartbeats, the nodes that would get a member's databases start to read them.
pub const SUSPECT_AFTER: Duration = millis(1100);
/// A member that has been silent for this long loses its leases.
pub const LEASE: Duration = millis(2500);
/// So does one that has not reached the bucket for this long.
pub const STORE_LEASE: Duration = millis(5000);

/// Inside the 5 s after which the least patient sender gives up.
pub const WRITE_DEADLINE: Duration = millis(4500);
/// Long enough to outlast the crash of an owner that was also the coordinator.
pub const READ_DEADLINE: Duration = millis(12_000);
/// For requests between nodes that only look something up.
pub const CALL_TIMEOUT: Duration = millis(2000);
/// A successor takes over by force if the owner's flush, or its own loading, takes longer than
/// this. The owner serves through both, so patience is cheap.
pub const HANDOFF_STEP: Duration = millis(45_000);
/// An owner commits nothing for this long after its successor last said that it was loading.
/// A successor takes over by force from an owner that has not answered for as long.
pub const HOLD_MANIFEST_FOR: Duration = millis(10_000);
