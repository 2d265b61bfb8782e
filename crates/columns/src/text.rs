//! A searchable column of text, such as log lines, that is decoded only as far as needed.

use treering_core::Result;

use crate::{
    Dictionary, Encoder, Needle, Sieve, Strings, Verdict,
    template::{Split, Templates, is_always_one_piece},
};

impl Encoder {
    /// Writes a column and returns its filters. `times` has each
    /// row's time in nanoseconds: a timestamp in the text is stored as its distance from that.
    pub fn text(&mut self, rows: &[&[u8]], times: &[i64], out: &mut Vec<u8>) -> Sieve {
        let mut sieve = Sieve::of_ids(rows);
        let (split, start) = (Split::new(rows, times), out.len());
        split.encode(self, out);
        sieve.add_words(split.vocabulary(), out.len() - start);
        sieve
    }
}

pub struct Text(Form);

enum Form {
    Decoded(Strings),
    Templates { templates: Box<Templates>, variables: Box<[u8]> },
}

impl From<Strings> for Text {
    fn from(rows: Strings) -> Self {
        Self(Form::Decoded(rows))
    }
}

impl Text {
    /// Opens what [`Encoder::text`] wrote. The result does not keep `stored` alive.
    pub fn open(mut stored: &[u8], row_count: usize) -> Result<Self> {
        let (templates, variables) = Templates::decode(&mut stored, row_count)?;
        Ok(Self(Form::Templates { templates: Box::new(templates), variables: variables.into() }))
    }

    /// What can be said cheaply of whether each row holds the needle.
    pub fn search(&self, needle: &Needle) -> Result<Vec<Verdict>> {
        match &self.0 {
            Form::Templates { templates, variables } => templates.search(variables, needle),
            Form::Decoded(rows) => Ok(rows.iter().map(|row| needle.is_in(row).into()).collect()),
        }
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

    pub fn memory_bytes(&self) -> usize {
        match &self.0 {
            Form::Decoded(rows) => rows.memory_bytes(),
            Form::Templates { templates, variables } => templates.memory_bytes() + variables.len(),
        }
    }
}
