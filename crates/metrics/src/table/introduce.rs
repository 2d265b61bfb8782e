//! Chooses the series that the next epoch is told of.
//!
//! Most are named in the answers to writes, whose gateways have their labels. A series with no write
//! before the cutover is merely new after it, unless its tenant has no room for new ones. The labels
//! of those are read back here.

use std::sync::Arc;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use itertools::Itertools;
use treering_core::{Batch, LabelsRef, Result, Round, Tenant};

use super::{
    SampleTable, State,
    ending::ACTIVE_MS,
    generation::Generation,
    limit::Room,
    series::{Cold, Hot},
};
use crate::{SampleBatch, id::Id, identity::unpack_stored, part::ParsedPart, stored};

const SERIES_AT_ONCE: usize = 4096;

impl Room {
    /// A series that is passed over may then find its place taken.
    fn is_nearly_full(self) -> bool {
        self.left() <= self.series / 8
    }
}

impl State {
    /// Returns a row of each series that gateways should introduce to the next epoch, while less
    /// than `share` of them have been. Else all would be new there within one scrape interval.
    /// Takes a part's series all together or not at all, since labels compress by their number.
    pub fn choose_introductions(
        &mut self,
        share: f32,
        part: &ParsedPart<'_>,
        slots: &[Option<u32>],
    ) -> Vec<u32> {
        let mut rows = Vec::new();
        if share <= 0.0 || part.rows.is_empty() {
            return rows;
        }
        let is_ahead = share < 1.0 && self.introduced as f32 >= share * self.series.count() as f32;
        let room = self.tenants.room(part.tenant, false, None);
        if is_ahead && !room.is_nearly_full() {
            return rows;
        }
        // The next epoch may not take them all, so those that this one was told of go first.
        let seniors_only = room.is_exceeded && share < 1.0;
        for (series, slot) in part.series.iter().zip(slots) {
            if let Some(hot) = slot.map(|slot| self.series.hot_mut(slot))
                && !hot.has(Hot::INTRODUCED)
                && (hot.has(Hot::SENIOR) || !seniors_only)
            {
                hot.set(Hot::INTRODUCED, true);
                rows.push(series.first_row);
            }
        }
        self.introduced += if is_ahead { 0 } else { rows.len() };
        rows
    }

    /// The active series that no gateway was asked to introduce, of tenants that are short of room.
    fn quiet_ids(&mut self, round: Round) -> Vec<Id> {
        let is_due = |room: Room| match round {
            Round::Early => room.is_exceeded,
            Round::Last => room.is_nearly_full(),
        };
        let are_due = Vec::from_iter(self.tenants.rooms().into_iter().map(is_due));
        if !are_due.contains(&true) {
            return Vec::new();
        }
        let idle_ms = self.ending.now_ms.saturating_sub(ACTIVE_MS);
        let is_quiet = |&slot: &u32| {
            let (hot, tenant) = (self.series.hot(slot), self.series.cold(slot).tenant);
            !hot.has(Hot::INTRODUCED)
                && hot.newest_ms() > idle_ms
                && (round == Round::Last || hot.has(Hot::SENIOR))
                && tenant != Cold::NO_TENANT
                && are_due[tenant as usize]
        };
        (0..self.series.count() as u32).filter(is_quiet).map(|slot| self.series.id(slot)).collect()
    }
}

impl SampleTable {
    pub(super) fn read_quiet(
        &self,
        epoch: u32,
        round: Round,
    ) -> BoxStream<'static, Result<Box<dyn Batch>>> {
        let (mut ids, generations, list) = {
            let (mut state, generations) = (self.state.lock(), self.generations.load_full());
            if state.tenants.epoch.is_none() {
                state.enter_epoch(epoch);
            }
            let sound = generations.list.iter().filter(|file| !state.losses.has(file));
            let list = Vec::from_iter(sound.cloned());
            (state.quiet_ids(round), generations, list)
        };
        if ids.is_empty() {
            return stream::empty().boxed();
        }
        ids.sort_unstable();
        let (ids, files) = (Arc::new(ids), self.files.passing());
        let unflushed = |Generation { postings, .. }: &Generation| {
            let wanted = postings.all().filter(|(id, _)| ids.binary_search(id).is_ok());
            let (places, postings) = (Vec::from_iter(wanted.map(|own| own.1)), postings.clone());
            places.into_iter().map(move |place| {
                let mut stored = String::new();
                postings.stored(postings.row(place), &mut stored);
                Result::<_>::Ok(stored)
            })
        };
        let unflushed = generations.iter().map(unflushed).collect_vec().into_iter().flatten();
        let blocks = async move { stored::living(&files, &list).await.map(|own| own.2) };
        let flushed = stream::once(blocks).try_flatten().map_ok(move |block| {
            let found = block.stored(|id| ids.binary_search(&id).is_ok());
            stream::iter(found.into_iter().map(Ok))
        });
        let chunks =
            stream::iter(unflushed).chain(flushed.try_flatten()).try_chunks(SERIES_AT_ONCE);
        let batches = chunks.map_err(|error| error.1).map_ok(|some| stream::iter(by_tenant(&some)));
        batches.try_flatten().boxed()
    }
}

/// Takes series in their stored form.
fn by_tenant(all: &[String]) -> Vec<Result<Box<dyn Batch>>> {
    let batch = |(tenant, series): (&str, Vec<&str>)| {
        let mut batch = SampleBatch::new(&Tenant::from_stored(tenant));
        for packed in series {
            batch.series(LabelsRef::from_packed(packed));
            batch.float(0, 0.0);
        }
        Ok(Box::new(batch) as Box<dyn Batch>)
    };
    all.iter().map(|stored| unpack_stored(stored)).into_group_map().into_iter().map(batch).collect()
}
