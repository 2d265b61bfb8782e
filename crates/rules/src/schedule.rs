//! Which node evaluates a group, and when.
//!
//! A group belongs to the node that wins a rendezvous hash over the map's members, so a change of
//! members moves only that node's share. Its times follow from its name and interval alone.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use metrics::{counter, gauge};
use tokio::{
    task::{Id, JoinSet},
    time::{Instant, sleep},
};
use treering_core::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Ruler, catalog::Stored, evaluation::Evaluator, group::GroupKey};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A group that waits for its next time looks this often for an edit, or a new evaluator.
const WAKE_EVERY_MS: i64 = 5000;
/// Groups that start together are this far apart, or else spread over their interval. Their queries
/// go before all others, so a burst would stall dashboards.
const START_SPACING: Duration = Duration::from_millis(25);
/// Missed times are made up for, but for no longer than this at a stretch, since alerts wait meanwhile.
const CATCH_UP_FOR: Duration = Duration::from_secs(30);
const MAX_CATCH_UP: i64 = 60;

fn is_own(ruler: &Ruler, evaluators: &[String], group_id: u64) -> bool {
    let winner = evaluators.iter().max_by_key(|node| xxh3_64_with_seed(node.as_bytes(), group_id));
    winner == Some(&ruler.config.address)
}

/// Starts a task for each group of this node. A task ends by itself, when its group moves or goes.
pub async fn run(ruler: &Arc<Ruler>) {
    let (mut tasks, mut running) = (JoinSet::new(), HashMap::<GroupKey, Id>::default());
    let mut reviewed = None;
    loop {
        sleep(REVIEW_EVERY).await;
        let ended = std::iter::from_fn(|| tasks.try_join_next_with_id());
        let ended: foldhash::HashSet<_> =
            ended.map(|end| end.map_or_else(|e| e.id(), |e| e.0)).collect();
        if !ended.is_empty() {
            running.retain(|_, task| !ended.contains(task));
            reviewed = None;
        }
        gauge!("treering_rule_groups").set(running.len() as f64);
        let Ok(evaluators) = ruler.config.host.evaluators().await else { continue };
        let now = Some((ruler.catalog.revision(), evaluators.clone()));
        if std::mem::replace(&mut reviewed, now.clone()) == now {
            continue;
        }
        let is_new =
            |key: &GroupKey| !running.contains_key(key) && is_own(ruler, &evaluators, key.id());
        let new = ruler.catalog.groups(is_new);
        let count = new.len() as u32;
        for (place, stored) in (0..).zip(new) {
            let interval = Duration::from_millis(stored.group.interval_ms() as u64);
            let (key, wait) = (stored.key.clone(), START_SPACING.min(interval / count) * place);
            running.insert(key, tasks.spawn(follow(ruler.clone(), stored, wait)).id());
        }
    }
}

async fn follow(ruler: Arc<Ruler>, stored: Arc<Stored>, wait: Duration) {
    sleep(wait).await;
    let (id, mut evaluator, mut behind_since) = (stored.key.id(), None, None);
    loop {
        let step = async {
            let is_own = is_own(&ruler, &ruler.config.host.evaluators().await?, id);
            let current = ruler.catalog.get(&stored.key);
            let current = current.filter(|current| current.created_ms == stored.created_ms);
            match (current, evaluator.as_mut()) {
                (None, Some(_)) => {
                    evaluator.take().map(Evaluator::retire).expect("it is some").await
                }
                (Some(current), None) if is_own => {
                    evaluator = Some(Evaluator::resume(&ruler, current).await?);
                    return Ok(true);
                }
                (Some(current), Some(evaluator)) if is_own => {
                    if !Arc::ptr_eq(&current, &evaluator.stored) && current != evaluator.stored {
                        evaluator.replace(current);
                    }
                    return step(&ruler, evaluator, id, &mut behind_since).await.map(|()| true);
                }
                _ => {}
            }
            Result::Ok(false)
        };
        match step.await {
            Ok(true) => {}
            Ok(false) => return,
            Err(error) => {
                tracing::debug!(%error, group = stored.key.name, "a rule group waits");
                sleep(REVIEW_EVERY.mul_f64(1.0 + 4.0 * rand::random::<f64>())).await;
            }
        }
    }
}

/// Evaluates the next time that is due, or else waits a while.
async fn step(
    ruler: &Ruler,
    group: &mut Evaluator,
    id: u64,
    behind_since: &mut Option<Instant>,
) -> Result<()> {
    let interval = group.stored.group.interval_ms();
    let latest_at = |now: i64| now - (now - (id % interval as u64) as i64).rem_euclid(interval);
    let now = ruler.now_millis();
    let latest = latest_at(now);
    let next = group.state.time_ms.map_or(latest, |last| latest_at(last) + interval);
    if next > latest {
        sleep(Duration::from_millis((next - now).clamp(10, WAKE_EVERY_MS) as u64)).await;
        return Ok(());
    }
    // An outage starts the stretch again.
    let since = behind_since.take();
    let is_hopeless = since.is_some_and(|since| since.elapsed() > CATCH_UP_FOR);
    let time = if is_hopeless { latest } else { next.max(latest - MAX_CATCH_UP * interval) };
    group.evaluate(time).await?;
    counter!("treering_rule_group_times_missed_total").increment(((time - next) / interval) as u64);

    // A node that was paused, or is making up for lost time, must not send old news as new.
    let is_current = time == latest;
    if is_current && is_own(ruler, &ruler.config.host.evaluators().await.unwrap_or_default(), id) {
        group.notify();
    }
    group.store_samples(time).await;
    if is_current {
        group.checkpoint().await;
    } else {
        *behind_since = since.or_else(|| Some(Instant::now()));
    }
    Ok(())
}
