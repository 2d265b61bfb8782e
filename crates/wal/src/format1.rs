//! Reads the logs of format 1, in which each owner of each database had its own.
//!
//! A fixed header gives each signal's section a length and a checksum. A section is a count, that
//! many lengths, and then the records. A length's top bit marks a zstd frame. A slot with no
//! sections is a seal. Any other may end in a trailer that says how much of the log was stored.

use bytes::{Buf, Bytes};
use object_store::path::Path;
use treering_core::{Error, Result, TimeRange};
use treering_map::{layout, message::Target};

use super::{Packed, Record, slot::cut_short};

const SLOT_MAGIC: &layout::Magic = b"TRSLOT\x01\x00";
const TRAILER_MAGIC: &layout::Magic = b"TRTAIL\x01\x00";
/// Magic, three lengths with their checksums, and the header's own checksum.
pub(super) const HEADER_BYTES: u64 = 8 + 3 * 8 + 4;
const COMPRESSED: u32 = 1 << 31;

pub(super) fn folder(owner: Target) -> Path {
    layout::format1_logs(owner.database).join(owner.token.0.to_string())
}

/// A slot's records by signal, and the first slot that was not known to be stored when it left.
pub(super) fn decode(slot: &Bytes) -> Result<([Vec<Record>; 3], u64)> {
    let (header, mut rest) = slot.split_at_checked(HEADER_BYTES as usize).ok_or_else(cut_short)?;
    let mut fields = layout::unframe(SLOT_MAGIC, header)?;
    let mut records = <[Vec<Record>; 3]>::default();
    for records in &mut records {
        let mut section = rest.split_off(..fields.get_u32_le() as usize).ok_or_else(cut_short)?;
        if crc32fast::hash(section) != fields.get_u32_le() {
            return Err(Error::Corrupt("a section fails its checksum".into()));
        }
        let count = section.try_get_u32_le().unwrap_or(0) as usize;
        let lengths = section.split_off(..count * 4).ok_or_else(cut_short)?;
        for length in lengths.as_chunks().0.iter().map(|length| u32::from_le_bytes(*length)) {
            let bytes =
                section.split_off(..(length & !COMPRESSED) as usize).ok_or_else(cut_short)?;
            let is_compressed = length & COMPRESSED != 0;
            let packed = Packed { bytes: slot.slice_ref(bytes), is_compressed };
            records.push(Record { packed, time: TimeRange::ALL });
        }
    }
    if records.iter().all(Vec::is_empty) {
        return Err(Error::Corrupt("it is a seal, but the log goes on".into()));
    }
    if rest.is_empty() {
        return Ok((records, 0));
    }
    let stored_below = layout::unframe(TRAILER_MAGIC, rest)?.try_get_u64_le();
    Ok((records, stored_below.map_err(|_| cut_short())?))
}
