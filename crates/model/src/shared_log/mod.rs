//! One database under three tokens, each in a log that it shares with other databases: sealing,
//! releases, trimming and the backup manifest (the crates `log` and `database`).
//!
//! There is no map, lease or clock here. Any token may claim at any time, and no owner ever learns
//! from anything but the bucket that it has been replaced. A PUT that was once sent may land again
//! at any later time, which covers hedges, lost replies and late writes.

pub(crate) mod bucket;
mod checks;

use bucket::*;
use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    Seal,
    /// After sealing, a new owner looks again, in case that slot was free for having been trimmed.
    SealChecked,
    /// A successor need not look again after a seal if its manifest needs an earlier slot, but only once it
    /// has claimed that manifest.
    PinClaimed,
    SealKept,
    ManifestToken,
    StoredPrefix,
    /// A slot goes only once a later, stored one says that nothing needs it.
    TrimAnnounced,
    /// A writer keeps a released database's slots until no manifest lists its log.
    ReleasedKept,
    /// An owner shows and acknowledges nothing until it has written the backup, after its scan.
    BackupFirst,
    /// Slots count as flushed only once the backup says so.
    BackupKept,
    /// An owner that starts from the backup claims that before the manifest.
    BackupClaimed,
    /// An owner replaces only a backup that it knows, or one by a token whose log it lists.
    BackupLineage,
    /// While a manifest and its backup are both missing, every log counts as needed.
    AbsenceKeeps,
    /// A slot counts as lost only if it, and every other that seems so, did before the listing.
    SecondLook,
}

/// What else may happen. One at a time, or there would be too many states.
#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    LostManifest,
    /// The manifest and its backup are taken away, and later put back.
    MissingManifests,
    /// Anything may happen between a scan's listing and its reads.
    SlowScan,
}

struct SharedLog {
    /// By token, the slots that it may write.
    scripts: &'static [&'static [Content]],
    trouble: Trouble,
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Granted,
    Scanning(Position),
    /// With the slots that were listed.
    Reading(Position, Slots),
    Sealing(Position),
    /// The successor has found a seal there, and will look again unless its manifest needs an earlier slot.
    Sealed(Position),
    Scanned,
    /// The successor has found a gap.
    Stopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    stage: Stage,
    /// As it last read or wrote them.
    manifest: Option<Manifest>,
    backup: Manifest,
    /// The slots that seemed lost at its last look.
    doubted: Slots,
    is_claimed: bool,
    is_confirmed: bool,
    /// Every record that it would answer a read with.
    visible: Records,
    sent: [Slot; SLOTS],
    applied_below: u8,
    is_unpinned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    bucket: Bucket,
    owners: [Owner; TOKENS],
    acknowledged: Records,
    has_lost_manifest: bool,
    are_both_missing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// `Replay::start`, at first or after a claim that failed.
    Load,
    /// `Stored::claim`, which runs beside the scan.
    Claim,
    /// `wal::scan`.
    Scan,
    /// `Scanner::settled_look`, after its listing.
    Read,
    Seal,
    /// `Database::write_backup`.
    WriteBackup,
    /// `Queue::take_slot`.
    Send,
    /// A PUT lands, and nobody hears of it.
    Land(u8),
    /// The writer has its reply, applies the slot, and acknowledges it if it may.
    Apply(u8),
    Flush,
    /// `Log::keep_trimming`.
    Trim(u8),
    /// `keep_unpinning`.
    Unpin,
    /// `keep_collecting_logs`, for this token's log.
    Collect,
    LoseManifest,
    PutBack,
}

impl Owner {
    fn newest(&self) -> Manifest {
        self.manifest.unwrap_or_default().max(self.backup)
    }

    fn go_to_log(&mut self, log: u8, token_below: u8) {
        let next = self.newest().first_needed(log).filter(|at| at.0 < token_below);
        self.stage = next.map_or(Stage::Scanned, Stage::Scanning);
    }

    /// `Replay::is_pinned_by`: it has replayed a record of that log which its manifest has in no file.
    fn pins(&self, log: u8) -> bool {
        self.visible & !self.newest().flushed & (record_at((log, 0)) * ((1 << SLOTS) - 1)) != 0
    }

    fn has_applied(&self, wanted: Content) -> bool {
        let applied = &self.sent[..self.applied_below as usize];
        applied.iter().any(|slot| matches!(slot, Slot::Data { content, .. } if *content == wanted))
    }
}

impl SharedLog {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    /// `Queue::first_needed`.
    fn first_needed(&self, owner: &Owner, token: u8) -> u8 {
        let kept = if self.holds(Safeguard::BackupKept) { owner.backup } else { owner.newest() };
        let is_released = owner.has_applied(Content::Release);
        let is_free = owner.is_unpinned || is_released && !self.holds(Safeguard::ReleasedKept);
        let pins = |&slot: &u8| {
            let content = self.scripts[token as usize][slot as usize];
            !is_free && content != Content::Nothing && (token, slot) >= kept.replay_from
        };
        (0..owner.applied_below).find(pins).unwrap_or(owner.applied_below)
    }

    fn claim(&self, bucket: &mut Bucket, owner: &mut Owner, token: u8) -> Option<()> {
        let known = owner.newest();
        let is_superseded = known.token > Some(token) && self.holds(Safeguard::ManifestToken);
        if is_superseded || bucket.manifest != owner.manifest {
            return None;
        }
        let next = Manifest { token: Some(token), logs: known.logs | 1 << token, ..known };
        if owner.manifest != Some(known) && self.holds(Safeguard::BackupClaimed) {
            (bucket.backup == owner.backup).then_some(())?;
            bucket.backup = next;
            owner.backup = next;
        }
        bucket.manifest = Some(next);
        owner.manifest = Some(next);
        owner.is_claimed = true;
        Some(())
    }

    fn go_on(&self, owner: &mut Owner, token: u8, at: Position, found: Found) {
        match found {
            Found::Next(records, next) => {
                owner.visible |= records;
                owner.stage = Stage::Scanning(next);
            }
            Found::Free if self.holds(Safeguard::Seal) => owner.stage = Stage::Sealing(at),
            Found::End | Found::Free => owner.go_to_log(at.0 + 1, token),
            Found::Lost => owner.stage = Stage::Stopped,
        }
    }

    fn step(&self, state: &mut State, token: u8, step: Step) -> Option<()> {
        let bucket = &mut state.bucket;
        let owner = &mut state.owners[token as usize];
        let is_open = owner.is_claimed && owner.stage == Stage::Scanned;
        let needs_log = match state.are_both_missing {
            true => self.holds(Safeguard::AbsenceKeeps),
            false => bucket.needs(token),
        };
        match (step, owner.stage) {
            (Step::Load | Step::Claim | Step::WriteBackup | Step::Flush, _)
                if state.are_both_missing =>
            {
                return None;
            }
            (Step::Load, _) if !owner.is_claimed => {
                owner.manifest = bucket.manifest;
                owner.backup = bucket.backup;
                owner.visible = owner.newest().flushed;
                owner.doubted = 0;
                owner.go_to_log(0, token);
            }
            (Step::Claim, stage) if stage != Stage::Granted && !owner.is_claimed => {
                self.claim(bucket, owner, token)?;
            }
            (Step::Scan, Stage::Scanning(at)) if self.trouble == Trouble::SlowScan => {
                owner.stage = Stage::Reading(at, bucket.list(at.0));
            }
            (Step::Scan, Stage::Scanning(at)) => self.go_on(owner, token, at, bucket.scan(at)),
            (Step::Read, Stage::Reading(at, listed)) => {
                let (found, doubtful) = bucket.scan_listed(at, listed);
                if doubtful & !owner.doubted != 0 && self.holds(Safeguard::SecondLook) {
                    owner.stage = Stage::Scanning(at);
                    owner.doubted = doubtful;
                } else {
                    owner.doubted = 0;
                    self.go_on(owner, token, at, found);
                }
            }
            (Step::Seal, Stage::Sealing(at)) => {
                owner.stage = Stage::Scanning(at);
                let is_sealed = bucket.put_if_absent(at, Slot::Seal) == Slot::Seal;
                if is_sealed && !self.holds(Safeguard::SealChecked) {
                    owner.go_to_log(at.0 + 1, token);
                } else if is_sealed && owner.pins(at.0) {
                    owner.stage = Stage::Sealed(at);
                }
            }
            (Step::Scan, Stage::Sealed(at)) => {
                // `Stored::claim` reads a manifest that has changed, and the replay goes on.
                if !owner.is_claimed {
                    let old = owner.newest();
                    let new = bucket.newest();
                    let is_known = |log| !new.lists(log) || old.lists(log) || Some(log) > old.token;
                    // `Replay::adopt`.
                    (!state.are_both_missing && new >= old && (0..token).all(is_known))
                        .then_some(())?;
                    owner.manifest = bucket.manifest;
                    owner.backup = bucket.backup;
                    owner.visible |= owner.newest().flushed;
                } else if owner.pins(at.0) || !self.holds(Safeguard::PinClaimed) {
                    owner.go_to_log(at.0 + 1, token);
                } else {
                    owner.go_to_log(at.0, token);
                }
            }
            (Step::WriteBackup, _) if is_open => {
                let manifest = owner.manifest?;
                let is_forebear = match self.holds(Safeguard::BackupLineage) {
                    true => bucket.backup.token.is_some_and(|other| manifest.lists(other)),
                    false => bucket.backup.token < Some(token),
                };
                (bucket.backup == owner.backup || is_forebear).then_some(())?;
                bucket.backup = manifest;
                owner.backup = bucket.backup;
                owner.is_confirmed = true;
            }
            (Step::Send, _) if is_open => {
                let slot = owner.sent.iter().position(|slot| *slot == Slot::Free)?;
                let content = *self.scripts[token as usize].get(slot)?;
                let needed_from = self.first_needed(owner, token);
                owner.sent[slot] =
                    Slot::Data { content, stored_below: owner.applied_below, needed_from };
            }
            (Step::Land(slot), _) => {
                _ = bucket.put_if_absent((token, slot), owner.sent[slot as usize])
            }
            (Step::Apply(slot), _) if slot >= owner.applied_below => {
                let sent @ Slot::Data { content, .. } = owner.sent[slot as usize] else {
                    return None;
                };
                let is_next = slot == owner.applied_below || !self.holds(Safeguard::StoredPrefix);
                (is_next && *bucket.slot((token, slot)) == sent).then_some(())?;
                owner.visible |=
                    if content == Content::Section { record_at((token, slot)) } else { 0 };
                owner.applied_below = slot + 1;
            }
            (Step::Flush, _) if owner.is_confirmed && !owner.has_applied(Content::Release) => {
                let is_own = bucket.manifest == owner.manifest;
                (is_own || !self.holds(Safeguard::ManifestToken)).then_some(())?;
                let replay_from = (token, owner.applied_below);
                let flushed = owner.visible;
                let old = owner.manifest?;
                (flushed != old.flushed || old.logs != 1 << token).then_some(())?;
                owner.manifest = Some(Manifest { replay_from, logs: 1 << token, flushed, ..old });
                bucket.manifest = owner.manifest;
            }
            (Step::Trim(slot), _) => {
                let trim_below = match owner.sent[owner.applied_below.checked_sub(1)? as usize] {
                    Slot::Data { needed_from, .. } if self.holds(Safeguard::TrimAnnounced) => {
                        needed_from
                    }
                    _ => self.first_needed(owner, token),
                };
                (slot < trim_below).then(|| *bucket.slot((token, slot)) = Slot::Free)?;
            }
            (Step::Unpin, _) if owner.has_applied(Content::Release) && !needs_log => {
                owner.is_unpinned = true;
            }
            (Step::Collect, _) if owner.is_claimed && !needs_log => {
                let is_end = |&slot: &u8| matches!(bucket.scan((token, slot)), Found::Free);
                let end = (0..SLOTS as u8).find(is_end);
                let is_sealed = bucket.slots[token as usize].contains(&Slot::Seal);
                end.filter(|_| !is_sealed)
                    .map(|end| bucket.put_if_absent((token, end), Slot::Seal));
                let is_kept = |slot: &Slot| *slot == Slot::Seal && self.holds(Safeguard::SealKept);
                let log = &mut bucket.slots[token as usize];
                *log = log.map(|slot| if is_kept(&slot) { slot } else { Slot::Free });
            }
            (Step::LoseManifest, _) if !state.has_lost_manifest => {
                match self.trouble {
                    Trouble::LostManifest => bucket.manifest = None,
                    Trouble::MissingManifests => state.are_both_missing = true,
                    Trouble::SlowScan => return None,
                }
                state.has_lost_manifest = true;
            }
            (Step::PutBack, _) => state.are_both_missing = false,
            _ => return None,
        }
        if self.is_serving(owner) {
            let written = record_at((token, 0)) * ((1 << SLOTS) - 1);
            state.acknowledged |= owner.visible & written;
        }
        Some(())
    }

    fn is_serving(&self, owner: &Owner) -> bool {
        let is_open = owner.is_claimed && owner.stage == Stage::Scanned;
        owner.is_confirmed || is_open && !self.holds(Safeguard::BackupFirst)
    }
}

impl Model for SharedLog {
    type State = State;
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<State> {
        let (manifest, backup, slots, owners) = Default::default();
        let bucket = Bucket { manifest: Some(manifest), backup, slots };
        vec![State {
            bucket,
            owners,
            acknowledged: 0,
            has_lost_manifest: false,
            are_both_missing: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        actions.extend([(0, LoseManifest), (0, PutBack)]);
        for (script, token) in self.scripts.iter().zip(0..) {
            let of_slots = (0..script.len() as u8).flat_map(|n| [Land(n), Apply(n), Trim(n)]);
            let steps = [Load, Claim, Scan, Read, Seal, WriteBackup, Send, Flush, Unpin, Collect];
            actions.extend(steps.into_iter().chain(of_slots).map(|step| (token, step)));
        }
    }

    fn next_state(&self, last: &State, (token, step): Self::Action) -> Option<State> {
        let mut state = *last;
        self.step(&mut state, token, step)?;
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        checks::properties()
    }
}
