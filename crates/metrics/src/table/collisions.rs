//! Refuses the samples of a series that relabelling has given the labels of another.
//!
//! Two counters that take turns in one series give a wrong rate, whether or not they share a
//! millisecond. So a stored series has one [`Source`] at a time: for as long as a query would have
//! shown that source's series, had it kept its labels. Another source may follow it.
//!
//! The holder's last sample may lie in [files that an opening did not read](super::unmet), or in an
//! earlier epoch, whose verdicts come with the part as its [`treering_engine::Rivalry`].

use std::{cell::OnceCell, num::NonZeroU64};

use foldhash::HashSet;
use treering_core::{Reason, Refusals, relabel::SOURCE_HOLD};

use super::State;
use crate::{
    LOOKBACK_MS, identity::ShortHash, part::ParsedPart, source::Source, stored::LastSample,
};

const _: () = assert!(SOURCE_HOLD.as_millis() as i64 == LOOKBACK_MS);

/// The series of a row.
#[derive(Clone, Copy)]
pub struct Sender {
    pub hash: ShortHash,
    pub source: Source,
    /// Unless it is new to the table.
    pub slot: Option<u32>,
    /// See [`super::eldest`]. It is known only if the series came with its labels.
    pub siblings: Option<NonZeroU64>,
}

/// A part's stale markers, by series and time. They are collected only if one of its rows would collide.
pub type Markers = OnceCell<HashSet<(ShortHash, i64)>>;

impl State {
    /// `slots` are those of the part's series. One that has none must have come with its labels.
    #[inline]
    pub fn sender(&self, part: &ParsedPart<'_>, series: u32, slots: &[Option<u32>]) -> Sender {
        let series = series as usize;
        let slot = slots[series];
        match (slot, part.labels_of(series)) {
            (_, Some(sent)) => Sender {
                hash: sent.hash,
                source: sent.variant.source,
                slot,
                siblings: sent.siblings,
            },
            (Some(known), None) => {
                let check = self.series.hot(known).check;
                let hash = ShortHash { prefix: part.series[series].prefix, check };
                Sender { hash, source: self.series.source(known), slot, siblings: None }
            }
            (None, None) => unreachable!("the series would be incomplete"),
        }
    }

    /// The sender's other variants whose sample at this time, if they have one, may be its own.
    #[inline]
    pub fn other_forms(&self, sender: Sender, time_ms: i64) -> impl Iterator<Item = u32> {
        self.series.variants(sender.hash).filter(move |&other| {
            time_ms <= self.series.hot(other).newest_ms()
                && !sender.source.collides_with(self.series.source(other))
        })
    }

    /// Whether another source that the table still holds has the sender's stored series at this time.
    ///
    /// A source that `ends_then` does not. When a label changes, Prometheus gives the new series'
    /// sample and the old one's stale marker the same time, and sends the sample first.
    pub fn is_taken(
        &self,
        sender: Sender,
        time_ms: i64,
        ends_then: impl Fn(ShortHash) -> bool,
    ) -> bool {
        self.rivals(sender).any(|rival| self.excludes(rival, sender, time_ms, &ends_then))
    }

    /// The slots of the other sources of the sender's stored series.
    pub fn rivals(&self, sender: Sender) -> impl Iterator<Item = u32> {
        let variants = self.series.variants(sender.hash);
        variants.filter(move |&rival| sender.source.collides_with(self.series.source(rival)))
    }

    /// Whether the sender or a rival has a sample in this epoch, which then knows better than those before.
    pub fn has_sampled_source(&self, sender: Sender) -> bool {
        self.rivals(sender).chain(sender.slot).any(|slot| self.last_sample(slot).is_some())
    }

    /// Whether the sender was only seeded, as a rival was, so that nothing here says which of them came last.
    pub fn may_have_lost_its_series(&self, sender: Sender) -> bool {
        self.rivals(sender).next().is_some() && !self.has_sampled_source(sender)
    }

    pub fn markers_of(
        &self,
        part: &ParsedPart<'_>,
        slots: &[Option<u32>],
    ) -> HashSet<(ShortHash, i64)> {
        let markers = part.rows.iter().filter(|row| row.sample.is_stale());
        markers.map(|row| (self.sender(part, row.series, slots).hash, row.time_ms)).collect()
    }

    fn excludes(
        &self,
        rival: u32,
        sender: Sender,
        time_ms: i64,
        ends_then: impl Fn(ShortHash) -> bool,
    ) -> bool {
        let hot = self.series.hot(rival);
        let first = self.series.cold(rival).first;
        // A series that no rule has changed may be the rival itself, before it gained a dropped label.
        let shown_for_ms = if sender.source == Source::AS_SENT { 1 } else { LOOKBACK_MS };
        if time_ms.saturating_add(shown_for_ms) <= first.first_ms() {
            return false;
        }
        let Some(last) = self.last_sample(rival) else {
            if self.is_silent_from(rival, time_ms.saturating_sub(LOOKBACK_MS)) {
                return false;
            }
            // The rival was only seeded, or its last sample is in a lost file, so its newest time is
            // only a bound. A sender that began after it has succeeded it.
            let has_succeeded =
                sender.slot.is_some_and(|slot| self.series.cold(slot).first >= first);
            return !has_succeeded && (first.first_ms()..=hot.newest_ms()).contains(&time_ms);
        };
        if time_ms <= last.time_ms {
            return true;
        }
        let has_succeeded =
            sender.slot.is_some_and(|slot| self.has_sample_after(slot, last.time_ms));
        let gives_way = self.series.source(rival) == Source::AS_SENT;
        self.holds_at(rival, time_ms)
            && !has_succeeded
            && !gives_way
            && !self.eldest.may_take(sender.source, rival, time_ms)
            && !ends_then(ShortHash { check: hot.check, ..sender.hash })
    }

    /// Whether another source has a later sample. That sample may have taken the place of this one's marker.
    pub fn was_succeeded(&self, slot: u32) -> bool {
        let source = self.series.source(slot);
        let last_ms = self.last_sample(slot).map_or(i64::MIN, |last| last.time_ms);
        self.series.kin.relatives(slot).any(|other| {
            source.collides_with(self.series.source(other)) && self.has_sample_after(other, last_ms)
        })
    }

    /// Whether a query at `time_ms` may show a series by a sample from before `since_ms`, when it got other labels.
    /// If it has had one in between, it is ended already, or some sender still has these labels.
    pub fn lingers(&self, slot: u32, since_ms: i64, time_ms: i64) -> bool {
        let variants = self.series.kin.relatives(slot).chain([slot]);
        let mut lasts = variants.filter_map(|variant| self.last_sample(variant));
        !lasts.any(|last| (since_ms..=time_ms).contains(&last.time_ms))
    }

    /// Whether a series' last sample gives it its stored labels at this time.
    pub fn holds_at(&self, slot: u32, time_ms: i64) -> bool {
        let is_shown = |last: LastSample| !last.is_marker && time_ms < last.time_ms + LOOKBACK_MS;
        self.last_sample(slot).is_some_and(is_shown) && !self.was_succeeded(slot)
    }

    fn has_sample_after(&self, slot: u32, time_ms: i64) -> bool {
        self.last_sample(slot).is_some_and(|last| last.time_ms > time_ms)
    }
}

#[cold]
pub fn refuse(refusals: &mut Refusals, row: u32) {
    refusals.add_row(Reason::Collision, row, || {
        "relabelling has given another series the same labels: keep a label that tells them apart, \
         and sum them in the query"
            .into()
    });
}
