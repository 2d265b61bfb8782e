//! Varints and length-prefixed bytes: appended to a buffer, and taken from the front of a slice.

pub use treering_core::varint::{put as put_varint, put_bytes};
use treering_core::{
    Error, Result,
    varint::{self, unzigzag, zigzag},
};

#[cold]
pub fn damaged(what: &str) -> Error {
    Error::Corrupt(format!("cannot decode {what}"))
}

#[inline]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put_varint(out, zigzag(value));
}

#[inline]
pub fn take_varint(input: &mut &[u8]) -> Result<u64> {
    varint::take(input).ok_or_else(|| damaged("a varint"))
}

#[inline]
pub fn take_signed(input: &mut &[u8]) -> Result<i64> {
    take_varint(input).map(unzigzag)
}

/// Takes a varint that is at most `limit`.
#[inline]
pub fn take_count(input: &mut &[u8], limit: usize) -> Result<usize> {
    let count = take_varint(input)?;
    if count <= limit as u64 { Ok(count as usize) } else { Err(damaged("a count")) }
}

#[inline]
pub fn take<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    input.split_off(..length).ok_or_else(|| damaged("bytes that are cut short"))
}

#[inline]
pub fn take_byte(input: &mut &[u8]) -> Result<u8> {
    Ok(take(input, 1)?[0])
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = take_count(input, usize::MAX)?;
    take(input, length)
}

/// Takes the byte that opens a part or a log record, which must be `known`.
pub fn take_version(input: &mut &[u8], known: u8) -> Result<()> {
    match take_byte(input)? {
        version if version == known => Ok(()),
        version => Err(Error::Newer(format!("a log record of version {version}"))),
    }
}
