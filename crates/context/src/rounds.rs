//! One request that many callers share, each of whom needs one that is sent after it came.

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::watched::Watched;

/// So many rounds overlap at most, so that a slow store is not asked more and more.
const ROUNDS_AT_ONCE: usize = 4;

/// Rounds are numbered from one, and ordered by those numbers alone, since a clock may stand still.
pub struct Rounds<T> {
    /// The last that has begun, and the last that a caller waits for.
    numbers: Watched<(u64, u64)>,
    /// The latest to begin of those that have ended, and its answer.
    last: Watched<Option<(u64, T)>>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { numbers: Watched::default(), last: Watched::new(None) }
    }
}

impl<T: Clone> Rounds<T> {
    /// The answer of a round that begins after this call.
    pub fn next(&self) -> impl Future<Output = T> {
        let wanted = self.numbers.update(|(begun, wanted)| {
            *wanted = *begun + 1;
            *wanted
        });
        self.last.find(move |last| Some(last.as_ref().filter(|own| own.0 >= wanted)?.1.clone()))
    }

    /// Rounds begin at least `gap` apart, and each waits up to `longest_wait` more for the one before.
    pub async fn keep_running<F: Future<Output = T>>(
        &self,
        (gap, longest_wait): (Duration, Duration),
        ask: impl Fn() -> F,
    ) {
        let has_ended =
            |round| move |last: &Option<(u64, T)>| last.as_ref().is_some_and(|own| own.0 >= round);
        let due = stream::unfold(0, |before| async move {
            if before > 0 {
                sleep(gap).await;
                let _ = timeout(longest_wait, self.last.until(has_ended(before))).await;
            }
            self.numbers.until(|(begun, wanted)| wanted > begun).await;
            self.numbers.update(|(begun, _)| *begun += 1);
            Some((before + 1, before + 1))
        });
        let ask = &ask;
        let run = |round| async move {
            let answer = ask().await;
            self.last.update(|last| {
                if !has_ended(round)(last) {
                    *last = Some((round, answer));
                }
            });
        };
        due.for_each_concurrent(ROUNDS_AT_ONCE, run).await;
    }
}
