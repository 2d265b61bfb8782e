//! Hot selectors: one that is asked for every few seconds keeps its series decoded in the node's cache.
//!
//! In an incident, rules and people ask about the same few large services, each at a millisecond of
//! their own, so no result serves twice. But nearly all of the work is finding and decoding the series.
//! Files never change and chains only grow, so a
//! query need only decode what the chains have gained. `journal/hot-selectors.md` has the figures.

mod decoded;
mod page;
mod past;
mod reader;
mod view;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedMutexGuard, oneshot},
    time::timeout,
};
use treering_core::{Extent, Result, TimeRange, Timestamp, wire};
use treering_engine::{Snapshot, results::count_build};
use treering_files::{Asks, Cache, Weigh};
use xxhash_rust::xxh3::xxh3_128;

use super::{Needs, plan::Selector};
use crate::{
    samples::Millis,
    table::{Detail, generations_of, has_copy},
};
use past::Past;
pub use reader::{Ends, HotPart, HotReader, Rising, TakeRising};
use view::View;

/// A view that proved unfit was work lost, which so many plain reads then share.
const ASKS_AFTER_FAILURE: i32 = 64;
/// A view that has served so many queries is built again at once when it has missed a flush.
const UPDATES_THAT_PAY: usize = 3;
/// How far apart the steps that a view serves may lie: those of senders that are minutes behind. The
/// rest of a graph is read once and then cached, so keeping its samples would gain nothing.
const MAX_EDGE_MS: i64 = 3 * 60_000;
/// The longest time that a view serves, with the first step's window.
pub const MAX_HOT_SPAN_MS: i64 = 10 * 60_000;
/// Another query's update may be held up for far longer, as a heavy query. But on busy cores, plain
/// reads that came sooner would take them from that update, and each would cost as much.
const MAX_WAIT: Duration = Duration::from_secs(3);

pub enum Found {
    Hot(HotPart),
    /// The caller must read these.
    Cold(Vec<Snapshot>),
}

struct Entry {
    asks: Asks,
    /// The end of the last epoch of which other nodes sent samples.
    copied_until: Mutex<Timestamp>,
    held: Arc<tokio::sync::Mutex<Held>>,
    bytes: AtomicUsize,
}

/// A view, with the past that it has read from other nodes.
type Held = Option<(View, Option<Past>)>;

impl Weigh for Entry {
    const MAY_BE_LARGE: bool = true;

    fn weight_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.load(Relaxed)
    }
}

impl Entry {
    fn new() -> Self {
        Self {
            asks: Default::default(),
            copied_until: Timestamp::MIN.into(),
            held: Default::default(),
            bytes: Default::default(),
        }
    }

    async fn hold(&self) -> Option<OwnedMutexGuard<Held>> {
        timeout(MAX_WAIT, self.held.clone().lock_owned()).await.ok()
    }

    /// Follows a change of the view, which is dropped unless it `fits`.
    fn weigh(self: &Arc<Self>, held: &mut Held, fits: bool, (cache, key): (&Cache, u128)) {
        if !fits {
            *held = None;
            self.asks.hold_off(ASKS_AFTER_FAILURE);
        }
        let bytes = held.as_ref().map_or(0, |pair| pair.0.memory_bytes());
        if bytes.abs_diff(self.bytes.load(Relaxed)) > bytes / 16 {
            self.bytes.store(bytes, Relaxed);
            cache.insert(key, Extent::default(), self.clone());
        }
    }
}

/// One query's read of a selector.
struct Ask<'a> {
    selector: &'a Selector,
    labels: Option<&'a [String]>,
    cache: Cache,
    key: u128,
}

/// The series that a plain read would give, with only the labels that it `needs`.
pub async fn select(selector: &Selector, needs: &Needs) -> Result<Found> {
    let Selector { shard, matchers, .. } = selector;
    let labels = needs.labels.as_deref();
    let window = Millis::within(selector.time);
    let span_ms = window.last.saturating_sub(window.first);
    // A query that takes no cached result wants to be timed alone.
    let may_be_hot = shard.databases.results().is_some()
        && span_ms <= MAX_HOT_SPAN_MS
        && needs.windows.is_none_or(|windows| span_ms - windows.width_ms <= MAX_EDGE_MS);
    let Some(cache) = shard.databases.cache().filter(|_| may_be_hot) else {
        return selector.snapshots(Detail::All).await.map(Found::Cold);
    };
    let name = (shard.query.view(), &shard.keys, matchers, labels);
    Ask { selector, labels, cache, key: xxh3_128(&wire::encode(&name)) }.answer().await
}

impl Ask<'_> {
    async fn answer(&self) -> Result<Found> {
        let Self { selector, cache, key, .. } = self;
        if let Some(entry) = cache.get(*key, Extent::default())
            && let Some(part) = self.after_past(&entry).await?
        {
            return Ok(Found::Hot(part));
        }
        let snapshots = selector.snapshots(Detail::All).await?;
        let window = Millis::within(selector.time);
        let is_live = |snapshot: &Snapshot| {
            // A new epoch is empty until the next scrape, and that is when plain reads cost most.
            let is_new = snapshots[0].bounds.time.start < snapshot.bounds.time.start;
            generations_of(snapshot)
                .any(|generation| is_new || generation.chunks.time().overlaps(window))
        };
        if has_erasures(&snapshots) || snapshots.is_empty() {
            return Ok(Found::Cold(snapshots));
        }
        // Only the first can begin later than was asked, at the retention's floor.
        let first = window.first.max(Millis::within(snapshots[0].bounds.time).first);
        let retained = Millis { first, ..window };
        if !snapshots.iter().any(is_live) {
            let part = self.read_if_kept(&snapshots, retained).await;
            return Ok(part.map_or(Found::Cold(snapshots), Found::Hot));
        }
        let entry = cache.get_or_load(*key, Extent::default(), async { Ok(Entry::new()) }).await?;
        let is_hot = entry.asks.is_hot();
        let copied = snapshots.iter().rfind(|snapshot| has_copy(snapshot));
        if copied.is_some() || selector.time.start < *entry.copied_until.lock() {
            *entry.copied_until.lock() =
                copied.map_or(Timestamp::MIN, |snapshot| snapshot.bounds.time.end);
        }
        if copied.is_none()
            && let Some(held) = entry.hold().await
            && let Some(part) = self.read(&entry, held, (&snapshots, None), retained, is_hot).await
        {
            return Ok(Found::Hot(part));
        }
        Ok(Found::Cold(snapshots))
    }

    /// Reads a time whose samples are all in files, if a view still has them, as it does just after a flush.
    async fn read_if_kept(&self, snapshots: &[Snapshot], window: Millis) -> Option<HotPart> {
        let entry = self.cache.get::<Entry>(self.key, Extent::default())?;
        let held = entry.hold().await?;
        let (view, _) = held.as_ref()?;
        if snapshots.iter().any(has_copy) || !view.covers(snapshots, self.selector.time) {
            return None;
        }
        self.read(&entry, held, (snapshots, None), window, false).await
    }

    /// Answers with no further copy of other nodes' samples but the late ones, if their epochs have ended.
    async fn after_past(&self, entry: &Arc<Entry>) -> Result<Option<HotPart>> {
        let selector @ &Selector { time, .. } = self.selector;
        let until = *entry.copied_until.lock();
        let Some(survey) = past::survey(selector, until).await? else { return Ok(None) };
        let snapshots_from = async |start| {
            Selector { time: TimeRange::new(start, time.end), ..selector.clone() }
                .snapshots(Detail::All)
                .await
        };
        let mut snapshots = snapshots_from(until).await?;
        let Some(mut held) = entry.hold().await else { return Ok(None) };
        let is_kept = match &mut *held {
            Some((view, Some(read))) if view.covers(&snapshots, time) => {
                read.catch_up(&survey, selector, view).await
            }
            _ => Ok(false),
        };
        if !matches!(is_kept, Ok(true)) {
            *held = None;
            entry.weigh(&mut held, is_kept.is_ok(), (&self.cache, self.key));
            if !entry.asks.is_nearly_hot() {
                return Ok(None);
            }
            snapshots = snapshots_from(survey.time.start).await?;
        }
        let is_elsewhere =
            |snapshot: &Snapshot| snapshot.bounds.time.end > until && has_copy(snapshot);
        if has_erasures(&snapshots) || snapshots.iter().any(is_elsewhere) {
            return Ok(None);
        }
        let past = Past::new(&survey, &snapshots);
        Ok(self
            .read(entry, held, (&snapshots, Some(past)), Millis::within(time), entry.asks.is_hot())
            .await)
    }

    /// Reads a view that has all of the snapshots. One that is built follows none of those in the `past`.
    async fn read(
        &self,
        entry: &Arc<Entry>,
        mut held: OwnedMutexGuard<Held>,
        (snapshots, past): (&[Snapshot], Option<Past>),
        window: Millis,
        may_build: bool,
    ) -> Option<HotPart> {
        let Self { selector, cache, key, .. } = self;
        let dropped = held.take_if(|(view, past)| {
            // The snapshots of a view that has a past lack what a new one would need.
            !view.covers(snapshots, selector.time) || past.is_none() && view.is_worn_out()
        });
        let may_build =
            may_build || dropped.is_some_and(|(view, _)| view.updates >= UPDATES_THAT_PAY);
        let fits = match &mut *held {
            Some((view, _)) => view.update(selector, snapshots).await.is_ok(),
            None if may_build => {
                held = self.build(entry.clone(), held, snapshots.to_vec(), past).await?;
                true
            }
            None => true,
        };
        entry.weigh(&mut held, fits, (cache, *key));
        Some(held.as_ref()?.0.decoded.part(&selector.shard.query, window))
    }

    /// Many queries wait for a build, so it is a query of its own, with a rule's place. On its asker's
    /// account it would be a heavy one, and be starved or shed just when cores are short.
    async fn build(
        &self,
        entry: Arc<Entry>,
        mut held: OwnedMutexGuard<Held>,
        mut snapshots: Vec<Snapshot>,
        past: Option<Past>,
    ) -> Option<OwnedMutexGuard<Held>> {
        let mut selector = self.selector.clone();
        let labels = self.labels.map(Vec::from);
        let query = selector.shard.query.for_many();
        let cache = self.cache.clone();
        let key = self.key;
        selector.shard.query = query.clone();
        snapshots.iter_mut().for_each(|snapshot| snapshot.files = snapshot.files.for_query(&query));
        let most_bytes = cache.largest_entry_bytes().min(query.limits().memory_bytes / 2) as usize;
        let (done, built) = oneshot::channel();
        let build = async move {
            let from = past.as_ref().map_or(Timestamp::MIN, |past| past.until);
            let build = View::build(&selector, (&snapshots, from), labels.as_deref(), most_bytes);
            let view = selector.shard.query.until_deadline(build).await.ok().and_then(Result::ok);
            count_build("view", selector.shard.query.used_by_now());
            let fits = view.is_some();
            *held = view.map(|view| (view, past));
            entry.weigh(&mut held, fits, (&cache, key));
            _ = done.send(held);
        };
        query.spawn(build).detach();
        let held = built.await.ok();
        self.selector.shard.query.record(|stats| stats.merge(query.stats()));
        held
    }
}

fn has_erasures(snapshots: &[Snapshot]) -> bool {
    snapshots.iter().any(|snapshot| !snapshot.erased.is_empty())
}
