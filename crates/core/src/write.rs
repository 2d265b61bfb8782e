//! A decoded write request on its way to the databases, and what the client is told of it.

use std::{borrow::Cow, collections::BTreeSet, fmt, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Key, Result, Signal, Tenant, Timestamp, budget::Turns, policy::Policy};

/// One tenant's records of one signal, as numbered rows that a gateway can split by database.
pub trait Batch: Send + Sync + 'static {
    fn signal(&self) -> Signal;

    fn tenant(&self) -> &Tenant;

    /// Each row's key and time, which alone decide its database.
    fn places(&self) -> &[(Key, Timestamp)];

    /// Encodes some rows, given in rising order, as a part for `Table::write`.
    ///
    /// The part may leave out what its database probably has, such as a series' labels, except
    /// at the rising positions in `rows` that `complete` names (see [`crate::Outcome`]).
    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes;

    fn fence(&self) -> Option<Fence> {
        None
    }

    /// For rows that a tenant's rules may have relabelled, the `rules_changed_by` of those rules.
    fn relabelled_by(&self) -> Option<u64> {
        None
    }

    /// Whether its tenant's rules may have given one of its series the labels of another.
    fn may_collide(&self) -> bool {
        false
    }

    /// The packed labels of a row's series or stream.
    fn labels(&self, _row: u32) -> Cow<'_, str> {
        Cow::default()
    }

    /// A row's [`crate::LINE`], or one of its labels or metadata, named as in a query.
    fn field(&self, _row: u32, _name: &str) -> Option<&str> {
        None
    }

    /// Whether a row is a sample of an OTLP delta.
    fn is_delta(&self, _row: u32) -> bool {
        false
    }

    fn decoding_times(&self) -> DecodingTimes {
        DecodingTimes::default()
    }

    /// Asks for the memory to keep so many more bytes of parts. Each part repeats what its rows
    /// share with others, so all of them can be many times the batch.
    fn hold(&self, _bytes: usize) -> Result<()> {
        Ok(())
    }
}

/// What a request had spent by the time it was a batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecodingTimes {
    /// Waiting for credit, memory and a core.
    pub queue: Duration,
    pub decode: Duration,
}

/// What a batch rests on. An owner refuses it once that has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    /// The map's `queriers_changed` when a rule began to work the rows out. After a later one,
    /// another node may have evaluated the rule.
    pub queriers: Option<u64>,
    /// The version of the policy that let the rows pass.
    pub policy: u64,
    /// The [run of an import](crate::imports::Run) that sent them.
    pub import: Option<u64>,
}

/// What a request is decoded by.
pub struct WritePolicy {
    pub policy: Arc<Policy>,
    /// The time of a map that names this policy or an earlier one.
    pub map_time: Timestamp,
}

/// Where decoded requests go.
#[async_trait]
pub trait Sink: Send + Sync + 'static {
    /// Returns once every row is durable or refused for good. After an error, any may be stored.
    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals>;

    /// The rows that a write would refuse as deleted or expired. Nothing is stored.
    async fn erased(&self, _batch: &Arc<dyn Batch>) -> Result<Refusals> {
        Ok(Refusals::default())
    }

    /// The scheme by which its batches must be keyed. It never changes.
    fn key_scheme(&self) -> crate::KeyScheme;

    /// The policy by which to decode a request that has just arrived, if this has one.
    async fn policy_for_write(&self) -> Result<Option<WritePolicy>> {
        Ok(None)
    }

    /// Fails, so that the sender retries, unless the bucket confirms that the tenant's rules for
    /// dropping and refusing are still those of the policy that was `applied`.
    async fn confirm_rules(&self, _tenant: &Tenant, _applied: &Policy) -> Result<()> {
        Ok(())
    }

    /// Fails while the writers have given no credit for more such records, so that they wait undecoded.
    fn check_room(&self, _tenant: &Tenant, _signal: Signal) -> Result<()> {
        Ok(())
    }

    /// The turns on the cores that its own work takes, if decoding should share them.
    fn turns(&self) -> Option<Turns> {
        None
    }

    /// The time from which records take the identity of format 3. A record dated before it keeps
    /// the identity that 0.4.0 gave it, so that a resend which spans the upgrade counts once.
    ///
    /// It is the same on every node, it never changes, and all that earlier versions stored is
    /// dated before it. It is [`Timestamp::MIN`] in a bucket that no earlier version has used.
    fn identity_switch(&self) -> Timestamp {
        Timestamp::MIN
    }

    /// The time from which records take the identity of cluster version 4.
    fn finer_identity_from(&self) -> Timestamp {
        Timestamp::MIN
    }

    /// The time from which records take the identity of cluster version 5.
    fn version_5_from(&self) -> Timestamp {
        Timestamp::MIN
    }

    /// The time from which records take the identity of cluster version 6.
    fn version_6_from(&self) -> Timestamp {
        Timestamp::MIN
    }

    /// All records that came from a backup are dated before this.
    fn restored_below(&self) -> Timestamp {
        Timestamp::MIN
    }
}

/// Why a record is refused for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reason {
    Malformed,
    NoTimestamp,
    TooOld,
    TooNew,
    TooLarge,
    Conflict,
    /// A sample of a series that relabelling has given the labels of another.
    Collision,
    SeriesLimit,
    Unsupported,
    Damaged,
    StreamLimit,
    NoSender,
    /// A line that is stored already, and may be a twin of that one.
    Repeat,
    Deleted,
    /// The record's time is [fenced by an import](crate::imports).
    Imported,
    /// By a rule in the limits. It is counted, and its sender is not told.
    Dropped,
    /// A line with neither a position nor a key, of a tenant whose limits require one.
    Unidentified,
    /// The record lies outside the selectors of its sender's credentials.
    Forbidden,
}

impl Reason {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::NoTimestamp => "no_timestamp",
            Self::TooOld => "too_old",
            Self::TooNew => "too_new",
            Self::TooLarge => "too_large",
            Self::Conflict => "conflict",
            Self::Collision => "collision",
            Self::SeriesLimit => "series_limit",
            Self::Unsupported => "unsupported",
            Self::Damaged => "damaged",
            Self::StreamLimit => "stream_limit",
            Self::NoSender => "no_sender",
            Self::Repeat => "repeat",
            Self::Deleted => "deleted",
            Self::Imported => "imported",
            Self::Dropped => "dropped",
            Self::Unidentified => "unidentified",
            Self::Forbidden => "forbidden",
        }
    }

    /// What a sender is told in place of an owner's example that quotes another sender's record. `None`
    /// if that quotes no record.
    pub fn general_cause(self) -> Option<&'static str> {
        Some(match self {
            Self::Collision | Self::Damaged => return None,
            Self::Conflict => {
                "it differs from its series' stored sample, or was sent with another spelling, type \
                 or description of its resource"
            }
            Self::SeriesLimit => {
                "it cannot be added, since its tenant is at its limit of active series \
                 (max_global_series_per_user, --tenant-series), or a writer's memory is full of them"
            }
            Self::StreamLimit => {
                "its tenant or service is at its limit of active streams (--tenant-streams): keep ids \
                 in structured metadata, and not in labels"
            }
            Self::Repeat => {
                "it also came in another request, and counts once. If it was logged twice, give lines \
                 a position such as log.file.record_offset, or requests an Idempotency-Key"
            }
            Self::TooOld => {
                "it cannot be told from a resend, since samples of its time are deleted"
            }
            other => other.as_str(),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: Reason,
    pub count: u64,
    /// What was wrong with the first such record.
    pub example: String,
}

impl Refusal {
    fn forget_example(&mut self) {
        if let Some(cause) = self.reason.general_cause() {
            self.example = cause.into();
        }
    }

    fn names_no_record(&self) -> bool {
        self.reason == Reason::Collision || self.reason.general_cause() == Some(&self.example)
    }
}

/// The refused records of one request, by reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals {
    by_reason: Vec<Refusal>,
    /// Which rows of a batch or part they were, in no order.
    pub rows: Vec<u32>,
    /// Each of those rows' reason.
    reasons: Vec<Reason>,
    /// The rows that a later attempt may store, and why the first was not.
    #[serde(default)]
    deferred: Vec<u32>,
    #[serde(default)]
    deferral: String,
}

impl Refusals {
    pub fn add(&mut self, reason: Reason, count: u64, example: impl FnOnce() -> String) {
        match self.by_reason.iter_mut().find(|refusal| refusal.reason == reason) {
            Some(refusal) => refusal.count += count,
            None => self.by_reason.push(Refusal { reason, count, example: example() }),
        }
    }

    pub fn add_row(&mut self, reason: Reason, row: u32, example: impl FnOnce() -> String) {
        self.add(reason, 1, example);
        self.rows.push(row);
        self.reasons.push(reason);
    }

    /// Refuses a row for now. Its request fails once the other rows are stored, and other requests
    /// that were joined with it do not.
    pub fn defer_row(&mut self, reason: Reason, row: u32, cause: impl Fn() -> String) {
        if self.deferred.is_empty() {
            self.deferral = cause();
        }
        self.deferred.push(row);
        self.add_row(reason, row, cause);
    }

    /// Refuses for good the rows that were deferred for this reason.
    pub fn make_final(&mut self, reason: Reason) {
        let rows = BTreeSet::from_iter(
            self.by_row().filter(|refused| refused.1 == reason).map(|refused| refused.0),
        );
        self.deferred.retain(|row| !rows.contains(row));
    }

    /// Whether any row is deferred for this reason.
    pub fn defers(&self, reason: Reason) -> bool {
        let deferred = BTreeSet::from_iter(&self.deferred);
        self.by_row().any(|refused| refused.1 == reason && deferred.contains(&refused.0))
    }

    /// The error that makes a sender try again, if any row was deferred.
    pub fn unless_deferred(self) -> Result<Self> {
        if self.deferred.is_empty() { Ok(self) } else { Err(Error::Unavailable(self.deferral)) }
    }

    /// Merges the refusals of a part that was made of these `rows` of the batch.
    pub fn merge_part(&mut self, part: Self, rows: &[u32]) {
        for (&position, &reason) in part.rows.iter().zip(&part.reasons) {
            if let Some(&row) = rows.get(position as usize) {
                self.rows.push(row);
                self.reasons.push(reason);
            }
        }
        let deferred =
            part.deferred.iter().filter_map(|&at| rows.get(at as usize)).copied().collect();
        self.merge(Self { rows: Vec::new(), reasons: Vec::new(), deferred, ..part });
    }

    /// The share of one of the parts that were joined. An example may be of another's rows.
    #[must_use]
    pub fn within(&self, rows: Range<u32>) -> Self {
        let mut part = Self::default();
        for (row, &reason) in
            self.rows.iter().zip(&self.reasons).filter(|refused| rows.contains(refused.0))
        {
            let refusal = self.by_reason.iter().find(|refusal| refusal.reason == reason);
            part.add_row(reason, row - rows.start, || {
                refusal.map_or_else(String::new, |found| found.example.clone())
            });
        }
        let deferred = self.deferred.iter().filter(|row| rows.contains(row));
        part.deferred.extend(deferred.map(|row| row - rows.start));
        if !part.deferred.is_empty() {
            part.deferral.clone_from(&self.deferral);
        }
        part
    }

    /// The share of one of the requests that an owner took as one part. It quotes no other request.
    #[must_use]
    pub fn of_request(&self, rows: Range<u32>) -> Self {
        let mut part = self.within(rows.clone());
        for refusal in &mut part.by_reason {
            if self.example_row(refusal.reason).is_none_or(|row| !rows.contains(&row)) {
                refusal.forget_example();
            }
        }
        part
    }

    fn example_row(&self, reason: Reason) -> Option<u32> {
        self.by_row().find(|&(_, why)| why == reason).map(|(row, _)| row)
    }

    pub fn merge(&mut self, other: Self) {
        if self.deferred.is_empty() {
            self.deferral = other.deferral;
        }
        self.deferred.extend(other.deferred);
        self.rows.extend(other.rows);
        self.reasons.extend(other.reasons);
        for refusal in other.by_reason {
            self.add(refusal.reason, refusal.count, || refusal.example);
        }
    }

    /// Takes back the refusals for one reason of some rows, which are to get another.
    pub fn withdraw(&mut self, reason: Reason, is_chosen: impl Fn(u32) -> bool) {
        let before = self.rows.len();
        if self.example_row(reason).is_some_and(&is_chosen) {
            let refusals = self.by_reason.iter_mut().filter(|refusal| refusal.reason == reason);
            refusals.for_each(Refusal::forget_example);
        }
        (self.rows, self.reasons) =
            self.by_row().filter(|&(row, why)| why != reason || !is_chosen(row)).unzip();
        self.by_reason.retain_mut(|refusal| {
            refusal.count -=
                if refusal.reason == reason { (before - self.rows.len()) as u64 } else { 0 };
            refusal.count > 0
        });
    }

    /// Starts each example that names no record with what `describe` says of the first that it stands for.
    pub fn name_records(&mut self, describe: impl Fn(u32) -> String) {
        for place in 0..self.by_reason.len() {
            let refusal = &self.by_reason[place];
            if refusal.names_no_record()
                && let Some(row) = self.example_row(refusal.reason)
            {
                self.by_reason[place].example.insert_str(0, &(describe(row) + ": "));
            }
        }
    }

    /// Leaves a reason out of the reply.
    pub fn hide(&mut self, reason: Reason) {
        self.by_reason.retain(|refusal| refusal.reason != reason);
    }

    pub fn has(&self, reason: Reason) -> bool {
        self.iter().any(|refusal| refusal.reason == reason)
    }

    pub fn is_empty(&self) -> bool {
        self.by_reason.is_empty()
    }

    /// What was refused, if that is only repeats. A resend has those too.
    pub fn only_repeats(&self) -> Option<&Refusal> {
        match &self.by_reason[..] {
            [only] if only.reason == Reason::Repeat => Some(only),
            _ => None,
        }
    }

    pub fn count(&self) -> u64 {
        self.by_reason.iter().map(|refusal| refusal.count).sum()
    }

    /// Each row that is named, and why it was refused.
    pub fn by_row(&self) -> impl Iterator<Item = (u32, Reason)> {
        self.rows.iter().copied().zip(self.reasons.iter().copied())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Refusal> {
        self.by_reason.iter()
    }
}

impl fmt::Display for Refusals {
    /// Counts come first, because senders log only the start of a reply.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(Refusal { count, example, .. }) = self.only_repeats() {
            return write!(f, "{count} refused as a repeat, the rest stored: {example}");
        }
        write!(f, "{} refused, the rest stored", self.count())?;
        for Refusal { reason, count, example } in &self.by_reason {
            write!(f, "; {count} {}: {example}", reason.as_str())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_told_only_of_its_own_rows() {
        let mut joined = Refusals::default();
        for row in [1, 0, 3, 5] {
            joined.add_row(Reason::Conflict, row, || format!("secret {row}"));
        }
        let told = |joined: &Refusals, rows| {
            let mut share = joined.of_request(rows);
            share.name_records(|row| format!("row {row}"));
            share.to_string()
        };
        assert!(told(&joined, 0..2).ends_with("2 conflict: secret 1"));
        assert!(told(&joined, 2..4).contains("1 conflict: row 1: it differs"));
        joined.withdraw(Reason::Conflict, |row| row < 2);
        assert!(told(&joined, 2..4).contains("1 conflict: row 1: it differs"));
    }

    #[test]
    fn a_deferred_row_fails_only_its_own_request_until_it_is_final() {
        let mut joined = Refusals::default();
        joined.add_row(Reason::Conflict, 0, String::new);
        joined.defer_row(Reason::Damaged, 3, || "lost".into());
        assert_eq!(joined.within(0..2).unless_deferred().unwrap().count(), 1);

        let mut request = Refusals::default();
        request.merge_part(joined.within(2..4), &[7, 9]);
        request.make_final(Reason::SeriesLimit);
        assert_eq!(request.clone().unless_deferred(), Err(Error::Unavailable("lost".into())));
        request.make_final(Reason::Damaged);
        assert!(request.unless_deferred().unwrap().by_row().eq([(9, Reason::Damaged)]));
    }
}
