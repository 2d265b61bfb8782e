//! Each entry's level, as a column of its own. Every log page of Grafana counts lines by these two
//! names, and need not fetch the text for it.

use std::sync::LazyLock;

use hashbrown::HashMap;
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use treering_columns::{
    Dictionary, Encoder,
    cursor::{damaged, put_varint, take_count},
    decode_integers, decode_strings,
};
use treering_core::Result;

use crate::entry::END;

/// The names of metadata that the column holds. Part of the storage format.
pub(crate) const NAMES: [&str; 2] = ["detected_level", "level"];
/// Up to this many kinds of level are searched one by one.
const FEW_KINDS: usize = 8;

/// Whether metadata of this name is known without reading lines.
pub fn is_level(name: &str) -> bool {
    NAMES.contains(&name)
}

/// Which of the column's two values has this name.
pub(crate) fn slot_of(name: &str) -> Option<usize> {
    NAMES.iter().position(|known| *known == name)
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Levels {
    /// Each row's place in `values`.
    pub kinds: Vec<u32>,
    /// A value is empty where the metadata is absent.
    pub values: Vec<[Vec<u8>; 2]>,
    #[serde(skip)]
    rare: HashMap<[Vec<u8>; 2], u32>,
}

impl Levels {
    /// Adds a row, given what follows its line.
    #[inline]
    pub fn push(&mut self, after_line: &[u8]) {
        let values = values_in(after_line);
        let is_same =
            |known: &[u8], value: &[u8]| known.len() == value.len() && known.iter().eq(value);
        let mut few = self.values.iter().take(FEW_KINDS);
        let kind = few.position(|[a, b]| is_same(a, values[0]) && is_same(b, values[1]));
        let kind = kind.map_or_else(|| self.rare_kind(values), |kind| kind as u32);
        self.kinds.push(kind);
    }

    #[cold]
    fn rare_kind(&mut self, values: [&[u8]; 2]) -> u32 {
        *self.rare.entry(values.map(<[u8]>::to_vec)).or_insert_with_key(|values| {
            self.values.push(values.clone());
            self.values.len() as u32 - 1
        })
    }

    /// Frees what only [`Self::push`] needs.
    pub fn finish(mut self) -> Self {
        self.kinds.shrink_to_fit();
        Self { rare: HashMap::new(), ..self }
    }

    /// One of the two values, by kind.
    pub fn field(&self, slot: usize) -> Dictionary {
        let mut field = Dictionary::default();
        self.values.iter().for_each(|values| field.values.push(&values[slot]));
        field.ids.extend(0..self.values.len() as u32);
        field
    }

    pub fn encode(&self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        put_varint(out, self.values.len() as u64);
        encoder.strings(&self.values.iter().flatten().map(Vec::as_slice).collect::<Vec<_>>(), out);
        encoder.integers(&self.kinds.iter().map(|&kind| kind.into()).collect::<Vec<_>>(), out);
    }

    pub fn decode(input: &mut &[u8], rows: usize) -> Result<Self> {
        let count = take_count(input, rows)?;
        let values = decode_strings(input, 2 * count)?;
        let values = (0..count).map(|kind| [0, 1].map(|slot| values.get(2 * kind + slot).to_vec()));
        let kinds: Vec<_> = decode_integers(input, rows)?.iter().map(|&kind| kind as u32).collect();
        if kinds.iter().max().is_some_and(|&most| most as usize >= count) {
            return Err(damaged("a block's levels"));
        }
        Ok(Self { kinds, values: values.collect(), rare: HashMap::new() })
    }
}

#[inline]
fn values_in(after_line: &[u8]) -> [&[u8]; 2] {
    static ENDING: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(b"level\xfe"));
    fn value(rest: &[u8]) -> &[u8] {
        &rest[..rest.iter().position(|&byte| byte == END).unwrap_or(rest.len())]
    }
    if let Some(rest) = after_line.strip_prefix(b"\xff\xffdetected_level\xfe")
        && let only = value(rest)
        && only.len() + 1 == rest.len()
    {
        return [only, &[]];
    }
    let mut values = [&[][..]; 2];
    for at in ENDING.find_iter(after_line) {
        let before = &after_line[..at];
        let found = value(&after_line[at + ENDING.needle().len()..]);
        if before.ends_with(b"\xffdetected_") {
            values[0] = found;
        } else if before.ends_with(&[END]) {
            values[1] = found;
        }
    }
    values
}
