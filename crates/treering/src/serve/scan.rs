//! `/scan/SIGNAL.parquet`: streams all records of a selector and a time as one Parquet file.
//!
//! Each [`Part`] is a request of its own, with the caller's headers, through the guard and the frontend of
//! all queries. So rights, limits, admission and the deadline hold for each, and one that meets a
//! failover or a busy node is simply asked for again. The footer comes only after the last part.

mod places;

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    body::{Body, to_bytes},
    extract::{Request, State},
    http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use futures::{future::select_all, stream};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tower::ServiceExt;
use treering_core::{
    Confinement, Error, KeySet, Query, Result, Signal, Tenant, TimeRange, Timestamp,
    budget::Budget, wire,
};
use treering_engine::{Backend, Databases, Scope};
use treering_eval::{
    http::{Params, status},
    times::{Grammar, TEMPO_TIME},
};
use treering_node::Node;
use treering_promql::TIME;
use treering_scan::{Columns, FAILURE_MARK, Joiner, PAGE_COST, Part, Reply, Task};

use self::places::{Place, Places};
use super::{
    access::{Access, Denial, TENANT_HEADER},
    starting::unavailable,
};
use crate::signals;

const PATHS: [(&str, Signal); 3] = [
    ("/scan/metrics.parquet", Signal::Metrics),
    ("/scan/logs.parquet", Signal::Logs),
    ("/scan/traces.parquet", Signal::Traces),
];
const PARAMETERS: [&str; 4] = ["query", "start", "end", "columns"];
/// PromQL's grammar alone would round a time to milliseconds, and lines and spans have finer ones.
const EXACT_TIME: Grammar<Timestamp> = Grammar {
    expected: TIME.expected,
    parse: |text| {
        let has_fraction = text.contains(['.', ',']);
        if has_fraction { (TEMPO_TIME.parse)(text) } else { (TIME.parse)(text) }
    },
};
const HOUR_NANOS: i64 = 3_600_000_000_000;
/// Each hour costs a query even if it is empty.
const MAX_DAYS: i64 = 400;
/// These two bound the pages that a node holds for its clients.
const PARTS_AT_ONCE: usize = 8;
const MAX_SCANS: usize = 16;
/// A scan waits this long for a part that gets 503, and for a client that reads nothing.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_GAP: Duration = Duration::from_secs(1);
/// A page is handed on in such pieces, so that a slow client is not taken for a stalled one.
const PIECE_BYTES: usize = 256 << 10;
/// An error makes the server drop what it has not yet sent, such as the cause.
const TIME_TO_SEND_CAUSE: Duration = Duration::from_millis(200);

/// Among the extensions of a part's request.
#[derive(Clone)]
struct Order {
    task: Task,
    /// The scan's, which must not change midway.
    confinement: Confinement,
    wanted: Wanted,
}

#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    Records,
    /// Only the `Warning` header that a query of the part would get.
    Warning,
}

/// Among the extensions of its reply, whose body is the pages.
#[derive(Clone, Default)]
struct Outcome {
    parts: Vec<Part>,
    page_lengths: Vec<usize>,
    is_over_memory: bool,
}

#[derive(Clone)]
struct Scans {
    /// Has the same paths, and answers for one part.
    parts: Router,
    backend: Arc<dyn Backend>,
    places: Arc<Places>,
    budget: Budget,
}

pub fn routes(
    node: Node,
    backend: Arc<dyn Backend>,
    budget: Budget,
    access: &Access,
    govern: impl Fn(Router) -> Router,
) -> Router {
    let parts = PATHS.iter().fold(Router::new(), |all, (path, _)| all.route(path, get(run_part)));
    let parts = govern(parts.with_state((node, backend.clone())));
    let parts = access.require_for_queries(parts).with_state(());
    let scans = Scans { parts, backend, places: Arc::new(Places::new(MAX_SCANS)), budget };
    let routes = PATHS.iter().fold(Router::new(), |all, &(path, signal)| {
        all.route(path, get(begin).layer(Extension(signal)))
    });
    access.require_for_queries(routes.with_state(scans))
}

async fn run_part(
    State((node, backend)): State<(Node, Arc<dyn Backend>)>,
    Extension(query): Extension<Query>,
    Extension(Order { task, confinement, wanted }): Extension<Order>,
) -> Response {
    if *query.confinement() != confinement {
        return (StatusCode::FORBIDDEN, "the credentials' selectors have changed").into_response();
    }
    if wanted == Wanted::Warning {
        return note_holes(&node, &query, task).await.map_err(denial).into_response();
    }
    query.expect(PAGE_COST);
    let mut outcome = Outcome::default();
    match ask_shards(&*backend, &query, task, &mut outcome).await {
        Ok(pages) => (Extension(outcome), pages).into_response(),
        Err(error) => {
            outcome.is_over_memory = Query::is_over_memory(&error);
            (status(&error), Extension(outcome), error.to_string()).into_response()
        }
    }
}

/// Has the query note it if a raised retention has left holes in the part's time.
async fn note_holes(node: &Node, query: &Query, task: Task) -> Result<()> {
    let Some(former_floor) = node.fresh_map().await?.former_floor else { return Ok(()) };
    let signal = task.columns.signal;
    let time = task.part.time.intersect(TimeRange::new(Timestamp::MIN, former_floor));
    let (keys, _) = signals::scan_task(query, task)?;
    if !time.is_empty() {
        node.changes(query, &Scope { signal, keys, time }).await?;
    }
    Ok(())
}

async fn ask_shards(
    backend: &dyn Backend,
    query: &Query,
    task: Task,
    outcome: &mut Outcome,
) -> Result<Vec<u8>> {
    let signal = task.columns.signal;
    let Part { keys, time, .. } = task.part.clone();
    let (selected, task) = signals::scan_task(query, task)?;
    let scope = Scope { signal, keys: keys.intersect(&selected), time };
    let mut pages = Vec::new();
    if !scope.keys.is_empty() {
        for reply in backend.scatter(query, scope, task).await? {
            query.charge(2 * reply.len())?;
            match wire::decode(&reply)? {
                Reply::Parts(parts) => outcome.parts.extend(parts),
                Reply::Page(page) => {
                    outcome.page_lengths.push(page.len());
                    pages.extend_from_slice(&page);
                }
            }
        }
    }
    Ok(pages)
}

/// What every part of a scan is asked with.
struct Asking {
    parts: Router,
    uri: Uri,
    headers: HeaderMap,
    selector: String,
    columns: Columns,
    confinement: Confinement,
}

/// What a part has given.
#[derive(Default)]
struct Found {
    pages: Vec<Bytes>,
    /// What is left of it.
    parts: Vec<Part>,
    warning: Option<HeaderValue>,
}

impl Asking {
    async fn ask(self: Arc<Self>, part: Part, wanted: Wanted) -> Result<Found, Denial> {
        let began = Instant::now();
        loop {
            let (head, body) = self.ask_once(part.clone(), wanted).await.into_parts();
            let body = to_bytes(body, usize::MAX).await;
            let mut body = body.map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))?;
            let outcome = head.extensions.get::<Outcome>().cloned().unwrap_or_default();
            if head.status == StatusCode::OK {
                let pages = outcome.page_lengths.iter().map(|&length| body.split_to(length));
                let warning = head.headers.get(header::WARNING).cloned();
                return Ok(Found { pages: pages.collect(), parts: outcome.parts, warning });
            } else if outcome.is_over_memory
                && let Some(halves) = part.halves(self.columns.signal)
            {
                return Ok(Found { parts: halves.into(), ..Found::default() });
            } else if head.status != StatusCode::SERVICE_UNAVAILABLE || began.elapsed() > PATIENCE {
                return Err((head.status, String::from_utf8_lossy(&body).trim().into()));
            }
            metrics::counter!("treering_scan_retries_total").increment(1);
            sleep(RETRY_GAP).await;
        }
    }

    async fn ask_once(&self, part: Part, wanted: Wanted) -> Response {
        let task = Task { selector: self.selector.clone(), columns: self.columns, part };
        let mut request = Request::new(Body::empty());
        request.uri_mut().clone_from(&self.uri);
        request.headers_mut().clone_from(&self.headers);
        request.extensions_mut().insert(Order {
            task,
            confinement: self.confinement.clone(),
            wanted,
        });
        self.parts.clone().oneshot(request).await.into_response()
    }
}

/// A part that has been asked for, and is not yet in the file.
struct Running {
    part: Part,
    found: AbortOnDropHandle<Result<Found, Denial>>,
}

struct Scan {
    asking: Arc<Asking>,
    /// The next is last, so that a part's pieces go before further windows are measured.
    pending: Vec<Part>,
    running: Vec<Running>,
    parts_at_once: usize,
    /// `None` once the footer is out.
    file: Option<Joiner<Vec<u8>>>,
    budget: Budget,
    _place: Place,
}

impl Scan {
    /// The file's next bytes. Parts are started only from here, so a slow client slows its scan.
    async fn next(&mut self) -> Result<Option<Bytes>, Denial> {
        let Some(file) = &mut self.file else { return Ok(None) };
        while file.out().is_empty() {
            while self.running.len() < self.parts_at_once
                && let Some(part) = self.pending.pop()
            {
                let task = tokio::spawn(self.asking.clone().ask(part.clone(), Wanted::Records));
                self.running.push(Running { part, found: AbortOnDropHandle::new(task) });
            }
            if self.running.is_empty() {
                metrics::counter!("treering_scanned_rows_total").increment(file.rows());
                let footer = self.file.take().map(Joiner::finish).transpose().map_err(denial)?;
                return Ok(footer.map(Bytes::from));
            }
            // Were they taken in order, finished pages could hold the memory that the first one lacks.
            let (found, position, _) =
                select_all(self.running.iter_mut().map(|running| &mut running.found)).await;
            self.running.remove(position);
            let found = found.map_err(|error| denial(error.into()))??;
            self.pending.extend(found.parts.into_iter().rev());
            found.pages.iter().try_for_each(|page| file.append(page)).map_err(denial)?;
        }
        Ok(Some(std::mem::take(file.out()).into()))
    }

    /// Sends the whole file, of which `unsent` is the beginning.
    async fn send(mut self, mut unsent: Bytes, client: mpsc::Sender<Bytes>) -> Result<(), Denial> {
        let mut last_read_at = Instant::now();
        let mut page_began_at = last_read_at;
        loop {
            if unsent.is_empty() {
                let Some(bytes) = self.next().await? else { return Ok(()) };
                unsent = bytes;
                last_read_at = Instant::now();
                page_began_at = last_read_at;
            }
            // Pages that wait for a slow client count as queries' memory, which dashboards need.
            if page_began_at.elapsed() >= RETRY_GAP && self.budget.is_short_of_memory() {
                self.give_way();
            }
            if let Ok(Ok(room)) = timeout(RETRY_GAP, client.reserve()).await {
                room.send(unsent.split_to(PIECE_BYTES.min(unsent.len())));
                last_read_at = Instant::now();
            } else if client.is_closed() || last_read_at.elapsed() > PATIENCE {
                return Err((StatusCode::REQUEST_TIMEOUT, "its client has stopped reading".into()));
            }
        }
    }

    /// Frees the pages that were read ahead, to be asked for again, and reads less far ahead from now on.
    fn give_way(&mut self) {
        if !self.running.is_empty() {
            self.pending.extend(self.running.drain(..).map(|running| running.part));
            self.parts_at_once = self.parts_at_once.div_ceil(2);
        }
    }
}

/// A reply's body, in the steps that it takes.
enum Sending {
    File { pieces: mpsc::Receiver<Bytes>, outcome: AbortOnDropHandle<Result<(), Denial>> },
    CutOff { cause: String },
}

impl Sending {
    async fn step(self) -> Result<Option<(Bytes, Self)>, String> {
        let (mut pieces, outcome) = match self {
            Self::File { pieces, outcome } => (pieces, outcome),
            Self::CutOff { cause } => {
                sleep(TIME_TO_SEND_CAUSE).await;
                return Err(cause);
            }
        };
        if let Some(piece) = pieces.recv().await {
            return Ok(Some((piece, Self::File { pieces, outcome })));
        }
        let outcome = outcome.await.unwrap_or_else(|error| Err(denial(error.into())));
        let Err((status, cause)) = outcome else { return Ok(None) };
        tracing::warn!(%status, cause, "a scan failed midway");
        metrics::counter!("treering_scans_cut_off_total").increment(1);
        Ok(Some((format!("{FAILURE_MARK}{cause}\n").into(), Self::CutOff { cause })))
    }
}

fn denial(error: Error) -> Denial {
    (status(&error), error.to_string())
}

async fn begin(
    State(scans): State<Scans>,
    Extension(signal): Extension<Signal>,
    Extension(tenant): Extension<Tenant>,
    Extension(confinement): Extension<Confinement>,
    request: Request,
) -> Result<Response, Denial> {
    let (head, _) = request.into_parts();
    let params = Params::of(&head, &[]);
    let (columns, time) = read_params(&params, signal, scans.backend.now()).map_err(denial)?;
    let named = HeaderValue::from_str(tenant.as_str()).ok().filter(|_| !tenant.is_federation());
    let one_tenant = "a scan reads one tenant: scan each, and join them in SQL";
    let mut headers = head.headers;
    headers.insert(TENANT_HEADER, named.ok_or((StatusCode::BAD_REQUEST, one_tenant.into()))?);
    // That would give its parts the priority of rules.
    headers.remove("fromalert");
    let everything = if signal == Signal::Metrics { r#"{__name__=~".+"}"# } else { "{}" };
    let selector = params.get("query").unwrap_or(everything).to_owned();
    let asking =
        Asking { parts: scans.parts, uri: head.uri, headers, selector, columns, confinement };

    let reply = |body: Body| {
        let headers = [
            (header::CONTENT_TYPE, "application/vnd.apache.parquet"),
            (header::ACCEPT_RANGES, "none"),
            (header::CACHE_CONTROL, "no-store"),
        ];
        // Without a tag that differs, DuckDB reads a later scan of this URL partly from its cache.
        let tag = [(header::ETAG, format!("\"{:016x}\"", rand::random::<u64>()))];
        (headers, tag, body).into_response()
    };
    // A reader that is told no length downloads the file whole, and asks for no ranges.
    if head.method == Method::HEAD {
        return Ok(reply(Body::from_stream(stream::empty::<Result<Bytes>>())));
    }
    let Some(_place) = scans.places.take(tenant) else {
        return Ok(unavailable("this node is running as many scans as it may for this tenant\n"));
    };
    let asking = Arc::new(asking);
    // The headers go out before most parts are read.
    let Found { warning, .. } =
        asking.clone().ask(Part::of(KeySet::all(), time), Wanted::Warning).await?;
    let mut scan = Scan {
        asking,
        pending: windows(signal, time).rev().map(|time| Part::of(KeySet::all(), time)).collect(),
        running: Vec::new(),
        parts_at_once: PARTS_AT_ONCE,
        budget: scans.budget,
        file: Some(Joiner::new(Vec::new(), columns).map_err(denial)?),
        _place,
    };
    // So that a scan which cannot begin gets its status.
    let first = scan.next().await?.unwrap_or_default();
    let (client, pieces) = mpsc::channel(1);
    let outcome = AbortOnDropHandle::new(tokio::spawn(scan.send(first, client)));
    let body = stream::try_unfold(Sending::File { pieces, outcome }, Sending::step);
    let warning = warning.map(|warning| [(header::WARNING, warning)]);
    Ok((warning, reply(Body::from_stream(body))).into_response())
}

fn read_params(params: &Params, signal: Signal, now: Timestamp) -> Result<(Columns, TimeRange)> {
    let invalid = |cause: String| Err(Error::Invalid(cause));
    for (name, _) in &params.0 {
        if !PARAMETERS.contains(&name.as_str()) || params.all(name).count() > 1 {
            return invalid(format!("a scan takes each of {PARAMETERS:?} once, and not {name:?}"));
        }
    }
    let Some(start) = params.read_as("start", EXACT_TIME)? else {
        return invalid("a scan needs a start".into());
    };
    let end = params.read_as("end", EXACT_TIME)?.unwrap_or(now);
    if end <= start {
        return invalid("the start must be before the end".into());
    } else if end > start.plus_nanos(MAX_DAYS * 24 * HOUR_NANOS) {
        return invalid(format!("a scan may cover {MAX_DAYS} days"));
    }
    let columns = params.get("columns").map(|names| Columns::named(signal, names));
    Ok((columns.unwrap_or(Ok(Columns::all(signal)))?, TimeRange::new(start, end)))
}

/// Cuts at each hour, or for samples at each even one, as their files are.
fn windows(signal: Signal, time: TimeRange) -> impl DoubleEndedIterator<Item = TimeRange> {
    let length = if signal == Signal::Metrics { 2 * HOUR_NANOS } else { HOUR_NANOS };
    let edge = move |number: i64| Timestamp(number.saturating_mul(length));
    let numbers = time.start.0.div_euclid(length)..=(time.end.0 - 1).div_euclid(length);
    numbers.map(move |number| TimeRange::new(edge(number), edge(number + 1)).intersect(time))
}
