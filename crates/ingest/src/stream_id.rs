//! How 0.4.0 told apart log streams whose label names translate alike, as `a.b` and `a_b` do. Only
//! lines that are dated before the upgrade get the label.

use treering_core::SERVICE_NAME;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    decoded::Context,
    label_set::{Clash, LabelSet},
    otlp::STREAM_ATTRIBUTES,
    spellings::{Difference, Spelled},
};

pub(crate) const STREAM_ID: &str = "loki_stream_id";

/// OTLP's stream labels mean the same in any spelling, so that a line counts once in either protocol.
fn has_other_spellings(name: &str) -> bool {
    let translated = |byte| if byte == b'.' { b'_' } else { byte };
    let is_its =
        |key: &&str| key.len() == name.len() && key.bytes().map(translated).eq(name.bytes());
    name.contains('_') && !STREAM_ATTRIBUTES.iter().any(is_its)
}

/// The mark of a stream that is spelled unlike the first of its service with these names.
pub(crate) fn stream_id(context: &Context<'_>, labels: &mut LabelSet) -> Option<String> {
    if !labels.spellings().any(|(name, _)| has_other_spellings(name)) {
        return None;
    }
    let hash = |(name, sent): (&str, &str)| {
        xxh3_64(if has_other_spellings(name) { sent } else { name }.as_bytes())
    };
    let spelling = labels.spellings().map(hash).fold(0, u64::wrapping_add);
    let packed = labels.pack(Clash::Rename);
    let source = xxh3_64(packed.get(SERVICE_NAME).unwrap_or_default().as_bytes());
    let names =
        packed.clone().fold(source, |all, label| xxh3_64_with_seed(label.0.as_bytes(), all));
    let series = xxh3_64(packed.packed().as_bytes());
    let spelled = Spelled {
        source,
        names,
        version: 0,
        series,
        spelling: [0, spelling as u32],
        stream: spelling,
        is_lossy: false,
    };
    let mut difference = Difference::default();
    (context.compare)(&spelled, &mut difference);
    difference.id(&spelled)
}
