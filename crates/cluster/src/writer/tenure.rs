//! One lease, from its grant to its end. A token is never opened twice.

use std::{sync::Arc, time::Duration};

use tokio::sync::SemaphorePermit;
use tokio_util::sync::CancellationToken;
use treering_core::{Error, Result};

use super::Writer;
use crate::{
    Dormant, Holding, Lease,
    context::{Context, within},
    database::{Database, Prepared, Recovered, explain, moved},
    protocol::{
        message::{NodeReport, Progress, Request, Target},
        timers::{CALL_TIMEOUT, GRANT_WAIT, HANDOFF_STEP, HOLD_MANIFEST_FOR},
    },
    watched::Watched,
};

/// A damaged database is not tried again at once, and meanwhile its error can be read.
const KEEP_DAMAGED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Serving {
    pub database: Arc<Database>,
    /// Until then, another node may still answer reads that would miss our writes.
    pub acknowledges_from: Duration,
}

#[derive(Clone)]
enum Stage {
    Opening,
    Stuck,
    Serving(Serving),
    /// No write is ever taken again. Reads are, since the successor has yet to ask for their end.
    Drained(Arc<Database>),
    /// No read or write is ever taken again. Until the last is settled, progress is unchanged.
    Ended {
        error: Error,
        progress: Progress,
    },
}

/// How far a successor has brought the owner that it follows.
enum OldOwner {
    /// It takes no writes, but answers reads while the successor opens the database.
    Reading {
        address: String,
        owner: Target,
    },
    Stopped,
}

pub(super) struct Tenure {
    pub target: Target,
    pub stop: CancellationToken,
    stage: Watched<Stage>,
}

impl Tenure {
    pub fn new(target: Target, stop: CancellationToken) -> Self {
        Self { target, stop, stage: Watched::new(Stage::Opening) }
    }

    /// Waits while the database opens.
    pub async fn serving(&self) -> Result<Serving> {
        let look = |stage: &Stage| match stage {
            Stage::Opening | Stage::Stuck => None,
            Stage::Serving(serving) => Some(Ok(serving.clone())),
            Stage::Drained(_) => Some(Err(moved(self.target))),
            Stage::Ended { error, .. } => Some(Err(error.clone())),
        };
        self.stage.find(look).await
    }

    /// Like [`Self::serving`], for reads.
    pub async fn readable(&self) -> Result<Arc<Database>> {
        let serving = self.serving().await;
        self.stage.read(|stage| match stage {
            Stage::Drained(database) => Ok(database.clone()),
            _ => serving.map(|serving| serving.database),
        })
    }

    pub fn database(&self) -> Option<Arc<Database>> {
        self.stage.read(|stage| match stage {
            Stage::Serving(serving) => Some(serving.database.clone()),
            _ => None,
        })
    }

    pub fn progress(&self) -> Progress {
        self.stage.read(|stage| match stage {
            Stage::Opening => Progress::Opening,
            Stage::Stuck => Progress::Stuck,
            Stage::Serving(_) | Stage::Drained(_) => Progress::Serving,
            Stage::Ended { progress, .. } => *progress,
        })
    }

    /// Stops reads and writes for good. Returns the database to the first caller only.
    fn end(&self, error: Error) -> Option<Arc<Database>> {
        self.stage.update(|stage| {
            let database = match stage {
                Stage::Ended { .. } => return None,
                Stage::Serving(serving) => Some(serving.database.clone()),
                Stage::Opening | Stage::Stuck | Stage::Drained(_) => None,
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
        self.end(moved(self.target));
        self.stop.cancel();
    }

    /// Stops writes, for a successor that may then open the database.
    pub async fn drain(&self, writer: &Writer) -> Result<()> {
        if self.stage.read(|stage| matches!(stage, Stage::Drained(_))) {
            return Ok(());
        }
        let Serving { database, acknowledges_from } = self.serving().await?;
        writer.cx.sleep_until(acknowledges_from).await;
        self.stage.update(|stage| {
            if matches!(stage, Stage::Serving(_)) {
                *stage = Stage::Drained(database.clone());
            }
        });
        // Only to spare clients a retry: the successor's seal decides what is in the log.
        let _ = tokio::time::timeout(Duration::from_millis(500), database.drain()).await;
        if !self.stage.read(|stage| matches!(stage, Stage::Drained(_))) {
            return Err(moved(self.target));
        }
        self.stop.cancel();
        Ok(())
    }

    /// Stops reads too, for a successor that may then acknowledge at once.
    pub async fn hand_over(&self, writer: &Writer) -> Result<()> {
        if self.progress() != Progress::HandedOver {
            self.drain(writer).await?;
            self.end(moved(self.target));
            self.report(Progress::HandedOver);
        }
        Ok(())
    }

    /// Stops and flushes, so that the database needs no owner.
    pub async fn release(&self) -> Result<Option<Dormant>> {
        let Some(database) = self.end(moved(self.target)) else { return Ok(None) };
        tokio::select! {
            biased;
            error = database.failure() => Err(error),
            dormant = database.close() => Ok(Some(dormant)),
        }
    }

    /// Opens the database and watches over it. Cancelled by `stop`.
    pub async fn run(self: Arc<Self>, writer: Arc<Writer>) {
        let life = async {
            let serving = match self.open(&writer).await {
                Ok(serving) => serving,
                Err(error) => return Err(explain(&writer.cx, self.target, error).await),
            };
            let database = AbandonOnDrop(serving.database.clone());
            self.stage.update(|stage| {
                if !matches!(stage, Stage::Ended { .. }) {
                    *stage = Stage::Serving(serving);
                }
            });
            writer.news.notify_one();
            database.0.finished().await?;
            self.release().await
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

    async fn open(&self, writer: &Writer) -> Result<Serving> {
        let (cx, target) = (&writer.cx, self.target);
        let (mut prepared, mut _arrival) = (None, None);
        let follow = self.follow_owner(writer, &mut prepared, &mut _arrival);
        let mut old_owner = self.unless_made_owner(writer, follow).await;
        let grant_wait = || cx.exclusive_from(target);
        let mut acknowledges_from = if old_owner.is_some() { Duration::ZERO } else { grant_wait() };

        let turn = writer.openings.acquire().await;
        let began = cx.now();
        if prepared.is_none() {
            prepared = writer.standbys.take(target.database).await;
        }
        let recovered = Recovered::new(cx, target, prepared).await?;
        let phases = recovered.phases.clone();
        let (budget, compactor) = (writer.budget.clone(), writer.compactor.clone());
        let stop = self.stop.child_token();
        let database =
            Database::open(cx.clone(), budget, compactor, target, recovered, stop).await?;
        drop(turn);
        if let Some(OldOwner::Reading { address, owner }) = old_owner {
            let request = Request::Handoff(owner);
            let stop = cx.call::<()>(&address, &request, CALL_TIMEOUT);
            old_owner = self.unless_made_owner(writer, stop).await.map(|()| OldOwner::Stopped);
            if old_owner.is_none() {
                acknowledges_from = grant_wait();
            }
        }
        let is_direct = old_owner.is_some();
        let (token, took_ms) = (target.token.0, (cx.now() - began).as_millis() as u64);
        tracing::info!(database = %target.database, token, is_direct, took_ms, %phases, "opened");
        cx.count(|counters| {
            *if is_direct { &mut counters.handoffs } else { &mut counters.takeovers } += 1;
        });
        Ok(Serving { database, acknowledges_from })
    }

    /// Prepares to take over from an owner that is still serving, and then stops its writes.
    ///
    /// What it has `prepared`, and its `turn`, outlast a failure or an owner that goes away.
    async fn follow_owner<'a>(
        &self,
        writer: &'a Writer,
        prepared: &mut Option<Prepared>,
        turn: &mut Option<SemaphorePermit<'a>>,
    ) -> Result<OldOwner> {
        let cx = &writer.cx;
        let (map, database) = (cx.view.map(), self.target.database);
        let lease = map.holding(database).and_then(|holding| holding.leases().next());
        let Lease { member, token } = lease.ok_or_else(|| moved(self.target))?;
        let address = map.address(member).ok_or_else(|| moved(self.target))?;
        let owner = Target { database, token };
        let prepare = async {
            let report = cx.call::<NodeReport>(address, &Request::Report, CALL_TIMEOUT).await;
            let mut usages = report.into_iter().flat_map(|report| report.databases);
            let (_, usage) = usages.find(|(target, _)| *target == owner).unzip();
            *turn = writer.arrivals.take_turn(usage.as_ref()).await;
            cx.call::<()>(address, &Request::PrepareHandoff(owner), HANDOFF_STEP).await?;
            let load = async {
                prepared.insert(Prepared::start(cx, database).await?).catch_up(cx).await;
                Result::<()>::Ok(())
            };
            within(HANDOFF_STEP, "tables", load).await?
        };
        tokio::select! {
            biased;
            outcome = prepare => outcome?,
            silence = keep_in_touch(cx, address, owner) => return Err(silence),
        }
        // The owner finishes its own wait first, and gateways wait from then on.
        let limit = GRANT_WAIT + Duration::from_secs(1);
        match cx.call::<()>(address, &Request::Drain(owner), limit).await {
            Ok(()) => Ok(OldOwner::Reading { address: address.to_owned(), owner }),
            // Version 0.1.0 cannot read that request, and stops reads and writes together.
            Err(Error::Unavailable(_)) => {
                cx.call::<()>(address, &Request::Handoff(owner), limit).await?;
                Ok(OldOwner::Stopped)
            }
            Err(error) => Err(error),
        }
    }

    /// Runs a step of a handoff, or gives `None` once the map names this token as the owner. If
    /// the step fails, asks for that.
    async fn unless_made_owner<T>(
        &self,
        writer: &Writer,
        step: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let Target { database, token } = self.target;
        let is_owner =
            |holding| matches!(holding, Some(Holding::Owned { lease, .. }) if lease.token == token);
        let step = async {
            let error = match step.await {
                Ok(outcome) => return outcome,
                Err(error) => error,
            };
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
            outcome = step => Some(outcome),
        }
    }
}

/// Renews an owner's hold on its manifest, if it has one, until the owner stops answering.
async fn keep_in_touch(cx: &Context, address: &str, owner: Target) -> Error {
    let mut answered_at = cx.now();
    loop {
        let asked_at = cx.now();
        match cx.call::<()>(address, &Request::Hold(owner), CALL_TIMEOUT).await {
            Err(error @ Error::Stale(_)) if cx.now() >= answered_at + HOLD_MANIFEST_FOR => {
                return error;
            }
            Err(Error::Stale(_)) => {}
            // Versions up to 0.2.0 answer that they cannot read it.
            _ => answered_at = cx.now(),
        }
        cx.sleep_until(asked_at + CALL_TIMEOUT).await;
    }
}

struct AbandonOnDrop(Arc<Database>);

impl Drop for AbandonOnDrop {
    fn drop(&mut self) {
        self.0.abandon();
    }
}
