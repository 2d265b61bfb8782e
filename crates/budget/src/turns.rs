//! Shares the cores that writes use among tenants, and each tenant's among its kinds of record, by the
//! time that they have had.
//!
//! Work that has begun goes before new work, so excess load waits where it has cost nothing yet. But new
//! work keeps a quarter of the turns. Otherwise an owner that is behind would refuse its gateway's
//! requests, though credit holds back every gateway alike.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tokio::{sync::oneshot, time::Instant};

use crate::Lock;

/// By kind, how many times its time counts among its tenant's new work.
const KIND_WEIGHTS: [u32; KINDS] = [1, 1, 1, 4];
const KINDS: usize = 4;
/// New work keeps one turn for so many cores.
const CORES_PER_NEW_TURN: usize = 4;
/// A tenant or kind saves up to this much of a share that it does not use, so its bursts go first too.
const BURST: Duration = Duration::from_secs(1);
/// Added to each turn, for the work around it.
const OVERHEAD: Duration = Duration::from_micros(10);
/// Tenants with nothing waiting are forgotten once there are this many.
const MAX_IDLE_TENANTS: usize = 4096;

#[derive(Clone, Copy, Debug)]
pub struct Work {
    pub tenant: u64,
    /// A signal's number, or [`Self::NEW_SERIES`].
    pub kind: usize,
    /// Other work has gone into it, and is wasted unless this is done.
    pub has_begun: bool,
}

impl Work {
    /// A kind that few requests need much of. It gives way to the others, but keeps a share.
    pub const NEW_SERIES: usize = 3;
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Turns(Arc<Lock<State>>);

/// A core, until this is dropped.
pub struct Turn {
    turns: Option<Turns>,
    work: Work,
    began_at: Instant,
    tenants: u32,
}

#[derive(Default)]
struct State {
    cores: usize,
    running: usize,
    /// Of the work that has begun.
    begun_running: usize,
    tenants: BTreeMap<u64, Tenant>,
    /// The tenants that have such work waiting, by their `used`.
    new_order: BTreeSet<(Duration, u64)>,
    begun_order: BTreeSet<(Duration, u64)>,
    /// The most that the tenant which had used least had used, when any got a turn.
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
        Self(Arc::new(Lock::new(State { cores, ..State::default() })))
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
            if state.running < state.cores || state.is_owed(work.has_begun) {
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
        Turn { turns: Some(self.clone()), work, began_at: Instant::now(), tenants: 1 }
    }
}

impl Turn {
    /// Says that the work is of so many tenants, so that it counts as much as one of them would.
    pub fn divide_among(&mut self, tenants: usize) {
        self.tenants = tenants.max(1) as u32;
    }
}

impl Tenant {
    fn has_new(&self) -> bool {
        self.new.iter().any(|(_, queue)| !queue.is_empty())
    }

    fn pop_new(&mut self) -> Option<Waiter> {
        let waiting = self.new.iter_mut().filter(|(_, queue)| !queue.is_empty());
        let (used, queue) = waiting.min_by_key(|(used, _)| *used)?;
        self.clock = self.clock.max(*used);
        queue.pop_front()
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(turns) = self.turns.take() else { return };
        let mut state = turns.0.lock();
        state.end(self.work);
        state.charge(self.work, (self.began_at.elapsed() + OVERHEAD) / self.tenants);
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

    /// Whether such work may start though every core is taken. Work that has begun always has one turn,
    /// since a new request may keep its core for long. New work likewise has its share. At most one turn
    /// more than the cores runs, so that a thread is left for the sockets.
    fn is_owed(&self, has_begun: bool) -> bool {
        let new_running = self.running - self.begun_running;
        match has_begun {
            true => self.begun_running == 0,
            false => {
                self.running <= self.cores && new_running < self.cores.div_ceil(CORES_PER_NEW_TURN)
            }
        }
    }

    /// Changes a tenant, and keeps its places in the orders.
    fn with_tenant<T>(&mut self, id: u64, change: impl FnOnce(&mut Tenant) -> T) -> T {
        let tenant = self.tenants.entry(id).or_default();
        self.new_order.remove(&(tenant.used, id));
        self.begun_order.remove(&(tenant.used, id));
        tenant.used = tenant.used.max(self.clock.saturating_sub(BURST));
        let least = tenant.clock.saturating_sub(BURST);
        tenant.new.iter_mut().for_each(|(used, _)| *used = least.max(*used));
        let result = change(tenant);
        self.new_order.extend(tenant.has_new().then_some((tenant.used, id)));
        self.begun_order.extend((!tenant.begun.is_empty()).then_some((tenant.used, id)));
        result
    }

    /// Time that nobody else wanted is free.
    fn charge(&mut self, work: Work, time: Duration) {
        let waiting = self.new_order.len() + self.begun_order.len();
        if waiting == 0 {
            self.tenants.clear();
            self.clock = Duration::ZERO;
            return;
        }
        if self.tenants.len() > waiting + MAX_IDLE_TENANTS {
            self.tenants.retain(|_, tenant| tenant.has_new() || !tenant.begun.is_empty());
        }
        self.with_tenant(work.tenant, |tenant| {
            tenant.used += time;
            tenant.new[work.kind].0 += time * KIND_WEIGHTS[work.kind];
        });
    }

    fn push(&mut self, waiter: Waiter) {
        let Work { tenant, kind, has_begun } = waiter.0;
        self.with_tenant(tenant, |tenant| match has_begun {
            true => tenant.begun.push_back(waiter),
            false => tenant.new[kind].1.push_back(waiter),
        });
    }

    fn pop(&mut self) -> Option<Waiter> {
        let is_free = self.running < self.cores;
        let first_new = self.new_order.first().copied();
        let first_begun = self.begun_order.first().copied();
        let (id, has_begun) = match (first_new, first_begun) {
            (Some((_, id)), _) if self.is_owed(false) => (id, false),
            (_, Some((_, id))) if is_free || self.is_owed(true) => (id, true),
            (Some((_, id)), _) if is_free => (id, false),
            _ => return None,
        };
        let (least_used, _) = first_new.into_iter().chain(first_begun).min()?;
        self.clock = self.clock.max(least_used);
        self.with_tenant(id, |tenant| match has_begun {
            true => tenant.begun.pop_front(),
            false => tenant.pop_new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Stands for three tenants.
    const SEVERAL: u64 = 9;

    fn new(tenant: u64, kind: usize) -> Work {
        Work { tenant, kind, has_begun: false }
    }

    fn begun(tenant: u64) -> Work {
        Work { has_begun: true, ..new(tenant, 0) }
    }

    /// The milliseconds of the cores that each gets in 12 s, if it always has turns of this length waiting.
    async fn shares<const N: usize>(cores: usize, flows: [(Work, u64); N]) -> [u64; N] {
        let turns = Turns::new(cores);
        let used = Lock::new([0; N]);
        let keep_working = async |number: usize| {
            let (work, millis) = flows[number % N];
            loop {
                let mut turn = turns.take(work).await;
                turn.divide_among(if work.tenant == SEVERAL { 3 } else { 1 });
                sleep(Duration::from_millis(millis)).await;
                used.lock()[number % N] += millis;
            }
        };
        let workers = join_all((0..3 * N * cores).map(keep_working));
        let _ = timeout(Duration::from_secs(12), workers).await;
        used.lock().map(|millis| (millis + 250) / 500 * 500)
    }

    #[tokio::test(start_paused = true)]
    async fn tenants_share_by_time_and_so_do_the_kinds_of_each() {
        let flows = [(new(1, 0), 2), (new(2, 0), 50), (new(2, 1), 5)];
        assert_eq!(shares(1, flows).await, [6000, 3000, 3000]);
    }

    #[tokio::test(start_paused = true)]
    async fn new_series_give_way_to_their_tenants_requests_and_to_no_other_tenant() {
        let flows = [(new(1, Work::NEW_SERIES), 5), (new(1, 0), 5), (new(2, 0), 5)];
        assert_eq!(shares(5, flows).await, [6000, 24_000, 30_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_parts_leaves_new_work_a_quarter_of_the_cores() {
        assert_eq!(shares(4, [(begun(1), 5), (new(1, 0), 5)]).await, [36_000, 12_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_backlog_holds_up_its_own_new_work_before_any_others() {
        let flows = [(begun(1), 5), (new(1, 0), 5), (new(2, 0), 5)];
        assert_eq!(shares(1, flows).await, [12_000, 0, 12_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_work_of_several_tenants_has_the_share_of_each() {
        assert_eq!(shares(1, [(begun(1), 5), (begun(SEVERAL), 5)]).await, [3000, 9000]);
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
