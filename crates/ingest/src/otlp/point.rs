//! One OTLP data point as the samples of one or more series.

use std::ops::Range;

use foldhash::HashMap;
use treering_core::{
    Labels, LabelsRef, METRIC_NAME, Reason, Result,
    proto::{Fields, Malformed, Value},
    varint::unzigzag,
};
use treering_metrics::{CounterResetHint, Histogram, STALE_NAN, Span};

use super::value::{push_attribute, push_id, timestamp};
use crate::{
    decoded::excerpt,
    label_set::{Clash, LabelSet},
    native::{SCHEMAS, merge_buckets},
    samples::{Refused, Samples},
};

const NO_RECORDED_VALUE: u64 = 1;
/// Prometheus's own width for the zero bucket, where OTLP states none.
const DEFAULT_ZERO_THRESHOLD: f64 = 1e-128;

#[derive(Clone, Copy)]
pub(super) enum Shape {
    Number,
    Histogram,
    Exponential,
    Summary,
}

impl Shape {
    /// The field numbers of the attributes, the flags and the exemplars. No field is number 0.
    fn fields(self) -> (u32, u32, u32) {
        match self {
            Self::Number => (7, 8, 5),
            Self::Histogram => (9, 10, 8),
            Self::Exponential => (1, 10, 11),
            Self::Summary => (7, 8, 0),
        }
    }
}

pub(super) struct Points<'a> {
    pub samples: Samples<'a>,
    pub job: String,
    pub instance: String,
    /// The milliseconds of the current resource's points.
    pub times: Vec<i64>,
    attributes: LabelSet,
    /// The packed labels that all of the point's series have, and at most how many they are.
    common: String,
    common_count: usize,
    /// Those with the name of the last series, its suffix, and where its extra label goes.
    named: String,
    suffix: Option<&'static str>,
    extra_place: Option<Range<usize>>,
    series: String,
    /// The text of each bound or rank met so far, by its bits.
    numbers: HashMap<u64, String>,
    millis: i64,
    stale: bool,
    exemplars: Vec<(i64, f64, LabelSet)>,
}

impl<'a> Points<'a> {
    pub fn new(samples: Samples<'a>) -> Self {
        Self {
            samples,
            job: String::new(),
            instance: String::new(),
            times: Vec::new(),
            attributes: LabelSet::default(),
            common: String::new(),
            common_count: 0,
            named: String::new(),
            suffix: None,
            extra_place: None,
            series: String::new(),
            numbers: HashMap::default(),
            millis: 0,
            stale: false,
            exemplars: Vec::new(),
        }
    }

    pub fn push(&mut self, name: &str, shape: Shape, delta: bool, point: Fields<'_>) -> Result<()> {
        self.read_common(shape, point.clone())?;
        let first_row = self.samples.start_point();
        match shape {
            Shape::Number => match number(point, 4, 6)? {
                None if !self.stale => {
                    let cause = format!("a point of {} has no value", excerpt(name));
                    self.refuse((Reason::Malformed, cause))?;
                }
                value => self.float(name, "", None, value.unwrap_or_default(), f64::INFINITY)?,
            },
            Shape::Histogram => self.push_buckets(name, &point)?,
            Shape::Exponential => match exponential(&point, delta, self.stale)? {
                Ok(histogram) => {
                    self.start_series(name, "", None, f64::INFINITY)?;
                    self.samples.histogram(self.millis, &histogram)?;
                }
                Err(refused) => self.refuse(refused)?,
            },
            Shape::Summary => {
                // A summary always has a sum, so protobuf leaves out one of zero.
                self.push_totals(name, &point, Some(0.0))?;
                for quantile in point.repeated(6) {
                    let quantile = Fields(quantile?);
                    let [rank, value] =
                        [quantile.number(1)?, quantile.number(2)?].map(f64::from_bits);
                    self.float(name, "", Some(("quantile", rank)), value, f64::NAN)?;
                }
            }
        }
        self.samples.end_point(first_row);
        Ok(())
    }

    fn refuse(&mut self, refused: Refused) -> Result<()> {
        self.samples.refuse_sample(refused);
        self.samples.expand(self.common.len())
    }

    fn read_common(&mut self, shape: Shape, point: Fields<'_>) -> Result<()> {
        let (attributes, flags, exemplars) = shape.fields();
        (self.millis, self.stale) = (0, false);
        self.attributes.clear();
        self.exemplars.clear();
        for field in point {
            match field? {
                (3, Value::Fixed64(nanos)) => self.millis = timestamp(nanos).millis(),
                (n, Value::Varint(bits)) if n == flags => {
                    self.stale = bits & NO_RECORDED_VALUE != 0
                }
                (n, Value::Bytes(pair)) if n == attributes => {
                    push_attribute(&mut self.attributes, pair)?
                }
                (n, Value::Bytes(message)) if n == exemplars => {
                    self.samples.expand(size_of::<LabelSet>())?;
                    self.exemplars.push(exemplar(Fields(message))?);
                }
                _ => {}
            }
        }
        if self.times.last() != Some(&self.millis) {
            self.times.push(self.millis);
        }
        (self.common_count, self.suffix) = (self.attributes.len(), None);
        self.attributes.pack(Clash::Join).packed().clone_into(&mut self.common);
        for (name, value) in [("instance", &self.instance), ("job", &self.job)] {
            if !value.is_empty() {
                set_label(&self.common, place_of(&self.common, name), name, value, &mut self.named);
                std::mem::swap(&mut self.common, &mut self.named);
                self.common_count += 1;
            }
        }
        Ok(())
    }

    fn push_totals(
        &mut self,
        name: &str,
        point: &Fields<'_>,
        absent_sum: Option<f64>,
    ) -> Result<()> {
        self.float(name, "_count", None, point.number(4)? as f64, f64::NAN)?;
        match number(point.clone(), 5, 0)?.or(absent_sum) {
            Some(sum) => self.float(name, "_sum", None, sum, f64::NAN),
            None => Ok(()),
        }
    }

    fn push_buckets(&mut self, name: &str, point: &Fields<'_>) -> Result<()> {
        self.push_totals(name, point, None)?;
        let mut below = 0.0;
        for (count, bound) in point.fixed64s(6)?.into_iter().zip(point.fixed64s(7)?) {
            let bound = f64::from_bits(bound);
            below += count as f64;
            if bound != f64::INFINITY {
                self.float(name, "_bucket", Some(("le", bound)), below, bound)?;
            }
        }
        let all = point.number(4)? as f64;
        self.float(name, "_bucket", Some(("le", f64::INFINITY)), all, f64::INFINITY)
    }

    fn float(
        &mut self,
        name: &str,
        suffix: &'static str,
        extra: Option<(&str, f64)>,
        value: f64,
        exemplars_up_to: f64,
    ) -> Result<()> {
        self.start_series(name, suffix, extra, exemplars_up_to)?;
        self.samples.float(self.millis, if self.stale { STALE_NAN } else { value });
        Ok(())
    }

    /// Starts one of the point's series, and gives it the exemplars up to a bound. NaN gives none.
    fn start_series(
        &mut self,
        name: &str,
        suffix: &'static str,
        extra: Option<(&str, f64)>,
        exemplars_up_to: f64,
    ) -> Result<()> {
        // The same text at another address only costs the work again.
        if self.suffix.replace(suffix).is_none_or(|last| !std::ptr::eq(last, suffix)) {
            self.extra_place = None;
            self.series.clear();
            self.series.extend([name, suffix]);
            if name.is_empty() {
                self.named.clone_from(&self.common);
            } else {
                let place = place_of(&self.common, METRIC_NAME);
                set_label(&self.common, place, METRIC_NAME, &self.series, &mut self.named);
            }
        }
        let mut series = LabelsRef::from_packed(&self.named);
        if let Some((label, number)) = extra {
            let text = self.numbers.entry(number.to_bits()).or_insert_with(|| match number {
                f64::INFINITY => "+Inf".to_owned(),
                _ => number.to_string(),
            });
            let place = self.extra_place.get_or_insert_with(|| place_of(&self.named, label));
            set_label(&self.named, place.clone(), label, text, &mut self.series);
            series = LabelsRef::from_packed(&self.series);
        }
        self.samples.series(&series, self.common_count + 1 + usize::from(extra.is_some()))?;
        if self.exemplars.is_empty() {
            return Ok(());
        }
        self.samples.expand(self.exemplars.len())?;
        let belongs = |value: f64| value <= exemplars_up_to || exemplars_up_to == f64::INFINITY;
        for (millis, value, mut labels) in
            self.exemplars.extract_if(.., |(_, value, _)| belongs(*value))
        {
            let millis = if millis == 0 { self.millis } else { millis };
            self.samples.exemplar(&series, millis, value, &labels.pack(Clash::LastWins))?;
        }
        Ok(())
    }
}

/// The bytes of packed labels that the label of this name has, or the gap where it belongs.
fn place_of(packed: &str, name: &str) -> Range<usize> {
    let mut rest = LabelsRef::from_packed(packed);
    loop {
        let start = packed.len() - rest.packed().len();
        match rest.next() {
            Some((other, _)) if other.as_bytes().first() < name.as_bytes().first() => {}
            Some((other, _)) if other < name => {}
            Some((other, _)) if other == name => return start..packed.len() - rest.packed().len(),
            _ => return start..start,
        }
    }
}

fn set_label(packed: &str, place: Range<usize>, name: &str, value: &str, out: &mut String) {
    packed[..place.start].clone_into(out);
    Labels::pack(out, name, value);
    out.push_str(&packed[place.end..]);
}

/// The value that a message holds in one of two fields, as a double or as an integer.
fn number(message: Fields<'_>, as_double: u32, as_integer: u32) -> Result<Option<f64>, Malformed> {
    let mut number = None;
    for field in message {
        match field? {
            (n, Value::Fixed64(bits)) if n == as_double => number = Some(f64::from_bits(bits)),
            (n, Value::Fixed64(bits)) if n == as_integer => number = Some(bits as i64 as f64),
            _ => {}
        }
    }
    Ok(number)
}

fn exemplar(message: Fields<'_>) -> Result<(i64, f64, LabelSet)> {
    let mut labels = LabelSet::default();
    message.repeated(7).try_for_each(|attribute| push_attribute(&mut labels, attribute?))?;
    push_id(&mut labels, "span_id", message.bytes(4)?);
    push_id(&mut labels, "trace_id", message.bytes(5)?);
    let millis = timestamp(message.number(2)?).millis();
    Ok((millis, number(message, 3, 6)?.unwrap_or_default(), labels))
}

fn exponential(point: &Fields<'_>, delta: bool, stale: bool) -> Result<Result<Histogram, Refused>> {
    if stale {
        return Ok(Ok(Histogram { sum: STALE_NAN, ..Histogram::default() }));
    }
    let scale = unzigzag(point.number(6)?) as i32;
    if scale < *SCHEMAS.start() {
        let cause = format!("an exponential histogram's scale is {scale}, and the least is -4");
        return Ok(Err((Reason::Unsupported, cause)));
    }
    let schema = scale.min(*SCHEMAS.end());
    let halvings = (scale - schema).min(63) as u32;
    let (positive_spans, positive_buckets) = buckets(Fields(point.bytes(8)?), halvings)?;
    let (negative_spans, negative_buckets) = buckets(Fields(point.bytes(9)?), halvings)?;
    let zero_threshold = f64::from_bits(point.number(14)?);
    Ok(Ok(Histogram {
        counter_reset_hint: if delta { CounterResetHint::Gauge } else { CounterResetHint::Unknown },
        schema,
        count: point.number(4)? as f64,
        sum: f64::from_bits(point.number(5)?),
        zero_count: point.number(7)? as f64,
        zero_threshold: if zero_threshold == 0.0 { DEFAULT_ZERO_THRESHOLD } else { zero_threshold },
        positive_spans,
        positive_buckets,
        negative_spans,
        negative_buckets,
        custom_values: Vec::new(),
    }))
}

fn buckets(side: Fields<'_>, halvings: u32) -> Result<(Vec<Span>, Vec<f64>)> {
    // OTLP numbers a bucket by its lower bound, and Prometheus by its upper.
    let first = i64::from(unzigzag(side.number(1)?) as i32) + 1;
    let counts = side.varints(2)?.into_iter().map(|count| count as f64);
    Ok(merge_buckets((first..).zip(counts), halvings))
}
