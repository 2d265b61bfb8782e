//! Patterns such as `<method> <_> <status>`, for the `pattern` stage and the `|>` filter.

use itertools::Itertools;
use memchr::memmem::Finder;
use treering_logs::{Capture, Positional};

use super::{
    extract::{Stop, Wanted, store},
    record::Record,
};

const UNNAMED: &str = "_";

#[derive(Clone, Debug)]
pub struct Pattern {
    /// The text before the first capture.
    lead: String,
    /// Each capture's name and the text after it, which only for the last can be empty.
    captures: Vec<(String, Finder<'static>)>,
}

impl Pattern {
    pub fn for_parser(text: &str) -> Result<Self, String> {
        let pattern = Self::parse(text)?;
        if pattern.names().next().is_none() {
            return Err("at least one capture is required".into());
        }
        if let Some(name) = pattern.names().duplicates().next() {
            return Err(format!("duplicate capture name ({name}): invalid expression"));
        }
        Ok(pattern)
    }

    pub fn for_filter(text: &str) -> Result<Self, String> {
        let pattern = Self::parse(text)?;
        if let Some(name) = pattern.names().next() {
            return Err(format!("named captures are not allowed: found '<{name}>'"));
        }
        Ok(pattern)
    }

    fn parse(text: &str) -> Result<Self, String> {
        let (lead, mut next) = split_at_capture(text);
        let mut captures = Vec::new();
        while let Some((name, rest)) = next {
            let literal;
            (literal, next) = split_at_capture(rest);
            if let ("", Some((other, _))) = (literal, next) {
                return Err(format!("found consecutive capture '<{name}><{other}>'"));
            }
            captures.push((name.to_owned(), Finder::new(literal).into_owned()));
        }
        Ok(Self { lead: lead.into(), captures })
    }

    fn names(&self) -> impl Iterator<Item = &str> {
        self.captures.iter().map(|(name, _)| name.as_str()).filter(|name| *name != UNNAMED)
    }

    /// The texts that every line which passes the filter contains.
    pub fn literals(&self) -> impl Iterator<Item = &[u8]> {
        [self.lead.as_bytes()].into_iter().chain(self.captures.iter().map(|(_, end)| end.needle()))
    }

    /// What [`Self::extract`] needs of a line.
    pub fn reach(&self, wanted: &Wanted) -> Positional {
        let captures = self.captures.iter().map(|(name, closing)| Capture {
            is_wanted: name != UNNAMED && wanted.includes_field(name),
            closing: closing.needle().into(),
        });
        Positional::Pattern { lead: self.lead.as_bytes().into(), captures: captures.collect() }
    }

    /// A capture whose closing text is missing takes the rest of the line, and is the last.
    pub fn extract<'a>(&'a self, record: &mut Record<'a>, wanted: &Wanted) -> Result<(), Stop<'a>> {
        let start = record.line.strip_prefix(&self.lead).filter(|_| !record.line.is_empty());
        let Some(mut rest) = start else { return Ok(()) };
        for (name, closing) in &self.captures {
            let end = closing.find(rest.as_bytes()).filter(|_| !closing.needle().is_empty());
            if name != UNNAMED {
                store(record, wanted, (name, name), || &rest[..end.unwrap_or(rest.len())])?;
            }
            let Some(end) = end else { break };
            rest = &rest[end + closing.needle().len()..];
        }
        Ok(())
    }

    /// No capture may be empty, and the pattern must reach the line's end. As in Loki, its first
    /// text may stand anywhere.
    pub fn matches(&self, line: &str) -> bool {
        let Some((_, mut rest)) = line.split_once(&self.lead) else { return false };
        for (_, closing) in &self.captures {
            match closing.find(rest.as_bytes()) {
                _ if closing.needle().is_empty() => return !rest.is_empty(),
                None | Some(0) => return false,
                Some(end) => rest = &rest[end + closing.needle().len()..],
            }
        }
        rest.is_empty()
    }
}

/// The text before the first capture, then that capture's name and the text after it.
fn split_at_capture(text: &str) -> (&str, Option<(&str, &str)>) {
    for (open, _) in text.match_indices('<') {
        let inner = &text[open + 1..];
        let length = inner.find(|c: char| !c.is_ascii_alphanumeric() && c != '_').unwrap_or(0);
        let (name, after) = inner.split_at(length);
        if name.starts_with(|c: char| !c.is_ascii_digit()) && after.starts_with('>') {
            return (&text[..open], Some((name, &after[1..])));
        }
    }
    (text, None)
}
