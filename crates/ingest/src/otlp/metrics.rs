//! OTLP metrics as Prometheus series.
//!
//! Delta points are stored as they are, for `sum_over_time`. Adding them up on the way in would
//! count a retry twice.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use treering_core::{
    Error, Result,
    internal::Metadata,
    proto::{Fields, Malformed, Value},
};

use super::{
    collisions::Collisions,
    isolated, names,
    point::{Instrument, Points, Shape},
    value::{reading_bytes, text_hash},
};
use crate::{
    decoded::{Context, Decoded},
    lines::text,
};

const DELTA: u64 = 1;
/// Histograms make several series of one point, and each repeats the resource's labels.
const TYPICAL_BODY_BYTES_PER_SERIES: usize = 80;
const TYPICAL_LABEL_BYTES: usize = 256;
const MAX_RESERVED_SERIES: usize = 16 << 10;
/// Twice the limit on labels. Translating takes many times as much.
const MAX_NAME_BYTES: usize = 64 << 10;
const INSTRUMENT_BYTES: usize = 400;

/// By name, unit, help, field of data, type and temporality. Most resources of a request repeat the others'.
type Instruments<'a> = HashMap<([&'a [u8]; 3], u32, &'static str, bool), Instrument>;

pub(super) fn decode(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let mut points = translate(context, body, Collisions::default())?;
    if let Some(collisions) = points.collisions.for_another_decoding() {
        drop(points);
        points = translate(context, body, collisions)?;
    }
    Ok(Decoded { deltas: points.deltas, ..points.samples.finish() })
}

fn translate<'a>(
    context: &'a Context<'a>,
    body: &[u8],
    collisions: Collisions,
) -> Result<Points<'a>> {
    let mut points = Points::new(context, collisions);
    let series = (body.len() / TYPICAL_BODY_BYTES_PER_SERIES).min(MAX_RESERVED_SERIES);
    points.samples.reserve(series, series * TYPICAL_LABEL_BYTES);
    let mut instruments = Instruments::default();
    for resource_metrics in Fields(body).repeated(1) {
        let read = push_resource(context, &mut points, &mut instruments, Fields(resource_metrics?));
        points.refuse_malformed(read)?;
    }
    Ok(points)
}

fn push_resource<'a>(
    context: &Context<'_>,
    points: &mut Points<'_>,
    instruments: &mut Instruments<'a>,
    resource_metrics: Fields<'a>,
) -> Result<()> {
    let (resource, promote) = (resource_metrics.bytes(1)?, context.otlp_promoted);
    context.memory.scratch(reading_bytes(resource))?;
    let of_resource = isolated(points.source.read_resource(resource, promote))?;
    points.times.clear();
    points.collisions.start_export();
    for scope_metrics in resource_metrics.repeated(2) {
        let scope_metrics = Fields(scope_metrics?);
        let of_scope = isolated(points.source.read_scope(&scope_metrics))?;
        points.samples.expand(points.source.shared_bytes())?;
        points.source_fault = of_resource.clone().or(of_scope);
        for metric in scope_metrics.repeated(2) {
            let read = metric
                .map_err(Into::into)
                .and_then(|metric| push_metric(points, instruments, metric, context.otlp_suffixes));
            points.refuse_malformed(read)?;
        }
    }
    points.push_target_info()
}

fn push_metric<'a>(
    points: &mut Points<'_>,
    instruments: &mut Instruments<'a>,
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
            (5 | 7 | 9 | 10 | 11, _) if data.is_some() => {
                return Err(Error::Invalid("a metric has more than one field of data".into()));
            }
            (number @ (5 | 7 | 9 | 10 | 11), Value::Bytes(bytes)) => {
                data = Some((number, Fields(bytes)))
            }
            // As in a log record that was sent to the path for metrics.
            (1..=3, _) => return Err(Malformed.into()),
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
    let (is_delta, is_sum) = (data.number(2)? == DELTA, number == 7);
    let instrument = match instruments.entry(([name, unit, help], number, kind, is_delta)) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(new) => {
            if name.len() + unit.len() > MAX_NAME_BYTES {
                let cause = format!("a metric's name and unit have over {MAX_NAME_BYTES} bytes");
                return Err(Error::TooLarge(cause));
            }
            points.samples.expand(INSTRUMENT_BYTES + name.len())?;
            let sent_as = format!("{kind} {} {is_delta} {}", shape as u8, text(unit));
            let sent_hash = text_hash(name, sent_as.as_bytes());
            let (unit, kind) = (text(unit), if is_delta { "unknown" } else { kind });
            let named = |kind| names::metric(&text(name), &unit, kind, suffixes);
            // Prometheus calls only an OTLP gauge a ratio, where format 2 called a sum one too.
            let former = named(kind);
            let name = if is_sum && kind == "gauge" { named("sum") } else { former.clone() };
            if !name.is_empty() {
                points.samples.describe(Metadata {
                    metric: &name,
                    kind,
                    help: &text(help),
                    unit: &names::unit(&unit),
                })?;
            }
            let instrument = |name| Instrument::new(name, shape, [is_delta, is_sum], sent_hash);
            let former = (former != name).then(|| Box::new(instrument(former)));
            let own = new.insert(instrument(name));
            own.former = former;
            own
        }
    };
    points.deltas.start_metric();
    for point in data.repeated(1) {
        let read = points.push(instrument, Fields(point?));
        points.refuse_malformed(read)?;
    }
    Ok(())
}
