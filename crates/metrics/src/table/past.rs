//! Finds the ids that a series had before it was forgotten.
//!
//! A sample no later than the newest of any ended series may repeat one that is stored under such
//! an id. The answer is kept for the time around that sample, so a backfill asks seldom.

use foldhash::HashMap;
use treering_core::{FileMeta, Result};
use treering_files::Files;

use super::ending::Ended;
use crate::{
    id::Id,
    identity::ShortHash,
    life::Marks,
    samples::Millis,
    source::Source,
    stored::{self, Loss, StoredId, holds_orphans, unless_lost},
};

const LEAST_MARGIN_MS: i64 = 3_600_000;

struct Past {
    /// Every id that the series has ended with a sample in this time is in `ids`, with its check.
    searched: Millis,
    ids: Box<[(Id, u64)]>,
    /// The lives of the ended series that it [collides](super::collisions) with.
    rivals: Box<[Millis]>,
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

    /// Whether a series that has ended is known to have had the same stored labels at this time.
    pub fn is_taken(&self, hash: ShortHash, time_ms: i64) -> bool {
        let past = self.0.get(&hash);
        past.is_some_and(|past| past.rivals.iter().any(|life| life.contains(time_ms)))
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
    pub source: Source,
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
    Ended { forgotten_ms, unflushed }: Ended,
) -> Result<(Pasts, Vec<Loss>)> {
    let margin = (forgotten_ms.saturating_sub(time.first) / 8).max(LEAST_MARGIN_MS);
    let searched =
        Millis { first: time.first.saturating_sub(margin), last: time.last.saturating_add(margin) };
    questions.sort_unstable();
    questions.dedup();
    let series: Vec<_> =
        questions.iter().map(|question| (question.family, question.hash)).collect();
    let (found, losses) = stored::ids_by_hash(files, list, &series, searched).await?;
    let has_orphans = list.iter().any(holds_orphans);
    let has_rival = |(question, all): (&Question, &Vec<StoredId>)| {
        all.iter().any(|stored| question.source.collides_with(stored.source))
    };
    let mut marks = Marks::default();
    if questions.iter().zip(&found).any(has_rival) {
        marks = unless_lost(Marks::read(files, list).await)?.unwrap_or_default();
        for &(id, time_ms, mark) in unflushed.iter().flat_map(|some| some.iter()) {
            marks.add(id, time_ms, mark);
        }
    }
    let ended_life = |stored: &StoredId| {
        let last = marks.ended_ms.get(&stored.id).copied().unwrap_or(stored.life.last);
        (last < i64::MAX)
            .then(|| Millis { first: marks.first_ms(stored.id, stored.life.first), last })
    };
    let past = |(question, all): (&Question, Vec<StoredId>)| {
        let (rivals, same): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|stored| question.source.collides_with(stored.source));
        let earlier = same.iter().filter(|stored| Some(stored.id) != question.id);
        let mut ids = Vec::from_iter(earlier.map(|stored| (stored.id, stored.check)));
        if has_orphans {
            ids.extend(ids.clone().into_iter().map(|(id, check)| (id.orphaned(), check)));
        }
        let rivals = rivals.iter().filter_map(ended_life).collect();
        (question.hash, Past { searched, ids: ids.into(), rivals })
    };
    Ok((Pasts(questions.iter().zip(found).map(past).collect()), losses))
}
