//! The `logfmt` stage, which reads `key=value key="quoted value"` pairs.

use bumpalo::Bump;

use super::{
    extract::{Stop, Wanted, finish, label_name, store},
    record::Record,
    scanner::{Quoted, first_of},
};

const FAILURE: &str = "LogfmtParserErr";

#[derive(Clone, Debug)]
pub struct Logfmt {
    /// Stop at a malformed pair and mark the line, instead of skipping the pair.
    pub strict: bool,
    pub keep_empty: bool,
    /// Each label with the key that it is read from. None means every key.
    pub fields: Vec<(String, String)>,
}

impl Logfmt {
    pub fn apply<'a>(&'a self, record: &mut Record<'a>, wanted: &Wanted) {
        for (name, _) in &self.fields {
            if record.parsed_name(name) == name {
                record.set_missing(name);
            }
        }
        let outcome = self.read(record, wanted);
        finish(record, FAILURE, outcome);
    }

    fn read<'a>(&'a self, record: &mut Record<'a>, wanted: &Wanted) -> Result<(), Stop<'a>> {
        let arena = record.arena;
        for pair in (Pairs { line: record.line, at: 0, arena }) {
            let (key, value) = match pair {
                Ok(pair) => pair,
                Err(fault) if self.strict => return Err(Stop::Malformed(fault.describe(arena))),
                Err(_) => continue,
            };
            if !self.fields.is_empty() {
                let name = label_name(arena, "", key);
                for (label, _) in self
                    .fields
                    .iter()
                    .filter(|(_, field_key)| field_key == name || field_key == key)
                {
                    record.set(record.parsed_name(label), value);
                }
            } else if (self.keep_empty || !value.is_empty()) && wanted.may_start_with(key) {
                store(record, wanted, (label_name(arena, "", key), key), || value)?;
            }
        }
        Ok(())
    }
}

struct Fault {
    position: usize,
    cause: &'static str,
}

impl Fault {
    fn describe(self, arena: &Bump) -> &str {
        let position = self.position + 1;
        let cause = self.cause;
        bumpalo::format!(in arena, "logfmt syntax error at pos {} : {}", position, cause)
            .into_bump_str()
    }
}

struct Pairs<'a> {
    line: &'a str,
    at: usize,
    arena: &'a Bump,
}

impl<'a> Pairs<'a> {
    /// Advances over the bytes that pass `test`, and returns them.
    #[inline]
    fn run(&mut self, test: impl Fn(u8) -> bool) -> &'a str {
        let rest = &self.line[self.at..];
        let length = rest.bytes().position(|byte| !test(byte)).unwrap_or(rest.len());
        self.at += length;
        &rest[..length]
    }

    #[inline]
    fn word(&mut self) -> &'a str {
        let rest = &self.line[self.at..];
        let length = first_of(rest.as_bytes(), b'!', [b'=', b'"']).unwrap_or(rest.len());
        self.at += length;
        &rest[..length]
    }

    fn peek(&self) -> Option<u8> {
        self.line.as_bytes().get(self.at).copied()
    }

    #[inline]
    fn pair(&mut self) -> Result<(&'a str, &'a str), Fault> {
        let key = self.word();
        let mut value = "";
        if !key.is_empty() && self.peek() == Some(b'=') {
            self.at += 1;
            if self.peek() == Some(b'"') {
                return self.quoted().map(|value| (key, value));
            }
            value = self.word();
        }
        let cause = match self.peek() {
            Some(b'=') => "unexpected '='",
            Some(b'"') => "unexpected '\"'",
            _ => return Ok((key, value)),
        };
        let position = self.at;
        self.run(|byte| byte > b' ');
        Err(Fault { position, cause })
    }

    fn quoted(&mut self) -> Result<&'a str, Fault> {
        let found = Quoted::at(self.line, self.at);
        self.at = found.map_or(self.line.len(), |(_, end)| end);
        let fault = |cause| Fault { position: self.at, cause };
        let (quoted, _) = found.ok_or(fault("unterminated quoted value"))?;
        quoted.text(self.arena).ok_or(fault("invalid quoted value"))
    }
}

impl<'a> Iterator for Pairs<'a> {
    type Item = Result<(&'a str, &'a str), Fault>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.run(|byte| byte <= b' ');
        (self.at < self.line.len()).then(|| self.pair())
    }
}
