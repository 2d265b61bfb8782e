//! One tenant's spans as a flush reads them: each header is copied, and the values stay in the head.

use crate::rows::{Catalog, Span, touch_lines};

#[derive(Default)]
pub(crate) struct LentSpans<'a> {
    pub catalog: Catalog,
    pub spans: Vec<Span<'a>>,
}

impl<'a> LentSpans<'a> {
    /// Replaces `out` with the spans at `positions`, and draws their values into the processor's cache.
    pub fn gather(&self, positions: &[u32], out: &mut Vec<Span<'a>>) {
        out.clear();
        out.extend(positions.iter().map(|&position| self.spans[position as usize]));
        touch_lines(out.iter().map(|span| span.values));
    }
}
