//! Loki's push protocol, with raw lines as a file-tailing agent sends them.

use super::protobuf::Fields;
use super::{Batch, Requests};
use crate::data::{Line, SECOND_NS, World, ZONE_LABEL};

pub fn encode(world: &World, batch: &Batch, requests: &mut Requests) {
    let mut line = Line::default();
    let mut selector = String::new();
    batch.encode_streams(world, requests, |body, pod, slot, numbers| {
        selector.clear();
        let zone = (!pod.zone.is_empty()).then_some((ZONE_LABEL, pod.zone));
        for (name, value) in world.stream_labels(pod).into_iter().chain(zone) {
            selector.extend([
                if selector.is_empty() { "{" } else { ", " },
                name,
                "=\"",
                value,
                "\"",
            ]);
        }
        selector.push('}');
        body.long_message(1, |stream| {
            stream.bytes(1, &selector);
            for number in numbers {
                world.line(slot, number, &mut line);
                stream.long_message(2, |entry| {
                    entry.message(1, |time| {
                        time.varint(1, (line.time_ns / SECOND_NS) as u64);
                        time.varint(2, (line.time_ns % SECOND_NS) as u64);
                    });
                    entry.bytes(2, &line.text);
                });
            }
        });
    })
}
