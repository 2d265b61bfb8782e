//! Notes that a query reads times which had expired before the retention was raised.
//!
//! A file goes only once all of its records have expired, so such times have some records and lack others.

use futures::future::try_join_all;
use treering_core::{KeySet, Query, Result, Revision, Signal, TimeRange, Timestamp};
use treering_map::Map;

use super::Reader;

impl Reader {
    /// A cluster that has yet to delete anything, as one that is made ready for an import, has no holes.
    pub(super) async fn note_holes(
        &self,
        query: &Query,
        map: &Map,
        (signal, keys): (Signal, &KeySet),
        time: TimeRange,
    ) -> Result<()> {
        let Some(former_floor) = map.former_floor else { return Ok(()) };
        let returned = time.intersect(TimeRange::new(map.floor, former_floor));
        if returned.is_empty() {
            return Ok(());
        }
        let has_dropped_an_epoch = map.expired_at > Timestamp::MIN;
        let has_deleted = has_dropped_an_epoch || {
            let databases =
                map.epochs_within(returned).flat_map(|epoch| map.databases_with(epoch, keys));
            let looks = databases
                .map(|database| self.changes_of(Some(query), database.id, (signal, returned)));
            let changes = try_join_all(Vec::from_iter(looks)).await?;
            changes.iter().any(|changes| changes.last_removal() > Revision::default())
        };
        if has_deleted {
            query.record(|stats| stats.holes_below = Some(former_floor));
        }
        Ok(())
    }
}
