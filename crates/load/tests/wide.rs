//! The wide shape: its tenants, small senders and deploys, and what its readers ask.

mod common;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::HeaderMap;
use axum::routing::post;
use bytes::Bytes;
use common::{accept, bench, receiver, serve};
use itertools::Itertools;
use parking_lot::Mutex;
use treering_load::data::{Company, SECOND_NS, SERIES_PER_POD, Spec, World};

const START_NS: i64 = 1_800_000_000 * SECOND_NS;

#[test]
fn uneven_tenants_share_the_pods_and_rates_and_spread_their_scrapes() {
    let spec = Spec::wide(0.1, START_NS);
    assert_eq!(spec.pods * SERIES_PER_POD, 9_000_000);
    let company = Company::with_tenants(spec.clone(), 100, "t");
    let specs = company.tenants.iter().map(|world| &world.spec).collect_vec();
    assert_eq!(specs.iter().map(|spec| spec.pods).sum::<usize>(), spec.pods);
    assert!((specs.iter().map(|spec| spec.lines_per_second).sum::<f64>() - 25_000.0).abs() < 1e-6);
    assert!(specs[0].pods > 90 * specs[99].pods && specs[99].tenant.as_deref() == Some("t-99"));
    assert_eq!(company.tenants.iter().map(|world| world.failing.len()).sum::<usize>(), 3);

    // Even where every tenant has one pod, they are not all scraped at once.
    let company = Company::with_tenants(Spec { pods: 600, ..spec }, 1000, "t");
    let thirds =
        company.tenants.iter().counts_by(|world| world.scrape_time_ms(0, 0) % 30_000 / 10_000);
    assert!(
        company.tenants.len() == 600 && thirds.values().all(|count| (150..250).contains(count))
    );
}

#[test]
fn a_deploy_replaces_all_pods_of_a_service_within_the_rollout() {
    let deploy_ns = START_NS + 100 * SECOND_NS;
    let world = World::new(Spec { deploy_ns: Some(deploy_ns), ..Spec::wide(0.002, START_NS) });
    let largest = world.services.iter().max_by_key(|service| service.slots.len()).unwrap();
    for &slot in &largest.slots {
        let end_ns = world.pod_life_ns(slot, START_NS).end;
        assert!((deploy_ns..deploy_ns + 30 * SECOND_NS).contains(&end_ns));
    }
    for service in &world.services {
        let first_ns = world.pod_life_ns(service.slots[0], START_NS).end;
        let is_replaced = |&slot: &usize| {
            world.pod_life_ns(slot, first_ns + 30 * SECOND_NS).start > first_ns - 30 * SECOND_NS
        };
        assert!(service.slots.iter().all(is_replaced));
    }
}

#[tokio::test]
async fn parts_send_each_tenants_records_once_and_small_senders_only_cut_them_finer() {
    let sent = async |flags: &[&str]| {
        let arrivals = Arc::new(Mutex::new(Vec::new()));
        let seen = arrivals.clone();
        let write = async move |headers: HeaderMap, body: Bytes| {
            let tenants = headers.get_all("x-scope-orgid").iter().exactly_one().unwrap();
            seen.lock().push((tenants.to_str().unwrap().to_owned(), body));
        };
        let url = serve(Router::new().route("/{*path}", post(write).get(async || ()))).await;
        let mut records = BTreeMap::new();
        for flags in flags {
            let run =
                "--shape wide --steps send --duration 60s --incident 5s --ramp 9s --dashboards 0";
            let (figures, error) =
                bench(&format!("{run} --start 2026-01-01T00:00:00Z --url {url} {flags}")).await;
            assert_eq!(error, "");
            for name in ["samples", "lines", "spans"] {
                *records.entry(name).or_insert(0) +=
                    figures[name]["acknowledged"].as_u64().unwrap();
            }
        }
        let arrivals = arrivals.lock().iter().cloned().sorted().collect_vec();
        (records, arrivals)
    };
    let whole = sent(&[""]).await;
    assert!(whole == sent(&["--part 1/3", "--part 2/3", "--part 3/3"]).await);
    let tenants = whole.1.iter().map(|(tenant, _)| tenant.clone()).dedup();
    assert!(tenants.eq((0..10).map(|number| format!("bench-{number}"))));
    let by_agents = sent(&["--small-senders 0"]).await;
    assert_eq!(whole.0, by_agents.0);
    assert!(whole.1.len() > by_agents.1.len() + 200);
}

#[tokio::test]
async fn empty_look_ups_and_dashboards_are_wrong_and_late_writes_show_in_their_seconds() {
    let (url, _) = receiver(Duration::ZERO, accept).await;
    let timeline = tempfile::NamedTempFile::new().unwrap();
    // What was due before the generator began is late.
    let start = jiff::Timestamp::now() - Duration::from_secs(100);
    let (figures, _) = bench(&format!(
        "--shape wide --steps send --duration 108s --start {start} --url {url} --dashboards 0 \
        --look-ups 60 --whole-dashboards 5 --timeline {}",
        timeline.path().display()
    ))
    .await;
    let looked_up = ["instances", "jobs", "metric names", "logging services"];
    let kinds = looked_up.map(|name| format!("look-up of {name}"));
    for kind in kinds.iter().map(String::as_str).chain(["dashboard of 20 panels"]) {
        assert!(figures[format!("dashboards: {kind}")]["wrong"].as_u64() > Some(0), "{kind}");
    }
    let late = &figures["late writes"];
    assert!(
        late["seconds_with_over_1_percent"].as_u64() >= Some(95)
            && late["worst"]["percent"] == 100.0
    );
    let text = std::fs::read_to_string(timeline.path()).unwrap();
    let mut rows = text.lines().map(|line| line.split(',').collect_vec());
    let column = rows.next().unwrap().iter().position(|name| *name == "late_writes_percent");
    assert!(rows.take(90).all(|row| row[column.unwrap()] == "100"));
}
