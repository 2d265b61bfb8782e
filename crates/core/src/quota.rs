//! A limit on series that holds for the whole cluster, although a metric's series lie on few writers.
//!
//! Writers tell one node what they use, and it deals out the rest. The shares of the writers that it hears
//! never pass the limit. A writer that has used its share makes the sender wait, and refuses only once none is left.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// An epoch, and a tenant's seed.
pub type Quota = (u32, u64);

/// One writer's use of a quota.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Use {
    pub limit: usize,
    pub used: usize,
    /// What it may take before it has the answer.
    pub held: usize,
    /// A series is waiting for room.
    pub wants_more: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What the writer may have for now.
    pub share: usize,
    /// The limit, less what the others use.
    pub reach: usize,
    /// How many use the quota.
    pub writers: usize,
}

/// What a writer last used, and was granted.
struct Holder {
    /// Zero while its series may have passed to another writer.
    used: usize,
    share: usize,
}

pub struct Dealer<W>(BTreeMap<Quota, BTreeMap<W, Holder>>);

impl<W> Default for Dealer<W> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<W: Copy + Ord> Dealer<W> {
    /// Takes in all of a writer's uses, and grants it nothing more unless it `has_heard_all` others.
    pub fn deal(
        &mut self,
        writer: W,
        uses: &BTreeMap<Quota, Use>,
        has_heard_all: bool,
    ) -> BTreeMap<Quota, Grant> {
        self.0.retain(|quota, holders| {
            let share = holders.remove(&writer).map_or(0, |own| own.share);
            if uses.get(quota).is_some_and(|own| own.used > share) {
                // It has taken over series. Nothing is refused for another's until that says it has them still.
                holders.values_mut().for_each(|other| other.used = 0);
            }
            !holders.is_empty()
        });
        let grant = |(&quota, &Use { limit, used, held, wants_more }): (&Quota, &Use)| {
            let others = self.0.entry(quota).or_default();
            let (their_use, their_shares) =
                others.values().fold((0, 0), |all, own| (all.0 + own.used, all.1 + own.share));
            let (reach, writers) = (limit.saturating_sub(their_use), others.len() + 1);
            let free = reach.saturating_sub(used) * usize::from(has_heard_all);
            // Those that grow slowly keep a quarter of the rest between them, and so seldom wait.
            let more = if wants_more { free } else { free / 4 / writers };
            let share = (used + more).min(limit.saturating_sub(their_shares)).max(used);
            others.insert(writer, Holder { used, share: share.max(held) });
            (quota, Grant { share, reach, writers })
        };
        uses.iter().map(grant).collect()
    }

    pub fn forget(&mut self, writer: W) {
        self.deal(writer, &BTreeMap::new(), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_that_were_taken_over_count_once_and_the_limit_still_holds() {
        let mut dealer = Dealer::default();
        let mut report = |writer: char, used| {
            let uses = [((0, 0), Use { limit: 100, used, held: used, wants_more: false })];
            dealer.deal(writer, &uses.into(), true)[&(0, 0)]
        };
        report('a', 50);
        report('b', 40);
        report('a', 50);
        // The first dies, and its standby has its series.
        let standby = report('c', 50);
        assert!(standby.reach > 50 && standby.share == 50, "{standby:?}");
        assert_eq!(report('b', 40).reach, 50);
        assert_eq!(report('c', 50).reach, 60);
    }
}
