//! Counts the calls between services, from the parent links of whole traces.

use std::collections::BTreeMap;

use foldhash::HashMap;
use treering_core::{Charge, KeySet, Result, Shard, TimeRange};

use super::{Querier, Task};
use crate::{
    engine::{Fold, Frame, Program, Row, scan},
    syntax::Field,
};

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
            let [caller, called] = rows.map(|row| name(row).to_string());
            if caller != called && !rows.iter().any(|&row| name(row).is_nil()) {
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
