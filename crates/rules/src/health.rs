//! When a rule counts as behind, and what its health then says.
//!
//! A rule that is behind has no error of its own, but its samples or alerts may be wrong. So the
//! API shows it as failing.

use crate::{alerts::RuleState, lines::LATENESS_MS, rfc3339};

/// How old a rule's last time may be: its next time may take an interval and some slack.
pub fn allowed_age_ms(interval_ms: i64) -> i64 {
    2 * interval_ms + LATENESS_MS
}

pub fn is_overdue(last_ms: i64, interval_ms: i64, now_ms: i64) -> bool {
    now_ms - last_ms > allowed_age_ms(interval_ms)
}

/// The error of a rule whose work from `since_ms` on is outstanding. `what` ends before that time.
pub fn behind(what: &str, since_ms: i64, now_ms: i64) -> String {
    let seconds = (now_ms - since_ms) / 1000;
    format!("the rule is {seconds} s behind: {what} {}", rfc3339(since_ms))
}

/// What is known of a rule apart from its checkpoint.
#[derive(Clone, Copy)]
pub struct Expected {
    pub interval_ms: i64,
    /// When its group was last stored.
    pub changed_ms: i64,
    pub now_ms: i64,
    pub are_writes_failing: bool,
}

impl Expected {
    /// Tells how far behind a rule is, by its last checkpoint. Without one, the state is empty.
    pub fn lag(self, state: &RuleState) -> Option<String> {
        let Self { interval_ms, changed_ms, now_ms, are_writes_failing } = self;
        let is_overdue = |last_ms: &i64| is_overdue(*last_ms, interval_ms, now_ms);
        let cause = if are_writes_failing { ", and writes are failing" } else { "" };
        let Some(evaluated_ms) = state.evaluated_ms.max(state.failed_ms) else {
            let seconds = allowed_age_ms(interval_ms) / 1000;
            return is_overdue(&changed_ms).then(|| {
                format!("the rule is over {seconds} s behind: no evaluation is on record{cause}")
            });
        };
        // A shorter interval holds only from the edit on.
        if is_overdue(&evaluated_ms.max(changed_ms)) {
            return Some(
                behind("its last evaluation on record is of", evaluated_ms, now_ms) + cause,
            );
        }
        let settled_ms = state.settled_ms.max(state.skipped_ms)?;
        let what = "no alert can end until senders and recording rules have caught up from";
        (state.worst().is_some() && is_overdue(&settled_ms.max(changed_ms)))
            .then(|| behind(what, settled_ms, now_ms) + cause)
    }
}
