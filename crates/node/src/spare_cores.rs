//! Paces work that a busy node should not do at all. Even the lowest lane has a floor.

use std::time::Duration;

use treering_context::Context;

/// Such work goes on while the whole process uses less than this share of its cores.
const MOST_BUSY: f64 = 0.6;
/// What is carried over, of time that was spared or overspent.
const CARRIED: Duration = Duration::from_millis(250);

pub(crate) struct SpareCores<'a> {
    cx: &'a Context,
    read_at: Duration,
    cpu_time: Duration,
    /// For each core.
    credit_seconds: f64,
}

impl<'a> SpareCores<'a> {
    pub fn new(cx: &'a Context) -> Self {
        Self { cx, read_at: cx.now(), cpu_time: cx.env.clock.cpu_time(), credit_seconds: 0.0 }
    }

    pub async fn until_spare(&mut self) {
        let cores = self.cx.config.cores.max(1) as f64;
        let most = CARRIED.as_secs_f64();
        loop {
            let now = Self::new(self.cx);
            let earned = now.read_at.saturating_sub(self.read_at).as_secs_f64() * MOST_BUSY;
            let spent = now.cpu_time.saturating_sub(self.cpu_time).as_secs_f64() / cores;
            let credit_seconds = (self.credit_seconds + earned - spent).clamp(-most, most);
            *self = Self { credit_seconds, ..now };
            if credit_seconds >= 0.0 {
                return;
            }
            tokio::time::sleep(CARRIED).await;
        }
    }
}
