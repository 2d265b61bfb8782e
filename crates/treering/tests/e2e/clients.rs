//! Real clients and a real object store, unmodified. Each test is skipped if its program is absent.

use std::process::{Command, Stdio};

use serde_json::json;

use crate::{
    harness::{
        Cluster, Running, TREERING, await_ready, client, eventually, free_ports, get_json,
        now_millis, only_value, output, promql, skip, treering, write_file,
    },
    senders::{count_all_signals, deliver, loki_push, nanos, write_all_signals},
};

#[test]
fn prometheus_scrapes_and_remote_writes_and_promtool_reads_it_back() {
    let (Some(prometheus), Some(promtool)) = (client("prometheus"), client("promtool")) else {
        return;
    };
    let cluster = Cluster::start(3, &[]);
    let address = format!("127.0.0.1:{}", free_ports(1));
    let dir = cluster.dir.path();
    let config = json!({
        "global": {"scrape_interval": "1s"},
        "scrape_configs": [{"job_name": "all", "static_configs": [{"targets": [&address, &cluster.url(0)[7..]]}]}],
        "remote_write": [{
            "url": format!("{}/api/v1/write", cluster.url(0)),
            "queue_config": {"batch_send_deadline": "1s"},
            "metadata_config": {"send_interval": "2s"},
        }],
    });
    let mut command = Command::new(prometheus);
    command.args([
        "--config.file",
        &write_file(dir, "prometheus.yml", &config.to_string()),
        "--web.listen-address",
        &address,
    ]);
    let _prometheus = Running::start(
        command.arg("--storage.tsdb.path").arg(dir.join("tsdb")).stderr(Stdio::null()),
    );

    let scrapes =
        |url: &str, millis| only_value(&promql(url, "sum(sum_over_time(up[5m]))", millis));
    eventually("some scrapes", || (scrapes(cluster.url(1), now_millis()) >= 8.0).then_some(()));
    let time = (now_millis() / 1000).to_string();
    for query in [
        "up",
        "count(count_over_time(go_goroutines[5m]))",
        r#"count({__name__=~".+"})"#,
        "treering_map_generation",
    ] {
        let ask = |url: &str| {
            let answer = output(
                Command::new(&promtool).args(["query", "instant", "--time", &time, url, query]),
            );
            answer.lines().map(String::from).collect::<std::collections::BTreeSet<_>>()
        };
        eventually(query, || {
            let from_prometheus = ask(&format!("http://{address}"));
            (from_prometheus.iter().any(|line| line.contains("=>"))
                && ask(cluster.url(2)) == from_prometheus)
                .then_some(())
        });
    }
    let metadata = || get_json(cluster.url(1), "/api/v1/metadata", &[("metric", "go_goroutines")]);
    eventually("metadata", || {
        (metadata()["data"]["go_goroutines"][0]["type"] == "gauge").then_some(())
    });
    let failed = promql(
        &format!("http://{address}"),
        "sum(prometheus_remote_storage_samples_failed_total)",
        now_millis(),
    );
    assert_eq!(only_value(&failed), 0.0);
}

pub fn python_with_sdk() -> Option<std::path::PathBuf> {
    let python = client("python3")?;
    let import = ["-c", "import opentelemetry.exporter.otlp.proto.grpc"];
    if Command::new(&python).args(import).output().unwrap().status.success() {
        return Some(python);
    }
    skip("the OpenTelemetry Python SDK");
    None
}

#[test]
fn the_opentelemetry_python_sdk_sends_all_three_signals_over_http_and_grpc() {
    let Some(python) = python_with_sdk() else { return };
    let cluster = Cluster::start(3, &[]);
    for protocol in ["http", "grpc"] {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/send_otlp.py");
        let trace_id = output(Command::new(&python).args([script, protocol, cluster.url(0)]));
        let url = cluster.url(1);
        let trace_id = trace_id.trim();

        let ask =
            |query: &str| only_value(&promql(url, &query.replace("JOB", protocol), now_millis()));
        assert_eq!(ask(r#"orders_total{job="JOB", shop_region="north"}"#), 3.0);
        assert_eq!(ask(r#"histogram_count(checkout_duration_seconds{job="JOB"})"#), 2.0);
        let query = format!(
            r#"{{service_name="{protocol}"}} | trace_id="{trace_id}" | detected_level="warn""#
        );
        let lines = get_json(url, "/loki/api/v1/query_range", &[("query", &query)]);
        assert_eq!(lines["data"]["result"][0]["values"][0][1], "card declined");
        let query = format!(
            r#"{{resource.service.name="{protocol}"}} > {{span.amount=42 && status=error}}"#
        );
        assert_eq!(
            get_json(url, "/api/search", &[("q", &query)])["traces"][0]["traceID"],
            trace_id
        );
    }
}

#[test]
fn logcli_lists_labels_and_lines_and_counts_them() {
    let Some(logcli) = client("logcli") else { return };
    let cluster = Cluster::start(3, &[]);
    let first = now_millis() - 10_000;
    let values: Vec<_> =
        (0..2500).map(|n| [nanos(first + n), format!("level=info n={n}")]).collect();
    assert_eq!(
        deliver(loki_push(cluster.url(0), json!([{"stream": {"app": "shop"}, "values": values}])))
            .0,
        204
    );

    let run = |args: &[&str]| {
        output(Command::new(&logcli).args(["--quiet", "--addr", cluster.url(1)]).args(args))
    };
    assert_eq!(run(&["labels", "app"]), "shop\n");
    assert!(run(&["series", r#"{app="shop"}"#]).contains(r#"service_name="shop""#));
    // More than one of logcli's batches.
    let lines = run(&[
        "query",
        "--limit=5000",
        "--forward",
        "-o",
        "raw",
        r#"{app="shop"} | logfmt | n >= 100"#,
    ]);
    assert!(lines.lines().eq(values[100..].iter().map(|[_, line]| line)));
    assert!(
        run(&["instant-query", r#"sum(count_over_time({app="shop"}[1h]))"#]).contains("\"2500\"")
    );

    // Two of these seconds fill a batch.
    let twins: Vec<_> =
        (0..28).map(|n| [nanos(first / 1000 * 1000 + n / 7 * 1000), "same".into()]).collect();
    let push = loki_push(cluster.url(0), json!([{"stream": {"app": "twins"}, "values": twins}]));
    assert_eq!(deliver(push).0, 204);
    let lines = run(&["query", "--limit=0", "--batch=10", "-o", "raw", r#"{app="twins"}"#]);
    assert_eq!(lines, "same\n".repeat(28));
}

#[test]
fn a_cluster_runs_on_minio_and_survives_losing_every_node() {
    let Some(minio) = client("minio") else { return };
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("bucket")).unwrap();
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut server = Command::new(minio);
    server.args(["server", "--quiet", "--address", &address]).arg(dir.path()).stderr(Stdio::null());
    server.envs([("MINIO_ROOT_USER", "test-key"), ("MINIO_ROOT_PASSWORD", "test-secret")]);
    let _minio = Running::start(server.envs([
        ("MINIO_BROWSER", "off"),
        ("MINIO_UPDATE", "off"),
        ("MINIO_CALLHOME_ENABLE", "off"),
    ]));
    let endpoint = format!("http://{address}");
    await_ready(&format!("{endpoint}/minio/health/cluster"));

    let addresses = [(); 3].map(|()| format!("127.0.0.1:{}", free_ports(1)));
    let urls = addresses.each_ref().map(|address| format!("http://{address}"));
    let start = || {
        let nodes = addresses.each_ref().map(|address| {
            let mut serve = Command::new(TREERING);
            serve.args([
                "serve",
                "--store",
                "s3://bucket/prefix",
                "--listen",
                address,
                "--cores",
                "2",
                "--flush-interval",
                "1s",
            ]);
            serve.envs([
                ("AWS_ENDPOINT", &*endpoint),
                ("AWS_ACCESS_KEY_ID", "test-key"),
                ("AWS_SECRET_ACCESS_KEY", "test-secret"),
            ]);
            Running::start(serve.stderr(Stdio::null()))
        });
        urls.iter().for_each(|url| await_ready(&format!("{url}/ready")));
        nodes
    };
    let mut nodes = start();
    // On a whole second, the streams would look like access logs, whose lines count again in a new batch.
    let millis = now_millis() / 1000 * 1000 - 1;
    for round in 0..10 {
        write_all_signals(&urls[round as usize % 3], round * 20..(round + 1) * 20, millis);
    }
    assert_eq!(count_all_signals(&urls[1], millis), [200; 3]);
    for node in &mut nodes {
        node.0.kill().unwrap();
        node.0.wait().unwrap();
    }
    let _nodes = start();
    write_all_signals(&urls[0], 190..210, millis);
    assert_eq!(count_all_signals(&urls[2], millis), [210; 3]);
    assert!(treering(&["fsck", "--url", &urls[0]]).contains("no problems"));
}
