//! Reading, storing and deleting rule groups, as YAML.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, Path, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{MethodRouter, delete, get, post},
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Semaphore;
use treering_core::{Error, Tenant};

use super::Failure;
use crate::{
    MayRead, Ruler,
    catalog::Stored,
    group::{Group, GroupKey, Language, check_name, check_tenant_bytes},
    upload::Upload,
};

const MAX_BODY_BYTES: usize = 16 << 20;
/// Every node that answers queries holds all of them.
const MAX_TENANT_RULES: usize = 100_000;

/// The bytes of the requests that wait to be read.
static WAITING: Semaphore = Semaphore::const_new(4 * MAX_BODY_BYTES);

const PREFIXES: [(&str, Language); 4] = [
    ("/prometheus/config/v1/rules", Language::Promql),
    ("/config/v1/rules", Language::Promql),
    ("/loki/api/v1/rules", Language::Logql),
    ("/api/prom/rules", Language::Logql),
];

#[derive(Clone)]
struct Api(Arc<Ruler>, Language);

#[derive(Default, Deserialize)]
struct Place {
    namespace: Option<String>,
    group: Option<String>,
}

impl Ruler {
    /// The routes that read rule groups. Each request must carry a [`Tenant`] as an extension.
    pub fn reading_routes(self: &Arc<Self>) -> Router {
        self.under_each_prefix(&[("", get(read)), ("/{namespace}", get(read)), (GROUP, get(read))])
    }

    /// Those that change them.
    pub fn writing_routes(self: &Arc<Self>) -> Router {
        let routes = [("/{namespace}", post(store).delete(remove)), (GROUP, delete(remove))];
        self.under_each_prefix(&routes).layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
    }

    fn under_each_prefix(self: &Arc<Self>, routes: &[(&str, MethodRouter<Api>)]) -> Router {
        let mut all = Router::new();
        for (prefix, language) in PREFIXES {
            for (path, route) in routes {
                let route = route.clone().with_state(Api(self.clone(), language));
                all = all.route(&format!("{prefix}{path}"), route);
            }
        }
        all
    }
}

const GROUP: &str = "/{namespace}/{group}";

impl Api {
    /// Shows every change that was made before, through any node.
    async fn find(&self, tenant: &Tenant, place: &Place) -> Result<Vec<Arc<Stored>>, Failure> {
        self.0.catalog.refresh().await?;
        let is = |wanted: &Option<String>, name: &str| wanted.as_ref().is_none_or(|w| w == name);
        Ok(self.0.catalog.groups(|Stored { key, .. }| {
            (&key.tenant, key.language) == (tenant, self.1)
                && is(&place.namespace, &key.namespace)
                && is(&place.group, &key.name)
        }))
    }

    async fn change(&self, changes: Vec<(GroupKey, Option<Group>)>) -> Result<Response, Failure> {
        if !changes.is_empty() {
            self.0.catalog.change(changes, self.0.now_millis()).await?;
        }
        let body = json!({"status": "success", "data": null, "errorType": "", "error": ""});
        Ok((StatusCode::ACCEPTED, Json(body)).into_response())
    }
}

/// Grafana goes by these words.
fn absent(place: &Place) -> Failure {
    let cause = if place.group.is_some() { "group does not exist" } else { "no rule groups found" };
    Failure(StatusCode::NOT_FOUND, cause.into())
}

async fn read(
    State(api): State<Api>,
    Extension(tenant): Extension<Tenant>,
    Path(place): Path<Place>,
) -> Result<Response, Failure> {
    let found = api.find(&tenant, &place).await?;
    if found.is_empty() && place.namespace.is_some() {
        return Err(absent(&place));
    }
    // Earlier releases stored any amount.
    check_tenant_bytes(found.iter().map(|stored| &stored.group))?;
    apart(&api.0, move || {
        let mut namespaces = BTreeMap::<_, Vec<_>>::new();
        for stored in &found {
            namespaces.entry(&stored.key.namespace).or_default().push(&stored.group);
        }
        if place.group.is_some() { yaml(&found[0].group) } else { yaml(&namespaces) }
    })
    .await
}

fn yaml(value: &impl Serialize) -> Response {
    let text = serde_norway::to_string(value).expect("every key is a string");
    ([(header::CONTENT_TYPE, "application/yaml")], text).into_response()
}

/// Thousands of rules take too long for a thread that serves sockets.
async fn apart<T: Send + 'static>(
    ruler: &Ruler,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Failure> {
    let turn = ruler.yaml_turn.clone().acquire_owned().await.expect("it is never closed");
    // The work goes on if its client leaves, and so must hold the turn itself.
    let work = move || (work(), turn).0;
    Ok(tokio::task::spawn_blocking(work).await.map_err(Error::from)?)
}

async fn store(
    State(api): State<Api>,
    Extension(tenant): Extension<Tenant>,
    may_read: Option<Extension<MayRead>>,
    Path(namespace): Path<String>,
    body: String,
) -> Result<Response, Failure> {
    check_name(&namespace).map_err(|cause| Error::Invalid(format!("the namespace: {cause}")))?;
    let language = api.1;
    let busy = |_| Error::Unavailable("too many rule files are waiting to be read".into());
    let place = WAITING.try_acquire_many(body.len() as u32).map_err(busy)?;
    let Upload { groups, is_file, .. } =
        apart(&api.0, move || Upload::parse(&body, language)).await??;
    drop(place);
    for group in &groups {
        if let Some(sources) = group.sources()? {
            let verdict = may_read
                .as_ref()
                .map_or(Err("it is unknown who asks".into()), |own| own.0.0(sources));
            verdict.map_err(|cause| {
                Failure(StatusCode::FORBIDDEN, format!("source_tenants: {cause}"))
            })?;
        }
    }
    let mut changes = BTreeMap::new();
    if is_file {
        let place = Place { namespace: Some(namespace.clone()), group: None };
        changes.extend(api.find(&tenant, &place).await?.iter().map(|old| (old.key.clone(), None)));
    }
    for group in groups {
        let (tenant, namespace, name) = (tenant.clone(), namespace.clone(), group.name.clone());
        changes.insert(GroupKey { tenant, language, namespace, name }, Some(group));
    }
    let kept =
        api.0.catalog.groups(|own| own.key.tenant == tenant && !changes.contains_key(&own.key));
    let all = kept.iter().map(|stored| &stored.group).chain(changes.values().flatten());
    check_tenant_bytes(all.clone())?;
    let rules: usize = all.map(|group| group.rules.len().max(1)).sum();
    if rules > MAX_TENANT_RULES {
        let cause = format!("a tenant may have {MAX_TENANT_RULES} rules, and this makes {rules}");
        return Err(Error::Invalid(cause).into());
    }
    // An unchanged group is written too, or a delayed write of an earlier request could still land.
    api.change(changes.into_iter().collect()).await
}

async fn remove(
    State(api): State<Api>,
    Extension(tenant): Extension<Tenant>,
    Path(place): Path<Place>,
) -> Result<Response, Failure> {
    match &api.find(&tenant, &place).await?[..] {
        [] => Err(absent(&place)),
        found => api.change(found.iter().map(|stored| (stored.key.clone(), None)).collect()).await,
    }
}
