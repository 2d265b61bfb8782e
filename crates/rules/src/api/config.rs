//! Reading, storing and deleting rule groups, as YAML.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{Path, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{MethodRouter, delete, get, post},
};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use treering_core::{Confinement, Error, Tenant};
use treering_eval::http::Change;

use super::Failure;
use crate::{
    Author, Ruler, SourceCheck,
    catalog::{Editor, Stored},
    group::{Group, GroupKey, Language, MAX_TENANT_RULES, check_name, check_tenant_bytes},
    team::Claimant,
    upload::Upload,
};

const MAX_BODY_BYTES: usize = 16 << 20;
/// A connection's own buffers may take as much.
const FREE_BODY_BYTES: usize = 64 << 10;
const LOGGED_GROUPS: usize = 20;
const CHECKING_TURN: Duration = Duration::from_millis(20);
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// The bytes of the requests that are arriving, or wait to be read.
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
    /// The routes that read rule groups. Each request must carry a [`Tenant`] and a [`Confinement`] as extensions.
    pub fn reading_routes(self: &Arc<Self>) -> Router {
        self.under_each_prefix(&[("", get(read)), ("/{namespace}", get(read)), (GROUP, get(read))])
    }

    /// The routes that change groups of rules. Each request must also carry a [`SourceCheck`].
    pub fn writing_routes(self: &Arc<Self>) -> Router {
        let routes = [("/{namespace}", post(store).delete(remove)), (GROUP, delete(remove))];
        self.under_each_prefix(&routes)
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
    fn is_in(&self, tenant: &Tenant, place: &Place, key: &GroupKey) -> bool {
        let is = |wanted: &Option<String>, name: &str| wanted.as_ref().is_none_or(|w| w == name);
        (&key.tenant, key.language) == (tenant, self.1)
            && is(&place.namespace, &key.namespace)
            && is(&place.group, &key.name)
    }

    /// Shows every change that was made before, through any node, and none in part.
    async fn find(&self, tenant: &Tenant, place: &Place) -> Result<Vec<Arc<Stored>>, Failure> {
        self.0.catalog.refresh().await?;
        self.0.catalog.finish_changes(|key| self.is_in(tenant, place, key)).await?;
        Ok(self.0.catalog.groups(|stored| self.is_in(tenant, place, &stored.key)))
    }
}

fn accepted<'a>(verb: &str, groups: impl IntoIterator<Item = &'a Group>) -> Response {
    let names = Vec::from_iter(groups.into_iter().map(|group| &group.name));
    let logged = &names[..names.len().min(LOGGED_GROUPS)];
    let change = Change(format!("{verb} {} groups: {logged:?}", names.len()));
    let body = json!({"status": "success", "data": null, "errorType": "", "error": ""});
    (StatusCode::ACCEPTED, Extension(change), Json(body)).into_response()
}

/// Grafana goes by these words.
fn absent(place: &Place) -> Failure {
    let cause = if place.group.is_some() { "group does not exist" } else { "no rule groups found" };
    Failure(StatusCode::NOT_FOUND, cause.into())
}

async fn read(
    State(api): State<Api>,
    Extension(tenant): Extension<Tenant>,
    Extension(caller): Extension<Confinement>,
    Path(place): Path<Place>,
) -> Result<Response, Failure> {
    let mut found = api.find(&tenant, &place).await?;
    apart(&api.0, move || {
        found.retain(|stored| stored.group.is_shown_to(&caller, &tenant));
        if found.is_empty() && place.namespace.is_some() {
            return Err(absent(&place));
        }
        // Earlier releases stored any amount.
        check_tenant_bytes(found.iter().map(|stored| &stored.group))?;
        let mut namespaces = BTreeMap::<_, Vec<_>>::new();
        for stored in &found {
            namespaces.entry(&stored.key.namespace).or_default().push(&stored.group);
        }
        Ok(if place.group.is_some() { yaml(&found[0].group) } else { yaml(&namespaces) })
    })
    .await?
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

/// Counts a body as it arrives. One that is refused is still read, or its sender would not see why.
async fn receive(body: Body) -> Result<(String, SemaphorePermit<'static>), Failure> {
    let busy = |_| Error::Unavailable("too many rule files are waiting to be read".into());
    let read = async {
        let mut kept = WAITING.try_acquire_many(0).map(|place| (Vec::new(), place));
        let mut chunks = body.into_data_stream();
        let mut length = 0;
        let broken = |error| Error::Unavailable(format!("cannot read the body: {error}"));
        while let Some(chunk) = chunks.try_next().await.map_err(broken)? {
            length += chunk.len();
            if length > MAX_BODY_BYTES {
                let cause = format!("a rule file may have {} MiB", MAX_BODY_BYTES >> 20);
                return Err(Failure(StatusCode::PAYLOAD_TOO_LARGE, cause));
            }
            kept = kept.and_then(|(mut bytes, mut place)| {
                // Slow senders of large files must not keep out the usual, small ones.
                let counted = chunk.len().min(length.saturating_sub(FREE_BODY_BYTES));
                place.merge(WAITING.try_acquire_many(counted as u32)?);
                bytes.extend_from_slice(&chunk);
                Ok((bytes, place))
            });
        }
        Ok(kept.map_err(busy)?)
    };
    let late =
        |_| Failure(StatusCode::REQUEST_TIMEOUT, format!("the body took over {READ_TIMEOUT:?}"));
    let (bytes, place) = timeout(READ_TIMEOUT, read).await.map_err(late)??;
    let text = String::from_utf8(bytes);
    Ok((text.map_err(|error| Error::Invalid(format!("the rules are not UTF-8: {error}")))?, place))
}

/// Gives up the node's turn between rules, so that no file keeps others waiting, or goes on for long
/// once its client has left.
async fn check_and_claim(api: &Api, upload: Upload, claimant: Claimant) -> Result<Upload, Failure> {
    let language = api.1;
    let mut work = (upload.parts().into_iter(), upload, claimant);
    while work.0.len() > 0 {
        let (mut parts, mut upload, claimant) = work;
        let take_turn = move || {
            let began = Instant::now();
            while began.elapsed() < CHECKING_TURN
                && let Some(part) = parts.next()
            {
                upload.check(language, part)?;
                if part.rule.is_none() {
                    let group = &mut upload.groups[part.group];
                    claimant.claim(group).map_err(|cause| {
                        Failure(StatusCode::FORBIDDEN, format!("group {:?}: {cause}", group.name))
                    })?;
                }
            }
            Ok::<_, Failure>((parts, upload, claimant))
        };
        work = apart(&api.0, take_turn).await??;
    }
    Ok(work.1)
}

async fn store(
    State(api): State<Api>,
    Extension(tenant): Extension<Tenant>,
    Extension(caller): Extension<Confinement>,
    author: Option<Extension<Author>>,
    Extension(SourceCheck(check_sources)): Extension<SourceCheck>,
    Path(namespace): Path<String>,
    body: Body,
) -> Result<Response, Failure> {
    check_name(&namespace).map_err(|cause| Error::Invalid(format!("the namespace: {cause}")))?;
    let language = api.1;
    let (body, place) = receive(body).await?;
    let upload = apart(&api.0, move || Upload::parse(&body)).await??;
    let upload =
        check_and_claim(&api, upload, Claimant::new(caller.clone(), tenant.clone())).await?;
    let &Upload { ref groups, is_file, .. } = &upload;
    drop(place);
    let presented = author.as_ref().map(|author| author.presented.as_str());
    for group in groups {
        if let Some(sources) = group.sources()? {
            let verdict = api.0.config.host.may_read(presented, &tenant, &sources);
            verdict.and_then(|()| check_sources(&sources)).map_err(|cause| {
                Failure(StatusCode::FORBIDDEN, format!("source_tenants: {cause}"))
            })?;
        }
    }
    let catalog = &api.0.catalog;
    let namespace = GroupKey { tenant, language, namespace, name: String::new() };
    catalog.prepare(|key| key.is_beside(&namespace)).await?;
    let is_replaced = |key: &GroupKey| {
        key.is_beside(&namespace) && (is_file || groups.iter().any(|group| group.name == key.name))
    };
    let kept =
        catalog.groups(|stored| stored.key.tenant == namespace.tenant && !is_replaced(&stored.key));
    let all = kept.iter().map(|stored| &stored.group).chain(groups);
    check_tenant_bytes(all.clone())?;
    let rules: usize = all.map(|group| group.rules.len().max(1)).sum();
    if rules > MAX_TENANT_RULES {
        let cause = format!("a tenant may have {MAX_TENANT_RULES} rules, and this makes {rules}");
        return Err(Error::Invalid(cause).into());
    }
    catalog.check_room(&namespace, groups, api.0.now_millis())?;
    let author = author.as_ref().map(|author| author.name.as_str());
    let editor = Editor { author, confinement: &caller, now_ms: &|| api.0.now_millis() };
    // An unchanged group is written too, or a delayed write of an earlier request could still land.
    match &groups[..] {
        [group] if !is_file => {
            catalog.change(&namespace.beside(&group.name), Some(group), editor).await?
        }
        _ => catalog.load(&namespace, &upload, editor).await?,
    }
    Ok(accepted(if is_file { "loaded" } else { "stored" }, groups))
}

async fn remove(
    State(api): State<Api>,
    Extension(tenant): Extension<Tenant>,
    Extension(caller): Extension<Confinement>,
    Path(place): Path<Place>,
) -> Result<Response, Failure> {
    let found = api.find(&tenant, &place).await?;
    let key = &found.first().ok_or_else(|| absent(&place))?.key;
    let editor = Editor { author: None, confinement: &caller, now_ms: &|| api.0.now_millis() };
    match place.group {
        Some(_) => api.0.catalog.change(key, None, editor).await?,
        None => {
            let empty = Upload { groups: Vec::new(), is_file: true, namespace: None };
            api.0.catalog.load(&key.beside(""), &empty, editor).await?;
        }
    }
    Ok(accepted("deleted", found.iter().map(|stored| &stored.group)))
}
