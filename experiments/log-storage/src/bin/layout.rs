//! Bytes and encoding time for times and lines: Parquet, zstd on whole lines, and templates.

use std::sync::Arc;

use log_storage::{blocks, timed};
use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    data_type::{ByteArray, ByteArrayType, Int64Type},
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::parser::parse_message_type,
};
use treering_columns::{Effort, Encoder};

fn parquet(times: &[i64], lines: &[&[u8]], level: i32) -> usize {
    let schema = "message logs { required int64 time; required binary line; }";
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(level).unwrap()))
        .set_dictionary_enabled(false)
        .set_data_page_size_limit(8 << 20)
        .set_column_encoding("time".into(), Encoding::DELTA_BINARY_PACKED)
        .set_column_encoding("line".into(), Encoding::DELTA_LENGTH_BYTE_ARRAY);
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema, properties.build().into()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int64Type>().write_batch(times, None, None).unwrap();
    column.close().unwrap();
    let lines: Vec<_> = lines.iter().map(|line| ByteArray::from(line.to_vec())).collect();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<ByteArrayType>().write_batch(&lines, None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    file.into_inner().unwrap().len()
}

/// The bytes of the columns, and of the filters.
fn templates(times: &[i64], lines: &[&[u8]]) -> (usize, usize) {
    let (mut encoder, mut out) = (Encoder::new(Effort::Tight), Vec::new());
    encoder.integers(times, &mut out);
    let filters =
        encoder.text(&lines.iter().copied().collect(), times, &mut out).lanes.concat().len();
    (out.len(), filters)
}

fn whole_lines(times: &[i64], lines: &[&[u8]], level: i32) -> usize {
    let mut out = zstd::bulk::compress(&lines.join(&b'\n'), level).unwrap();
    Encoder::new(Effort::Tight).integers(times, &mut out);
    out.len()
}

fn lz4(times: &[i64], lines: &[&[u8]]) -> usize {
    let (mut encoder, mut out) = (Encoder::new(Effort::Fast), Vec::new());
    encoder.integers(times, &mut out);
    encoder.bytes(&lines.join(&b'\n'), &mut out);
    out.len()
}

type Layout = fn(&[i64], &[&[u8]]) -> (usize, usize);

fn main() {
    let layouts: [(&str, Layout); 7] = [
        ("parquet zstd-3", |times, lines| (parquet(times, lines, 3), 0)),
        ("parquet zstd-9", |times, lines| (parquet(times, lines, 9), 0)),
        ("zstd-1", |times, lines| (whole_lines(times, lines, 1), 0)),
        ("zstd-3", |times, lines| (whole_lines(times, lines, 3), 0)),
        ("zstd-9", |times, lines| (whole_lines(times, lines, 9), 0)),
        ("lz4", |times, lines| (lz4(times, lines), 0)),
        ("templates", templates),
    ];
    println!("{:16} {:>6} {:>7} {:>7} {:>6}", "per line", "rows", "bytes", "filters", "ns");
    for rows in [256, 1024, 4096, 16_384] {
        let blocks = blocks(rows);
        for (name, layout) in layouts {
            let mut sums = [0.0; 3];
            for block in &blocks {
                let times: Vec<_> = block.iter().map(|line| line.time_ns).collect();
                let lines: Vec<_> = block.iter().map(|line| line.text.as_bytes()).collect();
                let ((bytes, filters), nanos) = timed(|| layout(&times, &lines));
                for (sum, figure) in sums.iter_mut().zip([bytes as f64, filters as f64, nanos]) {
                    *sum += figure / (rows * blocks.len()) as f64;
                }
            }
            println!("{name:16} {rows:6} {:7.2} {:7.2} {:6.0}", sums[0], sums[1], sums[2]);
        }
    }
}
