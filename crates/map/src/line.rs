//! Which databases of successive epochs hold the same keys, and so belong on one node.
//!
//! A *line* is a database of the newest epoch with the earlier ones whose keys have passed to it. A
//! node that holds a whole line seeds it, and answers queries across its cutovers, with no call.

use treering_core::DatabaseId;

use crate::Map;

impl Map {
    /// The newest database of this one's line, by which the line is known.
    ///
    /// Ranges that were merged all join the line of the merged range. One that was split stays with its
    /// first piece, and each other piece begins a line.
    pub fn line_of(&self, id: DatabaseId) -> DatabaseId {
        let Some(index) = self.index_of(id.epoch) else { return id };
        self.epochs[index..].windows(2).fold(id, |earlier, pair| {
            let first = pair[0].firsts[earlier.range as usize];
            DatabaseId { epoch: pair[1].id, range: pair[1].range_of(first) as u32 }
        })
    }

    /// Whether some of a database's keys have another owner in the next epoch.
    pub fn is_scattered(&self, id: DatabaseId) -> bool {
        let Some((database, next)) = self.database(id).zip(self.epoch(id.epoch + 1)) else {
            return false;
        };
        let keys = database.bounds.keys;
        let heirs = &next.holdings[next.range_of(keys.first)..=next.range_of(keys.last)];
        heirs.iter().any(|heir| heir.owner() != database.holding.owner())
    }
}

#[cfg(test)]
mod tests {
    use treering_core::{Key, Timestamp};

    use super::*;
    use crate::Epoch;

    #[test]
    fn a_line_passes_through_splits_and_merges() {
        let mut map = Map::empty(0, [0; 32]);
        let cuts: [&[u64]; 3] = [&[0, 10, 20], &[0, 5, 10, 20], &[0, 5, 10]];
        for (id, firsts) in (0..).zip(cuts) {
            let firsts = firsts.iter().copied().map(Key).collect();
            map.epochs.push(Epoch::new(id, Timestamp(id.into()), firsts).into());
        }
        let lines = Vec::from_iter(map.databases().map(|database| map.line_of(database.id)));
        assert!(lines.iter().all(|line| line.epoch == 2));
        assert_eq!(
            Vec::from_iter(lines.iter().map(|line| line.range)),
            [0, 2, 2, 0, 1, 2, 2, 0, 1, 2]
        );
    }
}
