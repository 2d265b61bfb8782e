//! Checks series and samples from any protocol, and batches them with their exemplars and
//! metadata.

use std::{hash::BuildHasher, sync::Arc};

use foldhash::HashSet;
use treering_core::{
    Batch, JOB_LABEL, KeyScheme, Labels, LabelsRef, METRIC_NAME, Reason, Refusals, Result,
    TimeRange, Timestamp,
    internal::{self, Exemplar, Metadata},
};
use treering_logs::LogBatchBuilder;
use treering_metrics::{
    Histogram, RECORDED_BY, REPLICA_LIST_LABEL, Recorder, ReplicaLabels, SampleBatch, Source,
    Variant, list_replica_labels,
};

use crate::{
    counts::Origins,
    decoded::{Context, Decoded, excerpt},
    lines::LINE_ROW_BYTES,
    native,
};

const MAX_LABELS: usize = Labels::MAX_COUNT;
const MAX_LABELS_BYTES: usize = Labels::MAX_BYTES;

/// What a description takes beside its text: its row, and its hash in two places.
const METADATA_ENTRY_BYTES: usize = 100;

/// A sample's row and place, or a series' entry, in vectors that double.
const ROW_BYTES: usize = 64;
/// A byte of a histogram can be a bucket, which is read as a number, then as a count, and may get a span.
const HISTOGRAM_READING_FACTOR: usize = 32;

pub(crate) type Refused = (Reason, String);

#[inline]
pub(crate) fn length_bit(length: usize) -> u64 {
    1 << (length % 64)
}

/// The times whose samples of one series get the same labels and source as this time's.
fn period_of(context: &Context<'_>, time: Timestamp) -> TimeRange {
    let side = match time < context.version_5_from {
        true => TimeRange::new(Timestamp::MIN, context.version_5_from),
        false => TimeRange::new(context.version_5_from, Timestamp::MAX),
    };
    context.relabel.period_of(time).intersect(side)
}

/// Whether two lists of replica labels name the same ones of a series.
fn lists_alike(labels: &LabelsRef<'_>, first: &[String], second: &[String]) -> bool {
    let mut differing =
        first.iter().chain(second).filter(|it| first.contains(it) != second.contains(it));
    differing.all(|name| labels.get(name).is_none())
}

pub(crate) struct Samples<'a> {
    context: &'a Context<'a>,
    batch: SampleBatch,
    /// Both are made at first use, which few requests come to.
    exemplars: Option<LogBatchBuilder>,
    metadata: Option<LogBatchBuilder>,
    described: HashSet<u64>,
    /// A hash of the tenant, and of the period in which metadata is stored once.
    pub metadata_seed: u64,
    new_metadata: Vec<u64>,
    refusals: Refusals,
    origins: Origins,
    /// Whether a sample has been refused since the last point started.
    has_refused_sample: bool,
    expanded_bytes: usize,
    /// Why the current series' samples are refused.
    refused: Option<Refused>,
    /// The current series' labels as they are stored, if its tenant has rules for relabelling.
    pub relabelled: Option<Labels>,
    /// The series' labels as they were sent, if a sample of another `period` is to get other ones.
    sent: Option<Labels>,
    /// The times that are relabelled as the current series is.
    period: TimeRange,
    /// Whether the caller has chosen that period.
    is_period_chosen: bool,
    /// Whether the next series is of a kind whose samples stay right if relabelling merges it with
    /// others, and so is never refused as a collision.
    pub may_merge: bool,
    /// The current series' labels with the list of its replica labels, if it has any.
    listed: String,
    /// The names that it must list.
    replica_labels: &'a [String],
    /// Those of any time.
    all_replica_labels: Vec<&'a str>,
    /// The [`length_bit`] of each of those.
    replica_lengths: u64,
    /// The same of those that are replica labels only at some times.
    dated_lengths: u64,
    /// The variant of the next series.
    pub variant: Variant,
}

impl<'a> Samples<'a> {
    pub fn new(context: &'a Context<'a>) -> Self {
        let period = context.now.millis() / internal::METADATA_PERIOD.as_millis() as i64;
        let lists = context.relabel.translations().map(|it| &it.replica_labels);
        let mut replica_lengths = 0;
        let mut dated_lengths = 0;
        let mut all_replica_labels = Vec::new();
        for name in lists.clone().flatten() {
            if all_replica_labels.contains(&name.as_str()) {
                continue;
            }
            all_replica_labels.push(name.as_str());
            replica_lengths |= length_bit(name.len());
            if !lists.clone().all(|list| list.contains(name)) {
                dated_lengths |= length_bit(name.len());
            }
        }
        Self {
            context,
            metadata_seed: context.seen_metadata.hasher.hash_one((
                context.tenant,
                period,
                context.last_removal,
            )),
            batch: SampleBatch::keyed(context.tenant, context.key_scheme),
            exemplars: None,
            metadata: None,
            described: HashSet::default(),
            new_metadata: Vec::new(),
            refusals: Refusals::default(),
            origins: Origins::default(),
            has_refused_sample: false,
            expanded_bytes: 0,
            refused: None,
            relabelled: None,
            sent: None,
            period: period_of(context, context.now),
            is_period_chosen: false,
            may_merge: false,
            listed: String::new(),
            variant: Variant::NONE,
            replica_labels: &context.relabel.translation().replica_labels,
            all_replica_labels,
            replica_lengths,
            dated_lengths,
        }
    }

    /// Makes room at once, since growing would copy a batch several times over.
    pub fn reserve(&mut self, series: usize, label_bytes: usize) {
        self.batch.reserve(series, label_bytes);
    }

    /// The [`length_bit`] of each label that needs a closer look.
    #[inline]
    fn unusual_lengths(&self) -> u64 {
        self.replica_lengths | length_bit(RECORDED_BY.len()) | length_bit(REPLICA_LIST_LABEL.len())
    }

    /// Zero in place of some labels' `lengths`, if no search would find anything. Many series may share them.
    pub fn lengths_that_matter(&self, labels: &LabelsRef<'_>, lengths: u64) -> u64 {
        let is_sought = |name| {
            matches!(name, RECORDED_BY | REPLICA_LIST_LABEL)
                || self.all_replica_labels.contains(&name)
        };
        let may_be_sought = lengths & self.unusual_lengths() != 0;
        if may_be_sought && labels.clone().any(|(name, _)| is_sought(name)) { lengths } else { 0 }
    }

    /// Starts the series that the next samples belong to. It has at most `count` labels.
    #[inline]
    pub fn series(&mut self, labels: &LabelsRef<'_>, count: usize) -> Result<()> {
        self.series_of_lengths(labels, count, u64::MAX)
    }

    /// Begins a series, given the [`length_bit`] of each name, which rules out most searches.
    #[inline]
    pub fn series_of_lengths(
        &mut self,
        labels: &LabelsRef<'_>,
        count: usize,
        lengths: u64,
    ) -> Result<()> {
        if self.context.has_rules || lengths & self.dated_lengths != 0 && self.is_dated(labels) {
            return self.start_dated(Labels::from_packed(labels.packed()));
        }
        self.sent = None;
        self.start(labels, count, lengths)
    }

    /// Whether a series has a label that is a replica's only at some times.
    fn is_dated(&self, labels: &LabelsRef<'_>) -> bool {
        let mut all = self.context.relabel.translations();
        all.any(|other| !lists_alike(labels, self.replica_labels, &other.replica_labels))
    }

    /// Has the next series relabelled by the rules of this time, whatever their samples' times are.
    /// With none, each sample goes by its own.
    #[inline]
    pub fn date_series(&mut self, millis: Option<i64>) {
        self.is_period_chosen = millis.is_some();
        if let Some(time) =
            millis.map(Timestamp::from_millis).filter(|&it| !self.period.contains(it))
        {
            self.period = period_of(self.context, time);
        }
    }

    #[cold]
    fn start_dated(&mut self, sent: Labels) -> Result<()> {
        if let Some(stored) = self.context.relabelled(sent.clone(), self.period.start)? {
            let translation = self.context.translation_at(self.period.start, |then, now| {
                lists_alike(&stored.iter(), &then.replica_labels, &now.replica_labels)
            });
            self.replica_labels = &translation?.replica_labels;
            self.variant.source = self.source_of(&sent, &stored);
            self.start(&stored.iter(), stored.iter().count(), u64::MAX)?;
            self.relabelled = self.context.has_rules.then_some(stored);
        } else {
            self.refused = Some((Reason::Dropped, "it matches metric_relabel_configs".into()));
            self.expand(sent.packed().len())?;
        }
        self.sent = (!self.is_period_chosen).then_some(sent);
        Ok(())
    }

    fn source_of(&self, sent: &Labels, stored: &Labels) -> Source {
        let Context { relabel, has_rules, version_5_from, is_import, .. } = self.context;
        let may_differ = *has_rules && relabel.changes_labels();
        // Earlier versions stored no source, so one would turn their resends into collisions.
        if self.may_merge || self.period.start < *version_5_from || !may_differ {
            return Source::AS_SENT;
        }
        let source = Source::of(sent, stored);
        if *is_import { source.imported() } else { source }
    }

    /// Starts the current series again if other rules hold at a sample's time.
    #[inline]
    fn follow_rules_of(&mut self, millis: i64) -> Result<()> {
        match self.sent.take_if(|_| !self.period.contains(Timestamp::from_millis(millis))) {
            None => Ok(()),
            Some(sent) => {
                self.period = period_of(self.context, Timestamp::from_millis(millis));
                self.start_dated(sent)
            }
        }
    }

    /// Tells whether a rule drops the current series. Replies count its records as written.
    fn is_dropped(&self) -> bool {
        matches!(self.refused, Some((Reason::Dropped, _)))
    }

    #[inline]
    fn start(&mut self, labels: &LabelsRef<'_>, count: usize, lengths: u64) -> Result<()> {
        let packed = labels.packed();
        let leads = packed.starts_with("\x08__name__");
        if leads
            && self.context.allowed.is_none()
            && lengths & self.unusual_lengths() == 0
            && count <= MAX_LABELS
            && packed.len() <= MAX_LABELS_BYTES
        {
            self.refused = None;
            self.batch.variant(labels.clone(), self.variant);
        } else {
            self.unusual_series(labels, count, lengths, leads);
        }
        self.context.memory.keep(ROW_BYTES)?;
        self.expand(packed.len())
    }

    fn unusual_series(&mut self, labels: &LabelsRef<'_>, count: usize, lengths: u64, leads: bool) {
        let name = (leads || labels.get(METRIC_NAME).is_some()).then_some(()).ok_or_else(|| {
            (Reason::Malformed, format!("the series {} has no {METRIC_NAME}", describe(labels)))
        });
        match check_label_limits(labels, count)
            .and(name)
            .and_then(|()| self.context.check_allowed(labels))
        {
            Ok(())
                if lengths & length_bit(RECORDED_BY.len()) != 0
                    && Recorder::label_of(labels).is_some() =>
            {
                let cause = format!(
                    "only recording rules may set {RECORDED_BY}: drop or rename it in {}",
                    describe(labels)
                );
                self.refused = Some((Reason::Malformed, cause));
            }
            Ok(()) if self.is_replica_by_job(labels) => {
                let cause = format!(
                    "{JOB_LABEL} cannot be a replica label under --keys {}, as it is in {}",
                    self.context.key_scheme,
                    describe(labels)
                );
                self.refused = Some((Reason::Malformed, cause));
            }
            Ok(()) => {
                self.refused = None;
                let names = self.replica_labels;
                if lengths & self.replica_lengths != 0
                    && list_replica_labels(labels, names, &mut self.listed)
                {
                    self.batch.variant(LabelsRef::from_packed(&self.listed), self.variant);
                } else {
                    self.batch.variant(labels.clone(), self.variant);
                }
            }
            Err(refused) => self.refused = Some(refused),
        }
    }

    /// Replicas that differ in their job would lie in two shards, and so be counted twice.
    fn is_replica_by_job(&self, labels: &LabelsRef<'_>) -> bool {
        let lists_job = |list| ReplicaLabels::of(list).contains(JOB_LABEL);
        self.context.key_scheme != KeyScheme::ByName
            && labels.get(REPLICA_LIST_LABEL).is_some_and(lists_job)
    }

    /// Returns 64 bits of the current series' hash, unless it is refused.
    #[inline]
    pub fn series_hash(&self) -> Option<u64> {
        self.batch.last_series_hash().filter(|_| self.refused.is_none())
    }

    /// Takes the memory for reading a histogram, or any OTLP point, of so many bytes.
    #[inline]
    pub fn make_room_to_read(&self, bytes: usize) -> Result<()> {
        self.context.memory.scratch(bytes * HISTOGRAM_READING_FACTOR)
    }

    /// Counts bytes that were copied, kept or not. A few bytes of a request can name a long text
    /// again and again, so this bounds its time as well as its memory.
    #[inline]
    pub fn expand(&mut self, bytes: usize) -> Result<()> {
        self.expanded_bytes += bytes;
        self.context.check_expansion(self.expanded_bytes)
    }

    /// Refuses the next samples, up to the next series.
    pub fn refuse_series(&mut self, refused: Refused) {
        self.sent = None;
        self.refused = Some(refused);
    }

    pub fn refuse_sample(&mut self, (reason, example): Refused) {
        self.has_refused_sample = true;
        self.refusals.add(reason, 1, || example);
    }

    pub fn refuse_exemplar(&mut self, (reason, example): Refused) {
        self.refusals.add(reason, 1, || example);
    }

    /// Returns the first row of an OTLP point, for `end_point`.
    #[inline]
    pub fn start_point(&mut self) -> u32 {
        self.has_refused_sample = false;
        self.next_row()
    }

    #[inline]
    pub fn next_row(&self) -> u32 {
        self.batch.len() as u32
    }

    #[inline]
    pub fn end_point(&mut self, first_row: u32) {
        if self.has_refused_sample {
            self.origins.refused_points += 1;
        } else {
            self.origins.points.push(first_row..self.batch.len() as u32);
        }
    }

    #[inline]
    pub fn float(&mut self, millis: i64, value: f64) -> Result<()> {
        self.follow_rules_of(millis)?;
        if self.accepts(millis) {
            self.batch.float(millis, value);
            return self.context.memory.keep(ROW_BYTES);
        }
        self.origins.dropped.samples_written += u64::from(self.is_dropped());
        self.has_refused_sample |= !self.is_dropped();
        Ok(())
    }

    pub fn histogram(&mut self, millis: i64, histogram: &Histogram) -> Result<()> {
        self.follow_rules_of(millis)?;
        if !self.accepts(millis) {
            self.origins.dropped.histograms_written += u64::from(self.is_dropped());
            self.has_refused_sample |= !self.is_dropped();
            return Ok(());
        }
        self.expand(native::stored_bytes(histogram))?;
        match native::validate(histogram) {
            Ok(()) => {
                self.origins.histograms.push(self.batch.len() as u32);
                self.batch.histogram(millis, histogram);
            }
            Err(cause) => {
                self.refuse_sample((Reason::Malformed, format!("a native histogram {cause}")))
            }
        }
        Ok(())
    }

    pub fn exemplar(
        &mut self,
        series: &LabelsRef<'_>,
        millis: i64,
        value: f64,
        labels: &LabelsRef<'_>,
    ) -> Result<()> {
        if let Err(refused) = check_label_limits(labels, labels.clone().count()) {
            self.refuse_exemplar(refused);
        } else if let Some(name) = Exemplar::reserved_label(series, labels) {
            let cause = format!("an exemplar cannot be stored with the label {name}");
            self.refuse_exemplar((Reason::Unsupported, cause));
        } else if self.accepts(millis) {
            let owned = |labels: &LabelsRef<'_>| Labels::from_packed(labels.packed());
            let time = Timestamp::from_millis(millis);
            let sent = series.packed();
            let series = self.context.relabelled(owned(series), time)?.unwrap_or_default();
            if self.context.relabel.may_double_exemplar(sent, &series, time) {
                let cause = "an exemplar from before the tenant's relabelling was loaded may be \
                             stored under its former labels. Later ones are accepted";
                self.refuse_exemplar((Reason::TooOld, cause.into()));
                return Ok(());
            }
            let exemplar = Exemplar { series, labels: owned(labels), value };
            let stream = exemplar.stream();
            let line = exemplar.line();
            let Context { tenant, key_scheme, .. } = self.context;
            let new = || LogBatchBuilder::keyed(&tenant.internal(internal::EXEMPLARS), *key_scheme);
            let lines = self.exemplars.get_or_insert_with(new);
            lines.stream(stream.iter());
            lines.push(Timestamp::from_millis(millis), line.packed(), LabelsRef::default());
            self.origins.exemplars += 1;
            self.context.memory.keep(LINE_ROW_BYTES)?;
            self.expanded_bytes += stream.packed().len() + line.packed().len();
        } else {
            self.origins.dropped.exemplars_written += u64::from(self.is_dropped());
        }
        self.context.check_expansion(self.expanded_bytes)
    }

    /// Stores a metric's metadata, unless this gateway did so lately. Returns whether it did.
    pub fn describe(&mut self, metadata: Metadata<'_>) -> Result<bool> {
        let Context { tenant, key_scheme, now, seen_metadata, .. } = self.context;
        if metadata.help.len().max(metadata.metric.len() + metadata.unit.len()) > MAX_LABELS_BYTES {
            let metric = excerpt(metadata.metric);
            self.refusals.add(Reason::TooLarge, 1, || {
                format!("the metadata of {metric:?} is over {MAX_LABELS_BYTES} bytes")
            });
            return Ok(false);
        }
        let hash = seen_metadata.hasher.hash_one((self.metadata_seed, metadata));
        let is_stored = seen_metadata.hashes.get(&hash).is_some();
        if !is_stored && self.described.insert(hash) {
            let line = metadata.line();
            let lines = self.metadata.get_or_insert_with(|| {
                let mut lines =
                    LogBatchBuilder::keyed(&tenant.internal(internal::METADATA), *key_scheme);
                lines.stream(Metadata::stream().iter());
                lines
            });
            lines.push(*now, line.packed(), LabelsRef::default());
            self.new_metadata.push(hash);
            self.expand(line.packed().len() + METADATA_ENTRY_BYTES)?;
        }
        Ok(is_stored)
    }

    #[inline]
    fn accepts(&mut self, millis: i64) -> bool {
        if let Some((reason, example)) = &self.refused {
            self.refusals.add(*reason, 1, || example.clone());
        } else if millis == 0 {
            self.refusals.add(Reason::NoTimestamp, 1, || "a sample has no timestamp".into());
        }
        self.refused.is_none() && millis != 0
    }

    pub fn mark_deltas(&mut self, rows: impl Iterator<Item = std::ops::Range<u32>>) {
        self.batch.deltas.extend(rows);
    }

    pub fn finish(self) -> Decoded {
        let shared = |lines: LogBatchBuilder| Arc::new(lines.finish()) as Arc<dyn Batch>;
        Decoded {
            exemplars: self.exemplars.map(shared),
            metadata: self.metadata.map(|lines| (shared(lines), self.new_metadata)),
            origins: self.origins,
            ..Decoded::of_samples(self.batch, self.refusals, self.expanded_bytes)
        }
    }
}

#[inline]
pub(crate) fn check_label_limits(labels: &LabelsRef<'_>, count: usize) -> Result<(), Refused> {
    check_sent_labels(labels, count, labels.packed().len())
}

/// Checks a series' labels against the limits, given that `count` were sent, of so many `bytes`.
pub(crate) fn check_sent_labels(
    labels: &LabelsRef<'_>,
    count: usize,
    bytes: usize,
) -> Result<(), Refused> {
    if count <= MAX_LABELS && bytes <= MAX_LABELS_BYTES {
        return Ok(());
    }
    let limit = format!("the limit is {MAX_LABELS} labels of {MAX_LABELS_BYTES} bytes in all");
    Err((
        Reason::TooLarge,
        format!("{limit}, and there are {count} of {bytes} in {}", describe(labels)),
    ))
}

pub(crate) fn describe(labels: &LabelsRef<'_>) -> String {
    excerpt(&Labels::from_packed(labels.packed()).to_string()).to_owned()
}
