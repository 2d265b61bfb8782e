//! What one database keeps in the bucket, and what a new owner would recover from it.

pub const TOKENS: usize = 3;
/// Room for two slots of data and a seal.
const SLOTS: usize = 3;
pub const SIGNALS: usize = 2;
pub const FILES_PER_TOKEN: usize = 3;

/// A set of records, one bit for each signal of each slot of each log.
pub type Records = u16;
/// A set of files, one bit for each.
pub type Files = u16;
/// A set of signals, one bit for each.
pub type Signals = u8;
/// A token and a slot, in the order of the chain of logs.
pub type Position = (u8, u8);

pub fn members(set: u16) -> impl Iterator<Item = usize> {
    (0..16).filter(move |bit| set >> bit & 1 == 1)
}

pub fn records_at((token, slot): Position, signals: Signals) -> Records {
    Records::from(signals) << ((token * 2 + slot) * 2)
}

pub fn records_of(signal: usize) -> Records {
    0x5555 << signal
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Slot {
    #[default]
    Free,
    Data(Signals),
    Seal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Log {
    #[default]
    Unlisted,
    Open,
    Ended(u8),
}

/// Stands for its own version, since no two writes of it are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Manifest {
    pub token: Option<u8>,
    pub logs: [Log; TOKENS],
    pub files: Files,
    pub replay_from: [Position; SIGNALS],
}

impl Manifest {
    fn first_unflushed(&self) -> Position {
        self.replay_from[0].min(self.replay_from[1])
    }

    /// The first slot to replay in the logs from `token` on.
    pub fn first_needed(&self, token: u8) -> Option<Position> {
        let from = self.first_unflushed();
        let mut tokens = token.max(from.0)..TOKENS as u8;
        let token = tokens.find(|&token| self.logs[token as usize] != Log::Unlisted)?;
        Some(from.max((token, 0)))
    }

    pub fn unflushed(&self, at: Position, signals: Signals) -> Records {
        let wanted = (0..SIGNALS).filter(|&signal| at >= self.replay_from[signal]);
        records_at(at, signals) & wanted.map(records_of).sum::<Records>()
    }

    /// `Manifest::outlived`.
    pub fn outlived(&self, at: Position, keeps_seal: bool) -> bool {
        match self.logs[at.0 as usize] {
            Log::Unlisted => false,
            Log::Ended(end) if at.1 == end && keeps_seal => false,
            Log::Ended(end) if at.1 > end => true,
            _ => at < self.first_unflushed(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bucket {
    pub manifest: Manifest,
    pub slots: [[Slot; SLOTS]; TOKENS],
    /// Empty where there is no such file.
    pub files: [Records; TOKENS * FILES_PER_TOKEN],
}

#[derive(Default)]
pub struct Recovery {
    pub records: Records,
    pub is_doubled: bool,
    pub misses_object: bool,
}

impl Recovery {
    fn add(&mut self, records: Records) {
        self.is_doubled |= self.records & records != 0;
        self.records |= records;
    }
}

impl Bucket {
    pub fn slot(&self, (token, slot): Position) -> Slot {
        self.slots[token as usize][slot as usize]
    }

    pub fn set(&mut self, (token, slot): Position, content: Slot) {
        self.slots[token as usize][slot as usize] = content;
    }

    pub fn put_if_absent(&mut self, at: Position, content: Slot) -> Slot {
        if self.slot(at) == Slot::Free {
            self.set(at, content);
        }
        self.slot(at)
    }

    /// What a new owner would find if every node stopped now.
    pub fn recover(&self) -> Recovery {
        let (manifest, mut found) = (&self.manifest, Recovery::default());
        for file in members(manifest.files) {
            found.misses_object |= self.files[file] == 0;
            found.add(self.files[file]);
        }
        let mut next = manifest.first_needed(0);
        while let Some(at) = next {
            let log = manifest.logs[at.0 as usize];
            next = match self.slot(at) {
                Slot::Data(signals) if log != Log::Ended(at.1) => {
                    found.add(manifest.unflushed(at, signals));
                    Some((at.0, at.1 + 1))
                }
                _ => {
                    found.misses_object |= log != Log::Open && log != Log::Ended(at.1);
                    manifest.first_needed(at.0 + 1)
                }
            };
        }
        found
    }
}
