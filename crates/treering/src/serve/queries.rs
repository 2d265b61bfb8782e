//! `/admin/queries`: lists and cancels the queries of all nodes, in the tenants that the caller administers.

use axum::{
    Extension, Json, Router,
    extract::{Path, State},
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::{delete, get},
};
use serde::{Deserialize, Serialize};
use treering_query::{Listed, Registry};

use super::{access::Caller, members::Members};

type Shared = State<(Members, Registry)>;

#[derive(Serialize, Deserialize)]
pub struct Report {
    /// The running ones, oldest first, and then the others, costliest first.
    pub queries: Vec<Listed>,
    /// The members that did not answer, and so are left out.
    pub unanswered: Vec<String>,
}

pub fn routes(members: Members, registry: Registry) -> Router {
    let list_own = async |State((_, registry)): Shared, Extension(caller): Extension<Caller>| {
        Json(shown_to(&caller, &registry))
    };
    let cancel_own = async |State((_, registry)): Shared,
                            Extension(caller): Extension<Caller>,
                            Path(id): Path<String>| {
        Json(
            shown_to(&caller, &registry).iter().any(|query| query.id == id) && registry.cancel(&id),
        )
    };
    Router::new()
        .route("/admin/queries", get(list))
        .route("/admin/queries/own", get(list_own))
        .route("/admin/queries/{id}", delete(cancel))
        .route("/admin/queries/{id}/own", delete(cancel_own))
        .with_state((members, registry))
}

fn shown_to(caller: &Caller, registry: &Registry) -> Vec<Listed> {
    registry.list().into_iter().filter(|query| caller.administers(&query.tenant)).collect()
}

async fn list(State((members, _)): Shared, headers: HeaderMap) -> Json<Report> {
    let (lists, unanswered) =
        members.ask::<Vec<Listed>>(Method::GET, "/admin/queries/own", headers).await;
    let mut queries = lists.concat();
    let weight = |own: &Listed| if own.status.is_none() { own.seconds } else { own.cpu_seconds };
    queries.sort_by(|a, b| {
        a.status.is_some().cmp(&b.status.is_some()).then(weight(b).total_cmp(&weight(a)))
    });
    Json(Report { queries, unanswered })
}

async fn cancel(State((members, _)): Shared, uri: Uri, headers: HeaderMap) -> Response {
    match members.ask(Method::DELETE, &format!("{}/own", uri.path()), headers).await {
        (replies, _) if replies.contains(&true) => StatusCode::NO_CONTENT.into_response(),
        (_, silent) if silent.is_empty() => {
            (StatusCode::NOT_FOUND, "no such query is running\n").into_response()
        }
        (_, silent) => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("{} did not answer\n", silent.join(", ")))
                .into_response()
        }
    }
}
