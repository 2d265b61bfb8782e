//! Live tail, over a WebSocket.
//!
//! Lines arrive late and in any database, so a cursor in time would miss some. Instead each poll
//! counts the stored lines of every recent second, which needs little more than the indexes.
//! Lines are only ever added, so a second whose count is unchanged holds nothing new. The others
//! are read again, and the lines that were not sent before go out.

use std::{collections::BTreeMap, hash::BuildHasher, time::Duration};

use axum::{
    extract::{
        WebSocketUpgrade,
        ws::{CloseFrame, Message, WebSocket, close_code},
    },
    response::Response,
};
use foldhash::{HashMap, quality::RandomState};
use itertools::Itertools;
use treering_core::{Error, Query, Result, TimeRange, Timestamp};
use treering_eval::{Column, Grid, Grouping, http::now};
use treering_logs::Order;

use super::{Request, failure, request::MAX_ENTRIES, streams};
use crate::{
    convert::SECOND,
    evaluate::evaluate,
    syntax::{self, Expr, LogQuery, Metric, RangeOp, RangeQuery, Stage},
    worker::{Entries, Entry},
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How far a line's time may be from this node's clock, either way, when the line arrives.
const REACH_SECONDS: i64 = 300;
/// Polls may fail for this long before the tail closes. Nothing is missed meanwhile.
const PATIENCE: Duration = Duration::from_secs(60);
const ENTRIES_PER_FRAME: usize = 1000;
const REMEMBERED_LINE_BYTES: usize = 24;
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
    /// How many lines with each hash have been seen.
    seen: HashMap<u64, u32>,
}

struct Tail {
    request: Request,
    logs: LogQuery,
    /// How many earlier lines the first poll sends. `None` once it has.
    history: Option<usize>,
    /// Lines before this are not followed.
    floor: Timestamp,
    seconds: BTreeMap<i64, Second>,
    hasher: RandomState,
}

impl Tail {
    fn new(request: Request) -> Result<Self> {
        let Expr::Logs(logs) = syntax::parse(request.text(), request.query.limits())? else {
            return Err(Error::Invalid("only log queries can be tailed".into()));
        };
        let floor = match request.params.time("start")? {
            Some(start) => start,
            None => request.time()?.start,
        };
        let history = Some(request.entry_limit("limit")?);
        Ok(Self {
            request,
            logs,
            history,
            floor,
            seconds: BTreeMap::new(),
            hasher: RandomState::default(),
        })
    }

    async fn serve(mut self, mut socket: WebSocket) {
        let mut last_success = tokio::time::Instant::now();
        let error = loop {
            let limits = *self.request.query.limits();
            self.request.query = Query::new(self.request.query.tenant().clone(), limits);
            let poll = tokio::time::timeout(limits.timeout, self.poll()).await;
            match poll
                .unwrap_or_else(|_| Err(Error::Limit("a poll passed the query time-out".into())))
            {
                Ok(entries) => {
                    last_success = tokio::time::Instant::now();
                    for part in entries.chunks(ENTRIES_PER_FRAME) {
                        if socket.send(self.frame(part)).await.is_err() {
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

    fn frame(&self, entries: &[Entry]) -> Message {
        let flags =
            if self.request.categorizes { r#""encodingFlags":["categorize-labels"],"# } else { "" };
        let mut out = format!(r#"{{{flags}"streams":"#);
        streams::push(&mut out, entries, self.request.categorizes);
        Message::text(out + "}")
    }

    /// The lines that are new since the last poll, oldest first. A failed poll changes nothing.
    async fn poll(&mut self) -> Result<Vec<Entry>> {
        let present = now().0.div_euclid(SECOND);
        let oldest = Timestamp::from_secs(present - REACH_SECONDS);
        let mut floor = self.floor.max(oldest);
        let changed = self.changed_seconds(present).await?;
        let mut entries = Vec::new();
        for time in spans(changed.iter().map(|(second, _)| *second)).into_iter().rev() {
            let limit = MAX_ENTRIES - entries.len();
            entries.extend(
                self.newest(time.intersect(TimeRange::new(floor, Timestamp::MAX)), limit).await?,
            );
            match entries.last().filter(|_| entries.len() == MAX_ENTRIES) {
                None => {}
                // Busy streams are followed from a later start.
                Some(last) if self.history.is_some() => {
                    floor = last.time.plus_nanos(1);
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
        let earlier = self.newest(TimeRange::new(self.floor, oldest), missing).await?;
        let remembered: usize = self.seconds.values().map(|second| second.seen.len()).sum();
        self.request.query.charge(remembered * REMEMBERED_LINE_BYTES)?;

        self.floor = floor;
        self.seconds = self.seconds.split_off(&(present - REACH_SECONDS));
        for (second, stored) in changed {
            self.seconds.entry(second).or_default().stored = stored;
        }
        let mut copies = HashMap::<u64, u32>::default();
        entries.retain(|entry| {
            let hash = self.hasher.hash_one(entry);
            let copy = copies.entry(hash).and_modify(|count| *count += 1).or_insert(1);
            let second = self.seconds.entry(entry.time.0.div_euclid(SECOND)).or_default();
            let seen = second.seen.entry(hash).or_default();
            *copy > std::mem::replace(seen, (*seen).max(*copy))
        });
        entries.extend(earlier);
        entries.truncate(self.history.take().unwrap_or(usize::MAX));
        entries.reverse();
        Ok(entries)
    }

    /// Each second whose count has changed, with the new count.
    async fn changed_seconds(&self, present: i64) -> Result<Vec<(i64, f64)>> {
        let first = present - REACH_SECONDS;
        let grid =
            Grid { start: (first + 1) * SECOND, step: SECOND, len: 2 * REACH_SECONDS as usize };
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

/// Rising seconds as time ranges. Close ones share a range, since each costs a round of requests.
fn spans(seconds: impl Iterator<Item = i64>) -> Vec<TimeRange> {
    let each = seconds.map(|second| {
        TimeRange::new(Timestamp::from_secs(second), Timestamp::from_secs(second + 1))
    });
    let join = |a: TimeRange, b: TimeRange| {
        if b.start.0 - a.end.0 <= 5 * SECOND { Ok(a.hull(b)) } else { Err((a, b)) }
    };
    each.coalesce(join).collect()
}
