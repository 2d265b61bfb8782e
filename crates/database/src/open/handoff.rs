//! A follower's promotion: the usual takeover, with a replay that is nearly done.
//!
//! In a planned handoff the owner's release takes the place of the seal. The owner stops at a tick and
//! sends that slot's records once it is stored, so no write waits much longer than for any tick.

use std::sync::Arc;

use treering_core::{Error, Result, wire};
use treering_map::{
    message::{Request, Target},
    timers::CALL_TIMEOUT,
};

use crate::{Follower, Opening, Release, Seal, manifest::Backup, open::at_work::while_at_work};

impl Opening {
    /// Stops the follower, and goes on from where it is.
    pub async fn resume(&mut self, follower: &Arc<Follower>) {
        // One that has met a gap would only be dropped at its end.
        let replay = follower.take_replay().await.filter(|replay| replay.showing.is_sound());
        self.replay = self.replay.take().or(replay);
        if let (Some(replay), Some(quiet)) = (&mut self.replay, *follower.quiet.lock()) {
            replay.pass_over(quiet);
        }
        self.follower = Some(follower.clone());
    }

    /// Takes the database from an owner that is still serving, and that has stopped on success.
    pub async fn take_from(&mut self, address: &str, owner: Target) -> Result<()> {
        let cx = self.shared.cx.clone();
        if !self.claim(None).await?.catch_up().await {
            return Err(Error::Stale("the owner's log has a gap".into()));
        }
        // Now, so that no read or write waits for it after the release.
        if let (Some(replay), Some(stored)) = (&self.replay, &mut self.claimed) {
            replay.note_seals(stored);
            let mut backup = Backup { version: stored.backup_version.clone(), ..Backup::default() };
            backup.write(&cx.data, self.target, stored.manifest.clone()).await?;
            stored.backup_version = backup.version;
        }
        // The release brings only the last few slots.
        if let Some(news) = self.follower.as_ref().and_then(|follower| follower.latest()) {
            self.claim(None).await?.read_announced(&news, Vec::new()).await?;
        }
        let request = Request::HandOver(owner);
        let question = Request::IsServing(owner);
        let stays = || cx.view.map().members.values().any(|m| m.address == address && !m.leaving);
        let serves = || async {
            stays() && matches!(cx.exchange(address, &question, None).await, Ok((true, _)))
        };
        let reply = cx.exchange::<()>(address, &request, None);
        let ((), reply) = while_at_work(CALL_TIMEOUT * 2, reply, serves).await?;
        let replay = self.claim(None).await?;
        let needs_no_listing = replay.read_to_release(wire::decode::<Release>(&reply)?).await?;
        // A standby that was dismissed may have listed a log too.
        replay.seal(Seal::UnlessReleased).await?;
        self.is_direct = needs_no_listing && !replay.has_skipped();
        Ok(())
    }
}
