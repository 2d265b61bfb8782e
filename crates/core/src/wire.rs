//! The encodings of small structures: a compact one whose layout is fixed, and a tagged one for
//! messages between nodes, to which a later version can add fields.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Error, Result};

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_stdvec(value).expect("every wire type has a known length").into()
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    take(bytes).map(|(value, _)| value)
}

/// Decodes a value, and returns what follows it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).map_err(|error| {
        Error::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>()))
    })
}

/// MessagePack with named fields. Unknown ones are skipped, and new ones need `#[serde(default)]`.
pub fn encode_tagged<T: Serialize + ?Sized>(value: &T) -> Bytes {
    rmp_serde::to_vec_named(value).expect("every wire type can be serialised").into()
}

pub fn decode_tagged<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    rmp_serde::from_slice(bytes).map_err(unreadable)
}

/// Decodes the first of several values, and leaves the rest in `bytes`.
pub fn take_tagged<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T> {
    rmp_serde::from_read(bytes).map_err(unreadable)
}

fn unreadable(error: rmp_serde::decode::Error) -> Error {
    Error::Unavailable(format!("cannot read a message from another node: {error}"))
}
