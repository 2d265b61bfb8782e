//! What was sent and acknowledged, and the checks of the bucket, of owners and of followers against it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use treering_core::{
    Error, KeySet, Query, Reason, Result, Selection, Signal, Sink, Tenant, TimeRange, Timestamp,
};
use treering_engine::{Databases, Shard, Snapshot};
use treering_node::Node;

use super::{
    cold::ColdCopy,
    deletions::Deleted,
    records::{self, Record},
};
use crate::{
    clients,
    world::{Host, World},
};

const SENDER_TIMEOUT: Duration = Duration::from_secs(5);
const READER_TIMEOUT: Duration = Duration::from_secs(20);
const MINUTE_NANOS: i64 = 60_000_000_000;

pub struct Ledger {
    pub world: Arc<World>,
    /// By signal, each record that was sent, and when it was first acknowledged.
    sent: Mutex<[BTreeMap<Record, Option<Duration>>; 3]>,
    /// When the bucket was last copied for each signal. A slot's acknowledgments need one copy.
    copied_at: Mutex<BTreeSet<(Duration, Signal)>>,
    /// Senders have only lines and spans for now.
    pub holds_back_samples: Mutex<bool>,
    pub checks: Mutex<Checks>,
    /// Each may or may not have come into force.
    pub deleted: Mutex<Vec<Deleted>>,
}

/// How many answers have been compared.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checks {
    pub cold: u64,
    pub live: u64,
    /// And how many swaps have begun.
    pub swaps: u64,
}

struct ThroughNode {
    node: Node,
    spares_owners: bool,
}

#[async_trait]
impl Databases for ThroughNode {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        clients::snapshots(&self.node, query, &selection, self.spares_owners).await
    }
}

fn shard(databases: impl Databases) -> Shard {
    Shard { query: Query::default(), keys: KeySet::all(), databases: Arc::new(databases) }
}

fn no_answer() -> Error {
    Error::Unavailable("no answer".into())
}

impl Ledger {
    pub fn new(world: &Arc<World>) -> Arc<Self> {
        let (sent, copied_at, holds_back_samples, checks, deleted) = Default::default();
        Arc::new(Self {
            world: world.clone(),
            sent,
            copied_at,
            holds_back_samples,
            checks,
            deleted,
        })
    }

    /// Sends records through any node until they are answered. Returns whether all were stored.
    pub async fn deliver(&self, tenant: &Tenant, signal: Signal, records: &[Record]) -> bool {
        loop {
            let host = self.world.any_host();
            let batch = records::batch(tenant, signal, records);
            let write = async {
                let node = host.node()?;
                host.run(async move { node.write(batch).await }).await
            };
            match timeout(SENDER_TIMEOUT, write).await.ok().flatten().unwrap_or(Err(no_answer())) {
                Ok(refusals) => {
                    let reasons = refusals.iter().map(|refusal| refusal.reason);
                    let reasons =
                        Vec::from_iter(reasons.filter(|&reason| reason != Reason::Repeat));
                    let is_due = |&reason: &Reason| {
                        reason == Reason::SeriesLimit
                            || reason == Reason::Deleted
                                && records.iter().any(|record| self.may_be_deleted(signal, record))
                    };
                    if !reasons.iter().all(is_due) {
                        self.world.violate(format!("records were refused: {refusals}"));
                    }
                    return reasons.is_empty();
                }
                Err(error) if error.is_transient() => sleep(self.world.millis(30..130)).await,
                Err(error) => {
                    self.world.violate(format!("a write failed for good: {error}"));
                    return false;
                }
            }
        }
    }

    /// Has records stored, and then looks for them and their neighbours in the bucket and on some node.
    pub async fn send_and_check(self: Arc<Self>, signal: Signal, records: Vec<Record>) {
        let world = &self.world;
        for &record in &records {
            self.sent.lock()[signal as usize].entry(record).or_default();
        }
        if !self.deliver(&Tenant::default(), signal, &records).await {
            return;
        }
        for &record in &records {
            self.sent.lock()[signal as usize]
                .entry(record)
                .or_default()
                .get_or_insert(world.elapsed());
        }
        // A series is left out of a short time for less than it is left out of all times.
        let sent_at = Timestamp::from_millis(records[0].time_ms);
        let time = TimeRange::inclusive(sent_at, sent_at).widened(MINUTE_NANOS);
        let time = if world.chance(0.7) { time } else { TimeRange::ALL };
        let is_first = self.copied_at.lock().insert((world.elapsed(), signal));
        if is_first {
            self.check_bucket(signal, time).await;
        }
        if let Err(error) = self.check_node(&world.any_host(), signal, time).await
            && !error.is_transient()
        {
            world.violate(format!("a query of {signal:?} failed for good: {error}"));
        }
    }

    pub async fn check_bucket(&self, signal: Signal, time: TimeRange) {
        let owed = self.acknowledged(signal, time);
        match records::read(shard(ColdCopy::of(&self.world).await), signal, time).await {
            Ok(found) => self.compare("the bucket", signal, &owed, found),
            Err(error) => self.world.violate(format!("the bucket does not open: {error}")),
        }
        self.checks.lock().cold += 1;
    }

    /// Asks the owners or their followers, by chance.
    pub async fn check_node(
        &self,
        host: &Arc<Host>,
        signal: Signal,
        time: TimeRange,
    ) -> Result<()> {
        let owed = self.acknowledged(signal, time);
        let node = host.node().ok_or_else(no_answer)?;
        let shard = shard(ThroughNode { node, spares_owners: self.world.chance(0.5) });
        let answer = timeout(READER_TIMEOUT, host.run(records::read(shard, signal, time))).await;
        let found = answer.ok().flatten().ok_or_else(no_answer)??;
        self.compare(&format!("node {}", host.machine), signal, &owed, found);
        self.checks.lock().live += 1;
        Ok(())
    }

    fn acknowledged(&self, signal: Signal, time: TimeRange) -> Vec<Record> {
        let sent = &self.sent.lock()[signal as usize];
        let acknowledged = sent.iter().filter_map(|(&record, at)| at.map(|_| record));
        acknowledged
            .filter(|record| time.contains(Timestamp::from_millis(record.time_ms)))
            .collect()
    }

    fn may_be_deleted(&self, signal: Signal, record: &Record) -> bool {
        signal == Signal::Metrics && self.deleted.lock().iter().any(|deleted| deleted.has(record))
    }

    fn compare(&self, reader: &str, signal: Signal, owed: &[Record], mut found: Vec<Record>) {
        found.sort_unstable();
        let sent = &self.sent.lock()[signal as usize];
        let is_lost = |record: &&Record| {
            found.binary_search(record).is_err() && !self.may_be_deleted(signal, record)
        };
        let problems = [
            ("lacks", owed.iter().find(is_lost)),
            ("repeats", found.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| &pair[0])),
            ("makes up", found.iter().find(|record| !sent.contains_key(record))),
        ];
        for (problem, record) in problems {
            if let Some(record) = record {
                let acknowledged_at = sent.get(record).copied().flatten();
                self.world.violate(format!(
                    "{reader} {problem} {record:?} of {signal:?}, acknowledged at {acknowledged_at:?}"
                ));
            }
        }
    }
}
