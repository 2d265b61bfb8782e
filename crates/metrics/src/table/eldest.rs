//! Gives one source all of a histogram's series, and those of all replicas of a pair.
//!
//! Each stored series goes to the [source](super::collisions) that reaches it first, and two pods' series arrive
//! in any order. So where two sources collide, the one that has the first of those siblings takes over.
//! Siblings alone may rightly have different sources, and so refuse nothing.
//!
//! It only chooses between two sources of which one is refused anyway, so it is not stored.

use std::num::NonZeroU64;

use foldhash::HashMap;

use super::{State, collisions::Sender};

/// By [`crate::source::siblings_hash`], the slot of the first relabelled sibling that still has its stored series.
#[derive(Default)]
pub struct Eldest(HashMap<NonZeroU64, u32>);

impl Eldest {
    /// Takes each old slot's new one.
    pub fn renumber(&mut self, moved: &[Option<u32>]) {
        self.0.retain(|_, slot| moved[*slot as usize].inspect(|&new| *slot = new).is_some());
        self.0.shrink_to(2 * self.0.len());
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(u64, u32)>()
    }
}

impl State {
    /// Notes a series that has just been added, or has got its stored series back.
    pub fn note_sibling(&mut self, siblings: NonZeroU64, slot: u32, time_ms: i64) {
        if self.eldest_at(siblings, time_ms).is_none() {
            self.eldest.0.insert(siblings, slot);
        }
    }

    pub fn has_eldest_sibling(&self, sender: Sender, time_ms: i64) -> bool {
        let eldest = sender.siblings.and_then(|siblings| self.eldest_at(siblings, time_ms));
        eldest.is_some_and(|eldest| self.series.source(eldest) == sender.source)
    }

    fn eldest_at(&self, siblings: NonZeroU64, time_ms: i64) -> Option<u32> {
        self.eldest.0.get(&siblings).copied().filter(|&slot| self.holds_at(slot, time_ms))
    }
}
