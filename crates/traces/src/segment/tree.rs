//! Stores each trace as a tree, walked depth first, so that no span stores its trace id or its
//! parent's id, its shape follows from its parent's or sibling's, and its times are small offsets.

use foldhash::HashMap;
use treering_columns::{
    Encoder,
    cursor::{damaged, put_varint, take_varint},
    decode_bytes,
};
use treering_core::{Key, Result};

use super::{
    CHILD_CONTEXT, FIRST_RANK, LITERAL, MAX_BLOCK_SPANS, SIBLING_CONTEXT,
    dictionary::Dictionary,
    model::{Model, Placed},
    trace_table::take_trace_ids,
};
use crate::{
    rows::{Catalog, Span},
    source::{Frame, NO_PARENT, RANKED, Trace},
    values::{Stream, position, put_integers, take_integers},
};

const NONE: u32 = u32::MAX;
/// Up to this many spans, comparing ids beats hashing them.
const SMALL_TRACE_SPANS: usize = 48;

/// What a span with no parent in its block has instead.
const ROOT: i64 = 0;
const NEW_PARENT: i64 = 1;
const LAST_PARENT: i64 = 2;
/// A span whose parent is in another block has this plus the parent's rank.
const RANKED_PARENT: i64 = 3;

/// The offsets that a shape has.
#[derive(Clone, Copy)]
pub(crate) enum Quantity {
    /// From the parent's start, or from the previous sibling's end (its start, if they overlap).
    Start,
    Duration,
    /// From the last end among the children to the span's own.
    Tail,
}

impl Quantity {
    pub const COUNT: usize = 3;
}

/// Offsets go to one of these columns, by the size and precision of their shape's first one.
pub(super) const TIME_CLASSES: usize = 64;
pub(super) const NO_CLASS: u8 = 0;

fn time_class(offset: i64) -> u8 {
    let size = (64 - offset.unsigned_abs().leading_zeros()).clamp(11, 36) as u8 - 10;
    if offset % 1000 == 0 { 32 + size } else { size }
}

/// A block's columns, apart from ids and values.
#[derive(Default)]
struct Columns<T> {
    /// For each trace, how many spans have no parent here.
    top_counts: T,
    top_kinds: T,
    top_shapes: T,
    first_starts: T,
    /// From the start of the trace's previous top.
    top_starts: T,
    relative_codes: [T; 2],
    relative_literals: T,
    /// After a span of the same service: 0 for the same resource, or else its rank plus 1.
    resource_changes: T,
    resource_ranks: T,
    times: Vec<T>,
}

impl<T> Columns<T> {
    fn fixed(&mut self) -> [&mut T; 10] {
        let [children, siblings] = &mut self.relative_codes;
        [
            &mut self.top_counts,
            &mut self.top_kinds,
            &mut self.top_shapes,
            &mut self.first_starts,
            &mut self.top_starts,
            children,
            siblings,
            &mut self.relative_literals,
            &mut self.resource_changes,
            &mut self.resource_ranks,
        ]
    }
}

#[derive(Clone, Copy)]
struct Node {
    shape: u32,
    resource: Placed,
    parent: u32,
    first_child: u32,
    next_sibling: u32,
    last_child_end: i64,
    /// The span whose walk to the top came here first.
    visitor: u32,
}

#[derive(Default)]
pub(super) struct TreeWriter {
    trace_numbers: Vec<i64>,
    span_ids: Vec<u8>,
    parent_ids: Vec<u8>,
    columns: Columns<Vec<i64>>,
    nodes: Vec<Node>,
    /// Spans to visit, each with the time from which its start is measured.
    stack: Vec<(u32, i64)>,
}

impl TreeWriter {
    /// Adds spans of one trace, given in order of start, with its number and all its span ids.
    /// `ordinal` counts the dictionary's spans.
    pub fn push(
        &mut self,
        model: &mut Model,
        catalog: &Catalog,
        (trace, all_ids): (u32, &[u64]),
        spans: &[Span],
        mut ordinal: u32,
    ) {
        self.link(model, catalog, spans, ordinal);
        let Self { trace_numbers, span_ids, parent_ids, columns, nodes, stack } = self;
        columns.times.resize_with(TIME_CLASSES, Vec::new);
        trace_numbers.push(trace.into());
        let mut top_count = 0;
        let mut previous_top = NONE;
        for top in (0..spans.len() as u32).filter(|&span| nodes[span as usize].parent == NONE) {
            let header = &spans[top as usize].header;
            let parent_id = header.parent_id.to_be_bytes();
            columns.top_kinds.push(match header.parent_id {
                0 => ROOT,
                id if let Ok(rank) = all_ids.binary_search(&id) => RANKED_PARENT + rank as i64,
                _ if parent_ids.ends_with(&parent_id) => LAST_PARENT,
                _ => (parent_ids.extend_from_slice(&parent_id), NEW_PARENT).1,
            });
            columns.top_shapes.push(nodes[top as usize].shape.into());
            match spans.get(previous_top as usize) {
                Some(other) => {
                    columns.top_starts.push(header.start.0.wrapping_sub(other.header.start.0))
                }
                None => columns.first_starts.push(header.start.0),
            }

            stack.push((top, 0));
            while let Some((span, base)) = stack.pop() {
                let node = nodes[span as usize];
                let Span { header, values, .. } = &spans[span as usize];
                span_ids.extend_from_slice(&header.span_id.to_be_bytes());
                match nodes.get(if span == top { previous_top } else { node.parent } as usize) {
                    Some(near) if near.resource == node.resource => {
                        columns.resource_changes.push(0)
                    }
                    Some(near) if near.resource.group == node.resource.group => {
                        columns.resource_changes.push(1 + i64::from(node.resource.rank));
                    }
                    _ => columns.resource_ranks.push(node.resource.rank.into()),
                }

                let first_context = model.shapes[node.shape as usize].first_context;
                let mut relate = |context: u32, relative: u32, from_end: bool| {
                    let symbol = nodes.get(relative as usize).map_or(0, |other| {
                        stack.push((relative, if from_end { header.end } else { header.start.0 }));
                        1 + 2 * other.shape + u32::from(from_end)
                    });
                    if let Some(code) = model.relative(first_context + context, ordinal, symbol) {
                        columns.relative_codes[context as usize].push(code);
                        columns
                            .relative_literals
                            .extend((code == LITERAL).then_some(i64::from(symbol)));
                    }
                };
                if span != top {
                    let next = spans.get(node.next_sibling as usize);
                    let follows = next.is_some_and(|next| next.header.start.0 >= header.end);
                    relate(SIBLING_CONTEXT, node.next_sibling, follows);
                }
                relate(CHILD_CONTEXT, node.first_child, false);

                let classes = &mut model.shapes[node.shape as usize].time_classes;
                let mut put_time = |quantity: Quantity, time: i64, from: i64| {
                    let class = &mut classes[quantity as usize];
                    let offset = time.wrapping_sub(from);
                    if *class == NO_CLASS {
                        *class = time_class(offset);
                    }
                    columns.times[usize::from(*class)].push(offset);
                };
                if span != top {
                    put_time(Quantity::Start, header.start.0, base);
                }
                match node.first_child {
                    NONE => put_time(Quantity::Duration, header.end, header.start.0),
                    _ => put_time(Quantity::Tail, header.end, node.last_child_end),
                }
                model.put_values(node.shape, ordinal, values);
                ordinal += 1;
            }
            top_count += 1;
            previous_top = top;
        }
        columns.top_counts.push(top_count);
    }

    /// Finds each span's relatives. A span that would close a cycle is left without a parent.
    fn link(&mut self, model: &mut Model, catalog: &Catalog, spans: &[Span], ordinal: u32) {
        let nodes = &mut self.nodes;
        let by_id: Option<HashMap<_, _>> = (spans.len() > SMALL_TRACE_SPANS)
            .then(|| spans.iter().map(|span| span.header.span_id).zip(0..).collect());
        nodes.clear();
        for span in spans {
            let (shape, resource) = model.place(catalog, span, ordinal);
            let parent = match (span.header.parent_id, &by_id) {
                (0, _) => None,
                (id, Some(by_id)) => by_id.get(&id).copied(),
                (id, None) => spans.iter().position(|other| other.header.span_id == id),
            };
            let parent = parent.map_or(NONE, |parent| parent as u32);
            let [first_child, next_sibling, visitor] = [NONE; 3];
            let last_child_end = i64::MIN;
            nodes.push(Node {
                shape,
                resource,
                parent,
                first_child,
                next_sibling,
                last_child_end,
                visitor,
            });
        }
        model.prefetch(nodes.iter().map(|node| node.shape));
        for span in 0..spans.len() as u32 {
            let mut at = span;
            while let Some(node) = nodes.get_mut(at as usize).filter(|node| node.visitor == NONE) {
                node.visitor = span;
                at = node.parent;
            }
            if let Some(node) = nodes.get_mut(at as usize).filter(|node| node.visitor == span) {
                node.parent = NONE;
            }
        }
        for (index, span) in spans.iter().enumerate().rev() {
            let parent = nodes[index].parent as usize;
            if let Some(parent) = nodes.get_mut(parent) {
                parent.last_child_end = parent.last_child_end.max(span.header.end);
                nodes[index].next_sibling =
                    std::mem::replace(&mut parent.first_child, index as u32);
            }
        }
    }

    /// Appends what was pushed, and starts over.
    pub fn encode(&mut self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        self.span_ids.append(&mut self.parent_ids);
        put_integers(encoder, &std::mem::take(&mut self.trace_numbers), out);
        encoder.bytes(&self.span_ids, out);
        self.span_ids.clear();
        for column in self.columns.fixed() {
            put_integers(encoder, column, out);
            column.clear();
        }
        let times = self.columns.times.iter().enumerate();
        put_varint(out, times.map(|(class, times)| u64::from(!times.is_empty()) << class).sum());
        for column in self.columns.times.iter_mut().filter(|column| !column.is_empty()) {
            put_integers(encoder, column, out);
            column.clear();
        }
    }
}

/// A block's spans, but for their values.
#[derive(Default)]
pub(super) struct Trees {
    pub frame: Frame,
    pub shapes: Vec<u32>,
    pub resources: Vec<u32>,
}

/// A span whose symbol has been read.
struct Pending {
    symbol: u32,
    parent: u32,
    /// The parent or previous sibling, from whose start or end its own start is measured.
    base: u32,
}

struct TreeReader<'a> {
    dictionary: &'a Dictionary,
    columns: Columns<Stream>,
    first_span: u32,
    trees: Trees,
    pending: Vec<Pending>,
    /// The spans whose children have not all been read, each with its tail.
    open: Vec<(u32, i64)>,
}

impl Trees {
    /// Format 1 spells out trace ids, whose keys need the tenant's seed. Otherwise each trace has
    /// its number in place of a key.
    pub fn decode(
        input: &mut &[u8],
        dictionary: &Dictionary,
        format_1_seed: Option<u64>,
        first_span: u32,
    ) -> Result<Self> {
        let traces = match format_1_seed {
            Some(seed) => take_trace_ids(input, seed)?,
            None => take_integers(input)?.into_iter().map(|n| ([0; 16], Key(n as u64))).collect(),
        };
        let ids = decode_bytes(input)?;
        let mut columns = Columns::<Stream>::default();
        for column in columns.fixed() {
            *column = Stream::take(input)?;
        }
        let present = take_varint(input)?;
        for class in 0..TIME_CLASSES {
            let is_present = present >> class & 1 == 1;
            columns.times.push(if is_present { Stream::take(input)? } else { Stream::default() });
        }
        let span_count = columns.resource_changes.len() + columns.resource_ranks.len();
        if span_count > MAX_BLOCK_SPANS.min(ids.len() / 8) {
            return Err(damaged("a block's span count"));
        }

        let mut trees = Self::default();
        let Frame { parents, starts, ends, .. } = &mut trees.frame;
        for column in [parents, &mut trees.shapes, &mut trees.resources] {
            column.reserve(span_count);
        }
        starts.reserve(span_count);
        ends.reserve(span_count);
        let (pending, open) = Default::default();
        let mut reader = TreeReader { dictionary, columns, first_span, trees, pending, open };
        let mut next_parent = span_count as u32;
        for (id, key) in traces {
            let first_row = reader.trees.frame.len() as u32;
            let mut previous_top = NONE;
            for _ in 0..reader.columns.top_counts.next()? {
                let parent = match reader.columns.top_kinds.next()? {
                    ROOT => NO_PARENT,
                    kind @ RANKED_PARENT.. => {
                        RANKED + position(kind - RANKED_PARENT, (NO_PARENT - RANKED) as usize)?
                    }
                    kind => {
                        next_parent += u32::from(kind == NEW_PARENT);
                        next_parent.wrapping_sub(1)
                    }
                };
                previous_top = reader.tree(parent, previous_top)?;
            }
            let rows = first_row..reader.trees.frame.len() as u32;
            reader.trees.frame.traces.push(Trace { id, key, rows });
        }
        let mut trees = reader.trees;
        if trees.frame.len() != span_count || trees.frame.traces.iter().any(|t| t.rows.is_empty()) {
            return Err(damaged("a block's traces"));
        }
        trees.frame.ids = ids.into();
        trees.frame.find_time();
        Ok(trees)
    }
}

impl TreeReader<'_> {
    /// Reads a top and its descendants, and returns the top's row.
    fn tree(&mut self, parent: u32, previous_top: u32) -> Result<u32> {
        let top = self.trees.frame.len() as u32;
        let start = match self.trees.frame.starts.get(previous_top as usize) {
            Some(previous) => previous.wrapping_add(self.columns.top_starts.next()?),
            None => self.columns.first_starts.next()?,
        };
        let shape = self.columns.top_shapes.below(self.dictionary.shapes.len())?;
        self.span(shape, parent, previous_top, None, start)?;
        while let Some(Pending { symbol, parent, base }) = self.pending.pop() {
            self.close_until(parent);
            let Frame { starts, ends, .. } = &self.trees.frame;
            let base = if symbol & 1 == 1 { starts[base as usize] } else { ends[base as usize] };
            let shape = position(i64::from(symbol - 1) / 2, self.dictionary.shapes.len())?;
            self.span(shape, parent, parent, Some(Quantity::Start), base)?;
        }
        self.close_until(NONE);
        Ok(top)
    }

    /// `offset` is absent for a top, whose start is `base` itself.
    #[inline(always)]
    fn span(
        &mut self,
        id: u32,
        parent: u32,
        near: u32,
        offset: Option<Quantity>,
        base: i64,
    ) -> Result<()> {
        let Self { dictionary, columns, trees: Trees { frame, shapes, resources }, .. } = self;
        let row = frame.len() as u32;
        let shape = &dictionary.shapes[id as usize];
        let group = &shape.resources;
        resources.push(match resources.get(near as usize).filter(|near| group.contains(near)) {
            Some(&near) => match columns.resource_changes.below(group.len() + 1)? {
                0 => near,
                change => group.start + change - 1,
            },
            None => group.start + columns.resource_ranks.below(group.len())?,
        });

        let ordinal = self.first_span.wrapping_add(row);
        let mut relate = |which: u32, parent: u32| {
            let context = shape.relatives[which as usize];
            let code = match ordinal >= context.varies_from {
                true => columns.relative_codes[which as usize].next()?,
                false => FIRST_RANK,
            };
            let symbol = match code {
                LITERAL => columns.relative_literals.next()? as u32,
                code => dictionary.entry(context, code.wrapping_sub(FIRST_RANK))?,
            };
            self.pending.extend((symbol != 0).then_some(Pending { symbol, parent, base: row }));
            Result::<_>::Ok(symbol != 0)
        };
        if offset.is_some() {
            relate(SIBLING_CONTEXT, parent)?;
        }
        let has_children = relate(CHILD_CONTEXT, row)?;

        let mut time =
            |of: Quantity| columns.times[usize::from(shape.time_classes[of as usize])].next();
        let start = base.wrapping_add(offset.map_or(Ok(0), &mut time)?);
        shapes.push(id);
        frame.parents.push(parent);
        frame.starts.push(start);
        if has_children {
            frame.ends.push(i64::MIN);
            self.open.push((row, time(Quantity::Tail)?));
        } else {
            let end = start.wrapping_add(time(Quantity::Duration)?);
            frame.ends.push(end);
            self.child_ended(end);
        }
        Ok(())
    }

    /// Until it is closed, an open span's end is the last among its children.
    #[inline(always)]
    fn child_ended(&mut self, end: i64) {
        if let Some(&(parent, _)) = self.open.last() {
            let last = &mut self.trees.frame.ends[parent as usize];
            *last = end.max(*last);
        }
    }

    #[inline(always)]
    fn close_until(&mut self, ancestor: u32) {
        while let Some((row, tail)) = self.open.pop_if(|(row, _)| *row != ancestor) {
            let end = self.trees.frame.ends[row as usize].wrapping_add(tail);
            self.trees.frame.ends[row as usize] = end;
            self.child_ended(end);
        }
    }
}
