//! Hot selectors: one that is asked for every few seconds keeps its series decoded in the node's cache.
//!
//! In an incident, rules and people ask about the same few large services, each at a millisecond of
//! their own, so no result serves twice. But nearly all of the work is finding and decoding the series.
//! Files never change and chains only grow, so while a database has the same files and generations, a
//! query need only decode what the chains have gained. `journal/hot-selectors.md` has the figures.

mod decoded;
mod view;

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use treering_core::{Extent, Snapshot, Weigh, wire};
use xxhash_rust::xxh3::xxh3_128;

use super::plan::Selector;
use crate::{samples::Millis, table::generations_of};
pub use decoded::{HotPart, HotReader};
use view::View;

/// Asked for less often, a selector's memory would cost more than the CPU that it saves.
const MAX_GAP: Duration = Duration::from_secs(5);
const ASKS_UNTIL_HOT: i32 = 3;
/// A view that proved unfit was work lost, which so many plain reads then share.
const ASKS_AFTER_FAILURE: i32 = 64;
/// Five minutes of a graph, with its first step's window.
const MAX_SPAN_MS: i64 = 10 * 60_000;
/// Another query's update may be held up for far longer, by the store or as a heavy query.
const MAX_WAIT: Duration = Duration::from_millis(250);

struct Entry {
    /// How often it has been asked for with no long gap, and when last.
    asks: Mutex<(i32, Instant)>,
    view: tokio::sync::Mutex<Option<View>>,
    bytes: AtomicUsize,
}

impl Weigh for Entry {
    const MAY_BE_LARGE: bool = true;

    fn weight_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.load(Relaxed)
    }
}

impl Entry {
    /// Counts an ask.
    fn is_hot(&self) -> bool {
        let ((count, last), now) = (&mut *self.asks.lock(), Instant::now());
        let is_in_a_row = now - std::mem::replace(last, now) <= MAX_GAP;
        *count = (*count + 1).min(if is_in_a_row { ASKS_UNTIL_HOT } else { 1 });
        *count == ASKS_UNTIL_HOT
    }
}

/// The series that a plain read of the snapshots would give, with only the named `labels` if there are
/// any. Gives `None` if the caller must make that read.
pub async fn select(
    selector: &Selector,
    snapshots: &[Snapshot],
    labels: Option<&[String]>,
) -> Option<Vec<HotPart>> {
    let (Selector { shard, matchers, .. }, window) = (selector, Millis::within(selector.time));
    let is_in_memory = |own: &Snapshot| own.erased.is_empty() && !crate::table::has_copy(own);
    let is_live = |own| generations_of(own).any(|own| own.chunks.time().overlaps(window));
    // A query that takes no cached result wants to be timed alone.
    shard.databases.results()?;
    if window.last.saturating_sub(window.first) > MAX_SPAN_MS
        || !snapshots.iter().all(is_in_memory)
        || !snapshots.iter().any(is_live)
    {
        return None;
    }
    let (query, cache) = (&shard.query, snapshots[0].files.cache());
    let name = (query.tenant(), query.is_member(), &shard.keys, matchers, labels);
    let key = xxh3_128(&wire::encode(&name));
    let new = async {
        let (view, bytes) = Default::default();
        Ok(Entry { asks: (0, Instant::now()).into(), view, bytes })
    };
    let entry = cache.get_or_load(key, Extent::default(), new).await.ok()?;
    let is_hot = entry.is_hot();

    let mut held = timeout(MAX_WAIT, entry.view.lock()).await.ok()?;
    held.take_if(|view| !view.covers(snapshots, selector.time));
    let most_bytes = cache.largest_entry_bytes().min(query.limits().memory_bytes / 2) as usize;
    let outcome = match &mut *held {
        Some(view) => view.update(selector, snapshots).await,
        None if is_hot => {
            let built = View::build(selector, snapshots, labels, most_bytes).await;
            built.map(|view| *held = Some(view))
        }
        None => Ok(()),
    };
    if outcome.is_err() {
        (*held, entry.asks.lock().0) = (None, -ASKS_AFTER_FAILURE);
    }
    let bytes = held.as_ref().map_or(0, View::memory_bytes);
    if bytes.abs_diff(entry.bytes.load(Relaxed)) > bytes / 16 {
        entry.bytes.store(bytes, Relaxed);
        cache.insert(key, Extent::default(), entry.clone());
    }
    // Only the first can begin later than was asked, at the retention's floor.
    let first = window.first.max(Millis::within(snapshots[0].bounds.time).first);
    Some(held.as_ref()?.decoded.parts(query, Millis { first, ..window }))
}
