//! A set of hashes that may claim a stranger, but never denies a member.

mod ribbon;

use treering_core::Result;
use xorf::{BinaryFuse8, BinaryFuse8Ref, DmaSerializable, Filter as _, FilterRef, Xor8};

use self::ribbon::Ribbon;
use crate::cursor::{damaged, take, take_byte, take_bytes};

const EMPTY: u8 = 0;
/// Only formats 1 and 2 write `XOR` and `FUSE` filters.
const XOR: u8 = 1;
const FUSE: u8 = 2;
const RIBBON: u8 = 3;

/// The hash by which a token enters a filter. Part of the storage format.
#[inline]
pub fn token_hash(token: &[u8], seed: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(token, seed)
}

pub struct Filter<'a>(Members<'a>);

enum Members<'a> {
    None,
    Few(Xor8),
    Many(BinaryFuse8Ref<'a>),
    Ribbon(Ribbon<'a>),
}

impl<'a> Filter<'a> {
    /// Appends the filter of `hashes`, which it sorts and deduplicates. It claims one stranger in 256.
    pub fn encode(hashes: &mut Vec<u64>, out: &mut Vec<u8>) {
        hashes.sort_unstable();
        hashes.dedup();
        Self::encode_about(hashes, hashes.len(), 8, out);
    }

    /// For hashes of which about `distinct` differ. It claims one stranger in 2^`bits`.
    pub(crate) fn encode_about(hashes: &[u64], distinct: usize, bits: usize, out: &mut Vec<u8>) {
        if hashes.is_empty() {
            return out.push(EMPTY);
        }
        out.push(RIBBON);
        Ribbon::encode(hashes, distinct, bits, out);
    }

    /// Takes a filter from the front of `input`.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self> {
        match take_byte(input)? {
            EMPTY => Ok(Self(Members::None)),
            XOR => {
                let seed = u64::from_le_bytes(take(input, 8)?.try_into().expect("eight bytes"));
                let fingerprints: Box<[u8]> = take_bytes(input)?.into();
                match fingerprints.len() / 3 {
                    0 => Err(damaged("a filter")),
                    block_length => {
                        Ok(Self(Members::Few(Xor8 { seed, block_length, fingerprints })))
                    }
                }
            }
            RIBBON => Ribbon::decode(input).map(|ribbon| Self(Members::Ribbon(ribbon))),
            FUSE => Self::fuse(take(input, BinaryFuse8::DESCRIPTOR_LEN)?, take_bytes(input)?),
            _ => Err(damaged("a filter")),
        }
    }

    fn fuse(descriptor: &'a [u8], prints: &'a [u8]) -> Result<Self> {
        // The library indexes by these three without checking them.
        let [length, mask, span] = [8, 12, 16].map(|at| {
            u64::from(u32::from_le_bytes(descriptor[at..at + 4].try_into().expect("four bytes")))
        });
        let sound = length.is_power_of_two() && mask == length - 1 && span % length == 0;
        if !sound || span.max(length) + 2 * length > prints.len() as u64 {
            return Err(damaged("a filter"));
        }
        Ok(Self(Members::Many(BinaryFuse8Ref::from_dma(descriptor, prints))))
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        match &self.0 {
            Members::None => false,
            Members::Ribbon(filter) => filter.contains(hash),
            Members::Few(filter) => filter.contains(&hash),
            Members::Many(filter) => filter.contains(&hash),
        }
    }
}
