//! One lease, from its grant to its end. A token is never opened twice.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tokio_util::sync::CancellationToken;
use treering_context::watched::Watched;
use treering_core::{Error, Result};
use treering_database::{Database, Opening, Release, Seal, explain, rest_after_restore};
use treering_map::{
    Dormant, Holding, Lease, Map, Token,
    message::{Progress, Target},
    timers::HANDOFF_STEP,
};

use super::Writer;

/// A damaged database is not tried again at once, and meanwhile its error can be read.
const KEEP_DAMAGED_FOR: Duration = Duration::from_secs(10);
/// Queries may be waiting for a database that no write needs.
const GIVE_WAY_FOR: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(25);

#[derive(Clone)]
enum Stage {
    Opening,
    Following,
    Stuck,
    Serving(Arc<Database>),
    /// No read or write is ever taken again. Until the last is settled, progress is unchanged.
    Ended {
        error: Error,
        progress: Progress,
    },
}

enum Opened {
    Database(Arc<Database>),
    /// It has been put back to sleep instead.
    AtRest(Dormant),
}

pub(super) struct Tenure {
    pub target: Target,
    pub stop: CancellationToken,
    stage: Watched<Stage>,
    /// Records are waiting for it to open.
    is_awaited: AtomicBool,
    is_idle: AtomicBool,
    fenced: Watched<Option<Token>>,
    /// It holds its memory until it has closed.
    opened: OnceLock<Weak<Database>>,
}

impl Tenure {
    pub fn new(target: Target, stop: CancellationToken) -> Self {
        let (is_awaited, is_idle, fenced, opened) = Default::default();
        Self {
            target,
            stop,
            stage: Watched::new(Stage::Opening),
            is_awaited,
            is_idle,
            fenced,
            opened,
        }
    }

    /// Waits while the database opens.
    pub async fn serving(&self) -> Result<Arc<Database>> {
        let look = |stage: &Stage| match stage {
            Stage::Opening | Stage::Stuck => None,
            Stage::Following => Some(Err(self.target.moved())),
            Stage::Serving(database) => Some(Ok(database.clone())),
            Stage::Ended { error, .. } => Some(Err(error.clone())),
        };
        self.stage.find(look).await
    }

    /// The same for a part, which hurries the opening if it `has_records`.
    pub async fn serving_records(&self, has_records: bool) -> Result<Arc<Database>> {
        if let Some(database) = self.database() {
            return Ok(database);
        }
        self.is_awaited.fetch_or(has_records, Ordering::Relaxed);
        self.serving().await
    }

    pub fn is_opening(&self) -> bool {
        self.stage.read(|stage| matches!(stage, Stage::Opening | Stage::Stuck))
    }

    pub fn database(&self) -> Option<Arc<Database>> {
        self.stage.read(|stage| match stage {
            Stage::Serving(database) => Some(database.clone()),
            _ => None,
        })
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle.load(Ordering::Relaxed)
    }

    pub fn fenced(&self) -> Option<Token> {
        self.fenced.read(|token| *token)
    }

    pub fn lasting_bytes(&self) -> u64 {
        self.opened.get().and_then(Weak::upgrade).map_or(0, |own| own.lasting_bytes())
    }

    pub fn progress(&self) -> Progress {
        self.stage.read(|stage| match stage {
            Stage::Opening => Progress::Opening,
            Stage::Following => Progress::Following,
            Stage::Stuck => Progress::Promoting,
            Stage::Serving(_) => Progress::Serving,
            Stage::Ended { progress, .. } => *progress,
        })
    }

    /// Stops reads and writes for good. Returns the database to the first caller only.
    fn end(&self, error: Error) -> Option<Arc<Database>> {
        self.stage.update(|stage| {
            let database = match stage {
                Stage::Ended { .. } => return None,
                Stage::Serving(database) => Some(database.clone()),
                Stage::Opening | Stage::Following | Stage::Stuck => None,
            };
            *stage = Stage::Ended { error, progress: Progress::Opening };
            database
        })
    }

    fn report(&self, outcome: Progress) {
        self.stage.update(|stage| {
            if let Stage::Ended { progress, .. } = stage {
                *progress = outcome;
            }
        });
    }

    /// Ends the tenure at once, because the map no longer lists it.
    pub fn revoke(&self) {
        self.end(self.target.moved()).inspect(|database| database.abandon());
        self.stop.cancel();
    }

    /// Stops at the next tick, and gives a successor the last records.
    pub async fn hand_over(&self) -> Result<Release> {
        let database = self.serving().await?;
        database.confirmed().await?;
        let release = tokio::select! {
            biased;
            release = self.stop.run_until_cancelled(database.hand_over()) => release,
            error = database.failure() => return Err(error),
        };
        let release = release.ok_or_else(|| self.target.moved())?;
        self.revoke();
        self.report(Progress::HandedOver);
        Ok(release)
    }

    /// Stops and flushes, so that the database needs no owner.
    pub async fn release(&self) -> Result<Option<Dormant>> {
        let Some(database) = self.end(self.target.moved()) else { return Ok(None) };
        tokio::select! {
            biased;
            error = database.failure() => Err(error),
            dormant = database.close() => dormant.map(Some),
        }
    }

    /// Opens the database and watches over it. Cancelled by `stop`.
    pub async fn run(self: Arc<Self>, writer: Arc<Writer>) {
        // Large steps are boxed, or each database would keep their room for life.
        let life = async {
            let database = match Box::pin(self.open(&writer)).await {
                Ok(Opened::Database(database)) => AbandonOnDrop(database),
                Ok(Opened::AtRest(dormant)) => {
                    // In one step, or a report could call it open and empty.
                    let (error, progress) = (self.target.moved(), Progress::Released(dormant));
                    self.stage.update(|stage| *stage = Stage::Ended { error, progress });
                    return Ok(None);
                }
                Err(error) => return Err(Box::pin(explain(&writer.cx, self.target, error)).await),
            };
            self.opened.get_or_init(|| Arc::downgrade(&database.0));
            self.stage.update(|stage| {
                if !matches!(stage, Stage::Ended { .. }) {
                    *stage = Stage::Serving(database.0.clone());
                }
            });
            writer.news.notify_one();
            database.0.finished().await?;
            self.is_idle.store(true, Ordering::Relaxed);
            let holding = |map: &Map| map.holding(self.target.database).unwrap_or(Holding::Vacant);
            let alone = writer.cx.view.until(|map| holding(map).standby().is_none()).await;
            if let dismissed @ Some(_) = holding(&alone).dismissed() {
                database.0.barrier().await?;
                self.fenced.update(|fenced| *fenced = dismissed);
            }
            Box::pin(self.release()).await
        };
        match life.await {
            Ok(Some(dormant)) => self.report(Progress::Released(dormant)),
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(database = %self.target.database, %error, "giving up a database");
                writer.cx.count(|counters| counters.databases_failed += 1);
                let is_damaged = !error.is_transient();
                self.end(error);
                if is_damaged {
                    tokio::time::sleep(KEEP_DAMAGED_FOR).await;
                }
                self.report(Progress::Failed);
            }
        }
        writer.news.notify_one();
    }

    async fn open(&self, writer: &Writer) -> Result<Opened> {
        let (cx, target) = (&writer.cx, self.target);
        let only_follows = |map: &Map| {
            let holding = map.holding(target.database).filter(|holding| !holding.is_moving());
            holding.and_then(Holding::standby).is_some_and(|own| own.token == target.token)
        };
        if only_follows(&cx.view.map()) {
            self.stage.update(|stage| *stage = Stage::Following);
            cx.view.until(|map| !only_follows(map)).await;
            self.stage.update(|stage| {
                if matches!(stage, Stage::Following) {
                    *stage = Stage::Opening;
                }
            });
        }
        if let Some(dormant) = rest_after_restore(cx, target).await {
            return Ok(Opened::AtRest(dormant));
        }
        let mut opening = Opening::new(writer.shared.clone(), target);
        let follow = self.follow_owner(writer, &mut opening);
        if self.unless_made_owner(writer, follow).await.is_some() {
            let database = opening.finish(self.stop.child_token()).await?;
            cx.count(|counters| counters.handoffs += 1);
            return Ok(Opened::Database(database));
        }
        // Those that take the present's records need the cores first.
        let may_wait = || {
            let map = cx.view.map();
            let is_current = map.database(target.database).is_none_or(|own| own.is_current(&map));
            !is_current && !self.is_awaited.load(Ordering::Relaxed)
        };
        // One whose time has come meanwhile must not wait for itself.
        let until = cx.now() + GIVE_WAY_FOR;
        while may_wait() && writer.is_taking_over() && cx.now() < until {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        if let Some(follower) = writer.followers.get(target.database) {
            opening.resume(&follower).await;
        }
        if let Some(dormant) = opening.load_or_rest().await? {
            return Ok(Opened::AtRest(dormant));
        }
        opening.take_over(Seal::UnlessReleased).await?;
        let database = opening.finish(self.stop.child_token()).await?;
        cx.count(|counters| counters.takeovers += 1);
        Ok(Opened::Database(database))
    }

    /// Takes the database from an owner that is still serving.
    async fn follow_owner(&self, writer: &Writer, opening: &mut Opening) -> Result<()> {
        let (cx, database) = (&writer.cx, self.target.database);
        let map = cx.view.map();
        let lease = map.holding(database).and_then(|holding| holding.leases().next());
        let Lease { member, token } = lease.ok_or_else(|| self.target.moved())?;
        let address = map.address(member).ok_or_else(|| self.target.moved())?;
        let owner = Target { database, token };
        let follower = writer.followers.get(database).ok_or_else(|| self.target.moved())?;
        follower.warm_within(HANDOFF_STEP).await?;
        opening.resume(&follower).await;
        opening.take_from(address, owner).await
    }

    /// Runs a handoff, or gives `None` once the map names this token as the owner. If the handoff
    /// fails, asks for that.
    async fn unless_made_owner(
        &self,
        writer: &Writer,
        step: impl Future<Output = Result<()>>,
    ) -> Option<()> {
        let Target { database, token } = self.target;
        let is_owner =
            |holding| matches!(holding, Some(Holding::Owned { lease, .. }) if lease.token == token);
        let step = async {
            let Err(error) = step.await else { return };
            tracing::warn!(%database, %error, "a handoff failed, so the database is taken by force");
            self.stage.update(|stage| {
                if matches!(stage, Stage::Opening) {
                    *stage = Stage::Stuck;
                }
            });
            writer.news.notify_one();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = writer.cx.view.until(|map| is_owner(map.holding(database))) => None,
            () = step => Some(()),
        }
    }
}

struct AbandonOnDrop(Arc<Database>);

impl Drop for AbandonOnDrop {
    fn drop(&mut self) {
        self.0.abandon();
    }
}
