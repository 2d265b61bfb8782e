//! What an owner answers to its databases' followers.
//!
//! An announcement waits while a slot is applied, so none is made on the thread that sends heartbeats.

use std::{future::pending, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};
use treering_context::Lane;
use treering_core::{Result, Signal, wire};
use treering_database::{Database, Heard};
use treering_map::{
    Token,
    message::Target,
    safeguard::{self, Safeguard},
};

use super::Writer;
use crate::followers::{LONG_POLL, News};

/// A log's databases apply a slot one after another, and most then share one reply.
const GATHER_FOR: Duration = Duration::from_millis(2);

impl Writer {
    /// Waits for news of any database that a follower lists. It needs no proof, since no read rests on it.
    pub async fn news_since(self: &Arc<Self>, heard: Bytes) -> Result<Bytes> {
        let writer = self.clone();
        let heard = wire::decode::<Vec<(Target, Heard)>>(&heard)?;
        let news = async move {
            let with_news = |(target, heard)| writer.with_news(target, heard);
            let mut waiting = FuturesUnordered::from_iter(heard.iter().copied().map(with_news));
            let mut found = Vec::new();
            if let Ok(Some(first)) = timeout(LONG_POLL, waiting.next()).await {
                found = waiting.take_until(sleep(GATHER_FOR)).collect().await;
                found.push(first);
            }
            let news = found
                .iter()
                .map(|(target, database, heard)| (target.database, database.announce(heard)));
            let quiet = heard.iter().filter_map(|(target, heard)| {
                let database = writer.tenures.lock().by_target.get(target)?.database()?;
                Some((target.database, database.quiet_since(heard)?))
            });
            Ok(wire::encode(&News { announcements: news.collect(), quiet: quiet.collect() }))
        };
        self.cx.run(Lane::Ingest, news).await
    }

    async fn with_news(
        self: &Arc<Self>,
        target: Target,
        heard: Heard,
    ) -> (Target, Arc<Database>, Heard) {
        let confirmed = async {
            let database = self.tenure(target).await?.serving().await?;
            database.confirmed().await.map(|()| database)
        };
        let Ok(database) = confirmed.await else { return pending().await };
        database.until_news(&heard).await;
        (target, database, heard)
    }

    /// What a follower must reach before it answers the tasks that came before its call, and the changes so far.
    /// A standby gives the token under which it was still following then as its `word`.
    pub async fn position(
        self: &Arc<Self>,
        target: Target,
        word: Option<Token>,
        heard: Bytes,
    ) -> Result<Bytes> {
        let heard: Heard = wire::decode(&heard)?;
        let announce = |database: Arc<Database>| {
            self.cx.run(Lane::Ingest, async move {
                // First, so that the announcement has all that they call shown.
                let changes = Signal::ALL.map(|signal| database.changes(signal));
                Ok(wire::encode(&(changes, database.announce(&heard))))
            })
        };
        let is_proven = self.tenure(target).await?.is_proven_by(word, &self.cx.view.map());
        if !is_proven && safeguard::holds(Safeguard::OnlyStandbysWord) {
            self.note_arrival();
        }
        self.look(target, announce).await
    }

    pub async fn hand_over(self: &Arc<Self>, target: Target) -> Result<Bytes> {
        Ok(wire::encode(&self.tenure(target).await?.hand_over(self).await?))
    }
}
