//! A group's state after an evaluation, kept as log lines in an annex of its tenant.
//!
//! The lines share the writers' logs with all other records, so they cost no request of their own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use treering_core::{
    Backend, Labels, LabelsRef, MatchOp, Matcher, Query, Result, SERVICE_NAME, TimeRange, Timestamp,
};
use treering_logs::{LogBatch, LogBatchBuilder};

use crate::{alert::Alerts, catalog::Stored};

const ANNEX: &str = "rules";
/// A checkpoint is cut into lines `NONCE INDEX COUNT JSON` of one time, which are stored together.
const PIECE_BYTES: usize = 256 << 10;
const MAX_LINES: usize = 1 << 20;
/// After a longer time without an evaluation, a group starts afresh.
const OUTAGE_TOLERANCE_MS: i64 = 3_600_000;
/// A group that is this much behind its interval is shown as unknown.
const LATENESS_MS: i64 = 30_000;
/// Up to this many groups are looked up by name.
const MAX_NAMED: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checkpoint {
    /// The time that was last evaluated.
    pub time_ms: Option<i64>,
    pub seconds: f64,
    pub evaluator: String,
    /// By [`crate::group::Group::rule_ids`].
    pub rules: BTreeMap<u64, RuleState>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleState {
    pub seconds: f32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    #[serde(skip_serializing_if = "Alerts::is_empty")]
    pub alerts: Alerts,
}

fn stream_name(stored: &Stored) -> String {
    format!("{:016x}", stored.key.id() ^ stored.created_ms as u64)
}

impl Checkpoint {
    pub fn to_batch(&self, stored: &Stored, time: Timestamp) -> LogBatch {
        let json = serde_json::to_string(self).expect("every key is a string or a number");
        let (mut rest, mut pieces) = (json.as_str(), Vec::new());
        while !rest.is_empty() {
            let (piece, after) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
            pieces.push(piece);
            rest = after;
        }
        let interval = stored.group.interval_ms().to_string();
        let stream =
            Labels::from_sorted([("interval", interval), (SERVICE_NAME, stream_name(stored))]);
        let mut lines = LogBatchBuilder::new(&stored.key.tenant.annex(ANNEX));
        lines.stream(stream.iter());
        let nonce = if pieces.len() > 1 { rand::random::<u32>() } else { 0 };
        for (index, piece) in pieces.iter().enumerate() {
            let line = format!("{nonce} {index} {} {piece}", pieces.len());
            lines.push(time, &line, LabelsRef::default());
        }
        lines.finish()
    }

    /// The one that a group goes on from, if any.
    pub async fn newest(
        backend: &dyn Backend,
        query: &Query,
        stored: &Stored,
        now_ms: i64,
    ) -> Result<Option<Self>> {
        let since = now_ms - OUTAGE_TOLERANCE_MS - stored.group.interval_ms();
        let (query, name) = (query.annex(ANNEX), stream_name(stored));
        let read = |time, limit| {
            let matchers = vec![Matcher::equal(SERVICE_NAME, &name)];
            treering_logql::lines(backend, &query, matchers, time, limit)
        };
        let newest = read(TimeRange::new(Timestamp::from_millis(since), Timestamp::MAX), 1).await?;
        let Some(&(_, time, _)) = newest.first() else { return Ok(None) };
        if let Some(whole) = assemble(&newest).remove(&name) {
            return Ok(Some(whole));
        }
        Ok(assemble(&read(TimeRange::inclusive(time, time), MAX_LINES).await?).remove(&name))
    }

    /// Those of the groups that are being evaluated, in the order given.
    pub async fn current(
        backend: &dyn Backend,
        query: &Query,
        groups: &[&Stored],
        now_ms: i64,
    ) -> Result<Vec<Option<Self>>> {
        let (query, mut by_interval) = (query.annex(ANNEX), BTreeMap::<_, Vec<_>>::new());
        for stored in groups {
            by_interval.entry(stored.group.interval_ms()).or_default().push(stream_name(stored));
        }
        let mut found = BTreeMap::new();
        for (interval_ms, names) in by_interval {
            let matcher = match names.len() {
                ..=MAX_NAMED => Matcher::new(SERVICE_NAME, MatchOp::Regex, names.join("|"))?,
                _ => Matcher::equal("interval", interval_ms.to_string()),
            };
            let since = Timestamp::from_millis(now_ms - 2 * interval_ms - LATENESS_MS);
            let time = TimeRange::new(since, Timestamp::MAX);
            let lines = treering_logql::lines(backend, &query, vec![matcher], time, MAX_LINES);
            found.extend(assemble(&lines.await?));
        }
        Ok(groups.iter().map(|stored| found.remove(&stream_name(stored))).collect())
    }
}

/// The newest whole checkpoint of each group, from lines that come newest first.
fn assemble(lines: &[(Labels, Timestamp, String)]) -> BTreeMap<String, Checkpoint> {
    let (mut whole, mut partial) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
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
