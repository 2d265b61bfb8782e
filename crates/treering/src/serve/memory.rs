//! Finds how much memory the node may use, and keeps measuring how much of it is left.

use std::{
    fs, io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use sysinfo::System;
use tokio::runtime::Handle;
use treering_files::Cache;

use super::{args::Shares, reserve::Reserve, slack::Slack, threads::Threads};
use crate::allocator;

/// Resident memory is measured more often as the headroom shrinks, between these two.
const SHORTEST_PAUSE: Duration = Duration::from_millis(4);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// The headroom for each millisecond of a pause and each core: about twice what it can fill.
const BYTES_PER_PAUSED_MS: u64 = 2 << 20;
/// How long a node that has stopped writing keeps files of its own that no query has read.
const UNREAD_FILES_STAY: Duration = Duration::from_secs(600);
/// The headroom is what is left below this much of the limit. The rest is for work that has
/// already begun, and for the kernel's socket buffers, which a cgroup counts too.
const USABLE_PERCENT: u64 = 85;
/// Past this much of the limit, the allocator and then the cache give memory back.
const COMFORTABLE_PERCENT: u64 = 60;

/// The limit of the process's cgroup, or else half of the machine's memory.
pub fn default_memory_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    let machine = system.total_memory();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = cgroup_limit_bytes(&groups, Path::new("/sys/fs/cgroup"));
    limit.filter(|&limit| limit < machine).unwrap_or(machine / 2)
}

/// The lowest limit from the process's group up. `sysinfo` reads only the mount's top, which is
/// right in most containers and misses a systemd unit's `MemoryMax`.
fn cgroup_limit_bytes(groups: &str, mount: &Path) -> Option<u64> {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (top, files) = match controllers {
            "" => (mount.to_owned(), &["memory.max", "memory.high"][..]),
            "memory" => (mount.join("memory"), &["memory.limit_in_bytes"][..]),
            _ => return None,
        };
        let folders = Path::new(group.trim_start_matches('/')).ancestors().map(|up| top.join(up));
        folders
            .flat_map(|folder| files.iter().map(move |file| folder.join(file)))
            .filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok())
            .min()
    };
    groups.lines().filter_map(limit).min()
}

pub fn resident_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem as u64)
}

/// Keeps the budget's headroom true, on a thread of its own so that no queue can delay it.
pub fn watch(shares: &Shares, cache: Cache, threads: &Threads, cores: usize) -> io::Result<()> {
    let total = shares.total;
    let cache_bytes = shares.cache;
    let headroom = shares.headroom.clone();
    let [usable, comfortable] = [USABLE_PERCENT, COMFORTABLE_PERCENT].map(|p| total / 100 * p);
    let runtimes = [&threads.writes, &threads.transfers].map(|runtime| runtime.handle().clone());
    let write_threads = threads.writes.metrics().num_workers() as u64;
    let workers = threads.budget.clone();
    allocator::keep_free_pages();
    let mut slack = Slack::new(total, shares.reserve);
    if shares.reserve > 0 {
        let budget = workers.clone();
        Reserve { bytes: shares.reserve, resident_limit_bytes: total / 2, cores, budget }.keep()?;
    }
    let watch = move || {
        let started = Instant::now();
        loop {
            let resident = resident_bytes();
            let live = allocator::live_bytes();
            headroom.set(usable.saturating_sub(resident));
            if slack.should_give_back(started.elapsed(), resident, live, resident > comfortable) {
                give_back_free_pages(&runtimes);
                workers.on_each_idle_thread(allocator::give_back);
            }
            // Queries give way before the cache does, or they would all have to fetch more.
            let lasting = slack.needed(live).saturating_sub(workers.query_bytes());
            let affordable = (cache.used_bytes() + comfortable).saturating_sub(lasting);
            cache.resize(affordable.clamp(cache_bytes / 4, cache_bytes));
            cache.drop_unread(UNREAD_FILES_STAY);
            metrics::gauge!("treering_memory_headroom_bytes").set(headroom.bytes() as f64);
            metrics::gauge!("treering_memory_allocated_bytes").set(live as f64);
            let pause =
                Duration::from_millis(headroom.bytes() / BYTES_PER_PAUSED_MS / write_threads);
            thread::sleep(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

fn give_back_free_pages(runtimes: &[Handle]) {
    allocator::give_back();
    // Only a page's own thread learns that others have freed its blocks, so an idle thread would
    // keep a storm's pages for ever.
    for runtime in runtimes {
        for _ in 0..runtime.metrics().num_workers() {
            runtime.spawn(async {
                allocator::give_back();
                // Holds this thread, so that the next task wakes another.
                thread::sleep(Duration::from_millis(1));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(groups: &str, files: &[(&str, &str)]) -> Option<u64> {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        cgroup_limit_bytes(groups, mount.path())
    }

    #[test]
    fn the_lowest_limit_above_the_process_is_found_in_either_version() {
        assert_eq!(limit("0::/\n", &[("memory.max", "500")]), Some(500));
        assert_eq!(limit("0::/\n", &[("memory.max", "max")]), None);
        let unit = [
            ("system.slice/memory.max", "700"),
            ("system.slice/treering.service/memory.max", "max"),
            ("system.slice/other.service/memory.max", "1"),
        ];
        assert_eq!(limit("0::/system.slice/treering.service\n", &unit), Some(700));

        let version_1 = "5:cpu,cpuacct:/x\n4:memory:/docker/abc\n0::/\n";
        let top = ("memory/memory.limit_in_bytes", "900");
        assert_eq!(limit(version_1, &[top]), Some(900));
        let of_container = ("memory/docker/abc/memory.limit_in_bytes", "300");
        assert_eq!(limit(version_1, &[top, of_container]), Some(300));
    }
}
