//! Binds a query's fields to stored columns, and reads their values from a batch.

use std::{
    cell::{Cell, OnceCell, RefCell},
    cmp::Reverse,
    ops::Range,
    sync::Weak,
};

use foldhash::{HashMap, HashSet};
use treering_core::{Charge, Error, Matcher, Query, Result, budget::Refusal};
use treering_traces::{self as traces, Place, Spans, Value as Stored};

use super::{Row, notes::Notes, tree::Forest};
use crate::{
    syntax::{AttributeScope, Field, Intrinsic},
    value::{CHILD_OF, Value},
};

pub fn place_of(scope: AttributeScope) -> Place {
    match scope {
        AttributeScope::Span => Place::SpanAttribute,
        AttributeScope::Resource => Place::ResourceAttribute,
        AttributeScope::Event => Place::EventAttribute,
        AttributeScope::Link => Place::LinkAttribute,
        AttributeScope::Instrumentation => Place::ScopeAttribute,
    }
}

/// The columns that hold a field, of which the first with a value counts. None if it is computed.
pub fn stored_fields(field: &Field) -> Vec<traces::Field> {
    let place = match field {
        Field::Attribute(Some(scope), key) => {
            return vec![traces::Field::new(place_of(*scope), key)];
        }
        Field::Attribute(None, key) => {
            let places = [Place::SpanAttribute, Place::ResourceAttribute];
            return places.map(|place| traces::Field::new(place, key)).into();
        }
        Field::Intrinsic(Intrinsic::Name) => Place::Name,
        Field::Intrinsic(Intrinsic::Status) => Place::StatusCode,
        Field::Intrinsic(Intrinsic::StatusMessage) => Place::StatusMessage,
        Field::Intrinsic(Intrinsic::Kind) => Place::Kind,
        Field::Intrinsic(Intrinsic::EventName) => Place::EventName,
        Field::Intrinsic(Intrinsic::EventTimeSinceStart) => Place::EventOffset,
        Field::Intrinsic(Intrinsic::LinkTraceId) => Place::LinkTraceId,
        Field::Intrinsic(Intrinsic::LinkSpanId) => Place::LinkSpanId,
        Field::Intrinsic(Intrinsic::InstrumentationName) => Place::ScopeName,
        Field::Intrinsic(Intrinsic::InstrumentationVersion) => Place::ScopeVersion,
        Field::Intrinsic(_) => return Vec::new(),
    };
    vec![place.into()]
}

/// What a span has several of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeated {
    Events,
    Links,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    column: usize,
    place: Place,
}

impl Slot {
    fn repeated(self) -> Option<Repeated> {
        match self.place {
            Place::EventOffset | Place::EventName | Place::EventAttribute => Some(Repeated::Events),
            Place::LinkTraceId | Place::LinkSpanId | Place::LinkAttribute => Some(Repeated::Links),
            _ => None,
        }
    }

    #[inline]
    fn typed(self, stored: Option<Stored<'_>>) -> Value<'_> {
        match (self.place, stored) {
            (Place::StatusMessage, None) => Value::Text(""),
            (_, None) => Value::Nil,
            (Place::StatusCode, Some(Stored::Int(code))) => Value::Status(code),
            (Place::Kind, Some(Stored::Int(code))) => Value::Kind(code),
            (Place::EventOffset, Some(Stored::Int(nanos))) => Value::Duration(nanos),
            (Place::LinkTraceId, Some(Stored::Bytes(id))) => {
                id.try_into().map_or(Value::Nil, Value::TraceId)
            }
            (Place::LinkSpanId, Some(Stored::Bytes(id))) => {
                id.try_into().map_or(Value::Nil, |id| Value::SpanId(u64::from_be_bytes(id)))
            }
            (_, Some(stored)) => stored.into(),
        }
    }
}

/// Where a field's values come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Stored(Slot),
    /// The first, or else the second.
    Either(Slot, Slot),
    OfRoot(Slot),
    Computed(Intrinsic),
}

impl Source {
    pub fn repeated(self) -> Option<Repeated> {
        if let Self::Stored(slot) = self { slot.repeated() } else { None }
    }
}

/// The columns that a query asks the reader for.
#[derive(Clone, Debug, Default)]
pub struct Projection {
    fields: Vec<traces::Field>,
    columns: HashMap<traces::Field, usize>,
    /// Set if a tree may be needed.
    kind: Option<Slot>,
    /// The traces and kinds of roots' links, if a trace's root may be needed.
    root_links: Option<[Slot; 2]>,
    /// The fields of events and links that are grouped or summed, each with whether it is summed.
    aggregated: Vec<(Slot, bool)>,
    numbers_every_trace: bool,
    pub whole_traces: bool,
    /// Whether a span's fields or relations depend on the other spans of its trace.
    pub every_span: bool,
    pub parent_ids: bool,
}

impl Projection {
    pub fn fields(&self) -> &[traces::Field] {
        &self.fields
    }

    fn slot(&mut self, field: traces::Field) -> Slot {
        let place = field.place;
        let column = *self.columns.entry(field).or_insert_with_key(|field| {
            self.fields.push(field.clone());
            self.fields.len() - 1
        });
        Slot { column, place }
    }

    /// The name of each span without a parent, which is cheaper to read than every span's.
    pub fn names_of_roots(&mut self) -> Source {
        self.need_root();
        Source::Stored(self.slot(traces::Field::root_name()))
    }

    fn need_root(&mut self) {
        self.root_links = Some(traces::Field::root_links().map(|field| self.slot(field)));
    }

    /// Says that spans are grouped by a source, or that it is summed. See [`Frame::of_one_item`].
    pub fn aggregate(&mut self, source: Source, is_summed: bool) -> Source {
        if let Source::Stored(slot) = source
            && slot.repeated().is_some()
        {
            match self.aggregated.iter_mut().find(|aggregated| aggregated.0 == slot) {
                Some(aggregated) => aggregated.1 |= is_summed,
                None => self.aggregated.push((slot, is_summed)),
            }
        }
        source
    }

    pub fn need_tree(&mut self) {
        self.whole_traces = true;
        self.every_span = true;
        self.kind = Some(self.slot(Place::Kind.into()));
    }

    pub fn bind(&mut self, field: &Field) -> Source {
        self.whole_traces |= field.needs_trace();
        self.every_span |= field.needs_trace();
        self.parent_ids |= *field == Intrinsic::ParentId.into();
        let slots: Vec<_> = stored_fields(field).into_iter().map(|f| self.slot(f)).collect();
        match (field, &slots[..]) {
            (_, &[slot]) => Source::Stored(slot),
            (Field::Attribute(..), _) => Source::Either(slots[0], slots[1]),
            (Field::Intrinsic(Intrinsic::RootName), _) => {
                self.need_root();
                Source::OfRoot(self.slot(traces::Field::root_name()))
            }
            (Field::Intrinsic(Intrinsic::RootService), _) => {
                self.need_root();
                Source::OfRoot(self.slot(traces::Field::service()))
            }
            (&Field::Intrinsic(intrinsic), _) => {
                if intrinsic >= Intrinsic::ChildCount {
                    self.need_tree();
                    self.numbers_every_trace = true;
                }
                Source::Computed(intrinsic)
            }
        }
    }

    /// A field that every event or link has, which therefore counts them.
    pub fn counter(&mut self, repeated: Repeated) -> Source {
        let place = if repeated == Repeated::Events { Place::EventName } else { Place::LinkSpanId };
        Source::Stored(self.slot(place.into()))
    }
}

/// A span, and perhaps one of its events and one of its links.
#[derive(Clone, Copy, Debug)]
pub struct At {
    pub row: Row,
    pub items: [Option<u32>; 2],
}

#[derive(Clone, Copy)]
pub struct TraceFacts {
    /// The earliest span that names no parent, by its id or in a link.
    pub root: Option<Row>,
    pub duration_nanos: u64,
}

const COMPARISONS_PER_CHECK: usize = 1 << 20;
/// What a step of any loop counts as.
const STEP_COMPARISONS: usize = 32;

/// One batch, with whatever has been derived from it so far.
pub struct Frame<'a> {
    pub spans: &'a Spans,
    pub query: &'a Query,
    /// What the result has copied of the batch.
    held: RefCell<Charge>,
    failure: OnceCell<Error>,
    projection: &'a Projection,
    /// Dead once nobody waits for the result.
    wanted: Weak<()>,
    /// About how much work was done since the query was last asked whether it goes on.
    comparisons: Cell<usize>,
    trace_of_row: OnceCell<Vec<u32>>,
    facts: OnceCell<Vec<TraceFacts>>,
    forest: OnceCell<RefCell<Forest>>,
    /// On the spans that have come out of the pipeline.
    notes: RefCell<Notes>,
}

impl<'a> Frame<'a> {
    /// About the most that evaluation adds to a batch.
    pub const BYTES_PER_SPAN: usize = Forest::BYTES_PER_SPAN + size_of::<[Row; 8]>();

    pub fn new(
        spans: &'a Spans,
        query: &'a Query,
        projection: &'a Projection,
        wanted: Weak<()>,
    ) -> Self {
        let frame = Self {
            spans,
            query,
            held: Charge::new(query).into(),
            failure: OnceCell::new(),
            projection,
            wanted,
            comparisons: Cell::new(0),
            trace_of_row: OnceCell::new(),
            facts: OnceCell::new(),
            forest: OnceCell::new(),
            notes: RefCell::default(),
        };
        if projection.numbers_every_trace {
            (0..spans.traces.len()).for_each(|trace| frame.with_tree(trace, |_| ()));
        }
        frame
    }

    /// Evaluation never yields, and a long query can take minutes over one batch. So loops ask
    /// this, and return anything once it is true.
    #[inline]
    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned_before(STEP_COMPARISONS)
    }

    #[inline]
    fn is_abandoned_before(&self, comparisons: usize) -> bool {
        let done = self.comparisons.get().saturating_add(comparisons);
        self.comparisons.set(if done < COMPARISONS_PER_CHECK { done } else { 0 });
        // Whoever waits may have no core on which to stop waiting. Counting fails once it should.
        if done >= COMPARISONS_PER_CHECK
            && let Err(error) = self.query.charge(0)
        {
            self.fail(error);
        }
        self.wanted.strong_count() == 0 || self.failure.get().is_some()
    }

    /// `None` if the batch is abandoned first.
    #[inline]
    pub fn matches(&self, pattern: &Matcher, text: &str) -> Option<bool> {
        let check = |comparisons| match self.is_abandoned_before(comparisons) {
            true => Err(Error::from(Refusal::Cancelled)),
            false => Ok(()),
        };
        check(text.len().saturating_mul(pattern.width())).ok()?;
        pattern.matches_checked(text, || check(COMPARISONS_PER_CHECK)).ok()
    }

    /// Abandons the batch from a loop that returns no errors, and fails the query.
    pub fn fail(&self, error: Error) {
        _ = self.failure.set(error);
    }

    /// Counts memory of the result. A batch has each value once, and a result may copy it for
    /// every span.
    pub fn hold(&self, bytes: usize) -> Result<()> {
        self.held.borrow_mut().add(bytes)
    }

    /// What the result holds, unless evaluation has failed.
    pub fn finish(self) -> Result<Charge> {
        self.failure.into_inner().map_or(Ok(self.held.into_inner()), Err)
    }

    pub fn rows(&self, trace: usize) -> Range<Row> {
        let rows = &self.spans.traces[trace].1;
        rows.start as Row..rows.end as Row
    }

    pub fn all_rows(&self) -> Range<Row> {
        0..self.spans.span_ids.len() as Row
    }

    #[inline]
    pub fn trace_of(&self, row: Row) -> usize {
        let traces = self.trace_of_row.get_or_init(|| {
            let mut traces = vec![0; self.all_rows().len()];
            for (trace, (_, rows)) in (0..).zip(&self.spans.traces) {
                traces[rows.clone()].fill(trace);
            }
            traces
        });
        traces[row as usize] as usize
    }

    pub fn facts(&self, trace: usize) -> TraceFacts {
        let Spans { traces, parent_ids, starts, durations_nanos, .. } = self.spans;
        let of_trace = |rows: Range<usize>| {
            let since_start = |row: usize| starts[row].0.abs_diff(starts[rows.start].0);
            let ends =
                rows.clone().map(|row| since_start(row).saturating_add(durations_nanos[row]));
            TraceFacts {
                root: (rows.clone().filter(|&row| parent_ids[row] == 0).map(|row| row as Row))
                    .find(|&row| !self.links_to_parent(row)),
                duration_nanos: ends.max().unwrap_or(0),
            }
        };
        self.facts.get_or_init(|| traces.iter().map(|trace| of_trace(trace.1.clone())).collect())
            [trace]
    }

    /// Whether a span has an OpenTracing reference to a parent in its own trace.
    fn links_to_parent(&self, row: Row) -> bool {
        let Some([trace, kind]) = self.projection.root_links else { return false };
        self.spans.columns[kind.column].items(row as usize).iter().any(|&link| {
            let of_link = |slot| self.value(Source::Stored(slot), At { row, items: [None, Some(link)] });
            let trace_id = self.spans.traces[self.trace_of(row)].0;
            matches!((of_link(kind), of_link(trace)), (Value::Text(CHILD_OF), Value::TraceId(id)) if id == trace_id)
        })
    }

    /// Trees are built only for the traces that get this far.
    pub fn with_tree<T>(&self, trace: usize, read: impl FnOnce(&Forest) -> T) -> T {
        let mut forest = self.forest.get_or_init(|| Forest::new(self.spans).into()).borrow_mut();
        let kinds = self.projection.kind.map(|slot| &self.spans.columns[slot.column]);
        let kind = |row| kinds.and_then(|kinds| kinds.get(row as usize)?.as_int()).unwrap_or(0);
        forest.add(self.spans, self.spans.traces[trace].1.clone(), kind);
        read(&forest)
    }

    pub fn keep_notes(&self, notes: &Notes, rows: &[Row]) {
        self.notes.borrow_mut().add(notes, rows);
    }

    /// The span, with the event and link through which it came out of the pipeline.
    #[inline]
    pub fn at(&self, row: Row) -> At {
        self.of_one_item(self.notes.borrow().at(row))
    }

    /// Chooses the event and link that no filter has, so that values which are aggregated together
    /// were sent together. It is the first that has the most of those summed, and then of the others.
    #[inline]
    pub fn of_one_item(&self, mut at: At) -> At {
        if self.projection.aggregated.len() < 2 {
            return at;
        }
        for kind in [Repeated::Events, Repeated::Links] {
            let slots = self
                .projection
                .aggregated
                .iter()
                .filter(|aggregated| aggregated.0.repeated() == Some(kind));
            let items = |slot: Slot| self.spans.columns[slot.column].items(at.row as usize);
            let rank = |&item: &u32| {
                let had = slots
                    .clone()
                    .filter(|aggregated| items(aggregated.0).binary_search(&item).is_ok());
                Reverse((
                    had.clone().filter(|aggregated| aggregated.1).count(),
                    had.count(),
                    Reverse(item),
                ))
            };
            let candidates = slots.clone().flat_map(|aggregated| items(aggregated.0)).copied();
            let best = || candidates.take_while(|_| !self.is_abandoned()).min_by_key(rank);
            at.items[kind as usize] = at.items[kind as usize].or_else(best);
        }
        at
    }

    #[inline(always)]
    fn code(&self, slot: Slot, at: At) -> Option<u32> {
        let column = &self.spans.columns[slot.column];
        let position = match slot.repeated().and_then(|repeated| at.items[repeated as usize]) {
            Some(item) => {
                let items = column.items(at.row as usize);
                Some(items.partition_point(|&other| other < item))
                    .filter(|&position| items.get(position) == Some(&item))?
            }
            None => 0,
        };
        column.codes(at.row as usize).get(position).copied()
    }

    #[inline]
    fn decode(&self, slot: Slot, code: Option<u32>) -> Value<'a> {
        slot.typed(code.map(|code| self.spans.columns[slot.column].values().get(code)))
    }

    fn code_count(&self, slot: Slot) -> usize {
        self.spans.columns[slot.column].values().len()
    }

    fn root_code(&self, slot: Slot, row: Row) -> Option<u32> {
        let root = self.facts(self.trace_of(row)).root?;
        self.code(slot, At { row: root, items: [None; 2] })
    }

    #[inline]
    pub fn value(&self, source: Source, at: At) -> Value<'a> {
        match source {
            Source::Stored(slot) => self.decode(slot, self.code(slot, at)),
            Source::Either(first, second) => match self.code(first, at) {
                None => self.decode(second, self.code(second, at)),
                code => self.decode(first, code),
            },
            Source::OfRoot(slot) => match self.root_code(slot, at.row) {
                None => Value::Text(""),
                code => self.decode(slot, code),
            },
            Source::Computed(intrinsic) => self.computed(intrinsic, at.row),
        }
    }

    #[inline]
    fn computed(&self, intrinsic: Intrinsic, row: Row) -> Value<'static> {
        let from_tree =
            |read: &dyn Fn(&Forest) -> i64| Value::Int(self.with_tree(self.trace_of(row), read));
        match intrinsic {
            Intrinsic::Duration => Value::duration(self.spans.durations_nanos[row as usize]),
            Intrinsic::SpanId => Value::SpanId(self.spans.span_ids[row as usize]),
            Intrinsic::ParentId => Value::SpanId(self.spans.parent_ids[row as usize]),
            Intrinsic::TraceId => Value::TraceId(self.spans.traces[self.trace_of(row)].0),
            Intrinsic::TraceDuration => {
                Value::duration(self.facts(self.trace_of(row)).duration_nanos)
            }
            Intrinsic::ChildCount => from_tree(&|tree| tree.child_count(row)),
            Intrinsic::NestedSetLeft => from_tree(&|tree| tree.nested_set(row)[0]),
            Intrinsic::NestedSetRight => from_tree(&|tree| tree.nested_set(row)[1]),
            Intrinsic::NestedSetParent => from_tree(&|tree| tree.nested_set(row)[2]),
            _ => Value::Nil,
        }
    }

    /// The span's value, or that of each of its events or links.
    pub fn values(&self, source: Source, row: Row) -> impl ExactSizeIterator<Item = Value<'a>> {
        let several = match source {
            Source::Stored(slot) if slot.repeated().is_some() => {
                Some((slot, self.spans.columns[slot.column].codes(row as usize)))
            }
            _ => None,
        };
        (0..several.map_or(1, |(_, codes)| codes.len())).map(move |index| match several {
            Some((slot, codes)) => self.decode(slot, Some(codes[index])),
            None => self.value(source, At { row, items: [None; 2] }),
        })
    }

    /// A number that two spans of this batch share only if their values are equal, so that tests
    /// and groups are worked out once per distinct value.
    #[inline]
    pub fn identity(&self, source: Source, at: At) -> u64 {
        let number = |code: Option<u32>| code.map_or(0, |code| u64::from(code) + 1);
        match source {
            Source::Stored(slot) => number(self.code(slot, at)),
            Source::Either(first, second) => match self.code(first, at) {
                None => number(self.code(second, at)),
                code => number(code) + self.code_count(second) as u64,
            },
            Source::OfRoot(slot) => number(self.root_code(slot, at.row)),
            Source::Computed(intrinsic) => match self.computed(intrinsic, at.row) {
                Value::Int(int) | Value::Duration(int) => int as u64,
                Value::SpanId(id) => id,
                _ => self.trace_of(at.row) as u64,
            },
        }
    }

    /// The values that count in all the rows, with few repeats.
    pub fn distinct_values(&self, source: Source, rows: &[Row]) -> Vec<Value<'a>> {
        let mut seen = HashSet::default();
        match source {
            Source::Stored(slot) if slot.repeated().is_some() => {
                let column = &self.spans.columns[slot.column];
                let codes = rows.iter().flat_map(|&row| column.first_codes(row as usize));
                let codes = codes.filter(|&code| seen.insert(u64::from(code)));
                codes.map(|code| self.decode(slot, Some(code))).collect()
            }
            _ => {
                let each = rows.iter().map(|&row| self.at(row));
                let each = each.filter(|&at| seen.insert(self.identity(source, at)));
                each.map(|at| self.value(source, at)).collect()
            }
        }
    }

    /// [`Self::identity`] of each row.
    pub fn identity_of_each(&self, source: Source, rows: &[Row]) -> Vec<u64> {
        match source {
            Source::Stored(slot) if slot.repeated().is_none() => {
                let column = &self.spans.columns[slot.column];
                let first = |&row: &Row| column.codes(row as usize).first();
                rows.iter().map(|row| first(row).map_or(0, |&code| u64::from(code) + 1)).collect()
            }
            _ => rows.iter().map(|&row| self.identity(source, self.at(row))).collect(),
        }
    }

    /// A bound on [`Self::identity`], if it has a small one.
    pub fn identities(&self, source: Source) -> Option<usize> {
        match source {
            Source::Stored(slot) | Source::OfRoot(slot) => Some(self.code_count(slot) + 1),
            Source::Either(first, second) => {
                Some(self.code_count(first) + self.code_count(second) + 1)
            }
            Source::Computed(_) => None,
        }
    }
}
