//! The functions of labels: `label_replace`, `label_join` and `sort_by_label`.

use std::cmp::Ordering;

use itertools::Itertools;
use treering_core::{Labels, METRIC_NAME, Query, Result};
use treering_eval::{LabelReplace, Order, Pacer};

use super::{label_name, text};
use crate::{
    functions::{Evaluation, Function},
    syntax::Expr,
    values::Series,
};

/// The arguments that name the labels which a call makes a new one from, if it does.
pub fn sources(function: Function, arguments: &[Expr]) -> Option<&[Expr]> {
    match function.evaluation {
        Evaluation::LabelReplace => Some(&arguments[3..4]),
        Evaluation::LabelJoin => Some(&arguments[3..]),
        _ => None,
    }
}

/// Whether a call takes the metric name as a source of a label.
pub fn reads_name(function: Function, arguments: &[Expr]) -> bool {
    let sources = sources(function, arguments).unwrap_or_default();
    sources.iter().any(|source| text(source).is_ok_and(|name| name == METRIC_NAME))
}

/// Gives each series the labels that a call of `label_replace` or `label_join` does. Some may become equal.
pub async fn apply(
    query: &Query,
    function: Function,
    all: Vec<Series>,
    arguments: &[Expr],
) -> Result<Vec<Series>> {
    match function.evaluation {
        Evaluation::LabelJoin => join(query, all, &arguments[1..]).await,
        _ => replace(query, all, &arguments[1..]).await,
    }
}

async fn replace(query: &Query, all: Vec<Series>, arguments: &[Expr]) -> Result<Vec<Series>> {
    let target = label_name(&arguments[0], "destination label name in label_replace():")?;
    let replacement = text(&arguments[1])?;
    let replace =
        LabelReplace::new(target, replacement, text(&arguments[2])?, text(&arguments[3])?)?;
    relabel(query, all, target, replacement.matches('$').count(), |labels| replace.apply(labels))
        .await
}

async fn join(query: &Query, all: Vec<Series>, arguments: &[Expr]) -> Result<Vec<Series>> {
    let target = label_name(&arguments[0], "destination label name in label_join():")?;
    let separator = text(&arguments[1])?;
    let sources =
        arguments[2..].iter().map(|name| label_name(name, "source label name in label_join():"));
    let sources: Vec<_> = sources.try_collect()?;
    query.charge(separator.len() * sources.len())?;
    relabel(query, all, target, sources.len(), |labels| {
        let joined =
            sources.iter().map(|name| labels.get(name).unwrap_or_default()).join(separator);
        Some(labels.with(target, &joined))
    })
    .await
}

/// `copies` is how many times the new label may repeat an old one.
async fn relabel(
    query: &Query,
    mut all: Vec<Series>,
    target: &str,
    copies: usize,
    change: impl Fn(&Labels) -> Option<Labels>,
) -> Result<Vec<Series>> {
    let mut pacer = Pacer::default();
    for Series { labels, values } in &mut all {
        // Nested calls can square a label's length, so the worst case is charged before it is built.
        let most = labels.packed().len().saturating_mul(copies);
        query.charge(most)?;
        pacer.series(labels.packed().len() + most).await;
        let changed = change(labels);
        query.release(most);
        if let Some(changed) = changed {
            query.charge(changed.packed().len())?;
            *labels = changed;
            values.drops_name &= target != METRIC_NAME;
        }
    }
    Ok(all)
}

pub fn sort(mut all: Vec<Series>, names: &[Expr], order: Order) -> Result<Vec<Series>> {
    let names: Vec<_> = names.iter().map(text).try_collect()?;
    all.sort_by(|Series { labels: a, .. }, Series { labels: b, .. }| {
        let by_name =
            |name: &&str| natural(a.get(name).unwrap_or_default(), b.get(name).unwrap_or_default());
        names.iter().map(by_name).find(|order| order.is_ne()).unwrap_or_else(|| a.cmp(b))
    });
    if order == Order::Descending {
        all.reverse();
    }
    Ok(all)
}

/// Compares runs of digits by their value, so that `cpu2` comes before `cpu10`.
fn natural(a: &str, b: &str) -> Ordering {
    fn runs(text: &str) -> impl Iterator<Item = (u8, usize, &[u8])> {
        text.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()).map(|run| {
            if !run[0].is_ascii_digit() {
                return (run[0], 0, run);
            }
            let digits = &run[run.iter().take_while(|&&digit| digit == b'0').count()..];
            (b'0', digits.len(), digits)
        })
    }
    runs(a).cmp(runs(b)).then_with(|| a.cmp(b))
}
