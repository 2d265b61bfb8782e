//! The parts that earlier releases made of a request, written out as `docs/internals/format/history.md` has them.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use treering_columns::cursor::{put_bytes, put_signed, put_varint};
use treering_core::{Batch, Key, Labels, Signal, Tenant, Timestamp};
use treering_logs::{Identity, LogBatchBuilder};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{GAP, Line, START_MS, content, labels};

fn builder(request: &[Line]) -> LogBatchBuilder {
    builder_with(request, LogBatchBuilder::set_gaps)
}

fn builder_with(request: &[Line], set_gaps: fn(&mut LogBatchBuilder, u64)) -> LogBatchBuilder {
    let mut builder = LogBatchBuilder::new(&Tenant::default());
    for &(stream, millis, kind) in request {
        let time = Timestamp::from_millis(START_MS + millis);
        let (line, metadata) = content(kind);
        builder.stream(labels(stream).iter());
        builder.push(time, &line, Labels::from_pairs(metadata).iter());
        if kind >= GAP {
            set_gaps(&mut builder, (kind / GAP).into());
        }
    }
    builder
}

/// What a gateway makes today of lines that are dated before the upgrade.
pub fn before_switch(request: &[Line]) -> Arc<dyn Batch> {
    Arc::new(builder(request).finish_request(Identity::Format2 { key: None }, Timestamp::MAX))
}

pub fn format_1(request: &[Line]) -> Arc<dyn Batch> {
    Arc::new(builder(request).finish())
}

/// Of 0.4.0, which knew a line only as it is stored.
pub fn without_gaps(request: &[Line]) -> Arc<dyn Batch> {
    Arc::new(
        builder_with(request, |_, _| {})
            .finish_request(Identity::Format2 { key: None }, Timestamp::MAX),
    )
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
        let of_stream: Vec<_> = request.iter().copied().filter(|other| other.0 == line.0).collect();
        let steps_back =
            (0..of_stream.len()).flat_map(|at| of_stream[..at].iter().map(move |a| (a.1, at)));
        let disorder = steps_back.map(|(before, at)| before - of_stream[at].1).fold(0, i64::max);
        let is_coarse = all_are_coarse || of_stream.len() > 1 && of_stream.iter().all(is_whole);
        let origin =
            if is_coarse && line.1 <= of_stream[0].1 + disorder { first } else { is_coarse.into() };
        (
            *line,
            origin << 24 | request[..at].iter().filter(|earlier| *earlier == line).count() as u64,
        )
    };
    let rows = request.iter().enumerate().map(row);
    let places = request.iter().map(place);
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
            let (line, ordinal) = self.rows[row as usize];
            let (key, time) = self.places[row as usize];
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
