//! Small requests of many tenants share a part, and each still has an outcome of its own.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{Result, Signal, Sink, Tenant};

use super::{
    cluster::{Cluster, seconds},
    simulate,
    toy::{self, Record, ToyBatch},
};

const TENANTS: u64 = 20;
/// A tick, and the slowest PUT, with a little for the way.
const ONE_TICK: Duration = Duration::from_millis(480);

struct Tenants(Cluster);

impl Tenants {
    async fn start(seed: u64) -> Self {
        let config = Config { ranges_per_writer: Some(1), ..Config::new("") };
        let tenants = Self(Cluster::start(seed, 1, config).await);
        sleep(seconds(5)).await;
        tenants
    }

    /// A record that its table takes along with others.
    fn record(&self, keys: u64) -> Record {
        let record = self.0.clients.records(1, keys, self.0.world.now())[0];
        Record { number: record.number | 1, ..record }
    }

    /// Gives how long it took.
    async fn send(&self, tenant: u64, signal: Signal, record: Record) -> Result<Duration> {
        self.0.clients.expect(signal, &[record]);
        let batch = ToyBatch::of(Tenant::new(&format!("t{tenant}"))?, signal, vec![record]);
        let began = self.0.world.elapsed();
        assert!(self.0.node(0).write(batch).await?.is_empty());
        Ok(self.0.world.elapsed() - began)
    }

    /// Sends a record for each tenant at once, and gives the longest wait.
    async fn round(&self, signal: Signal, records: &[Record]) -> Duration {
        let sends = (1..).zip(records).map(|(tenant, &record)| self.send(tenant, signal, record));
        join_all(sends).await.into_iter().map(Result::unwrap).max().unwrap()
    }

    fn records(&self, keys: u64) -> Vec<Record> {
        (0..TENANTS).map(|_| self.record(keys)).collect()
    }
}

#[test]
fn the_tenants_of_a_departure_share_one_record_which_outlasts_a_crash() {
    simulate(async {
        let tenants = Tenants::start(0).await;
        tenants.round(Signal::Metrics, &tenants.records(1)).await;
        for signal in Signal::ALL {
            toy::MIXED_RECORDS.set(0);
            toy::WRITING_TASKS.set(Some(Vec::new()));
            tenants.round(signal, &tenants.records(1)).await;
            let mut tasks = toy::WRITING_TASKS.take().unwrap();
            tasks.dedup();
            // The first may leave at once, after an idle tick.
            assert!(tasks.len() <= 2 && toy::MIXED_RECORDS.get() == 1, "{signal:?}: {tasks:?}");
        }
        tenants.0.world.hosts()[0].kill();
        tenants.0.world.boot(0);
        sleep(seconds(30)).await;
        assert_eq!(tenants.0.audit(0).await, 4 * TENANTS as usize);
    });
}

#[test]
fn a_tenant_whose_rows_need_a_search_delays_no_other() {
    simulate(async {
        let tenants = Tenants::start(1).await;
        tenants.round(Signal::Metrics, &tenants.records(1)).await;
        toy::SEARCH_SECONDS.set(2);
        let late = Record { number: toy::ALONE_ONE_IN, ..tenants.record(1) };
        let records = tenants.records(1);
        let (others, alone) =
            join(tenants.round(Signal::Metrics, &records), tenants.send(0, Signal::Metrics, late))
                .await;
        assert!(others < ONE_TICK && alone.unwrap() > seconds(2), "{others:?}");
    });
}

#[test]
fn missing_labels_cost_no_further_tick() {
    simulate(async {
        let tenants = Tenants::start(2).await;
        for _ in 0..20 {
            // Most rounds have both new keys and known ones.
            let wait = tenants.round(Signal::Metrics, &tenants.records(128)).await;
            assert!(wait < ONE_TICK, "{wait:?}");
        }
        assert!(toy::MIXED_RECORDS.get() >= 20);
        assert_eq!(tenants.0.audit(0).await, 20 * TENANTS as usize);
    });
}

#[test]
fn a_retry_in_new_company_is_not_stored_again() {
    simulate(async {
        let tenants = Tenants::start(3).await;
        tenants.round(Signal::Metrics, &tenants.records(1)).await;
        for signal in Signal::ALL {
            let mut records = tenants.records(1);
            tenants.round(signal, &records).await;
            records.iter_mut().step_by(2).for_each(|record| *record = tenants.record(1));
            let before = toy::APPLIED_ROWS.get();
            tenants.round(signal, &records).await;
            assert_eq!(toy::APPLIED_ROWS.get() - before, TENANTS / 2, "{signal:?}");
        }
    });
}

#[test]
fn a_ticket_goes_with_the_parts_that_are_sent_again() {
    simulate(async {
        let cluster = Cluster::start(4, 2, Config::new("")).await;
        sleep(seconds(5)).await;
        let Cluster { world, clients } = &cluster;
        let gateway = &world.hosts()[0];
        let send = async |more: Vec<Record>| {
            let records = [clients.records(200, 16, world.now()), more].concat();
            clients.expect(Signal::Metrics, &records);
            clients.try_send(gateway, Signal::Metrics, &records).await.unwrap();
        };
        let is_remote = |record: &Record| {
            let map = world.store.map().unwrap();
            let epoch = map.epochs.last().unwrap();
            let owner = epoch.holdings[epoch.range_of(record.key)].owner().unwrap();
            world.host_at(map.address(owner).unwrap()).machine != gateway.machine
        };
        send(Vec::new()).await;
        *world.write_messages.lock() = 0;
        for _ in 0..20 {
            // One database asks for labels, while its writer's others store their parts.
            let new = clients.records(64, 1 << 30, world.now()).into_iter().find(is_remote);
            send(vec![new.unwrap()]).await;
        }
        assert_eq!(*world.write_messages.lock(), 2 * 20);
        assert_eq!(cluster.audit(0).await, 21 * 200 + 20);
    });
}

#[test]
fn a_write_of_new_series_has_the_stages_of_its_second_trip() {
    simulate(async {
        let tenants = Tenants::start(5).await;
        let wait = tenants.send(0, Signal::Metrics, tenants.record(1 << 30)).await.unwrap();
        let [.., tick, store, _, retry] = tenants.0.node(0).ack_times().stages;
        assert!(tick + store > wait / 2 && retry < wait / 2, "{tick:?}, {store:?} and {retry:?}");
    });
}
