//! Live tail, over a WebSocket.
//!
//! Lines arrive late and in any database, so a cursor in time would miss some. Instead each poll
//! counts the stored lines of every recent second, which needs little more than the indexes.
//! Unless lines have been removed, a second whose count is unchanged holds nothing new. The others
//! are read again, and the lines that were not sent before go out. Each poll also counts a
//! stretch of older seconds, in turn, so that no line is too late to be noticed. What is dated over
//! an hour before the tail opened is counted less often, in longer stretches that each stand for a second.
//!
//! The first poll sends only the newest of what it finds, so the socket opens after it: whatever
//! is acknowledged once the client is connected is then news.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use axum::{
    Extension,
    extract::{
        WebSocketUpgrade,
        ws::{CloseFrame, Message, WebSocket, close_code},
    },
    response::Response,
};
use itertools::Itertools;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use treering_core::{Error, Overrides, Query, Result, TimeRange, Timestamp};
use treering_eval::times::{Grammar, LOKI_TIME, PROMETHEUS_DURATION};
use treering_eval::{
    Column, Grid, Grouping,
    json::{push_labels, push_list},
    options::Unsupported,
};
use treering_logs::Order;

use super::{Request, failure, request::MAX_ENTRIES, streams};
use crate::{
    convert::SECOND,
    evaluate::{evaluate, stated_labels},
    syntax::{self, Expr, LogQuery, Metric, RangeOp, RangeQuery, Stage},
    worker::{Entries, Entry, Source},
};

const REGEXP: Unsupported =
    Unsupported { name: "regexp", neutral: &[], instead: "the query can filter with |~" };
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Every poll counts the seconds this near to the node's clock, and this many older ones.
const REACH_SECONDS: i64 = 300;
/// How many seconds before the tail's opening are counted singly. The rest are counted in as many stretches.
const PAST_COUNTS: i64 = 3600;
/// The distant past may hold weeks of lines, so counting it rests this many times as long as it took,
/// by the quicker of its last two times: one may have waited for the store.
const DISTANT_REST: u32 = 20;
const LEAST_DISTANT_REST: Duration = Duration::from_secs(2);
const MOST_DISTANT_REST: Duration = Duration::from_secs(30);
/// Past this many, the lines of the oldest seconds that are out of reach are forgotten.
const MAX_REMEMBERED_LINES: usize = 256 << 10;
const SECOND_BYTES: usize = 96;
/// Polls may fail for this long before the tail closes. Nothing is missed meanwhile.
const PATIENCE: Duration = Duration::from_secs(60);
const CLOSING_TIME: Duration = Duration::from_secs(1);
const ENTRIES_PER_FRAME: usize = 1000;
/// After a removal, a poll reads every remembered line again, which would not fit its memory at once.
const ENTRIES_PER_PAGE: usize = 10_000;
const REMEMBERED_LINE_BYTES: usize = 32;
/// What a WebSocket's closing frame can carry.
const MAX_REASON_BYTES: usize = 123;

/// Tells whether a request's credentials still hold, or why not. A tail outlasts their first check.
#[derive(Clone)]
pub struct Permission(Arc<dyn Fn() -> Result<(), String> + Send + Sync>);

impl Permission {
    pub fn new(check: impl Fn() -> Result<(), String> + Send + Sync + 'static) -> Self {
        Self(Arc::new(check))
    }
}

/// A node's open tails, which outlive their connections' requests.
#[derive(Clone, Default)]
pub struct Tails(watch::Sender<bool>);

impl Tails {
    /// Tells each tail, and each that opens later, that the node is stopping.
    pub async fn close(&self) {
        self.0.send_replace(true);
        // A client that does not read must not keep the node.
        drop(timeout(CLOSING_TIME, self.0.closed()).await);
    }
}

pub async fn open(
    upgrade: WebSocketUpgrade,
    permission: Option<Extension<Permission>>,
    tails: Option<Extension<Tails>>,
    overrides: Option<Extension<Overrides>>,
    request: Request,
) -> Result<Response, Response> {
    let stopping = tails.unwrap_or_default().0.0.subscribe();
    let permission = permission.map_or_else(|| Permission::new(|| Ok(())), |given| given.0);
    let mut tail = Tail::new(request, overrides.unwrap_or_default().0).map_err(failure)?;
    let history = tail.poll_patiently().await.map_err(failure)?;
    Ok(upgrade.on_upgrade(|socket| tail.serve(socket, history, permission, stopping)))
}

/// A line's time, and its origin plus its place among equal lines.
type LineId = (Timestamp, u64);

#[derive(Default)]
struct Second {
    /// The count that was taken before it was last read.
    stored: f64,
    /// The [`Overrides::last_removal`] before that count.
    removal: u64,
    seen: BTreeSet<LineId>,
    /// The second's lines before this time were counted but are not in `seen`, so new ones cannot be told apart.
    known_from: Option<Timestamp>,
}

/// What one poll found.
struct News {
    /// Oldest first.
    entries: Vec<Entry>,
    /// The seconds that gained lines which cannot be told from their earlier ones.
    dropped: Vec<i64>,
}

struct Tail {
    request: Request,
    overrides: Overrides,
    /// The [`Overrides::last_removal`] before this poll.
    removal: u64,
    logs: LogQuery,
    /// How many earlier lines the first poll sends. `None` once it has.
    history: Option<usize>,
    asked_at: Timestamp,
    /// The time that the request starts at, and the time from which lines are followed.
    start: Timestamp,
    floor: Timestamp,
    /// Before this second lie stretches of `stretch` seconds, which go by their first.
    distant_end: i64,
    stretch: i64,
    distant_due: Instant,
    distant_took: Duration,
    /// The next poll counts the older seconds that come before this one.
    swept_down_to: i64,
    seconds: BTreeMap<i64, Second>,
}

impl Tail {
    fn new(request: Request, overrides: Overrides) -> Result<Self> {
        let Expr::Logs(logs) = syntax::parse(request.text(), request.query.limits())? else {
            return Err(Error::Invalid("only log queries can be tailed".into()));
        };
        request.params.refuse(&[REGEXP])?;
        // Loki reads the other bounds, and then goes by the start alone.
        request.params.read_as("end", LOKI_TIME)?;
        request.params.read_as("since", PROMETHEUS_DURATION)?;
        let start = match request.params.read_as("start", LOKI_TIME)? {
            Some(start) => start,
            None => request.time()?.start,
        };
        // No line needs a delay here, however late it comes.
        let parse = |text: &str| text.parse::<u8>().ok().filter(|&seconds| seconds <= 5);
        request.params.read_as("delay_for", Grammar { expected: "0 to 5 seconds", parse })?;
        let history = Some(request.entry_limit("limit")?);
        let floor = start.max(Timestamp(0));
        let asked_at = request.backend.now();
        let distant_end = asked_at.0 / SECOND - PAST_COUNTS;
        Ok(Self {
            request,
            overrides,
            removal: 0,
            logs,
            history,
            asked_at,
            start,
            floor,
            distant_end,
            stretch: (distant_end - floor.0 / SECOND).max(0) / PAST_COUNTS + 1,
            distant_due: Instant::now(),
            distant_took: Duration::ZERO,
            swept_down_to: i64::MAX,
            seconds: BTreeMap::new(),
        })
    }

    async fn serve(
        mut self,
        mut socket: WebSocket,
        news: News,
        permission: Permission,
        mut stopping: watch::Receiver<bool>,
    ) {
        let is_stopping = async { stopping.wait_for(|&stops| stops).await.is_ok() };
        let (code, cause) = tokio::select! {
            true = is_stopping => (close_code::RESTART, "the node is stopping".into()),
            cause = self.follow(&mut socket, news, permission) => match cause {
                Some(cause) => (close_code::ERROR, cause),
                None => return,
            },
        };
        let reason = cause[..cause.floor_char_boundary(MAX_REASON_BYTES)].into();
        // The client may be gone already.
        drop(socket.send(Message::Close(Some(CloseFrame { code, reason }))).await);
    }

    /// Sends lines until the client leaves, or returns why it cannot go on.
    async fn follow(
        &mut self,
        socket: &mut WebSocket,
        mut news: News,
        permission: Permission,
    ) -> Option<String> {
        loop {
            let frames = news.entries.chunks(ENTRIES_PER_FRAME).map(|part| (part, &[][..]));
            let notice = (!news.dropped.is_empty()).then_some((&[][..], &news.dropped[..]));
            for (entries, dropped) in frames.chain(notice).collect_vec() {
                if let Err(cause) = permission.0() {
                    return Some(cause);
                } else if socket.send(self.frame(entries, dropped)).await.is_err() {
                    return None;
                }
            }
            let next = async {
                sleep(POLL_INTERVAL).await;
                permission.0()?;
                self.poll_patiently().await.map_err(|error| error.to_string())
            };
            let closed = async { while let Some(Ok(_)) = socket.recv().await {} };
            news = tokio::select! {
                () = closed => return None,
                next = next => match next {
                    Ok(next) => next,
                    Err(cause) => return Some(cause),
                },
            };
        }
    }

    fn frame(&self, entries: &[Entry], dropped: &[i64]) -> Message {
        let flags =
            if self.request.categorizes { r#""encodingFlags":["categorize-labels"],"# } else { "" };
        let mut out = format!(r#"{{{flags}"streams":"#);
        streams::push(&mut out, entries, self.request.categorizes);
        if !dropped.is_empty() {
            let labels = stated_labels(&self.logs.matchers);
            push_list(&mut out, [r#","dropped_entries":["#, "]"], dropped, |out, second| {
                out.push_str(&format!(r#"{{"timestamp":"{}","labels":"#, second * SECOND));
                push_labels(out, labels.iter());
                out.push('}');
            });
        }
        Message::text(out + "}")
    }

    async fn poll_patiently(&mut self) -> Result<News> {
        let started = Instant::now();
        loop {
            self.request.query = self.request.query.renewed();
            self.removal = self.overrides.last_removal(self.request.query.tenant());
            match timeout(self.request.query.limits().timeout, self.poll()).await {
                Ok(Err(error)) if error.is_transient() && started.elapsed() < PATIENCE => {}
                Ok(outcome) => return outcome,
                Err(_) => return Err(Error::Limit("a poll passed the query time-out".into())),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// What is new since the last poll. A failed poll changes nothing.
    async fn poll(&mut self) -> Result<News> {
        let present = self.request.backend.now().0.div_euclid(SECOND);
        let oldest = self.second_of(self.floor);
        let first = oldest.max(self.distant_end);
        let started = Instant::now();
        let distant = if started < self.distant_due { 0..0 } else { oldest..self.distant_end };
        let reach = (present - REACH_SECONDS).max(first);
        let is_opening = self.history.is_some();
        let end = if self.swept_down_to > first { self.swept_down_to.min(reach) } else { reach };
        let older = if is_opening { first..reach } else { first.max(end - REACH_SECONDS)..end };
        let changed: [_; 3] = futures::try_join!(
            self.changed_seconds(distant.clone()),
            self.changed_seconds(older.clone()),
            self.changed_seconds(reach..present + REACH_SECONDS)
        )?
        .into();
        let changed = changed.concat();
        let took = started.elapsed();

        // The first poll only counts what is out of reach.
        let mut read_from =
            if is_opening { self.floor.max(Timestamp::from_secs(reach)) } else { self.floor };
        // Owners send all lines of a span while a deletion is under way, so the counts bound it.
        let mut counted = 0;
        let mut known = BTreeMap::<_, Vec<_>>::new();
        for &(second, count) in &changed {
            let from = self.known_from(second).unwrap_or(Timestamp::from_secs(second));
            let time = TimeRange::new(from.max(read_from), self.end_of(second));
            known.entry(counted / ENTRIES_PER_PAGE).or_default().push(time);
            counted += if is_opening { 0 } else { count as usize };
        }
        let known =
            known.into_values().flat_map(|seconds| spans(seconds.into_iter())).collect_vec();
        let remembered: usize = self.seconds.values().map(|second| second.seen.len()).sum();
        let bytes = remembered * REMEMBERED_LINE_BYTES + self.seconds.len() * SECOND_BYTES;
        self.request.query.charge(bytes)?;
        let mut entries = Vec::new();
        let mut ids = Vec::new();
        let mut reach_nanos = i64::MAX;
        for mut time in known.into_iter().rev() {
            while !time.is_empty() {
                let page = self.page(&mut time, &mut reach_nanos).await?;
                let mut page = self.unseen(page, &mut ids)?;
                if let Some(limit) = self.history {
                    let current = page.partition_point(|entry| entry.time >= self.asked_at);
                    page.truncate(current.max(limit.saturating_sub(entries.len())));
                } else if ids.len() >= MAX_ENTRIES {
                    return Err(too_far_behind());
                }
                self.request.query.charge(page.iter().map(Entry::bytes).sum())?;
                entries.extend(page);
            }
        }
        let missing = self.history.unwrap_or(0).saturating_sub(entries.len());
        let earlier = self.newest(TimeRange::new(self.start, read_from), missing).await?;
        // These may have been stored since the count, so they too must be remembered.
        if earlier.len() < missing {
            read_from = self.floor;
        } else if let Some(last) = earlier.last() {
            read_from = last.time.plus_nanos(1);
        }
        entries.extend(self.unseen(earlier, &mut ids)?);

        let sent = ids.iter().counts_by(|id| self.second_of(id.0));
        // Retention can lower a count. After a deletion, a lower one may still have new lines.
        let is_dropped = |&&(number, stored): &&(i64, f64)| {
            let unsent = stored - sent.get(&number).copied().unwrap_or(0) as f64;
            let second = self.seconds.get(&number);
            second.filter(|second| second.known_from.is_some()).is_some_and(|second| {
                let is_voided = second.removal != self.removal && unsent > 0.0;
                second.stored < unsent || is_voided && second.stored != unsent
            })
        };
        let dropped = changed.iter().filter(is_dropped).map(|&(second, _)| second).collect();
        let dropped = self.with_matches(dropped).await?;
        for id in ids {
            self.seconds.entry(self.second_of(id.0)).or_default().seen.insert(id);
        }
        for (number, stored) in changed {
            let second = self.seconds.entry(number).or_default();
            second.stored = stored;
            second.removal = self.removal;
            if self.floor.max(Timestamp::from_secs(number)) < read_from {
                second.known_from = Some(read_from);
            }
        }
        // A line that was within reach when it came may be found only after failed polls.
        let needed_from = reach - PATIENCE.as_secs() as i64;
        self.forget(remembered.saturating_sub(MAX_REMEMBERED_LINES), needed_from);
        self.swept_down_to = older.start;
        if !distant.is_empty() {
            let rest = took.min(std::mem::replace(&mut self.distant_took, took)) * DISTANT_REST;
            self.distant_due = Instant::now() + rest.clamp(LEAST_DISTANT_REST, MOST_DISTANT_REST);
        }
        if let Some(limit) = self.history.take() {
            // What was logged while the client waited for this poll is no history.
            let waited = TimeRange::inclusive(self.asked_at, self.request.backend.now());
            let oldest = entries.iter().rposition(|entry| waited.contains(entry.time));
            entries.truncate(limit.max(oldest.map_or(0, |place| place + 1)));
        }
        entries.reverse();
        Ok(News { entries, dropped })
    }

    /// Keeps the rising `seconds` whose unread part has a line that passes every stage. Their
    /// counts may have left stages out.
    async fn with_matches(&self, mut seconds: Vec<i64>) -> Result<Vec<i64>> {
        if seconds.first().is_none_or(|&first| self.counted(first).len() == self.logs.stages.len())
        {
            return Ok(seconds);
        }
        let unread = |&second: &i64| {
            let end = self.known_from(second).unwrap_or(Timestamp::MAX).min(self.end_of(second));
            TimeRange::new(Timestamp::from_secs(second).max(self.floor), end)
        };
        let mut matched = BTreeSet::new();
        for mut time in spans(seconds.iter().map(unread)) {
            while !time.is_empty() {
                let page = self.newest(time, ENTRIES_PER_FRAME).await?;
                matched.extend(page.iter().map(|entry| self.second_of(entry.time)));
                let Some(oldest) = page.get(ENTRIES_PER_FRAME - 1) else { break };
                time.end = Timestamp::from_secs(self.second_of(oldest.time));
            }
        }
        seconds.retain(|second| matched.contains(second));
        Ok(seconds)
    }

    /// The stages that narrow a second's count: leading line filters, which cannot fail as others can.
    fn counted(&self, second: i64) -> &[Stage] {
        let filters = self.logs.stages.iter().take_while(|stage| matches!(stage, Stage::Line(_)));
        // Over long stretches they would take a scan of every line.
        &self.logs.stages[..if self.width(second) == 1 { filters.count() } else { 0 }]
    }

    /// How many seconds are counted with this one.
    fn width(&self, second: i64) -> i64 {
        if second < self.distant_end { self.stretch } else { 1 }
    }

    fn second_of(&self, time: Timestamp) -> i64 {
        let second = time.0.div_euclid(SECOND);
        second - (second - self.distant_end).rem_euclid(self.width(second))
    }

    fn end_of(&self, second: i64) -> Timestamp {
        Timestamp::from_secs(second + self.width(second))
    }

    fn known_from(&self, second: i64) -> Option<Timestamp> {
        self.seconds.get(&second)?.known_from
    }

    /// Keeps the sorted `entries` that are known to be new. Adds the ids to remember to `ids`.
    fn unseen(&self, mut entries: Vec<Entry>, ids: &mut Vec<LineId>) -> Result<Vec<Entry>> {
        let mut instant = None;
        let mut copies = BTreeMap::new();
        entries.retain(|&Entry { time, origin, .. }| {
            if time < self.floor {
                // It is history, and is never read again.
                return true;
            } else if instant.replace(time) != Some(time) {
                copies.clear();
            }
            let copy = *copies.entry(origin).and_modify(|copy| *copy += 1).or_insert(0);
            let id = (time, origin.wrapping_add(copy));
            let is_new = self.seconds.get(&self.second_of(time)).is_none_or(|second| {
                second.known_from.is_none_or(|from| from <= time) && !second.seen.contains(&id)
            });
            ids.extend(is_new.then_some(id));
            is_new
        });
        self.request.query.charge(entries.len() * REMEMBERED_LINE_BYTES).map(|()| entries)
    }

    /// Forgets about this many lines, of the oldest seconds before `end`.
    fn forget(&mut self, mut lines: usize, end: i64) {
        let mut seconds = std::mem::take(&mut self.seconds);
        for (&number, second) in seconds.range_mut(..end) {
            if lines == 0 {
                break;
            }
            lines = lines.saturating_sub(std::mem::take(&mut second.seen).len());
            second.known_from = Some(self.end_of(number));
        }
        self.seconds = seconds;
    }

    /// Each of these seconds whose count has changed, with the new count.
    async fn changed_seconds(&self, seconds: Range<i64>) -> Result<Vec<(i64, f64)>> {
        if seconds.is_empty() {
            return Ok(Vec::new());
        }
        let first = seconds.start;
        let width = self.width(seconds.start);
        let len = ((seconds.end - first) / width) as usize;
        let grid = Grid { start: self.end_of(first).0, step: width * SECOND, len };
        let logs =
            LogQuery { matchers: self.logs.matchers.clone(), stages: self.counted(first).into() };
        let count =
            Metric::Range(RangeQuery::by_bucket(RangeOp::Count, logs, Grouping::default(), grid));
        let series = evaluate(self.request.source(), &count, grid).await?.pop();
        let count_at =
            |step| series.as_ref().and_then(|series| series.values.float(step)).unwrap_or(0.0);
        let counts = (0..grid.len).map(|step| (first + step as i64 * width, count_at(step)));
        let has_changed = |&(second, count): &(i64, f64)| match self.seconds.get(&second) {
            Some(known) => (known.stored, known.removal) != (count, self.removal),
            None => count > 0.0,
        };
        Ok(counts.filter(has_changed).collect())
    }

    /// The newest lines of `time`, in whole instants, which it then loses.
    ///
    /// It reads only the last `reach_nanos`, which it adjusts to the query's memory. A lower limit would
    /// not do, since owners ignore that while a deletion is under way.
    async fn page(&self, time: &mut TimeRange, reach_nanos: &mut i64) -> Result<Vec<Entry>> {
        let (start, mut page) = loop {
            let start = time.start.max(time.end.plus_nanos(-*reach_nanos));
            let width_nanos = time.end.0.saturating_sub(start.0);
            match self.newest(TimeRange::new(start, time.end), ENTRIES_PER_PAGE).await {
                Err(error) if Query::is_over_memory(&error) && width_nanos > 1 => {
                    *reach_nanos = width_nanos / 2
                }
                outcome => break (start, outcome?),
            }
        };
        *reach_nanos = reach_nanos.saturating_mul(2);
        let Some(oldest) = page.get(ENTRIES_PER_PAGE - 1).map(|entry| entry.time) else {
            time.end = start;
            return Ok(page);
        };
        page.retain(|entry| entry.time > oldest);
        time.end = oldest.plus_nanos(1);
        if page.is_empty() {
            page = self.newest(TimeRange::inclusive(oldest, oldest), MAX_ENTRIES).await?;
            time.end = oldest;
        }
        if page.len() < MAX_ENTRIES { Ok(page) } else { Err(too_far_behind()) }
    }

    /// Reads the newest lines as a separate query, since the tasks of a failed read hold memory until they are dropped.
    async fn newest(&self, time: TimeRange, limit: usize) -> Result<Vec<Entry>> {
        let source = Source { query: &self.request.query.renewed(), ..self.request.source() };
        let task = Entries { logs: self.logs.clone(), time, order: Order::NewestFirst, limit };
        task.fetch(source).await
    }
}

fn too_far_behind() -> Error {
    Error::Limit(format!("the tail fell more than {MAX_ENTRIES} lines behind: narrow its query"))
}

/// Joins rising times that are close, since each costs a round of requests.
fn spans(times: impl Iterator<Item = TimeRange>) -> Vec<TimeRange> {
    let join = |a: TimeRange, b: TimeRange| {
        if b.start.0 - a.end.0 <= 5 * SECOND { Ok(a.hull(b)) } else { Err((a, b)) }
    };
    times.filter(|time| !time.is_empty()).coalesce(join).collect()
}
