//! Tempo's span metrics and service graph, computed from the stored spans when they are asked for.
//!
//! So a resent span counts once, a late one counts at once, and nothing is written. A counter begins
//! at zero where its query's first window does.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use treering_core::{
    Charge, KeySet, Labels, METRIC_NAME, MatchOp, Matcher, Query, Result, TimeRange, Timestamp,
    budget::give_way, re2::MatchPacer,
};
use treering_engine::{Backend, Shard};
use treering_traces::{NAMED_MINUTES, SpanCounts, Steps};

use super::{
    Querier, Task,
    dependencies::{first_scalar, shown_service},
};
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
    fn bounds_nanos(self) -> impl Iterator<Item = u64> {
        let (first, count) = if self == Self::Spans { (2_000_000, 14) } else { (100_000_000, 8) };
        (0..count).map(move |doublings| first << doublings)
    }

    fn bucket_of(self, nanos: u64) -> u8 {
        self.bounds_nanos().take_while(|&bound| bound < nanos).count() as u8
    }

    /// The name and `le` of each of a group's series, and what it reads.
    fn series(self) -> Vec<(String, String, Reading)> {
        let [counter, histogram] = self.names();
        let all = Reading::UpTo(u8::MAX);
        let mut series = Vec::from_iter(counter.map(|name| (name.into(), String::new(), all)));
        if let Some(name) = histogram {
            let bounds =
                self.bounds_nanos().map(|nanos| (nanos as f64 / NANOS_PER_SECOND).to_string());
            let buckets = bounds.chain(["+Inf".into()]).zip(0..);
            series
                .extend(buckets.map(|(le, at)| (format!("{name}_bucket"), le, Reading::UpTo(at))));
            series.push((format!("{name}_count"), String::new(), all));
            series.push((format!("{name}_sum"), String::new(), Reading::Seconds));
        }
        series
    }
}

#[derive(Clone, Copy)]
enum Reading {
    UpTo(u8),
    Seconds,
}

/// A count and its nanoseconds, by the first edge at or after the spans' starts, and by bucket.
type Cells = BTreeMap<(u32, u8), (u64, u128)>;
const CELL_BYTES: usize = 96;

#[derive(Serialize, Deserialize)]
pub struct Derive {
    family: Family,
    service: Option<String>,
    /// The times at which counters are read, in rising order.
    edges: Vec<Timestamp>,
    /// Storage does not count those.
    sums_durations: bool,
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
            for (key, (count, nanos)) in cells {
                let total = all.entry(key).or_default();
                *total = (total.0 + count, total.1 + nanos);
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

    /// The call that is dated by this span, if any is.
    fn call(&self, frame: &Frame, row: Row) -> Option<Counted> {
        let (parent, children) =
            frame.with_tree(frame.trace_of(row), |tree| (tree.parent(row), tree.child_count(row)));
        let (client, server) =
            match (parent.map(|parent| self.kind(frame, parent)), self.kind(frame, row)) {
                (Some(CLIENT | PRODUCER), SERVER | CONSUMER) => (parent, Some(row)),
                (None, SERVER) if frame.spans.parent_ids[row as usize] == 0 => (None, Some(row)),
                (_, CLIENT) if children == 0 && self.peer(frame, row).is_some() => {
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

    fn labels(&self, frame: &Frame, counted: Counted) -> Labels {
        let text = |source, row| frame.value(source, frame.at(row)).to_string();
        let service = |row| shown_service(first_scalar(frame.value(self.service, frame.at(row))));
        let (client, server) = match counted {
            Counted::Call { client, server } => (client, server),
            Counted::Span(row) => {
                return Labels::from_pairs([
                    ("service", service(row)),
                    ("span_name", text(self.names[0], row)),
                    ("span_kind", format!("SPAN_KIND_{}", text(self.kind, row).to_uppercase())),
                    (
                        "status_code",
                        format!("STATUS_CODE_{}", text(self.status, row).to_uppercase()),
                    ),
                ]);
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
fn cells_of(counts: &SpanCounts, edges: &[Timestamp]) -> Vec<(Row, (u32, u8), u64)> {
    let edge_of = |time| edges.partition_point(|&edge| edge < time) as u32;
    let of_minute = Vec::from_iter(counts.times().map(edge_of));
    let mut cells = Vec::new();
    for (row, nanos, run) in counts.runs() {
        for in_edge in run.chunk_by(|a, b| of_minute[a.0 as usize] == of_minute[b.0 as usize]) {
            let cell = (of_minute[in_edge[0].0 as usize], Family::Spans.bucket_of(nanos));
            cells.push((row as Row, cell, in_edge.iter().map(|minute| u64::from(minute.1)).sum()));
        }
    }
    let listed = counts.listed.iter();
    cells.extend(
        listed.map(|span| {
            (span.series, (edge_of(span.start), Family::Spans.bucket_of(span.nanos)), 1)
        }),
    );
    cells.sort_by_key(|cell| cell.0);
    cells
}

impl Derive {
    pub async fn run(self, shard: &Shard) -> Result<BTreeMap<Labels, Cells>> {
        let Self { family, service, edges, sums_durations } = self;
        let is_named =
            |name| Expr::compare(Field::service_name(), Comparison::Equal, Literal::Text(name));
        let mut program =
            Program::matching(&Vec::from_iter(service.map(is_named).map(Stage::Filter)))?;
        let mut names = vec![Intrinsic::Name.into()];
        if family != Family::Spans {
            program.projection.need_tree();
            names = PEERS.map(|key| Field::attribute(AttributeScope::Span, key)).into();
        } else if !sums_durations {
            program.counts = steps_between(&edges);
        }
        let mut bind = |field: &Field| program.projection.bind(field);
        let sources = Sources {
            service: bind(&Field::service_name()),
            kind: bind(&Intrinsic::Kind.into()),
            status: bind(&Intrinsic::Status.into()),
            names: names.iter().map(bind).collect(),
        };
        let time = TimeRange::around(edges.iter().copied());
        let digest = move |frame: &Frame, rows: Vec<Row>| {
            let has_failed =
                |row| matches!(frame.value(sources.status, frame.at(row)), Value::Status(ERROR));
            let mut groups = HashMap::<_, (Counted, Cells)>::default();
            let counts = frame.spans.counts.as_ref().map(|counts| cells_of(counts, &edges));
            for row in rows {
                if let Some(counts) = &counts {
                    let counted = Counted::Span(row);
                    let from = counts.partition_point(|cell| cell.0 < row);
                    let mut of_row =
                        counts[from..].iter().take_while(|cell| cell.0 == row).peekable();
                    if of_row.peek().is_some() {
                        let (_, cells) = groups
                            .entry(sources.key(frame, counted))
                            .or_insert((counted, Cells::new()));
                        of_row.for_each(|&(_, cell, count)| {
                            cells.entry(cell).or_default().0 += count
                        });
                    }
                    continue;
                }
                let counted = if family == Family::Spans {
                    Some(Counted::Span(row))
                } else {
                    sources.call(frame, row)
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
                let bucket = family.bucket_of(nanos);
                let (_, cells) =
                    groups.entry(sources.key(frame, counted)).or_insert((counted, Cells::new()));
                let cell = cells.entry((edge as u32, bucket)).or_default();
                *cell = (cell.0 + 1, cell.1 + u128::from(nanos));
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

/// One series of the span metrics, which takes little room until its values are asked for.
pub struct SpanSeries {
    pub labels: Labels,
    cells: Arc<Cells>,
    reading: Reading,
}

impl SpanSeries {
    /// The series' value at each of the edges for which it was derived.
    pub fn values(&self, edges: usize) -> Vec<f64> {
        counter(&self.cells, self.reading, edges)
    }
}

/// The series that match any selector, counted up to each of the rising `edges`, and charged to `held`.
pub async fn span_metrics(
    backend: Arc<dyn Backend>,
    query: &Query,
    selectors: &[Vec<Matcher>],
    edges: &[Timestamp],
    held: &mut Charge,
) -> Result<Vec<SpanSeries>> {
    let mut found = Vec::new();
    let querier = Querier { backend, query: query.clone() };
    let mut pacer = MatchPacer::default();
    for family in Family::ALL {
        let mut series = family.series();
        series.retain(|(name, ..)| {
            selectors.iter().any(|all| {
                all.iter().all(|matcher| matcher.name() != METRIC_NAME || matcher.matches(name))
            })
        });
        if series.is_empty() {
            continue;
        }
        let is_service =
            |matcher: &&Matcher| matcher.name() == "service" && matcher.op() == MatchOp::Equal;
        let service = match (family, selectors) {
            (Family::Spans, [only]) => {
                only.iter().find(is_service).map(|matcher| matcher.value().to_owned())
            }
            _ => None,
        };
        let task = Task::Derive(Derive {
            family,
            service: service.filter(|name| is_only_text(name)),
            edges: edges.into(),
            sums_durations: series.iter().any(|series| matches!(series.2, Reading::Seconds)),
        });
        let mut total = Total { groups: BTreeMap::new(), held: Charge::new(query) };
        let replies =
            querier.scatter(KeySet::all(), TimeRange::around(edges.iter().copied()), task);
        replies.await?.into_iter().try_for_each(|part: Vec<_>| total.add(part))?;
        for (labels, cells) in total.groups {
            held.add(CELL_BYTES * cells.len())?;
            let cells = Arc::new(cells);
            for (name, le, reading) in &series {
                let labels =
                    Labels::from_pairs(labels.iter().chain([(METRIC_NAME, &**name), ("le", le)]));
                let mut is_selected = false;
                for matchers in selectors {
                    is_selected = is_selected || pacer.all_match(matchers, &labels.iter()).await;
                }
                if is_selected {
                    held.add(2 * size_of::<SpanSeries>() + labels.packed().len())?;
                    found.push(SpanSeries { labels, cells: cells.clone(), reading: *reading });
                }
            }
            give_way().await;
        }
    }
    Ok(found)
}

/// Whether no other value of `service.name` than this text is shown as it, arrays aside.
fn is_only_text(name: &str) -> bool {
    name != super::NO_SERVICE && name.parse::<f64>().is_err() && name.parse::<bool>().is_err()
}

fn counter(cells: &Cells, reading: Reading, edges: usize) -> Vec<f64> {
    let mut cells = cells.iter().peekable();
    let mut sum = 0;
    let values = (0..edges as u32).map(|edge| {
        while let Some((&(_, bucket), &(count, nanos))) = cells.next_if(|cell| cell.0.0 <= edge) {
            sum += match reading {
                Reading::UpTo(last) => u128::from(count) * u128::from(bucket <= last),
                Reading::Seconds => nanos,
            };
        }
        sum as f64 / if matches!(reading, Reading::Seconds) { NANOS_PER_SECOND } else { 1.0 }
    });
    values.collect()
}
