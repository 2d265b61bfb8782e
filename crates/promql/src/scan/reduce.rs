//! What a scan keeps of its series: all of them, the best few, or an aggregate for each group.
//! Each is a partial result that can be merged with another's.

use serde::{Deserialize, Serialize};
use treering_core::{Labels, LabelsRef, Query, Result};
use treering_engine::results::Piece;
use treering_eval::{
    Accumulator, Aggregation, Column, Grouping, Groups, Move, Order, Pacer, describes_metric, text,
    top_k_paced,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Counted, Ranked,
    fingerprints::{Fingerprints, Stretch},
    keep::{self, Keep, Top},
};
use crate::{
    histogram::Total,
    notes::{Note, Notes},
    syntax::Position,
    values::{Series, Value, Values, label_bytes},
};

/// How many series `topk` gathers before it drops some, unless fewer take much of a query's memory.
const TOP_BATCH: usize = 512;
/// A query has many partial results at once.
const BATCH_PART: usize = 512;
/// The groups that one task keeps to itself: about what stays in a core's cache.
const PRIVATE_BYTES: usize = 512 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reduce {
    pub(super) position: Position,
    fold: Option<Fold>,
    keep: Keep,
    groups: Groups<Group>,
    series: Vec<Series>,
    /// How many series were left by the last `shrink`.
    #[serde(skip)]
    survivors: usize,
    #[serde(skip)]
    charged_bytes: usize,
    /// How many more groups `count_values` may begin: one for each series, on a shard.
    #[serde(skip)]
    spare_groups: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Fold {
    pub aggregation: Aggregation,
    pub grouping: Grouping,
}

#[derive(Clone, Serialize, Deserialize)]
struct Group {
    floats: Accumulator,
    /// Empty until the first histogram is added.
    histograms: Vec<Option<Box<Total>>>,
    drops_name: bool,
}

impl Reduce {
    pub fn fold(position: Position, fold: Fold) -> Self {
        Self { position, fold: Some(fold), ..Self::default() }
    }

    pub fn keep(position: Position, keep: Keep) -> Self {
        Self { position, keep, ..Self::default() }
    }

    /// `grouping` must keep the label.
    pub fn count_values(position: Position, grouping: Grouping, label: &str) -> Self {
        let counts = Self::fold(position, Fold { aggregation: Aggregation::Count, grouping });
        Self { keep: Keep::Uncounted(label.into()), spare_groups: usize::MAX, ..counts }
    }

    /// The reduction's aggregate, unless it holds series too.
    fn plain_fold(&self) -> Option<&Fold> {
        self.fold.as_ref().filter(|_| matches!(self.keep, Keep::All))
    }

    pub fn ranked(&self) -> Option<&Ranked> {
        if let Keep::Ranked(ranked) = &self.keep { Some(ranked) } else { None }
    }

    /// Takes the counted groups, whose memory stays charged until the partial result is released.
    pub fn take_counted(&mut self) -> Groups<Counted> {
        match &mut self.keep {
            Keep::Ranked(ranked) => std::mem::take(&mut ranked.groups),
            _ => Groups::default(),
        }
    }

    pub fn fingerprints(&self) -> Option<&Fingerprints> {
        if let Keep::Fingerprints(prints) = &self.keep { Some(prints) } else { None }
    }

    /// Takes the stretches, whose memory stays charged until the partial result is released.
    pub fn take_stretches(&mut self) -> Groups<Vec<Stretch>> {
        match &mut self.keep {
            Keep::Fingerprints(prints) => std::mem::take(&mut prints.groups),
            _ => Groups::default(),
        }
    }

    /// The labels that it looks at, unless that is all of them.
    pub fn labels(&self) -> Option<&[String]> {
        let folded = self.plain_fold().map(|fold| &fold.grouping);
        match folded.or(self.ranked().map(|ranked| &ranked.grouping))? {
            Grouping::By(names) => Some(names),
            Grouping::Without(_) | Grouping::Except(_) => None,
        }
    }

    pub fn keeps_all(&self) -> bool {
        self.fold.is_none() && matches!(self.keep, Keep::All)
    }

    /// The hash of a series' group, if this already holds as many groups as one task should.
    pub fn overflow(&self, labels: &LabelsRef<'_>) -> Option<usize> {
        let fold = self
            .plain_fold()
            .filter(|_| self.charged_bytes > PRIVATE_BYTES && self.groups.len() > 1)?;
        let kept = labels.clone().filter(|(name, _)| fold.grouping.keeps(name));
        Some(kept.fold(0, |hash, (_, value)| xxh3_64_with_seed(value.as_bytes(), hash)) as usize)
    }

    /// Takes in a series that belongs to the group at a position that [`Self::add`] gave.
    #[inline]
    pub fn add_at(
        &mut self,
        query: &Query,
        group: usize,
        values: &Values,
        notes: &mut Notes,
    ) -> Result<()> {
        if let Some(fold) = self.fold.as_ref().filter(|_| values.has_any()) {
            let bytes =
                self.groups.at(group).add(fold.aggregation, values, notes.at(self.position));
            self.charge(query, bytes)?;
        }
        Ok(())
    }

    /// Takes in the sums of so many series' rates, for a group that has had another such series.
    pub fn add_sums_at(&mut self, group: usize, sums: &[f64], series: u64) {
        self.groups.at(group).floats.add_sums(sums, series);
    }

    /// Takes in the aggregate of some series of rates that have these labels.
    pub fn add_rates(
        &mut self,
        query: &Query,
        labels: LabelsRef<'_>,
        floats: Accumulator,
    ) -> Result<()> {
        let Some(Fold { grouping, .. }) = &self.fold else { return Ok(()) };
        let mut rates = Some(Group { floats, histograms: Vec::new(), drops_name: true });
        let text_bytes = labels.packed().len();
        let group = self.groups.group(grouping, labels, || rates.take().expect("it is taken once"));
        let bytes = if rates.is_none() { text_bytes + group.memory_bytes() } else { 0 };
        rates.into_iter().for_each(|rates| group.merge(rates));
        self.charge(query, bytes)
    }

    #[inline]
    fn charge(&mut self, query: &Query, bytes: usize) -> Result<()> {
        self.charged_bytes += bytes;
        if bytes > 0 { query.charge(bytes) } else { Ok(()) }
    }

    fn free(&mut self, query: &Query, bytes: usize) {
        let freed = bytes.min(self.charged_bytes);
        self.charged_bytes -= freed;
        query.release(freed);
    }

    /// Takes in one series, and returns its group's position if it has one. What is left in
    /// `values` is scrap.
    pub fn add(
        &mut self,
        query: &Query,
        labels: LabelsRef<'_>,
        values: &mut Values,
        notes: &mut Notes,
    ) -> Result<Option<usize>> {
        if !values.has_any() {
            return Ok(None);
        }
        let notes = notes.at(self.position);
        let mut bytes = 0;
        let mut position = None;
        if let (Some(Fold { aggregation, grouping }), Keep::All) = (&self.fold, &self.keep) {
            let text_bytes = labels.packed().len();
            let found = self.groups.position_of(grouping, labels, || {
                let group = Group::new(*aggregation, values.steps());
                bytes = text_bytes + group.memory_bytes();
                group
            });
            bytes += self.groups.at(*position.insert(found)).add(*aggregation, values, notes);
        } else if let Keep::Fingerprints(prints) = &mut self.keep {
            bytes = prints.add(labels, values);
        } else if let Keep::Ranked(ranked) = &mut self.keep {
            if values.has_histograms() {
                notes.add(Note::IgnoredInAggregation("quantile"));
            }
            match ranked.add(labels, values) {
                grown @ 0.. => bytes = grown as usize,
                shrunk => self.free(query, shrunk.unsigned_abs()),
            }
        } else {
            if let Keep::Top(top) = &self.keep
                && values.has_histograms()
            {
                let name = if top.order == Order::Descending { "topk" } else { "bottomk" };
                notes.add(Note::IgnoredInAggregation(name));
            }
            let labels = Labels::from_packed(labels.packed());
            let values = std::mem::take(values);
            let series = Series { labels, values };
            bytes = series_bytes(&series);
            self.series.push(series);
        }
        self.charge(query, bytes).map(|()| position)
    }

    #[inline]
    pub fn is_due_to_shrink(&self, query: &Query) -> bool {
        let batch = |last| query.limits().memory_bytes as usize / BATCH_PART / series_bytes(last);
        let is_due = |last| self.series.len() > 2 * self.survivors + TOP_BATCH.min(batch(last));
        !matches!(self.keep, Keep::All) && self.series.last().is_some_and(is_due)
    }

    /// Takes on the charge for what another node sent, and returns it.
    pub fn weigh(&mut self) -> usize {
        self.charged_bytes = [self.group_bytes()]
            .into_iter()
            .chain(self.series.iter().map(series_bytes))
            .chain(self.ranked().map(Ranked::memory_bytes))
            .chain(self.fingerprints().map(Fingerprints::memory_bytes))
            .sum();
        self.charged_bytes
    }

    pub fn merge(&mut self, mut other: Self) {
        self.groups.merge(other.groups, Group::merge);
        self.series.append(&mut other.series);
        match (&mut self.keep, other.keep) {
            (Keep::Ranked(ranked), Keep::Ranked(more)) => ranked.merge(more),
            (Keep::Fingerprints(prints), Keep::Fingerprints(more)) => prints.merge(more),
            _ => {}
        }
        self.charged_bytes += other.charged_bytes;
    }

    pub fn group_labels(&self) -> impl Iterator<Item = &Labels> {
        self.groups.iter().map(|group| &group.0)
    }

    /// Gives each group new labels, in order, and merges those that become equal.
    pub async fn regroup(&mut self, labels: impl Iterator<Item = Labels>) {
        let mut pacer = Pacer::default();
        for ((_, group), labels) in std::mem::take(&mut self.groups).into_iter().zip(labels) {
            pacer.series(group.memory_bytes() / size_of::<f64>()).await;
            self.groups.insert(&labels, group, Group::merge);
        }
    }

    /// The number that it has for each step.
    pub fn parameter(&mut self) -> Option<&mut Vec<f64>> {
        match &mut self.keep {
            Keep::Top(top) => Some(&mut top.counts),
            Keep::First(_, column) | Keep::Share(column) => Some(column),
            Keep::All | Keep::Uncounted(_) | Keep::Ranked(_) | Keep::Fingerprints(_) => None,
        }
    }

    /// Its aggregation, if it keeps nothing but that for each group.
    pub fn aggregation(&self) -> Option<Aggregation> {
        self.plain_fold().map(|fold| fold.aggregation)
    }

    pub fn has_histograms(&self) -> bool {
        self.groups.iter().any(|(_, group)| !group.histograms.is_empty())
    }

    /// The memory that its groups hold.
    pub fn group_bytes(&self) -> usize {
        self.groups.iter().map(|(labels, group)| label_bytes(labels) + group.memory_bytes()).sum()
    }

    /// The mean number of floats in a group at one step, over those that have any.
    pub fn series_in_a_group(&self) -> Option<f64> {
        let counts = || self.groups.iter().flat_map(|(_, group)| group.floats.counts());
        let cells = counts().filter(|&&count| count > 0).count();
        (cells > 0).then(|| counts().sum::<u64>() as f64 / cells as f64)
    }

    /// Empties the steps of an aggregate of floats that some moves lead to.
    pub fn clear_steps(&mut self, moves: impl Iterator<Item = Move> + Clone) {
        let Some(Fold { aggregation, .. }) = self.fold else { return };
        let empty = Accumulator::new(aggregation, 1);
        for position in 0..self.groups.len() {
            let moves = moves.clone().map(|step| Move { from: 0, ..step });
            self.groups.at(position).floats.copy(&empty, moves);
        }
    }

    /// Fills some empty steps of an aggregate of floats, which has `steps` in all, with those of another.
    pub fn copy_steps(
        &mut self,
        other: &Self,
        moves: impl Iterator<Item = Move> + Clone,
        steps: usize,
    ) {
        let Some(Fold { aggregation, .. }) = self.fold else { return };
        for (labels, from) in other.groups.iter() {
            if from.floats.has_any(moves.clone()) {
                let group = self.groups.entry(labels, || Group::new(aggregation, steps));
                group.drops_name |= from.drops_name;
                group.floats.copy(&from.floats, moves.clone());
            }
        }
    }

    /// Fills this empty result, of `steps` steps, with pieces of others.
    pub fn spliced(mut self, parts: Vec<(Self, &Piece)>, steps: usize) -> Self {
        fn copy_sparse<T: Clone>(
            piece: &Piece,
            from: &[Option<T>],
            to: &mut Vec<Option<T>>,
            steps: usize,
        ) {
            if has_any(from, piece) {
                to.resize(steps, None);
                piece.copy(from, to);
            }
        }
        fn has_any<T>(column: &[Option<T>], piece: &Piece) -> bool {
            column.get(piece.kept.clone()).is_some_and(|kept| kept.iter().any(Option::is_some))
        }
        let mut series = Groups::<Values>::default();
        for (part, piece) in parts {
            for (labels, Group { floats, histograms, drops_name }) in part.groups {
                if let Some(Fold { aggregation, .. }) = self.fold
                    && (floats.has_any(Move::of(piece)) || has_any(&histograms, piece))
                {
                    let floats_new = || Accumulator::new(aggregation, steps);
                    let new = || Group { floats: floats_new(), histograms: Vec::new(), drops_name };
                    let group = self.groups.entry(&labels, new);
                    group.floats.copy(&floats, Move::of(piece));
                    copy_sparse(piece, &histograms, &mut group.histograms, steps);
                }
            }
            for Series { labels, values } in part.series {
                if piece.kept.clone().any(|step| values.has(step)) {
                    let new = || Values { drops_name: values.drops_name, ..Values::absent(steps) };
                    let column = series.entry(&labels, new);
                    piece.copy(&values.floats, &mut column.floats);
                    copy_sparse(piece, &values.histograms, &mut column.histograms, steps);
                }
            }
        }
        self.series =
            series.into_iter().map(|(labels, values)| Series { labels, values }).collect();
        self
    }

    /// Drops the series that can no longer be in the result, and the values that can be counted.
    pub async fn shrink(&mut self, query: &Query) -> Result<()> {
        if matches!(self.keep, Keep::All) {
            return Ok(());
        }
        let held_bytes: usize = self.series.iter().map(series_bytes).sum();
        let all = std::mem::take(&mut self.series);
        self.series = match &self.keep {
            Keep::All | Keep::Ranked(_) | Keep::Fingerprints(_) => all,
            Keep::Top(Top { order, grouping, counts }) => {
                top_k_paced(all, grouping, *order, |step| counts[step] as usize).await
            }
            Keep::First(grouping, counts) => keep::first(all, grouping, counts).await,
            Keep::Share(ratios) => keep::share(all, ratios).await,
            Keep::Uncounted(label) => self.count(query, all, &label.clone()).await?,
        };
        self.series.retain(|series| series.values.has_any());
        self.survivors = self.series.len();
        let freed = held_bytes.saturating_sub(self.series.iter().map(series_bytes).sum());
        self.free(query, freed);
        Ok(())
    }

    /// Moves values into their groups. A group is as large as a series, so a shard leaves those
    /// that would need more groups than it has series.
    async fn count(
        &mut self,
        query: &Query,
        mut all: Vec<Series>,
        label: &str,
    ) -> Result<Vec<Series>> {
        let Some(Fold { aggregation, grouping }) = self.fold.clone() else { return Ok(all) };
        self.spare_groups = self.spare_groups.saturating_add(all.len() - self.survivors);
        let mut pacer = Pacer::default();
        for Series { labels, values } in &mut all {
            let labels =
                Labels::retain(labels, |name| !(values.drops_name && describes_metric(name)));
            let mut last = String::new();
            let mut group = None;
            for step in 0..values.steps() {
                pacer.series(0).await;
                let text = match values.get(step) {
                    None => continue,
                    Some(Value::Float(value)) => text::decimal(value),
                    Some(Value::Histogram(histogram)) => histogram.to_string(),
                };
                if text != last {
                    let group_labels = grouping.apply(&labels.with(label, &text));
                    last = text;
                    group = self.groups.position_of_labels(&group_labels);
                    if group.is_none() && self.spare_groups > 0 {
                        let new = Group::new(aggregation, values.steps());
                        self.charge(query, group_labels.packed().len() + new.memory_bytes())?;
                        group = Some(self.groups.len());
                        self.spare_groups -= 1;
                        self.groups.entry(&group_labels, || new);
                    }
                }
                if let Some(group) = group {
                    self.groups.at(group).floats.add_at(step, 1.0);
                    values.set(step, None);
                }
            }
        }
        Ok(all)
    }

    pub fn release(self, query: &Query) {
        query.release(self.charged_bytes);
    }

    pub async fn finish(mut self, query: &Query, notes: &mut Notes) -> Result<Vec<Series>> {
        self.shrink(query).await?;
        let Some(Fold { aggregation, .. }) = self.fold else { return Ok(self.series) };
        let notes = notes.at(self.position);
        let mut all = Vec::new();
        let mut pacer = Pacer::default();
        for (labels, group) in self.groups {
            let values = group.finish(aggregation, notes);
            pacer.series(values.steps()).await;
            all.extend(values.has_any().then_some(Series { labels, values }));
        }
        Ok(all)
    }
}

pub fn series_bytes(series: &Series) -> usize {
    label_bytes(&series.labels) + series.values.memory_bytes()
}

impl Group {
    fn new(aggregation: Aggregation, steps: usize) -> Self {
        Self {
            floats: Accumulator::new(aggregation, steps),
            histograms: Vec::new(),
            drops_name: false,
        }
    }

    fn memory_bytes(&self) -> usize {
        let totals = self.histograms.iter().flatten().map(|total| total.memory_bytes());
        size_of::<(Labels, Self)>() + self.floats.memory_bytes() + totals.sum::<usize>()
    }

    /// Returns how much more memory the group now holds.
    fn add(&mut self, aggregation: Aggregation, values: &Values, notes: &mut Notes) -> usize {
        self.drops_name |= values.drops_name;
        self.floats.add(&values.floats);
        let mut bytes = 0;
        for (step, histogram) in values.histograms.iter().enumerate() {
            let Some(histogram) = histogram else { continue };
            match aggregation {
                Aggregation::Count | Aggregation::Group => self.floats.add_at(step, 1.0),
                Aggregation::Sum | Aggregation::Avg => {
                    self.histograms.resize(values.steps(), None);
                    bytes += add_total(&mut self.histograms[step], Total::of(histogram));
                }
                other => {
                    notes.add(Note::IgnoredInAggregation(&format!("{other:?}").to_lowercase()));
                    break;
                }
            }
        }
        bytes
    }

    fn merge(&mut self, other: Self) {
        self.drops_name |= other.drops_name;
        self.floats.merge(other.floats);
        self.histograms.resize(self.histograms.len().max(other.histograms.len()), None);
        for (total, other) in self.histograms.iter_mut().zip(other.histograms) {
            other.map(|other| add_total(total, *other));
        }
    }

    fn finish(self, aggregation: Aggregation, notes: &mut Notes) -> Values {
        let mut values = Values { drops_name: self.drops_name, ..self.floats.finish().into() };
        for (step, total) in self.histograms.into_iter().enumerate() {
            let Some(total) = total else { continue };
            let histogram = if values.has(step) {
                notes.add(Note::MixedTypesInAggregation);
                None
            } else {
                total.finish(aggregation == Aggregation::Avg, "", notes)
            };
            values.set(step, histogram.map(Into::into));
        }
        values
    }
}

/// Returns how much more memory the slot now holds.
fn add_total(slot: &mut Option<Box<Total>>, term: Total) -> usize {
    let Some(total) = slot else { return slot.insert(Box::new(term)).memory_bytes() };
    total.merge(term)
}
