//! Spaces out a flow's requests once all have long failed for want of the writers' cores.
//!
//! A request needs nearly every writer, and one that fails has used their cores in vain and comes
//! again. Senders' backlog then keeps all requests failing, whatever the load. A bound on those in
//! progress does not end that, since with many gateways even one each may be too many.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use treering_core::{Error, Result};

use super::brakes::Flow;
use crate::writer::CORES_ARE_BUSY;

/// A shorter want of cores is common, and a limit would outlast it.
const COLLAPSED_AFTER: Duration = Duration::from_secs(12);
/// Failures that are further apart are not one collapse.
const LONGEST_LULL: Duration = Duration::from_secs(10);
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// While requests are quicker than this, their rate grows by a factor of e in this time.
const QUICK: Duration = Duration::from_millis(1500);
/// Up to this it grows a quarter as fast, since the delay may be a slow store's.
const IN_TIME: Duration = Duration::from_secs(3);
/// A request whose sender leaves early hears no refusal, so only a long lack of them says anything.
const CALM_AFTER: Duration = Duration::from_secs(8);
const FORGET_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Throttle(Mutex<State>);

#[derive(Default)]
struct State {
    /// When a writer last said that its cores were busy.
    busy_at: Option<Instant>,
    under_way: BTreeMap<Flow, u32>,
    /// The first and last failure for want of cores, since a request was stored.
    failures: BTreeMap<Flow, (Instant, Instant)>,
    paces: BTreeMap<Flow, Pace>,
}

struct Pace {
    gap: Duration,
    cut_at: Instant,
    /// The last cut, or the last rise since that found a request held back.
    needed_at: Instant,
    has_held: bool,
    /// When the last request was due, or let through if that was much later.
    passed_at: Instant,
}

/// A request in progress. It has failed unless it is said to be stored.
pub(super) struct Attempt<'a> {
    throttle: &'a Throttle,
    flow: Flow,
    began: Instant,
    pub is_stored: bool,
}

impl Throttle {
    /// Lets one request through, if one is due.
    pub fn pass(&self, flow: Flow) -> Result<()> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let Some(pace) = state.paces.get_mut(&flow).filter(|pace| pace.is_in_force()) else {
            return Ok(());
        };
        let due_at = pace.passed_at + pace.gap;
        if now < due_at {
            pace.has_held = true;
            return Err(Error::Overloaded(CORES_ARE_BUSY.into()));
        }
        // Those that wait look only now and then, which must not lower the rate.
        pace.passed_at = if now < due_at + super::OFFER_AGAIN_AFTER { due_at } else { now };
        Ok(())
    }

    pub fn note_refusal(&self, cause: &Error) {
        if matches!(cause, Error::Overloaded(text) if text == CORES_ARE_BUSY) {
            self.0.lock().busy_at = Some(Instant::now());
        }
    }

    pub fn begin(&self, flow: Flow) -> Attempt<'_> {
        *self.0.lock().under_way.entry(flow).or_default() += 1;
        Attempt { throttle: self, flow, began: Instant::now(), is_stored: false }
    }
}

impl Pace {
    fn is_in_force(&self) -> bool {
        self.needed_at.elapsed() < FORGET_AFTER
    }

    fn note_stored(&mut self, took: Duration) {
        let share = if took < QUICK { 1.0 } else { 0.25 * f64::from(took < IN_TIME) };
        if took < IN_TIME && std::mem::take(&mut self.has_held) {
            self.needed_at = Instant::now();
        }
        self.gap = self.gap.div_f64(1.0 + share * self.gap.div_duration_f64(QUICK).min(1.0));
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let (flow, began, now) = (self.flow, self.began, Instant::now());
        let State { busy_at, under_way, failures, paces } = &mut *self.throttle.0.lock();
        let count = under_way.remove(&flow).unwrap_or(1);
        under_way.extend((count > 1).then_some((flow, count - 1)));
        let pace = paces.get_mut(&flow).filter(|pace| pace.is_in_force());
        if self.is_stored {
            failures.remove(&flow);
            return pace.into_iter().for_each(|pace| pace.note_stored(now - began));
        }
        if *busy_at < Some(began) {
            // It had waited so long for its turn that its sender left. If only stored requests raised
            // the rate, all would go on waiting that long.
            let is_calm = busy_at.is_none_or(|at| now >= at + CALM_AFTER);
            let pace = pace.filter(|_| is_calm && now < began + QUICK);
            return pace.into_iter().for_each(|pace| pace.note_stored(now - began));
        }
        failures.retain(|_, (_, last)| now < *last + LONGEST_LULL);
        let (first, last) = failures.entry(flow).or_insert((now, now));
        *last = now;
        if pace.as_ref().map_or(now >= *first + COLLAPSED_AFTER, |pace| began >= pace.cut_at) {
            // So many at once, each for so long, is how far apart they have come.
            let gap = ((now - began) / count).max(pace.map_or(Duration::ZERO, |pace| pace.gap));
            let gap = (gap * 2).min(LONGEST_GAP);
            paces.retain(|_, pace| pace.is_in_force());
            paces.insert(
                flow,
                Pace { gap, cut_at: now, needed_at: now, has_held: false, passed_at: began },
            );
        }
    }
}
