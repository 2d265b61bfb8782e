//! What leads a reader to the few index partitions that it needs: a file's summary in the
//! manifest, and a directory of labels for all the files of one flush or compaction.

use bytes::Bytes;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use treering_columns::Filter;
use treering_core::{Error, Extent, FileMeta, Result, wire};
use treering_files::Weigh;

use crate::{
    format_1, id_set::IdSet, index::Index, number_index::NumberIndex, stream::label_key,
    totals::TotalsPage,
};

/// The [`FileMeta::kind`] of this layout.
pub(crate) const KIND: u8 = 2;

/// What a manifest says of a file, beyond what it says of any.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    /// A hash of the index, by which a directory names the file.
    pub id: u64,
    pub partitions: Vec<Partition>,
    /// What all partitions take once they are decoded.
    pub index_memory_bytes: u64,
    /// Only the last file of a flush or compaction has one.
    pub directory: Option<Extent>,
    /// Only the last file of a run has a rollup. It is stored after the rest, since format 2 has none.
    #[serde(skip)]
    pub rollup: Rollup,
    /// The index of numbers is stored after the rollup, since earlier releases have none.
    #[serde(skip)]
    pub numbers: Option<NumberIndex>,
}

/// What stands for all the files of one flush or compaction.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rollup {
    pub files: usize,
    pub ids: Option<IdSet>,
    pub totals: Vec<TotalsPage>,
}

/// The index of some blocks in a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub index: Extent,
    pub first_service: u32,
    pub last_service: u32,
}

impl Summary {
    pub fn encode(&self) -> Bytes {
        wire::encode(&(self, &self.rollup, &self.numbers))
    }

    pub fn of(file: &FileMeta) -> Result<Self> {
        match file.kind {
            KIND => {
                let (mut summary, mut rest) = wire::take::<Self>(&file.summary)?;
                if !rest.is_empty() {
                    (summary.rollup, rest) = wire::take(rest)?;
                }
                if !rest.is_empty() {
                    summary.numbers = wire::decode(rest)?;
                }
                Ok(summary)
            }
            format_1::KIND => format_1::summary(&file.summary),
            kind => Err(Error::Newer(format!("kind {kind}"))),
        }
    }
}

/// By file, a filter of each partition's labels.
#[derive(Default)]
pub(crate) struct Directory(HashMap<u64, Vec<Bytes>>);

impl Directory {
    pub fn filter_of(index: &Index) -> Bytes {
        let labels = index.streams.iter().flat_map(|stream| stream.labels.iter());
        let mut filter = Vec::new();
        Filter::encode(&mut labels.map(label_key).collect(), &mut filter);
        filter.into()
    }

    pub fn encode(files: &[(u64, Vec<Bytes>)]) -> Bytes {
        wire::encode(files)
    }

    pub fn decode(stored: &[u8]) -> Result<Self> {
        Ok(Self(wire::decode::<Vec<_>>(stored)?.into_iter().collect()))
    }

    pub fn filter(&self, file_id: u64, partition: usize) -> Option<Filter<'_>> {
        Filter::decode(&mut &self.0.get(&file_id)?.get(partition)?[..]).ok()
    }
}

impl Weigh for Directory {
    fn weight_bytes(&self) -> usize {
        self.0.values().flatten().map(|filter| size_of::<Bytes>() + filter.len()).sum()
    }
}
