//! What a group stores after each pass, for its successor, for alerts that read it, and for the API.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    Beginning, RETRY_MS, Recording,
    holes::Holes,
    removals::Noticed,
    times::Times,
    track::Track,
    upgrade::{OldCheckpoint, Upgrade},
    watch::Seen,
};
use crate::{
    Ruler,
    catalog::Stored,
    lines::{Stream, to_json},
    rule::Rule,
};

/// Of each rule's verified times. A successor verifies the others again.
const MAX_STRETCHES: usize = 4;
const DISTANT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checkpoint {
    /// The group's time of its last pass.
    pub time_ms: Option<i64>,
    /// No time up to this is still to be recorded, unless the group is too slow for them all.
    pub recorded_ms: Option<i64>,
    /// Nor is any still to be revised because of an outage.
    pub settled_ms: Option<i64>,
    pub seconds: f64,
    pub evaluator: String,
    /// By [`crate::group::Group::rule_ids`].
    pub rules: BTreeMap<u64, RuleState>,
    /// [`Stored::changed_ms`] of those rules.
    pub changed_ms: i64,
    /// By the id of each version's recorder: every sample before this time is recorded.
    pub(super) next_ms: BTreeMap<u64, i64>,
    /// The first time of a sample that is known to need a revision.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) unrevised_ms: Option<i64>,
    /// If there are any, only these recorders keep the group's times back.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) blocked: BTreeSet<u64>,
    /// The time of a pass that waits for an alert, and the recorders that it has finished.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) begun: Option<(i64, BTreeSet<u64>)>,
    pub(super) upgrade: Upgrade,
    #[serde(skip_serializing_if = "Noticed::is_empty")]
    pub(super) noticed: Noticed,
    /// By recorder, the times from before the last of those that have been found right since.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) verified: BTreeMap<u64, Times>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) seen_distant: Seen,
    /// With those, they tell which writes the samples and `unrevised_ms` account for.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) seen_recent: Seen,
    /// By recorder.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) holes: BTreeMap<u64, Holes>,
    /// Whether it has every rule that had begun, since it was read or written.
    #[serde(skip)]
    pub(super) is_found: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleState {
    pub seconds: f32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

pub fn stream(stored: &Stored) -> Stream {
    let legacy = Stream::legacy(stored);
    Stream { kind: "records", name: format!("{}-records", legacy.name), ..legacy }
}

impl Checkpoint {
    /// The last times at which a rule's metric has nothing left to be recorded, and to be revised.
    pub fn progress(&self, rule: &Beginning) -> [i64; 2] {
        if let Some((time_ms, _)) =
            self.begun.as_ref().filter(|begun| begun.1.contains(&rule.recorder))
        {
            return [*time_ms; 2];
        }
        let is_known = self.next_ms.contains_key(&rule.recorder);
        if is_known && self.is_cleared(rule.recorder) {
            return [self.time_ms.unwrap_or(0); 2];
        }
        let last_ms = if is_known { i64::MAX } else { rule.start_ms - 1 };
        [self.recorded_ms, self.settled_ms]
            .map(|done_ms| done_ms.unwrap_or(0).max(rule.first_ms - 1).min(last_ms))
    }

    /// Whether only other recorders keep the group's times back.
    pub(super) fn is_cleared(&self, recorder: u64) -> bool {
        !self.blocked.is_empty() && !self.blocked.contains(&recorder)
    }

    /// The group's newest from `since_ms` on, or else one made from an earlier release's. Without
    /// either, a successor only has more to evaluate.
    pub(super) async fn recover(ruler: &Arc<Ruler>, stored: &Arc<Stored>, since_ms: i64) -> Self {
        let group = stored.clone();
        let since_ms = since_ms.max(stored.created_ms);
        let found = ruler.recover(&stored.key.tenant, move |ruler, query| {
            let stored = group.clone();
            let backend = ruler.config.backend.clone();
            async move {
                if let Some(checkpoint) =
                    stream(&stored).newest(&*backend, &query, since_ms).await?
                {
                    return Ok(Self { is_found: true, ..checkpoint });
                }
                let old = Stream::legacy(&stored).newest(&*backend, &query, since_ms).await?;
                Ok(Self::upgraded(&stored, old.unwrap_or_default()))
            }
        });
        let mut this =
            found.await.unwrap_or_else(|| Self::upgraded(stored, OldCheckpoint::default()));
        if this.time_ms.is_none()
            && stored.created_ms < since_ms
            && let Some(distant) = Self::of_any_age(ruler, stored).await
        {
            // A group that has rules begins anew only after the time of its last pass.
            this.changed_ms = match distant.rules.is_empty() {
                true => distant.changed_ms,
                false => distant.changed_ms.min(stored.changed_ms),
            };
            this.next_ms = distant.next_ms;
            this.holes = distant.holes;
            this.is_found = true;
        }
        this
    }

    /// The group's newest, which tells where a long stop began, or when the group lost its last rule.
    /// It may lie in an old epoch, whose faults must not keep the group from the present.
    async fn of_any_age(ruler: &Arc<Ruler>, stored: &Stored) -> Option<Self> {
        let stream = stream(stored);
        let since_ms = stored.created_ms;
        let found = ruler.query(&stored.key.tenant, async move |ruler, query| {
            stream.newest::<Self>(&*ruler.config.backend, &query, since_ms).await
        });
        timeout(DISTANT_TIMEOUT, found).await.ok()?.ok()?
    }

    /// Returns the group once the catalog's is no older than the one that made this checkpoint.
    pub(super) async fn catch_up(&self, ruler: &Ruler, mut stored: Arc<Stored>) -> Arc<Stored> {
        while stored.changed_ms < self.changed_ms {
            // A group with no rules left soon makes no more passes.
            let last_ms =
                if self.rules.is_empty() { Some(ruler.now_millis()) } else { self.time_ms };
            let next_ms = self.changed_ms.max(last_ms.unwrap_or(0)) + 1;
            if let Err(error) = ruler.catalog.begin_anew(&stored, next_ms).await {
                tracing::warn!(%error, group = stored.key.name, "a group of rules has gone back");
            }
            match ruler.catalog.get(&stored.key).filter(|current| *current != stored) {
                Some(current) => stored = current,
                None => sleep(Duration::from_millis(RETRY_MS[1] as u64)).await,
            }
        }
        stored
    }

    fn upgraded(stored: &Stored, old: OldCheckpoint) -> Self {
        Self { time_ms: old.time_ms, upgrade: Upgrade::new(stored, old), ..Self::default() }
    }
}

impl Recording {
    /// Stores one after each pass, and once the group has caught up.
    pub(super) async fn store_checkpoint(&mut self) {
        self.note_progress();
        if std::mem::replace(&mut self.is_checkpoint_stored, true) {
            return;
        }
        self.checkpoint.blocked = self.blocked();
        let ruler = &self.ruler;
        let Stored { key, group, changed_ms, .. } = &*self.stored;
        let sample_ms = self.sample_ms(ruler.now_millis());
        let mut states = HashMap::default();
        // A rule answers for the holes that its former versions have left.
        let former = self.tracks.iter().filter(|track| !track.version.is_current());
        let former_holes = HashMap::from_iter(
            former
                .filter_map(|track| Some((track.version.metric.clone(), track.holes.describe()?))),
        );
        for track in &mut self.tracks {
            let mut state = track.report(sample_ms);
            state.error = state.error.or_else(|| former_holes.get(&track.version.metric).cloned());
            states.extend(track.version.places.iter().map(|&place| (place, state.clone())));
        }
        let checkpoint = &mut self.checkpoint;
        let old = std::mem::take(&mut checkpoint.rules);
        for (place, (id, rule)) in group.rule_ids().into_iter().zip(&group.rules).enumerate() {
            if rule.record.is_empty() {
                continue;
            }
            let uncompiled =
                || RuleState { seconds: 0.0, error: Rule::new(key.language, group, rule).err() };
            let state = states.remove(&place).unwrap_or_else(uncompiled);
            if let Some(error) = state
                .error
                .as_ref()
                .filter(|_| old.get(&id).is_none_or(|before| before.error.is_none()))
            {
                tracing::warn!(tenant = %key.tenant, group = key.name, error, "a rule has begun to fail");
            }
            checkpoint.rules.insert(id, state);
        }
        let active = self.tracks.iter().filter(|track| !track.is_retired);
        checkpoint.next_ms =
            active.map(|track| (track.version.recorder.id, track.next_ms)).collect();
        checkpoint.unrevised_ms = self.tracks.iter().filter_map(Track::unrevised_ms).min();
        checkpoint.seen_recent.clone_from(&self.watch.seen_recent);
        checkpoint.seen_distant.clone_from(&self.watch.seen_distant);
        checkpoint.changed_ms = *changed_ms;
        checkpoint.is_found = true;
        let holed = self.tracks.iter().filter(|track| !track.holes.is_empty());
        checkpoint.holes =
            holed.map(|track| (track.version.recorder.id, track.holes.clone())).collect();
        checkpoint.noticed.clone_from(&self.watch.removals.noticed);
        let verified = |track: &Track| {
            let times = track.verified.clone().take(i64::MIN..checkpoint.noticed.at_ms + 1);
            times.first().map(|_| (track.version.recorder.id, times.newest(MAX_STRETCHES)))
        };
        checkpoint.verified = self.tracks.iter().filter_map(verified).collect();
        checkpoint.evaluator.clone_from(&ruler.config.address);
        // Dated first, so that a pause from here on cannot put it after a successor's.
        let date = ruler.config.host.time();
        let write = async {
            match ruler.is_own(key.id()).await? {
                true => stream(&self.stored).write(ruler, date, &to_json(checkpoint)).await,
                false => Ok(()),
            }
        };
        self.is_checkpoint_stored = write.await.is_ok();
    }
}
