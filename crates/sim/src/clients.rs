//! Senders and queriers, which check every answer against what was sent and acknowledged.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use treering_core::{
    Error, Key, KeySet, Query, Reason, Refusals, Result, Selection, Signal, Sink, Tenant,
    TimeRange, Timestamp, nanos,
};
use treering_engine::{Databases, Snapshot};
use treering_node::{Basis, Node, Reading};

use super::{
    toy::{self, Record, ToyBatch},
    world::{Host, World},
};

const SENDER_TIMEOUT: Duration = Duration::from_secs(5);
/// Cluster time may trail the true time by the store's whole seconds and a map write or two.
const TIME_SLACK_NANOS: i64 = 4_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Unknown,
    /// With the number of events before it, which orders it against the start of a query.
    Acknowledged(u64),
    RefusedAsTooNew,
}

#[derive(Default)]
pub struct History {
    fates: [BTreeMap<Record, Fate>; 3],
    events: u64,
    pub failed_writes: u64,
    pub failed_reads: u64,
    pub checked_reads: u64,
    pub longest_read: Duration,
    /// How long each request took to be acknowledged, with its retries.
    pub waits: Vec<Duration>,
}

pub struct Clients {
    pub world: Arc<World>,
    pub history: Mutex<History>,
    /// The machines that the load balancer has taken out.
    pub avoided: Mutex<BTreeSet<usize>>,
    /// The share of queries that ask a follower for unflushed records, as if the owner were busy.
    pub share_from_followers: Mutex<f64>,
}

pub fn selection(signal: Signal, keys: KeySet, time: TimeRange) -> Selection {
    Selection { signal, tenant: Tenant::default(), keys, time, filter: Bytes::new() }
}

/// The floor may lag the retention, as after a stop, and the map's time may lag the true one.
fn owed_from(map: &treering_map::Map, now: Timestamp) -> Timestamp {
    map.floor.max(map.time.max(now).plus_nanos(-nanos(map.retention)))
}

/// Begins a task that reads followers where they keep up, if it `spares_owners`.
pub async fn reading(
    node: &Node,
    basis: Basis,
    (keys, signal): (&KeySet, Signal),
    spares_owners: bool,
) -> Result<Reading> {
    if !spares_owners {
        return node.reading(basis, keys).await;
    }
    let map = node.map();
    let ranges =
        map.awake().filter(|found| found.is_current(&map) && keys.overlaps(found.bounds.keys));
    let ranges = Vec::from_iter(ranges.map(|found| found.id));
    node.reading_from_followers(basis, keys, (&ranges, signal)).await
}

pub async fn snapshots(
    node: &Node,
    query: &Query,
    selection: &Selection,
    spares_owners: bool,
) -> Result<Vec<Snapshot>> {
    let read = |basis| async move {
        let reading = reading(node, basis, (&selection.keys, selection.signal), spares_owners);
        reading.await?.snapshots(query, selection.clone()).await
    };
    node.read(query, read).await
}

impl Clients {
    pub fn new(world: &Arc<World>) -> Arc<Self> {
        Arc::new(Self {
            world: world.clone(),
            history: Mutex::default(),
            avoided: Mutex::default(),
            share_from_followers: Mutex::default(),
        })
    }

    pub fn any_signal(&self) -> Signal {
        Signal::ALL[self.world.pick(0..3) as usize]
    }

    /// Records at one time, over `keys` keys that are spread evenly.
    pub fn records(&self, count: u64, keys: u64, time: Timestamp) -> Vec<Record> {
        let record = |_| Record {
            time,
            key: Key(self.world.pick(0..keys) * (u64::MAX / keys)),
            number: self.world.pick(0..u64::MAX),
        };
        (0..count).map(record).collect()
    }

    fn any_host(&self) -> Arc<Host> {
        let hosts = std::iter::repeat_with(|| self.world.any_host());
        let mut admitted = hosts.filter(|host| !self.avoided.lock().contains(&host.machine));
        admitted.next().expect("the draws never end")
    }

    /// Sends records of one time until they are acknowledged or refused, each try through any node.
    pub async fn send(&self, signal: Signal, mut records: Vec<Record>) {
        let world = &self.world;
        let began = self.world.elapsed();
        self.expect(signal, &records);
        while !records.is_empty() {
            match self.try_send(&self.any_host(), signal, &records).await {
                Ok(()) => break,
                Err(error) if error.is_transient() => {
                    tracing::debug!(%error, "a write failed");
                    self.history.lock().failed_writes += 1;
                }
                Err(error) => return world.violate(format!("a write failed for good: {error}")),
            }
            sleep(world.millis(30..130)).await;
            // A retry may come re-batched.
            if records.len() > 1 && world.chance(0.2) {
                let half = records.split_off(records.len() / 2);
                if self.try_send(&self.any_host(), signal, &half).await.is_err() {
                    records.extend(half);
                }
            }
        }
        let wait = world.elapsed() - began;
        tracing::debug!(?wait, "acknowledged");
        self.history.lock().waits.push(wait);
    }

    /// Lets answers hold records that are about to be sent.
    pub fn expect(&self, signal: Signal, records: &[Record]) {
        for &record in records {
            self.history.lock().fates[signal as usize].entry(record).or_insert(Fate::Unknown);
        }
    }

    /// What has expired is not owed again when the floor falls.
    pub fn forget_expired(&self) {
        let floor = self.world.store.map().expect("a node has started").floor;
        for fates in &mut self.history.lock().fates {
            fates.retain(|record, _| record.time >= floor);
        }
    }

    pub async fn try_send(
        &self,
        host: &Arc<Host>,
        signal: Signal,
        records: &[Record],
    ) -> Result<()> {
        let gone = || Error::Unavailable("no answer".into());
        let node = host.node().ok_or_else(gone)?;
        let batch = ToyBatch::new(signal, records.to_vec());
        let sent_at = self.world.now();
        let write = timeout(SENDER_TIMEOUT, async {
            // As a request waits before it is decoded.
            while node.check_room(&Tenant::default(), signal).is_err() && host.is_alive() {
                sleep(Duration::from_millis(10)).await;
            }
            host.run(async move { node.write(batch).await }).await
        });
        let refusals = write.await.ok().flatten().ok_or_else(gone)??;
        self.note_answer(signal, records, &refusals, sent_at);
        Ok(())
    }

    /// The fourth promise: a refusal is explicit, and only for a record past a limit.
    fn note_answer(
        &self,
        signal: Signal,
        records: &[Record],
        refusals: &Refusals,
        sent_at: Timestamp,
    ) {
        let world = &self.world;
        let time = records[0].time;
        let map = world.store.map().expect("a node has started");
        let newest = sent_at.plus_nanos(nanos(map.max_future) - TIME_SLACK_NANOS);
        let mut history = self.history.lock();
        history.events += 1;
        let fate = match refusals.iter().next().map(|refusal| refusal.reason) {
            None => {
                if time >= map.horizon {
                    world.violate(format!("{time:?} was acknowledged past the horizon"));
                }
                Fate::Acknowledged(history.events)
            }
            Some(Reason::TooOld) if time < owed_from(&map, self.world.now()) => return,
            Some(Reason::TooNew) if time > newest => Fate::RefusedAsTooNew,
            Some(_) => return world.violate(format!("{time:?} was wrongly refused: {refusals}")),
        };
        for record in records {
            match history.fates[signal as usize].entry(*record).or_insert(Fate::Unknown) {
                Fate::Acknowledged(_) if fate == Fate::RefusedAsTooNew => {
                    world.violate(format!("{record:?} was acknowledged, and then refused"));
                }
                Fate::Acknowledged(_) => {}
                earlier => *earlier = fate,
            }
        }
    }

    /// The first two promises: an answer holds each acknowledged record once, and nothing made up.
    pub async fn query(&self, host: &Arc<Host>, selection: Selection) -> Result<usize> {
        let world = &self.world;
        let began = self.history.lock().events;
        let asked_at = world.elapsed();
        let answer = self.ask(host, selection.clone()).await;
        let mut history = self.history.lock();
        history.longest_read = history.longest_read.max(world.elapsed() - asked_at);
        let mut found = answer.inspect_err(|error| {
            history.failed_reads += 1;
            if !error.is_transient() {
                world.violate(format!("a query failed for good: {error}"));
            }
        })?;
        history.checked_reads += 1;
        found.sort_unstable();
        let fates = &history.fates[selection.signal as usize];
        let floor = owed_from(&world.store.map().expect("a node has started"), world.now());
        let first = Record { time: selection.time.start.max(floor), key: Key(0), number: 0 };
        let mut due =
            fates.range(first..).take_while(|(record, _)| record.time < selection.time.end);
        let lost = due.find(|&(record, fate)| {
            matches!(fate, Fate::Acknowledged(at) if *at <= began)
                && record.is_in(&selection)
                && found.binary_search(record).is_err()
        });
        let problems = [
            ("lacks the acknowledged", lost.map(|(record, _)| record)),
            ("repeats", found.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| &pair[0])),
            ("holds the unsent", found.iter().find(|record| !fates.contains_key(record))),
        ];
        for (problem, record) in problems {
            if let Some(record) = record {
                world.violate(format!("an answer from node {} {problem} {record:?}", host.machine));
            }
        }
        // What one answer has shown, every later one owes.
        history.events += 1;
        let shown = Fate::Acknowledged(history.events);
        for record in &found {
            let fate = history.fates[selection.signal as usize].get_mut(record);
            fate.filter(|fate| **fate == Fate::Unknown).into_iter().for_each(|fate| *fate = shown);
        }
        Ok(found.len())
    }

    pub async fn query_any_node(&self, selection: Selection) -> Result<usize> {
        self.query(&self.any_host(), selection).await
    }

    async fn ask(&self, host: &Arc<Host>, selection: Selection) -> Result<Vec<Record>> {
        let gone = || Error::Unavailable("no answer".into());
        let node = host.node().ok_or_else(gone)?;
        let spares_owners = self.world.chance(*self.share_from_followers.lock());
        let query = async move {
            let snapshots = snapshots(&node, &Query::default(), &selection, spares_owners).await?;
            let reads = snapshots.iter().map(|snapshot| toy::read(snapshot, &selection));
            Ok(try_join_all(reads).await?.concat())
        };
        timeout(Duration::from_secs(60), host.run(query)).await.ok().flatten().ok_or_else(gone)?
    }

    /// Reads everything through one node, which must answer.
    pub async fn audit(&self, host: &Arc<Host>) -> usize {
        let mut records = 0;
        for signal in Signal::ALL {
            let all = selection(signal, KeySet::all(), TimeRange::ALL);
            let mut answer = self.query(host, all.clone()).await;
            // As a querier does when a compaction has replaced a file under it.
            if matches!(answer, Err(Error::Stale(_))) {
                answer = self.query(host, all).await;
            }
            match answer {
                Ok(count) => records += count,
                Err(error) => self.world.violate(format!("the audit failed: {error}")),
            }
        }
        records
    }
}
