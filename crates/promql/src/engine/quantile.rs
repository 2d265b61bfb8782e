//! The `quantile` aggregation: of series that are held, or else by counting their values on the shards.

use std::collections::BTreeMap;

use treering_core::{Error, Labels, Result};
use treering_eval::{
    ABSENT, Column, Grouping, Groups, Pacer,
    distribution::{self, Bracket, MAX_READINGS},
    math::quantile,
};

use super::{Engine, Flow, Frame};
use crate::{
    notes::Note,
    scan::{Counted, Focus, Keep, Ranked, Reduce, Scan},
    syntax::Position,
    values::{Series, Values, label_bytes},
};

/// For one group at one step. It leaves over a hundred counts, so each reading gains about seven bits.
const LEAST_ROOM_BYTES: usize = 8 << 10;
/// Later readings may take this part of the query's memory in each shard's reply, and in each of its tasks.
const ROOM_SHARE: usize = 128;

impl Engine<'_> {
    pub(super) async fn quantiles(
        &self,
        (flow, position): (Flow, Position),
        grouping: &Grouping,
        ranks: &[f64],
        frame: Frame,
    ) -> Result<Vec<Series>> {
        if let (Flow::Pending(scan), true) = (&flow, frame.counts_quantiles) {
            return self.counted_quantiles((scan, position), grouping, ranks).await;
        }
        let all = self.reduce(flow, Reduce::default()).await?;
        if all.iter().any(|series| series.values.has_histograms()) {
            self.notes.lock().at(position).add(Note::IgnoredInAggregation("quantile"));
        }
        Ok(held_quantiles(all, grouping, ranks).await)
    }

    /// Reads the series once, and again for as long as some quantile is known only to lie in a bracket.
    async fn counted_quantiles(
        &self,
        (scan, position): (&Scan, Position),
        grouping: &Grouping,
        ranks: &[f64],
    ) -> Result<Vec<Series>> {
        let mut results = Groups::<Values>::default();
        let mut open = None::<Focus>;
        let mut pacer = Pacer::default();
        let mut scratch = Vec::new();
        let mut room_bytes = LEAST_ROOM_BYTES;
        for _ in 0..MAX_READINGS {
            let keep = Keep::Ranked(Ranked::new(grouping.clone(), open.clone(), room_bytes));
            let mut reduce = self.gather(scan.clone().into(), Reduce::keep(position, keep)).await?;
            let groups = reduce.take_counted();
            let mut focus = BTreeMap::new();
            if open.is_none() {
                let share = self.query.limits().memory_bytes as usize / ROOM_SHARE;
                room_bytes = room_bytes.max(share / (groups.len() * ranks.len()).max(1));
            }
            for (labels, Counted { steps, drops_name }) in groups {
                let mut brackets = match &mut open {
                    Some(open) => match open.remove(labels.packed()) {
                        Some(brackets) => brackets,
                        None => continue,
                    },
                    None => {
                        self.query.charge(result_bytes(&labels, ranks.len()))?;
                        vec![Bracket::ALL; ranks.len()]
                    }
                };
                let values = results.entry(&labels, || Values::absent(ranks.len()));
                values.drops_name |= drops_name;
                let all = brackets.iter_mut().enumerate();
                for (step, bracket) in all.filter(|numbered| *numbered.1 != Bracket::EMPTY) {
                    match distribution::quantile(ranks[step], &[&steps[step]], &mut scratch) {
                        Ok(exact) => (values.floats[step], *bracket) = (exact, Bracket::EMPTY),
                        // Samples that arrive before the next reading move the answer a little.
                        Err(narrower) => {
                            *bracket = narrower.hull(steps[step].around(ranks[step], room_bytes))
                        }
                    }
                    pacer.points(scratch.len()).await;
                }
                if brackets.iter().any(|&bracket| bracket != Bracket::EMPTY) {
                    focus.insert(labels.packed().into(), brackets);
                }
            }
            reduce.release(self.query);
            if focus.is_empty() {
                let series = |(labels, values)| Series { labels, values };
                return Ok(results.into_iter().map(series).collect());
            }
            open = Some(focus);
        }
        Err(Error::Unavailable(format!(
            "a quantile's values kept changing through {MAX_READINGS} readings: ask again, or raise --query-memory"
        )))
    }
}

/// A group's column and its brackets.
fn result_bytes(labels: &Labels, steps: usize) -> usize {
    size_of::<Series>() + label_bytes(labels) + steps * size_of::<(f64, Bracket)>()
}

async fn held_quantiles(all: Vec<Series>, grouping: &Grouping, ranks: &[f64]) -> Vec<Series> {
    let mut groups = Groups::<Vec<Values>>::default();
    let mut pacer = Pacer::default();
    for Series { labels, values } in all {
        groups.group(grouping, labels.iter(), Vec::new).push(values);
        pacer.series(0).await;
    }
    let mut results = Vec::new();
    let mut present = Vec::new();
    for (labels, members) in groups {
        let mut floats = Vec::with_capacity(ranks.len());
        for (step, &rank) in ranks.iter().enumerate() {
            present.clear();
            present.extend(members.iter().filter_map(|member| member.float(step)));
            floats.push(if present.is_empty() { ABSENT } else { quantile(rank, &mut present) });
            pacer.points(members.len()).await;
        }
        let drops_name = members.iter().any(|member| member.drops_name);
        results.push(Series { labels, values: Values { drops_name, ..floats.into() } });
    }
    results
}
