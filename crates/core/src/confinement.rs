//! Which of its tenants' records a reader may see.
//!
//! To a confined reader, the other records are as if deleted: every snapshot hides them by the same
//! [`Erasure`]s. So no query language and no endpoint has to know of it. See journal/access-by-team.md.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Erased, Erasure, Selectors, Subject, Tenant, TimeRange,
    internal::{EXEMPLARS, Exemplar},
};

/// What a reader may see of each tenant. By default that is all. Otherwise it is nothing of a tenant
/// that is not listed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Confinement(Option<Arc<BTreeMap<String, Selectors>>>);

impl FromIterator<(Tenant, Selectors)> for Confinement {
    fn from_iter<I: IntoIterator<Item = (Tenant, Selectors)>>(each: I) -> Self {
        let by_name = each.into_iter().map(|(tenant, visible)| (tenant.owner().into(), visible));
        let by_name = BTreeMap::from_iter(by_name);
        let is_free = !by_name.is_empty() && by_name.values().all(Selectors::is_everything);
        Self((!is_free).then(|| by_name.into()))
    }
}

impl Confinement {
    pub fn is_none(&self) -> bool {
        self.0.is_none()
    }

    /// As much of it as a reader of one tenant needs.
    #[must_use]
    pub fn only(&self, tenant: &Tenant) -> Self {
        let Some(all) = &self.0 else { return Self::default() };
        let visible = all.get(tenant.owner()).cloned().unwrap_or_default();
        Self::from_iter([(tenant.clone(), visible)])
    }

    /// What may be seen of a tenant, on its labels as they are stored. `None` if that is all.
    pub fn visible(&self, tenant: &Tenant) -> Option<Cow<'_, Selectors>> {
        let Some(visible) = self.0.as_ref()?.get(tenant.owner()) else {
            return Some(Cow::default());
        };
        match tenant.as_str().split_once('/') {
            _ if visible.is_everything() => None,
            None => Some(Cow::Borrowed(visible)),
            Some((_, EXEMPLARS)) => Some(Cow::Owned(visible.map(|matcher| {
                Exemplar::on_stream(matcher).expect("it has been compiled before")
            }))),
            // No selector is meant for the labels of other internal tenants.
            Some(_) => Some(Cow::default()),
        }
    }

    /// Adds what the reader may not see to what a snapshot hides, and to whether its files are rid of that.
    pub fn hide(&self, tenant: &Tenant, (mut erased, is_purged): (Erased, bool)) -> (Erased, bool) {
        let Some(visible) = self.visible(tenant) else { return (erased, is_purged) };
        for list in visible.lists() {
            let subject = Subject { unless: list.to_vec(), ..Subject::default() };
            erased.erasures.push(Erasure { subject: subject.into(), time: TimeRange::ALL });
        }
        (erased, false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Matcher;

    #[test]
    fn a_confined_reader_sees_nothing_of_an_unlisted_or_internal_tenant() {
        let [shop, bank] = ["shop", "bank"].map(Tenant::from_stored);
        let team = Selectors::new([Ok(vec![Matcher::equal("team", "cart")])]).unwrap();
        let confinement = Confinement::from_iter([(shop.clone(), team)]);
        for tenant in [bank.clone(), bank.internal(EXEMPLARS), shop.internal("rules")] {
            for confinement in [confinement.clone(), confinement.only(&tenant)] {
                assert_eq!(confinement.visible(&tenant), Some(Cow::default()), "{tenant}");
            }
        }
    }
}
