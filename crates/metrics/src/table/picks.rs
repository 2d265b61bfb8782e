//! Finds a few series' rows among all the unflushed rows of their family, without reading the rest.
//!
//! Series get their ordinals in the order that they are first sent, and are sent in that order
//! again. So rows come in streaks of consecutive ordinals, and one shift tests a whole streak.

use std::ops::Range;

use super::{
    Filter,
    head::{Row, Rows},
    registry::Family,
};

const WORD_BITS: u32 = u32::BITS;
/// Shorter streaks than this on average are not worth their memory, once there are some.
const MIN_MEAN_ROWS: usize = 4;
const FREE_STREAKS: usize = 64;
const DENSE_ONE_IN: usize = 8;
const BATCH_ROWS: usize = 512;
/// Under a millisecond of reading rows or signatures.
const TURN_ROWS: usize = 64 << 10;

/// The ordinals that a reader may want. Ordinals have gaps, so they share bits, and the reader
/// discards what passes in error.
#[derive(Default)]
pub struct Picks {
    words: Vec<u32>,
    count: usize,
    /// Members from this ordinal on have been looked at.
    lowest: Option<u32>,
    /// So many are picked that reading every row is faster than finding them.
    is_dense: bool,
}

impl Picks {
    /// Picks the newest members that may match, up to `most`, a turn's worth at a time. Members
    /// may come and go between turns. Returns whether any are left to look at.
    pub fn add(&mut self, members: &Family, filter: &Filter, most: usize) -> bool {
        let ordinals = &members.ordinals;
        let mut lowest = *self.lowest.get_or_insert_with(|| {
            self.words = vec![0; (ordinals.len() / 8).next_power_of_two()];
            u32::MAX
        });
        let Filter { signatures, named, .. } = filter;
        let (mut budget, mut stretches) =
            (TURN_ROWS, members.stretches.as_ref().map(|all| all.below(lowest)));
        while lowest > 0 && budget > 0 && self.count < most {
            let turn = (members, most, &mut budget);
            lowest = match stretches.as_mut().and_then(Iterator::next) {
                None => self.add_among(turn, 0..lowest, |own| signatures.may_match(own)),
                Some((stretch, may_hold)) if named.may_match(&may_hold) => {
                    let narrow = named.among(may_hold);
                    let passes = |own| narrow.may_match(own) && signatures.may_match(own);
                    self.add_among(turn, stretch, passes)
                }
                Some((stretch, _)) => stretch.start,
            };
            budget = budget.saturating_sub(named.label_count());
        }
        self.lowest = Some(lowest);
        self.is_dense = self.count * DENSE_ONE_IN >= ordinals.len();
        lowest > 0 && self.count < most
    }

    /// Picks by signature among some ordinals, while the budget lasts. Returns how far down it came.
    fn add_among(
        &mut self,
        (members, most, budget): (&Family, usize, &mut usize),
        among: Range<u32>,
        passes: impl Fn(u128) -> bool,
    ) -> u32 {
        let ordinals = &members.ordinals;
        let [first, end] = [among.start, among.end].map(|at| ordinals.partition_point(|&n| n < at));
        let start = first.max(end.saturating_sub(*budget));
        *budget -= end - start;
        for (index, &signature) in members.signatures[start..end].iter().enumerate().rev() {
            if passes(signature) {
                self.insert(ordinals[start + index]);
                self.count += 1;
                if self.count == most {
                    break;
                }
            }
        }
        if start > first { ordinals[start] } else { among.start }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// How many rows to read before writes get the lock back.
    pub fn turn_rows(&self) -> usize {
        if self.is_dense { TURN_ROWS } else { TURN_ROWS * DENSE_ONE_IN }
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

/// How far a reader has come in one list of rows.
#[derive(Default)]
pub struct Place {
    pub row: usize,
    /// A streak that begins at or before `row`, and its first row.
    streak: usize,
    streak_row: usize,
}

impl Streaks {
    /// Visits the picked rows from `place` on, in order, each with its time. Another reader may
    /// have been given more rows.
    pub fn visit<V>(
        &mut self,
        (rows, times): Rows<'_, V>,
        picks: &Picks,
        place: &mut Place,
        mut visit: impl FnMut(&Row<V>, i64),
    ) {
        let first = std::mem::replace(&mut place.row, rows.len());
        if picks.is_dense {
            let picked = rows[first..].iter().filter(|row| picks.contains(row.ordinal));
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
        let mut start = place.streak_row;
        for (index, &streak) in self.list.iter().enumerate().skip(place.streak) {
            if start >= rows.len() {
                break;
            }
            (place.streak, place.streak_row) = (index, start);
            let unread = u64::MAX << first.saturating_sub(start).min(WORD_BITS as usize);
            let mut picked = picks.within(streak) & unread;
            while picked != 0 {
                batch.extend(rows.get(start + picked.trailing_zeros() as usize));
                picked &= picked - 1;
            }
            start += streak.rows as usize;
            if batch.len() >= BATCH_ROWS {
                drain(&mut batch);
            }
        }
        for rest in rows.get(self.covered.max(first)..).unwrap_or_default().chunks(BATCH_ROWS) {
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

    use treering_core::{MatchOp, Matcher, Tenant, wire};

    use super::*;
    use crate::{
        identity::{Named, SignatureFilter, label_hash},
        table::{Detail, registry::Registry},
    };

    #[test]
    fn a_large_family_yields_every_match_and_few_others_as_members_end() {
        const JOBS: u32 = 2000;
        let (mut registry, tenant) = (Registry::default(), Tenant::default());
        let (number, job_of) = (registry.tenant_number(tenant.as_str()), |id| id / 24 % JOBS);
        for id in 0..200_000u32 {
            let (job, le, pod) =
                (job_of(id).to_string(), (id % 24).to_string(), (id / 24).to_string());
            let labels = [("", tenant.as_str()), ("job", &job), ("le", &le), ("pod", &pod)];
            registry.add(number, id.into(), labels.iter().map(|(n, v)| label_hash(n, v)), 0);
        }
        for ended in [0..0, 500..60_000, 190_000..200_000] {
            registry.forget(&mut ended.map(|id| (id, 0)).collect::<Vec<_>>());
            let members = registry.family(0).unwrap();
            for jobs in (0..JOBS).step_by(97).flat_map(|job| [job..job + 1, job..job + 100]) {
                let listed: Vec<_> = jobs.clone().map(|job| job.to_string()).collect();
                let matchers = [Matcher::new("job", MatchOp::Regex, listed.join("|")).unwrap()];
                let (signatures, named) =
                    (SignatureFilter::new(&tenant, &matchers), Named::new(&matchers));
                let (filter, mut picks) =
                    (Filter { signatures, detail: Detail::All, named }, Picks::default());
                while picks.add(members, &filter, usize::MAX) {}
                let wanted = members.ordinals.iter().filter(|&&id| jobs.contains(&job_of(id)));
                assert!(wanted.clone().all(|&id| picks.contains(id)));
                assert!(picks.count < 2 * wanted.count() + 1500, "{} for {jobs:?}", picks.count);
            }
        }
    }

    #[test]
    fn a_filter_from_the_first_version_names_no_labels() {
        let matchers = [Matcher::equal("job", "api")];
        let old = (SignatureFilter::new(&Tenant::default(), &matchers), Detail::OneEach);
        let filter = Filter::decode(&wire::encode(&old)).unwrap();
        assert!(filter.detail == Detail::OneEach && filter.named.label_count() == 0);
        let new = wire::encode(&Filter { named: Named::new(&matchers), ..filter });
        assert_eq!(Filter::decode(&new).unwrap().named.label_count(), 1);
        assert!(new.starts_with(&wire::encode(&old)));
    }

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
                let mut picks =
                    Picks { words, is_dense: random.random_ratio(1, 8), ..Picks::default() };
                let (width, mut bits) = (picks.width() as u32, Vec::new());
                for _ in 0..random.random_range(0..20) {
                    let ordinal = base + random.random_range(0..600);
                    picks.insert(ordinal);
                    bits.push(ordinal % width);
                }
                let (durable, mut found) =
                    (&rows[..random.random_range(0..=rows.len())], Vec::new());
                let mut place = Place::default();
                while place.row < durable.len() {
                    let turn =
                        &durable[..durable.len().min(place.row + random.random_range(1..200))];
                    streaks.visit((turn, &[0]), &picks, &mut place, |row, _| found.push(row.value));
                    if random.random_ratio(1, 8) {
                        // Another reader's turn.
                        streaks.extend(&rows[..random.random_range(0..=rows.len())]);
                    }
                }
                let picked = durable.iter().filter(|row| bits.contains(&(row.ordinal % width)));
                assert_eq!(found, picked.map(|row| row.value).collect::<Vec<_>>(), "seed {seed}");
            }
        }
    }
}
