//! The store and the nodes, as real processes on loopback. Every operation tolerates another fault overlapping it.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use object_store::{ObjectStore, ObjectStoreExt, aws::AmazonS3Builder, prefix::PrefixStore};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde_json::{Value, json};

use crate::client::{Client, PATIENCE, TOKEN, until};
use crate::frozen_clock;
use crate::history::{Event, Recorder, Settings};
use crate::network::{Callee, Network};

pub const MAX_NODES: usize = 10;
/// How many neighbouring ports a run takes.
pub const PORTS: u16 = 3 + 3 * MAX_NODES as u16;
const BUCKET: &str = "s3://treering/faults";
const LATENCY: &str = "20ms..200ms";
const OPERATOR: &str = "operator";
const SECRET: &str = "treering-dev-secret";
/// As long as Kubernetes waits between SIGTERM and SIGKILL.
const GRACE: Duration = Duration::from_secs(30);

/// Ends the process when dropped.
struct Process {
    child: Child,
    was_asked_to_stop: bool,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub struct Layout {
    pub binary: PathBuf,
    /// If given, it lays out the bucket, and each node runs it until that node is upgraded.
    pub old_binary: Option<PathBuf>,
    pub alertmanager: Option<PathBuf>,
    /// If given, it is the store. It has one key for all, and can neither be slowed nor made to fail.
    pub minio: Option<PathBuf>,
    /// The library with which a pause can be hidden from a node's clocks.
    pub frozen_clock: Option<PathBuf>,
    pub flush_interval: humantime::Duration,
    /// Two nodes in three flush eight times more seldom, so that heirs need more of their logs. Only nodes meet the
    /// store's latency, so that damage strikes at one moment and `fsck` is quick.
    pub is_for_damage: bool,
    /// For cold audits.
    pub keeps_copies: bool,
    pub series_limit: Option<u32>,
    pub dir: PathBuf,
    pub first_port: u16,
    pub nodes: usize,
    pub settings: Settings,
    /// Flushes, dormancy and deletion come within seconds, and traffic passes through relays. Otherwise nodes have
    /// their default timers and talk directly, as for measuring.
    pub is_hurried: bool,
    /// Even nodes write and coordinate. Odd ones face the clients and compact.
    pub splits_roles: bool,
    /// Nodes speak TLS, to each other too, and ask for credentials.
    pub is_secure: bool,
}

impl Layout {
    fn node_url(&self, port: u16) -> String {
        if self.is_secure { format!("https://127.0.0.1:{port}") } else { url(port) }
    }

    /// Writes the files that secure nodes read, and returns their certificate.
    fn write_secrets(&self) -> Result<reqwest::Certificate> {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()])?;
        let rights = r#"rights = ["read", "write", "rules", "delete", "admin"]"#;
        let credentials = format!("[[credential]]\ntoken = '{TOKEN}'\ntenants = ['*']\n{rights}\n");
        std::fs::write(self.dir.join("credentials.toml"), credentials)?;
        std::fs::write(self.dir.join("cert.pem"), identity.cert.pem())?;
        std::fs::write(self.dir.join("key.pem"), identity.signing_key.serialize_pem())?;
        Ok(reqwest::Certificate::from_der(identity.cert.der())?)
    }
}

/// The store's folder as it was at one moment.
pub struct BucketCopy {
    folder: PathBuf,
    pub copied_us: i64,
}

pub struct Cluster {
    pub client: Arc<Client>,
    pub network: Arc<Network>,
    layout: Layout,
    /// Holding the first port of a block keeps other runs out of the rest.
    _reservation: TcpListener,
    store_port: u16,
    /// The store, and then Alertmanager.
    services: Mutex<Vec<Process>>,
    copies: Mutex<Vec<BucketCopy>>,
    store_rules: tokio::sync::Mutex<Vec<Value>>,
    nodes: Vec<Mutex<Option<Process>>>,
    upgraded: Mutex<Vec<usize>>,
    /// The node that starts with a short retention and a long max-future, which must never prevail.
    pub misconfigured: Mutex<Option<usize>>,
    http: reqwest::Client,
}

#[derive(Clone, Copy)]
enum Port {
    Listen = 1,
    FromNodes,
    ToStore,
}

fn node_port(store_port: u16, node: usize, port: Port) -> u16 {
    store_port + 3 * node as u16 + port as u16
}

fn url(port: u16) -> String {
    format!("http://127.0.0.1:{port}")
}

fn spawn(command: &mut Command, log: &Path) -> Result<Process> {
    let log = File::options().create(true).append(true).open(log)?;
    let child = command.stdout(log.try_clone()?).stderr(log).spawn();
    let child = child.with_context(|| format!("starting {}", command.get_program().display()))?;
    Ok(Process { child, was_asked_to_stop: false })
}

impl Cluster {
    /// Starts the store and the relays, but no node.
    pub async fn start(layout: Layout, history: Arc<Recorder>) -> Result<Arc<Self>> {
        let mut blocks = (layout.first_port..u16::MAX - PORTS).step_by(PORTS.into()).take(30);
        let reservation =
            blocks.find_map(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok());
        let reservation = reservation.context("no free block of ports")?;
        let store_port = reservation.local_addr()?.port() + 1;
        let urls = (0..layout.nodes)
            .map(|node| layout.node_url(node_port(store_port, node, Port::Listen)))
            .collect();
        let certificate = layout.is_secure.then(|| layout.write_secrets()).transpose()?;
        let this = Arc::new(Self {
            client: Arc::new(Client::new(history, urls, certificate)?),
            network: Network::new(),
            _reservation: reservation,
            store_port,
            services: Mutex::default(),
            copies: Mutex::default(),
            store_rules: Default::default(),
            upgraded: Mutex::default(),
            misconfigured: Mutex::default(),
            nodes: (0..layout.nodes).map(|_| Mutex::default()).collect(),
            http: reqwest::Client::builder().no_proxy().timeout(PATIENCE).build()?,
            layout,
        });
        let dir = &this.layout.dir;
        match &this.layout.minio {
            Some(program) => this.start_minio(program).await?,
            None => this.start_store(&dir.join("store")).await?,
        }
        if let Some((program, url)) = this.layout.alertmanager.as_ref().zip(this.alertmanager()) {
            let settings = "route: {receiver: nobody}\nreceivers: [{name: nobody}]\n";
            std::fs::write(dir.join("alertmanager.yml"), settings)?;
            let mut manager = Command::new(program);
            manager.arg("--config.file").arg(dir.join("alertmanager.yml"));
            manager.arg("--storage.path").arg(dir.join("alertmanager"));
            manager.args(["--web.listen-address", url.trim_start_matches("http://")]);
            this.start_service("alertmanager", manager.arg("--cluster.listen-address="), &url)
                .await?;
        }
        for node in this.nodes() {
            let port = |port| node_port(store_port, node, port);
            let bind = |kind| tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port(kind)));
            let from_nodes = bind(Port::FromNodes).await?;
            let to_store = bind(Port::ToStore).await?;
            this.network.relay(from_nodes, port(Port::Listen), None, Callee::Node(node))?;
            this.network.relay(to_store, store_port, Some(node), Callee::Store)?;
            this.client.history.note(Some(node), Event::Address(this.address(node)));
        }
        Ok(this)
    }

    async fn start_store(&self, folder: &Path) -> Result<()> {
        let is_for_damage = &self.layout.is_for_damage;
        let port = self.store_port;
        let mut store = self.command(false, port, "store");
        store.args(["store", "--latency", if *is_for_damage { "0ms" } else { LATENCY }]);
        store.args(["--listen", &format!("127.0.0.1:{port}"), "--dir"]);
        self.start_service("store", store.arg(folder), &url(port)).await?;
        if *is_for_damage {
            let rule = |node| json!({"fault": {"latency": LATENCY}, "key_id": Self::key_id(node)});
            self.change_store_rules(0, |all| all.extend(self.nodes().map(rule))).await?;
        }
        Ok(())
    }

    /// If the run keeps copies, makes one of hard links while the store stands still.
    pub fn copy_bucket(&self) -> Result<()> {
        if !self.layout.keeps_copies {
            return Ok(());
        }
        tokio::task::block_in_place(|| {
            let mut copies = self.copies.lock();
            let folder = self.layout.dir.join(format!("copy-{}", copies.len()));
            std::fs::create_dir(&folder)?;
            let copied_us = self.client.history.now_us();
            let store = Pid::from_child(&self.services.lock()[0].child);
            kill_process(store, Signal::STOP)?;
            waitpid(Some(store), WaitOptions::UNTRACED)?;
            let bucket = self.layout.dir.join("store/treering");
            let copied = Command::new("cp").arg("-al").arg(bucket).arg(&folder).status();
            kill_process(store, Signal::CONT)?;
            ensure!(copied?.success(), "the bucket was not copied");
            copies.push(BucketCopy { folder, copied_us });
            Ok(())
        })
    }

    pub fn take_copies(&self) -> Vec<BucketCopy> {
        std::mem::take(&mut self.copies.lock())
    }

    /// Replaces the store with one that serves a copy.
    pub async fn serve_copy(&self, copy: &BucketCopy) -> Result<()> {
        self.services.lock().clear();
        self.start_store(&copy.folder).await
    }

    async fn start_minio(&self, program: &Path) -> Result<()> {
        let folder = self.layout.dir.join("store");
        let port = self.store_port;
        // A folder is a bucket.
        std::fs::create_dir_all(folder.join("treering"))?;
        let mut store = Command::new(program);
        store.env("MINIO_ROOT_USER", OPERATOR).env("MINIO_ROOT_PASSWORD", SECRET);
        store.env("MINIO_UPDATE", "off").env("MINIO_BROWSER", "off").env("HOME", &self.layout.dir);
        store.args(["server", "--quiet", "--address", &format!("127.0.0.1:{port}")]);
        self.start_service("store", store.arg(folder), &url(port)).await?;
        let bucket = self.bucket()?;
        let lists = || async { bucket.list_with_delimiter(None).await.is_ok() };
        ensure!(until(PATIENCE, lists).await, "MinIO has no bucket");
        Ok(())
    }

    async fn start_service(&self, name: &str, command: &mut Command, url: &str) -> Result<()> {
        self.services.lock().push(spawn(command, &self.layout.dir.join(format!("{name}.log")))?);
        let answers = || async { self.http.get(url).send().await.is_ok() };
        ensure!(until(PATIENCE, answers).await, "the {name} did not start");
        Ok(())
    }

    /// The Alertmanager's address, if the run has one.
    pub fn alertmanager(&self) -> Option<String> {
        self.layout.alertmanager.as_ref().map(|_| url(self.store_port + PORTS - 2))
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.nodes.len()
    }

    pub fn key_id(node: usize) -> String {
        format!("node-{node}")
    }

    /// The node runs the new binary from its next start on.
    pub fn upgrade(&self, node: usize) {
        self.upgraded.lock().push(node);
    }

    fn command(&self, is_old: bool, store_port: u16, key_id: &str) -> Command {
        let old_binary = self.layout.old_binary.as_ref().filter(|_| is_old);
        let mut command = Command::new(old_binary.unwrap_or(&self.layout.binary));
        command.env_clear().envs(std::env::var("RUST_LOG").map(|filter| ("RUST_LOG", filter)));
        command
            .env("AWS_ENDPOINT", url(store_port))
            .env("AWS_ALLOW_HTTP", "true")
            .env("AWS_ACCESS_KEY_ID", if self.layout.minio.is_some() { OPERATOR } else { key_id });
        command.env("AWS_SECRET_ACCESS_KEY", SECRET);
        command
    }

    async fn run_tool(&self, arguments: &[&str]) -> Result<(bool, String)> {
        let is_old = self.upgraded.lock().is_empty();
        let mut command =
            tokio::process::Command::from(self.command(is_old, self.store_port, "tool"));
        let output = command.args(arguments).kill_on_drop(true).output().await?;
        Ok((
            output.status.success(),
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
        ))
    }

    /// Lays out past epochs, by their start in seconds since 1970 and their ranges.
    pub async fn lay_out(&self, epochs: &[(u64, u32)]) -> Result<()> {
        let time = |seconds| {
            humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))
        };
        let epochs: Vec<_> =
            epochs.iter().map(|(start, ranges)| format!("{}={ranges}", time(*start))).collect();
        let (is_done, output) =
            self.run_tool(&["init", "--store", BUCKET, "--history", &epochs.join(",")]).await?;
        ensure!(is_done, "treering init: {output}");
        Ok(())
    }

    /// Repeats the operator's command until a node confirms it.
    pub async fn shorten_retention(&self, length: Duration) {
        self.client.history.note(None, Event::Retention(length.as_millis() as i64));
        let length = &format!("--retention={}s", length.as_secs());
        let attempt = || async {
            matches!(self.ask_node(&["settings", length, "--delete-older"]).await, Ok((true, _)))
        };
        if !until(PATIENCE, attempt).await {
            self.client.history.note(None, Event::Stuck("the retention was never changed".into()));
        }
    }

    pub async fn accept_loss(&self, object: &str) -> Result<(bool, String)> {
        self.ask_node(&["accept-loss", object]).await
    }

    /// Runs an operator's command against any node.
    async fn ask_node(&self, command: &[&str]) -> Result<(bool, String)> {
        let url = format!("--url={}", self.client.urls[rand::random_range(self.nodes())]);
        let token = format!("--token={TOKEN}");
        let certificate = format!("--tls-ca={}", self.layout.dir.join("cert.pem").display());
        let secrets: &[&str] = if self.layout.is_secure { &[&token, &certificate] } else { &[] };
        self.run_tool(&[command, &[&url], secrets].concat()).await
    }

    /// The cluster's prefix, as an operator reaches it.
    pub fn bucket(&self) -> Result<impl ObjectStore + use<>> {
        let store = AmazonS3Builder::new().with_url(BUCKET).with_endpoint(url(self.store_port));
        let store = store.with_allow_http(true).with_access_key_id(OPERATOR);
        let prefix = BUCKET.rsplit('/').next().unwrap_or_default();
        Ok(PrefixStore::new(store.with_secret_access_key(SECRET).build()?, prefix))
    }

    /// The version in the map's magic, which follows six bytes of name.
    pub async fn format(&self) -> Result<u16> {
        let map = self.bucket()?.get(&"map".into()).await?.bytes().await?;
        let version = map.get(6..8).context("the map is cut short")?;
        Ok(u16::from_le_bytes([version[0], version[1]]))
    }

    /// Whether the bucket is clean, and the output.
    pub async fn fsck(&self) -> Result<(bool, String)> {
        let start_us = self.client.history.now_us();
        let (is_clean, output) = self.run_tool(&["fsck", "--store", BUCKET]).await?;
        self.client.history.record(
            start_us,
            None,
            Event::Fsck { is_clean, output: output.clone() },
        );
        Ok((is_clean, output))
    }

    fn advertised_port(&self, node: usize) -> u16 {
        node_port(
            self.store_port,
            node,
            if self.layout.is_hurried { Port::FromNodes } else { Port::Listen },
        )
    }

    fn address(&self, node: usize) -> String {
        self.layout.node_url(self.advertised_port(node))
    }

    /// The node that the map knows by this address.
    pub fn node_at(&self, address: &str) -> Option<usize> {
        self.nodes().find(|node| address == self.address(*node))
    }

    pub fn coordinator(&self) -> Option<usize> {
        self.node_at(self.client.status().coordinator.as_ref()?)
    }

    /// Starts the node unless it is running, in its old working directory or an empty one.
    pub fn start_node(&self, node: usize, skew_seconds: i64, keeps_disk: bool) -> Result<()> {
        self.reap(node);
        let mut process = self.nodes[node].lock();
        if process.is_some() {
            return Ok(());
        }
        let Layout { dir, settings, is_hurried, .. } = &self.layout;
        let disk = dir.join(Self::key_id(node));
        if !keeps_disk && disk.exists() {
            std::fs::remove_dir_all(&disk)?;
        }
        std::fs::create_dir_all(&disk)?;
        let port = |port| node_port(self.store_port, node, port);
        let mut command = self.command(
            !self.upgraded.lock().contains(&node),
            if *is_hurried { port(Port::ToStore) } else { self.store_port },
            &Self::key_id(node),
        );
        command.current_dir(&disk).env("HOME", &disk).env("TMPDIR", &disk);
        command.env("TREERING_CLOCK_SKEW_SECS", skew_seconds.to_string());
        if let Some(library) = &self.layout.frozen_clock {
            frozen_clock::preload(&mut command, library, &self.frozen_file(node))?;
        }
        let (retention_ms, max_future_ms) = match *self.misconfigured.lock() == Some(node) {
            true => (30 * 60_000, 48 * 3_600_000),
            false => (settings.retention_ms, settings.max_future_ms),
        };
        command.args(["serve", "--store", BUCKET, "--cores=2"]).args([
            format!("--listen=127.0.0.1:{}", port(Port::Listen)),
            format!("--advertise=127.0.0.1:{}", self.advertised_port(node)),
            format!("--retention={retention_ms}ms"),
            format!("--max-future={max_future_ms}ms"),
        ]);
        command.args(self.layout.series_limit.map(|limit| format!("--tenant-series={limit}")));
        command.args(settings.memory_bytes.map(|bytes| format!("--memory={bytes}")));
        command.args(self.alertmanager().map(|url| format!("--alertmanager={url}")));
        if self.layout.is_secure {
            command.args([
                "--tls-cert=../cert.pem",
                "--tls-key=../key.pem",
                "--tls-ca=../cert.pem",
            ]);
            command.arg("--credentials=../credentials.toml");
        }
        if self.layout.splits_roles {
            let is_writer = node.is_multiple_of(2);
            command.arg(if is_writer {
                "--roles=writer,coordinator"
            } else {
                "--roles=gateway,querier,compactor"
            });
            self.client.set_drained(node, is_writer);
        }
        if *is_hurried {
            let factor = if self.layout.is_for_damage && !node.is_multiple_of(3) { 8 } else { 1 };
            command.arg(format!(
                "--flush-interval={}ms",
                self.layout.flush_interval.as_millis() * factor
            ));
            command.args(["--quiet-after=3s", "--query-timeout=8s"]);
            command.args(["--cache-dir=cache", "--cache-disk-size=256MiB"]);
            // With little memory for files, some nodes must read from their disk and from the store.
            command.args(node.is_multiple_of(2).then_some("--cache-size=64KiB"));
        }
        let started = process.insert(spawn(&mut command, &dir.join(format!("node-{node}.log")))?);
        self.network.set_process_id(node, started.child.id());
        let text = format!(
            "start, clock {skew_seconds:+} s, {} disk",
            if keeps_disk { "old" } else { "empty" }
        );
        self.client.history.note(Some(node), Event::Fault(text));
        Ok(())
    }

    /// Notices that the node has ended, and records it if that was not asked for or did not go well.
    pub fn reap(&self, node: usize) {
        let mut slot = self.nodes[node].lock();
        let Some(process) = slot.as_mut() else { return };
        let Ok(Some(status)) = process.child.try_wait() else { return };
        // SIGTERM may come before the node has set its handler, which leaves no exit code.
        let was_terminated =
            std::os::unix::process::ExitStatusExt::signal(&status) == Some(Signal::TERM.as_raw());
        if !(process.was_asked_to_stop && (status.success() || was_terminated)) {
            let log = std::fs::read_to_string(self.layout.dir.join(format!("node-{node}.log")))
                .unwrap_or_default();
            let last_line = log.lines().next_back().unwrap_or_default();
            self.client.history.note(Some(node), Event::Exit(format!("{status}: {last_line}")));
        }
        *slot = None;
    }

    pub fn kill(&self, node: usize) {
        self.reap(node);
        if let Some(process) = self.nodes[node].lock().take() {
            self.note_peak_memory(node, &process);
        }
    }

    /// Readings once a second would miss a short peak.
    fn note_peak_memory(&self, node: usize, process: &Process) {
        let status = std::fs::read_to_string(format!("/proc/{}/status", process.child.id()));
        let peak = |line: &str| {
            line.strip_prefix("VmHWM:")?.strip_suffix("kB")?.trim().parse::<u64>().ok()
        };
        if let Some(kibibytes) = status.unwrap_or_default().lines().find_map(peak) {
            self.client.history.note(Some(node), Event::PeakMemory(kibibytes << 10));
        }
    }

    /// Returns the id of the process that got the signal.
    pub fn signal(&self, node: usize, signal: Signal) -> Option<u32> {
        let mut slot = self.nodes[node].lock();
        let process = slot.as_mut()?;
        self.note_peak_memory(node, process);
        // A second SIGTERM would not be the graceful stop that is being tested.
        if signal != Signal::TERM || !std::mem::replace(&mut process.was_asked_to_stop, true) {
            kill_process(Pid::from_child(&process.child), signal).ok()?;
        }
        Some(process.child.id())
    }

    fn frozen_file(&self, node: usize) -> PathBuf {
        self.layout.dir.join(format!("node-{node}.frozen"))
    }

    /// A pause that the node's clocks do not show.
    pub async fn freeze(&self, node: usize, duration: Duration) -> Result<()> {
        self.signal(node, Signal::STOP);
        // Its threads take a moment to stop.
        tokio::time::sleep(duration + Duration::from_millis(100)).await;
        frozen_clock::hide(&self.frozen_file(node), duration)?;
        self.signal(node, Signal::CONT);
        Ok(())
    }

    /// Sends SIGTERM and waits for the end, with SIGKILL if that takes too long.
    pub async fn terminate(&self, node: usize) {
        let Some(id) = self.signal(node, Signal::TERM) else { return };
        let has_ended = || async {
            self.reap(node);
            self.nodes[node].lock().as_ref().is_none_or(|process| process.child.id() != id)
        };
        if !until(GRACE, has_ended).await {
            self.client
                .history
                .note(Some(node), Event::Fault("SIGKILL, after SIGTERM went unheeded".into()));
            self.kill(node);
        }
    }

    /// Waits for a node that has had SIGTERM to end, so that it can be started again.
    pub async fn finish_stopping(&self, node: usize) {
        if self.nodes[node].lock().as_ref().is_some_and(|process| process.was_asked_to_stop) {
            self.terminate(node).await;
        }
    }

    /// Applies the store's fault rules for a while, beside any others that stand.
    pub async fn trouble_store(
        &self,
        rules: &[Value],
        duration: Duration,
        seed: u64,
    ) -> Result<()> {
        self.change_store_rules(seed, |all| all.extend_from_slice(rules)).await?;
        tokio::time::sleep(duration).await;
        self.change_store_rules(seed, |all| all.retain(|rule| !rules.contains(rule))).await
    }

    async fn change_store_rules(
        &self,
        seed: u64,
        change: impl FnOnce(&mut Vec<Value>),
    ) -> Result<()> {
        let mut rules = self.store_rules.lock().await;
        change(&mut rules);
        let request = self.http.put(format!("{}/_faults", url(self.store_port)));
        request.json(&json!({"seed": seed, "rules": *rules})).send().await?.error_for_status()?;
        Ok(())
    }

    pub fn stop(&self) {
        self.nodes().for_each(|node| self.kill(node));
        self.services.lock().clear();
    }
}
