//! Plans a search from the lists of files alone, as units that [`Unit::split`] cuts further.
//!
//! Every copy of a span has the same key, start and service, so units that differ in one of those
//! never share a span, and all its copies meet in one unit.

use std::{cmp::Reverse, sync::Arc};

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_core::{Charge, Key, KeyRange, KeySet, Result, TimeRange, Timestamp};
use treering_engine::{Bounds, Shard, Snapshot};

use super::{
    Reader, Steps, Unit, counted,
    extract::Extract,
    hits::Keys,
    prune::Pruner,
    snapshots,
    unit::{Piece, Share},
};
use crate::{
    Field, Filter, Spans,
    head::Wanted,
    summary::{Summary, has_spans},
};

/// Files that a cut between slices passes through are read twice. A slice is this many times
/// larger than they are, unless it has reached `MAX_SLICE_FILES`.
const SLICE_TO_OVERLAP: u64 = 8;
const MAX_SLICE_FILES: usize = 32;
/// A shard of at most this many keys is searched through the trace index.
const FEW_KEYS: u64 = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    /// Bounds the start of the spans that match.
    pub time: TimeRange,
    pub filter: Filter,
    /// What to return besides ids and times.
    pub fields: Vec<Field>,
    /// Return every span, whatever its time, of each trace in which a span matches. Such a trace
    /// comes in exactly one unit. Otherwise each matching span does, and a trace may be in several.
    pub whole_traces: bool,
    /// With `whole_traces`, leaves out a trace unless some span of it, at any time, passes each.
    pub required: Vec<Filter>,
    /// With `whole_traces`, spans that fail this may be left out. Unless it is `All`, a parent's id
    /// may then be any number but 0.
    pub needed: Filter,
    /// Without this or `whole_traces`, a parent's id may be any number but 0. Finding the right
    /// one can take reading the whole trace.
    pub parent_ids: bool,
    /// Says that the reader only counts, by [counted fields](Field::is_counted) and whether a span has a
    /// parent, and tests the filter itself. A row may then stand for many spans. Units must be split
    /// before they are read. All shards must ask alike, since each database is then read whole, by the
    /// shard that has its first key.
    pub counts: Option<Steps>,
}

impl Default for Search {
    /// Every span's ids and times.
    fn default() -> Self {
        let (filter, fields, required, needed) = Default::default();
        Self {
            time: TimeRange::ALL,
            filter,
            fields,
            whole_traces: false,
            required,
            needed,
            parent_ids: false,
            counts: None,
        }
    }
}

/// What the units of a search share.
pub(super) struct Plan {
    pub reader: Reader,
    pub search: Search,
    pub pruner: Pruner,
    /// Whether a span may come in several units, which lets each be as narrow in time as its blocks.
    pub allows_repeats: bool,
    /// The whole traces that a unit has taken.
    pub claimed: Mutex<(Keys, Charge)>,
}

impl Plan {
    /// What is read of the spans that match. Whole traces are gathered afterwards, by their keys.
    pub fn scanned_fields(&self) -> &[Field] {
        if self.search.whole_traces { &[] } else { &self.search.fields }
    }
}

/// A file, or the head, as the planner sees it.
struct Input {
    file: Option<usize>,
    time: TimeRange,
    /// Leaves out late blocks, which are few.
    main_start: Timestamp,
    records: u64,
}

impl Reader {
    /// Splits a search into units, in falling order of `Unit::time().end`.
    pub async fn search(&self, search: Search) -> Result<Vec<Unit>> {
        Ok(self.plan(search, None).await?.1)
    }

    /// Like [`Self::search`] for about `count` of the newest spans, of which each may come more than
    /// once. The units cover only the times from the one that it returns.
    pub async fn search_newest(
        &self,
        search: Search,
        count: usize,
    ) -> Result<(Timestamp, Vec<Unit>)> {
        self.plan(search, Some(count)).await
    }

    pub(super) fn new_plan(&self, mut search: Search, allows_repeats: bool) -> Arc<Plan> {
        search.filter = search.filter.and(&self.visible);
        let pruner = Pruner::new(&search.filter);
        let claimed = Mutex::new((Keys::default(), Charge::new(self.query())));
        Arc::new(Plan { reader: self.clone(), search, pruner, allows_repeats, claimed })
    }

    async fn plan(&self, search: Search, newest: Option<usize>) -> Result<(Timestamp, Vec<Unit>)> {
        let mut time = search.time;
        let mut plan = self.new_plan(search, newest.is_some());
        if let Some(keys) = few_keys(&self.shard.keys).filter(|_| plan.search.counts.is_none()) {
            return Ok((time.start, vec![Unit { plan, time, share: Share::Keys(keys) }]));
        }
        let mut fields = plan.scanned_fields().to_vec();
        fields
            .extend((newest.is_none() && !fields.contains(&Field::service())).then(Field::service));
        let wanted =
            Wanted::Matches { filter: plan.search.filter.clone(), fields: fields.clone(), newest };
        let mut databases = snapshots(&self.shard, time, &wanted).await?;
        if plan.search.counts.is_some() {
            let keys = &self.shard.keys;
            databases.retain(|database| keys.contains(database.0.bounds.keys.first));
            let is_cut = |bounds: KeyRange| keys.clip(bounds).ranges() != [bounds];
            let cut = databases.extract_if(.., |database| is_cut(database.0.bounds.keys)).map(
                |database| {
                    let Bounds { keys, time: database_time, .. } = database.0.bounds;
                    let wanted = &wanted;
                    let shard = Shard { keys: KeySet::from_iter([keys]), ..self.shard.clone() };
                    async move { snapshots(&shard, time.intersect(database_time), wanted).await }
                },
            );
            let whole = try_join_all(Vec::from_iter(cut)).await?;
            databases.extend(whole.into_iter().flatten());
            let reader = Self::new(Shard { keys: KeySet::all(), ..self.shard.clone() });
            plan = reader.new_plan(plan.search.clone(), false);
        }
        time.start =
            databases.iter().filter_map(|(_, head)| head.complete_from).fold(time.start, Ord::max);
        let databases = databases.into_iter().map(|(snapshot, head)| (snapshot, head.matches));
        Ok((time.start, units(&plan, databases, &fields, time)?))
    }
}

/// Each snapshot comes with its matching unflushed spans, which have `fields`.
pub(super) fn units(
    plan: &Arc<Plan>,
    databases: impl Iterator<Item = (Snapshot, Spans)>,
    fields: &[Field],
    time: TimeRange,
) -> Result<Vec<Unit>> {
    let query = plan.reader.query();
    let mut units = Vec::new();
    for (snapshot, head) in databases {
        let time = time.intersect(snapshot.bounds.time);
        let keys =
            plan.reader.shard.keys.clip(snapshot.bounds.keys).without(&snapshot.erased.traces());
        let head = Arc::new(Extract::of_spans(query, head, fields)?);
        let mut inputs = Vec::new();
        let mut pruned = 0;
        for (position, file) in snapshot.list.iter().enumerate().filter(|(_, file)| has_spans(file))
        {
            if file.time.overlaps(time) && keys.overlaps(file.keys) {
                let main_start = match plan.allows_repeats {
                    true => file.time.start,
                    false => Summary::of(&snapshot.files, file)?.main_start,
                };
                inputs.push(Input {
                    file: Some(position),
                    time: file.time,
                    main_start,
                    records: file.records,
                });
            } else {
                pruned += 1;
            }
        }
        query.record(|stats| {
            stats.files_pruned += pruned;
            stats.files_read += inputs.len() as u64;
        });
        let head_time = head.frame.time;
        let records = head.frame.len() as u64;
        inputs.extend(head_time.overlaps(time).then_some(Input {
            file: None,
            time: head_time,
            main_start: head_time.start,
            records,
        }));

        let snapshot = Arc::new(snapshot);
        let mut open = vec![time];
        if let Some(steps) = plan.search.counts {
            let counted;
            let files = inputs.iter().filter_map(|input| input.file);
            (counted, open) =
                counted::split((plan, steps), &snapshot, files, &head.frame.starts, time)?;
            units.extend(counted.into_iter().map(|sum| Unit {
                plan: plan.clone(),
                time: snapshot.list[sum.file].time.intersect(time),
                share: Share::Counts(sum, steps, Vec::new()),
            }));
        }
        let mut add = |time: TimeRange, inputs: Vec<&Input>| {
            let head = inputs.iter().any(|input| input.file.is_none()).then(|| head.clone());
            let files = inputs.iter().filter_map(|input| input.file).collect();
            let share = Share::Files {
                snapshot: snapshot.clone(),
                files,
                piece: Piece::new(keys.clone(), head),
            };
            units.push(Unit { plan: plan.clone(), time, share });
        };
        if plan.allows_repeats {
            inputs.iter().for_each(|input| add(input.time.intersect(time), vec![input]));
        } else {
            for slice in
                Vec::from_iter(open.into_iter().flat_map(|stretch| slices(&inputs, stretch)))
            {
                add(slice, inputs.iter().filter(|input| input.time.overlaps(slice)).collect());
            }
        }
    }
    units.sort_by_key(|unit| Reverse(unit.time.end));
    Ok(units)
}

pub(super) fn few_keys(keys: &KeySet) -> Option<Vec<Key>> {
    let all = keys.ranges().iter().flat_map(|range| range.first.0..=range.last.0).map(Key);
    Some(all.take(FEW_KEYS as usize + 1).collect::<Vec<_>>())
        .filter(|few| few.len() as u64 <= FEW_KEYS)
}

/// Cuts the part of `time` that has any input into slices, newest first.
fn slices(inputs: &[Input], time: TimeRange) -> Vec<TimeRange> {
    let mut inputs = Vec::from_iter(inputs.iter().filter(|input| input.time.overlaps(time)));
    inputs.sort_by_key(|input| Reverse(input.time.end));
    let time =
        time.intersect(inputs.iter().fold(TimeRange::EMPTY, |all, input| all.hull(input.time)));
    let mut slices = Vec::new();
    let mut end = time.end;
    let mut first = 0;
    for next in 1..inputs.len() {
        let taken = &inputs[first..next];
        let cut = inputs[next].time.end;
        let crossing = taken.iter().filter(|input| input.main_start < cut);
        let overlap: u64 = crossing.map(|input| input.records).sum();
        let size: u64 = taken.iter().map(|input| input.records).sum();
        let is_cheap = overlap.saturating_mul(SLICE_TO_OVERLAP) <= size;
        if cut < end && (is_cheap || taken.len() >= MAX_SLICE_FILES) {
            slices.push(TimeRange::new(cut, end));
            end = cut;
            first = next;
        }
    }
    slices.push(TimeRange::new(time.start, end));
    slices.retain(|slice| !slice.is_empty());
    slices
}
