//! Starts clusters and other programs for a test, and stops them when it ends.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    net::{TcpStream, UdpSocket},
    ops::Range,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::LazyLock,
    thread,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use reqwest::blocking::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

pub const TREERING: &str = env!("CARGO_BIN_EXE_treering");
const TIMEOUT: Duration = Duration::from_secs(90);
/// The tests' ports lie below the ports that the kernel hands out, and above those of the project's scripts.
const TEST_PORTS: Range<u16> = 28_000..32_768;

pub static HTTP: LazyLock<Client> =
    LazyLock::new(|| Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap());

/// A process that is asked to stop, and waited for, on drop.
pub struct Running(pub Child);

impl Running {
    pub fn start(command: &mut Command) -> Self {
        Self(command.stdin(Stdio::null()).stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            signal(self.0.id(), Signal::TERM);
            self.0.wait().unwrap();
        }
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// An entry of cluster.json.
#[derive(Clone, Deserialize)]
pub struct Process {
    pub url: String,
    pub pid: u32,
    pub argv: Vec<String>,
    pub env: BTreeMap<String, String>,
}

impl Process {
    /// The most memory that it has had.
    pub fn peak_kib(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap();
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
    }

    pub fn start_again(&self) -> Running {
        Running::start(
            Command::new(&self.argv[0]).args(&self.argv[1..]).envs(&self.env).stderr(Stdio::null()),
        )
    }
}

#[derive(Deserialize)]
struct Description {
    nodes: Vec<Process>,
}

/// A running `treering dev`.
pub struct Cluster {
    pub nodes: Vec<Process>,
    _dev: Running,
    pub dir: TempDir,
}

impl Cluster {
    /// `variables` reach every node.
    pub fn start(nodes: u16, variables: &[(&str, &str)]) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), nodes, variables)
    }

    pub fn start_in(dir: TempDir, nodes: u16, variables: &[(&str, &str)]) -> Self {
        Self::start_with(dir, nodes, &[], variables)
    }

    pub fn start_with(
        dir: TempDir,
        nodes: u16,
        flags: &[&str],
        variables: &[(&str, &str)],
    ) -> Self {
        let mut command = Command::new(TREERING);
        command
            .args(["dev", "--store-latency", "20ms..200ms", "--dir"])
            .arg(dir.path())
            .args(flags);
        command.args(["--nodes", &nodes.to_string(), "--port", &free_ports(nodes).to_string()]);
        let mut dev =
            Running::start(command.env("TREERING_CORES", "2").envs(variables.iter().copied()));
        let description = eventually("cluster.json", || {
            assert!(dev.0.try_wait().unwrap().is_none(), "treering dev stopped");
            fs::read(dir.path().join("cluster.json")).ok()
        });
        let Description { nodes } = serde_json::from_slice(&description).unwrap();
        Self { nodes, _dev: dev, dir }
    }

    pub fn url(&self, node: usize) -> &str {
        &self.nodes[node].url
    }

    /// Fails every write of the map from now on, so that no member is dropped from it.
    pub fn hold_map(&self) {
        let rule = json!({"fault": "slow_down", "operations": ["put"], "key_contains": "dev/map"});
        let faults = HTTP.put(format!("{}/_faults", self.nodes[0].env["AWS_ENDPOINT"]));
        faults.json(&json!({"rules": [rule]})).send().unwrap().error_for_status().unwrap();
    }
}

/// Returns the first of `count` neighbouring ports, which no other test gets while this process lives.
///
/// A TCP port is claimed by holding the UDP port of the same number. So the claim is atomic between
/// processes, lasts while a node restarts, and ends with the process.
pub fn free_ports(count: u16) -> u16 {
    static CLAIMS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    let claim = |port| {
        let claim = UdpSocket::bind(("127.0.0.1", port)).ok()?;
        // Connecting, unlike listening, leaves nothing that a child forked just now could inherit.
        TcpStream::connect(("127.0.0.1", port)).is_err().then_some(claim)
    };
    eventually("free ports", || {
        let first = rand::random_range(TEST_PORTS.start..TEST_PORTS.end - count);
        let claims = (first..first + count).map(claim).collect::<Option<Vec<_>>>()?;
        CLAIMS.lock().extend(claims);
        Some(first)
    })
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(started.elapsed() < TIMEOUT, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

pub fn await_ready(url: &str) {
    eventually(url, || HTTP.get(url).send().ok()?.error_for_status().ok());
}

pub fn now_millis() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

/// What a command prints, once it has succeeded.
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [out, errors] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{command:?} failed:\n{out}\n{errors}");
    out
}

pub fn treering(args: &[&str]) -> String {
    output(Command::new(TREERING).args(args))
}

pub fn get_json(url: &str, path: &str, parameters: &[(&str, &str)]) -> Value {
    let response = HTTP.get(format!("{url}{path}")).query(parameters).send().unwrap();
    let status = response.status();
    let body = response.text().unwrap();
    assert!(status.is_success(), "{path} {parameters:?}: {status} {body}");
    serde_json::from_str(&body).unwrap()
}

/// The `result` of an instant PromQL query.
pub fn promql(url: &str, query: &str, millis: i64) -> Value {
    let time = format!("{}.{:03}", millis / 1000, millis % 1000);
    get_json(url, "/api/v1/query", &[("query", query), ("time", &time)])["data"]["result"].take()
}

/// The value of a query's only series, or 0 if it has none.
pub fn only_value(result: &Value) -> f64 {
    assert!(result.as_array().unwrap().len() <= 1, "{result}");
    result[0]["value"][1].as_str().map_or(0.0, |value| value.parse().unwrap())
}

/// Finds a real client on PATH. Without it the test is skipped, except in CI.
pub fn client(name: &str) -> Option<PathBuf> {
    let paths = std::env::var_os("PATH").unwrap_or_default();
    let found = std::env::split_paths(&paths).map(|dir| dir.join(name)).find(|path| path.is_file());
    if found.is_none() {
        skip(name);
    }
    found
}

pub fn skip(missing: &str) {
    assert!(std::env::var_os("TREERING_REQUIRE_CLIENTS").is_none(), "{missing} is not installed");
    // Past the test runner's capture, which hides a passing test's output.
    _ = writeln!(
        std::io::stderr(),
        "skipped: {missing} is not installed (.ci/install-clients has it)"
    );
}

pub fn write_file(dir: &Path, name: &str, text: &str) -> String {
    let path = dir.join(name);
    fs::write(&path, text).unwrap();
    path.display().to_string()
}

/// Serves `routes` at the URL, while the runtime is kept.
pub fn stand_in(routes: axum::Router) -> (tokio::runtime::Runtime, String) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, routes).into_future());
    (runtime, url)
}

/// A value from a node's `/metrics`.
pub fn counter(url: &str, name: &str) -> u64 {
    let text = HTTP.get(format!("{url}/metrics")).send().unwrap().text().unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0)
}
