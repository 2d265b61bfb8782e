//! One signal's tables in a replay that outlasts the owner's flushes.
//!
//! After a flush whose freeze it could not repeat, a follower opens a table over the new files, gives it
//! the records since the freeze, and drops the old one. That costs nothing for lines and spans. A table
//! of samples would load all its series, so it is opened anew only after a loss or a long pause.

use std::{collections::VecDeque, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use treering_context::Lane;
use treering_core::{Error, Result};

use crate::{
    follow::announce::Freeze,
    follow::showing::Reached,
    manifest::{Manifest, Position},
    open::fill::{Feed, Fill, Replayed},
};

#[derive(Clone)]
pub(crate) enum Step {
    Nothing,
    Feed(Feed),
    /// No flush that is still to come ends before this.
    KeepFrom(Position),
    /// The owner has flushed the table.
    Reopen(Arc<Manifest>),
}

/// Dropping it stops the table's task.
struct Running {
    feed: UnboundedSender<Feed>,
    done: BoxFuture<'static, Result<Replayed>>,
}

pub(crate) struct Refill {
    fill: Fill,
    newest: Running,
    /// The fill before the newest, which answers reads until the newest has caught up.
    previous: Option<Running>,
    keep_from: Position,
    kept: VecDeque<Feed>,
    reached: Option<Reached>,
    freeze: Option<Freeze>,
}

impl Running {
    fn start(fill: Fill, kept: Option<Replayed>) -> Self {
        // Unbounded, so that the link works while a table loads. What waits here is packed,
        // and so no larger than it will be in the table.
        let (feed, feeds) = unbounded_channel();
        let cx = fill.cx.clone();
        let done = cx.run(Lane::Takeover, async move {
            let showing = fill.showing.clone();
            let signal = fill.signal;
            let opening = fill.opening;
            tokio::select! {
                biased;
                () = showing.until_replaced(signal, opening) => Err(Error::Stale("it is flushed".into())),
                outcome = run(fill, kept, feeds) => outcome.inspect_err(|_| showing.end()),
            }
        });
        Self { feed, done: done.boxed() }
    }

    /// A table that has stopped gives its own error.
    fn give(&self, feed: Feed) {
        let _ = self.feed.send(feed);
    }
}

/// Lends the work to the background's lane for as long as it belongs there.
async fn run(
    fill: Fill,
    kept: Option<Replayed>,
    feeds: UnboundedReceiver<Feed>,
) -> Result<Replayed> {
    let cx = fill.cx.clone();
    let showing = fill.showing.clone();
    let Fill { signal, opening, .. } = fill;
    let lane = if kept.is_some() { Lane::Takeover } else { fill.lane() };
    let mut work = fill.run(kept, feeds).boxed();
    if lane == Lane::Takeover {
        return work.await;
    }
    let rest = cx.run(lane, async move {
        tokio::select! {
            biased;
            () = showing.until_prompt(signal, opening) => Ok(work),
            outcome = &mut work => Ok(std::future::ready(outcome).boxed()),
        }
    });
    rest.await?.await
}

impl Refill {
    pub fn start(fill: Fill, kept_table: Option<Replayed>) -> Self {
        let newest = Running::start(fill.clone(), kept_table);
        let (previous, kept, reached, freeze) = Default::default();
        Self { fill, newest, previous, keep_from: Position::END, kept, reached, freeze }
    }

    pub fn take(&mut self, step: Step) {
        match step {
            Step::Nothing => {}
            Step::Feed(Feed::Records(_, records)) if records.is_empty() => {}
            Step::Feed(Feed::Freeze(freeze)) => {
                self.newest.give(Feed::Freeze(self.freeze.insert(freeze).clone()));
            }
            Step::Feed(feed @ (Feed::Ask(_) | Feed::Manifest(_))) => self.newest.give(feed),
            Step::Feed(feed) => {
                if let Feed::Reached(reached) = feed {
                    self.reached = Some(reached);
                } else if feed.position() >= Some(self.keep_from) {
                    self.kept.push_back(feed.clone());
                }
                self.previous.iter().for_each(|previous| previous.give(feed.clone()));
                self.newest.give(feed);
            }
            Step::KeepFrom(position) => {
                self.keep_from = position;
                self.kept.retain(|feed| feed.position() >= Some(position));
            }
            Step::Reopen(manifest) => {
                // One that is still loading would only take the link from the new one.
                let is_shown = self.fill.showing.shows(self.fill.signal, self.fill.opening);
                let has_same_owner = manifest.token == self.fill.manifest.token;
                self.fill.manifest = manifest;
                self.fill.opening += 1;
                let newest = Running::start(self.fill.clone(), None);
                // A freeze that is still to be committed is the new table's too.
                let from = self.fill.manifest.table(self.fill.signal).replay_from;
                let freeze = self
                    .freeze
                    .clone()
                    .filter(|freeze| freeze.is_next_after(from))
                    .map(Feed::Freeze);
                let feeds = freeze.into_iter().chain(self.kept.iter().cloned());
                feeds.chain(self.reached.map(Feed::Reached)).for_each(|feed| newest.give(feed));
                // A table with a freeze that was never committed would misread a later owner's records.
                self.previous = Some(std::mem::replace(&mut self.newest, newest))
                    .filter(|_| is_shown && has_same_owner);
            }
        }
    }

    /// Waits until the newest table has applied all that it was given.
    pub fn finish(self) -> BoxFuture<'static, Result<Replayed>> {
        self.newest.done
    }
}
