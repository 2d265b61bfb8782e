//! What one write has learnt from the files about its doubtful rows.
//!
//! A row that a lost file or slot may contradict is not stored: once that was back, its value would
//! hide the row's.

use foldhash::{HashMap, HashSet};
use treering_core::{Error, FileMeta, Result, Timestamp};
use treering_files::Files;

use super::{past::Pasts, survey::Survey};
use crate::{
    histogram::Flat,
    id::Id,
    part::Row,
    row::Sample,
    samples::Millis,
    segment::last_times,
    stored::{FetchBudget, Loss, Reach, unless_lost, visit_points},
};

/// A row that may be stored under an id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Doubt {
    pub id: Id,
    pub time_ms: i64,
    pub row: u32,
    /// The id is another variant's, so no sample of it can be the row's first copy.
    pub is_foreign: bool,
}

/// How a row compares with the sample that its series has at its time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Repeat,
    OtherValue,
    OtherVariant,
}

impl Verdict {
    pub fn of(stored: &Sample, sent: &Sample, is_foreign: bool) -> Self {
        match is_foreign {
            true => Self::OtherVariant,
            false if stored.same(sent) => Self::Repeat,
            false => Self::OtherValue,
        }
    }
}

/// Each of these files has been searched for each of these doubts.
#[derive(Default)]
struct Search {
    read: Vec<String>,
    asked: HashSet<Doubt>,
}

/// Some doubts, and the files that may hold one and have not been searched for it.
pub struct Lookup {
    doubts: Vec<Doubt>,
    reach: Reach,
    list: Vec<FileMeta>,
}

#[derive(Default)]
pub struct Findings {
    /// By [`Reach`].
    searches: [Search; 2],
    /// The rows at whose times a sample is stored.
    pub stored: HashMap<u32, Verdict>,
    /// Pasts that were found while these files of labels were lost, and so serve no other write.
    pub partial: Pasts,
    pub lost_labels: Vec<Loss>,
    /// How many sweeps the table had had by then.
    pub sweeps: u64,
    lost_samples: Vec<Loss>,
    /// The rows that a lost file may contradict, each with the error that names it.
    pub unsure: HashMap<u32, Error>,
}

impl Findings {
    /// Starts over if a lost file has since been replaced or given up.
    pub fn follow(&mut self, list: &[FileMeta]) {
        if !self.lost_labels.iter().chain(&self.lost_samples).all(|loss| list.contains(&loss.file))
        {
            *self = Self::default();
        }
    }

    fn lost_labels_of(&self, doubt: &Doubt) -> Option<&Loss> {
        self.lost_labels.iter().find(|loss| loss.may_hold((doubt.id, doubt.time_ms)))
    }

    /// What is yet to be read for a survey. Other writes and sweeps can make more rows doubtful while
    /// files are read.
    pub fn next(&self, list: &[FileMeta], survey: &Survey) -> Option<Lookup> {
        // Without labels, any series with the prefix may be the row's, as may one of format 1 or an orphan.
        let blind = survey.blind.iter().filter(|doubt| self.lost_labels_of(doubt).is_some());
        let kin = |&doubt: &Doubt| {
            [doubt.id, Id { group: 0, ..doubt.id }, Id::MIN].map(|id| Doubt { id, ..doubt })
        };
        let blind = Vec::from_iter(blind.flat_map(kin));
        let by_id = self.unread(list, &survey.doubts, Reach::Id);
        by_id.or_else(|| self.unread(list, &blind, Reach::Prefix))
    }

    fn unread(&self, list: &[FileMeta], doubts: &[Doubt], reach: Reach) -> Option<Lookup> {
        if doubts.is_empty() {
            return None;
        }
        let Search { read, asked } = &self.searches[reach as usize];
        let all =
            doubts.iter().fold(Millis::EMPTY, |all, doubt| all.include(doubt.time_ms)).range();
        let new = Vec::from_iter(doubts.iter().filter(|doubt| !asked.contains(doubt)).copied());
        let is_unread = |file: &&FileMeta| {
            let open = if read.contains(&file.name) { &new } else { doubts };
            open.iter().any(|doubt| file.time.contains(Timestamp::from_millis(doubt.time_ms)))
        };
        let near = list.iter().filter(|file| file.records > 0 && file.time.overlaps(all));
        let list = Vec::from_iter(near.filter(is_unread).cloned());
        (!list.is_empty()).then(|| Lookup { doubts: doubts.to_vec(), reach, list })
    }

    pub async fn read(
        &mut self,
        (files, all, budget): (&Files, &[FileMeta], &FetchBudget),
        Lookup { mut doubts, reach, list }: Lookup,
        rows: &[Row],
    ) -> Result<()> {
        doubts.sort_unstable();
        let points = Vec::from_iter(doubts.iter().map(|doubt| (doubt.id, doubt.time_ms)));
        let mut note = |at: usize, stored: Sample| {
            let doubt = &doubts[at];
            if reach == Reach::Id {
                let verdict =
                    || Verdict::of(&stored, &rows[doubt.row as usize].sample, doubt.is_foreign);
                self.stored.entry(doubt.row).or_insert_with(verdict);
            } else {
                let loss = self.lost_labels_of(doubt).unwrap_or(&self.lost_labels[0]);
                self.unsure.insert(doubt.row, loss.error.clone());
            }
        };
        let points = (&points[..], reach);
        let float = |at, value| note(at, Sample::Float(value));
        let mut losses = visit_points(files, &list, points, budget, float).await?;
        let histogram = |at, flat: Flat| note(at, Sample::Histogram(flat));
        losses.extend(visit_points(files, &list, points, budget, histogram).await?);
        for (loss, mut held) in losses {
            if reach == Reach::Id
                && let Some(Some(may_hold)) =
                    unless_lost(last_times::may_hold(files, (&loss.file, all), points.0).await)?
            {
                held.retain(|&at| may_hold[at]);
            }
            self.unsure.extend(held.into_iter().map(|at| (doubts[at].row, loss.error.clone())));
            self.lost_samples.push(loss);
        }
        let search = &mut self.searches[reach as usize];
        search.read.extend(list.into_iter().map(|file| file.name));
        search.asked = doubts.into_iter().collect();
        Ok(())
    }

    /// Notes the rows that a gap may contradict, which are all those of its times.
    pub fn note_gap(&mut self, rows: &[Row], (time, error): &(Millis, Error)) {
        let rows = (0..).zip(rows).filter(|(_, row)| time.contains(row.time_ms));
        self.unsure.extend(rows.map(|(at, _)| (at, error.clone())));
    }

    /// Notes the rows that an unflushed orphan may contradict, given the last time that has any.
    pub fn note_orphans(&mut self, survey: &Survey, (until_ms, error): &(i64, Error)) {
        let rows = survey.blind.iter().filter(|doubt| doubt.time_ms <= *until_ms);
        self.unsure.extend(rows.map(|doubt| (doubt.row, error.clone())));
    }
}
