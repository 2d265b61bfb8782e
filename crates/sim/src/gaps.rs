//! Gaps in a log: only a lost slot makes one, every lost slot does, and each has a way out.

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_bucket::Bucket;
use treering_context::Config;
use treering_core::{DatabaseId, Error, KeySet, Signal, TimeRange, Timestamp};
use treering_database::manifest::{Gap, Manifest, Stored};
use treering_map::{Scaling, layout, message::Target};
use treering_wal::{Scanner, Slot};

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, LONGER_TICK, seconds},
    damage::count,
    simulate,
    store::Client,
};

const FIRST: DatabaseId = DatabaseId { epoch: 0, range: 0 };
const QUIET: DatabaseId = DatabaseId { epoch: 1, range: 1 };

impl Cluster {
    pub(super) fn bucket(&self) -> Bucket {
        Bucket::data(Client::new(&self.world, None, false))
    }

    pub(super) async fn manifest(&self, id: DatabaseId) -> Manifest {
        Manifest::clone(&Stored::load(&self.bucket(), id, 1).await.unwrap().manifest)
    }

    /// One node with two databases.
    async fn with_a_quiet_database(seed: u64) -> Self {
        let cluster = Self::start(seed, 1, hurried(DAY)).await;
        cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(60)).await;
        cluster
    }

    /// Each answer must be whole, or an error.
    async fn query_each_signal(&self) {
        for signal in Signal::ALL {
            let all = selection(signal, KeySet::all(), TimeRange::ALL);
            let _ = self.clients.query_any_node(all).await;
        }
        self.assert_only_queries_failed();
    }

    /// Runs the command that queries and `fsck` advise once a log that had lost its end is back.
    async fn end_the_log(&self) {
        let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
        let error = self.clients.query_any_node(all).await.unwrap_err().to_string();
        let log = error.split_once("`treering accept-loss ").unwrap().1.split('`').next().unwrap();
        assert!(log.ends_with("/log"), "{error}");
        assert!(self.problems().await.contains(&format!("accept-loss {log}`")));
        let said = self.node(0).accept_loss(log).await.unwrap();
        assert!(said.iter().all(|line| line.starts_with("nothing: ")), "{said:?}");
    }

    async fn keep_the_other_busy(&self, requests: usize) {
        for _ in 0..requests {
            self.clients.send(Signal::Logs, self.clients.records(1, 1, self.world.now())).await;
        }
    }
}

#[test]
fn slots_that_are_trimmed_between_a_listing_and_its_reads_are_not_lost() {
    simulate(async {
        let cluster = Cluster::with_a_quiet_database(50).await;
        cluster.keep_the_other_busy(10).await;
        let log = cluster.manifest(QUIET).await.logs[0];
        let owner = Target { database: QUIET, token: log.token };
        let mut scanner = Scanner::new(cluster.bucket(), log.source, owner, 0);
        let listed = cluster.world.store.find("/log/");
        cluster.world.store.faults.lock().slot_transfer = seconds(3600);
        let trim = async {
            cluster.keep_the_other_busy(100).await;
            assert!(listed.iter().all(|(path, _)| cluster.objects_with(path.as_ref()) == 0));
            cluster.world.store.faults.lock().slot_transfer = seconds(0);
        };
        let (slots, ()) = futures::join!(scanner.read_on(), trim);
        assert_eq!(Vec::from_iter(slots.unwrap().iter().map(Slot::path)), Vec::<Path>::new());
    });
}

#[test]
fn a_gap_that_was_recorded_for_a_trimmed_slot_closes_by_itself() {
    simulate(async {
        let cluster = Cluster::with_a_quiet_database(51).await;
        cluster.keep_the_other_busy(100).await;
        cluster.kill(0).await;
        let mut manifest = cluster.manifest(QUIET).await;
        let log = manifest.logs[0];
        let path = Slot::at(log.source, Target { database: QUIET, token: log.token }, 3).path();
        assert_eq!(cluster.objects_with(path.as_ref()), 0);
        let gap = Gap {
            object: path.to_string(),
            cause: format!("object {path} is missing"),
            slots: vec![(log, 3), (log, 4)],
            time: TimeRange::ALL,
            bytes: 100,
            files: Default::default(),
        };
        manifest.tables.iter_mut().for_each(|table| table.gaps.push(gap.clone()));
        cluster.world.store.tamper(&layout::manifest(QUIET), Some(manifest.encode()));
        cluster.world.boot(0);
        sleep(seconds(60)).await;
        assert_eq!((cluster.audit(0).await, cluster.problems().await), (100, String::new()));
    });
}

#[test]
fn the_loss_of_an_idle_logs_last_slots_is_noticed() {
    for lost in [1, 2, 9, 12] {
        simulate(async {
            let cluster = Cluster::start(52, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 12).await;
            sleep(seconds(2)).await;
            cluster.kill(0).await;
            let slots = cluster.world.store.find("/log/").split_off(12 - lost);
            slots.iter().for_each(|(path, _)| cluster.world.store.tamper(path, None));
            assert!(cluster.problems().await.contains(slots[0].0.as_ref()));
            cluster.world.boot(0);
            sleep(seconds(600)).await;
            cluster.assert_queries_name(&slots[0].0).await;
            cluster.assert_new_records_work().await;
            cluster.put_back(slots);
            sleep(seconds(180)).await;
            assert_eq!(cluster.clients.audit(&cluster.world.hosts()[0]).await, 75);
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn the_loss_of_a_busy_logs_last_three_seconds_is_noticed() {
    let ticks = [LONGER_TICK, Config::new("").log_interval];
    for (seed, log_interval) in (0..10).flat_map(|seed| ticks.map(|tick| (seed, tick))) {
        simulate(async {
            let cluster = Cluster::start(seed, 1, Config { log_interval, ..Config::new("") }).await;
            cluster.under_load(seconds(1) / 10, 5, sleep(seconds(14 + seed))).await;
            cluster.kill(0).await;
            let lost = seconds(3).div_duration_f64(log_interval).ceil() as usize;
            for (path, _) in cluster.world.store.find("/log/").iter().rev().take(lost) {
                cluster.world.store.tamper(path, None);
            }
            assert!(cluster.problems().await.contains("is missing"), "seed {seed}");
        });
    }
}

/// Unless its end was noted, the bucket is then that of a writer which died before the slot landed.
#[test]
fn a_slot_that_is_lost_as_its_writer_dies_is_named_or_takes_only_its_own_records() {
    let goes_unnoticed = async |seed| {
        let cluster = Cluster::start(seed, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 12).await;
        cluster.kill(0).await;
        let (last, _) = cluster.world.store.find("/log/").remove(11);
        cluster.world.store.tamper(&last, None);
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        let is_unnoticed = cluster.problems().await.is_empty();
        match is_unnoticed {
            true => assert_eq!(count(&cluster, Signal::Logs).await, 55),
            false => cluster.assert_queries_name(&last).await,
        }
        is_unnoticed
    };
    assert!((50..58).filter(|&seed| simulate(goes_unnoticed(seed))).count() > 0);
}

/// Kills a writer, cuts its note short and loses the last of its twelve slots. Returns the sound note.
async fn damage_a_note(lost: usize) -> (Cluster, (Path, Bytes)) {
    let cluster = Cluster::start(52, 1, Config::new("")).await;
    cluster.send_now(Signal::Logs, 12).await;
    sleep(seconds(8)).await;
    cluster.kill(0).await;
    let mut slots = cluster.take_away("/log/");
    slots.truncate(12 - lost);
    let (note, bytes) = cluster.take_away("ends/").remove(0);
    cluster.put_back([slots, vec![(note.clone(), bytes.slice(..20))]].concat());
    (cluster, (note, bytes))
}

#[test]
fn a_lost_log_is_not_collected_while_a_manifest_cannot_be_read() {
    simulate(async {
        let (cluster, (note, _)) = damage_a_note(12).await;
        cluster.world.store.faults.lock().unreadable = Some("manifest".into());
        cluster.world.boot(0);
        sleep(seconds(600)).await;
        assert_eq!(cluster.objects_with(note.as_ref()), 1, "nothing shows the loss any more");
        cluster.world.store.faults.lock().unreadable = None;
        sleep(seconds(200)).await;
        cluster.assert_queries_name(&note).await;
    });
}

#[test]
fn once_a_note_is_back_no_error_names_a_slot_that_never_was() {
    simulate(async {
        let (cluster, note) = damage_a_note(0).await;
        cluster.world.boot(0);
        sleep(seconds(30)).await;
        cluster.assert_queries_name(&note.0).await;
        cluster.put_back(vec![note.clone()]);
        sleep(seconds(160)).await;
        cluster.assert_queries_name(&note.0).await;
        cluster.end_the_log().await;
        assert_eq!(count(&cluster, Signal::Logs).await, 60);
    });
}

/// The bucket is then that of a writer which stopped at the older note, so no note that is put back can close a gap.
#[test]
fn an_older_note_that_is_put_back_hides_no_lost_slot() {
    simulate(async {
        let cluster = Cluster::start(52, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 6).await;
        sleep(seconds(8)).await;
        let earlier_slots = cluster.world.store.find("/log/");
        let (note, older) = cluster.world.store.find("ends/").remove(0);
        cluster.send_now(Signal::Logs, 6).await;
        sleep(seconds(8)).await;
        cluster.kill(0).await;
        cluster.take_away("/log/");
        cluster.put_back(earlier_slots);
        cluster.world.store.tamper(&note, Some(older.slice(..8)));
        cluster.world.boot(0);
        sleep(seconds(30)).await;
        cluster.world.store.tamper(&note, Some(older));
        sleep(seconds(160)).await;
        cluster.assert_queries_name(&note).await;
    });
}

#[test]
fn a_note_that_is_put_back_and_shows_lost_slots_has_queries_name_the_log() {
    for lost in [1, 3, 12] {
        simulate(async {
            let (cluster, note) = damage_a_note(lost).await;
            let log = treering_wal::LogId::parse(&note.0).unwrap().folder();
            cluster.world.boot(0);
            sleep(seconds(30)).await;
            cluster.put_back(vec![note]);
            sleep(seconds(600)).await;
            cluster.assert_queries_name(&log).await;
        });
    }
}

#[test]
fn a_log_whose_note_is_damaged_is_not_taken_to_be_whole() {
    for lost in [0, 3, 12] {
        simulate(async {
            let (cluster, (note, _)) = damage_a_note(lost).await;
            assert!(cluster.problems().await.contains(note.as_ref()));
            cluster.world.boot(0);
            sleep(seconds(600)).await;
            cluster.assert_queries_name(&note).await;
            let gap = cluster.manifest(FIRST).await.gaps().next().unwrap().object.clone();
            cluster.node(0).accept_loss(&gap).await.unwrap();
            sleep(seconds(600)).await;
            assert_eq!(count(&cluster, Signal::Logs).await as usize, 60 - 5 * lost);
            assert_eq!(cluster.problems().await, "");
        });
    }
}

/// The lost log's last slots were stored after its end was noted, and perhaps after a flush.
async fn lose_a_busy_log(seed: u64, config: Config) -> (Cluster, Vec<(Path, Bytes)>) {
    let cluster = Cluster::start(seed, 1, config).await;
    cluster.under_load(seconds(1) / 10, 5, sleep(seconds(14 + seed))).await;
    cluster.kill(0).await;
    let slots = cluster.take_away("writer/");
    assert!(cluster.problems().await.contains("is missing"));
    cluster.world.boot(0);
    sleep(seconds(200)).await;
    (cluster, slots)
}

#[test]
fn a_busy_log_that_is_lost_whole_hides_nothing_and_can_be_restored() {
    for (seed, config) in (0..8).zip([Config::new(""), hurried(DAY)].into_iter().cycle()) {
        simulate(async {
            let (cluster, slots) = lose_a_busy_log(seed, config).await;
            for (signal, ago) in
                Signal::ALL.into_iter().flat_map(|signal| (195..215).map(move |ago| (signal, ago)))
            {
                let since = cluster.world.now().plus_nanos(-ago * 1_000_000_000);
                let recent =
                    selection(signal, KeySet::all(), TimeRange::new(since, Timestamp::MAX));
                let _ = cluster.clients.query_any_node(recent).await;
            }
            cluster.put_back(slots);
            sleep(seconds(160)).await;
            cluster.end_the_log().await;
            cluster.clients.audit(&cluster.world.hosts()[0]).await;
            cluster.assert_only_queries_failed();
            assert_eq!(cluster.problems().await, "");
        });
    }
}

#[test]
fn no_answer_is_short_however_a_busy_log_is_copied_back() {
    for seed in 0..8 {
        simulate(async {
            let (cluster, mut slots) = lose_a_busy_log(seed, Config::new("")).await;
            let world = &cluster.world;
            if seed % 2 == 0 {
                slots.sort_by_cached_key(|_| world.pick(0..1000));
            }
            while !slots.is_empty() {
                let some = world.pick(0..slots.len() as u64 / 2 + 1) as usize + 1;
                cluster.put_back(slots.drain(..some).collect());
                world.chance(0.2).then(|| world.boot(0));
                sleep(seconds([15, 200, 4000][world.pick(0..3) as usize])).await;
                cluster.query_each_signal().await;
            }
            sleep(seconds(160)).await;
            cluster.end_the_log().await;
            cluster.clients.audit(&world.hosts()[0]).await;
            cluster.assert_only_queries_failed();
            assert_eq!(cluster.problems().await, "");
            sleep(seconds(600)).await;
            assert_eq!(cluster.manifest(FIRST).await.needed_logs().count(), 1);
        });
    }
}

#[test]
fn a_log_cannot_be_called_whole_while_a_slot_of_it_is_known_to_be_lost() {
    simulate(async {
        let (cluster, mut slots) = lose_a_busy_log(0, Config::new("")).await;
        let (hole, _) = slots.remove(3);
        cluster.put_back(slots);
        let log = hole.as_ref().rsplit_once('/').unwrap().0;
        let refusal = cluster.node(0).accept_loss(log).await.unwrap_err();
        assert!(refusal.to_string().contains(hole.as_ref()), "{refusal}");
        cluster.query_each_signal().await;
    });
}

#[test]
fn a_gap_that_format_2_had_guessed_to_be_filled_awaits_the_command() {
    simulate(async {
        let (cluster, slots) = lose_a_busy_log(0, Config::new("")).await;
        cluster.kill(0).await;
        cluster.put_back(slots);
        let mut manifest = cluster.manifest(FIRST).await;
        let gaps = manifest.tables.iter_mut().flat_map(|table| &mut table.gaps);
        gaps.filter(|gap| gap.open_ends().next().is_some()).for_each(|gap| gap.cause.clear());
        cluster.world.store.tamper(&layout::manifest(FIRST), Some(manifest.encode()));
        cluster.world.boot(0);
        sleep(seconds(160)).await;
        cluster.end_the_log().await;
        cluster.clients.audit(&cluster.world.hosts()[0]).await;
        cluster.assert_only_queries_failed();
    });
}

/// Puts back the slots up to the last that `ends/` knows of, and returns the others.
async fn restore_in_part(seed: u64) -> (Cluster, Vec<(Path, Bytes)>) {
    let (cluster, mut slots) = lose_a_busy_log(seed, Config::new("")).await;
    let manifest = cluster.manifest(FIRST).await;
    let known = Vec::from_iter(manifest.gaps().flat_map(|gap| gap.slots(FIRST)));
    let last = slots.iter().rposition(|object| known.iter().any(|slot| slot.path() == object.0));
    let rest = slots.split_off(last.unwrap() + 1);
    cluster.put_back(slots);
    (cluster, rest)
}

#[test]
fn a_refused_accept_loss_closes_no_gap_while_its_log_is_coming_back() {
    let unnoted_slots = async |seed| {
        let (cluster, rest) = restore_in_part(seed).await;
        for gap in cluster.manifest(FIRST).await.gaps() {
            assert!(cluster.node(0).accept_loss(&gap.object).await.is_err());
        }
        sleep(seconds(20)).await;
        cluster.query_each_signal().await;
        cluster.put_back(rest.clone());
        sleep(seconds(160)).await;
        cluster.end_the_log().await;
        cluster.clients.audit(&cluster.world.hosts()[0]).await;
        cluster.assert_only_queries_failed();
        rest.len()
    };
    let counts = Vec::from_iter((0..6).map(|seed| simulate(unnoted_slots(seed))));
    println!("slots after the note: {counts:?}");
    assert!(counts.iter().any(|&count| count >= 2));
}

#[test]
fn a_slot_that_comes_back_just_after_a_look_is_noticed_within_160_s() {
    for signal in Signal::ALL {
        simulate(async {
            let cluster = Cluster::start(58, 1, Config::new("")).await;
            cluster.send_now(signal, 4).await;
            let slot = cluster.world.store.find("/log/").remove(1);
            cluster.restart_with(&slot.0, None).await;
            sleep(seconds(600)).await;
            let looks = cluster.node(0).counters().databases_failed;
            while cluster.node(0).counters().databases_failed == looks {
                sleep(seconds(1) / 100).await;
            }
            cluster.put_back(vec![slot]);
            sleep(seconds(159)).await;
            assert_eq!(count(&cluster, signal).await, 20);
        });
    }
}

#[test]
fn a_whole_log_is_given_up_in_a_few_commands() {
    simulate(async {
        let (cluster, _) = lose_a_busy_log(30, Config::new("")).await;
        let id = DatabaseId { epoch: 0, range: 0 };
        let mut commands = 0;
        assert!(cluster.manifest(id).await.gaps().all(|gap| gap.bytes <= 1 << 26));
        while let Some(gap) = cluster.manifest(id).await.gaps().next() {
            cluster.node(0).accept_loss(&gap.object).await.unwrap();
            sleep(seconds(10)).await;
            commands += 1;
        }
        assert!((1..=3).contains(&commands), "{commands}");
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn many_lost_slots_are_given_up_in_one_command() {
    simulate(async {
        let cluster = Cluster::start(31, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 40).await;
        cluster.kill(0).await;
        let lost = &cluster.world.store.find("/log/")[5..15];
        lost.iter().for_each(|slot| cluster.world.store.tamper(&slot.0, None));
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        let log = lost[0].0.as_ref().rsplit_once('/').unwrap().0;
        assert!(cluster.node(0).accept_loss(log).await.is_err(), "that only confirms a log's end");
        cluster.put_back(vec![lost[3].clone()]);
        let outcome = cluster.node(0).accept_loss(&format!("{log}/all")).await;
        assert_eq!(cluster.manifest(FIRST).await.gaps().count(), 0, "gaps are left: {outcome:?}");
        assert_eq!((outcome.unwrap().len(), count(&cluster, Signal::Logs).await), (9, 155));
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn so_is_a_whole_log_but_no_slot_of_another() {
    simulate(async {
        let (cluster, slots) = lose_a_busy_log(3, Config::new("")).await;
        let log = slots[0].0.as_ref().rsplit_once('/').unwrap().0;
        cluster.send_now(Signal::Logs, 4).await;
        let mut later = cluster.world.store.find("/log/");
        later.retain(|object| !object.0.as_ref().starts_with(log));
        let other = later.remove(later.len() - 3);
        cluster.restart_with(&other.0, None).await;
        cluster.node(0).accept_loss(&format!("{log}/all")).await.unwrap();
        sleep(seconds(15)).await;
        cluster.assert_queries_name(&other.0).await;
        cluster.put_back(vec![other]);
        sleep(seconds(160)).await;
        assert_eq!(
            (count(&cluster, Signal::Logs).await, cluster.problems().await),
            (20, String::new())
        );
    });
}

#[test]
fn a_slot_that_no_footer_describes_hides_no_later_times() {
    simulate(async {
        let cluster = Cluster::start(54, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        cluster.kill(0).await;
        cluster.take_away("ends/");
        let (path, sound) = cluster.world.store.find("/log/").pop().unwrap();
        cluster.restart_with(&path, Some(sound.slice(1..sound.len() - 5))).await;
        let horizon = cluster.world.store.map().unwrap().horizon;
        for signal in Signal::ALL {
            cluster.clients.send(signal, cluster.clients.records(5, 64, horizon)).await;
            let later = selection(signal, KeySet::all(), TimeRange::new(horizon, Timestamp::MAX));
            assert_eq!(cluster.clients.query_any_node(later).await, Ok(5));
        }
        cluster.assert_queries_name(&path).await;
    });
}

#[test]
fn a_last_slot_that_is_cut_short_hides_only_the_records_that_were_cut() {
    for (cuts_records, slots) in [(false, 4), (true, 4), (false, 300), (true, 300)] {
        simulate(async {
            let cluster = Cluster::start(54, 1, Config::new("")).await;
            cluster.send_now(Signal::Traces, 1).await;
            cluster.send_now(Signal::Logs, slots).await;
            cluster.kill(0).await;
            cluster.take_away("ends/");
            let (path, sound) = cluster.world.store.find("/log/").pop().unwrap();
            let footer = sound.windows(6).rposition(|bytes| bytes == b"TRSLOT").unwrap();
            let kept = if cuts_records { footer - 1 } else { sound.len() - 5 };
            cluster.world.store.tamper(&path, Some(sound.slice(..kept)));
            assert_eq!(cluster.problems().await.contains(path.as_ref()), cuts_records);
            cluster.world.boot(0);
            sleep(seconds(20)).await;
            assert_eq!(count(&cluster, Signal::Traces).await, 5);
            cluster.assert_new_records_work().await;
            if cuts_records {
                cluster.assert_queries_name(&path).await;
                cluster.put_back(vec![(path, sound)]);
                sleep(seconds(160)).await;
            }
            assert_eq!(cluster.clients.audit(&cluster.world.hosts()[0]).await, slots * 5 + 20);
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn a_lost_last_slot_costs_a_planned_handoff_nothing() {
    for knows_its_end in [true, false] {
        simulate(async {
            let cluster = Cluster::start(55, 2, Config::new("")).await;
            let world = &cluster.world;
            let node = cluster.node(1);
            cluster.send_now(Signal::Metrics, 12).await;
            sleep(seconds(3)).await;
            (!knows_its_end).then(|| cluster.take_away("ends/"));
            let (last, _) = world.store.find(&format!("writer/{}", node.id())).pop().unwrap();
            world.store.tamper(&last, None);
            world.hosts()[1].run(async move { node.shutdown().await }).await;
            assert_eq!(cluster.audit(0).await, 60);
        });
    }
}

#[test]
fn the_loss_of_a_slot_that_is_back_is_not_accepted() {
    for signal in Signal::ALL {
        simulate(async {
            let cluster = Cluster::start(56, 1, Config::new("")).await;
            cluster.send_now(signal, 4).await;
            let (path, sound) = cluster.world.store.find("/log/").remove(1);
            cluster.restart_with(&path, None).await;
            sleep(seconds(400)).await;
            cluster.world.store.tamper(&path, Some(sound));
            assert!(!cluster.problems().await.contains("accept-loss"));
            let refusal = cluster.node(0).accept_loss(path.as_ref()).await;
            assert!(matches!(refusal, Err(Error::Invalid(_))), "{refusal:?}");
            assert_eq!((cluster.audit(0).await, cluster.problems().await), (20, String::new()));
        });
    }
}

#[test]
fn a_second_lost_slot_is_named_and_given_up_without_the_first() {
    simulate(async {
        let cluster = Cluster::start(57, 1, Config::new("")).await;
        cluster.send_now(Signal::Metrics, 8).await;
        let slots = cluster.world.store.find("/log/");
        let first = slots[2].clone();
        let second = &slots[5].0;
        cluster.world.store.tamper(second, None);
        cluster.restart_with(&first.0, None).await;
        assert!(cluster.problems().await.contains(second.as_ref()));
        cluster.put_back(vec![first.clone()]);
        assert!(!cluster.problems().await.contains(first.0.as_ref()));
        sleep(seconds(60)).await;
        cluster.assert_queries_of(Signal::Metrics, second).await;
        let refusal = cluster.node(0).accept_loss(first.0.as_ref()).await.unwrap_err();
        assert!(refusal.to_string().contains(second.as_ref()), "{refusal}");
        cluster.node(0).accept_loss(second.as_ref()).await.unwrap();
        assert_eq!(
            (count(&cluster, Signal::Metrics).await, cluster.problems().await),
            (25, String::new())
        );
    });
}

#[test]
fn failed_takeovers_leave_nothing_behind() {
    simulate(async {
        let cluster = Cluster::start(24, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 2).await;
        let slot = cluster.world.store.find("/log/").remove(0);
        cluster.survives(Signal::Logs, slot, Some(vec![7; 99].into()), 10).await;
        let id = DatabaseId { epoch: 0, range: 0 };
        assert_eq!(cluster.manifest(id).await.needed_logs().count(), 1);

        cluster.kill(0).await;
        let copies = cluster.take_away("0-0/manifest");
        cluster.world.boot(0);
        sleep(seconds(600)).await;
        assert!(cluster.node(0).counters().databases_failed > 20);
        cluster.put_back(copies);
        sleep(seconds(600)).await;
        assert_eq!(cluster.manifest(id).await.needed_logs().count(), 1);
        let logs = cluster.bucket().subfolders(&layout::writers()).await.unwrap();
        assert!(logs.len() <= 5 && cluster.objects_with("ends/") <= 1, "{logs:?}");
    });
}
