//! Learns which recorded times a write may have changed, and paces their revision.
//!
//! Rules are evaluated through a backend that notes the keys and times which they read, in either
//! language. The databases of those keys then tell at which times they have been written, as they do
//! for the result cache. That includes a rule's own series, so whatever another evaluator adds is checked.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use treering_core::{
    KeySet, Query, Result, Revision, Signal, Tenant, TimeRange, Timestamp, nanos,
    span_metrics::{CALL_SETTLED_AFTER, SERVICE_GRAPH, STALE_AFTER, are_named_in},
};
use treering_engine::{Backend, Scope};

use treering_eval::Grid;

use super::{
    WATCHED_FOR_MS,
    reconcile::last_of,
    removals::{Removals, Source, hash},
};
use crate::Ruler;

/// A level reaches back so many of its periods.
const DEPTH_IN_PERIODS: i64 = 4;
/// Every time may be revised this often.
pub const LONGEST_PERIOD_MS: i64 = 300_000;
/// Enough for the least interval to reach that.
const LEVELS: usize = 10;
/// A backlog comes in several requests, and a revision is a write that must be checked in its turn.
const SAVED_TURNS: i64 = 3;

/// A backend that notes what is read through it.
pub struct Noting {
    backend: Arc<dyn Backend>,
    /// Each with [`Read::is_only_watched`].
    scopes: Mutex<Vec<(Tenant, Scope, bool)>>,
    /// The tenants in which reading samples may read spans, since their span metrics are derived.
    deriving: OnceLock<Vec<Tenant>>,
}

impl Noting {
    pub fn new(backend: Arc<dyn Backend>) -> Self {
        Self { backend, scopes: Mutex::default(), deriving: OnceLock::new() }
    }

    pub fn note_deriving(&self, tenants: Vec<Tenant>) {
        self.deriving.set(tenants).expect("one backend serves one evaluation");
    }

    fn note(&self, tenants: impl Iterator<Item = Tenant>, scope: &Scope, is_only_watched: bool) {
        self.scopes.lock().extend(tenants.map(|tenant| (tenant, scope.clone(), is_only_watched)));
    }

    /// The first millisecond of any sample that a query has read so far.
    pub fn first_sample_ms(&self, query: &Query, times: Grid) -> Option<i64> {
        let reads = self.reads(query, times).into_iter();
        let of_samples = reads.filter(|read| read.source.1 == Signal::Metrics);
        of_samples.map(|read| times.start - read.reach.before_ms).min()
    }

    /// What a query of some times has read so far.
    pub fn reads(&self, query: &Query, times: Grid) -> Vec<Read> {
        let margin_nanos = query.stats().margin_nanos;
        let read = |(tenant, scope, is_only_watched): &(Tenant, Scope, bool)| Read {
            is_only_watched: *is_only_watched,
            source: (tenant.clone(), scope.signal),
            keys: scope.keys.clone(),
            reach: Reach::of(scope.time.widened(margin_nanos), times),
        };
        self.scopes.lock().iter().map(read).collect()
    }
}

#[async_trait]
impl Backend for Noting {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let keys = if query.tenant().is_federation() { KeySet::all() } else { scope.keys.clone() };
        let read = Scope { keys, ..scope };
        self.note(query.tenant().members(), &read, false);
        if let Some(deriving) = self.deriving.get().filter(|tenants| !tenants.is_empty()) {
            let (selectors, _) = treering_promql::asked_by(&task)?;
            let spans = |before, after| {
                let TimeRange { start, end } = scope.time;
                let time =
                    TimeRange::new(start.plus_nanos(-nanos(before)), end.plus_nanos(nanos(after)));
                Scope { signal: Signal::Traces, keys: KeySet::all(), time }
            };
            if selectors.iter().any(|selector| are_named_in(selector)) {
                self.note(deriving.iter().cloned(), &spans(STALE_AFTER, Duration::ZERO), false);
            }
            // A call is dated by one of its spans, and the other may be as old as any that is watched.
            if selectors.iter().flatten().any(|matcher| SERVICE_GRAPH.is_named_by(matcher)) {
                let watched = Duration::from_millis(WATCHED_FOR_MS as u64);
                self.note(deriving.iter().cloned(), &spans(watched, CALL_SETTLED_AFTER), true);
            }
        }
        self.backend.scatter(query, scope, task).await
    }
}

pub struct Read {
    pub source: Source,
    pub keys: KeySet,
    pub reach: Reach,
    /// A write there calls for a revision, but an expiry freezes nothing, or a short retention of
    /// spans would freeze every time.
    pub is_only_watched: bool,
}

/// How far before and after one of its times a rule reads records.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reach {
    pub before_ms: i64,
    pub after_ms: i64,
}

impl Reach {
    /// The reach of an evaluation of `times` that has read the range `read`.
    pub fn of(read: TimeRange, times: Grid) -> Self {
        let [start_ms, end_ms] = [read.start, read.end.plus_nanos(-1)].map(Timestamp::millis);
        Self { before_ms: times.start - start_ms, after_ms: end_ms - last_of(times) }
    }

    pub fn widen(&mut self, other: Self) {
        self.before_ms = self.before_ms.max(other.before_ms);
        self.after_ms = self.after_ms.max(other.after_ms);
    }

    /// The times of a rule that read a record in `written`.
    pub fn touched_by(self, written: TimeRange) -> Range<i64> {
        written.start.millis() - self.after_ms..written.end.millis() + self.before_ms + 1
    }
}

/// What one group reads of one tenant and signal.
#[derive(Default)]
struct Watched {
    keys: KeySet,
    reach: Reach,
}

/// The revisions at a look, by a hash of each source, and then by epoch and range. Checkpoints hold them.
pub type Seen = BTreeMap<u64, BTreeMap<u32, BTreeMap<u32, Revision>>>;

/// Which times a look is for. Distant ones need more databases, and are looked at less often.
#[derive(Clone, Copy)]
pub enum Depth {
    Recent,
    Distant,
}

#[derive(Default)]
pub struct Watch {
    signals: BTreeMap<Source, Watched>,
    /// A database that is not in these counts as changed wherever it has ever been written.
    pub seen_recent: Seen,
    pub seen_distant: Seen,
    /// Whether keys have been added since the last distant look. The next one then takes their
    /// databases as it finds them, or each new rule would have its group go through a whole day.
    has_new_keys: bool,
    pub removals: Arc<Removals>,
    /// The ids by which deletions name the group's rules.
    pub readers: BTreeSet<u32>,
    /// When the last look that succeeded began.
    pub looked_ms: Option<i64>,
    /// When to look next, unless a pass does so first.
    pub due_ms: i64,
    pub distant_due_ms: i64,
}

impl Watch {
    pub fn note(&mut self, Read { source, keys, reach, .. }: Read) {
        let watched = self.signals.entry(source).or_default();
        watched.reach.widen(reach);
        if watched.keys.intersect(&keys) != keys {
            watched.keys = watched.keys.union(&keys);
            self.has_new_keys = true;
            self.due_ms = 0;
            self.distant_due_ms = 0;
        }
    }

    /// The times of the records that were written since it last succeeded, as far as the group reads
    /// them at its `times`.
    pub async fn look(
        &mut self,
        ruler: &Arc<Ruler>,
        tenant: &Tenant,
        times: Range<i64>,
        depth: Depth,
    ) -> Result<Vec<(Signal, TimeRange)>> {
        let scopes = Vec::from_iter(self.signals.iter().map(
            |((tenant, signal), Watched { keys, reach, .. })| {
                let [start, end] = [times.start - reach.before_ms, times.end + reach.after_ms];
                let time =
                    TimeRange::new(Timestamp::from_millis(start), Timestamp::from_millis(end));
                (tenant.clone(), Scope { signal: *signal, keys: keys.clone(), time })
            },
        ));
        let surveys = ruler.query(tenant, async move |ruler, query| {
            let scopes = Vec::from_iter(
                scopes.into_iter().map(|entry| (query.reading(entry.0, false), entry.1)),
            );
            let surveys =
                scopes.iter().map(|(query, scope)| ruler.config.host.changes(query, scope));
            futures::future::try_join_all(Vec::from_iter(surveys)).await
        });
        let mut written = Vec::new();
        let surveys = surveys.await?;
        let policy = ruler.config.host.policy().await?;
        let surveyed = self.signals.keys().zip(&surveys);
        self.removals = Arc::new(self.removals.after(
            surveyed,
            policy,
            &self.readers,
            [times.start, ruler.now_millis()],
        ));
        let (seen, takes_new_as_found) = match depth {
            Depth::Recent => (&mut self.seen_recent, false),
            Depth::Distant => (&mut self.seen_distant, std::mem::take(&mut self.has_new_keys)),
        };
        let unknown = (!takes_new_as_found).then(Revision::default);
        for (source @ &(_, signal), survey) in self.signals.keys().zip(surveys) {
            let seen = seen.entry(hash(source)).or_default();
            for (id, changes) in &survey.databases {
                let last = seen.entry(id.epoch).or_default().insert(id.range, changes.revision());
                let last = last.or(unknown).into_iter();
                written.extend(
                    last.flat_map(|revision| changes.since(revision)).map(|time| (signal, time)),
                );
            }
            let first_epoch = survey.databases.iter().map(|database| database.0.epoch).min();
            seen.retain(|&epoch, _| Some(epoch) >= first_epoch);
        }
        Ok(written)
    }
}

/// Says which stretches of the past a group may revise now. Times that are twice as old are revised
/// half as often, so a sender that is always late costs little. One that seldom is waits for nothing.
pub struct Pace {
    period_ms: i64,
    started_ms: i64,
    /// The share of each level's wait that comes before its first turn, so that groups which start
    /// together look at the past at different times.
    first_wait: f64,
    /// When each level may next be revised. Level `n` is revised every `2^n` periods.
    due_ms: [i64; LEVELS],
}

impl Pace {
    pub fn new(period_ms: i64, started_ms: i64) -> Self {
        Self { period_ms, started_ms, first_wait: rand::random(), due_ms: [0; LEVELS] }
    }

    fn wait_ms(&self, level: usize) -> i64 {
        (self.period_ms << level).min(LONGEST_PERIOD_MS)
    }

    /// The age of a level's oldest times.
    pub fn depth_ms(&self, level: usize) -> i64 {
        DEPTH_IN_PERIODS * (self.period_ms << level)
    }

    /// Takes the turns that are due, of the levels that have stale times. Returns their stretches,
    /// which are counted back from `sample_ms`.
    pub fn take_turns(
        &mut self,
        now_ms: i64,
        sample_ms: i64,
        is_stale: impl Fn(&Range<i64>) -> bool,
    ) -> Vec<Range<i64>> {
        let mut stretches = Vec::new();
        let mut end_ms = i64::MAX;
        for level in 0..LEVELS {
            let wait_ms = self.wait_ms(level);
            // All times that are revised as seldom as any make one level.
            let is_last = wait_ms == LONGEST_PERIOD_MS;
            let start_ms = sample_ms - self.depth_ms(level);
            // It takes in the times that have grown too old for it while they waited.
            let stretch = if is_last { 0 } else { start_ms - wait_ms }..end_ms;
            end_ms = start_ms;
            let first_ms = self.started_ms + (self.first_wait * wait_ms as f64) as i64;
            if self.due_ms[level].max(first_ms) <= now_ms && is_stale(&stretch) {
                self.due_ms[level] =
                    self.due_ms[level].max(now_ms - SAVED_TURNS * wait_ms) + wait_ms;
                stretches.push(stretch);
            }
            if is_last {
                break;
            }
        }
        stretches
    }
}
