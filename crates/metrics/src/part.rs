//! A part: the rows of a batch that belong to one database, on their way from gateway to writer.
//!
//! A series is named by 32 bits of its hash, or by its labels once the writer has asked for them.
//! Those bits alone would confuse series, so each group of names has a checksum of 64 more bits of
//! every hash in it, which the writer compares with that of the series it found.
//!
//! ```text
//! bytes tenant
//! for each of the parts that were joined, or the only one:
//!     varint series, varint rows, varint series with labels
//!     for each series with labels: varint twice the series skipped, plus 1 if a varint variant follows
//!     for each other series: 4 bytes of hash
//!     for each group of series: 8 bytes of checksum
//!     the labels, as symbols
//!     for each row: a code, flagged if it starts the next series, and any histogram
//! 8 zero bytes
//! ```
//!
//! A part with no rows seeds its series. In their place it has for each a signed number: twice the
//! tick of its newest sample, plus 1 if that was in the epoch before.
//!
//! A [`Rivalry`] goes before the counts: a count of no series and one row, a byte that is 1 for a
//! question, a varint count of taken rows, and each as a varint.
//!
//! After it, a count of no series and two rows, and a signed time, say that the rows are
//! [endings](crate::SampleBatch::ending_former).

use std::{
    cell::{Cell, RefCell},
    num::NonZeroU64,
    ops::Range,
};

use bytes::{Bytes, BytesMut};
use treering_core::{Error, LabelsRef, Result, Tenant, Timestamp};
use treering_engine::{Bounds, Rivalry};

use crate::{
    codec::cursor::{Cursor, PADDING, Put},
    id::{Id, group_of, shapes_group},
    identity::{Hasher, ShortHash, Variant, family_of},
    life::Tick,
    row::{Code, Decoded, Sample, checked_time, put_histogram},
    samples::Millis,
    source::{Source, siblings_hash},
    symbols::{CodedLabels, SymbolReader, SymbolWriter, Symbols},
};

/// The series that share a checksum.
const GROUP_SERIES: usize = 128;
const TYPICAL_ROW_BYTES: usize = 6;
/// Enough for the symbols of most series.
pub const LABELLED_SERIES_BYTES: usize = 64;
/// A part that carries labels has far fewer rows than its size suggests.
const MAX_RESERVED_ROWS: usize = 4 << 10;

/// No rows can come without a series.
const RIVALRY: [u8; 2] = [0, 1];
const ENDINGS: [u8; 2] = [0, 2];

const MAX_SPARE_BYTES: usize = 64 << 10;

/// Parts up to this size are cut from a block of the second, which saves two allocations each.
const SMALL_PART_BYTES: usize = 1 << 10;
const BLOCK_BYTES: usize = 8 << 10;

thread_local! {
    /// The buffers of this thread's last part. A request has hundreds, of a few rows each.
    static SPARE: Cell<Option<Box<Buffers>>> = const { Cell::new(None) };
    /// Where a part is put together, and what is left of the block.
    static OUTPUT: RefCell<(Vec<u8>, BytesMut)> = RefCell::default();
}

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    OUTPUT.with_borrow_mut(|(out, block)| {
        out.clear();
        write(out);
        if out.len() > SMALL_PART_BYTES {
            return std::mem::take(out).into();
        }
        if block.capacity() < out.len() {
            *block = BytesMut::with_capacity(BLOCK_BYTES);
        }
        block.extend_from_slice(out);
        block.split().freeze()
    })
}

/// What a series adds to its group's checksum, by its position there. The factor tells two series that changed places.
#[inline]
pub fn checksum_term(position: usize, check: u64) -> u64 {
    check.wrapping_mul(2 * position as u64 + 1)
}

#[derive(Default)]
struct Buffers {
    /// Which series have labels, and their variants.
    positions: Vec<u8>,
    prefixes: Vec<u8>,
    checksums: Vec<u64>,
    labels: Vec<u8>,
    symbols: SymbolWriter,
    codes: Vec<u8>,
}

pub struct PartWriter {
    buffers: Box<Buffers>,
    series: usize,
    labelled: usize,
    /// The position after that of the last series with labels.
    after_labelled: usize,
    rows: usize,
    starts_series: bool,
    time_ms: i64,
    /// The current series' last float.
    value: f64,
}

impl PartWriter {
    pub fn new(rows: usize, label_bytes: usize) -> Self {
        let mut buffers = SPARE.take().unwrap_or_default();
        buffers.prefixes.reserve(4 * rows);
        buffers.labels.reserve(label_bytes);
        buffers.codes.reserve(rows * TYPICAL_ROW_BYTES + 32);
        Self {
            buffers,
            series: 0,
            labelled: 0,
            after_labelled: 0,
            rows: 0,
            starts_series: false,
            time_ms: 0,
            value: 0.0,
        }
    }

    /// Starts a series that the writer probably knows.
    #[inline]
    pub fn series(&mut self, hash: ShortHash) {
        self.buffers.prefixes.extend_from_slice(&hash.prefix.to_le_bytes());
        self.start_series(hash.check);
    }

    /// Starts a series with its packed labels, in stretches. It adds nothing to the checksum.
    pub fn labelled_series(&mut self, packed: &[&str], variant: Variant) {
        let Buffers { positions, symbols, labels, .. } = &mut *self.buffers;
        let skipped = (self.series - self.after_labelled) as u64;
        positions.put_varint(2 * skipped + u64::from(variant != Variant::NONE));
        if variant != Variant::NONE {
            positions.put_varint(variant.bits());
        }
        symbols.put(packed, labels);
        self.start_series(0);
        self.labelled += 1;
        self.after_labelled = self.series;
    }

    #[inline]
    fn start_series(&mut self, check: u64) {
        let checksums = &mut self.buffers.checksums;
        if self.series.is_multiple_of(GROUP_SERIES) {
            checksums.push(0);
        }
        let checksum = &mut checksums[self.series / GROUP_SERIES];
        *checksum = checksum.wrapping_add(checksum_term(self.series % GROUP_SERIES, check));
        self.series += 1;
        self.starts_series = true;
        self.value = 0.0;
    }

    /// Makes the last series a seed, in a part that has no rows.
    pub fn seed(&mut self, Seed { newest, is_expected }: Seed) {
        self.buffers.codes.put_signed(2 * i64::from(newest.0) + i64::from(is_expected));
    }

    #[inline]
    pub fn float(&mut self, time_ms: i64, value: f64) {
        let (flag, step_ms) = self.start_row(time_ms);
        Code::float(flag, step_ms, self.value, value).put(&mut self.buffers.codes);
        self.value = value;
    }

    pub fn histogram(&mut self, time_ms: i64, flat: &[f64]) {
        let (flag, step_ms) = self.start_row(time_ms);
        Code::histogram(flag, step_ms).put(&mut self.buffers.codes);
        put_histogram(&mut self.buffers.codes, flat);
    }

    #[inline]
    fn start_row(&mut self, time_ms: i64) -> (bool, i64) {
        self.rows += 1;
        let step_ms = time_ms - std::mem::replace(&mut self.time_ms, time_ms);
        (std::mem::take(&mut self.starts_series), step_ms)
    }

    pub fn finish(mut self, tenant: &Tenant) -> Bytes {
        let Buffers { positions, prefixes, checksums, labels, symbols, codes } = &mut *self.buffers;
        let sections = [positions, prefixes, labels, codes];
        let section_bytes: usize = sections.iter().map(|section| section.len()).sum();
        let [positions, prefixes, labels, codes] = &sections;
        let part = written(|out| {
            out.reserve_exact(section_bytes + tenant.as_str().len() + 8 * checksums.len() + 32);
            out.put_bytes(tenant.as_str().as_bytes());
            out.put_varint(self.series as u64);
            out.put_varint(self.rows as u64);
            out.put_varint(self.labelled as u64);
            out.extend_from_slice(positions);
            out.extend_from_slice(prefixes);
            checksums.iter().for_each(|checksum| out.extend(checksum.to_le_bytes()));
            out.extend_from_slice(labels);
            out.extend_from_slice(codes);
            out.extend(PADDING);
        });
        if sections.iter().map(|section| section.capacity()).sum::<usize>() <= MAX_SPARE_BYTES {
            sections.into_iter().for_each(Vec::clear);
            checksums.clear();
            symbols.restart();
            SPARE.set(Some(self.buffers));
        }
        part
    }
}

/// One part with the rows of several, if they are of one tenant.
pub fn join(parts: &mut dyn Iterator<Item = &Bytes>) -> Option<Bytes> {
    let mut tenant = None;
    let mut pieces = Vec::with_capacity(parts.size_hint().0);
    for part in parts {
        let mut cursor = Cursor(part);
        let part_tenant = cursor.bytes().ok()?;
        pieces.push(
            cursor
                .0
                .strip_suffix(&PADDING)
                .filter(|_| *tenant.get_or_insert(part_tenant) == part_tenant)?,
        );
    }
    Some(assemble(tenant?, &pieces))
}

pub fn with_rivalry(part: &[u8], rivalry: &Rivalry) -> Bytes {
    let mut head = RIVALRY.to_vec();
    head.push(rivalry.is_question.into());
    head.put_varint(rivalry.taken.len() as u64);
    rivalry.taken.iter().for_each(|&row| head.put_varint(row.into()));
    with_head(part, &head)
}

pub fn as_endings(part: &[u8], since_ms: i64) -> Bytes {
    let mut head = ENDINGS.to_vec();
    head.put_signed(since_ms);
    with_head(part, &head)
}

fn with_head(part: &[u8], head: &[u8]) -> Bytes {
    let mut cursor = Cursor(part);
    let tenant = cursor.bytes().expect("the part was just encoded");
    assemble(tenant, &[head, &cursor.0[..cursor.0.len() - PADDING.len()]])
}

fn assemble(tenant: &[u8], pieces: &[&[u8]]) -> Bytes {
    let bytes: usize = pieces.iter().map(|piece| piece.len()).sum();
    written(|out| {
        out.reserve_exact(tenant.len() + bytes + 2 * PADDING.len());
        out.put_bytes(tenant);
        pieces.iter().for_each(|piece| out.extend_from_slice(piece));
        out.extend(PADDING);
    })
}

pub struct Row {
    /// A position in [`ParsedPart::series`].
    pub series: u32,
    pub time_ms: i64,
    pub sample: Sample,
}

#[derive(Clone, Copy)]
pub struct PartSeries {
    /// Of its hash.
    pub prefix: u32,
    /// A position in [`ParsedPart::labelled`], if its labels were sent.
    pub labelled: Option<u32>,
    pub first_row: u32,
}

/// A series that came with labels, which have the same position in [`ParsedPart::symbols`].
pub struct Labelled {
    pub hash: ShortHash,
    pub whole_hash: u128,
    pub variant: Variant,
    pub family: u32,
    pub group: u32,
    /// See [`ShortHash::shown_for`].
    pub shown: Option<ShortHash>,
    /// The [`siblings_hash`] of a series that relabelling has changed.
    pub siblings: Option<NonZeroU64>,
}

impl Labelled {
    /// See [`Id::names`].
    #[inline]
    pub fn names(&self) -> [Option<u32>; 2] {
        Id { family: self.family, group: self.group, ordinal: 0 }.names()
    }
}

/// What a new epoch inherits of a series, besides its labels.
#[derive(Clone, Copy)]
pub struct Seed {
    pub newest: Tick,
    /// The series had a sample in the epoch just before.
    pub is_expected: bool,
}

pub struct ParsedPart<'a> {
    pub tenant: &'a str,
    pub series: Vec<PartSeries>,
    /// Stretches of `series`, each with its checksum.
    pub groups: Vec<(Range<usize>, u64)>,
    pub labelled: Vec<Labelled>,
    pub symbols: Symbols,
    /// The labels of `symbols`, still coded as they came.
    pub coded_labels: Vec<CodedLabels<'a>>,
    pub rows: Vec<Row>,
    /// Each with its position in `labelled`.
    pub seeds: Vec<(usize, Seed)>,
    pub time: Millis,
    pub rivalry: Rivalry,
    /// The rows that are endings, with the time at which their series got other labels.
    pub endings: Vec<(Range<u32>, i64)>,
    /// The rows and bytes of each of the parts that were joined.
    pieces: Vec<(Range<u32>, &'a [u8])>,
}

impl<'a> ParsedPart<'a> {
    /// Checks every time against `bounds`, and the key of each series that comes with labels.
    /// Any other series had its key checked when the database first saw it.
    pub fn parse(part: &'a [u8], bounds: Bounds) -> Result<Self> {
        let mut cursor = Cursor(part);
        let tenant = cursor.text()?;
        let guess = (part.len() / 7).min(MAX_RESERVED_ROWS);
        let series = Vec::with_capacity(guess);
        let rows = Vec::with_capacity(guess);
        let mut this = Self {
            tenant,
            series,
            groups: Vec::new(),
            labelled: Vec::new(),
            symbols: Symbols::default(),
            coded_labels: Vec::new(),
            rows,
            seeds: Vec::new(),
            time: Millis::EMPTY,
            rivalry: Rivalry { is_question: false, taken: Vec::new() },
            endings: Vec::new(),
            pieces: Vec::new(),
        };
        let mut labeller = None;
        while cursor.0 != PADDING {
            this.take_piece(&mut cursor, bounds, &mut labeller)?;
        }
        if this.rivalry.is_question {
            // Rows that were joined with it would be acknowledged and not stored.
            return if this.pieces.len() == 1 { Ok(this) } else { Err(malformed()) };
        }
        for time_ms in [this.time.first, this.time.last].into_iter().take(this.rows.len()) {
            bounds.check(bounds.keys.first, Timestamp::from_millis(time_ms))?;
        }
        Ok(this)
    }

    fn take_piece(
        &mut self,
        cursor: &mut Cursor<'a>,
        bounds: Bounds,
        labeller: &mut Option<Labeller>,
    ) -> Result<()> {
        let bytes = cursor.0;
        let first_series = self.series.len();
        let first_row = self.rows.len() as u32;
        if bytes.starts_with(&RIVALRY) {
            self.take_rivalry(cursor)?;
        }
        let mut ends_since_ms = None;
        if cursor.0.starts_with(&ENDINGS) {
            cursor.take(ENDINGS.len())?;
            ends_since_ms = Some(cursor.signed()?);
        }
        let series_count = cursor.count()?;
        let row_count = cursor.count()?;
        let labelled_count = cursor.count()?;
        let first_labelled = self.labelled.len();
        if labelled_count == 0 {
            self.take_prefixes(cursor, series_count)?;
            self.take_checksums(cursor, first_series)?;
        } else {
            let labeller = labeller.get_or_insert_with(|| Labeller::new(self.tenant));
            labeller.take_positions(cursor, labelled_count, series_count)?;
            for (number, &(position, _)) in (first_labelled as u32..).zip(&labeller.positions) {
                self.take_prefixes(cursor, first_series + position - self.series.len())?;
                self.series.push(PartSeries { prefix: 0, labelled: Some(number), first_row: 0 });
            }
            self.take_prefixes(cursor, first_series + series_count - self.series.len())?;
            self.take_checksums(cursor, first_series)?;
            self.take_labels(cursor, first_series, bounds, labeller)?;
        }
        for at in (first_labelled..self.labelled.len()).take_while(|_| row_count == 0) {
            let number = cursor.signed()?;
            self.seeds.push((
                at,
                Seed { newest: Tick((number >> 1) as i32), is_expected: number & 1 == 1 },
            ));
        }
        self.take_rows(cursor, first_series, row_count)?;
        let rows = first_row..self.rows.len() as u32;
        if let Some(since_ms) = ends_since_ms {
            self.endings.push((rows.clone(), since_ms));
        }
        self.pieces.push((rows, &bytes[..bytes.len() - cursor.0.len()]));
        Ok(())
    }

    #[cold]
    fn take_rivalry(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        cursor.take(RIVALRY.len())?;
        self.rivalry.is_question |= cursor.byte()? == 1;
        for _ in 0..cursor.count()? {
            let row = u32::try_from(cursor.varint()?).map_err(|_| malformed())?;
            self.rivalry.taken.push(row.saturating_add(self.rows.len() as u32));
        }
        Ok(())
    }

    /// Takes so many series that have no labels.
    #[inline]
    fn take_prefixes(&mut self, cursor: &mut Cursor<'a>, count: usize) -> Result<()> {
        let unlabelled =
            |&bytes| PartSeries { prefix: u32::from_le_bytes(bytes), labelled: None, first_row: 0 };
        self.series.extend(cursor.take(4 * count)?.as_chunks().0.iter().map(unlabelled));
        Ok(())
    }

    fn take_checksums(&mut self, cursor: &mut Cursor<'a>, first_series: usize) -> Result<()> {
        for start in (first_series..self.series.len()).step_by(GROUP_SERIES) {
            let end = self.series.len().min(start + GROUP_SERIES);
            self.groups.push((start..end, u64::from_le_bytes(cursor.array()?)));
        }
        Ok(())
    }

    /// Takes the labels of the series at the labeller's positions.
    fn take_labels(
        &mut self,
        cursor: &mut Cursor<'a>,
        first_series: usize,
        bounds: Bounds,
        labeller: &mut Labeller,
    ) -> Result<()> {
        let series = labeller.positions.len();
        let before = cursor.0;
        labeller.reader.take(cursor, series, &mut self.symbols)?;
        self.coded_labels
            .push(CodedLabels { series, bytes: &before[..before.len() - cursor.0.len()] });
        self.labelled.reserve(series);
        for at in 0..series {
            let (position, variant) = labeller.positions[at];
            let number = self.labelled.len() as u32;
            let group = labeller.group(&self.symbols, number);
            self.symbols.spell(self.symbols.labels_of(number), &mut labeller.packed);
            let found = labeller.hasher.identify(&labeller.packed, bounds.key_scheme);
            Bounds { keys: bounds.keys, ..Bounds::ALL }.check(found.key, Timestamp(0))?;
            let hash = ShortHash::of(found.hash, variant);
            self.series[first_series + position].prefix = hash.prefix;
            self.labelled.push(Labelled {
                hash,
                whole_hash: found.hash,
                variant,
                family: family_of(found.key.0),
                group,
                shown: ShortHash::shown_for(self.tenant, &labeller.packed),
                siblings: (variant.source != Source::AS_SENT)
                    .then(|| siblings_hash(self.tenant, &LabelsRef::from_packed(&labeller.packed)))
                    .flatten(),
            });
        }
        Ok(())
    }

    fn take_rows(&mut self, cursor: &mut Cursor<'a>, first: usize, count: usize) -> Result<()> {
        let mut started = first;
        let mut time_ms = 0i64;
        let mut value = 0.0;
        for _ in 0..count {
            let code = Decoded::take(cursor)?;
            if code.flag {
                self.series.get_mut(started).ok_or_else(malformed)?.first_row =
                    self.rows.len() as u32;
                started += 1;
                value = 0.0;
            } else if started == first {
                return Err(malformed());
            }
            time_ms = checked_time(time_ms + code.step_ms)?;
            self.time = self.time.include(time_ms);
            let sample = code.sample(value, cursor)?;
            if let Sample::Float(float) = sample {
                value = float;
            }
            self.rows.push(Row { series: started as u32 - 1, time_ms, sample });
        }
        if count == 0 || started == self.series.len() { Ok(()) } else { Err(malformed()) }
    }

    /// The join of those of its parts that have none of these rows, which rise.
    pub fn without(&self, rows: &[u32]) -> Option<Bytes> {
        let has_none = |series_rows: &Range<u32>| {
            rows.get(rows.partition_point(|&row| row < series_rows.start))
                .is_none_or(|&row| row >= series_rows.end)
        };
        let pieces = self.pieces.iter().filter(|piece| has_none(&piece.0)).map(|piece| piece.1);
        let pieces: Vec<_> = pieces.collect();
        (1..self.pieces.len())
            .contains(&pieces.len())
            .then(|| assemble(self.tenant.as_bytes(), &pieces))
    }

    /// If a row is an ending, the time at which its series got other labels.
    #[inline]
    pub fn ends_since_ms(&self, row: u32) -> Option<i64> {
        let (rows, since_ms) =
            self.endings.get(self.endings.partition_point(|(rows, _)| rows.end <= row))?;
        rows.contains(&row).then_some(*since_ms)
    }

    #[inline]
    pub fn labels_of(&self, series: usize) -> Option<&Labelled> {
        self.series[series].labelled.map(|number| &self.labelled[number as usize])
    }
}

/// What reading one part's labels carries from a series to the next.
struct Labeller {
    reader: SymbolReader,
    /// Of the current piece's series that have labels, rising, each with its variant.
    positions: Vec<(usize, Variant)>,
    hasher: Hasher,
    packed: String,
    /// By label, whether it [`shapes_group`].
    is_shaping: Vec<bool>,
    /// The last series' labels that shape its group, and that group.
    shaping: Vec<u32>,
    group: u32,
}

impl Labeller {
    fn new(tenant: &str) -> Self {
        Self {
            reader: SymbolReader::default(),
            positions: Vec::new(),
            hasher: Hasher::new(tenant),
            packed: String::new(),
            is_shaping: Vec::new(),
            shaping: Vec::new(),
            group: group_of(""),
        }
    }

    fn take_positions(
        &mut self,
        cursor: &mut Cursor<'_>,
        count: usize,
        among: usize,
    ) -> Result<()> {
        self.positions.clear();
        self.positions.reserve(count);
        let mut next = 0u64;
        for _ in 0..count {
            let number = cursor.varint()?;
            let position = next + number / 2;
            if position >= among as u64 {
                return Err(malformed());
            }
            let variant = Variant::from_bits(if number % 2 == 1 { cursor.varint()? } else { 0 });
            self.positions.push((position as usize, variant));
            next = position + 1;
        }
        Ok(())
    }

    /// One target's series mostly come together, and have one group.
    #[inline]
    fn group(&mut self, symbols: &Symbols, series: u32) -> u32 {
        for label in self.is_shaping.len()..symbols.label_count() {
            let (name, _) =
                LabelsRef::from_packed(symbols.packed(label as u32)).next().unwrap_or_default();
            self.is_shaping.push(shapes_group(name));
        }
        let shaping =
            symbols.labels_of(series).iter().filter(|&&label| self.is_shaping[label as usize]);
        if !shaping.clone().eq(&self.shaping) {
            self.shaping.clear();
            self.shaping.extend(shaping);
            symbols.spell(&self.shaping, &mut self.packed);
            self.group = group_of(&self.packed);
        }
        self.group
    }
}

fn malformed() -> Error {
    Error::Corrupt("a part of samples is malformed".into())
}
