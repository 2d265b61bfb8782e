//! Heartbeats: everything that a member tells the coordinator, and what it hears back.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};
use treering_context::{Context, Lane};
use treering_coordinator::Candidate;
use treering_core::{DatabaseId, Error, Timestamp};
use treering_map::{
    Lease, Member,
    health::Delays,
    heartbeat::{Heartbeat, HeartbeatReply, Lapses},
    message::{Departure, Needs, Request},
    timers::{CALL_TIMEOUT, HEARTBEAT_EVERY, LEASE, SUSPECT_AFTER},
};

use crate::{capacity::Capacity, clock_vote::correction_nanos, pings::Pings, writer::Writer};

/// The least time between heartbeats, however much news there is.
const HEARTBEAT_GAP: Duration = Duration::from_millis(20);
/// A writer should usually use this share of its cores, so that it rides a tripled load until new
/// ones have joined.
const USUAL_CPU_SHARE: f64 = 1.0 / 3.0;
/// A writer should usually use this share of the memory that its tables may have.
const USUAL_MEMORY_SHARE: f64 = 0.7;
/// Of the moving averages of busy cores: for placement, and for the wanted number of writers.
const CPU_MEMORIES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// The cores that it has to spare are those of so many seconds, which is more than a flush takes.
const SPARE_SECONDS: usize = 5;

#[derive(Default)]
struct State {
    departure: Departure,
    is_flushing: bool,
    is_gone: bool,
    has_seen_open_epoch: bool,
    wake: BTreeSet<DatabaseId>,
    waiting_record: Option<Timestamp>,
    /// The last coordinator that has answered.
    answered_by: Option<Lease>,
    /// The coordinator that the next two are about.
    coordinator: Option<Lease>,
    /// When the first heartbeat was sent that has had no reply.
    unanswered_since: Option<Duration>,
    lapses: Lapses,
    clock_correction_nanos: Option<i64>,
    /// When the process's CPU time was last read, and what it was.
    cpu_read_at: Duration,
    cpu_time: Duration,
    /// The share of its cores that it has used, over each of [`CPU_MEMORIES`].
    busy: [f64; 2],
}

pub(crate) struct Membership {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    state: Mutex<State>,
    pub pings: Arc<Mutex<Pings>>,
    pub capacity: Arc<Capacity>,
    pub locality: crate::locality::Locality,
}

impl Membership {
    pub fn new(cx: Arc<Context>, writer: Arc<Writer>) -> Self {
        let state =
            State { cpu_read_at: cx.now(), cpu_time: cx.env.clock.cpu_time(), ..State::default() };
        Self {
            locality: crate::locality::Locality::new(cx.config.zone.as_deref()),
            cx,
            writer,
            state: Mutex::new(state),
            pings: Arc::default(),
            capacity: Arc::default(),
        }
    }

    pub fn ask_to_wake(&self, database: DatabaseId) {
        self.ask_for(Needs::Owner(database));
    }

    /// Has the horizon moved past a record that lies within max-future.
    pub fn ask_for_horizon(&self, time: Timestamp) {
        self.ask_for(Needs::Horizon(time));
    }

    fn ask_for(&self, needs: Needs) {
        let cx = &self.cx;
        let map = self.cx.view.map();
        if self.add_to_next_heartbeat(needs)
            && self.silence().0 >= SUSPECT_AFTER
            && let Some(coordinator) = map.coordinator.and_then(|lease| map.address(lease.member))
        {
            // This node's own heartbeats are not getting through.
            for other in cx.go_betweens(&map, coordinator) {
                let caller = cx.clone();
                let other = other.clone();
                cx.spawn(Lane::Control, async move {
                    let _ = caller.call::<()>(&other, &Request::PassOn(needs), CALL_TIMEOUT).await;
                });
            }
        }
    }

    /// Returns whether that was not there already.
    pub fn add_to_next_heartbeat(&self, needs: Needs) -> bool {
        let mut state = self.state.lock();
        let is_new = match needs {
            Needs::Owner(database) => state.wake.insert(database),
            Needs::Horizon(time) => {
                let newest = state.waiting_record.max(Some(time));
                std::mem::replace(&mut state.waiting_record, newest).is_none()
            }
        };
        if is_new {
            self.writer.news.notify_one();
        }
        is_new
    }

    /// The node's databases are handed over once it no longer `is_flushing`.
    pub fn set_leaving(&self, is_flushing: bool) {
        let mut state = self.state.lock();
        state.departure = Departure::Begun;
        state.is_flushing = is_flushing;
        self.writer.news.notify_one();
    }

    /// Whether the coordinator has once said that all current databases are loaded.
    pub fn has_seen_open_epoch(&self) -> bool {
        self.state.lock().has_seen_open_epoch
    }

    pub fn departure(&self) -> Departure {
        self.state.lock().departure
    }

    pub fn note_closed(&self) {
        self.state.lock().departure = Departure::Closed;
    }

    pub fn finish_leaving(&self) {
        self.state.lock().is_gone = true;
        self.writer.news.notify_one();
    }

    fn busy_shares(&self) -> [f64; 2] {
        let now = self.cx.now();
        let cpu_time = self.cx.env.clock.cpu_time();
        let state = &mut *self.state.lock();
        let elapsed = now.saturating_sub(std::mem::replace(&mut state.cpu_read_at, now));
        let elapsed = elapsed.max(Duration::from_micros(1));
        let used = cpu_time.saturating_sub(std::mem::replace(&mut state.cpu_time, cpu_time));
        let share = used.div_duration_f64(elapsed) / self.cx.config.cores.max(1) as f64;
        for (average, memory) in state.busy.iter_mut().zip(CPU_MEMORIES) {
            *average = share + (*average - share) * (-elapsed.div_duration_f64(memory)).exp();
        }
        state.busy
    }

    /// What to add to this node's clock, by the last reply to a heartbeat. Until there is one, the store's clock decides.
    pub fn clock_correction_nanos(&self) -> i64 {
        let voted = self.state.lock().clock_correction_nanos;
        voted.unwrap_or_else(|| {
            let any_clocks = [Timestamp::MIN, Timestamp::MAX];
            correction_nanos(self.cx.env.clock.wall(), self.cx.view.store_time(), any_clocks)
        })
    }

    /// Sends each heartbeat without waiting for the last, so that one slow reply delays no other.
    pub async fn keep_beating(self: Arc<Self>) {
        let cx = &self.cx;
        let mut due_at = Instant::now();
        loop {
            let started = Instant::now();
            let map = cx.view.map();
            let stall = started - std::mem::replace(&mut due_at, started + HEARTBEAT_EVERY);
            if let Some(coordinator) = map.coordinator
                && let Some(address) = map.address(coordinator.member)
            {
                let mut heartbeat = Heartbeat { to: map.coordinator, ..self.describe() };
                heartbeat.delays.stall = stall;
                let mut state = self.state.lock();
                if state.coordinator.replace(coordinator) != Some(coordinator) {
                    state.unanswered_since = None;
                }
                state.unanswered_since.get_or_insert(cx.now());
                heartbeat.wake.extend(std::mem::take(&mut state.wake));
                heartbeat.waiting_record = state.waiting_record.take();
                drop(state);
                let beat = self.clone().beat(coordinator, address.to_owned(), heartbeat);
                cx.spawn(Lane::Control, beat);
            }
            // A candidate must know when a coordinator that has just fallen silent last wrote.
            if map.coordinator.is_none() || (HEARTBEAT_EVERY / 2..LEASE).contains(&self.silence().0)
            {
                cx.view.poll_soon();
            }
            sleep_until(started + HEARTBEAT_GAP).await;
            let news = async {
                tokio::select! {
                    biased;
                    () = self.writer.news.notified() => {}
                    _ = cx.view.until(|newer| newer.coordinator != map.coordinator) => {}
                }
            };
            let _ = timeout_at(started + HEARTBEAT_EVERY, news).await;
        }
    }

    async fn beat(self: Arc<Self>, coordinator: Lease, address: String, heartbeat: Heartbeat) {
        let sent_at = heartbeat.sent_at;
        let cx = &self.cx;
        let wall = heartbeat.wall;
        let store_time = cx.view.store_time();
        let request = Request::Heartbeat(Box::new(heartbeat));
        let HeartbeatReply { changed, is_wake_overdue, light, is_epoch_open, middle_clocks } =
            match cx.call(&address, &request, LEASE).await {
                Ok(reply) => reply,
                Err(Error::Unavailable(_)) => return cx.view.poll_soon(),
                Err(_) => return,
            };
        let map = cx.view.map();
        let now = cx.now();
        *self.writer.others_wait.lock() = is_wake_overdue.then_some(light);
        if changed > map.generation {
            cx.view.poll_soon();
        } else {
            cx.view.note_word(sent_at);
        }
        let mut state = self.state.lock();
        state.has_seen_open_epoch |= is_epoch_open;
        if let Some(middle_clocks) = middle_clocks {
            state.clock_correction_nanos = Some(correction_nanos(wall, store_time, middle_clocks));
        }
        if state.coordinator == Some(coordinator) {
            state.answered_by = Some(coordinator);
            let since = state.unanswered_since.take().unwrap_or(now);
            state.lapses.note(now.saturating_sub(since) + HEARTBEAT_EVERY, now);
        }
    }
}

impl Candidate for Membership {
    fn is_leaving(&self) -> bool {
        self.departure() != Departure::Staying
    }

    fn is_gone(&self) -> bool {
        self.state.lock().is_gone
    }

    fn silence(&self) -> (Duration, Duration) {
        let coordinator = self.cx.view.map().coordinator;
        let now = self.cx.now();
        let state = self.state.lock();
        let since = state.unanswered_since.filter(|_| state.coordinator == coordinator);
        (now.saturating_sub(since.unwrap_or(now)), state.lapses.timeout(now))
    }

    fn has_been_answered(&self) -> bool {
        let coordinator = self.cx.view.map().coordinator;
        self.state.lock().answered_by == coordinator
    }

    fn describe(&self) -> Heartbeat {
        let cx = &self.cx;
        let config = &self.cx.config;
        let leaving = self.is_leaving();
        let address = config.address.clone();
        let is_flushing = self.state.lock().is_flushing;
        let [busy, lately_busy] = self.busy_shares();
        let cores = config.cores.max(1) as f32;
        let budget = &self.writer.shared.budget;
        let held = budget.counted_bytes();
        let memory = budget.fullness(cx.view.map().copies_in_memory());
        let pings = self.pings.lock().answered.clone();
        Heartbeat {
            from: cx.id,
            to: cx.view.map().coordinator,
            sent_at: cx.now(),
            unanswered_for: self.silence().0,
            member: Member {
                leaving,
                zone: config.zone.clone(),
                is_reserve: config.active_zone.is_some() && config.active_zone != config.zone,
                ..Member::new(address, config.roles)
            },
            gone: self.is_gone(),
            is_flushing,
            offers: self.writer.offers(),
            awaits_open_epoch: !self.has_seen_open_epoch(),
            wall: cx.env.clock.wall(),
            map_age: cx.view.age(),
            delays: Delays {
                put: cx.data.latency(),
                listing: cx.data.list_latency(),
                is_throttled: cx.data.is_failing(),
                stopped: cx.env.clock.stopped_time(),
                core: self.capacity.core_wait(cx.now()),
                pings,
                ..Delays::default()
            },
            cores,
            busy: busy as f32,
            spare: self.capacity.spare(cores, SPARE_SECONDS),
            stolen: self.capacity.stolen(),
            supply: self.capacity.share(cores),
            memory: (held + self.writer.followers.memory_bytes()) as f32
                / config.memory_bytes.max(1) as f32,
            spilled_cores: self.writer.spilled.cores(self.cx.now()),
            warm_replicas: self.writer.followers.warm_replicas(),
            query_cores: self.writer.demand.cores(self.cx.now()),
            demand: (lately_busy / USUAL_CPU_SHARE).max(memory / USUAL_MEMORY_SHARE) as f32,
            local_share: self.locality.share(),
            may_get_peers: config.may_get_peers,
            flags: config.settings(),
            leases: self.writer.lease_reports(),
            wake: Vec::new(),
            waiting_record: None,
        }
    }
}
