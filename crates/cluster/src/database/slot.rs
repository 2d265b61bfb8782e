//! The format of a log slot.
//!
//! A fixed header gives each signal's section a length and a checksum, so that a replay can
//! fetch only the signals that are not yet flushed. A section is a count, that many lengths, and
//! then the records. A length's top bit marks a zstd frame. A slot with no sections is a seal.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use object_store::{PutPayload, path::Path};
use treering_core::{Error, Result};

use crate::{bucket::Bucket, layout, packed::Packed};

/// Magic, three lengths with their checksums, and the header's own checksum.
pub(super) const HEADER_BYTES: u64 = 8 + 3 * 8 + 4;
/// Smaller records are copied together: a chunk of its own costs the HTTP client more than that.
const OWN_CHUNK_BYTES: usize = 32 << 10;

const COMPRESSED: u32 = 1 << 31;

/// A slot's records, by signal.
pub(crate) type Records<R = Bytes> = [Vec<R>; 3];

pub(crate) fn seal() -> PutPayload {
    encode(&Records::default())
}

pub(crate) fn encode(records: &Records<Packed>) -> PutPayload {
    let (mut header, mut chunks) = (Vec::new(), vec![Bytes::new()]);
    for records in records {
        let first = chunks.len();
        let mut small = Vec::new();
        if !records.is_empty() {
            small.put_u32_le(records.len() as u32);
        }
        for Packed { bytes, is_compressed } in records {
            small.put_u32_le(bytes.len() as u32 | if *is_compressed { COMPRESSED } else { 0 });
        }
        for Packed { bytes: record, .. } in records {
            if record.len() < OWN_CHUNK_BYTES {
                small.put_slice(record);
            } else {
                chunks.extend([std::mem::take(&mut small).into(), record.clone()]);
            }
        }
        chunks.push(small.into());
        let mut checksum = crc32fast::Hasher::new();
        chunks[first..].iter().for_each(|chunk| checksum.update(chunk));
        header.put_u32_le(chunks[first..].iter().map(Bytes::len).sum::<usize>() as u32);
        header.put_u32_le(checksum.finalize());
    }
    chunks[0] = layout::frame(layout::SLOT_MAGIC, &header);
    chunks.into_iter().filter(|chunk| !chunk.is_empty()).collect()
}

struct Section {
    range: Range<u64>,
    checksum: u32,
}

/// Decodes the `wanted` signals of a whole slot. A seal gives `None`.
pub(crate) fn decode(slot: &Bytes, path: &Path, wanted: [bool; 3]) -> Result<Option<Records>> {
    let decoded = sections(slot).and_then(|sections| match sections {
        Some(sections) => cut(&sections, wanted, slot, 0).map(Some),
        None => Ok(None),
    });
    decoded.map_err(|error| error.in_object(path))
}

/// Reads the `wanted` signals' records from a slot that must exist. A seal gives `None`.
///
/// A store answers a range past an object's end with an error that looks transient, so ranges
/// are asked for only within the size that a listing gave.
pub(crate) async fn read(
    bucket: &Bucket,
    path: &Path,
    listed_bytes: Option<u64>,
    wanted: [bool; 3],
) -> Result<Option<Records>> {
    let Some(size) = listed_bytes.filter(|&size| size > HEADER_BYTES && wanted != [true; 3]) else {
        return decode(&bucket.download(path, None).await?, path, wanted);
    };
    let header = bucket.download(path, Some(0..HEADER_BYTES)).await?;
    let Some(sections) = sections(&header).map_err(|error| error.in_object(path))? else {
        return Ok(None);
    };
    let ranges = sections.iter().zip(wanted).filter(|(s, wanted)| *wanted && !s.range.is_empty());
    let Some(span) = ranges.map(|(s, _)| s.range.clone()).reduce(|a, b| a.start..b.end) else {
        return Ok(Some(Records::default()));
    };
    if span.end > size {
        return Err(cut_short().in_object(path));
    }
    let bytes = bucket.download(path, Some(span.clone())).await?;
    cut(&sections, wanted, &bytes, span.start).map(Some).map_err(|error| error.in_object(path))
}

fn sections(slot: &[u8]) -> Result<Option<[Section; 3]>> {
    let header = slot.get(..HEADER_BYTES as usize).ok_or_else(cut_short)?;
    let mut fields = layout::unframe(layout::SLOT_MAGIC, header)?;
    let mut end = HEADER_BYTES;
    let sections = [(); 3].map(|()| {
        let start = end;
        end += u64::from(fields.get_u32_le());
        Section { range: start..end, checksum: fields.get_u32_le() }
    });
    Ok((end > HEADER_BYTES).then_some(sections))
}

/// Takes the wanted sections' records out of `bytes`, which begin at `start` in the slot.
fn cut(sections: &[Section; 3], wanted: [bool; 3], bytes: &Bytes, start: u64) -> Result<Records> {
    let mut records: Records = Records::default();
    for (index, Section { range, checksum }) in sections.iter().enumerate() {
        if !wanted[index] || range.is_empty() {
            continue;
        }
        let range = (range.start - start) as usize..(range.end - start) as usize;
        let mut section = bytes.get(range).ok_or_else(cut_short)?;
        if crc32fast::hash(section) != *checksum {
            return Err(Error::Corrupt("a section fails its checksum".into()));
        }
        let count = section.try_get_u32_le().map_err(|_| cut_short())? as usize;
        let (lengths, mut rest) = section.split_at_checked(count * 4).ok_or_else(cut_short)?;
        for length in lengths.as_chunks().0 {
            let length = u32::from_le_bytes(*length);
            let record = rest.split_off(..(length & !COMPRESSED) as usize).ok_or_else(cut_short)?;
            let is_compressed = length & COMPRESSED != 0;
            records[index].push(Packed { bytes: bytes.slice_ref(record), is_compressed }.open()?);
        }
    }
    Ok(records)
}

fn cut_short() -> Error {
    Error::Corrupt("it is cut short".into())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_slot_gives_back_its_records_and_any_damage_is_named() {
        let (path, mut random) = (Path::from("slot"), StdRng::seed_from_u64(1));
        assert_eq!(decode(&seal().into(), &path, [true; 3]), Ok(None));
        for _ in 0..300 {
            let mut records: Records = Records::default();
            for _ in 0..random.random_range(1..8) {
                let length = [0, 1, 100, OWN_CHUNK_BYTES][random.random_range(0..4)];
                records[random.random_range(0..3)].push(vec![random.random(); length].into());
            }
            let mut pack = |record: &Bytes| match random.random() {
                true => Packed::compressed(record),
                false => Packed::plain(record.clone()),
            };
            let packed = records.each_ref().map(|records| records.iter().map(&mut pack).collect());
            let slot = Bytes::from(encode(&packed));
            assert_eq!(decode(&slot, &path, [true; 3]), Ok(Some(records)));

            let at = random.random_range(0..slot.len());
            let mut flipped = slot.to_vec();
            flipped[at] ^= 1 << random.random_range(0..8);
            for damaged in [flipped.into(), slot.slice(..at)] {
                let error = decode(&damaged, &path, [true; 3]).unwrap_err();
                assert!(error.to_string().starts_with("object slot is damaged"), "{error}");
            }
        }
    }
}
