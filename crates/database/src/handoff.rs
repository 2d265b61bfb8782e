//! A planned handoff, from both sides. No write waits longer for it than for any tick.
//!
//! The owner holds its manifest still, and goes on serving while the successor replays it and
//! claims it. The successor is then sent the last records directly. The owner stops at a tick,
//! sends that slot's records once it is stored, and the successor catches the tick after.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_context::{Context, within};
use treering_core::{Changes, Error, Result, Signal, wire};
use treering_log::Record;
use treering_map::{
    message::{Request, Target},
    timers::{CALL_TIMEOUT, HANDOFF_STEP},
};

use super::{Database, Opening, Replay, at_work::while_at_work, manifest::Backup, write::Tail};

/// The successor asks for the release once a round of records takes no longer than this.
const SHORT_ROUND: Duration = Duration::from_millis(30);
/// The owner may have to finish opening, or a commit.
const HOLD_WITHIN: Duration = Duration::from_secs(8);
const MAX_ROUNDS: usize = 16;

/// By signal, records; the slot after theirs; and what else the owner knows.
type Sent = ([Vec<Record>; 3], u64, Handed);

#[derive(Serialize, Deserialize)]
pub(super) struct Handed {
    pub changes: [Changes; 3],
    /// So that the coordinator does not take a database that has just moved for an idle one.
    pub load_bytes_per_second: u64,
    pub weighted_load: u64,
}

impl Database {
    /// Commits nothing more, and starts to keep its records for a successor.
    pub async fn hold(&self, flushes_first: bool) -> Result<()> {
        self.confirmed().await?;
        if flushes_first {
            self.flush_all().await;
        }
        self.state.update(|state| state.is_held = true);
        drop((self.stored.lock().await, self.backup.lock().await));
        let mut applied = self.applied.lock();
        applied.tail = Some(Tail { from: applied.below, records: Default::default() });
        Ok(())
    }

    /// The records from `from_slot` on. If it `releases` its log first, they are the last.
    pub async fn tail(&self, from_slot: u64, releases: bool) -> Result<Bytes> {
        if releases {
            self.drain().await;
        }
        let sent: Sent = {
            let mut applied = self.applied.lock();
            let next_slot = applied.below.max(from_slot);
            let tail = applied.tail.as_mut().filter(|tail| tail.from <= from_slot);
            let tail = tail.ok_or_else(|| Error::Stale("a successor is behind its log".into()))?;
            tail.from = next_slot;
            let records = tail.records.each_mut().map(|records| {
                records.drain(..).filter(|(slot, _)| *slot >= from_slot).map(|own| own.1).collect()
            });
            let changes = Signal::ALL.map(|signal| self.changes(signal));
            (
                records,
                next_slot,
                Handed {
                    changes,
                    load_bytes_per_second: self.load_bytes_per_second(),
                    weighted_load: self.weighted_load(),
                },
            )
        };
        Ok(wire::encode(&sent))
    }
}

impl Opening {
    /// Takes the database from an owner that is still serving, and that has stopped on success.
    pub async fn follow(&mut self, address: &str, owner: Target) -> Result<()> {
        let (cx, target) = (self.shared.cx.clone(), self.target);
        // A lost slot costs nothing if its writer still has the records, and flushes them.
        for (flushes_first, limit) in [(false, HOLD_WITHIN), (true, HANDOFF_STEP)] {
            ask(&cx, address, owner, &Request::Hold { owner, flushes_first }, limit).await?;
            let load = async {
                let replay = self.replay.insert(Replay::start(&self.shared, owner.database).await?);
                replay.read_ahead().await?;
                // Only the owner can tell that its last slot is lost, and only now can it flush.
                let is_whole = replay.catch_up().await
                    && ask_for_tail(&cx, address, owner, replay, false).await.is_ok();
                Result::<_>::Ok(is_whole)
            };
            if within(HANDOFF_STEP, "tables", load).await?? {
                break;
            }
        }
        let replay = self.claim(false).await?;
        if !replay.catch_up().await {
            return Err(Error::Stale("the owner's log has a gap".into()));
        }
        if let Some(stored) = &mut self.claimed {
            let mut backup = Backup { version: stored.backup_version.clone(), ..Backup::default() };
            backup.write(&cx.data, target, stored.manifest.clone()).await?;
            stored.backup_version = backup.version;
        }

        let replay = self.claim(false).await?;
        for _ in 0..MAX_ROUNDS {
            let began = cx.now();
            ask_for_tail(&cx, address, owner, replay, false).await?;
            replay.catch_up().await;
            if cx.now() < began + SHORT_ROUND {
                break;
            }
        }
        self.handed = Some(ask_for_tail(&cx, address, owner, replay, true).await?);
        Ok(())
    }
}

async fn ask(
    cx: &Context,
    address: &str,
    owner: Target,
    request: &Request,
    limit: Duration,
) -> Result<Bytes> {
    let question = Request::IsServing(owner);
    let stays = || cx.view.map().members.values().any(|own| own.address == address && !own.leaving);
    let serves = || async {
        stays() && matches!(cx.exchange(address, &question, None).await, Ok((true, _)))
    };
    Ok(while_at_work(limit, cx.exchange::<()>(address, request, None), serves).await?.1)
}

/// Adds the owner's records that the replay lacks. If it `releases`, they are the last.
async fn ask_for_tail(
    cx: &Context,
    address: &str,
    owner: Target,
    replay: &mut Replay,
    releases: bool,
) -> Result<Handed> {
    let from_slot = replay.next_slot_of(owner.token).ok_or_else(|| owner.moved())?;
    let request = Request::Follow { owner, from_slot, releases };
    let reply = ask(cx, address, owner, &request, CALL_TIMEOUT * 2).await?;
    let (records, next_slot, handed): Sent = wire::decode(&reply)?;
    replay.add(records, next_slot);
    Ok(handed)
}
