//! The label `otel_stream_id`, which format 2 gave to a stream that was spelled unlike the first of
//! its series. Only points dated before the identity switch get it. No hash here may change.

use treering_core::{LabelsRef, Result, proto::Fields};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    point::{Instrument, Shape, place_of},
    source::{SCHEMA, Source, VERSION},
    value::spelling_hash,
};
use crate::{
    decoded::Context,
    spellings::{Difference, Spelled},
};

pub(super) const STREAM_ID: &str = "otel_stream_id";

/// A point with the labels that all its series have.
pub(super) struct Labelled<'a> {
    pub point: &'a Fields<'a>,
    pub labels: &'a str,
    /// The hash of its metric, scope and attributes as they were sent.
    pub stream: u64,
    /// Whether some of its attributes came to share a name.
    pub is_joined: bool,
}

/// Returns the value of [`STREAM_ID`], if the point's stream had one.
pub(super) fn mark(
    context: &Context<'_>,
    source: &Source,
    instrument: &Instrument,
    &Labelled { point, labels, stream, is_joined }: &Labelled<'_>,
) -> Result<Option<String>> {
    let mut of_attributes = 0u64;
    for pair in point.repeated(instrument.shape.fields().0) {
        of_attributes = of_attributes.wrapping_add(spelling_hash(pair?)?);
    }
    let [job, names, version] = translation_hashes(labels);
    let series = xxh3_64(labels.as_bytes());
    let of_source = source.scope_hash.wrapping_sub(source.version_hash).rotate_left(1);
    let of_labels = of_attributes ^ of_source ^ source.typed_hash;
    let spelled = Spelled {
        source: job,
        names,
        version,
        series,
        spelling: [instrument.sent_hash as u32, of_labels as u32],
        stream: stream ^ u64::from(instrument.is_sum) ^ source.typed_hash,
        is_lossy: is_joined || labels.contains(char::REPLACEMENT_CHARACTER),
    };
    let hash = |suffix: &str| xxh3_64(format!("{}{suffix}", instrument.name).as_bytes());
    let (suffixes, own_label) = instrument.shape.series();
    let mut difference = Difference::default();
    for name in suffixes.iter().map(|suffix| hash(suffix)) {
        let named = Spelled { names: names ^ name, series: series ^ name, ..spelled };
        (context.compare)(&named, &mut difference);
    }
    // These are the labels by which its series could meet buckets or quantiles.
    let [buckets, quantiles] = [("le", "\0le"), ("quantile", "\0quantile")];
    let ladders: &[_] = match instrument.shape {
        Shape::Histogram => &[("le", "_bucket\0le")],
        Shape::Number | Shape::Exponential if instrument.name.ends_with("_bucket") => {
            &[buckets, quantiles]
        }
        _ => &[quantiles],
    };
    for &(label, suffix) in ladders {
        // A gauge that has the label itself is compared without it, and only by its kind.
        let place = place_of(labels, label);
        let is_whole = label == own_label;
        if is_whole || !place.is_empty() {
            let rest = [&labels[..place.start], &labels[place.end..]].concat();
            let kind = Spelled {
                names: translation_hashes(&rest)[1] ^ hash(suffix),
                series: xxh3_64(rest.as_bytes()) ^ hash(suffix),
                spelling: [u32::from(is_whole), 0],
                stream: u64::from(is_whole),
                is_lossy: false,
                ..spelled
            };
            (context.compare)(&kind, &mut difference);
        }
    }
    Ok(difference.id(&spelled))
}

/// Returns hashes of a point's job; of its job, its scope and the names and looks of its other
/// labels; and of its scope's version.
fn translation_hashes(labels: &str) -> [u64; 3] {
    let mut job = 0;
    let mut names = 0;
    let mut version = 0;
    for (name, value) in LabelsRef::from_packed(labels) {
        names = xxh3_64_with_seed(name.as_bytes(), names);
        match name {
            "job" => job = xxh3_64(value.as_bytes()),
            VERSION | SCHEMA => version = xxh3_64_with_seed(value.as_bytes(), version),
            _ if name.starts_with("otel_scope_") => {
                names = xxh3_64_with_seed(value.as_bytes(), names)
            }
            _ => names = names.wrapping_add(look(value) << 32),
        }
    }
    [job, names ^ job.rotate_left(1), version]
}

/// Tells which type but text a value could have had.
fn look(value: &str) -> u64 {
    let is_made_of =
        |marks: &[u8]| value.bytes().all(|byte| byte.is_ascii_digit() || marks.contains(&byte));
    match value {
        _ if is_made_of(b"-") => 1,
        _ if is_made_of(b"-.") => 2,
        "true" | "false" => 3,
        _ if value.starts_with('[') => 4,
        _ if value.starts_with('{') => 5,
        _ => 0,
    }
}
