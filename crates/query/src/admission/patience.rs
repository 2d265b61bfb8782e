//! How long a node lets queries wait for room, both its own and those in its line. This is where they are refused for want of cores.

use std::time::Duration;

use parking_lot::Mutex;
use scopeguard::defer;
use tokio::time::{Instant, sleep};
use treering_core::budget::Order;

/// A burst is worked off. Once queries have been late for this long with hardly a break, it is not one.
const BURST: Duration = Duration::from_secs(8);
/// A query that has then waited this long for a worker is refused.
const PATIENCE: Duration = Duration::from_millis(800);
/// A worker is slower to refuse, or it would hide an overload from the queriers.
const PATIENCE_OF_WORKER: Duration = Duration::from_millis(1200);
/// This many late queries are a backlog. Fewer may only have been unlucky.
const BACKLOG: usize = 3;
/// A query is late from half of its patience on, and is then looked at this often.
const CHECK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Patience {
    as_querier: Mutex<Lateness>,
    as_worker: Mutex<Lateness>,
}

#[derive(Default)]
struct Lateness {
    queries: usize,
    /// Grows while any query is late and shrinks twice as fast while none is, up to [`BURST`].
    standing: Duration,
    updated_at: Option<Instant>,
}

impl Lateness {
    fn up_to_now(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = self.updated_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        self.standing = match self.queries {
            0 => self.standing.saturating_sub(2 * passed),
            _ => BURST.min(self.standing + passed),
        };
        self
    }

    fn is_standing(&mut self) -> bool {
        self.up_to_now().standing == BURST
    }
}

impl Patience {
    /// The order for a query's first wait. Any later one is oldest first, since the query already has room elsewhere.
    /// Behind a backlog every query would be late, and not only those that are too many.
    pub fn first_order(&self, is_rule: bool) -> Order {
        let mut lateness = self.as_querier.lock();
        let has_backlog = lateness.queries >= BACKLOG || lateness.is_standing();
        if has_backlog && !is_rule { Order::NewestFirst } else { Order::OldestFirst }
    }

    /// The order in this node's line for another node's query, which has `asked` for one.
    pub fn order_in_line(&self, is_rule: bool, asked: Order) -> Order {
        let is_standing = !is_rule && self.as_worker.lock().is_standing();
        if is_standing { Order::NewestFirst } else { asked }
    }

    /// Gives `None` if `room` takes too long. A rule waits as in a burst. Waiting queries hold memory,
    /// so no burst is worked off while that is short.
    pub async fn wait<T>(
        &self,
        is_rule: bool,
        is_short_of_memory: impl Fn() -> bool,
        room: impl Future<Output = T>,
    ) -> Option<T> {
        let is_over =
            |lateness: &mut Lateness| is_short_of_memory() || !is_rule && lateness.is_standing();
        wait(&self.as_querier, PATIENCE, is_over, room).await
    }

    /// Like [`Self::wait`], for another node's query in this node's line. Queries that are too few for any
    /// one querier to see a standing overload can still overload one worker.
    pub async fn wait_in_line<T>(&self, is_rule: bool, room: impl Future<Output = T>) -> Option<T> {
        let is_over = |lateness: &mut Lateness| {
            !is_rule && lateness.queries >= BACKLOG && lateness.is_standing()
        };
        wait(&self.as_worker, PATIENCE_OF_WORKER, is_over, room).await
    }
}

/// Gives up after [`BURST`], or once `patience` is spent and the wait `is_over`.
async fn wait<T>(
    lateness: &Mutex<Lateness>,
    patience: Duration,
    is_over: impl Fn(&mut Lateness) -> bool,
    room: impl Future<Output = T>,
) -> Option<T> {
    let spent = async {
        let began = Instant::now();
        sleep(patience / 2).await;
        lateness.lock().up_to_now().queries += 1;
        defer!(lateness.lock().up_to_now().queries -= 1);
        sleep(patience / 2).await;
        while began.elapsed() < BURST && !is_over(&mut lateness.lock()) {
            sleep(CHECK_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        room = room => Some(room),
        () = spent => None,
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_and_a_standing_overload_is_refused_soon_until_it_is_over() {
        let patience = Patience::default();
        let waited = async |is_rule, is_short_of_memory| {
            let began = Instant::now();
            patience.wait(is_rule, || is_short_of_memory, pending::<()>()).await;
            began.elapsed()
        };
        assert_eq!(waited(false, true).await, PATIENCE);
        assert_eq!(waited(false, false).await, BURST);
        assert_eq!(waited(true, false).await, BURST);
        // No query is late in the first half of this one's patience, and it must make up for that twice.
        assert_eq!(waited(false, false).await, PATIENCE * 3 / 2);
        sleep(BURST).await;
        assert_eq!(waited(false, false).await, BURST);
    }
}
