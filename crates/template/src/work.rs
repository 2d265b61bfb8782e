//! Bounds what templates and wide patterns do for one line. A query can be stopped only between
//! lines.

use std::{
    cell::{Cell, OnceCell},
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use treering_core::{Error, Result};

const MAX_STEPS: usize = 100_000;
const STEPS_PER_CHECK: usize = 64;
/// Steps differ in cost a millionfold. This is the thread's own time, so neither a busy machine
/// nor a pause uses it up.
const MAX_CPU_TIME: Duration = Duration::from_secs(1);
/// Reading that time is a system call, which quicker lines are spared.
const UNMEASURED: Duration = Duration::from_millis(2);
/// One search cannot be stopped, so the worst that it may cost is judged beforehand.
const MAX_COMPARISONS: usize = 1 << 30;

#[derive(Default)]
pub struct Work {
    steps: Cell<usize>,
    started: OnceCell<Instant>,
    cpu_time_at_start: OnceCell<Duration>,
}

impl Work {
    pub fn has_run_template(&self) -> bool {
        self.steps.get() > 0
    }

    pub fn is_timed(&self) -> bool {
        self.started.get().is_some()
    }

    /// Counts a step of a template.
    pub fn step(&self) -> Result<()> {
        match self.steps.replace(self.steps.get() + 1) {
            MAX_STEPS.. => {
                Err(Error::Limit(format!("templates take over {MAX_STEPS} steps for a line")))
            }
            steps if steps.is_multiple_of(STEPS_PER_CHECK) => self.check_time(),
            _ => Ok(()),
        }
    }

    pub fn check_time(&self) -> Result<()> {
        if self.started.get_or_init(Instant::now).elapsed() < UNMEASURED {
            return Ok(());
        }
        let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        if now.saturating_sub(*self.cpu_time_at_start.get_or_init(|| now)) <= MAX_CPU_TIME {
            return Ok(());
        }
        Err(Error::Limit(format!("the stages take over {MAX_CPU_TIME:?} of CPU time for a line")))
    }

    /// Checks the time only of a line that is timed already.
    #[inline]
    pub fn check_if_timed(&self) -> Result<()> {
        if self.is_timed() { self.check_time() } else { Ok(()) }
    }

    /// Comes before a search that may make `width` comparisons for each byte.
    pub fn may_search(&self, text_bytes: usize, width: usize) -> Result<()> {
        if text_bytes.saturating_mul(width) > MAX_COMPARISONS {
            return Err(Error::Limit(format!(
                "{text_bytes} bytes are too long a text for a filter or regular expression of \
                 {width} parts, in or after a template, or in `regexp`, `drop` or `keep`"
            )));
        }
        self.check_time()
    }
}
