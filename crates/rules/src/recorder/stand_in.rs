//! Works out for one alerting rule, while writes fail, the recorded samples that it reads.
//!
//! Recording rules stop when nothing can be stored, and their evaluators are on other nodes. So the
//! alert's evaluator goes on from their checkpoints, and keeps the results to itself (`unstored`).

use std::sync::{Arc, atomic::Ordering::Relaxed};

use foldhash::HashSet;
use treering_core::{Error, Result, Tenant};
use treering_engine::Backend;
use treering_eval::Grid;

use super::{
    Checkpoint, LOOKBACK_MS,
    evaluation::{Basis, Evaluation},
    feeding::{is_fed_by, is_fed_by_group},
    reconcile::Revisions,
    stream,
    track::Track,
    unstored::Unstored,
    versions::{Version, versions},
};
use crate::{
    Ruler,
    alerts::reads_alerts,
    catalog::{Former, Stored},
    rule::Rule,
};

/// A recording rule that the reader depends on.
struct Source {
    stored: Arc<Stored>,
    track: Track,
}

impl Source {
    /// The group's time of its next sample.
    fn next_ms(&self) -> i64 {
        self.track.version.recorder.time_from(self.track.next_ms)
            + self.stored.group.query_offset_ms()
    }
}

pub struct StandIn {
    ruler: Arc<Ruler>,
    /// The revision of the catalog that it goes by.
    pub revision: u64,
    /// `None` if the reader has to wait for writes to work.
    sources: Option<Vec<Source>>,
    worked_out: WorkedOut,
}

/// Samples that an alert's evaluator keeps to itself.
pub struct WorkedOut {
    ruler: Arc<Ruler>,
    pub(super) unstored: Unstored,
    /// What they add to [`Ruler::stand_in_bytes`].
    bytes: usize,
}

impl WorkedOut {
    pub(super) fn new(ruler: &Arc<Ruler>) -> Self {
        Self { ruler: ruler.clone(), unstored: Unstored::default(), bytes: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    fn check_room(&self) -> Result<()> {
        if self.ruler.stand_in_bytes.load(Relaxed) > self.ruler.config.alert_bytes / 2 {
            return Err(Error::Limit("this node has no room for unstored samples".into()));
        }
        Ok(())
    }

    pub(super) fn add(
        &mut self,
        tenant: &Tenant,
        version: &Version,
        revisions: &Revisions,
    ) -> Result<()> {
        self.check_room()?;
        let bytes = self.unstored.add(tenant, &version.metric, version.recorder, &revisions.series);
        self.bytes += bytes;
        self.ruler.stand_in_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    /// A backend that shows them among the stored ones.
    pub fn backend(&self) -> Arc<dyn Backend> {
        self.unstored.over(self.ruler.config.backend.clone())
    }
}

impl Drop for WorkedOut {
    fn drop(&mut self) {
        self.ruler.stand_in_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl StandIn {
    /// Writes have failed since `outage_ms`.
    pub async fn begin(
        ruler: &Arc<Ruler>,
        tenant: &Tenant,
        reader: &Arc<Rule>,
        outage_ms: i64,
    ) -> Result<Self> {
        let revision = ruler.catalog.revision();
        let sources = find_sources(ruler, tenant, reader, outage_ms).await?;
        Ok(Self { ruler: ruler.clone(), revision, sources, worked_out: WorkedOut::new(ruler) })
    }

    /// Evaluates the recording rules in their order, at all their groups' times up to this one.
    pub async fn advance_to(&mut self, time_ms: i64) -> Result<()> {
        // One confirmation of the map serves all these queries.
        let basis = Basis { unstored: self.worked_out.unstored.clone(), ..Basis::default() };
        let turn_of = |source: &&mut Source| (source.next_ms(), source.track.version.places[0]);
        while let Some(source) = self.sources.iter_mut().flatten().min_by_key(turn_of)
            && source.next_ms() <= time_ms
            && !self.ruler.writes_work()
        {
            self.worked_out.check_room()?;
            let Source { stored, track } = source;
            let recorder = track.version.recorder;
            let times = Grid {
                start: recorder.time_from(track.next_ms),
                step: recorder.interval_ms,
                len: 1,
            };
            let evaluation = Evaluation::new(track, times, basis.clone());
            // The node's own rounds have stopped, so these queries take their place.
            let _turn = self.ruler.rounds.acquire().await;
            let evaluated = evaluation.run(self.ruler.clone(), stored.clone()).await?;
            let revisions = evaluated.revisions?;
            if let Some(error) = revisions.unread {
                return Err(error);
            }
            self.worked_out.add(&stored.key.tenant, &track.version, &revisions)?;
            track.note_answer(times, revisions.series_count, revisions.fault.as_ref());
            track.finish(times, true, true);
        }
        Ok(())
    }

    /// The last time at which the reader has all its input.
    pub fn reached_ms(&self) -> Option<i64> {
        let each = self.sources.as_ref()?.iter().map(|source| source.next_ms() - 1);
        Some(each.min().unwrap_or(i64::MAX))
    }

    /// A backend that shows what has been worked out.
    pub fn backend(&self) -> Arc<dyn Backend> {
        self.worked_out.backend()
    }
}

/// The recording rules that a rule of this tenant reads, even through others.
///
/// Gives `None` if their samples depend on more than their expressions: on alerts, or on a recent
/// edit, after which series may still have to be ended or handed on.
async fn find_sources(
    ruler: &Arc<Ruler>,
    tenant: &Tenant,
    reader: &Arc<Rule>,
    outage_ms: i64,
) -> Result<Option<Vec<Source>>> {
    let groups = ruler.catalog.with_deleted(|_| true);
    let mut readers = vec![(tenant.clone(), reader.clone())];
    let mut recorders = HashSet::default();
    let mut sources = Vec::new();
    while let Some((tenant, reader)) = readers.pop() {
        if reads_alerts(&reader.expr) {
            return Ok(None);
        }
        let tenants = reader.tenants(&tenant);
        for stored in groups.iter().filter(|stored| tenants.contains(&stored.key.tenant)) {
            let is_read = |group| is_fed_by_group(&reader, stored.key.language, group);
            let is_recent = |former: &&Former| outage_ms < former.until_ms + LOOKBACK_MS;
            if stored.former.iter().filter(is_recent).any(|old| is_read(&old.group)) {
                return Ok(None);
            } else if !is_read(&stored.group) {
                continue;
            }
            let Some(checkpoint) = last_checkpoint(ruler, stored).await? else {
                return Ok(None);
            };
            for version in versions(stored, checkpoint.upgrade.from_ms) {
                let is_input = version.is_current() && is_fed_by(&reader, &version);
                if !is_input || !recorders.insert(version.recorder.id) {
                    continue;
                }
                let Some(&next_ms) = checkpoint.next_ms.get(&version.recorder.id) else {
                    return Ok(None);
                };
                readers.extend(version.rule.clone().map(|rule| (stored.key.tenant.clone(), rule)));
                let track = Track::new(version, next_ms, next_ms);
                sources.push(Source { stored: stored.clone(), track });
            }
        }
    }
    Ok(Some(sources))
}

/// Gives `None` if the group's evaluator knew of a later edit than this node does.
pub(super) async fn last_checkpoint(
    ruler: &Arc<Ruler>,
    stored: &Stored,
) -> Result<Option<Checkpoint>> {
    let stream = stream(stored);
    let since_ms = ruler.now_millis() - super::backfilled_for_ms(stored);
    let found = ruler.query(&stored.key.tenant, async move |ruler, query| {
        stream.newest::<Checkpoint>(&*ruler.config.backend, &query, since_ms).await
    });
    Ok(found.await?.filter(|checkpoint| checkpoint.changed_ms <= stored.changed_ms))
}
