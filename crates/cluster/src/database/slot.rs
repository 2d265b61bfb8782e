//! The format of a log slot.
//!
//! A fixed header gives each signal's section a length and a checksum, so that a replay can
//! fetch only the signals that are not yet flushed. A section is a count, that many lengths, and
//! then the records. A length's top bit marks a zstd frame. A slot with no sections is a seal.
//!
//! A trailer says how much of the log was stored when the slot left. Versions up to 0.2.0 write
//! none, and read nothing past the sections.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use object_store::{PutPayload, path::Path};
use tokio::sync::Semaphore;
use treering_core::{Error, Result};

use crate::{layout, packed::Packed, store::Bucket};

/// Magic, three lengths with their checksums, and the header's own checksum.
pub(super) const HEADER_BYTES: u64 = 8 + 3 * 8 + 4;
/// Magic, a slot's number and a checksum.
const TRAILER_BYTES: u64 = 8 + 8 + 4;
/// Smaller records are copied together: a chunk of its own costs the HTTP client more than that.
const OWN_CHUNK_BYTES: usize = 32 << 10;

/// Reading the header first would save less than its round trip costs.
const SMALL_SLOT_BYTES: u64 = 64 << 10;
/// Two minutes of log are 600 slots, and a round trip may take 200 ms.
const SLOTS_AT_ONCE: usize = 256;
/// A third of a second of a gigabit link. With much more, every download would look slow and be
/// hedged.
const BYTES_AT_ONCE: usize = 40 << 20;

const COMPRESSED: u32 = 1 << 31;

/// A slot's records, by signal.
pub(crate) type Records<R = Bytes> = [Vec<R>; 3];

pub(crate) fn seal() -> PutPayload {
    encode_sections(&Records::default()).collect()
}

/// Every slot of the log before `stored_below` must be stored.
pub(crate) fn encode(records: &Records<Packed>, stored_below: u64) -> PutPayload {
    let trailer = layout::frame(layout::TRAILER_MAGIC, &stored_below.to_le_bytes());
    encode_sections(records).chain([trailer]).collect()
}

fn encode_sections(records: &Records<Packed>) -> impl Iterator<Item = Bytes> + use<> {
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
    chunks.into_iter().filter(|chunk| !chunk.is_empty())
}

struct Section {
    range: Range<u64>,
    checksum: u32,
}

/// The `wanted` signals' records in a whole slot, still packed. A seal gives `None`.
pub(super) fn split(slot: &Bytes, wanted: [bool; 3]) -> Result<Option<Records<Packed>>> {
    let records = sections(slot)?.map(|sections| cut(&sections, wanted, slot, 0)).transpose()?;
    trailer(slot, &slot[slot.len() - TRAILER_BYTES as usize..], slot.len() as u64)?;
    Ok(records)
}

/// Decodes a whole slot. A seal gives `None`.
fn decode(slot: &Bytes, path: &Path) -> Result<Option<Records>> {
    let open = |packed: Records<Packed>| {
        let [a, b, c] =
            packed.map(|records| records.iter().map(Packed::open).collect::<Result<_>>());
        Ok([a?, b?, c?])
    };
    let decoded = split(slot, [true; 3]).and_then(|packed| packed.map(open).transpose());
    decoded.map_err(|error| error.in_object(path))
}

/// Reads and decodes a slot that must exist. A seal gives `None`.
pub(crate) async fn read(bucket: &Bucket, path: &Path) -> Result<Option<Records>> {
    decode(&bucket.download(path, None).await?, path)
}

/// Every slot below this was stored when the one at `path` left. Gives 0 if that is not known.
pub(super) async fn stored_before(bucket: &Bucket, path: &Path, listed_bytes: u64) -> Result<u64> {
    let read = futures::try_join!(
        bucket.download(path, Some(0..HEADER_BYTES)),
        bucket.download(path, Some(listed_bytes - TRAILER_BYTES..listed_bytes)),
    );
    match read.and_then(|(header, last)| trailer(&header, &last, listed_bytes)) {
        // A slot past a gap is never replayed, so it may as well be gone or damaged.
        Err(Error::Stale(_) | Error::Corrupt(_)) => Ok(0),
        known => known,
    }
}

/// Reads the `last` bytes of a slot as its trailer, if the sections leave any room for one.
fn trailer(header: &[u8], mut last: &[u8], slot_bytes: u64) -> Result<u64> {
    if sections(header)?.is_none_or(|[.., traces]| traces.range.end == slot_bytes) {
        return Ok(0);
    }
    last = layout::unframe(layout::TRAILER_MAGIC, last)?;
    Ok(last.get_u64_le())
}

/// Fetches the slots of one replay, as many at once as keep a link busy.
pub(super) struct Fetcher {
    bucket: Bucket,
    requests: Semaphore,
    bytes: Semaphore,
}

impl Fetcher {
    pub fn new(bucket: Bucket) -> Self {
        let (requests, bytes) = (Semaphore::new(SLOTS_AT_ONCE), Semaphore::new(BYTES_AT_ONCE));
        Self { bucket, requests, bytes }
    }

    /// Reads the `wanted` signals' records from a slot that must exist. A seal gives `None`.
    ///
    /// A store answers a range past an object's end with an error that looks transient, so ranges
    /// are asked for only within the size that a listing gave.
    pub async fn fetch(
        &self,
        path: &Path,
        listed_bytes: Option<u64>,
        wanted: [bool; 3],
    ) -> Result<Option<Records<Packed>>> {
        let _turn = self.requests.acquire().await;
        let (size, blame) = (listed_bytes.unwrap_or(0), |error: Error| error.in_object(path));
        // One range that has the first and last sections has all.
        if size <= SMALL_SLOT_BYTES || matches!(wanted, [true, _, true]) {
            return split(&self.download(path, None, size).await?, wanted).map_err(blame);
        }
        let header = self.bucket.download(path, Some(0..HEADER_BYTES)).await?;
        let Some(sections) = sections(&header).map_err(blame)? else { return Ok(None) };
        let needed =
            sections.iter().zip(wanted).filter(|(s, wanted)| *wanted && !s.range.is_empty());
        let Some(span) = needed.map(|(s, _)| s.range.clone()).reduce(|a, b| a.start..b.end) else {
            return Ok(Some(Records::default()));
        };
        if span.end > size {
            return Err(blame(cut_short()));
        }
        let bytes = self.download(path, Some(span.clone()), span.end - span.start).await?;
        cut(&sections, wanted, &bytes, span.start).map(Some).map_err(blame)
    }

    async fn download(&self, path: &Path, range: Option<Range<u64>>, bytes: u64) -> Result<Bytes> {
        // A few at once however large, so that the link is not idle while one is asked for.
        let _room = self.bytes.acquire_many(bytes.min(BYTES_AT_ONCE as u64 / 8) as u32).await;
        self.bucket.download(path, range).await
    }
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
fn cut(
    sections: &[Section; 3],
    wanted: [bool; 3],
    bytes: &Bytes,
    start: u64,
) -> Result<Records<Packed>> {
    let mut records = Records::default();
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
            records[index].push(Packed { bytes: bytes.slice_ref(record), is_compressed });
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
        assert_eq!(decode(&seal().into(), &path), Ok(None));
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
            let slot = Bytes::from(encode(&packed, 7));
            let (size, sections_end) = (slot.len() as u64, slot.len() - TRAILER_BYTES as usize);
            assert_eq!(trailer(&slot, &slot[sections_end..], size), Ok(7));
            assert_eq!(decode(&slot.slice(..sections_end), &path), Ok(Some(records.clone())));
            assert_eq!(decode(&slot, &path), Ok(Some(records)));

            let at = random.random_range(0..slot.len());
            let mut flipped = slot.to_vec();
            flipped[at] ^= 1 << random.random_range(0..8);
            // Without all of its trailer, it is a whole slot of an earlier version.
            for damaged in [flipped.into(), slot.slice(..at - usize::from(at == sections_end))] {
                let error = decode(&damaged, &path).unwrap_err();
                assert!(error.to_string().starts_with("object slot is damaged"), "{error}");
            }
        }
    }
}
