//! Checkpoints, kept as log lines of an internal tenant.
//!
//! The lines share the writers' logs with all other records, so they cost no request of their own.
//! A long list overflows into a stream of its own, so that the rest stays quick to read.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};
use treering_core::{
    Error, Labels, LabelsRef, MatchOp, Matcher, Query, Result, SERVICE_NAME, Tenant, TimeRange,
    Timestamp,
};
use treering_engine::Backend;
use treering_logs::LogBatchBuilder;

use crate::{Ruler, catalog::Stored, health::allowed_age_ms};

const PURPOSE: &str = "rules";
/// A checkpoint is cut into lines `NONCE INDEX COUNT JSON` of one time, which are stored together.
const PIECE_BYTES: usize = 256 << 10;
/// How many lines of an overflow are written, or read, at once.
const PIECES_PER_WRITE: usize = 16;
const PIECES_PER_READ: usize = 4;
const MAX_LINES: usize = 1 << 20;
const LATEST_LINES: usize = 64;
/// After a longer time without an evaluation, a rule starts afresh.
pub const OUTAGE_TOLERANCE_MS: i64 = 3_600_000;
/// A checkpoint that is this much older than two intervals is not current.
pub const LATENESS_MS: i64 = 30_000;
/// Up to this many streams are looked up by name.
const MAX_NAMED: usize = 32;
/// A missing file looks like a passing failure. A checkpoint that lies in one is sought this long.
const SEEK_FOR: Duration = Duration::from_secs(20);

/// Where the checkpoints of one task go.
#[derive(Clone)]
pub struct Stream {
    pub tenant: Tenant,
    /// A label's name, which is the same for all streams whose checkpoints have one type.
    pub kind: &'static str,
    pub name: String,
    /// How often it gets a checkpoint.
    pub interval_ms: i64,
}

/// Names lines `NONCE JSON` that are a nanosecond apart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Overflow {
    time: Timestamp,
    nonce: u32,
    pieces: usize,
    pub bytes: usize,
}

pub fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}

impl Stream {
    /// Where releases up to 0.4.0 kept a group's checkpoints. Nothing writes there any more.
    pub fn legacy(stored: &Stored) -> Self {
        let name = format!("{:016x}", stored.key.id() ^ stored.created_ms as u64);
        let tenant = stored.key.tenant.clone();
        let interval_ms = stored.group.interval_ms();
        Self { tenant, kind: "interval", name, interval_ms }
    }

    /// Stores a checkpoint. A refusal is only logged, since a successor can do without it.
    pub async fn write(&self, ruler: &Ruler, time: Timestamp, json: &str) -> Result<()> {
        let pieces = pieces(json);
        let nonce = rand::random::<u32>();
        let line = |(index, piece)| (time, format!("{nonce} {index} {} {piece}", pieces.len()));
        let labels = [(self.kind, &*self.interval_ms.to_string()), (SERVICE_NAME, &self.name)]
            .map(|(name, value)| (name, value.to_owned()));
        let lines = Vec::from_iter(pieces.iter().enumerate().map(line));
        self.store(ruler, Labels::from_pairs(labels), lines).await
    }

    /// Stores a long text, which the checkpoint of the same time then names.
    pub async fn write_overflow(
        &self,
        ruler: &Ruler,
        time: Timestamp,
        json: &str,
    ) -> Result<Overflow> {
        let pieces = pieces(json);
        let nonce = rand::random::<u32>();
        for first in (0..pieces.len()).step_by(PIECES_PER_WRITE) {
            let line = |at: usize| (time.plus_nanos(at as i64), format!("{nonce} {}", pieces[at]));
            let lines = Vec::from_iter((first..pieces.len()).take(PIECES_PER_WRITE).map(line));
            let labels = Labels::from_pairs([(SERVICE_NAME, self.overflow_name())]);
            self.store(ruler, labels, lines).await?;
        }
        Ok(Overflow { time, nonce, pieces: pieces.len(), bytes: json.len() })
    }

    async fn store(
        &self,
        ruler: &Ruler,
        labels: Labels,
        lines: Vec<(Timestamp, String)>,
    ) -> Result<()> {
        let key_scheme = ruler.config.sink.key_scheme();
        let mut batch = LogBatchBuilder::keyed(&self.tenant.internal(PURPOSE), key_scheme);
        batch.stream(labels.iter());
        lines.into_iter().for_each(|(time, line)| batch.push(time, &line, LabelsRef::default()));
        let refusals = ruler.config.sink.write(Arc::new(batch.finish())).await?;
        if !refusals.is_empty() {
            tracing::warn!(%refusals, tenant = %self.tenant, "a checkpoint of rules was refused");
        }
        Ok(())
    }

    fn overflow_name(&self) -> String {
        format!("{}-overflow", self.name)
    }

    /// The newest whole checkpoint from `since_ms` on.
    pub async fn newest<T: DeserializeOwned>(
        &self,
        backend: &dyn Backend,
        query: &Query,
        since_ms: i64,
    ) -> Result<Option<T>> {
        let read = |time, limit| {
            read(backend, query, Matcher::equal(SERVICE_NAME, &self.name), time, limit)
        };
        let newest = read(since(since_ms), 1).await?;
        let Some(&(_, time, _)) = newest.first() else { return Ok(None) };
        if let Some(whole) = assemble(&newest).remove(&self.name) {
            return Ok(Some(whole));
        }
        Ok(assemble(&read(TimeRange::inclusive(time, time), MAX_LINES).await?).remove(&self.name))
    }

    /// The query is charged only for a few lines at a time.
    pub async fn read_overflow<T: DeserializeOwned>(
        &self,
        backend: &dyn Backend,
        query: &Query,
        Overflow { time, nonce, pieces, .. }: Overflow,
    ) -> Result<T> {
        let prefix = format!("{nonce} ");
        let mut json = String::new();
        for first in (0..pieces).step_by(PIECES_PER_READ) {
            let [start, end] = [first, pieces.min(first + PIECES_PER_READ)];
            let time = TimeRange::new(time.plus_nanos(start as i64), time.plus_nanos(end as i64));
            let matcher = Matcher::equal(SERVICE_NAME, self.overflow_name());
            let lines = read(backend, &query.for_task(), matcher, time, MAX_LINES).await?;
            let chunks =
                lines.iter().rev().filter_map(|line| Some((line.1, line.2.strip_prefix(&prefix)?)));
            json.extend(BTreeMap::from_iter(chunks).into_values());
        }
        serde_json::from_str(&json).map_err(|error| {
            Error::Corrupt(format!("the checkpoint {} of rules is not whole: {error}", self.name))
        })
    }

    /// The last few checkpoints from `since_ms` on, of a stream in which each is one line.
    pub async fn latest<T: DeserializeOwned>(
        &self,
        backend: &dyn Backend,
        query: &Query,
        since_ms: i64,
    ) -> Result<Vec<T>> {
        let matcher = Matcher::equal(SERVICE_NAME, &self.name);
        let lines = read(backend, query, matcher, since(since_ms), LATEST_LINES).await?;
        Ok(lines.chunks(1).flat_map(|line| assemble(line).into_values()).collect())
    }

    /// The checkpoints of those streams whose tasks are running, by their names.
    pub async fn current<T: DeserializeOwned>(
        streams: impl IntoIterator<Item = &Self>,
        backend: &dyn Backend,
        query: &Query,
        now_ms: i64,
    ) -> Result<BTreeMap<String, T>> {
        Self::current_until(streams, backend, query, now_ms, Timestamp::MAX).await
    }

    /// The streams' current checkpoints, or else those that were current when this node's writes last worked.
    pub async fn last_known<T: DeserializeOwned>(
        mut streams: Vec<&Self>,
        ruler: &Ruler,
        query: &Query,
    ) -> Result<BTreeMap<String, T>> {
        let backend = &*ruler.config.backend;
        let now_ms = ruler.now_millis();
        let mut found = Self::current(streams.iter().copied(), backend, query, now_ms).await?;
        let outage_ms = ruler.watermark.lock().failing_since_ms(now_ms);
        if let Some(since_ms) = outage_ms {
            streams.retain(|stream| !found.contains_key(&stream.name));
            let end = Timestamp::from_millis(since_ms + LATENESS_MS);
            found.extend(Self::current_until(streams, backend, query, since_ms, end).await?);
        }
        Ok(found)
    }

    async fn current_until<T: DeserializeOwned>(
        streams: impl IntoIterator<Item = &Self>,
        backend: &dyn Backend,
        query: &Query,
        now_ms: i64,
        end: Timestamp,
    ) -> Result<BTreeMap<String, T>> {
        let mut by_interval = BTreeMap::<_, BTreeSet<_>>::new();
        let mut found = BTreeMap::new();
        for stream in streams {
            by_interval.entry((stream.kind, stream.interval_ms)).or_default().insert(&*stream.name);
        }
        for ((kind, interval_ms), names) in by_interval {
            let pattern = || Vec::from_iter(names.iter().copied()).join("|");
            let matcher = match names.len() {
                ..=MAX_NAMED => Matcher::new(SERVICE_NAME, MatchOp::Regex, pattern())?,
                _ => Matcher::equal(kind, interval_ms.to_string()),
            };
            let start = Timestamp::from_millis(now_ms - allowed_age_ms(interval_ms));
            let time = TimeRange::new(start, end);
            let mut lines = read(backend, query, matcher, time, MAX_LINES).await?;
            lines.retain(|line| line.0.get(SERVICE_NAME).is_some_and(|name| names.contains(name)));
            found.extend(assemble(&lines));
        }
        Ok(found)
    }

    /// [`Self::current`] for the streams of any tenants.
    pub async fn current_of<T: DeserializeOwned>(
        streams: &[(&Tenant, &Self)],
        backend: &dyn Backend,
        query: &Query,
        now_ms: i64,
    ) -> Result<BTreeMap<(Tenant, String), T>> {
        let mut by_tenant = BTreeMap::<_, Vec<_>>::new();
        let mut all = BTreeMap::new();
        streams.iter().for_each(|entry| by_tenant.entry(entry.0).or_default().push(entry.1));
        for (tenant, streams) in by_tenant {
            let query = query.reading(tenant.clone(), false);
            let found = Self::current(streams, backend, &query, now_ms).await?;
            all.extend(
                found.into_iter().map(|(name, checkpoint)| ((tenant.clone(), name), checkpoint)),
            );
        }
        Ok(all)
    }
}

impl Ruler {
    /// Reads a checkpoint to go on from. It waits through outages, and gives `None` if the
    /// checkpoint is lost.
    pub(crate) async fn recover<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        self: &Arc<Self>,
        tenant: &Tenant,
        read: impl Fn(Arc<Self>, Query) -> F + Clone + Send + 'static,
    ) -> Option<T> {
        let mut missing_since = None;
        loop {
            match self.query(tenant, read.clone()).await {
                Ok(found) => return Some(found),
                Err(Error::Stale(_))
                    if missing_since.get_or_insert_with(Instant::now).elapsed() < SEEK_FOR => {}
                Err(error @ (Error::Corrupt(_) | Error::Stale(_) | Error::Limit(_))) => {
                    tracing::warn!(%error, %tenant, "rules go on without their checkpoint");
                    return None;
                }
                Err(_) => metrics::counter!("treering_rule_group_waits_total").increment(1),
            }
            sleep(Duration::from_millis(rand::random_range(500..1500))).await;
        }
    }
}

fn since(millis: i64) -> TimeRange {
    TimeRange::new(Timestamp::from_millis(millis), Timestamp::MAX)
}

async fn read(
    backend: &dyn Backend,
    query: &Query,
    matcher: Matcher,
    time: TimeRange,
    limit: usize,
) -> Result<Vec<(Labels, Timestamp, String)>> {
    treering_logql::lines(backend, &query.internal(PURPOSE), vec![matcher], time, limit).await
}

fn pieces(mut rest: &str) -> Vec<&str> {
    let piece = || {
        let piece;
        (piece, rest) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
        Some(piece).filter(|piece| !piece.is_empty())
    };
    std::iter::from_fn(piece).collect()
}

/// The newest whole checkpoint of each stream, from lines that come newest first.
fn assemble<T: DeserializeOwned>(lines: &[(Labels, Timestamp, String)]) -> BTreeMap<String, T> {
    let mut whole = BTreeMap::new();
    let mut partial = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (stream, time, line) in lines {
        let name = stream.get(SERVICE_NAME).unwrap_or_default();
        let [nonce, index, count, piece] = line.splitn(4, ' ').collect::<Vec<_>>()[..] else {
            continue;
        };
        if whole.contains_key(name) {
            continue;
        }
        let pieces = partial.entry((name, time, nonce)).or_default();
        pieces.insert(index.parse::<usize>().ok(), piece);
        if count.parse() == Ok(pieces.len()) {
            let json: String = std::mem::take(pieces).into_values().collect();
            whole.extend(serde_json::from_str(&json).ok().map(|found| (name.to_owned(), found)));
        }
    }
    whole
}
