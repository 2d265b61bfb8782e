//! Reading a database whose owner does not answer, if none of its unflushed records is wanted.
//!
//! Every acknowledged record is in a file or a stored slot, and the slots' footers give their
//! times. So the bucket alone can show that the files are enough, whoever owns them.
//!
//! Owners also fall silent when they are overloaded, and looks then take cores and requests from the openings
//! that would end that. So few run at once, and none outlasts the queries that wait for it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::sleep};
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Error, Joint, Result, Signal, TimeRange, WeakJoint, nanos};
use treering_database::{
    lacks_a_claim,
    manifest::{LogEntry, Manifest, Stored},
};
use treering_map::{
    Holding, Map,
    message::{Request, Target},
};

/// After this a query wonders whether the owner is there.
pub(super) const SILENCE: Duration = Duration::from_millis(150);
/// An owner that serves says so within this, however long its queries are waiting.
pub(super) const PROBE_WITHIN: Duration = Duration::from_millis(250);
/// The least time between two looks at one database, each of which may take dozens of requests.
const LOOK_GAP: Duration = Duration::from_secs(1);
const LOOKS_AT_ONCE: usize = 32;
/// Records this recent are nearly sure to be unflushed, so looking would only cost requests.
const RECENT: Duration = Duration::from_secs(30);
/// Records that were unflushed this long ago are taken to be so still, with no new look.
const STAYS_UNFLUSHED_FOR: Duration = Duration::from_secs(10);

/// By signal, the times of the records that a database's files lack.
type Unflushed = Arc<[Vec<TimeRange>; 3]>;
type Look = Result<(Arc<Manifest>, Unflushed)>;

#[derive(Default)]
struct Looking {
    /// A look that has yet to begin, and so will see all that has been acknowledged by now.
    next: Option<WeakJoint<Look>>,
    /// Held by the look that is under way.
    turn: Arc<tokio::sync::Mutex<()>>,
    began_at: Option<Duration>,
    last_found: Option<(Duration, Unflushed)>,
}

#[derive(Clone)]
pub(super) struct Looks {
    by_database: Arc<Mutex<BTreeMap<DatabaseId, Looking>>>,
    places: Arc<Semaphore>,
}

impl Default for Looks {
    fn default() -> Self {
        Self { by_database: Arc::default(), places: Semaphore::new(LOOKS_AT_ONCE).into() }
    }
}

impl Looks {
    /// If the owner is absent, a manifest whose files have all the `wanted` records.
    pub async fn manifest_with(
        &self,
        cx: &Arc<Context>,
        id: DatabaseId,
        (signal, time): (Signal, TimeRange),
    ) -> Option<Arc<Manifest>> {
        let map = cx.view.map();
        let database =
            map.database(id).filter(|database| !matches!(database.holding, Holding::Dormant(_)))?;
        let time = time.intersect(database.bounds.time);
        if is_recent(time, &map) {
            return None;
        }
        sleep(SILENCE).await;
        let is_needed = |found: &Unflushed| {
            found[signal as usize].iter().any(|unflushed| unflushed.overlaps(time))
        };
        let look = {
            let mut all = self.by_database.lock();
            let now = cx.now();
            let is_recent = |at: Duration| now < at + STAYS_UNFLUSHED_FOR;
            all.retain(|_, looks| {
                Arc::strong_count(&looks.turn) > 1 || looks.began_at.is_some_and(is_recent)
            });
            let looking = all.entry(id).or_default();
            if looking
                .last_found
                .as_ref()
                .is_some_and(|(at, found)| is_recent(*at) && is_needed(found))
            {
                return None;
            }
            looking.next.as_ref().and_then(WeakJoint::upgrade).unwrap_or_else(|| {
                let due_at = looking.began_at.map_or(now, |at| at + LOOK_GAP);
                let look = self.clone().look_at(cx.clone(), id, (due_at, looking.turn.clone()));
                let look = Joint::new(cx.run(Lane::Takeover, look));
                looking.next = Some(look.downgrade());
                look
            })
        };
        let (manifest, unflushed) = look.wait().await.ok()?;
        (!is_needed(&unflushed)).then_some(manifest)
    }

    async fn look_at(
        self,
        cx: Arc<Context>,
        id: DatabaseId,
        (due_at, turn): (Duration, Arc<tokio::sync::Mutex<()>>),
    ) -> Look {
        cx.sleep_until(due_at).await;
        let _turn = turn.lock().await;
        let is_served = is_served(&cx, id).await;
        if let Some(looking) = self.by_database.lock().get_mut(&id) {
            looking.began_at = Some(cx.now());
            looking.next = None;
        }
        // A slow owner's node is busy, and the store may be too. Looking would only add to that.
        if is_served {
            return Err(Error::Stale("the owner is there".into()));
        }
        let _place = self.places.acquire().await;
        let (manifest, unflushed) = look(&cx, id).await?;
        self.by_database.lock().entry(id).or_default().last_found =
            Some((cx.now(), unflushed.clone()));
        Ok((manifest, unflushed))
    }
}

fn is_recent(time: TimeRange, map: &Map) -> bool {
    time.end.plus_nanos(nanos(RECENT)) > map.time
}

/// Whether the owner or its standby answers, and has the database open.
pub(crate) async fn is_served(cx: &Context, database: DatabaseId) -> bool {
    let map = cx.view.map();
    let leases = map.holding(database).into_iter().flat_map(Holding::leases);
    let probes = leases.filter_map(|lease| Some((map.address(lease.member)?, lease.token)));
    let probe = async |(address, token)| {
        let target = Target { database, token };
        let request = Request::IsServing(target);
        tokio::select! {
            biased;
            () = cx.view.until_replaced(target) => false,
            serves = cx.call::<bool>(address, &request, PROBE_WITHIN) => serves == Ok(true),
        }
    };
    join_all(Vec::from_iter(probes).into_iter().map(probe)).await.contains(&true)
}

async fn look(cx: &Context, database: DatabaseId) -> Look {
    let load = || Stored::load(&cx.data, database, cx.view.map().least_version(database));
    let Stored { manifest, damage, .. } = load().await?;
    let scan = async |&log: &LogEntry| {
        let mut scanner = manifest.scanner(cx.data.clone(), database, log);
        scanner.cache = Some(cx.env.cache.clone());
        Result::<_>::Ok((scanner.read_on().await?, scanner.has_skipped))
    };
    let scans = async {
        let scans = try_join_all(manifest.logs.iter().map(scan)).await?;
        if scans.iter().any(|(_, has_skipped)| *has_skipped) {
            // Only a later map is sure to refuse a manifest that has gone back to before those slots were freed.
            cx.current_map().await?;
        }
        let slots = Vec::from_iter(scans.into_iter().flat_map(|(slots, _)| slots));
        // No slot that it needs can have been trimmed while it stood.
        Ok((slots, load().await?.manifest))
    };
    let ((slots, later), is_behind) =
        futures::try_join!(scans, lacks_a_claim(cx, database, &manifest))?;
    let stood =
        manifest.tables.iter().zip(&later.tables).all(|(a, b)| a.replay_from == b.replay_from);
    // After a crash of every node, the election may yet find a claim that this manifest has lost.
    let map = cx.view.map();
    let mut leases = map.holding(database).into_iter().flat_map(Holding::leases);
    let is_doubtful = !map.members.contains_key(&cx.id)
        && leases.any(|lease| !manifest.follows_claim_of(lease.token));
    if !stood || is_behind || is_doubtful || damage.is_some() || manifest.version == 0 {
        return Err(Error::Stale("the manifest has changed".into()));
    }
    let unflushed = Signal::ALL.map(|signal| {
        let first = |token| manifest.first_needed(token)[signal as usize];
        let needed = slots.iter().filter(|slot| slot.reaches(first(slot.owner.token)));
        needed.filter_map(|slot| Some(slot.extent(signal)?.0)).collect()
    });
    Ok((manifest, Arc::new(unflushed)))
}
