//! Who is calling, for which tenant and which part of it, and whether they may.
//!
//! A route gets its [`Tenant`] only from a guard here. A guard refuses a confined caller unless its
//! routes are declared to apply a [`Confinement`], so a new route is closed to teams by default.

mod audit;
mod claims;
mod file;
mod grants;
mod keys;
mod label_policy;
mod oidc;
mod tenant_header;

use std::{path::Path, sync::Arc};

use anyhow::Result;
use axum::{
    Router,
    extract::Request,
    http::{Method, StatusCode, header, request::Parts},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use parking_lot::RwLock;
use treering_core::{Confinement, Selectors, Tenant, budget::Budget};
use treering_eval::{Unapplied, http::Params};
use treering_logql::Permission;
use treering_rules::{Author, SourceCheck};

use self::{
    file::{Known, Presented},
    grants::{ANY_TENANT, Identity},
    label_policy::{LABEL_POLICY_HEADER, LabelPolicy},
    tenant_header::named_tenant,
};
pub use self::{grants::Right, tenant_header::TENANT_HEADER};

/// Set by the page, since browsers send `Sec-Fetch-Mode` only over TLS and to loopback.
const PAGE_HEADER: &str = "x-requested-with";

pub type Denial = (StatusCode, String);

/// Without a credentials file, everyone may do everything.
#[derive(Clone)]
pub struct Access {
    known: Option<Arc<RwLock<Arc<Known>>>>,
    /// For the patterns in a request's headers.
    budget: Budget,
}

/// Among the extensions of a reply to a caller whose credentials cannot be checked now.
#[derive(Clone)]
struct Unchecked;

/// What some routes ask of a caller.
#[derive(Clone, Copy)]
struct Need {
    rights: &'static [Right],
    reach: Reach,
    /// Whether the routes keep to the [`Confinement`] among a request's extensions.
    admits_confined: bool,
}

/// The tenants for which a request needs its rights.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    OneTenant,
    NamedTenants,
    AllTenants,
    /// At least one. The route shows no others.
    CallersTenants,
}

impl Access {
    pub fn load(path: Option<&Path>, budget: Budget) -> Result<Self> {
        let known = path.map(Known::read).transpose()?;
        Ok(Self { known: known.map(|known| Arc::new(RwLock::new(known.into()))), budget })
    }

    /// Takes a new text of the credentials file.
    pub fn replace(&self, text: &str) -> Result<()> {
        if let Some(known) = &self.known {
            let next = Known::parse(text, self.known().as_deref())?;
            *known.write() = next.into();
        }
        Ok(())
    }

    fn known(&self) -> Option<Arc<Known>> {
        self.known.as_ref().map(|known| known.read().clone())
    }

    /// Guards the routes, and gives each request that passes the [`Tenant`] for all of which it has
    /// these rights.
    pub fn require(&self, rights: &'static [Right], routes: Router) -> Router {
        self.guard(Need { rights, reach: Reach::OneTenant, admits_confined: false }, routes)
    }

    /// Guards routes that read only through their request's [`treering_core::Query`], which carries
    /// the confinement. They may name several tenants, and then need the right for each. A request that
    /// outlives its reply, as a tail does, also gets its [`Permission`].
    pub fn require_for_queries(&self, routes: Router) -> Router {
        let need =
            Need { rights: &[Right::Read], reach: Reach::NamedTenants, admits_confined: true };
        self.guard(need, routes)
    }

    /// Guards the routes of writes, which refuse the records outside a confinement.
    /// It calls `put_off` whenever it has a sender try again because it cannot check the credentials.
    pub fn require_for_writes(
        &self,
        routes: Router,
        put_off: impl Fn() + Clone + Send + Sync + 'static,
    ) -> Router {
        let need = Need { rights: &[Right::Write], reach: Reach::OneTenant, admits_confined: true };
        let note = move |response: Response| {
            if response.extensions().get::<Unchecked>().is_some() {
                put_off();
            }
            std::future::ready(response)
        };
        self.guard(need, routes).route_layer(middleware::map_response(note))
    }

    /// Guards the routes of rules, which show and change only the groups within a confinement.
    pub fn require_for_rules(&self, rights: &'static [Right], routes: Router) -> Router {
        self.guard(Need { rights, reach: Reach::OneTenant, admits_confined: true }, routes)
    }

    /// Guards routes that show or change the whole cluster. Each request gets its [`Caller`].
    pub fn require_admin_of_all(&self, routes: Router) -> Router {
        self.require_admin(Reach::AllTenants, routes)
    }

    /// Guards routes that themselves leave out the tenants that their [`Caller`] does not administer.
    pub fn require_admin_of_any(&self, routes: Router) -> Router {
        self.require_admin(Reach::CallersTenants, routes)
    }

    fn require_admin(&self, reach: Reach, routes: Router) -> Router {
        self.guard(Need { rights: &[Right::Admin], reach, admits_confined: false }, routes)
    }

    fn guard(&self, need: Need, routes: Router) -> Router {
        let access = self.clone();
        routes.route_layer(middleware::from_fn(move |request: Request, next: Next| {
            let access = access.clone();
            async move {
                let (mut head, body) = request.into_parts();
                let verdict = access.admit(need, &mut head).await;
                // A route may drop the request long before its selectors, which this pays for.
                let _policy = head.extensions.remove::<Arc<LabelPolicy>>();
                let request = Request::from_parts(head, body);
                match verdict {
                    Ok(Caller(author)) if need.may_change(request.method()) => {
                        audit::run(author.as_deref(), request, next).await
                    }
                    Ok(_) => next.run(request).await,
                    Err((status, message)) => {
                        let mut denial = deny(&request, need.rights[0], status, message);
                        if status == StatusCode::SERVICE_UNAVAILABLE {
                            denial.extensions_mut().insert(Unchecked);
                        }
                        treering_ingest::discard(request.into_body()).await;
                        denial
                    }
                }
            }
        }))
    }

    fn caller(&self, presented: Option<&Presented>) -> Result<Caller, Denial> {
        self.known().map(|known| known.identify(presented)).transpose().map(Caller)
    }

    /// Checks a request, and adds the extensions that its route needs.
    async fn admit(&self, need: Need, head: &mut Parts) -> Result<Caller, Denial> {
        let presented = Presented::of(&head.headers);
        if let Some(known) = self.known() {
            known.prepare(presented.as_ref()).await;
        }
        let caller = self.caller(presented.as_ref())?;
        let mut rights = need.rights.iter();
        match need.reach {
            Reach::AllTenants => rights.try_for_each(|&right| caller.needs(right, None))?,
            Reach::CallersTenants => rights.try_for_each(|&right| caller.needs_for_any(right))?,
            Reach::OneTenant | Reach::NamedTenants => {
                self.admit_to_tenant(need, &caller, presented, head).await?;
            }
        }
        refuse_unapplied(need, head)?;
        if need.rights == [Right::Admin] {
            head.extensions.insert(caller.clone());
        }
        Ok(caller)
    }

    async fn admit_to_tenant(
        &self,
        need: Need,
        caller: &Caller,
        presented: Option<Presented>,
        head: &mut Parts,
    ) -> Result<(), Denial> {
        let rights = need.rights;
        let outlives = opens_websocket(head);
        let named = named_tenant(&head.headers, need.reach == Reach::NamedTenants && !outlives)?;
        let default = || Some(caller.0.as_ref()?.default_tenant(rights));
        let tenant = named.or_else(default).unwrap_or_default();
        head.extensions.insert(tenant.clone());
        if !need.admits_confined {
            return caller.needs_whole(rights, &tenant);
        }
        // Nothing is compiled for a caller who has no right to the tenant.
        let mut confinement = caller.confinement(rights, &tenant, None)?;
        let policy = match rights {
            [Right::Write] => None,
            _ => LabelPolicy::of(&head.headers, &self.budget, &tenant).await?.map(Arc::new),
        };
        if let Some(policy) = &policy {
            confinement = caller.confinement(rights, &tenant, Some(policy))?;
            head.extensions.insert(policy.clone());
        }
        head.extensions.insert(confinement.clone());
        if rights.contains(&Right::Rules) {
            head.extensions.insert(caller.source_check(policy.clone()));
        }
        if let (Some(identity), Some(presented)) = (&caller.0, &presented)
            && rights.contains(&Right::Rules)
        {
            let presented = hex::encode(presented.fingerprint);
            head.extensions.insert(Author { name: identity.name.clone(), presented });
        }
        if outlives {
            let access = self.clone();
            head.extensions.insert(Permission::new(move || {
                let present = (access.caller(presented.as_ref()))
                    .and_then(|caller| caller.confinement(rights, &tenant, policy.as_deref()));
                let is_same = present.map_err(|(_, message)| message)? == confinement;
                is_same
                    .then_some(())
                    .ok_or_else(|| "the credentials' selectors have changed".into())
            }));
        }
        Ok(())
    }

    /// See [`treering_rules::Host::may_read`].
    pub fn may_have_rules_read(
        &self,
        author: Option<&str>,
        tenant: &Tenant,
        sources: &Tenant,
    ) -> Result<(), String> {
        let Some(known) = self.known() else { return Ok(()) };
        let presented = author.and_then(|text| hex::decode(text).ok());
        let authors = known.listed.iter().filter(|(secret, identity)| {
            author.is_none_or(|name| name == identity.name)
                || presented.as_deref() == Some(&secret[..])
        });
        let verdicts = authors.map(|(_, identity)| {
            let caller = Caller(Some(identity.clone()));
            // Earlier releases stored groups by the write right.
            (caller.needs_whole(&[Right::Read, Right::Write], tenant))
                .or_else(|_| caller.needs_whole(&[Right::Read, Right::Rules], tenant))?;
            caller.needs_whole(&[Right::Read], sources)
        });
        // A signed token expires, so nothing would tell when its holder lost a source.
        let unlisted = "the credentials that stored the group are gone, or were a sign-on token: \
                        store it with a [[credential]]";
        let verdict = verdicts.reduce(Result::or).ok_or(unlisted)?;
        verdict.map_err(|(_, message)| message)
    }
}

impl Need {
    fn may_change(self, method: &Method) -> bool {
        let is_audited =
            |right: &Right| matches!(right, Right::Rules | Right::Delete | Right::Admin);
        !method.is_safe() && self.rights.iter().any(is_audited)
    }
}

/// Who has made a request, for a route whose rights depend on what it is asked. `None` may do everything.
#[derive(Clone)]
pub struct Caller(Option<Arc<Identity>>);

impl Caller {
    /// A tenant of `None` stands for all of them, including those that do not exist yet.
    pub fn needs(&self, right: Right, tenant: Option<&Tenant>) -> Result<(), Denial> {
        self.needs_whole(&[right], tenant.unwrap_or(&Tenant::from_stored(ANY_TENANT)))
    }

    pub fn administers(&self, tenant: &Tenant) -> bool {
        self.needs(Right::Admin, Some(tenant)).is_ok()
    }

    fn needs_for_any(&self, right: Right) -> Result<(), Denial> {
        if self.0.as_ref().is_none_or(|identity| identity.has_for_any_tenant(right)) {
            return Ok(());
        }
        Err((StatusCode::FORBIDDEN, format!("these credentials lack the {} right", right.name())))
    }

    fn needs_whole(&self, rights: &[Right], tenants: &Tenant) -> Result<(), Denial> {
        let Some(identity) = &self.0 else { return Ok(()) };
        for tenant in tenants.as_str().split('|') {
            let part = identity.part_of(tenant, rights)?;
            if !part.is_everything() {
                let cause = format!(
                    "this needs all of tenant {tenant}, and these credentials have only {part}"
                );
                return Err((StatusCode::FORBIDDEN, cause));
            }
        }
        Ok(())
    }

    /// Rules may read a tenant only if a query with the same headers could read all of it.
    fn source_check(&self, policy: Option<Arc<LabelPolicy>>) -> SourceCheck {
        let caller = self.clone();
        SourceCheck(Arc::new(move |sources| {
            let confinement = caller.confinement(&[Right::Read], sources, policy.as_deref());
            let confinement = confinement.map_err(|(_, message)| message)?;
            sources.members().try_for_each(|tenant| match confinement.visible(&tenant) {
                Some(part) => {
                    Err(format!("this needs all of tenant {tenant}, and not only {part}"))
                }
                None => Ok(()),
            })
        }))
    }

    /// A policy header can only narrow what the credentials allow.
    fn confinement(
        &self,
        rights: &[Right],
        tenants: &Tenant,
        policy: Option<&LabelPolicy>,
    ) -> Result<Confinement, Denial> {
        let visible_of = |tenant: Tenant| {
            let mut visible = match &self.0 {
                Some(identity) => identity.part_of(tenant.as_str(), rights)?,
                None => Selectors::everything(),
            };
            if let Some(policy) = policy {
                visible = policy.narrow(&tenant, &visible)?;
            }
            Ok((tenant, visible))
        };
        tenants.members().map(visible_of).collect()
    }
}

/// A proxy that confines a team in a way that these routes ignore would open the whole tenant.
fn refuse_unapplied(need: Need, head: &Parts) -> Result<(), Denial> {
    let is_write = need.rights == [Right::Write];
    let unapplied = if is_write { Unapplied::TO_WRITES } else { Unapplied::TO_READS };
    let verdict = unapplied.refuse(&head.headers, &Params::of(head, &[]));
    verdict.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    if !is_write && !need.admits_confined && head.headers.contains_key(LABEL_POLICY_HEADER) {
        let cause =
            format!("{LABEL_POLICY_HEADER} confines only queries and rules, and this is neither");
        return Err((StatusCode::BAD_REQUEST, cause));
    }
    Ok(())
}

/// Other offers to upgrade, such as to HTTP/2, are ignored.
fn opens_websocket(head: &Parts) -> bool {
    let mut offers = head.headers.get_all(header::UPGRADE).iter();
    // Over HTTP/2, one opens with CONNECT.
    head.method == Method::CONNECT
        || offers.any(|offer| offer.as_bytes().eq_ignore_ascii_case(b"websocket"))
}

fn deny(request: &Request, right: Right, status: StatusCode, message: String) -> Response {
    let headers = request.headers();
    let code = status.as_str().to_owned();
    metrics::counter!("treering_denied_requests_total", "right" => right.name(), "status" => code)
        .increment(1);
    // A challenge would make a browser hold the page's request behind a password dialog.
    let is_from_page = headers.get("sec-fetch-mode").is_some_and(|mode| mode == "cors")
        || headers.contains_key(PAGE_HEADER);
    let challenge = (status == StatusCode::UNAUTHORIZED && !is_from_page)
        .then_some([(header::WWW_AUTHENTICATE, "Basic realm=\"treering\"")]);
    let retry = (status == StatusCode::SERVICE_UNAVAILABLE).then_some([(header::RETRY_AFTER, "1")]);
    (challenge, retry, treering_ingest::refuse(request, status, message)).into_response()
}
