//! Measures, by CPU time, the cores that this node could have used and did not.

use std::time::{Duration, Instant};

use treering_context::{Clock, SystemClock};
use treering_core::budget::Budget;

/// The kernel counts idle time in hundredths of a second.
const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// A core is unused if it stood idle, and the process was also short of its `cores`, which may be a quota.
/// Where `/proc` does not tell, none is.
pub async fn keep_measuring(budget: Budget, cores: usize) {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let status = read("/proc/self/status");
    let measure = || {
        let idle = idle_seconds(&read("/proc/stat"), &status);
        (Instant::now(), idle, SystemClock.cpu_time())
    };
    let mut last = measure();
    loop {
        tokio::time::sleep(MEASURE_EVERY).await;
        let (began, idle_before, used_before) = std::mem::replace(&mut last, measure());
        let (now, idle, used) = last;
        let idle_cores = (idle - idle_before) / (now - began).as_secs_f64();
        let used_cores = (used - used_before).div_duration_f64(now - began);
        budget.observe_unused_cores(idle_cores.min(cores as f64 - used_cores).max(0.0));
    }
}

/// Sums the idle time of the CPUs on which the process may run.
fn idle_seconds(proc_stat: &str, proc_status: &str) -> f64 {
    let allowed = proc_status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let is_allowed = |cpu: u32| {
        allowed.unwrap_or_default().trim().split(',').any(|span| {
            let (first, last) = span.split_once('-').unwrap_or((span, span));
            first.parse().is_ok_and(|first| cpu >= first)
                && last.parse().is_ok_and(|last| cpu <= last)
        })
    };
    let idle_ticks = |line: &str| {
        let mut words = line.split_whitespace();
        let cpu = words.next()?.strip_prefix("cpu")?.parse().ok()?;
        words.nth(3).filter(|_| is_allowed(cpu))?.parse::<u64>().ok()
    };
    proc_stat.lines().filter_map(idle_ticks).sum::<u64>() as f64 / 100.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_time_of_allowed_cpus_counts() {
        let stat = "cpu  9 9 9 1500 9\ncpu0 1 2 3 100 5\ncpu1 1 2 3 200 5\ncpu2 1 2 3 400 5\n\
                    cpu3 1 2 3 800 5\nintr 9 9 9 9 9\n";
        assert_eq!(idle_seconds(stat, "Name:\tx\nCpus_allowed_list:\t0,2-3\n"), 13.0);
        assert_eq!(idle_seconds(stat, ""), 0.0);
    }
}
