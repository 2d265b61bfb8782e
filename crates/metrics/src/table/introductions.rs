//! Chooses the series that gateways should introduce to the next epoch's databases.
//!
//! At a cutover every series would be new within one scrape interval. This table sees each series
//! that is being written, so it can have each introduced once, evenly over the time before.

use super::series_map::SeriesMap;
use crate::part::ParsedPart;

#[derive(Default)]
pub struct Introductions {
    made: usize,
}

impl Introductions {
    /// Returns a row of each series to introduce, while less than `share` of them have been.
    /// Takes a part's series all together or not at all, since labels compress by their number.
    pub fn choose(
        &mut self,
        share: f32,
        part: &ParsedPart<'_>,
        positions: &[Option<usize>],
        map: &mut SeriesMap,
    ) -> Vec<u32> {
        if share < 1.0 && self.made as f32 >= share * map.count() as f32 {
            return Vec::new();
        }
        let known = part.series.iter().zip(positions).filter_map(|(s, at)| Some((s, (*at)?)));
        let rows: Vec<_> =
            known.filter(|&(_, at)| map.at(at).introduce()).map(|(s, _)| s.first_row).collect();
        self.made += rows.len();
        rows
    }
}
