//! Tells a question that is asked every few seconds from one that is not.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Weigh;

/// Asked for less often, a selector's memory would cost more than the CPU that it saves.
const MAX_GAP: Duration = Duration::from_secs(5);
const ASKS_UNTIL_HOT: i32 = 3;

/// How often something has been asked for with no long gap, and when last.
pub struct Asks(Mutex<(i32, Instant)>);

impl Default for Asks {
    fn default() -> Self {
        Self((0, Instant::now()).into())
    }
}

impl Asks {
    /// Counts an ask.
    pub fn is_hot(&self) -> bool {
        let (count, last) = &mut *self.0.lock();
        let now = Instant::now();
        let is_in_a_row = now - std::mem::replace(last, now) <= MAX_GAP;
        *count = (*count + 1).min(if is_in_a_row { ASKS_UNTIL_HOT } else { 1 });
        *count == ASKS_UNTIL_HOT
    }

    /// Whether one more ask in a row would find it hot.
    pub fn is_nearly_hot(&self) -> bool {
        self.0.lock().0 >= ASKS_UNTIL_HOT - 1
    }

    /// Forgets all asks, and then needs `asks` more than a new counter to be hot.
    pub fn hold_off(&self, asks: i32) {
        self.0.lock().0 = -asks;
    }
}

impl Weigh for Asks {
    fn weight_bytes(&self) -> usize {
        size_of::<Self>()
    }
}
