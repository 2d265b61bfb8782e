//! A searchable column of text, such as log lines, that is decoded only as far as needed.

use treering_core::Result;

use crate::{
    Dictionary, Effort, Encoder, Needle, Sieve, Strings, Verdict,
    compress::USUAL_LEVEL,
    strings::{TEMPLATES, decode_plain},
    template::{Split, Templates},
};

impl Encoder {
    /// Writes a column that takes the rest of its block, and returns its filters. `times` has each
    /// row's time in nanoseconds: a timestamp in the text is stored as its distance from that.
    pub fn text(&mut self, rows: &[&[u8]], times: &[i64], out: &mut Vec<u8>) -> Sieve {
        let mut sieve = Sieve::of_ids(rows);
        if self.effort == Effort::Fast {
            self.plain_strings(USUAL_LEVEL, rows, out);
            return sieve;
        }
        let (split, start) = (Split::new(rows, times), out.len());
        out.push(TEMPLATES);
        split.encode(self, out);
        sieve.add_words(split.vocabulary(), out.len() - start);
        sieve
    }
}

pub struct Text {
    row_count: usize,
    form: Form,
}

enum Form {
    Decoded(Strings),
    Compressed(Box<[u8]>),
    Templates { templates: Box<Templates>, variables: Box<[u8]> },
}

impl From<Strings> for Text {
    fn from(rows: Strings) -> Self {
        Self { row_count: rows.len(), form: Form::Decoded(rows) }
    }
}

impl Text {
    /// Opens what [`Encoder::text`] wrote. The result does not keep `stored` alive.
    pub fn open(stored: &[u8], row_count: usize) -> Result<Self> {
        let form = match stored.strip_prefix(&[TEMPLATES]) {
            Some(mut rest) => {
                let (templates, variables) = Templates::decode(&mut rest, row_count)?;
                let variables = Box::from(variables);
                Form::Templates { templates: Box::new(templates), variables }
            }
            None => Form::Compressed(Box::from(stored)),
        };
        Ok(Self { row_count, form })
    }

    /// What can be said cheaply of whether each row holds the needle.
    pub fn search(&self, needle: &Needle) -> Result<Vec<Verdict>> {
        match &self.form {
            Form::Templates { templates, variables } => templates.search(variables, needle),
            _ => Ok(vec![Verdict::Maybe; self.row_count]),
        }
    }

    /// Each row's text between `opening` and the next `closing`, or nothing if it has no `opening`.
    /// `None` unless the templates alone can say. `opening` starts and ends outside ASCII.
    pub fn fixed_field(&self, opening: &[u8], closing: u8) -> Option<Dictionary> {
        match &self.form {
            Form::Templates { templates, .. } if !opening.iter().any(u8::is_ascii_digit) => {
                templates.fixed_field(opening, closing)
            }
            _ => None,
        }
    }

    /// The text of `rows`, which rise strictly. `times` is what the encoder was given.
    pub fn render(&self, rows: &[u32], times: &[i64]) -> Result<Strings> {
        let rows = rows.iter().map(|&row| row as usize);
        let pick = |all: &Strings| {
            let bytes = rows.clone().map(|row| all.get(row).len()).sum();
            let mut picked = Strings::with_capacity(rows.len(), bytes);
            rows.clone().for_each(|row| picked.push(all.get(row)));
            picked
        };
        match &self.form {
            Form::Templates { templates, variables } => templates.render(variables, times, rows),
            Form::Decoded(all) => Ok(pick(all)),
            Form::Compressed(_) if rows.len() == 0 => Ok(Strings::default()),
            Form::Compressed(stored) => {
                let all = decode_plain(&mut &stored[..], self.row_count)?;
                Ok(if rows.len() == all.len() { all } else { pick(&all) })
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match &self.form {
            Form::Decoded(rows) => rows.memory_bytes(),
            Form::Compressed(stored) => stored.len(),
            Form::Templates { templates, variables } => templates.memory_bytes() + variables.len(),
        }
    }
}
