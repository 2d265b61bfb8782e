//! Finds the likeliest slot of each series in some parts, and asks memory for its state.
//!
//! This is mostly waiting for memory, so it comes before the table's lock is taken. Senders repeat
//! their order, so one look-up in the map usually leads to a run of neighbouring slots. But each run
//! starts with three misses that depend on each other. So many groups take each step together.

use super::directory::Directory;
use crate::part::{ParsedPart, PartSeries};

/// Enough for their misses to overlap, and few enough that their series stay in the cache.
const GROUPS_AT_ONCE: usize = 32;
/// After so many look-ups, a group is followed only while its runs are [`LEAST_RUN`] long on average.
const FREE_LOOK_UPS: usize = 2;
/// For shorter runs, it is quicker to look up every series.
const LEAST_RUN: usize = 8;

/// The series of one part that share a checksum.
struct Group<'a> {
    series: &'a [PartSeries],
    slots: &'a mut [Option<u32>],
    /// How many of the first slots have been found.
    found: usize,
}

impl Group<'_> {
    #[inline]
    fn look_up(&mut self, directory: &Directory) {
        let sent = self.series[self.found];
        if sent.labelled.is_none() {
            let slot = directory.candidates(sent.prefix).next();
            self.slots[self.found] = slot.inspect(|&slot| directory.warm_slot(slot));
        }
        self.found += 1;
    }

    /// Takes the series that seem to have the slots after the last one's.
    #[inline]
    fn follow(&mut self, directory: &Directory) {
        let Some(last) = self.slots[self.found - 1] else { return };
        let unlabelled =
            self.series[self.found..].iter().take_while(|sent| sent.labelled.is_none());
        let count = directory.follow(last, unlabelled.map(|sent| sent.prefix));
        for (place, slot) in self.slots[self.found..][..count].iter_mut().zip(last + 1..) {
            *place = Some(slot);
        }
        self.found += count;
    }

    fn is_open(&self) -> bool {
        self.found < self.series.len()
    }

    fn has_runs(&self, look_ups: usize) -> bool {
        self.is_open() && look_ups < FREE_LOOK_UPS + self.found / LEAST_RUN
    }
}

impl Directory {
    /// Fills in a slot, or none, for each series that came without labels. The groups' checksums must confirm
    /// them. For the other series it only asks for the map's entries.
    pub fn find_slots<'a, 'b: 'a>(
        &self,
        parts: impl Iterator<Item = (&'a ParsedPart<'b>, &'a mut [Option<u32>])>,
    ) {
        let mut groups = Vec::with_capacity(GROUPS_AT_ONCE);
        for (part, mut slots) in parts {
            for (range, _) in &part.groups {
                groups.push(Group {
                    series: &part.series[range.clone()],
                    slots: slots.split_off_mut(..range.len()).expect("each series has a place"),
                    found: 0,
                });
                if groups.len() == GROUPS_AT_ONCE {
                    self.find_together(&mut groups);
                    groups.clear();
                }
            }
        }
        self.find_together(&mut groups);
    }

    fn find_together(&self, groups: &mut [Group<'_>]) {
        let mut following = Vec::from_iter(groups.iter_mut());
        let mut look_ups = 0;
        while !following.is_empty() {
            self.warm(following.iter().map(|group| group.series[group.found].prefix));
            for group in &mut following {
                group.look_up(self);
            }
            look_ups += 1;
            following.retain_mut(|group| {
                group.follow(self);
                group.has_runs(look_ups)
            });
        }
        self.warm(
            groups.iter().flat_map(|group| &group.series[group.found..]).map(|sent| sent.prefix),
        );
        for group in groups {
            while group.is_open() {
                group.look_up(self);
            }
        }
    }
}
