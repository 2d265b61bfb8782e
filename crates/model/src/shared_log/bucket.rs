//! What the bucket holds for one database, and what a new owner would recover from it.

pub const TOKENS: usize = 3;
/// Room for the longest script and a seal.
pub const SLOTS: usize = 4;

/// A set of records, one bit for each slot of each log.
pub type Records = u16;
/// A token, whose writer has a log of its own, and a slot of that log.
pub type Position = (u8, u8);

/// One bit for each slot of a log.
pub type Slots = u8;

pub fn record_at((token, slot): Position) -> Records {
    1 << (token * SLOTS as u8 + slot)
}

/// What a slot has for the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    Section,
    /// Only other databases' sections, which are flushed at any time.
    Nothing,
    Release,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Slot {
    #[default]
    Free,
    Seal,
    Data {
        content: Content,
        stored_below: u8,
        needed_from: u8,
    },
}

/// Stands for its own version, since no two writes of it are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Manifest {
    pub token: Option<u8>,
    pub replay_from: Position,
    /// One bit for each token whose log it lists.
    pub logs: u8,
    pub flushed: Records,
}

impl Manifest {
    pub fn lists(&self, token: u8) -> bool {
        self.logs >> token & 1 == 1
    }

    /// The first slot to replay in the logs from `token` on.
    pub fn first_needed(&self, token: u8) -> Option<Position> {
        let token = (token..TOKENS as u8).find(|&token| self.lists(token))?;
        Some(self.replay_from.max((token, 0)))
    }
}

/// What a scan makes of one slot.
pub enum Found {
    Next(Records, Position),
    End,
    Free,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bucket {
    /// `None` once it is lost.
    pub manifest: Option<Manifest>,
    pub backup: Manifest,
    pub slots: [[Slot; SLOTS]; TOKENS],
}

impl Bucket {
    pub fn slot(&mut self, (token, slot): Position) -> &mut Slot {
        &mut self.slots[token as usize][slot as usize]
    }

    pub fn put_if_absent(&mut self, at: Position, content: Slot) -> Slot {
        if *self.slot(at) == Slot::Free {
            *self.slot(at) = content;
        }
        *self.slot(at)
    }

    /// `Stored::load`.
    pub fn newest(&self) -> Manifest {
        self.manifest.unwrap_or_default().max(self.backup)
    }

    /// `listed_logs`.
    pub fn needs(&self, token: u8) -> bool {
        self.manifest.is_none_or(|manifest| manifest.lists(token)) || self.backup.lists(token)
    }

    /// Below which slot a log's slots say that it is stored, and below which that nothing needs it.
    pub fn bounds(&self, token: u8) -> (u8, u8) {
        self.slots[token as usize].iter().fold((0, 0), |most, slot| match *slot {
            Slot::Data { stored_below, needed_from, .. } => {
                (stored_below.max(most.0), needed_from.max(most.1))
            }
            _ => most,
        })
    }

    /// `Scanner`, for one slot.
    pub fn scan(&self, (token, slot): Position) -> Found {
        let log = &self.slots[token as usize];
        let (stored, needed) = self.bounds(token);
        match log[slot as usize] {
            _ if slot < needed => Found::Next(0, (token, needed)),
            Slot::Data { content: Content::Release, .. } => Found::End,
            Slot::Data { content, .. } => {
                let records =
                    if content == Content::Section { record_at((token, slot)) } else { 0 };
                Found::Next(records, (token, slot + 1))
            }
            _ if slot < stored => Found::Lost,
            Slot::Seal => Found::End,
            Slot::Free => Found::Free,
        }
    }

    /// The slots of a log that are neither free nor seals.
    pub fn list(&self, token: u8) -> Slots {
        let is_data = |slot: &usize| matches!(self.slots[token as usize][*slot], Slot::Data { .. });
        (0..SLOTS).filter(is_data).map(|slot| 1 << slot).sum()
    }

    /// A scan that reads only the slots of an earlier listing. Also gives those that seem lost.
    pub fn scan_listed(mut self, (token, first): Position, listed: Slots) -> (Found, Slots) {
        let present = self.list(token);
        let slots = |set: Slots| (0..SLOTS as u8).filter(move |slot| set >> slot & 1 == 1);
        slots(present & !listed).for_each(|slot| *self.slot((token, slot)) = Slot::Free);
        let scan = |slot| match self.scan((token, slot)) {
            Found::End | Found::Free if (listed & !present) >> slot & 1 == 1 => Found::Lost,
            found => found,
        };
        let lost = (first..SLOTS as u8).filter(|&slot| matches!(scan(slot), Found::Lost));
        (scan(first), lost.map(|slot| 1 << slot).sum())
    }

    /// What a new owner would find if every node stopped now. `None` if it would miss a slot.
    pub fn recover(&self) -> Option<Records> {
        let manifest = self.newest();
        let mut records = manifest.flushed;
        let mut next = manifest.first_needed(0);
        while let Some(at) = next {
            match self.scan(at) {
                Found::Next(found, after) => (records, next) = (records | found, Some(after)),
                Found::End | Found::Free => next = manifest.first_needed(at.0 + 1),
                Found::Lost => return None,
            }
        }
        Some(records)
    }
}
