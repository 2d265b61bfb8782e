//! A part of a scan: all lines that pass a log query, as Parquet.

use bumpalo::Bump;
use bytes::Bytes;
use foldhash::HashMap;
use treering_core::{KeySet, Labels, LabelsRef, Query, Result, Signal, budget::give_way, wire};
use treering_engine::Shard;
use treering_eval::json::{push_labels, push_list, push_string};
use treering_logs::{Block, Order, Run, Scan, Scans, Select, keys_of_groups, selector_keys};
use treering_scan::{self as scan, Census, Column, Lump, Page, Part, Reply, Text, page_bytes};

use super::Task;
use crate::{
    pipeline::{Origin, Pipeline, Record, Wanted},
    syntax::{LogQuery, parse_selector},
};

/// What a row takes beside its line, with some metadata.
const ROW_BYTES: u64 = 96;

/// The keys that a scan's selector can match, and its task as [`super::work`] takes it.
pub fn scan_task(query: &Query, task: scan::Task) -> Result<(KeySet, Bytes)> {
    let LogQuery { matchers, stages } = parse_selector(&task.selector, query.limits())?;
    Pipeline::new(&stages, Wanted::All)?;
    Ok((selector_keys(query.tenant(), &matchers), wire::encode(&Task::Scan(task))))
}

pub async fn run(shard: &Shard, task: scan::Task) -> Result<Reply> {
    let query = &shard.query;
    query.expect(scan::PAGE_COST);
    let LogQuery { matchers, stages } = parse_selector(&task.selector, query.limits())?;
    let pipeline = Pipeline::new(&stages, Wanted::All)?;
    let part = Part { keys: shard.keys.clone(), ..task.part };
    let time = part.time;
    let select = Select { prefilter: pipeline.prefilter(), ..Select::all(matchers, time) };
    let within = shard.within(&keys_of_groups(&part.groups));
    let mut scans = Scans::new(&within, select, Order::OldestFirst).await?;
    if !part.is_measured {
        let mut census = Census::new(query, Signal::Logs, part);
        while let Some(Scan { units, .. }) = scans.next(time).await? {
            for size in units.iter().flat_map(|unit| unit.block_sizes()) {
                let bytes = size.line_bytes + ROW_BYTES * size.entries;
                census.add(Lump { groups: size.groups, time: size.time, bytes })?;
            }
            give_way().await;
        }
        return Ok(Reply::Parts(census.into_pages(page_bytes(query))));
    }
    let mut rows = Rows {
        page: Page::new(query, task.columns),
        pipeline,
        arena: Bump::new(),
        known_streams: HashMap::default(),
        packed: String::new(),
    };
    while let Some(Scan { streams, units }) = scans.next(time).await? {
        // A page's blocks are few, and are all fetched at once.
        let reads = Vec::from_iter(units.into_iter().map(|unit| unit.read()));
        for blocks in futures::future::try_join_all(reads).await? {
            for block in blocks {
                let block = block?;
                for run in block.runs() {
                    rows.add_run(&block, run, &streams[run.stream]).await?;
                }
                give_way().await;
            }
        }
    }
    Ok(Reply::Page(rows.page.finish().await?))
}

struct Rows {
    page: Page,
    pipeline: Pipeline,
    arena: Bump,
    /// The JSON of each stream so far, by its packed labels.
    known_streams: HashMap<String, Text>,
    packed: String,
}

impl Rows {
    async fn add_run(&mut self, block: &Block, run: &Run, stored: &Labels) -> Result<()> {
        let stream = Vec::from_iter(stored.iter());
        for row in run.rows.clone() {
            self.add_row(block, row, &stream)?;
            if self.pipeline.ends_turn(row) {
                self.page.charge()?;
                give_way().await;
            }
        }
        Ok(())
    }

    fn add_row(&mut self, block: &Block, row: usize, stream: &[(&str, &str)]) -> Result<()> {
        let Self { page, pipeline, arena, known_streams, packed } = self;
        if !pipeline.admits(block.line(row)) {
            return Ok(());
        }
        arena.reset();
        let mut record = Record::new(arena, stream, block.times()[row], block.line(row));
        record.add_metadata(block.metadata(row));
        if !pipeline.run(&mut record)? {
            return Ok(());
        }
        let [time, labels, line, metadata] = page.columns() else {
            unreachable!("a line's columns")
        };
        time.integer(record.time.0);
        line.text(record.line);
        let all = record.labels();
        packed.clear();
        for label in all.iter().filter(|label| label.origin == Origin::Stream) {
            Labels::pack(packed, label.name, label.value);
        }
        repeat_labels(labels, packed, known_streams);
        let others = all.iter().filter(|label| label.origin != Origin::Stream);
        metadata.write(|out| {
            push_list(out, ["{", "}"], others, |out, label| {
                push_string(out, label.name);
                out.push(':');
                push_string(out, label.value);
            });
        });
        Ok(())
    }
}

fn repeat_labels(column: &mut Column, packed: &str, known: &mut HashMap<String, Text>) {
    if let Some(text) = known.get(packed) {
        return column.repeat(text);
    }
    let text = column.keep(|out| push_labels(out, LabelsRef::from_packed(packed)));
    column.repeat(&text);
    known.insert(packed.into(), text);
}
