//! Machines whose host takes their time away.

use tokio::time::sleep;

use crate::world::{Host, World};

/// The share of its time that a machine loses, and the mean length of its stalls.
#[derive(Clone, Copy, Debug)]
pub struct Steal {
    pub share: f64,
    pub stall_millis: u64,
}

/// Ends a stall, also one that is cut short.
struct Stalled<'a>(&'a Host);

impl Drop for Stalled<'_> {
    fn drop(&mut self) {
        self.0.resume();
    }
}

impl Steal {
    /// Stops the process again and again, until this is dropped.
    pub async fn rob<T>(self, world: &World, host: &Host) -> T {
        let run_millis = (self.stall_millis as f64 * (1.0 - self.share) / self.share) as u64;
        loop {
            host.pause();
            let stalled = Stalled(host);
            sleep(world.millis(1..self.stall_millis * 2)).await;
            drop(stalled);
            sleep(world.millis(1..run_millis * 2)).await;
        }
    }
}
