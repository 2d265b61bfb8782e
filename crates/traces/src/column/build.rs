//! Reads one field out of spans in row form.

use std::ops::Range;

use super::{Column, MAX_ORIGIN_VALUES, NO_VALUE};
use crate::{
    Field,
    part::Lists,
    record::{Items, slots},
    rows::Shared,
    value::{Type, take_sized},
    values::Interner,
};

/// Where a layout has the field.
#[derive(Clone, Copy)]
struct Cell {
    /// How many values lie between it and the field's previous one.
    skipped: usize,
    kind: Type,
    item: u32,
}

/// The field's cells in each layout.
struct Cells {
    all: Vec<Cell>,
    by_layout: Vec<Range<usize>>,
}

impl Cells {
    fn of(field: &Field, lists: &Lists) -> Self {
        let most = if field.place.in_origin() { MAX_ORIGIN_VALUES } else { usize::MAX };
        let mut all = Vec::new();
        let by_layout = lists.layouts().map(|layout| {
            let start = all.len();
            let mut items = Items::default();
            let mut skipped = 0;
            for slot in slots(layout) {
                let item = items.ordinal_of(slot.place);
                if slot.place != field.place || slot.key != field.key.as_bytes() {
                    skipped += 1;
                } else if all.len() - start < most {
                    all.push(Cell { skipped: std::mem::take(&mut skipped), kind: slot.kind, item });
                }
            }
            start..all.len()
        });
        Self { by_layout: by_layout.collect(), all }
    }

    #[inline(always)]
    fn in_layout(&self, layout: u32) -> &[Cell] {
        &self.all[self.by_layout[layout as usize].clone()]
    }
}

/// Numbers a field's values. Short ones, such as statuses and kinds, are known without a hash.
struct Coder {
    interner: Interner,
    /// By a value's first byte, the latest short one that began with it, and its code.
    short: [(u32, u32); 256],
}

impl Coder {
    /// Takes the values up to `cell` from the front of a record's, and returns the cell's code.
    #[inline(always)]
    fn take(&mut self, cell: Cell, values: &mut &[u8]) -> u32 {
        (0..cell.skipped).for_each(|_| _ = take_sized(values));
        let value = take_sized(values).unwrap_or_default();
        let [first, last] = match *value {
            [] => [0; 2],
            [only] => [only; 2],
            [first, last] => [first, last],
            _ => return self.interner.intern(cell.kind, value),
        };
        let name = u32::from_le_bytes([first, last, value.len() as u8, cell.kind as u8]);
        let known = &mut self.short[usize::from(first)];
        if known.0 != name {
            *known = (name, self.interner.intern(cell.kind, value));
        }
        known.1
    }
}

impl Column {
    /// The column of some spans, each given as its numbers in `lists` and its values.
    pub(crate) fn of<'a>(
        field: &Field,
        lists: &Lists,
        spans: impl ExactSizeIterator<Item = (Shared, &'a [u8])>,
    ) -> Self {
        let stored = field.of_any_span();
        let field = stored.as_ref().unwrap_or(field);
        let place = field.place;
        let cells = Cells::of(field, lists);
        if cells.all.is_empty() {
            return Self::default();
        }
        let origin_of =
            |shared: Shared| if place.in_resource() { shared.resource } else { shared.scope };
        let mut coder = Coder { interner: Interner::default(), short: [(u32::MAX, 0); 256] };
        let mut column = Self::default();
        let is_single =
            place.item_opener().is_none() && cells.by_layout.iter().all(|cells| cells.len() <= 1);
        if is_single {
            let mut code_of = |layout: u32, mut values: &[u8]| {
                let cell = cells.in_layout(layout).first();
                cell.map_or(NO_VALUE, |&cell| coder.take(cell, &mut values))
            };
            column.codes = if place.in_origin() {
                let mut by_origin = vec![None; lists.origin_count()];
                let codes = spans.map(|(shared, _)| origin_of(shared)).map(|origin| {
                    *by_origin[origin as usize].get_or_insert_with(|| {
                        let (layout, values) = lists.origin_values(origin);
                        code_of(layout, values)
                    })
                });
                codes.collect()
            } else {
                spans.map(|(shared, values)| code_of(shared.layout, values)).collect()
            };
            column.values = coder.interner.values;
            return if column.values.is_empty() { Self::default() } else { column };
        }
        // For each origin, where its codes first stood.
        let mut by_origin = vec![None; if place.in_origin() { lists.origin_count() } else { 0 }];
        column.ends.reserve(spans.len());
        for (shared, values) in spans {
            let start = column.codes.len();
            let known = by_origin.get_mut(origin_of(shared) as usize);
            if let Some(&mut Some((from, to))) = known {
                column.codes.extend_from_within(from..to);
            } else {
                let (layout, mut values) = match known {
                    Some(_) => lists.origin_values(origin_of(shared)),
                    None => (shared.layout, values),
                };
                for &cell in cells.in_layout(layout) {
                    column.items.extend(place.item_opener().map(|_| cell.item));
                    column.codes.push(coder.take(cell, &mut values));
                }
                known.into_iter().for_each(|known| *known = Some((start, column.codes.len())));
            }
            column.ends.push(column.codes.len() as u32);
        }
        Self { values: coder.interner.values, ..column }.simplified()
    }
}
