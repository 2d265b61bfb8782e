//! What `treering import` sends in place of remote write 1.0, if it has OTLP deltas to copy.
//!
//! A series has three more fields, with which its deltas claim their milliseconds as a sender's do.
//!
//! | Field | Holds |
//! | --- | --- |
//! | 5, repeated | A delta: its claim's value (1), the millisecond that it tries first (2), and its sample (3) or histogram (4) |
//! | 6, repeated | A claim of the source: its value (1) and millisecond (2) |
//! | 7 | Which of [`crate::claims_for`] its claims are |

use std::cell::LazyCell;

use treering_core::{
    Result,
    proto::{Fields, Value},
};

use super::{Packer, histogram, push_float, read_float};
use crate::{
    decoded::{Context, Decoded},
    otlp::{DELTA_BYTES, Deltas, Imported},
    samples::{Samples, describe},
};

/// The `proto` of its Content-Type. A node that would skip those fields refuses it.
pub const IMPORT_MESSAGE: &str = "treering.ImportRequest";

pub(crate) fn decode(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    let (mut samples, mut deltas) = (Samples::new(context), Deltas::default());
    let mut packer = Packer::new(body, &[]);
    for series in Fields(body).repeated(1) {
        let series = Fields(series?);
        samples.may_merge = series.repeated(5).next().is_some();
        packer.read_v1(series.0);
        let labels = packer.start_series(&mut samples)?;
        let imported = Imported::new(&labels, series.number(7)?, samples.relabelled.as_ref());
        let imported = samples.series_hash().map(|_| imported).transpose()?;
        let name = LazyCell::new(|| describe(&labels));
        for field in series {
            match field? {
                (2, Value::Bytes(sample)) => push_float(&mut samples, sample)?,
                (4, Value::Bytes(message)) => histogram::push(&mut samples, message)?,
                (number @ (5 | 6), Value::Bytes(message)) => {
                    samples.expand(DELTA_BYTES)?;
                    let message = Fields(message);
                    let (value, millis) = (message.number(1)? as u32, message.number(2)? as i64);
                    let claim = imported.map(|own| own.claim(value, millis));
                    if number == 6 {
                        deltas.copied.extend(claim);
                    } else {
                        match claim.map_or(Ok(millis), |own| deltas.import(own, context.moves)) {
                            Ok(millis) => push_delta(&mut samples, &message, millis)?,
                            Err((reason, cause)) => {
                                samples.refuse_sample((reason, format!("{}: {cause}", *name)))
                            }
                        }
                    }
                }
                _ => {}
            }
        }
    }
    Ok(Decoded { deltas, ..samples.finish() })
}

fn push_delta(samples: &mut Samples<'_>, delta: &Fields<'_>, millis: i64) -> Result<()> {
    match delta.bytes(4)? {
        [] => samples.float(millis, f64::from_bits(read_float(delta.bytes(3)?)?.1)),
        message => {
            samples.make_room_to_read(message.len())?;
            samples.histogram(millis, &histogram::read(Fields(message))?.1)
        }
    }
}
