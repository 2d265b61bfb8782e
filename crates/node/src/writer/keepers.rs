//! The dormant databases that the map has this node tidy. They take no reads and no writes.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::DropGuard;
use treering_context::Lane;
use treering_database::{Keeper, Shared};
use treering_map::{
    Map,
    message::{LeaseReport, Progress, Target},
};

struct Keeping {
    progress: Arc<Mutex<Progress>>,
    _stop: DropGuard,
}

#[derive(Default)]
pub(super) struct Keepers(BTreeMap<Target, Keeping>);

impl Keepers {
    /// Starts a keeper for each new lease, and stops those whose lease is gone.
    pub fn follow(&mut self, shared: &Arc<Shared>, map: &Map) {
        let mut old = std::mem::take(&mut self.0);
        for (database, dormant) in map.untidy() {
            if let Some(lease) = dormant.keeper.filter(|lease| lease.member == shared.cx.id) {
                let target = Target { database, token: lease.token };
                self.0.insert(target, old.remove(&target).unwrap_or_else(|| start(shared, target)));
            }
        }
    }

    pub fn reports(&self) -> impl Iterator<Item = LeaseReport> {
        self.0.iter().map(|(&target, keeping)| LeaseReport::bare(target, *keeping.progress.lock()))
    }
}

fn start(shared: &Arc<Shared>, target: Target) -> Keeping {
    let stop = shared.cx.stop.child_token();
    let progress = Arc::new(Mutex::new(Progress::Opening));
    let reported = progress.clone();
    let task_shared = shared.clone();
    shared.cx.spawn_until(&stop, Lane::Flush, async move {
        let report = |dormant| *reported.lock() = Progress::Released(dormant);
        match Keeper::tidy(task_shared, target, report).await {
            Ok(dormant) => report(dormant),
            Err(error) => {
                tracing::info!(database = %target.database, %error, "tidying is left to an owner");
                *reported.lock() = Progress::Failed;
            }
        }
    });
    Keeping { progress, _stop: stop.drop_guard() }
}
