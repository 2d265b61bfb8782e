//! Shares a long task's steps, or a search's files, with other nodes, once it has proved to be heavy.
//!
//! Only unflushed records tie a task to their owner. But the owner also has the files in its cache,
//! so a task starts there whole, and most end there.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all, stream::FuturesOrdered};

use super::{Piece, Stepped, splice, window_steps};
use crate::{Shard, Worker};
use treering_core::{Charge, Error, Query, Result, TimeRange, Timestamp};

/// Nodes that have no other part in a query.
#[async_trait]
pub trait Helpers: Send + Sync {
    fn count(&self) -> usize;

    /// Ends once the query has used so much that starting over with help is worthwhile.
    async fn are_needed(&self, query: &Query);

    /// Has one of them run a task for the same keys.
    async fn run(&self, helper: usize, query: &Query, task: Bytes) -> Result<Bytes>;
}

impl Shard {
    /// The reply for some steps of a task, from no kept result.
    pub async fn compute<T: Stepped>(&self, task: &T, steps: Range<i64>) -> Result<Bytes> {
        let whole = || task.at(steps.clone());
        let Some(helpers) = self.databases.helpers() else { return whole().compute(self).await };
        let length = steps.end - steps.start;
        let count = (length / window_steps(task)).min(helpers.count() as i64 + 1);
        if count < 2 || whole().encoded().is_none() {
            return whole().compute(self).await;
        }
        let alone = async { whole().compute(&self.for_task()).await };
        tokio::select! {
            biased;
            reply = alone => return reply,
            () = helpers.are_needed(&self.query) => {}
        }

        let first = steps.start;
        let pieces = (0..count).map(|number| async move {
            let piece = first + length * number / count..first + length * (number + 1) / count;
            // The newest steps need the unflushed records, and stay.
            let sent = task.at(piece.clone()).encoded().filter(|_| number + 1 < count);
            let helped = match sent {
                Some(sent) => Some(helpers.run(number as usize, &self.query, sent).await),
                None => None,
            };
            let reply = match helped.filter(|r| !r.as_ref().is_err_and(Error::is_transient)) {
                Some(reply) => reply?,
                None => task.at(piece.clone()).compute(&self.for_task()).await?,
            };
            let mut charge = Charge::new(&self.query);
            charge.add(reply.len())?;
            Result::<_>::Ok((Piece::of(&reply, &piece, piece.clone(), first), charge))
        });
        let (pieces, charges): (Vec<_>, Vec<_>) = try_join_all(pieces).await?.into_iter().unzip();
        let spliced = splice(self, &whole(), &pieces)?;
        drop((pieces, charges));
        match spliced {
            Some(reply) => Ok(reply),
            None => whole().compute(self).await,
        }
    }

    /// Runs a search for the first matches from one end of `time`. If it proves heavy, it is cut into
    /// stretches of time, and so into sets of files, which `within` encodes.
    ///
    /// `take` is given each reply, from that end on, until it says that it has enough.
    pub async fn search(
        &self,
        (time, is_newest_first): (TimeRange, bool),
        compute: Worker,
        within: impl Fn(TimeRange) -> Bytes,
        mut take: impl FnMut(Bytes) -> Result<bool>,
    ) -> Result<()> {
        let alone = compute(self.for_task(), within(time));
        let Some(helpers) = self.databases.helpers() else { return take(alone.await?).map(drop) };
        tokio::select! {
            biased;
            reply = alone => return take(reply?).map(drop),
            () = helpers.are_needed(&self.query) => {}
        }
        let count = helpers.count() + 1;
        let length = i128::from(time.end.0) - i128::from(time.start.0);
        let edge = |number: usize| {
            Timestamp((i128::from(time.start.0) + length * number as i128 / count as i128) as i64)
        };
        let mut numbers = Vec::from_iter(0..count);
        if is_newest_first {
            numbers.reverse();
        }
        let mut replies = FuturesOrdered::from_iter(numbers.into_iter().map(|number| {
            let task = within(TimeRange::new(edge(number), edge(number + 1)));
            async move {
                // The newest stretch needs the unflushed records, and stays.
                if number + 1 < count {
                    match helpers.run(number, &self.query, task.clone()).await {
                        Err(error) if error.is_transient() => {}
                        reply => return reply,
                    }
                }
                compute(self.for_task(), task).await
            }
        }));
        while let Some(reply) = replies.try_next().await?
            && !take(reply)?
        {}
        Ok(())
    }

    /// The same shard, with memory that is freed once the last clone of it is dropped.
    #[must_use]
    pub fn for_task(&self) -> Self {
        Self { query: self.query.for_task(), ..self.clone() }
    }
}
