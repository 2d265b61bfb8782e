//! What each right allows on each route, and requests that ask to be confined.

use std::collections::BTreeSet;

use reqwest::{Method, blocking::RequestBuilder};
use serde_json::json;

use crate::{
    harness::{Cluster, HTTP, TREERING, eventually, now_millis, write_file},
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

/// Each token is named after its tenant and its rights.
const TOKENS: [&str; 14] = [
    "shop:read",
    "shop:write",
    "shop:read+write",
    "shop:rules",
    "shop:read+rules",
    "shop:delete",
    "shop:admin",
    "shop:admin+delete",
    "bank:read+write+delete+admin",
    "*:read+write",
    "*:delete",
    "*:admin",
    "*:admin+delete",
    "*:admin+delete+read+write+rules",
];
const ALL_RIGHTS: &str = "*:admin+delete+read+write+rules";
const METHODS: [Method; 4] = [Method::GET, Method::POST, Method::PUT, Method::DELETE];

fn credential(token: &str, tenant: &str, rights: &str) -> String {
    let rights = json!(Vec::from_iter(rights.split('+')));
    format!("[[credential]]\ntoken = '{token}'\ntenants = ['{tenant}']\nrights = {rights}\n")
}

fn start(more_credentials: &str) -> Cluster {
    let entries = TOKENS.map(|token| {
        let (tenant, rights) = token.split_once(':').unwrap();
        credential(token, tenant, rights)
    });
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", &(entries.concat() + more_credentials));
    let variables = [("TREERING_CREDENTIALS", &*file), ("RUST_LOG", "warn,treering::routes=debug")];
    let cluster = Cluster::start_in(dir, 1, &variables);
    set_store_latency(&cluster, "0ms");
    cluster
}

pub fn set_store_latency(cluster: &Cluster, latency: &str) {
    let faults = HTTP.put(format!("{}/_faults", cluster.nodes[0].env["AWS_ENDPOINT"]));
    faults
        .json(&json!({"latency": latency, "rules": []}))
        .send()
        .unwrap()
        .error_for_status()
        .unwrap();
}

/// Every path that the node serves, from its log, so that no new route escapes these tests.
pub fn served_paths(cluster: &Cluster) -> BTreeSet<String> {
    let log = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
    let router = log.lines().find(|line| line.contains("treering::routes")).unwrap();
    let paths =
        router.split('"').filter(|text| text.starts_with('/') && !text.contains("__private"));
    let filled = |path: &str| {
        let parts = path.split('/').map(|part| if part.starts_with('{') { "1" } else { part });
        Vec::from_iter(parts).join("/")
    };
    let paths = BTreeSet::from_iter(paths.map(filled));
    assert!(paths.len() > 150, "{paths:?}");
    paths
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Need {
    Nothing,
    NodesSecret,
    /// These rights for the request's tenant.
    Tenant(&'static [&'static str]),
    /// These rights for all tenants.
    Cluster(&'static [&'static str]),
    /// The admin right for any tenant. The reply has only those tenants.
    AnyAdmin,
}

/// A route that is not listed here must need the read right.
fn need_of(method: &Method, path: &str) -> Need {
    let begins = |prefixes: &[&str]| prefixes.iter().any(|prefix| path.starts_with(prefix));
    let ends = |suffixes: &[&str]| suffixes.iter().any(|suffix| path.ends_with(suffix));
    match path {
        "/" | "/ready" | "/-/ready" | "/-/healthy" | "/metrics" => Need::Nothing,
        _ if begins(&["/page/"]) => Need::Nothing,
        _ if begins(&["/internal/"]) => Need::NodesSecret,
        _ if begins(&["/admin/queries", "/admin/tenants", "/usage_metrics"]) => Need::AnyAdmin,
        "/admin/imports" => Need::AnyAdmin,
        "/admin/accept-loss" => Need::Cluster(&["admin", "delete"]),
        _ if begins(&["/admin/"]) => Need::Cluster(&["admin"]),
        "/api/v1/imports" if method != Method::GET => Need::Tenant(&["read", "write", "delete"]),
        _ if path.contains("/delet") => Need::Tenant(&["delete"]),
        _ if ends(&["/write", "/push", "/Export", "/v1/metrics", "/v1/logs", "/v1/traces"]) => {
            Need::Tenant(&["write"])
        }
        _ if path.contains("/rules/") && method != Method::GET => Need::Tenant(&["read", "rules"]),
        _ => Need::Tenant(&["read"]),
    }
}

/// Whether the token meets the need, in a request for the tenant `shop`.
fn meets(token: &str, need: Need) -> bool {
    let (tenant, rights) = token.split_once(':').unwrap_or_default();
    let has = |needed: &[&str]| needed.iter().all(|right| rights.contains(right));
    match need {
        Need::Nothing => true,
        Need::NodesSecret => false,
        Need::Tenant(needed) => ["shop", "*"].contains(&tenant) && has(needed),
        Need::Cluster(needed) => tenant == "*" && has(needed),
        Need::AnyAdmin => has(&["admin"]),
    }
}

/// Calls `check` with a request for each method of each route, in the tenant `shop`. An unknown
/// parameter and an invalid body keep the request from changing anything.
fn each_route(cluster: &Cluster, mut check: impl FnMut(Need, &dyn Fn() -> RequestBuilder, &str)) {
    for path in served_paths(cluster) {
        for method in METHODS {
            let request = || {
                let url = format!("{}{path}?unknown=1", cluster.url(0));
                HTTP.request(method.clone(), url).header("X-Scope-OrgID", "shop").body("[")
            };
            if deliver(request().bearer_auth(ALL_RIGHTS)).0 != 405 {
                check(need_of(&method, &path), &request, &format!("{method} {path}"));
            }
        }
    }
}

#[test]
fn each_route_needs_its_rights_for_the_tenants_that_it_reaches() {
    let mut surprises = Vec::new();
    each_route(&start(""), |need, request, route| {
        for token in TOKENS.into_iter().chain(["unknown"]) {
            let status = deliver(request().bearer_auth(token)).0;
            if matches!(status, 401 | 403) == meets(token, need) {
                surprises.push(format!("{route} gives {status} to {token}"));
            }
        }
    });
    assert!(surprises.is_empty(), "{surprises:#?}");
}

#[test]
fn an_admin_of_some_tenants_sees_and_cancels_only_their_queries_and_usage() {
    let cluster = start("");
    let url = cluster.url(0);
    for tenant in ["shop", "bank"] {
        let lines = json!([{"stream": {"app": "a"}, "values": [[nanos(now_millis()), "line"]]}]);
        let push = loki_push(url, lines).header("X-Scope-OrgID", tenant);
        assert_eq!(deliver(push.bearer_auth(ALL_RIGHTS)).0, 204);
    }
    for tenant in ["shop", "bank", "bank|shop"] {
        let query =
            HTTP.get(format!("{url}/api/v1/query?query=up")).header("X-Scope-OrgID", tenant);
        assert_eq!(deliver(query.bearer_auth(ALL_RIGHTS)).0, 200);
    }
    let get = |path: &str, token| deliver(HTTP.get(format!("{url}{path}")).bearer_auth(token)).1;
    for path in [
        "/admin/queries",
        "/admin/queries/own",
        "/admin/tenants",
        "/admin/tenants/own",
        "/usage_metrics",
    ] {
        let shown = get(path, "shop:admin");
        assert!(shown.contains("shop") && !shown.contains("bank"), "{path}: {shown}");
        let shown = get(path, "*:admin");
        assert!(shown.contains("shop") && shown.contains("bank"), "{path}: {shown}");
    }
    for path in ["/metrics", "/"] {
        assert!(!get(path, "unknown").contains("bank"), "{path}");
    }

    // A query stays listed while the store keeps it waiting.
    set_store_latency(&cluster, "1s");
    std::thread::scope(|scope| {
        let query = scope.spawn(|| {
            let query = HTTP.get(format!("{url}/api/v1/query?query=held"));
            eventually("the cancelling", || {
                let request = query.try_clone()?.bearer_auth("bank:read+write+delete+admin");
                deliver(request).1.contains("cancelled").then_some(())
            });
        });
        let cancel = |token| {
            let report: serde_json::Value =
                serde_json::from_str(&get("/admin/queries", "*:admin")).unwrap();
            let running = Some(&report["queries"][0]).filter(|query| query["status"].is_null())?;
            let path = format!("{url}/admin/queries/{}", running["id"].as_str()?);
            Some(deliver(HTTP.delete(path).bearer_auth(token)).0)
        };
        assert_eq!(eventually("a running query", || cancel("shop:admin")), 404);
        eventually("its tenant's admin to cancel it", || {
            cancel("bank:read+write+delete+admin").filter(|&status| status == 204)
        });
        query.join().unwrap();
    });
    set_store_latency(&cluster, "0ms");
}

#[test]
fn limits_and_settings_that_discard_records_need_the_right_to_delete_them() {
    let cluster =
        start(&(credential("both", "*", "admin") + &credential("both", "shop", "delete")));
    let url = cluster.url(0);
    let store = |token: &str, file: &str| {
        let request = HTTP.put(format!("{url}/admin/limits?delete_older=true"));
        deliver(request.bearer_auth(token).body(file.to_owned()))
    };
    let discarding = [
        "retention_period: 1d",
        "block_retention: 1d",
        "compactor_blocks_retention_period: 1d",
        "retention_stream: [{selector: '{app=\"a\"}', period: 1d}]",
        "retention_series: [{selector: 'up', period: 1d}]",
        "drop_lines: ['{app=\"a\"} |~ \"a+b\"']",
        "drop_labels: [pod]",
        "metric_relabel_configs: [{source_labels: [job], regex: 'a+', action: drop}]",
    ];
    for limit in discarding {
        for (token, file, whose) in [
            ("*:admin", format!("overrides: {{shop: {{{limit}}}}}"), "tenant shop"),
            ("both", format!("overrides: {{bank: {{{limit}}}}}"), "tenant bank"),
            ("both", format!("limits: {{{limit}}}"), "all tenants"),
        ] {
            let (status, refusal) = store(token, &file);
            let is_named = refusal.contains(&format!("delete right for {whose}"));
            assert!(status == 403 && is_named, "{token} stores {file}: {status} {refusal}");
        }
    }
    assert_eq!(deliver(HTTP.get(format!("{url}/admin/limits")).bearer_auth("both")).1, "");

    let in_force = discarding.join(", ");
    assert_eq!(store("both", &format!("overrides: {{shop: {{{in_force}}}}}")).0, 204);
    let with_a_rate = format!("overrides: {{shop: {{{in_force}, ingestion_rate: 9}}}}");
    assert_eq!(store("*:admin", &with_a_rate), (204, String::new()));

    let set = |token: &str, flags: &[&str]| {
        let mut command = std::process::Command::new(TREERING);
        let output =
            command.args(["settings", "--url", url, "--token", token]).args(flags).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    let shorter = ["--retention", "2d", "--delete-older"];
    for token in ["*:admin", "both"] {
        let refusal = set(token, &shorter);
        assert!(refusal.contains("delete right for all tenants"), "{token}: {refusal}");
    }
    assert_eq!(set("*:admin", &["--retention", "40d"]), "");
    assert_eq!(set("*:admin+delete", &shorter), "");
}

#[test]
fn a_password_gets_no_source_tenant_from_its_users_other_password() {
    let entry = |password, tenant| {
        format!(
            "[[credential]]\nuser = 'grafana'\npassword = '{password}'\ntenants = ['{tenant}']\n\
             rights = ['read', 'rules']\n"
        )
    };
    let cluster = start(&(entry("narrow", "shop") + &entry("wide", "*")));
    let store = |password| {
        let group = "{name: g, source_tenants: [bank], rules: [{record: copy, expr: balance}]}";
        let request = HTTP.post(format!("{}/config/v1/rules/ns", cluster.url(0))).body(group);
        deliver(request.header("X-Scope-OrgID", "shop").basic_auth("grafana", Some(password))).0
    };
    assert_eq!([store("narrow"), store("wide")], [403, 202]);
}

#[test]
fn every_route_but_a_write_refuses_a_confinement_that_it_does_not_apply() {
    let mut surprises = Vec::new();
    each_route(&start(""), |need, request, route| {
        if matches!(need, Need::Nothing | Need::NodesSecret | Need::Tenant(["write"])) {
            return;
        }
        let policy = request().header("X-Prom-Label-Policy", "shop:%7Bteam%3D%22cart%22%7D");
        // The tests of teams show that these apply the header.
        let has_whole_tenant =
            ["/user_", "/imports", "/claims"].iter().any(|part| route.contains(part));
        let applies =
            matches!(need, Need::Tenant(["read"] | ["read", "rules"])) && !has_whole_tenant;
        let mut asked = Vec::from_iter((!applies).then_some(("X-Prom-Label-Policy", policy)));
        for name in [
            "extra_label",
            "extra_filters",
            "extra_filters[]",
            "extra_stream_filters",
            "hidden_fields_filters",
        ] {
            let parameter = [(name, "team=cart")];
            asked.push((name, request().query(&parameter)));
            // The other routes take no form.
            let takes_forms = matches!(need, Need::Tenant(["read" | "delete"]));
            if takes_forms && route.starts_with("POST") {
                asked.push((name, request().form(&parameter)));
            }
        }
        for (name, request) in asked {
            let (status, reply) = deliver(request.bearer_auth(ALL_RIGHTS));
            // A deletion of a tenant names the first parameter that it does not know.
            if status != 400 || !(reply.contains(name) || route.ends_with("delete_tenant")) {
                surprises.push(format!("{route} with {name} gives {status}"));
            }
        }
    });
    assert!(surprises.is_empty(), "{surprises:#?}");
}

#[test]
fn a_write_that_asks_for_more_labels_is_refused_and_one_with_a_readers_filter_is_stored() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let now = now_millis();
    let lines = json!([{"stream": {"app": "a"}, "values": [[nanos(now), "line"]]}]);
    for write in [
        remote_write(url, vec![series(&[("__name__", "up")], &[(now, 1.0)])]),
        loki_push(url, lines),
        otlp_spans(url, vec![span("a", 9, now)]),
    ] {
        let write = || write.try_clone().unwrap();
        for (name, request) in [
            ("extra_label", write().query(&[("extra_label", "team=cart")])),
            ("extra_fields", write().query(&[("extra_fields", "team=cart")])),
            ("VL-Extra-Fields", write().header("VL-Extra-Fields", "team=cart")),
            ("VT-Extra-Fields", write().header("VT-Extra-Fields", "team=cart")),
        ] {
            let reply = request.send().unwrap();
            assert_eq!(reply.status(), 400, "{name}");
            assert!(String::from_utf8_lossy(&reply.bytes().unwrap()).contains(name));
        }
        let filtered =
            write().header("X-Prom-Label-Policy", "a:b").query(&[("extra_filters", "{}")]);
        assert!(deliver(filtered).0 < 300);
    }
}
