//! A node's flags, and the budgets that follow from them.

use std::{net::SocketAddr, num::NonZero, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::ValueEnum;
use clap::builder::NonEmptyStringValueParser;
use humantime::parse_duration;
use treering_core::{Headroom, JOB_LABEL, KeyScheme, QueryLimits, Workspace};
use treering_map::Roles;

use super::{caches::DiskArgs, default_memory_bytes};
use crate::bucket::Bucket;

/// Of S3, GCS and Azure. Their archives are left out, since a query cannot wait for a restore.
const READABLE_CLASSES: [&str; 7] =
    ["STANDARD_IA", "INTELLIGENT_TIERING", "GLACIER_IR", "NEARLINE", "COLDLINE", "Cool", "Cold"];
/// More cache than this rarely pays for itself unless it is asked for.
const MAX_DEFAULT_CACHE_BYTES: u64 = 2 << 30;
/// Enough in flight for a gigabyte a second from a store that takes 130 ms to answer.
const MAX_LINK_BYTES: u64 = 128 << 20;
/// A node runs one compaction at a time for each this much memory.
const BYTES_PER_COMPACTION: u64 = 2 << 30;
/// Across zones at $0.02 a GB, these cost as much as a PUT and a few GETs.
const BYTES_WORTH_A_PUT: usize = 330_000;
/// Query results get one part in this many of `--cache-size`.
const RESULTS_SHARE: u64 = 16;
/// A deleted file must outlive every query that may still name it.
const DELETION_MARGIN: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Role {
    Gateway,
    Writer,
    Querier,
    Compactor,
    Coordinator,
}

#[derive(clap::Args)]
pub struct Args {
    /// The bucket and prefix: s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX.
    #[arg(long, env = "TREERING_STORE")]
    pub store: Bucket,
    /// The one address for clients and for other nodes.
    #[arg(long, env = "TREERING_LISTEN", default_value = "127.0.0.1:9400")]
    pub listen: SocketAddr,
    /// The host, or host:port, at which other nodes reach this one [default: the listen address,
    /// or the host name if that is a wildcard].
    #[arg(long, env = "TREERING_ADVERTISE")]
    pub advertise: Option<String>,
    /// The work that this node takes on [default: all].
    #[arg(long, env = "TREERING_ROLES", value_delimiter = ',')]
    pub roles: Vec<Role>,
    /// This node's availability zone. Its standby is chosen from another.
    #[arg(long, env = "TREERING_ZONE", group = "any_zone", value_parser = NonEmptyStringValueParser::new())]
    pub zone: Option<String>,
    #[command(flatten)]
    pub kubernetes: super::kubernetes::KubernetesArgs,
    /// Keep the databases' owners in this zone while it has enough writers. Give it to every node.
    #[arg(long, env = "TREERING_ACTIVE_ZONE", requires = "any_zone", value_name = "ZONE")]
    pub active_zone: Option<String>,
    /// Pass writes to other zones through the bucket, where transfer is free. Acknowledgments take twice as long.
    // It saves over half of what senders in three zones cost. It is off because the 99th percentile
    // then passes 500 ms. Turn it on where zones' traffic is billed: journal/zone-traffic.md.
    #[arg(long, env = "TREERING_CROSS_ZONE_VIA_BUCKET", requires = "any_zone")]
    pub cross_zone_via_bucket: bool,
    /// Put files that will not be compacted again in this storage class.
    // At list prices that saves about 45% of their storage. It is off because such classes charge for
    // reads and for a least age. Turn it on if the retention is past that age: journal/fewer-logs.md.
    #[arg(long, env = "TREERING_FINAL_STORAGE_CLASS", value_name = "CLASS", value_parser = READABLE_CLASSES)]
    pub final_storage_class: Option<String>,

    /// A TOML file of tokens and passwords, with their tenants and rights.
    #[arg(long, env = "TREERING_CREDENTIALS", help_heading = "Access")]
    pub credentials: Option<PathBuf>,
    /// Listen beyond loopback without credentials, open to whoever can reach the port.
    #[arg(
        long,
        env = "TREERING_ALLOW_ANONYMOUS",
        conflicts_with = "credentials",
        help_heading = "Access"
    )]
    pub allow_anonymous: bool,
    /// A PEM certificate chain. The port then speaks TLS, to other nodes too.
    #[arg(long, env = "TREERING_TLS_CERT", requires = "tls_key", help_heading = "Access")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key.
    #[arg(long, env = "TREERING_TLS_KEY", requires = "tls_cert", help_heading = "Access")]
    pub tls_key: Option<PathBuf>,
    /// The PEM authority that signed the other nodes' certificates [default: the system's].
    #[arg(long, env = "TREERING_TLS_CA", help_heading = "Access")]
    pub tls_ca: Option<PathBuf>,
    /// The name that the other nodes' certificates must have [default: their advertised hosts].
    #[arg(long, env = "TREERING_TLS_SERVER_NAME", requires = "tls_ca", help_heading = "Access")]
    pub tls_server_name: Option<String>,

    /// How long records are kept, in a cluster that this node founds. Later it only lengthens the
    /// retention, and only until `treering settings` has set one [default: 30d].
    #[arg(long, env = "TREERING_RETENTION", value_parser = parse_duration, help_heading = "Storage")]
    pub retention: Option<Duration>,
    /// How far ahead a record may lie, in a cluster that this node founds. Later only
    /// `treering settings` changes it [default: 10m].
    #[arg(long, env = "TREERING_MAX_FUTURE", value_parser = parse_duration, help_heading = "Storage")]
    pub max_future: Option<Duration>,
    /// How many ranges an epoch has for each writer, in a cluster that this node founds. New writers
    /// take over the extra ones within seconds. Later only `treering settings` changes it [default: 4].
    #[arg(long, env = "TREERING_RANGES_PER_WRITER", help_heading = "Storage")]
    pub ranges_per_writer: Option<u32>,
    /// How labels make keys, in a new bucket, which keeps that for good. by-job spreads a large metric over
    /// all writers. by-name sends a query that names no job to fewer [default: by-job].
    #[arg(long, env = "TREERING_KEYS", value_name = "SCHEME", help_heading = "Storage")]
    pub keys: Option<KeyScheme>,
    /// The time between a writer's log PUTs. Shorter acknowledges sooner and costs more.
    #[arg(long, env = "TREERING_LOG_INTERVAL", value_parser = parse_duration, default_value = "200ms", help_heading = "Storage")]
    pub log_interval: Duration,
    /// The longest that a record waits in the log before it is flushed to a file.
    #[arg(long, env = "TREERING_FLUSH_INTERVAL", value_parser = parse_duration, default_value = "5m", help_heading = "Storage")]
    pub flush_interval: Duration,
    /// How long a signal of a database goes without writes before its last flushes are compacted.
    /// Once all three have, a database of an ended epoch becomes dormant.
    #[arg(long, env = "TREERING_QUIET_AFTER", value_parser = parse_duration, default_value = "2m", help_heading = "Storage")]
    pub quiet_after: Duration,
    #[command(flatten)]
    pub translation: super::translation::Flags,

    /// The memory that this node may use [default: its cgroup's limit, or half the machine's].
    #[arg(long, env = "TREERING_MEMORY", help_heading = "Limits")]
    pub memory: Option<ByteSize>,
    /// The part of that memory which caches files and results [default: a fifth, and at most 2 GiB].
    #[arg(long, env = "TREERING_CACHE_SIZE", help_heading = "Limits")]
    pub cache_size: Option<ByteSize>,
    /// Free memory that the node touches ahead of need while its cores are idle, up to half of --memory.
    // A burst of new series then meets no fresh pages. It is off since an idle node would hold that much.
    // Turn it on where a first touch is dear and the memory is the node's anyway: `journal/fresh-pages.md`.
    #[arg(long, env = "TREERING_MEMORY_RESERVE", default_value = "0", help_heading = "Limits")]
    pub memory_reserve: ByteSize,
    #[command(flatten)]
    pub disk: DiskArgs,
    /// The cores that this node may use [default: all that it is allowed].
    #[arg(long, env = "TREERING_CORES", help_heading = "Limits")]
    pub cores: Option<NonZero<usize>>,
    /// The largest write request, after decompression.
    #[arg(
        long,
        env = "TREERING_MAX_REQUEST_SIZE",
        default_value = "64MiB",
        help_heading = "Limits"
    )]
    pub max_request_size: ByteSize,
    /// The records a second that one tenant may send to this node, for each signal.
    #[arg(
        long,
        env = "TREERING_TENANT_RATE",
        default_value_t = 20_000_000,
        help_heading = "Limits"
    )]
    pub tenant_rate: u64,
    /// The active series that one tenant may have on one writer [default: one million for
    /// each GiB of --memory, or two million while there is no other writer to stand by for].
    #[arg(long, env = "TREERING_TENANT_SERIES", help_heading = "Limits")]
    pub tenant_series: Option<usize>,
    /// The active log streams that one tenant may have on one writer, and one of its services half
    /// as many [default: 131,072 for each GiB of --memory].
    #[arg(long, env = "TREERING_TENANT_STREAMS", help_heading = "Limits")]
    pub tenant_streams: Option<usize>,
    /// A TOML file of limits that single tenants have instead. It is read again when it changes.
    #[arg(long, env = "TREERING_TENANT_LIMITS", help_heading = "Limits")]
    pub tenant_limits: Option<PathBuf>,
    /// The longest that a query may run.
    #[arg(long, env = "TREERING_QUERY_TIMEOUT", value_parser = parse_duration, default_value = "2m", help_heading = "Limits")]
    pub query_timeout: Duration,
    /// A query that takes longer is logged, as is one that fails.
    #[arg(long, env = "TREERING_LOG_QUERIES_LONGER_THAN", value_parser = parse_duration, default_value = "10s", help_heading = "Limits")]
    pub log_queries_longer_than: Duration,
    /// The memory that one query may hold on one node [default: a fifth of --memory].
    #[arg(long, env = "TREERING_QUERY_MEMORY", help_heading = "Limits")]
    pub query_memory: Option<ByteSize>,

    #[command(flatten)]
    pub rules: super::rules::RuleArgs,

    /// For fault tests: seconds to add to this node's time of day.
    #[arg(
        long,
        env = "TREERING_CLOCK_SKEW_SECS",
        default_value_t = 0,
        allow_negative_numbers = true,
        hide = true
    )]
    pub clock_skew_secs: i64,
}

/// How a node's memory is shared out, in bytes. What is left is for flushes and the allocator.
pub struct Shares {
    pub total: u64,
    pub headroom: Headroom,
    /// Free pages that are kept touched. Any share may use them.
    pub reserve: u64,
    pub requests: u64,
    pub tables: u64,
    /// How much of `tables` may be lines that are not compressed.
    pub plain_lines: u64,
    pub compactions: u64,
    pub cache: u64,
    pub results: u64,
    pub queries: u64,
    pub alerts: u64,
    pub connections: u64,
    pub fsck: u64,
    /// Of files on their way from the store, and again to it.
    pub link: u64,
}

impl Args {
    pub fn roles(&self) -> Roles {
        let has = |role| self.roles.is_empty() || self.roles.contains(&role);
        Roles {
            gateway: has(Role::Gateway),
            writer: has(Role::Writer),
            querier: has(Role::Querier),
            compactor: has(Role::Compactor),
            coordinator: has(Role::Coordinator),
        }
    }

    pub fn cores(&self) -> usize {
        self.cores.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get)
    }

    pub fn shares(&self) -> Shares {
        let total = self.memory.map_or_else(default_memory_bytes, |size| size.0);
        let caches =
            self.cache_size.map_or((total / 5).min(MAX_DEFAULT_CACHE_BYTES), |size| size.0);
        let queries = self.query_memory.map_or(0, |size| size.0).max(total / 5);
        Shares {
            total,
            headroom: Headroom::default(),
            reserve: self.memory_reserve.0.min(total / 2),
            requests: total * 15 / 100,
            tables: total * 25 / 100,
            plain_lines: total / 16,
            compactions: total / 4,
            cache: caches - caches / RESULTS_SHARE,
            results: caches / RESULTS_SHARE,
            queries,
            alerts: total / 8,
            connections: total / 5,
            fsck: total / 8,
            link: (total / 32).min(MAX_LINK_BYTES),
        }
    }

    pub fn series_limit(&self) -> treering_metrics::SeriesLimit {
        // Series have a share of their own, as large as that of unflushed records.
        treering_metrics::SeriesLimit::new(2 * self.shares().tables, self.tenant_series)
    }

    pub fn tenant_streams(&self) -> usize {
        const MEMORY_PER_STREAM: u64 = 8 << 10;
        self.tenant_streams.unwrap_or((self.shares().total / MEMORY_PER_STREAM) as usize)
    }

    pub fn query_limits(&self, shares: &Shares) -> QueryLimits {
        let memory_bytes = self.query_memory.map_or(shares.queries, |size| size.0);
        QueryLimits { memory_bytes, timeout: self.query_timeout, ..QueryLimits::default() }
    }

    /// Replicas that differ in a label of the key would lie in two shards, and so be counted twice.
    pub fn check_replica_labels(&self, key_scheme: KeyScheme) -> Result<()> {
        let names_job =
            self.translation.replica_labels.iter().flatten().any(|name| name == JOB_LABEL);
        anyhow::ensure!(
            !names_job || key_scheme == KeyScheme::ByName,
            "--replica-labels may name {JOB_LABEL} only in a bucket that was founded with --keys by-name"
        );
        Ok(())
    }

    pub fn cluster_config(
        &self,
        bound: SocketAddr,
        shares: &Shares,
    ) -> Result<treering_context::Config> {
        let defaults = treering_context::Config::new(self.own_url(bound)?);
        let affordable_compactions = (shares.total / BYTES_PER_COMPACTION).max(1) as usize;
        let compactions = self.cores().div_ceil(2).min(4).min(affordable_compactions);
        Ok(treering_context::Config {
            roles: self.roles(),
            may_get_peers: !bound.ip().is_loopback(),
            zone: self.zone.clone(),
            active_zone: self.active_zone.clone(),
            least_staged_bytes: self.cross_zone_via_bucket.then_some(BYTES_WORTH_A_PUT),
            final_storage_class: self.final_storage_class.clone(),
            retention: self.retention,
            max_future: self.max_future,
            ranges_per_writer: self.ranges_per_writer,
            key_scheme: self.keys,
            cores: self.cores(),
            log_interval: self.log_interval,
            flush_interval: self.flush_interval,
            quiet_after: self.quiet_after,
            memory_bytes: shares.tables,
            headroom: shares.headroom.clone(),
            // So that one table can fill while the last is being flushed.
            flush_bytes: defaults.flush_bytes.min(shares.tables / 4),
            compactions,
            workspace: Workspace {
                bytes: (shares.compactions / compactions as u64).min(Workspace::LARGEST.bytes),
            },
            delete_after: self.query_timeout + DELETION_MARGIN,
            ..defaults
        })
    }

    fn own_url(&self, bound: SocketAddr) -> Result<String> {
        let scheme = if self.tls_cert.is_some() { "https" } else { "http" };
        let host = match &self.advertise {
            Some(host) => host.clone(),
            None if bound.ip().is_unspecified() => {
                sysinfo::System::host_name().context("this machine has no name: set --advertise")?
            }
            None => bound.to_string(),
        };
        let has_port = host
            .rsplit_once(':')
            .is_some_and(|(name, _)| !name.contains(':') || name.ends_with(']'));
        Ok(match host.parse::<std::net::IpAddr>() {
            Ok(ip) => format!("{scheme}://{}", SocketAddr::new(ip, bound.port())),
            Err(_) if has_port => format!("{scheme}://{host}"),
            Err(_) => format!("{scheme}://{host}:{}", bound.port()),
        })
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, Command};

    use super::*;

    /// The simulation runs on the latter.
    #[test]
    fn the_flags_defaults_are_those_of_a_nodes_config() {
        let command = Args::augment_args(Command::new("serve"));
        let config = treering_context::Config::new("");
        let default = |name: &str| {
            let flag = command.get_arguments().find(|flag| flag.get_id() == name).unwrap();
            parse_duration(flag.get_default_values()[0].to_str().unwrap()).unwrap()
        };
        assert_eq!(
            ["log_interval", "flush_interval", "quiet_after", "query_timeout"].map(default),
            [
                config.log_interval,
                config.flush_interval,
                config.quiet_after,
                config.delete_after - DELETION_MARGIN
            ]
        );
    }
}
