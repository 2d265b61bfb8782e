//! What a standby would carry after a failover, and the trade of standbys that lowers the worst such burden.
//!
//! A promoted standby has both logs' work at once, with cold caches. So a busy log needs a standby that has
//! little of its own. That standby also has the room to take a busy owner's tasks meanwhile.

use std::collections::BTreeMap;

use treering_map::MemberId;

use super::{
    FULL,
    allocator::{Cost, MARGIN},
};

/// A burden under this share of a node's cores leaves room for cold caches, its clients and the network.
const BEARABLE: f64 = FULL / 2.0;

#[derive(Default)]
pub(super) struct Burdens {
    /// The cores that each member's databases take, once the planned moves are done.
    pub loads: BTreeMap<MemberId, Cost>,
    /// The cores of the members that could be made standbys.
    pub capacities: BTreeMap<MemberId, f64>,
}

/// An owner's new standby. Whichever owner had that one gets the `former` in exchange.
#[derive(Debug, PartialEq)]
pub(super) struct Trade {
    pub owner: MemberId,
    pub former: MemberId,
    pub standby: MemberId,
    pub partner: Option<MemberId>,
}

impl Burdens {
    pub fn load(&self, member: MemberId) -> Cost {
        self.loads.get(&member).copied().unwrap_or_default()
    }

    /// The share of a standby's cores that it would need after taking over.
    fn of(&self, owner: MemberId, standby: MemberId) -> Option<Cost> {
        let mut both = self.load(owner);
        both += self.load(standby);
        let cores = self.capacities.get(&standby)?;
        Some(Cost { least: both.least / cores, most: both.most / cores })
    }

    /// For the owner with the worst burden that can be lowered by a tenth, however the loads have lately varied.
    /// `may_pair` takes an owner and a standby.
    pub fn best_trade(
        &self,
        by_owner: &BTreeMap<MemberId, MemberId>,
        may_pair: impl Fn(MemberId, MemberId) -> bool,
    ) -> Option<Trade> {
        let mut owners_of = BTreeMap::<_, Vec<_>>::new();
        let mut heavy = Vec::new();
        for (&owner, &standby) in by_owner {
            owners_of.entry(standby).or_default().push(owner);
            let burden = self.of(owner, standby).map(|burden| burden.least);
            let burden = burden.filter(|&burden| burden > BEARABLE);
            heavy.extend(burden.map(|burden| (burden, owner, standby)));
        }
        heavy.sort_by(|a, b| b.0.total_cmp(&a.0));
        let after = |owner, standby| {
            self.of(owner, standby).filter(|_| may_pair(owner, standby)).map(|burden| burden.most)
        };
        heavy.into_iter().find_map(|(burden, owner, former)| {
            let trades = self.capacities.keys().filter_map(|&standby| {
                let partner = match owners_of.get(&standby).map(Vec::as_slice) {
                    None => None,
                    Some(&[partner]) => Some(partner),
                    Some(_) => return None,
                };
                let partners_burden =
                    partner.map_or(Some(0.0), |partner| after(partner, former))?;
                let worst = after(owner, standby)?.max(partners_burden);
                Some((worst, Trade { owner, former, standby, partner }))
            });
            let (worst, trade) = trades.min_by(|a, b| a.0.total_cmp(&b.0))?;
            (worst < burden * (1.0 - 2.0 * MARGIN)).then_some(trade)
        })
    }
}
