//! Shared scans: tasks about the same series and nearly the same time are evaluated in one pass.
//!
//! In an incident many people and rules ask about the same few large services, each at a millisecond
//! of their own, so no result can be used again. But most of the work is finding and decoding the
//! series. So tasks that arrive while a selector is being scanned wait, and go together in the next
//! scan. That one begins after all of them arrived, so it misses no write that any must see.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, channel::oneshot};
use parking_lot::Mutex;
use treering_core::{Joint, Result, Shard, Stats, TimeRange, WeakJoint, wire};
use xxhash_rust::xxh3::xxh3_128;

use super::{Read, Reduce, Scan, job};

/// The scan before may be held up for far longer, by the store or as a heavy query.
const MAX_WAIT: Duration = Duration::from_millis(250);
const MAX_TASKS: usize = 32;
/// Tasks with more steps or time are mostly their own work, and would hold up the others.
const MAX_STEPS: usize = 8;
const MAX_TIME_NANOS: i64 = 7 * 60 * 1_000_000_000;

/// Each task's reply and what that rests on, or `None` if a scan for
/// several failed. That may be any one's fault, or that of the first one's limits.
type Run = Result<Option<(Vec<Bytes>, Stats)>>;

/// The newest scan of each node, tenant, selector and set of keys.
static NEWEST: LazyLock<Mutex<HashMap<u128, Pass>>> = LazyLock::new(Mutex::default);

struct Pass {
    /// Whoever waits for it drives it, and it is cancelled when the last one leaves.
    run: WeakJoint<Run>,
    /// Taken as it begins.
    tasks: Arc<Mutex<Vec<(Scan, Reduce)>>>,
    /// Finishes when it has ended, in whichever way.
    ended: Joint<()>,
}

fn is_short(time: TimeRange) -> bool {
    time.start.plus_nanos(MAX_TIME_NANOS) >= time.end
}

pub async fn columns(shard: &Shard, scan: Scan, reduce: Reduce) -> Result<Bytes> {
    let is_light = reduce.labels().is_some()
        && !matches!(scan.source.read, Read::InfoTime(_))
        && scan.most_steps() <= MAX_STEPS
        && is_short(scan.source.time());
    // A query that takes no cached result wants to be timed alone.
    if let Some(results) = shard.databases.results().filter(|_| is_light) {
        let node = Arc::as_ptr(&results).addr();
        let key = wire::encode(&(
            node,
            shard.query.tenant(),
            shard.query.is_member(),
            &shard.keys,
            &scan.source.matchers,
        ));
        if let Some((run, place)) = join(xxh3_128(&key), shard, &scan, &reduce)
            && let Some((mut replies, read)) = run.wait().await?
        {
            shard.query.record(|stats| stats.merge(read));
            return Ok(replies.swap_remove(place));
        }
    }
    Ok(job::run(shard, vec![(scan, reduce)]).await?.remove(0))
}

/// The scan that a task is now part of, and its place there.
fn join(key: u128, shard: &Shard, scan: &Scan, reduce: &Reduce) -> Option<(Joint<Run>, usize)> {
    let (mut newest, task) = (NEWEST.lock(), (scan.clone(), reduce.clone()));
    let before = newest.get(&key);
    if let Some(pass) = before
        && let Some(run) = pass.run.upgrade()
    {
        let mut tasks = pass.tasks.lock();
        let times = tasks.iter().map(|(own, _)| own.source.time());
        if !is_short(times.fold(scan.source.time(), TimeRange::hull)) {
            return None;
        } else if (1..MAX_TASKS).contains(&tasks.len()) {
            tasks.push(task);
            return Some((run, tasks.len() - 1));
        }
    }
    let (before, shard) = (before.map(|pass| pass.ended.clone()), shard.clone());
    let (tasks, (end, ended)) = (Arc::new(Mutex::new(vec![task])), oneshot::channel::<()>());
    let own_tasks = tasks.clone();
    let run = async move {
        let _end = end;
        if let Some(before) = before {
            _ = tokio::time::timeout(MAX_WAIT, before.wait()).await;
        }
        let tasks = std::mem::take(&mut *own_tasks.lock());
        let is_alone = tasks.len() == 1;
        match job::run(&shard, tasks).await {
            Ok(replies) => Ok(Some((replies, shard.query.stats().without_costs()))),
            Err(error) if is_alone => Err(error),
            Err(_) => Ok(None),
        }
    };
    let run = Joint::new(run);
    if newest.len() == newest.capacity() {
        newest.retain(|_, pass| pass.ended.clone().wait().now_or_never().is_none());
    }
    newest.insert(key, Pass { run: run.downgrade(), tasks, ended: Joint::new(ended.map(drop)) });
    Some((run, 0))
}
