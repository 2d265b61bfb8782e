//! A span's service as a number, by which files are sorted and searches are split.

use std::ops::RangeInclusive;

use itertools::Itertools;
use treering_columns::cursor::put_bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Column, Place,
    field::SERVICE_KEY,
    rows::Catalog,
    value::{Type, raw_elements},
    values::Interner,
};

/// Stands for a resource with no `service.name`, several, or one that is not text.
pub(crate) const ODD_SERVICE: u32 = 0;
pub(crate) const ALL_SERVICES: RangeInclusive<u32> = 0..=u32::MAX;

/// Part of the storage format.
pub(crate) fn service_hash(name: &[u8]) -> u32 {
    (xxh3_64(name) as u32).max(ODD_SERVICE + 1)
}

/// The service of each origin of a catalog.
#[derive(Default)]
pub(crate) struct Services {
    /// Each origin's hash, and the position of its name, which tells colliding hashes apart.
    origins: Vec<(u32, u32)>,
    /// Each as a resource's values for `service.name`, in the form of an array's elements.
    pub names: Interner,
}

impl Services {
    pub fn catch_up(&mut self, catalog: &Catalog) {
        let mut name = Vec::new();
        for origin in self.origins.len() as u32..catalog.origins.values.len() as u32 {
            name.clear();
            for (slot, bytes) in catalog.origin(origin).cells() {
                if slot.place == Place::ResourceAttribute && slot.key == SERVICE_KEY.as_bytes() {
                    name.push(slot.kind as u8);
                    put_bytes(&mut name, bytes);
                }
            }
            let hash = text_of(&name).map_or(ODD_SERVICE, service_hash);
            self.origins.push((hash, self.names.intern(Type::Array, &name)));
        }
    }

    #[inline(always)]
    pub fn of(&self, resource: u32) -> u32 {
        self.origins[resource as usize].0
    }

    /// A position in `names`.
    #[inline(always)]
    pub fn name_of(&self, resource: u32) -> u32 {
        self.origins[resource as usize].1
    }

    /// Empty for an odd service.
    pub fn text_of(&self, resource: u32) -> &[u8] {
        text_of(self.names.values.bytes(self.name_of(resource))).unwrap_or_default()
    }
}

fn text_of(elements: &[u8]) -> Option<&[u8]> {
    let (kind, text) = raw_elements(elements).exactly_one().ok()?;
    (kind == Type::Str).then_some(text)
}

/// Keeps the rows whose service is `wanted`, given the column of their services.
pub(crate) fn narrow_to_services(
    column: &Column,
    wanted: &RangeInclusive<u32>,
    rows: &mut Vec<u32>,
) {
    let values = column.values();
    let each = (0..values.len() as u32).map(|code| match values.kind(code) {
        Type::Str => wanted.contains(&service_hash(values.bytes(code))),
        _ => wanted.contains(&ODD_SERVICE),
    });
    let verdicts: Vec<_> = each.collect();
    rows.retain(|&row| match *column.codes(row as usize) {
        [code] => verdicts[code as usize],
        _ => wanted.contains(&ODD_SERVICE),
    });
}
