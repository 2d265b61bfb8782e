//! The parts that earlier releases made of a request, written out as `docs/format/logs.md` has them.

use std::{collections::BTreeSet, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use treering_columns::cursor::{put_bytes, put_signed, put_varint};
use treering_core::{
    Batch, Bounds, Engine, FileList, FileMeta, FileWriter, Files, Job, Key, Phase, Result, Signal,
    Table, Tenant, Timestamp, tiers,
};
use treering_logs::{FineClocks, LogEngine};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Line, builder, builder_with, content, labels};

pub fn format_1(request: &[Line]) -> Arc<dyn Batch> {
    Arc::new(builder(request).finish())
}

/// Of 0.4.0, which knew a line only as it is stored.
pub fn without_gaps(request: &[Line]) -> Arc<dyn Batch> {
    Arc::new(builder_with(request, |_, _| {}).finish_request(&FineClocks::default()))
}

/// For streams whose times are all whole seconds, or fine.
pub fn format_2(request: &[Line]) -> Arc<dyn Batch> {
    let is_whole = |line: &Line| line.1 % 1000 == 0;
    let place = |line: &Line| builder(&[*line]).finish().places()[0];
    let hash = |line: &Line| {
        let (key, time) = place(line);
        xxh3_64_with_seed(&text(line), key.0 ^ time.0 as u64)
    };
    let first = 1 << 38 | request.iter().map(hash).fold(0, u64::wrapping_add) >> 26;
    let times: BTreeSet<_> = request.iter().map(|line| line.1).collect();
    let all_are_coarse = request.iter().all(is_whole) && times.len() > 1;
    let row = |(at, line): (usize, &Line)| {
        let own: Vec<_> = request.iter().copied().filter(|own| own.0 == line.0).collect();
        let steps_back = (0..own.len()).flat_map(|at| own[..at].iter().map(move |a| (a.1, at)));
        let disorder = steps_back.map(|(before, at)| before - own[at].1).fold(0, i64::max);
        let is_coarse = all_are_coarse || own.len() > 1 && own.iter().all(is_whole);
        let origin =
            if is_coarse && line.1 <= own[0].1 + disorder { first } else { is_coarse.into() };
        (*line, origin << 24 | request[..at].iter().filter(|own| *own == line).count() as u64)
    };
    let (rows, places) = (request.iter().enumerate().map(row), request.iter().map(place));
    Arc::new(Format2 { tenant: Tenant::default(), rows: rows.collect(), places: places.collect() })
}

fn text(line: &Line) -> Vec<u8> {
    let (line, metadata) = content(line.2);
    let label = |(name, value): (&str, String)| {
        [b"\xff", name.as_bytes(), b"\xfe", value.as_bytes(), b"\xff"].concat()
    };
    [line.into_bytes(), metadata.map(label).unwrap_or_default()].concat()
}

struct Format2 {
    tenant: Tenant,
    rows: Vec<(Line, u64)>,
    places: Vec<(Key, Timestamp)>,
}

impl Batch for Format2 {
    fn signal(&self) -> Signal {
        Signal::Logs
    }

    fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    fn places(&self) -> &[(Key, Timestamp)] {
        &self.places
    }

    fn encode(&self, rows: &[u32], _complete: &[u32]) -> Bytes {
        let mut part = vec![1];
        put_bytes(&mut part, self.tenant.as_str().as_bytes());
        for &row in rows {
            let ((line, ordinal), (key, time)) =
                (self.rows[row as usize], self.places[row as usize]);
            let mut body = Vec::new();
            put_bytes(&mut body, labels(line.0).iter().packed().as_bytes());
            put_signed(&mut body, time.0);
            put_varint(&mut body, ordinal);
            put_bytes(&mut body, &text(&line));
            let header = [key.0, time.0 as u64, time.0 as u64, body.len() as u64];
            part.extend(header.map(u64::to_le_bytes).into_iter().flatten().chain(body));
        }
        part.into()
    }
}

/// Compacts as format 2's nodes do if no two lines have equal origins: it knows no aliases, and keeps all.
pub struct Format2Compactor(pub LogEngine);

#[async_trait]
impl Engine for Format2Compactor {
    fn signal(&self) -> Signal {
        Signal::Logs
    }

    async fn open(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        self.0.open(files, list).await
    }

    fn plan(&self, list: &[FileMeta], phase: Phase) -> Vec<Job> {
        self.0.plan(list, phase)
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let (FileMeta { level, sequence, .. }, mut run) =
            (tiers::successor(&job.inputs), Vec::new());
        for input in &job.inputs {
            let alone = Job { inputs: vec![input.clone()], detail: Bytes::new() };
            let written = self.0.compact(&alone, files, out).await?;
            run.extend(written.into_iter().map(|file| FileMeta { level, sequence, ..file }));
        }
        Ok(run)
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        self.0.verify(files, list, bounds).await
    }
}
