//! Some records as columns, and then as a Parquet file of one row group.

use std::sync::Arc;

use bytes::Bytes;
use parquet::{
    basic::Compression,
    column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer},
    file::{
        properties::{EnabledStatistics, WriterProperties},
        writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite},
    },
    schema::types::{ColumnDescPtr, SchemaDescriptor},
};
use treering_core::{Charge, Query, Result, budget::give_way};

use crate::{
    Columns,
    columns::Kind,
    texts::{Text, Texts},
    unwritable,
};

/// How many rows of a column are encoded in one turn on a core.
pub(crate) const BATCH_ROWS: usize = 2048;

/// Cuts the encoding of a page into turns on a core.
pub(crate) struct Turns<'a>(&'a mut Charge);

impl Turns<'_> {
    /// Lets other work run. Fails once the query is cancelled.
    pub async fn end(&mut self) -> Result<()> {
        self.0.add(0)?;
        give_way().await;
        Ok(())
    }
}

/// Each row gets one value, of the column's type. A column that is not wanted ignores them.
#[derive(Default)]
pub struct Column {
    is_wanted: bool,
    /// 0 for a null, and else 1.
    levels: Vec<i16>,
    integers: Vec<i64>,
    floats: Vec<f64>,
    texts: Texts,
}

impl Column {
    pub fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    #[inline]
    pub fn null(&mut self) {
        if self.is_wanted {
            self.levels.push(0);
        }
    }

    #[inline]
    pub fn integer(&mut self, value: i64) {
        if self.is_wanted {
            self.levels.push(1);
            self.integers.push(value);
        }
    }

    #[inline]
    pub fn float(&mut self, value: f64) {
        if self.is_wanted {
            self.levels.push(1);
            self.floats.push(value);
        }
    }

    #[inline]
    pub fn text(&mut self, text: &str) {
        self.write(|out| out.push_str(text));
    }

    /// The row's value is what `append` appends.
    #[inline]
    pub fn write(&mut self, append: impl FnOnce(&mut String)) {
        let text = self.keep(append);
        self.repeat(&text);
    }

    /// Keeps what `append` appends, for rows to repeat.
    #[inline]
    pub fn keep(&mut self, append: impl FnOnce(&mut String)) -> Text {
        if self.is_wanted { self.texts.keep(append) } else { Text::default() }
    }

    #[inline]
    pub fn repeat(&mut self, text: &Text) {
        if self.is_wanted {
            self.levels.push(1);
            self.texts.rows.push(*text);
        }
    }

    fn memory_bytes(&self) -> usize {
        let numbers = size_of_val(&*self.integers) + size_of_val(&*self.floats);
        size_of_val(&*self.levels) + numbers + self.texts.memory_bytes()
    }

    async fn encode_numbers(
        &self,
        described: ColumnDescPtr,
        properties: Arc<WriterProperties>,
        turns: &mut Turns<'_>,
    ) -> Result<(Bytes, ColumnCloseResult)> {
        let mut out = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut out));
        let mut writer = get_column_writer(described, properties, pages);
        let mut done = 0;
        for levels in self.levels.chunks(BATCH_ROWS) {
            let values = done..done + levels.iter().filter(|&&level| level == 1).count();
            done = values.end;
            let written = match &mut writer {
                ColumnWriter::Int64ColumnWriter(writer) => {
                    writer.write_batch(&self.integers[values], Some(levels), None)
                }
                ColumnWriter::DoubleColumnWriter(writer) => {
                    writer.write_batch(&self.floats[values], Some(levels), None)
                }
                _ => unreachable!("no column of numbers has that type"),
            };
            written.map_err(unwritable)?;
            turns.end().await?;
        }
        let closed = writer.close().map_err(unwritable)?;
        Ok((out.into_inner().map_err(unwritable)?.into(), closed))
    }
}

pub struct Page {
    wanted: Columns,
    /// All of the signal's, in order.
    columns: Vec<Column>,
    charge: Charge,
}

impl Page {
    pub fn new(query: &Query, wanted: Columns) -> Self {
        let column = |(_, is_wanted)| Column { is_wanted, ..Column::default() };
        Self { wanted, columns: wanted.choices().map(column).collect(), charge: Charge::new(query) }
    }

    /// All of the signal's columns, in order.
    pub fn columns(&mut self) -> &mut [Column] {
        &mut self.columns
    }

    pub fn memory_bytes(&self) -> usize {
        self.columns.iter().map(Column::memory_bytes).sum()
    }

    /// Counts the rows so far against the query's memory, with their encoded form.
    pub fn charge(&mut self) -> Result<()> {
        self.charge.raise_to(2 * self.memory_bytes())
    }

    pub async fn finish(mut self) -> Result<Bytes> {
        self.charge()?;
        let properties = Arc::new(properties(self.wanted));
        let schema = self.wanted.schema();
        let described = SchemaDescriptor::new(schema.clone());
        let mut chunks = Vec::new();
        if self.columns.iter().any(|column| !column.levels.is_empty()) {
            // Each column is encoded apart, since the file's own writers cannot be held while giving way.
            let columns = self.columns.into_iter().filter(Column::is_wanted);
            let turns = &mut Turns(&mut self.charge);
            let fields = Vec::from_iter(self.wanted.fields().zip(described.columns().to_vec()));
            for (column, (field, described)) in columns.zip(fields) {
                chunks.push(if matches!(field.kind, Kind::Text | Kind::Json) {
                    column.texts.encode(&column.levels, described, field.repeats, turns).await?
                } else {
                    column.encode_numbers(described, properties.clone(), turns).await?
                });
            }
        }
        let mut file =
            SerializedFileWriter::new(Vec::new(), schema, properties).map_err(unwritable)?;
        if !chunks.is_empty() {
            let mut group = file.next_row_group().map_err(unwritable)?;
            for (bytes, closed) in chunks {
                group.append_column(&bytes, closed).map_err(unwritable)?;
            }
            group.close().map_err(unwritable)?;
        }
        Ok(file.into_inner().map_err(unwritable)?.into())
    }
}

/// Only times have statistics, since a reader skips by nothing else, and the footer is held until the end.
pub(crate) fn properties(columns: Columns) -> WriterProperties {
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_dictionary_enabled(false);
    for field in columns.fields() {
        builder = builder.set_column_dictionary_enabled(field.name.into(), field.repeats);
        if matches!(field.kind, Kind::Millis | Kind::Nanos) {
            builder =
                builder.set_column_statistics_enabled(field.name.into(), EnabledStatistics::Chunk);
        }
    }
    builder.build()
}
