//! The times that one rule has had to leave out. They are tried again, and its health names them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{WATCHED_FOR_MS, times::Times};
use crate::rfc3339;

/// More stretches than these are taken for one, which keeps checkpoints small.
const MAX_STRETCHES: usize = 8;

/// Checkpoints hold them. All times are those of samples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holes {
    /// The times whose query or samples were refused, as for a limit.
    refused: Times,
    /// Why the last of those was.
    cause: String,
    abandoned: Option<Abandoned>,
    /// When the refused times are next tried, and the wait after that.
    #[serde(skip)]
    retry: (i64, i64),
}

/// Times that have grown too old to be tried.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Abandoned {
    times: Range<i64>,
    /// The rule's health names them up to this time.
    named_until_ms: i64,
}

impl Holes {
    pub fn is_empty(&self) -> bool {
        !self.has_refused() && self.abandoned.is_none()
    }

    pub fn has_refused(&self) -> bool {
        self.refused.first().is_some()
    }

    pub fn note_refused(&mut self, times: Range<i64>, cause: String, is_present: bool) {
        self.refused.add(times);
        if self.refused.stretches().len() > MAX_STRETCHES {
            self.refused.add(self.refused.hull().unwrap_or_default());
        }
        self.cause = cause;
        if is_present {
            self.retry = Default::default();
        }
    }

    pub fn note_stored(&mut self, times: Range<i64>) {
        self.refused.take(times);
    }

    /// The times to try again, now that the `present` has been stored. If those are refused all the
    /// same, each wait is twice the last.
    pub fn take_turn(&mut self, present: Range<i64>) -> Times {
        let (due_ms, wait_ms) = self.retry;
        if !self.has_refused() {
            self.retry = Default::default();
        } else if due_ms <= present.start {
            self.retry = (present.end + wait_ms, 2 * wait_ms + present.end - present.start);
            return self.refused.clone();
        }
        Times::default()
    }

    /// Gives up some `missed` times, and the refused ones from before `oldest_ms`.
    pub fn abandon(&mut self, missed: Range<i64>, oldest_ms: i64, now_ms: i64) {
        let mut lost = self.refused.take(i64::MIN..oldest_ms);
        lost.add(missed);
        self.abandoned.take_if(|abandoned| abandoned.named_until_ms < now_ms);
        if lost.first().is_some() {
            lost.add(self.abandoned.take().map(|earlier| earlier.times).unwrap_or_default());
            let named_until_ms = now_ms + WATCHED_FOR_MS;
            self.abandoned = lost.hull().map(|times| Abandoned { times, named_until_ms });
        }
    }

    /// The rule's error, if it has any hole.
    pub fn describe(&self) -> Option<String> {
        let name = |times: &Range<i64>| {
            format!(
                "samples from {} until {} are missing",
                rfc3339(times.start),
                rfc3339(times.end)
            )
        };
        let refused = self.refused.hull().map(|times| {
            format!("{} or out of date, and will be tried again: {}", name(&times), self.cause)
        });
        let abandoned = self
            .abandoned
            .as_ref()
            .map(|abandoned| format!("{}, and too old to be recorded", name(&abandoned.times)));
        abandoned.into_iter().chain(refused).reduce(|first, second| format!("{first}; {second}"))
    }
}
