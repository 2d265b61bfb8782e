//! Which records a deletion or a tenant's retention has taken, whether or not they are still stored.
//!
//! Gateways refuse such records, readers hide them, and owners rewrite their files without them.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{KeySet, LabelsRef, Matcher, Tenant, TimeRange, Timestamp, matcher::Parts};

/// The name by which a [`Subject`] tests the text of a line.
pub const LINE: &str = "";

/// Some of one tenant's records of one signal. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredSubject")]
pub struct Subject {
    /// On the labels of a series or stream.
    pub matchers: Vec<Matcher>,
    /// The selectors of those that it leaves out.
    pub unless: Vec<Vec<Matcher>>,
    /// On a [`LINE`], or on its metadata.
    pub fields: Vec<Matcher>,
    /// If there are any, it is these traces, with their spans of any time.
    pub traces: KeySet,
}

/// Every node holds every tenant's subjects, and a regex takes hundreds of times its text. So
/// they are compiled only for the query, write or purge that needs them.
#[derive(Deserialize)]
struct StoredSubject {
    matchers: Vec<Parts>,
    unless: Vec<Vec<Parts>>,
    fields: Vec<Parts>,
    traces: KeySet,
}

impl From<StoredSubject> for Subject {
    fn from(StoredSubject { matchers, unless, fields, traces }: StoredSubject) -> Self {
        let each = |all: Vec<Parts>| all.into_iter().map(Matcher::stored).collect();
        let unless = unless.into_iter().map(each).collect();
        Self { matchers: each(matchers), unless, fields: each(fields), traces }
    }
}

impl Subject {
    pub fn all_matchers(&self) -> impl Iterator<Item = &Matcher> {
        self.unless.iter().chain([&self.matchers, &self.fields]).flatten()
    }

    pub fn is_all(&self) -> bool {
        *self == Self::default()
    }

    /// Whether any record of a series or stream may belong to it.
    pub fn has(&self, labels: &LabelsRef<'_>) -> bool {
        let passes =
            |matcher: &Matcher| matcher.matches(labels.get(matcher.name()).unwrap_or_default());
        self.traces.is_empty()
            && self.matchers.iter().all(passes)
            && !self.unless.iter().any(|other| other.iter().all(passes))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    pub subject: Arc<Subject>,
    pub time: TimeRange,
}

/// All that one tenant has lost of one signal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erased {
    /// Every record before this.
    pub floor: Timestamp,
    pub erasures: Vec<Erasure>,
}

impl Default for Erased {
    fn default() -> Self {
        Self { floor: Timestamp::MIN, erasures: Vec::new() }
    }
}

/// What a job leaves out of the files that it writes.
pub type ErasedByTenant = BTreeMap<Tenant, Erased>;

impl Erased {
    pub fn add(&mut self, subject: &Arc<Subject>, time: TimeRange) {
        if time.start == Timestamp::MIN && subject.is_all() {
            self.floor = self.floor.max(time.end);
        } else if !time.is_empty() {
            self.erasures.push(Erasure { subject: subject.clone(), time });
        }
    }

    /// Whether it may have a record of that time.
    pub fn reaches(&self, time: TimeRange) -> bool {
        !time.is_empty()
            && (time.start < self.floor
                || self.erasures.iter().any(|erasure| erasure.reaches(time)))
    }

    /// What a reader of `time` must hide, if it reads nothing below the floor.
    #[must_use]
    pub fn within(&self, time: TimeRange) -> Self {
        let erasures =
            self.erasures.iter().filter(|erasure| erasure.reaches(time)).cloned().collect();
        Self { erasures, ..Self::default() }.compiled()
    }

    /// Makes it ready to be tried on many records.
    #[must_use]
    pub fn compiled(mut self) -> Self {
        for Erasure { subject, .. } in &mut self.erasures {
            if subject.all_matchers().any(Matcher::is_deferred) {
                let Subject { matchers, unless, fields, .. } = Arc::make_mut(subject);
                let all = unless.iter_mut().chain([matchers, fields]).flatten();
                all.for_each(|matcher| *matcher = matcher.compiled());
            }
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        self.erasures.is_empty() && self.floor == Timestamp::MIN
    }

    pub fn traces(&self) -> KeySet {
        self.erasures.iter().flat_map(|erasure| erasure.subject.traces.ranges()).copied().collect()
    }

    /// What one series or stream has lost.
    pub fn holes(&self, labels: &LabelsRef<'_>) -> Holes {
        let mut holes = Holes::default();
        if self.floor > Timestamp::MIN {
            holes.whole.push(TimeRange::new(Timestamp::MIN, self.floor));
        }
        for erasure in self.erasures.iter().filter(|erasure| erasure.subject.has(labels)) {
            match erasure.subject.fields.is_empty() {
                true => holes.whole.push(erasure.time),
                false => holes.filtered.push(erasure.clone()),
            }
        }
        holes
    }
}

impl Erasure {
    pub fn reaches(&self, time: TimeRange) -> bool {
        self.time.overlaps(time) || !self.subject.traces.is_empty()
    }
}

/// What one series or stream has lost.
#[derive(Clone, Debug, Default)]
pub struct Holes {
    /// Every record of these times. They may overlap.
    pub whole: Vec<TimeRange>,
    filtered: Vec<Erasure>,
}

impl Holes {
    pub fn reach(&self, time: TimeRange) -> bool {
        self.whole.iter().any(|hole| hole.overlaps(time)) || self.need_text(time)
    }

    /// Whether every record of that time is sure to be lost.
    pub fn cover(&self, time: TimeRange) -> bool {
        self.whole.iter().any(|hole| hole.covers(time))
    }

    pub fn need_text(&self, time: TimeRange) -> bool {
        self.filtered.iter().any(|erasure| erasure.time.overlaps(time))
    }

    /// `field` gives a line's text, or one of its metadata or labels.
    pub fn have<'a>(&self, time: Timestamp, field: impl Fn(&str) -> Option<&'a str>) -> bool {
        let passes = |matcher: &Matcher| matcher.matches(field(matcher.name()).unwrap_or_default());
        self.whole.iter().any(|hole| hole.contains(time))
            || (self.filtered.iter()).any(|erasure| {
                erasure.time.contains(time) && erasure.subject.fields.iter().all(passes)
            })
    }
}
