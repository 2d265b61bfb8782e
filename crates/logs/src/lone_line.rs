//! A line at a whole second that is its stream's only one in its request.
//!
//! Its clock may have only seconds, and then the same line in another request is a new one. Or it may be finer, and
//! then that is a resend. The gateway cannot tell, and knows the line by its request. Its writer has the stream's
//! other lines, and if those show a finer clock it stores the line as known by its content. Either origin is an
//! alias of the other, so a copy that was stored before the clock showed still counts as the same line.

use bytes::Bytes;
use hashbrown::HashSet;
use itertools::Itertools;
use treering_core::{Result, Tenant, Timestamp};

use crate::{
    entry::Entry,
    ordinal::with_fine_clock,
    origin::{is_whole_second, observed_apart},
    part::{Body, EntryWriter, Part, PartWriter, Section},
    twins::stream_hash,
};

pub(crate) struct LoneLine<'a> {
    pub section: Section<'a>,
    pub entry: Entry<'a>,
    /// See [`stream_hash`].
    pub stream: u64,
    labels: &'a str,
    ordinal_if_fine: u64,
}

impl<'a> LoneLine<'a> {
    fn of(section: Section<'a>) -> Option<Self> {
        if section.first != section.last || !is_whole_second(section.first) {
            return None;
        }
        let body = Body::parse(section.body).ok()?;
        let labels = body.labels.packed();
        let entry = body.exactly_one().ok()?.ok()?;
        // Such a line's origin has its observed time, which tells twins apart with any clock.
        let ordinal_if_fine =
            with_fine_clock(entry.ordinal).filter(|_| observed_apart(entry.text).is_none())?;
        let stream = stream_hash(section.key, labels);
        Some(Self { section, entry, stream, labels, ordinal_if_fine })
    }

    /// Those of a part. One that is damaged is refused later.
    pub fn all_in(part: &'a [u8]) -> Vec<Self> {
        let sections = Part::parse(part).into_iter().flatten().flatten();
        sections.filter_map(Self::of).collect()
    }
}

/// Whether some lines of a stream, which begin and end at these times, show a clock finer than seconds.
pub(crate) fn shows_fine_clock(first: Timestamp, last: Timestamp) -> bool {
    !is_whole_second(first) || !is_whole_second(last)
}

/// The part, in which the lone lines of the `fine` streams are known by their content.
pub(crate) fn settle(part: &Bytes, fine: &HashSet<u64>) -> Result<Bytes> {
    if fine.is_empty() {
        return Ok(part.clone());
    }
    let sections = Part::parse(part)?;
    let mut settled = PartWriter::new(&Tenant::from_stored(sections.tenant), part.len());
    for section in sections {
        let section = section?;
        match LoneLine::of(section).filter(|line| fine.contains(&line.stream)) {
            Some(LoneLine { entry, labels, ordinal_if_fine, .. }) => {
                let mut entries = EntryWriter::default();
                entries.push(entry.time, ordinal_if_fine, entry.text);
                settled.section(section.key, labels, &entries);
            }
            None => settled.copy(&section),
        }
    }
    Ok(settled.finish())
}
