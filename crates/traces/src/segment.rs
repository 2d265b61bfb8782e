//! The files that hold spans. `docs/internals/format/traces.md` draws the layouts.
//!
//! In a segment, a dictionary holds whatever some services' spans have in common: resources, and for
//! each shape of span the values, children and siblings that it usually has. Blocks hold what that
//! leaves open, so a value that a shape always has costs nothing per span.

mod block;
mod contexts;
pub(crate) mod counts;
mod dictionary;
pub(crate) mod directory;
mod format1;
mod model;
mod postings;
pub(crate) mod row_block;
pub(crate) mod stored;
pub(crate) mod trace_table;
mod tree;
pub(crate) mod value_index;
pub(crate) mod writer;

/// The code of a value or shape that its context does not list, and that follows as a literal.
const LITERAL: i64 = 0;
/// The code of a value that equals its column's last literal.
const REPEAT: i64 = 1;
/// The code of the first entry of a context's list.
const FIRST_RANK: i64 = 2;

/// A context whose first entry is all that it has ever held, so that blocks store no codes for it.
const NEVER_VARIES: u32 = u32::MAX;

/// A shape's contexts: its first child, its next sibling, then one for each slot of its layout.
const CHILD_CONTEXT: u32 = 0;
const SIBLING_CONTEXT: u32 = 1;
const TREE_CONTEXTS: u32 = 2;

/// Origins are grouped: scopes in this group, and each service's resources in one of their own.
const SCOPE_GROUP: u32 = 0;

/// How the dictionary refers to a value: as the column's previous one, as the next that has not
/// been used yet, or by position.
const SAME_VALUE: i64 = 0;
const FRESH_VALUE: i64 = 1;
const FIRST_VALUE: i64 = 2;

const MAX_BLOCK_SPANS: usize = 1 << 16;
