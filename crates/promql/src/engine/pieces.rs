//! Evaluates an aggregation a few steps at a time, where it must hold all its series and they do not fit.

use std::ops::Range;

use parking_lot::Mutex;
use treering_core::{Query, Result};
use treering_eval::{Column, Grid, Grouping, Groups, Pacer};

use super::{Engine, Frame};
use crate::{
    scan::series_bytes,
    syntax::{Expr, Reduction},
    values::{Series, Values, label_bytes},
};

/// After a piece that did not fit, the next are shorter by this factor.
const SHORTER_BY: usize = 4;
/// Counts take kilobytes for each group and step, so a longer piece would seldom fit.
const MOST_COUNTED_STEPS: usize = 1024;

impl Engine<'_> {
    /// Tries all steps at once first. If not even one fits, it begins again, and counts values instead.
    pub(super) async fn quantile_in_pieces(
        &self,
        grouping: &Grouping,
        arguments: &[Expr],
        mut frame: Frame,
    ) -> Result<Vec<Series>> {
        let steps = frame.grid.len;
        let mut done = 0;
        let mut length = steps;
        // By whether they lose their names.
        let mut joined = [(); 2].map(|()| Groups::<Values>::default());
        loop {
            let piece = done..steps.min(done + length);
            let all = match self.piece(grouping, arguments, frame, piece.clone()).await {
                Err(error) if Query::is_over_memory(&error) && !frame.is_piece => {
                    length = match (length > 1, frame.counts_quantiles) {
                        (true, _) => length.div_ceil(SHORTER_BY),
                        (false, false) => {
                            frame.counts_quantiles = true;
                            steps.min(MOST_COUNTED_STEPS)
                        }
                        (false, true) => return Err(error),
                    };
                    Query::let_tasks_end().await;
                    continue;
                }
                all => all?,
            };
            if piece.len() == steps {
                self.query.charge(all.iter().map(series_bytes).sum())?;
                return Ok(all);
            }
            let mut pacer = Pacer::default();
            for Series { labels, values: Values { floats, drops_name, .. } } in all {
                let mut bytes = 0;
                let whole = joined[usize::from(drops_name)].entry(&labels, || {
                    let new = Values { drops_name, ..Values::absent(steps) };
                    bytes = label_bytes(&labels) + new.memory_bytes();
                    new
                });
                whole.floats[piece.clone()].copy_from_slice(&floats);
                self.query.charge(bytes)?;
                pacer.series(piece.len()).await;
            }
            done = piece.end;
            if done == steps {
                let all = joined.into_iter().flatten();
                return Ok(all.map(|(labels, values)| Series { labels, values }).collect());
            }
        }
    }

    async fn piece(
        &self,
        grouping: &Grouping,
        arguments: &[Expr],
        frame: Frame,
        steps: Range<usize>,
    ) -> Result<Vec<Series>> {
        let grid = Grid { start: frame.grid.time(steps.start), len: steps.len(), ..frame.grid };
        let frame = Frame { grid, is_piece: frame.is_piece || grid != frame.grid, ..frame };
        self.aggregate_apart(Reduction::Quantile, grouping, arguments, frame).await
    }

    /// Frees all that it was charged, its result too.
    pub(super) async fn aggregate_apart(
        &self,
        reduction: Reduction,
        grouping: &Grouping,
        arguments: &[Expr],
        frame: Frame,
    ) -> Result<Vec<Series>> {
        let query = &self.query.for_task();
        let notes = Mutex::default();
        let pacer = Mutex::default();
        let engine = Engine { query, notes, pacer, backend: self.backend, timing: self.timing };
        let all = engine.aggregate(reduction, grouping, arguments, frame).await?;
        self.notes.lock().merge(engine.notes.into_inner());
        Ok(all)
    }
}
