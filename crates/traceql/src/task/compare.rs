//! `compare()`: counts the values of every attribute, inside a selection of spans and outside it.
//!
//! Its tally has two kinds of key: `[field, side]` for the spans that have the field at all, and
//! `[field, side, value]`.

use std::{
    cmp::Reverse,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use foldhash::HashMap;
use itertools::Itertools;
use treering_core::{Charge, Result};
use treering_engine::Shard;

use super::{
    grouper::Grouper,
    metrics::{SeriesWriter, Steps, Total},
    tags,
    tally::{Cells, Tally},
};
use crate::{
    engine::{Condition, Fold, Frame, Program, Row, Source, scan},
    syntax::{AttributeScope, Expr, Field, Intrinsic, Stage},
    value::Datum,
};

/// A field with more values than this on one side is an id of some kind. It gets totals only: its
/// top values could not be found exactly without holding all of them.
const MAX_COUNTED_VALUES: usize = 2_000;

const INTRINSICS: [Intrinsic; 8] = [
    Intrinsic::Name,
    Intrinsic::Status,
    Intrinsic::StatusMessage,
    Intrinsic::Kind,
    Intrinsic::RootName,
    Intrinsic::RootService,
    Intrinsic::InstrumentationName,
    Intrinsic::InstrumentationVersion,
];

/// Counts a shard's spans that come out of a pipeline.
///
/// The fields of a trace's root need whole traces, and one batch of those can have most spans of the
/// time. So they get a scan of their own, in which such a batch has few columns.
pub async fn run(
    shard: &Shard,
    pipeline: &[Stage],
    (selection, window): (&Expr, Option<(i64, i64)>),
    steps: Steps,
    total: Total,
) -> Result<Tally> {
    use AttributeScope::{Resource, Span};
    let attributes = tags::attributes(shard, steps.time).await?.into_iter();
    let mut unread = Vec::from_iter(
        attributes
            .filter(|field| matches!(field, Field::Attribute(Some(Span | Resource), _)))
            .chain(INTRINSICS.map(Field::from)),
    );
    let mut total = Bounded { total, value_counts: HashMap::default() };
    let mut is_first = true;
    while !unread.is_empty() {
        let mut program = Program::matching(pipeline)?;
        let selection = Condition::new(selection, &mut program.projection)?;
        let takes_all = !std::mem::take(&mut is_first) || program.projection.whole_traces;
        let fields =
            unread.extract_if(.., |field| takes_all || !field.needs_trace()).map(|field| {
                (Datum::Text(field.to_string()), program.projection.bind(&field), false.into())
            });
        let fields = fields.collect();
        let window = window.unwrap_or((i64::MIN, i64::MAX));
        let counter = Counter { fields, selection, window, steps };
        let digest = move |frame: &Frame, rows| counter.tally(frame, rows);
        scan(shard, program, steps.time, digest, &mut total).await?;
    }
    Ok(total.into_tally())
}

struct Counter {
    /// Each with whether some batch has found it crowded, so that others count only totals.
    fields: Vec<(Datum, Source, AtomicBool)>,
    selection: Condition,
    window: (i64, i64),
    steps: Steps,
}

impl Counter {
    fn tally(&self, frame: &Frame, rows: Vec<Row>) -> Result<Tally> {
        let mask = self.selection.mask(frame).0;
        let (after, until) = self.window;
        let (selected, baseline): (Vec<Row>, Vec<Row>) = rows.into_iter().partition(|&row| {
            let start = frame.spans.starts[row as usize].0;
            mask[row as usize] && after < start && start <= until
        });
        let mut tally = Tally::default();
        for (side, rows) in [("baseline", baseline), ("selection", selected)] {
            for (field, source, is_crowded) in
                self.fields.iter().take_while(|_| !frame.is_abandoned())
            {
                let prefix = vec![field.clone(), Datum::Text(side.into())];
                let count = |by, rows: &[Row]| {
                    let grouper = Grouper { by, operand: None, buckets: false, steps: self.steps };
                    let mut values = Tally::default();
                    let mut held = Charge::new(frame.query);
                    for (key, step, cell) in grouper.tally(frame, rows, |bytes| held.add(bytes))? {
                        values.add(key, [(step, cell)]);
                        if values.groups.len() > MAX_COUNTED_VALUES {
                            break;
                        }
                    }
                    Result::<_>::Ok(values.groups)
                };
                let has_value = |&row: &Row| !frame.value(*source, frame.at(row)).is_nil();
                let rows: Vec<_> = rows.iter().copied().filter(has_value).collect();
                for cells in count(Vec::new(), &rows)?.into_values() {
                    frame.hold(tally.add(prefix.clone(), cells))?;
                }
                if is_crowded.load(Relaxed) {
                    continue;
                }
                let values = count(vec![*source], &rows)?;
                if values.len() > MAX_COUNTED_VALUES {
                    is_crowded.store(true, Relaxed);
                    tally.crowded.insert(field.clone());
                    continue;
                }
                for (value, cells) in values {
                    frame.hold(tally.add([prefix.clone(), value].concat(), cells))?;
                }
            }
        }
        Ok(tally)
    }
}

/// A total that stops counting the values of crowded fields.
struct Bounded {
    total: Total,
    /// By field and side.
    value_counts: HashMap<Vec<Datum>, usize>,
}

impl Bounded {
    fn into_tally(self) -> Tally {
        let mut tally = self.total.tally;
        tally.groups.retain(|key, _| key.len() == 2 || !tally.crowded.contains(&key[0]));
        tally
    }
}

impl Fold<Tally> for Bounded {
    fn add(&mut self, mut part: Tally) -> Result<()> {
        let Tally { groups, crowded } = &mut self.total.tally;
        part.groups.retain(|key, _| {
            if key.len() == 2 || crowded.contains(&key[0]) {
                return key.len() == 2;
            }
            if !groups.contains_key(key) {
                let count = self.value_counts.entry(key[..2].to_vec()).or_default();
                *count += 1;
                crowded.extend((*count > MAX_COUNTED_VALUES).then(|| key[0].clone()));
            }
            true
        });
        crowded.extend(part.crowded);
        self.total.tally.merge(part.groups, &mut self.total.held)
    }
}

/// Writes each field's totals, and its `top` most frequent values on each side.
pub fn write(writer: &mut SeriesWriter, tally: Tally, top: usize) -> Result<()> {
    let Tally { groups, mut crowded } = tally;
    let spans = |cells: &Cells| cells.values().map(|cell| cell.count).sum::<u64>();
    let mut values = HashMap::<(&Datum, &Datum), Vec<_>>::default();
    for (key, cells) in &groups {
        if let [field, side, value] = &key[..] {
            let of_field = values.entry((field, side)).or_default();
            of_field.push((Reverse(spans(cells)), value, cells));
            crowded.extend((of_field.len() == MAX_COUNTED_VALUES + 1).then(|| field.clone()));
        }
    }
    let mut write = |meta: &str, kind: String, field: &Datum, value: &Datum, cells| {
        let labels = vec![(meta.into(), Datum::Text(kind)), (field.to_string(), value.clone())];
        writer.counts(labels, cells, 1.0)
    };
    for (key, cells) in &groups {
        if let [field, side] = &key[..] {
            write("__meta_type", format!("{side}_total"), field, &Datum::Nil, cells)?;
        }
    }
    for ((field, side), values) in values.into_iter().filter(|(key, _)| !crowded.contains(key.0)) {
        for (_, value, cells) in values.into_iter().sorted_by_key(|v| (v.0, v.1)).take(top) {
            write("__meta_type", side.to_string(), field, value, cells)?;
        }
    }
    let no_cells = Cells::new();
    crowded.iter().try_for_each(|field| {
        write("__meta_error", "__too_many_values__".into(), field, &Datum::Nil, &no_cells)
    })
}
