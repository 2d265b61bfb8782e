//! Which of an HA pair's new rows say again what an exported row says.
//!
//! A scan shows another replica's samples once those have arrived. The exported rows stay, and each takes
//! the place of one new row at most. So no scrape is lost or doubled, however a scan chooses its replica.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// A hash of a series' name and labels, without those of its replicas.
pub type SeriesHash = u64;

#[derive(Default)]
pub struct SameScrapes(HashMap<SeriesHash, Pair>);

#[derive(Default)]
struct Pair {
    /// The exported samples that the scan no longer shows, with their replica's interval at that time.
    intervals_ms: BTreeMap<i64, u64>,
    new_ms: BTreeSet<i64>,
}

impl SameScrapes {
    /// Takes the times of one replica's samples, each with whether it is exported and no longer shown.
    pub fn add_replica(&mut self, series: SeriesHash, mut samples: Vec<(i64, bool)>) {
        samples.sort_unstable();
        for (at, &(millis, _)) in samples.iter().enumerate().filter(|(_, sample)| sample.1) {
            let neighbours = [at.checked_sub(1), Some(at + 1)].into_iter().flatten();
            let steps = neighbours.filter_map(|at| Some(samples.get(at)?.0.abs_diff(millis)));
            let interval_ms = steps.min().unwrap_or(u64::MAX);
            self.0.entry(series).or_default().intervals_ms.insert(millis, interval_ms);
        }
    }

    /// Takes a row of the scan that has not been exported, after all replicas.
    pub fn add_new(&mut self, series: SeriesHash, millis: i64) {
        self.0.entry(series).and_modify(|pair| _ = pair.new_ms.insert(millis));
    }

    /// For each exported sample, the nearest new row that is less than an interval away.
    pub fn repeats(self) -> HashSet<(SeriesHash, i64)> {
        let mut repeats = HashSet::new();
        for (series, Pair { intervals_ms, mut new_ms }) in self.0 {
            for (millis, interval_ms) in intervals_ms {
                let around = new_ms
                    .range(..millis)
                    .next_back()
                    .into_iter()
                    .chain(new_ms.range(millis..).next());
                let nearest = around.copied().min_by_key(|other| other.abs_diff(millis));
                if let Some(nearest) = nearest.filter(|other| other.abs_diff(millis) < interval_ms)
                {
                    new_ms.remove(&nearest);
                    repeats.insert((series, nearest));
                }
            }
        }
        repeats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second replica was exported, and the first then sends all but some scrapes.
    #[test]
    fn a_file_has_as_many_rows_as_scrapes_whatever_the_phase_and_the_holes() {
        for (phase, hole) in
            (1..15).flat_map(|phase| [0..0, 0..5, 7..8, 10..20, 35..40].map(|hole| (phase, hole)))
        {
            let mut scrapes = SameScrapes::default();
            scrapes
                .add_replica(1, Vec::from_iter((0..40).map(|scrape| (scrape * 15 + phase, true))));
            let sent = Vec::from_iter((0..60).filter(|scrape| !hole.contains(scrape)));
            sent.iter().for_each(|scrape| scrapes.add_new(1, scrape * 15));
            scrapes.add_new(2, 0);
            let repeats = scrapes.repeats();
            let added = sent.iter().filter(|&scrape| !repeats.contains(&(1, scrape * 15))).count();
            // At the hole's edge, one row may stand for the scrape before it or the one after.
            assert!((19..=21).contains(&added), "{added} with phase {phase} and hole {hole:?}");
            assert!(!repeats.contains(&(2, 0)));
        }
    }
}
