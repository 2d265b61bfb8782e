//! Which variables of each template a reader's parsers can see, and which templates they cannot tell apart.

use hashbrown::HashMap;

use super::{
    FieldNames, Templates,
    positions::{LINE_END, Line},
    reach::{after_text, after_variable},
};

#[derive(Clone, Copy, Default)]
pub(super) struct Relevance {
    /// The first template that is read as this one is, given equal variables that matter.
    pub alike: u32,
    /// A bit for each piece whose variable matters. Past 64 pieces, all do.
    pub mask: u64,
    /// No parser reads the line's pieces from here on.
    unread_from: usize,
    /// The piece in which the labels beside the line begin, if `label_mask` is of the pieces from there on.
    labels_from: usize,
    label_mask: u64,
}

impl Relevance {
    #[inline]
    pub fn matters(&self, at: usize) -> bool {
        let has = |mask: u64, at: usize| at >= 64 || mask >> at & 1 == 1;
        match at.checked_sub(self.labels_from) {
            Some(at) => has(self.label_mask, at),
            None => at < self.unread_from && has(self.mask, at),
        }
    }
}

impl Templates {
    /// For each template. Nothing matters in one that is not used.
    pub(super) fn relevance(&self, names: &FieldNames, is_used: &[bool]) -> Vec<Relevance> {
        let mut all =
            vec![Relevance { labels_from: usize::MAX, ..Relevance::default() }; is_used.len()];
        let used = (0..is_used.len()).filter(|&template| is_used[template]);
        let mut line = Line::new(self);
        let text_of = |piece: u32| self.piece_texts.get(piece as usize);
        if names.parsers.reads_keys {
            let opened: Vec<_> =
                self.piece_texts.iter().map(|text| names.opened_by(text)).collect();
            for template in used {
                let pieces = self.pieces_of(template);
                let is_json = text_of(pieces[0]).trim_ascii_start().starts_with(b"{");
                let texts =
                    pieces.iter().map(|&piece| (piece, text_of(piece), opened[piece as usize]));
                let mask = line.read(template, &names.parsers.positional).mask
                    | self.after_keys(texts, is_json);
                all[template] = Relevance {
                    alike: template as u32,
                    mask,
                    unread_from: usize::MAX,
                    ..all[template]
                };
            }
            return all;
        }
        // Lines that differ only past what is read, as in their stack traces, are alike.
        let line_ends: Vec<_> =
            self.piece_texts.iter().map(|text| memchr::memchr(LINE_END, text)).collect();
        let mut firsts = HashMap::new();
        for template in used {
            let pieces = self.pieces_of(template);
            let read = line.read(template, &names.parsers.positional);
            let labels_from = pieces.iter().position(|&piece| line_ends[piece as usize].is_some());
            let labels = &pieces[labels_from.unwrap_or(pieces.len())..];
            let opening = labels.first().map(|&piece| {
                let text = &text_of(piece)[line_ends[piece as usize].unwrap_or(0)..];
                (text, self.kinds[self.piece_columns[piece as usize] as usize])
            });
            let key = (&pieces[..read.pieces], opening, labels.get(1..));
            let (alike, label_mask) = *firsts.entry(key).or_insert_with(|| {
                let texts = labels.iter().enumerate().map(|(at, &piece)| {
                    let text = opening.filter(|_| at == 0).map_or(text_of(piece), |(text, _)| text);
                    (piece, text, names.opened_by(text))
                });
                (template as u32, self.after_keys(texts, false))
            });
            let labels_from = labels_from.unwrap_or(usize::MAX);
            all[template] = Relevance {
                alike,
                mask: read.mask,
                unread_from: read.pieces,
                labels_from,
                label_mask,
            };
        }
        all
    }

    /// A bit for each of the first 64 pieces whose variable may be a wanted key's value. Each
    /// comes with its text, and the states that the keys in that open.
    fn after_keys<'a>(
        &self,
        pieces: impl Iterator<Item = (u32, &'a [u8], u8)>,
        is_json: bool,
    ) -> u64 {
        let mut states = 0;
        let mut mask = 0;
        for (at, (piece, text, opened)) in pieces.take(64).enumerate() {
            let kind = self.kinds[self.piece_columns[piece as usize] as usize];
            let matters;
            (matters, states) =
                after_variable(after_text(states, text) | opened, text, kind, is_json);
            mask |= u64::from(matters) << at;
        }
        mask
    }
}
