//! What is kept while the running nodes are too few to put their longer retention in force.

use std::time::Duration;

use tokio::time::sleep;
use treering_core::{Signal, Sink};
use treering_map::Scaling;

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, seconds},
    settings::retention,
    simulate, toy,
};

const HOUR: Duration = Duration::from_secs(3600);

impl Cluster {
    /// One node that would keep a day has run beside one that kept an hour, and is left alone.
    /// Ten records, in an epoch that has ended, are about to expire.
    async fn with_an_unheeded_flag() -> Self {
        let cluster = Self::start(0, 1, hurried(HOUR)).await;
        cluster.send_aged(HOUR - seconds(60)).await;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        cluster.world.boot_with(1, hurried(DAY));
        sleep(seconds(10)).await;
        cluster.kill(0).await;
        cluster.clients.avoided.lock().insert(0);
        cluster
    }

    async fn records_after_a_raise(&self) -> usize {
        self.node(1).configure(retention(DAY, None)).await.unwrap();
        self.audit(1).await
    }
}

#[test]
fn records_that_most_running_nodes_would_keep_are_hidden_and_refused_but_not_deleted() {
    simulate(async {
        let cluster = Cluster::with_an_unheeded_flag().await;
        sleep(HOUR).await;
        cluster.world.boot_with(1, hurried(DAY));
        // Past the most by which hiding leads the floor.
        sleep(seconds(600)).await;
        assert_eq!(cluster.world.store.map().unwrap().retention, HOUR);
        assert_eq!(cluster.audit(1).await, 0);
        let records = cluster.clients.records(5, 64, cluster.ago(HOUR + seconds(10)));
        let (node, batch) = (cluster.node(1), toy::ToyBatch::new(Signal::Logs, records));
        let write = cluster.world.hosts()[1].run(async move { node.write(batch).await });
        assert_eq!(write.await.unwrap().unwrap().count(), 5);
        assert_eq!(cluster.records_after_a_raise().await, 10);
    });
}

#[test]
fn nor_by_the_last_map_of_a_node_that_stops() {
    simulate(async {
        let cluster = Cluster::with_an_unheeded_flag().await;
        let (world, floor) = (&cluster.world, || cluster.world.store.map().unwrap().floor);
        sleep(seconds(30)).await;
        let (held, node) = (floor(), cluster.node(1));
        world.hosts()[1].run(async move { node.shutdown().await }).await;
        assert!(world.store.map().unwrap().members.is_empty());
        world.boot_with(1, hurried(DAY));
        sleep(seconds(30)).await;
        assert_eq!(floor(), held);
    });
}

#[test]
fn until_a_command_deletes_them_or_those_nodes_are_no_longer_most() {
    for is_commanded in [false, true] {
        simulate(async {
            let cluster = Cluster::with_an_unheeded_flag().await;
            sleep(seconds(400)).await;
            if is_commanded {
                cluster.node(1).configure(retention(HOUR, Some(cluster.ago(HOUR)))).await.unwrap();
                sleep(seconds(60)).await;
            } else {
                cluster.world.boot(0);
                sleep(seconds(500)).await;
                assert_eq!(cluster.world.store.map().unwrap().unheld_floor, None);
            }
            cluster.clients.forget_expired();
            assert_eq!(cluster.records_after_a_raise().await, 0, "{is_commanded}");
        });
    }
}

#[test]
fn a_flag_that_a_command_has_overruled_keeps_nothing() {
    simulate(async {
        let cluster = Cluster::start(0, 2, hurried(DAY)).await;
        cluster.node(0).configure(retention(HOUR, Some(cluster.ago(HOUR)))).await.unwrap();
        cluster.send_aged(HOUR - seconds(60)).await;
        sleep(seconds(400)).await;
        cluster.clients.forget_expired();
        assert_eq!(cluster.records_after_a_raise().await, 0);
    });
}
