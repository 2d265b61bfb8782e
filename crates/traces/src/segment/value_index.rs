//! Tells which blocks of a section may hold a field's value.
//!
//! A field with many values has postings of its own, so that searches for one of its values after
//! another share the few pages that they read. Postings name *zones*, which are runs of blocks.

use std::{collections::BTreeMap, ops::Range};

use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{Extent, FileBuilder, FileMeta, Result};
use treering_files::Files;

use super::postings::{Postings, entry};
use crate::{
    Field, Place, Test, Value, Values,
    names::{MAX_LIST_BYTES, MAX_LISTS_BYTES},
    record::{Items, slots},
    token::Tokens,
    value::Type,
    values::Interner,
};

/// A field with fewer entries shares its postings.
const OWN_ENTRIES: usize = 1024;
/// A zone indexes this many of a field's measurements, and then says that it may have any.
const MAX_MEASUREMENTS: u32 = 128;
/// Remembering this many entries drops most repeats before they are sorted.
const RECENT_ENTRIES: usize = 1 << 14;
/// What a field takes here, in a dictionary, in the directories and among the names.
const FIELD_BYTES: usize = 2 << 10;
/// An empty entry for this hash, which is no field's, says that an index has the tokens of
/// [stand-ins](crate::Value::stand_in). Those of format 2 lack them.
const HAS_STAND_INS: u64 = 0;
/// A field's values are listed if they are this few, or one for so many spans.
const FEW_VALUES: usize = 16;
const SPANS_PER_VALUE: usize = 64;

fn is_indexed(place: Place) -> bool {
    use Place::*;
    place.is_attribute() || matches!(place, Name | StatusMessage | EventName | ScopeName)
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ValueIndex {
    zones: Vec<Range<u32>>,
    /// In the order of their fields' hashes.
    separate: Vec<(u64, Postings)>,
    shared: Postings,
}

/// What to look up for a test of a field.
pub(crate) struct Probe {
    pub field: Field,
    /// A zone must have one of these for any of its spans to pass.
    hashes: Vec<u64>,
    may_want_stand_in: bool,
}

impl Probe {
    /// `None` if the index cannot tell.
    pub fn of(field: &Field, test: &Test) -> Option<Self> {
        let texts = test.texts().filter(|_| field.place.is_attribute()).unwrap_or_default();
        let may_want_stand_in = texts.into_iter().any(Value::may_be_stand_in);
        Some(Self { field: field.clone(), hashes: hashes_of(field, test)?, may_want_stand_in })
    }
}

fn hashes_of(field: &Field, test: &Test) -> Option<Vec<u64>> {
    let tokens = Tokens::of(field.place, field.key.as_bytes());
    match tokens.of_test(test) {
        _ if !is_indexed(field.place) || test.passes_without(field) => None,
        Some(each) => {
            let any =
                each.iter().any(|token| token.is_measurement).then(|| tokens.any_measurement());
            Some(each.iter().map(|token| token.hash).chain(any).collect())
        }
        None => (field.place != Place::Name).then(|| vec![tokens.present()]),
    }
}

impl ValueIndex {
    /// For each of the section's `count` blocks, whether it may have what the probe seeks.
    pub async fn blocks(
        &self,
        (files, file): (&Files, &FileMeta),
        Probe { field, hashes, may_want_stand_in }: &Probe,
        count: usize,
    ) -> Result<Vec<bool>> {
        let tokens @ Tokens(seed) = Tokens::of(field.place, field.key.as_bytes());
        let is_blind = *may_want_stand_in
            && self.separate.first().is_none_or(|first| first.0 != HAS_STAND_INS);
        let hashes = if is_blind { &[tokens.present()][..] } else { hashes };
        let position = self.separate.binary_search_by_key(&seed, |&(seed, _)| seed);
        let postings = position.map_or(&self.shared, |position| &self.separate[position].1);
        let mut blocks = vec![false; count];
        for zone in postings.look_up(files, file, hashes).await? {
            let Range { start, end } = self.zones.get(zone as usize).cloned().unwrap_or_default();
            blocks.get_mut(start as usize..end as usize).unwrap_or_default().fill(true);
        }
        Ok(blocks)
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.separate
            .iter()
            .map(|(_, postings)| postings)
            .chain([&self.shared])
            .flat_map(Postings::extents)
    }

    pub fn memory_bytes(&self) -> usize {
        let separate = self.separate.iter().map(|(_, postings)| postings.memory_bytes());
        size_of_val(&self.zones[..]) + self.shared.memory_bytes() + separate.sum::<usize>()
    }
}

struct FieldEntries {
    tokens: Tokens,
    /// The last zone that had the field, and how many measurements it has given.
    zone: u32,
    measurements: u32,
    entries: Vec<u64>,
    /// The field's distinct values, until they are too many.
    listed: Option<Box<(Field, Interner)>>,
    /// Whether a new value may have no new token.
    has_shared_tokens: bool,
}

#[derive(Default)]
pub(crate) struct ValueIndexWriter {
    zones: Vec<Range<u32>>,
    fields: Vec<FieldEntries>,
    numbers: HashMap<Tokens, u32>,
    recent: Vec<u64>,
    listed_bytes: usize,
}

impl ValueIndexWriter {
    /// The field's number for [`Self::add`], if it is indexed.
    pub fn field(&mut self, place: Place, key: &[u8]) -> Option<u32> {
        let tokens = Tokens::of(place, key);
        self.recent.resize(RECENT_ENTRIES, 0);
        is_indexed(place).then(|| {
            *self.numbers.entry(tokens).or_insert_with(|| {
                let entries = Vec::new();
                let field = Field::new(place, String::from_utf8_lossy(key));
                let listed = Some(Box::new((field, Interner::default())));
                self.fields.push(FieldEntries {
                    tokens,
                    zone: u32::MAX,
                    measurements: 0,
                    entries,
                    listed,
                    has_shared_tokens: false,
                });
                self.fields.len() as u32 - 1
            })
        })
    }

    /// The zone that values are being added to.
    pub fn zone(&self) -> u32 {
        self.zones.len() as u32
    }

    #[inline(always)]
    pub fn add(&mut self, field: u32, kind: Type, bytes: &[u8]) {
        let zone = self.zone();
        let field = &mut self.fields[field as usize];
        if field.zone != zone {
            field.zone = zone;
            field.measurements = 0;
            field.entries.push(entry(field.tokens.present(), zone));
        }
        let known = field.entries.len();
        field.tokens.of_value(kind, bytes, |token| {
            let mut new = entry(token.hash, zone);
            if token.is_measurement && field.measurements > MAX_MEASUREMENTS
                || std::mem::replace(&mut self.recent[token.hash as usize % RECENT_ENTRIES], new)
                    == new
            {
                return;
            }
            field.measurements += u32::from(token.is_measurement);
            if token.is_measurement && field.measurements > MAX_MEASUREMENTS {
                new = entry(field.tokens.any_measurement(), zone);
            }
            field.entries.push(new);
        });
        let Some((_, listed)) = field.listed.as_deref_mut() else { return };
        field.has_shared_tokens |=
            !matches!((kind, bytes.len()), (Type::Str | Type::Bool, _) | (Type::Int, ..7));
        if field.has_shared_tokens || field.entries.len() > known {
            let before = listed.values.memory_bytes();
            listed.intern(kind, bytes);
            let after = listed.values.memory_bytes();
            self.listed_bytes += after - before;
            if field.measurements > MAX_MEASUREMENTS
                || after > MAX_LIST_BYTES
                || self.listed_bytes > 2 * MAX_LISTS_BYTES
            {
                self.listed_bytes = self.listed_bytes.saturating_sub(after);
                field.listed = None;
            }
        }
    }

    /// Of a key that stands twice in a span, an event or a link, only the first value counts, so
    /// such a field is not listed.
    pub fn note_layout(&mut self, layout: &[u8]) {
        let mut items = Items::default();
        let keys = slots(layout).map(|slot| (slot.place, slot.key, items.ordinal_of(slot.place)));
        for (place, key, _) in keys.duplicates() {
            self.field(place, key).inspect(|&field| self.fields[field as usize].listed = None);
        }
    }

    /// The values of the fields that have few, for a section of so many spans.
    pub fn take_lists(&mut self, spans: usize) -> BTreeMap<Field, Values> {
        let lists = self.fields.iter_mut().filter_map(|field| field.listed.take());
        let lists =
            lists.filter(|list| list.1.values.len() <= FEW_VALUES.max(spans / SPANS_PER_VALUE));
        lists.map(|list| (list.0, list.1.values)).collect()
    }

    /// Says which blocks have the values that were added since the last call.
    pub fn end_zone(&mut self, blocks: Range<u32>) {
        self.zones.push(blocks);
    }

    /// About what a merge will hold for these fields and values.
    pub fn memory_bytes(&self) -> usize {
        self.fields.iter().map(|field| FIELD_BYTES + size_of_val(&field.entries[..])).sum()
    }

    pub async fn finish(self, sparsity: usize, file: &mut FileBuilder) -> ValueIndex {
        let count = self.zones.len();
        let mut shared = Vec::new();
        let mut separate = vec![(HAS_STAND_INS, Postings::default())];
        for FieldEntries { tokens, entries, .. } in self.fields {
            if entries.len() < OWN_ENTRIES {
                shared.extend(entries);
            } else {
                separate.push((tokens.0, Postings::write(entries, count, sparsity, file)));
                tokio::task::yield_now().await;
            }
        }
        separate.sort_unstable_by_key(|&(seed, _)| seed);
        // These entries are few, and most searches of them are for what is absent.
        let shared = Postings::write(shared, count, 16 * sparsity, file);
        ValueIndex { zones: self.zones, separate, shared }
    }
}
