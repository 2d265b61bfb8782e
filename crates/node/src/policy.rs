//! Changing the tenants' policy, and keeping what it erases out of writes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::sleep;
use treering_context::{backup, within};
use treering_core::{
    Batch, DecodingTimes, Erased, Error, Fence, Holes, Key, LabelsRef, Reason, Refusals, Result,
    Signal, Tenant, TimeRange, Timestamp, nanos,
    policy::{Policy, Terms},
};
use treering_map::{
    Map, layout,
    policy::{FOLDER, PolicyId, PolicyRequest, encode},
    timers::{HORIZON_STEP, KNOWN_AFTER},
};

use super::Node;

/// A change that the coordinator has not made by then is never made.
const LAPSES_AFTER: Duration = Duration::from_secs(20);
/// A node with an old map, or a backup of the map, may still name one of so many former policies.
const KEPT_VERSIONS: u64 = 64;

/// One attempt at a change of the policy.
pub struct Draft<'a> {
    /// It already has its new version.
    pub policy: &'a mut Policy,
    pub map: &'a Map,
    /// No map with the former policy is later than this.
    pub until: Timestamp,
    /// Covers the time of every record that such a map admits.
    pub reach: TimeRange,
    /// To be widened over the times of the records that the change erases at once.
    pub erases: &'a mut TimeRange,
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
    pub async fn change_policy(&self, edit: impl Fn(Draft<'_>) -> Result<()>) -> Result<()> {
        let cx = &self.0.cx;
        let change = async {
            loop {
                let (old, map) = self.current_policy().await?;
                let (from, until) = (map.policy.id, map.time.plus_nanos(nanos(LAPSES_AFTER)));
                if old.version != from.version {
                    continue;
                }
                let to = PolicyId { version: from.version + 1, nonce: cx.random() };
                let unchanged = Policy { version: to.version, ..Policy::clone(&old) };
                let (mut policy, mut erases) = (unchanged.clone(), TimeRange::EMPTY);
                let reach = TimeRange::new(
                    Timestamp::MIN,
                    map.horizon.max(until.plus_nanos(nanos(map.max_future + HORIZON_STEP))),
                );
                edit(Draft { policy: &mut policy, map: &map, until, reach, erases: &mut erases })?;
                if policy == unchanged {
                    return Result::<_>::Ok(map);
                }
                forget_what_has_expired(&mut policy, &map);
                let (bytes, paths) = (encode(&policy), to.paths());
                try_join_all(
                    paths.iter().map(|own| cx.data.put_if_absent(own, bytes.clone().into())),
                )
                .await?;
                let expiries = policy.all_terms().flat_map(|terms| &terms.expiries);
                let periods =
                    expiries.filter(|own| own.is_current()).map(|own| own.period).collect();
                let request = PolicyRequest::Replace { from, to, until, periods, erases };
                let map = cx
                    .request_policy(request, |map| map.policy.id != from || map.time > until)
                    .await;
                if map.policy.id == to {
                    return Ok(map);
                }
            }
        };
        let awaited = "the change, which needs a coordinator: see `treering status`";
        let map = within(3 * LAPSES_AFTER, awaited, change).await??;
        let tidy = async {
            backup::write(&cx.control, &map).await?;
            let listed = cx.data.list(&FOLDER.into()).await?.into_iter().map(|own| own.location);
            let is_old = |version| version + KEPT_VERSIONS < map.policy.id.version;
            cx.delete(
                listed.filter(|own| layout::leading_number(own).is_some_and(is_old)).collect(),
            )
            .await;
            Ok(())
        };
        // Until then a gateway may still take records by the former policy.
        tokio::join!(biased; within(LAPSES_AFTER, "a backup of the map", tidy), sleep(KNOWN_AFTER))
            .0?
    }

    /// The same for a change that may lengthen a retention. The former one goes on until
    /// [`Draft::until`], and would take records that were sent after an earlier return.
    pub async fn change_limits(&self, edit: impl Fn(Draft<'_>) -> Result<()>) -> Result<()> {
        self.change_policy(edit).await?;
        let policy = self.policy().await?;
        let expiries = policy.all_terms().flat_map(|terms| &terms.expiries);
        let ends = expiries.filter(|own| !own.is_current()).map(|own| own.until).max();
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
        let has_erased = |own: &Terms| !own.deletions.is_empty() || !own.expiries.is_empty();
        if !self.current_policy().await?.0.all_terms().any(has_erased) {
            return Ok(());
        }
        self.change_policy(move |Draft { policy, map, erases, .. }| {
            let all = policy.tenants.values_mut().chain([&mut policy.defaults]);
            for terms in all.filter(|own| has_erased(own)) {
                terms.erased_by = policy.version;
                terms.deletions.iter_mut().for_each(|own| own.version = policy.version);
            }
            // The new version also stands for the deletions that are still under way.
            *erases = map.policy.unpurged.values().copied().fold(time, TimeRange::hull);
            Ok(())
        })
        .await
    }

    /// Refuses the rows that are erased, and writes the others.
    pub(crate) async fn write_unerased(&self, batch: &Arc<dyn Batch>) -> Result<Refusals> {
        let (cx, mut map) = (&self.0.cx, self.0.cx.view.map());
        loop {
            let policy = cx.policy(&map).await?;
            let (passed, mut refusals) = Passed::of(batch, &policy, map.policy.aged);
            let outcome = match passed.places().is_empty() && !refusals.is_empty() {
                true => Ok(Refusals::default()),
                false => self.0.gateway.write(&passed).await,
            };
            if let Err(Error::Invalid(_)) = outcome {
                // An owner may know of a later policy.
                map = cx.current_map().await?;
                if cx.policy(&map).await?.version > passed.policy {
                    continue;
                }
            }
            let Some((rows, _)) = &passed.some else { return outcome };
            refusals.merge_part(outcome?, rows);
            return Ok(refusals);
        }
    }
}

/// Drops what concerns only records below the cluster's floor.
fn forget_what_has_expired(policy: &mut Policy, map: &Map) {
    for terms in policy.tenants.values_mut().chain([&mut policy.defaults]) {
        terms.deletions.retain(|own| own.time.end > map.floor || !map.policy.is_done(own.version));
        terms.expiries.retain(|own| own.cutoff(Timestamp::MAX) > map.floor);
    }
}

/// The rows of a batch that a policy lets pass.
struct Passed {
    batch: Arc<dyn Batch>,
    policy: u64,
    /// The rows and their places, unless they are all.
    some: Option<(Vec<u32>, Vec<Place>)>,
}

type Place = (Key, Timestamp);

impl Passed {
    fn of(whole: &Arc<dyn Batch>, policy: &Policy, aged: Timestamp) -> (Self, Refusals) {
        let batch = &**whole;
        let (tenant, signal, places) = (batch.tenant(), batch.signal(), batch.places());
        let mut passed = Self { batch: whole.clone(), policy: policy.version, some: None };
        let mut refusals = Refusals::default();
        let mut erased = erased_rows(batch, &policy.erased(tenant, signal, aged));
        let has_lines = signal == Signal::Logs && !tenant.is_internal();
        let mut dropped = if has_lines {
            erased_rows(batch, &policy.terms(tenant).dropped_lines)
        } else {
            Vec::new()
        };
        if erased.is_empty() && dropped.is_empty() {
            return (passed, refusals);
        }
        erased.retain(|row| dropped.binary_search(row).is_err());
        for &row in &dropped {
            refusals.add_row(Reason::Dropped, row, || "it matches drop_lines".into());
        }
        let deleted = erased_rows(batch, &policy.deleted(tenant, signal, |_| true));
        for &row in &erased {
            let (reason, cause) = match deleted.binary_search(&row) {
                Ok(_) => (Reason::Deleted, "matches a deletion"),
                Err(_) => (Reason::TooOld, "is past its retention in the limits"),
            };
            let millis = places[row as usize].1.millis();
            refusals.add_row(reason, row, || {
                format!("the record at {millis} ms {cause} of tenant {tenant}")
            });
        }
        erased.append(&mut dropped);
        erased.sort_unstable();
        let rows = (0..places.len() as u32).filter(|row| erased.binary_search(row).is_err());
        passed.some = Some(rows.map(|row| (row, places[row as usize])).unzip());
        (passed, refusals)
    }
}

fn erased_rows(batch: &dyn Batch, erased: &Erased) -> Vec<u32> {
    let times = batch.places().iter().map(|place| place.1);
    if erased.is_empty() || !erased.reaches(TimeRange::around(times)) {
        return Vec::new();
    }
    let (traces, mut last) = (erased.traces(), None::<(&str, Holes)>);
    let is_erased = |&(row, &(key, time)): &(u32, &Place)| {
        let labels = LabelsRef::from_packed(batch.labels(row));
        last.take_if(|own| own.0 != labels.packed());
        let (_, holes) = last.get_or_insert_with(|| (labels.packed(), erased.holes(&labels)));
        traces.contains(key) || holes.have(time, |name| batch.field(row, name))
    };
    (0..).zip(batch.places()).filter(is_erased).map(|own| own.0).collect()
}

impl Batch for Passed {
    fn signal(&self) -> Signal {
        self.batch.signal()
    }

    fn tenant(&self) -> &Tenant {
        self.batch.tenant()
    }

    fn places(&self) -> &[Place] {
        self.some.as_ref().map_or_else(|| self.batch.places(), |own| &own.1)
    }

    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes {
        let Some((own, _)) = &self.some else { return self.batch.encode(rows, complete) };
        self.batch.encode(&Vec::from_iter(rows.iter().map(|&row| own[row as usize])), complete)
    }

    fn fence(&self) -> Option<Fence> {
        let fence = Fence { policy: self.policy, ..self.batch.fence().unwrap_or_default() };
        (fence != Fence::default()).then_some(fence)
    }

    fn decoding_times(&self) -> DecodingTimes {
        self.batch.decoding_times()
    }

    fn hold(&self, bytes: usize) -> Result<()> {
        self.batch.hold(bytes)
    }
}
