//! Late records revise recorded samples beside the deletions that a node stores.

use serde_json::json;

use crate::{
    deletion_requests::shop,
    harness::{Cluster, HTTP, eventually},
    senders::{remote_write, series},
};

#[test]
fn a_deletion_that_finds_only_other_metrics_keeps_back_no_revision() {
    let cluster = Cluster::start(1, &[]);
    let team = shop(&cluster);
    let send = |name: &str, user: &str| {
        let own = series(&[("__name__", name), ("user", user)], &[(team.now - 1000, 1.0)]);
        assert_eq!(team.send(remote_write(team.url, vec![own])).0, 204);
    };
    let holds = |query: &str| {
        shop(&cluster).get("/api/v1/query", &[("query", query)])["data"]["result"].get(0).map(drop)
    };
    send("logins", "gone");
    send("raw", "punctual");
    let group =
        json!({"name": "g", "interval": "1s", "rules": [{"record": "total", "expr": "sum(raw)"}]});
    let load = HTTP.post(format!("{}/config/v1/rules/n", team.url)).body(group.to_string());
    assert_eq!(team.send(load).0, 202);
    eventually("recorded samples", || holds("count_over_time(total[1h]) > 2"));
    // Each is late, so no time is ever found to be right as it stands.
    let count = std::thread::scope(|scope| {
        let deletion = scope.spawn(|| {
            let parameters = [("match[]", "{user='gone'}")];
            assert_eq!(team.post("/api/v1/admin/tsdb/delete_series", &parameters).0, 204);
            let done = format!("timestamp(total) > {}", shop(&cluster).now / 1000 + 3);
            eventually("a later evaluation", || holds(&done));
        });
        let users = (0..).take_while(|_| !deletion.is_finished());
        users.inspect(|user: &u32| send("raw", &user.to_string())).count() + 1
    });
    eventually("the revisions", || holds(&format!("min_over_time(total[1h]) == {count}")));
}
