//! Whether this node's machine is to blame for late writes, and whether it would do better than another's.
//!
//! Only what load cannot cause counts, since load would move with the databases. `journal/swaps.md` has the reasons.

use std::{collections::VecDeque, ops::Range, time::Duration};

use treering_map::message::{Lateness, Offer, Trouble};

pub(super) const READ_EVERY: Duration = Duration::from_millis(100);
/// A machine is robbed while it withholds this share, and is not well between most of its last few readings.
/// A stop, however
/// long, is noted in only one, and one or two are the business of a failover.
const ROBBED_SHARE: f32 = 0.25;
const JUDGED_READINGS: u32 = 5;
/// About what a write takes. It is a robbed owner's share of this time that counts.
const JUST_NOW: Duration = Duration::from_millis(400);
/// From this share on writes are late on any real machine, so an owner need not wait to see it.
const RUINOUS_SHARE: f32 = 0.4;
/// A standby must have been this many times better off than its owner, just now and over each of these times.
const BETTER_BY: f32 = 2.0;
/// A machine that withholds more than this is not well, though it is better than a borrower with too much to do.
const WELL_SHARE: f32 = 0.15;
const LATELY: Duration = Duration::from_secs(1);
pub(super) const COMPARED_FOR: Duration = Duration::from_secs(3);
/// About this share of an owner's work goes with its databases. The rest is for clients, queries and following.
const LENT_WORK_SHARE: f32 = 0.5;
/// A borrower may come to use this share of its cores.
const BUSIEST_SHARE: f32 = 0.8;
/// A node keeps up while no more than one of its replies in this many is late. Some are on any real machine.
const LATE_ONE_IN: u32 = 20;
/// A lender takes its databases back once it has been well for this long, which is longer than most spells.
pub(super) const RETURN_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub at: Duration,
    /// For how long the process has been stopped, or its cores stolen, since it started.
    pub lost: Duration,
    /// The share of its cores that a quota or other programs keep from it.
    pub lacking_share: f32,
    /// Its CPU time since it started, but for work that can wait.
    pub used: Duration,
}

#[derive(Default)]
pub(super) struct Fitness {
    /// Of the last [`COMPARED_FOR`], newest first.
    readings: VecDeque<Reading>,
    /// When it was last robbed, or its store slow.
    unwell_at: Duration,
    /// When a probe last found its store slow, unless a later one has not.
    slow_store_at: Option<Duration>,
    /// It borrows nothing before this, since its writes were late with its last loan.
    borrows_from: Duration,
}

impl Fitness {
    pub fn note(&mut self, reading: Reading) {
        self.readings.push_front(reading);
        self.readings.truncate(readings_in(COMPARED_FOR) + 1);
        if self.withheld(Duration::ZERO..COMPARED_FOR) >= WELL_SHARE {
            self.unwell_at = reading.at;
        }
    }

    /// Takes in a probe, and returns whether the store is well. After a slow probe that takes two quick ones, since
    /// the first may be luck, or the end of everybody's trouble.
    pub fn note_store(&mut self, is_quick: bool, now: Duration) -> bool {
        let was_slow = std::mem::replace(&mut self.slow_store_at, (!is_quick).then_some(now));
        if !is_quick {
            self.unwell_at = now;
        }
        is_quick && was_slow.is_none_or(|at| now >= at + RETURN_AFTER)
    }

    /// The share that the machine withheld between the readings that are about so old.
    fn withheld(&self, ages: Range<Duration>) -> f32 {
        let oldest = self.readings.len().saturating_sub(1);
        let [new, old] = [ages.start, ages.end].map(|age| readings_in(age).min(oldest));
        if new == old {
            return 0.0;
        }
        let [new, old] = [new, old].map(|index| self.readings[index]);
        let lost_share = new.lost.saturating_sub(old.lost).div_duration_f32(new.at - old.at);
        lost_share.max(new.lacking_share)
    }

    /// For an owner whose last slot may have made writes late.
    pub fn trouble(&self, lateness: Lateness, has_slow_slots: bool) -> Option<Trouble> {
        let share_at = |age| self.withheld(READ_EVERY * age..READ_EVERY * (age + 1));
        let robbed = (0..JUDGED_READINGS).filter(|&age| share_at(age) >= WELL_SHARE);
        let share = self.withheld(Duration::ZERO..JUST_NOW);
        let is_robbed = robbed.count() as u32 * 2 > JUDGED_READINGS && share >= ROBBED_SHARE;
        // A quota need not bind.
        let is_stopped = self.readings.front().is_some_and(|last| share > last.lacking_share);
        let is_ruinous = lateness.answered > 0 && is_stopped && share >= RUINOUS_SHARE;
        if is_robbed && (lateness.late > 0 || is_ruinous) {
            return Some(Trouble::Withheld(share));
        }
        let has_slow_store =
            lateness.answered > 0 && has_slow_slots && self.slow_store_at.is_some();
        has_slow_store.then_some(Trouble::SlowStore)
    }

    /// For a borrower with no trouble of its machine's.
    pub fn burden(&mut self, lateness: Lateness, now: Duration) -> Option<Trouble> {
        (!keeps_up(lateness)).then(|| {
            self.borrows_from = now + RETURN_AFTER;
            Trouble::Burdened
        })
    }

    pub fn busy_cores(&self) -> f32 {
        let ends =
            self.readings.front().zip(self.readings.back()).filter(|(new, old)| new.at > old.at);
        ends.map_or(0.0, |(new, old)| {
            new.used.saturating_sub(old.used).div_duration_f32(new.at - old.at)
        })
    }

    /// Whether a standby with so many `cores` has room for what it is offered. Nothing is worse than a slow store.
    pub fn has_room(&self, offer: Offer, cores: f32, now: Duration) -> bool {
        let needs_room = !offer.is_borrowed && matches!(offer.trouble, Some(Trouble::Withheld(_)));
        let busy_cores = self.busy_cores() + offer.busy_cores * LENT_WORK_SHARE;
        !needs_room || now >= self.borrows_from && busy_cores <= cores * BUSIEST_SHARE
    }

    /// Whether a standby should relieve an owner, if its store is well.
    pub fn can_relieve(&self, lateness: Lateness, owners: Trouble) -> bool {
        let limit = match owners {
            Trouble::Withheld(share) => WELL_SHARE.min(share / BETTER_BY),
            Trouble::SlowStore => WELL_SHARE,
            Trouble::Burdened => ROBBED_SHARE,
        };
        let is_spared = |time| self.withheld(Duration::ZERO..time) <= limit;
        keeps_up(lateness) && [JUST_NOW, LATELY, COMPARED_FOR].into_iter().all(is_spared)
    }

    /// Whether a lender should take its databases back, if its store is well.
    pub fn has_recovered(&self, lateness: Lateness, now: Duration) -> bool {
        keeps_up(lateness) && now >= self.unwell_at + RETURN_AFTER
    }

    /// A store that was lately slow rules out any swap, and else only a probe tells.
    pub fn has_had_slow_store(&self, now: Duration) -> bool {
        self.slow_store_at.is_some_and(|at| now < at + RETURN_AFTER)
    }
}

fn readings_in(time: Duration) -> usize {
    (time.as_millis() / READ_EVERY.as_millis()) as usize
}

fn keeps_up(Lateness { answered, late }: Lateness) -> bool {
    late * LATE_ONE_IN <= answered
}
