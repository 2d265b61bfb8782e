//! Prometheus remote write 1.0 and 2.0, decoded by borrowing.
//!
//! A message that cannot be read refuses only the records in it.

mod histogram;
mod packer;

use std::cell::LazyCell;

use treering_core::{
    Error, LabelsRef, METRIC_NAME, Reason, Result,
    internal::Metadata,
    proto::{Fields, Malformed, Value},
};

use crate::{
    decoded::{Context, Decoded},
    lines::text,
    samples::{Refused, Samples},
};
use packer::Packer;

/// Metric types, by their number in either version.
const KINDS: [&str; 8] =
    ["unknown", "counter", "gauge", "histogram", "gaugehistogram", "summary", "info", "stateset"];
/// Room is made for at most this many series before they are checked.
const MAX_RESERVED_SERIES: usize = 16 << 10;
const SAMPLED_SERIES: usize = 32;
const TYPICAL_LABEL_BYTES: usize = 256;

fn unreadable(what: &str) -> Refused {
    (Reason::Malformed, format!("{what} is not valid protobuf: a field is cut short or mistagged"))
}

pub(crate) fn decode_v1(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let mut samples = Samples::new(context);
    // Counting all would take a walk of its own.
    let mut rest = Fields(body);
    let seen = rest.by_ref().take(SAMPLED_SERIES).count();
    let count = seen * body.len() / (body.len() - rest.0.len()).max(1);
    let count = (count + count / 4).min(MAX_RESERVED_SERIES);
    samples.reserve(count, body.len() * 7 / 8);
    let mut packer = Packer::new(body, &[]);
    let mut exemplar_packer = Packer::new(body, &[]);
    for field in Fields(body) {
        match field? {
            (1, Value::Bytes(series)) => {
                let points = packer.read_v1(series);
                let labels = packer.start_series(&mut samples)?;
                for field in points {
                    match field {
                        Ok((2, Value::Bytes(sample))) => push_float(&mut samples, sample)?,
                        Ok((3, Value::Bytes(exemplar))) => {
                            exemplar_packer.read_v1(exemplar);
                            push_exemplar(&mut samples, &labels, &mut exemplar_packer, exemplar)?;
                        }
                        Ok((4, Value::Bytes(message))) => histogram::push(&mut samples, message)?,
                        Ok((2..=4, _)) | Err(_) => samples.refuse_sample(unreadable("a series")),
                        Ok(_) => {}
                    }
                }
            }
            (1 | 3, Value::Varint(_) | Value::Fixed32(_) | Value::Fixed64(_)) => {
                samples.refuse_sample(unreadable("a series"));
            }
            (3, Value::Bytes(metadata)) => describe_v1(&mut samples, Fields(metadata))?,
            (4 | 5, Value::Bytes(_)) => {
                return Err(Error::Invalid(
                    "the body is remote write 2.0, but Content-Type does not say \
                     proto=io.prometheus.write.v2.Request"
                        .into(),
                ));
            }
            _ => {}
        }
    }
    Ok(samples.finish())
}

pub(crate) fn decode_v2(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let mut symbols = Vec::new();
    let mut all = None;
    let mut has_first_field = false;
    let mut fields = Fields(body);
    let mut count = 0;
    while let (before, Some(field)) = (fields.clone(), fields.next()) {
        match field? {
            (4, Value::Bytes(symbol)) => {
                context.memory.keep(2 * size_of::<&[u8]>())?;
                symbols.push(symbol);
            }
            (4, _) => return Err(Malformed.into()),
            (5, _) => (all, count) = (all.or(Some(before)), count + 1),
            (number, _) => has_first_field |= number == 1,
        }
    }
    if count == 0 && has_first_field {
        let cause = "the body is remote write 1.0, but Content-Type says 2.0";
        return Err(Error::Invalid(cause.into()));
    }
    let mut samples = Samples::new(context);
    let count = count.min(MAX_RESERVED_SERIES);
    samples.reserve(count, count * TYPICAL_LABEL_BYTES);
    let mut packer = Packer::new(body, &symbols);
    let mut exemplar_packer = None;
    let mut described = (String::new(), &[][..]);
    for field in all.into_iter().flatten() {
        let series = match field? {
            (5, Value::Bytes(series)) => series,
            (5, _) => {
                samples.refuse_sample(unreadable("a series"));
                continue;
            }
            _ => continue,
        };
        packer.read_v2(series);
        let is_histogram = |field| matches!(field, (3, Value::Bytes(_)));
        let is_native = LazyCell::new(|| Fields(series).map_while(Result::ok).any(is_histogram));
        let labels = packer.start_series(&mut samples)?;
        for field in Fields(series) {
            match field {
                Ok((2, Value::Bytes(sample))) => push_float(&mut samples, sample)?,
                Ok((3, Value::Bytes(message))) => histogram::push(&mut samples, message)?,
                Ok((4, Value::Bytes(exemplar))) => {
                    let packer = exemplar_packer.get_or_insert_with(|| Packer::new(body, &symbols));
                    packer.read_v2(exemplar);
                    push_exemplar(&mut samples, &labels, packer, exemplar)?;
                }
                Ok((5, Value::Bytes(metadata @ [_, ..]))) => {
                    let name = labels.get(METRIC_NAME).unwrap_or_default();
                    if !name.is_empty() && (name, metadata) != (&described.0, described.1) {
                        describe_v2(
                            &mut samples,
                            (&labels, *is_native),
                            Fields(metadata),
                            &symbols,
                        )?;
                        name.clone_into(&mut described.0);
                        described.1 = metadata;
                    }
                }
                Ok((2..=4, _)) | Err(_) => samples.refuse_sample(unreadable("a series")),
                Ok(_) => {}
            }
        }
    }
    Ok(samples.finish())
}

fn describe_v1(samples: &mut Samples<'_>, metadata: Fields<'_>) -> Result<()> {
    let [metric, help, unit] = [2, 4, 5].map(|number| metadata.bytes(number).map(text));
    let (Ok(number), Ok(metric), Ok(help), Ok(unit)) = (metadata.number(1), metric, help, unit)
    else {
        samples.refuse_exemplar(unreadable("a metric's metadata"));
        return Ok(());
    };
    samples
        .describe(Metadata { metric: &metric, kind: kind(number), help: &help, unit: &unit })
        .map(drop)
}

fn describe_v2(
    samples: &mut Samples<'_>,
    (labels, is_native): (&LabelsRef<'_>, bool),
    metadata: Fields<'_>,
    symbols: &[&[u8]],
) -> Result<()> {
    let symbol = |field| Some(text(symbols.get(metadata.number(field).ok()? as usize)?));
    let (Ok(kind), Some(help), Some(unit)) = (metadata.number(1).map(kind), symbol(3), symbol(4))
    else {
        let cause = "a metric's metadata cannot be read, or refers past the symbol table";
        samples.refuse_exemplar((Reason::Malformed, cause.into()));
        return Ok(());
    };
    // A native histogram, and a summary's quantile, already have their family's name.
    let is_family = is_native || kind == "summary" && labels.get("quantile").is_some();
    let name = labels.get(METRIC_NAME).unwrap_or_default();
    let family = (matches!(kind, "histogram" | "summary") && !is_family)
        .then(|| ["_bucket", "_sum", "_count"].iter().find_map(|suffix| name.strip_suffix(suffix)));
    samples.expand(name.len() + help.len() + unit.len())?;
    let metric = family.flatten().unwrap_or(name);
    samples.describe(Metadata { metric, kind, help: &help, unit: &unit }).map(drop)
}

fn kind(number: u64) -> &'static str {
    KINDS.get(number as usize).unwrap_or(&KINDS[0])
}

#[inline(always)]
fn push_float(samples: &mut Samples<'_>, sample: &[u8]) -> Result<()> {
    match read_float(sample) {
        Ok((millis, bits)) => samples.float(millis as i64, f64::from_bits(bits)),
        Err(Malformed) => {
            samples.refuse_sample(unreadable("a sample"));
            Ok(())
        }
    }
}

/// A value of another type is an error, since skipping it would store a zero.
#[inline(always)]
fn read_float(mut sample: &[u8]) -> Result<(u64, u64), Malformed> {
    let mut millis = 0;
    let mut bits = 0;
    if let [0x09, rest @ ..] = sample
        && let Some((value, rest)) = rest.split_first_chunk()
    {
        bits = u64::from_le_bytes(*value);
        sample = rest;
    }
    // Any time from 1971 to 2109.
    if let [0x10, a, b, c, d, e, f @ ..0x80] = *sample
        && a & b & c & d & e >= 0x80
    {
        let groups = [f, e, d, c, b, a].into_iter();
        return Ok((groups.fold(0, |all, group| all << 7 | u64::from(group & 0x7f)), bits));
    }
    for field in Fields(sample) {
        match field? {
            (1, Value::Fixed64(value)) => bits = value,
            (2, Value::Varint(value)) => millis = value,
            (1 | 2, _) => return Err(Malformed),
            _ => {}
        }
    }
    Ok((millis, bits))
}

fn push_exemplar(
    samples: &mut Samples<'_>,
    series: &LabelsRef<'_>,
    packer: &mut Packer<'_>,
    exemplar: &[u8],
) -> Result<()> {
    samples.expand(packer.copied_bytes())?;
    let read = Fields(exemplar).try_fold((0, 0), |(millis, bits), field| match field? {
        (2, Value::Fixed64(bits)) => Ok((millis, bits)),
        (3, Value::Varint(millis)) => Ok((millis, bits)),
        (2 | 3, _) => Err(Malformed),
        _ => Ok((millis, bits)),
    });
    match (read.map_err(|Malformed| unreadable("an exemplar")), packer.labels()) {
        (Ok((millis, bits)), Ok(labels)) => {
            samples.exemplar(series, millis as i64, f64::from_bits(bits), &labels)?;
        }
        (Err(refused), _) | (_, Err(refused)) => samples.refuse_exemplar(refused),
    }
    Ok(())
}
