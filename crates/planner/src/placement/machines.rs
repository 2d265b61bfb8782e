//! What each member's machine can do, and which members hold the others back.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use treering_map::MemberId;

use super::{
    FULL,
    loads::MEMORY,
    trend::{Extent, Trend, nth_highest},
};
use crate::Roster;

/// Steal under the first share is usual, and at the second a node is worth next to nothing. It stalls
/// threads that others wait for, and what is left must first do the node's work as a gateway and a standby.
const STEAL: Range<f64> = 0.2..0.55;
const LEAST_WORTH: f64 = 0.1;
const FIT_WORTH: f64 = 0.8;
/// Steal that more than one member in this many has is usual too, since the others could not do their work.
const STOLEN_ONE_IN: usize = 8;
/// Steal falls once a guest has less to do, so the worst is forgotten only over this long.
const STEAL_MEMORY: Duration = Duration::from_secs(300);

#[derive(Clone, Copy)]
pub(super) struct Machine {
    /// The cores that the member gets.
    pub cores: Trend,
    pub busy_cores: Trend,
    pub query_cores: Trend,
    /// The share of its cores that more work would find free.
    pub spare: Trend,
    /// The cores that it was started with.
    size: f64,
    /// The share of those that is stolen beyond the usual, and the largest such share, which fades.
    steal: Extent,
    worst_steal: f64,
    supplied_cores: Extent,
}

/// The share of a node that is left by so much steal.
fn worth(steal: f64) -> f64 {
    ((STEAL.end - steal) / (STEAL.end - STEAL.start)).clamp(LEAST_WORTH, 1.0)
}

impl Machine {
    /// What steal has left of it at its worst, in the last minutes.
    pub fn least_worth(&self) -> f64 {
        worth(self.worst_steal)
    }

    /// What steal has left of it at its best, in the last half minute.
    pub fn most_worth(&self) -> f64 {
        worth(self.steal.least())
    }

    /// Whether steal has spared it for the last minutes. A machine that has had much will have it again.
    pub fn is_fit(&self) -> bool {
        self.least_worth() >= FIT_WORTH
    }

    /// The cores by which it is given databases.
    pub fn least_capacity(&self) -> f64 {
        self.cores.lasting.min(self.size * self.least_worth())
    }

    /// The cores by which it keeps databases.
    pub fn most_capacity(&self) -> f64 {
        self.supplied_cores.most().min(self.size * self.most_worth()).max(self.least_capacity())
    }
}

/// Whether a member is full while the usual one has over twice as much to spare. Nearly every write waits
/// for such a member.
pub(super) fn is_bottleneck(spare: f64, usual_spare: f64) -> bool {
    spare < (1.0 - FULL).min(usual_spare / 2.0)
}

#[derive(Default)]
pub(super) struct Machines {
    pub by_member: BTreeMap<MemberId, Machine>,
    /// The median of the writers.
    pub usual_spare: Trend,
}

impl Machines {
    /// `kept` is the share of each average that has not faded since the last call.
    pub fn update(&mut self, roster: &Roster, kept: f64, now: Duration) {
        self.by_member.retain(|id, _| roster.peers.contains_key(id));
        let beats = || roster.peers.values().map(|peer| &peer.last);
        let steals = beats().map(|beat| f64::from(beat.stolen));
        let usual_steal = nth_highest(steals, roster.peers.len().div_ceil(STOLEN_ONE_IN));
        let excused_steal = (usual_steal.unwrap_or(0.0) - STEAL.start).max(0.0);
        let steal_kept = kept.powf(MEMORY.div_duration_f64(STEAL_MEMORY));
        for beat in beats() {
            let cores = f64::from(beat.cores * beat.supply);
            let steal = f64::from(beat.stolen) - excused_steal;
            let machine = self.by_member.entry(beat.from).or_insert(Machine {
                cores: Trend::steady(cores),
                busy_cores: Trend::default(),
                query_cores: Trend::default(),
                spare: Trend::steady(beat.spare.into()),
                size: beat.cores.into(),
                steal: Extent::steady(steal, now),
                worst_steal: 0.0,
                supplied_cores: Extent::steady(cores, now),
            });
            let query_cores = beat.query_cores.iter().map(|&(_, cores)| f64::from(cores)).sum();
            machine.steal.note(steal, now);
            machine.worst_steal = steal.max(machine.worst_steal * steal_kept);
            machine.supplied_cores.note(cores, now);
            machine.cores.note(cores, kept);
            machine.busy_cores.note(f64::from(beat.cores * beat.busy), kept);
            machine.query_cores.note(query_cores, kept);
            machine.spare.note(beat.spare.into(), kept);
        }
        let writers = beats().filter(|beat| beat.member.roles.writer);
        let spares = Vec::from_iter(writers.map(|beat| self.by_member[&beat.from].spare));
        let median = |figure: fn(&Trend) -> f64| {
            nth_highest(spares.iter().map(figure), spares.len().saturating_sub(1) / 2)
        };
        self.usual_spare = Trend {
            recent: median(|spare| spare.recent).unwrap_or(0.0),
            lasting: median(|spare| spare.lasting).unwrap_or(0.0),
        };
    }

    /// Whether a member should hand databases over without waiting to see that an imbalance lasts: steal
    /// has taken most of it, or it has long been a bottleneck.
    pub fn is_in_trouble(&self, id: MemberId) -> bool {
        self.by_member.get(&id).is_some_and(|machine| {
            machine.least_worth() < 1.0 - FULL
                || is_bottleneck(machine.spare.most(), self.usual_spare.least())
        })
    }
}
