//! What a shard returns of a range aggregation, and the memory that it holds meanwhile.

use serde::{Deserialize, Serialize};
use treering_core::{LabelsRef, Query, Result};
use treering_eval::{Grouping, Groups};

use crate::panes::Panes;

const GROUP_OVERHEAD_BYTES: usize = 128;

/// Each group's panes.
#[derive(Default, Serialize, Deserialize)]
pub struct Partials {
    groups: Groups<Panes>,
    /// The memory held, and how much of it the query has been charged for.
    #[serde(skip)]
    bytes: [usize; 2],
}

impl Partials {
    /// Changes the panes of the group with exactly these labels.
    #[inline]
    pub fn update(&mut self, labels: LabelsRef<'_>, change: impl FnOnce(&mut Panes)) {
        let position = self.position_of(labels);
        self.update_at(position, change);
    }

    /// Where the group with exactly these labels is from now on.
    #[inline]
    pub fn position_of(&mut self, labels: LabelsRef<'_>) -> usize {
        self.groups.position_of(&Grouping::Except(Vec::new()), labels.clone(), || {
            self.bytes[0] += GROUP_OVERHEAD_BYTES + labels.packed().len();
            Panes::default()
        })
    }

    #[inline]
    pub fn update_at(&mut self, position: usize, change: impl FnOnce(&mut Panes)) {
        let held = &mut self.bytes[0];
        let panes = self.groups.at(position);
        let before = panes.heap_bytes();
        change(panes);
        *held = *held + panes.heap_bytes() - before;
    }

    pub fn charge(&mut self, query: &Query) -> Result<()> {
        let [held, charged] = self.bytes;
        self.bytes[1] = held;
        if held < charged {
            query.release(charged - held);
        }
        if held > charged { query.charge(held - charged) } else { Ok(()) }
    }

    /// Makes the distributions coarser if they hold over `room_bytes`, which it raises if they
    /// cannot be made to fit.
    #[inline]
    pub fn fit(&mut self, room_bytes: &mut usize) {
        while self.bytes[0] > *room_bytes {
            let before = std::mem::take(&mut self.bytes[0]);
            for (labels, mut panes) in std::mem::take(&mut self.groups) {
                panes.coarsen();
                self.update(labels.iter(), |group| group.merge(panes));
            }
            if self.bytes[0] > before / 8 * 7 {
                *room_bytes = 2 * before;
            }
        }
    }

    pub fn merge(&mut self, other: Self, query: &Query) -> Result<()> {
        for (labels, panes) in other.groups {
            self.update(labels.iter(), |group| group.merge(panes));
        }
        query.release(other.bytes[1]);
        self.charge(query)
    }

    /// The next [`Self::charge`] gives their memory back.
    pub fn take_groups(&mut self) -> Groups<Panes> {
        self.bytes[0] = 0;
        std::mem::take(&mut self.groups)
    }

    /// Gives their memory back to the query, which now has them only as a reply.
    pub fn release(&mut self, query: &Query) {
        query.release(std::mem::take(&mut self.bytes[1]));
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes[0]
    }

    pub fn groups(&self) -> &Groups<Panes> {
        &self.groups
    }

    pub fn into_groups(self) -> Groups<Panes> {
        self.groups
    }
}
