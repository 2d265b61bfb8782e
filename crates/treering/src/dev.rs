//! `treering dev`: a local store and a cluster on it, each node in a process of its own.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::{
    net::TcpSocket,
    process::{Child, Command},
};
use treering_core::{KeyScheme, Timestamp};
use treering_map::{DEFAULT_RANGES_PER_WRITER, ranges_for};

use crate::{
    bucket::{Bucket, Traffic},
    history::parse_epoch,
    serve::default_memory_bytes,
};

const BUCKET: &str = "s3://treering/dev";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MIN_NODE_MEMORY_BYTES: u64 = 1 << 30;

/// The nodes also take their flags from TREERING_* variables: see `treering serve --help`.
#[derive(clap::Args)]
pub struct Args {
    /// How many nodes to start.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=512))]
    nodes: u16,
    /// Where the store keeps its objects, beside the logs and cluster.json. Reused if it exists.
    #[arg(long, default_value = "treering-data")]
    dir: PathBuf,
    /// The first node's port. The others take the next ones.
    #[arg(long, default_value_t = 9400)]
    port: u16,
    /// How long the store takes to answer, such as 20ms..200ms, or s3 for a profile like S3's.
    #[arg(long)]
    store_latency: Option<treering_devstore::Latency>,
    /// Feed the cluster a small stream of metrics, logs and traces.
    #[arg(long)]
    demo: bool,
    /// Past epochs to lay out in a new bucket: each one's start in RFC 3339, and its ranges.
    #[arg(long, value_name = "TIME=RANGES,…", value_delimiter = ',', value_parser = parse_epoch)]
    history: Vec<(Timestamp, u32)>,
    /// How labels make keys in a new bucket, as for `treering serve`.
    #[arg(long, env = "TREERING_KEYS", value_name = "SCHEME", default_value_t)]
    keys: KeyScheme,
    /// How many ranges a new bucket has for each node.
    #[arg(long, env = "TREERING_RANGES_PER_WRITER", default_value_t = DEFAULT_RANGES_PER_WRITER, value_parser = clap::value_parser!(u32).range(1..=64))]
    ranges_per_writer: u32,
}

/// A child process, as cluster.json describes it.
#[derive(Serialize)]
struct Process {
    url: String,
    pid: u32,
    argv: Vec<String>,
    env: BTreeMap<String, String>,
    #[serde(skip)]
    log: PathBuf,
    #[serde(skip)]
    child: Child,
}

#[derive(Default, Serialize)]
struct Cluster {
    store: Option<Process>,
    nodes: Vec<Process>,
    #[serde(skip)]
    store_port: Option<TcpSocket>,
}

pub async fn run(args: Args) -> Result<()> {
    let stop = crate::stop_requested()?;
    fs::create_dir_all(&args.dir)
        .with_context(|| format!("cannot create {}", args.dir.display()))?;
    let dir = args.dir.canonicalize()?;
    let lock = File::create(dir.join("lock"))?;
    ensure!(
        lock.try_lock().is_ok(),
        "another `treering dev` is using {}: stop it, or choose another --dir",
        dir.display()
    );
    let description = dir.join("cluster.json");
    _ = fs::remove_file(&description);

    let mut cluster = Cluster::default();
    let outcome = tokio::select! {
        outcome = cluster.run(&args, &dir, &description) => outcome,
        () = stop => Ok(()),
    };
    future::join_all(cluster.nodes.iter_mut().map(Process::stop)).await;
    future::join_all(cluster.store.iter_mut().map(Process::stop)).await;
    outcome
}

impl Cluster {
    async fn run(&mut self, args: &Args, dir: &Path, description: &Path) -> Result<()> {
        let slow = || {
            format!(
                "the cluster did not start in {START_TIMEOUT:?}: see the logs in {}",
                dir.display()
            )
        };
        tokio::time::timeout(START_TIMEOUT, self.start(args, dir)).await.with_context(slow)??;
        let partial = description.with_extension("partial");
        fs::write(&partial, serde_json::to_vec_pretty(self)?)?;
        fs::rename(partial, description)?;

        let urls: Vec<_> = self.nodes.iter().map(|node| node.url.clone()).collect();
        println!(
            "{} nodes are ready. Open {} or point your agents and Grafana at it.",
            urls.len(),
            urls[0]
        );
        println!("Logs and cluster.json are in {}. Ctrl-C stops everything.", dir.display());
        if args.demo {
            tokio::spawn(treering_load::demo(urls));
        }
        future::join_all(self.store.iter_mut().chain(&mut self.nodes).map(Process::report_exit))
            .await;
        future::pending().await
    }

    /// Linux lets the store listen at a port that is held in this way, and hands it to nobody else,
    /// even while the store is started again by hand.
    fn reserve_store_port(&mut self) -> Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = socket.local_addr()?;
        self.store_port = cfg!(target_os = "linux").then_some(socket);
        Ok(address)
    }

    async fn start(&mut self, args: &Args, dir: &Path) -> Result<()> {
        let last_port =
            args.port.checked_add(args.nodes - 1).context("--port leaves no room for the nodes")?;
        for port in args.port..=last_port {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))
                .with_context(|| format!("cannot listen on port {port}: choose another --port"))?;
        }
        let address = self.reserve_store_port()?.to_string();
        let objects = dir.join("store").display().to_string();
        let mut flags = vec!["store", "--dir", &objects, "--listen", &address];
        let latency = args.store_latency.map(String::from);
        flags.extend(latency.iter().flat_map(|latency| ["--latency", latency]));
        let store = self.store.insert(Process::spawn(
            &address,
            &flags,
            BTreeMap::new(),
            dir.join("store.log"),
        )?);
        store.await_reply("/_stats").await?;
        let endpoint = store.url.clone();

        let mut variables = store_variables(&endpoint, "dev");
        // Only a proxy of its own, here one that is never used, keeps the client from HTTP_PROXY.
        variables.insert("AWS_PROXY_URL".into(), endpoint.clone());
        variables.insert("AWS_PROXY_EXCLUDES".into(), "127.0.0.1".into());
        let bucket = BUCKET.parse::<Bucket>()?.with_variables(variables);
        let plain = [(Timestamp::MIN, ranges_for(args.nodes.into(), args.ranges_per_writer))];
        let history = if args.history.is_empty() { &plain[..] } else { &args.history };
        if !treering_database::init(
            bucket.connect(Traffic::Command)?,
            history,
            args.keys,
            rand::random(),
        )
        .await?
            && !args.history.is_empty()
        {
            eprintln!("{} already holds a cluster, so --history has no effect.", dir.display());
        }

        for (index, port) in (args.port..=last_port).enumerate() {
            let address = format!("127.0.0.1:{port}");
            let name = format!("node-{index}");
            let mut env = node_variables(args.nodes);
            env.extend(store_variables(&endpoint, &name));
            env.insert("TREERING_RANGES_PER_WRITER".into(), args.ranges_per_writer.to_string());
            let flags = ["serve", "--store", BUCKET, "--listen", &address];
            self.nodes.push(Process::spawn(
                &address,
                &flags,
                env,
                dir.join(format!("{name}.log")),
            )?);
        }
        future::try_join_all(self.nodes.iter_mut().map(|node| node.await_reply("/ready"))).await?;
        Ok(())
    }
}

/// The store tells its clients apart by key id, so that a fault can be aimed at one.
fn store_variables(endpoint: &str, key_id: &str) -> BTreeMap<String, String> {
    let variables = [
        ("AWS_ENDPOINT", endpoint),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", key_id),
        ("AWS_SECRET_ACCESS_KEY", treering_devstore::SECRET_ACCESS_KEY),
    ];
    variables.map(|(name, value)| (name.into(), value.into())).into()
}

/// Each node's share of the machine, unless the user's own variables say otherwise.
fn node_variables(nodes: u16) -> BTreeMap<String, String> {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    let memory = (default_memory_bytes() / u64::from(nodes)).max(MIN_NODE_MEMORY_BYTES);
    let shares = [
        ("TREERING_CORES".to_owned(), (2 * cores).div_ceil(nodes.into()).min(cores).to_string()),
        ("TREERING_MEMORY".to_owned(), memory.to_string()),
    ];
    shares
        .into_iter()
        .chain(std::env::vars().filter(|(name, _)| name.starts_with("TREERING_")))
        .collect()
}

impl Process {
    fn spawn(
        address: &str,
        flags: &[&str],
        env: BTreeMap<String, String>,
        log: PathBuf,
    ) -> Result<Self> {
        let program = std::env::current_exe()?.display().to_string();
        let output = File::options().create(true).append(true).open(&log)?;
        let mut command = Command::new(&program);
        // The user's own AWS settings must not reach past the local store.
        for (name, _) in
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"AWS_"))
        {
            command.env_remove(name);
        }
        command
            .args(flags)
            .env("NO_PROXY", "127.0.0.1")
            .envs(&env)
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output);
        // Ctrl-C must reach only this process, which stops the nodes before their store.
        command.process_group(0);
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes one system call, and allocates nothing.
        unsafe {
            command.pre_exec(|| {
                Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)
            });
        }
        let child = command.spawn()?;
        let argv = [program].into_iter().chain(flags.iter().map(|&flag| flag.into())).collect();
        Ok(Self {
            url: format!("http://{address}"),
            pid: child.id().unwrap_or(0),
            argv,
            env,
            log,
            child,
        })
    }

    async fn await_reply(&mut self, path: &str) -> Result<()> {
        let client =
            reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(2)).build()?;
        loop {
            if let Some(status) = self.child.try_wait()? {
                let log = fs::read_to_string(&self.log)?;
                let last_error = &log[log.rfind("error: ").unwrap_or(log.len())..];
                bail!("{} stopped ({status}): see {}\n{last_error}", self.url, self.log.display());
            }
            let reply = client.get(format!("{}{path}", self.url)).send().await;
            if reply.is_ok_and(|reply| reply.status().is_success()) {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn report_exit(&mut self) {
        if let Ok(status) = self.child.wait().await {
            eprintln!(
                "{} stopped ({status}). cluster.json has what it takes to start it again.",
                self.url
            );
        }
    }

    async fn stop(&mut self) {
        // There is no id once the process is reaped, so one that was reused is never signalled.
        let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) else { return };
        _ = kill_process(pid, Signal::TERM);
        _ = kill_process(pid, Signal::CONT);
        if tokio::time::timeout(STOP_TIMEOUT, self.child.wait()).await.is_err() {
            _ = self.child.kill().await;
        }
    }
}
