//! What an operator does on the way over from Prometheus or Mimir.

use std::{
    fmt::Write,
    process::{Command, Stdio},
};

use reqwest::blocking::Client;
use rustix::process::Signal;

use crate::harness::{
    Cluster, HTTP, Running, TREERING, await_ready, client, eventually, free_ports, now_millis,
    output, promql, signal, treering, write_file,
};

#[test]
fn a_prometheus_history_is_imported_exactly_and_read_under_mimirs_prefix() {
    let (Some(prometheus), Some(promtool)) = (client("prometheus"), client("promtool")) else {
        return;
    };
    let cluster = Cluster::start(2, &[]);
    let (dir, end, mut samples) = (cluster.dir.path(), now_millis() / 1000 - 86_400, String::new());
    let start = end - 5 * 3600;
    for (name, pod) in
        ["a_total", "b"].into_iter().flat_map(|name| (0..20).map(move |pod| (name, pod)))
    {
        for time in (start..=end).step_by(60) {
            _ = writeln!(samples, "{name}{{pod=\"é{pod}\"}} {} {time}", (time * pod) as f64 / 7.0);
        }
    }
    let (file, blocks) = (write_file(dir, "samples", &(samples + "# EOF\n")), dir.join("tsdb"));
    output(
        Command::new(promtool)
            .args(["tsdb", "create-blocks-from", "openmetrics", &file])
            .arg(&blocks),
    );
    let (source, config) = (format!("127.0.0.1:{}", free_ports(1)), write_file(dir, "p.yml", "{}"));
    let mut command = Command::new(prometheus);
    command.args(["--config.file", &config, "--web.listen-address", &source]);
    // So low that reads have to be cut.
    command.arg("--storage.remote.read-sample-limit=1000").arg("--storage.tsdb.path").arg(blocks);
    let (_prometheus, source) =
        (Running::start(command.stderr(Stdio::null())), format!("http://{source}"));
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

#[test]
fn sighup_reloads_credentials_and_the_certificate_and_survives_bad_ones() {
    let cluster = Cluster::start(1, &[]);
    let (dir, address) = (cluster.dir.path(), format!("127.0.0.1:{}", free_ports(1)));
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
    // Without either file, the signal does no harm.
    signal(cluster.nodes[0].pid, Signal::HUP);
    std::thread::sleep(std::time::Duration::from_millis(200));
    assert!(HTTP.get(format!("{}/-/healthy", cluster.url(0))).send().is_ok());
}
