//! A node's GETs of file ranges: shared by all who want the same bytes.

use std::{collections::HashMap, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use treering_core::{Error, Joint, Result, WeakJoint, budget};

type Offer = (Range<u64>, WeakJoint<Result<Bytes>>);

/// A GET under way. Whoever waits for it drives it, so a reader that is itself not being polled
/// holds up no other, and it is cancelled when the last one leaves.
#[derive(Clone)]
pub(super) struct Flight {
    pub start: u64,
    pub bytes: Joint<Result<Bytes>>,
}

impl Flight {
    /// Another reader's GET may have spent its patience in an outage that is over. So one who
    /// joined it makes a request of its `own`, from the same start, before giving up.
    pub(super) fn or(self, fallback: impl Future<Output = Result<Bytes>> + Send + 'static) -> Self {
        let bytes = async move {
            match self.bytes.wait().await {
                Err(Error::Unavailable(_)) => fallback.await,
                joined => joined,
            }
        };
        Self { start: self.start, bytes: Joint::new(bytes) }
    }
}

#[derive(Default)]
pub(crate) struct Fetcher {
    /// By file identity.
    flights: Mutex<HashMap<u128, Vec<Offer>>>,
}

impl Fetcher {
    /// A GET under way that covers `wanted`.
    pub(super) fn find(&self, file: u128, wanted: &Range<u64>) -> Option<Flight> {
        let flights = self.flights.lock();
        (flights.get(&file)?.iter())
            .filter(|(range, _)| range.start <= wanted.start && wanted.end <= range.end)
            .find_map(|(range, get)| Some(Flight { start: range.start, bytes: get.upgrade()? }))
    }

    /// Offers a GET to other readers. Nothing is sent until one of them waits for it.
    pub(super) fn start(
        self: &Arc<Self>,
        file: u128,
        range: Range<u64>,
        get: impl Future<Output = Result<Bytes>> + Send + 'static,
    ) -> Flight {
        let listing = Listing { fetcher: self.clone(), file, range: range.clone() };
        let length = range.end - range.start;
        let bytes = async move {
            // The offer stands until a reader has the bytes, and so has put them in the cache.
            let _listing = listing;
            budget::download(length, get).await
        };
        let flight = Flight { start: range.start, bytes: Joint::new(bytes) };
        let offer = flight.bytes.downgrade();
        self.flights.lock().entry(file).or_default().push((range, offer));
        flight
    }
}

/// Withdraws a GET's offer when it ends or is cancelled.
struct Listing {
    fetcher: Arc<Fetcher>,
    file: u128,
    range: Range<u64>,
}

impl Drop for Listing {
    fn drop(&mut self) {
        let mut flights = self.fetcher.flights.lock();
        let Some(offers) = flights.get_mut(&self.file) else { return };
        offers.retain(|(range, _)| *range != self.range);
        if offers.is_empty() {
            flights.remove(&self.file);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_who_joined_a_get_that_fails_makes_its_own() {
        let fetcher = Arc::new(Fetcher::default());
        let failing = fetcher.start(1, 0..10, async { Err(Error::Unavailable("cut".into())) });
        let joined = fetcher.find(1, &(2..4)).unwrap().or(async { Ok("own".into()) });
        assert_eq!(joined.bytes.wait().await, Ok("own".into()));
        assert!(failing.bytes.wait().await.is_err());
    }

    #[tokio::test]
    async fn no_offer_outlives_its_get() {
        let fetcher = Arc::new(Fetcher::default());
        let cancelled = fetcher.start(1, 0..10, async { Ok(Bytes::new()) });
        let finished = fetcher.start(2, 0..10, async { Ok(Bytes::new()) });
        assert!(fetcher.find(1, &(2..10)).is_some() && fetcher.find(1, &(2..11)).is_none());
        drop(cancelled);
        finished.bytes.clone().wait().await.unwrap();
        assert!(fetcher.flights.lock().is_empty());
    }
}
