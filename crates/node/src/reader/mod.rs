//! The querier's side of a read: a snapshot of each database, from its owner or from the bucket.

mod archived;
mod contents;
mod holes;
mod ownerless;
mod positions;
mod probes;
mod replicas;
mod unconfirmed;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub(crate) use contents::{Contents, unflushed};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
pub(crate) use ownerless::is_served;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use treering_context::{Context, Lane};
use treering_coordinator::Candidate;
use treering_core::{
    Changes, Cutoffs, DatabaseId, Erased, Error, Extent, FileList, Query, Result, Selection,
    Signal, Survey, Territory, TimeRange, Timestamp, policy::Age, wire,
};
use treering_database::manifest::{Delta, Manifest, Stored, TableEntry, distrusting_old_indexes};
use treering_engine::{Bounds, Scope, Snapshot};
use treering_map::{
    Holding, Lease, Map, Placement,
    message::{Listed, Request, Target},
    safeguard::{self, Safeguard},
    timers::READ_DEADLINE,
};

use crate::{membership::Membership, owners::Attempts, writer::Writer};

const PARALLEL_DATABASES: usize = 512;
const CUT_CHECK: Duration = Duration::from_millis(500);

/// Each signal's last file list from a database's owner, with its version.
type Lists = [Option<(u64, FileList)>; 3];

pub(crate) struct Reader {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    membership: Arc<Membership>,
    /// With the generation of the map by which it was last pruned.
    known: Mutex<(u64, BTreeMap<DatabaseId, Lists>)>,
    ownerless: ownerless::Looks,
    pub positions: positions::Positions,
    pub probes: probes::Probes,
}

impl Reader {
    pub fn new(cx: Arc<Context>, writer: Arc<Writer>, membership: Arc<Membership>) -> Self {
        Self {
            cx,
            positions: positions::Positions::new(writer.clone()),
            writer,
            membership,
            known: Default::default(),
            ownerless: Default::default(),
            probes: Default::default(),
        }
    }

    pub async fn snapshots(
        &self,
        query: &Query,
        mut selection: Selection,
        present: Timestamp,
        spares_owners: bool,
    ) -> Result<Vec<Snapshot>> {
        let map = self.cx.fresh_map().await?;
        let policy = self.cx.policy(&map).await?;
        let state = &map.policy;
        let age = Age { stored: state.aged, present };
        let floor = policy.erased(&selection.tenant, selection.signal, age).floor;
        let retained = TimeRange::new(map.retained_from(present).max(floor), Timestamp::MAX);
        query.record(|stats| stats.note_floor(retained.start));
        // An owner may send only some of the records that match, and none of those may be expired.
        selection.time = selection.time.intersect(retained);
        unconfirmed::check(&policy, &map, age, &selection)?;
        self.note_holes(query, &map, (selection.signal, &selection.keys), selection.time).await?;
        self.forget_unowned(&map);
        let databases = archived::unpruned(&self.cx, query, &map, &selection).await;
        query.record(|stats| stats.databases.extend(databases.iter().map(|found| found.id)));
        let snapshots: Vec<Snapshot> = stream::iter(databases)
            .map(|database| {
                let is_purged = |version| state.is_done_in(database.id, version);
                let hidden = policy.hidden(&selection, age, is_purged);
                let hidden = query.confinement().hide(&selection.tenant, hidden);
                self.snapshot(query, &selection, (database, spares_owners), retained, hidden)
            })
            .buffered(PARALLEL_DATABASES)
            .try_collect()
            .await?;
        // From here on each engine charges what it keeps.
        query.release(snapshots.iter().map(|snapshot| snapshot.unflushed.len()).sum());
        Ok(snapshots)
    }

    async fn snapshot(
        &self,
        query: &Query,
        selection: &Selection,
        (database, spares_owner): (Placement, bool),
        retained: TimeRange,
        (erased, is_purged): (Erased, bool),
    ) -> Result<Snapshot> {
        let traces = erased.traces();
        let narrowed = (!traces.is_empty())
            .then(|| Selection { keys: selection.keys.without(&traces), ..selection.clone() });
        let selection = narrowed.as_ref().unwrap_or(selection);
        let id = database.id;
        let stored = |table: &TableEntry| {
            table.check_whole(selection.time)?;
            Ok(Contents { list: table.files.list().clone(), ..Contents::default() })
        };
        let owned = |lease, target| self.ask_owner(lease, target, selection, query, spares_owner);
        let Contents { list, unflushed, view } =
            self.ask(Some(query), id, (selection.signal, selection.time), stored, owned).await?;
        query.charge(unflushed.len())?;
        let engine = &**self.cx.engine(selection.signal);
        let list = distrusting_old_indexes(list, engine, &self.cx.view.map());
        // Readers of files never see the selection, and learn of the floor from this alone.
        let time = database.bounds.time.intersect(retained);
        let bounds = Bounds { time, ..database.bounds };
        let files = self.cx.files(id);
        Ok(Snapshot {
            database: id,
            bounds,
            erased,
            is_purged,
            files: files.for_query(query),
            list,
            unflushed,
            view,
        })
    }

    pub async fn changes(
        &self,
        query: &Query,
        scope: &Scope,
        present: Timestamp,
        spares_owners: bool,
    ) -> Result<Survey> {
        let of = move |id| async move {
            if spares_owners && let Some(changes) = self.positions.changes(id, scope.signal).await {
                return Ok((id, changes));
            }
            let changes = self.changes_of(Some(query), id, (scope.signal, scope.time)).await?;
            Result::<_>::Ok((id, changes))
        };
        let map = self.cx.fresh_map().await?;
        let (ids, mut databases) = archived::split(&map, scope);
        let looks = stream::iter(ids).map(of).buffered(PARALLEL_DATABASES);
        databases.extend(looks.try_collect::<Vec<_>>().await?);
        let first_epoch = map.epochs.first().map_or(0, |epoch| epoch.id);
        let policy = self.cx.policy(&map).await?;
        // Times whose reads are refused count as expired, so that no cache answers for them.
        let age = Age { stored: map.policy.aged, present };
        let Erased { floor, erasures } =
            policy.erased(query.tenant(), scope.signal, age.present.max(age.stored));
        let floor =
            floor.max(unconfirmed::expired_below(&map, age)).max(map.retained_from(present));
        let time = scope.time.intersect(TimeRange::new(floor, Timestamp::MAX));
        self.note_holes(query, &map, (scope.signal, &scope.keys), time).await?;
        let ends = erasures.iter().map(|erasure| erasure.time.end).collect();
        let cutoffs = Cutoffs { erased_by: policy.terms(query.tenant()).erased_by, ends };
        let epochs = map.epochs_within(scope.time);
        let territories = epochs.flat_map(|index| map.databases_with(index, &scope.keys)).map(
            |Placement { id, bounds, .. }| Territory {
                database: id,
                keys: bounds.keys,
                time: bounds.time,
            },
        );
        Ok(Survey {
            time: scope.time,
            territories: territories.collect(),
            floor,
            first_epoch,
            databases,
            cutoffs,
        })
    }

    /// As of this node's map or a later one. It wakes no database that is rightly dormant.
    pub async fn changes_of(
        &self,
        query: Option<&Query>,
        id: DatabaseId,
        wanted @ (signal, _): (Signal, TimeRange),
    ) -> Result<Changes> {
        if query.is_none() {
            self.writer.note_arrival();
        }
        let owned = move |lease: Lease, target| async move {
            if lease.member == self.cx.id {
                return self.writer.changes(target, signal).await;
            }
            let request =
                Request::Changes { target, known: self.cx.view.map().holding(id), signal };
            let cx = self.cx.clone();
            let address = self.address(lease, target)?;
            // Apart from the query, or a task that has left a busy owner would wait in its queue again.
            let call = async move { cx.exchange(&address, &request, None).await };
            let ((), changes) = self.cx.run(Lane::Control, call).await?;
            wire::decode::<Changes>(&changes)
        };
        let changes = self.ask(query, id, wanted, |table| Ok(table.changes.clone()), owned).await?;
        self.positions.outdate(|followed| followed == id);
        Ok(changes)
    }

    /// Asks a database's owner, unless its manifest has all the `wanted` records.
    ///
    /// The caller has seen a fresh map since the query began, so any later map will do as well.
    async fn ask<T, F: Future<Output = Result<T>>>(
        &self,
        query: Option<&Query>,
        id: DatabaseId,
        wanted: (Signal, TimeRange),
        stored: impl Fn(&TableEntry) -> Result<T>,
        owned: impl Fn(Lease, Target) -> F,
    ) -> Result<T> {
        // A request may be lost with its link, and the next can take another way.
        let attempt = |lease, target: Target| {
            timeout(READ_DEADLINE, owned(lease, target))
                .map(move |answer| answer.unwrap_or(Err(target.moved())))
        };
        let usual = async {
            let mut attempts = Attempts::new(&self.cx, id);
            loop {
                let map = self.cx.view.map();
                match map.holding(id) {
                    Some(Holding::Dormant(dormant)) => {
                        let manifest = self.manifest(id, dormant.manifest_version, query).await?;
                        if manifest.is_at_rest(dormant)
                            || !safeguard::holds(Safeguard::Confirmation)
                        {
                            return stored(manifest.table(wanted.0));
                        }
                        self.membership.ask_to_wake(id);
                    }
                    None => return stored(&TableEntry::default()),
                    Some(Holding::Vacant | Holding::Owned { .. }) => {}
                }
                if let Some(answer) = attempts.ask(&map, &attempt).await? {
                    return Ok(answer);
                }
            }
        };
        let without_owner = async {
            match self.ownerless.manifest_with(&self.cx, id, wanted).await {
                Some(manifest) => stored(manifest.table(wanted.0)),
                None => Err(self.until_hopeless(id).await),
            }
        };
        tokio::select! {
            biased;
            answer = usual => answer,
            answer = without_owner => answer,
        }
    }

    /// Ends once no owner that this node could read is to be expected. Another node may run the query.
    async fn until_hopeless(&self, id: DatabaseId) -> Error {
        let deadline = self.cx.now() + READ_DEADLINE;
        loop {
            sleep(CUT_CHECK).await;
            let map = self.cx.view.map();
            let needs_writer = !matches!(map.holding(id), Some(Holding::Dormant(_)));
            let has_none =
                map.members.values().all(|member| member.leaving || !member.roles.writer);
            if self.membership.is_gone() && needs_writer && (has_none || self.cx.now() >= deadline)
            {
                let cause = format!("this node is stopping, and no writer serves database {id}");
                return Error::Unavailable(cause);
            }
            // Others hear an owner that is only cut from this node, so no takeover will come.
            let address = map.holding(id).and_then(|holding| map.address(holding.owner()?));
            if let Some(address) = address.filter(|address| self.cx.links.is_cut(address)) {
                let local_address = &self.cx.config.address;
                return Error::Unavailable(format!(
                    "{local_address} cannot call {address}, which owns database {id}"
                ));
            }
        }
    }

    fn address(&self, lease: Lease, target: Target) -> Result<String> {
        self.cx.view.map().address(lease.member).map(Into::into).ok_or_else(|| target.moved())
    }

    async fn ask_owner(
        &self,
        lease: Lease,
        target: Target,
        selection: &Selection,
        query: &Query,
        spares_owner: bool,
    ) -> Result<Contents> {
        if lease.member == self.cx.id {
            return self.writer.read(target, selection, query).await;
        }
        let id = target.database;
        let signal = selection.signal;
        if spares_owner && let Some(contents) = self.read_as_follower(id, selection, query).await {
            return contents;
        }
        let (known_version, known) = self.with_list(id, signal, |list| list.clone()).unzip();
        let replicated = match spares_owner {
            true => self.ask_follower(id, selection, known_version).await,
            false => None,
        };
        let selection = selection.clone();
        let holding = self.cx.view.map().holding(id);
        let request = Request::Read { target, known: holding, selection, known_version };
        let (Listed { version, is_whole, deltas }, unflushed) = match replicated {
            Some(reply) => reply,
            None => self.cx.exchange(&self.address(lease, target)?, &request, None).await?,
        };
        // Another query may have brought it up to date meanwhile.
        let latest =
            self.with_list(id, signal, |list| list.clone().filter(|cached| cached.0 == version));
        let list = match latest {
            Some((_, list)) => list,
            None => {
                let deltas = wire::decode::<Vec<Delta>>(&deltas)?;
                let old = known.filter(|_| !is_whole);
                let list = deltas
                    .iter()
                    .try_fold(old.unwrap_or_default(), |old, delta| delta.apply(&old))?;
                self.with_list(id, signal, |known| *known = Some((version, list.clone())));
                list
            }
        };
        Ok(Contents { list, unflushed, view: None })
    }

    /// A dormant database's manifest. If it has been woken meanwhile a later version is found.
    pub async fn manifest(
        &self,
        id: DatabaseId,
        version: u64,
        query: Option<&Query>,
    ) -> Result<Arc<Manifest>> {
        // Never on disk: a bucket that is restored from a copy gives versions new meanings.
        let identity =
            u128::from(id.epoch) << 96 | u128::from(id.range) << 64 | u128::from(version);
        if let Some(manifest) = self.cx.env.cache.get(identity, Extent::default()) {
            return Ok(manifest);
        }
        let cx = self.cx.clone();
        let query = query.cloned();
        // Apart from the query, which may wait long for a core while others wait for this.
        let shared = async move {
            let load = async {
                query.inspect(|query| query.record(|stats| stats.requests += 1));
                Stored::at_least(&cx.data, id, version).await.map(Arc::unwrap_or_clone)
            };
            cx.env.cache.get_or_load(identity, Extent::default(), load).await
        };
        self.cx.run(Lane::Takeover, shared).await
    }

    fn with_list<R>(
        &self,
        id: DatabaseId,
        signal: Signal,
        action: impl FnOnce(&mut Option<(u64, FileList)>) -> R,
    ) -> R {
        action(&mut self.known.lock().1.entry(id).or_default()[signal as usize])
    }

    fn forget_unowned(&self, map: &Map) {
        let (pruned_by, known) = &mut *self.known.lock();
        if map.generation > *pruned_by {
            known.retain(|&id, _| map.holding(id).and_then(Holding::owner).is_some());
            *pruned_by = map.generation;
        }
    }
}
