//! Works out, for an alert that is about to change, what the recording rules that it reads give now.
//!
//! Stored samples are revised rule by rule and stretch by stretch, on several nodes. Meanwhile some
//! have a late record and others lack it, and an alert on both sees what no records ever gave.
//! So its evaluator does as a successor of those groups would. It goes on from their checkpoints, asks
//! the databases what has been written since, and evaluates each time that the alert reads and that may
//! be out of date. It stores nothing (`unstored`).

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use foldhash::HashSet;
use futures::future::{join_all, try_join_all};
use treering_core::{Error, Result, Signal, Tenant, TimeRange, Timestamp};
use treering_eval::Grid;

use super::{
    Checkpoint, REVISED_FOR_MS, WATCHED_FOR_MS,
    evaluation::{Basis, Evaluated, Evaluation},
    feeding::{is_fed_by, is_fed_by_group},
    may_pass, needs_dividing,
    pass::RULES_AT_ONCE,
    readers::reader_ids,
    removals::Removals,
    stand_in::{WorkedOut, last_checkpoint},
    succession::Predecessors,
    track::Track,
    versions::{Version, versions},
    watch::{Depth, Watch},
};
use crate::{Ruler, catalog::Stored, group::GroupKey, rule::Rule};

/// An alert on more recording rules than these would cost as much at each change as all of them do.
const MAX_SOURCES: usize = 100;

/// A group that records something which the alert reads, even through other rules.
struct Producer {
    stored: Arc<Stored>,
    checkpoint: Checkpoint,
    /// Those of its versions that are no [`Source`] so far.
    unread: Vec<Version>,
    watch: Watch,
}

/// One version of a recording rule that the alert depends on.
struct Source {
    producer: usize,
    track: Track,
    /// The first of its times that the alert depends on.
    from_ms: i64,
    /// The sources that it reads.
    inputs: Vec<usize>,
}

struct Recheck {
    ruler: Arc<Ruler>,
    /// When the alert's last time was due.
    due_ms: i64,
    /// The groups whose checkpoints have been sought.
    asked: HashSet<GroupKey>,
    producers: Vec<Producer>,
    sources: Vec<Source>,
    /// See [`Basis::confirmed`].
    confirmed: Arc<OnceLock<u64>>,
    worked_out: WorkedOut,
}

/// The recorded samples that a rule reads from `from_ms` on, at its time that was due at `due_ms`.
/// Gives `None` if the stored ones are all up to date.
pub async fn recheck(
    ruler: &Arc<Ruler>,
    (reader, tenant): (&Rule, &Tenant),
    from_ms: i64,
    due_ms: i64,
) -> Result<Option<WorkedOut>> {
    let mut this = Recheck {
        ruler: ruler.clone(),
        due_ms,
        asked: HashSet::default(),
        confirmed: Arc::default(),
        producers: Vec::new(),
        sources: Vec::new(),
        worked_out: WorkedOut::new(ruler),
    };
    this.find_sources(reader, tenant, from_ms).await?;
    this.look().await?;
    this.plan();
    // The queries must see every write that the look has.
    this.confirmed = Arc::default();
    while let batch = this.take_batch()
        && !batch.is_empty()
    {
        this.restate(batch).await?;
    }
    Ok(Some(this.worked_out).filter(|worked_out| !worked_out.is_empty()))
}

/// Whether the rule's own group would try again after such an error.
fn is_passing(error: &Error) -> bool {
    may_pass(error) || matches!(error, Error::Timeout(_))
}

fn check_count(sources: usize) -> Result<()> {
    if sources > MAX_SOURCES {
        return Err(Error::Limit(format!("it reads over {MAX_SOURCES} recording rules")));
    }
    Ok(())
}

impl Recheck {
    /// Older times are never revised.
    fn oldest_ms(&self, version: &Version) -> i64 {
        self.due_ms - version.offset_ms - WATCHED_FOR_MS
    }

    /// Follows what each rule reads, and how far back, until nothing is added.
    async fn find_sources(&mut self, reader: &Rule, tenant: &Tenant, from_ms: i64) -> Result<()> {
        self.add_inputs(reader, tenant, from_ms).await?;
        let mut rehearsed = 0;
        let mut followed = Vec::new();
        loop {
            let count = self.sources.len();
            self.rehearse(std::mem::replace(&mut rehearsed, count)..count).await?;
            let starts = Vec::from_iter(self.sources.iter().map(|source| source.from_ms));
            if starts == followed {
                return Ok(());
            }
            for at in (0..count).filter(|&at| followed.get(at) != Some(&starts[at])) {
                let Source { producer, track, .. } = &self.sources[at];
                let rule = track.version.rule.clone().expect("a group's versions have rules");
                let tenant = self.producers[*producer].stored.key.tenant.clone();
                let from_ms = match track.version.is_recursive {
                    true => self.oldest_ms(&track.version),
                    false => starts[at] - track.reach_back_ms(Signal::Metrics),
                };
                self.sources[at].inputs = self.add_inputs(&rule, &tenant, from_ms).await?;
            }
            followed = starts;
        }
    }

    /// Notes that a rule reads recorded samples from `from_ms` on. Returns their sources.
    async fn add_inputs(
        &mut self,
        rule: &Rule,
        tenant: &Tenant,
        from_ms: i64,
    ) -> Result<Vec<usize>> {
        let tenants = rule.tenants(tenant);
        let groups = self.ruler.catalog.with_deleted(|stored| {
            let recent = stored.former.iter().filter(|former| from_ms < former.until_ms);
            let mut editions = recent.map(|former| &former.group).chain([&stored.group]);
            tenants.contains(&stored.key.tenant)
                && editions.any(|group| is_fed_by_group(rule, stored.key.language, group))
        });
        let groups = groups.into_iter().filter(|stored| self.asked.insert(stored.key.clone()));
        let find = Vec::from_iter(groups.map(|stored| Producer::find(&self.ruler, stored)));
        check_count(self.asked.len())?;
        self.producers.extend(try_join_all(find).await?.into_iter().flatten());
        let is_input = |stored: &Stored, version: &Version| {
            tenants.contains(&stored.key.tenant)
                && from_ms.max(version.span.start) < version.span.end
                && version.span.start <= self.due_ms - version.offset_ms
                && is_fed_by(rule, version)
        };
        for (at, Producer { stored, checkpoint, unread, .. }) in
            self.producers.iter_mut().enumerate()
        {
            for version in unread.extract_if(.., |version| is_input(stored, version)) {
                let track = checkpoint.track_up_to(version, self.due_ms);
                self.sources.push(Source {
                    producer: at,
                    track,
                    from_ms: i64::MAX,
                    inputs: Vec::new(),
                });
            }
        }
        check_count(self.sources.len())?;
        let inputs = Vec::from_iter((0..self.sources.len()).filter(|&at| {
            let Source { producer, track, .. } = &self.sources[at];
            is_input(&self.producers[*producer].stored, &track.version)
        }));
        for &at in &inputs {
            let from_ms = from_ms.max(self.oldest_ms(&self.sources[at].track.version));
            self.sources[at].from_ms = self.sources[at].from_ms.min(from_ms);
        }
        Ok(inputs)
    }

    /// Evaluates some sources at their last times, only to learn what they read.
    async fn rehearse(&mut self, sources: Range<usize>) -> Result<()> {
        for batch in Vec::from_iter(sources).chunks(RULES_AT_ONCE) {
            let evaluate =
                |&at: &usize| self.evaluate(at, self.sources[at].track.last_time(), false);
            let all = join_all(Vec::from_iter(batch.iter().map(evaluate))).await;
            for (&at, evaluated) in batch.iter().zip(all) {
                let Source { producer, track, .. } = &mut self.sources[at];
                let watch = &mut self.producers[*producer].watch;
                watch.readers.extend(track.version.rule.iter().flat_map(|rule| reader_ids(rule)));
                let Evaluated { revisions, reads } = evaluated?;
                for read in reads {
                    track.note_reach(read.source.1, read.reach);
                    watch.note(read);
                }
                let series_count = match revisions {
                    Ok(revisions) => revisions.series_count,
                    Err(error) if is_passing(&error) => return Err(error),
                    Err(_) => 0,
                };
                track.note_answer(track.last_time(), series_count, None);
                track.is_unrehearsed = false;
            }
        }
        Ok(())
    }

    /// Marks the times that writes since each checkpoint may have changed.
    async fn look(&mut self) -> Result<()> {
        for (at, Producer { stored, watch, .. }) in self.producers.iter_mut().enumerate() {
            let mut sources =
                Vec::from_iter(self.sources.iter_mut().filter(|source| source.producer == at));
            let Some(from_ms) = sources.iter().map(|source| source.from_ms).min() else { continue };
            let recent_ms = self.due_ms - stored.group.query_offset_ms() - REVISED_FOR_MS;
            // Each look replaces what is known of removals, so the one that reaches further goes last.
            let recent = (Depth::Recent, from_ms.max(recent_ms)..i64::MAX);
            let distant = (from_ms < recent_ms).then_some((Depth::Distant, from_ms..recent_ms));
            for (depth, times) in [recent].into_iter().chain(distant) {
                let looked_at = times.start..self.due_ms;
                for (signal, time) in
                    watch.look(&self.ruler, &stored.key.tenant, looked_at, depth).await?
                {
                    sources
                        .iter_mut()
                        .for_each(|source| source.track.touch(signal, time, times.clone()));
                }
            }
        }
        Ok(())
    }

    /// Gives each source a round of all its times that are stale, or that read such a time.
    fn plan(&mut self) {
        let mut is_growing = true;
        while std::mem::take(&mut is_growing) {
            for at in 0..self.sources.len() {
                let Source { track, from_ms, .. } = &mut self.sources[at];
                let added = track.add_stale_to_round(*from_ms);
                is_growing |= added.first().is_some();
                for reader in self.sources.iter_mut().filter(|reader| reader.inputs.contains(&at)) {
                    for stretch in added.stretches() {
                        let [start, end] = [stretch.start, stretch.end].map(Timestamp::from_millis);
                        reader.track.touch(
                            Signal::Metrics,
                            TimeRange::new(start, end),
                            0..i64::MAX,
                        );
                    }
                }
            }
        }
    }

    /// The next times of the sources whose inputs are done. Those are asked at once, so that they see
    /// the same records. Rules that read each other go by time, and then by their places.
    fn take_batch(&mut self) -> Vec<(usize, Grid)> {
        let is_pending = |at: &usize| self.sources[*at].track.is_in_round();
        let pending = Vec::from_iter((0..self.sources.len()).filter(is_pending));
        let is_ready = |at: &&usize| !self.sources[**at].inputs.iter().any(is_pending);
        let ready = Vec::from_iter(pending.iter().filter(is_ready).copied().take(RULES_AT_ONCE));
        let turn_of = |at: &usize| {
            let track = &self.sources[*at].track;
            (
                track.round_ms().map(|ms| ms + track.version.offset_ms),
                track.version.places.first().copied(),
            )
        };
        let (sources, most_times) = match ready.is_empty() {
            true => (Vec::from_iter(pending.into_iter().min_by_key(turn_of)), 1),
            false => (ready, usize::MAX),
        };
        let take = |at: usize| Some((at, self.sources[at].track.take_past_up_to(most_times)?));
        sources.into_iter().filter_map(take).collect()
    }

    async fn restate(&mut self, batch: Vec<(usize, Grid)>) -> Result<()> {
        let evaluate = |&(at, times): &(usize, Grid)| self.evaluate(at, times, true);
        let all = join_all(Vec::from_iter(batch.iter().map(evaluate))).await;
        for ((at, times), evaluated) in batch.into_iter().zip(all) {
            let Source { producer, track, .. } = &mut self.sources[at];
            let answer = evaluated.and_then(|evaluated| evaluated.revisions);
            if needs_dividing(&answer, times) {
                track.halve(times);
                continue;
            }
            match answer.and_then(|revisions| revisions.unread.clone().map_or(Ok(revisions), Err)) {
                Ok(revisions) => {
                    let tenant = &self.producers[*producer].stored.key.tenant;
                    self.worked_out.add(tenant, &track.version, &revisions)?;
                    track.note_answer(times, revisions.series_count, revisions.fault.as_ref());
                }
                Err(error) if is_passing(&error) => {
                    return Err(error);
                }
                // Its group cannot revise that time either.
                Err(_) => {}
            }
        }
        Ok(())
    }

    fn evaluate(
        &self,
        at: usize,
        times: Grid,
        restates: bool,
    ) -> impl Future<Output = Result<Evaluated>> + use<> {
        let Source { producer, track, .. } = &self.sources[at];
        let Producer { stored, watch, .. } = &self.producers[*producer];
        let unstored = self.worked_out.unstored.clone();
        let removals = restates.then(|| watch.removals.clone());
        let basis = Basis { confirmed: self.confirmed.clone(), removals, unstored, restates };
        let mut evaluation = Evaluation::new(track, times, basis);
        let recorder = track.version.recorder;
        if restates && times.start == recorder.first_ms {
            evaluation.predecessors =
                Predecessors::default().of(&self.ruler.catalog, stored, recorder);
        }
        evaluation.run(self.ruler.clone(), stored.clone())
    }
}

impl Producer {
    /// A group with no checkpoint has not been revising.
    async fn find(ruler: &Arc<Ruler>, stored: Arc<Stored>) -> Result<Option<Self>> {
        let Some(checkpoint) = last_checkpoint(ruler, &stored).await? else { return Ok(None) };
        let mut watch = Watch::default();
        watch.removals = Arc::new(Removals::new(checkpoint.noticed.clone()));
        watch.seen_recent.clone_from(&checkpoint.seen_recent);
        watch.seen_distant.clone_from(&checkpoint.seen_distant);
        let unread = versions(&stored, checkpoint.upgrade.from_ms);
        Ok(Some(Self { stored, checkpoint, unread, watch }))
    }
}

impl Checkpoint {
    /// A track that has reached the time that is due at `due_ms`, and distrusts all that this left to do.
    fn track_up_to(&self, version: Version, due_ms: i64) -> Track {
        let id = version.recorder.id;
        let is_unbegun = self.changed_ms < version.replaced_ms;
        let otherwise_ms = if is_unbegun { version.span.start } else { version.span.end };
        let next_ms = self.next_ms.get(&id).copied().unwrap_or(otherwise_ms);
        let last_ms = due_ms - version.offset_ms;
        let mut track = Track::new(version, next_ms, i64::MAX / 2);
        track.reached_ms = track.version.recorder.time_at(last_ms);
        track.verified = self.verified.get(&id).cloned().unwrap_or_default();
        track.distrust(self.unrevised_ms.map_or(next_ms, |ms| ms.min(next_ms))..i64::MAX);
        track
    }
}
