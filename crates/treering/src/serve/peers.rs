//! Joins the cluster and the query engine to the RPC layer.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use treering_context::Transport;
use treering_core::{Query, Result, budget::Rank};
use treering_map::message;
use treering_node::Node;
use treering_query::Worker;
use treering_rpc::{Channel, Client, Handler};

pub struct Outgoing {
    client: Arc<Client>,
    /// Stands in where no query is at work.
    nobody: Query,
    write_messages: metrics::Counter,
}

impl Outgoing {
    pub fn new(client: Arc<Client>) -> Self {
        let write_messages = metrics::counter!("treering_write_messages_total");
        Self { client, nobody: Query::guest(), write_messages }
    }
}

/// Only a relay, which passes a message on as it came, may be unable to tell.
fn kind_of(request: &[Bytes]) -> String {
    let head = request.first().cloned().unwrap_or_default();
    message::kind_of(head).unwrap_or_else(|_| "Unknown".into())
}

#[async_trait]
impl Transport for Outgoing {
    async fn call(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        let query = Query::guest();
        let channel = if query.has_account() { Channel::Reads } else { Channel::Control };
        self.client.call(address, channel, kind_of(&request), request, &query).await
    }

    async fn call_writer(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        self.write_messages.increment(1);
        self.client.call(address, Channel::Writes, kind_of(&request), request, &self.nobody).await
    }
}

#[derive(Clone)]
pub struct Incoming {
    pub node: Node,
    pub worker: Worker,
}

impl Handler for Incoming {
    async fn handle(self, channel: Channel, rank: Option<Rank>, request: Bytes) -> Result<Bytes> {
        let Self { node, worker } = self;
        match rank {
            None => Ok(node.handle(request).await),
            Some(rank) if channel == Channel::Tasks => worker.handle(rank, request).await,
            Some(rank) => {
                // A task that has room elsewhere waits for this, so it goes before any query here.
                let rank = Rank { is_rule: true, used: Duration::ZERO, ..rank };
                let account = worker.budget.query(rank);
                let reply = account.run(async move { node.handle(request).await }).await?;
                Ok(worker.budget.hold_until_sent(reply))
            }
        }
    }
}
