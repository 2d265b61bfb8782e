//! Text as templates and typed variables.
//!
//! A row is a list of *pieces*: fixed text, then a variable. A *template* is a list of pieces.
//! Variables are grouped into columns by the word before them and not by template, so
//! `duration=` is one column however many kinds of line have it. Text with no variables ends up
//! as a dictionary of whole rows under zstd.

mod decode;
mod digits;
mod encode;
mod excerpts;
mod ids;
mod measures;
mod positions;
mod reach;
mod relevance;
mod render;
mod scan;
mod variable;

pub(crate) use decode::Templates;
pub(crate) use encode::Split;
pub use measures::Measures;
pub use positions::{Capture, Positional};
pub use reach::{FieldNames, Parsers};
pub(crate) use scan::is_always_one_piece;

/// The column of a row's last piece, which has no variable. A row also starts after it.
const END: u32 = 0;
