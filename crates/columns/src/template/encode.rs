//! Splits rows into templates and columns of variables, and writes them.

use std::hash::{BuildHasher, Hash, Hasher};

use hashbrown::{DefaultHashBuilder, HashTable};

use super::{
    END,
    ids::{push_binary, put_ids},
    scan::{cuts, next_variable},
    variable::{Kind, MAX_CLOCK_SCALE, POWERS},
};
use crate::{
    Encoder,
    classes::Classes,
    compress::{USUAL_LEVEL, put_raw},
    cursor::{put_bytes, put_varint},
    integers::estimate_bits,
    references::{Interner, Reference},
};

/// Past this many, further variables share one column for each kind.
const MAX_COLUMNS: usize = 400;
/// In a longer list of bare numbers, the rest share a column.
const MAX_CHAIN: u8 = 12;
/// Fields with words for values multiply into ever new pieces. Once the pieces have this much
/// text, new ones are cut into fields.
const UNCUT_BYTES: usize = 16 << 10;
/// Fixed text is worth a slower zstd level while it is this small, for each row.
const THOROUGH_BYTES_PER_ROW: usize = 12;
const THOROUGH_LEVEL: i32 = 7;
/// Columns this small on average are mostly headers and varints, which zstd shrinks further.
const SMALL_COLUMN_BYTES: usize = 512;
const DAY_NANOS: u64 = 86_400_000_000_000;

/// Fixed text, and the kind of variable after it.
#[derive(Clone, Copy)]
struct Piece<'a> {
    text: &'a [u8],
    kind: Kind,
    /// For text with no word in it, the column of the variable before, which then names this one.
    after: Option<u32>,
    column: u32,
    /// The piece that came after it last time, and so most likely comes next.
    follower: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ColumnName<'a> {
    word: &'a [u8],
    after: Option<u32>,
    kind: Kind,
}

#[derive(Default)]
struct Column<'a> {
    /// How many columns without a word lead up to this one.
    chain: u8,
    numbers: Vec<i64>,
    /// How many of the nanosecond's digits to drop, if the numbers look like the rows' times.
    time_digits: Option<usize>,
    /// The numbers, less what the rows' times predict.
    residuals: Vec<i64>,
    references: Vec<Reference>,
    /// The words that first appeared here, or else the ids, as binary.
    fresh: Vec<&'a [u8]>,
    fresh_ids: Vec<u8>,
    /// In the templates, the pieces that follow this column's variable.
    successors: Vec<Reference>,
}

/// Rows taken apart.
pub(crate) struct Split<'a> {
    hasher: DefaultHashBuilder,
    text_bytes: usize,
    piece_bytes: usize,
    last_piece: u32,
    piece_ids: HashTable<u32>,
    pieces: Vec<Piece<'a>>,
    names: Interner<ColumnName<'a>>,
    columns: Vec<Column<'a>>,
    pool: Interner<&'a [u8]>,
    /// Each template's id, and its place in `template_pieces`.
    templates: HashTable<(u32, usize, usize)>,
    template_pieces: Vec<u32>,
    rows: Vec<Reference>,
}

impl<'a> Split<'a> {
    /// `times` has each row's time in nanoseconds, or is empty. `visit` is shown each row while it is at hand.
    pub fn new(
        rows: &[&'a [u8]],
        times: &[i64],
        mut visit: impl FnMut(&'a [u8], &Classes),
    ) -> Self {
        let mut split = Self {
            hasher: DefaultHashBuilder::default(),
            text_bytes: rows.iter().map(|row| row.len()).sum(),
            piece_bytes: 0,
            last_piece: 0,
            piece_ids: HashTable::new(),
            pieces: Vec::new(),
            names: Interner::default(),
            columns: vec![Column::default()],
            pool: Interner::with_capacity(3 * rows.len() / 2),
            templates: HashTable::new(),
            template_pieces: Vec::new(),
            rows: Vec::with_capacity(rows.len()),
        };
        split.names.refer(ColumnName { word: &[], after: None, kind: Kind::End });
        let mut classes = Classes::default();
        for (index, row) in rows.iter().enumerate() {
            classes.read(row);
            visit(row, &classes);
            split.add_row(row, &classes, times.get(index).copied());
        }
        split
    }

    /// Every run of letters that is not part of a hex id lies within one of these.
    pub fn vocabulary(&self) -> impl Iterator<Item = &'a [u8]> {
        self.pieces.iter().map(|piece| piece.text).chain(self.words())
    }

    fn words(&self) -> impl Iterator<Item = &'a [u8]> {
        let columns = self.names.values().iter().zip(&self.columns);
        columns.filter(|(name, _)| name.kind == Kind::Word).flat_map(|(_, c)| &c.fresh).copied()
    }

    fn add_row(&mut self, row: &'a [u8], classes: &Classes, time: Option<i64>) {
        let first = self.template_pieces.len();
        let known_pieces = self.pieces.len() as u32;
        let mut at = 0;
        let mut previous = END;
        while let Some(variable) = next_variable(row, classes, at) {
            previous = self.add_text(&row[at..variable.start], variable.kind, previous);
            let column = &mut self.columns[previous as usize];
            if variable.kind.is_pooled() {
                let text = &row[variable.start..variable.end];
                let reference = self.pool.refer(text);
                column.references.push(reference);
                match variable.kind {
                    _ if !reference.is_new() => {}
                    Kind::Word => column.fresh.push(text),
                    _ => push_binary(text, &mut column.fresh_ids),
                }
            } else {
                column.add_number(variable.kind, variable.value as i64, time);
            }
            at = variable.end;
        }
        self.add_text(&row[at..], Kind::End, previous);
        self.add_template(first, known_pieces);
    }

    /// Adds the text before a variable to the row's template, and returns the variable's column.
    #[inline(always)]
    fn add_text(&mut self, text: &'a [u8], kind: Kind, previous: u32) -> u32 {
        if let Some(column) = self.add_piece(text, kind, previous, self.piece_bytes < UNCUT_BYTES) {
            return column;
        }
        self.add_cut_text(text, kind, previous)
    }

    #[inline(never)]
    fn add_cut_text(&mut self, text: &'a [u8], kind: Kind, mut previous: u32) -> u32 {
        let mut start = 0;
        for (end, kind) in cuts(text).map(|end| (end, Kind::Cut)).chain([(text.len(), kind)]) {
            previous = self.add_piece(&text[start..end], kind, previous, true).unwrap_or(END);
            start = end;
        }
        previous
    }

    /// Adds a piece that is known, or new if `may_be_new`, and returns its column.
    #[inline(always)]
    fn add_piece(
        &mut self,
        text: &'a [u8],
        kind: Kind,
        previous: u32,
        may_be_new: bool,
    ) -> Option<u32> {
        if let Some(id) = self.pieces.get(self.last_piece as usize).map(|last| last.follower)
            && let guess = &self.pieces[id as usize]
            && guess.kind == kind
            && guess.after.is_none_or(|after| after == previous)
            && guess.text == text
        {
            return Some(self.take_piece(id));
        }
        let has_word = kind == Kind::End || text.iter().rev().any(u8::is_ascii_alphabetic);
        let after = (!has_word).then_some(previous);
        let hash = hash_piece(&self.hasher, text, kind, after);
        let same = |&id: &u32| {
            let piece = &self.pieces[id as usize];
            piece.kind == kind && piece.after == after && piece.text == text
        };
        let id = match self.piece_ids.find(hash, same) {
            Some(&id) => id,
            None if may_be_new => self.new_piece(hash, text, kind, after),
            None => return None,
        };
        self.pieces[self.last_piece as usize].follower = id;
        Some(self.take_piece(id))
    }

    #[inline]
    fn take_piece(&mut self, id: u32) -> u32 {
        self.template_pieces.push(id);
        self.last_piece = id;
        self.pieces[id as usize].column
    }

    #[cold]
    fn new_piece(&mut self, hash: u64, text: &'a [u8], kind: Kind, after: Option<u32>) -> u32 {
        let chain = after.map_or(0, |column| self.columns[column as usize].chain + 1);
        let mut name = ColumnName { word: last_word(text), after, kind };
        if kind == Kind::End || chain > MAX_CHAIN || self.is_crowded(name) {
            name = ColumnName { word: &[], after: None, kind };
        }
        let column = self.names.refer(name);
        if column.is_new() {
            self.columns.push(Column { chain: chain.min(MAX_CHAIN), ..Column::default() });
        }
        self.piece_bytes += text.len();
        let id = self.pieces.len() as u32;
        self.pieces.push(Piece { text, kind, after, column: column.id, follower: id });
        self.piece_ids.insert_unique(hash, id, |&id| {
            let piece = &self.pieces[id as usize];
            hash_piece(&self.hasher, piece.text, piece.kind, piece.after)
        });
        id
    }

    fn is_crowded(&self, name: ColumnName<'a>) -> bool {
        self.columns.len() >= MAX_COLUMNS && !self.names.contains(name)
    }

    /// Ends a row whose pieces start at `first`, and keeps them if its template is new.
    fn add_template(&mut self, first: usize, mut known_pieces: u32) {
        let all = &self.template_pieces;
        let added = &all[first..];
        let known = self.templates.len() as u32;
        let hash = self.hasher.hash_one(added);
        if let Some(&(id, ..)) = self.templates.find(hash, |&(_, from, to)| all[from..to] == *added)
        {
            self.rows.push(Reference { id, known });
            return self.template_pieces.truncate(first);
        }
        self.rows.push(Reference { id: known, known });
        self.templates.insert_unique(hash, (known, first, all.len()), |&(_, from, to)| {
            self.hasher.hash_one(&all[from..to])
        });
        let mut previous = END;
        for &id in added {
            self.columns[previous as usize].successors.push(Reference { id, known: known_pieces });
            known_pieces += u32::from(id == known_pieces);
            previous = self.pieces[id as usize].column;
        }
    }

    pub fn encode(&self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        let words: Vec<_> = self.words().collect();
        let counts = [self.columns.len(), self.pieces.len(), self.templates.len(), words.len()];
        put_varint(out, self.text_bytes as u64);
        counts.iter().for_each(|&count| put_varint(out, count as u64));

        let kinds: Vec<_> = self.names.values().iter().flat_map(|n| n.kind.to_bytes()).collect();
        encoder.bytes(&kinds, out);
        let columns: Vec<_> = self.pieces.iter().map(|piece| piece.column.into()).collect();
        encoder.integers(&columns, out);
        let texts: Vec<_> = self.pieces.iter().map(|piece| piece.text).collect();
        encoder.plain_strings(self.level_for(&texts), &texts, out);
        encoder.plain_strings(self.level_for(&words), &words, out);

        // Many columns are tiny, and zstd finds what their headers share.
        let mut successors = Vec::new();
        for column in &self.columns {
            put_varint(&mut successors, column.successors.len() as u64);
            encoder.references(&column.successors, &mut successors);
        }
        encoder.bytes_at(1, &successors, out);
        encoder.references(&self.rows, out);

        let mut variables = Vec::new();
        let mut values = Vec::new();
        for (name, column) in self.names.values().iter().zip(&self.columns).skip(1) {
            values.clear();
            column.encode(name.kind, encoder, &mut values);
            put_bytes(&mut variables, &values);
        }
        if variables.len() < SMALL_COLUMN_BYTES * self.columns.len() {
            encoder.bytes_at(1, &variables, out);
        } else {
            put_raw(&variables, out);
        }
    }

    fn level_for(&self, texts: &[&[u8]]) -> i32 {
        let bytes: usize = texts.iter().map(|text| text.len()).sum();
        if bytes <= THOROUGH_BYTES_PER_ROW * self.rows.len() { THOROUGH_LEVEL } else { USUAL_LEVEL }
    }
}

impl Column<'_> {
    #[inline]
    fn add_number(&mut self, kind: Kind, value: i64, time: Option<i64>) {
        if let Some(time) = time {
            if self.numbers.is_empty() {
                self.time_digits = time_digits(kind, value, time);
            }
            if let Some(dropped) = self.time_digits {
                self.residuals.push(value.wrapping_sub(kind.predict(time, dropped)));
            }
        }
        self.numbers.push(value);
    }

    fn encode(&self, kind: Kind, encoder: &mut Encoder, out: &mut Vec<u8>) {
        if kind == Kind::Cut {
            return;
        } else if !kind.is_pooled() {
            let predicted = |_: &_| estimate_bits(&self.residuals) <= estimate_bits(&self.numbers);
            let dropped = self.time_digits.filter(predicted);
            out.push(dropped.map_or(0, |dropped| dropped as u8 + 1));
            return encoder.integers(dropped.map_or(&self.numbers, |_| &self.residuals), out);
        }
        match kind.hex_digits().map(|(digits, _)| digits.div_ceil(2)) {
            Some(width) => {
                put_varint(out, (self.fresh_ids.len() / width) as u64);
                put_ids(&self.fresh_ids, width, encoder, out);
            }
            None => put_varint(out, self.fresh.len() as u64),
        }
        encoder.references(&self.references, out);
    }
}

#[inline]
fn hash_piece(hasher: &DefaultHashBuilder, text: &[u8], kind: Kind, after: Option<u32>) -> u64 {
    let [a, b, c] = kind.to_bytes();
    let mut state = hasher.build_hasher();
    state.write(text);
    (u64::from(u32::from_le_bytes([a, b, c, 0])) << 32 | u64::from(after.unwrap_or(u32::MAX)))
        .hash(&mut state);
    state.finish()
}

/// The end of `text`, from the start of its last word or key. A lone letter, such as the `v` of
/// a version, says little, so the word before it comes too.
fn last_word(text: &[u8]) -> &[u8] {
    let in_word = |byte: &u8| byte.is_ascii_alphabetic() || b"_.-".contains(byte);
    let pair = text.windows(2).rposition(|pair| pair.iter().all(u8::is_ascii_alphabetic));
    let start = text[..pair.unwrap_or(0)].iter().rposition(|byte| !in_word(byte));
    &text[start.map_or(0, |before| before + 1)..]
}

fn time_digits(kind: Kind, value: i64, nanos: i64) -> Option<usize> {
    match kind {
        Kind::Clock { scale, .. } => Some(MAX_CLOCK_SCALE - usize::from(scale)),
        Kind::Number { .. } => (0..=MAX_CLOCK_SCALE).find(|&dropped| {
            value.abs_diff(kind.predict(nanos, dropped)) < DAY_NANOS / POWERS[dropped]
        }),
        _ => None,
    }
}
