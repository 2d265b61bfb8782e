//! Closes an import's times to senders.

use treering_core::{
    Batch, Reason, Refusals, Result, Signal, Tenant,
    imports::{Imports, Run, TAKEN_OVER},
    internal,
};

use super::Draft;
use crate::Node;

impl Node {
    /// Fences the times of an import. Once this returns, only that run can add to the tenant's lines or
    /// deltas of those times, and every query shows all that others have stored.
    pub async fn begin_import(&self, tenant: Tenant, run: Run) -> Result<()> {
        let begin = move |Draft { policy, .. }: Draft<'_>| {
            let version = policy.version;
            policy.terms_mut(&tenant).imports.begin(run, version)
        };
        self.change_policy(begin).await?;
        self.drain_writes(run.fenced()).await
    }
}

/// The run of `treering import` that sent a batch.
pub(super) fn run_of(batch: &dyn Batch) -> Option<u64> {
    batch.fence()?.import
}

/// Refuses the rows that imports have fenced, apart from those that are `refused` already, which rise.
pub(super) fn refuse_fenced(batch: &dyn Batch, imports: &Imports, refused: &[u32]) -> Refusals {
    let mut refusals = Refusals::default();
    let rows = (0..).zip(batch.places()).filter(|(row, _)| refused.binary_search(row).is_err());
    if let Some(id) = run_of(batch) {
        for (row, _) in rows.filter(|_| !imports.is_running(id)) {
            refusals.add_row(Reason::Imported, row, || TAKEN_OVER.into());
        }
        return refusals;
    }
    let signal = batch.signal();
    let purpose = batch.tenant().as_str().split_once('/').map(|(_, purpose)| purpose);
    let is_fenced_kind = |row| match purpose {
        None => signal == Signal::Logs || batch.is_delta(row),
        Some(purpose) => purpose == internal::DELTAS,
    };
    for (row, (_, time)) in rows {
        if let Some(fence) = imports.fence_at(signal, *time).filter(|_| is_fenced_kind(row)) {
            refusals.add_row(Reason::Imported, row, || {
                format!(
                    "the record at {} ms could count twice, since `treering import` has copied \
                     the times from {} to {} ms. If its source got the record later, import it again",
                    time.millis(),
                    fence.start.millis(),
                    fence.end.millis(),
                )
            });
        }
    }
    refusals
}
