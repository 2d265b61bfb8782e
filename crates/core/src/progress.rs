//! Refuses a scan as soon as its pace shows that it cannot end in time.

use std::time::Duration;

use crate::{Error, Query, Result};

/// A scan is judged after this share of the timeout, and refused if it would take so many timeouts.
const TRIAL_SHARE: u32 = 12;
const MAX_TIMEOUTS: f64 = 2.0;
/// A smaller scan is slow for the node's load or the store's, and may well pass if it is tried again.
const LEAST_RECORDS: f64 = 1e6;

/// A scan that must read all its records to give an answer.
pub struct Progress {
    query: Query,
    /// The query's age, records and bytes when it began.
    before: (Duration, u64, u64),
}

impl Progress {
    pub fn new(query: &Query) -> Self {
        Self { query: query.clone(), before: usage(query) }
    }

    /// Says that this share of it has been read or begun.
    pub fn check(&self, share: f64) -> Result<()> {
        let timeout = self.query.limits().timeout;
        if self.query.rank().age.saturating_sub(self.before.0) < timeout / TRIAL_SHARE {
            return Ok(());
        }
        let (age, records, bytes) = usage(&self.query);
        let used = [
            (age - self.before.0).as_secs_f64(),
            (records - self.before.1) as f64,
            (bytes - self.before.2) as f64,
        ];
        let [seconds, records, bytes] = used.map(|amount| amount / share);
        if share <= 0.0 || seconds < MAX_TIMEOUTS * timeout.as_secs_f64() || used[1] < LEAST_RECORDS
        {
            return Ok(());
        }
        let work = match self.query.shown_stats() {
            Some(_) => format!(
                "scan about {:.0} million records and fetch {:.1} GB on one node, in about {seconds:.0} s",
                records / 1e6,
                bytes / 1e9,
            ),
            None => "take too long".into(),
        };
        Err(Error::Limit(format!(
            "this query would {work}, and --query-timeout is {timeout:?}. Name a service, shorten the time range, \
             or count only by labels, level, kind or status in steps of whole minutes, which needs no scan. \
             A number in lines needs none as a field's value, or as a whole word: |~ `\\b123456\\b`"
        )))
    }
}

fn usage(query: &Query) -> (Duration, u64, u64) {
    let stats = query.stats();
    (query.rank().age, stats.records_scanned, stats.bytes_fetched)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        QueryLimits, Tenant,
        budget::{Budget, Config, Rank},
    };

    #[tokio::test]
    async fn a_scan_is_refused_once_it_shows_that_it_would_take_twice_its_time() {
        let budget = Budget::start(Config::default(), tokio::runtime::Handle::current()).unwrap();
        let limits = QueryLimits { timeout: Duration::from_secs(6), ..QueryLimits::default() };
        let query = Query::new(Tenant::default(), limits).on(Some(budget.query(Rank::default())));
        let progress = Progress::new(&query);
        tokio::time::sleep(Duration::from_millis(600)).await;
        assert!(progress.check(0.01).is_ok(), "it has only waited");
        query
            .record(|stats| (stats.records_scanned, stats.bytes_fetched) = (2_000_000, 50_000_000));
        assert!(progress.check(0.9).is_ok() && Progress::new(&query).check(0.01).is_ok());
        let refusal = progress.check(0.01).unwrap_err().to_string();
        assert!(refusal.contains("200 million records and fetch 5.0 GB"), "{refusal}");
    }
}
