//! What an operator does on the way over from Prometheus or Mimir.

use std::{
    fmt::Write,
    ops::Range,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use prost::Message;
use reqwest::blocking::Client;
use rustix::process::Signal;

use crate::{
    harness::{
        Cluster, HTTP, Running, TREERING, await_ready, client, eventually, free_ports, now_millis,
        only_value, output, promql, signal, treering, write_file,
    },
    senders::{Label, Sample, deliver, remote_write, series, snappy},
};

#[test]
fn a_prometheus_history_is_imported_exactly_and_read_under_mimirs_prefix() {
    let (Some(prometheus), Some(promtool)) = (client("prometheus"), client("promtool")) else {
        return;
    };
    let cluster = Cluster::start(2, &[]);
    let dir = cluster.dir.path();
    let end = now_millis() / 1000 - 86_400;
    let mut samples = String::new();
    let start = end - 5 * 3600;
    for (name, pod) in
        ["a_total", "b"].into_iter().flat_map(|name| (0..20).map(move |pod| (name, pod)))
    {
        for time in (start..=end).step_by(60) {
            _ = writeln!(samples, "{name}{{pod=\"é{pod}\"}} {} {time}", (time * pod) as f64 / 7.0);
        }
    }
    let file = write_file(dir, "samples", &(samples + "# EOF\n"));
    let blocks = dir.join("tsdb");
    output(
        Command::new(promtool)
            .args(["tsdb", "create-blocks-from", "openmetrics", &file])
            .arg(&blocks),
    );
    let source = format!("127.0.0.1:{}", free_ports(1));
    let config = write_file(dir, "p.yml", "{}");
    let mut command = Command::new(prometheus);
    command.args(["--config.file", &config, "--web.listen-address", &source]);
    // So low that reads have to be cut.
    command.arg("--storage.remote.read-sample-limit=1000").arg("--storage.tsdb.path").arg(blocks);
    let _prometheus = Running::start(command.stderr(Stdio::null()));
    let source = format!("http://{source}");
    await_ready(&format!("{source}/-/ready"));

    let all = |url: &str| {
        let mut series = promql(url, r#"{pod!=""}[6h]"#, end * 1000).as_array().unwrap().clone();
        series.sort_by_key(|series| series["metric"].to_string());
        series
    };
    // A second run, as after an interruption, changes nothing.
    for _ in 0..2 {
        let [start, end] = [start, end].map(|time| time.to_string());
        treering(&["import", &source, "--start", &start, "--end", &end, "--url", cluster.url(0)]);
        let copied = all(&format!("{}/prometheus", cluster.url(1)));
        assert!(copied.len() == 40 && copied == all(&source));
    }
}

/// A remote write request, with the histograms that [`crate::senders`] leaves out.
#[derive(Clone, Message)]
struct MixedWrite {
    #[prost(message, repeated, tag = "1")]
    series: Vec<MixedSeries>,
}

#[derive(Clone, Message)]
struct MixedSeries {
    #[prost(message, repeated, tag = "1")]
    labels: Vec<Label>,
    #[prost(message, repeated, tag = "2")]
    samples: Vec<Sample>,
    #[prost(message, repeated, tag = "4")]
    histograms: Vec<Histogram>,
}

#[derive(Clone, Message)]
struct Histogram {
    #[prost(uint64, tag = "1")]
    count: u64,
    #[prost(double, tag = "3")]
    sum: f64,
    #[prost(sint32, tag = "4")]
    schema: i32,
    #[prost(double, tag = "5")]
    zero_threshold: f64,
    #[prost(uint64, tag = "6")]
    zero_count: u64,
    #[prost(message, repeated, tag = "8")]
    negative_spans: Vec<Span>,
    #[prost(sint64, repeated, tag = "9")]
    negative_deltas: Vec<i64>,
    #[prost(message, repeated, tag = "11")]
    positive_spans: Vec<Span>,
    #[prost(sint64, repeated, tag = "12")]
    positive_deltas: Vec<i64>,
    #[prost(int32, tag = "14")]
    hint: i32,
    #[prost(int64, tag = "15")]
    millis: i64,
}

#[derive(Clone, Message)]
struct Span {
    #[prost(sint32, tag = "1")]
    offset: i32,
    #[prost(uint32, tag = "2")]
    length: u32,
}

/// A histogram that gains buckets, is reset, and changes its resolution and zero threshold.
fn histogram(step: i64, millis: i64) -> Histogram {
    let level = (step % 170).pow(3) + 1;
    let length = 1 + step % 170 / 40;
    Histogram {
        count: (level * (length + 2)) as u64,
        sum: level as f64 / 7.0,
        schema: (step / 100 - 2) as i32,
        zero_threshold: [0.0, 2f64.powi(-128), 0.001][step as usize / 100],
        zero_count: level as u64,
        negative_spans: vec![Span { offset: -3, length: 1 }],
        negative_deltas: vec![level],
        positive_spans: vec![Span { offset: 2, length: length as u32 }],
        positive_deltas: (0..length).map(|place| if place == 0 { level } else { 0 }).collect(),
        hint: 0,
        millis,
    }
}

/// A Prometheus that takes remote write, and its address.
fn receiver(prometheus: PathBuf, dir: &Path, config: &str) -> (Running, String) {
    let source = format!("127.0.0.1:{}", free_ports(1));
    let config = write_file(dir, "p.yml", config);
    let mut command = Command::new(prometheus);
    command.args(["--config.file", &config, "--web.listen-address", &source]);
    command.args(["--web.enable-remote-write-receiver", "--enable-feature=native-histograms"]);
    command.arg("--storage.tsdb.path").arg(dir.join("tsdb"));
    let running = Running::start(command.stderr(Stdio::null()));
    let source = format!("http://{source}");
    await_ready(&format!("{source}/-/ready"));
    (running, source)
}

fn send_mixed(url: &str, name: &str, samples: Vec<Sample>, histograms: Vec<Histogram>) {
    let labels = series(&[("__name__", name), ("kind", name)], &[]).labels;
    let body = MixedWrite { series: vec![MixedSeries { labels, samples, histograms }] };
    let write = remote_write(url, Vec::new()).body(snappy(&body.encode_to_vec()));
    assert_eq!(deliver(write), (204, String::new()));
}

#[test]
fn an_import_copies_all_but_a_gauge_histograms_open_chunk_and_names_that() {
    let Some(prometheus) = client("prometheus") else { return };
    let cluster = Cluster::start(1, &[]);
    let config = "storage: {tsdb: {out_of_order_time_window: 1d}}";
    let (_prometheus, source) = receiver(prometheus, cluster.dir.path(), config);
    // Ten minutes on each side of a block's border.
    let border = (now_millis() - 3_600_000) / 7_200_000 * 7_200_000;
    let gauge = |step: i64| Histogram {
        hint: 3,
        ..histogram(step * 7 % 10, border - 600_000 + step * 15_000)
    };
    let float = |millis| vec![Sample { value: 1.0, millis }];
    send_mixed(&source, "gauge", Vec::new(), (0..80).map(gauge).collect());
    send_mixed(&source, "float", float(border + 1000), Vec::new());
    send_mixed(&source, "late", float(border - 5 * 3_600_000), Vec::new());
    let import = |first: i64, last: i64| {
        let [start, end] = [first, last].map(|millis| (millis / 1000).to_string());
        let arguments =
            ["import", &source, "--start", &start, "--end", &end, "--url", cluster.url(0)];
        let outcome = Command::new(TREERING).args(arguments).output().unwrap();
        (outcome.status.success(), String::from_utf8(outcome.stderr).unwrap())
    };
    let count = |name| {
        let query = format!("count_over_time({name}[1d]) or vector(0)");
        only_value(&promql(cluster.url(0), &format!("max({query})"), now_millis()))
    };

    assert_eq!(import(border - 6 * 3_600_000, border - 300_000), (true, String::new()));
    assert_eq!([count("gauge"), count("late")], [21.0, 1.0]);
    let (succeeded, said) = import(border, border + 600_000);
    assert!(!succeeded && said.contains("cannot read gauge") && said.contains("reset"), "{said}");
    assert_eq!(count("float"), 1.0);
}

#[test]
fn native_histograms_are_imported_from_a_prometheus_that_sends_them_only_in_chunks() {
    let Some(prometheus) = client("prometheus") else { return };
    let cluster = Cluster::start(1, &[]);
    let dir = cluster.dir.path();
    // A rule's result is a histogram of floats, which has an encoding of its own.
    let rules = "groups: [{name: g, interval: 1s, rules: [{record: summed, expr: sum(whole), \
                 labels: {kind: floats}}]}]";
    let config = format!("rule_files: [{}]", write_file(dir, "rules.yml", rules));
    let (_prometheus, source) = receiver(prometheus, dir, &config);

    let first = now_millis() - 700_000;
    let stale = f64::from_bits(0x7ff0_0000_0000_0002);
    let time = |step: i64| first + step * 2000 + step * step % 701;
    let send = |name, samples, histograms| send_mixed(&source, name, samples, histograms);
    let floats = |steps: Range<i64>| {
        let value = |step| if step == 20 { stale } else { (step / 3) as f64 / 7.0 };
        steps.map(|step| Sample { value: value(step), millis: time(step) }).collect()
    };
    let histograms = |steps: Range<i64>| {
        let each = steps.map(|step| match step {
            150 => Histogram { sum: stale, millis: time(step), ..Histogram::default() },
            _ => histogram(step, time(step)),
        });
        each.collect()
    };
    send("whole", Vec::new(), histograms(0..300));
    send("mixed", floats(0..140), histograms(140..200));
    send("mixed", floats(200..300), Vec::new());
    let recorded = || only_value(&promql(&source, "count_over_time(summed[1h])", now_millis()));
    eventually("the rule", || (recorded() >= 2.0).then_some(()));
    send("whole", Vec::new(), vec![histogram(120, now_millis())]);
    let before = recorded();
    let mut last = Histogram::default();
    for step in 121..124 {
        eventually("the rule", || (recorded() > before + (step - 121) as f64).then_some(()));
        last = histogram(step, now_millis());
        send("whole", Vec::new(), vec![last.clone()]);
    }

    // The import starts inside a chunk, and takes nothing from before its start.
    let [start, end] = [time(5) / 1000, last.millis / 1000];
    let range = format!("[{}ms]", (end - start) * 1000);
    let [from, to] = [start, end].map(|time| time.to_string());
    treering(&["import", &source, "--start", &from, "--end", &to, "--url", cluster.url(0)]);
    for name in ["whole", "mixed", "summed"] {
        let copied = promql(cluster.url(0), &format!("{name}[1d]"), now_millis());
        assert!(copied[0]["histograms"].as_array().is_some_and(|all| all.len() > 1), "{name}");
        assert_eq!(copied, promql(&source, &format!("{name}{range}"), end * 1000), "{name}");
    }
    for step in [20, 150] {
        assert_eq!(promql(cluster.url(0), "mixed", time(step)), serde_json::json!([]));
    }
}

#[test]
fn a_change_or_sighup_reloads_credentials_and_the_certificate_and_survives_bad_ones() {
    let cluster = Cluster::start(1, &[]);
    let dir = cluster.dir.path();
    let address = format!("127.0.0.1:{}", free_ports(1));
    let renew = |token: &str| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        write_file(dir, "cert.pem", &identity.cert.pem());
        write_file(dir, "key.pem", &identity.signing_key.serialize_pem());
        let credential = format!("[[credential]]\ntoken = {token:?}\nrights = [\"admin\"]");
        write_file(dir, "credentials.toml", &credential);
        let authority = reqwest::Certificate::from_pem(identity.cert.pem().as_bytes()).unwrap();
        let client = Client::builder().no_proxy().pool_max_idle_per_host(0);
        client.tls_certs_only([authority]).build().unwrap()
    };
    let get = |client: &Client, path: &str, token: &str| {
        client.get(format!("https://{address}{path}")).bearer_auth(token).send().ok()
    };
    let status =
        |client, token| get(client, "/admin/usage", token).map(|reply| reply.status().as_u16());
    let old = renew("old");
    let mut serve = Command::new(TREERING);
    serve.args(["serve", "--store", "s3://treering/reload", "--listen", &address]).current_dir(dir);
    serve.args([
        "--tls-cert",
        "cert.pem",
        "--tls-key",
        "key.pem",
        "--credentials",
        "credentials.toml",
    ]);
    let node = Running::start(serve.envs(&cluster.nodes[0].env).stderr(Stdio::null()));
    eventually("the node", || status(&old, "old").filter(|&status| status == 200));

    let new = renew("new");
    signal(node.0.id(), Signal::HUP);
    eventually("the new certificate", || status(&new, "new").filter(|&status| status == 200));
    assert_eq!([status(&new, "old"), status(&old, "new")], [Some(401), None]);

    write_file(dir, "credentials.toml", "[[credential");
    write_file(dir, "key.pem", "");
    signal(node.0.id(), Signal::HUP);
    eventually("both failures", || {
        let metrics = get(&new, "/metrics", "")?.text().ok()?;
        let failed = metrics
            .lines()
            .filter(|line| line.starts_with("treering_reload_failed{") && line.ends_with(" 1"));
        (failed.count() == 2).then_some(())
    });
    assert_eq!(status(&new, "new"), Some(200));
    let unsignalled = renew("third");
    eventually("files that only changed", || {
        status(&unsignalled, "third").filter(|&code| code == 200)
    });
    // Without either file, the signal does no harm.
    signal(cluster.nodes[0].pid, Signal::HUP);
    std::thread::sleep(std::time::Duration::from_millis(200));
    assert!(HTTP.get(format!("{}/-/healthy", cluster.url(0))).send().is_ok());
}
