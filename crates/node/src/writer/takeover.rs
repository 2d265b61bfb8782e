//! How a lease comes to serve: by a planned handoff, a standby's promotion, or an opening from the bucket.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::OptionFuture;
use treering_core::Result;
use treering_database::{Database, Opening, Seal, rest_after_restore};
use treering_map::{Dormant, Holding, Lease, Map, message::Target, timers::HANDOFF_STEP};

use super::{Writer, tenure::Tenure};

/// Queries may be waiting for a database that no write needs.
const GIVE_WAY_FOR: Duration = Duration::from_secs(4);
/// Gateways should have the last owner's acknowledgments before they turn away, or they send those parts again.
const LAST_ACKS_WITHIN: Duration = Duration::from_millis(15);
const LOOK_EVERY: Duration = Duration::from_millis(25);

pub(super) enum Opened {
    Database(Arc<Database>),
    /// The database has been put back to sleep instead.
    AtRest(Dormant),
}

impl Tenure {
    pub async fn open(&self, writer: &Writer) -> Result<Opened> {
        let cx = &writer.cx;
        let target = self.target;
        let mut opening = Opening::new(writer.shared.clone(), target);
        let Some(how) = self.stand_by(writer, &mut opening).await else {
            writer.announce(vec![target], LAST_ACKS_WITHIN);
            let database = opening.finish(self.stop.child_token()).await?;
            cx.count(|counters| counters.handoffs += 1);
            return Ok(Opened::Database(database));
        };
        if let Some(dormant) = rest_after_restore(cx, target).await {
            return Ok(Opened::AtRest(dormant));
        }
        let follower = writer.followers.get(target.database);
        if !follower.as_ref().is_some_and(|follower| follower.is_warm()) {
            self.give_way(writer).await;
        }
        if let Some(follower) = &follower {
            opening.resume(follower).await;
        }
        if let Some(dormant) = opening.load_or_rest().await? {
            return Ok(Opened::AtRest(dormant));
        }
        // The cores are idle during the claim. The writes that have waited need them next.
        let unpack = OptionFuture::from(follower.as_ref().map(|follower| follower.unpack()));
        tokio::select! {
            biased;
            taken = opening.take_over(how) => taken?,
            Some(Err(error)) = unpack => return Err(error),
        }
        let database = opening.finish(self.stop.child_token()).await?;
        cx.count(|counters| counters.takeovers += 1);
        Ok(Opened::Database(database))
    }

    /// Waits for as long as another lease owns the database. Gives how to end that one's log, or `None`
    /// if it has handed the database over.
    async fn stand_by(&self, writer: &Writer, opening: &mut Opening) -> Option<Seal> {
        let view = &writer.cx.view;
        let Target { database, token } = self.target;
        let owner_on = |map: &Map| map.holding(database).and_then(Holding::lease);
        let Some(owner) = owner_on(&view.map()).filter(|owner| owner.token != token) else {
            self.begin_promotion(Seal::UnlessReleased);
            return Some(Seal::UnlessReleased);
        };
        let how = tokio::select! {
            biased;
            how = self.until_promoting() => how,
            map = view.until(|map| owner_on(map).is_some_and(|lease| lease.token == token)) => {
                let owns_more = map.awake().any(|other| other.holding.owner() == Some(owner.member));
                if owns_more { Seal::UnlessReleased } else { Seal::AtOnce }
            }
            received = self.receive(writer, owner, opening) => {
                let error = received.err()?;
                tracing::warn!(%database, %error, "a handoff failed, so the database is taken by force");
                Seal::UnlessReleased
            }
        };
        self.begin_promotion(how);
        writer.news.notify_one();
        Some(how)
    }

    /// Takes the database from an owner that is still serving, once the map says so or the two swap.
    async fn receive(&self, writer: &Writer, owner: Lease, opening: &mut Opening) -> Result<()> {
        let view = &writer.cx.view;
        let database = self.target.database;
        let is_coming = |holding: Holding| {
            holding.is_moving() && holding.standby().is_some_and(|to| to.token == self.target.token)
        };
        let is_swap = tokio::select! {
            biased;
            _ = view.until(|map| map.holding(database).is_some_and(is_coming)) => false,
            () = self.until_swapping() => true,
        };
        let map = view.map();
        let address = map.address(owner.member).ok_or_else(|| self.target.moved())?;
        let follower = writer.followers.get(database).ok_or_else(|| self.target.moved())?;
        let warm = follower.warm_within(HANDOFF_STEP).await;
        if follower.has_declined() {
            // Force would stop an owner that serves. The lease is reported as failed, and dismissed.
            return std::future::pending().await;
        }
        warm?;
        if !is_swap {
            follower.unpack().await?;
        }
        self.begin_receiving();
        opening.resume(&follower).await;
        // Writes are late until a swap has ended, and need nothing unpacked.
        tokio::select! {
            biased;
            taken = opening.take_from(address, Target { database, token: owner.token }) => taken,
            Err(error) = follower.unpack() => Err(error),
        }
    }

    /// Databases that take the present's records need the cores first.
    async fn give_way(&self, writer: &Writer) {
        let cx = &writer.cx;
        let until = writer.cx.now() + GIVE_WAY_FOR;
        let may_wait = || {
            let map = cx.view.map();
            let database = map.database(self.target.database);
            database.is_some_and(|database| !database.is_current(&map))
                && !self.is_awaited.load(Ordering::Relaxed)
        };
        // One whose time has come meanwhile must not wait for itself.
        while may_wait() && writer.is_taking_over() && cx.now() < until {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
