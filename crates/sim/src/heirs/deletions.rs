//! Deletions of series beside the faults. A purge ends the series that it empties and drops their
//! labels, which must take no later sample with it.

use std::sync::Arc;

use tokio::time::sleep;
use treering_core::{
    MatchOp, Matcher, Signal, Subject, Tenant, TimeRange, Timestamp, policy::Deletion,
};
use treering_node::Draft;

use super::{BACKFILL_MS, ledger::Ledger, records::Record};

/// The samples before some time, of the series whose numbers end with a digit.
#[derive(Clone, Copy)]
pub struct Deleted {
    digit: u32,
    until: Timestamp,
}

impl Deleted {
    pub fn has(self, record: &Record) -> bool {
        record.source % 10 == self.digit && Timestamp::from_millis(record.time_ms) < self.until
    }

    fn add_to(self, Draft { policy, erases, .. }: Draft<'_>) {
        let matcher = Matcher::new("source", MatchOp::Regex, format!(".*{}", self.digit));
        let subject = Subject { matchers: vec![matcher.unwrap()], ..Subject::default() };
        let version = policy.version;
        let terms = policy.terms_mut(&Tenant::default());
        *erases = TimeRange::new(Timestamp::MIN, self.until);
        terms.erased_by = version;
        terms.deletions.push(Deletion {
            id: version.to_string(),
            version,
            requested: self.until,
            signal: Some(Signal::Metrics),
            query: String::new(),
            subjects: vec![Arc::new(subject)],
            compiled_bytes: 0,
            time: *erases,
            readers: None,
        });
    }
}

pub async fn keep_deleting(ledger: &Ledger) {
    let world = &ledger.world;
    loop {
        sleep(world.millis(500..4000)).await;
        let host = world.any_host();
        let Some(node) = host.node() else { continue };
        // One that ends within the backfill leaves samples to series that have ended.
        let age_ms = if world.chance(0.3) { 0 } else { world.pick(0..BACKFILL_MS as u64) as i64 };
        let until = Timestamp::from_millis(world.now().millis() - age_ms);
        let deleted = Deleted { digit: world.pick(0..10) as u32, until };
        ledger.deleted.lock().push(deleted);
        let edit = move |draft: Draft<'_>| {
            deleted.add_to(draft);
            Ok(())
        };
        tokio::spawn(host.run(async move { node.change_policy(edit).await }));
    }
}
