//! Paces the work within one series, which can be a million windows of a million samples each.

use treering_core::{Query, Result};
use treering_eval::Pacer;

pub struct Budget {
    query: Query,
    pacer: Pacer,
}

impl Budget {
    pub fn new(query: &Query) -> Self {
        Self { query: query.clone(), pacer: Pacer::default() }
    }

    /// Fails if the query could not hold `bytes` more.
    pub fn check(&self, bytes: usize) -> Result<()> {
        let checked = self.query.charge(bytes);
        self.query.release(bytes);
        checked
    }

    /// Counts the work on some points, and says whether it is time to [`Self::pause`].
    #[inline]
    pub fn spend(&mut self, points: usize) -> bool {
        self.pacer.count(points)
    }

    /// Counts the work on some points, and pauses if it is time to.
    #[inline]
    pub async fn pace(&mut self, points: usize) -> Result<()> {
        if self.spend(points) { self.pause(0).await } else { Ok(()) }
    }

    /// Yields, and fails if the query could not hold what has been made so far.
    pub async fn pause(&self, made_bytes: usize) -> Result<()> {
        self.check(made_bytes)?;
        tokio::task::yield_now().await;
        Ok(())
    }
}
