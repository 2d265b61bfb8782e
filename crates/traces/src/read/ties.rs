//! Settles the ties among a search's spans, a batch of traces at a time.
//!
//! Only their whole content tells whether two spans with the same ids and times are one. After a large resend
//! every span has such a tie, and all that content would not fit in a query's memory.

use itertools::Itertools;
use treering_core::{Key, Result};

use super::{
    Extract, Hits, Reader, Spans,
    hits::{Keys, keep_traces},
    spans::{Grouping, Order},
};
use crate::Field;

/// The first batch shows how large the traces are.
const FIRST_BATCH_TRACES: usize = 256;
const MOST_GROWTH: usize = 16;
/// A later batch takes one of this many shares of the query's memory.
const MEMORY_SHARES: u64 = 8;

impl Reader {
    /// The spans of `all`, with those that `read_whole` gives in place of the `unsettled` traces'.
    pub(super) async fn settle<F: Future<Output = Result<Vec<Hits>>>>(
        &self,
        mut all: Vec<Hits>,
        unsettled: Keys,
        fields: &[Field],
        read_whole: impl Fn(Vec<Key>) -> F,
    ) -> Result<Spans> {
        // Traces that lie together go into one batch, which then reads few blocks.
        let keys = all.iter().flat_map(Hits::keys).filter(|key| unsettled.contains(key));
        let query = self.query();
        let keys = keys.unique().collect_vec();
        keep_traces(&mut all, |key| !unsettled.contains(&key));
        let mut settled = vec![self.without_repeats(all, fields).await?];
        let mut rest = &keys[..];
        let mut count = FIRST_BATCH_TRACES;
        while let Some(batch @ [_, ..]) = rest.split_off(..count.min(rest.len())) {
            let is_large = batch.len() > FIRST_BATCH_TRACES;
            let _turn = if is_large { Some(self.large_batch.lock().await) } else { None };
            let whole = read_whole(batch.to_vec()).await?;
            let bytes: usize = whole.iter().map(|hits| hits.source.content_bytes()).sum();
            let share = (query.limits().memory_bytes / MEMORY_SHARES) as usize;
            count = (share / (bytes / batch.len()).max(1)).clamp(1, MOST_GROWTH * batch.len());
            settled.push(self.without_repeats(whole, fields).await?);
        }
        let order = Order::of(query, &settled, Grouping::Settled)?;
        Spans::arrange(query, &settled, order, fields).await
    }

    /// Keeps only the `fields`.
    async fn without_repeats(&self, all: Vec<Hits>, fields: &[Field]) -> Result<Hits> {
        let query = self.query();
        let order = Order::of(query, &all, Grouping::ByTrace)?;
        tokio::task::yield_now().await;
        let spans = Spans::arrange(query, &all, order, fields).await?;
        Ok(Extract::of_spans(query, spans, fields)?.into_hits())
    }
}
