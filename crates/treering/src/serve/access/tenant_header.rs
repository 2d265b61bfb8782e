//! The tenant that a request's headers name. Requests that are meant for two tenants never share one.

use axum::http::{HeaderMap, StatusCode};
use treering_core::Tenant;

use super::Denial;

pub const TENANT_HEADER: &str = "x-scope-orgid";

/// The headers that name a tenant in the Victoria stores, Thanos and Jaeger, each with the value that
/// its clients send when no tenant is set.
const FOREIGN_HEADERS: [(&str, &str); 4] =
    [("AccountID", "0"), ("ProjectID", "0"), ("THANOS-TENANT", "default-tenant"), ("X-Tenant", "")];

/// `None` leaves the tenant to the credentials.
pub fn named_tenant(headers: &HeaderMap, may_span: bool) -> Result<Option<Tenant>, Denial> {
    let invalid = |cause| (StatusCode::BAD_REQUEST, format!("X-Scope-OrgID: {cause}"));
    let mut given = headers.get_all(TENANT_HEADER).iter();
    let first = given.next();
    // A proxy that adds its header after the client's would leave the choice to the client.
    if given.any(|other| Some(other) != first) {
        return Err(invalid("it is given twice, with different values".into()));
    }
    let Some(named) = first.filter(|name| !name.is_empty()) else {
        return refuse_foreign(headers).map(|()| None);
    };
    match Tenant::federation(String::from_utf8_lossy(named.as_bytes()).split('|')) {
        Err(error) => Err(invalid(error.to_string())),
        Ok(tenant) if tenant.is_federation() && !may_span => {
            Err(invalid("only a query may name several tenants".into()))
        }
        Ok(tenant) => Ok(Some(tenant)),
    }
}

fn refuse_foreign(headers: &HeaderMap) -> Result<(), Denial> {
    let names_tenant = |&(name, unset): &(&str, &str)| {
        headers.get_all(name).iter().any(|value| !value.is_empty() && value != unset)
    };
    let Some((name, _)) = FOREIGN_HEADERS.into_iter().find(names_tenant) else { return Ok(()) };
    let cause = format!(
        "{name} is not supported, and without it different tenants would share one: name the \
         tenant in X-Scope-OrgID"
    );
    Err((StatusCode::BAD_REQUEST, cause))
}
