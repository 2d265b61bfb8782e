//! Bounds each flow's requests in progress to what its writers finish in a second or two.
//!
//! A request that times out has used nearly every writer in vain, and comes again. So one starts only
//! while its flow has credit, and until then waits undecoded. Each acknowledgment renews the credit by
//! the rate at which the writers finished the flow's work meanwhile. It needs no word of why they are
//! slow: cores, memory, a link and the store all look the same.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::time::Instant;
use treering_core::{Error, Result, Signal, budget::Lock};

/// For a flow that has been idle: about a quarter of a CPU-second, and twice what a gateway has in
/// progress at its usual full load.
const FIRST_CREDIT: u64 = 8 << 20;
/// What a part costs apart from its bytes, in the unit of `load_of`.
pub(super) const PART_COST: u64 = 1 << 10;
/// Credit covers this much waiting, beside as much again for the tick and the store. So it lasts
/// through a failover. A slow store stretches both.
const MAX_QUEUE: Duration = Duration::from_millis(1500);
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// A tenant's seed, and a signal.
pub(super) type Flow = (u64, Signal);

#[derive(Clone, Default)]
pub(super) struct Credits(Arc<Lock<State>>);

#[derive(Default)]
struct State {
    accounts: BTreeMap<Flow, Account>,
    pruned_at: Option<Instant>,
}

struct Account {
    credit: u64,
    in_progress: u64,
    /// All that has been acknowledged.
    finished: u64,
    used_at: Instant,
    /// The least stretch since its credit was last set afresh.
    stretch: f32,
    /// Why its last request failed, if it did.
    failure: Option<Error>,
}

/// One request's cost, which its flow gets back on drop.
pub(super) struct Claim {
    credits: Credits,
    flow: Flow,
    cost: u64,
    began_at: Instant,
    finished_before: u64,
    stretch: f32,
    /// If it was stored, how long it spent with the tick and the store.
    outcome: Option<Result<Duration>>,
}

impl Credits {
    /// A flow with nothing in progress may always start a request, however large.
    pub fn check(&self, flow: Flow) -> Result<()> {
        match self.0.lock().accounts.get(&flow) {
            Some(account) if account.in_progress > account.credit => {
                Err(account.failure.clone().unwrap_or_else(|| {
                    let cause = "overloaded: earlier writes have yet to finish: a writer is busy \
                                 or changing, or the object store or the network is slow";
                    Error::Overloaded(cause.into())
                }))
            }
            _ => Ok(()),
        }
    }

    pub fn claim(&self, flow: Flow, cost: u64, stretch: f32) -> Claim {
        let State { accounts, pruned_at } = &mut *self.0.lock();
        let now = Instant::now();
        if pruned_at.is_none_or(|at| now >= at + FORGET_AFTER) {
            accounts.retain(|_, account| {
                account.in_progress > 0 || now < account.used_at + FORGET_AFTER
            });
            *pruned_at = Some(now);
        }
        let account = accounts.entry(flow).or_insert(Account {
            credit: FIRST_CREDIT,
            in_progress: 0,
            finished: 0,
            used_at: now,
            stretch,
            failure: None,
        });
        account.stretch = account.stretch.min(stretch);
        // Writes failed before the store was known to be this slow, and took all credit with them.
        // Earning it back would take many round trips, of seconds each.
        if stretch >= 2.0 * account.stretch {
            account.credit = account.credit.max((FIRST_CREDIT as f32 * stretch) as u64);
            account.stretch = stretch;
        }
        let credits = self.clone();
        let cost = cost.max(1);
        let finished_before = account.finished;
        account.in_progress += cost;
        Claim { credits, flow, cost, began_at: now, finished_before, stretch, outcome: None }
    }
}

impl Claim {
    pub fn end(mut self, outcome: Result<Duration>) {
        self.outcome = Some(outcome);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut state = self.credits.0.lock();
        let now = Instant::now();
        let account = state.accounts.get_mut(&self.flow).expect("it is kept while it has a claim");
        let (stored_in, failure) = match self.outcome.take().transpose() {
            Ok(stored_in) => (stored_in, None),
            Err(error) => (None, Some(error)),
        };
        account.in_progress -= self.cost;
        account.finished += stored_in.map_or(0, |_| self.cost);
        let took = (now - self.began_at).max(Duration::from_millis(1));
        let max_queue = MAX_QUEUE.mul_f32(self.stretch.max(account.stretch));
        let allowed = stored_in.unwrap_or_default().min(max_queue) + max_queue;
        let in_time = |amount: u64| (amount as f64 * allowed.div_duration_f64(took)) as u64;
        let earned = in_time(account.finished - self.finished_before);
        if took > allowed || matches!(failure, Some(Error::Overloaded(_))) {
            account.credit = earned;
        } else if stored_in.is_some() {
            let regained = in_time(account.credit).min(FIRST_CREDIT);
            account.credit = account.credit.max(earned).max(regained);
        }
        account.used_at = now;
        account.failure = failure.filter(Error::is_transient);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const FLOW: Flow = (0, Signal::Logs);
    const COST: u64 = FIRST_CREDIT / 10;

    /// Starts all that the credit allows, and returns how many that was.
    async fn round(credits: &Credits, millis: u64, store_millis: Option<u64>) -> usize {
        let start = || credits.check(FLOW).ok().map(|()| credits.claim(FLOW, COST, 1.0));
        let claims = Vec::from_iter(std::iter::from_fn(start));
        sleep(Duration::from_millis(millis)).await;
        let outcome = store_millis.map(Duration::from_millis);
        let end = |claim: Claim| claim.end(outcome.ok_or(Error::Overloaded("full".into())));
        claims.into_iter().map(end).collect::<Vec<()>>().len()
    }

    #[tokio::test(start_paused = true)]
    async fn credit_ends_when_nothing_finishes_and_is_back_in_a_few_round_trips() {
        let credits = Credits::default();
        assert_eq!([round(&credits, 4500, None).await, round(&credits, 4500, None).await], [11, 1]);
        let held = credits.claim(FLOW, COST, 1.0);
        assert_eq!(credits.check(FLOW), Err(Error::Overloaded("full".into())));
        assert_eq!(credits.check((1, Signal::Logs)), Ok(()));
        drop(held);
        let quick = async || round(&credits, 300, Some(300)).await;
        assert_eq!([quick().await, quick().await, quick().await, quick().await], [1, 7, 43, 259]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_lowers_it_and_a_store_that_is_as_slow_does_not() {
        let queued = Credits::default();
        let slow = Credits::default();
        round(&queued, 2500, Some(300)).await;
        round(&slow, 2500, Some(2500)).await;
        assert_eq!([round(&queued, 1, None).await, round(&slow, 1, None).await], [8, 14]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_database_that_is_stuck_does_not_bound_the_requests_that_do_not_touch_it() {
        let credits = Credits::default();
        let stuck = credits.claim(FLOW, COST, 1.0);
        for _ in 0..15 {
            let others = [(); 8].map(|()| {
                assert_eq!(credits.check(FLOW), Ok(()));
                credits.claim(FLOW, COST, 1.0)
            });
            sleep(Duration::from_millis(300)).await;
            others.into_iter().for_each(|claim| claim.end(Ok(Duration::from_millis(300))));
        }
        stuck.end(Err(Error::Unavailable("stuck".into())));
        assert!(round(&credits, 1, None).await >= 40);
    }
}
