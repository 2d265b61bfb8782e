//! What a writer does with its leases when its node stops.

use std::{collections::BTreeSet, sync::Arc};

use futures::{FutureExt, future::join_all};
use treering_core::{DatabaseId, Error};
use treering_map::message::Progress;

use super::{Tenures, Writer, tenure::Tenure};

impl Tenures {
    /// Ends a tenure that has claimed nothing, and has the coordinator take its lease back.
    pub(super) fn decline(&mut self, tenure: &Tenure) {
        self.revoke(tenure);
        tenure.report(Progress::Failed);
    }

    fn unclosed(&self) -> BTreeSet<DatabaseId> {
        let tenures = self.by_target.values();
        let running = tenures.filter(|tenure| tenure.until_over().now_or_never().is_none());
        running.map(|tenure| tenure.target.database).collect()
    }
}

impl Writer {
    /// Flushes and closes every database, and gives those that have failed. One that is still being opened or
    /// received is finished first, since its claim has fenced out the last owner.
    pub async fn close_all(self: &Arc<Self>) -> Vec<(DatabaseId, Error)> {
        self.follow(&self.cx.view.map());
        self.closing.cancel();
        let tenures = self.all_tenures();
        for standby in tenures.iter().filter(|tenure| tenure.is_only_following()) {
            self.tenures.lock().decline(standby);
        }
        let failures = tenures.iter().map(async |tenure| {
            tenure.until_over().await.err().map(|error| (tenure.target.database, error))
        });
        join_all(Vec::from_iter(failures)).await.into_iter().flatten().collect()
    }

    /// The databases that [`Self::close_all`] is waiting for.
    pub fn unclosed(&self) -> BTreeSet<DatabaseId> {
        self.tenures.lock().unclosed()
    }

    /// Asks for one more lease on each of these databases, and on no others, in order to close them.
    pub fn offer_to_flush(&self, databases: &BTreeSet<DatabaseId>) {
        let mut tenures = self.tenures.lock();
        tenures.offers = databases - &tenures.unclosed();
        self.news.notify_one();
    }

    pub fn offers(&self) -> Vec<DatabaseId> {
        self.tenures.lock().offers.iter().copied().collect()
    }
}
