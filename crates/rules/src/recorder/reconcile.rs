//! Finds the revisions that make some times of one rule what the rule now gives.
//!
//! The stored samples are read first, then the rule's input, and each revision takes the place after
//! the one that was read. So a revision that is stored has read all that the one before it read, and
//! an evaluator that was paused meanwhile is refused. `crates/model/src/revisions.rs` checks this.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use treering_core::{Error, Labels, METRIC_NAME, MatchOp, Matcher, Query, Result};
use treering_engine::Backend;
use treering_eval::{Grid, Pacer};
use treering_metrics::{
    ENDED_NAN, MAX_REVISIONS, RECORDED_BY, Recorder, SampleBatch, WITHDRAWN_NAN,
};
use treering_promql::{Data, Points, Timing, Value};

use super::{
    removals::{Removals, Source},
    succession::Predecessor,
    times::Times,
    versions::Version,
    watch::{Noting, Reach, Read},
};
use crate::{
    Config,
    rule::{Found, selector_text},
    settings::DatedTimes,
};

/// How long PromQL shows a series that has no end.
pub const LOOKBACK_MS: i64 = 300_000;
/// Every node knows of a change to the rules within this time.
pub const KNOWN_WITHIN_MS: i64 = 10_000;

pub fn last_of(times: Grid) -> i64 {
    times.start + (times.len as i64 - 1) * times.step
}

/// One revision.
#[derive(Clone)]
pub enum Sample {
    Value(Value),
    Ended,
    Withdrawn,
}

impl Sample {
    /// A NaN that a rule gives must not pass for one of the others.
    fn given(value: Value) -> Self {
        match value {
            Value::Float(float) if float.is_nan() => Self::Value(f64::NAN.into()),
            value => Self::Value(value),
        }
    }

    fn stored(value: Value) -> Self {
        match value {
            Value::Float(float) if float.to_bits() == ENDED_NAN.to_bits() => Self::Ended,
            Value::Float(float) if float.to_bits() == WITHDRAWN_NAN.to_bits() => Self::Withdrawn,
            value => Self::Value(value),
        }
    }

    /// Adds it to the series that a batch has last started.
    pub fn add_to(&self, batch: &mut SampleBatch, millis: i64) {
        match self {
            Self::Value(Value::Float(value)) => batch.float(millis, *value),
            Self::Value(Value::Histogram(value)) => batch.histogram(millis, &value.to_stored()),
            Self::Ended => batch.float(millis, ENDED_NAN),
            Self::Withdrawn => batch.float(millis, WITHDRAWN_NAN),
        }
    }

    fn is_value(&self) -> bool {
        matches!(self, Self::Value(_))
    }

    fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Value(Value::Float(a)), Self::Value(Value::Float(b))) => {
                a.to_bits() == b.to_bits()
            }
            (Self::Value(Value::Histogram(a)), Self::Value(Value::Histogram(b))) => {
                a.to_stored().is_repeat_of(&b.to_stored())
            }
            (Self::Ended, Self::Ended) | (Self::Withdrawn, Self::Withdrawn) => true,
            _ => false,
        }
    }
}

/// What is stored for one time.
#[derive(Default)]
struct Stored {
    /// Each series' newest revision, and the millisecond that it has.
    recorded: HashMap<Labels, (i64, Sample)>,
    /// The series to which an earlier release gave a value.
    inherited: HashSet<Labels>,
}

#[derive(Default)]
pub struct Revisions {
    /// Each series' revisions, at the milliseconds that they are to take, which rise.
    pub series: HashMap<Labels, Vec<(i64, Sample)>>,
    /// How many series the last time has.
    pub series_count: usize,
    /// Why the rule gives nothing at the last time, by its own fault.
    pub fault: Option<Error>,
    /// Why the stored samples could not be read. Only new times' first revisions are given then.
    pub unread: Option<Error>,
    /// What the rule has read.
    pub inputs: Vec<(Source, Reach)>,
    /// The times that had been recorded, and that these revisions change.
    pub changed_ms: Vec<i64>,
    /// The times that stay as they were recorded, although the rule now gives something else.
    pub kept: Times,
    /// Whether the `kept` times stay only until it is known what their input has lost.
    pub is_deferred: bool,
}

impl Revisions {
    /// What decides whether they may be stored.
    pub fn without_series(&self) -> Self {
        Self {
            unread: self.unread.clone(),
            inputs: self.inputs.clone(),
            changed_ms: self.changed_ms.clone(),
            kept: self.kept.clone(),
            ..Self::default()
        }
    }
}

/// What earlier evaluations tell of a rule.
#[derive(Clone, Copy)]
pub struct Known {
    /// Series end at its first success after their last sample, which is sought this far back.
    pub look_back_ms: i64,
    /// The times from this on are probably not recorded yet.
    pub next_ms: i64,
}

pub struct Reconciler<'a> {
    pub config: &'a Config,
    /// For recorded samples.
    pub backend: &'a dyn Backend,
    /// For the rule's input.
    pub input: &'a Noting,
    /// Without them, no recorded time is changed.
    pub removals: Option<&'a Removals>,
    /// Whether it gives all samples, each in its time's last place. They are then not for the store,
    /// and hide whatever that gets meanwhile.
    pub restates: bool,
    pub verified: &'a Times,
    pub query: &'a Query,
    pub version: &'a Version,
    /// Empty unless the times begin with the version's first.
    pub predecessors: &'a [Predecessor],
    /// A rule that has begun by this time may be the same rule, edited or moved.
    pub handed_over_ms: i64,
    /// The catalog has every rule that was lost after this time.
    pub remembered_ms: i64,
}

impl Reconciler<'_> {
    /// Several times fail as a whole if one of them does.
    pub async fn reconcile(&self, times: Grid, known: Known) -> Result<Revisions> {
        let version = self.version;
        let mut out = Revisions::default();
        let mut pacer = Pacer::default();
        let last_ms = last_of(times);
        let (mut stored, times) =
            match self.read_back(times.start - known.look_back_ms, last_ms).await {
                Ok(stored) => (stored, times),
                Err(error) if version.is_current() && known.next_ms <= last_ms => {
                    out.unread = Some(error);
                    let start = version.recorder.time_from(known.next_ms).max(times.start);
                    (
                        BTreeMap::new(),
                        Grid { start, len: ((last_ms - start) / times.step) as usize + 1, ..times },
                    )
                }
                Err(error) => return Err(error),
            };
        let taken_over = self.series_of_predecessors(times.start).await?;
        let evaluated = version.times_in_span(times);
        let mut results = self.evaluate(evaluated).await?.into_iter();
        out.inputs = self.inputs(evaluated);
        // Other nodes may have hidden records by a later time than this one's.
        let now_ms = self.config.host.time().millis() + KNOWN_WITHIN_MS;
        let eroded = (self.removals.zip(version.rule.as_ref()))
            .map(|(removals, rule)| removals.eroded(rule, &out.inputs, self.verified, now_ms));
        let has_restored_samples = self
            .removals
            .is_some_and(|removals| removals.has_restored_samples(self.query.tenant()));
        let mut living = stored
            .range(..times.start)
            .next_back()
            .map(|entry| entry.1.living())
            .unwrap_or(taken_over);
        for time_ms in (times.start..=last_ms).step_by(times.step as usize) {
            let stored = stored.remove(&time_ms).unwrap_or_default();
            let is_over = time_ms >= version.span.end;
            let is_final = version.is_recursive
                && !is_over
                && !stored.recorded.is_empty()
                && !self.is_hidden_from_itself(time_ms);
            // Its series have ended at its first time past the span, or else another rule has them.
            if time_ms - times.step >= version.span.end {
                living.clear();
            }
            // A series that stops with no end has lost samples of its own.
            let is_recorded =
                !stored.recorded.is_empty() || time_ms < known.next_ms && living.is_empty();
            let mut wanted = HashMap::default();
            match results.next().unwrap_or_else(|| Ok(Vec::new())) {
                _ if is_final => {
                    living = stored.living();
                    continue;
                }
                // As in Prometheus, a rule that fails ends no series.
                Err(fault) => out.fault = Some(fault),
                Ok(given) => {
                    wanted.extend(given.into_iter().map(|entry| (entry.0, Sample::given(entry.1))));
                    let given = wanted.keys().chain(&stored.inherited).cloned().collect();
                    let mut ended = std::mem::replace(&mut living, given);
                    ended.retain(|labels| !living.contains(labels));
                    if is_over && !ended.is_empty() {
                        self.keep_those_without_successor(&mut ended, time_ms).await?;
                    }
                    wanted.extend(ended.into_iter().map(|labels| (labels, Sample::Ended)));
                    out.fault = None;
                }
            }
            let is_first = time_ms == version.recorder.first_ms;
            for (labels, (_, sample)) in &stored.recorded {
                // An end may be that of a sample which lies further back than was read.
                if is_over || is_first && self.knows_predecessors() || sample.is_value() {
                    wanted.entry(labels.clone()).or_insert(Sample::Withdrawn);
                }
            }
            let mut changes = Vec::new();
            for (labels, sample) in wanted {
                pacer.series(labels.packed().len()).await;
                let place_ms = match stored.recorded.get(&labels) {
                    _ if self.restates => time_ms + MAX_REVISIONS - 1,
                    Some((_, old)) if old.is_same(&sample) => continue,
                    Some((old_ms, _)) => old_ms + 1,
                    None => time_ms,
                };
                if place_ms - time_ms < MAX_REVISIONS {
                    changes.push((labels, (place_ms, sample)));
                }
            }
            if is_recorded && !is_over && !changes.is_empty() {
                if eroded.as_ref().is_none_or(|eroded| eroded.contains(time_ms)) {
                    out.kept.add(time_ms..time_ms + times.step);
                    out.fault = None;
                    out.is_deferred = eroded.is_none();
                    let may_be_lost = has_restored_samples
                        && eroded
                            .as_ref()
                            .is_some_and(|eroded| !eroded.by_removal.contains(time_ms));
                    changes
                        .retain(|(labels, _)| may_be_lost && !stored.recorded.contains_key(labels));
                    living = stored.living();
                    let added = changes.iter().filter(|(_, (_, sample))| sample.is_value());
                    living.extend(added.map(|(labels, _)| labels.clone()));
                } else {
                    out.changed_ms.push(time_ms);
                }
            }
            changes
                .into_iter()
                .for_each(|change| out.series.entry(change.0).or_default().push(change.1));
        }
        out.series_count = if out.fault.is_some() { 0 } else { living.len() };
        Ok(out)
    }

    fn knows_predecessors(&self) -> bool {
        self.remembered_ms < self.version.span.start
    }

    /// Whether a recursive rule that is evaluated again is sure not to build on its last result.
    ///
    /// At its first time the rule may find the end of a predecessor that the catalog has forgotten.
    fn is_hidden_from_itself(&self, time_ms: i64) -> bool {
        let Version { recorder, is_ordered, .. } = self.version;
        *is_ordered && (time_ms != recorder.first_ms || self.knows_predecessors())
    }

    fn inputs(&self, times: Grid) -> Vec<(Source, Reach)> {
        // With `@`, any of the times may have read any of the records.
        let is_pinned = self.version.rule.as_ref().is_some_and(|rule| rule.expr.contains('@'));
        let pinned_ms = if is_pinned { last_of(times) - times.start } else { 0 };
        let steps_ms = self.version.rule.as_ref().map_or(0, |rule| rule.subquery_steps_ms());
        let more_ms = pinned_ms + steps_ms;
        let input = |Read { source, reach: Reach { before_ms, after_ms }, .. }| {
            (source, Reach { before_ms: before_ms + more_ms, after_ms: after_ms + more_ms })
        };
        let reads = self.input.reads(self.query, times).into_iter();
        reads.filter(|read| !read.is_only_watched).map(input).collect()
    }

    /// What the rule gives at some times of its span. The inner errors are its own.
    async fn evaluate(&self, times: Grid) -> Result<Vec<Result<Vec<(Labels, Value)>>>> {
        let Some(rule) = self.version.rule.as_ref().filter(|_| times.len > 0) else {
            return Ok(Vec::new());
        };
        // It is no fault of the rule at these times, so their samples stay.
        rule.check_right(self.config, self.version.author.as_deref(), self.query.tenant())?;
        let result = |found| match found {
            Found::All(all) => {
                Ok(Vec::from_iter(all.into_iter().map(|outcome| (outcome.labels, outcome.value))))
            }
            Found::TooMany(cause) => Err(Error::Execution(cause)),
        };
        let reader = (&**rule, self.query.tenant());
        let dated = DatedTimes::new(self.config, reader, times, self.version.offset_ms).await?;
        self.input.note_deriving(dated.deriving.clone());
        match dated.evaluate(rule, self.config, self.input, self.query).await {
            Ok(all) => Ok(all.into_iter().map(result).collect()),
            Err(fault @ (Error::Execution(_) | Error::Invalid(_))) if times.len == 1 => {
                Ok(vec![Err(fault)])
            }
            Err(error) => Err(error),
        }
    }

    /// What is stored for the times from `first_ms` to `last_ms`.
    async fn read_back(&self, first_ms: i64, last_ms: i64) -> Result<BTreeMap<i64, Stored>> {
        let recorder = self.version.recorder;
        let mut all = BTreeMap::<_, Stored>::new();
        let by_recorder = Matcher::equal(RECORDED_BY, recorder.to_string());
        for Points { labels, points } in self.read(by_recorder, first_ms, last_ms).await? {
            let labels = labels.with(RECORDED_BY, "");
            for (place_ms, value) in points {
                let stored = all.entry(recorder.time_at(place_ms)).or_default();
                stored.recorded.insert(labels.clone(), (place_ms, Sample::stored(value)));
            }
            treering_core::budget::give_way().await;
        }
        if self.version.rule.is_none() {
            let plain = Matcher::equal(RECORDED_BY, "");
            for Points { labels, points } in self.read(plain, first_ms, last_ms).await? {
                for (time_ms, _) in
                    points.into_iter().filter(|point| recorder.time_at(point.0) == point.0)
                {
                    all.entry(time_ms).or_default().inherited.insert(labels.clone());
                }
            }
        }
        Ok(all)
    }

    /// The series that a version ends at its first time, unless it gives them itself.
    async fn series_of_predecessors(&self, time_ms: i64) -> Result<HashSet<Labels>> {
        let mut all = HashSet::default();
        for predecessor in
            self.predecessors.iter().filter(|_| time_ms == self.version.recorder.first_ms)
        {
            let by_recorder = Matcher::equal(RECORDED_BY, predecessor.recorder.to_string());
            let last_ms = predecessor.last_ms;
            for Points { labels, mut points } in self.read(by_recorder, last_ms, last_ms).await? {
                let labels = labels.with(RECORDED_BY, "");
                let is_living =
                    points.pop().is_some_and(|point| Sample::stored(point.1).is_value());
                if is_living && !predecessor.may_pass_to_another(&labels) {
                    all.insert(labels);
                }
            }
        }
        Ok(all)
    }

    /// A version that is over leaves a series to a rule that gives it at that rule's next time, as
    /// when it has moved, or that ends it sooner or with its first samples. At the very same time, that
    /// rule's value wins anyway.
    async fn keep_those_without_successor(
        &self,
        ended: &mut HashSet<Labels>,
        end_ms: i64,
    ) -> Result<()> {
        let any = Matcher::new(RECORDED_BY, MatchOp::NotEqual, "")?;
        let after_ms = end_ms - self.version.recorder.interval_ms + 1;
        for Points { labels, points } in self.read(any, after_ms, end_ms + LOOKBACK_MS).await? {
            let other = labels.get(RECORDED_BY).and_then(|text| text.parse::<Recorder>().ok());
            let Some(other) = other else { continue };
            let next_ms = other.time_from(after_ms.max(other.first_ms));
            let is_in_time = next_ms - other.interval_ms < self.handed_over_ms;
            let newest = points.into_iter().rfind(|point| other.time_at(point.0) == next_ms);
            let is_taken = match newest.map(|point| Sample::stored(point.1)) {
                Some(Sample::Value(_)) => next_ms != end_ms,
                Some(Sample::Ended) => next_ms < end_ms || end_ms < other.first_ms,
                Some(Sample::Withdrawn) | None => false,
            };
            if is_in_time && is_taken {
                ended.remove(&labels.with(RECORDED_BY, ""));
            }
        }
        Ok(())
    }

    /// The series of the rule's metric as they are stored, with every revision of some times.
    async fn read(&self, recorder: Matcher, first_ms: i64, last_ms: i64) -> Result<Vec<Points>> {
        let selector =
            selector_text(&[Matcher::equal(METRIC_NAME, &self.version.metric), recorder]);
        let end_ms = last_ms + MAX_REVISIONS - 1;
        let text = format!("{selector}[{}ms]", end_ms - first_ms + 1);
        let timing = Timing::instant(end_ms);
        match treering_promql::evaluate(self.backend, self.query, &text, timing).await?.data {
            Data::Matrix(all) => Ok(all),
            _ => unreachable!("a range selector gives a matrix"),
        }
    }
}

impl Stored {
    fn living(&self) -> HashSet<Labels> {
        let recorded =
            self.recorded.iter().filter(|entry| entry.1.1.is_value()).map(|entry| entry.0);
        recorded.chain(&self.inherited).cloned().collect()
    }
}
