//! Merges segments of one kind, a series or a piece of one at a time, so that memory stays bounded.

use treering_core::{FileMeta, KeySet, Result, TimeRange, Timestamp};
use treering_engine::tiers;
use treering_files::{FileWriter, Files};

use crate::{
    codec::{Effort, Value},
    engine::LIVE_INLINE_INDEX_BYTES,
    samples::{Millis, Run},
    segment::{Merge, Segment, write::SegmentWriter},
};

pub async fn merge<V: Value>(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
    inline_index_bytes: usize,
) -> Result<Vec<FileMeta>> {
    let template = tiers::successor(inputs);
    let writer = SegmentWriter::new(out, &template, Effort::Packed, inline_index_bytes);
    copy(Merge::<V>::open(files, inputs).await?, writer).await
}

/// Rewrites a file without its samples from before `floor`. It stays a part of its run.
pub async fn expire<V: Value>(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
    floor: Timestamp,
) -> Result<Vec<FileMeta>> {
    let template = FileMeta { level: inputs[0].level, ..tiers::successor(inputs) };
    let writer = SegmentWriter::new(out, &template, Effort::Packed, LIVE_INLINE_INDEX_BYTES);
    let segments = Segment::open_all::<V>(files, inputs, &KeySet::all()).await?;
    let kept = Millis::within(TimeRange::new(floor, Timestamp::MAX));
    copy(Merge::<V>::of(segments, 1, kept), writer).await
}

async fn copy<V: Value>(
    mut merge: Merge<V>,
    mut writer: SegmentWriter<'_, V>,
) -> Result<Vec<FileMeta>> {
    while let Some((Run { id, times, values }, is_piece)) = merge.next_piece().await? {
        match is_piece {
            true => writer.push_piece(id, times, values),
            false => writer.push(id, times, values),
        }
        writer.pause().await?;
    }
    writer.finish().await
}
