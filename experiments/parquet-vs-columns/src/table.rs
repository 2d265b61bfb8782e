//! A flat table with a nullable column for each name, written and read as Parquet with zstd.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, Repetition, Type, ZstdLevel},
    column::reader::ColumnReader,
    data_type::{ByteArray, ByteArrayType, Int64Type},
    errors::Result,
    file::{
        properties::{EnabledStatistics, WriterProperties},
        reader::{FileReader, SerializedFileReader},
        writer::SerializedFileWriter,
    },
    schema::types,
};

#[derive(Default)]
struct Column {
    /// 1 for each row that has a value.
    levels: Vec<i16>,
    numbers: Vec<i64>,
    texts: Vec<ByteArray>,
}

#[derive(Default)]
pub struct Table {
    columns: BTreeMap<String, Column>,
    pub rows: usize,
}

impl Table {
    fn cell(&mut self, name: &str) -> &mut Column {
        let column = self.columns.entry(name.into()).or_default();
        assert!(column.levels.len() <= self.rows, "{name} is set twice");
        column.levels.resize(self.rows, 0);
        column.levels.push(1);
        column
    }

    pub fn number(&mut self, name: &str, value: i64) {
        self.cell(name).numbers.push(value);
    }

    pub fn text(&mut self, name: &str, value: &[u8]) {
        self.cell(name).texts.push(value.to_vec().into());
    }

    /// Columns in `encodings` have no dictionary. Only `sorted_by` has statistics.
    pub fn write(
        &mut self,
        group_rows: usize,
        sorted_by: &str,
        encodings: &[(&str, Encoding)],
    ) -> Result<Bytes> {
        let mut fields = Vec::new();
        for (name, column) in &mut self.columns {
            column.levels.resize(self.rows, 0);
            let kind = if column.texts.is_empty() { Type::INT64 } else { Type::BYTE_ARRAY };
            let field = types::Type::primitive_type_builder(name, kind);
            fields.push(Arc::new(field.with_repetition(Repetition::OPTIONAL).build()?));
        }
        let schema = types::Type::group_type_builder("records").with_fields(fields).build()?;
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::try_new(3)?))
            .set_statistics_enabled(EnabledStatistics::None)
            .set_column_statistics_enabled(sorted_by.into(), EnabledStatistics::Chunk);
        for &(name, encoding) in encodings {
            properties = properties
                .set_column_dictionary_enabled(name.into(), false)
                .set_column_encoding(name.into(), encoding);
        }

        let mut file =
            SerializedFileWriter::new(Vec::new(), schema.into(), properties.build().into())?;
        let mut written = vec![0; self.columns.len()];
        for first in (0..self.rows).step_by(group_rows) {
            let mut group = file.next_row_group()?;
            for (column, written) in self.columns.values().zip(&mut written) {
                let levels = &column.levels[first..self.rows.min(first + group_rows)];
                let values =
                    *written..*written + levels.iter().filter(|&&level| level == 1).count();
                let mut out = group.next_column()?.expect("the schema lists every column");
                *written += if column.texts.is_empty() {
                    out.typed::<Int64Type>().write_batch(
                        &column.numbers[values],
                        Some(levels),
                        None,
                    )?
                } else {
                    out.typed::<ByteArrayType>().write_batch(
                        &column.texts[values],
                        Some(levels),
                        None,
                    )?
                };
                out.close()?;
            }
            group.close()?;
        }
        Ok(file.into_inner()?.into())
    }
}

/// Decodes the footer and the row groups that `wanted` picks by position. Returns the
/// bytes read, and how many texts pass `test`.
pub fn read(
    file: &Bytes,
    wanted: impl Fn(usize) -> bool,
    test: impl Fn(&[u8]) -> bool,
) -> Result<(u64, usize)> {
    let footer =
        file[file.len() - 8..].first_chunk().map_or(0, |&length| u32::from_le_bytes(length));
    let (reader, mut bytes, mut passed) =
        (SerializedFileReader::new(file.clone())?, u64::from(footer), 0);
    for position in (0..reader.num_row_groups()).filter(|&at| wanted(at)) {
        let group = reader.get_row_group(position)?;
        bytes += group.metadata().compressed_size() as u64;
        for column in 0..group.num_columns() {
            let (mut levels, mut texts) = (Vec::new(), Vec::new());
            match group.get_column_reader(column)? {
                ColumnReader::ByteArrayColumnReader(mut column) => {
                    column.read_records(usize::MAX, Some(&mut levels), None, &mut texts)?
                }
                ColumnReader::Int64ColumnReader(mut column) => {
                    column.read_records(usize::MAX, Some(&mut levels), None, &mut Vec::new())?
                }
                _ => unreachable!("only two types are written"),
            };
            passed += texts.iter().filter(|text| test(text.data())).count();
        }
    }
    Ok((bytes, passed))
}
