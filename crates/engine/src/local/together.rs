//! Compares the way of several tenants' parts through a table with that of one at a time.

use std::sync::Arc;

use treering_core::{Batch, Refusals, Result, Sink};

use super::Local;
use crate::{Engine, Fate, Together};

impl Local {
    /// Writes each round's batches as one record to one table, and one by one to another. Panics unless
    /// both refuse the same rows and store the same records, through flushes, replays and promotions.
    /// Returns how many rows were refused.
    pub async fn compare_together_with_apart(
        new_engine: impl Fn() -> Arc<dyn Engine>,
        rounds: &[Vec<Arc<dyn Batch>>],
    ) -> Result<u64> {
        let together = Self::new(new_engine()).await?;
        let apart = Self::new(new_engine()).await?;
        let mut refused = 0;
        for (number, batches) in rounds.iter().enumerate() {
            for (batch, refusals) in batches.iter().zip(together.write_together(batches).await?) {
                assert_eq!(refusals, apart.write(batch.clone()).await?, "round {number}");
                refused += refusals.count();
            }
            for local in [&together, &apart] {
                match number % 7 {
                    1 | 3 => local.promote().await?,
                    4 => local.reopen().await?,
                    6 => local.flush().await?,
                    _ => {}
                }
            }
        }
        apart.flush().await?;
        together.flush().await?;
        let stored = apart.verify().await?;
        assert_eq!(together.verify().await?, stored);
        // A record that had changed on its way would now be stored a second time, or refused.
        for batch in rounds.iter().flatten() {
            assert_eq!(together.write(batch.clone()).await?, apart.write(batch.clone()).await?);
        }
        for local in [&together, &apart] {
            local.flush().await?;
            local.compact(crate::Phase::Closed).await?;
        }
        assert_eq!(together.verify().await?, apart.verify().await?);
        Ok(refused)
    }

    /// Writes to the only database. As at a gateway, the parts that lack something go again together.
    async fn write_together(&self, batches: &[Arc<dyn Batch>]) -> Result<Vec<Refusals>> {
        let (database, bounds) = &self.databases()[0];
        let table = database.table.read().clone();
        let mut refusals = vec![Refusals::default(); batches.len()];
        let mut left = Vec::from_iter((0..batches.len()).map(|at| (at, Vec::new())));
        while !left.is_empty() {
            let encode = |(at, complete): &(usize, Vec<u32>)| {
                let rows = Vec::from_iter(0..batches[*at].places().len() as u32);
                batches[*at].encode(&rows, complete)
            };
            let parts = Vec::from_iter(left.iter().map(encode));
            let Together { applied, fates } = table.write_together(&parts, *bounds, &**database);
            futures::future::OptionFuture::from(applied).await.transpose()?;
            let offered = std::mem::take(&mut left).into_iter().zip(parts);
            for (((at, mut complete), part), fate) in offered.zip(fates) {
                let outcome = match fate {
                    Fate::Decided(outcome) => outcome?,
                    Fate::Checked(check) => check.await?,
                    Fate::Alone => table.write(part, *bounds, &**database).await?,
                };
                if outcome.incomplete.is_empty() {
                    let rows = Vec::from_iter(0..batches[at].places().len() as u32);
                    refusals[at].merge_part(outcome.refusals, &rows);
                    continue;
                }
                complete.extend(outcome.incomplete);
                complete.sort_unstable();
                complete.dedup();
                left.push((at, complete));
            }
        }
        Ok(refusals)
    }
}
