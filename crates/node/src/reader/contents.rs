//! Reading a table in this process, whether it is an owner's or a follower's.

use std::sync::Arc;

use bytes::Bytes;
use treering_context::{Context, Lane};
use treering_core::{FileList, Query, Result, Selection};
use treering_database::manifest::Manifest;
use treering_engine::{Table, View};

/// One database's records of one signal.
#[derive(Default)]
pub(crate) struct Contents {
    pub list: FileList,
    pub unflushed: Bytes,
    pub view: Option<View>,
}

impl Contents {
    /// Takes the `manifest` after the table's records, so that a flush hides nothing.
    pub async fn of(
        cx: &Context,
        (table, manifest): (Arc<dyn Table>, impl FnOnce() -> Arc<Manifest>),
        selection: &Selection,
        query: &Query,
    ) -> Result<Self> {
        let view = table.view();
        let unflushed = match view {
            Some(_) => Bytes::new(),
            None => unflushed(cx, table, selection, query).await?,
        };
        let manifest = manifest();
        let entry = manifest.table(selection.signal);
        entry.check_whole(selection.time)?;
        Ok(Self { list: entry.files.list().clone(), unflushed, view })
    }
}

pub(crate) async fn unflushed(
    cx: &Context,
    table: Arc<dyn Table>,
    selection: &Selection,
    query: &Query,
) -> Result<Bytes> {
    let selection = selection.clone();
    let query = query.clone();
    cx.run(Lane::Queries, async move { table.unflushed(&selection, &query).await }).await
}
