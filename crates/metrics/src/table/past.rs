//! Finds the ids that a series had before it was forgotten.
//!
//! A sample no later than the newest of any ended series may repeat one that is stored under such
//! an id. The answer is kept for the time around that sample, so a backfill asks seldom.

use foldhash::HashMap;
use treering_core::{FileMeta, Files, Result};

use crate::{
    id::Id,
    identity::ShortHash,
    samples::Millis,
    stored::{self, Loss, holds_orphans},
};

const LEAST_MARGIN_MS: i64 = 3_600_000;

struct Past {
    /// Every id that the series has ended with a sample in this time is in `ids`, with its check.
    searched: Millis,
    ids: Box<[(Id, u64)]>,
}

#[derive(Default)]
pub struct Pasts(HashMap<ShortHash, Past>);

impl Pasts {
    /// The earlier ids that may have a sample at this time, if they are known.
    #[inline]
    pub fn ids(&self, hash: ShortHash, time_ms: i64) -> Option<&[(Id, u64)]> {
        let past = self.0.get(&hash).filter(|past| past.searched.contains(time_ms))?;
        Some(&past.ids)
    }

    pub fn extend(&mut self, found: Self) {
        self.0.extend(found.0);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(ShortHash) -> bool) {
        self.0.retain(|&hash, _| keep(hash));
        self.0.shrink_to(2 * self.0.len());
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(ShortHash, Past)>()
    }
}

/// A row whose series' past is not known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Question {
    pub family: u32,
    pub hash: ShortHash,
    /// The series' present id, if it has one.
    pub id: Option<Id>,
}

/// Searches the labels of the series that may have samples in `time`, and somewhat around it.
/// Also returns the files that could not be read.
pub async fn search(
    files: &Files,
    list: &[FileMeta],
    mut questions: Vec<Question>,
    time: Millis,
    forgotten_ms: i64,
) -> Result<(Pasts, Vec<Loss>)> {
    let margin = (forgotten_ms.saturating_sub(time.first) / 8).max(LEAST_MARGIN_MS);
    let searched =
        Millis { first: time.first.saturating_sub(margin), last: time.last.saturating_add(margin) };
    questions.sort_unstable();
    questions.dedup();
    let series: Vec<_> = questions.iter().map(|own| (own.family, own.hash)).collect();
    let (found, losses) = stored::ids_by_hash(files, list, &series, searched).await?;
    let has_orphans = list.iter().any(holds_orphans);
    let past = |(question, mut ids): (&Question, Vec<(Id, u64)>)| {
        ids.retain(|&(id, _)| Some(id) != question.id);
        if has_orphans {
            ids.extend(ids.clone().into_iter().map(|(id, check)| (id.orphaned(), check)));
        }
        (question.hash, Past { searched, ids: ids.into() })
    };
    Ok((Pasts(questions.iter().zip(found).map(past).collect()), losses))
}
