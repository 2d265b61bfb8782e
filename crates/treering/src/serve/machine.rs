//! The system's clocks, and what Linux says of the cores that this process gets. Elsewhere it gets all.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use treering_context::{Clock, Supply, SystemClock};
use treering_core::Timestamp;

/// How often a thread wakes to see whether the process has been stopped. Shorter stops go unseen.
const WATCH_EVERY: Duration = Duration::from_millis(10);
/// The unit of the times in `/proc/stat`.
const STAT_TICK: Duration = Duration::from_millis(10);

pub struct Machine {
    /// The time of day is off by this much.
    skew_secs: i64,
    stopped_nanos: Arc<AtomicU64>,
}

impl Machine {
    pub fn watch(skew_secs: i64) -> io::Result<Self> {
        let stopped_nanos = Arc::<AtomicU64>::default();
        let total = Arc::downgrade(&stopped_nanos);
        thread::Builder::new().name("stops".into()).spawn(move || {
            let mut watch = Watch::new();
            while let Some((total, stop)) = total.upgrade().zip(watch.next_stop()) {
                total.fetch_add(stop.as_nanos() as u64, Ordering::Relaxed);
            }
        })?;
        Ok(Self { skew_secs, stopped_nanos })
    }
}

impl Clock for Machine {
    fn monotonic(&self) -> Duration {
        SystemClock.monotonic()
    }

    fn wall(&self) -> Timestamp {
        SystemClock.wall().plus_nanos(Timestamp::from_secs(self.skew_secs).0)
    }

    fn stopped_time(&self) -> Duration {
        Duration::from_nanos(self.stopped_nanos.load(Ordering::Relaxed))
    }

    fn supply(&self) -> Supply {
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Supply { quota_cores: quota_cores(&groups, Path::new("/sys/fs/cgroup")), ..core_times() }
    }
}

/// Times one thread's sleeps. Its wait for a core is left out, since the process's own load causes that.
struct Watch {
    woke_at: Instant,
    /// The thread's time on a run queue, and the mean core's steal, when they were last read.
    queued: Option<Duration>,
    stolen: Duration,
    read_at: Instant,
}

impl Watch {
    fn new() -> Self {
        let now = Instant::now();
        Self { woke_at: now, queued: queued_time(), stolen: core_times().stolen, read_at: now }
    }

    /// Sleeps once, and returns for how long the process was stopped meanwhile. Gives `None` on a system
    /// that does not tell a stop from a wait.
    fn next_stop(&mut self) -> Option<Duration> {
        thread::sleep(WATCH_EVERY);
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.woke_at, now);
        if gap < WATCH_EVERY * 2 && now < self.read_at + Duration::from_secs(1) {
            return Some(Duration::ZERO);
        }
        // These cover more than this gap, so a stop is rather missed than made up.
        let queued = queued_time()?;
        let queued = queued.saturating_sub(self.queued.replace(queued)?);
        let stolen = core_times().stolen;
        let stolen = stolen.saturating_sub(std::mem::replace(&mut self.stolen, stolen));
        self.read_at = now;
        let stop = gap.saturating_sub(queued + stolen);
        // On average a stop begins halfway through a sleep.
        Some(if stop < WATCH_EVERY * 2 { Duration::ZERO } else { stop - WATCH_EVERY / 2 })
    }
}

/// For how long this thread has been ready to run, and had no core.
fn queued_time() -> Option<Duration> {
    let figures = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(figures.split_whitespace().nth(1)?.parse().ok()?))
}

#[cfg(target_os = "linux")]
fn core_times() -> Supply {
    let allowed = rustix::thread::sched_getaffinity(None).ok();
    let is_allowed =
        |core| allowed.is_none_or(|set| core < rustix::thread::CpuSet::MAX_CPU && set.is_set(core));
    core_times_in(&fs::read_to_string("/proc/stat").unwrap_or_default(), is_allowed)
}

#[cfg(not(target_os = "linux"))]
fn core_times() -> Supply {
    core_times_in("", |_| true)
}

fn core_times_in(proc_stat: &str, is_allowed: impl Fn(usize) -> bool) -> Supply {
    let parse = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        let core = words.next()?.parse().ok()?;
        let ticks = Vec::from_iter(words.map_while(|word| word.parse::<u64>().ok()));
        let &[_user, nice, _system, idle, io_wait, _irq, _soft_irq, stolen, ..] = &ticks[..] else {
            return None;
        };
        // Programs of low priority would give way.
        is_allowed(core).then_some([nice + idle + io_wait, nice, stolen])
    };
    let cores = Vec::from_iter(proc_stat.lines().filter_map(parse));
    let [idle, lowered, stolen] = [0, 1, 2]
        .map(|kind| STAT_TICK.mul_f64(cores.iter().map(|ticks| ticks[kind]).sum::<u64>() as f64));
    Supply {
        stolen: stolen / cores.len().max(1) as u32,
        idle: (!cores.is_empty()).then_some(idle),
        lowered,
        quota_cores: None,
    }
}

/// The lowest quota from the process's group up.
fn quota_cores(groups: &str, mount: &Path) -> Option<f32> {
    let group = groups.lines().find_map(|line| line.strip_prefix("0::"))?;
    let quota = |folder: &Path| {
        let text = fs::read_to_string(mount.join(folder).join("cpu.max")).ok()?;
        let (quota, period) = text.trim().split_once(' ')?;
        Some(quota.parse::<f32>().ok()? / period.parse::<f32>().ok()?)
    };
    Path::new(group.trim_start_matches('/')).ancestors().filter_map(quota).reduce(f32::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_is_the_mean_of_the_allowed_cores_and_idle_time_their_sum() {
        let stat = "cpu  3 6 9 12 15 18 21 900 0 0\ncpu0 1 2 3 4 5 6 7 100 0 0\n\
                    cpu1 1 2 3 4 5 6 7 300 0 0\ncpu2 1 2 3 4 5 6 7 500 0 0\nintr 9 9 9 9 9 9 9 9 9\n";
        let Supply { stolen, idle, .. } = core_times_in(stat, |core| core < 2);
        assert_eq!((stolen, idle), (Duration::from_secs(2), Some(Duration::from_millis(220))));
        assert_eq!(core_times_in("", |_| true).idle, None);
    }

    #[test]
    fn the_lowest_quota_above_the_process_counts() {
        let mount = tempfile::tempdir().unwrap();
        fs::create_dir_all(mount.path().join("pod/node")).unwrap();
        fs::write(mount.path().join("pod/cpu.max"), "150000 100000\n").unwrap();
        fs::write(mount.path().join("pod/node/cpu.max"), "max 100000\n").unwrap();
        assert_eq!(quota_cores("0::/pod/node\n", mount.path()), Some(1.5));
        assert_eq!(quota_cores("0::/\n", mount.path()), None);
    }
}
