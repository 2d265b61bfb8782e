//! What each member's machine can do, and which members hold the others back.

use std::{collections::BTreeMap, time::Duration};

use treering_map::MemberId;

use super::{
    FULL,
    trend::{Extent, Trend, nth_highest},
};
use crate::Roster;

#[derive(Clone, Copy)]
pub(super) struct Machine {
    /// The cores that the member gets.
    pub cores: Trend,
    pub busy_cores: Trend,
    pub query_cores: Trend,
    /// The share of its cores that more work would find free.
    pub spare: Trend,
    supplied_cores: Extent,
}

impl Machine {
    /// The cores by which it keeps databases. It is given them by its average.
    pub fn most_cores(&self) -> f64 {
        self.supplied_cores.most().max(self.cores.lasting)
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
        for beat in beats() {
            let cores = f64::from(beat.cores * beat.supply);
            let machine = self.by_member.entry(beat.from).or_insert(Machine {
                cores: Trend::steady(cores),
                busy_cores: Trend::default(),
                query_cores: Trend::default(),
                spare: Trend::steady(beat.spare.into()),
                supplied_cores: Extent::steady(cores, now),
            });
            let query_cores = beat.query_cores.iter().map(|&(_, cores)| f64::from(cores)).sum();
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
}
