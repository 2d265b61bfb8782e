//! How a follower keeps up with the logs in the bucket, and how a standby goes on from there to serve.

use super::{Followers, Node, REPLICA, Role, Safeguard, State};
use crate::shared_log::bucket::*;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum Step {
    /// The owner with this token says how far it has applied its log.
    Hear(u8),
    /// The follower reads the manifest, and takes its files for the records that they cover.
    Adopt,
    /// The follower reads the next slot.
    Fetch,
    /// A standby takes its owner for dead, or is told to take over.
    Promote,
    Claim,
    Seal,
    LookAtMap,
    WriteBackup,
}

impl Node {
    /// The next slot that it needs of the logs that its manifest lists.
    pub(super) fn wanted(&self) -> Option<Position> {
        Some(self.manifest.first_needed(self.next.0)?.max(self.next))
    }

    fn has_read_logs_before(&self, token: u8) -> bool {
        self.wanted().is_none_or(|(log, _)| log >= token)
    }
}

impl Followers {
    pub(super) fn followers_steps(&self, node: u8) -> impl Iterator<Item = Step> {
        use Step::*;
        // A follower that answers no read may as well hear nothing until it is promoted.
        let owners = if self.follower == Some(node) { self.scripts.len() as u8 } else { 0 };
        let promotion = [Promote, Claim, Seal, LookAtMap, WriteBackup];
        let promotion = promotion.into_iter().filter(move |_| node != REPLICA);
        (0..owners).map(Hear).chain([Adopt, Fetch]).chain(promotion)
    }

    pub(super) fn follow(&self, state: &mut State, token: u8, step: Step) -> Option<()> {
        let mut node = state.nodes[usize::from(token)];
        let bucket = &mut state.bucket;
        let is_at_end = node.has_read_logs_before(token);
        match (step, &mut node.role) {
            (Step::Hear(owner), Role::Following) => {
                let owner = state.nodes[usize::from(owner)];
                (owner.role == Role::Serving).then_some(())?;
                node.announced = node.announced.max(owner.next);
            }
            (Step::Adopt, Role::Following | Role::Promoting { is_claimed: false, .. }) => {
                node.manifest = bucket.manifest?;
                node.visible |= node.manifest.flushed;
                node.has_met_end = false;
            }
            (Step::Fetch, Role::Following) if !node.has_met_end => {
                let is_announced = node.wanted()? < node.announced;
                (is_announced || !self.holds(Safeguard::ApplyAnnounced)).then_some(())?;
                let is_end = self.fetch(bucket, &mut node)?;
                node.has_met_end = is_end && self.holds(Safeguard::ManifestAfterEnd);
            }
            (Step::Fetch, Role::Promoting { .. }) if !is_at_end => {
                let at = node.wanted()?;
                let slot = *bucket.slot(at);
                let writer = state.nodes[usize::from(at.0)].role;
                self.fetch(bucket, &mut node)?;
                // An owner that says it has released the database can neither answer for it nor put it to sleep.
                if matches!(slot, Slot::Data { content: Content::Release, .. })
                    && writer == Role::Gone
                    && node.has_read_logs_before(token)
                    && let Role::Promoting { is_claimed: true, is_named, .. } = &mut node.role
                {
                    *is_named = true;
                }
            }
            (Step::Promote, Role::Following) => {
                let is_claimed = false;
                let has_backup = false;
                let is_named = !self.holds(Safeguard::StillNamed);
                node.role = Role::Promoting { is_claimed, is_named, has_backup };
                (node.announced, node.has_met_end) = Default::default();
            }
            (Step::Claim, Role::Promoting { is_claimed: is_claimed @ false, .. }) => {
                let known = node.manifest;
                (bucket.manifest == Some(known) && known.token < Some(token)).then_some(())?;
                node.manifest =
                    Manifest { token: Some(token), logs: known.logs | 1 << token, ..known };
                bucket.manifest = Some(node.manifest);
                *is_claimed = true;
            }
            (Step::Seal, Role::Promoting { .. }) if !is_at_end => {
                bucket.put_if_absent(node.wanted()?, Slot::Seal);
            }
            (Step::LookAtMap, Role::Promoting { is_claimed, is_named, .. }) => {
                let is_due = *is_claimed && is_at_end || !self.holds(Safeguard::LookAfterSeal);
                (is_due && state.map.names(token)).then_some(())?;
                *is_named = true;
            }
            (Step::WriteBackup, Role::Promoting { is_claimed: true, has_backup, .. }) => {
                (is_at_end && bucket.backup.token < Some(token)).then_some(())?;
                bucket.backup = node.manifest;
                *has_backup = true;
            }
            _ => return None,
        }
        if let Role::Promoting { is_named: true, has_backup: true, .. } = node.role {
            node.role = Role::Serving;
            node.next = (token, 0);
            // Its first map as a follower may have come after a later standby's dismissal.
            node.fence = (node.map.dismissed > Some(token)).then_some(0);
        }
        state.nodes[usize::from(token)] = node;
        Some(())
    }

    /// Applies the next slot, and returns whether that was the end of its log.
    fn fetch(&self, bucket: &Bucket, node: &mut Node) -> Option<bool> {
        let at @ (log, slot) = node.wanted()?;
        match bucket.scan(at) {
            Found::Next(records, next) => {
                let is_whole = slot >= bucket.bounds(log).1;
                (is_whole || !self.holds(Safeguard::NoSkip)).then_some(())?;
                node.visible |= records;
                node.next = next;
                Some(false)
            }
            Found::End => {
                node.next = (log + 1, 0);
                Some(true)
            }
            Found::Free | Found::Lost => None,
        }
    }
}
