//! How far other groups have got, which decides when series end and when alerts may trust them.

use std::{slice, sync::Arc};

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use treering_core::Tenant;

use super::{
    Checkpoint, Recording,
    reconcile::{KNOWN_WITHIN_MS, LOOKBACK_MS},
    stream,
};
use crate::{
    catalog::Stored,
    group::{Group, Language},
    lines::Stream,
    rule::Rule,
    watermark::flows_behind,
    yields::Yield,
};

fn metrics_of(stored: &Stored) -> impl Iterator<Item = &str> {
    super::succession::metrics(&stored.group)
}

/// Whether a group's selectors may have series that another's present or former rules give.
fn may_share_series(stored: &Stored, other: &Group) -> bool {
    let mut editions = stored.former.iter().map(|former| &former.group).chain([&stored.group]);
    editions.any(|group| Yield::any_within(group.outline()).may_show_in(&other.outline()))
}

fn is_read(group: &Group, readers: &[&Arc<Rule>]) -> bool {
    let records = group.rules.iter().filter(|rule| !rule.record.is_empty());
    records.cartesian_product(readers).any(|(rule, reader)| {
        reader.may_read(&rule.record) && reader.reads()(&Yield::of_record(group, rule))
    })
}

impl Recording {
    /// Lets each version that is over end its series, once the rules that may have taken them over
    /// have recorded. A rule that has moved then leaves no gap.
    pub(super) async fn allow_ends(&mut self, now_ms: i64) {
        let this_group = self.stored.clone();
        let sample_ms = self.sample_ms(now_ms);
        let is_due = |track: &super::Track| {
            !track.may_end && track.end_ms().is_some_and(|end_ms| end_ms <= sample_ms)
        };
        let due = self.tracks.iter().filter(|track| is_due(track));
        let mut metrics = HashSet::from_iter(due.map(|track| track.version.metric.clone()));
        let is_neighbour = |other: &Stored, group: &Group| {
            other.key == this_group.key || may_share_series(&this_group, group)
        };
        if !metrics.is_empty() {
            // Tools move a group by deleting it and then storing it.
            let is_moving = |other: &Stored| {
                other.is_deleted
                    && other.key.tenant == this_group.key.tenant
                    && now_ms < other.changed_ms + KNOWN_WITHIN_MS
            };
            let moving = self.ruler.catalog.with_deleted(is_moving);
            let rules = moving
                .iter()
                .flat_map(|other| {
                    other.former.last().filter(|last| is_neighbour(other, &last.group))
                })
                .flat_map(|former| &former.group.rules);
            rules.for_each(|rule| _ = metrics.remove(&rule.record));
        }
        if metrics.is_empty() {
            return;
        }
        // A pass records its own group's namesakes first.
        let is_own_time = |millis: i64| {
            let time_ms = millis + this_group.group.query_offset_ms();
            this_group.group.time_at(this_group.key.id(), time_ms) == time_ms
        };
        let mut groups = self.groups_recording(slice::from_ref(&this_group.key.tenant), |metric| {
            metrics.contains(metric)
        });
        groups.retain(|other| is_neighbour(other, &other.group));
        let mut namesakes = HashMap::<_, Vec<_>>::default();
        for (other, checkpoint) in groups.iter().zip(self.checkpoints(&groups).await) {
            let recorded_ms = checkpoint
                .filter(|checkpoint| checkpoint.changed_ms == other.changed_ms)
                .and_then(|checkpoint| checkpoint.recorded_ms);
            for metric in HashSet::from_iter(metrics_of(other)) {
                namesakes.entry(metric).or_default().push((other, recorded_ms));
            }
        }
        for track in self
            .tracks
            .iter_mut()
            .filter(|track| is_due(track) && metrics.contains(&track.version.metric))
        {
            let version = &track.version;
            let end_ms = track.end_ms().unwrap_or_default();
            let has_recorded = |&(other, recorded_ms): &(&Arc<Stored>, Option<i64>)| {
                let last_ms =
                    recorded_ms.map(|recorded_ms| recorded_ms - other.group.query_offset_ms());
                other.key == this_group.key && is_own_time(end_ms)
                    || last_ms > Some(end_ms - version.recorder.interval_ms)
                        && recorded_ms >= Some(other.changed_ms)
            };
            let mut namesakes = namesakes.get(&*version.metric).into_iter().flatten();
            track.may_end = namesakes.all(has_recorded) || sample_ms > end_ms + LOOKBACK_MS;
        }
    }

    /// From when senders may owe records to the groups that this one reads, and that read lines or other tenants.
    pub(super) fn owed_to_inputs_ms(&mut self) -> Option<i64> {
        self.flows_of_inputs.owed_from_ms(&self.ruler, || {
            let rules =
                Vec::from_iter(self.tracks.iter().filter_map(|track| track.version.rule.as_ref()));
            let tenants = Vec::from_iter(
                rules.iter().flat_map(|rule| rule.tenants(&self.stored.key.tenant)).unique(),
            );
            let inputs = self.ruler.catalog.groups(|other| {
                let has_other_senders = other.key.language == Language::Logql
                    || matches!(other.group.sources(), Ok(Some(_)));
                has_other_senders
                    && other.key != self.stored.key
                    && tenants.contains(&other.key.tenant)
            });
            let inputs = inputs.iter().filter(|other| is_read(&other.group, &rules));
            let sources = inputs.flat_map(|other| {
                let sources = other.group.sources().ok().flatten();
                Vec::from_iter(sources.as_ref().unwrap_or(&other.key.tenant).members())
            });
            flows_behind(&self.ruler, sources.unique().collect())
        })
    }

    /// Whether the groups that record what this one reads have settled their times up to `time_ms`.
    pub(super) async fn are_inputs_settled(&self, time_ms: i64) -> bool {
        let rules =
            Vec::from_iter(self.tracks.iter().filter_map(|track| track.version.rule.as_ref()));
        let named = HashSet::from_iter(
            rules.iter().filter_map(|rule| rule.metrics_read()).flatten().map(String::as_str),
        );
        let unnamed = Vec::from_iter(rules.iter().filter(|rule| rule.metrics_read().is_none()));
        let tenants = rules.iter().flat_map(|rule| rule.tenants(&self.stored.key.tenant));
        let tenants = Vec::from_iter(tenants.unique());
        let mut groups = self.groups_recording(&tenants, |metric| {
            named.contains(metric) || unnamed.iter().any(|rule| rule.may_read(metric))
        });
        groups.retain(|other| other.key != self.stored.key && is_read(&other.group, &rules));
        groups.iter().zip(self.checkpoints(&groups).await).all(|(other, checkpoint)| {
            let settled_ms =
                checkpoint.and_then(|checkpoint| checkpoint.settled_ms).unwrap_or(other.created_ms);
            other.group.time_at(other.key.id(), time_ms) <= settled_ms
        })
    }

    fn groups_recording(
        &self,
        tenants: &[Tenant],
        is_wanted: impl Fn(&str) -> bool,
    ) -> Vec<Arc<Stored>> {
        self.ruler.catalog.groups(|other| {
            tenants.contains(&other.key.tenant) && metrics_of(other).any(&is_wanted)
        })
    }

    /// A group has none if it is not running, or if they cannot be read.
    async fn checkpoints(&self, groups: &[Arc<Stored>]) -> Vec<Option<Checkpoint>> {
        let streams = Arc::<[_]>::from_iter(
            groups.iter().map(|stored| (stored.key.tenant.clone(), stream(stored))),
        );
        let sought = streams.clone();
        let found = self.ruler.query(&self.stored.key.tenant, async move |ruler, query| {
            let sought = Vec::from_iter(sought.iter().map(|entry| (&entry.0, &entry.1)));
            Stream::current_of(&sought, &*ruler.config.backend, &query, ruler.now_millis()).await
        });
        let mut found = found.await.unwrap_or_default();
        streams.iter().map(|entry| found.remove(&(entry.0.clone(), entry.1.name.clone()))).collect()
    }
}
