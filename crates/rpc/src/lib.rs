//! Calls between nodes. Each pair has a connection for each [`Channel`] in use, which starts as an
//! HTTP upgrade on the usual port, is proved by the secret in the bucket, and carries many calls at
//! once. Dropping a call cancels its handler.

mod client;
mod frame;
mod pipe;
mod proof;
mod server;

use bytes::{Buf, Bytes};
use tokio::runtime::Handle;
use treering_core::{Error, Result, budget::Rank, wire};

pub use self::{client::Client, server::Handler};

const PATH: &str = "/internal/v2";
const PROTOCOL: &str = "treering-pipe";
/// Has the caller's cluster version. Releases before version 5 send none.
const VERSION_HEADER: &str = "x-treering-version";
/// Nodes of different versions neither send nor take each other's calls.
const VERSION: &str = "6";

/// Kinds of call that never wait behind each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Channel {
    /// Heartbeats, and whatever else is small and rare.
    Control,
    Writes,
    /// A query's requests for another node's unflushed records.
    Reads,
    /// A query's tasks.
    Tasks,
}

impl Channel {
    const ALL: [Self; 4] = [Self::Control, Self::Writes, Self::Reads, Self::Tasks];

    fn name(self) -> &'static str {
        ["control", "writes", "reads", "tasks"][self as usize]
    }

    fn path(self) -> String {
        format!("{PATH}/{}", self.name())
    }

    /// Whether its requests start with their query's [`Rank`].
    fn is_for_queries(self) -> bool {
        matches!(self, Self::Reads | Self::Tasks)
    }
}

/// Where each channel's connections are driven, at both ends.
#[derive(Clone)]
pub struct Runtimes {
    pub control: Handle,
    pub writes: Handle,
    pub queries: Handle,
}

impl Runtimes {
    fn of(&self, channel: Channel) -> &Handle {
        match channel {
            Channel::Control => &self.control,
            Channel::Writes => &self.writes,
            Channel::Reads | Channel::Tasks => &self.queries,
        }
    }
}

fn put_rank(rank: Rank) -> Bytes {
    let rank = wire::encode(&rank);
    [&(rank.len() as u16).to_be_bytes(), &rank[..]].concat().into()
}

fn take_rank(request: &mut Bytes) -> Result<Rank> {
    match request.try_get_u16().map(usize::from) {
        Ok(length) if length <= request.len() => wire::decode(&request.split_to(length)),
        _ => Err(Error::Unavailable("a request from another node is cut short".into())),
    }
}
