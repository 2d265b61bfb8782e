//! The threads that poll every account's tasks, on the cores that higher classes leave.
//!
//! The kernel cannot keep this order. A priority that is low enough to protect writes also gives
//! the cores to every other program on the machine, and does nothing about a cgroup's quota.

use std::{
    cell::Cell,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::{self, Thread, ThreadId},
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};

use crate::{
    Account, Budget, Class, Credit, Rank, Refusal, WriteThreads,
    queue::Queue,
    room::{Kind, Order, Room},
    task::Runnable,
};

/// By class: whatever else runs, it may have one thread for one part in this many of the time.
const FLOORS: [u32; 5] = [1, 3, 1, 4, 4];
/// The floors once writes have used up their share of stops.
const LEAST_FLOORS: [u32; 5] = [1, 1, 4, 8, 8];
/// How much of a floor can be saved up, since floors are looked at only at ticks.
const FLOOR_CREDIT: Duration = Duration::from_millis(20);
/// A burst of writes that needs every core stops all other work, floors too, for this long at most.
const LONGEST_STOP: Duration = Duration::from_millis(200);
/// Writes earn that back so many times over while they leave a core free. So an overload stops no flush.
const STOP_PER_LULL: f64 = 3.0;
/// How often floors are looked at while tasks wait.
const BUSY_TICK: Duration = Duration::from_millis(10);
/// Cheap queries get a second thread once they have been busy this long. Most end sooner, and waking
/// threads for their tasks would cost more than the tasks.
const WIDEN_AFTER: Duration = Duration::from_millis(2);
/// A cheap query's poll that takes longer has failed to yield, and counts as a heavy one's.
const LONG_POLL: Duration = Duration::from_millis(20);
/// How often queues and memory are looked at for queries to refuse.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

thread_local! {
    /// This thread's CPU time, up to which the poll under way has been charged to its account.
    static CHARGED_UNTIL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub(crate) struct Cores {
    count: usize,
    write_threads: WriteThreads,
    has_waiting: AtomicBool,
    state: Mutex<State>,
}

/// No account may be dropped while this is locked.
struct State {
    queue: Queue,
    polls: Vec<Poll>,
    /// What writes leave, in whole cores that change at each tick, and the fraction carried over.
    free_cores: usize,
    carried: f64,
    /// See [`Budget::observe_unused_cores`].
    unused_cores: f64,
    floors: [u32; 5],
    /// Since when cheap queries have had a thread without a break.
    cheap_since: Option<Instant>,
    /// For how many more seconds writes may stop all other work, as of `stop_checked_at`.
    stop_credit: f64,
    stop_checked_at: Instant,
    /// What each second since then adds to it.
    stop_gain: f64,
    /// By class.
    running: [usize; 5],
    floor_due: [Instant; 5],
    used: [CpuTime; 5],
    /// The last to stop is the next to start, so that spare threads stay cold.
    idle: Vec<Arc<Worker>>,
}

/// A poll that is under way.
struct Poll {
    worker: ThreadId,
    class: Class,
    query: Option<u64>,
    started: Instant,
    is_of_oldest: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTime {
    pub total: Duration,
    /// The part in polls that held their thread too long for the order to be kept.
    pub unyielding: Duration,
}

struct Worker {
    thread: Thread,
    next: Mutex<Option<Runnable>>,
    chore: Mutex<Option<fn()>>,
}

impl Cores {
    pub fn new(count: usize, write_threads: WriteThreads) -> Self {
        let state = State {
            queue: Queue::new(count),
            running: [0; 5],
            floor_due: [Instant::now(); 5],
            used: Default::default(),
            polls: Vec::new(),
            free_cores: count,
            carried: 0.0,
            unused_cores: 0.0,
            floors: FLOORS,
            cheap_since: None,
            stop_credit: LONGEST_STOP.as_secs_f64(),
            stop_checked_at: Instant::now(),
            stop_gain: 0.0,
            idle: Vec::new(),
        };
        Self { count, write_threads, has_waiting: false.into(), state: state.into() }
    }

    /// The threads that cheap queries have whatever writes need. Nearly every query waits for every owner,
    /// so one that left them nothing would fail them all.
    fn kept_for_queries(&self) -> usize {
        self.count / 4
    }

    /// Takeovers have as many, since writes wait for them.
    fn kept_for(&self, class: Class) -> usize {
        if matches!(class, Class::Takeover | Class::Cheap) { self.kept_for_queries() } else { 0 }
    }

    /// Whether a burst of writes needs all the cores that have no poll. Sharing those with it would
    /// stretch each step of an acknowledgment several times, and finish nothing sooner.
    fn makes_way(&self, state: &mut State, now: Instant) -> bool {
        let passed = now - std::mem::replace(&mut state.stop_checked_at, now);
        let gained = state.stop_gain * passed.as_secs_f64();
        let most = LONGEST_STOP.as_secs_f64();
        state.stop_credit = (state.stop_credit + gained).clamp(-most, most);
        let free = self.count.saturating_sub(state.polls.len());
        let burst = self.write_threads.burst_on(free, now);
        let makes_way = burst.is_some() && !state.queue.is_empty() && state.stop_credit > 0.0;
        let kept = Class::ALL
            .map(|other_class| state.running[other_class as usize].min(self.kept_for(other_class)));
        let kept: usize = kept.iter().sum();
        state.stop_gain = match burst {
            _ if makes_way && state.polls.len() == kept => -1.0,
            Some(threads) if threads + kept >= self.count => 0.0,
            _ => STOP_PER_LULL,
        };
        makes_way
    }
}

impl Budget {
    /// The CPU time that each class has used, in the order of [`Class::ALL`].
    pub fn cpu_time(&self) -> [CpuTime; 5] {
        self.0.cores.state.lock().used
    }

    /// Takes a measurement of the cores that have lately gone unused. Writes' threads count as needing a core
    /// while they wait for one, which they also do in bursts and wake-ups on a machine that is partly idle.
    /// These cores are taken off that need.
    pub fn observe_unused_cores(&self, cores: f64) {
        self.0.cores.state.lock().unused_cores = cores;
    }

    /// What queriers may send here without asking.
    pub fn credit(&self) -> Credit {
        self.0.cores.state.lock().queue.room.credit()
    }

    /// Waits until this node has room for a query.
    pub async fn room(&self, rank: Rank, order: Order) {
        if let Some(grant) = self.with_room(|room, now| room.ask(&rank, order, now)) {
            _ = grant.await;
        }
    }

    /// Says that a query no longer needs room to be kept for it.
    pub fn redeem_room(&self, rank: Rank) {
        self.with_room(|room, _| room.redeem(Kind::of(&rank)));
    }

    /// Whether this node has room now for a task that is usually another's.
    pub fn spare_room(&self, rank: Rank) -> bool {
        self.with_room(|room, now| room.spare(&rank, now))
    }

    fn with_room<T>(&self, action: impl FnOnce(&mut Room, Instant) -> T) -> T {
        let now = Instant::now();
        let mut state = self.0.cores.state.lock();
        let outcome = action(&mut state.queue.room, now);
        unlock(state);
        outcome
    }

    /// Has the threads that are idle now do a chore of their own, such as freeing their pages.
    pub fn on_each_idle_thread(&self, chore: fn()) {
        for worker in &self.0.cores.state.lock().idle {
            *worker.chore.lock() = Some(chore);
            worker.thread.unpark();
        }
    }

    pub(crate) fn with_queue<T>(&self, action: impl FnOnce(&mut Queue) -> T) -> T {
        action(&mut self.0.cores.state.lock().queue)
    }

    pub(crate) fn schedule(&self, runnable: Runnable, can_wait: bool) {
        let state = &mut *self.0.cores.state.lock();
        state.queue.push(runnable);
        if !can_wait {
            self.dispatch(state);
        }
    }

    pub(crate) fn resume(&self) {
        self.dispatch(&mut self.0.cores.state.lock());
    }

    /// There are more threads than cores, so that a class need not wait for a lower one's poll.
    pub(crate) fn start_threads(&self) -> io::Result<()> {
        for _ in 0..2 * self.0.cores.count + FLOORS.len() {
            let budget = self.clone();
            thread::Builder::new().name("budget".into()).spawn(move || budget.work())?;
        }
        let budget = self.clone();
        thread::Builder::new().name("budget-clock".into()).spawn(move || budget.tick()).map(drop)
    }

    /// A class may start a poll if its floor is due, or if it and those above it leave a core free.
    fn next(&self, state: &mut State, worker: ThreadId, is_awake: bool) -> Option<Runnable> {
        let now = Instant::now();
        let makes_way = self.0.cores.makes_way(state, now);
        // Floors go first, the most overdue of them, since writes may leave room for only one poll.
        let mut classes = Class::ALL;
        classes.sort_by_key(|&class| match state.running[class as usize] {
            0 => state.floor_due[class as usize].min(now),
            _ => now,
        });
        classes.into_iter().find_map(|class| {
            let index = class as usize;
            let ahead = state.ahead_of(class, self.0.cores.count);
            let is_due = state.running[index] == 0 && state.floor_due[index] <= now;
            let is_brief = class == Class::Cheap
                && state.cheap_since.is_some_and(|since| now - since < WIDEN_AFTER);
            let is_kept = state.running[index] < self.0.cores.kept_for(class);
            let has_core = is_kept || !makes_way && ahead < state.free_cores;
            let may_start = is_due && !makes_way || has_core && (is_awake || !is_brief);
            let runnable = may_start.then(|| state.queue.pop(class, &self.0.memory))??;
            state.running[index] += 1;
            if class == Class::Cheap {
                state.cheap_since.get_or_insert(now);
            }
            let is_of_oldest = state.queue.is_turn_of_oldest(class);
            state.polls.push(Poll {
                worker,
                class,
                query: runnable.metadata().usage().map(|usage| usage.id),
                started: now,
                is_of_oldest,
            });
            Some(runnable)
        })
    }

    fn dispatch(&self, state: &mut State) {
        while !state.queue.is_empty()
            && let Some(id) = state.idle.last().map(|worker| worker.thread.id())
            && let Some(next) = self.next(state, id, false)
            && let Some(worker) = state.idle.pop()
        {
            *worker.next.lock() = Some(next);
            worker.thread.unpark();
        }
        let has_waiting = !state.queue.is_empty() || !state.queue.room.is_at_rest();
        self.0.cores.has_waiting.store(has_waiting, SeqCst);
    }

    fn work(&self) {
        let _timers = self.0.transfers.enter();
        let (next, chore) = Default::default();
        let worker = Arc::new(Worker { thread: thread::current(), next, chore });
        let id = worker.thread.id();
        let mut used = Duration::ZERO;
        let mut cpu_time = thread_time();
        loop {
            let mut state = self.0.cores.state.lock();
            state.end_poll(id, used);
            let mut next = self.next(&mut state, id, true);
            if state.running[Class::Cheap as usize] == 0 {
                state.cheap_since = None;
            }
            if next.is_none() {
                state.idle.push(worker.clone());
            }
            self.dispatch(&mut state);
            unlock(state);
            let runnable = loop {
                match next.take().or_else(|| worker.next.lock().take()) {
                    Some(next) => break next,
                    None => thread::park(),
                }
                let chore = worker.chore.lock().take();
                if let Some(chore) = chore {
                    chore();
                    cpu_time = thread_time();
                }
            };
            let account = runnable.metadata().clone();
            crate::task::POLLED_AT.set(Some(Instant::now()));
            CHARGED_UNTIL.set(cpu_time);
            account.enter(|| _ = runnable.run());
            // Not the time that passed, or a busy machine would make every query heavy.
            used = thread_time() - cpu_time;
            cpu_time += used;
            account.usage().inspect(|usage| usage.spend(cpu_time - CHARGED_UNTIL.get()));
        }
    }

    fn tick(&self) {
        let mut reviewed = Instant::now();
        loop {
            let is_busy = self.0.cores.has_waiting.load(SeqCst);
            thread::sleep(if is_busy { BUSY_TICK } else { REVIEW_EVERY });
            let is_due = reviewed.elapsed() >= REVIEW_EVERY;
            let for_link = is_due.then(|| self.0.downloads.waiting_queries());
            let mut state = self.0.cores.state.lock();
            let Cores { count, write_threads, .. } = &self.0.cores;
            let left = *count as f64 - (write_threads.cores_needed() - state.unused_cores).max(0.0);
            let free = left.max(0.0) + state.carried;
            // The average alone counts their waits too, and so is high whenever the cores are full.
            let are_short = left <= 0.0 && state.stop_credit < LONGEST_STOP.as_secs_f64() / 4.0;
            state.floors = if are_short { LEAST_FLOORS } else { FLOORS };
            state.free_cores = free as usize;
            state.carried = free.fract();
            state.demote_long_polls(*count);
            if let Some(for_link) = for_link {
                state.queue.note_link(for_link);
                state.queue.limit_heavy();
                state.queue.limit_pauses(&self.0.memory, REVIEW_EVERY);
                if self.0.memory.is_exhausted() {
                    state.queue.refuse_heavy(Refusal::Headroom);
                }
                reviewed = Instant::now();
            }
            state.queue.room.review(Instant::now());
            self.dispatch(&mut state);
            unlock(state);
        }
    }
}

/// Tells those that have got room.
fn unlock(mut state: MutexGuard<'_, State>) {
    let grants = state.queue.room.grants(Instant::now());
    drop(state);
    grants.send();
}

impl State {
    /// The polls that go before one more of this class. Nobody waits for a flush, so only a quarter of
    /// the cores are flushes' before they are cheap queries'.
    fn ahead_of(&self, class: Class, cores: usize) -> usize {
        let [takeovers, flushes, cheap, ..] = self.running;
        match class {
            Class::Flush if flushes >= cores / 4 => takeovers + flushes + cheap,
            Class::Cheap => takeovers + flushes.min(cores / 4) + cheap,
            _ => self.running[..=class as usize].iter().sum(),
        }
    }

    fn end_poll(&mut self, worker: ThreadId, used: Duration) {
        let Some(at) = self.polls.iter().position(|poll| poll.worker == worker) else { return };
        let Poll { class, query, started, is_of_oldest, .. } = self.polls.swap_remove(at);
        let index = class as usize;
        self.running[index] -= 1;
        let earliest = started.checked_sub(FLOOR_CREDIT).unwrap_or(started);
        let due = self.floor_due[index].clamp(earliest, started);
        self.floor_due[index] = due + started.elapsed() * self.floors[index];
        self.used[index].total += used;
        if used > LONG_POLL {
            self.used[index].unyielding += used;
        }
        self.queue.end_turn(class, is_of_oldest, used);
        query.inspect(|&id| self.queue.end_poll(id, used));
    }

    /// Lets other cheap queries start beside them, until that would take too many threads.
    fn demote_long_polls(&mut self, cores: usize) {
        for poll in self.polls.iter_mut().filter(|poll| poll.class == Class::Cheap) {
            if poll.started.elapsed() > LONG_POLL && self.running[Class::Heavy as usize] < cores {
                self.running[Class::Cheap as usize] -= 1;
                self.running[Class::Heavy as usize] += 1;
                poll.class = Class::Heavy;
            }
        }
    }
}

impl Account {
    /// Charges a query for the poll under way, which is else charged only at its end. A task that
    /// reports its cost in its last poll would leave that poll out, and a short task has no other.
    pub fn charge_poll(&self) {
        if let Some(usage) = self.usage().filter(|_| self.is_current()) {
            let now = thread_time();
            usage.spend(now - CHARGED_UNTIL.replace(now));
        }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
