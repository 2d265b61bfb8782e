//! How a writer learns that its log has been sealed.
//!
//! A seal takes the place of the next slot, which it no longer does once the store has lost it. So each PUT of
//! a slot comes with a second proof: the standbys' word, or else a look at the log's mark. Either will do, so
//! neither can hold a writer up. The mark lies outside the log's folder. The writer creates it as open, and a
//! sealer overwrites it, so a mark that is lost proves nothing, and stops the writer as a seal does.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, join_all},
};
use object_store::PutPayload;
use tokio::time::sleep;
use treering_bucket::{Bucket, Swap};
use treering_context::Lane;
use treering_core::{Error, Result};
use treering_map::{
    Holding, Map, MemberId, layout,
    message::{Request, Target},
    timers::{PING_TIMEOUT, SIGN_OF_LIFE_EVERY, SILENCE},
};

use super::{Log, LogId, slot};

/// A takeover may have come and gone during a PUT that took this long, so the proof is then renewed.
const SLOW_PUT: Duration = SILENCE.saturating_add(SIGN_OF_LIFE_EVERY);
/// Standbys usually answer within this, which saves the look.
const LOOK_AFTER: Duration = Duration::from_millis(10);
/// A writer that has no reason to doubt its leases gives the store this long to show the mark.
const LOOK_WITHIN: Duration = Duration::from_millis(225);

/// What a writer knows of its leases without a look.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Doubtful,
    /// The leases hold, unless this node's clock has stood still.
    Likely,
    Vouched,
}

/// The standbys to ask, each with the owner's leases and its own, and the most that they can show.
type Witnesses = (BTreeMap<MemberId, Vec<[Target; 2]>>, Standing);

type Look = BoxFuture<'static, Result<()>>;

const OPEN: &[u8] = b"open";

/// Goes with each attempt to seal a log. Writers before cluster version 5 created no mark, and stopped at any.
pub(super) async fn mark_sealed(bucket: &Bucket, log: LogId) -> Result<()> {
    bucket.put(&log.mark(), slot::seal()).await
}

impl Log {
    pub(super) async fn mark_open(&self) {
        // The first look finds out whether it is there.
        let _ = self.cx.data.offer(&self.id.mark(), OPEN.into()).await;
        self.queue.update(|queue| queue.is_marked = true);
    }

    /// Begins the look of a hurried slot before that leaves, if so far only reads wait for it.
    pub(super) fn look_early(self: &Arc<Self>) -> Option<Look> {
        let cx = &self.cx;
        let log = self.clone();
        let is_due = self.queue.read(|queue| cx.now() < queue.hurry_until && queue.bytes == 0);
        is_due.then(|| cx.run(Lane::Log, async move { log.look().await }).boxed())
    }

    /// Stores a slot, and ends once these databases may acknowledge it.
    pub(super) async fn store(
        self: Arc<Self>,
        slot: u64,
        body: PutPayload,
        targets: Arc<[Target]>,
        early: Option<Look>,
    ) -> Result<()> {
        let cx = &self.cx;
        let path = layout::slot(&self.id.folder(), slot);
        cx.count(|counters| {
            counters.log_slots += 1;
            counters.log_bytes += body.content_length() as u64;
        });
        let prove = || cx.run(Lane::Log, self.clone().prove(targets.clone()));
        match cx.data.for_slots().swap_beside(&path, None, body, || (cx.now(), prove())).await? {
            (Swap::Lost(_), _) => Err(self.sealed()),
            (_, (sent_at, proof)) if cx.now() < sent_at + SLOW_PUT => tokio::select! {
                biased;
                outcome = proof => outcome,
                Some(outcome) = OptionFuture::from(early) => outcome,
            },
            _ => prove().await,
        }
    }

    /// Ends once it is known that no successor of these databases was serving when it began.
    async fn prove(self: Arc<Self>, targets: Arc<[Target]>) -> Result<()> {
        let cx = &self.cx;
        let began = self.cx.now();
        let look = async {
            if self.witnesses(&cx.view.map(), &targets).1 == Standing::Vouched {
                sleep(LOOK_AFTER).await;
            }
            self.look().await
        };
        let word = async {
            loop {
                let is_look_late = cx.now() >= began + LOOK_WITHIN;
                match self.standing(&targets).await {
                    Standing::Doubtful => sleep(SIGN_OF_LIFE_EVERY).await,
                    Standing::Likely if !is_look_late => cx.sleep_until(began + LOOK_WITHIN).await,
                    Standing::Likely | Standing::Vouched => return Ok(()),
                }
            }
        };
        tokio::select! {
            biased;
            outcome = look => outcome,
            outcome = word => outcome,
        }
    }

    async fn look(&self) -> Result<()> {
        let generation = self.cx.view.map().generation;
        match self.cx.data.for_slots().get(&self.id.mark()).await? {
            Some(mark) if mark.bytes == OPEN => {}
            Some(_) => return Err(self.sealed()),
            None => return Err(Error::Stale(format!("object {} is missing", self.id.mark()))),
        }
        self.unmarked_at.fetch_max(generation, Ordering::Relaxed);
        Ok(())
    }

    fn witnesses(&self, map: &Map, targets: &[Target]) -> Witnesses {
        let (mut standbys, mut most): Witnesses = (BTreeMap::new(), Standing::Vouched);
        for &target in
            targets.iter().filter(|&&target| self.queue.read(|queue| queue.acknowledges(target)))
        {
            if !(self.cx.view.is_in_touch() && map.grants(target.database, target.token)) {
                return (BTreeMap::new(), Standing::Doubtful);
            }
            let holding = map.holding(target.database);
            let standby = holding.and_then(Holding::standby).filter(|to| to.token > target.token);
            if let Some(standby) = standby {
                let leases = [target, Target { token: standby.token, ..target }];
                standbys.entry(standby.member).or_default().push(leases);
            }
            // A standby cannot speak for those before it.
            let is_first = holding.and_then(Holding::dismissed) <= Some(target.token);
            let unmarked_at = self.unmarked_at.load(Ordering::Relaxed);
            if !standby.is_some_and(|standby| is_first || standby.token.0 <= unmarked_at) {
                most = Standing::Likely;
            }
        }
        (standbys, most)
    }

    async fn standing(&self, targets: &[Target]) -> Standing {
        let map = self.cx.view.map();
        let (standbys, most) = self.witnesses(&map, targets);
        let ask = async |(standby, leases): (MemberId, Vec<[Target; 2]>)| {
            let address = map.address(standby);
            let request = Request::Vouch(leases.concat());
            let word = self.cx.call(address.unwrap_or_default(), &request, PING_TIMEOUT).await;
            let word: BTreeSet<Target> = word.unwrap_or_default();
            match [0, 1].map(|whose| leases.iter().all(|pair| word.contains(&pair[whose]))) {
                [true, true] => Standing::Vouched,
                [false, true] => Standing::Likely,
                [_, false] => Standing::Doubtful,
            }
        };
        join_all(standbys.into_iter().map(ask)).await.into_iter().fold(most, Standing::min)
    }

    fn sealed(&self) -> Error {
        Error::Stale(format!("a new owner has sealed {}", self.id.folder()))
    }
}
