//! Names the lines of a request that another request has stored, unless they are plainly a resend.
//!
//! They may be twins that a batch's edge parted, or a log that is read again. The bytes are the same,
//! so they count once, and the sender is told. Nothing that is stored depends on that notice.
//!
//! A table remembers its recent lines by hash, and looks for older ones in its files. So the answer
//! is the same in any order of arrival, and under any owner.

mod clocks;
mod memory;
mod search;

use std::sync::OnceLock;

use hashbrown::HashMap;
use itertools::izip;
use treering_core::{FileMeta, Key, Labels, Reason, Refusals, Result, Timestamp};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::clocks::Clock;
pub(crate) use self::{
    clocks::Clocks,
    memory::{SearchMemory, Shares},
};
use crate::{
    edge::Edge,
    entry::{Entry, identity_of, line_of, unobserved},
    lone_line::shows_fine_clock,
    ordinal::{COUNT_BITS, are_copies, share_key},
    origin::{has_no_twin, reading_of},
    part::{Body, Part, Section},
};

const EXAMPLE_CHARS: usize = 120;
/// How much of each stream outlasts a flush in memory, for retries to need no file.
const KEPT_NANOS: i64 = 30_000_000_000;
const KEPT_LINES: usize = 16 << 10;
/// The line had its section's first or last time.
const AT_EDGE: u32 = 1;
const ALONE: u32 = 2;
const UNFROZEN: u32 = 4;

/// The first copy of each unflushed line, and of some before them.
pub(crate) struct RecentLines {
    streams: HashMap<u64, RecentStream>,
    /// A stream that is not listed has no line from this time on.
    floor: Timestamp,
    /// No stream's `floor` or `repeats_end` is later, so a section from here on needs no look.
    doubt_end: Timestamp,
    /// How many lines are frozen, and how many came since.
    unflushed: [usize; 2],
}

struct RecentStream {
    /// By time and text.
    lines: Vec<Mark>,
    /// Lines before this time may be only in files.
    floor: Timestamp,
    /// No line from this time on has come in two different sections.
    repeats_end: Timestamp,
    is_active: bool,
    clock: Option<Clock>,
}

#[derive(Clone, Copy)]
struct Mark {
    time: i64,
    text: u32,
    ordinal: u64,
    /// A hash of its section's lines, or else of [its reading](reading_of), above
    /// [`AT_EDGE`], [`ALONE`] and [`UNFROZEN`].
    section: u32,
}

impl Mark {
    fn of(entry: &Entry<'_>) -> Self {
        // With the count in the hash, a request's many twins are not all compared with each other.
        let seed = entry.time as u64 ^ entry.ordinal << (64 - COUNT_BITS);
        let identity = identity_of(entry.text);
        let text =
            xxh3_64_with_seed(unobserved(identity).as_deref().unwrap_or(identity), seed) as u32;
        Self { time: entry.time, text, ordinal: entry.ordinal, section: 0 }
    }

    fn place(&self) -> (i64, u32) {
        (self.time, self.text)
    }

    fn shares_section(&self, other: &Self) -> bool {
        self.section | UNFROZEN == other.section | UNFROZEN
    }

    fn alike_in(self, sorted: &[Self]) -> impl Iterator<Item = &Self> {
        let later = &sorted[sorted.partition_point(|mark| mark.place() < self.place())..];
        later.iter().take_while(move |mark| mark.place() == self.place())
    }

    fn copy_in<'a>(&self, sorted: &'a [Self]) -> Option<&'a Self> {
        self.alike_in(sorted).find(|mark| are_copies(mark.ordinal, self.ordinal))
    }
}

/// Adds a mark for each of a section's lines, in their order.
fn mark(section: &Section<'_>, body: Body<'_>, marks: &mut Vec<Mark>) {
    let start = marks.len();
    marks.extend(body.flatten().map(|entry| {
        let reading = reading_of(entry.time, entry.text);
        let section = reading.map_or(0, |reading| (xxh3_64(reading) as u32) << 3 | UNFROZEN);
        Mark { section, ..Mark::of(&entry) }
    }));
    let texts = marks[start..].iter().map(|mark| mark.text);
    let hash = texts.fold(0, |all: u32, text| all.wrapping_mul(31).wrapping_add(text));
    let edge = if marks.len() == start + 1 { AT_EDGE | ALONE } else { AT_EDGE };
    for mark in marks[start..].iter_mut().filter(|mark| mark.section == 0) {
        let is_at_edge = [section.first.0, section.last.0].contains(&mark.time);
        mark.section = hash << 3 | UNFROZEN | if is_at_edge { edge } else { 0 };
    }
}

pub(crate) fn stream_hash(key: Key, packed_labels: &str) -> u64 {
    key.0 ^ xxh3_64(packed_labels.as_bytes())
}

/// Internal tenants' lines have no sender to tell.
fn senders_sections<'a>(part: Part<'a>) -> impl Iterator<Item = Result<(Section<'a>, Body<'a>)>> {
    let sections = (!part.tenant.contains('/')).then_some(part).into_iter().flatten();
    sections.map(|section| section.and_then(|section| Ok((section, Body::parse(section.body)?))))
}

impl RecentLines {
    pub fn after(list: &[FileMeta]) -> Self {
        let floor = list.iter().map(|file| file.time.end).max().unwrap_or(Timestamp::MIN);
        Self { streams: HashMap::new(), floor, doubt_end: floor, unflushed: [0; 2] }
    }

    /// Notes a part that is in the log.
    pub fn note(&mut self, part: Part<'_>) -> Result<()> {
        for section in senders_sections(part) {
            let (section, body) = section?;
            body.prefetch();
            let hash = stream_hash(section.key, body.labels.packed());
            let stream = self.streams.entry(hash).or_insert(RecentStream {
                lines: Vec::new(),
                floor: self.floor,
                repeats_end: Timestamp::MIN,
                is_active: true,
                clock: None,
            });
            self.unflushed[1] += stream.note(&section, body);
            self.doubt_end = self.doubt_end.max(stream.floor).max(stream.repeats_end);
        }
        Ok(())
    }

    /// The sections of a part that has been noted, which may share lines with other sections.
    pub fn suspects<'a>(&self, part: Part<'a>, first_rows: &[u32]) -> Result<Vec<Suspect<'a>>> {
        let mut suspects = Vec::new();
        for (section, &first_row) in senders_sections(part).zip(first_rows) {
            let (section, body) = section?;
            if section.first >= self.doubt_end {
                continue;
            }
            let stream = self.streams.get(&stream_hash(section.key, body.labels.packed()));
            let Some(stream) =
                stream.filter(|stream| section.first < stream.floor.max(stream.repeats_end))
            else {
                continue;
            };
            let mut marks = Vec::new();
            mark(&section, body.clone(), &mut marks);
            let copies = marks.iter().map(|mark| match mark.copy_in(&stream.lines) {
                Some(first) if first.shares_section(mark) => Stored::Now,
                Some(first) if share_key(first.ordinal, mark.ordinal) => Stored::Now,
                Some(first) if first.section & ALONE != 0 => Stored::Alone,
                Some(first) if first.section & AT_EDGE != 0 => Stored::AtEdge,
                Some(_) => Stored::Inside,
                None => Stored::Now,
            });
            let mut entries = Vec::from_iter(body.clone().flatten());
            Edge::set(&mut entries);
            suspects.push(Suspect {
                stored: copies.collect(),
                is_in_file: vec![false; entries.len()],
                entries,
                may_be_in_files: section.first < stream.floor,
                section,
                body,
                first_row,
                marks,
                by_place: OnceLock::new(),
            });
        }
        Ok(suspects)
    }

    pub fn freeze(&mut self) {
        self.unflushed = [self.unflushed.iter().sum(), 0];
        let lines = self.streams.values_mut().flat_map(|stream| &mut stream.lines);
        lines.for_each(|line| line.section &= !UNFROZEN);
    }

    /// The frozen lines are in files. Forgets most of them, and the streams that have gone silent.
    pub fn flushed(&mut self) {
        self.streams.retain(|_, stream| {
            let newest = Timestamp(stream.lines.last().map_or(i64::MIN, |line| line.time));
            if !std::mem::take(&mut stream.is_active) {
                self.floor = self.floor.max(stream.floor).max(newest.plus_nanos(1));
                return false;
            }
            let surplus =
                stream.lines.iter().rev().nth(KEPT_LINES).map_or(i64::MIN, |line| line.time);
            let floor = newest.plus_nanos(-KEPT_NANOS).max(Timestamp(surplus).plus_nanos(1));
            stream.lines.retain(|line| line.time >= floor.0 || line.section & UNFROZEN != 0);
            stream.lines.shrink_to_fit();
            stream.floor = stream.floor.max(floor);
            self.doubt_end = self.doubt_end.max(floor);
            true
        });
        self.unflushed[0] = 0;
    }

    /// What flushes would free.
    pub fn memory_bytes(&self) -> usize {
        self.unflushed.iter().sum::<usize>() * size_of::<Mark>()
    }
}

impl RecentStream {
    /// Returns how many of the section's lines are new.
    fn note(&mut self, section: &Section<'_>, body: Body<'_>) -> usize {
        self.is_active = true;
        if shows_fine_clock(section.first, section.last) {
            self.clock = Some(Clock::Fine);
        }
        let lines = &mut self.lines;
        let known = lines.len();
        let mut unsorted = lines.len();
        let overlaps = lines.last().is_some_and(|line| line.time >= section.first.0);
        mark(section, body, lines);
        if overlaps {
            unsorted = lines[..known].partition_point(|line| line.time < section.first.0);
            for line in lines.split_off(known) {
                match line.copy_in(&lines[unsorted..known]) {
                    None => lines.push(line),
                    Some(first) if first.shares_section(&line) => {}
                    Some(_) => {
                        self.repeats_end = self.repeats_end.max(Timestamp(line.time).plus_nanos(1));
                    }
                }
            }
        }
        lines[unsorted..].sort_by_key(Mark::place);
        // One section may have two readings of a line.
        let are_readings = |pair: &&[Mark]| {
            pair[0].place() == pair[1].place()
                && pair[0].ordinal == pair[1].ordinal
                && !pair[0].shares_section(&pair[1])
        };
        if let Some(pair) = lines[unsorted..].windows(2).rfind(are_readings) {
            self.repeats_end = self.repeats_end.max(Timestamp(pair[0].time).plus_nanos(1));
        }
        lines.len() - known
    }
}

/// How the first copy of a line came.
#[derive(Clone, Copy, PartialEq)]
enum Stored {
    /// In this very section, or with its key, or in its reading of a file.
    Now,
    /// At the same edge of a section, which may be this one.
    Likewise,
    Inside,
    Alone,
    /// Among the first or last lines of another section.
    AtEdge,
}

pub(crate) struct Suspect<'a> {
    section: Section<'a>,
    body: Body<'a>,
    first_row: u32,
    entries: Vec<Entry<'a>>,
    marks: Vec<Mark>,
    /// The suspect's lines in the order of [`Mark::place`], once a file has a line at the time of one.
    by_place: OnceLock<Vec<usize>>,
    stored: Vec<Stored>,
    /// The oldest file that has a line has its first copy.
    is_in_file: Vec<bool>,
    pub may_be_in_files: bool,
}

impl Suspect<'_> {
    pub fn name_repeats(&self, refusals: &mut Refusals) {
        let lines = Vec::from_iter(izip!(&self.entries, self.stored.iter().copied(), 0..));
        let instants = Vec::from_iter(lines.chunk_by(|a, b| a.0.time == b.0.time));
        let is_old =
            instants.iter().map(|instant| instant.iter().all(|line| line.1 != Stored::Now));
        let is_old = Vec::from_iter(is_old);
        // Such a section fits between others, though it may add no line.
        let meets_at_edges =
            self.stored.iter().any(|stored| matches!(stored, Stored::AtEdge | Stored::Alone))
                && lines.iter().all(|&(entry, stored, _)| {
                    stored == Stored::Now
                        || (stored == Stored::Inside) == (entry.edge == Edge::INSIDE)
                });
        for (at, instant) in instants.iter().enumerate() {
            // A batch's edge parts one instant. Several in a row, or a whole section, were sent before.
            let has_old_neighbour =
                is_old[..at].last() == Some(&true) || is_old.get(at + 1) == Some(&true);
            let is_resent = is_old[at] && (has_old_neighbour || instants.len() == 1);
            for &(entry, stored, row) in *instant {
                let is_named = match stored {
                    Stored::Now => false,
                    _ if reading_of(entry.time, entry.text).is_some() => true,
                    _ if has_no_twin(entry.text) => false,
                    Stored::AtEdge | Stored::Alone => meets_at_edges || !is_resent,
                    Stored::Likewise | Stored::Inside => !is_resent,
                };
                if is_named {
                    refusals.add_row(Reason::Repeat, self.first_row + row, || self.example(entry));
                }
            }
        }
    }

    fn example(&self, entry: &Entry<'_>) -> String {
        let line = String::from_utf8_lossy(line_of(entry.text));
        let line: String = line.chars().take(EXAMPLE_CHARS).collect();
        let stream = Labels::from_packed(self.body.labels.packed()).to_string();
        let cause = if reading_of(entry.time, entry.text).is_some() {
            "was observed twice at one position, and counts once. If it is from two machines or \
             files, tell them apart by host.name or log.file.path"
        } else {
            "also came in another request, and counts once. If it was logged twice, give lines a \
             position such as log.file.record_offset, or requests an Idempotency-Key"
        };
        format!("the line {line:?} at {} of {stream:.EXAMPLE_CHARS$} {cause}", entry.time)
    }
}
