//! Which node is offered a range's task next.
//!
//! No node keeps an estimate of another's load. A worker with no idle core declines at once, and says
//! how long its queue is. Those that hold the range's recent records are asked first, and then any other.

use treering_core::Error;
use treering_map::MemberId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A task asks no more of a range's followers than this.
const FOLLOWERS_ASKED: usize = 3;
/// A node that holds nothing of a range must fetch its files, and ask for its recent records. That is
/// slower than waiting behind fewer queries than this for each core.
const COLD_BACKLOG: f32 = 4.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Choice {
    pub worker: Option<MemberId>,
    /// If not, the worker must queue the task.
    pub is_offer: bool,
}

impl Choice {
    pub const QUERIER: Self = Self { worker: None, is_offer: false };
}

/// What has become of one task so far.
#[derive(Clone, Default)]
pub struct Tried {
    /// Spreads tasks over equal workers.
    seed: u64,
    /// They could not be reached, or fell silent.
    pub failed: Vec<MemberId>,
    /// They declined, each with its backlog.
    pub busy: Vec<(MemberId, f32)>,
    /// Why a worker shed it.
    pub refusal: Option<Error>,
}

impl Tried {
    pub fn by(task: &[u8]) -> Self {
        Self { seed: xxh3_64(task), ..Self::default() }
    }

    /// The `usual` worker has the files and results in its caches, so it goes first. `ranked` gives every
    /// worker, in an order on which all queriers agree.
    pub fn choose(
        &self,
        usual: MemberId,
        mut holders: Vec<MemberId>,
        ranked: impl FnOnce() -> Vec<MemberId>,
    ) -> Choice {
        holders.retain(|&id| id != usual);
        holders.sort_by_key(|id| xxh3_64_with_seed(&id.0.to_le_bytes(), self.seed));
        holders.truncate(FOLLOWERS_ASKED);
        holders.insert(0, usual);
        let warm = match self.next_of(&holders) {
            Ok(offer) => return offer,
            Err(least_busy) => least_busy,
        };
        let cold = match warm.is_some_and(|(_, backlog)| backlog < COLD_BACKLOG) {
            true => None,
            false => match self.next_of(&self.stand_ins(ranked(), &holders)) {
                Ok(offer) => return offer,
                Err(least_busy) => least_busy.map(|(id, backlog)| (id, backlog + COLD_BACKLOG)),
            },
        };
        Choice { worker: least_busy(warm.into_iter().chain(cold)).unzip().0, is_offer: false }
    }

    /// An offer to the first that has had none, or else the least busy.
    fn next_of(&self, workers: &[MemberId]) -> Result<Choice, Option<(MemberId, f32)>> {
        match workers.iter().find(|&&id| self.busy.iter().all(|busy| busy.0 != id)) {
            Some(&id) => Ok(Choice { worker: Some(id), is_offer: true }),
            None => {
                Err(least_busy(self.busy.iter().copied().filter(|own| workers.contains(&own.0))))
            }
        }
    }

    /// The first in rank, one of the next two, one of the next four, and so on. So few caches fill while
    /// few are needed, any node may get a share, and a cluster that is all busy is asked little.
    fn stand_ins(&self, mut ranked: Vec<MemberId>, holders: &[MemberId]) -> Vec<MemberId> {
        ranked.retain(|id| !holders.contains(id));
        let tiers = (0..).map(|tier| (1 << tier) - 1..ranked.len().min((2 << tier) - 1));
        let tiers = tiers.take_while(|tier| !tier.is_empty());
        tiers.map(|tier| ranked[tier.start + self.seed as usize % tier.len()]).collect()
    }
}

fn least_busy(workers: impl Iterator<Item = (MemberId, f32)>) -> Option<(MemberId, f32)> {
    workers.min_by(|a, b| a.1.total_cmp(&b.1))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Those of 48 nodes that are asked, in turn. Node 0 owns the range, and node 1 follows it.
    fn asked(task: u8, backlog: impl Fn(u64) -> f32) -> Vec<u64> {
        let (mut tried, mut asked) = (Tried::by(&[task]), Vec::new());
        loop {
            let ranked = || (0..48).map(MemberId).collect();
            let Choice { worker, is_offer } = tried.choose(MemberId(0), vec![MemberId(1)], ranked);
            let worker = worker.unwrap();
            asked.push(worker.0);
            if !is_offer || backlog(worker.0) == 0.0 {
                return asked;
            }
            tried.busy.push((worker, backlog(worker.0)));
        }
    }

    #[test]
    fn a_task_stays_with_the_data_while_the_queue_there_is_short() {
        assert_eq!(asked(0, |_| 0.0), [0]);
        assert_eq!(asked(0, |node| if node == 0 { 1.0 } else { 0.0 }), [0, 1]);
        assert_eq!(asked(0, |node| [2.0, 1.0, 0.0][node.min(2) as usize]), [0, 1, 1]);
    }

    #[test]
    fn a_long_queue_spills_to_the_same_idle_node_and_then_to_any() {
        let busy_below = |idle| move |node| if node < idle { 9.0 } else { 0.0 };
        let takers = |idle| {
            BTreeSet::from_iter((0..=255).map(|task| asked(task, busy_below(idle)).pop().unwrap()))
        };
        assert_eq!(takers(2), [2].into());
        assert_eq!(takers(33), (33..48).collect());
    }

    #[test]
    fn a_cluster_that_is_all_busy_is_asked_little() {
        let asked = asked(0, |_| 9.0);
        assert_eq!((asked.len(), asked.last()), (9, Some(&0)));
    }
}
