//! Joins Parquet files into one, by copying their row groups as they are encoded.

use std::io::Write;

use parquet::{
    column::writer::ColumnCloseResult,
    file::{metadata::ParquetMetaDataReader, reader::ChunkReader, writer::SerializedFileWriter},
};
use treering_core::{Error, Result};

use crate::{Columns, page::properties, unwritable};

/// The footer describes each, and is held until the end. Some readers number them in 15 bits.
pub const MAX_ROW_GROUPS: usize = i16::MAX as usize;

/// No reader accepts what it has written until [`Self::finish`] has added the footer.
pub struct Joiner<W: Write + Send> {
    file: SerializedFileWriter<W>,
    rows: u64,
}

impl<W: Write + Send> Joiner<W> {
    pub fn new(out: W, columns: Columns) -> Result<Self> {
        let file = SerializedFileWriter::new(out, columns.schema(), properties(columns).into());
        Ok(Self { file: file.map_err(unwritable)?, rows: 0 })
    }

    /// Adds the rows of a file that has the same columns.
    pub fn append(&mut self, other: &impl ChunkReader) -> Result<()> {
        let described = ParquetMetaDataReader::new().parse_and_finish(other).map_err(unwritable)?;
        for group in described.row_groups() {
            if self.file.flushed_row_groups().len() == MAX_ROW_GROUPS {
                return Err(Error::Limit(format!(
                    "the file would have over {MAX_ROW_GROUPS} row groups: scan a shorter time"
                )));
            }
            let rows_written = group.num_rows() as u64;
            let mut copy = self.file.next_row_group().map_err(unwritable)?;
            for column in group.columns() {
                let closed = ColumnCloseResult {
                    bytes_written: column.compressed_size() as u64,
                    rows_written,
                    metadata: column.clone(),
                    bloom_filter: None,
                    column_index: None,
                    offset_index: None,
                };
                copy.append_column(other, closed).map_err(unwritable)?;
            }
            copy.close().map_err(unwritable)?;
            self.rows += rows_written;
        }
        self.file.flush().map_err(|error| unwritable(error.into()))
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// What it has written may be taken from here.
    pub fn out(&mut self) -> &mut W {
        self.file.inner_mut()
    }

    pub fn finish(self) -> Result<W> {
        self.file.into_inner().map_err(unwritable)
    }
}
