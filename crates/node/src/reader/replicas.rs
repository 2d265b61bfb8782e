//! Reading a database's unflushed records from a follower, here or on another node.

use bytes::Bytes;
use treering_core::{DatabaseId, Error, Query, Result, Selection, wire};
use treering_database::{Shown, manifest::Delta};
use treering_map::message::{Listed, Request};

use super::{Contents, Reader, unflushed};

impl Reader {
    /// Gives `None` unless this node follows the database, and keeps up.
    pub(super) async fn read_as_follower(
        &self,
        id: DatabaseId,
        selection: &Selection,
        query: &Query,
    ) -> Option<Result<Contents>> {
        let read = |shown: Shown| {
            Contents::of(
                &self.cx,
                (shown.table.clone(), move || shown.manifest()),
                selection,
                query,
            )
        };
        self.positions.look((id, selection.signal), read).await
    }

    /// Reads a local follower for a reader elsewhere, which may have the list of files already.
    pub async fn follow_for_other(
        &self,
        id: DatabaseId,
        selection: &Selection,
        known_version: Option<u64>,
    ) -> Result<(Listed, Bytes)> {
        let read = |shown: Shown| async move {
            let records =
                unflushed(&self.cx, shown.table.clone(), selection, &Query::guest()).await?;
            let manifest = shown.manifest();
            let entry = manifest.table(selection.signal);
            entry.check_whole(selection.time)?;
            let is_whole = known_version != Some(entry.version);
            let deltas = Vec::from_iter(is_whole.then(|| Delta::between(&[], entry.files.list())));
            let listed = Listed { version: entry.version, is_whole, deltas: wire::encode(&deltas) };
            Ok((listed, records))
        };
        self.positions.outdate(|followed| followed == id);
        let read = self.positions.look((id, selection.signal), read).await;
        read.unwrap_or_else(|| Err(Error::Stale(format!("this node is behind the owner of {id}"))))
    }

    /// Asks any one, and gives `None` if the owner must be asked after all.
    pub(super) async fn ask_follower(
        &self,
        database: DatabaseId,
        selection: &Selection,
        known_version: Option<u64>,
    ) -> Option<(Listed, Bytes)> {
        let cx = &self.cx;
        let map = self.cx.view.map();
        let others = Vec::from_iter(map.followers(database).filter(|&member| member != cx.id));
        let member = others[cx.random().checked_rem(others.len() as u64)? as usize];
        let generation = map.changed;
        let selection = selection.clone();
        let request = Request::ReadFollower { database, generation, selection, known_version };
        tokio::select! {
            biased;
            reply = cx.exchange(map.address(member)?, &request, None) => reply.ok(),
            () = self.probes.until_silent(cx, member) => None,
        }
    }
}
