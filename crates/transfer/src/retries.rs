//! Retrying the writes of one import, which compete for the tenant's rate.

use std::{cell::Cell, time::Duration};

use anyhow::Result;

/// A write is given up once it has been refused so often while no other was taken.
const ATTEMPTS: usize = 300;

#[derive(Default)]
pub struct Retries {
    taken: Cell<u64>,
}

impl Retries {
    /// Returns the last reply.
    pub async fn send<T>(
        &self,
        write: impl AsyncFn() -> Result<T>,
        is_busy: fn(&T) -> bool,
    ) -> Result<T> {
        let mut attempts = 0;
        let mut taken = self.taken.get();
        loop {
            let reply = write().await?;
            if !is_busy(&reply) {
                self.taken.update(|so_far| so_far + 1);
                return Ok(reply);
            }
            let stands_still = std::mem::replace(&mut taken, self.taken.get()) == self.taken.get();
            attempts = if stands_still { attempts + 1 } else { 0 };
            if attempts == ATTEMPTS {
                return Ok(reply);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_write_waits_its_turn_for_as_long_as_others_are_taken() {
        for (gap_seconds, expected) in [(100, 16), (1000, 1)] {
            let retries = Retries::default();
            let free_at = Cell::new(Instant::now());
            let write = async || {
                let is_busy = Instant::now() < free_at.get();
                free_at.update(|at| at + Duration::from_secs(gap_seconds) * u32::from(!is_busy));
                Ok(is_busy)
            };
            let replies =
                try_join_all((0..16).map(|_| retries.send(&write, |&is_busy| is_busy))).await;
            assert_eq!(replies.unwrap().iter().filter(|&&is_busy| !is_busy).count(), expected);
        }
    }
}
