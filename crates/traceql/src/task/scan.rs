//! A part of a scan: all spans that pass a query, as Parquet.

mod rows;

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use treering_core::{Error, KeySet, Query, Result, Signal, budget::give_way, wire};
use treering_engine::Shard;
use treering_scan::{self as scan, Census, Lump, Page, Part, Reply, page_bytes};
use treering_traces::{BlockSize, Reader};

use self::rows::Rows;
use super::Task;
use crate::{
    engine::{Frame, Program, trace_keys},
    syntax::{self, Stage},
};

/// What a usual span takes in a page. A larger one shows in its stored size, which is several times less.
const SPAN_BYTES: u64 = 320;
const BYTES_PER_STORED_BYTE: u64 = 4;
const SPANS_PER_TURN: usize = 64;

/// The keys that a scan's selector can match, and its task as [`super::work`] takes it.
pub fn scan_task(query: &Query, task: scan::Task) -> Result<(KeySet, Bytes)> {
    let (pipeline, _) = compile(&task.selector, query)?;
    Ok((trace_keys(query.tenant(), &pipeline), wire::encode(&Task::Scan(task))))
}

fn compile(selector: &str, query: &Query) -> Result<(Vec<Stage>, Program)> {
    let root = syntax::parse(selector, query.limits())?;
    let program = Program::matching(&root.pipeline)?;
    if root.metrics.is_some() || !root.hints.is_empty() || program.projection.whole_traces {
        return Err(Error::Invalid(
            "a scan judges each span alone: leave hints, aggregates and conditions on a trace or on \
             its other spans out of the query, and join or group in SQL"
                .into(),
        ));
    }
    Ok((root.pipeline, program))
}

/// A span's group is the hash of its service. `None` if no hash is so large.
fn services(groups: &RangeInclusive<u64>) -> Option<RangeInclusive<u32>> {
    Some(u32::try_from(*groups.start()).ok()?..=u32::try_from(*groups.end()).unwrap_or(u32::MAX))
}

pub async fn run(shard: &Shard, task: scan::Task) -> Result<Reply> {
    let query = &shard.query;
    query.expect(scan::PAGE_COST);
    let (_, program) = compile(&task.selector, query)?;
    let part = Part { keys: shard.keys.clone(), ..task.part };
    let Some(services) = services(&part.groups) else { return Ok(Reply::Parts(Vec::new())) };
    let time = part.time;
    let search = program.search(time);
    let reader = Reader::new(shard.clone());
    if !part.is_measured {
        let mut census = Census::new(query, Signal::Traces, part);
        for size in reader.block_sizes(search.filter, time).await? {
            let BlockSize { services, time, spans, stored_bytes } = size;
            let groups = u64::from(*services.start())..=u64::from(*services.end());
            let bytes = (SPAN_BYTES * spans).max(BYTES_PER_STORED_BYTE * stored_bytes);
            census.add(Lump { groups, time, bytes })?;
        }
        return Ok(Reply::Parts(census.into_pages(page_bytes(query))));
    }
    let spans = reader.whole_spans(search.filter, services, time).await?;
    let passing = {
        let (columns, positions) = spans.columns(query, &search.fields).await?;
        let wanted = Arc::new(());
        let frame = Frame::new(&columns, query, &program.projection, Arc::downgrade(&wanted));
        let rows = program.rows(&frame, time);
        frame.finish()?;
        Vec::from_iter(rows.into_iter().map(|row| positions[row as usize]))
    };
    let mut rows = Rows::new(Page::new(query, task.columns));
    for positions in passing.chunks(SPANS_PER_TURN) {
        positions.iter().for_each(|&position| rows.add(&spans.get(position as usize)));
        rows.page.charge()?;
        give_way().await;
    }
    drop(spans);
    Ok(Reply::Page(rows.page.finish().await?))
}
