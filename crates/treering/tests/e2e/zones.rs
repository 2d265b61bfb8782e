//! Nodes in several zones.

use std::{collections::BTreeSet, process::Command};

use crate::{
    harness::{Cluster, Running, TREERING, counter, eventually, free_ports, get_json, now_millis},
    senders::{count_all_signals, write_all_signals},
};

/// The zones of each serving database's owner and standby.
fn layout(url: &str) -> Option<BTreeSet<[String; 2]>> {
    let status = get_json(url, "/admin/status", &[]);
    let zone_of = |address| {
        let member =
            status["members"].as_array()?.iter().find(|member| &member["address"] == address);
        member?["zone"].as_str().map(String::from)
    };
    let databases = status["epochs"].as_array()?.last()?["databases"].as_array()?.iter();
    let serving =
        databases.map(|database| Some(database).filter(|_| database["state"] == "serving"));
    serving
        .map(|database| Some([zone_of(&database?["owner"])?, zone_of(&database?["standby"])?]))
        .collect()
}

#[test]
fn the_active_zone_owns_and_only_writes_from_outside_it_cross_zones() {
    let cluster = Cluster::start(2, &[("TREERING_ZONE", "b"), ("TREERING_ACTIVE_ZONE", "a")]);
    let join = |_| {
        let address = format!("127.0.0.1:{}", free_ports(1));
        let mut serve = Command::new(TREERING);
        serve.args(["serve", "--store", "s3://treering/dev", "--listen", &address]);
        serve.envs(&cluster.nodes[0].env).args(["--zone", "a", "--active-zone", "a"]);
        (Running::start(&mut serve), format!("http://{address}"))
    };
    let active = [0, 1].map(join);
    let reserve = cluster.url(0);
    let wanted = Some([["a", "b"].map(String::from)].into());
    eventually("the active zone to own", || (layout(reserve) == wanted).then_some(()));

    let crossed_by = |url: &str, numbers| {
        let before = counter(url, "treering_cross_zone_bytes_total");
        write_all_signals(url, numbers, now_millis());
        counter(url, "treering_cross_zone_bytes_total") - before
    };
    let inside = crossed_by(&active[0].1, 0..2000);
    let outside = crossed_by(reserve, 2000..4000);
    assert!(inside * 3 < outside, "{inside} and {outside} bytes");

    drop(active);
    write_all_signals(reserve, 4000..4100, now_millis());
    assert_eq!(count_all_signals(reserve, now_millis()), [4100; 3]);
}
