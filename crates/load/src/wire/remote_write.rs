//! Prometheus remote write 1.0 and 2.0, with one sample in each series entry, as Prometheus sends them.

use hashbrown::HashMap;
use prost::encoding::encode_varint;

use super::protobuf::Fields;
use super::{Batch, Request};
use crate::data::{Random, SERIES_PER_POD, Scrape, World};

/// Prometheus deals series to its shards by hash, so a request holds only part of each scrape.
const MOST_SHARDS: usize = 16;

pub trait Version: Default {
    fn add<'a>(
        &mut self,
        labels: impl Iterator<Item = (&'static str, &'a str)>,
        time_ms: i64,
        value: f64,
    );
    fn finish(self) -> Vec<u8>;
}

pub fn encode<V: Version>(world: &World, batch: &Batch) -> Vec<Request> {
    let scrapes = batch.scrapes(world);
    let shard_count = (scrapes.len() * SERIES_PER_POD)
        .div_ceil(batch.request_records.max(1))
        .clamp(1, MOST_SHARDS);
    let mut shards: Vec<(V, usize)> = (0..shard_count).map(|_| Default::default()).collect();
    let (mut requests, mut scrape) = (Vec::new(), Scrape::default());
    let mut flush =
        |(body, records): (V, usize)| requests.push(Request { body: body.finish(), records });
    for (slot, number) in scrapes {
        world.scrape(slot, number, &mut scrape);
        // Dealing in a shuffled round keeps the shards equally full.
        let first = Random::new(scrape.pod.seed).below(shard_count as u64) as usize;
        for (index, &value) in scrape.values.iter().enumerate() {
            let shard = &mut shards[(first + index) % shard_count];
            shard.0.add(world.series_labels(&scrape.pod, index), scrape.time_ms, value);
            shard.1 += 1;
            // While there are enough shards, a series stays in one request, so they may be sent in any order.
            if shard_count == MOST_SHARDS && shard.1 >= batch.request_records {
                flush(std::mem::take(shard));
            }
        }
    }
    shards.into_iter().filter(|(_, records)| *records > 0).for_each(flush);
    requests
}

fn sample(series: &mut Vec<u8>, time_ms: i64, value: f64) {
    series.message(2, |sample| {
        if value != 0.0 {
            sample.fixed64(1, value.to_bits());
        }
        sample.varint(2, time_ms as u64);
    });
}

#[derive(Default)]
pub struct Version1(Vec<u8>);

impl Version for Version1 {
    fn add<'a>(
        &mut self,
        labels: impl Iterator<Item = (&'static str, &'a str)>,
        time_ms: i64,
        value: f64,
    ) {
        self.0.message(1, |series| {
            labels.for_each(|(name, value)| {
                series.message(1, |label| {
                    label.bytes(1, name);
                    label.bytes(2, value);
                });
            });
            sample(series, time_ms, value);
        });
    }

    fn finish(self) -> Vec<u8> {
        self.0
    }
}

pub struct Version2 {
    references: HashMap<String, u64>,
    symbols: Vec<u8>,
    series: Vec<u8>,
}

impl Default for Version2 {
    fn default() -> Self {
        let mut symbols = Vec::new();
        symbols.bytes(4, "");
        Self { references: HashMap::new(), symbols, series: Vec::new() }
    }
}

impl Version for Version2 {
    fn add<'a>(
        &mut self,
        labels: impl Iterator<Item = (&'static str, &'a str)>,
        time_ms: i64,
        value: f64,
    ) {
        self.series.message(5, |series| {
            series.message(1, |references| {
                for text in labels.flat_map(|(name, value)| [name, value]) {
                    let next = self.references.len() as u64 + 1;
                    let reference = self.references.entry_ref(text).or_insert_with(|| {
                        self.symbols.bytes(4, text);
                        next
                    });
                    encode_varint(*reference, references);
                }
            });
            sample(series, time_ms, value);
        });
    }

    fn finish(mut self) -> Vec<u8> {
        self.symbols.append(&mut self.series);
        self.symbols
    }
}
