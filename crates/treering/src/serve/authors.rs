//! Reads a new file from the node that wrote it, which is quicker than the bucket, and free.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use treering_context::Context;
use treering_core::{Query, Result};
use treering_files::Authors;
use treering_map::{
    MemberId,
    message::{self, Request},
};
use treering_rpc::{Channel, Client};
use xxhash_rust::xxh3::xxh3_64;

/// The bucket would have answered by then, so a node that takes longer is passed over for a while.
const TIMEOUT: Duration = Duration::from_millis(200);
const BYTES_PER_MICROSECOND: u64 = 20;
const PASSED_OVER_FOR: Duration = Duration::from_secs(3);

pub struct Members {
    cx: Weak<Context>,
    this_member: MemberId,
    client: Arc<Client>,
    passed_over_until: Mutex<HashMap<MemberId, Instant>>,
}

impl Members {
    pub fn new(cx: &Arc<Context>, client: Arc<Client>) -> Self {
        Self {
            cx: Arc::downgrade(cx),
            this_member: cx.id,
            client,
            passed_over_until: Mutex::default(),
        }
    }

    /// Across zones, 20 kB cost as much as a GET.
    fn near(&self, author: u32) -> Option<(MemberId, String)> {
        let cx = self.cx.upgrade()?;
        let map = cx.view.map();
        let (&id, member) = map.members.range(MemberId(u64::from(author) << 32)..).next()?;
        let is_near = mark_of(id) == author
            && id != self.this_member
            && member.zone == map.members.get(&self.this_member)?.zone
            && cx.links.is_direct(&member.address);
        is_near.then(|| (id, member.address.clone()))
    }

    fn is_passed_over(&self, member: MemberId) -> bool {
        let mut passed_over = self.passed_over_until.lock();
        passed_over.retain(|_, until| Instant::now() < *until);
        let cordon = || self.cx.upgrade()?.view.map().members.get(&member)?.cordon;
        passed_over.contains_key(&member) || cordon().is_some()
    }
}

fn count(outcome: &'static str) {
    metrics::counter!("treering_peer_file_reads_total", "outcome" => outcome).increment(1);
}

fn mark_of(member: MemberId) -> u32 {
    (member.0 >> 32) as u32
}

#[async_trait]
impl Authors for Members {
    fn own_mark(&self) -> u32 {
        mark_of(self.this_member)
    }

    async fn read(&self, author: u32, file: u128, range: Range<u64>) -> Option<Bytes> {
        let (id, address) = self.near(author)?;
        let length = range.end - range.start;
        if self.is_passed_over(id) {
            count("slow");
            return None;
        }
        let request = message::addressed_head(&Request::ReadFile { file, range }, Some(id));
        let ask = async {
            let reply = self
                .client
                .call(&address, Channel::Reads, "ReadFile", vec![request], &Query::guest())
                .await?;
            let (checksum, bytes) = message::split::<Result<Option<u64>>>(reply)?;
            Result::Ok(checksum?.filter(|&expected| expected == xxh3_64(&bytes)).map(|_| bytes))
        };
        let limit = TIMEOUT + Duration::from_micros(length / BYTES_PER_MICROSECOND);
        let (outcome, found) = match timeout(limit, ask).await {
            Ok(Result::<_>::Ok(found)) => (if found.is_some() { "hit" } else { "miss" }, found),
            _ => {
                self.passed_over_until.lock().insert(id, Instant::now() + PASSED_OVER_FOR);
                ("slow", None)
            }
        };
        count(outcome);
        found
    }
}
