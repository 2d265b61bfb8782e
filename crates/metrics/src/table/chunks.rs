//! Unflushed samples: for each series, a chain of cache lines that is only appended to.
//!
//! One thread writes. A sample is appended when its log record is made, so that the next write can
//! see it, and shown to readers when the record is durable, by publishing the chain's new end.
//! Readers take no lock, and the memory goes with the last of them.
//!
//! A chain is a run of [`Code`]s. A flagged one has its time from [`Chunks::base_ms`] and its value
//! from 0. Any other has the change in the step between times, and its value from the one before.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, Ordering},
};

use treering_core::Result;

use super::{
    fresh::Fresh,
    index::{Entries, Index, IndexWriter, Probe},
    prefetch::prefetch,
};
use crate::{
    codec::cursor::{Cursor, PADDING},
    id::Id,
    row::{Code, Decoded, Sample, take_histogram},
    samples::Millis,
};

const LINE_BYTES: u32 = 64;
const SEGMENT_LINES: usize = 512;
/// The last word of a line is the number of the next.
const LINK_WORD: usize = 15;
const LINK_OFFSET: u32 = 4 * LINK_WORD as u32;
/// A chain's first line starts with the series' id and the published end.
const END_WORD: usize = 3;
const FIRST_OFFSET: u32 = 4 * (END_WORD as u32 + 1);
/// Chains that began together are of the same few scrapes, and so grow together. A power of two.
const LINES_OF_A_MARK: usize = 16;
/// Stands for the first line of a chain that has none yet.
pub const UNSTARTED: u32 = u32::MAX;
/// Enough for some minutes of a typical series.
const WARMED_LINES: usize = 4;
/// Places in chains are bytes counted in 32 bits, and one more write must fit.
const FULL_BYTES: usize = 3 << 30;

#[derive(Default)]
#[repr(align(64))]
struct Line([AtomicU32; 16]);

thread_local! {
    static SEGMENTS: Fresh<[Line; SEGMENT_LINES]> = const { Fresh::new(new_segment) };
}

fn new_segment() -> Box<[Line; SEGMENT_LINES]> {
    let lines: Box<[Line]> = (0..SEGMENT_LINES).map(|_| Line::default()).collect();
    lines.try_into().ok().expect("it has that length")
}

/// Gets this thread ready to give so many chains a new line.
pub fn prepare_lines(chains: usize) {
    SEGMENTS.with(|segments| segments.prepare(chains.div_ceil(SEGMENT_LINES)));
}

/// The writer's place in one series' chain.
#[derive(Clone, Copy, Default)]
pub struct Tail {
    first_line: u32,
    /// The byte after the last that was appended, or 0 if there is no chain.
    end: u32,
}

impl Tail {
    #[inline]
    pub fn is_started(self) -> bool {
        self.end != 0
    }

    #[inline]
    pub fn first_line(self) -> u32 {
        self.first_line
    }
}

pub struct Chunks {
    segments: boxcar::Vec<Box<[Line; SEGMENT_LINES]>>,
    /// By segment, for each [`LINES_OF_A_MARK`] lines, the last record that published a chain which
    /// begins there. Records count from 1.
    marks: boxcar::Vec<[AtomicU32; SEGMENT_LINES / LINES_OF_A_MARK]>,
    /// The first lines, by id.
    index: Index,
    base_ms: OnceLock<i64>,
    first_ms: AtomicI64,
    last_ms: AtomicI64,
    has_histograms: AtomicBool,
    records: AtomicU64,
}

impl Chunks {
    #[inline]
    fn line(&self, number: u32) -> &[AtomicU32; 16] {
        &self.segments[number as usize / SEGMENT_LINES][number as usize % SEGMENT_LINES].0
    }

    #[inline]
    fn id_at(&self, first_line: u32) -> Id {
        let word = |at: usize| self.line(first_line)[at].load(Ordering::Relaxed);
        Id { family: word(0), group: word(1), ordinal: word(2) }
    }

    #[inline]
    pub fn warm_start(&self, tail: Tail) {
        prefetch(self.line(tail.first_line));
    }

    /// Shows a chain up to where it was at `tail`. Records are published one at a time.
    #[inline]
    pub fn publish(&self, tail: Tail) {
        self.line(tail.first_line)[END_WORD].store(tail.end, Ordering::Release);
        let record = self.records.load(Ordering::Relaxed) + 1;
        self.mark(tail.first_line).store(short_count(record), Ordering::Relaxed);
    }

    #[inline]
    fn mark(&self, line: u32) -> &AtomicU32 {
        let marks = &self.marks[line as usize / SEGMENT_LINES];
        &marks[line as usize % SEGMENT_LINES / LINES_OF_A_MARK]
    }

    /// Lists the positions of the chains, given by their first lines, to which a whole record after the first so
    /// many [`Self::records`] may have added, and of those that are [`UNSTARTED`]. The marks stay in the
    /// processor's cache, where the chains do not.
    pub fn list_marked(&self, first_lines: &[u32], records: u64, out: &mut Vec<usize>) {
        let least = short_count(records + 1);
        let mut start = 0;
        let shares_a_mark = |a: &u32, b: &u32| (a ^ b) < LINES_OF_A_MARK as u32;
        for lines in first_lines.chunk_by(shares_a_mark) {
            if lines[0] == UNSTARTED || self.mark(lines[0]).load(Ordering::Relaxed) >= least {
                out.extend(start..start + lines.len());
            }
            start += lines.len();
        }
    }

    /// Follows the last [`Self::publish`] of each record.
    pub fn end_record(&self) {
        self.records.fetch_add(1, Ordering::Release);
    }

    /// How many records are published whole. A reader that saw this count before it read has them all.
    pub fn records(&self) -> u64 {
        self.records.load(Ordering::Acquire)
    }

    pub fn base_ms(&self) -> i64 {
        self.base_ms.get().copied().unwrap_or(0)
    }

    /// Covers every sample.
    pub fn time(&self) -> Millis {
        let [first, last] = [&self.first_ms, &self.last_ms].map(|ms| ms.load(Ordering::Relaxed));
        Millis { first, last }
    }

    pub fn has_histograms(&self) -> bool {
        self.has_histograms.load(Ordering::Relaxed)
    }

    pub fn series_count(&self) -> usize {
        self.index.count()
    }

    pub fn memory_bytes(&self) -> usize {
        self.segments.count() * size_of::<[Line; SEGMENT_LINES]>() + self.index.memory_bytes()
    }

    /// One series' samples, durable or not, at the times that are wanted.
    pub fn samples(&self, tail: Tail, is_wanted: impl Fn(i64) -> bool) -> Vec<(i64, Sample)> {
        let mut floats = Vec::new();
        let mut histograms = Vec::new();
        let mut codes = Vec::new();
        self.copy(tail, &mut codes);
        let float = |ms, value| floats.extend(is_wanted(ms).then_some((ms, Sample::Float(value))));
        let decoded = decode(&codes, self.base_ms(), float, |ms, mut cursor| {
            if is_wanted(ms) {
                histograms.push((ms, Sample::Histogram(take_histogram(&mut cursor)?)));
            }
            Ok(())
        });
        decoded.expect("a table wrote the codes");
        floats.append(&mut histograms);
        floats
    }

    pub fn reader(&self) -> ChunkReader<'_> {
        ChunkReader { chunks: self, entries: self.index.entries() }
    }

    /// Replaces `out` with a chain's codes up to `tail`, and padding.
    #[inline]
    pub fn copy(&self, tail: Tail, out: &mut Vec<u8>) {
        self.copy_after(Tail::default(), tail, out);
    }

    /// Copies a chain's codes up to `tail`, without those that it had at `read`.
    #[inline(always)]
    pub fn copy_after(&self, read: Tail, tail: Tail, out: &mut Vec<u8>) {
        out.clear();
        let (mut number, mut start) = match read.is_started() {
            true => (read.end / LINE_BYTES, read.end % LINE_BYTES),
            false => (tail.first_line, FIRST_OFFSET),
        };
        while tail.is_started() {
            let words = self.line(number).each_ref().map(|word| word.load(Ordering::Relaxed));
            let bytes = words.map(u32::to_le_bytes);
            let before = out.len();
            match start {
                0 => out.extend_from_slice(bytes.as_flattened()),
                FIRST_OFFSET => {
                    out.extend_from_slice(&bytes.as_flattened()[FIRST_OFFSET as usize..])
                }
                _ => out.extend_from_slice(&bytes.as_flattened()[start as usize..]),
            }
            let is_last = number == tail.end / LINE_BYTES;
            let end = if is_last { tail.end % LINE_BYTES } else { LINK_OFFSET };
            out.truncate(before + (end - start) as usize);
            if is_last {
                break;
            }
            number = words[LINK_WORD];
            start = 0;
        }
        out.extend(PADDING);
    }

    /// Brings the start of some chains into the processor's cache, a line of each at a time.
    pub fn warm(&self, mut lines: Vec<u32>) {
        lines.iter().for_each(|&line| prefetch(self.line(line)));
        for _ in 1..WARMED_LINES {
            lines.retain_mut(|line| {
                // The first line of all is no chain's next.
                *line = self.line(*line)[LINK_WORD].load(Ordering::Acquire);
                prefetch(self.line(*line));
                *line != 0
            });
        }
    }

    /// A chain as far as it is published.
    #[inline]
    pub fn published(&self, first_line: u32) -> Tail {
        Tail { first_line, end: self.line(first_line)[END_WORD].load(Ordering::Acquire) }
    }
}

#[inline]
fn short_count(records: u64) -> u32 {
    records.min(u32::MAX.into()) as u32
}

/// Series that came together have neighbouring ordinals, and are read together.
#[inline]
fn probe(id: Id) -> Probe {
    let mixed = (id.prefix() ^ u64::from(id.ordinal)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    Probe { start: id.ordinal, step: (mixed >> 32) as u32 }
}

pub struct ChunkReader<'a> {
    pub chunks: &'a Chunks,
    entries: Arc<Entries>,
}

impl ChunkReader<'_> {
    /// The published part of a series' chain.
    #[inline]
    pub fn find(&self, id: Id) -> Option<Tail> {
        let line =
            self.entries.candidates(probe(id)).find(|&line| self.chunks.id_at(line) == id)?;
        Some(self.chunks.published(line)).filter(|tail| tail.is_started())
    }

    /// A series' published tail, if that is past what was `read`. Prefetches the line where the rest begins.
    #[inline]
    pub fn grown(&self, id: Id, read: Tail) -> Option<Tail> {
        if !read.is_started() {
            return self.find(id);
        }
        let grown = Some(self.chunks.published(read.first_line))
            .filter(|published| published.end != read.end);
        grown.inspect(|_| prefetch(self.chunks.line(read.end / LINE_BYTES)))
    }

    /// Brings some series' chains into the processor's cache, a step of all of them at a time.
    pub fn warm(&self, ids: impl Iterator<Item = Id> + Clone) {
        ids.clone().for_each(|id| self.entries.warm(probe(id)));
        self.chunks.warm(ids.filter_map(|id| self.entries.candidates(probe(id)).next()).collect());
    }

    /// Each series' id and first line, in no order.
    pub fn series(&self) -> impl Iterator<Item = (Id, u32)> {
        self.entries.numbers().map(|line| (self.chunks.id_at(line), line))
    }
}

pub struct ChunkWriter {
    pub chunks: Arc<Chunks>,
    index: IndexWriter,
    lines: u32,
}

impl ChunkWriter {
    pub fn new(expected_series: usize) -> Self {
        let first_ms = Millis::EMPTY.first.into();
        let last_ms = Millis::EMPTY.last.into();
        let chunks = Chunks {
            segments: Default::default(),
            marks: Default::default(),
            index: Default::default(),
            base_ms: Default::default(),
            first_ms,
            last_ms,
            has_histograms: Default::default(),
            records: Default::default(),
        };
        Self { chunks: Arc::new(chunks), index: IndexWriter::new(expected_series), lines: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.lines as usize * LINE_BYTES as usize >= FULL_BYTES
    }

    /// Notes the time of samples that are about to be appended, and returns the base time.
    pub fn cover(&mut self, time: Millis, base_ms: i64) -> i64 {
        self.chunks.first_ms.fetch_min(time.first, Ordering::Relaxed);
        self.chunks.last_ms.fetch_max(time.last, Ordering::Relaxed);
        *self.chunks.base_ms.get_or_init(|| base_ms)
    }

    pub fn note_histogram(&mut self) {
        self.chunks.has_histograms.store(true, Ordering::Relaxed);
    }

    #[inline]
    fn new_line(&mut self) -> u32 {
        if (self.lines as usize).is_multiple_of(SEGMENT_LINES) {
            assert!(self.lines < u32::MAX / LINE_BYTES - SEGMENT_LINES as u32, "no flush came");
            self.chunks.marks.push(Default::default());
            self.chunks.segments.push(SEGMENTS.with(Fresh::take));
        }
        self.lines += 1;
        self.lines - 1
    }

    /// Starts the chain of a series that has none.
    pub fn start(&mut self, id: Id) -> Tail {
        let first_line = self.new_line();
        let chunks = &*self.chunks;
        for (word, value) in chunks.line(first_line).iter().zip([id.family, id.group, id.ordinal]) {
            word.store(value, Ordering::Relaxed);
        }
        self.index.insert(&chunks.index, first_line, |line| probe(chunks.id_at(line)));
        Tail { first_line, end: first_line * LINE_BYTES + FIRST_OFFSET }
    }

    /// Asks for the line that the next code goes in.
    #[inline]
    pub fn warm(&self, tail: Tail) {
        if tail.is_started() {
            prefetch(self.chunks.line(tail.end / LINE_BYTES));
        }
    }

    #[inline(always)]
    pub fn append(&mut self, tail: &mut Tail, code: Code) {
        let offset = tail.end % LINE_BYTES;
        if offset >= LINK_OFFSET - 4 || offset % 4 + code.length > 8 {
            return self.append_across(tail, code);
        }
        let line = self.chunks.line(tail.end / LINE_BYTES);
        let word = offset as usize / 4;
        let added = (code.bytes as u64) << (8 * (offset % 4));
        line[word].store(line[word].load(Ordering::Relaxed) | added as u32, Ordering::Relaxed);
        line[word + 1].store((added >> 32) as u32, Ordering::Relaxed);
        tail.end += code.length;
    }

    /// For a code that takes more than two words, or may reach the next line.
    fn append_across(&mut self, tail: &mut Tail, Code { mut bytes, mut length }: Code) {
        loop {
            let line = self.chunks.line(tail.end / LINE_BYTES);
            let mut offset = tail.end % LINE_BYTES;
            while length > 0 && offset < LINK_OFFSET {
                let word = &line[offset as usize / 4];
                let taken = length.min(4 - offset % 4);
                let added = (bytes as u32) << (8 * (offset % 4));
                word.store(word.load(Ordering::Relaxed) | added, Ordering::Relaxed);
                bytes >>= 8 * taken;
                length -= taken;
                offset += taken;
                tail.end += taken;
            }
            if length == 0 {
                return;
            }
            let next = self.new_line();
            self.chunks.line(tail.end / LINE_BYTES)[LINK_WORD].store(next, Ordering::Release);
            tail.end = next * LINE_BYTES;
        }
    }

    pub fn append_bytes(&mut self, tail: &mut Tail, bytes: &[u8]) {
        for piece in bytes.chunks(size_of::<u128>()) {
            let mut padded = [0; size_of::<u128>()];
            padded[..piece.len()].copy_from_slice(piece);
            self.append(
                tail,
                Code { bytes: u128::from_le_bytes(padded), length: piece.len() as u32 },
            );
        }
    }
}

/// Decodes what [`Chunks::copy`] gave, in the order that it was appended. A histogram is left as
/// [`crate::row::put_histogram`] wrote it.
#[inline]
pub fn decode(
    codes: &[u8],
    base_ms: i64,
    mut float: impl FnMut(i64, f64),
    mut histogram: impl FnMut(i64, Cursor<'_>) -> Result<()>,
) -> Result<()> {
    let mut cursor = Cursor(codes);
    let mut time_ms = 0i64;
    let mut step_ms = 0i64;
    let mut value = 0.0;
    while cursor.0.len() > PADDING.len() {
        let code = Decoded::take(&mut cursor)?;
        if code.flag {
            time_ms = base_ms.wrapping_add(code.step_ms);
            step_ms = 0;
            value = 0.0;
        } else {
            step_ms = step_ms.wrapping_add(code.step_ms);
            time_ms = time_ms.wrapping_add(step_ms);
        }
        if code.is_histogram() {
            histogram(time_ms, cursor)?;
            cursor.bytes()?;
        } else {
            value = code.float(value);
            float(time_ms, value);
        }
    }
    Ok(())
}
