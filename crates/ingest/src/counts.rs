//! The numbers in a reply to metrics. Databases refuse rows, while remote write counts what was
//! written by kind, and OTLP counts data points, each of which may be many rows.

use std::ops::Range;

use treering_core::Refusals;

/// What the rows of a request's batches came from.
#[derive(Default)]
pub(crate) struct Origins {
    /// The rows that are native histograms, rising.
    pub histograms: Vec<u32>,
    pub exemplars: u64,
    /// The rows of each OTLP point that was decoded whole, rising. `target_info` is in none.
    pub points: Vec<Range<u32>>,
    /// The OTLP points of which the decoder refused a sample.
    pub refused_points: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    pub samples_written: u64,
    pub histograms_written: u64,
    pub exemplars_written: u64,
    /// Those of which any sample was refused.
    pub points_rejected: u64,
}

impl Origins {
    pub fn count(&self, rows: usize, of_rows: &Refusals, of_exemplars: &Refusals) -> Counts {
        // An owner of an earlier version names no row. Each is then taken for a float, and a point.
        let (refused, named) = (of_rows.count(), &of_rows.rows);
        let unnamed = refused.saturating_sub(named.len() as u64);
        let written = (rows as u64).saturating_sub(refused);
        let histograms = named.iter().filter(|row| self.histograms.binary_search(row).is_ok());
        let histograms_written =
            (self.histograms.len().saturating_sub(histograms.count()) as u64).min(written);

        let point_of = |row: &u32| {
            let point = self.points.partition_point(|rows| rows.end <= *row);
            self.points.get(point)?.contains(row).then_some(point)
        };
        let mut points: Vec<_> = named.iter().filter_map(point_of).collect();
        points.sort_unstable();
        points.dedup();
        Counts {
            samples_written: written - histograms_written,
            histograms_written,
            exemplars_written: self.exemplars.saturating_sub(of_exemplars.count()),
            points_rejected: self.refused_points
                + (points.len() as u64 + unnamed).min(self.points.len() as u64),
        }
    }
}

#[cfg(test)]
mod tests {
    use treering_core::Reason;

    use super::*;

    #[test]
    fn refusals_that_name_no_row_never_count_for_more_than_was_sent() {
        let origins =
            Origins { histograms: vec![5], points: vec![0..5, 5..6], ..Origins::default() };
        let mut refusals = Refusals::default();
        refusals.add(Reason::Conflict, 6, String::new);
        let counts = origins.count(6, &refusals, &Refusals::default());
        assert_eq!(counts, Counts { points_rejected: 2, ..Counts::default() });
    }
}
