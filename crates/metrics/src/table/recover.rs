//! Rebuilds a table's state from its files and its log. A database takes no write until this is
//! done.

use std::sync::Arc;

use futures::{FutureExt, TryStreamExt};
use treering_core::{DatabaseId, Error, FileMeta, Result};
use treering_files::Files;

use super::{
    State, WARM_AT_ONCE,
    definitions::{Backlog, Definition, Definitions, Indexing},
    ending::Ending,
    generation::GenerationWriter,
    limit::{SeriesLimit, Tenants},
    loss::{self, Losses},
    names::Names,
    past::Pasts,
    prefetch::prefetch,
    record::{Name, Record},
    series::{Hot, SeriesSet},
    unmet::Unmet,
};
use crate::{
    codec::damaged, id::Id, identity::ShortHash, life::holds_ended, row::Sample, samples::Millis,
    source::Source, stored,
};

/// Series are registered this many at a time, between which other tasks run.
const SERIES_AT_ONCE: usize = 16 << 10;

/// Rows take each step of a replay together, so that their cache misses overlap.
const ROWS_AT_ONCE: usize = 256;

struct Known {
    id: Id,
    tenant: u32,
    hash: ShortHash,
    source: Source,
    first_ms: i64,
}

pub async fn state(files: &Files, list: &[FileMeta], limit: Arc<SeriesLimit>) -> Result<State> {
    let accepted = loss::at_opening(files, list, false).await?;
    match state_without(files, list, accepted.clone(), limit.clone()).await {
        Err(error) if stored::is_loss(&error) => match loss::at_opening(files, list, true).await? {
            lost if lost == accepted => Err(error),
            lost => {
                let mut state = state_without(files, list, lost, limit).await?;
                state.losses.is_discovered = true;
                Ok(state)
            }
        },
        opened => opened,
    }
}

async fn state_without(
    files: &Files,
    list: &[FileMeta],
    lost: Vec<FileMeta>,
    limit: Arc<SeriesLimit>,
) -> Result<State> {
    let samples = list.iter().filter(|file| stored::holds_samples(file));
    let now_ms = samples.map(|file| Millis::within(file.time).last).max().unwrap_or(i64::MIN);
    let losses = Losses::of(list, lost, now_ms);
    // No mark speaks for the series of a lost file or of a gap.
    let forgotten = list.iter().filter(|file| holds_ended(file) || losses.has(file));
    let forgotten_ms = forgotten.map(|file| Millis::within(file.time).last.min(now_ms)).max();
    let mut state = State {
        series: SeriesSet::with_room(0),
        tenants: Tenants::new(limit),
        next_ordinal: 0,
        highest_flushed_ordinal: loss::highest_ordinal(list),
        names: None,
        active: GenerationWriter::new(0),
        cut: Arc::default(),
        ending: Ending::new(now_ms, forgotten_ms.unwrap_or(i64::MIN)),
        pasts: Pasts::default(),
        unmet: Unmet::new(i64::MIN),
        eldest: Default::default(),
        losses,
        has_gap: false,
        gaps: Vec::new(),
    };
    let sound = Vec::from_iter(list.iter().filter(|file| !state.losses.has(file)).cloned());
    let (mut names, newest) =
        futures::try_join!(state.load(files, &sound), stored::newest(files, list).map(Ok))?;
    let (unread_ms, newest) = match newest {
        Err(error @ Error::Unavailable(_)) => return Err(error),
        // Only speed rests on these files. Whatever needs a damaged one will name it.
        newest => newest.unwrap_or((now_ms, Vec::new())),
    };
    state.unmet = Unmet::new(unread_ms);
    for slot in 0..state.series.count() as u32 {
        let hot = state.series.hot_mut(slot);
        hot.set_newest_ms(hot.newest_ms().max(unread_ms));
    }
    for some in newest.chunks(SERIES_AT_ONCE) {
        for &(id, time_ms, float) in some {
            if let Some(slot) = names.slot(&state.series, Name::Whole(id)) {
                let hot = state.series.hot_mut(slot);
                if time_ms > hot.newest_ms() {
                    // What senders retry after a takeover is then known without reading a file.
                    hot.set_newest_ms(time_ms);
                    hot.set(Hot::HAS_FLOAT, float.is_some());
                    hot.newest_float = float.unwrap_or_default();
                }
                hot.set(Hot::SAMPLED, true);
            }
        }
        tokio::task::yield_now().await;
    }
    state.next_ordinal = loss::free_ordinal(list, &state.losses, state.next_ordinal);
    state.names = Some(names);
    Ok(state)
}

impl State {
    /// Registers the series that have not ended, in their order of arrival.
    async fn load(&mut self, files: &Files, list: &[FileMeta]) -> Result<Names> {
        let (marks, count, mut blocks) = stored::living(files, list).await?;
        for (id, &newest_ms) in &marks.ended_ms {
            self.ending.forgotten_ms = self.ending.forgotten_ms.max(newest_ms);
            self.note_ordinal(id.ordinal);
        }
        let mut known = Vec::with_capacity(count);
        let mut recorded = Vec::new();
        let mut scratch = String::new();
        while let Some(block) = blocks.try_next().await? {
            known.extend(block.rows().enumerate().map(|(at, (id, tenant, hash, first_ms))| {
                recorded.extend(block.shown(at, &mut scratch).map(|shown| (hash, shown)));
                let tenant = self.tenants.number(tenant);
                Known { id, tenant, hash, source: block.source(at), first_ms }
            }));
        }
        let mut order: Vec<_> =
            (0u32..).zip(&known).map(|(at, series)| (series.id.ordinal, at)).collect();
        order.sort_unstable();

        self.series = SeriesSet::with_room(known.len());
        self.active = GenerationWriter::new(known.len());
        let mut names = Names::default();
        for some in order.chunks(SERIES_AT_ONCE) {
            for few in some.chunks(WARM_AT_ONCE) {
                let few = few.iter().map(|&(_, at)| &known[at as usize]);
                few.clone().for_each(prefetch);
                self.series.directory().warm(few.clone().map(|series| series.hash.prefix));
                for series in few {
                    self.restore(series, self.series.find(series.hash), &mut names);
                }
            }
            tokio::task::yield_now().await;
        }
        for some in recorded.chunks(SERIES_AT_ONCE) {
            some.iter().for_each(|&(hash, shown)| self.restore_recorded(hash, shown));
            tokio::task::yield_now().await;
        }
        Ok(names)
    }

    fn restore_recorded(&mut self, hash: ShortHash, shown: ShortHash) {
        self.series.find(hash).into_iter().for_each(|slot| self.series.note_recorded(slot, shown));
    }

    /// Ends recovery, once for each owner. A series of which it met no sample may only have been seeded. The files do
    /// not say when a series was idle, so each counts from its newest sample.
    pub fn enter_epoch(&mut self, database: DatabaseId) {
        if self.tenants.database.is_some() {
            return;
        }
        self.tenants.database = Some(database);
        for slot in 0..self.series.count() as u32 {
            let hot = self.series.hot_mut(slot);
            hot.set(Hot::AWAITED, !hot.has(Hot::SAMPLED));
            hot.set(Hot::SUPERSEDED, false);
            self.series.cold_mut(slot).since = self.series.life(slot).newest;
        }
        self.series.choose_holders();
        for slot in 0..self.series.count() as u32 {
            self.series.count_in(&mut self.tenants, slot, 1);
        }
        self.tenants.arrive();
    }

    fn note_ordinal(&mut self, ordinal: u32) {
        self.next_ordinal = self.next_ordinal.max(ordinal.saturating_add(1));
    }

    /// `found` is the slot that has the series' hash.
    #[inline]
    fn restore(&mut self, known: &Known, found: Option<u32>, names: &mut Names) {
        let &Known { id, tenant, hash, source, first_ms } = known;
        self.note_ordinal(id.ordinal);
        let slot = match found {
            None => self.series.push(hash, id, first_ms, tenant),
            Some(slot) => {
                if self.series.id(slot) == id {
                    return;
                }
                // An owner ended the series, but did not live to flush the mark.
                let newest_ms = self.series.hot(slot).newest_ms().max(self.ending.now_ms);
                self.ending.end(self.series.id(slot), newest_ms);
                self.series.reset(slot, hash, id, first_ms, tenant);
                slot
            }
        };
        self.series.set_source(slot, source);
        // One that was only seeded must not end before it began.
        let first_ms = self.series.cold(slot).first.first_ms();
        self.series.hot_mut(slot).set_newest_ms(first_ms.saturating_sub(1));
        names.insert(&mut self.series, id, slot);
    }

    /// Adds the series that are new to the table, and takes the others out of `definitions`.
    fn replay_series(&mut self, definitions: &mut Definitions, names: &mut Names) -> Result<()> {
        let tenant = self.tenants.number(&definitions.tenant);
        let all = std::mem::take(&mut definitions.series);
        definitions.series.reserve(all.len());
        for few in all.chunks(WARM_AT_ONCE) {
            self.series
                .directory()
                .warm(few.iter().map(|series| ShortHash::of(series.hash, series.variant).prefix));
            for series @ &Definition { id, first_ms, variant, hash, shown, .. } in few {
                let hash = ShortHash::of(hash, variant);
                let found = self.series.find(hash);
                // Its labels were stored again after a loss, or flushed ahead of their record, as 0.6.0 did.
                if found.is_some_and(|slot| self.series.id(slot) == id) {
                    continue;
                }
                // Such a flush may have ended it too, and queries would not find what it got afterwards.
                let is_flushed = Some(id.ordinal) <= self.highest_flushed_ordinal;
                if is_flushed && !self.losses.may_have_relabelled() {
                    continue;
                }
                if names.slot(&self.series, Name::Whole(id)).is_some() {
                    return Err(damaged("a series out of sequence"));
                }
                let known = Known { id, tenant, hash, source: variant.source, first_ms };
                self.restore(&known, found, names);
                if let Some(shown) = shown {
                    self.restore_recorded(hash, shown);
                }
                definitions.series.push(*series);
            }
        }
        Ok(())
    }

    /// Adds a record that an earlier owner logged, and leaves its labels to `backlog`.
    pub fn replay(
        &mut self,
        Record { mut definitions, rows }: Record,
        backlog: &Backlog,
    ) -> Result<()> {
        let mut names = self.names.take().unwrap_or_else(|| Names::of(&mut self.series));
        for definitions in &mut definitions {
            self.replay_series(definitions, &mut names)?;
        }
        if !definitions.is_empty() {
            backlog.push(Indexing::new(self.active.postings.clone(), definitions.into()));
        }
        let time = rows.iter().fold(Millis::EMPTY, |all, row| all.include(row.1));
        self.active.cover(time);
        self.ending.now_ms = self.ending.now_ms.max(time.last);
        let mut slots = Vec::with_capacity(ROWS_AT_ONCE);
        for few in rows.chunks(ROWS_AT_ONCE) {
            slots.clear();
            names.warm(&self.series, few.iter().map(|row| row.0));
            for &(name, time_ms, _) in few {
                let slot = names.slot(&self.series, name).or_else(|| self.orphan(name, time_ms));
                slots.push(slot.ok_or_else(|| damaged("an unknown series"))?);
            }
            for tail in slots.iter().map(|&slot| self.series.tail(slot)) {
                if tail.is_started() {
                    self.active.chunks.warm(tail);
                    self.active.chunks.chunks.warm_start(tail);
                }
            }
            for (&slot, (_, time_ms, sample)) in slots.iter().zip(few) {
                let hot = self.series.hot_mut(slot);
                if let (&Sample::Float(value), true) = (sample, hot.goes_on_at(*time_ms)) {
                    self.active.go_on(hot, *time_ms, value);
                    self.active.chunks.chunks.publish(hot.tail);
                    continue;
                }
                if *time_ms <= hot.newest_ms() {
                    self.note_late(slot, *time_ms);
                }
                let tail = self.active.append(&mut self.series, slot, *time_ms, sample);
                self.active.chunks.chunks.publish(tail);
            }
        }
        self.active.chunks.chunks.end_record();
        self.names = Some(names);
        Ok(())
    }
}
