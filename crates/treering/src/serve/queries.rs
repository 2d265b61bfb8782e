//! `/admin/queries`: lists and cancels the queries of all nodes, in the tenants that the caller administers.

use axum::{
    Extension, Json, Router,
    extract::{Path, State},
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::{delete, get},
};
use serde::{Deserialize, Serialize};
use treering_query::{Listed, Registry, TextLoad};

use super::{access::Caller, members::Members};

type Shared = State<(Members, Registry)>;

/// How many of the heaviest texts a node reports, and a whole report lists.
const LISTED_TEXTS: usize = 50;

/// One node's part of a [`Report`].
#[derive(Serialize, Deserialize)]
struct NodeReport {
    queries: Vec<Listed>,
    texts: Vec<TextLoad>,
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    /// The running ones, oldest first, and then the others, costliest first.
    pub queries: Vec<Listed>,
    /// The texts that have used the most CPU in the last one to two minutes, heaviest first.
    pub texts: Vec<TextLoad>,
    /// The members that did not answer, and so are left out.
    pub unanswered: Vec<String>,
}

pub fn routes(members: Members, registry: Registry) -> Router {
    let list_own = async |State((_, registry)): Shared, Extension(caller): Extension<Caller>| {
        let texts = registry.loads().into_iter().filter(|load| caller.administers(&load.tenant));
        let texts = texts.take(LISTED_TEXTS).collect();
        Json(NodeReport { queries: shown_to(&caller, &registry), texts })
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
    let (nodes, unanswered) =
        members.ask::<NodeReport>(Method::GET, "/admin/queries/own", headers).await;
    let mut texts = TextLoad::merged(nodes.iter().flat_map(|node| node.texts.clone()));
    texts.truncate(LISTED_TEXTS);
    let mut queries = Vec::from_iter(nodes.into_iter().flat_map(|node| node.queries));
    let weight =
        |query: &Listed| if query.status.is_none() { query.seconds } else { query.cpu_seconds };
    queries.sort_by(|a, b| {
        a.status.is_some().cmp(&b.status.is_some()).then(weight(b).total_cmp(&weight(a)))
    });
    Json(Report { queries, texts, unanswered })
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
