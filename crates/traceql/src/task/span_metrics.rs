//! Tempo's span metrics and service graph, computed from the stored spans when they are asked for.
//!
//! So a resent span counts once, a late one counts at once, and nothing is written. This is the half
//! that counts spans beside the data.

mod series;

use std::{cell::LazyCell, collections::BTreeMap};

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
pub use series::{Derivation, SpanSeries};
use treering_core::{
    Charge, Labels, Result, TimeRange, Timestamp, nanos,
    span_metrics::{CALL_SETTLED_AFTER, Settings},
};
use treering_engine::Shard;
use treering_traces::{NAMED_MINUTES, SpanCounts, Steps, TraceId};

use super::dependencies::{first_scalar, shown_service};
use crate::{
    engine::{Fold, Frame, Program, Row, Source, scan},
    syntax::{AttributeScope, Comparison, Expr, Field, Intrinsic, Stage},
    value::{Literal, NANOS_PER_SECOND, Value},
};

const SERVER: i64 = 2;
const CLIENT: i64 = 3;
const PRODUCER: i64 = 4;
const CONSUMER: i64 = 5;
const ERROR: i64 = 2;
/// What names the other end of a call that has no span there, best first.
const PEERS: [&str; 5] = ["peer.service", "db.namespace", "db.name", "db.system.name", "db.system"];

/// What is counted and timed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Family {
    Spans,
    Servers,
    Clients,
    Failures,
}

impl Family {
    const ALL: [Self; 4] = [Self::Spans, Self::Servers, Self::Clients, Self::Failures];

    /// The names of its counter and of its histogram.
    fn names(self) -> [Option<&'static str>; 2] {
        match self {
            Self::Spans => {
                ["traces_spanmetrics_calls_total", "traces_spanmetrics_latency"].map(Some)
            }
            Self::Servers => [
                "traces_service_graph_request_total",
                "traces_service_graph_request_server_seconds",
            ]
            .map(Some),
            Self::Clients => [None, Some("traces_service_graph_request_client_seconds")],
            Self::Failures => [Some("traces_service_graph_request_failed_total"), None],
        }
    }

    /// Tempo's default buckets.
    fn default_bounds(self) -> Vec<u64> {
        let (first, count) = if self == Self::Spans { (2_000_000, 14) } else { (100_000_000, 8) };
        (0..count).map(move |doublings| first << doublings).collect()
    }

    /// The name and `le` of each of a group's series, and what it reads.
    fn series(self, bounds_nanos: &[u64]) -> Vec<(String, String, Reading)> {
        let [counter, histogram] = self.names();
        let all = Reading::UpTo(u8::MAX);
        let mut series = Vec::from_iter(counter.map(|name| (name.into(), String::new(), all)));
        if let Some(name) = histogram {
            let bounds =
                bounds_nanos.iter().map(|&nanos| (nanos as f64 / NANOS_PER_SECOND).to_string());
            let buckets = bounds.chain(["+Inf".into()]).zip(0..);
            series
                .extend(buckets.map(|(le, at)| (format!("{name}_bucket"), le, Reading::UpTo(at))));
            series.push((format!("{name}_count"), String::new(), all));
            series.push((format!("{name}_sum"), String::new(), Reading::Seconds));
        }
        series
    }
}

fn bucket_of(bounds_nanos: &[u64], nanos: u64) -> u8 {
    bounds_nanos.partition_point(|&bound| bound < nanos) as u8
}

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    UpTo(u8),
    Seconds,
}

/// By the first edge at or after the spans' starts, and by bucket.
type Cells = BTreeMap<(u32, u8), Cell>;
const CELL_BYTES: usize = 96;

#[derive(Default, Serialize, Deserialize)]
pub struct Cell {
    count: u64,
    nanos: u128,
    slowest: Option<Box<Example>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Example {
    nanos: u64,
    start: Timestamp,
    trace: TraceId,
}

impl Cell {
    fn add(&mut self, more: Self) {
        self.count += more.count;
        self.nanos += more.nanos;
        self.slowest = self.slowest.take().max(more.slowest);
    }
}

#[derive(Serialize, Deserialize)]
pub struct Derive {
    family: Family,
    service: Option<String>,
    /// The attributes that become further labels.
    dimensions: Vec<String>,
    /// Empty if no bucket is asked for.
    bounds_nanos: Vec<u64>,
    /// The times at which counters are read, in rising order.
    edges: Vec<Timestamp>,
    /// Storage does not count those.
    sums_durations: bool,
    keeps_slowest: bool,
}

struct Total {
    groups: BTreeMap<Labels, Cells>,
    held: Charge,
}

impl Fold<Vec<(Labels, Cells)>> for Total {
    fn needs_all(&self) -> bool {
        true
    }

    fn add(&mut self, part: Vec<(Labels, Cells)>) -> Result<()> {
        for (labels, cells) in part {
            let label_bytes = labels.packed().len();
            let all = self.groups.entry(labels).or_default();
            let before = all.len();
            for (key, cell) in cells {
                all.entry(key).or_default().add(cell);
            }
            let group_bytes = if before == 0 { label_bytes + 6 * CELL_BYTES } else { 0 };
            self.held.add(group_bytes + CELL_BYTES * (all.len() - before))?;
        }
        Ok(())
    }
}

struct Sources {
    service: Source,
    kind: Source,
    status: Source,
    /// The span's name, or else its peers.
    names: Vec<Source>,
    /// Each after its label.
    dimensions: Vec<(String, Source)>,
}

/// A span that is counted, or a call's two ends, of which one may have no span.
#[derive(Clone, Copy)]
enum Counted {
    Span(Row),
    Call { client: Option<Row>, server: Option<Row> },
}

impl Sources {
    fn kind(&self, frame: &Frame, row: Row) -> i64 {
        if let Value::Kind(kind) = frame.value(self.kind, frame.at(row)) { kind } else { 0 }
    }

    fn peer(&self, frame: &Frame, row: Row) -> Option<usize> {
        self.names.iter().position(|&source| !frame.value(source, frame.at(row)).is_nil())
    }

    /// The span whose call this one answers, if it does.
    fn caller(&self, frame: &Frame, row: Row) -> Option<Row> {
        if !matches!(self.kind(frame, row), SERVER | CONSUMER) {
            return None;
        }
        let parent = frame.with_tree(frame.trace_of(row), |tree| tree.parent(row))?;
        let is_in_time = |later: Row, dating: Row| {
            let [later, dating] = [later, dating].map(|row| frame.spans.starts[row as usize]);
            later <= dating.plus_nanos(nanos(CALL_SETTLED_AFTER))
        };
        let is_call = match self.kind(frame, parent) {
            // Until it is answered, such a span dates a call of its own.
            CLIENT if self.peer(frame, parent).is_some() => is_in_time(row, parent),
            kind => matches!(kind, CLIENT | PRODUCER),
        };
        (is_call && is_in_time(parent, row)).then_some(parent)
    }

    /// The call that is dated by this span, if any is. `is_answered` tells the [`Self::caller`]s.
    fn call(&self, frame: &Frame, row: Row, is_answered: impl Fn(Row) -> bool) -> Option<Counted> {
        let has_children =
            || frame.with_tree(frame.trace_of(row), |tree| tree.child_count(row) > 0);
        let (client, server) = match (self.caller(frame, row), self.kind(frame, row)) {
            (Some(caller), _) => (Some(caller), Some(row)),
            (None, SERVER) if frame.spans.parent_ids[row as usize] == 0 => (None, Some(row)),
            (None, CLIENT)
                if self.peer(frame, row).is_some() && !(has_children() && is_answered(row)) =>
            {
                (Some(row), None)
            }
            _ => return None,
        };
        Some(Counted::Call { client, server })
    }

    /// Equal for two of a batch only if their labels are.
    fn key(&self, frame: &Frame, counted: Counted) -> [Option<u64>; 4] {
        let of = |source, row: Option<Row>| row.map(|row| frame.identity(source, frame.at(row)));
        match counted {
            Counted::Span(row) => [self.service, self.names[0], self.kind, self.status]
                .map(|source| of(source, Some(row))),
            Counted::Call { client, server: None } => {
                let peer = client.and_then(|row| self.peer(frame, row)).unwrap_or(0);
                [of(self.service, client), None, Some(peer as u64), of(self.names[peer], client)]
            }
            Counted::Call { client, server } => {
                [of(self.service, client), of(self.service, server), of(self.kind, server), None]
            }
        }
    }

    /// The rest of a span's [`Self::key`].
    fn dimensions_key(&self, frame: &Frame, row: Row) -> Vec<u64> {
        self.dimensions.iter().map(|&(_, source)| frame.identity(source, frame.at(row))).collect()
    }

    fn labels(&self, frame: &Frame, counted: Counted) -> Labels {
        let text = |source, row| frame.value(source, frame.at(row)).to_string();
        let service = |row| shown_service(first_scalar(frame.value(self.service, frame.at(row))));
        let (client, server) = match counted {
            Counted::Call { client, server } => (client, server),
            Counted::Span(row) => {
                let present = self
                    .dimensions
                    .iter()
                    .filter(|(_, source)| !frame.value(*source, frame.at(row)).is_nil());
                let dimensions =
                    present.map(|(label, source)| (label.as_str(), text(*source, row)));
                return Labels::from_pairs(dimensions.chain([
                    ("service", service(row)),
                    ("span_name", text(self.names[0], row)),
                    ("span_kind", format!("SPAN_KIND_{}", text(self.kind, row).to_uppercase())),
                    (
                        "status_code",
                        format!("STATUS_CODE_{}", text(self.status, row).to_uppercase()),
                    ),
                ]));
            }
        };
        let (server, connection) = match (client, server) {
            (Some(row), None) => {
                let peer = self.peer(frame, row).unwrap_or(0);
                (text(self.names[peer], row), if peer == 0 { "virtual_node" } else { "database" })
            }
            (Some(_), Some(row)) if self.kind(frame, row) == CONSUMER => {
                (service(row), "messaging_system")
            }
            (Some(_), Some(row)) => (service(row), ""),
            (None, row) => (row.map(service).unwrap_or_default(), "virtual_node"),
        };
        let client = client.map_or("user".into(), service);
        Labels::from_pairs([
            ("client", client),
            ("server", server),
            ("connection_type", connection.into()),
        ])
    }
}

/// Steps that end at each of the inner edges, if storage's counts are coarse enough for that to help.
fn steps_between(edges: &[Timestamp]) -> Option<Steps> {
    let [first, inner @ .., last] = edges else { return None };
    let fits =
        |&minutes: &i64| inner.iter().all(|edge| edge.0 % Timestamp::from_minutes(minutes).0 == 0);
    let minutes = [60, NAMED_MINUTES].into_iter().find(fits)?;
    (last.minute() - first.minute() >= 3 * NAMED_MINUTES).then_some(Steps {
        end_minute: 0,
        minutes,
        by_duration: true,
    })
}

/// Storage's counts in the order of their rows, each after its edge and bucket.
fn cells_of(
    counts: &SpanCounts,
    edges: &[Timestamp],
    bounds_nanos: &[u64],
) -> Vec<(Row, (u32, u8), u64)> {
    let edge_of = |time| edges.partition_point(|&edge| edge < time) as u32;
    let of_minute = Vec::from_iter(counts.times().map(edge_of));
    let mut cells = Vec::new();
    for (row, nanos, run) in counts.runs() {
        for in_edge in run.chunk_by(|a, b| of_minute[a.0 as usize] == of_minute[b.0 as usize]) {
            let cell = (of_minute[in_edge[0].0 as usize], bucket_of(bounds_nanos, nanos));
            cells.push((row as Row, cell, in_edge.iter().map(|minute| u64::from(minute.1)).sum()));
        }
    }
    let listed = counts.listed.iter();
    cells.extend(
        listed.map(|span| {
            (span.series, (edge_of(span.start), bucket_of(bounds_nanos, span.nanos)), 1)
        }),
    );
    cells.sort_by_key(|cell| cell.0);
    cells
}

impl Derive {
    pub async fn run(self, shard: &Shard) -> Result<BTreeMap<Labels, Cells>> {
        let Self {
            family,
            service,
            dimensions,
            bounds_nanos,
            edges,
            sums_durations,
            keeps_slowest,
        } = self;
        let has_stored_buckets = bounds_nanos.is_empty() || bounds_nanos == family.default_bounds();
        let is_named =
            |name| Expr::compare(Field::service_name(), Comparison::Equal, Literal::Text(name));
        let mut program =
            Program::matching(&Vec::from_iter(service.map(is_named).map(Stage::Filter)))?;
        let mut names = vec![Intrinsic::Name.into()];
        if family != Family::Spans {
            program.projection.need_tree();
            names = PEERS.map(|key| Field::attribute(AttributeScope::Span, key)).into();
        } else if dimensions.is_empty() && has_stored_buckets && !sums_durations && !keeps_slowest {
            program.counts = steps_between(&edges);
        }
        let mut bind = |field: &Field| program.projection.bind(field);
        let sources = Sources {
            service: bind(&Field::service_name()),
            kind: bind(&Intrinsic::Kind.into()),
            status: bind(&Intrinsic::Status.into()),
            names: names.iter().map(&mut bind).collect(),
            dimensions: Vec::from_iter(
                dimensions
                    .into_iter()
                    .map(|key| (Settings::label_of(&key), bind(&Field::Attribute(None, key)))),
            ),
        };
        let time = TimeRange::around(edges.iter().copied());
        let digest = move |frame: &Frame, rows: Vec<Row>| {
            let has_failed =
                |row| matches!(frame.value(sources.status, frame.at(row)), Value::Status(ERROR));
            let callers = LazyCell::new(|| {
                HashSet::from_iter(frame.all_rows().filter_map(|row| sources.caller(frame, row)))
            });
            let mut groups = HashMap::<_, (Counted, Cells)>::default();
            let counts =
                frame.spans.counts.as_ref().map(|counts| cells_of(counts, &edges, &bounds_nanos));
            for row in rows {
                if let Some(counts) = &counts {
                    let counted = Counted::Span(row);
                    let from = counts.partition_point(|cell| cell.0 < row);
                    let mut of_row =
                        counts[from..].iter().take_while(|cell| cell.0 == row).peekable();
                    if of_row.peek().is_some() {
                        let (_, cells) = groups
                            .entry((sources.key(frame, counted), Vec::new()))
                            .or_insert((counted, Cells::new()));
                        of_row.for_each(|&(_, cell, count)| {
                            cells.entry(cell).or_default().count += count
                        });
                    }
                    continue;
                }
                let counted = if family == Family::Spans {
                    Some(Counted::Span(row))
                } else {
                    sources.call(frame, row, |row| callers.contains(&row))
                };
                let (counted, timed) = match (counted, family) {
                    (None, _) => continue,
                    (Some(Counted::Call { client, server }), Family::Failures)
                        if !client.into_iter().chain(server).any(has_failed) =>
                    {
                        continue;
                    }
                    (Some(call @ Counted::Call { client: Some(client), .. }), Family::Clients) => {
                        (call, client)
                    }
                    (Some(call), _) => (call, row),
                };
                let nanos = frame.spans.durations_nanos[timed as usize];
                let edge = edges.partition_point(|&edge| edge < frame.spans.starts[row as usize]);
                let key = (sources.key(frame, counted), sources.dimensions_key(frame, row));
                let (_, cells) = groups.entry(key).or_insert((counted, Cells::new()));
                let slowest = keeps_slowest.then(|| {
                    let (trace, _) = frame.spans.traces[frame.trace_of(row)];
                    Box::new(Example { nanos, start: frame.spans.starts[row as usize], trace })
                });
                let cell = cells.entry((edge as u32, bucket_of(&bounds_nanos, nanos))).or_default();
                cell.add(Cell { count: 1, nanos: nanos.into(), slowest });
            }
            let labelled = groups.into_values().map(|(counted, cells)| {
                let labels = sources.labels(frame, counted);
                frame
                    .hold(labels.packed().len() + CELL_BYTES * cells.len())
                    .map(|()| (labels, cells))
            });
            labelled.collect()
        };
        let mut total = Total { groups: BTreeMap::new(), held: Charge::new(&shard.query) };
        scan(
            shard,
            program,
            TimeRange::new(time.start.plus_nanos(1), time.end),
            digest,
            &mut total,
        )
        .await?;
        Ok(total.groups)
    }
}
