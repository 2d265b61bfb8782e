//! How a writer learns that its log has been sealed.
//!
//! A seal takes the place of the next slot, which it no longer does once the store has lost it. So each PUT of
//! a slot comes with a second proof: the word of the standbys, and of the map where there is none, or else a
//! look at the log's mark. Either will do, so neither can hold a writer up. Each is asked for anew, since a
//! writer whose clock has stood still cannot tell how old its knowledge is.
//!
//! The mark lies outside the log's folder. The writer creates it as open, and a
//! sealer overwrites it, so a mark that is lost proves nothing, and stops the writer as a seal does.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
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
/// A look also shows a seal that came with no new lease, so the map's word counts only after this.
const LOOK_WITHIN: Duration = Duration::from_millis(225);
/// Most looks are answered within this, which saves reading the map too.
const READ_MAP_AFTER: Duration = Duration::from_millis(80);
/// A mark that cannot be read for this long is sought in a listing, where its size tells if it is open.
const LIST_MARK_AFTER: Duration = Duration::from_millis(500);

/// What a writer knows of its leases without a look.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Doubtful,
    /// Any successor would first need a new lease, which a new read of the map would show.
    AsMapSays,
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
                let is_map_new = cx.view.seen().confirmed_at > began;
                match self.standing(&targets).await {
                    Standing::Vouched => return Ok(()),
                    Standing::AsMapSays if is_map_new => {
                        cx.sleep_until(began + LOOK_WITHIN).await;
                        return Ok(());
                    }
                    Standing::AsMapSays => {
                        cx.sleep_until(began + READ_MAP_AFTER).await;
                        if cx.view.poll(&cx.control, true).await.is_err() {
                            sleep(SIGN_OF_LIFE_EVERY).await;
                        }
                    }
                    Standing::Doubtful => sleep(SIGN_OF_LIFE_EVERY).await,
                }
            }
        };
        tokio::select! {
            biased;
            outcome = look => outcome,
            outcome = word => outcome,
        }
    }

    /// Fails unless the log's mark is there and open.
    async fn look(&self) -> Result<()> {
        let map = self.cx.view.map();
        let bucket = self.cx.data.for_slots();
        let path = self.id.mark();
        let by_listing = async {
            sleep(LIST_MARK_AFTER).await;
            let marks = bucket.list(&layout::seal_marks()).await?;
            let mark = marks.iter().find(|mark| mark.location == path);
            Result::<_>::Ok(mark.map(|mark| mark.size == OPEN.len() as u64))
        };
        let is_open = tokio::select! {
            biased;
            mark = bucket.get(&path) => mark?.map(|mark| mark.bytes == OPEN),
            is_open = by_listing => is_open?,
        };
        match is_open {
            Some(true) => {}
            Some(false) => return Err(self.sealed()),
            None => return Err(Error::Stale(format!("object {path} is missing"))),
        }
        let mut open_as_of = self.open_as_of.lock();
        if open_as_of.as_ref().is_none_or(|known| known.generation < map.generation) {
            *open_as_of = Some(map);
        }
        Ok(())
    }

    /// Whether a dismissed standby may have taken over before it left the map. It would have marked the
    /// log by then, so one look rules that out. Neither the map nor a later standby can.
    fn may_have_served(&self, target: Target, map: &Map) -> bool {
        let dismissed = |map: &Map| map.holding(target.database).and_then(Holding::dismissed);
        let cleared = self.open_as_of.lock().as_deref().and_then(dismissed);
        dismissed(map) > cleared.max(Some(target.token))
    }

    fn witnesses(&self, map: &Map, targets: &[Target]) -> Witnesses {
        let (mut standbys, mut most): Witnesses = (BTreeMap::new(), Standing::Vouched);
        for &target in
            targets.iter().filter(|&&target| self.queue.read(|queue| queue.acknowledges(target)))
        {
            let is_granted =
                self.cx.view.is_in_touch() && map.grants(target.database, target.token);
            if !is_granted || self.may_have_served(target, map) {
                return (BTreeMap::new(), Standing::Doubtful);
            }
            let holding = map.holding(target.database);
            let standby = holding.and_then(Holding::standby).filter(|to| to.token > target.token);
            if let Some(standby) = standby {
                let leases = [target, Target { token: standby.token, ..target }];
                standbys.entry(standby.member).or_default().push(leases);
            } else {
                most = Standing::AsMapSays;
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
                [false, true] => Standing::AsMapSays,
                [_, false] => Standing::Doubtful,
            }
        };
        join_all(standbys.into_iter().map(ask)).await.into_iter().fold(most, Standing::min)
    }

    fn sealed(&self) -> Error {
        Error::Stale(format!("a new owner has sealed {}", self.id.folder()))
    }
}
