//! Writes log entries as Loki's list of streams.

use std::collections::BTreeMap;

use itertools::Itertools;
use treering_core::Labels;
use treering_eval::json::{push_labels, push_list, push_string};

use crate::worker::Entry;

/// Without `categorizes`, all of an entry's labels name its stream.
pub fn push(out: &mut String, entries: &[Entry], categorizes: bool) {
    let mut streams = BTreeMap::<Labels, Vec<&Entry>>::new();
    for entry in entries {
        let Entry { stream, metadata, parsed, .. } = entry;
        let labels = if categorizes || (metadata.is_empty() && parsed.is_empty()) {
            stream.clone()
        } else {
            Labels::from_sorted(stream.iter().merge(metadata.iter()).merge(parsed.iter()))
        };
        streams.entry(labels).or_default().push(entry);
    }
    push_list(out, ["[", "]"], streams, |out, (labels, entries)| {
        out.push_str(r#"{"stream":"#);
        push_labels(out, labels.iter());
        push_list(out, [r#","values":["#, "]}"], entries, |out, entry| {
            out.extend([r#"[""#, itoa::Buffer::new().format(entry.time.0), r#"","#]);
            push_string(out, &entry.line);
            if categorizes {
                let kinds = [
                    (r#""structuredMetadata":"#, &entry.metadata),
                    (r#""parsed":"#, &entry.parsed),
                ];
                let present = kinds.into_iter().filter(|(_, labels)| !labels.is_empty());
                push_list(out, [",{", "}"], present, |out, (key, labels)| {
                    out.push_str(key);
                    push_labels(out, labels.iter());
                });
            }
            out.push(']');
        });
    });
}
