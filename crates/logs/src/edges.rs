//! Names the lines with which a stream's request begins, if its last request ended with them too.
//!
//! They may be twins that a batch's edge parted, or the start of a log that is read again. The bytes
//! are the same, and behind a proxy so is the connection. They count once, and the sender is told,
//! so that no twin is lost in silence. Nothing that is stored depends on this.

use hashbrown::HashMap;
use treering_core::{Labels, Reason, Refusals, Result, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    entry::{Entry, identity_of, line_of},
    ordinal::Seen,
    origin::has_no_twin,
    part::{Body, Section},
};

const EXAMPLE_CHARS: usize = 120;

/// How each stream's last section ended, in this table's generation and in the one before.
#[derive(Default)]
pub(crate) struct Edges {
    generations: [HashMap<u64, Edge>; 2],
}

#[derive(PartialEq)]
struct Edge {
    first: Timestamp,
    last: Timestamp,
    /// One of the lines at its last time. Most sections have only this one, so it is kept in place.
    line: Mark,
    others: Box<[Mark]>,
}

/// A hash of a line's text, and its ordinal.
type Mark = (u64, u64);

fn mark(entry: &Entry<'_>) -> Mark {
    (xxh3_64(identity_of(entry.text)), entry.ordinal)
}

impl Edges {
    /// Notes a section that begins at this row of its part, and ends with `ending`.
    pub fn note(
        &mut self,
        (stream, section, row): (u64, &Section<'_>, u32),
        ending: &[Entry<'_>],
        refusals: &mut Refusals,
    ) -> Result<()> {
        let (Section { first, last, .. }, Some((line, others))) = (*section, ending.split_last())
        else {
            return Ok(());
        };
        let edge =
            Edge { first, last, line: mark(line), others: others.iter().map(mark).collect() };
        let [recent, earlier] = &mut self.generations;
        let before = recent.insert(stream, edge).or_else(|| earlier.remove(&stream));
        // A section of one instant meets its own end when it is resent unchanged.
        let Some(before) = before.filter(|own| own.last == first && *own != recent[&stream]) else {
            return Ok(());
        };
        let mut seen = Seen::default();
        for &(text, ordinal) in before.others.iter().chain([&before.line]) {
            seen.insert(text, ordinal);
        }
        let body = Body::parse(section.body)?;
        let opening = body.clone().flatten().take_while(|entry| entry.time == first.0);
        for (row, entry) in (row..).zip(opening) {
            if seen.contains(mark(&entry).0, entry.ordinal) && !has_no_twin(entry.text) {
                refusals.add_row(Reason::Repeat, row, || example(&body, &entry));
            }
        }
        Ok(())
    }

    /// Forgets the streams that have been silent since the last call.
    pub fn age(&mut self) {
        self.generations = [HashMap::new(), std::mem::take(&mut self.generations[0])];
    }
}

fn example(body: &Body<'_>, entry: &Entry<'_>) -> String {
    let line = String::from_utf8_lossy(line_of(entry.text));
    let line: String = line.chars().take(EXAMPLE_CHARS).collect();
    let stream = Labels::from_packed(body.labels.packed()).to_string();
    format!(
        "the line {line:?} at {} of {stream:.EXAMPLE_CHARS$} also ended the stream's last request, and \
         counts once. If it was logged twice, give lines a position such as log.file.record_offset, \
         or requests an Idempotency-Key",
        entry.time
    )
}
