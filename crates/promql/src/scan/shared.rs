//! Shared scans: tasks about the same series and nearly the same time are evaluated in one pass.
//!
//! In an incident many people and rules ask about the same few large services, each at a millisecond
//! of their own, so no result can be used again. But most of the work is finding and decoding the
//! series. So tasks that arrive while a selector is being scanned wait, and go together in the next
//! scan. That one begins after all of them arrived, so it misses no write that any must see.
//!
//! A task joins before it waits for a core, so the longer the queue, the less each task costs. That
//! absorbs a cutover, after which each series must be found in two epochs.

use std::{
    collections::HashMap,
    iter::zip,
    sync::{Arc, LazyLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, channel::oneshot};
use parking_lot::Mutex;
use treering_core::{Joint, Result, Stats, TimeRange, WeakJoint, budget::Account, wire};
use treering_engine::Shard;
use treering_metrics::MAX_HOT_SPAN_MS;
use xxhash_rust::xxh3::xxh3_128;

use super::{Read, Reduce, Scan, job};

/// The scan before may be held up for far longer, by the store or as a heavy query.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// A second scan of a long task would cost more than that wait.
const MAX_LONG_WAIT: Duration = Duration::from_secs(1);
const MAX_TASKS: usize = 32;
/// Tasks with more steps are mostly their own work, and would hold up the others.
const MAX_STEPS: usize = 8;
/// Tasks of up to this time go together. A longer one goes only with those of its own length.
const SHORT_MS: i64 = 7 * 60_000;
/// Beyond this, a task is better served by summaries, which a scan for several cannot use.
const LONG_MS: i64 = 65 * 60_000;
const LONG_APART_MS: i64 = 2 * 60_000;

/// Each task's reply by its place, and what that rests on, or `None` if a scan for
/// several failed. That may be any one's fault, or that of the first one's limits.
type Replies = Option<(HashMap<usize, Bytes>, Stats)>;

/// The newest scan of each node, tenant, selector and set of keys.
static NEWEST: LazyLock<Mutex<HashMap<u128, Pass>>> = LazyLock::new(Mutex::default);

struct Pass {
    /// Whoever waits for it drives it, and it is cancelled when the last one leaves.
    run: WeakJoint<Result<Replies>>,
    /// Taken as it begins, without those that have been shed or have moved.
    members: Arc<Mutex<Vec<Weak<Member>>>>,
    /// Finishes when it has ended, in whichever way.
    ended: Joint<()>,
}

struct Member {
    shard: Shard,
    task: (Scan, Reduce),
}

fn length_ms(time: TimeRange) -> i64 {
    time.end.millis() - time.start.millis()
}

/// The most time that a scan may read if it has this task.
fn room_ms(scan: &Scan) -> Option<i64> {
    match length_ms(scan.source.time()) {
        ..=SHORT_MS => Some(SHORT_MS),
        // A scan for several could be too long for a hot selector.
        span_ms if span_ms <= MAX_HOT_SPAN_MS + 1 => None,
        span_ms => (span_ms <= LONG_MS).then_some(span_ms + LONG_APART_MS),
    }
}

pub fn may_share(scan: &Scan, reduce: &Reduce) -> bool {
    reduce.labels().is_some()
        && !matches!(scan.source.read, Read::InfoTime(_))
        && scan.most_steps() <= MAX_STEPS
        && room_ms(scan).is_some()
}

pub async fn columns(shard: &Shard, scan: Scan, reduce: Reduce) -> Result<Bytes> {
    // A query that takes no cached result wants to be timed alone.
    if let Some(results) = shard.databases.results().filter(|_| may_share(&scan, &reduce)) {
        let key = xxh3_128(&wire::encode(&(
            Arc::as_ptr(&results).addr(),
            shard.query.view(),
            &shard.keys,
            &scan.source.matchers,
            room_ms(&scan),
        )));
        let member =
            Arc::new(Member { shard: shard.clone(), task: (scan.clone(), reduce.clone()) });
        let (run, place) = join(key, &member);
        let was_alone =
            |replies: &Replies| replies.as_ref().is_some_and(|replied| replied.0.len() == 1);
        let run = results.costs.measure(key, &shard.query, run.wait(), was_alone);
        if let Some((replies, read)) = run.await? {
            shard.query.record(|stats| stats.merge(read));
            return Ok(replies[&place].clone());
        }
    }
    Ok(job::run(shard, vec![(scan, reduce)]).await?.remove(0))
}

/// The scan that a task is now part of, and its place there.
fn join(key: u128, member: &Arc<Member>) -> (Joint<Result<Replies>>, usize) {
    let mut newest = NEWEST.lock();
    let time = member.task.0.source.time();
    let before = newest.get(&key);
    if let Some(pass) = before
        && let Some(run) = pass.run.upgrade()
    {
        let mut members = pass.members.lock();
        let times =
            members.iter().filter_map(|member| Some(member.upgrade()?.task.0.source.time()));
        if Some(length_ms(times.clone().fold(time, TimeRange::hull))) > room_ms(&member.task.0) {
            return (open(member, None).0, 0);
        } else if !members.is_empty() && times.count() < MAX_TASKS {
            members.push(Arc::downgrade(member));
            return (run, members.len() - 1);
        }
    }
    let (run, pass) = open(member, before.map(|pass| pass.ended.clone()));
    if newest.len() == newest.capacity() {
        newest.retain(|_, pass| pass.ended.clone().wait().now_or_never().is_none());
    }
    newest.insert(key, pass);
    (run, 0)
}

/// What a scan for several holds must not take the query of its `shard` past its own limit.
async fn run_apart(shard: &Shard, tasks: Vec<(Scan, Reduce)>) -> Result<Vec<Bytes>> {
    let account = Account::current().filter(|account| account.rank().is_some());
    let apart = Shard { query: shard.query.on(account), ..shard.clone() };
    let replies = job::run(&apart, tasks).await;
    shard.query.record(|stats| stats.merge(apart.query.stats()));
    replies
}

fn open(member: &Arc<Member>, before: Option<Joint<()>>) -> (Joint<Result<Replies>>, Pass) {
    let (end, ended) = oneshot::channel::<()>();
    let members = Arc::new(Mutex::new(vec![Arc::downgrade(member)]));
    let joined = members.clone();
    let is_long = room_ms(&member.task.0) > Some(SHORT_MS);
    let run = async move {
        let _end = end;
        if let Some(before) = before {
            _ = tokio::time::timeout(if is_long { MAX_LONG_WAIT } else { MAX_WAIT }, before.wait())
                .await;
        }
        let joined = std::mem::take(&mut *joined.lock()).into_iter().enumerate();
        let (places, members): (Vec<_>, Vec<_>) =
            joined.filter_map(|(place, member)| Some((place, member.upgrade()?))).unzip();
        // Whoever polls this is a member.
        let shard = &members[0].shard;
        let tasks = members.iter().map(|member| member.task.clone()).collect();
        let replies = match members.len() {
            1 => job::run(shard, tasks).await,
            _ => run_apart(shard, tasks).await,
        };
        match replies {
            Ok(replies) => {
                Ok(Some((zip(places, replies).collect(), shard.query.stats().without_costs())))
            }
            Err(error) if members.len() == 1 => Err(error),
            Err(_) => Ok(None),
        }
    };
    let run = Joint::new(run);
    let pass = Pass { run: run.downgrade(), members, ended: Joint::new(ended.map(drop)) };
    (run, pass)
}
