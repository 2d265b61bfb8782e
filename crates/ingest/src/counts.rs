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
    /// What the tenant's rules dropped, of which the sender is not told.
    pub dropped: Counts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    pub samples_written: u64,
    pub histograms_written: u64,
    pub exemplars_written: u64,
    /// The points of which any sample was refused.
    pub points_rejected: u64,
}

impl Origins {
    pub fn count(&self, rows: usize, of_rows: &Refusals, of_exemplars: &Refusals) -> Counts {
        let refused = &of_rows.rows;
        let histograms = refused.iter().filter(|row| self.histograms.binary_search(row).is_ok());
        let histograms_written = self.histograms.len().saturating_sub(histograms.count()) as u64;

        let point_of = |row: &u32| {
            let point = self.points.partition_point(|rows| rows.end <= *row);
            self.points.get(point)?.contains(row).then_some(point)
        };
        let mut points: Vec<_> = refused.iter().filter_map(point_of).collect();
        points.sort_unstable();
        points.dedup();
        Counts {
            samples_written: self.dropped.samples_written
                + (rows as u64).saturating_sub(refused.len() as u64 + histograms_written),
            histograms_written: self.dropped.histograms_written + histograms_written,
            exemplars_written: self.dropped.exemplars_written
                + self.exemplars.saturating_sub(of_exemplars.count()),
            points_rejected: self.refused_points + points.len() as u64,
        }
    }
}
