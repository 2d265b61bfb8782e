//! Merges one series that is too long to hold, in pieces that follow each other in time.

use std::collections::VecDeque;

use treering_core::Result;

use super::{Fetched, Segment, index::Block, write::PIECE_WEIGHT};
use crate::{
    codec::{Opened, Value},
    id::Id,
    samples::{Millis, Pieces},
};

/// Takes blocks from the front, up to about `most_bytes`, and fetches them.
pub async fn fetch_some(
    segment: &Segment,
    blocks: &mut VecDeque<Block>,
    most_bytes: usize,
    window: Millis,
) -> Result<Fetched> {
    let mut some = Vec::new();
    let mut bytes = 0;
    while bytes < most_bytes
        && let Some(block) = blocks.pop_front()
    {
        bytes += block.extent.length as usize;
        some.push(block);
    }
    let mut fetched = Fetched::plan(segment, some, window);
    fetched.fetch().await?;
    Ok(fetched)
}

/// What one file has of the series.
struct Source<V> {
    segment: Segment,
    /// The series' blocks rise in time through `fetched`, and then `unfetched`.
    fetched: Option<(Fetched, usize)>,
    unfetched: VecDeque<Block>,
    decoded: Pieces<V>,
}

impl<V> Source<V> {
    /// Nothing that is yet to be decoded is earlier.
    fn next_ms(&self) -> Option<i64> {
        let fetched = self.fetched.as_ref().map(|(fetched, at)| &fetched.blocks[*at]);
        fetched.or(self.unfetched.front()).map(|block| block.time.first)
    }
}

pub struct LongSeries<V> {
    pub id: Id,
    /// Oldest first.
    sources: Vec<Source<V>>,
    request_bytes: usize,
    window: Millis,
}

impl<V: Value> LongSeries<V> {
    pub fn new(
        id: Id,
        blocks: impl Iterator<Item = (Segment, VecDeque<Block>)>,
        request_bytes: usize,
        window: Millis,
    ) -> Self {
        let source = |(segment, unfetched)| Source {
            segment,
            fetched: None,
            unfetched,
            decoded: Pieces::default(),
        };
        Self { id, sources: blocks.map(source).collect(), request_bytes, window }
    }

    /// Appends the next piece, which may be empty. Returns whether more may follow.
    pub async fn next(&mut self, out: &mut Pieces<V>) -> Result<bool> {
        let mut weight = 0;
        while weight < PIECE_WEIGHT {
            let unread = self.sources.iter_mut().filter(|source| source.next_ms().is_some());
            let Some(source) = unread.min_by_key(|source| source.next_ms()) else { break };
            let (fetched, at) = match source.fetched.take() {
                Some(fetched) => fetched,
                None => {
                    let Source { segment, unfetched, .. } = source;
                    (fetch_some(segment, unfetched, self.request_bytes, self.window).await?, 0)
                }
            };
            let mut opened = fetched.open::<V>(at)?;
            let blame = |error| fetched.blame(error);
            if let Some(row) = opened.find(self.id, &mut 0).map_err(blame)? {
                let start = source.decoded.values.len();
                opened.append(row, &mut source.decoded).map_err(blame)?;
                weight += V::weight(&source.decoded.values[start..]);
            }
            source.fetched = (at + 1 < fetched.blocks.len()).then_some((fetched, at + 1));
            tokio::task::yield_now().await;
        }
        let unread_ms = self.sources.iter().filter_map(Source::next_ms).min();
        for Source { decoded, .. } in &mut self.sources {
            let count = decoded
                .times
                .partition_point(|&ms| unread_ms.is_none_or(|unread_ms| ms < unread_ms));
            out.add_any(|times, values| {
                times.extend(decoded.times.drain(..count));
                values.extend(decoded.values.drain(..count));
            });
            decoded.times.shrink_to_fit();
            decoded.values.shrink_to_fit();
        }
        Ok(unread_ms.is_some())
    }
}
