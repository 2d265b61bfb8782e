//! A set of hashes that may claim a stranger, 1 time in 256, but never denies a member.

use treering_core::Result;
use xorf::{BinaryFuse8, BinaryFuse8Ref, DmaSerializable, Filter as _, FilterRef};

use crate::cursor::{damaged, put_bytes, take_bytes};

/// The hash by which a token enters a filter. Part of the storage format.
#[inline]
pub fn token_hash(token: &[u8], seed: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(token, seed)
}

/// A binary fuse filter, read in place: 9 to 11 bits a member.
pub struct Filter<'a>(Members<'a>);

enum Members<'a> {
    None,
    Some(BinaryFuse8Ref<'a>),
    /// Construction is randomised, and in theory can fail.
    Unknown,
}

impl<'a> Filter<'a> {
    /// Appends the filter of `hashes`, which it sorts and deduplicates.
    pub fn encode(hashes: &mut Vec<u64>, out: &mut Vec<u8>) {
        hashes.sort_unstable();
        hashes.dedup();
        if hashes.is_empty() {
            return put_bytes(out, &[]);
        }
        let Ok(filter) = BinaryFuse8::try_from(&*hashes) else { return put_bytes(out, &[0]) };
        let mut stored = vec![0; BinaryFuse8::DESCRIPTOR_LEN];
        filter.dma_copy_descriptor_to(&mut stored);
        stored.extend_from_slice(filter.dma_fingerprints());
        put_bytes(out, &stored);
    }

    /// Takes a filter from the front of `input`.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self> {
        let stored = take_bytes(input)?;
        let Some((descriptor, prints)) = stored.split_at_checked(BinaryFuse8::DESCRIPTOR_LEN)
        else {
            return Ok(Self(if stored.is_empty() { Members::None } else { Members::Unknown }));
        };
        // The library indexes by these three without checking them.
        let [length, mask, span] = [8, 12, 16].map(|at| {
            u64::from(u32::from_le_bytes(descriptor[at..at + 4].try_into().expect("four bytes")))
        });
        let sound = length.is_power_of_two() && mask == length - 1 && span % length == 0;
        if !sound || span.max(length) + 2 * length > prints.len() as u64 {
            return Err(damaged("a filter"));
        }
        Ok(Self(Members::Some(BinaryFuse8Ref::from_dma(descriptor, prints))))
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        match &self.0 {
            Members::None => false,
            Members::Some(filter) => filter.contains(&hash),
            Members::Unknown => true,
        }
    }
}
