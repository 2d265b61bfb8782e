//! One lease, from its grant to its end. A token is never opened twice.

use std::{sync::Arc, time::Duration};

use tokio_util::sync::CancellationToken;
use treering_core::{Error, Result};

use super::Writer;
use crate::{
    Dormant, Holding, Lease,
    context::within,
    database::{Database, Prepared, Recovered, explain, moved},
    message::{Progress, Request, Target},
    safeguard::{self, Safeguard},
    timers::{GRANT_WAIT, HANDOFF_STEP},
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
            Stage::Ended { error, .. } => Some(Err(error.clone())),
        };
        self.stage.find(look).await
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
            Stage::Serving(_) => Progress::Serving,
            Stage::Ended { progress, .. } => *progress,
        })
    }

    /// Stops reads and writes for good. Returns the database to the first caller only.
    fn end(&self, error: Error) -> Option<Arc<Database>> {
        self.stage.update(|stage| {
            let database = match stage {
                Stage::Ended { .. } => return None,
                Stage::Serving(serving) => Some(serving.database.clone()),
                Stage::Opening | Stage::Stuck => None,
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

    /// Stops, for a successor that may then acknowledge at once.
    pub async fn hand_over(&self, writer: &Writer) -> Result<()> {
        if self.progress() == Progress::HandedOver {
            return Ok(());
        }
        let Serving { acknowledges_from, .. } = self.serving().await?;
        writer.cx.sleep_until(acknowledges_from).await;
        let database = self.end(moved(self.target)).ok_or_else(|| moved(self.target))?;
        // Only to spare clients a retry: the successor's seal decides what is in the log.
        let _ = tokio::time::timeout(Duration::from_millis(500), database.drain()).await;
        self.report(Progress::HandedOver);
        self.stop.cancel();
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
        let (mut prepared, mut acknowledges_from) = (None, Duration::ZERO);
        let owner = async {
            let is_owner = |holding| matches!(holding, Some(Holding::Owned { lease, .. }) if lease.token == target.token);
            cx.view.until(|map| is_owner(map.holding(target.database))).await;
        };
        let is_direct = tokio::select! {
            biased;
            () = owner => false,
            () = self.follow_owner(writer, &mut prepared) => true,
        };
        if !is_direct && safeguard::holds(Safeguard::Wait) {
            acknowledges_from = cx.now() + GRANT_WAIT;
        }

        let _turn = writer.openings.acquire().await;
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
        let (token, took_ms) = (target.token.0, (cx.now() - began).as_millis() as u64);
        tracing::info!(database = %target.database, token, is_direct, took_ms, %phases, "opened");
        cx.count(|counters| {
            *if is_direct { &mut counters.handoffs } else { &mut counters.takeovers } += 1;
        });
        Ok(Serving { database, acknowledges_from })
    }

    /// Takes over from an owner that is still serving. If that fails, asks to be made the owner
    /// anyway, and never returns.
    async fn follow_owner(&self, writer: &Writer, prepared: &mut Option<Prepared>) {
        let (cx, database) = (&writer.cx, self.target.database);
        let handoff = async {
            let map = cx.view.map();
            let lease = map.holding(database).and_then(|holding| holding.leases().next());
            let Lease { member, token } = lease.ok_or_else(|| moved(self.target))?;
            let address = map.address(member).ok_or_else(|| moved(self.target))?;
            let owner = Target { database, token };
            cx.call::<()>(address, &Request::PrepareHandoff(owner), HANDOFF_STEP).await?;
            let loaded = async { Prepared::start(cx, database).await?.catch_up(cx).await };
            *prepared = Some(within(HANDOFF_STEP, "tables", loaded).await??);
            // The owner finishes its own wait first, and gateways wait from then on.
            let limit = GRANT_WAIT + Duration::from_secs(1);
            cx.call::<()>(address, &Request::Handoff(owner), limit).await
        };
        if let Err(error) = handoff.await {
            tracing::warn!(%database, %error, "a handoff failed, so the database is taken by force");
            self.stage.update(|stage| {
                if matches!(stage, Stage::Opening) {
                    *stage = Stage::Stuck;
                }
            });
            writer.news.notify_one();
            std::future::pending().await
        }
    }
}

struct AbandonOnDrop(Arc<Database>);

impl Drop for AbandonOnDrop {
    fn drop(&mut self) {
        self.0.abandon();
    }
}
