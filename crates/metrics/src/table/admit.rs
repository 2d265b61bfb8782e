//! Adds a surveyed part's new series and rows, drops its repeats and refuses its conflicts.

use foldhash::HashMap;
use treering_core::{Error, Reason, Refusals, Timestamp};

use super::{
    Staged, State,
    collisions::{self, Markers, Sender},
    definitions::Definition,
    findings::{Findings, Verdict},
    generation::Generations,
    limit::{Bound, Claim, Claims, Life, Room},
    record::{Name, RecordWriter},
    series::Hot,
    survey::Survey,
};
use crate::{
    id::Id,
    life::Tick,
    part::{Labelled, ParsedPart, Row},
    row::Sample,
};

/// The line that a sample goes in is asked of memory so many series before its turn.
pub const SERIES_AHEAD: usize = 16;

/// A part's effect on the table.
pub struct Admission<'a> {
    record: &'a mut RecordWriter,
    staged: &'a mut Vec<Staged>,
    pub refusals: Refusals,
    /// Some row was judged against a sample that may not be durable yet.
    pub met_unflushed: bool,
    /// Each series' slot, unless it was refused.
    slots: Vec<Option<u32>>,
    /// See [`Survey::taken`].
    taken: Vec<u32>,
    markers: Markers,
    /// An earlier sample has no source even if it was relabelled, and so is never a collision.
    sources_from: Timestamp,
    epoch_start_ms: i64,
    claims: Claims,
    /// The new series that were refused, by their numbers in the part.
    refused: HashMap<u32, Option<Room>>,
    /// The series whose labels it stores.
    pub defined: Vec<Definition>,
}

impl Admission<'_> {
    #[inline]
    fn store_labels(&mut self, (id, first_ms): (Id, i64), part: &ParsedPart<'_>, at: usize) {
        let Labelled { variant, whole_hash: hash, shown, .. } = part.labelled[at];
        self.defined.push(Definition { id, first_ms, variant, hash, shown, labels: at as u32 });
    }
}

/// A row that is no later than its series' newest, and in no file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Late {
    slot: u32,
    time_ms: i64,
    row: u32,
}

/// Refuses a row unless it is a repeat.
#[inline]
fn judge(verdict: Verdict, row: u32, Row { time_ms, sample, .. }: &Row, refusals: &mut Refusals) {
    let cause = match verdict {
        Verdict::Repeat => return,
        Verdict::OtherValue => "differs from its series' stored sample",
        Verdict::OtherVariant => {
            "meets a stored sample of its series that was sent with another spelling, type or \
             description of its resource: give each sender a service.instance.id of its own, or \
             rename one of two metrics. If it is a resend whose pod was relabelled, it counts once"
        }
    };
    refusals.add_row(Reason::Conflict, row, || match sample {
        Sample::Float(value) => format!("the value {value} at {time_ms} ms {cause}"),
        Sample::Histogram(_) => format!("a histogram at {time_ms} ms {cause}"),
    });
}

#[cold]
fn defer_unsure(refusals: &mut Refusals, row: u32, loss: &Error) {
    refusals.defer_row(Reason::Damaged, row, || {
        format!(
            "{loss}, and a sample may differ from one that is stored: restore the \
             object, or run `treering accept-loss`"
        )
    });
}

/// With no `room`, it is for want of ids.
#[cold]
fn refuse_series(part: &ParsedPart<'_>, row: u32, room: Option<Room>, refusals: &mut Refusals) {
    let tenant = part.tenant;
    let reason = Reason::SeriesLimit;
    let name = || match part.series[part.rows[row as usize].series as usize].labelled {
        Some(number) => part.symbols.to_labels(number).to_string(),
        None => "a series from an earlier time".into(),
    };
    match room {
        Some(Room { for_tenant: 0, bound: Bound::Share, .. }) => refusals.defer_row(reason, row, || {
            format!("new series of tenant {tenant} are waiting for this writer's share of its limit")
        }),
        Some(Room { for_tenant: 0, bound: Bound::Cluster(limit), .. }) => refusals.add_row(reason, row, || {
            format!("tenant {tenant} is at its limit of {limit} active series (max_global_series_per_user), so {} cannot be added", name())
        }),
        Some(Room { bound: Bound::Runaway(limit), .. }) => refusals.add_row(reason, row, || {
            format!(
                "tenant {tenant} is at its limit of {limit} active series (max_global_series_per_user), and \
                 only smaller metrics and services get more, so {} cannot be added",
                name()
            )
        }),
        Some(Room { bound: Bound::Forms, .. }) => refusals.add_row(reason, row, || {
            format!(
                "tenant {tenant} has respelled or relabelled its series too often within an hour, so \
                 another form of {} cannot be added: drop the resource attributes that keep changing",
                name()
            )
        }),
        Some(Room { for_tenant: 0, series, .. }) => refusals.add_row(reason, row, || {
            format!(
                "tenant {tenant} is at its limit of {series} active series on one writer \
                 (--tenant-series), so {} cannot be added",
                name()
            )
        }),
        Some(Room { series, .. }) => refusals.add_row(reason, row, || {
            format!(
                "a writer's memory is full of active series, {series} of them tenant {tenant}'s, so {} \
                 cannot be added: add writers, or raise --memory",
                name()
            )
        }),
        None => refusals.add_row(reason, row, || "this range has run out of series ids: open a new epoch".into()),
    }
}

impl State {
    /// The lock must have been held since the survey, which left nothing incomplete, no question
    /// and no file unread.
    pub fn admit<'a>(
        &mut self,
        part: &ParsedPart<'_>,
        start_ms: i64,
        (survey, findings): (Survey, &Findings),
        generations: &Generations,
        sources_from: Timestamp,
        (record, staged): (&'a mut RecordWriter, &'a mut Vec<Staged>),
    ) -> Admission<'a> {
        let mut out = Admission {
            record,
            staged,
            refusals: Refusals::default(),
            met_unflushed: !survey.repeats.is_empty(),
            slots: survey.slots,
            taken: survey.taken,
            markers: Markers::new(),
            sources_from,
            epoch_start_ms: start_ms,
            claims: Claims::default(),
            refused: HashMap::default(),
            defined: Vec::with_capacity(part.labelled.len()),
        };
        if part.rivalry.is_question {
            for row in 0..part.rows.len() as u32 {
                self.refuses_collision(part, row, generations, &mut out);
            }
            return out;
        }
        self.active.cover(part.time);
        if !part.labelled.is_empty() {
            self.relabel(part, &mut out);
        }
        let is_usual = findings.stored.is_empty()
            && findings.unsure.is_empty()
            && out.taken.is_empty()
            && part.rivalry.taken.is_empty()
            && part.endings.is_empty();
        let mut repeats = survey.repeats.into_iter().peekable();
        let mut late = Vec::new();
        for (row, &Row { series, time_ms, ref sample }) in (0..).zip(&part.rows) {
            if let Some(&Some(ahead)) = out.slots.get(series as usize + SERIES_AHEAD) {
                self.active.chunks.warm(self.series.tail(ahead));
            }
            if let (&Sample::Float(value), Some(slot), true) =
                (sample, out.slots[series as usize], is_usual)
                && let hot = self.series.hot_mut(slot)
                && hot.goes_on_at(time_ms)
            {
                out.record.sample(Name::Ordinal(hot.ordinal), time_ms, &Sample::Float(value));
                self.active.go_on(hot, time_ms, value);
                out.staged.push(Staged { slot, tail: hot.tail });
                self.ending.now_ms = self.ending.now_ms.max(time_ms);
                continue;
            }
            if is_usual
                && out.slots[series as usize].is_none()
                && self.admit_stranger(part, row, &mut out)
            {
                continue;
            }
            if repeats.next_if_eq(&row).is_some() {
                continue;
            }
            if let Some(since_ms) = part.ends_since_ms(row)
                && !out.slots[series as usize].is_some_and(|it| self.lingers(it, since_ms, time_ms))
            {
                out.met_unflushed = true;
                continue;
            }
            if !findings.stored.is_empty()
                && let Some(&verdict) = findings.stored.get(&row)
            {
                judge(verdict, row, &part.rows[row as usize], &mut out.refusals);
                continue;
            }
            if !findings.unsure.is_empty()
                && let Some(loss) = findings.unsure.get(&row)
                && out.slots[series as usize]
                    .is_none_or(|slot| time_ms > self.series.hot(slot).newest_ms())
            {
                defer_unsure(&mut out.refusals, row, loss);
                continue;
            }
            if self.refuses_collision(part, row, generations, &mut out) {
                continue;
            }
            let Some(slot) =
                out.slots[series as usize].or_else(|| self.register(part, row, &mut out))
            else {
                continue;
            };
            if self.series.hot(slot).has(Hot::HAS_VARIANTS) {
                self.admit_variant(
                    part,
                    Late { slot, time_ms, row },
                    findings,
                    generations,
                    &mut out,
                );
            } else if time_ms > self.series.hot(slot).newest_ms() {
                if let Err(room) = self.advance(part.tenant, slot, time_ms, sample, &mut out) {
                    refuse_series(part, row, Some(room), &mut out.refusals);
                }
            } else {
                late.push(Late { slot, time_ms, row });
            }
        }
        // A later row may have given the series its first other variant.
        for sample in Vec::from_iter(
            late.extract_if(.., |candidate| self.series.hot(candidate.slot).has(Hot::HAS_VARIANTS)),
        ) {
            if !self.refuses_collision(part, sample.row, generations, &mut out) {
                self.admit_variant(part, sample, findings, generations, &mut out);
            }
        }
        late.sort_unstable();
        for series in late.chunk_by(|a, b| a.slot == b.slot) {
            self.settle(series, (&part.rows, findings), generations, &mut out);
        }
        if !part.seeds.is_empty() {
            self.plant(part, start_ms, &mut out);
        }
        out.claims.finish(&mut self.tenants, part.tenant);
        out
    }

    /// Adds or refuses a new series with its first row, unless it may have relatives, as few do. Without
    /// any, the row can repeat nothing and collide with nothing. Returns whether the row is settled.
    #[inline]
    fn admit_stranger(&mut self, part: &ParsedPart<'_>, row: u32, out: &mut Admission<'_>) -> bool {
        let Row { series, time_ms, ref sample } = part.rows[row as usize];
        let Some(at) = part.series[series as usize].labelled else { return false };
        let new = &part.labelled[at as usize];
        if new.shown.is_some()
            || self.series.candidates(new.hash.prefix).next().is_some()
            || out.refused.contains_key(&series)
        {
            return false;
        }
        let claim = Claim::new(None, Tick::of(time_ms));
        let slot =
            out.claims.make(&mut self.tenants, part.tenant, claim, new.names()).map_err(Some);
        match slot
            .and_then(|()| self.add(part, at as usize, (time_ms, Hot::SAMPLED), out).ok_or(None))
        {
            Ok(slot) => {
                out.slots[series as usize] = Some(slot);
                self.ending.now_ms = self.ending.now_ms.max(time_ms);
                self.stage(slot, time_ms, sample, out);
                self.series.count_in(&mut self.tenants, slot, 1);
            }
            Err(room) => {
                out.refused.insert(series, room);
                refuse_series(part, row, room, &mut out.refusals);
            }
        }
        true
    }

    /// Refuses a row if another source has its stored series at its time, unless it is a resend. It
    /// comes before a series is added, so that a flood of such sources takes no memory.
    #[inline]
    fn refuses_collision(
        &self,
        part: &ParsedPart<'_>,
        row: u32,
        generations: &Generations,
        out: &mut Admission<'_>,
    ) -> bool {
        let Row { series, time_ms, .. } = part.rows[row as usize];
        let may_vary = out.slots[series as usize]
            .is_none_or(|slot| self.series.hot(slot).has(Hot::HAS_VARIANTS));
        let was_taken = out.taken.binary_search(&row).is_ok();
        let was_held = part.rivalry.taken.binary_search(&row).is_ok();
        if !(may_vary || was_taken || was_held)
            || Timestamp::from_millis(time_ms) < out.sources_from
        {
            return false;
        }
        let sender = self.sender(part, series, &out.slots);
        // The part may name a new series twice.
        let sender =
            Sender { slot: sender.slot.or_else(|| self.series.find(sender.hash)), ..sender };
        let has_sample = |slot| {
            time_ms <= self.series.hot(slot).newest_ms()
                && !self.held(&[Late { slot, time_ms, row }], generations).is_empty()
        };
        let ends_then = |rival| {
            let markers = out.markers.get_or_init(|| self.markers_of(part, &out.slots));
            markers.contains(&(rival, time_ms))
        };
        let is_still_held = was_held && !self.has_sampled_source(sender);
        let collides = (was_taken || is_still_held || self.is_taken(sender, time_ms, ends_then))
            && !self.other_forms(sender, time_ms).chain(sender.slot).any(has_sample);
        if collides {
            out.met_unflushed = true;
            collisions::refuse(&mut out.refusals, row);
        }
        collides
    }

    /// Judges a row at once, so that the rows of its series' other variants find it.
    #[cold]
    fn admit_variant(
        &mut self,
        part: &ParsedPart<'_>,
        late: Late,
        findings: &Findings,
        all: &Generations,
        out: &mut Admission<'_>,
    ) {
        let Late { slot, time_ms, row } = late;
        let set = &self.series;
        let sent = &part.rows[row as usize];
        let sender = self.sender(part, sent.series, &out.slots);
        let verdict = self.other_forms(sender, time_ms).find_map(|other| {
            let (_, held) = self.held(&[Late { slot: other, ..late }], all).pop()?;
            Some(Verdict::of(&held, &sent.sample, sender.hash.conflicts_with(set.hot(other).check)))
        });
        let joined = self.siblings_to_join(sender, time_ms, out.epoch_start_ms);
        if let Some(verdict) = verdict {
            out.met_unflushed = true;
            judge(verdict, row, sent, &mut out.refusals);
        } else if time_ms <= set.hot(slot).newest_ms() {
            self.settle(&[late], (&part.rows, findings), all, out);
        } else if let Err(room) = self.advance(part.tenant, slot, time_ms, &sent.sample, out) {
            refuse_series(part, row, Some(room), &mut out.refusals);
        } else if let Some(siblings) = joined {
            self.note_sibling(siblings, slot, time_ms);
        }
    }

    /// Stages a series' newest sample, if the series may count at its time.
    #[inline]
    fn advance(
        &mut self,
        tenant: &str,
        slot: u32,
        time_ms: i64,
        sample: &Sample,
        out: &mut Admission<'_>,
    ) -> Result<(), Room> {
        let hot = self.series.hot(slot);
        let tick = Tick::of(time_ms);
        let mut moves = hot.has(Hot::AWAITED) || tick > Tick::of(hot.newest_ms());
        if moves {
            moves = self.claim_tick(tenant, slot, tick, &mut out.claims)?;
            // The row that gave a new series its first time may have been refused.
            self.note_late(slot, time_ms);
        }
        self.ending.now_ms = self.ending.now_ms.max(time_ms);
        self.stage(slot, time_ms, sample, out);
        if moves {
            self.series.hot_mut(slot).set(Hot::AWAITED, false);
            self.series.count_in(&mut self.tenants, slot, 1);
        }
        Ok(())
    }

    /// Lets a series count for a sample at `tick`. Returns whether it is out of the count until that is staged.
    #[inline]
    fn claim_tick(
        &mut self,
        tenant: &str,
        slot: u32,
        tick: Tick,
        claims: &mut Claims,
    ) -> Result<bool, Room> {
        let holder = self.series.holder_for(slot);
        let Life { first, newest } = self.series.life(holder);
        let is_awaited = self.series.hot(holder).has(Hot::AWAITED);
        let claim = Claim::new(Some(newest), tick);
        if is_awaited && claim.goes_on {
            // A seeded series is not refused, but counts from its first sample.
            claims.note(true);
        } else if tick > newest {
            claims.make(&mut self.tenants, tenant, claim, self.series.id(slot).names())?;
        }
        if claim.goes_on && !self.series.hot(slot).has(Hot::AWAITED | Hot::SUPERSEDED) {
            self.tenants.prolong(self.series.cold(slot).tenant, newest, tick.max(newest));
            return Ok(false);
        }
        self.series.count_in(&mut self.tenants, slot, -1);
        if holder == slot || is_awaited || tick > newest {
            if holder != slot {
                self.supersede(holder);
            }
            self.series.hot_mut(slot).set(Hot::SUPERSEDED, false);
            self.series.cold_mut(slot).since = if claim.goes_on { first } else { tick };
        }
        Ok(true)
    }

    /// Moves the start of a series' spell back over its late samples, as far as they have no gap.
    fn count_back(&mut self, slot: u32, rising_ms: &[i64], claims: &mut Claims) {
        let known = self.series.cold(slot).since;
        let ticks = rising_ms.iter().rev().map(|&time_ms| Tick::of(time_ms));
        let since =
            ticks.fold(
                known,
                |since, tick| if Life::continues(tick, since) { since.min(tick) } else { since },
            );
        if since < known {
            claims.note(true);
            self.series.count_in(&mut self.tenants, slot, -1);
            self.series.cold_mut(slot).since = since;
            self.series.count_in(&mut self.tenants, slot, 1);
        }
    }

    #[inline]
    fn stage(&mut self, slot: u32, time_ms: i64, sample: &Sample, out: &mut Admission<'_>) {
        let hot = self.series.hot(slot);
        let name = match hot.has(Hot::SAMPLED) && !hot.has(Hot::SHARES_ORDINAL) {
            true => Name::Ordinal(hot.ordinal),
            false => Name::Whole(self.series.id(slot)),
        };
        out.record.sample(name, time_ms, sample);
        self.note_unmet(slot, time_ms, sample);
        let tail = self.active.append(&mut self.series, slot, time_ms, sample);
        out.staged.push(Staged { slot, tail });
    }

    /// Adds a part's seeds, whatever the tenant's limit, since they are established.
    fn plant(&mut self, part: &ParsedPart<'_>, start_ms: i64, out: &mut Admission<'_>) {
        for &(at, seed) in part.seeds.iter().take(self.tenants.room_for_seeds()) {
            let new = &part.labelled[at];
            let first_ms = seed.newest.first_ms().min(start_ms.saturating_sub(1));
            let flags = Hot::AWAITED | if seed.is_expected { Hot::EXPECTED } else { 0 };
            if self.series.find(new.hash).is_none()
                && let Some(slot) = self.add(part, at, (first_ms, flags), out)
            {
                self.series.hot_mut(slot).set_newest_ms(first_ms);
                self.count_new(slot, false);
            }
        }
    }

    /// Adds a row's series, or refuses the row.
    fn register(
        &mut self,
        part: &ParsedPart<'_>,
        row: u32,
        out: &mut Admission<'_>,
    ) -> Option<u32> {
        let Row { series, time_ms, .. } = part.rows[row as usize];
        let at = part.series[series as usize].labelled;
        let at = at.expect("the survey found no series incomplete") as usize;
        let new = &part.labelled[at];
        // The part may name it twice.
        let slot = match (out.refused.get(&series), self.series.find(new.hash)) {
            (Some(&room), _) => Err(room),
            (None, Some(slot)) => Ok(slot),
            (None, None) => self
                .claim_place(part.tenant, new, time_ms, out)
                .map_err(Some)
                .and_then(|has_claimed| {
                    let slot = self.add(part, at, (time_ms, Hot::SAMPLED), out);
                    slot.inspect(|&slot| self.count_new(slot, has_claimed)).ok_or(None)
                }),
        };
        if let Err(room) = slot {
            out.refused.insert(series, room);
            refuse_series(part, row, room, &mut out.refusals);
        }
        out.slots[series as usize] = slot.ok();
        slot.ok()
    }

    /// Returns false if the series needs none, since a relative has one. It then goes on, even at the limit.
    fn claim_place(
        &mut self,
        tenant: &str,
        new: &Labelled,
        time_ms: i64,
        out: &mut Admission<'_>,
    ) -> Result<bool, Room> {
        let set = &self.series;
        let tick = Tick::of(time_ms);
        let relatives = set.relatives(new.hash, new.shown);
        let holder = set.holder(relatives.iter().copied());
        let claim = Claim::new(None, tick);
        if holder.is_none_or(|holder| !Life::continues(set.life(holder).newest, tick)) {
            return out.claims.make(&mut self.tenants, tenant, claim, new.names()).map(|()| true);
        }
        if relatives.len() > 1 {
            out.claims.supersede(&mut self.tenants, tenant, claim)?;
        }
        Ok(false)
    }

    /// Fails once the database has no more ids. The caller must count the series.
    fn add(
        &mut self,
        part: &ParsedPart<'_>,
        at: usize,
        (first_ms, flags): (i64, u16),
        out: &mut Admission<'_>,
    ) -> Option<u32> {
        let tenant = part.tenant;
        let new = &part.labelled[at];
        let next = self.next_ordinal.checked_add(1)?;
        let ordinal = std::mem::replace(&mut self.next_ordinal, next);
        let id = Id { family: new.family, group: new.group, ordinal };
        let sender = Sender {
            hash: new.hash,
            source: new.variant.source,
            slot: None,
            siblings: new.siblings,
        };
        let joined = self.siblings_to_join(sender, first_ms, out.epoch_start_ms);
        let slot = self.series.push(new.hash, id, first_ms, self.tenants.number(tenant));
        self.series.set_source(slot, new.variant.source);
        out.store_labels((id, first_ms), part, at);
        self.series.hot_mut(slot).set(Hot::TOUCHED | flags, true);
        if let Some(shown) = new.shown {
            self.series.note_recorded(slot, shown);
        }
        if let Some(siblings) = joined {
            self.note_sibling(siblings, slot, first_ms);
        }
        Some(slot)
    }

    /// Stores again the labels that were lost.
    fn relabel(&mut self, part: &ParsedPart<'_>, out: &mut Admission<'_>) {
        for series in 0..part.series.len() {
            if let Some((slot, at)) = out.slots[series].zip(part.series[series].labelled)
                && self.series.hot(slot).has(Hot::NEEDS_LABELS)
            {
                let known = (self.series.id(slot), self.series.cold(slot).first.first_ms());
                out.store_labels(known, part, at as usize);
                self.series.hot_mut(slot).set(Hot::NEEDS_LABELS, false);
            }
        }
    }

    /// Judges one series' late rows, which are in order of time and then of arrival.
    fn settle(
        &mut self,
        late: &[Late],
        (rows, findings): (&[Row], &Findings),
        all: &Generations,
        out: &mut Admission<'_>,
    ) {
        let slot = late[0].slot;
        let held = self.held(late, all);
        let mut staged_ms = Vec::new();
        out.met_unflushed |= !held.is_empty();
        for rivals in late.chunk_by(|a, b| a.time_ms == b.time_ms) {
            let time_ms = rivals[0].time_ms;
            let found = held.binary_search_by_key(&time_ms, |(time_ms, _)| *time_ms);
            let mut first = found.ok().map(|index| &held[index].1);
            for &Late { row, .. } in rivals {
                let sample = &rows[row as usize].sample;
                match first.map(|first| Verdict::of(first, sample, false)) {
                    Some(verdict) => judge(verdict, row, &rows[row as usize], &mut out.refusals),
                    None if findings.unsure.contains_key(&row) => {
                        defer_unsure(&mut out.refusals, row, &findings.unsure[&row]);
                    }
                    None => {
                        self.stage(slot, time_ms, sample, out);
                        self.note_late(slot, time_ms);
                        staged_ms.push(time_ms);
                        first = Some(sample);
                    }
                }
            }
        }
        self.count_back(slot, &staged_ms, &mut out.claims);
    }

    /// The unflushed samples, durable or not, that one series has at the times of its late rows.
    fn held(&self, late: &[Late], all: &Generations) -> Vec<(i64, Sample)> {
        let is_late = |ms: i64| late.binary_search_by_key(&ms, |late| late.time_ms).is_ok();
        self.unflushed_samples(late[0].slot, is_late, all)
    }

    /// One series' unflushed samples, durable or not, at some times, in their order.
    pub(super) fn unflushed_samples(
        &self,
        slot: u32,
        is_wanted: impl Fn(i64) -> bool + Copy,
        all: &Generations,
    ) -> Vec<(i64, Sample)> {
        let frozen = all.frozen.as_ref().and_then(|frozen| {
            Some((&frozen.chunks, frozen.chunks.reader().find(self.series.id(slot))?))
        });
        let active = (&all.active.chunks, self.series.tail(slot));
        let both = frozen.into_iter().chain([active]);
        let mut held =
            Vec::from_iter(both.flat_map(|(chunks, tail)| chunks.samples(tail, is_wanted)));
        held.sort_unstable_by_key(|(time_ms, _)| *time_ms);
        held
    }
}
