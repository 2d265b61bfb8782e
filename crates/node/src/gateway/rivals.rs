//! Asks earlier epochs whether another source holds a relabelled series.
//!
//! A source holds its series for [`SOURCE_HOLD`] after its last sample, which may lie before a cutover.
//! So when an owner asks for the labels of a row that is dated that soon after its epoch began, the
//! databases of that time judge the row first. Each hands its verdicts on to the next, which may have
//! seen the holder end. A series that was seeded, and has no rival, is never asked about.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::Instant;
use treering_core::{
    Batch, DatabaseId, Key, Reason, Result, TimeRange, Timestamp, nanos, relabel::SOURCE_HOLD,
};
use treering_engine::Rivalry;
use treering_map::Map;
use treering_wal::Packed;

use super::{Gateway, Part, bundle::pack};

/// The epochs before a part's own in which a holder's last sample may lie, oldest first.
pub(super) fn earlier_epochs(map: &Map, batch: &dyn Batch, part: &Part<'_>) -> Vec<usize> {
    if !batch.may_collide() {
        return Vec::new();
    }
    let held_since = part.oldest.plus_nanos(-nanos(SOURCE_HOLD));
    let epochs = map.epochs_within(TimeRange::new(held_since, part.oldest));
    epochs.filter(|&index| map.epochs[index].id < part.database.epoch).collect()
}

/// The positions and keys of the rows that share a key with one whose labels the owner wants. Those are all
/// rows of its series, and of its rivals.
fn in_doubt(batch: &dyn Batch, part: &Part<'_>) -> Vec<(u32, Key)> {
    let keys = part.rows.iter().map(|&row| batch.places()[row as usize].0);
    let rows = Vec::from_iter((0..).zip(keys));
    let wanted = BTreeSet::from_iter(part.complete.iter().map(|&at| rows[at as usize].1));
    rows.into_iter().filter(|(_, key)| wanted.contains(key)).collect()
}

impl Gateway {
    /// Adds to a part, which has just been given labels, the verdicts of earlier epochs.
    pub(super) async fn add_rivals(
        &self,
        batch: &dyn Batch,
        part: &mut Part<'_>,
        deadline: Instant,
    ) -> Result<()> {
        let map = self.cx.view.map();
        let epochs = earlier_epochs(&map, batch, part);
        if epochs.is_empty() {
            return Ok(());
        }
        let in_doubt = in_doubt(batch, part);
        // Positions in the part.
        let mut taken = Vec::new();
        for index in epochs {
            let epoch = &map.epochs[index];
            let mut by_range = BTreeMap::<_, Vec<_>>::new();
            for &(position, key) in &in_doubt {
                by_range.entry(epoch.range_of(key) as u32).or_default().push(position);
            }
            let questions = by_range.into_iter().map(|(range, positions)| {
                let database = DatabaseId { epoch: epoch.id, range };
                self.ask_for_rivals(batch, &part.rows, (database, positions), &taken, deadline)
            });
            taken = try_join_all(Vec::from_iter(questions)).await?.concat();
            taken.sort_unstable();
        }
        let rivalry = Rivalry { is_question: false, taken };
        if !rivalry.taken.is_empty()
            && let Some(plain) = self.encode_with(batch, (&part.rows, &part.complete), &rivalry)
        {
            part.encoded = pack(batch.signal(), plain, part.rows.len());
        }
        Ok(())
    }

    /// Returns those of some positions in `part_rows` whose series another source still holds at the
    /// end of a database. `taken` has those of which the epoch before it said so.
    async fn ask_for_rivals(
        &self,
        batch: &dyn Batch,
        part_rows: &[u32],
        (database, positions): (DatabaseId, Vec<u32>),
        taken: &[u32],
        deadline: Instant,
    ) -> Result<Vec<u32>> {
        let rows = Vec::from_iter(positions.iter().map(|&at| part_rows[at as usize]));
        let complete = Vec::from_iter(0..rows.len() as u32);
        let is_taken = |at: &u32| taken.binary_search(&positions[*at as usize]).is_ok();
        let taken = complete.iter().copied().filter(is_taken).collect();
        let rivalry = Rivalry { is_question: true, taken };
        let Some(plain) = self.encode_with(batch, (&rows, &complete), &rivalry) else {
            return Ok(Vec::new());
        };
        let question = Part {
            database,
            // Like seeds, it has no record, and so is joined with no other part.
            oldest: Timestamp::MAX,
            newest: Timestamp::MIN,
            encoded: Packed::of_rows(batch.signal(), plain, rows.len()),
            rows: rows.into(),
            digest: None,
            complete,
            journey: Default::default(),
        };
        let (refusals, _) = Box::pin(self.deliver(batch, question, None, deadline)).await?;
        let collisions = refusals.by_row().filter(|&(_, reason)| reason == Reason::Collision);
        let positions = collisions.filter_map(|(row, _)| part_rows.binary_search(&row).ok());
        Ok(positions.map(|at| at as u32).collect())
    }

    fn encode_with(
        &self,
        batch: &dyn Batch,
        (rows, complete): (&[u32], &[u32]),
        rivalry: &Rivalry,
    ) -> Option<Bytes> {
        self.cx.engine(batch.signal()).with_rivalry(batch.encode(rows, complete), rivalry)
    }
}
