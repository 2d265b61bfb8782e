//! What an owner answers to readers, to its databases' next owners, and to operators.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use object_store::path::Path;
use treering_context::{Lane, stopping};
use treering_core::{Changes, Query, Result, Selection, Signal, wire};
use treering_database::{Database, manifest::Delta, repair::gather_losses};
use treering_map::{
    layout,
    message::{Listed, Target},
};

use super::Writer;
use crate::reader::{Contents, unflushed};

impl Writer {
    /// Runs `look` so that it sees every record that was acknowledged before the last [arrival](Self::note_arrival),
    /// under this token or an earlier one. The querier has the bucket confirm that no later one had served, but for the standbys.
    pub(super) async fn look<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        target: Target,
        look: impl FnOnce(Arc<Database>) -> F,
    ) -> Result<T> {
        let tenure = self.tenure(target).await?;
        let database = tenure.serving().await?;
        database.confirmed().await?;
        self.prove(&tenure, &database).await?;
        let seen = look(database).await;
        if !self.cx.view.map().grants(target.database, target.token) {
            return Err(target.moved());
        }
        tenure.serving().await?;
        seen
    }

    /// For a reader in this process.
    pub async fn read(
        self: &Arc<Self>,
        target: Target,
        selection: &Selection,
        query: &Query,
    ) -> Result<Contents> {
        let read = |database: Arc<Database>| async move {
            let table = database.table(selection.signal);
            table.unpack().await?;
            Contents::of(&self.cx, (table, || database.manifest()), selection, query).await
        };
        self.look(target, read).await
    }

    /// For a reader elsewhere, which may have an earlier version of the list of files.
    pub async fn read_for_other(
        self: &Arc<Self>,
        target: Target,
        selection: Selection,
        known_version: Option<u64>,
        query: Query,
    ) -> Result<(Listed, Bytes)> {
        let read = |database: Arc<Database>| async move {
            let unflushed =
                unflushed(&self.cx, database.table(selection.signal), &selection, &query).await?;
            let manifest = database.manifest();
            let table = manifest.table(selection.signal);
            table.check_whole(selection.time)?;
            let deltas = known_version
                .and_then(|known| database.deltas_since(selection.signal, known, table));
            let is_whole = deltas.is_none();
            let deltas =
                deltas.unwrap_or_else(|| vec![Delta::between(&[], table.files.list()).into()]);
            Ok((
                Listed { version: table.version, is_whole, deltas: wire::encode(&deltas) },
                unflushed,
            ))
        };
        self.note_arrival();
        self.look(target, read).await
    }

    pub async fn changes(self: &Arc<Self>, target: Target, signal: Signal) -> Result<Changes> {
        self.look(target, |database| async move { Ok(database.changes(signal)) }).await
    }

    /// See [`Database::settle`].
    pub async fn settle(self: &Arc<Self>, target: Target, generation: u64) -> Result<()> {
        self.tenure(target).await?.serving().await?.settle(generation).await
    }

    pub fn is_serving(&self, target: Target) -> bool {
        self.tenures.lock().by_target.get(&target).is_some_and(|tenure| tenure.database().is_some())
    }

    /// Gives up a database, so that its successor need not seal the log.
    pub async fn release(&self, target: Target) {
        self.tenures.lock().by_target.get(&target).inspect(|tenure| tenure.give_up());
        self.shared.wal.until_released(target).await;
    }

    /// Says what went with a lost object, in each of this node's databases that needed it.
    pub async fn accept_loss(
        self: &Arc<Self>,
        generation: u64,
        object: &Path,
    ) -> Result<Vec<String>> {
        let map = self.cx.view.poll_until(|seen| seen.map.generation >= generation).await;
        self.follow(&map);
        let tenures = self.all_tenures();
        let only = layout::parse_database(object);
        let tenures =
            tenures.iter().filter(|tenure| only.is_none_or(|id| id == tenure.target.database));
        let losses = tenures.filter(|tenure| !tenure.is_following()).map(|tenure| {
            let tenure = tenure.clone();
            let object = object.clone();
            // To its end even if the caller leaves, since a commit must not be cut short.
            let (sender, outcome) = tokio::sync::oneshot::channel();
            self.cx.spawn(Lane::Flush, async move {
                let accept = async { tenure.serving().await?.accept_loss(&object).await };
                let _ = sender.send(tenure.stop.run_until_cancelled(accept).await);
            });
            async { outcome.await.ok().flatten().unwrap_or_else(|| Err(stopping())) }
        });
        gather_losses(join_all(losses).await)
    }
}
