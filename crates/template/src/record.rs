//! One line on its way through a pipeline, with the labels that the stages give and take.
//!
//! All text is borrowed from the block, the query or an arena that is reset between lines, so a
//! line costs no call to the allocator.

use bumpalo::{Bump, collections::Vec};
pub use treering_core::CLASH_SUFFIX;
use treering_core::{Error, LabelsRef, MetadataNames, Result, Timestamp};

use super::work::Work;

pub const ERROR: &str = "__error__";
pub const ERROR_DETAILS: &str = "__error_details__";
/// What the stages may build for one line.
const MAX_ARENA_BYTES: usize = 64 << 20;
const USUAL_LABELS: usize = 16;
/// The key of a label that a parser was asked for, and did not find.
const MISSING: &str = "\0missing";

/// Where a label came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Stream,
    Metadata,
    Parsed,
}

#[derive(Clone, Copy, Debug)]
pub struct Label<'a> {
    pub name: &'a str,
    pub value: &'a str,
    pub origin: Origin,
    /// The name as the line spells it. Empty for a nested field.
    pub key: &'a str,
}

/// Text parted into labels, once for a stream.
pub type StreamLabels<'a> = [(&'a str, &'a str)];

pub struct Record<'a> {
    pub arena: &'a Bump,
    pub time: Timestamp,
    pub line: &'a str,
    /// Set by `unwrap`.
    pub value: f64,
    /// The kind of the failure that marks this line, or empty.
    pub error: &'a str,
    pub error_details: &'a str,
    pub work: Work,
    stream: &'a StreamLabels<'a>,
    /// Names of stream labels that were dropped or overwritten.
    hidden: Vec<'a, &'a str>,
    /// The names that were dropped, which a parser may use again.
    freed: Vec<'a, &'a str>,
    added: Vec<'a, Label<'a>>,
    /// One bit for each name that was ever in `stream` or `added`, so most misses cost no search.
    seen: [u64; 4],
}

impl<'a> Record<'a> {
    pub fn new(
        arena: &'a Bump,
        stream: &'a StreamLabels<'a>,
        time: Timestamp,
        line: &'a str,
    ) -> Self {
        let mut record = Self {
            arena,
            time,
            line,
            value: 0.0,
            error: "",
            error_details: "",
            work: Work::default(),
            stream,
            hidden: Vec::new_in(arena),
            freed: Vec::new_in(arena),
            added: Vec::with_capacity_in(USUAL_LABELS, arena),
            seen: [0; 4],
        };
        stream.iter().for_each(|(name, _)| record.mark(name));
        record
    }

    pub fn add_metadata(&mut self, metadata: LabelsRef<'a>) {
        let mut names = MetadataNames::default();
        for (key, value) in metadata.clone() {
            let renamed = names.renamed(
                key,
                |name| self.in_stream(name),
                |name| metadata.get(name).is_some(),
            );
            let name = renamed.map_or(key, |name| self.arena.alloc_str(name));
            self.put(Label { name, value, origin: Origin::Metadata, key });
        }
    }

    pub fn drop_metadata(&mut self) {
        self.added.retain(|label| label.origin != Origin::Metadata);
    }

    pub fn get(&self, name: &str) -> Option<&'a str> {
        if !self.may_have(name) {
            return None;
        }
        if let Some(label) = self.added.iter().find(|label| label.name == name) {
            return Some(label.value);
        }
        let (_, value) = self.stream.iter().find(|(stream_name, _)| *stream_name == name)?;
        (!self.hidden.contains(&name)).then_some(value)
    }

    /// A label's value, where the failure's two labels count as labels too.
    pub fn get_or_failure(&self, name: &str) -> Option<&'a str> {
        match name {
            ERROR if !self.error.is_empty() => Some(self.error),
            ERROR_DETAILS if !self.error_details.is_empty() => Some(self.error_details),
            _ => self.get(name),
        }
    }

    pub fn set(&mut self, name: &'a str, value: &'a str) {
        self.set_field(name, name, value);
    }

    /// Gives a label the empty value, until a later parser finds one.
    pub fn set_missing(&mut self, name: &'a str) {
        self.set_field(name, MISSING, "");
    }

    #[inline]
    pub fn set_field(&mut self, name: &'a str, key: &'a str, value: &'a str) {
        if self.in_stream(name) {
            self.hidden.push(name);
        }
        self.put(Label { name, value, origin: Origin::Parsed, key });
    }

    pub fn remove(&mut self, name: &'a str) {
        match name {
            ERROR => self.error = "",
            ERROR_DETAILS => self.error_details = "",
            _ if self.may_have(name) => {
                self.added.retain(|label| label.name != name);
                self.hidden.push(name);
                self.freed.push(name);
            }
            _ => {}
        }
    }

    /// Removes the labels that fail `keep`. A failure stays.
    pub fn retain(&mut self, keep: impl Fn(&str, &str) -> bool) {
        self.added.retain(|label| keep(label.name, label.value));
        for &(name, _) in self.stream.iter().filter(|(name, value)| !keep(name, value)) {
            self.hidden.push(name);
            self.freed.push(name);
        }
    }

    /// The name under which a parser stores its field `name`.
    pub fn parsed_name(&self, mut name: &'a str) -> &'a str {
        let key = name;
        while self.is_stored(name) {
            name = self.clashing(name);
            // Loki's tests require that a field takes the place of metadata of the same key.
            if self.added.iter().any(|label| label.name == name && label.key == key) {
                break;
            }
        }
        name
    }

    fn is_stored(&self, name: &str) -> bool {
        self.in_stream(name) && !self.freed.contains(&name) || self.has(name, Origin::Metadata)
    }

    #[inline]
    pub fn parsed(&self, name: &str) -> Option<Label<'a>> {
        let is_it = |label: &&Label<'_>| {
            label.origin == Origin::Parsed && label.name == name && label.key != MISSING
        };
        self.may_have(name).then(|| self.added.iter().find(is_it).copied())?
    }

    pub fn has(&self, name: &str, origin: Origin) -> bool {
        self.may_have(name)
            && self.added.iter().any(|label| label.origin == origin && label.name == name)
    }

    /// Labels can share their text, so this may be far more than the arena holds.
    pub fn added_bytes(&self) -> usize {
        self.added.iter().map(|label| label.value.len()).sum()
    }

    pub fn added_count(&self) -> usize {
        self.added.len()
    }

    /// Takes back the labels that were added after the first `count`.
    pub fn truncate_added(&mut self, count: usize) {
        self.added.truncate(count);
    }

    pub fn fail(&mut self, kind: &'static str, details: &'a str) {
        self.error = kind;
        self.error_details = details;
    }

    /// Every label, the failure's included, in name order.
    pub fn labels(&self) -> Vec<'a, Label<'a>> {
        let mut labels =
            Vec::with_capacity_in(self.stream.len() + self.added.len() + 2, self.arena);
        let label = |origin| move |(name, value)| Label { name, value, origin, key: name };
        let stream = self.stream.iter().copied().filter(|(name, _)| !self.hidden.contains(name));
        labels.extend(stream.map(label(Origin::Stream)));
        let failure = [(ERROR, self.error), (ERROR_DETAILS, self.error_details)];
        labels.extend(failure.into_iter().filter(|f| !f.1.is_empty()).map(label(Origin::Parsed)));
        labels.extend_from_slice(&self.added);
        labels.sort_unstable_by_key(|label| label.name);
        labels.dedup_by_key(|label| label.name);
        labels
    }

    /// Fails if `bytes` more would pass what one line may use.
    pub fn room_for(&self, bytes: usize) -> Result<()> {
        if self.arena.allocated_bytes().saturating_add(bytes) <= MAX_ARENA_BYTES {
            return Ok(());
        }
        Err(Error::Limit(format!(
            "the pipeline builds more than {} MiB of text for one line",
            MAX_ARENA_BYTES >> 20
        )))
    }

    fn put(&mut self, label: Label<'a>) {
        if self.may_have(label.name)
            && let Some(old) = self.added.iter_mut().find(|old| old.name == label.name)
        {
            *old = label;
            return;
        }
        self.mark(label.name);
        self.added.push(label);
    }

    fn in_stream(&self, name: &str) -> bool {
        self.may_have(name) && self.stream.iter().any(|(stream_name, _)| *stream_name == name)
    }

    pub fn clashing(&self, name: &str) -> &'a str {
        bumpalo::format!(in self.arena, "{}{}", name, CLASH_SUFFIX).into_bump_str()
    }

    fn mark(&mut self, name: &str) {
        let bit = name_bit(name);
        self.seen[bit / 64] |= 1 << (bit % 64);
    }

    fn may_have(&self, name: &str) -> bool {
        let bit = name_bit(name);
        self.seen[bit / 64] & (1 << (bit % 64)) != 0
    }
}

fn name_bit(name: &str) -> usize {
    match *name.as_bytes() {
        [first, .., last] => (name.len() * 53 + usize::from(first) * 11 + usize::from(last)) % 256,
        _ => 0,
    }
}
