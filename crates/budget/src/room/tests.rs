use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Topic, crowd::LOOKUPS};

fn rank(tenant: u64, shape: u32, text: u32) -> Rank {
    Rank { tenant, topic: Topic { shape, text }, ..Rank::default() }
}

fn took(millis: u64) -> Cost {
    Cost { here: Duration::from_millis(millis), workers: 1 }
}

/// How many more of these queries are let in at once. They stay.
fn fill(room: &mut Room, stay: Stay, rank_of: impl Fn(u32) -> Rank) -> usize {
    let enters = |&number: &u32| {
        let kind = Kind::of(&rank_of(number));
        let fits = room.fits(kind, Standing::InTime);
        if fits {
            room.enter(Occupant { kind, stay });
        }
        fits
    };
    (0..1000).take_while(enters).count()
}

#[test]
fn a_flood_leaves_room_for_other_texts_shapes_and_tenants_and_for_rules() {
    let room = &mut Room::new(4);
    assert_eq!(fill(room, Stay::Long, |_| rank(1, 1, 1)), 10);
    assert_eq!(fill(room, Stay::Long, |text| rank(1, 1, 2 + text)), 4);
    assert_eq!(fill(room, Stay::Long, |shape| rank(1, 2 + shape, 0)), 6);
    assert_eq!(fill(room, Stay::Long, |shape| rank(2, shape, 0)), 10);
    assert_eq!(fill(room, Stay::Long, |tenant| rank(u64::from(tenant) + 3, 0, 0)), 10);
    assert_eq!(fill(room, Stay::Long, |_| Rank { is_rule: true, ..rank(1, 1, 1) }), 10);
}

#[test]
fn so_does_one_that_has_overshot_its_room() {
    let room = &mut Room::new(4);
    let occupant = Occupant { kind: Kind::of(&rank(1, 1, 1)), stay: Stay::Long };
    (0..100).for_each(|_| room.enter(occupant));
    assert_eq!(fill(room, Stay::Long, |text| rank(1, 1, text)), 0);
    assert_eq!(fill(room, Stay::Long, |_| rank(1, 2, 1)), 3);
}

#[test]
fn heavy_queries_keep_out_only_their_like() {
    let room = &mut Room::new(4);
    assert_eq!(fill(room, Stay::Heavy, |_| rank(1, 1, 1)), 10);
    assert_eq!(fill(room, Stay::Heavy, |text| rank(1, 1, 2 + text)), 10);
    let covers = |rank| room.credit().covers(&rank);
    assert_eq!([covers(rank(1, 1, 99)), covers(rank(1, 2, 1))], [false, true]);
    assert_eq!(fill(room, Stay::Long, |_| rank(1, 2, 1)), 10);
}

#[test]
fn a_cheap_shape_may_queue_about_as_many_as_have_lately_finished_however_many_long_queries_are_here()
 {
    let now = Instant::now();
    let room = &mut Room::new(4);
    let quick = rank(1, 1, 1);
    (0..100).for_each(|_| room.finish(Kind::of(&quick), took(0), now));
    room.finish(Kind::of(&rank(1, 1000, 0)), took(100), now);
    assert_eq!(fill(room, Stay::Long, |shape| rank(1, 2 + shape, 0)), 20);
    assert_eq!((0..1000).take_while(|_| room.ask(&quick, now).is_none()).count(), 91);

    let room = &mut Room::new(4);
    (0..100).for_each(|_| room.finish(Kind::of(&quick), took(0), now));
    (0..75).for_each(|_| room.enter(Occupant { kind: Kind::of(&quick), stay: Stay::Brief }));
    assert!(room.credit().covers(&quick));
    room.review(now + PACE);
    assert!(!room.credit().covers(&quick));
}

#[test]
fn a_quick_flood_that_fills_its_pace_leaves_room_and_credit_for_other_shapes_and_tenants() {
    let room = &mut Room::new(4);
    let quick = rank(1, 1, 1);
    (0..100).for_each(|_| room.finish(Kind::of(&quick), took(1), Instant::now()));
    assert_eq!(fill(room, Stay::Brief, |_| quick), 40);
    let others = [rank(1, 2, 1), rank(2, 1, 1)];
    assert_eq!(others.map(|other| room.credit().covers(&other)), [true; 2]);
    assert!(!room.credit().covers(&quick));
    assert_eq!(others.map(|other| fill(room, Stay::Long, |_| other)), [6, 7]);
}

#[test]
fn heavy_queries_make_no_other_shape_keep_room_that_is_not_used() {
    let now = Instant::now();
    let room = &mut Room::new(4);
    fill(room, Stay::Heavy, |_| rank(1, 1, 1));
    while room.ask(&rank(1, 2, 1), now).is_none() {}
    room.review(now + KEPT_WHILE_IDLE);
    assert_eq!(fill(room, Stay::Long, |_| rank(1, 2, 1)), 10);
}

#[test]
fn the_oldest_is_let_in_first_and_unused_room_is_taken_back() {
    let now = Instant::now();
    let room = &mut Room::new(1);
    let aged = |millis| Rank { age: Duration::from_millis(millis), ..rank(1, 1, 1) };
    fill(room, Stay::Long, |_| aged(0));
    let [mut young, mut old] = [5, 50].map(|millis| room.ask(&aged(millis), now).unwrap().1);
    let (gone, _) = room.ask(&aged(400), now).unwrap();
    assert_eq!(room.credit().waiting, 3);
    room.give_up(gone);
    assert!(!room.credit().covers(&aged(0)));

    room.leave(Occupant { kind: Kind::of(&aged(0)), stay: Stay::Long });
    room.grants(now).send();
    assert_eq!((old.try_recv().ok(), young.try_recv().ok()), (Some(()), None));
    room.review(now + KEPT_WHILE_BUSY);
    room.grants(now + KEPT_WHILE_BUSY).send();
    assert_eq!(young.try_recv(), Ok(()));
}

#[test]
fn a_burst_of_many_tenants_or_shapes_is_let_in_at_the_nodes_pace_unless_it_proves_long() {
    let of_tenants = |number| rank(u64::from(number), 1, 1);
    let of_shapes = |number| rank(1, number, 1);
    let let_in = |rank_of: &dyn Fn(u32) -> Rank, stay| {
        let room = &mut Room::new(4);
        (1000..1200)
            .for_each(|number| room.finish(Kind::of(&rank_of(number)), took(0), Instant::now()));
        fill(room, stay, rank_of)
    };
    assert_eq!([Stay::Brief, Stay::Long].map(|stay| let_in(&of_tenants, stay)), [400, 40]);
    assert_eq!([Stay::Brief, Stay::Long].map(|stay| let_in(&of_shapes, stay)), [200, 20]);
}

#[test]
fn a_backlog_that_fills_the_room_keeps_out_no_query_that_is_in_time() {
    let now = Instant::now();
    let room = &mut Room::new(4);
    let late = Rank { age: LATE, ..rank(1, 1, 1) };
    assert_eq!((0..1000).take_while(|_| room.ask(&late, now).is_none()).count(), 10);
    assert_eq!([late, rank(1, 1, 1)].map(|rank| room.credit().covers(&rank)), [false, true]);
    assert_eq!(fill(room, Stay::Long, |_| rank(1, 1, 1)), 10);
}

/// A room that is full of long queries, each of its own tenant. Gives one of them too.
fn full_room() -> (Room, Occupant) {
    let mut room = Room::new(4);
    fill(&mut room, Stay::Long, |number| rank(u64::MAX - u64::from(number), 0, 0));
    (room, Occupant { kind: Kind::of(&rank(u64::MAX, 0, 0)), stay: Stay::Long })
}

/// The ages in milliseconds of some tenants' waiters, in the order in which one free place serves them.
fn served(is_rule: bool, ages: &[u64]) -> Vec<u64> {
    let now = Instant::now() + Duration::from_secs(60);
    let (mut room, occupant) = full_room();
    let rule = |text| Rank { is_rule, ..rank(0, 0, text) };
    let rules = fill(&mut room, Stay::Long, rule);
    let mut waiters = Vec::from_iter(ages.iter().map(|&age| {
        let rank = if is_rule { rule(1000) } else { rank(age, 0, 0) };
        let rank = Rank { age: Duration::from_millis(age), ..rank };
        (rank, room.ask(&rank, now).expect("the room is full").1)
    }));
    room.leave(if rules > 0 {
        Occupant { kind: Kind::of(&rule(0)), ..occupant }
    } else {
        occupant
    });
    let serve = || {
        room.grants(now).send();
        let mut granted = waiters.extract_if(.., |(_, grant)| grant.try_recv().is_ok());
        let (rank, _) = granted.next()?;
        assert!(granted.next().is_none());
        room.redeem(Kind::of(&rank));
        Some(rank.age.as_millis() as u64)
    };
    std::iter::from_fn(serve).collect()
}

#[test]
fn a_short_line_and_rules_are_served_in_order() {
    assert_eq!(served(false, &[10, 400, 200]), [400, 200, 10]);
    assert_eq!(served(true, &[10, 9000, 2000]), [9000, 2000, 10]);
}

#[test]
fn the_newest_pass_a_backlog_even_if_that_is_of_other_tenants() {
    assert_eq!(served(false, &[9000, 2000, 200, 10, 5000, 50]), [10, 50, 200, 2000, 5000, 9000]);
}

#[test]
fn a_full_node_serves_a_cheap_shape_before_a_flood_or_a_dear_one_until_their_costs_are_forgotten() {
    let first_served = |finished: [(u32, u64); 2], later: Duration| {
        let now = Instant::now();
        let (mut room, occupant) = full_room();
        for turn in (0..3000).rev() {
            for (shape, (_, millis)) in (0..).zip(finished).filter(|(_, (count, _))| turn < *count)
            {
                room.finish(Kind::of(&rank(1, shape, 0)), took(millis), now);
            }
        }
        room.review(now + later);
        let ask = |shape| room.ask(&rank(1, shape, 0), now + later).expect("the room is full").1;
        let mut waiters = [0, 1].map(ask);
        (0..).find_map(|tenant| {
            room.leave(Occupant { kind: Kind::of(&rank(u64::MAX - tenant, 0, 0)), ..occupant });
            room.grants(now + later).send();
            waiters.iter_mut().position(|grant| grant.try_recv().is_ok())
        })
    };
    let [cheap, dear, flood] = [(100, 2), (4, 50), (3000, 2)];
    assert_eq!(first_served([dear, cheap], PACE), Some(1));
    assert_eq!(first_served([flood, cheap], PACE), Some(1));
    assert_eq!(first_served([flood, dear], PACE), Some(1));
    assert_eq!(first_served([dear, cheap], COSTS_KEPT), Some(0));
}

#[test]
fn serving_a_query_is_no_more_work_beside_a_long_line() {
    let work = |waiters: u32, rank_of: &dyn Fn(u32) -> Rank| {
        let now = Instant::now();
        let (mut room, occupant) = full_room();
        let ask = |room: &mut Room, number| room.ask(&rank_of(number), now).unwrap();
        let _line = Vec::from_iter((0..waiters).map(|number| ask(&mut room, number)));
        let before = LOOKUPS.get();
        let (gone, _) = ask(&mut room, waiters);
        room.give_up(gone);
        room.leave(occupant);
        room.finish(occupant.kind, took(0), now);
        room.grants(now).send();
        room.review(now);
        assert_eq!(room.credit().waiting, waiters - 1);
        LOOKUPS.get() - before
    };
    let of_tenants = |number| rank(u64::from(number), 1, 1);
    for rank_of in [&of_tenants as &dyn Fn(u32) -> Rank, &|n| rank(1, n, 1), &|n| rank(1, 1, n)] {
        assert_eq!(work(5000, rank_of), work(5, rank_of));
    }
}

#[test]
fn each_line_names_the_waiter_that_a_look_at_all_of_them_would() {
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut now = Instant::now() + Duration::from_secs(60);
        let mut room = Room::new(1);
        let mut occupants = Vec::new();
        let mut tickets = Vec::new();
        for _ in 0..2000 {
            let [tenant, shape, text] = [4, 3, 3].map(|count| random.random_range(0..count));
            let age = Duration::from_millis(random.random_range(0..700));
            let is_rule = random.random_ratio(1, 8);
            let rank = Rank { is_rule, age, ..rank(tenant.into(), shape, text) };
            let kind = Kind::of(&rank);
            let stay =
                [Stay::Brief, Stay::Long, Stay::Late, Stay::Heavy][random.random_range(0..4)];
            match random.random_range(0..12) {
                0..3 => tickets.extend(room.ask(&rank, now).map(|(ticket, _)| ticket)),
                3 if !tickets.is_empty() => {
                    room.give_up(tickets.swap_remove(random.random_range(0..tickets.len())));
                }
                4 if occupants.len() < 8 => {
                    occupants.push(Occupant { kind, stay });
                    room.enter(Occupant { kind, stay });
                }
                5 if !occupants.is_empty() => {
                    room.leave(occupants.swap_remove(random.random_range(0..occupants.len())));
                }
                6 | 7 => room.finish(kind, Cost { here: age / 10, workers: shape + 1 }, now),
                8 | 9 => room.redeem(kind),
                10 => room.grants(now).send(),
                _ => {
                    now += Duration::from_millis(random.random_range(0..10 + 3 * seed));
                    room.review(now);
                }
            }
            for (standing, line) in Standing::ALL.into_iter().zip(&room.lines) {
                let waiters = room.waiters.values().filter(|waiter| waiter.standing == standing);
                let fitting = waiters.filter(|waiter| room.fits(waiter.kind, standing));
                let crowd = |kind| room.crowds.of(kind, standing);
                let least = fitting.map(|waiter| crowd(waiter.kind)).min();
                let named = line.next(&room.crowds).map(|ticket| room.waiters[&ticket].kind);
                assert_eq!(named.map(crowd), least, "seed {seed}, {standing:?}");
            }
        }
    }
}
