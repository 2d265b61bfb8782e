//! A machine that is slow for a spell loses only its clients. One that stays so loses all that it holds.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_map::{MemberId, heartbeat::Heartbeat};

use super::{Bench, seconds};

const SLOW: MemberId = MemberId(5);

/// Makes a heartbeat show a fault that has lasted so long.
type Fault = fn(&mut Heartbeat, Duration);
const STEAL: Fault = |beat, _| beat.stolen = 0.5;
const STOPS: Fault = |beat, lasted| beat.delays.stopped = lasted / 2;

impl Bench {
    fn slow_down(&mut self, members: Vec<MemberId>, fault: Fault) {
        let began = self.now;
        self.adjust = Box::new(move |_, beat| {
            if members.contains(&beat.from) {
                fault(beat, beat.sent_at - began);
            }
        });
    }

    /// Of owners and of standbys.
    fn changes_since(&self, first: usize) -> [usize; 2] {
        [self.moves_since(first).iter().sum(), self.standby_changes_since(first)]
    }

    fn holds(&self, member: MemberId) -> bool {
        self.pairs().iter().flatten().any(|&holder| holder == member.0)
    }
}

#[test]
fn a_spell_of_45_s_costs_a_member_its_clients_meanwhile_and_nothing_else() {
    for fault in [STEAL, STOPS] {
        let mut bench = Bench::with_members(12);
        let first = bench.stored.len();
        bench.slow_down(vec![SLOW], fault);
        bench.run(seconds(45));
        assert_eq!(bench.relieved(), [SLOW.0]);
        bench.set_spare(|_| 0.5);
        bench.run(seconds(5));
        assert_eq!(bench.relieved(), [0; 0]);
        bench.run(seconds(100));
        assert_eq!(bench.changes_since(first), [0, 0]);
    }
}

#[test]
fn one_that_stays_slow_holds_nothing_until_it_is_well() {
    for fault in [STEAL, STOPS] {
        let mut bench = Bench::with_members(12);
        bench.slow_down(vec![SLOW], fault);
        for length in [80, 120] {
            bench.run(seconds(length));
            assert_eq!((bench.cordoned(), bench.holds(SLOW)), (vec![SLOW], false));
            assert_eq!(bench.shares().iter().max(), Some(&5));
        }
        bench.adjust = Box::new(|_, _| {});
        bench.run(seconds(35));
        assert_eq!(bench.shares(), [4; 12]);
    }
}

#[test]
fn steal_that_most_members_have_is_nobodys_fault() {
    let mut bench = Bench::with_members(12);
    let first = bench.stored.len();
    bench.slow_down((2..12).map(MemberId).collect(), STEAL);
    bench.run(seconds(120));
    assert_eq!((bench.changes_since(first), bench.relieved()), ([0, 0], vec![]));
}

#[test]
fn a_slow_member_gets_none_of_what_a_promoted_standby_passes_on() {
    let mut bench = Bench::with_members(7);
    bench.slow_down(vec![SLOW], STOPS);
    bench.run(seconds(3));
    bench.running.pop_last();
    bench.run(seconds(20));
    assert_eq!(bench.shares()[SLOW.0 as usize], 4);
}

/// As at full size: 59 spells in ten minutes, of which three in four lasted up to 20 s, and the rest up to a minute.
#[test]
fn the_spells_of_an_incident_move_next_to_nothing() {
    let mut moves = Vec::new();
    for seed in 0..3 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut bench = Bench::with_members(24);
        bench.join(24..48);
        bench.run(seconds(20));
        let mut spells = BTreeMap::<_, Vec<(Range<Duration>, f32)>>::new();
        for _ in 0..30 {
            let began = bench.now + seconds(random.random_range(0..300));
            let lengths = if random.random_bool(0.75) { 5..20 } else { 20..60 };
            let spell = began..began + seconds(random.random_range(lengths));
            let member = MemberId(random.random_range(0..48));
            spells.entry(member).or_default().push((spell, random.random_range(0.25..0.6)));
        }
        bench.adjust = Box::new(move |map, beat| {
            let mut spells = spells.get(&beat.from).into_iter().flatten();
            let spell = spells.find(|(spell, _)| spell.contains(&beat.sent_at));
            beat.stolen = spell.map_or(0.05, |&(_, share)| share);
            beat.busy = 0.45;
            beat.spare = 0.5 - beat.stolen + 0.2 * f32::from(map.members[&beat.from].is_relieved);
            beat.leases.iter_mut().for_each(|report| report.load_bytes_per_second = 8_000_000);
        });
        let first = bench.stored.len();
        bench.run(seconds(300));
        moves.push(bench.changes_since(first));
    }
    println!("moves and changes of standby: {moves:?}");
    assert!(moves.iter().all(|&[moves, _]| moves <= 6), "{moves:?}");
}
