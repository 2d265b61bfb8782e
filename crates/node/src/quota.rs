//! The coordinator's node deals out the tenants' quotas. It keeps nothing that writers do not repeat each second.

use std::{collections::BTreeMap, time::Duration};

use treering_core::{
    Error, Result,
    quota::{Dealer, Grant, Quota, Use},
};
use treering_map::{Map, MemberId, message::Request, timers::CALL_TIMEOUT};

use super::Node;

/// A writer that is not heard for this long is taken to use nothing.
const SILENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Quotas {
    dealer: Dealer<MemberId>,
    heard_at: BTreeMap<MemberId, Duration>,
    /// When it last began without having heard anyone.
    began_at: Duration,
}

impl Quotas {
    pub fn deal(
        &mut self,
        (map, now): (&Map, Duration),
        writer: MemberId,
        uses: &BTreeMap<Quota, Use>,
    ) -> BTreeMap<Quota, Grant> {
        for (silent, _) in self.heard_at.extract_if(.., |_, at| *at + SILENCE < now) {
            self.dealer.forget(silent);
        }
        if self.heard_at.is_empty() {
            self.began_at = now;
        }
        self.heard_at.insert(writer, now);
        let mut writers = map.members.iter().filter(|own| own.1.roles.writer);
        let has_heard_all =
            now > self.began_at + SILENCE || writers.all(|own| self.heard_at.contains_key(own.0));
        self.dealer.deal(writer, uses, has_heard_all)
    }
}

impl Node {
    /// Tells all that this writer uses.
    pub async fn ask_for_quotas(
        &self,
        uses: BTreeMap<Quota, Use>,
    ) -> Result<BTreeMap<Quota, Grant>> {
        let (cx, map) = (&self.0.cx, self.map());
        let address = map.coordinator.and_then(|lease| map.address(lease.member));
        let address = address.ok_or_else(|| Error::Unavailable("no node coordinates".into()))?;
        cx.call(address, &Request::Quotas(cx.id, uses), CALL_TIMEOUT).await
    }
}
