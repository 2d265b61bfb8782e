//! Which node evaluates which rules.
//!
//! A group's recording rules make one task, and so do a tenant's alerting rules of one name. A task
//! belongs to the node that wins a rendezvous hash over the map's members, so a change of members
//! moves only that node's share.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use foldhash::HashMap;
use futures::{FutureExt, future::BoxFuture};
use metrics::gauge;
use tokio::{sync::watch, task::JoinHandle, time::sleep};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Ruler,
    alerts::{self, Family, Name},
    group::GroupKey,
    recorder,
};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Tasks that start together are this far apart, or else spread over their interval. Their queries
/// go before all others, so a burst would stall dashboards.
const START_SPACING: Duration = Duration::from_millis(25);

pub fn is_own(ruler: &Ruler, evaluators: &[String], id: u64) -> bool {
    let winner = evaluators.iter().max_by_key(|node| xxh3_64_with_seed(node.as_bytes(), id));
    winner == Some(&ruler.config.address)
}

/// A task that ends when it is dropped.
struct Task(JoinHandle<()>);

impl Task {
    /// Starts the one at `place` among `count` that start together.
    fn start(work: BoxFuture<'static, ()>, interval_ms: i64, place: usize, count: usize) -> Self {
        let spacing = START_SPACING.min(Duration::from_millis(interval_ms as u64) / count as u32);
        Self(tokio::spawn(sleep(spacing * place as u32).then(|()| work)))
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[derive(Default)]
struct Tasks {
    /// The recording tasks, by the group's key and the time of its creation.
    groups: HashMap<(GroupKey, i64), Task>,
    names: HashMap<Name, (watch::Sender<Family>, Task)>,
}

pub async fn run(ruler: &Arc<Ruler>) {
    let mut tasks = Tasks::default();
    let mut reviewed = None;
    loop {
        sleep(REVIEW_EVERY).await;
        let fence = ruler.config.host.fence();
        let Ok(evaluators) = ruler.config.host.evaluators().await else { continue };
        let revision = ruler.catalog.revision();
        let count = tasks.count();
        tasks.groups.retain(|_, task| !task.0.is_finished());
        tasks.names.retain(|_, (_, task)| !task.0.is_finished());
        let now = Some((revision, evaluators.clone()));
        if std::mem::replace(&mut reviewed, now.clone()) != now || tasks.count() < count {
            tasks.review(ruler, &evaluators);
            ruler.scheduled_revision.store(revision, Relaxed);
        }
        ruler.fence.store(fence, Relaxed);
        gauge!("treering_rule_groups").set(tasks.count() as f64);
    }
}

impl Tasks {
    fn count(&self) -> usize {
        self.groups.len() + self.names.len()
    }

    fn review(&mut self, ruler: &Arc<Ruler>, evaluators: &[String]) {
        let now = ruler.now_millis();
        let is_own = |id| is_own(ruler, evaluators, id);
        let groups = ruler.catalog.with_deleted(|stored| !stored.is_forgotten(now));

        let assigned = groups.iter().filter(|stored| is_own(stored.key.id()));
        let mut unstarted = HashMap::from_iter(
            assigned.map(|stored| ((stored.key.clone(), stored.created_ms), stored)),
        );
        // A task may have series to end of rules that a restored catalog lacks.
        self.groups.retain(|key, _| unstarted.remove(key).is_some());
        unstarted.retain(|_, stored| recorder::has_work(stored));

        // A name that is in no group any more may still have alerts to end.
        let mut families = Family::of_groups(&groups, now, |name| is_own(name.id()));
        self.names.retain(|name, _| is_own(name.id()));
        for (name, (sender, _)) in &self.names {
            let family = families.remove(name).unwrap_or_default();
            if *sender.borrow() != family {
                sender.send_replace(family);
            }
        }

        let count = unstarted.len() + families.len();
        for (place, (key, stored)) in unstarted.into_iter().enumerate() {
            let work = recorder::follow(ruler.clone(), stored.clone()).boxed();
            self.groups.insert(key, Task::start(work, stored.group.interval_ms(), place, count));
        }
        for (place, (name, family)) in (count - families.len()..).zip(families) {
            let interval_ms = family.stream(&name).interval_ms;
            let (sender, receiver) = watch::channel(family);
            let work = alerts::follow(ruler.clone(), name.clone(), receiver).boxed();
            self.names.insert(name, (sender, Task::start(work, interval_ms, place, count)));
        }
    }
}
