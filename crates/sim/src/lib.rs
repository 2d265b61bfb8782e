//! A deterministic simulation of the real cluster code, with a toy engine, or in [`heirs`] the real ones.
//!
//! `TREERING_SEEDS=500` sets how many seeds run, and `TREERING_FIRST_SEED` the first. To replay
//! one with its log: `TREERING_SEEDS=1 TREERING_FIRST_SEED=7 RUST_LOG=info cargo test -p
//! treering-sim the_promises -- --nocapture`. `TREERING_SHIFT=1` gives every scenario other seeds.

#![cfg(test)]

mod ack_times;
mod archive;
mod audits;
mod backup_runs;
mod backups;
mod balance;
mod bases;
mod changes;
mod chaos;
mod clients;
mod cluster;
mod confirmations;
mod copies;
mod cpu;
mod damage;
mod departures;
mod drops;
mod erasure;
mod failover;
mod fencing;
mod followers;
mod freshness;
mod gaps;
mod goodput;
mod heirs;
mod housekeeping;
mod imports;
mod keepers;
mod lifecycle;
mod links;
mod listings;
mod log;
mod lost_manifests;
mod lost_seals;
mod memory;
mod minorities;
mod mistakes;
mod old_backups;
mod older_manifests;
mod openings;
mod overload;
mod ownerless;
mod policy;
mod promotion;
mod rate_limits;
mod recovery;
mod relabelling;
mod replays;
mod retention;
mod scale;
mod seeds;
mod settings;
mod slow_nodes;
mod slow_store;
mod staging;
mod stalls;
mod standby_memory;
mod standby_reads;
mod steal;
mod stopped_rounds;
mod stops;
mod store;
mod swaps;
mod tail;
mod toy;
mod turns;
mod upgrade;
mod vandal;
mod wakes;
mod world;
mod zones;

use std::{
    fmt,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use tokio::{runtime, time::Instant};
use tracing_subscriber::{
    EnvFilter,
    fmt::{format::Writer, time::FormatTime},
};
use treering_context::Config;
use treering_map::safeguard::{REMOVED, Safeguard};

struct SimulatedTime(Instant);

impl FormatTime for SimulatedTime {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        write!(out, "{:8.3}", self.0.elapsed().as_secs_f64())
    }
}

fn simulate<T>(scenario: impl Future<Output = T>) -> T {
    let mut builder = runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    builder.build().expect("a runtime starts").block_on(async {
        let log = tracing_subscriber::fmt().with_timer(SimulatedTime(Instant::now()));
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
        let log = log.with_env_filter(filter).with_ansi(false).with_test_writer().finish();
        let _logging = tracing::subscriber::set_default(log);
        let outcome = scenario.await;
        assert_eq!(world::PANICS.take(), 0, "a node's task panicked");
        outcome
    })
}

fn number_from(variable: &str, default: u64) -> u64 {
    std::env::var(variable).map_or(default, |text| text.parse().expect("a number"))
}

/// Runs seeds on every core until one has a `failure`, and returns the lowest that had.
fn first_failing_seed<T: Ord + Send>(
    seeds: Range<u64>,
    failure: impl Fn(u64) -> Option<T> + Sync,
) -> Option<(u64, T)> {
    let next = AtomicU64::new(seeds.start);
    let failures = Mutex::new(Vec::new());
    let work = || {
        while failures.lock().is_empty() {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                break;
            }
            let found = failure(seed);
            failures.lock().extend(found.map(|found| (seed, found)));
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let threads = number_from("TREERING_THREADS", cores.min(8));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    failures.into_inner().into_iter().min()
}

/// The first seed that breaks a promise under random faults.
fn first_failure(seeds: Range<u64>, removed: Option<Safeguard>) -> Option<(u64, String)> {
    first_failing_seed(seeds, |seed| {
        REMOVED.set(removed);
        let run = std::panic::catch_unwind(|| simulate(chaos::run(seed)).violations);
        let violations = run.unwrap_or_else(|_| vec!["a panic".into()]);
        // A removal counts as caught only once a client has had a wrong answer.
        violations
            .into_iter()
            .find(|violation| removed.is_none() || violation.contains("an answer"))
    })
}

#[test]
fn the_promises_hold_under_random_faults() {
    let first = number_from("TREERING_FIRST_SEED", 0);
    assert_eq!(first_failure(first..first + number_from("TREERING_SEEDS", 100), None), None);
}

#[test]
fn they_also_hold_with_every_setting_at_its_default() {
    let ranges_per_writer = Some(treering_map::DEFAULT_RANGES_PER_WRITER);
    for seed in 0..12 {
        let defaults = |_| Config { ranges_per_writer, ..Config::new("") };
        let run = simulate(chaos::run_with(seed, defaults));
        assert_eq!(run.violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn a_read_begun_after_a_cut_does_not_fail_with_a_get_begun_in_it() {
    for seed in [307_253, 310_014] {
        assert_eq!(first_failure(seed..seed + 1, None), None);
    }
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| simulate(chaos::run(4)));
    assert!(first.checked_reads > 100 && first.counters.iter().any(|node| node.compactions > 0));
    assert_eq!((first.traffic, first.counters), (second.traffic, second.counters));
}

#[test]
fn removing_any_safeguard_breaks_a_promise() {
    use Safeguard::*;
    for safeguard in [Seal, ManifestToken, Horizon, Deduplication, ReachPosition, StoredPrefix] {
        let caught = first_failure(0..2000, Some(safeguard));
        let (seed, violation) = caught.unwrap_or_else(|| panic!("{safeguard:?} is not missed"));
        println!("without {safeguard:?}, seed {seed} fails {violation}");
    }
}
