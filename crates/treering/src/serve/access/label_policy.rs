//! `X-Prom-Label-Policy`, by which Grafana or a proxy confines a team in Loki and Mimir.

use std::collections::BTreeMap;

use axum::http::{HeaderMap, StatusCode};
use percent_encoding::percent_decode_str;
use treering_core::{Error, Matcher, QueryLimits, Result, Selectors, Tenant};

use super::Denial;

pub const LABEL_POLICY_HEADER: &str = "X-Prom-Label-Policy";

/// Each tenant's selectors, of which a record must match one.
pub struct LabelPolicy(BTreeMap<String, Vec<Vec<Matcher>>>);

impl LabelPolicy {
    /// Each value is a list of `TENANT:SELECTOR`, with the selectors percent-encoded.
    pub fn of(headers: &HeaderMap) -> Result<Option<Self>, Denial> {
        let mut by_tenant = BTreeMap::<_, Vec<_>>::new();
        let mut tally = treering_core::re2::Tally::default();
        for value in headers.get_all(LABEL_POLICY_HEADER) {
            let value = std::str::from_utf8(value.as_bytes()).map_err(invalid)?;
            for entry in value.split(',') {
                let (tenant, selector) = parse(entry.trim()).map_err(invalid)?;
                selector
                    .iter()
                    .try_for_each(|matcher| matcher.count_in(&mut tally))
                    .map_err(invalid)?;
                by_tenant.entry(tenant.to_owned()).or_default().push(selector);
            }
        }
        Ok((!by_tenant.is_empty()).then_some(Self(by_tenant)))
    }

    /// A tenant that it leaves out is refused, since a mistyped name must not open the whole of it.
    pub fn narrow(&self, tenant: &Tenant, allowed: &Selectors) -> Result<Selectors, Denial> {
        let selectors = self.0.get(tenant.as_str()).ok_or_else(|| {
            invalid(format!(
                "it has no selector for tenant {tenant}: give {tenant}:{{}} to allow all"
            ))
        })?;
        Selectors::new(selectors.clone())
            .and_then(|asked| allowed.intersect(&asked))
            .map_err(invalid)
    }
}

fn parse(entry: &str) -> Result<(&str, Vec<Matcher>)> {
    let malformed = |cause: &dyn std::fmt::Display| {
        Error::Invalid(format!(
            "expected TENANT:SELECTOR, with its commas percent-encoded: {cause}"
        ))
    };
    let (tenant, encoded) = entry.split_once(':').ok_or_else(|| malformed(&"there is no colon"))?;
    let text = percent_decode_str(encoded).decode_utf8().map_err(|error| malformed(&error))?;
    let selector = treering_promql::selector(&text, &QueryLimits::default());
    Ok((tenant, selector.map_err(|error| malformed(&error))?))
}

fn invalid(cause: impl std::fmt::Display) -> Denial {
    (StatusCode::BAD_REQUEST, format!("{LABEL_POLICY_HEADER}: {cause}"))
}
