//! The rows of a file that an export is about to replace. The cluster may no longer have them.

use std::{
    collections::HashSet,
    fs::File,
    num::Wrapping,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use parquet::{
    basic::LogicalType,
    column::reader::{ColumnReader, ColumnReaderImpl},
    data_type::{ByteArray, DataType},
    file::reader::{FileReader, SerializedFileReader},
};
use serde_json::{Map, Value};
use treering_core::{Query, Signal};
use treering_scan::{Columns, Joiner, Page};
use treering_segments::replica::{REPLICA_LIST_LABEL, ReplicaLabels};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::same_scrapes::{SameScrapes, SeriesHash};

/// The lowest bit of a row's hash. Clearing it in the first of equal hashes keeps them sorted.
const IS_DUE: u64 = 1;
/// A sample's column of labels.
const LABELS: usize = 2;
const BATCH_ROWS: usize = 1024;
/// The rows that are kept become a row group once they take this much.
const GROUP_BYTES: usize = 32 << 20;

enum Cell {
    Null,
    Integer(i64),
    Float(f64),
    Text(ByteArray),
}

pub struct EarlierRows {
    path: PathBuf,
    signal: Signal,
    /// Of the columns that say which record a row is.
    sorted_hashes: Vec<u64>,
    /// The sum of the new rows' hashes, less that of the earlier ones.
    difference: Wrapping<u64>,
    /// Whether 0.6.0 wrote the file, and so marked its times as local ones.
    has_local_times: bool,
    /// The new file's samples that are left out, since an earlier row has the same scrape.
    repeats: HashSet<(SeriesHash, i64)>,
}

impl EarlierRows {
    pub fn read(path: &Path, signal: Signal) -> Result<Self> {
        let mut batches = Batches::open(path)?;
        let mut earlier = Self {
            path: path.into(),
            signal,
            sorted_hashes: Vec::new(),
            difference: Wrapping(0),
            has_local_times: batches.has_local_times(),
            repeats: HashSet::new(),
        };
        while let Some(batch) = batches.next()? {
            for row in batch {
                earlier.sorted_hashes.push(earlier.key_hash(&row));
                earlier.difference -= hash(&row);
            }
        }
        earlier.sorted_hashes.sort_unstable();
        Ok(earlier)
    }

    /// Each of the new file's rows stands for one earlier row of the same record.
    pub fn note_all(&mut self, new: &Path) -> Result<()> {
        let mut batches = Batches::open(new)?;
        while let Some(batch) = batches.next()? {
            for row in batch {
                self.take(&row);
                self.difference += hash(&row);
            }
        }
        Ok(())
    }

    /// Whether the new file lacks any of them.
    pub fn has_due(&self) -> bool {
        self.sorted_hashes.iter().any(|hash| hash & IS_DUE != 0)
    }

    /// Takes the window's samples with their replicas `apart`. An earlier row that one of them still has
    /// is missing from the `new` file because that has another replica's.
    pub fn find_repeated_scrapes(&mut self, apart: &Path, new: &Path) -> Result<()> {
        let mut scrapes = SameScrapes::default();
        // The replica whose rows are being read, and its pair's labels.
        let mut replica = (None, None);
        let mut pair = 0;
        let mut samples = Vec::new();
        let mut batches = Batches::open(apart)?;
        while let Some(batch) = batches.next()? {
            for mut row in batch {
                let (series, millis) = sample_of(&row)?;
                let Cell::Text(labels) = &mut row[LABELS] else { bail!("a row lacks labels") };
                if replica.0 != Some(series) {
                    scrapes.add_replica(pair, std::mem::take(&mut samples));
                    replica = (Some(series), without_replica(labels.data())?);
                }
                if let Some(merged) = &replica.1 {
                    labels.clone_from(merged);
                    pair = sample_of(&row)?.0;
                    samples.push((millis, self.is_due(&row)));
                }
            }
        }
        scrapes.add_replica(pair, samples);

        let mut batches = Batches::open(new)?;
        while let Some(batch) = batches.next()? {
            for row in batch.iter().filter(|row| !self.has(row)) {
                let (series, millis) = sample_of(row)?;
                scrapes.add_new(series, millis);
            }
        }
        self.repeats = scrapes.repeats();
        Ok(())
    }

    /// Writes the new file's rows and those that it lacks to `out`. Returns how many that has, once on disk.
    pub async fn complete(&mut self, new: &Path, out: &Path) -> Result<u64> {
        let columns = Columns::all(self.signal);
        let mut file = Joiner::new(File::create(out)?, columns)?;
        if self.repeats.is_empty() {
            file.append(&File::open(new)?)?;
        } else {
            let is_wanted = |row: &[Cell]| {
                let is_repeat = self.repeats.contains(&sample_of(row)?);
                if is_repeat {
                    self.difference -= hash(row);
                }
                Ok(!is_repeat)
            };
            append_some(&mut file, columns, new, is_wanted).await?;
        }
        let path = self.path.clone();
        let is_wanted = |row: &[Cell]| {
            let is_due = self.take(row);
            if is_due {
                self.difference += hash(row);
            }
            Ok(is_due)
        };
        append_some(&mut file, columns, &path, is_wanted).await?;
        let rows = file.rows();
        file.finish()?.sync_all()?;
        Ok(rows)
    }

    /// Whether the new file, once complete, differs from the earlier one.
    pub fn differs(&self) -> bool {
        self.difference.0 != 0 || self.has_local_times
    }

    /// A recorded sample's value may be revised, and a span's attributes have no fixed order.
    fn key_hash(&self, row: &[Cell]) -> u64 {
        let key_columns = match self.signal {
            Signal::Metrics => 3,
            Signal::Logs => 4,
            Signal::Traces => 11,
        };
        hash(&row[..key_columns.min(row.len())])
    }

    /// Whether an earlier row is of the same record.
    fn has(&self, row: &[Cell]) -> bool {
        let hash = self.key_hash(row);
        self.sorted_hashes.binary_search_by_key(&hash, |held| held | IS_DUE).is_ok()
    }

    /// Whether such a row is still due.
    fn is_due(&self, row: &[Cell]) -> bool {
        self.sorted_hashes.binary_search(&self.key_hash(row)).is_ok()
    }

    /// Whether an earlier row of the same record was still due.
    fn take(&mut self, row: &[Cell]) -> bool {
        let hash = self.key_hash(row);
        let first = self.sorted_hashes.partition_point(|&held| held < hash);
        let found = self.sorted_hashes.get_mut(first).filter(|held| **held == hash);
        found.map(|held| *held &= !IS_DUE).is_some()
    }
}

async fn append_some(
    file: &mut Joiner<File>,
    columns: Columns,
    from: &Path,
    mut is_wanted: impl FnMut(&[Cell]) -> Result<bool>,
) -> Result<()> {
    let new_page = || Page::new(&Query::default(), columns);
    let mut page = new_page();
    let mut batches = Batches::open(from)?;
    while let Some(batch) = batches.next()? {
        for row in batch {
            if is_wanted(&row)? {
                add_row(&mut page, &row)?;
            }
        }
        if page.memory_bytes() > GROUP_BYTES {
            file.append(&std::mem::replace(&mut page, new_page()).finish().await?)?;
        }
    }
    Ok(file.append(&page.finish().await?)?)
}

/// A sample's series and time.
fn sample_of(row: &[Cell]) -> Result<(SeriesHash, i64)> {
    match row {
        [Cell::Integer(millis), _, _, ..] => Ok((hash(&row[1..=LABELS]), *millis)),
        _ => bail!("a row has other columns than an export writes"),
    }
}

/// The labels of a replica's pair, or `None` for a series that is no replica.
fn without_replica(json: &[u8]) -> Result<Option<ByteArray>> {
    let mut labels: Map<String, Value> = serde_json::from_slice(json)?;
    let list = labels.get(REPLICA_LIST_LABEL).cloned();
    let hidden = ReplicaLabels::of(list.as_ref().and_then(Value::as_str).unwrap_or_default());
    let count = labels.len();
    labels.retain(|name, _| !hidden.contains(name));
    Ok((labels.len() < count).then(|| Value::from(labels).to_string().into_bytes().into()))
}

fn add_row(page: &mut Page, row: &[Cell]) -> Result<()> {
    ensure!(row.len() == page.columns().len(), "a row has other columns than an export writes");
    for (column, cell) in page.columns().iter_mut().zip(row) {
        match cell {
            Cell::Null => column.null(),
            Cell::Integer(integer) => column.integer(*integer),
            Cell::Float(float) => column.float(*float),
            Cell::Text(text) => column.text(text.as_utf8()?),
        }
    }
    Ok(())
}

fn hash(cells: &[Cell]) -> u64 {
    let mix = |seed, cell: &Cell| match cell {
        Cell::Null => xxh3_64_with_seed(&[0xff], seed),
        Cell::Integer(integer) => xxh3_64_with_seed(&integer.to_le_bytes(), seed),
        Cell::Float(float) => xxh3_64_with_seed(&float.to_le_bytes(), seed),
        Cell::Text(text) => xxh3_64_with_seed(text.data(), seed),
    };
    cells.iter().fold(0, mix) | IS_DUE
}

/// A file's rows, some at a time. The library's own reader of rows copies every text and column name.
struct Batches {
    file: SerializedFileReader<File>,
    next_group: usize,
    columns: Vec<ColumnReader>,
}

impl Batches {
    fn open(path: &Path) -> Result<Self> {
        let file = SerializedFileReader::new(File::open(path)?)?;
        Ok(Self { file, next_group: 0, columns: Vec::new() })
    }

    fn has_local_times(&self) -> bool {
        let columns = self.file.metadata().file_metadata().schema_descr().columns();
        columns.iter().any(|column| {
            matches!(column.logical_type_ref(), Some(LogicalType::Timestamp(time)) if !time.is_adjusted_to_u_t_c)
        })
    }

    fn next(&mut self) -> Result<Option<Vec<Vec<Cell>>>> {
        loop {
            let mut rows = Vec::new();
            let width = self.columns.len();
            let described = self.file.metadata().file_metadata().schema_descr().columns();
            for (column, described) in self.columns.iter_mut().zip(described) {
                let cells = match column {
                    // 0.6.0 wrote a negative one for a span that had no end.
                    ColumnReader::Int64ColumnReader(column)
                        if described.name() == "duration_ns" =>
                    {
                        cells(column, |nanos| Cell::Integer(nanos.max(0)))
                    }
                    ColumnReader::Int64ColumnReader(column) => cells(column, Cell::Integer),
                    ColumnReader::DoubleColumnReader(column) => cells(column, Cell::Float),
                    ColumnReader::ByteArrayColumnReader(column) => cells(column, Cell::Text),
                    _ => bail!("a column has a type that no export writes"),
                }?;
                rows.resize_with(cells.len(), || Vec::with_capacity(width));
                rows.iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell));
            }
            if !rows.is_empty() {
                return Ok(Some(rows));
            } else if self.next_group == self.file.num_row_groups() {
                return Ok(None);
            }
            let group = self.file.get_row_group(self.next_group)?;
            let each = (0..group.num_columns()).map(|column| group.get_column_reader(column));
            self.columns = each.collect::<Result<_, _>>()?;
            self.next_group += 1;
        }
    }
}

fn cells<T: DataType>(
    column: &mut ColumnReaderImpl<T>,
    cell: fn(T::T) -> Cell,
) -> Result<Vec<Cell>> {
    let mut levels = Vec::new();
    let mut values = Vec::new();
    let (rows, ..) = column.read_records(BATCH_ROWS, Some(&mut levels), None, &mut values)?;
    // A column that cannot be null has no levels.
    levels.resize(rows, 1);
    let mut values = values.into_iter().map(cell);
    let each = levels.into_iter().map(|level| (level > 0).then(|| values.next()).flatten());
    Ok(each.map(|cell| cell.unwrap_or(Cell::Null)).collect())
}

#[cfg(test)]
mod tests {
    use parquet::{file::writer::SerializedFileWriter, schema::parser::parse_message_type};

    use super::*;

    #[test]
    fn a_file_whose_times_0_6_0_marked_as_local_is_replaced_although_its_rows_are_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        for is_utc in [false, true] {
            let schema =
                format!("message record {{ optional int64 time (TIMESTAMP(NANOS, {is_utc})); }}");
            let schema = parse_message_type(&schema).unwrap().into();
            let file =
                SerializedFileWriter::new(File::create(&path).unwrap(), schema, Default::default());
            file.unwrap().close().unwrap();
            assert_eq!(EarlierRows::read(&path, Signal::Logs).unwrap().differs(), !is_utc);
        }
    }

    #[tokio::test]
    async fn a_span_that_0_6_0_gave_a_negative_duration_stays_one_row() {
        let dir = tempfile::tempdir().unwrap();
        let [earlier, new] = ["earlier", "new"].map(|name| dir.path().join(name));
        for (path, duration) in [(&earlier, -5), (&new, 0)] {
            let mut page = Page::new(&Query::default(), Columns::all(Signal::Traces));
            let mut row = vec![Cell::Integer(7), Cell::Integer(duration)];
            row.resize_with(page.columns().len(), || Cell::Null);
            add_row(&mut page, &row).unwrap();
            std::fs::write(path, page.finish().await.unwrap()).unwrap();
        }
        let mut earlier = EarlierRows::read(&earlier, Signal::Traces).unwrap();
        earlier.note_all(&new).unwrap();
        assert!(!earlier.has_due());
    }
}
