//! Shares the cores that writes use among tenants, and each tenant's among its kinds of record, by the
//! time that they have had.
//!
//! Within a tenant, work that has begun goes before new work. So excess load waits where it has cost
//! nothing yet, and a tenant within its share waits only for the turns that are running.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

const KINDS: usize = 3;
/// A tenant or kind saves up to this much of a share that it does not use, so its bursts go first too.
const BURST: Duration = Duration::from_secs(1);
/// Added to each turn, for the work around it.
const OVERHEAD: Duration = Duration::from_micros(10);
/// Tenants with nothing waiting are forgotten once there are this many.
const MAX_IDLE_TENANTS: usize = 4096;

#[derive(Clone, Copy, Debug)]
pub struct Work {
    pub tenant: u64,
    /// Less than three.
    pub kind: usize,
    /// Other work has gone into it, and is wasted unless this is done.
    pub has_begun: bool,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Turns(Arc<Mutex<State>>);

/// A core, until this is dropped.
pub struct Turn {
    turns: Option<Turns>,
    work: Work,
    began_at: Instant,
}

#[derive(Default)]
struct State {
    cores: usize,
    running: usize,
    /// Of the work that has begun.
    begun_running: usize,
    begun_waiting: usize,
    tenants: BTreeMap<u64, Tenant>,
    /// The tenants that wait, by their `used`.
    order: BTreeSet<(Duration, u64)>,
    /// The most that a tenant had used when it got a turn.
    clock: Duration,
}

#[derive(Default)]
struct Tenant {
    used: Duration,
    begun: VecDeque<Waiter>,
    /// By kind, with the time that each has used.
    new: [(Duration, VecDeque<Waiter>); KINDS],
    /// As in [`State`], for its kinds.
    clock: Duration,
}

type Waiter = (Work, oneshot::Sender<Turn>);

impl Turns {
    pub fn new(cores: usize) -> Self {
        Self(Arc::new(Mutex::new(State { cores, ..State::default() })))
    }

    /// Whether more work would have to wait.
    pub fn are_taken(&self) -> bool {
        let state = self.0.lock();
        state.running >= state.cores
    }

    /// A task that waits for several turns at once may get them all, and can use only one core.
    pub async fn take(&self, work: Work) -> Turn {
        let granted = {
            let mut state = self.0.lock();
            if state.running < state.cores || work.has_begun && state.begun_running == 0 {
                return self.begin(&mut state, work);
            }
            let (sender, granted) = oneshot::channel();
            state.push((work, sender));
            granted
        };
        let mut turn = granted.await.expect("each waiter is sent a turn");
        turn.began_at = Instant::now();
        turn
    }

    fn begin(&self, state: &mut State, work: Work) -> Turn {
        state.running += 1;
        state.begun_running += usize::from(work.has_begun);
        Turn { turns: Some(self.clone()), work, began_at: Instant::now() }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(turns) = self.turns.take() else { return };
        let mut state = turns.0.lock();
        state.end(self.work);
        state.charge(self.work, self.began_at.elapsed() + OVERHEAD);
        while let Some((work, sender)) = state.pop() {
            let turn = turns.begin(&mut state, work);
            drop(state);
            let has_left = sender.send(turn).map_err(|mut unused| unused.turns = None).is_err();
            state = turns.0.lock();
            if has_left {
                state.end(work);
            }
        }
    }
}

impl State {
    fn end(&mut self, work: Work) {
        self.running -= 1;
        self.begun_running -= usize::from(work.has_begun);
    }

    /// Changes a tenant, and keeps its place in the order.
    fn with_tenant<T>(&mut self, id: u64, change: impl FnOnce(&mut Tenant) -> T) -> T {
        let tenant = self.tenants.entry(id).or_default();
        self.order.remove(&(tenant.used, id));
        tenant.used = tenant.used.max(self.clock.saturating_sub(BURST));
        let least = tenant.clock.saturating_sub(BURST);
        tenant.new.iter_mut().for_each(|(used, _)| *used = least.max(*used));
        let result = change(tenant);
        if !tenant.begun.is_empty() || tenant.new.iter().any(|(_, queue)| !queue.is_empty()) {
            self.order.insert((tenant.used, id));
        }
        result
    }

    /// Time that nobody else wanted is free.
    fn charge(&mut self, work: Work, time: Duration) {
        if self.order.is_empty() {
            self.tenants.clear();
            self.clock = Duration::ZERO;
            return;
        }
        if self.tenants.len() > self.order.len() + MAX_IDLE_TENANTS {
            self.tenants.retain(|&id, tenant| self.order.contains(&(tenant.used, id)));
        }
        self.with_tenant(work.tenant, |tenant| {
            tenant.used += time;
            tenant.new[work.kind].0 += time;
        });
    }

    fn push(&mut self, waiter: Waiter) {
        let Work { tenant, kind, has_begun } = waiter.0;
        self.begun_waiting += usize::from(has_begun);
        self.with_tenant(tenant, |queues| match has_begun {
            true => queues.begun.push_back(waiter),
            false => queues.new[kind].1.push_back(waiter),
        });
    }

    /// Work that has begun always has one turn, since a new request may keep its core for long.
    fn pop(&mut self) -> Option<Waiter> {
        let is_full = self.running >= self.cores;
        if is_full && (self.begun_running > 0 || self.begun_waiting == 0) {
            return None;
        }
        let may_start = |(_, id): &&(_, u64)| !is_full || !self.tenants[id].begun.is_empty();
        let &(_, id) = self.order.iter().find(may_start)?;
        self.clock = self.clock.max(self.order.first()?.0);
        let waiter = self.with_tenant(id, |tenant| {
            tenant.begun.pop_front().or_else(|| {
                let waiting = tenant.new.iter_mut().filter(|(_, queue)| !queue.is_empty());
                let (used, queue) = waiting.min_by_key(|(used, _)| *used)?;
                tenant.clock = tenant.clock.max(*used);
                queue.pop_front()
            })
        })?;
        self.begun_waiting -= usize::from(waiter.0.has_begun);
        Some(waiter)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::time::{sleep, timeout};

    use super::*;

    fn new(tenant: u64, kind: usize) -> Work {
        Work { tenant, kind, has_begun: false }
    }

    /// The milliseconds of one core that each gets in 12 s, if it always has turns of this length waiting.
    async fn shares<const N: usize>(flows: [(Work, u64); N]) -> [u64; N] {
        let turns = Turns::new(1);
        let used = Mutex::new([0; N]);
        let keep_working = async |number: usize| {
            let (work, millis) = flows[number % N];
            loop {
                let _turn = turns.take(work).await;
                sleep(Duration::from_millis(millis)).await;
                used.lock()[number % N] += millis;
            }
        };
        let _ = timeout(Duration::from_secs(12), join_all((0..3 * N).map(keep_working))).await;
        used.into_inner().map(|millis| (millis + 250) / 500 * 500)
    }

    #[tokio::test(start_paused = true)]
    async fn tenants_share_by_time_and_so_do_the_kinds_of_each() {
        let flows = [(new(1, 0), 2), (new(2, 0), 50), (new(2, 1), 5)];
        assert_eq!(shares(flows).await, [6000, 3000, 3000]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_backlog_holds_up_its_own_new_work_and_no_others() {
        let begun = Work { has_begun: true, ..new(1, 0) };
        let [_, same_tenant, other] = shares([(begun, 5), (new(1, 0), 5), (new(2, 0), 5)]).await;
        assert!(same_tenant == 0 && other >= 6000, "{same_tenant} and {other} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_has_left_passes_its_turn_on() {
        let turns = Turns::new(1);
        let first = turns.take(new(1, 0)).await;
        assert!(turns.take(new(2, 0)).now_or_never().is_none());
        let mut granted = Box::pin(turns.take(new(3, 0)));
        assert!((&mut granted).now_or_never().is_none());
        drop(first);
        drop(granted);
        assert!(turns.take(new(4, 0)).now_or_never().is_some());
    }
}
