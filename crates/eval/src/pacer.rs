//! Makes a long computation yield, which is what lets a time-out or a closed connection stop it.

/// Around a millisecond of work.
const POINTS_PER_TURN: usize = 64 << 10;
/// Handling a series' labels costs about as much as this many of its points.
const POINTS_PER_SERIES: usize = 64;

#[derive(Default)]
pub struct Pacer {
    points: usize,
}

impl Pacer {
    /// Counts the work on one series, and yields if a turn's worth has been done.
    pub async fn series(&mut self, points: usize) {
        self.points(POINTS_PER_SERIES + points).await;
    }

    /// Counts `points` of work within a series, and yields once enough has been done.
    pub async fn points(&mut self, points: usize) {
        if self.count(points) {
            tokio::task::yield_now().await;
        }
    }

    /// Counts work, and says whether the caller must now yield.
    #[inline]
    pub fn count(&mut self, points: usize) -> bool {
        self.points += points;
        let is_due = self.points >= POINTS_PER_TURN;
        if is_due {
            self.points = 0;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use treering_core::{Labels, Query};

    use crate::{Matching, Series, SetOp};

    #[tokio::test]
    async fn a_large_join_or_set_operation_can_be_stopped_and_a_small_one_does_not_wait() {
        let series = |n: usize| Series {
            labels: Labels::from_pairs([("n", &*n.to_string())]),
            values: vec![1.0; 100],
        };
        let all = (0..2000).map(series).collect::<Vec<_>>();
        let matching = Matching::default();
        let query = Query::default();
        let join = |side| matching.join(&query, [side; 2], |_| true, |a, b| Some(a + b));
        assert!(join(&all[..10]).now_or_never().is_some());
        assert!(join(&all).now_or_never().is_none());
        let set = |side: &[_]| matching.set(SetOp::And, side.to_vec(), side.to_vec());
        assert!(set(&all[..10]).now_or_never().is_some());
        assert!(set(&all).now_or_never().is_none());
        let sums = join(&all).await.unwrap();
        assert_eq!(sums.iter().filter(|series| series.values == [2.0; 100]).count(), all.len());
    }
}
