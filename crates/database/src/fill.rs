//! One table's side of a replay: loading its files, applying its records, and noting what is lost.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Error, FileList, Replay, Result, Signal, Table, TimeRange};
use treering_log::{Record, Slot};

use super::{manifest::Gap, repair::Closed, write::weight};

/// Enough to keep a few cores busy.
const SECTIONS_AHEAD: usize = 4;
const REOPEN_AFTER: Duration = Duration::from_millis(200);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// What a table is given, in log order.
pub(super) enum Feed<R = Vec<Record>> {
    /// With their slot, unless its writer has sent them.
    Records(Option<Arc<Slot>>, R),
    Lost(Arc<Slot>, Error),
    /// Is told whether nothing has been lost so far.
    Ask(UnboundedSender<bool>),
}

/// Each record's remaining step, its size as flushes count it, and its times.
type Steps = Vec<(Replay, u64, TimeRange)>;

pub(super) struct Replayed {
    pub table: Arc<dyn Table>,
    pub bytes: u64,
    pub times: Vec<TimeRange>,
    pub gaps: Vec<Gap>,
    pub loaded_at: Duration,
    pub done_at: Duration,
    /// Why its files cannot be loaded. Nothing has then been replayed.
    pub damage: Option<Error>,
}

impl Replayed {
    fn new(table: Arc<dyn Table>, now: Duration) -> Self {
        let (bytes, times, gaps, damage) = Default::default();
        Self { table, bytes, times, gaps, loaded_at: now, done_at: now, damage }
    }

    pub fn closed(damage: Error, now: Duration) -> Self {
        Self { damage: Some(damage.clone()), ..Self::new(Arc::new(Closed(damage)), now) }
    }

    fn apply(&mut self, steps: Steps) -> Result<()> {
        for (step, bytes, time) in steps {
            self.bytes += bytes;
            self.times.push(time);
            step()?;
        }
        Ok(())
    }

    /// Adds a slot to a new gap if there is a `cause` that the last does not share, and else to the last.
    fn leave_out(&mut self, slot: &Slot, signal: Signal, cause: Option<Error>) {
        let Some((time, bytes)) = slot.extent(signal) else { return };
        let cause =
            cause.filter(|_| !self.gaps.last().is_some_and(|gap| gap.runs_into(slot, time)));
        self.gaps.extend(cause.map(|cause| Gap::new(slot, &cause)));
        if let Some(gap) = self.gaps.last_mut() {
            gap.add(slot, time, bytes);
        }
    }
}

/// Whether a signal's records name things that earlier ones define, as samples name series.
pub(crate) fn is_sequential(signal: Signal) -> bool {
    signal == Signal::Metrics
}

/// A read that fails is tried again by itself, so that what the others have brought is kept.
async fn load(
    cx: &Context,
    id: DatabaseId,
    signal: Signal,
    list: FileList,
    stuck: &CancellationToken,
) -> Result<Arc<dyn Table>> {
    let (files, failing) = cx.files(id).insisting();
    let mut opening = cx.engine(signal).open(files, list);
    loop {
        tokio::select! {
            biased;
            opened = &mut opening => return opened,
            () = failing.notified(), if !stuck.is_cancelled() => stuck.cancel(),
            () = tokio::time::sleep(WARN_EVERY) => {
                tracing::warn!(database = %id, "a table's files are slow to load");
            }
        }
    }
}

/// Cancels `stuck` if a file stays unreadable, and goes on trying.
pub(super) async fn fill(
    cx: Arc<Context>,
    id: DatabaseId,
    signal: Signal,
    list: FileList,
    mut feeds: UnboundedReceiver<Feed>,
    stuck: CancellationToken,
) -> Result<Replayed> {
    let table = loop {
        match load(&cx, id, signal, list.clone(), &stuck).await {
            Err(Error::Unavailable(cause)) => {
                tracing::warn!(database = %id, %cause, "cannot load a table's files yet");
                tokio::time::sleep(REOPEN_AFTER).await;
            }
            Err(error @ (Error::Corrupt(_) | Error::Stale(_))) => {
                return Ok(Replayed::closed(error, cx.now()));
            }
            opened => break opened?,
        }
    };
    let mut replayed = Replayed::new(table.clone(), cx.now());
    let prepare = |feed| {
        let table = table.clone();
        cx.run(Lane::Takeover, async move { Ok(prepare(&table, feed)) })
    };
    let is_empty = |feed: &Feed| matches!(feed, Feed::Records(_, records) if records.is_empty());
    let feeds = stream::poll_fn(|waker| feeds.poll_recv(waker));
    let feeds = feeds.filter(|feed| std::future::ready(!is_empty(feed)));
    let mut feeds = feeds.map(prepare).buffered(SECTIONS_AHEAD);
    while let Some(feed) = feeds.try_next().await? {
        let has_stopped = is_sequential(signal) && !replayed.gaps.is_empty();
        match feed {
            Feed::Ask(is_whole) => _ = is_whole.send(replayed.gaps.is_empty()),
            Feed::Lost(slot, _) | Feed::Records(Some(slot), _) if has_stopped => {
                replayed.leave_out(&slot, signal, None);
            }
            Feed::Lost(slot, cause) => replayed.leave_out(&slot, signal, Some(cause)),
            Feed::Records(slot, steps) => match (steps.and_then(|own| replayed.apply(own)), slot) {
                (Err(cause @ Error::Corrupt(_)), Some(slot)) => {
                    replayed.leave_out(&slot, signal, Some(cause.in_object(slot.path())));
                }
                (outcome, _) => outcome?,
            },
        }
        tokio::task::yield_now().await;
    }
    Ok(Replayed { done_at: cx.now(), ..replayed })
}

/// Does the work on a section that needs no order.
fn prepare(table: &Arc<dyn Table>, feed: Feed) -> Feed<Result<Steps>> {
    let step = |Record { packed, time }| {
        let record = packed.open()?;
        let bytes = weight(&record);
        Ok((table.clone().prepare_replay(record)?, bytes, time))
    };
    match feed {
        Feed::Records(slot, records) => {
            Feed::Records(slot, records.into_iter().map(step).collect())
        }
        Feed::Lost(slot, cause) => Feed::Lost(slot, cause),
        Feed::Ask(sender) => Feed::Ask(sender),
    }
}
