//! Checks a file of spans against its manifest entry, its directory and the trace index.

use foldhash::HashSet;
use treering_core::{Error, FileMeta, Query, QueryLimits, Result, TimeRange, Timestamp};
use treering_engine::Bounds;
use treering_files::Files;

use crate::{
    index::{is_spare_of, look_up},
    read::{Detail, Extract, Wish, extract_as, locate_blocks, locate_files, name_traces},
    segment::{directory::Section, stored::Stored},
    summary::{FLUSHED, INDEX, has_spans},
};

/// The ids and times of about this many spans are checked at a time.
const BATCH_SPANS: u32 = 256 << 10;
const UNINDEXED: &str = "one of its traces is missing from the trace index \
    (if an index was given up, accept-loss of this file mends that, and loses nothing)";

/// Whether a segment has a trace that no look-up would find.
pub(crate) async fn is_unindexed(
    files: &Files,
    list: &[FileMeta],
    file: &FileMeta,
) -> Result<bool> {
    if !has_spans(file) || file.level == 0 {
        return Ok(false);
    }
    match verify_file(files, list, file, Bounds::ALL, Timestamp::MIN).await {
        Err(error) if error == files.blame(file, Error::Corrupt(UNINDEXED.into())) => Ok(true),
        other => other.map(|()| false),
    }
}

pub(crate) async fn verify_file(
    files: &Files,
    list: &[FileMeta],
    file: &FileMeta,
    bounds: Bounds,
    floor: Timestamp,
) -> Result<()> {
    let fault = |cause: &str| Err(files.blame(file, Error::Corrupt(cause.into())));
    // Under an earlier release, a segment that was compacted twice could outlive the index of its expired spans.
    let indexed_from = if file.level > 1 { floor } else { Timestamp::MIN };
    let indexes: Vec<_> =
        list.iter().filter(|other| other.name == file.name || other.kind == INDEX).collect();
    let spare = list.iter().find(|other| file.kind == FLUSHED && is_spare_of(file, other));
    let mut records = 0;
    for stored in Stored::open(files, file).await? {
        let Section { values, traces, .. } = stored.section();
        files
            .blocks(file, &Vec::from_iter(values.extents().chain(traces.locator.extents())))
            .await?;
        let limits = QueryLimits { memory_bytes: u64::MAX, ..QueryLimits::default() };
        let query = Query::new(stored.section().tenant.clone(), limits);
        let mut spans = 0u32;
        let blocks = Vec::from_iter(0..stored.section().blocks.len() as u32);
        let batches = blocks.split_inclusive(|&block| {
            spans = spans.saturating_add(stored.entry(block).spans);
            spans >= BATCH_SPANS && std::mem::take(&mut spans) > 0
        });
        for batch in batches.collect::<Vec<_>>() {
            let wish = Wish::every_span(Detail::Whole);
            let mut extracts =
                extract_as(&query, &stored, batch, &wish, Extract::without_values).await?;
            name_traces(&stored, &mut extracts).await?;
            let mut due = Vec::new();
            let mut due_blocks = Vec::new();
            for (&block, extract) in batch.iter().zip(&extracts) {
                let entry = stored.entry(block);
                let frame = &extract.frame;
                let before = due.len();
                let block_bounds =
                    Bounds { keys: entry.keys.unwrap_or(file.keys), time: entry.time, ..bounds };
                for trace in &frame.traces {
                    for start in trace.rows.clone().map(|row| Timestamp(frame.starts[row as usize]))
                    {
                        let within = [
                            bounds,
                            Bounds { keys: file.keys, time: file.time, ..bounds },
                            block_bounds,
                        ];
                        if !within.iter().all(|bounds| bounds.contains(trace.key, start)) {
                            return fault(
                                "a span lies outside the keys and times of its block, file or database",
                            );
                        }
                        due.extend((start >= indexed_from).then_some(trace.key));
                    }
                }
                due_blocks.extend((due.len() > before).then_some(block));
                records += frame.len() as u64;
            }
            due.sort_unstable();
            due.dedup();
            let located = locate_files(files, &indexes, &due, TimeRange::ALL)
                .await?
                .pop()
                .map(|(_, entries)| entries)
                .unwrap_or_default();
            let (_, found) = locate_blocks(&stored, &located, TimeRange::ALL).await?;
            if located.iter().map(|&(_, key)| key).collect::<HashSet<_>>().len() < due.len()
                || due_blocks.iter().any(|block| found.binary_search(block).is_err())
            {
                return fault(UNINDEXED);
            }
            if let Some(spare) = spare
                && look_up(files, spare, &due).await?.len() < due.len()
            {
                return Err(
                    files.blame(spare, Error::Corrupt("it lacks a trace of its flush".into()))
                );
            }
        }
    }
    if records == file.records { Ok(()) } else { fault("its span count is not the manifest's") }
}
