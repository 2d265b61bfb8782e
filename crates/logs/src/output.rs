//! What a reader is handed: the wanted columns of the wanted entries of one block.

use std::ops::Range;

use treering_columns::{Dictionary, Strings, Text, cursor::damaged};
use treering_core::{Labels, LabelsRef, Result, Timestamp};

use crate::{
    Select,
    entry::{END, Form, label_opening, labels_of, line_of},
};

pub(crate) struct Projection {
    lines: bool,
    /// The wanted metadata in name order, or `None` for all.
    names: Option<Vec<String>>,
}

impl Projection {
    pub fn of(select: &Select) -> Self {
        Self { lines: select.lines, names: (!select.metadata).then(Vec::new) }
    }

    pub fn narrow(&mut self, lines: bool, names: Option<&[String]>) {
        self.lines &= lines;
        if let Some(names) = names {
            let mut names: Vec<_> =
                names.iter().filter(|n| self.has(n.as_bytes())).cloned().collect();
            names.sort_unstable();
            names.dedup();
            self.names = Some(names);
        }
    }

    fn has(&self, name: &[u8]) -> bool {
        self.names.as_ref().is_none_or(|names| names.iter().any(|own| own.as_bytes() == name))
    }

    /// The values of each wanted name, if the templates have all that is wanted.
    pub fn fixed_fields(&self, text: &Text) -> Option<Vec<Dictionary>> {
        let names = self.names.as_ref().filter(|_| !self.lines)?;
        names.iter().map(|name| text.fixed_field(&label_opening(name), END)).collect()
    }
}

/// The wanted entries of one block.
pub(crate) struct Kept {
    pub runs: Vec<Run>,
    pub times: Vec<Timestamp>,
    /// Each entry's place in `fields` if there are such, and otherwise in `texts`.
    pub places: Vec<u32>,
    pub fields: Option<Vec<Dictionary>>,
    pub texts: Strings,
    pub form: Form,
}

impl Kept {
    pub fn text(&self, row: usize) -> &[u8] {
        self.texts.get(self.places[row] as usize)
    }
}

/// Entries in columns. A stream's entries may be spread over blocks that overlap in time.
pub struct Block {
    runs: Vec<Run>,
    times: Vec<Timestamp>,
    /// Each row's line, then its packed metadata.
    text: String,
    /// Zero, then where each of those ends.
    bounds: Vec<u32>,
}

/// The rows of one stream in a block, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub stream: usize,
    pub rows: Range<usize>,
}

#[inline]
fn utf8(bytes: &[u8]) -> Result<&str> {
    simdutf8::basic::from_utf8(bytes).map_err(|_| damaged("a line's text"))
}

impl Block {
    pub(crate) fn new(kept: Kept, projection: &Projection) -> Result<Self> {
        let room = if projection.lines { kept.texts.total_bytes() } else { 0 };
        let (mut text, mut bounds) = (String::with_capacity(room), vec![0]);
        let wants_metadata = projection.names.as_ref().is_none_or(|names| !names.is_empty());
        match &kept.fields {
            Some(fields) if fields.is_empty() => {}
            Some(fields) => {
                let values = fields.iter().map(|field| field.values.iter().map(utf8).collect());
                let values = values.collect::<Result<Vec<Vec<_>>>>()?;
                let names = projection.names.iter().flatten();
                for &row in &kept.places {
                    bounds.push(text.len() as u32);
                    for ((name, field), values) in names.clone().zip(fields).zip(&values) {
                        let value = values[field.ids[row as usize] as usize];
                        if !value.is_empty() {
                            Labels::pack(&mut text, name, value);
                        }
                    }
                    bounds.push(text.len() as u32);
                }
            }
            None => {
                for whole in (0..kept.places.len()).map(|row| kept.text(row)) {
                    let (line, rest) = whole.split_at(line_of(whole).len());
                    if projection.lines {
                        text.push_str(utf8(line)?);
                    }
                    bounds.push(text.len() as u32);
                    if wants_metadata && !rest.is_empty() {
                        for (name, value) in labels_of(rest).filter(|l| projection.has(l.0)) {
                            Labels::pack(&mut text, utf8(name)?, utf8(value)?);
                        }
                    }
                    bounds.push(text.len() as u32);
                }
            }
        }
        Ok(Self { runs: kept.runs, times: kept.times, text, bounds })
    }

    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    pub fn times(&self) -> &[Timestamp] {
        &self.times
    }

    /// Empty unless lines were selected.
    #[inline]
    pub fn line(&self, row: usize) -> &str {
        self.field(2 * row)
    }

    /// Empty unless metadata was selected.
    #[inline]
    pub fn metadata(&self, row: usize) -> LabelsRef<'_> {
        LabelsRef::from_packed(self.field(2 * row + 1))
    }

    #[inline]
    fn field(&self, index: usize) -> &str {
        self.bounds
            .get(index..index + 2)
            .map_or("", |at| &self.text[at[0] as usize..at[1] as usize])
    }
}
