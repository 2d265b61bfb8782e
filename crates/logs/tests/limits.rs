//! The limit on streams.

use std::{ops::Range, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{
    Batch, Labels, LabelsRef, Query, Reason, SERVICE_NAME, Sink, Tenant, TimeRange, Timestamp,
};
use treering_engine::local::Local;
use treering_logs::{LogBatchBuilder, LogEngine, volumes};

/// Sends two lines for each stream, and returns how many were refused.
async fn send(local: &Local, tenant: &str, streams: &[(&str, Range<u32>)]) -> u64 {
    let mut builder = LogBatchBuilder::new(&Tenant::from_stored(tenant));
    for (service, ids) in streams {
        for id in ids.clone() {
            let labels = Labels::from_pairs([(SERVICE_NAME, *service), ("id", &id.to_string())]);
            builder.stream(labels.iter());
            (1..3).for_each(|time| builder.push(Timestamp(time), "line", LabelsRef::default()));
        }
    }
    let refusals = local.write(Arc::new(builder.finish())).await.unwrap();
    assert_eq!(refusals.rows.len() as u64, refusals.count());
    for refusal in refusals.iter() {
        assert_eq!(refusal.reason, Reason::StreamLimit);
        assert!(refusal.example.contains("--tenant-streams"), "{refusal:?}");
    }
    refusals.count()
}

#[tokio::test(start_paused = true)]
async fn only_the_new_streams_of_the_service_that_runs_away_are_refused() {
    let local = Local::new(Arc::new(LogEngine::new(100))).await.unwrap();
    assert_eq!(send(&local, "anonymous", &[("wild", 0..1000), ("calm", 0..10)]).await, 2 * 950);
    assert_eq!(send(&local, "anonymous", &[("wild", 0..50), ("calm", 0..20)]).await, 0);
    assert_eq!(send(&local, "other", &[("wild", 0..50)]).await, 0);
    let stored = volumes(&local.shard(&Query::default()), &[], TimeRange::ALL).await.unwrap();
    assert_eq!(stored.iter().map(|stream| stream.entries).sum::<u64>(), 2 * 70);

    // Streams that go on stay, and the others make room.
    for _ in 0..2 {
        tokio::time::advance(Duration::from_secs(601)).await;
        assert_eq!(send(&local, "anonymous", &[("wild", 0..10)]).await, 0);
    }
    assert_eq!(send(&local, "anonymous", &[("wild", 2000..2050)]).await, 2 * 10);
}

#[tokio::test(start_paused = true)]
async fn streams_that_one_owner_took_are_taken_by_the_next_in_any_order_and_stay() {
    let mut services = [("api", 0..490), ("web", 0..200), ("db", 0..100)];
    for _ in 0..2 {
        let local = Local::new(Arc::new(LogEngine::new(1000))).await.unwrap();
        for _ in 0..5 {
            assert_eq!(send(&local, "anonymous", &services).await, 0, "{services:?}");
            tokio::time::advance(Duration::from_secs(590)).await;
        }
        services.reverse();
    }
}

#[tokio::test(start_paused = true)]
async fn streams_that_left_a_writer_leave_room_for_those_that_come_in_their_place() {
    let engine = Arc::new(LogEngine::new(100));
    let mut refused = Vec::new();
    for [large, small] in [["a", "b"], ["c", "d"], ["e", "f"], ["g", "h"]] {
        let local = Local::new(engine.clone()).await.unwrap();
        refused.push(send(&local, "anonymous", &[(large, 0..40), (small, 0..25)]).await / 2);
        tokio::time::advance(Duration::from_secs(120)).await;
    }
    assert_eq!(refused[..2], [0, 0]);
    assert!(4 * 65 - refused.iter().sum::<u64>() <= 200, "more than twice the limit: {refused:?}");
}

#[tokio::test(start_paused = true)]
async fn a_service_that_runs_away_on_a_new_owner_leaves_room_for_the_others() {
    let local = Local::new(Arc::new(LogEngine::new(100))).await.unwrap();
    let calm = ["a", "b", "c", "d", "e", "f"].map(|name| (name, 0..10));
    assert_eq!(send(&local, "anonymous", &calm).await, 0);
    // The last owner may have had 41 of its streams, and five of the other services.
    assert_eq!(send(&local, "anonymous", &[("wild", 0..1000)]).await, 2 * (1000 - 41));
    assert_eq!(send(&local, "anonymous", &[("g", 0..10)]).await, 0);
}

#[tokio::test]
async fn exemplars_have_a_limit_of_their_own_and_rules_checkpoints_have_none() {
    let local = Local::new(Arc::new(LogEngine::new(100))).await.unwrap();
    assert_eq!(send(&local, "anonymous/exemplars", &[("metric", 0..1000)]).await, 2 * 950);
    assert_eq!(send(&local, "anonymous", &[("metric", 0..50)]).await, 0);
    assert_eq!(send(&local, "anonymous/rules", &[("group", 0..1000)]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_runaway_that_sends_first_on_a_new_owner_displaces_no_established_stream() {
    let local = Local::new(Arc::new(LogEngine::new(1000))).await.unwrap();
    for round in 0..5 {
        let wild = [("wild", 1000 * round..1000 * (round + 1))];
        assert!(send(&local, "anonymous", &wild).await >= 2 * 500);
        assert_eq!(send(&local, "anonymous", &[("web", 0..200), ("api", 0..490)]).await, 0);
        tokio::time::advance(Duration::from_secs(590)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn many_runaways_on_a_new_owner_get_at_most_twice_the_limit() {
    let local = Local::new(Arc::new(LogEngine::new(100))).await.unwrap();
    let names = Vec::from_iter((0..20).map(|number| format!("wild {number}")));
    let all = Vec::from_iter(names.iter().map(|name| (&**name, 0..100)));
    assert!(send(&local, "anonymous", &all).await >= 2 * 1800);
}

#[tokio::test(start_paused = true)]
async fn a_runaway_that_has_not_yet_shown_itself_displaces_no_established_stream() {
    for wild in [100, 400, 500] {
        for services in [[("web", 0..200), ("api", 0..490)], [("api", 0..490), ("web", 0..200)]] {
            let local = Local::new(Arc::new(LogEngine::new(1000))).await.unwrap();
            assert_eq!(send(&local, "anonymous", &[("wild", 0..wild)]).await, 0);
            assert_eq!(send(&local, "anonymous", &services).await, 0, "beside {wild}");
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "cannot tell which service is established"]
async fn known_issue_two_runaways_that_have_not_shown_themselves_displace_no_established_stream() {
    let local = Local::new(Arc::new(LogEngine::new(1000))).await.unwrap();
    let services = [("wild", 0..400), ("wilder", 0..400), ("api", 0..490)];
    let refused = send(&local, "anonymous", &services).await;
    assert_eq!(refused, 0, "a new owner cannot tell which service is established");
}

#[tokio::test(start_paused = true)]
async fn tenants_that_share_records_get_what_each_would_alone() {
    for seed in 0..10 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut request = |round: i64, tenant: u32| {
            let mut builder = LogBatchBuilder::new(&Tenant::from_stored(&format!("t{tenant}")));
            for _ in 0..4 {
                // The later tenants pass their limit. Some lines are late, and repeat earlier ones.
                let id = random.random_range(0..=2 * tenant).to_string();
                builder.stream(Labels::from_pairs([(SERVICE_NAME, "cart"), ("id", &id)]).iter());
                let time =
                    if random.random_bool(0.2) { random.random_range(0..=round) } else { round };
                let line = format!("line {}", random.random_range(0..3));
                builder.push(Timestamp::from_secs(time), &line, LabelsRef::default());
            }
            Arc::new(builder.finish()) as Arc<dyn Batch>
        };
        let round = |round| Vec::from_iter((0..6).map(|tenant| request(round, tenant)));
        let rounds = Vec::from_iter((0..30).map(round));
        let engine = || Arc::new(LogEngine::new(10)) as _;
        assert!(Local::compare_together_with_apart(engine, &rounds).await.unwrap() > 0);
    }
}
