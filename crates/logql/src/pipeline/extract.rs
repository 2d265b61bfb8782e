//! What every parser does with a field that it finds: name it, and keep it if the query needs it.

use bumpalo::{Bump, collections::String as ArenaString};
use itertools::Itertools;

use super::record::{CLASH_SUFFIX, ERROR, ERROR_DETAILS, Record};
pub use super::scanner::Stop;

/// A line with more labels than this fails to parse, which bounds the search for repeated names.
const MAX_LABELS: usize = 4096;
const MAX_CLASHES: usize = 63;

/// The labels that can affect a query's answer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Wanted {
    #[default]
    All,
    Only(Vec<String>),
}

impl Wanted {
    /// Whether the field `name` can end up under a wanted name.
    #[inline]
    pub fn includes_field(&self, name: &str) -> bool {
        self.any(|wanted| {
            wanted == name || wanted.len() > name.len() && stems(wanted).contains(&name)
        })
    }

    /// Rules out most unwanted keys, and objects of them, before a label's name is made of them.
    #[inline]
    pub fn may_start_with(&self, key: &str) -> bool {
        let first = key.as_bytes().first().filter(|byte| byte.is_ascii_alphabetic());
        first.is_none() || self.any(|wanted| wanted.as_bytes().first() == first)
    }

    /// The metadata that can matter, or `None` for all. It cannot take a name that the stream has.
    pub fn metadata(&self, in_stream: impl Fn(&str) -> bool) -> Option<Vec<String>> {
        let Self::Only(names) = self else { return None };
        let outside_stream = names.iter().map(String::as_str).filter(|name| !in_stream(name));
        let clashing = names.iter().flat_map(|name| stems(name));
        Some(outside_stream.chain(clashing).sorted().dedup().map(str::to_owned).collect())
    }

    /// Whether a parser has nothing left to find. A failure may come at the line's very end, even
    /// after a field of its name.
    pub fn is_met(&self, record: &Record<'_>) -> bool {
        let is_found = |name: &String| {
            record.parsed(name).is_some() && !matches!(&**name, ERROR | ERROR_DETAILS)
        };
        matches!(self, Self::Only(names) if names.iter().all(is_found))
    }

    fn any(&self, test: impl Fn(&str) -> bool) -> bool {
        match self {
            Self::All => true,
            Self::Only(names) => names.iter().any(|name| test(name)),
        }
    }
}

/// The names that become `name` by clashing once or more.
fn stems(name: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(name.strip_suffix(CLASH_SUFFIX), |name| name.strip_suffix(CLASH_SUFFIX))
}

/// Stores a wanted field, whose `key` is empty if it is nested. The first value that any parser
/// finds for a key stays. A different key that comes to the same name gains a suffix.
#[inline]
pub fn store<'a>(
    record: &mut Record<'a>,
    wanted: &Wanted,
    (name, key): (&'a str, &'a str),
    value: impl FnOnce() -> &'a str,
) -> Result<(), Stop<'a>> {
    if name.is_empty() || !wanted.includes_field(name) {
        return Ok(());
    }
    let mut name = record.parsed_name(name);
    let value = value();
    let mut clashes = 0;
    while let Some(other) = record.parsed(name) {
        if other.value == value || !key.is_empty() && other.key == key {
            return Ok(());
        } else if clashes == MAX_CLASHES {
            return Err(Stop::Malformed("over 64 of the line's keys come to one label name"));
        }
        name = record.parsed_name(record.clashing(name));
        clashes += 1;
    }
    if record.added_count() >= MAX_LABELS {
        return Err(Stop::Malformed("the line has more than 4096 fields"));
    }
    record.set_field(name, key, value);
    if wanted.is_met(record) { Err(Stop::Done) } else { Ok(()) }
}

/// Marks the line if its parser found it malformed.
pub fn finish<'a>(record: &mut Record<'a>, kind: &'static str, outcome: Result<(), Stop<'a>>) {
    if let Err(Stop::Malformed(details)) = outcome {
        record.fail(kind, details);
    }
}

/// The label name for the field `key` inside the object named `prefix`.
#[inline]
pub fn label_name<'a>(arena: &'a Bump, prefix: &'a str, key: &'a str) -> &'a str {
    let legal = |c: u8| c.is_ascii_alphanumeric() || c == b'_';
    let numeric = |key: &str| key.as_bytes().first().is_some_and(u8::is_ascii_digit);
    if prefix.is_empty() && key.bytes().all(legal) && !numeric(key) {
        return key;
    }
    let key = key.trim();
    if key.is_empty() {
        return prefix;
    }
    let mut name = ArenaString::with_capacity_in(prefix.len() + key.len() + 1, arena);
    name.push_str(prefix);
    if !prefix.is_empty() || numeric(key) {
        name.push('_');
    }
    name.extend(key.chars().map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }));
    name.into_bump_str()
}
