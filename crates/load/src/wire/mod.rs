//! Turns generated records into the uncompressed protobuf bodies that agents send.

mod loki;
mod otlp;
mod protobuf;
mod remote_write;

use std::ops::Range;

use crate::data::{Pod, Scrape, World};
pub use otlp::encode_spans;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    RemoteWrite1,
    RemoteWrite2,
    OtlpMetrics,
    LokiPush,
    OtlpLogs,
    OtlpTraces,
}

/// What one agent collects between two flushes.
#[derive(Clone, Debug)]
pub struct Batch {
    /// Slots, or lanes for traces.
    pub sources: Range<usize>,
    /// A trace belongs to the window of its root's start.
    pub window_ns: Range<i64>,
    /// A request ends at about this many records.
    pub request_records: usize,
}

pub struct Request {
    pub body: Vec<u8>,
    pub records: usize,
}

impl Batch {
    /// Every record of the batch, once, in requests that keep each series and stream in time order.
    pub fn encode(&self, world: &World, encoding: Encoding) -> Vec<Request> {
        match encoding {
            Encoding::RemoteWrite1 => remote_write::encode::<remote_write::Version1>(world, self),
            Encoding::RemoteWrite2 => remote_write::encode::<remote_write::Version2>(world, self),
            Encoding::OtlpMetrics => otlp::metrics(world, self),
            Encoding::LokiPush => loki::encode(world, self),
            Encoding::OtlpLogs => otlp::logs(world, self),
            Encoding::OtlpTraces => otlp::traces(world, self),
        }
    }

    /// The batch's scrapes as slot and number, oldest first.
    fn scrapes(&self, world: &World) -> Vec<(usize, u64)> {
        let of_slot = |slot| world.scrapes(slot, &self.window_ns).map(move |number| (slot, number));
        let mut scrapes: Vec<_> = self.sources.clone().flat_map(of_slot).collect();
        scrapes.sort_by_cached_key(|&(slot, number)| world.scrape_time_ms(slot, number));
        scrapes
    }

    fn encode_scrapes(
        &self,
        world: &World,
        mut write: impl FnMut(&mut Vec<u8>, &Scrape),
    ) -> Vec<Request> {
        let (mut requests, mut scrape) = (Requests::new(self.request_records), Scrape::default());
        for (slot, number) in self.scrapes(world) {
            world.scrape(slot, number, &mut scrape);
            write(requests.body_for(scrape.values.len()), &scrape);
        }
        requests.filled
    }

    /// Calls `write` with each run of lines that one pod adds to one request.
    fn encode_streams(
        &self,
        world: &World,
        mut write: impl FnMut(&mut Vec<u8>, &Pod, usize, Range<u64>),
    ) -> Vec<Request> {
        let (mut requests, mut pod) = (Requests::new(self.request_records), Pod::default());
        for slot in self.sources.clone() {
            let cadence = world.lines(slot);
            let mut left = cadence.within(&self.window_ns);
            while !left.is_empty() {
                world.pod(slot, cadence.time_ns(left.start), &mut pod);
                let end = cadence
                    .within(&pod.life_ns)
                    .end
                    .min(left.end)
                    .min(left.start + requests.room() as u64);
                write(requests.body_for((end - left.start) as usize), &pod, slot, left.start..end);
                left.start = end;
            }
        }
        requests.filled
    }
}

/// Fills one request after another.
struct Requests {
    filled: Vec<Request>,
    limit: usize,
}

impl Requests {
    fn new(limit: usize) -> Self {
        Self { filled: Vec::new(), limit: limit.max(1) }
    }

    /// How many records fit in the request that the next record will join.
    fn room(&self) -> usize {
        self.limit - self.filled.last().map_or(0, |last| last.records).min(self.limit) % self.limit
    }

    fn body_for(&mut self, records: usize) -> &mut Vec<u8> {
        if self.room() == self.limit {
            let capacity = self.filled.last().map_or(0, |last| last.body.len() * 9 / 8);
            self.filled.push(Request { body: Vec::with_capacity(capacity), records: 0 });
        }
        let last = self.filled.len() - 1;
        self.filled[last].records += records;
        &mut self.filled[last].body
    }
}
