//! Merges segments of one kind, a series or a piece of one at a time, so that memory stays bounded.

use treering_core::{FileMeta, FileWriter, Files, Result, tiers};

use crate::{
    codec::{Effort, Value},
    samples::Run,
    segment::{Merge, write::SegmentWriter},
};

pub async fn merge<V: Value>(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
    inline_index_bytes: usize,
) -> Result<Vec<FileMeta>> {
    let template = tiers::successor(inputs);
    let mut writer = SegmentWriter::new(out, &template, Effort::Packed, inline_index_bytes);
    let mut merge = Merge::<V>::open(files, inputs).await?;
    while let Some((Run { id, times, values }, is_piece)) = merge.next_piece().await? {
        match is_piece {
            true => writer.push_piece(id, times, values),
            false => writer.push(id, times, values),
        }
        writer.pause().await?;
    }
    writer.finish().await
}
