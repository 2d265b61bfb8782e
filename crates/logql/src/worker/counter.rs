//! One task's counts by group and pane, as plain numbers until the task is done with them.

use foldhash::HashMap;
use itertools::Itertools;
use treering_core::{LabelsRef, Query, Result, TimeRange, Timestamp};

use super::partials::Partials;
use crate::{
    panes::{Pane, Windows},
    syntax::RangeOp,
};

const FULL_SUMS: usize = 1 << 15;
const OPEN_SUMS: usize = 2048;
const NO_KEY: (u32, u32) = (u32::MAX, 0);
const GROUP_OVERHEAD_BYTES: usize = 64;

pub struct Counter {
    query: Query,
    /// The task's time, cut at each edge of a window: a pane or a gap, and its last instant.
    slots: Vec<(Option<Pane>, Timestamp)>,
    numbers: HashMap<Box<str>, u32>,
    /// The group that was asked for last, which is mostly the next one too.
    recent: (String, Option<u32>),
    /// By group and slot.
    sums: HashMap<(u32, u32), u64>,
    /// Sums that are not in `sums` yet, each at a place that follows from its key.
    open: Box<[((u32, u32), u64); OPEN_SUMS]>,
    uncharged_bytes: usize,
    charged_bytes: usize,
}

impl Counter {
    pub fn new(query: &Query, windows: Windows, time: TimeRange) -> Self {
        let slots = std::iter::successors(Some(windows.locate(time.start)), |&(_, last)| {
            let next = last.plus_nanos(1);
            (next < time.end).then(|| windows.locate(next))
        });
        // With a buffer, as an empty string without one is slow to compare.
        let recent = (String::with_capacity(GROUP_OVERHEAD_BYTES), None);
        let open = Box::new([(NO_KEY, 0); OPEN_SUMS]);
        let query = query.clone();
        let slots = slots.collect();
        Self {
            query,
            slots,
            numbers: Default::default(),
            recent,
            sums: Default::default(),
            open,
            uncharged_bytes: Default::default(),
            charged_bytes: Default::default(),
        }
    }

    /// The slot of one of the task's times, which is `from` or a later one.
    #[inline]
    pub fn slot_of(&self, time: Timestamp, from: usize) -> usize {
        match self.slots[from..] {
            [(_, last), ..] if time <= last => from,
            [_, (_, last), ..] if time <= last => from + 1,
            _ => self.slots.partition_point(|&(_, last)| last < time),
        }
    }

    #[inline]
    pub fn slot(&self, slot: usize) -> (Option<Pane>, Timestamp) {
        self.slots[slot]
    }

    /// The number of the group with these packed labels, until the next drain.
    #[inline]
    pub fn group(&mut self, labels: &str) -> u32 {
        if let Some(number) = self.recent.1.filter(|_| self.recent.0 == labels) {
            return number;
        }
        let number = self.numbers.get(labels).copied().unwrap_or_else(|| {
            self.uncharged_bytes += GROUP_OVERHEAD_BYTES + labels.len();
            self.numbers.insert(labels.into(), self.numbers.len() as u32);
            self.numbers.len() as u32 - 1
        });
        labels.clone_into(&mut self.recent.0);
        *self.recent.1.insert(number)
    }

    #[inline]
    pub fn add(&mut self, group: u32, slot: usize, amount: u64) {
        let key = (group, slot as u32);
        let open = &mut self.open[(group as usize * 257 + slot) % OPEN_SUMS];
        if open.0 != key {
            let (old, sum) = std::mem::replace(open, (key, 0));
            if old != NO_KEY {
                *self.sums.entry(old).or_default() += sum;
            }
        }
        open.1 += amount;
    }

    /// Adds an amount for each of some cells, given their last minutes, which rise. No slot's edge parts a cell's lines.
    pub fn add_minutes(&mut self, group: u32, mut minutes: &[i64], mut amounts: &[i64]) {
        let mut slot = 0;
        let end = self.slots[self.slots.len() - 1].1;
        while let Some(&first) = minutes.first() {
            let time = |minute| Timestamp::from_minutes(minute).min(end);
            slot = self.slot_of(time(first), slot);
            let (pane, last) = self.slot(slot);
            let count = minutes.iter().take_while(|&&minute| time(minute) <= last).count();
            if pane.is_some() {
                self.add(group, slot, amounts[..count].iter().sum::<i64>() as u64);
            }
            minutes = &minutes[count..];
            amounts = &amounts[count..];
        }
    }

    pub fn charge(&mut self) -> Result<()> {
        let bytes = std::mem::take(&mut self.uncharged_bytes);
        self.charged_bytes += bytes;
        if bytes > 0 { self.query.charge(bytes) } else { Ok(()) }
    }

    pub fn is_full(&self) -> bool {
        self.sums.len() >= FULL_SUMS
    }

    pub fn drain_into(&mut self, partials: &mut Partials, op: RangeOp) {
        for open in self.open.iter_mut().filter(|open| open.0 != NO_KEY) {
            let (key, sum) = std::mem::replace(open, (NO_KEY, 0));
            *self.sums.entry(key).or_default() += sum;
        }
        let groups = self.numbers.drain().sorted_unstable_by_key(|group| group.1).collect_vec();
        let sums = self.sums.drain().sorted_unstable().collect_vec();
        for sums in sums.chunk_by(|a, b| a.0.0 == b.0.0) {
            partials.update(LabelsRef::from_packed(&groups[sums[0].0.0 as usize].0), |panes| {
                for &((_, slot), sum) in sums {
                    if let (Some(pane), last) = self.slots[slot as usize] {
                        panes.add(op, pane, last, sum as f64);
                    }
                }
            });
        }
        self.recent.1 = None;
        self.uncharged_bytes = 0;
        self.query.release(std::mem::take(&mut self.charged_bytes));
    }
}
