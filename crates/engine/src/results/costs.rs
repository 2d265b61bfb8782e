//! Remembers what each question used, so that when it comes again it starts in the place that it
//! would end in. In an overload the dear ones are then refused before they have used anything, and a
//! retry costs less than the first try.

use std::time::Duration;

use quick_cache::sync::Cache;

use super::Question;
use treering_core::Query;

const ENTRIES: usize = 1 << 14;
/// Less would not change a query's place.
const LEAST_WORTH_KEEPING: Duration = Duration::from_millis(4);
/// What is left of a cost after a run that did not end, so that no question is shut out for good.
const FADING: f64 = 0.9;

pub struct Costs(Cache<Question, Duration>);

struct Run<'a> {
    costs: &'a Costs,
    question: Question,
    query: &'a Query,
    used_before: Duration,
    least: Duration,
}

impl Costs {
    pub(super) fn new() -> Self {
        Self(Cache::new(ENTRIES))
    }

    /// Unless its outcome `is_whole`, others have borne a part of the work's cost.
    pub async fn measure<T>(
        &self,
        question: Question,
        query: &Query,
        work: impl Future<Output = treering_core::Result<T>>,
        is_whole: impl Fn(&T) -> bool,
    ) -> treering_core::Result<T> {
        let last = self.0.get(&question);
        let used_before = query.rank().used;
        let least = last.unwrap_or_default().mul_f64(FADING);
        let mut run = Run { costs: self, question, query, used_before, least };
        if let Some(last) = last {
            query.expect(used_before + last);
            tokio::task::yield_now().await;
        }
        let outcome = work.await?;
        if is_whole(&outcome) {
            run.least = Duration::ZERO;
        }
        drop(run);
        Ok(outcome)
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let cost = (self.query.rank().used - self.used_before).max(self.least);
        if cost < LEAST_WORTH_KEEPING {
            self.costs.0.remove(&self.question);
        } else {
            self.costs.0.insert(self.question, cost);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use treering_core::budget::{self, Budget, Class, Rank};

    #[tokio::test]
    async fn a_question_that_was_heavy_starts_so_until_a_run_proves_cheap() {
        let config = budget::Config::default();
        let budget = Budget::start(config, tokio::runtime::Handle::current()).unwrap();
        let costs = std::sync::Arc::new(Costs::new());
        let first_class = async |question, fetched_bytes| {
            let account = budget.query(Rank::default());
            let costs = costs.clone();
            let query = Query::default().on(Some(account.clone()));
            let work = async move {
                let class = account.class();
                Ok(budget::download(fetched_bytes, async move { class }).await)
            };
            let run = query.clone();
            query
                .spawn(async move { costs.measure(question, &run, work, |_| true).await })
                .await
                .unwrap()
        };
        assert_eq!(first_class(1, 1 << 30).await, Class::Cheap);
        assert_eq!(first_class(2, 0).await, Class::Cheap);
        assert_eq!(
            [first_class(1, 0).await, first_class(1, 0).await],
            [Class::Heavy, Class::Cheap]
        );
    }
}
