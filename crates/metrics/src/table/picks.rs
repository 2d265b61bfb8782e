//! Finds a few series' rows among all the unflushed rows of their family, without reading the rest.
//!
//! Series get their ordinals in the order that they are first sent, and are sent in that order
//! again. So rows come in streaks of consecutive ordinals, and one shift tests a whole streak.

use super::{
    head::{Row, Rows},
    registry::Family,
};
use crate::identity::SignatureFilter;

const WORD_BITS: u32 = u32::BITS;
/// Shorter streaks than this on average are not worth their memory, once there are some.
const MIN_MEAN_ROWS: usize = 4;
const FREE_STREAKS: usize = 64;
const DENSE_ONE_IN: usize = 8;
const BATCH_ROWS: usize = 512;

/// The ordinals that a reader may want. Ordinals have gaps, so they share bits, and the reader
/// discards what passes in error.
pub struct Picks {
    words: Vec<u32>,
    /// So many are picked that reading every row is faster than finding them.
    is_dense: bool,
}

impl Picks {
    /// The newest members that may match, up to `most` of them.
    pub fn among(members: &Family, filter: &SignatureFilter, most: usize) -> Option<Self> {
        let words = vec![0; (members.ordinals.len() / 8).next_power_of_two()];
        let mut picks = Self { words, is_dense: false };
        let mut count = 0;
        for (index, &signature) in members.signatures.iter().enumerate().rev() {
            if filter.may_match(signature) {
                picks.insert(members.ordinals[index]);
                count += 1;
                if count == most {
                    break;
                }
            }
        }
        picks.is_dense = count * DENSE_ONE_IN >= members.ordinals.len();
        (count > 0).then_some(picks)
    }

    fn insert(&mut self, ordinal: u32) {
        let word = self.word(ordinal);
        self.words[word] |= 1 << (ordinal % WORD_BITS);
    }

    /// How many bits there are, which is a power of two.
    pub fn width(&self) -> usize {
        self.words.len() * WORD_BITS as usize
    }

    #[inline]
    fn word(&self, ordinal: u32) -> usize {
        (ordinal / WORD_BITS) as usize & (self.words.len() - 1)
    }

    #[inline]
    fn contains(&self, ordinal: u32) -> bool {
        self.words[self.word(ordinal)] >> (ordinal % WORD_BITS) & 1 != 0
    }

    /// A bit for each row of a streak, set if it is picked.
    #[inline]
    fn within(&self, Streak { ordinal, rows }: Streak) -> u64 {
        let word = |ordinal| u64::from(self.words[self.word(ordinal)]);
        let both = word(ordinal) | word(ordinal.wrapping_add(WORD_BITS)) << WORD_BITS;
        both >> (ordinal % WORD_BITS) & ((1 << rows) - 1)
    }
}

/// Up to [`WORD_BITS`] rows whose ordinals count up from this one.
#[derive(Clone, Copy)]
struct Streak {
    ordinal: u32,
    rows: u32,
}

/// Covers the start of a list of rows that is only appended to. Readers extend it, so that writes
/// pay nothing.
#[derive(Default)]
pub struct Streaks {
    list: Vec<Streak>,
    covered: usize,
}

impl Streaks {
    /// Visits the picked rows in order, each with its time. There may be fewer rows than in an
    /// earlier call.
    pub fn visit<V>(
        &mut self,
        (rows, times): Rows<'_, V>,
        picks: &Picks,
        mut visit: impl FnMut(&Row<V>, i64),
    ) {
        if picks.is_dense {
            let picked = rows.iter().filter(|row| picks.contains(row.ordinal));
            return picked.for_each(|row| visit(row, times[row.stamp as usize]));
        }
        let (mut batch, mut batch_times) = (Vec::new(), Vec::new());
        // Each row and each time is a cache miss. A loop that only loads lets them overlap.
        let mut drain = |batch: &mut Vec<&Row<V>>| {
            batch_times.extend(batch.iter().map(|row| times[row.stamp as usize]));
            batch
                .drain(..)
                .zip(batch_times.drain(..))
                .for_each(|(row, time_ms)| visit(row, time_ms));
        };
        self.extend(rows);
        let mut start = 0;
        for &streak in &self.list {
            let mut picked = picks.within(streak);
            while picked != 0 {
                batch.extend(rows.get(start + picked.trailing_zeros() as usize));
                picked &= picked - 1;
            }
            start += streak.rows as usize;
            if batch.len() >= BATCH_ROWS {
                drain(&mut batch);
            }
        }
        for rest in rows.get(self.covered..).unwrap_or_default().chunks(BATCH_ROWS) {
            drain(&mut batch);
            batch.extend(rest.iter().filter(|row| picks.contains(row.ordinal)));
        }
        drain(&mut batch);
    }

    fn extend<V>(&mut self, rows: &[Row<V>]) {
        let most = FREE_STREAKS + rows.len() / MIN_MEAN_ROWS;
        for &Row { ordinal, .. } in rows.iter().skip(self.covered) {
            if let Some(last) = self.list.last_mut()
                && last.rows < WORD_BITS
                && last.ordinal.wrapping_add(last.rows) == ordinal
            {
                last.rows += 1;
            } else if self.list.len() < most {
                self.list.push(Streak { ordinal, rows: 1 });
            } else {
                return;
            }
            self.covered += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn streaks_find_the_rows_that_a_plain_scan_does() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let (longest, base) =
                (random.random_range(1..80), [0, u32::MAX - 600][seed as usize % 2]);
            let (mut rows, mut streaks) = (Vec::new(), Streaks::default());
            for _ in 0..20 {
                for _ in 0..random.random_range(0..30) {
                    let first = base + random.random_range(0..500);
                    for ordinal in first..first + random.random_range(1..=longest) {
                        rows.push(Row { ordinal, stamp: 0, value: rows.len() });
                    }
                }
                let words = vec![0; 1 << random.random_range(0..6)];
                let mut picks = Picks { words, is_dense: random.random_ratio(1, 8) };
                let (width, mut bits) = (picks.width() as u32, Vec::new());
                for _ in 0..random.random_range(0..20) {
                    let ordinal = base + random.random_range(0..600);
                    picks.insert(ordinal);
                    bits.push(ordinal % width);
                }
                let (durable, mut found) =
                    (&rows[..random.random_range(0..=rows.len())], Vec::new());
                streaks.visit((durable, &[0]), &picks, |row, _| found.push(row.value));
                let picked = durable.iter().filter(|row| bits.contains(&(row.ordinal % width)));
                assert_eq!(found, picked.map(|row| row.value).collect::<Vec<_>>(), "seed {seed}");
            }
        }
    }
}
