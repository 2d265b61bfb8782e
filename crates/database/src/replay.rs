//! Filling a database's tables from its files and from earlier owners' logs.
//!
//! Writes wait for all of this, so nothing waits for more than it must. Tables load their files
//! while the logs are scanned and their sections fetched, and each then replays on its own.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, try_join_all},
    stream,
};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Result, Signal};
use treering_log::{Record, Scanner, Slot};
use treering_map::{
    MemberId, Token,
    message::{Request, Target},
};

use super::{
    Shared,
    at_work::while_at_work,
    fill::{Feed, Replayed, fill},
    manifest::{LogEntry, Manifest, Stored},
};

/// A full log is over a thousand slots, and a round trip may take 200 ms.
const SLOTS_AT_ONCE: usize = 512;
/// A tick and a PUT, with room to spare.
const RELEASE_WITHIN: Duration = Duration::from_millis(800);

enum Planned {
    Slot(Slot),
    /// By signal.
    Ready([Feed; 3]),
}

/// Tables that are loading over a manifest's files, and will replay whatever is found.
///
/// Only [`Self::seal`] writes to the bucket, so this may begin before the lease does. Dropping it
/// stops it.
pub struct Replay {
    cx: Arc<Context>,
    pub(super) stored: Stored,
    logs: Vec<(LogEntry, Scanner)>,
    planned: UnboundedSender<Planned>,
    fetching: BoxFuture<'static, Result<()>>,
    tables: Vec<BoxFuture<'static, Result<Replayed>>>,
    /// Cancelled once a file has stayed unreadable.
    pub(super) stuck: CancellationToken,
    pub(super) started_at: Duration,
}

impl Replay {
    pub async fn start(shared: &Shared, id: DatabaseId) -> Result<Self> {
        let cx = &shared.cx;
        let stored = Stored::load(&cx.data, id, cx.view.map().least_version(id)).await?;
        Ok(Self::over(shared, id, stored, None))
    }

    /// Leaves out the log of `own`.
    pub(super) fn over(
        shared: &Shared,
        id: DatabaseId,
        stored: Stored,
        own: Option<Token>,
    ) -> Self {
        let cx = &shared.cx;
        let manifest = stored.manifest.clone();
        let (mut feeds, mut tables, stuck) = (Vec::new(), Vec::new(), CancellationToken::new());
        for signal in Signal::ALL {
            // Unbounded, so that the link works while a table loads. What waits here is packed,
            // and so no larger than it will be in the table.
            let (feed, sections) = unbounded_channel();
            let list = manifest.table(signal).files.list().clone();
            let filled = fill(cx.clone(), id, signal, list, sections, stuck.clone());
            tables.push(cx.run(Lane::Takeover, filled).boxed());
            feeds.push(feed);
        }
        let scanner = |&log: &LogEntry| {
            let from = manifest.first_needed(log.token).into_iter().min().unwrap_or_default();
            let owner = Target { database: id, token: log.token };
            let mut scanner = Scanner::new(cx.data.clone(), log.source, owner, from);
            scanner.replayer = log.source.log().map(|log| shared.replayers.join(log));
            (log, scanner)
        };
        let logs = manifest.logs.iter().filter(|log| Some(log.token) != own).map(scanner).collect();

        let ((planned, mut plan), fetcher) = (unbounded_channel(), cx.clone());
        let fetching = cx.run(Lane::Takeover, async move {
            let plan = stream::poll_fn(|waker| plan.poll_recv(waker));
            let mut found =
                plan.map(|next| fetch(&fetcher, &manifest, next)).buffered(SLOTS_AT_ONCE);
            while let Some(sections) = found.try_next().await? {
                // A table that has stopped gives its own error.
                feeds.iter().zip(sections).for_each(|(feed, section)| _ = feed.send(section));
            }
            Ok(())
        });
        let (fetching, started_at) = (fetching.boxed(), cx.now());
        Self { cx: cx.clone(), stored, logs, planned, fetching, tables, stuck, started_at }
    }

    /// Whether this is also a replay of a manifest that `own` has claimed.
    pub(super) fn fits(&self, claimed: &Manifest, own: Token) -> bool {
        let mut tables = self.stored.manifest.tables.iter().zip(&claimed.tables);
        let earlier = claimed.logs.iter().filter(|log| log.token != own);
        tables.all(|(a, b)| {
            (a.version, a.replay_from, &a.gaps) == (b.version, b.replay_from, &b.gaps)
        }) && earlier.eq(self.logs.iter().map(|(log, _)| log))
    }

    /// Starts to replay the slots that are stored now. Any new owner would replay the same, as long as
    /// the manifest stays as it is.
    pub async fn read_ahead(&mut self) -> Result<()> {
        for (_, scanner) in &mut self.logs {
            plan(&self.planned, scanner.read_on().await?);
            if !scanner.has_ended {
                break;
            }
        }
        Ok(())
    }

    /// Finds the end of each log, and starts to replay what is left.
    pub(super) async fn seal(&mut self, id: DatabaseId) -> Result<()> {
        for (log, scanner) in self.logs.iter_mut().filter(|(_, scanner)| !scanner.has_ended) {
            // A seal would cost a live writer all its other databases.
            let map = self.cx.view.map();
            if let Some(writer) = log.source.log().map(|log| log.member)
                && let Some(address) = map.address(writer)
            {
                let target = Target { database: id, token: log.token };
                ask_for_release(&self.cx, writer, address, target).await;
                plan(&self.planned, scanner.read_on().await?);
            }
            plan(&self.planned, scanner.seal().await?);
        }
        Ok(())
    }

    /// The next slot of the last log, if that is `token`'s and all before it have ended.
    pub(super) fn next_slot_of(&self, token: Token) -> Option<u64> {
        let ((log, scanner), earlier) = self.logs.split_last()?;
        let is_next = log.token == token && earlier.iter().all(|(_, scanner)| scanner.has_ended);
        is_next.then_some(scanner.next)
    }

    /// Replays records that the last log's writer has sent, which reach up to `next_slot`.
    pub(super) fn add(&mut self, records: [Vec<Record>; 3], next_slot: u64) {
        let _ =
            self.planned.send(Planned::Ready(records.map(|records| Feed::Records(None, records))));
        self.logs.last_mut().into_iter().for_each(|(_, scanner)| scanner.next = next_slot);
    }

    /// Waits until all that was found so far is replayed, and returns whether none was lost.
    pub(super) async fn catch_up(&mut self) -> bool {
        let (sender, mut are_whole) = unbounded_channel();
        let _ = self.planned.send(Planned::Ready([(); 3].map(|()| Feed::Ask(sender.clone()))));
        drop(sender);
        stream::poll_fn(|waker| are_whole.poll_recv(waker)).all(std::future::ready).await
    }

    pub(super) async fn finish(self) -> Result<Vec<Replayed>> {
        drop(self.planned);
        Ok(futures::try_join!(self.fetching, try_join_all(self.tables))?.1)
    }
}

async fn ask_for_release(cx: &Context, writer: MemberId, address: &str, target: Target) {
    let is_well = || async {
        cx.exchange::<()>(address, &Request::Ping, None).await.is_ok()
            && cx.view.map().members.get(&writer).is_some_and(|own| !own.leaving)
    };
    let request = Request::Release(target);
    let _ =
        while_at_work(RELEASE_WITHIN, cx.exchange::<()>(address, &request, None), is_well).await;
}

fn plan(planned: &UnboundedSender<Planned>, slots: Vec<Slot>) {
    slots.into_iter().for_each(|slot| _ = planned.send(Planned::Slot(slot)));
}

async fn fetch(cx: &Context, manifest: &Manifest, planned: Planned) -> Result<[Feed; 3]> {
    let slot = match planned {
        Planned::Slot(slot) => slot,
        Planned::Ready(feeds) => return Ok(feeds),
    };
    let first_needed = manifest.first_needed(slot.owner.token);
    let found =
        treering_log::fetch(&cx.data, &slot, first_needed.map(|first| slot.reaches(first))).await?;
    let (slot, mut first_needed) = (Arc::new(slot), first_needed.into_iter());
    Ok(found.map(|records| {
        let first = first_needed.next().unwrap_or_default();
        match records {
            Ok(records) => Feed::Records(Some(slot.clone()), records),
            Err(cause) => {
                let mut lost = Slot::clone(&slot);
                lost.number = lost.number.max(first);
                Feed::Lost(lost.into(), cause)
            }
        }
    }))
}
