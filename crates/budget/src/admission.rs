//! What a node's queries ask of its [room](crate::room).

use crate::{Budget, Credit, Rank, room::Kind};

impl Budget {
    /// What queriers may send here without asking.
    pub fn credit(&self) -> Credit {
        self.with_queue(|queue| queue.room.credit())
    }

    /// Waits until this node has room for a query.
    pub async fn room(&self, rank: Rank) {
        let Some((ticket, grant)) = self.with_room(|room, now| room.ask(&rank, now)) else {
            return;
        };
        let waiting = scopeguard::guard((), |()| self.with_room(|room, _| room.give_up(ticket)));
        _ = grant.await;
        scopeguard::ScopeGuard::into_inner(waiting);
    }

    /// Says that a query no longer needs room to be kept for it.
    pub fn redeem_room(&self, rank: Rank) {
        self.with_room(|room, _| room.redeem(Kind::of(&rank)));
    }
}
