//! A block as readers hold it: ids, shapes and times decoded, and values decoded on demand.

use std::sync::Arc;

use bytes::Bytes;
use treering_columns::cursor::{damaged, put_bytes, take_bytes, take_count};
use treering_core::{Result, Weigh};

use super::{
    FIRST_RANK, LITERAL, REPEAT,
    dictionary::{ABSENT, Context, Dictionary, NO_SHORTCUT, Use},
    tree::Trees,
};
use crate::{
    Field,
    record::RecordBuilder,
    rows::{Catalog, Rows, Shared},
    source::{Cells, Frame, Source},
    values::{Stream, Values, position},
};

const PREFETCH_ROWS: usize = 64;
const UNKNOWN: u32 = u32::MAX;

/// It does not hold its dictionary, which the cache weighs and drops separately.
pub(crate) struct Block {
    trees: Trees,
    first_span: u32,
    /// The codes and literals of the columns that have any, in column order.
    columns: Vec<(u32, Bytes)>,
}

impl Block {
    pub fn decode(
        mut input: &[u8],
        dictionary: &Dictionary,
        tenant_seed: u64,
        first_span: u32,
    ) -> Result<Self> {
        let trees = Trees::decode(&mut input, dictionary, tenant_seed, first_span)?;
        let rest = Bytes::copy_from_slice(input);
        let (mut input, mut columns) = (&rest[..], Vec::new());
        while !input.is_empty() {
            let column = take_count(&mut input, dictionary.columns.len().saturating_sub(1))?;
            columns.push((column as u32, rest.slice_ref(take_bytes(&mut input)?)));
        }
        Ok(Self { trees, first_span, columns })
    }
}

impl Weigh for Block {
    fn weight_bytes(&self) -> usize {
        let frame = &self.trees.frame;
        let columns = self.columns.iter().map(|(_, bytes)| 40 + bytes.len()).sum::<usize>();
        columns + frame.ids.len() + 28 * frame.len() + size_of_val(&frame.traces[..])
    }
}

/// Reads one column's values, slot after slot.
#[derive(Default)]
struct Cursor {
    codes: Stream,
    literals: Values,
    literals_used: i64,
}

impl Cursor {
    fn open(mut input: &[u8]) -> Result<Self> {
        let codes = Stream::take(&mut input)?;
        Ok(Self { codes, literals: Values::decode(&mut input)?, literals_used: 0 })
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
        match if ordinal >= context.varies_from { self.codes.next()? } else { FIRST_RANK } {
            code @ (LITERAL | REPEAT) => {
                self.literals_used += i64::from(code == LITERAL);
                Ok(listed as u32 + position(self.literals_used - 1, self.literals.len())?)
            }
            code => of.entry(context, code.wrapping_sub(FIRST_RANK)),
        }
    }
}

/// The catalog ids of a dictionary's layouts and origins, filled in as they are needed.
pub(crate) struct Translation {
    layouts: Vec<u32>,
    origins: Vec<u32>,
    record: RecordBuilder,
    bytes: Vec<u8>,
}

impl Translation {
    pub fn new(dictionary: &Dictionary) -> Self {
        Self {
            layouts: vec![UNKNOWN; dictionary.layouts.len()],
            origins: vec![UNKNOWN; dictionary.origins.len()],
            record: RecordBuilder::default(),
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
            self.record.clear();
            self.bytes.clear();
            dictionary.build_origin(origin, &mut self.record);
            self.record.record().put_as_origin(&mut self.bytes);
            self.origins[origin as usize] = catalog.add_origin(&self.bytes);
        }
        self.origins[origin as usize]
    }
}

/// A block with its dictionary.
pub(crate) struct BlockSource {
    pub block: Arc<Block>,
    pub dictionary: Arc<Dictionary>,
}

impl BlockSource {
    /// [`Source::expand`], for a caller that expands many blocks into one catalog.
    pub fn expand_with(&self, rows: &[u32], known: &mut Translation, out: &mut Rows) -> Result<()> {
        let (Block { trees, first_span, columns }, dictionary) = (&*self.block, &*self.dictionary);
        let mut cursors: Vec<_> = dictionary.columns.iter().map(|_| Cursor::default()).collect();
        for (column, bytes) in columns {
            *cursors.get_mut(*column as usize).ok_or_else(|| damaged("a column"))? =
                Cursor::open(bytes)?;
        }
        let (mut buffer, mut unread) = (Vec::with_capacity(rows.len() * 192), 0);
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
                let ordinal = first_span.wrapping_add(row);
                for (&(column, _), &context) in
                    dictionary.layouts[shape.layout as usize].iter().zip(contexts)
                {
                    let (cursor, listed) = (
                        &mut cursors[column as usize],
                        &dictionary.columns[column as usize].values,
                    );
                    let code = cursor.next(dictionary, context, ordinal, listed.len())?;
                    if row == wanted {
                        put_bytes(
                            &mut buffer,
                            match code.checked_sub(listed.len() as u32) {
                                Some(literal) => cursor.literals.bytes(literal),
                                None => listed.bytes(code),
                            },
                        );
                    }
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
}

impl Source for BlockSource {
    fn frame(&self) -> &Frame {
        &self.block.trees.frame
    }

    fn cells(&self, field: &Field) -> Result<Cells<'_>> {
        let (Block { trees, first_span, columns }, dictionary) = (&*self.block, &*self.dictionary);
        let Some(id) = dictionary.column_of(field) else { return Ok(Cells::default()) };
        let column = &dictionary.columns[id];
        let mut by_layout: Vec<&[Use]> = vec![&[]; dictionary.layouts.len()];
        for uses in column.uses.chunk_by(|a, b| a.layout == b.layout) {
            by_layout[uses[0].layout as usize] = uses;
        }
        let stored = columns.iter().find(|&&(column, _)| column as usize == id);
        let mut cursor = stored.map_or(Ok(Cursor::default()), |(_, bytes)| Cursor::open(bytes))?;

        let count = trees.shapes.len();
        let (mut ends, mut codes) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let (mut items, has_items) = (Vec::new(), field.place.item_opener().is_some());
        let (shortcuts, in_origin) = (dictionary.shortcuts(id), field.place.in_origin());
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
                    let uses = by_layout[origin.layout as usize].iter();
                    codes.extend(uses.map(|used| values[used.slot as usize]));
                }
                NO_SHORTCUT => {
                    let (shape, ordinal) =
                        (&dictionary.shapes[owner as usize], first_span.wrapping_add(row));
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
        Ok(Cells { ends, codes, items, shared: Some(&column.values), own: cursor.literals })
    }

    fn expand(&self, rows: &[u32], out: &mut Rows) -> Result<()> {
        self.expand_with(rows, &mut Translation::new(&self.dictionary), out)
    }
}
