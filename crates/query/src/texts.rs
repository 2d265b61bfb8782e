//! The CPU that each query text has lately used, over all its runs. A cheap query that is asked in a
//! loop can use more cores than any single costly one.

use std::{collections::HashMap, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use treering_core::Tenant;

/// Figures cover the present period and the one before it.
const PERIOD: Duration = Duration::from_secs(60);
/// When a period has met this many texts, the cheaper half is forgotten.
const MAX_TEXTS: usize = 2000;
/// A node's first query must not seem to use many cores.
const LEAST_TIME: Duration = Duration::from_secs(10);

/// What one tenant's query text costs, on one node or summed over several.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextLoad {
    pub tenant: Tenant,
    pub text: String,
    pub cores: f64,
    pub runs_per_second: f64,
}

impl TextLoad {
    /// Adds up the loads of equal texts, and puts the heaviest first.
    pub fn merged(loads: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut loads = Vec::from_iter(loads);
        loads.sort_by(|a, b| (&a.tenant, &a.text).cmp(&(&b.tenant, &b.text)));
        loads.dedup_by(|next, sum| {
            let is_same = next.tenant == sum.tenant && next.text == sum.text;
            if is_same {
                sum.cores += next.cores;
                sum.runs_per_second += next.runs_per_second;
            }
            is_same
        });
        loads.sort_by(|a, b| b.cores.total_cmp(&a.cores));
        loads
    }
}

#[derive(PartialEq, Eq, Hash)]
struct Text {
    tenant: Tenant,
    text: String,
}

#[derive(Default)]
struct Cost {
    runs: u64,
    cpu_seconds: f64,
}

pub(crate) struct TextCosts {
    began: Instant,
    /// The number of the period that `present` is for, counted from `began`.
    period: u64,
    present: HashMap<Text, Cost>,
    previous: HashMap<Text, Cost>,
}

impl Default for TextCosts {
    fn default() -> Self {
        Self { began: Instant::now(), period: 0, present: HashMap::new(), previous: HashMap::new() }
    }
}

impl TextCosts {
    pub fn add(&mut self, tenant: &Tenant, text: &str, cpu_seconds: f64) {
        self.advance();
        if self.present.len() >= MAX_TEXTS {
            let mut costs = Vec::from_iter(self.present.values().map(|cost| cost.cpu_seconds));
            let (_, &mut median, _) = costs.select_nth_unstable_by(MAX_TEXTS / 2, f64::total_cmp);
            self.present.retain(|_, cost| cost.cpu_seconds > median);
        }
        let text = Text { tenant: tenant.clone(), text: text.into() };
        let cost = self.present.entry(text).or_default();
        cost.runs += 1;
        cost.cpu_seconds += cpu_seconds;
    }

    /// The heaviest is first.
    pub fn loads(&mut self) -> Vec<TextLoad> {
        self.advance();
        let forgotten = PERIOD * self.period.saturating_sub(1) as u32;
        let seconds = (self.began.elapsed() - forgotten).max(LEAST_TIME).as_secs_f64();
        let load = |(text, cost): (&Text, &Cost)| TextLoad {
            tenant: text.tenant.clone(),
            text: text.text.clone(),
            cores: cost.cpu_seconds / seconds,
            runs_per_second: cost.runs as f64 / seconds,
        };
        TextLoad::merged(self.present.iter().chain(&self.previous).map(load))
    }

    fn advance(&mut self) {
        let period = self.began.elapsed().as_secs() / PERIOD.as_secs();
        if period > self.period {
            let ended = std::mem::take(&mut self.present);
            self.previous = if period == self.period + 1 { ended } else { HashMap::new() };
            self.period = period;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_cheap_query_in_a_loop_comes_first_among_many_costlier_ones_until_it_stops() {
        let mut costs = TextCosts::default();
        let tenant = Tenant::default();
        for step in 0..15_000 {
            costs.add(&tenant, "looping", 0.02);
            costs.add(&tenant, &format!("once_{step}"), 0.03);
            advance(Duration::from_millis(10)).await;
        }
        let loads = costs.loads();
        assert_eq!(loads[0].text, "looping");
        assert!((loads[0].cores - 2.0).abs() < 0.01, "{:?}", loads[0]);
        assert!((loads[0].runs_per_second - 100.0).abs() < 0.5, "{:?}", loads[0]);
        assert!(loads.len() <= 2 * MAX_TEXTS);
        advance(2 * PERIOD).await;
        assert_eq!(costs.loads(), []);
    }
}
