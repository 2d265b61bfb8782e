//! Which node is offered a range's task next.
//!
//! No node keeps an estimate of another's load. A worker with a long queue declines, and says how long
//! that is. A task costs more away from its usual worker's caches, so it moves only to a much shorter
//! queue. In a cluster that is evenly busy nothing moves, and no query gets dearer.

use treering_core::Error;
use treering_map::MemberId;
use xxhash_rust::xxh3::xxh3_64;

/// A task stays with its usual worker behind this many queries for each core.
pub const USUAL_BACKLOG: f32 = 3.0;
/// About how many times as much it costs elsewhere.
const COST_OF_MOVING: f32 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Choice {
    pub worker: Option<MemberId>,
    /// The worker declines if more queries than this wait for each of its cores.
    pub most_backlog: Option<u32>,
}

impl Choice {
    pub const QUERIER: Self = Self { worker: None, most_backlog: None };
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
    /// It is not to be [gathered](super::gathering) again.
    pub is_spread: bool,
    /// The usual workers of its query's gathered tasks.
    pub gathering: Vec<MemberId>,
}

impl Tried {
    pub fn by(task: &[u8]) -> Self {
        Self { seed: xxh3_64(task), ..Self::default() }
    }

    /// The `others` that could run it are in an order on which all queriers agree.
    ///
    /// It asks the first of them, one of the next two, one of the next four, and so on. So few caches
    /// fill while few are needed, any may get a share, and a cluster that is all busy is asked little.
    pub fn choose(&self, usual: MemberId, others: &[MemberId]) -> Choice {
        let backlog = |id| self.busy.iter().find(|busy| busy.0 == id).map(|busy| busy.1);
        let tiers = (0..).map(|tier| (1 << tier) - 1..others.len().min((2 << tier) - 1));
        let mut asked = (tiers.take_while(|tier| !tier.is_empty()))
            .map(|tier| others[tier.start + self.seed as usize % tier.len()]);
        let (worker, most) = match (asked.find(|&id| backlog(id).is_none()), backlog(usual)) {
            (None, _) => (usual, None),
            (Some(_), None) => (usual, Some(USUAL_BACKLOG)),
            (Some(other), Some(backlog)) => (other, Some(backlog / COST_OF_MOVING)),
        };
        Choice { worker: Some(worker), most_backlog: most.map(|limit| limit as u32) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Those of so many nodes that are asked, in turn. Node 0 is the usual one.
    fn asked(task: u8, nodes: u64, backlog: impl Fn(u64) -> f32) -> Vec<u64> {
        let mut tried = Tried::by(&[task]);
        let mut asked = Vec::new();
        loop {
            let choice = tried.choose(MemberId(0), &Vec::from_iter((1..nodes).map(MemberId)));
            let worker = choice.worker.unwrap();
            asked.push(worker.0);
            if choice.most_backlog.is_none_or(|most| backlog(worker.0) <= most as f32) {
                return asked;
            }
            tried.busy.push((worker, backlog(worker.0)));
        }
    }

    #[test]
    fn a_task_leaves_its_caches_only_for_a_much_shorter_queue() {
        let with = |backlogs: [f32; 2]| asked(0, 2, |node| backlogs[node as usize]);
        assert_eq!(with([3.0, 0.0]), [0]);
        assert_eq!(with([4.0, 0.0]), [0, 1]);
        assert_eq!(with([12.0, 4.0]), [0, 1]);
        assert_eq!(with([12.0, 5.0]), [0, 1, 0]);
        assert_eq!(asked(0, 1, |_| 99.0), [0]);
    }

    #[test]
    fn a_long_queue_spills_to_the_same_idle_node_and_then_to_any() {
        let busy_below = |idle| move |node| if node < idle { 9.0 } else { 0.0 };
        let taker = |task, idle| asked(task, 48, busy_below(idle)).pop().unwrap();
        let takers = |idle| BTreeSet::from_iter((0..=255).map(|task| taker(task, idle)));
        assert_eq!(takers(1), [1].into());
        assert_eq!(takers(32), (32..48).collect());
    }

    #[test]
    fn a_cluster_that_is_all_busy_is_asked_little() {
        let asked = asked(0, 48, |_| 9.0);
        assert_eq!((asked.len(), asked.last()), (8, Some(&0)));
    }
}
