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
    SampleTable, State, ending::ACTIVE_MS, generation::Generation, limit::Tenants, series::Hot,
};
use crate::{SampleBatch, id::Id, identity::unpack_stored, part::ParsedPart, stored};

const SERIES_AT_ONCE: usize = 4096;

/// How a tenant's series will fit in the next epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fit {
    Easily,
    /// One that is passed over may find its place taken.
    Barely,
    /// They pass its limit, so the seniors must go first.
    NotAll,
}

impl Fit {
    fn of(tenants: &mut Tenants, tenant: &str) -> Self {
        let room = tenants.room(tenant, false, None);
        if room.is_exceeded {
            Self::NotAll
        } else if room.left() <= room.series / 8 {
            Self::Barely
        } else {
            Self::Easily
        }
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
        let fit = Fit::of(&mut self.tenants, part.tenant);
        if is_ahead && fit == Fit::Easily {
            return rows;
        }
        let seniors_only = fit == Fit::NotAll && share < 1.0;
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
        let fits =
            self.tenants.names().iter().map(|own| Fit::of(&mut self.tenants, own)).collect_vec();
        if fits.iter().all(|&fit| fit == Fit::Easily) {
            return Vec::new();
        }
        let is_quiet = |&slot: &u32| {
            let hot = self.series.hot(slot);
            let idle_ms = self.ending.now_ms.saturating_sub(hot.newest_ms());
            let is_awaited = hot.has(Hot::AWAITED);
            let is_due = match (fits.get(self.series.cold(slot).tenant as usize), round) {
                (Some(Fit::NotAll), Round::Seniors) => hot.has(Hot::SENIOR),
                (Some(Fit::Barely | Fit::NotAll), Round::Sampled) => !is_awaited,
                (Some(Fit::Barely | Fit::NotAll), Round::Awaited) => is_awaited,
                _ => false,
            };
            is_due && idle_ms < ACTIVE_MS && !hot.has(Hot::INTRODUCED)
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
                postings.row(place).variant().mark(&mut stored);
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
        for stored in series {
            batch.variant(
                LabelsRef::from_packed(unpack_stored(stored).1),
                crate::Variant::of_stored(stored),
            );
            batch.float(0, 0.0);
        }
        Ok(Box::new(batch) as Box<dyn Batch>)
    };
    all.iter()
        .map(|stored| (unpack_stored(stored).0, &**stored))
        .into_group_map()
        .into_iter()
        .map(batch)
        .collect()
}
