//! The series that one part or record brings to a table, on their way into the index of labels.
//!
//! Indexing labels is the dearest step of a new series, so a write does it after it has let go of the
//! table. Whatever needs the labels sooner, as a freeze does, finishes that step itself or waits for it.

use std::sync::Arc;

use parking_lot::Mutex;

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
    work: Mutex<Option<(Arc<Postings>, Vec<Definitions>)>>,
}

impl Indexing {
    pub fn new(postings: Arc<Postings>, definitions: Vec<Definitions>) -> Arc<Self> {
        Arc::new(Self { work: Mutex::new(Some((postings, definitions))) })
    }

    /// Returns once the series are in the index, whichever thread put them there.
    pub fn finish(&self) {
        let mut work = self.work.lock();
        if let Some((postings, definitions)) = work.take() {
            definitions.iter().for_each(|definitions| postings.add(definitions));
        }
    }
}
