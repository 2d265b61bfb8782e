//! Live tail, over a WebSocket.
//!
//! Lines arrive late and in any database, so a cursor in time would miss some. Instead each poll
//! counts the stored lines of every recent second, which needs little more than the indexes.
//! Lines are only ever added, so a second whose count is unchanged holds nothing new. The others
//! are read again, and the lines that were not sent before go out. Each poll also counts a
//! stretch of older seconds, in turn, so that no line is too late to be noticed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use axum::{
    extract::{
        WebSocketUpgrade,
        ws::{CloseFrame, Message, WebSocket, close_code},
    },
    response::Response,
};
use itertools::Itertools;
use treering_core::{Error, Result, TimeRange, Timestamp};
use treering_eval::{
    Column, Grid, Grouping,
    http::now,
    json::{push_labels, push_list},
};
use treering_logs::Order;

use super::{Request, failure, request::MAX_ENTRIES, streams};
use crate::{
    convert::SECOND,
    evaluate::{evaluate, stated_labels},
    syntax::{self, Expr, LogQuery, Metric, RangeOp, RangeQuery, Stage},
    worker::{Entries, Entry},
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Every poll counts the seconds this near to the node's clock, and this many older ones.
const REACH_SECONDS: i64 = 300;
/// Lines that are dated longer than this before the tail's opening are not followed.
const FOLLOWED_PAST_SECONDS: i64 = 3600;
/// Past this many, the lines of the oldest seconds that are out of reach are forgotten.
const MAX_REMEMBERED_LINES: usize = 256 << 10;
const SECOND_BYTES: usize = 96;
/// Polls may fail for this long before the tail closes. Nothing is missed meanwhile.
const PATIENCE: Duration = Duration::from_secs(60);
const ENTRIES_PER_FRAME: usize = 1000;
const REMEMBERED_LINE_BYTES: usize = 32;
/// What a WebSocket's closing frame can carry.
const MAX_REASON_BYTES: usize = 123;

pub async fn open(upgrade: WebSocketUpgrade, request: Request) -> Response {
    match Tail::new(request) {
        Ok(tail) => upgrade.on_upgrade(|socket| tail.serve(socket)),
        Err(error) => failure(error),
    }
}

#[derive(Default)]
struct Second {
    /// The count that was taken before it was last read.
    stored: f64,
    /// Each line that was read: its time, and its origin plus its place among equal lines.
    seen: BTreeSet<(Timestamp, u64)>,
    /// Its lines before this were counted but are not in `seen`, so new ones cannot be told apart.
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
    logs: LogQuery,
    /// How many earlier lines the first poll sends. `None` once it has.
    history: Option<usize>,
    /// The time that the request starts at, and the time from which lines are followed.
    start: Timestamp,
    floor: Timestamp,
    /// The next poll counts the older seconds that come before this one.
    swept_down_to: i64,
    seconds: BTreeMap<i64, Second>,
}

impl Tail {
    fn new(request: Request) -> Result<Self> {
        let Expr::Logs(logs) = syntax::parse(request.text(), request.query.limits())? else {
            return Err(Error::Invalid("only log queries can be tailed".into()));
        };
        let start = match request.params.time("start")? {
            Some(start) => start,
            None => request.time()?.start,
        };
        let history = Some(request.entry_limit("limit")?);
        Ok(Self {
            request,
            logs,
            history,
            start,
            floor: start.max(now().plus_nanos(-FOLLOWED_PAST_SECONDS * SECOND)),
            swept_down_to: i64::MAX,
            seconds: BTreeMap::new(),
        })
    }

    async fn serve(mut self, mut socket: WebSocket) {
        let mut last_success = tokio::time::Instant::now();
        let error = loop {
            self.request.query = self.request.query.renewed();
            let limits = *self.request.query.limits();
            let poll = tokio::time::timeout(limits.timeout, self.poll()).await;
            match poll
                .unwrap_or_else(|_| Err(Error::Limit("a poll passed the query time-out".into())))
            {
                Ok(News { entries, dropped }) => {
                    last_success = tokio::time::Instant::now();
                    let frames = entries.chunks(ENTRIES_PER_FRAME).map(|part| (part, &[][..]));
                    let notice = (!dropped.is_empty()).then_some((&[][..], &dropped[..]));
                    for (entries, dropped) in frames.chain(notice).collect_vec() {
                        if socket.send(self.frame(entries, dropped)).await.is_err() {
                            return;
                        }
                    }
                }
                Err(error) if error.is_transient() && last_success.elapsed() < PATIENCE => {}
                Err(error) => break error.to_string(),
            }
            let closed = async { while let Some(Ok(_)) = socket.recv().await {} };
            if tokio::time::timeout(POLL_INTERVAL, closed).await.is_ok() {
                return;
            }
        };
        let reason = error[..error.floor_char_boundary(MAX_REASON_BYTES)].into();
        // The client may be gone already.
        drop(
            socket.send(Message::Close(Some(CloseFrame { code: close_code::ERROR, reason }))).await,
        );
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

    /// What is new since the last poll. A failed poll changes nothing.
    async fn poll(&mut self) -> Result<News> {
        let (present, first) = (now().0.div_euclid(SECOND), self.floor.0.div_euclid(SECOND));
        let reach = (present - REACH_SECONDS).max(first);
        let is_opening = self.history.is_some();
        let end = if self.swept_down_to > first { self.swept_down_to.min(reach) } else { reach };
        let older = if is_opening { first..reach } else { first.max(end - REACH_SECONDS)..end };
        let (mut changed, recent) = futures::try_join!(
            self.changed_seconds(older.clone()),
            self.changed_seconds(reach..present + REACH_SECONDS)
        )?;
        changed.extend(recent);

        // The first poll only counts what is out of reach, and of busy streams some of the rest.
        let mut read_from =
            if is_opening { self.floor.max(Timestamp::from_secs(reach)) } else { self.floor };
        let known = changed.iter().map(|&(second, _)| {
            let from = self.known_from(second).unwrap_or(Timestamp::from_secs(second));
            TimeRange::new(from.max(read_from), Timestamp::from_secs(second + 1))
        });
        let mut entries = Vec::new();
        for time in spans(known).into_iter().rev() {
            entries.extend(self.newest(time, MAX_ENTRIES - entries.len()).await?);
            match entries.last().filter(|_| entries.len() == MAX_ENTRIES) {
                None => {}
                Some(last) if is_opening => {
                    read_from = last.time.plus_nanos(1);
                    break;
                }
                Some(_) => {
                    return Err(Error::Limit(format!(
                        "the tail fell more than {MAX_ENTRIES} lines behind: narrow its query"
                    )));
                }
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
        entries.extend(earlier);
        let remembered: usize = self.seconds.values().map(|second| second.seen.len()).sum();
        let bytes = remembered * REMEMBERED_LINE_BYTES + self.seconds.len() * SECOND_BYTES;
        self.request.query.charge(bytes)?;

        // Retention can lower a count.
        let is_dropped = |&&(number, stored): &&(i64, f64)| {
            let second = self.seconds.get(&number);
            second.is_some_and(|second| second.known_from.is_some() && second.stored < stored)
        };
        let dropped = changed.iter().filter(is_dropped).map(|&(second, _)| second).collect();
        self.keep_unseen(&mut entries);
        for (number, stored) in changed {
            let second = self.seconds.entry(number).or_default();
            second.stored = stored;
            if self.floor.max(Timestamp::from_secs(number)) < read_from {
                second.known_from = Some(read_from);
            }
        }
        self.forget(remembered.saturating_sub(MAX_REMEMBERED_LINES), reach);
        self.swept_down_to = older.start;
        entries.truncate(self.history.take().unwrap_or(usize::MAX));
        entries.reverse();
        Ok(News { entries, dropped })
    }

    fn known_from(&self, second: i64) -> Option<Timestamp> {
        self.seconds.get(&second)?.known_from
    }

    /// Keeps the entries, which are sorted, that are known to be new, and remembers them.
    fn keep_unseen(&mut self, entries: &mut Vec<Entry>) {
        let (mut is_new, mut copies) = (Vec::with_capacity(entries.len()), BTreeMap::new());
        for instant in entries.chunk_by(|a, b| a.time == b.time) {
            let time = instant[0].time;
            if time < self.floor {
                // It is history, and is never read again.
                is_new.extend(instant.iter().map(|_| true));
                continue;
            }
            let second = self.seconds.entry(time.0.div_euclid(SECOND)).or_default();
            let is_known = second.known_from.is_none_or(|from| from <= time);
            copies.clear();
            for Entry { origin, .. } in instant {
                let copy = *copies.entry(*origin).and_modify(|copy| *copy += 1).or_insert(0);
                is_new.push(is_known && second.seen.insert((time, origin.wrapping_add(copy))));
            }
        }
        let mut is_new = is_new.into_iter();
        entries.retain(|_| is_new.next() == Some(true));
    }

    /// Forgets about this many lines, of the oldest seconds before `reach`.
    fn forget(&mut self, mut lines: usize, reach: i64) {
        for (&number, second) in self.seconds.range_mut(..reach) {
            if lines == 0 {
                break;
            }
            lines = lines.saturating_sub(std::mem::take(&mut second.seen).len());
            second.known_from = Some(Timestamp::from_secs(number + 1));
        }
    }

    /// Each of these seconds whose count has changed, with the new count.
    async fn changed_seconds(&self, seconds: Range<i64>) -> Result<Vec<(i64, f64)>> {
        if seconds.is_empty() {
            return Ok(Vec::new());
        }
        let (first, len) = (seconds.start, (seconds.end - seconds.start) as usize);
        let grid = Grid { start: (first + 1) * SECOND, step: SECOND, len };
        // Leading line filters narrow the count, and cannot fail as the other stages can.
        let filters = self.logs.stages.iter().take_while(|stage| matches!(stage, Stage::Line(_)));
        let logs =
            LogQuery { matchers: self.logs.matchers.clone(), stages: filters.cloned().collect() };
        let count =
            Metric::Range(RangeQuery::by_bucket(RangeOp::Count, logs, Grouping::default(), grid));
        let Some(series) = evaluate(self.request.source(), &count, grid).await?.pop() else {
            return Ok(Vec::new());
        };
        let counts = (0..grid.len)
            .filter_map(|step| Some((first + step as i64, series.values.float(step)?)));
        Ok(counts
            .filter(|(second, count)| {
                self.seconds.get(second).is_none_or(|known| known.stored != *count)
            })
            .collect())
    }

    async fn newest(&self, time: TimeRange, limit: usize) -> Result<Vec<Entry>> {
        Entries { logs: self.logs.clone(), time, order: Order::NewestFirst, limit }
            .fetch(self.request.source())
            .await
    }
}

/// Joins rising times that are close, since each costs a round of requests.
fn spans(times: impl Iterator<Item = TimeRange>) -> Vec<TimeRange> {
    let join = |a: TimeRange, b: TimeRange| {
        if b.start.0 - a.end.0 <= 5 * SECOND { Ok(a.hull(b)) } else { Err((a, b)) }
    };
    times.filter(|time| !time.is_empty()).coalesce(join).collect()
}
