//! OTLP metrics as Prometheus series.
//!
//! Delta points are stored as they are, for `sum_over_time`. Adding them up on the way in would
//! count a retry twice.

use std::{cell::RefCell, rc::Rc};

use quick_cache::unsync::Cache;
use treering_core::{
    Error, Result,
    internal::Metadata,
    proto::{Fields, Malformed, Value},
};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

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
const TYPICAL_EXPORT_SERIES: usize = 400;
const MAX_RESERVED_SERIES: usize = 16 << 10;
/// Twice the limit on labels. Translating takes many times as much.
const MAX_NAME_BYTES: usize = 64 << 10;

/// A metric's shape and type, whether it is a delta and a sum, and whether its name gains suffixes.
type Form = (Shape, &'static str, [bool; 3]);

const KEPT_TRANSLATIONS: usize = 8 << 10;
const MAX_KEPT_NAME_BYTES: usize = 128;

thread_local! {
    /// By the hash of name and unit. Translating a name takes as long as several points do.
    static TRANSLATIONS: RefCell<Cache<(u128, Form), Rc<Instrument>>> = RefCell::new(Cache::new(KEPT_TRANSLATIONS));
}

pub(super) fn decode(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let mut points = translate(context, body, Collisions::default())?;
    if let Some(collisions) = points.collisions.for_another_decoding() {
        drop(points);
        points = translate(context, body, collisions)?;
    }
    points.samples.mark_deltas(points.deltas.rows());
    Ok(Decoded { deltas: points.deltas, ..points.samples.finish() })
}

fn translate<'a>(
    context: &'a Context<'a>,
    body: &'a [u8],
    collisions: Collisions,
) -> Result<Points<'a>> {
    let mut points = Points::new(context, collisions);
    let series = (body.len() / TYPICAL_BODY_BYTES_PER_SERIES).min(MAX_RESERVED_SERIES);
    points.samples.reserve(series, series * TYPICAL_LABEL_BYTES);
    points.collisions.reserve(series.min(TYPICAL_EXPORT_SERIES));
    for resource_metrics in Fields(body).repeated(1) {
        let read = push_resource(context, &mut points, Fields(resource_metrics?));
        points.refuse_malformed(read)?;
    }
    Ok(points)
}

fn push_resource<'a>(
    context: &Context<'_>,
    points: &mut Points<'a>,
    resource_metrics: Fields<'a>,
) -> Result<()> {
    let resource = resource_metrics.bytes(1)?;
    context.memory.scratch(reading_bytes(resource))?;
    let of_resource = isolated(points.start_resource(resource))?;
    points.times.clear();
    points.collisions.start_export();
    for scope_metrics in resource_metrics.repeated(2) {
        let scope_metrics = Fields(scope_metrics?);
        let of_scope = isolated(points.source.read_scope(&scope_metrics))?;
        points.samples.expand(points.source.shared_bytes())?;
        points.source_fault = of_resource.clone().or(of_scope);
        for metric in scope_metrics.repeated(2) {
            let read =
                metric.map_err(Into::into).and_then(|metric| push_metric(context, points, metric));
            points.refuse_malformed(read)?;
        }
    }
    points.push_target_info()
}

fn push_metric(context: &Context<'_>, points: &mut Points<'_>, metric: &[u8]) -> Result<()> {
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
    let is_delta = data.number(2)? == DELTA;
    let is_sum = number == 7;
    if name.len() + unit.len() > MAX_NAME_BYTES {
        let cause = format!("a metric's name and unit have over {MAX_NAME_BYTES} bytes");
        return Err(Error::TooLarge(cause));
    }
    points.samples.expand(name.len())?;
    let named = |suffixes| translation(name, unit, (shape, kind, [is_delta, is_sum, suffixes]));
    let suffixes = context.relabel.translation().otlp_suffixes;
    let instrument = &*named(suffixes);
    let was_other = context.relabel.translations().any(|it| it.otlp_suffixes != suffixes);
    let other = was_other.then(|| named(!suffixes));
    let mut by_suffixes = [instrument; 2];
    by_suffixes[usize::from(!suffixes)] = other.as_deref().unwrap_or(instrument);
    let description = xxh3_64_with_seed(help, points.samples.metadata_seed);
    if instrument.described.get() != description && !instrument.name.is_empty() {
        let Instrument { name: metric, unit, .. } = instrument;
        let help = &text(help);
        let kind = shown_kind(kind, is_delta);
        if points.samples.describe(Metadata { metric, kind, help, unit })? {
            instrument.described.set(description);
        }
    }
    points.deltas.start_metric();
    for point in data.repeated(1) {
        let read = points.push(by_suffixes, Fields(point?));
        points.refuse_malformed(read)?;
    }
    Ok(())
}

fn shown_kind(kind: &'static str, is_delta: bool) -> &'static str {
    if is_delta { "unknown" } else { kind }
}

fn translation(name: &[u8], unit: &[u8], form: Form) -> Rc<Instrument> {
    let key = (xxh3_128(name) ^ xxh3_128(unit).rotate_left(1), form);
    TRANSLATIONS.with_borrow_mut(|kept| {
        kept.get(&key).cloned().unwrap_or_else(|| {
            let new = Rc::new(instrument(name, &text(unit), form));
            if name.len() + unit.len() <= MAX_KEPT_NAME_BYTES {
                kept.insert(key, new.clone());
            }
            new
        })
    })
}

fn instrument(
    name: &[u8],
    unit: &str,
    (shape, kind, [is_delta, is_sum, suffixes]): Form,
) -> Instrument {
    let sent_hash = text_hash(name, format!("{kind} {} {is_delta} {unit}", shape as u8).as_bytes());
    let named = |kind| names::metric(&text(name), unit, kind, suffixes);
    let kind = shown_kind(kind, is_delta);
    // Prometheus calls only an OTLP gauge a ratio, where format 2 called a sum one too.
    let former = named(kind);
    let name = if is_sum && kind == "gauge" { named("sum") } else { former.clone() };
    let instrument = |name| Instrument::new(name, shape, [is_delta, is_sum], sent_hash);
    let former = (former != name).then(|| Box::new(instrument(former)));
    let mut current = instrument(name);
    current.former = former;
    current.unit = names::unit(unit);
    current
}
