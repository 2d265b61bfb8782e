//! `histogram_quantile` and its kin, which take native histograms and classic `le` series alike.

use treering_core::Result;
use treering_eval::{Column, Groups, Pacer, text::general};

use super::{Engine, label_name};
use crate::{
    functions::{Evaluation, Function, arguments_at},
    histogram::classic::Classic,
    notes::{Note, Notes},
    scan::series_bytes,
    syntax::{Expr, Position, Type},
    values::{Series, Values, metric_name},
};

const BUCKET_LABEL: &str = "le";

/// The series with the same labels, apart from the `le` of floats.
#[derive(Default)]
struct Family<'a> {
    buckets: Vec<(f64, &'a Values)>,
    /// Several take turns if `or` gave them.
    natives: Vec<&'a Values>,
}

impl Engine<'_> {
    pub(super) async fn of_buckets(
        &self,
        function: Function,
        arguments: &[Expr],
        scalars: &[Vec<f64>],
        all: Vec<Series>,
        position: Position,
    ) -> Result<Vec<Series>> {
        let mut notes = Notes::default();
        let results =
            self.estimate_each(function, arguments, scalars, &all, (&mut notes, position)).await;
        self.notes.lock().merge(notes);
        results
    }

    async fn estimate_each(
        &self,
        function: Function,
        arguments: &[Expr],
        scalars: &[Vec<f64>],
        all: &[Series],
        (notes, position): (&mut Notes, Position),
    ) -> Result<Vec<Series>> {
        if let Evaluation::HistogramFraction = function.evaluation {
            return Ok(estimate(all, scalars, notes.at(position)).await);
        }
        let written: Vec<_> =
            arguments.iter().filter(|argument| argument.returns == Type::Scalar).collect();
        let mut results = Vec::new();
        for (quantiles, argument) in scalars.chunks(1).zip(written) {
            quantiles[0].iter().for_each(|&q| notes.at(argument.position).check_quantile(q));
            let estimates = estimate(all, quantiles, notes.at(position)).await;
            if let Evaluation::HistogramQuantile = function.evaluation {
                return Ok(estimates);
            }
            let label = label_name(&arguments[1], "label name")?;
            for series in estimates {
                self.label_by_quantile(series, label, &quantiles[0], &mut results)?;
            }
        }
        treering_eval::merge_duplicates(results)
    }

    /// Splits a series by the quantile of each step, which may vary, and labels the parts with it.
    fn label_by_quantile(
        &self,
        series: Series,
        label: &str,
        quantiles: &[f64],
        out: &mut Vec<Series>,
    ) -> Result<()> {
        let mut first = 0;
        for run in quantiles.chunk_by(|a, b| a.to_bits() == b.to_bits()) {
            let mut values = Values { drops_name: true, ..Values::absent(quantiles.len()) };
            let steps = first..first + run.len();
            values.floats[steps.clone()].copy_from_slice(&series.values.floats[steps]);
            let mut text = general(run[0] + 0.0);
            if run[0].is_finite() && !text.contains(['.', 'e']) {
                text.push_str(".0");
            }
            let part = Series { labels: series.labels.with(label, &text), values };
            self.query.charge(series_bytes(&part))?;
            out.push(part);
            first += run.len();
        }
        Ok(())
    }
}

/// The quantile of each histogram if there is one scalar, or the fraction between two.
async fn estimate(all: &[Series], scalars: &[Vec<f64>], notes: &mut Notes) -> Vec<Series> {
    let steps = scalars[0].len();
    let is_fraction = scalars.len() == 2;
    let mut classic = Classic::default();
    let mut estimates = Vec::new();
    let mut pacer = Pacer::default();
    for (labels, Family { mut buckets, natives }) in families(all, notes).await {
        let metric = metric_name(&labels.iter());
        buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut values = Values { drops_name: true, ..Values::absent(steps) };
        for (step, out) in values.floats.iter_mut().enumerate() {
            pacer.series(buckets.len()).await;
            classic.fill(
                buckets.iter().filter_map(|(bound, values)| Some((*bound, values.float(step)?))),
            );
            let arguments = arguments_at(scalars, step);
            *out = match (
                natives.iter().find_map(|native| native.histogram(step)),
                classic.is_empty(),
            ) {
                (None, true) => continue,
                (None, false) if is_fraction => classic.fraction(arguments),
                (None, false) => classic.quantile(arguments[0], metric, notes),
                (Some(native), true) if is_fraction => native.fraction(arguments, metric, notes),
                (Some(native), true) => native.quantile(arguments[0], metric, notes),
                (Some(_), false) => {
                    notes.add(Note::MixedClassicAndNative(metric));
                    continue;
                }
            };
        }
        estimates.push(Series { labels, values });
    }
    estimates
}

async fn families<'a>(all: &'a [Series], notes: &mut Notes) -> Groups<Family<'a>> {
    let mut families = Groups::<Family>::default();
    let mut pacer = Pacer::default();
    for Series { labels, values } in all {
        pacer.series(values.steps()).await;
        if values.has_histograms() {
            families.entry(labels, Family::default).natives.push(values);
        }
        if !values.floats.has_any() {
            continue;
        }
        let bound = labels.get(BUCKET_LABEL).unwrap_or_default();
        match bound.parse::<f64>() {
            Ok(bound) if !bound.is_nan() => {
                let labels = labels.retain(|name| name != BUCKET_LABEL);
                families.entry(&labels, Family::default).buckets.push((bound, values));
            }
            _ => notes.add(Note::BadBucketLabel(bound, metric_name(&labels.iter()))),
        }
    }
    families
}
