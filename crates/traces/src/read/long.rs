//! Finds the traces that may last long, by joining the trace indexes of all epochs.
//!
//! A trace may have spans in any file, so no file knows its duration. But the indexes are in key
//! order and have each entry's lifetime, so one pass over them bounds every trace's.

use std::{cmp::Reverse, sync::Arc};

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use treering_core::{
    Charge, Key, KeyRange, KeySet, Progress, Result, TimeRange, Timestamp, budget,
};
use treering_engine::Snapshot;

use super::{
    Reader, Search, Spans, Unit,
    search::{few_keys, units},
    snapshots,
    unit::Share,
};
use crate::{
    Filter,
    head::Wanted,
    index::{
        first_indexed, is_spare,
        lifetimes::{self, LEAST_LONG_NANOS, Lifetime, Timed},
    },
    segment::directory::duration_class,
    summary::{INDEX, Summary, has_spans, is_loss},
};

const MAX_TRACES: usize = 16 << 10;
const UNIT_TRACES: usize = 256;
/// The spans that no index has the lifetimes of are read, unless they are more than this.
const MAX_UNINDEXED_SPANS: u64 = 64 << 20;
const PARALLEL_UNITS: usize = 4;
const PAGES_PER_FETCH: usize = 2;
/// The most that those take once they are decoded.
const FETCH_BYTES: usize = 4 << 20;
const MAX_FETCHES: usize = 64;
const MEMORY_SHARES: usize = 16;
/// About so many entries are compared at a time, in a table of so many bits, which stays in the cache.
const WINDOW_ENTRIES: usize = 16 << 10;
const WINDOW_BITS: usize = 1 << 20;

impl Reader {
    /// Like [`Self::search`] for whole traces, of which those under `least_nanos` may be left out. The
    /// units cover only the times from the one that it returns. `None` if the indexes cannot tell.
    pub async fn search_long(
        &self,
        search: Search,
        least_nanos: u64,
    ) -> Result<Option<(Timestamp, Vec<Unit>)>> {
        if least_nanos < LEAST_LONG_NANOS || few_keys(&self.shard.keys).is_some() {
            return Ok(None);
        }
        let mut join = Join::new(least_nanos, self.shard.keys.clone(), search.time);
        if !self.join_indexes(&mut join).await? {
            return Ok(None);
        }
        join.keep_newest();
        let mut rest = &join.found[..];
        let mut units = Vec::new();
        while !rest.is_empty() {
            let unit_traces;
            // The newest may well be enough.
            (unit_traces, rest) =
                rest.split_at(rest.len().min(UNIT_TRACES).min(4 + 4 * units.len()));
            let reach =
                unit_traces.iter().map(|trace| trace.1).fold(TimeRange::EMPTY, TimeRange::hull);
            let plan = Self { reach, ..self.clone() }.new_plan(search.clone(), false);
            let share = Share::Keys(unit_traces.iter().map(|trace| trace.0).collect());
            units.extend(Unit { plan, time: reach, share }.within(join.time));
        }
        Ok(Some((join.time.start, units)))
    }

    /// About how many bytes [`Self::search_long`] would read.
    pub async fn long_search_bytes(&self) -> Result<u64> {
        let none =
            Wanted::Matches { filter: Filter::Or(Vec::new()), fields: Vec::new(), newest: Some(1) };
        let all = snapshots(&self.shard, TimeRange::ALL, &none).await?;
        let files = all.iter().flat_map(|database| database.0.list.iter());
        Ok(files.filter(|file| file.kind == INDEX || file.level == 0).map(|file| file.size).sum())
    }

    /// Returns whether the join has seen every span.
    async fn join_indexes(&self, join: &mut Join) -> Result<bool> {
        let wanted = Wanted::Matches { filter: Filter::All, fields: Vec::new(), newest: None };
        let mut fetches = Vec::new();
        let mut unindexed = Vec::new();
        for (snapshot, head) in snapshots(&self.shard, TimeRange::ALL, &wanted).await? {
            let list = snapshot.list.iter().filter(|file| file.time.overlaps(snapshot.bounds.time));
            let mut untimed = Vec::new();
            for file in list.clone().filter(|file| file.kind == INDEX && !is_spare(file)) {
                let Some(pages) = Summary::of(&snapshot.files, file)?.lifetimes else {
                    untimed.push(file.time);
                    continue;
                };
                let place = Arc::new((snapshot.files.clone(), file.clone()));
                for first in (0..pages.count()).step_by(PAGES_PER_FETCH) {
                    let end = pages.count().min(first + PAGES_PER_FETCH);
                    let last =
                        if end < pages.count() { pages.first_key(end) } else { file.keys.last };
                    if self.shard.keys.overlaps(KeyRange::new(pages.first_key(first), last)) {
                        fetches.push((pages.first_key(first), place.clone(), first..end));
                    }
                }
            }
            let first_indexed = first_indexed(snapshot.list.iter());
            let others = list.filter(|file| {
                has_spans(file)
                    && (file.level == 0
                        || file.sequence < first_indexed
                        || untimed.iter().any(|&time| file.time.overlaps(time)))
            });
            unindexed
                .push((Snapshot { list: others.cloned().collect(), ..snapshot }, head.matches));
        }
        let records =
            unindexed.iter().flat_map(|database| database.0.list.iter()).map(|file| file.records);
        if records.sum::<u64>() > MAX_UNINDEXED_SPANS {
            return Ok(false);
        }
        let mut charge = Charge::new(self.query());
        join.open.push(self.lifetimes_of(unindexed, &mut charge).await?.into_iter());

        fetches.sort_by_key(|fetch| fetch.0);
        let frontiers = fetches.iter().skip(1).map(|fetch| fetch.0).collect_vec();
        let room = self.query().limits().memory_bytes as usize / MEMORY_SHARES;
        let width = (room / FETCH_BYTES).clamp(1, MAX_FETCHES);
        let mut held = Charge::new(self.query());
        let progress = Progress::new(self.query());
        let count = fetches.len();
        let fetches = fetches.into_iter().map(|(_, place, pages)| {
            budget::spawn(async move { lifetimes::read(&place.0, &place.1, pages).await })
        });
        let mut fetched = stream::iter(fetches).buffered(width).enumerate().boxed();
        while let Some((at, entries)) = fetched.next().await {
            match entries {
                // The segments can still answer.
                Err(error) if is_loss(&error) => return Ok(false),
                entries => join.open.push(entries?.into_iter()),
            }
            let lengths = join.open.iter().map(ExactSizeIterator::len);
            let ahead = width.min(count - at) * lengths.clone().next_back().unwrap_or(0);
            held.raise_to(size_of::<Timed>() * (ahead + lengths.sum::<usize>()))?;
            if let Some(frontier) = frontiers.get(at).and_then(|next| next.0.checked_sub(1)) {
                join.advance_through(Key(frontier)).await;
            }
            progress.check((at + width) as f64 / count as f64)?;
        }
        join.advance_through(Key(u64::MAX)).await;
        Ok(true)
    }

    /// Reads every span of the snapshots' files and heads.
    async fn lifetimes_of(
        &self,
        databases: Vec<(Snapshot, Spans)>,
        charge: &mut Charge,
    ) -> Result<Vec<Timed>> {
        let plan = self.new_plan(Search::default(), true);
        let planned = units(&plan, databases.into_iter(), &[], TimeRange::ALL)?;
        let split = stream::iter(Vec::from_iter(planned.into_iter().map(Unit::split)));
        let split = split.buffer_unordered(MAX_FETCHES).try_concat().await?;
        let reads = split.into_iter().map(|unit| budget::spawn(unit.read()));
        let mut reads = stream::iter(reads).buffer_unordered(PARALLEL_UNITS).boxed();
        let seed = self.query().tenant().seed();
        let mut all = HashMap::default();
        while let Some(spans) = reads.try_next().await? {
            for (id, rows) in &spans.traces {
                let (first, last) = all.entry(Key::trace(seed, id)).or_insert((i64::MAX, i64::MIN));
                for row in rows.clone() {
                    let start = spans.starts[row].0;
                    let nanos = spans.durations_nanos[row];
                    *first = start.min(*first);
                    *last = start.saturating_add_unsigned(nanos).max(*last);
                }
            }
            charge.raise_to(all.capacity() * size_of::<Timed>())?;
        }
        let timed =
            |(key, (start, end))| Timed { key, sequence: 0, lifetime: Lifetime::new(start, end) };
        Ok(all.into_iter().map(timed).sorted_unstable().collect())
    }
}

struct Join {
    least_nanos: u64,
    keys: KeySet,
    /// The time searched, whose start rises when too many traces are found.
    time: TimeRange,
    /// What is left of each list of entries that has been fetched.
    open: Vec<std::vec::IntoIter<Timed>>,
    found: Vec<(Key, TimeRange)>,
}

impl Join {
    fn new(least_nanos: u64, keys: KeySet, time: TimeRange) -> Self {
        Self { least_nanos, keys, time, open: Vec::new(), found: Vec::new() }
    }

    /// Judges the traces up to a key, all of whose entries must be open.
    async fn advance_through(&mut self, frontier: Key) {
        let mut seen = Vec::new();
        let mut suspects = Vec::new();
        let least_class = duration_class(self.least_nanos);
        loop {
            self.open.retain(|list| list.len() > 0);
            let step = 1 + WINDOW_ENTRIES / self.open.len().max(1);
            let ahead = self.open.iter().filter_map(|list| Some(list.as_slice().get(step)?.key));
            let last = ahead.fold(frontier, Key::min);
            let windows = self.open.iter().map(|list| {
                &list.as_slice()[..list.as_slice().partition_point(|timed| timed.key <= last)]
            });
            let windows = windows.collect_vec();
            // Nearly every trace is short and has one entry, which a bit for each key shows.
            seen.clear();
            seen.resize(WINDOW_BITS / 64, 0u64);
            for window in &windows {
                for timed in *window {
                    let word = timed.key.0 as usize % WINDOW_BITS / 64;
                    let bit = 1 << (timed.key.0 % 64);
                    if seen[word] & bit != 0 || timed.lifetime.class() >= least_class {
                        suspects.push(timed.key);
                    }
                    seen[word] |= bit;
                }
            }
            suspects.sort();
            let lengths = windows.iter().map(|list| list.len()).collect_vec();
            let mut windows = windows;
            for key in suspects.drain(..).dedup() {
                let mut time = TimeRange::EMPTY;
                let mut entries = 0;
                let mut class = 0;
                for rest in &mut windows {
                    *rest = &rest[crate::source::gallop(rest, |timed| timed.key < key)..];
                    for timed in rest.iter().take_while(|timed| timed.key == key) {
                        time = time.hull(timed.lifetime.time());
                        class = timed.lifetime.class();
                        entries += 1;
                    }
                }
                let may_be_long = match entries {
                    1 => class >= least_class,
                    _ => {
                        time.end.0.abs_diff(time.start.0) >= self.least_nanos
                            || time.end == Timestamp::MAX
                    }
                };
                if may_be_long && time.overlaps(self.time) && self.keys.contains(key) {
                    self.found.push((key, time));
                }
            }
            for (list, length) in self.open.iter_mut().zip(lengths).filter(|entry| entry.1 > 0) {
                list.nth(length - 1);
            }
            if self.found.len() > 2 * MAX_TRACES {
                self.keep_newest();
            }
            if last == frontier {
                return;
            }
            budget::give_way().await;
        }
    }

    fn keep_newest(&mut self) {
        self.found.sort_unstable_by_key(|trace| Reverse(trace.1.end));
        if let Some((_, dropped)) = self.found.get(MAX_TRACES) {
            self.time.start = dropped.end.clamp(self.time.start, self.time.end);
        }
        self.found.truncate(MAX_TRACES);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[tokio::test]
    async fn a_join_finds_every_long_trace_from_the_time_that_it_gives() {
        const SECOND: i64 = 1_000_000_000;
        for (seed, one_in) in [(0, 2), (1, 1000)] {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut lists = vec![Vec::new(); 5];
            let mut long = Vec::new();
            for _ in 0..200_000 {
                let key = Key(rng.random());
                let start = rng.random_range(0..9000 * SECOND);
                let gap = if rng.random_ratio(1, one_in) { 10 * SECOND } else { 0 };
                for at in [start, start + gap].into_iter().dedup() {
                    let timed = Timed { key, sequence: 0, lifetime: Lifetime::new(at, at) };
                    lists[rng.random_range(0..5)].push(timed);
                }
                long.extend((gap > 0).then_some((key, Timestamp(start + gap))));
            }
            let mut join = Join::new(10 * SECOND as u64, KeySet::all(), TimeRange::ALL);
            join.open.extend(lists.into_iter().map(|list| list.into_iter().sorted()));
            for frontier in [u64::MAX / 3, u64::MAX] {
                join.advance_through(Key(frontier)).await;
            }
            join.keep_newest();
            let found = HashMap::from_iter(join.found);
            assert_eq!(found.len(), long.len().min(MAX_TRACES));
            assert!(
                long.iter().all(|trace| found.contains_key(&trace.0) || trace.1 < join.time.start)
            );
        }
    }
}
