//! Tidying a dormant database: its last compactions, and deleting the files that they replace
//! (`crates/model/src/keeper.rs`).
//!
//! A keeper has a token, but no log and no tables, so it changes no record. Queries meanwhile read the
//! manifest that the map names, and ask nobody. Any later owner's claim fences the keeper out.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use treering_bucket::Swap;
use treering_context::Lane;
use treering_core::{Error, FileMeta, Result, Signal};
use treering_engine::Phase;
use treering_map::{
    Dormant, layout,
    message::{Compaction, Target},
};

use super::{strays, sweep::unlisted_files};
use crate::{
    Shared,
    manifest::{Backup, Manifest, Stored, superseded},
    repair::claim_without_log,
    serve::compaction::swap_files,
};

const DELETE_AGAIN_AFTER: Duration = Duration::from_secs(30);

pub struct Keeper {
    shared: Arc<Shared>,
    target: Target,
    /// Held for the whole of a commit.
    stored: tokio::sync::Mutex<Stored>,
    /// The number of the first stem. A copy of the prefix that is put back repeats tokens, but not times.
    first_stem: u64,
    /// Every stem under which it has begun to write files.
    stems: Mutex<BTreeSet<String>>,
}

impl Keeper {
    /// Compacts a dormant database, deletes its litter, and returns what the map should then say of it.
    ///
    /// Before it deletes, it gives `report` a version which the map must name first. It fails if the database
    /// is not at rest, or is damaged: that takes an owner.
    pub async fn tidy(
        shared: Arc<Shared>,
        target: Target,
        report: impl FnOnce(Dormant),
    ) -> Result<Dormant> {
        let cx = shared.cx.clone();
        let id = target.database;
        let restless = || Error::Stale(format!("database {id} cannot be claimed at rest"));
        let claimed = claim_without_log(&cx, target).await.ok_or_else(restless)?;
        let mut backup =
            Backup { manifest: claimed.manifest.clone(), version: claimed.backup_version.clone() };
        let keeper = Self {
            shared,
            target,
            stored: claimed.into(),
            first_stem: cx.view.map().time.millis().unsigned_abs(),
            stems: Mutex::default(),
        };
        try_join_all(Signal::ALL.map(|signal| keeper.compact(signal))).await?;
        let manifest = keeper.manifest().await;
        if manifest.version != backup.manifest.version {
            backup.write(&cx.data, target, manifest.clone()).await?;
        }

        let list_litter = async || {
            let objects = cx.data.list(&layout::segments(id)).await?;
            let litter = unlisted_files(&objects, &manifest, target, &BTreeSet::new());
            Result::<Vec<_>>::Ok(litter.into_iter().cloned().collect())
        };
        if !list_litter().await?.is_empty() {
            report(Dormant { is_untidy: true, ..manifest.dormant() });
            cx.view.until(|map| map.has_noted(id, manifest.version)).await;
            sleep(cx.config.delete_after).await;
            // Fresh, in case the bucket was emptied and another cluster now uses these names.
            cx.view.fresh().await;
            while !cx.delete(list_litter().await?).await {
                sleep(DELETE_AGAIN_AFTER).await;
            }
        }
        keeper.stems.lock().clear();
        Ok(manifest.dormant())
    }

    async fn manifest(&self) -> Arc<Manifest> {
        self.stored.lock().await.manifest.clone()
    }

    /// Runs one signal's jobs until none is due, but for those of damaged files.
    async fn compact(&self, signal: Signal) -> Result<()> {
        let compactor = &self.shared.compactor;
        let database = self.target.database;
        let mut damaged = BTreeSet::new();
        loop {
            let list = self.manifest().await.table(signal).files.list().clone();
            let is_withheld = |file: &FileMeta| damaged.contains(&file.name);
            let jobs = compactor.plan(signal, &list, Phase::Closed, is_withheld);
            let Some(job) = jobs.into_iter().next() else { return Ok(()) };
            let inputs = job.inputs.clone();
            match compactor.run(Compaction { database, signal, job, stem: self.take_stem() }).await
            {
                Ok(outputs) => {
                    self.commit(signal, &inputs, outputs).await?;
                    compactor.note_committed(database, &inputs);
                }
                Err(to_blame) => damaged.extend(to_blame),
            }
        }
    }

    /// An error leaves the outcome unknown, and must end the keeper.
    async fn commit(
        &self,
        signal: Signal,
        inputs: &[FileMeta],
        outputs: Vec<FileMeta>,
    ) -> Result<()> {
        let bucket = &self.shared.cx.data;
        let id = self.target.database;
        let mut stored = self.stored.lock().await;
        let mut next = Manifest::clone(&stored.manifest);
        next.version += 1;
        swap_files(&mut next, signal, inputs, outputs);
        let table = &mut next.tables[signal as usize];
        table.version = next.version;
        if table.files.needs_new_base() {
            table.files.write_base(bucket, &layout::segments(id), &self.take_stem()).await?;
        }
        let path = layout::manifest(id);
        match bucket.swap(&path, stored.version.as_ref(), next.encode().into()).await? {
            Swap::Done(version) => stored.version = Some(version),
            Swap::Lost(_) => return Err(superseded(self.target)),
        }
        stored.manifest = Arc::new(next);
        Ok(())
    }

    fn take_stem(&self) -> String {
        let mut stems = self.stems.lock();
        let stem = format!("{}-{}", self.target.token.0, self.first_stem + stems.len() as u64);
        stems.insert(stem.clone());
        stem
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        let cx = &self.shared.cx;
        let stems = std::mem::take(self.stems.get_mut());
        if !stems.is_empty() {
            cx.spawn(Lane::Flush, strays::delete(cx.clone(), self.target, stems));
        }
    }
}
