//! The series of the records that are on their way to the log.
//!
//! A table knows a series from the moment it admits it, but the record that defines it may never be
//! stored. So a freeze takes nothing of such a series: its labels and marks wait for the next.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashSet;

use super::{
    definitions::{Definitions, Indexing},
    postings::Postings,
    record,
};
use crate::id::Id;

/// In log order.
#[derive(Default)]
pub struct Unapplied(VecDeque<Defining>);

struct Defining {
    definitions: Arc<[Definitions]>,
    indexing: Arc<Indexing>,
    /// The table's next ordinal before it admitted the record.
    first_ordinal: u32,
}

/// Where a freeze parts what the log has from what it may never get.
#[derive(Default)]
pub struct Cut {
    /// The series whose labels are in a record that is not applied.
    waiting: HashSet<Id>,
    /// Above every ordinal that a file or an applied record has.
    stored_below: u32,
}

impl Cut {
    /// For a table that has no record on its way.
    pub fn below(next_ordinal: u32) -> Self {
        Self { waiting: HashSet::default(), stored_below: next_ordinal }
    }

    /// Whether a series' labels and marks belong to the freeze.
    pub fn takes(&self, id: Id) -> bool {
        let is_taken = !self.waiting.contains(&id);
        // An heir would give its ordinal to another series, or log its samples without labels.
        assert!(
            !is_taken || id.ordinal < self.stored_below,
            "a freeze holds {id:?}, which no stored slot defines"
        );
        is_taken
    }
}

impl Unapplied {
    /// Returns the work of putting the record's series in `postings`.
    pub fn add(
        &mut self,
        definitions: Vec<Definitions>,
        first_ordinal: u32,
        postings: Arc<Postings>,
    ) -> Arc<Indexing> {
        let definitions = Arc::<[Definitions]>::from(definitions);
        let indexing = Indexing::new(postings, definitions.clone());
        self.0.push_back(Defining { definitions, indexing: indexing.clone(), first_ordinal });
        indexing
    }

    /// Comes before the oldest record's samples are shown, which no query would find without labels.
    pub fn remove(&mut self, record: &[u8]) {
        if record::has_series(record) {
            self.0.pop_front().inspect(|oldest| oldest.indexing.finish());
        }
    }

    pub fn finish_indexing(&self) {
        self.0.iter().for_each(|record| record.indexing.finish());
    }

    pub fn cut(&self, next_ordinal: u32) -> Cut {
        let series = self.definitions().flat_map(|definitions| &definitions.series);
        Cut {
            waiting: series.map(|series| series.id).collect(),
            stored_below: self.0.front().map_or(next_ordinal, |oldest| oldest.first_ordinal),
        }
    }

    pub fn definitions(&self) -> impl Iterator<Item = &Definitions> {
        self.0.iter().flat_map(|record| record.definitions.iter())
    }
}
