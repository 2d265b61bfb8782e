//! The encoding of small structures, in messages between nodes and inside checksummed blocks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_stdvec(value).expect("every wire type has a known length").into()
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        Error::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>()))
    })
}
