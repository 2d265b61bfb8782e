//! `treering serve`: wires one node together, and runs it until it is told to stop.

mod access;
mod admin;
mod any_samples;
mod args;
mod authors;
mod caches;
mod connections;
mod deletions;
mod disk_cache;
mod imports;
mod kept_files;
mod kubernetes;
mod limits;
mod link;
mod listener;
mod machine;
mod members;
mod memory;
mod page;
mod peer_tls;
mod peers;
pub mod queries;
mod reload;
mod reserve;
mod rules;
mod scan;
mod slack;
mod socket;
mod span_metrics;
mod stall;
mod starting;
mod telemetry;
pub mod tenants;
mod threads;
mod translation;
mod unknown_paths;
mod unused_cores;
mod zones;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Extension, Router};
use object_store::ObjectStore;
use tokio_util::sync::CancellationToken;
use treering_context::{Engines, Env};
use treering_core::{
    Overrides,
    setbacks::{Spell, UNIDENTIFIED},
};
use treering_engine::Backend;
use treering_files::Cache;
use treering_ingest::{Ingest, Ledger};
use treering_logs::LogEngine;
use treering_metrics::MetricsEngine;
use treering_node::Node;
use treering_promql::ReplicaNames;
use treering_query::{Frontend, Registry, Scatter, Worker, reusing_results};
use treering_rpc::Client;

pub use self::{
    access::TENANT_HEADER, args::Args, limits::RELABELLED_FROM, memory::default_memory_bytes,
};
use self::{
    access::{Access, Right},
    admin::Admin,
    args::Shares,
    caches::Caches,
    listener::{Certificate, Listener},
    peers::{Incoming, Outgoing},
    starting::Routes,
    telemetry::Telemetry,
    threads::Threads,
};
use crate::{bucket::Traffic, signals};

/// From the signal on. With the 100 s for which a flush is tried, this fits the 115 s that operators allow.
const FINISH_START_WITHIN: Duration = Duration::from_secs(10);
const NEVER_STARTED: &str = "the node has stopped without flushing, since the object store kept it \
    from starting. A backup may lack the newest records until a node has been started here and \
    stopped again";

pub fn run(mut args: Args) -> Result<()> {
    ensure!(
        args.listen.ip().is_loopback() || args.credentials.is_some() || args.allow_anonymous,
        "{} can be reached from other machines: give --credentials, or --allow-anonymous to let \
         anyone read, write and administer",
        args.listen
    );
    let shares = args.shares();
    let threads = Threads::start(args.cores(), &shares)?;
    let outcome = threads.writes.block_on(async {
        args.zone = args.kubernetes.zone().await?.or(args.zone.take());
        serve(&args, &shares, &threads).await
    });
    threads.abandon();
    outcome
}

async fn serve(args: &Args, shares: &Shares, threads: &Threads) -> Result<()> {
    let listener =
        Listener::bind(args.listen, args.tls_cert.as_deref().zip(args.tls_key.as_deref()))?;
    listener.time_stop_from(crate::stop_requested()?);
    let routes = Routes::default();
    let certificate = listener.certificate();
    let port = Port { address: listener.address()?, certificate, routes: routes.clone() };
    listener.serve(routes, shares.connections as usize, run_node(args, shares, threads, port)).await
}

/// What a node needs of the listener that serves it.
struct Port {
    address: SocketAddr,
    certificate: Option<Certificate>,
    routes: Routes,
}

/// Starts the node, and returns once it has been told to stop and has handed over.
async fn run_node(args: &Args, shares: &Shares, threads: &Threads, port: Port) -> Result<()> {
    let stop = CancellationToken::new();
    let (signal, signalled) = (crate::stop_requested()?, stop.clone());
    tokio::spawn(async move {
        signal.await;
        signalled.cancel();
    });
    let telemetry = Telemetry::install()?;
    let access = Access::load(args.credentials.as_deref(), threads.budget.clone())?;
    let overrides = Overrides::default();
    let ledger = Ledger::default();
    args.tenant_limits.iter().try_for_each(|path| tenants::load_limits(path, &overrides))?;
    reload::on_change(args, &access, port.certificate, &overrides)?;
    let samples = MetricsEngine::new(args.series_limit().with_overrides(overrides.clone()));
    let lines = LogEngine::with_overrides(args.tenant_streams(), overrides.clone())
        .with_plain_bytes(shares.plain_lines as usize);
    let engines = signals::engines(samples.clone(), lines);
    let config = args.cluster_config(port.address, shares)?;
    let url = config.address.clone();

    let peers = Arc::new(Client::new(peer_tls::client(args)?, threads.runtimes())?);
    let caches = Caches::new(shares);
    let env = environment(args, threads, caches.files.clone(), peers.clone(), engines)?;
    memory::watch(shares, env.cache.clone(), threads, args.cores())?;
    let disk = args.disk.open(&caches.files, threads.transfers.handle())?;
    let join = args.store.once_usable(|| {
        // A new seed, so that a second attempt does not meet the first one's probe.
        Node::start(config.clone(), Env { seed: rand::random(), ..env.clone() })
    });
    tokio::pin!(join);
    let node = tokio::select! {
        node = &mut join => node?,
        () = stop.cancelled() => {
            if !args.roles().writer {
                return Ok(());
            }
            // It may be the last writer, which flushes what a crash has left in the logs.
            tracing::info!("finishing the start, in order to flush and stop");
            tokio::time::timeout(FINISH_START_WITHIN, join).await.ok().context(NEVER_STARTED)??
        }
    };
    args.check_replica_labels(node.map().key_scheme)?;
    peers.join(&node.secret(), &args.store.to_string());
    threads.control.spawn(unused_cores::keep_measuring(threads.budget.clone(), config.cores));
    threads.control.spawn(link::keep_timing_store(args.store.clone(), threads.budget.clone()));
    threads.control.spawn(link::keep_measuring(
        node.clone(),
        peers.clone(),
        threads.budget.clone(),
    ));
    if let Some(zone) = args.zone.clone() {
        threads.control.spawn(zones::keep_naming_other_zones(node.clone(), peers.clone(), zone));
    }
    caches.attach_disk(disk, &node);
    // Before any request, which would otherwise be stored without being relabelled.
    while node
        .policy()
        .await
        .map(|policy| overrides.set_policy(policy))
        .inspect_err(|error| tracing::error!(%error, "cannot read the limits"))
        .is_err()
    {
        tokio::select! { () = tokio::time::sleep(Duration::from_secs(1)) => {}, () = stop.cancelled() => return Ok(node.shutdown().await?) }
    }
    threads.control.spawn(limits::keep_following(node.clone(), overrides.clone(), samples.clone()));
    caches.files.attach_authors(authors::Members::new(&node.context(), peers.clone()));

    let worker = Worker {
        node: node.clone(),
        peers: peers.clone(),
        budget: threads.budget.clone(),
        results: caches.results.clone(),
        language: signals::worker,
        credits: Arc::default(),
        patience: Arc::default(),
        silences: Arc::default(),
    };
    let scatter = Arc::new(Scatter(worker.clone()));
    let admin =
        Admin::new(node.clone(), env.clone(), threads.budget.clone(), telemetry, shares.fsck);
    let incoming = Incoming { node: node.clone(), worker };
    let translation = overrides.policy().defaults.relabel.translation().clone();
    let proposal =
        args.roles().gateway.then(|| translation::Proposal::new(&args.translation, &translation));
    let readiness = proposal.iter().fold(admin.ready_routes(), |routes, it| it.hold(routes));
    let mut routes = peers.routes(incoming).merge(admin.open_routes()).merge(readiness);
    let usage = page::usage(node.clone(), peer_tls::client(args)?)?;
    routes = routes.merge(access.require_admin_of_all(admin.routes().merge(usage)));
    routes = routes.merge(access.require_admin_of_all(caches.routes()));
    let members = members::Members::new(node.clone(), peer_tls::client(args)?)?;
    let registry = Registry::new(&node.id().to_string(), args.log_queries_longer_than);
    let usage = tenants::Usage {
        node: node.clone(),
        members: members.clone(),
        ledger: ledger.clone(),
        samples,
        queries: registry.clone(),
    };
    let tenant_routes = usage.tenant_routes().merge(limits::tenant_routes(node.clone()));
    let tenant_routes = tenant_routes.merge(imports::reading_routes(node.clone()));
    routes = routes.merge(access.require(&[Right::Read], tenant_routes));
    let tenants = usage.admin_routes().merge(queries::routes(members, registry.clone()));
    let tenants = tenants.merge(imports::admin_routes(node.clone()));
    routes = routes.merge(access.require_admin_of_any(tenants)).merge(page::files());
    // A fence has the tenant's senders refused for good, as a deletion does.
    let fencing = imports::fencing_routes(node.clone());
    routes = routes.merge(access.require(&[Right::Write, Right::Read, Right::Delete], fencing));
    if let Some(proposal) = &proposal {
        let writes =
            write_routes(args, shares, &node, env.store.clone(), overrides.clone(), ledger);
        let gateway = node.clone();
        let put_off = move || {
            let now_ms = gateway.time().millis();
            gateway
                .setbacks()
                .note_refusal(UNIDENTIFIED, Spell { first_ms: now_ms, last_ms: now_ms });
        };
        routes = routes.merge(proposal.hold(access.require_for_writes(writes, put_off)));
    }
    let queries = Frontend {
        limits: args.query_limits(shares),
        key_scheme: node.map().key_scheme,
        overrides,
        budget: threads.budget.clone(),
        registry,
        patience: scatter.0.patience.clone(),
    };
    let may_have_samples = any_samples::by_queries(scatter.clone(), queries.clone());
    let limits = limits::routes(node.clone(), may_have_samples.clone());
    routes = routes.merge(access.require_admin_of_all(limits));
    let tails = treering_logql::Tails::default();
    if args.roles().querier {
        let span_metrics = span_metrics::SpanMetrics::beside(scatter.clone(), node.clone());
        let ruler = args.rules.ruler(
            &url,
            &node,
            (&queries, &access),
            Arc::new(span_metrics.clone()),
            env.store.clone(),
            shares,
        )?;
        threads.rules.spawn(ruler.clone().run());
        let replica_names = ReplicaNames::new(&args.translation.over(&translation).replica_labels);
        let prometheus = span_metrics.routes().layer(Extension(replica_names));
        let govern = |routes| queries.clone().govern(reusing_results(routes));
        let deletions =
            deletions::routes(node.clone(), scatter.clone(), queries.clone(), ruler.clone());
        routes = routes.merge(access.require(&[Right::Delete], deletions));
        routes = routes.merge(scan::routes(
            node.clone(),
            scatter.clone(),
            threads.budget.clone(),
            &access,
            govern,
        ));
        let root = read_routes(scatter).layer(Extension(tails.clone())).merge(prometheus.clone());
        let root = root.merge(span_metrics.routes_apart());
        let reads = govern(root).nest("/prometheus", govern(prometheus));
        routes = routes.merge(access.require_for_queries(reads));
        // Mimir's prefix, under which Loki lists its rules.
        let reads = govern(ruler.status_routes(false))
            .nest("/prometheus", govern(ruler.status_routes(true)))
            .merge(ruler.reading_routes());
        routes = routes.merge(access.require_for_rules(&[Right::Read], reads));
        // A rule can show its author all that it reads.
        let changes = ruler.writing_routes();
        routes = routes.merge(access.require_for_rules(&[Right::Rules, Right::Read], changes));
    }

    tracing::info!(%url, store = %args.store, "serving");
    // The tests of rights take their list of routes from this.
    tracing::debug!(target: "treering::routes", ?routes);
    let routes = unknown_paths::noting(routes);
    let served = node.clone();
    port.routes.open(routes, move || served.is_relieved());
    if let Some(proposal) = proposal {
        let making = proposal.make(node.clone(), may_have_samples);
        threads.rules.spawn(stop.clone().run_until_cancelled_owned(making));
    }
    stop.cancelled().await;
    tracing::info!("handing over and stopping");
    let ((), flushed) = tokio::join!(tails.close(), node.shutdown());
    Ok(flushed?)
}

fn environment(
    args: &Args,
    threads: &Threads,
    cache: Cache,
    peers: Arc<Client>,
    engines: Engines,
) -> Result<Env> {
    let control_store = {
        let _on_control_thread = threads.control.enter();
        args.store.connect(Traffic::Control)?
    };
    Ok(Env {
        store: args.store.connect(Traffic::Data)?,
        control_store,
        transport: Arc::new(Outgoing::new(peers)),
        clock: Arc::new(machine::Machine::watch(args.clock_skew_secs)?),
        spawner: Arc::new(threads.lanes()),
        seed: rand::random(),
        cache,
        engines,
    })
}

fn write_routes(
    args: &Args,
    shares: &Shares,
    node: &Node,
    store: Arc<dyn ObjectStore>,
    overrides: Overrides,
    ledger: Ledger,
) -> Router {
    let dating = node.clone();
    let config = treering_ingest::Config {
        max_request_bytes: args.max_request_size.0 as usize,
        memory_bytes: shares.requests as usize,
        headroom: shares.headroom.clone(),
        tenant_records_per_sec: args.tenant_rate,
        overrides,
        ledger,
        setbacks: node.setbacks(),
        cores: args.cores(),
        store: treering_bucket::FileStore::new(&treering_bucket::Bucket::data(store)),
        databases: Some(Arc::new(node.clone())),
        now: Arc::new(move || dating.time()),
    };
    Ingest::router(Arc::new(node.clone()), config)
}

fn read_routes(backend: Arc<dyn Backend>) -> Router {
    treering_logql::router(backend.clone()).merge(treering_traceql::router(backend))
}
