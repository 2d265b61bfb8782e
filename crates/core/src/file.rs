//! Immutable files: a header, then blocks that each end in a CRC-32 and can be read alone.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, KeyRange, Result, TimeRange};

const HEADER: &[u8; 8] = b"TRFILE\x01\x00";
pub const CHECKSUM_BYTES: usize = 4;

/// One signal's files in one database, as a manifest lists them.
pub type FileList = Arc<[FileMeta]>;

/// A manifest's entry for a file: enough to prune it, and to find its index without a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileMeta {
    /// Set by `FileWriter::put`, as are `size` and `checksum`.
    pub name: String,
    pub size: u64,
    /// XXH3-64. A CRC of blocks that end in their own CRCs would depend only on their lengths.
    pub checksum: u64,
    /// Which of its engine's layouts the file has. A changed layout takes a new number.
    pub kind: u8,
    /// How many rounds of compaction made it.
    pub level: u8,
    /// The sequence of the oldest flush that went into it.
    pub sequence: u64,
    pub keys: KeyRange,
    /// Covers every record. Retention drops the file once this ends at or below the floor.
    pub time: TimeRange,
    pub records: u64,
    /// The engine's own notes, such as the extent of the index. Every manifest write carries it.
    pub summary: Bytes,
}

impl FileMeta {
    /// What the names of all files of its flush or compaction start with, and no others.
    pub fn stem(&self) -> &str {
        self.name.rsplit_once('-').map_or(&self.name, |(stem, _)| stem)
    }

    /// The mark of the node that wrote it.
    pub fn author(&self) -> Option<u32> {
        u32::from_str_radix(self.name.rsplit_once('.')?.1, 16).ok()
    }
}

impl Default for FileMeta {
    fn default() -> Self {
        Self {
            name: String::new(),
            size: 0,
            checksum: 0,
            kind: 0,
            level: 0,
            sequence: 0,
            keys: KeyRange::ALL,
            time: TimeRange::ALL,
            records: 0,
            summary: Bytes::new(),
        }
    }
}

/// Where a block lies in its file, checksum included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u32,
    pub length: u32,
}

impl Extent {
    pub fn range(self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }
}

/// Assembles a file in memory. Engines keep files far below 4 GiB.
#[derive(Debug)]
pub struct FileBuilder(Vec<u8>);

impl Default for FileBuilder {
    fn default() -> Self {
        Self(HEADER.to_vec())
    }
}

impl FileBuilder {
    pub fn push(&mut self, block: &[u8]) -> Extent {
        let start = self.0.len();
        self.0.extend_from_slice(block);
        self.0.extend(crc32fast::hash(block).to_le_bytes());
        let end = u32::try_from(self.0.len()).expect("a file is smaller than 4 GiB");
        Extent { offset: start as u32, length: end - start as u32 }
    }

    /// Spares the copies of a buffer that grows.
    pub fn reserve(&mut self, bytes: usize) {
        self.0.reserve_exact(bytes);
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn finish(mut self) -> Bytes {
        self.0.shrink_to_fit();
        self.0.into()
    }
}

/// Verifies a stored block and strips its checksum.
pub fn open_block(stored: Bytes) -> Result<Bytes> {
    match stored.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((block, sum)) if crc32fast::hash(block).to_le_bytes() == *sum => {
            Ok(strip_checksum(stored))
        }
        _ => Err(Error::Corrupt("a block fails its checksum".into())),
    }
}

pub fn strip_checksum(mut stored: Bytes) -> Bytes {
    stored.truncate(stored.len().saturating_sub(CHECKSUM_BYTES));
    stored
}
