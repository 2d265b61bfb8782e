//! A Parquet file of flat, optional columns, written a row at a time.

use std::{fs::File, path::Path};

use anyhow::{Result, ensure};
use parquet::{
    basic::Compression,
    column::writer::ColumnWriter,
    data_type::ByteArray,
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::parser::parse_message_type,
};

use super::earlier_rows::EarlierRows;

/// A row group is held in memory until it is this large.
const GROUP_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub enum Cell {
    Null,
    Integer(i64),
    Float(f64),
    Text(ByteArray),
}

impl Cell {
    pub fn text(text: impl ToString) -> Self {
        Self::Text(text.to_string().into_bytes().into())
    }
}

/// Only the list of its own type is used.
#[derive(Clone, Default)]
struct Column {
    /// 0 for a null, and else 1.
    levels: Vec<i16>,
    integers: Vec<i64>,
    floats: Vec<f64>,
    texts: Vec<ByteArray>,
}

pub struct ParquetFile {
    writer: SerializedFileWriter<File>,
    columns: Vec<Column>,
    held_bytes: usize,
    rows: u64,
    /// An earlier file's rows. Those that are not pushed again are added at the end.
    pub earlier: Option<EarlierRows>,
}

impl ParquetFile {
    pub fn create(path: &Path, schema: &str, earlier: Option<EarlierRows>) -> Result<Self> {
        let schema = parse_message_type(schema)?;
        let columns = vec![Column::default(); schema.get_fields().len()];
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let writer =
            SerializedFileWriter::new(File::create(path)?, schema.into(), properties.into())?;
        Ok(Self { writer, columns, held_bytes: 0, rows: 0, earlier })
    }

    pub fn push(&mut self, row: impl AsRef<[Cell]> + IntoIterator<Item = Cell>) -> Result<()> {
        ensure!(row.as_ref().len() == self.columns.len(), "a row has other columns than its file");
        if let Some(earlier) = &mut self.earlier {
            earlier.note(row.as_ref());
        }
        for (column, cell) in self.columns.iter_mut().zip(row) {
            column.levels.push(i16::from(!matches!(cell, Cell::Null)));
            self.held_bytes += size_of::<Cell>();
            match cell {
                Cell::Null => {}
                Cell::Integer(integer) => column.integers.push(integer),
                Cell::Float(float) => column.floats.push(float),
                Cell::Text(text) => {
                    self.held_bytes += text.len();
                    column.texts.push(text);
                }
            }
        }
        self.rows += 1;
        if self.held_bytes < GROUP_BYTES { Ok(()) } else { self.write_group() }
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.writer.next_row_group()?;
        for Column { levels, integers, floats, texts } in
            self.columns.iter_mut().map(std::mem::take)
        {
            let mut column = group.next_column()?.expect("it is in the schema");
            let levels = Some(&*levels);
            match column.untyped() {
                ColumnWriter::Int64ColumnWriter(writer) => {
                    writer.write_batch(&integers, levels, None)
                }
                ColumnWriter::DoubleColumnWriter(writer) => {
                    writer.write_batch(&floats, levels, None)
                }
                ColumnWriter::ByteArrayColumnWriter(writer) => {
                    writer.write_batch(&texts, levels, None)
                }
                _ => unreachable!("no cell has that type"),
            }?;
            column.close()?;
        }
        group.close()?;
        self.held_bytes = 0;
        Ok(())
    }

    /// Returns how many rows it has, once they are on disk, and whether they differ from the earlier ones.
    pub fn finish(mut self) -> Result<(u64, bool)> {
        let differs = self
            .earlier
            .take()
            .map_or(Ok(true), |earlier| earlier.complete(|row| self.push(row)))?;
        if self.held_bytes > 0 {
            self.write_group()?;
        }
        self.writer.into_inner()?.sync_all()?;
        Ok((self.rows, differs))
    }
}
