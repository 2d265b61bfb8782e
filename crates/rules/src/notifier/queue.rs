//! One tenant's alerts that wait for one Alertmanager: in turn, with only the newest word on each.

use std::collections::VecDeque;

use foldhash::HashMap;
use treering_core::Labels;

use super::Message;

const MAX_QUEUED: usize = 200_000;

#[derive(Default)]
pub struct Queue {
    order: VecDeque<Labels>,
    messages: HashMap<Labels, Message>,
    /// A firing alert shares its text with its rule, but nothing else keeps a resolved one's.
    resolved_bytes: usize,
}

fn resolved_bytes(labels: &Labels, Message { notice, .. }: &Message) -> usize {
    notice.resolved_at.map_or(0, |_| crate::alerts::bytes(labels, &notice.annotations))
}

impl Queue {
    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn has(&self, labels: &Labels) -> bool {
        self.messages.contains_key(labels)
    }

    /// A newer word takes the place of an older. Returns false if it had to be dropped.
    pub fn push(&mut self, labels: Labels, message: Message, room_bytes: usize) -> bool {
        let old = self.messages.remove(&labels);
        self.resolved_bytes -= old.as_ref().map_or(0, |old| resolved_bytes(&labels, old));
        let bytes = resolved_bytes(&labels, &message);
        if self.len() >= MAX_QUEUED || bytes > room_bytes.saturating_sub(self.resolved_bytes) {
            if self.order.len() > 2 * self.len() {
                self.order.retain(|labels| self.messages.contains_key(labels));
            }
            return false;
        }
        self.order.extend(old.is_none().then(|| labels.clone()));
        self.resolved_bytes += bytes;
        self.messages.insert(labels, message);
        true
    }

    pub fn pop(&mut self) -> Option<(Labels, Message)> {
        let mut waiting = std::iter::from_fn(|| self.order.pop_front());
        let (labels, message) = waiting.find_map(|labels| self.messages.remove_entry(&labels))?;
        self.resolved_bytes -= resolved_bytes(&labels, &message);
        Some((labels, message))
    }
}
