//! The ended epochs of a hot selector, while other nodes hold their unflushed samples.
//!
//! After a cutover those nodes would copy every series for each query, until they have flushed. But
//! ended epochs take few writes, so a view reads them once, and then only what their
//! [`treering_core::Changes`] say has been written since.

use std::collections::BTreeMap;

use treering_core::{DatabaseId, FileList, Result, Signal, Survey, TimeRange, Timestamp};
use treering_engine::{Snapshot, results::Stamp};

use super::{
    page::Unfit,
    view::{SLACK_MS, View},
};
use crate::{
    read::{plan::Selector, source},
    table::copies_within,
};

/// What a view has read of the databases before some time.
pub struct Past {
    /// The end of an epoch.
    pub until: Timestamp,
    stamp: Stamp,
    lists: BTreeMap<DatabaseId, Lists>,
}

#[derive(Default)]
struct Lists {
    /// The view has every sample of these files.
    read: FileList,
    /// Files that were listed after the last survey, and so may have samples that only the next one shows.
    seen: FileList,
}

/// Of the times before `until`, from the earliest that a view would keep.
pub async fn survey(selector: &Selector, until: Timestamp) -> Result<Option<Survey>> {
    let Selector { shard, time: TimeRange { start, end }, .. } = selector;
    if until <= *start || *end <= until {
        return Ok(None);
    }
    let time = TimeRange::new(start.plus_nanos(-(SLACK_MS + 1) * 1_000_000), until);
    Ok(shard.survey(Signal::Metrics, time).await?.filter(|survey| survey.floor <= time.start))
}

impl Past {
    /// For a view that is built from snapshots which were taken after the survey.
    pub fn new(survey: &Survey, snapshots: &[Snapshot]) -> Self {
        let lists = snapshots.iter().map(|Snapshot { database, list, .. }| {
            (*database, Lists { read: list.clone(), seen: list.clone() })
        });
        Self { until: survey.time.end, stamp: Stamp::of(survey), lists: lists.collect() }
    }

    /// Gives the view that has read this past all that a query's own survey stands for. Returns false if
    /// it must be built again. If it is cancelled, the next call starts over.
    pub async fn catch_up(
        &mut self,
        wanted: &Survey,
        selector: &Selector,
        view: &mut View,
    ) -> Result<bool, Unfit> {
        if self.until != wanted.time.end {
            return Ok(false);
        }
        let kept = TimeRange::new(Timestamp::from_millis(view.decoded.from_ms), self.until);
        match self.stamp.only_writes(kept, wanted) {
            Some(written) if !written.is_empty() => {}
            other => return Ok(other.is_some()),
        }
        // The query's own may be older than the lists that were last seen.
        let Some(now) = survey(selector, self.until).await? else { return Ok(false) };
        let Some(written) = self.stamp.only_writes(kept, &now) else { return Ok(false) };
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
        self.stamp = Stamp::of(&now);
        Ok(true)
    }
}
