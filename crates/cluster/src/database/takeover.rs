//! Opening a database: claim its manifest, seal and replay the earlier logs, record their ends.
//!
//! Writes wait for all of this, so nothing waits for more than it must. Tables load their files
//! from the first sight of the manifest, while it is claimed and the logs are sealed and fetched.
//! Each table then replays on a thread of its own.

use std::{fmt, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use tokio::sync::mpsc;
use treering_core::{DatabaseId, Error, FileList, Result, Signal, Table};

use super::{
    manifest::{LogEntry, Manifest, Stored},
    replay::{self, Reader, Replayed},
};
use crate::{
    Lane, Token,
    context::Context,
    damage::is_damage,
    layout,
    protocol::message::Target,
    safeguard::{self, Safeguard},
    store::{Bucket, Swap},
};

const REOPEN_AFTER: Duration = Duration::from_millis(200);
/// Writes will wait while the slots that were stored during the last pass over a log are read.
const SHORT_PASS: Duration = Duration::from_secs(1);

/// Tables that are loading over a manifest's files, and will replay what their reader sends.
///
/// None of this writes to the bucket, so it may begin before the lease does. Dropping it stops it.
pub(crate) struct Prepared {
    stored: Stored,
    reader: BoxFuture<'static, Result<Reader>>,
    tables: Vec<BoxFuture<'static, Result<Replayed>>>,
    /// Closed once no table is loading.
    loading: mpsc::Receiver<()>,
    started_at: Duration,
}

impl Prepared {
    pub async fn start(cx: &Arc<Context>, id: DatabaseId) -> Result<Self> {
        Ok(Self::over(cx, id, Stored::load(&cx.data, id).await?))
    }

    fn over(cx: &Arc<Context>, id: DatabaseId, stored: Stored) -> Self {
        let (mut feeds, mut tables, (is_loading, loading)) =
            (Vec::new(), Vec::new(), mpsc::channel(1));
        for (signal, entry) in Signal::ALL.into_iter().zip(&stored.manifest.tables) {
            // Unbounded, so that the link works while a table loads. What waits here is packed,
            // and so no larger than it will be in the table.
            let (feed, sections) = mpsc::unbounded_channel();
            let table =
                (load_table(cx.clone(), id, signal, entry.files.clone()), is_loading.clone());
            tables.push(cx.run(Lane::Takeover, replay::fill(cx.clone(), table, sections)).boxed());
            feeds.push(feed);
        }
        let reader = std::future::ready(Ok(Reader::new(cx.clone(), id, &stored.manifest, feeds)));
        Self { stored, reader: reader.boxed(), tables, loading, started_at: cx.now() }
    }

    /// Starts to replay the slots that are stored now.
    pub fn read_ahead(&mut self, cx: &Context) {
        let reader = std::mem::replace(&mut self.reader, std::future::pending().boxed());
        let manifest = self.stored.manifest.clone();
        let read = async move {
            let mut reader = reader.await?;
            // A live owner may delete what it flushes. Any real fault is met again after the claim.
            let _ = reader.read_stored(&manifest.logs).await;
            Ok(reader)
        };
        self.reader = cx.run(Lane::Takeover, read).boxed();
    }

    /// Waits for the tables, and then reads after a live owner until little is left, or until that
    /// gains nothing. If this is cancelled, the work so far is kept.
    pub async fn catch_up(&mut self, cx: &Context) {
        self.loading.recv().await;
        let mut last_pass = Duration::MAX;
        loop {
            let began = cx.now();
            self.read_ahead(cx);
            self.reader = std::future::ready((&mut self.reader).await).boxed();
            let pass = cx.now() - began;
            if pass < SHORT_PASS || pass >= last_pass {
                return;
            }
            last_pass = pass;
        }
    }
}

/// A claimed database, whose tables hold every record of its earlier logs.
pub(crate) struct Recovered {
    pub(super) stored: Stored,
    /// The manifest's logs, with the ends that were found. These are yet to be committed.
    pub(super) logs: Vec<LogEntry>,
    pub(super) tables: Vec<Replayed>,
    pub phases: Phases,
}

impl Recovered {
    pub async fn new(cx: &Arc<Context>, target: Target, earlier: Option<Prepared>) -> Result<Self> {
        let (id, began) = (target.database, cx.now());
        let mut prepared = match earlier {
            Some(earlier) => earlier,
            None => Prepared::start(cx, id).await?,
        };
        let known = vouch_for(cx, id, prepared.stored.clone()).await?;
        let (stored, claimed_at) = (claim_manifest(&cx.data, target, known).await?, cx.now());
        if prepared.stored.manifest.tables != stored.manifest.tables {
            prepared = Prepared::over(cx, id, stored.clone());
        }
        let Prepared { reader, tables, started_at, .. } = prepared;
        let read = async { reader.await?.finish(&stored.manifest.logs, target.token).await };
        let checked = async {
            let is_rolled_back = lacks_a_log(&cx.data, id, &stored.manifest).await?;
            if is_rolled_back { Err(rolled_back(id)) } else { Ok(()) }
        };
        let (read, mut tables, ()) = futures::try_join!(read, try_join_all(tables), checked)?;
        for replayed in &mut tables {
            let Some(failure) = replayed.damage.take() else { continue };
            match explain(cx, target, failure).await {
                damage if is_damage(&damage) => *replayed = Replayed::closed(damage, cx.now()),
                other => return Err(other),
            }
        }

        let since = |moment: Duration| moment.saturating_sub(began);
        let table = |table: &Replayed| (since(table.loaded_at), since(table.done_at), table.bytes);
        let phases = Phases {
            head_start: began.saturating_sub(started_at),
            claimed: since(claimed_at),
            fetched: (since(read.done_at), read.slots, read.bytes),
            tables: tables.iter().map(table).collect(),
        };
        Ok(Self { stored, logs: read.logs, tables, phases })
    }
}

/// When each step of an opening ended, counted from its start.
#[derive(Clone)]
pub(crate) struct Phases {
    /// How long before that the tables began to load.
    head_start: Duration,
    claimed: Duration,
    /// With the slots and their packed bytes.
    fetched: (Duration, u64, u64),
    /// By signal: loaded, replayed, and the bytes replayed.
    tables: Vec<(Duration, Duration, u64)>,
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (fetched, slots, bytes) = self.fetched;
        let (claimed, fetched, size) = (self.claimed.as_millis(), fetched.as_millis(), bytes >> 20);
        write!(f, "head start {} ms; ", self.head_start.as_millis())?;
        write!(f, "claimed {claimed} ms; {slots} slots of {size} MiB fetched {fetched} ms")?;
        for (signal, (loaded, replayed, bytes)) in Signal::ALL.into_iter().zip(&self.tables) {
            let (loaded, replayed, size) = (loaded.as_millis(), replayed.as_millis(), bytes >> 20);
            write!(
                f,
                "; {} loaded {loaded} ms, {size} MiB replayed {replayed} ms",
                signal.as_str()
            )?;
        }
        Ok(())
    }
}

async fn load_table(
    cx: Arc<Context>,
    id: DatabaseId,
    signal: Signal,
    list: FileList,
) -> Result<Arc<dyn Table>> {
    loop {
        match cx.engine(signal).open(cx.files(id), list.clone()).await {
            Err(Error::Unavailable(_)) => tokio::time::sleep(REOPEN_AFTER).await,
            opened => return opened,
        }
    }
}

/// Refuses a manifest that was lost or rolled back, by which a sweep would delete what is left.
async fn vouch_for(cx: &Context, id: DatabaseId, mut known: Stored) -> Result<Stored> {
    let mut least_version = cx.view.map().woken_from(id);
    if known.version.is_none() && !cx.data.subfolders(&layout::database(id)).await?.is_empty() {
        least_version = least_version.max(1);
    }
    if known.manifest.version < least_version {
        // Another owner may have written it since it was read.
        known = Stored::load(&cx.data, id).await?;
    }
    if known.manifest.version >= least_version {
        return Ok(known);
    }
    Err(rolled_back(id))
}

/// Whether a manifest was rolled back past a takeover. An owner that wrote anything is listed for
/// good, and only later owners can begin after a claim.
pub(crate) async fn lacks_a_log(
    bucket: &Bucket,
    id: DatabaseId,
    manifest: &Manifest,
) -> Result<bool> {
    let folders = bucket.subfolders(&layout::logs(id)).await?;
    let tokens = folders.iter().filter_map(|folder| folder.filename()?.parse().ok()).map(Token);
    let mut earlier = tokens.filter(|&token| token < manifest.token);
    Ok(earlier.any(|token| manifest.logs.iter().all(|log| log.token != token)))
}

fn rolled_back(id: DatabaseId) -> Error {
    let cause = "it is missing or out of date: restore its newest version";
    Error::Corrupt(cause.into()).in_object(layout::manifest(id))
}

/// Tells damage from being replaced, which both show at first as [`Error::Stale`].
pub(crate) async fn explain(cx: &Context, target: Target, error: Error) -> Error {
    let Error::Stale(cause) = &error else { return error };
    let token = match Stored::load(&cx.data, target.database).await {
        Ok(stored) => stored.manifest.token,
        Err(damaged) => return damaged,
    };
    if token == target.token {
        // Only a later owner could rightly have deleted anything that this one needs.
        Error::Corrupt(format!("database {} cannot be opened: {cause}", target.database))
    } else if token.0 > cx.view.refreshed().await.generation {
        layout::outdated_map()
    } else {
        error
    }
}

async fn claim_manifest(bucket: &Bucket, target: Target, mut known: Stored) -> Result<Stored> {
    let Target { database, token } = target;
    loop {
        // An equal token would be a write of ours, which `swap` has already recognised.
        if known.manifest.token >= token && safeguard::holds(Safeguard::ManifestToken) {
            return Err(superseded(target));
        }
        let mut next = Manifest::clone(&known.manifest);
        next.version += 1;
        next.token = token;
        // An owner writes nothing until it has recorded the end of the log before its own, so one
        // that is listed behind an open log was never begun, and needs no seal.
        if let Some(open) = next.logs.iter().position(|log| log.end.is_none()) {
            next.logs.truncate(open + 1);
        }
        next.logs.push(LogEntry { token, end: None });
        let expected = known.version.as_ref();
        match bucket.swap(&layout::manifest(database), expected, next.encode().into()).await? {
            Swap::Done(version) => {
                return Ok(Stored { manifest: Arc::new(next), version: Some(version) });
            }
            Swap::Lost(found) => known = Stored::decode(found, database)?,
        }
    }
}

pub(super) fn superseded(target: Target) -> Error {
    Error::Stale(format!("a successor has claimed database {}", target.database))
}
