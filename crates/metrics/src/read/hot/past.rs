//! The ended epochs of a hot selector, while other nodes hold their unflushed samples.
//!
//! After a cutover those nodes would copy every series for each query, until they have flushed. But
//! ended epochs take few writes, so a view reads them once, and stays true while they have no [`Changes`].

use treering_core::{Changes, Result, Scope, Signal, Survey, TimeRange, Timestamp};

use super::view::SLACK_MS;
use crate::read::plan::Selector;

/// What had been written to the databases before some time, from the earliest that a view would keep.
pub struct Past {
    /// It ends with an epoch.
    pub time: TimeRange,
    survey: Survey,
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
        Ok(survey.filter(|own| own.floor <= time.start).map(|survey| Self { time, survey }))
    }

    /// Whether nothing has been written or erased there since `earlier`.
    pub fn is_as(&self, earlier: &Self) -> bool {
        let is_unchanged = |own: &(_, Changes)| earlier.survey.databases.contains(own);
        self.time.end == earlier.time.end
            && self.survey.cutoffs == earlier.survey.cutoffs
            && self.survey.databases.iter().all(is_unchanged)
    }
}
