//! Confirms a part's series, and finds what must be looked up before its rows can be judged.
//!
//! A row later than its series' newest time is new. Any other is doubtful, and is compared with
//! the files, with memory and with the part's other rows. A row as old as an ended series is also
//! compared with what its series had under earlier ids. Files are read outside the lock, so the
//! decision is made only once every file in the current list has been read.

use std::{cmp::Reverse, ops::Range};

use super::{
    State,
    collisions::Sender,
    findings::Doubt,
    past::{Pasts, Question},
    series::Hot,
    unmet::Wanted,
};
use crate::{
    id::Id,
    identity::ShortHash,
    part::{ParsedPart, Row, checksum_term},
    row::Sample,
    samples::Millis,
};

/// A group's checksum is tried against at most so many choices among series that share prefixes.
const MAX_CHOICES: usize = 1 << 10;
/// Once one in so many of a group's series is unknown, all their labels are asked for. Some other
/// one may be new and share a known series' prefix, which would take a third trip to find.
const MOSTLY_NEW_ONE_IN: usize = 4;

/// What is known of a part's series and rows, under one hold of the lock.
pub struct Survey {
    /// Each series' slot, if it has one.
    pub slots: Vec<Option<u32>>,
    /// Rows of unknown series that came without labels.
    pub incomplete: Vec<u32>,
    pub doubts: Vec<Doubt>,
    /// Rows that repeat their series' newest sample, in order.
    pub repeats: Vec<u32>,
    /// Rows that may be stored under an id whose labels are lost, each with its series' prefix.
    pub blind: Vec<Doubt>,
    /// Rows at whose times their stored series had another source, which has since ended, in order.
    pub taken: Vec<u32>,
    /// What must be asked of the files before the doubts are complete, and for which time.
    pub questions: Vec<Question>,
    pub questioned: Millis,
    pub unmet: Wanted,
    pub sweeps: u64,
}

impl State {
    /// Takes what [`super::Directory::find_slots`] gave. Changes nothing that a reader or another write can see.
    pub fn survey(
        &mut self,
        part: &ParsedPart<'_>,
        slots: Vec<Option<u32>>,
        partial: &Pasts,
    ) -> Survey {
        let questioned = Millis::EMPTY;
        let sweeps = self.ending.sweeps;
        let mut out = Survey {
            slots,
            incomplete: Default::default(),
            doubts: Default::default(),
            repeats: Default::default(),
            blind: Default::default(),
            taken: Default::default(),
            questions: Default::default(),
            questioned,
            unmet: Wanted::default(),
            sweeps,
        };
        for (group, checksum) in &part.groups {
            self.check_group(part, group.clone(), *checksum, &mut out);
        }
        if !out.incomplete.is_empty() {
            return out;
        }
        let may_be_variants = !part.labelled.is_empty() && self.find_labelled(part, &mut out.slots);
        let forgotten_ms = self.ending.forgotten_ms;
        for (row, &Row { series, time_ms, ref sample }) in (0..).zip(&part.rows) {
            let mut may_vary = may_be_variants;
            if let Some(slot) = out.slots[series as usize] {
                let hot = self.series.hot_mut(slot);
                may_vary = hot.has(Hot::HAS_VARIANTS);
                hot.set(Hot::TOUCHED, true);
                if hot.has(Hot::NEEDS_LABELS) && part.labels_of(series as usize).is_none() {
                    out.incomplete.push(part.series[series as usize].first_row);
                }
                if time_ms <= hot.newest_ms() {
                    if matches!(sample, Sample::Float(value) if hot.is_newest(time_ms, *value)) {
                        out.repeats.push(row);
                        continue;
                    }
                    out.doubts.push(Doubt {
                        id: self.series.id(slot),
                        time_ms,
                        row,
                        is_foreign: false,
                    });
                }
            }
            if may_vary {
                self.doubt_variants(part, row, &mut out);
            }
            if time_ms <= forgotten_ms {
                self.doubt_past(part, row, partial, &mut out);
            }
        }
        if !out.questions.is_empty() {
            // One answer must serve all of a series' rows, since it replaces the last.
            let old = part.rows.iter().filter(|row| row.time_ms <= forgotten_ms);
            out.questioned = old.fold(Millis::EMPTY, |all, row| all.include(row.time_ms));
        }
        out
    }

    /// Finds the series that came with labels. Returns whether any that is new has the prefix of a known one,
    /// as a variant would.
    fn find_labelled(&self, part: &ParsedPart<'_>, slots: &mut [Option<u32>]) -> bool {
        let mut shares_prefix = false;
        for (series, slot) in slots.iter_mut().enumerate() {
            if let Some(sent) = part.labels_of(series)
                && self.series.candidates(sent.hash.prefix).next().is_some()
            {
                *slot = self.series.find(sent.hash);
                shares_prefix |= slot.is_none();
            }
        }
        shares_prefix
    }

    /// Checks the slots of the series that share a checksum, and mends them or asks for their labels.
    #[inline]
    fn check_group(&self, part: &ParsedPart<'_>, group: Range<usize>, sent: u64, out: &mut Survey) {
        let set = &self.series;
        let unlabelled = || group.clone().filter(|&at| part.series[at].labelled.is_none());
        let mut checksum = 0u64;
        let mut unknown = 0;
        for at in unlabelled() {
            let check = out.slots[at].map_or(0, |slot| set.hot(slot).check);
            checksum = checksum.wrapping_add(checksum_term(at - group.start, check));
            unknown += usize::from(out.slots[at].is_none());
        }
        if unknown == 0 && (checksum == sent || self.choose(part, &group, sent, &mut out.slots)) {
            return;
        }
        let wants_all = unknown == 0 || unknown * MOSTLY_NEW_ONE_IN >= group.len();
        let wanted = unlabelled().filter(|&at| wants_all || out.slots[at].is_none());
        out.incomplete.extend(wanted.map(|at| part.series[at].first_row));
    }

    /// Tries each choice among known series that share a prefix, until the checksum is right.
    #[cold]
    fn choose(
        &self,
        part: &ParsedPart<'_>,
        group: &Range<usize>,
        sent: u64,
        slots: &mut [Option<u32>],
    ) -> bool {
        let term = |at: usize, slot| checksum_term(at - group.start, self.series.hot(slot).check);
        let mut missing = sent;
        let mut open = Vec::new();
        let mut choices = 1usize;
        for at in group.clone().filter(|&at| part.series[at].labelled.is_none()) {
            let mut candidates = self.series.candidates(part.series[at].prefix);
            match (candidates.next(), candidates.next()) {
                (Some(only), None) => {
                    (slots[at], missing) = (Some(only), missing.wrapping_sub(term(at, only)))
                }
                _ => {
                    let all = self.latest_variants(part.series[at].prefix);
                    choices = choices.saturating_mul(all.len());
                    open.push((at, all));
                }
            }
        }
        (0..choices.min(MAX_CHOICES)).any(|mut choice| {
            let mut sum = 0u64;
            for (at, candidates) in &open {
                let slot = candidates[choice % candidates.len()];
                slots[*at] = Some(slot);
                choice /= candidates.len();
                sum = sum.wrapping_add(term(*at, slot));
            }
            sum == missing
        })
    }

    /// A prefix's candidates, less those that a later variant has replaced. Otherwise a relabelled pod
    /// would have too many choices, and be asked for its labels each time.
    fn latest_variants(&self, prefix: u32) -> Vec<u32> {
        let mut all = Vec::from_iter(self.series.candidates(prefix));
        let shared = |slot| ShortHash { prefix, check: self.series.hot(slot).check }.shared();
        all.sort_by_key(|&slot| (shared(slot), Reverse(self.series.hot(slot).newest_ms())));
        all.dedup_by_key(|slot| shared(*slot));
        all
    }

    /// Notes that another variant of a row's series may have a sample at its time.
    fn doubt_variants(&self, part: &ParsedPart<'_>, row: u32, out: &mut Survey) {
        let Row { series, time_ms, .. } = part.rows[row as usize];
        let sender = self.sender(part, series, &out.slots);
        self.want_last_samples(sender, time_ms, &mut out.unmet);
        if part.labels_of(series as usize).is_none()
            && (self.may_have_lost_its_series(sender)
                || sender.slot.is_some_and(|slot| self.was_succeeded(slot)))
        {
            // The gateway then asks the earlier epochs too, and the labels say which its siblings are.
            out.incomplete.push(part.series[series as usize].first_row);
        }
        for slot in self.other_forms(sender, time_ms) {
            let is_foreign = sender.hash.conflicts_with(self.series.hot(slot).check);
            out.doubts.push(Doubt { id: self.series.id(slot), time_ms, row, is_foreign });
        }
    }

    /// Notes that a row may be stored under an id that its series had before.
    fn doubt_past(&self, part: &ParsedPart<'_>, row: u32, partial: &Pasts, out: &mut Survey) {
        let Row { series, time_ms, .. } = part.rows[row as usize];
        let Sender { hash, source, .. } = self.sender(part, series, &out.slots);
        let series = series as usize;
        let id = out.slots[series].map(|slot| self.series.id(slot));
        let new = part.labels_of(series);
        let family = id.map(|id| id.family).or(new.map(|new| new.family)).unwrap_or_default();
        let question = Question { family, hash, source, id };
        let whole = self.pasts.ids(question.hash, time_ms);
        let Some(ids) = whole.or_else(|| partial.ids(question.hash, time_ms)) else {
            return out.questions.push(question);
        };
        let pasts = if whole.is_some() { &self.pasts } else { partial };
        if pasts.is_taken(hash, time_ms) {
            out.taken.push(row);
        }
        out.doubts.extend(ids.iter().map(|&(id, check)| Doubt {
            id,
            time_ms,
            row,
            is_foreign: hash.conflicts_with(check),
        }));
        if whole.is_none() {
            let group = new.map(|new| new.group);
            let group = group.or(question.id.map(|id| id.group)).unwrap_or_default();
            let id = Id { family: question.family, group, ordinal: 0 };
            out.blind.push(Doubt { id, time_ms, row, is_foreign: false });
        }
    }
}
