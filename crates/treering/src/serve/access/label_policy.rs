//! `X-Prom-Label-Policy`, by which Grafana or a proxy confines a team in Loki and Mimir.

use std::collections::BTreeMap;

use axum::http::{HeaderMap, StatusCode};
use percent_encoding::percent_decode_str;
use treering_core::{
    Charge, Error, Matcher, Query, QueryLimits, Result, Selectors, Tenant,
    budget::{Budget, Rank, give_way},
    re2::Tally,
};

use super::Denial;

pub const LABEL_POLICY_HEADER: &str = "X-Prom-Label-Policy";

/// What a request may see of each tenant.
pub struct LabelPolicy {
    by_tenant: BTreeMap<String, Selectors>,
    /// For the compiled patterns, for as long as the request has them.
    _charge: Charge,
}

impl LabelPolicy {
    /// Each value is a list of `TENANT:SELECTOR`, with the selectors percent-encoded.
    pub async fn of(
        headers: &HeaderMap,
        budget: &Budget,
        tenants: &Tenant,
    ) -> Result<Option<Self>, Denial> {
        let mut given = BTreeMap::<_, Vec<_>>::new();
        let mut tally = Tally::default();
        for value in headers.get_all(LABEL_POLICY_HEADER) {
            let value = std::str::from_utf8(value.as_bytes()).map_err(invalid)?;
            for entry in value.split(',') {
                let (tenant, selector) = parse(entry.trim()).map_err(invalid)?;
                selector
                    .iter()
                    .try_for_each(|matcher| matcher.count_in(&mut tally))
                    .map_err(invalid)?;
                given.entry(tenant.to_owned()).or_default().push(selector);
            }
        }
        if given.is_empty() {
            return Ok(None);
        }
        let query = Query::new(tenants.clone(), QueryLimits::default());
        let compiled = if tally.is_empty() {
            Self::compile(given, query).await
        } else {
            // A pattern can take a tenth of a second, and this thread serves writes too.
            let tenant = tenants.members().next().unwrap_or_default().seed();
            let query = query.on(Some(budget.query(Rank { tenant, ..Rank::default() })));
            query.run(Self::compile(given, query.clone())).await.and_then(|compiled| compiled)
        };
        let refusal = |error| (treering_eval::http::status(&error), invalid(error).1);
        compiled.map(Some).map_err(refusal)
    }

    async fn compile(given: BTreeMap<String, Vec<Vec<Matcher>>>, query: Query) -> Result<Self> {
        let mut by_tenant = BTreeMap::new();
        let mut charge = Charge::new(&query);
        for (tenant, selectors) in given {
            let visible = Selectors::new(selectors.into_iter().map(Ok))?;
            charge.add(visible.compiled_bytes())?;
            by_tenant.insert(tenant, visible);
            give_way().await;
        }
        Ok(Self { by_tenant, _charge: charge })
    }

    /// A tenant that it leaves out is refused, since a mistyped name must not open the whole of it.
    pub fn narrow(&self, tenant: &Tenant, allowed: &Selectors) -> Result<Selectors, Denial> {
        let asked = self.by_tenant.get(tenant.as_str()).ok_or_else(|| {
            invalid(format!(
                "it has no selector for tenant {tenant}: give {tenant}:{{}} to allow all"
            ))
        })?;
        Ok(allowed.intersect(asked))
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
    let selector = treering_promql::uncompiled_selector(&text);
    Ok((tenant, selector.map_err(|error| malformed(&error))?))
}

fn invalid(cause: impl std::fmt::Display) -> Denial {
    (StatusCode::BAD_REQUEST, format!("{LABEL_POLICY_HEADER}: {cause}"))
}
