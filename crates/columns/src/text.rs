//! A searchable column of text, such as log lines, that is decoded only as far as needed.

use std::sync::Arc;

use treering_core::Result;
use treering_files::Weigh;

use crate::{
    Dictionary, Encoder, FieldNames, Measures, Needle, NumberKeys, Sieve, Strings, Verdict,
    cursor::{damaged, take_byte},
    sieve::IdKeys,
    strings::decode_plain,
    template::{Split, Templates, is_always_one_piece},
};

const TEMPLATES: u8 = 0;
const WHOLE_ROWS: u8 = 1;
const WHOLE_LEVEL: i32 = 7;
const SAMPLE_BYTES: usize = 64 << 10;
/// A whole block at [`WHOLE_LEVEL`] is seldom smaller than this, relative to a quick sample.
const GAIN_OVER_SAMPLE: f64 = 0.6;

impl Encoder {
    /// Writes a column and returns its filters. `times` has each
    /// row's time in nanoseconds: a timestamp in the text is stored as its distance from that.
    pub fn text(&mut self, rows: &Strings, times: &[i64], out: &mut Vec<u8>) -> Sieve {
        let mut ids = IdKeys::new();
        let mut numbers = NumberKeys::default();
        let rows = &rows.iter().collect::<Vec<_>>();
        let split = Split::new(rows, times, |row, classes| {
            ids.add(row, classes);
            numbers.add_row(row, classes);
        });
        let mut sieve = ids.finish();
        let start = out.len();
        out.push(TEMPLATES);
        split.encode(self, out);
        if self.may_gain_from_whole_rows(rows, out.len() - start) {
            let mut whole = vec![WHOLE_ROWS];
            self.plain_strings(WHOLE_LEVEL, rows, &mut whole);
            if whole.len() < out.len() - start {
                out.splice(start.., whole);
            }
        }
        sieve.add_words(split.vocabulary(), out.len() - start);
        sieve.numbers = Some(numbers.finish(out.len() - start));
        sieve
    }

    /// Templates lose where variables repeat together, or where few rows are alike. Compressing
    /// a sample tells when that may be so, at a small part of the cost of trying.
    fn may_gain_from_whole_rows(&mut self, rows: &[&[u8]], template_bytes: usize) -> bool {
        let text_bytes: usize = rows.iter().map(|row| row.len() + 1).sum();
        if text_bytes < SAMPLE_BYTES {
            return false;
        }
        let mut sample = Vec::new();
        let mut packed = Vec::new();
        for row in &rows[rows.len() / 2..] {
            if sample.len() < SAMPLE_BYTES {
                sample.extend_from_slice(row);
                sample.push(0);
            }
        }
        self.bytes_at(1, &sample, &mut packed);
        let estimate = packed.len() as f64 / sample.len() as f64 * text_bytes as f64;
        estimate * GAIN_OVER_SAMPLE < template_bytes as f64
    }
}

pub struct Text(Form);

enum Form {
    Decoded(Arc<Strings>),
    Templates { templates: Box<Templates>, variables: Box<[u8]> },
}

impl From<Strings> for Text {
    fn from(rows: Strings) -> Self {
        Arc::new(rows).into()
    }
}

impl From<Arc<Strings>> for Text {
    fn from(rows: Arc<Strings>) -> Self {
        Self(Form::Decoded(rows))
    }
}

impl Text {
    /// Opens what [`Encoder::text`] wrote. The result does not keep `stored` alive.
    pub fn open(mut stored: &[u8], row_count: usize) -> Result<Self> {
        match take_byte(&mut stored)? {
            TEMPLATES => {
                let (templates, variables) = Templates::decode(&mut stored, row_count)?;
                let templates = Box::new(templates);
                let variables = variables.into();
                Ok(Self(Form::Templates { templates, variables }))
            }
            WHOLE_ROWS => decode_plain(&mut stored, row_count).map(Self::from),
            _ => Err(damaged("a text column")),
        }
    }

    /// What can be said cheaply of whether each row holds the needle. `times` is what the encoder was given.
    pub fn search(&self, needle: &Needle, times: &[i64]) -> Result<Vec<Verdict>> {
        match &self.0 {
            Form::Templates { templates, variables } => templates.search(variables, needle, times),
            Form::Decoded(rows) => Ok(needle.search(rows)),
        }
    }

    /// Rules out rows in which `test` fails, given at least so many bytes before and after the needle.
    /// The other rows are in doubt.
    pub fn search_near(
        &self,
        near: (&Needle, [usize; 2]),
        times: &[i64],
        test: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<Verdict>> {
        if let Form::Templates { templates, variables } = &self.0
            && near.0.run.is_none()
            && let Some(verdicts) = templates.search_near((variables, times), near, test)?
        {
            return Ok(verdicts);
        }
        Ok(self
            .search(near.0, times)?
            .into_iter()
            .map(|verdict| verdict.min(Verdict::Maybe))
            .collect())
    }

    /// Each template's text between its last `opening` and the next `closing`, or nothing if it has no `opening`.
    /// `None` unless the templates alone can say. `opening` starts and ends outside ASCII.
    pub fn fixed_field(&self, opening: &[u8], closing: u8) -> Option<Dictionary> {
        match &self.0 {
            Form::Templates { templates, .. } if is_always_one_piece(opening) => {
                templates.fixed_field(opening, closing)
            }
            _ => None,
        }
    }

    /// Each row's template, and how many there are, unless the text is already decoded.
    pub fn templates(&self) -> Option<(&[u32], usize)> {
        match &self.0 {
            Form::Templates { templates, .. } => Some(templates.of_rows()),
            Form::Decoded(_) => None,
        }
    }

    /// Sorts `rows`, which rise strictly, into classes whose named fields any JSON or lenient logfmt
    /// parser, and each of their positional parsers, reads alike. Returns each row's class, numbered as they first appear, and a text for each
    /// class, in which the variables that do not matter are made up. `None` if few rows are alike.
    /// Where the second names can reach only one number, in its line, a class's rows may differ in that.
    pub fn classes(
        &self,
        names: (&FieldNames, Option<&FieldNames>),
        rows: &[u32],
        times: &[i64],
    ) -> Result<Option<(Vec<u32>, Strings, Measures)>> {
        match &self.0 {
            Form::Templates { templates, variables } => {
                templates.classes(variables, names, rows, times)
            }
            Form::Decoded(_) => Ok(None),
        }
    }

    /// The text of `rows`, which rise strictly. `times` is what the encoder was given.
    pub fn render(&self, rows: &[u32], times: &[i64]) -> Result<Strings> {
        let rows = rows.iter().map(|&row| row as usize);
        match &self.0 {
            Form::Templates { templates, variables } => templates.render(variables, times, rows),
            Form::Decoded(all) => {
                let bytes = rows.clone().map(|row| all.get(row).len()).sum();
                let mut picked = Strings::with_capacity(rows.len(), bytes);
                rows.for_each(|row| picked.push(all.get(row)));
                Ok(picked)
            }
        }
    }
}

impl Weigh for Text {
    fn weight_bytes(&self) -> usize {
        match &self.0 {
            Form::Decoded(rows) => rows.memory_bytes(),
            Form::Templates { templates, variables } => templates.memory_bytes() + variables.len(),
        }
    }
}
