//! Keeping what the tenants' policy erases out of writes.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use futures::future::try_join;
use treering_context::within;
use treering_core::{
    Batch, DecodingTimes, Erased, Error, Fence, Holes, Key, LabelsRef, Reason, Refusals, Result,
    Signal, Tenant, TimeRange, Timestamp,
    policy::{Age, Policy},
};
use treering_map::{Map, timers::WRITE_DEADLINE};

use super::imports::{refuse_fenced, run_of};
use crate::Node;

impl Node {
    /// See [`treering_core::Sink::confirm_rules`]. Owners cannot check this, since they never see
    /// what was dropped.
    pub(crate) async fn check_rules(&self, tenant: &Tenant, applied: &Policy) -> Result<()> {
        let cx = &self.0.cx;
        let current = async { cx.policy(&*cx.confirmed_map().await?).await };
        let current =
            within(WRITE_DEADLINE, "the bucket to confirm the tenant's limits", current).await??;
        let [applied, current] = [applied, &current].map(|policy| policy.terms(tenant));
        if applied.rules_changed_by != current.rules_changed_by
            || applied.expiries != current.expiries
            || applied.limits.single_senders != current.limits.single_senders
            || applied.limits.reject_unidentified_lines != current.limits.reject_unidentified_lines
        {
            return Err(limits_changed());
        }
        Ok(())
    }

    pub(crate) async fn refuse_erased(&self, batch: &Arc<dyn Batch>) -> Result<Refusals> {
        let cx = &self.0.cx;
        let map = self.0.cx.view.map();
        let policy = cx.policy(&map).await?;
        let (_, refusals) = Passed::of(batch, &policy, cx.age(&map));
        if refusals.has(Reason::TooOld) {
            self.check_rules(batch.tenant(), &policy).await?;
        }
        Ok(refusals)
    }

    /// Refuses the rows that are erased, and writes the others.
    pub(crate) async fn write_unerased(&self, batch: &Arc<dyn Batch>) -> Result<Refusals> {
        let cx = &self.0.cx;
        let mut map = self.0.cx.view.map();
        if let Some(id) = run_of(&**batch)
            && !cx.policy(&map).await?.terms(batch.tenant()).imports.is_running(id)
        {
            // The run may have begun after this node's map.
            map = cx.current_map().await?;
        }
        loop {
            let policy = cx.policy(&map).await?;
            let rules = policy.terms(batch.tenant()).rules_changed_by;
            if batch.relabelled_by().is_some_and(|applied| applied != rules) {
                return Err(limits_changed());
            }
            if batch.relabelled_by().is_some() && !map.policy.is_backed_up(rules) {
                // A restore would bring back the former rules, and so give a resend other labels.
                let is_over = |map: &Map| map.policy.is_backed_up(rules);
                let awaited = "a backup of the map that has the tenant's new relabelling";
                map = within(WRITE_DEADLINE, awaited, cx.view.until(is_over)).await?;
                continue;
            }
            let (passed, mut refusals) = Passed::of(batch, &policy, cx.age(&map));
            let write = async {
                match passed.places().is_empty() && !refusals.is_empty() {
                    true => Ok(Refusals::default()),
                    false => self.0.gateway.write(&passed).await,
                }
            };
            let outcome = if refusals.has(Reason::Dropped) || refusals.has(Reason::TooOld) {
                let confirm = Box::pin(self.check_rules(batch.tenant(), &policy));
                try_join(write, confirm).await.map(|results| results.0)
            } else {
                write.await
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

fn limits_changed() -> Error {
    Error::Unavailable("the tenant's limits have just changed".into())
}

/// The rows of a batch that a policy lets pass.
struct Passed {
    batch: Arc<dyn Batch>,
    policy: u64,
    may_collide: bool,
    /// The rows and their places, unless they are all.
    some: Option<(Vec<u32>, Vec<Place>)>,
}

type Place = (Key, Timestamp);

impl Passed {
    fn of(whole: &Arc<dyn Batch>, policy: &Policy, age: Age) -> (Self, Refusals) {
        let batch = &**whole;
        let tenant = batch.tenant();
        let signal = batch.signal();
        let places = batch.places();
        let may_collide = signal == Signal::Metrics
            && batch.relabelled_by().is_some()
            && policy.terms(tenant).relabel.changes_labels();
        let mut passed =
            Self { batch: whole.clone(), policy: policy.version, may_collide, some: None };
        let mut refusals = Refusals::default();
        let mut erased = erased_rows(batch, &policy.erased(tenant, signal, age));
        let has_lines = signal == Signal::Logs && !tenant.is_internal();
        let mut dropped = if has_lines {
            erased_rows(batch, &policy.terms(tenant).dropped_lines)
        } else {
            Vec::new()
        };
        let imports = &policy.terms(tenant).imports;
        let may_be_fenced = !imports.fences().is_empty() || run_of(batch).is_some();
        if erased.is_empty() && dropped.is_empty() && !may_be_fenced {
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
        let fenced = refuse_fenced(batch, imports, &erased);
        erased.extend(&fenced.rows);
        erased.sort_unstable();
        refusals.merge(fenced);
        if erased.is_empty() {
            return (passed, refusals);
        }
        let rows = (0..places.len() as u32).filter(|row| erased.binary_search(row).is_err());
        passed.some = Some(rows.map(|row| (row, places[row as usize])).unzip());
        (passed, refusals)
    }
}

fn erased_rows(batch: &dyn Batch, erased: &Erased) -> Vec<u32> {
    let time = || TimeRange::around(batch.places().iter().map(|place| place.1));
    if erased.is_empty() || !erased.reaches(time()) {
        return Vec::new();
    }
    let erased = Erased { floor: erased.floor, ..erased.within(time()) };
    let traces = erased.traces();
    let mut last = None::<(Cow<'_, str>, Holes)>;
    let is_erased = |&(row, &(key, time)): &(u32, &Place)| {
        let packed = batch.labels(row);
        last.take_if(|remembered| remembered.0 != packed);
        let (_, holes) = last.get_or_insert_with(|| {
            let holes = erased.holes(&LabelsRef::from_packed(&packed));
            (packed, holes)
        });
        traces.contains(key) || holes.have(time, |name| batch.field(row, name))
    };
    (0..).zip(batch.places()).filter(is_erased).map(|row| row.0).collect()
}

impl Batch for Passed {
    fn signal(&self) -> Signal {
        self.batch.signal()
    }

    fn tenant(&self) -> &Tenant {
        self.batch.tenant()
    }

    fn places(&self) -> &[Place] {
        self.some.as_ref().map_or_else(|| self.batch.places(), |subset| &subset.1)
    }

    fn encode(&self, rows: &[u32], complete: &[u32]) -> Bytes {
        let Some((kept_rows, _)) = &self.some else { return self.batch.encode(rows, complete) };
        self.batch
            .encode(&Vec::from_iter(rows.iter().map(|&row| kept_rows[row as usize])), complete)
    }

    fn fence(&self) -> Option<Fence> {
        let fence = Fence { policy: self.policy, ..self.batch.fence().unwrap_or_default() };
        (fence != Fence::default()).then_some(fence)
    }

    fn may_collide(&self) -> bool {
        self.may_collide
    }

    fn decoding_times(&self) -> DecodingTimes {
        self.batch.decoding_times()
    }

    fn hold(&self, bytes: usize) -> Result<()> {
        self.batch.hold(bytes)
    }
}
