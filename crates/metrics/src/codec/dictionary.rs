//! Blocks of series' labels, by column, and matching against them.
//!
//! A matcher is tested once for each distinct value in a block, and a series then costs one
//! addition for each of its labels. So no postings are stored.

use std::{
    ops::{Range, RangeInclusive},
    sync::OnceLock,
};

use foldhash::{HashMap, HashMapExt};
use treering_core::{KeySet, Labels, LabelsRef, Matcher, Result, Tenant, Weigh};

use super::{
    Effort, Value,
    cursor::{Cursor, Put, unzigzag, zigzag},
    damaged, deflate, inflate,
};
use crate::{
    identity::{family_of, stored_hash},
    life::Tick,
    samples::{Gather, Millis, Run, Wanted},
};

/// The column of the nameless first label. No matcher can reach it, whatever it names.
const TENANT_COLUMN: usize = 0;
const NEW_VALUE: u64 = 0;
const NO_END: Tick = Tick(i32::MAX);
/// A test that passes less than this share of a column's values is used to skip runs of rows.
const MAX_RARE_SHARE: f32 = 0.25;
const RUN_ROWS: usize = 32;

/// A series' stored form (see [`crate::identity::pack_stored`]), at the time of its first sample.
/// A series that has ended has it a second time, at its last. Both times are rounded outwards.
impl Value for Labels {
    const KIND: u8 = 1;

    fn block_weight(_: Effort) -> usize {
        128 << 10
    }

    fn weight(values: &[Self]) -> usize {
        values.iter().map(|labels| labels.packed().len() / 8 + 4).sum()
    }

    /// A living series may yet gain samples at any time.
    fn span(times: &[i64]) -> Millis {
        match *times {
            [first, last] => Millis { first, last },
            _ => Millis::ALL,
        }
    }

    fn rounded(span: Millis) -> Millis {
        span.include(Tick::of(span.first).first_ms()).include(Tick::of(span.last).last_ms())
    }

    fn same(&self, other: &Self) -> bool {
        self == other
    }

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Vec<u8>) {
        let mut writer = Writer::default();
        for run in runs {
            writer.push(run.id, run.values[0].iter());
            writer.push_life(run.times);
        }
        deflate(&writer.finish(runs.len()), effort, out);
    }

    fn decode(block: &[u8], mut wanted: Wanted<'_>, out: &mut Gather<Self>) -> Result<()> {
        let (dictionary, mut stored) = (Dictionary::decode(block)?, String::new());
        for (row, &id) in dictionary.ids.iter().enumerate() {
            if let Some(slot) = wanted.slot(id) {
                dictionary.stored(row, &mut stored);
                let (labels, life) = (Self::from_packed(&stored), dictionary.life(row));
                out.times.push(life.first);
                if life.last < i64::MAX {
                    out.times.push(life.last);
                    out.values.push(labels.clone());
                }
                out.values.push(labels);
                out.close(slot);
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct ColumnWriter<'a> {
    name: &'a str,
    numbers: HashMap<&'a str, i64>,
    last: Option<(&'a str, i64)>,
    values: Vec<u8>,
    codes: Vec<u8>,
}

impl<'a> ColumnWriter<'a> {
    #[inline]
    fn push(&mut self, value: &'a str) {
        let known = self.numbers.len() as i64;
        let number = match self.last {
            Some((last, number)) if last == value => number,
            _ => *self.numbers.entry(value).or_insert(known),
        };
        if number == known {
            self.values.put_bytes(value.as_bytes());
            self.codes.put_varint(NEW_VALUE);
        } else {
            self.codes.put_varint(1 + zigzag(number - self.last.map_or(0, |last| last.1)));
        }
        self.last = Some((value, number));
    }
}

#[derive(Default)]
struct Writer<'a> {
    columns: Vec<ColumnWriter<'a>>,
    column_numbers: HashMap<&'a str, usize>,
    /// A shape is the list of columns that a series has.
    shape_numbers: HashMap<Vec<usize>, u64>,
    shape: Vec<usize>,
    shape_number: u64,
    shapes: Vec<u8>,
    last_id: u64,
    rows: Vec<u8>,
    last_first: i32,
    lives: Vec<u8>,
}

impl<'a> Writer<'a> {
    fn push(&mut self, id: u64, labels: LabelsRef<'a>) {
        let mut width = 0;
        let mut changed = self.shape_numbers.is_empty();
        for (name, value) in labels {
            if self.shape.get(width).is_none_or(|&column| self.columns[column].name != name) {
                let fresh = self.columns.len();
                let column = match width {
                    0 => TENANT_COLUMN,
                    _ => *self.column_numbers.entry(name).or_insert(fresh),
                };
                if column == fresh {
                    let numbers = HashMap::with_capacity(64);
                    self.columns.push(ColumnWriter { name, numbers, ..ColumnWriter::default() });
                }
                self.shape.truncate(width);
                self.shape.push(column);
                changed = true;
            }
            self.columns[self.shape[width]].push(value);
            width += 1;
        }
        if changed || width < self.shape.len() {
            self.shape.truncate(width);
            self.shape_number = self.number_shape();
        }
        self.rows.put_varint(id - self.last_id);
        self.rows.put_varint(self.shape_number);
        self.last_id = id;
    }

    fn push_life(&mut self, times: &[i64]) {
        let ticks = |from: i32, to: i32| i64::from(to) - i64::from(from);
        let Tick(first) = Tick::of(times[0]);
        self.lives.put_signed(ticks(self.last_first, first));
        self.lives
            .put_varint(times.get(1).map_or(0, |&ms| 1 + ticks(first, Tick::of(ms).0) as u64));
        self.last_first = first;
    }

    fn number_shape(&mut self) -> u64 {
        self.shape_numbers.get(&self.shape).copied().unwrap_or_else(|| {
            self.shapes.put_varint(self.shape.len() as u64);
            self.shape.iter().for_each(|&column| self.shapes.put_varint(column as u64));
            let number = self.shape_numbers.len() as u64;
            self.shape_numbers.insert(self.shape.clone(), number);
            number
        })
    }

    fn finish(self, rows: usize) -> Vec<u8> {
        let mut plain = Vec::new();
        plain.put_varint(self.columns.len() as u64);
        for column in &self.columns {
            plain.put_bytes(column.name.as_bytes());
            plain.put_bytes(&column.values);
        }
        self.columns.iter().for_each(|column| plain.put_bytes(&column.codes));
        plain.put_bytes(&self.shapes);
        plain.put_varint(rows as u64);
        plain.extend(self.rows);
        plain.extend(self.lives);
        plain
    }
}

/// A decoded block. A pair is a distinct name and value, numbered column by column.
#[derive(Default)]
pub struct Dictionary {
    pub ids: Vec<u64>,
    /// Each row's pairs, the tenant first.
    pairs: Vec<u32>,
    row_starts: Vec<u32>,
    /// Every pair in packed form.
    text: String,
    pair_starts: Vec<usize>,
    /// The rows from each pair's first use to its last.
    pair_rows: Vec<Range<u32>>,
    columns: Vec<(String, Range<u32>)>,
    /// Each row's first tick, and its last if it has ended.
    lives: Vec<(Tick, Tick)>,
    hashes: OnceLock<Vec<u128>>,
}

impl Weigh for Dictionary {
    fn weight_bytes(&self) -> usize {
        // An id, a life and a hash for each row.
        let words =
            4 * self.ids.capacity() + 2 * self.pair_starts.capacity() + 8 * self.columns.len();
        8 * words + 4 * (self.pairs.capacity() + self.row_starts.capacity()) + self.text.capacity()
    }
}

impl Dictionary {
    /// A block's pairs, with none of its rows.
    pub fn decode_pairs(block: &[u8]) -> Result<Self> {
        Self::take_pairs(&mut Cursor(&inflate(block)?))
    }

    fn take_pairs(cursor: &mut Cursor<'_>) -> Result<Self> {
        let mut this = Self { row_starts: vec![0], pair_starts: vec![0], ..Self::default() };
        for _ in 0..cursor.count()? {
            let (name, mut values) = (cursor.text()?, Cursor(cursor.bytes()?));
            let first = this.pair_count() as u32;
            while !values.0.is_empty() {
                Labels::pack(&mut this.text, name, values.text()?);
                this.pair_starts.push(this.text.len());
            }
            this.columns.push((name.to_owned(), first..this.pair_count() as u32));
        }
        Ok(this)
    }

    pub fn decode(block: &[u8]) -> Result<Self> {
        let bad = || damaged("a bad dictionary");
        let plain = inflate(block)?;
        let mut cursor = Cursor(&plain);
        let mut this = Self::take_pairs(&mut cursor)?;
        this.text.shrink_to_fit();
        this.pair_starts.shrink_to_fit();
        // Each column's codes, its last pair, and its next unused pair.
        let mut readers = Vec::new();
        for (_, pairs) in &this.columns {
            readers.push((Cursor(cursor.bytes()?), pairs.start, pairs.start));
        }
        this.pairs.reserve(readers.iter().map(|reader| reader.0.0.len()).sum());
        let (mut shapes, mut encoded) = (Vec::new(), Cursor(cursor.bytes()?));
        while !encoded.0.is_empty() {
            let columns = (0..encoded.count()?).map(|_| encoded.varint());
            let shape = columns.collect::<Result<Vec<_>>>()?;
            if shape.first() != Some(&(TENANT_COLUMN as u64)) {
                return Err(bad());
            }
            shapes.push(shape);
        }
        let (rows, mut id) = (cursor.count()?, 0u64);
        this.ids.reserve(rows);
        this.row_starts.reserve(rows);
        this.pair_rows = vec![0..0; this.pair_count()];
        for row in 0..rows as u32 {
            id = id.checked_add(cursor.varint()?).ok_or_else(bad)?;
            this.ids.push(id);
            for &column in shapes.get(cursor.varint()? as usize).ok_or_else(bad)? {
                let (codes, last, unused) = readers.get_mut(column as usize).ok_or_else(bad)?;
                *last = match codes.varint()? {
                    NEW_VALUE => std::mem::replace(unused, *unused + 1),
                    code => last.wrapping_add(unzigzag(code - 1) as u32),
                };
                if !this.columns[column as usize].1.contains(last) {
                    return Err(bad());
                }
                this.pairs.push(*last);
                let used = &mut this.pair_rows[*last as usize];
                *used = if used.end == 0 { row } else { used.start }..row + 1;
            }
            this.row_starts.push(this.pairs.len() as u32);
        }
        let mut first = 0i32;
        this.lives.reserve(rows);
        for _ in 0..rows {
            first = first.wrapping_add(cursor.signed()? as i32);
            let last =
                cursor.varint()?.checked_sub(1).map(|n| first.saturating_add_unsigned(n as u32));
            this.lives.push((Tick(first), last.map_or(NO_END, Tick)));
        }
        Ok(this)
    }

    /// A living series' first time may have been lowered since, by a mark.
    #[inline]
    pub fn life(&self, row: usize) -> Millis {
        let (first, last) = self.lives[row];
        Millis {
            first: first.first_ms(),
            last: if last == NO_END { i64::MAX } else { last.last_ms() },
        }
    }

    /// Each row's series hash.
    pub fn hashes(&self) -> &[u128] {
        self.hashes.get_or_init(|| {
            let mut stored = String::new();
            let hash = |row| {
                self.stored(row, &mut stored);
                stored_hash(&stored)
            };
            (0..self.ids.len()).map(hash).collect()
        })
    }

    fn stored(&self, row: usize, out: &mut String) {
        out.clear();
        self.row(row).iter().for_each(|&pair| out.push_str(self.packed(pair)));
    }

    /// The rows of one tenant's series that have one of `ids`, pass every matcher, and may have a
    /// sample in `time`.
    pub fn matching(
        &self,
        tenant: &Tenant,
        matchers: &[Matcher],
        ids: &KeySet,
        time: Millis,
    ) -> Vec<u32> {
        // A pair scores 1 if it satisfies a test that an absent label fails, and is fatal if it
        // fails a test that an absent label passes.
        const FATAL: i64 = i32::MIN as i64;
        let mut scores = vec![0i64; self.pair_count()];
        let mut needed = 0;
        // The pairs of which a row must have one, from the test that leaves least of its column.
        let (mut rare, mut rare_share) = (None, MAX_RARE_SHARE);
        let mut apply = |pairs: Range<u32>, test: &dyn Fn(&str) -> bool| {
            let (absent_passes, mut passing) = (test(""), Vec::new());
            for pair in pairs.clone() {
                let passes = test(self.label(pair).1);
                if passes {
                    passing.push(pair);
                }
                if passes != absent_passes {
                    let score = &mut scores[pair as usize];
                    *score = (*score + if passes { 1 } else { FATAL }).max(FATAL);
                }
            }
            needed += i64::from(!absent_passes);
            if passing.is_empty() {
                return absent_passes;
            }
            let share = passing.len() as f32 / pairs.len() as f32;
            if !absent_passes && share < rare_share {
                (rare, rare_share) = (Some(passing), share);
            }
            true
        };
        let tenants = self.columns.get(TENANT_COLUMN).map_or(0..0, |column| column.1.clone());
        if !apply(tenants, &|value| value == tenant.as_str())
            || !matchers.iter().all(|m| apply(self.column(m.name()), &|value| m.matches(value)))
        {
            return Vec::new();
        }
        let (mut rows, rare) = (Vec::new(), rare.map(|pairs| self.stretches_of(pairs)));
        for range in ids.ranges() {
            let start = self.ids.partition_point(|&id| id < range.first.0);
            let end = self.ids.partition_point(|&id| id <= range.last.0);
            let score = |row| self.row(row).iter().map(|&pair| scores[pair as usize]).sum::<i64>();
            let mut test = |candidates: Range<usize>| {
                rows.extend(candidates.filter(|&row| score(row) == needed).map(|row| row as u32));
            };
            match &rare {
                Some(rare) => (rare.iter())
                    .map(|(rows, pairs)| {
                        (start.max(rows.start as usize)..end.min(rows.end as usize), pairs)
                    })
                    .flat_map(|(rows, pairs)| self.rows_near(rows, pairs))
                    .for_each(test),
                None => test(start..end),
            }
        }
        rows.retain(|&row| {
            let life = self.life(row as usize);
            life.last == i64::MAX || life.overlaps(time)
        });
        rows
    }

    /// Disjoint, rising ranges of rows with every use of some pairs, each with a range that covers
    /// the pairs used in it. A pod's series lie together, so the ranges are short.
    fn stretches_of(&self, mut pairs: Vec<u32>) -> Vec<(Range<u32>, Range<u32>)> {
        let hull = |a: &Range<u32>, b: Range<u32>| a.start.min(b.start)..a.end.max(b.end);
        pairs.sort_by_key(|&pair| self.pair_rows[pair as usize].start);
        let mut stretches = Vec::<(Range<u32>, Range<u32>)>::new();
        for pair in pairs {
            let rows = self.pair_rows[pair as usize].clone();
            match stretches.last_mut() {
                Some(last) if rows.start < last.0.end => {
                    *last = (hull(&last.0, rows), hull(&last.1, pair..pair + 1));
                }
                _ => stretches.push((rows, pair..pair + 1)),
            }
        }
        stretches
    }

    /// The runs of some rows in which one of `pairs` is used. The search ignores where rows end,
    /// so the compiler can test several pairs at once.
    fn rows_near(
        &self,
        rows: Range<usize>,
        pairs: &Range<u32>,
    ) -> impl Iterator<Item = Range<usize>> {
        let (first, count, end) = (pairs.start, pairs.len() as u32, rows.end);
        let runs = rows.step_by(RUN_ROWS).map(move |start| start..end.min(start + RUN_ROWS));
        runs.filter(move |run| {
            let used = self.row_starts[run.start] as usize..self.row_starts[run.end] as usize;
            self.pairs[used]
                .iter()
                .fold(false, |any, pair| any | (pair.wrapping_sub(first) < count))
        })
    }

    /// The pairs that have this name.
    pub fn column(&self, name: &str) -> Range<u32> {
        self.columns().find(|column| column.0 == name).map_or(0..0, |column| column.1)
    }

    /// Each label name, with its pairs.
    pub fn columns(&self) -> impl Iterator<Item = (&str, Range<u32>)> {
        let named = self.columns.iter().skip(TENANT_COLUMN + 1);
        named.map(|(name, pairs)| (name.as_str(), pairs.clone()))
    }

    /// A row's pairs, without the tenant.
    #[inline]
    pub fn labels(&self, row: u32) -> &[u32] {
        &self.row(row as usize)[1..]
    }

    #[inline]
    pub fn packed(&self, pair: u32) -> &str {
        &self.text[self.pair_starts[pair as usize]..self.pair_starts[pair as usize + 1]]
    }

    #[inline]
    pub fn label(&self, pair: u32) -> (&str, &str) {
        LabelsRef::from_packed(self.packed(pair)).next().unwrap_or_default()
    }

    pub fn pair_count(&self) -> usize {
        self.pair_starts.len() - 1
    }

    #[inline]
    pub fn row(&self, row: usize) -> &[u32] {
        &self.pairs[self.row_starts[row] as usize..self.row_starts[row + 1] as usize]
    }
}

/// A block's ids by series hash.
pub struct HashIndex {
    pub families: RangeInclusive<u32>,
    sorted: Vec<(u128, u64)>,
}

impl Weigh for HashIndex {
    fn weight_bytes(&self) -> usize {
        size_of_val(&self.sorted[..])
    }
}

impl HashIndex {
    pub fn decode(block: &[u8]) -> Result<Self> {
        let dictionary = Dictionary::decode(block)?;
        let ids = &dictionary.ids;
        let mut sorted: Vec<_> = dictionary.hashes().iter().copied().zip(ids.clone()).collect();
        sorted.sort_unstable();
        let family = |id: Option<&u64>| id.map_or(0, |&id| family_of(id));
        Ok(Self { families: family(ids.first())..=family(ids.last()), sorted })
    }

    pub fn ids(&self, hash: u128) -> impl Iterator<Item = u64> {
        let from = &self.sorted[self.sorted.partition_point(|entry| entry.0 >> 32 < hash >> 32)..];
        from.iter().take_while(move |entry| entry.0 >> 32 == hash >> 32).map(|entry| entry.1)
    }
}
