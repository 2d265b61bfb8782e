//! The protocol's timers, side by side because recovery times are sums of them.
//!
//! None bears on what is answered. They bear only on how soon.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A read starts on a map that the bucket confirmed to a request sent this recently.
pub const FRESH_FOR: Duration = millis(2500);
/// This long after a change, every fresh map has it. Two clocks' rates may differ by 5%.
pub const KNOWN_AFTER: Duration = millis(2650);
/// Writes are protected by seal and horizon, so they may use an older map.
pub const WRITABLE_FOR: Duration = millis(60_000);

/// The horizon moves in steps of this, and epochs start on them.
pub const HORIZON_STEP: Duration = millis(15_000);

pub const POLL_EVERY: Duration = millis(1000);
/// The least time between polls, however many callers ask for one.
pub const POLL_GAP: Duration = millis(100);
/// From the end of one write of the map to the next. GCS and R2 allow an object one a second.
pub const MAP_WRITE_GAP: Duration = millis(1000);
/// The map is written this often even if only its time has changed.
pub const MAP_WRITE_EVERY: Duration = millis(3000);
/// Any candidate may replace a coordinator whose map has not changed for this long.
pub const ELECT_AFTER: Duration = millis(5500);
/// A longer gap in a loop that runs each second means a pause or an outage: its timers restart.
pub const STALL: Duration = millis(2300);

/// An owner holds each of its standby's calls for this long.
pub const SIGN_OF_LIFE_EVERY: Duration = millis(100);
/// A standby promotes itself when a reply is this late, so 200 to 300 ms after its owner stopped.
pub const SILENCE: Duration = millis(200);
/// For this last part of that time, other members call the owner too.
pub const WITNESS_WAIT: Duration = millis(150);

pub const HEARTBEAT_EVERY: Duration = millis(250);
pub const PING_TIMEOUT: Duration = millis(700);
/// After this silence, a member is given no work.
pub const SUSPECT_AFTER: Duration = millis(700);
/// A member that is silent for this long loses its databases.
pub const LEASE: Duration = millis(1600);
/// One whose heartbeats have lately been late gets up to this long.
pub const LONGEST_LEASE: Duration = millis(5000);
/// A node that has not read the map for this long has lost the bucket.
pub const STORE_LEASE: Duration = millis(5000);

/// A write that takes longer is late. The target is that under 1% are.
pub const WRITE_TARGET: Duration = millis(500);
/// Inside the 5 s after which the first senders give up.
pub const WRITE_DEADLINE: Duration = millis(4500);
/// A slow store stretches that up to so many times, which is inside the 30 s of Prometheus.
pub const MOST_STRETCH: f32 = 5.0;
/// Long enough to outlast the crash of an owner that was also the coordinator.
pub const READ_DEADLINE: Duration = millis(12_000);
/// For requests between nodes that only look something up.
pub const CALL_TIMEOUT: Duration = millis(2000);
/// From an owner's offer to its release. After that, an owner whose manifest has been claimed gives up.
pub const SWAP_WITHIN: Duration = millis(4000);
/// A standby that is being handed a database takes it by force if it needs longer than this to catch
/// up. The owner serves meanwhile, so waiting is cheap.
pub const HANDOFF_STEP: Duration = millis(45_000);
