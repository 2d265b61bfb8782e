//! Lets an import read which delta has claimed each millisecond.

use axum::extract::Request;
use treering_core::{Query, internal};

/// A remote read with `?claims=true` reads the tenant's claims in place of its samples.
pub(super) async fn if_asked(mut request: Request) -> Request {
    if request.uri().query() == Some("claims=true")
        && let Some(query) = request.extensions_mut().get_mut::<Query>()
        && query.tenant().members().count() == 1
    {
        *query = query.reading(query.tenant().internal(internal::DELTAS), false);
    }
    request
}
