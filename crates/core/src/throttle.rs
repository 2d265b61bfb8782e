//! A limit on a rate that holds for the whole cluster, however a tenant's senders are spread over the gateways.
//!
//! Gateways tell one node what they have taken, and it tells them how far all together are ahead of the rate.
//! Until the next answer, each assumes that it takes its usual share of the flow. With no answer, that share is equal.

use std::{collections::BTreeMap, mem::take, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Signal;

/// A tenant may send this many seconds' worth of its rate at once.
const BURST_SECS: f64 = 10.0;
/// What a gateway took so long ago no longer bears on its share.
const FORGET_AFTER: Duration = Duration::from_secs(120);

/// Of records, and of bytes.
pub type Amounts = [f64; 2];
/// A tenant's seed, and a signal.
pub type Flow = (u64, Signal);

/// How far a flow is ahead of its rates.
#[derive(Clone, Copy, Debug)]
pub struct Debt {
    owed: Amounts,
    at: Instant,
}

impl Debt {
    pub fn none(now: Instant) -> Self {
        Self { owed: [0.0; 2], at: now }
    }

    fn left(&self, rates: Amounts, now: Instant) -> Amounts {
        [0, 1].map(|of| (self.owed[of] - (now - self.at).as_secs_f64() * rates[of]).max(0.0))
    }

    pub fn is_paid(&self, rates: Amounts, now: Instant) -> bool {
        self.left(rates, now) == [0.0; 2]
    }

    pub fn add(&mut self, taken: Amounts, rates: Amounts, now: Instant) {
        let left = self.left(rates, now);
        *self = Self { owed: [0, 1].map(|of| left[of] + taken[of]), at: now };
    }

    /// The rate whose burst is used up, with its unit.
    pub fn excess(&self, rates: Amounts, now: Instant) -> Option<(f64, &'static str)> {
        let owed = self.left(rates, now);
        let of = (0..2).find(|&of| owed[of] > rates[of] * BURST_SECS || rates[of] == 0.0)?;
        Some((rates[of].ceil(), ["records", "bytes"][of]))
    }
}

/// What one gateway has taken of a flow since its last report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Intake {
    rates: Amounts,
    taken: Amounts,
}

/// The answer to a gateway's report, for one flow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Balance {
    rates: Amounts,
    owed: Amounts,
    /// The reporting gateway's fraction of what all have lately taken.
    share: f64,
}

/// One gateway's view.
#[derive(Debug, Default)]
pub struct Throttle {
    pub gateways: usize,
    flows: BTreeMap<Flow, Account>,
}

#[derive(Debug)]
struct Account {
    /// An estimate of the whole cluster's.
    debt: Debt,
    share: f64,
    untold: Intake,
    /// A refused flow is reported although it takes nothing, or the sums would never learn of a raised rate.
    was_refused: bool,
}

impl Account {
    fn new(rates: Amounts, now: Instant) -> Self {
        Self {
            debt: Debt::none(now),
            share: 0.0,
            untold: Intake { rates, taken: [0.0; 2] },
            was_refused: false,
        }
    }

    fn charge(&mut self, taken: Amounts, gateways: usize, now: Instant) {
        let share = self.share.max(1.0 / gateways.max(1) as f64);
        self.debt.add(taken.map(|amount| amount / share), self.untold.rates, now);
    }
}

impl Throttle {
    pub fn excess(
        &mut self,
        flow: Flow,
        rates: Amounts,
        now: Instant,
    ) -> Option<(f64, &'static str)> {
        let account = self.flows.get_mut(&flow)?;
        account.untold.rates = rates;
        account.debt.excess(rates, now).inspect(|_| account.was_refused = true)
    }

    pub fn take(&mut self, flow: Flow, taken: Amounts, rates: Amounts, now: Instant) {
        let account = self.flows.entry(flow).or_insert_with(|| Account::new(rates, now));
        account.untold =
            Intake { rates, taken: [0, 1].map(|of| account.untold.taken[of] + taken[of]) };
        account.charge(taken, self.gateways, now);
    }

    pub fn report(&mut self) -> BTreeMap<Flow, Intake> {
        let tell = |(&flow, account): (&Flow, &mut Account)| {
            let taken = take(&mut account.untold.taken);
            let was_refused = take(&mut account.was_refused);
            (was_refused || taken != [0.0; 2]).then_some((flow, Intake { taken, ..account.untold }))
        };
        self.flows.iter_mut().filter_map(tell).collect()
    }

    /// Takes the answer to the last report, which is empty if none came.
    pub fn settle(&mut self, balances: BTreeMap<Flow, Balance>, now: Instant) {
        self.flows.retain(|_, account| {
            account.share = 0.0;
            account.untold.taken != [0.0; 2] || !account.debt.is_paid(account.untold.rates, now)
        });
        for (flow, Balance { rates, owed, share }) in balances {
            let account = self.flows.entry(flow).or_insert_with(|| Account::new(rates, now));
            account.debt = Debt { owed, at: now };
            account.share = share;
            account.charge(account.untold.taken, self.gateways, now);
        }
    }
}

/// The sums, which a node that takes over from another begins anew. That costs one more burst.
#[derive(Default)]
pub struct Totals(BTreeMap<Flow, Total>);

struct Total {
    rates: Amounts,
    debt: Debt,
    recent: Recent,
    by_gateway: BTreeMap<u64, Recent>,
}

/// An amount that fades in about the time of a burst, and when it last grew.
struct Recent(f64, Instant);

impl Recent {
    fn at(&self, now: Instant) -> f64 {
        self.0 * (-(now - self.1).as_secs_f64() / BURST_SECS).exp()
    }
}

impl Totals {
    pub fn add(
        &mut self,
        gateway: u64,
        report: &BTreeMap<Flow, Intake>,
        now: Instant,
    ) -> BTreeMap<Flow, Balance> {
        let is_recent = |recent: &Recent| now < recent.1 + FORGET_AFTER;
        for (&flow, &Intake { rates, taken }) in report {
            let debt = Debt::none(now);
            let recent = Recent(0.0, now);
            let by_gateway = BTreeMap::new();
            let total = self.0.entry(flow).or_insert(Total { rates, debt, recent, by_gateway });
            total.rates = rates;
            total.debt.add(taken, rates, now);
            total.by_gateway.retain(|_, recent| is_recent(recent));
            let of_gateway = total.by_gateway.entry(gateway).or_insert(Recent(0.0, now));
            for recent in [of_gateway, &mut total.recent] {
                *recent = Recent(recent.at(now) + taken[0] + taken[1], now);
            }
        }
        self.0.retain(|_, total| is_recent(&total.recent) || !total.debt.is_paid(total.rates, now));
        let balance = |Total { rates, debt, recent, by_gateway }: &Total| Balance {
            rates: *rates,
            owed: debt.left(*rates, now),
            share: by_gateway.get(&gateway).map_or(0.0, |of_gateway| {
                of_gateway.at(recent.1) / recent.0.max(f64::MIN_POSITIVE)
            }),
        };
        self.0.iter().map(|(&flow, total)| (flow, balance(total))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The records a second that 48 gateways take under a limit of 1,000, if each is offered so many.
    fn taken(offered: impl Fn(u64) -> u64, is_answered: bool) -> u64 {
        let flow = (0, Signal::Metrics);
        let rates = [1000.0, f64::MAX];
        let began = Instant::now();
        let mut gateways = [(); 48].map(|()| Throttle { gateways: 48, ..Throttle::default() });
        let mut totals = Totals::default();
        let mut all = 0;
        for round in 0..400 {
            let now = began + crate::quota::DEAL_EVERY * round;
            for (id, throttle) in (0..).zip(&mut gateways) {
                for _ in 0..offered(id) / 2 {
                    if throttle.excess(flow, rates, now).is_none() {
                        throttle.take(flow, [1.0, 0.0], rates, now);
                        all += u64::from(round >= 200);
                    }
                }
                let answer = totals.add(id, &throttle.report(), now);
                throttle.settle(if is_answered { answer } else { BTreeMap::new() }, now);
            }
        }
        all / 100
    }

    #[test]
    fn a_flow_gets_its_rate_and_no_more_however_it_is_spread() {
        assert_eq!(taken(|id| if id == 0 { 980 } else { 0 }, true), 980);
        assert_eq!(taken(|id| if id == 0 { 886 } else { 2 }, true), 980);
        for (busy, is_answered) in [(1, true), (5, true), (48, true), (48, false)] {
            let rate = taken(|id| if id < busy { 2000 } else { 0 }, is_answered);
            assert!((970..=1030).contains(&rate), "{rate} at {busy} gateways");
        }
    }
}
