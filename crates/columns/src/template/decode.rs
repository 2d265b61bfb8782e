//! Reads a column's templates, and answers what it can of a search from them alone.

use std::ops::Range;

use memchr::memmem::Finder;
use treering_core::Result;

use super::{END, variable::Kind};
use crate::{
    Dictionary, MAX_BYTES, MAX_ROWS, Needle, Strings, Verdict,
    cursor::{damaged, take_count},
    decode_bytes, decode_integers,
    references::{Interner, References, decode_references},
    strings::decode_plain,
};

/// All of a column but the values of its variables.
pub(crate) struct Templates {
    pub(super) text_bytes: usize,
    pub(super) kinds: Vec<Kind>,
    pub(super) piece_texts: Strings,
    pub(super) piece_columns: Vec<u32>,
    pub(super) words: Strings,
    /// Every template's pieces, and where each template starts.
    pieces: Vec<u32>,
    starts: Vec<u32>,
    /// Each row's template.
    pub(super) rows: Vec<u32>,
    /// How many values each column has.
    pub(super) value_counts: Vec<usize>,
}

impl Templates {
    /// Also returns the variables, still encoded.
    pub fn decode(input: &mut &[u8], row_count: usize) -> Result<(Self, Vec<u8>)> {
        let text_bytes = take_count(input, MAX_BYTES)?;
        // Each variable takes a byte of the text, and each row has one piece without a variable.
        let most = text_bytes.saturating_add(row_count).min(MAX_ROWS);
        let column_count = take_count(input, most + 1)?;
        let piece_count = take_count(input, most)?;
        let template_count = take_count(input, row_count)?;
        let word_count = take_count(input, most)?;

        let kinds = decode_bytes(input)?;
        let kinds = kinds.as_chunks().0.iter().map(|&bytes| Kind::from_bytes(bytes));
        let kinds = kinds.collect::<Result<Vec<_>>>()?;
        let columns = decode_integers(input, piece_count)?;
        if kinds.len() != column_count
            || kinds.iter().rposition(|&kind| kind == Kind::End) != Some(END as usize)
            || columns.iter().any(|&column| column as usize >= column_count)
        {
            return Err(damaged("a template's columns"));
        }
        let mut templates = Self {
            text_bytes,
            kinds,
            piece_columns: columns.into_iter().map(|column| column as u32).collect(),
            piece_texts: decode_plain(input, piece_count)?,
            words: decode_plain(input, word_count)?,
            pieces: Vec::new(),
            starts: vec![0],
            rows: Vec::new(),
            value_counts: vec![0; column_count],
        };
        templates.link_pieces(&decode_bytes(input)?, template_count, most)?;
        templates.rows = decode_references(input, row_count, template_count)?;
        templates.count_values(most)?;
        Ok((templates, decode_bytes(input)?))
    }

    fn link_pieces(&mut self, mut input: &[u8], templates: usize, mut most: usize) -> Result<()> {
        let mut successors = Vec::with_capacity(self.kinds.len());
        for _ in &self.kinds {
            let count = take_count(&mut input, most)?;
            most -= count;
            successors.push(References::decode(&mut input, count)?);
        }
        let mut known = 0;
        let mut column = END;
        while self.starts.len() <= templates {
            let piece = successors[column as usize].next(known);
            let piece = piece.filter(|&piece| (piece as usize) < self.piece_columns.len());
            let piece = piece.ok_or_else(|| damaged("a template"))?;
            known += u32::from(piece == known);
            self.pieces.push(piece);
            column = self.piece_columns[piece as usize];
            if column == END {
                self.starts.push(self.pieces.len() as u32);
            }
        }
        Ok(())
    }

    fn count_values(&mut self, most: usize) -> Result<()> {
        let mut uses = vec![0; self.starts.len() - 1];
        self.rows.iter().for_each(|&template| uses[template as usize] += 1);
        for (template, uses) in uses.into_iter().enumerate() {
            for &piece in &self.pieces[self.span(template)] {
                self.value_counts[self.piece_columns[piece as usize] as usize] += uses;
            }
        }
        let total: usize = self.value_counts.iter().sum();
        if total <= most { Ok(()) } else { Err(damaged("a template's uses")) }
    }

    #[inline]
    fn span(&self, template: usize) -> Range<usize> {
        self.starts[template] as usize..self.starts[template + 1] as usize
    }

    #[inline]
    pub(super) fn pieces_of(&self, template: usize) -> &[u32] {
        &self.pieces[self.span(template)]
    }

    pub fn memory_bytes(&self) -> usize {
        let ids =
            self.piece_columns.len() + self.pieces.len() + self.starts.len() + self.rows.len();
        4 * ids
            + 12 * self.kinds.len()
            + self.piece_texts.memory_bytes()
            + self.words.memory_bytes()
    }

    pub fn of_rows(&self) -> (&[u32], usize) {
        (&self.rows, self.starts.len() - 1)
    }

    /// See [`crate::Text::fixed_field`].
    pub fn fixed_field(&self, opening: &[u8], closing: u8) -> Option<Dictionary> {
        let finder = Finder::new(opening);
        let mut values = Interner::default();
        values.refer(&[][..]);
        let texts = &self.piece_texts;
        let mut ids = vec![0; self.starts.len() - 1];
        let mut pieces = Vec::new();
        let mut piece = 0;
        for at in finder.find_iter(&texts.bytes) {
            pieces.resize(texts.len(), None);
            while texts.span(piece).end <= at {
                piece += 1;
            }
            let rest = texts.bytes.get(at + opening.len()..texts.span(piece).end)?;
            pieces[piece] = Some(values.refer(&rest[..memchr::memchr(closing, rest)?]).id);
        }
        for (template, id) in ids.iter_mut().enumerate().filter(|_| !pieces.is_empty()) {
            let mut template_pieces = self.pieces_of(template).iter().rev();
            *id = template_pieces.find_map(|&piece| pieces[piece as usize]).unwrap_or(0);
        }
        let mut field = Dictionary { ids, ..Dictionary::default() };
        values.values().iter().for_each(|value| field.values.push(value));
        Some(field)
    }

    /// Whether each row holds the needle. No row is put together.
    pub fn search(&self, variables: &[u8], needle: &Needle, times: &[i64]) -> Result<Vec<Verdict>> {
        let [words, texts] =
            [&self.words, &self.piece_texts].map(|strings| needle.folded(&strings.bytes));
        let in_words = |finder: &Finder<'_>| finder.find(&words).is_some();
        let holders = match &needle.run {
            Some(run) => {
                match self.rows_holding(variables, (run, needle.any_case), &words, times)? {
                    None => return Ok(vec![Verdict::No; self.rows.len()]),
                    holders => holders,
                }
            }
            None => None,
        };

        // For each piece: which of the needle's words it may supply, and what it says of the whole.
        let all_words = (1u32 << needle.words.len()) - 1;
        let mask = |found: &dyn Fn(&Finder<'_>) -> bool| -> u32 {
            needle.words.iter().enumerate().map(|(bit, word)| u32::from(found(word)) << bit).sum()
        };
        let from_words = mask(&in_words);
        let pieces = self.piece_columns.iter().enumerate().map(|(piece, &column)| {
            let text = &texts[self.piece_texts.span(piece)];
            let in_text = mask(&|word| word.find(text).is_some());
            let (scope, stops) = needle.scope(text);
            let is_word = self.kinds[column as usize] == Kind::Word;
            let holds = in_text == all_words && needle.finder.find(scope).is_some();
            (if is_word { in_text | from_words } else { in_text }, holds, stops)
        });
        let pieces: Vec<_> = pieces.collect();

        let verdicts = (0..self.starts.len() - 1).map(|template| {
            let mut words = 0;
            for &piece in self.pieces_of(template) {
                let (supplies, holds, stops) = pieces[piece as usize];
                words |= supplies;
                if holds {
                    return Verdict::Yes;
                } else if stops {
                    break;
                }
            }
            if words == all_words { Verdict::Maybe } else { Verdict::No }
        });
        let verdicts: Vec<_> = verdicts.collect();
        let mut rows: Vec<_> = self.rows.iter().map(|&t| verdicts[t as usize]).collect();
        rows.iter_mut()
            .zip(holders.into_iter().flatten())
            .for_each(|(row, holder)| *row = holder.min(*row));
        Ok(rows)
    }
}
