//! A dictionary that is being written. It learns in one pass: a context lists the
//! first few things that it sees, and a block stores only a position in that list.

use std::hash::BuildHasher;

use foldhash::{HashMap, fast::FixedState};
use treering_columns::{Encoder, cursor::put_bytes};

use super::{
    FIRST_RANK, FIRST_VALUE, FRESH_VALUE, LITERAL, NEVER_VARIES, REPEAT, SAME_VALUE, SCOPE_GROUP,
    TREE_CONTEXTS,
    contexts::{Context, Contexts, Entry, Found, Tag},
    tree::{NO_CLASS, Quantity},
};
use crate::{
    Field, Place,
    field::SERVICE_KEY,
    names::TenantNames,
    record::slots,
    rows::{Catalog, Shared, Span},
    value::{Type, take_sized},
    values::{Interner, Values, put_integers},
};

const NONE: u32 = u32::MAX;
/// The longest lists. Each entry may cost a comparison per span.
const MAX_LISTED_VALUES: usize = 24;
const MAX_LISTED_SHAPES: usize = 64;
/// A column may list this many values on trust, and then one for every few that it found listed.
const TRUSTED_LISTINGS: u32 = 64;
const HITS_PER_LISTING: u32 = 2;
/// Past this many shapes, and one for every few spans, new names share a shape. They probably
/// contain ids.
const TRUSTED_SHAPES: usize = 20_000;
const SPANS_PER_SHAPE: usize = 8;
/// What a slot and a column take at the most, which is while the dictionary is encoded.
const SLOT_BYTES: usize = 56;
const COLUMN_BYTES: usize = 700;
/// How many times keys and values are held then.
const COPIES: usize = 4;

#[derive(Default)]
pub(super) struct Column {
    pub listed: Interner,
    contexts: u32,
    varying_contexts: u32,
    listings: u32,
    hits: u32,
    /// What the open block holds of it.
    pub codes: Vec<i64>,
    pub literals: Values,
}

pub(super) struct Shape {
    layout: u32,
    scope: u32,
    pub group: u32,
    pub first_context: u32,
    pub time_classes: [u8; Quantity::COUNT],
}

struct Origin {
    layout: u32,
    values: Vec<u32>,
}

/// Where a resource or scope stands in the dictionary.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Placed {
    pub group: u32,
    pub rank: u32,
}

#[derive(Default)]
pub(super) struct Model {
    pub fields: Vec<Field>,
    pub columns: Vec<Column>,
    /// The columns of which the open block holds anything.
    pub open_columns: Vec<u32>,
    pub shapes: Vec<Shape>,
    /// Of all shapes and origins.
    slot_count: usize,
    /// Of the values that contexts list.
    listed_bytes: usize,
    /// What the layouts and origins take as rows, which is how a compaction holds them.
    catalog_bytes: usize,
    /// Each slot's column and type.
    layouts: Vec<Vec<(u32, Type)>>,
    groups: Vec<Vec<Origin>>,
    contexts: Contexts,

    column_ids: Interner,
    services: Interner,
    shape_ids: HashMap<(u32, u32, u32, u32), u32>,
    /// By catalog id.
    known_layouts: Vec<u32>,
    known_origins: Vec<Option<Placed>>,
}

impl Model {
    /// The span's shape and resource.
    #[inline]
    pub fn place(&mut self, catalog: &Catalog, span: &Span, ordinal: u32) -> (u32, Placed) {
        let resource = self.origin(catalog, span.shared.resource, false);

        // Names that collide share a shape, which is harmless: the name is also a value.
        let name_hash = FixedState::default().hash_one(span.operation()) as u32;
        let mut key = (resource.group, span.shared.scope, span.shared.layout, name_hash);
        if let Some(&shape) = self.shape_ids.get(&key) {
            return (shape, resource);
        }
        if self.shapes.len() > TRUSTED_SHAPES + ordinal as usize / SPANS_PER_SHAPE {
            key.3 = 0;
        }
        let shape = *self.shape_ids.entry(key).or_insert(self.shapes.len() as u32);
        if shape as usize == self.shapes.len() {
            self.add_shape(catalog, span, resource.group);
        }
        (shape, resource)
    }

    /// Brings shapes and their contexts into the processor's cache, all at once.
    pub fn prefetch(&self, shapes: impl Iterator<Item = u32>) {
        let each = shapes.map(|shape| {
            let next = self.shapes.get(shape as usize + 1);
            let end = next.map_or(self.contexts.all.len(), |next| next.first_context as usize);
            self.contexts.prefetch(self.shapes[shape as usize].first_context as usize..end)
        });
        std::hint::black_box(each.fold(0, |sum, word| sum ^ word));
    }

    /// The code for a shape's child or sibling, if the block needs one.
    #[inline(always)]
    pub fn relative(&mut self, context: u32, ordinal: u32, symbol: u32) -> Option<i64> {
        let entry = Entry { id: symbol, tag: Tag::OF_SYMBOL };
        match self.contexts.find(context, ordinal, |listed| listed.id == symbol) {
            Found::Usual => None,
            Found::Unset => {
                self.contexts.list(context, entry);
                None
            }
            Found::Rank(rank) => Some(FIRST_RANK + rank as i64),
            Found::Unlisted { listed: MAX_LISTED_SHAPES.., .. } => Some(LITERAL),
            Found::Unlisted { listed, .. } => {
                self.contexts.list(context, entry);
                Some(FIRST_RANK + listed as i64)
            }
        }
    }

    /// Adds a span's values to the open block.
    #[inline]
    pub fn put_values(&mut self, shape: u32, ordinal: u32, mut values: &[u8]) {
        let shape = &self.shapes[shape as usize];
        let contexts = shape.first_context + TREE_CONTEXTS..;
        for (context, &(id, kind)) in contexts.zip(&self.layouts[shape.layout as usize]) {
            let value = take_sized(&mut values).unwrap_or_default();
            let column = &mut self.columns[id as usize];
            let tag = Tag::of(value);
            // A context has one type, so comparing bytes is enough.
            let is = |entry: Entry| {
                entry.tag == tag
                    && (tag.is_exact() || column.listed.values.bytes(entry.id) == value)
            };
            let code = match self.contexts.find(context, ordinal, is) {
                Found::Usual => continue,
                Found::Unset => {
                    self.listed_bytes += value.len();
                    self.contexts
                        .list(context, Entry { id: column.listed.intern(kind, value), tag });
                    continue;
                }
                Found::Rank(rank) => {
                    column.hits += 1;
                    FIRST_RANK + rank as i64
                }
                Found::Unlisted { listed, was_steady, is_promising } => {
                    column.varying_contexts += u32::from(was_steady);
                    let last = (column.literals.len() as u32).checked_sub(1);
                    let allowed = TRUSTED_LISTINGS + column.hits / HITS_PER_LISTING;
                    if last.is_some_and(|last| column.literals.holds(last, kind, value)) {
                        REPEAT
                    } else if is_promising
                        && listed < MAX_LISTED_VALUES
                        && column.listings < allowed
                    {
                        column.listings += 1;
                        self.listed_bytes += value.len();
                        self.contexts
                            .list(context, Entry { id: column.listed.intern(kind, value), tag });
                        FIRST_RANK + listed as i64
                    } else {
                        column.literals.push(kind, value);
                        LITERAL
                    }
                }
            };
            if column.codes.is_empty() {
                self.open_columns.push(id);
            }
            column.codes.push(code);
        }
    }

    fn add_shape(&mut self, catalog: &Catalog, span: &Span, group: u32) {
        let layout = self.layout(catalog, span.shared.layout);
        self.slot_count += self.layouts[layout as usize].len();
        let scope = self.origin(catalog, span.shared.scope, true).rank;
        let first_context = self.contexts.all.len() as u32;
        let time_classes = [NO_CLASS; Quantity::COUNT];
        self.shapes.push(Shape { layout, scope, group, first_context, time_classes });

        let steady = Context::new(NEVER_VARIES);
        self.contexts.all.extend([steady; TREE_CONTEXTS as usize]);
        for &(column, _) in &self.layouts[layout as usize] {
            let is_operation = self.fields[column as usize].is_told_by_example();
            let column = &mut self.columns[column as usize];
            // Where contexts tend to vary, a code costs less than saying when they began to.
            if !is_operation && column.varying_contexts > 8 + column.contexts / 4 {
                self.contexts.all.push(Context::new(0));
            } else {
                column.contexts += 1;
                self.contexts.all.push(steady);
            }
        }
    }

    /// The number of the layout that has `id` in the catalog.
    fn layout(&mut self, catalog: &Catalog, id: u32) -> u32 {
        self.known_layouts.resize(self.known_layouts.len().max(id as usize + 1), NONE);
        if self.known_layouts[id as usize] == NONE {
            let layout = catalog.layout(id);
            let columns = slots(layout).map(|slot| (self.column(slot.place, slot.key), slot.kind));
            let columns = columns.collect();
            self.known_layouts[id as usize] = self.layouts.len() as u32;
            self.layouts.push(columns);
            self.catalog_bytes += layout.len();
        }
        self.known_layouts[id as usize]
    }

    fn column(&mut self, place: Place, key: &[u8]) -> u32 {
        let id = self.column_ids.intern(Type::Bytes, &[&[place as u8], key].concat());
        if id as usize == self.columns.len() {
            self.fields.push(Field::new(place, String::from_utf8_lossy(key)));
            self.columns.push(Column::default());
        }
        id
    }

    #[inline(always)]
    fn origin(&mut self, catalog: &Catalog, id: u32, is_scope: bool) -> Placed {
        match self.known_origins.get(id as usize) {
            Some(&Some(placed)) if (placed.group == SCOPE_GROUP) == is_scope => placed,
            _ => self.add_origin(catalog, id, is_scope),
        }
    }

    #[inline(never)]
    fn add_origin(&mut self, catalog: &Catalog, id: u32, is_scope: bool) -> Placed {
        let (layout, mut stored) = catalog.origin_values(id);
        let layout = self.layout(catalog, layout);
        self.slot_count += self.layouts[layout as usize].len();
        self.catalog_bytes += stored.len();
        let mut service = Vec::new();
        let mut values = Vec::new();
        for &(column, kind) in &self.layouts[layout as usize] {
            let bytes = take_sized(&mut stored).unwrap_or_default();
            values.push(self.columns[column as usize].listed.intern(kind, bytes));
            if self.fields[column as usize].key == SERVICE_KEY {
                service.push(kind as u8);
                put_bytes(&mut service, bytes);
            }
        }
        let group =
            if is_scope { SCOPE_GROUP } else { 1 + self.services.intern(Type::Bytes, &service) };
        self.groups.resize_with(self.groups.len().max(group as usize + 1), Vec::new);
        let placed = Placed { group, rank: self.groups[group as usize].len() as u32 };
        self.groups[group as usize].push(Origin { layout, values });
        self.known_origins.resize(self.known_origins.len().max(id as usize + 1), None);
        *self.known_origins[id as usize].insert(placed)
    }

    pub fn names(&self) -> TenantNames {
        let mut services = vec![Some(Vec::new()); self.services.values.len()];
        for shape in &self.shapes {
            let steady = |slot: usize| {
                let &(column, _) = self.layouts[shape.layout as usize].get(slot)?;
                let context =
                    self.contexts.all[(shape.first_context + TREE_CONTEXTS) as usize + slot];
                let listed = &self.columns[column as usize].listed.values;
                context.steady().map(|value| listed.get(value))
            };
            let operation = || Some((steady(0)?.as_str()?.into(), steady(1)?.as_int()?));
            let listed = &mut services[shape.group as usize - 1];
            match (&mut *listed, operation()) {
                (Some(listed), Some(operation)) => listed.push(operation),
                _ => *listed = None,
            }
        }
        let services = (0..).zip(services).map(|(service, operations)| {
            (self.services.values.bytes(service).into(), operations.map(FromIterator::from_iter))
        });
        TenantNames {
            fields: self.fields.iter().cloned().collect(),
            services: services.collect(),
            values: Default::default(),
        }
    }

    /// The size of a span's layout and origins, as far as the dictionary lacks them.
    #[inline]
    pub fn unknown_bytes(&self, catalog: &Catalog, shared: Shared) -> usize {
        let origin = |id: u32| match self.known_origins.get(id as usize) {
            Some(Some(_)) => 0,
            _ => catalog.origin_bytes(id),
        };
        let layout = match self.known_layouts.get(shared.layout as usize) {
            None | Some(&NONE) => catalog.layout(shared.layout).len(),
            Some(_) => 0,
        };
        layout + origin(shared.resource) + origin(shared.scope)
    }

    /// About the most that it takes to finish the dictionary.
    pub fn writing_bytes(&self) -> usize {
        SLOT_BYTES * self.slot_count
            + COLUMN_BYTES * self.columns.len()
            + COPIES * (self.catalog_bytes + self.listed_bytes)
    }

    /// About what the dictionary takes in memory while it is merged.
    pub fn memory_bytes(&self) -> usize {
        let values = self.columns.iter().map(|column| column.listed.values.memory_bytes());

        let contexts = size_of_val(&self.contexts.all[..]);
        values.sum::<usize>() + self.catalog_bytes + contexts + size_of::<u32>() * self.slot_count
    }

    pub fn encode(&self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        let mut put = |values: &mut dyn Iterator<Item = u32>| {
            put_integers(encoder, &values.map(i64::from).collect::<Vec<_>>(), out);
        };
        put(&mut self.layouts.iter().map(|layout| layout.len() as u32));
        put(&mut self.layouts.iter().flatten().map(|&(column, _)| column));
        put(&mut self.layouts.iter().flatten().map(|&(_, kind)| kind as u32));
        put(&mut self.groups.iter().map(|group| group.len() as u32));
        put(&mut self.groups.iter().flatten().map(|origin| origin.layout));
        put(&mut self.shapes.iter().map(|shape| shape.layout));
        put(&mut self.shapes.iter().map(|shape| shape.scope));
        put(&mut self.shapes.iter().map(|shape| shape.group));
        for quantity in 0..Quantity::COUNT {
            put(&mut self.shapes.iter().map(|shape| shape.time_classes[quantity].into()));
        }

        let mut tree: [Lists; TREE_CONTEXTS as usize] = Default::default();
        let mut columns: Vec<_> = self.columns.iter().map(StoredColumn::new).collect();
        for origin in self.groups.iter().flatten() {
            for (&value, &(column, _)) in
                origin.values.iter().zip(&self.layouts[origin.layout as usize])
            {
                columns[column as usize].refer_to(value);
            }
        }
        for (id, shape) in (0..).zip(&self.shapes) {
            let mut contexts = self.contexts.all[shape.first_context as usize..].iter();
            for (lists, &context) in tree.iter_mut().zip(&mut contexts) {
                lists.open(context, &self.contexts);
                // A relative is usually first seen just after the shape itself.
                let symbols = self.contexts.entries(context).map(i64::from);
                lists.entries.extend(
                    symbols
                        .map(|s| if s == 0 { 0 } else { s - 2 * id - 1 } * 2 + i64::from(s != 0)),
                );
            }
            for (&(column, _), &context) in self.layouts[shape.layout as usize].iter().zip(contexts)
            {
                let column = &mut columns[column as usize];
                column.lists.open(context, &self.contexts);
                self.contexts.entries(context).for_each(|value| column.refer_to(value));
            }
        }
        tree.iter().for_each(|lists| lists.encode(encoder, out));
        for column in columns {
            column.lists.encode(encoder, out);
            column.values.encode(encoder, out);
        }
    }
}

/// The contexts of one column, as they are stored.
#[derive(Default)]
struct Lists {
    /// Twice each list's length, plus 1 if the context varies.
    headers: Vec<i64>,
    varies_from: Vec<i64>,
    entries: Vec<i64>,
}

impl Lists {
    fn open(&mut self, context: Context, all: &Contexts) {
        let varies = context.varies_from != NEVER_VARIES;
        self.headers.push(2 * all.entries(context).count() as i64 + i64::from(varies));
        self.varies_from.extend(varies.then_some(i64::from(context.varies_from)));
    }

    fn encode(&self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        for stream in [&self.headers, &self.varies_from, &self.entries] {
            put_integers(encoder, stream, out);
        }
    }
}

/// A column whose values are renumbered in the order in which the dictionary uses them.
struct StoredColumn<'a> {
    listed: &'a Values,
    numbers: Vec<u32>,
    previous: u32,
    lists: Lists,
    values: Values,
}

impl<'a> StoredColumn<'a> {
    fn new(column: &'a Column) -> Self {
        let listed = &column.listed.values;
        let (lists, values) = Default::default();
        Self { listed, numbers: vec![NONE; listed.len()], previous: NONE, lists, values }
    }

    fn refer_to(&mut self, value: u32) {
        let number = &mut self.numbers[value as usize];
        self.lists.entries.push(if *number == NONE {
            *number = self.values.push(self.listed.kind(value), self.listed.bytes(value));
            FRESH_VALUE
        } else if value == self.previous {
            SAME_VALUE
        } else {
            FIRST_VALUE + i64::from(*number)
        });
        self.previous = value;
    }
}
