//! Stores changes of the policy. The map takes about one a second, so all that wait at one node
//! share a version.

use std::{sync::Arc, time::Duration};

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};
use treering_context::{Context, Lane, backup, within};
use treering_core::{Error, Result, TimeRange, Timestamp, nanos, policy::Policy};
use treering_map::{
    Map, layout,
    policy::{FOLDER, PolicyId, PolicyRequest, encode},
    timers::{HORIZON_STEP, KNOWN_AFTER},
};

use super::{Draft, relabelling};

/// A change that the coordinator has not made by then is never made.
pub(super) const LAPSES_AFTER: Duration = Duration::from_secs(20);
/// A node with an old map, or a backup of the map, may still name one of so many former policies.
const KEPT_VERSIONS: usize = 64;

type Edit = Box<dyn Fn(Draft<'_>) -> Result<()> + Send + Sync>;

struct Waiting {
    edit: Edit,
    done: oneshot::Sender<Result<()>>,
}

#[derive(Default)]
pub(crate) struct Edits {
    waiting: Mutex<Vec<Waiting>>,
    turn: tokio::sync::Mutex<()>,
}

impl Edits {
    pub async fn make(self: &Arc<Self>, cx: &Arc<Context>, edit: Edit) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        self.waiting.lock().push(Waiting { edit, done });
        // It runs apart from this caller, whose client may leave while the others wait.
        cx.spawn(Lane::Ingest, self.clone().store_waiting(cx.clone()));
        let awaited = "the change, which needs a coordinator: see `treering status`";
        let outcome = within(3 * LAPSES_AFTER, awaited, outcome).await?;
        outcome.map_err(|_| Error::Unavailable("the node is stopping".into()))?
    }

    async fn store_waiting(self: Arc<Self>, cx: Arc<Context>) {
        let mut batch = Vec::new();
        let outcome = match self.commit(&cx, &mut batch).await {
            Ok(Some(map)) => {
                let backup = within(LAPSES_AFTER, "a backup of the map", back_up(&cx, &map));
                // Until then a gateway may still take records by the former policy.
                tokio::join!(biased; backup, sleep(KNOWN_AFTER)).0.flatten()
            }
            outcome => outcome.map(drop),
        };
        batch.into_iter().for_each(|edit| _ = edit.done.send(outcome.clone()));
    }

    /// Moves the waiting edits to `batch`. Returns a map whose policy has them, if any is left.
    async fn commit(&self, cx: &Context, batch: &mut Vec<Waiting>) -> Result<Option<Arc<Map>>> {
        let _turn = self.turn.lock().await;
        loop {
            batch.append(&mut self.waiting.lock());
            batch.retain(|edit| !edit.done.is_closed());
            if batch.is_empty() {
                return Ok(None);
            }
            let map = cx.current_map().await?;
            let old = cx.policy(&map).await?;
            let from = map.policy.id;
            if old.version != from.version {
                // This node has just seen a later map.
                continue;
            }
            // The versions that a lost map went on to are not used again.
            let version = from.version.max(backup::leaps_in(map.generation)) + 1;
            let until = map.time.plus_nanos(nanos(LAPSES_AFTER));
            let unchanged = Policy { version, ..Policy::clone(&old) };
            let (mut policy, erases) = edited(&unchanged, batch, &map, until);
            if policy == unchanged {
                return Ok((!batch.is_empty()).then_some(map));
            }
            relabelling::note_changed_rules(&old, &mut policy);
            forget_what_has_expired(&mut policy, &map);
            let horizon =
                if relabelling::starts_rules(&policy) { map.horizon } else { Timestamp::MAX };
            let to = PolicyId { version, nonce: cx.random() };
            let bytes = encode(&policy);
            let paths = to.paths();
            try_join_all(
                paths.iter().map(|path| cx.data.put_if_absent(path, bytes.clone().into())),
            )
            .await?;
            let expiries = policy.all_terms().flat_map(|terms| &terms.expiries);
            let periods =
                expiries.filter(|expiry| expiry.is_current()).map(|expiry| expiry.period).collect();
            let changes_relabelling = relabelling::differs(&old, &policy);
            let request = PolicyRequest::Replace {
                from,
                to,
                until,
                horizon,
                periods,
                erases,
                changes_relabelling,
            };
            let is_over =
                |map: &Map| map.policy.id != from || map.time > until || map.horizon > horizon;
            let all_have_left = join_all(batch.iter_mut().map(|edit| edit.done.closed()));
            let map = tokio::select! {
                biased;
                map = cx.request_policy(request, is_over) => map,
                // A command that was ended while there was no coordinator must not wait for the next.
                _ = all_have_left => continue,
            };
            if map.policy.id == to {
                return Ok(Some(map));
            } else if map.policy.id.version == version {
                // No map will name these, and a deletion's query may be a secret.
                cx.delete(paths.into()).await;
            }
        }
    }
}

/// The policy after a batch of edits, and the times that they erase. One that fails leaves the batch.
fn edited(
    base: &Policy,
    batch: &mut Vec<Waiting>,
    map: &Map,
    until: Timestamp,
) -> (Policy, TimeRange) {
    let latest =
        map.horizon.max(until.plus_nanos(nanos(map.max_future.saturating_add(HORIZON_STEP))));
    let reach = TimeRange::new(Timestamp::MIN, latest);
    'afresh: loop {
        let mut policy = base.clone();
        let mut all = TimeRange::EMPTY;
        for at in 0..batch.len() {
            let mut erases = TimeRange::EMPTY;
            let draft = Draft { policy: &mut policy, map, until, reach, erases: &mut erases };
            if let Err(error) = (batch[at].edit)(draft) {
                _ = batch.remove(at).done.send(Err(error));
                continue 'afresh;
            }
            all = all.hull(erases);
        }
        return (policy, all);
    }
}

/// Drops what concerns only records below the cluster's floor.
fn forget_what_has_expired(policy: &mut Policy, map: &Map) {
    // A longer retention brings records back, and their resends must still be known.
    let gone_below = map.epochs.first().map_or(Timestamp::MIN, |oldest| oldest.start);
    for terms in policy.tenants.values_mut().chain([&mut policy.defaults]) {
        terms.deletions.retain(|deletion| {
            deletion.time.end > map.floor || !map.policy.is_done(deletion.version)
        });
        terms.relabel.forget_before(gone_below);
        terms.expiries.retain(|expiry| expiry.cutoff(Timestamp::MAX) > map.floor);
        terms.former_span_metrics.retain(|former| former.until > gone_below);
        terms.imports.forget_below(gone_below);
    }
}

/// Backs up a map, and then deletes the policies that nothing can name any more.
async fn back_up(cx: &Context, map: &Map) -> Result<()> {
    backup::write(&cx.control, map).await?;
    let listed = cx.data.list(&FOLDER.into()).await?.into_iter().map(|object| object.location);
    let former = listed.filter_map(|path| Some((layout::leading_number(&path)?, path)));
    let former = former.filter(|version| version.0 < map.policy.id.version).sorted().collect_vec();
    let old = former.chunk_by(|a, b| a.0 == b.0).rev().skip(KEPT_VERSIONS).flatten();
    cx.delete(old.map(|version| version.1.clone()).collect()).await;
    Ok(())
}
