//! A dictionary, as readers hold it. Decoding checks every position in it.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use treering_columns::cursor::{damaged, put_bytes};
use treering_core::Result;
use treering_files::Weigh;

use super::{
    FIRST_VALUE, FRESH_VALUE, NEVER_VARIES, SAME_VALUE, SCOPE_GROUP, TREE_CONTEXTS,
    tree::{Quantity, TIME_CLASSES},
};
use crate::{
    Field,
    record::{Items, Slot},
    value::Type,
    values::{Stream, Values, position},
};

pub(crate) struct Dictionary {
    pub fields: Arc<[Field]>,
    pub columns: Vec<Column>,
    /// Each slot's column and type.
    pub layouts: Vec<Vec<(u32, Type)>>,

    pub origins: Vec<Origin>,
    pub origin_values: Vec<u32>,
    pub shapes: Vec<Shape>,
    pub contexts: Vec<Context>,
    /// The contexts' lists: values, or for the tree's contexts symbols.
    entries: Vec<u32>,
}

pub(crate) struct Column {
    pub values: Values,
    /// In layout order.
    pub uses: Vec<Use>,
    shortcuts: OnceLock<Vec<u32>>,
}

/// Shortcuts other than a value.
pub(crate) const ABSENT: u32 = u32::MAX;
pub(crate) const NO_SHORTCUT: u32 = u32::MAX - 1;

impl Column {
    fn uses_in(&self, layout: u32) -> &[Use] {
        let rest = &self.uses[self.uses.partition_point(|used| used.layout < layout)..];
        &rest[..rest.iter().take_while(|used| used.layout == layout).count()]
    }
}

/// A slot that holds a column.
#[derive(Clone, Copy)]
pub(crate) struct Use {
    pub layout: u32,
    pub slot: u32,
    /// Which event or link it belongs to.
    pub item: u32,
}

pub(crate) struct Origin {
    pub layout: u32,
    pub first_value: u32,
}

/// Decoding a tree goes from shape to shape, so all that it needs is in one cache line.
#[repr(align(64))]
pub(crate) struct Shape {
    pub layout: u32,
    pub scope: u32,
    /// The origins of its service.
    pub resources: Range<u32>,
    pub relatives: [Context; TREE_CONTEXTS as usize],
    /// The context of the first slot.
    pub first_context: u32,
    pub time_classes: [u8; Quantity::COUNT],
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Context {
    /// The first span that stores a code for it.
    pub varies_from: u32,
    /// The only entry of a list of one, which saves a look-up; or where a longer list begins.
    entry: u32,
    length: u32,
}

struct Lists {
    headers: Stream,
    varies_from: Stream,
    entries: Stream,
    previous: i64,
    fresh: i64,
}

impl Lists {
    fn take(input: &mut &[u8]) -> Result<Self> {
        let mut take = || Stream::take(input);
        Ok(Self { headers: take()?, varies_from: take()?, entries: take()?, previous: 0, fresh: 0 })
    }

    #[inline]
    fn value(&mut self, values: &Values) -> Result<u32> {
        self.previous = match self.entries.next()? {
            SAME_VALUE => self.previous,
            FRESH_VALUE => (self.fresh, self.fresh += 1).0,
            code => code.wrapping_sub(FIRST_VALUE),
        };
        position(self.previous, values.len())
    }

    #[inline]
    fn context(
        &mut self,
        entries: &mut Vec<u32>,
        mut next_entry: impl FnMut(&mut Self) -> Result<u32>,
    ) -> Result<Context> {
        let header = self.headers.next()? as u32;
        let varies_from =
            if header & 1 == 1 { self.varies_from.next()? as u32 } else { NEVER_VARIES };
        let length = header / 2;
        let mut entry = entries.len() as u32;
        if length == 1 {
            entry = next_entry(self)?;
        } else {
            for _ in 0..length {
                entries.push(next_entry(self)?);
            }
        }
        Ok(Context { varies_from, entry, length })
    }
}

impl Dictionary {
    pub fn decode(mut input: &[u8], fields: &Arc<[Field]>) -> Result<Self> {
        let input = &mut input;
        let mut take = || Stream::take(input);
        let mut slot_counts = take()?;
        let mut slot_columns = take()?;
        let mut slot_kinds = take()?;
        let mut group_sizes = take()?;
        let mut origin_layouts = take()?;
        let mut shape_layouts = take()?;
        let mut shape_scopes = take()?;
        let mut shape_groups = take()?;
        let mut classes = (0..Quantity::COUNT).map(|_| take()).collect::<Result<Vec<_>>>()?;
        let mut tree =
            (0..TREE_CONTEXTS).map(|_| Lists::take(input)).collect::<Result<Vec<_>>>()?;
        let mut lists = Vec::new();
        let mut columns = Vec::new();
        for _ in 0..fields.len() {
            lists.push(Lists::take(input)?);
            columns.push(Column {
                values: Values::decode(input)?,
                uses: Vec::new(),
                shortcuts: OnceLock::new(),
            });
        }

        let mut layouts = Vec::new();
        for layout in 0..slot_counts.len() as u32 {
            let mut slots = Vec::new();
            let mut items = Items::default();
            for slot in 0..slot_counts.next()? as u32 {
                let column = slot_columns.below(fields.len())?;
                let kind = Type::from_stored(slot_kinds.next()? as u8);
                slots.push((column, kind.ok_or_else(|| damaged("a type"))?));
                let item = items.ordinal_of(fields[column as usize].place);
                columns[column as usize].uses.push(Use { layout, slot, item });
            }
            layouts.push(slots);
        }

        let mut groups = Vec::new();
        let mut origins = Vec::new();
        let mut origin_values = Vec::new();
        for _ in 0..group_sizes.len() {
            let first = origins.len() as u32;
            for _ in 0..group_sizes.next()? {
                let layout = origin_layouts.below(layouts.len())?;
                origins.push(Origin { layout, first_value: origin_values.len() as u32 });
                for &(column, _) in &layouts[layout as usize] {
                    origin_values
                        .push(lists[column as usize].value(&columns[column as usize].values)?);
                }
            }
            groups.push(first..origins.len() as u32);
        }

        let mut shapes = Vec::new();
        let mut contexts = Vec::new();
        let mut entries = Vec::new();
        let scopes = groups.get(SCOPE_GROUP as usize).map_or(0, Range::len);
        for id in 0..shape_layouts.len() as i64 {
            let mut shape = Shape {
                layout: shape_layouts.below(layouts.len())?,
                scope: shape_scopes.below(scopes)?,
                resources: groups[shape_groups.below(groups.len())? as usize].clone(),
                relatives: Default::default(),
                first_context: contexts.len() as u32,
                time_classes: Default::default(),
            };
            for (class, stream) in shape.time_classes.iter_mut().zip(&mut classes) {
                *class = stream.below(TIME_CLASSES)? as u8;
            }
            for (lists, context) in tree.iter_mut().zip(&mut shape.relatives) {
                *context = lists.context(&mut entries, |lists| match lists.entries.next()? {
                    0 => Ok(0),
                    relative => Ok(((relative >> 1) + 2 * id + 1) as u32),
                })?;
            }
            for &(column, _) in &layouts[shape.layout as usize] {
                let values = &columns[column as usize].values;
                contexts.push(lists[column as usize].context(&mut entries, |l| l.value(values))?);
            }
            shapes.push(shape);
        }
        let fields = fields.clone();
        Ok(Self { fields, columns, layouts, origins, origin_values, shapes, contexts, entries })
    }

    pub fn column_of(&self, field: &Field) -> Option<usize> {
        self.fields.iter().position(|known| known == field)
    }

    /// For each origin (if the column is of origins) or shape, its one steady value in the column.
    /// A scan then touches one small table, where it would miss the cache on each context.
    pub fn shortcuts(&self, id: usize) -> &[u32] {
        let column = &self.columns[id];
        let place = self.fields[id].place;
        let shortcut = |layout: u32, value: &dyn Fn(u32) -> u32| match column.uses_in(layout) {
            [] => ABSENT,
            [only] if place.item_opener().is_none() => value(only.slot),
            _ => NO_SHORTCUT,
        };
        let of_origin = |origin: &Origin| {
            shortcut(origin.layout, &|slot| {
                self.origin_values[(origin.first_value + slot) as usize]
            })
        };
        let of_shape = |shape: &Shape| {
            shortcut(shape.layout, &|slot| match self.slot_context(shape, slot) {
                Context { varies_from: NEVER_VARIES, entry, length: 1 } => entry,
                _ => NO_SHORTCUT,
            })
        };
        column.shortcuts.get_or_init(|| match place.in_origin() {
            true => self.origins.iter().map(of_origin).collect(),
            false => self.shapes.iter().map(of_shape).collect(),
        })
    }

    /// Reads the first cache lines of each shape's contexts, in loads that overlap.
    pub fn prefetch(&self, shapes: impl Iterator<Item = u32>) {
        let each = shapes.flat_map(|shape| {
            let contexts = &self.contexts[self.shapes[shape as usize].first_context as usize..];
            contexts.iter().step_by(5).take(3)
        });
        std::hint::black_box(each.fold(0, |sum, context| sum ^ context.entry));
    }

    #[inline(always)]
    pub fn slot_context(&self, shape: &Shape, slot: u32) -> Context {
        self.contexts[(shape.first_context + slot) as usize]
    }

    #[inline(always)]
    pub fn entry(&self, context: Context, rank: i64) -> Result<u32> {
        let rank = position(rank, context.length as usize)?;
        Ok(match context.length {
            1 => context.entry,
            _ => self.entries[(context.entry + rank) as usize],
        })
    }

    /// Appends a layout in its canonical form.
    pub fn put_layout(&self, layout: u32, out: &mut Vec<u8>) {
        for &(column, kind) in &self.layouts[layout as usize] {
            let Field { place, key } = &self.fields[column as usize];
            Slot { place: *place, kind, key: key.as_bytes() }.put(out);
        }
    }

    pub fn put_origin_values(&self, origin: u32, out: &mut Vec<u8>) {
        let Origin { layout, first_value } = self.origins[origin as usize];
        let values = &self.origin_values[first_value as usize..];
        for (&(column, _), &value) in self.layouts[layout as usize].iter().zip(values) {
            put_bytes(out, self.columns[column as usize].values.bytes(value));
        }
    }
}

impl Weigh for Dictionary {
    fn weight_bytes(&self) -> usize {
        let columns = self.columns.iter();
        columns.map(|c| c.values.memory_bytes() + 2 * size_of_val(&c.uses[..])).sum::<usize>()
            + size_of_val(&self.origins[..])
            + size_of_val(&self.origin_values[..])
            + size_of_val(&self.shapes[..])
            + size_of_val(&self.contexts[..])
            + size_of_val(&self.entries[..])
    }
}
