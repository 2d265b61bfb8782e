//! The rows of a file that an export is about to replace. The cluster may no longer have them.

use std::{
    fs::File,
    hash::{DefaultHasher, Hash, Hasher},
    num::Wrapping,
    path::Path,
};

use anyhow::{Result, bail};
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::Field,
};

use super::parquet_file::Cell;

/// The lowest bit of a row's hash. Clearing it in the first of equal hashes keeps them sorted.
const IS_DUE: u64 = 1;

pub struct EarlierRows {
    file: SerializedFileReader<File>,
    due: Due,
    /// The sum of the new rows' hashes, less that of the earlier ones.
    difference: Wrapping<u64>,
}

struct Due {
    /// How many of a row's first columns say which record it is.
    key_columns: usize,
    sorted_hashes: Vec<u64>,
}

impl EarlierRows {
    pub fn read(path: &Path, key_columns: usize) -> Result<Self> {
        let file = SerializedFileReader::new(File::open(path)?)?;
        let mut sorted_hashes = Vec::new();
        let mut difference = Wrapping(0);
        for row in rows(&file)? {
            let row = row?;
            sorted_hashes.push(hash(&row, key_columns));
            difference -= hash(&row, row.len());
        }
        sorted_hashes.sort_unstable();
        Ok(Self { file, due: Due { key_columns, sorted_hashes }, difference })
    }

    /// The new file has this row, which stands for one earlier row of the same record.
    pub fn note(&mut self, row: &[Cell]) {
        self.due.take(row);
        self.difference += hash(row, row.len());
    }

    /// Whether the new file lacks any of them.
    pub fn has_due(&self) -> bool {
        self.due.sorted_hashes.iter().any(|hash| hash & IS_DUE != 0)
    }

    /// The new file is not to have this row, unless it has it already.
    pub fn dismiss(&mut self, row: &[Cell]) {
        self.due.take(row);
    }

    /// Passes on the rows that the new file lacks. Returns whether the two files differ even then.
    pub fn complete(mut self, mut keep: impl FnMut(Vec<Cell>) -> Result<()>) -> Result<bool> {
        if self.has_due() {
            for row in rows(&self.file)? {
                let row = row?;
                if self.due.take(&row) {
                    self.difference += hash(&row, row.len());
                    keep(row)?;
                }
            }
        }
        Ok(self.difference.0 != 0)
    }
}

impl Due {
    fn take(&mut self, row: &[Cell]) -> bool {
        let hash = hash(row, self.key_columns);
        let first = self.sorted_hashes.partition_point(|&held| held < hash);
        let found = self.sorted_hashes.get_mut(first).filter(|held| **held == hash);
        found.map(|held| *held &= !IS_DUE).is_some()
    }
}

fn hash(row: &[Cell], key_columns: usize) -> u64 {
    let mut hasher = DefaultHasher::new();
    for cell in row.iter().take(key_columns) {
        match cell {
            Cell::Null => hasher.write_u8(0),
            Cell::Integer(integer) => integer.hash(&mut hasher),
            Cell::Float(float) => float.to_bits().hash(&mut hasher),
            Cell::Text(text) => text.data().hash(&mut hasher),
        }
    }
    hasher.finish() | IS_DUE
}

fn rows(file: &SerializedFileReader<File>) -> Result<impl Iterator<Item = Result<Vec<Cell>>>> {
    let cell = |(name, field)| match field {
        Field::Null => Ok(Cell::Null),
        Field::Long(integer) | Field::TimestampMillis(integer) => Ok(Cell::Integer(integer)),
        Field::Double(float) => Ok(Cell::Float(float)),
        Field::Str(text) => Ok(Cell::Text(text.into_bytes().into())),
        _ => bail!("its column {name} has a type that no export writes"),
    };
    Ok(file.get_row_iter(None)?.map(move |row| row?.into_columns().into_iter().map(cell).collect()))
}
