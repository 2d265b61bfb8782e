//! A settled cluster at 20 to 200 ms of store latency, for the named scenarios.

use std::{sync::Arc, time::Duration};

use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;
use treering_context::Config;
use treering_core::TimeRange;
use treering_map::Counters;
use treering_node::Node;

use super::{
    clients::{Clients, selection},
    simulate,
    world::{Host, World},
};

pub const SEEDS: u64 = 20;
pub const DAY: Duration = Duration::from_secs(86_400);
/// In place of the default, as an operator sets it who wants fewer PUTs.
pub const LONGER_TICK: Duration = Duration::from_millis(275);
/// In place of the default `all_own_up_to`, so that a dozen nodes show what a very large cluster does.
pub const HALF_OF_A_DOZEN: usize = 6;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A cluster that has settled, with its clients.
pub struct Cluster {
    pub world: Arc<World>,
    pub clients: Arc<Clients>,
}

impl Cluster {
    pub async fn start(seed: u64, machines: usize, config: Config) -> Self {
        let world = World::new(seed, config, 20..200);
        world.add_machines(machines);
        sleep(seconds(12) + world.millis(0..1000)).await;
        Self { clients: Clients::new(&world), world }
    }

    pub fn node(&self, machine: usize) -> Node {
        self.world.hosts()[machine].node().expect("the node runs")
    }

    pub fn total(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        self.world
            .hosts()
            .iter()
            .filter_map(|host| host.node())
            .map(|n| counter(&n.counters()))
            .sum()
    }

    pub fn other_than_coordinator(&self) -> Arc<Host> {
        let coordinator = self.world.coordinator().expect("one is elected").machine;
        self.world.hosts()[usize::from(coordinator == 0)].clone()
    }

    /// Sends a request of `records` every `gap`, and reads some back, while `action` runs.
    /// Returns how long each waited for its acknowledgment, in rising order.
    pub async fn under_load(
        &self,
        gap: Duration,
        records: u64,
        action: impl Future,
    ) -> Vec<Duration> {
        let stop = CancellationToken::new();
        let mut requests = JoinSet::new();
        let load = stop.run_until_cancelled(async {
            loop {
                let clients = self.clients.clone();
                let signal = self.clients.any_signal();
                let now = self.world.now();
                requests.spawn(async move {
                    let records = clients.records(records, 1024, now);
                    let just_sent =
                        selection(signal, records[0].key.into(), TimeRange::inclusive(now, now));
                    clients.send(signal, records).await;
                    let _ = clients.query_any_node(just_sent).await;
                });
                sleep(gap).await;
            }
        });
        let action = async {
            action.await;
            stop.cancel();
        };
        futures::join!(load, action);
        requests.join_all().await;
        let mut waits = std::mem::take(&mut self.clients.history.lock().waits);
        waits.sort_unstable();
        waits
    }

    /// The longest wait of a light load that touches every range.
    pub async fn longest_wait(&self, action: impl Future) -> Duration {
        self.under_load(Duration::from_millis(97), 30, action).await.pop().expect("some were sent")
    }

    pub async fn audit(&self, machine: usize) -> usize {
        let records = self.clients.audit(&self.world.hosts()[machine]).await;
        assert_eq!(self.world.violations(), Vec::<String>::new());
        records
    }

    pub fn client_errors(&self) -> u64 {
        let history = self.clients.history.lock();
        history.failed_writes + history.failed_reads
    }

    pub fn objects_with(&self, text: &str) -> usize {
        self.world.store.objects.lock().keys().filter(|path| path.as_ref().contains(text)).count()
    }
}

/// The longest wait over several seeds.
pub fn worst_of(name: &str, scenario: impl AsyncFn(u64) -> Duration) -> Duration {
    let mut waits: Vec<_> = (0..SEEDS).map(|seed| simulate(scenario(seed))).collect();
    waits.sort_unstable();
    let worst = waits[waits.len() - 1];
    println!("{name}: median {:.2?}, worst {worst:.2?} of {SEEDS} seeds", waits[waits.len() / 2]);
    worst
}
