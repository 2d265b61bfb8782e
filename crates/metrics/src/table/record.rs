//! A log record: the series and samples that some parts added together. It holds no repeat or conflict, so
//! replay needs no look-up in files.
//!
//! A sample names its series by ordinal, and by nothing at all if that follows the one before, as
//! it mostly does.

use bytes::Bytes;
use treering_core::{Error, Result};

use super::{
    definitions::{Definition, Definitions},
    record_format1,
};
use crate::{
    codec::{
        cursor::{Cursor, PADDING, Put, unzigzag, zigzag},
        damaged,
    },
    id::Id,
    identity::{Hasher, ShortHash, Variant, stored_hash, unpack_stored},
    row::{Code, Decoded, Sample, checked_time, put_histogram},
    symbols::{CodedLabels, SymbolReader},
};

const VERSION: u8 = 4;
/// The last version that spelt each series' labels.
const SPELT: u8 = 3;
/// In place of a step in the ordinal.
const WHOLE_ID: u64 = 0;
const TYPICAL_ROW_BYTES: usize = 6;
const SERIES_HEAD_BYTES: usize = 8;
/// The flags that begin a new series' head. Each says that a field follows, since it is not what the series
/// before would suggest.
const HAS_FAMILY: u8 = 1;
const HAS_GROUP: u8 = 1 << 1;
const HAS_ORDINAL: u8 = 1 << 2;
const HAS_TIME: u8 = 1 << 3;
const HAS_VARIANT: u8 = 1 << 4;
/// With this, a new series weighs about half of the memory that a table needs for it, as samples do.
const SERIES_WEIGHT: usize = 100;

/// How a record names a series.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Name {
    Ordinal(u32),
    Whole(Id),
}

pub fn put_id(out: &mut Vec<u8>, id: Id) {
    out.extend(id.family.to_le_bytes());
    out.extend(id.group.to_le_bytes());
    out.put_varint(id.ordinal.into());
}

pub fn take_id(cursor: &mut Cursor<'_>) -> Result<Id> {
    let family = u32::from_le_bytes(cursor.array()?);
    let group = u32::from_le_bytes(cursor.array()?);
    Ok(Id { family, group, ordinal: cursor.varint()? as u32 })
}

/// What a record has of a new series, besides its labels.
#[derive(Clone, Copy, Default)]
struct Head {
    id: Id,
    first_ms: i64,
    variant: Variant,
}

impl Head {
    #[inline]
    fn put(self, last: Self, out: &mut Vec<u8>) {
        let skipped = self.id.ordinal.wrapping_sub(last.id.ordinal).wrapping_sub(1);
        let flags = (u8::from(self.id.family != last.id.family) * HAS_FAMILY)
            | (u8::from(self.id.group != last.id.group) * HAS_GROUP)
            | (u8::from(skipped != 0) * HAS_ORDINAL)
            | (u8::from(self.first_ms != last.first_ms) * HAS_TIME)
            | (u8::from(self.variant != last.variant) * HAS_VARIANT);
        out.push(flags);
        if flags & HAS_FAMILY != 0 {
            out.extend(self.id.family.to_le_bytes());
        }
        if flags & HAS_GROUP != 0 {
            out.extend(self.id.group.to_le_bytes());
        }
        if flags & HAS_ORDINAL != 0 {
            out.put_varint(skipped.into());
        }
        if flags & HAS_TIME != 0 {
            out.put_signed(self.first_ms.wrapping_sub(last.first_ms));
        }
        if flags & HAS_VARIANT != 0 {
            out.put_varint(self.variant.bits());
        }
    }

    /// Becomes the head that follows it.
    #[inline]
    fn take_next(&mut self, cursor: &mut Cursor<'_>) -> Result<()> {
        let flags = cursor.byte()?;
        if flags & HAS_FAMILY != 0 {
            self.id.family = u32::from_le_bytes(cursor.array()?);
        }
        if flags & HAS_GROUP != 0 {
            self.id.group = u32::from_le_bytes(cursor.array()?);
        }
        let skipped = if flags & HAS_ORDINAL != 0 { cursor.varint()? as u32 } else { 0 };
        self.id.ordinal = self.id.ordinal.wrapping_add(1).wrapping_add(skipped);
        if flags & HAS_TIME != 0 {
            self.first_ms = self.first_ms.wrapping_add(cursor.signed()?);
        }
        if flags & HAS_VARIANT != 0 {
            self.variant = Variant::from_bits(cursor.varint()?);
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct RecordWriter {
    series_count: usize,
    series: Vec<u8>,
    row_count: usize,
    rows: Vec<u8>,
    ordinal: u32,
    time_ms: i64,
    /// The last float, if it was of the series with `ordinal`.
    value: f64,
}

impl RecordWriter {
    pub fn new(rows: usize) -> Self {
        Self { rows: Vec::with_capacity(rows * TYPICAL_ROW_BYTES + 32), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.series_count + self.row_count == 0
    }

    /// Adds some series, given all their labels, in order.
    pub fn define(
        &mut self,
        Definitions { tenant, series, .. }: &Definitions,
        labels: &[CodedLabels<'_>],
    ) {
        let out = &mut self.series;
        self.series_count += series.len();
        let label_bytes: usize = labels.iter().map(|coded| coded.bytes.len() + 2).sum();
        out.reserve(tenant.len() + label_bytes + (series.len() + 4) * SERIES_HEAD_BYTES);
        out.put_bytes(tenant.as_bytes());
        out.put_varint(series.len() as u64);
        for coded in labels {
            out.put_varint(coded.series as u64);
            out.extend_from_slice(coded.bytes);
        }
        let mut last = Head::default();
        for &Definition { id, first_ms, variant, .. } in series {
            let head = Head { id, first_ms, variant };
            head.put(last, out);
            last = head;
        }
    }

    #[inline(always)]
    pub fn sample(&mut self, name: Name, time_ms: i64, sample: &Sample) {
        let (Name::Ordinal(ordinal) | Name::Whole(Id { ordinal, .. })) = name;
        let skipped = i64::from(ordinal) - i64::from(self.ordinal) - 1;
        let is_named = skipped != 0 || matches!(name, Name::Whole(_));
        let step_ms = time_ms - self.time_ms;
        let base = if skipped == -1 { self.value } else { 0.0 };
        self.ordinal = ordinal;
        self.time_ms = time_ms;
        self.value = 0.0;
        self.row_count += 1;
        match *sample {
            Sample::Float(value) => {
                Code::float(is_named, step_ms, base, value).put(&mut self.rows);
                self.value = value;
            }
            Sample::Histogram(_) => Code::histogram(is_named, step_ms).put(&mut self.rows),
        }
        match name {
            Name::Whole(id) => {
                self.rows.put_varint(WHOLE_ID);
                put_id(&mut self.rows, id);
            }
            Name::Ordinal(_) if is_named => self.rows.put_varint(zigzag(skipped)),
            Name::Ordinal(_) => {}
        }
        if let Sample::Histogram(flat) = sample {
            put_histogram(&mut self.rows, flat);
        }
    }

    /// Returns the record, and the end of it that [`read_rows`] takes.
    pub fn finish(self) -> (Bytes, Bytes) {
        let mut out = Vec::with_capacity(self.series.len() + self.rows.len() + 12);
        out.push(VERSION);
        out.put_varint(self.series_count as u64);
        out.extend_from_slice(&self.series);
        let rows_at = out.len();
        out.put_varint(self.row_count as u64);
        out.extend_from_slice(&self.rows);
        let record = Bytes::from(out);
        (record.clone(), record.slice(rows_at..))
    }
}

/// A record, decoded.
#[derive(Default)]
pub struct Record {
    pub definitions: Vec<Definitions>,
    pub rows: Vec<(Name, i64, Sample)>,
}

impl Record {
    /// Takes what follows a series' id in the versions that spelt its labels.
    pub fn take_spelt(&mut self, id: Id, cursor: &mut Cursor<'_>) -> Result<()> {
        let first_ms = cursor.signed()?;
        let stored = cursor.text()?;
        let (tenant, packed) = unpack_stored(stored);
        let known = self.definitions.pop_if(|last| last.tenant == tenant);
        let mut definitions = known
            .unwrap_or_else(|| Definitions { tenant: tenant.into(), ..Definitions::default() });
        definitions.series.push(Definition {
            id,
            first_ms,
            variant: Variant::of_stored(stored),
            hash: stored_hash(stored),
            shown: ShortHash::shown_for(tenant, packed),
            labels: definitions.symbols.push(packed),
        });
        self.definitions.push(definitions);
        Ok(())
    }
}

/// Takes what [`RecordWriter::define`] wrote.
fn take_definitions(cursor: &mut Cursor<'_>) -> Result<Definitions> {
    let tenant = cursor.text()?;
    let count = cursor.count()?;
    let mut out = Definitions { tenant: tenant.into(), ..Definitions::default() };
    let mut reader = SymbolReader::default();
    while out.symbols.series_count() < count {
        let series = cursor.count()?;
        reader.take(cursor, series, &mut out.symbols)?;
    }
    out.series.reserve(count);
    let hasher = Hasher::new(tenant);
    let mut packed = String::new();
    let mut head = Head::default();
    for labels in 0..count as u32 {
        head.take_next(cursor)?;
        let Head { id, first_ms, variant } = head;
        out.symbols.spell(out.symbols.labels_of(labels), &mut packed);
        let hash = hasher.hash(&packed);
        let shown = ShortHash::shown_for(tenant, &packed);
        out.series.push(Definition { id, first_ms, variant, hash, shown, labels });
    }
    Ok(out)
}

/// See [`treering_engine::Table::weight`].
pub fn weight(record: &[u8]) -> usize {
    let series = match record {
        [VERSION, rest @ ..] => Cursor(rest).count().unwrap_or(0),
        _ => 0,
    };
    record.len() + series * SERIES_WEIGHT
}

/// Whether a record that this version has just written defines any series.
pub fn has_series(record: &[u8]) -> bool {
    record[1] != 0
}

pub fn read(record: &[u8]) -> Result<Record> {
    let mut cursor = Cursor(record);
    let mut out = Record::default();
    match cursor.byte()? {
        VERSION => {
            let mut left = cursor.count()?;
            while left > 0 {
                let definitions = take_definitions(&mut cursor)?;
                left = left
                    .checked_sub(definitions.series.len())
                    .ok_or_else(|| damaged("too many series"))?;
                out.definitions.push(definitions);
            }
        }
        SPELT => {
            for _ in 0..cursor.count()? {
                out.take_spelt(take_id(&mut cursor)?, &mut cursor)?;
            }
        }
        version @ 1..SPELT => return record_format1::read(version, cursor),
        version => return Err(Error::Newer(format!("a log record of version {version}"))),
    }
    out.rows = read_rows(cursor.0)?;
    Ok(out)
}

/// Reads what follows a record's series.
pub fn read_rows(rows: &[u8]) -> Result<Vec<(Name, i64, Sample)>> {
    let padded = [rows, &PADDING].concat();
    let mut cursor = Cursor(&padded);
    let count = cursor.count()?;
    let mut rows = Vec::with_capacity(count);
    let mut last = 0u32;
    let mut time_ms = 0i64;
    let mut value = 0.0;
    for _ in 0..count {
        let code = Decoded::take(&mut cursor)?;
        let name = match code.flag.then(|| cursor.varint()).transpose()? {
            Some(WHOLE_ID) => Name::Whole(take_id(&mut cursor)?),
            skipped => {
                Name::Ordinal(last.wrapping_add(1).wrapping_add(skipped.map_or(0, unzigzag) as u32))
            }
        };
        let (Name::Ordinal(ordinal) | Name::Whole(Id { ordinal, .. })) = name;
        let sample = code.sample(if ordinal == last { value } else { 0.0 }, &mut cursor)?;
        last = ordinal;
        time_ms = checked_time(time_ms + code.step_ms)?;
        value = if let Sample::Float(value) = sample { value } else { 0.0 };
        rows.push((name, time_ms, sample));
    }
    if cursor.0 == PADDING { Ok(rows) } else { Err(damaged("a log record of the wrong length")) }
}
