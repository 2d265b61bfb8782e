//! The web page, in a real browser.

use std::{path::Path, process::Command};

use serde_json::json;

use crate::{
    harness::{Cluster, HTTP, client, now_millis, output, skip, write_file},
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

const CREDENTIALS: &str = r#"
[[credential]]
token = "page-token"
tenants = ["*"]
rights = ["read", "write", "admin"]

[[credential]]
user = "ann"
password = "pässword"
tenants = ["blue"]
rights = ["read"]
"#;
const MARKUP: &str = r#"<img src="x" onerror="document.title=1">"#;

#[test]
fn the_page_shows_the_cluster_and_links_a_line_to_its_trace() {
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", CREDENTIALS);
    let cluster = Cluster::start_in(dir, 2, &[("TREERING_CREDENTIALS", &file)]);
    let status = |path| HTTP.get(format!("{}{path}", cluster.url(0))).send().unwrap().status();
    assert_eq!((status("/").as_u16(), status("/admin/usage").as_u16()), (200, 401));

    let web = Path::new(env!("CARGO_MANIFEST_DIR")).join("web");
    let (Some(chromium), Some(node)) = (client("chromium"), client("node")) else { return };
    if !web.join("node_modules/playwright-core").exists() {
        return skip("playwright-core");
    }

    // Through the node that the browser does not talk to.
    let (url, now, id) = (cluster.url(1), now_millis() - 5000, format!("{:032x}", 42));
    let lines = json!([
        [nanos(now), format!("{MARKUP} in the text {id}")],
        [nanos(now), "in the metadata", {"trace_id": id}],
        [nanos(now), format!("in both {id}"), {"trace_id": id}],
        [nanos(1000), "too old"],
    ]);
    let sample = series(&[("__name__", "page_probe"), ("note", MARKUP)], &[(now, 1.0)]);
    for (write, expected) in [
        (remote_write(url, vec![sample]), 204),
        (loki_push(url, json!([{"stream": {"app": "page"}, "values": lines}])), 400),
        (otlp_spans(url, vec![span(MARKUP, 42, now)]), 200),
    ] {
        let write = write.bearer_auth("page-token").header("X-Scope-OrgID", "red");
        assert_eq!(deliver(write).0, expected);
    }
    output(Command::new(node).arg(web.join("test/browse.js")).arg(chromium).arg(cluster.url(0)));
}
