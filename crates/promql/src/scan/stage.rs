//! The operations that need only one series, and so can run wherever it is.

use serde::{Deserialize, Serialize};
use treering_core::{LabelsRef, Query, Result};
use treering_eval::{ABSENT, Column, Grid, is_absent};

use super::{Budget, Windows, source::Buffer};
use crate::{
    functions::{Evaluation, Function, arguments_at, date_field, rate::Frames, seconds},
    notes::Notes,
    operator::Operation,
    syntax::{Operator, Position},
    values::{Value, Values},
};

/// What one task keeps from series to series.
pub struct Context {
    pub notes: Notes,
    pub buffer: Buffer,
    pub frames: Frames,
    pub budget: Budget,
    /// An earlier series with the same labels has given any note about them.
    pub has_checked_labels: bool,
}

impl Context {
    pub fn new(query: &Query) -> Self {
        Self {
            notes: Notes::default(),
            buffer: Buffer::default(),
            frames: Frames::default(),
            budget: Budget::new(query),
            has_checked_labels: false,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Stage(pub Position, pub Step);

/// Scalar arguments are evaluated first, and travel as columns.
#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    /// A function of each value, with its scalar arguments.
    Map(Function, Vec<Vec<f64>>),
    /// An operator with a scalar, which is on the left if `scalar_first`.
    Scalar { operation: Operation, scalar: Vec<f64>, scalar_first: bool },
    /// Replaces each value by its step's time.
    Time(Grid),
    /// Takes the column, which is on this grid, as the samples of a range function.
    Subquery(Grid, Windows),
}

impl Step {
    pub fn drops_name(&self) -> bool {
        match self {
            Self::Map(..) | Self::Time(_) => true,
            Self::Scalar { operation, .. } => operation.drops_name(),
            Self::Subquery(_, windows) => windows.drops_name(),
        }
    }
}

impl Stage {
    pub async fn apply(
        &self,
        labels: &LabelsRef<'_>,
        values: &mut Values,
        context: &mut Context,
    ) -> Result<()> {
        let notes = context.notes.at(self.0);
        values.drops_name |= self.1.drops_name();
        match &self.1 {
            Step::Map(function, arguments) => map(*function, arguments, values),
            Step::Scalar { operation, scalar, scalar_first } => {
                with_scalar(*operation, scalar, *scalar_first, values, notes);
            }
            Step::Time(grid) => {
                for (step, time) in grid.times().enumerate() {
                    values.set(step, values.has(step).then(|| seconds(time).into()));
                }
            }
            Step::Subquery(grid, windows) => {
                let samples = context.buffer.of_column(*grid, values);
                windows
                    .fill(
                        labels,
                        samples,
                        values,
                        notes,
                        (&mut context.budget, &mut context.frames),
                    )
                    .await?;
            }
        }
        context.budget.pace(values.steps()).await?;
        Ok(())
    }
}

fn map(function: Function, arguments: &[Vec<f64>], values: &mut Values) {
    let histograms = std::mem::take(&mut values.histograms);
    for (step, value) in values.floats.iter_mut().enumerate() {
        *value = match function.evaluation {
            Evaluation::OfHistogram(function) => {
                let histogram = histograms.as_slice().get(step).and_then(Option::as_deref);
                histogram.map_or(ABSENT, function)
            }
            _ if is_absent(*value) => ABSENT,
            Evaluation::Float(function) => function(*value, arguments_at(arguments, step)),
            Evaluation::Date(field) => date_field(field, *value),
            _ => *value,
        };
    }
}

fn with_scalar(
    operation: Operation,
    scalar: &[f64],
    first: bool,
    values: &mut Values,
    notes: &mut Notes,
) {
    for (step, &scalar) in scalar.iter().enumerate() {
        if let (Some(float), Operator::Value(op)) = (values.float(step), operation.operator) {
            let (left, right) = if first { (scalar, float) } else { (float, scalar) };
            values.floats.set(step, op.filter(left, right, operation.return_bool, float));
        } else if let Some(value) = values.get(step) {
            let scalar = Value::Float(scalar);
            let (left, right) = if first { (scalar, value) } else { (value, scalar) };
            values.set(step, operation.apply(left, right, notes));
        }
    }
}
