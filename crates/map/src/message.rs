//! Requests between nodes.
//!
//! A message is a version byte, the length of its head, the head, and then bulk bytes that are
//! never copied into the head. A head's fields are tagged. A reply's head is a `Result` of the type named below.
//!
//! A request's head may end with the id of the member that it is for.

use std::{fmt, time::Duration};

use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, EnumAccess, Visitor},
};
use treering_core::{
    DatabaseId, Error, Key, Result, Selection, Signal, Timestamp, quota, setbacks::Spell, throttle,
    wire,
};
use treering_engine::{Job, Outcome};

use crate::{
    Counters, Dormant, Holding, Lease, MemberId, Scaling, Settings, SettingsChange, Token, Usage,
    health::Probe, heartbeat::Heartbeat,
};

const VERSION: u8 = 3;
const PREFIX_BYTES: usize = 5;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// The parts' bytes follow, in order. Gives a [`Written`] for them, and one for each of its tickets.
    Write(Waybill),
    /// A write whose parts are in the bucket.
    WriteStaged(Waybill, Staged),
    /// Asks for more of earlier writes' outcomes. Gives a [`Written`] for each ticket.
    Await { tickets: Vec<u64> },
    /// Gives [`Listed`], and the unflushed records after it. What is `known` to the reader may
    /// include a standby that the owner has not heard of.
    Read {
        target: Target,
        known: Option<Holding>,
        selection: Selection,
        known_version: Option<u64>,
    },
    /// A read from a follower, once it has seen this generation.
    ReadFollower {
        database: DatabaseId,
        generation: u64,
        selection: Selection,
        known_version: Option<u64>,
    },
    /// Gives `()`, and the signal's `Changes` after it.
    Changes { target: Target, known: Option<Holding>, signal: Signal },
    /// Gives `()` once the database stores nothing more by a map from before this generation.
    Settle { target: Target, generation: u64 },
    /// Gives whether the database is open here.
    IsServing(Target),
    /// A follower's long poll. What it has heard of each target follows. Gives `()`, and after it the
    /// announcements of the databases that have come further.
    Follow,
    /// From a follower with reads. What it has heard follows. Gives `()`, and after it each signal's `Changes`
    /// and an announcement, with all that had been acknowledged or shown. A standby that has never served gives
    /// its token as its `word`.
    Position { target: Target, known: Option<Holding>, word: Option<Token> },
    /// From a successor. Gives `()` once the owner has stopped for good, and its `Release` after it.
    HandOver(Target),
    /// From a new owner that would otherwise seal this node's log. Gives `()` once it need not.
    Release(Target),
    /// From a node that has seen this generation. Gives a line for each table that has lost records.
    AcceptLoss { generation: u64, object: String },
    /// Part of a file that this node wrote. Gives its checksum, if it is still cached, and then its bytes.
    ReadFile { file: u128, range: std::ops::Range<u64> },
    /// Gives the new files, or `None` if the node is busy.
    Compact(Compaction),
    /// Gives [`super::heartbeat::HeartbeatReply`].
    Heartbeat(Box<Heartbeat>),
    /// From a candidate for coordinator, with its place in line. Gives [`super::heartbeat::Ballot`].
    Canvass { rank: u32 },
    /// The map has changed in a way that matters. It follows, if it is small. Gives `()`.
    Hint(Hint),
    /// Read the map now, for a member that has seen this generation. Gives the `changed` of that map.
    ConfirmMap { member: MemberId, generation: u64 },
    /// Gives `()`.
    Ping,
    /// From a writer that is stopping. Gives the other's [`Departure`].
    Departure,
    /// From the coordinator. Gives how long the store took.
    Probe(Probe),
    /// Gives `()`.
    Configure(SettingsChange),
    /// Gives `()`.
    Policy(crate::policy::PolicyRequest),
    /// From a writer to the coordinator. Gives a grant for each.
    Quotas(MemberId, quota::Report),
    /// From a gateway to the coordinator, from version 4 on. Gives a balance for each flow.
    Rates(MemberId, std::collections::BTreeMap<throttle::Flow, throttle::Intake>),
    /// From a gateway, each second while it turns writes away. Gives `()`.
    Setbacks(Vec<(throttle::Flow, Spell)>),
    /// Gives at most `limit` of [`Sample`].
    Sample { limit: u32 },
    /// Gives `()`.
    Scale(ScaleRequest),
    /// Gives [`NodeReport`].
    Report,
    /// A whole message follows, for the member at `address`. Gives that member's reply.
    Relay { address: String },
    /// From a standby that is taking these over: send it their writes and reads. Gives `()`.
    Promoted(Vec<Target>),
    /// Pass that on to these members. Gives `()`, at once.
    TellPromoted(Vec<Target>, Vec<MemberId>),
    /// From a standby to its owner, with its own leases. Gives a [`Standing`] for each, after a while.
    Watch(Vec<Target>),
    /// From a standby whose owner's sign of life is so late. Gives a [`Testimony`].
    Witness { owner: MemberId, late_by: Duration },
    /// From an owner, with its standby's leases. Gives those under which that is still only following.
    /// The owner may add its own, which are given back if they hold.
    Vouch(Vec<Target>),
    /// From an owner to a standby that has left the map. Gives whether it has stopped without ever serving.
    Dismiss(Target),
    /// From the coordinator to a standby: take this member's databases now. Gives `()`.
    Promote { owner: MemberId },
    /// From a gateway that cannot reach the coordinator: ask it for this. Gives `()`.
    PassOn(Needs),
    /// From a node that is starting. Gives whether this node's bucket holds that probe.
    FindProbe(u64),
    /// To the coordinator: this epoch has a damaged database. Gives `()`.
    EndEpoch(u32),
    /// Gives whether this node is still computing the compaction with that stem.
    IsCompacting { database: DatabaseId, stem: String },
    /// From a lone coordinator, to a newcomer that cannot call it: end this term. Gives `()`.
    Invite(Lease),
}

impl Request {
    /// Whether it may go to a node that is not on the map, and does no harm at a stranger.
    pub fn is_for_anyone(&self) -> bool {
        use Request::{Canvass, FindProbe, Heartbeat, Hint, Invite, Ping, Probe, Relay, Sample};
        matches!(
            self,
            Heartbeat(_)
                | Canvass { .. }
                | Hint(_)
                | Invite(_)
                | Ping
                | Probe(_)
                | FindProbe(_)
                | Sample { .. }
                | Relay { .. }
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hint {
    pub generation: u64,
    /// The store's names for that version.
    pub e_tag: Option<String>,
    pub version: Option<String>,
}

/// What an owner tells a standby of one of its leases.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Standing {
    Waiting,
    /// The owner has lost the database, as when another's standby has sealed its log.
    Needed,
    Dismissed,
    /// The owner would swap roles with the standby.
    Offered(Offer),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// None if the owner is well, and only offers back what it has borrowed.
    pub trouble: Option<Trouble>,
    /// The owner has the database by a swap with this standby.
    pub is_borrowed: bool,
    /// What the owner has lately used, but for work that can wait.
    pub busy_cores: f32,
}

/// What an owner's machine does to make its writes late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    /// The machine keeps this share of its time from the process.
    Withheld(f32),
    SlowStore,
    /// Nothing, but it has borrowed databases.
    Burdened,
}

/// What a member finds when it calls an owner that a standby misses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Testimony {
    Alive,
    /// The node that was asked has no answer, but has lately seen delays that would explain that.
    Unsure,
    Lost,
}

/// What a waiting record needs from the coordinator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Needs {
    Owner(DatabaseId),
    Horizon(Timestamp),
}

/// A database under one lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Target {
    pub database: DatabaseId,
    pub token: Token,
}

impl Target {
    /// No lease has its token.
    pub const NOBODY: Self = Self { database: DatabaseId { epoch: 0, range: 0 }, token: Token(0) };

    /// Tells a gateway or querier to look for the database elsewhere.
    pub fn moved(self) -> Error {
        Error::Stale(format!("database {} is changing owner", self.database))
    }
}

/// What a message of writes holds: parts, the shares of each in turn, and the pieces of each of those.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Waybill {
    #[serde(with = "compact")]
    pub heads: Vec<PartHead>,
    #[serde(with = "compact")]
    pub shares: Vec<Share>,
    #[serde(with = "compact")]
    pub pieces: Vec<Piece>,
    /// Those of earlier messages, which saves a [`Request::Await`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tickets: Vec<u64>,
    /// The writer's time of day at which it arrives if nothing delays it.
    #[serde(with = "compact")]
    pub due_at: Option<Timestamp>,
}

/// What is in every write, or is long, goes without the names of its fields.
mod compact {
    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(&wire::encode(value))
    }

    pub fn deserialize<'a, T: DeserializeOwned, D: Deserializer<'a>>(
        input: D,
    ) -> Result<T, D::Error> {
        wire::decode(&Bytes::deserialize(input)?).map_err(serde::de::Error::custom)
    }
}

/// What one departure has of one signal for one database.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartHead {
    pub target: Target,
    pub signal: Signal,
    /// The newest record's time. A writer whose horizon is not past it reads the map again.
    pub newest: Timestamp,
    /// For how much longer any of its requests waits for it.
    pub millis_left: u32,
    /// How long the oldest of its requests has been at its gateway.
    pub millis_waited: u32,
    pub shares: u32,
    pub length: u64,
    pub is_compressed: bool,
    /// Most rows of each of its requests are new series, with their labels.
    pub is_mostly_new: bool,
    pub fence: Option<treering_core::Fence>,
}

/// One tenant's rows in a part.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Share {
    /// The tenant's seed, by which a full writer tells a storm from its neighbours.
    pub tenant: u64,
    pub pieces: u32,
    pub plain_bytes: u64,
    /// Exemplars and metadata are stored as lines, but a request of samples fails without them.
    pub is_internal: bool,
    /// More of its flow waits at the gateway.
    pub is_backlog: bool,
}

/// One request's rows, in a share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub rows: u32,
    /// Of its records, whatever company and labels they come with. None if a repeat is news.
    pub digest: Option<u128>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Written {
    /// By piece. The usual outcome, of one that is simply stored, is left out.
    pub outcomes: Vec<(u32, Option<Box<Result<Outcome>>>)>,
    /// Present while some parts are still under way.
    pub ticket: Option<u64>,
    /// In a message's first reply.
    #[serde(with = "compact")]
    pub receipt: Option<Receipt>,
    /// Of the part that ended last.
    #[serde(with = "compact")]
    pub times: WriterTimes,
}

/// Where a message's time at its writer has gone, from its arrival to this reply.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WriterTimes {
    /// Waiting for a core, and being checked by the tables.
    pub table: Duration,
    /// Waiting for its slot to leave.
    pub tick: Duration,
    /// The PUT of that slot, and of any before it.
    pub store: Duration,
    /// Being made visible, and waiting for the reply.
    pub apply: Duration,
}

impl WriterTimes {
    pub fn total(self) -> Duration {
        self.table + self.tick + self.store + self.apply
    }
}

/// Of the messages of writes that an owner has answered in the last second, but for seeds and waves of new series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lateness {
    pub answered: u32,
    /// Those that would have been late through a gateway with no delay of its own.
    pub late: u32,
}

/// What a gateway needs to time its messages by a writer's ticks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The writer's time of day when it had queued the message's parts for its log.
    pub queued_at: Timestamp,
    /// How many times longer than usual a write should be waited for, since the store is slow.
    pub stretch: f32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    pub version: u64,
    /// The `deltas` start from an empty list, and not from the one that the reader has.
    pub is_whole: bool,
    pub deltas: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compaction {
    pub database: DatabaseId,
    pub signal: Signal,
    pub job: Job,
    pub stem: String,
}

/// A version that a database's manifest and its backup have both reached.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BackedUp {
    pub version: u64,
    /// The manifest descends from the versions below this, and perhaps not from later ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skips_from: Option<u64>,
}

impl BackedUp {
    /// Whether it may replace the map's `noted` version. Otherwise it would hide a rollback for good.
    pub fn follows(self, noted: u64) -> bool {
        self.version > noted && self.skips_from.is_none_or(|first| noted < first)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseReport {
    pub target: Target,
    pub progress: Progress,
    /// By [`load_of`].
    pub load_bytes_per_second: u64,
    /// Only a new epoch can free much of the memory that it holds.
    pub is_bloated: bool,
    pub backup: BackedUp,
    pub is_loading: bool,
    /// The member from which it has the database by a swap, and to which it will offer it back.
    pub lender: Option<MemberId>,
    /// What no flush would free, as a share of its writer's memory for tables.
    pub resident_share: f32,
    /// The database would stay open even with no more writes, as for a gap.
    pub cannot_sleep: bool,
    /// The database will become dormant once it has no standby.
    pub is_idle: bool,
    /// The last dismissed standby that the owner has shown never to have served.
    pub fenced: Option<Token>,
}

impl LeaseReport {
    /// The report of a lease that holds no tables.
    pub fn bare(target: Target, progress: Progress) -> Self {
        Self {
            target,
            progress,
            load_bytes_per_second: 0,
            is_bloated: false,
            backup: BackedUp::default(),
            is_loading: false,
            lender: None,
            resident_share: 0.0,
            cannot_sleep: false,
            is_idle: false,
            fenced: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// An owner or a standby that is loading the database.
    Opening,
    /// A standby that has loaded it, and keeps up.
    Following,
    /// A standby that is taking over without its owner's help.
    Promoting,
    Serving,
    HandedOver,
    /// An owner has closed the database, or a keeper has come this far with it.
    Released(Dormant),
    Failed,
}

/// How far a node is with its stop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Departure {
    #[default]
    Staying,
    /// It hands its databases over, or closes them.
    Begun,
    /// It has done so. No writer that finishes later may leave anything to it.
    Closed,
}

/// What a part counts for when ranges are cut and dealt. A byte of samples takes about four times
/// the CPU of a byte of lines or spans, and series also draw most of the memory and the queries.
pub fn load_of(signal: Signal, plain_bytes: usize) -> u64 {
    plain_bytes as u64 * if signal == Signal::Metrics { 4 } else { 1 }
}

/// A key, standing for so many bytes a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sample {
    pub key: Key,
    pub weight: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScaleRequest {
    pub scaling: Scaling,
    /// The newest epoch that the asker knew, so that a repeated request opens no second one.
    pub after_epoch: u32,
    /// As in [`SettingsChange`].
    #[serde(default)]
    pub given_on: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub member: MemberId,
    pub flags: Settings,
    pub counters: Counters,
    /// Only the databases that it serves.
    pub databases: Vec<(Target, Usage)>,
    /// The databases that it stands by for, and has loaded.
    pub warm_standbys: Vec<Target>,
}

pub fn head<T: Serialize>(value: &T) -> Bytes {
    addressed_head(value, None)
}

pub fn addressed_head<T: Serialize>(value: &T, addressee: Option<MemberId>) -> Bytes {
    let encoded = wire::encode_tagged(value);
    let addressee = addressee.map(|id| wire::encode_tagged(&id)).unwrap_or_default();
    let length = (encoded.len() + addressee.len()) as u32;
    [&[VERSION][..], &length.to_le_bytes(), &encoded, &addressee].concat().into()
}

/// Decodes a message's head, and returns the bytes after it.
pub fn split<T: DeserializeOwned>(message: Bytes) -> Result<(T, Bytes)> {
    let (head, tail) = cut(message)?;
    Ok((wire::decode_tagged(&head).map_err(|_| unreadable())?, tail))
}

/// Splits a message into its request and its tail, with the member that it is for.
pub fn split_request(message: Bytes) -> Result<(Request, Option<MemberId>, Bytes)> {
    let (head, tail) = cut(message)?;
    let mut rest = &head[..];
    let request = wire::take_tagged(&mut rest).map_err(|_| unreadable())?;
    let addressee = (!rest.is_empty()).then(|| wire::take_tagged(&mut rest)).transpose()?;
    Ok((request, addressee, tail))
}

/// The name of a message's [`Request`]. None of its fields is decoded.
pub fn kind_of(message: Bytes) -> Result<String> {
    split(message).map(|(VariantName(name), _)| name)
}

struct VariantName(String);

impl<'de> Deserialize<'de> for VariantName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_enum("Request", &[], VariantVisitor)
    }
}

struct VariantVisitor;

impl<'de> Visitor<'de> for VariantVisitor {
    type Value = VariantName;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a request")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<VariantName, A::Error> {
        access.variant().map(|(name, _fields)| VariantName(name))
    }
}

fn cut(message: Bytes) -> Result<(Bytes, Bytes)> {
    let Some(([VERSION, length @ ..], rest)) = message.split_first_chunk::<PREFIX_BYTES>() else {
        return Err(unreadable());
    };
    let head = rest.get(..u32::from_le_bytes(*length) as usize).ok_or_else(unreadable)?;
    Ok((message.slice_ref(head), message.slice(PREFIX_BYTES + head.len()..)))
}

fn unreadable() -> Error {
    let cause = "a message from another node is cut short, or from an incompatible version";
    Error::Unavailable(cause.into())
}

/// Where a gateway has put the parts of one message: see [`crate::layout::staged`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged {
    pub object: u64,
    pub range: std::ops::Range<u64>,
    /// XXH3-64.
    pub checksum: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_tells_the_kind_of_its_request() {
        for (request, kind) in [
            (Request::Ping, "Ping"),
            (Request::EndEpoch(3), "EndEpoch"),
            (Request::Write(Waybill::default()), "Write"),
            (Request::Await { tickets: vec![7] }, "Await"),
        ] {
            assert_eq!(kind_of(head(&request)).unwrap(), kind);
            assert_eq!(kind_of(addressed_head(&request, Some(MemberId(9)))).unwrap(), kind);
        }
        assert!(kind_of(Bytes::new()).is_err());
    }

    #[test]
    fn a_request_may_name_its_addressee() {
        let message =
            addressed_head(&Request::Await { tickets: vec![7] }, Some(MemberId(u64::MAX)));
        assert_eq!(split_request(message).unwrap().1, Some(MemberId(u64::MAX)));
        assert_eq!(split_request(head(&Request::Report)).unwrap().1, None);
    }
}
