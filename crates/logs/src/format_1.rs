//! Reads files of kind 1, which have one index, and each block's columns in one piece.

use std::sync::Arc;

use serde::Deserialize;
use treering_columns::{LANES, Text, decode_integers};
use treering_core::{Extent, Result, wire};
use treering_files::Weigh;

use crate::{
    block::TEXT,
    index::{BlockEntry, Index, RunEntry, columns, decode_extents},
    rows::{Times, sum_steps},
    summary::{Partition, Summary},
};

pub(crate) const KIND: u8 = 1;
/// About how much larger an index is in memory, where it has many streams.
const INDEX_EXPANSION: u64 = 12;

pub(crate) fn summary(stored: &[u8]) -> Result<Summary> {
    #[derive(Deserialize)]
    struct Stored {
        index: Extent,
        first_service: u32,
        last_service: u32,
    }
    let Stored { index, first_service, last_service } = wire::decode(stored)?;
    Ok(Summary {
        id: 0,
        partitions: vec![Partition { index, first_service, last_service }],
        index_memory_bytes: u64::from(index.length) * INDEX_EXPANSION,
        directory: None,
        rollup: Default::default(),
        numbers: None,
    })
}

/// No block counts as settled, so that compaction encodes each anew.
pub(crate) fn index(stored: &[u8]) -> Result<Index> {
    Index::decode_with(stored, |input, count| {
        let [longest_ids, _settled] = columns(input, count)?;
        let block =
            |id: i64| BlockEntry { longest_id: id as u32, escapes: !0, ..Default::default() };
        let mut blocks: Vec<_> = longest_ids.into_iter().map(block).collect();
        for column in (0..LANES).chain([TEXT]) {
            decode_extents(input, &mut blocks, column)?;
        }
        Ok(blocks)
    })
}

pub(crate) struct Block {
    pub times: Arc<Times>,
    pub text: Arc<Text>,
}

impl Block {
    pub fn decode(mut input: &[u8], runs: &[RunEntry]) -> Result<Self> {
        let nanos = sum_steps(&mut input, runs, |nanos| nanos)?;
        let ordinals = decode_integers(&mut input, nanos.len())?;
        let text = Arc::new(Text::open(input, nanos.len())?);
        Ok(Self { times: Arc::new(Times::new(nanos, ordinals.into_iter())), text })
    }
}

impl Weigh for Block {
    fn weight_bytes(&self) -> usize {
        self.times.weight_bytes() + self.text.weight_bytes()
    }
}
