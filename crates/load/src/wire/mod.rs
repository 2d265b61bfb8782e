//! Turns generated records into the uncompressed protobuf bodies that agents send.

mod loki;
mod otlp;
mod protobuf;
mod remote_write;

use std::iter::StepBy;
use std::ops::Range;

use crate::data::{Pod, Scrape, Span, World};
pub use otlp::encode_spans;
use remote_write::{Version1, Version2};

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
    pub sources: StepBy<Range<usize>>,
    /// A trace belongs to the window of its root's start.
    pub window_ns: Range<i64>,
    /// A request ends at about this many records.
    pub request_records: usize,
}

pub struct Request {
    pub body: Vec<u8>,
    pub records: usize,
}

/// The buffers that encoding needs. A generator makes gigabytes of bodies a second, and fresh memory is slow.
#[derive(Default)]
pub struct Scratch {
    body: Vec<u8>,
    scrapes: Vec<Scrape>,
    spans: Vec<Span>,
}

impl Batch {
    /// Every record of the batch, once, in requests that keep each series and stream in time order.
    pub fn encode(&self, world: &World, encoding: Encoding) -> Vec<Request> {
        let mut requests = Vec::new();
        let keep = |body: &[u8], records| requests.push(Request { body: body.to_vec(), records });
        self.encode_each(world, encoding, &mut Scratch::default(), keep);
        requests
    }

    /// Lends each of those requests' bodies to `take`, with its number of records.
    pub fn encode_each(
        &self,
        world: &World,
        encoding: Encoding,
        Scratch { body, scrapes, spans }: &mut Scratch,
        mut take: impl FnMut(&[u8], usize),
    ) {
        let requests = &mut Requests::new(self.request_records, body, &mut take);
        match encoding {
            Encoding::RemoteWrite1 => {
                remote_write::encode::<Version1>(world, self, requests, scrapes)
            }
            Encoding::RemoteWrite2 => {
                remote_write::encode::<Version2>(world, self, requests, scrapes)
            }
            Encoding::OtlpMetrics => otlp::metrics(world, self, requests),
            Encoding::LokiPush => loki::encode(world, self, requests),
            Encoding::OtlpLogs => otlp::logs(world, self, requests),
            Encoding::OtlpTraces => otlp::traces(world, self, requests, spans),
        }
        requests.flush();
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
        requests: &mut Requests,
        mut write: impl FnMut(&mut Vec<u8>, &Scrape),
    ) {
        let mut scrape = Scrape::default();
        for (slot, number) in self.scrapes(world) {
            world.scrape(slot, number, &mut scrape);
            write(requests.body_for(scrape.values.len()), &scrape);
        }
    }

    /// Calls `write` with each run of lines that one pod adds to one request.
    fn encode_streams(
        &self,
        world: &World,
        requests: &mut Requests,
        mut write: impl FnMut(&mut Vec<u8>, &Pod, usize, Range<u64>),
    ) {
        let mut pod = Pod::default();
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
    }
}

/// Fills one request after another, in the same buffer.
struct Requests<'a> {
    body: &'a mut Vec<u8>,
    records: usize,
    limit: usize,
    take: &'a mut dyn FnMut(&[u8], usize),
}

impl<'a> Requests<'a> {
    fn new(limit: usize, body: &'a mut Vec<u8>, take: &'a mut dyn FnMut(&[u8], usize)) -> Self {
        Self { body, records: 0, limit: limit.max(1), take }
    }

    /// How many records fit in the request that the next record will join.
    fn room(&self) -> usize {
        self.limit - self.records.min(self.limit) % self.limit
    }

    fn body_for(&mut self, records: usize) -> &mut Vec<u8> {
        if self.records >= self.limit {
            self.flush();
        }
        self.records += records;
        self.body
    }

    fn flush(&mut self) {
        if self.records > 0 {
            (self.take)(self.body, std::mem::take(&mut self.records));
            self.body.clear();
        }
    }
}
