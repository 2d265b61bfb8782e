//! The parts of several tenants as one run of bytes, in a message or as a log record.
//!
//! ```text
//! 0x80 0x00                  for each part: varint length, bytes
//! ```
//!
//! A single part stands for itself. None begins with those two bytes, which are neither a version nor
//! the shortest form of a number.

use bytes::Bytes;
use treering_core::{Error, Result, varint};

const MARK: [u8; 2] = [0x80, 0];
const MAX_LENGTH_BYTES: usize = 5;

pub fn join(parts: &[Bytes]) -> Bytes {
    if let [only] = parts {
        return only.clone();
    }
    let bytes: usize = parts.iter().map(|part| MAX_LENGTH_BYTES + part.len()).sum();
    let mut out = Vec::with_capacity(MARK.len() + bytes);
    out.extend(MARK);
    parts.iter().for_each(|part| varint::put_bytes(&mut out, part));
    out.into()
}

/// The parts share the memory of the whole.
pub fn split(whole: &Bytes) -> Result<Vec<Bytes>> {
    let Some(mut rest) = whole.strip_prefix(&MARK) else { return Ok(vec![whole.clone()]) };
    let mut parts = Vec::new();
    while !rest.is_empty() {
        let part = varint::take(&mut rest).and_then(|length| rest.split_off(..length as usize));
        let cut_short = || Error::Corrupt("a record of several tenants is cut short".into());
        parts.push(whole.slice_ref(part.ok_or_else(cut_short)?));
    }
    Ok(parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_come_back_as_they_were_and_a_cut_is_noticed() {
        let parts = [1, 200, 3].map(|length| Bytes::from(vec![1; length]));
        assert_eq!(join(&parts[..1]), parts[0]);
        assert_eq!(split(&parts[0]).unwrap(), parts[..1]);
        let whole = join(&parts);
        assert_eq!(split(&whole).unwrap(), parts);
        assert!(split(&whole.slice(..whole.len() - 1)).is_err());
    }
}
