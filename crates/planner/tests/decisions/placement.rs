//! Who owns and who follows, as members come and go and the load changes.

use std::collections::{BTreeMap, BTreeSet};

use treering_core::DatabaseId;
use treering_map::{
    ALL_OWN_UP_TO, Holding, Map, MemberId, heartbeat::Heartbeat, message::Progress,
    timers::MAP_WRITE_GAP,
};

use super::{Bench, COORDINATOR, HALF_OF_A_DOZEN, LAYOUTS, TICK, seconds};

const HOT: DatabaseId = DatabaseId { epoch: 0, range: 0 };

impl Bench {
    /// Each owner with each of its standbys.
    pub fn pairs(&self) -> BTreeSet<[u64; 2]> {
        let pair = |holding: Holding| {
            [holding.lease(), holding.standby()].map(|lease| lease.unwrap().member.0)
        };
        self.map().databases().map(|database| pair(database.holding)).collect()
    }

    /// All own, or half do. Each log has a standby of its own, and no member is idle.
    #[track_caller]
    fn assert_paired(&self) {
        let pairs = self.pairs();
        let all = self.running.len();
        let logs = if all <= self.all_own_up_to { all } else { all / 2 };
        let [owners, standbys] =
            [0, 1].map(|side| BTreeSet::from_iter(pairs.iter().map(|pair| pair[side])).len());
        let members = BTreeSet::from_iter(pairs.iter().flatten()).len();
        assert_eq!([pairs.len(), owners, standbys, members], [logs, logs, logs, all], "{pairs:?}");
    }

    pub fn join(&mut self, ids: impl Iterator<Item = u64>) {
        self.running.extend(ids.map(|id| (MemberId(id), Default::default())));
    }

    /// The changes of owner in each map from the one at `first` on.
    pub fn moves_since(&self, first: usize) -> Vec<usize> {
        let moves = |old: &Map, new: &Map| {
            let both = old.databases().zip(new.databases());
            both.filter(|(old, new)| old.holding.owner() != new.holding.owner()).count()
        };
        self.stored[first - 1..].windows(2).map(|pair| moves(&pair[0].1, &pair[1].1)).collect()
    }
}

/// Has those that can answer for a database share so many cores of queries.
fn add_queries(map: &Map, beat: &mut Heartbeat, id: DatabaseId, cores: f32) {
    let owner = map.holding(id).and_then(Holding::owner);
    let servers = Vec::from_iter(owner.into_iter().chain(map.followers(id)));
    if servers.contains(&beat.from) {
        let used = (cores / servers.len() as f32).min(beat.cores * (1.0 - beat.busy));
        beat.busy += used / beat.cores;
        beat.query_cores.push((id, used));
    }
}

#[test]
fn half_of_the_writers_own_and_each_other_one_stands_by_for_one_log() {
    let mut bench = Bench::owning(HALF_OF_A_DOZEN, 12);
    bench.assert_paired();
    let first = bench.stored.len();
    bench.join(12..48);
    bench.run(seconds(20));
    bench.assert_paired();
    assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 36);

    let [lost, _] = bench.pairs().pop_last().unwrap();
    let first = bench.stored.len();
    bench.running.remove(&MemberId(lost));
    bench.run(seconds(20));
    bench.join(48..49);
    bench.run(seconds(20));
    bench.assert_paired();
    assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 2, "only by the promotion");
}

#[test]
fn writers_that_join_begin_to_load_at_once_and_have_their_whole_shares_within_7_s() {
    for (layout, moves) in [(ALL_OWN_UP_TO, 9), (HALF_OF_A_DOZEN, 6)] {
        let mut bench = Bench::owning(layout, 3);
        bench.run(seconds(10));
        let first = bench.stored.len();
        bench.join(3..12);
        bench.run(seconds(7));
        bench.assert_paired();
        assert_eq!(bench.moves_since(first).iter().sum::<usize>(), moves);
        let (_, joined) =
            bench.stored[first..].iter().find(|(_, map)| map.members.len() == 12).unwrap();
        assert_eq!(joined.replicas.len(), bench.pairs().len() - 3, "one for each new owner");
    }
}

#[test]
fn nor_do_they_wait_for_their_first_databases_if_they_come_seconds_apart() {
    for layout in LAYOUTS {
        let mut bench = Bench::owning(layout, 12);
        bench.run(seconds(20));
        bench.adjust = Box::new(|_, beat| beat.warm_replicas.clear());
        let first = bench.stored.len();
        for from in (12..48).step_by(6) {
            bench.join(from..from + 6);
            bench.run(seconds(1));
        }
        bench.run(seconds(10));
        bench.adjust = Box::new(|_, _| {});
        bench.run(seconds(10));
        bench.assert_paired();
        assert_eq!(bench.moves_since(first).iter().max(), Some(&36));
    }
}

#[test]
fn a_promotion_moves_nothing_else_and_no_owner_becomes_the_next_standby() {
    let mut bench = Bench::owning(HALF_OF_A_DOZEN, 12);
    bench.run(seconds(20));
    let [lost, _] = bench.pairs().pop_last().unwrap();
    bench.adjust = Box::new(|_, beat| {
        let load = if beat.from.0 == 0 { 3 << 19 } else { 1 << 20 };
        beat.leases.iter_mut().for_each(|report| report.load_bytes_per_second = load);
    });
    bench.run(seconds(20));
    let first = bench.stored.len();
    bench.running.remove(&MemberId(lost));
    bench.run(seconds(15));
    assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 8);
    let pairs = bench.pairs();
    assert!(
        pairs.iter().all(|[_, standby]| pairs.iter().all(|[owner, _]| owner != standby)),
        "{pairs:?}"
    );
}

#[test]
fn nothing_loads_a_leavers_databases_until_it_has_flushed_and_each_then_moves_once() {
    for layout in LAYOUTS {
        let mut bench = Bench::owning(layout, 12);
        bench.join(12..48);
        bench.run(seconds(20));
        let first = bench.stored.len();
        let before = bench.pairs();
        for is_flushing in [true, false] {
            assert_eq!((bench.pairs(), bench.map().replicas.len()), (before.clone(), 0));
            bench.adjust = Box::new(move |_, beat| {
                beat.member.leaving = beat.from.0 >= 12;
                beat.is_flushing = beat.member.leaving && is_flushing;
            });
            bench.run(seconds(8));
        }
        bench.running.retain(|id, _| id.0 < 12);
        bench.run(seconds(20));
        bench.assert_paired();
        assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 36);
    }
}

/// Thirteen writers have seven owners.
#[test]
fn half_own_soon_after_a_shrink_even_if_one_leaver_is_heard_late() {
    let mut bench = Bench::owning(HALF_OF_A_DOZEN, 12);
    bench.join(12..48);
    bench.run(seconds(20));
    for (staying, length) in [(13, 2), (12, 30)] {
        bench.adjust = Box::new(move |_, beat| {
            beat.member.leaving = (12..60 - staying).contains(&beat.from.0)
        });
        bench.run(seconds(length));
    }
    assert!(bench.pairs().len() <= 6, "a log too many");
}

#[test]
fn no_standby_becomes_an_owner_in_place_of_a_newcomer_that_is_yet_to_be_called() {
    let mut bench = Bench::owning(HALF_OF_A_DOZEN, 12);
    bench.run(seconds(20));
    let first = bench.stored.len();
    let map = bench.map().clone();
    let heartbeat = bench.heartbeat(MemberId(12), Default::default());
    bench.planner.roster.answer(heartbeat, &map, bench.now);
    bench.run(seconds(1) / 2);
    assert_eq!(bench.map().members.len(), 13);
    bench.join(12..13);
    bench.run(seconds(20));
    let owners =
        |map: &Map| BTreeSet::from_iter(map.awake().map(|database| database.holding.owner()));
    let mut new =
        BTreeSet::from_iter(bench.stored[first..].iter().flat_map(|stored| owners(&stored.1)));
    new.retain(|id| !owners(&map).contains(id));
    assert_eq!(new, [Some(MemberId(12))].into());
}

#[test]
fn the_map_that_admits_a_newcomer_waits_until_it_has_been_called_and_has_it_load() {
    let mut bench = Bench::with_members(3);
    while bench.now < bench.stored.last().unwrap().0 + MAP_WRITE_GAP
        || bench.now.subsec_millis() % 250 != 100
    {
        bench.run(TICK);
    }
    let map = bench.map().clone();
    let heartbeat = bench.heartbeat(MemberId(3), Default::default());
    bench.planner.roster.answer(heartbeat, &map, bench.now);
    bench.join(3..4);
    bench.run(seconds(1) / 2);
    assert!(bench.map().replicas.values().any(|replicas| replicas.contains(&MemberId(3))));
}

#[test]
fn an_owner_that_stops_is_replaced_by_its_standby_alone() {
    // One that has four databases of its own then passes three on.
    for (layout, logs_and_moves) in [(ALL_OWN_UP_TO, (11, 7)), (HALF_OF_A_DOZEN, (6, 8))] {
        let mut bench = Bench::owning(layout, 12);
        bench.run(seconds(10));
        let [leaver, _] = bench.pairs().pop_last().unwrap();
        let first = bench.stored.len();
        bench.adjust = Box::new(move |_, beat| beat.member.leaving = beat.from.0 == leaver);
        bench.run(seconds(20));
        assert_eq!(
            (bench.pairs().len(), bench.moves_since(first).iter().sum::<usize>()),
            logs_and_moves
        );
    }
}

#[test]
fn a_new_holder_has_loaded_a_database_before_its_standby_is_dismissed() {
    standbys_stay_warm_in_a_growth(HALF_OF_A_DOZEN);
}

/// An owner cannot follow its own database, though it may be the taker's standby.
#[test]
fn so_has_each_new_standby_where_all_own() {
    standbys_stay_warm_in_a_growth(ALL_OWN_UP_TO);
}

fn standbys_stay_warm_in_a_growth(layout: usize) {
    let mut bench = Bench::owning(layout, 3);
    bench.join(3..12);
    bench.run(seconds(20));
    bench.assert_paired();
    for pair in bench.stored.windows(2) {
        for (old, new) in pair[0].1.databases().zip(pair[1].1.databases()) {
            if let (Some(_), Some(next)) = (old.holding.standby(), new.holding.standby()) {
                assert!(
                    pair[0].1.followers(old.id).any(|id| id == next.member),
                    "a cold standby: {old:?} {new:?}"
                );
            }
        }
    }
}

#[test]
fn a_logs_databases_change_their_standby_together() {
    let mut bench = Bench::owning(HALF_OF_A_DOZEN, 11);
    bench.run(seconds(20));
    let before = bench.pairs();
    bench.adjust = Box::new(|_, beat| beat.warm_replicas.truncate(3));
    bench.join(11..12);
    bench.run(seconds(20));
    assert_eq!((bench.pairs(), bench.map().replicas.is_empty()), (before, false));
    bench.adjust = Box::new(|_, _| {});
    bench.run(seconds(5));
    bench.assert_paired();
}

#[test]
fn more_writers_own_for_as_long_as_writes_strain_the_owners() {
    let mut bench = Bench::owning(HALF_OF_A_DOZEN, 12);
    for (share_each, owners) in [(0.05, 6), (0.1, 10), (0.05, 6)] {
        bench.adjust = Box::new(move |map, beat| {
            let owned =
                map.databases().filter(|database| database.holding.owner() == Some(beat.from));
            beat.busy = share_each * owned.count() as f32;
        });
        bench.run(seconds(120));
        assert_eq!(bench.pairs().len(), owners);
    }
}

#[test]
fn a_hot_database_gets_replicas_on_query_nodes_within_seconds_and_loses_them_when_it_cools() {
    let mut bench = Bench::with_members(3);
    let with_queries = |cores| {
        Box::new(move |map: &Map, beat: &mut Heartbeat| {
            beat.member.roles.writer = beat.from.0 < 3;
            add_queries(map, beat, HOT, cores);
        })
    };
    bench.adjust = with_queries(2.0);
    bench.join(3..30);
    bench.run(seconds(10));
    assert!(bench.map().replicas.is_empty());

    bench.adjust = with_queries(20.0);
    bench.run(seconds(10));
    let replicas = bench.map().replicas.clone();
    assert_eq!(replicas[&HOT].len(), 5, "7 nodes use about 75% of their four cores each");
    bench.run(seconds(100));
    assert_eq!(bench.map().replicas, replicas);

    bench.adjust = with_queries(0.5);
    bench.run(seconds(90));
    assert!(bench.map().replicas.is_empty());
}

#[test]
fn a_database_whose_queries_queue_gets_a_replica_though_no_holder_looks_busy() {
    let mut bench = Bench::with_members(3);
    bench.adjust = Box::new(|_, beat| {
        if beat.from.0 == 3 {
            beat.member.roles.writer = false;
        } else {
            beat.query_cores = vec![(HOT, 0.5)];
            beat.spilled_cores = vec![(HOT, 0.5)];
        }
    });
    bench.join(3..4);
    bench.run(seconds(10));
    assert!(bench.map().replicas[&HOT].iter().map(|member| member.0).eq([3]));
}

#[test]
fn so_does_one_whose_holders_are_left_only_a_sliver_of_their_cores() {
    let mut bench = Bench::with_members(3);
    bench.adjust = Box::new(|_, beat| {
        if beat.from.0 == 3 {
            beat.member.roles.writer = false;
        } else {
            beat.query_cores = vec![(HOT, 0.1)];
            beat.spilled_cores = vec![(HOT, 0.1)];
        }
    });
    bench.join(3..4);
    for _ in 0..12 {
        bench.run(seconds(10));
        assert!(bench.map().replicas[&HOT].iter().map(|member| member.0).eq([3]));
    }
}

#[test]
fn and_one_whose_holders_are_no_queriers() {
    let mut bench = Bench::with_members(3);
    bench.adjust = Box::new(|_, beat| {
        let roles = &mut beat.member.roles;
        roles.writer = beat.from.0 < 3;
        roles.querier = beat.from.0 >= 3;
        if beat.from.0 == 3 {
            beat.busy = 1.0;
            beat.query_cores = vec![(HOT, 3.9)];
        }
    });
    bench.join(3..6);
    bench.run(seconds(10));
    assert!(bench.map().replicas[&HOT].iter().any(|member| member.0 > 3));
}

#[test]
fn owners_trade_databases_until_their_queries_and_writes_are_even() {
    let mut bench = Bench::with_members(4);
    // Dealt in runs, these four have one owner.
    let asked = [0, 1, 2, 3].map(|range| DatabaseId { range, ..HOT });
    bench.adjust = Box::new(move |map, beat| {
        beat.leases.iter_mut().for_each(|report| report.load_bytes_per_second = 1 << 20);
        asked.into_iter().for_each(|id| add_queries(map, beat, id, 0.3));
    });
    bench.run(seconds(120));
    let owners = BTreeSet::from(asked.map(|id| bench.map().holding(id).unwrap().owner()));
    assert_eq!(owners.len(), 4);
}

#[test]
fn but_a_flood_of_queries_leaves_no_owner_with_far_more_writes() {
    for (layout, most) in [(ALL_OWN_UP_TO, 5), (HALF_OF_A_DOZEN, 9)] {
        let mut bench = Bench::owning(layout, 12);
        bench.adjust = Box::new(|map, beat| {
            beat.leases.iter_mut().for_each(|report| report.load_bytes_per_second = 4 << 20);
            let hot = map.databases().filter(|database| database.id.range < 3);
            let owned = hot.filter(|database| database.holding.owner() == Some(beat.from));
            beat.query_cores = owned.map(|database| (database.id, 3.0)).collect();
        });
        bench.run(seconds(150));
        assert!(bench.shares().iter().max() <= Some(&most), "{:?}", bench.shares());
    }
}

#[test]
fn a_new_epoch_cuts_a_much_queried_range_finer_and_keeps_other_keys_on_their_node() {
    let mut bench = Bench::with_members(3);
    bench.join(3..6);
    bench.run(seconds(20));
    bench.scale(24);
    bench.run(seconds(60));
    let [old, new] = &bench.map().epochs[..] else { panic!() };
    let owners = |key| [old, new].map(|epoch| epoch.holdings[epoch.range_of(key)].owner());
    let kept = bench.keys().map(owners).filter(|[old, new]| old == new).count();
    assert!(kept > 950, "{kept} of 1000");

    let hot = DatabaseId { epoch: 1, range: 0 };
    let keys = new.keys(0);
    bench.adjust = Box::new(move |map, beat| {
        beat.leases.iter_mut().for_each(|report| report.load_bytes_per_second = 1 << 20);
        add_queries(map, beat, hot, 0.6);
    });
    bench.run(seconds(100));
    bench.scale(24);
    bench.run(seconds(5));
    assert_eq!(bench.map().epochs[2].range_of(keys.last), 11, "it is half of all cost");
}

#[test]
fn a_range_that_moves_just_after_a_cutover_takes_its_ancestor_along() {
    let mut bench = Bench::with_members(3);
    bench.scale(12);
    bench.run(seconds(5));
    while bench.map().time < bench.map().epochs[1].start {
        bench.run(seconds(1));
    }
    bench.join(3..4);
    bench.run(seconds(10));
    assert_eq!(bench.shares(), [3; 4]);
    let [old, new] = &bench.map().epochs[..] else { panic!() };
    assert_eq!(old.firsts, new.firsts);
    let is_scattered = bench.map().databases().any(|database| {
        database.holding.owner().is_some() && bench.map().is_scattered(database.id)
    });
    assert!(!is_scattered, "an unsplit range has left its ancestor");
}

#[test]
fn standbys_and_the_deputy_are_in_other_zones_and_a_lost_zone_opens_nothing_cold() {
    for (layout, in_each_zone) in [(ALL_OWN_UP_TO, 4), (HALF_OF_A_DOZEN, 2)] {
        let mut bench = Bench::adjusted(layout, 12, |_, beat| {
            beat.member.zone = Some((beat.from.0 / 4).to_string())
        });
        bench.run(seconds(5));
        let pairs = bench.pairs();
        let before = bench.map().clone();
        assert!(pairs.iter().all(|[owner, standby]| owner / 4 != standby / 4), "{pairs:?}");
        assert_eq!(
            Vec::from_iter(pairs.iter().map(|[owner, _]| owner / 4)),
            [0, 1, 2].map(|zone| vec![zone; in_each_zone]).concat()
        );
        assert!(before.deputy.unwrap().member.0 >= 4);
        bench.assert_paired();

        let first = bench.stored.len();
        bench.running.retain(|id, _| id.0 < 8);
        bench.run(seconds(5));
        let opens_nothing = |old: &Map, new: &Map| {
            new.databases()
                .all(|database| old.grants(database.id, database.holding.lease().unwrap().token))
        };
        assert!(
            bench.stored[first - 1..].windows(2).all(|pair| opens_nothing(&pair[0].1, &pair[1].1))
        );
        assert!(bench.map().databases().all(|database| database.holding.owner().unwrap().0 < 8));
        // Standbys that own too then even their shares by handoffs.
        assert!(layout == ALL_OWN_UP_TO || opens_nothing(&before, bench.map()));
    }
}

fn with_an_active_zone() -> Bench {
    Bench::adjusted(ALL_OWN_UP_TO, 12, |_, beat| {
        beat.member.is_reserve = beat.from.0 < 6;
        beat.member.zone = Some(beat.member.is_reserve.to_string());
    })
}

/// Each writer of that zone owns, and has a standby of its own outside it.
fn are_active(bench: &Bench) -> bool {
    let pairs = bench.pairs();
    (pairs.len(), BTreeSet::from_iter(pairs.iter().flatten()).len()) == (6, 12)
        && pairs.iter().all(|&[owner, standby]| standby < 6 && owner >= 6)
}

#[test]
fn the_active_zone_gets_its_databases_back() {
    let mut bench = with_an_active_zone();
    assert!(are_active(&bench));
    bench.running.retain(|id, _| id.0 < 6);
    bench.run(seconds(20));
    bench.join(12..18);
    bench.run(seconds(20));
    assert!(are_active(&bench));
}

#[test]
fn so_it_does_after_a_promotion_for_which_no_member_left() {
    let mut bench = with_an_active_zone();
    bench.run(seconds(20));
    let [_, standby] = bench.pairs().pop_last().unwrap();
    let before = bench.map().generation;
    let name_zones = std::mem::replace(&mut bench.adjust, Box::new(|_, _| {}));
    bench.adjust = Box::new(move |map, beat| {
        name_zones(map, beat);
        for report in &mut beat.leases {
            if beat.from.0 == standby && report.target.token.0 <= before {
                report.progress = Progress::Serving;
            }
        }
    });
    let first = bench.stored.len();
    bench.run(seconds(15));
    assert!(are_active(&bench), "{:?}", bench.pairs());
    assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 16, "there and back");
}

#[test]
fn at_480_writers_moves_and_evictions_come_a_bounded_number_at_a_time() {
    let mut bench = Bench::with_members(120);
    let first = bench.stored.len();
    bench.join(120..480);
    bench.run(seconds(30));
    bench.assert_paired();
    assert_eq!(bench.moves_since(first).iter().max(), Some(&96));

    let first = bench.stored.len();
    bench.running.retain(|id, _| id.0 < 144);
    bench.run(seconds(5));
    let sizes = Vec::from_iter(bench.stored[first..].iter().map(|(_, map)| map.members.len()));
    assert!(sizes.contains(&420) && sizes.iter().all(|&size| size > 300), "{sizes:?}");
}

#[test]
fn a_database_that_loses_owner_and_standby_goes_to_its_warm_replica() {
    let mut bench = Bench::with_members(12);
    let mut databases = bench.map().databases();
    let hot = databases
        .find(|database| database.holding.leases().all(|lease| lease.member != COORDINATOR));
    let hot = hot.unwrap().id;
    drop(databases);
    bench.adjust = Box::new(move |map, beat| add_queries(map, beat, hot, 8.0));
    bench.run(seconds(10));
    let replicas = bench.map().replicas[&hot].clone();
    let holders = Vec::from_iter(bench.map().holding(hot).unwrap().leases());
    bench.running.retain(|id, _| holders.iter().all(|lease| lease.member != *id));
    bench.run(seconds(2));
    assert!(replicas.contains(&bench.map().holding(hot).unwrap().owner().unwrap()));
}

/// Both holders answer queries, so two that stood by for each other could pass none on to the rest.
#[test]
fn the_founders_standbys_make_one_ring_and_no_joiners_stand_by_for_each_other() {
    let plain: fn(&Map, &mut Heartbeat) = |_, _| {};
    let zoned: fn(&Map, &mut Heartbeat) =
        |_, beat| beat.member.zone = Some((beat.from.0 % 3).to_string());
    for adjust in [plain, zoned] {
        let mut bench = Bench::adjusted(ALL_OWN_UP_TO, 12, adjust);
        let standby_of = BTreeMap::from_iter(bench.pairs().into_iter().map(<(u64, u64)>::from));
        let ring = std::iter::successors(Some(0), |owner| Some(standby_of[owner]));
        assert_eq!(BTreeSet::from_iter(ring.take(12)).len(), 12, "{standby_of:?}");
        bench.join(12..48);
        bench.run(seconds(20));
        bench.assert_paired();
        let pairs = bench.pairs();
        assert!(pairs.iter().all(|&[owner, standby]| !pairs.contains(&[standby, owner])));
    }
}
