//! What an import's fence refuses, who may set one, and where it shows.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use serde_json::json;

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, counter, get_json, now_millis, treering, write_file,
    },
    importing::{export_deltas, import, past_second, try_import},
    senders::{deliver, loki_push, nanos, otlp_spans, remote_write, series, span},
};

fn line_at(url: &str, millis: i64) -> reqwest::blocking::RequestBuilder {
    loki_push(url, json!([{"stream": {"app": "a"}, "values": [[nanos(millis), "x"]]}]))
}

fn fences(cluster: &Cluster) -> serde_json::Value {
    get_json(cluster.url(0), "/api/v1/imports", &[])
}

#[test]
fn a_fence_refuses_only_its_tenants_lines_and_deltas_of_its_times_and_is_shown() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(2, &[]);
    let url = new.url(1);
    let start = past_second();
    let delta = |url, millis: i64| {
        let point = json!({"timeUnixNano": millis * 1_000_000 + 7, "asInt": 1});
        deliver(export_deltas(url, ["d", "sum"], &[point])).1
    };
    let sample =
        |url, millis| remote_write(url, vec![series(&[("__name__", "m")], &[(millis, 1.0)])]);
    assert_eq!(deliver(sample(old.url(0), start)).0, 204);
    for signal in ["metrics", "logs", "traces"] {
        import(&old, &new, signal, [start, start + 10_000]);
    }
    assert_eq!(fences(&new), json!([]), "there was no line or delta to copy");

    assert_eq!(deliver(line_at(old.url(0), start)).0, 204);
    assert_eq!(delta(old.url(0), start), "{}");
    for times in [[start, start + 10_000], [start, start + 5000], [start + 3000, start + 10_000]] {
        import(&old, &new, "logs", times);
        import(&old, &new, "metrics", times);
    }
    let expected = json!([
        {"signal": "metrics", "first_ms": start - 2048, "last_ms": start + 12_048},
        {"signal": "logs", "first_ms": start, "last_ms": start + 10_000},
    ]);
    assert_eq!(fences(&new), expected);
    assert!(
        treering(&["imports", "--url", url])
            .contains("anonymous: senders' lines are refused from 20")
    );

    let (status, reply) = deliver(line_at(url, start + 10_000));
    assert!(status == 400 && reply.contains("1 imported: "), "{status} {reply}");
    assert!(delta(url, start + 1).contains(" imported: "));
    let refused = r#"treering_refused_records_total{signal="logs",reason="imported"}"#;
    assert_eq!(counter(url, refused), 1);
    assert!(treering(&["tenants", "--url", url]).contains("refused as imported"));

    assert_eq!(delta(url, start + 12_049), "{}");
    for request in [
        line_at(url, start - 1),
        line_at(url, start + 10_001),
        line_at(url, start).header("X-Scope-OrgID", "other"),
        sample(url, start + 1),
        otlp_spans(url, vec![span("shop", 1, start)]),
    ] {
        let (status, reply) = deliver(request);
        assert!(status < 300 && reply.len() <= 2, "{status} {reply}");
    }
    assert_eq!(deliver(line_at(url, start + 1).header("x-treering-import", "7")).0, 400);
}

#[test]
fn no_fence_takes_the_times_of_live_senders() {
    let old = Cluster::start(1, &[]);
    let new = Cluster::start(1, &[]);
    let start = past_second();
    assert_eq!(deliver(line_at(old.url(0), start)).0, 204);
    let said = try_import(old.url(0), new.url(0), "logs", [start, start + 3_600_000], &[]);
    assert!(said.unwrap_err().contains("--end is in the future"));

    let from = (start / 1000).to_string();
    let words = ["import", old.url(0), "--signal", "logs", "--start", &from, "--url", new.url(0)];
    let mut until_now = Running::start(Command::new(TREERING).args(words).stderr(Stdio::piped()));
    let said = BufReader::new(until_now.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.starts_with("waiting 12"), "{said}");
    assert_eq!(deliver(line_at(new.url(0), now_millis() - 90_000)).0, 204);
    assert_eq!(fences(&new), json!([]));
    drop(until_now);

    let end = now_millis() / 1000 * 1000 - 115_000;
    import(&old, &new, "logs", [start, end]);
    assert!(now_millis() >= end + 120_000);
    assert_eq!(fences(&new)[0]["last_ms"], end);
}

#[test]
fn an_import_of_lines_or_deltas_needs_the_right_to_delete_and_one_of_other_samples_does_not() {
    let tokens = [
        ("writer", "shop", "'write'"),
        ("editor", "shop", "'read', 'write'"),
        ("stranger", "bank", "'read', 'write', 'delete'"),
        ("owner", "shop", "'read', 'write', 'delete'"),
        ("admin", "shop", "'admin'"),
        ("other-admin", "bank", "'admin'"),
    ];
    let entries = tokens.map(|(token, tenant, rights)| {
        format!("[[credential]]\ntoken = '{token}'\ntenants = ['{tenant}']\nrights = [{rights}]\n")
    });
    let confined = "[[credential]]\ntoken = 'team'\ntenants = ['shop']\nrights = ['read', 'write']\n\
                    selectors = ['{team=\"cart\"}']";
    let dir = tempfile::tempdir().unwrap();
    let file = write_file(dir.path(), "credentials.toml", &(entries.concat() + confined));
    let old = Cluster::start(1, &[]);
    let new = Cluster::start_in(dir, 1, &[("TREERING_CREDENTIALS", &file)]);
    let start = past_second();
    let import_as = |token, signal| {
        let flags = ["--token", token, "--tenant", "shop"];
        try_import(old.url(0), new.url(0), signal, [start, start + 1000], &flags)
    };
    let send = |request: reqwest::blocking::RequestBuilder| {
        assert!(deliver(request.header("X-Scope-OrgID", "shop")).0 < 300);
    };
    send(remote_write(
        old.url(0),
        vec![series(&[("__name__", "m"), ("team", "cart")], &[(start, 1.0)])],
    ));
    assert_eq!(["writer", "team"].map(|token| import_as(token, "metrics")), [Ok(()), Ok(())]);

    assert!(import_as("writer", "traces").unwrap_err().contains("right"));

    send(line_at(old.url(0), start));
    let point = json!({"timeUnixNano": start * 1_000_000 + 7, "asInt": 1});
    send(export_deltas(old.url(0), ["d", "sum"], &[point]));
    for signal in ["logs", "metrics"] {
        for token in ["writer", "stranger"] {
            assert!(import_as(token, signal).unwrap_err().contains("right"));
        }
        assert!(import_as("editor", signal).unwrap_err().contains("lack the delete right"));
    }
    send(line_at(new.url(0), start).bearer_auth("writer"));
    assert_eq!(["logs", "metrics"].map(|signal| import_as("owner", signal)), [Ok(()), Ok(())]);

    let listed_for = |token| treering(&["imports", "--url", new.url(0), "--token", token]);
    assert_eq!(listed_for("admin").matches("shop: ").count(), 2);
    assert!(listed_for("other-admin").starts_with("no import"));

    // These messages skip the tenant's relabelling.
    for message in [
        treering_ingest::claims::CLAIMS_MESSAGE,
        treering_ingest::claims::DELTAS_MESSAGE,
        treering_ingest::claims::RELABELLED_MESSAGE,
    ] {
        for run in ["", "0", "7"] {
            let samples = vec![series(&[("__name__", "m")], &[(start + 1, 1.0)])];
            let body = remote_write("http://unused", samples).build().unwrap();
            let request = HTTP.post(format!("{}/api/v1/write", new.url(0))).bearer_auth("writer");
            let request =
                request.header("content-type", format!("application/x-protobuf;proto={message}"));
            let request = request.body(body.body().unwrap().as_bytes().unwrap().to_vec());
            let (status, reply) = deliver(request.header("x-treering-import", run));
            assert!(status == 400 && reply.contains("import"), "{status} {reply}");
        }
    }
}
