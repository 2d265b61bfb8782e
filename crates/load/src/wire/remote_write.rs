//! Prometheus remote write 1.0 and 2.0, with one sample in each series entry, as Prometheus sends them.

use hashbrown::HashMap;
use prost::encoding::encode_varint;

use super::protobuf::Fields;
use super::{Batch, Requests};
use crate::data::{Random, SERIES_PER_POD, Scrape, World, ZONE_LABEL};

/// Prometheus deals series to its shards by hash, so a request holds only part of each scrape.
const MOST_SHARDS: usize = 16;

pub trait Version: Default {
    /// Adds these series of a scrape.
    fn add(
        &mut self,
        body: &mut Vec<u8>,
        world: &World,
        scrape: &Scrape,
        indexes: impl Iterator<Item = usize>,
    );
    /// Completes the body, and is ready for another.
    fn finish(&mut self, body: &mut Vec<u8>);
}

/// Writes one shard after another, so that each body is still in the cache when it is compressed.
pub fn encode<V: Version>(
    world: &World,
    batch: &Batch,
    requests: &mut Requests,
    scrapes: &mut Vec<Scrape>,
) {
    let numbers = batch.scrapes(world);
    let shard_count =
        (numbers.len() * SERIES_PER_POD).div_ceil(requests.limit).clamp(1, MOST_SHARDS);
    scrapes.resize_with(scrapes.len().max(numbers.len()), Scrape::default);
    let scrapes = &mut scrapes[..numbers.len()];
    for ((slot, number), scrape) in numbers.into_iter().zip(&mut *scrapes) {
        world.scrape(slot, number, scrape);
    }
    // While there are enough shards, a series stays in one request, so they may be sent in any order.
    let limit = if shard_count == MOST_SHARDS { requests.limit } else { usize::MAX };
    let mut version = V::default();
    for shard in 0..shard_count {
        for scrape in &*scrapes {
            // Dealing in a shuffled round keeps the shards equally full.
            let first = Random::new(scrape.pod.seed).below(shard_count as u64) as usize;
            let mut indexes =
                ((shard + shard_count - first) % shard_count..SERIES_PER_POD).step_by(shard_count);
            while indexes.len() > 0 {
                let count = indexes.len().min(limit - requests.records);
                version.add(requests.body, world, scrape, indexes.by_ref().take(count));
                requests.records += count;
                if requests.records == limit {
                    version.finish(requests.body);
                    requests.flush();
                }
            }
        }
        if requests.records > 0 {
            version.finish(requests.body);
            requests.flush();
        }
    }
}

fn sample(series: &mut Vec<u8>, time_ms: i64, value: f64) {
    series.message(2, |sample| {
        if value != 0.0 {
            sample.fixed64(1, value.to_bits());
        }
        sample.varint(2, time_ms as u64);
    });
}

#[inline(always)]
fn label(series: &mut Vec<u8>, name: &str, value: &str) {
    if !value.is_empty() {
        series.message(1, |label| {
            label.bytes(1, name);
            label.bytes(2, value);
        });
    }
}

/// The runs of a pod's labels that fall between those of its series, encoded once for each scrape.
#[derive(Default)]
pub struct Version1([Vec<u8>; 5]);

impl Version for Version1 {
    fn add(
        &mut self,
        body: &mut Vec<u8>,
        world: &World,
        scrape: &Scrape,
        indexes: impl Iterator<Item = usize>,
    ) {
        let pod = &scrape.pod;
        let service = &world.services[scrape.pod.service];
        self.0.iter_mut().for_each(Vec::clear);
        let [cluster, instance_job, namespace_node, pod_name, service_name] = &mut self.0;
        label(cluster, "cluster", &pod.cluster);
        label(instance_job, "instance", &pod.instance);
        label(instance_job, "job", &service.job);
        label(namespace_node, "namespace", &service.namespace);
        label(namespace_node, "node", &pod.node);
        label(pod_name, "pod", &pod.name);
        label(service_name, "service", &service.name);
        label(service_name, ZONE_LABEL, pod.zone);
        for index in indexes {
            let series_kind = world.series(pod.service, index);
            body.long_message(1, |series| {
                label(series, "__name__", series_kind.name);
                series.extend_from_slice(cluster);
                label(series, "code", series_kind.code);
                series.extend_from_slice(instance_job);
                label(series, "le", series_kind.le);
                label(series, "method", series_kind.method);
                series.extend_from_slice(namespace_node);
                label(series, "operation", series_kind.operation);
                series.extend_from_slice(pod_name);
                label(series, "route", series_kind.route);
                series.extend_from_slice(service_name);
                sample(series, scrape.time_ms, scrape.values[index]);
            });
        }
    }

    fn finish(&mut self, _: &mut Vec<u8>) {}
}

/// The symbols go straight into the body, and the series after them.
#[derive(Default)]
pub struct Version2 {
    references: HashMap<String, u64>,
    series: Vec<u8>,
}

impl Version for Version2 {
    fn add(
        &mut self,
        body: &mut Vec<u8>,
        world: &World,
        scrape: &Scrape,
        indexes: impl Iterator<Item = usize>,
    ) {
        if body.is_empty() {
            body.bytes(4, "");
        }
        for index in indexes {
            self.series.message(5, |series| {
                series.message(1, |references| {
                    let labels = world.series_labels(&scrape.pod, index);
                    for text in labels.flat_map(|(name, value)| [name, value]) {
                        let next = self.references.len() as u64 + 1;
                        let reference = self.references.entry_ref(text).or_insert_with(|| {
                            body.bytes(4, text);
                            next
                        });
                        encode_varint(*reference, references);
                    }
                });
                sample(series, scrape.time_ms, scrape.values[index]);
            });
        }
    }

    fn finish(&mut self, body: &mut Vec<u8>) {
        body.append(&mut self.series);
        self.references.clear();
    }
}
