//! A tenant's limit counts the series that are active at a sample's time, on the whole writer.

use std::{ops::Range, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use treering_core::{FileList, Sink, Tenant, Timestamp};
use treering_engine::{Engine, local::Local};
use treering_metrics::{MetricsEngine, SeriesLimit};

use crate::{
    Row, batch,
    churn::{HOUR_MS, flush},
    durability::{Stepped, part},
    float, labels,
    losses::conflicts,
    millis, write,
};

const LIMIT: usize = 100;

/// One that an operator has set, and one that follows from the memory.
fn engines() -> [MetricsEngine; 2] {
    [SeriesLimit::new(1 << 30, Some(LIMIT)), SeriesLimit::new(256 * LIMIT as u64, None)]
        .map(MetricsEngine::new)
}

/// Each pod's samples of every ten minutes in some hours.
fn history(name: &str, pods: Range<i64>, hours: Range<i64>) -> Vec<Row> {
    let times = (hours.start * HOUR_MS..hours.end * HOUR_MS).step_by(600_000);
    let series = pods.map(|pod| labels(&format!("{name},pod={pod}")));
    series
        .flat_map(|labels| times.clone().map(move |ms| (labels.clone(), ms, float(1.0))))
        .collect()
}

/// Half of the limit, all replaced each two hours.
fn window(number: i64) -> Vec<Row> {
    history("up", number * 50..(number + 1) * 50, 2 * number..2 * number + 2)
}

#[tokio::test]
async fn a_backfill_within_the_limit_is_stored_in_any_order_with_no_flush() {
    let forwards = Vec::from_iter((0..12).map(window));
    let backwards = Vec::from_iter(forwards.iter().rev().cloned());
    for requests in [vec![forwards.concat()], forwards, backwards] {
        for engine in engines() {
            let local = Local::new(Arc::new(engine)).await.unwrap();
            for rows in &requests {
                assert_eq!(write(&local, rows).await.count(), 0);
            }
        }
    }
}

#[tokio::test]
async fn an_import_beside_live_series_has_the_same_limit_and_frees_none_of_theirs() {
    for engine in engines() {
        let local = Local::new(Arc::new(engine)).await.unwrap();
        assert!(write(&local, &history("live", 0..100, 100..101)).await.is_empty());
        for number in 0..12 {
            assert_eq!(write(&local, &window(number)).await.count(), 0);
            assert_eq!(write(&local, &history("live", 100..101, 100..101)).await.count(), 6);
        }
        assert_eq!(write(&local, &history("old", 0..130, 50..52)).await.count(), 30 * 12);
        // Series that go on count for all of their time.
        assert!(write(&local, &history("old", 0..100, 52..60)).await.is_empty());
        assert_eq!(write(&local, &history("more", 0..1, 55..56)).await.count(), 6);
    }
}

#[tokio::test]
async fn series_that_ended_in_a_range_without_writes_leave_room_in_the_others() {
    for engine in engines() {
        let local = Local::new(Arc::new(engine.clone())).await.unwrap();
        local.scale(Timestamp::MIN, 64).await.unwrap();
        assert!(write(&local, &history("exploded", 0..100, 0..1)).await.is_empty());
        local.flush().await.unwrap();
        assert_eq!(write(&local, &history("load", 0..10, 1..2)).await.count(), 10 * 6);
        assert_eq!(write(&local, &history("load", 0..90, 3..4)).await.count(), 0);
        assert_eq!(engine.active_series()[0].1, 90);
    }
}

#[tokio::test]
async fn the_ranges_of_an_epoch_share_one_count_while_the_floor_moves() {
    let [engine, _] = engines();
    let mut tables = Vec::new();
    for (floor_ms, name) in [(-3000, "a"), (-2000, "b")] {
        let mut database = Stepped::new().await;
        let table = engine.open(database.files.clone(), FileList::default()).await.unwrap();
        Arc::get_mut(&mut database).unwrap().table = table;
        let time = millis(floor_ms, 9 * HOUR_MS);
        let bounds = treering_engine::Bounds { time, ..treering_engine::Bounds::ALL };
        let mut write = database.table.write(part(&history(name, 0..70, 0..1)), bounds, &*database);
        assert!(futures::poll!(&mut write).is_pending());
        database.store_next();
        let refused = write.await.unwrap().refusals.count();
        tables.push((database, refused));
    }
    assert_eq!([tables[0].1, tables[1].1], [0, 40 * 6]);
    assert_eq!(engine.active_series()[0].1, LIMIT);
}

#[tokio::test]
async fn a_long_series_is_weighed_against_the_most_that_are_active_at_once() {
    for engine in engines() {
        let local = Local::new(Arc::new(engine)).await.unwrap();
        // An import takes one metric after the other. The first has 20 new pods each hour.
        for hour in 0..10 {
            let rows = history("churning", hour * 20..(hour + 1) * 20, hour..hour + 1);
            assert!(write(&local, &rows).await.is_empty());
        }
        assert_eq!(write(&local, &history("steady", 0..60, 0..10)).await.count(), 0);
        assert_ne!(write(&local, &history("steady", 60..61, 0..10)).await.count(), 0);
    }
}

#[tokio::test]
async fn series_that_begin_in_the_past_and_go_on_neither_pile_up_nor_take_anothers_room() {
    for engine in engines() {
        let local = Local::new(Arc::new(engine.clone())).await.unwrap();
        for number in 0..10 {
            let pods = number * 100..(number + 1) * 100;
            let hour = 90 - 3 * number;
            write(&local, &history("up", pods.clone(), hour..hour + 1)).await;
            write(&local, &history("up", pods, 100..101)).await;
        }
        assert_eq!(engine.active_series()[0].1, LIMIT);
        let small = batch(&Tenant::from_stored("small"), &history("up", 0..10, 100..101));
        assert_eq!(local.write(Arc::new(small)).await.unwrap().count(), 0);
    }
}

#[tokio::test]
async fn series_that_all_begin_at_different_times_pass_the_limit_neither_at_once_nor_by_steps() {
    for (engine, is_stepwise) in engines().into_iter().zip([false, true]) {
        let local = Local::new(Arc::new(engine.clone())).await.unwrap();
        let groups = (0..6).map(|number| (number * 90..(number + 1) * 90, 97 - 3 * number));
        for (pods, hour) in groups.clone() {
            assert!(write(&local, &history("up", pods, hour..hour + 1)).await.is_empty());
        }
        for (pods, hour) in groups {
            write(&local, &history("up", pods, if is_stepwise { hour + 1 } else { 100 }..101))
                .await;
        }
        assert_eq!(engine.active_series()[0].1, LIMIT);
        assert!(write(&local, &history("up", 0..90, 101..104)).await.is_empty());
        assert!(write(&local, &history("old", 0..90, 10..11)).await.is_empty());
    }
}

#[tokio::test]
async fn a_late_sample_makes_its_series_count_no_earlier() {
    let [engine, _] = engines();
    let local = Local::new(Arc::new(engine)).await.unwrap();
    write(&local, &history("new", 0..90, 20..21)).await;
    write(&local, &history("new", 0..90, 15..20)).await;
    assert!(write(&local, &history("old", 0..90, 11..12)).await.is_empty());
    assert_eq!(write(&local, &history("more", 0..90, 17..18)).await.count(), 80 * 6);
}

#[tokio::test]
async fn groups_that_take_turns_within_the_limit_are_refused_nothing_in_any_order() {
    for seed in 0..200 {
        let [engine, _] = engines();
        let random = &mut StdRng::seed_from_u64(seed);
        let mut database = limited(&engine, Stepped::new().await).await;
        // Each three hours belong to one group, which is active in all three.
        let mut turns = Vec::new();
        for turn in 0..12 {
            let name = format!("group{}", random.random_range(0..4));
            let hours = [3 * turn, 3 * turn + 1];
            turns.extend(hours.map(|hour| history(&name, 0..LIMIT as i64, hour..hour + 1)));
        }
        if seed % 4 > 0 {
            turns.shuffle(random);
        }
        for (sequence, rows) in (1..).zip(turns) {
            assert_eq!(conflicts(&database, &rows).await, None, "seed {seed}");
            if random.random_ratio(1, 4) {
                flush(&database, sequence).await;
                if random.random() {
                    database = limited(&engine, database).await;
                }
            }
        }
        let samples: usize =
            database.read().await.unwrap().values().map(|samples| samples.len()).sum();
        assert_eq!(samples, 24 * 6 * LIMIT, "seed {seed}");
    }
}

/// Opens a database anew with another engine.
pub async fn limited(engine: &MetricsEngine, old: Arc<Stepped>) -> Arc<Stepped> {
    let files = old.files.clone();
    let list = old.list.lock().clone();
    drop(old);
    let mut database = Stepped::open(files.clone(), list.clone()).await;
    Arc::get_mut(&mut database).unwrap().table = engine.open(files, list).await.unwrap();
    database
}

/// Sends an hour of some pods, and returns how many of them were refused for good.
async fn refused(local: &Local, tenant: &str, pods: Range<i64>, hour: i64) -> u64 {
    let rows = batch(&Tenant::from_stored(tenant), &history("up", pods, hour..hour + 1));
    local.write(Arc::new(rows)).await.unwrap().count() / 6
}

/// Writes one sample of each pod, and returns how many are refused.
async fn refused_at(local: &Local, tenant: &str, pods: Range<i64>, secs: i64) -> u64 {
    let row = |pod| (labels(&format!("up,pod={pod}")), secs * 1000, float(1.0));
    let rows = batch(&Tenant::from_stored(tenant), &Vec::from_iter(pods.map(row)));
    local.write(Arc::new(rows)).await.unwrap().count()
}

#[tokio::test]
async fn a_flood_alone_is_refused_and_no_sender_is_held_up() {
    for steady in [5, 30, 38, 50] {
        let [_, engine] = engines();
        let local = Local::new(Arc::new(engine)).await.unwrap();
        assert_eq!(refused(&local, "steady", 0..steady, 0).await, 0);
        let lost = refused(&local, "flood", 0..150, 0).await;
        assert!((50..100).contains(&lost), "{lost}");
        assert_eq!(refused(&local, "steady", 0..steady + 2, 0).await, 0);
        assert_eq!(refused(&local, "flood", 0..150, 1).await, lost);
        assert_eq!(refused(&local, "steady", 0..steady + 2, 1).await, 0);
    }
}

#[tokio::test]
async fn a_tenant_that_is_hours_behind_catches_up_beside_a_flood() {
    let [_, engine] = engines();
    let local = Local::new(Arc::new(engine)).await.unwrap();
    assert_eq!(refused(&local, "steady", 0..50, 0).await, 0);
    assert_eq!(refused(&local, "flood", 0..150, 3).await, 50);
    for hour in 1..5 {
        assert_eq!(refused(&local, "steady", 0..50, hour).await, 0);
    }
}

#[tokio::test]
async fn a_flood_that_is_dated_back_leaves_room_for_small_tenants() {
    for back_mins in [0, 20, 35, 50, 70, 200] {
        let [_, engine] = engines();
        let local = Local::new(Arc::new(engine)).await.unwrap();
        let send = async |tenant: &str, pods: Range<i64>, mins: i64| {
            refused_at(&local, tenant, pods, (240 - mins) * 60).await
        };
        assert_eq!(send("steady", 0..50, 0).await, 0);
        let lost = send("flood", 0..150, back_mins).await;
        for mins in (0..back_mins).rev().step_by(5) {
            assert_eq!(send("flood", 0..150 - lost as i64, mins).await, 0);
        }
        if back_mins <= 50 {
            assert_eq!(lost, 84, "{back_mins} minutes back");
            assert_eq!(send("steady", 0..52, 0).await, 0, "{back_mins} minutes back");
        }
        for (small, pods) in [("a", 8), ("b", 4), ("c", 1)] {
            assert_eq!(send(small, 0..pods, 0).await, 0, "{small}, {back_mins} minutes back");
        }
        // What is left for them is bounded too.
        assert!(send("second flood", 0..150, 0).await > 130);
    }
}

#[tokio::test]
async fn a_sender_that_was_out_for_hours_beside_a_flood_has_its_backlog_stored() {
    for (step_secs, out_secs) in [(15, 300), (60, 520), (60, 600), (300, 600), (600, 900)] {
        let [_, engine] = engines();
        let local = Local::new(Arc::new(engine)).await.unwrap();
        let send = async |tenant: &str, pods, secs| refused_at(&local, tenant, pods, secs).await;
        assert_eq!(send("steady", 0..50, out_secs).await, 0);
        for secs in (out_secs..8000).step_by(120) {
            assert_ne!(send("flood", 0..150, secs).await, 0);
            // Only series that are in files are forgotten.
            if secs == out_secs {
                local.flush().await.unwrap();
            }
        }
        for secs in (out_secs..8000).step_by(step_secs).skip(1) {
            assert_eq!(send("steady", 0..50, secs).await, 0, "each {step_secs} s, at {secs} s");
        }
        assert_eq!(send("small", 0..5, 8000).await, 0);
    }
}

#[tokio::test]
async fn so_it_has_while_its_tenants_other_pods_come_and_go() {
    for steps in [20, 35, 60, 200] {
        let [_, engine] = engines();
        let local = Local::new(Arc::new(engine)).await.unwrap();
        let send = async |tenant: &str, pods, secs| refused_at(&local, tenant, pods, secs).await;
        assert_eq!(send("steady", 0..50, 0).await, 0);
        for step in 1..steps {
            local.flush().await.unwrap();
            if step > 15 {
                assert_eq!(send("steady", 1000 + step..1001 + step, step * 270).await, 0);
            }
            assert_ne!(send("flood", 0..150, step * 270).await, 0);
        }
        for secs in (600..steps * 270).step_by(600) {
            assert_eq!(send("steady", 0..50, secs).await, 0, "{steps} steps, at {secs} s");
        }
        assert_eq!(send("steady", 50..70, 600).await, 20, "{steps} steps");
    }
}

#[tokio::test]
async fn a_backlog_beside_a_flood_has_room_for_no_more_series_than_were_forgotten() {
    let [_, engine] = engines();
    let local = Local::new(Arc::new(engine)).await.unwrap();
    assert_eq!(refused_at(&local, "steady", 0..50, 0).await, 0);
    local.flush().await.unwrap();
    assert_eq!(refused_at(&local, "flood", 0..150, 3700).await, 50);
    assert_eq!(refused_at(&local, "steady", 0..30, 1800).await, 0);
    assert_eq!(refused_at(&local, "steady", 30..100, 1800).await, 50);
    assert_eq!(refused_at(&local, "steady", 50..100, 2400).await, 50);
}

#[tokio::test]
#[should_panic = "refused within the limit"]
async fn known_issue_a_sender_that_returns_with_no_backlog_beside_a_flood_is_refused_nothing() {
    let [_, engine] = engines();
    let local = Local::new(Arc::new(engine)).await.unwrap();
    assert_eq!(refused(&local, "steady", 0..50, 0).await, 0);
    assert_eq!(refused(&local, "flood", 0..150, 3).await, 50);
    assert_eq!(refused(&local, "steady", 0..50, 3).await, 0, "refused within the limit");
}

#[tokio::test]
#[should_panic = "refused within the limit"]
async fn known_issue_two_large_tenants_on_a_writer_are_refused_nothing_within_their_limits() {
    let [_, engine] = engines();
    let local = Local::new(Arc::new(engine)).await.unwrap();
    for tenant in ["first", "second"] {
        assert_eq!(refused(&local, tenant, 0..90, 0).await, 0, "refused within the limit");
    }
}

#[tokio::test]
async fn a_runaway_that_fills_a_writers_limit_leaves_a_tenth_more_to_the_rest_of_its_tenant() {
    for limit in [SeriesLimit::new(1 << 30, Some(5000)), SeriesLimit::new(256 * 5000, None)] {
        let local = Local::new(Arc::new(MetricsEngine::new(limit))).await.unwrap();
        let stored = async |name: &str, job: &str, count: u64| {
            let row = |id| (labels(&format!("{name},job={job},id={id}")), 0, float(1.0));
            count - write(&local, &Vec::from_iter((0..count).map(row))).await.count()
        };
        assert_eq!(stored("latency_bucket", "bad", 5000).await, 5000);
        assert_eq!(stored("up", "good", 800).await, 0, "with no runaway, the limit is exact");
        assert_eq!(stored("latency_bucket", "bad", 8000).await, 5000);
        // Its service may be the tenant's only one, or may have more metrics that run away.
        assert_eq!(stored("latency_sum", "bad", 800).await, 250);
        assert_eq!(stored("latency_bucket", "bad", 8000).await, 5000);
        assert_eq!(stored("up", "good", 800).await, 250);
        assert_eq!(refused_at(&local, "other", 0..1300, 0).await, 0);
    }
}

#[tokio::test]
async fn a_standbys_copy_halves_only_the_default_limit_and_ends_no_active_series() {
    let [stated, by_memory] = engines();
    for (engine, refused) in [(stated, 0), (by_memory, 20)] {
        let local = Local::new(Arc::new(engine.clone())).await.unwrap();
        assert!(write(&local, &history("up", 0..80, 0..1)).await.is_empty());
        engine.limit().set_copies(2);
        assert!(write(&local, &history("up", 0..80, 1..2)).await.is_empty());
        assert_eq!(write(&local, &history("up", 80..100, 1..2)).await.count(), 6 * refused);
    }
}
