//! Keeps an aggregate's seconds in blocks, and answers a graph from them.
//!
//! Each block is cached, checked and locked by itself. So a long graph's first fill holds up no short
//! one, what it has finished outlasts its failure, and blocks that nobody reads are evicted.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::future::try_join_all;
use itertools::Itertools;
use tokio::sync::{Mutex, OwnedMutexGuard};
use treering_core::{Result, Signal, Survey};
use treering_engine::{
    Shard,
    results::{Known, Results, Stepped, count_build, count_hit},
};
use treering_eval::{Grid, Move};
use treering_files::Weigh;

use super::{Columns, Reduce, SECOND_MS, Shape, plain_sums};

const BLOCK_SECONDS: i64 = 240;
/// The newest steps may lie in two blocks, and are still read in one scan.
const FIRST_ROUND_BLOCKS: usize = 2;
/// Bounds a scan's steps, and so its memory.
const MAX_ROUND_BLOCKS: usize = 8;

/// An aggregate at each of [`BLOCK_SECONDS`] seconds.
pub struct Block {
    seconds: Arc<Mutex<Seconds>>,
    bytes: AtomicUsize,
}

struct Seconds {
    sums: Reduce,
    /// Its steps are seconds since 1970.
    known: Known,
    /// From this second on, all that had come by then were once computed. It is past the block's end at first.
    filled_from: i64,
}

impl Weigh for Block {
    fn weight_bytes(&self) -> usize {
        size_of::<(Self, Seconds)>() + BLOCK_SECONDS as usize + self.bytes.load(Relaxed)
    }
}

/// A block that one task has to itself.
struct Held {
    key: u128,
    block: Arc<Block>,
    seconds: OwnedMutexGuard<Seconds>,
}

/// One task's use of standing sums.
pub struct Reading<'a> {
    pub shard: &'a Shard,
    pub results: &'a Results,
    pub shape: &'a Shape,
    /// Names the shape, and with a block's number, that block.
    pub key: u128,
    pub task: &'a Columns,
    /// The task with a step of one second.
    pub by_second: Columns,
}

impl Reading<'_> {
    /// The task's aggregate, or `None` if its seconds cannot be kept.
    ///
    /// It goes from the newest block to the oldest, in rounds. Each scan pays for finding its series
    /// again, so a round after one that filled blocks is twice as long.
    pub async fn sums(&self) -> Result<Option<Reduce>> {
        let ends = self.task.ends();
        let mut numbers =
            ends.start / SECOND_MS / BLOCK_SECONDS..ends.end() / SECOND_MS / BLOCK_SECONDS + 1;
        let Some(mut survey) = self.survey().await? else { return Ok(None) };
        let is_pass = self.shape.take_pass();
        let mut sums = self.task.reduce.clone();
        let mut round_blocks = FIRST_ROUND_BLOCKS;
        let mut is_hit = false;
        while !numbers.is_empty() {
            let mut round = Vec::new();
            for number in numbers.by_ref().rev().take(round_blocks) {
                round.push(self.hold(number, &mut survey).await?);
            }
            round.reverse();
            let is_filled = |held: &Held| held.seconds.filled_from <= self.first_second(held);
            let fills = !round.iter().all(is_filled);
            is_hit |= round.iter().any(is_filled);
            let used_before = self.shard.query.used_by_now();
            if !self.complete(&mut round, fills || is_pass).await? {
                return Ok(None);
            }
            if fills {
                count_build("sums", self.shard.query.used_by_now() - used_before);
            }
            for Held { seconds, .. } in &round {
                let moves = Move::between(grid_of(seconds.known.steps()), ends);
                sums.copy_steps(&seconds.sums, moves, ends.len);
                self.shard.query.record(|stats| stats.merge(seconds.known.reach()));
            }
            if fills {
                round_blocks = (2 * round_blocks).min(MAX_ROUND_BLOCKS);
            }
        }
        is_hit.then(count_hit);
        Ok(Some(sums))
    }

    /// The seconds that a graph of this length could ask for now, in any phase. Before a cutover, they end with it.
    fn seconds(&self) -> Range<i64> {
        let ends = self.task.ends();
        let first_ms = ends.start - ends.start % ends.step;
        first_ms / SECOND_MS..(ends.end() / ends.step + 1) * ends.step / SECOND_MS
    }

    /// The first of those in a block.
    fn first_second(&self, held: &Held) -> i64 {
        held.seconds.known.steps().start.max(self.seconds().start)
    }

    /// Of all the seconds that it may use or compute.
    async fn survey(&self) -> Result<Option<Survey>> {
        let time = self.by_second.at(self.seconds()).time().widened(self.shape.margin_nanos(0));
        self.shard.survey(Signal::Metrics, time).await
    }

    /// Waits for a block, and forgets the seconds of it that have changed.
    async fn hold(&self, number: i64, survey: &mut Survey) -> Result<Held> {
        let first = number * BLOCK_SECONDS;
        let key = self.key ^ number as u128;
        let block = self.results.kept_or(key, || {
            let seconds = Seconds {
                sums: self.task.reduce.clone(),
                known: Known::none(first..first + BLOCK_SECONDS),
                filled_from: i64::MAX,
            };
            Block { seconds: Arc::new(seconds.into()), bytes: 0.into() }
        });
        let mut seconds = block.seconds.clone().lock_owned().await;
        let known = &mut seconds.known;
        let wanted = self.seconds();
        let used = first.max(wanted.start)..known.steps().end.min(wanted.end);
        // Another task may have found HA pairs since the survey, whose seconds look further than it did.
        if !survey.time.covers(known.time_to_survey(&self.by_second.at(used.clone()))) {
            self.shape.margin_nanos(known.margin_nanos);
            *survey = self.survey().await?.expect("it has given a survey");
        }
        known.update(survey, &self.by_second, &used);
        Ok(Held { key, block, seconds })
    }

    /// Computes the task's steps that some rising blocks lack, or `every_second` that they lack in its
    /// time. Returns whether those could be kept.
    async fn complete(&self, round: &mut [Held], every_second: bool) -> Result<bool> {
        let task = if every_second { &self.by_second } else { self.task };
        let wanted = match every_second {
            true => grid_of(self.first_second(&round[0])..self.seconds().end),
            false => task.ends(),
        };
        let unknown = round.iter().flat_map(|held| {
            let known = &held.seconds.known;
            let steps = known.steps();
            Move::between(grid_of(steps.clone()), wanted)
                .filter(move |step| !known.get(steps.start + step.from as i64))
                .map(|step| wanted.numbers().start + step.to as i64)
        });
        // Steps whose windows overlap are read in one scan.
        let overlapping_steps = task.scan.source.windows().width_ms / wanted.step;
        let gaps = unknown.map(|step| step..step + 1).coalesce(|gap, next| {
            let is_near = next.start - gap.end <= overlapping_steps;
            if is_near { Ok(gap.start..next.end) } else { Err((gap, next)) }
        });
        let gaps = Vec::from_iter(gaps);
        let replies = gaps.iter().map(|gap| self.shard.compute(task, gap.clone()));
        for (gap, reply) in gaps.iter().zip(try_join_all(replies).await?) {
            let Some(computed) = plain_sums(&reply)? else { return Ok(false) };
            let grid = wanted.numbered(gap.clone());
            round.iter_mut().for_each(|held| self.keep(held, &computed, grid));
        }
        for held in round.iter_mut().filter(|_| every_second) {
            held.seconds.filled_from = held.seconds.filled_from.min(self.first_second(held));
        }
        Ok(true)
    }

    /// Gives a block those of its seconds that were `computed` at the steps of `grid`.
    fn keep(&self, held: &mut Held, computed: &Reduce, grid: Grid) {
        let Seconds { sums, known, .. } = &mut *held.seconds;
        let steps = known.steps();
        let moves = Move::between(grid, grid_of(steps.clone()));
        sums.clear_steps(moves.clone());
        sums.copy_steps(computed, moves.clone(), BLOCK_SECONDS as usize);
        let stats = self.shard.query.stats();
        self.shape.margin_nanos(stats.margin_nanos);
        for step in moves {
            let second = steps.start + step.to as i64;
            known.learn(second..second + 1, &stats);
        }
        let bytes = sums.group_bytes();
        if held.block.bytes.swap(bytes, Relaxed) != bytes {
            self.results.keep(held.key, held.block.clone());
        }
    }
}

fn grid_of(seconds: Range<i64>) -> Grid {
    let len = (seconds.end - seconds.start) as usize;
    Grid { start: seconds.start * SECOND_MS, step: SECOND_MS, len }
}
