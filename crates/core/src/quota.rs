//! A limit on series that holds for the whole cluster, although a metric's series lie on few writers.
//!
//! Writers tell one node what they use, and it deals out the rest. All that it has dealt never passes
//! the limit. A writer that has used its share makes the sender wait, and refuses only once none is left.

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

/// What each writer last used, and was granted.
pub struct Dealer<W>(BTreeMap<Quota, BTreeMap<W, (usize, usize)>>);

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
        self.0.retain(|_, holders| {
            holders.remove(&writer);
            !holders.is_empty()
        });
        let grant = |(&quota, &Use { limit, used, held, wants_more }): (&Quota, &Use)| {
            let others = self.0.entry(quota).or_default();
            let (their_use, their_shares) =
                others.values().fold((0, 0), |all, own| (all.0 + own.0, all.1 + own.1));
            let (reach, writers) = (limit.saturating_sub(their_use), others.len() + 1);
            let free = reach.saturating_sub(used) * usize::from(has_heard_all);
            // Those that grow slowly keep a quarter of the rest between them, and so seldom wait.
            let more = if wants_more { free } else { free / 4 / writers };
            let share = (used + more).min(limit.saturating_sub(their_shares)).max(used);
            others.insert(writer, (used, share.max(held)));
            (quota, Grant { share, reach, writers })
        };
        uses.iter().map(grant).collect()
    }

    pub fn forget(&mut self, writer: W) {
        self.deal(writer, &BTreeMap::new(), false);
    }
}
