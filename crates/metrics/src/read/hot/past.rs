//! The ended epochs of a hot selector, while other nodes hold their unflushed samples.
//!
//! After a cutover those nodes would copy every series for each query, until they have flushed. But
//! ended epochs take few writes, so a view reads them once, and then only what their
//! [`treering_core::Changes`] say has been written since.

use std::collections::BTreeMap;

use treering_core::{DatabaseId, FileList, Result, Signal, Survey, TimeRange, Timestamp};
use treering_engine::{Scope, Snapshot};

use super::{
    page::Unfit,
    view::{SLACK_MS, View},
};
use crate::{
    read::{plan::Selector, source},
    table::copies_within,
};

/// What had been written to the databases before some time, from the earliest that a view would keep.
pub struct Past {
    /// The time that is covered, which ends with an epoch.
    pub time: TimeRange,
    survey: Survey,
    lists: BTreeMap<DatabaseId, Lists>,
}

#[derive(Default)]
struct Lists {
    /// The view has every sample of these files.
    read: FileList,
    /// Files that were listed after the last survey, and so may have samples that only the next one shows.
    seen: FileList,
}

impl Past {
    /// Snapshots that are taken afterwards have all that it stands for.
    pub async fn survey(selector: &Selector, until: Timestamp) -> Result<Option<Self>> {
        let Selector { shard, time: TimeRange { start, end }, .. } = selector;
        if until <= *start || *end <= until {
            return Ok(None);
        }
        let time = TimeRange::new(start.plus_nanos(-(SLACK_MS + 1) * 1_000_000), until);
        let scope = Scope { signal: Signal::Metrics, keys: shard.keys.clone(), time };
        let survey = shard.databases.changes(&shard.query, &scope).await?;
        let survey = survey.filter(|survey| survey.floor <= time.start);
        Ok(survey.map(|survey| Self { time, survey, lists: BTreeMap::new() }))
    }

    /// Takes the snapshots that a view is built from.
    pub fn note_read(&mut self, snapshots: &[Snapshot]) {
        for Snapshot { database, list, .. } in snapshots {
            self.lists.insert(*database, Lists { read: list.clone(), seen: list.clone() });
        }
    }

    /// Covers the times of each database that a `later` survey has further samples at. It is `None` if
    /// samples may have gone, or a database is new to this one.
    fn written_since(&self, later: &Self) -> Option<BTreeMap<DatabaseId, TimeRange>> {
        if self.time.end != later.time.end || self.survey.cutoffs != later.survey.cutoffs {
            return None;
        }
        let mut written = BTreeMap::new();
        for (id, changes) in &later.survey.databases {
            let read =
                self.survey.databases.iter().find(|database| database.0 == *id)?.1.revision();
            if changes.last_removal() > read {
                return None;
            }
            written.extend(changes.since(read).reduce(TimeRange::hull).map(|time| (*id, time)));
        }
        Some(written)
    }

    /// Gives the view that has read this past all that a query's own survey stands for. Returns false if
    /// it must be built again. If it is cancelled, the next call starts over.
    pub async fn catch_up(
        &mut self,
        wanted: &Self,
        selector: &Selector,
        view: &mut View,
    ) -> Result<bool, Unfit> {
        match self.written_since(wanted) {
            Some(written) if !written.is_empty() => {}
            other => return Ok(other.is_some()),
        }
        // The query's own may be older than the lists that were last seen.
        let Some(now) = Self::survey(selector, self.time.end).await? else { return Ok(false) };
        let Some(written) = self.written_since(&now) else { return Ok(false) };
        let kept = TimeRange::new(Timestamp::from_millis(view.decoded.from_ms), self.time.end);
        let time = written.values().copied().reduce(TimeRange::hull).unwrap_or(TimeRange::EMPTY);
        let selector = Selector { time: time.intersect(kept), ..selector.clone() };
        if !selector.time.is_empty() {
            let mut copies =
                copies_within(&selector.shard, &selector.matchers, selector.time).await?;
            copies.retain(|copy| written.contains_key(&copy.database));
            let scoped = copies.iter().map(|copy| {
                let read = self.lists.entry(copy.database).or_default().read.clone();
                (
                    copy.clone(),
                    source::Scope {
                        has_stored: true,
                        among: crate::table::Among::All,
                        read: Some(read),
                    },
                )
            });
            view.add_found(selector, scoped.collect()).await?;
            for Snapshot { database, list, .. } in copies {
                let lists = self.lists.entry(database).or_default();
                lists.read = std::mem::replace(&mut lists.seen, list);
            }
        }
        self.survey.databases.retain(|database| !written.contains_key(&database.0));
        let newer =
            now.survey.databases.into_iter().filter(|database| written.contains_key(&database.0));
        self.survey.databases.extend(newer);
        Ok(true)
    }
}
