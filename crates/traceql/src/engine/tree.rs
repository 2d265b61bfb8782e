//! The parent links of a batch's traces, numbered so that ancestry is a comparison.
//!
//! Nothing here recurses or walks a path twice: a trace may be a chain of 200,000 spans, lack its
//! root, or hold a cycle.

use std::ops::Range;

use treering_traces::Spans;

use super::Row;
use crate::{
    syntax::Relation,
    value::{KIND_CLIENT, KIND_SERVER},
};

const NONE: Row = Row::MAX;

#[derive(Clone, Copy)]
struct Node {
    parent: Row,
    first_child: Row,
    next_sibling: Row,
    children: u32,
    /// The nested set numbers, which start from 1 in each trace. 0 until the span is reached.
    left: u32,
    right: u32,
    /// Whether a root is above it.
    rooted: bool,
    /// Passed in the search for a cycle.
    climbed: bool,
}

const LONE: Node = Node {
    parent: NONE,
    first_child: NONE,
    next_sibling: NONE,
    children: 0,
    left: 0,
    right: 0,
    rooted: false,
    climbed: false,
};

/// Spans of traces that were never added stand alone.
pub struct Forest {
    nodes: Vec<Node>,
    by_id: Vec<(u64, Row)>,
}

impl Forest {
    pub const BYTES_PER_SPAN: usize = size_of::<Node>();

    pub fn new(spans: &Spans) -> Self {
        Self { nodes: vec![LONE; spans.span_ids.len()], by_id: Vec::new() }
    }

    /// Links and numbers one trace, unless that is done.
    pub fn add(&mut self, spans: &Spans, rows: Range<usize>, kind: impl Fn(Row) -> i64) {
        if rows.is_empty() || self.nodes[rows.start].left != 0 {
            return;
        }
        let rows = rows.start as Row..rows.end as Row;
        self.link(spans, rows.clone(), kind);
        let mut next = 1;
        for rooted in [true, false] {
            for row in rows.clone() {
                let is_root = spans.parent_ids[row as usize] == 0;
                if self.node(row).parent == NONE && is_root == rooted {
                    self.number(row, rooted, &mut next);
                }
            }
        }
        // What is left hangs from a cycle, which is cut where a climb meets itself.
        for mut row in rows {
            if self.node(row).left == 0 {
                while !std::mem::replace(&mut self.nodes[row as usize].climbed, true) {
                    row = self.node(row).parent;
                }
                let parent = std::mem::replace(&mut self.nodes[row as usize].parent, NONE);
                self.nodes[parent as usize].children -= 1;
                self.number(row, false, &mut next);
            }
        }
    }

    fn link(&mut self, spans: &Spans, rows: Range<Row>, kind: impl Fn(Row) -> i64) {
        let Self { nodes, by_id } = self;
        by_id.clear();
        by_id.extend(rows.clone().map(|row| (spans.span_ids[row as usize], row)));
        by_id.sort_unstable();
        for row in rows.rev() {
            let parent_id = spans.parent_ids[row as usize];
            let first = by_id.partition_point(|&(id, _)| id < parent_id);
            let same_id = by_id[first..].iter().take(2).filter(|&&(id, _)| id == parent_id);
            let mut candidates = same_id.map(|&(_, row)| row).filter(|&other| other != row);
            let Some(mut parent) = candidates.next().filter(|_| parent_id != 0) else { continue };
            // Zipkin gives both halves of a call one id. The work hangs from the server's half.
            if let Some(twin) = candidates.next() {
                let wanted = if kind(row) == KIND_SERVER { KIND_CLIENT } else { KIND_SERVER };
                parent = if kind(parent) != wanted && kind(twin) == wanted { twin } else { parent };
            }
            let above = &mut nodes[parent as usize];
            above.children += 1;
            let next_sibling = std::mem::replace(&mut above.first_child, row);
            let node = &mut nodes[row as usize];
            node.parent = parent;
            node.next_sibling = next_sibling;
        }
    }

    /// Walks the tree under `top`, using up its child lists.
    fn number(&mut self, top: Row, rooted: bool, next: &mut u32) {
        let mut take = || std::mem::replace(next, *next + 1);
        let mut row = top;
        self.nodes[row as usize].left = take();
        while row != NONE {
            let child = self.node(row).first_child;
            if child == NONE {
                let node = &mut self.nodes[row as usize];
                node.right = take();
                node.rooted = rooted;
                row = node.parent;
                continue;
            }
            self.nodes[row as usize].first_child = self.node(child).next_sibling;
            if child != top {
                self.nodes[child as usize].left = take();
                row = child;
            }
        }
    }

    fn node(&self, row: Row) -> &Node {
        &self.nodes[row as usize]
    }

    pub fn parent(&self, row: Row) -> Option<Row> {
        Some(self.node(row).parent).filter(|&parent| parent != NONE)
    }

    pub fn child_count(&self, row: Row) -> i64 {
        self.node(row).children.into()
    }

    /// Left, right and the parent's left, as Tempo has them: -1 for a root's parent, and all 0
    /// for a span with no path to a root.
    pub fn nested_set(&self, row: Row) -> [i64; 3] {
        let node = self.node(row);
        if !node.rooted {
            return [0; 3];
        }
        let parent = self.parent(row).map_or(-1, |parent| self.node(parent).left.into());
        [node.left.into(), node.right.into(), parent]
    }

    /// The `candidates` that are, or with `wanted` false are not, the `relation` of one of
    /// `others`. Both lists rise and lie in one trace. The cost does not depend on its size.
    pub fn related(
        &self,
        spans: &Spans,
        candidates: &[Row],
        relation: Relation,
        others: &[Row],
        wanted: bool,
    ) -> Vec<Row> {
        let parent_id = |row: Row| spans.parent_ids[row as usize];
        let key = |row: Row| match relation {
            Relation::Child => (row.into(), 0),
            Relation::Parent => (self.node(row).parent.into(), 0),
            Relation::Sibling => (parent_id(row), row),
            Relation::Descendant | Relation::Ancestor => {
                (self.node(row).left.into(), self.node(row).right)
            }
        };
        let mut index: Vec<(u64, u32)> = others.iter().map(|&row| key(row)).collect();
        index.sort_unstable();
        if relation == Relation::Descendant {
            // With only the outermost intervals left, the nearest one before a span decides.
            index.dedup_by(|inner, outer| inner.1 < outer.1);
        }
        let from = |key: u64| index.partition_point(|entry| entry.0 < key);
        let holds = |key: u64| index.get(from(key)).is_some_and(|entry| entry.0 == key);
        let is_related = |row: Row| {
            let Node { parent, left, right, .. } = *self.node(row);
            match relation {
                Relation::Child => holds(parent.into()),
                Relation::Parent => holds(row.into()),
                Relation::Sibling => {
                    let id = parent_id(row);
                    id != 0 && index[from(id)..].iter().take(2).any(|e| e.0 == id && e.1 != row)
                }
                Relation::Descendant => {
                    index[..from(left.into())].last().is_some_and(|e| right < e.1)
                }
                Relation::Ancestor => {
                    index.get(from(u64::from(left) + 1)).is_some_and(|e| e.0 < right.into())
                }
            }
        };
        candidates.iter().copied().filter(|&row| is_related(row) == wanted).collect()
    }
}
