//! Writers that are short of cores, and senders that never give up.

use std::{cell::Cell, collections::HashSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use treering_context::{Config, Lane};
use treering_core::{Signal, Sink, Tenant, Timestamp, budget::Work, nanos};
use treering_database::init;
use treering_map::Scaling;

use super::{
    clients::Clients,
    cluster::{Cluster, DAY, seconds},
    cpu, simulate,
    store::Client,
    toy::{ToyBatch, WRITING_TASKS, YIELDS_PER_FILE},
    world::{Host, World},
};

/// The writers share their cores among all requests in progress, each of which adds this to every wait.
const DELAY_PER_REQUEST: Duration = Duration::from_millis(10);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// As a request waits before it is decoded.
pub async fn is_admitted(host: &Host, signal: Signal) -> bool {
    let node = host.node().unwrap();
    let tenant = Tenant::default();
    let room = async {
        while node.check_room(&tenant, signal).is_err() {
            sleep(LOOK_EVERY).await;
        }
    };
    timeout(seconds(4), room).await.is_ok()
}

impl Cluster {
    /// Sends one request until it is acknowledged, and holds a copy of `in_progress` during each try.
    async fn insist(&self, in_progress: &Arc<()>, time: Timestamp) {
        let signal = self.clients.any_signal();
        let records = self.clients.records(30, 1024, time);
        self.clients.expect(signal, &records);
        loop {
            sleep(self.world.millis(30..130)).await;
            let host = self.world.any_host();
            if is_admitted(&host, signal).await {
                let _counted = in_progress.clone();
                if self.clients.try_send(&host, signal, &records).await.is_ok() {
                    return;
                }
            }
        }
    }

    async fn share_cores(&self, in_progress: &Arc<()>) {
        loop {
            let delay = DELAY_PER_REQUEST * (Arc::strong_count(in_progress) - 1) as u32;
            self.world.hosts().iter().for_each(|host| *host.write_delay.lock() = delay);
            sleep(LOOK_EVERY).await;
        }
    }

    async fn work_off_backlog(
        &self,
        senders: usize,
        time: impl Fn() -> Timestamp,
        limit: Duration,
    ) {
        let in_progress = Arc::new(());
        let sender = async || {
            for _ in 0..4 {
                self.insist(&in_progress, time()).await;
            }
        };
        tokio::select! {
            biased;
            sent = timeout(limit, join_all((0..senders).map(|_| sender()))) => {
                assert!(sent.is_ok(), "the overload feeds itself");
            }
            () = self.share_cores(&in_progress) => {}
        }
        self.world.hosts().iter().for_each(|host| *host.write_delay.lock() = Duration::ZERO);
    }
}

fn work_off_backlog(seed: u64, senders: usize, limit: Duration) {
    simulate(async {
        let cluster = Cluster::start(seed, 8, Config::new("")).await;
        cluster.work_off_backlog(senders, || cluster.world.now(), limit).await;
        assert_eq!(cluster.audit(0).await, senders * 4 * 30);
    });
}

#[test]
fn a_backlog_that_is_too_much_for_the_writers_cores_is_worked_off() {
    (0..3).for_each(|seed| work_off_backlog(seed, 150, seconds(90)));
}

#[test]
fn so_is_one_that_delays_the_writers_refusals_past_the_deadline() {
    work_off_backlog(0, 1000, seconds(300));
}

#[test]
fn parts_that_wait_for_cores_can_each_use_another() {
    simulate(async {
        let world = World::new(0, Config { cores: 3, ..Config::new("") }, 20..200);
        let history = [(world.now().plus_nanos(-nanos(DAY)), 4)];
        init(Client::new(&world, None, false), &history, Default::default(), [0; 32])
            .await
            .unwrap();
        world.add_machines(1);
        sleep(seconds(15)).await;
        let cluster = Cluster { clients: Clients::new(&world), world };
        let turns = cluster.node(0).turns().unwrap();
        let work = Work { tenant: 0, kind: 0, has_begun: true };
        let taken = join_all([(); 3].map(|()| turns.take(work))).await;
        WRITING_TASKS.set(Some(Vec::new()));
        let records = cluster.clients.records(100, 1024, cluster.world.now());
        let release = async {
            sleep(seconds(1)).await;
            drop(taken);
        };
        futures::join!(cluster.clients.send(Signal::Logs, records), release);
        assert!(HashSet::<_>::from_iter(&WRITING_TASKS.take().unwrap()[..3]).len() == 3);
    });
}

#[test]
fn new_series_wait_with_new_requests_and_hold_up_no_known_ones() {
    simulate(async {
        let config = Config { cores: 1, ranges_per_writer: Some(1), ..Config::new("") };
        let cluster = Cluster::start(0, 1, config).await;
        let Cluster { world, clients } = &cluster;
        let send = |keys| clients.send(Signal::Metrics, clients.records(100, keys, world.now()));
        send(4).await;
        let turns = cluster.node(0).turns().unwrap();
        let decoding = turns.take(Work { tenant: 0, kind: 0, has_begun: false }).await;
        let mut wave = Box::pin(send(1 << 30));
        assert!(timeout(seconds(1), &mut wave).await.is_err());
        timeout(Duration::from_millis(500), send(4)).await.expect("known series go first");
        drop(decoding);
        timeout(Duration::from_millis(500), wave).await.expect("new series have the next turn");
        assert_eq!(cluster.node(0).lateness().late, 0, "a wave is not its owner's fault");
        assert_eq!(cluster.client_errors(), 0);
        assert_eq!(cluster.audit(0).await, 300);
    });
}

#[test]
fn a_flush_that_falls_behind_gets_cores_before_any_write_waits_for_it() {
    simulate(async {
        let config = Config { flush_bytes: 8 << 10, ranges_per_writer: Some(1), ..Config::new("") };
        let cluster = Cluster::start(0, 1, config).await;
        let host = cluster.world.hosts()[0].clone();
        host.cpu.limit(1.0);
        YIELDS_PER_FILE.set(1000);
        let other_flush = || async {
            for _ in 0..1000 {
                cpu::Work::WriteFile(15_000).charge();
                tokio::task::yield_now().await;
            }
        };
        let others = join_all((0..40).map(|_| host.run_in(Lane::Flush, other_flush())));
        let wait = cluster.longest_wait(others).await;
        assert!(wait < Duration::from_millis(500), "{wait:?}");
        cluster.audit(0).await;
    });
}

#[test]
fn requests_that_fail_for_another_cause_hold_up_no_others() {
    simulate(async {
        let cluster = Cluster::start(0, 3, Config::new("")).await;
        let hosts = cluster.world.hosts();
        let outage = async {
            hosts[1..].iter().for_each(|host| host.pause());
            sleep(seconds(15)).await;
            hosts[1..].iter().for_each(|host| host.resume());
        };
        cluster.longest_wait(outage).await;
        assert!(cluster.client_errors() > 0);
        sleep(seconds(1)).await;
        for signal in Signal::ALL.repeat(100) {
            assert_eq!(cluster.node(0).check_room(&Tenant::default(), signal), Ok(()));
        }
    });
}

#[test]
fn a_backfill_whose_database_does_not_open_holds_up_no_live_write() {
    simulate(async {
        let world = World::new(0, Config::new(""), 20..200);
        let day = |ago: i64| world.now().plus_nanos(-ago * nanos(DAY));
        init(
            Client::new(&world, None, false),
            &[(day(3), 4), (day(1), 4)],
            Default::default(),
            [0; 32],
        )
        .await
        .unwrap();
        world.add_machines(1);
        sleep(seconds(15)).await;
        world.store.faults.lock().unwritable = Some("db/0-");
        let cluster = Cluster { clients: Clients::new(&world), world: world.clone() };
        let send = async |time| {
            let records = cluster.clients.records(1, 1024, time);
            cluster.clients.try_send(&world.hosts()[0], Signal::Logs, &records).await
        };
        let backfill = async |_| {
            loop {
                sleep(world.millis(30..130)).await;
                assert!(send(day(2)).await.is_err());
            }
        };
        let live = async {
            for _ in 0..100 {
                assert_eq!(timeout(seconds(1), send(world.now())).await, Ok(Ok(())));
            }
        };
        tokio::select! { biased; () = live => {}, _ = join_all((0..200).map(backfill)) => {} }
    });
}

#[test]
fn a_backlog_is_worked_off_though_its_epoch_has_just_ended() {
    simulate(async {
        let cluster = Cluster::start(0, 8, Config::new("")).await;
        let before = cluster.world.now();
        cluster.node(0).scale(Scaling::Fixed(8)).await.unwrap();
        let map = || cluster.world.store.map().unwrap();
        while map().placement(0, 0).is_current(&map()) {
            cluster.clients.send(Signal::Logs, cluster.clients.records(300, 1024, before)).await;
        }
        sleep(seconds(5)).await;
        cluster.work_off_backlog(1000, || before, seconds(300)).await;
    });
}

/// How long 200 requests take, `after` the end of a want of cores that `lasts` so long.
fn time_after_a_want_of_cores(lasts: Duration, after: Duration, is_idle: bool) -> Duration {
    simulate(async {
        let cluster = Cluster::start(0, 3, Config::new("")).await;
        let hosts = cluster.world.hosts();
        let in_progress = Arc::new(());
        let delay = |by| hosts.iter().for_each(|host| *host.write_delay.lock() = by);
        let send =
            |count| join_all((0..count).map(|_| cluster.insist(&in_progress, cluster.world.now())));
        delay(seconds(1));
        let _ = timeout(lasts, send(9)).await;
        delay(Duration::ZERO);
        let load = async {
            loop {
                if is_idle { sleep(after).await } else { drop(send(30).await) }
            }
        };
        let _ = timeout(after, load).await;
        let began = cluster.world.elapsed();
        send(200).await;
        cluster.world.elapsed() - began
    })
}

#[test]
fn a_short_want_of_cores_holds_up_no_writes_once_it_is_over() {
    for (lasts, is_idle) in [(6, true), (6, false), (12, true), (12, false)] {
        let taken = time_after_a_want_of_cores(seconds(lasts), seconds(1), is_idle);
        assert!(taken < seconds(2), "writes took {taken:?}");
    }
}

#[test]
fn and_a_long_one_none_after_half_a_minute() {
    for lasts in [20, 60, 300] {
        // The half minute counts from the last request that was held back, which may be in flight.
        for (after, is_idle) in [(30, false), (35, true)] {
            let taken = time_after_a_want_of_cores(seconds(lasts), seconds(after), is_idle);
            assert!(taken < seconds(2), "writes took {taken:?}");
        }
        let taken = time_after_a_want_of_cores(seconds(lasts), seconds(1), true);
        assert!(taken < seconds(20), "after an idle second, writes took {taken:?}");
    }
}

#[test]
fn nor_for_senders_that_leave_after_four_seconds() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        let Cluster { world, clients } = &cluster;
        let host = &cluster.world.hosts()[0];
        let queue = tokio::sync::Mutex::new(());
        let failed_at = Cell::new(Duration::ZERO);
        let attempt = async || {
            let place = queue.lock().await;
            let is_admitted = is_admitted(host, Signal::Logs).await;
            drop(place);
            let records = clients.records(1, 64, world.now());
            // Not in a task of its own, so that it ends when its sender leaves.
            is_admitted && cluster.node(0).write(ToyBatch::new(Signal::Logs, records)).await.is_ok()
        };
        let sender = async |_| {
            loop {
                sleep(world.millis(500..1500)).await;
                if timeout(seconds(4), attempt()).await != Ok(true) {
                    failed_at.set(world.elapsed());
                }
            }
        };
        let mut senders = Box::pin(join_all((0..200).map(sender)));
        *host.write_delay.lock() = seconds(1);
        let _ = timeout(seconds(30), &mut senders).await;
        *host.write_delay.lock() = Duration::ZERO;
        world.store.faults.lock().slow.insert(0, (700..1100, false));
        let ended_at = world.elapsed();
        let _ = timeout(seconds(60), senders).await;
        let late = failed_at.get().saturating_sub(ended_at);
        // Patient senders need about 13 s.
        assert!(late < seconds(15), "the pace outlasts its cause by {late:?}");
    });
}
