//! A block as readers hold it: ids, shapes and times decoded, and values decoded on demand.

use std::sync::Arc;

use bytes::Bytes;
use treering_columns::cursor::{damaged, put_bytes, take_bytes, take_count};
use treering_core::Result;
use treering_files::Weigh;

use super::{
    FIRST_RANK, LITERAL, REPEAT,
    dictionary::{ABSENT, Context, Dictionary, NO_SHORTCUT, Use},
    tree::Trees,
};
use crate::{
    column::{Column, MAX_ORIGIN_VALUES, NO_VALUE},
    rows::{Catalog, Rows, Shared},
    source::Frame,
    values::{Stream, Values, position},
};

const PREFETCH_ROWS: usize = 64;
const UNKNOWN: u32 = u32::MAX;

/// A decoded block. It does not hold its dictionary, which the cache weighs and drops separately.
pub(crate) struct Block {
    trees: Trees,
    first_span: u32,
    /// The codes and literals of the columns that have any, still encoded.
    columns: Bytes,
}

impl Block {
    pub fn decode(
        mut input: &[u8],
        dictionary: &Dictionary,
        format_1_seed: Option<u64>,
        first_span: u32,
    ) -> Result<Self> {
        let trees =
            Trees::decode(&mut take_bytes(&mut input)?, dictionary, format_1_seed, first_span)?;
        Ok(Self { trees, first_span, columns: Bytes::copy_from_slice(input) })
    }

    /// The values of a column that a block's values spell out. Nothing else is decoded.
    pub fn literals(input: &[u8], column: usize) -> Result<Values> {
        Ok(std::mem::take(Cursor::find(input, column)?.literals()?))
    }
}

impl Weigh for Block {
    fn weight_bytes(&self) -> usize {
        self.columns.len() + self.trees.frame.memory_bytes() + 8 * self.trees.shapes.len()
    }
}

/// Reads one column's values, slot after slot. It decodes nothing until it must.
#[derive(Default)]
struct Cursor<'a> {
    stored_codes: Option<&'a [u8]>,
    stored_literals: Option<&'a [u8]>,
    codes: Stream,
    literals: Values,
    /// Codes to pass over before the next.
    skipped: usize,
    literals_used: i64,
}

impl<'a> Cursor<'a> {
    /// The next column of a block, after its number.
    fn take(input: &mut &'a [u8]) -> Result<(usize, Self)> {
        let column = take_count(input, usize::MAX)?;
        let stored_codes = Some(take_bytes(input)?);
        let stored_literals = Some(take_bytes(input)?);
        Ok((column, Self { stored_codes, stored_literals, ..Self::default() }))
    }

    fn find(mut input: &'a [u8], wanted: usize) -> Result<Self> {
        while !input.is_empty() {
            if let (column, cursor) = Self::take(&mut input)?
                && column == wanted
            {
                return Ok(cursor);
            }
        }
        Ok(Self::default())
    }

    #[inline(always)]
    fn literals(&mut self) -> Result<&mut Values> {
        if let Some(mut stored) = self.stored_literals {
            self.literals = Values::decode(&mut stored)?;
            self.stored_literals = None;
        }
        Ok(&mut self.literals)
    }

    #[cold]
    fn catch_up(&mut self) -> Result<()> {
        if let Some(mut stored) = self.stored_codes.take() {
            self.codes = Stream::take(&mut stored)?;
        }
        let skipped = std::mem::take(&mut self.skipped);
        self.literals_used += self.codes.skip_counting(skipped, LITERAL)? as i64;
        Ok(())
    }

    /// A position in the column's `listed` values followed by its literals.
    #[inline(always)]
    fn next(
        &mut self,
        of: &Dictionary,
        context: Context,
        ordinal: u32,
        listed: usize,
    ) -> Result<u32> {
        if ordinal < context.varies_from {
            return of.entry(context, 0);
        }
        if self.skipped > 0 || self.stored_codes.is_some() {
            self.catch_up()?;
        }
        match self.codes.next()? {
            code @ (LITERAL | REPEAT) => {
                self.literals_used += i64::from(code == LITERAL);
                Ok(listed as u32 + position(self.literals_used - 1, self.literals()?.len())?)
            }
            code => of.entry(context, code.wrapping_sub(FIRST_RANK)),
        }
    }
}

/// The catalog ids of a dictionary's layouts and origins, filled in as they are needed.
struct Translation {
    layouts: Vec<u32>,
    origins: Vec<u32>,
    bytes: Vec<u8>,
}

impl Translation {
    fn new(dictionary: &Dictionary) -> Self {
        Self {
            layouts: vec![UNKNOWN; dictionary.layouts.len()],
            origins: vec![UNKNOWN; dictionary.origins.len()],
            bytes: Vec::new(),
        }
    }

    #[inline]
    fn layout(&mut self, dictionary: &Dictionary, layout: u32, catalog: &mut Catalog) -> u32 {
        if self.layouts[layout as usize] == UNKNOWN {
            self.bytes.clear();
            dictionary.put_layout(layout, &mut self.bytes);
            self.layouts[layout as usize] = catalog.add_layout(&self.bytes);
        }
        self.layouts[layout as usize]
    }

    #[inline]
    fn origin(&mut self, dictionary: &Dictionary, origin: u32, catalog: &mut Catalog) -> u32 {
        if self.origins[origin as usize] == UNKNOWN {
            let layout =
                self.layout(dictionary, dictionary.origins[origin as usize].layout, catalog);
            self.bytes.clear();
            dictionary.put_origin_values(origin, &mut self.bytes);
            self.origins[origin as usize] = catalog.add_origin_values(layout, &self.bytes);
        }
        self.origins[origin as usize]
    }
}

/// A block with its dictionary.
pub(crate) struct BlockSource {
    pub block: Arc<Block>,
    pub dictionary: Arc<Dictionary>,
    /// The columns that are not in the front. Empty unless they were fetched.
    pub values: Bytes,
}

impl BlockSource {
    pub fn frame(&self) -> &Frame {
        &self.block.trees.frame
    }

    /// Adds the spans at `rows`, which rise.
    pub fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        let Block { trees, first_span, columns } = &*self.block;
        let dictionary = &*self.dictionary;
        let mut cursors: Vec<_> = dictionary.columns.iter().map(|_| Cursor::default()).collect();
        for mut columns in [&columns[..], &self.values[..]] {
            while !columns.is_empty() {
                let (column, cursor) = Cursor::take(&mut columns)?;
                *cursors.get_mut(column).ok_or_else(|| damaged("a column"))? = cursor;
            }
        }
        let known = &mut Translation::new(dictionary);
        let mut buffer = Vec::with_capacity(rows.len() * 192);
        let mut unread = 0;
        for (trace, wanted) in trees.frame.with_traces(rows) {
            let offset = buffer.len();
            trees.frame.header(trace, wanted).put(&mut buffer);
            for row in unread..=wanted {
                if (row as usize).is_multiple_of(PREFETCH_ROWS) {
                    let ahead = trees.shapes[row as usize..].iter().take(PREFETCH_ROWS);
                    dictionary.prefetch(ahead.copied());
                }
                let shape = &dictionary.shapes[trees.shapes[row as usize] as usize];
                let contexts = &dictionary.contexts[shape.first_context as usize..];
                let slots = dictionary.layouts[shape.layout as usize].iter().zip(contexts);
                let ordinal = first_span.wrapping_add(row);
                if row < wanted {
                    for (&(column, _), context) in slots {
                        cursors[column as usize].skipped +=
                            usize::from(ordinal >= context.varies_from);
                    }
                    continue;
                }
                for (&(column, _), &context) in slots {
                    let cursor = &mut cursors[column as usize];
                    let listed = &dictionary.columns[column as usize].values;
                    let code = cursor.next(dictionary, context, ordinal, listed.len())?;
                    let value = match code.checked_sub(listed.len() as u32) {
                        Some(literal) => cursor.literals.bytes(literal),
                        None => listed.bytes(code),
                    };
                    put_bytes(&mut buffer, value);
                }
            }
            unread = wanted + 1;
            let shape = &dictionary.shapes[trees.shapes[wanted as usize] as usize];
            let shared = Shared {
                resource: known.origin(
                    dictionary,
                    trees.resources[wanted as usize],
                    &mut out.catalog,
                ),
                scope: known.origin(dictionary, shape.scope, &mut out.catalog),
                layout: known.layout(dictionary, shape.layout, &mut out.catalog),
            };
            out.push(trace.key, shared, &buffer, offset);
        }
        out.buffers.push(buffer.into());
        Ok(())
    }

    /// The column that has this number in the dictionary.
    pub fn column(&self, id: usize) -> Result<Column> {
        let Block { trees, first_span, columns } = &*self.block;
        let dictionary = &*self.dictionary;
        let field = &dictionary.fields[id];
        let column = &dictionary.columns[id];
        let mut by_layout: Vec<&[Use]> = vec![&[]; dictionary.layouts.len()];
        for uses in column.uses.chunk_by(|a, b| a.layout == b.layout) {
            by_layout[uses[0].layout as usize] = uses;
        }
        let mut cursor = match Cursor::find(columns, id)? {
            Cursor { stored_codes: None, .. } => Cursor::find(&self.values, id)?,
            in_front => in_front,
        };

        let count = trees.shapes.len();
        let mut ends = Vec::with_capacity(count);
        let mut codes = Vec::with_capacity(count);
        let mut items = Vec::new();
        let has_items = field.place.item_opener().is_some();
        let shortcuts = dictionary.shortcuts(id);
        let in_origin = field.place.in_origin();
        let scopes: Vec<_>;
        let owners = if field.place.in_resource() {
            &trees.resources
        } else if in_origin {
            scopes =
                trees.shapes.iter().map(|&shape| dictionary.shapes[shape as usize].scope).collect();
            &scopes
        } else {
            &trees.shapes
        };
        for (row, &owner) in (0..).zip(owners) {
            match shortcuts[owner as usize] {
                ABSENT => {}
                NO_SHORTCUT if in_origin => {
                    let origin = &dictionary.origins[owner as usize];
                    let values = &dictionary.origin_values[origin.first_value as usize..];
                    let uses = by_layout[origin.layout as usize].iter().take(MAX_ORIGIN_VALUES);
                    codes.extend(uses.map(|used| values[used.slot as usize]));
                }
                NO_SHORTCUT => {
                    let shape = &dictionary.shapes[owner as usize];
                    let ordinal = first_span.wrapping_add(row);
                    for used in by_layout[shape.layout as usize] {
                        let context = dictionary.slot_context(shape, used.slot);
                        codes.push(cursor.next(
                            dictionary,
                            context,
                            ordinal,
                            column.values.len(),
                        )?);
                        items.extend(has_items.then_some(used.item));
                    }
                }
                value => codes.push(value),
            }
            ends.push(codes.len() as u32);
        }
        // The listed values that the block uses follow its literals, so the column stands alone.
        let mut values = std::mem::take(cursor.literals()?);
        let listed = &column.values;
        let mut known = vec![NO_VALUE; listed.len()];
        for code in &mut codes {
            *code = match known.get_mut(*code as usize) {
                Some(known @ &mut NO_VALUE) => {
                    *known = values.push(listed.kind(*code), listed.bytes(*code));
                    *known
                }
                Some(known) => *known,
                None => *code - listed.len() as u32,
            };
        }
        Ok(Column { ends, codes, items, values }.simplified())
    }
}
