//! OTLP metrics as Prometheus series.
//!
//! Delta points are stored as they are, for `sum_over_time`. Adding them up on the way in would
//! count a retry twice.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use treering_core::{
    METRIC_NAME, Result,
    annex::Metadata,
    proto::{Fields, Value},
};

use super::{
    names,
    point::{Points, Shape},
    value::{push_value, write_text},
};
use crate::{
    decoded::{Context, Decoded},
    label_set::{Clash, LabelSet},
    lines::text,
    samples::Samples,
};

const DELTA: u64 = 1;
/// Histograms make several series of one point, and each repeats the resource's labels.
const TYPICAL_BODY_BYTES_PER_SERIES: usize = 80;
const TYPICAL_LABEL_BYTES: usize = 256;
const MAX_RESERVED_SERIES: usize = 16 << 10;

/// Translated names, by name, unit, help and type. Most resources of a request repeat the others'.
type Names<'a> = HashMap<([&'a [u8]; 3], &'static str), String>;

pub(super) fn decode(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let mut points = Points::new(Samples::new(context));
    let series = (body.len() / TYPICAL_BODY_BYTES_PER_SERIES).min(MAX_RESERVED_SERIES);
    points.samples.reserve(series, series * TYPICAL_LABEL_BYTES);
    let (mut target, mut names) = (LabelSet::default(), Names::default());
    for resource_metrics in Fields(body).repeated(1) {
        let resource_metrics = Fields(resource_metrics?);
        (points.job, points.instance) = read_resource(resource_metrics.bytes(1)?, &mut target)?;
        points.times.clear();
        for scope_metrics in resource_metrics.repeated(2) {
            for metric in Fields(scope_metrics?).repeated(2) {
                push_metric(&mut points, &mut names, metric?, context.otlp_suffixes)?;
            }
        }
        if target.len() > 0 && !(points.job.is_empty() && points.instance.is_empty()) {
            push_target_info(&mut points, &mut target)?;
        }
    }
    Ok(points.samples.finish())
}

/// Returns a resource's job and instance, and leaves its other attributes in `others`.
fn read_resource(resource: &[u8], others: &mut LabelSet) -> Result<(String, String)> {
    let [mut namespace, mut service, mut instance] = [const { String::new() }; 3];
    others.clear();
    for attribute in Fields(resource).repeated(1) {
        match Fields(attribute?).pair()? {
            (b"service.namespace", value) => write_text(&mut namespace, value)?,
            (b"service.name", value) => write_text(&mut service, value)?,
            (b"service.instance.id", value) => write_text(&mut instance, value)?,
            (key, value) => push_value(others, &text(key), value)?,
        }
    }
    if !namespace.is_empty() && !service.is_empty() {
        service = format!("{namespace}/{service}");
    }
    Ok((service, instance))
}

fn push_metric<'a>(
    points: &mut Points<'_>,
    names: &mut Names<'a>,
    metric: &'a [u8],
    suffixes: bool,
) -> Result<()> {
    // Comparing an empty slice that points nowhere is slow in the C library.
    let [mut name, mut help, mut unit] = [&metric[..0]; 3];
    let mut data = None;
    for field in Fields(metric) {
        match field? {
            (1, Value::Bytes(bytes)) => name = bytes,
            (2, Value::Bytes(bytes)) => help = bytes,
            (3, Value::Bytes(bytes)) => unit = bytes,
            (number @ (5 | 7 | 9 | 10 | 11), Value::Bytes(bytes)) => {
                data = Some((number, Fields(bytes)))
            }
            _ => {}
        }
    }
    let Some((number, data)) = data else { return Ok(()) };
    let (shape, kind) = match number {
        7 if data.number(3)? != 0 => (Shape::Number, "counter"),
        5 | 7 => (Shape::Number, "gauge"),
        9 => (Shape::Histogram, "histogram"),
        10 => (Shape::Exponential, "histogram"),
        _ => (Shape::Summary, "summary"),
    };
    let delta = data.number(2)? == DELTA;
    let kind = if delta { "unknown" } else { kind };
    let name = match names.entry(([name, unit, help], kind)) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(new) => {
            let unit = text(unit);
            let name = names::metric(&text(name), &unit, kind, suffixes);
            if !name.is_empty() {
                points.samples.describe(Metadata {
                    metric: &name,
                    kind,
                    help: &text(help),
                    unit: &names::unit(&unit),
                })?;
            }
            new.insert(name)
        }
    };
    data.repeated(1).try_for_each(|point| points.push(name, shape, delta, Fields(point?)))
}

/// Writes `target_info` at each time that the resource has a point, so that it does not depend
/// on how the points were batched.
fn push_target_info(points: &mut Points<'_>, labels: &mut LabelSet) -> Result<()> {
    let mut target = LabelSet::default();
    labels.pack(Clash::Join).for_each(|(name, value)| target.push(name, value));
    target.push(METRIC_NAME, "target_info");
    target.push("job", &points.job);
    target.push("instance", &points.instance);
    let count = target.len();
    points.samples.series(&target.pack(Clash::LastWins), count)?;
    points.times.sort_unstable();
    points.times.dedup();
    points
        .times
        .iter()
        .filter(|&&millis| millis != 0)
        .for_each(|&millis| points.samples.float(millis, 1.0));
    Ok(())
}
