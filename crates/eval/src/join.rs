//! Vector matching. Labels are matched once per series, but duplicates are judged step by step,
//! so series that take turns under one signature are no error.

use serde::{Deserialize, Serialize};
use treering_core::{Error, Labels, Query, Result};

use crate::{Column, Grouping, Groups, Pacer, Series};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cardinality {
    #[default]
    OneToOne,
    /// `group_left`, with the labels to copy from the right.
    ManyToOne(Vec<String>),
    /// `group_right`, with the labels to copy from the left.
    OneToMany(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Matching {
    /// `By` for `on`, `Without` for `ignoring`.
    pub labels: Grouping,
    pub cardinality: Cardinality,
    /// The values that stand in for a missing left and right operand.
    pub fill: [Option<f64>; 2],
}

impl Default for Matching {
    fn default() -> Self {
        let labels = Grouping::Without(Vec::new());
        Self { labels, cardinality: Cardinality::OneToOne, fill: [None; 2] }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetOp {
    And,
    Or,
    Unless,
}

impl Matching {
    /// `and`, `or` and `unless`. After `or`, two series may have equal labels but no shared step.
    pub async fn set<C: Column>(
        &self,
        op: SetOp,
        left: Vec<Series<C>>,
        right: Vec<Series<C>>,
    ) -> Vec<Series<C>> {
        let (judges, mut judged) = if op == SetOp::Or { (left, right) } else { (right, left) };
        let mut present = Groups::<Vec<bool>>::default();
        let mut pacer = Pacer::default();
        for Series { labels, values } in &judges {
            let steps = present.group(&self.labels, labels.iter(), || vec![false; values.steps()]);
            steps.iter_mut().enumerate().for_each(|(step, seen)| *seen |= values.has(step));
            pacer.series(values.steps()).await;
        }
        for Series { labels, values } in &mut judged {
            let steps = present.group(&self.labels, labels.iter(), Vec::new);
            for step in 0..values.steps() {
                if (steps.as_slice().get(step) == Some(&true)) != (op == SetOp::And) {
                    values.set(step, None);
                }
            }
            pacer.series(values.steps()).await;
        }
        judged.retain(|series| series.values.has_any());
        if op == SetOp::Or { judges.into_iter().chain(judged).collect() } else { judged }
    }

    /// Pairs the series of two vectors and combines their values, left then right, at each step.
    /// Results carry the labels of the left (or "many") side, less those that `keeps` refuses.
    pub async fn join<C: Column>(
        &self,
        query: &Query,
        [left, right]: [&[Series<C>]; 2],
        keeps: impl Fn(&str) -> bool,
        mut combine: impl FnMut(C::Value, C::Value) -> Option<C::Value>,
    ) -> Result<Vec<Series<C>>> {
        let Some(steps) = left.iter().chain(right).next().map(|s| s.values.steps()) else {
            return Ok(Vec::new());
        };
        let mut pacer = Pacer::default();
        let swapped = matches!(self.cardinality, Cardinality::OneToMany(_));
        let (many_side, one_side) = if swapped { (right, left) } else { (left, right) };
        let fill_many = self.fill[usize::from(swapped)];
        let fill_one = self.fill[usize::from(!swapped)];
        let mut groups = Groups::<[Vec<&Series<C>>; 2]>::default();
        for (side, all) in [many_side, one_side].into_iter().enumerate() {
            for series in all {
                groups.group(&self.labels, series.labels.iter(), Default::default)[side]
                    .push(series);
                pacer.series(0).await;
            }
        }
        let mut busy = None;
        let mut results = Vec::new();
        for (signature, [manys, ones]) in groups {
            if ones.len() > 1 {
                let filled = self.fill != [None; 2];
                let any = |step| filled || many_side.iter().any(|series| series.values.has(step));
                let busy = busy.get_or_insert_with(|| (0..steps).map(any).collect::<Vec<_>>());
                check_unique(&signature, &ones, busy, swapped)?;
                pacer.series(ones.len() * steps).await;
            }
            // A side's stand-in is a series that is present wherever the whole side is missing.
            let stand_in = |fill: Option<f64>, side: &[&Series<C>]| {
                let fill = fill?;
                let mut values = C::absent(steps);
                for step in (0..steps).filter(|&step| !side.iter().any(|s| s.values.has(step))) {
                    values.set(step, Some(C::from_float(fill)));
                }
                Some(Series { labels: signature.clone(), values })
            };
            let extra_many = stand_in(fill_many, &manys);
            let extra_one = stand_in(fill_one, &ones);
            let mut outputs = Groups::<(C, Vec<bool>, usize)>::default();
            let mut matched = vec![false; steps];
            let real_manys = manys.len();
            let real_ones = ones.len();
            let mut manys = manys;
            let mut ones = ones;
            manys.extend(&extra_many);
            ones.extend(&extra_one);
            for pair in 0..manys.len() * ones.len() {
                let many = pair / ones.len();
                let one = pair % ones.len();
                if (many, one) == (real_manys, real_ones) {
                    // Two stand-ins make no result.
                    continue;
                }
                pacer.series(steps).await;
                let many = manys[many];
                let one = ones[one];
                let both = |&step: &usize| many.values.has(step) && one.values.has(step);
                let Some(first) = (0..steps).find(both) else { continue };
                let labels = self.result_labels(&many.labels, &one.labels, &keeps);
                query.charge(labels.packed().len() + steps * size_of::<f64>())?;
                let place = many_side.element_offset(many).unwrap_or(usize::MAX);
                let (output, output_steps, _) =
                    outputs.entry(&labels, || (C::absent(steps), vec![false; steps], place));
                let taken = if self.cardinality == Cardinality::OneToOne {
                    &mut matched
                } else {
                    output_steps
                };
                for (step, taken) in taken.iter_mut().enumerate().skip(first) {
                    let Some((a, b)) = many.values.get(step).zip(one.values.get(step)) else {
                        continue;
                    };
                    if std::mem::replace(taken, true) {
                        return Err(self.multiple_matches());
                    }
                    output.set(step, if swapped { combine(b, a) } else { combine(a, b) });
                }
            }
            results.extend(outputs.into_iter().filter(|(_, (values, ..))| values.has_any()));
        }
        // A sorted operand stays sorted.
        results.sort_by_key(|(_, (.., place))| *place);
        Ok(results.into_iter().map(|(labels, (values, ..))| Series { labels, values }).collect())
    }

    fn result_labels(&self, many: &Labels, one: &Labels, keeps: impl Fn(&str) -> bool) -> Labels {
        match (&self.cardinality, &self.labels) {
            (Cardinality::OneToOne, Grouping::By(on)) => {
                many.retain(|name| keeps(name) && on.iter().any(|kept| kept == name))
            }
            (Cardinality::OneToOne, Grouping::Without(ignored) | Grouping::Except(ignored)) => {
                many.retain(|name| keeps(name) && ignored.iter().all(|gone| gone != name))
            }
            (Cardinality::ManyToOne(copied) | Cardinality::OneToMany(copied), _) => {
                let copied = copied.iter().map(|name| (&**name, one.get(name).unwrap_or_default()));
                Labels::from_pairs(many.iter().filter(|(name, _)| keeps(name)).chain(copied))
            }
        }
    }

    fn multiple_matches(&self) -> Error {
        let cause = match self.cardinality {
            Cardinality::OneToOne => {
                "many-to-one matching must be explicit (group_left/group_right)"
            }
            _ => "grouping labels must ensure unique matches",
        };
        Error::Execution(format!("multiple matches for labels: {cause}"))
    }
}

/// Fails if two series of the "one" side share a step at which the other side has any value.
fn check_unique<C: Column>(
    signature: &Labels,
    ones: &[&Series<C>],
    busy: &[bool],
    swapped: bool,
) -> Result<()> {
    for step in (0..busy.len()).filter(|&step| busy[step]) {
        let mut present = ones.iter().filter(|series| series.values.has(step));
        if let (Some(first), Some(second)) = (present.next(), present.next()) {
            let side = if swapped { "left" } else { "right" };
            return Err(Error::Execution(format!(
                "found duplicate series for the match group {signature} on the {side} hand-side \
                 of the operation: [{}, {}];many-to-many matching not allowed: \
                 matching labels must be unique on one side",
                Ord::min(&first.labels, &second.labels),
                Ord::max(&first.labels, &second.labels)
            )));
        }
    }
    Ok(())
}
