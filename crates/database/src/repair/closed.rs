//! A table whose files cannot be loaded, in a database whose other tables go on.
//!
//! It is never flushed or compacted, so the database keeps all that it would need to open it, and
//! does not become dormant.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use treering_core::{Error, FileList, FileMeta, Query, Result, Selection, Signal};
use treering_engine::{Bounds, Log, Outcome, Table};
use treering_files::FileWriter;

use crate::{
    Database,
    repair::gaps::{FIRST_LOOK, LAST_LOOK},
};

/// Answers everything with the error that names the damage.
pub(crate) struct Closed(pub Error);

#[async_trait]
impl Table for Closed {
    async fn write(&self, _: Bytes, _: Bounds, _: &dyn Log) -> Result<Outcome> {
        Err(self.0.clone())
    }

    fn apply(&self, _: Bytes) -> Result<()> {
        Err(self.0.clone())
    }

    fn turn_follower(&self) -> bool {
        false
    }

    fn freeze(&self) {}

    async fn flush(&self, _: u64, _: &FileWriter) -> Result<Vec<FileMeta>> {
        Err(self.0.clone())
    }

    fn committed(&self, _: FileList, _: bool) {}

    async fn unflushed(&self, _: &Selection, _: &Query) -> Result<Bytes> {
        Err(self.0.clone())
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

impl Database {
    /// Ends the database once the table's files can be loaded, so that it is opened anew.
    pub(crate) async fn await_repair(self: Arc<Self>, signal: Signal) -> Result<()> {
        let cx = &self.cx;
        let database = self.target.database;
        let mut retry_after = FIRST_LOOK;
        loop {
            cx.count(|counters| counters.databases_failed += 1);
            // The next epoch's database will take this signal's records again.
            cx.ask_to_end_epoch(database.epoch);
            tokio::time::sleep(retry_after).await;
            let list = self.manifest().table(signal).files.list().clone();
            let Err(error) = cx.engine(signal).open(cx.files(database), list).await else {
                return Err(Error::Stale(format!("its {} can be read again", signal.as_str())));
            };
            tracing::error!(%database, signal = signal.as_str(), %error, "a table stays closed");
            retry_after = (retry_after * 2).min(LAST_LOOK);
        }
    }
}
