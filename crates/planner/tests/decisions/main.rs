//! The planner alone, among members that do at once whatever the map says. No cluster runs.

mod burdens;
mod epochs;
mod health;
mod openings;
mod overload;
mod placement;
mod settling;
mod spells;
mod swaps;
mod zones;

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Key, KeyRange, Timestamp, nanos};
use treering_map::{
    ALL_OWN_UP_TO, Holding, Lease, Map, Member, MemberId, Roles, Scaling, Settings, SettingsChange,
    Token,
    heartbeat::Heartbeat,
    message::{LeaseReport, Progress, Sample, ScaleRequest, Target},
    timers::{HEARTBEAT_EVERY, LEASE, MAP_WRITE_GAP},
};
use treering_planner::{Facts, Planner, Roster, Step};

const COORDINATOR: MemberId = MemberId(0);
/// In place of [`ALL_OWN_UP_TO`], so that a dozen members show what a very large cluster does.
const HALF_OF_A_DOZEN: usize = 6;
const LAYOUTS: [usize; 2] = [ALL_OWN_UP_TO, HALF_OF_A_DOZEN];
const TICK: Duration = Duration::from_millis(50);
/// Between the keys that gateways see.
/// Each key begins a family, as new boundaries do.
const KEY_STEP: u64 = (u64::MAX / 1000) >> 32 << 32;
const DAY: Duration = Duration::from_secs(86_400);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

type Adjust = Box<dyn Fn(&Map, &mut Heartbeat)>;

struct Bench {
    /// Changes what an idle member would report.
    adjust: Adjust,
    /// Gateways see ten times as much of each of these keys as of the others.
    hot_keys: Option<KeyRange>,
    all_own_up_to: usize,
    planner: Planner,
    now: Duration,
    /// The members that send heartbeats, with their flags.
    running: BTreeMap<MemberId, Settings>,
    /// Every map that has been stored, and when.
    stored: Vec<(Duration, Map)>,
}

impl Bench {
    fn with_members(count: u64) -> Self {
        Self::owning(ALL_OWN_UP_TO, count)
    }

    fn owning(all_own_up_to: usize, count: u64) -> Self {
        Self::adjusted(all_own_up_to, count, |_, _| {})
    }

    fn adjusted(all_own_up_to: usize, count: u64, adjust: fn(&Map, &mut Heartbeat)) -> Self {
        let map = Map::empty(0, [0; 32]);
        let now = seconds(1);
        let term = Lease { member: COORDINATOR, token: Token(map.generation + 1) };
        let planner =
            Planner::new(term, &map, Roster::new(&map, all_own_up_to, now), 16 << 20, now);
        let running = (0..count).map(|id| (MemberId(id), Settings::default())).collect();
        let adjust = Box::new(adjust);
        let stored = vec![(Duration::ZERO, map)];
        let mut bench =
            Self { adjust, hot_keys: None, all_own_up_to, planner, now, running, stored };
        bench.run(seconds(5));
        bench
    }

    fn map(&self) -> &Map {
        &self.stored[self.stored.len() - 1].1
    }

    fn keys(&self) -> impl Iterator<Item = Key> {
        (0..1000).map(|key| Key(key * KEY_STEP))
    }

    fn wall(&self) -> Timestamp {
        Timestamp::from_secs(1_800_000_000).plus_nanos(nanos(self.now))
    }

    fn heartbeat(&self, from: MemberId, flags: Settings) -> Heartbeat {
        let report = |(target, progress)| LeaseReport {
            target,
            progress,
            load_bytes_per_second: 0,
            is_bloated: false,
            backup: Default::default(),
            is_loading: false,
            lender: None,
            resident_share: 0.0,
            cannot_sleep: false,
            is_idle: false,
            fenced: None,
        };
        let held = self.map().databases().flat_map(|database| {
            let leases = database.holding.leases().filter(|lease| lease.member == from);
            let follows = move |lease| {
                database.holding.standby() == Some(lease) && !database.holding.is_moving()
            };
            leases.map(move |lease| {
                let progress = if follows(lease) { Progress::Following } else { Progress::Serving };
                (Target { database: database.id, token: lease.token }, progress)
            })
        });
        let followed = self.map().replicas.iter().filter(|(_, members)| members.contains(&from));
        let address = format!("node-{}", from.0);
        let roles = Roles::ALL;
        Heartbeat {
            from,
            to: self.map().coordinator,
            sent_at: self.now,
            unanswered_for: Duration::ZERO,
            member: Member::new(address, roles),
            gone: false,
            is_flushing: false,
            offers: Vec::new(),
            awaits_open_epoch: false,
            wall: self.wall(),
            map_age: Duration::ZERO,
            delays: Default::default(),
            cores: 4.0,
            busy: 0.03,
            spare: 0.97,
            supply: 1.0,
            stolen: 0.0,
            memory: 0.0,
            warm_replicas: followed.map(|(&id, _)| id).collect(),
            query_cores: Vec::new(),
            spilled_cores: Vec::new(),
            demand: 1.0,
            flags,
            leases: held.map(report).collect(),
            wake: Vec::new(),
            waiting_record: None,
            local_share: None,
            may_get_peers: false,
        }
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.planner.roster.note_running(self.now);
            if self.now.as_millis().is_multiple_of(HEARTBEAT_EVERY.as_millis()) {
                for (&id, &flags) in &self.running {
                    let mut heartbeat = self.heartbeat(id, flags);
                    (self.adjust)(self.map(), &mut heartbeat);
                    self.planner.roster.hear_ballot(heartbeat, self.now);
                }
            }
            let now = self.now;
            let base = &self.stored[self.stored.len() - 1].1;
            self.planner.roster.judge(base, COORDINATOR, now);
            let backed_up = Some(base).filter(|map| !map.epochs.is_empty());
            let facts = Facts { now, store_time: self.wall(), backed_up, is_restored: false };
            match self.planner.next(base, facts) {
                Step::Store(map) => {
                    self.planner.note_stored(base, &map, now);
                    self.stored.push((now, *map));
                }
                Step::Sample { .. } => {
                    let is_hot = |key| self.hot_keys.is_some_and(|hot| hot.contains(key));
                    let sample = |key| Sample { key, weight: if is_hot(key) { 10 } else { 1 } };
                    let samples = self.keys().map(sample).collect();
                    self.planner.hear_samples(samples);
                }
                Step::Wait(_) | Step::Idle => {}
            }
            self.now += TICK;
        }
    }

    /// How many databases of the newest epoch each member owns.
    fn shares(&self) -> Vec<usize> {
        let holdings = &self.map().epochs.last().unwrap().holdings;
        let owned = |id| holdings.iter().filter(|holding| holding.owner() == Some(id)).count();
        self.running.keys().copied().map(owned).collect()
    }

    fn scale(&mut self, ranges: u32) {
        let after_epoch = self.map().epochs.last().unwrap().id;
        let request = ScaleRequest { scaling: Scaling::Fixed(ranges), after_epoch, given_on: None };
        self.planner.roster.requests.scale = Some(request);
    }
}

#[test]
fn members_that_start_together_share_the_first_epoch() {
    assert_eq!(Bench::with_members(3).shares(), [4, 4, 4]);
}

#[test]
fn a_silent_member_keeps_its_databases_for_one_lease_and_then_others_share_them() {
    let mut bench = Bench::with_members(3);
    bench.running.remove(&MemberId(2));
    bench.run(LEASE - HEARTBEAT_EVERY);
    assert_eq!(bench.shares(), [4, 4]);
    bench.run(HEARTBEAT_EVERY);
    assert_eq!(bench.shares().iter().max(), Some(&8), "its standby takes them all");
    bench.run(seconds(10));
    assert_eq!(bench.shares(), [6, 6]);
}

#[test]
fn a_late_member_that_refuses_a_call_is_not_on_the_next_map() {
    let mut bench = Bench::with_members(5);
    while bench.now < bench.stored.last().unwrap().0 + MAP_WRITE_GAP {
        bench.run(TICK);
    }
    bench.running.remove(&MemberId(2));
    bench.run(HEARTBEAT_EVERY);
    bench.planner.roster.note_refusal(MemberId(2), bench.now);
    bench.run(HEARTBEAT_EVERY * 2);
    assert_eq!(bench.map().members.len(), 4);
}

#[test]
fn the_coordinators_own_pause_costs_no_member_its_databases() {
    let mut bench = Bench::with_members(3);
    let before = bench.map().epochs.clone();
    bench.now += seconds(40) + TICK;
    bench.run(seconds(5));
    assert_eq!(bench.map().epochs, before);
}

#[test]
fn a_command_opens_one_epoch_at_the_horizon_which_is_cut_by_the_gateways_keys() {
    let mut bench = Bench::with_members(2);
    let horizon = bench.map().horizon;
    bench.scale(4);
    bench.run(seconds(5));
    let [_, new] = &bench.map().epochs[..] else { panic!("{:?}", bench.map().epochs) };
    assert_eq!(
        (new.start, &new.firsts[..]),
        (horizon, &[0, 251, 501, 751].map(|key| Key(key * KEY_STEP))[..])
    );
}

/// What must hold from any map to the next, whatever has been reported.
fn check_step((old_at, old): &(Duration, Map), (new_at, new): &(Duration, Map)) {
    assert!(*new_at >= *old_at + MAP_WRITE_GAP);
    assert_eq!(Map::decode(&new.encode()).as_ref(), Ok(new));
    assert_eq!(new.generation, old.generation + 1);
    assert!(new.time >= old.time && new.horizon >= old.horizon);
    assert!(new.floor <= new.time.plus_nanos(-nanos(new.retention)).max(old.floor));
    for epoch in &new.epochs {
        match old.epoch(epoch.id) {
            Some(known) => assert_eq!((known.start, &known.firsts), (epoch.start, &epoch.firsts)),
            None => assert!(epoch.start >= old.horizon),
        }
    }
    for database in new.databases() {
        for lease in database.holding.leases() {
            let mut before = old.holding(database.id).into_iter().flat_map(Holding::leases);
            assert!(lease.token.0 == new.generation || before.any(|earlier| earlier == lease));
        }
        assert!(database.holding.owner().is_none_or(|owner| new.members.contains_key(&owner)));
        assert!(
            old.holding(database.id) == Some(database.holding) || new.changed == new.generation
        );
    }
}

fn play(layout: usize, seed: u64) -> Bench {
    let mut random = StdRng::seed_from_u64(seed);
    let mut bench = Bench::owning(layout, random.random_range(1..5));
    for _ in 0..30 {
        let member = MemberId(random.random_range(1..8));
        let days = random.random_range(1..60);
        let settings = Settings { retention: Some(days * DAY), ..Settings::default() };
        match random.random_range(0..10) {
            0..4 => _ = bench.running.insert(member, settings),
            4..7 => _ = bench.running.remove(&member),
            7 => bench.scale(random.random_range(1..12)),
            8 => bench.now += TICK * random.random_range(0..1000),
            _ => {
                let delete_before = Some(bench.wall().plus_nanos(-nanos(days * DAY)));
                let change = SettingsChange { settings, delete_before, given_on: None };
                bench.planner.roster.requests.settings.push(change);
            }
        }
        bench.run(TICK * random.random_range(0..100));
    }
    bench.run(seconds(15));
    bench
}

#[test]
fn random_reports_break_no_rule_of_the_map_and_calm_gives_every_live_range_an_owner() {
    for (layout, seed) in (0..50).flat_map(|seed| LAYOUTS.map(|layout| (layout, seed))) {
        println!("seed {seed}, with up to {layout} all owning");
        let bench = play(layout, seed);
        bench.stored.windows(2).for_each(|pair| check_step(&pair[0], &pair[1]));
        let map = bench.map();
        assert!(map.members.keys().eq(bench.running.keys()));
        let mut live = map.databases().filter(|database| database.bounds.time.end > map.time);
        assert!(
            live.all(|database| matches!(
                database.holding,
                Holding::Owned { is_moving: false, .. }
            ))
        );
    }
}

#[test]
fn the_same_reports_give_the_same_maps() {
    assert_eq!(play(ALL_OWN_UP_TO, 7).stored, play(ALL_OWN_UP_TO, 7).stored);
}

#[test]
fn the_map_notes_no_backup_whose_claim_has_skipped_its_version() {
    let mut bench = Bench::with_members(1);
    let id = bench.map().databases().next().unwrap().id;
    let mut noted_after = |version, skips_from| {
        bench.adjust = Box::new(move |_, heartbeat| {
            for report in &mut heartbeat.leases {
                report.backup = treering_map::message::BackedUp { version, skips_from };
            }
        });
        bench.run(seconds(5));
        bench.map().least_version(id)
    };
    assert_eq!(noted_after(928, None), 928);
    assert_eq!(noted_after(2000, Some(925)), 928);
    assert_eq!(noted_after(2000, Some(929)), 2000);
}
