//! The threads that poll every account's tasks, on the cores that higher classes leave.
//!
//! Writes come in bursts, which only the kernel can follow. So polls run on threads of a lower priority.
//! But that would give the cores to any busier program, and does nothing about a cgroup's quota. In those
//! cases the cores that writes need on average are left free: `journal/write-priority.md`.

use std::{
    cell::Cell,
    io,
    sync::{
        Arc, MutexGuard,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

use crate::{
    Account, Budget, Class, Lock, Refusal, WriteThreads,
    jobs::WaitClock,
    queue::Queue,
    room::Room,
    task::{Runnable, TURN},
    worker::{Priority, Starts, Worker},
};

/// The order in which classes get cores.
const ORDER: [Class; 5] =
    [Class::Takeover, Class::Cheap, Class::Flush, Class::Heavy, Class::Compaction];
/// By class: whatever else runs, it may have one thread for one part in this many of the time. While a cheap
/// query waits, [few jobs](crate::jobs) may use the floors of flushes and compactions.
const FLOORS: [u32; 5] = [1, 3, 1, 4, 4];
/// The floors while writes need every core.
const LEAST_FLOORS: [u32; 5] = [1, 1, 4, 8, 8];
/// How much of a floor can be saved up, since floors are looked at only at ticks.
const FLOOR_CREDIT: Duration = Duration::from_millis(20);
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
    pub wait_clock: WaitClock,
    state: Lock<State>,
}

/// No account may be dropped while this is locked.
struct State {
    queue: Queue,
    polls: Vec<Poll>,
    /// What writes leave, in whole cores that change at each tick, and the fraction carried over.
    free_cores: usize,
    carried: f64,
    machine: MachineUse,
    /// Writes need every core.
    are_short: bool,
    /// Since when cheap queries have had a thread without a break.
    cheap_since: Option<Instant>,
    /// By class.
    running: [usize; 5],
    floor_due: [Instant; 5],
    used: [CpuTime; 5],
    /// By priority. The last to stop is the next to start, so that spare threads stay cold.
    idle: [Vec<Arc<Worker>>; 2],
}

/// How the CPUs on which this process may run have lately been used.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineUse {
    /// The cores that this node could have used, and that stood idle. Writes' threads count as needing a core
    /// while they wait for one, which they also do in bursts and wake-ups on a machine that is partly idle.
    /// These cores are taken off that need.
    pub unused_cores: f64,
    /// This process has had more of the allowed CPUs than all others together.
    pub is_main_user: bool,
    /// The allowed CPUs are no more than the node's cores, so there is no quota or `--cores` to keep within.
    pub has_every_cpu: bool,
}

/// A poll that is under way.
struct Poll {
    worker: Arc<Worker>,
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
            machine: MachineUse::default(),
            are_short: false,
            cheap_since: None,
            idle: Default::default(),
        };
        Self {
            count,
            write_threads,
            has_waiting: false.into(),
            wait_clock: WaitClock::default(),
            state: state.into(),
        }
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
}

impl Budget {
    /// The CPU time that each class has used, in the order of [`Class::ALL`].
    pub fn cpu_time(&self) -> [CpuTime; 5] {
        self.0.cores.state.lock().used
    }

    pub fn observe_machine(&self, machine: MachineUse) {
        self.0.cores.state.lock().machine = machine;
    }

    /// As last observed.
    pub fn unused_cores(&self) -> f64 {
        self.0.cores.state.lock().machine.unused_cores
    }

    pub(crate) fn with_room<T>(&self, action: impl FnOnce(&mut Room, Instant) -> T) -> T {
        let now = Instant::now();
        let mut state = self.0.cores.state.lock();
        let outcome = action(&mut state.queue.room, now);
        unlock(state);
        outcome
    }

    /// Has the threads that are idle now do a chore of their own, such as freeing their pages.
    pub fn on_each_idle_thread(&self, chore: fn()) {
        for worker in self.0.cores.state.lock().idle.iter().flatten() {
            worker.give_chore(chore);
        }
    }

    pub(crate) fn with_queue<T>(&self, action: impl FnOnce(&mut Queue) -> T) -> T {
        action(&mut self.0.cores.state.lock().queue)
    }

    pub(crate) fn schedule(&self, runnable: Runnable, can_wait: bool) {
        let mut state = self.0.cores.state.lock();
        state.queue.push(runnable);
        if !can_wait {
            let starts = self.dispatch(&mut state, Instant::now());
            drop(state);
            starts.wake();
        }
    }

    /// There are more threads than cores, so that a class need not wait for a lower one's poll.
    pub(crate) fn start_threads(&self, lower_priority: fn()) -> io::Result<()> {
        for priority in [Priority::Usual, Priority::Lowered] {
            for _ in 0..2 * self.0.cores.count + FLOORS.len() {
                let budget = self.clone();
                thread::Builder::new().name("budget".into()).spawn(move || {
                    if priority == Priority::Lowered {
                        lower_priority();
                    }
                    budget.work(priority)
                })?;
            }
        }
        let budget = self.clone();
        thread::Builder::new().name("budget-clock".into()).spawn(move || budget.tick()).map(drop)
    }

    /// A class may start a poll if its floor is due, or if it and those above it leave a core free.
    fn next(
        &self,
        state: &mut State,
        worker: &Arc<Worker>,
        is_awake: bool,
        now: Instant,
    ) -> Option<Runnable> {
        // Floors go first, the most overdue of them, since writes may leave room for only one poll.
        let mut classes = ORDER;
        classes.sort_by_key(|&class| match state.running[class as usize] {
            0 => state.floor_due[class as usize].min(now),
            _ => now,
        });
        classes.into_iter().find_map(|class| {
            if state.priority_of(class) != worker.priority {
                return None;
            }
            let index = class as usize;
            let is_due = state.running[index] == 0 && state.floor_due[index] <= now;
            let is_brief = class == Class::Cheap
                && state.cheap_since.is_some_and(|since| now - since < WIDEN_AFTER);
            let is_kept = state.running[index] < self.0.cores.kept_for(class);
            let has_core = is_kept || state.ahead_of(class) < state.free_cores;
            let is_held_back = matches!(class, Class::Flush | Class::Compaction)
                && state.queue.does_cheap_query_wait();
            let runnable = if is_held_back {
                is_due.then(|| state.pop_passing(class, &self.0.cores.wait_clock, now))??
            } else {
                let may_start = is_due || has_core && (is_awake || !is_brief);
                may_start.then(|| state.queue.pop(class, &self.0.memory))??
            };
            state.running[index] += 1;
            if class == Class::Cheap {
                state.cheap_since.get_or_insert(now);
            }
            let is_of_oldest = state.queue.is_turn_of_oldest(class);
            state.polls.push(Poll {
                worker: worker.clone(),
                class,
                query: runnable.metadata().usage().map(|usage| usage.id),
                started: now,
                is_of_oldest,
            });
            Some(runnable)
        })
    }

    /// Gives idle threads the tasks that may start.
    fn dispatch(&self, state: &mut State, now: Instant) -> Starts {
        let mut starts = Starts::default();
        for priority in [Priority::Usual, Priority::Lowered] {
            while !state.queue.is_empty()
                && let Some(at) = state.next_to_wake(priority)
                && let worker = state.idle[priority as usize][at].clone()
                && let Some(next) = self.next(state, &worker, false, now)
            {
                state.idle[priority as usize].remove(at);
                starts.add(worker, next);
            }
        }
        let has_waiting = !state.queue.is_empty() || !state.queue.room.is_at_rest();
        self.0.cores.has_waiting.store(has_waiting, SeqCst);
        starts
    }

    fn work(&self, priority: Priority) {
        let _timers = self.0.transfers.enter();
        let worker = Arc::new(Worker::of_this_thread(priority));
        let mut woke_at = Instant::now();
        let mut used = Duration::ZERO;
        let mut cpu_time = thread_time();
        loop {
            worker.note_cpu();
            let mut state = self.0.cores.state.lock();
            let now = Instant::now();
            state.end_poll(&worker, used, now);
            // Not after every poll, of which many take less than a wake-up.
            let makes_way = now - woke_at >= TURN
                && state.polls.len() < self.0.cores.count
                && state.is_cpu_taken(&worker);
            let next = if makes_way { None } else { self.next(&mut state, &worker, true, now) };
            if state.running[Class::Cheap as usize] == 0 {
                state.cheap_since = None;
            }
            if next.is_none() {
                let idle = &mut state.idle[priority as usize];
                idle.insert(idle.len().saturating_sub(usize::from(makes_way)), worker.clone());
            }
            let starts = self.dispatch(&mut state, now);
            unlock(state);
            starts.wake();
            let runnable = next.unwrap_or_else(|| {
                let task = worker.wait_for_task(|| cpu_time = thread_time());
                woke_at = Instant::now();
                task
            });
            let account = runnable.metadata().clone();
            crate::task::POLLED_AT.set(Some(Instant::now()));
            CHARGED_UNTIL.set(cpu_time);
            account.enter(|| _ = runnable.run());
            // Not the time that passed, or a busy machine would make every query heavy.
            used = thread_time() - cpu_time;
            cpu_time += used;
            account.usage().inspect(|usage| usage.spend(cpu_time - CHARGED_UNTIL.get()));
            account.job().inspect(|job| job.rest_after(used));
        }
    }

    fn tick(&self) {
        let mut reviewed = Instant::now();
        loop {
            let is_busy = self.0.cores.has_waiting.load(SeqCst);
            let tick = if is_busy { BUSY_TICK } else { REVIEW_EVERY };
            thread::sleep(tick);
            let is_due = reviewed.elapsed() >= REVIEW_EVERY;
            let for_link = is_due.then(|| self.0.downloads.waiting_queries());
            let mut state = self.0.cores.state.lock();
            let Cores { count, write_threads, .. } = &self.0.cores;
            let needed = write_threads.cores_needed() - state.machine.unused_cores;
            let left = *count as f64 - needed.max(0.0);
            // Where the kernel gives writes all that they need, nothing has to be kept free for them.
            let is_kernels_job = state.machine.is_main_user && state.machine.has_every_cpu;
            let free = if is_kernels_job { *count as f64 } else { left.max(0.0) + state.carried };
            state.are_short = left <= 0.0;
            if state.queue.does_cheap_query_wait() {
                self.0.cores.wait_clock.advance(tick);
            }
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
            let starts = self.dispatch(&mut state, Instant::now());
            unlock(state);
            starts.wake();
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
    /// For the next poll of a class. Writes wait for takeovers, and under overload for flushes too, so
    /// one thread of each stays level with them.
    fn priority_of(&self, class: Class) -> Priority {
        let are_flushes_awaited = self.are_short && !self.queue.does_cheap_query_wait();
        let is_awaited = class == Class::Takeover || class == Class::Flush && are_flushes_awaited;
        let is_first = self.running[class as usize] == 0;
        match self.machine.is_main_user && !(is_awaited && is_first) {
            true => Priority::Lowered,
            false => Priority::Usual,
        }
    }

    /// Whether a poll is under way on the CPU where this thread last ran.
    fn is_cpu_taken(&self, worker: &Worker) -> bool {
        self.polls.iter().any(|poll| poll.worker.shares_cpu_with(worker))
    }

    /// A place in `idle`. If no CPU is idle, the kernel wakes a thread where it last ran.
    fn next_to_wake(&self, priority: Priority) -> Option<usize> {
        let idle = &self.idle[priority as usize];
        let last = idle.len().checked_sub(1)?;
        Some(idle.iter().rposition(|worker| !self.is_cpu_taken(worker)).unwrap_or(last))
    }

    /// The polls that go before one more of this class.
    fn ahead_of(&self, class: Class) -> usize {
        let above = ORDER.into_iter().take_while(|&other| other != class);
        above.chain([class]).map(|class| self.running[class as usize]).sum()
    }

    /// A search that finds nothing is not repeated at every poll's end.
    fn pop_passing(&mut self, class: Class, clock: &WaitClock, now: Instant) -> Option<Runnable> {
        let task = self.queue.jobs.pop_passing(class, clock, now);
        if task.is_none() {
            self.floor_due[class as usize] = now + TURN;
        }
        task
    }

    fn end_poll(&mut self, worker: &Arc<Worker>, used: Duration, now: Instant) {
        let Some(at) = self.polls.iter().position(|poll| Arc::ptr_eq(&poll.worker, worker)) else {
            return;
        };
        let Poll { class, query, started, is_of_oldest, .. } = self.polls.swap_remove(at);
        let index = class as usize;
        self.running[index] -= 1;
        let earliest = started.checked_sub(FLOOR_CREDIT).unwrap_or(started);
        let due = self.floor_due[index].clamp(earliest, started);
        let floors = if self.are_short { LEAST_FLOORS } else { FLOORS };
        self.floor_due[index] = due + (now - started) * floors[index];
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

pub(crate) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
