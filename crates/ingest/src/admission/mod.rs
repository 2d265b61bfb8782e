//! Shares a gateway's memory and cores among flows, a flow being one tenant's one signal, and
//! bounds each flow's rate.
//!
//! A request that cannot be taken at once waits behind its flow, still compressed. Refusing it would
//! bring its body over the link again, and a cluster that has fallen behind has no link to spare.

use std::{ops::Range, sync::Arc, time::Duration};

use foldhash::HashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, sleep, timeout, timeout_at},
};
use treering_core::{
    DecodingTimes, Error, Headroom, Overrides, Result, Signal, Tenant,
    budget::{self, Lock, Turns, Work},
    throttle::{Amounts, Debt},
};

/// A flow starts on more requests while those in progress hold this many times what is still free.
/// Requests that wait may hold as much as is free. So however many storms there are, a quiet flow
/// finds room.
const SHARE_OF_FREE: usize = 2;
/// More for a request that is being decoded, so that work once begun is seldom wasted.
const DECODING_SHARE_OF_FREE: usize = 4;
/// A request past this fraction of the budget might never fit beside steady traffic. One such
/// at a time may live on the headroom instead.
const LARGE_FRACTION: usize = 8;
/// No request may hold more than this many budgets.
const LARGEST_REQUEST_BUDGETS: usize = 3;
/// By then every query and flush that held memory has ended, so a request that has found too little
/// all along would never be stored.
const TOO_LARGE_AFTER: Duration = Duration::from_secs(600);
/// Senders try again sooner than this.
const LONGEST_BACKOFF: Duration = Duration::from_secs(330);
/// A request is refused this long after it began to arrive. With a usual write after it, that is
/// inside the 5 s after which the least patient sender gives up.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// A request whose body was slow to arrive may still wait this long, in spite of [`MAX_WAIT`].
const LEAST_WAIT: Duration = Duration::from_secs(1);
/// One that has waited this long lets newer ones pass. Otherwise, in a queue that stands, each would
/// start just before its sender leaves.
const STALE_AFTER: Duration = Duration::from_millis(1500);
/// No decoding keeps other flows from its core for longer, since they may wait only [`MAX_WAIT`].
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// How often the requests at the front of a flow look for room.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// How often one that found no room to wait looks whether the flow's queue has gone.
const REFUSAL_STEP: Duration = Duration::from_millis(250);
/// Rate buckets that are full again are dropped once there are this many.
const MAX_RATE_BUCKETS: usize = 4096;

type Flow = (Tenant, Signal);

pub(crate) struct Admission {
    budget_bytes: usize,
    headroom: Headroom,
    cores: Turns,
    /// How many requests of one flow may have a core or be in line for one.
    flow_turns: usize,
    held: Lock<Held>,
    records_per_sec: u64,
    overrides: Overrides,
    spent: Lock<HashMap<Flow, Debt>>,
}

#[derive(Default)]
struct Held {
    total: usize,
    has_large: bool,
    /// By flow and digest.
    shortages: HashMap<(Flow, u64), Shortage>,
    by_flow: HashMap<Flow, Share>,
}

/// One large request has found too little headroom at each attempt.
struct Shortage {
    /// The least that it wanted.
    bytes: usize,
    /// From the first attempt to the last.
    time: Range<Instant>,
}

/// A flow with requests in flight.
struct Share {
    requests: usize,
    /// Of bodies that are arriving or waiting.
    waiting_bytes: usize,
    /// Of requests that have had their turn.
    working_bytes: usize,
    places: Arc<Semaphore>,
    /// Held by the one stale request that is in line for a place.
    stale: Arc<Semaphore>,
    /// What has kept its requests waiting, other than cores, and when it last did.
    obstacle: Option<(Error, Instant)>,
    /// The most that its last few requests held.
    usual_bytes: usize,
}

/// One request's share of the budget, returned on drop.
pub(crate) struct Permit {
    admission: Arc<Admission>,
    flow: Flow,
    bytes: usize,
    /// Of its body, once that has arrived.
    pub digest: Option<u64>,
    /// See [`treering_core::Fence::import`].
    pub import: Option<u64>,
    pub is_import: bool,
    /// What its sender may write.
    pub confinement: treering_core::Confinement,
    /// The most that it has held, unless it was then refused for its size.
    granted_bytes: usize,
    is_large: bool,
    /// What it wanted in all, if it was refused for its size.
    refused_bytes: Option<usize>,
    arrived_at: Instant,
    has_started: bool,
    /// From when it asked for its turn until it got it.
    queued: Range<Instant>,
    is_decoding: bool,
    /// Set if its flow is past its rate, which no wait would cure.
    over_rate: Option<Error>,
}

/// A request's time on a core.
pub(crate) struct Turn {
    _in_flow: Option<OwnedSemaphorePermit>,
    core: Option<budget::Turn>,
    /// Ends the task that has `core`.
    _end: Option<oneshot::Sender<()>>,
}

impl Turn {
    /// Lets the next request share the core if this one is still at work after [`LONGEST_TURN`].
    /// The request keeps its place in its flow, which bounds how many do.
    pub fn limit(&mut self) {
        let Some(core) = self.core.take() else { return };
        let (end, ended) = oneshot::channel();
        self._end = Some(end);
        tokio::spawn(async move {
            let _ = timeout(LONGEST_TURN, ended).await;
            drop(core);
        });
    }
}

impl Admission {
    pub fn new(
        budget_bytes: usize,
        headroom: Headroom,
        (turns, cores): (Turns, usize),
        records_per_sec: u64,
        overrides: Overrides,
    ) -> Arc<Self> {
        Arc::new(Self {
            budget_bytes,
            headroom,
            cores: turns,
            flow_turns: cores * 2,
            held: Lock::default(),
            records_per_sec,
            overrides,
            spent: Lock::default(),
        })
    }

    pub fn permit(self: &Arc<Self>, flow: Flow, now: Instant) -> Permit {
        let over_rate = self.spend(&flow, None, now).err();
        let mut held = self.held.lock();
        let share = held.by_flow.entry(flow.clone()).or_insert_with(|| Share {
            requests: 0,
            waiting_bytes: 0,
            working_bytes: 0,
            stale: Arc::new(Semaphore::new(1)),
            places: Arc::new(Semaphore::new(self.flow_turns)),
            usual_bytes: 0,
            obstacle: None,
        });
        share.requests += 1;
        Permit {
            admission: self.clone(),
            flow,
            bytes: 0,
            digest: None,
            import: None,
            is_import: false,
            confinement: Default::default(),
            granted_bytes: 0,
            is_large: false,
            refused_bytes: None,
            arrived_at: now,
            has_started: false,
            queued: now..now,
            is_decoding: false,
            over_rate,
        }
    }

    fn free_bytes(&self, held: &Held) -> usize {
        let headroom = usize::try_from(self.headroom.bytes()).unwrap_or(usize::MAX);
        self.budget_bytes.saturating_sub(held.total).min(headroom)
    }

    /// Fails if the flow is past its rate on this node or in the cluster, and otherwise counts what is `taken`.
    fn spend(
        &self,
        flow @ (tenant, signal): &Flow,
        taken: Option<Amounts>,
        now: Instant,
    ) -> Result<()> {
        let on_node = |tenant: &Tenant| {
            let records = self.overrides.of(tenant.seed()).records_per_sec;
            [records.unwrap_or(self.records_per_sec) as f64, f64::MAX]
        };
        let own_rates = on_node(tenant);
        let shared = (tenant.seed(), *signal);
        let rates = self.overrides.of(tenant.seed()).global_rates(*signal);
        let refuse = |(rate, unit), place| {
            let signal = signal.as_str();
            Err(Error::Unavailable(format!(
                "tenant {tenant} is past {rate} {signal} {unit} a second {place}"
            )))
        };
        let mut debts = self.spent.lock();
        let mut debt = debts.get(flow).copied().unwrap_or(Debt::none(now));
        if let Some(excess) = debt.excess(own_rates, now) {
            return refuse(excess, "on this node (--tenant-rate)");
        }
        if let Some(excess) =
            rates.and_then(|rates| self.overrides.throttle().excess(shared, rates, now))
        {
            return refuse(excess, "in the cluster (`treering limits`)");
        }
        let Some(taken) = taken else { return Ok(()) };
        if debts.len() >= MAX_RATE_BUCKETS {
            debts.retain(|flow, debt| !debt.is_paid(on_node(&flow.0), now));
        }
        debt.add(taken, own_rates, now);
        debts.insert(flow.clone(), debt);
        rates.inspect(|&rates| self.overrides.throttle().take(shared, taken, rates, now));
        Ok(())
    }
}

impl Held {
    fn share(&mut self, flow: &Flow) -> &mut Share {
        self.by_flow.get_mut(flow).expect("a flow is listed while it has a permit")
    }

    /// A sender drops what gets a 413, so that comes only once waiting has proved useless.
    fn refuse_large(&mut self, permit: &Permit, bytes: usize) -> Error {
        let now = Instant::now();
        let signal = permit.signal().as_str();
        self.shortages.retain(|_, shortage| now <= shortage.time.end + LONGEST_BACKOFF);
        let is_hopeless = permit.digest.is_some_and(|digest| {
            let first = Shortage { bytes, time: now..now };
            let shortage = self.shortages.entry((permit.flow.clone(), digest)).or_insert(first);
            shortage.bytes = shortage.bytes.min(bytes);
            shortage.time.end = now;
            now >= shortage.time.start + TOO_LARGE_AFTER
        });
        let cause = format!(
            "this node's memory for {signal} requests is in use (--memory), and this one needs much \
             of it"
        );
        match is_hopeless {
            true => Error::Limit(format!("{cause}: send smaller batches")),
            false => Error::Overloaded(format!(
                "overloaded: {cause}: if that lasts, send smaller batches"
            )),
        }
    }

    /// The count of its flow's bytes to which a permit's belong.
    fn account(&mut self, permit: &Permit) -> &mut usize {
        let share = self.share(&permit.flow);
        if permit.has_started { &mut share.working_bytes } else { &mut share.waiting_bytes }
    }

    fn replace(&mut self, permit: &Permit, old_bytes: usize, new_bytes: usize) {
        if !permit.is_large {
            self.total = self.total - old_bytes + new_bytes;
            let bytes = self.account(permit);
            *bytes = *bytes - old_bytes + new_bytes;
        }
    }
}

impl Share {
    fn obstacle_since(&self, moment: Instant) -> Option<Error> {
        self.obstacle.clone().filter(|(_, at)| *at >= moment).map(|(cause, _)| cause)
    }
}

fn memory_in_use(signal: Signal) -> Error {
    let signal = signal.as_str();
    Error::Overloaded(format!(
        "overloaded: this node's memory for {signal} requests is in use (--memory)"
    ))
}

impl Permit {
    pub fn tenant(&self) -> &Tenant {
        &self.flow.0
    }

    pub fn signal(&self) -> Signal {
        self.flow.1
    }

    pub fn times(&self) -> DecodingTimes {
        let Range { start, end } = self.queued;
        DecodingTimes { queue: end - start, decode: end.elapsed() }
    }

    /// Takes more of the budget.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.grow_within(bytes, if self.is_decoding { DECODING_SHARE_OF_FREE } else { 1 })
    }

    /// Takes memory for a decoded request's parts, as readily as for decoding: its work is as far along.
    pub fn grow_for_parts(&mut self, bytes: usize) -> Result<()> {
        self.grow_within(bytes, DECODING_SHARE_OF_FREE)
    }

    /// The request's flow may hold so many `times` what is free.
    fn grow_within(&mut self, bytes: usize, times: usize) -> Result<()> {
        self.over_rate.clone().map_or(Ok(()), Err)?;
        let Admission { budget_bytes, headroom, held, .. } = &*self.admission;
        let wanted = self.bytes + bytes;
        let largest = budget_bytes * LARGEST_REQUEST_BUDGETS;
        if wanted > largest {
            return Err(Error::Limit(format!(
                "decoding the request takes more than {} MiB, the most that this node's memory \
                 allows (--memory): send smaller batches",
                largest >> 20
            )));
        }
        let mut held = held.lock();
        let free = self.admission.free_bytes(&held).saturating_sub(bytes);
        let is_large = wanted > budget_bytes / LARGE_FRACTION;
        if !self.is_large && *held.account(self) + bytes <= free * times {
            held.replace(self, 0, bytes);
        } else if is_large && bytes as u64 > headroom.bytes() {
            self.granted_bytes = 0;
            self.refused_bytes = Some(wanted);
            return Err(held.refuse_large(self, wanted));
        } else if bytes as u64 > headroom.bytes() || !(self.is_large || is_large && !held.has_large)
        {
            // A node that refuses small requests too is overloaded, and that ends.
            held.shortages.retain(|_, _| is_large);
            return Err(memory_in_use(self.signal()));
        } else if !self.is_large {
            held.replace(self, self.bytes, 0);
            held.has_large = true;
            self.is_large = true;
        }
        self.bytes = wanted;
        self.granted_bytes = self.granted_bytes.max(wanted);
        Ok(())
    }

    /// The reply to a body that was refused while it arrived, now that its `digest` is known.
    pub fn settle_refusal(&mut self, refusal: Error, digest: u64) -> Error {
        self.digest = Some(digest);
        match self.refused_bytes.filter(|_| refusal.is_transient()) {
            Some(bytes) => self.admission.held.lock().refuse_large(self, bytes),
            None => refusal,
        }
    }

    /// The reply to a request whose parts, of so many bytes, a writer had no room for.
    pub fn settle_overload(&mut self, refusal: Error, parts_bytes: usize) -> Error {
        let mut held = self.admission.held.lock();
        if parts_bytes <= self.admission.budget_bytes {
            // Writers that refuse small requests too are overloaded, and that ends.
            held.shortages.clear();
            return refusal;
        }
        self.granted_bytes = 0;
        if held.refuse_large(self, parts_bytes).is_transient() {
            return refusal;
        }
        Error::Limit(format!(
            "split among the ranges, the request takes {} MiB, for which the writers have no room \
             (--memory): send smaller batches or resources",
            parts_bytes >> 20
        ))
    }

    /// Waits behind the flow's other requests, so that other flows never wait behind them all.
    /// `writers` tells whether the flow has credit.
    pub async fn take_turn(&mut self, writers: impl Fn(&Self) -> Result<()>) -> Result<Turn> {
        let held = &self.admission.held;
        let queued_at = Instant::now();
        let tenant = self.tenant().seed();
        let kind = self.signal() as usize;
        let look = || writers(self).and_then(|()| self.check_room());
        let wait = async {
            let place = self.take_place().await;
            loop {
                while let Err(cause) = look() {
                    held.lock().share(&self.flow).obstacle = Some((cause, Instant::now()));
                    sleep(LOOK_EVERY).await;
                }
                let core = self.admission.cores.take(Work { tenant, kind, has_begun: false }).await;
                // The requests before it may have used up the credit meanwhile.
                if look().is_ok() {
                    return Turn { _in_flow: place, core: Some(core), _end: None };
                }
            }
        };
        let deadline = (self.arrived_at + MAX_WAIT).max(queued_at + LEAST_WAIT);
        let turn = timeout_at(deadline, wait).await;
        let mut held = held.lock();
        let Ok(turn) = turn else {
            let busy = || Error::Overloaded("overloaded: this node's cores are busy".into());
            return Err(held.share(&self.flow).obstacle_since(queued_at).unwrap_or_else(busy));
        };
        held.replace(self, self.bytes, 0);
        self.is_decoding = true;
        self.has_started = true;
        self.queued = queued_at..Instant::now();
        held.replace(self, 0, self.bytes);
        Ok(turn)
    }

    async fn take_place(&self) -> Option<OwnedSemaphorePermit> {
        let held = &self.admission.held;
        let places = held.lock().share(&self.flow).places.clone();
        if let Ok(place) = timeout(STALE_AFTER, places.clone().acquire_owned()).await {
            return place.ok();
        }
        let stale = held.lock().share(&self.flow).stale.clone();
        let _first = stale.acquire().await;
        places.acquire_owned().await.ok()
    }

    fn check_room(&self) -> Result<()> {
        let mut held = self.admission.held.lock();
        let free = self.admission.free_bytes(&held);
        let share = held.share(&self.flow);
        let needed = share.usual_bytes.min(self.admission.budget_bytes / LARGE_FRACTION);
        let fits = share.working_bytes + needed <= free.saturating_sub(needed) * SHARE_OF_FREE;
        if !fits && share.working_bytes > 0 {
            return Err(memory_in_use(self.signal()));
        }
        Ok(())
    }

    /// Delays the refusal of a request that found no room to wait, while others do wait. It holds
    /// nothing meanwhile, and its sender does not send it again.
    pub async fn delay_refusal(&mut self) {
        let held = &self.admission.held;
        {
            let mut held = held.lock();
            held.replace(self, self.bytes, 0);
            held.has_large &= !self.is_large;
        }
        self.bytes = 0;
        self.is_large = false;
        let queue_ends = async {
            while held.lock().share(&self.flow).waiting_bytes > 0 {
                sleep(REFUSAL_STEP).await;
            }
        };
        if self.over_rate.is_none() {
            let _ = timeout_at(self.arrived_at + MAX_WAIT, queue_ends).await;
        }
    }

    /// Ends the decoding of a request that now holds `bytes`.
    pub fn decoded(&mut self, bytes: usize) {
        self.is_decoding = false;
        let mut held = self.admission.held.lock();
        let share = held.share(&self.flow);
        let most = bytes.max(self.bytes);
        share.usual_bytes = most.max(share.usual_bytes / 2);
        held.replace(self, self.bytes, bytes);
        drop(held);
        self.bytes = bytes;
    }

    /// Counts its records against the rate, unless others have used that up since it arrived. So
    /// only one request goes past the burst, however large it is.
    pub fn spend(&self, (records, bytes): (usize, usize), now: Instant) -> Result<()> {
        self.admission.spend(&self.flow, Some([records as f64, bytes as f64]), now)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut held = self.admission.held.lock();
        held.has_large &= !self.is_large;
        held.shortages.retain(|_, shortage| self.granted_bytes < shortage.bytes);
        held.replace(self, self.bytes, 0);
        let share = held.share(&self.flow);
        share.requests -= 1;
        if share.requests == 0 {
            held.by_flow.remove(&self.flow);
        }
    }
}

#[cfg(test)]
mod tests;
