//! What an owner writes. No step here waits for a follower, so losing one delays no write.

use super::{Followers, Node, Role, Safeguard, State};
use crate::shared_log::bucket::*;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum Step {
    Send,
    /// A PUT lands, now or again at any later time, and nobody hears of it.
    Land(u8),
    /// The owner has the reply for its next slot, applies it and acknowledges it.
    Apply,
    Flush,
    /// A last flush, after which the manifest lists no log.
    Rest,
    Trim(u8),
    /// This token's log is deleted but for its seals, since no manifest lists it.
    Collect,
}

impl Node {
    pub(super) fn first_unsent(&self) -> u8 {
        self.sent.iter().filter(|slot| **slot != Slot::Free).count() as u8
    }
}

impl Followers {
    pub(super) fn owners_steps(&self, token: u8) -> impl Iterator<Item = Step> {
        use Step::*;
        let slots = 0..self.scripts[usize::from(token)].len() as u8;
        let flushes = self.flushes;
        let of_flushes = slots.clone().map(Trim).chain([Flush, Rest, Collect]);
        slots.map(Land).chain([Send, Apply]).chain(of_flushes.filter(move |_| flushes))
    }

    pub(super) fn step_owner(&self, state: &mut State, token: u8, step: Step) -> Option<()> {
        let bucket = &mut state.bucket;
        let node = &mut state.nodes[usize::from(token)];
        let applied_below = node.next.1;
        match (step, node.role) {
            (Step::Send, Role::Serving) => {
                let slot = usize::from(node.first_unsent());
                let content = *self.scripts[usize::from(token)].get(slot)?;
                let (log, flushed_below) = node.manifest.replay_from;
                let needed_from = if log == token { flushed_below } else { 0 };
                node.sent[slot] = Slot::Data { content, stored_below: applied_below, needed_from };
            }
            (Step::Land(slot), _) => {
                bucket.put_if_absent((token, slot), node.sent[usize::from(slot)]);
            }
            (Step::Apply, Role::Serving) => {
                let sent @ Slot::Data { content, .. } = node.sent[usize::from(applied_below)]
                else {
                    return None;
                };
                (*bucket.slot(node.next) == sent).then_some(())?;
                match content {
                    Content::Section => node.visible |= record_at(node.next),
                    Content::Release if self.holds(Safeguard::StopAtRelease) => {
                        node.role = Role::Gone;
                    }
                    Content::Release | Content::Nothing => {}
                }
                node.fence = node.fence.filter(|&slot| slot > applied_below);
                node.fenced_standby = node.fence.and(node.fenced_standby);
                node.next.1 += 1;
            }
            (Step::Flush | Step::Rest, Role::Serving) => {
                let old = node.manifest;
                let is_last = step == Step::Rest;
                let is_due = match is_last {
                    true => self.dismisses && node.first_unsent() == applied_below,
                    false => node.visible != old.flushed || old.logs != 1 << token,
                };
                (is_due && bucket.manifest == Some(old)).then_some(())?;
                let logs = if is_last { 0 } else { 1 << token };
                node.manifest =
                    Manifest { replay_from: node.next, logs, flushed: node.visible, ..old };
                // The model of shared logs has the backup's own step.
                bucket.manifest = Some(node.manifest);
                bucket.backup = node.manifest;
                node.role = if is_last { Role::Resting } else { Role::Serving };
            }
            (Step::Trim(slot), Role::Serving) => {
                let last = node.sent[usize::from(applied_below.checked_sub(1)?)];
                matches!(last, Slot::Data { needed_from, .. } if slot < needed_from)
                    .then_some(())?;
                *bucket.slot((token, slot)) = Slot::Free;
            }
            (Step::Collect, _) => {
                let log = bucket.slots[usize::from(token)];
                (log.contains(&Slot::Seal) && !bucket.needs(token)).then_some(())?;
                bucket.slots[usize::from(token)] =
                    log.map(|slot| if slot == Slot::Seal { slot } else { Slot::Free });
            }
            _ => return None,
        }
        Some(())
    }
}
