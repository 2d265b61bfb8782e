//! A query's way to the databases. Its querier has the bucket confirm a map, and its workers, on
//! any nodes, read on that or a later one.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::future::{OptionFuture, join};
use serde::{Deserialize, Serialize};
use treering_context::within;
use treering_core::{DatabaseId, KeySet, Query, Result, Selection, Signal, Survey, Timestamp};
use treering_engine::{Databases, Scope, Snapshot};
use treering_files::Cache;
use treering_map::{Lease, Map, MemberId, timers::READ_DEADLINE};

use super::{Node, reader::Reader};

/// What all reads of one query have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Basis {
    /// From this generation on, maps have all that the query must see.
    generation: u64,
    /// See [`Query::retention_present`].
    present: Timestamp,
}

/// The databases, on a node whose map has reached a query's [`Basis`].
pub struct Reading {
    node: Node,
    present: Timestamp,
    /// The keys that the task was to read.
    keys: KeySet,
    /// Followers are asked before the owners, and this node's own first.
    spares_owners: bool,
    /// A follower here could not catch up with its owner in time, so the owner would have to copy its records.
    pub is_behind: bool,
}

impl Node {
    /// Runs `read`, perhaps twice, so that it sees all that was acknowledged before `query` came.
    pub async fn read<T, F: Future<Output = Result<T>>>(
        &self,
        query: &Query,
        read: impl Fn(Basis) -> F,
    ) -> Result<T> {
        // In whole seconds, or no two queries that reach the floor could share a result.
        let present = || Timestamp::from_secs(self.0.cx.age(&self.map()).present.millis() / 1000);
        let basis = |generation| Basis {
            generation,
            present: *query.retention_present().get_or_init(present),
        };
        if let Some(&confirmed) = query.confirmed_generation().get() {
            return read(basis(confirmed)).await;
        }
        let read = |map: Arc<Map>| {
            let reading = read(basis(map.changed));
            async move { Ok((reading.await?, map.changed)) }
        };
        let (outcome, confirmed) = self.0.cx.on_current_map(read).await?;
        query.confirmed_generation().get_or_init(|| confirmed);
        Ok(outcome)
    }

    /// This node's clock, unless most others say that it is wrong.
    pub fn corrected_time(&self) -> Timestamp {
        self.0.cx.env.clock.wall().plus_nanos(self.0.membership.clock_correction_nanos())
    }

    /// The lease that serves a database, which is its standby's if that is known to have taken over.
    pub fn owner(&self, database: DatabaseId) -> Option<Lease> {
        self.0.cx.view.owner(database)
    }

    /// Ends once `member` fails to answer a ping.
    pub async fn until_silent(&self, member: MemberId) {
        self.0.reader.probes.until_silent(&self.0.cx, member).await;
    }

    /// Those of the databases of which this node runs a follower, with whether each is warm.
    pub fn followed(&self, databases: &[DatabaseId]) -> Vec<(DatabaseId, bool)> {
        let followers =
            databases.iter().filter_map(|&id| Some((id, self.0.writer.followers.get(id)?)));
        let running = followers.filter(|(_, follower)| !follower.is_stopped());
        running.map(|(id, follower)| (id, follower.is_warm())).collect()
    }

    /// Counts what a task has used against the current databases with its keys, of those that it has `read`.
    pub fn note_query_cost(
        &self,
        read: &BTreeSet<DatabaseId>,
        keys: &KeySet,
        used: Duration,
        has_queued: bool,
    ) {
        let map = self.map();
        let read = read.iter().filter_map(|&id| map.database(id));
        let read = read
            .filter(|database| database.is_current(&map) && keys.overlaps(database.bounds.keys));
        let ids = Vec::from_iter(read.map(|database| database.id));
        self.0.writer.demand.add(&ids, used, self.0.cx.now());
        if has_queued {
            self.0.writer.spilled.add(&ids, used, self.0.cx.now());
        }
    }

    /// Begins a task on some `keys`, which asks their owners. This mostly waits, and computes next to nothing.
    pub async fn reading(&self, basis: Basis, keys: &KeySet) -> Result<Reading> {
        self.begin_task(basis, keys, None).await
    }

    /// Begins a task that asks followers first, once this node's own have caught up with the `signal` of
    /// these `databases`.
    pub async fn reading_from_followers(
        &self,
        basis: Basis,
        keys: &KeySet,
        (databases, signal): (&[DatabaseId], Signal),
    ) -> Result<Reading> {
        self.begin_task(basis, keys, Some((databases, signal))).await
    }

    async fn begin_task(
        &self,
        Basis { generation, present }: Basis,
        keys: &KeySet,
        followed: Option<(&[DatabaseId], Signal)>,
    ) -> Result<Reading> {
        let reached = self.0.cx.view.poll_until(|seen| seen.map.generation >= generation);
        let map = within(READ_DEADLINE, "the map that the querier has", reached).await?;
        let positions = &self.0.reader.positions;
        let awaited = followed.map_or(&[][..], |(databases, _)| databases);
        let has_keys = |id| map.database(id).is_none_or(|found| keys.overlaps(found.bounds.keys));
        positions.outdate(|id| !awaited.contains(&id) && has_keys(id));
        let caught_up = followed.map(|(databases, signal)| positions.begin_task(databases, signal));
        let ((), caught_up) =
            join(self.0.writer.begin_task(keys), OptionFuture::from(caught_up)).await;
        Ok(Reading {
            node: self.clone(),
            present,
            keys: keys.clone(),
            spares_owners: followed.is_some(),
            is_behind: caught_up == Some(false),
        })
    }
}

impl Reading {
    /// On this, another node sees all that this one has seen so far, which may be more than the
    /// query must. Cached results, and queries that share its run, rest on that.
    pub fn basis(&self) -> Basis {
        Basis { generation: self.node.map().changed, present: self.present }
    }

    /// A read beyond the task's keys has had no proof.
    fn reader_of(&self, keys: &KeySet) -> &Reader {
        if keys.intersect(&self.keys) != *keys {
            self.node.0.writer.note_arrival();
            self.node.0.reader.positions.outdate(|_| true);
        }
        &self.node.0.reader
    }
}

#[async_trait]
impl Databases for Reading {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        self.reader_of(&selection.keys)
            .snapshots(query, selection, self.present, self.spares_owners)
            .await
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        let reader = self.reader_of(&scope.keys);
        reader.changes(query, scope, self.present, self.spares_owners).await.map(Some)
    }

    fn cache(&self) -> Option<Cache> {
        Some(self.node.0.cx.env.cache.clone())
    }
}

#[async_trait]
impl Databases for Node {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let selection = &selection;
        let read = |basis| async move {
            self.reading(basis, &selection.keys).await?.snapshots(query, selection.clone()).await
        };
        self.read(query, read).await
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        self.read(query, |basis| async move {
            self.reading(basis, &scope.keys).await?.changes(query, scope).await
        })
        .await
    }
}
