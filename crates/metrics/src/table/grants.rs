//! A writer's shares of the tenants' limits for the whole cluster.
//!
//! A grant speaks of the tables that were in the report which it answers. One that has come or gone since
//! changes neither the writer's room for new series, nor whether the tenant is at its limit.

use std::collections::BTreeMap;

use treering_core::quota::{Grant, Quota, Use, ceiling};

#[derive(Debug, Default)]
pub struct Grants {
    granted: BTreeMap<Quota, (Grant, Reported)>,
    /// The last report, which may never be answered.
    reported: BTreeMap<Quota, Reported>,
    /// The series that have found no share since then.
    waiting: BTreeMap<Quota, usize>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Reported {
    usage: Use,
    /// The series that have come with their tables since, less those that have gone.
    moved: isize,
}

/// What a grant allows.
pub struct Allowance {
    pub left: usize,
    /// For series that reach the present from over an hour behind. They were admitted at their own
    /// time, so they have a whole limit beside the series that began meanwhile, and need no share.
    pub left_to_catch_up: usize,
    /// The tenant is known to have reached its limit.
    pub is_at_limit: bool,
    /// The tenant is known to have used the room beside its runaways too.
    pub is_at_ceiling: bool,
}

impl Grants {
    pub fn note_move(&mut self, quota: Quota, series: isize) {
        self.granted.entry(quota).and_modify(|granted| granted.1.moved += series);
        self.reported.entry(quota).or_default().moved += series;
    }

    pub fn note_waiting(&mut self, quota: Quota, series: usize) {
        *self.waiting.entry(quota).or_default() += series;
    }

    /// Completes the counts of a report.
    pub fn report(&mut self, uses: &mut BTreeMap<Quota, Use>) {
        for (quota, waiting) in std::mem::take(&mut self.waiting) {
            uses.entry(quota).or_default().waiting = waiting;
        }
        for (&quota, (grant, then)) in &self.granted {
            uses.entry(quota).or_default().held = grant.share.saturating_add_signed(then.moved);
        }
        self.reported =
            uses.iter().map(|(&of, &usage)| (of, Reported { usage, moved: 0 })).collect();
    }

    /// Takes the answer to the last report.
    pub fn set(&mut self, grants: BTreeMap<Quota, Grant>) {
        let then = |quota| self.reported.get(&quota).copied().unwrap_or_default();
        self.granted = grants.into_iter().map(|(of, grant)| (of, (grant, then(of)))).collect();
    }

    pub fn allowance(&self, quota: Quota, limit: usize, used: usize) -> Allowance {
        let (Grant { share, others }, Reported { usage, moved }) =
            self.granted.get(&quota).copied().unwrap_or_default();
        let used = used.saturating_add_signed(-moved);
        // Series that are yet to be reported are left out, since they may raise the ceiling.
        let all = others.map(|of| (usage.used.min(used) + of.used, usage.runaway + of.runaway));
        let known = used + others.map_or(0, |of| of.used);
        Allowance {
            left_to_catch_up: ceiling(limit, limit).saturating_add(limit).saturating_sub(known),
            left: share.saturating_sub(used),
            is_at_limit: all.is_some_and(|(used, _)| used >= limit),
            is_at_ceiling: all.is_some_and(|(used, runaway)| used >= ceiling(limit, runaway)),
        }
    }
}
