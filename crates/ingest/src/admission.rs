//! Shares a gateway's memory and cores among flows, a flow being one tenant's one signal, and
//! bounds each flow's rate. A request that is refused should have cost next to nothing.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use treering_core::{Error, Headroom, Result, Signal, Tenant};

/// A flow may hold this many times what is still free. One storm can take two thirds of the
/// budget, and however many there are, a quiet flow finds room.
const SHARE_OF_FREE: usize = 2;
/// More for a request that is being decoded, so that new ones are refused first.
const DECODING_SHARE_OF_FREE: usize = 4;
/// A request past this fraction of the budget might never fit beside steady traffic. One such
/// at a time may live on the headroom instead.
const LARGE_FRACTION: usize = 8;
/// No request may hold more than this many budgets.
const LARGEST_REQUEST_BUDGETS: usize = 3;
/// While a flow's requests wait this long for a core, it is sent no more.
const STANDING_QUEUE: Duration = Duration::from_millis(250);
/// A request that has waited this long is refused, so that work is done for senders that still wait.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);
/// This many small requests share one turn. Each turn passes between two runtimes and back, which
/// takes longer than decoding them does.
const TURN_SHARES: u32 = 32;
/// A request takes one share for each this many bytes that it, or its flow's last few, came to.
const SHARE_BYTES: usize = 8 << 10;
/// A tenant may send this many seconds' worth of its rate at once.
const BURST_SECS: f64 = 10.0;
/// Rate buckets that are full again are dropped once there are this many.
const MAX_RATE_BUCKETS: usize = 4096;

type Flow = (Tenant, Signal);

pub(crate) struct Admission {
    budget_bytes: usize,
    headroom: Headroom,
    /// How many requests of one flow may be decoding, or next in line for a thread.
    turns: usize,
    held: Mutex<Held>,
    records_per_sec: f64,
    spent: Mutex<HashMap<Flow, Spent>>,
}

#[derive(Default)]
struct Held {
    total: usize,
    has_large: bool,
    by_flow: HashMap<Flow, Share>,
}

/// A flow with requests in flight.
struct Share {
    requests: usize,
    bytes: usize,
    turns: Arc<Semaphore>,
    last_wait: Duration,
    /// What its next request is taken to need, since a small body can hold much.
    turn_shares: u32,
}

struct Spent {
    records: f64,
    at: Instant,
}

/// One request's share of the budget, returned on drop.
pub(crate) struct Permit {
    admission: Arc<Admission>,
    flow: Flow,
    bytes: usize,
    is_large: bool,
    turn: Option<OwnedSemaphorePermit>,
    /// Given to the first attempt to hold anything.
    refusal: Option<Error>,
}

impl Admission {
    pub fn new(
        budget_bytes: usize,
        headroom: Headroom,
        threads: usize,
        records_per_sec: u64,
    ) -> Arc<Self> {
        Arc::new(Self {
            budget_bytes,
            headroom,
            turns: threads * 2,
            held: Mutex::default(),
            records_per_sec: records_per_sec as f64,
            spent: Mutex::default(),
        })
    }

    /// `room` is whether the writers can take the flow's records now.
    pub fn permit(self: &Arc<Self>, flow: Flow, room: Result<()>, now: Instant) -> Permit {
        let refusal = room.and_then(|()| self.check_rate(&flow, now)).err();
        let mut held = self.held.lock();
        let share = held.by_flow.entry(flow.clone()).or_insert_with(|| Share {
            requests: 0,
            bytes: 0,
            turns: Arc::new(Semaphore::new(self.turns * TURN_SHARES as usize)),
            turn_shares: TURN_SHARES,
            last_wait: Duration::ZERO,
        });
        share.requests += 1;
        let is_queued = share.last_wait > STANDING_QUEUE && share.turns.available_permits() == 0;
        let refusal = refusal.or_else(|| is_queued.then(cores_busy));
        Permit { admission: self.clone(), flow, bytes: 0, is_large: false, turn: None, refusal }
    }

    fn check_rate(&self, flow: &Flow, now: Instant) -> Result<()> {
        let rate = self.records_per_sec;
        let owed = self.spent.lock().get(flow).map_or(0.0, |spent| spent.left(rate, now));
        if owed <= rate * BURST_SECS {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "tenant {} is past {rate} {} records a second on this node (--tenant-rate)",
            flow.0,
            flow.1.as_str()
        )))
    }
}

impl Held {
    fn share(&mut self, flow: &Flow) -> &mut Share {
        self.by_flow.get_mut(flow).expect("a flow is listed while it has a permit")
    }

    fn replace(&mut self, flow: &Flow, old_bytes: usize, new_bytes: usize) {
        self.total = self.total - old_bytes + new_bytes;
        let share = self.share(flow);
        share.bytes = share.bytes - old_bytes + new_bytes;
    }
}

impl Spent {
    fn left(&self, rate: f64, now: Instant) -> f64 {
        (self.records - (now - self.at).as_secs_f64() * rate).max(0.0)
    }
}

fn turn_shares(bytes: usize) -> u32 {
    bytes.div_ceil(SHARE_BYTES).clamp(1, TURN_SHARES as usize) as u32
}

fn cores_busy() -> Error {
    Error::Unavailable("overloaded: this node's cores are busy".into())
}

impl Permit {
    pub fn tenant(&self) -> &Tenant {
        &self.flow.0
    }

    pub fn signal(&self) -> Signal {
        self.flow.1
    }

    /// Takes more of the budget.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.refusal.take().map_or(Ok(()), Err)?;
        let Admission { budget_bytes, headroom, held, .. } = &*self.admission;
        let (wanted, largest) = (self.bytes + bytes, budget_bytes * LARGEST_REQUEST_BUDGETS);
        if wanted > largest {
            return Err(Error::Limit(format!(
                "decoding the request takes more than {} MiB, the most that this node's memory \
                 allows (--memory): send smaller batches",
                largest >> 20
            )));
        }
        let headroom = usize::try_from(headroom.bytes()).unwrap_or(usize::MAX);
        let mut held = held.lock();
        let free = budget_bytes.saturating_sub(held.total).min(headroom).saturating_sub(bytes);
        let times = if self.turn.is_some() { DECODING_SHARE_OF_FREE } else { SHARE_OF_FREE };
        let is_large = wanted > budget_bytes / LARGE_FRACTION;
        if !self.is_large && held.share(&self.flow).bytes + bytes <= free * times {
            held.replace(&self.flow, 0, bytes);
        } else if bytes > headroom || !(self.is_large || is_large && !held.has_large) {
            return Err(Error::Unavailable(format!(
                "overloaded: this node's memory for {} requests is in use (--memory)",
                self.signal().as_str()
            )));
        } else if !self.is_large {
            held.replace(&self.flow, self.bytes, 0);
            (held.has_large, self.is_large) = (true, true);
        }
        self.bytes = wanted;
        Ok(())
    }

    /// Waits behind the flow's other requests, so that other flows never wait behind them all.
    pub async fn take_turn(&mut self) -> Result<()> {
        let (held, queued) = (&self.admission.held, Instant::now());
        let (turns, usual) = {
            let mut held = held.lock();
            let share = held.share(&self.flow);
            (share.turns.clone(), share.turn_shares)
        };
        let turn = turns.acquire_many_owned(usual.max(turn_shares(self.bytes)));
        let turn = tokio::time::timeout(MAX_QUEUE_TIME, turn).await;
        held.lock().share(&self.flow).last_wait = queued.elapsed();
        self.turn = Some(turn.ok().and_then(Result::ok).ok_or_else(cores_busy)?);
        Ok(())
    }

    /// Ends the turn of a request that now holds `bytes`, and counts its records against the
    /// rate. The work is done by now, so it is the next request that is refused.
    pub fn decoded(&mut self, bytes: usize, records: usize, now: Instant) {
        self.turn = None;
        let mut held = self.admission.held.lock();
        let usual = &mut held.share(&self.flow).turn_shares;
        *usual = turn_shares(bytes.max(self.bytes)).max(*usual / 2);
        if !self.is_large {
            held.replace(&self.flow, self.bytes, bytes);
        }
        drop(held);
        self.bytes = bytes;

        let (rate, mut buckets) = (self.admission.records_per_sec, self.admission.spent.lock());
        if buckets.len() >= MAX_RATE_BUCKETS {
            buckets.retain(|_, spent| spent.left(rate, now) > 0.0);
        }
        let owed = buckets.get(&self.flow).map_or(0.0, |spent| spent.left(rate, now));
        buckets.insert(self.flow.clone(), Spent { records: owed + records as f64, at: now });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut held = self.admission.held.lock();
        if self.is_large {
            held.has_large = false;
        } else {
            held.replace(&self.flow, self.bytes, 0);
        }
        let share = held.share(&self.flow);
        if self.turn.is_some() {
            // It failed in decoding, at any cost.
            share.turn_shares = TURN_SHARES;
        }
        share.requests -= 1;
        if share.requests == 0 {
            held.by_flow.remove(&self.flow);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn admission() -> Arc<Admission> {
        Admission::new(10_000, Headroom::default(), 1, 100)
    }

    fn permit(admission: &Arc<Admission>, tenant: &str, signal: Signal) -> Permit {
        admission.permit((Tenant::from_stored(tenant), signal), Ok(()), Instant::now())
    }

    fn storm(admission: &Arc<Admission>, tenant: &str, signal: Signal) -> Vec<Permit> {
        std::iter::repeat_with(|| permit(admission, tenant, signal))
            .map_while(|mut permit| permit.grow(10).is_ok().then_some(permit))
            .collect()
    }

    #[test]
    fn storms_stay_within_the_budget_and_leave_room_for_others() {
        let admission = admission();
        let logs = storm(&admission, "a", Signal::Logs);
        let other = storm(&admission, "b", Signal::Logs);
        let metrics = storm(&admission, "a", Signal::Metrics);
        assert_eq!((logs.len(), other.len(), metrics.len()), (666, 222, 74));
        drop((logs, other, metrics));
        assert_eq!(storm(&admission, "a", Signal::Logs).len(), 666);
    }

    #[test]
    fn one_large_request_at_a_time_gets_through_a_storm_if_the_process_has_room() {
        let admission = admission();
        let _storm = storm(&admission, "a", Signal::Logs);
        let [mut first, mut second] = [(); 2].map(|()| permit(&admission, "a", Signal::Logs));
        first.grow(20_000).unwrap();
        assert!(second.grow(20_000).unwrap_err().is_transient());
        assert_eq!(storm(&admission, "b", Signal::Logs).len(), 222);
        assert!(matches!(first.grow(20_000), Err(Error::Limit(why)) if why.contains("--memory")));
        drop(first);
        admission.headroom.set(19_999);
        assert!(second.grow(20_000).unwrap_err().is_transient());
        second.grow(19_000).unwrap();
    }

    #[tokio::test]
    async fn a_flow_queues_for_cores_behind_itself_only_and_a_standing_queue_refuses_at_once() {
        let admission = admission();
        let mut storm = [(); 3].map(|()| permit(&admission, "a", Signal::Logs));
        for permit in &mut storm[..2] {
            permit.take_turn().await.unwrap();
        }
        assert_eq!(storm[2].take_turn().await, Err(cores_busy()));
        assert_eq!(permit(&admission, "a", Signal::Logs).grow(1), Err(cores_busy()));
        assert_eq!(permit(&admission, "b", Signal::Logs).take_turn().now_or_never(), Some(Ok(())));
        storm[0].decoded(0, 0, Instant::now());
        permit(&admission, "a", Signal::Logs).grow(1).unwrap();
    }

    #[tokio::test]
    async fn small_requests_share_turns_until_one_proves_large() {
        let admission = Admission::new(1 << 30, Headroom::default(), 1, 100);
        let _keeps_the_flow_listed = permit(&admission, "a", Signal::Logs);
        let turn = || {
            let mut permit = permit(&admission, "a", Signal::Logs);
            permit.take_turn().now_or_never().map(|_| permit)
        };
        (0..6).for_each(|_| turn().unwrap().decoded(1000, 1, Instant::now()));
        let mut running: Vec<_> = std::iter::from_fn(turn).collect();
        assert_eq!(running.len(), 2 * TURN_SHARES as usize);
        running.iter_mut().for_each(|permit| permit.decoded(1 << 20, 1, Instant::now()));
        assert_eq!(std::iter::from_fn(turn).collect::<Vec<_>>().len(), 2);
    }

    #[test]
    fn a_tenant_past_its_rate_waits_and_others_do_not() {
        let (admission, now) = (admission(), Instant::now());
        let at = |tenant, seconds| {
            let flow = (Tenant::from_stored(tenant), Signal::Logs);
            admission.permit(flow, Ok(()), now + Duration::from_secs(seconds))
        };
        at("a", 0).decoded(0, 1500, now);
        assert!(at("a", 0).grow(1).unwrap_err().to_string().contains("--tenant-rate"));
        at("b", 0).grow(1).unwrap();
        at("a", 6).grow(1).unwrap();
    }
}
