//! One OTLP data point as the samples of one or more series.

use std::ops::Range;

use foldhash::HashMap;
use treering_core::{
    Labels, LabelsRef, METRIC_NAME, Reason, Result,
    proto::{Fields, Malformed, Value},
};
use treering_metrics::STALE_NAN;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{
    deltas::Claim,
    exponential::exponential,
    isolated,
    source::{Source, translation_hashes},
    value::{push_attribute, push_id, push_identifying, spelling_hash, timestamp},
};
use crate::{
    decoded::{Context, excerpt},
    label_set::{Clash, LabelSet},
    samples::{Refused, Samples},
    spellings::{Difference, Spelled},
};

const NO_RECORDED_VALUE: u64 = 1;
/// Tells apart streams that would otherwise have the same labels.
const STREAM_ID: &str = "otel_stream_id";
/// What a point takes in the tables of spellings and claims.
const BYTES_PER_STREAM: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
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

    /// The suffixes of those of its series that have no label beyond the point's, and the label
    /// that the others add.
    fn series(self) -> (&'static [&'static str], &'static str) {
        match self {
            Self::Number | Self::Exponential => (&[""], ""),
            Self::Histogram => (&["_count", "_sum"], "le"),
            Self::Summary => (&["_count", "_sum"], "quantile"),
        }
    }
}

/// What all points of one metric share.
pub(super) struct Instrument {
    name: String,
    shape: Shape,
    is_delta: bool,
    /// Of its name, unit and type as they were sent.
    sent_hash: u64,
    /// Of its name with each suffix.
    name_hashes: Vec<u64>,
    /// The labels by which its series may meet buckets or quantiles, each hashed with their name.
    ladders: Vec<(&'static str, u64)>,
}

impl Instrument {
    pub fn new(name: String, shape: Shape, is_delta: bool, sent_hash: u64) -> Self {
        let hash = |suffix: &str| xxh3_64(format!("{name}{suffix}").as_bytes());
        let name_hashes = shape.series().0.iter().copied().map(hash).collect();
        let ladders = match shape {
            Shape::Histogram => vec![("le", hash("_bucket\0le"))],
            Shape::Summary => vec![("quantile", hash("\0quantile"))],
            Shape::Number | Shape::Exponential => {
                let bucket = name.ends_with("_bucket").then(|| ("le", hash("\0le")));
                bucket.into_iter().chain([("quantile", hash("\0quantile"))]).collect()
            }
        };
        Self { name, shape, is_delta, sent_hash, name_hashes, ladders }
    }
}

/// A point's attributes as they were sent.
#[derive(Clone, Copy, Default)]
struct Sent {
    hash: u64,
    spelling: u64,
    /// Some came to share a name.
    is_joined: bool,
}

pub(super) struct Points<'a> {
    pub samples: Samples<'a>,
    pub source: Source,
    /// Why the current resource or scope cannot be read.
    pub source_fault: Option<Refused>,
    pub claims: Vec<Claim>,
    context: &'a Context<'a>,
    /// How often each delta that nothing tells from its copies has come.
    copies: HashMap<(u128, u64), u64>,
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
    pub fn new(context: &'a Context<'a>) -> Self {
        Self {
            samples: Samples::new(context),
            source: Source::default(),
            source_fault: None,
            claims: Vec::new(),
            context,
            copies: HashMap::default(),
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

    /// An error for malformed bytes comes before any sample is added.
    pub fn push(&mut self, instrument: &Instrument, point: Fields<'_>) -> Result<()> {
        self.samples.make_room_to_read(point.0.len())?;
        let first_row = self.samples.start_point();
        match &self.source_fault {
            Some(refused) => self.samples.refuse_sample(refused.clone()),
            None => {
                let sent = self.read_common(instrument.shape, point.clone())?;
                self.keep_apart(instrument, sent)?;
                match self.place(instrument, &point)? {
                    Ok(()) => self.push_samples(instrument, point)?,
                    Err(refused) => self.refuse(refused)?,
                }
            }
        }
        self.samples.end_point(first_row);
        Ok(())
    }

    /// Counts what could not be read as one refused point, and passes on any other error.
    pub fn refuse_malformed(&mut self, read: Result<()>) -> Result<()> {
        if let Some(refused) = isolated(read)? {
            let first_row = self.samples.start_point();
            self.samples.refuse_sample(refused);
            self.samples.end_point(first_row);
        }
        Ok(())
    }

    /// Writes `target_info` at each time that the resource has a point, so that it does not depend
    /// on how the points were batched.
    pub fn push_target_info(&mut self) -> Result<()> {
        self.times.sort_unstable();
        self.times.dedup();
        self.times.retain(|&millis| millis != 0);
        if !self.times.is_empty() && self.source.target_info(&mut self.series) {
            let labels = LabelsRef::from_packed(&self.series);
            self.samples.series(&labels, labels.clone().count())?;
            self.times.iter().try_for_each(|&millis| self.samples.float(millis, 1.0))?;
        }
        Ok(())
    }

    fn push_samples(&mut self, instrument: &Instrument, point: Fields<'_>) -> Result<()> {
        let name = &instrument.name;
        match instrument.shape {
            Shape::Number => match number(point, 4, 6)? {
                None if !self.stale => {
                    let cause = format!("a point of {} has no value", excerpt(name));
                    self.refuse((Reason::Malformed, cause))
                }
                value => self.float(name, "", None, value.unwrap_or_default(), f64::INFINITY),
            },
            Shape::Histogram => self.push_buckets(name, &point),
            Shape::Exponential => match exponential(&point, instrument.is_delta, self.stale)? {
                Ok(histogram) => {
                    self.start_series(name, "", None, f64::INFINITY)?;
                    self.samples.histogram(self.millis, &histogram)
                }
                Err(refused) => self.refuse(refused),
            },
            Shape::Summary => {
                let quantiles = point.repeated(6).map(|quantile| {
                    let quantile = Fields(quantile?);
                    Ok([quantile.number(1)?, quantile.number(2)?].map(f64::from_bits))
                });
                quantiles.clone().try_for_each(|read: Result<_, Malformed>| read.map(drop))?;
                // A summary always has a sum, so protobuf leaves out one of zero.
                self.push_totals(name, &point, Some(0.0))?;
                quantiles.flatten().try_for_each(|[rank, value]| {
                    self.float(name, "", Some(("quantile", rank)), value, f64::NAN)
                })
            }
        }
    }

    fn refuse(&mut self, refused: Refused) -> Result<()> {
        self.samples.refuse_sample(refused);
        self.samples.expand(self.common.len())
    }

    fn read_common(&mut self, shape: Shape, point: Fields<'_>) -> Result<Sent> {
        let ((attributes, flags, exemplars), mut sent) = (shape.fields(), Sent::default());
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
                    let hash = push_identifying(&mut self.attributes, "", pair)?;
                    sent.hash = sent.hash.wrapping_add(hash);
                    sent.spelling = sent.spelling.wrapping_add(spelling_hash(pair)?);
                }
                (n, Value::Bytes(message)) if n == exemplars => {
                    self.samples.expand(size_of::<LabelSet>())?;
                    let read = exemplar(Fields(message)).map(|read| self.exemplars.push(read));
                    if let Some(refused) = isolated(read)? {
                        self.samples.refuse_exemplar(refused);
                    }
                }
                _ => {}
            }
        }
        if self.times.last() != Some(&self.millis) {
            self.times.push(self.millis);
        }
        (self.common_count, self.suffix) = (self.attributes.len() + self.source.shared_count, None);
        let attributes = self.attributes.pack(Clash::Join);
        self.source.label(&attributes, shape.series().1, &mut self.common);
        sent.is_joined = self.attributes.has_clash();
        Ok(sent)
    }

    /// Labels a stream that differs from the first of its series only in what the translation drops,
    /// such as `a.b` for `a_b`, or 1 for "1".
    fn keep_apart(&mut self, instrument: &Instrument, sent: Sent) -> Result<()> {
        let [source, names, version] = translation_hashes(LabelsRef::from_packed(&self.common));
        let (labels, [of_source, with_version]) =
            (xxh3_64(self.common.as_bytes()), self.source.spelling());
        let mut spelled = Spelled {
            source,
            names,
            version,
            series: labels,
            spelling: [instrument.sent_hash as u32, (sent.spelling ^ of_source) as u32],
            stream: sent.hash ^ instrument.sent_hash ^ with_version,
            is_lossy: sent.is_joined || self.common.contains(char::REPLACEMENT_CHARACTER),
        };
        let mut difference = Difference::default();
        for name in &instrument.name_hashes {
            (spelled.names, spelled.series) = (names ^ name, labels ^ name);
            (self.context.compare)(&spelled, &mut difference);
        }
        for &(label, name) in &instrument.ladders {
            // A gauge that has the label itself is compared without it, and only by its kind.
            let (place, is_whole) =
                (place_of(&self.common, label), label == instrument.shape.series().1);
            let (names, series) = match (is_whole, place.is_empty()) {
                (true, _) => (names, labels),
                (false, true) => continue,
                (false, false) => {
                    let rest = [&self.common[..place.start], &self.common[place.end..]].concat();
                    (translation_hashes(LabelsRef::from_packed(&rest))[1], xxh3_64(rest.as_bytes()))
                }
            };
            let (names, series, stream) = (names ^ name, series ^ name, u64::from(is_whole));
            let (spelling, is_lossy) = ([u32::from(is_whole), 0], false);
            let kind = Spelled { names, series, spelling, stream, is_lossy, ..spelled };
            (self.context.compare)(&kind, &mut difference);
        }
        if let Some(id) = difference.id(&spelled) {
            set_label(
                &self.common,
                place_of(&self.common, STREAM_ID),
                STREAM_ID,
                &id,
                &mut self.named,
            );
            std::mem::swap(&mut self.common, &mut self.named);
            self.common_count += 1;
        }
        self.samples.expand(BYTES_PER_STREAM)
    }

    /// Makes a delta's claim to its millisecond, and moves it if an earlier reading's was lost.
    fn place(
        &mut self,
        instrument: &Instrument,
        point: &Fields<'_>,
    ) -> Result<Result<(), Refused>> {
        if !instrument.is_delta || self.stale || self.millis == 0 {
            return Ok(Ok(()));
        }
        // Its interval, and its value or its count and sum.
        let [start, end] = [point.number(2)?, point.number(3)?];
        let as_integer = if instrument.shape == Shape::Number { 6 } else { 0 };
        let value = number(point.clone(), 4, as_integer)?.unwrap_or_default().to_bits();
        let fields = [start, end, value, point.number(5)?].map(u64::to_le_bytes);
        let mut fingerprint = xxh3_64(fields.as_flattened());
        let name = instrument.name_hashes[0];
        let series = xxh3_128(self.common.as_bytes()) ^ u128::from(name);
        // With a coarse clock and no interval, equal points in one request are separate events.
        // So are those of replicas whose intervals are aligned.
        let is_aligned = [start, end].iter().all(|nanos| nanos % 1_000_000_000 == 0);
        let is_instant = start == 0 || start == end;
        let is_shared = is_aligned && !is_instant && !self.source.has_own_instance;
        let export = is_shared.then_some(self.source.number);
        // Those of an export are numbered once the first claims have shown whose they are.
        if export.is_none() && (is_aligned || end % 1_000_000 == 0 && is_instant) {
            let copies = self.copies.entry((series, fingerprint)).or_default();
            fingerprint = fingerprint.wrapping_add(std::mem::replace(copies, *copies + 1));
        }
        let (moved, fingerprint) = (self.context.moves.of(self.claims.len()), fingerprint as u32);
        self.claims.push(Claim { name, series, millis: self.millis, fingerprint, export });
        self.samples.expand((2 + usize::from(is_shared)) * BYTES_PER_STREAM)?;
        Ok(moved.cloned().map_or(Ok(()), |moved| moved.map(|millis| self.millis = millis)))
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
        let (counts, bounds) = (point.fixed64s(6)?, point.fixed64s(7)?);
        // A point with no recorded value has no sum, and its series must end all the same.
        self.push_totals(name, point, self.stale.then_some(0.0))?;
        let mut below = 0.0;
        for (count, bound) in counts.into_iter().zip(bounds) {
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
        self.samples.float(self.millis, if self.stale { STALE_NAN } else { value })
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
                f64::NEG_INFINITY => "-Inf".to_owned(),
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
            self.samples.exemplar(&series, millis, value, &labels.pack(Clash::Rename))?;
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
    push_id(&mut labels, "span_id", message.bytes(4)?);
    push_id(&mut labels, "trace_id", message.bytes(5)?);
    message.repeated(7).try_for_each(|attribute| push_attribute(&mut labels, attribute?))?;
    let millis = timestamp(message.number(2)?).millis();
    Ok((millis, number(message, 3, 6)?.unwrap_or_default(), labels))
}
