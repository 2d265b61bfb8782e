//! One pass over a selector's series, for one or more tasks.

use std::{mem, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use treering_core::{LabelsRef, METRIC_NAME, Query, Result, TimeRange, budget, wire};
use treering_engine::Shard;
use treering_metrics::{self as metrics, Needs, Part, Rising};

use super::{Context, Reduce, Scan, bundles::Bundles, replicas, rising::Tally};
use crate::{notes::Notes, values::Values};

/// Enough parts to keep the cores busy.
const PARTS_IN_FLIGHT: usize = 16;
const STRIPES: usize = 32;
/// A part remembers the groups of about this many of the latest labels.
const KNOWN_GROUPS: usize = 128;
/// A hot selector's series come in the order in which they began, so its part remembers all.
const MAX_KNOWN_GROUPS: usize = 32 << 10;

struct Job {
    query: Query,
    members: Vec<Member>,
}

/// One task of a job.
struct Member {
    scan: Scan,
    empty: Reduce,
    /// The partial results that no part is using.
    idle: Mutex<Vec<(Reduce, Context)>>,
    /// Where series go once a part's own partial result is full. Each group has one stripe, so
    /// many groups are held once, not once a part.
    shared: [Mutex<Option<Box<Reduce>>>; STRIPES],
}

/// What a member holds while a part is read.
struct Seat<'a> {
    member: &'a Member,
    reduce: Reduce,
    context: Context,
    values: Values,
    bundles: Option<Bundles>,
    /// The position in `reduce` of the group that a number of labels belongs to.
    known: Vec<Option<(u32, u32)>>,
    /// No other part has groups to share with it.
    is_alone: bool,
}

/// The reply of each of some tasks, which must have the same selector.
pub async fn run(shard: &Shard, tasks: Vec<(Scan, Reduce)>) -> Result<Vec<Bytes>> {
    let labels = tasks.iter().map(|(_, reduce)| reduce.labels()).collect::<Option<Vec<_>>>();
    // Stages look at the name alone, for their notes.
    let labels =
        labels.map(|all| all.concat().into_iter().chain([METRIC_NAME.into()]).unique().collect());
    let windows = tasks.iter().exactly_one().ok().map(|(scan, _)| scan.source.windows());
    let time = tasks.iter().map(|(scan, _)| scan.source.time()).reduce(TimeRange::hull);
    let margins = tasks.iter().map(|(scan, _)| replicas::margins_ms(&scan.source.read));
    let (history_ms, lookahead_ms) = margins.fold((0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)));
    let needs = Needs { labels, windows, history_ms, lookahead_ms };
    let matchers = &tasks[0].0.source.matchers;
    let parts = metrics::select(shard, matchers, time.unwrap_or(TimeRange::EMPTY), needs).await?;

    let member =
        |(scan, empty)| Member { scan, empty, idle: Mutex::default(), shared: Default::default() };
    let job = Arc::new(Job {
        query: shard.query.clone(),
        members: tasks.into_iter().map(member).collect(),
    });
    let read = |part: Part| match part.is_small() {
        true => job.clone().read(part).boxed(),
        false => budget::spawn(job.clone().read(part)).boxed(),
    };
    parts.try_for_each_concurrent(PARTS_IN_FLIGHT, read).await?;

    let mut replies = Vec::new();
    for member in &job.members {
        replies.push(member.finish(&job.query).await?);
    }
    Ok(replies)
}

/// A power of two.
fn known_groups(part: &Part) -> usize {
    part.label_count().map_or(KNOWN_GROUPS, usize::next_power_of_two).min(MAX_KNOWN_GROUPS)
}

impl Job {
    async fn read(self: Arc<Self>, part: Part) -> Result<()> {
        let query = &self.query;
        let known_bytes = known_groups(&part) * size_of::<Option<(u32, u32)>>();
        let scratch_bytes =
            self.members.iter().map(|member| member.scan.scratch_bytes() + known_bytes).sum();
        query.charge(scratch_bytes)?;
        let mut seats: Vec<_> =
            self.members.iter().map(|member| member.seat(query, &part)).collect();
        let mut reader = part.read();
        // The reader copies a series for all members or for none.
        let tallies =
            self.members.iter().map(|member| Tally::new(query, &member.scan, &member.empty, &part));
        let tallies = tallies.map(Result::transpose).collect::<Option<Result<Vec<_>>>>();
        let mut tallies = tallies.transpose()?.unwrap_or_default();
        let takes_rising = !tallies.is_empty();
        loop {
            let mut take =
                |series: &Rising<'_>| tallies.iter_mut().for_each(|tally| tally.add(series));
            let take = takes_rising.then_some(&mut take as _);
            let Some(series) = reader.next_besides(take).await? else { break };
            let mut doubts = Vec::new();
            for seat in &mut seats {
                let group = seat.known_group(series.labels_number);
                if let Some((bundles, group)) = seat.bundles.as_mut().zip(group)
                    && bundles.take(&series, group, &mut seat.reduce)?
                {
                    seat.context.budget.pace(bundles.steps()).await?;
                    continue;
                }
                seat.context.has_checked_labels = seat.is_alone && group.is_some();
                let Seat { member: Member { scan, .. }, values, context, .. } = seat;
                if !series.others.is_empty() {
                    doubts =
                        Box::pin(replicas::read(&scan.source, &series, values, context)).await?;
                    if !doubts.is_empty() {
                        // Only a job of one member reads summaries, so no other has taken the series.
                        break;
                    }
                } else if !(series.never_falls && scan.source.read_rising(&series, values, context))
                {
                    scan.source.read(&series, values, context).await?;
                }
                for stage in &scan.stages {
                    stage.apply(&series.labels, values, context).await?;
                }
                match group {
                    Some(group) => seat.reduce.add_at(query, group, values, &mut context.notes)?,
                    None => seat.add(query, series.labels.clone(), series.labels_number)?,
                }
                if seat.reduce.is_due_to_shrink(query) {
                    seat.reduce.shrink(query).await?;
                }
            }
            if !doubts.is_empty() {
                reader.read_again(doubts);
            }
        }
        for Seat { bundles, reduce, .. } in &mut seats {
            bundles.iter_mut().for_each(|bundles| bundles.empty_into(reduce));
        }
        for (tally, seat) in tallies.into_iter().zip(&mut seats) {
            tally.finish(query, &part, &mut seat.reduce, &mut seat.context.notes)?;
        }
        query.release(scratch_bytes);
        seats
            .into_iter()
            .for_each(|seat| seat.member.idle.lock().push((seat.reduce, seat.context)));
        Ok(())
    }
}

impl Member {
    fn seat(&self, query: &Query, part: &Part) -> Seat<'_> {
        let idle = self.idle.lock().pop();
        let (reduce, context) = idle.unwrap_or_else(|| (self.empty.clone(), Context::new(query)));
        let is_alone = part.label_count().is_some();
        Seat {
            member: self,
            reduce,
            context,
            values: Values::default(),
            bundles: Bundles::new(query, &self.scan, &self.empty),
            known: vec![None; known_groups(part)],
            is_alone,
        }
    }

    async fn finish(&self, query: &Query) -> Result<Bytes> {
        let mut all = self.empty.clone();
        let mut notes = Notes::default();
        let stripes: Vec<_> =
            self.shared.iter().filter_map(|stripe| stripe.lock().take()).collect();
        for stripe in stripes {
            all.merge(*stripe);
            budget::give_way().await;
        }
        let idle = mem::take(&mut *self.idle.lock());
        for (reduce, context) in idle {
            all.merge(reduce);
            notes.merge(context.notes);
        }
        all.shrink(query).await?;
        let reply = wire::encode(&(&all, &notes));
        all.release(query);
        Ok(reply)
    }
}

impl Seat<'_> {
    #[inline]
    fn known_group(&self, labels_number: u32) -> Option<usize> {
        let (number, group) = self.known[labels_number as usize & (self.known.len() - 1)]?;
        (number == labels_number).then_some(group as usize)
    }

    /// Takes in the column that was made of a series whose group is not known.
    fn add(&mut self, query: &Query, labels: LabelsRef<'_>, number: u32) -> Result<()> {
        let Self {
            member, reduce, context: Context { notes, .. }, values, known, is_alone, ..
        } = self;
        let place = number as usize & (known.len() - 1);
        match reduce.overflow(&labels).filter(|_| !*is_alone) {
            None => {
                let group = reduce.add(query, labels, values, notes)?;
                known[place] = group.map(|group| (number, group as u32));
            }
            Some(hash) => {
                let mut stripe = member.shared[hash % STRIPES].lock();
                stripe
                    .get_or_insert_with(|| member.empty.clone().into())
                    .add(query, labels, values, notes)?;
            }
        }
        Ok(())
    }
}
