//! Finds how much memory the node may use, and keeps measuring how much of it is left.

use std::{
    fs, io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::runtime::Handle;
use treering_core::Cache;

use super::{args::Budget, threads::Threads};

/// Resident memory is measured more often as the headroom shrinks, between these two.
const SHORTEST_PAUSE: Duration = Duration::from_millis(4);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// The headroom for each millisecond of a pause: several times what a node can fill in one.
const BYTES_PER_PAUSED_MS: u64 = 32 << 20;
/// Pages that are given back must be faulted in again, so it is done only this often.
const COLLECT_EVERY: Duration = Duration::from_millis(250);
const SMALLEST_PURGE_KIB: std::ffi::c_long = 64;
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

/// Keeps the budget's headroom true, on a thread of its own so that no queue can delay it.
pub fn watch(budget: &Budget, cache: Cache, threads: &Threads) -> io::Result<()> {
    let (total, cache_bytes, headroom) = (budget.total, budget.cache, budget.headroom.clone());
    let [usable, comfortable] = [USABLE_PERCENT, COMFORTABLE_PERCENT].map(|p| total / 100 * p);
    let runtimes = threads.handles();
    let pid = sysinfo::get_current_pid().map_err(io::Error::other)?;
    let mut system = System::new();
    let mut resident_bytes = move || {
        let kind = ProcessRefreshKind::nothing().without_tasks().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, kind);
        system.process(pid).map_or(0, sysinfo::Process::memory)
    };
    let watch = move || {
        let mut collected_at = Instant::now();
        loop {
            let resident = resident_bytes();
            if resident > comfortable && collected_at.elapsed() > COLLECT_EVERY {
                collected_at = Instant::now();
                give_back_free_pages(&runtimes);
            }
            headroom.set(usable.saturating_sub(resident));
            let affordable = (cache.used_bytes() + comfortable).saturating_sub(resident);
            cache.resize(affordable.clamp(cache_bytes / 4, cache_bytes));
            metrics::gauge!("treering_memory_headroom_bytes").set(headroom.bytes() as f64);
            let pause = Duration::from_millis(headroom.bytes() / BYTES_PER_PAUSED_MS);
            thread::sleep(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Only a page's own thread learns that others have freed its blocks, so an idle thread would keep
/// a storm's pages for ever.
fn give_back_free_pages(runtimes: &[Handle]) {
    // One touch would bring a whole huge page back, and the kernel would refill the others.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    // The default keeps any huge page that is partly in use.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, SMALLEST_PURGE_KIB);
    for runtime in runtimes {
        for _ in 0..runtime.metrics().num_workers() {
            runtime.spawn(async {
                mimalloc::collect(true);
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
        let own = ("memory/docker/abc/memory.limit_in_bytes", "300");
        assert_eq!(limit(version_1, &[top, own]), Some(300));
    }
}
