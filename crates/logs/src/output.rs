//! What a reader is handed: the wanted columns of the wanted entries of one block.

use std::ops::Range;

use hashbrown::HashMap;
use treering_columns::{Dictionary, FieldNames, Measures, Strings, cursor::damaged};
use treering_core::{Labels, LabelsRef, Result, Timestamp};

use crate::{
    Select,
    entry::{END, label_opening, labels_of, line_of},
    levels,
    rows::Rows,
};

/// Up to this many kinds of metadata are searched one by one, before any text is made.
const FEW_KINDS: usize = 8;

pub(crate) struct Projection {
    lines: bool,
    /// The wanted metadata in name order, or `None` for all.
    names: Option<Vec<String>>,
    /// All that the reader takes from lines and metadata.
    pub fields: Option<FieldNames>,
    /// One more, which it takes as a number.
    pub measured: Option<FieldNames>,
}

impl Projection {
    pub fn of(select: &Select) -> Self {
        let mut projection =
            Self { lines: select.lines, names: None, fields: None, measured: None };
        projection.narrow(true, select.metadata.as_deref());
        projection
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
        self.names.as_ref().is_none_or(|names| names.iter().any(|wanted| wanted.as_bytes() == name))
    }

    /// The slot of each wanted name, if the column of levels has all that is wanted.
    pub fn levels(&self) -> Option<Vec<usize>> {
        self.names.as_ref().filter(|_| !self.lines)?.iter().map(|n| levels::slot_of(n)).collect()
    }

    /// The values of each wanted name, if the levels or the templates have all that is wanted.
    pub fn fixed_fields<'a>(&self, rows: &'a Rows) -> Result<Option<Fields<'a>>> {
        let Some(names) = self.names.as_ref().filter(|_| !self.lines) else { return Ok(None) };
        if names.is_empty() {
            return Ok(Some(Fields { values: Vec::new(), templates: &[], template_count: 0 }));
        } else if let Some((slots, levels)) = self.levels().zip(rows.levels.as_ref()) {
            let values = slots.into_iter().map(|slot| levels.field(slot)).collect();
            let templates = &levels.kinds[..];
            let template_count = levels.values.len();
            return Ok(Some(Fields { values, templates, template_count }));
        }
        let text = rows.text()?;
        let values = names.iter().map(|name| text.fixed_field(&label_opening(name), END));
        Ok(text.templates().zip(values.collect()).map(|((templates, template_count), values)| {
            Fields { values, templates, template_count }
        }))
    }
}

/// Metadata that follows from each row's template, or from its kind of level, which then stands
/// in for that.
pub(crate) struct Fields<'a> {
    /// For each wanted name, its value by template.
    values: Vec<Dictionary>,
    templates: &'a [u32],
    template_count: usize,
}

/// The wanted entries of one block.
pub(crate) struct Kept<'a> {
    pub runs: Vec<Run>,
    pub times: Vec<Timestamp>,
    /// Each entry's place in `fields` if there are such, and otherwise in `texts`.
    pub places: Vec<u32>,
    pub fields: Option<Fields<'a>>,
    pub texts: Strings,
    /// Whether one text stands for all the entries whose wanted fields are alike.
    pub is_abridged: bool,
    pub measures: Measures,
}

impl Kept<'_> {
    pub fn text(&self, row: usize) -> &[u8] {
        self.texts.get(self.places[row] as usize)
    }
}

/// Entries in columns. A stream's entries may be spread over blocks that overlap in time.
pub struct Block {
    runs: Vec<Run>,
    times: Vec<Timestamp>,
    text: Vec<u8>,
    /// Each row's line, or if `is_abridged` each kind's, in `text`, checked to be UTF-8.
    lines: Vec<Range<u32>>,
    /// Packed, by kind.
    metadata: Texts,
    kinds: Vec<u32>,
    is_abridged: bool,
    measures: Measures,
}

#[derive(Default)]
struct Texts {
    text: String,
    ends: Vec<u32>,
}

impl Texts {
    /// Makes an item of the text added since the last one, and returns its number.
    #[inline]
    fn end(&mut self) -> u32 {
        self.ends.push(self.text.len() as u32);
        self.ends.len() as u32 - 1
    }

    /// Like [`Self::end`], but text that is `known` is taken back and has its earlier number.
    fn end_once(&mut self, known: &mut HashMap<String, u32>) -> u32 {
        let start = self.ends.last().map_or(0, |&end| end as usize);
        let next = self.ends.len() as u32;
        let number = *known.entry_ref(&self.text[start..]).or_insert(next);
        if number == next {
            return self.end();
        }
        self.text.truncate(start);
        number
    }

    #[inline]
    fn get(&self, index: usize) -> &str {
        let Some(&end) = self.ends.get(index) else { return "" };
        &self.text
            [index.checked_sub(1).map_or(0, |before| self.ends[before]) as usize..end as usize]
    }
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
    pub(crate) fn new(mut kept: Kept<'_>, projection: &Projection) -> Result<Self> {
        let runs = std::mem::take(&mut kept.runs);
        let times = std::mem::take(&mut kept.times);
        let mut block = Self {
            runs,
            times,
            text: Default::default(),
            lines: Default::default(),
            metadata: Default::default(),
            kinds: Default::default(),
            is_abridged: kept.is_abridged,
            measures: std::mem::take(&mut kept.measures),
        };
        match &kept.fields {
            Some(fields) => block.add_fields(fields, &kept.places, projection)?,
            None => block.add_texts(&kept, projection)?,
        }
        block.text = kept.texts.into_parts().0;
        Ok(block)
    }

    /// Rows of one template have one kind.
    fn add_fields(
        &mut self,
        fields: &Fields<'_>,
        rows: &[u32],
        projection: &Projection,
    ) -> Result<()> {
        if fields.values.is_empty() {
            self.kinds = vec![self.metadata.end(); rows.len()];
            return Ok(());
        }
        let mut known = HashMap::new();
        let mut first_templates = Vec::<usize>::new();
        let mut kinds = Vec::with_capacity(fields.template_count);
        for template in 0..fields.template_count {
            let has_same_values = |&other: &usize| {
                fields.values.iter().all(|field| field.ids[other] == field.ids[template])
            };
            if let Some(kind) = first_templates.iter().take(FEW_KINDS).position(has_same_values) {
                kinds.push(kind as u32);
                continue;
            }
            for (name, field) in projection.names.iter().flatten().zip(&fields.values) {
                let value = utf8(field.values.get(field.ids[template] as usize))?;
                if !value.is_empty() {
                    Labels::pack(&mut self.metadata.text, name, value);
                }
            }
            kinds.push(self.metadata.end_once(&mut known));
            first_templates.resize(self.kind_count(), template);
        }
        self.kinds =
            rows.iter().map(|&row| kinds[fields.templates[row as usize] as usize]).collect();
        Ok(())
    }

    fn add_texts(&mut self, kept: &Kept<'_>, projection: &Projection) -> Result<()> {
        self.kinds.reserve(kept.places.len());
        let wants_metadata = projection.names.as_ref().is_none_or(|names| !names.is_empty());
        let mut known = HashMap::new();
        let mut previous = None;
        let mut kind = 0;
        let count = if kept.is_abridged { kept.texts.len() } else { kept.places.len() };
        for row in 0..count {
            let place = if kept.is_abridged { row } else { kept.places[row] as usize };
            let (line, rest) = kept.texts.get(place).split_at(line_of(kept.texts.get(place)).len());
            if projection.lines {
                let start = kept.texts.span(place).start as u32;
                self.lines.push(start..start + utf8(line)?.len() as u32);
            }
            let rest = if wants_metadata { rest } else { &[END][..] };
            if previous.replace(rest) != Some(rest) || kept.is_abridged {
                for (name, value) in labels_of(rest).filter(|label| projection.has(label.0)) {
                    Labels::pack(&mut self.metadata.text, utf8(name)?, utf8(value)?);
                }
                // Whole metadata tends to have ids, and so to differ in each row.
                kind = match projection.names {
                    Some(_) if !kept.is_abridged => self.metadata.end_once(&mut known),
                    _ => self.metadata.end(),
                };
            }
            self.kinds.push(kind);
        }
        if kept.is_abridged {
            self.kinds.clone_from(&kept.places);
        }
        Ok(())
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
        let Some(line) =
            self.lines.get(if self.is_abridged { self.kinds[row] as usize } else { row })
        else {
            return "";
        };
        // SAFETY: these bytes were checked when the range was noted.
        unsafe { str::from_utf8_unchecked(&self.text[line.start as usize..line.end as usize]) }
    }

    /// Empty unless metadata was selected.
    #[inline]
    pub fn metadata(&self, row: usize) -> LabelsRef<'_> {
        LabelsRef::from_packed(self.metadata.get(self.kinds[row] as usize))
    }

    /// A number for each row, below [`Self::kind_count`]. Rows that share one have equal metadata.
    pub fn kinds(&self) -> &[u32] {
        &self.kinds
    }

    /// Whether rows of one kind also share a line. See [`crate::Unit::abridge`].
    pub fn is_abridged(&self) -> bool {
        self.is_abridged
    }

    /// The numbers in which an abridged block's rows of one kind still differ.
    pub fn measures(&self) -> &Measures {
        &self.measures
    }

    pub fn kind_count(&self) -> usize {
        self.metadata.ends.len()
    }
}
