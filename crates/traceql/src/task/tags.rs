//! Attribute names and values, for autocompletion. Storage answers alone where it can. Under a
//! condition that it cannot judge exactly, the spans are scanned.

use std::collections::BTreeSet;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use treering_core::{Charge, KeySet, Result, Shard, TimeRange};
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

impl Querier {
    /// The attributes of the spans that meet a condition.
    pub async fn tag_names(&self, condition: Expr, time: TimeRange) -> Result<BTreeSet<Field>> {
        let task = Task::TagNames(Names { condition, time });
        let replies: Vec<BTreeSet<Field>> = self.scatter(KeySet::all(), time, task).await?;
        Ok(replies.into_iter().flatten().collect())
    }

    /// Up to `limit` of a field's values among the spans that meet a condition, in order.
    pub async fn tag_values(
        &self,
        field: Field,
        condition: Expr,
        time: TimeRange,
        limit: usize,
    ) -> Result<Vec<Datum>> {
        let task = Task::TagValues(Values { field, condition, time, limit });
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
    pub async fn run(self, shard: &Shard) -> Result<BTreeSet<Field>> {
        let candidates = attributes(shard, self.time).await?;
        if self.condition == Expr::TRUE {
            return Ok(candidates);
        }
        let mut program = Program::matching(&[Stage::Filter(self.condition)])?;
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
    pub async fn run(self, shard: &Shard) -> Result<BTreeSet<Datum>> {
        let Self { field, condition, time, limit } = self;
        let mut distinct =
            Distinct { values: BTreeSet::new(), limit, held: Charge::new(&shard.query) };
        let stored = stored_fields(&field);
        let is_plain = |place: Place| place.is_attribute() || place == Place::Name;
        if let Some(filter) = exact_filter(&condition)
            && stored.first().is_some_and(|stored| is_plain(stored.place))
        {
            for field in &stored {
                let values =
                    Reader::new(shard.clone()).tag_values(time, field, &filter, limit).await?;
                distinct.add(values.iter().map(|value| Value::from(value).into()).collect())?;
            }
            return Ok(distinct.values);
        }
        let mut program = Program::matching(&[Stage::Filter(condition)])?;
        let source = program.projection.bind(&field);
        let digest = move |frame: &Frame, mut rows: Vec<Row>| {
            if source.repeated().is_none() {
                let mut seen = HashSet::default();
                rows.retain(|&row| seen.insert(frame.identity(source, frame.at(row))));
            }
            Ok(rows
                .into_iter()
                .flat_map(|row| frame.values(source, row))
                .map(Datum::from)
                .collect())
        };
        scan(shard, program, time, digest, &mut distinct).await?;
        Ok(distinct.values)
    }
}
