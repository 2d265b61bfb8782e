//! Reading and changing the tenants' policy.

mod drain;
mod edits;
mod imports;
mod relabelling;
mod writes;

use std::sync::Arc;

pub(crate) use edits::Edits;
use edits::LAPSES_AFTER;
pub use relabelling::MayHaveSamples;
use tokio::{sync::oneshot, time::sleep};
use treering_context::{Lane, within};
use treering_core::{
    Error, Result, TimeRange, Timestamp,
    policy::{Policy, Terms},
};
use treering_map::{Map, timers::KNOWN_AFTER};

use super::Node;

/// One attempt at a change of the policy.
pub struct Draft<'a> {
    /// The policy to edit, which already has its new version.
    pub policy: &'a mut Policy,
    pub map: &'a Map,
    /// No map with the former policy is later than this.
    pub until: Timestamp,
    /// Covers the time of every record that such a map admits.
    pub reach: TimeRange,
    /// To be widened over the times of the records that the change erases at once.
    pub erases: &'a mut TimeRange,
}

/// Makes the `edit` of a load of limits that was given while the policy had the version `given_on`.
fn load_unless_overtaken(
    draft: Draft<'_>,
    given_on: u64,
    edit: impl Fn(Draft<'_>) -> Result<()>,
) -> Result<()> {
    let Draft { policy, map, until, reach, erases } = draft;
    let former = policy.clone();
    edit(Draft { policy, map, until, reach, erases })?;
    let is_change = *policy != former;
    // The load since then may be this very one, whose edit then changes nothing.
    if former.loaded_by > given_on {
        let cause = "other limits were loaded meanwhile, and stay in force: load these again if \
                     they are still wanted";
        return if is_change { Err(Error::Invalid(cause.into())) } else { Ok(()) };
    }
    policy.loaded_by = policy.version;
    if is_change {
        policy.limits_changed_by = policy.version;
    }
    Ok(())
}

impl Node {
    /// The policy with every change that was made before this call, and the map that names it.
    pub async fn current_policy(&self) -> Result<(Arc<Policy>, Arc<Map>)> {
        let map = self.0.cx.current_map().await?;
        Ok((self.0.cx.policy(&map).await?, map))
    }

    /// A time that had not passed at this call, whatever this node's clock says.
    pub async fn latest_time(&self) -> Result<Timestamp> {
        self.0.cx.latest_store_time().await
    }

    /// The policy as of this node's map.
    pub async fn policy(&self) -> Result<Arc<Policy>> {
        self.0.cx.policy(&self.map()).await
    }

    /// Returns once every node follows the change. `edit` runs again if another change came first,
    /// and must do nothing if its own is already there.
    pub async fn change_policy(
        &self,
        edit: impl Fn(Draft<'_>) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        self.0.edits.make(&self.0.cx, Box::new(edit)).await
    }

    /// Makes a change that may alter rules, or lengthen a retention. The former one goes on
    /// until [`Draft::until`], and would take records that were sent after an earlier return.
    ///
    /// It fails if other limits are loaded first, so that one which is held up undoes no later one.
    pub async fn change_limits(
        &self,
        may_have_samples: MayHaveSamples,
        edit: impl Fn(Draft<'_>) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        let before = self.map().policy.id.version;
        let node = self.clone();
        let (mut done, outcome) = oneshot::channel();
        self.0.cx.spawn(Lane::Ingest, async move {
            let load = node.change_policy(move |draft| load_unless_overtaken(draft, before, &edit));
            let loaded = tokio::select! {
                biased;
                loaded = load => Some(loaded),
                () = done.closed() => None,
            };
            // Samples wait for the second step, so it is taken even if the caller has left.
            let loaded = match loaded {
                Some(loaded) => loaded,
                None => {
                    let later = node.0.cx.view.until(|map| map.policy.id.version > before);
                    within(LAPSES_AFTER, "a load that was on its way", later).await.map(drop)
                }
            };
            _ = done.send(match loaded {
                Ok(()) => node.start_rules(before, &may_have_samples).await,
                failure => failure,
            });
        });
        outcome.await.map_err(|_| Error::Unavailable("the node is stopping".into()))??;
        let policy = self.policy().await?;
        let expiries = policy.all_terms().flat_map(|terms| &terms.expiries);
        let ends = expiries.filter(|expiry| !expiry.is_current()).map(|expiry| expiry.until).max();
        if let Some(end) = ends {
            let awaited = "a former retention to end. The limits are stored: load them again to go on waiting";
            within(3 * LAPSES_AFTER, awaited, self.0.cx.view.until(|map| map.policy.aged >= end))
                .await?;
            sleep(KNOWN_AFTER).await;
        }
        Ok(())
    }

    /// Makes all that has been erased pending again in the databases of `time`, for one whose
    /// files are about to be replaced by older ones.
    pub(crate) async fn erase_again(&self, time: TimeRange) -> Result<()> {
        let has_erased = |terms: &Terms| !terms.deletions.is_empty() || !terms.expiries.is_empty();
        if !self.current_policy().await?.0.all_terms().any(has_erased) {
            return Ok(());
        }
        self.change_policy(move |Draft { policy, map, erases, .. }| {
            let all = policy.tenants.values_mut().chain([&mut policy.defaults]);
            for terms in all.filter(|terms| has_erased(terms)) {
                terms.erased_by = policy.version;
                terms.deletions.iter_mut().for_each(|deletion| deletion.version = policy.version);
            }
            // The new version also stands for the deletions that are still under way.
            *erases = map.policy.unpurged.values().copied().fold(time, TimeRange::hull);
            Ok(())
        })
        .await
    }

    /// Tells every node that records may have gone, so that none takes them for stored.
    pub(crate) async fn note_loss(&self) -> Result<()> {
        self.change_policy(|Draft { policy, .. }| {
            policy.lost_by = policy.version;
            Ok(())
        })
        .await
    }
}
