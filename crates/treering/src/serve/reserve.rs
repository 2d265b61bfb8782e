//! Touches free pages ahead of need, while cores are idle, for `--memory-reserve`.
//!
//! On some virtual machines the first touch of a page takes 25 µs, which is a third of a node's CPU in a
//! burst of new series.

use std::{io, thread, time::Duration};

use treering_core::budget::Budget;

use super::memory::resident_bytes;
use crate::allocator::FreeBlock;

/// How often the reserve is made whole again. Passing over pages that are resident takes about 10 ms a GiB.
const REFILL_EVERY: Duration = Duration::from_secs(5);
const BUSY_PAUSE: Duration = Duration::from_millis(100);

pub struct Reserve {
    pub bytes: u64,
    /// No page is touched while the process holds this much.
    pub resident_limit_bytes: u64,
    pub cores: usize,
    pub budget: Budget,
}

impl Reserve {
    /// Keeps it filled, on a thread of its own.
    pub fn keep(self) -> io::Result<()> {
        let keep = move || loop {
            if let Err(error) = self.fill() {
                return tracing::warn!(%error, "--memory-reserve has no effect: it needs Linux 5.14");
            }
            thread::sleep(REFILL_EVERY);
        };
        thread::Builder::new().name("reserve".into()).spawn(keep).map(drop)
    }

    /// Uses half of the cores, for as long as another quarter are idle.
    fn fill(&self) -> io::Result<()> {
        let room_bytes = || self.resident_limit_bytes.saturating_sub(resident_bytes());
        if room_bytes() == 0 {
            return Ok(());
        }
        let blocks = FreeBlock::next(self.bytes);
        let threads = self.cores.div_ceil(2);
        let touch_share = |first: usize| {
            for block in blocks.iter().skip(first).step_by(threads) {
                while self.budget.unused_cores() < self.cores as f64 / 4.0 {
                    thread::sleep(BUSY_PAUSE);
                }
                if room_bytes() == 0 {
                    break;
                }
                block.touch()?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let shares = (0..threads).map(|first| scope.spawn(move || touch_share(first)));
            let shares = Vec::from_iter(shares);
            shares.into_iter().try_for_each(|share| share.join().expect("a touch cannot panic"))
        })
    }
}
