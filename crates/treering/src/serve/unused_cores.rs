//! Measures, by CPU time, the cores that this node could have used and did not, and who used the others.

use std::time::{Duration, Instant};

use treering_context::{Clock, SystemClock};
use treering_core::budget::{Budget, MachineUse};

/// The kernel counts idle time in hundredths of a second.
const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// A core is unused if it stood idle, and the process was also short of its `cores`, which may be a quota.
/// Where `/proc` does not tell, none is.
pub async fn keep_measuring(budget: Budget, cores: usize) {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let measure = || {
        (
            Instant::now(),
            cpu_seconds(&read("/proc/stat"), &read("/proc/self/status")),
            SystemClock.cpu_time(),
        )
    };
    let mut last = measure();
    loop {
        tokio::time::sleep(MEASURE_EVERY).await;
        let (began, before, used_before) = std::mem::replace(&mut last, measure());
        let (now, after, used) = last;
        let passed = (now - began).as_secs_f64();
        let idle_cores = (after.idle - before.idle) / passed;
        let busy_cores = (after.busy - before.busy) / passed;
        let used_cores = (used - used_before).as_secs_f64() / passed;
        budget.observe_machine(MachineUse {
            unused_cores: idle_cores.min(cores as f64 - used_cores).max(0.0),
            is_main_user: busy_cores > 0.0 && used_cores > busy_cores - used_cores,
            has_every_cpu: after.cpus <= cores,
        });
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct CpuSeconds {
    cpus: usize,
    idle: f64,
    /// In any program, or in the kernel on its behalf.
    busy: f64,
}

/// Sums the times of the CPUs on which the process may run.
fn cpu_seconds(proc_stat: &str, proc_status: &str) -> CpuSeconds {
    let allowed = proc_status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let is_allowed = |cpu: u32| {
        allowed.unwrap_or_default().trim().split(',').any(|span| {
            let (first, last) = span.split_once('-').unwrap_or((span, span));
            first.parse().is_ok_and(|first| cpu >= first)
                && last.parse().is_ok_and(|last| cpu <= last)
        })
    };
    let of_cpu = |line: &str| {
        let mut words = line.split_whitespace();
        let cpu = words.next()?.strip_prefix("cpu")?.parse().ok()?;
        let mut seconds = || Some(words.next()?.parse::<u64>().ok()? as f64 / 100.0);
        let [user, nice, system, idle] = [seconds()?, seconds()?, seconds()?, seconds()?];
        is_allowed(cpu).then_some(CpuSeconds { cpus: 1, idle, busy: user + nice + system })
    };
    proc_stat.lines().filter_map(of_cpu).fold(CpuSeconds::default(), |all, cpu| CpuSeconds {
        cpus: all.cpus + cpu.cpus,
        idle: all.idle + cpu.idle,
        busy: all.busy + cpu.busy,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_times_of_allowed_cpus_count() {
        let stat = "cpu  9 9 9 1500 9\ncpu0 25 25 50 100 5\ncpu1 1 2 3 200 5\ncpu2 100 0 0 400 5\n\
                    cpu3 0 0 50 800 5\nintr 9 9 9 9 9\n";
        let allowed = cpu_seconds(stat, "Name:\tx\nCpus_allowed_list:\t0,2-3\n");
        assert_eq!(allowed, CpuSeconds { cpus: 3, idle: 13.0, busy: 2.5 });
        assert_eq!(cpu_seconds(stat, ""), CpuSeconds::default());
    }
}
