//! Where objects lie in the bucket, and the frame around the small ones.

use std::fmt::Display;

use bytes::Bytes;
use object_store::path::Path;
use serde::{Serialize, de::DeserializeOwned};
use treering_core::{DatabaseId, Error, Result, wire};

/// Six bytes of name, then the format's version as a little-endian `u16`.
pub type Magic = [u8; 8];

pub fn map() -> Path {
    Path::from("map")
}

/// Says what is wrong with the map, and how to replace it.
pub fn damaged_map(cause: impl Display) -> Error {
    let cure = format!("to recover, copy the last object in {}/ over it", backups());
    Error::Corrupt(format!("{cause}; {cure}")).in_object(map())
}

pub fn outdated_map() -> Error {
    let advice = "to go back to a copy of the prefix, empty the prefix and copy it again";
    damaged_map(format!("it is older than the databases ({advice}, and do nothing else)"))
}

pub fn map_from_before_upgrade() -> Error {
    let rule = "an earlier release cannot use this bucket again, unless the prefix is emptied and \
                a whole copy is copied into it";
    damaged_map(format!("it is from before the upgrade ({rule})"))
}

/// Holds what can stand in for a lost map.
pub fn backups() -> Path {
    Path::from("spare")
}

/// Padded, so that the newest is listed last, and after any that a node of an earlier release writes.
pub fn backup(generation: u64) -> Path {
    backups().join(format!("map-6-{generation:020}"))
}

/// Holds the volumes of the epochs that the map only names.
pub fn archive() -> Path {
    Path::from("archive")
}

/// Holds those epochs' filters.
pub fn summaries() -> Path {
    Path::from("summaries")
}

/// Holds probes of the store, which nothing needs for long.
pub fn scratch() -> Path {
    Path::from("scratch")
}

/// How the name of a [`staged`] object begins.
pub const STAGED: &str = "staged-";

pub fn probe(nonce: u64) -> Path {
    scratch().join(format!("probe-{nonce:016x}"))
}

/// Parts on their way to other zones.
pub fn staged(nonce: u64) -> Path {
    scratch().join(format!("{STAGED}{nonce:016x}"))
}

/// The address of the last newcomer that a lone coordinator has not answered.
pub fn newcomer() -> Path {
    scratch().join("newcomer")
}

/// Holds a line of text for each loss that an operator has accepted.
pub fn given_up() -> Path {
    Path::from("given-up")
}

pub fn databases() -> Path {
    Path::from("db")
}

/// No map has this epoch, or the one above it, in which 0.6.0 put its own marker.
const MARKER_EPOCH: u32 = u32::MAX - 1;

/// Earlier releases take its folder for that of an epoch which their map lacks, and do not start.
pub fn upgrade_marker() -> Path {
    database(DatabaseId { epoch: MARKER_EPOCH, range: 0 }).join("upgraded")
}

pub fn database(id: DatabaseId) -> Path {
    databases().join(id.to_string())
}

pub fn manifest(id: DatabaseId) -> Path {
    database(id).join("manifest")
}

pub fn backup_manifest(id: DatabaseId) -> Path {
    database(id).join("manifest-spare")
}

/// Shows that a database has had a manifest, as its folder of files does after the first flush.
pub fn opened(id: DatabaseId) -> Path {
    database(id).join("opened").join("once")
}

pub fn segments(id: DatabaseId) -> Path {
    database(id).join("segments")
}

/// Holds a folder for each earlier owner's log, if the database was written in format 1.
pub fn format1_logs(id: DatabaseId) -> Path {
    database(id).join("log")
}

/// Holds a folder for each log.
pub fn writers() -> Path {
    Path::from("writer")
}

/// Holds each log's last footer, where the loss of the log's folder does not take it along.
pub fn log_ends() -> Path {
    Path::from("ends")
}

/// Holds each log's mark, which says whether it is open or sealed.
pub fn seal_marks() -> Path {
    Path::from("sealed")
}

/// Padded, so that a listing is in slot order.
pub fn slot(log: &Path, slot: u64) -> Path {
    log.clone().join(format!("{slot:012}"))
}

/// The number of the slot at `path`, if it is one.
pub fn parse_slot(path: &Path) -> Option<u64> {
    path.as_ref().contains("/log/").then(|| path.filename()?.parse().ok())?
}

/// The database in whose folder `path` lies.
pub fn parse_database(path: &Path) -> Option<DatabaseId> {
    let folder = path.prefix_match(&databases())?.next()?;
    let (epoch, range) = folder.as_ref().split_once('-')?;
    let id = DatabaseId { epoch: epoch.parse().ok()?, range: range.parse().ok()? };
    (id.epoch < MARKER_EPOCH).then_some(id)
}

/// The number that opens a path's last part: a segment's token, or a database's epoch.
pub fn leading_number(path: &Path) -> Option<u64> {
    path.filename()?.split_once('-')?.0.parse().ok()
}

/// Puts `magic` before `body` and a CRC-32 of both after.
pub fn frame(magic: &Magic, body: &[u8]) -> Bytes {
    let mut framed = [magic, body].concat();
    framed.extend(crc32fast::hash(&framed).to_le_bytes());
    framed.into()
}

pub fn unframe<'a>(magic: &Magic, framed: &'a [u8]) -> Result<&'a [u8]> {
    let damaged = |cause: &str| Error::Corrupt(cause.into());
    let (checked, sum) = framed.split_last_chunk().ok_or_else(|| damaged("it is too short"))?;
    if crc32fast::hash(checked).to_le_bytes() != *sum {
        return Err(damaged("it fails its checksum"));
    }
    match checked.split_first_chunk::<8>() {
        Some((found, body)) if found == magic => Ok(body),
        Some((&[ref name @ .., low, high], _)) if *name == magic[..6] => {
            Err(Error::Newer(format!("format version {}", u16::from_le_bytes([low, high]))))
        }
        _ => Err(damaged("it is another kind of object")),
    }
}

pub fn encode<T: Serialize>(magic: &Magic, value: &T) -> Bytes {
    frame(magic, &wire::encode(value))
}

/// MessagePack with named fields, compressed.
pub fn encode_named<T: Serialize>(magic: &Magic, value: &T) -> Bytes {
    let body = zstd::bulk::compress(&wire::encode_tagged(value), 1);
    frame(magic, &body.expect("compressing in memory cannot fail"))
}

pub fn decode_named<T: DeserializeOwned>(magic: &Magic, framed: &[u8]) -> Result<T> {
    let body = zstd::decode_all(unframe(magic, framed)?);
    wire::decode_tagged(&body.map_err(|error| Error::Corrupt(error.to_string()))?)
}

pub fn decode<T: DeserializeOwned>(magic: &Magic, framed: &[u8], at: &Path) -> Result<T> {
    unframe(magic, framed).and_then(wire::decode).map_err(|error| error.in_object(at))
}
