//! Tenants, credentials and TLS.

use std::process::{Command, Stdio};

use reqwest::blocking::{Client, RequestBuilder};
use rustix::process::Signal;
use serde_json::json;
use tungstenite::{Message, client::IntoClientRequest};

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, counter, eventually, free_ports, now_millis, output,
        signal, write_file,
    },
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const CREDENTIALS: &str = r#"
[[credential]]
token = "red-token"
tenants = ["red"]
rights = ["read", "write"]

[[credential]]
user = "grafana"
password = "grafana-password"
tenants = ["*"]
rights = ["read"]

[[credential]]
token = "admin-token"
rights = ["admin"]
"#;

#[test]
fn a_tenant_sees_only_its_own_records_and_each_right_is_needed() {
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let cluster = Cluster::start_in(
        dir,
        2,
        &[("TREERING_CREDENTIALS", &file), ("TREERING_FLUSH_INTERVAL", "1s")],
    );
    let url = cluster.url(0);
    let now = now_millis() - 1000;
    let sample = || remote_write(url, vec![series(&[("__name__", "scarlet")], &[(now, 1.0)])]);
    let line = loki_push(
        url,
        json!([{"stream": {"app": "scarlet"}, "values": [[nanos(now), "scarlet"]]}]),
    );
    for write in [sample(), line, otlp_spans(url, vec![span("scarlet", 9, now)])] {
        assert!(deliver(write.bearer_auth("red-token")).0 < 300);
    }

    let get = |path: &str| HTTP.get(format!("{}{path}", cluster.url(1)));
    let grafana = |request: RequestBuilder, tenant| {
        request.basic_auth("grafana", Some("grafana-password")).header("X-Scope-OrgID", tenant)
    };
    for path in [
        "/api/v1/query?query={__name__=~\"s.*\"}",
        "/api/v1/label/__name__/values",
        "/loki/api/v1/query_range?query={app=~\"s.*\"}",
        "/loki/api/v1/label/app/values",
        "/api/traces/9",
        "/api/search?q={}",
        "/api/v2/search/tag/resource.service.name/values",
        "/jaeger/api/services",
    ] {
        assert!(deliver(get(path).bearer_auth("red-token")).1.contains("scarlet"), "{path}");
        assert!(deliver(grafana(get(path), "red")).1.contains("scarlet"), "{path}");
        assert!(!deliver(grafana(get(path), "blue")).1.contains("scarlet"), "{path}");
    }

    for (request, status) in [
        (sample(), 401),
        (sample().bearer_auth("guess"), 401),
        (grafana(sample(), "red"), 403),
        (sample().bearer_auth("red-token").header("X-Scope-OrgID", "blue"), 403),
        (grafana(get("/api/v1/labels"), "red/exemplars"), 400),
        (get("/api/v1/labels").bearer_auth("admin-token"), 403),
        (get("/admin/status").bearer_auth("red-token"), 403),
        (get("/admin/status").bearer_auth("admin-token"), 200),
        (HTTP.get(format!("{url}/internal/v2/tasks")).bearer_auth("admin-token"), 401),
        (get("/ready"), 200),
    ] {
        assert_eq!(deliver(request).0, status);
    }
    let challenges = |request: RequestBuilder| {
        request.send().unwrap().headers().contains_key("www-authenticate")
    };
    assert!(challenges(get("/admin/status")));
    assert!(!challenges(get("/admin/status").header("Sec-Fetch-Mode", "cors")));
    assert!(!challenges(get("/admin/status").header("X-Requested-With", "fetch")));
    let told =
        deliver(get("/admin/status").bearer_auth("admin-token")).1 + &deliver(get("/metrics")).1;
    let logged = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
    for secret in ["red-token", "grafana-password", "secret"] {
        assert!(!told.contains(secret) && !logged.contains(secret), "{secret}");
    }
}

#[test]
fn headers_that_may_mean_different_tenants_never_share_one() {
    let cluster = Cluster::start(1, &[]);
    let url = cluster.url(0);
    let lines = json!([{"stream": {"app": "pay"}, "values": [[nanos(now_millis()), "paid"]]}]);
    let labels = || HTTP.get(format!("{url}/loki/api/v1/labels"));
    for request in [loki_push(url, lines), labels()] {
        let with = |headers: &[(&str, &str)]| {
            let add =
                |request: RequestBuilder, &(name, value)| request.header::<&str, &str>(name, value);
            deliver(headers.iter().fold(request.try_clone().unwrap(), add))
        };
        for name in ["AccountID", "ProjectID", "THANOS-TENANT", "X-Tenant"] {
            let (status, reply) = with(&[(name, "7")]);
            assert!(status == 400 && reply.contains(name), "{name}: {status} {reply}");
            assert!(with(&[(name, "7"), ("X-Scope-OrgID", "7")]).0 < 300, "{name}");
        }
        assert!(with(&[("AccountID", "0"), ("ProjectID", "0")]).0 < 300);
        assert_eq!(with(&[("X-Scope-OrgID", "red"), ("X-Scope-OrgID", "blue")]).0, 400);
        assert!(with(&[("X-Scope-OrgID", "red"), ("X-Scope-OrgID", "red")]).0 < 300);
    }
}

#[test]
fn an_offer_of_http2_leaves_a_query_its_several_tenants() {
    let cluster = Cluster::start(1, &[]);
    let offering = |protocol| {
        let request = HTTP.get(format!("{}/api/v1/labels", cluster.url(0)));
        deliver(request.header("X-Scope-OrgID", "red|blue").header("Upgrade", protocol)).0
    };
    assert_eq!(["h2c", "WebSocket"].map(offering), [200, 400]);
}

#[test]
fn a_token_is_revoked_although_a_tool_keeps_writing_the_files() {
    let dir = tempfile::tempdir().unwrap();
    let credentials = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let limits = write_file(dir.path(), "limits.toml", "[tenant.red]");
    let variables = [("TREERING_CREDENTIALS", &*credentials), ("TREERING_TENANT_LIMITS", &limits)];
    let cluster = Cluster::start_in(dir, 1, &variables);
    let labels = || HTTP.get(format!("{}/api/v1/labels", cluster.url(0)));
    assert_eq!(deliver(labels().bearer_auth("red-token")).0, 200);
    eventually("the revocation", || {
        std::fs::write(&credentials, CREDENTIALS.replace("red-token", "new-token")).unwrap();
        std::fs::write(&limits, format!("[tenant.red]\nrate = {}", now_millis())).unwrap();
        (deliver(labels().bearer_auth("red-token")).0 == 401).then_some(())
    });
    assert_eq!(deliver(labels().bearer_auth("new-token")).0, 200);
}

#[test]
fn a_change_is_in_the_audit_log_before_it_is_in_force() {
    let cluster = Cluster::start(1, &[("RUST_LOG", "warn,treering::audit=info")]);
    let url = cluster.url(0);
    let deletion = HTTP.post(format!("{url}/api/v1/admin/tsdb/delete_series?match[]=up"));
    assert_eq!(deliver(HTTP.get(format!("{url}/api/v1/deletions"))).0, 200);
    // With no map to name it, the deletion can neither end nor come into force.
    cluster.hold_map();
    std::thread::spawn(|| deletion.send());
    let line = eventually("the audit log", || {
        let log = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
        log.lines().find(|line| line.contains("delete_series")).map(str::to_owned)
    });
    assert!(
        line.contains("began") && line.contains("anonymous") && !line.contains("status"),
        "{line}"
    );
}

#[test]
fn a_sender_of_an_unknown_protocol_is_counted_and_named_once() {
    let cluster = Cluster::start(1, &[]);
    for _ in 0..3 {
        let bulk = HTTP.post(format!("{}/_bulk?key=hidden", cluster.url(0)));
        assert_eq!(deliver(bulk.header("user-agent", "rsyslog")).0, 404);
    }
    assert_eq!(counter(cluster.url(0), "treering_unknown_path_requests_total"), 3);
    let log = std::fs::read_to_string(cluster.dir.path().join("node-0.log")).unwrap();
    assert_eq!(
        log.lines().filter(|line| line.contains("/_bulk") && line.contains("rsyslog")).count(),
        1
    );
    assert!(!log.contains("hidden"), "{log}");
}

#[test]
fn nodes_speak_tls_to_clients_and_to_each_other() {
    let cluster = Cluster::start(1, &[]);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let cert = write_file(cluster.dir.path(), "cert.pem", &identity.cert.pem());
    let key = write_file(cluster.dir.path(), "key.pem", &identity.signing_key.serialize_pem());
    let addresses = [free_ports(1), free_ports(1)].map(|port| format!("127.0.0.1:{port}"));
    let _nodes =
        [(&addresses[0], "writer,coordinator,compactor"), (&addresses[1], "gateway,querier")].map(
            |(address, roles)| {
                let mut serve = Command::new(TREERING);
                serve.args([
                    "serve",
                    "--store",
                    "s3://treering/tls",
                    "--listen",
                    address,
                    "--roles",
                    roles,
                ]);
                serve.args(["--tls-cert", &cert, "--tls-key", &key, "--tls-ca", &cert]);
                Running::start(serve.envs(&cluster.nodes[0].env).stderr(Stdio::null()))
            },
        );

    let authority = reqwest::Certificate::from_pem(identity.cert.pem().as_bytes()).unwrap();
    let client = Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap();
    let url = format!("https://{}", addresses[1]);
    eventually("the gateway", || {
        client.get(format!("{url}/ready")).send().ok()?.error_for_status().ok()
    });
    let write =
        remote_write(&url, vec![series(&[("__name__", "m")], &[(now_millis() - 1000, 42.0)])]);
    assert_eq!(deliver(RequestBuilder::from_parts(client.clone(), write.build().unwrap())).0, 204);
    assert!(deliver(client.get(format!("{url}/api/v1/query?query=m"))).1.contains("\"42\""));
    let status = output(Command::new(TREERING).args(["status", "--url", &url, "--tls-ca", &cert]));
    assert!(status.contains(&format!("https://{}", addresses[0])), "{status}");
    assert!(HTTP.get(format!("http://{}/ready", addresses[0])).send().is_err());
}

#[test]
fn nodes_may_share_a_certificate_that_names_no_address() {
    const NAME: &str = "treering.default.svc";
    let cluster = Cluster::start(1, &[]);
    let identity = rcgen::generate_simple_self_signed([NAME.into()]).unwrap();
    let cert = write_file(cluster.dir.path(), "cert.pem", &identity.cert.pem());
    let key = write_file(cluster.dir.path(), "key.pem", &identity.signing_key.serialize_pem());
    let authority = reqwest::Certificate::from_pem(identity.cert.pem().as_bytes()).unwrap();
    let client = Client::builder().no_proxy().tls_certs_only([authority]);
    let client = client.resolve(NAME, ([127, 0, 0, 1], 0).into()).build().unwrap();
    let start = |roles, expected_name| {
        let port = free_ports(1);
        let mut serve = Command::new(TREERING);
        serve.args(["serve", "--store", "s3://treering/tls", "--roles", roles]);
        serve.args(["--listen", &format!("127.0.0.1:{port}"), "--tls-server-name", expected_name]);
        serve.args(["--tls-cert", &cert, "--tls-key", &key, "--tls-ca", &cert]);
        let node = Running::start(serve.envs(&cluster.nodes[0].env).stderr(Stdio::null()));
        (node, format!("https://{NAME}:{port}"))
    };
    let (_writer, _) = start("writer,coordinator,compactor", NAME);
    let (_gateway, url) = start("gateway,querier", NAME);
    let write =
        remote_write(&url, vec![series(&[("__name__", "m")], &[(now_millis() - 1000, 42.0)])]);
    eventually("the gateway", || {
        client.get(format!("{url}/ready")).send().ok()?.error_for_status().ok()
    });
    assert_eq!(deliver(RequestBuilder::from_parts(client.clone(), write.build().unwrap())).0, 204);
    assert!(deliver(client.get(format!("{url}/api/v1/query?query=m"))).1.contains("\"42\""));

    let members_heard_by = |url: &str| {
        let reply = client.get(format!("{url}/admin/usage")).send().ok()?;
        let usage: serde_json::Value = reply.error_for_status().ok()?.json().ok()?;
        Some(usage.as_object()?.len())
    };
    eventually("both members' figures", || members_heard_by(&url).filter(|&count| count == 2));
    let (_doubter, url) = start("gateway", "another.default.svc");
    assert_eq!(eventually("a node that expects another name", || members_heard_by(&url)), 0);
}

#[test]
fn rules_change_only_for_a_tenant_that_the_token_both_reads_and_has_the_rules_right_for() {
    let entry = |token, tenant, right| {
        format!("[[credential]]\ntoken = '{token}'\ntenants = ['{tenant}']\nrights = ['{right}']\n")
    };
    let entries = [
        entry("apart", "sandbox", "read"),
        entry("apart", "prod", "rules"),
        entry("writer", "prod", "read"),
        entry("writer", "prod", "write"),
        entry("both", "*", "read"),
        entry("both", "prod", "rules"),
    ];
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", &entries.concat());
    let cluster = Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)]);
    let url = format!("{}/config/v1/rules/shop", cluster.url(0));
    let store = || HTTP.post(&url).body("name: g\nrules: [{record: one, expr: vector(1)}]");
    assert_eq!(deliver(store().bearer_auth("apart")).0, 403);
    let (status, refusal) = deliver(store().bearer_auth("writer"));
    assert_eq!(status, 403);
    assert!(refusal.contains("lack the rules right for tenant prod"), "{refusal}");
    assert_eq!(deliver(store().bearer_auth("both")).0, 202);
    assert_eq!(deliver(HTTP.delete(&url).bearer_auth("apart")).0, 403);
    assert_eq!(deliver(HTTP.get(&url).bearer_auth("both").header("X-Scope-OrgID", "prod")).0, 200);
}

#[test]
fn a_tail_closes_when_its_token_is_revoked() {
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let cluster = Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)]);
    let url = cluster.url(0);
    let push = |token, text| {
        let lines = json!([{"stream": {"app": "a"}, "values": [[nanos(now_millis()), text]]}]);
        deliver(loki_push(url, lines).bearer_auth(token)).0
    };
    let address = format!("{}/loki/api/v1/tail?query=%7Bapp=%22a%22%7D", url.replace("http", "ws"));
    let mut request = address.into_client_request().unwrap();
    request.headers_mut().insert("authorization", "Bearer red-token".parse().unwrap());
    let (mut socket, _) = tungstenite::connect(request).unwrap();
    assert_eq!(push("red-token", "before"), 204);
    assert!(socket.read().unwrap().to_text().unwrap().contains("before"));

    std::fs::write(&file, CREDENTIALS.replace("red-token", "new-token")).unwrap();
    signal(cluster.nodes[0].pid, Signal::HUP);
    eventually("the reload", || (push("new-token", "after") == 204).then_some(()));
    let Message::Close(Some(frame)) = socket.read().unwrap() else { panic!("a line was sent") };
    assert!(frame.reason.contains("token"), "{frame}");
}

/// Browsers do this wherever the server's settings allow it.
#[test]
fn a_tail_opens_over_http2_and_closes_when_its_token_is_revoked() {
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tokio::io::AsyncReadExt;
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let cluster = Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)]);
    let url = cluster.url(0);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut socket = runtime.block_on(async {
        let stream = tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await;
        let stream = TokioIo::new(stream.unwrap());
        let link = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream).await;
        let (mut client, connection) = link.unwrap();
        tokio::spawn(connection);
        let request =
            hyper::Request::connect(format!("{url}/loki/api/v1/tail?query=%7Bapp=%22a%22%7D"))
                .extension(hyper::ext::Protocol::from_static("websocket"))
                .header("authorization", "Bearer red-token")
                .header("sec-websocket-version", "13");
        let reply = client.send_request(request.body(String::new()).unwrap()).await.unwrap();
        assert_eq!(reply.status(), 200);
        TokioIo::new(hyper::upgrade::on(reply).await.unwrap())
    });
    let push = |token, text| {
        let lines = json!([{"stream": {"app": "a"}, "values": [[nanos(now_millis()), text]]}]);
        deliver(loki_push(url, lines).bearer_auth(token)).0
    };
    let mut frames = Vec::new();
    let mut read_until = |text: &str| {
        while !String::from_utf8_lossy(&frames).contains(text) {
            let patience = std::time::Duration::from_secs(60);
            let read = async { tokio::time::timeout(patience, socket.read_buf(&mut frames)).await };
            assert_ne!(runtime.block_on(read).unwrap().unwrap(), 0);
            assert!(!String::from_utf8_lossy(&frames).contains("after"), "a line was sent");
        }
    };
    assert_eq!(push("red-token", "news"), 204);
    read_until("news");

    std::fs::write(&file, CREDENTIALS.replace("red-token", "new-token")).unwrap();
    signal(cluster.nodes[0].pid, Signal::HUP);
    eventually("the reload", || (push("new-token", "after") == 204).then_some(()));
    read_until("token");
}

#[test]
fn a_tail_is_told_that_its_node_is_stopping() {
    let cluster = Cluster::start(1, &[]);
    let address =
        cluster.url(0).replace("http", "ws") + "/loki/api/v1/tail?query=%7Bapp=%22a%22%7D";
    let (mut socket, _) = tungstenite::connect(address).unwrap();
    signal(cluster.nodes[0].pid, Signal::TERM);
    let Message::Close(Some(frame)) = socket.read().unwrap() else { panic!("a line was sent") };
    assert!(frame.reason.contains("stopping"), "{frame}");
}
