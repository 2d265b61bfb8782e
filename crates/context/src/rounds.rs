//! One request that many callers share, each of whom needs one that is sent after it came.

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::watched::Watched;

#[derive(Clone, Copy)]
pub struct Spacing {
    /// The least time between two rounds.
    pub least: Duration,
    /// The least time between starts after a round that several callers shared.
    pub shared: Duration,
    /// A round waits until the last has ended, or is this old.
    pub most: Duration,
    /// The most rounds that overlap, so that a slow store is not asked more and more.
    pub at_once: usize,
}

impl From<(Duration, Duration)> for Spacing {
    /// From the least time between rounds, and how much longer one waits for the last.
    fn from((least, wait): (Duration, Duration)) -> Self {
        Self { least, shared: least, most: least + wait, at_once: 4 }
    }
}

/// Rounds are numbered from one, and ordered by those numbers alone, since a clock may stand still.
pub struct Rounds<T> {
    /// The last that has begun, and how many callers wait for the next.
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
        let wanted = self.numbers.update(|(begun, callers)| {
            *callers += 1;
            *begun + 1
        });
        self.last.find(move |last| Some(last.as_ref().filter(|ended| ended.0 >= wanted)?.1.clone()))
    }

    pub async fn keep_running<F: Future<Output = T>>(
        &self,
        spacing: impl Into<Spacing>,
        ask: impl Fn() -> F,
    ) {
        let Spacing { least, shared, most, at_once } = spacing.into();
        let has_ended = |round| {
            move |last: &Option<(u64, T)>| last.as_ref().is_some_and(|ended| ended.0 >= round)
        };
        let due = stream::unfold((0, 0), |(before, callers)| async move {
            if before > 0 {
                let gap = if callers > 1 { shared } else { least };
                sleep(gap).await;
                let _ = timeout(most - gap, self.last.until(has_ended(before))).await;
            }
            self.numbers.until(|&(_, callers)| callers > 0).await;
            let (_, callers) =
                self.numbers.update(|numbers| std::mem::replace(numbers, (before + 1, 0)));
            Some((before + 1, (before + 1, callers)))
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
        due.for_each_concurrent(at_once, run).await;
    }
}
