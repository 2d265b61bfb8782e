//! The files that no manifest lists any more, and whose blocks may still be in memory.
//!
//! Queries read the newest files most, and compaction replaces those within minutes. Left to age, their
//! blocks would fill the cache: `journal/blocks-of-replaced-files.md`.

use std::collections::HashSet;

/// Finding a file's entries takes a pass over all entries, so one pass serves files of this share of
/// their weight. Its cost then follows the bytes that are compacted, whatever the cache's size.
const SHARES_OF_WEIGHT: u64 = 16;
/// What a tiny file counts as, which bounds the set.
const LEAST_FILE_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub(super) struct Replaced {
    files: HashSet<u128>,
    bytes: u64,
}

impl Replaced {
    /// Returns the files that have gathered, once they are worth a pass over entries of `weight_bytes`.
    pub fn add(&mut self, file: u128, size: u64, weight_bytes: u64) -> Option<HashSet<u128>> {
        if self.files.insert(file) {
            self.bytes += size.max(LEAST_FILE_BYTES);
        }
        (self.bytes >= weight_bytes / SHARES_OF_WEIGHT).then(|| std::mem::take(self).files)
    }
}
