//! The series that one part or record brings to a table, on their way into the index of labels.
//!
//! Indexing labels is the dearest step of a new series, so a write or a replay does it after it has let go of the
//! table. Whatever needs the labels sooner, as a freeze does, finishes that step itself or waits for it.

use std::{collections::VecDeque, sync::Arc};

use treering_core::budget::Lock;

use super::postings::Postings;
use crate::{
    id::Id,
    identity::{ShortHash, Variant, pack_stored},
    symbols::Symbols,
};

/// What a table needs to add a series.
#[derive(Clone, Copy)]
pub struct Definition {
    pub id: Id,
    /// The time of its first sample.
    pub first_ms: i64,
    pub variant: Variant,
    /// The series' [`crate::identity::series_hash`].
    pub hash: u128,
    /// See [`ShortHash::shown_for`].
    pub shown: Option<ShortHash>,
    /// The series' position in [`Definitions::symbols`].
    pub labels: u32,
}

/// Some new series of one tenant.
#[derive(Default)]
pub struct Definitions {
    pub tenant: String,
    /// May have the labels of other series too.
    pub symbols: Symbols,
    pub series: Vec<Definition>,
}

impl Definitions {
    /// A series in stored form, with its variant.
    pub fn stored(&self, series: &Definition) -> String {
        let mut stored = String::new();
        pack_stored(&mut stored, &self.tenant, self.symbols.to_labels(series.labels).packed());
        series.variant.mark(&mut stored);
        stored
    }
}

/// One record's new series, which have their ids, and may not yet be in their generation's index.
pub struct Indexing {
    /// Locked for as long as the work takes, and empty afterwards.
    work: Lock<Option<Work>>,
}

struct Work {
    postings: Arc<Postings>,
    definitions: Arc<[Definitions]>,
}

impl Indexing {
    pub fn new(postings: Arc<Postings>, definitions: Arc<[Definitions]>) -> Arc<Self> {
        Arc::new(Self { work: Lock::new(Some(Work { postings, definitions })) })
    }

    /// Returns once the series are in the index, whichever thread put them there.
    pub fn finish(&self) {
        Self::run(&mut self.work.lock());
    }

    /// Returns false if another thread is at it.
    fn try_finish(&self) -> bool {
        self.work.try_lock().map(|mut work| Self::run(&mut work)).is_some()
    }

    fn run(work: &mut Option<Work>) {
        if let Some(Work { postings, definitions }) = work.take() {
            definitions.iter().for_each(|definitions| postings.add(definitions));
        }
    }
}

/// What a replay's serial steps have left for the threads that prepare its later records, or else for the
/// next reader.
#[derive(Default)]
pub struct Backlog(Lock<VecDeque<Arc<Indexing>>>);

impl Backlog {
    pub fn push(&self, indexing: Arc<Indexing>) {
        self.0.lock().push_back(indexing);
    }

    /// Does the work that is there, unless another thread has begun it.
    pub fn help(&self) {
        self.work_off(Indexing::try_finish);
    }

    /// Returns once all that was pushed before the call is in the index.
    pub fn finish(&self) {
        self.work_off(|indexing| {
            indexing.finish();
            true
        });
    }

    /// An entry stays until it is finished, so that no other thread takes it to be.
    fn work_off(&self, finish: impl Fn(&Indexing) -> bool) {
        let count = self.0.lock().len();
        for _ in 0..count {
            let oldest = self.0.lock().front().cloned();
            let Some(oldest) = oldest.filter(|oldest| finish(oldest)) else { return };
            let mut all = self.0.lock();
            if all.front().is_some_and(|front| Arc::ptr_eq(front, &oldest)) {
                all.pop_front();
            }
        }
    }
}
