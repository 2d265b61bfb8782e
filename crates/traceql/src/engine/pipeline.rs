//! Runs a pipeline. One that judges each span alone becomes a single condition, and needs no
//! trace to be gathered. Any other runs trace by trace, on filters worked out for the whole batch.

use std::{cell::RefCell, sync::Arc};

use foldhash::HashMap;
use itertools::Itertools;
use treering_core::{Charge, Result, TimeRange};
use treering_traces::{Filter, Search, Steps};

use super::{Condition, Frame, Projection, Row, condition::Node, notes::Notes, pushdown};
use crate::{
    syntax::{Aggregate, Arithmetic, Comparison, Reducer, Relation, SetOp, Stage, Yield},
    value::{Datum, Literal, Value},
};

/// Some spans of one trace, and what grouping and aggregates have said about them.
#[derive(Clone, Debug, Default)]
pub struct SpanSet {
    /// Rising, and never empty.
    pub rows: Vec<Row>,
    pub attributes: Vec<(Arc<str>, Datum)>,
}

impl SpanSet {
    pub fn attribute_bytes(&self) -> usize {
        self.attributes.iter().map(|(name, value)| name.len() + value.held_bytes()).sum()
    }
}

enum Step {
    /// By its position among the program's filters.
    Filter(usize),
    Join(SetOp, Vec<Step>),
    Sequence(Vec<Step>),
    Having {
        name: Arc<str>,
        of: Option<(Reducer, Node)>,
        test: (Comparison, Literal),
    },
    By(Arc<str>, Node),
    Coalesce,
}

pub struct Program {
    pub projection: Projection,
    /// See [`Search::counts`].
    pub counts: Option<Steps>,
    pub least_trace_nanos: u64,
    prefilter: Filter,
    required: Vec<Filter>,
    /// Passes each span that reaches the first stage to look at several together.
    needed: Filter,
    filters: Vec<Condition>,
    /// How many steps give each set an attribute.
    annotations: usize,
    /// `None` if the one filter is the whole pipeline.
    steps: Option<Step>,
}

impl Program {
    /// A program that only says which spans come out of the pipeline.
    pub fn matching(pipeline: &[Stage]) -> Result<Self> {
        if !pipeline.iter().all(judges_spans_alone) {
            return Self::with_sets(pipeline);
        }
        let mut program = Self::empty(pipeline);
        program.filters = vec![Condition::all(conditions(pipeline, &mut program.projection)?)];
        Ok(program)
    }

    /// A program that also builds each trace's span sets.
    pub fn with_sets(pipeline: &[Stage]) -> Result<Self> {
        let mut program = Self::empty(pipeline);
        program.projection.whole_traces = true;
        program.steps = Some(Step::Sequence(program.compile_all(pipeline)?));
        Ok(program)
    }

    fn empty(pipeline: &[Stage]) -> Self {
        let prefilter = pushdown::prefilter(pipeline);
        let leading = pipeline.iter().take_while(|stage| judges_spans_alone(stage)).count();
        Self {
            projection: Projection::default(),
            counts: None,
            least_trace_nanos: pushdown::least_trace_nanos(pipeline),
            prefilter,
            required: pushdown::required(pipeline),
            needed: pushdown::prefilter(&pipeline[..leading]),
            filters: Vec::new(),
            annotations: 0,
            steps: None,
        }
    }

    fn compile_all(&mut self, stages: &[Stage]) -> Result<Vec<Step>> {
        stages.iter().map(|stage| self.compile(stage)).collect()
    }

    fn compile(&mut self, stage: &Stage) -> Result<Step> {
        self.annotations += usize::from(matches!(stage, Stage::By(_) | Stage::Having(..)));
        Ok(match stage {
            Stage::Filter(expr) => {
                self.filters.push(Condition::new(expr, &mut self.projection)?);
                Step::Filter(self.filters.len() - 1)
            }
            Stage::Join(operator, operands) => {
                if matches!(operator, SetOp::Structural(..)) {
                    self.projection.need_tree();
                }
                Step::Join(*operator, self.compile_all(operands)?)
            }
            Stage::Pipeline(stages) => Step::Sequence(self.compile_all(stages)?),
            Stage::Having(aggregate, comparison, threshold) => Step::Having {
                name: aggregate.to_string().into(),
                of: match aggregate {
                    Aggregate::Count => None,
                    Aggregate::Of(reducer, expr) => {
                        Some((*reducer, Node::aggregated(expr, &mut self.projection, true)?))
                    }
                },
                test: (*comparison, threshold.clone()),
            },
            Stage::By(expr) => Step::By(
                format!("by({expr})").into(),
                Node::aggregated(expr, &mut self.projection, false)?,
            ),
            Stage::Coalesce => Step::Coalesce,
            Stage::Select(_) => Step::Sequence(Vec::new()),
        })
    }

    /// What to ask of the reader, once every field is bound.
    pub fn search(&self, time: TimeRange) -> Search {
        let filter = self.prefilter.clone();
        let fields = self.projection.fields().to_vec();
        let whole_traces = self.projection.whole_traces;
        let required = self.required.clone();
        let reads_all = self.projection.every_span || self.projection.parent_ids;
        Search {
            time,
            filter,
            fields,
            whole_traces,
            required,
            needed: if reads_all { Filter::All } else { self.needed.clone() },
            parent_ids: self.projection.parent_ids,
            counts: self.counts,
        }
    }

    /// About the most memory that running it adds to a batch.
    pub fn bytes_per_span(&self) -> usize {
        // Grouping can leave each span in a set of its own.
        let set_bytes = size_of::<SpanSet>() + size_of::<(Arc<str>, Datum)>();
        let noting = self.filters.iter().filter(|filter| filter.makes_notes()).count();
        Frame::BYTES_PER_SPAN
            + self.filters.len()
            + noting * Notes::BYTES_PER_SPAN
            + self.annotations * set_bytes
    }

    /// The spans that come out of the pipeline and start within `time`, in rising order.
    pub fn rows(&self, frame: &Frame, time: TimeRange) -> Vec<Row> {
        let in_time = |row: &Row| time.contains(frame.spans.starts[*row as usize]);
        if self.steps.is_none() {
            let mut rows = frame.all_rows().filter(in_time).collect();
            let mut notes = Notes::default();
            self.filters[0].narrow(frame, &mut rows, &mut notes);
            frame.keep_notes(&notes, &rows);
            return rows;
        }
        self.sets(frame).flat_map(|(_, sets)| union(sets)).filter(in_time).collect()
    }

    /// Each trace that has span sets left at the end, and those sets.
    pub fn sets(&self, frame: &Frame) -> impl Iterator<Item = (usize, Vec<SpanSet>)> {
        let masks: Vec<_> = self.filters.iter().map(|filter| filter.mask(frame)).collect();
        (0..frame.spans.traces.len()).filter_map(move |trace| {
            let run = Run { frame, masks: &masks, trace, held: RefCell::default() };
            let steps = self.steps.as_ref()?;
            if !run.may_pass(steps) {
                return None;
            }
            let whole = SpanSet { rows: frame.rows(trace).collect(), attributes: Vec::new() };
            let mut notes = Notes::default();
            let sets = run.apply(steps, vec![whole], &mut notes);
            sets.iter().for_each(|set| frame.keep_notes(&notes, &set.rows));
            (!sets.is_empty()).then_some((trace, sets))
        })
    }
}

fn judges_spans_alone(stage: &Stage) -> bool {
    match stage {
        Stage::Filter(_) | Stage::By(_) | Stage::Coalesce | Stage::Select(_) => true,
        Stage::Join(SetOp::Or, stages) | Stage::Pipeline(stages) => {
            stages.iter().all(judges_spans_alone)
        }
        Stage::Join(..) | Stage::Having(..) => false,
    }
}

fn conditions(stages: &[Stage], projection: &mut Projection) -> Result<Vec<Condition>> {
    let condition = |stage: &Stage| match stage {
        Stage::Filter(expr) => Condition::new(expr, projection),
        Stage::Join(_, operands) => conditions(operands, projection).map(Condition::any),
        Stage::Pipeline(stages) => conditions(stages, projection).map(Condition::all),
        _ => Ok(Condition::all(Vec::new())),
    };
    stages.iter().map(condition).collect()
}

fn union(mut sets: Vec<SpanSet>) -> Vec<Row> {
    if sets.len() == 1 {
        return sets.swap_remove(0).rows;
    }
    sets.into_iter().flat_map(|set| set.rows).sorted_unstable().dedup().collect()
}

/// The spans that an operand of a join gives.
#[derive(Default)]
struct Side {
    rows: Vec<Row>,
    notes: Notes,
}

impl Side {
    /// A side has no say on the spans that only the other gives.
    fn merged(self, right: Self) -> Self {
        let mut notes = Notes::default();
        notes.add(&self.notes, &self.rows);
        notes.add(&right.notes, &right.rows);
        Self { rows: self.rows.into_iter().merge(right.rows).dedup().collect(), notes }
    }
}

/// One trace on its way through the steps.
struct Run<'a> {
    frame: &'a Frame<'a>,
    masks: &'a [(Vec<bool>, Notes)],
    trace: usize,
    /// The values that grouping has copied.
    held: RefCell<Option<Charge>>,
}

impl Run<'_> {
    /// Turns most traces away before anything is allocated for them.
    fn may_pass(&self, step: &Step) -> bool {
        match step {
            _ if self.frame.is_abandoned() => false,
            Step::Filter(filter) => {
                self.masks[*filter].0[self.frame.spans.traces[self.trace].1.clone()].contains(&true)
            }
            Step::Join(SetOp::Or, steps) => steps.iter().any(|step| self.may_pass(step)),
            Step::Join(SetOp::Structural(_, Yield::Unrelated), steps) => {
                steps.last().is_some_and(|step| self.may_pass(step))
            }
            Step::Join(_, steps) | Step::Sequence(steps) => {
                steps.iter().all(|step| self.may_pass(step))
            }
            Step::Having { .. } | Step::By(..) | Step::Coalesce => true,
        }
    }

    fn apply(&self, step: &Step, mut sets: Vec<SpanSet>, notes: &mut Notes) -> Vec<SpanSet> {
        match step {
            _ if self.frame.is_abandoned() => sets.clear(),
            Step::Filter(filter) => {
                let (mask, filter_notes) = &self.masks[*filter];
                for set in &mut sets {
                    set.rows.retain(|&row| mask[row as usize]);
                    notes.add(filter_notes, &set.rows);
                }
            }
            Step::Join(operator, operands) => {
                for set in &mut sets {
                    let operands = operands.iter().take_while(|_| !self.frame.is_abandoned());
                    let sides = operands.map(|step| self.operand(step, &set.rows, notes));
                    let joined = sides.reduce(|left, right| self.join(*operator, left, right));
                    let joined = joined.unwrap_or_default();
                    notes.add(&joined.notes, &joined.rows);
                    set.rows = joined.rows;
                }
            }
            Step::Sequence(steps) => {
                return steps.iter().fold(sets, |sets, step| self.apply(step, sets, notes));
            }
            Step::Having { name, of, test: (comparison, threshold) } => sets.retain_mut(|set| {
                let value = match of {
                    Some((reducer, node)) => self.reduce(*reducer, node, &set.rows, notes),
                    None => Value::Int(set.rows.len() as i64),
                };
                set.attributes.push((name.clone(), value.into()));
                value.compare(*comparison, threshold.value())
            }),
            Step::By(name, node) => {
                return sets.iter().flat_map(|set| self.group(name, node, set, notes)).collect();
            }
            Step::Coalesce => sets = vec![SpanSet { rows: union(sets), attributes: Vec::new() }],
        }
        sets.retain(|set| !set.rows.is_empty());
        sets
    }

    fn operand(&self, step: &Step, rows: &[Row], earlier: &Notes) -> Side {
        let mut notes = Notes::default();
        if let Step::Filter(filter) = step {
            let (mask, filter_notes) = &self.masks[*filter];
            let rows = Vec::from_iter(rows.iter().copied().filter(|&row| mask[row as usize]));
            notes.add(filter_notes, &rows);
            return Side { rows, notes };
        }
        notes.add(earlier, rows);
        let whole = SpanSet { rows: rows.to_vec(), attributes: Vec::new() };
        Side { rows: union(self.apply(step, vec![whole], &mut notes)), notes }
    }

    fn join(&self, operator: SetOp, mut left: Side, mut right: Side) -> Side {
        let (relation, yields) = match operator {
            SetOp::And if left.rows.is_empty() || right.rows.is_empty() => return Side::default(),
            SetOp::And | SetOp::Or => return left.merged(right),
            SetOp::Structural(relation, yields) => (relation, yields),
        };
        self.frame.with_tree(self.trace, |tree| {
            let spans = self.frame.spans;
            let is_related = yields != Yield::Unrelated;
            let rows = tree.related(spans, &right.rows, relation, &left.rows, is_related);
            if yields != Yield::Both {
                return Side { rows, ..right };
            }
            let inverse = match relation {
                Relation::Child => Relation::Parent,
                Relation::Parent => Relation::Child,
                Relation::Descendant => Relation::Ancestor,
                Relation::Ancestor => Relation::Descendant,
                Relation::Sibling => Relation::Sibling,
            };
            left.rows = tree.related(spans, &left.rows, inverse, &right.rows, true);
            right.rows = rows;
            left.merged(right)
        })
    }

    fn group(&self, name: &Arc<str>, node: &Node, set: &SpanSet, notes: &Notes) -> Vec<SpanSet> {
        let mut groups = Vec::new();
        let mut positions = HashMap::<Datum, usize>::default();
        for &row in set.rows.iter().take_while(|_| !self.frame.is_abandoned()) {
            let mut copied_bytes = 0;
            let key = node.value(self.frame, self.frame.of_one_item(notes.at(row))).into();
            let position = *positions.entry(key).or_insert_with_key(|key| {
                let mut attributes = set.attributes.clone();
                attributes.push((name.clone(), key.clone()));
                let group = groups.push_mut(SpanSet { rows: Vec::new(), attributes });
                copied_bytes += group.attribute_bytes() + key.held_bytes();
                groups.len() - 1
            });
            groups[position].rows.push(row);
            if copied_bytes > 0 {
                let mut held = self.held.borrow_mut();
                let held = held.get_or_insert_with(|| Charge::new(self.frame.query));
                held.add(copied_bytes).unwrap_or_else(|error| self.frame.fail(error));
            }
        }
        groups
    }

    /// Skips whatever is not a number, and gives nil if nothing is.
    fn reduce<'a>(
        &'a self,
        reducer: Reducer,
        node: &'a Node,
        rows: &[Row],
        notes: &Notes,
    ) -> Value<'a> {
        let values =
            rows.iter().map(|&row| node.value(self.frame, self.frame.of_one_item(notes.at(row))));
        let mut count = 0;
        let numbers = values.filter(|value| value.as_float().is_some()).inspect(|_| count += 1);
        let total = numbers.reduce(|kept, next| match (reducer, kept, next) {
            (Reducer::Min, ..) if next.compare(Comparison::Less, kept) => next,
            (Reducer::Max, ..) if next.compare(Comparison::Greater, kept) => next,
            (Reducer::Min | Reducer::Max, ..) => kept,
            (_, Value::Duration(a), Value::Duration(b)) => Value::Duration(a.saturating_add(b)),
            _ => kept.calculate(Arithmetic::Add, next),
        });
        match (reducer, total.unwrap_or(Value::Nil)) {
            (Reducer::Avg, Value::Duration(nanos)) => Value::Duration(nanos / count),
            (Reducer::Avg, sum) => sum.calculate(Arithmetic::Divide, Value::Float(count as f64)),
            (_, total) => total,
        }
    }
}
