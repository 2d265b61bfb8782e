//! A node's GETs of file ranges: shared by all who want the same bytes, and hedged when slow.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Error, Result, budget};

/// The slowest transfer that is not taken for a delay.
const BYTES_PER_MS: u64 = 30_000;
/// Where the estimate of the store's 95th percentile starts, and how far it may move.
const FIRST_SLOW_MICROS: u64 = 250_000;
const MIN_SLOW_MICROS: u64 = 30_000;
const MAX_SLOW_MICROS: u64 = 1_000_000;

type Get = BoxFuture<'static, Result<Bytes>>;
type Offer = (Range<u64>, WeakShared<Get>);

/// A GET under way. Whoever waits for it drives it, so a reader that is itself not being polled
/// holds up no other, and it is cancelled when the last one leaves.
#[derive(Clone)]
pub(super) struct Flight {
    pub start: u64,
    pub bytes: Shared<Get>,
}

impl Flight {
    /// Another reader's GET may have spent its patience in an outage that is over. So one who
    /// joined it makes a request of its `own`, from the same start, before giving up.
    pub(super) fn or(self, own: impl Future<Output = Result<Bytes>> + Send + 'static) -> Self {
        let bytes = async move {
            match self.bytes.await {
                Err(Error::Unavailable(_)) => own.await,
                joined => joined,
            }
        };
        Self { start: self.start, bytes: bytes.boxed().shared() }
    }
}

pub(crate) struct Fetcher {
    /// By file identity.
    flights: Mutex<HashMap<u128, Vec<Offer>>>,
    slow_micros: AtomicU64,
}

impl Default for Fetcher {
    fn default() -> Self {
        Self { flights: Mutex::default(), slow_micros: FIRST_SLOW_MICROS.into() }
    }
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
    pub(super) fn start<F: Future<Output = Result<Bytes>> + Send>(
        self: &Arc<Self>,
        file: u128,
        range: Range<u64>,
        get: impl Fn() -> F + Send + 'static,
    ) -> Flight {
        let listing = Listing { fetcher: self.clone(), file, range: range.clone() };
        let (fetcher, length) = (self.clone(), range.end - range.start);
        let bytes = async move {
            // The offer stands until a reader has the bytes, and so has put them in the cache.
            let _listing = listing;
            budget::download(length, async move { fetcher.hedged(length, get).await }).await
        };
        let flight = Flight { start: range.start, bytes: bytes.boxed().shared() };
        let offer = flight.bytes.downgrade().expect("it has not been polled");
        self.flights.lock().entry(file).or_default().push((range, offer));
        flight
    }

    async fn hedged<F: Future<Output = Result<Bytes>>>(
        &self,
        length: u64,
        get: impl Fn() -> F,
    ) -> Result<Bytes> {
        let (started, transfer) = (Instant::now(), Duration::from_millis(length / BYTES_PER_MS));
        let slow = Duration::from_micros(self.slow_micros.load(Ordering::Relaxed));
        let first = get();
        let hedge = async move {
            sleep(slow * 3 / 2 + transfer).await;
            get().await
        };
        let bytes = tokio::select! { biased; bytes = first => bytes, bytes = hedge => bytes }?;
        self.observe(started.elapsed().saturating_sub(transfer));
        Ok(bytes)
    }

    /// Steps up are 19 times the steps down, so the estimate rests where one GET in 20 is slower.
    /// It rises quickly, so that a struggling store is not sent everything twice.
    fn observe(&self, latency: Duration) {
        self.slow_micros.update(Ordering::Relaxed, Ordering::Relaxed, |slow| {
            let step = slow / 200;
            let is_slower = latency > Duration::from_micros(slow);
            let next = if is_slower { slow + 19 * step } else { slow - step };
            next.clamp(MIN_SLOW_MICROS, MAX_SLOW_MICROS)
        });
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

    /// Makes 2,000 GETs, one after another. Returns the 99th percentile of the last half, and the
    /// requests that were sent for that half.
    async fn run(latency_millis: fn(u64) -> u64) -> (Duration, u64) {
        let (fetcher, sent) = (Fetcher::default(), AtomicU64::new(0));
        let get = || async {
            let draw =
                xxhash_rust::xxh3::xxh3_64(&sent.fetch_add(1, Ordering::Relaxed).to_le_bytes());
            sleep(Duration::from_millis(latency_millis(draw))).await;
            Ok(Bytes::new())
        };
        for _ in 0..1000 {
            fetcher.hedged(0, get).await.unwrap();
        }
        let (before, mut times) = (sent.load(Ordering::Relaxed), Vec::new());
        for _ in 0..1000 {
            let started = Instant::now();
            fetcher.hedged(0, get).await.unwrap();
            times.push(started.elapsed());
        }
        times.sort();
        println!("p99 {:?}, {} requests", times[989], sent.load(Ordering::Relaxed) - before);
        (times[989], sent.load(Ordering::Relaxed) - before)
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_store_with_a_long_tail_is_hedged_early() {
        let (p99, requests) = run(|draw| if draw % 50 == 0 { 2000 } else { 15 + draw % 23 }).await;
        assert!(p99 < Duration::from_millis(150) && requests < 1050);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_all_is_not_sent_everything_twice() {
        assert!(run(|draw| 20 + draw % 180).await.1 < 1010);
        assert!(run(|draw| 400 + draw % 400).await.1 < 1010);
    }

    #[tokio::test]
    async fn one_who_joined_a_get_that_fails_makes_its_own() {
        let fetcher = Arc::new(Fetcher::default());
        let failing = fetcher.start(1, 0..10, || async { Err(Error::Unavailable("cut".into())) });
        let joined = fetcher.find(1, &(2..4)).unwrap().or(async { Ok("own".into()) });
        assert_eq!(joined.bytes.await, Ok("own".into()));
        assert!(failing.bytes.await.is_err());
    }

    #[tokio::test]
    async fn no_offer_outlives_its_get() {
        let fetcher = Arc::new(Fetcher::default());
        let cancelled = fetcher.start(1, 0..10, || async { Ok(Bytes::new()) });
        let finished = fetcher.start(2, 0..10, || async { Ok(Bytes::new()) });
        assert!(fetcher.find(1, &(2..10)).is_some() && fetcher.find(1, &(2..11)).is_none());
        drop(cancelled);
        finished.bytes.clone().await.unwrap();
        assert!(fetcher.flights.lock().is_empty());
    }
}
