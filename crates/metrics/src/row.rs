//! The encoding of one sample, which parts, log records and unflushed series share.
//!
//! A control byte gives the lengths of the time and value that follow, so neither side takes an
//! unpredictable branch. Each user has its own meaning for the flag, and its own idea of what the
//! time and value are measured from.

use treering_core::Result;

use crate::{
    Histogram,
    codec::{
        Value,
        cursor::{Cursor, PADDING, Put, unzigzag, zigzag},
        damaged, histograms, quick,
    },
    histogram::Flat,
    samples::Millis,
};

const FLAG: u8 = 0x80;
const TIME_SHIFT: u8 = 5;
const TIME_BYTES: [u8; 4] = [0, 1, 2, 6];
/// Classes below this one are the lengths of [`quick::shorten`].
const HISTOGRAM: u8 = 9;
/// Classes above [`HISTOGRAM`] hold a rise of 1 to this much.
const MAX_RISE: u64 = 31 - HISTOGRAM as u64;
/// A `Timestamp` holds no larger time, and differences of differences of these fit in six bytes.
const MAX_TIME_MS: u64 = 1 << 44;

#[derive(Clone, Debug)]
pub enum Sample {
    Float(f64),
    Histogram(Flat),
}

impl Sample {
    /// Whether one is a repeat of the other.
    pub fn same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Float(a), Self::Float(b)) => a.same(b),
            (Self::Histogram(a), Self::Histogram(b)) if a.same(b) => true,
            // Prometheus stores a histogram's stale marker in another form than it sends.
            _ if self.is_stale() && other.is_stale() => true,
            _ => self.histogram().zip(other.histogram()).is_some_and(|(a, b)| a.is_repeat_of(&b)),
        }
    }

    fn histogram(&self) -> Option<Histogram> {
        if let Self::Histogram(flat) = self { Histogram::from_flat(flat) } else { None }
    }

    pub fn is_stale(&self) -> bool {
        match self {
            Self::Float(value) => crate::is_stale(*value),
            Self::Histogram(flat) => Histogram::is_flat_stale(flat),
        }
    }
}

/// Up to 15 bytes, lowest first. The rest are zero.
#[derive(Clone, Copy)]
pub struct Code {
    pub bytes: u128,
    pub length: u32,
}

impl Code {
    #[inline(always)]
    pub fn float(flag: bool, step_ms: i64, base: f64, value: f64) -> Self {
        let (length, payload) = quick::shorten(base, value);
        let is_rise = (length == 1) & (payload & 1 == 0) & (payload.wrapping_sub(2) < 2 * MAX_RISE);
        let class = if is_rise { HISTOGRAM + (payload / 2) as u8 } else { length };
        let length = if is_rise { 0 } else { length };
        let head = Self::head(flag, step_ms, class);
        let payload = u128::from(if length == 0 { 0 } else { payload });
        Self {
            bytes: head.bytes | payload << (8 * head.length),
            length: head.length + u32::from(length),
        }
    }

    /// The histogram itself follows, from [`put_histogram`].
    pub fn histogram(flag: bool, step_ms: i64) -> Self {
        Self::head(flag, step_ms, HISTOGRAM)
    }

    #[inline]
    fn head(flag: bool, step_ms: i64, class: u8) -> Self {
        let step = zigzag(step_ms);
        let time_class = u8::from(step > 0) + u8::from(step > 0xff) + u8::from(step > 0xffff);
        let control = (u8::from(flag) * FLAG) | (time_class << TIME_SHIFT) | class;
        let length = 1 + u32::from(TIME_BYTES[usize::from(time_class)]);
        Self { bytes: u128::from(u64::from(control) | step << 8), length }
    }

    #[inline(always)]
    pub fn put(self, out: &mut Vec<u8>) {
        let end = out.len() + self.length as usize;
        out.extend_from_slice(&self.bytes.to_le_bytes());
        out.truncate(end);
    }
}

pub fn put_histogram(out: &mut Vec<u8>, flat: &[f64]) {
    let mut list = Vec::new();
    histograms::put(&mut list, &[], flat);
    out.put_bytes(&list);
}

/// Takes what [`put_histogram`] wrote.
pub fn take_histogram(cursor: &mut Cursor<'_>) -> Result<Flat> {
    let padded = [cursor.bytes()?, &PADDING].concat();
    let flat = histograms::take(&mut Cursor(&padded), &[])?;
    Histogram::from_flat(&flat).map(|_| flat).ok_or_else(|| damaged("a bad histogram"))
}

/// Fails for a time that no code can hold.
#[inline]
pub fn checked_time(time_ms: i64) -> Result<i64> {
    if time_ms.unsigned_abs() < MAX_TIME_MS { Ok(time_ms) } else { Err(damaged("a bad time")) }
}

/// A code, read back.
#[derive(Clone, Copy)]
pub struct Decoded {
    pub flag: bool,
    pub step_ms: i64,
    class: u8,
    payload: u64,
}

impl Decoded {
    /// The buffer must end in [`PADDING`].
    #[inline(always)]
    pub fn take(cursor: &mut Cursor<'_>) -> Result<Self> {
        let control = cursor.byte()?;
        let step = cursor.trimmed(TIME_BYTES[usize::from(control >> TIME_SHIFT & 3)])?;
        let class = control & 31;
        let stored = cursor.trimmed(if class < HISTOGRAM { class } else { 0 })?;
        let payload = stored | (2 * u64::from(class.saturating_sub(HISTOGRAM)));
        Ok(Self { flag: control & FLAG != 0, step_ms: unzigzag(step), class, payload })
    }

    #[inline]
    pub fn is_histogram(self) -> bool {
        self.class == HISTOGRAM
    }

    #[inline]
    pub fn float(self, base: f64) -> f64 {
        quick::restore(base, if self.class > HISTOGRAM { 1 } else { self.class }, self.payload)
    }

    /// The sample, with its histogram taken from `cursor` if it is one.
    #[inline(always)]
    pub fn sample(self, base: f64, cursor: &mut Cursor<'_>) -> Result<Sample> {
        match self.is_histogram() {
            true => take_histogram(cursor).map(Sample::Histogram),
            false => Ok(Sample::Float(self.float(base))),
        }
    }
}

/// What a control byte says, laid out for [`append_floats`].
#[derive(Clone, Copy)]
struct Control {
    time_mask: u64,
    value_mask: u64,
    rise: i64,
    time_bytes: u8,
    all_bytes: u8,
}

static CONTROLS: [Control; 128] = {
    let mut all =
        [Control { time_mask: 0, value_mask: 0, rise: 0, time_bytes: 0, all_bytes: 0 }; 128];
    let mut control = 0;
    while control < 128u8 {
        let time_bytes = TIME_BYTES[(control >> TIME_SHIFT) as usize];
        let class = control & 31;
        let value_bytes = if class < HISTOGRAM { class } else { 0 };
        all[control as usize] = Control {
            time_mask: !(u64::MAX << (8 * time_bytes)),
            value_mask: !u64::MAX.unbounded_shl(8 * value_bytes as u32),
            rise: class.saturating_sub(HISTOGRAM) as i64,
            time_bytes,
            all_bytes: 1 + time_bytes + value_bytes,
        };
        control += 1;
    }
    all
};

/// Appends a whole chain's floats in `window`.
#[inline]
pub fn append_floats(
    codes: &[u8],
    base_ms: i64,
    window: Millis,
    times: &mut Vec<i64>,
    values: &mut Vec<f64>,
) {
    Decoder::default().append(codes, base_ms, window, (times, values));
}

/// The last sample that was read of a chain, from which the next code is measured.
#[derive(Clone, Copy, Default)]
pub struct Decoder {
    time_ms: i64,
    step_ms: i64,
    integer: i64,
    bits: u64,
}

impl Decoder {
    /// Appends the floats in `window` of a chain's next codes, and says whether any was a histogram.
    ///
    /// As the inner loop of every query about the present, this keeps the value as an integer,
    /// and has no branch that varies within a series.
    #[inline(always)]
    pub fn append(
        &mut self,
        codes: &[u8],
        base_ms: i64,
        window: Millis,
        (times, values): (&mut Vec<i64>, &mut Vec<f64>),
    ) -> bool {
        let word =
            |at: usize| codes[at..].first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
        let end = codes.len().saturating_sub(PADDING.len());
        let start = times.len();
        times.reserve(end);
        values.reserve(end);
        let mut slots = times.spare_capacity_mut().iter_mut().zip(values.spare_capacity_mut());
        let mut at = 0;
        let mut count = 0;
        let mut has_histograms = false;
        let Self { mut time_ms, mut step_ms, mut integer, mut bits } = *self;
        while at < end {
            let byte = codes[at];
            let control = &CONTROLS[usize::from(codes[at] & !FLAG)];
            let step = unzigzag(word(at + 1) & control.time_mask);
            let payload = word(at + 1 + usize::from(control.time_bytes)) & control.value_mask;
            at += usize::from(control.all_bytes);
            if byte & FLAG == 0 {
                step_ms = step_ms.wrapping_add(step);
                time_ms = time_ms.wrapping_add(step_ms);
            } else {
                std::hint::cold_path();
                time_ms = base_ms.wrapping_add(step);
                step_ms = 0;
                integer = 0;
                bits = 0;
            }
            if byte & 31 == HISTOGRAM {
                std::hint::cold_path();
                let mut rest = Cursor(&codes[at..]);
                at = rest.bytes().map_or(end, |_| codes.len() - rest.0.len());
                has_histograms = true;
                continue;
            } else if control.value_mask == u64::MAX {
                integer = f64::from_bits(payload) as i64;
                bits = payload;
            } else {
                integer = integer.wrapping_add(unzigzag(payload)).wrapping_add(control.rise);
                bits = std::hint::select_unpredictable(
                    byte & 31 == 0,
                    bits,
                    (integer as f64).to_bits(),
                );
            }
            if window.contains(time_ms)
                && let Some((time, value)) = slots.next()
            {
                time.write(time_ms);
                value.write(f64::from_bits(bits));
                count += 1;
            }
        }
        assert_eq!(values.len(), start);
        // SAFETY: both lists had `start` items, and the first `count` spare slots of each were written.
        unsafe {
            times.set_len(start + count);
            values.set_len(start + count);
        }
        *self = Self { time_ms, step_ms, integer, bits };
        has_histograms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pair_of_awkward_values_and_every_step_comes_back() {
        let mut values = vec![-0.0, 0.5, 1e300, f64::NAN, crate::STALE_NAN, f64::INFINITY];
        values.extend((-30..30).chain([127, 128, 1 << 40, 1 << 55, i64::MIN]).map(|n| n as f64));
        let steps = [0, 1, -1, 127, -128, 128, 32_767, -32_769, 1 << 46, -(1 << 46)];
        for (index, (&base, &value)) in
            values.iter().flat_map(|a| values.iter().map(move |b| (a, b))).enumerate()
        {
            let flag = index % 3 == 0;
            let step_ms = steps[index % steps.len()];
            let mut out = Vec::new();
            let code = Code::float(flag, step_ms, base, value);
            assert_eq!(code.bytes >> (8 * code.length), 0);
            code.put(&mut out);
            out.extend(PADDING);
            let mut cursor = Cursor(&out);
            let decoded = Decoded::take(&mut cursor).unwrap();
            assert_eq!((decoded.flag, decoded.step_ms), (flag, step_ms));
            assert_eq!(decoded.float(base).to_bits(), value.to_bits(), "{base} {value}");
            assert_eq!(cursor.0, PADDING);
        }
    }
}
