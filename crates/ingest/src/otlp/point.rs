//! One OTLP data point as the samples of one or more series.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    rc::Rc,
};

use quick_cache::unsync::Cache;
use treering_core::{
    Labels, LabelsRef, METRIC_NAME, Reason, Result, TimeRange, Timestamp,
    proto::{Fields, Malformed, Value},
    relabel::Translation,
};
use treering_metrics::{LOOKBACK_MS, STALE_NAN, Variant};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    collisions::Collisions,
    deltas::{DELTA_BYTES, Delta, Deltas},
    exponential::exponential,
    isolated,
    marks::{Labelled, STREAM_ID, mark},
    source::{Rules, Source},
    value::{push_attribute, push_id, push_identifying, spelling_hash, timestamp},
};
use crate::{
    decoded::{Context, excerpt},
    label_set::{Clash, LabelSet, USUAL_BYTES},
    samples::{Refused, Samples, describe, length_bit},
};

const NO_RECORDED_VALUE: u64 = 1;
/// A series takes this much in the tables of collisions.
const SERIES_BYTES: usize = 48;

thread_local! {
    /// The text of recent bounds and ranks, by their bits.
    static NUMBERS: RefCell<Cache<u64, Rc<str>>> = RefCell::new(Cache::new(1 << 10));
}

pub(super) fn text_of(number: f64) -> Rc<str> {
    NUMBERS.with_borrow_mut(|kept| {
        kept.get(&number.to_bits()).cloned().unwrap_or_else(|| {
            let text: Rc<str> = match number {
                f64::INFINITY => "+Inf".into(),
                f64::NEG_INFINITY => "-Inf".into(),
                _ => number.to_string().into(),
            };
            kept.insert(number.to_bits(), text.clone());
            text
        })
    })
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Shape {
    Number,
    Histogram,
    Exponential,
    Summary,
}

impl Shape {
    /// The field numbers of the attributes, the flags and the exemplars. No field is number 0.
    pub fn fields(self) -> (u32, u32, u32) {
        match self {
            Self::Number => (7, 8, 5),
            Self::Histogram => (9, 10, 8),
            Self::Exponential => (1, 10, 11),
            Self::Summary => (7, 8, 0),
        }
    }

    /// The suffixes of those of its series that have no label beyond the point's, and the label
    /// that the others add.
    pub fn series(self) -> (&'static [&'static str], &'static str) {
        match self {
            Self::Number | Self::Exponential => (&[""], ""),
            Self::Histogram => (&["_count", "_sum"], "le"),
            Self::Summary => (&["_count", "_sum"], "quantile"),
        }
    }
}

/// What all points of one metric share.
pub(super) struct Instrument {
    pub name: String,
    pub shape: Shape,
    is_delta: bool,
    /// Only this tells a sum that may fall from a gauge.
    pub is_sum: bool,
    /// The hash of its name, unit and type as they were sent.
    pub sent_hash: u64,
    /// The hash of its first series' name.
    pub name_hash: u64,
    /// The instrument as it is in format 2, if its name differs there.
    pub former: Option<Box<Self>>,
    /// As its metadata spells it.
    pub unit: String,
    /// The hash of the help, tenant and period for which its metadata is known to be stored.
    pub described: Cell<u64>,
}

impl Instrument {
    pub fn new(name: String, shape: Shape, [is_delta, is_sum]: [bool; 2], sent_hash: u64) -> Self {
        let name_hash = xxh3_64(format!("{name}{}", shape.series().0[0]).as_bytes());
        Self {
            name,
            shape,
            is_delta,
            is_sum,
            sent_hash,
            name_hash,
            former: None,
            unit: String::new(),
            described: Cell::new(0),
        }
    }

    fn under(&self, rules: Rules) -> &Self {
        self.former.as_deref().filter(|_| rules == Rules::Format2).unwrap_or(self)
    }
}

pub(super) struct Points<'a> {
    pub samples: Samples<'a>,
    pub source: Source,
    /// Why the current resource or scope cannot be read.
    pub source_fault: Option<Refused>,
    pub deltas: Deltas,
    pub collisions: Collisions,
    context: &'a Context<'a>,
    /// The current resource as it was sent.
    resource: &'a [u8],
    /// That of the last point, and the times for which it holds.
    translation: &'a Translation,
    translated_times: TimeRange,
    /// The first millisecond that has the current rules.
    switch_ms: i64,
    /// The milliseconds of the current resource's points.
    pub times: Vec<i64>,
    shape: Shape,
    attributes: LabelSet,
    /// The hash of the point's metric, scope and attributes as they were sent.
    stream: u64,
    /// The hash of `stream` without the attributes' values.
    spelling: u64,
    /// The packed labels that all of the point's series have, and at most how many they are.
    common: String,
    common_count: usize,
    /// The [`length_bit`] of each name that any of them has.
    name_lengths: u64,
    /// The common labels with the name of the last series, its suffix, and where its extra label goes.
    named: String,
    suffix: Option<&'static str>,
    extra_place: Option<Range<usize>>,
    series: String,
    millis: i64,
    stale: bool,
    exemplars: Vec<(i64, f64, LabelSet)>,
}

impl<'a> Points<'a> {
    pub fn new(context: &'a Context<'a>, collisions: Collisions) -> Self {
        Self {
            samples: Samples::new(context),
            source: Source::default(),
            source_fault: None,
            deltas: Deltas::default(),
            collisions,
            context,
            resource: &[],
            translation: context.relabel.translation(),
            translated_times: TimeRange::EMPTY,
            switch_ms: context.identity_switch.plus_nanos(999_999).millis(),
            times: Vec::new(),
            shape: Shape::Number,
            attributes: LabelSet::default(),
            stream: 0,
            spelling: 0,
            common: String::with_capacity(USUAL_BYTES),
            common_count: 0,
            name_lengths: 0,
            named: String::with_capacity(USUAL_BYTES),
            suffix: None,
            extra_place: None,
            series: String::with_capacity(USUAL_BYTES),
            millis: 0,
            stale: false,
            exemplars: Vec::new(),
        }
    }

    pub fn start_resource(&mut self, resource: &'a [u8]) -> Result<()> {
        self.resource = resource;
        self.source.read_resource(resource, &self.translation.otlp_promote)
    }

    #[cold]
    fn follow_translation(&mut self, time: Timestamp) -> Result<()> {
        let next = self.context.translation_at(time, Translation::has_otlp_settings_of)?;
        self.translated_times = self.context.relabel.period_of(time);
        if std::mem::replace(&mut self.translation, next).otlp_promote == next.otlp_promote {
            return Ok(());
        }
        self.samples.expand(self.resource.len())?;
        self.start_resource(self.resource)
    }

    /// Takes the point's instrument as it is named without suffixes and with them.
    /// An error for malformed bytes comes before any sample is added.
    pub fn push(&mut self, by_suffixes: [&Instrument; 2], point: Fields<'_>) -> Result<()> {
        self.deltas.start_point();
        self.shape = by_suffixes[0].shape;
        self.samples.make_room_to_read(point.0.len())?;
        let first_row = self.samples.start_point();
        if let Some(refused) = &self.source_fault {
            self.samples.refuse_sample(refused.clone());
            self.samples.end_point(first_row);
            return Ok(());
        }
        self.read(by_suffixes[0], point.clone())?;
        let time = Timestamp::from_millis(self.millis);
        if !self.translated_times.contains(time) {
            self.follow_translation(time)?;
        }
        let instrument = by_suffixes[usize::from(self.translation.otlp_suffixes)];
        // A delta that moves to an earlier millisecond keeps the rules of its own.
        self.samples.date_series(Some(self.millis));
        self.samples.may_merge = instrument.is_delta;
        let rules = if self.millis < self.switch_ms { Rules::Format2 } else { Rules::Current };
        let ruled = instrument.under(rules);
        self.label(ruled, rules, &point)?;
        match self.admit(ruled, rules, &point)? {
            Ok(()) => self.push_samples(ruled, point.clone())?,
            Err(refused) => self.refuse(refused)?,
        }
        self.samples.end_point(first_row);
        self.deltas.end_point((first_row, self.samples.next_row()));
        if self.follows_switch(self.millis) && !instrument.is_delta {
            self.end_former(instrument, point)?;
        }
        Ok(())
    }

    /// Tells whether a query at this time could still find a series that format 2 named.
    fn follows_switch(&self, millis: i64) -> bool {
        (self.switch_ms..self.switch_ms + LOOKBACK_MS).contains(&millis)
    }

    /// Ends the series that format 2 gave a point's stream, if they are others. Sums would
    /// otherwise count it twice.
    fn end_former(&mut self, instrument: &Instrument, point: Fields<'_>) -> Result<()> {
        let current = self.common.clone();
        let former = instrument.under(Rules::Format2);
        self.label(former, Rules::Format2, &point)?;
        if former.name == instrument.name && self.common == current {
            return Ok(());
        }
        self.stale = true;
        self.exemplars.clear();
        self.push_samples(former, point)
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
        self.samples.variant = Variant::NONE;
        self.samples.date_series(None);
        self.samples.may_merge = true;
        self.times.sort_unstable();
        self.times.dedup();
        self.times.retain(|&millis| millis != 0);
        let (early, late) =
            self.times.split_at(self.times.partition_point(|&at| at < self.switch_ms));
        let ending = late.iter().take_while(|&&at| self.follows_switch(at));
        let ending = &late[..if self.source.is_renamed() { ending.count() } else { 0 }];
        for (rules, times, value) in [
            (Rules::Format2, early, 1.0),
            (Rules::Format2, ending, STALE_NAN),
            (Rules::Current, late, 1.0),
        ] {
            if !times.is_empty() && self.source.target_info(rules, &mut self.series) {
                let labels = LabelsRef::from_packed(&self.series);
                self.samples.series(&labels, labels.clone().count())?;
                times.iter().try_for_each(|&millis| self.samples.float(millis, value))?;
            }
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

    fn read(&mut self, instrument: &Instrument, point: Fields<'_>) -> Result<()> {
        let (attributes, flags, exemplars) = instrument.shape.fields();
        let mut sent = 0u64;
        self.millis = 0;
        self.stale = false;
        self.spelling = 0;
        self.attributes.clear();
        self.exemplars.clear();
        for field in point {
            match field? {
                (3, Value::Fixed64(nanos)) => self.millis = timestamp(nanos).millis(),
                (n, Value::Varint(bits)) if n == flags => {
                    self.stale = bits & NO_RECORDED_VALUE != 0
                }
                (n, Value::Bytes(pair)) if n == attributes => {
                    sent = sent.wrapping_add(push_identifying(&mut self.attributes, "", pair)?);
                    self.spelling = self.spelling.wrapping_add(spelling_hash(pair)?);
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
        self.stream = sent ^ instrument.sent_hash ^ self.source.scope_hash.rotate_left(1);
        self.stream ^= u64::from(instrument.is_sum);
        self.spelling ^= self.stream ^ sent;
        Ok(())
    }

    /// Writes the labels that all of the point's series have.
    fn label(&mut self, instrument: &Instrument, rules: Rules, point: &Fields<'_>) -> Result<()> {
        self.common_count = self.attributes.len();
        self.suffix = None;
        let attributes = self.attributes.pack(Clash::Join);
        let reserved = instrument.shape.series().1;
        let (count, lengths) = self.source.label(rules, &attributes, reserved, &mut self.common);
        self.common_count += count;
        let lengths =
            self.samples.lengths_that_matter(&LabelsRef::from_packed(&self.common), lengths);
        self.name_lengths = lengths | length_bit(METRIC_NAME.len()) | length_bit(reserved.len());
        if rules == Rules::Current {
            // Values are left out where the labels have them whole, so that few variants are stored.
            // A delta's claim has them, and relabelling may merge any number of deltas.
            let is_claimed =
                instrument.is_delta && self.millis > self.context.version_6_from.millis();
            let is_lossy = !is_claimed && (self.attributes.has_clash() || !self.common.is_ascii());
            let sent = if is_lossy { self.stream } else { self.spelling };
            let is_finer = self.millis > self.context.finer_identity_from.millis();
            self.samples.variant = Variant::of(sent ^ self.source.variant_hash(is_finer));
        } else {
            self.samples.variant = Variant::NONE;
            let labels = &self.common;
            let is_joined = self.attributes.has_clash();
            let labelled = Labelled { point, labels, stream: self.stream, is_joined };
            self.samples.expand(labels.len())?;
            if let Some(id) = mark(self.context, &self.source, instrument, &labelled)? {
                set_label(labels, place_of(labels, STREAM_ID), STREAM_ID, &id, &mut self.named);
                std::mem::swap(&mut self.common, &mut self.named);
                self.common_count += 1;
            }
        }
        Ok(())
    }

    /// Refuses a point that cannot be told from another.
    fn admit(
        &mut self,
        instrument: &Instrument,
        rules: Rules,
        point: &Fields<'_>,
    ) -> Result<Result<(), Refused>> {
        let labels = &self.common;
        let stream = self.stream;
        let millis = self.millis;
        if self.collisions.refuses(stream) {
            let cause = format!(
                "two streams of one export become the same series, {}{}: rename one, or spell their \
                 names, units and attributes alike (a.b and a_b translate alike, and so do 1 and \
                 \"1\", {{call}} and {{calls}}, and an empty value and none)",
                excerpt(&instrument.name),
                describe(&LabelsRef::from_packed(labels)),
            );
            return Ok(Err((Reason::Conflict, cause)));
        }
        if !instrument.is_delta || millis == 0 {
            return Ok(Ok(()));
        }
        self.samples.expand(DELTA_BYTES)?;
        let delta = Delta { point, instrument, rules, labels, stream, millis };
        if self.stale {
            return Ok(self.deltas.admit_marker(self.context, &delta));
        }
        self.deltas.admit(self.context, &self.source, &delta)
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
        let counts = point.fixed64s(6)?;
        let bounds = point.fixed64s(7)?;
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
            let text = &text_of(number);
            let place = self.extra_place.get_or_insert_with(|| place_of(&self.named, label));
            set_label(&self.named, place.clone(), label, text, &mut self.series);
            series = LabelsRef::from_packed(&self.series);
        }
        let count = self.common_count + 1 + usize::from(extra.is_some());
        self.samples.series_of_lengths(&series, count, self.name_lengths)?;
        if let Some(hash) = self.samples.series_hash() {
            let relabelled = self.samples.relabelled.as_ref();
            if !self.stale {
                self.context.memory.keep(SERIES_BYTES)?;
                // Streams collide only by translation. The owners judge those that relabelling merges.
                let sent = relabelled.map_or(hash, |_| xxh3_64(series.packed().as_bytes()));
                self.collisions.note(sent, self.stream);
            }
            let claimed = self.deltas.claim(self.context.moves, self.shape, suffix, relabelled);
            self.millis = claimed.unwrap_or(self.millis);
        }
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
pub(super) fn place_of(packed: &str, name: &str) -> Range<usize> {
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
pub(super) fn number(
    message: Fields<'_>,
    as_double: u32,
    as_integer: u32,
) -> Result<Option<f64>, Malformed> {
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
