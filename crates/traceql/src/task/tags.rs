//! Attribute names and values, for autocompletion. Storage answers alone where it can. Under a
//! condition that it cannot judge exactly, the spans are scanned.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use treering_core::{Charge, KeySet, Result, TimeRange};
use treering_engine::Shard;
use treering_traces::{Place, Reader};

use super::{Querier, Task};
use crate::{
    engine::{Fold, Frame, Program, Row, exact_filter, place_of, scan, stored_fields},
    syntax::{AttributeScope, Expr, Field, Stage},
    value::{Datum, Value},
};

#[derive(Serialize, Deserialize)]
pub struct Names {
    condition: Expr,
    time: TimeRange,
}

#[derive(Serialize, Deserialize)]
pub struct Values {
    field: Field,
    condition: Expr,
    time: TimeRange,
    limit: usize,
}

/// A pipeline's last condition, and the stages before it.
fn split(mut pipeline: Vec<Stage>) -> (Vec<Stage>, Expr) {
    match pipeline.pop() {
        Some(Stage::Filter(condition)) => (pipeline, condition),
        last => (pipeline.into_iter().chain(last).collect(), Expr::TRUE),
    }
}

impl Querier {
    /// The attributes of the spans that a pipeline returns.
    pub async fn tag_names(
        &self,
        pipeline: Vec<Stage>,
        time: TimeRange,
    ) -> Result<BTreeSet<Field>> {
        let task = match split(pipeline) {
            (stages, condition) if stages.is_empty() => Task::TagNames(Names { condition, time }),
            (stages, condition) => Task::TagNamesAfter(stages, Names { condition, time }),
        };
        let replies: Vec<BTreeSet<Field>> = self.scatter(KeySet::all(), time, task).await?;
        Ok(replies.into_iter().flatten().collect())
    }

    /// Up to `limit` of a field's values among the spans that a pipeline returns, in order. Fewer
    /// are all that there are.
    pub async fn tag_values(
        &self,
        field: Field,
        pipeline: Vec<Stage>,
        time: TimeRange,
        limit: usize,
    ) -> Result<Vec<Datum>> {
        let (stages, condition) = split(pipeline);
        let values = Values { field, condition, time, limit };
        let task = match stages.is_empty() {
            true => Task::TagValues(values),
            false => Task::TagValuesAfter(stages, values),
        };
        let replies: Vec<BTreeSet<Datum>> = self.scatter(KeySet::all(), time, task).await?;
        let values: BTreeSet<_> = replies.into_iter().flatten().collect();
        Ok(values.into_iter().take(limit).collect())
    }
}

/// The attributes that spans of this time may have.
pub async fn attributes(shard: &Shard, time: TimeRange) -> Result<BTreeSet<Field>> {
    let scope = |place| AttributeScope::ALL.into_iter().find(|&scope| place_of(scope) == place);
    let stored = Reader::new(shard.clone()).tag_names(time).await?.into_iter();
    Ok(stored.filter_map(|f| Some(Field::Attribute(Some(scope(f.place)?), f.key))).collect())
}

impl Fold<Vec<Field>> for BTreeSet<Field> {
    fn add(&mut self, part: Vec<Field>) -> Result<()> {
        self.extend(part);
        Ok(())
    }
}

impl Names {
    pub async fn run(self, shard: &Shard, mut stages: Vec<Stage>) -> Result<BTreeSet<Field>> {
        let candidates = attributes(shard, self.time).await?;
        if stages.is_empty() && self.condition == Expr::TRUE {
            return Ok(candidates);
        }
        stages.push(Stage::Filter(self.condition));
        let mut program = Program::matching(&stages)?;
        let bind = |field| (program.projection.bind(&field), field);
        let candidates: Vec<_> = candidates.into_iter().map(bind).collect();
        let digest = move |frame: &Frame, rows: Vec<Row>| {
            let present = candidates.iter().filter(|&&(source, _)| {
                rows.iter().flat_map(|&row| frame.values(source, row)).any(|value| !value.is_nil())
            });
            Ok(present.map(|(_, field)| field.clone()).collect())
        };
        let mut names = BTreeSet::new();
        scan(shard, program, self.time, digest, &mut names).await?;
        Ok(names)
    }
}

/// Among all the names of services, says that some equal nothing. As text those may read like others.
pub const ODD_SERVICE: Datum = Datum::Nil;

fn is_odd(value: Value) -> bool {
    match value {
        Value::Array(mut elements) => elements.all(|element| is_odd(element.into())),
        other => matches!(other, Value::Opaque(_)),
    }
}

struct Distinct {
    values: BTreeSet<Datum>,
    limit: usize,
    held: Charge,
}

impl Fold<Vec<Datum>> for Distinct {
    fn add(&mut self, part: Vec<Datum>) -> Result<()> {
        for value in part {
            // A query compares with an array's elements, so those are what to suggest.
            if let Datum::List(elements) = value {
                self.add(elements)?;
            } else if value != Datum::Nil && !self.values.contains(&value) {
                self.held.add(value.held_bytes())?;
                self.values.insert(value);
            }
        }
        Ok(())
    }

    fn wanted(&self) -> TimeRange {
        if self.values.len() < self.limit { TimeRange::ALL } else { TimeRange::EMPTY }
    }
}

impl Values {
    pub async fn run(self, shard: &Shard, mut stages: Vec<Stage>) -> Result<BTreeSet<Datum>> {
        let Self { field, condition, time, limit } = self;
        let mut distinct =
            Distinct { values: BTreeSet::new(), limit, held: Charge::new(&shard.query) };
        let stored = stored_fields(&field);
        let is_plain = |place: Place| place.is_attribute() || place == Place::Name;
        if stages.is_empty()
            && let Some(filter) = exact_filter(&condition)
            && stored.first().is_some_and(|stored| is_plain(stored.place))
        {
            let marks_odd =
                limit == usize::MAX && condition == Expr::TRUE && field == Field::service_name();
            for field in &stored {
                // Storage counts an array as one value, though it may add none.
                let mut asked = limit;
                while distinct.values.len() < limit {
                    let reader = Reader::new(shard.clone());
                    let values = reader.tag_values(time, field, &filter, asked).await?;
                    values
                        .iter()
                        .try_for_each(|value| distinct.add(vec![Value::from(value).into()]))?;
                    if marks_odd && values.iter().any(|value| is_odd(value.into())) {
                        distinct.values.insert(ODD_SERVICE);
                    }
                    if values.len() < asked {
                        break;
                    }
                    asked = asked.saturating_mul(8);
                }
            }
            return Ok(distinct.values);
        }
        stages.push(Stage::Filter(condition));
        let mut program = Program::matching(&stages)?;
        // A span's value does not hide its resource's, as it would in a condition.
        let fields = match field {
            Field::Attribute(None, key) => [AttributeScope::Span, AttributeScope::Resource]
                .map(|scope| Field::attribute(scope, &key))
                .into(),
            field => vec![field],
        };
        let sources = Vec::from_iter(fields.iter().map(|field| program.projection.bind(field)));
        let digest = move |frame: &Frame, rows: Vec<Row>| {
            let values = sources.iter().flat_map(|&source| frame.distinct_values(source, &rows));
            values
                .map(Datum::from)
                .map(|datum| frame.hold(datum.held_bytes()).map(|()| datum))
                .collect()
        };
        scan(shard, program, time, digest, &mut distinct).await?;
        Ok(distinct.values)
    }
}
