//! What one write has learnt from the files about its doubtful rows.
//!
//! A row that only a lost file could contradict is taken for new, since its sender would send
//! nothing else until it had an answer. If the file comes back, readers show the older value once.

use foldhash::{HashMap, HashSet};
use treering_core::{FileMeta, Files, Result, Timestamp};

use super::past::Pasts;
use crate::{
    histogram::Flat,
    id::Id,
    part::Row,
    row::Sample,
    samples::Millis,
    stored::{FetchBudget, visit_points},
};

/// A row that may be stored under an id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Doubt {
    pub id: Id,
    pub time_ms: i64,
    pub row: u32,
}

#[derive(Default)]
pub struct Findings {
    /// Each of these files has been searched for each of these doubts.
    read: Vec<String>,
    asked: HashSet<Doubt>,
    /// By row: whether the stored sample has the same value.
    pub stored: HashMap<u32, bool>,
    /// Pasts that were found while a file of labels was lost, and so serve no other write.
    pub partial: Pasts,
    /// How many sweeps the table had had by then.
    pub sweeps: u64,
}

impl Findings {
    /// The files that may hold a doubtful row and have not been searched for it. Other writes and
    /// sweeps can make more rows doubtful while files are read.
    pub fn unread(&self, list: &[FileMeta], doubts: &[Doubt]) -> Vec<FileMeta> {
        if doubts.is_empty() {
            return Vec::new();
        }
        let all = doubts.iter().fold(Millis::EMPTY, |all, own| all.include(own.time_ms)).range();
        let new = Vec::from_iter(doubts.iter().filter(|own| !self.asked.contains(own)).copied());
        let is_unread = |file: &&FileMeta| {
            let open = if self.read.contains(&file.name) { &new } else { doubts };
            open.iter().any(|doubt| file.time.contains(Timestamp::from_millis(doubt.time_ms)))
        };
        let near = list.iter().filter(|file| file.records > 0 && file.time.overlaps(all));
        near.filter(is_unread).cloned().collect()
    }

    /// Looks doubts up in the files that [`Self::unread`] gave for them.
    pub async fn read(
        &mut self,
        (files, budget): (&Files, &FetchBudget),
        list: Vec<FileMeta>,
        mut doubts: Vec<Doubt>,
        rows: &[Row],
    ) -> Result<()> {
        doubts.sort_unstable();
        let points = Vec::from_iter(doubts.iter().map(|doubt| (doubt.id, doubt.time_ms)));
        let mut note = |at: usize, stored: Sample| {
            let row = doubts[at].row;
            self.stored.entry(row).or_insert_with(|| stored.same(&rows[row as usize].sample));
        };
        let float = |at, value: f64| note(at, Sample::Float(value));
        visit_points(files, &list, &points, budget, float).await?;
        let histogram = |at, flat: Flat| note(at, Sample::Histogram(flat));
        visit_points(files, &list, &points, budget, histogram).await?;
        self.read.extend(list.into_iter().map(|file| file.name));
        self.asked = doubts.into_iter().collect();
        Ok(())
    }
}
