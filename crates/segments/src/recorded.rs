//! How the samples of recording rules are stored, so that they can be revised.
//!
//! A rule writes series of its own, which have the label [`RECORDED_BY`]. Revision `n` of its sample
//! at time `t` is an ordinary, final sample at `t + n` milliseconds. A database takes one value for
//! each series and millisecond, so writing a revision is a compare-and-swap on the one before it.
//! Tables, logs and files know nothing of this. Readers hide the label, and show the newest revision.

use std::{fmt, str::FromStr};

use treering_core::{Erased, Erasure, LabelsRef, MatchOp, Matcher, Subject, TimeRange, Timestamp};

/// The label whose value is a [`Recorder`]. Senders may not use it.
pub const RECORDED_BY: &str = "__recorded_by__";
/// A rule's times are at least a second apart, which leaves room for this many revisions of each.
pub const MAX_REVISIONS: i64 = 1000;

/// Readers show this revision as a stale marker. PromQL would not give a real one back to the rule.
pub const ENDED_NAN: f64 = f64::from_bits(0x7ff8_0000_7265_0001);
/// Readers show no sample for this revision.
pub const WITHDRAWN_NAN: f64 = f64::from_bits(0x7ff8_0000_7265_0002);

/// One version of one recording rule, and the times at which it records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Recorder {
    pub id: u64,
    pub interval_ms: i64,
    /// The rule's first time, or an earlier one that is whole intervals away.
    pub first_ms: i64,
}

impl Recorder {
    /// The rule's last time that is not after `millis`. A sample at `millis` is a revision of that time.
    #[inline]
    pub fn time_at(self, millis: i64) -> i64 {
        millis - (millis - self.first_ms).rem_euclid(self.interval_ms)
    }

    /// The rule's first time that is not before `millis`.
    pub fn time_from(self, millis: i64) -> i64 {
        self.time_at(millis + self.interval_ms - 1)
    }

    /// The rule's first time, unless a release that kept none stored the rule.
    pub fn known_first_ms(self) -> Option<i64> {
        (self.first_ms >= self.interval_ms).then_some(self.first_ms)
    }

    /// The value of a series' [`RECORDED_BY`], which sorts before nearly all other labels.
    #[inline]
    pub fn label_of<'a>(labels: &LabelsRef<'a>) -> Option<&'a str> {
        let label = labels.clone().find(|(name, _)| *name >= RECORDED_BY)?;
        (label.0 == RECORDED_BY).then_some(label.1)
    }

    /// A selector that names the label sees series as they are stored.
    pub fn is_named_in(matchers: &[Matcher]) -> bool {
        matchers.iter().any(|matcher| matcher.name() == RECORDED_BY)
    }
}

/// No series has this label, so a node that does not know of it lets all pass.
const UNSEEN: &str = "__unseen__";

/// Has a selector see no sample from `millis` on, of the series that have a label. A rule that is
/// evaluated late so reads what it would have read in its turn.
pub fn unseen_from(millis: i64, name: &str, value: &str) -> Matcher {
    Matcher::new(UNSEEN, MatchOp::NotEqual, format!("{millis} {name} {value}"))
        .expect("it is no pattern")
}

/// The samples that a selector is not to see: see [`unseen_from`].
pub fn unseen_by(matchers: &[Matcher]) -> impl Iterator<Item = Erasure> {
    matchers.iter().filter(|matcher| matcher.name() == UNSEEN).filter_map(|matcher| {
        let (millis, label) = matcher.value().split_once(' ')?;
        let (name, value) = label.split_once(' ')?;
        let subject = Subject { matchers: vec![Matcher::equal(name, value)], ..Subject::default() };
        let time = TimeRange::new(Timestamp::from_millis(millis.parse().ok()?), Timestamp::MAX);
        Some(Erasure { subject: subject.into(), time })
    })
}

/// The stored times that a series has lost. A recorded sample goes or stays with all its revisions.
pub fn holes(erased: &Erased, labels: &LabelsRef<'_>) -> Vec<TimeRange> {
    let mut holes = erased.holes(labels).whole;
    if let Some(Ok(recorder)) = Recorder::label_of(labels).map(str::parse::<Recorder>) {
        let edges = holes.iter_mut().flat_map(|hole| [&mut hole.start, &mut hole.end]);
        for edge in edges.filter(|edge| **edge > Timestamp::MIN) {
            let revised_ms = recorder.time_at(edge.plus_nanos(-1).millis());
            *edge = Timestamp::from_millis(revised_ms + MAX_REVISIONS).max(*edge);
        }
    }
    holes.retain(|hole| !hole.is_empty());
    holes
}

impl fmt::Display for Recorder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}/{}/{}", self.id, self.interval_ms, self.first_ms)
    }
}

impl FromStr for Recorder {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let parse = || {
            let (id, times) = text.split_once('/')?;
            let (interval, first) = times.split_once('/')?;
            let interval_ms = interval.parse().ok()?;
            let first_ms = first.parse().ok()?;
            let recorder = Self { id: u64::from_str_radix(id, 16).ok()?, interval_ms, first_ms };
            (interval_ms >= MAX_REVISIONS && first_ms >= 0).then_some(recorder)
        };
        parse().ok_or(())
    }
}
