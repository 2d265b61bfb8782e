//! Blocks of series' labels, by column, and matching against them.
//!
//! A matcher is tested once for each distinct value in a block, and a series then costs one
//! addition for each of its labels. So postings need only lead to blocks.

use std::{ops::Range, sync::OnceLock};

use bytes::Bytes;
use treering_core::{KeySet, Labels, LabelsRef, Matcher, Result, Tenant, re2::MatchPacer};
use treering_files::Weigh;

use super::{
    Effort, Encoded, Format, Opened, Value,
    cursor::{Cursor, unzigzag},
    damaged, deflate, ids, inflate,
};
use crate::{
    id::Id,
    identity::{ShortHash, Variant, stored_hash},
    life::Tick,
    samples::{Millis, Pieces, Run},
};
use writer::Writer;

mod writer;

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
    const KIND: u8 = 5;

    type Opened = Dictionary;

    fn block_weight(_: Effort) -> usize {
        32 << 10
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

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Encoded) {
        let mut writer = Writer::default();
        runs.iter().for_each(|run| writer.push(run.id, run.values[0].iter(), run.times));
        out.terms.extend(writer.terms());
        deflate(&writer.finish(), effort, &mut out.block);
    }

    fn open(block: Bytes, format: Format, _: Millis) -> Result<Dictionary> {
        Dictionary::decode(&block, format)
    }
}

impl Opened<Labels> for Dictionary {
    fn rows(&self) -> usize {
        self.ids.len()
    }

    fn id(&mut self, row: usize) -> Result<Id> {
        Ok(self.ids[row])
    }

    fn append(&mut self, row: usize, out: &mut Pieces<Labels>) -> Result<()> {
        // Two flushes can have the same series' labels.
        if out.times.is_empty() {
            let mut stored = String::with_capacity(512);
            self.stored(row, &mut stored);
            self.variant(row).mark(&mut stored);
            let labels = Labels::from_packed(&stored);
            let life = self.life(row);
            out.times.push(life.first);
            if life.last < i64::MAX {
                out.times.push(life.last);
                out.values.push(labels.clone());
            }
            out.values.push(labels);
        } else if let ([first, last], life) = (&mut out.times[..], self.life(row))
            && life.last < i64::MAX
        {
            // A restored gap gives a series that has ended a second life.
            *first = life.first.min(*first);
            *last = life.last.max(*last);
        }
        Ok(())
    }

    fn weight_bytes(&self) -> usize {
        Weigh::weight_bytes(self)
    }
}

/// A decoded block. A pair is a distinct name and value, numbered column by column.
#[derive(Default)]
pub struct Dictionary {
    pub ids: Vec<Id>,
    /// Each row's pairs, the tenant first.
    pairs: Vec<u32>,
    row_starts: Vec<u32>,
    /// Every pair in packed form.
    text: String,
    pair_starts: Vec<u32>,
    /// The rows from each pair's first use to its last.
    pair_rows: Vec<Range<u32>>,
    columns: Vec<(String, Range<u32>)>,
    /// How many rows have each column.
    column_rows: Vec<u32>,
    /// Each row's first tick, and its last if it has ended.
    lives: Vec<(Tick, Tick)>,
    /// Each row's, or nothing if no row has one.
    variants: Vec<Variant>,
    hashes: OnceLock<Vec<u128>>,
}

impl Weigh for Dictionary {
    fn weight_bytes(&self) -> usize {
        // An id, a life, a hash and a start for each row, and a start and rows for each pair.
        let rows =
            40 * self.ids.capacity() + 4 * self.pairs.capacity() + 8 * self.variants.capacity();
        rows + 12 * self.pair_starts.capacity() + self.text.capacity() + 64 * self.columns.len()
    }
}

impl Dictionary {
    fn take_pairs(cursor: &mut Cursor<'_>) -> Result<Self> {
        let mut this = Self { row_starts: vec![0], pair_starts: vec![0], ..Self::default() };
        for _ in 0..cursor.count()? {
            let name = cursor.text()?;
            let mut values = Cursor(cursor.bytes()?);
            let first = this.pair_count() as u32;
            while !values.0.is_empty() {
                Labels::pack(&mut this.text, name, values.text()?);
                this.pair_starts.push(this.text.len() as u32);
            }
            this.columns.push((name.to_owned(), first..this.pair_count() as u32));
        }
        Ok(this)
    }

    pub fn decode(block: &[u8], format: Format) -> Result<Self> {
        Self::parse(&inflate(block)?, format)
    }

    /// Of living series, in stored form and in rising order of id.
    pub fn of<'a>(series: impl Iterator<Item = (Id, &'a str)>) -> Result<Self> {
        let mut writer = Writer::default();
        series.for_each(|(id, stored)| writer.push(id, LabelsRef::from_packed(stored), &[0]));
        Self::parse(&writer.finish(), Format::Two)
    }

    fn parse(plain: &[u8], format: Format) -> Result<Self> {
        let bad = || damaged("a bad dictionary");
        let mut cursor = Cursor(plain);
        let mut this = Self::take_pairs(&mut cursor)?;
        this.text.shrink_to_fit();
        this.pair_starts.shrink_to_fit();
        // Each column's codes, its last pair, and its next unused pair.
        let mut readers = Vec::new();
        for (_, pairs) in &this.columns {
            readers.push((Cursor(cursor.bytes()?), pairs.start, pairs.start));
        }
        this.pairs.reserve(readers.iter().map(|reader| reader.0.0.len()).sum());
        let mut shapes = Vec::new();
        let mut encoded = Cursor(cursor.bytes()?);
        while !encoded.0.is_empty() {
            let columns = (0..encoded.count()?).map(|_| encoded.varint());
            let shape = columns.collect::<Result<Vec<_>>>()?;
            if shape.first() != Some(&(TENANT_COLUMN as u64)) {
                return Err(bad());
            }
            shapes.push(shape);
        }
        let rows = cursor.count()?;
        let mut id = Id::MIN;
        this.ids.reserve(rows);
        this.row_starts.reserve(rows);
        this.column_rows = vec![0; this.columns.len()];
        this.pair_rows = vec![0..0; this.pair_count()];
        for row in 0..rows as u32 {
            this.ids.push(ids::take(&mut cursor, &mut id, format)?);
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
                this.column_rows[column as usize] += 1;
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
        if !cursor.0.is_empty() {
            this.variants.resize(rows, Variant::NONE);
        }
        let fields: [fn(&mut Variant) -> &mut u32; 2] =
            [|variant| &mut variant.form, |variant| &mut variant.source.0];
        for field in fields {
            if cursor.0.is_empty() {
                break;
            }
            let distinct = cursor.bytes()?.as_chunks().0;
            let mut number = 0i64;
            for variant in &mut this.variants {
                number = number.wrapping_add(cursor.signed()?);
                *field(variant) =
                    u32::from_le_bytes(*distinct.get(number as usize).ok_or_else(bad)?);
            }
        }
        Ok(this)
    }

    #[inline]
    pub fn variant(&self, row: usize) -> Variant {
        self.variants.get(row).copied().unwrap_or_default()
    }

    #[inline]
    pub fn short_hash(&self, row: usize) -> ShortHash {
        ShortHash::of(self.hashes()[row], self.variant(row))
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

    /// Whether [`Self::hashes`] costs nothing any more.
    pub fn is_hashed(&self) -> bool {
        self.hashes.get().is_some()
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

    pub fn stored(&self, row: usize, out: &mut String) {
        out.clear();
        self.row(row).iter().for_each(|&pair| out.push_str(self.packed(pair)));
    }

    /// The rows of one tenant's series that have one of `prefixes`, pass every matcher, and may have a
    /// sample in `time`.
    pub async fn matching(
        &self,
        tenant: &Tenant,
        (matchers, pacer): (&[Matcher], &mut MatchPacer),
        prefixes: &KeySet,
        time: Millis,
    ) -> Vec<u32> {
        // A pair scores 1 if it satisfies a test that an absent label fails, and is fatal if it
        // fails a test that an absent label passes.
        const FATAL: i64 = i32::MIN as i64;
        let mut scores = vec![0i64; self.pair_count()];
        let mut needed = 0;
        let mut passes_all = true;
        // The pairs of which a row must have one, from the test that leaves least of its column.
        let mut rare = None;
        let mut rare_share = MAX_RARE_SHARE;
        let mut apply = |pairs: Range<u32>, absent_passes: bool, passing: Vec<u32>| {
            let mut rest = passing.iter().peekable();
            for pair in pairs.clone() {
                let passes = rest.next_if_eq(&&pair).is_some();
                if passes != absent_passes {
                    let score = &mut scores[pair as usize];
                    *score = (*score + if passes { 1 } else { FATAL }).max(FATAL);
                }
            }
            needed += i64::from(!absent_passes);
            // In the middle of a large service, no row need be looked at.
            let column = self.columns.iter().position(|column| column.1 == pairs);
            let is_everywhere =
                column.is_some_and(|column| self.column_rows[column] as usize == self.ids.len());
            passes_all &= passing.len() == pairs.len() && (absent_passes || is_everywhere);
            if passing.is_empty() {
                return absent_passes;
            }
            let share = passing.len() as f32 / pairs.len() as f32;
            if !absent_passes && share < rare_share {
                rare = Some(passing);
                rare_share = share;
            }
            true
        };
        let tenants = self.columns.get(TENANT_COLUMN).map_or(0..0, |column| column.1.clone());
        let of_tenant =
            tenants.clone().filter(|&pair| self.label(pair).1 == tenant.as_str()).collect();
        if !apply(tenants, tenant.as_str().is_empty(), of_tenant) {
            return Vec::new();
        }
        for matcher in matchers {
            let pairs = self.column(matcher.name());
            let mut passing = Vec::new();
            for pair in pairs.clone() {
                if pacer.matches(matcher, self.label(pair).1).await {
                    passing.push(pair);
                }
            }
            if !apply(pairs, pacer.matches(matcher, "").await, passing) {
                return Vec::new();
            }
        }
        let mut rows = Vec::new();
        let rare = rare.map(|pairs| self.stretches_of(pairs));
        for range in prefixes.ranges() {
            let start = self.ids.partition_point(|id| id.prefix() < range.first.0);
            let end = self.ids.partition_point(|id| id.prefix() <= range.last.0);
            let score = |row| self.row(row).iter().map(|&pair| scores[pair as usize]).sum::<i64>();
            let mut test = |candidates: Range<usize>| {
                let passing = candidates.filter(|&row| passes_all || score(row) == needed);
                rows.extend(passing.map(|row| row as u32));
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
        let first = pairs.start;
        let count = pairs.len() as u32;
        let end = rows.end;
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
        let starts = &self.pair_starts[pair as usize..][..2];
        &self.text[starts[0] as usize..starts[1] as usize]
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
