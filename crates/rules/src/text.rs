//! How the texts of rules are read, from YAML and from the bucket.
//!
//! A YAML alias repeats a text at no cost to its sender, and groups are stored with their aliases
//! spelled out. So equal long texts share their memory.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use foldhash::HashSet;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer};

const MIN_SHARED_BYTES: usize = 256;
/// Texts that no rule has any more are forgotten whenever this much is new.
const SWEEP_EVERY_BYTES: usize = 4 << 20;

/// Labels or annotations.
pub type Texts = BTreeMap<String, Arc<str>>;

/// As in Prometheus, null stands for the empty text, list or map.
pub fn nullable<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}

pub fn shared<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<str>, D::Error> {
    static KNOWN: LazyLock<Mutex<(HashSet<Arc<str>>, usize)>> = LazyLock::new(Mutex::default);
    let text: Arc<str> = nullable::<D, String>(from)?.into();
    if text.len() < MIN_SHARED_BYTES {
        return Ok(text);
    }
    let (known, new_bytes) = &mut *KNOWN.lock();
    if let Some(equal) = known.get(&text) {
        return Ok(equal.clone());
    }
    *new_bytes += text.len();
    if *new_bytes > SWEEP_EVERY_BYTES {
        known.retain(|own| Arc::strong_count(own) > 1);
        *new_bytes = 0;
    }
    known.insert(text.clone());
    Ok(text)
}

pub fn texts<'de, D: Deserializer<'de>>(from: D) -> Result<Texts, D::Error> {
    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Shared(#[serde(deserialize_with = "shared")] Arc<str>);
    let all: BTreeMap<String, Shared> = nullable(from)?;
    Ok(all.into_iter().map(|(name, text)| (name, text.0)).collect())
}
