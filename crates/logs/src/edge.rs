//! Where a line lay among its stream's lines in the request that first brought it.
//!
//! Files keep this, so that any writer can tell an unchanged resend from a request that repeats
//! another's first or last lines. See journal/twins-in-any-order.md.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::entry::{Entry, identity_of};

/// Whether the line had the first or the last time. If others had that time too, a hash of them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Edge(pub u16);

const FIRST: u16 = 1;
const LAST: u16 = 2;
const HASHES: u64 = (1 << 14) - 1;

impl Edge {
    /// Also any line of formats 1 and 2.
    pub const INSIDE: Self = Self(0);
    pub const ALONE: Self = Self(FIRST | LAST);

    /// Sets the edges of a section's entries, which are in time order.
    pub fn set(entries: &mut [Entry<'_>]) {
        let mut instants = entries.chunk_by_mut(|a, b| a.time == b.time);
        let first = instants.next();
        let last = instants.next_back();
        let first_side = if last.is_some() { FIRST } else { FIRST | LAST };
        for (instant, side) in [(first, first_side), (last, LAST)] {
            let instant = instant.unwrap_or_default();
            let chain = |all, entry: &Entry<'_>| xxh3_64_with_seed(identity_of(entry.text), all);
            let hash = match instant.len() {
                0 | 1 => 0,
                _ => 1 + instant.iter().fold(0, chain) % HASHES,
            };
            instant.iter_mut().for_each(|entry| entry.edge = Self((hash as u16) << 2 | side));
        }
    }
}
