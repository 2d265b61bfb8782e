//! Tests labels in a loop that yields, since only then can its query be stopped.

use crate::{LabelsRef, Matcher};

/// Under a millisecond for most patterns, and some ten for the slowest.
const TURN_COMPARISONS: usize = 1 << 20;
/// What a test costs apart from its text.
const TEST_COMPARISONS: usize = 32;

#[derive(Default)]
pub struct MatchPacer {
    comparisons: usize,
}

impl MatchPacer {
    /// [`Matcher::matches`], after a pause if a turn's worth of work may have been done.
    #[inline]
    pub async fn matches(&mut self, matcher: &Matcher, value: &str) -> bool {
        let work = value.len().saturating_mul(matcher.width()).saturating_add(TEST_COMPARISONS);
        self.comparisons = self.comparisons.saturating_add(work);
        if self.comparisons >= TURN_COMPARISONS {
            self.comparisons = 0;
            tokio::task::yield_now().await;
        }
        matcher.matches(value)
    }

    #[inline]
    pub async fn all_match(&mut self, matchers: &[Matcher], labels: &LabelsRef<'_>) -> bool {
        for matcher in matchers {
            if !self.matches(matcher, labels.get(matcher.name()).unwrap_or_default()).await {
                return false;
            }
        }
        true
    }
}
