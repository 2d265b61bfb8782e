//! A query that waits for room follows its ranges to their new owners.
//!
//! Its task would otherwise run at a former owner, which is still the busiest, and would now have to fetch the
//! unflushed records too.

use std::time::Duration;

use tokio::time::Instant;

use super::{admission::until_next_look, placement::Share};

const FIRST_LOOK: Duration = Duration::from_millis(100);

/// Waits for `room` for the shares that `deal` gives, and begins again whenever it gives others.
pub async fn following_owners<T, F: Future<Output = T>>(
    deal: impl Fn() -> Vec<Share>,
    room: impl Fn(Vec<Share>) -> F,
) -> T {
    let places = |shares: &[Share]| {
        Vec::from_iter(shares.iter().map(|share| (share.worker, share.keys.clone())))
    };
    let began = Instant::now();
    loop {
        let shares = deal();
        let dealt = places(&shares);
        let has_moved = async {
            until_next_look(began, FIRST_LOOK).await;
            while places(&deal()) == dealt {
                until_next_look(began, FIRST_LOOK).await;
            }
        };
        tokio::select! {
            biased;
            admitted = room(shares) => return admitted,
            () = has_moved => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;
    use treering_core::KeySet;
    use treering_map::MemberId;

    use super::*;
    use crate::placement::Tried;

    /// The worker that admits a query, and how many were asked, if the full owner hands over after so long.
    async fn admitted(handoff_after: Duration) -> (MemberId, usize) {
        let handoff_at = Instant::now() + handoff_after;
        let [giver, taker] = [1, 2].map(MemberId);
        let deal = || {
            let owner = if Instant::now() < handoff_at { giver } else { taker };
            vec![Share::new(KeySet::all(), owner, &Tried::default())]
        };
        let asks = Cell::new(0);
        let room = async |shares: Vec<Share>| {
            asks.set(asks.get() + 1);
            if shares[0].worker == giver {
                sleep(Duration::from_secs(5)).await;
            }
            shares[0].worker
        };
        (following_owners(deal, room).await, asks.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_query_turns_to_the_new_owner_and_otherwise_keeps_its_place() {
        assert_eq!(admitted(Duration::from_secs(2)).await, (MemberId(2), 2));
        assert_eq!(admitted(Duration::from_secs(60)).await, (MemberId(1), 1));
    }
}
