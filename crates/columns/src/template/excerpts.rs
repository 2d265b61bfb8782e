//! Finds the part of each template that lies near a needle, so that only that is put together.

use std::ops::Range;

use super::{Templates, variable::Kind};
use crate::Needle;

impl Templates {
    /// For each template, the elements that cover so many bytes before and after each place where the
    /// needle may be. A piece's text is one element, and its variable the next. `None` if that is unknown.
    pub(super) fn near(
        &self,
        needle: &Needle,
        [before, after]: [usize; 2],
    ) -> Option<Vec<Range<usize>>> {
        let word = needle.words.first().filter(|_| !needle.any_case)?;
        let offset = word.find(needle.finder.needle())?;
        let before = before + offset;
        let after = after + needle.finder.needle().len() - offset;
        if word.find(&self.words.bytes).is_some() {
            return None;
        }
        let places = self
            .piece_texts
            .iter()
            .map(|text| Some((word.find(text)?, memchr::memmem::rfind(text, word.needle())?)));
        let places = Vec::from_iter(places);
        let each = (0..self.of_rows().1).map(|template| {
            let pieces = self.pieces_of(template);
            let least_bytes = |element: usize| {
                let piece = pieces[element / 2] as usize;
                match self.kinds[self.piece_columns[piece] as usize] {
                    _ if element.is_multiple_of(2) => self.piece_texts.get(piece).len(),
                    kind => usize::from(!matches!(kind, Kind::Cut | Kind::End)),
                }
            };
            let mut found = pieces
                .iter()
                .enumerate()
                .filter_map(|(at, &piece)| Some((2 * at, places[piece as usize]?)));
            let Some(first) = found.next() else { return 0..0 };
            let last = found.next_back().unwrap_or(first);
            let mut start = first.0;
            let mut left = before.saturating_sub(first.1.0);
            while left > 0 && start > 0 {
                start -= 1;
                left = left.saturating_sub(least_bytes(start));
            }
            let mut end = last.0;
            let mut left = after + last.1.1;
            while left > 0 && end < 2 * pieces.len() {
                left = left.saturating_sub(least_bytes(end));
                end += 1;
            }
            start..end
        });
        Some(each.collect())
    }
}
