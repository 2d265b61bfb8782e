//! One lease, from its grant to its end. A token is never opened twice.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tokio_util::sync::CancellationToken;
use treering_context::{rounds::Rounds, watched::Watched};
use treering_core::{Error, Result};
use treering_database::{Database, Follower, Release, Seal, explain};
use treering_map::{
    Dormant, Holding, Map, Token,
    message::{Progress, Target},
};

use super::{Writer, swaps::Loan, takeover::Opened};

/// A damaged database is not tried again at once, and meanwhile its error can be read.
const KEEP_DAMAGED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone)]
enum Stage {
    /// A standby, which turns writes and reads away.
    Following(Arc<Follower>),
    /// A standby that has asked its owner to stop. Writes and reads wait for it.
    Receiving,
    /// An owner, or a standby that has begun to promote itself and so knows how it will end the log.
    Opening(Option<Seal>),
    Serving(Arc<Database>),
    /// No read or write is ever taken again. Until the last is settled, progress is unchanged.
    Ended {
        error: Error,
        progress: Progress,
    },
}

pub(super) struct Tenure {
    pub target: Target,
    pub stop: CancellationToken,
    stage: Watched<Stage>,
    /// Records are waiting for it to open.
    pub is_awaited: AtomicBool,
    is_idle: AtomicBool,
    /// Set once this standby has accepted a swap, with the loan that begins if none ends.
    swap: Watched<Option<Option<Loan>>>,
    fenced: Watched<Option<Token>>,
    /// When its standby last gave its word.
    pub vouched_at: parking_lot::Mutex<Duration>,
    /// When a read first waited for a word after that.
    pub word_awaited_since: parking_lot::Mutex<Option<Duration>>,
    /// How many of the node's arrivals had come when its latest proof began.
    pub proven_arrivals: std::sync::atomic::AtomicU64,
    /// How many of them its reads need a proof for, because of tasks on its keys.
    pub owed_arrivals: std::sync::atomic::AtomicU64,
    /// Whether the manifest still had this token.
    pub manifest_checks: Rounds<bool>,
    /// The database, which holds its memory until it has closed.
    opened: OnceLock<Weak<Database>>,
    /// Whether the database was closed, once [`Self::run`] is done with it.
    outcome: Watched<Option<Result<()>>>,
}

impl Tenure {
    /// A standby has a `follower`.
    pub fn new(target: Target, follower: Option<Arc<Follower>>, stop: CancellationToken) -> Self {
        Self {
            target,
            stop,
            stage: Watched::new(follower.map_or(Stage::Opening(None), Stage::Following)),
            is_awaited: Default::default(),
            is_idle: Default::default(),
            swap: Default::default(),
            fenced: Default::default(),
            vouched_at: Default::default(),
            word_awaited_since: Default::default(),
            proven_arrivals: Default::default(),
            owed_arrivals: Default::default(),
            manifest_checks: Default::default(),
            opened: Default::default(),
            outcome: Watched::new(None),
        }
    }

    /// Waits while the database opens.
    pub async fn serving(&self) -> Result<Arc<Database>> {
        let look = |stage: &Stage| match stage {
            Stage::Opening(_) | Stage::Receiving => None,
            Stage::Following(_) => Some(Err(self.target.moved())),
            Stage::Serving(database) => Some(Ok(database.clone())),
            Stage::Ended { error, .. } => Some(Err(error.clone())),
        };
        self.stage.find(look).await
    }

    /// Waits while the database opens for a part, which hurries that if it `has_records`.
    pub async fn serving_records(&self, has_records: bool) -> Result<Arc<Database>> {
        if let Some(database) = self.database() {
            return Ok(database);
        }
        self.is_awaited.fetch_or(has_records, Ordering::Relaxed);
        self.serving().await
    }

    pub fn is_opening(&self) -> bool {
        self.stage.read(|stage| matches!(stage, Stage::Opening(_)))
    }

    /// Whether it is a standby that has shown and acknowledged nothing of its own.
    pub fn is_following(&self) -> bool {
        self.stage.read(|stage| matches!(stage, Stage::Following(_) | Stage::Receiving))
    }

    /// Whether it is a standby that has not even claimed the manifest.
    pub fn is_only_following(&self) -> bool {
        self.stage.read(|stage| matches!(stage, Stage::Following(_)))
    }

    /// Ends the tenure if it is a standby that is still following, and returns whether it was.
    pub fn retire(&self) -> bool {
        self.leave_following(Stage::Ended {
            error: self.target.moved(),
            progress: Progress::Opening,
        })
    }

    /// Whether it is a standby that could take over with no load or long replay.
    pub fn is_warm(&self) -> bool {
        self.progress() == Progress::Following
    }

    /// Returns whether it was a standby that had not yet begun.
    pub fn begin_promotion(&self, how: Seal) -> bool {
        self.leave_following(Stage::Opening(Some(how)))
    }

    /// Returns whether it had not yet.
    pub fn accept_swap(&self, loan: Option<Loan>) -> bool {
        self.swap.update(|swap| swap.replace(loan).is_none())
    }

    pub async fn until_swapping(&self) {
        self.swap.until(Option::is_some).await;
    }

    pub fn loan(&self) -> Option<Loan> {
        self.swap.read(|swap| swap.flatten())
    }

    pub fn begin_receiving(&self) {
        self.leave_following(Stage::Receiving);
    }

    fn leave_following(&self, next: Stage) -> bool {
        self.stage.update(|stage| {
            matches!(stage, Stage::Following(_) | Stage::Receiving).then(|| *stage = next).is_some()
        })
    }

    pub async fn until_promoting(&self) -> Seal {
        self.stage.find(|stage| if let Stage::Opening(how) = stage { *how } else { None }).await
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

    pub async fn until_fenced(&self, dismissed: Option<Token>) {
        self.fenced.until(|fenced| *fenced >= dismissed).await;
    }

    pub fn note_fenced(&self, dismissed: Token) {
        self.fenced.update(|fenced| *fenced = Some(dismissed).max(*fenced));
    }

    pub fn lasting_bytes(&self) -> u64 {
        self.opened.get().and_then(Weak::upgrade).map_or(0, |database| database.lasting_bytes())
    }

    pub fn progress(&self) -> Progress {
        self.stage.read(|stage| match stage {
            // An earlier lease of this node took the follower as it ended. Only a new lease gets another.
            Stage::Following(follower) if follower.is_stopped() => Progress::Failed,
            Stage::Following(follower) if !follower.is_warm() => Progress::Opening,
            Stage::Following(_) | Stage::Receiving => Progress::Following,
            Stage::Opening(None) => Progress::Opening,
            Stage::Opening(Some(_)) => Progress::Promoting,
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
                Stage::Following(_) | Stage::Receiving | Stage::Opening(_) => None,
            };
            *stage = Stage::Ended { error, progress: Progress::Opening };
            database
        })
    }

    pub fn report(&self, outcome: Progress) {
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

    /// Stops at the next tick, gives the standby the last records, and follows it.
    pub async fn hand_over(&self, writer: &Writer) -> Result<Release> {
        let database = self.serving().await?;
        database.confirmed().await?;
        // Also if the standby hangs up, since the log then takes no more of the database.
        let _on_any_end = scopeguard::guard((), |()| self.give_up());
        let release = tokio::select! {
            biased;
            release = self.stop.run_until_cancelled(database.hand_over()) => release,
            error = database.failure() => return Err(error),
        };
        let release = release.ok_or_else(|| self.target.moved())?;
        // Only once, if the request has been repeated.
        if let Some(database) = self.end(self.target.moved()) {
            database.abandon();
            writer.followers.succeed(self.target, database);
        }
        Ok(release)
    }

    /// Stops for a successor. That may be lost before the map names it, so the coordinator must be told.
    pub fn give_up(&self) {
        self.revoke();
        if self.progress() == Progress::Opening {
            self.report(Progress::HandedOver);
        }
    }

    /// Stops and flushes, so that the database needs no owner.
    async fn release(&self) -> Result<Option<Dormant>> {
        let Some(database) = self.end(self.target.moved()) else { return Ok(None) };
        tokio::select! {
            biased;
            error = database.failure() => Err(error),
            dormant = database.close() => dormant.map(Some),
        }
    }

    /// Closes the database because the node is stopping, and fails if its files still lack records.
    ///
    /// It is not reported as dormant, since a standby may serve, and damage may keep a log.
    async fn close(&self, database: &Database) -> Result<()> {
        tokio::select! {
            biased;
            error = database.failure() => return Err(error),
            confirmed = database.confirmed() => confirmed?,
        }
        if self.release().await?.is_some() && !database.manifest().logs.is_empty() {
            return Err(Error::Corrupt(database.usage().damage.join("; ")));
        }
        self.report(Progress::HandedOver);
        Ok(())
    }

    /// Waits until the database is closed or has failed, or until the lease has ended.
    pub async fn until_over(&self) -> Result<()> {
        self.stop.run_until_cancelled(self.outcome.find(Clone::clone)).await.unwrap_or(Ok(()))
    }

    /// Opens the database and watches over it. Cancelled by `stop`.
    pub async fn run(self: Arc<Self>, writer: Arc<Writer>) {
        // Large steps are boxed, or each database would keep their room for life.
        let life = async {
            let database = match Box::pin(self.open(&writer)).await {
                Ok(Opened::Database(database)) => AbandonOnDrop(database),
                Ok(Opened::AtRest(dormant)) => {
                    // In one step, or a report could call it open and empty.
                    let error = self.target.moved();
                    let progress = Progress::Released(dormant);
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
            tokio::select! {
                biased;
                idle = self.until_idle_and_alone(&writer, &database.0) => idle?,
                () = writer.closing.cancelled() => {
                    return Box::pin(self.close(&database.0)).await.map(|()| None);
                }
                never = self.keep_proving(&writer.cx, &database.0) => never,
            }
            Box::pin(self.release()).await
        };
        let ending = life.await;
        self.outcome.update(|outcome| *outcome = Some(ending.clone().map(drop)));
        match ending {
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
                writer.failures.notify_waiters();
            }
        }
        writer.news.notify_one();
    }

    /// A dormant database has no owner left to prove anything, so no standby may be able to serve.
    async fn until_idle_and_alone(&self, writer: &Writer, database: &Database) -> Result<()> {
        database.finished().await?;
        self.is_idle.store(true, Ordering::Relaxed);
        let is_alone =
            |map: &Map| map.holding(self.target.database).and_then(Holding::standby).is_none();
        let fenced = async {
            self.until_fenced(self.unfenced(&*writer.cx.view.until(is_alone).await)).await
        };
        tokio::select! {
            biased;
            error = database.failure() => Err(error),
            () = fenced => Ok(()),
        }
    }
}

struct AbandonOnDrop(Arc<Database>);

impl Drop for AbandonOnDrop {
    fn drop(&mut self) {
        self.0.abandon();
    }
}
