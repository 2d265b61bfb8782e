//! Whether each wait of a write is booked to its real stage, and whose fault lateness is.

use std::time::Duration;

use tokio::time::sleep;
use treering_context::Config;
use treering_node::AckTimes;

use super::{
    cluster::{Cluster, seconds},
    simulate,
};

const MILLISECOND: Duration = Duration::from_millis(1);

impl Cluster {
    /// Over all writes so far, at these gateways.
    fn stage(&self, name: &str, gateways: impl IntoIterator<Item = usize>) -> Duration {
        let at = AckTimes::STAGES.iter().position(|&stage| stage == name).unwrap();
        gateways.into_iter().map(|machine| self.node(machine).ack_times().stages[at]).sum()
    }
}

#[test]
fn a_slot_that_lands_with_later_ones_is_booked_to_the_store() {
    simulate(async {
        let log_interval = 50 * MILLISECOND;
        let cluster = Cluster::start(0, 6, Config { log_interval, ..Config::new("") }).await;
        let waits = cluster.under_load(7 * MILLISECOND, 24, sleep(seconds(10))).await;
        let tick = cluster.stage("tick", 0..6) / waits.len() as u32;
        assert!(tick < log_interval * 3 / 4, "{tick:?}");
    });
}

#[test]
fn a_write_that_is_sent_on_to_a_new_owner_is_booked_to_its_tick_and_its_store() {
    simulate(async {
        let cluster = Cluster::usual(0, 2).await;
        let join = async {
            cluster.clients.avoided.lock().extend(2..8);
            cluster.world.add_machines(6);
            sleep(seconds(20)).await;
        };
        cluster.under_load(5 * MILLISECOND, 24, join).await;
        let resent = cluster.total(|counters| counters.reroutes) as u32;
        let retry = cluster.stage("retry", 0..2);
        assert!(resent > 10 && retry < 10 * MILLISECOND * resent, "{retry:?} for {resent}");
    });
}

#[test]
fn only_the_owner_that_writes_wait_for_is_late() {
    simulate(async {
        let cluster = Cluster::usual(0, 3).await;
        let slow = cluster.other_than_coordinator().machine;
        let lateness = async {
            sleep(seconds(3)).await;
            cluster.world.store.faults.lock().slow.insert(slow, (300..301, false));
            // Before it has swapped with its standby.
            sleep(seconds(1)).await;
            for machine in 0..3 {
                let lateness = cluster.node(machine).lateness();
                assert!(lateness.answered > 10, "{lateness:?}");
                assert_eq!(lateness.late > 0, machine == slow, "{lateness:?}");
            }
        };
        cluster.under_load(5 * MILLISECOND, 24, lateness).await;
    });
}
