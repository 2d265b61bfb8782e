//! What Alertmanagers have been told of one name's alerts, and when they must hear it again.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use treering_core::Labels;

use super::alert::{self, Alert};
use crate::notifier::{Notice, Notifier, RESEND_MS, Source};

/// A resolved alert is sent for this long, in case an Alertmanager missed it.
const KEEP_RESOLVED_MS: i64 = 15 * 60_000;
/// The resolved alerts of one name may take this much. Those that do not fit are sent once.
const MAX_RESOLVED_BYTES: usize = 4 << 20;

/// When an end is due that has been taken from a checkpoint.
const RESTORED: i64 = i64::MAX;

pub type Resolved = BTreeMap<Labels, Notice>;

/// Whether a firing alert is renewed, and on what grounds.
pub enum Trust {
    Confirmed,
    /// The alert's rule is behind, so the alert may have ended since this time.
    UnconfirmedSince(i64),
    Withheld,
}

#[derive(Default)]
pub struct Announcer {
    alerts: BTreeMap<Labels, Announced>,
    /// Nothing is due before this.
    pub next_ms: i64,
}

struct Announced {
    notice: Notice,
    rule: u64,
    source: Arc<Source>,
    /// When to send it. An end has no such time until a checkpoint holds it, or else a successor could
    /// fire the alert again.
    due_ms: Option<i64>,
}

impl Announcer {
    pub fn fire(&mut self, labels: &Labels, alert: &Alert, rule: u64, source: &Arc<Source>) {
        let old = self.alerts.get(labels).filter(|old| old.notice.resolved_at.is_none());
        let (fired_at, due_ms) = match old {
            Some(old) => (old.notice.fired_at, old.due_ms),
            None => (alert.fired_at.unwrap_or(alert.active_at), Some(i64::MIN)),
        };
        let notice = Notice { annotations: alert.annotations.clone(), fired_at, resolved_at: None };
        self.alerts
            .insert(labels.clone(), Announced { notice, rule, source: source.clone(), due_ms });
        self.next_ms = self.next_ms.min(due_ms.unwrap_or(i64::MAX));
    }

    pub fn resolve(&mut self, labels: &Labels, time: i64) {
        if let Some(Announced { notice, due_ms, .. }) = self.alerts.get_mut(labels) {
            notice.resolved_at = Some(time.max(notice.fired_at));
            *due_ms = None;
        }
    }

    /// Leaves an alert to lapse, with no word on it.
    pub fn forget(&mut self, labels: &Labels) {
        self.alerts.remove(labels);
    }

    /// Whether it has an alert as firing, or has an end that is not from before `fired_ms`.
    pub fn knows(&self, labels: &Labels, fired_ms: i64) -> bool {
        let is_known = |known: &Announced| known.notice.resolved_at.is_none_or(|at| fired_ms <= at);
        self.alerts.get(labels).is_some_and(is_known)
    }

    /// Takes the ends that a checkpoint holds. They wait for [`Self::resend_restored`], since the former
    /// evaluator may have fired one of those alerts again.
    pub fn restore(&mut self, resolved: Resolved, source: &Arc<Source>) {
        let announced =
            |notice| Announced { notice, rule: 0, source: source.clone(), due_ms: Some(RESTORED) };
        self.alerts
            .extend(resolved.into_iter().map(|(labels, notice)| (labels, announced(notice))));
    }

    pub fn resend_restored(&mut self) {
        let restored = self.alerts.values_mut().filter(|alert| alert.due_ms == Some(RESTORED));
        restored.for_each(|alert| alert.due_ms = Some(0));
        self.next_ms = i64::MIN;
    }

    /// The ends that are to be sent again, and the others.
    pub fn resolved(&self, now: i64) -> [Resolved; 2] {
        let mut all =
            Vec::from_iter(self.alerts.iter().filter(|entry| entry.1.notice.resolved_at.is_some()));
        all.sort_by_key(|entry| Reverse(entry.1.notice.resolved_at));
        let mut parts = [Resolved::new(), Resolved::new()];
        let mut bytes = 0;
        for (labels, Announced { notice, .. }) in all {
            bytes += alert::bytes(labels, &notice.annotations);
            let is_kept =
                bytes <= MAX_RESOLVED_BYTES && notice.resolved_at >= Some(now - KEEP_RESOLVED_MS);
            parts[usize::from(!is_kept)].insert(labels.clone(), notice.clone());
        }
        parts
    }

    /// Sends the ends that [`Self::resolved`] gave, once a checkpoint without those alerts is stored.
    pub fn release(&mut self, [kept, others]: [Resolved; 2], notifier: &Notifier, now: i64) {
        for (labels, notice) in kept.iter().chain(&others) {
            let is_same =
                |announced: &&mut Announced| announced.notice.resolved_at == notice.resolved_at;
            let Some(announced) = self.alerts.get_mut(labels).filter(is_same) else { continue };
            if announced.due_ms.is_none() {
                notifier.send(&announced.source, labels, notice, now);
                announced.due_ms = Some(now + RESEND_MS);
            }
            if others.contains_key(labels) {
                self.alerts.remove(labels);
            }
        }
        self.next_ms = self.next_ms.min(now + RESEND_MS);
    }

    /// Sends what is new, and what was last sent a minute ago. `trust` takes a firing alert's rule
    /// and labels.
    pub fn send_due(
        &mut self,
        notifier: &Notifier,
        now: i64,
        trust: impl Fn(u64, &Labels) -> Trust,
    ) {
        if now < self.next_ms {
            return;
        }
        self.alerts.retain(|_, announced| {
            announced.due_ms.is_none()
                || announced.notice.resolved_at.is_none_or(|at| now - at <= KEEP_RESOLVED_MS)
        });
        self.next_ms = i64::MAX;
        for (labels, Announced { notice, rule, source, due_ms }) in &mut self.alerts {
            let Some(due_ms) = due_ms else { continue };
            let is_resolved = notice.resolved_at.is_some();
            let unconfirmed_ms =
                match if is_resolved { Trust::Confirmed } else { trust(*rule, labels) } {
                    Trust::Confirmed => None,
                    Trust::UnconfirmedSince(millis) => Some(millis),
                    Trust::Withheld => continue,
                };
            if *due_ms <= now {
                let marked = unconfirmed_ms.map(|millis| notice.unconfirmed_since(millis));
                notifier.send(source, labels, marked.as_ref().unwrap_or(notice), now);
                *due_ms = now + RESEND_MS;
            }
            self.next_ms = self.next_ms.min(*due_ms);
        }
    }
}
