//! Counts the calls between services, from the parent links of whole traces.

use std::collections::BTreeMap;

use foldhash::HashMap;
use treering_core::{Charge, KeySet, Result, TimeRange};
use treering_engine::Shard;

use super::{Querier, Task};
use crate::{
    engine::{Fold, Frame, Program, Row, scan},
    syntax::Field,
    value::Value,
};

/// The name that OpenTelemetry's own translator gives a resource without one.
pub const NO_SERVICE: &str = "OTLPResourceNoServiceName";

/// What Jaeger calls a service whose name, or its first element that a query can equal, is this.
pub fn shown_service(name: Option<Value>) -> String {
    let name = name.map(|name| name.to_string()).filter(|name| !name.is_empty());
    name.unwrap_or_else(|| NO_SERVICE.into())
}

pub fn first_scalar(name: Value) -> Option<Value> {
    let is_scalar = |value: &Value| match value {
        Value::Float(float) => !float.is_nan(),
        _ => matches!(value, Value::Text(_) | Value::Int(_) | Value::Bool(_)),
    };
    match name {
        Value::Array(elements) => elements.map(Value::from).find(is_scalar),
        _ => Some(name).filter(is_scalar),
    }
}

/// By the calling and the called service.
type Calls = BTreeMap<(String, String), u64>;

fn pair_bytes((caller, called): &(String, String)) -> usize {
    2 * size_of::<((String, String), u64)>() + caller.len() + called.len()
}

struct Total {
    calls: Calls,
    held: Charge,
}

impl Fold<Calls> for Total {
    fn needs_all(&self) -> bool {
        true
    }

    fn add(&mut self, part: Calls) -> Result<()> {
        for (pair, count) in part {
            if !self.calls.contains_key(&pair) {
                self.held.add(pair_bytes(&pair))?;
            }
            *self.calls.entry(pair).or_default() += count;
        }
        Ok(())
    }
}

impl Querier {
    /// Counts each span that starts within `time` and whose parent is in another service.
    pub async fn dependencies(&self, time: TimeRange) -> Result<Calls> {
        let replies = self.scatter(KeySet::all(), time, Task::Dependencies(time)).await?;
        let mut total = Total { calls: Calls::new(), held: Charge::new(&self.query) };
        replies.into_iter().try_for_each(|part: Calls| total.add(part))?;
        Ok(total.calls)
    }
}

pub async fn run(shard: &Shard, time: TimeRange) -> Result<Calls> {
    let mut program = Program::matching(&[])?;
    program.projection.need_tree();
    let service = program.projection.bind(&Field::service_name());
    let digest = move |frame: &Frame, rows: Vec<Row>| {
        let name = |row| frame.value(service, frame.at(row));
        let mut counts = HashMap::<[u64; 2], ([Row; 2], u64)>::default();
        for row in rows {
            if let Some(parent) = frame.with_tree(frame.trace_of(row), |tree| tree.parent(row)) {
                let pair = [parent, row].map(|row| frame.identity(service, frame.at(row)));
                counts.entry(pair).or_insert(([parent, row], 0)).1 += 1;
            }
        }
        let mut calls = Calls::new();
        for (rows, count) in counts.into_values() {
            let [caller, called] = rows.map(|row| shown_service(first_scalar(name(row))));
            if caller != called {
                let pair = (caller, called);
                frame.hold(pair_bytes(&pair))?;
                *calls.entry(pair).or_default() += count;
            }
        }
        Ok(calls)
    };
    let mut total = Total { calls: Calls::new(), held: Charge::new(&shard.query) };
    scan(shard, program, time, digest, &mut total).await?;
    Ok(total.calls)
}
