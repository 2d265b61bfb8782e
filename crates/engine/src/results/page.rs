//! Searches for the newest matches, which keep what they found. Asked again, one reads only the times that
//! were written since, and those further back if it still lacks matches.

use std::{collections::HashSet, sync::Arc};

use serde::{Deserialize, Serialize};
use treering_core::{Result, Signal, TimeRange, Timestamp};
use treering_files::Weigh;

use super::{Stretch, Timed, Timeline};
use crate::Shard;

/// Searching a few known times again costs less than planning more searches than this.
const MAX_SEARCHES: usize = 3;

/// A record that a search has found. Whether it matches must depend on no other record.
pub trait Match: Clone + Weigh {
    fn time(&self) -> Timestamp;

    /// Matches with one subject count as one towards a limit, as the spans of a trace do.
    fn subject(&self) -> Option<u128> {
        None
    }
}

/// What a search found in some time. Only what has read the records can tell from when it is complete.
#[derive(Serialize, Deserialize)]
pub struct Page<M> {
    /// Oldest first. Among them are the search's best, up to its limit.
    pub matches: Vec<M>,
    /// Every match from this time on is there. It is the start of the time, unless the limit was reached.
    pub complete_from: Timestamp,
}

struct Matches<M>(Vec<M>);

impl<M: Match> Weigh for Matches<M> {
    fn weight_bytes(&self) -> usize {
        self.0.iter().map(Weigh::weight_bytes).sum()
    }
}

impl<M: Match> Timed for Matches<M> {
    fn join(stretches: &[Stretch<Self>]) -> Self {
        Self(within(stretches, TimeRange::ALL).cloned().collect())
    }
}

/// Oldest first.
fn within<M: Match>(
    stretches: &[Stretch<Matches<M>>],
    time: TimeRange,
) -> impl DoubleEndedIterator<Item = &M> {
    stretches.iter().flat_map(move |stretch| {
        let all = &stretch.value.0;
        let time = stretch.time.intersect(time);
        let start = all.partition_point(|found| found.time() < time.start);
        &all[start..all.partition_point(|found| found.time() < time.end).max(start)]
    })
}

/// The time from which there are `limit` subjects, if there are so many.
fn cut<'a, M: Match>(
    oldest_first: impl DoubleEndedIterator<Item = &'a M>,
    limit: usize,
) -> Option<Timestamp> {
    let mut seen = HashSet::new();
    let mut counted = oldest_first
        .rev()
        .filter(|found| found.subject().is_none_or(|subject| seen.insert(subject)));
    counted.nth(limit.max(1) - 1).map(Match::time)
}

impl Shard {
    /// Gives `reply` some matches within `time`, oldest first, among which are the best `limit`.
    ///
    /// `search` looks for as many in a part of that time. `question` is all else that it depends on.
    pub async fn newest<M: Match, F: Future<Output = Result<Page<M>>>, R>(
        &self,
        (signal, time): (Signal, TimeRange),
        (question, limit): (impl Serialize, usize),
        search: impl Fn(TimeRange) -> F,
        reply: impl FnOnce(Vec<&M>) -> R,
    ) -> Result<R> {
        let results = self.databases.results();
        let survey = match results {
            Some(_) => self.survey(signal, time).await?,
            None => None,
        };
        let Some((results, survey)) = results.zip(survey) else {
            return Ok(reply(search(time).await?.matches.iter().collect()));
        };
        let mut timeline = Timeline::open(results, self, &(question, limit), &survey, time);
        let mut searches_left = MAX_SEARCHES;
        // The last search's best matches of the instant at which it stopped.
        let mut ties = Vec::<M>::new();
        loop {
            let last_gap = timeline.gaps().ranges().last().copied();
            let known = TimeRange::new(last_gap.map_or(time.start, |gap| gap.end), time.end);
            ties.retain(|tie| tie.time().plus_nanos(1) == known.start);
            let found = || ties.iter().chain(within(timeline.stretches(), known));
            if let Some(cut) = cut(found(), limit) {
                timeline.stop_at(cut);
                return Ok(reply(found().skip_while(|found| found.time() < cut).collect()));
            }
            if last_gap.is_none() {
                return Ok(reply(found().collect()));
            }
            let Some(claim) = timeline.claim_newest(searches_left).await else { continue };
            let part = claim.times[0];
            let Page { mut matches, complete_from } = search(part).await?;
            let complete_from = complete_from.max(part.start);
            ties = matches
                .drain(..matches.partition_point(|found| found.time() < complete_from))
                .collect();
            searches_left = searches_left.saturating_sub(1).max(1);
            timeline.add(TimeRange::new(complete_from, part.end), Arc::new(Matches(matches)));
        }
    }
}
