//! A replaced writer acknowledges nothing although the store has lost its log's seals, and a sound one is
//! not held up by proving that.

use std::time::Duration;

use tokio::{sync::oneshot, time::sleep};
use treering_context::Config;
use treering_core::{DatabaseId, Signal, Sink};

use super::{
    cluster::{Cluster, seconds},
    damage::count,
    promotion::{COORDINATOR, OWNER, STANDBY, trio},
    simulate,
    toy::ToyBatch,
    world::Host,
};

impl Cluster {
    /// Returns how many slots are left.
    fn lose_all_seals(&self) -> usize {
        let mut slots = self.take_away("/log/");
        slots.retain(|(_, bytes)| bytes.len() > 12);
        self.put_back(slots.clone());
        slots.len()
    }

    /// Sends records through the replaced owner, which can read neither the map nor the mark.
    async fn write_past_the_seals(&self) {
        let world = &self.world;
        let clients = &self.clients;
        self.lose_all_seals();
        world.store.faults.lock().cut_off.insert((OWNER, true));
        world.store.faults.lock().unreadable = Some("sealed/".into());
        world.store.faults.lock().cannot_list.insert(OWNER);
        let owner = world.hosts()[OWNER].clone();
        let records = clients.records(5, 64, world.now());
        clients.expect(Signal::Logs, &records);
        owner.resume();
        let reply = clients.try_send(&owner, Signal::Logs, &records).await;
        assert!(reply.is_err(), "it acknowledged in a seal's place");
    }

    async fn restart_without_faults(&self) {
        self.world.hosts().iter().for_each(|host| drop(self.world.boot(host.machine)));
        // No flush that was on its way may land.
        sleep(seconds(1)).await;
        *self.world.store.faults.lock() = Default::default();
        self.world.cuts.lock().clear();
        sleep(seconds(30)).await;
    }

    fn looks(&self) -> u64 {
        let reads = self.world.store.reads.lock();
        reads
            .iter()
            .filter(|entry| entry.0.as_ref().starts_with("sealed/"))
            .map(|entry| entry.1)
            .sum()
    }
}

/// Pauses an owner that has records in hand, and loses the seals with which it is replaced.
fn lose_the_seals(seed: u64, pause: fn(&Host), loses_the_mark: bool) {
    simulate(async {
        let cluster = Cluster::start(seed, 1, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        cluster.send_now(Signal::Logs, 2).await;
        let sleeper = world.hosts()[0].clone();
        let records = clients.records(5, 64, world.now());
        clients.expect(Signal::Logs, &records);
        let node = cluster.node(0);
        let batch = ToyBatch::new(Signal::Logs, records);
        let write = sleeper.run(async move { node.write(batch).await });
        sleep(world.millis(0..200)).await;
        pause(&sleeper);
        sleep(seconds(1) / 4).await;
        let log = cluster.manifest(DatabaseId { epoch: 0, range: 0 }).await.logs[0].source.log();
        treering_wal::close_log(&cluster.bucket(), log.unwrap()).await.unwrap();
        sleep(seconds(1)).await;
        let is_before_the_seal = cluster.lose_all_seals() > 2;
        if loses_the_mark {
            cluster.take_away("sealed/");
        }
        // Or it would open the database again, and rightly acknowledge.
        world.store.faults.lock().unwritable = Some("manifest");
        sleeper.resume();
        let is_acknowledged = write.await.unwrap().is_ok();
        assert!(is_before_the_seal || !is_acknowledged, "it acknowledged in a seal's place");
    });
}

#[test]
fn a_writer_that_wakes_after_its_seals_were_lost_acknowledges_nothing() {
    for pause in [Host::pause, Host::freeze] {
        (0..20).for_each(|seed| lose_the_seals(seed, pause, false));
    }
}

#[test]
fn a_writer_that_wakes_after_its_seals_and_its_mark_were_lost_acknowledges_nothing() {
    for pause in [Host::pause, Host::freeze] {
        (0..20).for_each(|seed| lose_the_seals(seed, pause, true));
    }
}

#[test]
fn nor_does_one_whose_standby_has_taken_over_unnoticed() {
    for seed in 0..8 {
        simulate(async {
            let cluster = trio(seed).await;
            cluster.send_now(Signal::Logs, 8).await;
            cluster.world.store.faults.lock().unwritable = Some("map");
            cluster.promote_unnoticed().await;
            if seed % 2 == 0 {
                cluster.world.cuts.lock().retain(|&(from, to)| from + to != OWNER + STANDBY);
            }
            cluster.write_past_the_seals().await;
        });
    }
}

/// The successor dies before it flushes, or while a flush that it has begun is on its way.
fn replay_after_a_fenced_slot(loses_the_backup: bool) {
    for seed in 0..24 {
        simulate(async {
            let cluster = trio(seed).await;
            let world = &cluster.world;
            cluster.send_now(Signal::Logs, 8).await;
            world.store.faults.lock().unwritable = Some("map");
            cluster.promote_unnoticed().await;
            cluster.write_past_the_seals().await;
            if loses_the_backup {
                cluster.take_away("manifest-spare");
            }
            if let Some(step) = [None, Some("segments"), Some("manifest")][seed as usize % 3] {
                // The fenced writer would pass its records on to the successor.
                world.hosts()[OWNER].kill();
                let (trap, sprung) = oneshot::channel();
                world.store.faults.lock().trap = Some((step, trap));
                assert_eq!(sprung.await.unwrap().machine, STANDBY);
            }
            cluster.restart_without_faults().await;
            let records = cluster.audit(0).await;
            assert_eq!(records, 43, "seed {seed}: 40 and 3 were acknowledged, and 5 were fenced");
            assert_eq!(cluster.problems().await, "");
        });
    }
}

#[test]
fn no_later_owner_replays_the_slot_that_a_fenced_writer_stored() {
    replay_after_a_fenced_slot(false);
}

#[test]
fn no_later_owner_replays_a_fenced_slot_although_the_backup_manifest_is_lost() {
    replay_after_a_fenced_slot(true);
}

#[test]
fn however_many_owners_have_come_and_gone_without_a_flush() {
    for owners in 1..4 {
        simulate(async {
            let cluster = Cluster::start(owners, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 2).await;
            cluster.world.store.faults.lock().unwritable = Some("segments");
            cluster.world.hosts()[OWNER].pause();
            for _ in 0..owners {
                cluster.world.boot(1);
                cluster.world.isolate(OWNER);
                sleep(seconds(20)).await;
            }
            cluster.write_past_the_seals().await;
            cluster.restart_without_faults().await;
            assert_eq!(count(&cluster, Signal::Logs).await, 10);
        });
    }
}

#[test]
fn the_place_of_a_seal_shows_that_the_slots_before_it_are_lost() {
    for lost in [1, 12] {
        simulate(async {
            let cluster = Cluster::start(52, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 12).await;
            let slots = cluster.world.store.find("/log/").split_off(12 - lost);
            cluster.world.store.faults.lock().unwritable = Some("segments");
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            cluster.take_away("ends/");
            slots.iter().for_each(|slot| cluster.world.store.tamper(&slot.0, None));
            cluster.restart_without_faults().await;
            cluster.assert_queries_name(&slots[0].0).await;
            cluster.put_back(slots);
            sleep(seconds(160)).await;
            assert_eq!(count(&cluster, Signal::Logs).await, 60);
            assert_eq!(cluster.problems().await, "");
        });
    }
}

fn replace_a_lone_writer(pause: fn(&Host)) {
    for seed in 0..8 {
        simulate(async {
            let cluster = Cluster::start(seed, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 2).await;
            pause(&cluster.world.hosts()[OWNER]);
            cluster.world.add_machines(1);
            cluster.world.isolate(OWNER);
            sleep(seconds(20)).await;
            cluster.write_past_the_seals().await;
        });
    }
}

#[test]
fn a_writer_that_was_alone_and_cannot_read_the_mark_acknowledges_nothing_after_a_pause() {
    replace_a_lone_writer(Host::pause);
}

#[test]
fn a_writer_that_was_alone_and_cannot_read_the_mark_acknowledges_nothing_if_its_clock_stood_still()
{
    replace_a_lone_writer(Host::freeze);
}

/// The map still grants the owner its leases, so only the mark shows that it has been replaced.
#[test]
fn a_writer_whose_standby_took_over_and_was_dismissed_acknowledges_nothing() {
    for seed in 0..8 {
        simulate(async {
            let cluster = trio(seed).await;
            let world = &cluster.world;
            cluster.send_now(Signal::Logs, 8).await;
            world.store.faults.lock().unwritable = Some("map");
            cluster.promote_unnoticed().await;
            world.hosts()[STANDBY].kill();
            cluster.lose_all_seals();
            world.store.faults.lock().unreadable = Some("sealed/".into());
            // Or the owner would open the database again, and rightly acknowledge.
            world.store.faults.lock().unwritable = Some("manifest");
            world.until_map(|map| map.databases().all(|db| db.holding.standby().is_none())).await;
            let records = cluster.clients.records(5, 64, world.now());
            let owner = world.hosts()[OWNER].clone();
            let reply = cluster.clients.try_send(&owner, Signal::Logs, &records).await;
            assert!(reply.is_err(), "seed {seed}: it acknowledged in a seal's place");
        });
    }
}

#[test]
fn a_writer_whose_mark_is_lost_goes_on_in_a_new_log() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 2).await;
        assert_eq!(cluster.take_away("sealed/").len(), 1);
        cluster.send_now(Signal::Logs, 2).await;
        assert_eq!(cluster.audit(0).await, 20);
        assert_eq!(cluster.problems().await, "");
    });
}

/// Earlier releases made no mark until a log was sealed.
#[test]
fn a_log_that_never_had_a_mark_is_sealed_and_replayed() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 2).await;
        cluster.kill(0).await;
        let (mark, _) = cluster.take_away("sealed/").remove(0);
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        assert_eq!(cluster.audit(0).await, 10);
        assert!(cluster.bytes_of(&mark).unwrap().starts_with(b"TRSEAL"));
    });
}

#[test]
fn an_owner_with_a_standby_makes_no_request_for_its_proof() {
    simulate(async {
        let cluster = Cluster::with_standbys(1, 3).await;
        cluster.longest_wait(sleep(seconds(5))).await;
        let before = cluster.looks();
        cluster.longest_wait(sleep(seconds(20))).await;
        assert_eq!(cluster.looks(), before);
    });
}

#[test]
fn a_mark_that_cannot_be_read_holds_no_write_for_over_500_ms() {
    for machines in [1, 3] {
        simulate(async {
            let cluster = Cluster::start(2, machines, Config::new("")).await;
            cluster.world.store.faults.lock().unreadable = Some("sealed/".into());
            let wait = cluster.longest_wait(sleep(seconds(30))).await;
            let slack = cluster.world.config.log_interval + Duration::from_millis(300);
            assert!(wait < slack, "{wait:?} with {machines} nodes");
            // Nor does it stop a writer that has been paused.
            cluster.world.hosts()[0].pause();
            sleep(seconds(3)).await;
            cluster.world.hosts()[0].resume();
            assert!(cluster.longest_wait(sleep(seconds(10))).await < seconds(2));
            cluster.audit(0).await;
        });
    }
}

#[test]
fn an_owner_that_hears_from_nobody_goes_on_by_the_mark() {
    simulate(async {
        let cluster = trio(3).await;
        sleep(seconds(2)).await;
        for machine in [COORDINATOR, STANDBY] {
            cluster.world.hosts()[machine].pause();
            cluster.clients.avoided.lock().insert(machine);
        }
        let wait = cluster.longest_wait(sleep(seconds(4))).await;
        assert!(wait < cluster.world.config.log_interval + Duration::from_millis(300), "{wait:?}");
    });
}
